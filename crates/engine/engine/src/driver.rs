//! Carries out what the peer decides.
//!
//! The peer sits behind a lock, and whichever thread has news takes it. Effects are handed on under
//! that lock, so that they keep their order, and none of them waits for anything.

use std::{
    collections::HashMap,
    fmt,
    fs::File,
    io,
    sync::{
        Arc, Mutex, Weak,
        mpsc::{Receiver, SyncSender, sync_channel},
    },
    thread,
    time::{Duration, Instant},
};

use bytes::Bytes;
use contrail_executor::Executor;
use contrail_plans::make_plan;
use contrail_scheduler::{
    Effect, Event, ExecutorId, JobId, Limits, Message, NodeId, Peer, QueryId, Series,
    SeriesPlanners, Stored, TICK, TaskError, TaskId,
};
use futures::{Stream, StreamExt, stream};
use tokio::{
    runtime::Handle,
    sync::{Notify, mpsc, watch},
    time::timeout,
};
use tokio_util::task::TaskTracker;

use crate::{
    Config, DiskCache, Library, Statistics, Transport,
    files::{Entry, Files, PIECE_BYTES},
    graph_cache::PageCache,
    graphs::Graphs,
    lock,
    planner_thread::{self, News, PlannerThread},
    probe,
    stalls::Stalls,
    stream::Desk,
    task::{self, Control, EXIT_TIMEOUT, Idle},
};

pub(crate) struct Driver {
    pub(crate) id: NodeId,
    pub(crate) config: Config,
    pub(crate) library: Arc<dyn Library>,
    pub(crate) files: Files,
    pub(crate) graphs: Graphs,
    pub(crate) store_is_down: watch::Sender<bool>,
    pub(crate) runtime: Handle,
    pub(crate) statistics: Mutex<Statistics>,
    /// The executors that have no task.
    pub(crate) idle: Mutex<HashMap<ExecutorId, Idle>>,
    /// What retired executors hold until they have ended. The scheduler counts it as free.
    retiring_bytes: watch::Sender<u64>,
    pub(crate) running: Mutex<HashMap<TaskId, mpsc::UnboundedSender<Control>>>,
    pub(crate) stalls: Mutex<Stalls>,
    /// Who waits for news of each job.
    pub(crate) wakers: Mutex<HashMap<JobId, Arc<Notify>>>,
    /// Those of this node's streams, by the job of their follower's task.
    pub(crate) desks: Mutex<HashMap<QueryId, Arc<Desk>>>,
    /// Other nodes' messages, on their way to the peer.
    inbox: SyncSender<(NodeId, Message)>,
    pub(crate) planners: PlannerThread,
    peer: Mutex<Peer>,
    transport: Arc<dyn Transport>,
    /// Tasks, and executors and files on their way out.
    chores: TaskTracker,
    /// What the files may take if they are kept in memory.
    files_bytes_max: u64,
    /// What summaries may take, even while jobs use them.
    summary_bytes_max: u64,
    started_at: Instant,
    ticked_at: Mutex<Instant>,
}

/// The front's own part of the memory, for the program's pages, the scheduler, cached blocks and
/// text on its way, is this much and one part in this many of the whole.
const FRONT_BYTES: u64 = 32 << 20;
const FRONT_MEMORY_DIVISOR: u64 = 16;
/// A task may overlap with dying executors by one part in this many of the memory, which comes out
/// of the front's. So a lookup need not wait for them.
const OVERLAP_DIVISOR: u64 = 64;
/// Summaries may take this much of the disk's free room, and each job's other files the rest.
const SUMMARY_DISK_PERCENT: u64 = 60;
/// While those other files are few, summaries may fill up to this much together with them.
const FILES_DISK_PERCENT: u64 = 85;
/// The text that nobody has taken yet may fill one part in this many of the room for a job's files, in
/// equal shares for the cores. Parts are taken in order, so whatever one has beyond its share is made
/// while all other cores wait.
const UNREAD_TEXT_DIVISOR: u64 = 4;
const UNREAD_TEXT_BYTES_MIN: u64 = 64 << 20;
const UNREAD_TEXT_BYTES_MAX: u64 = 1 << 30;
/// A node that has not sent a piece of a file in this time is taken to be out of reach.
const PIECE_TIMEOUT: Duration = Duration::from_secs(5);
/// Further messages are dropped, and their senders repeat them.
pub(crate) const INBOX_MESSAGES_MAX: usize = 4096;
const PIECES_AT_ONCE: usize = 4;
const UNRESPONSIVE_AFTER: Duration = Duration::from_secs(3);

