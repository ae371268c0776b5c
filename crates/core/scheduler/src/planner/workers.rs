//! What a planner knows of its workers, and the tasks that it has assigned to them.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use contrail_machine::{InstructionCount, Span};

use super::{
    quarantine::{Quarantine, Subject},
    verdicts::Appetite,
};
use crate::{
    Blob, BlobId, Event, JobId, Member, NodeId, NodeSize, Phase, Profile, Reads, ReplayOrder,
    RetryKey, StoreAccess, Stored, TaskId, TaskSpec,
    context::Context,
    message::{
        Body, Capacity, JobOrder, MessageBudget, Orders, ReplayReport, Scope, TaskOrder, TaskReport,
    },
    tuning::{CONFIRMATION_LASTS, WORK_PER_TASK},
    units::Tick,
};

#[derive(Debug, Default)]
pub(super) struct Workers {
    /// The most preferred first.
    pub(super) order: Vec<NodeId>,
    pub(super) views: BTreeMap<NodeId, View>,
    pub(super) assignments: BTreeMap<TaskId, Assignment>,
    /// The most that clients have lately said of the nodes that have left, and when.
    pub(super) absent: (NodeSize, Tick),
    pub(super) quarantine: Quarantine,
    /// Only the planner's own node is sent anything. A job of one task begins so, and calls on the
    /// others once that node has trouble or the job proves not to be quick.
    pub(super) is_alone: bool,
    /// See [`Orders::coming_bytes`].
    pub(super) coming_bytes: Option<u64>,
    /// Decisions that have yet to be added to their jobs' traces.
    pub(super) events: Vec<(JobId, Event)>,
}

#[derive(Debug, Default)]
pub(super) struct View {
    pub(super) state: State,
    pub(super) known_since: Tick,
    /// It is a coordinator that the series does not prefer, and is there only for suspect work.
    pub(super) is_guest: bool,
    pub(super) heard_at: Tick,
    pub(super) last_report: u64,
    pub(super) capacity: Capacity,
    /// It counts as lost until then, whatever it says.
    pub(super) excluded_until: Tick,
    pub(super) exclusions: u32,
    pub(super) blamed_at: Tick,
    /// It gets new work before then only if no other worker can.
    pub(super) avoided_until: Tick,
    /// Until then, that holds even for the tasks whose inputs it has.
    pub(super) distrusted_until: Tick,
    /// The median pace of its replays when it last had most, in ticks for each instruction. Those
    /// that end last or were stolen are the expensive ones, and say nothing of the machine.
    pub(super) pace: Option<f64>,
    pub(super) replays_max: usize,
    /// The jobs that it knows, each with its vote on their admission, once it has one.
    pub(super) jobs: BTreeMap<JobId, Option<bool>>,
    pub(super) tasks: BTreeSet<TaskId>,
    /// The replays in its last report that were not this planner's.
    pub(super) foreign: Vec<TaskReport>,
    /// Replays that were taken from it on purpose, and must not be adopted again.
    pub(super) rejected: BTreeSet<TaskId>,
    pub(super) inventory_version: u64,
    pub(super) inventory: BTreeMap<BlobId, (Span, Stored)>,

