//! One pass's work at one summary.

mod bytes;
mod transfer;

use std::fmt;

use contrail_machine::Span;
use contrail_query::{Grain, Query, Range};
use contrail_summary::{Ports, Reach, Stretch, Summary};
use serde::{Deserialize, Serialize};

use self::transfer::Sequel;
use crate::{
    Cursor, Frontier, Harvest, Helpers, InTurn, Interrupted, Leg,
    cover::Cover,
    helpers::map,
    id_set::IdSet,
    labels::{Label, Labels},
    marks::Vertices,
    shard::Shard,
    side::Side,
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
    pub should_stop: &'a (dyn Fn() -> bool + Sync),
    pub helpers: &'a dyn Helpers,
}

/// What a pass has done at a summary before the last of its frontier comes. The default is right
/// for a summary that has no seeds.
#[derive(Debug, Default)]
pub struct Headway {
    /// What it has yet to add to the frontier that leaves.
    made: Frontier,
    uses: Uses,
    /// What has arrived of the parts that came ahead.
    unswept: Vec<Frontier>,
    swept: Vec<Frontier>,
    cover: Option<Cover>,
}

/// The part of a neighbour's frontier that matters to one summary.
#[derive(Debug, Default)]
pub struct Arrivals {
    /// One for each sweep, and none empty.
    frontiers: Vec<Frontier>,
    had_claims: bool,
    /// Going forward, the summary's rows all come before this sink.
    sinks_end: u64,
    uses: Uses,
    /// On a trail, all that there is to harvest.
    pub(crate) leg: Option<Leg>,
}

/// What the pruning pass notes as it crosses a summary. It is empty in the other passes.
#[derive(Debug, Default)]
struct Uses {
    /// The vertices that the summary's own sinks use.
    to_sinks: Vertices,
    /// The entries that are used here, and those that are used later.
    here: Vec<Frontier>,
    later: Vec<Frontier>,
}

/// The parts of one summary that some sink uses.
#[derive(Debug)]
pub struct Pruning {
    /// The two are kept apart so that the chain never works for the summary's own sinks.
    to_sinks: Vertices,
    to_exits: Vertices,
    exits: Vec<Stretch>,
    last_uses: Vec<Stretch>,
}

const RUNS_PASSED_PER_RUN_MERGED: usize = 2;

impl Pass {
    pub fn is_forward(self) -> bool {
        self == Pass::Forward
    }
}

impl<'a> Hop<'a> {
    /// What the summary's own seeds add to the frontier that leaves it.
    pub fn launch(&self) -> Result<Headway, Interrupted> {
        let is_pruning = self.pass == Pass::Prune;
        let toward = if is_pruning { Reach::FROM_ANYWHERE } else { self.far_side().1 };
        let mut sweep = self.sweep(toward, self.should_stop);
        self.seed(&mut sweep);
        let made = self.leave(&mut sweep, |_, _| {})?;
        let mut uses = Uses::default();
        if is_pruning {
            (uses.to_sinks, uses.here) = (sweep.marks.to_vertices(), vec![made.clone()]);
        }
        Ok(Headway { made, uses, ..Headway::default() })
    }

    /// Takes a part of the neighbour's frontier across without sweeping. What arrives is set aside,
    /// and what has been made so far goes along, as far up as the part's own locations.
    pub fn relay(&self, part: &Frontier, headway: &mut Headway) -> Frontier {
        let untouched = self.pass_through(part, headway);
        Frontier::union(vec![untouched, headway.made.take_up_to(part)], self.helpers)
    }

    /// The same for the part that ends a batch, which takes along all that has been made.
    pub fn relay_all(&self, part: &Frontier, headway: &mut Headway) -> Frontier {
        let untouched = self.pass_through(part, headway);
        Frontier::union(vec![untouched, std::mem::take(&mut headway.made)], self.helpers)
    }

