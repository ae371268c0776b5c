//! A path of any length, kept short by folding its loops as it grows.

use std::{cmp::Reverse, ops::RangeInclusive};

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
    /// Part of the address of a look-up.
    LookUp,
    /// Part of the address of any other load or store. Only `index` follows that.
    Address,
    Output,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Path {
    folds: Vec<Fold>,
    /// The first moves with [`Role::Address`], each at another instruction. No folding hides them.
    pub(crate) cuts: Vec<Move>,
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
    /// The moves of the sites that `body` had no room for.
    unlisted: u64,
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
const MOST_CUTS: usize = 8;
const STEPS_BETWEEN_FOLDINGS: usize = 8192;
/// A path lies in the node's own process, and a guest can have millions of sites in each leg.
const MOST_SITES: usize = 100_000;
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
            self.note_cut(first);
            let (last, body) = (first.instruction, FxHashMap::default());
            self.push(Fold { first, last, body, unlisted: 0 });
        }
    }

    pub(crate) fn append(&mut self, later: Path) {
        self.end = later.end;
        later.cuts.into_iter().for_each(|cut| self.note_cut(cut));
        later.folds.into_iter().for_each(|fold| self.push(fold));
        if self.sites_held() > 2 * MOST_SITES {
            self.shorten();
        }
    }

    /// A site's entry lies in a table that may be more than half empty.
    pub(crate) fn memory_bytes(&self) -> usize {
        self.folds.capacity() * size_of::<Fold>() + self.sites_held() * 3 * size_of::<(Site, u64)>()
    }

    pub(crate) fn into_folds(mut self) -> Vec<Fold> {
        self.shorten();
        self.folds
    }

    fn note_cut(&mut self, step: Move) {
        if step.role == Role::Address
            && self.cuts.len() < MOST_CUTS
            && self.cuts.iter().all(|cut| cut.pc != step.pc)
        {
            self.cuts.push(step);
        }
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
        if self.sites_held() > MOST_SITES {
            self.folds.iter_mut().for_each(|fold| fold.keep_busiest(MOST_SITES / MOST_STEPS));
        }
    }

    fn sites_held(&self) -> usize {
        self.folds.iter().map(|fold| fold.body.len()).sum()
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
    pub(crate) fn moves(&self) -> u64 {
        self.sites().map(|(_, count)| count).sum::<u64>() + self.unlisted
    }

    /// The calls at the ends of a path have none, and so are never part of a loop.
    fn sites(&self) -> impl Iterator<Item = (Site, u64)> {
        let Move { pc, caller, role, .. } = self.first;
        let is_single = self.body.is_empty() && !matches!(role, Role::Input | Role::Output);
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
        (self.last, self.unlisted) = (next.last, self.unlisted + next.unlisted);
    }

    fn keep_busiest(&mut self, most: usize) {
        if self.body.len() > most {
            let mut sites = Vec::from_iter(std::mem::take(&mut self.body));
            sites.sort_unstable_by_key(|&(site, count)| (Reverse(count), site));
            self.unlisted += sites.drain(most..).map(|(_, count)| count).sum::<u64>();
            self.body.extend(sites);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn path_through(pcs: impl IntoIterator<Item = u32>) -> Path {
        let mut path = Path::default();
        path.extend(pcs.into_iter().zip(0..).map(|(pc, instruction)| Move {
            instruction: InstructionCount(instruction),
            pc: Address(pc),
            caller: None,
            from: Location(4),
            value: 0,
            role: Role::Data,
        }));
        path
    }

    /// The first `pc` of each step, and how many moves it has.
    fn folded(pcs: impl IntoIterator<Item = u32>) -> Vec<(u32, u64)> {
        let tell = |fold: &Fold| (fold.first.pc.0, fold.moves());
        path_through(pcs).into_folds().iter().map(tell).collect()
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

    /// A guest can have as many sites as it has instructions times calls.
    #[test]
    fn a_path_holds_only_so_many_sites_and_counts_every_move() {
        const SITES_IN_A_LEG: u32 = 50_000;
        let mut path = Path::default();
        for first in (0..20).map(|leg| leg * SITES_IN_A_LEG) {
            let mut leg = path_through(first..first + SITES_IN_A_LEG);
            leg.shorten();
            path.append(leg);
            let held: usize = path.folds.iter().map(|fold| fold.body.len()).sum();
            assert!(held <= 1 << 18, "it holds {held} sites");
        }
        let moves: u64 = path.into_folds().iter().map(Fold::moves).sum();
        assert_eq!(moves, 20 * u64::from(SITES_IN_A_LEG));
    }
}
