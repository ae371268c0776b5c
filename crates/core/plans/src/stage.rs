//! The kinds of work that a table does for each epoch.
//!
//! A new stage needs a row in [`Stage::shape`], a place in [`Job::stages`](crate::Job), and its work in its plan's `tasks.rs`.

use contrail_passes::Pass;
use contrail_scheduler::{Direction, TaskKind};
use serde::{Deserialize, Serialize};

/// One kind of work that is done for each epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stage {
    /// Takes the epoch's own sources or sinks to its far side.
    Launch(Pass),
    /// Takes the frontier across the epoch. In a pruning pass it also marks the vertices that some sink uses.
    Carry(Pass),
    /// Writes the rows of the epoch's own sinks.
    Rows,
    /// Finds the epoch's own sources for every row.
    Sources,
    /// Keeps all that a link's wave needs of the summary.
    Prepare,
}

/// All that a table needs to know of a stage.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Shape {
    kind: TaskKind,
    name: &'static str,
    pub(crate) tasks: Tasks,
    /// The order in which the epochs are wanted.
    direction: Direction,
    /// The stages whose outputs it reads at its own epoch, as far as its job has them.
    pub(crate) inputs: &'static [Stage],
}

/// How a stage is divided into tasks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Tasks {
    /// One for each epoch.
    Single,
    /// Short neighbouring epochs share one.
    Grouped,
    /// One *visit* to each worker's neighbouring epochs, which hands a blob to the next.
    Chain,
}

impl Stage {
    pub(crate) fn shape(self) -> Shape {
        use Direction::{Backward as Back, Forward};
        use Stage::*;
        use Tasks::*;
        const PRUNING: Stage = Carry(Pass::Prune);
        let row = |kind, name, tasks, direction, inputs| Shape {
            kind: TaskKind(kind),
            name,
            tasks,
            direction,
            inputs,
        };
        match self {
            Launch(Pass::Forward) => row(3, "launch", Grouped, Forward, &[PRUNING]),
            Launch(Pass::Prune) => row(4, "launch", Grouped, Back, &[]),
            Launch(Pass::Backward) => row(5, "launch", Grouped, Back, &[]),
            Carry(Pass::Prune) => row(6, "carry", Chain, Back, &[Launch(Pass::Prune)]),
            Carry(Pass::Backward) => row(7, "carry", Chain, Back, &[Launch(Pass::Backward)]),
            Carry(Pass::Forward) => {
                row(8, "carry", Chain, Forward, &[Launch(Pass::Forward), PRUNING])
            }
            Rows => row(9, "rows", Single, Forward, &[Carry(Pass::Forward), PRUNING]),
            Sources => row(10, "sources", Grouped, Back, &[Carry(Pass::Backward)]),
            Prepare => row(11, "prepare", Single, Forward, &[]),
        }
    }

    pub fn name(self) -> &'static str {
        self.shape().name
    }

    pub(crate) fn kind(self) -> TaskKind {
        self.shape().kind
    }

    pub(crate) fn direction(self) -> Direction {
        self.shape().direction
    }

    /// A serial stage takes a blob from each epoch to the next. The others need no neighbour.
    pub(crate) fn is_serial(self) -> bool {
        self.shape().tasks == Tasks::Chain
    }
}
