//! Whether a channel may have carried a message that lacks the field, when nothing says where its messages begin.
//!
//! Such a message can hide in any bytes, as in the packet of another customer's request. Only two kinds of traffic show
//! that there is none: HTTP in which each message has a match, and lines of text of which each has one.
//! Off a connection, the end of an event also ends a line.

use std::collections::VecDeque;

use contrail_machine::InstructionCount;

use super::framed::{Emit, Protocol, Role, Token};
use super::http::Http;

/// If more messages than this wait for their matches, the first is taken to have none.
const WAITING_MAX: usize = 1 << 16;
/// A channel that needs more memory than this to be read as HTTP is read as lines.
const HTTP_BYTES_MAX: usize = 16 << 10;

/// Reads both directions of one channel.
pub(super) struct Anonymous {
    is_connection: bool,
    lines: [Messages; 2],
    /// `None` unless all bytes so far could be HTTP.
    http: Option<Box<AsHttp>>,
    first_speaker: Option<Role>,
    has_match_in_a_reply: bool,
}

#[derive(Default)]
struct AsHttp {
    protocol: Http,
    messages: [Messages; 2],
    framed_bytes: [u64; 2],
    has_request: bool,
    /// The reading still finds values, but no longer shows that every message has one.
    is_guessed: bool,
}

/// Finds the first message of one direction that has no match of its own.
#[derive(Default)]
struct Messages {
    /// Those that may still get a match.
    waiting: VecDeque<Message>,
    /// The offset of the next byte.
    end: u64,
    /// Whether that byte belongs to the last message.
    is_open: bool,
    /// When that first message began.
    unmatched_since: Option<InstructionCount>,
}

struct Message {
    offset: u64,
    began: InstructionCount,
    has_match: bool,
    /// It may be several messages, so a match in it proves nothing.
    is_doubtful: bool,
}

impl Anonymous {
    pub(super) fn new(is_connection: bool) -> Anonymous {
        let (lines, http) = Default::default();
        Anonymous { is_connection, lines, http, first_speaker: None, has_match_in_a_reply: false }
    }

    /// Takes the bytes of one event, before their matches are noted. While they could be HTTP, it emits their tokens.
    pub(super) fn take(&mut self, role: Role, bytes: &[u8], now: InstructionCount, emit: Emit) {
        if self.first_speaker.is_none() {
            self.first_speaker = Some(role);
            self.http = may_begin_http(bytes).then(Box::default);
        }
        self.http.take_if(|http| !http.take(role, bytes, now, emit));

        self.lines[1 - role as usize].break_off();
        let lines = &mut self.lines[role as usize];
        for line in bytes.split_inclusive(|&byte| byte == b'\n') {
            if lines.unmatched_since.is_some() {
                return;
            }
            lines.extend_to(lines.end + line.len() as u64, now);
            if self.is_connection && line.iter().any(|&byte| byte < b'\t') {
                lines.break_off();
            }
            lines.is_open &= self.is_connection && !line.ends_with(b"\n");
        }
    }

    /// Takes the offsets of a match's first and last byte.
    pub(super) fn note(&mut self, role: Role, ends: [u64; 2]) {
        self.has_match_in_a_reply |= role == Role::Reply;
        self.readings(role).for_each(|messages| messages.note(ends));
    }

    /// Every match that begins before this offset has been noted.
    pub(super) fn settle(&mut self, role: Role, offset: u64) {
        self.readings(role).for_each(|messages| messages.settle(offset));
    }

    /// The moment from which an event in this role could have no value. Every match has been noted.
    pub(super) fn finish(mut self, role: Role) -> Option<InstructionCount> {
        self.lines.iter_mut().for_each(Messages::break_off);
        let as_http = self.http.and_then(|http| http.finish());
        let [in_requests, in_replies] = as_http.unwrap_or(self.lines).map(|mut messages| {
            messages.is_open = false;
            messages.settle(u64::MAX);
            messages.unmatched_since
        });
        // As in a log. Its lines answer no request, and would otherwise get the values of their neighbours.
        let speaks_unasked = self.first_speaker == Some(Role::Reply) && self.has_match_in_a_reply;
        match role {
            Role::Request => in_requests.and(Some(InstructionCount(0))),
            Role::Reply if speaks_unasked => in_replies.and(Some(InstructionCount(0))),
            Role::Reply => in_replies.and(in_requests),
        }
    }

