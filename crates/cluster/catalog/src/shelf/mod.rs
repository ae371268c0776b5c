//! A node's open recordings.
//!
//! Whoever opens one pays before it is loaded, and until the last clone is dropped. Only requests and
//! the planning of jobs open recordings. A worker's task takes [`Shelf::objects`], and its executor
//! opens those within the task's own memory, so no task ever waits for room here.
//!
//! Nobody may wait for a job or an answer while holding a recording: that work may need its room.

mod fetch_queue;
mod ledger;
mod objects;

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use contrail_etcd::{GetOptions, Txn, TxnOp};
use contrail_recording::{Error, Lineage, MANIFEST_NAME, Recording, RecordingId, WholeObjects};
use contrail_store::ChunkCache;
use futures::FutureExt;
use object_store::ObjectStore;
use tokio::time::timeout;

use self::ledger::{Hold, KEPT_MAX, Key, Ledger, Load, Reserve};
use self::objects::{Cached, Named, Source, foreign_manifest};
use crate::Catalog;
use crate::state::lengths_key;

const LINEAGES_MAX: u64 = 4096;
/// A copy of a length belongs to that run only until the run loses it.
const LINEAGE_KEPT_FOR: Duration = Duration::from_secs(10);
const DELETION_CHECK_PERIOD: Duration = Duration::from_secs(10);
/// Planning holds a recording for less than this.
const ROOM_WAIT_MAX: Duration = Duration::from_secs(1);
/// The memory has this many parts. They hold two of the heaviest recordings and a middling one,
/// and the rest is only for light ones.
const PARTS: u64 = 11;
const PARTS_OF_THE_HEAVIEST: u64 = 4;
/// A recording's weight is known only once it is loaded. So it is loaded within these parts of the
/// heaviest, one after another: as a light one, a middling one, and a heavy one.
const LIMIT_DIVISORS: [u64; 3] = [8, 3, 1];

/// Recordings are weighed by [`Recording::memory_bytes`]. Cheap to clone.
#[derive(Clone, Debug)]
pub struct Shelf {
    source: Arc<Source>,
    ledger: Arc<Ledger>,
    lineages: moka::future::Cache<RecordingId, Option<Lineage>>,
    /// By [`LIMIT_DIVISORS`].
    limits_bytes: [u64; 3],
    user: u64,
}

impl Shelf {
    /// `memory_bytes` is for all recordings: those being loaded, in use, and kept.
    pub fn new(catalog: Catalog, chunks: ChunkCache, cores: u32, memory_bytes: u64) -> Shelf {
        let lineages = moka::future::Cache::builder().max_capacity(LINEAGES_MAX);
        let part_bytes = memory_bytes / PARTS;
        let limits_bytes @ [light, middling, heavy] =
            LIMIT_DIVISORS.map(|divisor| part_bytes * PARTS_OF_THE_HEAVIEST / divisor);
        let reserve = Reserve { bytes: memory_bytes - 2 * heavy - middling, limit_bytes: light };
        Shelf {
            source: Source::new(catalog, chunks, cores),
            ledger: Ledger::new(memory_bytes, part_bytes, reserve),
            lineages: lineages.time_to_live(LINEAGE_KEPT_FOR).build(),
            limits_bytes,
            user: 0,
        }
    }

    /// The memory of a shelf that refuses recordings of over `heaviest_bytes`. A load's buffers need
    /// that to be 128 MiB or more.
    pub fn memory_for(heaviest_bytes: u64) -> u64 {
        heaviest_bytes / PARTS_OF_THE_HEAVIEST * PARTS
    }

    /// The same shelf, with what is opened on this user's account.
    pub fn for_user(&self, user: u64) -> Shelf {
        Shelf { user, ..self.clone() }
    }

    /// See [`Catalog::proved_lineage`]. It may be out of date, and so is good for finding shared work, but not for saying
    /// which run has the recording now. One that has been deleted, and is kept for its queries, belongs to no run.
    pub async fn lineage(&self, id: RecordingId) -> Result<Option<Lineage>, Arc<crate::Error>> {
        let catalog = &self.source.catalog;
        let read = async { catalog.proved_lineage(&catalog.describe(id).await?).await };
        match self.lineages.try_get_with(id, read).await {
            Err(error) if matches!(*error, crate::Error::UnknownRecording(_)) => Ok(None),
            outcome => outcome,
        }
    }

    /// For whoever has just read it from the catalog.
    pub async fn note_lineage(&self, id: RecordingId, lineage: Option<Lineage>) {
        self.lineages.insert(id, lineage).await;
    }

