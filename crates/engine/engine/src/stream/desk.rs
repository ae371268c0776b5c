//! Where a follower's task, its stream's director and the stream's owner meet.

use std::{
    sync::Mutex,
    time::{Duration, Instant},
};

use contrail_plans::{
    Grant,
    stream::{Course, FollowerCall, Step},
};
use contrail_recording::RecordingId;
use contrail_scheduler::QueryId;
use serde::Serialize;
use tokio::sync::Notify;

use crate::lock;

/// An executor is not trusted, and must not make the front hold more names than any merge or expiry frees.
const NEEDLESS_NAMES_MAX: usize = 1 << 18;

#[derive(Debug)]
pub(crate) struct Desk {
    pub(super) state: Mutex<State>,
    pub(super) made_at: Instant,
    pub(super) wake_director: Notify,
    pub(super) wake_owner: Notify,
}

#[derive(Debug)]
pub(super) struct State {
    pub(super) course: Course,
    /// The follower's job, if there is one.
    pub(super) shift: Option<QueryId>,
    /// The length that this job names.
    pub(super) first_length: RecordingId,
    /// The one that the task was last told to log.
    pub(super) length: RecordingId,
    /// The one that a wave replays, while there is one.
    pub(super) wave_length: Option<RecordingId>,
    /// What the last task's reservation has grown to. One with less could not have the same executor.
    pub(super) memory_bytes: u64,
    pub(super) sweep: Sweep,
}

/// The search for objects that earlier followers have stored and never published, or have not lived to delete.
#[derive(Debug)]
pub(super) enum Sweep {
    Listing,
    /// The listing may have the root of a tip that has yet to be reported, or what an index is still being made from.
    Listed(Vec<String>),
    /// Whatever the present tip does not need of these is needless.
    Due(Vec<String>),
    Done,
}

impl Desk {
    pub(crate) fn length(&self) -> RecordingId {
        lock(&self.state).length
    }

    pub(super) fn now(&self) -> Duration {
        self.made_at.elapsed()
    }

    /// Returns the reply's payload.
    pub(crate) fn answer(
        &self,
        call: FollowerCall,
        grant: &Grant,
        idle_cores: u32,
    ) -> Result<Vec<u8>, String> {
        let (state, now) = (&mut *lock(&self.state), self.now());
        if state.shift != Some(grant.job_id.query) {
            return Err("the stream has no use for this task".into());
        }
        state.memory_bytes = grant.memory_bytes;
        match call {
            FollowerCall::Begin => Ok(encode(&state.course.begin_task(now))),
            FollowerCall::NextStep(position) => {
                let step = state.course.next_step(position, idle_cores, now);
                if let Some(Step::Log { length, .. }) = step {
                    state.length = RecordingId(length);
                }
                Ok(encode(&step))
            }
            FollowerCall::Report(report) => {
                let waiting = state.course.needless().map_or(0, <[_]>::len);
                if waiting + report.needless.len() > NEEDLESS_NAMES_MAX {
                    return Err("too many objects wait to be deleted".into());
                }
                state.sweep = match std::mem::replace(&mut state.sweep, Sweep::Done) {
                    Sweep::Listed(names) | Sweep::Due(names) if report.withholds_objects => {
                        Sweep::Listed(names)
                    }
                    Sweep::Listed(names) => Sweep::Due(names),
                    sweep => sweep,
                };
                state.course.note_report(*report, now);
                self.wake_director.notify_one();
                self.wake_owner.notify_one();
                Ok(Vec::new())
            }
        }
    }
}

fn encode(reply: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(reply).expect("it has only plain fields")
}
