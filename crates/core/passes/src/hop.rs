//! One pass's work at one summary.

mod transfer;

use contrail_query::{Grain, Range};
use contrail_summary::{Port, Ports, Reach, Summary};
use serde::{Deserialize, Serialize};

use crate::{
    frontier::{Addition, Frontier},
    id_set::IdSet,
    labels::Labels,
    overlap::{overlaps, reaching_past},
    packing,
    pruning::{Pruning, pack_locations},
    set_table::{Label, SetTable},
    shard::{Run, Shard, remove},
    side::Side,
    stages::{Context, Error},
    sweep::{Route, Sharing, Sweep},
    varint,
    visited::{Vertices, Visited},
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

pub(crate) struct Hop<'a> {
    context: Context<'a>,
    summary: &'a Summary,
    pruning: Option<Pruning<'a>>,
}

/// What a frontier brings to a summary.
#[derive(Default)]
struct Arrived {
    /// Runs of vertices, each in one block, that lead to the far side.
    seeds: Vec<Run>,
    /// The locations that lead to the summary's own events. In the pruning pass, all the exits.
    kept: Vec<Run>,
}

impl Pass {
    pub fn is_forward(self) -> bool {
        self == Pass::Forward
    }
}

impl<'a> Hop<'a> {
    pub(crate) fn new(
        context: &Context<'a>,
        summary: &'a Summary,
        pruning: Option<&'a [u8]>,
    ) -> Result<Hop<'a>, Error> {
        Ok(Hop {
            context: *context,
            summary,
            pruning: pruning.map(Pruning::from_bytes).transpose()?,
        })
    }

    /// Two sections: a packed frontier, and in the pruning pass the vertices that were visited.
    pub(crate) fn launch(&self) -> Vec<u8> {
        if self.pruning.is_some_and(|pruning| pruning.exits.is_empty()) {
            return Vec::new();
        }
        let (no_sets, mut route) = (SetTable::default(), self.route_across());
        let visited = self.is_pruning().then(|| self.nothing_visited());
        if self.is_pruning() {
            route.toward = Reach::FROM_ANYWHERE;
        }
        let mut sweep = self.seeded_sweep(route, &no_sets);
        let runs = sweep.run(Sharing { visited: visited.as_ref(), ..Sharing::ALONE }, |_| {});
        let mut labels = sweep.into_labels();
        let runs = self.leaving(runs, &mut labels);
        let made = packing::pack(
            &[&runs],
            labels.count(),
            &|label| labels.set(label),
            self.context.helpers,
        );
        varint::join([&made, &visited.map(|visited| visited.to_bytes()).unwrap_or_default()])
    }

    /// Whether all that the summary has assumed is true of this pass.
    pub(crate) fn suits_hub(&self, frontier: &Frontier) -> bool {
        if self.summary.hub.is_empty() {
            return true;
        }
        let (side, mut has_seeds) =
            (if self.is_forward() { self.sources() } else { self.sinks() }, false);
        side.for_each_selected(self.context.seeds, |_, _| has_seeds = true);
        let is_only_pass = !self.is_pruning() && self.pruning.is_none();
        is_only_pass && !has_seeds && frontier.suits(&self.summary.hub, self.is_forward())
    }

    /// Returns the arrivals: a packed frontier, or in the pruning pass the last three sections of
    /// a [`Pruning`].
    pub(crate) fn cross(&self, frontier: &mut Frontier, launched: &[u8]) -> Result<Vec<u8>, Error> {
        let helpers = self.context.helpers;
        let [launched, _] = varint::split(launched).ok_or(Error::Malformed)?;
        let launched = Frontier::unpack(launched, helpers)?;

        let touched = self.summary.written.len() + self.near_side().by_place().len();
        let threads = helpers.parts_for(touched.min(frontier.run_count()));
        let arrived = frontier.change_shards(helpers, threads, |shards| self.take_arrivals(shards));
        let (seeds, kept): (Vec<_>, Vec<_>) =
            arrived.into_iter().map(|one| (one.seeds, one.kept)).unzip();

        let visited = self.is_pruning().then(|| self.nothing_visited());
        let mut made = self.transfer(seeds.concat(), &frontier.sets, visited.as_ref());
        made.push(launched.into());
        let Some(visited) = visited else {
            let (kept, sets) = (Vec::from_iter(kept.iter().map(Vec::as_slice)), &frontier.sets);
            let arrivals = packing::pack(&kept, sets.len(), &|label| &sets[label], helpers);
            frontier.add(made, false, helpers);
            return Ok(arrivals);
        };
        let last_uses = frontier.add(made, true, helpers);
        Ok(varint::join([
            &visited.to_bytes(),
            &pack_locations(&kept.concat()),
            &pack_locations(&last_uses),
        ]))
    }

    /// The summary's selected sinks, going forward, or else its sources, each with a settled label. The arrivals have
    /// just been unpacked, and so have no holes.
    pub(crate) fn find<'b>(&'b self, arrivals: &'b Frontier) -> (Vec<(Range, Label)>, Labels<'b>) {
        let route = self.route_to_events();
        let mut sweep = self.seeded_sweep(route, &arrivals.sets);
        for shard in &arrivals.shards {
            overlaps(shard.runs_and_holes(), self.near_side().by_place(), |places, run, port| {
                sweep.seed(port.vertices_at(places), run.label);
            });
        }
        let side = if self.is_forward() { self.sinks() } else { self.sources() };
        let reached = sweep.run(Sharing::ALONE, |ports| side.sift(ports));
        let mut labels = sweep.into_labels();
        let mut found = side.selected(&reached, &mut labels);
        drop(reached);
        labels.settle(&mut found, |item| &mut item.1);
        (found, labels)
    }

    /// Leaves in `shards` what passes through the summary.
    fn take_arrivals(&self, shards: &mut [Shard]) -> Arrived {
        let (across, to_events) = (self.route_across(), self.route_to_events());
        let mut arrived = Arrived::default();
        let mut arrive = |places: std::ops::Range<u32>, label: Label, port: &Port| {
            let vertices = port.vertices_at(places.clone());
            if self.is_pruning() || to_events.admits_any(vertices.clone()) {
                Run::append(&mut arrived.kept, places, label);
            }
            if across.admits_any(vertices.clone()) {
                arrived.seeds.push(Run { start: vertices.start, end: vertices.end, label });
            }
        };
        let (mut ports, written) = (self.near_side().by_place(), &self.summary.written[..]);
        if self.is_forward() {
            for shard in &mut *shards {
                ports = reaching_past(ports, shard.places().start);
                shard.overlaps(ports, &mut arrive);
            }
            remove(shards, written);
            self.pruning.inspect(|pruning| _ = remove(shards, pruning.last_uses));
        } else {
            overlaps(&remove(shards, written), ports, |places, run, port| {
                arrive(places, run.label, port)
            });
        }
        arrived
    }

    /// Keeps those runs at the far side that are used later, and settles their labels.
    fn leaving(&self, mut runs: Vec<Run>, labels: &mut Labels<'_>) -> Vec<Run> {
        if let Some(pruning) = self.pruning {
            let all = std::mem::take(&mut runs);
            overlaps(&all, pruning.exits, |places, run, _| {
                Run::append(&mut runs, places, run.label)
            });
        }
        labels.settle(&mut runs, |run| &mut run.label);
        Run::join_alike(&mut runs);
        runs
    }

    /// Takes some of the vertices that a frontier has arrived at to the far side.
    fn sweep_across(&self, seeds: &[Run], sets: &SetTable, sharing: Sharing<'_>) -> Addition {
        let mut sweep = Sweep::new(self.route_across(), sets);
        seeds.iter().for_each(|seed| sweep.seed(seed.start..seed.end, seed.label));
        let runs = sweep.run(sharing, |_| {});
        let mut labels = sweep.into_labels();
        Addition::new(&self.leaving(runs, &mut labels), labels)
    }

    /// A sweep that starts from the summary's own sources, going forward, or else from its sinks.
    fn seeded_sweep<'b>(&self, route: Route<'b>, sets: &'b SetTable) -> Sweep<'b> {
        let (mut side, ports) = match self.is_forward() {
            true => (self.sources(), &self.summary.inputs),
            false => (self.sinks(), &self.summary.outputs),
        };
        let are_alike = self.is_pruning() || self.context.query.ends;
        if are_alike {
            side.grain = Grain::Event;
        }
        let (mut sweep, mut last_ids, mut label) = (Sweep::new(route, sets), None, Label::NONE);
        side.for_each_seed(self.context.seeds, ports, |vertices, ids| {
            if route.admits_any(vertices.clone()) {
                let ids = if are_alike { Range::only(0) } else { ids };
                if last_ids.replace(ids) != Some(ids) {
                    label = sweep.labels.push(IdSet::from_range(ids));
                }
                sweep.seed(vertices, label);
            }
        });
        sweep
    }

    /// To the far side.
    fn route_across(&self) -> Route<'a> {
        let pruned = self.pruning.map(|pruning| (Reach::FROM_ENTRY, pruning.to_exits));
        match self.is_forward() {
            true => self.route(Reach::TO_EXIT, &self.summary.exits, pruned),
            false => self.route(Reach::FROM_ENTRY, &self.summary.entries, None),
        }
    }

    /// To the summary's own sinks, going forward, or else to its sources.
    fn route_to_events(&self) -> Route<'a> {
        let pruned = self.pruning.map(|pruning| (Reach::TO_OUTPUT, pruning.to_sinks));
        match self.is_forward() {
            true => self.route(Reach::TO_OUTPUT, &self.summary.outputs, pruned),
            false => self.route(Reach::FROM_INPUT, &self.summary.inputs, None),
        }
    }

    fn route(
        &self,
        toward: Reach,
        ports: &'a Ports,
        pruned: Option<(Reach, Vertices<'a>)>,
    ) -> Route<'a> {
        let (Summary { parents, children, reach, .. }, ascending) =
            (self.summary, self.is_forward());
        Route {
            edges: if ascending { children } else { parents },
            ascending,
            reach,
            toward,
            pruned,
            ports,
        }
    }

    fn nothing_visited(&self) -> Visited {
        Visited::new(self.summary.reach.vertex_count())
    }

    fn is_forward(&self) -> bool {
        self.context.pass.is_forward()
    }

    fn is_pruning(&self) -> bool {
        self.context.pass == Pass::Prune
    }

    fn near_side(&self) -> &'a Ports {
        if self.is_forward() { &self.summary.entries } else { &self.summary.exits }
    }

    fn sources(&self) -> Side<'a> {
        Side::sources(self.context.query, &self.summary.input_events)
    }

    fn sinks(&self) -> Side<'a> {
        Side::sinks(self.context.query, &self.summary.output_events)
    }
}
