//! Which registers' tags matter at each instruction, and what is known of them.
//!
//! Most arithmetic only feeds branches and addresses, and its taint goes nowhere. A register is
//! *live* if some path from here takes its tags to memory or to an indirect jump. Since that holds
//! for every path that a guest could take, a dead register may be given any tags, in this epoch
//! and across a cut, and no answer changes. Nothing is assumed about calling conventions.
//!
//! In the same way, many live registers only ever feed arithmetic or addresses, which take all
//! four lanes together. Such a register is given that union in every lane, which costs one tag.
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
    flows: Vec<Flow>,
    /// Before each instruction.
    states: Vec<State>,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct State {
    /// A bit for each register.
    pub(crate) live: u32,
    /// Those of the live ones whose lanes must be kept apart.
    by_lane: u32,
    pub(crate) shapes: Shapes,
}

/// Real programs settle in a dozen passes. One built not to is given the state that is always true.
const MOST_PASSES: usize = 100;

impl Analysis {
    /// Unless `shaped`, every block begins with no shape assumed.
    pub(crate) fn new(listing: &Listing, policy: Policy, shaped: bool) -> Analysis {
        let nothing = State { live: 0, by_lane: 0, shapes: [Shape::Clean; 32] };
        let exact: Vec<Flow> =
            listing.instructions.iter().map(|one| Flow::of(one, policy)).collect();
        let mut analysis = Analysis { flows: exact.clone(), states: vec![nothing; listing.len()] };
        if (0..MOST_PASSES).all(|_| analysis.spread_liveness(listing, &exact)) {
            analysis.states.fill(State { shapes: nothing.shapes, ..State::ANY });
            analysis.flows = exact;
        }
        let assume_nothing = |analysis: &mut Analysis, is_chosen: &dyn Fn(usize) -> bool| {
            for block in listing.blocks().filter(|block| is_chosen(block.start)) {
                analysis.states[block.start].shapes = State::ANY.shapes;
            }
        };
        assume_nothing(&mut analysis, &|start| !shaped || listing.is_open(start));
        if (0..MOST_PASSES).all(|_| analysis.spread_shapes(listing)) {
            assume_nothing(&mut analysis, &|_| true);
            analysis.spread_shapes(listing);
        }
        analysis
    }

    pub(crate) fn before(&self, index: usize) -> &State {
        &self.states[index]
    }

    pub(crate) fn flow(&self, index: usize) -> Flow {
        self.flows[index]
    }

    /// The registers that are live once an instruction has run, and those that are so by lane.
    pub(crate) fn live_after(&self, listing: &Listing, index: usize) -> [u32; 2] {
        let Some(successors) = listing.successors(index) else {
            return [State::ANY.live, State::ANY.by_lane];
        };
        successors.fold([0; 2], |[live, by_lane], address| {
            let next = listing.index_of(address).map_or(&State::ANY, |next| &self.states[next]);
            [live | next.live, by_lane | next.by_lane]
        })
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
    fn spread_liveness(&mut self, listing: &Listing, exact: &[Flow]) -> bool {
        let mut changed = false;
        for (index, &exact) in exact.iter().enumerate().rev() {
            let [mut live, mut by_lane] = self.live_after(listing, index);
            let written = 1 << listing.instructions[index].rd.index();
            let flow = if by_lane & written != 0 { exact } else { exact.blurred() };
            let is_needed = matches!(flow, Flow::Store { .. }) || live & written != 0;
            (live, by_lane) = (live & !written, by_lane & !written);
            if is_needed {
                (live, by_lane) = (live | flow.reads(), by_lane | flow.reads_by_lane());
            }
            let state = &mut self.states[index];
            changed |= (state.live, state.by_lane) != (live, by_lane);
            (state.live, state.by_lane, self.flows[index]) = (live, by_lane, flow);
        }
        changed
    }

    /// One forward pass. Returns whether it widened the start of any block.
    fn spread_shapes(&mut self, listing: &Listing) -> bool {
        let mut changed = false;
        for block in listing.blocks() {
            let (last, mut shapes) = (block.end - 1, self.states[block.start].shapes);
            for index in block {
                self.states[index].shapes = shapes;
                shapes = shapes_after(
                    &shapes,
                    listing.instructions[index].rd.index(),
                    &self.flows[index],
                );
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
        State { live: !1, by_lane: !1, shapes }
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
