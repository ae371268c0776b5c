//! Hashing the chunks that an upload finds in the store, before an acknowledgement rests on them.
//!
//! One request cannot read 100 GB. So a check goes through the chunks in the order of their hashes,
//! for a limited time, and leaves in etcd how far it got. Any node can take the next step. A damaged
//! chunk is never removed, only overwritten by a sound one.

use std::time::Duration;

use bytes::Bytes;
use contrail_etcd::{DeleteOptions, PutOptions, TxnOp};
use contrail_recording::{Chunk, ChunkHash, ChunkSet, MAX_CHUNK_BYTES};
use futures::{StreamExt, stream};
use object_store::ObjectStoreExt;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use tokio::time::Instant;

use crate::state::{Seen, check_key, checks_key, encode};
use crate::{Catalog, Error, UploadId};

/// How long one request goes on hashing.
pub(crate) const CHECK_STEP: Duration = Duration::from_secs(10);
/// A check that nobody continues for this long begins again.
const PROGRESS_KEPT_FOR: Duration = Duration::from_secs(600);
const READS_PER_REQUEST_MAX: u64 = 32;
const READ_BYTES_PER_REQUEST: u64 = 4 * MAX_CHUNK_BYTES;
/// Bounds the memory of all checks on a node, since a chunk is read whole.
const READ_BYTES_PER_NODE: u64 = 8 * MAX_CHUNK_BYTES;

static READ_BYTES: Semaphore = Semaphore::const_new(READ_BYTES_PER_NODE as usize);

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Progress {
    /// Every chunk up to this one was sound, or has been sent since.
    sound_through: Option<[u8; 32]>,
    has_found_damage: bool,
}

impl Catalog {
    /// Begins a check of the chunks that `folder` has, and gives those that need not be sent to `upload`.
    /// The chunks that this step does not reach count as sound, unless damage has been found.
    pub(crate) async fn begin_check(
        &self,
        upload: UploadId,
        folder: UploadId,
        mut stored: Vec<ChunkHash>,
    ) -> Result<Vec<ChunkHash>, Error> {
        stored.sort();
        let key = check_key(upload, folder);
        let mut progress = Progress { sound_through: None, ..self.progress(&key).await? };
        let verdicts = self
            .take_step(folder, None, stored.len(), MAX_CHUNK_BYTES, |place| stored[place])
            .await?;
        progress.advance(|place| stored[place], &verdicts);
        self.save_progress(&key, progress).await?;
        let unreached = std::iter::repeat(!progress.has_found_damage);
        let judged = stored.into_iter().zip(verdicts.into_iter().chain(unreached));
        Ok(judged.filter_map(|(hash, is_sound)| is_sound.then_some(hash)).collect())
    }

    /// Takes the next step of checking `folder`, for the acknowledgement of `upload`. If that is
    /// another folder, its chunks replace the bad ones. Succeeds once all are sound.
    pub(crate) async fn finish_check(
        &self,
        upload: UploadId,
        folder: UploadId,
        chunks: &ChunkSet,
    ) -> Result<(), Error> {
        let (key, total) = (check_key(upload, folder), chunks.len());
        let mut progress = self.progress(&key).await?;
        let is_done = |chunk: &Chunk| Some(chunk.hash.0) <= progress.sound_through;
        let done = chunks.iter().take_while(is_done).count();
        let hash_at = |place| chunks.get(done + place).hash;
        let copy = (upload != folder).then_some(upload);
        let verdicts = self.take_step(folder, copy, total - done, MAX_CHUNK_BYTES, hash_at).await?;
        progress.advance(hash_at, &verdicts);
        self.save_progress(&key, progress).await?;
        let bad = (0..verdicts.len()).filter(|&place| !verdicts[place]);
        Error::unless_complete(bad.map(hash_at), total)?;
        match total - done - verdicts.len() {
            0 => Ok(()),
            left => Err(Error::Checking { left, total }),
        }
    }

