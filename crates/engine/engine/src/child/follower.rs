//! The tasks of a [stream](crate::stream).
//!
//! The follower's own thread logs, while another prepares and names the epoch before. Each epoch is then written on a
//! thread of its own, and one more thread indexes and publishes them in order.

use std::{
    sync::{
        Arc, Mutex,
        atomic::{AtomicUsize, Ordering::SeqCst},
        mpsc::{Receiver, SyncSender, sync_channel},
    },
    thread::{self, Scope, ScopedJoinHandle},
    time::Duration,
};

use contrail_graph::link::{
    Layout,
    stream::{
        self, Epoch, Follower, FollowerSettings, Namer, Published, Publisher, Tip, Written,
        prepare_ahead,
    },
};
use contrail_jit::Native;
use contrail_machine::{InstructionCount, Machine, Memory};
use contrail_plans::{
    WorkError,
    stream::{Beginning, FollowerCall, Position, Report, Request, Role, Step, Stretch, Tidying},
};
use contrail_recording::{Recording, RecordingId, Replay};
use contrail_scheduler::{Failure, TaskError};
use contrail_summary::{EventTooLarge, Logger};
use futures::executor::block_on;
use rustix::time::{ClockId, clock_gettime};
use serde::de::DeserializeOwned;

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
/// So many epochs may be on their way to the store, if there are cores for them.
const WRITERS_MAX: usize = 4;

/// What one of a follower's tasks leaves to the next. Each part is made when it is first needed.
#[derive(Default)]
pub(super) struct Resident {
    /// The last that was reported, from which the other parts go on.
    tip: Tip,
    follower: Option<Follower>,
    replay: Option<NativeReplay>,
    publisher: Option<Publisher>,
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
    /// How much has been handed to the publishing thread, and not been reported yet.
    unreported: AtomicUsize,
    /// The last tip that was reported. The objects of an earlier one may be deleted at any time.
    reported: Mutex<Tip>,
}

/// The thread that logs and names.
struct Logging<'a> {
    shift: &'a Shift<'a>,
    /// Where the task began.
    start: InstructionCount,
    follower: &'a mut Option<Follower>,
    replay: &'a mut Option<NativeReplay>,
    /// The length that the replay reads. The calls of an earlier task are never answered, so each task opens its own.
    length: Option<RecordingId>,
}

