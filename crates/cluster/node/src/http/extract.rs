//! Extractors that refuse a request with an [`ApiError`], where axum's own would send plain text.

use axum::body::Bytes;
use axum::extract::{DefaultBodyLimit, FromRequest, FromRequestParts, Request, State};
use axum::http::request::Parts;
use axum::http::{StatusCode, header};
use axum::middleware::Next;
use axum::response::Response;
use contrail_api::{ApiError, ErrorCode, Token};
use contrail_settings::Secret;
use serde::de::DeserializeOwned;

use super::Shared;

const JSON_BYTES_MAX: u64 = 256 << 10;

/// The token that the request came with.
pub(crate) struct Caller(pub(crate) Token);

/// Admits only an administrator's token.
pub(crate) struct Administrator;

/// A body, whole, of at most this many bytes.
pub(crate) struct RawBody<const BYTES_MAX: u64>(pub(crate) Bytes);

/// A JSON body, whatever its content type says.
pub(crate) struct JsonBody<T>(pub(crate) T);

/// The variable parts of the path.
pub(crate) struct Path<T>(pub(crate) T);

/// What follows the question mark.
pub(crate) struct Parameters<T>(pub(crate) T);

pub(super) async fn authenticate(
    State(service): Shared,
    mut request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let value = request.headers().get(header::AUTHORIZATION).and_then(|value| value.to_str().ok());
    let secret = match value.and_then(|value| value.split_once(' ')) {
        Some((scheme, secret)) if scheme.eq_ignore_ascii_case("bearer") => Secret::new(secret),
        _ => return Err(no_token()),
    };
    request.extensions_mut().insert(service.authenticate(&secret).await?);
    Ok(next.run(request).await)
}

impl<S: Sync> FromRequestParts<S> for Caller {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Caller, ApiError> {
        parts.extensions.get().cloned().map(Caller).ok_or_else(no_token)
    }
}

impl<S: Sync> FromRequestParts<S> for Administrator {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Administrator, ApiError> {
        let Caller(token) = Caller::from_request_parts(parts, state).await?;
        let refusal = || ApiError::new(ErrorCode::Forbidden, "only an administrator may do this");
        token.administrator.then_some(Administrator).ok_or_else(refusal)
    }
}

impl<S: Send + Sync, const BYTES_MAX: u64> FromRequest<S> for RawBody<BYTES_MAX> {
    type Rejection = ApiError;

    async fn from_request(mut request: Request, state: &S) -> Result<Self, ApiError> {
        DefaultBodyLimit::max(BYTES_MAX as usize).apply(&mut request);
        Bytes::from_request(request, state).await.map(RawBody).map_err(|rejection| {
            if rejection.status() != StatusCode::PAYLOAD_TOO_LARGE {
                return malformed(rejection);
            }
            let reason = format!("the request's body is over the limit of {} KiB", BYTES_MAX >> 10);
            ApiError::new(ErrorCode::RequestTooLarge, reason)
        })
    }
}

impl<S: Send + Sync, T: DeserializeOwned> FromRequest<S> for JsonBody<T> {
    type Rejection = ApiError;

    async fn from_request(request: Request, state: &S) -> Result<JsonBody<T>, ApiError> {
        let RawBody(body) = RawBody::<JSON_BYTES_MAX>::from_request(request, state).await?;
        let value = serde_json::from_slice(&body);
        value.map(JsonBody).map_err(|error| malformed(format!("the request's body: {error}")))
    }
}

impl<S: Send + Sync, T: DeserializeOwned + Send> FromRequestParts<S> for Path<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Path<T>, ApiError> {
        let path = axum::extract::Path::from_request_parts(parts, state).await;
        Ok(Path(path.map_err(malformed)?.0))
    }
}

impl<S: Sync, T: DeserializeOwned> FromRequestParts<S> for Parameters<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Parameters<T>, ApiError> {
        Ok(Parameters(axum::extract::Query::try_from_uri(&parts.uri).map_err(malformed)?.0))
    }
}

pub(crate) fn malformed(problem: impl ToString) -> ApiError {
    ApiError::new(ErrorCode::MalformedRequest, problem)
}

fn no_token() -> ApiError {
    ApiError::new(ErrorCode::Unauthenticated, "send a token as `Authorization: Bearer TOKEN`")
}
