//! Enters what tasks make in the table, and erases what is lost.

use std::collections::BTreeMap;

use contrail_machine::Span;

use super::{Dataflow, Slot, Target, sweeps::Role, visits::Visit};
use crate::{
    Blob, Event, Failure, Method, NodeId, Output, Stage, Stored, TaskError, TaskId,
    planner::{
        verdicts::{Attempt, Memory},
        workers::{Assignment, View, Workers},
    },
    stage::Direction,
    tuning::{LINK_FORECAST_MARGIN, LINK_SAMPLE_DIVISOR, MISSING_FILES_MAX},
};

impl Dataflow {
    /// Takes the text that a running task has written since its last report.
    pub(in crate::planner) fn add_text(&mut self, task: TaskId, blob: Blob, length: u64) {
        let target = self.tasks[&task];
        let slot = self.slots_of(target).swap_remove(0);
        slot.blobs.push(blob);
        slot.text_lengths.push(length);
    }

    /// `outputs` are all that the task made, except for text.
    pub(in crate::planner) fn finish(
        &mut self,
        task: TaskId,
        assignment: &Assignment,
        mut outputs: Vec<Output>,
        workers: &mut Workers,
    ) -> Result<(), Failure> {
        let target = self.tasks.remove(&task).expect("it is this job's");
        if let Target::Copies = target {
            self.take_copies(task, outputs);
            return Ok(());
        } else if let Target::Scouting = target {
            self.finish_scouting(task, outputs);
            return Ok(());
        } else if let Target::Sweeps(_) = target {
            return self.finish_sweep_task(task);
        }
        let end = outputs.iter().position(|output| matches!(output, Output::Carried { .. }));
        let mut rest = outputs.split_off(end.unwrap_or(outputs.len())).into_iter();
        let carried = rest.next();
        let kind = self.stages.get(self.column(target)).copied();
        let mut slots = self.slots_of(target);
        if kind.is_some_and(|kind| kind.direction() == Direction::Backward) {
            slots.reverse();
        }
        let is_well_formed = (outputs.is_empty() || outputs.len() == slots.len())
            && carried.is_some() == kind.is_some_and(Stage::is_serial);
        let mut outputs = outputs.into_iter();
        for slot in slots {
            (slot.task, slot.is_done) = (None, true);
            if let Some(Output::Result(blob)) = outputs.next() {
                slot.blobs.push(blob);
            }
        }
        if !is_well_formed {
            return Err(Failure::Crashed("a task made the wrong number of outputs".into()));
        }
        if let (Target::Shard(..), Some(Output::Carried { blob, .. })) = (target, &carried) {
            self.slots_of(target)[0].blobs.push(blob.clone());
            self.note_shard(target);
        }
        let (Target::Stage(stage, span), Some(kind)) = (target, kind) else { return Ok(()) };
        self.delete_spent_inputs(stage, span, workers);
        if let Some(Output::Carried { blob, is_empty }) = carried {
            self.take_sources(stage, span, rest, workers);
            self.carried[stage].insert(kind.direction().exit(span), blob.clone());
            if is_empty && matches!(kind, Stage::Carry(_)) {
                self.end_pass(kind.direction(), span, workers);
            }
            self.supply_next_visit(Visit { task, stage, span }, blob, assignment, workers);
            // Its CPU time counts every thread, and its clock the time for which it was suspended.
            self.hops.add(span.len(), assignment.cpu.min(assignment.ran));
        }
        if kind == Stage::DropDead {
            self.weigh_graph(stage, span, workers);
        }
        Ok(())
    }

    /// Returns an error if the job must fail.
    pub(in crate::planner) fn fail(
        &mut self,
        (task, worker): (TaskId, NodeId),
        error: &TaskError,
        memory: Memory,
        workers: &mut Workers,
    ) -> Result<(), Failure> {
        let (target, was_too_dense) = (self.tasks[&task], self.has_given_up_interval(task));
        self.forget_task(task, workers);
        if was_too_dense && *error == TaskError::OutOfMemory {
            return Ok(());
        }
        let is_scouts = matches!(target, Target::Scouting) || self.stages.is_empty();
        if let Some(expedition) = self.expedition.as_mut().filter(|_| is_scouts) {
            expedition.note_failure(error);
            return Ok(());
        }
        let Some(key @ (column, ..)) = self.failure_key(target) else { return Ok(()) };
        let failure = match error {
            TaskError::Preempted | TaskError::Unreachable(_) => return Ok(()),
            TaskError::OutOfMemory if !self.appetites[column].learn(memory, workers) => {
                return Ok(());
            }
            TaskError::OutOfMemory => {
                let reason = format!("one of its tasks needs over {} MiB", memory.had_bytes >> 20);
                return Err(Failure::OverBudget(reason));
            }
            TaskError::Failed(Failure::Graph(_)) if self.renounce_inheritance(workers) => {
                return Ok(());
            }
            TaskError::Failed(
                failure @ (Failure::Recording(_) | Failure::Graph(_) | Failure::StoreFull(_)),
            ) => {
                return Err(failure.clone());
            }
            TaskError::Failed(failure) => failure.clone(),
            TaskError::Missing(_) => Failure::Interrupted("a disk keeps losing files".into()),
        };
        let room = self.room_left();
        let (attempts, missing_files) = self.failures.entry(key).or_default();
        match error {
            TaskError::Missing(_) => *missing_files += 1,
            _ => attempts.push(Attempt::new(worker, &failure)),
        }
        let is_final = *missing_files >= MISSING_FILES_MAX
            || workers.are_convinced(attempts, self.appetites[column], room);
        if is_final { Err(failure) } else { Ok(()) }
    }

