//! The files that a task has mapped, which may change under it.
//!
//! A mapping shows whatever its file holds now, so a hash vouches only for the moment at which it was
//! taken. Somebody may write to the file later, or a page may leave the page cache and come back wrong
//! from the disk. So nothing leaves a task before [`Inputs::check`] has passed.

use std::{
    fs::File,
    sync::{
        Arc, Mutex, OnceLock, Weak,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use contrail_executor::{absent_pieces, excludes_writers, major_faults};
use contrail_scheduler::{Stored, TaskError};

use super::pieces::{self, PIECE_BYTES};
use crate::{files::Stamp, lock, protocol::Hasher};

#[derive(Default)]
pub(super) struct Inputs {
    in_use: Mutex<Vec<Weak<Watched>>>,
    /// The first that may have changed while it was in use.
    changed: Arc<OnceLock<Stored>>,
    /// Each input that keeps its descriptor has a clone.
    descriptors: Arc<()>,
}

/// A file, and how things stood before any of it was read.
pub(super) struct Opened {
    stored: Stored,
    file: File,
    stamp: Stamp,
    excluded_writers: bool,
    major_faults: u64,
}

/// What some bytes must hash to.
#[derive(Clone, Copy)]
pub(super) struct Digest {
    pub(super) hash: u128,
    pub(super) is_cryptographic: bool,
}

/// It is checked a last time when it is dropped.
struct Watched {
    stored: Stored,
    bytes: Bytes,
    digest: Digest,
    stamp: Stamp,
    excluded_writers: bool,
    file: Option<(File, Arc<()>)>,
    /// The process's count when the bytes were last known to be right.
    major_faults: AtomicU64,
    changed: Arc<OnceLock<Stored>>,
}

struct InUse(Arc<Watched>);

/// A task may use thousands of files at once. Beyond so many, those that have a name are hashed for each check.
const DESCRIPTORS_MAX: usize = 16;

impl Inputs {
    /// Gives the same `bytes`, which are a part of the file's mapping, and watches them while they are in use.
    pub(super) fn watch(&self, opened: Opened, bytes: Bytes, digest: Digest) -> Bytes {
        let Opened { stored, file, stamp, excluded_writers, major_faults } = opened;
        let has_room = Arc::strong_count(&self.descriptors) <= DESCRIPTORS_MAX;
        let file = has_room.then(|| (file, self.descriptors.clone()));
        let (major_faults, changed) = (major_faults.into(), self.changed.clone());
        let input = Arc::new(Watched {
            stored,
            bytes,
            digest,
            stamp,
            excluded_writers,
            file,
            major_faults,
            changed,
        });
        lock(&self.in_use).push(Arc::downgrade(&input));
        Bytes::from_owner(InUse(input))
    }

    /// Passes if all that the task has read so far was right. Once it has failed, it always does.
    pub(super) fn check(&self) -> Result<(), TaskError> {
        let faults = major_faults();
        lock(&self.in_use).retain(|input| input.upgrade().inspect(|it| it.check(faults)).is_some());
        self.changed.get().map_or(Ok(()), |&file| Err(TaskError::Missing(file)))
    }
}

impl Opened {
    /// Also gives all of the file's bytes.
    pub(super) fn map(stored: Stored, file: File) -> Option<(Opened, Bytes)> {
        let (stamp, bytes) = (Stamp::of(&file)?, contrail_executor::map(&file).ok()?);
        let excluded_writers = excludes_writers(&file);
        Some((
            Opened { stored, file, stamp, excluded_writers, major_faults: major_faults() },
            bytes,
        ))
    }

    /// For a summary, all of whose `bytes` these are. A forger could remake its checksums, so they are no stand-in for a
    /// cryptographic digest.
    pub(super) fn are_absent_pieces_sound(&self, bytes: &Bytes, digest: Digest) -> bool {
        let absent = absent_pieces(bytes, PIECE_BYTES);
        absent.is_empty()
            || (!digest.is_cryptographic && pieces::are_sound(&self.file, bytes.len(), &absent))
    }

    pub(super) fn stamp(&self) -> Stamp {
        self.stamp
    }
}

impl Digest {
    pub(super) fn fits(self, bytes: &[u8]) -> bool {
        let mut hasher = Hasher::new(self.is_cryptographic);
        hasher.update(bytes);
        hasher.finish() == self.hash
    }
}

impl Watched {
    fn check(&self, major_faults: u64) {
        if self.changed.get().is_none() && !self.is_unchanged(major_faults) {
            _ = self.changed.set(self.stored);
        }
    }

    fn is_unchanged(&self, major_faults: u64) -> bool {
        let has_writer_come =
            |(file, _): &(File, _)| self.excluded_writers && !excludes_writers(file);
        if self.file.as_ref().is_some_and(has_writer_come) {
            return false;
        }
        let may_be_written = match self.file.as_ref().map(|(file, _)| Stamp::of(file)) {
            Some(Some(now)) if now == self.stamp => false,
            Some(Some(now)) if now.is_relinked(self.stamp) => true,
            // No hash could clear it, since the right bytes may have been put back.
            Some(_) => return false,
            None => self.stamp.has_name(),
        };
        let may_be_read_anew = self.major_faults.swap(major_faults, Relaxed) != major_faults;
        !(may_be_written || may_be_read_anew) || self.digest.fits(&self.bytes)
    }
}

impl Drop for Watched {
    fn drop(&mut self) {
        self.check(major_faults());
    }
}

impl AsRef<[u8]> for InUse {
    fn as_ref(&self) -> &[u8] {
        &self.0.bytes
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use contrail_scheduler::{BlobId, NodeId};
    use tempfile::NamedTempFile;

    use super::*;

    const STORED: Stored = Stored { node: NodeId(0), id: BlobId(7), bytes: 5, hash: 0 };

    fn watched(inputs: &Inputs) -> (NamedTempFile, Bytes) {
        let file = NamedTempFile::new().unwrap();
        write(&file, b"right");
        let (opened, bytes) = Opened::map(STORED, file.reopen().unwrap()).unwrap();
        let digest = Digest { hash: crate::protocol::hash(b"right"), is_cryptographic: false };
        // Some file systems' clocks move only every few milliseconds.
        std::thread::sleep(std::time::Duration::from_millis(20));
        (file, inputs.watch(opened, bytes, digest))
    }

    fn write(file: &NamedTempFile, bytes: &[u8]) {
        file.as_file().write_all_at(bytes, 0).unwrap();
    }

    #[test]
    fn a_change_counts_though_it_was_undone_and_the_input_is_no_longer_in_use() {
        let inputs = Inputs::default();
        let (file, bytes) = watched(&inputs);
        let modified = file.as_file().metadata().unwrap().modified().unwrap();
        write(&file, b"wrong");
        write(&file, b"right");
        file.as_file().set_modified(modified).unwrap();
        drop(bytes);
        assert_eq!(inputs.check(), Err(TaskError::Missing(STORED)));
    }

    #[test]
    fn neither_a_deletion_nor_a_change_after_the_last_use_fails_a_task() {
        let inputs = Inputs::default();
        let ((deleted, _in_use), (changed, used)) = (watched(&inputs), watched(&inputs));
        drop((deleted, used));
        write(&changed, b"wrong");
        assert_eq!(inputs.check(), Ok(()));
    }

    #[test]
    fn a_change_is_seen_in_an_input_that_has_no_descriptor() {
        let inputs = Inputs::default();
        let all = Vec::from_iter((0..=DESCRIPTORS_MAX).map(|_| watched(&inputs)));
        assert_eq!(inputs.check(), Ok(()));
        write(&all[DESCRIPTORS_MAX].0, b"wrong");
        assert_eq!(inputs.check(), Err(TaskError::Missing(STORED)));
    }
}
