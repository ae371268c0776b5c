//! From a request to a saved job. A query passes the [door](super::door), is planned, and is
//! answered at once if it is [quick](super::quick). Any other job needs room in its user's
//! [share](super::shares) and the scheduler's verdict, and is then saved with this node as its coordinator.
//! The reply waits until the store has the job too.

use std::sync::Arc;
use std::time::Duration;

use contrail_api::{ApiError, ErrorCode, JobKind, QueryStatus, Token};
use contrail_catalog::UploadId;
use contrail_engine::{Failure, Plan, QueryId, Run};
use tracing::Instrument;

use super::Queries;
use super::coordinator::Start;
use super::door::Slot;
use super::query_store::{Ownership, Preconditions, idempotency_key};
use super::quick::is_answered_quickly;
use super::record::{Job, Question, Record, new_id};
use super::saves::Save;
use super::shares::check_limits;
use super::work::{Work, explain};
use crate::health::HealthCondition;
use crate::stored::unavailable;

/// Each may hold the beginning of its answer. Another node can take the query, so this is not "busy".
pub(crate) const COORDINATED_MAX: usize = 192;
/// The rest is left for the jobs of lost nodes.
const REFUSES_FROM_COORDINATED: usize = 128;
/// How long an admission may wait on a store that is out of reach, before the client tries elsewhere.
const STORE_TIMEOUT: Duration = Duration::from_millis(500);
/// Spread at random, so that those refused together do not return together.
const RETRY_AFTER_SECONDS: std::ops::RangeInclusive<u32> = 1..=3;

/// Why a request has made no new job.
#[derive(Debug)]
pub(super) enum NotSaved {
    /// Its key has made this one already.
    Repeats(QueryId),
    /// If etcd was unavailable, the job may have been saved all the same.
    Refused(ApiError),
}

