//! Following a flow from one recorded service into the next: `docs/users/across-services.md`.
//!
//! [`follow`] works in rounds. An ordinary query takes the flow through one recording, to its *far*
//! side: the outputs if sinks are asked for, or else the inputs. Where those bytes are on a connection
//! whose other end is recorded, they cross to that recording's *near* side, and the next round asks
//! about them there. Taint is a union, so this reaches the very bytes that one pass over all the
//! services would. No byte crosses twice, so it ends.
//!
//! No search can prove that a peer is unrecorded: it may be a service behind an address translator, or one
//! whose recorder has never been heard from. So a connection with no other end leaves a flow incomplete,
//! unless somebody has declared its peer as outside.
//!
//! One machine and a cluster differ only in their [`Site`]. All calls block.

mod address_book;
mod beginnings;
mod crossing;
mod flow;
mod follow;
mod outline;
mod pairing;
mod service;
mod side_by_side;
mod summary;
mod unpaired;

use contrail_api::Direction;
use contrail_query::sets::{Block, Malformed};
use contrail_query::{Grain, Observed, Peers, Policy, Query, Range, RunSet, Selector, Term};
use contrail_recording::{Recording, RecordingId, Side};
use serde::{Deserialize, Serialize};

pub use flow::{Flow, Part};
pub use follow::follow;
pub use outline::Outline;
pub use service::{Demand, Service, latest_time_asked};
pub use summary::{Chosen, SiftedPart, Totals};

/// How far apart the two ends of a connection may have seen it opened, unless one of them was stalled.
/// That covers the difference between their clocks.
pub const SKEW_NANOSECONDS: u64 = 10_000_000_000;
/// What a flow's runs may take in memory. It is enough for about a million.
pub const FLOW_BYTES_MAX: u64 = 48 << 20;
/// A saved query lists them all. Of more, a flow takes those that are nearest in time.
pub const SERVICES_MAX: usize = 1000;

/// Where a flow may go.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Scope {
    direction: Direction,
    policy: Policy,
    /// Of the ends that are wanted.
    times: Range,
    /// The first is the one that the question is about.
    services: Vec<Service>,
    /// The times, by any service's clock, at which some run was under way that has saved nothing yet.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    newcomers: Vec<Range>,
    /// Set if the first service is a longer length than the question's: how many inputs that has.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    inputs_asked: Option<u64>,
    /// The peers that are declared to be no recorded services.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    outside: Vec<Peers>,
    /// Set if runs were left out for their number. Those were all over by this time if sources are asked for,
    /// and otherwise began at it or later.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    horizon: Option<u64>,
}

/// Where recordings come from, and who answers queries.
pub trait Site: Sync {
    type Error: From<Error> + From<contrail_recording::Error> + Send;

    /// No thread holds two recordings, or one while it asks a query.
    fn open(&self, recording: RecordingId) -> Result<Recording, Self::Error>;

    /// Returns without an error only once `take` has had the whole answer.
    fn answer(
        &self,
        recording: RecordingId,
        query: &Query,
        take: &mut dyn FnMut(&Block) -> Result<(), Self::Error>,
    ) -> Result<(), Self::Error>;

    /// False only if no input that has expired can have reached the query's sinks.
    fn may_have_expired_sources(
        &self,
        recording: RecordingId,
        query: &Query,
    ) -> Result<bool, Self::Error>;

    fn queries_at_once(&self) -> usize;

    /// Is told what the flow takes in memory, which is at most [`FLOW_BYTES_MAX`].
    fn hold(&self, _bytes: u64) -> Result<(), Self::Error> {
        Ok(())
    }
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{0}")]
    BadQuestion(&'static str),
    #[error(
        "over {SERVICES_MAX} recordings may take part at once; choose among them by name, label or time"
    )]
    TooManyServices,
    #[error("the flow has over a million runs of bytes; ask about fewer bytes, or a shorter time")]
    TooLarge,
    #[error(transparent)]
    Malformed(#[from] Malformed),
}

impl Scope {
    /// `others` may come in any order, and more than once. Only ends within `times` are wanted.
    pub fn new(
        direction: Direction,
        policy: Policy,
        times: Range,
        mut start: Service,
        others: impl IntoIterator<Item = Service>,
    ) -> Result<Scope, Error> {
        // `times` already cover the lead of the start's clock, but not those of the others.
        let others = Vec::from_iter(others);
        let lead_at_the_end = |other: &Service| {
            let end = contrail_api::with_clock_lead(Range::only(times.last), other.clock_lead);
            let matters = other.recording != start.recording && other.times.overlaps(end);
            matters.then_some(other.clock_lead)
        };
        let lead = others.iter().filter_map(lead_at_the_end).max().unwrap_or_default();
        let times = contrail_api::with_clock_lead(times, lead);
        let mut scope = Scope {
            direction,
            policy,
            times,
            services: Vec::new(),
            newcomers: Vec::new(),
            inputs_asked: None,
            outside: Vec::new(),
            horizon: None,
        };
        if direction == Direction::Sources {
            // All that led to a sink is earlier than that.
            start.unsaved = None;
        }
        let Range { first, last } = scope.far_term().time;
        let possible = match direction {
            Direction::Sinks => Range { first: with_skew(start.times).first, last },
            Direction::Sources => Range { first, last: with_skew(start.times).last },
        };
        let may_take_part =
            |other: &Service| other.recording != start.recording && other.may_have_run_in(possible);
        scope.services.extend(others.into_iter().filter(may_take_part));
        scope.services.sort_by_key(|service| (service.times, service.recording.0));
        scope.services.dedup_by_key(|service| service.recording);
        scope.keep_nearest();
        scope.services.insert(0, start);
        let nearest =
            if direction == Direction::Sinks { start.times.first } else { start.times.last };
        if scope.covers(nearest) { Ok(scope) } else { Err(Error::TooManyServices) }
    }

