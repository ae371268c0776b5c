//! Making good the chunks that a folder or a spool has lost, as far as a replay can.

use std::{
    collections::BTreeSet,
    fmt,
    path::{Path, PathBuf},
    sync::Arc,
};

use bytes::Bytes;
use contrail_machine::InstructionCount;
use contrail_recording::{
    Chunk, ChunkHash, Error, INTERIM_NAME, MANIFEST_NAME, Manifest, Recording, WholeObjects,
    may_have_writer,
};
use object_store::{Extensions, ObjectStore, ObjectStoreExt};
use tokio::task::spawn_blocking;

use crate::{ledger::Save, lengths, saves::Saves};

/// A spool's save with the chunks that are lost for good, which may be none.
pub(crate) struct Mended {
    recording: Recording,
    pub(crate) lost: BTreeSet<ChunkHash>,
    /// Where the cluster's newest length of the run ends.
    pub(crate) sent: InstructionCount,
}

/// One save as a recording. It has the folder's sound chunks, and the cluster's in place of the others.
#[derive(Debug)]
struct Patchwork {
    manifest: Bytes,
    saves: Arc<Saves>,
    on_cluster: Option<Arc<dyn ObjectStore>>,
}

/// Puts back the checkpoints that are missing from a recording's folder, and says how many chunks that
/// took. `remake` is to run [`Recording::remake_chunk`].
pub async fn restore_checkpoints<E: From<Error> + From<object_store::Error>>(
    folder: &Path,
    remake: impl AsyncFn(&Recording, ChunkHash) -> Result<Option<Vec<u8>>, E>,
) -> Result<u64, E> {
    let mut count = 0;
    let interim = (!may_have_writer(folder)).then_some(INTERIM_NAME);
    for name in [MANIFEST_NAME].into_iter().chain(interim) {
        // Whoever reads the folder next is told of any other flaw.
        let stored = Bytes::from(std::fs::read(folder.join(name)).unwrap_or_default());
        let Ok(manifest) = Manifest::from_stored(stored.clone()) else { continue };
        let mut missing = manifest.checkpoint_chunks();
        missing.retain(|chunk| matches!(folder.join(chunk.name()).try_exists(), Ok(false)));
        if missing.is_empty() {
            continue;
        }
        let store = Patchwork { manifest: stored, saves: Saves::new(folder)?, on_cluster: None };
        let Ok(recording) = Recording::open(store.into_store()).await else { continue };
        for Chunk { hash, .. } in missing {
            let Some(stored) = remake(&recording, hash).await? else { break };
            hash.verify(&stored)?;
            recording.store().put(&hash.name().into(), stored.into()).await?;
            count += 1;
        }
    }
    Ok(count)
}

/// Finds the chunks of `save` that neither the spool nor the cluster has, and makes those again that it
/// can. `on_cluster` is the store of the cluster's newest length of the run.
pub(crate) async fn mend(
    saves: &Arc<Saves>,
    save: &Save,
    on_cluster: Option<Arc<dyn ObjectStore>>,
) -> Result<Mended, contrail_client::Error> {
    let mut lost = BTreeSet::new();
    for chunk in save.chunks.iter() {
        if saves.sound_chunk(chunk.hash).await.is_ok() {
            // Its user may have put it back.
            saves.ledger().add_chunk(chunk, None, 0);
        } else {
            saves.ledger().forget_chunk(chunk.hash);
            lost.insert(chunk.hash);
        }
    }
    let mut sent = InstructionCount(0);
    if let Some(store) = &on_cluster {
        let newest = Manifest::from_stored(store.get(&MANIFEST_NAME.into()).await?.bytes().await?)?;
        newest.chunk_set().iter().for_each(|chunk| _ = lost.remove(&chunk.hash));
        sent = newest.facts().instructions;
    }
    let manifest = save.manifest.stored().clone();
    let store = Patchwork { manifest, saves: saves.clone(), on_cluster }.into_store();
    let recording = Recording::open(store.clone()).await?;
    // Any other chunk's replay begins at a checkpoint.
    let checkpoints = save.manifest.checkpoint_chunks().into_iter().map(|chunk| chunk.hash);
    let mut order = Vec::from_iter(checkpoints.filter(|hash| lost.remove(hash)));
    order.extend(std::mem::take(&mut lost));
    for hash in order {
        let own = recording.clone();
        match spawn_blocking(move || own.remake_chunk(hash)).await.expect("no replay panics")? {
            Some(stored) => drop(store.put(&hash.name().into(), stored.into()).await?),
            None => drop(lost.insert(hash)),
        }
    }
    Ok(Mended { recording, lost, sent })
}

impl Mended {
    /// `None` unless it adds to what the cluster has.
    pub(crate) async fn sound_part(self, spool: PathBuf) -> Result<Option<Manifest>, Error> {
        let Mended { recording, lost, sent } = self;
        let cut = move || {
            if recording.start().is_zero() {
                return recording.sound_part(&|hash| lost.contains(&hash), sent);
            }
            let is_sound = |it: &Manifest| it.chunk_set().iter().all(|it| !lost.contains(&it.hash));
            let longest = lengths::longest(&spool, recording.manifest(), is_sound);
            Ok(longest.filter(|length| length.facts().instructions > sent))
        };
        spawn_blocking(cut).await.expect("no replay panics")
    }
}

#[async_trait::async_trait]
impl WholeObjects for Patchwork {
    async fn read(
        &self,
        path: &object_store::path::Path,
        _: &Extensions,
    ) -> object_store::Result<Bytes> {
        let Some(hash) = path.filename().and_then(|name| name.parse().ok()) else {
            return Ok(self.manifest.clone());
        };
        match (self.saves.sound_chunk(hash).await, &self.on_cluster) {
            (Ok(bytes), _) => Ok(bytes),
            (Err(_), Some(cluster)) => cluster.get(path).await?.bytes().await,
            (Err(error), None) => {
                Err(object_store::Error::NotFound { path: path.to_string(), source: error.into() })
            }
        }
    }

    async fn write(&self, _: &object_store::path::Path, bytes: Bytes) -> object_store::Result<()> {
        let chunk = Chunk { hash: ChunkHash::of(&bytes), size: bytes.len() as u64 };
        self.saves.files.put(&chunk.name().into(), bytes.into()).await?;
        self.saves.ledger().add_chunk(chunk, None, 0);
        Ok(())
    }
}

impl fmt::Display for Patchwork {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.saves.path.display().fmt(formatter)
    }
}
