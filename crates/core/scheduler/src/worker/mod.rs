//! A node's work for all the queries that use it.

mod admission;
mod assignment;
mod epoch;
mod exchange;
mod ration;
mod replays;
mod stock;
mod stream;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use contrail_machine::Span;

pub(crate) use self::admission::places_for;
use self::{
    admission::Pressure,
    assignment::Assignment,
    exchange::Requests,
    replays::{Replays, Want},
    stock::{Key, Stock},
};
use crate::{
    Finished, Mishap, NodeId, Owner, QueryId, Sealed, Series,
    message::{Body, Duties, FrontierName, Orders, Piece, Report, Resume, Standing},
    peer::Context,
    units::Tick,
};

#[derive(Debug, Default)]
pub(crate) struct Worker {
    assignments: BTreeMap<QueryId, Assignment>,
    stock: Stock,
    replays: Replays,
    pressure: Pressure,
    /// Kept apart from the assignments, because a neighbour may hear of a query first.
    requests: Requests,
    /// Room that was made before this tick has had time to show.
    room_shows_at: Tick,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Load {
    pub queries: usize,
    pub epochs_replaying: usize,
    pub epochs_sealed: usize,
    pub summary_bytes: u64,
}

/// Orders lapse after this many ticks unless they are repeated. That is long enough for a
/// successor to find the work of a dead coordinator still under way.
const ORDERS_LIFETIME: u64 = 100;

/// Summaries are freed on other threads, so room that is made takes this many ticks to show.
const FREEING_TIME: u64 = 3;

impl Worker {
    pub(crate) fn adopt(&mut self, series: Series, span: Span, sealed: Arc<dyn Sealed>) {
        self.stock.add((series, span), sealed);
    }

    pub(crate) fn load(&self) -> Load {
        Load {
            queries: self.assignments.len(),
            epochs_replaying: self.replays.count(),
            ..self.stock.load()
        }
    }

    pub(crate) fn take_orders(&mut self, from: NodeId, mut orders: Orders, context: &mut Context) {
        let (owner, sequence) = (orders.owner, orders.sequence);
        if let Err(standing) = self.accept(from, &orders, context) {
            return context.send(from, Body::Report(Report { owner, sequence, standing }));
        }
        let assignment = self.assignments.get_mut(&owner.query).expect("just accepted");
        let (series, volunteers) = (assignment.job.series, std::mem::take(&mut orders.volunteers));
        if let Some(prospect) = orders.prospect {
            self.replays.keep_pace_with(series, prospect);
        }
        let is_new = assignment.instructions() == 0;
        if assignment.update(from, orders, context) {
            self.advance(owner.query, context);
            if is_new {
                self.assignments[&owner.query].expect_summaries(0);
            }
            if !volunteers.is_empty() {
                self.replays.hand_over(series, &volunteers, &self.wanted(), &self.stock, context);
            }
            self.assignments[&owner.query].report(&self.stock, &self.replays, context);
        }
    }

    pub(crate) fn take_duties(&mut self, from: NodeId, duties: Duties, context: &mut Context) {
        let query = duties.owner.query;
        if let Some(assignment) = self.assignments.get_mut(&query) {
            assignment.amend(from, duties);
            self.advance(query, context);
        }
    }

    pub(crate) fn release(
        &mut self,
        from: NodeId,
        owner: Owner,
        warm: bool,
        context: &mut Context,
    ) {
        let is_from_owner = |one: &Assignment| (one.owner, one.coordinator) == (owner, from);
        if self.assignments.get(&owner.query).is_some_and(is_from_owner) {
            let assignment = self.assignments.remove(&owner.query).expect("just found");
            if warm {
                let due: Vec<Span> = assignment.due().collect();
                self.replays.seal_when_idle(assignment.job.series, &due);
            }
            assignment.end(context);
            self.schedule_builds(context);
        }
    }

    pub(crate) fn want(
        &mut self,
        from: NodeId,
        name: FrontierName,
        resume: Option<Resume>,
        context: &mut Context,
    ) {
        self.requests.note(name, from, resume, context.now);
        self.advance(name.query, context);
        if self.requests.is_waiting(name, from) {
            context.send(from, Body::NotYet { name });
        }
    }

    /// A neighbour's reply to a request for a frontier.
    pub(crate) fn hear(
        &mut self,
        from: NodeId,
        name: FrontierName,
        piece: Option<Piece>,
        context: &mut Context,
    ) {
        let Some(assignment) = self.assignments.get_mut(&name.query) else { return };
        if assignment.exchange.hear(from, name, piece, context) {
            assignment.touch(Span { start: name.cut, end: name.cut });
            self.advance(name.query, context);
        }
    }

    pub(crate) fn forget_summaries(&mut self, context: &mut Context) {
        let is_in_use = |series| self.assignments.values().any(|one| one.job.series == series);
        self.stock.clear(is_in_use, context);
    }

    pub(crate) fn tick(&mut self, context: &mut Context) {
        self.requests.expire(context.now);
        let now = context.now;
        let has_lapsed = |_: &_, one: &mut Assignment| now.since(one.ordered_at) >= ORDERS_LIFETIME;
        for (_, assignment) in self.assignments.extract_if(.., has_lapsed) {
            assignment.end(context);
        }
        self.replays.tick(&self.assignments.values().map(|one| one.job.series).collect());
        self.ration(context);
        self.evict(context);
        self.ease_pressure();
        self.give_wide_queries_turns();
        for assignment in self.assignments.values_mut() {
            assignment.touch_all();
            assignment.advance(&mut self.stock, &mut self.requests, context);
            assignment.remind_coordinator(&self.stock, &self.replays, context);
        }
        self.expect_summaries();
        self.replays.review(&self.wanted(), &self.stock, context);
        self.schedule_builds(context);
    }

