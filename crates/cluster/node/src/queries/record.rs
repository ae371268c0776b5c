//! A saved query or link, and the rules by which it changes hands.

use std::time::{SystemTime, UNIX_EPOCH};

use contrail_api::{
    AnswerSummary, ApiError, ErrorCode, JobKind, Progress, QueryFilter, QueryState, QueryStatus,
    Spec,
};
use contrail_engine::{Engine, Failure, QueryId, Run, Source};
use contrail_peers::{Member, PeerId};
use contrail_query::{Policy, Query, Selector};
use contrail_recording::RecordingId;
use serde::{Deserialize, Serialize};

use super::query_store::link_key;
use super::sinks::Sinks;

/// From this many deaths on, a query gets a coordinator that has no other suspect, so that a
/// guilty one cannot take an innocent one down with it to the end.
pub(super) const DEATHS_TO_SUSPECT: usize = 3;
pub(super) const DEATHS_TO_FAIL: usize = 6;
const LOST_COORDINATORS_MAX: usize = 4 * DEATHS_TO_FAIL;
/// How many transient failures a query that can only end as done may have before a failure is believed.
const SECOND_TRIES_MAX: u32 = 2;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Record {
    #[serde(default)]
    pub(super) kind: JobKind,
    pub(super) user: String,
    /// An administrator could issue tokens for any number of users, and so is held to no share.
    #[serde(default)]
    pub(super) by_administrator: bool,
    /// The etcd key: for a query a hash of what the user sent, and for a link its [`link_key`].
    pub(super) idempotency_key: String,
    pub(super) recording: RecordingId,
    #[serde(with = "contrail_query::json")]
    pub(super) query: Query,
    /// It is not to use the linked graph.
    #[serde(default)]
    pub(super) cold: bool,
    pub(super) share: Share,
    /// Times are only ever shown. No decision depends on a wall clock.
    pub(super) submitted_unix_milliseconds: u64,
    pub(super) coordinator: String,
    pub(super) attempts: u32,
    pub(super) failures: FailureHistory,
    /// A reader may have been told that this is the whole answer, before it was stored.
    #[serde(default)]
    pub(super) committed_digest: Option<AnswerSummary>,
    /// Never changes once it is there.
    pub(super) ending: Option<Ending>,
    /// It is done, but its answer was lost or never stored, and is being computed again.
    pub(super) repairing: bool,
}

/// The part of the cluster's capacity that a query reserved, from 0 to 1.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Share(pub(super) f64);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Ending {
    pub(super) outcome: Result<AnswerSummary, ApiError>,
    pub(super) progress: Option<Progress>,
    pub(super) unix_milliseconds: u64,
}

/// What has gone wrong since the query last got further than ever before.
///
/// Nobody can tell whether a dead coordinator was killed by its query. But a query that does kill
/// stops at the same place each time, and one that is merely unlucky keeps advancing.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct FailureHistory {
    /// The last coordinator, unless it let go in good order.
    holder: Option<PeerId>,
    /// Earlier ones that did not.
    lost: Vec<PeerId>,
    /// Attempts that ended in a way that the next may not, as when the store is out of reach.
    pub(super) transient_failures: u32,
    furthest: Advance,
}

/// How far an attempt has come. It is compared field by field.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Advance {
    answer_bytes: u64,
    epochs_crossed: u32,
    instructions: u64,
}

impl Record {
    pub(super) fn new(
        user: String,
        idempotency_key: String,
        recording: RecordingId,
        query: Query,
    ) -> Record {
        Record {
            kind: JobKind::Query,
            user,
            by_administrator: false,
            idempotency_key,
            recording,
            query,
            cold: false,
            share: Share::default(),
            submitted_unix_milliseconds: unix_milliseconds(),
            coordinator: String::new(),
            attempts: 0,
            failures: FailureHistory::default(),
            committed_digest: None,
            ending: None,
            repairing: false,
        }
    }

