//! The linked graph: one acyclic graph from all of a run's inputs to all of its outputs, in which
//! epochs, locations and copies have vanished. `FORMAT.md` has what is stored.
//!
//! [`link`] makes the graph from a run's summaries, in stages that a scheduler can spread over many
//! machines, and [`index`] adds what narrow queries need. [`read`] answers any query from it, with no replay. Everything here is a pure function
//! of its arguments and of [`Objects`]: there are no threads, no clock and no other I/O.

mod checks;
mod coding;
mod cover;
mod error;
mod events;
pub mod forgery;
pub mod index;
mod keys;
pub mod link;
mod manifest;
mod objects;
pub mod read;
mod records;
mod volume;

pub use error::Error;
pub use manifest::{FORMAT_VERSION, Manifest, RULES_VERSION, Segment};
pub use objects::{InMemory, Objects, Read};
pub use volume::{Root, StoredGraph, Volume, VolumeEntry};
