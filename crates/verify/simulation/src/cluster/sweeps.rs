//! How a sweep spends its time: it makes its blocks, waits for its frontier, fetches that, and takes it across.

use std::time::Duration;

use bytes::Bytes;
use contrail_machine::{InstructionCount, Span};
use contrail_plans::{BlockInterval, Grant};
use contrail_scheduler::{Blob, NodeId, Output, TaskError, TaskId};
use rand::Rng;

use super::{Cluster, tasks::State};
use crate::{
    disk::{Attempt, Products},
    store::Store,
};

#[derive(Debug)]
pub(super) enum Sweep {
    /// For this long.
    Making(Duration),
    /// It has yet to ask for its frontier.
    Made(BlockInterval),
    Waiting(BlockInterval),
    Crossing {
        interval: BlockInterval,
        frontier: Blob,
        copy: Option<Bytes>,
    },
}

/// The most epochs into which a tight budget of memory breaks one interval.
const EPOCHS_MAX: u64 = 4;
/// A task that lacks the store asks again after this.
const STORE_PAUSE: Duration = Duration::from_millis(200);

impl Cluster {
    pub(super) fn begin_sweep(&mut self, id: NodeId, grant: &Grant) -> (State, Duration) {
        let (series, span) = (grant.job.series, span_of(grant));
        let subject = self.subject(series);
        let lead_in = (span.start.0 - subject.checkpoint_for(span).0) as f64;
        let effort = span.len() as f64 * self.factor(series) + lead_in / self.pace.plain_speedup;
        let share = effort / subject.instructions() as f64;
        let luck = self.random.random_range(self.pace.best_luck..=1.0);
        let logging = grant.job.layout.usual_replay_time.mul_f64(share * luck);
        let time = (self.pace.restore + logging) * self.nodes[&id].slowness;
        self.tally.add("core-milliseconds of replay", time.as_millis() as usize);
        (State::Sweeping(Sweep::Making(time)), time)
    }

    /// Returns what the task does next, and for how long. `None` if it waits for its frontier.
    pub(super) fn continue_sweep(
        &mut self,
        id: NodeId,
        grant: &Grant,
        sweep: Sweep,
        outputs: &mut Vec<Output>,
    ) -> Option<(State, Duration)> {
        let (series, span) = (grant.job.series, span_of(grant));
        let state = match sweep {
            Sweep::Making(_)
                if !self.read_store(id, series, span.start, Store::read_checkpoint) =>
            {
                return Some((State::Sweeping(sweep), STORE_PAUSE));
            }
            Sweep::Making(took) => match self.make_blocks(id, grant, took, outputs) {
                Ok(interval) => State::Sweeping(Sweep::Made(interval)),
                Err(error) => State::Ending(Err(error)),
            },
            Sweep::Made(interval) => {
                self.task(id, grant.id).state = State::Sweeping(Sweep::Waiting(interval));
                self.with_peer(id, |peer| peer.task_awaits_handover(grant.id));
                return None;
            }
            Sweep::Waiting(_) => {
                self.task(id, grant.id).state = State::Sweeping(sweep);
                return None;
            }
            Sweep::Crossing { interval, frontier, copy } => {
                self.tally.add("intervals swept", 1);
                let attempt = Attempt { step: self.crossing_time(id), ..Attempt::default() };
                match self.nodes[&id].disk.sweep(grant, interval, &frontier, copy, attempt) {
                    Ok(Products { outputs, .. }) => State::Emitting(outputs.into()),
                    Err(error) => State::Ending(Err(error)),
                }
            }
        };
        Some((state, Duration::ZERO))
    }

    pub(super) fn supply_sweep(&mut self, id: NodeId, task: TaskId, frontier: Blob) {
        let running = self.task(id, task);
        let State::Sweeping(Sweep::Waiting(interval)) =
            std::mem::replace(&mut running.state, State::Dying)
        else {
            panic!("limit: a task is given a frontier unasked")
        };
        let (wait, copy) = match frontier.stored().map(|file| self.fetch(id, file, Duration::ZERO))
        {
            Some((wait, copy)) => (wait, copy.map(Some)),
            None => (Duration::ZERO, Ok(None)),
        };
        let state = match copy {
            Ok(copy) => State::Sweeping(Sweep::Crossing { interval, frontier, copy }),
            Err(error) => State::Ending(Err(error)),
        };
        let time = wait + self.crossing_time(id);
        self.change_state(id, task, state, time);
    }

    fn crossing_time(&self, id: NodeId) -> Duration {
        self.pace.step * self.nodes[&id].slowness
    }

    /// Two attempts are seldom cut alike. In bad weather some find that their blocks do not fit.
    fn make_blocks(
        &mut self,
        id: NodeId,
        grant: &Grant,
        took: Duration,
        outputs: &mut Vec<Output>,
    ) -> Result<BlockInterval, TaskError> {
        let (span, chance) = (span_of(grant), self.network.weather.task_failure);
        if let Some(error) = self.injected_failure(id, grant, chance) {
            return Err(error);
        }
        let cuts = Vec::from_iter(
            (0..self.random.random_range(0..EPOCHS_MAX))
                .map(|_| InstructionCount(self.random.random_range(span.start.0..=span.end.0))),
        );
        let attempt = Attempt {
            step: took,
            lacks_memory: self.random.random_bool(chance),
            ..Attempt::default()
        };
        let subject = self.subject(grant.job.series);
        let (interval, products) = self.nodes[&id].disk.make_blocks(subject, grant, &cuts, attempt);
        self.tally.add("intervals too dense", usize::from(interval.is_err()));
        let disk = &mut self.node(id).disk;
        outputs.extend(products.outputs.into_iter().map(|(kind, blob)| disk.write(kind, blob)));
        interval
    }
}

fn span_of(grant: &Grant) -> Span {
    grant.task.work.span().expect("a sweep has one")
}
