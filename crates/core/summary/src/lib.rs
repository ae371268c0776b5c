//! One epoch's dependency graph: logged during replay, collected as it grows, and sealed into a
//! [`Summary`].
//!
//! An epoch knows nothing of earlier taint, nor of any query. Every location starts as "whatever
//! was here", so a summary is a pure function of the recording, the policy and the span, and is
//! exact for every register and byte at its end, wherever it was cut.

mod adjacency;
mod bits;
mod column;
mod events;
mod file;
mod live;
mod logger;
mod pages;
mod port_list;
mod ports;
mod prefetch;
mod reach;
mod seal;
mod summary;
mod tag;
mod unions;

pub use adjacency::Adjacency;
pub use column::Column;
pub use events::Events;
pub use live::{Moves, RawLog, RawShadow, RawTracker, RecentNode, Term};
pub use logger::{EventTooLarge, Logger};
pub use port_list::{PortList, gallop};
pub use ports::{BLOCK, Port, Ports};
pub use prefetch::{STEPS_AHEAD, prefetch};
pub use reach::{Reach, Reaches};
pub use summary::{Stretch, Summary, Vertex};
