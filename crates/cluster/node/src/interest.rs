//! Lets a thread that works for a request stop when that request is dropped.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use contrail_api::{ApiError, ErrorCode};
use contrail_recording::Recording;
use tokio::runtime::Handle;
use tokio_util::sync::{CancellationToken, DropGuard};

/// How often it is noted whether the thread is working.
const SAMPLE_PERIOD: Duration = Duration::from_millis(100);

#[derive(Clone, Debug)]
pub(crate) struct Interest {
    ended: CancellationToken,
    is_waiting: Arc<AtomicBool>,
}

impl Interest {
    /// It lasts until the guard is dropped.
    pub(crate) fn new() -> (Interest, DropGuard) {
        let token = CancellationToken::new();
        (Interest { ended: token.clone(), is_waiting: Arc::default() }, token.drop_guard())
    }

    pub(crate) fn limit(&self, recording: Recording) -> Recording {
        recording.until(self.ended.clone())
    }

    pub(crate) fn block_on<T>(&self, future: impl Future<Output = T>) -> Result<T, ApiError> {
        self.is_waiting.store(true, Ordering::Relaxed);
        let outcome = Handle::current().block_on(self.ended.run_until_cancelled(future));
        self.is_waiting.store(false, Ordering::Relaxed);
        outcome.ok_or_else(|| ApiError::new(ErrorCode::Cancelled, "the request has ended"))
    }

    /// Returns once the thread has spent this long outside [`Interest::block_on`].
    pub(crate) async fn has_worked_for(&self, limit: Duration) {
        let mut worked = Duration::ZERO;
        while worked < limit {
            tokio::time::sleep(SAMPLE_PERIOD).await;
            if !self.is_waiting.load(Ordering::Relaxed) {
                worked += SAMPLE_PERIOD;
            }
        }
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

    #[tokio::test]
    async fn only_the_time_in_which_a_thread_does_not_wait_is_work() {
        let ((interest, _request), (wake, woken)) =
            (Interest::new(), tokio::sync::oneshot::channel());
        let (waiter, (has_begun, begun)) = (interest.clone(), tokio::sync::oneshot::channel());
        let wait = async { (has_begun.send(()), woken.await) };
        tokio::task::spawn_blocking(move || waiter.block_on(wait));
        begun.await.unwrap();
        let mut worked = std::pin::pin!(interest.has_worked_for(SAMPLE_PERIOD));
        assert!(tokio::time::timeout(5 * SAMPLE_PERIOD, &mut worked).await.is_err());
        wake.send(()).unwrap();
        worked.await;
    }
}
