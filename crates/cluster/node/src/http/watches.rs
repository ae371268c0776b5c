//! Routes that save, list and delete watches, and list their alerts.

use std::sync::Arc;

use axum::extract::State;
use axum::http::{HeaderMap, StatusCode};
use axum::{Extension, Json};
use contrail_api::{
    AlertPage, AlertsRequest, ApiError, NewWatch, Readable, SavedRecording, Token, Watch,
    WatchList, unix_nanoseconds,
};
use contrail_views::LeakSearch;
use contrail_watches::{Host, SavedWatch};
use utoipa_axum::routes;

use super::audit::AuditNote;
use super::extract::{Caller, JsonBody, Parameters, Path, malformed};
use super::queries::idempotency_key;
use super::recordings::parse;
use super::views::Turn;
use super::{Routes, names};
use crate::Node;
use crate::access::Subject;

pub(super) fn routes() -> Routes {
    Routes::new()
        .routes(routes!(save_watch, list_watches))
        .routes(routes!(watch_status, delete_watch))
        .routes(routes!(watch_alerts))
}

/// Begins to ask a question about leaks of each new output of a service, and answers once that is saved.
#[utoipa::path(post, path = "/v1/watches", tag = "watches", request_body = NewWatch,
    params(("Idempotency-Key" = Option<String>, Header,
        description = "All of a user's requests with one key make one watch.")),
    responses((status = OK, body = Watch), (status = "default", body = ApiError)))]
async fn save_watch(
    State(node): State<Arc<Node>>,
    Caller(token): Caller,
    Extension(audit): Extension<AuditNote>,
    headers: HeaderMap,
    JsonBody(asked): JsonBody<NewWatch>,
) -> Result<Json<Watch>, ApiError> {
    let id = SavedWatch::id_for(&token, &idempotency_key(&headers)?);
    audit.amend(|action| action.detail = serde_json::to_string(&asked).ok());
    let registry = &node.watches.registry;
    let watch = match registry.find_repeat(&id, &asked).await? {
        Some(earlier) => earlier,
        None => registry.save(&prepare(&node, &token, &audit, id, asked).await?, &token).await?,
    };
    node.announce_watches().await.map(|()| Json(watch))
}

async fn prepare(
    node: &Node,
    token: &Token,
    audit: &AuditNote,
    id: String,
    asked: NewWatch,
) -> Result<SavedWatch, ApiError> {
    let (webhooks, created) = (node.watches.webhook_names(), unix_nanoseconds());
    if asked.webhook.as_ref().is_some_and(|name| !webhooks.contains(name)) {
        return Err(malformed(format!(
            "there is no such webhook; the operator has named these under `access.webhooks`: {webhooks:?}"
        )));
    }
    let readable = Readable::find(&asked.name, |filter| names::claims(node, token, filter)).await?;
    // An etcd that has gone back may lack the run, or have a reader who has been removed.
    node.confirm().await?;
    let named = readable.resolve(&token.user, &asked.name)?.claim;
    let recording = parse("recording ID", &named.id)?;
    audit.name(node, Subject::Recording(recording)).await?;
    // Compiling an expression can keep a core busy for a moment.
    let (turn, question) = (Turn::wait(node, Caller(token.clone())).await?, asked.question.clone());
    let check = move || LeakSearch::new(&question).map(drop).map_err(malformed);
    let Json(()) = turn.make(node, recording, check).await?;
    let mut runs = node.runs([named.requested_name()].into()).await?;
    runs.retain(|run| run.owner == named.owner && !(asked.from_start && node.may_read(token, run)));
    let end = |run: SavedRecording| (run.claim.clone(), run.freshest().facts.outputs.0);
    Ok(SavedWatch {
        id,
        user: token.user.clone(),
        token: token.id.clone(),
        asked,
        run_name: named.requested_name().into(),
        run_owner: named.owner,
        created,
        first_outputs: runs.into_iter().map(end).collect(),
    })
}

/// Lists the caller's watches, or all for an administrator.
#[utoipa::path(get, path = "/v1/watches", tag = "watches",
    responses((status = OK, body = WatchList), (status = "default", body = ApiError)))]
async fn list_watches(
    State(node): State<Arc<Node>>,
    Caller(token): Caller,
) -> Result<Json<WatchList>, ApiError> {
    let turn = node.quotas.lists.empty_permit(&token.user);
    turn.resize(1).await?;
    let watches = node.watches.registry.list(&token, unix_nanoseconds()).await?;
    Ok(Json(WatchList { watches, webhooks: node.watches.webhook_names() }))
}

/// A watch's state. For its user and administrators, as are the next two.
#[utoipa::path(get, path = "/v1/watches/{id}", tag = "watches", params(("id" = String, Path)),
    responses((status = OK, body = Watch), (status = "default", body = ApiError)))]
async fn watch_status(
    State(node): State<Arc<Node>>,
    Caller(token): Caller,
    Path(id): Path<String>,
) -> Result<Json<Watch>, ApiError> {
    node.watches.registry.status(&id, &token, unix_nanoseconds()).await.map(Json)
}

/// Deletes a watch and its alerts. It succeeds if there is none.
#[utoipa::path(delete, path = "/v1/watches/{id}", tag = "watches", params(("id" = String, Path)),
    responses((status = NO_CONTENT), (status = "default", body = ApiError)))]
async fn delete_watch(
    State(node): State<Arc<Node>>,
    Caller(token): Caller,
    Path(id): Path<String>,
) -> Result<StatusCode, ApiError> {
    node.watches.registry.delete(&id, &token).await?;
    node.announce_watches().await.map(|()| StatusCode::NO_CONTENT)
}

/// A watch's alerts, the latest first.
#[utoipa::path(get, path = "/v1/watches/{id}/alerts", tag = "watches",
    params(("id" = String, Path), AlertsRequest),
    responses((status = OK, body = AlertPage), (status = "default", body = ApiError)))]
async fn watch_alerts(
    State(node): State<Arc<Node>>,
    Caller(token): Caller,
    Path(id): Path<String>,
    Parameters(AlertsRequest { after }): Parameters<AlertsRequest>,
) -> Result<Json<AlertPage>, ApiError> {
    let AlertPage { alerts, next } =
        node.watches.registry.alerts(&id, &token, after.as_deref()).await?;
    let alerts = alerts.into_iter().map(|alert| node.with_own_address(alert)).collect();
    Ok(Json(AlertPage { alerts, next }))
}
