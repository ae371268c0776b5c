//! The caller's end of a query: it fetches the answer's parts from the workers that made them.

use std::{
    collections::VecDeque,
    sync::{Arc, Mutex, Weak},
    time::Duration,
};

use bytes::Bytes;
use contrail_plans::{Choice, Job, PlanStatus};
use contrail_query::{
    Policy,
    sets::{Block, Cursor, Malformed},
};
use contrail_recording::RecordingId;
use contrail_scheduler::{
    Admission, Answer, Blob, Class, EpochView, Failure, JobId, Part, Progress, QueryId, Stored,
    TICK, TaskError, TraceEntry, UserId,
};
use futures::TryStreamExt;
use tokio::{
    sync::Notify,
    time::{sleep, timeout},
};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    Asker, Engine, Source, driver::Driver, ends::Ends, jobs::Prepared, lock, protocol::hash,
    stream::Followed, trace,
};

/// Dropping it cancels the work and releases the workers.
#[derive(Debug)]
pub struct Run {
    driver: Arc<Driver>,
    query: QueryId,
    attempt: u32,
    user: UserId,
    /// Whether it may still be refused.
    admission: Admission,
    /// `None` once it is released, or if the answer was known to be empty without any work.
    job: Option<JobId>,
    is_complete: bool,
    prepared: Option<Prepared>,
    /// The job that has taken the place of its own passes, for the sake of hubs.
    moved: Option<Job>,
    /// Its wait for a follower, which goes on while nobody calls.
    awaiting: Option<AbortOnDropHandle<()>>,
    /// A read of its stream has failed, which has yet to be reported.
    doubts_stream: bool,
    /// The graph that it makes, if it is a link.
    graph: Option<(RecordingId, Policy)>,
    monitor: Monitor,
    wake: Arc<Notify>,
    /// Of the canonical text. After a change of planner or method, the next part may begin before that.
    bytes_taken: u64,
    /// Drops the rows that such a part repeats.
    cursor: Cursor,
    /// If the query asks for its ends, the jobs' rows go here, and `bytes_taken` and the cursor are the current job's.
    ends: Option<Ends>,
    /// Taken from the workers, and not yet by the caller.
    buffered: VecDeque<Block>,
    /// The next parts that are files, in order.
    fetches: VecDeque<(Stored, Fetch)>,
}

/// Shows how a run is going, and after its end how it went. Cheap to clone.
#[derive(Clone, Debug)]
pub struct Monitor {
    driver: Weak<Driver>,
    watched: Arc<Mutex<Watched>>,
}

#[derive(Debug, Default)]
struct Watched {
    job: Option<JobId>,
    reads_graph: bool,
    is_complete: bool,
    /// As they were when the job was released.
    progress: Progress,
    trace: Vec<TraceEntry>,
}

/// Some consecutive parts.
struct Fetched {
    bytes: Bytes,
    /// How much of their text had been taken before.
    repeated_bytes: u64,
    /// Where their text ends.
    end: u64,
}

type Fetch = AbortOnDropHandle<Result<Bytes, TaskError>>;

const PARTS_FETCHED_AT_ONCE: usize = 4;
const PAUSE_BEFORE_SECOND_READ: Duration = Duration::from_millis(500);
/// No executor makes a larger part.
const PART_BYTES_MAX: u64 = 64 << 20;

impl Run {
    /// The answer's next block, or `None` once it is complete. It is safe to cancel. Workers wait while
    /// nobody calls it.
    pub async fn next(&mut self) -> Result<Option<Block>, Failure> {
        while self.buffered.is_empty() && self.buffer_more().await? {}
        Ok(self.buffered.pop_front())
    }