    /// Takes `part` across, and sweeps all that has arrived so far. Later parts have that much less
    /// to do, and one of them must take the result on.
    pub fn sweep_ahead(
        &self,
        part: &Frontier,
        headway: &mut Headway,
    ) -> Result<Frontier, Interrupted> {
        self.cross(part, headway, Sequel::MoreSweeps)
    }

    /// The frontier that leaves the summary, less what has been relayed, given the last part
    /// of the one that comes to it.
    pub fn carry(
        &self,
        incoming: &Frontier,
        mut headway: Headway,
    ) -> Result<(Frontier, Arrivals), Interrupted> {
        let outgoing = self.cross(incoming, &mut headway, Sequel::None)?;
        let sinks_end = if self.pass.is_forward() { self.sinks().end_of_ids() } else { u64::MAX };
        let Headway { swept: frontiers, uses, cover, .. } = headway;
        Ok((
            outgoing,
            Arrivals { frontiers, had_claims: cover.is_some(), sinks_end, uses, leg: None },
        ))
    }

    /// The pruning pass's last step, where the others harvest.
    pub fn prune(&self, arrivals: &Arrivals) -> Result<Pruning, Interrupted> {
        assert_eq!(self.pass, Pass::Prune);
        let mut sweep = self.sweep(Reach::FROM_ANYWHERE, self.should_stop);
        let arrived = arrivals.united(self.helpers);
        sweep.add_shards(&arrived.shards, self.near_side());
        sweep.run()?;
        let to_exits = sweep.marks.to_vertices();
        let Uses { to_sinks, here, later } = &arrivals.uses;
        let [here, later] = [here, later].map(|all| Frontier::union(all.clone(), self.helpers));
        let (exits, last_uses) = (arrived.locations(), self.not_in(&here, &later).locations());
        Ok(Pruning { to_sinks: to_sinks.clone(), to_exits, exits, last_uses })
    }

    /// Adds the part of the answer that has its sinks here, going forward, or else its sources.
    pub fn harvest(&self, arrivals: &Arrivals, harvest: &mut Harvest) -> Result<(), Interrupted> {
        assert_ne!(self.pass, Pass::Prune);
        if let Some(leg) = arrivals.leg {
            leg.write(harvest);
            return Ok(());
        }
        let (found, mut labels) = self.find(arrivals)?;
        match self.pass.is_forward() {
            true => harvest.add_sinks(&found, &mut labels, self.should_stop),
            false => harvest.add_sources(&found, &mut labels, self.should_stop),
        }
    }

    /// The summary's selected sinks, going forward, or else its sources, each with its label.
    pub(crate) fn find(
        &self,
        arrivals: &Arrivals,
    ) -> Result<(Vec<(Range, Label)>, Labels), Interrupted> {
        let (side, toward) = match self.pass.is_forward() {
            true => (self.sinks(), Reach::TO_OUTPUT),
            false => (self.sources(), Reach::FROM_INPUT),
        };
        let mut sweep = self.sweep(toward, self.should_stop);
        self.seed(&mut sweep);
        sweep.add_shards(&arrivals.united(&InTurn { parts: 1 }).shards, self.near_side());
        let reached = sweep.run_to(side.ports, |ports| side.sift(ports), |_, _| {})?;
        let found = side.selected(&reached, &mut sweep.labels, &sweep.lookout)?;
        Ok((found, sweep.labels))
    }

    fn cross(
        &self,
        part: &Frontier,
        headway: &mut Headway,
        sequel: Sequel,
    ) -> Result<Frontier, Interrupted> {
        let untouched = self.pass_through(part, headway);
        let mut made = self.catch_up(headway, sequel)?;
        made.insert(0, untouched);
        Ok(Frontier::union(made, self.helpers))
    }

    /// Sweeps to the far side.
    fn leave(
        &self,
        sweep: &mut Sweep<'_>,
        visit: impl FnMut(u32, u64),
    ) -> Result<Frontier, Interrupted> {
        let runs = sweep.run_to(self.far_side().0, |_| {}, visit)?;
        for run in &runs {
            sweep.labels.settle(run.label, self.should_stop)?;
        }
        let made = Frontier::from_runs(sweep.lookout.watch(&runs), sweep.labels.sets());
        sweep.lookout.verdict()?;
        Ok(match self.pruning {
            Some(pruning) => made.within(&pruning.exits),
            None => made,
        })
    }

