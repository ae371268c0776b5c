//! Refusing an answer to a program of an earlier release that would show a part of it as the whole.
//!
//! Since 0.4.0, Contrail's clients name themselves in `User-Agent`. Earlier ones cannot be
//! told apart by release, so they are refused only what one of them would misread.

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use axum::http::{Version, header};
use contrail_api::{ApiError, COMPACT_ROWS, ErrorCode, ResultsFormat};

/// What a request's headers say of the program that sent it.
#[derive(Clone, Copy)]
pub(super) enum ClientKind {
    /// It speaks HTTP/2 and names no user agent, as the commands did up to 0.3.0.
    OutdatedCommand {
        accepts_compact_rows: bool,
    },
    /// It names only its HTTP library, as the Python client did up to 0.3.0.
    OutdatedPython,
    Other,
}

impl<S: Sync> FromRequestParts<S> for ClientKind {
    type Rejection = ApiError;

    async fn from_request_parts(request: &mut Parts, _: &S) -> Result<Self, ApiError> {
        let accepted = request.headers.get(header::ACCEPT);
        Ok(match request.headers.get(header::USER_AGENT) {
            Some(agent) if agent.as_bytes().starts_with(b"python-httpx/") => Self::OutdatedPython,
            None if request.version == Version::HTTP_2 => Self::OutdatedCommand {
                accepts_compact_rows: accepted.is_some_and(|types| types == COMPACT_ROWS),
            },
            _ => Self::Other,
        })
    }
}

impl ClientKind {
    /// Only the clients of 0.1.0 ask for rows as text, and they know nothing of retention.
    pub(super) fn may_overlook_clipping(self, format: ResultsFormat) -> bool {
        match self {
            Self::OutdatedCommand { accepts_compact_rows } => accepts_compact_rows,
            Self::OutdatedPython => matches!(format, ResultsFormat::Canonical),
            Self::Other => false,
        }
    }

    /// The earlier commands do not know every reason for which a flow can be incomplete.
    pub(super) fn check_reads_flows(self) -> Result<(), ApiError> {
        match self {
            Self::OutdatedCommand { .. } => Err(refusal("that a flow is incomplete")),
            _ => Ok(()),
        }
    }
}

pub(super) fn refusal(what_it_cannot_show: &str) -> ApiError {
    let reason = format!(
        "upgrade this program to the cluster's release, since it may not show {what_it_cannot_show}. \
         If the program is your own, let it send its name as its User-Agent."
    );
    ApiError::new(ErrorCode::MalformedRequest, reason)
}

#[cfg(test)]
mod tests {
    use axum::http::Request;

    use super::*;

    #[tokio::test]
    async fn only_a_command_of_an_earlier_release_is_refused_a_flow() {
        for (version, agent, is_refused) in [
            (Version::HTTP_2, None, true),
            (Version::HTTP_2, Some("contrail/0.4.0"), false),
            (Version::HTTP_2, Some("curl/8.0"), false),
            (Version::HTTP_11, None, false),
            (Version::HTTP_11, Some("python-httpx/0.28.1"), false),
        ] {
            let (mut request, ()) = Request::new(()).into_parts();
            request.version = version;
            request.headers.extend(agent.map(|it| (header::USER_AGENT, it.parse().unwrap())));
            let client = ClientKind::from_request_parts(&mut request, &()).await.unwrap();
            assert_eq!(client.check_reads_flows().is_err(), is_refused, "{version:?} {agent:?}");
        }
    }
}
