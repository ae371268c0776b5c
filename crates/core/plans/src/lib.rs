//! The methods that the scheduler runs: which tasks each consists of, and what those tasks compute.
//!
//! Each method implements [`Plan`], in a folder of its own. [`make_plan`] picks the plan of a [`Job`].
//!
//! | plan | for |
//! |---|---|
//! | `passes` | a query's own passes over summaries |
//! | `scouts`, `blocks` | the two other ways to answer a narrow query without a graph |
//! | `query` | chooses among those three, and forwards to them |
//! | `hubs` | moves a dense flow to summaries that are far smaller, and mends their misses |
//! | `link` | makes a graph, or extends one, in waves. It shares `table` with `passes` |
//! | `independent` | tasks that need nothing of each other: those of `read`, of `stream`, and inspections |
//!
//! A new method needs a variant of [`Method`], an arm in [`make_plan`], and a variant of [`Work`] for each kind of task.
//! Like the scheduler, this crate has no I/O, threads or clock. Tasks reach the world through a [`Host`].

mod blocks;
mod execute;
mod hubs;
mod independent;
mod job;
mod link;
mod outputs;
mod parts;
mod passes;
mod query;
mod read;
mod savepoint;
mod scouts;
mod slot;
mod stage;
pub mod stream;
mod table;
mod tuning;
mod work;

use std::sync::Arc;

pub use blocks::{BlockInterval, PassPosition, SweepMemory};
pub use contrail_passes::{
    Helpers, InTurn, Leg,
    streaming::{STRANDS_MAX, Sweeper},
};
use contrail_scheduler::{JobSpec, Plan};
pub use execute::{Host, OutputKind, WorkError, execute, threads_to_map};
pub use hubs::{Guest, HubKeeper, Hubs, execute_with_guest};
pub use job::{Duty, Extent, Job, Method};
pub use link::{Backlog, LINK_SAVES, LinkOutcome, SAVED_FOLDER, WaveStep};
pub use outputs::DueOutputs;
pub use query::{Choice, PlanStatus};
pub use read::{answer_question, read_manifest};
pub use scouts::{ScoutKit, ScoutStep, Scouting};
pub use stage::Stage;
pub use work::{EpochInput, Grant, Task, Work, decode_grant};

use self::{independent::IndependentPlan, link::LinkPlan, query::QueryPlan};

/// The scheduler's [`MakePlan`](contrail_scheduler::MakePlan).
pub fn make_plan(spec: &JobSpec) -> Option<Box<dyn Plan>> {
    let job = Arc::new(Job::of_spec(spec)?);
    Some(match &job.method {
        Method::Backward | Method::Forward | Method::PruneThenForward | Method::Trail => {
            Box::new(QueryPlan::new(job))
        }
        Method::Link { .. } => Box::new(LinkPlan::new(job)),
        Method::Read { .. }
        | Method::AwaitGraph { .. }
        | Method::Follow { .. }
        | Method::Inspect { .. } => Box::new(IndependentPlan::new(job)),
    })
}

fn encode(value: &impl serde::Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("it has only plain fields")
}
