//! Replays and steps. The work is real and is done at the moment when its simulated time is up.

use std::{sync::Arc, time::Duration};

use contrail_machine::Span;
use contrail_pipeline::{Build, Failure, Finished, Mishap, NodeId, Sealed, Series, Step, TICK};
use rand::{Rng, seq::IndexedRandom};

use super::{Cluster, Event, Fault};
use crate::{Subject, workshop::Stored};

#[derive(Debug)]
pub(super) struct Replay {
    build: Build,
    slice: Duration,
    slices_done: u32,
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

/// How often in its course a replay shows its progress, and sees whether it is still wanted.
const SLICES: u32 = 8;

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

        let part = span.len() as f64 / self.subject(series).instructions() as f64;
        let node = self.nodes.get_mut(&id).expect("it has just asked");
        node.replays += 1;
        assert!(node.replays <= node.limits.cores, "limit: node {id} has more replays than cores");
        let time = self.pace.replay.mul_f64(part * self.random.random_range(0.3..1.0));
        let slice = time * node.slowness / SLICES;
        self.schedule(slice, id, Event::Replay(Replay { build, slice, slices_done: 1 }));
    }

    pub(super) fn continue_replay(&mut self, id: NodeId, replay: Replay) {
        let Replay { ref build, slice, slices_done } = replay;
        if self.storeless.contains(&id) {
            return self.schedule(slice.max(TICK), id, Event::Replay(replay));
        }
        let replayed = build.span.len() * u64::from(slices_done) / u64::from(SLICES);
        let meets_poison = self.poison.is_some_and(|(recording, at)| {
            let start = build.span.start.0;
            recording == build.series.recording && (start..start + replayed).contains(&at)
        });
        if meets_poison {
            return self.strike(Fault::Crash(id));
        }
        // A replay may be abandoned too late to notice.
        let finished = if slices_done == SLICES {
            self.conclude_replay(id, build)
        } else if build.control.is_abandoned() {
            Finished::with_mishap(build.id, Mishap::Abandoned)
        } else {
            build.control.set_replayed(replayed);
            let replay = Replay { slices_done: slices_done + 1, ..replay };
            return self.schedule(slice, id, Event::Replay(replay));
        };
        self.nodes.get_mut(&id).expect("it is running").replays -= 1;
        self.with_peer(id, |peer| peer.finish(finished));
    }

    pub(super) fn start_step(&mut self, id: NodeId, step: Step) {
        self.trace(format_args!("{id} starts to {}", step.name()));
        self.tally.add("tasks", 1);
        self.schedule_within(self.pace.step * self.nodes[&id].slowness, id, Event::Step(step));
    }

    pub(super) fn finish_step(&mut self, id: NodeId, step: Step) {
        let is_out_of_memory = self.random.random_bool(self.network.weather.task_failure / 4.0);
        self.tally.add("fault: a task fails", usize::from(is_out_of_memory));
        let finished = step.run(&|| is_out_of_memory);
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
        let stored = Arc::new(Stored::seal(guest, build.series, build.span, &mut self.random));
        self.trace(format_args!("{id} seals {}", build.span));
        self.tally.add("epochs sealed", 1);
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
