//! One node: its clients, its worker, and the planners of jobs that share nothing.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use contrail_machine::{InstructionCount, Span};
use serde::{Deserialize, Serialize};

use crate::{
    Admission, Answer, Blob, BlobId, Class, EpochView, Event, ExecutorId, Failure, Grant, JobId,
    JobSpec, Load, MakePlan, Message, NodeId, Output, Position, Preference, Progress, QueryId,
    Reads, Series, StoreAccess, Stored, TaskError, TaskId, TraceEntry,
    client::Client,
    context::{Context, Role},
    message::Body,
    planners::Planners,
    tuning::{
        KEPT_ROWS_BYTES_MAX, LOOKUP_POOL_DIVISOR, PLANNING_WORK_PER_STEP, ROUNDS_PER_STEP_MAX,
        UNREAD_TEXT_BYTES,
    },
    worker::Worker,
};

/// Tell it what has happened through any of its methods, and then call [`Peer::take_effects`].
#[derive(Debug)]
pub struct Peer {
    context: Context,
    clients: BTreeMap<JobId, Client>,
    planners: Planners,
    worker: Worker,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub id: NodeId,
    pub cores: u32,
}

/// The largest work that a node can take.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeSize {
    /// The most that one task can reserve.
    pub task_memory_bytes: u64,
    /// The most that one job may keep in files other than summaries.
    pub scratch_bytes: u64,
}

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    pub cores: u32,
    pub cores_per_query: u32,
    /// The pool from which every executor's memory is reserved.
    pub memory_bytes: u64,
    /// Summaries that no job is using are kept up to this.
    pub cache_bytes: u64,
    /// What one job may keep on this node's disk between its stages.
    pub scratch_bytes: u64,
    /// A task whose client has yet to take more of its text than this is suspended.
    pub unread_text_bytes: u64,
    /// A savepoint keeps no more than this of the answer's rows.
    pub kept_rows_bytes: u64,
    /// A planner begins on no further job in a step that has done this much [work](crate::Step::work).
    pub planning_work_per_step: u64,
}

#[derive(Debug)]
#[expect(clippy::large_enum_variant, reason = "most effects are messages")]
pub enum Effect {
    /// One to this node itself is between its peer and its [`SeriesPlanners`](crate::SeriesPlanners).
    Send(NodeId, Message),
    /// Must be answered by [`Peer::task_ended`].
    Start(Grant),
    Suspend(TaskId),
    Resume(TaskId),
    /// Raises a task's reservation to this, after [`Peer::task_outgrew`].
    Grow(TaskId, u64),
    /// Asks a replay to end at this cut. Its next [`Position`] says where it will.
    StopAt(TaskId, InstructionCount),
    /// Gives a task what was handed over to it, after [`Peer::task_awaits_handover`].
    Supply(TaskId, Blob),
    /// Ends a task and its executor. The memory counts as held until [`Peer::task_ended`].
    Kill(TaskId),
    /// Ends an idle executor.
    Retire(ExecutorId),
    /// Starts an executor that has no guest, and sees whether it keeps answering for
    /// [`PROBE_LASTS`](crate::tuning::PROBE_LASTS). Must be answered by [`Peer::probe_ended`].
    Probe,
    Delete(BlobId),
    /// A job of this node's has been admitted, has more of its answer, or has ended.
    Wake(JobId),
    Event(QueryId, Event),
}

impl NodeSize {
    /// The larger memory and the larger disk.
    pub(crate) fn max(self, other: NodeSize) -> NodeSize {
        NodeSize {
            task_memory_bytes: self.task_memory_bytes.max(other.task_memory_bytes),
            scratch_bytes: self.scratch_bytes.max(other.scratch_bytes),
        }
    }
}

impl Limits {
    /// With no limit on memory or on scratch files.
    pub fn new(cores: u32, cores_per_query: u32, cache_bytes: u64) -> Limits {
        let (memory_bytes, scratch_bytes, unread_text_bytes) =
            (1 << 50, 1 << 50, UNREAD_TEXT_BYTES);
        Limits {
            cores,
            cores_per_query,
            memory_bytes,
            cache_bytes,
            scratch_bytes,
            unread_text_bytes,
            kept_rows_bytes: KEPT_ROWS_BYTES_MAX,
            planning_work_per_step: PLANNING_WORK_PER_STEP,
        }
    }

    /// The most that one task can have. The rest of the pool is for lookups.
    pub fn task_memory_bytes(&self) -> u64 {
        self.memory_bytes - self.memory_bytes / LOOKUP_POOL_DIVISOR
    }

    pub fn size(&self) -> NodeSize {
        NodeSize { task_memory_bytes: self.task_memory_bytes(), scratch_bytes: self.scratch_bytes }
    }
}

