//! What a query's sinks are: outputs, or the others of `docs/spec/questions.md`, section 2.
//!
//! A question about the state or about branches is an ordinary query over summaries that have other
//! outputs. Each of its sinks is an output of one byte, whose number and position are both the sink.
//!
//! Only the summaries near the sinks differ from those of an ordinary query. Native code leaves out
//! the taint of a register that cannot reach memory, and these questions may ask about just such a
//! register. But every register is exact at each call. So the summaries from the last call before
//! the sinks, which is the *lead-in*, track every register, and earlier ones may be ordinary.

use contrail_machine::{InstructionCount, MEMORY_END, MEMORY_START, Register, Span};
use serde::{Deserialize, Serialize};

use crate::{Range, RunSet};

/// A query holds one of the first three. [`Observed::within`] also gives the other two.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Observed {
    #[default]
    Outputs,
    /// The summary that ends at `at` has these lanes and bytes as its outputs. None may pass over it.
    State {
        at: InstructionCount,
        /// A bit for each register.
        registers: u32,
        /// Addresses within memory, as maximal runs in ascending order.
        memory: Vec<Range>,
        /// Where the lead-in starts: the moment of a call before `at`, or 0, which is always right.
        lead_in: InstructionCount,
    },
    /// Each summary has as its outputs the conditional branches and `jalr`s of this range.
    Branches {
        first: InstructionCount,
        last: InstructionCount,
        /// Where the lead-in starts: the moment of a call before `first`, or 0.
        lead_in: InstructionCount,
    },
    /// No outputs, and every register is exact at the end. An ordinary summary will not do.
    LeadIn,
    /// No outputs. Any summary of the span will do, if whatever outputs it has are ignored.
    Nothing,
}

/// The limits keep a question from holding a core in the interpreter, or from filling a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TooManySinks {
    #[error(
        "it asks about the branches among {0} instructions, and the most is {max}; \
         ask about a shorter range",
        max = Observed::BRANCH_INSTRUCTIONS_MAX
    )]
    Branches(u64),
    #[error(
        "it asks about {0} separate ranges of memory, and the most is {MEMORY_RANGES_MAX}; \
         join some, or ask about fewer"
    )]
    MemoryRanges(usize),
}

const MEMORY_RANGES_MAX: usize = 10_000;

impl Observed {
    /// About a second of the interpreter's time, and ten million branches.
    pub const BRANCH_INSTRUCTIONS_MAX: u64 = 1 << 26;
    /// Up to this many selected bytes are all looked at. Of more, only those in pages that were used.
    pub const NARROW_STATE_BYTES_MAX: u64 = 1 << 20;

    /// The ranges may overlap, and may reach past what exists. So may `at`.
    pub fn state(at: InstructionCount, registers: &[Range], memory: &[Range]) -> Observed {
        let is_selected = |number: &u64| registers.iter().any(|range| range.contains(*number));
        let mut addresses = RunSet::default();
        addresses.add(memory);
        let existing = Range { first: MEMORY_START.into(), last: (MEMORY_END - 1).into() };
        Observed::State {
            at,
            registers: (0..32).filter(is_selected).map(|number| 1 << number).sum(),
            memory: existing.clip(&addresses.into_runs()).collect(),
            lead_in: InstructionCount(0),
        }
    }

    /// The range may reach past the end of the run.
    pub fn branches(Range { first, last }: Range) -> Observed {
        let [first, last, lead_in] = [first, last, 0].map(InstructionCount);
        Observed::Branches { first, last, lead_in }
    }

    /// The sinks of a register's lanes, in a question about the state.
    pub fn lanes_of(register: Register) -> Range {
        let first = 4 * register.index() as u64;
        Range { first, last: first + 3 }
    }

    /// The same question about a run of so many `instructions`, with no moment past its end.
    /// `Nothing` if it has no sinks there.
    pub fn clipped(&self, instructions: InstructionCount) -> Observed {
        let mut clipped = self.clone();
        match &mut clipped {
            Observed::State { at, .. } => *at = instructions.min(*at),
            Observed::Branches { first, .. } if *first >= instructions => return Observed::Nothing,
            Observed::Branches { last, .. } => last.0 = last.0.min(instructions.0 - 1),
            Observed::Outputs | Observed::LeadIn | Observed::Nothing => {}
        }
        clipped
    }

