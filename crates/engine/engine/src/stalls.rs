//! How long an executor may stand still before it is replaced.
//!
//! A process that waits for a slow disk or a starved machine looks just like a frozen one, and work
//! that has failed three times fails its job. So the limit grows each time that the same work stalls
//! here again. In a cluster the next attempt goes to another worker, whose limit is still the first.

use std::collections::VecDeque;

use contrail_machine::Span;
use contrail_scheduler::{Grant, QueryId};

/// The work that has lately stalled on this node, the newest last.
#[derive(Debug, Default)]
pub(crate) struct Stalls(VecDeque<Stall>);

#[derive(Clone, Copy, Debug)]
pub(crate) struct Stall {
    query: QueryId,
    name: &'static str,
    span: Option<Span>,
}

const FIRST_LIMIT_TICKS: u32 = 30;
const LIMIT_GROWTH: u32 = 4;
const GROWTHS_MAX: usize = 2;
const STALLS_REMEMBERED: usize = 1024;

impl Stalls {
    pub(crate) fn limit_ticks(&self, work: Stall) -> u32 {
        let earlier = self.0.iter().filter(|earlier| earlier.is_same_work(work));
        FIRST_LIMIT_TICKS * LIMIT_GROWTH.pow(earlier.take(GROWTHS_MAX).count() as u32)
    }

    pub(crate) fn add(&mut self, stall: Stall) {
        if self.0.len() == STALLS_REMEMBERED {
            self.0.pop_front();
        }
        self.0.push_back(stall);
    }
}

impl Stall {
    pub(crate) fn of(grant: &Grant) -> Stall {
        Stall {
            query: grant.job_id.query,
            name: grant.task.work.name(),
            span: grant.task.work.span(),
        }
    }

    /// A later attempt may be cut otherwise.
    fn is_same_work(self, other: Stall) -> bool {
        (self.query, self.name) == (other.query, other.name)
            && self.span.zip(other.span).is_none_or(|(one, other)| one.overlaps(other))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_work_that_has_stalled_before_is_waited_for_longer() {
        let query = QueryId(1);
        let replay =
            |start, end| Stall { query, name: "replay", span: Some(Span::new(start, end)) };
        let mut stalls = Stalls::default();
        for limit in [30, 120, 480, 480] {
            assert_eq!(stalls.limit_ticks(replay(5, 10)), limit);
            stalls.add(replay(0, 10));
        }
        assert_eq!(stalls.limit_ticks(replay(10, 20)), 30);
        assert_eq!(stalls.limit_ticks(Stall { name: "rows", ..replay(0, 10) }), 30);
    }
}
