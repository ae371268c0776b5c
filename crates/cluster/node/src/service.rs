//! What the routes for people need of a server. A node gives it from its cluster, and
//! [`LocalServer`](crate::LocalServer) from one machine, so the web page cannot tell them apart.

use std::sync::Arc;

use bytes::Bytes;
use contrail_api::{
    Across, ApiError, ClusterView, EpochList, ErrorCode, LoadPage, QueryFilter, QueryPage,
    QueryStatus, RecordingFilter, RecordingList, RevokedToken, SavedRecording, SinkRange, Token,
};
use contrail_catalog::{Newcomer, UploadId};
use contrail_engine::{Engine, QueryId};
use contrail_etcd::Era;
use contrail_peers::Piece;
use contrail_query::{Peers, Policy};
use contrail_recording::{Recording, RecordingId};
use contrail_settings::Secret;

use crate::Node;
use crate::access::{Access, RecordingRight, Subject};
use crate::audit::AuditLog;
use crate::health::HealthCondition;
use crate::http::recordings::refusal;
use crate::lists::{RunWindow, Runs};
use crate::queries::{Division, Question, SavedAcross, busy};
use crate::quota::{Quotas, StreamMemory};
use crate::rollbacks::EtcdCheck;
use crate::streams::StreamRegistry;

#[async_trait::async_trait]
pub(crate) trait Service: Send + Sync {
    fn quotas(&self) -> &Quotas;
    /// The peers that the cluster's settings declare as outside, for every flow.
    fn outside_networks(&self) -> &[Peers] {
        &[]
    }
    async fn authenticate(&self, secret: &Secret) -> Result<Token, ApiError>;
    /// Whose token this was when the node last knew. It waits for nothing, and so must let no request in.
    fn last_known_user(&self, _: &Secret) -> Option<String> {
        None
    }
    /// Fails while etcd lacks anything that was acknowledged. One machine has no etcd.
    async fn check_etcd(&self, _: EtcdCheck) -> Result<(), ApiError> {
        Ok(())
    }
    /// The same for queries and links, which etcd can lose unnoticed. `key` is a request's idempotency key.
    async fn check_jobs(&self, _: &Token, _key: Option<&[u8]>) -> Result<(), ApiError> {
        Ok(())
    }
    fn is_rebuilding(&self) -> bool {
        false
    }
    /// Fails while a rebuild has left out a recording that may yet come back by itself.
    async fn check_all_entered(&self) -> Result<(), ApiError> {
        Ok(())
    }
    /// It changes with each rebuild of etcd.
    fn etcd_era(&self) -> Era {
        Era::default()
    }
    /// Returns once the client should be sent to another node, since this one has lost etcd.
    async fn until_etcd_is_lost(&self) -> ApiError {
        std::future::pending().await
    }

    /// In place of [`Service::check_etcd`]: fails if etcd may have lost this token's revocation.
    async fn confirm_token(&self, _: &Token) -> Result<(), ApiError> {
        Ok(())
    }
    /// For a secret that has just been refused: its token, if the store lacks its revocation.
    async fn pending_revocation(&self, _: &Secret) -> Result<Option<RevokedToken>, ApiError> {
        Ok(None)
    }
    fn audit_log(&self) -> Option<&AuditLog>;
    async fn recording_of(&self, subject: Subject) -> Result<RecordingId, ApiError>;
    /// For the audit log: those on the subject's recording.
    async fn claims_holding(&self, subject: Subject) -> Result<Vec<String>, ApiError>;
    /// Unless a method takes a token, its caller must have asked this first.
    async fn authorize(&self, token: &Token, subject: Subject) -> Result<Access, ApiError>;
    /// For a recording that has been found unknown.
    async fn check_not_expired(&self, _: RecordingId) -> Result<(), ApiError> {
        Ok(())
    }
    async fn cluster(&self) -> Result<ClusterView, ApiError>;
    async fn load(&self, after: Option<String>) -> Result<LoadPage, ApiError>;