    pub(super) fn held_bytes(&self) -> usize {
        let all = self.lines.iter().chain(self.http.iter().flat_map(|http| &http.messages));
        all.map(|it| it.waiting.len() * size_of::<Message>()).sum::<usize>()
            + self.http.as_ref().map_or(0, |it| size_of::<AsHttp>() + it.protocol.held_bytes())
    }

    fn readings(&mut self, role: Role) -> impl Iterator<Item = &mut Messages> {
        let as_http = self.http.as_mut().map(|http| &mut http.messages[role as usize]);
        as_http.into_iter().chain([&mut self.lines[role as usize]])
    }
}

/// Spares other protocols the memory of a head that never ends.
fn may_begin_http(bytes: &[u8]) -> bool {
    let names_version = |end| memchr::memmem::find(&bytes[..end], b" HTTP/1.").is_some();
    bytes.first().is_some_and(u8::is_ascii_uppercase)
        && memchr::memchr(b'\n', bytes).is_none_or(names_version)
}

impl AsHttp {
    /// Says whether the channel can still be HTTP.
    fn take(&mut self, role: Role, bytes: &[u8], now: InstructionCount, emit: Emit) -> bool {
        if role == Role::Reply && !self.has_request {
            return false;
        }
        self.is_guessed |= role == Role::Request && self.protocol.guess_after_refusal(bytes, emit);
        let (messages, framed_bytes) =
            (&mut self.messages[role as usize], &mut self.framed_bytes[role as usize]);
        let end = messages.end + bytes.len() as u64;
        let framed = self.protocol.take(role, bytes, &mut |_, token| {
            match token {
                Token::Begin => self.has_request = true,
                Token::Text(_, text) => *framed_bytes += text.len() as u64,
                Token::Syntax(len) => *framed_bytes += len as u64,
                Token::EndOfPart => {}
                Token::End => {
                    messages.extend_to(*framed_bytes, now);
                    messages.is_open = false;
                }
            }
            emit(role, token);
        });
        messages.extend_to(end, now);
        framed.is_ok() && self.protocol.held_bytes() <= HTTP_BYTES_MAX
    }

    /// `None` unless the whole channel was HTTP beyond doubt.
    fn finish(mut self) -> Option<[Messages; 2]> {
        let is_certain = self.protocol.finish(false, &mut |_, _| {}) == u64::MAX;
        (self.has_request && is_certain && !self.is_guessed).then_some(self.messages)
    }
}

impl Messages {
    /// Gives the bytes before this offset to the open message, or else to a new one.
    fn extend_to(&mut self, end: u64, now: InstructionCount) {
        let offset = std::mem::replace(&mut self.end, end);
        if offset == end || self.is_open || self.unmatched_since.is_some() {
            return;
        }
        self.is_open = true;
        let message = Message { offset, began: now, has_match: false, is_doubtful: false };
        self.waiting.push_back(message);
        if self.waiting.len() > WAITING_MAX {
            self.give_up();
        }
    }

    /// Ends the open message where nothing in the bytes does.
    fn break_off(&mut self) {
        if std::mem::take(&mut self.is_open)
            && let Some(last) = self.waiting.back_mut()
        {
            last.is_doubtful = true;
        }
    }

    fn note(&mut self, ends: [u64; 2]) {
        let [first, last] = ends.map(|end| self.waiting.partition_point(|it| it.offset <= end));
        if first == last && first > 0 {
            self.waiting[first - 1].has_match = true;
        }
    }

    fn settle(&mut self, offset: u64) {
        while let Some(first) = self.waiting.front() {
            let end = self.waiting.get(1).map(|next| next.offset);
            if end.or((!self.is_open).then_some(self.end)).is_none_or(|end| end > offset) {
                return;
            } else if first.is_doubtful || !first.has_match {
                return self.give_up();
            }
            self.waiting.pop_front();
        }
    }

    /// Takes the first message that is waiting to have no match.
    fn give_up(&mut self) {
        self.unmatched_since = std::mem::take(&mut self.waiting).front().map(|it| it.began);
    }
}
