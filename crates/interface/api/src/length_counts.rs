//! Asking about one length of a growing run on a later one.
//!
//! Taint flows only forward, and a later length has all the events of an earlier one. So if both have the same
//! start, a query has the same answer on the later length once its sinks are clipped to the earlier one's end.
//! Its sources need no clipping, however they are chosen.

use contrail_machine::InstructionCount;
use contrail_query::{Observed, Query};
use contrail_recording::{Facts, Side};
use serde::{Deserialize, Serialize};

use crate::RunFacts;

/// Where a length begins and ends within its run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LengthCounts {
    pub start: InstructionCount,
    pub instructions: InstructionCount,
    pub inputs: u64,
    pub outputs: u64,
}

impl LengthCounts {
    pub fn events(&self, side: Side) -> u64 {
        if side == Side::Inputs { self.inputs } else { self.outputs }
    }

    /// The query that has the same answer on a later length as `query` has on this one.
    pub fn clip(&self, query: &Query) -> Query {
        let mut clipped = query.clone();
        match query.observed.clipped(self.instructions) {
            Observed::Outputs => clipped.sinks.terms.retain_mut(|term| {
                term.events.last = term.events.last.min(self.outputs.saturating_sub(1));
                term.events.first < self.outputs
            }),
            Observed::Nothing => (clipped.observed, clipped.sinks.terms) = Default::default(),
            observed => clipped.observed = observed,
        }
        clipped
    }
}

impl From<&Facts> for LengthCounts {
    fn from(&Facts { instructions, inputs, outputs, start, .. }: &Facts) -> LengthCounts {
        LengthCounts { start: start.instructions, instructions, inputs, outputs }
    }
}

impl From<&RunFacts> for LengthCounts {
    fn from(facts: &RunFacts) -> LengthCounts {
        LengthCounts {
            start: InstructionCount(facts.kept_from.map_or(0, |start| start.instruction.0)),
            instructions: InstructionCount(facts.instructions.0),
            inputs: facts.inputs.0,
            outputs: facts.outputs.0,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_kind_of_sink_is_left_beyond_the_end() {
        let (start, instructions) = (InstructionCount(0), InstructionCount(100));
        let counts = LengthCounts { start, instructions, inputs: 9, outputs: 3 };
        let query = |json: &str| Query::from_json(json.as_bytes()).unwrap();
        let nothing = LengthCounts { outputs: 0, ..counts }.clip(&Query::default());
        assert!(nothing.sinks.terms.is_empty());
        for (asked, clipped) in [
            (
                r#"{"sinks": [{"events": [1, 7]}, {"events": [3, 4]}]}"#,
                r#"{"sinks": [{"events": [1, 2]}]}"#,
            ),
            (r#"{"branches": [50, 500]}"#, r#"{"branches": [50, 99]}"#),
            (
                r#"{"state": {"at": 500, "registers": [[10, 10]]}}"#,
                r#"{"state": {"at": 100, "registers": [[10, 10]]}}"#,
            ),
        ] {
            assert_eq!(counts.clip(&query(asked)), query(clipped));
        }
        assert_eq!(counts.clip(&query(r#"{"branches": [100, 500]}"#)), nothing);
    }
}