    /// The claims that fit, with no newcomers.
    async fn recordings(
        &self,
        token: &Token,
        filter: &RecordingFilter,
    ) -> Result<RecordingList, ApiError>;
    async fn runs(&self, token: &Token, _: &RunWindow<'_>) -> Result<Runs, ApiError> {
        let claims = self.recordings(token, &RecordingFilter::default()).await?.recordings;
        Ok(Runs { claims, ..Runs::default() })
    }
    async fn newcomers(&self, _: &Token) -> Result<Vec<Newcomer>, ApiError> {
        Ok(Vec::new())
    }
    async fn describe(&self, token: &Token, id: RecordingId) -> Result<SavedRecording, ApiError>;
    /// At its newest length. `None` if it has been deleted.
    async fn describe_claim(
        &self,
        _: &Token,
        _: UploadId,
    ) -> Result<Option<SavedRecording>, ApiError> {
        Ok(None)
    }
    async fn reads_claim(&self, token: &Token, claim: UploadId) -> Result<bool, ApiError> {
        match self.describe_claim(token, claim).await {
            Err(error) if error.code == contrail_api::ErrorCode::Forbidden => Ok(false),
            outcome => Ok(outcome?.is_some()),
        }
    }
    async fn check_exists(&self, id: RecordingId) -> Result<(), ApiError>;
    async fn has_every_claim(&self, user: &str, id: RecordingId) -> Result<bool, ApiError>;
    /// For a caller that opens many recordings side by side.
    async fn prefetch(&self, _: RecordingId) {}
    /// It counts against `user` until it is dropped.
    async fn open(&self, user: &str, id: RecordingId) -> Result<Recording, ApiError>;

    /// For the graphs and the inspections of recordings that have been [described](Service::describe).
    fn engine(&self) -> &Engine;
    /// Tells the engine which workers it may use for work that is not a saved query.
    async fn find_workers(&self, id: RecordingId, policy: Policy) -> Result<(), ApiError>;
    /// Starts a link, or finds the one that is under way. `None` if there is nothing to link.
    async fn link(
        &self,
        token: &Token,
        id: RecordingId,
        policy: Policy,
    ) -> Result<Option<QueryStatus>, ApiError>;
    async fn running_link(
        &self,
        id: RecordingId,
        policy: Policy,
    ) -> Result<Option<QueryId>, ApiError>;
    /// One machine follows no runs.
    fn streams(&self) -> Option<&StreamRegistry> {
        None
    }

    /// All of a user's requests with one `key` make one query. One that is done at once has its text.
    async fn submit(
        &self,
        token: &Token,
        key: &[u8],
        question: Question,
    ) -> Result<QueryStatus, ApiError>;
    /// The reply to a request for a flow, if its key has made a query already.
    async fn find_repeated_flow(
        &self,
        _: &Token,
        _key: &[u8],
        _: &Question,
        _: &Across,
    ) -> Result<Option<QueryStatus>, ApiError> {
        Ok(None)
    }
    /// For a query whose request there is no room for. A node says `busy` unless `key` has made a query.
    async fn refuse_unless_saved(&self, _token: &Token, _key: &[u8]) -> Result<(), ApiError> {
        Ok(())
    }
    /// That of the query which the user's idempotency key has made.
    async fn recording_asked_with(
        &self,
        _token: &Token,
        _key: &[u8],
    ) -> Result<Option<RecordingId>, ApiError> {
        Ok(None)
    }
    async fn queries(&self, token: &Token, filter: QueryFilter) -> Result<QueryPage, ApiError>;
    async fn status(&self, id: QueryId) -> Result<QueryStatus, ApiError>;
    /// Where the query's flow may go, if it goes across services.
    async fn across_of(&self, _: QueryId) -> Result<Option<Arc<SavedAcross>>, ApiError> {
        Ok(None)
    }
    async fn epochs(&self, id: QueryId) -> Result<EpochList, ApiError>;
    /// JSON in the Trace Event format.
    async fn trace(&self, id: QueryId) -> Result<Bytes, ApiError>;
    async fn cancel(&self, id: QueryId, token: &Token) -> Result<QueryStatus, ApiError>;
    /// It never changes, whatever becomes of the recording.
    async fn division(&self, id: QueryId, right: RecordingRight) -> Result<Division, ApiError>;
    /// The rows of the range, and perhaps later ones. If they must be computed, `reader` pays, and needs `right`.
    async fn results(
        &self,
        reader: &Token,
        right: RecordingRight,
        id: QueryId,
        range: SinkRange,
        memory: StreamMemory,
    ) -> Result<Pieces, ApiError>;
}