impl Peer {
    pub fn new(id: NodeId, limits: Limits, make_plan: MakePlan) -> Peer {
        let context = Context::new(id, limits, Role::Peer);
        let (clients, planners) = (BTreeMap::new(), Planners::new(make_plan));
        Peer { context, clients, planners, worker: Worker::new(limits) }
    }

    /// Lets every role act on what it has been told, and returns what is to be done.
    pub fn take_effects(&mut self) -> Vec<Effect> {
        // A livelock here would hold the node's lock and fill its memory, so it is better to crash.
        for _ in 0..ROUNDS_PER_STEP_MAX {
            while let Some(message) = self.context.to_self.pop_front() {
                self.receive(self.context.id, message);
            }
            self.clients.values_mut().for_each(|client| client.act(&mut self.context));
            self.planners.act(&mut self.context);
            self.worker.act(&mut self.context);
            if self.context.to_self.is_empty() {
                return std::mem::take(&mut self.context.effects);
            }
        }
        panic!("progress: a peer's roles keep messaging each other");
    }

    /// Panics if the state contradicts itself, or passes a limit. It looks at everything, so it is
    /// for the simulation, which calls it after every [`Peer::take_effects`].
    pub fn check_invariants(&self) {
        self.worker.check_invariants();
        self.planners.check_invariants();
    }

    // News from the node.

    pub fn tick(&mut self) {
        let context = &mut self.context;
        context.tick();
        self.clients.values_mut().for_each(|client| client.tick(context));
        self.planners.tick(context);
        self.worker.tick(context);
    }

    /// Stamps the entries of traces. No decision depends on it.
    pub fn set_trace_time(&mut self, time: Duration) {
        self.context.trace_time = time;
    }

    /// For any message that is not [for a series' planner](Message::is_for_series_planner).
    pub fn receive(&mut self, from: NodeId, Message { sequence, body }: Message) {
        let context = &mut self.context;
        context.note_heard(from);
        match body {
            Body::Status(status) => {
                if let Some(client) = self.clients.get_mut(&status.id) {
                    client.receive(from, sequence, status, context);
                }
            }
            Body::Orders(orders) => self.worker.receive(from, sequence, orders, context),
            Body::Close(scope) => self.worker.close(from, sequence, scope, context),
            Body::Handover(visit, blob) => self.worker.take_handover(visit, blob, context),
            Body::Greeting => {}
            body => self.planners.receive(from, Message { sequence, body }, context),
        }
    }

    /// Running jobs use new members at once. `absent` has the sizes of the nodes that have lately left and may be
    /// restarting. Work that fits only on one of those waits for it.
    pub fn set_members(&mut self, mut members: Vec<Member>, absent: &[NodeSize]) {
        let context = &mut self.context;
        context.absent = absent.iter().copied().fold(NodeSize::default(), NodeSize::max);
        members.retain(|member| member.id != context.id && member.cores > 0);
        members.push(Member { id: context.id, cores: context.limits.cores });
        members.sort_by_key(|member| member.id);
        if members != context.members {
            context.members = members;
            self.clients.values_mut().for_each(|client| client.update_members(context));
        }
    }

    /// For a node that is known to be dead or has been found silent. Nothing waits for it again
    /// until it is heard from.
    pub fn suspect(&mut self, node: NodeId) {
        if node != self.context.id {
            self.context.suspect(node);
            self.clients.values_mut().for_each(|one| one.avoid(node, &mut self.context));
            self.planners.avoid(node, &mut self.context);
        }
    }

    pub fn set_store_access(&mut self, access: StoreAccess) {
        self.worker.store = access;
    }

    /// What the disk can take of summaries, those that it has included.
    pub fn set_summary_room(&mut self, bytes: u64) {
        self.worker.summaries.room_bytes = bytes;
    }

    /// As it is now.
    pub fn size(&self) -> NodeSize {
        self.worker.limits.size()
    }

    /// Changes [`Limits::scratch_bytes`].
    pub fn set_scratch_room(&mut self, bytes: u64) {
        self.worker.limits.scratch_bytes = bytes;
    }

    /// For a summary that an earlier process left on the disk.
    pub fn adopt(&mut self, series: Series, span: Span, file: Stored) {
        self.worker.summaries.insert(series, span, file, &mut self.context);
    }

    /// Deletes the summaries that no job is using.
    pub fn forget_summaries(&mut self) {
        self.worker.forget_summaries(&mut self.context);
    }

    pub fn has_summaries(&self, series: Series) -> bool {
        self.worker.summaries.of(series).next().is_some()
    }

    /// Whether its last probe has failed.
    pub fn is_sick(&self) -> bool {
        self.worker.health.is_sick()
    }

    pub fn load(&self) -> Load {
        self.worker.load()
    }

    /// This node's cores that no task has or waits for.
    pub fn idle_cores(&self) -> u32 {
        let Load { tasks_running, tasks_waiting, .. } = self.load();
        self.context.limits.cores.saturating_sub((tasks_running + tasks_waiting) as u32)
    }