    pub(crate) fn make_room(&mut self, bytes: u64, largest: Series, context: &mut Context) {
        let is_awaited = self.awaited();
        let has_evicted = self.stock.evict_bytes(bytes, is_awaited, context);
        if !has_evicted && context.now < self.room_shows_at {
            return;
        }
        self.room_shows_at = Tick(context.now.0 + FREEING_TIME);
        self.replays.forget_idle_work(largest);
        let suspects = self.assignments.values_mut().filter(|one| one.job.series == largest);
        if let Some(culprit) =
            suspects.max_by_key(|one| one.instructions()).filter(|_| !has_evicted)
        {
            culprit.fail_for_want_of_room();
            culprit.advance(&mut self.stock, &mut self.requests, context);
            culprit.report(&self.stock, &self.replays, context);
        }
    }

    pub(crate) fn finish(&mut self, finished: Finished, context: &mut Context) {
        let Some((series, span)) =
            self.replays.finish(finished.id, finished.outcome.is_ok(), context)
        else {
            let mut assignments = self.assignments.iter_mut();
            if let Some((&query, assignment)) = assignments.find(|(_, one)| one.runs(finished.id)) {
                assignment.finish_step(finished, &mut self.stock, &self.replays, context);
                self.advance(query, context);
            }
            return;
        };

        let failure = match finished.outcome {
            Ok(product) => {
                self.stock.add((series, span), product.into_sealed());
                self.pressure.note_sealing();
                None
            }
            Err(Mishap::Failed(failure)) => Some(failure),
            Err(Mishap::Abandoned | Mishap::SummaryLost) => None,
        };
        // A shared replay is charged to the first of the queries that waited for it.
        let mut cpu = finished.cpu;
        for assignment in self.assignments.values_mut().filter(|one| one.job.series == series) {
            if let Some(&epoch) = assignment.unsealed().iter().find(|epoch| epoch.overlaps(span)) {
                assignment.cpu += std::mem::take(&mut cpu);
                if let Some(failure) = &failure {
                    assignment.fail(epoch, failure.clone());
                }
                assignment.touch(span);
                assignment.advance(&mut self.stock, &mut self.requests, context);
            }
        }
        if failure.is_some() {
            self.replays.forget_idle_work(series);
        }
        self.evict(context);
        self.schedule_builds(context);
    }

    /// Makes sure that there is an assignment which the orders may update.
    fn accept(
        &mut self,
        from: NodeId,
        orders: &Orders,
        context: &mut Context,
    ) -> Result<(), Standing> {
        let known = self.assignments.get(&orders.owner.query);
        if known.is_some_and(|known| (known.owner, known.coordinator) > (orders.owner, from)) {
            return Err(Standing::Superseded);
        }
        let job = match (&orders.job, known) {
            (Some(job), Some(known)) if *job == known.job => return Ok(()),
            (None, Some(known)) if known.owner == orders.owner => return Ok(()),
            (None, _) => return Err(Standing::NeedsJob),
            (Some(job), _) => job,
        };
        if orders.refusable && !self.admit(job, orders) {
            return Err(Standing::Refused);
        }
        self.replays.learn(job.series, orders.checkpoints.clone());
        let assignment = Assignment::new(job.clone(), orders.owner, from, context);
        if let Some(replaced) = self.assignments.insert(orders.owner.query, assignment) {
            replaced.end(context);
        }
        self.give_wide_queries_turns();
        Ok(())
    }

    fn advance(&mut self, query: QueryId, context: &mut Context) {
        if let Some(assignment) = self.assignments.get_mut(&query)
            && assignment.advance(&mut self.stock, &mut self.requests, context)
        {
            self.schedule_builds(context);
        }
    }

    fn evict(&mut self, context: &mut Context) {
        let is_awaited = self.awaited();
        self.stock.evict(is_awaited, context);
    }

    /// Picks the pieces of epochs that are wanted and not yet whole.
    fn awaited(&self) -> impl Fn(Key) -> bool + use<> {
        let mut wanted: Vec<Key> = self.wanted().into_iter().map(|want| want.key).collect();
        wanted.sort_unstable();
        // With none inside an earlier one, only the last to start before a piece can include it.
        wanted.dedup_by(|later, kept| later.0 == kept.0 && kept.1.includes(later.1));
        move |(series, span)| {
            let before = wanted.partition_point(|key| (key.0, key.1.start) <= (series, span.start));
            wanted[..before].last().is_some_and(|key| key.0 == series && key.1.includes(span))
        }
    }

    fn schedule_builds(&mut self, context: &mut Context) {
        self.replays.schedule(&self.wanted(), &self.stock, context);
    }

    /// The epochs that queries lack and have room for, each once.
    /// Urgent queries come first, and then senior ones.
    fn wanted(&self) -> Vec<Want> {
        let mut waiting: Vec<&Assignment> =
            self.assignments.values().filter(|one| !one.unsealed().is_empty()).collect();
        waiting.sort_by_key(|assignment| (!assignment.job.is_urgent(), assignment.seniority));
        let wants = waiting.iter().flat_map(|one| {
            let (series, is_urgent) = (one.job.series, one.job.is_urgent());
            one.due().map(move |span| Want {
                key: (series, span),
                is_urgent,
                pace: one.expected_pace(span),
            })
        });
        let mut seen = BTreeSet::new();
        wants.filter(|want| seen.insert(want.key)).collect()
    }
}
