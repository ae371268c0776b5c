//! A node's work for all the queries that use it.

mod assignment;
mod epoch;
mod exchange;
mod stock;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use contrail_machine::Span;

use self::{assignment::Assignment, exchange::Requests, stock::Stock};
use crate::{
    Finished, Mishap, NodeId, Owner, QueryId, Sealed, Series,
    message::{Body, FrontierName, Holdings, Orders, Piece, Report, Resume, Standing},
    peer::Context,
};

#[derive(Debug, Default)]
pub(crate) struct Worker {
    assignments: BTreeMap<QueryId, Assignment>,
    stock: Stock,
    /// Kept apart from the assignments, because a neighbour may hear of a query first.
    requests: Requests,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Load {
    pub queries: usize,
    pub epochs_replaying: usize,
    pub epochs_sealed: usize,
    pub summary_bytes: u64,
}

/// Cores go evenly to the series being replayed, so this guarantees each a quarter of them from
/// the moment it is admitted. Queries that share a replay count once.
const MOST_REPLAYS: usize = 4;
/// A wide query's passes can keep every core busy, as a replay does.
const MOST_WIDE_QUERIES: usize = 4;
/// A warm narrow query costs a node milliseconds, so this bounds memory more than time.
const MOST_QUERIES: usize = 64;

/// Orders lapse after this many ticks unless they are repeated. That is long enough for a
/// successor to find the work of a dead coordinator still under way.
const ORDERS_LIFETIME: u64 = 100;

/// How many queries of a kind a node can have at once.
pub(crate) fn places_for(is_cold: bool, is_wide: bool) -> usize {
    match (is_cold, is_wide) {
        (true, _) => MOST_REPLAYS,
        (false, true) => MOST_WIDE_QUERIES,
        (false, false) => MOST_QUERIES,
    }
}

impl Worker {
    pub(crate) fn adopt(
        &mut self,
        series: Series,
        span: Span,
        sealed: Arc<dyn Sealed>,
        context: &mut Context,
    ) {
        self.stock.add((series, span), sealed, context);
    }

    pub(crate) fn load(&self) -> Load {
        Load { queries: self.assignments.len(), ..self.stock.load() }
    }

    pub(crate) fn holdings(&self, series: Series, span: Span, wide: bool) -> Holdings {
        let assignments = || self.assignments.values();
        let replays: BTreeSet<Series> = (assignments().filter(|one| !one.unsealed().is_empty()))
            .map(|assignment| assignment.job.series)
            .collect();
        let planned = assignments().filter(|assignment| assignment.job.series == series);
        let epochs: BTreeSet<Span> = (planned.flat_map(|one| one.unsealed().iter().copied()))
            .chain(self.stock.spans(series))
            .filter(|epoch| epoch.overlaps(span))
            .collect();
        let wide_queries = assignments().filter(|assignment| assignment.job.is_wide()).count();
        let rivals = replays.iter().filter(|&&other| other != series).count();
        Holdings {
            epochs: epochs.into_iter().collect(),
            is_replaying: replays.contains(&series),
            room_for_query: self.assignments.len() < MOST_QUERIES
                && (!wide || wide_queries < MOST_WIDE_QUERIES),
            room_for_replay: replays.contains(&series) || rivals < MOST_REPLAYS,
            rivals: rivals as u32,
        }
    }

    pub(crate) fn take_orders(&mut self, from: NodeId, orders: Orders, context: &mut Context) {
        let (owner, sequence) = (orders.owner, orders.sequence);
        if let Err(standing) = self.accept(from, &orders, context) {
            return context.send(from, Body::Report(Report { owner, sequence, standing }));
        }
        let assignment = self.assignments.get_mut(&owner.query).expect("just accepted");
        if assignment.update(from, orders, context) {
            self.advance(owner.query, context);
            self.assignments[&owner.query].report(&self.stock, context);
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
                self.stock.seal_when_idle(assignment.job.series, assignment.unsealed());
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
            self.advance(name.query, context);
        }
    }

    pub(crate) fn tick(&mut self, context: &mut Context) {
        self.requests.expire(context.now);
        let now = context.now;
        let has_lapsed = |_: &_, one: &mut Assignment| now.since(one.ordered_at) >= ORDERS_LIFETIME;
        for (_, assignment) in self.assignments.extract_if(.., has_lapsed) {
            assignment.end(context);
        }
        self.stock.evict(context);
        for assignment in self.assignments.values_mut() {
            assignment.advance(&mut self.stock, &mut self.requests, context);
            assignment.remind_coordinator(&self.stock, context);
        }
        self.schedule_builds(context);
    }

    pub(crate) fn finish(&mut self, finished: Finished, context: &mut Context) {
        let Some((series, span)) = self.stock.take_build(finished.id) else {
            let mut assignments = self.assignments.iter_mut();
            if let Some((&query, assignment)) = assignments.find(|(_, one)| one.runs(finished.id)) {
                assignment.finish_step(finished, &mut self.stock, context);
                self.advance(query, context);
            }
            return;
        };

        let failure = match finished.outcome {
            Ok(product) => {
                self.stock.add((series, span), product.into_sealed(), context);
                None
            }
            Err(Mishap::Failed(failure)) => Some(failure),
            Err(Mishap::Abandoned | Mishap::SummaryLost) => None,
        };
        // A shared replay is charged to the first of the queries that waited for it.
        let mut cpu = finished.cpu;
        for assignment in self.assignments.values_mut().filter(|one| one.job.series == series) {
            if assignment.unsealed().contains(&span) {
                assignment.cpu += std::mem::take(&mut cpu);
                if let Some(failure) = &failure {
                    assignment.fail(span, failure.clone());
                }
                assignment.advance(&mut self.stock, &mut self.requests, context);
            }
        }
        if failure.is_some() {
            self.stock.forget_idle_work(series);
        }
        self.stock.evict(context);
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
        if orders.refusable {
            let holdings = self.holdings(job.series, job.span(), job.is_wide());
            let is_sealed = |span| self.stock.has((job.series, span));
            let is_warm = orders.epochs.iter().all(|order| is_sealed(order.span));
            if !holdings.room_for_query || !(is_warm || holdings.room_for_replay) {
                return Err(Standing::Refused);
            }
        }
        let assignment = Assignment::new(job.clone(), orders.owner, from, context);
        if let Some(replaced) = self.assignments.insert(orders.owner.query, assignment) {
            replaced.end(context);
        }
        Ok(())
    }

    fn advance(&mut self, query: QueryId, context: &mut Context) {
        if let Some(assignment) = self.assignments.get_mut(&query) {
            assignment.advance(&mut self.stock, &mut self.requests, context);
            self.schedule_builds(context);
        }
    }

    fn schedule_builds(&mut self, context: &mut Context) {
        let mut waiting: Vec<&Assignment> =
            self.assignments.values().filter(|one| !one.unsealed().is_empty()).collect();
        waiting.sort_by_key(|assignment| assignment.seniority);
        let wanted: Vec<_> = waiting.iter().map(|one| (one.job.series, one.unsealed())).collect();
        self.stock.schedule(&wanted, context);
    }
}