pub(crate) type Pieces = Box<dyn PieceSource>;

#[async_trait::async_trait]
pub(crate) trait PieceSource: Send {
    /// Rows, or a note, which may come between the slices of a set. Stop after an end or an error.
    async fn next(&mut self) -> Piece;
}

impl Node {
    /// Every request needs etcd, so this sends a client elsewhere long before a call would fail.
    pub(crate) async fn unless_etcd_is_lost<T>(
        &self,
        work: impl Future<Output = Result<T, ApiError>>,
    ) -> Result<T, ApiError> {
        tokio::select! {
            outcome = work => outcome,
            error = self.until_etcd_is_lost() => Err(error),
        }
    }

    async fn reply_to_repeat(
        &self,
        token: &Token,
        status: QueryStatus,
    ) -> Result<QueryStatus, ApiError> {
        let id = status.id.parse().expect("a status has a query's ID");
        self.check_access(token, Subject::Query(id)).await.map(|_| status)
    }
}

#[async_trait::async_trait]
impl Service for Node {
    fn quotas(&self) -> &Quotas {
        &self.quotas
    }

    fn outside_networks(&self) -> &[Peers] {
        self.queries.outside_networks()
    }

    async fn authenticate(&self, secret: &Secret) -> Result<Token, ApiError> {
        self.watchdog.check()?;
        let check = async {
            match &self.sessions {
                Some(sessions) => sessions.check(secret).await,
                None => {
                    let token = self.tokens.check(secret).await?;
                    self.tokens.check_predates_settings(&token)?;
                    crate::sign_on::under_settings(None, token)
                }
            }
        };
        self.unless_etcd_is_lost(check).await
    }

    fn last_known_user(&self, secret: &Secret) -> Option<String> {
        self.tokens.last_known_user(secret)
    }

    async fn check_etcd(&self, check: EtcdCheck) -> Result<(), ApiError> {
        Node::check_etcd(self, check).await
    }

    async fn check_jobs(&self, token: &Token, key: Option<&[u8]>) -> Result<(), ApiError> {
        self.unless_etcd_is_lost(self.queries.check_nothing_is_lost(&token.user, key)).await
    }

    fn is_rebuilding(&self) -> bool {
        self.storage.catalog.is_rebuilding()
    }

    async fn check_all_entered(&self) -> Result<(), ApiError> {
        self.storage.catalog.check_all_entered().await.map_err(refusal)
    }

    fn etcd_era(&self) -> Era {
        self.storage.catalog.believed_era()
    }

    async fn until_etcd_is_lost(&self) -> ApiError {
        self.health.persists(&[HealthCondition::LostEtcd], contrail_etcd::HEDGE_AFTER).await;
        ApiError::new(ErrorCode::Unavailable, "this node has lost etcd")
    }

    async fn confirm_token(&self, token: &Token) -> Result<(), ApiError> {
        Node::confirm_token(self, token).await
    }

    async fn pending_revocation(&self, secret: &Secret) -> Result<Option<RevokedToken>, ApiError> {
        self.tokens.pending_revocation(secret).await
    }

    fn audit_log(&self) -> Option<&AuditLog> {
        Some(&self.audit)
    }

    async fn recording_of(&self, subject: Subject) -> Result<RecordingId, ApiError> {
        Node::recording_of(self, subject).await
    }

    async fn claims_holding(&self, subject: Subject) -> Result<Vec<String>, ApiError> {
        Ok(self.claims_about(subject).await?.iter().map(ToString::to_string).collect())
    }

