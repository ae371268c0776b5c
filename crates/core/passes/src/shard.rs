//! The part of a frontier that lies in one aligned range of locations.
//!
//! Most of a wide frontier only passes through an epoch. Runs are plain numbers, so that this costs
//! a copy, and each shard lists its own sets, so that shards can be worked on side by side.

use std::{
    ops::{Index, Range},
    sync::Arc,
};

use rustc_hash::FxHashMap;

use crate::{
    id_set::{IdSet, Identity, Uniter},
    labels::Label,
    overlap::{List, Placed, overlapping, overlaps, reaching_past},
    stencil::Stencil,
};

#[derive(Clone, Debug)]
pub(crate) struct Shard {
    pub(crate) number: u32,
    /// At least one. They are ascending and disjoint.
    pub(crate) runs: Arc<Vec<Run>>,
    pub(crate) sets: Sets,
}

/// A shard's sets, none empty, by label. Some may have fallen out of use.
///
/// Copying a set touches a count far off in memory. So a long list is shared from hop to hop, and
/// only the few sets that have been added since are copied.
#[derive(Clone, Debug)]
pub(crate) struct Sets {
    old: Arc<Vec<IdSet>>,
    added: Arc<Vec<IdSet>>,
}

/// Consecutive places that have the same label.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Run {
    pub(crate) start: u32,
    pub(crate) end: u32,
    pub(crate) label: Label,
}

/// Builds a shard from runs whose labels belong to others, and lists each set once.
#[derive(Default)]
pub(crate) struct Builder {
    runs: Vec<Run>,
    /// The sets that come before its own, if it adds to a list.
    old: Option<Arc<Vec<IdSet>>>,
    sets: Vec<IdSet>,
    known: FxHashMap<Identity, Label>,
}

/// A shard's runs, as a union uses them up.
struct Operand<'a> {
    /// What is left of the first run.
    head: Run,
    tail: std::slice::Iter<'a, Run>,
    sets: &'a Sets,
    /// What each of its labels has become in the union. It is empty if they stay as they are.
    renamed: Vec<Option<Label>>,
}

/// How many locations a shard covers: some thousands of runs in a heap, and many shards a core.
pub(crate) const SHARD_PLACES: u32 = 1 << 17;

/// A shard with more sets than this has about one for each run. Few of them will be in another
/// shard too, so nothing looks for them there.
pub(crate) const MOST_SETS_MATCHED: usize = 512;

/// A list is made afresh once it has grown, or its runs have shrunk, by one part in this many.
const STALE_AT: usize = 3;

/// If one of two lists is this many times longer than the other, it is searched and not read.
const LOPSIDED_AT: usize = 16;

/// No real run starts at the last place, since its end could not be written.
const EXHAUSTED: Run = Run { start: u32::MAX, end: u32::MAX, label: Label::NONE };

impl Shard {
    /// `runs` are in one shard.
    pub(crate) fn new(runs: Vec<Run>, sets: Vec<IdSet>) -> Shard {
        let sets = Sets { old: sets.into(), added: Arc::default() };
        Shard { number: runs[0].start / SHARD_PLACES, runs: runs.into(), sets }
    }

    pub(crate) fn within(&self, places: impl List) -> Option<Shard> {
        self.reduced_to(self.runs_within(places))
    }

    pub(crate) fn without(&self, places: &[impl Placed + Copy]) -> Option<Shard> {
        self.without_its(&self.runs_within(places))
    }

    /// The runs whose sets pass the test, and the others.
    pub(crate) fn partition(&self, test: impl Fn(&IdSet) -> bool) -> [Option<Shard>; 2] {
        let passes: Vec<bool> = self.sets.iter().map(test).collect();
        let (passed, failed) = self.runs.iter().partition(|run| passes[run.label.index()]);
        [passed, failed].map(|runs| self.reduced_to(runs))
    }

    /// Takes runs of its own, or parts of them. What lies between those is copied in bulk.
    pub(crate) fn without_its(&self, holes: &[Run]) -> Option<Shard> {
        if holes.is_empty() {
            return Some(self.clone());
        }
        let (mut runs, mut rest) =
            (Vec::with_capacity(self.runs.len() + holes.len()), &self.runs[..]);
        let mut from = 0;
        for hole in holes.iter().chain([&EXHAUSTED]) {
            let (first, later) = (runs.len(), reaching_past(rest, hole.start));
            runs.extend_from_slice(&rest[..rest.len() - later.len()]);
            let cut = later.first().filter(|run| run.start.max(from) < hole.start);
            runs.extend(cut.map(|&run| Run { end: hole.start, ..run }));
            if let Some(run) = runs.get_mut(first) {
                run.start = run.start.max(from);
            }
            (from, rest) = (hole.end, reaching_past(later, hole.end));
        }
        self.reduced_to(runs)
    }

