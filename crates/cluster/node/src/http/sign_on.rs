//! The routes by which a user gets a token from the provider. They need no token themselves.

use std::sync::Arc;

use axum::extract::State;
use axum::http::HeaderMap;
use axum::{Extension, Json};
use contrail_api::{
    ApiError, AuditedAction, DeviceAuthorization, ErrorCode, SignOnGrant, SignOnOutcome,
    SignOnProvider,
};
use utoipa_axum::routes;

use super::Routes;
use super::extract::JsonBody;
use super::server::Connection;
use crate::Node;
use crate::audit::ENTRY_BYTES_MAX;
use crate::rollbacks::EtcdCheck;
use crate::sign_on::Sessions;

const ROUTE: &str = "POST /v1/sign-on";

pub(super) fn routes() -> Routes {
    Routes::new().routes(routes!(sign_on_provider, sign_on)).routes(routes!(authorize_device))
}

/// Where a browser goes to sign on. A cluster with no provider answers `unknown_route`.
#[utoipa::path(get, path = "/v1/sign-on", tag = "sign-on", security(()),
    responses((status = OK, body = SignOnProvider), (status = "default", body = ApiError)))]
async fn sign_on_provider(State(node): State<Arc<Node>>) -> Result<Json<SignOnProvider>, ApiError> {
    Ok(Json(sessions(&node)?.describe_provider().await?))
}

/// Begins to sign on a program that has no browser. Show the user the code and the address, and
/// poll `POST /v1/sign-on` with the device code.
#[utoipa::path(post, path = "/v1/sign-on/device", tag = "sign-on", security(()),
    responses((status = OK, body = DeviceAuthorization), (status = "default", body = ApiError)))]
async fn authorize_device(
    State(node): State<Arc<Node>>,
    Extension(connection): Extension<Arc<Connection>>,
) -> Result<Json<DeviceAuthorization>, ApiError> {
    Ok(Json(sessions(&node)?.authorize_device(connection.source).await?))
}

/// Exchanges the provider's code for a token.
#[utoipa::path(post, path = "/v1/sign-on", tag = "sign-on", security(()), request_body = SignOnGrant,
    params(("Idempotency-Key" = Option<String>, Header,
        description = "At least 16 random bytes, as secret as the token. A repeat with the same key gets the same token. Without one, a code works only once.")),
    responses((status = OK, body = SignOnOutcome), (status = "default", body = ApiError)))]
async fn sign_on(
    State(node): State<Arc<Node>>,
    Extension(connection): Extension<Arc<Connection>>,
    headers: HeaderMap,
    JsonBody(grant): JsonBody<SignOnGrant>,
) -> Result<Json<SignOnOutcome>, ApiError> {
    let sessions = sessions(&node)?;
    // Before the code is used up.
    node.check_etcd(EtcdCheck::Recent).await?;
    node.ledger.check_store()?;
    let secret = super::tokens::repeatable_secret(&headers, &grant)?;
    let issued = match sessions.sign_on(grant, secret, connection.source).await? {
        SignOnOutcome::Issued(issued) => issued,
        pending => return Ok(Json(pending)),
    };
    let token = &issued.token;
    let action = AuditedAction {
        user: token.user.clone(),
        token: token.id.clone(),
        request: ROUTE.into(),
        status: 200,
        detail: Some(super::tokens::describe(token)),
        ..AuditedAction::default()
    };
    node.audit.record(
        action.clone(),
        node.quotas.audit_entries.try_take(&token.user, ENTRY_BYTES_MAX).ok(),
    );
    node.audit.secure(action).await?;
    Ok(Json(SignOnOutcome::Issued(issued)))
}

fn sessions(node: &Node) -> Result<&Arc<Sessions>, ApiError> {
    let reason = "this cluster has no sign-on; ask an administrator for a token";
    node.sessions.as_ref().ok_or_else(|| ApiError::new(ErrorCode::UnknownRoute, reason))
}
