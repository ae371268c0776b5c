//! The span of time for which a recording has all of its run's events.
//!
//! To find nothing proves something only within that span. Flows, searches and questions about an
//! instant all take it from here, for folders and for clusters.

use std::{collections::HashSet, fmt, time::Duration};

use contrail_query::Range;
use contrail_recording::{Ending, Recording};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Big, RecordingFilter, SavedRecording, moment::calendar};

/// How long a question waits for live runs to save. A recorder sends every 3 to 8 s, and a client gives
/// a node 20 s.
pub const SAVES_WAIT_MAX: Duration = Duration::from_secs(10);
pub const SAVES_POLL_PERIOD: Duration = Duration::from_millis(500);
/// A run that has been silent for longer is not waited for.
pub const SAVING_PAUSE_NANOSECONDS_MAX: u64 = 30_000_000_000;
/// A run may be older than its known start: clocks differ, and some recorders only give the time of their upload.
const LATE_START_NANOSECONDS_MAX: u64 = 3_600_000_000_000;

/// The span lies between the two parts that the recording may lack.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KnownSpan {
    /// From the recording's first event to its last.
    pub events: Range,
    /// When the run may have had events that have expired.
    pub expired: Option<Range>,
    /// When it may have had events that are not saved. That has no end unless the run is known to be over.
    pub unsaved: Option<Range>,
    /// The rest of its life, if that ends only because a later run took the name. The two may serve side
    /// by side, as in a rolling deployment.
    pub replaced: Option<Range>,
    /// The most nanoseconds by which an event's time is too late, since the clock was set back.
    pub clock_lead: u64,
}

/// What is known of a run beyond its recording, in nanoseconds since 1970.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Lifetime {
    pub began: Option<u64>,
    /// Up to this time, its recorder has seen no event that the recording lacks.
    pub idle_until: Option<u64>,
    /// By this time, its service had stopped.
    pub over_by: Option<u64>,
    /// When a later run took its name, if nothing has been heard from it since.
    pub replaced_at: Option<u64>,
}

/// What a recording lacks of the time that was asked about.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Gaps {
    /// The run's events before this time have expired.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub expired_before: Option<Big>,
    /// Its events after this time are not saved.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unsaved_after: Option<Big>,
}

/// The moment of a search. No two clocks need agree on it, so a run has reached it only once it has saved since.
#[derive(Clone, Debug)]
pub struct Present {
    asked_at: u64,
    /// How far each run was saved at first.
    saved_until: HashSet<u64>,
}

pub fn unix_nanoseconds() -> u64 {
    std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as u64
}

impl KnownSpan {
    pub async fn of_recording(
        recording: &Recording,
        lifetime: Lifetime,
    ) -> Result<KnownSpan, contrail_recording::Error> {
        let events = recording.time_span().await?;
        let events = events.map(|(first, last)| Range { first: first.0, last: last.0 });
        let lacks = [!recording.start().is_zero(), recording.facts().end == Ending::CutShort];
        let clock_lead = recording.facts().clock_lead;
        Ok(KnownSpan { clock_lead, ..KnownSpan::new(events, lacks, lifetime) })
    }

