//! Which registers' tags matter at each instruction, and what is known of them.
//!
//! Most arithmetic only feeds branches and addresses, and its taint goes nowhere. A register is
//! *live* if some path from here takes its tags to memory or to an indirect jump. Since that holds
//! for every path that a guest could take, a dead register may be given any tags, in this epoch
//! and across a cut, and no answer changes. Nothing is assumed about calling conventions.
//!
//! Shapes hold only for the paths that native code takes, so they are checked on the way in.

use contrail_epoch::{Lanes, Tag};
use contrail_machine::Op;
use contrail_query::Policy;

use crate::{
    flow::{Flow, Shape, Shapes},
    listing::Listing,
};

#[derive(Debug)]
pub(crate) struct Analysis {
    pub(crate) policy: Policy,
    /// Before each instruction.
    states: Vec<State>,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct State {
    /// A bit for each register.
    pub(crate) live: u32,
    pub(crate) shapes: Shapes,
}

/// Real programs settle in a dozen passes. One built not to is given the state that is always true.
const MOST_PASSES: usize = 100;

impl Analysis {
    /// Unless `shaped`, every block begins with no shape assumed.
    pub(crate) fn new(listing: &Listing, policy: Policy, shaped: bool) -> Analysis {
        let nothing = State { live: 0, shapes: [Shape::Clean; 32] };
        let mut analysis = Analysis { policy, states: vec![nothing; listing.len()] };
        let flows: Vec<Flow> =
            listing.instructions.iter().map(|one| Flow::of(one, policy)).collect();

        if (0..MOST_PASSES).all(|_| analysis.spread_liveness(listing, &flows)) {
            analysis.states.iter_mut().for_each(|state| state.live = State::ANY.live);
        }
        let assume_nothing = |analysis: &mut Analysis, is_chosen: &dyn Fn(usize) -> bool| {
            for block in listing.blocks().filter(|block| is_chosen(block.start)) {
                analysis.states[block.start].shapes = State::ANY.shapes;
            }
        };
        assume_nothing(&mut analysis, &|start| !shaped || listing.is_open(start));
        if (0..MOST_PASSES).all(|_| analysis.spread_shapes(listing, &flows)) {
            assume_nothing(&mut analysis, &|_| true);
            analysis.spread_shapes(listing, &flows);
        }
        analysis
    }

    pub(crate) fn before(&self, index: usize) -> &State {
        &self.states[index]
    }

    /// The registers that are live once an instruction has run.
    pub(crate) fn live_after(&self, listing: &Listing, index: usize) -> u32 {
        let live_at = |address| {
            listing.index_of(address).map_or(State::ANY.live, |next| self.states[next].live)
        };
        let successors = listing.successors(index);
        successors
            .map_or(State::ANY.live, |all| all.fold(0, |live, address| live | live_at(address)))
    }

    /// Whether registers with these tags may enter the block that starts at `index`.
    pub(crate) fn admits(&self, index: usize, registers: &[Lanes; 32]) -> bool {
        let state = &self.states[index];
        state.live_registers().all(|register| {
            let shape = state.shapes[register];
            shape == Shape::General
                || Shape::of(registers[register], Tag::CLEAN).join(shape) == shape
        })
    }

    /// One backward pass. Returns whether it changed anything.
    fn spread_liveness(&mut self, listing: &Listing, flows: &[Flow]) -> bool {
        let mut changed = false;
        for (index, flow) in flows.iter().enumerate().rev() {
            let (after, instruction) =
                (self.live_after(listing, index), listing.instructions[index]);
            let written = 1 << instruction.rd.index();
            let is_needed = matches!(flow, Flow::Store { .. }) || after & written != 0;
            let live = after & !written | if is_needed { flow.reads() } else { 0 };
            changed |= std::mem::replace(&mut self.states[index].live, live) != live;
        }
        changed
    }

    /// One forward pass. Returns whether it widened the start of any block.
    fn spread_shapes(&mut self, listing: &Listing, flows: &[Flow]) -> bool {
        let mut changed = false;
        for block in listing.blocks() {
            let (last, mut shapes) = (block.end - 1, self.states[block.start].shapes);
            for index in block {
                self.states[index].shapes = shapes;
                shapes =
                    shapes_after(&shapes, listing.instructions[index].rd.index(), &flows[index]);
            }
            let successors = listing.successors(last).into_iter().flatten();
            for next in successors.filter_map(|address| listing.index_of(address)) {
                if listing.instructions[next].op == Op::Illegal {
                    continue;
                }
                for (known, shape) in self.states[next].shapes.iter_mut().zip(shapes) {
                    changed |= std::mem::replace(known, known.join(shape)) != *known;
                }
            }
        }
        changed
    }
}

impl State {
    /// What holds at an indirect jump, and wherever else control goes out of sight.
    pub(crate) const ANY: State = {
        let mut shapes = [Shape::General; 32];
        shapes[0] = Shape::Clean;
        State { live: !1, shapes }
    };

    pub(crate) fn live_registers(&self) -> impl Iterator<Item = usize> + use<> {
        let live = self.live;
        (1..32).filter(move |register| live >> register & 1 == 1)
    }

    /// From what native code kept to all four tags of every register.
    pub(crate) fn spell_out(&self, registers: &mut [Lanes; 32]) {
        for (register, tags) in registers.iter_mut().enumerate() {
            let shape =
                if self.live >> register & 1 == 1 { self.shapes[register] } else { Shape::Clean };
            *tags = match shape {
                Shape::Clean => [Tag::CLEAN; 4],
                Shape::Uniform => [tags[0]; 4],
                Shape::Low => [tags[0], Tag::CLEAN, Tag::CLEAN, Tag::CLEAN],
                Shape::General => continue,
            };
        }
    }
}

pub(crate) fn shapes_after(shapes: &Shapes, rd: usize, flow: &Flow) -> Shapes {
    let mut after = *shapes;
    if let Some(shape) = flow.result(shapes).filter(|_| rd != 0) {
        after[rd] = shape;
    }
    after
}
