//! Framing for protocols whose messages are made of lines.

use contrail_recording::Expression;

use super::framed::{Emit, Part, Protocol, Role, Token, Unframed};

const LINE_BYTES_MAX: usize = 16 << 20;

pub(super) struct Lines<'a> {
    /// What the first line of a request and of a reply matches. Without these, each line is a message.
    first_lines: Option<[&'a Expression; 2]>,
    unfinished: [Vec<u8>; 2],
    messages: [u64; 2],
    has_spoken: [bool; 2],
    /// Whether a reply has come while no request was waiting.
    has_surplus_reply: bool,
}

impl<'a> Lines<'a> {
    pub(super) fn new(first_lines: Option<[&'a Expression; 2]>) -> Lines<'a> {
        let (unfinished, messages, has_spoken) = Default::default();
        Lines { first_lines, unfinished, messages, has_spoken, has_surplus_reply: false }
    }

    fn end_line(&mut self, role: Role, emit: Emit) {
        let line = std::mem::take(&mut self.unfinished[role as usize]);
        let text =
            line.strip_suffix(b"\n").map_or(&line[..], |it| it.strip_suffix(b"\r").unwrap_or(it));
        if self.first_lines.is_none_or(|it| it[role as usize].values_in(text).next().is_some()) {
            self.messages[role as usize] += 1;
            let [requests, replies] = self.messages;
            self.has_surplus_reply |= replies > requests;
            emit(role, Token::Begin);
        }
        if self.first_lines.is_some() {
            emit(role, Token::Text(Part::Head, &line));
        } else {
            emit(role, Token::Text(Part::Head, text));
            emit(role, Token::Syntax(line.len() - text.len()));
            emit(role, Token::EndOfPart);
        }
    }
}

impl Protocol for Lines<'_> {
    fn take(&mut self, role: Role, bytes: &[u8], emit: Emit) -> Result<(), Unframed> {
        self.has_spoken[role as usize] = true;
        for piece in bytes.split_inclusive(|&byte| byte == b'\n') {
            self.unfinished[role as usize].extend(piece);
            if piece.ends_with(b"\n") {
                self.end_line(role, emit);
            }
        }
        if self.unfinished[role as usize].len() > LINE_BYTES_MAX { Err(Unframed) } else { Ok(()) }
    }

    fn finish(&mut self, has_failed: bool, emit: Emit) -> u64 {
        // A log has only replies, and an input such as a file only requests. Each of those stands alone.
        let is_dialogue = self.has_spoken == [true; 2];
        for role in [Role::Request, Role::Reply] {
            if !self.unfinished[role as usize].is_empty() {
                self.end_line(role, emit);
            }
        }
        // The surplus reply, or the request without one, may be any of the earlier ones. So none of those is certain either.
        let is_uneven = self.has_surplus_reply || self.messages[0] != self.messages[1];
        if has_failed || (is_dialogue && is_uneven) { 0 } else { u64::MAX }
    }

    fn held_bytes(&self) -> usize {
        size_of::<Lines>() + self.unfinished.iter().map(Vec::len).sum::<usize>()
    }
}
