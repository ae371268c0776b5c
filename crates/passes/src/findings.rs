//! One epoch's part of an answer. It stays where it was found, with its sets shared, and is spelt
//! out a page at a time.

use contrail_query::{Range, Row};
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

use crate::{Interrupted, id_set::IdSet, labels::Label};

#[derive(Debug, Default)]
pub struct Findings {
    /// In ascending order of sink.
    found: Vec<Found>,
}

/// Consecutive sinks that have the same sources.
#[derive(Debug)]
struct Found {
    sinks: Range,
    sources: Sources,
}

#[derive(Debug)]
enum Sources {
    /// As a forward pass brings them, shared with other sinks' sources.
    Set(IdSet),
    /// As a backward pass finds them: ascending, and not touching.
    List(Vec<Range>),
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
    #[serde(with = "crate::differences")]
    pub rows: Vec<Row>,
    /// `None` marks the end of the findings.
    pub next: Option<Cursor>,
}

impl Findings {
    /// At most `limit` runs, from `from` on.
    pub fn page(&self, from: Cursor, mut limit: usize) -> Page {
        let mut rows = Vec::new();
        let first = self.found.partition_point(|found| found.sinks.last < from.sink);
        for found in &self.found[first..] {
            for sink in found.sinks.first.max(from.sink)..=found.sinks.last {
                let mut sources = Vec::new();
                let lowest = if sink == from.sink { from.source } else { 0 };
                let left_out = found.sources.runs(lowest, limit, &mut sources);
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

    /// Joins the findings of consecutive summaries, given in the order of the run.
    pub fn join(parts: Vec<Findings>) -> Findings {
        let all: Vec<Found> = parts.into_iter().flat_map(|part| part.found).collect();
        if all.is_sorted_by(|a, b| a.sinks.last < b.sinks.first) {
            return Findings { found: all };
        }
        let cuts = Cuts::new(all.iter().map(|found| found.sinks));
        let mut lists = vec![Vec::new(); cuts.len()];
        for found in all {
            for list in &mut lists[cuts.pieces_of(found.sinks)] {
                found.sources.runs(0, usize::MAX, list);
            }
        }
        cuts.findings(lists)
    }

    pub(crate) fn of_row(Row { sink, sources }: Row) -> Findings {
        Findings {
            found: vec![Found { sinks: Range::only(sink), sources: Sources::List(sources) }],
        }
    }

    /// Takes sinks, each with a label that indexes `sets`.
    pub(crate) fn by_sink(found: &[(Range, Label)], sets: &[IdSet]) -> Findings {
        let with_set = |&(sinks, label): &(Range, Label)| Found {
            sinks,
            sources: Sources::Set(sets[label.index()].clone()),
        };
        Findings { found: found.iter().map(with_set).collect() }
    }

    /// Turns sources with their sinks inside out. Sinks that always appear together, as the
    /// digits of a number do, are handled once.
    pub(crate) fn by_source(
        found: &[(Range, Label)],
        sets: &[IdSet],
        should_stop: &dyn Fn() -> bool,
    ) -> Result<Findings, Interrupted> {
        let mut sinks = vec![Vec::new(); sets.len()];
        for (_, label) in found {
            if sinks[label.index()].is_empty() {
                sets[label.index()].runs(0, usize::MAX, &mut sinks[label.index()]);
            }
        }
        let cuts = Cuts::new(sinks.iter().flatten().copied());
        let pieces: Vec<Vec<_>> = (sinks.into_iter())
            .map(|sinks| sinks.into_iter().map(|run| cuts.pieces_of(run)).collect())
            .collect();
        let mut lists = vec![Vec::new(); cuts.len()];
        for batch in found.chunks(1024) {
            if should_stop() {
                return Err(Interrupted);
            }
            for &(sources, label) in batch {
                for piece in pieces[label.index()].iter().cloned().flatten() {
                    append(&mut lists[piece], sources);
                }
            }
        }
        Ok(cuts.findings(lists))
    }
}

impl Sources {
    /// As [`IdSet::runs`].
    fn runs(&self, from: u64, limit: usize, runs: &mut Vec<Range>) -> Option<u64> {
        let list = match self {
            Sources::Set(set) => return set.runs(from, limit, runs),
            Sources::List(list) => &list[list.partition_point(|run| run.last < from)..],
        };
        let (taken, left_out) = list.split_at(list.len().min(limit - runs.len()));
        if let [run, rest @ ..] = taken {
            append(runs, Range { first: run.first.max(from), last: run.last });
            runs.extend_from_slice(rest);
        }
        left_out.first().map(|run| run.first.max(from))
    }
}

fn append(list: &mut Vec<Range>, run: Range) {
    match list.last_mut() {
        Some(last) if last.last + 1 == run.first => last.last = run.last,
        _ => list.push(run),
    }
}

/// Cuts the sinks into pieces, so that each of some ranges is made of whole pieces.
struct Cuts(Vec<u64>);

impl Cuts {
    fn new(ranges: impl Iterator<Item = Range>) -> Cuts {
        let cuts: FxHashSet<u64> = ranges.flat_map(|range| [range.first, range.last + 1]).collect();
        let mut cuts: Vec<u64> = cuts.into_iter().collect();
        cuts.sort_unstable();
        Cuts(cuts)
    }

    fn len(&self) -> usize {
        self.0.len().saturating_sub(1)
    }

    fn pieces_of(&self, range: Range) -> std::ops::Range<usize> {
        let piece_at = |id| self.0.partition_point(|&cut| cut < id);
        piece_at(range.first)..piece_at(range.last + 1)
    }

    /// Takes the sources of each piece.
    fn findings(&self, lists: Vec<Vec<Range>>) -> Findings {
        let found = (self.0.windows(2).zip(lists))
            .filter(|(_, list)| !list.is_empty())
            .map(|(ends, mut list)| {
                list.shrink_to_fit();
                Found {
                    sinks: Range { first: ends[0], last: ends[1] - 1 },
                    sources: Sources::List(list),
                }
            })
            .collect();
        Findings { found }
    }
}