    /// Its query has no sinks, so a node of a release that knows no saved links only ends it.
    pub(super) fn link(user: String, recording: RecordingId, policy: Policy) -> Record {
        let query = Query { policy, sinks: Selector { terms: Vec::new() }, ..Query::default() };
        let key = link_key(recording, policy);
        Record { kind: JobKind::Link, ..Record::new(user, key, recording, query) }
    }

    pub(super) fn is_link(&self) -> bool {
        self.kind == JobKind::Link
    }

    pub(super) async fn admit(&self, engine: &Engine, id: QueryId) -> Result<Run, Failure> {
        let (recording, query) = (self.recording, self.query.clone());
        match self.kind {
            JobKind::Query => engine.admit(id, recording, query, self.source()).await,
            JobKind::Link => engine.admit_link(id, recording, query.policy).await,
        }
    }

    pub(super) async fn resume(&self, engine: &Engine, id: QueryId) -> Result<Run, Failure> {
        let (recording, query) = (self.recording, self.query.clone());
        match self.kind {
            JobKind::Query => {
                engine.resume(id, self.attempts, recording, query, self.source()).await
            }
            JobKind::Link => engine.resume_link(id, recording, query.policy).await,
        }
    }

    pub(super) async fn sinks(&self, engine: &Engine) -> Result<Sinks, Failure> {
        let found = Sinks::find(engine.open(self.recording).await?, self.query.clone()).await;
        found.map_err(contrail_engine::failure)
    }

    pub(super) fn is_on_demand(&self) -> bool {
        let answer = self.ending.as_ref().and_then(|ending| ending.outcome.as_ref().ok());
        answer.is_some_and(|answer| answer.on_demand)
    }

    pub(super) fn source(&self) -> Source {
        if self.cold { Source::Replay } else { Source::GraphIfLinked }
    }

    pub(super) fn needs_coordinator(&self) -> bool {
        self.ending.is_none() || self.repairing
    }

    pub(super) fn taken_by(mut self, member: &Member) -> Record {
        self.attempts += 1;
        self.failures.pass_to(member.peer.id);
        self.repairing = self.ending.is_some();
        if !self.repairing {
            self.coordinator.clone_from(&member.view.name);
        }
        self
    }

    /// A repair leaves the first ending as it was. A query whose answer's digest was committed is done
    /// whatever stops it, and if that answer was never stored, it counts as lost.
    pub(super) fn ended(
        mut self,
        outcome: Result<AnswerSummary, ApiError>,
        progress: Option<Progress>,
    ) -> Record {
        self.ending.get_or_insert(Ending {
            outcome: self.committed_digest.clone().map_or(outcome, Ok),
            progress,
            unix_milliseconds: unix_milliseconds(),
        });
        Record { repairing: false, failures: FailureHistory::default(), ..self }
    }

    pub(super) fn is_owed_another_try(&self) -> bool {
        (self.committed_digest.is_some() || self.repairing)
            && self.failures.transient_failures < SECOND_TRIES_MAX
    }

    /// A query that is done cannot fail any more. Its answer can only be lost.
    pub(super) fn told_to_readers(&self, error: ApiError) -> ApiError {
        if self.state() != QueryState::Done {
            return error;
        }
        let reason =
            format!("the answer is not in the store, and computing it again failed: {error}");
        ApiError::new(ErrorCode::AnswerLost, reason)
    }

    pub(super) fn state(&self) -> QueryState {
        self.ending.as_ref().map_or(QueryState::Running, |ending| state_of(&ending.outcome))
    }

    pub(super) fn fits(&self, filter: &QueryFilter) -> bool {
        filter.kind.unwrap_or_default() == self.kind
            && filter.user.as_ref().is_none_or(|user| *user == self.user)
            && filter.state.is_none_or(|state| state == self.state())
    }

