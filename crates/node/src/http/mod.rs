//! The HTTP API: see `docs/api.md`.

mod extract;
mod operations;
mod queries;
pub(crate) mod recordings;
mod server;
mod tokens;

use std::sync::Arc;

use axum::extract::{DefaultBodyLimit, OriginalUri};
use axum::http::Method;
use axum::routing::get;
use axum::{Json, Router, middleware};
use contrail_api::{ApiError, ErrorCode, Note, QueryState};
pub(crate) use server::serve;
use utoipa::OpenApi;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa_axum::router::OpenApiRouter;

use crate::Node;

/// The limit on a request's body, where its route sets no other.
const BODY_BYTES_MAX: usize = 256 << 10;

type Routes = OpenApiRouter<Arc<Node>>;

#[derive(OpenApi)]
#[openapi(
    info(title = "Contrail", description = "Taint queries over recorded program runs."),
    components(schemas(Note, QueryState)),
    security(("token" = []))
)]
struct Document;

pub(crate) fn router(node: Arc<Node>) -> Router {
    // The token is checked around all of these, so that no route can forget to ask for it.
    let guarded = Routes::new()
        .merge(recordings::routes())
        .merge(queries::routes())
        .merge(tokens::routes())
        .merge(operations::routes())
        .route_layer(middleware::from_fn_with_state(node.clone(), extract::authenticate));
    let (router, mut document) = Routes::with_openapi(Document::openapi())
        .merge(guarded)
        .merge(operations::probes())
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

async fn unknown_route(method: Method, OriginalUri(uri): OriginalUri) -> ApiError {
    let message = format!("there is no {method} {}; see /openapi.json", uri.path());
    ApiError::new(ErrorCode::UnknownRoute, message)
}
