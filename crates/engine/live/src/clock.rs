//! The host's two clocks. The wall clock can be set, and the steady one cannot.

use std::time::{Duration, Instant, SystemTime};

use contrail_machine::Time;
use contrail_recording::MAX_CLOCK_LEAD;
use rustix::time::{ClockId, clock_gettime};

/// A smaller change of the wall clock's lead is not told.
const LEAST_STEP_NANOSECONDS: i64 = 1_000_000;
const SECOND: i64 = 1_000_000_000;
/// Events follow a step of the wall clock once it has lasted this long. Until then their times may be
/// wrong, and most steps are corrections.
const DOUBT: i64 = 3 * SECOND;
/// Beyond this, wrong times are worse than a new recording, in which no answer has earlier sources.
const LONGEST_STANDSTILL: i64 = MAX_CLOCK_LEAD as i64;

#[derive(Debug)]
pub(crate) struct Clock {
    started_at: Instant,
    wall_at_start: Time,
    events: EventClock,
    warn: fn(&str),
    /// By how many nanoseconds the guest takes the wall clock to be ahead of the steady one.
    lead: i64,
    /// Whether the guest is to be told that once more.
    pub(crate) repeats_lead: bool,
}

/// The times of events must never decrease. So if they followed a wall clock that is a day ahead for
/// a moment, they would be wrong for a day. All its numbers are nanoseconds.
#[derive(Debug, Default)]
struct EventClock {
    /// The wall clock's time less the host's uptime, as far as it is believed.
    boot_time: Option<i64>,
    /// The same before its last step. A return to this is not doubted.
    earlier_boot_time: Option<i64>,
    /// The uptime since which the wall clock has said otherwise.
    doubted_since: Option<i64>,
    /// The time that is believed.
    now: i64,
    /// What the wall clock last read, whether or not that is believed.
    wall: i64,
    /// That of the last event.
    latest: i64,
    /// The most by which an event has been ahead of the wall clock.
    largest_lead: i64,
    /// The greatest that `latest` has been, if it was ever set back.
    peak: Option<i64>,
}

impl Clock {
    pub(crate) fn start(warn: fn(&str)) -> Clock {
        let events = EventClock::default();
        Clock {
            wall_at_start: wall(),
            started_at: Instant::now(),
            events,
            warn,
            lead: 0,
            repeats_lead: false,
        }
    }

    /// It follows the wall clock, but stands still if that is set back.
    pub(crate) fn event_time(&mut self) -> Time {
        self.look();
        Time(self.events.stamp() as u64)
    }

    /// The time that an event would have. Unlike one, this does not keep later events from being earlier.
    pub(crate) fn look(&mut self) -> Time {
        let uptime = Duration::try_from(clock_gettime(ClockId::Boottime)).unwrap_or_default();
        if let Some(step) = self.events.advance(uptime.as_nanos() as i64, wall().0 as i64) {
            let (way, seconds) = (if step < 0 { "back" } else { "forward" }, (step / SECOND).abs());
            (self.warn)(&format!("the host's clock was set {way} by {seconds} s"));
        }
        Time(self.events.latest.max(self.events.now) as u64)
    }

    /// Ends a long standstill of the events' time, and says whether there was one.
    pub(crate) fn set_back(&mut self) -> bool {
        self.look();
        self.events.set_back()
    }

    /// The most nanoseconds by which an event's time has been ahead of the wall clock.
    pub(crate) fn largest_lead(&self) -> u64 {
        self.events.largest_lead as u64
    }

    /// The latest time that any event has had, once that may differ from the newest event's.
    pub(crate) fn peak(&self) -> Option<Time> {
        self.events.peak.map(|peak| Time(peak.max(self.events.latest) as u64))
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
        (std::mem::take(&mut self.repeats_lead)
            || (lead - self.lead).abs() >= LEAST_STEP_NANOSECONDS)
            .then(|| {
                self.lead = lead;
                lead
            })
    }
}

