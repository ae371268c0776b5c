//! How a replay spends its time: it restores, replays plainly up to its span, logs and seals.

use std::rc::Rc;
use std::time::Duration;

use contrail_machine::{InstructionCount, Span};
use contrail_plans::{Grant, Work};
use contrail_query::Policy;
use contrail_scheduler::{Failure, NodeId, Output, Phase, Position, ReplayOrder, Series};
use rand::Rng;

use super::{
    Cluster,
    tasks::{Running, State},
};
use crate::{
    Subject,
    store::{Reader, Store},
};

#[derive(Debug)]
pub(super) struct Replay {
    /// As of the start of the present slice of time.
    pub(super) position: Position,
    /// Where it will be at the end of that slice.
    claimed: InstructionCount,
    span: Span,
    unsealed_from: InstructionCount,
    /// How long it takes for each instruction, on a healthy node.
    pace: Duration,
    /// Whether the chunks of its checkpoint have come.
    has_checkpoint: bool,
    /// What it has logged adds this much to its sealing.
    debt: Duration,
    /// The part of its time that it has waited for the store, and used no CPU.
    pub(super) waited: Duration,
    /// What that was when it last moved.
    waited_before: Duration,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Begun {
    pub(crate) at: Duration,
    pub(crate) node: NodeId,
    pub(crate) series: Series,
    pub(crate) span: Span,
    /// Some of it was already sealed on a living node.
    pub(crate) is_needless: bool,
}

/// How often a replay shows its progress.
const SLICE: Duration = Duration::from_millis(50);
const SLICES_MIN: u64 = 8;
/// The most summaries into which a tight budget of memory breaks one sealing.
const SUMMARIES_MAX: u64 = 6;

impl Replay {
    pub(super) fn stop_at(&mut self, cut: InstructionCount) {
        self.position.end = self.position.end.min(cut.max(self.claimed).max(self.span.start));
    }
}

impl Cluster {
    /// A node whose replay has yet to seal that instruction, and has logged it if it `must_be_logged`.
    pub fn replaying(&self, at: InstructionCount, must_be_logged: bool) -> Option<NodeId> {
        let has_it = |task: &Running| {
            let State::Replaying(replay) = &task.state else { return false };
            let end = if must_be_logged { replay.claimed } else { replay.position.end };
            (replay.unsealed_from..end).contains(&at)
        };
        self.nodes.iter().find(|(_, node)| node.tasks.values().any(has_it)).map(|(&id, _)| id)
    }

    pub(super) fn begin_replay(&mut self, id: NodeId, grant: &Grant) -> (State, Duration) {
        let (series, span) = (grant.job.series, grant.task.work.span().expect("a replay has one"));
        let layout = &grant.job.layout;
        if matches!(grant.task.work, Work::Replay(ReplayOrder { recording, .. }) if recording == layout.recording)
        {
            assert!(span.end <= layout.instructions, "limit: a replay passes its recording's end");
        }
        if let Some(replays) = &mut self.replays {
            let mut sealed = self.nodes.values().flat_map(|node| node.disk.summaries());
            let is_needless =
                sealed.any(|(other, sealed, _)| other == series && sealed.overlaps(span));
            replays.push(Begun { at: self.now, node: id, series, span, is_needless });
        }
        let subject = self.subject(series);
        let (instructions, checkpoint) = (subject.instructions(), subject.checkpoint_for(span));
        let luck = self.random.random_range(self.pace.best_luck..=1.0);
        let replay = Replay {
            position: Position { phase: Phase::Restoring, at: checkpoint, end: span.end },
            claimed: checkpoint,
            span,
            unsealed_from: span.start,
            pace: grant.job.layout.usual_replay_time.mul_f64(luck / instructions as f64),
            has_checkpoint: false,
            debt: Duration::ZERO,
            waited: Duration::ZERO,
            waited_before: Duration::ZERO,
        };
        let wait = self.next_restore_waits.take_if(|(node, _)| *node == id).map(|(_, wait)| wait);
        (State::Replaying(replay), wait.unwrap_or_default())
    }

