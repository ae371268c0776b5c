//! A folder into which a recorder saves its run each second, and from which replaced chunks are removed.

use std::{
    fmt, fs, mem,
    path::{Path, PathBuf},
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use bytes::Bytes;
use contrail_recording::{
    Chunk, ChunkHash, INTERIM_NAME, MANIFEST_NAME, Manifest, Part, PartKind, Stamp, WholeObjects,
    create_folder, kept_with_damage,
};
use object_store::{Extensions, ObjectStore, ObjectStoreExt};
use tokio::{sync::Notify, task::spawn_blocking};

use crate::{
    Error,
    ledger::{Ledger, Save},
    lengths,
    spool::{EMPTY_NAME, SPARE_NAME},
};

const PACING_PAUSE: Duration = Duration::from_millis(20);

#[derive(Debug)]
pub(crate) struct Saves {
    pub(crate) path: PathBuf,
    pub(crate) files: Arc<dyn ObjectStore>,
    /// No holder waits for the disk, since the guest's thread takes this too.
    ledger: Mutex<Ledger>,
    /// Keeps a chunk from being written again while it is being removed.
    removal: tokio::sync::Mutex<()>,
    /// Wakes the sender.
    pub(crate) changed: Notify,
}

/// The folder as its recorder sees it.
#[derive(Debug)]
pub(crate) struct Intake {
    pub(crate) saves: Arc<Saves>,
    pub(crate) purpose: Purpose,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Purpose {
    Spool,
    PacedSpool,
    /// The run stays in the folder, and others may read its lengths meanwhile.
    Recording,
}

/// A store for a recording that stays in the folder at `path`. It takes interim saves, and acknowledges
/// a length only if the folder has all of its chunks.
pub fn recording_store(path: &Path) -> Result<Arc<dyn ObjectStore>, contrail_recording::Error> {
    Ok(Intake { saves: Saves::new(path)?, purpose: Purpose::Recording }.into_store())
}

impl Saves {
    pub(crate) fn new(path: &Path) -> Result<Arc<Saves>, contrail_recording::Error> {
        Ok(Arc::new(Saves {
            path: path.into(),
            files: create_folder(path)?,
            ledger: Mutex::default(),
            removal: tokio::sync::Mutex::default(),
            changed: Notify::new(),
        }))
    }

    pub(crate) fn ledger(&self) -> MutexGuard<'_, Ledger> {
        self.ledger.lock().expect("no holder panics")
    }

    /// The error is always [`Damaged`](contrail_recording::Error::Damaged).
    pub(crate) async fn sound_chunk(
        &self,
        hash: ChunkHash,
    ) -> Result<Bytes, contrail_recording::Error> {
        let problem = match self.read(&hash.name()).await {
            Ok(bytes) => return hash.verify(&bytes).map(|()| bytes),
            Err(object_store::Error::NotFound { .. }) => "is missing".into(),
            Err(error) => format!("cannot be read: {error}"),
        };
        Err(contrail_recording::Error::Damaged { place: hash.name(), problem })
    }

    async fn read(&self, name: &str) -> object_store::Result<Bytes> {
        self.files.get(&name.into()).await?.bytes().await
    }

    /// Changes the ledger, and removes the chunks that `change` returns and those that were replaced.
    pub(crate) async fn update(
        self: &Arc<Saves>,
        change: impl FnOnce(&mut Ledger) -> Vec<ChunkHash> + Send + 'static,
    ) {
        let saves = self.clone();
        let update = move || {
            let mut needless = change(&mut saves.ledger());
            saves.changed.notify_one();
            needless.extend(saves.ledger().take_replaced());
            for hash in needless {
                let _removal = saves.removal.blocking_lock();
                let is_written_again = saves.ledger().holds(hash);
                if !is_written_again {
                    // A chunk that cannot be removed only takes room.
                    _ = fs::remove_file(saves.path.join(hash.name()));
                }
            }
        };
        spawn_blocking(update).await.expect("the ledger does not panic");
    }
}

impl Intake {
    async fn write_chunk(
        &self,
        hash: ChunkHash,
        bytes: Bytes,
        save: u64,
    ) -> object_store::Result<()> {
        let saves = &self.saves;
        let (chunk, stamp) = (Chunk { hash, size: bytes.len() as u64 }, Stamp::of(&bytes));
        if saves.ledger().take_overflow() {
            let source = Error::StartIsGone.into();
            return Err(object_store::Error::Generic { store: "spool", source });
        }
        if self.purpose == Purpose::Spool && !mem::replace(&mut saves.ledger().is_serving, true) {
            saves.changed.notify_one();
        }
        while self.purpose == Purpose::PacedSpool && saves.ledger().is_too_far_ahead() {
            tokio::time::sleep(PACING_PAUSE).await;
        }
        let removal = saves.removal.lock().await;
        saves.ledger().add_chunk(chunk, stamp, save);
        drop(removal);
        saves.files.put(&hash.name().into(), bytes.into()).await?;
        // The chunk of a save that was skipped may have been struck out meanwhile.
        saves.ledger().add_chunk(chunk, stamp, save);
        Ok(())
    }

    async fn write_manifest(&self, bytes: Bytes, part: Part) -> object_store::Result<()> {
        let Intake { saves, purpose } = self;
        let parse = move || Manifest::from_stored(bytes).map(|it| Save::new(part.save, it));
        let mut save = spawn_blocking(parse).await?.expect("the recorder has checked its manifest");
        if saves.ledger().is_needless(&save) {
            return Ok(());
        }
        let (is_interim, stays) = (part.kind == PartKind::Interim, *purpose == Purpose::Recording);
        let name = if is_interim && stays { INTERIM_NAME } else { MANIFEST_NAME };
        for name in (!stays).then_some(SPARE_NAME).into_iter().chain([name]) {
            saves.files.put(&name.into(), save.manifest.stored().clone().into()).await?;
        }
        if !stays {
            // While it is still there, the manifest beside it counts. The next save tries again.
            _ = saves.files.delete(&EMPTY_NAME.into()).await;
        } else if !is_interim {
            // An interim save that is no longer than the manifest is never adopted.
            _ = saves.files.delete(&INTERIM_NAME.into()).await;
        }
        if !stays && !is_interim && !save.manifest.facts().start.is_zero() {
            let (path, follows_unsent) = (saves.path.clone(), saves.ledger().has_unsent_length());
            let note = move || {
                // It is needed only if the disk loses a chunk too.
                _ = lengths::note(&path, &save.manifest, follows_unsent);
                save
            };
            save = spawn_blocking(note).await?;
        }
        let (chunks, path) = (save.chunks.clone(), saves.path.clone());
        let add = move |ledger: &mut Ledger| {
            match (is_interim, stays) {
                (true, _) => ledger.add_interim_save(save),
                (false, true) => ledger.keep_length(save),
                (false, false) => ledger.add_length(save),
            }
            Vec::new()
        };
        saves.update(add).await;
        let find_lost = move || chunks.iter().find(|&chunk| !is_in_folder(chunk, &path));
        if stays
            && !is_interim
            && let Some(lost) = spawn_blocking(find_lost).await?
        {
            let reason =
                format!("the folder has lost or damaged {}. All else is kept", lost.name());
            return Err(kept_with_damage(reason));
        }
        Ok(())
    }
}

fn is_in_folder(chunk: Chunk, folder: &Path) -> bool {
    fs::metadata(folder.join(chunk.name())).is_ok_and(|file| file.len() == chunk.size)
}

#[async_trait::async_trait]
impl WholeObjects for Intake {
    async fn read(
        &self,
        path: &object_store::path::Path,
        _: &Extensions,
    ) -> object_store::Result<Bytes> {
        self.saves.read(path.as_ref()).await
    }

    async fn write_part(
        &self,
        path: &object_store::path::Path,
        bytes: Bytes,
        part: Part,
    ) -> object_store::Result<()> {
        if part.kind != PartKind::Chunk {
            return self.write_manifest(bytes, part).await;
        }
        let hash = path.filename().and_then(|name| name.parse().ok());
        self.write_chunk(hash.expect("a chunk is named by its hash"), bytes, part.save).await
    }
}

impl fmt::Display for Intake {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.saves.path.display().fmt(formatter)
    }
}
