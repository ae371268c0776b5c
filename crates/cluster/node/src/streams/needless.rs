//! The objects that a follower's later tips do without, until no query can read them any more.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use contrail_engine::{Engine, StreamId};
use tokio_util::task::AbortOnDropHandle;

/// A node lists itself as a reader only after it has begun to read, so needless objects stay at least this long.
pub(super) const KEPT_FOR: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Needless {
    /// The oldest first.
    batches: VecDeque<Batch>,
    deleting: Option<AbortOnDropHandle<()>>,
}

/// What the records before `revision` needed, and later ones do not.
struct Batch {
    revision: i64,
    since: Instant,
    names: Vec<String>,
}

impl Needless {
    pub(super) fn add(&mut self, revision: i64, names: Vec<String>) {
        if !names.is_empty() {
            self.batches.push_back(Batch { revision, since: Instant::now(), names });
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.batches.is_empty() && !self.is_deleting()
    }

    /// The revision before which records may lose their objects now, if there are any to delete.
    pub(super) fn due(&self, oldest_read: Option<i64>) -> Option<i64> {
        let is_unread = |batch: &&Batch| {
            batch.since.elapsed() >= KEPT_FOR
                && oldest_read.is_none_or(|oldest| oldest >= batch.revision)
        };
        let last = self.batches.iter().take_while(is_unread).last()?;
        (!self.is_deleting()).then_some(last.revision)
    }

    /// What cannot be deleted now is found by the next follower.
    pub(super) fn delete_before(&mut self, revision: i64, engine: Engine, id: StreamId) {
        let due = std::iter::from_fn(|| self.batches.pop_front_if(|it| it.revision <= revision));
        let names = Vec::from_iter(due.flat_map(|batch| batch.names));
        self.deleting = Some(AbortOnDropHandle::new(tokio::spawn(async move {
            if let Err(error) = engine.delete_from_stream(id, &names).await {
                tracing::info!(stream = %id, %error, "cannot delete what a graph no longer needs");
            }
        })));
    }

    fn is_deleting(&self) -> bool {
        self.deleting.as_ref().is_some_and(|deleting| !deleting.is_finished())
    }
}