    /// What the summary leaves as it is. The rest is set aside to be swept.
    fn pass_through(&self, part: &Frontier, headway: &mut Headway) -> Frontier {
        let threads = self.helpers.parts_for(part.run_count() / RUNS_PASSED_PER_RUN_MERGED);
        let (mut arrived, mut untouched) = (Frontier::default(), Frontier::default());
        for [arriving, passing] in map(self.helpers, threads, &part.shards, |one| self.split(one)) {
            arrived.shards.extend(arriving);
            untouched.shards.extend(passing);
        }
        if self.pass == Pass::Prune {
            let entries = self.summary.entries.by_place();
            let shards = map(self.helpers, threads, &part.shards, |one| one.within(entries));
            headway.uses.later.push(Frontier { shards: shards.into_iter().flatten().collect() });
        }
        headway.unswept.extend((!arrived.is_empty()).then_some(arrived));
        untouched
    }

    /// What arrives of one shard, and what passes through. Going backward, the first may include
    /// locations that the summary leaves clean.
    fn split(&self, shard: &Shard) -> [Option<Shard>; 2] {
        if !self.pass.is_forward() {
            let arriving = shard.within(&self.summary.written[..]);
            let passing = shard.without_its(arriving.as_ref().map_or(&[], |own| &own.runs));
            return [arriving, passing];
        }
        let mut passing = shard.without(&self.summary.written);
        if let Some(pruning) = self.pruning {
            passing = passing.and_then(|passing| passing.without(&pruning.last_uses));
        }
        [shard.within(self.summary.entries.by_place()), passing]
    }

    /// The part of `frontier` whose locations are not in `other`.
    fn not_in(&self, frontier: &Frontier, other: &Frontier) -> Frontier {
        let threads = self.helpers.parts_for(frontier.run_count());
        let shards = map(self.helpers, threads, &frontier.shards, |shard| {
            shard.without(other.shard(shard.number).map_or(&[][..], |other| &other.runs))
        });
        Frontier { shards: shards.into_iter().flatten().collect() }
    }

    fn seed(&self, sweep: &mut Sweep<'_>) {
        let mut side = if self.pass.is_forward() { self.sources() } else { self.sinks() };
        if self.pass == Pass::Prune {
            side.grain = Grain::Event;
        }
        let (mut last_ids, mut label) = (None, Label::NONE);
        side.for_each_seed(self.seeds, |vertices, ids| {
            if !sweep.admits_any(vertices.clone()) || sweep.lookout.count(1).is_err() {
                return;
            }
            let ids = if self.pass == Pass::Prune { Range::only(0) } else { ids };
            if last_ids.replace(ids) != Some(ids) {
                sweep.labels.release(label);
                label = sweep.labels.insert(IdSet::from_range(ids));
            }
            sweep.add(vertices, label);
        });
    }

    fn sweep<'b>(&'b self, toward: Reach, should_stop: &'b dyn Fn() -> bool) -> Sweep<'b> {
        let Hop { summary, pass, pruning, .. } = *self;
        Sweep::new(Route {
            edges: if pass.is_forward() { &summary.children } else { &summary.parents },
            ascending: pass.is_forward(),
            reach: &summary.reach,
            toward,
            allowed: pruning.map(|pruning| match toward {
                Reach::TO_OUTPUT => &pruning.to_sinks,
                _ => &pruning.to_exits,
            }),
            should_stop,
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
        Side { ports, events, selector: &self.query.sources, grain: self.query.grain }
    }

    fn sinks(&self) -> Side<'a> {
        let Summary { outputs: ports, output_events: events, .. } = self.summary;
        Side { ports, events, selector: &self.query.sinks, grain: self.query.grain }
    }
}

impl Headway {
    /// `made` will leave the summary with the next parts.
    pub fn add(&mut self, made: Frontier, helpers: &dyn Helpers) {
        self.made = Frontier::union(vec![made, std::mem::take(&mut self.made)], helpers);
    }
}

impl Arrivals {
    /// Whether all that their summary could add to the answer comes before `cursor`.
    pub fn precede(&self, cursor: Cursor) -> bool {
        self.sinks_end <= cursor.sink && self.leg.is_none()
    }