    /// Each with the sequence number of the first orders that named it.
    pub(super) deletions: BTreeMap<BlobId, Option<u64>>,
    /// The planner evicts nothing that it wants there before this, having lately stood in line.
    pub(super) awaits_room_until: Tick,
    pub(super) must_send: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum State {
    /// It has not reported yet.
    #[default]
    New,
    Live,
    /// Nothing that it has is counted on. It is still asked, and is live again when it reports.
    Lost,
}

#[derive(Debug)]
pub(super) struct Assignment {
    pub(super) worker: NodeId,
    pub(super) job: JobId,
    pub(super) rank: u64,
    /// `None` once the worker has it.
    pub(super) unconfirmed: Option<Arc<TaskSpec>>,
    /// The sequence number of the first orders that had it.
    pub(super) first_sent: Option<u64>,
    pub(super) assigned_at: Tick,
    pub(super) outputs_seen: usize,
    pub(super) memory_bytes_min: u64,
    pub(super) memory_bytes: u64,
    pub(super) cpu: Duration,
    pub(super) reads: Reads,
    /// By its worker's clock, since it started.
    pub(super) ran: Duration,
    pub(super) replay: Option<Replay>,
    pub(super) span: Option<Span>,
    pub(super) profile: Profile,
    pub(super) retry_key: Option<RetryKey>,
    /// See [`Workers::last_resort`]. It is not taken from its worker for slowness, or it would come straight back.
    pub(super) is_last_resort: bool,
    /// The visit before it, until the planner has heard of that one's end.
    pub(super) awaits: Option<TaskId>,
    /// See [`TaskOrder`] and [`TaskReport`].
    pub(super) hands_to: Option<NodeId>,
    pub(super) supplied: Option<Blob>,
    pub(super) is_routine: bool,
    /// As it was ordered.
    subject: Subject,
}

#[derive(Debug)]
pub(super) struct Replay {
    /// The length of the run that it reads.
    pub(super) recording: [u8; 32],
    /// What it has yet to seal. This is its tile, unless it is empty.
    pub(super) span: Span,
    pub(super) report: Option<ReplayReport>,
    pub(super) split: Option<Split>,
}

/// A replay's tail, which others take once the worker has confirmed where the replay stops.
#[derive(Debug)]
pub(super) struct Split {
    pub(super) stop_at: InstructionCount,
    pub(super) epochs: Vec<Span>,
    pub(super) asked_at: Tick,
}

impl Workers {
    /// A worker that is no longer `chosen` stays for as long as it answers.
    pub(super) fn set_members(&mut self, chosen: &[Member], context: &Context) {
        let mut order: Vec<NodeId> = chosen.iter().map(|member| member.id).collect();
        let mut seen = BTreeSet::new();
        order.retain(|id| seen.insert(*id));
        self.views.retain(|id, view| {
            view.state == State::Live || order.contains(id) || *id == context.id
        });
        for id in self.views.keys().copied().chain([context.id]) {
            if !order.contains(&id) {
                order.push(id);
            }
        }
        order.iter().for_each(|&id| self.add_view(id, context));
        chosen.iter().for_each(|member| self.view(member.id).is_guest = false);
        self.order = order;
    }

    /// Does nothing if the node is known.
    pub(super) fn add_view(&mut self, id: NodeId, context: &Context) {
        let state = if context.is_suspect(id) { State::Lost } else { State::New };
        let view = || View {
            state,
            known_since: context.now,
            heard_at: context.now,
            must_send: true,
            ..View::default()
        };
        self.views.entry(id).or_insert_with(view);
    }

    pub(super) fn view(&mut self, id: NodeId) -> &mut View {
        self.views.get_mut(&id).expect("it is a worker")
    }

    pub(super) fn assignment(&mut self, id: TaskId) -> &mut Assignment {
        self.assignments.get_mut(&id).expect("it is assigned")
    }

    pub(super) fn is_live(&self, id: NodeId) -> bool {
        self.views.get(&id).is_some_and(|view| view.state == State::Live)
    }

    pub(super) fn live(&self) -> impl Iterator<Item = (NodeId, &View)> + Clone {
        let views = self.order.iter().map(|id| (*id, &self.views[id]));
        views.filter(|(_, view)| view.state == State::Live)
    }

    /// The workers that may be given new work: of the live ones that it fits on, those with no trouble, or
    /// failing that, those with the least. A sick one is not used while another has yet to report.
    pub(super) fn usable(&self, appetite: Appetite, now: Tick) -> Vec<NodeId> {
        let trouble = |id: NodeId, view: &View| {
            let (capacity, is_withheld) = (view.capacity, self.quarantine.withholds(id, view));
            (
                capacity.is_sick,
                Reverse(capacity.store),
                view.is_guest || is_withheld,
                now < view.avoided_until,
            )
        };
        let may_be_used = |view: &View| {
            !view.capacity.is_sick || self.views.values().all(|other| other.state != State::New)
        };
        let large_enough =
            self.live().filter(|(_, view)| self.fits(appetite, view) && may_be_used(view));
        let least = large_enough.clone().map(|(id, view)| trouble(id, view)).min();
        large_enough
            .filter(|(id, view)| Some(trouble(*id, view)) == least)
            .map(|(id, _)| id)
            .collect()
    }

