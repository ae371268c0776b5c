//! Persistent sets of source or sink identities.
//!
//! A running counter's set grows by one member at each step, and every step may be wanted. Sorted
//! lists would make that quadratic, so a set is a big-endian Patricia tree whose versions share
//! all but one path. Leaves are 64-bit bitmaps held inline, and a full subtree collapses to a
//! range, so that the small or contiguous sets of most queries allocate nothing.

use std::sync::Arc;

use contrail_query::Range;
use rustc_hash::{FxHashMap, FxHashSet};

/// Each form covers an aligned window of `2^level` identities from `start`.
#[derive(Clone, Debug, Default)]
pub(crate) enum IdSet {
    #[default]
    Empty,
    /// Neither no bits nor all of them.
    Bits {
        start: u64,
        bits: u64,
    },
    Full {
        start: u64,
        level: u8,
    },
    /// Members in both halves of the window.
    Branch {
        start: u64,
        level: u8,
        leaves: u32,
        halves: Arc<[IdSet; 2]>,
    },
}

/// Identities are positions or event numbers, which no recording can take this far.
pub(crate) const ID_LIMIT: u64 = 1 << 62;
const LEAF_LEVEL: u8 = 6;
/// A set with no more than this is cheap to walk whole.
pub(crate) const FEW_LEAVES: u32 = 32;

/// Equal for sets that are the same value or the same allocation, and never for unequal sets.
pub(crate) type Identity = (u64, u8, u64);

impl IdSet {
    pub(crate) fn from_bits(start: u64, bits: u64) -> IdSet {
        match bits {
            0 => IdSet::Empty,
            u64::MAX => IdSet::Full { start, level: LEAF_LEVEL },
            _ => IdSet::Bits { start, bits },
        }
    }

    pub(crate) fn from_range(Range { first, last }: Range) -> IdSet {
        assert!(first <= last && last < ID_LIMIT);
        let level = level_spanning(first, last).max(LEAF_LEVEL);
        let start = first >> level << level;
        if level == LEAF_LEVEL {
            return IdSet::from_bits(start, u64::MAX >> (63 - (last - first)) << (first - start));
        }
        if last - first + 1 == 1 << level {
            return IdSet::Full { start, level };
        }
        let middle = start + (1 << (level - 1));
        let halves = [Range { first, last: middle - 1 }, Range { first: middle, last }];
        IdSet::branch(start, level, halves.map(IdSet::from_range))
    }

    /// A measure of its size.
    pub(crate) fn leaves(&self) -> u32 {
        match *self {
            IdSet::Empty => 0,
            IdSet::Bits { .. } | IdSet::Full { .. } => 1,
            IdSet::Branch { leaves, .. } => leaves,
        }
    }

    pub(crate) fn identity(&self) -> Identity {
        match *self {
            IdSet::Empty => (0, 0, 0),
            IdSet::Bits { start, bits } => (start, 0, bits),
            IdSet::Full { start, level } => (start, level, 0),
            IdSet::Branch { start, level, ref halves, .. } => {
                (start, level, Arc::as_ptr(halves) as u64)
            }
        }
    }

    /// Appends the maximal runs of the members from `from` on, until `runs` holds `limit`. Returns
    /// the first member left out.
    pub(crate) fn runs(&self, from: u64, limit: usize, runs: &mut Vec<Range>) -> Option<u64> {
        let (start, level) = self.window();
        if start + (1 << level) <= from {
            return None;
        }
        let mut push = |first: u64, last: u64| {
            let room = runs.len() < limit;
            match runs.last_mut() {
                Some(run) if run.last + 1 == first => run.last = last,
                _ if room => runs.push(Range { first, last }),
                _ => return Some(first),
            }
            None
        };
        match self {
            IdSet::Empty => None,
            IdSet::Full { .. } => push(start.max(from), start + (1 << level) - 1),
            IdSet::Bits { bits, .. } => {
                let mut bits = bits & u64::MAX << from.saturating_sub(start);
                while bits != 0 {
                    let low = bits.trailing_zeros();
                    let high = low + (bits >> low).trailing_ones() - 1;
                    if let Some(left_out) = push(start + u64::from(low), start + u64::from(high)) {
                        return Some(left_out);
                    }
                    bits &= u64::MAX << high << 1;
                }
                None
            }
            IdSet::Branch { halves, .. } => {
                halves[0].runs(from, limit, runs).or_else(|| halves[1].runs(from, limit, runs))
            }
        }
    }

