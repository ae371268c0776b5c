//! Keeps what a link has finished in the store, once it keeps losing workers or planners.
//!
//! A link's last steps need a file from every epoch at once, so under steady losses it would never have all. From
//! then on its tasks save their results, and the files that it has are copied. Only summaries stay on the
//! workers, and an epoch whose dead vertices have been dropped needs its summary no more.

use std::collections::{BTreeMap, BTreeSet};

use super::{Dataflow, Slot, Target};
use crate::{
    Blob, BlobId, Event, NodeId, Output, StoreAccess, Stored, TaskId, Work,
    context::Context,
    planner::workers::Workers,
    tuning::{EPOCHS_PER_TASK_MAX, LOSSES_BEFORE_SAVING},
};

#[derive(Debug, Default)]
pub(super) struct Saving {
    /// The workers and planners that were lost with some of the link's work.
    pub(super) losses: u32,
    /// Each file is copied once. If that fails, it is made again when it is lost.
    tried: BTreeSet<(NodeId, BlobId)>,
}

impl Dataflow {
    pub(super) fn saves(&self) -> bool {
        self.saving.losses >= LOSSES_BEFORE_SAVING
    }

    /// For a worker that is lost with some of the job's work.
    pub(in crate::planner) fn count_loss(&mut self, workers: &mut Workers) {
        self.raise_losses(self.saving.losses + 1, workers);
    }

    pub(super) fn raise_losses(&mut self, losses: u32, workers: &mut Workers) {
        if !self.job.is_link() || self.saves() {
            return;
        }
        self.saving.losses = losses.clamp(self.saving.losses, LOSSES_BEFORE_SAVING);
        if self.saves() {
            workers.events.push((self.id, Event::LinkSaves));
        }
    }

    /// Has each worker copy the files that it made before the link began to save.
    pub(super) fn start_copies(&mut self, workers: &mut Workers, context: &mut Context) {
        if !self.saves() || self.finals.last().is_some_and(Slot::has_begun) {
            return;
        }
        let mut untried = BTreeMap::<NodeId, Vec<Blob>>::new();
        for file in Vec::from_iter(self.files()) {
            let view = workers.views.get(&file.node).filter(|_| workers.is_live(file.node));
            if view.is_some_and(|view| view.capacity.store == StoreAccess::Prompt)
                && self.saving.tried.insert((file.node, file.id))
            {
                untried.entry(file.node).or_default().push(Blob::Stored(file));
            }
        }
        for (worker, files) in untried {
            for files in files.chunks(EPOCHS_PER_TASK_MAX) {
                let work = Work::Save { files: files.to_vec() };
                let task = self.start(Target::Copies, work, (worker, 0), None, workers, context);
                self.copies.insert(task, files.iter().filter_map(Blob::stored).collect());
            }
        }
    }

    /// Puts the copies in their files' places. The files stay until the job ends: a task may be reading one.
    pub(super) fn take_copies(&mut self, task: TaskId, outputs: Vec<Output>) {
        let files: Vec<Stored> = self.copies.remove(&task).expect("it makes copies");
        let replace = |blob: &mut Blob| {
            let index = blob.stored().and_then(|own| files.iter().position(|file| *file == own));
            if let Some(Output::Result(copy)) = index.and_then(|index| outputs.get(index)) {
                *blob = copy.clone();
            }
        };
        self.slots_mut().flat_map(|slot| &mut slot.blobs).for_each(replace);
        self.carried.iter_mut().flat_map(BTreeMap::values_mut).for_each(replace);
    }
}
