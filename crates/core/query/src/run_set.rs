//! A growing set of positions or event numbers, such as the union of an answer's rows.

use crate::Range;

/// Runs are merged when their number has doubled, but never for fewer than this.
const UNMERGED_RUNS_MIN: usize = 1 << 16;

#[derive(Debug, Default)]
pub struct RunSet {
    runs: Vec<Range>,
    merged: usize,
}

impl RunSet {
    pub fn add(&mut self, runs: &[Range]) {
        self.runs.extend_from_slice(runs);
        if self.runs.len() > UNMERGED_RUNS_MIN.max(2 * self.merged) {
            self.merge();
        }
    }

    /// How many runs it holds in memory, some of which may overlap.
    pub fn runs_held(&self) -> usize {
        self.runs.len()
    }

    /// Maximal runs in ascending order.
    pub fn into_runs(mut self) -> Vec<Range> {
        self.merge();
        self.runs
    }

    fn merge(&mut self) {
        self.runs.sort();
        self.runs.dedup_by(|next, kept| {
            let apart = kept.last.saturating_add(1) < next.first;
            kept.last = if apart { kept.last } else { kept.last.max(next.last) };
            !apart
        });
        self.merged = self.runs.len();
    }
}

impl Range {
    /// The parts of some ascending runs that lie within this range.
    pub fn clip(self, runs: &[Range]) -> impl Iterator<Item = Range> {
        runs[runs.partition_point(|run| run.last < self.first)..]
            .iter()
            .take_while(move |run| run.first <= self.last)
            .map(move |run| Range {
                first: run.first.max(self.first),
                last: run.last.min(self.last),
            })
    }
}