impl Driver {
    pub(crate) fn start(
        id: NodeId,
        config: Config,
        library: Arc<dyn Library>,
        transport: Arc<dyn Transport>,
        summary_bytes_max: u64,
    ) -> io::Result<Arc<Driver>> {
        let files = Files::open(id, config.cache.as_deref(), config.trust)?;
        let front_bytes = FRONT_BYTES + config.memory_bytes / FRONT_MEMORY_DIVISOR;
        let mut pool_bytes = config.memory_bytes.saturating_sub(front_bytes);
        let files_bytes_max = if files.is_in_memory() { pool_bytes / 2 } else { u64::MAX };
        if files.is_in_memory() {
            pool_bytes -= files_bytes_max;
        }
        let cached_bytes = library.disk_cache().map_or(0, DiskCache::bytes);
        let disk_bytes = (files.free_bytes() + cached_bytes).min(files_bytes_max);
        let scratch_bytes = disk_bytes / 100 * (100 - SUMMARY_DISK_PERCENT);
        let unread_text_bytes =
            scratch_bytes / UNREAD_TEXT_DIVISOR / u64::from(config.cores.max(1));
        let limits = Limits {
            memory_bytes: pool_bytes,
            scratch_bytes,
            unread_text_bytes: unread_text_bytes
                .clamp(UNREAD_TEXT_BYTES_MIN, UNREAD_TEXT_BYTES_MAX),
            ..Limits::new(config.cores.max(1), config.cores_per_query.max(1), config.cache_bytes)
        };
        let mut peer = Peer::new(id, limits, make_plan);
        files
            .recover()?
            .into_iter()
            .for_each(|(series, span, file)| peer.adopt(series, span, file));

        let graph_cache_bytes = if files.is_in_memory() { 0 } else { config.graph_cache_bytes };
        let pages = PageCache::new(files.folder().to_owned(), graph_cache_bytes)
            .within_memory(front_bytes / 4);
        let (statistics, idle, running, wakers, chores) = Default::default();
        let (inbox, messages) = sync_channel(INBOX_MESSAGES_MAX);
        let (planners, news) = PlannerThread::new();
        let driver = Arc::new(Driver {
            id,
            graphs: Graphs::new(library.clone(), config.trust, front_bytes / 8, pages),
            store_is_down: watch::Sender::new(false),
            config,
            library,
            files,
            runtime: Handle::current(),
            statistics,
            idle,
            retiring_bytes: watch::Sender::new(0),
            running,
            stalls: Mutex::default(),
            wakers,
            desks: Mutex::default(),
            inbox,
            planners,
            peer: Mutex::new(peer),
            transport,
            chores,
            files_bytes_max,
            summary_bytes_max,
            started_at: Instant::now(),
            ticked_at: Mutex::new(Instant::now()),
        });
        driver.measure_disk();
        let weak = Arc::downgrade(&driver);
        planner_thread::spawn(weak.clone(), SeriesPlanners::new(id, limits, make_plan), news)?;
        thread::Builder::new().name("scheduler".into()).spawn(move || feed(&weak, &messages))?;
        Ok(driver)
    }

    pub(crate) fn with_peer<T>(self: &Arc<Self>, act: impl FnOnce(&mut Peer) -> T) -> T {
        // After a panic the peer's state cannot be trusted. Dying lets the others take over.
        let mut peer = self.peer.lock().unwrap_or_else(|_| std::process::abort());
        peer.set_trace_time(self.age());
        let result = act(&mut peer);
        peer.take_effects().into_iter().for_each(|effect| self.perform(effect));
        result
    }