    /// The most that one job could be given of the members that are known.
    pub fn cores_for_query(&self) -> u32 {
        let cores =
            self.context.members.iter().map(|member| member.cores).fold(0, u32::saturating_add);
        cores.min(self.context.limits.cores_per_query)
    }

    /// Those of this node's jobs, for which [`Peer::set_members`] must be kept up to date.
    pub fn active_preferences(&self) -> Vec<Preference> {
        let Context { id, limits: Limits { cores_per_query, .. }, .. } = self.context;
        let mut jobs = self.clients.values().map(Client::job);
        let series = BTreeSet::from_iter(jobs.clone().map(|job| job.series));
        let own =
            jobs.any(JobSpec::is_wide_read).then(|| Preference::of_wide_reads(id, cores_per_query));
        series
            .into_iter()
            .map(|series| Preference::new(series, cores_per_query))
            .chain(own)
            .collect()
    }

    /// How many cores the jobs that are planned here could use.
    pub fn cores_wanted(&self) -> u64 {
        self.planners.cores_wanted(&self.context) + self.worker.cores_refused()
    }

    // News from executors.

    pub fn task_emitted(&mut self, id: TaskId, output: Output) {
        self.worker.task_emitted(id, output, &mut self.context);
    }

    /// `cpu` is all that the task has used so far, and only a replay has a position.
    pub fn task_advanced(&mut self, id: TaskId, cpu: Duration, position: Option<Position>) {
        self.worker.task_advanced(id, cpu, position);
    }

    /// `reads` counts from when the task was last started.
    pub fn task_read(&mut self, id: TaskId, reads: Reads) {
        self.worker.task_read(id, reads);
    }

    /// The task has filled its reservation, and stands still until an [`Effect::Grow`]. Returns false
    /// if no task may have more.
    pub fn task_outgrew(&mut self, id: TaskId) -> bool {
        self.worker.task_outgrew(id)
    }

    /// A task that [started early](crate::Profile) has done what it can, and stands still until an [`Effect::Supply`].
    pub fn task_awaits_handover(&mut self, id: TaskId) {
        self.worker.task_awaits_handover(id, &mut self.context);
    }

    /// `retained_bytes` is what the executor still holds, or `None` if it has exited.
    pub fn task_ended(
        &mut self,
        id: TaskId,
        outcome: Result<(), TaskError>,
        retained_bytes: Option<u64>,
    ) {
        self.worker.task_ended(id, outcome, retained_bytes, &mut self.context);
    }

    pub fn probe_ended(&mut self, has_passed: bool) {
        self.worker.health.probe_ended(has_passed, self.context.now);
    }

    // Calls from this node's users.

    /// The answer is given from byte `bytes_taken` on. Submitting a joint job that is already submitted
    /// here gives the same ID, and one [`Peer::release`] ends both.
    pub fn submit(
        &mut self,
        query: QueryId,
        job: Arc<JobSpec>,
        admission: Admission,
        bytes_taken: u64,
    ) -> JobId {
        let id = match job.is_joint {
            true => JobId { query, client: NodeId(0), serial: 0 },
            false => JobId { query, client: self.context.id, serial: self.context.next_serial() },
        };
        let context = &mut self.context;
        let client = || Client::new(id, job, admission, bytes_taken, context);
        self.clients.entry(id).or_insert_with(client);
        id
    }

    /// Cancels a job that has not ended, unless it is a joint one that another node wants too.
    pub fn release(&mut self, id: JobId) {
        if let Some(client) = self.clients.remove(&id) {
            client.release(&mut self.context);
        }
    }

    /// The class that it was admitted in, once it has been.
    pub fn admission(&self, id: JobId) -> Result<Option<Class>, Failure> {
        self.clients[&id].admission()
    }

    pub fn answer(&self, id: JobId) -> Result<Answer, Failure> {
        self.clients[&id].answer()
    }

    /// The client has the answer's text up to this offset.
    pub fn take_answer(&mut self, id: JobId, bytes_taken: u64) {
        self.client(id).take(bytes_taken);
    }

    /// A part of the answer could not be fetched, and must be made again.
    pub fn fetch_failed(&mut self, id: JobId, error: TaskError) {
        let client = self.clients.get_mut(&id).expect("the job has been submitted");
        client.fetch_failed(error, &mut self.context);
    }

    pub fn progress(&self, id: JobId) -> Progress {
        self.clients[&id].progress
    }

    pub fn trace(&self, id: JobId) -> &[TraceEntry] {
        &self.clients[&id].trace
    }

    /// The planner's last list. Asking makes it send lists for a while.
    pub fn epochs(&mut self, id: JobId) -> Option<Vec<EpochView>> {
        let now = self.context.now;
        self.client(id).epochs(now)
    }

    fn client(&mut self, id: JobId) -> &mut Client {
        self.clients.get_mut(&id).expect("the job has been submitted")
    }
}