    /// `claim` is at its freshest length. `all` has each namesake that the user may read, whatever was chosen.
    pub fn of_claim<'a>(
        claim: &SavedRecording,
        all: impl IntoIterator<Item = &'a SavedRecording>,
    ) -> KnownSpan {
        let events = claim.first_time.zip(claim.last_time);
        let events = events.map(|(Big(first), Big(last))| Range { first, last });
        let lacks = [claim.facts.kept_from.is_some(), claim.is_unfinished()];
        let clock_lead = claim.facts.clock_lead.unwrap_or_default().0;
        KnownSpan { clock_lead, ..KnownSpan::new(events, lacks, claim.lifetime(all)) }
    }

    /// For a run of these `times` that has saved nothing.
    pub fn of_newcomer(times: Range) -> KnownSpan {
        KnownSpan {
            events: Range::only(0),
            expired: None,
            unsaved: Some(times),
            replaced: None,
            clock_lead: 0,
        }
    }

    pub fn gaps_in(&self, times: Range) -> Gaps {
        // The span includes the times of its own first event and last.
        let expired = self.expired.filter(|it| it.overlaps(times) && times.first < it.last);
        let unsaved = self.unsaved.map(|it| Range { last: self.replaced.unwrap_or(it).last, ..it });
        let unsaved = unsaved.filter(|it| it.overlaps(times) && times.last > it.first);
        Gaps {
            expired_before: expired.map(|it| Big(it.last)),
            unsaved_after: unsaved.map(|it| Big(it.first)),
        }
    }

    /// Fails unless the recording shows what the machine held at `time`.
    pub fn check_instant(&self, time: u64) -> Result<(), String> {
        let expired_before = self.expired.map(|it| Big(it.last)).filter(|it| time < it.0);
        let unsaved_after = self.unsaved.map(|it| Big(it.first)).filter(|it| time > it.0);
        match (Gaps { expired_before, unsaved_after }) {
            gaps if gaps.is_empty() => Ok(()),
            gaps => Err(format!("nothing is known of that time, since the run {gaps}")),
        }
    }

    /// Whether the run seems to be saving, and has yet to save `time`.
    pub fn is_about_to_save(&self, time: u64) -> bool {
        self.is_about_to_save_at(unix_nanoseconds(), time)
    }

    fn is_about_to_save_at(&self, now: u64, time: u64) -> bool {
        self.unsaved.is_some_and(|Range { first: saved_until, last }| {
            saved_until < time
                && last == u64::MAX
                && now.abs_diff(saved_until) < SAVING_PAUSE_NANOSECONDS_MAX
        })
    }

    fn new(
        events: Option<Range>,
        [lacks_start, lacks_end]: [bool; 2],
        Lifetime { began, idle_until, over_by, replaced_at }: Lifetime,
    ) -> KnownSpan {
        let saved_until = events.map(|it| it.last).max(idle_until).or(began).unwrap_or_default();
        let kept_from = events.map_or(saved_until, |it| it.first);
        // An upload that began later is a copy, which does not tell when its run began.
        let began = began.filter(|&time| time <= kept_from).unwrap_or_default();
        // A run that was heard from later was not over.
        let over_by = over_by.filter(|&time| time > saved_until).unwrap_or(u64::MAX);
        let replaced_at =
            replaced_at.filter(|&time| lacks_end && saved_until < time && time < over_by);
        KnownSpan {
            events: events.unwrap_or(Range::only(0)),
            expired: lacks_start.then_some(Range {
                first: began.saturating_sub(LATE_START_NANOSECONDS_MAX),
                last: kept_from,
            }),
            unsaved: lacks_end
                .then_some(Range { first: saved_until, last: replaced_at.unwrap_or(over_by) }),
            clock_lead: 0,
            replaced: replaced_at.map(|first| Range { first, last: over_by }),
        }
    }
}

impl Present {
    pub fn new(asked_at: u64, runs: &[KnownSpan]) -> Present {
        Present {
            asked_at,
            saved_until: runs.iter().filter_map(|run| Some(run.unsaved?.first)).collect(),
        }
    }

    /// Whether any of the runs is about to save more of what a search up to `last` needs.
    pub fn must_wait_for(&self, runs: &[KnownSpan], last: u64) -> bool {
        runs.iter()
            .any(|run| run.is_about_to_save_at(self.asked_at, last.min(self.time_for(&[*run]))))
    }

    /// It lies beyond all that is saved of the runs that have stood still.
    pub fn time_for(&self, runs: &[KnownSpan]) -> u64 {
        let ends = runs.iter().filter_map(|run| self.saved_until.get(&run.unsaved?.first));
        ends.map(|end| end.saturating_add(1)).fold(self.asked_at, u64::max)
    }
}

impl SavedRecording {
    /// Nothing is known beyond a length that is no run's newest.
    /// `list` gives the claims that fit a filter, and that the user may read.
    pub async fn lifetime_of<E, F: Future<Output = Result<Vec<SavedRecording>, E>>>(
        id: &str,
        list: impl Fn(RecordingFilter) -> F,
    ) -> Result<Lifetime, E> {
        let holders = list(RecordingFilter::with_id(id)).await?;
        let mut names = HashSet::new();
        for name in holders.iter().map(SavedRecording::requested_name) {
            if names.insert(name) {
                let all = list(RecordingFilter::going_by(name)).await?;
                let mut newest = all.iter().cloned().map(SavedRecording::freshest);
                if let Some(claim) = newest.find(|claim| claim.id == id) {
                    return Ok(claim.lifetime(&all));
                }
            }
        }
        Ok(Lifetime::default())
    }

    fn lifetime<'a>(&self, all: impl IntoIterator<Item = &'a SavedRecording>) -> Lifetime {
        let start = |other: &SavedRecording| match (other.facts.kept_from, other.first_time) {
            (None, Some(Big(first))) => first,
            _ => other.started(),
        };
        let namesakes = all.into_iter().take_while(|_| self.is_unfinished());
        let namesakes = namesakes.filter(|it| it.is_namesake_of(self));
        let heard_at = [self.saved_until, self.last_time].iter().flatten().map(|it| it.0).max();
        Lifetime {
            began: Some(self.started()),
            idle_until: self.saved_until.map(|time| time.0),
            over_by: self.over_by.map(|time| time.0),
            replaced_at: namesakes.map(start).filter(|&start| Some(start) > heard_at).min(),
        }
    }
}

