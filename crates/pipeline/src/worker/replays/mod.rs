//! What a node's cores replay. Replays belong to no query, so simultaneous queries share them.
//!
//! Cores go to the series that is due first, so a query is not slowed by later ones of its size. A
//! series that is much dearer than another gives way to it at once. A core with nothing to start
//! takes the tail of the replay that would end last.

mod handover;
mod replay;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use contrail_machine::{InstructionCount, Span};
use contrail_query::Policy;

use self::{handover::Notice, replay::Replay};
use super::stock::{Cover, Key, Stock};
use crate::{
    Build, Effect, Series, TaskId,
    forecast::{Costs, Stretch, Thief},
    message::Handover,
    peer::Context,
    units::Tick,
};

#[derive(Debug, Default)]
pub(super) struct Replays {
    running: BTreeMap<TaskId, Replay>,
    ledgers: BTreeMap<Series, Ledger>,
    /// Left over by queries that ended early. Follow-ups usually come, and will want them.
    idle_work: VecDeque<Key>,
    notices: Vec<Notice>,
}

/// What is known of a series, for as long as a query uses it.
#[derive(Debug, Default)]
struct Ledger {
    costs: Costs,
    /// Empty if its epochs are not to be shared out.
    checkpoints: Arc<[InstructionCount]>,
    wanted_since: Option<Tick>,
    outclassed_since: Option<Tick>,
    /// As reckoned at the last tick.
    ticks_left: u32,
    /// The same, for the worker that has longest to go.
    most_ticks_left: u32,
    /// It hands nothing over until then.
    paused_until: Tick,
}

/// A series' claim on the cores.
#[derive(Debug)]
struct Demand {
    series: Series,
    /// What is wanted and nobody has begun, most urgent first.
    gaps: VecDeque<Span>,
    /// The replays that serve it.
    replays: Vec<TaskId>,
    /// The ticks that it would take with every core, weighted by its policy.
    cost: f64,
    /// When it would be done, had it had every core since it was first wanted.
    due: f64,
    /// If a much cheaper series is here, the most cores that this one keeps from it.
    allowance: Option<usize>,
}

/// In epochs. The oldest are forgotten first.
const MOST_IDLE_WORK: usize = 1024;
/// A series gives way to one that costs this many times less.
const OUTCLASSED_AT: f64 = 4.0;
/// After giving way for this many ticks, it keeps one core in this many, so that it cannot starve.
const LONGEST_GIVING_WAY: u64 = 600;
const STARVING_SHARE: u32 = 8;
/// Giving way costs a restore and a summary, so a replay that is this few ticks from its end goes on.
const NEARLY_DONE: f64 = 3.0;
/// A series frees one core for each this many ticks of its work. Otherwise a stream of tiny queries
/// would keep every core from getting past its restore.
const LEAST_WORK_PER_CORE: f64 = 10.0;
/// An idle core takes a tail here only from a replay with this much of the longest time to go in
/// the whole query. Otherwise it is of more use to another node.
const LATE: f64 = 0.9;
/// How much slower `index` is taken to log, until it has been seen.
const INDEX_SLOWDOWN: f64 = 5.0;
/// Nobody expects an `index` answer within a minute, so its time counts as this much longer.
const INDEX_WEIGHT: f64 = 4.0;

impl Replays {
    pub(super) fn count(&self) -> usize {
        self.running.len()
    }

    pub(super) fn learn(&mut self, series: Series, checkpoints: Arc<[InstructionCount]>) {
        self.ledgers.entry(series).or_default().checkpoints = checkpoints;
    }

    pub(super) fn keep_pace_with(&mut self, series: Series, most_ticks_left: u32) {
        self.ledgers.entry(series).or_default().most_ticks_left = most_ticks_left;
    }

    /// How many of an epoch's instructions have been logged, and whether more are being.
    pub(super) fn progress(&self, key @ (series, span): Key, stock: &Stock) -> (u64, bool) {
        let sealed: u64 = stock.cover(key).pieces.iter().map(|piece| piece.len()).sum();
        let own = self.running.values().filter(|replay| replay.series == series);
        let courses = own.map(|replay| replay.control.course());
        courses.filter(|course| span.includes(course.span)).fold((sealed, false), |sum, course| {
            (sum.0 + course.span.len() - course.rest().len(), true)
        })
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
            let handover = Handover { span, to: context.id };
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
        for replay in self.running.values_mut() {
            if let Some(ledger) = self.ledgers.get_mut(&replay.series) {
                replay.watch(&mut ledger.costs);
            }
        }
    }

