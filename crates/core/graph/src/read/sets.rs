//! Persistent sets of sources, as trees of runs in an arena.
//!
//! The versions of a running total differ in a few runs, and share all but the paths to those. A
//! tree is split at the highest bit in which its members differ, so equal sets have equal shapes
//! however they were made, and a cache of unions keeps finding subtrees that it has seen. Leaves are
//! plain arrays of runs, so a large sparse set is built and listed about as fast as an array.

use std::hash::BuildHasher;

use rustc_hash::FxBuildHasher;

use crate::keys::{Run, normalize};

const LEAF_RUNS: usize = 24;
/// Uniting sets of no more runs than this goes faster by sorting all their runs.
const MOST_SORTED_RUNS: u64 = 64;
/// A tree that is built from more runs than this at once is hardly ever known already.
const MOST_INTERNED_RUNS: usize = 1024;
/// So few sets are united two at a time, which finds the unions that have been made before.
const MOST_UNITED_IN_TURN: usize = 4;
const LEAST_CACHED: usize = 1 << 8;
const MOST_CACHED: usize = 1 << 20;

/// Valid until the next [`Sets::collect`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Set(u32);

#[derive(Clone, Copy, Debug, Default)]
struct Tree {
    hull: Run,
    /// A run that spans several leaves counts once in each.
    runs: u64,
    /// The halves of a branch, which are older. A leaf has the index of its first run instead.
    low: u32,
    high: u32,
}

pub(super) struct Sets {
    trees: Vec<Tree>,
    runs: Vec<Run>,
    /// Recent trees by a hash of their contents, and recent unions by a hash of their operands.
    known: Vec<Set>,
    unions: Vec<[Set; 3]>,
    /// How many trees have been put in `known`, by which both caches grow.
    interned: usize,
    scratch: Vec<Run>,
    small_runs: Vec<Run>,
}

impl Set {
    pub(super) const EMPTY: Set = Set(0);
}

impl Tree {
    #[inline]
    fn is_leaf(&self) -> bool {
        self.runs <= LEAF_RUNS as u64
    }
}

/// Where a set with this hull, which has at least two members, is split.
#[inline]
fn middle(hull: Run) -> u64 {
    let bit = (hull.start ^ (hull.end - 1)).ilog2();
    (hull.end - 1) >> bit << bit
}

/// The hull of the parts of some runs that are within `window`. There is at least one.
#[inline]
fn hull_of(runs: &[Run], window: Run) -> Run {
    Run { start: runs[0].start, end: runs[runs.len() - 1].end }.within(window)
}

impl Sets {
    pub(super) fn new() -> Sets {
        Sets {
            trees: vec![Tree::default()],
            runs: Vec::new(),
            known: vec![Set::EMPTY; LEAST_CACHED],
            unions: vec![[Set::EMPTY; 3]; LEAST_CACHED],
            interned: 0,
            scratch: Vec::new(),
            small_runs: Vec::new(),
        }
    }

    pub(super) fn bytes(&self) -> usize {
        size_of_val(&self.trees[..]) + size_of_val(&self.runs[..])
    }

    /// About how many runs it has.
    #[inline]
    pub(super) fn size(&self, set: Set) -> u64 {
        self.tree(set).runs
    }

    /// Visits its leaves in ascending order. The last run of one may touch the first of the next.
    #[inline]
    pub(super) fn visit(&self, set: Set, visit: &mut impl FnMut(&[Run])) {
        let tree = self.tree(set);
        if tree.is_leaf() {
            visit(self.leaf_runs(&tree));
        } else {
            self.visit(Set(tree.low), visit);
            self.visit(Set(tree.high), visit);
        }
    }

    /// `runs` are normalized.
    pub(super) fn with_runs(&mut self, set: Set, runs: &[Run]) -> Set {
        self.add(set, runs, Run { start: 0, end: u64::MAX })
    }

    pub(super) fn union(&mut self, one: Set, other: Set) -> Set {
        let [low, high] = [one.min(other), one.max(other)];
        if low == high || low == Set::EMPTY {
            return high;
        }
        let hash = FxBuildHasher.hash_one([low, high]) as usize;
        let [first, second, union] = self.unions[hash & (self.unions.len() - 1)];
        if [first, second] == [low, high] {
            return union;
        }
        let union = self.unite(low, high);
        let slot = hash & (self.unions.len() - 1);
        self.unions[slot] = [low, high, union];
        union
    }

