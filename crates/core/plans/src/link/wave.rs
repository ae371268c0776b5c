//! The [steps](super::steps) of one wave, after its epochs have been prepared.
//!
//! Like the table, it derives what is needed from what is missing. Each step makes the same bytes from the same prepared
//! epochs, so the loss of a file erases nothing else.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use contrail_graph::link::{FinishStep, Wave, WaveKind, segment_of};
use contrail_machine::{InstructionCount, Span};
use contrail_scheduler::{
    Blob, Failure, Home, Lost, NodeId, Output, Placement, PlacementHints, PlanContext, RetryKey,
    Stored, TaskId, TaskResult,
};
use serde::{Deserialize, Serialize};

use super::{
    exchange::Groups,
    steps::{Phase, Reading, WaveStep, Writers, finish_for},
};
use crate::{Job, Work, slot::Slot};

#[derive(Debug)]
pub(super) struct WaveRun {
    pub(super) wave: Wave,
    /// `None` until its epochs have been chosen. Only the tip's names can be loaded before that.
    pub(super) span: Option<Span>,
    /// Each with the hash of its summary. They are let go of once the wave [is stored](WaveRun::is_stored).
    pub(super) epochs: Vec<(Span, Option<u128>)>,
    slots: ByPhase<Slot>,
    tasks: BTreeMap<TaskId, Running>,
}

type ByPhase<T> = [Vec<T>; Phase::ALL.len()];

/// The bundle of each of a wave's epochs, as far as that is at hand.
pub(super) type Prepared<'a> = [Option<&'a Blob>];

#[derive(Debug)]
struct Running {
    phase: Phase,
    index: usize,
    worker: NodeId,
    reads_from: Vec<NodeId>,
}

/// A wave as it would be after the loss of all its workers.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct SavedWave {
    span: Span,
    kind: WaveKind,
    epochs: Vec<(Span, Option<u128>)>,
    /// For each step of each phase, what it has made if it is done.
    outputs: Vec<Vec<Option<Vec<Blob>>>>,
}

impl SavedWave {
    /// They are most of its bytes.
    pub(super) fn forget_segments(&mut self) {
        self.outputs[Phase::Write as usize].clear();
    }
}

impl WaveRun {
    pub(super) fn new(wave: Wave) -> WaveRun {
        let mut slots: ByPhase<Slot> = Default::default();
        slots[Phase::LoadNames as usize] = vec![Slot::default(); wave.has_names().into()];
        WaveRun { wave, span: None, epochs: Vec::new(), slots, tasks: BTreeMap::new() }
    }

    /// Gives it its epochs, which tile the span.
    pub(super) fn form(&mut self, span: Span, kind: WaveKind, epochs: Vec<(Span, Option<u128>)>) {
        let (finish, count) = (finish_for(self.wave.shards, span.len()), epochs.len());
        for phase in Phase::ALL {
            let len = match phase {
                Phase::Prepare | Phase::LoadNames => continue,
                Phase::GatherShares | Phase::GatherNames => Groups(count).count(),
                Phase::GatherEntries => Groups(finish.sorts()).count(),
                Phase::Join => self.wave.shards,
                Phase::Tie | Phase::Write => count,
                Phase::StoreNames => (kind == WaveKind::Open).into(),
                Phase::Sort => finish.sorts(),
                Phase::Bucket => finish.buckets(),
                Phase::Solve | Phase::Rename | Phase::Publish => 1,
            };
            self.slots[phase as usize] = vec![Slot::default(); len];
        }
        (self.wave.kind, self.span, self.epochs) = (kind, Some(span), epochs);
    }

    /// Forgets its epochs, and all that was made of them.
    pub(super) fn dissolve(&mut self, context: &mut PlanContext) {
        self.erase(|phase| phase != Phase::LoadNames, context);
        (self.span, self.epochs) = (None, Vec::new());
    }

    pub(super) fn abandon(&mut self, context: &mut PlanContext) {
        self.erase(|_| true, context);
    }

    /// Whether all that is left to do needs only the store.
    pub(super) fn is_stored(&self) -> bool {
        let is_done = |phase| self.slots(phase).iter().all(|slot| slot.is_done);
        self.span.is_some() && is_done(Phase::Rename) && is_done(Phase::StoreNames)
    }

