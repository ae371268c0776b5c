//! The layer around every route that needs a token. It finds the user, charges the request to that
//! user's shares, and ends the request if its token is revoked or its client stops reading.

use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::body::HttpBody;
use axum::extract::{Request, State};
use axum::http::{HeaderMap, header};
use axum::middleware::Next;
use axum::response::Response;
use contrail_api::{ApiError, ErrorCode};
use contrail_settings::Secret;
use tokio::time::sleep;

use super::server::Connection;
use super::{Shared, delivery};
use crate::quota::Permit;
use crate::service::Service;
use crate::stored::unavailable;

/// A request's slot covers a body of up to this size, each way.
const SMALL_BODY_BYTES: u64 = 64 << 10;
/// Until the response begins. Only an explanation or a rebuild of the catalog takes minutes.
const HANDLER_TIMEOUT: Duration = Duration::from_secs(30 * 60);
const TOKEN_CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// What a request may use. Each request carries it as an extension.
#[derive(Clone, Debug)]
pub(crate) struct Allowance {
    memory: Arc<Permit>,
    pub(super) client_timeout: Duration,
}

impl Allowance {
    /// For a request's body. It must not wait, since the body would pile up meanwhile.
    pub(super) fn try_reserve(&self, bytes: u64) -> Result<(), ApiError> {
        self.memory.try_resize(if bytes > SMALL_BODY_BYTES { bytes } else { 0 })
    }

    /// Call this before making a response that may be large.
    pub(super) async fn reserve(&self, bytes: u64) -> Result<(), ApiError> {
        self.memory.resize(if bytes > SMALL_BODY_BYTES { bytes } else { 0 }).await
    }
}

pub(super) async fn admit(
    State(service): Shared,
    Extension(connection): Extension<Arc<Connection>>,
    mut request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let secret = bearer(request.headers())?;
    let token = service.authenticate(&secret).await?;
    let quotas = service.quotas();
    connection.recognise(&token.user, &quotas.connections)?;
    let slot = quotas.requests.try_take(&token.user, 1)?;
    let client_timeout = quotas.client_timeout;
    let memory = Arc::new(quotas.bodies.empty_permit(&token.user));
    let allowance = Allowance { memory, client_timeout };
    request.extensions_mut().insert(token);
    request.extensions_mut().insert(allowance.clone());

    let mut revoked = Box::pin(until_revoked(service.clone(), secret, connection.clone()));
    let response = tokio::select! {
        response = next.run(request) => response,
        refusal = &mut revoked => return Err(refusal),
        () = sleep(HANDLER_TIMEOUT) => return Err(unavailable("the request took too long")),
    };
    allowance.reserve(response.body().size_hint().lower()).await?;
    let (response, delivery) = delivery::hold_until_sent(response, (slot, allowance));
    // Nothing else can end a response that its client does not read.
    tokio::spawn(async move {
        tokio::select! {
            is_sent = delivery.keeps_moving(client_timeout) => if is_sent { return },
            _ = revoked => {}
        }
        connection.close.cancel();
    });
    Ok(response)
}

/// A node that cannot reach etcd does not know, and lets the request go on.
async fn until_revoked(
    service: Arc<dyn Service>,
    secret: Secret,
    connection: Arc<Connection>,
) -> ApiError {
    loop {
        connection.note_activity();
        sleep(TOKEN_CHECK_INTERVAL).await;
        match service.authenticate(&secret).await {
            Err(refusal) if refusal.code == ErrorCode::Unauthenticated => return refusal,
            _ => {}
        }
    }
}

fn bearer(headers: &HeaderMap) -> Result<Secret, ApiError> {
    let value = headers.get(header::AUTHORIZATION).and_then(|value| value.to_str().ok());
    match value.and_then(|value| value.split_once(' ')) {
        Some((scheme, secret)) if scheme.eq_ignore_ascii_case("bearer") => Ok(Secret::new(secret)),
        _ => Err(no_token()),
    }
}

pub(super) fn no_token() -> ApiError {
    ApiError::new(ErrorCode::Unauthenticated, "send a token as `Authorization: Bearer TOKEN`")
}
