//! The route that explains a flow.

use axum::Json;
use axum::extract::State;
use contrail_api::{ApiError, Explanation, ExplanationRequest};
use utoipa_axum::routes;

use super::extract::{Parameters, Path};
use super::recordings::parse;
use super::{Shared, SharedRoutes};

pub(super) fn routes() -> SharedRoutes {
    SharedRoutes::new().routes(routes!(explain))
}

/// One path of instructions from an input byte to an output byte. It takes about as long as a
/// narrow query, and like one it may be refused as `busy`. Nothing is saved.
#[utoipa::path(get, path = "/v1/recordings/{id}/explanation", tag = "queries",
    params(("id" = String, Path), ExplanationRequest),
    responses((status = OK, body = Explanation), (status = "default", body = ApiError)))]
async fn explain(
    State(service): Shared,
    Path(id): Path<String>,
    Parameters(request): Parameters<ExplanationRequest>,
) -> Result<Json<Explanation>, ApiError> {
    Ok(Json(service.explain(parse("recording ID", &id)?, request).await?))
}