enum ToPublisher<'scope> {
    Segment(ScopedJoinHandle<'scope, Result<Written, contrail_graph::Error>>),
    Tidy(Box<Tidying>),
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
    let (objects, unreported) = (FreshObjects::new(host), AtomicUsize::new(0));
    let shift =
        Shift { front, order, objects, settings, folder, unreported, reported: Mutex::default() };
    match role {
        Role::Follow => *resident = Some(shift.follow(resident.take())?),
        Role::Prepare(span) => {
            let began = cpu_time(ClockId::ProcessCPUTime);
            let mut replay = NativeReplay::restore(&open_recording(front, order)?, span.start)?;
            let epochs = prepare_ahead(
                &mut replay,
                span.end,
                settings,
                &shift.fresh_prefix(),
                &shift.objects,
            )
            .map_err(|error| error.0)?;
            shift.objects.settle()?;
            let cpu_time = cpu_time(ClockId::ProcessCPUTime) - began;
            inspection::emit_finding(host, &HashedFinding::of(&Stretch { epochs, cpu_time }))?;
        }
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
        let beginning: Beginning = self.ask(FollowerCall::Begin)?;
        let goes_on = |resident: &Resident| {
            let follower = resident.follower.as_ref();
            resident.tip == beginning.tip
                && follower.is_none_or(|it| it.named_until() == beginning.at)
        };
        let mut resident = resident.filter(goes_on).unwrap_or_default();
        *lock(&self.reported) = beginning.tip;
        let Resident { follower, replay, publisher, .. } = &mut resident;
        thread::scope(|scope| {
            let (sender, receiver) =
                sync_channel((self.order.threads as usize - 1).min(WRITERS_MAX));
            let publishing = scope.spawn(|| self.publish(publisher, receiver));
            let logging =
                Logging { shift: self, start: beginning.at, follower, replay, length: None };
            let logged = logging.run(scope, sender, || publishing.is_finished());
            join(publishing).and(logged)
        })?;
        Ok(Resident { tip: lock(&self.reported).clone(), ..resident })
    }

    fn publish(
        &self,
        publisher: &mut Option<Publisher>,
        work: Receiver<ToPublisher<'_>>,
    ) -> Result<(), WorkError> {
        let clocks = || [ClockId::ProcessCPUTime, ClockId::ThreadCPUTime].map(cpu_time);
        let (objects, mut before) = (&self.objects, clocks());
        let publisher = match publisher {
            Some(publisher) => publisher,
            None => {
                let tip = lock(&self.reported).clone();
                publisher.insert(Publisher::resume(self.settings.layout, tip, objects)?)
            }
        };
        for item in work {
            match item {
                ToPublisher::Segment(writing) => {
                    publisher.add(join(writing)?, &self.fresh_prefix(), objects)?;
                }
                ToPublisher::Tidy(tidying) => {
                    if let Some(merged) = tidying.merged {
                        publisher.add_merged(&merged.job, merged.volume, objects)?;
                    }
                    publisher.expire(tidying.kept_from);
                }
            }
            let Published { tip, needless } = publisher.publish(objects)?;
            objects.settle()?;
            let now = clocks();
            let [cpu_time, serial_time] = [0, 1].map(|clock| now[clock] - before[clock]);
            (before, *lock(&self.reported)) = (now, tip.clone());
            let report =
                Report { tip, root: publisher.root().clone(), needless, cpu_time, serial_time };
            self.ask::<()>(FollowerCall::Report(Box::new(report)))?;
            self.unreported.fetch_sub(1, SeqCst);
        }
        Ok(())
    }

    fn ask<T: DeserializeOwned>(&self, call: FollowerCall) -> Result<T, WorkError> {
        let reply = payload("the stream", block_on(self.front.call(Call::Follower(call), &[])))?;
        Ok(postcard::from_bytes(&reply).expect("the front is this program"))
    }

    fn fresh_prefix(&self) -> String {
        format!("{}/{:016x}", self.folder, rand::random::<u64>())
    }
}