    async fn authorize(&self, token: &Token, subject: Subject) -> Result<Access, ApiError> {
        self.check_access(token, subject).await
    }

    async fn check_not_expired(&self, id: RecordingId) -> Result<(), ApiError> {
        Node::check_not_expired(self, id).await
    }

    async fn cluster(&self) -> Result<ClusterView, ApiError> {
        let running_queries = self.queries.running().await?;
        let members = self.roster.everyone().await.map_err(crate::stored::unavailable)?;
        let absent = self.roster.absent().await.map_err(crate::stored::unavailable)?;
        let [nodes, gone] = [members, absent].map(|members| {
            let mut views = Vec::from_iter(members.into_iter().map(|one| one.view));
            views.sort_by(|left, right| left.name.cmp(&right.name));
            views
        });
        Ok(ClusterView {
            served_by: self.roster.me().view.name.clone(),
            running_queries,
            nodes,
            gone,
        })
    }

    async fn load(&self, after: Option<String>) -> Result<LoadPage, ApiError> {
        self.queries.loads(after).await
    }

    async fn recordings(
        &self,
        token: &Token,
        filter: &RecordingFilter,
    ) -> Result<RecordingList, ApiError> {
        self.list_claims(token, filter).await
    }

    async fn runs(&self, token: &Token, window: &RunWindow<'_>) -> Result<Runs, ApiError> {
        self.runs_in(token, window).await
    }

    async fn newcomers(&self, token: &Token) -> Result<Vec<Newcomer>, ApiError> {
        self.newcomers_for(token).await
    }

    async fn describe(&self, token: &Token, id: RecordingId) -> Result<SavedRecording, ApiError> {
        self.claim_for(token, id).await
    }

    async fn describe_claim(
        &self,
        token: &Token,
        claim: UploadId,
    ) -> Result<Option<SavedRecording>, ApiError> {
        self.readable_claim(token, claim).await
    }

    async fn check_exists(&self, id: RecordingId) -> Result<(), ApiError> {
        self.storage.catalog.describe(id).await.map(drop).map_err(refusal)
    }

    async fn has_every_claim(&self, user: &str, id: RecordingId) -> Result<bool, ApiError> {
        let claims = self.storage.catalog.claims_on(id).await.map_err(refusal)?;
        Ok(claims.iter().all(|claim| claim.label.owner == user))
    }

    async fn prefetch(&self, id: RecordingId) {
        self.storage.shelf.prefetch(id).await;
    }

    async fn open(&self, user: &str, id: RecordingId) -> Result<Recording, ApiError> {
        // The shelf alone would still give a recording that has been deleted.
        self.check_exists(id).await?;
        let shelf = self.storage.shelf.for_user(self.engine.for_user(user).user().0);
        unless_deleted(self, id, shelf.open(id).await.map_err(unreadable)).await
    }

    async fn submit(
        &self,
        token: &Token,
        key: &[u8],
        question: Question,
    ) -> Result<QueryStatus, ApiError> {
        let recording = question.recording;
        let refusal = match self.queries.enter_door(&token.user, key).await? {
            None => busy("this node is busy with other new queries"),
            Some(slot) => match self.grant(token, recording).await {
                Ok(claim) => {
                    let mut status = self.queries.submit(slot, token, key, question, claim).await?;
                    self.storage.catalog.leave_mark_soon();
                    // A slow commit may have outlasted the right to read.
                    if status.text.is_some() && self.grant(token, recording).await.is_err() {
                        status.text = None;
                    }
                    return Ok(status);
                }
                Err(refusal) => refusal,
            },
        };
        // A repeat is answered even if the node is busy, or its recording has been deleted since.
        if matches!(
            refusal.code,
            ErrorCode::Busy | ErrorCode::UnknownRecording | ErrorCode::Forbidden
        ) && let Some(status) = self.queries.find_repeat(token, key, question).await?
        {
            return self.reply_to_repeat(token, status).await;
        }
        Err(refusal)
    }

