//! Where and when epochs are replayed.
//!
//! All jobs' wants are put in one list, the soonest needed first. Workers with free cores take
//! neighbouring epochs from the head of that list, as far as their disks have room.

use std::{
    collections::{BinaryHeap, VecDeque},
    time::Duration,
};

use contrail_machine::Span;

use super::{
    Move, Planner,
    cutter::Cutter,
    quarantine::Subject,
    room::{Rank, Ranks, UNWANTED},
    tiling::{Tile, TileState},
    workers::{Assignment, View},
};
use crate::{
    Direction, Event, JobId, Layout, NodeId, ReplayOrder, TICK, TaskId, TaskSpec,
    context::Context,
    tuning::{
        CORES_ALWAYS_USED, EPOCH_INSTRUCTIONS_MAX, EPOCH_LASTS_MIN, EPOCHS_PER_LOST_EPOCH_MAX,
        LONG_RUN_LASTS_MIN, PLANNED_EPOCHS_MAX, RESERVATION_MIN,
    },
};

/// A tile, as the first job that needs it sees it.
#[derive(Clone, Copy, Debug)]
struct Want {
    span: Span,
    job: JobId,
    level: u32,
    direction: Direction,
    /// Its place in the list.
    rank: usize,
    /// All work of the first job in the order waits for this tile.
    is_blocking: bool,
}

impl Planner {
    pub(super) fn place(&mut self, context: &mut Context) {
        let jobs = self.jobs_in_convoys();
        jobs.iter().for_each(|&job| self.plan_gaps(job, context));
        let (mut planned, ranks) = self.rank_wants(&jobs);
        context.work += (jobs.len() * ranks.len()) as u64;
        for worker in self.workers.live().map(|(id, _)| id).collect::<Vec<_>>() {
            let room = [self.workers.views[&worker].capacity.room.bytes, self.disk_share(worker)];
            self.make_room((worker, room), 0, UNWANTED - 1, &ranks);
            self.yield_room(worker, &ranks, context);
        }
        planned.retain(|&want| !self.deal_if_suspect(want, &ranks, context));
        for job in self.jobs_starved_of_room(context) {
            self.deal_next_epoch(job, &mut planned, &ranks, context);
        }
        planned.retain(|&want| !self.deal_to_last_resort(&mut [want].into(), &ranks, context));
        while let Some(level) = planned.front().map(|want| want.level) {
            let count = planned.iter().take_while(|want| want.level == level).count();
            let mut queue: VecDeque<Want> = planned.drain(..count).collect();
            // Idle cores come first. Then epochs queue behind other series' work. But if most cores will get an epoch
            // and few are idle, that would only give each worker two stretches of the run in place of one.
            let idle: usize = self.helpers(context).iter().map(|helper| helper.1).sum();
            if queue.len() <= (idle + idle / 4).max(self.replay_cores(context) as usize / 2) {
                self.deal(&mut queue, (true, usize::MAX), &ranks, context);
            }
            self.deal(&mut queue, (false, usize::MAX), &ranks, context);
            if !queue.is_empty() {
                return;
            }
        }
    }

