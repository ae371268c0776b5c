//! The route that explains a flow.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use contrail_api::{ApiError, Explanation, ExplanationRequest};
use contrail_explain::Explainer;
use utoipa_axum::routes;

use super::extract::{Caller, Parameters, Path};
use super::recordings::parse;
use super::{Shared, SharedRoutes};
use crate::service::unless_deleted;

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
    Caller(token): Caller,
    Path(id): Path<String>,
    Parameters(request): Parameters<ExplanationRequest>,
) -> Result<Json<Explanation>, ApiError> {
    let _turn = (service.quotas().explanations.try_take(&token.user, 1))
        .map_err(|refusal| ApiError::busy(refusal, 1))?;
    let recording = service.open(&token.user, parse("recording ID", &id)?).await?.id();
    service.find_workers(recording, request.policy).await?;
    let memory = Arc::new(service.quotas().explanation_memory.empty_permit(&token.user));
    let explainer = Explainer::new(service.engine().for_user(&token.user)).borrowing_from(memory);
    let outcome = explainer.explain(recording, request, &|_| ()).await.map_err(ApiError::from);
    unless_deleted(&*service, recording, outcome).await.map(Json)
}
