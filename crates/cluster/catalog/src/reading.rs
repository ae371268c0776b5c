//! Reading saved recordings: for a client from the store itself, and for a worker through caches.

use std::fmt;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use contrail_etcd::{GetOptions, Txn, TxnOp};
use contrail_recording::{ChunkHash, InBulk, Lineage, Recording, RecordingId, WholeObjects};
use contrail_store::{CacheError, ChunkCache};
use moka::policy::EvictionPolicy;
use object_store::Extensions;
use object_store::path::Path;
use tokio::sync::Semaphore;

use crate::state::lengths_key;
use crate::uploading::Contents;
use crate::{ATTEMPTS_MAX, Catalog, Error, UploadId};

/// However light they are, so that one request to etcd can ask about them all.
const OPEN_RECORDINGS_MAX: u64 = 64;
const LINEAGES_MAX: u64 = 4096;
const LINEAGE_KEPT_FOR: Duration = Duration::from_secs(600);
const DELETION_CHECK_PERIOD: Duration = Duration::from_secs(10);
/// How many fetches a node has under way for each core: for restores, and for all else. Sixteen at
/// once filled the link of a machine of eight cores. More would only wait in the store, where a
/// queue looks like a fault and nothing urgent can pass it.
const BULK_FETCHES_PER_CORE: usize = 3;
const OTHER_FETCHES_PER_CORE: usize = 2;
/// A small node has as long a round trip to fill.
const LEAST_CORES_COUNTED: usize = 4;
/// Holds the names of the largest manifest, or those of dozens of recordings of 100 GB.
const CHUNK_NAMES_BYTES_MAX: u64 = 32 << 20;
/// What an entry weighs beside its names.
const CHUNK_NAMES_ENTRY_BYTES: usize = 1 << 10;
const CHUNK_NAMES_LOADS_MAX: usize = 2;
/// So many recordings are loaded at once, each within this part of the memory for open ones. A heavier
/// one is then loaded again, one at a time.
const LIGHT_LOADS: u64 = 8;

/// The chunks of the recordings that clients have lately read, in ascending order.
#[derive(Clone, Debug)]
pub(crate) struct ChunkNames {
    by_recording: moka::future::Cache<RecordingId, Arc<[ChunkHash]>>,
    loads: Arc<Semaphore>,
}

/// A node's open recordings, which are weighed by [`Recording::memory_bytes`]. Cheap to clone.
#[derive(Clone, Debug)]
pub struct Shelf {
    catalog: Catalog,
    chunks: ChunkCache,
    turns: Arc<Turns>,
    open: moka::future::Cache<RecordingId, Recording>,
    lineages: moka::future::Cache<RecordingId, Option<Lineage>>,
    heaviest_bytes: u64,
    light_loads: Arc<Semaphore>,
    heavy_loads: Arc<Semaphore>,
}

/// Fetches wait here in two lines, so that the one chunk which a running replay or a warm query
/// needs is not behind the hundreds of a cold start.
#[derive(Debug)]
struct Turns {
    bulk: Semaphore,
    others: Semaphore,
}

/// One recording's objects, wherever they are now.
#[derive(Debug)]
struct Cached {
    id: RecordingId,
    catalog: Catalog,
    chunks: ChunkCache,
    turns: Arc<Turns>,
    /// Where they were last found. It changes if the recording is deleted and uploaded again.
    folder: Mutex<Option<UploadId>>,
}

enum Found {
    Sound(UploadId, Bytes),
    /// No folder has a sound copy.
    Damaged(Bytes),
}

impl Catalog {
    pub async fn read_manifest(&self, id: RecordingId) -> Result<Bytes, Error> {
        self.read_checked(id, ChunkHash(id.0)).await
    }

    /// Serves only what the recording's manifest names. A folder also has the chunks of later
    /// lengths, which the caller may have no right to read, or to guess at.
    pub async fn read_chunk(&self, id: RecordingId, hash: ChunkHash) -> Result<Bytes, Error> {
        if hash.0 != id.0 && self.chunks_of(id).await?.binary_search(&hash).is_err() {
            return Err(Error::UnknownChunk { recording: id, object: hash });
        }
        self.read_checked(id, hash).await
    }

    pub(crate) async fn chunks_of(&self, id: RecordingId) -> Result<Arc<[ChunkHash]>, Error> {
        let ChunkNames { by_recording, loads } = &self.chunk_names;
        let load = || async {
            let _permit = loads.acquire().await.expect("it is never closed");
            let contents = Contents::parse(self.read_manifest(id).await?).await?;
            Ok(contents.chunks.iter().map(|chunk| chunk.hash).collect())
        };
        // Callers share one load but not its error, so after another's failure each tries again.
        for _ in 0..ATTEMPTS_MAX {
            let mut failure = None;
            let load = async { load().await.map_err(|error| failure = Some(error)).ok() };
            if let Some(names) = by_recording.optionally_get_with(id, load).await {
                return Ok(names);
            }
            failure.map_or(Ok(()), Err::<(), Error>)?;
        }
        load().await
    }

