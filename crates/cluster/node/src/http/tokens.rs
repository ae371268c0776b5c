//! Routes that manage tokens.

use std::sync::Arc;

use axum::extract::State;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use contrail_api::{ApiError, IssuedToken, NewToken, RevokedToken, Token, TokenList};
use utoipa_axum::routes;

use super::Routes;
use super::audit::AuditNote;
use super::extract::{Administrator, Caller, JsonBody, Path};
use crate::Node;

pub(super) fn routes() -> Routes {
    Routes::new()
        .routes(routes!(issue_token, list_tokens))
        .routes(routes!(revoke_token))
        .routes(routes!(session, end_session))
}

/// Issues a token. For administrators.
#[utoipa::path(post, path = "/v1/tokens", tag = "tokens", request_body = NewToken,
    responses((status = OK, body = IssuedToken), (status = "default", body = ApiError)))]
async fn issue_token(
    State(node): State<Arc<Node>>,
    _: Administrator,
    Caller(caller): Caller,
    Extension(audit): Extension<AuditNote>,
    JsonBody(request): JsonBody<NewToken>,
) -> Result<Json<IssuedToken>, ApiError> {
    let issued = node.tokens.issue(request, &caller.user).await?;
    audit.amend(|action| action.detail = Some(describe(&issued.token)));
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
///
/// 202 means that the store lacks the revocation, so a rollback of etcd could undo it. Repeat until 200.
#[utoipa::path(delete, path = "/v1/tokens/{id}", tag = "tokens", params(("id" = String, Path)),
    responses((status = OK, body = RevokedToken), (status = ACCEPTED, body = RevokedToken),
        (status = "default", body = ApiError)))]
async fn revoke_token(
    State(node): State<Arc<Node>>,
    _: Administrator,
    Path(id): Path<String>,
) -> Result<Response, ApiError> {
    let revoked = node.tokens.revoke(&id).await?;
    tracing::info!(token = id, user = revoked.token.user, "revoked a token");
    Ok(reply_to_revocation(revoked))
}

/// The caller's own token.
#[utoipa::path(get, path = "/v1/session", tag = "tokens",
    responses((status = OK, body = Token), (status = "default", body = ApiError)))]
async fn session(Caller(token): Caller) -> Json<Token> {
    Json(token)
}

/// Revokes the caller's own token, if it came from signing on. Any other stays as it is.
///
/// 202 means that a rollback of etcd could undo that. A repeat gets 401 once none can.
#[utoipa::path(delete, path = "/v1/session", tag = "tokens",
    responses((status = OK, body = RevokedToken), (status = ACCEPTED, body = RevokedToken),
        (status = "default", body = ApiError)))]
async fn end_session(
    State(node): State<Arc<Node>>,
    Caller(token): Caller,
) -> Result<Response, ApiError> {
    Ok(reply_to_revocation(match token.signed_on {
        true => node.tokens.sign_out(&token.id).await?,
        false => RevokedToken { token, pending: false },
    }))
}

pub(super) fn reply_to_revocation(revoked: RevokedToken) -> Response {
    let status = if revoked.pending { StatusCode::ACCEPTED } else { StatusCode::OK };
    (status, Json(revoked)).into_response()
}

pub(super) fn describe(token: &Token) -> String {
    serde_json::to_string(token).expect("a token is JSON")
}
