//! Replays a span of a recording into summaries or blocks, within the task's memory.

use std::{
    fmt,
    sync::Arc,
    time::{Duration, Instant},
};

use async_trait::async_trait;
use bytes::Bytes;
use contrail_executor::release_memory;
use contrail_machine::{InstructionCount, Memory, Span};
use contrail_plans::{BlockInterval, Guest, HubKeeper, SweepMemory, Sweeper};
use contrail_query::Observed;
use contrail_recording::{InBulk, Recording, Replay, WholeObjects};
use contrail_scheduler::{Failure, Phase, TaskError};
use contrail_summary::{EventTooLarge, Logger, Stretch};
use object_store::{Extensions, path::Path};

use super::{front::Front, host::TaskHost};
use crate::{
    failure,
    protocol::{Call, Content, Order, Reply},
};

/// What one replay leaves to the next, since fresh pages and fresh native code are slow to get.
pub(super) struct Replayer {
    recording: Recording,
    memory_bytes: u64,
    memory: Option<Memory>,
    logger: Logger,
    /// `None` if it seals summaries.
    sweeper: Option<Sweeper>,
}

/// Opens the recording only once a task needs it, which a visit seldom does.
pub(super) struct LazyGuest<'a> {
    replayer: &'a mut Option<Replayer>,
    replay: Option<Replay>,
    front: &'a Arc<Front>,
    order: &'a Order,
}

/// Tells the front where a replay is, and keeps it within the span that it may cover.
struct Stepper<'a> {
    front: &'a Front,
    last_report: (Phase, Instant),
}

#[derive(Debug)]
struct RecordingObjects(Arc<Front>);

/// The program's own data, its threads, and the frames on their way.
const OVERHEAD_BYTES: u64 = 8 << 20;
/// The logger's estimate of its memory can be this far off.
const GRAPH_BUDGET_PERCENT: u64 = 80;
const GRAPH_BYTES_MIN: u64 = 2 << 20;
/// With less, a replay would leave very many summaries.
const DIVIDED_GRAPH_BYTES_MIN: usize = 16 << 20;
const REPORT_INTERVAL: Duration = Duration::from_millis(25);

