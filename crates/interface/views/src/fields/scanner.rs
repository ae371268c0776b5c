//! The matches in a text that arrives in pieces.

use std::ops::Range;

use contrail_recording::{Error, StreamExpression};

/// The value of a match that is still unfinished after so many bytes is unknown.
const MATCH_BYTES_MAX: usize = 1 << 20;
/// An unfinished match that is longer than this is tried again only once its text has doubled.
const RETRIED_BYTES_MAX: usize = 256;
/// From this length on, it pays to look closer at whether a match is still unfinished.
const LONG_MATCH_BYTES: usize = 4 << 10;
/// A `\b` looks at the character before a match.
const CHARACTER_BYTES_MAX: usize = 4;

/// Takes the offsets of a match in the whole text, and its value if that is known.
pub(super) type Report<'a> = &'a mut dyn FnMut(Range<u64>, Option<&[u8]>) -> Result<(), Error>;

/// Holds the end of a text, as far back as a match may still begin.
#[derive(Clone, Default)]
pub(super) struct Scanner {
    pub(super) text: Vec<u8>,
    /// The offset of `text` in the whole.
    base: u64,
    /// The next match begins here in `text`, or later.
    from: usize,
    /// How many bytes the last search left unsettled.
    unsettled: usize,
    reading: Reading,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Reading {
    #[default]
    AsWritten,
    /// It finds the further matches that there would be if a message began or ended in the middle of a line.
    /// The last of those ended at this offset.
    Unanchored(u64),
    /// Two of those overlapped, as `ann` and `nn` do for `^\w+`. So any value is possible from there on.
    Ambiguous,
}

impl Scanner {
    pub(super) fn at(base: u64) -> Scanner {
        Scanner { base, ..Scanner::default() }
    }

    pub(super) fn unanchored() -> Scanner {
        Scanner { reading: Reading::Unanchored(0), ..Scanner::default() }
    }

    pub(super) fn end(&self) -> u64 {
        self.base + self.text.len() as u64
    }

    /// Every match that begins before this has been reported.
    pub(super) fn settled_offset(&self) -> u64 {
        self.base + self.from as u64
    }

    pub(super) fn is_between_lines(&self) -> bool {
        self.from == self.text.len() && self.text.last().is_none_or(|&byte| byte == b'\n')
    }

    /// Reports the matches that no later bytes can change, and drops their text.
    pub(super) fn search(
        &mut self,
        pattern: &StreamExpression,
        report: Report,
    ) -> Result<(), Error> {
        let (len, waiting) = (self.text.len(), self.text.len() - self.from);
        if self.unsettled > RETRIED_BYTES_MAX && waiting < 2 * self.unsettled {
            return Ok(());
        }
        let mut settled = match self.reading {
            Reading::Ambiguous => len,
            _ => pattern.settled_until(&self.text, self.from),
        };
        if len - settled > LONG_MATCH_BYTES && self.reading == Reading::AsWritten {
            self.settle(pattern, settled, report)?;
            self.settle(pattern, pattern.ended_until(&self.text, self.from), report)?;
            settled = pattern.settled_until(&self.text, self.from);
        }
        if len - settled > MATCH_BYTES_MAX {
            self.settle(pattern, settled, report)?;
            report(self.base + settled as u64..self.end(), None)?;
            settled = len - MATCH_BYTES_MAX;
        }
        self.settle(pattern, settled, report)?;
        let dropped = self.from.saturating_sub(CHARACTER_BYTES_MAX);
        self.text.drain(..dropped);
        self.text.shrink_to(2 * self.text.len() + RETRIED_BYTES_MAX);
        (self.base, self.from) = (self.base + dropped as u64, self.from - dropped);
        self.unsettled = self.text.len() - self.from;
        Ok(())
    }

    /// Reports the remaining matches of a text that has ended.
    pub(super) fn finish(
        mut self,
        pattern: &StreamExpression,
        report: Report,
    ) -> Result<(), Error> {
        self.settle(pattern, self.text.len(), report)
    }

    /// Goes on after a match that was found otherwise, and reports those that lie wholly before it.
    pub(super) fn pass_over(
        &mut self,
        pattern: &StreamExpression,
        run: &Range<u64>,
        report: Report,
    ) -> Result<(), Error> {
        let before = &mut |earlier: Range<u64>, value: Option<&[u8]>| match earlier.end <= run.start
        {
            true => report(earlier, value),
            false => Ok(()),
        };
        self.settle(pattern, (run.start - self.base) as usize, before)?;
        (self.from, self.unsettled) = ((run.end - self.base) as usize, 0);
        Ok(())
    }

    /// Reports the matches that begin before `until` in the text.
    fn settle(
        &mut self,
        pattern: &StreamExpression,
        until: usize,
        report: Report,
    ) -> Result<(), Error> {
        let Scanner { text, base, from, reading, .. } = self;
        if until <= *from {
            return Ok(());
        }
        let (start, in_whole) = (std::mem::replace(from, until), |offset| *base + offset as u64);
        let matches = pattern.expression.matches_with_values(text, start);
        let matches = matches.take_while(|(run, _)| run.start < until);
        if *reading == Reading::AsWritten {
            for (run, value) in matches {
                report(in_whole(run.start)..in_whole(run.end), Some(&text[value]))?;
                *from = run.end.max(*from);
            }
        } else if let (Reading::Unanchored(end), Some(unanchored)) =
            (&mut *reading, &pattern.unanchored)
        {
            let known = Vec::from_iter(matches.map(|(run, _)| run.start));
            let further = unanchored.overlapping_matches(text, start);
            for (run, value) in further.take_while(|(run, _)| run.start < until) {
                let offsets = in_whole(run.start)..in_whole(run.end);
                if offsets.start < std::mem::replace(end, offsets.end) {
                    *reading = Reading::Ambiguous;
                    return report(offsets, None);
                } else if known.binary_search(&run.start).is_err() {
                    report(offsets, Some(&text[value]))?;
                }
            }
        }
        Ok(())
    }
}
