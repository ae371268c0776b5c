//! Which outputs each kind of work makes.
//!
//! A plan finds an output by its place among the others, so a task that made any others would
//! leave its job waiting for ever. An executor is not trusted, and its front holds it to these.

use std::{collections::VecDeque, mem::discriminant};

use contrail_graph::link::FinishStep;
use contrail_passes::Pass;

use crate::{OutputKind, ScoutStep, Stage, Work, scouts::PRODUCTS_MAX};

/// What a task has yet to emit, apart from summaries.
#[derive(Debug)]
pub struct DueOutputs {
    kinds: VecDeque<OutputKind>,
    /// How many more results may follow those.
    spare_results: usize,
    /// Any number of parts.
    has_text: bool,
}

impl DueOutputs {
    pub fn of(work: &Work) -> DueOutputs {
        let (kinds, has_text) = match work {
            Work::Epochs { stage, epochs, .. } => {
                (kinds_of(*stage, epochs.len()), *stage == Stage::Rows)
            }
            Work::Merge { .. } | Work::Read { .. } | Work::Inspect { .. } | Work::Follow { .. } => {
                (Vec::new(), true)
            }
            Work::Scouting { step: ScoutStep::Scout(_), .. } => (vec![OutputKind::Note], false),
            Work::Scouting { step: ScoutStep::Cross { .. }, .. } => {
                let carried = OutputKind::Carried { is_empty: false };
                (vec![OutputKind::Note, carried, carried], false)
            }
            Work::Scouting { step: ScoutStep::Conclude, .. } => (Vec::new(), true),
            Work::Sweep { .. } => {
                let carried = OutputKind::Carried { is_empty: false };
                (vec![OutputKind::Note, carried, OutputKind::Result, OutputKind::Note], true)
            }
            Work::SavePass { .. } => (vec![OutputKind::Result], false),
            Work::Assemble { .. } => (Vec::new(), true),
            Work::Save { files } => (vec![OutputKind::Result; files.len()], false),
            Work::Finish { step: FinishStep::SortEntries(_), .. } => {
                (vec![OutputKind::Result], false)
            }
            Work::Replay { .. }
            | Work::Finish { step: FinishStep::Publish, .. }
            | Work::GiveUp { .. } => (Vec::new(), false),
            Work::Finish { .. } => (vec![OutputKind::Note], false),
        };
        let spare_results = match work {
            Work::Epochs { stage: Stage::Carry(Pass::Backward), epochs, .. } => epochs.len(),
            _ if work.is_scout() => PRODUCTS_MAX,
            _ => 0,
        };
        DueOutputs { kinds: kinds.into(), spare_results, has_text }
    }

    /// Whether an output of this kind may come next.
    pub fn take(&mut self, kind: OutputKind) -> bool {
        match kind {
            OutputKind::Text { .. } => self.has_text,
            OutputKind::Result if self.kinds.is_empty() && self.spare_results > 0 => {
                self.spare_results -= 1;
                true
            }
            _ => {
                self.kinds.pop_front().is_some_and(|due| discriminant(&due) == discriminant(&kind))
            }
        }
    }

    pub fn are_all_made(&self) -> bool {
        self.kinds.is_empty()
    }
}

fn kinds_of(stage: Stage, epochs: usize) -> Vec<OutputKind> {
    let mut kinds = match stage {
        Stage::Rows => Vec::new(),
        Stage::WriteSegment => vec![OutputKind::Note; epochs],
        _ if stage.is_sharded() => vec![OutputKind::Result],
        _ => vec![OutputKind::Result; epochs],
    };
    kinds.extend(stage.is_serial().then_some(OutputKind::Carried { is_empty: false }));
    kinds
}
