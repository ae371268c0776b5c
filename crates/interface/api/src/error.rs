//! The body of every response that is not a success.

use axum::Json;
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// What went wrong: a code for programs, and a sentence for people.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[error("{message}")]
pub struct ApiError {
    pub code: ErrorCode,
    pub message: String,
    /// When to try again. It is also sent as the `Retry-After` header.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub retry_after_seconds: Option<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    /// The request's path, parameters or body could not be understood.
    MalformedRequest,
    /// The query breaks the rules of the specification.
    InvalidQuery,
    RequestTooLarge,
    /// The token is missing, unknown, revoked or expired.
    Unauthenticated,
    Forbidden,
    UnknownRoute,
    UnknownQuery,
    UnknownRecording,
    /// The recording was a length of a run that goes on, and is no longer kept. Ask by the run's name.
    LengthExpired,
    UnknownToken,
    /// The upload never began, or it was abandoned or deleted. Begin again.
    UnknownUpload,
    UnknownChunk,
    UnknownEvent,
    UnknownWatch,
    /// A chunk's bytes do not match the hash that they were sent under.
    WrongHash,
    /// The manifest names chunks that have not been sent.
    IncompleteUpload,
    /// A running query, or a hold, keeps the recording from being deleted.
    RecordingInUse,
    /// Another recording goes by that name.
    NameTaken,
    /// The claim no longer has the version that the request names. Nothing was changed.
    ClaimChanged,
    /// A change of a recording must give `claim` and `version`. Nothing was changed.
    PreconditionRequired,
    /// The idempotency key already belongs to a different request.
    IdempotencyConflict,
    /// The cluster, or the user's share of it, is full. Nothing was saved.
    Busy,
    /// This node cannot serve the request now. Another may, or this one later.
    Unavailable,
    /// The recording is damaged, or its replay diverges.
    BadRecording,
    /// The store has lost or damaged an earlier chunk of a growing run. The rest of the length is kept.
    DamagedRun,
    /// The query needs more memory than a worker may use.
    // A query that an earlier release saved may have ended with the other name.
    #[serde(alias = "answer_too_large")]
    OverBudget,
    /// The query kept crashing the nodes that worked on it.
    Crashed,
    /// The store stayed out of reach for so long that the query was given up.
    StoreFailed,
    /// The store has no room for the upload or the answer. Deleting recordings makes room.
    StoreFull,
    /// The answer is not in the store, and cannot be computed, as when its recording is deleted.
    AnswerLost,
    Cancelled,
    Internal,
}

impl ApiError {
    pub fn new(code: ErrorCode, message: impl ToString) -> ApiError {
        ApiError { code, message: message.to_string(), retry_after_seconds: None }
    }

    pub fn busy(message: impl ToString, retry_after_seconds: u32) -> ApiError {
        let retry_after_seconds = Some(retry_after_seconds);
        ApiError { retry_after_seconds, ..ApiError::new(ErrorCode::Busy, message) }
    }
}

impl ErrorCode {
    pub fn status(self) -> StatusCode {
        use ErrorCode::*;
        match self {
            MalformedRequest | InvalidQuery | WrongHash => StatusCode::BAD_REQUEST,
            RequestTooLarge => StatusCode::PAYLOAD_TOO_LARGE,
            Unauthenticated => StatusCode::UNAUTHORIZED,
            Forbidden => StatusCode::FORBIDDEN,
            UnknownRoute | UnknownQuery | UnknownRecording | UnknownToken | UnknownUpload
            | UnknownChunk | UnknownEvent | UnknownWatch => StatusCode::NOT_FOUND,
            IdempotencyConflict | Cancelled | IncompleteUpload | RecordingInUse | NameTaken
            | ClaimChanged => StatusCode::CONFLICT,
            PreconditionRequired => StatusCode::PRECONDITION_REQUIRED,
            Busy => StatusCode::TOO_MANY_REQUESTS,
            Unavailable => StatusCode::SERVICE_UNAVAILABLE,
            BadRecording | DamagedRun | OverBudget => StatusCode::UNPROCESSABLE_ENTITY,
            StoreFull => StatusCode::INSUFFICIENT_STORAGE,
            AnswerLost | LengthExpired => StatusCode::GONE,
            Crashed | StoreFailed | Internal => StatusCode::INTERNAL_SERVER_ERROR,
        }
    }

    /// Whether the fault lies in what the user sent.
    pub fn is_bad_input(self) -> bool {
        use ErrorCode::*;
        self == BadRecording
            || self.status().is_client_error()
                && !matches!(
                    self,
                    Busy | RecordingInUse
                        | ClaimChanged
                        | DamagedRun
                        | Unauthenticated
                        | Forbidden
                        | Cancelled
                        | OverBudget
                )
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let mut response = (self.code.status(), Json(&self)).into_response();
        response.extensions_mut().insert(self.code);
        let headers = response.headers_mut();
        if let Some(seconds) = self.retry_after_seconds {
            headers.insert(header::RETRY_AFTER, seconds.into());
        }
        if self.code == ErrorCode::Unauthenticated {
            headers.insert(header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        response
    }
}