    async fn find_repeated_flow(
        &self,
        token: &Token,
        key: &[u8],
        question: &Question,
        asked: &Across,
    ) -> Result<Option<QueryStatus>, ApiError> {
        match self.queries.find_repeated_flow(&token.user, key, question, asked).await? {
            Some(status) => self.reply_to_repeat(token, status).await.map(Some),
            None => Ok(None),
        }
    }

    async fn refuse_unless_saved(&self, token: &Token, key: &[u8]) -> Result<(), ApiError> {
        self.queries.refuse_unless_saved(&token.user, key).await
    }

    async fn recording_asked_with(
        &self,
        token: &Token,
        key: &[u8],
    ) -> Result<Option<RecordingId>, ApiError> {
        self.queries.recording_asked_with(&token.user, key).await
    }

    fn streams(&self) -> Option<&StreamRegistry> {
        Some(&self.streams)
    }

    fn engine(&self) -> &Engine {
        &self.engine
    }

    async fn link(
        &self,
        token: &Token,
        id: RecordingId,
        policy: Policy,
    ) -> Result<Option<QueryStatus>, ApiError> {
        let link = self.queries.link(token, id, policy).await?;
        Ok(link.inspect(|_| self.storage.catalog.leave_mark_soon()))
    }

    async fn running_link(
        &self,
        id: RecordingId,
        policy: Policy,
    ) -> Result<Option<QueryId>, ApiError> {
        self.queries.running_link(id, policy).await
    }

    async fn find_workers(&self, id: RecordingId, policy: Policy) -> Result<(), ApiError> {
        self.queries.find_workers(id, policy).await.map(drop)
    }

    async fn trace(&self, id: QueryId) -> Result<Bytes, ApiError> {
        self.queries.trace(id).await
    }

    async fn queries(&self, token: &Token, filter: QueryFilter) -> Result<QueryPage, ApiError> {
        let (queries, next) = self.queries.list(filter).await?;
        Ok(QueryPage { queries: self.readable_among(token, queries).await?, next })
    }

    async fn status(&self, id: QueryId) -> Result<QueryStatus, ApiError> {
        self.queries.status(id).await
    }

    async fn across_of(&self, id: QueryId) -> Result<Option<Arc<SavedAcross>>, ApiError> {
        self.queries.across_of(id).await
    }

    async fn epochs(&self, id: QueryId) -> Result<EpochList, ApiError> {
        self.queries.epochs_anywhere(id).await
    }

    async fn cancel(&self, id: QueryId, token: &Token) -> Result<QueryStatus, ApiError> {
        self.queries.cancel(id, token).await
    }

    async fn division(&self, id: QueryId, right: RecordingRight) -> Result<Division, ApiError> {
        self.queries.division(id, right).await
    }

    async fn results(
        &self,
        reader: &Token,
        right: RecordingRight,
        id: QueryId,
        range: SinkRange,
        memory: StreamMemory,
    ) -> Result<Pieces, ApiError> {
        Ok(Box::new(self.queries.results(reader, right, id, range, memory).await?))
    }
}

/// Only a saved query keeps its recording from being deleted. Any other reader may find it out of
/// reach, and must then say that it is unknown.
pub(crate) async fn unless_deleted<T>(
    service: &dyn Service,
    id: RecordingId,
    outcome: Result<T, ApiError>,
) -> Result<T, ApiError> {
    let code = outcome.as_ref().err().map(|error| error.code);
    if matches!(code, Some(ErrorCode::BadRecording | ErrorCode::Unavailable)) {
        service.check_exists(id).await?;
    }
    outcome
}

pub(crate) fn unreadable(error: contrail_recording::Error) -> ApiError {
    if let contrail_recording::Error::NoRoom = error {
        return ApiError::busy(error, 1);
    }
    let code = match error {
        contrail_recording::Error::Deleted => ErrorCode::UnknownRecording,
        _ if error.is_bad_input() => ErrorCode::BadRecording,
        _ => ErrorCode::Unavailable,
    };
    ApiError::new(code, error)
}
