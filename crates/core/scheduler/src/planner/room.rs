//! Keeps a series' summaries within the room that each worker offers.
//!
//! To make room, the summary that is needed last is evicted, but never for an epoch that is needed later
//! still. So a run whose summaries do not fit is replayed just ahead of the pass, with no mode of its own.
//! A planner that stands in line for a worker's room evicts nothing that it wants, and waits instead.

use std::collections::BTreeMap;

use contrail_machine::{InstructionCount, Span};

use super::{
    JobEntry, JobPhase, Planner,
    tiling::{Tile, TileState, Tiling},
};
use crate::{
    Blob, Class, Direction, Event, JobId, NodeId, Stored,
    context::Context,
    message::Capacity,
    tuning::{
        ROOM_AWAITED, ROOM_CLAIM_MARGIN, STARVED_AFTER, SUMMARY_SIZE_MARGIN,
        USUAL_SUMMARY_BYTES_PER_SECOND,
    },
};

/// For each wanted summary, by its start.
pub(super) type Ranks = BTreeMap<InstructionCount, Rank>;

#[derive(Clone, Copy, Debug)]
pub(super) struct Rank {
    /// Its place in the list, or zero if it is the first that some job needs.
    pub(super) place: usize,
    /// A job can use it without waiting for any replay, so it is not evicted for one.
    pub(super) is_usable_now: bool,
}

/// The place of a summary that no job wants.
pub(super) const UNWANTED: usize = usize::MAX;

impl Planner {
    /// Works out, for the next orders, what each worker should keep from later planners.
    pub(super) fn claim_room(&mut self) {
        let jobs = self.jobs.values().filter(|job| job.phase == JobPhase::Running);
        let moving = jobs.filter(|job| {
            !job.waits_for_reader() && job.plan().demand().instructions_to_log.is_none()
        });
        let unsealed = moving.map(|job| job.unsealed).max().filter(|_| self.has_summaries());
        let cores =
            self.workers.live().map(|(_, view)| view.capacity.cores).fold(0, u32::saturating_add);
        let most = self.workers.live().map(|(_, view)| view.capacity.cores).max().unwrap_or(1);
        let part = (ROOM_CLAIM_MARGIN * f64::from(most) / f64::from(cores.max(1))).min(1.0);
        self.workers.coming_bytes = unsealed.map(|unsealed| {
            let bytes = self.expected_bytes(Span::new(0, unsealed), self.usual_bytes(unsealed));
            (bytes as f64 * part) as u64
        });
    }

    /// For as long as the series has sealed nothing.
    fn usual_bytes(&self, instructions: u64) -> u64 {
        let seconds = self.layout.usual_seconds(instructions) * self.prior_cost_factor();
        (seconds * USUAL_SUMMARY_BYTES_PER_SECOND) as u64
    }

    /// Whether the job waits there for the room of other planners. An old one steps out of line, but only
    /// when it is starved. If all did so for good, each would crawl in its small part.
    pub(super) fn is_in_line(&self, worker: NodeId, job: JobId, context: &Context) -> bool {
        let JobEntry { added_at, supplied_at, .. } = self.jobs[&job];
        let is_patient = context.now.since(added_at) < ROOM_AWAITED
            || context.now.since(supplied_at) < STARVED_AFTER;
        self.workers.views[&worker].capacity.room.is_in_line && is_patient
    }

    /// The room in which a replay may begin, and its share of that.
    pub(super) fn room_to_fill(&self, worker: NodeId, epoch: Span, is_in_line: bool) -> [u64; 2] {
        let Capacity { room, cores, .. } = self.workers.views[&worker].capacity;
        let [bytes, share] = match self.sealed[1] {
            // A larger summary would be evicted before it is read, and be made again and again.
            _ if !is_in_line => [room.bytes, self.disk_share(worker).min(room.bytes_unclaimed)],
            0 => {
                // While others still replay, it is better to wait than to begin replays that would stop early.
                let share = room.bytes_unclaimed / u64::from(cores.max(1));
                let waits =
                    room.bytes_unclaimed < room.bytes && share < self.usual_bytes(epoch.len());
                [if waits { 0 } else { room.bytes_unclaimed }, share]
            }
            // Room will come, so the epochs are as long as they would be then.
            _ => [room.bytes_unclaimed, room.bytes_per_core],
        };
        [bytes, share.max(1)]
    }

