//! Replays and steps. The work is real and is done at the moment when its simulated time is up.

use std::{sync::Arc, time::Duration};

use contrail_machine::{InstructionCount, Span};
use contrail_query::Policy;
use contrail_scheduler::{Build, Failure, Finished, Mishap, NodeId, Sealed, Series, Step};
use rand::{Rng, seq::IndexedRandom};

use super::{Cluster, Event, Fault};
use crate::{
    Subject,
    store::{Reader, Store},
    workshop::Stored,
};

#[derive(Debug)]
pub(super) struct Replay {
    build: Build,
    /// How long it takes for each instruction, on a healthy node.
    pace: Duration,
    stage: Stage,
    /// What it has logged adds this much to its sealing.
    debt: Duration,
}

/// What a replay is doing until its next event.
#[derive(Clone, Copy, Debug)]
enum Stage {
    /// Waiting for the chunks of this checkpoint.
    Fetching(InstructionCount),
    Reaching(InstructionCount),
    Sealing,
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

/// How often a replay shows its progress, and sees whether it is still wanted.
const SLICE: Duration = Duration::from_millis(50);
const LEAST_SLICES: u64 = 8;

impl Cluster {
    pub(super) fn start_replay(&mut self, id: NodeId, build: Build) {
        let Build { series, span, .. } = build;
        self.trace(format_args!("{id} replays {span} of {:02x}", series.recording[0]));
        if let Some(replays) = &mut self.replays {
            let stored = self.nodes.values().flat_map(|node| &node.stored);
            let is_needless = (stored.filter_map(|stored| stored.upgrade()))
                .any(|stored| stored.series == series && stored.span.overlaps(span));
            replays.push(Begun { at: self.now, node: id, series, span, is_needless });
        }
        self.tally.add("tasks", 1);

        let subject = self.subject(series);
        let (instructions, checkpoint) = (subject.instructions(), subject.checkpoint_for(span));
        let node = self.nodes.get_mut(&id).expect("it has just asked");
        node.replays.insert(build.id, build.control.clone());
        let luck = self.random.random_range(self.pace.best_luck..=1.0);
        let pace = self.pace.replay.mul_f64(luck / instructions as f64);
        let restore = self.pace.restore * node.slowness;
        self.tally.add("core-milliseconds of replay", restore.as_millis() as usize);
        let replay =
            Replay { build, pace, stage: Stage::Reaching(checkpoint), debt: Duration::ZERO };
        if self.store.is_some() {
            return self.fetch_checkpoint(id, replay, checkpoint);
        }
        let wait = self.next_restore_waits.take_if(|(node, _)| *node == id).map(|(_, wait)| wait);
        self.schedule(restore + wait.unwrap_or_default(), id, Event::Replay(replay));
    }

    pub(super) fn continue_replay(&mut self, id: NodeId, replay: Replay) {
        let Replay { ref build, stage, .. } = replay;
        let finished = match stage {
            Stage::Fetching(checkpoint) => return self.fetch_checkpoint(id, replay, checkpoint),
            _ if build.control.is_suspended() && !build.control.is_abandoned() => {
                return self.wait_for_core(id, replay);
            }
            // A replay may be abandoned too late to notice.
            Stage::Sealing => self.conclude_replay(id, build),
            Stage::Reaching(now) if self.meets_poison(build, now) => {
                return self.strike(Fault::Crash(id));
            }
            Stage::Reaching(_) if build.control.is_abandoned() => {
                Finished::with_mishap(build.id, Mishap::Abandoned)
            }
            Stage::Reaching(now)
                if replay.debt >= self.pace.longest_seal && !build.control.ends_at(now) =>
            {
                self.tally.add("core-milliseconds of replay", replay.debt.as_millis() as usize);
                build.control.owe(replay.debt, true);
                let (time, debt) = (replay.debt, Duration::ZERO);
                return self.schedule(time, id, Event::Replay(Replay { debt, ..replay }));
            }
            Stage::Reaching(now) => {
                let has_events = self.read_store(id, build, now, Store::read_events);
                build.control.ends_at(now);
                build.control.await_store(!has_events);
                if !has_events {
                    return self.schedule(SLICE, id, Event::Replay(replay));
                }
                let (time, stage) = self.next_stage(&replay, now, self.nodes[&id].slowness);
                self.tally.add("core-milliseconds of replay", time.as_millis() as usize);
                build.control.owe(replay.debt, matches!(stage, Stage::Sealing));
                if let Stage::Reaching(end) = stage
                    && self.room_bytes.is_some()
                    && now >= build.span.start
                {
                    let logged = Span { start: now, end };
                    let bytes = logged.len() * self.factor(build.series) as u64;
                    build.control.count_sealed(logged, bytes);
                }
                let debt = replay.debt + time.mul_f64(self.seal_share(build, now));
                return self.schedule(time, id, Event::Replay(Replay { stage, debt, ..replay }));
            }
        };
        self.nodes.get_mut(&id).expect("it is running").replays.remove(&build.id);
        self.with_peer(id, |peer| peer.finish(finished));
    }

    /// As in the engine, a restore can be neither suspended nor abandoned.
    fn fetch_checkpoint(&mut self, id: NodeId, replay: Replay, checkpoint: InstructionCount) {
        self.read_store(id, &replay.build, checkpoint, Store::read_events);
        let (wait, stage) =
            match self.read_store(id, &replay.build, checkpoint, Store::read_checkpoint) {
                true => (self.pace.restore * self.nodes[&id].slowness, Stage::Reaching(checkpoint)),
                false => (SLICE, Stage::Fetching(checkpoint)),
            };
        self.schedule(wait, id, Event::Replay(Replay { stage, ..replay }));
    }

