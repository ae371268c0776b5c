//! Reading saved recordings: for a client from the store itself, and for a worker through caches.

use std::fmt;
use std::sync::{Arc, Mutex};

use async_trait::async_trait;
use bytes::Bytes;
use contrail_recording::{ChunkHash, InBulk, Recording, RecordingId};
use contrail_store::{CacheError, ChunkCache, WholeObjects};
use object_store::Extensions;
use object_store::path::Path;
use tokio::sync::Semaphore;

use crate::{Catalog, Error, UploadId};

/// An open recording holds its manifest, which is about a megabyte at 100 GB.
const OPEN_RECORDINGS_MAX: u64 = 64;
/// How many fetches a node has under way for each core: for restores, and for all else. Sixteen at
/// once filled the link of a machine of eight cores. More would only wait in the store, where a
/// queue looks like a fault and nothing urgent can pass it.
const BULK_FETCHES_PER_CORE: usize = 3;
const OTHER_FETCHES_PER_CORE: usize = 2;
/// A small node has as long a round trip to fill.
const LEAST_CORES_COUNTED: usize = 4;

/// A worker's recordings. Cheap to clone.
#[derive(Clone, Debug)]
pub struct Shelf {
    catalog: Catalog,
    chunks: ChunkCache,
    turns: Arc<Turns>,
    open: moka::future::Cache<RecordingId, Recording>,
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

impl Catalog {
    pub async fn read_manifest(&self, id: RecordingId) -> Result<Bytes, Error> {
        self.read_checked(id, ChunkHash(id.0)).await
    }

    pub async fn read_chunk(&self, id: RecordingId, hash: ChunkHash) -> Result<Bytes, Error> {
        self.read_checked(id, hash).await
    }

    async fn read_checked(&self, id: RecordingId, hash: ChunkHash) -> Result<Bytes, Error> {
        let (_, bytes) = self.find(id, None, hash).await?;
        let damaged = || Error::Damaged { recording: id, object: hash };
        (ChunkHash::of(&bytes) == hash).then_some(bytes).ok_or_else(damaged)
    }

    /// Reads the manifest or a chunk, unchecked, and asks etcd only if it is not in `guess`.
    async fn find(
        &self,
        id: RecordingId,
        guess: Option<UploadId>,
        hash: ChunkHash,
    ) -> Result<(UploadId, Bytes), Error> {
        let mut folder = match guess {
            Some(folder) => folder,
            None => self.describe(id).await?.folder,
        };
        for _ in 0..crate::ATTEMPTS_MAX {
            let path = if hash.0 == id.0 { folder.manifest() } else { folder.chunk(hash) };
            if let Some(bytes) = self.read(&path).await? {
                return Ok((folder, bytes));
            }
            let current = self.describe(id).await?.folder;
            if std::mem::replace(&mut folder, current) == current {
                return Err(Error::UnknownChunk { recording: id, object: hash });
            }
        }
        Err(Error::Contended)
    }
}

impl Shelf {
    pub fn new(catalog: Catalog, chunks: ChunkCache, cores: u32) -> Shelf {
        let line = |per_core| Semaphore::new(per_core * LEAST_CORES_COUNTED.max(cores as usize));
        let turns =
            Turns { bulk: line(BULK_FETCHES_PER_CORE), others: line(OTHER_FETCHES_PER_CORE) };
        Shelf {
            catalog,
            chunks,
            turns: turns.into(),
            open: moka::future::Cache::new(OPEN_RECORDINGS_MAX),
        }
    }

    /// A recording that is cached may open even after its deletion: it is [`exists`](crate::exists)
    /// that keeps new queries off it.
    pub async fn open(&self, id: RecordingId) -> Result<Recording, contrail_recording::Error> {
        if let Some(recording) = self.open.get(&id).await {
            return Ok(recording);
        }
        let Shelf { catalog, chunks, turns, .. } = self.clone();
        let objects = Cached { id, catalog, chunks, turns, folder: Mutex::new(None) };
        let recording = Recording::open(objects.into_store()).await?;
        if recording.id() != id {
            let (place, problem) = ("the manifest".into(), "is that of another recording".into());
            return Err(contrail_recording::Error::Damaged { place, problem });
        }
        Ok(self.open.entry(id).or_insert(recording).await.into_value())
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
        let fetch = async {
            let _turn = line.acquire().await.expect("the lines are never closed");
            let guess = self.folder.lock().ok().and_then(|folder| *folder);
            let (found_in, bytes) = self.catalog.find(self.id, guess, hash).await?;
            if let Ok(mut folder) = self.folder.lock() {
                *folder = Some(found_in);
            }
            Ok(bytes)
        };
        // A recording's reader checks the hash too, and it takes damage and absence as final,
        // but any other failure as one that may pass.
        self.chunks.get(hash.0.into(), fetch).await.or_else(|error| match &*error {
            CacheError::Damaged(bytes) => Ok(bytes.clone()),
            CacheError::Fetch(Error::UnknownChunk { .. } | Error::UnknownRecording(_)) => {
                Err(object_store::Error::NotFound { path: path.to_string(), source: error.into() })
            }
            CacheError::Fetch(_) => {
                Err(object_store::Error::Generic { store: "cluster", source: error.into() })
            }
        })
    }
}

impl fmt::Display for Cached {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "recording {}", self.id)
    }
}
