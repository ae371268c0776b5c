//! Gives idle cores the work of replays that wait, stand still or will end late.
//!
//! Nothing is predicted from the recording: the cost of an epoch shows only in its own pace.

use std::collections::{BTreeMap, BinaryHeap};

use contrail_machine::{InstructionCount, Span};

use super::{
    Move, Planner,
    tiling::TileState,
    workers::{Assignment, Replay, Split},
};
use crate::{
    Event, NodeId, Phase, StoreAccess, TaskId,
    context::Context,
    tuning::{
        CONFIRMATION_LASTS, EXCLUSION_MAX, FAILURE_BACKOFF, FIRST_RESTORE_ESTIMATE, PLAIN_SPEEDUP,
        SLOW_WORKER_FACTOR, SPLIT_COST, SPLIT_GAIN_MIN, STALL_FACTOR, WAITING_REPLAY_MOVED_AFTER,
        WARM_UP_LASTS,
    },
};

/// From the soonest possible to that of no split at all.
const DEADLINES_TRIED: usize = 9;

/// A replay whose pace is known. Times are in ticks, and paces in ticks for each instruction.
#[derive(Debug)]
struct Runner {
    task: TaskId,
    worker: NodeId,
    unsealed_from: InstructionCount,
    /// What it has yet to log.
    rest: Span,
    /// For its plain replay before that, and its sealing after.
    overhead: f64,
    pace: f64,
    /// The pace that a healthy worker would have on the same instructions.
    helper_pace: f64,
    is_on_slow_worker: bool,
    /// In ticks of CPU time, so waiting for the store adds nothing to it.
    cpu_pace: f64,
}

/// What a healthy worker spends on an epoch, apart from logging it.
#[derive(Clone, Copy, Debug)]
struct Overhead {
    /// Sealing is taken to last as long.
    restore: f64,
    plain_pace: f64,
    /// A tail must have this many ticks of logging.
    tail_min: f64,
}

impl Planner {
    /// The workers that are worth giving work to for its own sake, with their idle cores.
    pub(super) fn helpers(&self, context: &Context) -> Vec<(NodeId, usize)> {
        let slowest = self.usual_pace().map_or(f64::INFINITY, |pace| pace * SLOW_WORKER_FACTOR);
        let mut usable = self.workers.usable(self.replay_appetite, context.now);
        usable.retain(|worker| self.workers.views[worker].pace.is_none_or(|pace| pace <= slowest));
        let idle = |worker| (worker, self.workers.cores_left(worker, |it| it.idle_cores));
        usable.into_iter().map(idle).collect()
    }

    /// How many cores will be idle in the time that one takes to log so many instructions.
    pub(super) fn cores_idle_within(&self, instructions: u64, context: &Context) -> usize {
        let with_passes = |(worker, idle): (NodeId, usize)| {
            let passes = self.workers.due_at(worker).filter(|one| one.replay.is_none());
            let replays = self.workers.due_at(worker).filter(|one| one.replay.is_some());
            let cores = self.workers.views[&worker].capacity.cores as usize;
            (idle + passes.count()).min(cores.saturating_sub(replays.count()))
        };
        let idle: usize = self.helpers(context).into_iter().map(with_passes).sum();
        idle + self.replays_ending_within(|pace| instructions as f64 * pace)
    }

    /// `ticks` is given the usual pace.
    fn replays_ending_within(&self, ticks: impl Fn(f64) -> f64) -> usize {
        let Some(pace) = self.usual_pace() else { return 0 };
        let ticks = ticks(pace);
        self.runners(pace).iter().filter(|runner| runner.ticks_left() <= ticks).count()
    }

