//! A query that follows its flow into other recordings.
//!
//! It is saved, admitted and taken over as the query of its first step is. Its coordinator asks the
//! [later steps](super::flow_steps) of the engine, and stores the whole [`Flow`](contrail_flows::Flow) as the answer. A
//! successor begins again, but finds the [steps that were kept](super::kept_steps). The recordings that may take
//! part were fixed at its submission, so every attempt finds the same.
//!
//! Their list can have hundreds of kilobytes, so etcd has it only while the flow runs. The coordinator stores it
//! together with the answer, and the record of a flow that has ended is [abridged](SavedAcross::for_record_in).

use std::collections::HashMap;
use std::sync::{Arc, Mutex};

use contrail_answers::{Writer, sha256_of};
use contrail_api::{Across, AnswerSummary, ApiError, ErrorCode, QueryStatus};
use contrail_catalog::UploadId;
use contrail_engine::{Admission, Class, Engine, QueryId, Run, Source};
use contrail_flows::{Outline, Scope, Site};
use contrail_query::sets::Block;
use contrail_query::{Peers, Query};
use contrail_recording::{Recording, RecordingId};
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;

use super::Queries;
use super::attempt::Attempt;
use super::failures::DEATHS_TO_QUARANTINE;
use super::flow_steps::{FlowSteps, Step};
use super::kept_steps::{KeptSteps, Take};
use super::query_store::{Ownership, idempotency_key};
use super::reads::Place;
use super::record::{Job, Question, Record, key_conflict, new_id};
use super::state::State;
use super::work::Stop;
use crate::interest::Interest;
use crate::quota::Permit;
use crate::stored::{encode, unavailable};

const STEPS_AT_ONCE: usize = 4;
/// A smaller flow takes no more than any query's coordinator may.
const UNCHARGED_BYTES_MAX: u64 = 1 << 20;

/// What a query has besides its first step, if it goes across services.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct SavedAcross {
    pub(crate) asked: Across,
    pub(crate) scope: Scope,
    /// For each of the scope's recordings, the claim that let the user read it. That says who may read
    /// the flow once a length has expired.
    #[serde(default)]
    pub(crate) claims: Vec<UploadId>,
    #[serde(default)]
    scope_place: ScopePlace,
}

/// Where a flow's whole scope and claims are.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum ScopePlace {
    /// For good. That is how flows were saved up to 0.3.0.
    #[default]
    Record,
    RecordUntilItEnds,
    /// The record has only an abridged scope. A flow that has failed needs no more, and has stored none.
    Store,
}

struct ClusterSite {
    queries: Arc<Queries>,
    attempt: Arc<Attempt>,
    id: QueryId,
    record: Record,
    /// For a repair: the later lengths that are read in place of those that have been dropped.
    stand_ins: HashMap<RecordingId, RecordingId>,
    /// On the account of the record's user.
    engine: Engine,
    source: Source,
    /// It was admitted with the query.
    first_step: Mutex<Option<Run>>,
    later_steps: FlowSteps,
    kept_steps: Arc<KeptSteps>,
    memory: Permit,
    runtime: Handle,
    interest: Interest,
}

impl SavedAcross {
    pub(crate) fn new(asked: Across, scope: Scope, claims: Vec<UploadId>) -> SavedAcross {
        SavedAcross { asked, scope, claims, scope_place: ScopePlace::RecordUntilItEnds }
    }

    /// What a record in this state keeps.
    pub(super) fn for_record_in(self: &Arc<Self>, state: &State) -> Arc<SavedAcross> {
        let may_run = state.needs_coordinator() || state.is_owed();
        if may_run || self.scope_place != ScopePlace::RecordUntilItEnds {
            return self.clone();
        }
        let (asked, scope) = (self.asked.clone(), self.scope.abridged());
        Arc::new(SavedAcross { asked, scope, claims: Vec::new(), scope_place: ScopePlace::Store })
    }

    pub(super) fn is_abridged(&self) -> bool {
        self.scope_place == ScopePlace::Store
    }

    pub(crate) fn claim_on(&self, recording: RecordingId) -> Option<UploadId> {
        self.claims.get(self.scope.recordings().position(|id| id == recording)?).copied()
    }
}

impl Queries {
    pub(crate) fn outside_networks(&self) -> &[Peers] {
        &self.parts.limits.outside_networks
    }

    /// `None` for an ordinary query.
    pub(crate) async fn across_of(
        &self,
        id: QueryId,
    ) -> Result<Option<Arc<SavedAcross>>, ApiError> {
        if !self.origin(id).await?.is_across {
            return Ok(None);
        }
        let mut record = self.read(id).await?.record;
        if !matches!(record.state, State::Failed(..)) {
            self.load_scope(id, &mut record).await?;
        }
        Ok(record.across().cloned())
    }