    pub fn is_empty(&self) -> bool {
        self.frontiers.is_empty() && self.leg.is_none()
    }

    /// Whether more sweeps of the summary would probably not have repeated each other.
    pub fn had_claims(&self) -> bool {
        self.had_claims
    }

    fn united(&self, helpers: &dyn Helpers) -> Frontier {
        Frontier::union(self.frontiers.clone(), helpers)
    }
}

impl fmt::Debug for Hop<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Hop({:?} through {})", self.pass, self.summary.span)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

    use contrail_machine::{
        Address, Channel, Event, EventNumber, InstructionCount, Observer, Position, Time,
    };
    use contrail_query::Row;
    use contrail_summary::Logger;

    use super::*;
    use crate::{Allowance, Passage};

    const PAGE_BYTES: u32 = 1 << 16;
    const COPIES: u64 = 100;
    const ONE_COPY: &[u8] = br#"{"sinks": [{"events": [70, 70]}]}"#;

    /// Harvests a page that came in once and went out many times, and is told to stop at one look.
    fn rows_of_a_harvest(
        query: &[u8],
        pass: Pass,
        stopping_look: u32,
    ) -> Result<Vec<Row>, Interrupted> {
        let event = |number: u64| Event {
            number: EventNumber(number),
            position: Position(number * u64::from(PAGE_BYTES)),
            len: PAGE_BYTES,
            channel: Channel(1),
            time: Time(0),
            instruction: InstructionCount(number),
        };
        let (mut logger, page, looks) = (Logger::new(), Address(1 << 20), AtomicU32::new(0));
        logger.input(&event(0), page, &[]);
        (0..COPIES).for_each(|number| logger.output(&event(number), page, &[]));
        let should_stop = || looks.fetch_add(1, Relaxed) == stopping_look;
        let hop = Hop {
            summary: &logger.seal(InstructionCount(COPIES)),
            query: &Query::from_json(query).unwrap(),
            pass,
            seeds: Span::new(0, COPIES),
            pruning: None,
            should_stop: &should_stop,
            helpers: &InTurn { parts: 1 },
        };
        let mut harvest = Harvest::new(Cursor::default(), Allowance::UNLIMITED);
        hop.harvest(&Arrivals::default(), &mut harvest)?;
        let page = harvest.finish(&should_stop)?.page(Cursor::default(), usize::MAX).unwrap();
        Ok(page.passages().unwrap().into_iter().flat_map(Passage::into_rows).collect())
    }

    #[test]
    fn a_harvest_labels_only_the_selected_copies_and_can_be_stopped_among_them() {
        let one_copy = rows_of_a_harvest(ONE_COPY, Pass::Forward, 30);
        assert_eq!(one_copy.unwrap().len(), PAGE_BYTES as usize);
        assert!(rows_of_a_harvest(b"{}", Pass::Forward, 30).is_err());
    }

    /// Memory may come free right after a look, so a loop that skipped some work must remember it.
    #[test]
    fn a_harvest_that_is_told_to_stop_at_any_one_look_gives_no_rows() {
        for pass in [Pass::Forward, Pass::Backward] {
            let whole = rows_of_a_harvest(ONE_COPY, pass, u32::MAX).unwrap();
            let mut outcomes = (0..).map(|look| (look, rows_of_a_harvest(ONE_COPY, pass, look)));
            let (looks, rows) = outcomes.find(|(_, rows)| rows.is_ok()).unwrap();
            assert!(rows.unwrap() == whole && looks >= 16, "{pass:?}: {looks} looks");
        }
    }
}
