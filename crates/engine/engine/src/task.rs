//! The front's side of one task: it fetches the inputs, starts the executor, and answers its calls.
//!
//! An executor runs guests' code and is not trusted. It is given only the files that its task names,
//! its own recording, and that recording's graph.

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
use contrail_executor::{Executor, Exit, Frame};
use contrail_machine::{InstructionCount, Span};
use contrail_recording::{InBulk, Recording, RecordingId};
use contrail_scheduler::{
    Blob, BlobId, Failure, Grant, Output, Phase, Position, Stored, TICK, TaskError, Work,
};
use futures::{FutureExt, Stream, StreamExt, TryStreamExt, stream};
use object_store::GetOptions;
use tokio::{sync::mpsc, task::JoinSet, time::timeout};

use crate::{
    driver::Driver,
    failure,
    files::reopen,
    graph_reads::Queue,
    lock,
    protocol::{Call, Content, FromExecutor, Order, Reply, ToExecutor, frame, parse},
    stalls::Stall,
    with_causes,
};

#[derive(Clone, Copy, Debug)]
pub(crate) enum Control {
    Suspend,
    Resume,
    Grow(u64),
    StopAt(InstructionCount),
    Kill,
}

struct Session {
    driver: Arc<Driver>,
    grant: Grant,
    executor: Executor,
    nonce: u128,
    recording: Option<Recording>,
    inputs: Inputs,
    /// The file that the executor is writing.
    created: Option<File>,
    /// Frames on their way, and calls that wait for the store.
    calls: JoinSet<()>,
    /// Each call holds a clone until its reply is ready. From then on it waits only for the executor.
    fetching: Arc<()>,
    /// The executor's CPU time when the task began, and when it was last counted.
    cpu: [Duration; 2],
    is_suspended: bool,
    /// It has filled its reservation, and the scheduler has been asked for more.
    awaits_memory: bool,
    /// For how many ticks it has had a core and nothing to wait for, and has not run.
    ticks_stalled: u32,
    ticks_stalled_max: u32,
    /// Under which name the CPU time is counted now.
    activity: &'static str,
    /// For a replay, the part of its span that has no summary yet.
    unsealed: Option<Span>,
    /// Why the front has ended the executor, if that is its own doing.
    verdict: Option<TaskError>,
}

/// The files that a task may open.
#[derive(Default)]
struct Inputs {
    local: HashSet<BlobId>,
    /// Copies of those that lie on other nodes, by node and ID.
    files: HashMap<(u64, u64), File>,
    /// A task may read thousands of items, so they share one file.
    items: HashMap<(u64, u64, u32), Range<usize>>,
    item_file: Option<File>,
}

/// A process that waits for a disk cannot die, so its exit is not waited for any longer than this.
pub(crate) const EXIT_TIMEOUT: Duration = Duration::from_secs(10);
const FILES_FETCHED_AT_ONCE: usize = 8;
/// Most items are small, so their time goes into round trips.
const ITEMS_FETCHED_AT_ONCE: usize = 16;
/// The store's limit on a chunk is far lower. This only keeps a hostile store from filling the memory.
const OBJECT_BYTES_MAX: u64 = 256 << 20;

pub(crate) async fn run(
    driver: Arc<Driver>,
    grant: Grant,
    executor: Option<Executor>,
    mut controls: mpsc::UnboundedReceiver<Control>,
) {
    let (id, executor_id) = (grant.id, grant.executor);
    let executor = executor.map_or_else(|| driver.config.launcher.spawn(), Ok);
    let (outcome, survivor) = match executor {
        Ok(executor) => Session::new(driver.clone(), grant, executor).run(&mut controls).await,
        Err(error) => {
            (Err(Failure::OverBudget(format!("no executor starts: {error}")).into()), None)
        }
    };
    let retained_bytes = survivor.as_ref().map(|executor| executor.usage().resident_bytes);
    lock(&driver.idle).extend(survivor.map(|executor| (executor_id, executor)));
    lock(&driver.running).remove(&id);
    driver.with_peer(|peer| peer.task_ended(id, outcome, retained_bytes));
}

impl Session {
    fn new(driver: Arc<Driver>, grant: Grant, executor: Executor) -> Session {
        let activity = if grant.task.work.is_replay() { "restore" } else { grant.task.work.name() };
        lock(&driver.statistics).tasks.entry(activity).or_default().count += 1;
        let (recording, inputs, created, calls) = Default::default();
        let (cpu, nonce) = ([executor.usage().cpu; 2], rand::random());
        let unsealed = grant.task.work.span().filter(|_| grant.task.work.is_replay());
        let ticks_stalled_max = lock(&driver.stalls).limit_ticks(Stall::of(&grant));
        Session {
            driver,
            grant,
            executor,
            nonce,
            recording,
            inputs,
            created,
            calls,
            fetching: Arc::default(),
            cpu,
            is_suspended: false,
            awaits_memory: false,
            ticks_stalled: 0,
            ticks_stalled_max,
            activity,
            unsealed,
            verdict: None,
        }
    }

