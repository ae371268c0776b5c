//! Starting and ending links on a cluster. A link is saved, owned and taken over as a query is.

use std::collections::HashSet;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use contrail_api::{ApiError, ErrorCode, QueryStatus, Token};
use contrail_engine::{QueryId, Run};
use contrail_query::Policy;
use contrail_recording::RecordingId;
use tokio::time::sleep;

use super::Queries;
use super::query_store::{Ownership, QuerySnapshot, QueryStore};
use super::record::{Link, Record, Share, unix_milliseconds};
use super::work::explain;
use crate::stored::unavailable;

/// How soon a link ends after its recording has been deleted.
const DELETION_CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// A stopped link's last tasks may still be writing, so its saved results are deleted once more after this long.
const LAST_WRITES_TAKE: Duration = Duration::from_secs(10);
/// A link behind a query that finds no room, no etcd or no store asks again after about each of these many seconds.
const RETRY_PAUSE_SECONDS: [f64; 8] = [2.0, 4.0, 8.0, 15.0, 30.0, 60.0, 60.0, 60.0];
const WAITING_LINKS_MAX: usize = 256;

/// The links behind this node's queries that wait for room. They are not saved, and cost the workers nothing.
#[derive(Debug, Default)]
pub(super) struct WaitingLinks(Mutex<HashSet<Link>>);

impl WaitingLinks {
    /// False if it waits already, or too many others do.
    fn enter(&self, link: Link) -> bool {
        let mut links = self.0.lock().unwrap();
        links.len() < WAITING_LINKS_MAX && links.insert(link)
    }

    fn leave(&self, link: Link) {
        self.0.lock().unwrap().remove(&link);
    }
}

#[derive(Debug, PartialEq)]
pub(super) enum LinkEnd {
    Done,
    OwnershipLost,
    /// The link still runs, and needs another attempt.
    GraphGone,
}

/// Whoever joins a link has found no graph. So it is done only if it has seen its graph since.
/// `finish` is given the last join that this is known of, as [`QueryStore::finish`] is.
pub(super) async fn end_link<Finish: Future<Output = bool>, Look: Future<Output = bool>>(
    query_store: &QueryStore,
    ownership: &Ownership,
    finish: impl Fn(i64) -> Finish,
    has_graph: impl Fn() -> Look,
) -> LinkEnd {
    // The attempt has seen the graph, and began at this revision.
    let mut joins_served = ownership.first_revision;
    while !finish(joins_served).await {
        match query_store.last_join(ownership).await {
            Ok(last_join) if last_join > joins_served => joins_served = last_join,
            _ => return LinkEnd::OwnershipLost,
        }
        if !has_graph().await {
            return LinkEnd::GraphGone;
        }
    }
    LinkEnd::Done
}

/// Makes an attempt at `link` after each pause, and returns the last outcome. It gives up once another link of that
/// graph has ended, or it would undo the cancellation of that link, or the deletion of its graph.
pub(super) async fn await_room<Attempt: Future<Output = Result<(), ApiError>>>(
    query_store: &QueryStore,
    link: &Record,
    pauses: &[Duration],
    attempt: impl Fn() -> Attempt,
) -> Result<(), ApiError> {
    let ended_before = query_store.ended_links_like(link).await?;
    let mut outcome = Ok(());
    for &pause in pauses {
        sleep(pause).await;
        outcome = match query_store.ended_links_like(link).await {
            Ok(ended) if ended != ended_before => Ok(()),
            Ok(_) => attempt().await,
            Err(error) => Err(error),
        };
        if !is_worth_repeating(&outcome) {
            break;
        }
    }
    outcome
}

fn is_worth_repeating(outcome: &Result<(), ApiError>) -> bool {
    matches!(outcome, Err(ApiError { code: ErrorCode::Busy | ErrorCode::Unavailable, .. }))
}

impl Queries {
    /// The link that is under way, which is a new one unless somebody else's is. `None` if the store
    /// has the graph already, or the verdict that it is too large.
    pub(crate) async fn link(
        self: &Arc<Self>,
        token: &Token,
        recording: RecordingId,
        policy: Policy,
    ) -> Result<Option<QueryStatus>, ApiError> {
        let record = Record::link(token.user.clone(), recording, policy);
        self.link_if_needed(record.asked_with(token)).await
    }

    /// Like [`Queries::link`], for a recording that has been uploaded with `token`.
    pub(crate) async fn link_upload(
        self: &Arc<Self>,
        token: &Token,
        recording: RecordingId,
        policy: Policy,
    ) -> Result<(), ApiError> {
        let record = Record::link(token.user.clone(), recording, policy).asked_with(token);
        self.link_if_needed(Record { share: Share::unasked(0.0), ..record }).await.map(drop)
    }

