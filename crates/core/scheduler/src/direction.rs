//! The two ways in which a pass crosses the run.

use contrail_machine::{InstructionCount, Span};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Direction {
    Backward,
    Forward,
}

impl Direction {
    /// The cut at which a pass enters `span`.
    pub fn entry(self, span: Span) -> InstructionCount {
        if self == Direction::Forward { span.start } else { span.end }
    }

    /// The cut at which a pass leaves `span`.
    pub fn exit(self, span: Span) -> InstructionCount {
        if self == Direction::Forward { span.end } else { span.start }
    }

    /// What a pass has yet to cross of `whole`, once it has crossed `span`.
    pub fn beyond(self, span: Span, whole: Span) -> Span {
        match self {
            Direction::Forward => Span { start: span.end, end: whole.end },
            Direction::Backward => Span { start: whole.start, end: span.start },
        }
    }

    /// Is less for a span that a pass reaches sooner. All of a backward pass comes before a forward one,
    /// or rows that wait for their reader could keep the memory from a task on which earlier rows depend.
    pub fn rank(self, span: Span) -> u64 {
        const MIDDLE: u64 = 1 << 63;
        match self {
            Direction::Backward => MIDDLE.saturating_sub(span.end.0),
            Direction::Forward => MIDDLE.saturating_add(span.start.0),
        }
    }

    /// Where the `step`th of `count` items in the order of the run lies, going this way.
    pub fn index(self, step: usize, count: usize) -> usize {
        if self == Direction::Forward { step } else { count - 1 - step }
    }
}
