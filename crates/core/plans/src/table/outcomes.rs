//! Enters what tasks make in the table, and erases what is lost.

use contrail_machine::Span;
use contrail_scheduler::{
    Direction, Event, Failure, Lost, Output, PlanContext, TaskId, TaskResult,
};

use super::{Table, Target, visits::Visit};
use crate::{Method, Stage, slot::Slot};

impl Table {
    /// Takes the text that a running task has written since its last report.
    pub(crate) fn add_text(&mut self, task: TaskId, text: Output) {
        self.slots_of(self.tasks[&task]).swap_remove(0).add_text(text);
    }

    /// Returns the task's stage and span, unless it was a final step.
    pub(crate) fn finish(
        &mut self,
        task: TaskId,
        result: TaskResult,
        context: &mut PlanContext,
    ) -> Result<Option<(Stage, Span)>, Failure> {
        let TaskResult { mut outputs, is_routine, .. } = result;
        let target = self.tasks.remove(&task).expect("it is this table's");
        let handover = outputs.iter().position(|output| matches!(output, Output::Carried { .. }));
        let carried = handover.map(|index| outputs.remove(index));
        let kind = match target {
            Target::Stage(stage, _) => Some(self.stages[stage]),
            Target::Final(_) => None,
        };
        let mut slots = self.slots_of(target);
        if kind.is_some_and(|kind| kind.direction() == Direction::Backward) {
            slots.reverse();
        }
        let own = if carried.is_some() { slots.len().min(outputs.len()) } else { outputs.len() };
        let rest = outputs.split_off(own).into_iter();
        let is_well_formed = (outputs.is_empty() || outputs.len() == slots.len())
            && carried.is_some() == kind.is_some_and(Stage::is_serial);
        let mut outputs = outputs.into_iter();
        for slot in slots {
            slot.finish();
            if let Some(Output::Result(blob)) = outputs.next() {
                slot.blobs.push(blob);
            }
        }
        if !is_well_formed {
            return Err(Failure::Crashed("a task made the wrong number of outputs".into()));
        }
        let (Target::Stage(stage, span), Some(kind)) = (target, kind) else { return Ok(None) };
        self.delete_spent_inputs(stage, span, context);
        if let Some(Output::Carried { blob, is_empty }) = carried {
            self.take_sources(stage, span, rest, context);
            self.carried[stage].insert(kind.direction().exit(span), blob.clone());
            if is_empty && matches!(kind, Stage::Carry(_)) {
                self.end_pass(kind.direction(), span, context);
            }
            self.supply_next_visit(Visit { task, stage, span }, blob, is_routine, context);
        }
        Ok(Some((kind, span)))
    }

    /// Erases every output that has a lost file.
    pub(crate) fn lose_files(&mut self, lost: Lost, context: &mut PlanContext) {
        let has_lost = |slot: &Slot| slot.contents().any(|blob| lost.includes(blob));
        self.carried.iter_mut().for_each(|carried| carried.retain(|_, blob| !lost.includes(blob)));
        for index in 0..self.cells.len() {
            for stage in 0..self.stages.len() {
                if has_lost(&self.cells[index].slots[stage]) {
                    self.erase(Target::Stage(stage, self.cells[index].span), context);
                }
            }
        }
        for index in 0..self.finals.len() {
            if has_lost(&self.finals[index]) {
                self.erase(Target::Final(index), context);
            }
        }
    }

    /// For a backward visit that has gone on to find the sources of its first epochs.
    fn take_sources(
        &mut self,
        chain: usize,
        span: Span,
        outputs: impl Iterator<Item = Output>,
        context: &mut PlanContext,
    ) {
        let may_have_sources = |index: &usize| !self.is_skipped(&self.cells[*index], chain + 1);
        let cells = self.cells_in(span).rev().filter(|_| self.job.method == Method::Backward);
        for (output, index) in Vec::from_iter(outputs.zip(cells.filter(may_have_sources))) {
            let (Output::Result(blob), cell) = (output, &mut self.cells[index]) else { return };
            if cell.slots[chain + 1].has_begun() {
                context.delete(&blob);
                continue;
            }
            cell.slots[chain + 1] = Slot { blobs: vec![blob], is_done: true, ..Slot::default() };
            self.delete_spent_inputs(chain + 1, self.cells[index].span, context);
        }
    }

    /// Deletes the files that only `stage` had yet to read.
    fn delete_spent_inputs(&mut self, stage: usize, span: Span, context: &mut PlanContext) {
        let (job, kind) = (self.job.clone(), self.stages[stage]);
        let is_read_later = |input: &usize| {
            let mut later = self.stages[stage + 1..].iter();
            later.any(|later| job.inputs_of(*later).any(|other| other == *input))
        };
        let spent = Vec::from_iter(job.inputs_of(kind).filter(|input| !is_read_later(input)));
        for input in spent {
            for slot in self.slots_of(Target::Stage(input, span)) {
                if slot.is_done && slot.blobs.iter().any(|blob| blob.stored().is_some()) {
                    slot.clear(context);
                }
            }
        }
    }

    /// No taint leaves `crossed`. If the pass has no seeds further on, the rest of the run is dropped.
    fn end_pass(&mut self, direction: Direction, crossed: Span, context: &mut PlanContext) {
        let (cut, rest) = (direction.exit(crossed), direction.beyond(crossed, self.span));
        let kept = match direction {
            Direction::Forward => Span { end: cut, ..self.span },
            Direction::Backward => Span { start: cut, ..self.span },
        };
        if rest.is_empty() || rest.overlaps(self.job.seeds(direction)) {
            return;
        }
        (0..self.stages.len()).for_each(|stage| self.erase(Target::Stage(stage, rest), context));
        self.cells.drain(self.cells_in(rest));
        self.span = kept;
        context.log(Event::PassEnded { remaining: kept });
    }
}