    /// Cuts the parts of the run that the job wants and that have no tile.
    fn plan_gaps(&mut self, id: JobId, context: &Context) {
        let job = &self.jobs[&id];
        for epoch in job.wants.iter().flat_map(|&(span, _)| job.plan().epochs_to_repeat(span)) {
            if self.tiling.overlapping(epoch).next().is_none() {
                self.tiling.insert(epoch, TileState::Planned);
            }
        }
        let wanted = job.wants.iter().flat_map(|&(span, _)| self.tiling.gaps(span));
        let mut gaps: Vec<Span> = wanted.collect();
        gaps.sort();
        gaps.dedup_by(|next, kept| {
            let touches = kept.end == next.start;
            kept.end = if touches { next.end } else { kept.end };
            touches
        });
        let total: u64 = gaps.iter().map(|gap| gap.len()).sum();
        if std::mem::take(&mut self.jobs.get_mut(&id).expect("it is listed").is_inherited) {
            gaps.iter().for_each(|&gap| self.note_move(gap, Move::Retry));
        }
        if total == 0 {
            return;
        }
        // Each core gets one epoch if it can, since every cut adds a restore and a summary.
        let (cores, span) = (self.replay_cores(context), self.jobs[&id].job.span);
        let waves = span.len().div_ceil(cores * EPOCH_INSTRUCTIONS_MAX);
        let epochs_in =
            |len: u64| ((cores * waves) as f64 * len as f64 / span.len() as f64).round().max(1.0);
        let mut count = epochs_in(total);
        if !self.tiling.tiles().any(|tile| tile.state == TileState::Planned) {
            let idle = self.cores_idle_within(total / cores, context);
            let shortest = TICK.mul_f64(self.shortest_epoch_ticks()).max(EPOCH_LASTS_MIN);
            let useful =
                self.cores_worth_using(total, shortest, context).min(cores).min(idle as u64);
            count = (useful as f64).clamp(count, count * EPOCHS_PER_LOST_EPOCH_MAX);
        }
        // Every sliver takes an epoch, which must not leave a long gap whole.
        count = count.max(gaps.iter().map(|gap| epochs_in(gap.len())).sum());
        for (share, gap) in apportion(count as u64, gaps) {
            let epochs = match self.stride() {
                Some(stride) => self.fixed_epochs(gap, stride),
                None => Cutter::new(gap, &self.layout).divide(share),
            };
            self.workers.events.push((id, Event::Planned { span: gap, epochs: epochs.len() }));
            epochs.into_iter().for_each(|epoch| self.tiling.insert(epoch, TileState::Planned));
        }
    }

    /// How many of the series' replays may run at once.
    pub(super) fn replay_cores(&self, context: &Context) -> u64 {
        let useful = self.cores_worth_using(self.layout.instructions.0, EPOCH_LASTS_MIN, context);
        self.workers.cores(context).min(useful.max(CORES_ALWAYS_USED))
    }

    fn cores_worth_using(&self, instructions: u64, shortest: Duration, context: &Context) -> u64 {
        let seconds = self.layout.usual_seconds(instructions) * self.cost_factor(context).max(1.0);
        let cores = (seconds / shortest.as_secs_f64()) as u64;
        if self.avoids_short_epochs(context) { cores } else { u64::MAX }
    }

    /// A few cores can neither swamp the store nor scatter a short run, so there they may as well all help.
    pub(super) fn avoids_short_epochs(&self, context: &Context) -> bool {
        self.stride().is_none()
            && (self.is_long_run() || self.workers.cores(context) > CORES_ALWAYS_USED)
    }

    pub(super) fn is_long_run(&self) -> bool {
        self.layout.usual_replay_time >= LONG_RUN_LASTS_MIN
    }

    /// If the epochs are fixed, they are cut at every multiple of this.
    fn stride(&self) -> Option<u64> {
        let shortest = (self.layout.kept_instructions() / PLANNED_EPOCHS_MAX).max(1);
        self.layout.fixed_stride.map(|stride| stride.max(shortest))
    }

    /// Covers `gap`, and goes on to the nearest multiples of `stride` where no tile is in the way.
    fn fixed_epochs(&self, gap: Span, stride: u64) -> Vec<Span> {
        let cell = |number: u64| {
            let end = (number + 1).saturating_mul(stride).min(self.layout.instructions.0);
            Span::new((number * stride).max(self.layout.start.0), end)
        };
        let cells = (gap.start.0 / stride..gap.end.0.div_ceil(stride)).map(cell);
        cells.flat_map(|cell| self.tiling.gaps(cell)).filter(|one| one.overlaps(gap)).collect()
    }

