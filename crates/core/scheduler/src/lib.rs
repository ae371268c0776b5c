//! Who replays which epoch, and how frontiers and findings travel between them.
//!
//! A [`Peer`] is one node's part, as a state machine with no I/O, no threads and no clock. It is
//! given messages, ticks and finished tasks, and asks for messages to be sent and tasks to be run.
//! `engine` drives it on real threads, and a simulator drives the same code from a seed.
//!
//! Nothing here relies on a message arriving, arriving once, or arriving in order. Every message
//! states a standing wish or a true fact, and is repeated for as long as it matters:
//!
//! - A coordinator keeps telling each worker which epochs are its, and what it wants from them.
//! - A worker works out what it lacks to satisfy those wishes, and keeps asking its neighbours for
//!   the frontiers among that.
//!
//! So there is no recovery code as such. An epoch given to a new worker lacks everything, and the
//! same rules that ran it the first time run it again.

mod build;
mod coordinator;
mod crossing;
mod district;
mod forecast;
mod job;
mod message;
mod peer;
mod room;
mod task;
mod units;
mod worker;

pub use build::{Build, BuildControl};
pub use contrail_passes::{Helpers, InTurn, Leg};
pub use coordinator::{Admission, Answer, EpochView, FinalRows, Layout, Progress};
pub use district::Preference;
pub use job::{Extent, Failure, Job, Series};
pub use message::{Lane, Message};
pub use peer::{Effect, Limits, Litter, Member, Peer};
pub use task::{Finished, Mishap, Sealed, Step, TaskId};
pub use units::{Fence, NodeId, Owner, QueryId, TICK};
pub use worker::Load;
