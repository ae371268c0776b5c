//! The order in which the jobs of one series have their epochs replayed, when their summaries do not fit.
//!
//! A summary is then evicted as soon as the first job has crossed it. A job that is one epoch behind would
//! have the whole run replayed again, so the first lets it catch up, and they go on as a *convoy*.

use std::cmp::Reverse;

use contrail_machine::Span;

use super::{JobEntry, Planner};
use crate::{Direction, JobId, tuning::COME_TOGETHER_WITHIN};

impl Planner {
    /// The running jobs, in the order in which their epochs are replayed.
    pub(super) fn jobs_in_convoys(&self) -> Vec<JobId> {
        let (mut rest, mut order) = (self.jobs_in_order(), Vec::new());
        while !rest.is_empty() {
            let first = rest.remove(0);
            let leader = &self.jobs[&first];
            if leader.waits_for_company && self.is_cramped(leader) {
                let lag = |id: &JobId| self.jobs[id].lag_behind(leader);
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
        if leaver.has_begun && leaver.standing.is_cold {
            let earlier =
                self.jobs.values_mut().filter(|job| job.standing.ticket < leaver.standing.ticket);
            earlier.for_each(|job| job.waits_for_company = false);
        }
    }
}

impl JobEntry {
    /// By how many instructions it trails `leader`, if waiting for it spares more replay than it takes. Nobody waits
    /// for a stream of later jobs, for a much more expensive one, or for another's reader.
    fn lag_behind(&self, leader: &JobEntry) -> Option<u64> {
        let is_company = self.added_at < leader.added_at.after(COME_TOGETHER_WITHIN)
            && self.standing.level <= leader.standing.level.saturating_add(1)
            && !self.waits_for_reader();
        let (&(own, direction), &(ahead, leaders_direction)) =
            (self.wants.first()?, leader.wants.first()?);
        let lag = match direction {
            Direction::Forward => Span { start: own.start, end: ahead.start },
            Direction::Backward => Span { start: ahead.end, end: own.end },
        };
        let shared = Span { start: own.start.max(ahead.start), end: own.end.min(ahead.end) };
        let pays = !lag.is_empty() && lag.len() <= shared.len();
        (is_company && direction == leaders_direction && pays).then_some(lag.len())
    }
}
