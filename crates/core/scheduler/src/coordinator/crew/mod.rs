//! The workers of one query: telling them what to do, noticing when one falls silent, and giving
//! its epochs to others. A false alarm wastes work and cannot change the answer.

mod placement;
mod sharing;
mod view;
mod waves;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use contrail_machine::{InstructionCount, Span};

pub use self::view::EpochView;
use super::{Layout, gather::Gather};
use crate::{
    Admission, Failure, Job, Member, NodeId, Owner, Progress,
    forecast::Prospect,
    message::{
        Body, Duties, Duty, EpochStatus, Order, Orders, Outlook, Report, Standing, Status,
        Volunteer,
    },
    peer::Context,
    room::Room,
    units::Tick,
};

#[derive(Debug)]
pub(super) struct Crew {
    owner: Owner,
    job: Arc<Job>,
    checkpoints: Arc<[InstructionCount]>,
    /// In the whole run.
    instructions: InstructionCount,
    admitted: bool,
    epochs: Vec<Epoch>,
    workers: BTreeMap<NodeId, Link>,
    /// The members that answered the survey, which are tried before others as replacements.
    spares: Vec<Member>,
    /// Workers that were given up on: when, and for how many ticks. The time doubles at each
    /// relapse, or else a few unreachable nodes would be tried in turn for ever.
    shunned: BTreeMap<NodeId, (Tick, u64)>,
    /// Those of them that fell silent, and have not been heard since. Each says whether it may
    /// have its epochs back: not if it was heard while it could not hear, or has lapsed before.
    missing: BTreeMap<NodeId, bool>,
    /// Workers whose latest word was that they are slow, or cannot read the store.
    unfit: BTreeSet<NodeId>,
    /// How many ticks of silence lose a worker.
    patience: u64,
    /// As reckoned at the last tick.
    prospect: Option<Prospect>,
    cpu: BTreeMap<NodeId, Duration>,
    moves: usize,
    /// How often the run has been dealt again for want of room.
    deals: u32,
}

#[derive(Debug)]
struct Epoch {
    span: Span,
    worker: NodeId,
    duty: Duty,
    attempt: u32,
    pace: Option<f64>,
    /// The attempts that began with a handover to an idle worker. It is only ever shown.
    thefts: u32,
    status: EpochStatus,
    /// Whether it was sealed already at the first report.
    reused: Option<bool>,
    /// How often it has failed for a reason that would probably recur.
    errors: u32,
    outages: u32,
    /// The workers that went missing while running it, each with what it had at hand.
    victims: BTreeMap<NodeId, Span>,
}

#[derive(Debug)]
struct Link {
    /// The latest orders that the worker has answered.
    sequence: u64,
    heard_at: Tick,
    /// When it last said anything, even in answer to old orders.
    spoke_at: Tick,
    /// When a page of findings last came from it, by the bulk lane.
    paged_at: Option<Tick>,
    has_job: bool,
    outlook: Outlook,
    /// An outlook counts only in answer to orders after this, which know of all that it was given.
    outlook_from: u64,
    volunteers: Vec<Volunteer>,
    room: Room,
    /// Its orders have changed since they were last sent.
    stale: bool,
    /// The sequence of the latest orders sent, and how many more duties may be sent to amend them.
    amendable: (u64, usize),
}

/// In ticks.
const HEARTBEAT: u64 = 2;
const PATIENCE_WITH_LEAVERS: u64 = HEARTBEAT + 1;
/// A heartbeat, a lost packet that TCP sends again after two ticks, and a little to spare.
const FIRST_PATIENCE: u64 = 6;
const MOST_PATIENCE: u64 = 80;
/// A bulk lane that has brought a page within this time is slow at worst.
const LANE_VOUCHED_FOR: u64 = 25;
const FIRST_SHUNNING: u64 = 100;
const LONGEST_SHUNNING: u64 = 100_000;

/// Orders are sent whole again once this fraction of their duties has changed. So a change costs
/// the same however many epochs a worker has, and reports still keep up with a short query.
const AMENDED_ONE_IN: usize = 8;

/// For one epoch, before the query fails. Outages of the store get more tries than errors.
const MOST_ERRORS: u32 = 3;
const MOST_OUTAGES: u32 = 8;
/// Machines die for other reasons too, so it takes several deaths at one place to blame it.
const MOST_VICTIMS: usize = 4;

