//! One task at its worker, and the measurements of it that planners plan with.

use std::{sync::Arc, time::Duration};

use contrail_machine::{InstructionCount, Span};

use super::handovers::Relay;
use crate::{
    Footprint, JobId, JobSpec, Output, Phase, Position, Reads, ReplayOrder, TICK, TaskError,
    TaskId, TaskSpec,
    message::{ReplayReport, TaskReport},
    policy::LOOKUP_COST_MAX,
    tuning::{CONFIRMATION_LASTS, PACE_DECAY, PACE_TICKS_MIN, PLAIN_SPEEDUP},
    units::Tick,
};

#[derive(Debug)]
pub(super) struct Entry {
    pub(super) job_id: JobId,
    pub(super) job: Arc<JobSpec>,
    pub(super) task: Arc<TaskSpec>,
    pub(super) state: State,
    /// All but summaries, which belong to their series.
    pub(super) outputs: Vec<Output>,
    pub(super) memory_bytes: u64,
    /// It has filled its reservation, and waits for one of this size.
    pub(super) wanted_bytes: Option<u64>,
    /// There was a core for it, but not the memory.
    pub(super) lacks_memory: bool,
    /// It is a replay that seals before another job takes its memory, and must have begun to by then.
    pub(super) yields_until: Option<Tick>,
    /// Some of its work was done in a turn of its job, and so should be kept.
    pub(super) had_turn: bool,
    pub(super) started_at: Duration,
    pub(super) ran: Duration,
    pub(super) cpu: Duration,
    pub(super) reads: Reads,
    /// What it had cost before it was last started.
    earlier_cpu: Duration,
    /// What [`Reads::blocked`] was at the last three ticks.
    pub(super) blocked_at_ticks: [Duration; 3],
    pub(super) replay: Option<ReplayMeter>,
    pub(super) relay: Relay,
}

#[derive(Clone, Debug, PartialEq)]
pub(super) enum State {
    Waiting,
    Running,
    /// It keeps its memory.
    Suspended,
    /// Its executor has been told to die, and may still hold the memory.
    Dying,
    Ended(Result<(), TaskError>),
}

#[derive(Debug)]
pub(super) struct ReplayMeter {
    pub(super) report: ReplayReport,
    start: InstructionCount,
    /// The cut that the executor has been asked to stop at.
    pub(super) stop_at: InstructionCount,
    /// What it has cost to reach its span.
    lead_in: Duration,
    /// Where it was at the last tick, unless it was still restoring.
    last_at: Option<InstructionCount>,
    /// Decaying sums of ticks and of instructions.
    recent: [f64; 2],
    /// The ticks of the sealing that is under way, and the instructions that it covers.
    sealing: Option<(u64, u64)>,
    /// One of its summaries reaches across a cut of its order.
    pub(super) has_missed_cut: bool,
}

impl Entry {
    pub(super) fn new(job_id: JobId, job: Arc<JobSpec>, task: Arc<TaskSpec>) -> Entry {
        let replay = task.replay.as_ref().map(|replay| ReplayMeter::new(replay.span));
        let (outputs, memory_bytes, wanted_bytes, started_at, ran, cpu) = Default::default();
        let state = State::Waiting;
        Entry {
            job_id,
            job,
            task,
            state,
            outputs,
            memory_bytes,
            wanted_bytes,
            lacks_memory: false,
            yields_until: None,
            had_turn: false,
            started_at,
            ran,
            cpu,
            reads: Reads::default(),
            earlier_cpu: Duration::ZERO,
            blocked_at_ticks: Default::default(),
            replay,
            relay: Relay::default(),
        }
    }

    pub(super) fn has_memory(&self) -> bool {
        matches!(self.state, State::Running | State::Suspended | State::Dying)
    }

    pub(super) fn has_ended(&self) -> bool {
        matches!(self.state, State::Ended(_))
    }

    /// Whether it has cost so little that it may well end soon.
    pub(super) fn is_short(&self) -> bool {
        !self.task.logs_in_bulk() && self.cpu < LOOKUP_COST_MAX
    }

    pub(super) fn is_yielding(&self, now: Tick) -> bool {
        let phase = self.replay.as_ref().map(|meter| meter.report.position.phase);
        self.yields_until.is_some_and(|until| now < until || phase == Some(Phase::Sealing))
    }

    /// A planner moves such a replay before its executor is found stalled.
    pub(super) fn stands_still(&self) -> bool {
        self.replay.as_ref().is_some_and(|meter| meter.report.ticks_stalled > CONFIRMATION_LASTS)
    }

    /// Whether it has waited for the store during most of the last two ticks.
    pub(super) fn is_blocked(&self) -> bool {
        self.blocked_at_ticks[2] > self.blocked_at_ticks[0] + TICK
    }

    pub(super) fn may_borrow_core(&self) -> bool {
        self.task.profile.footprint == Footprint::Small && !self.task.profile.needs_store
    }

