//! Routes for those who run the cluster.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use contrail_api::{ApiError, ClusterView};
use utoipa_axum::routes;

use super::Routes;
use crate::Node;
use crate::stored::unavailable;

/// Those that need a token.
pub(super) fn routes() -> Routes {
    Routes::new().routes(routes!(view_cluster)).routes(routes!(metrics))
}

/// Those that need none, because load balancers ask them and they reveal nothing.
pub(super) fn probes() -> Routes {
    Routes::new().routes(routes!(health)).routes(routes!(readiness))
}

/// Whether the process answers at all.
#[utoipa::path(get, path = "/healthz", tag = "operations", security(()), responses((status = OK)))]
async fn health() -> &'static str {
    "ok\n"
}

/// Whether this node is a member of the cluster, and has heard from etcd lately.
#[utoipa::path(get, path = "/readyz", tag = "operations", security(()),
    responses((status = OK), (status = SERVICE_UNAVAILABLE, body = ApiError)))]
async fn readiness(State(node): State<Arc<Node>>) -> Result<&'static str, ApiError> {
    let unready = || unavailable("this node is out of touch with etcd");
    node.roster.is_ready().then_some("ready\n").ok_or_else(unready)
}

/// The cluster's nodes.
#[utoipa::path(get, path = "/v1/cluster", tag = "operations",
    responses((status = OK, body = ClusterView), (status = "default", body = ApiError)))]
async fn view_cluster(State(node): State<Arc<Node>>) -> Result<Json<ClusterView>, ApiError> {
    let running_queries = node.queries.running().await?;
    let mut nodes: Vec<_> = node.roster.members().into_iter().map(|member| member.view).collect();
    nodes.sort_by(|left, right| left.name.cmp(&right.name));
    Ok(Json(ClusterView { served_by: node.roster.me().view.name.clone(), running_queries, nodes }))
}

/// This node's metrics, for Prometheus.
#[utoipa::path(get, path = "/metrics", tag = "operations",
    responses((status = OK, body = String), (status = "default", body = ApiError)))]
async fn metrics(State(node): State<Arc<Node>>) -> impl IntoResponse {
    let content_type = "application/openmetrics-text; version=1.0.0; charset=utf-8";
    ([(header::CONTENT_TYPE, content_type)], crate::metrics::render(&node))
}
