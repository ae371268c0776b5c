//! Decides what runs where and when, and who holds which memory and disk.
//!
//! A [`Peer`] is one node's part, as a state machine with no I/O, no threads and no clock. It is
//! given messages, ticks and news of tasks, and answers with [`Effect`]s. `engine` drives it with
//! real processes, and the simulation drives the same code from a seed.
//!
//! A peer plays three roles:
//!
//! - As a *client* it submits a [`Job`], and is told where the parts of its answer are.
//! - As a *planner* it turns jobs into [`Task`]s and places those. All jobs that need the
//!   summaries of one [`Series`] go to the same planner, and so share one replay. Those planners
//!   are a second state machine, [`SeriesPlanners`].
//! - As a *worker* it gives cores and memory to tasks, in one order, and keeps what they make.
//!
//! Nothing relies on a message arriving, arriving once, or arriving in order: each states the
//! sender's whole present wish or knowledge, and is repeated for as long as it matters. Tasks are
//! pure functions of immutable blobs, so recovery is the ordinary rule of running what is missing.
//!
//! `docs/internals/scheduling.md` states the policy. `policy.rs` has its constants, and `tuning.rs` all others.

pub mod bundle;
mod choice;
mod client;
mod context;
mod event;
mod execute;
mod job;
mod message;
mod outputs;
mod parts;
mod peer;
mod planner;
mod planners;
pub mod policy;
mod preference;
mod questions;
mod saved;
mod scouting;
mod stage;
pub mod stream;
mod sweep;
mod task;
pub mod tuning;
mod units;
mod waypoint;
mod worker;

pub use choice::Choice;
pub use client::{Admission, Answer, Part};
pub use contrail_passes::{
    Helpers, InTurn, Leg,
    streaming::{STRANDS_MAX, Sweeper},
};
pub use event::{Event, TraceEntry};
pub use execute::{Host, LinkOutcome, OutputKind, execute, read_manifest};
pub use job::{Class, Duty, Extent, Failure, Job, Layout, Method, Series};
pub use message::{EpochView, Message, Progress, StoreAccess};
pub use outputs::DueOutputs;
pub use peer::{Effect, Limits, Member, NodeSize, Peer};
pub use planners::{SeriesPlanners, Step};
pub use preference::Preference;
pub use questions::answer_question;
pub use saved::Saved;
pub use scouting::{ScoutKit, ScoutStep, Scouting};
pub use stage::Stage;
pub use sweep::{BlockInterval, Mark, SweepMemory};
pub use task::{
    Blob, BlobId, EpochInput, Grant, Output, Phase, Position, Stored, Task, TaskError, TaskId, Work,
};
pub use tuning::TICK;
pub use units::{ExecutorId, JobId, NodeId, QueryId, UserId};
pub use worker::Load;
