//! The tasks of a [stream](crate::stream).
//!
//! The follower's own thread asks for steps and logs. All else is done by the threads of a [`Pipeline`].

mod pipeline;

use std::{
    collections::VecDeque,
    sync::{Arc, Mutex},
    thread::{self, ScopedJoinHandle},
    time::{Duration, Instant},
};

use contrail_graph::link::{
    Layout,
    stream::{self, Follower, FollowerSettings, Logged, Lookahead, Namer, Publisher, Tip},
};
use contrail_jit::Native;
use contrail_machine::{InstructionCount, Machine, Memory};
use contrail_plans::{
    WorkError,
    stream::{Beginning, FollowerCall, Position, Request, Role, Step},
};
use contrail_recording::{Recording, RecordingId, Replay};
use contrail_scheduler::{Failure, TaskError};
use contrail_summary::{EventTooLarge, Logger};
use futures::executor::block_on;
use rustix::time::{ClockId, clock_gettime};
use serde::de::DeserializeOwned;

use self::pipeline::{Pipeline, Progress};
use super::{
    fresh_objects::FreshObjects,
    front::Front,
    host::{TaskHost, payload},
    replay::{open_recording, too_large},
};
use crate::{
    failure, inspection, lock,
    protocol::{Call, Order},
    stream::HashedFinding,
};

/// How soon a follower that still has something to publish asks again for work.
const ASK_INTERVAL: Duration = Duration::from_millis(10);
/// One step uses no more threads than this, and no more epochs are on their way to the store.
const THREADS_MAX: usize = 6;

/// What one of a follower's tasks leaves to the next. Each part is made when it is first needed.
#[derive(Default)]
pub(super) struct Resident {
    /// The last that was reported, from which the other parts go on.
    tip: Tip,
    logging: Logging,
    lookahead: Lookahead,
    publisher: Option<Publisher>,
}

/// What belongs to the follower's own thread.
#[derive(Default)]
struct Logging {
    follower: Option<Follower>,
    replay: Option<NativeReplay>,
    position: Position,
}

struct NativeReplay {
    replay: Replay,
    native: Native,
}

/// Only so that the graph's errors and the logger's convert to a task's.
struct ReplayError(WorkError);

/// All that the threads of one task share.
struct Shift<'a> {
    front: &'a Arc<Front>,
    order: &'a Order,
    objects: FreshObjects<'a>,
    settings: FollowerSettings,
    folder: String,
    progress: Mutex<Progress>,
}

/// The follower's own thread, within one task.
struct Stepper<'a, 'scope, 'env> {
    shift: &'a Shift<'a>,
    logging: &'a mut Logging,
    pipeline: &'a Pipeline<'scope, 'env>,
    /// The length that the replay reads. The calls of an earlier task are never answered, so each task opens its own.
    length: Option<RecordingId>,
    /// The ends of the epochs that are not reported yet, and about what each takes.
    under_way: VecDeque<(InstructionCount, u64)>,
}

/// `resident` is left empty after an error.
pub(super) fn run(
    resident: &mut Option<Resident>,
    front: &Arc<Front>,
    order: &Order,
    host: &TaskHost<'_>,
    request: &[u8],
) -> Result<(), WorkError> {
    let Request { folder, logger_bytes, role } = Request::decode(request);
    // A task whose single event did not fit is run again with more memory.
    let logger_bytes = logger_bytes.max(order.memory_bytes as usize / 4);
    let settings = FollowerSettings {
        policy: order.job.series.policy,
        layout: Layout::default(),
        logger_bytes,
    };
    let (objects, progress) = (FreshObjects::new(host), Mutex::default());
    let shift = Shift { front, order, objects, settings, folder, progress };
    match role {
        Role::Follow => *resident = Some(shift.follow(resident.take())?),
        Role::Merge(job) => {
            let volume = job.run(settings.layout, &shift.fresh_prefix(), &shift.objects)?;
            shift.objects.settle()?;
            inspection::emit_finding(host, &HashedFinding::of(&volume))?;
        }
    }
    Ok(())
}

impl Shift<'_> {
    fn follow(&self, resident: Option<Resident>) -> Result<Resident, WorkError> {
        let Beginning { tip, at } = self.ask(FollowerCall::Begin)?;
        let goes_on = |resident: &Resident| {
            let follower = resident.logging.follower.as_ref();
            resident.tip == tip && follower.is_some_and(|it| it.naming().at() == at)
        };
        let mut resident = resident.filter(goes_on).unwrap_or_else(|| {
            let position = Position { logged_until: at, ..Position::default() };
            Resident { logging: Logging { position, ..Logging::default() }, ..Resident::default() }
        });
        *lock(&self.progress) = Progress::beginning_at(tip);
        let Resident { logging, lookahead, publisher, .. } = &mut resident;
        thread::scope(|scope| {
            let pipeline = Pipeline::start(scope, self, lookahead, publisher);
            let (length, under_way) = Default::default();
            let logged =
                Stepper { shift: self, logging, pipeline: &pipeline, length, under_way }.run();
            pipeline.finish().and(logged)
        })?;
        Ok(Resident { tip: lock(&self.progress).tip.clone(), ..resident })
    }

    fn threads(&self) -> usize {
        THREADS_MAX.min(self.order.threads as usize)
    }

    fn ask<T: DeserializeOwned>(&self, call: FollowerCall) -> Result<T, WorkError> {
        let reply = payload("the stream", block_on(self.front.call(Call::Follower(call), &[])))?;
        Ok(postcard::from_bytes(&reply).expect("the front is this program"))
    }

    fn fresh_prefix(&self) -> String {
        format!("{}/{:016x}", self.folder, rand::random::<u64>())
    }
}

