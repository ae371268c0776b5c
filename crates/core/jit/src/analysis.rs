//! Which registers' taint matters at each instruction, and what is known of them.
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
//!
//! Shapes hold only for the paths that native code takes, so they are checked on the way in.

use std::hint::select_unpredictable;

use contrail_machine::Op;
use contrail_query::Policy;
use contrail_summary::{Moves, RawTracker, Term};

use crate::{
    flow::{Flow, Shape, Shapes},
    listing::Listing,
    run::Kept,
};

/// Which of a program's analyses is meant.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Variant {
    pub(crate) policy: Policy,
    /// If not, every block begins with no shape assumed.
    pub(crate) shaped: bool,
    /// Whether every register is live everywhere.
    pub(crate) every_register: bool,
}

#[derive(Debug)]
pub(crate) struct Analysis {
    pub(crate) policy: Policy,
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
    sorted: Sorted,
}

/// The live registers by their shapes, with a bit for each. A server leaves native code for a call
/// every few microseconds, so going in and out visits only those that need work.
#[derive(Clone, Copy, Debug, Default)]
struct Sorted {
    clean: u32,
    uniform: u32,
    partial: u32,
    loose: u32,
}

/// Real programs settle in a dozen passes. One built not to is given the state that is always true.
const MOST_PASSES: usize = 100;

impl Analysis {
    pub(crate) fn new(listing: &Listing, variant: Variant) -> Analysis {
        let Variant { policy, shaped, every_register } = variant;
        let nothing = State { live: 0, by_lane: 0, shapes: [Shape::CLEAN; 32], ..State::ANY };
        let exact: Vec<Flow> =
            listing.instructions.iter().map(|one| Flow::of(one, policy)).collect();
        let mut analysis =
            Analysis { policy, flows: exact.clone(), states: vec![nothing; listing.len()] };
        let mut seen = vec![None; listing.len()];
        if every_register
            || (0..MOST_PASSES).all(|_| analysis.spread_liveness(listing, &exact, &mut seen))
        {
            analysis.states.fill(State { shapes: nothing.shapes, ..State::ANY });
            analysis.flows = exact;
        }
        let assume_nothing = |analysis: &mut Analysis, is_chosen: &dyn Fn(usize) -> bool| {
            for block in listing.blocks().filter(|block| is_chosen(block.start)) {
                analysis.states[block.start].shapes = State::ANY.shapes;
            }
        };
        assume_nothing(&mut analysis, &|start| !shaped || listing.is_open(start));
        let mut is_stale = vec![true; listing.len()];
        if (0..MOST_PASSES).all(|_| analysis.spread_shapes(listing, &mut is_stale)) {
            assume_nothing(&mut analysis, &|_| true);
            is_stale.fill(true);
            analysis.spread_shapes(listing, &mut is_stale);
        }
        analysis.states.iter_mut().for_each(State::sort);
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
        let is_call = listing.instructions[index].op == Op::Ecall;
        let Some(successors) = listing.successors(index).filter(|_| !is_call) else {
            return [State::ANY.live, State::ANY.by_lane];
        };
        successors.fold([0; 2], |[live, by_lane], address| {
            let next = listing.index_of(address).map_or(&State::ANY, |next| &self.states[next]);
            [live | next.live, by_lane | next.by_lane]
        })
    }