    /// The union of some normalized runs and some sets.
    #[inline]
    pub(super) fn union_of(&mut self, runs: &[Run], sets: &[Set]) -> Set {
        let (mut small, mut large) = (std::mem::take(&mut self.small_runs), Vec::new());
        let mut union = Set::EMPTY;
        small.clear();
        if sets.len() <= MOST_UNITED_IN_TURN {
            union = sets.iter().fold(union, |union, &set| self.union(union, set));
        } else {
            small.extend_from_slice(runs);
            for &set in sets {
                match self.size(set) {
                    ..=MOST_SORTED_RUNS => {
                        self.visit(set, &mut |runs| small.extend_from_slice(runs))
                    }
                    size => large.push((std::cmp::Reverse(size), set)),
                }
            }
            normalize(&mut small);
            // The largest often includes the others, and then uniting them makes nothing new.
            large.sort_unstable();
            union = large.iter().fold(union, |union, &(_, set)| self.union(union, set));
        }
        union = self.with_runs(union, if small.is_empty() { runs } else { &small });
        self.small_runs = small;
        union
    }

    /// Drops every set but the `roots` and their parts, and renumbers those.
    pub(super) fn collect<'a>(&mut self, roots: impl Iterator<Item = &'a mut Set>) {
        let mut roots = Vec::from_iter(roots);
        let mut moved = vec![0_u32; self.trees.len()];
        roots.iter().for_each(|root| moved[root.0 as usize] = 1);
        for (index, tree) in self.trees.iter().enumerate().rev() {
            if moved[index] != 0 && !tree.is_leaf() {
                (moved[tree.low as usize], moved[tree.high as usize]) = (1, 1);
            }
        }
        let (mut trees, mut runs) = (1, 0);
        moved[0] = 0;
        for index in 1..self.trees.len() {
            if moved[index] == 0 {
                continue;
            }
            let mut tree = self.trees[index];
            if tree.is_leaf() {
                let (start, len) = (tree.low as usize, tree.runs as usize);
                self.runs.copy_within(start..start + len, runs);
                (tree.low, runs) = (runs as u32, runs + len);
            } else {
                (tree.low, tree.high) = (moved[tree.low as usize], moved[tree.high as usize]);
            }
            (self.trees[trees], moved[index]) = (tree, trees as u32);
            trees += 1;
        }
        self.trees.truncate(trees);
        self.runs.truncate(runs);
        roots.iter_mut().for_each(|root| root.0 = moved[root.0 as usize]);
        self.reset_caches(self.known.len());
    }

    fn reset_caches(&mut self, len: usize) {
        self.unions.clear();
        self.unions.resize(len, [Set::EMPTY; 3]);
        self.known.clear();
        self.known.resize(len, Set::EMPTY);
        for index in self.trees.len().saturating_sub(len).max(1)..self.trees.len() {
            let slot = self.slot(&self.trees[index]);
            self.known[slot] = Set(index as u32);
        }
    }

    #[inline]
    fn tree(&self, set: Set) -> Tree {
        self.trees[set.0 as usize]
    }

    #[inline]
    fn leaf_runs(&self, leaf: &Tree) -> &[Run] {
        &self.runs[leaf.low as usize..][..leaf.runs as usize]
    }

    fn unite(&mut self, one: Set, other: Set) -> Set {
        let (small, large) =
            if self.size(one) < self.size(other) { (one, other) } else { (other, one) };
        let (tree, larger) = (self.tree(small), self.tree(large));
        if tree.is_leaf() {
            let mut runs = [Run::default(); LEAF_RUNS];
            let runs = &mut runs[..tree.runs as usize];
            runs.copy_from_slice(self.leaf_runs(&tree));
            return self.with_runs(large, runs);
        }
        let middle = middle(tree.hull.hull(larger.hull));
        let [ones, others] = [small, large].map(|set| self.split(set, middle));
        let halves = [0, 1].map(|side| self.union(ones[side], others[side]));
        match halves {
            _ if halves == others => large,
            _ if halves == ones => small,
            _ => self.join(halves),
        }
    }

    /// A branch is split at `middle`, or lies wholly on one side of it.
    #[inline]
    fn split(&self, branch: Set, middle: u64) -> [Set; 2] {
        match self.tree(branch) {
            Tree { hull, .. } if hull.end <= middle => [branch, Set::EMPTY],
            Tree { hull, .. } if hull.start >= middle => [Set::EMPTY, branch],
            Tree { low, high, .. } => [Set(low), Set(high)],
        }
    }

    /// Adds what lies within `window` of some runs, which all overlap it. So does all of `set`.
    fn add(&mut self, set: Set, runs: &[Run], window: Run) -> Set {
        let tree = self.tree(set);
        if runs.is_empty() {
            return set;
        } else if runs[0].within(window).includes(tree.hull) || set == Set::EMPTY {
            return self.build(runs, window);
        } else if tree.is_leaf() {
            let mut merged = std::mem::take(&mut self.scratch);
            merge(self.leaf_runs(&tree), runs, window, &mut merged);
            let union =
                if merged == self.leaf_runs(&tree) { set } else { self.build(&merged, window) };
            self.scratch = merged;
            return union;
        }
        let middle = middle(tree.hull.hull(hull_of(runs, window)));
        let (old, parts) = (self.split(set, middle), cut(runs, window, middle));
        let halves = [0, 1].map(|side| self.add(old[side], parts[side].0, parts[side].1));
        if halves == old { set } else { self.join(halves) }
    }

    fn build(&mut self, runs: &[Run], window: Run) -> Set {
        self.build_with(
            runs,
            window,
            if runs.len() > MOST_INTERNED_RUNS { Sets::push } else { Sets::intern },
        )
    }

    fn build_with(&mut self, runs: &[Run], window: Run, keep: fn(&mut Sets, Tree) -> Set) -> Set {
        let hull = hull_of(runs, window);
        if runs.len() > LEAF_RUNS {
            let halves = cut(runs, window, middle(hull));
            let [low, high] = halves.map(|(runs, window)| self.build_with(runs, window, keep));
            let runs = self.size(low) + self.size(high);
            return keep(self, Tree { hull, runs, low: low.0, high: high.0 });
        }
        let low = u32::try_from(self.runs.len()).expect("the arena fits in memory");
        self.runs.extend_from_slice(runs);
        self.runs[low as usize].start = hull.start;
        self.runs[low as usize + runs.len() - 1].end = hull.end;
        keep(self, Tree { hull, runs: runs.len() as u64, low, high: 0 })
    }

    #[inline]
    fn push(&mut self, tree: Tree) -> Set {
        self.trees.push(tree);
        Set(u32::try_from(self.trees.len() - 1).expect("the arena fits in memory"))
    }

    /// Neither half is empty.
    fn join(&mut self, halves: [Set; 2]) -> Set {
        let [low, high] = halves.map(|half| self.tree(half));
        let (hull, runs) = (low.hull.hull(high.hull), low.runs + high.runs);
        if runs - u64::from(low.hull.end == high.hull.start) > LEAF_RUNS as u64 {
            return self.intern(Tree { hull, runs, low: halves[0].0, high: halves[1].0 });
        }
        let mut runs = [self.leaf_runs(&low), self.leaf_runs(&high)].concat();
        normalize(&mut runs);
        self.build(&runs, hull)
    }

    /// Returns an equal tree if one is known. The runs of a new leaf are the last in the arena.
    #[inline]
    fn intern(&mut self, tree: Tree) -> Set {
        let slot = self.slot(&tree);
        let known = self.tree(self.known[slot]);
        if (known.hull, known.runs) == (tree.hull, tree.runs) {
            if tree.is_leaf() && self.leaf_runs(&known) == self.leaf_runs(&tree) {
                self.runs.truncate(tree.low as usize);
                return self.known[slot];
            } else if !tree.is_leaf() && (known.low, known.high) == (tree.low, tree.high) {
                return self.known[slot];
            }
        }
        let set = self.push(tree);
        self.known[slot] = set;
        self.interned += 1;
        if self.interned > 4 * self.known.len() && self.known.len() < MOST_CACHED {
            self.reset_caches(4 * self.known.len());
        }
        set
    }

    #[inline]
    fn slot(&self, tree: &Tree) -> usize {
        let hash = match tree.is_leaf() {
            true => FxBuildHasher.hash_one(bytemuck::cast_slice::<_, u8>(self.leaf_runs(tree))),
            false => FxBuildHasher.hash_one([tree.low, tree.high]),
        };
        hash as usize & (self.known.len() - 1)
    }
}