    /// Visits the members in ascending order, as runs that may touch.
    pub(crate) fn for_each_run(&self, visit: &mut impl FnMut(Range)) {
        match *self {
            IdSet::Empty => {}
            IdSet::Full { start, level } => {
                visit(Range { first: start, last: start + (1 << level) - 1 })
            }
            IdSet::Bits { start, mut bits } => {
                while bits != 0 {
                    let low = bits.trailing_zeros();
                    let high = low + (bits >> low).trailing_ones() - 1;
                    visit(Range { first: start + u64::from(low), last: start + u64::from(high) });
                    bits &= u64::MAX << high << 1;
                }
            }
            IdSet::Branch { ref halves, .. } => {
                halves.iter().for_each(|half| half.for_each_run(visit))
            }
        }
    }

    fn window(&self) -> (u64, u8) {
        match *self {
            IdSet::Empty => (0, 0),
            IdSet::Bits { start, .. } => (start, LEAF_LEVEL),
            IdSet::Full { start, level } | IdSet::Branch { start, level, .. } => (start, level),
        }
    }

    fn branch(start: u64, level: u8, halves: [IdSet; 2]) -> IdSet {
        let fills =
            |half: &IdSet| matches!(*half, IdSet::Full { level: own, .. } if own + 1 == level);
        if halves.iter().all(fills) {
            return IdSet::Full { start, level };
        }
        let leaves = halves[0].leaves().saturating_add(halves[1].leaves());
        IdSet::Branch { start, level, leaves, halves: Arc::new(halves) }
    }

    /// Takes the starts and bits of some leaves, in strictly ascending order.
    fn from_leaves(leaves: &[(u64, u64)]) -> IdSet {
        match *leaves {
            [] => IdSet::Empty,
            [(start, bits)] => IdSet::from_bits(start, bits),
            [(first, _), .., (last, _)] => {
                let level = level_spanning(first, last);
                let middle = last >> (level - 1) << (level - 1);
                let halves = leaves.split_at(leaves.partition_point(|leaf| leaf.0 < middle));
                let halves = [halves.0, halves.1].map(IdSet::from_leaves);
                IdSet::branch(first >> level << level, level, halves)
            }
        }
    }

    /// Adds its bitmaps to `leaves` and its full windows to `whole`. Versions of one set share most
    /// of their branches, so the larger branches are `seen` only once.
    fn take_apart<'a>(
        &'a self,
        leaves: &mut Vec<(u64, u64)>,
        whole: &mut Vec<&'a IdSet>,
        seen: &mut FxHashSet<Identity>,
    ) {
        match self {
            IdSet::Empty => {}
            IdSet::Bits { start, bits } => leaves.push((*start, *bits)),
            IdSet::Full { .. } => whole.push(self),
            IdSet::Branch { halves, .. } => {
                if self.leaves() <= FEW_LEAVES || seen.insert(self.identity()) {
                    halves.iter().for_each(|half| half.take_apart(leaves, whole, seen));
                }
            }
        }
    }
}

/// The level of the smallest aligned window that holds both.
fn level_spanning(a: u64, b: u64) -> u8 {
    (64 - (a ^ b).leading_zeros()) as u8
}

/// Makes unions, and remembers the costly ones.
///
/// Two large sets that grew apart share nothing, so uniting them visits both whole. A guest that
/// adds two counters at every request asks for almost the same union each time, and remembering
/// the subtrees makes that cost a path and not a set.
#[derive(Debug, Default)]
pub(crate) struct Uniter {
    /// The operands are kept so that their addresses cannot be reused.
    remembered: FxHashMap<[Identity; 2], (Outcome, [IdSet; 2])>,
    steps: u64,
}

/// A union that took fewer steps than this is cheaper to repeat than to remember.
const STEPS_WORTH_REMEMBERING: u64 = 12;
const MOST_REMEMBERED: usize = 1 << 18;