    /// Where the segments end that are in the store.
    pub(super) fn stored_until(&self) -> InstructionCount {
        self.span.filter(|_| self.is_stored()).map_or(self.wave.start, |span| span.end)
    }

    /// The span in which it needs its epochs.
    pub(super) fn unstored_span(&self) -> Option<Span> {
        self.span.filter(|_| !self.is_stored())
    }

    /// Whether a step that reads a prepared epoch has yet to be started.
    pub(super) fn needs_epochs(&self) -> bool {
        self.missing(Slot::has_begun)[Phase::Prepare as usize].contains(&true)
    }

    /// The files that would have to be made again if only what `lasts` were left. The prepared epochs come first, since
    /// they cost most to make again.
    pub(super) fn files_at_risk(
        &self,
        prepared: &Prepared,
        lasts: impl Fn(&Slot) -> bool,
    ) -> Vec<Stored> {
        let (missing, mut files) = (self.missing(lasts), Vec::new());
        for (phase, missing) in Phase::ALL.into_iter().zip(missing) {
            let outputs = indexes(&missing).filter_map(|it| self.output(phase, it, prepared));
            files.extend(outputs.filter_map(Blob::stored));
        }
        files
    }

    pub(super) fn is_written(&self, epoch: usize) -> bool {
        self.is_stored() || self.slots(Phase::Write).get(epoch).is_some_and(|slot| slot.is_done)
    }

    /// It leaves out the last step, since the graph may be deleted after that.
    pub(super) fn saved(&self, lasting: impl Fn(&Slot) -> Option<Vec<Blob>>) -> Option<SavedWave> {
        let phases = self.slots[..Phase::Publish as usize].iter();
        let outputs = phases.map(|slots| slots.iter().map(&lasting).collect()).collect();
        Some(SavedWave {
            span: self.span?,
            kind: self.wave.kind,
            epochs: self.epochs.clone(),
            outputs,
        })
    }

    /// `None` if no planner of this link can have saved that.
    pub(super) fn resumed(wave: Wave, saved: SavedWave) -> Option<WaveRun> {
        let (SavedWave { span, kind, epochs, outputs }, mut run) = (saved, WaveRun::new(wave));
        let follows = |cut, (epoch, _): &(Span, _)| {
            (epoch.start == cut && !epoch.is_empty()).then_some(epoch.end)
        };
        let end = epochs.iter().try_fold(run.wave.start, follows)?;
        run.form(span, kind, epochs);
        for (phase, outputs) in Phase::ALL.into_iter().zip(outputs) {
            for (index, blobs) in outputs.into_iter().enumerate().take(run.slots(phase).len()) {
                let count = run.step(phase, index).output(kind).iter().len();
                let blobs = blobs.filter(|blobs| blobs.len() == count);
                run.slots[phase as usize][index] = Slot::of_lasting_blobs(blobs);
            }
        }
        if run.is_stored() {
            run.slots[..=Phase::Write as usize].fill(Vec::new());
            run.epochs.clear();
        }
        let is_sound = span.start == run.wave.start && (run.is_stored() || end == span.end);
        is_sound.then_some(run)
    }

    /// For each phase from the last to the first, how many of its steps are done.
    pub(super) fn headway(&self) -> Vec<usize> {
        let done = |slots: &Vec<Slot>| slots.iter().filter(|slot| slot.is_done).count();
        self.slots.iter().rev().map(done).collect()
    }

    pub(super) fn slots_mut(&mut self) -> impl Iterator<Item = &mut Slot> {
        self.slots.iter_mut().flatten()
    }