impl EventClock {
    /// Gives the size of a step that is believed from now on.
    fn advance(&mut self, uptime: i64, wall: i64) -> Option<i64> {
        let boot_time = self.boot_time.get_or_insert(wall - uptime);
        let step = wall - uptime - *boot_time;
        let is_large = step.abs() > SECOND;
        let lasted = uptime - *self.doubted_since.get_or_insert(uptime);
        let is_return =
            self.earlier_boot_time.is_some_and(|it| (wall - uptime - it).abs() <= SECOND);
        let is_believed = !is_large || is_return || lasted >= DOUBT;
        if is_believed {
            self.earlier_boot_time = is_large.then_some(*boot_time).or(self.earlier_boot_time);
            *boot_time += step;
            self.doubted_since = None;
        }
        (self.now, self.wall) = (*boot_time + uptime, wall);
        (is_large && is_believed).then_some(step)
    }

    fn stamp(&mut self) -> i64 {
        self.latest = self.latest.max(self.now);
        // A larger step is either undone within seconds, or ends the recording.
        if let lead @ ..=LONGEST_STANDSTILL = self.latest - self.wall {
            self.largest_lead = self.largest_lead.max(lead);
        }
        self.latest
    }

    fn set_back(&mut self) -> bool {
        let is_far_ahead = self.latest - self.now > LONGEST_STANDSTILL;
        if is_far_ahead {
            self.peak = self.peak.max(Some(self.latest));
            self.latest = self.now;
        }
        is_far_ahead
    }
}

fn wall() -> Time {
    Time(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The times of events at these uptimes and times of the wall clock, all in seconds.
    fn event_times<const COUNT: usize>(readings: [(i64, i64); COUNT]) -> [i64; COUNT] {
        let mut clock = EventClock::default();
        readings.map(|(uptime, wall)| {
            clock.advance(uptime * SECOND, wall * SECOND);
            clock.set_back();
            clock.stamp() / SECOND
        })
    }

    #[test]
    fn events_ignore_a_wall_clock_that_is_wrong_for_a_moment() {
        let readings = [(0, 1000), (1, 90_001), (2, 1002), (70, 70), (71, 1071)];
        assert_eq!(event_times(readings), [1000, 1001, 1002, 1070, 1071]);
    }

    #[test]
    fn events_follow_a_step_forward_that_lasts() {
        assert_eq!(event_times([(0, 1000), (1, 90_001), (4, 90_004)]), [1000, 1001, 90_004]);
        assert_eq!(event_times([(0, 1000), (1, 1006), (6, 1011)]), [1000, 1001, 1011]);
    }

    #[test]
    fn events_follow_a_step_back_that_lasts() {
        assert_eq!(event_times([(0, 90_000), (1, 1001), (100, 1100)]), [90_000, 90_001, 1100]);
    }

    #[test]
    fn events_stand_still_after_a_short_step_back_and_their_lead_is_known() {
        let mut clock = EventClock::default();
        let times = [(0, 1000), (1, 971), (5, 975), (40, 1010)].map(|(uptime, wall)| {
            clock.advance(uptime * SECOND, wall * SECOND);
            let time = clock.stamp();
            assert!((wall * SECOND..=wall * SECOND + clock.largest_lead).contains(&time));
            time / SECOND
        });
        assert_eq!((times, clock.largest_lead), ([1000, 1001, 1001, 1010], 30 * SECOND));
    }

    #[test]
    fn a_wrong_clock_leaves_no_trace_if_no_event_has_seen_it() {
        let mut clock = EventClock::default();
        for (uptime, wall) in [(0, 1000), (1, 90_001), (500, 90_500), (501, 1501)] {
            clock.advance(uptime * SECOND, wall * SECOND);
            assert!(!clock.set_back());
        }
        assert_eq!(clock.stamp(), 1501 * SECOND);
    }

    #[test]
    fn a_step_of_the_wall_clock_is_told_as_its_lead() {
        const HOUR: i64 = 3600 * SECOND;
        for hours in [1, -1] {
            let mut clock = Clock::start(|_| {});
            clock.wall_at_start.0 = clock.wall_at_start.0.saturating_add_signed(-hours * HOUR);
            let lead = clock.take_step().unwrap();
            assert_eq!((lead + HOUR / 2).div_euclid(HOUR), hours);
        }
    }
}
