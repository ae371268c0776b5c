//! Copies a link's files to the store, once it keeps losing machines or a worker cannot send its files in time.
//!
//! A wave needs a file from every epoch at once, so under frequent losses it would never have all. Shorter waves are no
//! cure (`journal/waves.md`). The copies are made in the background, and no other task knows of them. A copy takes its
//! file's place only when that is lost or out of reach, so a loss costs the store one worker's share.

use std::collections::{BTreeMap, BTreeSet};

use contrail_scheduler::{
    Blob, BlobId, Event, Lost, NodeId, Output, Placement, Plan, PlanContext, Saved, StoreAccess,
    Stored, TaskId, Tick,
};
use serde::{Deserialize, Serialize};

use super::{LinkPlan, spares::first_batch};
use crate::{
    Work,
    slot::Slot,
    tuning::{BRIEF_ABSENCES_PER_LOSS, LOST_WORKERS_DIVISOR, LOST_WORKERS_MIN, WORKER_AWAITED},
};

/// What a link's trace says when it begins to, before the reason.
pub const LINK_SAVES: &str = "the link copies its results to the store from now on";

#[derive(Debug, Default)]
pub(super) struct Saving {
    pub(super) setbacks: Setbacks,
    is_on: bool,
    /// The graph needs what room is left.
    is_store_full: bool,
    copies: BTreeMap<(NodeId, BlobId), Saved>,
    /// The files of each task that is copying. A worker has one such task at a time.
    tasks: BTreeMap<TaskId, Vec<Stored>>,
    /// These are not tried again. They are read from their workers, and made again if they are lost.
    uncopied: BTreeSet<(NodeId, BlobId)>,
    /// The workers that have been lost, or have failed to send a file, too lately to be judged.
    lost: BTreeMap<NodeId, Tick>,
    unreached: BTreeMap<NodeId, Tick>,
    /// For each holder, the first reader that it has failed.
    complaints: BTreeMap<NodeId, NodeId>,
    /// Those whose files are read from the store, though they live.
    bypassed: BTreeSet<NodeId>,
    /// When files to copy were last looked for, unless a worker has become free since.
    searched_at: Option<Tick>,
}

/// What has made a link repeat some work.
#[derive(Clone, Copy, Debug)]
pub(super) enum Setback {
    Worker,
    BriefAbsence,
    Planner,
    /// It had to be joined again.
    Wave,
}

/// How many of each [`Setback`] a link has had.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Setbacks([u16; 4]);

impl Setbacks {
    /// A planner or a wave takes all later steps with it, and so weighs half of what is tolerated.
    fn are_too_many(self, workers: usize) -> bool {
        let [lost, absences, planners, waves] = self.0.map(usize::from);
        let least = (workers / 2).clamp(2, LOST_WORKERS_MIN);
        let tolerated = (workers / LOST_WORKERS_DIVISOR).max(least);
        2 * (lost + absences / BRIEF_ABSENCES_PER_LOSS) + (planners + waves) * tolerated
            >= 2 * tolerated
    }
}

impl Saving {
    pub(super) fn add(&mut self, setback: Setback, context: &mut PlanContext) {
        let count = &mut self.setbacks.0[setback as usize];
        *count = count.saturating_add(1);
        self.weigh_setbacks(context);
    }

    /// For those of an earlier planner, whose loss is one more. The same may come several times.
    pub(super) fn inherit(&mut self, Setbacks(mut earlier): Setbacks, context: &mut PlanContext) {
        earlier[Setback::Planner as usize] = earlier[Setback::Planner as usize].saturating_add(1);
        self.setbacks.0.iter_mut().zip(earlier).for_each(|(own, count)| *own = count.max(*own));
        self.weigh_setbacks(context);
    }

    pub(super) fn note_lost(&mut self, worker: NodeId, context: &mut PlanContext) {
        if self.lost.insert(worker, context.now()).is_some() {
            self.add(Setback::BriefAbsence, context);
        }
    }