    /// Never waits. A message that finds its inbox full is dropped, and its sender repeats it.
    pub(crate) fn deliver(&self, from: NodeId, message: Message) {
        match message.is_for_series_planner() {
            true => self.planners.tell(News::Message(from, message)),
            false => _ = self.inbox.try_send((from, message)),
        }
    }

    pub(crate) fn age(&self) -> Duration {
        self.started_at.elapsed()
    }

    pub(crate) fn cores_for_query(&self) -> u32 {
        lock(&self.peer).cores_for_query()
    }

    /// Returns once a query on the series should do without its graph: the store is down, and workers
    /// seem to hold the summaries. Without those, a replay would only wait for the store as well.
    pub(crate) async fn prefers_summaries(&self, series: Series) {
        let mut store_is_down = self.store_is_down.subscribe();
        _ = store_is_down.wait_for(|is_down| *is_down).await;
        if !lock(&self.peer).has_summaries(series) {
            std::future::pending().await
        }
    }

    pub(crate) fn is_responsive(&self) -> bool {
        lock(&self.ticked_at).elapsed().max(self.planners.time_since_tick()) < UNRESPONSIVE_AFTER
    }

    pub(crate) fn statistics(&self) -> Statistics {
        let peer = lock(&self.peer);
        let (load, is_sick) = (peer.load(), peer.is_sick());
        let cores_wanted = peer.cores_wanted() + self.planners.cores_wanted();
        Statistics { load, is_sick, cores_wanted, ..lock(&self.statistics).clone() }
    }

    /// A file of this node's or another's, in order and unverified.
    pub(crate) fn read_file(
        self: Arc<Self>,
        file: Stored,
    ) -> impl Stream<Item = Result<Bytes, TaskError>> {
        let read = move |offset: u64| {
            let driver = self.clone();
            async move {
                let piece = driver.read_piece(file, None, offset).await?;
                let len = PIECE_BYTES.min(file.bytes - offset);
                (piece.len() as u64 == len).then_some(piece).ok_or(TaskError::Missing(file))
            }
        };
        stream::iter((0..file.bytes).step_by(PIECE_BYTES as usize))
            .map(read)
            .buffered(PIECES_AT_ONCE)
    }

    /// One item of a bundle on any node. Only a piece that is not full shows where it ends.
    pub(crate) async fn read_item(&self, file: Stored, index: u32) -> Result<Vec<u8>, TaskError> {
        let mut item = Vec::new();
        while item.len() as u64 <= file.bytes {
            let piece = self.read_piece(file, Some(index), item.len() as u64).await?;
            item.extend_from_slice(&piece);
            if (piece.len() as u64) < PIECE_BYTES {
                return Ok(item);
            }
        }
        Err(TaskError::Missing(file))
    }

    async fn read_piece(
        &self,
        file: Stored,
        item: Option<u32>,
        offset: u64,
    ) -> Result<Bytes, TaskError> {
        let piece = match file.node == self.id {
            true => self.files.read_piece(file.id, item, offset).await,
            false => {
                timeout(PIECE_TIMEOUT, self.transport.read_blob(file.node, file.id, item, offset))
                    .await
                    .ok()
                    .and_then(Result::ok)
                    .ok_or(TaskError::Unreachable(file))?
            }
        };
        piece.ok_or(TaskError::Missing(file))
    }

    pub(crate) fn is_shutting_down(&self) -> bool {
        self.chores.is_closed()
    }

    pub(crate) async fn shut_down(self: &Arc<Self>) {
        lock(&self.running).values().for_each(|task| _ = task.send(Control::Kill));
        self.chores.close();
        while !self.chores.is_empty() || !lock(&self.idle).is_empty() {
            self.retire_idle_executors();
            self.chores.wait().await;
        }
        // Left to the end of the process, the kernel would free them one after another.
        self.files.remove_temporary().into_iter().for_each(|entry| self.begin_deleting(entry));
        self.chores.wait().await;
        self.files.remove_overflow();
    }

