//! Links a run as a stream: from its first instruction to its last, while it may still grow.
//!
//! A [`Stream`] is told how far the run has come, and gives one tip after another. Its owner publishes
//! those, and deletes what they make needless. `docs/internals/streaming.md` has the whole picture.
//!
//! All work is done by ordinary jobs. The *follower's* task logs, names and publishes for as long as there is
//! something to do, and then ends. Its replay and its names stay in its executor for the next task, but only as a
//! cache: any executor can resume from the tip. Other jobs merge volumes, and link a long backlog in waves.

mod desk;
mod director;
mod finding;
mod reading;

use std::{
    collections::HashSet,
    fmt,
    sync::{Arc, Mutex},
    time::Instant,
};

use contrail_graph::link::stream::{Budget, Tip};
use contrail_plans::stream::{Course, EPOCH_INSTRUCTIONS, Settings};
pub use contrail_plans::stream::{Goal, Halt};
use contrail_query::Policy;
use contrail_recording::RecordingId;
use contrail_scheduler::Failure;
use tokio_util::task::AbortOnDropHandle;

pub use self::reading::{StreamView, Streams};
pub(crate) use self::{desk::Desk, finding::HashedFinding, reading::Followed};
use self::{
    desk::{State, Sweep},
    director::Director,
};
use crate::{Engine, jobs, lock};

/// As much as a sharded link may take, and enough to spare for a service that starts by loading its data.
const BUDGET: Budget = Budget {
    bytes_per_recorded_byte: jobs::LINK_BUDGET_PER_RECORDED_BYTE,
    spare_bytes: 2 * jobs::LINK_BUDGET_MIN,
};

/// Names the graph of a run under one policy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct StreamId {
    pub run: [u8; 32],
    pub policy: Policy,
}

/// Dropping it stops the work.
#[derive(Debug)]
pub struct Stream {
    engine: Engine,
    id: StreamId,
    desk: Arc<Desk>,
    director: AbortOnDropHandle<Halt>,
}

/// A tip whose objects are all in the store.
#[derive(Debug)]
pub struct Advance {
    pub tip: Tip,
    pub stored_bytes: u64,
    /// To be deleted once the tip is published in place of the stream's last, and no query reads an earlier one.
    pub needless: Vec<String>,
}

impl Engine {
    /// Goes on from `tip`, on the account of the engine's user. Any number of streams may go on from one
    /// tip, as long as only one publishes its own.
    pub fn stream(&self, id: StreamId, tip: Tip, goal: Goal) -> Stream {
        let epoch_instructions = self.0.config.epoch_instructions.unwrap_or(EPOCH_INSTRUCTIONS);
        let settings = Settings { epoch_instructions: epoch_instructions.max(1), budget: BUDGET };
        let state = Mutex::new(State {
            course: Course::new(tip, goal, settings),
            shift: None,
            first_length: RecordingId(goal.length),
            length: RecordingId(goal.length),
            wave_length: None,
            memory_bytes: 0,
            sweep: Sweep::Listing,
        });
        let (wake_director, wake_owner) = Default::default();
        let desk = Arc::new(Desk { state, made_at: Instant::now(), wake_director, wake_owner });
        let director = self.0.runtime.spawn(Director::new(self.clone(), id, desk.clone()).run());
        Stream { engine: self.clone(), id, desk, director: AbortOnDropHandle::new(director) }
    }

    /// Whether this node's executors fail whatever they are given. A follower's job runs on no other node.
    pub fn is_sick(&self) -> bool {
        self.0.with_peer(|peer| peer.is_sick())
    }

    /// Takes the names of [`Advance::needless`].
    pub async fn delete_from_stream(&self, id: StreamId, names: &[String]) -> Result<(), Failure> {
        self.0.graphs.delete_named(id.key(), names).await
    }
}

impl Stream {
    pub fn aim(&self, goal: Goal) {
        let course = &mut lock(&self.desk.state).course;
        if course.goal() != goal {
            course.aim(goal, self.desk.now());
            self.desk.wake_director.notify_one();
        }
    }

    /// Returns once [`Stream::take_advance`] has something. It is safe to cancel, but after an error it must
    /// not be called again.
    pub async fn advanced(&mut self) -> Result<(), Halt> {
        while lock(&self.desk.state).course.needless().is_none() {
            tokio::select! {
                biased;
                () = self.desk.wake_owner.notified() => {}
                halt = &mut self.director => {
                    return Err(halt.unwrap_or_else(|error| Failure::Crashed(error.to_string()).into()));
                }
            }
        }
        Ok(())
    }

    /// The newest tip. Those between two calls are skipped.
    pub async fn take_advance(&mut self) -> Advance {
        let (mut advance, strays) = {
            let State { course, sweep, .. } = &mut *lock(&self.desk.state);
            let strays = match sweep {
                Sweep::Due(names) => Some(std::mem::take(names)),
                _ => None,
            };
            if strays.is_some() {
                *sweep = Sweep::Done;
            }
            let needless = course.take_needless().unwrap_or_default();
            (
                Advance {
                    tip: course.tip().clone(),
                    stored_bytes: course.stored_bytes(),
                    needless,
                },
                strays,
            )
        };
        // If that fails, they stay for the next follower to find.
        if let Some(strays) = strays
            && let Ok(needed) = self.objects_of(&advance.tip).await
        {
            advance.needless.extend(strays.into_iter().filter(|name| !needed.contains(name)));
        }
        advance
    }

    /// Whether the last tip that was taken is at the goal, and nothing is left to merge or to find.
    pub fn is_at_rest(&self) -> bool {
        let State { course, sweep, .. } = &*lock(&self.desk.state);
        course.is_at_rest(self.desk.now()) && matches!(sweep, Sweep::Done)
    }

    /// The lengths that its jobs replay. The owner must keep them readable.
    pub fn lengths_in_use(&self) -> HashSet<RecordingId> {
        let state = lock(&self.desk.state);
        let followed = state.shift.iter().flat_map(|_| [state.first_length, state.length]);
        followed.chain(state.wave_length).collect()
    }

    async fn objects_of(&self, tip: &Tip) -> Result<HashSet<String>, Failure> {
        let mut names = HashSet::from_iter(tip.snapshot_objects());
        if let Some(root) = tip.root() {
            names.extend(self.engine.0.graphs.open_root(self.id.key(), root).await?.objects());
        }
        Ok(names)
    }
}

impl StreamId {
    /// A run's graphs are kept as if it were a recording.
    pub(crate) fn key(self) -> (RecordingId, Policy) {
        (RecordingId(self.run), self.policy)
    }
}

impl fmt::Display for StreamId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/{}", hex::encode(self.run), self.policy)
    }
}