    /// Where a replay could stop and seal now, if it has logged for as long as it took to get to its span.
    pub(super) fn worthwhile_cut(&self) -> Option<InstructionCount> {
        let meter = self.replay.as_ref()?;
        let is_worthwhile = meter.report.logged() > 0 && self.cpu >= 2 * meter.lead_in;
        is_worthwhile.then_some(meter.report.position.at)
    }

    /// Returns whether a replay has changed its end.
    pub(super) fn advance(&mut self, cpu: Duration, position: Option<Position>) -> bool {
        self.cpu = cpu;
        let (Some(meter), Some(position)) = (&mut self.replay, position) else { return false };
        if position.at <= meter.start {
            meter.lead_in = cpu;
        }
        std::mem::replace(&mut meter.report.position, position).end != position.end
    }

    /// Makes a task that was preempted ready to start again. A replay keeps what it has sealed.
    pub(super) fn restart(&mut self) {
        if let (Some(meter), Some(replay)) = (&self.replay, &self.task.replay) {
            let end = meter.report.position.end;
            let span = Span { start: meter.report.unsealed_from, end };
            let rest = ReplayOrder { span, ..replay.clone() };
            self.task = Arc::new(TaskSpec::of_replay(rest, self.task.memory_bytes_min));
            self.replay = Some(ReplayMeter::new(span));
            if span.is_empty() {
                self.state = State::Ended(Ok(()));
                return;
            }
        }
        if let Some(memory_bytes_min) = self.wanted_bytes.take() {
            Arc::make_mut(&mut self.task).memory_bytes_min = memory_bytes_min;
        }
        (self.state, self.memory_bytes, self.yields_until) = (State::Waiting, 0, None);
        self.earlier_cpu += std::mem::take(&mut self.cpu);
        self.had_turn = false;
    }

    pub(super) fn report(&self, id: TaskId, outputs_seen: usize) -> TaskReport {
        let first = outputs_seen.min(self.outputs.len());
        TaskReport {
            id,
            outcome: match &self.state {
                State::Ended(outcome) => Some(outcome.clone()),
                _ => None,
            },
            outputs: (first, self.outputs[first..].to_vec()),
            memory_bytes: self.memory_bytes,
            ran: self.ran,
            cpu: self.earlier_cpu + self.cpu,
            reads: self.reads,
            replay: self.replay.as_ref().map(|meter| meter.report),
            is_routine: self.is_routine(),
        }
    }
}

impl ReplayMeter {
    fn new(span: Span) -> ReplayMeter {
        let report = ReplayReport {
            unsealed_from: span.start,
            position: Position { phase: Phase::Waiting, at: InstructionCount(0), end: span.end },
            pace: None,
            seal_pace: 0.0,
            ticks_restoring: 0,
            ticks_logging: 0,
            ticks_stalled: 0,
            instructions_logged: 0,
        };
        ReplayMeter {
            report,
            start: span.start,
            stop_at: span.end,
            lead_in: Duration::ZERO,
            last_at: None,
            recent: [0.0; 2],
            sealing: None,
            has_missed_cut: false,
        }
    }

    /// For a replay that has its memory.
    pub(super) fn tick(&mut self, has_core: bool, cpu: Duration) {
        let report = &mut self.report;
        let Position { phase, at, .. } = report.position;
        if matches!(phase, Phase::Waiting | Phase::Restoring) {
            report.ticks_restoring += u64::from(has_core);
            report.ticks_stalled = report.ticks_restoring;
            return;
        }
        let Some(before) = self.last_at.replace(at) else {
            report.ticks_stalled = 0;
            return;
        };
        let start = self.start;
        let skipped = Span { start: before, end: at.min(start) }.len();
        let logged = Span { start: before, end: at }.len() - skipped;
        report.instructions_logged += logged;
        let is_stalled = at == before && phase != Phase::Sealing;
        // An executor that is only a thread has no CPU time of its own.
        let is_paid_for =
            cpu.is_zero() || TICK * report.ticks_logging as u32 <= cpu.saturating_sub(self.lead_in);
        report.ticks_logging += u64::from(has_core && at > start && !is_stalled && is_paid_for);
        report.ticks_stalled =
            if is_stalled { report.ticks_stalled + u64::from(has_core) } else { 0 };

        if phase == Phase::Sealing {
            let unsealed = Span { start: report.unsealed_from, end: at }.len();
            let (ticks, instructions) = self.sealing.get_or_insert((0, unsealed));
            *ticks += 1;
            report.seal_pace = report.seal_pace.max(*ticks as f64 / (*instructions).max(1) as f64);
            return;
        } else if let Some((ticks, instructions)) = self.sealing.take() {
            report.seal_pace = ticks as f64 / instructions.max(1) as f64;
        }
        if report.ticks_stalled > CONFIRMATION_LASTS {
            // It waits for the store, which more replays would only make slower.
            return;
        }
        let [ticks, instructions] = self.recent.map(|sum| sum * PACE_DECAY);
        self.recent = [ticks + 1.0, instructions + logged as f64 + skipped as f64 / PLAIN_SPEEDUP];
        let is_known = self.recent[0] >= PACE_TICKS_MIN && self.recent[1] > 0.0;
        report.pace = is_known.then(|| self.recent[0] / self.recent[1]);
    }
}