    /// Call it after placing, when a core is idle only for want of epochs or of room. Returns whether
    /// an epoch has lost its worker.
    pub(super) fn balance(&mut self, context: &Context) -> bool {
        let replays = || self.workers.assignments.values().filter_map(|one| one.replay.as_ref());
        let is_pending = |split: &Split| context.now.since(split.asked_at) < CONFIRMATION_LASTS;
        let started = replays().filter(|replay| replay.phase() != Phase::Waiting).count();
        let allowed = (self.replay_cores(context) as usize).saturating_sub(started);
        if replays().any(|replay| replay.split.as_ref().is_some_and(is_pending)) {
            return false;
        }
        // Idle cores that have found no room for a planned epoch would find none for a tail.
        let lacks_room = self.tiling.tiles().any(|tile| tile.state == TileState::Planned);
        let mut stuck = self.stuck_replays(context);
        // The replays ahead of one that waits may be about to end, as those on the idle cores have.
        let patience = if self.is_long_run() { WAITING_REPLAY_MOVED_AFTER } else { 0 };
        let may_move_waiting = !lacks_room && context.now.since(self.all_busy_at) >= patience;
        stuck.retain(|task| may_move_waiting || self.workers.assignments[task].has_begun());
        for task in &stuck {
            let worker = self.workers.assignments[task].worker;
            self.workers.view(worker).avoid_until(context.now.after(FAILURE_BACKOFF));
        }
        let is_stuck =
            |worker| stuck.iter().any(|task| self.workers.assignments[task].worker == worker);
        let helpers = self.helpers(context).into_iter().filter(|&(worker, _)| !is_stuck(worker));
        let idle = helpers.map(|(_, cores)| cores).sum::<usize>();
        if idle == 0 {
            self.all_busy_at = context.now;
            return false;
        }
        for &task in
            stuck.iter().take(idle + self.replays_ending_within(|_| 2.0 * self.restore_ticks(0.5)))
        {
            self.move_replay(task, context);
        }
        !stuck.is_empty() || (!lacks_room && self.split_late_replays(idle.min(allowed), context))
    }

    /// The median over the workers.
    fn usual_pace(&self) -> Option<f64> {
        let mut paces: Vec<f64> = self.workers.live().filter_map(|(_, view)| view.pace).collect();
        paces.sort_by(f64::total_cmp);
        paces.get(paces.len().checked_sub(1)? / 2).copied()
    }

    /// The ticks within which this part of the finished restores ended.
    fn restore_ticks(&self, quantile: f64) -> f64 {
        let mut ticks = self.restores.clone();
        ticks.sort_unstable();
        let index = (ticks.len().saturating_sub(1) as f64 * quantile) as usize;
        ticks.get(index).map_or(FIRST_RESTORE_ESTIMATE, |&ticks| ticks as f64 + 1.0)
    }

    /// An epoch that is cut off for an idle core must log for as long as a restore lately takes. So the slower the store
    /// is, the less is added to what it must send.
    pub(super) fn shortest_epoch_ticks(&self) -> f64 {
        self.restore_ticks(0.5).max(if self.is_long_run() { WARM_UP_LASTS } else { 0.0 })
    }

