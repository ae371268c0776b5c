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

use contrail_graph::link::stream::{Budget, Verdict};
use contrail_machine::{InstructionCount, Span};
use contrail_scheduler::{Failure, Layout, Series};

pub use self::{
    course::Course,
    messages::{
        Beginning, FollowerCall, Merged, Position, Report, Request, Role, Step, Stretch, Tidying,
    },
};
use crate::{Duty, Job, Method};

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
    /// One for each task, and all of one kind.
    pub roles: Vec<Role>,
    /// About what it covers.
    span: Span,
    bytes_max: u64,
    urgency: Urgency,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Urgency {
    /// It gives way to every query.
    Background,
    /// Queries wait for it.
    Awaited,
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
    pub fn duty(&self) -> Duty {
        match self.roles[0] {
            Role::Follow => Duty::Follow,
            Role::Prepare(_) => Duty::PrepareAhead,
            Role::Merge(_) => Duty::MergeVolumes,
        }
    }

    /// `layout` may be that of any length of the series' run.
    pub fn job(&self, series: Series, layout: &Layout, means: &Means) -> Job {
        let (duty, &Means { logger_bytes, memory_bytes, .. }) = (self.duty(), means);
        let encode = |role: &Role| {
            let request =
                Request { folder: means.folder.clone(), logger_bytes, role: role.clone() };
            postcard::to_stdvec(&request).expect("it has only plain fields").into()
        };
        let requests = self.roles.iter().map(encode).collect();
        let method = Method::Follow { duty, requests, memory_bytes, bytes_max: self.bytes_max };
        let layout = Layout { recording: self.goal.length, checkpoints: Vec::new(), ..*layout };
        let mut job = Job { graph: series.run, ..Job::follow(series, layout, self.span, method) };
        if duty == Duty::Follow {
            // An executor is reused only within its run. Under a name of its own, no query takes this one.
            let name = [&series.run[..], series.policy.name().as_bytes()].concat();
            job.series.run = blake3::hash(&name).into();
        }
        match self.urgency {
            Urgency::Background => job,
            Urgency::Awaited => job.awaited(),
            Urgency::Slight => job.slight(),
        }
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