/// Naming an operand, where the union equals it, keeps sharing and spares reference counts.
#[derive(Clone, Debug)]
enum Outcome {
    Either,
    First,
    Second,
    New(IdSet),
}

impl Uniter {
    pub(crate) fn union(&mut self, a: &IdSet, b: &IdSet) -> IdSet {
        if self.remembered.len() > MOST_REMEMBERED {
            self.remembered.clear();
        }
        self.unite(a, b).into_set(a, b)
    }

    pub(crate) fn includes(&mut self, set: &IdSet, other: &IdSet) -> bool {
        self.union(set, other).identity() == set.identity()
    }

    /// Far cheaper than one union after another, each of which would copy paths. A set that is
    /// large beside the number of sets is kept whole, so that the result can share it.
    pub(crate) fn union_of_all(&mut self, sets: &[&IdSet]) -> IdSet {
        let (mut leaves, mut whole, mut seen) = (Vec::new(), Vec::new(), FxHashSet::default());
        for set in sets {
            match set.leaves() as usize > sets.len().max(FEW_LEAVES as usize) {
                true => whole.push(*set),
                false => set.take_apart(&mut leaves, &mut whole, &mut seen),
            }
        }
        leaves.sort_unstable_by_key(|leaf| leaf.0);
        leaves.dedup_by(|next, kept| {
            let is_same_leaf = next.0 == kept.0;
            if is_same_leaf {
                kept.1 |= next.1;
            }
            is_same_leaf
        });
        // The largest often includes the others, and then uniting them allocates nothing.
        whole.sort_by_key(|set| std::cmp::Reverse(set.leaves()));
        let large = whole.into_iter().fold(IdSet::Empty, |union, set| self.union(&union, set));
        self.union(&large, &IdSet::from_leaves(&leaves))
    }

    fn unite(&mut self, a: &IdSet, b: &IdSet) -> Outcome {
        self.steps += 1;
        let ((start, level), (other_start, other_level)) = (a.window(), b.window());
        match (a, b) {
            _ if a.identity() == b.identity() => Outcome::Either,
            (_, IdSet::Empty) => Outcome::First,
            (IdSet::Empty, _) => Outcome::Second,
            _ if level < other_level => self.unite(b, a).swapped(),
            _ if other_start >> level != start >> level => {
                let level = level_spanning(start, other_start);
                let halves = if start < other_start { [a, b] } else { [b, a] };
                Outcome::New(IdSet::branch(
                    start >> level << level,
                    level,
                    halves.map(IdSet::clone),
                ))
            }
            (IdSet::Full { .. }, _) => Outcome::First,
            (_, IdSet::Full { .. }) if level == other_level => Outcome::Second,
            (IdSet::Bits { bits, .. }, IdSet::Bits { bits: other, .. }) => {
                Outcome::New(IdSet::from_bits(start, bits | other)).unless_equal_to(a, b)
            }
            (IdSet::Branch { halves, .. }, IdSet::Branch { halves: others, .. })
                if level == other_level =>
            {
                self.unite_branches([a, b], halves, others)
            }
            (IdSet::Branch { halves, .. }, _) => {
                let side = (other_start >> (level - 1) & 1) as usize;
                let half = match self.unite(&halves[side], b) {
                    Outcome::Either | Outcome::First => return Outcome::First,
                    outcome => outcome.into_set(&halves[side], b),
                };
                let kept = halves[1 - side].clone();
                let halves = if side == 0 { [half, kept] } else { [kept, half] };
                Outcome::New(IdSet::branch(start, level, halves))
            }
            (IdSet::Bits { .. }, _) => unreachable!("nothing is below a leaf's level"),
        }
    }

