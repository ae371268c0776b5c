//! The sources and the sinks of an answer, without the ties between them.

use contrail_query::sets::{Block, End, Malformed, Rows};
use contrail_query::{Query, Range, RunSet};
use contrail_recording::Side;

use crate::{AnswerReader, RUN_BYTES, VIEW_BYTES_MAX, has_room};

#[derive(Debug, Default)]
pub struct Ends {
    sources: RunSet,
    sinks: RunSet,
    /// The slices so far of a set that goes on.
    open_set: Vec<Range>,
    is_cut: bool,
    /// Whether the query has asked for its ends, so that the rows are those.
    are_given: bool,
}

/// Finds the runs of one event after another. Among millions, that is far quicker than a search for each.
pub(crate) struct RunWalk<'a>(pub(crate) &'a [Range]);

impl<'a> RunWalk<'a> {
    /// Each range must come after the one before.
    pub(crate) fn touching(&mut self, range: Range) -> &'a [Range] {
        self.0 = &self.0[self.0.iter().take_while(|run| run.last < range.first).count()..];
        &self.0[..self.0.iter().take_while(|run| run.first <= range.last).count()]
    }
}

impl Ends {
    /// For the answer to this query. The default is for one that has not asked for its ends.
    pub fn of(query: &Query) -> Ends {
        Ends { are_given: query.ends, ..Ends::default() }
    }

    pub(crate) fn are_given(&self) -> bool {
        self.are_given
    }

    /// Takes sources or sinks, in any order.
    pub fn add(&mut self, side: Side, runs: &[Range]) {
        match side {
            Side::Inputs => self.sources.add(runs),
            Side::Outputs => self.sinks.add(runs),
        }
    }

    /// Each set counts once, however many rows have it.
    pub fn add_rows(&mut self, rows: &Rows) {
        let are_given = self.are_given;
        let add = |end, runs: &[Range]| {
            self.add(if end == End::Sources { Side::Inputs } else { Side::Outputs }, runs);
        };
        if are_given { rows.visit_as_ends(add) } else { rows.visit_ends(add) }
    }

    pub fn memory_bytes(&self) -> u64 {
        ((self.sources.runs_held() + self.sinks.runs_held() + self.open_set.len()) * RUN_BYTES)
            as u64
    }

    /// Whether one set alone was more than a view may hold, so that it has only the start of that.
    pub fn is_cut(&self) -> bool {
        self.is_cut
    }

    /// The sources and the sinks, as maximal runs.
    pub fn into_runs(self) -> (Vec<Range>, Vec<Range>) {
        (self.sources.into_runs(), self.sinks.into_runs())
    }
}

impl AnswerReader for Ends {
    fn take(&mut self, block: &Block) -> Result<bool, Malformed> {
        let (header, rows) = (block.header(), Rows::unpack(block)?);
        if self.are_given {
            let Ends { sources, sinks, is_cut, .. } = self;
            rows.visit_as_ends(|end, runs| {
                let own = if end == End::Sources { &mut *sources } else { &mut *sinks };
                // Each end has half of the room, and once that is full takes no more.
                match (own.runs_held() * RUN_BYTES) as u64 >= VIEW_BYTES_MAX / 2 {
                    true => *is_cut = true,
                    false => own.add(runs),
                }
            });
            return Ok(true);
        } else if header.slice == 0 {
            self.open_set.clear();
        }
        let is_full = !has_room(self.memory_bytes(), (header.runs + header.groups) * RUN_BYTES);
        if is_full && self.sinks.runs_held() > 0 {
            return Ok(false);
        }
        if header.continues && !is_full {
            self.open_set.extend_from_slice(rows.runs());
            return Ok(true);
        }
        self.sources.add(&std::mem::take(&mut self.open_set));
        self.add_rows(&rows);
        self.is_cut = header.continues;
        Ok(!is_full)
    }
}

#[cfg(test)]
mod tests {
    use contrail_query::Row;

    use super::*;
    use crate::testing::feed;
    use crate::{Stop, VIEW_BYTES_MAX};

    /// No two rows have a source in common, and no two sources touch.
    fn rows_apart(rows: u64, runs: u64) -> Vec<Row> {
        let sources = |sink: u64| (sink * runs..(sink + 1) * runs).map(|at| Range::only(2 * at));
        (0..rows).map(|sink| Row { sink, sources: sources(sink).collect() }).collect()
    }

    #[test]
    fn a_view_takes_only_the_whole_rows_that_fit_its_memory() {
        let mut ends = Ends::default();
        assert_eq!(feed(&mut ends, &rows_apart(4, 700_000)), Stop::Full);
        assert!((VIEW_BYTES_MAX / 2..=VIEW_BYTES_MAX).contains(&ends.memory_bytes()));
        assert!(!ends.is_cut());
        let (sources, sinks) = ends.into_runs();
        assert_eq!((sources.len(), sinks), (1_400_000, vec![Range { first: 0, last: 1 }]));
    }

    #[test]
    fn a_view_of_ends_that_pass_its_memory_has_the_start_of_each() {
        let mut ends = Ends::of(&Query { ends: true, ..Query::default() });
        assert_eq!(feed(&mut ends, &rows_apart(2, 1_500_000)), Stop::End);
        assert!(ends.is_cut() && ends.memory_bytes() < VIEW_BYTES_MAX + (2 << 20));
        let (sources, sinks) = ends.into_runs();
        assert_eq!([sources[0], sinks[0]], [0, 3_000_000].map(Range::only));
        assert!(sources.len() > 1_000_000 && sinks.len() > 1_000_000);
    }

    #[test]
    fn a_view_of_one_row_that_passes_its_memory_says_that_it_lacks_sources() {
        let mut ends = Ends::default();
        assert_eq!(feed(&mut ends, &rows_apart(1, 2_500_000)), Stop::Full);
        assert!(ends.is_cut() && ends.memory_bytes() < VIEW_BYTES_MAX + (1 << 20));
    }
}