    async fn read_checked(&self, id: RecordingId, hash: ChunkHash) -> Result<Bytes, Error> {
        match self.find(id, None, hash).await? {
            Found::Sound(_, bytes) => Ok(bytes),
            Found::Damaged(_) => Err(Error::Damaged { recording: id, object: hash }),
        }
    }

    /// Reads the manifest or a chunk from any folder that has a sound copy. It asks etcd only if
    /// `guess` has not.
    async fn find(
        &self,
        id: RecordingId,
        guess: Option<UploadId>,
        hash: ChunkHash,
    ) -> Result<Found, Error> {
        let is_manifest = hash.0 == id.0;
        if let Some(folder) = guess.filter(|_| !is_manifest)
            && let Some(bytes) = self.read(&folder.chunk(hash)).await?
            && ChunkHash::of(&bytes) == hash
        {
            return Ok(Found::Sound(folder, bytes));
        }
        let (mut tried, mut damaged) = (Vec::new(), None);
        loop {
            let folders = self.folders_of(id).await?;
            if folders.is_empty() {
                return Err(Error::UnknownRecording(id));
            }
            let untried = folders.into_iter().find(|(folder, _)| !tried.contains(folder));
            let Some((folder, length)) = untried else {
                let unknown = Error::UnknownChunk { recording: id, object: hash };
                return damaged.map(Found::Damaged).ok_or(unknown);
            };
            let found = match is_manifest {
                true => self.manifest_in(folder, &length).await?,
                false => self.read(&folder.chunk(hash)).await?,
            };
            match found {
                Some(bytes) if ChunkHash::of(&bytes) == hash => {
                    return Ok(Found::Sound(folder, bytes));
                }
                found => damaged = found.or(damaged),
            }
            tried.push(folder);
        }
    }
}

impl ChunkNames {
    pub(crate) fn new() -> ChunkNames {
        let weigh = |_: &RecordingId, names: &Arc<[ChunkHash]>| {
            u32::try_from(size_of_val(&**names) + CHUNK_NAMES_ENTRY_BYTES).unwrap_or(u32::MAX)
        };
        let by_recording = moka::future::Cache::builder()
            .max_capacity(CHUNK_NAMES_BYTES_MAX)
            .weigher(weigh)
            .eviction_policy(EvictionPolicy::lru())
            .build();
        ChunkNames { by_recording, loads: Arc::new(Semaphore::new(CHUNK_NAMES_LOADS_MAX)) }
    }
}

impl Shelf {
    /// The recordings that are kept open may take `memory_bytes` together. A heavier one is refused.
    pub fn new(catalog: Catalog, chunks: ChunkCache, cores: u32, memory_bytes: u64) -> Shelf {
        let line = |per_core| Semaphore::new(per_core * LEAST_CORES_COUNTED.max(cores as usize));
        let turns =
            Turns { bulk: line(BULK_FETCHES_PER_CORE), others: line(OTHER_FETCHES_PER_CORE) };
        let capacity_kib = memory_bytes >> 10;
        let weigh = move |_: &RecordingId, recording: &Recording| {
            let kib = (recording.memory_bytes() >> 10).max(capacity_kib / OPEN_RECORDINGS_MAX);
            u32::try_from(kib).unwrap_or(u32::MAX)
        };
        let open = moka::future::Cache::builder()
            .max_capacity(capacity_kib)
            .weigher(weigh)
            .eviction_policy(EvictionPolicy::lru())
            .build();
        let lineages = moka::future::Cache::builder().max_capacity(LINEAGES_MAX);
        let lineages = lineages.time_to_idle(LINEAGE_KEPT_FOR).build();
        let [light_loads, heavy_loads] =
            [LIGHT_LOADS as usize, 1].map(Semaphore::new).map(Arc::new);
        let (turns, heaviest_bytes) = (turns.into(), memory_bytes);
        Shelf { catalog, chunks, turns, open, lineages, heaviest_bytes, light_loads, heavy_loads }
    }

    /// See [`Catalog::lineage`]. One that is out of date, or missing because etcd is, costs only time.
    pub async fn lineage(&self, id: RecordingId) -> Option<Lineage> {
        self.lineages.try_get_with(id, self.catalog.lineage(id)).await.ok()?
    }