    /// Returns the planned tiles that are wanted, the soonest first. Replays under way are put on the
    /// account of the first job that wants them.
    fn rank_wants(&mut self, jobs: &[JobId]) -> (VecDeque<Want>, Ranks) {
        let (mut planned, mut ranks, mut has_blocker) = (VecDeque::new(), Ranks::new(), false);
        for &job in jobs {
            let (level, mut is_usable_now, mut is_first) =
                (self.jobs[&job].standing.level, true, true);
            for &(wanted, direction) in &self.jobs[&job].wants {
                let mut tiles: Vec<Tile> = self.tiling.overlapping(wanted).collect();
                if direction == Direction::Backward {
                    tiles.reverse();
                }
                for Tile { mut span, state } in tiles {
                    if state == TileState::Planned {
                        // It may have been planned for a longer length of the run.
                        span.end = span.end.min(self.jobs[&job].job.layout.instructions);
                    }
                    is_usable_now &= matches!(state, TileState::Sealed(..));
                    let is_next = std::mem::take(&mut is_first);
                    let is_blocking = is_next && !is_usable_now && !has_blocker;
                    has_blocker |= !is_usable_now;
                    let (rank, is_new) = (ranks.len() + 1, !ranks.contains_key(&span.start));
                    let known =
                        ranks.entry(span.start).or_insert(Rank { place: rank, is_usable_now });
                    known.is_usable_now |= is_usable_now;
                    known.place = if is_next && is_usable_now { 0 } else { known.place };
                    match state {
                        TileState::Planned if is_new => {
                            planned.push_back(Want {
                                span,
                                job,
                                level,
                                direction,
                                rank,
                                is_blocking,
                            });
                        }
                        TileState::Replaying(task) if is_new => {
                            self.workers.charge(task, (job, direction.rank(span)));
                        }
                        _ => {}
                    }
                }
            }
        }
        let is_unwanted =
            |tile: &Tile| tile.state == TileState::Planned && !ranks.contains_key(&tile.span.start);
        for tile in self.tiling.tiles().filter(is_unwanted).collect::<Vec<_>>() {
            self.tiling.remove(tile.span);
        }
        (planned, ranks)
    }

    /// Returns whether the tile may be replayed on one worker only. If that is busy, it waits.
    fn deal_if_suspect(&mut self, want: Want, ranks: &Ranks, context: &mut Context) -> bool {
        let work = (want.job, Subject::replay(want.span));
        let worker = self.workers.confine(work, self.replay_appetite, context);
        let Some(worker) = worker.filter(|_| self.last_resort(want).is_none()) else {
            return false;
        };
        self.deal_if_free(worker, &mut [want].into(), ranks, context);
        true
    }

    /// The same for a tile, alone in `queue`, whose failures leave it one worker to go to.
    fn deal_to_last_resort(
        &mut self,
        queue: &mut VecDeque<Want>,
        ranks: &Ranks,
        context: &mut Context,
    ) -> bool {
        let Some(worker) = self.last_resort(queue[0]) else { return false };
        if let Some(task) = self.deal_if_free(worker, queue, ranks, context) {
            self.workers.assignment(task).is_last_resort = true;
        }
        true
    }

    /// Only the failures at the tile's entry count, since the next replay may take no more of it.
    fn last_resort(&self, Want { span, direction, .. }: Want) -> Option<NodeId> {
        let first = match direction {
            Direction::Forward => span.start.0,
            Direction::Backward => span.end.0 - 1,
        };
        let attempts = self.failed_attempts(Span::new(first, first + 1));
        let room = |_, view: &View| view.summary_room_left();
        self.workers.last_resort(&attempts, self.replay_appetite, room)
    }

    fn deal_if_free(
        &mut self,
        worker: NodeId,
        queue: &mut VecDeque<Want>,
        ranks: &Ranks,
        context: &mut Context,
    ) -> Option<TaskId> {
        if self.replays_before(queue[0], worker)
            >= self.workers.views[&worker].capacity.cores as usize
        {
            return None;
        }
        self.assign_replay(worker, queue, (ranks, false), context)
    }

