//! Decides what runs where and when, and who holds which memory and disk.
//!
//! A [`Peer`] is one node's part, as a state machine with no I/O, no threads and no clock. It is
//! given messages, ticks and news of tasks, and answers with [`Effect`]s. `engine` drives it with
//! real processes, and the simulation drives the same code from a seed.
//!
//! A peer plays three roles:
//!
//! - As a *client* it submits a [`JobSpec`], and is told where the parts of its answer are.
//! - As a *planner* it runs each job's [`Plan`], and places its tasks. All jobs that need the
//!   summaries of one [`Series`] go to the same planner, and so share one replay. Those planners
//!   are a second state machine, [`SeriesPlanners`].
//! - As a *worker* it gives cores and memory to tasks, in one order, and keeps what they make.
//!
//! The scheduler knows no method of answering a query. It sees what jobs and tasks cost, and their payloads are opaque.
//! The one work that it orders itself is the replay that makes a series' summaries, since all methods may share those.
//!
//! Nothing relies on a message arriving, arriving once, or arriving in order: each states the
//! sender's whole present wish or knowledge, and is repeated for as long as it matters. Tasks are
//! pure functions of immutable blobs, so recovery is the ordinary rule of running what is missing.
//!
//! `docs/internals/scheduling.md` states the policy. `policy.rs` has its constants, and `tuning.rs` all others.

pub mod bundle;
mod client;
mod context;
mod direction;
mod event;
mod job;
mod message;
mod peer;
mod plan;
mod planner;
mod planners;
pub mod policy;
mod preference;
mod task;
pub mod tuning;
mod units;
mod worker;

pub use client::{Admission, Answer, Part};
pub use direction::Direction;
pub use event::{Event, TraceEntry};
pub use job::{Class, Failure, JobSpec, Layout, Queue, Series};
pub use message::{EpochView, Message, Progress, StoreAccess};
pub use peer::{Effect, Limits, Member, NodeSize, Peer};
pub use plan::{
    AnswerParts, Demand, Forecast, Lost, MakePlan, Plan, PlanReport, Resource, Savepoint,
    SummaryUse, TaskResult,
};
pub use planner::{
    Home, JobInfo, Placement, PlacementHints, PlanContext, RetryKey, TaskInfo, Tile, TileState,
    Tiling, WorkerInfo,
};
pub use planners::{SeriesPlanners, Step};
pub use preference::Preference;
pub use task::{
    Account, Blob, BlobId, Footprint, Grant, Output, Phase, Position, Profile, Reads, ReplayOrder,
    Saved, Stored, TaskError, TaskId, TaskKind, TaskSpec,
};
pub use tuning::TICK;
pub use units::{ExecutorId, JobId, NodeId, QueryId, Tick, UserId};
pub use worker::Load;
