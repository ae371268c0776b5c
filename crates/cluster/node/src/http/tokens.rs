//! Routes that manage tokens.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use contrail_api::{ApiError, IssuedToken, NewToken, Token, TokenList};
use utoipa_axum::routes;

use super::Routes;
use super::extract::{Administrator, JsonBody, Path};
use crate::Node;

pub(super) fn routes() -> Routes {
    Routes::new().routes(routes!(issue_token, list_tokens)).routes(routes!(revoke_token))
}

/// Issues a token. For administrators.
#[utoipa::path(post, path = "/v1/tokens", tag = "tokens", request_body = NewToken,
    responses((status = OK, body = IssuedToken), (status = "default", body = ApiError)))]
async fn issue_token(
    State(node): State<Arc<Node>>,
    _: Administrator,
    JsonBody(request): JsonBody<NewToken>,
) -> Result<Json<IssuedToken>, ApiError> {
    let issued = node.tokens.issue(request).await?;
    tracing::info!(token = issued.token.id, user = issued.token.user, "issued a token");
    Ok(Json(issued))
}

/// Lists every token, without its secret. For administrators.
#[utoipa::path(get, path = "/v1/tokens", tag = "tokens",
    responses((status = OK, body = TokenList), (status = "default", body = ApiError)))]
async fn list_tokens(
    State(node): State<Arc<Node>>,
    _: Administrator,
) -> Result<Json<TokenList>, ApiError> {
    Ok(Json(TokenList { tokens: node.tokens.list().await? }))
}

/// Revokes a token. Within two seconds no node accepts it. For administrators.
#[utoipa::path(delete, path = "/v1/tokens/{id}", tag = "tokens", params(("id" = String, Path)),
    responses((status = OK, body = Token), (status = "default", body = ApiError)))]
async fn revoke_token(
    State(node): State<Arc<Node>>,
    _: Administrator,
    Path(id): Path<String>,
) -> Result<Json<Token>, ApiError> {
    let token = node.tokens.revoke(&id).await?;
    tracing::info!(token = token.id, user = token.user, "revoked a token");
    Ok(Json(token))
}
