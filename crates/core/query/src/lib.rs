//! Queries and answers: `docs/spec/machine.md`, sections 3 and 4, and `docs/spec/questions.md`.

mod answer;
pub mod json;
mod members;
mod observed;
mod peers;
mod run_set;
mod selector;
pub mod sets;

use std::fmt;

use serde::{Deserialize, Serialize};

pub use answer::{Lines, Row, RowError, canonical_text, parse_run, write_runs};
pub use json::QueryError;
pub use members::{MemberRuns, Members};
pub use observed::{Observed, TooManySinks};
pub use peers::Peers;
pub use run_set::RunSet;
pub use selector::{Range, Selector, Term};

/// The derived `serde` form is for messages between nodes, not for the JSON that users write,
/// which [`json`] reads. The default asks for everything.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Query {
    pub sources: Selector,
    /// Selects everything unless outputs are what is `observed`.
    pub sinks: Selector,
    pub observed: Observed,
    pub policy: Policy,
    pub grain: Grain,
    /// Asks only which sources and which sinks take part: `docs/spec/questions.md`, section 3.
    pub ends: bool,
}

#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(rename_all = "lowercase")]
pub enum Policy {
    Copy,
    #[default]
    Data,
    /// `Data`, and look-ups in constant tables: `docs/spec/questions.md`, section 1.
    Table,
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

impl Query {
    /// Whether each row of its answer is about an output, or a byte of one.
    pub fn has_rows_by_output(&self) -> bool {
        self.observed == Observed::Outputs && !self.ends
    }
}

impl Policy {
    /// Each follows all that the one before it does.
    pub const ALL: [Policy; 4] = [Policy::Copy, Policy::Data, Policy::Table, Policy::Index];

    /// As a query spells it.
    pub fn name(self) -> &'static str {
        match self {
            Policy::Copy => "copy",
            Policy::Data => "data",
            Policy::Table => "table",
            Policy::Index => "index",
        }
    }
}

impl fmt::Display for Policy {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.name())
    }
}
