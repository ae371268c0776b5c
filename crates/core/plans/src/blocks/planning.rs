//! Starts sweeps just ahead of the frontier, and sees that each is told what enters it.

use std::collections::BTreeMap;

use contrail_machine::Span;
use contrail_scheduler::{
    Event, NodeId, Placement, PlanContext, RetryKey, TaskId,
    tuning::{EPOCH_INSTRUCTIONS_MAX, INDEX_COST_FACTOR, STALL_FACTOR},
};

use super::{BlocksPlan, Interval, SweepMemory, pace::first_piece};
use crate::{
    Work, slot,
    tuning::{SLOW_SWEEP_ABSENCE_FACTOR, SLOW_SWEEP_LASTS_MIN, SWEEPS_PER_CORE_MIN},
    work::LOGGING,
};

/// How many of the job's sweeps each worker has.
type Counts = BTreeMap<NodeId, usize>;

impl BlocksPlan {
    /// An interval is swept again if the next one needs its frontier, and that is gone.
    pub(super) fn reopen_for_lost_frontiers(&mut self, context: &mut PlanContext) {
        for index in (1..self.intervals.len()).rev() {
            let intervals = &self.intervals;
            let (before, next) = (&intervals[index - 1], &intervals[index]);
            if before.attempt.has_crossed && before.frontier.is_none() && !next.attempt.has_crossed
            {
                self.erase_interval(index - 1, context);
            }
        }
    }

    /// Only the sweeps before an interval count against it. A worker gives the memory of later ones to an earlier one,
    /// so a repair never waits for those that wait for it.
    pub(super) fn start_sweeps(&mut self, context: &mut PlanContext) {
        let cores = context.cores();
        let may_write_ahead =
            slot::may_write_ahead(self.intervals.iter().map(|it| &it.section), context);
        let window = self.pace.window().min(cores as usize);
        let (mut earlier, mut is_next_section, mut index) = (Counts::new(), true, 0);
        while let Some(interval) = self.intervals.get(index) {
            if !interval.section.has_begun() {
                let may_start = earlier.values().sum::<usize>() < window
                    && (may_write_ahead || is_next_section)
                    && context.may_start_task();
                let Some(worker) =
                    may_start.then(|| self.place_sweep(index, &earlier, context)).flatten()
                else {
                    return;
                };
                self.cut_interval(index, worker, context);
                self.start_sweep(index, worker, context);
            }
            let section = &self.intervals[index].section;
            is_next_section &= section.is_done && section.parts.is_empty();
            if let Some(task) = section.task {
                *earlier.entry(context.task(task).worker).or_default() += 1;
            }
            index += 1;
        }
    }

    /// Neighbours share a worker while that has cores for them, since their frontier then needs no network.
    fn place_sweep(&self, index: usize, earlier: &Counts, context: &PlanContext) -> Option<NodeId> {
        let neighbour = self.sweep_before(index).map(|task| context.task(task).worker);
        let info = |worker: NodeId| context.worker(worker).expect("it is usable");
        let has_place = |&worker: &NodeId| {
            let fitting = info(worker).task_memory_bytes / context.logging_bytes(worker);
            let places = fitting.min(info(worker).cores.into()).max(1) as usize;
            earlier.get(&worker).is_none_or(|&count| count < places)
        };
        let burden = |&worker: &NodeId| {
            let (own, is_busy) = (context.tasks_at(worker), context.idle_cores(worker) == 0);
            (own >= info(worker).cores as usize, is_busy, is_busy || Some(worker) != neighbour, own)
        };
        self.sweeping_workers(context).into_iter().filter(has_place).min_by_key(burden)
    }

    /// The usable ones but for the slow, unless those are most of them.
    fn sweeping_workers(&self, context: &PlanContext) -> Vec<NodeId> {
        let usable = context.usable_workers(LOGGING);
        let is_quick = |worker: &NodeId| {
            self.slow_workers.get(worker).is_none_or(|&until| until <= context.now())
        };
        let quick = Vec::from_iter(usable.iter().copied().filter(is_quick));
        if 2 * quick.len() >= usable.len() { quick } else { usable }
    }