    /// One reader may itself be at fault, as just after it was cut off.
    pub(super) fn note_unreached(&mut self, [holder, reader]: [NodeId; 2], context: &PlanContext) {
        if *self.complaints.entry(holder).or_insert(reader) != reader && !self.bypasses(holder) {
            self.unreached.entry(holder).or_insert(context.now());
        }
    }

    pub(super) fn note_full_store(&mut self) {
        self.is_store_full = true;
    }

    /// Whether the file's copy may soon take its place, so that no task should be sent to fetch it.
    pub(super) fn is_leaving(&self, file: Stored) -> bool {
        self.unreached.contains_key(&file.node)
            || self.bypasses(file.node) && !self.uncopied.contains(&(file.node, file.id))
    }

    /// What would be left of a slot that is done, after the loss of all workers.
    pub(super) fn lasting_blobs(&self, slot: &Slot) -> Option<Vec<Blob>> {
        let lasting = |blob: &Blob| blob.stored().map_or(Some(blob.clone()), |it| self.copy_of(it));
        slot.is_done.then(|| slot.blobs.iter().map(lasting).collect())?
    }

    /// Returns false if the task is not one that copies.
    pub(super) fn finish(&mut self, task: TaskId, outputs: &[Output]) -> bool {
        for (file, output) in self.tasks.get(&task).into_iter().flatten().zip(outputs) {
            if let Output::Result(Blob::Saved(copy, None)) = output {
                self.copies.insert((file.node, file.id), *copy);
            }
        }
        self.forget_task(task)
    }

    /// Returns the same.
    pub(super) fn forget_task(&mut self, task: TaskId) -> bool {
        let Some(files) = self.tasks.remove(&task) else { return false };
        let keys = files.iter().map(|file| (file.node, file.id));
        self.uncopied.extend(keys.filter(|key| !self.copies.contains_key(key)));
        self.searched_at = None;
        true
    }

    pub(super) fn tasks(&self) -> impl Iterator<Item = TaskId> {
        self.tasks.keys().copied()
    }

    fn copy_of(&self, file: Stored) -> Option<Blob> {
        self.copies.get(&(file.node, file.id)).map(|copy| Blob::Saved(*copy, None))
    }

    /// Once two holders have failed, the fault may well be the network's or a reader's.
    fn bypasses(&self, worker: NodeId) -> bool {
        self.bypassed.len() > 1 || self.bypassed.contains(&worker)
    }

    fn weigh_setbacks(&mut self, context: &mut PlanContext) {
        let workers = context.live_workers().count();
        if !self.is_on && self.setbacks.are_too_many(workers) {
            self.is_on = true;
            let [lost, absences, planners, waves] = self.setbacks.0;
            let what = format!(
                "{LINK_SAVES}. Workers: {workers} left, {lost} lost, {absences} briefly absent. \
                 Planners lost: {planners}. Waves joined again: {waves}"
            );
            context.log(Event::PlanDecided { what });
        }
    }
}

impl LinkPlan {
    /// A worker that could not send a file is soon given up if it is dead. One that lives on is too busy or cut off.
    pub(super) fn judge_absences(&mut self, context: &mut PlanContext) {
        let (saving, now) = (&mut self.saving, context.now());
        let is_due = |_: &NodeId, since: &mut Tick| now.since(*since) >= WORKER_AWAITED;
        for (worker, _) in Vec::from_iter(saving.lost.extract_if(.., is_due)) {
            let is_back = context.worker(worker).is_some();
            saving.add(if is_back { Setback::BriefAbsence } else { Setback::Worker }, context);
        }
        saving.unreached.retain(|&worker, _| context.worker(worker).is_some());
        let Some((worker, _)) = saving.unreached.extract_if(.., is_due).next() else { return };
        saving.bypassed.insert(worker);
        let whose = match saving.bypassed.len() {
            1 => "its files",
            _ => {
                saving.unreached.clear();
                "all files"
            }
        };
        let what =
            format!("{worker} lives but could not send a file, so {whose} go through the store");
        context.log(Event::PlanDecided { what });
        self.turn_to_copies(None);
        // They may have many files yet to fetch.
        for task in self.run.tasks_that_read_from(|holder| self.saving.bypasses(holder)) {
            self.withdraw(task, context);
        }
    }

