//! Runs the jobs that a stream's [`Course`] asks for.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use contrail_machine::InstructionCount;
use contrail_plans::{
    Job,
    stream::{Assignment, Chore, Course, EPOCH_INSTRUCTIONS, Means, Merged},
};
use contrail_recording::{Lineage, RecordingId};
use contrail_scheduler::{Admission, Failure, Layout, QueryId, Series};
use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use tokio::time::sleep;

use super::{
    Desk, Goal, Halt, HashedFinding, StreamId,
    desk::{State, Sweep},
};
use crate::{Engine, Findings, Monitor, Run, driver::Driver, jobs, lock};

/// An epoch of a sparse guest fits, and so does a second of a dense one.
const LOGGER_BYTES_MAX: u64 = 512 << 20;
/// What a task starts with beside its guest. Its reservation grows with its names and its epochs.
const TASK_BYTES: u64 = 64 << 20;
/// A layout is opened again once the run is so many epochs longer, or is longer at all and it is this old.
const LAYOUT_KEPT_FOR_EPOCHS: u64 = 4;
const LAYOUT_KEPT_FOR: Duration = Duration::from_secs(30);
const LOOK_INTERVAL: Duration = Duration::from_millis(250);

pub(super) struct Director {
    jobs: Jobs,
    desk: Arc<Desk>,
    following: Option<UnderWay<()>>,
    wave: Option<UnderWay<Bytes>>,
    merging: FuturesUnordered<BoxFuture<'static, Result<Merged, Failure>>>,
}

/// A job that replays the run.
struct UnderWay<T> {
    outcome: BoxFuture<'static, Result<T, Failure>>,
    monitor: Monitor,
    /// Where the length begins that it was made for.
    length_start: InstructionCount,
}

/// Makes a stream's jobs.
struct Jobs {
    engine: Engine,
    id: StreamId,
    /// No other stream has the same.
    folder: String,
    /// Of a recent length, and when that was opened.
    layout: Option<(Layout, Instant)>,
}

/// Lets the tasks of one job reach a desk, for as long as it lives.
struct Seat(Arc<Driver>, QueryId);

impl Director {
    pub(super) fn new(engine: Engine, id: StreamId, desk: Arc<Desk>) -> Director {
        let folder = format!("{:016x}", rand::random::<u64>());
        let (following, wave, merging) = Default::default();
        let jobs = Jobs { engine, id, folder, layout: None };
        Director { jobs, desk, following, wave, merging }
    }

    pub(super) async fn run(mut self) -> Halt {
        let listing = list_strays(&self.jobs, self.desk.clone());
        let direct = async {
            loop {
                if let Err(halt) = self.start_jobs().await {
                    return halt;
                } else if let Err(failure) = self.take_news().await {
                    return failure.into();
                }
            }
        };
        tokio::select! {
            halt = direct => halt,
            halt = listing.then(|()| std::future::pending()) => halt,
        }
    }

    async fn start_jobs(&mut self) -> Result<(), Halt> {
        let cores = self.jobs.engine.0.cores_for_query();
        self.with_course(|course| course.note_cores(cores));
        self.with_course(|course| course.judge())?;
        self.follow().await?;
        self.begin_wave().await?;
        Ok(self.merge().await?)
    }

    async fn take_news(&mut self) -> Result<(), Failure> {
        let desk = self.desk.clone();
        let following = async { Some(self.following.as_mut()?.outcome.as_mut().await) };
        let wave = async { Some(self.wave.as_mut()?.outcome.as_mut().await) };
        tokio::select! {
            Some(outcome) = following => {
                let (state, job) = (&mut *lock(&desk.state), self.following.take());
                state.shift = None;
                state.course.end_shift();
                match outcome {
                    Err(failure) if job.is_some_and(|it| it.has_lost_length(&failure, &state.course)) => {
                        state.course.want_report();
                    }
                    outcome => outcome?,
                }
            }
            Some(outcome) = wave => self.end_wave(outcome)?,
            Some(outcome) = self.merging.next() => {
                let merged = outcome?;
                self.with_course(|course| course.note_merged(merged));
            }
            () = desk.wake_director.notified() => {}
            () = sleep(LOOK_INTERVAL) => {}
        }
        Ok(())
    }

    /// Starts the follower's task if there is work for it.
    async fn follow(&mut self) -> Result<(), Failure> {
        let (desk, query) = (self.desk.clone(), QueryId(rand::random()));
        let cpu_time = self.following.as_ref().map(|shift| shift.monitor.progress().cpu);
        let (assignment, memory_bytes) = {
            let state = &mut *lock(&desk.state);
            state.course.note_cpu_time(cpu_time.unwrap_or_default(), desk.now());
            let Some(assignment) = state.course.begin_shift(desk.now()) else { return Ok(()) };
            let length = RecordingId(assignment.goal.length);
            (state.shift, state.first_length, state.length) = (Some(query), length, length);
            (assignment, state.memory_bytes)
        };
        self.following = None;
        let job = self.jobs.make(&assignment, memory_bytes).await?;
        let seat = Seat::take(&self.jobs.engine.0, query, desk);
        let mut run = Run::of_job(&self.jobs.engine, query, job, Admission::Granted);
        let (monitor, length_start) = (run.monitor(), assignment.goal.span.start);
        let follow = async move {
            let _seat = seat;
            run.next_findings().await.map(drop)
        };
        self.following = Some(UnderWay { outcome: follow.boxed(), monitor, length_start });
        Ok(())
    }

