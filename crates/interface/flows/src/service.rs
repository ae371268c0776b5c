//! What a recording has of its run, and what it may lack.
//!
//! To find no other end for a connection proves nothing while some run lacks the time of its opening,
//! because that has not been saved yet, or has expired. `journal/flows-through-parts-of-runs.md` has the
//! other rules that were weighed.

use contrail_api::{Big, Direction, Gaps, KnownSpan, LengthCounts};
use contrail_query::{Observed, Query, Range};
use contrail_recording::{Ending, Error, Recording, RecordingId, Side};
use serde::{Deserialize, Serialize};

use crate::{SKEW_NANOSECONDS, with_skew};

const SECOND: u64 = 1_000_000_000;
/// A run that has saved since the question came has all that happened before the question, whatever
/// its clock says. So only its very end is in doubt.
const DOUBT_AFTER_A_SAVE: u64 = SECOND;
/// What follows from an event at once is taken to have happened within this.
const REACTION_TIME: u64 = SECOND;

/// What a question needs of the runs that may take part.
#[derive(Clone, Copy, Debug)]
pub struct Demand {
    pub direction: Direction,
    /// Of the ends that are wanted.
    pub times: Range,
    /// When the question came.
    pub asked_at: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Service {
    pub recording: RecordingId,
    /// Holds the times of all its connections.
    pub times: Range,
    /// It is a length of a run that may get longer ones.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub can_grow: bool,
    /// The times, by any service's clock, at which its run may have done what is not saved yet.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unsaved: Option<Range>,
    /// The times at which its run may have done what has expired.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub expired: Option<Range>,
    /// What it lacks that a flow needs once it has entered it, since a service can keep bytes for any time.
    #[serde(default, skip_serializing_if = "Gaps::is_empty")]
    pub gaps: Gaps,
    /// With these, the [`Site`](crate::Site) may open a later length in its place, whose further events are ignored.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub counts: Option<LengthCounts>,
    /// See [`KnownSpan::clock_lead`]. A scope takes it into its times, so it is not stored.
    #[serde(skip)]
    pub clock_lead: u64,
}

impl Service {
    /// One that lacks nothing.
    pub fn new(recording: RecordingId, times: Range) -> Service {
        let (can_grow, unsaved, expired, gaps, counts) = Default::default();
        Service { recording, times, can_grow, unsaved, expired, gaps, counts, clock_lead: 0 }
    }

    /// No event of this length has such a number, or a greater one.
    pub(crate) fn event_limit(&self, side: Side) -> u64 {
        self.counts.map_or(u64::MAX, |counts| counts.events(side))
    }

    /// `opened` is its recording, or the later length that stands in for that.
    pub(crate) fn is_unfinished(&self, opened: &Recording) -> bool {
        self.can_grow || opened.facts().end == Ending::CutShort
    }

    /// Its `times`, and those after them in which it was idle.
    pub(crate) fn known_times(&self) -> Range {
        let idle_until = self.unsaved.map_or(0, |times| times.first);
        Range { last: self.times.last.max(idle_until), ..self.times }
    }

    /// Whether its run may have had an event at this time or later that the flow needs, and that is not saved.
    pub(crate) fn may_lack_events_from(&self, time: u64) -> bool {
        self.gaps.unsaved_after.is_some() || self.unsaved.is_some_and(|it| time >= it.first)
    }

    pub(crate) fn may_have_run_in(&self, times: Range) -> bool {
        self.possible_times().any(|it| it.overlaps(times))
    }

    pub(crate) fn possible_times(&self) -> impl Iterator<Item = Range> {
        [Some(self.times), self.unsaved, self.expired].into_iter().flatten()
    }
}

/// In its methods, `earlier` is the run's span as it was when the question came.
impl Demand {
    pub fn service(
        &self,
        recording: RecordingId,
        span: KnownSpan,
        earlier: Option<KnownSpan>,
    ) -> Service {
        let mut service = Service::new(recording, span.events);
        service.clock_lead = span.clock_lead;
        service.expired = span.expired.map(with_skew);
        if self.direction == Direction::Sources {
            service.gaps.expired_before = span.gaps_in(with_skew(self.reach())).expired_before;
        }
        if let Some(Range { first: saved_until, last: end }) = span.unsaved {
            let first = saved_until.saturating_sub(doubt(span, earlier));
            // A run may serve on after a later one has taken its name, as in a rolling deployment.
            let last = span.replaced.map_or(end, |times| times.last);
            (service.can_grow, service.unsaved) = (true, Some(Range { first, last }));
            // A run that is over can seem saved beyond the question, if its clock was ahead.
            let has_caught_up =
                end == u64::MAX && has_saved_since(span, earlier) && saved_until >= self.asked_at;
            if self.direction == Direction::Sinks && !has_caught_up && first <= self.times.last {
                service.gaps.unsaved_after = Some(Big(saved_until));
            }
        }
        service
    }