    /// Has each worker copy the next of its files whose loss would cost something.
    pub(super) fn start_copies(&mut self, context: &mut PlanContext) {
        let saving = &mut self.saving;
        if !saving.is_on && saving.bypassed.is_empty()
            || saving.searched_at.replace(context.now()) == Some(context.now())
        {
            return;
        }
        let (saving, table, run) = (&self.saving, &self.table, &self.run);
        let prepared = LinkPlan::prepared(table, run).unwrap_or_default();
        let mut files = run.files_at_risk(&prepared, |slot| saving.lasting_blobs(slot).is_some());
        let end = run.span.map_or(run.wave.start, |span| span.end);
        let later = table.cells.iter().filter(|cell| cell.span.start >= end);
        files.extend(later.flat_map(|cell| &cell.slots[0].blobs).filter_map(Blob::stored));

        let busy = BTreeSet::from_iter(saving.tasks.values().map(|files| files[0].node));
        let mut batches = BTreeMap::<NodeId, Vec<Stored>>::new();
        for file in files.into_iter().filter(|it| saving.is_on || saving.bypasses(it.node)) {
            let key = (file.node, file.id);
            if !busy.contains(&file.node)
                && !saving.copies.contains_key(&key)
                && !saving.uncopied.contains(&key)
            {
                batches.entry(file.node).or_default().push(file);
            }
        }
        for (worker, files) in batches {
            self.start_copying(worker, files, context);
        }
    }

    fn start_copying(&mut self, worker: NodeId, files: Vec<Stored>, context: &mut PlanContext) {
        if self.saving.is_store_full
            || context.worker(worker).is_none_or(|it| it.store != StoreAccess::Prompt)
        {
            // Their readers must not wait for copies that may never come.
            let awaited = files.iter().filter(|_| self.saving.bypasses(worker));
            let keys = Vec::from_iter(awaited.map(|file| (file.node, file.id)));
            return self.saving.uncopied.extend(keys);
        }
        let files = first_batch(&files).to_vec();
        let work = Work::Save { files: files.iter().copied().map(Blob::Stored).collect() };
        let task = context.start(work.into_spec(&self.table.job), Placement::on(worker));
        self.saving.tasks.insert(task, files);
    }

    /// Puts copies in the places of the files that are `lost` or bypassed. The latter stay until the job ends, since a
    /// task may be reading one.
    pub(super) fn turn_to_copies(&mut self, lost: Option<Lost>) {
        let saving = &self.saving;
        if lost.is_none() && saving.bypassed.is_empty() {
            return;
        }
        let slots = self.table.cells.iter_mut().flat_map(|cell| &mut cell.slots);
        for blob in slots.chain(self.run.slots_mut()).flat_map(|slot| &mut slot.blobs) {
            let is_lost = lost.is_some_and(|lost| lost.includes(blob));
            let file = blob.stored().filter(|file| is_lost || saving.bypasses(file.node));
            if let Some(copy) = file.and_then(|file| saving.copy_of(file)) {
                *blob = copy;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn copies_begin_with_the_setback_that_is_one_too_many() {
        for (workers, tolerated, next) in [
            (100, [11, 3, 0, 0], Setback::Worker),
            (100, [0, 47, 0, 0], Setback::BriefAbsence),
            (100, [0, 0, 1, 0], Setback::Planner),
            (100, [0, 0, 0, 1], Setback::Wave),
            (20, [7, 0, 0, 0], Setback::Worker),
            (3, [1, 0, 0, 0], Setback::Worker),
            (3, [1, 0, 0, 0], Setback::Planner),
        ] {
            let mut setbacks = Setbacks(tolerated);
            assert!(!setbacks.are_too_many(workers), "{setbacks:?}");
            setbacks.0[next as usize] += 1;
            assert!(setbacks.are_too_many(workers), "{setbacks:?}");
        }
    }
}
