//! The sets of a graph's nodes, made only as far as the answer needs them.
//!
//! Making every node's set is wasteful when few are asked for, and walking the graph for each set
//! that is asked for is quadratic when many are. So a union of large sets is *deferred*. Asking for
//! it walks its deferred ancestors, and an ancestor that many walks have crossed is made after all.

use super::{
    node_map::{Absent, NodeMap},
    sets::{Set, Sets},
};
use crate::keys::Run;

/// A union of no more runs than this is made at once.
const MOST_EAGER_RUNS: u64 = 16;
/// Making a node's set costs about as much as this many walks across the node.
const MOST_WALKS: u8 = 8;

/// A set, which may not have been made yet. A union's operands are older than it is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Value(u32);

#[derive(Clone, Copy, Default)]
struct Slot {
    /// The whole set if there are no operands, and otherwise what it adds to them.
    set: Set,
    first_operand: u32,
    operands: u32,
    last_walk: u32,
    walks: u8,
    is_pinned: bool,
}

pub(super) struct Values {
    pub(super) sets: Sets,
    slots: Vec<Slot>,
    operands: Vec<Value>,
    walk: u32,
    /// The size of `sets` at which garbage is next collected.
    collect_at: usize,
    has_collected: bool,
    budget_bytes: usize,
    scratch: Vec<Set>,
}

/// How many values, and operands of those, there were at some time.
#[derive(Clone, Copy)]
pub(super) struct ValuesMark(usize, usize);

impl Value {
    pub(super) const EMPTY: Value = Value(0);
}

impl Absent for Value {
    const ABSENT: Value = Value(u32::MAX);
}

pub(super) type NodeValues = NodeMap<Value>;

impl Values {
    pub(super) fn new(budget_bytes: usize) -> Values {
        Values {
            sets: Sets::new(),
            slots: vec![Slot::default()],
            operands: Vec::new(),
            walk: 0,
            collect_at: budget_bytes / 2,
            has_collected: false,
            budget_bytes,
            scratch: Vec::new(),
        }
    }

    /// The union of some normalized runs and some values. Leaves `operands` in any order.
    #[inline]
    pub(super) fn unite(&mut self, runs: &[Run], operands: &mut Vec<Value>) -> Value {
        operands.retain(|&operand| operand != Value::EMPTY);
        operands.sort_unstable();
        operands.dedup();
        if runs.is_empty() && operands.len() <= 1 {
            return operands.first().copied().unwrap_or(Value::EMPTY);
        }
        let is_small = |&operand: &Value| {
            self.made(operand).is_some_and(|set| self.sets.size(set) <= MOST_EAGER_RUNS)
        };
        let mut slot = Slot::default();
        if operands.iter().all(is_small) {
            slot.set = self.make(runs, operands);
            if let Some(&same) =
                operands.iter().find(|operand| self.slot(**operand).set == slot.set)
            {
                return same;
            }
        } else {
            slot.set = self.sets.with_runs(Set::EMPTY, runs);
            slot.first_operand = u32::try_from(self.operands.len()).expect("they fit in memory");
            slot.operands = operands.len() as u32;
            self.operands.extend_from_slice(operands);
        }
        self.slots.push(slot);
        Value(u32::try_from(self.slots.len() - 1).expect("they fit in memory"))
    }

    /// Keeps the value through collections. Only [`Values::settle`] collects.
    pub(super) fn pin(&mut self, value: Value) {
        self.slots[value.0 as usize].is_pinned = true;
    }

    /// Its set, unless that is deferred.
    #[inline]
    pub(super) fn made(&self, value: Value) -> Option<Set> {
        Some(self.slot(value)).filter(|slot| slot.operands == 0).map(|slot| slot.set)
    }

    /// Makes the value's set. This may move every set, and drop any other value that is not pinned.
    pub(super) fn settle(&mut self, value: Value) -> Set {
        if self.made(value).is_none() {
            self.pin(value);
            let (mut met, much_walked) = self.walk_from(value);
            self.settle_all(much_walked);
            met.push(value);
            let set = self.make(&[], &met);
            self.record(value, set);
        }
        self.slot(value).set
    }

