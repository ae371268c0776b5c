//! The canonical answer.

use serde::{Deserialize, Serialize};

use crate::Range;

/// One line of an answer. Its numbers are positions or event numbers, by the query's grain.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Row {
    pub sink: u64,
    /// Maximal runs in ascending order; never empty.
    pub sources: Vec<Range>,
}