    /// Gives the record its whole scope, if it is that of a flow which is done.
    pub(super) async fn load_scope(
        &self,
        id: QueryId,
        record: &mut Record,
    ) -> Result<(), ApiError> {
        if let Job::Query(Question { across: Some(across), .. }) = &mut record.job
            && across.is_abridged()
        {
            let stored = self.parts.catalog.flow_scope(id).await.map_err(unavailable)?;
            let whole = stored.and_then(|stored| serde_json::from_slice(&stored).ok());
            let reason = "the store has lost the list of the flow's recordings; ask again";
            *across = whole.ok_or_else(|| ApiError::new(ErrorCode::AnswerLost, reason))?;
        }
        Ok(())
    }

    /// It must have succeeded before a flow ends as done.
    pub(super) async fn store_scope(&self, id: QueryId, across: &SavedAcross) -> Result<(), Stop> {
        let outcome = self.parts.catalog.store_flow_scope(id, &encode(across)).await;
        outcome
            .map_err(|error| Stop::TransientFailure(ApiError::new(ErrorCode::StoreFailed, error)))
    }

    /// The reply to a request for a flow, if its key has made a query already. `question` has no scope yet.
    pub(crate) async fn find_repeated_flow(
        &self,
        user: &str,
        key: &[u8],
        question: &Question,
        asked: &Across,
    ) -> Result<Option<QueryStatus>, ApiError> {
        let Some(id) = self.query_store.holder_of(&idempotency_key(user, key)).await? else {
            return Ok(None);
        };
        let record = match self.query_store.read(id).await {
            Err(error) if error.code == ErrorCode::UnknownQuery => return Ok(None),
            snapshot => snapshot?.record,
        };
        let is_same = record.across().is_some_and(|saved| {
            let first_query = saved.scope.first_query(question.query.clone());
            (record.recording(), &saved.asked) == (question.recording, asked)
                && first_query.is_ok_and(|query| query == record.job.as_query())
        });
        self.query_store.confirm_records([(id, &record)]).await?;
        if is_same { Ok(Some(record.status(id))) } else { Err(key_conflict(id)) }
    }

    /// Returns the summary of the closed answer.
    pub(super) async fn write_flow(
        self: &Arc<Self>,
        Ownership { id, record, .. }: &Ownership,
        attempt: &Arc<Attempt>,
        first_step: Run,
        writer: &mut Writer,
    ) -> Result<AnswerSummary, Stop> {
        let question = record.job.question().expect("a link goes across nothing").clone();
        let stand_ins = match question.across.as_ref().filter(|_| record.state.is_repairing()) {
            Some(across) => self.stand_ins_for(across).await.map_err(|_| Stop::Postponed)?,
            None => HashMap::new(),
        };
        let (interest, _until_dropped) = Interest::new();
        let kept_steps = Arc::new(KeptSteps::new(self.part_store(*id), record.attempts > 1));
        tokio::spawn(delete_once_done(kept_steps.clone(), attempt.clone()));
        let site = ClusterSite {
            queries: self.clone(),
            attempt: attempt.clone(),
            id: *id,
            record: record.clone(),
            stand_ins,
            engine: self.parts.engine.for_user(&record.user),
            source: question.source(),
            first_step: Some(first_step).into(),
            later_steps: FlowSteps::new(record.user.clone(), self.overflowing_flows.clone()),
            kept_steps,
            memory: self.parts.quotas.explanation_memory.empty_permit(&record.user),
            runtime: Handle::current(),
            interest,
        };
        let told = record.state.told_answer().and_then(|it| it.sha256.clone());
        let follow = move || {
            let Question { query, across, .. } = question;
            let scope = &across.as_ref().expect("the caller has checked").scope;
            let follow = |scope: &Scope| {
                let flow = contrail_flows::follow(&site, scope, query.clone())?;
                let outline = Outline::of(&flow, scope, |id| site.open(id))?;
                Ok::<_, Stop>((flow, outline))
            };
            let (flow, outline) = follow(scope)?;
            let blocks = flow.to_blocks(scope, &outline);
            let Some(told) = told else { return Ok(blocks) };
            let is_told = |blocks: &[Block]| sha256_of(blocks).is_ok_and(|it| it == told);
            if let Some(earlier) = flow.earlier_blocks(scope, outline, is_told) {
                return Ok(earlier);
            }
            // Up to 0.3.0, a flow took every unpaired peer for outside. Its repair must give those bytes.
            let (flow, outline) = follow(&scope.clone().with_outside(&Peers::everybody()))?;
            Ok::<_, Stop>(flow.earlier_blocks(scope, outline, is_told).unwrap_or(blocks))
        };
        let crashed = |error| Stop::Failed(ApiError::new(ErrorCode::Crashed, error));
        for block in tokio::task::spawn_blocking(follow).await.map_err(crashed)?? {
            writer.append(block).await?;
        }
        Ok(writer.close()?)
    }
}

async fn delete_once_done(kept_steps: Arc<KeptSteps>, attempt: Arc<Attempt>) {
    attempt.ended().await;
    if attempt.is_done() {
        // A slow store must not keep the answer in memory.
        drop(attempt);
        kept_steps.delete().await;
    }
}

impl ClusterSite {
    fn length_for(&self, recording: RecordingId) -> RecordingId {
        self.stand_ins.get(&recording).copied().unwrap_or(recording)
    }