    /// Collects garbage if that is due, as [`Values::settle`] does.
    pub(super) fn tidy(&mut self) {
        if self.sets.bytes() <= self.collect_at {
            return;
        }
        let mut is_live = Vec::from_iter(self.slots.iter().map(|slot| slot.is_pinned));
        for index in (0..self.slots.len()).rev() {
            if is_live[index] {
                let operands = self.operands_of(Value(index as u32)).iter();
                operands.for_each(|operand| is_live[operand.0 as usize] = true);
            }
        }
        let live = self.slots.iter_mut().zip(is_live).filter(|(_, is_live)| *is_live);
        self.sets.collect(live.map(|(slot, _)| &mut slot.set));
        // Each collection visits every slot, so it must free at least as much.
        let next = 2 * self.sets.bytes() + size_of_val(&self.slots[..]);
        (self.collect_at, self.has_collected) = (next.max(self.budget_bytes / 2), true);
    }

    /// Ends a batch of rows, whose nodes were `roots`. Afterwards `nodes` has only valid values,
    /// none is pinned, and the budget has room for another batch.
    pub(super) fn end_batch(&mut self, nodes: &mut NodeValues, roots: &[Run]) {
        let roots = roots.iter().flat_map(|&run| nodes.within(run));
        if !self.has_collected && self.bytes() + nodes.bytes() <= self.budget_bytes / 2 {
            return roots.for_each(|(_, value)| self.slots[value.0 as usize].is_pinned = false);
        }
        // The next batch's running totals go on from this one's, so the largest sets are kept.
        let made = roots.filter_map(|(key, value)| Some((key, self.made(value)?)));
        let mut kept = Vec::from_iter(made);
        kept.drain(..kept.len().saturating_sub(self.budget_bytes / 8 / NodeValues::NODE_BYTES));
        self.sets.collect(kept.iter_mut().map(|(_, set)| set));
        if self.sets.bytes() > self.budget_bytes / 2 {
            (self.sets, kept) = (Sets::new(), Vec::new());
        }
        let sets = std::mem::replace(&mut self.sets, Sets::new());
        self.restart(sets, kept, nodes);
    }

    pub(super) fn mark(&self) -> ValuesMark {
        ValuesMark(self.slots.len(), self.operands.len())
    }

    /// Forgets the values that have been made since the mark, even if they are pinned.
    pub(super) fn forget_since(&mut self, ValuesMark(slots, operands): ValuesMark) {
        self.slots.truncate(slots);
        self.operands.truncate(operands);
        self.tidy();
    }

    pub(super) fn bytes(&self) -> usize {
        size_of_val(&self.slots[..]) + size_of_val(&self.operands[..]) + self.sets.bytes()
    }

    /// Forgets every value, and gives `nodes` only those of `kept`, which are among `sets`.
    pub(super) fn restart(
        &mut self,
        sets: Sets,
        kept: impl IntoIterator<Item = (u64, Set)>,
        nodes: &mut NodeValues,
    ) {
        let collect_at = self.budget_bytes / 2 + sets.bytes();
        (*self, *nodes) =
            (Values { sets, collect_at, ..Values::new(self.budget_bytes) }, NodeValues::default());
        for (key, set) in kept {
            nodes.insert(
                key,
                if set == Set::EMPTY { Value::EMPTY } else { Value(self.slots.len() as u32) },
            );
            self.slots.push(Slot { set, ..Slot::default() });
        }
    }

    #[inline]
    fn slot(&self, value: Value) -> &Slot {
        &self.slots[value.0 as usize]
    }

    #[inline]
    fn operands_of(&self, value: Value) -> &[Value] {
        let slot = self.slot(value);
        &self.operands[slot.first_operand as usize..][..slot.operands as usize]
    }

