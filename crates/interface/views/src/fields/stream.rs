//! The matches in one direction of a channel, which do not depend on how events cut it.
//!
//! The direction is always matched as one text. A message may also end where nothing in the text shows it, such as
//! after the body of a POST. So the text is matched a second time, in the pieces between such possible ends.

use std::collections::VecDeque;
use std::ops::Range;

use contrail_machine::InstructionCount;
use contrail_recording::{Error, StreamExpression};

/// A match of up to this length is found however many events split it.
const MATCH_BYTES_MAX: usize = 64 << 10;
/// An unfinished match that is longer than this is tried again only once its text has doubled.
const RETRIED_BYTES_MAX: usize = 256;
/// A `\b` looks at the character before a match.
const CHARACTER_BYTES_MAX: usize = 4;

/// What the events of a channel are known to be.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Division {
    /// Arbitrary pieces of messages, as on a connection.
    Stream,
    /// Arbitrary pieces of lines, as in a log.
    Lines,
    /// Either pieces of lines, or whole messages. A bare guest's recording does not say which.
    LinesOrMessages,
    /// Whole messages, though a match that no single event has is still found.
    Messages,
}

/// Where a byte lies.
#[derive(Clone, Copy)]
pub(super) struct Place {
    pub(super) offset: u64,
    /// The number of its line, or of its event if the channel has no lines.
    pub(super) unit: u64,
    pub(super) instruction: InstructionCount,
    /// When this direction began to speak after the other.
    pub(super) turn: InstructionCount,
}

/// Takes the places of a match's first and last byte, and its value.
pub(super) type Found<'a> = &'a mut dyn FnMut([Place; 2], &[u8]) -> Result<(), Error>;

#[derive(Default)]
pub(super) struct Stream {
    whole: Scanner,
    /// It has the text since the last possible end of a message. `None` while it would find what `whole` does.
    piece: Option<Scanner>,
    /// One for each event and line in which a match may still begin.
    places: VecDeque<Place>,
    /// That of the next byte.
    pub(super) unit: u64,
}

/// Holds the end of a text, as far back as a match may still begin.
#[derive(Clone, Default)]
struct Scanner {
    text: Vec<u8>,
    /// The offset of `text` in the stream.
    base: u64,
    /// The next match begins here in `text`, or later.
    from: usize,
    /// How many bytes the last search left unsettled.
    unsettled: usize,
}

impl Stream {
    /// Takes the bytes of one event.
    pub(super) fn take(
        &mut self,
        (pattern, division): (&StreamExpression, Division),
        bytes: &[u8],
        [instruction, turn]: [InstructionCount; 2],
        found: Found,
    ) -> Result<(), Error> {
        let offset = self.whole.end();
        let begins_with_a_match = || {
            pattern
                .expression
                .matches_with_values(bytes, 0)
                .next()
                .is_some_and(|it| it.0.start == 0)
        };
        if self.whole.is_between_lines() && self.piece.is_none() {
            // Nothing before this event can take part in a match.
        } else if division == Division::LinesOrMessages
            || division != Division::Messages
                && (instruction == turn || pattern.names_the_end || begins_with_a_match())
        {
            self.end_piece(pattern, found)?;
            let piece = Scanner { base: offset, ..Scanner::default() };
            self.piece = (!self.whole.is_between_lines()).then_some(piece);
        }

        let has_lines = matches!(division, Division::Lines | Division::LinesOrMessages);
        let mut place = Place { offset, unit: self.unit, instruction, turn };
        self.places.push_back(place);
        for line_end in memchr::memchr_iter(b'\n', if has_lines { bytes } else { &[] }) {
            self.unit += 1;
            (place.offset, place.unit) = (offset + line_end as u64 + 1, self.unit);
            self.places.extend((line_end + 1 < bytes.len()).then_some(place));
        }
        self.unit += u64::from(!has_lines);

        let Stream { whole, piece, places, .. } = self;
        let mut report = |run, value: &[u8]| found(ends(places, run), value);
        whole.text.extend(bytes);
        if division == Division::Messages {
            for (run, value) in pattern.expression.matches_with_values(bytes, 0) {
                let run = offset + run.start as u64..offset + run.end as u64;
                whole.pass_over(pattern, &run, &mut report)?;
                report(run, &bytes[value])?;
            }
        }
        whole.search(pattern, &mut report)?;
        if let Some(piece) = piece {
            piece.text.extend(bytes);
            piece.search(pattern, &mut report)?;
        }
        let settled = self.settled_offset();
        while self.places.get(1).is_some_and(|next| next.offset <= settled) {
            self.places.pop_front();
        }
        Ok(())
    }

