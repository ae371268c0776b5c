//! Taking arrivals through a summary's transfer graph, on several threads.
//!
//! A sweep distributes over union, so the arrivals can be divided by address and each part swept by
//! itself. The parts may run into the same large region, though, as they do under `index`. There are
//! two remedies.
//!
//! - Parts that have one and the same label share a set of visited vertices. In a narrow query a few
//!   labels cover nearly all arrivals, so each of those is swept apart from the rest. What a label
//!   has reached gains nothing from a set that it includes, so later sweeps skip that too.
//! - Other parts give up if they repeat each other, and then one sweep does it all.

use std::cmp::Reverse;

use rustc_hash::FxHashMap;

use super::Hop;
use crate::{
    frontier::Addition,
    helpers::map,
    repetition::Repetition,
    set_table::{Label, SetTable},
    shard::Run,
    sweep::Sharing,
    union_cache::UnionCache,
    visited::Visited,
};

/// Sweeping from one run costs at least as much as merging this many.
const SWEEP_COST_IN_RUNS: usize = 48;
/// Sets with more leaves than this in all are dearer to compare than to sweep.
const LEAVES_COMPARED_MAX: usize = 4096;
/// A label is common if at least one seed in this many has it.
const COMMON_ONE_IN: usize = 16;

impl Hop<'_> {
    /// `seeds` are runs of vertices. If `visited` is given, they all have the same set, and it is
    /// left with the vertices that they reach.
    pub(super) fn transfer(
        &self,
        mut seeds: Vec<Run>,
        sets: &SetTable,
        visited: Option<&Visited>,
    ) -> Vec<Addition> {
        if visited.is_some() || self.parts_for(seeds.len()) == 1 {
            return self.sweep_in_parts(&[(&seeds, Sharing { visited, ..Sharing::ALONE })], sets);
        }
        let (mut cache, mut made) = (UnionCache::default(), Vec::new());
        let mut includes = |label: Label, other: Label| cache.includes(&sets[label], &sets[other]);
        let (mut swept, mut waiting) =
            (Vec::<(Label, Visited)>::new(), common_labels(&seeds, sets));
        while !waiting.is_empty() {
            // Those that no other waiting label includes have nothing to wait for, and share the threads.
            let is_free =
                |&index: &usize| !waiting[..index].iter().any(|it| includes(*it, waiting[index]));
            let free =
                Vec::from_iter((0..waiting.len()).filter(is_free).map(|index| waiting[index]));
            waiting.retain(|label| !free.contains(label));
            let sweeps = Vec::from_iter(free.into_iter().map(|label| {
                let greater = swept.iter().filter(|(other, _)| includes(*other, label));
                let own = Vec::from_iter(seeds.extract_if(.., |seed| seed.label == label));
                (label, self.nothing_visited(), own, Vec::from_iter(greater.map(|one| &one.1)))
            }));
            made.extend(self.sweep_in_parts(
                &Vec::from_iter(sweeps.iter().map(|(_, visited, own, covered)| {
                    (&own[..], Sharing { covered, visited: Some(visited), repetition: None })
                })),
                sets,
            ));
            swept.extend(Vec::from_iter(sweeps.into_iter().map(|sweep| (sweep.0, sweep.1))));
        }
        for (label, visited) in &swept {
            let mut known = FxHashMap::default();
            let is_lesser = |seed: &mut Run| {
                *known.entry(seed.label).or_insert_with(|| includes(*label, seed.label))
            };
            let lesser: Vec<Run> = seeds.extract_if(.., is_lesser).collect();
            made.extend(self.sweep_mixed(&lesser, sets, &[visited]));
        }
        made.extend(self.sweep_mixed(&seeds, sets, &[]));
        made
    }

    /// For seeds with any labels.
    fn sweep_mixed(&self, seeds: &[Run], sets: &SetTable, covered: &[&Visited]) -> Vec<Addition> {
        let (alone, repetition) = (Sharing { covered, ..Sharing::ALONE }, Repetition::default());
        let made = self
            .sweep_in_parts(&[(seeds, Sharing { repetition: Some(&repetition), ..alone })], sets);
        if repetition.is_excessive() {
            drop(made);
            return vec![self.sweep_across(seeds, sets, alone)];
        }
        made
    }

    /// Each sweep gets its share of the parts.
    fn sweep_in_parts(&self, sweeps: &[(&[Run], Sharing<'_>)], sets: &SetTable) -> Vec<Addition> {
        let count: usize = sweeps.iter().map(|(seeds, _)| seeds.len()).sum();
        let threads = self.parts_for(count);
        let parts = sweeps.iter().flat_map(|&(seeds, sharing)| {
            let parts = (seeds.len() * threads + count / 2).checked_div(count).unwrap_or(0).max(1);
            seeds.chunks(seeds.len().div_ceil(parts).max(1)).map(move |seeds| (seeds, sharing))
        });
        let sweep = |(seeds, sharing)| self.sweep_across(seeds, sets, sharing);
        map(self.context.helpers, threads, parts, sweep)
    }

    fn parts_for(&self, seeds: usize) -> usize {
        // In a deep graph, a few seeds lead to many vertices.
        let depth = self.summary.reach.vertex_count() / self.near_side().by_place().len().max(1);
        self.context.helpers.parts_for(seeds * depth.max(SWEEP_COST_IN_RUNS))
    }
}

/// With the largest sets first. There are none unless the common labels have most of the seeds.
fn common_labels(seeds: &[Run], sets: &SetTable) -> Vec<Label> {
    let (mut counts, mut leaves) = (FxHashMap::<Label, usize>::default(), 0);
    for alike in seeds.chunk_by(|a, b| a.label == b.label) {
        let count = counts.entry(alike[0].label).or_default();
        leaves += if *count == 0 { sets[alike[0].label].leaves() as usize } else { 0 };
        *count += alike.len();
        if leaves > LEAVES_COMPARED_MAX && counts.len() > 1 {
            return Vec::new();
        }
    }
    counts.retain(|_, count| *count * COMMON_ONE_IN >= seeds.len());
    if 2 * counts.values().sum::<usize>() < seeds.len() {
        return Vec::new();
    }
    let mut common: Vec<Label> = counts.into_keys().collect();
    common.sort_by_cached_key(|&label| {
        let mut members = 0;
        sets[label].for_each_run(&mut |run| members += run.last - run.first + 1);
        (Reverse(members), label)
    });
    common
}
