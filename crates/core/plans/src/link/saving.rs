//! Keeps what a link has finished in the store, once it keeps losing workers or planners.
//!
//! A link's last steps need a file from every epoch at once, so under steady losses it would never have all. From
//! then on its tasks save their results, and the files that it has are copied. Only summaries stay on the
//! workers, and an epoch whose dead vertices have been dropped needs its summary no more.

use std::collections::{BTreeMap, BTreeSet};

use contrail_scheduler::{
    Blob, BlobId, Event, NodeId, Output, Placement, PlanContext, StoreAccess, Stored, TaskId,
};

use super::LinkPlan;
use crate::{
    Work,
    slot::Slot,
    tuning::{EPOCHS_PER_TASK_MAX, LOSSES_BEFORE_SAVING},
};

/// What a link's trace says when it begins to.
pub const LINK_SAVES: &str = "the link keeps its results in the store from now on";

#[derive(Debug, Default)]
pub(super) struct Saving {
    /// The workers and planners that were lost with some of the link's work.
    pub(super) losses: u32,
    /// Each file is copied once. If that fails, it is made again when it is lost.
    tried: BTreeSet<(NodeId, BlobId)>,
    /// The files that each task is copying to the store.
    pub(super) copies: BTreeMap<TaskId, Vec<Stored>>,
}

impl LinkPlan {
    pub(super) fn raise_losses(&mut self, losses: u32, context: &mut PlanContext) {
        self.saving.losses = losses.clamp(self.saving.losses, LOSSES_BEFORE_SAVING);
        if self.saving.losses == LOSSES_BEFORE_SAVING
            && !std::mem::replace(&mut self.table.saves, true)
        {
            context.log(Event::PlanDecided { what: LINK_SAVES.into() });
        }
    }

    /// Has each worker copy the files that it made before the link began to save.
    pub(super) fn start_copies(&mut self, context: &mut PlanContext) {
        if !self.table.saves || self.table.finals.last().is_some_and(Slot::has_begun) {
            return;
        }
        let mut untried = BTreeMap::<NodeId, Vec<Blob>>::new();
        for file in self.table.files() {
            if context.worker(file.node).is_some_and(|worker| worker.store == StoreAccess::Prompt)
                && self.saving.tried.insert((file.node, file.id))
            {
                untried.entry(file.node).or_default().push(Blob::Stored(file));
            }
        }
        for (worker, files) in untried {
            for files in files.chunks(EPOCHS_PER_TASK_MAX) {
                let work = Work::Save { files: files.to_vec() };
                let task = context.start(work.into_spec(&self.table.job), Placement::on(worker));
                self.saving.copies.insert(task, files.iter().filter_map(Blob::stored).collect());
            }
        }
    }

    /// Puts the copies in their files' places. The files stay until the job ends: a task may be reading one.
    pub(super) fn take_copies(&mut self, files: &[Stored], outputs: &[Output]) {
        let replace = |blob: &mut Blob| {
            let index = blob.stored().and_then(|own| files.iter().position(|file| *file == own));
            if let Some(Output::Result(copy)) = index.and_then(|index| outputs.get(index)) {
                *blob = copy.clone();
            }
        };
        self.table.slots_mut().flat_map(|slot| &mut slot.blobs).for_each(replace);
        self.table.carried.iter_mut().flat_map(BTreeMap::values_mut).for_each(replace);
    }
}