    /// `other` should be the larger.
    pub(crate) fn united(self, other: Shard) -> Shard {
        let runs = Vec::with_capacity(self.runs.len() + other.runs.len());
        let mut union = Builder { runs, ..Builder::default() };
        let (mut uniter, mut pairs) = (Uniter::default(), FxHashMap::default());
        let (mut a, mut b) = (Operand::new(&self), Operand::new(&other));
        let Sets { old, added } = &other.sets;
        if old.len() > MOST_SETS_MATCHED && (added.len() + self.runs.len()) * STALE_AT < old.len() {
            (union.old, union.sets) = (Some(old.clone()), added.to_vec());
        } else {
            b.renamed = vec![None; b.sets.len()];
        }
        a.renamed = vec![None; a.sets.len()];
        loop {
            a.copy_before(b.head.start, &mut union);
            b.copy_before(a.head.start, &mut union);
            let start = a.head.start;
            if start != b.head.start {
                continue;
            }
            if start == EXHAUSTED.start {
                return union.finish().expect("neither was empty");
            }
            let end = a.head.end.min(b.head.end);
            let label = *pairs.entry((a.head.label, b.head.label)).or_insert_with(|| {
                union.label(&uniter.union(&a.sets[a.head.label], &b.sets[b.head.label]))
            });
            union.push(start..end, label);
            a.skip_to(end);
            b.skip_to(end);
        }
    }

    fn runs_within(&self, places: impl List) -> Vec<Run> {
        let start = self.number * SHARD_PLACES;
        let shard = start..start.saturating_add(SHARD_PLACES);
        let (places, mut candidates) = (overlapping(places, shard.clone()), &self.runs[..]);
        let filtered: Vec<Run>;
        if candidates.len().min(places.len()) * LOPSIDED_AT > candidates.len().max(places.len()) {
            let stencil = Stencil::new(shard, places.items());
            let may_overlap = |run: &Run| stencil.may_overlap(run.places());
            filtered = candidates.iter().copied().filter(may_overlap).collect();
            candidates = &filtered;
        }
        let mut runs = Vec::new();
        overlaps(candidates, places, |places, run, _| Run::append(&mut runs, places, run.label));
        runs
    }

    /// The list of sets is shared until it is plain that many of them have fallen out of use.
    fn reduced_to(&self, runs: Vec<Run>) -> Option<Shard> {
        if runs.len() + runs.len() / STALE_AT >= self.sets.len() {
            return Some(Shard { runs: Arc::new(runs), ..self.clone() });
        }
        let mut builder = Builder::default();
        for run in runs {
            let label = builder.label(&self.sets[run.label]);
            builder.push(run.places(), label);
        }
        builder.finish()
    }
}

impl Sets {
    pub(crate) fn len(&self) -> usize {
        self.old.len() + self.added.len()
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = &IdSet> {
        self.old.iter().chain(self.added.iter())
    }
}

impl Index<Label> for Sets {
    type Output = IdSet;

    fn index(&self, label: Label) -> &IdSet {
        self.old.get(label.index()).unwrap_or_else(|| &self.added[label.index() - self.old.len()])
    }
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
}

impl Placed for Run {
    fn places(&self) -> Range<u32> {
        self.start..self.end
    }
}

impl Builder {
    pub(crate) fn label(&mut self, set: &IdSet) -> Label {
        let Builder { known, old, sets, .. } = self;
        *known.entry(set.identity()).or_insert_with(|| list(old, sets, set))
    }

    #[inline]
    pub(crate) fn push(&mut self, places: Range<u32>, label: Label) {
        Run::append(&mut self.runs, places, label);
    }

    pub(crate) fn finish(self) -> Option<Shard> {
        let mut shard = (!self.runs.is_empty()).then(|| Shard::new(self.runs, self.sets))?;
        if let Some(old) = self.old {
            shard.sets = Sets { old, added: shard.sets.old };
        }
        Some(shard)
    }
}

impl<'a> Operand<'a> {
    fn new(shard: &'a Shard) -> Operand<'a> {
        let (tail, renamed) = (shard.runs[1..].iter(), Vec::new());
        Operand { head: shard.runs[0], tail, sets: &shard.sets, renamed }
    }

    #[inline]
    fn copy_before(&mut self, limit: u32, union: &mut Builder) {
        while self.head.start < limit {
            let (mut label, end) = (self.head.label, self.head.end.min(limit));
            if let Some(renamed) = self.renamed.get_mut(label.index()) {
                label = *renamed.get_or_insert_with(|| match self.sets.len() {
                    ..=MOST_SETS_MATCHED => union.label(&self.sets[label]),
                    _ => list(&union.old, &mut union.sets, &self.sets[label]),
                });
            }
            union.push(self.head.start..end, label);
            self.skip_to(end);
        }
    }

    #[inline]
    fn skip_to(&mut self, place: u32) {
        self.head.start = place;
        if place == self.head.end {
            self.head = *self.tail.next().unwrap_or(&EXHAUSTED);
        }
    }
}

fn list(old: &Option<Arc<Vec<IdSet>>>, sets: &mut Vec<IdSet>, set: &IdSet) -> Label {
    sets.push(set.clone());
    Label((old.as_ref().map_or(0, |old| old.len()) + sets.len() - 1) as u32)
}
