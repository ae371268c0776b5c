//! A query's own passes, which stitch summaries into an answer. This crate knows what happens at
//! one summary; the scheduler decides where and when. [`stages`] is the entry point.
//!
//! A pass carries a *frontier* from one cut to the next: the locations that matter, each with a set
//! of sources or of sinks. Its work at one summary is a *hop*, which distributes over union. So a hop
//! splits in three, and only the middle part has to wait for a neighbour:
//!
//! 1. *Launching* takes the summary's own sources (or sinks) to its far side.
//! 2. *Crossing* takes the neighbour's frontier to the far side, on several threads if it is wide.
//! 3. *Finding* takes both to the summary's own sinks (or sources).
//!
//! Each part is a *sweep* of the summary's graph. A sweep moves *labels*, which are numbers that
//! stand for sets, and builds only the sets that it ends with. `journal/own-passes.md` tells why.
//!
//! Where summaries would be too large or too slow, a narrow query turns to [`streaming`].

mod frontier;
mod helpers;
mod hop;
mod hubs;
mod id_set;
mod labels;
mod marks;
mod overlap;
mod packing;
mod parts;
mod pruning;
mod repetition;
mod set_table;
mod shapes;
mod shard;
mod side;
pub mod stages;
pub mod streaming;
mod sweep;
mod trail;
mod union_cache;
mod varint;
mod visited;

pub use helpers::{Helpers, InTurn, Threads, map as map_on_helpers};
pub use hop::Pass;
pub use trail::Leg;
