//! One query's epochs on this node.

mod advance;
mod room;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use contrail_machine::{InstructionCount, Span};
use contrail_passes::Pass;

use self::advance::Agenda;
use super::{epoch::Epoch, exchange::Exchange, replays::Replays, stock::Stock};
use crate::{
    Failure, Finished, Job, Mishap, NodeId, Owner, TaskId,
    message::{
        Body, Duties, EpochStatus, FrontierName, Order, Orders, PartName, Report, Standing, Status,
    },
    peer::Context,
    room::Room,
    task::{Control, Product},
    units::Tick,
};

#[derive(Debug)]
pub(super) struct Assignment {
    pub(super) job: Arc<Job>,
    pub(super) owner: Owner,
    pub(super) coordinator: NodeId,
    pub(super) ordered_at: Tick,
    /// Lower for assignments that came earlier.
    pub(super) seniority: u64,
    /// Without it, its epochs are replayed but no step starts.
    pub(super) has_turn: bool,
    pub(super) cpu: Duration,
    pub(super) exchange: Exchange,
    sequence: u64,
    /// The sequence of the latest duties, or of the orders if none have come since.
    amended: u64,
    agenda: Agenda,
    /// In ascending order.
    epochs: Vec<Epoch>,
    unsealed: Vec<Span>,
    room: Room,
    /// Some epoch has been deferred, so any may have to be crossed again.
    is_cramped: bool,
    steps: BTreeMap<TaskId, (Purpose, Arc<Control>)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Purpose {
    Epoch(Span),
    Packing(FrontierName, PartName),
}

/// A worker that has had no orders for this many ticks reports unasked, in case it was released
/// and did not hear.
const REMIND_AFTER: u64 = 5;
/// Sealing an epoch again and again would never end if there is nowhere to keep it.
const MOST_LOSSES: u32 = 3;
const NO_ROOM: &str = "its summaries fit neither in memory nor on the disk";

impl Assignment {
    pub(super) fn new(
        job: Arc<Job>,
        owner: Owner,
        coordinator: NodeId,
        context: &mut Context,
    ) -> Self {
        Assignment {
            job,
            owner,
            coordinator,
            ordered_at: context.now,
            seniority: context.next_number(),
            has_turn: true,
            cpu: Duration::ZERO,
            exchange: Exchange::default(),
            sequence: 0,
            amended: 0,
            agenda: Agenda::default(),
            epochs: Vec::new(),
            unsealed: Vec::new(),
            room: Room::BOUNDLESS,
            is_cramped: false,
            steps: BTreeMap::new(),
        }
    }

    pub(super) fn end(self, context: &mut Context) {
        self.steps.values().for_each(|(_, control)| control.abandon());
        context.discard(self);
    }

    /// The epochs that have to be replayed, most urgent first.
    pub(super) fn unsealed(&self) -> &[Span] {
        &self.unsealed
    }

    pub(super) fn instructions(&self) -> u64 {
        self.epochs.iter().map(|epoch| epoch.order.span.len()).sum()
    }

    pub(super) fn expected_pace(&self, span: Span) -> Option<f64> {
        let index = self.epochs.binary_search_by_key(&span, |epoch| epoch.order.span).ok()?;
        self.epochs[index].order.pace
    }

    pub(super) fn runs(&self, task: TaskId) -> bool {
        self.steps.contains_key(&task)
    }

    /// Returns false, and changes nothing, if the orders are older than those it has.
    pub(super) fn update(&mut self, from: NodeId, orders: Orders, context: &Context) -> bool {
        let is_new_coordinator = (self.owner, self.coordinator) != (orders.owner, from);
        if !is_new_coordinator && orders.sequence <= self.sequence {
            return false;
        }
        (self.owner, self.coordinator) = (orders.owner, from);
        (self.sequence, self.amended, self.ordered_at) =
            (orders.sequence, orders.sequence, context.now);

        let mut before: BTreeMap<Span, Epoch> =
            self.epochs.drain(..).map(|epoch| (epoch.order.span, epoch)).collect();
        for order in orders.epochs {
            let mut epoch =
                before.remove(&order.span).unwrap_or_else(|| Epoch::new(order, &self.job));
            epoch.update(order, is_new_coordinator);
            self.epochs.push(epoch);
        }
        self.steps.retain(|_, (purpose, control)| {
            let is_taken_away =
                matches!(purpose, Purpose::Epoch(span) if before.contains_key(span));
            if is_taken_away {
                control.abandon();
            }
            !is_taken_away
        });
        self.touch_all();
        true
    }