impl Stepper<'_, '_, '_> {
    /// Returns early, and with no error of its own, if the pipeline has failed.
    fn run(mut self) -> Result<(), WorkError> {
        while !self.pipeline.has_failed() {
            let progress = lock(&self.shift.progress).clone();
            self.under_way.retain(|&(end, _)| end > progress.tip.span().end);
            let Position { holds_epoch, .. } = self.logging.position;
            let released = self.under_way.len().saturating_sub(holds_epoch.into());
            let bytes: u64 = self.under_way.iter().take(released).map(|&(_, bytes)| bytes).sum();
            let is_full = released > self.shift.threads()
                || released > 1 && bytes > self.shift.settings.logger_bytes as u64;
            if is_full {
                thread::sleep(ASK_INTERVAL);
                continue;
            }
            match self.shift.ask(FollowerCall::NextStep(self.logging.position))? {
                Some(Step::Log { length, until, pieces }) => {
                    self.log(RecordingId(length), until, pieces as usize)?;
                }
                Some(Step::Flush) => {
                    self.pipeline.flush(self.logging.follower(self.shift)?.naming());
                    self.logging.position.holds_epoch = false;
                }
                Some(Step::Tidy(tidying)) => self.pipeline.tidy(tidying),
                Some(Step::End) => break,
                // A report can bring more work, so the task ends only if none was due when it asked.
                None if released == 0 && progress.is_idle() => break,
                None => thread::sleep(ASK_INTERVAL),
            }
        }
        Ok(())
    }

    fn log(
        &mut self,
        length: RecordingId,
        until: InstructionCount,
        pieces: usize,
    ) -> Result<(), WorkError> {
        let mut replay = self.take_replay(length)?;
        let follower = self.logging.follower(self.shift)?;
        let (naming, began, mut first) = (follower.naming(), Instant::now(), None);
        let emit = |logged: Logged| {
            first.get_or_insert(began.elapsed().as_secs_f64() / logged.span().len() as f64);
            self.under_way.push_back((logged.span().end, logged.bytes));
            self.pipeline.add_logged(logged, naming.clone());
        };
        follower.log(&mut replay, until, pieces, emit).map_err(|error| error.0)?;
        let logged_until = follower.logged_until();
        self.logging.position =
            Position { logged_until, holds_epoch: true, seconds_per_instruction: first };
        self.logging.replay = Some(replay);
        Ok(())
    }

    fn take_replay(&mut self, length: RecordingId) -> Result<NativeReplay, WorkError> {
        let (shift, at) = (self.shift, self.logging.position.logged_until);
        let is_open = self.length.replace(length) == Some(length);
        let open = || open_recording(shift.front, shift.order);
        match self.logging.replay.take() {
            Some(replay) if is_open => Ok(replay),
            Some(mut replay) => {
                replay.replay.continue_in(&open()?).map_err(failure)?;
                Ok(replay)
            }
            // The guest and the names each take seconds to restore.
            None => thread::scope(|scope| {
                let resuming = scope.spawn(|| self.logging.follower(shift).map(drop));
                let replay = NativeReplay::restore(&open()?, at);
                join(resuming).and(replay)
            }),
        }
    }
}

impl Logging {
    fn follower(&mut self, shift: &Shift<'_>) -> Result<&mut Follower, WorkError> {
        let follower = match self.follower.take() {
            Some(follower) => follower,
            None => {
                // No report replaces this tip meanwhile, after which its objects could be deleted.
                let Progress { tip, .. } = &*lock(&shift.progress);
                // The front stops an executor that outgrows its memory, and gives it more if there is any.
                let namer = match tip.root() {
                    Some(_) => Namer::resume(tip, &shift.objects, usize::MAX)?,
                    None => Namer::starting_at(self.position.logged_until),
                };
                Follower::new(namer, shift.settings)
            }
        };
        Ok(self.follower.insert(follower))
    }
}

impl NativeReplay {
    fn restore(recording: &Recording, at: InstructionCount) -> Result<NativeReplay, WorkError> {
        let replay = recording.replay_from(at, fresh_memory()?).map_err(failure)?;
        Ok(NativeReplay { native: Native::of(replay.machine().program()), replay })
    }
}

impl stream::Replay for NativeReplay {
    type Error = ReplayError;

    fn machine(&self) -> &Machine {
        self.replay.machine()
    }

    fn run(&mut self, until: InstructionCount, logger: &mut Logger) -> Result<(), ReplayError> {
        Ok(self.replay.run(until, &mut self.native.logging(logger))?)
    }

    fn skip(&mut self, until: InstructionCount) -> Result<(), ReplayError> {
        Ok(self.replay.run_plainly(until, &mut ())?)
    }

    fn fork(&self) -> Result<NativeReplay, ReplayError> {
        let replay = self.replay.fork(fresh_memory().map_err(ReplayError)?)?;
        Ok(NativeReplay { replay, native: self.native.clone() })
    }
}

impl From<contrail_recording::Error> for ReplayError {
    fn from(error: contrail_recording::Error) -> ReplayError {
        ReplayError(Failure::into(failure(error)))
    }
}

impl From<contrail_graph::Error> for ReplayError {
    fn from(error: contrail_graph::Error) -> ReplayError {
        ReplayError(error.into())
    }
}

impl From<EventTooLarge> for ReplayError {
    fn from(error: EventTooLarge) -> ReplayError {
        ReplayError(WorkError(too_large(error)))
    }
}

fn fresh_memory() -> Result<Memory, WorkError> {
    Memory::new().map_err(|_| TaskError::OutOfMemory.into())
}

fn join<T>(thread: ScopedJoinHandle<'_, T>) -> T {
    thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

fn cpu_time(clock: ClockId) -> Duration {
    Duration::try_from(clock_gettime(clock)).unwrap_or_default()
}
