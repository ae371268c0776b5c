//! A saved query or link: what it is to do, who asked, and its [`State`].

use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};

use contrail_api::{
    ApiError, ErrorCode, JobKind, KeptFrom, LengthCounts, Progress, QueryFilter, QueryState,
    QueryStatus, Spec, Token, is_same_user,
};
use contrail_catalog::UploadId;
use contrail_engine::{Engine, Failure, QueryId, Source};
use contrail_etcd::Era;
use contrail_peers::Member;
use contrail_query::{Policy, Query, Selector};
use contrail_recording::{Facts, RecordingId};
use serde::{Deserialize, Serialize};

use super::across::SavedAcross;
use super::failures::FailureHistory;
use super::query_store::link_key;
use super::record_format::StoredRecord;
use super::sinks::Sinks;
use super::state::{Ending, Event, Outcome, State};
use crate::access::Origin;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "StoredRecord", into = "StoredRecord")]
pub(super) struct Record {
    pub(super) job: Job,
    pub(super) state: State,
    pub(super) user: String,
    /// An administrator could issue tokens for any number of users, and so is held to no share.
    pub(super) by_administrator: bool,
    /// The ID of the token that asked. Revoking that ends the job.
    pub(super) token: Option<String>,
    /// The etcd key: for a query a hash of what the user sent, and for a link its [`link_key`].
    pub(super) idempotency_key: String,
    /// This and the next are those of its [`Origin`].
    pub(super) claims: Vec<UploadId>,
    pub(super) granted_by: Option<UploadId>,
    /// Its recording's, which may expire before the query does.
    pub(super) kept_from: Option<KeptFrom>,
    /// Its recording's too. Queries that were saved up to 0.3.0 have none, and nor has a link.
    pub(super) counts: Option<LengthCounts>,
    /// The [later length](super::later_lengths) on which this node computes it. That is not saved.
    pub(super) stand_in: Option<RecordingId>,
    pub(super) share: Share,
    /// By the clock of the node that took the request.
    pub(super) submitted_unix_milliseconds: u64,
    pub(super) coordinator: String,
    pub(super) attempts: u32,
    pub(super) failures: FailureHistory,
    /// It was answered before it was saved, and has neither parts nor a trace in the store.
    pub(super) is_quick: bool,
    /// The era of etcd in which it was first saved. Jobs that were saved up to 0.3.0 have none.
    pub(super) first_era: Option<Era>,
    /// The era in which it was last taken over or ended.
    pub(super) last_era: Era,
}

#[derive(Clone, Debug, PartialEq)]
pub(super) enum Job {
    Query(Question),
    Link(Link),
}

/// All that decides an answer, and how it is found.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Question {
    pub(crate) recording: RecordingId,
    pub(crate) query: Query,
    /// It is not to use the linked graph.
    pub(crate) cold: bool,
    /// With it, the query is only the first step of a flow.
    pub(crate) across: Option<Arc<SavedAcross>>,
}

/// The graph that a link makes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Link {
    pub(super) recording: RecordingId,
    pub(super) policy: Policy,
}

/// The part of the cluster's capacity that a job reserved. It is stored as one number, which is negative if unasked.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "f64", into = "f64")]
pub(super) struct Share {
    /// From 0 to 1.
    pub(super) size: f64,
    /// A user has a second share for jobs that nobody asked for, which therefore never make that user's queries busy.
    pub(super) is_unasked: bool,
}

impl Record {
    pub(super) fn new(user: String, idempotency_key: String, job: Job) -> Record {
        Record {
            job,
            state: State::Running,
            user,
            by_administrator: false,
            token: None,
            idempotency_key,
            claims: Vec::new(),
            granted_by: None,
            kept_from: None,
            counts: None,
            stand_in: None,
            share: Share::default(),
            submitted_unix_milliseconds: unix_milliseconds(),
            coordinator: String::new(),
            attempts: 0,
            failures: FailureHistory::default(),
            is_quick: false,
            first_era: None,
            last_era: Era::default(),
        }
    }

    pub(super) fn link(user: String, recording: RecordingId, policy: Policy) -> Record {
        Record::new(user, link_key(recording, policy), Job::link(recording, policy))
    }

    pub(super) fn asked_with(self, token: &Token) -> Record {
        Record { by_administrator: token.administrator, token: Some(token.id.clone()), ..self }
    }