    /// Gives a long backlog to all workers.
    async fn begin_wave(&mut self) -> Result<(), Failure> {
        let now = self.desk.now();
        let Some(assignment) = self.with_course(|it| it.begin_wave(now)) else { return Ok(()) };
        lock(&self.desk.state).wave_length = Some(RecordingId(assignment.goal.length));
        self.jobs.layout.take_if(|(layout, _)| layout.recording != assignment.goal.length);
        let mut run = self.jobs.start(&assignment).await?;
        let (monitor, length_start) = (run.monitor(), assignment.goal.span.start);
        let link = async move { Ok(run.next_findings().await?.unwrap_or_default()) };
        self.wave = Some(UnderWay { outcome: link.boxed(), monitor, length_start });
        Ok(())
    }

    fn end_wave(&mut self, outcome: Result<Bytes, Failure>) -> Result<(), Failure> {
        let job = self.wave.take().expect("it has been under way");
        let cpu_time = job.monitor.progress().cpu;
        let State { course, wave_length, .. } = &mut *lock(&self.desk.state);
        *wave_length = None;
        match outcome {
            Ok(answer) => course.note_wave(&answer, cpu_time, self.desk.now())?,
            Err(Failure::OverBudget(_)) => course.do_without_waves(),
            Err(failure) if job.has_lost_length(&failure, course) => course.end_wave(),
            Err(failure) => return Err(failure),
        }
        Ok(())
    }

    async fn merge(&mut self) -> Result<(), Failure> {
        let Some(assignment) = self.with_course(Course::begin_merge) else { return Ok(()) };
        let mut findings = Findings::<()>::new(self.jobs.start(&assignment).await?);
        let Chore::Merge(job) = assignment.chore else { unreachable!("it is a merge") };
        let merge = async move {
            let finding: HashedFinding = findings.decode_next(|_| Ok(())).await?;
            Ok(Merged { job, volume: finding.decode()? })
        };
        self.merging.push(merge.boxed());
        Ok(())
    }

    fn with_course<T>(&self, act: impl FnOnce(&mut Course) -> T) -> T {
        act(&mut lock(&self.desk.state).course)
    }
}

impl<T> UnderWay<T> {
    /// Whether the start of its length may have expired under it. The next job then reads the newest.
    fn has_lost_length(&self, failure: &Failure, course: &Course) -> bool {
        matches!(failure, Failure::Recording(_) | Failure::Unavailable(_))
            && self.length_start < course.goal().span.start
    }
}

/// If the store does not say, the strays stay for the next follower to find.
fn list_strays(jobs: &Jobs, desk: Arc<Desk>) -> impl Future<Output = ()> + use<> {
    let (driver, key, own_folder) = (jobs.engine.0.clone(), jobs.id.key(), jobs.folder.clone());
    async move {
        let mut names = driver.graphs.list_names(key).await.unwrap_or_default();
        names.retain(|name| !name.starts_with(&own_folder));
        let state = &mut *lock(&desk.state);
        if !names.is_empty() {
            state.course.want_report();
        }
        state.sweep = if names.is_empty() { Sweep::Done } else { Sweep::Listed(names) };
    }
}

impl Jobs {
    async fn make(
        &mut self,
        assignment: &Assignment,
        memory_bytes_min: u64,
    ) -> Result<Job, Failure> {
        let (StreamId { run, policy }, folder) = (self.id, self.folder.clone());
        let logger_bytes = LOGGER_BYTES_MAX.min(self.engine.size().task_memory_bytes / 4) as usize;
        let layout = self.layout(&assignment.goal).await?;
        let guest_bytes =
            if matches!(assignment.chore, Chore::Merge(_)) { 0 } else { layout.guest_bytes };
        let memory_bytes = memory_bytes_min.max(guest_bytes.saturating_add(TASK_BYTES));
        let means = Means { folder, logger_bytes, memory_bytes };
        let mut job = assignment.job(Series::of_outputs(run, policy), layout, &means);
        if matches!(assignment.chore, Chore::Wave(_)) {
            // It shares summaries and a planner, which only lengths with the same start can do.
            job.series.run = Lineage { run, start: layout.start }.series();
        }
        Ok(job)
    }

    async fn start(&mut self, assignment: &Assignment) -> Result<Run, Failure> {
        let job = self.make(assignment, 0).await?;
        Ok(Run::of_job(&self.engine, QueryId(rand::random()), job, Admission::Granted))
    }

    async fn layout(&mut self, goal: &Goal) -> Result<&Layout, Failure> {
        self.layout.take_if(|(layout, opened_at)| {
            let unseen = goal.span.end.0.saturating_sub(layout.instructions.0);
            let epoch = self.engine.0.config.epoch_instructions.unwrap_or(EPOCH_INSTRUCTIONS);
            unseen > 0
                && (opened_at.elapsed() > LAYOUT_KEPT_FOR
                    || unseen / LAYOUT_KEPT_FOR_EPOCHS >= epoch)
        });
        if self.layout.is_none() {
            let layout = jobs::layout(
                &self.engine.open(RecordingId(goal.length)).await?,
                &self.engine.0.config,
            );
            self.layout = Some((layout, Instant::now()));
        }
        Ok(&self.layout.as_ref().expect("it has just been set").0)
    }
}

impl Seat {
    fn take(driver: &Arc<Driver>, query: QueryId, desk: Arc<Desk>) -> Seat {
        lock(&driver.desks).insert(query, desk);
        Seat(driver.clone(), query)
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        lock(&self.0.desks).remove(&self.1);
    }
}
