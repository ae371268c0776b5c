//! What a node's cores replay. Replays belong to no query, so simultaneous queries share them.
//!
//! The series take [turns] by how urgent they are. A core with nothing to start takes the tail of
//! the replay that would end last.

mod handover;
mod replay;
mod turns;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use contrail_machine::{InstructionCount, Span};
use contrail_query::Policy;

use self::{handover::Notice, replay::Replay, turns::Tier};
use super::stock::{Cover, Key, Stock};
use crate::{
    Build, Effect, Series, TaskId,
    forecast::{Costs, Prospect, Stretch, Thief},
    message::Handover,
    peer::Context,
    room::Weight,
    units::Tick,
};

#[derive(Debug, Default)]
pub(super) struct Replays {
    running: BTreeMap<TaskId, Replay>,
    ledgers: BTreeMap<Series, Ledger>,
    /// Left over by queries that ended early. Follow-ups usually come, and will want them.
    idle_work: VecDeque<Key>,
    notices: Vec<Notice>,
    /// The node has no room for more summaries than its own queries need.
    is_crowded: bool,
}

/// An epoch that a query lacks.
#[derive(Clone, Copy, Debug)]
pub(super) struct Want {
    pub(super) key: Key,
    pub(super) is_urgent: bool,
    /// If another worker has seen how dear it is.
    pub(super) pace: Option<f64>,
}

/// What is known of a series, for as long as a query uses it.
#[derive(Debug, Default)]
struct Ledger {
    costs: Costs,
    /// Empty if its epochs are not to be shared out.
    checkpoints: Arc<[InstructionCount]>,
    tier: Tier,
    wanted_since: Option<(Tier, Tick)>,
    ticks_given_way: u64,
    /// As reckoned at the last tick, for the outlook.
    ticks_left: Vec<u32>,
    prospect: Option<Prospect>,
    /// It hands nothing over until then.
    paused_until: Tick,
}

/// A series' claim on the cores.
#[derive(Debug)]
struct Demand {
    series: Series,
    /// What is wanted and nobody has begun, most urgent first, with its pace if that is known.
    gaps: VecDeque<(Span, Option<f64>)>,
    /// The replays that serve it.
    replays: Vec<TaskId>,
    /// The ticks that it would take with every core.
    cost: f64,
    /// When it was first wanted, or the first of those that came together with it.
    since: Tick,
    tier: Tier,
}

/// In epochs. The oldest are forgotten first.
const MOST_IDLE_WORK: usize = 1024;
/// A core whose replay is this few ticks from its end is as good as free.
const NEARLY_DONE: f64 = 3.0;
/// How much slower `index` is taken to log, until it has been seen.
const INDEX_SLOWDOWN: f64 = 5.0;

impl Ledger {
    fn pace(&self) -> Option<f64> {
        self.costs.log.pace().or_else(|| self.prospect?.pace_for(&self.costs))
    }
}

impl Replays {
    pub(super) fn count(&self) -> usize {
        self.running.values().filter(|replay| replay.has_core()).count()
    }

    pub(super) fn learn(&mut self, series: Series, checkpoints: Arc<[InstructionCount]>) {
        self.ledgers.entry(series).or_default().checkpoints = checkpoints;
    }

    pub(super) fn keep_pace_with(&mut self, series: Series, prospect: Prospect) {
        self.ledgers.entry(series).or_default().prospect = Some(prospect);
    }

    /// How many of an epoch's instructions have been logged, and which of them are at hand.
    pub(super) fn progress(&self, key @ (series, span): Key, stock: &Stock) -> (u64, Option<Span>) {
        let sealed = stock.cover(key).pieces.into_iter().map(|piece| piece.len());
        let own = (self.running.values())
            .filter(|replay| replay.series == series && span.includes(replay.control.span()));
        let courses = own.clone().map(|replay| replay.control.course());
        let logged = courses.map(|course| course.span.len() - course.rest().len());
        let hull = |one: Span, other: Span| Span {
            start: one.start.min(other.start),
            end: one.end.max(other.end),
        };
        (sealed.chain(logged).sum(), own.filter_map(Replay::at_hand).reduce(hull))
    }