impl Crew {
    pub(super) fn new(
        owner: Owner,
        job: Arc<Job>,
        layout: &Layout,
        admission: Admission,
        epochs: Vec<(Span, NodeId)>,
        spares: Vec<Member>,
        context: &mut Context,
    ) -> Crew {
        let epoch = |&(span, worker): &(Span, NodeId)| Epoch {
            span,
            worker,
            duty: Duty::Prepare,
            attempt: 0,
            pace: None,
            thefts: 0,
            status: EpochStatus::default(),
            reused: None,
            errors: 0,
            outages: 0,
            victims: BTreeMap::new(),
        };
        Crew {
            owner,
            job,
            checkpoints: layout.checkpoints_for_workers(),
            instructions: layout.instructions,
            admitted: admission == Admission::Granted,
            workers: epochs.iter().map(|&(_, worker)| (worker, Link::new(context))).collect(),
            epochs: epochs.iter().map(epoch).collect(),
            spares,
            shunned: BTreeMap::new(),
            missing: BTreeMap::new(),
            unfit: BTreeSet::new(),
            patience: FIRST_PATIENCE,
            prospect: None,
            cpu: BTreeMap::new(),
            moves: 0,
            deals: 0,
        }
    }

    pub(super) fn is_admitted(&self) -> bool {
        self.admitted
    }

    pub(super) fn index_of(&self, span: Span) -> Option<usize> {
        self.epochs.binary_search_by_key(&span, |epoch| epoch.span).ok()
    }

    pub(super) fn set_duties(&mut self, gather: &mut Gather, context: &mut Context) {
        if gather.is_complete() {
            // The workers keep their last orders, and with them the list of epochs to seal.
            return self.release(true, context);
        }
        self.amend_duties(gather, context);
        self.send_orders(context);
    }

    /// Leaves whole orders, where they are needed, for the caller to send.
    fn amend_duties(&mut self, gather: &mut Gather, context: &mut Context) {
        let mut changes: BTreeMap<NodeId, Vec<(Span, Duty)>> = BTreeMap::new();
        for index in gather.take_touched() {
            let (epoch, duty) = (&mut self.epochs[index], gather.duty(index));
            if std::mem::replace(&mut epoch.duty, duty) != duty {
                changes.entry(epoch.worker).or_default().push((epoch.span, duty));
            }
        }
        for (node, epochs) in changes {
            let Some(link) = self.workers.get_mut(&node) else { continue };
            let (orders, room) = &mut link.amendable;
            link.stale |= epochs.len() > *room || !link.has_job;
            if !link.stale {
                *room -= epochs.len();
                let (owner, orders, sequence) = (self.owner, *orders, context.next_number());
                context.send(node, Body::Duties(Duties { owner, orders, sequence, epochs }));
            }
        }
    }

    pub(super) fn dismiss(&mut self, context: &mut Context) {
        self.release(false, context);
    }

    pub(super) fn tick(
        &mut self,
        gather: &mut Gather,
        context: &mut Context,
    ) -> Result<(), Failure> {
        let patience = if self.seems_cut_off(context) { MOST_PATIENCE } else { self.patience };
        let is_silent = |(&node, link): (&NodeId, &Link)| {
            let silence = context.now.since(link.heard_at);
            let is_lost = silence >= patience
                || (silence >= PATIENCE_WITH_LEAVERS && !context.is_member(node));
            (node != context.id && is_lost).then_some(node)
        };
        let silent: Vec<NodeId> = self.workers.iter().filter_map(is_silent).collect();
        self.lose(&silent, gather, context)?;

        if context.now.0.is_multiple_of(HEARTBEAT) {
            self.workers.values_mut().for_each(|link| link.stale = true);
        }
        self.fit_to_room(gather, context);
        self.prospect = self.foresee(context);
        self.match_volunteers(context);
        self.send_orders(context);
        Ok(())
    }

    pub(super) fn bury(
        &mut self,
        node: NodeId,
        gather: &mut Gather,
        context: &mut Context,
    ) -> Result<(), Failure> {
        if node != context.id && self.workers.contains_key(&node) {
            self.lose(&[node], gather, context)?;
            self.send_orders(context);
        }
        Ok(())
    }

    fn lose(
        &mut self,
        silent: &[NodeId],
        gather: &mut Gather,
        context: &mut Context,
    ) -> Result<(), Failure> {
        for epoch in self.epochs.iter_mut().filter(|epoch| silent.contains(&epoch.worker)) {
            let Some(span) = epoch.status.at_hand else { continue };
            epoch.victims.insert(epoch.worker, span);
        }
        self.epochs.iter().try_for_each(|epoch| epoch.check_victims(context))?;
        context.doubted.extend(silent);
        for node in silent {
            let was_mute = self.workers[node].spoke_at == self.workers[node].heard_at;
            self.missing.insert(*node, was_mute && !self.shunned.contains_key(node));
        }
        self.replace(silent, gather, context);
        Ok(())
    }

