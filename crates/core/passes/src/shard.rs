//! The part of a frontier that lies in one aligned range of locations.
//!
//! Most of a wide frontier only passes through a summary. A shard that the summary does not touch
//! costs a search. In the others a bitmap finds the few runs that are overwritten, and those become
//! *holes* where they lie, so that the runs between them are neither read nor moved.

use std::{
    hint::select_unpredictable,
    ops::{Range, RangeInclusive},
};

use crate::{
    labels::Labels,
    overlap::{List, Placed, overlapping, reaching_past},
    set_table::Label,
};

#[derive(Debug, Default)]
pub(crate) struct Shard {
    pub(crate) number: u32,
    /// Ascending and disjoint. A hole has [`Label::NONE`].
    runs: Vec<Run>,
    holes: usize,
    /// It is made once the searches that it would have saved have cost as much.
    filter: Option<Box<Filter>>,
    searches: usize,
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
/// A search among the runs, which waits for memory, costs as much as entering this many in a filter.
const RUNS_FILTERED_PER_SEARCH: usize = 32;
/// The holes are closed once there is one for this many runs.
const RUNS_PER_HOLE_MIN: usize = 2;

impl Shard {
    pub(crate) fn empty(number: u32) -> Shard {
        Shard { number, ..Shard::default() }
    }

    /// Adds runs that lie after all those of `shards`.
    pub(crate) fn extend(shards: &mut Vec<Shard>, mut runs: &[Run]) {
        let mut from = 0;
        while let Some(first) = runs.first() {
            let number = first.start.max(from) / SHARD_PLACES;
            if shards.last().is_none_or(|last| last.number != number) {
                shards.push(Shard::empty(number));
            }
            let shard = shards.last_mut().expect("there is one now");
            from = shard.places().end;
            copy(&mut runs, shard.places(), &mut shard.runs);
        }
    }

    pub(crate) fn runs(&self) -> impl Iterator<Item = &Run> {
        self.runs.iter().filter(|run| !run.is_hole())
    }

    pub(crate) fn runs_and_holes(&self) -> &[Run] {
        &self.runs
    }

    /// Only their labels may be changed, or alike neighbours joined.
    pub(crate) fn runs_to_relabel(&mut self) -> &mut Vec<Run> {
        self.close_holes();
        &mut self.runs
    }

    pub(crate) fn run_count(&self) -> usize {
        self.runs.len() - self.holes
    }

    /// Visits each overlap of a run with an item, in ascending order.
    #[inline]
    pub(crate) fn overlaps<L: List>(
        &mut self,
        items: L,
        mut visit: impl FnMut(Range<u32>, Label, &L::Item),
    ) {
        self.meet(items, |places, run, item| visit(places, run.label, item));
    }

    /// Takes out the locations of `items`, and appends the runs that had them to `removed`.
    fn remove(&mut self, items: impl List, removed: &mut Vec<Run>) {
        let (before, mut holes, mut inner) = (removed.len(), 0, Vec::new());
        self.meet(items, |Range { start, end }, run, _| {
            removed.push(Run { start, end, label: run.label });
            match (start == run.start, end == run.end) {
                (true, true) => (run.label, holes) = (Label::NONE, holes + 1),
                (true, false) => run.start = end,
                (false, true) => run.end = start,
                (false, false) => inner.push(Run { start, end, label: run.label }),
            }
        });
        self.holes += holes;
        if let Some(filter) = &mut self.filter {
            removed[before..].iter().for_each(|run| filter.remove(run.places()));
        }
        if !inner.is_empty() || self.holes * RUNS_PER_HOLE_MIN > self.runs.len() {
            self.close_holes();
        }
        if !inner.is_empty() {
            self.runs = without(&self.runs, &inner);
        }
    }

    pub(crate) fn add(&mut self, runs: Vec<Run>, labels: &mut Labels<'_>) {
        if let Some(filter) = &mut self.filter {
            runs.iter().for_each(|run| filter.add(run.places()));
        }
        self.close_holes();
        self.runs = united(std::mem::take(&mut self.runs), runs, labels);
    }

    /// Like [`Shard::overlaps`], but `visit` may take the places out of their run.
    #[inline]
    fn meet<L: List>(&mut self, items: L, mut visit: impl FnMut(Range<u32>, &mut Run, &L::Item)) {
        let shard = self.places();
        let mut items = overlapping(items, shard.clone());
        if items.len() >= self.runs.len() * LOPSIDED_AT || self.runs.len() < FILTERED_RUNS_MIN {
            for run in self.runs.iter_mut().filter(|run| !run.is_hole()) {
                items = reaching_past(items, run.start);
                let end = run.end;
                for item in items.items().take_while(|item| item.places().start < end) {
                    let places = item.places();
                    visit(places.start.max(run.start)..places.end.min(end), run, &item);
                }
            }
            return;
        }
        self.searches += items.len();
        if self.filter.is_none() && self.searches * RUNS_FILTERED_PER_SEARCH >= self.runs.len() {
            self.filter = Some(Filter::new(self.runs()));
        }
        let (filter, runs) = (self.filter.as_deref(), &mut self.runs[..]);
        items.items().for_each(|item| {
            let Range { start, end } = item.places();
            let (start, end) = (start.max(shard.start), end.min(shard.end));
            if filter.is_none_or(|filter| filter.may_overlap(start..end)) {
                let first = first_reaching_past(runs, start);
                for run in runs[first..].iter_mut().take_while(|run| run.start < end) {
                    if !run.is_hole() {
                        visit(run.start.max(start)..run.end.min(end), run, &item);
                    }
                }
            }
        });
    }

    fn close_holes(&mut self) {
        if std::mem::take(&mut self.holes) > 0 {
            self.runs.retain(|run| !run.is_hole());
        }
    }

    /// No real run has the last place, since its end could not be written.
    pub(crate) fn places(&self) -> Range<u32> {
        let start = self.number * SHARD_PLACES;
        start..start.saturating_add(SHARD_PLACES)
    }
}

/// Takes the locations of `items` out of ascending shards, and returns the runs that had them.
pub(crate) fn remove(shards: &mut [Shard], mut items: impl List) -> Vec<Run> {
    let mut removed = Vec::new();
    for shard in shards {
        items = reaching_past(items, shard.places().start);
        shard.remove(items, &mut removed);
    }
    Run::join_alike(&mut removed);
    removed
}

/// The runs of a heap are spread evenly over their shard, so the search begins where that would put the place.
#[inline(never)]
fn first_reaching_past(runs: &[Run], place: u32) -> usize {
    let mut low = (place % SHARD_PLACES) as usize * runs.len() / SHARD_PLACES as usize;
    let mut step = 2;
    while low > 0 && runs[low - 1].end > place {
        (low, step) = (low.saturating_sub(step), 2 * step);
    }
    low + runs[low..].count_before(place)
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
    #[inline]
    pub(crate) fn is_hole(&self) -> bool {
        self.label == Label::NONE
    }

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
    fn new<'a>(runs: impl Iterator<Item = &'a Run>) -> Box<Filter> {
        let mut filter = Box::new(Filter([0; _]));
        runs.for_each(|run| filter.add(run.places()));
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
        let (low, high) = words.into_inner();
        let masks = select_unpredictable(low == high, [first & last; 2], [first, last]);
        (self.0[low] & masks[0] | self.0[high] & masks[1] != 0) | (high > low + 1)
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