    /// Of the summaries that the replays of an epoch have made so far.
    pub(super) fn weight(&self, (series, span): Key) -> Weight {
        let own = self.running.values().filter(|replay| replay.series == series);
        let courses = own.map(|replay| replay.control.course());
        let within = courses.filter(|course| !course.is_abandoned && span.includes(course.span));
        within.map(|course| course.sealed).sum()
    }

    pub(super) fn set_crowded(&mut self, is_crowded: bool) {
        self.is_crowded = is_crowded;
    }

    /// What is being replayed, or will be when there is time.
    pub(super) fn spans(&self, series: Series) -> impl Iterator<Item = Span> {
        let own = self.running.values().filter(move |replay| replay.series == series);
        let idle = self.idle_work.iter().filter(move |key| key.0 == series);
        own.filter_map(Replay::span).chain(idle.map(|key| key.1))
    }

    pub(super) fn seal_when_idle(&mut self, series: Series, spans: &[Span]) {
        for key in spans.iter().take(MOST_IDLE_WORK).map(|&span| (series, span)) {
            if !self.idle_work.contains(&key) {
                self.idle_work.push_front(key);
            }
        }
        self.idle_work.truncate(MOST_IDLE_WORK);
    }

    pub(super) fn forget_idle_work(&mut self, series: Series) {
        self.idle_work.retain(|key| key.0 != series);
    }

    /// What the task replayed, if it was a replay. Idle work gets one try at each instruction, or
    /// else what does not fit in the stock would be replayed for ever.
    pub(super) fn finish(
        &mut self,
        task: TaskId,
        is_sealed: bool,
        context: &Context,
    ) -> Option<Key> {
        let replay = self.running.remove(&task)?;
        let (series, span) = (replay.series, replay.control.span());
        if let Some(ledger) = self.ledgers.get_mut(&series).filter(|_| is_sealed) {
            replay.count_sealing(&mut ledger.costs);
        }
        if is_sealed && replay.is_racing {
            self.notices.retain(|one| one.series != series || !span.overlaps(one.handover.span));
            let handover = Handover { span, to: context.id, pace: None };
            self.notices.push(Notice { series, handover, since: context.now });
        }
        if is_sealed {
            let rest = |(other, idle): Key| {
                let sealed = (other == series).then_some(span);
                Cover::new(idle, sealed.into_iter()).gaps.into_iter().map(move |gap| (other, gap))
            };
            self.idle_work = self.idle_work.drain(..).flat_map(rest).collect();
        }
        Some((series, span))
    }

    pub(super) fn tick(&mut self, in_use: &BTreeSet<Series>) {
        self.ledgers.retain(|series, _| in_use.contains(series));
        self.ledgers.values_mut().flat_map(|ledger| &mut ledger.prospect).for_each(Prospect::tick);
        for replay in self.running.values_mut() {
            if let Some(ledger) = self.ledgers.get_mut(&replay.series) {
                replay.watch(ledger);
            }
        }
        self.count_giving_way();
    }

    /// `wanted` has the epochs that queries lack, the most urgent first.
    pub(super) fn schedule(&mut self, wanted: &[Want], stock: &Stock, context: &mut Context) {
        let mut demands = self.demands(wanted, stock, context);
        self.take_turns(&mut demands, stock, context);
    }

    /// In the order in which they get cores.
    fn demands(&mut self, wanted: &[Want], stock: &Stock, context: &Context) -> Vec<Demand> {
        let mut demands: Vec<Demand> = Vec::new();
        for &Want { key: key @ (series, _), is_urgent, pace } in wanted {
            if demands.iter().all(|demand| demand.series != series) {
                let (gaps, replays) = (VecDeque::new(), Vec::new());
                let tier = Tier::wanted(series, is_urgent);
                demands.push(Demand { series, gaps, replays, cost: 0.0, since: context.now, tier });
            }
            let demand = demands.iter_mut().find(|one| one.series == series).expect("just added");
            for hole in stock.cover(key).gaps.into_iter().flat_map(|hole| self.kept((series, hole)))
            {
                let (replays, gaps) = self.cover((series, hole));
                demand.replays.extend(replays);
                demand.gaps.extend(gaps.into_iter().map(|gap| (gap, pace)));
            }
        }
        for demand in &mut demands {
            demand.replays.sort();
            demand.replays.dedup();
            demand.cost = self.cost(demand, context);
        }
        self.rank(&mut demands, context);
        demands
    }