    pub(super) fn take_report(
        &mut self,
        from: NodeId,
        report: Report,
        gather: &mut Gather,
        context: &mut Context,
    ) -> Result<(), Failure> {
        if let Some(may_return) = self.missing.remove(&from) {
            // It was only slow. Others may be too, and hasty moves would add to the load.
            self.patience = MOST_PATIENCE.min(2 * self.patience);
            for epoch in &mut self.epochs {
                epoch.victims.remove(&from);
            }
            if let (true, Standing::Working(status)) = (may_return, &report.standing) {
                self.welcome_back(from, &status.epochs, gather, context);
                self.send_orders(context);
            }
        }
        let Some(link) = self.workers.get_mut(&from) else {
            if matches!(report.standing, Standing::Working(_)) {
                context.send(from, Body::Release { owner: self.owner, warm: false });
            }
            return Ok(());
        };
        link.spoke_at = context.now;
        if report.sequence < link.sequence {
            return Ok(());
        }
        if report.sequence > link.sequence {
            (link.sequence, link.heard_at) = (report.sequence, context.now);
            context.doubted.remove(&from);
        }
        match report.standing {
            Standing::Superseded => return Err(Failure::Superseded),
            Standing::Refused if !self.admitted => return Err(Failure::Busy),
            Standing::Refused | Standing::NeedsJob => (link.has_job, link.stale) = (false, true),
            Standing::Working(mut status) => {
                (link.has_job, link.room) = (true, status.room);
                if report.sequence > link.outlook_from {
                    link.outlook = std::mem::take(&mut status.outlook);
                }
                self.admitted |= self.workers.values().all(|link| link.has_job);
                let handovers = std::mem::take(&mut status.handovers);
                self.take_status(from, *status, gather, context)?;
                for handover in handovers {
                    self.follow(from, handover, gather, context);
                }
            }
        }
        self.send_orders(context);
        Ok(())
    }

    pub(super) fn note_page(&mut self, from: NodeId, context: &Context) {
        self.workers.entry(from).and_modify(|link| link.paged_at = Some(context.now));
    }

    pub(super) fn progress(&self) -> Progress {
        let count =
            |test: &dyn Fn(&Epoch) -> bool| self.epochs.iter().filter(|epoch| test(epoch)).count();
        let crossed = |forward: bool| {
            self.place_of_pass(forward).map(|pass| count(&|epoch| epoch.is_past(pass)))
        };
        Progress {
            epochs: self.epochs.len(),
            epochs_sealed: count(&|epoch| epoch.status.sealed),
            epochs_reused: count(&|epoch| epoch.reused == Some(true)),
            epochs_moved: self.moves,
            instructions: self.epochs.iter().map(|epoch| epoch.span.len()).sum(),
            instructions_replayed: self.epochs.iter().map(Epoch::replayed).sum(),
            backward: crossed(false),
            forward: crossed(true),
            workers: self.cpu.len(),
            replay_left: crate::TICK
                * self.workers.values().map(Link::ticks_left).max().unwrap_or(0),
            cpu: self.cpu.values().fold(Duration::ZERO, |sum, &cpu| sum.saturating_add(cpu)),
        }
    }

    fn take_status(
        &mut self,
        from: NodeId,
        status: Status,
        gather: &mut Gather,
        context: &mut Context,
    ) -> Result<(), Failure> {
        self.cpu.insert(from, status.cpu);
        match status.is_fit_to_replay {
            true => self.unfit.remove(&from),
            false => self.unfit.insert(from),
        };
        // When most are unfit, the fault is not theirs and no move would help.
        let must_hand_over = !status.is_fit_to_replay && 2 * self.unfit.len() <= self.spares.len();
        for (span, status) in status.epochs {
            let Some(index) =
                self.index_of(span).filter(|&index| self.epochs[index].worker == from)
            else {
                continue;
            };
            let epoch = &mut self.epochs[index];
            epoch.reused.get_or_insert(status.sealed);
            let is_stuck = status.replayed == epoch.status.replayed && status.replayed < span.len();
            epoch.status = status;
            if let Some((_, failure)) =
                epoch.status.failure.take().filter(|failed| failed.0 == epoch.attempt)
            {
                epoch.count(failure)?;
                let worker = self.least_loaded(Some(from), &self.backlogs(), context);
                self.give(index, worker, context);
            } else if must_hand_over && is_stuck {
                let worker = self.least_loaded(Some(from), &self.backlogs(), context);
                if !self.unfit.contains(&worker) {
                    self.give(index, worker, context);
                }
            }
        }
        // Two workers that cannot talk must not stay neighbours. The coordinator's own node stays.
        if let Some(other) = status
            .unreachable
            .filter(|other| self.workers.contains_key(other) || *other == context.id)
        {
            let leaver = if other == context.id { from } else { other };
            let paged_at = self.workers.get(&leaver).and_then(|link| link.paged_at);
            let is_only_slow = [from, other].contains(&context.id)
                && paged_at.is_some_and(|at| context.now.since(at) < LANE_VOUCHED_FOR);
            if leaver != context.id && !is_only_slow {
                self.replace(&[leaver], gather, context);
            }
        }
        Ok(())
    }