    /// Whether a run that is still saving has yet to save what the flow needs. `latest_sink` is that of
    /// [`latest_time_asked`], or any later time.
    pub fn must_wait_for(
        &self,
        span: KnownSpan,
        earlier: Option<KnownSpan>,
        latest_sink: u64,
    ) -> bool {
        let further_doubt = doubt(span, earlier) - DOUBT_AFTER_A_SAVE;
        span.is_about_to_save(self.time_to_save(latest_sink).saturating_add(further_doubt))
    }

    /// A run that has saved this time since the question came lacks nothing that the flow needs.
    pub fn time_to_save(&self, latest_sink: u64) -> u64 {
        let latest = match self.direction {
            Direction::Sinks => self.asked_at.min(self.times.last.saturating_add(REACTION_TIME)),
            Direction::Sources => latest_sink.saturating_add(REACTION_TIME),
        };
        latest.saturating_add(DOUBT_AFTER_A_SAVE)
    }

    /// The same for a run of these `times` that has saved nothing yet.
    pub fn must_wait_for_newcomer(&self, times: Range, latest_sink: u64) -> bool {
        let span = KnownSpan::of_newcomer(times);
        self.must_wait_for(span, Some(span), latest_sink)
    }

    /// A flow back to the wanted times may pass through any later one.
    fn reach(&self) -> Range {
        Range { first: self.times.first, last: u64::MAX }
    }
}

/// No sink of the query is later.
pub fn latest_time_asked(recording: &Recording, query: &Query) -> Result<u64, Error> {
    let is_about_outputs = query.observed == Observed::Outputs;
    let numbers = query.sinks.terms.iter().map(|term| term.events.last);
    let last = numbers.max().filter(|&last| is_about_outputs && last < recording.facts().outputs);
    let event =
        last.map(|last| recording.event(Side::Outputs, contrail_machine::EventNumber(last)));
    let end = recording.manifest().times().unwrap_or_default().1;
    Ok(event.transpose()?.flatten().map_or(end, |event| event.time).0)
}

/// How long before a run's `saved_until` another clock may put something that it has not saved.
fn doubt(span: KnownSpan, earlier: Option<KnownSpan>) -> u64 {
    if has_saved_since(span, earlier) { DOUBT_AFTER_A_SAVE } else { SKEW_NANOSECONDS }
}

fn has_saved_since(span: KnownSpan, earlier: Option<KnownSpan>) -> bool {
    let saved_until = |span: KnownSpan| span.unsaved.map(|times| times.first);
    saved_until(span) > earlier.and_then(saved_until)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_run_that_was_cut_short_while_its_clock_was_ahead_has_not_caught_up() {
        let span = KnownSpan::of_newcomer(Range { first: 2000, last: 2001 });
        let demand = Demand { direction: Direction::Sinks, times: Range::ALL, asked_at: 1000 };
        let service = demand.service(RecordingId([0; 32]), span, None);
        assert_eq!(service.gaps.unsaved_after, Some(Big(2000)));
    }

    #[test]
    fn a_flow_ends_later_by_the_lead_of_a_service_that_was_running_at_its_end() {
        let service = |id, last, clock_lead| Service {
            clock_lead,
            ..Service::new(RecordingId([id; 32]), Range { first: 0, last })
        };
        let (wanted, others) =
            (Range { first: 0, last: 100 }, [service(1, 500, 30), service(2, 99, 50)]);
        let policy = contrail_query::Policy::Table;
        let scope = crate::Scope::new(Direction::Sinks, policy, wanted, service(0, 500, 0), others);
        assert_eq!(scope.unwrap().times, Range { first: 0, last: 130 });
    }
}