    /// What has not been handed over.
    fn kept(&self, (series, hole): Key) -> Vec<Span> {
        let own = self.notices.iter().filter(|notice| notice.series == series);
        let spans = own.map(|notice| notice.handover.span).filter(|span| span.overlaps(hole));
        let clip =
            |span: Span| Span { start: span.start.max(hole.start), end: span.end.min(hole.end) };
        Cover::new(hole, spans.map(clip).collect::<BTreeSet<_>>().into_iter()).gaps
    }

    /// The replays that will fill a hole in the stock, and what they leave. One that would run past
    /// the hole's end is cut there, so that it fits.
    fn cover(&self, (series, hole): Key) -> (Vec<TaskId>, Vec<Span>) {
        let mut within = BTreeMap::new();
        for (&task, replay) in self.running.iter().filter(|(_, replay)| replay.series == series) {
            if replay.span().is_some_and(|span| (hole.start..hole.end).contains(&span.start)) {
                replay.control.cut(hole.end);
                within.insert(replay.control.span(), task);
            }
        }
        let cover = Cover::new(hole, within.keys().copied());
        (cover.pieces.iter().map(|span| within[span]).collect(), cover.gaps)
    }

    fn cost(&self, demand: &Demand, context: &Context) -> f64 {
        let slowdown = if demand.series.policy == Policy::Index { INDEX_SLOWDOWN } else { 1.0 };
        let measured = self.ledgers.get(&demand.series).and_then(|ledger| ledger.costs.log.pace());
        let pace = measured.unwrap_or(slowdown / context.limits.instructions_per_tick);
        let under_way =
            demand.replays.iter().map(|task| self.running[task].control.course().rest());
        let left =
            demand.gaps.iter().map(|gap| gap.0).chain(under_way).map(|span| span.len() as f64);
        left.sum::<f64>() * pace / f64::from(context.limits.cores)
    }

    /// Cuts the tail off the replay that would end last, of those that it would help.
    fn steal(&self, demand: &Demand, context: &Context) -> Option<(Span, Option<f64>)> {
        let Ledger { costs, checkpoints, prospect, .. } = self.ledgers.get(&demand.series)?;
        let prospect = prospect.filter(|_| !checkpoints.is_empty())?;
        let cores = self.spare_cores(demand.tier, context) as u32;
        let thief = Thief { cores, costs: *costs, advantage: 1.0, checkpoints };
        let chores =
            self.under_way(demand).filter(|chore| prospect.is_among_the_last(&chore.1)).collect();
        thief.share_out(chores).into_iter().find_map(|(task, stretch, thief)| {
            let tail = self.running[&task?].control.cut(thief.best_cut(&stretch)?.0);
            (!tail.is_empty()).then_some((tail, Some(stretch.pace)))
        })
    }

    fn under_way(&self, demand: &Demand) -> impl Iterator<Item = (Option<TaskId>, Stretch)> {
        let live = demand.replays.iter().filter(|task| self.running[task].is_advancing());
        live.filter_map(|task| Some((Some(*task), self.forecast(&self.running[task])?)))
    }

    fn start(&mut self, replay: Replay, context: &mut Context) -> TaskId {
        let (id, series, control) = (context.next_task(), replay.series, replay.control.clone());
        context.effects.push(Effect::Build(Build { id, series, span: control.span(), control }));
        self.running.insert(id, replay);
        id
    }

    fn forecast(&self, replay: &Replay) -> Option<Stretch> {
        replay.forecast(self.ledgers.get(&replay.series)?)
    }

    /// Cores come free one by one. Counting those that are about to lets one round of cuts share
    /// the work evenly, where several rounds would each cost a restore.
    fn spare_cores(&self, tier: Tier, context: &Context) -> usize {
        let open = self.cores_open_to(tier, context);
        let is_ending =
            |one: &&Replay| self.forecast(one).is_some_and(|one| one.time() < NEARLY_DONE);
        if open == 0 { 0 } else { open + self.holding_cores(tier).filter(is_ending).count() }
    }
}