    /// Deals the one epoch that the job waits for, before all that better jobs have yet to begin.
    fn deal_next_epoch(
        &mut self,
        job: JobId,
        planned: &mut VecDeque<Want>,
        ranks: &Ranks,
        context: &mut Context,
    ) {
        let own = &self.jobs[&job];
        let Some((Tile { span, .. }, direction)) = own.next_tile(&self.tiling) else { return };
        let is_next = |want: &Want| want.span == span && span.end <= own.job.layout.instructions;
        let Some(index) = planned.iter().position(is_next) else { return };
        let level = own.standing.level;
        let mut next = [Want { span, job, level, direction, rank: 1, is_blocking: true }].into();
        if !self.deal_to_last_resort(&mut next, ranks, context) {
            self.deal(&mut next, (false, 1), ranks, context);
        }
        match next.pop_front() {
            Some(rest) => planned[index].span = rest.span,
            None => _ = planned.remove(index),
        }
    }

    /// Gives each worker with free cores a block from the head of `queue`, which has one level.
    /// It deals no more than `epochs_max`.
    fn deal(
        &mut self,
        queue: &mut VecDeque<Want>,
        (idle_only, mut epochs_max): (bool, usize),
        ranks: &Ranks,
        context: &mut Context,
    ) {
        let Some(&head) = queue.front() else { return };
        let replays_at = |worker: NodeId| self.replays_before(head, worker);
        let cores = self.replay_cores(context) as usize;
        let able = self.workers.live().filter(|(_, view)| view.capacity.is_sound());
        let in_use: usize = able.map(|(worker, _)| replays_at(worker)).sum();
        let mut candidates = match idle_only {
            true => self.helpers(context),
            false => self
                .workers
                .usable(self.replay_appetite, context.now)
                .into_iter()
                .map(|one| (one, usize::MAX))
                .collect(),
        };
        let roomy = self.workers_with_room(queue.iter().map(|want| want.span), ranks, context);
        candidates.retain(|(worker, _)| roomy.as_ref().is_none_or(|roomy| roomy.contains(worker)));
        let (mut offers, mut offered) = (Vec::new(), 0);
        for (worker, idle) in candidates {
            let worker_cores = self.workers.views[&worker].capacity.cores as usize;
            let free = worker_cores.saturating_sub(replays_at(worker)).min(idle);
            if free > 0 && in_use + offered < cores {
                offers.push((worker, free, worker_cores));
                offered += free;
            }
        }
        let keeps_stretches = idle_only && self.avoids_short_epochs(context);
        if keeps_stretches {
            offered -= self.deal_tails(queue, &mut offers, (ranks, roomy.is_some()), context);
        }
        // Whole blocks keep a pass from changing node at every epoch.
        let are_few = keeps_stretches && 4 * queue.len() <= offered;
        for (worker, free, worker_cores) in offers.into_iter().filter(|offer| offer.1 > 0) {
            let share =
                if are_few { free } else { (queue.len() * free).div_ceil(offered).min(free) };
            let count = if queue.len() >= 2 * cores { worker_cores } else { share };
            offered -= free;
            for _ in 0..count.min(epochs_max) {
                if self.assign_replay(worker, queue, (ranks, roomy.is_some()), context).is_none() {
                    break;
                }
                epochs_max -= 1;
            }
        }
    }

