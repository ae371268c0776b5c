//! A path of any length, kept short by folding its loops as it grows.

use std::ops::RangeInclusive;

use contrail_machine::{Address, InstructionCount};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::shadow::Location;

/// One instruction that carried the value. It went to where the next move finds it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Move {
    pub(crate) instruction: InstructionCount,
    pub(crate) pc: Address,
    pub(crate) caller: Option<Address>,
    /// For an input, where the value arrived.
    pub(crate) from: Location,
    /// The whole register, or all that was loaded along with the byte. For a call, just the byte.
    pub(crate) value: u32,
    pub(crate) role: Role,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Role {
    Input,
    Data,
    Address,
    Output,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Path {
    folds: Vec<Fold>,
    /// Where it leaves the value, unless that has gone out.
    pub(crate) end: Option<Location>,
}

/// Consecutive moves that are told as one step.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Fold {
    pub(crate) first: Move,
    pub(crate) last: InstructionCount,
    /// How many of the moves each site made. It is empty for a single move.
    pub(crate) body: FxHashMap<Site, u64>,
}

/// An instruction with its caller, so that three uses of `memcpy` are not taken for a loop.
type Site = (Address, Option<Address>);

/// A loop is a site that makes at least `rounds` moves, with at most `gap` steps from one to the
/// next.
#[derive(Clone, Copy)]
struct Rule {
    rounds: u64,
    gap: usize,
}

const MOST_STEPS: usize = 200;
const STEPS_BETWEEN_FOLDINGS: usize = 8192;
const RULES: [Rule; 2] = [Rule { rounds: 4, gap: 16 }, Rule { rounds: 8, gap: 256 }];
/// These may hide part of the story, and are tried in turn only while there are too many steps.
const HARSH_RULES: [Rule; 3] = [
    Rule { rounds: 2, gap: 16 },
    Rule { rounds: 3, gap: usize::MAX },
    Rule { rounds: 2, gap: usize::MAX },
];

impl Path {
    pub(crate) fn extend(&mut self, moves: impl IntoIterator<Item = Move>) {
        for first in moves {
            self.push(Fold { first, last: first.instruction, body: FxHashMap::default() });
        }
    }

    pub(crate) fn append(&mut self, later: Path) {
        self.end = later.end;
        later.folds.into_iter().for_each(|fold| self.push(fold));
    }

    pub(crate) fn into_folds(mut self) -> Vec<Fold> {
        self.shorten();
        self.folds
    }

    fn push(&mut self, fold: Fold) {
        self.folds.push(fold);
        if self.folds.len() >= STEPS_BETWEEN_FOLDINGS {
            self.shorten();
        }
    }

    pub(crate) fn shorten(&mut self) {
        RULES.into_iter().for_each(|rule| self.merge(self.loops(rule)));
        for rule in HARSH_RULES {
            if self.folds.len() > MOST_STEPS {
                self.merge(self.loops(rule));
            }
        }
        if self.folds.len() > MOST_STEPS {
            self.merge(vec![MOST_STEPS / 2 - 1..=self.folds.len() - MOST_STEPS / 2 - 1]);
        }
    }

    /// The indexes that each loop spans. Loops may overlap.
    fn loops(&self, rule: Rule) -> Vec<RangeInclusive<usize>> {
        let mut open: FxHashMap<Site, (RangeInclusive<usize>, u64)> = FxHashMap::default();
        let mut closed = Vec::new();
        for (index, fold) in self.folds.iter().enumerate() {
            for (site, count) in fold.sites() {
                let (indexes, rounds) = open.entry(site).or_insert((index..=index, 0));
                if index - indexes.end() > rule.gap {
                    closed
                        .push((std::mem::replace(indexes, index..=index), std::mem::take(rounds)));
                }
                (*indexes, *rounds) = (*indexes.start()..=index, *rounds + count);
            }
        }
        let all = closed.into_iter().chain(open.into_values());
        all.filter(|(_, rounds)| *rounds >= rule.rounds).map(|(indexes, _)| indexes).collect()
    }

    fn merge(&mut self, mut loops: Vec<RangeInclusive<usize>>) {
        loops.sort_unstable_by_key(|indexes| *indexes.start());
        let (mut loops, mut reach) = (loops.into_iter().peekable(), 0);
        for (index, fold) in std::mem::take(&mut self.folds).into_iter().enumerate() {
            match self.folds.last_mut() {
                Some(last) if index <= reach => last.absorb(&fold),
                _ => self.folds.push(fold),
            }
            while let Some(indexes) = loops.next_if(|indexes| *indexes.start() == index) {
                reach = reach.max(*indexes.end());
            }
        }
    }
}

impl Fold {
    /// The calls at the ends of a path have none, and so are never part of a loop.
    fn sites(&self) -> impl Iterator<Item = (Site, u64)> {
        let Move { pc, caller, role, .. } = self.first;
        let is_single = self.body.is_empty() && matches!(role, Role::Data | Role::Address);
        let body = self.body.iter().map(|(&site, &count)| (site, count));
        body.chain(is_single.then_some(((pc, caller), 1)))
    }

    fn absorb(&mut self, next: &Fold) {
        if self.body.is_empty() {
            self.body = self.sites().collect();
        }
        for (site, count) in next.sites() {
            *self.body.entry(site).or_default() += count;
        }
        self.last = next.last;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The first `pc` of each step, and how many moves it has.
    fn folded(pcs: impl IntoIterator<Item = u32>) -> Vec<(u32, u64)> {
        let mut path = Path::default();
        path.extend(pcs.into_iter().zip(0..).map(|(pc, instruction)| Move {
            instruction: InstructionCount(instruction),
            pc: Address(pc),
            caller: None,
            from: Location(4),
            value: 0,
            role: Role::Data,
        }));
        let tell = |fold: &Fold| (fold.first.pc.0, fold.sites().map(|site| site.1).sum());
        path.into_folds().iter().map(tell).collect()
    }

    #[test]
    fn a_long_loop_is_one_step_and_a_short_one_is_spelt_out() {
        let nested = [[2, 3].repeat(50), (4..40).collect()].concat().repeat(1000);
        assert_eq!(folded([vec![1], nested, vec![99]].concat()), [(1, 1), (2, 136_000), (99, 1)]);
        assert_eq!(folded([1, 2, 1, 2]), [(1, 1), (2, 1), (1, 1), (2, 1)]);
    }

    #[test]
    fn a_path_without_loops_keeps_its_ends() {
        let steps = folded(0..20_000);
        assert_eq!((steps.len(), steps[98], steps[199]), (MOST_STEPS, (98, 1), (19_999, 1)));
        assert_eq!(steps.iter().map(|step| step.1).sum::<u64>(), 20_000);
    }
}