    fn block_on<T>(&self, work: impl Future<Output = Result<T, Stop>>) -> Result<T, Stop> {
        let _within_the_runtime = self.runtime.enter();
        self.interest.block_on(work).unwrap_or(Err(Stop::LetGo))
    }

    async fn start_later_step(
        &self,
        recording: RecordingId,
        query: &Query,
    ) -> Result<Step<'_, Run, Option<Place>>, Stop> {
        let pin = self.queries.query_store.pin_as_used(self.id, &self.record.user, recording);
        // The flow's events are read from this length, so it must outlast the pin.
        let keep = async move {
            let claim = self.record.across().and_then(|across| across.claim_on(recording));
            let Some(claim) = claim else { return Ok(()) };
            self.queries.parts.catalog.note_interest(claim, recording).await.map_err(unavailable)
        };
        let recording = self.length_for(recording);
        tokio::try_join!(pin, keep, self.queries.find_workers(recording, query.policy))
            .map_err(|_| Stop::Postponed)?;
        let is_suspect = self.record.failures.lost().len() >= DEATHS_TO_QUARANTINE;
        let submit = async |admission| {
            let (id, query) = (new_id(), query.clone());
            if admission == Admission::Ask && !is_suspect {
                return self.engine.admit(id, recording, query, self.source).await;
            }
            let run = self.engine.resume(id, (0, is_suspect), recording, query, self.source);
            run.await?.admitted().await
        };
        let charge = async |run: &Run, admission| {
            // Like a quick query, a lookup costs less than its entry in etcd would.
            if self.record.by_administrator || run.monitor().progress().class <= Some(Class::Lookup)
            {
                return Ok(None);
            }
            self.queries.take_place(&self.record.user, run.share(), admission).await.map(Some)
        };
        Ok(self.later_steps.start(submit, charge).await?)
    }

    async fn read_step(
        &self,
        mut run: Run,
        take: &mut dyn FnMut(&Block) -> Result<(), Stop>,
    ) -> Result<(), Stop> {
        self.attempt.attach(run.monitor());
        while let Some(block) = run.next().await? {
            take(&block)?;
        }
        self.queries.link_after(&self.record, run);
        Ok(())
    }
}

impl Site for ClusterSite {
    type Error = Stop;

    fn open(&self, id: RecordingId) -> Result<Recording, Stop> {
        let id = self.length_for(id);
        self.block_on(async {
            let failure = match self.engine.open(id).await {
                Ok(recording) => return Ok(self.interest.limit(recording)),
                Err(failure) => failure,
            };
            if self.queries.recording_exists(id).await != Ok(false) {
                return Err(failure.into());
            }
            // To go on without it would call a connection unrecorded that it may have had.
            let reason = format!("the recording {id} has been deleted, or has expired; ask again");
            Err(Stop::Failed(ApiError::new(ErrorCode::UnknownRecording, reason)))
        })
    }

    fn answer(
        &self,
        recording: RecordingId,
        query: &Query,
        take: &mut dyn FnMut(&Block) -> Result<(), Stop>,
    ) -> Result<(), Stop> {
        let admitted = self.first_step.lock().unwrap().take();
        let compute = async |take: &mut Take<'_>| {
            // The flow may go through a longer length of the run than the one that was asked about.
            if let Some(run) = admitted.filter(|_| recording == self.record.recording()) {
                return self.read_step(run, take).await;
            }
            let step = self.start_later_step(recording, query).await?;
            self.read_step(step.run, take).await
        };
        self.block_on(self.kept_steps.answer((recording, query), take, compute))?;
        self.attempt.count_step();
        Ok(())
    }

    fn may_have_expired_sources(&self, id: RecordingId, query: &Query) -> Result<bool, Stop> {
        self.block_on(async {
            Ok(self
                .engine
                .may_have_expired_sources(self.length_for(id), query, self.source)
                .await?)
        })
    }

    fn queries_at_once(&self) -> usize {
        STEPS_AT_ONCE
    }

    fn hold(&self, bytes: u64) -> Result<(), Stop> {
        let charged = self.memory.try_resize(bytes.saturating_sub(UNCHARGED_BYTES_MAX));
        charged.map_err(|_| {
            let reason = "its flow takes more memory than the node can give this user";
            Stop::TransientFailure(ApiError::new(ErrorCode::OverBudget, reason))
        })
    }
}

impl From<contrail_recording::Error> for Stop {
    fn from(error: contrail_recording::Error) -> Stop {
        contrail_engine::failure(error).into()
    }
}

impl From<contrail_flows::Error> for Stop {
    fn from(error: contrail_flows::Error) -> Stop {
        Stop::Failed(flow_error(error))
    }
}

pub(crate) fn flow_error(error: contrail_flows::Error) -> ApiError {
    use contrail_flows::Error;
    let code = match error {
        Error::BadQuestion(_) | Error::TooManyServices => ErrorCode::InvalidQuery,
        Error::TooLarge => ErrorCode::OverBudget,
        Error::Malformed(_) => ErrorCode::Internal,
    };
    ApiError::new(code, error)
}