    /// `wanted` has the epochs that queries lack, senior queries and urgent epochs first.
    pub(super) fn schedule(&mut self, wanted: &[Key], stock: &Stock, context: &mut Context) {
        let mut demands = self.demands(wanted, stock, context);
        self.rank(&mut demands, context);
        let cores = context.limits.cores as usize;
        for demand in &mut demands {
            let starving = demand.allowance.unwrap_or(0).saturating_sub(demand.replays.len());
            self.serve(demand, starving, context);
        }
        for demand in &mut demands {
            self.serve(demand, cores, context);
        }
        self.make_way(&demands, context);
        self.start_idle_work(stock, context);
    }

    fn demands(&self, wanted: &[Key], stock: &Stock, context: &Context) -> Vec<Demand> {
        let mut demands: Vec<Demand> = Vec::new();
        for &key @ (series, _) in wanted {
            if demands.iter().all(|demand| demand.series != series) {
                let (gaps, replays) = (VecDeque::new(), Vec::new());
                demands.push(Demand {
                    series,
                    gaps,
                    replays,
                    cost: 0.0,
                    due: 0.0,
                    allowance: None,
                });
            }
            let demand = demands.iter_mut().find(|one| one.series == series).expect("just added");
            for hole in stock.cover(key).gaps.into_iter().flat_map(|hole| self.kept((series, hole)))
            {
                let (replays, gaps) = self.cover((series, hole));
                demand.replays.extend(replays);
                demand.gaps.extend(gaps);
            }
        }
        for demand in &mut demands {
            demand.replays.sort();
            demand.replays.dedup();
            demand.cost = self.cost(demand, context);
        }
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
        let (slowdown, weight) = match demand.series.policy {
            Policy::Index => (INDEX_SLOWDOWN, INDEX_WEIGHT),
            Policy::Copy | Policy::Data => (1.0, 1.0),
        };
        let measured = self.ledgers.get(&demand.series).and_then(|ledger| ledger.costs.log.pace());
        let pace = measured.unwrap_or(slowdown / context.limits.instructions_per_tick);
        let under_way =
            demand.replays.iter().map(|task| self.running[task].control.course().rest());
        let left = demand.gaps.iter().copied().chain(under_way).map(|span| span.len() as f64);
        left.sum::<f64>() * pace * weight / f64::from(context.limits.cores)
    }

    /// Puts the demands in the order in which they get cores.
    fn rank(&mut self, demands: &mut [Demand], context: &Context) {
        let cheapest = demands.iter().map(|demand| demand.cost).fold(f64::INFINITY, f64::min);
        for (series, ledger) in &mut self.ledgers {
            let Some(demand) = demands.iter_mut().find(|demand| demand.series == *series) else {
                (ledger.wanted_since, ledger.outclassed_since) = (None, None);
                continue;
            };
            demand.due = ledger.wanted_since.get_or_insert(context.now).0 as f64 + demand.cost;
            let since = ledger.outclassed_since.unwrap_or(context.now);
            ledger.outclassed_since = (demand.cost > OUTCLASSED_AT * cheapest).then_some(since);
            demand.allowance = ledger.outclassed_since.map(|since| {
                let is_starving = context.now.since(since) >= LONGEST_GIVING_WAY;
                usize::from(is_starving) * context.limits.cores.div_ceil(STARVING_SHARE) as usize
            });
        }
        demands.sort_by(|one, other| {
            let by_class = one.allowance.is_some().cmp(&other.allowance.is_some());
            by_class.then(one.due.total_cmp(&other.due))
        });
    }

    /// Gives a series up to `most` of the free cores.
    fn serve(&mut self, demand: &mut Demand, most: usize, context: &mut Context) {
        for _ in 0..most.min(self.free_cores(context)) {
            // Queries that cut a run differently leave gaps that overlap.
            let gap = std::iter::from_fn(|| demand.gaps.pop_front())
                .find_map(|gap| self.cover((demand.series, gap)).1.first().copied());
            let work = gap.map(|gap| (gap, None)).or_else(|| self.steal(demand, context));
            let Some((span, pace)) = work else { return };
            demand.replays.push(self.start(Replay::new(demand.series, span, pace), context));
        }
    }

    /// Cuts the tail off the replay that would end last, of those that it would help.
    fn steal(&self, demand: &Demand, context: &Context) -> Option<(Span, Option<f64>)> {
        let Ledger { costs, checkpoints, most_ticks_left, .. } =
            self.ledgers.get(&demand.series)?;
        let cores = self.spare_cores(context) as u32;
        let thief = Thief { cores, costs: *costs, advantage: 1.0, checkpoints };
        let is_late = |chore: &(_, Stretch)| chore.1.time() >= LATE * f64::from(*most_ticks_left);
        let chores =
            self.under_way(demand).filter(is_late).filter(|_| !checkpoints.is_empty()).collect();
        thief.share_out(chores).into_iter().find_map(|(task, stretch, thief)| {
            let tail = self.running[&task?].control.cut(thief.best_cut(&stretch)?.0);
            (!tail.is_empty()).then_some((tail, Some(stretch.pace)))
        })
    }