    /// Returns the ancestors whose own sets make up the value's, and those of them that must be
    /// settled first.
    fn walk_from(&mut self, value: Value) -> (Vec<Value>, Vec<Value>) {
        self.walk += 1;
        let (mut met, mut much_walked) = (Vec::new(), Vec::new());
        let mut stack = self.operands_of(value).to_vec();
        while let Some(next) = stack.pop() {
            let slot = &mut self.slots[next.0 as usize];
            if std::mem::replace(&mut slot.last_walk, self.walk) == self.walk {
                continue;
            } else if slot.operands > 0 && slot.walks == MOST_WALKS {
                much_walked.push(next);
                met.push(next);
                continue;
            } else if slot.set != Set::EMPTY {
                met.push(next);
            }
            slot.walks += u8::from(slot.operands > 0);
            stack.extend_from_slice(self.operands_of(next));
        }
        (met, much_walked)
    }

    /// Makes the sets of some values and of all their ancestors, oldest first.
    fn settle_all(&mut self, mut stack: Vec<Value>) {
        self.walk += 1;
        let (mut deferred, mut operands) = (Vec::new(), Vec::new());
        while let Some(next) = stack.pop() {
            let slot = &mut self.slots[next.0 as usize];
            if slot.operands > 0 && std::mem::replace(&mut slot.last_walk, self.walk) != self.walk {
                deferred.push(next);
                stack.extend_from_slice(self.operands_of(next));
            }
        }
        deferred.sort_unstable();
        for value in deferred {
            operands.clear();
            operands.extend(self.operands_of(value).iter().chain([&value]));
            let set = self.make(&[], &operands);
            self.record(value, set);
        }
    }

    fn record(&mut self, value: Value, set: Set) {
        let slot = &mut self.slots[value.0 as usize];
        (slot.set, slot.operands) = (set, 0);
        self.tidy();
    }

    /// The union of some normalized runs and the own sets of some values, without their operands.
    pub(super) fn make(&mut self, runs: &[Run], values: &[Value]) -> Set {
        self.scratch.clear();
        self.scratch.extend(values.iter().map(|value| self.slots[value.0 as usize].set));
        self.sets.union_of(runs, &self.scratch)
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;
    use crate::keys::normalize;

    #[test]
    fn deferred_unions_match_plain_lists_in_any_order_and_under_any_budget() {
        for seed in 0..100 {
            let mut random = StdRng::seed_from_u64(seed);
            let mut values = Values::new([0, 1 << 30][seed as usize % 2]);
            let mut made = vec![(Value::EMPTY, Vec::new())];
            for _ in 0..150 {
                let count = random.random_range(0..8);
                let mut runs =
                    Vec::from_iter((0..count).map(|_| Run::at(random.random_range(0..9000), 2)));
                normalize(&mut runs);
                let recent = made.len().saturating_sub(12)..made.len();
                let operands = [(); 3].map(|()| &made[random.random_range(recent.clone())]);
                let value = values.unite(&runs, &mut operands.map(|operand| operand.0).to_vec());
                runs.extend(operands.iter().flat_map(|operand| &operand.1));
                normalize(&mut runs);
                made.push((value, runs));
            }
            // Asking for the newest first walks the others again and again.
            made.retain(|_| random.random_ratio(1, 4));
            made.iter().for_each(|(value, _)| values.pin(*value));
            made.sort_by_cached_key(|(value, _)| u32::MAX - value.0 - random.random_range(0..60));
            for (value, expected) in made {
                let (set, mut runs) = (values.settle(value), Vec::new());
                values.sets.visit(set, &mut |leaf| runs.extend_from_slice(leaf));
                normalize(&mut runs);
                assert_eq!(runs, expected, "seed {seed}");
            }
        }
    }

    #[test]
    fn a_chain_of_a_million_unions_needs_no_stack() {
        let (mut values, mut total) = (Values::new(1 << 30), Value::EMPTY);
        for step in 0..1_000_000 {
            total = values.unite(&[Run::at(2 * step, 1)], &mut vec![total]);
        }
        let set = values.settle(total);
        assert_eq!(values.sets.size(set), 1_000_000);
    }
}
