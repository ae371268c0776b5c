//! Lets many callers share one large read, and still gives each a result that is fresh.

use std::sync::Arc;

use tokio::sync::Mutex;
use tokio::time::Instant;

/// Makes one read at a time. All who ask meanwhile are served by the next.
#[derive(Debug)]
pub(crate) struct SharedRead<T> {
    /// With the moment at which it began.
    latest: Arc<Mutex<Option<(Instant, T)>>>,
}

impl<T: Clone + Send + 'static> SharedRead<T> {
    pub(crate) fn new() -> SharedRead<T> {
        SharedRead { latest: Arc::default() }
    }

    /// The result of `read`, or of another caller's that began after this call did.
    pub(crate) async fn get(&self, read: impl Future<Output = T> + Send + 'static) -> T {
        let (latest, asked_at) = (self.latest.clone(), Instant::now());
        // In a task of its own, so that a caller who stands still or leaves holds up no other.
        let task = tokio::spawn(async move {
            let mut latest = latest.lock().await;
            if let Some((_, result)) = latest.as_ref().filter(|(began, _)| *began > asked_at) {
                return result.clone();
            }
            *latest = None;
            let began = Instant::now();
            latest.insert((began, read.await)).1.clone()
        });
        match task.await {
            Ok(result) => result,
            Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            // The runtime is ending, and so is the caller.
            Err(_) => std::future::pending().await,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU32, Ordering::SeqCst};

    use futures::future::join_all;
    use tokio::sync::Semaphore;

    use super::*;

    #[tokio::test]
    async fn all_who_ask_during_a_read_share_the_next_and_none_gets_the_old_one() {
        let (shared, reads) = (SharedRead::new(), Arc::new(AtomicU32::new(0)));
        let replies = Arc::new(Semaphore::new(0));
        let ask = || {
            let (reads, replies) = (reads.clone(), replies.clone());
            shared.get(async move {
                let number = reads.fetch_add(1, SeqCst);
                replies.acquire().await.unwrap().forget();
                number
            })
        };
        let mut first = Box::pin(ask());
        while reads.load(SeqCst) == 0 {
            assert!(futures::poll!(&mut first).is_pending());
            tokio::task::yield_now().await;
        }
        let mut later = Box::pin(join_all((0..20).map(|_| ask())));
        assert!(futures::poll!(&mut later).is_pending());
        std::thread::sleep(std::time::Duration::from_millis(1));
        replies.add_permits(100);
        assert_eq!((later.await, first.await), (vec![1; 20], 0));
    }
}