    /// One backward pass. Returns whether it changed anything. For each instruction, `seen` has what
    /// was live after it the last time.
    fn spread_liveness(
        &mut self,
        listing: &Listing,
        exact: &[Flow],
        seen: &mut [Option<[u32; 2]>],
    ) -> bool {
        let mut changed = false;
        for (index, &exact) in exact.iter().enumerate().rev() {
            let [mut live, mut by_lane] = self.live_after(listing, index);
            if seen[index].replace([live, by_lane]) == Some([live, by_lane]) {
                continue;
            }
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

    /// One forward pass over the blocks that are stale. Returns whether it widened the start of any block.
    fn spread_shapes(&mut self, listing: &Listing, is_stale: &mut [bool]) -> bool {
        let mut changed = false;
        for block in listing.blocks() {
            if !std::mem::take(&mut is_stale[block.start]) {
                continue;
            }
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
                let state = &mut self.states[next];
                for (register, shape) in shapes.into_iter().enumerate() {
                    let joined = state.shapes[register].join(state.as_seen(register, shape));
                    if std::mem::replace(&mut state.shapes[register], joined) != joined {
                        (changed, is_stale[next]) = (true, true);
                    }
                }
            }
        }
        changed
    }
}

impl State {
    /// What holds at an indirect jump, and wherever else control goes out of sight.
    pub(crate) const ANY: State = {
        let mut shapes = [Shape::Loose; 32];
        shapes[0] = Shape::CLEAN;
        State {
            live: !1,
            by_lane: !1,
            shapes,
            sorted: Sorted { clean: 0, uniform: 0, partial: 0, loose: !1 },
        }
    };

    pub(crate) fn live_registers(&self) -> impl Iterator<Item = usize> + use<> {
        members(self.live & !1)
    }

    /// Which lanes are clean does not matter to a register that is only ever taken whole.
    pub(crate) fn as_seen(&self, register: usize, shape: Shape) -> Shape {
        match shape {
            _ if self.by_lane >> register & 1 == 1 => shape,
            Shape::CLEAN => shape,
            Shape::Spread(_) => Shape::UNIFORM,
            Shape::Half | Shape::General | Shape::Loose => Shape::General,
        }
    }

    /// What native code keeps for the tracker's registers, unless they do not fit the shapes.
    pub(crate) fn abbreviate(&self, tracker: &mut RawTracker<'_>) -> Option<[Kept; 32]> {
        let mut kept = tracker.registers().map(|term| Kept { term, moves: 0 });
        for register in members(self.sorted.clean | self.sorted.uniform | self.sorted.partial) {
            let term = &mut kept[register].term;
            *term = match self.shapes[register] {
                Shape::Spread(1..) if self.by_lane >> register & 1 == 0 => term.whole(),
                shape => tracker.unspread(*term, shape.lanes())?,
            };
        }
        Some(kept)
    }

    /// The inverse of [`State::abbreviate`].
    pub(crate) fn spell_out(&self, kept: &[Kept; 32], tracker: &mut RawTracker<'_>) {
        let held = self.live & !1 & !self.sorted.clean;
        *tracker.registers() = std::array::from_fn(|register| {
            select_unpredictable(held & 1 << register != 0, kept[register].term, Term::CLEAN)
        });
        let moved = (0..32).fold(0, |all, one| all | u32::from(kept[one].moves != 0) << one);
        for register in members(self.sorted.partial | (self.sorted.loose & moved)) {
            let moves = match self.shapes[register] {
                Shape::Loose => Moves(kept[register].moves as u16),
                shape => Moves::keeping(shape.lanes()),
            };
            tracker.registers()[register] = tracker.pick(kept[register].term, moves);
        }
    }

    fn sort(&mut self) {
        self.sorted = Sorted::default();
        for register in self.live_registers() {
            *match self.shapes[register] {
                Shape::General => continue,
                Shape::CLEAN => &mut self.sorted.clean,
                Shape::UNIFORM => &mut self.sorted.uniform,
                Shape::Spread(_) | Shape::Half => &mut self.sorted.partial,
                Shape::Loose => &mut self.sorted.loose,
            } |= 1 << register;
        }
    }
}

fn members(mut registers: u32) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let lowest = (registers != 0).then(|| registers.trailing_zeros() as usize)?;
        registers &= registers - 1;
        Some(lowest)
    })
}

pub(crate) fn shapes_after(shapes: &Shapes, rd: usize, flow: &Flow) -> Shapes {
    let mut after = *shapes;
    if let Some(shape) = flow.result(shapes).filter(|_| rd != 0) {
        after[rd] = shape;
    }
    after
}
