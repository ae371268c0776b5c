//! The passes that stitch summaries into an answer. This crate knows what happens at one summary;
//! `scheduler` decides where and when.
//!
//! A pass carries a [`Frontier`] from one cut to the next. A hop distributes over union, so the
//! work at a summary splits in three, and only the middle part has to wait for a neighbour:
//!
//! 1. [`Hop::launch`] takes the summary's own sources (or sinks) to its far side.
//! 2. [`Hop::carry`] takes the neighbour's frontier across, through the transfer graph alone.
//! 3. [`Hop::harvest`] takes both to the summary's own sinks (or sources).
//!
//! For the same reason the middle part can be divided by address, and shared among [`Helpers`].
//! And a [`Relay`] can send parts of a frontier ahead, so that the hops of one pass overlap.

mod cover;
mod differences;
mod findings;
mod frontier;
mod harvest;
mod helpers;
mod hop;
mod id_set;
mod labels;
mod lookout;
mod marks;
mod overlap;
mod packing;
mod parts;
mod relay;
mod repetition;
mod shard;
mod side;
pub mod stages;
mod stencil;
mod sweep;
mod text;
mod trail;
mod varint;

pub use findings::{Allowance, Cursor, Findings, Page, Passage};
pub use frontier::Frontier;
pub use harvest::Harvest;
pub use helpers::{Helpers, InTurn, Threads};
pub use hop::{Arrivals, Headway, Hop, Pass, Pruning};
pub use lookout::Interrupted;
pub use packing::MalformedFrontier;
pub use relay::{Relay, Role, Terms};
pub use trail::Leg;
