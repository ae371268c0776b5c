//! The host's two clocks. The wall clock can be set, and the steady one cannot.

use std::time::{Instant, SystemTime};

use contrail_machine::Time;

/// A smaller change of the wall clock's lead is not told.
const LEAST_STEP_NANOSECONDS: i64 = 1_000_000;

#[derive(Debug)]
pub(crate) struct Clock {
    started_at: Instant,
    wall_at_start: Time,
    latest: Time,
    /// By how many nanoseconds the guest takes the wall clock to be ahead of the steady one.
    lead: i64,
}

impl Clock {
    pub(crate) fn start() -> Clock {
        Clock { wall_at_start: wall(), started_at: Instant::now(), latest: Time(0), lead: 0 }
    }

    /// The time of events. It is the wall clock's, but stands still if that is set back.
    pub(crate) fn event_time(&mut self) -> Time {
        self.latest = self.latest.max(wall());
        self.latest
    }

    /// The wall clock's time at the start, and what has passed since.
    pub(crate) fn steady(&self) -> Time {
        Time(self.wall_at_start.0 + self.started_at.elapsed().as_nanos() as u64)
    }

    /// The wall clock's new lead, if it has been set since the last call.
    pub(crate) fn take_step(&mut self) -> Option<i64> {
        // The thread may be held up between two readings, so they give only a range.
        let [before, wall, after] = [self.steady(), wall(), self.steady()].map(|it| it.0 as i64);
        let lead = self.lead.clamp(wall - after, wall - before);
        ((lead - self.lead).abs() >= LEAST_STEP_NANOSECONDS).then(|| {
            self.lead = lead;
            lead
        })
    }
}

fn wall() -> Time {
    Time(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_step_of_the_wall_clock_is_told_as_its_lead() {
        const HOUR: i64 = 3600 * 1_000_000_000;
        for hours in [1, -1] {
            let mut clock = Clock::start();
            clock.wall_at_start.0 = clock.wall_at_start.0.saturating_add_signed(-hours * HOUR);
            let lead = clock.take_step().unwrap();
            assert_eq!((lead + HOUR / 2).div_euclid(HOUR), hours);
        }
    }
}
