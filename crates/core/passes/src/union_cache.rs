//! Unions of sets.

use rustc_hash::{FxHashMap, FxHashSet};

use crate::id_set::{FEW_LEAVES, IdSet, Identity};

/// Makes unions, and remembers the costly ones.
///
/// Two large sets that grew apart share nothing, so uniting them visits both whole. A guest that
/// adds two counters at every request asks for almost the same union each time, and remembering
/// the subtrees makes that cost a path and not a set.
#[derive(Debug, Default)]
pub(crate) struct UnionCache {
    /// The operands are kept so that their addresses cannot be reused.
    remembered: FxHashMap<[Identity; 2], (Outcome, [IdSet; 2])>,
    steps: u64,
    /// The starts and bits of the words that `union_of_all` has gathered.
    words: Vec<(u64, u64)>,
}

/// A union that took fewer steps than this is cheaper to repeat than to remember.
const STEPS_WORTH_REMEMBERING: u64 = 32;
const REMEMBERED_MAX: usize = 1 << 16;
/// So few sets are united one after another.
const FEW_SETS: usize = 8;
/// Words that lie this densely are combined in an array, and not sorted.
const SPAN_PER_WORD_MAX: usize = 8;

/// Naming an operand, where the union equals it, keeps sharing and spares reference counts.
#[derive(Clone, Debug)]
enum Outcome {
    Either,
    First,
    Second,
    New(IdSet),
}

impl UnionCache {
    /// If one includes the other, the result has the identity of an operand.
    pub(crate) fn union(&mut self, a: &IdSet, b: &IdSet) -> IdSet {
        if self.remembered.len() > REMEMBERED_MAX {
            self.remembered.clear();
        }
        self.unite(a, b).into_set(a, b)
    }

    pub(crate) fn includes(&mut self, set: &IdSet, other: &IdSet) -> bool {
        matches!(self.unite(set, other), Outcome::Either | Outcome::First)
    }

    /// Far cheaper than one union after another, each of which would copy paths. A set that is
    /// large beside the number of sets is kept whole, so that the result can share it.
    pub(crate) fn union_of_all<'a>(
        &mut self,
        sets: impl ExactSizeIterator<Item = &'a IdSet>,
    ) -> IdSet {
        let (count, mut whole, mut seen) = (sets.len(), Vec::new(), FxHashSet::default());
        for set in sets {
            match set {
                IdSet::Word { start, bits } => self.words.push((*start, *bits)),
                _ if count <= FEW_SETS || set.leaves() as usize > count => whole.push(set),
                _ => take_apart(set, &mut self.words, &mut whole, &mut seen),
            }
        }
        combine(&mut self.words);
        let gathered = IdSet::from_words(&self.words);
        self.words.clear();
        // The largest often includes the others, and then uniting them allocates nothing.
        whole.sort_by_key(|set| std::cmp::Reverse(set.leaves()));
        match whole[..] {
            [] => gathered,
            [only] => self.union(only, &gathered),
            [first, second, ref rest @ ..] => {
                let rest = rest.iter().copied().chain((gathered.leaves() > 0).then_some(&gathered));
                rest.fold(self.union(first, second), |union, set| self.union(&union, set))
            }
        }
    }

    fn unite(&mut self, a: &IdSet, b: &IdSet) -> Outcome {
        self.steps += 1;
        if a.identity() == b.identity() {
            return Outcome::Either;
        }
        let ((start, level), (other_start, other_level)) = (a.window(), b.window());
        match (a, b) {
            (_, IdSet::Empty) => Outcome::First,
            (IdSet::Empty, _) => Outcome::Second,
            _ if level < other_level => self.unite(b, a).swapped(),
            _ if other_start >> level != start >> level => {
                let halves = if start < other_start { [a, b] } else { [b, a] };
                Outcome::New(IdSet::branch(halves.map(IdSet::clone)))
            }
            (IdSet::Full { .. }, _) => Outcome::First,
            (_, IdSet::Full { .. }) if level == other_level => Outcome::Second,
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
                Outcome::New(IdSet::branch(if side == 0 { [half, kept] } else { [kept, half] }))
            }
            _ => unite_leaves(start, a, b),
        }
    }

    fn unite_branches(&mut self, sets: [&IdSet; 2], a: &[IdSet; 2], b: &[IdSet; 2]) -> Outcome {
        let key = sets.map(IdSet::identity);
        let is_large = sets.iter().all(|set| set.leaves() > FEW_LEAVES);
        if is_large && let Some((outcome, _)) = self.remembered.get(&key) {
            return outcome.clone();
        }
        let steps_before = self.steps;
        let outcome = match (self.unite(&a[0], &b[0]), self.unite(&a[1], &b[1])) {
            (Outcome::Either, Outcome::Either) => Outcome::Either,
            (Outcome::Either | Outcome::First, Outcome::Either | Outcome::First) => Outcome::First,
            (Outcome::Either | Outcome::Second, Outcome::Either | Outcome::Second) => {
                Outcome::Second
            }
            (low, high) => Outcome::New(IdSet::branch([
                low.into_set(&a[0], &b[0]),
                high.into_set(&a[1], &b[1]),
            ])),
        };
        if is_large && self.steps - steps_before >= STEPS_WORTH_REMEMBERING {
            self.remembered.insert(key, (outcome.clone(), sets.map(IdSet::clone)));
            self.steps = steps_before;
        }
        outcome
    }
}

