//! The order in which the jobs of one series have their epochs replayed, when their summaries do not fit.
//!
//! A summary is then evicted as soon as the first job has crossed it. A job that is one epoch behind would
//! have the whole run replayed again, so the first lets it catch up, and they go on as a *convoy*.

use std::cmp::Reverse;

use contrail_machine::Span;

use super::{
    JobEntry, Planner,
    tiling::{Tile, TileState, Tiling},
};
use crate::{
    JobId,
    job::Direction,
    peer::Context,
    tuning::{COME_TOGETHER_WITHIN, STARVED_AFTER},
};

impl Planner {
    /// The running jobs, in the order in which their epochs are replayed.
    pub(super) fn jobs_in_convoys(&self, context: &Context) -> Vec<JobId> {
        let (mut rest, mut order) = (self.jobs_in_order(), Vec::new());
        while !rest.is_empty() {
            let first = rest.remove(0);
            let leader = &self.jobs[&first];
            if leader.waits_for_company && self.is_cramped(leader) {
                let lag = |id: &JobId| self.jobs[id].lag_behind(leader, context);
                let mut stragglers = Vec::from_iter(rest.extract_if(.., |id| lag(id).is_some()));
                stragglers.sort_by_key(|id| Reverse(lag(id)));
                order.extend(stragglers);
            }
            order.push(first);
        }
        order
    }

    /// Once a job has left before its end, no earlier one waits for any other. Else a user who asks and cancels
    /// in turn would keep them standing until they had sunk below the new ones.
    pub(super) fn break_up_convoys(&mut self, leaver: &JobEntry) {
        if leaver.has_begun && leaver.is_cold {
            let earlier = self.jobs.values_mut().filter(|job| job.ticket < leaver.ticket);
            earlier.for_each(|job| job.waits_for_company = false);
        }
    }

    /// Those that better jobs have long left no room. A worker's floor is of no use to a job that has no task there,
    /// so each is due an epoch. As on the floor, only the first of a class and level counts.
    pub(super) fn jobs_starved_of_room(&mut self, context: &Context) -> Vec<JobId> {
        for job in self.jobs.values_mut() {
            if job.next_tile(&self.tiling).is_none_or(|(tile, _)| tile.state != TileState::Planned)
            {
                job.supplied_at = context.now;
            }
        }
        let mut firsts = self.jobs_in_order();
        firsts.dedup_by_key(|id| self.jobs[id].tier());
        let is_starved = |id: &JobId| {
            let job = &self.jobs[id];
            context.now.since(job.supplied_at) >= STARVED_AFTER && self.is_cramped(job)
        };
        firsts.into_iter().skip(1).filter(is_starved).collect()
    }

    fn is_cramped(&self, job: &JobEntry) -> bool {
        let rooms = self.workers.live().map(|(_, view)| view.capacity.room.bytes);
        self.expected_bytes(job.job.span(), 0) > rooms.fold(0, u64::saturating_add)
    }
}

impl JobEntry {
    /// The first that it needs, and the way in which it will cross that.
    pub(super) fn next_tile(&self, tiling: &Tiling) -> Option<(Tile, Direction)> {
        let &(span, direction) = self.dataflow.wants.first()?;
        let mut tiles = tiling.overlapping(span);
        let tile = if direction == Direction::Forward { tiles.next() } else { tiles.next_back() };
        Some((tile?, direction))
    }

    /// By how many instructions it trails `leader`, if waiting for it spares more replay than it takes. Nobody waits
    /// for a stream of later jobs, for a much more expensive one, or for another's reader.
    fn lag_behind(&self, leader: &JobEntry, context: &Context) -> Option<u64> {
        let is_company = self.added_at < leader.added_at.after(COME_TOGETHER_WITHIN)
            && self.tier() <= (leader.tier().0, leader.level + 1)
            && !self.waits_for_reader(context);
        let (&(own, direction), &(ahead, leaders_direction)) =
            (self.dataflow.wants.first()?, leader.dataflow.wants.first()?);
        let lag = match direction {
            Direction::Forward => Span { start: own.start, end: ahead.start },
            Direction::Backward => Span { start: ahead.end, end: own.end },
        };
        let shared = Span { start: own.start.max(ahead.start), end: own.end.min(ahead.end) };
        let pays = !lag.is_empty() && lag.len() <= shared.len();
        (is_company && direction == leaders_direction && pays).then_some(lag.len())
    }
}
