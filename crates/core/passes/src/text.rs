//! The canonical text of rows, streamed in small memory however long a row is.

use std::io::{self, Write};

use contrail_query::{Range, write_runs};

pub(crate) struct RowWriter<'a> {
    out: &'a mut dyn Write,
    /// Whole rows, and then the beginning of the current one.
    text: Vec<u8>,
    /// The text of the current row's sources, or its end if some has been written out.
    sources: Vec<u8>,
    is_cut: bool,
    /// The last run so far, which the next may lengthen.
    pending: Option<Range>,
    separator: u8,
    outcome: io::Result<()>,
}

const BUFFER_BYTES: usize = 1 << 18;
/// A longer list of sources is formatted again for each sink that has it.
const REPEATED_BYTES_MAX: usize = 1 << 23;

impl<'a> RowWriter<'a> {
    pub(crate) fn new(out: &'a mut dyn Write) -> RowWriter<'a> {
        let (text, sources, pending) = Default::default();
        RowWriter { out, text, sources, is_cut: false, pending, separator: b'\t', outcome: Ok(()) }
    }

    /// Writes a row for each of `sinks`. `list` must [`RowWriter::push`] their sources, at least one.
    pub(crate) fn write(
        &mut self,
        sinks: Range,
        mut list: impl FnMut(&mut Self),
    ) -> io::Result<()> {
        for sink in sinks.first..=sinks.last {
            self.text.extend_from_slice(itoa::Buffer::new().format(sink).as_bytes());
            if sink == sinks.first || self.is_cut {
                self.sources.clear();
                (self.is_cut, self.separator) = (false, b'\t');
                list(self);
                write_runs(self.separator, self.pending.take().into_iter(), &mut self.sources);
                self.sources.push(b'\n');
                std::mem::replace(&mut self.outcome, Ok(()))?;
            }
            if self.text.len() + self.sources.len() < BUFFER_BYTES {
                self.text.extend_from_slice(&self.sources);
            } else {
                self.write_out()?;
            }
        }
        Ok(())
    }

    /// Runs come in ascending order, and may touch.
    #[inline]
    pub(crate) fn push(&mut self, run: Range) {
        match &mut self.pending {
            Some(pending) if pending.last.wrapping_add(1) == run.first => pending.last = run.last,
            Some(pending) => {
                let whole = std::iter::once(std::mem::replace(pending, run));
                write_runs(std::mem::replace(&mut self.separator, b','), whole, &mut self.sources);
                if self.sources.len() > REPEATED_BYTES_MAX {
                    self.cut();
                }
            }
            None => self.pending = Some(run),
        }
    }

    pub(crate) fn finish(self) -> io::Result<()> {
        self.out.write_all(&self.text)
    }

    #[cold]
    fn cut(&mut self) {
        if self.outcome.is_ok() {
            self.outcome = self.write_out();
        }
        self.sources.clear();
        self.is_cut = true;
    }

    fn write_out(&mut self) -> io::Result<()> {
        self.out.write_all(&self.text)?;
        self.text.clear();
        self.out.write_all(&self.sources)
    }
}

#[cfg(test)]
mod tests {
    use contrail_query::{Row, canonical_text};

    use super::*;

    #[test]
    fn rows_too_long_to_hold_are_written_like_short_ones_and_a_failure_is_told() {
        let run = |number: u64| Range { first: 1000 * number, last: 1000 * number + number % 2 };
        let groups = [(0, 3), (2, REPEATED_BYTES_MAX as u64 / 10), (4, 1), (6, 40_000)];
        let write = |out: &mut dyn Write| {
            let mut writer = RowWriter::new(out);
            for (first, runs) in groups {
                let list = |row: &mut RowWriter<'_>| (0..runs).for_each(|at| row.push(run(at)));
                writer.write(Range { first, last: first + 1 }, list)?;
            }
            writer.finish()
        };
        let rows = groups.into_iter().flat_map(|(first, runs)| {
            [first, first + 1].map(|sink| Row { sink, sources: (0..runs).map(run).collect() })
        });
        let mut text = Vec::new();
        write(&mut text).unwrap();
        assert!(text == canonical_text(&rows.collect::<Vec<_>>()).as_bytes());
        assert!(write(&mut &mut text[..100]).is_err());
    }
}