    /// Ignores duties that do not amend the orders which it has. The next orders will tell all.
    pub(super) fn amend(&mut self, from: NodeId, duties: Duties) {
        let amends =
            (duties.owner, from, duties.orders) == (self.owner, self.coordinator, self.sequence);
        if !amends || duties.sequence <= self.amended {
            return;
        }
        self.amended = duties.sequence;
        for (span, duty) in duties.epochs {
            if let Some(epoch) = self.epoch_mut(span) {
                epoch.update(Order { duty, ..epoch.order }, false);
            }
        }
    }

    pub(super) fn finish_step(
        &mut self,
        finished: Finished,
        stock: &mut Stock,
        replays: &Replays,
        context: &mut Context,
    ) {
        let (purpose, _) = self.steps.remove(&finished.id).expect("the caller found it");
        self.cpu += finished.cpu;
        let span = match (purpose, &finished.outcome) {
            (Purpose::Epoch(span), _) => span,
            (Purpose::Packing(name, part), Ok(Product::Packed(parcel))) => {
                let stream = self.exchange.streams.get_mut(&name);
                return context.discard(stream.and_then(|one| one.repack(part, parcel.clone())));
            }
            (Purpose::Packing(..), _) => return,
        };
        let job = self.job.clone();
        let epoch = self.epoch_mut(span).expect("steps end when their epoch is taken away");
        epoch.busy = false;
        match finished.outcome {
            Ok(mut product) => {
                if let Product::Carried { spent: spent @ Some(_), .. } = &mut product {
                    context.discard(spent.take());
                }
                if let Some((pass, output)) = epoch.keep(product, &job) {
                    let (cut, _) = epoch.far_side(pass);
                    self.exchange.add(self.name(pass, cut), output, context);
                }
            }
            Err(Mishap::Abandoned) => {}
            Err(Mishap::SummaryLost) => {
                let trail = epoch.trail.take().expect("a busy epoch keeps its trail");
                stock.discard((job.series, span), &trail.sealed);
                epoch.losses += 1;
                if epoch.losses.is_multiple_of(MOST_LOSSES) {
                    epoch.failure = Some(Failure::OverBudget(NO_ROOM.into()));
                }
            }
            Err(Mishap::Failed(failure)) => {
                self.fail(span, failure);
                self.report(stock, replays, context);
            }
        }
    }

    pub(super) fn fail(&mut self, span: Span, failure: Failure) {
        if let Some(epoch) = self.epoch_mut(span) {
            epoch.failure = Some(failure);
        }
    }

    /// The coordinator tries the epochs on other workers, which may have more room.
    pub(super) fn fail_for_want_of_room(&mut self) {
        for epoch in &mut self.epochs {
            epoch.failure = Some(Failure::OverBudget(NO_ROOM.into()));
        }
        self.touch_all();
    }

    pub(super) fn remind_coordinator(
        &self,
        stock: &Stock,
        replays: &Replays,
        context: &mut Context,
    ) {
        let silence = context.now.since(self.ordered_at);
        if silence > 0 && silence.is_multiple_of(REMIND_AFTER) {
            self.report(stock, replays, context);
        }
    }

    pub(super) fn report(&self, stock: &Stock, replays: &Replays, context: &mut Context) {
        let status = |epoch: &Epoch| {
            let key @ (_, span) = (self.job.series, epoch.order.span);
            let sealed = stock.has(key) || !epoch.crossed.is_empty();
            let (replayed, at_hand) = replays.progress(key, stock);
            let status = EpochStatus {
                replayed: if sealed { span.len() } else { replayed },
                sealed,
                at_hand: epoch.busy.then_some(span).or(at_hand),
                crossings: epoch.crossed.len() as u8,
                failure: epoch.failure.clone().map(|failure| (epoch.order.attempt, failure)),
            };
            (span, status)
        };
        let pages_are_lost =
            self.epochs.iter().any(|epoch| epoch.page_is_not_arriving(self.ordered_at));
        let unreachable = self.exchange.unreachable(context.now);
        let standing = Standing::Working(Box::new(Status {
            epochs: self.epochs.iter().map(status).collect(),
            unreachable: unreachable.or(pages_are_lost.then_some(self.coordinator)),
            is_fit_to_replay: context.is_fit_to_replay,
            cpu: self.cpu,
            outlook: replays.outlook(self.job.series, context),
            room: self.room,
            handovers: replays.handovers(self.job.series),
        }));
        let report = Report { owner: self.owner, sequence: self.sequence, standing };
        context.send(self.coordinator, Body::Report(report));
    }

    fn name(&self, pass: Pass, cut: InstructionCount) -> FrontierName {
        FrontierName { query: self.owner.query, pass, cut }
    }

    /// Touches it too.
    fn epoch_mut(&mut self, span: Span) -> Option<&mut Epoch> {
        let index = self.epochs.binary_search_by_key(&span, |epoch| epoch.order.span).ok()?;
        self.touch(span);
        Some(&mut self.epochs[index])
    }
}
