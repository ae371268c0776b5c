//! Keeps a *spare* of each prepared epoch on a second worker.
//!
//! A lost epoch seldom gives the same summary when it is replayed, and then all epochs must be joined and written again.
//! Every later step gives the same bytes each time. So with spares, a loss costs only the lost worker's share of those.

use std::collections::{BTreeMap, BTreeSet};

use contrail_scheduler::{
    Blob, BlobId, Lost, NodeId, Output, Placement, PlanContext, Stored, TaskId, Tick,
};

use crate::{
    Work,
    table::Table,
    tuning::{COPIED_BYTES_PER_TASK, EPOCHS_PER_TASK_MAX, SHARDS_FOR_SPARES_MIN},
    work::SAVING,
};

#[derive(Debug, Default)]
pub(super) struct Spares {
    /// By its original. `None` if it could not be made.
    spares: BTreeMap<(NodeId, BlobId), Option<Stored>>,
    /// The originals of each task that is copying. Each worker's are copied by one task at a time.
    tasks: BTreeMap<TaskId, Vec<Stored>>,
    /// The workers take turns, so that a lost one's epochs are spread over many.
    started: usize,
    /// When originals were last looked for, unless a task has ended since.
    searched_at: Option<Tick>,
    is_given_up: bool,
}

impl Spares {
    /// Also deletes those whose originals are needed no more.
    pub(super) fn start_tasks(&mut self, table: &Table, context: &mut PlanContext) {
        if self.is_given_up
            || table.job.shards() < SHARDS_FOR_SPARES_MIN
            || self.searched_at.replace(context.now()) == Some(context.now())
        {
            return;
        }
        let originals = BTreeMap::from_iter(table.files().map(|file| (key(file), file)));
        let needless = self.spares.extract_if(.., |key, _| !originals.contains_key(key));
        needless.filter_map(|it| it.1).for_each(|spare| context.delete(&Blob::Stored(spare)));
        let busy = BTreeSet::from_iter(self.tasks.values().map(|files| files[0].node));
        let is_due = |file: &Stored| !busy.contains(&file.node) && !self.has_tried(*file);
        let due = Vec::from_iter(originals.into_values().filter(is_due));
        let workers = context.usable_workers(SAVING);
        for files in due.chunk_by(|one, next| one.node == next.node) {
            let others = Vec::from_iter(workers.iter().filter(|&&it| it != files[0].node));
            let Some(turn) = self.started.checked_rem(others.len()) else { continue };
            let files = first_batch(files);
            let work = Work::Copy { files: files.iter().copied().map(Blob::Stored).collect() };
            let task = context.start(work.into_spec(&table.job), Placement::on(*others[turn]));
            self.tasks.insert(task, files.to_vec());
            self.started += 1;
        }
    }

    /// Returns false if the task is not one that makes spares.
    pub(super) fn finish(&mut self, task: TaskId, outputs: &[Output]) -> bool {
        let made = outputs.iter().map(Output::stored).chain(std::iter::repeat(None));
        let files = self.tasks.get(&task).into_iter().flatten();
        self.spares.extend(files.map(|&file| key(file)).zip(made));
        self.forget_task(task)
    }

    /// Returns the same. Its spares are tried again.
    pub(super) fn forget_task(&mut self, task: TaskId) -> bool {
        self.tasks.remove(&task).inspect(|_| self.searched_at = None).is_some()
    }

    /// Puts spares in the places of the originals that are lost.
    pub(super) fn make_good(&mut self, lost: Lost, table: &mut Table) {
        self.spares.retain(|_, spare| spare.is_none_or(|it| !lost.includes(&Blob::Stored(it))));
        let slots = table.cells.iter_mut().flat_map(|cell| &mut cell.slots);
        for blob in slots.flat_map(|slot| &mut slot.blobs).filter(|blob| lost.includes(blob)) {
            if let Some(spare) = blob.stored().and_then(|file| self.spares.remove(&key(file))?) {
                *blob = Blob::Stored(spare);
            }
        }
    }

    /// For a link that lacks disk. Returns whether that frees any.
    pub(super) fn give_up(&mut self, context: &mut PlanContext) -> bool {
        let had_any = self.files().next().is_some() || !self.tasks.is_empty();
        self.files().for_each(|spare| context.delete(&Blob::Stored(spare)));
        self.tasks().for_each(|task| context.withdraw(task));
        *self = Spares { is_given_up: true, ..Spares::default() };
        had_any
    }

    pub(super) fn tasks(&self) -> impl Iterator<Item = TaskId> {
        self.tasks.keys().copied()
    }

    pub(super) fn files(&self) -> impl Iterator<Item = Stored> {
        self.spares.values().flatten().copied()
    }

    fn has_tried(&self, original: Stored) -> bool {
        self.spares.contains_key(&key(original))
    }
}

fn key(file: Stored) -> (NodeId, BlobId) {
    (file.node, file.id)
}

/// As many as one task should copy, and at least one.
pub(super) fn first_batch(files: &[Stored]) -> &[Stored] {
    let mut bytes = 0;
    let has_room = |file: &&Stored| {
        bytes += file.bytes;
        bytes - file.bytes < COPIED_BYTES_PER_TASK
    };
    &files[..files.iter().take(EPOCHS_PER_TASK_MAX).take_while(has_room).count()]
}
