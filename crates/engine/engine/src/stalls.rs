//! How long an executor may stand still before it is replaced.
//!
//! A process that waits for a slow disk or a starved machine looks just like a frozen one, and work
//! that has failed three times fails its job. So the limit grows each time that the same work stalls
//! here again. In a cluster the next attempt goes to another worker, whose limit is still the first.

use std::{collections::VecDeque, time::Duration};

use contrail_machine::Span;
use contrail_plans::Grant;
use contrail_scheduler::QueryId;

/// The work that has lately stalled on this node, the newest last.
#[derive(Debug, Default)]
pub(crate) struct Stalls(VecDeque<Stall>);

#[derive(Clone, Copy, Debug)]
pub(crate) struct Stall {
    query: QueryId,
    name: &'static str,
    span: Option<Span>,
}

/// Counts the ticks in which one executor should have run, since it last did.
#[derive(Debug)]
pub(crate) struct StallWatch {
    limit_ticks: u32,
    ticks: u32,
    /// More CPU time than this shows that it has run.
    idle_cpu: Duration,
    is_signalled: bool,
}

/// What an executor has been doing during a tick.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Expectation {
    Running,
    Suspended,
    /// For the store or for memory. A thread, whose CPU time is not measured, counts as this too.
    Waiting,
}

/// Stopping or resuming wakes every thread even of a hung process. With five threads one signal
/// took 130 µs.
const CPU_PER_SIGNALLED_TICK: Duration = Duration::from_micros(500);
pub(crate) const FIRST_LIMIT_TICKS: u32 = 30;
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

impl StallWatch {
    pub(crate) fn new(limit_ticks: u32) -> StallWatch {
        StallWatch { limit_ticks, ticks: 0, idle_cpu: Duration::ZERO, is_signalled: false }
    }

    /// `cpu` is all that the executor has used. A suspension keeps the count, since a task that has
    /// only short turns would otherwise never reach the limit.
    pub(crate) fn tick(&mut self, expectation: Expectation, cpu: Duration) {
        if std::mem::take(&mut self.is_signalled) {
            self.idle_cpu += CPU_PER_SIGNALLED_TICK;
        }
        match expectation {
            Expectation::Running if cpu <= self.idle_cpu => self.ticks += 1,
            Expectation::Suspended if cpu <= self.idle_cpu => {}
            _ => (self.ticks, self.idle_cpu) = (0, cpu),
        }
    }

    pub(crate) fn note_signal(&mut self) {
        self.is_signalled = true;
    }

    pub(crate) fn is_stalled(&self) -> bool {
        self.ticks >= self.limit_ticks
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

    /// How many turns of five ticks pass until it counts as stalled, if each uses this much CPU.
    fn turns_until_stalled(cpu_per_turn: Duration) -> Option<u32> {
        let (mut watch, mut cpu) = (StallWatch::new(FIRST_LIMIT_TICKS), Duration::ZERO);
        (1..=100).find(|_| {
            watch.note_signal();
            cpu += cpu_per_turn;
            (0..5).for_each(|_| watch.tick(Expectation::Running, cpu));
            watch.note_signal();
            (0..50).for_each(|_| watch.tick(Expectation::Suspended, cpu));
            watch.is_stalled()
        })
    }

    #[test]
    fn a_hung_executor_is_noticed_though_it_has_only_short_turns_and_a_slow_one_is_not() {
        assert_eq!(turns_until_stalled(Duration::from_micros(260)), Some(6));
        assert_eq!(turns_until_stalled(Duration::from_millis(2)), None);
    }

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
