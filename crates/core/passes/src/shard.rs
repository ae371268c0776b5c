//! The part of a frontier that lies in one aligned range of locations.
//!
//! Most of a wide frontier only passes through a summary. A shard that the summary does not touch
//! costs a search, and in the others the runs between the changes are copied in bulk.

use std::ops::{Range, RangeInclusive};

use crate::{
    labels::Labels,
    overlap::{List, Placed, overlapping, overlaps, reaching_past},
    set_table::Label,
};

#[derive(Debug, Default)]
pub(crate) struct Shard {
    pub(crate) number: u32,
    /// Ascending and disjoint. Only their labels may be changed from outside.
    pub(crate) runs: Vec<Run>,
    /// It is made when it is first of use.
    filter: Option<Box<Filter>>,
}

/// Consecutive places that have the same label.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Run {
    pub(crate) start: u32,
    pub(crate) end: u32,
    pub(crate) label: Label,
}

/// A bit for every few locations, which is set if a run may have one of them.
///
/// Merging two long lists that interleave costs a mispredicted branch at nearly every step. Holding
/// one against a bitmap of the other costs none, and does not read the other.
#[derive(Debug)]
struct Filter([u64; (SHARD_PLACES / PLACES_PER_BIT / u64::BITS) as usize]);

/// How many locations a shard covers: some hundreds of runs in a heap.
pub(crate) const SHARD_PLACES: u32 = 1 << 15;
/// Guests mostly write whole words, so the filter errs seldom.
const PLACES_PER_BIT: u32 = 4;
/// If one of two lists is this many times longer than the other, it is searched and not read.
const LOPSIDED_AT: usize = 16;
/// With fewer runs, a filter would take more room than they do.
const FILTERED_RUNS_MIN: usize = 32;

impl Shard {
    /// Adds runs that lie after all those of `shards`.
    pub(crate) fn extend(shards: &mut Vec<Shard>, mut runs: &[Run]) {
        let mut from = 0;
        while let Some(first) = runs.first() {
            let number = first.start.max(from) / SHARD_PLACES;
            if shards.last().is_none_or(|last| last.number != number) {
                shards.push(Shard { number, ..Shard::default() });
            }
            let shard = shards.last_mut().expect("there is one now");
            from = shard.places().end;
            copy(&mut runs, shard.places(), &mut shard.runs);
        }
    }

    /// Visits each overlap of a run with an item, in ascending order.
    #[inline]
    pub(crate) fn overlaps<L: List>(
        &mut self,
        items: L,
        mut visit: impl FnMut(Range<u32>, Label, &L::Item),
    ) {
        let shard = self.places();
        let items = overlapping(items, shard.clone());
        let is_worth_filtering = items.len() < self.runs.len() * LOPSIDED_AT
            && self.runs.len() >= FILTERED_RUNS_MIN
            && (self.filter.is_some() || self.runs.len() < items.len() * LOPSIDED_AT);
        if !is_worth_filtering {
            return overlaps(&self.runs, items, |places, run, item| visit(places, run.label, item));
        }
        let filter = self.filter.get_or_insert_with(|| Filter::new(&self.runs));
        let mut runs = &self.runs[..];
        items.items().for_each(|item| {
            let Range { start, end } = item.places();
            if filter.may_overlap(start.max(shard.start)..end.min(shard.end)) {
                runs = reaching_past(runs, start);
                for run in runs.iter().take_while(|run| run.start < end) {
                    visit(run.start.max(start)..run.end.min(end), run.label, &item);
                }
            }
        });
    }

    /// Takes out the locations of `items`, and returns the runs that had them.
    pub(crate) fn remove(&mut self, items: impl List) -> Vec<Run> {
        let mut removed = Vec::new();
        self.overlaps(items, |places, label, _| Run::append(&mut removed, places, label));
        if !removed.is_empty() {
            self.runs = without(&self.runs, &removed);
            if let Some(filter) = &mut self.filter {
                removed.iter().for_each(|run| filter.remove(run.places()));
            }
        }
        removed
    }

    pub(crate) fn add(&mut self, runs: Vec<Run>, labels: &mut Labels<'_>) {
        if let Some(filter) = &mut self.filter {
            runs.iter().for_each(|run| filter.add(run.places()));
        }
        self.runs = united(std::mem::take(&mut self.runs), runs, labels);
    }

    /// No real run has the last place, since its end could not be written.
    fn places(&self) -> Range<u32> {
        let start = self.number * SHARD_PLACES;
        start..start.saturating_add(SHARD_PLACES)
    }
}

