//! What the routes for people need of a server. A node gives it from its cluster, and
//! [`LocalServer`](crate::LocalServer) from one machine, so the web page cannot tell them apart.

use contrail_api::{
    ApiError, ClusterView, EpochList, ErrorCode, Explanation, ExplanationRequest, LoadPage,
    QueryFilter, QueryPage, QueryStatus, SavedRecording, Token,
};
use contrail_engine::QueryId;
use contrail_peers::Piece;
use contrail_query::Query;
use contrail_recording::{Recording, RecordingId};
use contrail_settings::Secret;

use crate::Node;
use crate::health::HealthCondition;
use crate::http::recordings::{refusal, saved};
use crate::quota::{Quotas, StreamMemory};

#[async_trait::async_trait]
pub(crate) trait Service: Send + Sync {
    fn quotas(&self) -> &Quotas;
    async fn authenticate(&self, secret: &Secret) -> Result<Token, ApiError>;
    async fn cluster(&self) -> Result<ClusterView, ApiError>;
    async fn load(&self, after: Option<String>) -> Result<LoadPage, ApiError>;

    async fn recordings(&self) -> Result<Vec<SavedRecording>, ApiError>;
    async fn describe(&self, id: RecordingId) -> Result<SavedRecording, ApiError>;
    async fn open(&self, id: RecordingId) -> Result<Recording, ApiError>;
    async fn explain(
        &self,
        id: RecordingId,
        request: ExplanationRequest,
    ) -> Result<Explanation, ApiError>;

    /// All of a user's requests with one `key` make one query.
    async fn submit(
        &self,
        token: &Token,
        key: &[u8],
        recording: RecordingId,
        query: Query,
    ) -> Result<QueryStatus, ApiError>;
    async fn queries(&self, filter: QueryFilter) -> Result<QueryPage, ApiError>;
    async fn status(&self, id: QueryId) -> Result<QueryStatus, ApiError>;
    async fn epochs(&self, id: QueryId) -> Result<EpochList, ApiError>;
    async fn cancel(&self, id: QueryId, token: &Token) -> Result<QueryStatus, ApiError>;
    /// The rows whose sinks are above `after`.
    async fn results(
        &self,
        id: QueryId,
        after: Option<u64>,
        memory: StreamMemory,
    ) -> Result<Pieces, ApiError>;
}

pub(crate) type Pieces = Box<dyn PieceSource>;

#[async_trait::async_trait]
pub(crate) trait PieceSource: Send {
    /// Whole rows, or a note. Stop after an end or an error.
    async fn next(&mut self) -> Piece;
}

#[async_trait::async_trait]
impl Service for Node {
    fn quotas(&self) -> &Quotas {
        &self.quotas
    }

    async fn authenticate(&self, secret: &Secret) -> Result<Token, ApiError> {
        self.watchdog.check()?;
        // Every request needs etcd, so this sends a client elsewhere long before a call would fail.
        tokio::select! {
            token = self.tokens.check(secret) => token,
            () = self.health.persists(&[HealthCondition::LostEtcd], contrail_etcd::HEDGE_AFTER) => {
                Err(ApiError::new(ErrorCode::Unavailable, "this node has lost etcd"))
            }
        }
    }

    async fn cluster(&self) -> Result<ClusterView, ApiError> {
        let running_queries = self.queries.running().await?;
        let members = self.roster.everyone().await.map_err(crate::stored::unavailable)?;
        let mut nodes: Vec<_> = members.into_iter().map(|one| one.view).collect();
        nodes.sort_by(|left, right| left.name.cmp(&right.name));
        Ok(ClusterView { served_by: self.roster.me().view.name.clone(), running_queries, nodes })
    }

    async fn load(&self, after: Option<String>) -> Result<LoadPage, ApiError> {
        self.queries.loads(after).await
    }

    async fn recordings(&self) -> Result<Vec<SavedRecording>, ApiError> {
        Ok(self.storage.catalog.list().await.map_err(refusal)?.into_iter().map(saved).collect())
    }

    async fn describe(&self, id: RecordingId) -> Result<SavedRecording, ApiError> {
        self.storage.catalog.describe(id).await.map(saved).map_err(refusal)
    }

    async fn open(&self, id: RecordingId) -> Result<Recording, ApiError> {
        // The shelf alone would still give a recording that has been deleted.
        self.describe(id).await?;
        unless_deleted(self, id, self.storage.shelf.open(id).await.map_err(unreadable)).await
    }

    async fn explain(
        &self,
        id: RecordingId,
        request: ExplanationRequest,
    ) -> Result<Explanation, ApiError> {
        let outcome = self.queries.explain(&self.open(id).await?, request).await;
        unless_deleted(self, id, outcome).await
    }

    async fn submit(
        &self,
        token: &Token,
        key: &[u8],
        recording: RecordingId,
        query: Query,
    ) -> Result<QueryStatus, ApiError> {
        self.queries.submit(token, key, recording, query).await
    }

    async fn queries(&self, filter: QueryFilter) -> Result<QueryPage, ApiError> {
        self.queries.list(filter).await
    }

    async fn status(&self, id: QueryId) -> Result<QueryStatus, ApiError> {
        self.queries.status(id).await
    }

    async fn epochs(&self, id: QueryId) -> Result<EpochList, ApiError> {
        self.queries.epochs_anywhere(id).await
    }

    async fn cancel(&self, id: QueryId, token: &Token) -> Result<QueryStatus, ApiError> {
        self.queries.cancel(id, token).await
    }

    async fn results(
        &self,
        id: QueryId,
        after: Option<u64>,
        memory: StreamMemory,
    ) -> Result<Pieces, ApiError> {
        Ok(Box::new(self.queries.results(id, after, memory).await?))
    }
}

/// Only a saved query keeps its recording from being deleted. Any other reader may find chunks
/// gone, and must not call that damage.
pub(crate) async fn unless_deleted<T>(
    service: &dyn Service,
    id: RecordingId,
    outcome: Result<T, ApiError>,
) -> Result<T, ApiError> {
    if outcome.as_ref().is_err_and(|error| error.code == ErrorCode::BadRecording) {
        service.describe(id).await?;
    }
    outcome
}

pub(crate) fn unreadable(error: contrail_recording::Error) -> ApiError {
    let code = if error.is_bad_input() { ErrorCode::BadRecording } else { ErrorCode::Unavailable };
    ApiError::new(code, error)
}
