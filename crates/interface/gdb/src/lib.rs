//! Serves gdb's remote protocol for a recording, forward and in reverse.
//!
//! A [`Timeline`] moves to any moment of the run, and to the nearest breakpoint or watchpoint in either
//! direction. The rest puts that into the protocol's terms. It all runs a guest, and so belongs in an
//! executor. `journal/gdb.md` has the alternatives.

mod monitor;
mod pipe;
mod place;
mod stub;
mod timeline;
mod traps;
mod window;

pub use crate::{
    monitor::FindSources,
    place::Place,
    stub::serve,
    timeline::{Direction, Reach, Stop, Timeline},
    traps::{Traps, Watchpoint},
};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The user has named a place that the recording does not have.
    #[error("{0}")]
    NoSuchPlace(String),
    #[error(transparent)]
    Recording(#[from] contrail_recording::Error),
    #[error("the connection to gdb failed: {0}")]
    Protocol(String),
}
