//! The host's two clocks. The wall clock can be set, and the steady one cannot.

use std::time::{Instant, SystemTime};

use contrail_machine::Time;
use contrail_recording::MAX_CLOCK_LEAD;

/// A smaller change of the wall clock's lead is not told.
const LEAST_STEP_NANOSECONDS: i64 = 1_000_000;
const SECOND: i64 = 1_000_000_000;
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

/// An event's time is the wall clock's, but the times of a recording never decrease. So they stand
/// still after a short step back, and a longer one needs a new recording. All numbers are nanoseconds.
#[derive(Debug, Default)]
struct EventClock {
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
        Time(self.events.stamp(wall().0 as i64) as u64)
    }

    /// The time that an event would have. Unlike one, this does not keep later events from being earlier.
    pub(crate) fn look(&self) -> Time {
        Time(self.events.latest as u64).max(wall())
    }

    /// Whether the event that is about to happen must wait for [`Clock::set_back`].
    pub(crate) fn must_be_set_back(&mut self) -> bool {
        // The stamp is the event's time if the wall clock goes back before that is asked for.
        let now = wall().0 as i64;
        self.events.stamp(now) - now > LONGEST_STANDSTILL
    }

    /// Ends a long standstill of the events' time, and says whether there was one.
    pub(crate) fn set_back(&mut self) -> bool {
        self.events.set_back(wall().0 as i64)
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
        let step = lead - self.lead;
        if step.abs() > SECOND {
            let (way, seconds) = (if step < 0 { "back" } else { "forward" }, (step / SECOND).abs());
            (self.warn)(&format!("the host's clock was set {way} by {seconds} s"));
        }
        (std::mem::take(&mut self.repeats_lead) || step.abs() >= LEAST_STEP_NANOSECONDS).then(
            || {
                self.lead = lead;
                lead
            },
        )
    }
}

impl EventClock {
    fn stamp(&mut self, wall: i64) -> i64 {
        self.latest = self.latest.max(wall);
        // A larger lead ends the recording before its next event.
        if let lead @ ..=LONGEST_STANDSTILL = self.latest - wall {
            self.largest_lead = self.largest_lead.max(lead);
        }
        self.latest
    }

    fn set_back(&mut self, wall: i64) -> bool {
        let is_far_ahead = self.latest - wall > LONGEST_STANDSTILL;
        if is_far_ahead {
            self.peak = self.peak.max(Some(self.latest));
            self.latest = wall;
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

    /// For events at these seconds of the wall clock: their seconds, and the recordings that they take.
    fn event_times<const COUNT: usize>(readings: [i64; COUNT]) -> ([i64; COUNT], usize) {
        let (mut clock, mut recordings) = (EventClock::default(), 1);
        let times = readings.map(|seconds| {
            let wall = seconds * SECOND;
            recordings += usize::from(clock.set_back(wall));
            let time = clock.stamp(wall);
            assert!(
                (wall..=wall + clock.largest_lead).contains(&time),
                "a filter misses {seconds}"
            );
            time / SECOND
        });
        (times, recordings)
    }

    #[test]
    fn the_first_event_after_a_step_has_the_new_time() {
        for (readings, recordings) in [
            ([1000, 90_001, 90_004], 1),
            ([1000, 1006, 1011], 1),
            ([90_000, 1001, 1100], 2),
            ([1000, 90_001, 1002], 2),
        ] {
            assert_eq!(event_times(readings), (readings, recordings));
        }
    }

    #[test]
    fn events_stand_still_after_a_short_step_back_and_their_lead_is_known() {
        assert_eq!(event_times([1000, 971, 975, 1010]), ([1000, 1000, 1000, 1010], 1));
    }

    #[test]
    fn a_wrong_clock_leaves_no_trace_if_no_event_has_seen_it() {
        let mut clock = EventClock::default();
        clock.stamp(1000 * SECOND);
        assert!([90_001, 90_500, 1501].iter().all(|seconds| !clock.set_back(seconds * SECOND)));
        assert_eq!(clock.stamp(1501 * SECOND), 1501 * SECOND);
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