impl Replayer {
    /// Buffers that grew under another guest, another kind of task or a larger limit could pass this task's limit.
    /// The guest's own pages count in the limit of every task that runs it.
    pub(super) fn reuse<'a>(
        earlier: &'a mut Option<Replayer>,
        front: &Arc<Front>,
        order: &Order,
        recording: [u8; 32],
    ) -> Result<&'a mut Replayer, TaskError> {
        let is_sweep = order.task.work.is_sweep();
        if earlier.take_if(|it| it.recording.id().0 != recording).is_some() {
            release_memory();
        }
        if let Some(mut replayer) = earlier.take() {
            if replayer.memory_bytes > order.memory_bytes || replayer.sweeper.is_some() != is_sweep
            {
                (replayer.logger, replayer.sweeper) =
                    (Logger::new(), is_sweep.then(Sweeper::default));
                release_memory();
            }
            replayer.memory_bytes = order.memory_bytes;
            return Ok(earlier.insert(replayer));
        }
        let recording = open_recording(front, order)?;
        let (memory_bytes, logger) = (order.memory_bytes, Logger::new());
        let sweeper = is_sweep.then(Sweeper::default);
        Ok(earlier.insert(Replayer { recording, memory_bytes, memory: None, logger, sweeper }))
    }

    pub(super) fn replay(
        &mut self,
        host: &TaskHost<'_>,
        order: &Order,
        span: Span,
        cuts: &[InstructionCount],
        bytes_max: u64,
        memory_divisor: usize,
    ) -> Result<(), TaskError> {
        // Past the end the guest would stand still, and so would the loops below.
        assert!(span.end <= self.recording.facts().instructions, "{span} is not in the recording");
        let graph_bytes = graph_budget(order)?;
        let mut stepper =
            Stepper { front: host.front, last_report: (Phase::Restoring, Instant::now()) };
        let lead_in = HubKeeper::lead_in_start(&order.job, span.start);
        let mut replay = self.restore(lead_in, &mut stepper)?;
        if replay.machine().cpu.instructions < lead_in {
            // It has been told to stop.
            self.memory = Some(replay.into_memory());
            return Ok(());
        }
        let mut hubs = HubKeeper::lead_in(&order.job, span.start, |hub, until| {
            let end = self.log_with_hub(&mut replay, order, hub, until)?;
            Ok((self.logger.find_hub(end), end))
        })?;
        let (native, query, mut bytes) = (replay.native(), &order.job.query, 0);
        loop {
            let start = replay.machine().cpu.instructions;
            let cut = cuts.iter().copied().find(|&cut| cut > start).unwrap_or(span.end);
            let mut cut = hubs.cut(start, cut);
            let (mut observed, shared_until) = (&query.observed, order.job.series.shared_until);
            if start < shared_until {
                (observed, cut) = (&Observed::Outputs, cut.min(shared_until));
            }
            let mut stop = stepper.next_stop(start, cut);
            if stop <= start || (bytes > 0 && bytes >= bytes_max) {
                break;
            }
            self.logger.begin(replay.machine(), query.policy, observed, graph_bytes);
            self.logger.assume_hub(hubs.take_words());
            if *observed == Observed::Outputs {
                self.logger.end_epoch_at(
                    (graph_bytes / memory_divisor.max(1)).max(DIVIDED_GRAPH_BYTES_MIN),
                );
            }
            let mut at = start;
            while at < stop {
                replay.run(stop, &mut native.logging(&mut self.logger)).map_err(failure)?;
                at = replay.machine().cpu.instructions;
                let has_room =
                    self.logger.tidy().map_err(too_large)? && !hubs.has_lost_hub(&self.logger);
                stop = if has_room { stepper.next_stop(at, cut) } else { at };
            }
            stepper.report(Phase::Sealing, at, at);
            let summary = hubs.seal(&mut self.logger, at);
            bytes +=
                host.write_file(Content::Summary(summary.span), |file| summary.write_to(file))?;
        }
        self.memory = Some(replay.into_memory());
        Ok(())
    }

    pub(super) fn sweep(
        &mut self,
        host: &TaskHost<'_>,
        order: &Order,
        span: Span,
    ) -> Result<(), TaskError> {
        assert!(span.end <= self.recording.facts().instructions, "{span} is not in the recording");
        let (job, memory_bytes) = (&order.job, order.memory_bytes.saturating_sub(OVERHEAD_BYTES));
        let log_bytes = SweepMemory::of(job, memory_bytes).log_bytes;
        if log_bytes < GRAPH_BYTES_MIN {
            return Err(TaskError::OutOfMemory);
        }
        let memory = self.take_memory()?;
        let mut replay = self.recording.replay_from(span.start, memory).map_err(failure)?;
        let logger = &mut self.logger;
        let interval = BlockInterval::make(job, span, host, &mut |observed| {
            logger.begin(replay.machine(), job.query.policy, observed, log_bytes as usize);
            let end = log_epoch(&mut replay, logger, span.end)?;
            Ok(logger.make_blocks(end))
        })?;
        self.memory = Some(replay.into_memory());
        let sweeper = self.sweeper.get_or_insert_default();
        interval.prepare(job, sweeper, host);
        Ok(interval.sweep(job, &host.await_frontier()?, sweeper, host)?)
    }

    fn log_with_hub(
        &mut self,
        replay: &mut Replay,
        order: &Order,
        hub: Vec<Stretch>,
        until: InstructionCount,
    ) -> Result<InstructionCount, TaskError> {
        assert!(until <= self.recording.facts().instructions, "{until} is not in the recording");
        // The task may be holding a frontier and summaries too.
        let budget = graph_budget(order)? / if order.task.work.is_replay() { 1 } else { 2 };
        self.logger.begin(replay.machine(), order.job.query.policy, &Observed::Outputs, budget);
        self.logger.assume_hub(hub);
        log_epoch(replay, &mut self.logger, until)
    }

    fn take_memory(&mut self) -> Result<Memory, TaskError> {
        self.memory.take().map_or_else(Memory::new, Ok).map_err(|_| TaskError::OutOfMemory)
    }

    /// Replays plainly from the checkpoint before `start`, which may be far off.
    fn restore(
        &mut self,
        start: InstructionCount,
        stepper: &mut Stepper<'_>,
    ) -> Result<Replay, TaskError> {
        let checkpoint = self.recording.checkpoints().into_iter().rfind(|&at| at <= start);
        let memory = self.take_memory()?;
        let mut replay =
            self.recording.replay_from(checkpoint.unwrap_or(start), memory).map_err(failure)?;
        loop {
            let at = replay.machine().cpu.instructions;
            let stop = stepper.next_stop(at, start);
            if stop <= at {
                return Ok(replay);
            }
            replay.run_plainly(stop, &mut ()).map_err(failure)?;
        }
    }
}

