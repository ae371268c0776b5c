//! Keys, which number everything that a set can be made from.
//!
//! A key's top bits give its *tier*: an input position, a list, a lasting union or a transient one.
//! Lists and unions are the graph's *nodes*. A node refers only to lower keys, so ascending order is
//! topological.

use bytemuck::{Pod, Zeroable};
use serde::{Deserialize, Serialize};

pub(crate) const TIERS: usize = 4;
pub(crate) const TIER_SHIFT: u32 = 46;
/// From here on, nodes that hold only input positions. Lower keys are input positions.
pub(crate) const LISTS: u64 = 1 << TIER_SHIFT;
/// From here on, unions that a later segment may reach.
pub(crate) const LASTING: u64 = 2 << TIER_SHIFT;
/// From here on, unions that only their own segment's rows reach. A search that follows a running
/// total through the whole run need not read them.
pub(crate) const TRANSIENT: u64 = 3 << TIER_SHIFT;

pub(crate) const KEYS_END: u64 = (TIERS as u64) << TIER_SHIFT;

/// In a segment's changes, this stands for a name that has ended. No location holds a transient union.
pub(crate) const NO_NAME: Run = Run { start: TRANSIENT + LISTS - 1, end: TRANSIENT + LISTS };

/// A segment's changes add a multiple of this to their locations, which says what kind of list they are.
pub(crate) const LOCATIONS: u64 = 1 << u32::BITS;
/// The list of a closed wave, which has only the locations that a later epoch reads.
pub(crate) const READ_BY_SHARDS: u64 = 0;
/// That of any other segment, which has locations that nothing will ever read.
pub(crate) const STREAMED: u64 = 2 * LOCATIONS;

/// A key without its tier.
#[inline]
pub(crate) fn number_of(key: u64) -> u64 {
    key % LISTS
}

/// The numbers from `start` up to but not including `end`.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    Pod,
    Zeroable,
)]
#[repr(C)]
pub(crate) struct Run {
    pub(crate) start: u64,
    pub(crate) end: u64,
}

impl Run {
    #[inline]
    pub(crate) fn at(start: u64, len: u64) -> Run {
        Run { start, end: start + len }
    }

    #[inline]
    pub(crate) fn len(self) -> u64 {
        self.end - self.start
    }

    #[inline]
    pub(crate) fn is_empty(self) -> bool {
        self.start >= self.end
    }

    #[inline]
    pub(crate) fn contains(self, number: u64) -> bool {
        self.start <= number && number < self.end
    }

    #[inline]
    pub(crate) fn includes(self, other: Run) -> bool {
        self.start <= other.start && other.end <= self.end
    }

    #[inline]
    pub(crate) fn overlaps(self, other: Run) -> bool {
        !self.within(other).is_empty()
    }

    /// The intersection, whose `end` may be below its `start`.
    #[inline]
    pub(crate) fn within(self, other: Run) -> Run {
        Run { start: self.start.max(other.start), end: self.end.min(other.end) }
    }

    #[inline]
    pub(crate) fn hull(self, other: Run) -> Run {
        Run { start: self.start.min(other.start), end: self.end.max(other.end) }
    }

    #[inline]
    pub(crate) fn iter(self) -> std::ops::Range<u64> {
        self.start..self.end
    }

    /// As an answer gives it. The run must not be empty.
    #[inline]
    pub(crate) fn inclusive(self) -> contrail_query::Range {
        contrail_query::Range { first: self.start, last: self.end - 1 }
    }

    /// Cuts it into runs of at most this length.
    #[inline]
    pub(crate) fn pieces(self, most: u64) -> impl Iterator<Item = Run> {
        self.iter().step_by(most as usize).map(move |start| Run::at(start, most).within(self))
    }

    /// The indexes of the `items` that overlap this run. Their runs ascend and do not overlap.
    #[inline]
    pub(crate) fn among<T>(self, items: &[T], run: impl Fn(&T) -> Run) -> std::ops::Range<usize> {
        let first = items.partition_point(|item| run(item).end <= self.start);
        first..first + contrail_summary::gallop(&items[first..], |item| run(item).start < self.end)
    }
}

/// Adds a run, as a part of the last if it starts within that or just after it.
#[inline]
pub(crate) fn append(runs: &mut Vec<Run>, run: Run) {
    match runs.last_mut() {
        Some(last) if (last.start..=last.end).contains(&run.start) => {
            last.end = last.end.max(run.end)
        }
        _ => runs.push(run),
    }
}

/// Leaves the maximal runs of the same numbers, in ascending order.
#[inline]
pub(crate) fn normalize(runs: &mut Vec<Run>) {
    if runs.is_sorted_by(|left, right| left.end < right.start) {
        return;
    }
    // Long inputs are made of sorted stretches, which the stable sort merges.
    match runs.len() {
        ..64 => runs.sort_unstable_by_key(|run| run.start),
        _ => runs.sort_by_key(|run| run.start),
    }
    runs.dedup_by(|next, kept| {
        let touches = next.start <= kept.end;
        if touches {
            kept.end = kept.end.max(next.end);
        }
        touches
    });
}

/// Replaces `rest` by what `runs` has and `other` has not. Both are normalized.
pub(crate) fn subtract(runs: &[Run], mut other: &[Run], rest: &mut Vec<Run>) {
    rest.clear();
    for &(mut run) in runs {
        while let [cut, later @ ..] = other
            && cut.start < run.end
        {
            rest.extend((cut.start > run.start).then_some(Run { end: cut.start, ..run }));
            run.start = run.start.max(cut.end);
            if cut.end > run.end {
                break;
            }
            other = later;
        }
        rest.extend((!run.is_empty()).then_some(run));
    }
}