    fn begin_deleting(self: &Arc<Self>, entry: Entry) {
        let driver = self.clone();
        self.chores.spawn_blocking_on(move || driver.files.delete(entry), &self.runtime);
    }

    /// Makes a file for a task. The caches first make room for it, if room is short.
    pub(crate) fn create_file(&self) -> io::Result<File> {
        self.caches().for_each(DiskCache::give_way);
        self.files.create()
    }

    /// For a task that is over budget, while it still has its files. Its next attempt may not fail for a cache, so
    /// this returns only once the room is free.
    pub(crate) async fn empty_caches_if_disk_is_full(self: &Arc<Self>) {
        // The write that failed may have been long, and other tasks may have given room back since.
        let is_full = self.files.free_bytes() <= self.with_peer(|peer| peer.size().scratch_bytes);
        if is_full {
            self.with_peer(Peer::forget_summaries);
            let driver = self.clone();
            let empty = move || {
                driver.caches().for_each(DiskCache::empty);
                driver.files.finish_deleting_summaries();
            };
            _ = tokio::task::spawn_blocking(empty).await;
        }
    }

    fn caches(&self) -> impl Iterator<Item = &dyn DiskCache> {
        self.library.disk_cache().into_iter().chain([&self.graphs.reads.cache as &dyn DiskCache])
    }

    /// The scheduler need not know. A task that is given one of these starts another in its place.
    pub(crate) fn retire_idle_executors(self: &Arc<Self>) {
        let idle: Vec<ExecutorId> = lock(&self.idle).keys().copied().collect();
        idle.into_iter().for_each(|executor| self.perform(Effect::Retire(executor)));
    }

    pub(crate) fn perform(self: &Arc<Self>, effect: Effect) {
        let control = |task, control| _ = lock(&self.running).get(&task).map(|to| to.send(control));
        if let Effect::Retire(executor) = &effect {
            lock(&self.statistics).resident_bytes.remove(executor);
        }
        match effect {
            Effect::Send(to, message) if to == self.id => self.deliver(to, message),
            Effect::Send(to, message) => {
                self.transport.send(to, message.encode(), message.mentions())
            }
            Effect::Start(_) | Effect::Probe if self.is_shutting_down() => {}
            Effect::Probe => _ = self.chores.spawn_on(probe::run(self.clone()), &self.runtime),
            Effect::Start(grant) => {
                let (sender, controls) = mpsc::unbounded_channel();
                lock(&self.running).insert(grant.id, sender);
                let executor = lock(&self.idle).remove(&grant.executor);
                self.chores
                    .spawn_on(task::run(self.clone(), grant, executor, controls), &self.runtime);
            }
            Effect::Suspend(task) => control(task, Control::Suspend),
            Effect::Resume(task) => control(task, Control::Resume),
            Effect::Grow(task, bytes) => control(task, Control::Grow(bytes)),
            Effect::StopAt(task, cut) => control(task, Control::StopAt(cut)),
            Effect::Supply(task, frontier) => control(task, Control::Supply(frontier)),
            Effect::Kill(task) => control(task, Control::Kill),
            Effect::Retire(id) => {
                if let Some(Idle { executor, .. }) = lock(&self.idle).remove(&id) {
                    self.retire(executor);
                }
            }
            Effect::Delete(blob) => {
                if let Some(entry) = self.files.remove(blob) {
                    if let Some((series, span)) = self.files.summary_in(&entry) {
                        lock(&self.statistics).note_eviction(series, span.len());
                    }
                    self.begin_deleting(entry);
                }
            }
            Effect::Wake(job) => _ = lock(&self.wakers).get(&job).map(|waker| waker.notify_one()),
            Effect::Event(query, event) => {
                match event {
                    Event::Preempted { task, .. } => control(task, Control::Preempted),
                    Event::ScoutsGivenUp { cpu } => lock(&self.statistics).scouts_given_up += cpu,
                    _ => {}
                }
                log(query, &event);
            }
        }
    }

