//! What is known of the live registers' terms, at each instruction that is compiled.
//!
//! Shapes hold only for the paths that native code takes, so they are checked on the way in.

use std::{hint::select_unpredictable, ops::Range, sync::Arc};

use contrail_summary::{Moves, RawTracker, Term};

use crate::{
    flow::{Flow, Shape, Shapes},
    listing::Listing,
    liveness::{Live, Liveness, MOST_PASSES},
    run::Kept,
};

#[derive(Debug)]
pub(crate) struct Analysis {
    pub(crate) liveness: Arc<Liveness>,
    /// For each instruction, its place among the states, or 0 if native code never stands before it.
    places: Vec<u32>,
    states: Vec<State>,
    /// That of the instruction after each state.
    flows: Vec<Flow>,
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

impl Analysis {
    /// For the code of these `blocks`. Unless it is `shaped`, every one of them begins with no shape assumed.
    pub(crate) fn new(
        listing: &Listing,
        blocks: &[Range<usize>],
        liveness: Arc<Liveness>,
        shaped: bool,
    ) -> Analysis {
        let (places, states, flows) =
            (vec![0; listing.len()], vec![State::ANY], vec![Flow::Nothing]);
        let mut analysis = Analysis { liveness, places, states, flows };
        let mut starts = Vec::new();
        for block in blocks {
            block.clone().for_each(|index| analysis.add_state(listing, index));
            starts.push(block.start);
            starts.extend(blocks_after(listing, block));
        }
        starts.iter().for_each(|&start| analysis.add_state(listing, start));

        let assume_nothing = |analysis: &mut Analysis, is_chosen: &dyn Fn(usize) -> bool| {
            for &start in starts.iter().filter(|&&start| is_chosen(start)) {
                analysis.states[analysis.places[start] as usize].shapes = State::ANY.shapes;
            }
        };
        assume_nothing(&mut analysis, &|start| !shaped || listing.is_open(start));
        let mut is_stale = vec![true; analysis.states.len()];
        if (0..MOST_PASSES).all(|_| analysis.spread_shapes(listing, blocks, &mut is_stale)) {
            assume_nothing(&mut analysis, &|_| true);
            is_stale.fill(true);
            analysis.spread_shapes(listing, blocks, &mut is_stale);
        }
        analysis.states.iter_mut().for_each(State::sort);
        analysis
    }

    pub(crate) fn before(&self, index: usize) -> &State {
        &self.states[self.places[index] as usize]
    }

    pub(crate) fn flow(&self, index: usize) -> Flow {
        self.flows[self.places[index] as usize]
    }

    fn add_state(&mut self, listing: &Listing, index: usize) {
        if self.places[index] == 0 {
            let Live { all: live, by_lane } = self.liveness.before(index);
            self.places[index] = self.states.len() as u32;
            self.states.push(State { live, by_lane, shapes: [Shape::CLEAN; 32], ..State::ANY });
            self.flows.push(self.liveness.flow(listing, index));
        }
    }

    /// One forward pass over the blocks that are stale. Returns whether it widened the start of any block.
    fn spread_shapes(
        &mut self,
        listing: &Listing,
        blocks: &[Range<usize>],
        is_stale: &mut [bool],
    ) -> bool {
        let mut changed = false;
        for block in blocks {
            let first = self.places[block.start] as usize;
            if !std::mem::take(&mut is_stale[first]) {
                continue;
            }
            let mut shapes = self.states[first].shapes;
            for (index, place) in block.clone().zip(first..) {
                self.states[place].shapes = shapes;
                let rd = listing.instructions[index].rd.index();
                shapes = shapes_after(&shapes, rd, &self.flows[place]);
            }
            for next in blocks_after(listing, block).map(|next| self.places[next] as usize) {
                let state = &mut self.states[next];
                for register in state.live_registers() {
                    let seen = state.as_seen(register, shapes[register]);
                    let joined = state.shapes[register].join(seen);
                    if std::mem::replace(&mut state.shapes[register], joined) != joined {
                        (changed, is_stale[next]) = (true, true);
                    }
                }
            }
        }
        changed
    }
}

/// The starts of those that are known to come after a block.
fn blocks_after(listing: &Listing, block: &Range<usize>) -> impl Iterator<Item = usize> {
    let successors = listing.successors(block.end - 1).into_iter().flatten();
    successors.filter_map(|at| listing.index_of(at)).filter(|&next| listing.starts_block(next))
}

impl State {
    /// What holds at an indirect jump, and wherever else control goes out of sight.
    pub(crate) const ANY: State = {
        let mut shapes = [Shape::Loose; 32];
        shapes[0] = Shape::CLEAN;
        State {
            live: Live::ANY.all,
            by_lane: Live::ANY.by_lane,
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
