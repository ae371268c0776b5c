//! Framing for HTTP/1.0 and HTTP/1.1, by section 6 of RFC 9112.
//!
//! Where two servers could disagree about a message's length, the connection counts as unframed from there on.
//! So it does once it has switched to another protocol.

use std::collections::VecDeque;

use httparse::{EMPTY_HEADER, Header, ParserConfig, Request, Response, Status};

use super::framed::{Emit, Part, Protocol, Role, Token, Unframed};

/// For a head, and for any other line of syntax.
const HEAD_BYTES_MAX: usize = 1 << 20;

#[derive(Default)]
pub(super) struct Http {
    states: [State; 2],
    /// What each direction has had of a head, or of a line of syntax.
    unfinished: [Vec<u8>; 2],
    /// The requests that have had no final reply.
    waiting: VecDeque<Method>,
    /// Whether the latest reply was an interim one, such as 100, so that the next belongs to the same exchange.
    is_after_interim_reply: bool,
    /// How many messages have ended in each direction.
    ended: [u64; 2],
    expectation: Expectation,
}

/// Whether the latest request is holding its body back until the server asks for that.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Expectation {
    #[default]
    None,
    Waiting,
    /// A final reply came instead. The next bytes may be the body all the same, or another request.
    Refused,
}

/// What comes next.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum State {
    #[default]
    Head,
    Body(u64),
    BodyUntilClose,
    ChunkSize,
    Chunk(u64),
    ChunkEnd,
    Trailers,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Method {
    Head,
    Connect,
    Other,
}

impl Protocol for Http {
    fn take(&mut self, role: Role, mut bytes: &[u8], emit: Emit) -> Result<(), Unframed> {
        while !bytes.is_empty() {
            if role == Role::Request
                && std::mem::take(&mut self.expectation) == Expectation::Refused
            {
                return Err(Unframed);
            }
            let (state, available) = (self.states[role as usize], bytes.len() as u64);
            let len = match state {
                State::Body(left) | State::Chunk(left) => left.min(available) as usize,
                State::BodyUntilClose => bytes.len(),
                _ => memchr::memchr(b'\n', bytes).map_or(bytes.len(), |end| end + 1),
            };
            let piece = bytes.split_off(..len).expect("it is no longer than they are");
            let next = match state {
                State::Body(left) => State::Body(left - len as u64),
                State::Chunk(left) if left == len as u64 => State::ChunkEnd,
                State::Chunk(left) => State::Chunk(left - len as u64),
                State::BodyUntilClose => state,
                _ => self.take_syntax(role, piece, emit)?,
            };
            if matches!(state, State::Body(_) | State::Chunk(_) | State::BodyUntilClose) {
                emit(role, Token::Text(Part::Body, piece));
            }
            self.states[role as usize] = next;
            if next == State::Body(0) {
                emit(role, Token::End);
                self.states[role as usize] = State::Head;
                self.ended[role as usize] += 1;
            }
        }
        Ok(())
    }

    fn finish(&mut self, has_failed: bool, _: Emit) -> u64 {
        // A reply with no length cannot be told from the replies to later requests.
        let may_hold_others = self.states[1] == State::BodyUntilClose && !self.waiting.is_empty();
        if has_failed || may_hold_others { self.ended[0].min(self.ended[1]) } else { u64::MAX }
    }

    fn held_bytes(&self) -> usize {
        size_of::<Http>() + self.unfinished.iter().map(Vec::len).sum::<usize>() + self.waiting.len()
    }
}

impl Http {
    /// Lets the reading go on if these bytes of the client's follow a refusal. True if they do, since it is a guess
    /// whether they are the body.
    pub(super) fn guess_after_refusal(&mut self, bytes: &[u8], emit: Emit) -> bool {
        if self.expectation != Expectation::Refused {
            return false;
        }
        self.expectation = Expectation::None;
        let line = &bytes[..memchr::memchr(b'\n', bytes).unwrap_or(bytes.len())];
        if memchr::memmem::find(line, b" HTTP/1.").is_some() {
            emit(Role::Request, Token::End);
            self.states[Role::Request as usize] = State::Head;
        }
        true
    }

