//! A folder that one command is putting a recording into.

use std::{
    fs::{self, File, TryLockError},
    io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, anyhow};
use contrail_recording::{Error, INTERIM_NAME, MANIFEST_NAME, WRITER_LOCK_NAME};
use object_store::ObjectStore;

use crate::{exit::bad_input, files::NewFolders, pulse::PULSE_NAME};

const CHUNKS_NAME: &str = "chunks";
/// With a number, it names the folder of a service's later recording, within that of its first.
pub(crate) const PART_PREFIX: &str = "part-";
const SAVE_NAMES: [&str; 2] = [INTERIM_NAME, MANIFEST_NAME];

/// No other command writes to the folder while this lives. If the folder has no manifest when this
/// is dropped, what was made for it is removed.
#[derive(Debug)]
pub(crate) struct RecordingFolder {
    path: PathBuf,
    /// Whether `chunks` was absent at first, so that all in it is ours.
    owns_chunks: bool,
    _lock: File,
    made: Option<NewFolders>,
}

impl RecordingFolder {
    pub(crate) fn claim(path: &Path) -> anyhow::Result<RecordingFolder> {
        refuse_a_recording(path)?;
        let creating = || format!("could not create {}", path.display());
        let made = NewFolders::create(path).with_context(creating)?;
        let in_use = || bad_input(anyhow!("another command is writing a recording there"));
        let lock = lock(&path.join(WRITER_LOCK_NAME)).with_context(creating)?.ok_or_else(in_use)?;
        let owns_chunks = !exists(&path.join(CHUNKS_NAME));
        let folder =
            RecordingFolder { path: path.into(), owns_chunks, _lock: lock, made: Some(made) };
        // The lock's last holder may have finished since the first look.
        refuse_a_recording(path)?;
        _ = fs::remove_file(path.join(PULSE_NAME));
        Ok(folder)
    }

    /// For a run that cannot be recorded again. If its manifest is missing, it may have been lost.
    pub(crate) fn keep_chunks(&mut self) {
        self.owns_chunks = false;
    }

    /// For a folder that is to hold its service's next recording.
    pub(crate) fn keep_all(mut self) {
        self.keep_chunks();
        self.made.take().into_iter().for_each(NewFolders::keep);
    }

    pub(crate) fn store(&self) -> Result<Arc<dyn ObjectStore>, Error> {
        contrail_recording::create_folder(&self.path)
    }
}

impl Drop for RecordingFolder {
    fn drop(&mut self) {
        // Chunks without a manifest are harmless, but they may be what has filled the disk.
        if self.owns_chunks && !has_save(&self.path) {
            _ = fs::remove_dir_all(self.path.join(CHUNKS_NAME));
        }
        _ = fs::remove_file(self.path.join(WRITER_LOCK_NAME));
    }
}

/// Whether `path` has a recording, or what an interrupted command has left of one.
pub(crate) fn has_recording(path: &Path) -> bool {
    path.is_dir() && SAVE_NAMES.iter().chain([&CHUNKS_NAME]).any(|name| exists(&path.join(name)))
}

/// The folder of the service's first recording, if this is that of a later one.
pub(crate) fn first_part(path: &Path) -> Option<&Path> {
    let is_later = path.file_name()?.to_string_lossy().starts_with(PART_PREFIX);
    path.parent().filter(|first| is_later && has_recording(first))
}

/// What answers call the folder's recording.
pub(crate) fn name(path: &Path) -> String {
    let own = path.file_name().unwrap_or_default().to_string_lossy();
    match first_part(path) {
        Some(first) => format!("{}/{own}", name(first)),
        None => own.into(),
    }
}

pub(crate) fn with_later_parts(first: PathBuf) -> impl Iterator<Item = PathBuf> {
    let entries = first.read_dir().into_iter().flatten().flatten();
    let parts = entries.filter(|it| it.file_name().to_string_lossy().starts_with(PART_PREFIX));
    std::iter::once(first).chain(parts.map(|part| part.path()))
}

/// True unless it is known to have none.
pub(crate) fn has_save(path: &Path) -> bool {
    SAVE_NAMES.iter().any(|name| exists(&path.join(name)))
}

fn refuse_a_recording(path: &Path) -> Result<(), Error> {
    let has_save = SAVE_NAMES.iter().any(|name| path.join(name).symlink_metadata().is_ok());
    if has_save { Err(Error::Exists) } else { Ok(()) }
}

/// True unless it is known to be absent.
fn exists(path: &Path) -> bool {
    !path.symlink_metadata().is_err_and(|error| error.kind() == io::ErrorKind::NotFound)
}

/// `None` if another command has the lock, or had it a moment ago.
fn lock(path: &Path) -> io::Result<Option<File>> {
    let file = File::options().append(true).create(true).open(path)?;
    match file.try_lock() {
        Ok(()) => {}
        Err(TryLockError::WouldBlock) => return Ok(None),
        Err(TryLockError::Error(error)) => return Err(error),
    }
    // A holder removes the file before it lets go, and a lock on a removed file keeps nobody out.
    let locked = file.metadata()?.ino();
    Ok(path.metadata().is_ok_and(|named| named.ino() == locked).then_some(file))
}