impl<'a> LazyGuest<'a> {
    pub(super) fn new(
        replayer: &'a mut Option<Replayer>,
        front: &'a Arc<Front>,
        order: &'a Order,
    ) -> LazyGuest<'a> {
        if replayer.take_if(|one| one.memory_bytes != order.memory_bytes).is_some() {
            release_memory();
        }
        LazyGuest { replayer, replay: None, front, order }
    }
}

impl Guest for LazyGuest<'_> {
    fn restore(&mut self, at: InstructionCount) -> Result<(), TaskError> {
        graph_budget(self.order)?;
        let recording = self.order.job.layout.recording;
        let replayer = Replayer::reuse(self.replayer, self.front, self.order, recording)?;
        let memory = self.replay.take().map(Replay::into_memory);
        let memory = memory.map_or_else(|| replayer.take_memory(), Ok)?;
        self.replay = Some(replayer.recording.replay_from(at, memory).map_err(failure)?);
        Ok(())
    }

    fn log(
        &mut self,
        hub: Vec<Stretch>,
        until: InstructionCount,
    ) -> Result<(&mut Logger, InstructionCount), TaskError> {
        let restored = self.replayer.as_mut().zip(self.replay.as_mut());
        let (replayer, replay) = restored.expect("it has been restored");
        let end = replayer.log_with_hub(replay, self.order, hub, until)?;
        Ok((&mut replayer.logger, end))
    }
}

impl Stepper<'_> {
    /// How far toward `goal` the replay may go before it asks again.
    fn next_stop(&mut self, at: InstructionCount, goal: InstructionCount) -> InstructionCount {
        self.report(Phase::Replaying, at, goal.min(InstructionCount(at.0 + Logger::STRIDE)))
    }

    fn report(
        &mut self,
        phase: Phase,
        at: InstructionCount,
        goal: InstructionCount,
    ) -> InstructionCount {
        let stop = self.front.claim(phase, at, goal);
        if phase != self.last_report.0 || self.last_report.1.elapsed() >= REPORT_INTERVAL {
            self.last_report = (phase, Instant::now());
            self.front.report_position();
        }
        stop
    }
}

/// Goes on until `until`, or until the logger is full, and returns where it has stopped.
fn log_epoch(
    replay: &mut Replay,
    logger: &mut Logger,
    until: InstructionCount,
) -> Result<InstructionCount, TaskError> {
    let native = replay.native();
    loop {
        let stop =
            until.min(InstructionCount(replay.machine().cpu.instructions.0 + Logger::STRIDE));
        replay.run(stop, &mut native.logging(logger)).map_err(failure)?;
        let at = replay.machine().cpu.instructions;
        if !logger.tidy().map_err(too_large)? || at == until {
            return Ok(at);
        }
    }
}

pub(super) fn open_recording(front: &Arc<Front>, order: &Order) -> Result<Recording, Failure> {
    let store = RecordingObjects(front.clone()).into_store();
    Recording::open_blocking(store, order.requests_at_once).map_err(failure)
}

/// What the task's memory leaves for a logger.
pub(super) fn graph_budget(order: &Order) -> Result<usize, TaskError> {
    let taken_bytes = order.job.layout.guest_bytes.saturating_add(OVERHEAD_BYTES);
    let bytes = order.memory_bytes.saturating_sub(taken_bytes) / 100 * GRAPH_BUDGET_PERCENT;
    if bytes < GRAPH_BYTES_MIN { Err(TaskError::OutOfMemory) } else { Ok(bytes as usize) }
}

/// One event cannot be cut in two, so it needs a larger reservation, if any will do.
pub(super) fn too_large(error: EventTooLarge) -> TaskError {
    match error.budget_needed() {
        Some(_) => TaskError::OutOfMemory,
        None => Failure::OverBudget(error.to_string()).into(),
    }
}

#[async_trait]
impl WholeObjects for RecordingObjects {
    async fn read(&self, path: &Path, hints: &Extensions) -> object_store::Result<Bytes> {
        let call = Call::ReadRecording {
            name: path.to_string(),
            in_bulk: hints.get::<InBulk>().is_some(),
        };
        let response = self.0.call(call, &[]).await;
        match response.reply {
            Reply::NotFound => Err(object_store::Error::NotFound {
                path: path.to_string(),
                source: "it is missing".into(),
            }),
            Reply::Failed(reason) | Reply::Full(reason) => {
                Err(object_store::Error::Generic { store: "front", source: reason.into() })
            }
            Reply::Done | Reply::TrustedFile(_) | Reply::Item(_) | Reply::Frontier(_) => {
                Ok(response.payload)
            }
        }
    }
}

impl fmt::Display for RecordingObjects {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("the front's recording")
    }
}
