//! Reading saved recordings from the store itself.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use contrail_recording::{ChunkHash, RecordingId};
use moka::policy::EvictionPolicy;
use tokio::sync::Semaphore;

use crate::turns::Turn;
use crate::uploading::Contents;
use crate::{ATTEMPTS_MAX, Catalog, Error, UploadId};

/// Holds the names of the largest manifest, or those of dozens of recordings of 100 GB.
pub(crate) const CHUNK_NAMES_BYTES_MAX: u64 = 32 << 20;
/// What an entry weighs beside its names.
const CHUNK_NAMES_ENTRY_BYTES: usize = 1 << 10;
const CHUNK_NAMES_LOADS_MAX: usize = 2;
/// Readers take a missing chunk for damage, and one was once denied in passing (`journal/crowded-store.md`).
const PAUSE_BEFORE_SECOND_LOOK: Duration = Duration::from_millis(500);

/// The chunks of the recordings that have lately been read, in ascending order.
#[derive(Clone, Debug)]
pub(crate) struct ChunkNames {
    by_recording: moka::future::Cache<RecordingId, Arc<[ChunkHash]>>,
    loads: Arc<Semaphore>,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Reader {
    Client,
    /// It has the folder in which it last found something.
    Worker(Option<UploadId>),
}

pub(crate) enum Found {
    Sound(UploadId, Bytes),
    /// No folder has a sound copy.
    Damaged(Bytes),
}

impl Catalog {
    pub async fn read_manifest(&self, id: RecordingId) -> Result<Bytes, Error> {
        self.read_checked(id, ChunkHash(id.0), &mut Turn::default()).await
    }

    /// Serves only what the recording's manifest names. A folder also has the chunks of later
    /// lengths, which the caller may have no right to read, or to guess at.
    pub async fn read_chunk(&self, id: RecordingId, hash: ChunkHash) -> Result<Bytes, Error> {
        if hash.0 != id.0 && self.chunks_of(id).await?.binary_search(&hash).is_err() {
            return Err(Error::UnknownChunk { recording: id, object: hash });
        }
        self.read_checked(id, hash, &mut Turn::default()).await
    }

    pub(crate) async fn chunks_of(&self, id: RecordingId) -> Result<Arc<[ChunkHash]>, Error> {
        let load = || async {
            let mut turn = Turn::default();
            let manifest = self.read_checked(id, ChunkHash(id.0), &mut turn).await?;
            Contents::parse_in(manifest, turn).await
        };
        self.chunk_names.get(id, load).await
    }

    async fn read_checked(
        &self,
        id: RecordingId,
        hash: ChunkHash,
        turn: &mut Turn,
    ) -> Result<Bytes, Error> {
        match self.find(id, Reader::Client, hash, turn).await? {
            Found::Sound(_, bytes) => Ok(bytes),
            Found::Damaged(_) => Err(Error::Damaged { recording: id, object: hash }),
        }
    }

    /// Reads the manifest or a chunk from any folder that has a sound copy. It asks etcd only if
    /// a worker's last folder has not. A manifest is read in `turn`.
    pub(crate) async fn find(
        &self,
        id: RecordingId,
        reader: Reader,
        hash: ChunkHash,
        turn: &mut Turn,
    ) -> Result<Found, Error> {
        let is_manifest = hash.0 == id.0;
        if let Reader::Worker(Some(folder)) = reader
            && !is_manifest
            && let Some(bytes) = self.read(&folder.chunk(hash)).await?
            && ChunkHash::of(&bytes) == hash
        {
            return Ok(Found::Sound(folder, bytes));
        }
        let (mut tried, mut damaged, mut is_second_look) = (Vec::new(), None, false);
        loop {
            let folders = match reader {
                Reader::Client => self.folders_of(id).await?,
                Reader::Worker(_) => self.folders_for_queries(id).await?,
            };
            if folders.is_empty() {
                return Err(Error::UnknownRecording(id));
            }
            let untried = folders.into_iter().find(|(folder, _)| !tried.contains(folder));
            let Some((folder, length)) = untried else {
                if !is_second_look && !is_manifest && damaged.is_none() {
                    tracing::warn!(recording = %id, chunk = %hash, "the store denies a chunk; asking again");
                    tokio::time::sleep(PAUSE_BEFORE_SECOND_LOOK).await;
                    (tried, is_second_look) = (Vec::new(), true);
                    continue;
                }
                let unknown = Error::UnknownChunk { recording: id, object: hash };
                return damaged.map(Found::Damaged).ok_or(unknown);
            };
            let found = match is_manifest {
                true => self.manifest_in(folder, &length, turn).await?,
                false => self.chunk_in(folder, hash).await?,
            };
            match found {
                Some(bytes) if ChunkHash::of(&bytes) == hash => {
                    return Ok(Found::Sound(folder, bytes));
                }
                Some(bytes) if !is_manifest => {
                    // Otherwise the chunk has its turn later.
                    _ = self.doubt_chunk(folder, hash).await;
                    damaged = Some(bytes);
                }
                found => damaged = found.or(damaged),
            }
            tried.push(folder);
        }
    }

    /// It may be damaged. In a folder of an earlier release, a tail's chunk may be under `tails/` alone.
    pub(crate) async fn chunk_in(
        &self,
        folder: UploadId,
        hash: ChunkHash,
    ) -> Result<Option<Bytes>, Error> {
        match self.read(&folder.chunk(hash)).await? {
            Some(bytes) if ChunkHash::of(&bytes) == hash => Ok(Some(bytes)),
            damaged => Ok(self.read(&folder.tail_chunk(hash)).await?.or(damaged)),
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

    pub(crate) async fn get<E, F: Future<Output = Result<Contents, E>>>(
        &self,
        id: RecordingId,
        read: impl Fn() -> F,
    ) -> Result<Arc<[ChunkHash]>, E> {
        let load = || async {
            let _permit = self.loads.acquire().await.expect("it is never closed");
            Ok(read().await?.chunks.iter().map(|chunk| chunk.hash).collect())
        };
        // Callers share one load but not its error, so after another's failure each tries again.
        for _ in 0..ATTEMPTS_MAX {
            let mut failure = None;
            let load = async { load().await.map_err(|error| failure = Some(error)).ok() };
            if let Some(names) = self.by_recording.optionally_get_with(id, load).await {
                return Ok(names);
            }
            failure.map_or(Ok(()), Err::<(), E>)?;
        }
        load().await
    }

    pub(crate) fn clear(&self) {
        self.by_recording.invalidate_all();
    }
}
