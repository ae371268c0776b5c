//! The six hours that every run spans, and how its work is spread over them.

use contrail_machine::{InstructionCount, Time};

pub(crate) const SECOND: u64 = 1_000_000_000;

/// 06:00 UTC on Monday 2 March 2026.
const START: u64 = 1_772_431_200 * SECOND;
const QUARTER_HOUR: u64 = 15 * 60 * SECOND;
pub(crate) const END: Time = at(12, 0);

/// The relative load of each quarter of an hour: a quiet start, the morning's sorting, a lull, and
/// a second peak before noon.
const LOAD: [u64; 24] =
    [6, 6, 7, 8, 10, 12, 14, 16, 17, 17, 15, 13, 11, 10, 9, 9, 10, 11, 13, 14, 14, 12, 10, 8];

/// The time at which `done` of a run's `total` instructions have completed.
pub(crate) fn time_at(done: InstructionCount, total: InstructionCount) -> Time {
    let whole_load = u128::from(LOAD.iter().sum::<u64>() * QUARTER_HOUR);
    let mut load = (whole_load * u128::from(done.0.min(total.0)) / u128::from(total.0)) as u64;
    let mut time = START;
    for rate in LOAD {
        if load < rate * QUARTER_HOUR {
            return Time(time + load / rate);
        }
        load -= rate * QUARTER_HOUR;
        time += QUARTER_HOUR;
    }
    Time(time)
}

/// A time of day between 06:00 and 12:00.
pub(crate) const fn at(hour: u64, minute: u64) -> Time {
    Time(START + ((hour - 6) * 60 + minute) * 60 * SECOND)
}

/// Says when a recurring job is due.
#[derive(Debug)]
pub(crate) struct Timer {
    period: u64,
    due: Time,
    earliest: InstructionCount,
}

impl Timer {
    /// In a tiny run jobs come less often than they should, or it would consist of nothing else.
    const FEWEST_INSTRUCTIONS_BETWEEN: u64 = 400_000;

    pub(crate) fn every_minutes(minutes: u64) -> Timer {
        let period = minutes * 60 * SECOND;
        let earliest = InstructionCount(Timer::FEWEST_INSTRUCTIONS_BETWEEN);
        Timer { period, due: Time(START + period), earliest }
    }

    pub(crate) fn rings(&mut self, now: Moment) -> bool {
        let rings = now.time >= self.due && now.instructions >= self.earliest;
        if rings {
            self.due = Time(now.time.0 - (now.time.0 - START) % self.period + self.period);
            self.earliest.0 = now.instructions.0 + Timer::FEWEST_INSTRUCTIONS_BETWEEN;
        }
        rings
    }
}

/// How far a run has come.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Moment {
    pub(crate) time: Time,
    pub(crate) instructions: InstructionCount,
}