    /// Gives each worker the epochs that follow its own replays, as far as it offers cores. Returns how many it has dealt.
    fn deal_tails(
        &mut self,
        queue: &mut VecDeque<Want>,
        offers: &mut [(NodeId, usize, usize)],
        room: (&Ranks, bool),
        context: &mut Context,
    ) -> usize {
        let worker_before = |want: &Want| {
            let before = Span::new(want.span.start.0.saturating_sub(1), want.span.start.0);
            match self.tiling.overlapping(before).next()?.state {
                TileState::Replaying(task) => Some(self.workers.assignments[&task].worker),
                _ => None,
            }
        };
        let (mut workers, mut dealt) =
            (Vec::from_iter(queue.iter().map(worker_before)).into_iter(), 0);
        queue.retain_mut(|want| {
            let worker = workers.next().flatten();
            let offer = offers.iter_mut().find(|offer| Some(offer.0) == worker && offer.1 > 0);
            let Some((worker, free, _)) = offer else { return true };
            let mut own = VecDeque::from([*want]);
            if self.assign_replay(*worker, &mut own, room, context).is_some() {
                (*free, dealt) = (*free - 1, dealt + 1);
            }
            own.pop_front().map(|rest| *want = rest).is_some()
        });
        dealt
    }

    /// How many of the worker's places for replays are taken, as far as `want` is concerned. Where its job
    /// has rows, later replays may be waiting for the memory of those, and the rows for `want`.
    fn replays_before(&self, want: Want, worker: NodeId) -> usize {
        let own = &self.jobs[&want.job];
        let mut tasks = self.workers.assignments_at(worker);
        let has_rows = tasks.any(|task| task.job == want.job && task.profile.waits_for_reader);
        let place = (own.place(), want.job, want.direction.rank(want.span));
        let is_before = |one: &&Assignment| match (&self.jobs[&one.job], has_rows) {
            (job, true) => (job.place(), one.job, one.rank) < place,
            (job, false) => job.standing.level <= own.standing.level,
        };
        let replays = self.workers.assignments_at(worker).filter(|one| one.replay.is_some());
        replays.filter(is_before).count()
    }

    /// Gives the worker the head of `queue`, or as much of it as one core's share of the disk holds.
    fn assign_replay(
        &mut self,
        worker: NodeId,
        queue: &mut VecDeque<Want>,
        (ranks, has_room_elsewhere): (&Ranks, bool),
        context: &mut Context,
    ) -> Option<TaskId> {
        let head = queue.front()?;
        let is_in_line = self.is_in_line(worker, head.job, context);
        let room @ [_, share] = self.room_to_fill(worker, head.span, is_in_line);
        let has_joined = self.join_head(queue, share, context);
        let want = &mut queue[0];
        let len = self.len_of_next_epoch(want, (share, has_joined), context);
        let Span { start, end } = want.span;
        let (span, rest) = match want.direction {
            Direction::Forward => {
                (Span::new(start.0, start.0 + len), Span::new(start.0 + len, end.0))
            }
            Direction::Backward => (Span::new(end.0 - len, end.0), Span::new(start.0, end.0 - len)),
        };
        let bytes = self.expected_bytes(span, share);
        let may_wait = has_room_elsewhere
            || is_in_line
            || context.now < self.workers.views[&worker].awaits_room_until;
        let kept_rank = match may_wait {
            true => UNWANTED - 1,
            false if want.is_blocking => want.rank,
            // An evicted summary is soon wanted itself. If it could evict the next, all would be replayed twice.
            false => 2 * want.rank,
        };
        let may_overfill = want.is_blocking && !may_wait;
        if !self.make_room((worker, room), bytes, kept_rank, ranks) && !may_overfill {
            return None;
        }
        let mut cuts: Vec<_> = self.cuts_within(span).collect();
        cuts.sort();
        cuts.dedup();
        let Layout { recording, guest_bytes, .. } = self.jobs[&want.job].job.layout;
        let divisors = self.jobs.values().map(|job| job.retries.memory_divisor(span));
        let (bytes_max, memory_divisor) = (bytes.max(share), divisors.max().unwrap_or(1));
        let replay = ReplayOrder { recording, span, cuts, bytes_max, memory_divisor };
        // With less for its graph than the guest's own size, a replay would seal too often.
        let usual = guest_bytes.saturating_mul(2).saturating_add(RESERVATION_MIN);
        let task = TaskSpec::of_replay(replay, usual.max(self.replay_appetite.bytes_min));
        let id = self.workers.assign(worker, (want.job, want.direction.rank(span)), task, context);
        self.tiling.insert(span, TileState::Replaying(id));
        (want.span, want.is_blocking) = (rest, false);
        queue.pop_front_if(|want| want.span.is_empty());
        Some(id)
    }