    pub(super) fn status(self, id: QueryId) -> QueryStatus {
        let ending = self.ending.as_ref();
        QueryStatus {
            id: id.to_string(),
            kind: self.kind,
            state: self.state(),
            recording: self.recording.to_string(),
            query: Spec::new(&self.query),
            attempts: self.attempts,
            submitted_unix_milliseconds: self.submitted_unix_milliseconds.into(),
            ended_unix_milliseconds: ending.map(|ending| ending.unix_milliseconds.into()),
            progress: ending.and_then(|ending| ending.progress.clone()),
            answer: ending.and_then(|ending| ending.outcome.clone().ok()),
            error: ending.and_then(|ending| ending.outcome.clone().err()),
            user: self.user,
            coordinator: self.coordinator,
        }
    }
}

impl FailureHistory {
    pub(super) fn lost(&self) -> &[PeerId] {
        &self.lost
    }

    /// The lost coordinators that are no longer members. One that was only paused is no death.
    pub(super) fn deaths(&self, is_member: impl Fn(PeerId) -> bool) -> usize {
        self.lost.iter().filter(|&&node| !is_member(node)).count()
    }

    pub(super) fn let_go(&mut self) {
        self.holder = None;
    }

    pub(super) fn is_clear(&self) -> bool {
        self.lost.is_empty() && self.transient_failures == 0
    }

    /// Forgives everything, and says so, if `progress` is further than any before it.
    pub(super) fn forgive(&mut self, progress: &Progress) -> bool {
        let crossed = [progress.forward_epochs, progress.backward_epochs];
        let advance = Advance {
            answer_bytes: progress.answer_bytes.0,
            epochs_crossed: crossed.into_iter().flatten().sum(),
            instructions: progress.instructions_done.0,
        };
        let is_further = advance > self.furthest;
        if is_further {
            *self = FailureHistory {
                holder: self.holder,
                furthest: advance,
                ..FailureHistory::default()
            };
        }
        is_further
    }

    fn pass_to(&mut self, successor: PeerId) {
        if let Some(node) = self.holder.replace(successor) {
            self.lost.retain(|&earlier| earlier != node);
            self.lost.insert(0, node);
            self.lost.truncate(LOST_COORDINATORS_MAX);
        }
    }
}

pub(super) fn state_of(outcome: &Result<AnswerSummary, ApiError>) -> QueryState {
    match outcome {
        Ok(_) => QueryState::Done,
        Err(error) if error.code == ErrorCode::Cancelled => QueryState::Cancelled,
        Err(_) => QueryState::Failed,
    }
}

/// A random ID whose first 48 bits count down with time, so that etcd lists the newest first.
pub(super) fn new_id() -> QueryId {
    QueryId(u128::from(!unix_milliseconds()) << 80 | rand::random::<u128>() >> 48)
}

pub(crate) fn unix_milliseconds() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(instructions: u64) -> Progress {
        Progress { instructions_done: instructions.into(), ..Progress::default() }
    }

    /// The most deaths counted, when each coordinator gets as far as `reached` says and then dies.
    fn worst_count(reached: impl Fn(u64) -> u64) -> usize {
        let mut failures = FailureHistory::default();
        let attempt = |node| {
            failures.pass_to(PeerId(node));
            let deaths = failures.deaths(|_| false);
            failures.forgive(&at(reached(node)));
            deaths
        };
        (1..=20).map(attempt).max().unwrap()
    }

    #[test]
    fn only_a_query_that_stops_advancing_is_blamed() {
        assert!(worst_count(|attempt| attempt.min(3)) >= DEATHS_TO_FAIL);
        assert!(worst_count(|attempt| attempt) < DEATHS_TO_SUSPECT);
    }

    #[test]
    fn pauses_handovers_and_repeats_are_not_deaths() {
        let mut failures = FailureHistory::default();
        [1, 2, 1, 2, 1, 3].into_iter().for_each(|node| failures.pass_to(PeerId(node)));
        failures.let_go();
        failures.pass_to(PeerId(4));
        assert_eq!(failures.deaths(|_| false), 2);
        assert_eq!(failures.deaths(|node| node == PeerId(1)), 1);
    }
}