    fn read_store(
        &mut self,
        node: NodeId,
        build: &Build,
        at: InstructionCount,
        read: fn(&mut Store, Reader, f64) -> bool,
    ) -> bool {
        let place = self.subject(build.series).place_of(at);
        let reader = Reader { node, recording: build.series.recording, now: self.now };
        self.store.as_mut().is_none_or(|store| read(store, reader, place))
    }

    fn wait_for_core(&mut self, id: NodeId, replay: Replay) {
        self.tally.add("slices spent suspended", 1);
        if self.random.random_bool(self.network.weather.task_failure / 4.0) {
            // As the engine does when memory is short.
            replay.build.control.cut(InstructionCount(0));
        }
        self.schedule(SLICE, id, Event::Replay(replay));
    }

    fn meets_poison(&self, build: &Build, now: InstructionCount) -> bool {
        self.poison.is_some_and(|(recording, at)| {
            recording == build.series.recording && (build.span.start.0..now.0).contains(&at)
        })
    }

    fn next_stage(
        &self,
        replay: &Replay,
        now: InstructionCount,
        slowness: u32,
    ) -> (Duration, Stage) {
        let Build { series, span, ref control, .. } = replay.build;
        if control.ends_at(now) {
            return (self.pace.seal * slowness + replay.debt, Stage::Sealing);
        }
        let (limit, effort) = match now < span.start {
            true => (span.start, 1.0 / self.pace.plain_speedup),
            false => (span.end, self.effort(series, now)),
        };
        let pace = replay.pace.mul_f64(effort) * slowness;
        let stride =
            (SLICE.div_duration_f64(pace) as u64).clamp(1, span.len().div_ceil(LEAST_SLICES));
        let stop = control.claim(now, InstructionCount(now.0 + stride).min(limit));
        (pace * (stop.0 - now.0) as u32, Stage::Reaching(stop))
    }

    fn effort(&self, series: Series, at: InstructionCount) -> f64 {
        let covers = |(dear, span, _): &&(Series, Span, f64)| {
            *dear == series && (span.start..span.end).contains(&at)
        };
        self.dear.iter().find(covers).map_or(1.0, |&(_, _, effort)| effort) * self.factor(series)
    }

    /// The time that sealing will take for each second of replay from `at`.
    fn seal_share(&self, build: &Build, at: InstructionCount) -> f64 {
        let is_dear = self.effort(build.series, at) > self.factor(build.series);
        match at < build.span.start {
            true => 0.0,
            false if is_dear => self.pace.dear_seal_share,
            false => self.pace.seal_share * self.factor(build.series),
        }
    }

    fn factor(&self, series: Series) -> f64 {
        if series.policy == Policy::Index { self.pace.index_factor.into() } else { 1.0 }
    }

    pub(super) fn tell_of_room(&mut self, id: NodeId) {
        let (Some(room_bytes), Some(node)) = (self.room_bytes, self.nodes.get(&id)) else { return };
        let stored = || node.stored.iter().filter_map(|stored| stored.upgrade());
        let shortage = stored().map(|stored| stored.bytes).sum::<u64>().saturating_sub(room_bytes);
        let series = stored().next().map(|stored| stored.series);
        self.with_peer(id, |peer| peer.set_room(room_bytes));
        if let Some(series) = series.filter(|_| shortage > 0 && self.is_room_enforced) {
            self.strike(Fault::Shortage(id, shortage, series));
        }
    }

    pub(super) fn start_step(&mut self, id: NodeId, step: Step) {
        self.trace(format_args!("{id} starts to {}", step.name()));
        self.tally.add("parts that crossed an epoch ahead", usize::from(step.name() == "relay"));
        self.tally.add("sweeps ahead of the chain", usize::from(step.name() == "sweep"));
        self.tally.add("tasks", 1);
        self.schedule_within(self.pace.step * self.nodes[&id].slowness, id, Event::Step(step));
    }

    pub(super) fn finish_step(&mut self, id: NodeId, step: Step) {
        let is_out_of_memory = self.random.random_bool(self.network.weather.task_failure / 4.0);
        self.tally.add("fault: a task fails", usize::from(is_out_of_memory));
        let finished = step.run(&|| is_out_of_memory, &contrail_scheduler::InTurn { parts: 3 });
        self.with_peer(id, |peer| peer.finish(finished));
    }

    fn conclude_replay(&mut self, id: NodeId, build: &Build) -> Finished {
        if self.random.random_bool(self.network.weather.task_failure) {
            self.tally.add("fault: a task fails", 1);
            let kinds = [Failure::Unavailable, Failure::OverBudget, Failure::Crashed];
            let failure = kinds.choose(&mut self.random).expect("not empty")("injected".into());
            return Finished::with_mishap(build.id, Mishap::Failed(failure));
        }
        let guest = &self.subject(build.series).guest.clone();
        let span = build.control.span();
        let mut stored = Stored::seal(guest, build.series, span, &mut self.random);
        stored.bytes *= self.factor(build.series) as u64;
        let stored = Arc::new(stored);
        self.trace(format_args!("{id} seals {span}"));
        self.tally.add("epochs sealed", 1);
        self.tally.add("replays cut short", usize::from(span != build.span));
        self.tally.add("epochs sealed in several parts", usize::from(stored.summary_count() > 1));
        let node = self.nodes.get_mut(&id).expect("it is running");
        node.stored.retain(|stored| stored.strong_count() > 0);
        node.stored.push(Arc::downgrade(&stored));
        Finished::sealed(build.id, stored)
    }

    fn subject(&self, series: Series) -> &Subject {
        let subject = self.subjects.iter().find(|subject| subject.recording == series.recording);
        subject.expect("limit: a replay of a recording that nobody asked about")
    }
}
