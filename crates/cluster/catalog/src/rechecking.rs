//! Seeing that a growing run's earlier chunks are still sound, before a further length is acknowledged.
//!
//! To hash them all for each length would cost the square of the run. But a listing shows which chunks
//! the store has, and when each was last written. So a chunk is hashed once after each write, and the
//! folder notes up to which write that has been done.
//!
//! Bytes can also rot with no write. Unless the store guards against that, each length has a bounded share
//! of the earlier chunks hashed again, in turn. A reader that finds rot sooner leaves a notice, which counts as a write.

use std::collections::BTreeSet;
use std::time::SystemTime;

use contrail_recording::ChunkHash;
use futures::TryStreamExt;
use object_store::{ObjectStoreExt, PutPayload};
use serde::{Deserialize, Serialize};

use crate::layout::DOUBT_SUFFIX;
use crate::state::encode;
use crate::uploading::Contents;
use crate::{Catalog, Error, UploadId};

/// With so many, the check stays at the next damaged chunk until that is mended.
const DAMAGED_CHUNKS_MAX: usize = 1024;
/// No pool pays for them, so they must fit in the half MiB that every request is reckoned to take.
const WRITES_PER_STEP_MAX: usize = 4096;
/// Reading a smaller chunk costs as much as one of this size.
const REREAD_CHUNK_BYTES_MIN: u64 = 256 << 10;

/// The last write of a chunk. They are ordered by time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Write {
    /// By the store's clock.
    unix_microseconds: i64,
    chunk: [u8; 32],
}

#[derive(Debug, Default, Serialize, Deserialize)]
struct Checked {
    /// Every write up to this one has been hashed.
    through: Write,
    /// The chunks that failed, and have not been written since.
    damaged: BTreeSet<[u8; 32]>,
    /// The last chunk that had its turn at being hashed again.
    #[serde(default)]
    reread_through: [u8; 32],
}

/// What a listing shows of a folder's chunks.
struct Survey {
    /// The first of the writes that have not been hashed.
    unchecked: BTreeSet<Write>,
    /// Of all such writes.
    largest_bytes: u64,
    /// How many of all such writes are of chunks that the manifest names.
    named_count: usize,
    /// For each chunk that the manifest names.
    is_listed: Vec<bool>,
    /// Those of the damaged chunks that are still there.
    damaged: BTreeSet<[u8; 32]>,
}

impl Catalog {
    /// Succeeds once every chunk of `contents` is in the folder, and was sound after its last write.
    pub(crate) async fn recheck(&self, folder: UploadId, contents: &Contents) -> Result<(), Error> {
        let stored = self.read(&folder.checked()).await?;
        // If it is damaged itself, all chunks are hashed again.
        let mut checked: Checked =
            stored.and_then(|text| serde_json::from_slice(&text).ok()).unwrap_or_default();
        // The listing may miss any write from now on, so the next check must go back to here.
        let began = Write::at(self.store_time().await?, ChunkHash([0; 32]));
        let survey = self.survey(folder, contents, &checked).await?;
        // A chunk that expires while it is being hashed passes for damaged.
        checked.damaged = survey.damaged;
        let writes = Vec::from_iter(survey.unchecked);
        let hash_at = |place: usize| ChunkHash(writes[place].chunk);
        let verdicts =
            self.take_step(folder, None, writes.len(), survey.largest_bytes, hash_at).await?;
        let noted = checked.note(&writes, &verdicts);
        // Later chunks, and writes since the probe, are left to the next length, or a busy recorder
        // would never get one.
        let is_named = |hash: &ChunkHash| contents.chunks.place_of_hash(*hash).is_some();
        let named_count = (0..noted).map(hash_at).filter(is_named).count();
        let left = if checked.through < began { survey.named_count - named_count } else { 0 };
        checked.through = checked.through.min(began);
        if left == 0 {
            self.reread(folder, contents, &mut checked).await?;
        }
        self.store.put(&folder.checked(), encode(&checked).into()).await?;

        if noted < verdicts.len() {
            return Err(Error::DamagedRun { upload: folder, chunk: hash_at(noted) });
        }
        let damaged = checked.damaged.iter().map(|&hash| ChunkHash(hash));
        for chunk in damaged.filter(is_named).chain(contents.chunks_unless(survey.is_listed)) {
            if !self.can_serve(folder, chunk).await? {
                return Err(Error::DamagedRun { upload: folder, chunk });
            }
        }
        match left {
            0 => Ok(()),
            left => Err(Error::Checking { left, total: contents.chunks.len() }),
        }
    }