/// The runs that overlap each side of `middle`, with that side of the window.
#[inline]
fn cut(runs: &[Run], window: Run, middle: u64) -> [(&[Run], Run); 2] {
    let low = runs.partition_point(|run| run.start < middle);
    let high = low - usize::from(low > 0 && runs[low - 1].end > middle);
    [
        (&runs[..low], Run { end: middle, ..window }),
        (&runs[high..], Run { start: middle, ..window }),
    ]
}

/// Replaces `merged` by the union of `one` with what is within `window` of `other`.
#[inline]
fn merge<'a>(mut one: &'a [Run], mut other: &'a [Run], window: Run, merged: &mut Vec<Run>) {
    merged.clear();
    loop {
        let takes_one = match (one.first(), other.first()) {
            (None, None) => return,
            (Some(left), Some(right)) => left.start <= right.start.max(window.start),
            (left, _) => left.is_some(),
        };
        let source = if takes_one { &mut one } else { &mut other };
        let run = source[0].within(window);
        *source = &source[1..];
        match merged.last_mut() {
            Some(last) if run.start <= last.end => last.end = last.end.max(run.end),
            _ => merged.push(run),
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn runs_of(sets: &Sets, set: Set) -> Vec<Run> {
        let mut runs = Vec::new();
        sets.visit(set, &mut |leaf| runs.extend_from_slice(leaf));
        assert!(runs.is_sorted_by(|left, right| left.end <= right.start));
        normalize(&mut runs);
        runs
    }

    proptest! {
        #[test]
        fn unions_match_plain_lists_across_collections(
            base in prop_oneof![Just(0), Just((1_u64 << 40) - 900)],
            lists in prop::collection::vec(
                prop::collection::vec((0..3000_u64, prop_oneof![30 => 1..4_u64, 1 => 1..900_u64]), 0..120),
                1..12,
            ),
            steps in prop::collection::vec((any::<usize>(), any::<usize>(), 0..8), 0..60),
        ) {
            let (mut sets, mut made) = (Sets::new(), Vec::new());
            for list in lists {
                let mut runs = Vec::from_iter(list.iter().map(|&(at, len)| Run::at(base + at, len)));
                normalize(&mut runs);
                made.push((sets.with_runs(Set::EMPTY, &runs), runs));
            }
            for (one, other, choice) in steps {
                let (one, other) = (&made[one % made.len()], &made[other % made.len()]);
                let mut runs = [&one.1[..], &other.1[..]].concat();
                normalize(&mut runs);
                let set = if choice < 3 { sets.with_runs(one.0, &other.1) } else { sets.union(one.0, other.0) };
                made.push((set, runs));
                if choice == 7 {
                    made.swap_remove(0);
                    sets.collect(made.iter_mut().map(|(set, _)| set));
                }
            }
            for (set, runs) in made {
                prop_assert_eq!(runs_of(&sets, set), runs);
            }
        }
    }

    #[test]
    fn the_sum_of_two_growing_counters_costs_a_path_each_time() {
        const STEPS: usize = 20_000;
        let (mut sets, mut counters) = (Sets::new(), [Set::EMPTY; 2]);
        for step in 0..STEPS {
            counters[step % 2] =
                sets.with_runs(counters[step % 2], &[Run::at(step as u64 * 40, 1)]);
            let sum = sets.union(counters[0], counters[1]);
            assert_eq!(sets.size(sum), step as u64 + 1);
        }
        // With nothing shared, each sum is a fresh tree of a thousand leaves.
        assert!(sets.trees.len() < STEPS * 40, "{} trees", sets.trees.len());
    }
}
