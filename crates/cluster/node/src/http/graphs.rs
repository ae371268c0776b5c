//! Routes that list, make and delete a recording's linked graphs.

use std::collections::HashSet;

use axum::Json;
use axum::extract::State;
use contrail_api::{ApiError, ErrorCode, FollowerList, Graph, GraphList, Token};
use contrail_query::Policy;
use utoipa_axum::routes;

use super::extract::{Caller, Path, malformed};
use super::recordings::parse;
use super::{Shared, SharedRoutes};
use crate::graphs::{describe_graph, link_graph, list_graphs};
use crate::queries::api_error;
use crate::service::{Service, unless_deleted};
use crate::stored::unavailable;

pub(super) fn routes() -> SharedRoutes {
    SharedRoutes::new()
        .routes(routes!(graphs))
        .routes(routes!(link, unlink))
        .routes(routes!(followers))
}

/// Under which policies a recording is linked.
#[utoipa::path(get, path = "/v1/recordings/{id}/graphs", tag = "recordings",
    params(("id" = String, Path)),
    responses((status = OK, body = GraphList), (status = "default", body = ApiError)))]
async fn graphs(
    State(service): Shared,
    Caller(token): Caller,
    Path(id): Path<String>,
) -> Result<Json<GraphList>, ApiError> {
    let id = parse("recording ID", &id)?;
    service.check_exists(id).await?;
    let mut list = list_graphs(&*service, id).await?;
    for graph in &mut list.graphs {
        hide_foreign_follower(&*service, &token, graph).await?;
    }
    Ok(Json(list))
}

/// The owner of a copy has the use of its run's graph, but learns nothing of how that run goes on.
async fn hide_foreign_follower(
    service: &dyn Service,
    token: &Token,
    graph: &mut Graph,
) -> Result<(), ApiError> {
    if let Some(follower) = &graph.follower
        && !service.reads_claim(token, parse("claim", &follower.claim)?).await?
    {
        graph.follower = None;
    }
    Ok(())
}

/// How far each growing run that the caller may read is linked.
#[utoipa::path(get, path = "/v1/followers", tag = "recordings",
    responses((status = OK, body = FollowerList), (status = "default", body = ApiError)))]
async fn followers(
    State(service): Shared,
    Caller(token): Caller,
) -> Result<Json<FollowerList>, ApiError> {
    let Some(streams) = service.streams() else {
        return Ok(Json(FollowerList { followers: Vec::new() }));
    };
    let (mut followers, claims) = (
        streams.followers().await.map_err(unavailable)?,
        super::names::claims(&*service, &token, Default::default()).await?,
    );
    let readable = HashSet::<_>::from_iter(claims.iter().map(|claim| &claim.claim));
    followers.retain(|follower| readable.contains(&follower.claim));
    followers.sort_by(|one, other| (&one.claim, &one.policy).cmp(&(&other.claim, &other.policy)));
    Ok(Json(FollowerList { followers }))
}

/// Starts a link in the caller's share, unless the recording is linked or a link is under way. While
/// the state is `linking`, follow `link` as you would a query. It may be refused as `busy`.
#[utoipa::path(put, path = "/v1/recordings/{id}/graphs/{policy}", tag = "recordings",
    params(("id" = String, Path), ("policy" = String, Path)),
    responses((status = OK, body = Graph), (status = "default", body = ApiError)))]
async fn link(
    State(service): Shared,
    Caller(token): Caller,
    Path((id, policy)): Path<(String, String)>,
) -> Result<Json<Graph>, ApiError> {
    let (id, policy) = (parse("recording ID", &id)?, parse_policy(&policy)?);
    service.check_exists(id).await?;
    let graph = link_graph(&*service, &token, id, policy).await;
    let mut graph = unless_deleted(&*service, id, graph).await?;
    hide_foreign_follower(&*service, &token, &mut graph).await?;
    Ok(Json(graph))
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
        let refusal = "only an administrator, or the owner of every upload of the recording, may delete its graph";
        return Err(ApiError::new(ErrorCode::Forbidden, refusal));
    }
    service.engine().unlink(id, policy).await.map_err(api_error)?;
    if let Some(streams) = service.streams() {
        streams.delete(id, policy).await.map_err(unavailable)?;
    }
    Ok(Json(describe_graph(policy, None)))
}

fn parse_policy(name: &str) -> Result<Policy, ApiError> {
    let policy = Policy::ALL.into_iter().find(|policy| policy.name() == name);
    policy.ok_or_else(|| malformed(format!("there is no policy {name:?}")))
}