    pub(super) fn finish(&mut self, pattern: &StreamExpression, found: Found) -> Result<(), Error> {
        if self.piece.is_some() {
            self.end_piece(pattern, found)?;
        }
        let Stream { whole, places, .. } = self;
        whole.settle(pattern, whole.text.len(), &mut |run, value| found(ends(places, run), value))
    }

    /// Where the first match that has not been reported may begin, if that is in the bytes so far.
    pub(super) fn unsettled(&self) -> Option<Place> {
        self.places.front().copied().filter(|_| self.settled_offset() < self.whole.end())
    }

    pub(super) fn held_bytes(&self) -> usize {
        let piece = self.piece.as_ref().map_or(0, |it| it.text.len());
        self.whole.text.len() + piece + self.places.len() * size_of::<Place>()
    }

    fn settled_offset(&self) -> u64 {
        let settled = |it: &Scanner| it.base + it.from as u64;
        self.piece.iter().map(settled).fold(settled(&self.whole), u64::min)
    }

    fn end_piece(&mut self, pattern: &StreamExpression, found: Found) -> Result<(), Error> {
        let mut piece = self.piece.take().unwrap_or_else(|| self.whole.clone());
        let report = &mut |run, value: &[u8]| found(ends(&self.places, run), value);
        piece.settle(pattern, piece.text.len(), report)
    }
}

fn ends(places: &VecDeque<Place>, run: Range<u64>) -> [Place; 2] {
    let last = run.end.saturating_sub(1).max(run.start);
    [run.start, last].map(|offset| Place {
        offset,
        ..places[places.partition_point(|it| it.offset <= offset) - 1]
    })
}

/// Takes the offsets of a match in the stream, and its value.
type Report<'a> = &'a mut dyn FnMut(Range<u64>, &[u8]) -> Result<(), Error>;

impl Scanner {
    fn end(&self) -> u64 {
        self.base + self.text.len() as u64
    }

    fn is_between_lines(&self) -> bool {
        self.from == self.text.len() && self.text.last().is_none_or(|&byte| byte == b'\n')
    }

    /// Reports the matches that no later bytes can change, and drops their text.
    fn search(&mut self, pattern: &StreamExpression, report: Report) -> Result<(), Error> {
        let (len, waiting) = (self.text.len(), self.text.len() - self.from);
        if self.unsettled > RETRIED_BYTES_MAX && waiting < 2 * self.unsettled {
            return Ok(());
        }
        let settled = pattern.settled_until(&self.text, self.from);
        self.settle(pattern, settled.max(len.saturating_sub(MATCH_BYTES_MAX)), report)?;
        let dropped = self.from.saturating_sub(CHARACTER_BYTES_MAX);
        self.text.drain(..dropped);
        self.text.shrink_to(2 * self.text.len() + RETRIED_BYTES_MAX);
        (self.base, self.from) = (self.base + dropped as u64, self.from - dropped);
        self.unsettled = self.text.len() - self.from;
        Ok(())
    }

    /// Reports the matches that begin before `until` in the text.
    fn settle(
        &mut self,
        pattern: &StreamExpression,
        until: usize,
        report: Report,
    ) -> Result<(), Error> {
        if until > self.from {
            let matches = pattern.expression.matches_with_values(&self.text, self.from);
            self.from = until;
            for (run, value) in matches.take_while(|(run, _)| run.start < until) {
                report(
                    self.base + run.start as u64..self.base + run.end as u64,
                    &self.text[value],
                )?;
                self.from = self.from.max(run.end);
            }
        }
        Ok(())
    }

    /// Goes on after a match that was found otherwise, and reports those that lie wholly before it.
    fn pass_over(
        &mut self,
        pattern: &StreamExpression,
        run: &Range<u64>,
        report: Report,
    ) -> Result<(), Error> {
        let before = &mut |earlier: Range<u64>, value: &[u8]| match earlier.end <= run.start {
            true => report(earlier, value),
            false => Ok(()),
        };
        self.settle(pattern, (run.start - self.base) as usize, before)?;
        (self.from, self.unsettled) = ((run.end - self.base) as usize, 0);
        Ok(())
    }
}
