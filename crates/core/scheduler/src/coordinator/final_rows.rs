//! Rows that are final, but not spelt out yet.
//!
//! One row can have gigabytes. Whoever takes it holds the whole node's state at that moment, so
//! the copying is left until that has been let go.

use contrail_passes::Passage;
use contrail_query::{Range, Row};

/// A list this short is cheaper to copy at once than to keep apart.
const MOST_RUNS_COPIED: usize = 1 << 10;

#[derive(Debug, Default)]
pub struct FinalRows(Vec<Parts>);

/// The sources of some sinks, as the epochs gave them.
#[derive(Debug)]
pub(super) struct Parts {
    first: Passage,
    later: Vec<Vec<Range>>,
}

impl FinalRows {
    /// How many runs there are to join, which is what [`FinalRows::spell_out`] costs.
    pub fn runs(&self) -> usize {
        self.0.iter().map(Parts::runs).sum()
    }

    pub fn spell_out(self) -> Vec<Row> {
        self.0.into_iter().flat_map(|parts| parts.join().into_rows()).collect()
    }

    pub(super) fn push(&mut self, parts: Parts) {
        self.0.push(parts);
    }

    pub(super) fn last_sink(&self) -> Option<u64> {
        self.0.last().map(|parts| parts.sinks().last)
    }
}

impl Parts {
    pub(super) fn new(sinks: Range) -> Parts {
        Parts { first: Passage { sinks, sources: Vec::new() }, later: Vec::new() }
    }

    pub(super) fn sinks(&self) -> Range {
        self.first.sinks
    }

    /// Parts come in the order of the run.
    pub(super) fn add(&mut self, sources: Vec<Range>) {
        if !self.later.is_empty() {
            self.later.push(sources);
        } else if self.first.sources.is_empty() {
            self.first.sources = sources;
        } else if self.first.sources.len() + sources.len() <= MOST_RUNS_COPIED {
            self.first.append(&sources);
        } else {
            self.later.push(sources);
        }
    }

    fn runs(&self) -> usize {
        self.first.sources.len() + self.later.iter().map(Vec::len).sum::<usize>()
    }

    /// Each part is freed once it is copied, so the row is in memory little more than once.
    fn join(self) -> Passage {
        let runs = self.runs();
        let Parts { first: mut whole, later } = self;
        whole.sources.reserve_exact(runs - whole.sources.len());
        later.into_iter().for_each(|sources| whole.append(&sources));
        whole
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn short_and_long_parts_keep_their_order_and_runs_that_touch_are_joined() {
        let singles = |from: u64, count: u64| (0..count).map(move |at| Range::only(from + 2 * at));
        let mut parts = Parts::new(Range { first: 7, last: 8 });
        for (from, count) in [(0, 1), (1, 1), (10, 2000), (4009, 1)] {
            parts.add(singles(from, count).collect());
        }
        assert_eq!(parts.later.len(), 2, "a long part is not copied as it is taken");
        let mut sources = vec![Range { first: 0, last: 1 }];
        sources.extend(singles(10, 1999).chain([Range { first: 4008, last: 4009 }]));
        let expected = [7, 8].map(|sink| Row { sink, sources: sources.clone() });
        assert_eq!(FinalRows(vec![parts]).spell_out(), expected);
    }
}