    /// Also returns the executor, if it can be given another task.
    async fn run(
        mut self,
        controls: &mut mpsc::UnboundedReceiver<Control>,
    ) -> (Result<(), TaskError>, Option<Executor>) {
        let outcome = match self.prepare(controls).await {
            Ok(early) => {
                let later = stream::poll_fn(|context| controls.poll_recv(context));
                self.converse(stream::iter(early).chain(later)).await
            }
            Err(error) => Some(Err(error)),
        };
        self.report(None);
        if let Some(outcome) = outcome {
            // A call that the task left behind must not be answered in the middle of the next task.
            self.calls.shutdown().await;
            self.executor.resume();
            return (outcome, Some(self.executor));
        }
        self.executor.kill();
        let stalled = || (Err(Failure::Unavailable("an executor has stalled".into()).into()), None);
        if self.is_stalled() {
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
                return (Err(Failure::Unavailable("an executor was killed".into()).into()), None);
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
        let requests_at_once = self.recording.as_ref().map_or(0, Recording::requests_at_once);
        let order = Order { nonce: self.nonce, job, task, memory_bytes, threads, requests_at_once };
        self.executor.set_memory_limit(memory_bytes);
        // An executor may stop at its limit before it has read all of a large order, so the order is
        // sent within the loop. It is polled first, so that no other frame overtakes it.
        let executor = self.executor.clone();
        let mut sending = pin!(executor.send(frame(&ToExecutor::Run(order), &[], None)).fuse());
        let mut ticks = tokio::time::interval_at(tokio::time::Instant::now() + TICK, TICK);
        ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                biased;
                // If the executor has died, receiving finds out why.
                _ = &mut sending => {}
                control = controls.next() => match control? {
                    Control::Kill => return None,
                    control => self.obey(control),
                },
                () = self.executor.limit_passed(), if !self.awaits_memory => {
                    self.awaits_memory = true;
                    if !self.driver.with_peer(|peer| peer.task_outgrew(self.grant.id)) {
                        self.verdict = Some(TaskError::OutOfMemory);
                        return None;
                    }
                }
                _ = ticks.tick() => {
                    self.ticks_stalled = if self.should_run() { self.ticks_stalled + 1 } else { 0 };
                    self.report(None);
                    if self.is_stalled() {
                        return None;
                    }
                }
                received = self.executor.receive() => match parse(&received?.bytes) {
                    Some((FromExecutor::Done(outcome), _)) => return Some(self.check(outcome)),
                    Some((message, payload)) if self.is_possible(&message) => {
                        self.handle(message, payload);
                    }
                    _ => {
                        let lie = Failure::Crashed("its executor broke the protocol".into());
                        self.verdict = Some(lie.into());
                        return None;
                    }
                },
                Some(_) = self.calls.join_next() => {}
            }
        }
    }

    /// Whether the executor's CPU time should be growing. That of a thread is not measured.
    fn should_run(&self) -> bool {
        let awaits_store = Arc::strong_count(&self.fetching) > 1;
        let is_measured = self.executor.process_id().is_some();
        is_measured && !self.is_suspended && !self.awaits_memory && !awaits_store
    }

    fn is_stalled(&self) -> bool {
        self.ticks_stalled >= self.ticks_stalled_max
    }

    fn obey(&mut self, control: Control) {
        if let Control::Suspend | Control::Resume = control {
            self.is_suspended = matches!(control, Control::Suspend);
        }
        match control {
            Control::Suspend => self.executor.suspend(),
            Control::Resume => self.executor.resume(),
            Control::Grow(bytes) => {
                self.awaits_memory = false;
                self.executor.set_memory_limit(bytes);
            }
            Control::StopAt(cut) => {
                self.send(async move { frame(&ToExecutor::StopAt(cut), &[], None) })
            }
            Control::Kill => self.executor.kill(),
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
    fn is_possible(&self, message: &FromExecutor) -> bool {
        let work = &self.grant.task.work;
        match *message {
            FromExecutor::Verified(id) => work.files().iter().any(|file| file.id == id),
            FromExecutor::Position(nonce, Position { at, end, .. }) if nonce == self.nonce => {
                (self.unsealed).is_some_and(|rest| at.max(rest.start) <= end && end <= rest.end)
            }
            FromExecutor::Inline(_) => !work.is_replay(),
            FromExecutor::Written { content, bytes, .. } => {
                let file = self.created.as_ref().and_then(|file| file.metadata().ok());
                file.is_some_and(|file| file.len() == bytes)
                    && match content {
                        Content::Summary(span) => self.unsealed.is_some_and(|rest| {
                            span.start == rest.start && !span.is_empty() && rest.includes(span)
                        }),
                        Content::Other(_) => !work.is_replay(),
                    }
            }
            FromExecutor::Call(..) | FromExecutor::Position(..) | FromExecutor::Done(_) => true,
        }
    }

    fn handle(&mut self, message: FromExecutor, payload: Bytes) {
        let (kind, blob) = match message {
            FromExecutor::Call(number, call) => return self.answer(number, call, payload),
            FromExecutor::Verified(id) => {
                // A copy of another node's file says nothing of this node's file with the same ID.
                if !self.inputs.files.keys().any(|&(_, fetched)| fetched == id.0) {
                    self.driver.files.trust(id);
                }
                return;
            }
            FromExecutor::Position(nonce, position) if nonce == self.nonce => {
                return self.report(Some(position));
            }
            FromExecutor::Position(..) | FromExecutor::Done(_) => return,
            FromExecutor::Inline(kind) => (kind, Blob::Inline(payload)),
            FromExecutor::Written { content, bytes, hash } => {
                let Some(file) = self.created.take() else { return };
                match content {
                    Content::Other(kind) => {
                        (kind, Blob::Stored(self.driver.files.keep(file, bytes, hash, None)))
                    }
                    Content::Summary(span) => {
                        self.unsealed.iter_mut().for_each(|rest| rest.start = span.end);
                        let file = self.driver.files.keep(
                            file,
                            bytes,
                            hash,
                            Some((self.grant.job.series.owner_of(span), span)),
                        );
                        let mut statistics = lock(&self.driver.statistics);
                        statistics.instructions_logged += span.len();
                        statistics.summary_bytes_sealed += bytes;
                        drop(statistics);
                        return self.emit(Output::Summary(span, file));
                    }
                }
            }
        };
        self.emit(kind.of(blob));
    }

    fn emit(&self, output: Output) {
        self.driver.with_peer(|peer| peer.task_emitted(self.grant.id, output));
    }

    fn report(&mut self, position: Option<Position>) {
        let usage = self.executor.usage();
        if usage.cpu != self.cpu[1] {
            self.ticks_stalled = 0;
        }
        let mut statistics = lock(&self.driver.statistics);
        statistics.resident_bytes.insert(self.grant.executor, usage.resident_bytes);
        let all_bytes = statistics.resident_bytes.values().sum();
        statistics.peak_memory_bytes = statistics.peak_memory_bytes.max(all_bytes);
        let own = statistics.tasks.entry(self.activity).or_default();
        own.cpu += usage.cpu.saturating_sub(std::mem::replace(&mut self.cpu[1], usage.cpu));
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
        self.driver.with_peer(|peer| peer.task_advanced(self.grant.id, cpu, position));
    }

    fn answer(&mut self, number: u64, call: Call, payload: Bytes) {
        let reply = move |reply, payload: &[u8], file| {
            frame(&ToExecutor::Reply(number, reply), payload, file)
        };
        let with_bytes = move |outcome: Result<Option<Bytes>, String>| match outcome {
            Ok(Some(bytes)) => reply(Reply::Done, &bytes, None),
            Ok(None) => reply(Reply::NotFound, &[], None),
            Err(reason) => reply(Reply::Failed(reason), &[], None),
        };
        let (driver, series) = (self.driver.clone(), self.grant.job.series);
        let (id, policy, may_write) =
            (RecordingId(self.grant.job.layout.recording), series.policy, self.grant.job.is_link());
        let queue = if self.grant.job.is_one_task() { Queue::Narrow } else { Queue::Wide };
        match call {
            Call::Open(_) | Call::OpenItem(..) | Call::Create => {
                let (verdict, file) = self.open_or_create(&call);
                self.send(async move { reply(verdict, &[], file) });
            }
            Call::ReadRecording { name, in_bulk } => {
                let recording = self.recording.clone();
                self.send(
                    async move { with_bytes(read_recording(recording, &name, in_bulk).await) },
                );
            }
            Call::PrefetchGraph(reads) => self.send(async move {
                driver.graphs.prefetch((id, policy), &reads, queue).await;
                reply(Reply::Done, &[], None)
            }),
            Call::ReadGraph(reads) => {
                self.send(async move {
                    with_bytes(driver.graphs.read((id, policy), &reads, queue).await)
                });
            }
            Call::WriteGraph { name } if may_write => self.send(async move {
                with_bytes(
                    driver
                        .graphs
                        .write(id, policy, &name, payload)
                        .await
                        .map(|()| Some(Bytes::new())),
                )
            }),
            Call::Publish(outcome) if may_write => self.send(async move {
                with_bytes(
                    driver.graphs.publish(id, policy, outcome).await.map(|()| Some(Bytes::new())),
                )
            }),
            Call::WriteGraph { .. } | Call::Publish(_) => {
                self.send(async move { with_bytes(Err("only linking may write".into())) });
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
            self.driver.graphs.reads.cache.give_way();
            let created = self.driver.files.create().and_then(|file| Ok((file.try_clone()?, file)));
            return match created {
                Ok((theirs, ours)) => {
                    self.created = Some(ours);
                    (Reply::Done, Some(theirs))
                }
                Err(error) => (Reply::Failed(error.to_string()), None),
            };
        };
        let opened = match self.inputs.files.get(&(file.node.0, file.id.0)) {
            Some(copy) => reopen(copy).ok().map(|copy| (copy, false)),
            None if file.node == self.driver.id && self.inputs.local.contains(&file.id) => {
                self.driver.files.get(file.id)
            }
            None => None,
        };
        match opened {
            Some((file, true)) => (Reply::TrustedFile, Some(file)),
            Some((file, false)) => (Reply::Done, Some(file)),
            None => (Reply::NotFound, None),
        }
    }

    /// A suspended executor reads nothing, so no frame is waited for.
    fn send(&mut self, frame: impl Future<Output = Frame> + Send + 'static) {
        let (executor, fetching) = (self.executor.clone(), self.fetching.clone());
        self.calls.spawn(async move {
            let frame = frame.await;
            drop(fetching);
            _ = executor.send(frame).await;
        });
    }
}

async fn gather_inputs(
    driver: &Arc<Driver>,
    grant: &Grant,
) -> Result<(Option<Recording>, Inputs), TaskError> {
    let recording = match grant.task.work {
        Work::Replay { recording, .. } => Some(recording),
        Work::Inspect { .. } => Some(grant.job.layout.recording),
        _ => None,
    };
    if let Some(recording) = recording {
        let recording = driver.library.open(RecordingId(recording)).await;
        return Ok((Some(recording.map_err(failure)?), Inputs::default()));
    }
    let (mut local, mut files, mut items) = (HashSet::new(), Vec::new(), Vec::new());
    for (file, item) in grant.task.work.reads() {
        match item {
            _ if file.node == driver.id => _ = local.insert(file.id),
            Some(index) => items.push((file, index)),
            None => files.push(file),
        }
    }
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
        let file = inputs.item_file.take().map_or_else(|| driver.files.create(), Ok)?;
        inputs.item_file = Some(write_at(file, item.into(), offset as u64).await?);
        offset = range.end;
        inputs.items.insert(key, range);
    }
    Ok((None, inputs))
}

async fn write_at(file: File, bytes: Bytes, offset: u64) -> io::Result<File> {
    let write = move || file.write_all_at(&bytes, offset).map(|()| file);
    tokio::task::spawn_blocking(write).await.map_err(io::Error::other)?
}

async fn copy(driver: Arc<Driver>, file: Stored) -> Result<((u64, u64), File), TaskError> {
    driver.graphs.reads.cache.give_way();
    let (mut copy, mut offset) = (driver.files.create()?, 0);
    let mut pieces = pin!(driver.read_file(file));
    while let Some(piece) = pieces.try_next().await? {
        let at = offset;
        offset += piece.len() as u64;
        copy = write_at(copy, piece, at).await?;
    }
    Ok(((file.node.0, file.id.0), copy))
}

async fn read_recording(
    recording: Option<Recording>,
    name: &str,
    in_bulk: bool,
) -> Result<Option<Bytes>, String> {
    let recording = recording.ok_or("this task may not read the recording")?;
    // A node's cache of chunks is shared by all recordings, and gives whatever is asked of it.
    if !recording.manifest().names(name) {
        return Ok(None);
    }
    let mut options = GetOptions::default();
    if in_bulk {
        options.extensions.insert(InBulk);
    }
    match recording.store().get_opts(&name.into(), options).await {
        Ok(object) if object.meta.size > OBJECT_BYTES_MAX => Ok(None),
        Ok(object) => object.bytes().await.map(Some).map_err(|error| with_causes(&error)),
        Err(object_store::Error::NotFound { .. }) => Ok(None),
        Err(error) => Err(with_causes(&error)),
    }
}