    fn under_way(&self, demand: &Demand) -> impl Iterator<Item = (Option<TaskId>, Stretch)> {
        let live = demand.replays.iter().filter(|task| self.running[task].span().is_some());
        live.filter_map(|task| Some((Some(*task), self.forecast(&self.running[task])?)))
    }

    /// Abandons what nobody wants, and frees a core for each gap that should not have to wait.
    fn make_way(&mut self, demands: &[Demand], context: &Context) {
        let mut victims = Vec::new();
        for (task, replay) in &self.running {
            if demands.iter().all(|demand| !demand.replays.contains(task)) {
                let span = replay.control.span();
                let is_idle_work = |key: &Key| key.0 == replay.series && key.1.includes(span);
                let is_racing = replay.is_racing && self.ledgers.contains_key(&replay.series);
                match is_racing || self.idle_work.iter().any(is_idle_work) {
                    true => victims.push(*task),
                    false => replay.control.abandon(),
                }
            }
        }
        let is_leaving = |replay: &&Replay| replay.is_yielding || replay.span().is_none();
        let leaving = self.running.values().filter(is_leaving).count();
        let waiting = |demand: &Demand| {
            let cores = f64::from(context.limits.cores);
            let useful = (demand.cost * cores / LEAST_WORK_PER_CORE).ceil().clamp(1.0, cores);
            demand.gaps.len().min((useful as usize).saturating_sub(demand.replays.len()))
        };
        let all_waiting: usize = demands.iter().map(waiting).sum();
        let urgent: usize = demands.iter().filter(|one| one.allowance.is_none()).map(waiting).sum();
        let can_yield = |task: &TaskId| {
            let replay = &self.running[task];
            let is_nearly_done = |stretch: Stretch| stretch.time() - stretch.lead_out < NEARLY_DONE;
            !is_leaving(&replay) && !self.forecast(replay).is_some_and(is_nearly_done)
        };
        victims.retain(can_yield);
        let needed = urgent.max(all_waiting.min(victims.len() + leaving)).saturating_sub(leaving);
        for demand in demands.iter().rev() {
            let surplus = demand.replays.iter().skip(demand.allowance.unwrap_or(usize::MAX));
            victims.extend(surplus.copied().filter(can_yield));
        }
        for task in victims.into_iter().take(needed) {
            let replay = self.running.get_mut(&task).expect("listed above");
            replay.control.cut(InstructionCount(0));
            (replay.is_yielding, replay.is_racing) = (true, false);
        }
    }

    fn start_idle_work(&mut self, stock: &Stock, context: &mut Context) {
        let mut index = 0;
        while let Some(&key) = self.idle_work.get(index).filter(|_| self.free_cores(context) > 0) {
            let holes = stock.cover(key).gaps;
            let gap = holes.iter().find_map(|&hole| self.cover((key.0, hole)).1.first().copied());
            match gap {
                Some(gap) => _ = self.start(Replay::new(key.0, gap, None), context),
                None if holes.is_empty() => _ = self.idle_work.remove(index),
                None => index += 1,
            }
        }
    }

    fn start(&mut self, replay: Replay, context: &mut Context) -> TaskId {
        let (id, series, control) = (context.next_task(), replay.series, replay.control.clone());
        context.effects.push(Effect::Build(Build { id, series, span: control.span(), control }));
        self.running.insert(id, replay);
        id
    }

    fn forecast(&self, replay: &Replay) -> Option<Stretch> {
        let ledger = self.ledgers.get(&replay.series)?;
        replay.forecast(&ledger.costs, &ledger.checkpoints)
    }

    /// Cores come free one by one. Counting those that are about to lets one round of cuts share
    /// the work evenly, where several rounds would each cost a restore.
    fn spare_cores(&self, context: &Context) -> usize {
        let free = self.free_cores(context);
        let is_ending =
            |one: &&Replay| self.forecast(one).is_some_and(|one| one.time() < NEARLY_DONE);
        if free == 0 { 0 } else { free + self.running.values().filter(is_ending).count() }
    }

    fn free_cores(&self, context: &Context) -> usize {
        context.limits.cores as usize - self.running.len()
    }
}
