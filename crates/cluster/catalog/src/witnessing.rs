//! Knowing without the store that etcd has every label that was acknowledged.
//!
//! A label is in etcd before it is acknowledged. So a node has missed no loss if it has compared etcd
//! with the store, has watched etcd without a break since before that, and has seen no label go back.
//! A watch may lag or be dead, so the node writes a *mark* and waits until the watch has come to it.

use std::collections::HashMap;
use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use contrail_etcd::{Change, TxnOp};
use tokio::sync::broadcast;
use tokio::time::{sleep, timeout};

use crate::shared_read::SharedRead;
use crate::state::{FOLDERS, Folder, Stage, WATCH_MARK_KEY};
use crate::{Catalog, Error};

const RETRY_PAUSE: Duration = Duration::from_secs(1);
const MARK_TIMEOUT: Duration = Duration::from_secs(5);
/// A watch sees the marks of all nodes, and each has only one under way.
const MARKS_MAX: usize = 1024;

#[derive(Clone, Debug)]
pub(crate) struct Witness {
    /// Whether etcd has been compared with the store under the present watch.
    is_compared: Arc<AtomicBool>,
    /// Those that the watch has come to since then, while no label was lost.
    marks: broadcast::Sender<Vec<u8>>,
    latest: Arc<SharedRead<bool>>,
}

/// The labels that have gone back, by their folders' keys, each with the newest version that it had.
#[derive(Default)]
struct LostVersions(HashMap<Vec<u8>, u64>);

impl Witness {
    pub(crate) fn new() -> Witness {
        let (marks, latest) = (broadcast::Sender::new(MARKS_MAX), Arc::new(SharedRead::new()));
        Witness { is_compared: Arc::default(), marks, latest }
    }
}

impl Catalog {
    /// Without this, nobody but owners and administrators can read while the store is away. Never returns.
    pub async fn keep_watching_labels(self) {
        loop {
            let Err(error) = self.watch_labels().await;
            self.witness.is_compared.store(false, SeqCst);
            tracing::debug!(%error, "the watch on the catalog has ended");
            // Many watches end together, and each new one reads the whole catalog.
            sleep(RETRY_PAUSE.mul_f64(rand::random_range(1.0..4.0))).await;
        }
    }

    async fn watch_labels(&self) -> Result<Infallible, Error> {
        let mut watch = self.etcd.watch(FOLDERS, WATCH_MARK_KEY).await?;
        let (mut comparison, mut lost) = (pin!(self.compare_labels()), LostVersions::default());
        loop {
            tokio::select! {
                () = &mut comparison, if !self.witness.is_compared.load(SeqCst) => {
                    self.witness.is_compared.store(true, SeqCst);
                }
                changes = watch.next() => for change in changes? {
                    if change.key != WATCH_MARK_KEY.as_bytes() {
                        lost.note(change);
                    } else if lost.0.is_empty() && self.witness.is_compared.load(SeqCst) {
                        // It fails only if nobody waits for a mark.
                        _ = self.witness.marks.send(change.after.unwrap_or_default());
                    }
                },
            }
        }
    }

    async fn compare_labels(&self) {
        while let Err(error) = self.reconcile_labels().await {
            tracing::debug!(%error, "cannot compare the catalog's labels with the store's");
            sleep(RETRY_PAUSE).await;
        }
    }

    /// Whether etcd is known to have had every label at some moment since this call. What the caller
    /// has read before may still be older.
    pub(crate) async fn has_lost_no_label(&self) -> bool {
        let mark = self.clone().pass_mark();
        let is_passed = async { matches!(timeout(MARK_TIMEOUT, mark).await, Ok(Ok(true))) };
        self.witness.is_compared.load(SeqCst) && self.witness.latest.get(is_passed).await
    }

    /// Writes a mark, and waits until the watch passes it on. False if that may have been missed.
    async fn pass_mark(self) -> Result<bool, Error> {
        let (mut marks, own) = (self.witness.marks.subscribe(), rand::random::<u128>().to_string());
        self.change([], [TxnOp::put(WATCH_MARK_KEY, &*own, None)]).await?;
        while let Ok(mark) = marks.recv().await {
            if mark == own.as_bytes() {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

impl LostVersions {
    fn note(&mut self, Change { key, before, after }: Change) {
        let parse = |folder: Option<Vec<u8>>| serde_json::from_slice::<Folder>(&folder?).ok();
        let lost = self.0.remove(&key).unwrap_or(0);
        let Some(after) = parse(after) else { return };
        let newest = match parse(before) {
            Some(before) => before.label.version.max(lost),
            // Every folder begins open, so this one is from a backup of unknown age.
            None if after.stage == Stage::Saved => u64::MAX,
            None => 0,
        };
        if after.label.version < newest {
            self.0.insert(key, newest);
        }
    }
}
