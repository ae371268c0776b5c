//! One epoch's dependency graph: logged during replay, collected as it grows, and sealed into a
//! [`Summary`] or made into [`Blocks`].
//!
//! An epoch knows nothing of earlier taint, nor of any query. Every location starts as "whatever
//! was here", so what a summary means depends only on the recording, the policy, the span and
//! what is observed. Its bytes also depend on which blocks of a large program had native code. Wherever it was cut, it is exact for every byte at its end, and for every
//! register that can still reach memory. `contrail_query::Observed` says when the others are too.
//!
//! The exceptions are a replay that is linked as it goes (see [`Logger::assume_clean`]), and a summary with a [`Hub`].

mod adjacency;
mod bits;
mod blocks;
mod column;
mod events;
mod file;
mod hub;
mod live;
mod logger;
mod observation;
mod pages;
mod port_list;
mod ports;
mod prefetch;
mod reach;
mod seal;
mod summary;
mod tag;
mod unions;

pub use adjacency::{Adjacency, Origin, Shape};
pub use bits::bits;
pub use blocks::{Blocks, LaneWire, Wire, Wiring, WrittenWord};
pub use column::Column;
pub use events::Events;
pub use hub::{Hub, HubGuess, whole_words};
pub use live::{Moves, PageWords, RawLog, RawShadow, RawTracker, RecentNode, Term};
pub use logger::{EventTooLarge, Logger};
pub use pages::empty_with_room;
pub use port_list::{PortList, gallop};
pub use ports::{BLOCK, Port, Ports};
pub use prefetch::{STEPS_AHEAD, prefetch};
pub use reach::{Reach, Reaches};
pub use seal::Unsealed;
pub use summary::{Stretch, Summary, Vertex};