impl Queries {
    /// `None` if there is no slot, but the request repeats a saved query, and so is never busy.
    pub(crate) async fn enter_door<'a>(
        &'a self,
        user: &'a str,
        key: &[u8],
    ) -> Result<Option<Slot<'a>>, ApiError> {
        match async { self.door.enter(user)?.await_turn().await }.await {
            Some(slot) => Ok(Some(slot)),
            None => self.refuse_unless_saved(user, key).await.map(|()| None),
        }
    }

    /// For a query that this node has no room for.
    pub(crate) async fn refuse_unless_saved(&self, user: &str, key: &[u8]) -> Result<(), ApiError> {
        if self.key_checks.is_saved(&idempotency_key(user, key)).await? {
            return Ok(());
        }
        self.metrics.refused.inc();
        Err(busy("this node is busy with other new queries"))
    }

    /// `granted_by` is the claim that lets the token read the recording.
    pub(crate) async fn submit(
        self: &Arc<Self>,
        slot: Slot<'_>,
        token: &Token,
        key: &[u8],
        question: Question,
        granted_by: Option<UploadId>,
    ) -> Result<QueryStatus, ApiError> {
        let record = Record { granted_by, ..new_query(token, key, question.clone()) };
        let (id, record) = (new_id(), self.as_coordinator(&record));
        let span = tracing::info_span!("query", query = %id);
        let outcome = self.start_query(id, &record, &question, slot).instrument(span).await;
        self.reply(&record, outcome).await
    }

    /// Returns the status of the new link, or of the one that is making the same graph.
    pub(super) async fn submit_link(
        self: &Arc<Self>,
        link: Record,
    ) -> Result<QueryStatus, ApiError> {
        let (id, record) = (new_id(), self.as_coordinator(&link));
        let start = async {
            self.check_ledger(&record)?;
            let seen = self.check_before_admission(&record).await?;
            let work = Work::new(&self.parts.engine, id, &record);
            let run = self.call_engine(&record, work.admit()).await?;
            let record = Record { claims: seen.claims.folders.clone(), ..record.clone() };
            self.save_running(id, record, run, seen).await
        };
        let outcome = start.instrument(tracing::info_span!("query", query = %id)).await;
        self.reply(&record, outcome).await
    }

    /// The reply to a request, if its key has made a query already.
    pub(crate) async fn find_repeat(
        &self,
        token: &Token,
        key: &[u8],
        question: Question,
    ) -> Result<Option<QueryStatus>, ApiError> {
        self.repeat_if_saved(&new_query(token, key, question)).await
    }

    fn as_coordinator(&self, new: &Record) -> Record {
        let taken = new.taken_by(self.parts.roster.me()).expect("a new job is running");
        Record { first_era: Some(self.parts.catalog.believed_era()), ..taken }
    }

    async fn start_query(
        self: &Arc<Self>,
        id: QueryId,
        record: &Record,
        question: &Question,
        slot: Slot<'_>,
    ) -> Result<QueryStatus, NotSaved> {
        self.check_ledger(record)?;
        if question.query.ends {
            let upgraded = self.parts.catalog.require_upgraded_nodes("a query for the ends");
            upgraded.await.map_err(crate::http::recordings::refusal)?;
        }
        self.recall_workers(question.recording, question.query.policy).await?;
        let mut plan = self.plan(record, question).await?;
        let engine = self.parts.engine.for_user(&record.user);
        let facts = self.call_engine(record, question.facts(&engine)).await?;
        let record = &record.clone().about(&facts);
        let (run, seen) = if plan.is_lookup() && self.may_be_quick(record) {
            let mut run = plan.start(id);
            if self.call_engine(record, is_answered_quickly(&mut run)).await? {
                return self.save_answered(id, record, question, run).await;
            }
            (run, self.check_before_admission(record).await?)
        } else {
            let seen = self.check_before_admission(record).await?;
            if plan.is_for_other_members() {
                plan = self.plan(record, question).await?;
            }
            (plan.start(id), seen)
        };
        let (_slot, run) = slot.vacate_during(self.call_engine(record, run.admitted())).await;
        let record = Record { claims: seen.claims.folders.clone(), ..record.clone() };
        self.save_running(id, record, run?, seen).await
    }

    fn check_ledger(&self, record: &Record) -> Result<(), ApiError> {
        self.parts.ledger.check_store()?;
        if record.by_administrator { Ok(()) } else { self.parts.ledger.check_share(&record.user) }
    }

    async fn plan(&self, record: &Record, question: &Question) -> Result<Plan, NotSaved> {
        let engine = self.parts.engine.for_user(&record.user);
        let plan = engine.plan(question.recording, question.query.clone(), question.source());
        self.call_engine(record, plan).await
    }

    /// Whatever the engine fails for, a repeat is answered, and a deleted recording is called unknown.
    async fn call_engine<T>(
        &self,
        record: &Record,
        call: impl Future<Output = Result<T, Failure>>,
    ) -> Result<T, NotSaved> {
        let refusal = tokio::select! {
            biased;
            outcome = call => match outcome {
                Ok(value) => return Ok(value),
                Err(Failure::Busy) => return Err(busy("the cluster is busy").into()),
                Err(failure) => explain(failure),
            },
            () = self.parts.health.persists(&[HealthCondition::NoStore], STORE_TIMEOUT) => {
                unavailable("this node cannot reach the store")
            }
        };
        self.judge(&self.query_store.preconditions(record).await?, record)?;
        Err(refusal.into())
    }

    /// For a job that will need a coordinator and other workers.
    async fn check_before_admission(&self, record: &Record) -> Result<Preconditions, NotSaved> {
        let (seen, has_workers) = tokio::try_join!(
            self.query_store.preconditions(record),
            self.find_workers(record.recording(), record.policy())
        )?;
        self.judge(&seen, record)?;
        if self.coordinated() >= REFUSES_FROM_COORDINATED || self.parts.leave.is_cancelled() {
            return Err(unavailable("this node cannot coordinate another query now").into());
        }
        if record.across().is_some() && !self.overflowing_flows.leave_room_for(&record.user) {
            return Err(
                busy("the cluster has no capacity for another query across services").into()
            );
        }
        if !has_workers {
            return Err(unavailable(
                "too few nodes run this node's build (its edition); ask another node",
            )
            .into());
        }
        self.parts.health.rely_on_peers();
        Ok(seen)
    }

    async fn save_running(
        self: &Arc<Self>,
        id: QueryId,
        mut record: Record,
        run: Run,
        seen: Preconditions,
    ) -> Result<QueryStatus, NotSaved> {
        record.share.size = run.share() * self.parts.roster.coverage();
        let lease = self.leases.take().await?;
        let save = Save {
            query_store: &self.query_store,
            id,
            record: &record,
            owner: (&self.parts.roster.me().peer, &lease),
            judge: |seen: &Preconditions| self.judge(seen, &record),
        };
        // If the outcome is unknown the run and the lease are dropped. Should the job have
        // been saved after all, it is then an orphan, and the client's retry finds its key.
        let revision = self.saves.in_turn(save, seen).await?;
        let (origin, status) = (record.origin(), record.status(id));
        self.note_acceptance(&record);
        self.coordinate(Ownership::new(id, record, revision, lease), Start::Admitted(run));
        self.origins.insert(id, origin).await;
        Ok(status)
    }

    fn judge(&self, seen: &Preconditions, record: &Record) -> Result<(), NotSaved> {
        check_key_and_recording(seen, record)?;
        Ok(check_limits(&self.parts.limits, seen, record)?)
    }

    async fn reply(
        &self,
        record: &Record,
        outcome: Result<QueryStatus, NotSaved>,
    ) -> Result<QueryStatus, ApiError> {
        match outcome {
            // The job holds no slot and no turn while it waits.
            Ok(status) => {
                let ledger = &self.parts.ledger;
                ledger.until_stored(ledger.flush()).await.map(|()| status)
            }
            Err(NotSaved::Repeats(earlier)) => self.repeat(earlier, record).await,
            Err(NotSaved::Refused(refusal))
                if matches!(refusal.code, ErrorCode::Busy | ErrorCode::StoreFull) =>
            {
                // What filled the cluster may be this very job, saved meanwhile by an earlier try.
                if self.key_checks.is_saved(&record.idempotency_key).await?
                    && let Some(status) = self.repeat_if_saved(record).await?
                {
                    return Ok(status);
                }
                let is_busy_query =
                    refusal.code == ErrorCode::Busy && record.job.kind() == JobKind::Query;
                self.metrics.refused.inc_by(is_busy_query.into());
                Err(refusal)
            }
            Err(NotSaved::Refused(refusal)) => Err(refusal),
        }
    }

    async fn repeat_if_saved(&self, record: &Record) -> Result<Option<QueryStatus>, ApiError> {
        match self.query_store.preconditions(record).await?.earlier {
            Some(earlier) => self.repeat(earlier, record).await.map(Some),
            None => Ok(None),
        }
    }

    async fn repeat(&self, earlier: QueryId, record: &Record) -> Result<QueryStatus, ApiError> {
        // Nobody is told of a link that nobody has asked for.
        if matches!(record.job, Job::Link(_)) && !record.share.is_unasked {
            self.query_store.join_link(earlier, record).await?;
        }
        let saved = self.query_store.read(earlier).await?;
        self.query_store.confirm_in_ledger(&saved).await?;
        saved.record.status_for_repeat(earlier, record)
    }
}

impl From<ApiError> for NotSaved {
    fn from(refusal: ApiError) -> NotSaved {
        NotSaved::Refused(refusal)
    }
}

pub(super) fn check_key_and_recording(
    seen: &Preconditions,
    record: &Record,
) -> Result<(), NotSaved> {
    if let Some(earlier) = seen.earlier {
        return Err(NotSaved::Repeats(earlier));
    }
    if seen.claims.folders.is_empty() {
        let unknown = contrail_catalog::Error::UnknownRecording(record.recording());
        return Err(crate::http::recordings::refusal(unknown).into());
    }
    Ok(())
}

pub(crate) fn busy(reason: &str) -> ApiError {
    let seconds = rand::random_range(RETRY_AFTER_SECONDS);
    ApiError::busy(format!("{reason}; try again in {seconds} s"), seconds)
}

fn new_query(token: &Token, key: &[u8], question: Question) -> Record {
    let key = idempotency_key(&token.user, key);
    Record::new(token.user.clone(), key, Job::Query(question)).asked_with(token)
}
