//! One pass's work at one summary.

use std::{fmt, ops::Range as Offsets};

use contrail_epoch::{BLOCK, Events, Ports, Reach, Stretch, Summary};
use contrail_machine::{Event, Span};
use contrail_query::{Grain, Query, Range, Selector};
use serde::{Deserialize, Serialize};

use crate::{
    Findings, Frontier, Interrupted,
    findings::Found,
    id_set::{IdSet, Uniter},
    overlap::{overlaps, reaching_past},
    sweep::{Route, Sweep},
};

/// Identities travel from the narrower end of a query, and a pass from that end visits only what
/// that end reaches. So a narrow query needs one pass. A wide one prunes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Pass {
    /// Backward, with the locations that some sink uses but not which sink.
    Prune,
    /// Backward, with the identities of sinks.
    Backward,
    /// Forward, with the identities of sources.
    Forward,
}

#[derive(Clone, Copy)]
pub struct Hop<'a> {
    pub summary: &'a Summary,
    pub query: &'a Query,
    pub pass: Pass,
    /// Covers every event at which the pass starts: sources going forward, or else sinks.
    pub seeds: Span,
    /// What the pruning pass left of this summary, if there was one before this pass.
    pub pruning: Option<&'a Pruning>,
    pub should_stop: &'a dyn Fn() -> bool,
}

/// The part of a neighbour's frontier that matters to one summary.
#[derive(Debug, Default)]
pub struct Arrivals {
    frontier: Frontier,
    /// In the pruning pass, the entries that are used here and not later.
    last_uses: Vec<Stretch>,
}

/// The parts of one summary that some sink uses.
#[derive(Debug)]
pub struct Pruning {
    vertices: Vec<u64>,
    exits: Vec<Stretch>,
    last_uses: Vec<Stretch>,
}

/// A summary's inputs or outputs, and the query's selector for them.
#[derive(Clone, Copy)]
struct Side<'a> {
    ports: &'a Ports,
    events: &'a Events,
    selector: &'a Selector,
}

impl Pass {
    pub fn is_forward(self) -> bool {
        self == Pass::Forward
    }
}

impl<'a> Hop<'a> {
    /// What the summary's own seeds add to the frontier that leaves it.
    pub fn launch(&self) -> Result<Frontier, Interrupted> {
        let (far_side, toward) = self.far_side();
        let mut sweep = self.sweep(toward);
        self.seed(&mut sweep);
        sweep.run_to(far_side, self.should_stop)
    }

    /// The frontier that leaves the summary, given the one that comes to it and its own launch.
    pub fn carry(
        &self,
        incoming: &Frontier,
        launched: Frontier,
    ) -> Result<(Frontier, Arrivals), Interrupted> {
        let frontier = incoming.within(self.near_side().by_place());
        let (far_side, toward) = self.far_side();
        let mut sweep = self.sweep(toward);
        sweep.add_frontier(&frontier, self.near_side());
        let mut made =
            sweep.run_to(far_side, self.should_stop)?.united(launched, &mut sweep.uniter);

        let mut untouched = incoming.without(&self.summary.written);
        if let Some(pruning) = self.pruning {
            made = made.within(&pruning.exits);
            untouched = untouched.without(&pruning.last_uses);
        }
        let last_uses = match self.pass {
            Pass::Prune => made.without(&incoming.runs).locations(),
            Pass::Backward | Pass::Forward => Vec::new(),
        };
        Ok((untouched.united(made, &mut sweep.uniter), Arrivals { frontier, last_uses }))
    }

    /// The pruning pass's last step, where the others harvest.
    pub fn prune(&self, arrivals: &Arrivals) -> Result<Pruning, Interrupted> {
        assert_eq!(self.pass, Pass::Prune);
        let mut sweep = self.sweep(Reach::FROM_ANYWHERE);
        self.seed(&mut sweep);
        sweep.add_frontier(&arrivals.frontier, self.near_side());
        let mut vertices = vec![0; self.summary.vertex_count().div_ceil(BLOCK as usize)];
        sweep.run(self.should_stop, |number, block| vertices[number as usize] = block.reached)?;
        let (exits, last_uses) = (arrivals.frontier.locations(), arrivals.last_uses.clone());
        Ok(Pruning { vertices, exits, last_uses })
    }