    /// A recording that is cached may open even after its deletion: it is [`exists`](crate::exists)
    /// that keeps new queries off it.
    pub async fn open(&self, id: RecordingId) -> Result<Recording, contrail_recording::Error> {
        if let Some(recording) = self.open.get(&id).await {
            return Ok(recording);
        }
        let load = async {
            let light = self.load_within(id, &self.light_loads, self.heaviest_bytes / LIGHT_LOADS);
            let recording = match light.await {
                Err(contrail_recording::Error::TooLarge { .. }) => {
                    self.load_within(id, &self.heavy_loads, self.heaviest_bytes).await?
                }
                light => light?,
            };
            if recording.id() != id {
                let (place, problem) =
                    ("the manifest".into(), "is that of another recording".into());
                return Err(contrail_recording::Error::Damaged { place, problem });
            }
            Ok(recording)
        };
        let outcome = self.open.try_get_with(id, load).await.map_err(Arc::unwrap_or_clone);
        // The cache would otherwise evict only at some later call.
        self.open.run_pending_tasks().await;
        outcome
    }

    async fn load_within(
        &self,
        id: RecordingId,
        loads: &Arc<Semaphore>,
        limit_bytes: u64,
    ) -> Result<Recording, contrail_recording::Error> {
        let turn = loads.clone().acquire_owned().await.expect("it is never closed");
        let Shelf { catalog, chunks, turns, .. } = self.clone();
        let objects = Cached { id, catalog, chunks, turns, folder: Mutex::new(None) };
        Recording::open_holding(objects.into_store(), limit_bytes, turn).await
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

    async fn close_deleted(&self) -> Result<(), Error> {
        let ids = self.open.iter().map(|(id, _)| *id).take(OPEN_RECORDINGS_MAX as usize);
        let ids: Vec<RecordingId> = ids.collect();
        if ids.is_empty() {
            return Ok(());
        }
        let any_key = GetOptions::new().with_prefix().with_keys_only().with_limit(1);
        let gets = ids.iter().map(|&id| TxnOp::get(lengths_key(id), Some(any_key.clone())));
        let response = self.catalog.etcd.txn(Txn::new().and_then(gets.collect::<Vec<_>>())).await?;
        for (id, found) in ids.iter().zip(contrail_etcd::reads(&response)) {
            if found.is_empty() {
                self.open.invalidate(id).await;
                self.lineages.invalidate(id).await;
            }
        }
        self.open.run_pending_tasks().await;
        Ok(())
    }

    /// How many recordings are kept open, and their weight in bytes.
    pub fn load(&self) -> (u64, u64) {
        let weights = self.open.iter().map(|(_, recording)| recording.memory_bytes());
        weights.fold((0, 0), |(count, bytes), weight| (count + 1, bytes + weight))
    }

    /// After this, whatever is read comes from the store.
    pub async fn clear(&self) {
        self.open.invalidate_all();
        self.chunks.clear().await;
    }

    pub fn chunks(&self) -> &ChunkCache {
        &self.chunks
    }
}

#[async_trait]
impl WholeObjects for Cached {
    async fn read(&self, path: &Path, hints: &Extensions) -> object_store::Result<Bytes> {
        let hash = path.filename().and_then(|name| name.parse::<ChunkHash>().ok());
        let hash = hash.unwrap_or(ChunkHash(self.id.0));
        let line = hints.get().map_or(&self.turns.others, |InBulk| &self.turns.bulk);
        let has_fetched = AtomicBool::new(false);
        let fetch = || async {
            has_fetched.store(true, Ordering::Relaxed);
            let _turn = line.acquire().await.expect("the lines are never closed");
            let guess = self.folder.lock().ok().and_then(|folder| *folder);
            match self.catalog.find(self.id, guess, hash).await? {
                Found::Sound(found_in, bytes) => {
                    if let Ok(mut folder) = self.folder.lock() {
                        *folder = Some(found_in);
                    }
                    Ok(bytes)
                }
                Found::Damaged(bytes) => Ok(bytes),
            }
        };
        // A recording's reader checks the hash too, and it takes damage and absence as final,
        // but any other failure as one that may pass.
        loop {
            let error = match self.chunks.get(hash.0.into(), fetch()).await {
                Ok(bytes) => return Ok(bytes),
                Err(error) => error,
            };
            let verdict = match &*error {
                CacheError::Damaged(bytes) => Ok(bytes.clone()),
                CacheError::Fetch(Error::UnknownChunk { .. } | Error::UnknownRecording(_)) => {
                    let (path, source) = (path.to_string(), error.into());
                    Err(object_store::Error::NotFound { path, source })
                }
                CacheError::Fetch(_) => {
                    let source = error.into();
                    return Err(object_store::Error::Generic { store: "cluster", source });
                }
            };
            // Readers of one chunk share one fetch, which may have been from another recording.
            if has_fetched.load(Ordering::Relaxed) {
                return verdict;
            }
        }
    }
}

impl fmt::Display for Cached {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "recording {}", self.id)
    }
}
