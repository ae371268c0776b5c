//! Orders a chain ahead, as far as its inputs exist, so that no hop waits for the planner.
//!
//! A *visit* is the task that takes a chain across one worker's neighbouring epochs. One that is ordered ahead names the
//! visit before it, and starts when that hands over (the scheduler's `worker/handovers.rs`). The table still learns of every
//! visit's end, though later and in any order, and a loss is repaired from there.

use std::collections::BTreeMap;

use contrail_machine::Span;
use contrail_scheduler::{
    Blob, Home, NodeId, Placement, PlacementHints, PlanContext, TaskId, TaskInfo,
};

use super::{
    Cell, Table, Target,
    planning::{Needs, bits_of},
};
use crate::{
    Stage, Work,
    stage::Tasks,
    tuning::{EPOCHS_PER_VISIT_MAX, FIRST_VISIT_EPOCHS, VISITS_AHEAD_MAX},
};

#[derive(Clone, Copy, Debug)]
pub(super) struct Visit {
    pub(super) task: TaskId,
    pub(super) stage: usize,
    pub(super) span: Span,
}

impl Table {
    pub(super) fn start_visits(
        &mut self,
        stage: usize,
        needs: &[Needs],
        context: &mut PlanContext,
    ) {
        let (kind, count) = (self.stages[stage], self.cells.len());
        let index = |step: usize| kind.direction().index(step, count);
        let mut ahead = BTreeMap::<NodeId, usize>::new();
        for TaskInfo { worker, awaits, .. } in self.tasks.keys().map(|&task| context.task(task)) {
            *ahead.entry(worker).or_default() += usize::from(awaits.is_some());
        }
        let needs_store = false;
        for step in 0..count {
            if !self.is_open(index(step), stage, needs) {
                continue;
            }
            let (cell, carried) = (&self.cells[index(step)], self.carried_into(stage, step));
            let is_at_hand = |input| {
                self.is_done(cell, input)
                    || (carried.is_some() && self.can_launch_in_visit(cell, input))
            };
            if !bits_of(self.inputs[stage]).all(is_at_hand) {
                continue;
            }
            let home = self.home(index(step), stage).map(|worker| Home { worker, needs_store });
            let (awaits, worker) = if carried.is_some() {
                (None, context.choose_worker(PlacementHints::urgent(kind.kind(), home)))
            } else {
                let Some(earlier) = self.cells[index(step - 1)].slots[stage].task else { continue };
                // A home that has trouble now may be well again by the time that the chain arrives.
                let home =
                    home.unwrap_or(Home { worker: context.task(earlier).worker, needs_store });
                let has_room =
                    ahead.get(&home.worker).is_none_or(|&count| count < VISITS_AHEAD_MAX);
                let is_fit = has_room && context.can_work_at(kind.kind(), home);
                (Some(earlier), is_fit.then_some(home.worker))
            };
            let Some(worker) = worker else { continue };
            let epochs_max = match self.job.can_use_blocks() {
                true => step.clamp(FIRST_VISIT_EPOCHS, EPOCHS_PER_VISIT_MAX),
                false => EPOCHS_PER_VISIT_MAX,
            };
            let cells = self.ready_cells((stage, step), worker, needs).take(epochs_max);
            let epochs = Vec::from_iter(cells.map(|index| self.input(index, stage)));
            let end = step + epochs.len();
            let may_grow = epochs.len() < epochs_max
                && end < count
                && needs[index(end)] >> stage & 1 == 1
                && self.cells[index(end)].slots[stage].task.is_none()
                && self.home(index(end), stage).is_none_or(|home| home == worker);
            if awaits.is_some() && may_grow {
                continue;
            }
            *ahead.entry(worker).or_default() += usize::from(awaits.is_some());
            let work = Work::Epochs { stage: kind, epochs, carried };
            let target = Target::Stage(stage, work.span().expect("it has an epoch"));
            self.start(target, work, Placement { awaits, ..Placement::on(worker) }, context);
        }
    }

    /// Whether `stage` is a launch at which its chain has arrived. A task of its own would only add a wait.
    pub(super) fn is_left_to_visit(&self, stage: usize, step: usize) -> bool {
        let Stage::Launch(pass) = self.stages[stage] else { return false };
        let chain = self.stages.iter().position(|other| *other == Stage::Carry(pass));
        self.carried_into(chain.expect("every pass has a chain"), step).is_some()
    }

    pub(super) fn can_launch_in_visit(&self, cell: &Cell, input: usize) -> bool {
        matches!(self.stages[input], Stage::Launch(_)) && cell.slots[input].task.is_none()
    }

    /// Puts what a finished visit carried into the orders of the next, in case that has not had the handover.
    pub(super) fn supply_next_visit(
        &mut self,
        visit: Visit,
        blob: Blob,
        is_routine: bool,
        context: &mut PlanContext,
    ) {
        if let Some(next) = self.next_visit(visit, context) {
            context.supply(next, blob, !is_routine);
        } else if !is_routine {
            // The chain has come as far as it was ordered, so the visits before this have ended too.
            let direction = self.stages[visit.stage].direction();
            for Visit { task, span, .. } in self.visits(visit.stage) {
                if direction.rank(span) < direction.rank(visit.span) {
                    context.cancel_handover(task);
                }
            }
        }
    }

    /// For a task that will not end well. Withdraws and returns the visit that awaits it, if there is one.
    pub(super) fn break_chain(
        &self,
        task: TaskId,
        target: Target,
        context: &mut PlanContext,
    ) -> Option<TaskId> {
        let Target::Stage(stage, span) = target else { return None };
        if self.stages[stage].shape().tasks != Tasks::Chain {
            return None;
        }
        let earlier = self.visits_beside(stage, self.stages[stage].direction().entry(span).0);
        earlier.for_each(|earlier| context.cancel_handover(earlier));
        let next = self.next_visit(Visit { task, stage, span }, context)?;
        context.withdraw(next);
        Some(next)
    }

    fn visits(&self, chain: usize) -> impl Iterator<Item = Visit> {
        self.tasks.iter().filter_map(move |(&task, target)| match *target {
            Target::Stage(stage, span) if stage == chain => Some(Visit { task, stage, span }),
            _ => None,
        })
    }

    fn next_visit(
        &self,
        Visit { task, stage, span }: Visit,
        context: &PlanContext,
    ) -> Option<TaskId> {
        let mut neighbours = self.visits_beside(stage, self.stages[stage].direction().exit(span).0);
        neighbours.find(|&next| context.task(next).awaits == Some(task))
    }

    /// The unfinished visits that border on a cut.
    fn visits_beside(&self, stage: usize, cut: u64) -> impl Iterator<Item = TaskId> {
        let cells = self.cells_in(Span::new(cut.saturating_sub(1), cut.saturating_add(1)));
        self.cells[cells].iter().filter_map(move |cell| cell.slots[stage].task)
    }
}
