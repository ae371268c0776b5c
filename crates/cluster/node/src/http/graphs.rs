//! Routes that list, make and delete a recording's linked graphs.

use axum::Json;
use axum::extract::State;
use contrail_api::{ApiError, ErrorCode, Graph, GraphList};
use contrail_engine::Failure;
use contrail_query::Policy;
use utoipa_axum::routes;

use super::extract::{Caller, Path, malformed};
use super::recordings::parse;
use super::{Shared, SharedRoutes};
use crate::graphs::{BUSY_WAIT_SECONDS, describe_link, list_graphs};
use crate::queries::api_error;
use crate::service::unless_deleted;

pub(super) fn routes() -> SharedRoutes {
    SharedRoutes::new().routes(routes!(graphs)).routes(routes!(link, unlink))
}

/// Under which policies a recording is linked.
#[utoipa::path(get, path = "/v1/recordings/{id}/graphs", tag = "recordings",
    params(("id" = String, Path)),
    responses((status = OK, body = GraphList), (status = "default", body = ApiError)))]
async fn graphs(
    State(service): Shared,
    Path(id): Path<String>,
) -> Result<Json<GraphList>, ApiError> {
    let id = parse("recording ID", &id)?;
    service.check_exists(id).await?;
    Ok(Json(list_graphs(service.engine(), id).await.map_err(api_error)?))
}

/// Starts linking, unless that is done or under way, and answers within a second with how far it is.
/// Repeat it, on any node, until the state is no longer `linking`. It may be refused as `busy`.
#[utoipa::path(put, path = "/v1/recordings/{id}/graphs/{policy}", tag = "recordings",
    params(("id" = String, Path), ("policy" = String, Path)),
    responses((status = OK, body = Graph), (status = "default", body = ApiError)))]
async fn link(
    State(service): Shared,
    Path((id, policy)): Path<(String, String)>,
) -> Result<Json<Graph>, ApiError> {
    let (id, policy) = (parse("recording ID", &id)?, parse_policy(&policy)?);
    tokio::try_join!(service.check_exists(id), service.find_workers(id, policy))?;
    let state = service.engine().link(id, policy).await.map_err(|failure| match failure {
        Failure::Busy => ApiError::busy("there is no room for linking now", BUSY_WAIT_SECONDS),
        other => api_error(other),
    });
    Ok(Json(describe_link(policy, Some(unless_deleted(&*service, id, state).await?))))
}

/// Deletes a graph, or the verdict that it is too large. All claims on a recording share its graphs,
/// so this is for administrators, and for a user who has every claim.
#[utoipa::path(delete, path = "/v1/recordings/{id}/graphs/{policy}", tag = "recordings",
    params(("id" = String, Path), ("policy" = String, Path)),
    responses((status = OK, body = Graph), (status = "default", body = ApiError)))]
async fn unlink(
    State(service): Shared,
    Caller(token): Caller,
    Path((id, policy)): Path<(String, String)>,
) -> Result<Json<Graph>, ApiError> {
    let (id, policy) = (parse("recording ID", &id)?, parse_policy(&policy)?);
    if !service.has_every_claim(&token.user, id).await? && !token.administrator {
        let refusal = "only an administrator, or the owner of every claim, may delete a graph";
        return Err(ApiError::new(ErrorCode::Forbidden, refusal));
    }
    service.engine().unlink(id, policy).await.map_err(api_error)?;
    Ok(Json(describe_link(policy, None)))
}

fn parse_policy(name: &str) -> Result<Policy, ApiError> {
    let policy = Policy::ALL.into_iter().find(|policy| policy.name() == name);
    policy.ok_or_else(|| malformed(format!("there is no policy {name:?}")))
}
