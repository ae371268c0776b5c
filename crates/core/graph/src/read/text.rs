//! Writes the canonical text of an answer.

use std::io::Write;

use super::sets::{Set, Sets};
use crate::{
    Error,
    keys::{LISTS, Run},
};

const FLUSH_BYTES: usize = 256 << 10;

/// The sources of a row.
#[derive(Clone, Copy)]
pub(super) enum Sources<'a> {
    /// Normalized.
    Runs(&'a [Run]),
    Set(&'a Sets, Set),
}

pub(super) struct Text<'a> {
    out: &'a mut dyn Write,
    buffer: Vec<u8>,
    /// The text of the sources of the rows being written, without its tab.
    sources: Vec<u8>,
    /// Longer text is made again for each row.
    most_kept_bytes: usize,
}

impl<'a> Text<'a> {
    pub(super) fn new(out: &'a mut dyn Write, most_kept_bytes: usize) -> Text<'a> {
        Text { out, buffer: Vec::new(), sources: Vec::new(), most_kept_bytes }
    }

    /// Writes a row for each of `sinks`, unless there are no sources.
    #[inline]
    pub(super) fn rows(&mut self, mut sinks: Run, sources: Sources<'_>) -> Result<(), Error> {
        self.sources.clear();
        match sources {
            Sources::Runs([]) | Sources::Set(_, Set::EMPTY) => return Ok(()),
            Sources::Runs(runs) => runs.iter().for_each(|&run| put_run(&mut self.sources, run)),
            Sources::Set(sets, set) => {
                let most_bytes = if sinks.len() > 1 { self.most_kept_bytes } else { 0 };
                while !sinks.is_empty() && self.stream_row(sinks.start, sets, set, most_bytes)? {
                    sinks.start += 1;
                }
            }
        }
        if let Some(last) = self.sources.last_mut() {
            *last = b'\n';
        }
        for sink in sinks.iter() {
            put_number(&mut self.buffer, sink, b'\t');
            if self.sources.len() < FLUSH_BYTES {
                self.buffer.extend_from_slice(&self.sources);
                self.flush_if_full()?;
            } else {
                self.flush()?;
                self.out.write_all(&self.sources).map_err(Error::Output)?;
            }
        }
        Ok(())
    }

    /// Writes a row for each of `sinks`, whose only source is the next from `source` on.
    #[inline]
    pub(super) fn copied_rows(&mut self, sinks: Run, source: u64) -> Result<(), Error> {
        for (sink, source) in sinks.iter().zip(source..) {
            put_number(&mut self.buffer, sink, b'\t');
            put_number(&mut self.buffer, source, b'\n');
            self.flush_if_full()?;
        }
        Ok(())
    }

    /// Leaves the set's text in `self.sources` and returns false, if it is short enough. Otherwise
    /// writes the row as its text is made.
    fn stream_row(
        &mut self,
        sink: u64,
        sets: &Sets,
        set: Set,
        most_bytes: usize,
    ) -> Result<bool, Error> {
        let (mut open, mut is_streaming, mut outcome) = (None::<Run>, false, Ok(()));
        sets.visit(set, &mut |runs| {
            for &run in runs {
                match &mut open {
                    Some(open) if open.end == run.start => open.end = run.end,
                    Some(open) => put_run(&mut self.sources, std::mem::replace(open, run)),
                    None => open = Some(run),
                }
            }
            if self.sources.len() > if is_streaming { FLUSH_BYTES } else { most_bytes } {
                if !std::mem::replace(&mut is_streaming, true) {
                    put_number(&mut self.buffer, sink, b'\t');
                }
                if outcome.is_ok() {
                    outcome = self.pass_on_sources();
                }
                self.sources.clear();
            }
        });
        outcome?;
        put_run(&mut self.sources, open.expect("the set is not empty"));
        if is_streaming {
            *self.sources.last_mut().expect("a run has been written") = b'\n';
            self.pass_on_sources()?;
            self.sources.clear();
        }
        Ok(is_streaming)
    }

    fn pass_on_sources(&mut self) -> Result<(), Error> {
        if self.sources.len() < FLUSH_BYTES {
            self.buffer.extend_from_slice(&self.sources);
            return self.flush_if_full();
        }
        self.flush()?;
        self.out.write_all(&self.sources).map_err(Error::Output)
    }

    #[inline]
    fn flush_if_full(&mut self) -> Result<(), Error> {
        if self.buffer.len() >= FLUSH_BYTES { self.flush() } else { Ok(()) }
    }

    pub(super) fn flush(&mut self) -> Result<(), Error> {
        self.out.write_all(&self.buffer).map_err(Error::Output)?;
        self.buffer.clear();
        Ok(())
    }
}

/// With a comma after it.
#[inline]
fn put_run(text: &mut Vec<u8>, run: Run) {
    if run.len() > 1 {
        put_number(text, run.start, b'-');
    }
    put_number(text, run.end - 1, b',');
}

/// Every position and event number has at most 14 digits, so it and `then` fit in 16 bytes.
#[inline(always)]
fn put_number(text: &mut Vec<u8>, number: u64, then: u8) {
    const ASCII_ZEROS: u128 = u128::from_le_bytes([b'0'; 16]);
    const { assert!(LISTS < 10_u64.pow(15)) };
    let (high, low) = (eight_digits(number / 100_000_000), eight_digits(number % 100_000_000));
    let digits = u128::from(high) | u128::from(low) << u64::BITS;
    let zeros = (digits | 1 << 120).trailing_zeros() / 8;
    let word = ((digits | ASCII_ZEROS) >> 8 | u128::from(then) << 120) >> (8 * (zeros - 1));
    text.extend_from_slice(&word.to_le_bytes());
    text.truncate(text.len() - (zeros - 1) as usize);
}

/// A digit in each byte, the most significant in the lowest. Each step halves every group of digits
/// at once, dividing by a multiplication and a shift.
#[inline(always)]
fn eight_digits(number: u64) -> u64 {
    let fours = (number / 10_000) | (number % 10_000) << 32;
    let hundreds = (fours * 10_486) >> 20 & 0x0000_007F_0000_007F;
    let twos = hundreds | (fours - 100 * hundreds) << 16;
    let tens = (twos * 103) >> 10 & 0x000F_000F_000F_000F;
    tens | (twos - 10 * tens) << 8
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_of_every_length_are_written_in_decimal() {
        let around =
            |power: u32| [1, 7].map(|digit| digit * 10_u64.pow(power)).map(|at| at - 1..at + 2);
        let groups = (0..10_000).map(|group| group * 1_0001_0001);
        for number in (0..14).flat_map(around).flatten().chain(groups).chain([LISTS]) {
            let mut text = b"x".to_vec();
            put_number(&mut text, number, b',');
            assert_eq!(text, format!("x{number},").as_bytes());
        }
    }
}
