//! Executors: long-lived child processes with no keys, no network and a hard limit on memory.
//!
//! The *front* process, which holds the keys and the leases, starts an [`Executor`] with a
//! [`Launcher`]. The child calls [`enter`] first, and from then on can use only what the front
//! passes to it: [`Frame`]s of bytes, each with at most one open file. This crate does not know what
//! the frames mean. `journal/executors.md` has the measurements behind it.

mod allocator;
mod brake;
mod child;
mod frame;
mod front;
mod mapping;
mod process;
mod sandbox;
mod usage;

pub use allocator::{release_memory, tune_allocator, tune_front_allocator};
pub use child::{Channel, enter};
pub use frame::{Frame, Outgoing};
pub use front::{Executor, Exit, Launcher};
pub use mapping::{
    absent_pieces, admit_writers, exclude_writers, excludes_writers, major_faults, map,
};
pub use sandbox::sandbox_status;
pub use usage::Usage;

/// No lock here guards anything that a panic could leave half changed.
fn lock<T>(mutex: &std::sync::Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(std::sync::PoisonError::into_inner)
}
