//! Times as people write them, for the commands and for HTTP.

use std::{collections::HashMap, fmt, str::FromStr};

use contrail_query::Range;
use jiff::{Timestamp, civil};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{SavedRecording, parse_count};

const SECOND: u64 = 1_000_000_000;
const MINUTE: u64 = 60 * SECOND;
const HOUR: u64 = 60 * MINUTE;
const DAY: u64 = 24 * HOUR;
const LEAST_DATE_AS_NUMBER: u64 = 19_700_101;
/// In 1973. Earlier runs have made-up times, among which small numbers are meant.
const LEAST_REAL_TIME: u64 = 100_000_000 * SECOND;

/// A date, a time of day, both, or nanoseconds since 1970. It is in UTC unless it has a date and an
/// offset. It stands for all of its last unit, so `07:29` lasts a minute.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(try_from = "String", into = "String")]
#[schema(value_type = String, example = "2026-03-02T06:15")]
pub struct Moment(Interval);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Interval {
    /// In nanoseconds: since 1970, or since midnight.
    start: u64,
    len: u64,
    is_time_of_day: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MomentError {
    #[error(
        "expected a time that exists, such as 06:15, 2026-03-02 or 2026-03-02T06:15:00 (UTC), or \
         nanoseconds since 1970"
    )]
    Malformed,
    #[error(
        "the run lasts from {} to {}, so {moment} needs a date, as in {}T{moment}",
        calendar(run.first, "%F %R"), calendar(run.last, "%F %R"), calendar(run.last, "%F")
    )]
    NeedsDate { moment: Moment, run: Range },
    #[error("the first time, {from}, is later than the last, {to}")]
    Backward { from: Moment, to: Moment },
    #[error(
        "a plain number counts nanoseconds since 1970, and this one is decades before the run; \
         write a time such as 2026-03-02T06:15"
    )]
    OtherUnit,
}

/// From the start of `from` to the end of `to`. `run` spans the times of the run's events.
pub fn times_between(
    from: Option<Moment>,
    to: Option<Moment>,
    run: Range,
) -> Result<Range, MomentError> {
    let is_in_another_unit =
        |bound: Option<Moment>| bound.is_some_and(|it| it.is_in_another_unit(run));
    let units = [from, to].map(is_in_another_unit);
    let times = |bound: Option<Moment>| bound.map_or(Ok(Range::ALL), |bound| bound.in_run(run));
    let between = Range { first: times(from)?.first, last: times(to)?.last };
    match from.zip(to) {
        Some((from, to)) if between.first > between.last && units[0] == units[1] => {
            Err(MomentError::Backward { from, to })
        }
        _ if units.contains(&true) => Err(MomentError::OtherUnit),
        _ => Ok(between),
    }
}

impl Moment {
    /// Its first and last nanosecond since 1970, unless it is only a time of day.
    pub fn dated(self) -> Option<Range> {
        (!self.0.is_time_of_day).then(|| self.starting_at(self.0.start))
    }

    /// Its first and last nanosecond since 1970. A time of day takes its date from `run`, which
    /// must lie within one day, or pass that time exactly once.
    pub fn in_run(self, run: Range) -> Result<Range, MomentError> {
        if let Some(times) = self.dated() {
            return Ok(times);
        }
        let days = run.first / DAY..=run.last / DAY;
        let is_one_day = days.start() == days.end();
        let mut fitting = days
            .map(|day| self.starting_at(self.0.start.saturating_add(day * DAY)))
            .filter(|times| is_one_day || times.overlaps(run));
        match (fitting.next(), fitting.next()) {
            (Some(only), None) => Ok(only),
            _ => Err(MomentError::NeedsDate { moment: self, run }),
        }
    }