    /// A step waits while one of its inputs is a file that `is_leaving` for the store.
    pub(super) fn start_ready_tasks(
        &mut self,
        job: &Job,
        prepared: &Prepared,
        is_leaving: impl Fn(Stored) -> bool,
        context: &mut PlanContext,
    ) {
        let is_there = |blob: &Blob| !blob.stored().is_some_and(&is_leaving);
        for (phase, missing) in Phase::ALL.into_iter().zip(self.missing(Slot::has_begun)).skip(1) {
            let has_inputs = |run: &WaveRun, index, are_common: bool| {
                let inputs = phase.inputs().iter();
                inputs.filter(|it| (it.1 == Writers::All) == are_common).all(
                    |&(from, writers, _)| {
                        let mut writers = run.writers(from, writers, index);
                        writers.all(|it| run.output(from, it, prepared).is_some_and(is_there))
                    },
                )
            };
            if !missing.contains(&true) || !has_inputs(self, 0, true) {
                continue;
            }
            let is_per_epoch = matches!(phase, Phase::Tie | Phase::Write);
            // The holders of epochs that have been found to take no more for now.
            let mut busy = BTreeSet::new();
            for index in indexes(&missing) {
                let epoch = prepared.get(index).copied().flatten().filter(|_| is_per_epoch);
                let holder = epoch.and_then(Blob::stored).map(|file| file.node);
                if !busy.contains(&holder)
                    && has_inputs(self, index, false)
                    && !self.start((phase, index), holder, job, prepared, context)
                {
                    busy.insert(holder);
                }
            }
        }
    }

    /// Returns false if no worker has room for it.
    fn start(
        &mut self,
        (phase, index): (Phase, usize),
        holder: Option<NodeId>,
        job: &Job,
        prepared: &Prepared,
        context: &mut PlanContext,
    ) -> bool {
        let (step, work) = (self.step(phase, index), self.work(phase, index, prepared));
        let home = holder.or_else(|| self.worker_of_sorts(phase, index, context));
        let home = home.map(|worker| Home { worker, needs_store: work.uses_graph() });
        let is_urgent = step.epoch().is_none();
        let hints = PlacementHints { is_urgent, ..PlacementHints::urgent(step.kind(), home) };
        let Some(worker) = context.choose_worker(hints) else { return false };
        let retry_key = Some(RetryKey { cut: self.wave.start.0, index });
        let placement = Placement { rank: index as u64, retry_key, ..Placement::on(worker) };
        let spec = work.into_spec(job);
        let reads_from = spec.reads_from.clone();
        let task = context.start(spec, placement);
        let worker = context.task(task).worker;
        self.tasks.insert(task, Running { phase, index, worker, reads_from });
        self.slots[phase as usize][index].task = Some(task);
        true
    }

    /// One group's sorts run on one worker, and are gathered there. They read much the same of the earlier segments, which
    /// that worker then fetches once.
    fn worker_of_sorts(&self, phase: Phase, index: usize, context: &PlanContext) -> Option<NodeId> {
        let groups = Groups(self.count(Phase::Sort));
        let group = match phase {
            Phase::Sort => groups.of(index),
            Phase::GatherEntries => index,
            _ => return None,
        };
        self.slots(Phase::Sort)[groups.members(group)].iter().find_map(|slot| match slot.task {
            Some(task) => Some(context.task(task).worker),
            None => Some(slot.blobs.first()?.stored()?.node),
        })
    }

    /// Returns the step, or `None` if the task is not this wave's.
    pub(super) fn finish(
        &mut self,
        task: TaskId,
        result: &mut TaskResult,
        context: &mut PlanContext,
    ) -> Result<Option<WaveStep>, Failure> {
        let Some(Running { phase, index, .. }) = self.tasks.remove(&task) else { return Ok(None) };
        let step = self.step(phase, index);
        let (slot, count) = (&mut self.slots[phase as usize][index], result.outputs.len());
        slot.finish();
        slot.blobs.extend(result.outputs.drain(..).filter_map(|output| match output {
            Output::Result(blob) => Some(blob),
            _ => None,
        }));
        if [count, slot.blobs.len()] != [step.output(self.wave.kind).iter().len(); 2] {
            return Err(Failure::Crashed("a task made the wrong number of outputs".into()));
        }
        if self.is_stored() {
            self.erase(|phase| phase <= Phase::Write, context);
            self.epochs.clear();
        }
        Ok(Some(step))
    }

    /// What the segment of this epoch takes in the store.
    pub(super) fn segment_bytes(&self, epoch: Span) -> Option<u64> {
        let index = self.epochs.partition_point(|(span, _)| span.start < epoch.start);
        let Blob::Inline(note) = self.slots(Phase::Write).get(index)?.blobs.first()? else {
            return None;
        };
        segment_of(note).ok().map(|segment| segment.stored_bytes())
    }

