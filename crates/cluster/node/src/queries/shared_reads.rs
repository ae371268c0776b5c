//! Lets the requests that want to read one thing at the same time share the reading.
//!
//! Clients poll at their own pace, however late the replies are. If each poll cost etcd a read, a cluster that had once
//! fallen behind would have ever more reads under way, and its leases and its followers would wait behind them all.

use std::collections::HashMap;
use std::hash::Hash;
use std::sync::{Arc, Mutex};
use std::time::Instant;

/// At most one read is under way for each key.
pub(super) struct SharedReads<K, V>(Mutex<HashMap<K, LastRead<V>>>);

/// When it began, and what it found. It is locked during the next.
type LastRead<V> = Arc<tokio::sync::Mutex<Option<(Instant, V)>>>;

impl<K: Eq + Hash, V: Clone> SharedReads<K, V> {
    pub(super) fn new() -> Self {
        SharedReads(Mutex::default())
    }

    /// The value is that of a read which began after this call, so it shows every change that came before.
    pub(super) async fn read(&self, key: K, read: impl Future<Output = V>) -> V {
        let asked_at = Instant::now();
        let shared = {
            let mut all = self.0.lock().unwrap();
            all.retain(|_, shared| Arc::strong_count(shared) > 1);
            all.entry(key).or_default().clone()
        };
        let mut last = shared.lock().await;
        match &*last {
            Some((began_at, value)) if *began_at > asked_at => value.clone(),
            _ => last.insert((Instant::now(), read.await)).1.clone(),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::time::Duration;

    use futures::future::join_all;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn polls_that_come_during_a_slow_read_share_the_next_and_never_that_one() {
        let (reads, count) = (SharedReads::new(), Cell::new(0));
        let read = async || {
            let number = count.replace(count.get() + 1);
            tokio::time::sleep(Duration::from_secs(1)).await;
            number
        };
        let poll = |key| reads.read(key, read());
        assert_eq!(join_all(["a", "b", "a", "a", "a"].map(poll)).await, [0, 1, 2, 2, 2]);
        assert_eq!(poll("a").await, 3);
    }
}