    /// Those that wait for a core or stand still, the soonest needed first. A store that is slow for
    /// all makes every restore slow, and so makes none of them look stuck.
    fn stuck_replays(&self, context: &Context) -> Vec<TaskId> {
        let replays = self.workers.assignments.iter();
        let replays = replays.filter_map(|(id, one)| Some((*id, one, one.replay.as_ref()?)));
        let restoring = replays.clone().filter(|(.., replay)| replay.phase() == Phase::Restoring);
        let has_evidence = restoring.count() <= self.restores.len();
        let patience = STALL_FACTOR * self.restore_ticks(0.9) + CONFIRMATION_LASTS as f64;
        let plain_pace = self.usual_pace().unwrap_or(0.0) / PLAIN_SPEEDUP;
        let ticks_to_redo = |replay: &Replay| {
            let start = self.layout.checkpoint_for(replay.span.start);
            let end = replay.report.map_or(start, |report| report.position.at);
            Span { start, end }.len() as f64 * plain_pace
        };
        let mut stuck = Vec::new();
        for (id, assignment, replay) in replays.filter(|(.., replay)| !replay.span.is_empty()) {
            let capacity = self.workers.views[&assignment.worker].capacity;
            let stalled = replay.report.map_or(0, |report| report.ticks_stalled);
            // Patience doubles with each restart, since the next worker may do no better.
            let restarts = self.restarted.iter().filter(|span| span.overlaps(replay.span)).count();
            let backoff = 1 << restarts.min(u32::BITS as usize);
            let is_due = context.now.since(assignment.assigned_at) >= CONFIRMATION_LASTS * backoff;
            let is_stuck = match replay.phase() {
                Phase::Waiting => is_due && capacity.idle_cores == 0,
                _ if capacity.store != StoreAccess::Prompt
                    && !assignment.stays_despite(capacity.store) =>
                {
                    stalled >= CONFIRMATION_LASTS
                        && self.workers.offers_better_access(
                            capacity.store,
                            self.replay_appetite,
                            context.now,
                        )
                }
                _ => {
                    has_evidence
                        && stalled as f64 > patience * backoff as f64 + ticks_to_redo(replay)
                }
            };
            if is_stuck && !self.workers.quarantine.is_suspect(assignment.subject()) {
                stuck.push((assignment.rank, id));
            }
        }
        stuck.sort();
        stuck.into_iter().map(|(_, id)| id).collect()
    }

    /// Leaves a gap, which the next placement cuts up for the idle cores.
    fn move_replay(&mut self, task: TaskId, context: &Context) {
        let Assignment { job, worker, ref replay, .. } = self.workers.assignments[&task];
        let report = replay.as_ref().and_then(|replay| replay.report);
        // Its next replay may stand still for as long, so it is better to wait that long for another's core.
        let stalled = report.map_or(0, |report| report.ticks_stalled.min(EXCLUSION_MAX));
        let span = self.withdraw_replay(task);
        self.restarted.push(span);
        let view = self.workers.view(worker);
        view.rejected.insert(task);
        view.avoid_until(context.now.after(FAILURE_BACKOFF.max(stalled)));
        let is_silent = context.now.since(view.heard_at) >= CONFIRMATION_LASTS;
        self.workers.events.push((job, Event::Moved { worker, span }));
        self.note_move(span, if is_silent { Move::Retry } else { Move::Theft });
    }