    /// So that the next acknowledgement of the upload rests on checks of its own.
    pub(crate) async fn forget_checks(&self, upload: UploadId) -> Result<(), Error> {
        let all = DeleteOptions::new().with_prefix();
        self.change([], [TxnOp::delete(checks_key(upload), Some(all))]).await.map(drop)
    }

    /// Whether each of the first chunks is sound, for as many as there is time, and at least one.
    pub(crate) async fn take_step(
        &self,
        folder: UploadId,
        copy: Option<UploadId>,
        count: usize,
        largest_bytes: u64,
        hash_at: impl Fn(usize) -> ChunkHash,
    ) -> Result<Vec<bool>, Error> {
        let (began, mut verdicts) = (Instant::now(), Vec::new());
        let bytes_each =
            largest_bytes.clamp(READ_BYTES_PER_REQUEST / READS_PER_REQUEST_MAX, MAX_CHUNK_BYTES);
        let check = |hash| async move {
            let _memory =
                READ_BYTES.acquire_many(bytes_each as u32).await.expect("it is never closed");
            self.mend_chunk(folder, copy, hash).await
        };
        let checks = stream::iter(0..count).map(|place| check(hash_at(place)));
        let mut checks = checks.buffered((READ_BYTES_PER_REQUEST / bytes_each) as usize);
        while let Some(verdict) = checks.next().await {
            verdicts.push(verdict?);
            if began.elapsed() >= self.check_step {
                break;
            }
        }
        Ok(verdicts)
    }

    /// Whether the folder's chunk is sound, if need be after it was replaced from `copy`.
    async fn mend_chunk(
        &self,
        folder: UploadId,
        copy: Option<UploadId>,
        hash: ChunkHash,
    ) -> Result<bool, Error> {
        if self.sound_chunk(folder, hash).await?.is_some() {
            return Ok(true);
        }
        let Some(copy) = copy else { return Ok(false) };
        let Some(chunk) = self.sound_chunk(copy, hash).await? else { return Ok(false) };
        self.store.put(&folder.chunk(hash), chunk.into()).await?;
        Ok(true)
    }

    /// Whether a read would find the chunk sound.
    pub(crate) async fn can_serve(&self, folder: UploadId, hash: ChunkHash) -> Result<bool, Error> {
        let _memory =
            READ_BYTES.acquire_many(MAX_CHUNK_BYTES as u32).await.expect("it is never closed");
        Ok(self.chunk_in(folder, hash).await?.is_some_and(|chunk| ChunkHash::of(&chunk) == hash))
    }

    async fn sound_chunk(&self, folder: UploadId, hash: ChunkHash) -> Result<Option<Bytes>, Error> {
        Ok(self.read(&folder.chunk(hash)).await?.filter(|chunk| ChunkHash::of(chunk) == hash))
    }

    async fn progress(&self, key: &str) -> Result<Progress, Error> {
        let found = self.etcd.get(key).await?.as_ref().map(Seen::decode).transpose()?;
        Ok(found.map(|seen| seen.value).unwrap_or_default())
    }

    async fn save_progress(&self, key: &str, progress: Progress) -> Result<(), Error> {
        let lease = PutOptions::new().with_lease(self.etcd.grant(PROGRESS_KEPT_FOR).await?.0);
        self.change([], [TxnOp::put(key, encode(&progress), Some(lease))]).await.map(drop)
    }
}

impl Progress {
    /// Stops before the first bad chunk, so that the next step looks at that one again.
    fn advance(&mut self, hash_at: impl Fn(usize) -> ChunkHash, verdicts: &[bool]) {
        let last_sound = (0..verdicts.len()).take_while(|&place| verdicts[place]).last();
        self.sound_through = last_sound.map(|place| hash_at(place).0).or(self.sound_through);
        self.has_found_damage |= verdicts.contains(&false);
    }
}