impl Gaps {
    pub fn is_empty(&self) -> bool {
        *self == Gaps::default()
    }

    /// A name also stands for its [later runs](crate::Named::later_runs), so a search of these `times` lacks theirs.
    pub fn with_later_runs(self, later_runs: Option<Range>, times: Range) -> Gaps {
        let began = later_runs.filter(|it| it.overlaps(times)).map(|it| it.first);
        let unsaved_after = self.unsaved_after.map(|it| it.0).into_iter().chain(began).min();
        Gaps { unsaved_after: unsaved_after.map(Big), ..self }
    }
}

/// Goes after the run's name, as in "shop is saved only up to ...".
impl fmt::Display for Gaps {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let told = |(words, time): (&str, Option<Big>)| {
            Some(format!("{words} {}", calendar(time?.0, "%FT%T%.3f")))
        };
        let parts = [
            ("has expired before", self.expired_before),
            ("is saved only up to", self.unsaved_after),
        ];
        formatter.write_str(&Vec::from_iter(parts.into_iter().filter_map(told)).join(", and "))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: u64 = 3_600_000_000_000;

    /// An unfinished run with events in these hours.
    fn run(name: &str, first: u64, last: u64) -> SavedRecording {
        let claim = serde_json::json!({
            "id": name, "claim": format!("{first:08}"), "name": name, "owner": "ann", "readers": [],
            "uploaded_unix_seconds": 0, "chunks": 0, "stored_bytes": "0",
            "first_time": Big(first * HOUR), "last_time": Big(last * HOUR),
            "saved_until": Big(last * HOUR),
            "facts": {
                "instructions": "0", "inputs": "0", "input_bytes": "0", "outputs": "0",
                "output_bytes": "0", "output_sha256": "", "end": "cut_short",
            },
        });
        serde_json::from_value(claim).unwrap()
    }

    #[test]
    fn a_run_whose_clock_is_ahead_has_reached_the_present_only_once_it_has_saved_again() {
        let saved_until = |time| {
            let claim = SavedRecording { saved_until: Some(Big(time)), ..run("shop", 1, 2) };
            [KnownSpan::of_claim(&claim, &[])]
        };
        let present = Present::new(3 * HOUR - 20_000_000_000, &saved_until(3 * HOUR));
        for (runs, lags) in [(saved_until(3 * HOUR), true), (saved_until(3 * HOUR + 1), false)] {
            let gaps = runs[0].gaps_in(Range { first: 0, last: present.time_for(&runs) });
            assert_eq!([present.must_wait_for(&runs, u64::MAX), !gaps.is_empty()], [lags; 2]);
            assert!(!present.must_wait_for(&runs, 2 * HOUR));
        }
    }

    #[test]
    fn only_the_suffix_of_its_claim_makes_a_run_a_namesake() {
        assert!(run("shop~00000001", 1, 2).is_namesake_of(&run("shop", 3, 4)));
        assert!(run("shop~eu~00000001", 1, 2).is_namesake_of(&run("shop~eu", 3, 4)));
        for other in ["shop~us", "shop"] {
            assert!(!run("shop~eu", 1, 2).is_namesake_of(&run(other, 3, 4)));
            assert!(!run("shop~20260302", 1, 2).is_namesake_of(&run(other, 3, 4)));
        }
    }

    #[test]
    fn a_silent_run_stays_in_doubt_until_it_is_known_to_be_over() {
        let (names, from) = (Some("shop~*".into()), Some(Big(50 * HOUR)));
        let filter = RecordingFilter { names, from, ..RecordingFilter::default() };
        let gaps = |claims| {
            let runs = filter.runs_among(claims).into_iter();
            Vec::from_iter(runs.map(|(_, span)| span.gaps_in(filter.times()).to_string()))
        };
        let (silent, told) =
            (run("shop~00000001", 1, 2), ["is saved only up to 1970-01-01T02:00:00.000"]);
        assert_eq!(gaps(vec![silent.clone()]), told);
        assert_eq!(gaps(vec![SavedRecording { saved_until: None, ..silent.clone() }]), told);
        assert_eq!(gaps(vec![silent.clone(), run("shop", 51, 60)]), told);
        assert_eq!(gaps(vec![silent.clone(), run("shop", 49, 60)]), told);
        assert_eq!(gaps(vec![silent.clone(), run("shop", 3, 60)]), told);
        let over_by = |hour| SavedRecording { over_by: Some(Big(hour * HOUR)), ..silent.clone() };
        assert_eq!(gaps(vec![over_by(51), run("shop", 3, 60)]), told);
        assert_eq!(gaps(vec![over_by(1), run("shop", 3, 60)]), told);
        assert_eq!(gaps(vec![over_by(49), run("shop", 48, 60)]), [""; 0]);
        assert_eq!(gaps(vec![over_by(49)]), [""; 0]);
    }
}