    /// The note of its last step, if that has made one.
    pub(super) fn outcome(&self) -> Option<&Blob> {
        self.slots(Phase::Publish).first()?.blobs.first()
    }

    /// Returns the step, or `None` if the task is not this wave's.
    pub(super) fn forget_task(&mut self, task: TaskId) -> Option<WaveStep> {
        let Running { phase, index, .. } = self.tasks.remove(&task)?;
        self.slots[phase as usize][index].task = None;
        Some(self.step(phase, index))
    }

    pub(super) fn lose_files(&mut self, lost: Lost, context: &mut PlanContext) {
        let slots = self.slots.iter_mut().flatten();
        let lost = slots.filter(|slot| slot.blobs.iter().any(|blob| lost.includes(blob)));
        lost.for_each(|slot| slot.clear(context));
    }

    pub(super) fn tasks(&self) -> impl Iterator<Item = TaskId> {
        self.tasks.keys().copied()
    }

    pub(super) fn worker_of(&self, task: TaskId) -> Option<NodeId> {
        self.tasks.get(&task).map(|running| running.worker)
    }

    pub(super) fn tasks_that_read_from(&self, is_holder: impl Fn(NodeId) -> bool) -> Vec<TaskId> {
        let reads = |task: &Running| task.reads_from.iter().any(|&holder| is_holder(holder));
        self.tasks.iter().filter(|(_, task)| reads(task)).map(|(&id, _)| id).collect()
    }

    pub(super) fn files(&self) -> impl Iterator<Item = Stored> {
        self.slots.iter().flatten().flat_map(|slot| &slot.blobs).filter_map(Blob::stored)
    }

    pub(super) fn check_invariants(&self) {
        let running = self.slots.iter().flatten().filter(|slot| slot.task.is_some());
        assert_eq!(running.filter(|slot| !slot.is_done).count(), self.tasks.len());
    }

    fn slots(&self, phase: Phase) -> &[Slot] {
        &self.slots[phase as usize]
    }

    /// Removes all steps of some phases.
    fn erase(&mut self, is_erased: impl Fn(Phase) -> bool, context: &mut PlanContext) {
        let erased = self.tasks.extract_if(.., |_, task| is_erased(task.phase));
        erased.for_each(|(task, _)| context.withdraw(task));
        for phase in Phase::ALL.into_iter().filter(|&phase| is_erased(phase)) {
            self.slots[phase as usize].drain(..).for_each(|mut slot| slot.clear(context));
        }
    }

    /// For each step, whether some later one needs it, and it is not yet as good as `is_there` asks.
    fn missing(&self, is_there: impl Fn(&Slot) -> bool) -> ByPhase<bool> {
        let is_goal = |phase| match self.span {
            Some(_) => phase == Phase::Publish,
            None => phase == Phase::LoadNames,
        };
        let mut needed = Phase::ALL.map(|phase| vec![is_goal(phase); self.count(phase)]);
        for phase in Phase::ALL.into_iter().rev() {
            let (earlier, own) = needed.split_at_mut(phase as usize);
            for (is_needed, slot) in own[0].iter_mut().zip(self.slots(phase)) {
                *is_needed = *is_needed && !is_there(slot);
            }
            for &(from, writers, _) in phase.inputs() {
                let readers = if writers == Writers::All { 1 } else { usize::MAX };
                for index in indexes(&own[0]).take(readers) {
                    earlier[from as usize][self.writers(from, writers, index)].fill(true);
                }
            }
        }
        needed
    }

    fn count(&self, phase: Phase) -> usize {
        if phase == Phase::Prepare { self.epochs.len() } else { self.slots(phase).len() }
    }

    /// The steps of `from` that the step with this index reads from.
    fn writers(&self, from: Phase, writers: Writers, index: usize) -> Range<usize> {
        let only = |index| index..index + 1;
        match writers {
            Writers::All => 0..self.count(from),
            Writers::Own => only(index),
            Writers::Members => Groups(self.count(from)).members(index),
            Writers::Group => only(Groups(self.epochs.len()).of(index)),
        }
    }