    /// Whether such work would get better access to the store if it were placed again. Only the workers
    /// that it would go to count, or it would come straight back, and be withdrawn again without end.
    /// So it would among workers that are slow by turns.
    pub(super) fn offers_better_access(
        &self,
        own: StoreAccess,
        appetite: Appetite,
        now: Tick,
    ) -> bool {
        let is_better =
            |other: Capacity| other.store > own && (own == StoreAccess::Lost || !other.is_starved);
        own != StoreAccess::Prompt
            && self.usable(appetite, now).iter().any(|id| is_better(self.views[id].capacity))
    }

    /// Whether the task is on a sick worker, and a sound one has the memory to take it.
    pub(super) fn should_leave(&self, task: &Assignment) -> bool {
        let own = self.views[&task.worker].capacity;
        let bytes = task.memory_bytes_min.min(own.size.task_memory_bytes);
        let mut others = self.live().map(|(_, view)| view.capacity);
        own.is_sick && others.any(|other| other.is_sound() && other.size.task_memory_bytes >= bytes)
    }

    pub(super) fn cores(&self, context: &Context) -> u64 {
        let cores = self.live().filter(|(_, view)| view.capacity.is_sound());
        let cores: u64 = cores.map(|(_, view)| u64::from(view.capacity.cores)).sum();
        cores.clamp(1, context.limits.cores_per_query.into())
    }

    pub(super) fn assignments_at(&self, worker: NodeId) -> impl Iterator<Item = &Assignment> {
        self.views[&worker].tasks.iter().map(|id| &self.assignments[id])
    }

    /// Those that could run now, as far as the planner knows.
    pub(super) fn due_at(&self, worker: NodeId) -> impl Iterator<Item = &Assignment> {
        self.assignments_at(worker).filter(|one| one.awaits.is_none())
    }

    /// Tells a visit where the next one waits. With none to wait, it reports its end at once.
    pub(super) fn route(&mut self, visit: TaskId, next: Option<NodeId>) {
        let assignment = self.assignment(visit);
        let (worker, before) =
            (assignment.worker, std::mem::replace(&mut assignment.hands_to, next));
        self.view(worker).must_send |= before != next;
    }

    /// So many `cores` of the worker, less those that tasks on their way to it will take.
    pub(super) fn cores_left(&self, worker: NodeId, cores: fn(Capacity) -> u32) -> usize {
        let on_their_way = self.due_at(worker).filter(|one| one.unconfirmed.is_some());
        (cores(self.views[&worker].capacity) as usize).saturating_sub(on_their_way.count())
    }

    pub(super) fn assign(
        &mut self,
        worker: NodeId,
        (job, rank): (JobId, u64),
        task: TaskSpec,
        context: &mut Context,
    ) -> TaskId {
        let id = TaskId { planner: context.id, serial: context.next_serial() };
        context.work += WORK_PER_TASK;
        let (name, span) = (task.name.clone(), task.span);
        self.events.push((job, Event::Assigned { task: id, name, span, worker }));
        let mut assignment = Assignment::new(worker, (job, rank), context.now);
        if let Some(ReplayOrder { recording, span, .. }) = task.replay {
            assignment.replay = Some(Replay { recording, span, report: None, split: None });
        }
        assignment.memory_bytes_min = task.memory_bytes_min;
        // One that starts early runs meanwhile, and does not end with the task that it awaits.
        assignment.awaits = task.awaits.filter(|_| !task.profile.starts_early);
        task.awaits.into_iter().for_each(|earlier| self.route(earlier, Some(worker)));
        (assignment.subject, assignment.span, assignment.profile) =
            (task.subject(rank), span, task.profile);
        assignment.unconfirmed = Some(Arc::new(task));
        self.insert(id, assignment);
        id
    }

    pub(super) fn insert(&mut self, id: TaskId, assignment: Assignment) {
        let view = self.view(assignment.worker);
        assert_eq!(view.state, State::Live, "only a live worker is given work");
        view.tasks.insert(id);
        view.must_send = true;
        self.assignments.insert(id, assignment);
    }

