//! The time in "the recording of routing-7 at 11:45".

use std::{collections::HashMap, str::FromStr};

use contrail_api::SavedRecording;
use jiff::civil;

use crate::values;

const SECOND: u64 = 1_000_000_000;
const DAY: u64 = 86_400 * SECOND;

/// A time stands for the whole minute or second that it names.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Moment {
    /// In nanoseconds: since 1970, or since midnight in UTC.
    start: u64,
    len: u64,
    is_time_of_day: bool,
}

impl FromStr for Moment {
    type Err = String;

    fn from_str(text: &str) -> Result<Moment, String> {
        let has_seconds =
            text.split(['+', 'Z']).next().is_some_and(|time| time.matches(':').count() > 1);
        let len = if text.contains(':') && !has_seconds { 60 * SECOND } else { SECOND };
        let is_time_of_day = text.chars().all(|each| each.is_ascii_digit() || each == ':');
        match text.parse::<civil::Time>() {
            Ok(time) if is_time_of_day && text.contains(':') => {
                let start = time.duration_since(civil::Time::midnight()).as_nanos() as u64;
                Ok(Moment { start, len, is_time_of_day })
            }
            _ => match values::time(text) {
                Ok(time) => Ok(Moment { start: time.0, len, is_time_of_day: false }),
                Err(_) => Err("expected a time in UTC, such as 11:45 or 2026-03-02T11:45".into()),
            },
        }
    }
}

impl Moment {
    /// The claims whose runs span the moment. A time of day means the last day on which any of
    /// the same owner's does, so that nobody's claims can hide another's.
    pub(crate) fn select(self, mut claims: Vec<&SavedRecording>) -> Vec<&SavedRecording> {
        let within = |claim: &SavedRecording| self.within(claim.first_time?.0, claim.last_time?.0);
        let mut latest: HashMap<&str, Option<u64>> = HashMap::new();
        for &claim in &claims {
            let known = latest.entry(&claim.owner).or_default();
            *known = within(claim).max(*known);
        }
        claims.retain(|claim| within(claim).is_some() && within(claim) == latest[&*claim.owner]);
        claims
    }

    /// When the moment last begins, of the times that it overlaps `first..=last`.
    fn within(self, first: u64, last: u64) -> Option<u64> {
        let since_start = last.checked_sub(self.start)?;
        let start = if self.is_time_of_day { last - since_start % DAY } else { self.start };
        (first < start.saturating_add(self.len)).then_some(start)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_moment_is_its_whole_minute_on_the_last_day_that_fits() {
        let at = |text| values::time(&format!("2026-03-{text}")).unwrap().0;
        let within = |moment: &str, first, last| {
            moment.parse::<Moment>().unwrap().within(at(first), at(last))
        };
        assert_eq!(within("11:45", "02T11:45:50", "02T12:00"), Some(at("02T11:45")));
        assert_eq!(within("11:45:10", "02T11:45:50", "02T12:00"), None);
        assert_eq!(within("11:45", "01T09:00", "03T11:44"), Some(at("02T11:45")));
        assert_eq!(within("11:45", "02T11:46", "03T11:44"), None);
        assert_eq!(within("2026-03-01T11:45", "01T09:00", "03T12:00"), Some(at("01T11:45")));
        assert_eq!(within("2026-03-01T11:45", "02T09:00", "03T12:00"), None);
        assert!("noon".parse::<Moment>().is_err());
    }
}
