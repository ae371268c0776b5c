//! One epoch's part of an answer. It stays where it was found, with its sets shared, and is spelt
//! out a page at a time.

use contrail_query::{Range, Row};
use serde::{Deserialize, Serialize};

use crate::{
    Interrupted,
    id_set::{IdSet, Uniter},
};

#[derive(Debug, Default)]
pub struct Findings {
    /// Sinks with their sources, in ascending order of sink.
    found: Vec<Found>,
}

/// Consecutive identities at one end of a query, and those at the other that each is tied to.
#[derive(Clone, Debug)]
pub(crate) struct Found {
    pub(crate) ids: Range,
    pub(crate) tied: IdSet,
}

/// The first pair that has not been read yet.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Cursor {
    pub sink: u64,
    pub source: u64,
}

/// A long row may begin on one page and go on in the next.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Page {
    pub rows: Vec<Row>,
    /// `None` marks the end of the findings.
    pub next: Option<Cursor>,
}

impl Findings {
    /// At most `limit` runs, from `from` on.
    pub fn page(&self, from: Cursor, mut limit: usize) -> Page {
        let mut rows = Vec::new();
        let first = self.found.partition_point(|found| found.ids.last < from.sink);
        for Found { ids, tied } in &self.found[first..] {
            for sink in ids.first.max(from.sink)..=ids.last {
                let mut sources = Vec::new();
                let lowest = if sink == from.sink { from.source } else { 0 };
                let left_out = tied.runs(lowest, limit, &mut sources);
                limit -= sources.len();
                if !sources.is_empty() {
                    rows.push(Row { sink, sources });
                }
                if let Some(source) = left_out {
                    return Page { rows, next: Some(Cursor { sink, source }) };
                }
            }
        }
        Page { rows, next: None }
    }

    /// Joins the findings of several summaries.
    pub fn join(mut parts: Vec<Findings>) -> Findings {
        if parts.len() == 1 {
            return parts.remove(0);
        }
        let all: Vec<Found> = parts.into_iter().flat_map(|part| part.found).collect();
        if all.is_sorted_by(|a, b| a.ids.last < b.ids.first) {
            return Findings { found: all };
        }
        let cuts = Cuts::new(all.iter().map(|found| found.ids));
        let (mut sets, mut uniter) = (vec![IdSet::Empty; cuts.len()], Uniter::default());
        for found in &all {
            for set in &mut sets[cuts.pieces_of(found.ids)] {
                uniter.absorb(set, &found.tied);
            }
        }
        cuts.findings(sets)
    }

    pub(crate) fn by_sink(found: Vec<Found>) -> Findings {
        Findings { found }
    }

    /// Turns sources with their sinks inside out. Sinks that always appear together, as the
    /// digits of a number do, are handled once.
    pub(crate) fn by_source(
        found: &[Found],
        should_stop: &dyn Fn() -> bool,
    ) -> Result<Findings, Interrupted> {
        let mut labels = rustc_hash::FxHashMap::default();
        for Found { tied, .. } in found {
            labels.entry(tied.identity()).or_insert_with(|| {
                let mut sinks = Vec::new();
                tied.runs(0, usize::MAX, &mut sinks);
                sinks
            });
        }
        let cuts = Cuts::new(labels.values().flatten().copied());
        let mut lists = vec![Vec::<Range>::new(); cuts.len()];
        for batch in found.chunks(1024) {
            if should_stop() {
                return Err(Interrupted);
            }
            for Found { ids, tied } in batch {
                for piece in labels[&tied.identity()].iter().flat_map(|&run| cuts.pieces_of(run)) {
                    match lists[piece].last_mut() {
                        Some(last) if last.last + 1 == ids.first => last.last = ids.last,
                        _ => lists[piece].push(*ids),
                    }
                }
            }
        }
        let mut uniter = Uniter::default();
        Ok(cuts.findings(lists.into_iter().map(|sources| uniter.set_of(&sources))))
    }
}

/// Cuts the sinks into pieces, so that each of some ranges is made of whole pieces.
struct Cuts(Vec<u64>);

impl Cuts {
    fn new(ranges: impl Iterator<Item = Range>) -> Cuts {
        let cuts: std::collections::BTreeSet<u64> =
            ranges.flat_map(|range| [range.first, range.last + 1]).collect();
        Cuts(cuts.into_iter().collect())
    }

    fn len(&self) -> usize {
        self.0.len().saturating_sub(1)
    }

    fn pieces_of(&self, range: Range) -> std::ops::Range<usize> {
        let piece_at = |id| self.0.partition_point(|&cut| cut < id);
        piece_at(range.first)..piece_at(range.last + 1)
    }

    /// Takes the sources of each piece.
    fn findings(&self, sets: impl IntoIterator<Item = IdSet>) -> Findings {
        let found = (self.0.windows(2).zip(sets))
            .filter(|(_, tied)| !tied.is_empty())
            .map(|(ends, tied)| Found { ids: Range { first: ends[0], last: ends[1] - 1 }, tied })
            .collect();
        Findings { found }
    }
}