    /// Returns what the task does next, and for how long.
    pub(super) fn continue_replay(
        &mut self,
        id: NodeId,
        grant: &Grant,
        mut replay: Replay,
        outputs: &mut Vec<Output>,
    ) -> (State, Duration) {
        let Work::Replay(ReplayOrder { bytes_max, .. }) = grant.task.work else {
            unreachable!("it is a replay")
        };
        let (series, slowness, at) = (grant.job.series, self.nodes[&id].slowness, replay.claimed);
        replay.position.at = at;
        let logged = Span { start: replay.span.start, end: at };
        if self.poison.is_some_and(|(recording, at)| {
            recording == series.run && logged.includes(Span::new(at, at + 1))
        }) {
            self.tally.add("fault: a task fails", 1);
            return (State::Ending(Err(Failure::Crashed("poison".into()).into())), Duration::ZERO);
        }
        let is_over = at >= replay.position.end
            || logged.len() * self.factor(series) as u64 >= bytes_max.max(1);
        let time = if !replay.has_checkpoint {
            self.read_store(id, series, at, Store::read_events);
            replay.has_checkpoint = self.read_store(id, series, at, Store::read_checkpoint);
            if !replay.has_checkpoint {
                return self.await_store(replay);
            }
            self.pace.restore * slowness
        } else if replay.position.phase == Phase::Sealing {
            if let Err(error) = self.seal(id, grant, &mut replay, outputs) {
                return (State::Ending(Err(error)), Duration::ZERO);
            } else if is_over {
                self.tally.add("epochs sealed", 1);
                self.tally.add("replays cut short", usize::from(at != replay.span.end));
                return (State::Ending(Ok(())), Duration::ZERO);
            }
            replay.position.phase = Phase::Replaying;
            Duration::ZERO
        } else if is_over || replay.debt >= self.pace.longest_seal {
            replay.position.phase = Phase::Sealing;
            std::mem::take(&mut replay.debt)
                + if is_over { self.pace.seal * slowness } else { Duration::ZERO }
        } else {
            replay.position.phase = Phase::Replaying;
            if !self.read_store(id, series, at, Store::read_events) {
                return self.await_store(replay);
            }
            self.advance(&mut replay, series, slowness, bytes_max)
        };
        self.tally.add("core-milliseconds of replay", time.as_millis() as usize);
        replay.waited_before = replay.waited;
        (State::Replaying(replay), time)
    }

    fn await_store(&mut self, mut replay: Replay) -> (State, Duration) {
        replay.waited += SLICE;
        let patience = self.store.as_ref().and_then(|store| store.patience);
        if patience.is_some_and(|patience| replay.waited - replay.waited_before > patience) {
            self.tally.add("fault: a task fails", 1);
            let failure = Failure::Unavailable("a chunk has not come".into());
            return (State::Ending(Err(failure.into())), Duration::ZERO);
        }
        (State::Replaying(replay), SLICE)
    }

    /// Claims the next slice of instructions, and returns how long it takes.
    fn advance(
        &self,
        replay: &mut Replay,
        series: Series,
        slowness: u32,
        bytes_max: u64,
    ) -> Duration {
        let (at, span) = (replay.claimed, replay.span);
        let full_at =
            span.start.0.saturating_add(bytes_max.div_ceil(self.factor(series) as u64).max(1));
        let (limit, effort, seal_share) = match at < span.start {
            true => (span.start, 1.0 / self.pace.plain_speedup, 0.0),
            false => {
                let limit = replay.position.end.min(InstructionCount(full_at));
                (limit, self.effort(series, at), self.seal_share(series, at))
            }
        };
        let pace = replay.pace.mul_f64(effort) * slowness;
        let stride =
            (SLICE.div_duration_f64(pace) as u64).clamp(1, span.len().div_ceil(SLICES_MIN));
        replay.claimed = InstructionCount(at.0 + stride).min(limit);
        let time = pace * (replay.claimed.0 - at.0) as u32;
        replay.debt += time.mul_f64(seal_share);
        time
    }

