//! The matches in one direction of a channel, which do not depend on how events cut it.
//!
//! The direction is always matched as one text. A message may also end where nothing in the text shows it, such as
//! after the body of a POST. So the text is matched a second time, in the pieces between such possible ends.

use std::collections::VecDeque;
use std::ops::Range;

use contrail_machine::InstructionCount;
use contrail_recording::{Error, StreamExpression};

use super::scanner::Scanner;

/// What the events of a channel are known to be.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Division {
    /// Arbitrary pieces of messages, as on a connection.
    Stream,
    /// Arbitrary pieces of lines, as in a log.
    Lines,
    /// Either pieces of lines, or whole messages. A bare guest's recording does not say which.
    LinesOrMessages,
    /// Either whole messages, or pieces of them. The channel has no lines.
    MessagesOrPieces,
    /// Whole messages.
    Messages,
}

impl Division {
    /// Whether an event stands for a line.
    pub(super) fn is_by_events(self) -> bool {
        matches!(self, Division::MessagesOrPieces | Division::Messages)
    }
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

/// Takes the places of a match's first and last byte, and its value if that is known.
pub(super) type Found<'a> = &'a mut dyn FnMut([Place; 2], Option<&[u8]>) -> Result<(), Error>;

#[derive(Default)]
pub(super) struct Stream {
    whole: Scanner,
    /// It has the text since the last possible end of a message. `None` while it would find what `whole` does.
    piece: Option<Scanner>,
    /// If events may be messages, it has the matches of single events, and those between them.
    by_events: Option<Scanner>,
    /// On a connection, a message may also begin or end in the middle of both a line and an event.
    unanchored: Option<Scanner>,
    /// One for each event and line in which a match may still begin.
    places: VecDeque<Place>,
    /// The offset of the next byte.
    end: u64,
    /// That of the next byte.
    pub(super) unit: u64,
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
        let offset = self.end;
        self.end += bytes.len() as u64;
        // A `$` says that a value ends with its message, and so with its event if there are no lines.
        let is_one_text = match division {
            Division::MessagesOrPieces => !pattern.names_the_end,
            _ => division != Division::Messages,
        };
        let begins_with_a_match = || {
            pattern
                .expression
                .matches_with_values(bytes, 0)
                .next()
                .is_some_and(|it| it.0.start == 0)
        };
        if !is_one_text || self.whole.is_between_lines() && self.piece.is_none() {
            // Nothing before this event can take part in a match.
        } else if division == Division::LinesOrMessages
            || (instruction == turn || pattern.names_the_end || begins_with_a_match())
        {
            self.end_piece(pattern, found)?;
            self.piece = (!self.whole.is_between_lines()).then(|| Scanner::at(offset));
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

        let Stream { whole, piece, by_events, unanchored, places, .. } = self;
        let report = &mut |run, value: Option<&[u8]>| found(ends(places, run), value);
        if division.is_by_events() {
            let scanner = by_events.get_or_insert_default();
            scanner.text.extend(bytes);
            for (run, value) in pattern.expression.matches_with_values(bytes, 0) {
                let run = offset + run.start as u64..offset + run.end as u64;
                scanner.pass_over(pattern, &run, report)?;
                report(run, Some(&bytes[value]))?;
            }
            scanner.search(pattern, report)?;
        }
        if division == Division::Stream && pattern.unanchored.is_some() {
            unanchored.get_or_insert_with(Scanner::unanchored);
        }
        if is_one_text {
            for scanner in [whole].into_iter().chain(piece).chain(unanchored) {
                scanner.text.extend(bytes);
                scanner.search(pattern, report)?;
            }
        } else {
            *whole = Scanner::at(self.end);
        }
        let settled = self.settled_offset();
        while self.places.get(1).is_some_and(|next| next.offset <= settled) {
            self.places.pop_front();
        }
        Ok(())
    }

    pub(super) fn finish(self, pattern: &StreamExpression, found: Found) -> Result<(), Error> {
        let report = &mut |run, value: Option<&[u8]>| found(ends(&self.places, run), value);
        let scanners = [self.piece, Some(self.whole), self.by_events, self.unanchored];
        scanners.into_iter().flatten().try_for_each(|it| it.finish(pattern, report))
    }

    /// Where the first match that has not been reported may begin, if that is in the bytes so far.
    pub(super) fn unsettled(&self) -> Option<Place> {
        self.places.front().copied().filter(|_| self.settled_offset() < self.end)
    }

    pub(super) fn held_bytes(&self) -> usize {
        self.scanners().map(|it| it.text.len()).sum::<usize>()
            + self.places.len() * size_of::<Place>()
    }

    fn scanners(&self) -> impl Iterator<Item = &Scanner> {
        [&self.whole].into_iter().chain(&self.piece).chain(&self.by_events).chain(&self.unanchored)
    }

    /// Every match that begins before this has been reported.
    pub(super) fn settled_offset(&self) -> u64 {
        self.scanners().map(Scanner::settled_offset).fold(self.end, u64::min)
    }

    fn end_piece(&mut self, pattern: &StreamExpression, found: Found) -> Result<(), Error> {
        let piece = self.piece.take().unwrap_or_else(|| self.whole.clone());
        piece.finish(pattern, &mut |run, value| found(ends(&self.places, run), value))
    }
}

fn ends(places: &VecDeque<Place>, run: Range<u64>) -> [Place; 2] {
    let last = run.end.saturating_sub(1).max(run.start);
    [run.start, last].map(|offset| Place {
        offset,
        ..places[places.partition_point(|it| it.offset <= offset) - 1]
    })
}
