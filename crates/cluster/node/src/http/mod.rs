//! The HTTP API: see `docs/users/api.md`.

mod admission;
mod audit;
mod delivery;
mod explanations;
mod extract;
mod flow_scope;
mod flows;
mod graphs;
mod investigation;
mod leaks;
mod many_recordings;
mod names;
mod operations;
mod outdated_clients;
mod queries;
pub(crate) mod recordings;
mod reruns;
mod results;
mod server;
mod sign_on;
mod times;
mod tokens;
mod views;
mod watches;

use std::sync::Arc;

use axum::body::Bytes;
use axum::extract::{Request, State};
use axum::http::header;
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Router, middleware};
use contrail_api::{ApiError, ErrorCode, EventSide, Grouping, Moment, Note, Order, QueryState};
pub(crate) use server::{CONNECTIONS_BYTES_MAX, serve};
use utoipa::OpenApi;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa_axum::router::OpenApiRouter;

use crate::Node;
use crate::service::Service;

/// Those that only a cluster has.
type Routes = OpenApiRouter<Arc<Node>>;
/// Those that `contrail ui` has too.
type SharedRoutes = OpenApiRouter<Arc<dyn Service>>;
type Shared = State<Arc<dyn Service>>;

#[derive(OpenApi)]
#[openapi(
    info(title = "Contrail", description = "Taint queries over recorded program runs."),
    components(schemas(EventSide, Grouping, Moment, Order, Note, QueryState)),
    security(("token" = []))
)]
struct Document;

pub(crate) fn router(node: Arc<Node>) -> Router {
    let own = Router::from(cluster_routes()).with_state(node.clone());
    let service: Arc<dyn Service> = node.clone();
    let open = (Router::from(open_routes()).with_state(node.clone()))
        .route_layer(middleware::from_fn_with_state(service.clone(), admission::admit_stranger));
    assemble(service, own, open)
        .layer(middleware::map_response_with_state(node, operations::explain_outage))
}

/// For a server that is no part of a cluster.
pub(crate) fn shared_router(service: Arc<dyn Service>) -> Router {
    assemble(service, Router::new(), Router::new())
}

/// The OpenAPI document, from which the web page's client is generated.
pub fn openapi() -> utoipa::openapi::OpenApi {
    let mut document = Document::openapi();
    document.merge(shared_routes().into_openapi());
    document.merge(cluster_routes().merge(open_routes()).into_openapi());
    let bearer = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document.components.get_or_insert_default().add_security_scheme("token", bearer);
    document
}

fn shared_routes() -> SharedRoutes {
    SharedRoutes::new()
        .merge(recordings::shared_routes())
        .merge(queries::routes())
        .merge(results::routes())
        .merge(explanations::routes())
        .merge(reruns::routes())
        .merge(flows::routes())
        .merge(many_recordings::routes())
        .merge(graphs::routes())
        .merge(views::routes())
        .merge(investigation::routes())
        .merge(leaks::routes())
        .merge(operations::shared_routes())
}

fn cluster_routes() -> Routes {
    Routes::new()
        .merge(recordings::routes())
        .merge(tokens::routes())
        .merge(operations::routes())
        .merge(audit::routes())
        .merge(watches::routes())
}

/// Those that need no token.
fn open_routes() -> Routes {
    operations::probes().merge(sign_on::routes()).merge(recordings::open_routes())
}

fn assemble(service: Arc<dyn Service>, guarded: Router, open: Router) -> Router {
    let document = Bytes::from(openapi().to_json().expect("the document is JSON"));
    let auditor = service.clone();
    let unknown_route = move |request: Request| unknown_route(auditor.clone(), request);
    Router::from(shared_routes())
        .with_state(service.clone())
        .merge(guarded)
        // The token is checked around all of these, so that no route can forget to ask for it.
        .route_layer(middleware::from_fn_with_state(service, admission::admit))
        .merge(open)
        .merge(contrail_web::routes())
        .route("/openapi.json", get(([(header::CONTENT_TYPE, "application/json")], document)))
        .fallback(unknown_route.clone())
        .method_not_allowed_fallback(unknown_route)
}

async fn unknown_route(service: Arc<dyn Service>, request: Request) -> Response {
    let (method, uri) = (request.method(), request.uri());
    // The reply may never be read, so it repeats only the start of what the client chose.
    let message =
        format!("there is no {:.16} {:.200}; see /openapi.json", method.as_str(), uri.path());
    let refusal = ApiError::new(ErrorCode::UnknownRoute, message).into_response();
    admission::audit_if_signed_in(&*service, request, refusal).await
}
