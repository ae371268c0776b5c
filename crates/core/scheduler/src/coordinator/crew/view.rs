//! A query's epochs as an onlooker sees them. Nothing here runs unless somebody asks.

use contrail_machine::Span;

use super::{Crew, Epoch};
use crate::{NodeId, message::Duty};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EpochView {
    pub span: Span,
    pub worker: NodeId,
    pub instructions_replayed: u64,
    pub sealed: bool,
    pub reused: bool,
    /// Whether each pass has crossed it, or has no need to.
    pub backward: bool,
    pub forward: bool,
    /// How often an idle worker took it from a slow one.
    pub thefts: u32,
    /// How often it moved for any other reason, such as an error or a lost worker.
    pub retries: u32,
}

impl Crew {
    pub(crate) fn view(&self) -> Vec<EpochView> {
        let view = |epoch: &Epoch| EpochView {
            span: epoch.span,
            worker: epoch.worker,
            instructions_replayed: epoch.replayed(),
            sealed: epoch.status.sealed,
            reused: epoch.reused == Some(true),
            backward: self.place_of_pass(false).is_some_and(|pass| epoch.is_past(pass)),
            forward: self.place_of_pass(true).is_some_and(|pass| epoch.is_past(pass)),
            thefts: epoch.thefts,
            retries: epoch.attempt.saturating_sub(epoch.thefts),
        };
        self.epochs.iter().map(view).collect()
    }

    /// How many passes come before the one in this direction, if there is one.
    pub(super) fn place_of_pass(&self, forward: bool) -> Option<usize> {
        self.job.passes().iter().position(|pass| pass.is_forward() == forward)
    }
}

impl Epoch {
    pub(super) fn is_past(&self, place_of_pass: usize) -> bool {
        usize::from(self.status.crossings) > place_of_pass || self.duty == Duty::Rest
    }
}