    pub(super) fn recording(&self) -> RecordingId {
        match &self.job {
            Job::Query(question) => question.recording,
            Job::Link(link) => link.recording,
        }
    }

    /// The recording that the engine reads for it.
    pub(super) fn computed_on(&self) -> RecordingId {
        self.stand_in.unwrap_or(self.recording())
    }

    /// What the engine is given. It differs from `job` only if a later length stands in.
    pub(super) fn job_to_compute(&self) -> Job {
        match (&self.job, self.stand_in.zip(self.counts)) {
            (Job::Query(asked), Some((recording, counts))) => Job::Query(Question {
                recording,
                query: counts.clip(&asked.query),
                ..asked.clone()
            }),
            (job, _) => job.clone(),
        }
    }

    /// With what it must remember of its recording, which has these `facts`.
    pub(super) fn about(self, facts: &Facts) -> Record {
        Record { kept_from: KeptFrom::of(facts.start), counts: Some(facts.into()), ..self }
    }

    pub(super) fn policy(&self) -> Policy {
        match &self.job {
            Job::Query(question) => question.query.policy,
            Job::Link(link) => link.policy,
        }
    }

    pub(super) fn across(&self) -> Option<&Arc<SavedAcross>> {
        self.job.question()?.across.as_ref()
    }

    pub(super) fn origin(&self) -> Origin {
        let (user, claims) = (self.user.clone(), self.claims.clone());
        Origin {
            recording: self.recording(),
            user,
            claims,
            asked_unix_seconds: self.submitted_unix_milliseconds / 1000,
            linked_policy: self.job.question().is_none().then(|| self.policy()),
            granted_by: self.granted_by,
            is_across: self.across().is_some(),
        }
    }

    /// `None` if it has ended, and has no answer to repair.
    pub(super) fn taken_by(&self, member: &Member) -> Option<Record> {
        let mut record = self.after(Event::TakeOver)?;
        (record.attempts, record.is_quick) = (record.attempts + 1, false);
        record.failures.pass_to(member.peer.id);
        if !record.state.has_ended() {
            record.coordinator.clone_from(&member.view.name);
        }
        Some(record)
    }

    /// `None` if it needed no coordinator any more.
    pub(super) fn ended(&self, outcome: Outcome, progress: Option<Progress>) -> Option<Record> {
        self.after(Event::End(outcome, ending_now(progress)))
    }

    /// `None` if it had ended.
    pub(super) fn cancelled_by(&self, user: &str, progress: Option<Progress>) -> Option<Record> {
        let reason = format!("the {} was cancelled by {user}", self.job.kind().name());
        self.after(Event::Cancel(ApiError::new(ErrorCode::Cancelled, reason), ending_now(progress)))
    }

    /// See [`State::after`].
    pub(super) fn after(&self, event: Event) -> Option<Record> {
        let is_last = matches!(event, Event::End(..) | Event::Cancel(..));
        let failures = if is_last { FailureHistory::default() } else { self.failures.clone() };
        Some(Record { state: self.state.after(event)?, failures, ..self.clone() })
    }

    /// A query that is done cannot fail any more. Its answer can only be lost.
    pub(super) fn told_to_readers(&self, error: ApiError) -> ApiError {
        if self.state.as_users_see_it() != QueryState::Done {
            return error;
        }
        let reason =
            format!("the answer is not in the store, and computing it again failed: {error}");
        ApiError::new(ErrorCode::AnswerLost, reason)
    }

    pub(super) fn fits(&self, filter: &QueryFilter) -> bool {
        filter.kind.unwrap_or_default() == self.job.kind()
            && filter.user.as_ref().is_none_or(|user| is_same_user(user, &self.user))
            && filter.state.is_none_or(|state| state == self.state.as_users_see_it())
    }