    /// Where work goes that has found a disk too full: to the worker on which its job has the most room left,
    /// of the sound ones that were not too full.
    ///
    /// It never goes straight back to where it last failed: failures in a row on one worker lead to no verdict.
    pub(super) fn roomiest_for(&self, target: Target, workers: &Workers) -> Option<NodeId> {
        let key @ (column, ..) = self.failure_key(target)?;
        let (attempts, _) = self.failures.get(&key)?;
        let full = Vec::from_iter(attempts.iter().filter_map(Attempt::full_worker));
        if full.is_empty() {
            return None;
        }
        let room = self.room_left();
        let last = attempts.last()?.worker;
        let others = workers.live().filter(|(worker, view)| {
            view.capacity.is_sound()
                && workers.fits(self.appetites[column], view)
                && !workers.quarantine.withholds(*worker, view)
                && !full.contains(worker)
                && *worker != last
        });
        others.max_by_key(|(worker, view)| room(*worker, view)).map(|(worker, _)| worker)
    }

    /// See [`Workers::last_resort`].
    pub(super) fn last_resort(&self, target: Target, workers: &Workers) -> Option<NodeId> {
        let key @ (column, ..) = self.failure_key(target)?;
        let (attempts, _) = self.failures.get(&key)?;
        workers.last_resort(attempts, self.appetites[column], self.room_left())
    }

    /// How much more the job may keep on a worker.
    fn room_left(&self) -> impl Fn(NodeId, &View) -> u64 + use<> {
        let mut kept = BTreeMap::<NodeId, u64>::new();
        for file in self.files() {
            let bytes = kept.entry(file.node).or_default();
            *bytes = bytes.saturating_add(file.bytes);
        }
        move |worker, view| {
            view.capacity.size.scratch_bytes.saturating_sub(kept.get(&worker).copied().unwrap_or(0))
        }
    }

    /// `None` for copies, scouts and bookmarks, whose failures end no job.
    fn failure_key(&self, target: Target) -> Option<(usize, u64, usize)> {
        let (cut, index) = match target {
            Target::Stage(stage, span) => (self.stages[stage].direction().entry(span).0, 0),
            Target::Shard(_, span, shard) => (span.start.0, shard),
            Target::Final(index) => (0, index),
            Target::Sweeps(Role::Sweep(span)) => (self.job.sweep_direction().entry(span).0, 0),
            Target::Sweeps(Role::Assembly) => (0, 0),
            Target::Copies | Target::Scouting | Target::Sweeps(Role::Bookmark) => return None,
        };
        Some((self.column(target), cut, index))
    }

    /// Erases every output that has a file for which `is_lost` holds.
    pub(in crate::planner) fn lose_files(
        &mut self,
        is_lost: impl Fn(Stored) -> bool,
        workers: &mut Workers,
    ) {
        let is_gone = |blob: &Blob| blob.stored().is_some_and(&is_lost);
        self.lose_scouts_files(&is_lost, workers);
        self.lose_sweep_files(is_gone, workers);
        let has_lost = |slot: &Slot| slot.blobs.iter().any(is_gone);
        self.carried.iter_mut().for_each(|carried| carried.retain(|_, blob| !is_gone(blob)));
        for index in 0..self.cells.len() {
            for stage in 0..self.stages.len() {
                if has_lost(&self.cells[index].slots[stage]) {
                    self.erase(Target::Stage(stage, self.cells[index].span), workers);
                }
            }
        }
        for target in self.shard_targets() {
            if has_lost(self.slots_of(target)[0]) {
                self.erase(target, workers);
            }
        }
        for index in 0..self.finals.len() {
            if has_lost(&self.finals[index]) {
                self.erase(Target::Final(index), workers);
            }
        }
    }

