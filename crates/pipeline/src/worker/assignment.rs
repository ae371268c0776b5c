//! One query's epochs on this node.
//!
//! [`Assignment::advance`] is the heart of a worker. It starts from what others want, which is
//! pages and frontiers, walks against each pass to find all that those depend on, and starts
//! whatever can run. It looks only at the present state, and is called after every change.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use contrail_machine::{InstructionCount, Span};
use contrail_passes::Pass;

use super::{
    epoch::{Epoch, Need},
    exchange::{Exchange, Requests},
    replays::Replays,
    stock::Stock,
};
use crate::{
    Effect, Failure, Finished, Job, Mishap, NodeId, Owner, Step, TaskId,
    message::{Body, Duty, EpochStatus, Findings, FrontierName, Orders, Report, Standing, Status},
    peer::Context,
    task::{Control, Parcel, Product, Work},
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
    pub(super) cpu: Duration,
    pub(super) exchange: Exchange,
    sequence: u64,
    /// In ascending order.
    epochs: Vec<Epoch>,
    unsealed: Vec<Span>,
    steps: BTreeMap<TaskId, (Purpose, Arc<Control>)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Purpose {
    Epoch(Span),
    Packing(FrontierName),
}

/// A worker that has had no orders for this many ticks reports unasked, in case it was released
/// and did not hear.
const REMIND_AFTER: u64 = 5;
/// Sealing an epoch again and again would never end if there is nowhere to keep it.
const MOST_LOSSES: u32 = 3;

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
            cpu: Duration::ZERO,
            exchange: Exchange::default(),
            sequence: 0,
            epochs: Vec::new(),
            unsealed: Vec::new(),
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
        (self.sequence, self.ordered_at) = (orders.sequence, context.now);

        let mut before: BTreeMap<Span, Epoch> =
            self.epochs.drain(..).map(|epoch| (epoch.order.span, epoch)).collect();
        for order in orders.epochs {
            let mut epoch = before.remove(&order.span).unwrap_or_else(|| Epoch::new(order));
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
        true
    }

    pub(super) fn advance(
        &mut self,
        stock: &mut Stock,
        requests: &mut Requests,
        context: &mut Context,
    ) {
        let requested = requests.names(self.owner.query);
        let mut wanted = requested.clone();
        let needs = self.find_needs(&mut wanted, context);
        self.pin_summaries(&needs, stock, context);
        self.start_steps(&needs, context);
        self.send_pages(context);
        for name in requested {
            self.exchange.serve(name, requests, context);
            let is_packing = self.steps.values().any(|step| step.0 == Purpose::Packing(name));
            if let (Some(Parcel::Open(frontier)), false) =
                (self.exchange.parcels.get(&name), is_packing)
            {
                self.start(Purpose::Packing(name), Work::Pack(frontier.clone()), context);
            }
        }
        self.drop_spent_frontiers(wanted, context);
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
            (Purpose::Packing(name), Ok(Product::Packed(parcel))) => {
                return context.discard(self.exchange.parcels.insert(name, parcel.clone()));
            }
            (Purpose::Packing(_), _) => return,
        };
        let job = self.job.clone();
        let epoch = self.epoch_mut(span).expect("steps end when their epoch is taken away");
        epoch.busy = false;
        match finished.outcome {
            Ok(product) => {
                if let Some((pass, frontier)) = epoch.keep(product, &job) {
                    let (cut, _) = epoch.far_side(pass);
                    let name = self.name(pass, cut);
                    self.exchange.parcels.entry(name).or_insert(Parcel::Open(Arc::new(frontier)));
                }
            }
            Err(Mishap::Abandoned) => {}
            Err(Mishap::SummaryLost) => {
                let trail = epoch.trail.take().expect("a busy epoch keeps its trail");
                stock.discard((job.series, span), &trail.sealed);
                epoch.losses += 1;
                if epoch.losses.is_multiple_of(MOST_LOSSES) {
                    let reason = "its summaries fit neither in memory nor on the disk";
                    epoch.failure = Some(Failure::OverBudget(reason.into()));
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
            let (replayed, is_replaying) = replays.progress(key, stock);
            let status = EpochStatus {
                replayed: if sealed { span.len() } else { replayed },
                sealed,
                running: epoch.busy || is_replaying,
                crossings: epoch.crossed.len() as u8,
                failure: epoch.failure.clone().map(|failure| (epoch.order.attempt, failure)),
            };
            (span, status)
        };
        let pages_are_lost =
            self.epochs.iter().any(|epoch| epoch.page_is_not_arriving(self.ordered_at));
        let unreachable = self.exchange.unreachable(context.now);
        let standing = Standing::Working(Status {
            epochs: self.epochs.iter().map(status).collect(),
            unreachable: unreachable.or(pages_are_lost.then_some(self.coordinator)),
            store_in_reach: context.store_in_reach,
            cpu: self.cpu,
            outlook: replays.outlook(self.job.series, context),
            handovers: replays.handovers(self.job.series),
        });
        let report = Report { owner: self.owner, sequence: self.sequence, standing };
        context.send(self.coordinator, Body::Report(report));
    }

    /// For each pass, what each epoch must do. Adds the frontiers that this takes to `wanted`, and
    /// fetches those that other nodes make.
    fn find_needs(
        &mut self,
        wanted: &mut BTreeSet<FrontierName>,
        context: &mut Context,
    ) -> Vec<Vec<Need>> {
        let passes = self.job.passes();
        let mut needs = vec![vec![Need::default(); self.epochs.len()]; passes.len()];
        let mut downloads = BTreeMap::new();
        for (number, &pass) in passes.iter().enumerate().rev() {
            for index in self.in_order_of(pass).rev() {
                let epoch = &self.epochs[index];
                let made = self.name(pass, epoch.far_side(pass).0);
                let is_wanted =
                    wanted.contains(&made) && !self.exchange.parcels.contains_key(&made);
                let need =
                    epoch.need(pass, is_wanted, needs.get(number + 1).map(|later| later[index]));
                needs[number][index] = need;
                if let (true, (cut, Some(neighbour))) = (need.carry, epoch.near_side(pass)) {
                    let name = self.name(pass, cut);
                    wanted.insert(name);
                    if neighbour != context.id && !self.exchange.parcels.contains_key(&name) {
                        downloads.insert(name, neighbour);
                    }
                }
            }
        }
        self.exchange.fetch(&downloads, context);
        needs
    }

    /// Holds the summaries that will be needed, lets go of the rest, and lists those missing.
    fn pin_summaries(&mut self, needs: &[Vec<Need>], stock: &mut Stock, context: &mut Context) {
        self.unsealed.clear();
        for index in self.in_order_of(self.job.passes()[0]) {
            let epoch = &mut self.epochs[index];
            let is_needed = epoch.owes_findings() || needs.iter().any(|pass| pass[index].carry);
            if let Some(trail) = epoch.trail.take_if(|_| !is_needed && !epoch.busy) {
                context.discard(trail);
            }
            if let Some(findings) = epoch.findings.take_if(|_| epoch.order.duty == Duty::Rest) {
                context.discard(findings);
            }
            if is_needed && epoch.trail.is_none() && epoch.failure.is_none() {
                match stock.pin((self.job.series, epoch.order.span)) {
                    Some(sealed) => epoch.pin(sealed),
                    None => self.unsealed.push(epoch.order.span),
                }
            }
        }
    }

    fn start_steps(&mut self, needs: &[Vec<Need>], context: &mut Context) {
        for (&pass, needs) in self.job.passes().iter().zip(needs) {
            for index in self.in_order_of(pass) {
                let (epoch, need) = (&self.epochs[index], needs[index]);
                if epoch.busy || epoch.failure.is_some() || !(need.carry || need.conclude) {
                    continue;
                }
                let incoming = match epoch.near_side(pass) {
                    (_, None) => Some(Parcel::Open(Arc::default())),
                    (cut, Some(_)) => self.exchange.parcels.get(&self.name(pass, cut)).cloned(),
                };
                // The serial chain never waits for a core. All other steps do.
                let is_on_chain = need.carry && incoming.is_some();
                if !is_on_chain && self.steps.len() >= context.limits.cores as usize {
                    continue;
                }
                let epoch = &mut self.epochs[index];
                if let Some(work) = epoch.next_work(&self.job, pass, need, incoming) {
                    epoch.busy = true;
                    let purpose = Purpose::Epoch(epoch.order.span);
                    self.start(purpose, work, context);
                }
            }
        }
    }

    fn start(&mut self, purpose: Purpose, work: Work, context: &mut Context) {
        let (id, control) = (context.next_task(), Arc::new(Control::default()));
        self.steps.insert(id, (purpose, control.clone()));
        context.effects.push(Effect::Step(Step { id, control, work }));
    }

    fn send_pages(&mut self, context: &mut Context) {
        for epoch in &mut self.epochs {
            if let Some((from, page)) = epoch.page_due(context.now) {
                let (owner, ends_pass) = (self.owner, epoch.ends_pass);
                let findings = Findings { owner, epoch: epoch.order.span, from, page, ends_pass };
                context.send(self.coordinator, Body::Findings(findings));
            }
        }
    }

    /// A wide frontier can be as large as a summary, so one that was made and used here is not
    /// kept. If it is wanted again, it is made again.
    fn drop_spent_frontiers(&mut self, mut kept: BTreeSet<FrontierName>, context: &mut Context) {
        for &pass in self.job.passes() {
            for epoch in &self.epochs {
                if epoch.order.duty != Duty::Rest && !epoch.crossed.contains(&pass) {
                    kept.insert(self.name(pass, epoch.near_side(pass).0));
                }
                if let (cut, Some(neighbour)) = epoch.far_side(pass)
                    && neighbour != context.id
                {
                    kept.insert(self.name(pass, cut));
                }
            }
        }
        for (_, parcel) in self.exchange.parcels.extract_if(.., |name, _| !kept.contains(name)) {
            context.discard(parcel);
        }
    }

    fn in_order_of(&self, pass: Pass) -> impl DoubleEndedIterator<Item = usize> + use<> {
        let count = self.epochs.len();
        (0..count).map(move |step| if pass.is_forward() { step } else { count - 1 - step })
    }

    fn name(&self, pass: Pass, cut: InstructionCount) -> FrontierName {
        FrontierName { query: self.owner.query, pass, cut }
    }

    fn epoch_mut(&mut self, span: Span) -> Option<&mut Epoch> {
        self.epochs.iter_mut().find(|epoch| epoch.order.span == span)
    }
}