    /// The claims whose runs span the moment. A time of day means the last day on which any of
    /// the same owner's does, so that nobody's claims can hide another's.
    pub fn select(self, mut claims: Vec<&SavedRecording>) -> Vec<&SavedRecording> {
        let within = |claim: &SavedRecording| {
            let SavedRecording { first_time, last_time, .. } = claim.clone().freshest();
            self.last_start(first_time?.0, last_time?.0)
        };
        let mut latest: HashMap<&str, Option<u64>> = HashMap::new();
        for &claim in &claims {
            let known = latest.entry(&claim.owner).or_default();
            *known = within(claim).max(*known);
        }
        claims.retain(|claim| within(claim).is_some() && within(claim) == latest[&*claim.owner]);
        claims
    }

    /// When the moment last begins, of the times that it overlaps `first..=last`.
    fn last_start(self, first: u64, last: u64) -> Option<u64> {
        let since_start = last.checked_sub(self.0.start)?;
        let start = if self.0.is_time_of_day { last - since_start % DAY } else { self.0.start };
        (first <= self.starting_at(start).last).then_some(start)
    }

    /// Whether it is a number such as 1130 or 20260303, or counts seconds, milliseconds or microseconds.
    fn is_in_another_unit(self, run: Range) -> bool {
        let least = if run.first < LEAST_REAL_TIME { LEAST_DATE_AS_NUMBER } else { 1 };
        self.0.len == 1 && (least..run.first / 100).contains(&self.0.start)
    }

    fn starting_at(self, first: u64) -> Range {
        Range { first, last: first.saturating_add(self.0.len - 1) }
    }
}

impl From<u64> for Moment {
    fn from(nanoseconds: u64) -> Moment {
        Moment(Interval { start: nanoseconds, len: 1, is_time_of_day: false })
    }
}

impl FromStr for Moment {
    type Err = MomentError;

    fn from_str(text: &str) -> Result<Moment, MomentError> {
        let text = text.trim().trim_end_matches(" UTC");
        let moment = parse_count(text).map(Moment::from).or_else(|| parse(text).map(Moment));
        moment.ok_or(MomentError::Malformed)
    }
}

/// Written so that it is read back the same.
impl fmt::Display for Moment {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Interval { start, len, is_time_of_day } = self.0;
        let date = if is_time_of_day { "" } else { "%FT" };
        let pattern = match len {
            DAY => "%F".into(),
            MINUTE => format!("{date}%R"),
            SECOND => format!("{date}%T"),
            _ => format!("{date}%T%.{}f", (SECOND / len).ilog10()),
        };
        formatter.write_str(&calendar(start, &pattern))
    }
}

impl TryFrom<String> for Moment {
    type Error = MomentError;

    fn try_from(text: String) -> Result<Moment, MomentError> {
        text.parse()
    }
}

impl From<Moment> for String {
    fn from(moment: Moment) -> String {
        moment.to_string()
    }
}

fn parse(text: &str) -> Option<Interval> {
    let (whole, len, is_time_of_day) = match text.split_once(['T', 't', ' ']) {
        Some((_, clock)) => (text.to_owned(), last_unit(clock)?, false),
        None if text.contains(':') => {
            let zero = if text.find(':') == Some(1) { "0" } else { "" };
            let clock = format!("{zero}{}", text.trim_end_matches('Z'));
            (format!("1970-01-01T{clock}Z"), last_unit(&clock)?, true)
        }
        None => (format!("{}T00:00", text.parse::<civil::Date>().ok()?), DAY, false),
    };
    let start: Timestamp = whole.parse().or_else(|_| format!("{whole}Z").parse()).ok()?;
    Some(Interval { start: start.as_nanosecond().try_into().ok()?, len, is_time_of_day })
}

/// The nanoseconds in the last unit of a `clock` such as `06:15:00.25+01:00`.
fn last_unit(clock: &str) -> Option<u64> {
    let without_offset = clock.split(['+', '-', '[']).next()?;
    match without_offset.bytes().filter(u8::is_ascii_digit).count() as u32 {
        4 => Some(MINUTE),
        digits @ 6..=15 => Some(SECOND / 10u64.pow(digits - 6)),
        _ => None,
    }
}