    /// Reads ahead, and says whether the whole answer has at most `bytes_max` of text. [`Run::next`]
    /// still gives all of it. It is safe to cancel.
    pub async fn buffer_whole(&mut self, bytes_max: usize) -> Result<bool, Failure> {
        while self.bytes_taken <= bytes_max as u64 {
            if !self.buffer_more().await? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// See [`Plan::is_lookup`](crate::Plan::is_lookup).
    pub fn is_lookup(&self) -> bool {
        self.prepared.as_ref().is_none_or(Prepared::is_lookup)
    }

    /// About how many stored bytes of a linked graph end up in the answer, as its plan shows.
    pub fn graph_bytes_to_answer(&self) -> u64 {
        self.prepared.as_ref().map_or(0, |prepared| prepared.graph_bytes_to_answer)
    }

    /// In place of [`Run::next`], for inspections. Their parts hold their text as it is.
    pub(crate) async fn next_findings(&mut self) -> Result<Option<Bytes>, Failure> {
        let new = |Fetched { bytes, repeated_bytes, .. }| {
            bytes.slice(bytes.len().min(repeated_bytes as usize)..)
        };
        Ok(self.take_next().await?.map(new))
    }

    /// False at the end.
    async fn buffer_more(&mut self) -> Result<bool, Failure> {
        let malformed = |error: Malformed| Failure::Crashed(error.to_string());
        let Some(Fetched { bytes, .. }) = self.take_next().await? else {
            let is_whole = self.cursor.open_text_bytes() == 0;
            is_whole.then_some(()).ok_or(malformed(Malformed("the last is cut short")))?;
            let Some(blocks) = self.ends.as_mut().and_then(Ends::next_blocks) else {
                return Ok(false);
            };
            self.buffered.extend(Block::split_all(blocks.into()).map_err(malformed)?);
            // Heartbeats share this thread.
            tokio::task::yield_now().await;
            return Ok(true);
        };
        for block in Block::split_all(bytes).map_err(malformed)? {
            match (self.cursor.feed(block).map_err(malformed)?, &mut self.ends) {
                (Some(block), Some(ends)) => ends.add(&block)?,
                (block, _) => self.buffered.extend(block),
            }
        }
        Ok(true)
    }

    /// Starts the second job of a query's ends, if the job that has ended was the first and has found any.
    fn pass_to_sinks(&mut self) -> bool {
        let has_sources = self.ends.as_ref().is_some_and(|ends| !ends.is_empty());
        let prepared = self.prepared.as_mut().filter(|it| has_sources && it.linked.is_none());
        let Some(prepared) = prepared else { return false };
        let Some(job) = prepared.pass_to_sinks.take() else { return false };
        (prepared.own_passes, self.admission) = (job.clone(), Admission::Granted);
        self.submit(job);
        true
    }

    async fn take_next(&mut self) -> Result<Option<Fetched>, Failure> {
        self.await_follower().await?;
        while let Some(job) = self.job.filter(|_| !self.is_complete) {
            match self.driver.with_peer(|peer| peer.answer(job)) {
                Ok(Answer::Pending) => self.wait().await,
                Ok(Answer::Parts(parts)) => match self.fetch(&parts).await {
                    Some(Ok(fetched)) => {
                        self.bytes_taken = fetched.end;
                        self.driver.with_peer(|peer| peer.take_answer(job, self.bytes_taken));
                        return Ok(Some(fetched));
                    }
                    Some(Err(error)) => self.driver.with_peer(|peer| peer.fetch_failed(job, error)),
                    None => {}
                },
                Ok(Answer::Complete) if self.pass_to_sinks() => {}
                Ok(Answer::Complete) => {
                    self.check_graph().await?;
                    self.complete();
                }
                // Another link may have published first, and swept this one's objects away.
                Err(Failure::Graph(_))
                    if self.graph.is_some() && self.check_graph().await.is_ok() =>
                {
                    self.complete();
                }
                Err(failure) => self.fall_back(failure).await?,
            }
        }
        Ok(None)
    }

    pub fn monitor(&self) -> Monitor {
        self.monitor.clone()
    }

    /// The recording to link for this query's sake. There is none
    /// while scouts answer for far less than a link costs. If there is one, the run keeps its replays going until
    /// it is dropped, so that a link can inherit them.
    pub fn missing_graph(&self) -> Option<RecordingId> {
        let PlanStatus { choice, has_earned_link } = PlanStatus::of(&self.monitor.progress());
        self.prepared.as_ref()?.unlinked.filter(|_| choice.is_none() || has_earned_link)
    }

    /// The part of the cluster's room for queries that this one took, from 0 to 1.
    pub fn share(&self) -> f64 {
        let progress = self.monitor.progress();
        let is_cold = progress.instructions_replayed < progress.instructions
            && PlanStatus::of(&progress).choice.is_none_or(Choice::uses_summaries);
        progress.class.map_or(0.0, |class: Class| class.share(is_cold))
    }

    pub(crate) fn start(
        engine: &Engine,
        (query, attempt): (QueryId, u32),
        prepared: Option<Prepared>,
        admission: Admission,
    ) -> Run {
        let mut run = Run::idle(engine, query);
        (run.attempt, run.admission) = (attempt, admission);
        if let Some(prepared) = prepared {
            run.ends = prepared.wants_ends.then(|| Ends::new(run.driver.config.memory_bytes));
            match prepared.awaited() {
                Some(followed) => {
                    let query = &prepared.own_passes;
                    let length = RecordingId(query.layout.recording);
                    run.awaiting = Some(followed.await_tip(&run.driver, length, query.span().end));
                    run.submit(prepared.waiting_job());
                }
                None => {
                    run.submit(prepared.linked.as_ref().unwrap_or(&prepared.own_passes).clone())
                }
            }
            run.prepared = Some(prepared);
        }
        run
    }

    pub(crate) fn of_job(engine: &Engine, query: QueryId, job: Job, admission: Admission) -> Run {
        let mut run = Run::idle(engine, query);
        run.admission = admission;
        run.submit(job);
        run
    }

    /// All attempts at a link are one job, and a node can be only one client of that. It is busy
    /// until an earlier attempt has stopped.
    pub(crate) fn of_link(
        engine: &Engine,
        link: QueryId,
        mut job: Job,
        admission: Admission,
    ) -> Result<Run, Failure> {
        let (driver, mut run) = (&engine.0, Run::idle(engine, link));
        job.user = run.user;
        run.graph = Some((RecordingId(job.layout.recording), job.series.policy));
        run.job = Some(driver.with_peer(|peer| {
            let mut wakers = lock(&driver.wakers);
            if wakers.keys().any(|job| job.query == link) {
                return Err(Failure::Busy);
            }
            let id = peer.submit(link, Arc::new(job.into_spec()), admission, 0);
            wakers.insert(id, run.wake.clone());
            Ok(id)
        })?);
        lock(&run.monitor.watched).job = run.job;
        Ok(run)
    }

    /// Waits for the scheduler's verdict.
    pub async fn admitted(mut self) -> Result<Run, Failure> {
        while let Some(job) = self.job {
            match self.driver.with_peer(|peer| peer.admission(job)) {
                Ok(Some(_)) => break,
                Ok(None) => self.await_verdict().await?,
                Err(failure) => self.fall_back(failure).await?,
            }
        }
        self.admission = Admission::Granted;
        Ok(self)
    }

    /// If the awaited graph comes before the verdict, the read itself is judged, and may have its trial.
    async fn await_verdict(&mut self) -> Result<(), Failure> {
        let Some(awaiting) = &mut self.awaiting else {
            self.wake.notified().await;
            return Ok(());
        };
        tokio::select! {
            () = self.wake.notified() => Ok(()),
            _ = awaiting => self.await_follower().await,
        }
    }

    pub(crate) fn idle(engine: &Engine, query: QueryId) -> Run {
        let Engine(driver, user) = engine.clone();
        let monitor = Monitor { driver: Arc::downgrade(&driver), watched: Arc::default() };
        let (job, is_complete, prepared, wake, bytes_taken, fetches) = Default::default();
        Run {
            driver,
            query,
            attempt: 0,
            user,
            admission: Admission::Ask,
            job,
            is_complete,
            prepared,
            moved: None,
            awaiting: None,
            doubts_stream: false,
            graph: None,
            monitor,
            wake,
            bytes_taken,
            cursor: Cursor::default(),
            ends: None,
            buffered: VecDeque::new(),
            fetches,
        }
    }

    fn submit(&mut self, mut job: Job) {
        self.release();
        if let Some(ends) = &mut self.ends {
            ends.expect(&job);
            (self.bytes_taken, self.cursor) = Default::default();
        }
        (job.attempt, job.user) = (self.attempt, self.user);
        let (reads_graph, spec) = (job.reads_graph(), Arc::new(job.into_spec()));
        self.job = Some(self.driver.with_peer(|peer| {
            let id = peer.submit(self.query, spec, self.admission, self.bytes_taken);
            lock(&self.driver.wakers).insert(id, self.wake.clone());
            id
        }));
        let mut watched = lock(&self.monitor.watched);
        (watched.job, watched.reads_graph) = (self.job, reads_graph);
    }

    /// A query that is a little ahead of its run's follower only holds its place until the graph has come. It is safe to cancel.
    async fn await_follower(&mut self) -> Result<(), Failure> {
        let Some(awaiting) = &mut self.awaiting else { return Ok(()) };
        if !awaiting.is_finished() {
            _ = awaiting.await;
        }
        self.replan_on_stream().await?;
        self.awaiting = None;
        Ok(())
    }

    /// Reads the stream's newest root if that will do, and otherwise turns to the query's own passes.
    async fn replan_on_stream(&mut self) -> Result<(), Failure> {
        let Some(prepared) = &mut self.prepared else { return Ok(()) };
        let (own_passes, driver) = (&prepared.own_passes, &self.driver);
        let asker = Asker { user: self.user, admission: self.admission };
        let subject = (RecordingId(own_passes.layout.recording), asker);
        let again = loop {
            let query = own_passes.query.clone();
            let again = Prepared::query(driver, subject, query, Source::GraphIfLinked).await?;
            // It is waited for although its root has the span only if that root cannot be read.
            let has_span = |followed: &&Followed| followed.root_for(own_passes.span()).is_some();
            match again.as_ref().and_then(Prepared::awaited).filter(has_span) {
                Some(unreadable) => unreadable.report_unreadable(driver).await?,
                None => break again,
            }
        };
        match again {
            Some(again) => *prepared = again,
            None => prepared.linked = None,
        }
        prepared.followed.take_if(|_| prepared.linked.is_none());
        let job = prepared.linked.as_ref().unwrap_or(&prepared.own_passes).clone();
        self.submit(job);
        Ok(())
    }

    /// For news of the job. A graph in a store that is down is not waited for, if that can be helped.
    async fn wait(&mut self) {
        let Some(prepared) = self.prepared.as_mut().filter(|one| one.linked.is_some()) else {
            return self.wake.notified().await;
        };
        tokio::select! {
            () = self.wake.notified() => {}
            () = self.driver.prefers_summaries(prepared.own_passes.series) => {
                prepared.linked = None;
                let job = prepared.own_passes.clone();
                self.submit(job);
            }
        }
    }

    /// A damaged or replaced graph costs time and never an answer: its successor, or else the query's
    /// own passes, go on from the byte that was reached. Those passes also take over from a read of one
    /// part that no node has the memory for, since they can spread it over many, and from a read that keeps
    /// crashing its executor. They in turn may move to summaries with hubs, and back.
    async fn fall_back(&mut self, failure: Failure) -> Result<(), Failure> {
        let own_passes = self.prepared.as_ref().filter(|one| one.linked.is_none());
        if let Some(job) =
            own_passes.and_then(|one| one.own_passes.successor(self.moved.as_ref(), &failure))
        {
            (self.moved, self.admission) = (Some(job.clone()), Admission::Granted);
            self.submit(job);
            return Ok(());
        }
        let is_unreadable = |job: &mut Job| match failure {
            Failure::OverBudget(_) => job.is_one_task(),
            _ => matches!(failure, Failure::Crashed(_)),
        };
        if let Some(prepared) = &mut self.prepared
            && prepared.linked.take_if(is_unreadable).is_some()
        {
            let job = prepared.own_passes.clone();
            self.submit(job);
            return Ok(());
        }
        let prepared = self.prepared.as_mut().filter(|_| matches!(failure, Failure::Graph(_)));
        let Some(prepared) = prepared else { return Err(failure) };
        let Some(damaged) = prepared.graph() else { return Err(failure) };
        if let Some(followed) = &prepared.followed {
            // A root is held for its readers, but a node that has been paused or cut off loses its holds.
            tracing::info!(query = %self.query, %failure, "planning a query again");
            // One failed read may be the fault of a node or of a loaded store, and must not cost the run its graph.
            match self.doubts_stream {
                true => followed.report_unreadable(&self.driver).await?,
                false => sleep(PAUSE_BEFORE_SECOND_READ).await,
            }
            self.replan_on_stream().await?;
            self.doubts_stream = !self.doubts_stream;
            return Ok(());
        }
        let (driver, id) = (self.driver.clone(), RecordingId(prepared.own_passes.layout.recording));
        let query = prepared.own_passes.query.clone();
        let policy = query.policy;
        driver.graphs.close(damaged.0, policy).await;
        let asker = Asker { user: self.user, admission: self.admission };
        let again = Prepared::query(&driver, (id, asker), query, Source::GraphIfLinked).await?;
        let is_new = |again: &Prepared| again.graph().is_some_and(|graph| graph != damaged);
        (prepared.linked, prepared.followed) =
            again.filter(is_new).map_or((None, None), |again| (again.linked, again.followed));
        if prepared.linked.is_none() {
            tracing::warn!(query = %self.query, %failure, "answering by the query's own passes");
            prepared.unlinked = Some(damaged.0);
            let discard = async move { driver.graphs.discard(damaged.0, policy, &damaged.1).await };
            self.driver.runtime.spawn(discard);
        }
        let job = prepared.linked.as_ref().unwrap_or(&prepared.own_passes).clone();
        self.submit(job);
        Ok(())
    }

    /// A link may have published long ago, for an earlier coordinator. Whoever has asked for it since its graph
    /// was deleted must not be told that it is done.
    async fn check_graph(&self) -> Result<(), Failure> {
        let Some((id, policy)) = self.graph else { return Ok(()) };
        let state = self.driver.graphs.read_state(id, policy).await?;
        state
            .map(drop)
            .ok_or_else(|| Failure::Graph("it was deleted as soon as it was linked".into()))
    }

    fn complete(&mut self) {
        self.monitor.freeze();
        self.is_complete = true;
        lock(&self.monitor.watched).is_complete = true;
        if self.missing_graph().is_none() {
            self.release();
        }
    }

    /// The first of `parts`, or all that are inline. `None` if the list of parts may have changed meanwhile.
    async fn fetch(&mut self, parts: &[Part]) -> Option<Result<Fetched, TaskError>> {
        let files = parts.iter().filter_map(|part| part.text.stored()).take(PARTS_FETCHED_AT_ONCE);
        for (index, file) in files.enumerate() {
            if self.fetches.get(index).is_none_or(|(fetched, _)| *fetched != file) {
                self.fetches.truncate(index);
                let fetch = self.driver.runtime.spawn(read_part(self.driver.clone(), file));
                self.fetches.push_back((file, AbortOnDropHandle::new(fetch)));
            }
        }
        let repeated_bytes = self.bytes_taken - parts[0].offset;
        let Blob::Stored(file) = parts[0].text else {
            let inline = parts.iter().map_while(|part| match &part.text {
                Blob::Inline(text) => Some(&text[..]),
                Blob::Stored(_) | Blob::Item(..) | Blob::Saved(..) => None,
            });
            let inline = Vec::from_iter(inline);
            let (bytes, end) = (
                inline.concat().into(),
                parts[..inline.len()].last().map_or(self.bytes_taken, Part::end),
            );
            return Some(Ok(Fetched { bytes, repeated_bytes, end }));
        };
        let fetched = tokio::select! {
            fetched = &mut self.fetches[0].1 => fetched.unwrap_or(Err(TaskError::Missing(file))),
            () = self.wake.notified() => return None,
        };
        self.fetches.pop_front();
        Some(fetched.map(|bytes| Fetched { bytes, repeated_bytes, end: parts[0].end() }))
    }

    fn release(&mut self) {
        self.fetches.clear();
        if let Some(job) = self.job.take() {
            self.monitor.freeze();
            self.driver.with_peer(|peer| {
                lock(&self.driver.wakers).remove(&job);
                peer.release(job);
            });
        }
    }
}

impl Watched {
    /// A query's CPU time includes that of its earlier jobs.
    fn followed_by(&self, progress: Progress) -> Progress {
        Progress { cpu: progress.cpu.saturating_add(self.progress.cpu), ..progress }
    }
}

impl Drop for Run {
    fn drop(&mut self) {
        self.release();
    }
}

impl Monitor {
    pub fn progress(&self) -> Progress {
        let watched = lock(&self.watched);
        let live = watched.job.zip(self.driver.upgrade());
        live.map_or(watched.progress, |(job, driver)| {
            watched.followed_by(driver.with_peer(|peer| peer.progress(job)))
        })
    }

    /// Whether the answer comes from the linked graph.
    pub fn reads_graph(&self) -> bool {
        lock(&self.watched).reads_graph
    }

    /// Empty once the run is complete. `None` if it was given up, or its planner does not answer or has
    /// yet to admit it.
    pub async fn epochs(&self) -> Option<Vec<EpochView>> {
        let ask = || {
            let watched = lock(&self.watched);
            let Some((job, driver)) = watched.job.zip(self.driver.upgrade()) else {
                return watched.is_complete.then(Vec::new);
            };
            driver.with_peer(|peer| peer.epochs(job).filter(|_| peer.progress(job).class.is_some()))
        };
        let wait = async {
            loop {
                match ask() {
                    Some(epochs) => return epochs,
                    None => tokio::time::sleep(TICK / 10).await,
                }
            }
        };
        timeout(3 * TICK, wait).await.ok()
    }

    /// The scheduler's decisions so far, as JSON that Perfetto opens. `name_of` names a node.
    pub fn trace(&self, name_of: &dyn Fn(crate::NodeId) -> String) -> Vec<u8> {
        let watched = lock(&self.watched);
        let mut entries = watched.trace.clone();
        if let Some((job, driver)) = watched.job.zip(self.driver.upgrade()) {
            driver.with_peer(|peer| entries.extend_from_slice(peer.trace(job)));
        }
        drop(watched);
        trace::to_json(&entries, name_of)
    }

    /// Keeps what the peer knows of the job, which is about to be released.
    fn freeze(&self) {
        let watched = &mut *lock(&self.watched);
        if let Some((job, driver)) = watched.job.take().zip(self.driver.upgrade()) {
            driver.with_peer(|peer| {
                watched.progress = watched.followed_by(peer.progress(job));
                watched.trace.extend_from_slice(peer.trace(job));
            });
        }
    }
}

async fn read_part(driver: Arc<Driver>, file: Stored) -> Result<Bytes, TaskError> {
    if file.bytes > PART_BYTES_MAX {
        return Err(TaskError::Missing(file));
    }
    let mut pieces: Vec<Bytes> = driver.read_file(file).try_collect().await?;
    let text = if pieces.len() == 1 { pieces.swap_remove(0) } else { pieces.concat().into() };
    if hash(&text) == file.hash { Ok(text) } else { Err(TaskError::Missing(file)) }
}