    /// Has the next length of the folder's run hash the chunk again.
    pub(crate) async fn doubt_chunk(&self, folder: UploadId, hash: ChunkHash) -> Result<(), Error> {
        if self.folder(folder).await?.is_some_and(|it| it.value.can_grow()) {
            let notice = format!("{}{DOUBT_SUFFIX}", folder.chunk(hash));
            self.store.put(&notice.into(), PutPayload::new()).await?;
        }
        Ok(())
    }

    async fn reread(
        &self,
        folder: UploadId,
        contents: &Contents,
        checked: &mut Checked,
    ) -> Result<(), Error> {
        let (all, mut bytes) = (&contents.chunks, 0);
        let first = all.iter().take_while(|chunk| chunk.hash.0 <= checked.reread_through).count();
        let in_turn = (first..all.len()).chain(0..first).map(|place| all.get(place));
        let chunks = Vec::from_iter(in_turn.take_while(|chunk| {
            bytes += chunk.size.max(REREAD_CHUNK_BYTES_MIN);
            bytes <= self.reread_bytes
        }));
        let largest_bytes = chunks.iter().map(|chunk| chunk.size).max().unwrap_or(0);
        let hash_at = |place: usize| chunks[place].hash;
        let verdicts = self.take_step(folder, None, chunks.len(), largest_bytes, hash_at).await?;
        for (chunk, is_sound) in chunks.iter().zip(verdicts) {
            checked.reread_through = chunk.hash.0;
            if is_sound {
                checked.damaged.remove(&chunk.hash.0);
            } else if checked.damaged.len() < DAMAGED_CHUNKS_MAX {
                checked.damaged.insert(chunk.hash.0);
            }
        }
        Ok(())
    }

    async fn survey(
        &self,
        folder: UploadId,
        contents: &Contents,
        checked: &Checked,
    ) -> Result<Survey, Error> {
        let (checked_through, mut damaged) = (checked.through, BTreeSet::new());
        let (mut unchecked, mut largest_bytes, mut named_count) = (BTreeSet::new(), 0, 0);
        let mut is_listed = vec![false; contents.chunks.len()];
        let mut objects = self.store.list(Some(&folder.chunks()));
        while let Some(object) = objects.try_next().await? {
            let name = object.location.filename().unwrap_or_default();
            let doubted = name.strip_suffix(DOUBT_SUFFIX);
            let Ok(hash) = doubted.unwrap_or(name).parse::<ChunkHash>() else { continue };
            damaged.extend(checked.damaged.get(&hash.0));
            let write = Write::at(object.last_modified.into(), hash);
            if let Some(place) = contents.chunks.place_of_hash(hash) {
                is_listed[place] |= doubted.is_none();
                named_count += usize::from(write > checked_through);
            }
            if write > checked_through {
                unchecked.insert(write);
                largest_bytes = object.size.max(largest_bytes);
            }
            if unchecked.len() > WRITES_PER_STEP_MAX {
                unchecked.pop_last();
            }
        }
        Ok(Survey { unchecked, largest_bytes, named_count, is_listed, damaged })
    }
}

impl Write {
    fn at(time: SystemTime, chunk: ChunkHash) -> Write {
        let unix_time = time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        Write { unix_microseconds: unix_time.as_micros() as i64, chunk: chunk.0 }
    }
}

impl Checked {
    /// Says how many of `writes` it has taken in.
    fn note(&mut self, writes: &[Write], verdicts: &[bool]) -> usize {
        for (count, (write, &is_sound)) in writes.iter().zip(verdicts).enumerate() {
            if is_sound {
                self.damaged.remove(&write.chunk);
            } else if self.damaged.len() < DAMAGED_CHUNKS_MAX {
                self.damaged.insert(write.chunk);
            } else {
                return count;
            }
            self.through = *write;
        }
        verdicts.len()
    }
}