    /// The instructions that the sinks belong to: the range of the branches, or the last
    /// instruction before the state. `None` if there are no sinks, or they are the run's outputs.
    pub fn span(&self) -> Option<Span> {
        match *self {
            // Nothing is tainted before the first instruction.
            Observed::State { at, .. } => Some(Span::new(at.0.checked_sub(1)?, at.0)),
            Observed::Branches { first, last, .. } => {
                Some(Span::new(first.0, last.0.saturating_add(1)))
            }
            Observed::Outputs | Observed::LeadIn | Observed::Nothing => None,
        }
    }

    /// For a question that has been [clipped](Observed::clipped).
    pub fn check_size(&self) -> Result<(), TooManySinks> {
        let instructions = self.span().map_or(0, Span::len);
        match self {
            Observed::State { memory, .. } if memory.len() > MEMORY_RANGES_MAX => {
                Err(TooManySinks::MemoryRanges(memory.len()))
            }
            _ if instructions > Observed::BRANCH_INSTRUCTIONS_MAX => {
                Err(TooManySinks::Branches(instructions))
            }
            _ => Ok(()),
        }
    }

    /// The least that the summaries of `span` must be logged under. Equal values share summaries.
    pub fn within(&self, span: Span) -> Observed {
        let (Observed::State { lead_in, .. } | Observed::Branches { lead_in, .. }) = *self else {
            return self.clone();
        };
        let Some(sinks) = self.span() else { return Observed::Nothing };
        if !span.overlaps(sinks) {
            let leads_in = span.overlaps(Span { start: lead_in, end: sinks.start });
            return if leads_in { Observed::LeadIn } else { Observed::Nothing };
        }
        let mut own = self.clone().with_lead_in(span.start);
        if let Observed::Branches { first, last, .. } = &mut own {
            *first = span.start.max(*first);
            last.0 = last.0.min(span.end.0 - 1);
        }
        own
    }

    /// Any summary that ends by this moment will do.
    pub fn lead_in(&self) -> InstructionCount {
        match *self {
            Observed::State { lead_in, .. } | Observed::Branches { lead_in, .. } => lead_in,
            Observed::Outputs | Observed::LeadIn | Observed::Nothing => InstructionCount(0),
        }
    }

    /// Every register must be exact at `start`, as it is at any call.
    pub fn with_lead_in(mut self, start: InstructionCount) -> Observed {
        if let Observed::State { lead_in, .. } | Observed::Branches { lead_in, .. } = &mut self {
            *lead_in = start;
        }
        self
    }

    /// Whether a summary must be exact even for the registers that cannot reach memory.
    pub fn needs_every_register(&self) -> bool {
        !matches!(self, Observed::Outputs | Observed::Nothing)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn branches(first: u64, last: u64, lead_in: u64) -> Observed {
        Observed::branches(Range { first, last }).with_lead_in(InstructionCount(lead_in))
    }

    #[test]
    fn only_the_spans_from_the_lead_in_to_the_last_sink_are_special() {
        for ((start, end), expected) in [
            ((0, 50), Observed::Nothing),
            ((0, 51), Observed::LeadIn),
            ((60, 100), Observed::LeadIn),
            ((60, 101), branches(100, 100, 60)),
            ((150, 300), branches(150, 199, 150)),
            ((200, 300), Observed::Nothing),
        ] {
            assert_eq!(branches(100, 199, 50).within(Span::new(start, end)), expected);
        }
    }

    #[test]
    fn a_range_is_too_long_only_if_the_run_is() {
        let all = branches(0, u64::MAX, 0);
        let most = Observed::BRANCH_INSTRUCTIONS_MAX;
        assert_eq!(all.clipped(InstructionCount(most)).check_size(), Ok(()));
        let refusal = all.clipped(InstructionCount(most + 1)).check_size();
        assert_eq!(refusal, Err(TooManySinks::Branches(most + 1)));
        assert_eq!(all.clipped(InstructionCount(0)), Observed::Nothing);
    }
}
