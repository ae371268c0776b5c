//! Routes for those who run the cluster.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::http::{StatusCode, Uri, header};
use axum::response::{IntoResponse, Response};
use contrail_api::{ApiError, ClusterView, ErrorCode, LoadPage, LoadRequest};
use utoipa_axum::routes;

use super::extract::{Administrator, Caller, Parameters};
use super::{Routes, Shared, SharedRoutes};
use crate::Node;
use crate::health::HealthCondition;
use crate::stored::unavailable;

/// Those that need a token.
pub(super) fn routes() -> Routes {
    Routes::new().routes(routes!(metrics)).routes(routes!(empty_caches))
}

pub(super) fn shared_routes() -> SharedRoutes {
    SharedRoutes::new().routes(routes!(view_cluster)).routes(routes!(cluster_load))
}

/// Those that need none, because load balancers ask them and they reveal nothing.
pub(super) fn probes() -> Routes {
    Routes::new().routes(routes!(health)).routes(routes!(readiness))
}

/// Whether the process makes progress. One that does not soon exits, to be started again.
#[utoipa::path(get, path = "/healthz", tag = "operations", security(()),
    responses((status = OK), (status = SERVICE_UNAVAILABLE, body = ApiError)))]
async fn health(State(node): State<Arc<Node>>) -> Result<&'static str, ApiError> {
    node.watchdog.check()?;
    let is_slow = node.health.has(&[HealthCondition::SlowerThanPeers]);
    Ok(if is_slow { contrail_settings::SLOW_NODE_REPLY } else { "ok\n" })
}

/// Whether this node is a member of the cluster, and has heard from etcd lately. A node that is
/// slow or cut off from something takes half a second to answer, so that others are chosen first.
#[utoipa::path(get, path = "/readyz", tag = "operations", security(()),
    responses((status = OK), (status = SERVICE_UNAVAILABLE, body = ApiError),
        (status = INSUFFICIENT_STORAGE, description = "etcd is full.", body = ApiError)))]
async fn readiness(State(node): State<Arc<Node>>) -> Result<&'static str, ApiError> {
    node.health.give_way().await;
    node.watchdog.check()?;
    check_etcd_has_room(&node)?;
    let unready = || unavailable("this node has lost contact with etcd");
    node.roster.is_ready().then_some("ready\n").ok_or_else(unready)
}

/// A 503 makes a client retry for a minute. Where only an operator can help, this replaces it with
/// an error that says why, and that ends the retries.
pub(super) async fn explain_outage(
    State(node): State<Arc<Node>>,
    uri: Uri,
    response: Response,
) -> Result<Response, ApiError> {
    if response.status() != StatusCode::SERVICE_UNAVAILABLE || !uri.path().starts_with("/v1/") {
        return Ok(response);
    }
    // Reads may need room in etcd too, for their entries in the audit log.
    check_etcd_has_room(&node)?;
    if node.storage.gateways.is_denied() && !node.health.may_others_reach().await {
        return Err(ApiError::new(ErrorCode::StoreFailed, contrail_store::DENIAL));
    }
    Ok(response)
}

fn check_etcd_has_room(node: &Node) -> Result<(), ApiError> {
    match *node.etcd.fullness().borrow() {
        true => Err(ApiError::new(ErrorCode::StoreFull, contrail_etcd::Error::Full)),
        false => Ok(()),
    }
}

/// The cluster's nodes.
#[utoipa::path(get, path = "/v1/cluster", tag = "operations",
    responses((status = OK, body = ClusterView), (status = "default", body = ApiError)))]
async fn view_cluster(State(service): Shared) -> Result<Json<ClusterView>, ApiError> {
    Ok(Json(service.cluster().await?))
}

/// What the nodes are doing now. Each is asked, so they come a page at a time.
#[utoipa::path(get, path = "/v1/cluster/load", tag = "operations", params(LoadRequest),
    responses((status = OK, body = LoadPage), (status = "default", body = ApiError)))]
async fn cluster_load(
    State(service): Shared,
    Parameters(LoadRequest { after }): Parameters<LoadRequest>,
) -> Result<Json<LoadPage>, ApiError> {
    Ok(Json(service.load(after).await?))
}

/// This node's metrics, for Prometheus.
#[utoipa::path(get, path = "/metrics", tag = "operations",
    responses((status = OK, body = String), (status = "default", body = ApiError)))]
async fn metrics(State(node): State<Arc<Node>>, Caller(token): Caller) -> impl IntoResponse {
    let content_type = "text/plain; version=0.0.4; charset=utf-8";
    (
        [(header::CONTENT_TYPE, content_type)],
        crate::metrics::render(&node, token.administrator).await,
    )
}

/// Empties this node's caches of chunks and summaries, apart from the summaries that running
/// queries may need. For administrators, who can so measure a cold query again.
#[utoipa::path(delete, path = "/v1/caches", tag = "operations",
    responses((status = OK), (status = "default", body = ApiError)))]
async fn empty_caches(State(node): State<Arc<Node>>, _: Administrator) -> &'static str {
    node.engine.forget_cached();
    node.storage.shelf.clear().await;
    tracing::info!("emptied the caches");
    "emptied\n"
}