    /// The part of the answer that has its sinks here, going forward, or else its sources.
    pub fn harvest(&self, arrivals: &Arrivals) -> Result<Findings, Interrupted> {
        assert_ne!(self.pass, Pass::Prune);
        let (side, toward) = match self.pass.is_forward() {
            true => (self.sinks(), Reach::TO_OUTPUT),
            false => (self.sources(), Reach::FROM_INPUT),
        };
        let mut sweep = self.sweep(toward);
        self.seed(&mut sweep);
        sweep.add_frontier(&arrivals.frontier, self.near_side());
        let reached = sweep.run_to(side.ports, self.should_stop)?;
        let found = self.selected(side, &reached, &mut sweep.uniter);
        match self.pass.is_forward() {
            true => Ok(Findings::by_sink(found)),
            false => Findings::by_source(&found, self.should_stop),
        }
    }

    fn seed(&self, sweep: &mut Sweep<'_>) {
        let side = if self.pass.is_forward() { self.sources() } else { self.sinks() };
        let (mut selected, mut stretches) = (Vec::new(), Vec::new());
        let mut ports = side.ports.by_place();
        let [first, end] =
            [self.seeds.start, self.seeds.end].map(|at| side.events.count_before(at));
        for (event, offsets) in (first..end).map(|index| side.events.get(index)) {
            side.selector.select(&event, &mut selected);
            if selected.is_empty() {
                continue;
            }
            stretches.clear();
            stretches.extend(selected.iter().map(|part| Stretch {
                start: offsets.start + part.start,
                end: offsets.start + part.end,
            }));
            ports = reaching_past(ports, offsets.start);
            overlaps(&stretches, ports, |places, _, port| {
                let width = if port.has_one_vertex() { places.len() } else { 1 };
                for place in places.step_by(width) {
                    let ids = match self.pass {
                        Pass::Prune => Range::only(0),
                        _ => self.ids(side, &event, place..place + width as u32),
                    };
                    sweep.add(port.vertex_at(place), &IdSet::from_range(ids));
                }
            });
        }
    }

    /// Keeps the reached bytes that the query selects, and names them by its grain.
    fn selected(&self, side: Side<'_>, reached: &Frontier, uniter: &mut Uniter) -> Vec<Found> {
        let (mut found, mut selected) = (Vec::<Found>::new(), Vec::new());
        let mut current: Option<(Event, Offsets<u32>)> = None;
        for run in &reached.runs {
            let mut start = run.places.start;
            while start < run.places.end {
                current.take_if(|(_, offsets)| offsets.end <= start);
                let (event, offsets) = current.get_or_insert_with(|| {
                    let (event, offsets) = side.events.get(side.events.index_at(start));
                    side.selector.select(&event, &mut selected);
                    (event, offsets)
                });
                for part in &selected {
                    let places = start.max(offsets.start + part.start)
                        ..run.places.end.min(offsets.start + part.end);
                    if places.is_empty() {
                        continue;
                    }
                    let ids = self.ids(side, event, places);
                    match found.last_mut() {
                        Some(last) if last.ids == ids => uniter.absorb(&mut last.tied, &run.label),
                        _ => found.push(Found { ids, tied: run.label.clone() }),
                    }
                }
                start = offsets.end;
            }
        }
        found
    }

    fn ids(&self, side: Side<'_>, event: &Event, offsets: Offsets<u32>) -> Range {
        match self.query.grain {
            Grain::Event => Range::only(event.number.0),
            Grain::Byte => Range {
                first: side.events.position(offsets.start).0,
                last: side.events.position(offsets.end - 1).0,
            },
        }
    }

    fn sweep(&self, toward: Reach) -> Sweep<'a> {
        let Hop { summary, pass, pruning, .. } = *self;
        Sweep::new(Route {
            edges: if pass.is_forward() { &summary.children } else { &summary.parents },
            ascending: pass.is_forward(),
            reach: &summary.reach,
            toward,
            allowed: pruning.map(|pruning| &pruning.vertices[..]),
        })
    }

    fn near_side(&self) -> &'a Ports {
        if self.pass.is_forward() { &self.summary.entries } else { &self.summary.exits }
    }

    fn far_side(&self) -> (&'a Ports, Reach) {
        match self.pass.is_forward() {
            true => (&self.summary.exits, Reach::TO_EXIT),
            false => (&self.summary.entries, Reach::FROM_ENTRY),
        }
    }

    fn sources(&self) -> Side<'a> {
        let Summary { inputs: ports, input_events: events, .. } = self.summary;
        Side { ports, events, selector: &self.query.sources }
    }

    fn sinks(&self) -> Side<'a> {
        let Summary { outputs: ports, output_events: events, .. } = self.summary;
        Side { ports, events, selector: &self.query.sinks }
    }
}

impl Arrivals {
    pub fn is_empty(&self) -> bool {
        self.frontier.is_empty()
    }
}

impl fmt::Debug for Hop<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Hop({:?} through {})", self.pass, self.summary.span)
    }
}
