//! What is done next for a run that is linked as a stream. `docs/internals/streaming.md` has the whole picture.
//!
//! A [`Course`] is a state machine like a peer. It hands out [`Assignment`]s, which its driver submits as ordinary
//! jobs, and tells the task that follows the run one [`Step`] after another.

mod course;
mod helpers;
mod messages;
#[cfg(test)]
mod worker_tests;

use std::time::Duration;

use contrail_graph::link::stream::{Budget, MergeJob, Tip, Verdict};
use contrail_machine::{InstructionCount, Span};
use contrail_scheduler::{Failure, Layout, Series};

pub use self::{
    course::Course,
    messages::{Beginning, FollowerCall, Merged, Position, Report, Request, Role, Step, Tidying},
};
use crate::{Backlog, Duty, Job, Method};

/// The measure of a follower's epochs: four seconds at the design's rate.
/// Shorter ones make a larger graph, and longer ones a longer wait for the first query (`journal/followers.md`).
pub const EPOCH_INSTRUCTIONS: u64 = 1 << 29;
/// A follower that is behind makes epochs of up to this many times that, which cost less.
const CATCHING_UP_FACTOR: u64 = 4;
/// Linking one part in this many of an epoch costs about as much as a lookup may.
const SLIGHT_DIVISOR: u64 = 4;

#[derive(Clone, Copy, Debug)]
pub struct Settings {
    /// Above zero. It is [`EPOCH_INSTRUCTIONS`] but in tests.
    pub epoch_instructions: u64,
    pub budget: Budget,
}

/// How far a stream is to link.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Goal {
    /// The ID of a length of the run that includes `span`.
    pub length: [u8; 32],
    /// A stream that has no tip yet begins at its start.
    pub span: Span,
    /// Nobody will ask about anything before this.
    pub kept_from: InstructionCount,
    /// What the recording takes for an instruction, from which the graph's budget follows.
    pub recorded_bytes_per_instruction: f64,
    /// How long the service has taken over an instruction. Zero if there is no service to keep up with.
    pub seconds_per_instruction: f64,
    /// Whether queries are being asked. Then each epoch is published at once, and the work is as urgent as theirs.
    pub is_awaited: bool,
    /// Whether no later goal is expected.
    pub is_last: bool,
}

/// Why a stream has stopped. Its tips stay good, unless it is [`Failure::Graph`].
#[derive(Clone, Debug, PartialEq)]
pub enum Halt {
    /// Going on would not pay.
    Verdict(Verdict),
    /// The run's start has passed its tip, so it must begin again from there.
    Overtaken,
    Failed(Failure),
}

/// The work of one job.
#[derive(Debug)]
pub struct Assignment {
    pub goal: Goal,
    pub chore: Chore,
    /// About what it covers.
    span: Span,
    bytes_max: u64,
    urgency: Urgency,
}

#[derive(Debug)]
pub enum Chore {
    /// The follower's task.
    Follow,
    /// One task, which finds the merged volume.
    Merge(MergeJob),
    /// Waves that go on from this tip. Their answer is for [`Course::note_wave`].
    Wave(Tip),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Urgency {
    /// It gives way to every query.
    Background,
    /// Queries wait for it.
    Awaited,
    /// They do, and it counts as having come before all others.
    Senior,
    /// It is so little work that no query would gain by putting it off.
    Slight,
}

/// What the tasks of an assignment are given.
#[derive(Debug)]
pub struct Means {
    /// Whatever they store is below this, but for roots and volumes, which are named by their hashes.
    pub folder: String,
    pub logger_bytes: usize,
    /// What each starts with.
    pub memory_bytes: u64,
}

impl Settings {
    fn urgency_of(self, work: Span, is_awaited: bool) -> Urgency {
        match is_awaited {
            _ if work.len() < self.epoch_instructions / SLIGHT_DIVISOR => Urgency::Slight,
            true => Urgency::Awaited,
            false => Urgency::Background,
        }
    }
}

impl Assignment {
    /// For a wave, `layout` must be that of the goal's length. Otherwise it may be that of any length of the series' run.
    pub fn job(&self, series: Series, layout: &Layout, means: &Means) -> Job {
        let job = match &self.chore {
            Chore::Follow => {
                let mut job = self.job_of_one_task(Role::Follow, series, layout, means);
                // An executor is reused only within its run. Under a name of its own, no query takes this one.
                let name = [&series.run[..], series.policy.name().as_bytes()].concat();
                job.series.run = blake3::hash(&name).into();
                job
            }
            Chore::Merge(merge) => {
                self.job_of_one_task(Role::Merge(merge.clone()), series, layout, means)
            }
            Chore::Wave(tip) => {
                let backlog = Backlog { tip: tip.clone(), folder: means.folder.clone() };
                Job::of_backlog((series, layout.clone()), self.span, self.bytes_max, backlog)
            }
        };
        match self.urgency {
            Urgency::Background => job,
            Urgency::Awaited => job.awaited(),
            Urgency::Senior => Job { is_senior: true, ..job.awaited() },
            Urgency::Slight => job.slight(),
        }
    }

    fn job_of_one_task(&self, role: Role, series: Series, layout: &Layout, means: &Means) -> Job {
        let duty = if matches!(role, Role::Follow) { Duty::Follow } else { Duty::MergeVolumes };
        let &Means { logger_bytes, memory_bytes, .. } = means;
        let request = Request { folder: means.folder.clone(), logger_bytes, role };
        let requests = vec![crate::encode(&request).into()];
        let method = Method::Follow { duty, requests, memory_bytes, bytes_max: self.bytes_max };
        let layout = Layout { recording: self.goal.length, checkpoints: Vec::new(), ..*layout };
        Job { graph: series.run, ..Job::follow(series, layout, self.span, method) }
    }
}

impl Request {
    pub fn decode(bytes: &[u8]) -> Request {
        postcard::from_bytes(bytes).expect("this program has encoded it")
    }
}

impl Goal {
    /// In bytes.
    fn recorded_since(&self, start: InstructionCount) -> u64 {
        (self.span.end.0.saturating_sub(start.0) as f64 * self.recorded_bytes_per_instruction)
            as u64
    }

    fn run_time_of(&self, instructions: u64) -> Duration {
        Duration::try_from_secs_f64(instructions as f64 * self.seconds_per_instruction)
            .unwrap_or_default()
    }
}

impl From<Failure> for Halt {
    fn from(failure: Failure) -> Halt {
        Halt::Failed(failure)
    }
}