    fn retire(&self, executor: Executor) {
        let bytes = executor.usage().resident_bytes;
        executor.kill();
        self.withhold_memory(bytes, async move { drop(executor.exit().await) });
    }

    /// Keeps a dying executor's memory from new tasks until its `exit`.
    pub(crate) fn withhold_memory(
        &self,
        bytes: u64,
        exit: impl Future<Output = ()> + Send + 'static,
    ) {
        let retiring_bytes = self.retiring_bytes.clone();
        retiring_bytes.send_modify(|sum| *sum += bytes);
        let exit = async move {
            _ = timeout(EXIT_TIMEOUT, exit).await;
            retiring_bytes.send_modify(|sum| *sum -= bytes);
        };
        self.chores.spawn_on(exit, &self.runtime);
    }

    /// Returns once a task can fill a reservation of `bytes`. On a busy machine, the executor whose
    /// memory that was may take longer to die than the task takes to fill it.
    pub(crate) async fn await_memory(&self, bytes: u64) {
        let overlap_max = self.config.memory_bytes / OVERLAP_DIVISOR;
        let mut retiring_bytes = self.retiring_bytes.subscribe();
        let is_free = retiring_bytes.wait_for(|&retiring| retiring.min(bytes) <= overlap_max);
        _ = timeout(EXIT_TIMEOUT, is_free).await;
    }

    fn measure_disk(self: &Arc<Self>) {
        // The caches give their room back when that is needed, so it counts as free.
        self.caches().for_each(DiskCache::give_way);
        let free_bytes = self.files.free_bytes() + self.caches().map(DiskCache::bytes).sum::<u64>();
        self.with_peer(|peer| {
            let load = peer.load();
            let disk_bytes =
                (free_bytes + load.summary_bytes + load.scratch_bytes).min(self.files_bytes_max);
            let [least, most] =
                [SUMMARY_DISK_PERCENT, FILES_DISK_PERCENT].map(|it| disk_bytes / 100 * it);
            // Files in memory must keep to their limit even between two measurements.
            let spare =
                if self.files.is_in_memory() { 0 } else { most.saturating_sub(load.scratch_bytes) };
            peer.set_summary_room(spare.max(least).min(self.summary_bytes_max));
            peer.set_scratch_room(disk_bytes / 100 * (100 - SUMMARY_DISK_PERCENT));
        });
    }
}

impl fmt::Debug for Driver {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Driver").field("config", &self.config).finish_non_exhaustive()
    }
}

fn log(query: QueryId, event: &Event) {
    match event.is_routine() {
        true => tracing::debug!(target: "contrail_scheduler", %query, ?event, "decided"),
        false => tracing::info!(target: "contrail_scheduler", %query, ?event, "decided"),
    }
}

/// Gives the peer its messages and its ticks.
fn feed(driver: &Weak<Driver>, inbox: &Receiver<(NodeId, Message)>) {
    const TICKS_PER_DISK_MEASUREMENT: u64 = 10;
    let (mut ticks, mut next_tick) = (0, Instant::now() + TICK);
    loop {
        let first = inbox.recv_timeout(next_tick.saturating_duration_since(Instant::now())).ok();
        let Some(driver) = driver.upgrade() else { return };
        let began_at = Instant::now();
        let is_due = began_at >= next_tick;
        driver.with_peer(|peer| {
            let messages = first.into_iter().chain(inbox.try_iter().take(INBOX_MESSAGES_MAX));
            messages.for_each(|(from, message)| peer.receive(from, message));
            if is_due {
                peer.tick();
            }
        });
        if is_due {
            (ticks, next_tick) = (ticks + 1, began_at + TICK);
            *lock(&driver.ticked_at) = Instant::now();
            if ticks % TICKS_PER_DISK_MEASUREMENT == 0 {
                // A stalled disk must not stop the heartbeats.
                driver.runtime.clone().spawn_blocking(move || driver.measure_disk());
            }
        }
    }
}