    /// The budget differs each time, so two sealings of one epoch are seldom cut alike.
    fn seal(
        &mut self,
        id: NodeId,
        grant: &Grant,
        replay: &mut Replay,
        outputs: &mut Vec<Output>,
    ) -> Result<(), contrail_scheduler::TaskError> {
        let Work::Replay(ReplayOrder { cuts, .. }) = &grant.task.work else {
            unreachable!("it is a replay")
        };
        let (series, span) =
            (grant.job.series, Span { start: replay.unsealed_from, end: replay.claimed });
        if let Some(error) = self.injected_failure(id, grant, self.network.weather.task_failure) {
            return Err(error);
        }
        let bytes_each = self.factor(series) as u64;
        let held: u64 = self.nodes[&id].disk.summaries().map(|(.., file)| file.stored.bytes).sum();
        let passes_room = self.room_bytes.is_some_and(|room| held + span.len() * bytes_each > room);
        if (self.is_room_enforced && passes_room) || self.nearly_full.contains_key(&id) {
            self.tally.add("fault: no room", 1);
            return Err(Failure::OverBudget("the disk is full".into()).into());
        }
        // Where cuts are prescribed, an earlier replay has made most of those that memory calls for.
        let most = if cuts.is_empty() { SUMMARIES_MAX } else { 2 };
        let extra = if self.seals_alike || self.random.random() {
            0
        } else {
            self.random.random_range(0..most)
        };
        let mut cuts: Vec<_> =
            cuts.iter().copied().filter(|cut| (span.start..span.end).contains(cut)).collect();
        if self.ignores_cuts {
            self.tally.add("fault: a task fails", cuts.drain(..).count());
        }
        cuts.extend(
            (0..extra)
                .map(|_| InstructionCount(self.random.random_range(span.start.0..=span.end.0))),
        );
        cuts.extend([span.start, span.end]);
        cuts.sort();
        cuts.dedup();
        self.trace(format_args!("{id} seals {cuts:?}"));
        self.tally.add("epochs sealed in several parts", usize::from(cuts.len() > 2));
        let subject = self.subjects.iter().find(|subject| subject.recording == series.run);
        let disk = &mut self.nodes.get_mut(&id).expect("it is running").disk;
        outputs.extend(disk.seal(
            subject.expect("it has been asked about"),
            &grant.job,
            &cuts,
            bytes_each,
        ));
        replay.unsealed_from = span.end;
        Ok(())
    }

    pub(super) fn read_store(
        &mut self,
        node: NodeId,
        series: Series,
        at: InstructionCount,
        read: fn(&mut Store, Reader, f64) -> bool,
    ) -> bool {
        let place = self.subject(series).place_of(at);
        let reader = Reader { node, recording: series.run, now: self.now };
        !self.storeless.contains(&node)
            && self.store.as_mut().is_none_or(|store| read(store, reader, place))
    }

    fn effort(&self, series: Series, at: InstructionCount) -> f64 {
        let covers = |(costly, span, _): &&(Series, Span, f64)| {
            *costly == series && (span.start..span.end).contains(&at)
        };
        self.expensive.iter().find(covers).map_or(1.0, |&(_, _, effort)| effort)
            * self.factor(series)
    }

    /// The time that sealing will take for each second of logging from `at`.
    fn seal_share(&self, series: Series, at: InstructionCount) -> f64 {
        match self.effort(series, at) > self.factor(series) {
            true => self.pace.expensive_seal_share,
            false => self.pace.seal_share * self.factor(series),
        }
    }

    pub(super) fn factor(&self, series: Series) -> f64 {
        if series.policy == Policy::Index { self.pace.index_factor.into() } else { 1.0 }
    }

    pub(super) fn subject(&self, series: Series) -> &Rc<Subject> {
        let subject = self.subjects.iter().find(|subject| subject.recording == series.run);
        subject.expect("limit: a replay of a recording that nobody asked about")
    }
}
