//! The two rows of a query's ends: `docs/spec/questions.md`, section 3.

use std::io;

use super::{Group, Rows, Sources, Writer};
use crate::{MemberRuns, Members, Range};

/// One end of a query. Its number is the sink of its row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum End {
    Sources = 0,
    Sinks = 1,
}

/// Writes the rows of two ends a little at a time, since each may have a billion runs.
#[derive(Debug)]
pub struct EndsWriter {
    writer: Writer<Vec<u8>>,
    /// The rows that are not whole, the next one last.
    rows: Vec<(u64, MemberRuns)>,
    is_within_row: bool,
}

/// A few milliseconds' work.
const RUNS_AT_ONCE: usize = 1 << 18;

impl EndsWriter {
    /// The `ends` are by [`End`]. The rows are numbered from twice the `place` on, which is 0 in an answer.
    /// So several tasks can write their parts of the ends one after another.
    pub fn new(place: u64, ends: [Members; 2]) -> EndsWriter {
        let rows = [2 * place, 2 * place + 1].into_iter().zip(ends).rev();
        let rows = rows.filter(|(_, end)| !end.is_empty()).map(|(row, end)| (row, end.into_runs()));
        EndsWriter { writer: Writer::new(Vec::new()), rows: rows.collect(), is_within_row: false }
    }

    /// Some whole blocks, or none as yet. `None` after the last.
    pub fn next_blocks(&mut self) -> Option<Vec<u8>> {
        let (row, runs) = self.rows.last_mut()?;
        if !std::mem::replace(&mut self.is_within_row, true) {
            self.writer.begin_set(*row);
        }
        let mut write = || -> io::Result<bool> {
            for _ in 0..RUNS_AT_ONCE {
                let Some(run) = runs.next() else {
                    self.writer.end_set(*row)?;
                    return self.writer.flush().map(|()| true);
                };
                self.writer.push_run(run)?;
            }
            Ok(false)
        };
        if write().expect("a vector takes all that is written") {
            self.rows.pop();
            self.is_within_row = false;
        }
        Some(std::mem::take(self.writer.get_mut()))
    }
}

impl Rows {
    /// For the rows of an ordinary answer. Visits what they add to each of its ends.
    pub fn visit_ends(&self, mut visit: impl FnMut(End, &[Range])) {
        for Group { sinks, sources } in self.groups() {
            visit(End::Sinks, &[sinks]);
            match sources {
                Sources::Set(runs) => visit(End::Sources, runs),
                Sources::Copied(run) => visit(End::Sources, &[run]),
                Sources::Repeated(_) => {}
            }
        }
    }

    /// The same for rows that are ends already.
    pub fn visit_as_ends(&self, mut visit: impl FnMut(End, &[Range])) {
        for Group { sinks, sources } in self.groups() {
            for row in (sinks.first..=sinks.last).take(2) {
                let end = if row % 2 == End::Sources as u64 { End::Sources } else { End::Sinks };
                match sources {
                    Sources::Set(runs) | Sources::Repeated(runs) => visit(end, runs),
                    Sources::Copied(run) => {
                        visit(end, &[Range::only(run.first + (row - sinks.first))])
                    }
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Row, canonical_text, sets::to_text};

    #[test]
    fn ends_of_many_slices_are_written_as_two_rows_and_an_empty_end_as_none() {
        let apart = Vec::from_iter((0..600_000).map(|at| Range::only(3 * at)));
        let across_pages = vec![Range { first: 5, last: 1 << 20 }];
        for ends in [[apart.clone(), across_pages], [apart.clone(), apart], [vec![], vec![]]] {
            let members = ends.each_ref().map(|runs| {
                let mut members = Members::default();
                runs.iter().rev().for_each(|&run| members.add(run));
                members
            });
            let mut writer = EndsWriter::new(0, members);
            let blocks = Vec::from_iter(std::iter::from_fn(|| writer.next_blocks()).flatten());
            let rows = (0..).zip(ends).filter(|(_, runs)| !runs.is_empty());
            let rows = Vec::from_iter(rows.map(|(sink, sources)| Row { sink, sources }));
            assert!(to_text(&blocks).unwrap() == canonical_text(&rows).as_bytes());
        }
    }
}