    /// If all of `wanted` fit the disks beside what is wanted there: the workers that have room for the first.
    /// Then it is better to wait for a core on one of those than to evict anything.
    pub(super) fn workers_with_room(
        &self,
        mut wanted: impl Iterator<Item = Span>,
        ranks: &Ranks,
        context: &Context,
    ) -> Option<Vec<NodeId>> {
        let first = self.expected_bytes(wanted.next()?, u64::MAX);
        let all = wanted.map(|span| self.expected_bytes(span, 0)).fold(first, u64::saturating_add);
        let free_at = |worker: NodeId| {
            let view = &self.workers.views[&worker];
            let kept = view.inventory.values().filter(|(span, _)| ranks.contains_key(&span.start));
            let taken = kept.map(|(_, file)| file.bytes);
            let taken = taken.chain([self.bytes_under_way(worker, self.disk_share(worker))]);
            (worker, taken.fold(view.capacity.room.bytes, u64::saturating_sub))
        };
        let usable = self.workers.usable(self.replay_appetite, context.now);
        let roomy = Vec::from_iter(usable.into_iter().map(free_at).filter(|one| one.1 >= first));
        let fits = roomy.iter().map(|one| one.1).fold(0, u64::saturating_add) >= all;
        (fits && self.sealed[1] > 0).then(|| roomy.into_iter().map(|one| one.0).collect())
    }

    /// What one replay may write. A planner that has little room uses fewer cores, and not shorter
    /// epochs, but only once it knows how much room they take.
    pub(super) fn disk_share(&self, worker: NodeId) -> u64 {
        let capacity = self.workers.views[&worker].capacity;
        let cores = u64::from(capacity.cores.max(1));
        let replays = match self.sealed[1] {
            0 => cores,
            _ => capacity.room.bytes / capacity.room.bytes_per_core.max(1),
        };
        (capacity.room.bytes / replays.clamp(1, cores)).max(1)
    }

    /// Before anything is sealed, a replay is only known to stop at its `share` of the disk.
    pub(super) fn expected_bytes(&self, span: Span, share: u64) -> u64 {
        let [bytes, instructions] = self.sealed.map(|sum| sum as f64);
        match self.sealed[1] {
            0 => share,
            _ => (bytes / instructions * span.len() as f64 * SUMMARY_SIZE_MARGIN) as u64,
        }
    }

    /// Evicts summaries that rank after `rank` until `bytes` more fit, if that can be done at all.
    pub(super) fn make_room(
        &mut self,
        (worker, [room_bytes, share]): (NodeId, [u64; 2]),
        bytes: u64,
        rank: usize,
        ranks: &Ranks,
    ) -> bool {
        let view = &self.workers.views[&worker];
        let held = view.inventory.values().map(|(_, file)| file.bytes);
        let all = held.chain([self.bytes_under_way(worker, share)]);
        let mut excess = all.fold(bytes, u64::saturating_add).saturating_sub(room_bytes);
        if excess == 0 {
            return true;
        }
        let rank_of = |span: Span, file| {
            let rank = ranks.get(&span.start).filter(|_| self.tiling.summary(span) == Some(file));
            rank.map_or(UNWANTED, |rank| if rank.is_usable_now { 0 } else { rank.place })
        };
        let files = view.inventory.values().map(|&(span, file)| (rank_of(span, file), span, file));
        let mut victims: Vec<_> = files.filter(|victim| victim.0 > rank).collect();
        victims.sort_by_key(|victim| std::cmp::Reverse(victim.0));
        let is_enough = victims.iter().map(|victim| victim.2.bytes).sum::<u64>() >= excess;
        for (rank, span, file) in victims {
            if excess == 0 || (!is_enough && rank != UNWANTED && bytes <= share) {
                break;
            }
            excess = excess.saturating_sub(file.bytes);
            self.evict(span, file);
        }
        excess == 0
    }