    pub(crate) async fn running_link(
        &self,
        recording: RecordingId,
        policy: Policy,
    ) -> Result<Option<QueryId>, ApiError> {
        let Some(id) = self.query_store.running_link(recording, policy).await? else {
            return Ok(None);
        };
        self.query_store.confirm_in_ledger(&self.query_store.read(id).await?).await?;
        Ok(Some(id))
    }

    /// Takes the run of a query that has no more use for it. If the query lacked a graph, its user
    /// starts a link. Should that find no room for some minutes, the next query tries again. One that
    /// did not fit the nodes is left to whoever knows that they have grown.
    pub(super) fn link_after(self: &Arc<Self>, query: &Record, run: Run) {
        let wanted = run.missing_graph().filter(|_| self.parts.limits.link_after_queries);
        let Some(recording) = wanted else { return };
        let graph = Link { recording, policy: query.policy() };
        let link = Record::link(query.user.clone(), recording, graph.policy);
        let (by_administrator, token) = (query.by_administrator, query.token.clone());
        let (queries, link) =
            (self.clone(), Record { by_administrator, token, share: Share::unasked(0.0), ..link });
        tokio::spawn(async move {
            let mut outcome = queries.link_unasked(link.clone()).await;
            drop(run);
            if is_worth_repeating(&outcome) && queries.waiting_links.enter(graph) {
                let retries = queries.parts.leave.run_until_cancelled(queries.retry_link(&link));
                outcome = retries.await.unwrap_or(outcome);
                queries.waiting_links.leave(graph);
            }
            if let Err(error) = outcome {
                tracing::info!(%error, "no link follows the query");
            }
        });
    }

    async fn link_unasked(self: &Arc<Self>, link: Record) -> Result<(), ApiError> {
        // The lengths of a growing run share one graph, which is only extended.
        let is_followed = self.parts.streams.announce(link.recording(), link.policy()).await;
        if is_followed.map_err(unavailable)?
            || self.query_store.last_link_did_not_fit(&link).await?
        {
            return Ok(());
        }
        self.link_if_needed(link).await.map(drop)
    }

    async fn retry_link(self: &Arc<Self>, link: &Record) -> Result<(), ApiError> {
        // Those that were refused together must not return together.
        let pauses = RETRY_PAUSE_SECONDS
            .map(|seconds| Duration::from_secs_f64(seconds * rand::random_range(0.5..1.5)));
        let began = link.submitted_unix_milliseconds;
        let attempt = || async {
            if let Some(token) = &link.token
                && self.parts.tokens.stops_work(token, &link.user, began).await == Ok(true)
            {
                return Ok(());
            }
            let link = Record { submitted_unix_milliseconds: unix_milliseconds(), ..link.clone() };
            self.link_unasked(link).await
        };
        await_room(&self.query_store, link, &pauses, attempt).await
    }

    /// Returns once the link's recording has been deleted.
    pub(super) async fn deletion_under(&self, link: Link) -> ApiError {
        loop {
            sleep(DELETION_CHECK_INTERVAL).await;
            if let Some(error) = self.find_deletion(link).await {
                return error;
            }
        }
    }

    /// The error that a link ends with, if its recording is known to be gone.
    pub(super) async fn find_deletion(&self, link: Link) -> Option<ApiError> {
        let is_gone = self.recording_exists(link.recording).await == Ok(false);
        is_gone.then(|| ApiError::new(ErrorCode::Cancelled, "the link's recording was deleted"))
    }

    /// Deletes what a link has saved, if it has ended. It may not have published, or its publisher not have swept.
    pub(super) async fn clean_up_after(&self, id: QueryId, link: Link) {
        let has_ended = |saved: QuerySnapshot| saved.record.state.has_ended();
        if !self.query_store.read(id).await.is_ok_and(has_ended) {
            return;
        }
        for pause in [Duration::ZERO, LAST_WRITES_TAKE] {
            sleep(pause).await;
            if self.running_link(link.recording, link.policy).await == Ok(None) {
                self.delete_saved_results(link).await;
            }
        }
    }

    /// If that fails, they go with the next graph, or are evicted.
    pub(super) async fn delete_saved_results(&self, link: Link) {
        _ = self.parts.engine.delete_saved_results(link.recording, link.policy).await;
    }

    /// Whether a link that found the store full could fare better in another attempt.
    pub(super) async fn can_make_room_for(&self, link: Link) -> bool {
        let folder = contrail_engine::stored_graph_folder(link.policy);
        self.parts.catalog.can_make_room_for(link.recording, &folder).await.unwrap_or(true)
    }

    async fn link_if_needed(
        self: &Arc<Self>,
        link: Record,
    ) -> Result<Option<QueryStatus>, ApiError> {
        let is_needed = self.parts.engine.needs_link(link.recording(), link.policy());
        if !is_needed.await.map_err(explain)? {
            return Ok(None);
        }
        self.submit_link(link).await.map(Some)
    }
}