/// It costs little more than the shorter list and a copy of the longer.
pub(crate) fn united(a: Vec<Run>, b: Vec<Run>, labels: &mut Labels<'_>) -> Vec<Run> {
    let (longer, shorter) = if a.len() >= b.len() { (a, b) } else { (b, a) };
    if shorter.is_empty() {
        return longer;
    }
    let (mut union, mut rest) = (Vec::with_capacity(longer.len() + shorter.len()), &longer[..]);
    let mut at = 0;
    for run in shorter {
        copy(&mut rest, at..run.start, &mut union);
        at = run.start;
        while let Some(other) = rest.first().filter(|other| other.start.max(at) < run.end) {
            let both = other.start.max(at)..other.end.min(run.end);
            if at < both.start {
                Run::append(&mut union, at..both.start, run.label);
            }
            at = both.end;
            Run::append(&mut union, both, labels.union(run.label, other.label));
            rest = &rest[usize::from(other.end == at)..];
        }
        if at < run.end {
            Run::append(&mut union, at..run.end, run.label);
        }
        at = run.end;
    }
    copy(&mut rest, at..u32::MAX, &mut union);
    union
}

pub(crate) fn without(mut runs: &[Run], holes: &[Run]) -> Vec<Run> {
    let (mut left, mut at) = (Vec::with_capacity(runs.len()), 0);
    for hole in holes {
        copy(&mut runs, at..hole.start, &mut left);
        (runs, at) = (reaching_past(runs, hole.end), hole.end);
    }
    copy(&mut runs, at..u32::MAX, &mut left);
    left
}

/// Appends what `runs` have of `places`, and skips those that end there. None may end earlier.
#[inline]
fn copy(runs: &mut &[Run], places: Range<u32>, to: &mut Vec<Run>) {
    let (ending, later) = runs.split_at(runs.count_before(places.end));
    if let [first, others @ ..] = ending {
        Run::append(to, first.start.max(places.start)..first.end, first.label);
        to.extend_from_slice(others);
    }
    if let Some(cut) = later.first().filter(|cut| cut.start.max(places.start) < places.end) {
        Run::append(to, cut.start.max(places.start)..places.end, cut.label);
    }
    *runs = later;
}

impl Run {
    /// Lengthens the last run if it can.
    #[inline]
    pub(crate) fn append(runs: &mut Vec<Run>, Range { start, end }: Range<u32>, label: Label) {
        match runs.last_mut() {
            Some(last) if last.end == start && last.label == label => last.end = end,
            _ => runs.push(Run { start, end, label }),
        }
    }

    /// Joins neighbours whose labels have become equal.
    pub(crate) fn join_alike(runs: &mut Vec<Run>) {
        runs.dedup_by(|next, kept| {
            let are_alike = kept.end == next.start && kept.label == next.label;
            if are_alike {
                kept.end = next.end;
            }
            are_alike
        });
    }
}

impl Placed for Run {
    #[inline]
    fn places(&self) -> Range<u32> {
        self.start..self.end
    }
}

/// All places are in the filter's shard.
impl Filter {
    fn new(runs: &[Run]) -> Box<Filter> {
        let mut filter = Box::new(Filter([0; _]));
        runs.iter().for_each(|run| filter.add(run.places()));
        filter
    }

    #[inline]
    fn add(&mut self, places: Range<u32>) {
        self.change(places, |word, bits| *word |= bits);
    }

    /// A bit that also stands for other places stays set.
    #[inline]
    fn remove(&mut self, Range { start, end }: Range<u32>) {
        let inner = start.next_multiple_of(PLACES_PER_BIT)..end - end % PLACES_PER_BIT;
        if !inner.is_empty() {
            self.change(inner, |word, bits| *word &= !bits);
        }
    }

    #[inline]
    fn may_overlap(&self, places: Range<u32>) -> bool {
        let (words, [first, last]) = Filter::locate(places);
        match &self.0[words] {
            [only] => only & first & last != 0,
            [low, high] => low & first | high & last != 0,
            _ => true,
        }
    }

    #[inline]
    fn change(&mut self, places: Range<u32>, change: impl Fn(&mut u64, u64)) {
        let (words, [first, last]) = Filter::locate(places);
        match &mut self.0[words] {
            [only] => change(only, first & last),
            [low, between @ .., high] => {
                change(low, first);
                between.iter_mut().for_each(|word| change(word, u64::MAX));
                change(high, last);
            }
            [] => unreachable!("no run is empty"),
        }
    }

    /// The words that have the bits of `places`, and those bits in the first and in the last.
    #[inline]
    fn locate(places: Range<u32>) -> (RangeInclusive<usize>, [u64; 2]) {
        let [first, last] =
            [places.start, places.end - 1].map(|place| place % SHARD_PLACES / PLACES_PER_BIT);
        let masks = [u64::MAX << (first % u64::BITS), u64::MAX >> (!last % u64::BITS)];
        ((first / u64::BITS) as usize..=(last / u64::BITS) as usize, masks)
    }
}