    pub(super) fn status(&self, id: QueryId) -> QueryStatus {
        let (ending, result) = (self.state.ending(), self.state.result());
        QueryStatus {
            id: id.to_string(),
            kind: self.job.kind(),
            state: self.state.as_users_see_it(),
            user: self.user.clone(),
            recording: self.recording().to_string(),
            query: Spec::new(&self.job.as_query()),
            across: self.across().map(|across| across.asked.clone()),
            not_followed: contrail_api::not_followed(self.policy()).into(),
            kept_from: self.kept_from,
            coordinator: self.coordinator.clone(),
            attempts: self.attempts,
            submitted_unix_milliseconds: self.submitted_unix_milliseconds.into(),
            ended_unix_milliseconds: ending.map(|ending| ending.unix_milliseconds.into()),
            progress: ending.and_then(|ending| ending.progress.clone()),
            answer: result.clone().and_then(Result::ok),
            error: result.and_then(Result::err),
            text: None,
        }
    }

    /// The reply to a request for `new`, whose key has made this job already.
    pub(super) fn status_for_repeat(
        &self,
        id: QueryId,
        new: &Record,
    ) -> Result<QueryStatus, ApiError> {
        let asked = |record: &Record| {
            (record.recording(), record.job.as_query(), record.across().map(|it| it.asked.clone()))
        };
        if asked(self) != asked(new) {
            return Err(key_conflict(id));
        }
        Ok(self.status(id))
    }
}

impl Job {
    pub(super) fn link(recording: RecordingId, policy: Policy) -> Job {
        Job::Link(Link { recording, policy })
    }

    pub(super) fn kind(&self) -> JobKind {
        match self {
            Job::Query(_) => JobKind::Query,
            Job::Link(_) => JobKind::Link,
        }
    }

    pub(super) fn question(&self) -> Option<&Question> {
        match self {
            Job::Query(question) => Some(question),
            Job::Link(_) => None,
        }
    }

    /// The API and the stored format give a link's policy as a query that has no sinks.
    pub(super) fn as_query(&self) -> Query {
        match self {
            Job::Query(question) => question.query.clone(),
            &Job::Link(Link { policy, .. }) => {
                Query { policy, sinks: Selector { terms: Vec::new() }, ..Query::default() }
            }
        }
    }
}

impl Question {
    #[cfg(test)]
    pub(super) fn new(recording: RecordingId, query: Query) -> Question {
        Question { recording, query, cold: false, across: None }
    }

    pub(super) fn source(&self) -> Source {
        if self.cold { Source::Replay } else { Source::GraphIfLinked }
    }

    pub(super) async fn facts(&self, engine: &Engine) -> Result<Facts, Failure> {
        Ok(engine.open(self.recording).await?.facts().clone())
    }

    /// On the account of the engine's user.
    pub(super) async fn sinks(&self, engine: &Engine) -> Result<Sinks, Failure> {
        let found = Sinks::find(&engine.open(self.recording).await?, self.query.clone()).await;
        found.map_err(contrail_engine::failure)
    }
}

impl Share {
    pub(super) fn asked(size: f64) -> Share {
        Share { size, is_unasked: false }
    }

    pub(super) fn unasked(size: f64) -> Share {
        Share { size, is_unasked: true }
    }
}

impl From<f64> for Share {
    fn from(stored: f64) -> Share {
        Share { size: stored.abs(), is_unasked: stored.is_sign_negative() }
    }
}

impl From<Share> for f64 {
    fn from(share: Share) -> f64 {
        if share.is_unasked { -share.size } else { share.size }
    }
}

pub(super) fn key_conflict(holder: QueryId) -> ApiError {
    let conflict = format!("the idempotency key belongs to another query, {holder}");
    ApiError::new(ErrorCode::IdempotencyConflict, conflict)
}

/// A random ID whose first 48 bits count down with time, so that etcd lists the newest first.
pub(crate) fn new_id() -> QueryId {
    QueryId(u128::from(!unix_milliseconds()) << 80 | rand::random::<u128>() >> 48)
}

pub(crate) fn unix_milliseconds() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}

fn ending_now(progress: Option<Progress>) -> Ending {
    Ending { progress, unix_milliseconds: unix_milliseconds() }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_of_one_users_queries_ignores_the_capitals_of_an_address() {
        let fits = |owner: &str, wanted: &str| {
            let job = Job::Query(Question::new(RecordingId([0; 32]), Query::default()));
            let filter = QueryFilter { user: Some(wanted.into()), ..QueryFilter::default() };
            Record::new(owner.into(), String::new(), job).fits(&filter)
        };
        assert!(fits("Ann@example.com", "ann@example.com"));
        assert!(!fits("Ann@example.com", "bob@example.com") && !fits("Ann", "ann"));
    }
}