pub(crate) fn calendar(nanoseconds: u64, pattern: &str) -> String {
    let time = Timestamp::from_nanosecond(nanoseconds.into());
    time.expect("64 bits end before the year 2600").strftime(pattern).to_string()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn moment(text: &str) -> Moment {
        text.parse().expect(text)
    }

    fn in_march(text: &str) -> u64 {
        moment(&format!("2026-03-{text}")).dated().unwrap().first
    }

    #[test]
    fn a_time_covers_all_of_its_last_unit() {
        let second = 1_700_000_000 * SECOND;
        for (text, first, len) in [
            ("1700000000000000001", second + 1, 1),
            ("1.7e18", second, 1),
            ("2023-11-14T23:13:20.000000001+01:00", second + 1, 1),
            ("2023-11-14 22:13:20.120", second + 120_000_000, 1_000_000),
            ("2023-11-14 22:13:20 UTC", second, SECOND),
            ("2023-11-14T17:13-05:00", second - 20 * SECOND, MINUTE),
            ("2023-11-14", second - second % DAY, DAY),
        ] {
            assert_eq!(
                moment(text).dated(),
                Some(Range { first, last: first + len - 1 }),
                "{text}"
            );
            assert_eq!(moment(&moment(text).to_string()), moment(text));
        }
    }

    #[test]
    fn impossible_times_are_refused() {
        for text in [
            "",
            "noon",
            "2026-02-30",
            "2026-02-29T10:00",
            "24:00",
            "7:60",
            "07:29+01:00",
            "1969-12-31",
        ] {
            assert_eq!(text.parse::<Moment>(), Err(MomentError::Malformed), "{text}");
        }
    }

    #[test]
    fn a_time_of_day_takes_its_date_from_the_run_only_if_one_fits() {
        for (clock, first, last, expected) in [
            ("7:29", "02T06:00", "02T12:00", Some("02T07:29")),
            ("13:00", "02T06:00", "02T12:00", Some("02T13:00")),
            ("23:00", "02T22:00", "03T02:00", Some("02T23:00")),
            ("01:00:30.5Z", "02T22:00", "03T02:00", Some("03T01:00:30.5")),
            ("12:00", "02T22:00", "03T02:00", None),
            ("07:29", "02T06:00", "03T12:00", None),
        ] {
            let times =
                moment(clock).in_run(Range { first: in_march(first), last: in_march(last) });
            assert_eq!(times.ok().map(|times| times.first), expected.map(in_march), "{clock}");
        }
    }

    #[test]
    fn a_count_in_another_unit_than_nanoseconds_is_refused() {
        let run = Range { first: in_march("02T06:00"), last: in_march("02T12:00") };
        for count in
            ["1130", "20260303", "1772431200", "1772431200000", "1772431200000000"].map(moment)
        {
            assert_eq!(times_between(None, Some(count), run), Err(MomentError::OtherUnit));
            assert!(times_between(None, Some(count), Range { first: 0, last: DAY }).is_ok());
        }
        assert!(times_between(Some(moment("0")), Some(moment("1772431200000000000")), run).is_ok());
    }

    #[test]
    fn the_time_in_a_recordings_name_means_the_last_day_that_fits() {
        for (text, first, last, expected) in [
            ("11:45", "02T11:45:50", "02T12:00", Some("02T11:45")),
            ("11:45:10", "02T11:45:50", "02T12:00", None),
            ("11:45", "01T09:00", "03T11:44", Some("02T11:45")),
            ("11:45", "02T11:46", "03T11:44", None),
            ("2026-03-01T11:45", "01T09:00", "03T12:00", Some("01T11:45")),
            ("2026-03-01T11:45", "02T09:00", "03T12:00", None),
        ] {
            let start = moment(text).last_start(in_march(first), in_march(last));
            assert_eq!(start, expected.map(in_march), "{text}");
        }
    }
}