impl<'a> Logging<'a> {
    /// Returns early, and with no error of its own, if the publishing thread `has_failed`.
    fn run<'scope>(
        mut self,
        scope: &'scope Scope<'scope, '_>,
        publisher: SyncSender<ToPublisher<'scope>>,
        has_failed: impl Fn() -> bool,
    ) -> Result<(), WorkError>
    where
        'a: 'scope,
    {
        let shift = self.shift;
        let hand_over = |item: ToPublisher<'scope>| {
            shift.unreported.fetch_add(1, SeqCst);
            _ = publisher.send(item);
        };
        let write = |epoch: Epoch| {
            let layout = shift.settings.layout;
            let write = move || layout.write(&epoch, &shift.fresh_prefix(), &shift.objects);
            hand_over(ToPublisher::Segment(scope.spawn(write)));
        };
        while !has_failed() {
            // The names are resumed from a tip that no report will replace meanwhile.
            if self.follower.is_none() && shift.unreported.load(SeqCst) > 0 {
                thread::sleep(ASK_INTERVAL);
                continue;
            }
            // A report can bring more work, so the task ends only if there was none under way when it asked.
            let mut is_idle = shift.unreported.load(SeqCst) == 0;
            let step = shift.ask(FollowerCall::NextStep(self.position()))?;
            // Otherwise they are named beside the next logging, even if that is the next task's.
            if matches!(step, None | Some(Step::Take(_)))
                && let Some(follower) = self.follower.as_mut()
            {
                follower.name_released(|epoch| {
                    is_idle = false;
                    write(epoch);
                })?;
            }
            match step {
                Some(Step::Log { length, until }) => self.log(RecordingId(length), until, write)?,
                Some(Step::Flush) => self.follower()?.release(),
                Some(Step::Take(stored)) => {
                    *self.replay = None;
                    let (prepared, threads) = (stored.load(&shift.objects)?, shift.order.threads);
                    write(self.follower()?.take(prepared, WRITERS_MAX.min(threads as usize))?);
                }
                Some(Step::Tidy(tidying)) => hand_over(ToPublisher::Tidy(tidying)),
                Some(Step::End) => break,
                None if is_idle => break,
                None => thread::sleep(ASK_INTERVAL),
            }
        }
        Ok(())
    }

    fn position(&self) -> Position {
        let follower = self.follower.as_ref();
        Position {
            logged_until: follower.map_or(self.start, Follower::logged_until),
            holds_epoch: follower.is_some_and(Follower::holds_epoch),
        }
    }

    fn log(
        &mut self,
        length: RecordingId,
        until: InstructionCount,
        emit: impl FnMut(Epoch) + Send,
    ) -> Result<(), WorkError> {
        let (Shift { front, order, .. }, at) = (self.shift, self.position().logged_until);
        let is_open = self.length.replace(length) == Some(length);
        let mut replay = match self.replay.take() {
            Some(replay) if is_open => replay,
            Some(mut replay) => {
                replay.replay.continue_in(&open_recording(front, order)?).map_err(failure)?;
                replay
            }
            // The guest and the names each take seconds to restore.
            None => thread::scope(|scope| {
                let resuming = scope.spawn({
                    let (shift, is_missing) = (self.shift, self.follower.is_none());
                    move || is_missing.then(|| resume(shift, at)).transpose()
                });
                let replay = NativeReplay::restore(&open_recording(front, order)?, at);
                *self.follower = join(resuming)?.or(self.follower.take());
                replay
            })?,
        };
        self.follower()?.log(&mut replay, until, emit).map_err(|error| error.0)?;
        *self.replay = Some(replay);
        Ok(())
    }

    fn follower(&mut self) -> Result<&mut Follower, WorkError> {
        let follower = match self.follower.take() {
            Some(follower) => follower,
            None => resume(self.shift, self.start)?,
        };
        Ok(self.follower.insert(follower))
    }
}

fn resume(shift: &Shift<'_>, at: InstructionCount) -> Result<Follower, WorkError> {
    let tip = &lock(&shift.reported).clone();
    // The front stops an executor that outgrows its memory, and gives it more if there is any.
    let namer = match tip.root() {
        Some(_) => Namer::resume(tip, &shift.objects, usize::MAX)?,
        None => Namer::starting_at(at),
    };
    Ok(Follower::new(namer, shift.settings))
}

impl NativeReplay {
    fn restore(recording: &Recording, at: InstructionCount) -> Result<NativeReplay, WorkError> {
        let memory = Memory::new().map_err(|_| TaskError::OutOfMemory)?;
        let replay = recording.replay_from(at, memory).map_err(failure)?;
        Ok(NativeReplay { native: Native::of(replay.machine().program()), replay })
    }
}

impl stream::Replay for NativeReplay {
    type Error = ReplayError;

    fn machine(&self) -> &Machine {
        self.replay.machine()
    }

    fn run(&mut self, until: InstructionCount, logger: &mut Logger) -> Result<(), ReplayError> {
        let outcome = self.replay.run(until, &mut self.native.logging(logger));
        outcome.map_err(|error| ReplayError(Failure::into(failure(error))))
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

fn join<T>(thread: ScopedJoinHandle<'_, T>) -> T {
    thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

fn cpu_time(clock: ClockId) -> Duration {
    Duration::try_from(clock_gettime(clock)).unwrap_or_default()
}
