//! Lets a thread that works for a request stop when that request is dropped.

use contrail_api::{ApiError, ErrorCode};
use contrail_recording::Recording;
use tokio::runtime::Handle;
use tokio_util::sync::{CancellationToken, DropGuard};

#[derive(Clone, Debug)]
pub(crate) struct Interest(CancellationToken);

impl Interest {
    /// It lasts until the guard is dropped.
    pub(crate) fn new() -> (Interest, DropGuard) {
        let token = CancellationToken::new();
        (Interest(token.clone()), token.drop_guard())
    }

    pub(crate) fn limit(&self, recording: Recording) -> Recording {
        recording.until(self.0.clone())
    }

    pub(crate) fn block_on<T>(&self, future: impl Future<Output = T>) -> Result<T, ApiError> {
        let outcome = Handle::current().block_on(self.0.run_until_cancelled(future));
        outcome.ok_or_else(|| ApiError::new(ErrorCode::Cancelled, "the request has ended"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_thread_stops_waiting_when_its_request_is_dropped() {
        let (interest, request) = Interest::new();
        let wait = move || interest.block_on(std::future::pending::<()>());
        let thread = tokio::task::spawn_blocking(wait);
        drop(request);
        assert_eq!(thread.await.unwrap().unwrap_err().code, ErrorCode::Cancelled);
    }
}
