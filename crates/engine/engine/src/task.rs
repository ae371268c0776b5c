//! The front's side of one task: it fetches the inputs, starts the executor, and answers its calls.
//!
//! An executor runs guests' code and is not trusted. It is given only the files that its task names,
//! its own recording, and that recording's graph. It never serves a second run.

use std::{
    collections::{HashMap, HashSet},
    fs::File,
    io,
    ops::Range,
    os::unix::fs::FileExt,
    pin::pin,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use contrail_executor::{Executor, Exit};
use contrail_machine::{InstructionCount, Span};
use contrail_plans::{DueOutputs, Duty, Grant, OutputKind, Work, decode_grant};
use contrail_recording::{REQUESTS_TO_A_STORE, RecordingId};
use contrail_scheduler::{
    Blob, BlobId, Failure, Output, Phase, Position, ReplayOrder, Stored, TICK, TaskError,
    policy::SHORT_TRIAL_COST,
};
use futures::{
    FutureExt, Stream, StreamExt, TryStreamExt,
    future::{BoxFuture, OptionFuture},
    stream,
};
use rand::seq::SliceRandom;
use tokio::{sync::mpsc, time::timeout};

use crate::{
    Fate, Objects,
    allowance::Allowance,
    calls::{Calls, Cost},
    driver::Driver,
    failure,
    files::{Temporary, reopen},
    graph_reads::Queue,
    lock,
    protocol::{Call, Content, FromExecutor, Order, Reply, ToExecutor, frame, parse},
    stalls::{Expectation, Stall, StallWatch},
    task_files::TaskFiles,
    task_reads::TaskReads,
    with_causes,
};

#[derive(Clone, Debug)]
pub(crate) enum Control {
    Suspend,
    Resume,
    Grow(u64),
    StopAt(InstructionCount),
    Supply(Blob),
    /// The kill that follows is for the task's memory.
    Preempted,
    Kill,
}

/// An executor between two tasks.
pub(crate) struct Idle {
    pub(crate) executor: Executor,
    /// The only run whose code and data it has seen.
    run: [u8; 32],
}

struct Session {
    driver: Arc<Driver>,
    grant: Grant,
    executor: Executor,
    nonce: u128,
    recording: Option<Objects>,
    inputs: Inputs,
    created: TaskFiles,
    due: DueOutputs,
    allowance: Allowance,
    /// For a replay, what its summaries take so far.
    sealed_bytes: u64,
    calls: Calls,
    reads: Arc<TaskReads>,
    /// See [`Reads::blocked`](contrail_scheduler::Reads::blocked).
    blocked: Duration,
    /// The executor's CPU time when the task began, and when it was last counted.
    cpu: [Duration; 2],
    /// What it has cost since it began, or since it last sealed.
    unsettled_cpu: Duration,
    is_preempted: bool,
    is_suspended: bool,
    /// It has filled its reservation, and the scheduler has been asked for more.
    awaits_memory: bool,
    stall_watch: StallWatch,
    /// Under which name the CPU time is counted now.
    activity: &'static str,
    /// For a replay, the part of its span that has no summary yet.
    unsealed: Option<Span>,
    /// For a sweep, the call in which it has asked for its frontier, and the fetching of that.
    frontier_call: Option<u64>,
    frontier_fetch: Option<BoxFuture<'static, Result<(Blob, Inputs), TaskError>>>,
    /// Why the front has ended the executor, if that is its own doing.
    verdict: Option<TaskError>,
}

/// The files that a task may open.
#[derive(Default)]
struct Inputs {
    local: HashSet<BlobId>,
    /// Copies of those that lie on other nodes, by node and ID.
    files: HashMap<(u64, u64), Temporary>,
    /// A task may read thousands of items, so they share one file.
    items: HashMap<(u64, u64, u32), Range<usize>>,
    item_file: Option<File>,
}

/// A process that waits for a disk cannot die, so its exit is not waited for any longer than this.
pub(crate) const EXIT_TIMEOUT: Duration = Duration::from_secs(10);
/// An executor puts any larger output in a file.
const INLINE_BYTES_MAX: usize = 64 << 10;
const FILES_FETCHED_AT_ONCE: usize = 8;
/// Most items are small, so their time goes into round trips.
const ITEMS_FETCHED_AT_ONCE: usize = 16;
const STALLED: &str = "an executor has stalled";

pub(crate) async fn run(
    driver: Arc<Driver>,
    grant: contrail_scheduler::Grant,
    idle: Option<Idle>,
    mut controls: mpsc::UnboundedReceiver<Control>,
) {
    let (id, executor_id, run) = (grant.id, grant.executor, grant.job.series.run);
    let begin = async {
        let grant = decode_grant(grant)?;
        let executor = match idle {
            Some(idle) if idle.run == run => idle.executor,
            Some(Idle { executor, .. }) => {
                executor.kill();
                // Its memory is part of this task's reservation.
                _ = timeout(EXIT_TIMEOUT, executor.exit()).await;
                start_executor(&driver, &grant).await?
            }
            None => start_executor(&driver, &grant).await?,
        };
        Ok::<_, Failure>(Session::new(driver.clone(), grant, executor))
    };
    let (outcome, survivor) = match begin.await {
        Ok(session) => session.run(&mut controls).await,
        Err(failure) => (Err(failure.into()), None),
    };
    let retained_bytes = survivor.as_ref().map(|executor| executor.usage().resident_bytes);
    lock(&driver.idle).extend(survivor.map(|executor| (executor_id, Idle { executor, run })));
    lock(&driver.running).remove(&id);
    driver.with_peer(|peer| peer.task_ended(id, outcome, retained_bytes));
}

/// An executor that stands still as it starts counts like one that does so later.
async fn start_executor(driver: &Driver, grant: &Grant) -> Result<Executor, Failure> {
    let patience = TICK * lock(&driver.stalls).limit_ticks(Stall::of(grant));
    driver.config.launcher.spawn(patience).await.map_err(|error| match error.kind() {
        io::ErrorKind::TimedOut => {
            lock(&driver.stalls).add(Stall::of(grant));
            Failure::Interrupted(STALLED.into())
        }
        _ => Failure::OverBudget(format!("no executor starts: {error}")),
    })
}

impl Session {
    fn new(driver: Arc<Driver>, grant: Grant, executor: Executor) -> Session {
        let activity = if grant.task.work.is_replay() { "restore" } else { grant.task.work.name() };
        lock(&driver.statistics).tasks.entry(activity).or_default().count += 1;
        let (recording, inputs, created) = Default::default();
        let calls = Calls::new(executor.clone());
        let (cpu, nonce) = ([executor.usage().cpu; 2], rand::random());
        let unsealed = grant.task.work.span().filter(|_| grant.task.work.is_replay());
        let due = DueOutputs::of(&grant.job, &grant.task.work);
        let stall_watch = StallWatch::new(lock(&driver.stalls).limit_ticks(Stall::of(&grant)));
        Session {
            reads: Arc::new(TaskReads::new(grant.read_level)),
            blocked: Duration::ZERO,
            driver,
            grant,
            executor,
            nonce,
            recording,
            inputs,
            created,
            due,
            allowance: Allowance::default(),
            sealed_bytes: 0,
            calls,
            cpu,
            unsettled_cpu: Duration::ZERO,
            is_preempted: false,
            is_suspended: false,
            awaits_memory: false,
            stall_watch,
            activity,
            unsealed,
            frontier_call: None,
            frontier_fetch: None,
            verdict: None,
        }
    }

    /// Also returns the executor, if it can be given another task.
    async fn run(
        mut self,
        controls: &mut mpsc::UnboundedReceiver<Control>,
    ) -> (Result<(), TaskError>, Option<Executor>) {
        let mut is_killed = false;
        let outcome = match self.prepare(controls).await {
            Ok(early) => {
                let later = stream::poll_fn(|context| controls.poll_recv(context));
                let all = stream::iter(early).chain(later);
                self.converse(all.inspect(|it| is_killed |= matches!(it, Control::Kill))).await
            }
            Err(error) => Some(Err(error)),
        };
        self.report(None);
        self.settle(match outcome {
            Some(Ok(())) => Fate::Kept,
            _ if self.is_preempted => Fate::Preempted,
            _ if is_killed => Fate::Withdrawn,
            _ => Fate::Failed,
        });
        if matches!(outcome, Some(Err(TaskError::Failed(Failure::OverBudget(_))))) {
            self.driver.empty_caches_if_disk_is_full().await;
        }
        if let Some(outcome) = outcome {
            // A call that the task left behind must not be answered in the middle of the next task.
            self.calls.shutdown().await;
            self.executor.resume();
            if !self.created.are_released() {
                self.executor.kill();
                _ = timeout(EXIT_TIMEOUT, self.executor.exit()).await;
                return (outcome, None);
            }
            self.executor.expect_rest();
            return (outcome, Some(self.executor));
        }
        self.executor.kill();
        let stalled = || (Err(Failure::Interrupted(STALLED.into()).into()), None);
        if self.stall_watch.is_stalled() {
            lock(&self.driver.stalls).add(Stall::of(&self.grant));
            // Whatever froze this executor has most likely frozen those too.
            self.driver.retire_idle_executors();
            return stalled();
        }
        let Ok(exit) = timeout(EXIT_TIMEOUT, self.executor.exit()).await else { return stalled() };
        let error = match exit {
            _ if let Some(verdict) = self.verdict.take() => verdict,
            Exit::OutOfMemory => TaskError::OutOfMemory,
            Exit::Crashed(reason) => Failure::Crashed(reason).into(),
            // If it was by the scheduler, the outcome is ignored.
            Exit::Killed => {
                return (Err(Failure::Interrupted("an executor was killed".into()).into()), None);
            }
        };
        lock(&self.driver.statistics).executors_lost += 1;
        (Err(error), None)
    }

    /// Gets the inputs, and returns the controls that have come meanwhile.
    async fn prepare(
        &mut self,
        controls: &mut mpsc::UnboundedReceiver<Control>,
    ) -> Result<Vec<Control>, TaskError> {
        let mut early = Vec::new();
        let killed = async {
            while let Some(control) =
                controls.recv().await.filter(|one| !matches!(one, Control::Kill))
            {
                early.push(control);
            }
        };
        (self.recording, self.inputs) = tokio::select! {
            inputs = gather_inputs(&self.driver, &self.grant) => inputs?,
            () = killed => return Err(TaskError::Preempted),
        };
        Ok(early)
    }

    /// Sends the order, and serves the executor to the task's end. `None` if it has died or must die.
    async fn converse(
        &mut self,
        mut controls: impl Stream<Item = Control> + Unpin,
    ) -> Option<Result<(), TaskError>> {
        let Grant { job, task, memory_bytes, threads, .. } = self.grant.clone();
        let requests_at_once = match &self.recording {
            Some(Objects::Of(recording)) => recording.requests_at_once(),
            Some(Objects::All(_)) => REQUESTS_TO_A_STORE,
            None => 0,
        };
        let (nonce, exposes_summaries) = (self.nonce, self.driver.files.exposes_summaries());
        let order =
            Order { nonce, job, task, memory_bytes, threads, requests_at_once, exposes_summaries };
        self.driver.await_memory(memory_bytes).await;
        self.executor.set_memory_limit(memory_bytes);
        // An executor may stop at its limit before it has read all of a large order, so the order is
        // sent within the loop. It is polled first, so that no other frame overtakes it.
        let executor = self.executor.clone();
        let mut sending = pin!(executor.send(frame(&ToExecutor::Run(order), &[], None)).fuse());
        let mut ticks = tokio::time::interval_at(tokio::time::Instant::now() + TICK, TICK);
        ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        let period = SHORT_TRIAL_COST / 2;
        let mut trial_ticks =
            tokio::time::interval_at(tokio::time::Instant::now() + period, period);
        trial_ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        let mut done = None;
        while done.is_none() {
            tokio::select! {
                biased;
                // If the executor has died, receiving finds out why.
                _ = &mut sending => {}
                control = controls.next() => match control? {
                    Control::Kill => return None,
                    control => self.obey(control).await,
                },
                () = self.executor.limit_passed(), if !self.awaits_memory => {
                    self.awaits_memory = true;
                    if !self.driver.with_peer(|peer| peer.task_outgrew(self.grant.id)) {
                        self.verdict = Some(TaskError::OutOfMemory);
                        return None;
                    }
                }
                Some(fetched) = OptionFuture::from(self.frontier_fetch.as_mut()) => {
                    self.frontier_fetch = None;
                    match fetched {
                        Ok((frontier, inputs)) => self.give_frontier(frontier, inputs),
                        Err(error) => {
                            self.verdict = Some(error);
                            return None;
                        }
                    }
                }
                _ = ticks.tick() => {
                    self.report(None);
                    self.stall_watch.tick(self.expectation(), self.cpu[1]);
                    if self.stall_watch.is_stalled() {
                        return None;
                    }
                }
                // A whole tick is longer than a trial may be.
                _ = trial_ticks.tick(), if self.cpu[1] < self.cpu[0] + SHORT_TRIAL_COST => {
                    self.report(None);
                }
                received = self.executor.receive(), if self.calls.has_room() => {
                    let received = received?.bytes;
                    let parsed = parse(&received).filter(|(it, rest)| self.is_possible(it, rest));
                    let Some((message, payload)) = parsed else {
                        return self.condemn("its executor broke the protocol");
                    };
                    if let Err(error) = self.charge(&message, &payload) {
                        self.verdict = Some(error);
                        return None;
                    }
                    match message {
                        FromExecutor::Done(outcome) => done = Some(self.check(outcome)),
                        message => self.handle(message, payload, received.len()),
                    }
                }
                Some(()) = self.calls.join_next() => {}
            }
            if !self.created.are_within_bounds(self.grant.memory_bytes) {
                return self.condemn("its executor wrote more than it may");
            }
        }
        done
    }

    fn condemn<T>(&mut self, reason: &str) -> Option<T> {
        self.verdict = Some(Failure::Crashed(reason.into()).into());
        None
    }

    fn expectation(&self) -> Expectation {
        let is_measured = self.executor.process_id().is_some();
        let is_fetching = self.calls.awaits_store() || self.frontier_fetch.is_some();
        if !is_measured || self.awaits_memory || is_fetching {
            Expectation::Waiting
        } else if self.is_suspended {
            Expectation::Suspended
        } else {
            Expectation::Running
        }
    }

    async fn obey(&mut self, control: Control) {
        if let Control::Suspend | Control::Resume = control {
            self.is_suspended = matches!(control, Control::Suspend);
            self.stall_watch.note_signal();
        }
        match control {
            Control::Suspend => self.executor.suspend(),
            Control::Resume => self.executor.resume(),
            Control::Grow(bytes) => {
                self.driver.await_memory(bytes).await;
                (self.awaits_memory, self.grant.memory_bytes) = (false, bytes);
                self.executor.set_memory_limit(bytes);
            }
            Control::StopAt(cut) => {
                self.calls.send(Cost::default(), async move {
                    frame(&ToExecutor::StopAt(cut), &[], None)
                });
            }
            Control::Supply(frontier) => {
                if let Work::Sweep { frontier: own, .. } =
                    &mut Arc::make_mut(&mut self.grant.task).work
                {
                    *own = Some(frontier.clone());
                }
                let (driver, task) = (self.driver.clone(), self.grant.task.clone());
                let fetch = async move { Ok((frontier, fetch_files(&driver, &task.work).await?)) };
                self.frontier_fetch = Some(fetch.boxed());
            }
            Control::Preempted => self.is_preempted = true,
            Control::Kill => self.executor.kill(),
        }
    }

    fn give_frontier(&mut self, frontier: Blob, inputs: Inputs) {
        self.inputs = inputs;
        if let Some(number) = self.frontier_call {
            let reply = ToExecutor::Reply(number, Reply::Frontier(frontier));
            self.calls.send(Cost::default(), async move { frame(&reply, &[], None) });
        }
    }

    /// An executor may blame only a file that it was given.
    fn check(&self, outcome: Result<(), TaskError>) -> Result<(), TaskError> {
        match outcome {
            Err(TaskError::Missing(file)) if self.grant.task.work.files().contains(&file) => {
                outcome
            }
            Err(TaskError::Missing(_) | TaskError::Unreachable(_) | TaskError::Preempted) => {
                Err(Failure::Crashed("its executor made up an error".into()).into())
            }
            other => other,
        }
    }

    /// The scheduler relies on these without checking them again.
    fn is_possible(&mut self, message: &FromExecutor, payload: &[u8]) -> bool {
        let work = &self.grant.task.work;
        let may_seal = matches!(work, Work::Replay(ReplayOrder { bytes_max, .. }) if self.sealed_bytes < (*bytes_max).max(1));
        match *message {
            FromExecutor::Verified(id, _) => work.files().iter().any(|file| file.id == id),
            FromExecutor::Position(nonce, Position { at, end, .. }) if nonce == self.nonce => {
                (self.unsealed).is_some_and(|rest| at.max(rest.start) <= end && end <= rest.end)
            }
            FromExecutor::Inline(kind) => self.due.take(kind) && payload.len() <= INLINE_BYTES_MAX,
            FromExecutor::Saved(_) => {
                matches!(work, Work::Save { .. }) && self.due.take(OutputKind::Result)
            }
            FromExecutor::Written { content, bytes, .. } => {
                self.created.written_bytes() == Some(bytes)
                    && TaskFiles::may_have(bytes, self.grant.memory_bytes)
                    && match content {
                        Content::Summary(span) => self.unsealed.is_some_and(|rest| {
                            may_seal
                                && span.start == rest.start
                                && !span.is_empty()
                                && rest.includes(span)
                        }),
                        Content::Other(kind) => kind != OutputKind::Note && self.due.take(kind),
                    }
            }
            FromExecutor::Call(_, Call::Create) => !self.created.is_writing(),
            FromExecutor::Call(_, Call::AwaitFrontier) => {
                work.is_sweep() && self.frontier_call.is_none()
            }
            FromExecutor::Echo => false,
            FromExecutor::Done(Ok(())) => self.due.are_all_made(),
            FromExecutor::Call(..) | FromExecutor::Position(..) | FromExecutor::Done(_) => true,
        }
    }

    fn charge(&mut self, message: &FromExecutor, payload: &[u8]) -> Result<(), TaskError> {
        match *message {
            FromExecutor::Inline(_) => self.allowance.hold(payload.len(), self.grant.memory_bytes),
            FromExecutor::Written { content, bytes, .. } => {
                if matches!(content, Content::Other(kind) if !matches!(kind, OutputKind::Text { .. }))
                {
                    let room_bytes = self.driver.with_peer(|peer| peer.size().scratch_bytes);
                    self.allowance.keep_result(bytes, room_bytes)?;
                }
                self.allowance.hold(0, self.grant.memory_bytes)
            }
            FromExecutor::Call(_, Call::WriteGraph { .. }) => {
                self.allowance.store_object(payload.len(), &self.grant)
            }
            _ => Ok(()),
        }
    }

    fn handle(&mut self, message: FromExecutor, payload: Bytes, frame_bytes: usize) {
        let (kind, blob) = match message {
            FromExecutor::Call(number, call) => {
                let cost = Cost::of(&call, frame_bytes);
                return self.answer(number, call, payload, cost);
            }
            FromExecutor::Verified(id, stamp) => {
                // A copy of another node's file says nothing of this node's file with the same ID.
                if !self.inputs.files.keys().any(|&(_, fetched)| fetched == id.0) {
                    self.driver.files.trust(id, stamp);
                }
                return;
            }
            FromExecutor::Position(nonce, position) if nonce == self.nonce => {
                return self.report(Some(position));
            }
            FromExecutor::Position(..) | FromExecutor::Done(_) | FromExecutor::Echo => return,
            FromExecutor::Inline(kind) => (kind, Blob::Inline(payload)),
            FromExecutor::Saved(saved) => (OutputKind::Result, Blob::Saved(saved, None)),
            FromExecutor::Written { content, bytes, hash } => {
                let Some(file) = self.created.finish(bytes) else { return };
                match content {
                    Content::Other(kind) => {
                        (kind, Blob::Stored(self.driver.files.keep(file, bytes, hash, None)))
                    }
                    Content::Summary(span) => {
                        self.sealed_bytes += bytes;
                        self.unsealed.iter_mut().for_each(|rest| rest.start = span.end);
                        let file = self.driver.files.keep(
                            file,
                            bytes,
                            hash,
                            Some((self.grant.job.series.owner_of(span), span)),
                        );
                        self.count_summary(span, bytes);
                        return self.emit(Output::Summary(span, file));
                    }
                }
            }
        };
        self.emit(kind.of(blob));
    }

    fn count_summary(&mut self, span: Span, bytes: u64) {
        self.settle(Fate::Kept);
        let mut statistics = lock(&self.driver.statistics);
        statistics.instructions_logged += span.len();
        statistics.summary_bytes_sealed += bytes;
        let series = statistics.series_of(&self.grant.job);
        series.instructions_logged += span.len();
        series.summaries += 1;
    }

    fn settle(&mut self, fate: Fate) {
        let (work, cpu) = (&self.grant.task.work, std::mem::take(&mut self.unsettled_cpu));
        let mut statistics = lock(&self.driver.statistics);
        *statistics.settled.entry((work.name(), fate)).or_default() += cpu;
        if work.is_replay() {
            statistics.series_of(&self.grant.job).cpu += cpu;
        }
    }

    fn emit(&self, output: Output) {
        self.driver.with_peer(|peer| peer.task_emitted(self.grant.id, output));
    }

    fn report(&mut self, position: Option<Position>) {
        let usage = self.executor.usage();
        let mut statistics = lock(&self.driver.statistics);
        statistics.resident_bytes.insert(self.grant.executor, usage.resident_bytes);
        let all_bytes = statistics.resident_bytes.values().sum();
        statistics.peak_memory_bytes = statistics.peak_memory_bytes.max(all_bytes);
        let own = statistics.tasks.entry(self.activity).or_default();
        let spent = usage.cpu.saturating_sub(std::mem::replace(&mut self.cpu[1], usage.cpu));
        own.cpu += spent;
        self.unsettled_cpu += spent;
        own.peak_memory_bytes = own.peak_memory_bytes.max(usage.resident_bytes);
        let start = self.grant.task.work.span().map(|span| span.start);
        let activity = position.map_or(self.activity, |position| match position.phase {
            Phase::Sealing => "seal",
            Phase::Replaying if Some(position.at) >= start => "log",
            _ => "restore",
        });
        if std::mem::replace(&mut self.activity, activity) != activity {
            statistics.tasks.entry(activity).or_default().count += 1;
        }
        drop(statistics);
        let cpu = usage.cpu.saturating_sub(self.cpu[0]);
        let fetching = self.calls.take_fetching_time();
        if !self.is_suspended {
            self.blocked += fetching.saturating_sub(spent);
        }
        self.driver.with_peer(|peer| {
            peer.task_read(self.grant.id, self.reads.count(self.blocked));
            peer.task_advanced(self.grant.id, cpu, position);
        });
    }

    fn answer(&mut self, number: u64, call: Call, payload: Bytes, cost: Cost) {
        let reply = move |reply, file| frame(&ToExecutor::Reply(number, reply), &[], file);
        let with_bytes = move |outcome: Result<Option<Bytes>, String>| match outcome {
            Ok(Some(bytes)) => reply(Reply::Done, None).followed_by(bytes),
            Ok(None) => reply(Reply::NotFound, None).into(),
            Err(reason) => reply(Reply::Failed(reason), None).into(),
        };
        let written = |outcome| match outcome {
            Ok(()) => Reply::Done,
            Err(Failure::Graph(_)) => Reply::NotFound,
            Err(Failure::StoreFull(reason)) => Reply::Full(reason),
            Err(Failure::Unavailable(reason)) => Reply::Failed(reason),
            Err(failure) => Reply::Failed(failure.to_string()),
        };
        let (driver, series) = (self.driver.clone(), self.grant.job.series);
        let (id, policy) = (RecordingId(self.grant.job.graph), series.policy);
        let may_write = self.grant.job.graph_bytes_max().is_some();
        let desk = || lock(&self.driver.desks).get(&self.grant.job_id.query).cloned();
        let queue = if self.grant.job.is_one_task() && !self.grant.job.is_unasked {
            Queue::Narrow
        } else {
            Queue::Wide
        };
        match call {
            Call::Open(_) | Call::OpenItem(..) | Call::Create => {
                let (verdict, file) = self.open_or_create(&call);
                self.calls.send(cost, async move { reply(verdict, file) });
            }
            Call::AwaitFrontier => {
                self.frontier_call = Some(number);
                driver.with_peer(|peer| peer.task_awaits_handover(self.grant.id));
            }
            Call::ReadRecording { name, in_bulk } => {
                let (recording, followed) = (self.recording.clone(), desk().map(|it| it.length()));
                let reads = self.reads.clone();
                let read = async move {
                    // A follower goes from one length to the next within one task.
                    let recording = match followed {
                        Some(length) => Some(
                            driver.library.objects(length).await.map_err(|it| with_causes(&it))?,
                        ),
                        None => recording,
                    };
                    reads.read(recording, &name, in_bulk).await
                };
                self.calls.send(cost, read.map(with_bytes));
            }
            Call::Follower(call) => {
                let desk = desk().ok_or_else(|| "the stream is not on this node".to_owned());
                let idle_cores = self.driver.with_peer(|peer| peer.idle_cores());
                let answer = desk.and_then(|desk| desk.answer(call, &self.grant, idle_cores));
                self.calls.send(cost, async move { with_bytes(answer.map(|it| Some(it.into()))) });
            }
            Call::PrefetchGraph(reads) => self.calls.send(cost, async move {
                driver.graphs.prefetch((id, policy), &reads, queue).await;
                reply(Reply::Done, None)
            }),
            Call::ReadGraph(reads) => {
                self.calls.send(cost, async move {
                    with_bytes(driver.graphs.read((id, policy), &reads, queue).await)
                });
            }
            Call::WriteGraph { name } if may_write => self.calls.send(cost, async move {
                reply(written(driver.graphs.write(id, policy, &name, payload).await), None)
            }),
            Call::Publish(outcome) if self.grant.job.is_link() => {
                self.calls.send(cost, async move {
                    reply(written(driver.graphs.publish((id, policy), outcome).await), None)
                })
            }
            Call::WriteGraph { .. } | Call::Publish(_) => {
                self.calls
                    .send(cost, async move { with_bytes(Err("only linking may write".into())) });
            }
        }
    }

    fn open_or_create(&mut self, call: &Call) -> (Reply, Option<File>) {
        if let Call::OpenItem(file, index) = *call
            && let Some(range) = self.inputs.items.get(&(file.node.0, file.id.0, index))
        {
            let copy = self.inputs.item_file.as_ref().and_then(|copy| reopen(copy).ok());
            return (Reply::Item(range.clone()), copy);
        }
        let (Call::Open(file) | Call::OpenItem(file, _)) = call else {
            return match self.driver.create_file().and_then(|file| self.created.begin(file)) {
                Ok(file) => (Reply::Done, Some(file)),
                Err(error) => (Reply::Failed(error.to_string()), None),
            };
        };
        let opened = match self.inputs.files.get(&(file.node.0, file.id.0)) {
            Some(copy) => copy.open().ok().map(|copy| (copy, None)),
            None if file.node == self.driver.id && self.inputs.local.contains(&file.id) => {
                self.driver.files.get(file.id)
            }
            None => None,
        };
        match opened {
            Some((file, Some(stamp))) => (Reply::TrustedFile(stamp), Some(file)),
            Some((file, None)) => (Reply::Done, Some(file)),
            None => (Reply::NotFound, None),
        }
    }
}

async fn gather_inputs(
    driver: &Arc<Driver>,
    grant: &Grant,
) -> Result<(Option<Objects>, Inputs), TaskError> {
    let recording = match grant.task.work {
        Work::Replay(ReplayOrder { recording, .. }) => Some(recording),
        // Its length may expire while it waits.
        Work::Follow { duty: Duty::MergeVolumes, .. } => None,
        Work::Inspect { .. } | Work::Follow { .. } | Work::Scouting { .. } | Work::Sweep { .. } => {
            Some(grant.job.layout.recording)
        }
        _ if grant.job.may_run_guest_for_hubs(&grant.task.work) => Some(grant.job.layout.recording),
        Work::Read { .. } => grant.job.replayed_by_read().map(|_| grant.job.layout.recording),
        _ => None,
    };
    let recording = match recording {
        Some(id) => Some(driver.library.objects(RecordingId(id)).await.map_err(failure)?),
        None => None,
    };
    match grant.task.work {
        // Its frontier is fetched once it asks for that.
        Work::Sweep { .. } => Ok((recording, Inputs::default())),
        ref work => Ok((recording, fetch_files(driver, work).await?)),
    }
}

async fn fetch_files(driver: &Arc<Driver>, work: &Work) -> Result<Inputs, TaskError> {
    let (mut local, mut files, mut items) = (HashSet::new(), Vec::new(), Vec::new());
    for (file, item) in work.reads() {
        match item {
            _ if file.node == driver.id => _ = local.insert(file.id),
            Some(index) => items.push((file, index)),
            None => files.push(file),
        }
    }
    // All tasks of a step list their items in one order, and would go from holder to holder together.
    items.shuffle(&mut rand::rng());
    let copies = stream::iter(files).map(|file| copy(driver.clone(), file));
    let files = copies.buffer_unordered(FILES_FETCHED_AT_ONCE).try_collect().await?;
    let mut inputs = Inputs { local, files, ..Inputs::default() };
    let read = async |(file, index): (Stored, u32)| {
        let item = driver.read_item(file, index).await?;
        Ok::<_, TaskError>(((file.node.0, file.id.0, index), item))
    };
    let mut items = stream::iter(items).map(read).buffer_unordered(ITEMS_FETCHED_AT_ONCE);
    let mut offset = 0;
    while let Some((key, item)) = items.try_next().await? {
        let range = offset..offset + item.len();
        let file = inputs.item_file.take().map_or_else(|| driver.create_file(), Ok)?;
        inputs.item_file = Some(write_at(file, item.into(), offset as u64).await?);
        offset = range.end;
        inputs.items.insert(key, range);
    }
    Ok(inputs)
}

async fn write_at(file: File, bytes: Bytes, offset: u64) -> io::Result<File> {
    let write = move || file.write_all_at(&bytes, offset).map(|()| file);
    tokio::task::spawn_blocking(write).await.map_err(io::Error::other)?
}

async fn copy(driver: Arc<Driver>, file: Stored) -> Result<((u64, u64), Temporary), TaskError> {
    let (mut copy, mut offset) = (driver.create_file()?, 0);
    let mut pieces = pin!(driver.clone().read_file(file));
    while let Some(piece) = pieces.try_next().await? {
        let at = offset;
        offset += piece.len() as u64;
        copy = write_at(copy, piece, at).await?;
    }
    Ok(((file.node.0, file.id.0), driver.files.hold(copy)))
}
