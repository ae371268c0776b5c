//! Queries and answers: `docs/spec/machine.md`, sections 3 and 4.

mod answer;
mod selector;

use serde::{Deserialize, Serialize};

pub use answer::Row;
pub use selector::{Range, Selector, Term};

/// The derived `serde` form is for messages between nodes, not for the JSON that users write.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Query {
    pub sources: Selector,
    pub sinks: Selector,
    pub policy: Policy,
    pub grain: Grain,
}

#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(rename_all = "lowercase")]
pub enum Policy {
    Copy,
    #[default]
    Data,
    Index,
}

/// Whether an answer names bytes by position or events by number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Grain {
    #[default]
    Byte,
    Event,
}