    /// Puts a replay on the account of another job.
    pub(super) fn charge(&mut self, id: TaskId, (job, rank): (JobId, u64)) {
        let assignment = self.assignment(id);
        if assignment.job != job || assignment.rank == 0 {
            let has_changed = (assignment.job, assignment.rank) != (job, rank);
            (assignment.job, assignment.rank) = (job, rank);
            let worker = assignment.worker;
            self.view(worker).must_send |= has_changed;
        }
    }

    /// For a task that has ended, or that its worker no longer has.
    pub(super) fn remove(&mut self, id: TaskId) -> Assignment {
        let assignment = self.assignments.remove(&id).expect("it is assigned");
        let view = self.view(assignment.worker);
        view.tasks.remove(&id);
        view.must_send |= !assignment.is_routine;
        assignment
    }

    /// Its worker stops it, unless another planner wants it.
    pub(super) fn withdraw(&mut self, id: TaskId) -> Assignment {
        let assignment = self.remove(id);
        let (cpu, reads, sealed) = (assignment.cpu, assignment.reads, assignment.sealed());
        self.events.push((assignment.job, Event::Withdrawn { task: id, cpu, reads, sealed }));
        assignment
    }

    pub(super) fn delete(&mut self, blob: &Blob) {
        let Some(file) = blob.stored() else { return };
        if let Some(view) = self.views.get_mut(&file.node) {
            view.deletions.entry(file.id).or_default();
            view.inventory.remove(&file.id);

            view.must_send = true;
        }
    }

    /// A suspect worker is better than none.
    pub(super) fn readmit_if_none_is_left(&mut self, now: Tick) {
        if self.live().next().is_none() {
            self.views
                .values_mut()
                .for_each(|view| view.excluded_until = view.excluded_until.min(now));
        }
    }

    /// `jobs_for` lists the jobs that a worker should know, each with its description.
    pub(super) fn send_orders(
        &mut self,
        scope: Scope,
        jobs_for: impl Fn(NodeId) -> Vec<JobOrder>,
        context: &mut Context,
    ) {
        let has_orders = self.views.values().any(|view| view.must_send);
        let casualties = if has_orders { self.quarantine.evidence() } else { Vec::new() };
        for (&worker, view) in &mut self.views {
            if (self.is_alone && worker != context.id) || !std::mem::take(&mut view.must_send) {
                continue;
            }
            let is_live = view.state == State::Live;
            let mut jobs = jobs_for(worker);
            for order in &mut jobs {
                if !is_live || view.jobs.contains_key(&order.id) {
                    order.job = None;
                }
            }
            context.work += (jobs.len() + view.tasks.len()) as u64;
            // A worker that was lost may have replays that are worth adopting when it is back.
            let is_told_of_tasks = is_live || context.now < view.excluded_until;
            let mut budget = MessageBudget::default();
            let fits = |id: &TaskId| {
                let Assignment { unconfirmed, first_sent, .. } = &self.assignments[id];
                // A task that the worker may have heard of would be withdrawn by being left out.
                unconfirmed
                    .as_ref()
                    .is_none_or(|task| !task.profile.is_bulky || budget.has_room_for(task))
                    || first_sent.is_some()
            };
            let sent = Vec::from_iter(view.tasks.iter().copied().filter(fits));
            for order in &mut jobs {
                order.savepoint.take_if(|savepoint| !budget.has_room_for(savepoint));
            }
            let tasks = sent.iter().map(|id| self.assignments[id].order(*id));
            let orders = Orders {
                scope,
                jobs,
                tasks: is_told_of_tasks.then(|| tasks.collect()),
                deletions: view.deletions.keys().copied().collect(),
                inventory_seen: view.inventory_version,
                coming_bytes: self.coming_bytes.filter(|_| view.state != State::Lost),
                casualties: casualties.clone(),
            };
            let sequence = context.send(worker, Body::Orders(orders));
            view.deletions.values_mut().for_each(|sent| _ = sent.get_or_insert(sequence));
            for id in &sent {
                let assignment = self.assignments.get_mut(id).expect("it is assigned");
                assignment.first_sent.get_or_insert(sequence);
            }
        }
    }

    pub(super) fn close(&self, scope: Scope, context: &mut Context) {
        for &worker in &self.order {
            if !self.is_alone || worker == context.id {
                context.send(worker, Body::Close(scope));
            }
        }
    }

