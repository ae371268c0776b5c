//! The HTTP API: see `docs/api.md`.

mod extract;
pub(crate) mod recordings;
mod server;
mod tokens;

use std::sync::Arc;

use axum::extract::{DefaultBodyLimit, OriginalUri, State};
use axum::http::Method;
use axum::routing::get;
use axum::{Json, Router, middleware};
use contrail_api::{ApiError, ErrorCode};
pub(crate) use server::serve;
use utoipa::OpenApi;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::Node;

/// The limit on a request's body, where its route sets no other.
const BODY_BYTES_MAX: usize = 256 << 10;

type Routes = OpenApiRouter<Arc<Node>>;

#[derive(OpenApi)]
#[openapi(
    info(title = "Contrail", description = "Taint queries over recorded program runs."),
    security(("token" = []))
)]
struct Document;

pub(crate) fn router(node: Arc<Node>) -> Router {
    // The token is checked around all of these, so that no route can forget to ask for it.
    let guarded = Routes::new()
        .merge(recordings::routes())
        .merge(tokens::routes())
        .route_layer(middleware::from_fn_with_state(node.clone(), extract::authenticate));
    let (router, mut document) = Routes::with_openapi(Document::openapi())
        .merge(guarded)
        .routes(routes!(health))
        .routes(routes!(readiness))
        .split_for_parts();
    let bearer = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document.components.get_or_insert_default().add_security_scheme("token", bearer);
    router
        .route("/openapi.json", get(Json(document)))
        .fallback(unknown_route)
        .method_not_allowed_fallback(unknown_route)
        .layer(DefaultBodyLimit::max(BODY_BYTES_MAX))
        .with_state(node)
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
    let unready = || ApiError::new(ErrorCode::Unavailable, "this node is out of touch with etcd");
    node.roster.is_ready().then_some("ready\n").ok_or_else(unready)
}

async fn unknown_route(method: Method, OriginalUri(uri): OriginalUri) -> ApiError {
    let message = format!("there is no {method} {}; see /openapi.json", uri.path());
    ApiError::new(ErrorCode::UnknownRoute, message)
}