    /// Finds the soonest moment at which all replays can end, if each core that is idle or will be takes
    /// one more epoch. The `idle` cores get theirs now. Returns whether any replay was moved whole.
    fn split_late_replays(&mut self, idle: usize, context: &Context) -> bool {
        let Some(usual_pace) = self.usual_pace().filter(|_| self.layout.fixed_stride.is_none())
        else {
            return false;
        };
        let (restore, is_long) = (self.restore_ticks(0.5), self.avoids_short_epochs(context));
        let tail_min = if is_long { self.shortest_epoch_ticks() } else { 0.0 };
        let overhead = Overhead { restore, plain_pace: usual_pace / PLAIN_SPEEDUP, tail_min };
        let mut runners = self.runners(usual_pace);
        runners.retain(|runner| {
            let assignment = &self.workers.assignments[&runner.task];
            let job = &self.jobs[&assignment.job];
            let is_repeated = !job.plan().epochs_to_repeat(runner.rest).is_empty();
            !assignment.is_last_resort
                && !self.workers.quarantine.is_suspect(assignment.subject())
                && (!is_repeated || runner.is_on_slow_worker)
        });
        let gain_min = SPLIT_GAIN_MIN.max(restore / 2.0).max(tail_min);
        let plan = |deadline| self.share_tails(&runners, idle, [deadline, gain_min], overhead);
        let latest = runners.iter().map(Runner::ticks_left).fold(0.0, f64::max);
        let (mut too_soon, mut possible) = (2.0 * overhead.restore, latest);
        while possible - too_soon > 0.5_f64.max(possible / 100.0) {
            let middle = (too_soon + possible) / 2.0;
            *(if plan(middle).is_some() { &mut possible } else { &mut too_soon }) = middle;
        }
        // Each tail delays the pass that follows the replays, and takes the time of its restore from whatever else waits.
        let tail_cost = SPLIT_COST + 2.0 * tail_min / self.workers.cores(context) as f64;
        let costs = (0..if is_long { DEADLINES_TRIED } else { 1 }).filter_map(|step| {
            let deadline =
                possible + (latest - possible) * step as f64 / (DEADLINES_TRIED - 1) as f64;
            plan(deadline).map(|epochs| (deadline + tail_cost * epochs.len() as f64, epochs))
        });
        let best = costs.min_by(|one, other| one.0.total_cmp(&other.0)).unwrap_or_default();
        let mut tails = BTreeMap::<usize, Vec<Span>>::new();
        for (index, epoch) in best.1.into_iter().take(idle) {
            tails.entry(index).or_default().insert(0, epoch);
        }
        let mut has_moved = false;
        for (index, epochs) in tails {
            let runner = &runners[index];
            let tail = Span { start: epochs[0].start, end: runner.rest.end };
            if tail.start < runner.rest.start || tail.start == runner.unsealed_from {
                self.move_replay(runner.task, context);
                epochs.into_iter().for_each(|epoch| self.tiling.insert(epoch, TileState::Planned));
                has_moved = true;
                continue;
            }
            let assignment = self.workers.assignments.get_mut(&runner.task).expect("it runs");
            let replay = assignment.replay.as_mut().expect("it is a replay");
            let event = Event::Split { worker: runner.worker, tail, cores: epochs.len() };
            replay.split = Some(Split { stop_at: tail.start, epochs, asked_at: context.now });
            self.workers.events.push((assignment.job, event));
            self.workers.view(runner.worker).must_send = true;
        }
        has_moved
    }

    fn runners(&self, usual_pace: f64) -> Vec<Runner> {
        let seal = self.restore_ticks(0.5);
        let runner = |(&task, assignment): (&TaskId, &Assignment)| {
            let replay = assignment.replay.as_ref().filter(|replay| !replay.span.is_empty())?;
            let (report, Span { start, end }) = (replay.report?, replay.span);
            let (pace, at, worker) = (report.pace?, report.position.at, assignment.worker);
            let rest = Span { start: at.clamp(start, end), end };
            // If its neighbours on the worker are as slow, the machine is to blame and not the epoch.
            let slowness = (self.workers.views[&worker].pace.unwrap_or(pace) / usual_pace).max(1.0);
            let is_on_slow_worker = slowness > SLOW_WORKER_FACTOR;
            // A helper would have the same plain replay before it, however slow that is.
            let pace = if at < start && !is_on_slow_worker { usual_pace } else { pace };
            let lead_in = Span { start: at, end: start }.len() as f64 * pace / PLAIN_SPEEDUP;
            let unsealed = Span { start, end: rest.start }.len() as f64;
            let sealing = seal * slowness + unsealed * report.seal_pace;
            let pace = pace + report.seal_pace;
            let cpu_pace = report.ticks_logging.saturating_sub(1) as f64
                / report.instructions_logged.max(1) as f64;
            Some(Runner {
                task,
                worker,
                unsealed_from: start,
                rest,
                overhead: lead_in + if rest.is_empty() { 0.0 } else { sealing },
                pace,
                helper_pace: (pace / slowness).max(usual_pace),
                is_on_slow_worker,
                cpu_pace: cpu_pace.max(self.layout.usual_pace()),
            })
        };
        self.workers.assignments.iter().filter_map(runner).collect()
    }

