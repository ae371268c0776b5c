//! How an error becomes a message and an exit status.

use std::{error::Error, fmt, process::ExitCode};

use contrail_api::ErrorCode;

use crate::output;

/// The statuses of `docs/spec/cli.md`. An error that was given none is a `Failure`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Status {
    Failure = 1,
    BadInput = 2,
    Busy = 75,
}

/// The reader of standard output has gone, as `head` does. That deserves no message.
#[derive(Debug, thiserror::Error)]
#[error("standard output was closed")]
pub(crate) struct ClosedPipe;

/// Carries a status through `anyhow`, and adds nothing to the message.
#[derive(Debug)]
struct WithStatus {
    status: Status,
    error: anyhow::Error,
}

impl Status {
    pub(crate) fn of(error: &anyhow::Error) -> Status {
        error.chain().find_map(status).unwrap_or(Status::Failure)
    }

    /// Makes `error` end the program with this status, whatever context is added to it later.
    pub(crate) fn because(self, error: impl Into<anyhow::Error>) -> anyhow::Error {
        WithStatus { status: self, error: error.into() }.into()
    }
}

/// For `map_err`: the mistake is in the user's arguments or files.
pub(crate) fn bad_input(error: impl Into<anyhow::Error>) -> anyhow::Error {
    Status::BadInput.because(error)
}

pub(crate) fn report(outcome: anyhow::Result<()>) -> ExitCode {
    let Err(error) = outcome else { return ExitCode::SUCCESS };
    if !error.is::<ClosedPipe>() {
        say!("error: {}", output::escaped(&message(&error)));
    }
    ExitCode::from(Status::of(&error) as u8)
}

/// The status that `cause` was given, or that a cluster's error code stands for.
fn status(cause: &(dyn Error + 'static)) -> Option<Status> {
    if let Some(given) = cause.downcast_ref::<WithStatus>() {
        return Some(given.status);
    }
    if let Some(error) = cause.downcast_ref::<contrail_recording::Error>() {
        return error.is_bad_input().then_some(Status::BadInput);
    }
    match cause.downcast_ref::<contrail_client::Error>()?.code()? {
        ErrorCode::Busy => Some(Status::Busy),
        code => code.is_bad_input().then_some(Status::BadInput),
    }
}

/// The causes on one line, leaving out any that an outer error has already quoted.
fn message(error: &anyhow::Error) -> String {
    let mut line = error.to_string();
    for cause in error.chain().skip(1).map(ToString::to_string) {
        if !line.contains(&cause) {
            line = format!("{line}: {cause}");
        }
    }
    line
}

impl fmt::Display for WithStatus {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", self.error)
    }
}

impl Error for WithStatus {
    fn source(&self) -> Option<&(dyn Error + 'static)> {
        self.error.source()
    }
}