    /// Makes what is too much for one sweep on the worker into the next interval.
    fn cut_interval(&mut self, index: usize, worker: NodeId, context: &PlanContext) {
        let wanted = context.logging_bytes(worker).max(context.learnt_memory_bytes(LOGGING));
        let memory_bytes =
            wanted.min(context.worker(worker).expect("it is usable").task_memory_bytes);
        let block_bytes = SweepMemory::of(&self.job, memory_bytes).block_bytes;
        let (whole, layout) = (self.job.span(), context.layout());
        let share = whole.len() / (context.cores() * SWEEPS_PER_CORE_MIN);
        let useful = share.max(context.shortest_epoch(whole)).min(EPOCH_INSTRUCTIONS_MAX);

        let fitting = self.pace.instructions_within(block_bytes);
        let len_max = if layout.fixed_stride.is_some() { fitting } else { fitting.min(useful) };
        let interval = &mut self.intervals[index];
        let piece = first_piece(interval.span, self.direction, len_max, layout);
        if piece != interval.span {
            interval.span = self.direction.beyond(piece, interval.span);
            let moves = std::mem::take(&mut interval.moves);
            self.intervals.insert(index, Interval { moves, ..Interval::new(piece) });
        }
    }

    fn start_sweep(&mut self, index: usize, worker: NodeId, context: &mut PlanContext) {
        let (span, frontier) = (self.intervals[index].span, self.frontier_into(index));
        let awaits = self.sweep_before(index).filter(|_| frontier.is_none());
        assert!(frontier.is_some() || awaits.is_some(), "sweeps are started in order");
        let retry_key = Some(RetryKey { cut: self.direction.entry(span).0, index: 0 });
        let placement = Placement { worker, rank: self.direction.rank(span), awaits, retry_key };
        let task = context.start(Work::Sweep { span, frontier }.into_spec(&self.job), placement);
        let interval = &mut self.intervals[index];
        (interval.section.task, interval.attempt.lacks_frontier) = (Some(task), awaits.is_some());
    }

    /// The handover may have been lost, or may have been due from a sweep that has since been replaced.
    pub(super) fn supply_sweeps(&mut self, context: &mut PlanContext) {
        for index in 0..self.intervals.len() {
            let Interval { section, attempt, .. } = &self.intervals[index];
            if let Some(task) =
                section.task.filter(|_| attempt.lacks_frontier && !attempt.has_crossed)
                && let Some(frontier) = self.frontier_into(index)
            {
                context.supply(task, frontier, true);
                self.intervals[index].attempt.lacks_frontier = false;
            }
        }
    }

    /// If the chain waits for blocks that are long overdue, their worker loses all that it has yet to make.
    pub(super) fn move_slow_sweeps(&mut self, context: &mut PlanContext) {
        let others = self.sweeping_workers(context);

        let making_at = |interval: &Interval| {
            let task = interval.section.task.filter(|_| interval.attempt.made.is_none())?;
            Some(context.task(task))
        };
        let Some(head) = self.intervals.iter().find(|it| !it.attempt.has_crossed) else { return };
        let Some(assignment) = making_at(head) else { return };
        let (worker, span) = (assignment.worker, head.span);
        let guess =
            |span: Span| span.len() as f64 * context.layout().usual_pace() * INDEX_COST_FACTOR;
        let usual = self.pace.ticks_to_make(span).unwrap_or(guess(span));
        let patience = (usual * STALL_FACTOR).max(SLOW_SWEEP_LASTS_MIN as f64)
            * 2_f64.powi(head.moves.min(u32::BITS) as i32);
        let waited = context.now().since(assignment.assigned_at);
        // Where all are busy, it would only begin again at the back of another queue.
        let is_idle = |other: &NodeId| *other != worker && context.idle_cores(*other) > 0;
        if waited as f64 <= patience || assignment.is_last_resort || !others.iter().any(is_idle) {
            return;
        }
        let is_there = |index: &usize| {
            making_at(&self.intervals[*index]).is_some_and(|other| other.worker == worker)
        };
        for index in Vec::from_iter((0..self.intervals.len()).filter(is_there)) {
            self.erase_interval(index, context);
            self.intervals[index].moves += 1;
        }
        let until = context.now().after(waited.saturating_mul(SLOW_SWEEP_ABSENCE_FACTOR));
        self.slow_workers.insert(worker, until);
        context.log(Event::Moved { worker, span });
    }

    fn sweep_before(&self, index: usize) -> Option<TaskId> {
        self.intervals[index.checked_sub(1)?].section.task
    }
}
