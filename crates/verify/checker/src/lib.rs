//! The fault checker: `docs/promises.md` says what it holds the cluster to, and
//! `docs/internals/reliability.md` how to run it.
//!
//! It knows a cluster only as users and operators do: by its HTTP API, its commands and its
//! folders. It uses neither the project's client nor the API's types, so that a mistake in them
//! cannot hide a mistake in a node.
//!
//! All that a trial leaves is one folder: the [`corpus`] with the oracle's answers, the
//! `history` of what clients sent and got back, and the `fault_log`. [`load`] writes the
//! history and judges nothing, and [`faults`] strikes a cluster on this machine meanwhile.
//! [`check`] reads the folder and touches no cluster.

pub mod check;
pub mod corpus;
mod fault_log;
pub mod faults;
mod history;
mod lab;
pub mod load;
mod lookups;
mod node_logs;
mod questions;
mod store_probe;
