//! Signing users on with an OpenID Connect provider.
//!
//! The node is the provider's client. It redeems the code that a browser or the command line brings,
//! checks the ID token, and gives the user one of our own tokens. No state is kept between these
//! steps, so each may go to another node. While that token is in use, [`Sessions`] asks the provider
//! every few minutes whether it still accepts the user.

mod claims;
mod provider;
mod sessions;
mod transport;

use contrail_api::{ApiError, ErrorCode};

pub(crate) use self::claims::{Account, Identity, Membership};
pub(crate) use self::sessions::{Sessions, session_key, under_settings};
use crate::stored::unavailable;

/// Why the provider has not confirmed a user. Only a refusal ends a session.
#[derive(Clone, Debug, PartialEq)]
enum Problem {
    Refused(String),
    /// Our settings and the provider's do not fit each other.
    Misconfigured(String),
    NoAnswer,
}

impl Problem {
    /// The cause goes only to the log, since strangers see the error.
    fn no_answer(cause: impl std::error::Error + Send + Sync + 'static) -> Problem {
        let error = format!("{:#}", anyhow::Error::new(cause));
        tracing::warn!(error, "a call to the sign-on provider failed");
        Problem::NoAnswer
    }
}

impl From<Problem> for ApiError {
    fn from(problem: Problem) -> ApiError {
        match problem {
            Problem::Refused(reason) | Problem::Misconfigured(reason) => {
                ApiError::new(ErrorCode::Unauthenticated, format!("cannot sign on: {reason}"))
            }
            Problem::NoAnswer => unavailable("the sign-on provider does not answer as it should"),
        }
    }
}

#[cfg(test)]
mod mock_provider;
#[cfg(test)]
mod tests;