    /// `piece` is a line, or a part of one. `State::Body(0)` means that the message has ended.
    fn take_syntax(&mut self, role: Role, piece: &[u8], emit: Emit) -> Result<State, Unframed> {
        let (state, unfinished) = (self.states[role as usize], &mut self.unfinished[role as usize]);
        unfinished.extend(piece);
        if unfinished.len() > HEAD_BYTES_MAX {
            return Err(Unframed);
        }
        let is_blank = matches!(&unfinished[..], b"\r\n" | b"\n");
        let ends_head = unfinished.ends_with(b"\n\r\n") || unfinished.ends_with(b"\n\n");
        if !piece.ends_with(b"\n") || (state == State::Head && !is_blank && !ends_head) {
            return Ok(state);
        }
        let text = std::mem::take(unfinished);
        if state == State::Head && !is_blank {
            let next = match role {
                Role::Request => self.begin_request(&text, emit)?,
                Role::Reply => self.begin_reply(&text, emit)?,
            };
            emit(role, Token::Text(Part::Head, &text));
            emit(role, Token::EndOfPart);
            return Ok(next);
        }
        let next = match state {
            State::ChunkSize => match httparse::parse_chunk_size(&text) {
                Ok(Status::Complete((_, 0))) if text[0].is_ascii_hexdigit() => State::Trailers,
                Ok(Status::Complete((_, size @ 1..))) => State::Chunk(size),
                _ => return Err(Unframed),
            },
            State::ChunkEnd if is_blank => State::ChunkSize,
            State::ChunkEnd => return Err(Unframed),
            State::Trailers if is_blank => State::Body(0),
            _ => state,
        };
        match state {
            State::Trailers => emit(role, Token::Text(Part::Body, &text)),
            _ => emit(role, Token::Syntax(text.len())),
        }
        Ok(next)
    }

    fn begin_request(&mut self, head: &[u8], emit: Emit) -> Result<State, Unframed> {
        let mut headers = room_for_headers(head);
        let mut request = Request::new(&mut headers);
        expect_complete(request.parse(head))?;
        let body = declared_body(request.version, request.headers)?.unwrap_or(State::Body(0));
        if body == State::BodyUntilClose {
            return Err(Unframed);
        }
        let expects = request.headers.iter().any(|it| it.name.eq_ignore_ascii_case("expect"));
        if expects && body != State::Body(0) {
            self.expectation = Expectation::Waiting;
        }
        self.waiting.push_back(match request.method {
            Some("HEAD") => Method::Head,
            Some("CONNECT") => Method::Connect,
            _ => Method::Other,
        });
        emit(Role::Request, Token::Begin);
        Ok(body)
    }

    fn begin_reply(&mut self, head: &[u8], emit: Emit) -> Result<State, Unframed> {
        let mut headers = room_for_headers(head);
        let mut reply = Response::new(&mut headers);
        expect_complete(
            ParserConfig::default()
                .allow_obsolete_multiline_headers_in_responses(true)
                .parse_response(&mut reply, head),
        )?;
        let (method, code) = self.waiting.front().copied().zip(reply.code).ok_or(Unframed)?;
        let next = match (method, code) {
            (_, 101) | (Method::Connect, 200..=299) => return Err(Unframed),
            (_, 100..=199) => State::Head,
            (Method::Head, _) | (_, 204 | 304) => State::Body(0),
            _ => declared_body(reply.version, reply.headers)?.unwrap_or(State::BodyUntilClose),
        };
        if !std::mem::replace(&mut self.is_after_interim_reply, next == State::Head) {
            emit(Role::Reply, Token::Begin);
        }
        if !self.is_after_interim_reply {
            self.waiting.pop_front();
            if self.waiting.is_empty() && self.expectation == Expectation::Waiting {
                self.expectation = Expectation::Refused;
            }
        }
        Ok(next)
    }
}

fn room_for_headers(head: &[u8]) -> Vec<Header<'_>> {
    vec![EMPTY_HEADER; memchr::memchr_iter(b'\n', head).count()]
}

fn expect_complete(parsed: httparse::Result<usize>) -> Result<(), Unframed> {
    parsed.is_ok_and(|status| status.is_complete()).then_some(()).ok_or(Unframed)
}

/// How the body ends, if the headers say so.
fn declared_body(minor_version: Option<u8>, headers: &[Header]) -> Result<Option<State>, Unframed> {
    let items = |name: &'static str| {
        let named = headers.iter().filter(move |header| header.name.eq_ignore_ascii_case(name));
        named.flat_map(|header| header.value.split(|&byte| byte == b',')).map(<[u8]>::trim_ascii)
    };
    match (items("transfer-encoding").next_back(), items("content-length").next()) {
        (None, None) => Ok(None),
        (Some(coding), None) if minor_version == Some(1) => {
            let is_chunked = coding.eq_ignore_ascii_case(b"chunked");
            Ok(Some(if is_chunked { State::ChunkSize } else { State::BodyUntilClose }))
        }
        (None, Some(length))
            if length.iter().all(u8::is_ascii_digit)
                && items("content-length").all(|it| it == length) =>
        {
            let length = String::from_utf8_lossy(length).parse().map_err(|_| Unframed)?;
            Ok(Some(State::Body(length)))
        }
        _ => Err(Unframed),
    }
}