    /// Fails as [`Error::NoRoom`] if the user's share stays full. A recording that is kept may open
    /// even after its deletion: it is [`exists`](crate::exists) that keeps new queries off it.
    pub async fn open(&self, id: RecordingId) -> Result<Recording, Error> {
        let [light_bytes, _, heaviest_bytes] = self.limits_bytes;
        for limit_bytes in self.limits_bytes {
            if self.ledger.limit_of(id) > Some(limit_bytes) {
                continue;
            }
            let (hold, load) = self.hold((id, limit_bytes)).await?;
            let loaded = load.await;
            if matches!(loaded, Err(Error::TooLarge { .. })) && limit_bytes < heaviest_bytes {
                continue;
            }
            if limit_bytes > light_bytes {
                self.ledger.return_ticket(self.user);
            }
            return Ok(loaded?.holding(Arc::new(hold)));
        }
        unreachable!("the last limit is that of the heaviest");
    }

    /// Brings the manifest into the cache of chunks. A load takes so much room that a user has only a few at once, so
    /// whoever opens many recordings calls this first. A failure shows when the recording is opened.
    pub async fn prefetch(&self, id: RecordingId) {
        if self.ledger.limit_of(id).is_none() {
            let objects = Cached { id, source: self.source.clone() };
            _ = objects.read(&MANIFEST_NAME.into(), &object_store::Extensions::new()).await;
        }
    }

    /// For work that has been accepted, and so waits for its room. It cannot wait for ever: a user
    /// who holds one recording opens no other until that is dropped.
    pub async fn open_in_turn(&self, id: RecordingId) -> Result<Recording, Error> {
        loop {
            match self.open(id).await {
                Err(Error::NoRoom) => {}
                outcome => return outcome,
            }
        }
    }

    /// The manifest and the chunks that it names, and nothing else. It takes no room.
    pub async fn objects(&self, id: RecordingId) -> Result<Arc<dyn ObjectStore>, Error> {
        let objects = Named(Cached { id, source: self.source.clone() });
        objects.names().await?;
        Ok(objects.into_store())
    }

    async fn hold(&self, key: Key) -> Result<(Hold, Load), Error> {
        let begin = |hold| self.begin_load(key, hold);
        let wait = || async {
            loop {
                let changed = self.ledger.changed.notified();
                match self.ledger.try_hold(key, self.user, begin) {
                    Some(held) => return held,
                    None => changed.await,
                }
            }
        };
        loop {
            match timeout(ROOM_WAIT_MAX, wait()).await {
                Ok(held) => return Ok(held),
                // A load gives most of its room back, however slow the store is.
                Err(_) if self.ledger.is_loading() => {}
                Err(_) => return Err(Error::NoRoom),
            }
        }
    }

    /// A thread that loads cannot be stopped. So the load is a task, which outlasts those who wait.
    fn begin_load(&self, (id, limit_bytes): Key, hold: Hold) -> Load {
        let objects = Cached { id, source: self.source.clone() }.into_store();
        let load = async move {
            let outcome = match Recording::open_within(objects, limit_bytes).await {
                Ok(recording) if recording.id() != id => Err(foreign_manifest()),
                outcome => outcome,
            };
            hold.settle(&outcome);
            outcome
        };
        // Not spawned here, under the ledger's lock: a runtime that is ending would drop the hold.
        let task = async { tokio::spawn(load).await.map_err(|error| Error::host(error.into()))? };
        task.boxed().shared()
    }

    /// Closes recordings soon after their deletion. Never returns.
    pub async fn keep_closing_deleted(self) {
        loop {
            tokio::time::sleep(DELETION_CHECK_PERIOD).await;
            if let Err(error) = self.close_deleted().await {
                tracing::debug!(%error, "cannot look for deleted recordings now");
            }
        }
    }

    async fn close_deleted(&self) -> Result<(), crate::Error> {
        let open = self.ledger.open_recordings();
        let ids: Vec<RecordingId> = open.iter().map(|&(id, _)| id).take(KEPT_MAX).collect();
        if ids.is_empty() {
            return Ok(());
        }
        let any_key = GetOptions::new().with_prefix().with_keys_only().with_limit(1);
        let gets = ids.iter().map(|&id| TxnOp::get(lengths_key(id), Some(any_key.clone())));
        let reads = Txn::new().and_then(gets.collect::<Vec<_>>());
        let response = self.source.catalog.etcd.txn(reads).await?;
        let mut deleted = HashSet::new();
        for (id, found) in ids.iter().zip(contrail_etcd::reads(&response)) {
            if found.is_empty() {
                deleted.insert(id);
            }
        }
        self.ledger.close(|id| deleted.contains(&id));
        Ok(())
    }

    /// How many recordings are open, and their weight in bytes.
    pub fn load(&self) -> (u64, u64) {
        let open = self.ledger.open_recordings();
        (open.len() as u64, open.iter().map(|(_, bytes)| bytes).sum())
    }

    /// After this, whatever is read comes from the store.
    pub async fn clear(&self) {
        self.ledger.close(|_| true);
        self.source.names.clear();
        self.source.chunks.clear().await;
    }

    pub fn chunks(&self) -> &ChunkCache {
        &self.source.chunks
    }
}
