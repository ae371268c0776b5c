//! How much a node can keep of summaries, and how large they turn out to be.

use std::{iter::Sum, ops::Add};

use contrail_machine::Span;
use serde::{Deserialize, Serialize};

/// Some instructions, and the size of their summaries.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Weight {
    pub(crate) instructions: u64,
    pub(crate) bytes: u64,
}

/// What a worker tells a coordinator of its room.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Room {
    /// What a query may have there, once those before it are done.
    pub(crate) bytes: u64,
    /// Of the query's summaries. `None` until they take a good part of the room.
    pub(crate) bytes_per_instruction: Option<f64>,
}

impl Room {
    pub(crate) const BOUNDLESS: Room = Room { bytes: u64::MAX, bytes_per_instruction: None };

    /// The instructions whose summaries would fill it, as far as is known.
    pub(crate) fn instructions(self) -> u64 {
        self.bytes_per_instruction.map_or(u64::MAX, |each| (self.bytes as f64 / each) as u64)
    }

    /// What the summaries of `span` will take, if `known` is the part of them that has been made.
    pub(crate) fn bytes_for(self, span: Span, known: Weight) -> u64 {
        let unknown = span.len().saturating_sub(known.instructions) as f64;
        known.bytes + (unknown * self.bytes_per_instruction.unwrap_or(0.0)) as u64
    }
}

impl Weight {
    pub(crate) fn bytes_per_instruction(self) -> f64 {
        self.bytes as f64 / self.instructions.max(1) as f64
    }
}

impl Add for Weight {
    type Output = Weight;

    fn add(self, other: Weight) -> Weight {
        Weight {
            instructions: self.instructions + other.instructions,
            bytes: self.bytes + other.bytes,
        }
    }
}

impl Sum for Weight {
    fn sum<I: Iterator<Item = Weight>>(weights: I) -> Weight {
        weights.fold(Weight::default(), Add::add)
    }
}