    /// How much of the tile is replayed now, in `share` bytes. If the tile `is_joined`, so can its rest be.
    ///
    /// It ends at a cut that the jobs have already, if one is near. A new cut would cost them what they have made
    /// of that epoch, and with each replay of the run they would have more and shorter epochs.
    fn len_of_next_epoch(
        &self,
        want: &Want,
        (share, is_joined): (u64, bool),
        context: &Context,
    ) -> u64 {
        let (whole, bytes) = (want.span.len(), self.expected_bytes(want.span, share));
        let fitting = (whole as f64 * share as f64 / bytes.max(1) as f64) as u64;
        let even = whole.div_ceil(bytes.div_ceil(share).max(1));
        let shortest = self.shortest_epoch(want.span, context).max(1);
        let len = if is_joined { fitting } else { even }.max(shortest).min(whole);
        let entry = want.direction.entry(want.span);
        let old = self.cuts_within(want.span).map(|cut| cut.0.abs_diff(entry.0));
        let near = old.filter(|&old| len < whole && (len / 2..=len.max(fitting)).contains(&old));
        near.max().unwrap_or(len)
    }

    /// An epoch must be worth the plain replay that leads up to it.
    pub(super) fn shortest_epoch(&self, span: Span, context: &Context) -> u64 {
        let shortest = Cutter::new(span, &self.layout).shortest() as f64;
        (shortest / self.cost_factor(context).max(1.0)) as u64
    }

    /// Summaries are evicted one by one, and leave short neighbouring epochs that would each cost a
    /// restore. While there are more epochs than cores, the first takes in those that follow it,
    /// until it fills `share`. Returns whether it has taken any.
    fn join_head(&mut self, queue: &mut VecDeque<Want>, share: u64, context: &Context) -> bool {
        let (cores, count) = (self.replay_cores(context), queue.len());
        while queue.len() as u64 > cores && self.expected_bytes(queue[0].span, share) < share {
            let (head, next) = (queue[0], queue[1]);
            let start = head.span.start.min(next.span.start);
            let span = Span { start, end: head.span.end.max(next.span.end) };
            let job = &self.jobs[&head.job].job;
            let usual = (job.span.len() / cores).min(EPOCH_INSTRUCTIONS_MAX);
            let touches = head.direction.exit(head.span) == head.direction.entry(next.span);
            // The next epoch may be wanted for a longer length of the run than the one that is replayed.
            let keeps_fixed_cuts =
                self.stride().is_none_or(|it| span.start.0 / it == (span.end.0 - 1) / it);
            let may_join = touches && span.end <= job.layout.instructions && keeps_fixed_cuts;
            if !may_join || span.len() > usual {
                break;
            }
            self.tiling.insert(span, TileState::Planned);
            queue.remove(1);
            queue[0].span = span;
        }
        queue.len() < count
    }
}

/// Shares `count` epochs among the gaps, at least one each, so that the longest is as short as can be.
fn apportion(count: u64, gaps: Vec<Span>) -> Vec<(u64, Span)> {
    let spare = count.min(PLANNED_EPOCHS_MAX).saturating_sub(gaps.len() as u64);
    let mut longest: BinaryHeap<_> = gaps.into_iter().map(|gap| (gap.len(), 1, gap)).collect();
    for _ in 0..spare {
        let mut first = longest.peek_mut().expect("there is a gap");
        let (_, share, gap) = *first;
        *first = (gap.len() / (share + 1), share + 1, gap);
    }
    longest.into_iter().map(|(_, share, gap)| (share, gap)).collect()
}
