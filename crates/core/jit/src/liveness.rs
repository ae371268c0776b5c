//! Which registers' taint matters at each instruction of a listing.
//!
//! Most arithmetic only feeds branches and addresses, and its taint goes nowhere. A register is
//! *live* if some path from here takes its taint to memory, to an indirect jump or to a call. Since that holds
//! for every path that a guest could take, a dead register may be given any term, in this epoch
//! and across a cut, and no answer changes. Nothing is assumed about calling conventions.
//!
//! Calls count so that every register is exact at moments that a recording lists. A question about
//! the state or about branches starts from one of those, in code for which every register is live.
//!
//! In the same way, many live registers only ever feed arithmetic or addresses, which take all
//! four lanes together. Such a register is given that union in every lane, which logs nothing.

use std::ops::Range;

use contrail_machine::Op;
use contrail_query::Policy;

use crate::{flow::Flow, listing::Listing};

#[derive(Debug)]
pub(crate) struct Liveness {
    pub(crate) policy: Policy,
    /// Before each instruction. It is empty if every register is live everywhere.
    sets: Vec<Live>,
}

/// A bit for each register.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Live {
    pub(crate) all: u32,
    /// Those of the live ones whose lanes must be kept apart.
    pub(crate) by_lane: u32,
}

/// Real programs settle in a dozen passes. One built not to is given the state that is always true.
pub(crate) const MOST_PASSES: usize = 100;

impl Live {
    pub(crate) const ANY: Live = Live { all: !1, by_lane: !1 };

    /// The cheapest flow that will do for an instruction after which these are live.
    fn needed(self, exact: Flow, written: u32) -> Flow {
        if self.by_lane & written != 0 { exact } else { exact.blurred() }
    }
}

impl Liveness {
    pub(crate) fn new(listing: &Listing, policy: Policy, every_register: bool) -> Liveness {
        if every_register {
            return Liveness { policy, sets: Vec::new() };
        }
        let mut liveness = Liveness { policy, sets: vec![Live::default(); listing.len()] };
        let mut blocks = Vec::from_iter(listing.blocks().map(|block| (block, None)));
        if (0..MOST_PASSES).all(|_| liveness.spread(listing, &mut blocks)) {
            liveness.sets = Vec::new();
        }
        liveness
    }

    pub(crate) fn before(&self, index: usize) -> Live {
        self.sets.get(index).copied().unwrap_or(Live::ANY)
    }

    pub(crate) fn after(&self, listing: &Listing, index: usize) -> Live {
        let is_call = listing.instructions[index].op == Op::Ecall;
        let Some(successors) = listing.successors(index).filter(|_| !is_call) else {
            return Live::ANY;
        };
        successors.fold(Live::default(), |live, address| {
            let next = listing.index_of(address).map_or(Live::ANY, |next| self.before(next));
            Live { all: live.all | next.all, by_lane: live.by_lane | next.by_lane }
        })
    }

    /// What native code must do for an instruction.
    pub(crate) fn flow(&self, listing: &Listing, index: usize) -> Flow {
        let instruction = &listing.instructions[index];
        let exact = Flow::of(instruction, self.policy);
        match self.sets.is_empty() {
            true => exact,
            false => self.after(listing, index).needed(exact, 1 << instruction.rd.index()),
        }
    }

    /// One backward pass. Returns whether it changed anything. Each block comes with what was live after it the last time.
    fn spread(&mut self, listing: &Listing, blocks: &mut [(Range<usize>, Option<Live>)]) -> bool {
        let mut changed = false;
        for (block, seen) in blocks.iter_mut().rev() {
            let mut live = self.after(listing, block.end - 1);
            let earlier = seen.replace(live);
            if earlier == Some(live) {
                continue;
            }
            for index in block.clone().rev() {
                let instruction = &listing.instructions[index];
                let written = 1 << instruction.rd.index();
                let is_needed = instruction.op.store_width() > 0 || live.all & written != 0;
                let flow =
                    is_needed.then(|| live.needed(Flow::of(instruction, self.policy), written));
                live = Live {
                    all: live.all & !written | flow.map_or(0, |flow| flow.reads()),
                    by_lane: live.by_lane & !written | flow.map_or(0, |flow| flow.reads_by_lane()),
                };
                let is_new = std::mem::replace(&mut self.sets[index], live) != live;
                changed |= is_new;
                if !is_new && earlier.is_some() {
                    break;
                }
            }
        }
        changed
    }
}