    /// When most workers fall quiet together the fault is probably here, and giving up on them
    /// would leave the whole query to this one node.
    fn seems_cut_off(&self, context: &Context) -> bool {
        let others = || self.workers.iter().filter(|(node, _)| **node != context.id);
        let quiet =
            others().filter(|(_, link)| context.now.since(link.heard_at) > 2 * HEARTBEAT).count();
        quiet > 1 && 2 * quiet > others().count()
    }

    fn send_orders(&mut self, context: &mut Context) {
        let stale = self.workers.iter().filter(|(_, link)| link.stale);
        let mut lists: BTreeMap<NodeId, Vec<Order>> =
            stale.map(|(&node, _)| (node, Vec::new())).collect();
        if lists.is_empty() {
            return;
        }
        let worker_at = |index: usize| self.epochs.get(index).map(|epoch| epoch.worker);
        for (index, &Epoch { span, worker, duty, attempt, pace, .. }) in
            self.epochs.iter().enumerate()
        {
            if let Some(list) = lists.get_mut(&worker) {
                let neighbours = [index.checked_sub(1).and_then(worker_at), worker_at(index + 1)];
                list.push(Order { span, neighbours, duty, attempt, pace });
            }
        }
        for (node, epochs) in lists {
            let link = self.workers.get_mut(&node).expect("listed above");
            link.stale = false;
            let orders = Orders {
                owner: self.owner,
                sequence: context.next_number(),
                job: (!link.has_job).then(|| self.job.clone()),
                checkpoints: if link.has_job { Arc::default() } else { self.checkpoints.clone() },
                refusable: !self.admitted,
                epochs,
                volunteers: std::mem::take(&mut link.volunteers),
                prospect: self.prospect,
            };
            link.amendable = (orders.sequence, orders.epochs.len() / AMENDED_ONE_IN);
            context.send(node, Body::Orders(orders));
        }
    }

    fn release(&mut self, warm: bool, context: &mut Context) {
        for node in std::mem::take(&mut self.workers).into_keys() {
            context.send(node, Body::Release { owner: self.owner, warm });
        }
    }
}

impl Epoch {
    fn replayed(&self) -> u64 {
        self.status.replayed.min(self.span.len())
    }

    /// A worker that is silent but still a member may only be cut off. One such is allowed for, since
    /// the news of a death takes a while.
    fn check_victims(&self, context: &Context) -> Result<(), Failure> {
        for span in self.victims.values() {
            let here = || self.victims.iter().filter(|(_, other)| other.overlaps(*span));
            let dead = here().filter(|(node, _)| !context.is_member(**node)).count();
            if here().count().min(dead + 1) >= MOST_VICTIMS {
                let reason = format!("{MOST_VICTIMS} were lost on instructions {span}");
                return Err(Failure::Crashed(reason));
            }
        }
        Ok(())
    }

    /// Gives the failure back if the query must end with it.
    fn count(&mut self, failure: Failure) -> Result<(), Failure> {
        let (count, most) = match failure {
            Failure::Unavailable(_) => (&mut self.outages, MOST_OUTAGES),
            Failure::OverBudget(_) | Failure::Crashed(_) => (&mut self.errors, MOST_ERRORS),
            Failure::Recording(_) | Failure::Busy | Failure::Superseded => return Err(failure),
        };
        *count += 1;
        if *count < most { Ok(()) } else { Err(failure) }
    }
}

impl Link {
    /// Answers to orders that were sent before this link was made do not count.
    fn new(context: &mut Context) -> Link {
        let sequence = context.next_number();
        Link {
            sequence,
            heard_at: context.now,
            spoke_at: context.now,
            paged_at: None,
            has_job: false,
            outlook: Outlook::default(),
            outlook_from: 0,
            volunteers: Vec::new(),
            room: Room::BOUNDLESS,
            stale: true,
            amendable: (0, 0),
        }
    }
}
