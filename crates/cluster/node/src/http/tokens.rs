//! Routes that manage tokens.

use std::sync::Arc;

use axum::extract::State;
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use contrail_api::{
    ACCEPTS_PENDING, ApiError, IDEMPOTENCY_KEY, IssuedToken, NewToken, RevocationScope,
    RevokedToken, Token, TokenList,
};
use contrail_settings::Secret;
use serde::Serialize;
use utoipa_axum::routes;

use super::Routes;
use super::admission::bearer;
use super::audit::AuditNote;
use super::extract::{Administrator, Caller, JsonBody, Parameters, Path, malformed};
use crate::Node;
use crate::stored::{encode, unavailable};

const IDEMPOTENCY_KEY_BYTES_MIN: usize = 16;

pub(super) fn routes() -> Routes {
    Routes::new()
        .routes(routes!(issue_token, list_tokens))
        .routes(routes!(revoke_token))
        .routes(routes!(session, end_session))
        .routes(routes!(release_name))
}

/// Issues a token. For administrators.
///
/// Equal requests with the same `Idempotency-Key` get the same token. The key must be random, and
/// have at least 16 bytes.
#[utoipa::path(post, path = "/v1/tokens", tag = "tokens", request_body = NewToken,
    responses((status = OK, body = IssuedToken), (status = "default", body = ApiError)))]
async fn issue_token(
    State(node): State<Arc<Node>>,
    _: Administrator,
    Caller(caller): Caller,
    Extension(audit): Extension<AuditNote>,
    headers: HeaderMap,
    JsonBody(request): JsonBody<NewToken>,
) -> Result<Json<IssuedToken>, ApiError> {
    if let Some(sessions) = &node.sessions {
        sessions.check_may_issue_to(&request.user).await?;
    }
    let issued = match repeatable_secret(&headers, &(bearer(&headers)?.reveal(), &request))? {
        Some(secret) => node.tokens.issue_once(request, &caller.user, secret).await?,
        None => node.tokens.issue(request, &caller.user).await?,
    };
    audit.amend(|action| action.detail = Some(describe(&issued.token)));
    Ok(Json(issued))
}

/// No node keeps a secret, so a repeat can get the same one only if its request decides it.
pub(super) fn repeatable_secret(
    headers: &HeaderMap,
    request: &impl Serialize,
) -> Result<Option<Secret>, ApiError> {
    let Some(key) = headers.get(IDEMPOTENCY_KEY) else { return Ok(None) };
    if key.len() < IDEMPOTENCY_KEY_BYTES_MIN {
        return Err(malformed(format!(
            "a token's idempotency key has at least {IDEMPOTENCY_KEY_BYTES_MIN} random bytes"
        )));
    }
    let material = encode(&(key.as_bytes(), request));
    let secret = blake3::derive_key("contrail issued token, version 1", &material);
    Ok(Some(Secret::new(hex::encode(secret))))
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
/// While the store lacks the revocation, a rollback of etcd could undo it. The reply is then 503, or 202
/// with `Prefer: respond-async`. Repeat until 200.
#[utoipa::path(delete, path = "/v1/tokens/{id}", tag = "tokens",
    params(("id" = String, Path), RevocationScope),
    responses((status = OK, body = RevokedToken), (status = ACCEPTED, body = RevokedToken),
        (status = "default", body = ApiError)))]
async fn revoke_token(
    State(node): State<Arc<Node>>,
    _: Administrator,
    Path(id): Path<String>,
    Parameters(scope): Parameters<RevocationScope>,
    headers: HeaderMap,
) -> Result<Response, ApiError> {
    // Earlier commands send the same request for `--user`, for `--issued-by` and for one token.
    let agent = headers.get(axum::http::header::USER_AGENT);
    let is_command = agent.map_or(headers.contains_key(ACCEPTS_PENDING.0), |agent| {
        agent.as_bytes().starts_with(b"contrail/")
    });
    let all_of = scope.all_of.or((!is_command).then_some(contrail_api::TokenParty::User));
    let revoked = node.tokens.revoke_among(&id, all_of).await?;
    tracing::info!(token = id, user = revoked.token.user, "revoked a token");
    Ok(reply_to_revocation(revoked, &headers))
}

/// Lets the next account that signs on under this user's name have it, with its recordings. For administrators.
#[utoipa::path(delete, path = "/v1/accounts/{id}", tag = "tokens",
    params(("id" = String, Path, description = "The user's name")),
    responses((status = NO_CONTENT), (status = "default", body = ApiError)))]
async fn release_name(
    State(node): State<Arc<Node>>,
    _: Administrator,
    Path(user): Path<String>,
) -> Result<StatusCode, ApiError> {
    crate::user_names::release(&node.etcd, &node.storage.catalog, &user).await?;
    Ok(StatusCode::NO_CONTENT)
}

/// The caller's own token.
#[utoipa::path(get, path = "/v1/session", tag = "tokens",
    responses((status = OK, body = Token), (status = "default", body = ApiError)))]
async fn session(Caller(token): Caller) -> Json<Token> {
    Json(token)
}

/// Revokes the caller's own token, if it came from signing on. Any other stays as it is.
///
/// While a rollback of etcd could undo that, the reply is 503, or 202 with `Prefer: respond-async`. A
/// repeat gets 401 once none can.
#[utoipa::path(delete, path = "/v1/session", tag = "tokens",
    responses((status = OK, body = RevokedToken), (status = ACCEPTED, body = RevokedToken),
        (status = "default", body = ApiError)))]
async fn end_session(
    State(node): State<Arc<Node>>,
    Caller(token): Caller,
    headers: HeaderMap,
) -> Result<Response, ApiError> {
    let revoked = match token.signed_on {
        true => node.tokens.sign_out(&token.id).await?,
        false => RevokedToken { token, pending: false },
    };
    Ok(reply_to_revocation(revoked, &headers))
}

/// Most clients take any 2xx for done, so a pending revocation is an error unless they say otherwise.
pub(super) fn reply_to_revocation(revoked: RevokedToken, request: &HeaderMap) -> Response {
    if !revoked.pending {
        return Json(revoked).into_response();
    }
    let (name, wanted) = ACCEPTS_PENDING;
    let lists = request.get_all(name).iter().flat_map(|value| value.to_str());
    if lists.flat_map(|list| list.split(',')).any(|it| it.trim().eq_ignore_ascii_case(wanted)) {
        return (StatusCode::ACCEPTED, Json(revoked)).into_response();
    }
    let reason = format!(
        "the nodes now refuse the token {}, but its revocation is pending: the store lacks it, so a \
         rollback of etcd could undo it. Repeat this until it succeeds, and meanwhile revoke any \
         other tokens by their IDs",
        revoked.token.id
    );
    unavailable(reason).into_response()
}

pub(super) fn describe(token: &Token) -> String {
    serde_json::to_string(token).expect("a token is JSON")
}