    fn unite_branches(&mut self, sets: [&IdSet; 2], a: &[IdSet; 2], b: &[IdSet; 2]) -> Outcome {
        let key = sets.map(IdSet::identity);
        if let Some((outcome, _)) = self.remembered.get(&key) {
            return outcome.clone();
        }
        let steps_before = self.steps;
        let outcome = match (self.unite(&a[0], &b[0]), self.unite(&a[1], &b[1])) {
            (Outcome::Either, Outcome::Either) => Outcome::Either,
            (Outcome::Either | Outcome::First, Outcome::Either | Outcome::First) => Outcome::First,
            (Outcome::Either | Outcome::Second, Outcome::Either | Outcome::Second) => {
                Outcome::Second
            }
            (low, high) => {
                let (start, level) = sets[0].window();
                let halves = [low.into_set(&a[0], &b[0]), high.into_set(&a[1], &b[1])];
                Outcome::New(IdSet::branch(start, level, halves))
            }
        };
        if self.steps - steps_before >= STEPS_WORTH_REMEMBERING {
            self.remembered.insert(key, (outcome.clone(), sets.map(IdSet::clone)));
            self.steps = steps_before;
        }
        outcome
    }
}

impl Outcome {
    fn swapped(self) -> Outcome {
        match self {
            Outcome::First => Outcome::Second,
            Outcome::Second => Outcome::First,
            other => other,
        }
    }

    fn unless_equal_to(self, a: &IdSet, b: &IdSet) -> Outcome {
        match &self {
            Outcome::New(set) if set.identity() == a.identity() => Outcome::First,
            Outcome::New(set) if set.identity() == b.identity() => Outcome::Second,
            _ => self,
        }
    }

    fn into_set(self, a: &IdSet, b: &IdSet) -> IdSet {
        match self {
            Outcome::Either | Outcome::First => a.clone(),
            Outcome::Second => b.clone(),
            Outcome::New(set) => set,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    fn members(set: &IdSet, from: u64, page: usize) -> Vec<u64> {
        let (mut members, mut next) = (Vec::new(), Some(from));
        while let Some(from) = next {
            let mut runs = Vec::new();
            next = set.runs(from, page, &mut runs);
            assert!(runs.windows(2).all(|pair| pair[0].last + 1 < pair[1].first));
            members.extend(runs.iter().flat_map(|run| run.first..=run.last));
        }
        members
    }

    proptest! {
        #[test]
        fn unions_match_a_plain_set(
            base in prop_oneof![Just(0), Just((1_u64 << 40) - 900)],
            ranges in prop::collection::vec((0..2000_u64, prop_oneof![0..3_u64, 0..400_u64]), 1..40),
            unions in prop::collection::vec(any::<(usize, usize)>(), 0..60),
            from in 0..2000_u64,
            page in 1..9_usize,
        ) {
            let mut sets: Vec<(IdSet, BTreeSet<u64>)> = Vec::new();
            for (offset, extra) in ranges {
                let (first, last) = (base + offset, base + offset + extra);
                sets.push((IdSet::from_range(Range { first, last }), (first..=last).collect()));
            }
            let mut uniter = Uniter::default();
            for (a, b) in unions {
                let (one, other) = (&sets[a % sets.len()], &sets[b % sets.len()]);
                sets.push((uniter.union(&one.0, &other.0), &one.1 | &other.1));
            }
            for (set, model) in sets {
                let expected: Vec<u64> = model.range(base + from..).copied().collect();
                prop_assert_eq!(members(&set, base + from, page), expected);
            }
        }
    }

    fn collect_branches(set: &IdSet, seen: &mut BTreeSet<Identity>) {
        if let IdSet::Branch { halves, .. } = set
            && seen.insert(set.identity())
        {
            halves.iter().for_each(|half| collect_branches(half, seen));
        }
    }

    #[test]
    fn the_sum_of_two_growing_counters_costs_a_path_each_time() {
        const STEPS: usize = 10_000;
        let (mut uniter, mut sums) = (Uniter::default(), Vec::new());
        let mut counters = [IdSet::Empty, IdSet::Empty];
        for step in 0..STEPS {
            let member = IdSet::from_range(Range::only(step as u64 * 40));
            counters[step % 2] = uniter.union(&counters[step % 2], &member);
            sums.push(uniter.union(&counters[0], &counters[1]));
        }
        // With nothing remembered, each sum is a fresh tree of thousands of branches.
        let mut branches = BTreeSet::new();
        sums.iter().for_each(|sum| collect_branches(sum, &mut branches));
        assert!(branches.len() < STEPS * 50, "{} branches", branches.len());
    }
}
