//! Has an epoch replayed as shorter ones, once a pass over it has fitted no worker's memory.
//!
//! A replay makes epochs as long as its own memory allows, and a pass may need many times as much. So that more
//! memory turns no answer into a refusal, the next replay there seals as if it had less. Unlike even cuts, that
//! ends an epoch after a large output, and not between that and its input, whose sets would then have to be carried.

use contrail_machine::Span;

use super::{Dataflow, Target};
use crate::{JobId, TaskId, planner::Planner};

/// Each division leaves a replay one part in this many of its memory.
const DIVISION_FACTOR: usize = 4;
/// A pass that still does not fit needs the memory for what it carries, or for a single event.
const DIVISIONS_MAX: usize = 5;

impl Planner {
    /// For a task over `span` that has fitted nowhere. Returns whether the job's next task there may be smaller.
    pub(in crate::planner) fn divide_work(&mut self, id: JobId, span: Span) -> bool {
        let job = self.jobs.get_mut(&id).expect("it is listed");
        (job.dataflow.takes_epochs_singly, job.must_plan, job.must_report) = (true, true, true);
        if job.dataflow.cells_in(span).len() > 1 {
            return true;
        } else if job.dataflow.divisions_of(span) >= DIVISIONS_MAX {
            return false;
        }
        job.dataflow.divided.push((span, job.dataflow.divisions_of(span) + 1));
        for stage in 0..job.dataflow.stages.len() {
            job.dataflow.erase(Target::Stage(stage, span), &mut self.workers);
        }
        if let Some(file) = self.tiling.summary(span) {
            self.evict(span, file);
        }
        true
    }

    /// A replay of `span` fills only one part in this many of its memory.
    pub(in crate::planner) fn memory_divisor(&self, span: Span) -> usize {
        let divisions = self.jobs.values().map(|job| job.dataflow.divisions_of(span));
        DIVISION_FACTOR.pow(divisions.max().unwrap_or(0) as u32)
    }
}

impl Dataflow {
    /// `None` unless the task is a stage of a query's own passes.
    pub(in crate::planner) fn divisible_span(&self, task: TaskId) -> Option<Span> {
        let Target::Stage(_, span) = self.tasks[&task] else { return None };
        (!self.job.is_link()).then_some(span)
    }

    fn divisions_of(&self, span: Span) -> usize {
        let earlier = self.divided.iter().filter(|(earlier, _)| earlier.overlaps(span));
        earlier.map(|&(_, divisions)| divisions).max().unwrap_or(0)
    }
}