/// Sorts words by their start, and makes one of those that have the same.
fn combine(words: &mut Vec<(u64, u64)>) {
    let starts = || words.iter().map(|word| word.0);
    let (first, last) = (starts().min().unwrap_or(0), starts().max().unwrap_or(0));
    let span = ((last - first) / 64) as usize + 1;
    if words.len() > FEW_SETS && span < words.len() * SPAN_PER_WORD_MAX {
        let mut all = vec![0; span];
        words.drain(..).for_each(|(start, bits)| all[((start - first) / 64) as usize] |= bits);
        return words.extend((first..).step_by(64).zip(all).filter(|word| word.1 != 0));
    }
    words.sort_unstable_by_key(|word| word.0);
    words.dedup_by(|next, kept| {
        let is_same_word = next.0 == kept.0;
        if is_same_word {
            kept.1 |= next.1;
        }
        is_same_word
    });
}

/// Both are in the leaf from `start` on, and neither is full.
fn unite_leaves(start: u64, a: &IdSet, b: &IdSet) -> Outcome {
    let (first, second) = (a.leaf_words(), b.leaf_words());
    let union = std::array::from_fn(|index| first[index] | second[index]);
    let equals =
        |own: &[u64]| own.iter().zip(&union).fold(0, |other, (own, all)| other | (own ^ all)) == 0;
    match (equals(&first), equals(&second)) {
        (true, true) => Outcome::Either,
        (true, false) => Outcome::First,
        (false, true) => Outcome::Second,
        (false, false) => Outcome::New(IdSet::leaf(start, union)),
    }
}

/// Adds the set's words to `words`, and its full windows to `whole`. Versions of one set share most
/// of their branches, so the larger branches are `seen` only once.
fn take_apart<'a>(
    set: &'a IdSet,
    words: &mut Vec<(u64, u64)>,
    whole: &mut Vec<&'a IdSet>,
    seen: &mut FxHashSet<Identity>,
) {
    match set {
        IdSet::Empty => {}
        IdSet::Word { start, bits } => words.push((*start, *bits)),
        IdSet::Bitmap { start, words: own } => {
            words.extend((*start..).step_by(64).zip(**own).filter(|word| word.1 != 0));
        }
        IdSet::Full { .. } => whole.push(set),
        IdSet::Branch { halves, .. } => {
            if set.leaves() <= FEW_LEAVES || seen.insert(set.identity()) {
                halves.iter().for_each(|half| take_apart(half, words, whole, seen));
            }
        }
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

    fn into_set(self, a: &IdSet, b: &IdSet) -> IdSet {
        match self {
            // Equal subtrees come to be one allocation this way, and are then skipped.
            Outcome::Either if b.holders() > a.holders() => b.clone(),
            Outcome::Either | Outcome::First => a.clone(),
            Outcome::Second => b.clone(),
            Outcome::New(set) => set,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use contrail_query::Range;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn unions_match_plain_sets_and_have_one_form(
            base in prop_oneof![Just(0), Just((1_u64 << 40) - 9000)],
            ranges in prop::collection::vec((0..20_000_u64, prop_oneof![4 => 0..3_u64, 2 => 0..200_u64, 1 => 0..4000_u64]), 1..40),
            unions in prop::collection::vec(prop::collection::vec(any::<usize>(), 2..14), 0..20),
        ) {
            let mut sets: Vec<(IdSet, BTreeSet<u64>)> = Vec::new();
            for (offset, extra) in ranges {
                let (first, last) = (base + offset, base + offset + extra);
                sets.push((IdSet::from_range(Range { first, last }), (first..=last).collect()));
            }
            let mut cache = UnionCache::default();
            for picks in unions {
                let picked = || picks.iter().map(|pick| &sets[pick % sets.len()]);
                let union = cache.union_of_all(picked().map(|one| &one.0));
                let in_turn = picked().fold(IdSet::Empty, |union, one| cache.union(&union, &one.0));
                prop_assert_eq!(&union, &in_turn);
                let model: BTreeSet<u64> = picked().flat_map(|one| &one.1).copied().collect();
                prop_assert!(picked().all(|one| cache.includes(&one.0, &union) == (one.1 == model)));
                sets.push((union, model));
            }
            for (set, model) in sets {
                prop_assert!(set.members() == model);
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
        let (mut cache, mut sums) = (UnionCache::default(), Vec::new());
        let mut counters = [IdSet::Empty, IdSet::Empty];
        for step in 0..STEPS {
            let member = IdSet::from_range(Range::only(step as u64 * 640));
            counters[step % 2] = cache.union(&counters[step % 2], &member);
            sums.push(cache.union(&counters[0], &counters[1]));
        }
        // With nothing remembered, each sum is a fresh tree of thousands of branches.
        let mut branches = BTreeSet::new();
        sums.iter().for_each(|sum| collect_branches(sum, &mut branches));
        assert!(branches.len() < STEPS * 50, "{} branches", branches.len());
    }
}
