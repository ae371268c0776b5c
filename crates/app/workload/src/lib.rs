//! The built-in guests, and seeded traffic that runs them for any number of instructions.
//!
//! A [`Generator`] makes each message when the guest asks for it, and takes its pace from the
//! machine's own instruction count. That is how a run of any size ends on target and spans six
//! hours with no model of what a request costs. The machine is deterministic, so the traffic is too.

mod clients;
mod day;
mod dice;
mod generator;
mod guest;
mod incident;
mod workload;

pub use dice::Dice;
pub use generator::Generator;
pub use guest::{Guest, UnknownGuest};
pub use incident::Incident;
pub use workload::{Generated, TooSmall, Workload};