    /// Gives each core, in the order in which they fall idle, as much as it can finish by the deadline
    /// from the end of the replay that has most to give away. A replay that would end less than `slack`
    /// late is left alone. Returns each epoch with the index of its runner, or `None` if cores run out.
    fn share_tails(
        &self,
        runners: &[Runner],
        idle: usize,
        [deadline, slack]: [f64; 2],
        overhead: Overhead,
    ) -> Option<Vec<(usize, Span)>> {
        let (mut idle_from, mut tails) = (vec![0.0; idle], BinaryHeap::new());
        for (index, runner) in runners.iter().enumerate() {
            let is_worth_splitting = runner.is_on_slow_worker
                || runner.rest.len() as f64 * runner.cpu_pace >= 2.0 * overhead.tail_min;
            if is_worth_splitting && runner.ticks_left() > deadline + slack {
                let tail = runner.tail_after(deadline)?;
                tails.push((runner.effort(tail), index, tail));
            } else if !runner.is_on_slow_worker {
                idle_from.push(runner.ticks_left());
            }
        }
        idle_from.sort_by(f64::total_cmp);
        // A replay that is only a little late may be about to enter what makes another very late.
        let pace =
            tails.iter().map(|&(_, index, _)| runners[index].helper_pace).fold(0.0, f64::max);
        let (mut idle_from, mut epochs) = (idle_from.into_iter(), Vec::new());
        while let Some((_, index, tail)) = tails.pop() {
            let ticks = deadline - idle_from.next()? - 2.0 * overhead.restore;
            let runner = &runners[index];
            let fits = |start: InstructionCount| {
                let lead_in = (start.0 - self.layout.checkpoint_for(start).0) as f64;
                let len = (tail.end.0 - start.0) as f64;
                lead_in * overhead.plain_pace + len * pace <= ticks
            };
            let is_worthwhile = |start: &InstructionCount| {
                let ticks = (tail.end.0 - start.0) as f64 * runner.cpu_pace;
                *start == tail.start || ticks >= overhead.tail_min
            };
            let start = first_that_fits(tail, fits).filter(is_worthwhile)?;
            epochs.push((index, Span { start, end: tail.end }));
            let tail = Span { start: tail.start, end: start };
            if !tail.is_empty() {
                tails.push((runner.effort(tail), index, tail));
            }
        }
        Some(epochs)
    }

    /// The ticks until the slowest replay in `span` ends, as far as that is known.
    pub(super) fn ticks_left(&self, span: Span) -> f64 {
        let runners = self.usual_pace().map(|pace| self.runners(pace)).unwrap_or_default();
        let within = runners.iter().filter(|runner| runner.rest.overlaps(span));
        within.map(Runner::ticks_left).fold(0.0, f64::max)
    }
}

impl Runner {
    fn ticks_left(&self) -> f64 {
        self.overhead + self.rest.len() as f64 * self.pace
    }

    /// What others must do for it to end by `deadline`. If it cannot even seal by then, that is all of
    /// its span, which only a faster machine can do sooner.
    fn tail_after(&self, deadline: f64) -> Option<Span> {
        let Span { start, end } = self.rest;
        let kept = ((deadline - self.overhead) / self.pace) as u64;
        let cut = InstructionCount(start.0.saturating_add(kept).min(end.0 - 1));
        match deadline < self.overhead || start == end || cut <= self.unsealed_from {
            true => self.is_on_slow_worker.then_some(Span { start: self.unsealed_from, end }),
            false => Some(Span { start: cut, end }),
        }
    }

    fn effort(&self, tail: Span) -> u64 {
        (tail.len() as f64 * self.helper_pace) as u64
    }
}

/// The first instruction of `span` that `fits`, given that all later ones then do.
fn first_that_fits(
    span: Span,
    fits: impl Fn(InstructionCount) -> bool,
) -> Option<InstructionCount> {
    let (mut low, mut high) = (span.start.0, span.end.0);
    while low < high {
        let middle = low + (high - low) / 2;
        if fits(InstructionCount(middle)) { high = middle } else { low = middle + 1 }
    }
    (high < span.end.0).then_some(InstructionCount(high))
}