    pub(super) fn notify_all(&mut self) {
        self.views.values_mut().for_each(|view| view.must_send = true);
    }

    pub(super) fn check_invariants(&self) {
        let listed: usize = self.views.values().map(|view| view.tasks.len()).sum();
        assert_eq!((listed, self.order.len()), (self.assignments.len(), self.views.len()));
        for (id, assignment) in &self.assignments {
            let view = &self.views[&assignment.worker];
            assert!(view.state == State::Live && view.tasks.contains(id), "{id:?} has no worker");
        }
    }
}

impl View {
    /// Takes those of its replays that are first attempts.
    pub(super) fn note_paces(&mut self, mut paces: Vec<f64>) {
        paces.sort_by(f64::total_cmp);
        if paces.len() >= self.replays_max.max(1) {
            (self.pace, self.replays_max) = (Some(paces[(paces.len() - 1) / 2]), paces.len());
        }
    }

    /// What its disk has left for the series' summaries.
    pub(super) fn summary_room_left(&self) -> u64 {
        let held = self.inventory.values().map(|(_, file)| file.bytes);
        held.fold(self.capacity.room.bytes, u64::saturating_sub)
    }

    pub(super) fn avoid_until(&mut self, until: Tick) {
        self.avoided_until = self.avoided_until.max(until);
    }

    /// Returns whether it has changed.
    pub(super) fn set_capacity(&mut self, capacity: Capacity, now: Tick) -> bool {
        if self.capacity.room.is_in_line && !capacity.room.is_in_line {
            // The other workers are about to offer more room too.
            self.awaits_room_until = now.after(CONFIRMATION_LASTS);
        }
        std::mem::replace(&mut self.capacity, capacity) != capacity
    }
}

impl Assignment {
    pub(super) fn new(worker: NodeId, (job, rank): (JobId, u64), now: Tick) -> Assignment {
        Assignment {
            worker,
            job,
            rank,
            unconfirmed: None,
            first_sent: None,
            assigned_at: now,
            outputs_seen: 0,
            memory_bytes_min: 0,
            memory_bytes: 0,
            cpu: Duration::ZERO,
            reads: Reads::default(),
            ran: Duration::ZERO,
            replay: None,
            span: None,
            profile: Profile::default(),
            retry_key: None,
            is_last_resort: false,
            awaits: None,
            hands_to: None,
            supplied: None,
            is_routine: false,

            subject: Subject::replay(Span::new(0, 0)),
        }
    }

    /// Whether the job's plan has started it. Replays are the planner's own.
    pub(super) fn is_planned_by(&self, job: JobId) -> bool {
        self.job == job && self.replay.is_none()
    }

    /// Whether a worker with such access to the store keeps it, though others have better.
    pub(super) fn stays_despite(&self, access: StoreAccess) -> bool {
        self.is_last_resort && access != StoreAccess::Lost
    }

    pub(super) fn has_begun(&self) -> bool {
        self.replay.as_ref().is_some_and(|replay| replay.phase() != Phase::Waiting)
    }

    /// `None` unless it is a replay.
    pub(super) fn sealed(&self) -> Option<Span> {
        Some(Span { start: self.span?.start, end: self.replay.as_ref()?.span.start })
    }

    /// What it has yet to do.
    pub(super) fn subject(&self) -> Subject {
        self.replay.as_ref().map_or(self.subject, |replay| Subject::replay(replay.span))
    }

    fn order(&self, id: TaskId) -> TaskOrder {
        let split = self.replay.as_ref().and_then(|replay| replay.split.as_ref());
        TaskOrder {
            id,
            task: self.unconfirmed.clone(),
            job: self.job,
            rank: self.rank,
            outputs_seen: self.outputs_seen,
            stop_at: split.map(|split| split.stop_at),
            hands_to: self.hands_to,
            supplied: self.supplied.clone(),
        }
    }
}

impl Replay {
    pub(super) fn phase(&self) -> Phase {
        self.report.map_or(Phase::Waiting, |report| report.position.phase)
    }

    /// How many instructions of its span it has logged.
    pub(super) fn logged(&self) -> u64 {
        self.report.map_or(0, |report| report.logged())
    }
}