    /// For a backward visit that has gone on to find the sources of its first epochs.
    fn take_sources(
        &mut self,
        chain: usize,
        span: Span,
        outputs: impl Iterator<Item = Output>,
        workers: &mut Workers,
    ) {
        let may_have_sources = |index: &usize| !self.is_skipped(&self.cells[*index], chain + 1);
        let cells = self.cells_in(span).rev().filter(|_| self.job.method == Method::Backward);
        for (output, index) in Vec::from_iter(outputs.zip(cells.filter(may_have_sources))) {
            let (Output::Result(blob), cell) = (output, &mut self.cells[index]) else { return };
            if cell.slots[chain + 1].has_begun() {
                workers.delete(&blob);
                continue;
            }
            cell.slots[chain + 1] = Slot { blobs: vec![blob], is_done: true, ..Slot::default() };
            self.delete_spent_inputs(chain + 1, self.cells[index].span, workers);
        }
    }

    /// Deletes the files that only `stage` had yet to read. A shard that is lost has to cross every epoch
    /// again, so a link keeps what that needs, unless it can be made again without a summary.
    fn delete_spent_inputs(&mut self, stage: usize, span: Span, workers: &mut Workers) {
        let (job, kind) = (self.job.clone(), self.stages[stage]);
        let is_read_later = |input: &usize| {
            let mut later = self.stages[stage + 1..].iter();
            later.any(|later| job.inputs_of(*later).any(|other| other == *input))
        };
        let spent: Vec<usize> = match kind {
            Stage::WriteSegment => job.inputs_of(Stage::NameEntries).collect(),
            _ => job.inputs_of(kind).filter(|input| !is_read_later(input)).collect(),
        };
        for input in spent {
            for slot in self.slots_of(Target::Stage(input, span)) {
                if slot.is_done && slot.blobs.iter().any(|blob| blob.stored().is_some()) {
                    std::mem::take(slot).blobs.iter().for_each(|blob| workers.delete(blob));
                }
            }
        }
    }

    /// No taint leaves `crossed`. If the pass has no seeds further on, the rest of the run is dropped.
    fn end_pass(&mut self, direction: Direction, crossed: Span, workers: &mut Workers) {
        let (cut, rest) = (direction.exit(crossed), direction.beyond(crossed, self.span));
        let kept = match direction {
            Direction::Forward => Span { end: cut, ..self.span },
            Direction::Backward => Span { start: cut, ..self.span },
        };
        if rest.is_empty() || rest.overlaps(self.job.seeds(direction)) {
            return;
        }
        (0..self.stages.len()).for_each(|stage| self.erase(Target::Stage(stage, rest), workers));
        self.cells.drain(self.cells_in(rest));
        self.span = kept;
        workers.events.push((self.id, Event::PassEnded { remaining: kept }));
    }

    /// Gives up linking as soon as the pruned epochs show that the graph will not fit.
    fn weigh_graph(&mut self, stage: usize, span: Span, workers: &mut Workers) {
        let Method::Link { bytes_max, .. } = self.job.method else { return };
        let cell = &self.cells[self.cells_in(span).start];
        let bytes = self.output(cell, stage).map_or(0, |pruned| pruned.len());
        self.pruned =
            [self.pruned[0].saturating_add(bytes), self.pruned[1].saturating_add(span.len())];
        let ([bytes, instructions], run) = (self.pruned, self.span.len());
        // An epoch that is made again is counted again, so only the ratio is true.
        let forecast = (bytes as f64 / instructions as f64 * run as f64) as u64;
        let is_sure = bytes.min(forecast) > bytes_max;
        let is_likely = instructions >= run / LINK_SAMPLE_DIVISOR
            && forecast / LINK_FORECAST_MARGIN > bytes_max;
        if is_sure || is_likely {
            let [forecast, budget] = [forecast, bytes_max].map(|bytes| bytes >> 20);
            let reason =
                format!("linking would take about {forecast} MiB, and may take {budget} MiB");
            self.give_up(reason, workers);
        }
    }

    /// Replaces all the work of linking by one task that stores the reason.
    pub(in crate::planner) fn give_up(&mut self, reason: String, workers: &mut Workers) {
        self.stop(workers);
        workers.events.push((self.id, Event::LinkGivenUp { reason: reason.clone() }));
        self.cells.clear();
        self.appetites.fill(Default::default());
        self.batches.iter_mut().for_each(Vec::clear);
        (self.finals, self.verdict) = (vec![Slot::default()], Some(reason));
    }

    pub(in crate::planner) fn has_given_up(&self) -> bool {
        self.verdict.is_some()
    }
}