    /// A worker offers less room when a planner with a better claim needs it. The summaries that are
    /// needed last then go, wanted or not. A replay may pass its share a little, which is let be; a background job's by less.
    pub(super) fn yield_room(&mut self, worker: NodeId, ranks: &Ranks, context: &Context) {
        let view = &self.workers.views[&worker];
        let has_query = self.jobs.values().any(|job| job.standing.class != Class::Background);
        let slack = self.disk_share(worker) / if has_query { 2 } else { 4 };
        // No replay is shorter than this, so what it has sealed would only be made again.
        let shortest = self.shortest_epoch(Span::new(0, self.layout.instructions.0), context);
        let least = if has_query { self.expected_bytes(Span::new(0, shortest), 0) } else { 0 };
        let room = view.capacity.room.bytes.max(least).saturating_add(slack);
        let mut held =
            view.inventory.values().map(|(_, file)| file.bytes).fold(0, u64::saturating_add);
        if held <= room {
            return;
        }
        let place = |span: Span| ranks.get(&span.start).map_or(UNWANTED, |rank| rank.place);
        // One that is needed next stays, unless it alone passes the room and could be made again in parts.
        // Each such eviction at one place is of half the length, so a single large event ends them.
        let may_go = |&(span, file): &(Span, Stored)| {
            let lengths = 2 * self.shortest_epoch(span, context) + 1..=self.longest_to_fit(span);
            place(span) > 0 || (file.bytes > room && lengths.contains(&span.len()))
        };
        let mut victims: Vec<_> = view.inventory.values().copied().filter(may_go).collect();
        victims.sort_by_key(|victim| place(victim.0));
        while let Some((span, file)) = victims.pop().filter(|_| held > room) {
            held = held.saturating_sub(file.bytes);
            if place(span) == 0 {
                self.oversized.push(span);
            }
            self.evict(span, file);
        }
    }

    /// No longer epoch at `span` can be expected to fit the room.
    fn longest_to_fit(&self, span: Span) -> u64 {
        let earlier = self.oversized.iter().filter(|earlier| earlier.overlaps(span));
        earlier.map(|earlier| earlier.len() / 2).min().unwrap_or(u64::MAX)
    }

    pub(super) fn evict(&mut self, span: Span, file: Stored) {
        if self.tiling.summary(span) == Some(file) {
            self.tiling.remove(span);
        }
        self.workers.delete(&Blob::Stored(file));
        let room_bytes = self.workers.views[&file.node].capacity.room.bytes;
        self.note(span, Event::Evicted { room_bytes, worker: file.node, span });
    }

    /// What the worker's replays are expected to seal.
    fn bytes_under_way(&self, worker: NodeId, share: u64) -> u64 {
        let replays = self.workers.assignments_at(worker).filter_map(|one| one.replay.as_ref());
        let coming = replays.map(|replay| self.expected_bytes(replay.span, share).min(share));
        coming.fold(0, u64::saturating_add)
    }

    /// The jobs that smaller ones have long left no room. A turn at a worker is of no use to a job that has no task
    /// there, so each is due an epoch. Only the first of a level counts, since the others wait for that one.
    pub(super) fn jobs_starved_of_room(&mut self, context: &Context) -> Vec<JobId> {
        for job in self.jobs.values_mut() {
            if job.next_tile(&self.tiling).is_none_or(|(tile, _)| tile.state != TileState::Planned)
            {
                job.supplied_at = context.now;
            }
        }
        let mut firsts = self.jobs_in_order();
        firsts.dedup_by_key(|id| self.jobs[id].standing.level);
        let is_starved = |id: &JobId| {
            let job = &self.jobs[id];
            context.now.since(job.supplied_at) >= STARVED_AFTER && self.is_cramped(job)
        };
        firsts.into_iter().skip(1).filter(is_starved).collect()
    }

    pub(super) fn is_cramped(&self, job: &JobEntry) -> bool {
        let rooms = self.workers.live().map(|(_, view)| view.capacity.room.bytes);
        self.expected_bytes(job.job.span, 0) > rooms.fold(0, u64::saturating_add)
    }
}

impl JobEntry {
    /// The first that it needs, and the way in which it will cross that.
    pub(super) fn next_tile(&self, tiling: &Tiling) -> Option<(Tile, Direction)> {
        let &(span, direction) = self.wants.first()?;
        let mut tiles = tiling.overlapping(span);
        let tile = if direction == Direction::Forward { tiles.next() } else { tiles.next_back() };
        Some((tile?, direction))
    }
}
