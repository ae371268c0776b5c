//! Which outputs each kind of work makes.
//!
//! A plan finds an output by its place among the others, so a task that made any others would
//! leave its job waiting for ever. An executor is not trusted, and its front holds it to these.

use std::{collections::VecDeque, mem::discriminant};

use contrail_passes::Pass;

use crate::{Job, OutputKind, ScoutStep, Stage, Work, scouts::PRODUCTS_MAX};

/// What a task has yet to emit, apart from summaries.
#[derive(Debug)]
pub struct DueOutputs {
    kinds: VecDeque<OutputKind>,
    /// A visit hands over as soon as it can, which may be before or after any of its results.
    has_handover: bool,
    /// How many more results may follow those.
    spare_results: usize,
    /// Any number of parts.
    has_text: bool,
}

impl DueOutputs {
    pub fn of(job: &Job, work: &Work) -> DueOutputs {
        let (mut kinds, has_text) = match work {
            Work::Epochs { stage: Stage::Rows, .. } => (Vec::new(), true),
            Work::Epochs { epochs, .. } => (vec![OutputKind::Result; epochs.len()], false),
            Work::Merge { .. } | Work::Read { .. } | Work::Inspect { .. } | Work::Follow { .. } => {
                (Vec::new(), true)
            }
            Work::Scouting { step: ScoutStep::Scout(_), .. } | Work::TryHubs => {
                (vec![OutputKind::Note], false)
            }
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
            Work::Copy { files } | Work::Save { files } => {
                (vec![OutputKind::Result; files.len()], false)
            }
            Work::Wave { wave, step, .. } => (Vec::from_iter(step.output(wave.kind)), false),
            Work::Replay { .. } | Work::GiveUp { .. } => (Vec::new(), false),
        };
        let spare_results = match work {
            Work::Epochs { .. } if job.may_run_guest_for_hubs(work) => {
                kinds.push(OutputKind::Note);
                0
            }
            Work::Epochs { stage: Stage::Carry(Pass::Backward), epochs, .. } => epochs.len(),
            _ if work.is_scout() => PRODUCTS_MAX,
            _ => 0,
        };
        let has_handover = matches!(work, Work::Epochs { stage, .. } if stage.is_serial());
        DueOutputs { kinds: kinds.into(), has_handover, spare_results, has_text }
    }

    /// Whether an output of this kind may come next.
    pub fn take(&mut self, kind: OutputKind) -> bool {
        match kind {
            OutputKind::Text { .. } => self.has_text,
            OutputKind::Carried { .. } if self.has_handover => {
                std::mem::take(&mut self.has_handover)
            }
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
        self.kinds.is_empty() && !self.has_handover
    }
}