    /// Leaves room for the question's own service.
    fn keep_nearest(&mut self) {
        let is_forward = self.direction == Direction::Sinks;
        // It grows with the distance, and is its own inverse.
        let distance = |time: u64| if is_forward { time } else { !time };
        let nearest_time = |service: &Service| {
            let ends = service.possible_times().flat_map(|times| [times.first, times.last]);
            ends.map(distance).min().expect("a service has its times")
        };
        let mut distances = Vec::from_iter(self.services.iter().map(nearest_time));
        distances.sort_unstable();
        if let Some(&too_far) = distances.get(SERVICES_MAX - 1) {
            self.services.retain(|service| nearest_time(service) < too_far);
            self.horizon = Some(distance(too_far));
        }
    }

    /// Whether no run has been left out that bears on the pairing of a connection which was opened at this time.
    fn covers(&self, opened: u64) -> bool {
        // The other end is within the skew, and its rivals are within as much again.
        let near = with_skew(with_skew(Range::only(opened)));
        self.horizon.is_none_or(|horizon| match self.direction {
            Direction::Sinks => near.last < horizon,
            Direction::Sources => near.first > horizon,
        })
    }

    /// Adds the times of the runs that have no recording yet.
    pub fn with_newcomers(self, runs: &[Range]) -> Scope {
        let mut times = RunSet::default();
        // A set of runs needs room for the number after each.
        runs.iter().map(|&run| with_skew(run)).for_each(|Range { first, last }| {
            times.add(&[Range { first, last: last.min(u64::MAX - 1) }]);
        });
        Scope { newcomers: times.into_runs(), ..self }
    }

    /// Declares more peers as outside.
    pub fn with_outside(mut self, declared: &[Peers]) -> Scope {
        for peers in declared {
            if !self.outside.contains(peers) {
                self.outside.push(*peers);
            }
        }
        self
    }

    /// For a question about a shorter length of the first service, which has so many `inputs`.
    pub fn asked_about_shorter_length(self, inputs: u64) -> Scope {
        Scope { inputs_asked: Some(inputs), ..self }
    }

    /// A copy of bounded size, which is good only for [`Scope::first_query`] and [`Scope::policy`].
    pub fn abridged(&self) -> Scope {
        let (services, newcomers, outside) = (self.services[..1].to_vec(), Vec::new(), Vec::new());
        Scope { services, newcomers, outside, ..*self }
    }

    /// What [`follow`] begins with, for a user's query.
    pub fn first_query(&self, mut query: Query) -> Result<Query, Error> {
        if query.grain != Grain::Byte {
            return Err(Error::BadQuestion("a flow is followed at the grain of bytes"));
        } else if query.ends {
            return Err(Error::BadQuestion("a flow needs rows, and cannot ask for `ends`"));
        }
        let far = match (self.direction, &query.observed) {
            (Direction::Sources, _) => &mut query.sources,
            (Direction::Sinks, Observed::Outputs) => &mut query.sinks,
            (Direction::Sinks, _) => {
                return Err(Error::BadQuestion("only outputs lead on to other services"));
            }
        };
        if *far != Selector::everything() {
            return Err(Error::BadQuestion(
                "a query across services cannot filter the side that it searches: leave out `sources` when looking for sources, or `sinks` when looking for sinks",
            ));
        }
        far.terms = vec![self.far_term()];
        Ok(query)
    }

    pub fn policy(&self) -> Policy {
        self.policy
    }

    pub fn recordings(&self) -> impl Iterator<Item = RecordingId> {
        self.services.iter().map(|service| service.recording)
    }

    pub fn service(&self, recording: RecordingId) -> Option<&Service> {
        self.services.iter().find(|service| service.recording == recording)
    }

    /// Bytes beyond the wanted time lead to no wanted end. But those short of it may.
    fn far_term(&self) -> Term {
        let Range { first, last } = with_skew(self.times);
        let time = match self.direction {
            Direction::Sinks => Range { first: 0, last },
            Direction::Sources => Range { first, last: u64::MAX },
        };
        Term { time, ..Term::EVERYTHING }
    }

    fn open<S: Site>(&self, site: &S, service: usize) -> Result<Recording, S::Error> {
        site.open(self.services[service].recording)
    }
}

/// The side that is asked for.
pub fn far_side(direction: Direction) -> Side {
    if direction == Direction::Sinks { Side::Outputs } else { Side::Inputs }
}

fn near_side(direction: Direction) -> Side {
    if direction == Direction::Sinks { Side::Inputs } else { Side::Outputs }
}

fn with_skew(Range { first, last }: Range) -> Range {
    Range {
        first: first.saturating_sub(SKEW_NANOSECONDS),
        last: last.saturating_add(SKEW_NANOSECONDS),
    }
}