    fn output<'a>(
        &'a self,
        phase: Phase,
        index: usize,
        prepared: &Prepared<'a>,
    ) -> Option<&'a Blob> {
        match phase {
            Phase::Prepare => *prepared.get(index)?,
            _ => self.slots(phase)[index].blobs.first(),
        }
    }

    fn step(&self, phase: Phase, index: usize) -> WaveStep {
        match phase {
            Phase::Prepare => unreachable!("the table prepares"),
            Phase::LoadNames => WaveStep::LoadNames,
            Phase::GatherShares => WaveStep::GatherShares,
            Phase::GatherNames => WaveStep::GatherNames,
            Phase::GatherEntries => WaveStep::GatherEntries,
            Phase::Join => WaveStep::Join(index),
            Phase::Tie => WaveStep::Tie(self.epochs[index].0),
            Phase::Solve => WaveStep::Solve,
            Phase::Write => WaveStep::Write(self.epochs[index].0),
            Phase::StoreNames => WaveStep::StoreNames,
            Phase::Rename => WaveStep::Finish(FinishStep::RenameFamilies),
            Phase::Sort => WaveStep::Finish(FinishStep::SortEntries(index)),
            Phase::Bucket => WaveStep::Finish(FinishStep::WriteBucket(index)),
            Phase::Publish => WaveStep::Finish(FinishStep::Publish),
        }
    }

    /// All its inputs must be there.
    fn work(&self, phase: Phase, index: usize, prepared: &Prepared) -> Work {
        let (groups, mut inputs) = (Groups(self.epochs.len()), Vec::new());
        for &(from, writers, reading) in phase.inputs() {
            for writer in self.writers(from, writers, index) {
                let blob = self.output(from, writer, prepared).expect("it is there");
                match reading {
                    Reading::Note => inputs.push(blob.clone()),
                    Reading::Item(item) => inputs.push(blob.item(item)),
                    Reading::OwnItem => inputs.push(blob.item(index)),
                    Reading::MemberItem => {
                        inputs.push(blob.item(index - groups.members(writer).start));
                    }
                    Reading::ItemAfterGroups => inputs.push(blob.item(groups.count())),
                    Reading::EachEpochsItem => inputs.extend((0..groups.0).map(|it| blob.item(it))),
                }
            }
        }
        let (step, instructions) = (self.step(phase, index), self.span.map_or(0, Span::len));
        Work::Wave { wave: Box::new(self.wave.clone()), instructions, step, inputs }
    }
}

fn indexes(flags: &[bool]) -> impl Iterator<Item = usize> {
    flags.iter().enumerate().filter(|(_, is_set)| **is_set).map(|(index, _)| index)
}

#[cfg(test)]
mod tests {
    use contrail_scheduler::BlobId;

    use super::*;

    /// The simulation's runs are too short for so many buckets.
    #[test]
    fn no_step_of_a_full_size_wave_reads_an_item_for_each_pair_of_tasks() {
        let (epochs, instructions) = (3520, 3_000_000_000_000);
        let cut = |epoch| epoch * instructions / epochs;
        let mut run = WaveRun::new(Wave::first(InstructionCount(0), 128, WaveKind::Closed));
        let spans = (0..epochs).map(|epoch| (Span::new(cut(epoch), cut(epoch + 1)), None));
        run.form(Span::new(0, instructions), WaveKind::Closed, spans.collect());
        let file = Blob::Stored(Stored { node: NodeId(0), id: BlobId(0), bytes: 0, hash: 0 });
        run.slots_mut().for_each(|slot| slot.blobs = vec![file.clone()]);
        let prepared = vec![Some(&file); epochs as usize];
        let items = |phase| {
            let works = (0..run.slots(phase).len()).map(|index| run.work(phase, index, &prepared));
            works.map(|work| work.reads().filter(|(_, item)| item.is_some()).count()).sum::<usize>()
        };
        let expected = [0, 0, 3520, 16_384, 16_384, 7040, 3520, 10_560, 0, 0, 0, 1024, 32_768, 0];
        assert_eq!(Phase::ALL.map(items), expected);
    }
}
