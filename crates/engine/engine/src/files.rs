//! The files that tasks make. The kernel's page cache is their only cache in memory.
//!
//! A file has no name, so a crash leaves nothing behind. There are two exceptions. With a cache folder
//! a finished summary gets [a name](crate::summary_names), for later processes. And once the files
//! take their share of the descriptors, further ones get a name in an [`Overflow`].

use std::{
    collections::HashMap,
    fs::{self, File},
    io,
    os::{
        fd::AsRawFd,
        unix::fs::{FileExt, MetadataExt},
    },
    path::{Path, PathBuf},
    sync::{
        Arc, Mutex, OnceLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use contrail_disk::{Disk, Reserve};
use contrail_executor::{admit_writers, exclude_writers};
use contrail_machine::Span;
use contrail_recording::RecordingId;
use contrail_scheduler::{BlobId, NodeId, Series, Stored, bundle};
use object_store::{ObjectStore, local::LocalFileSystem, prefix::PrefixStore};
use rustix::{
    fs::{AtFlags, CWD},
    process::{Resource, Rlimit, getrlimit, setrlimit},
};
use serde::{Deserialize, Serialize};
use tempfile::TempPath;

use crate::{
    Trust, lock,
    overflow::{self, Overflow},
    summary_names,
};

#[derive(Debug)]
pub(crate) struct Files {
    node: NodeId,
    disk: Disk,
    keeps_summaries: bool,
    is_in_memory: bool,
    trust: Trust,
    /// Each file that is kept open has a clone.
    open_files: Arc<()>,
    open_files_max: usize,
    overflow: Mutex<Option<Overflow>>,
    entries: Mutex<HashMap<BlobId, Entry>>,
    /// The names of summaries that were removed and are not deleted yet.
    leaving: Mutex<HashMap<PathBuf, Arc<OnceLock<()>>>>,
    next_id: AtomicU64,
}

#[derive(Clone, Debug)]
pub(crate) struct Entry {
    place: Place,
    /// As it was when it was written or last verified.
    trusted_at: Option<Stamp>,
}

/// Changes whenever a file is changed or replaced. A time of modification would not do: anybody can set that.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Stamp {
    inode: u64,
    names: u64,
    modified_at: (i64, i64),
    changed_at: (i64, i64),
}

#[derive(Clone, Debug)]
enum Place {
    Temporary(Arc<Temporary>),
    Cached(PathBuf),
}

/// A finished file, which is deleted when this is dropped.
#[derive(Debug)]
pub(crate) enum Temporary {
    Open { file: File, _counted: Arc<()> },
    Named(TempPath),
}

/// The most that one read of another node's file gives.
pub(crate) const PIECE_BYTES: u64 = 2 << 20;
const DERIVED: &str = "derived";
/// Files may take one part in this many of the descriptors. Executors and connections need the rest.
const DESCRIPTORS_DIVISOR: u64 = 4;
const TMPFS_MAGIC: u32 = 0x0102_1994;

/// The system's folder for temporary files, or its other one if the first is kept in memory.
pub fn temporary_folder() -> PathBuf {
    let (usual, other) = (std::env::temp_dir(), Path::new("/var/tmp"));
    let is_better = || !is_in_memory(other) && tempfile::tempfile_in(other).is_ok();
    if is_in_memory(&usual) && is_better() { other.to_owned() } else { usual }
}

/// Where the linked graphs of the recording in `folder` are kept: inside it, in `derived/ID`. A run
/// that grows gets another ID, and so never meets the graph of an earlier length.
///
/// `None` if there is a symbolic link on the way or within. A recording may come from anybody, and
/// linking deletes all that it finds beside the new graph.
pub fn graph_folder(folder: &Path, id: RecordingId) -> Option<Arc<dyn ObjectStore>> {
    let own = format!("{DERIVED}/{id}");
    if folder.join(DERIVED).is_symlink() || holds_special_file(&folder.join(&own)) {
        tracing::warn!("ignoring the graphs in {own}, which holds a link or a special file");
        return None;
    }
    let store = LocalFileSystem::new_with_prefix(folder).ok()?.with_automatic_cleanup(true);
    Some(Arc::new(PrefixStore::new(store, own)))
}

/// Whether `path` is, or has below it, anything but plain files and folders.
fn holds_special_file(path: &Path) -> bool {
    match path.symlink_metadata() {
        Ok(found) if found.is_dir() => (fs::read_dir(path).into_iter().flatten().flatten())
            .any(|entry| holds_special_file(&entry.path())),
        Ok(found) => !found.is_file(),
        Err(_) => false,
    }
}

fn is_in_memory(folder: &Path) -> bool {
    rustix::fs::statfs(folder).is_ok_and(|system| system.f_type as u32 == TMPFS_MAGIC)
}

impl Files {
    pub(crate) fn open(node: NodeId, cache: Option<&Path>, trust: Trust) -> io::Result<Files> {
        let folder = cache.map_or_else(temporary_folder, Path::to_owned);
        if cache.is_some() {
            fs::create_dir_all(&folder)?;
        }
        overflow::sweep(&folder);
        let limit = getrlimit(Resource::Nofile);
        _ = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit });
        let descriptors = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        Ok(Files {
            node,
            is_in_memory: is_in_memory(&folder),
            disk: Disk::new(folder, Reserve::USUAL),
            keeps_summaries: cache.is_some(),
            trust,
            open_files: Arc::default(),
            open_files_max: (descriptors / DESCRIPTORS_DIVISOR) as usize,
            overflow: Mutex::default(),
            entries: Mutex::default(),
            leaving: Mutex::default(),
            next_id: AtomicU64::default(),
        })
    }

    /// Whether a summary may come back from a place where a forger could have changed it.
    pub(crate) fn exposes_summaries(&self) -> bool {
        self.keeps_summaries && self.trust == Trust::ThisUser
    }

    pub(crate) fn folder(&self) -> &Path {
        self.disk.folder()
    }

    /// Whether the files count against the memory.
    pub(crate) fn is_in_memory(&self) -> bool {
        self.is_in_memory
    }

    pub(crate) fn free_bytes(&self) -> u64 {
        self.disk.bytes_above_reserve()
    }

    /// Lists the summaries that earlier processes left, and deletes those that cannot be used.
    pub(crate) fn recover(&self) -> io::Result<Vec<(Series, Span, Stored)>> {
        let mut summaries = Vec::new();
        for entry in self
            .keeps_summaries
            .then(|| fs::read_dir(self.disk.folder()))
            .transpose()?
            .into_iter()
            .flatten()
        {
            let entry = entry?;
            let (name, path) = (entry.file_name().to_string_lossy().into_owned(), entry.path());
            let Some(metadata) = entry.metadata().ok().filter(fs::Metadata::is_file) else {
                continue;
            };
            if let Some((series, span, hash)) = summary_names::parse(&name, self.trust) {
                let entry = Entry { place: Place::Cached(path), trusted_at: None };
                summaries.push((series, span, self.insert(entry, metadata.len(), hash)));
            } else if summary_names::is_of_any_edition(&name) {
                _ = fs::remove_file(path);
            }
        }
        Ok(summaries)
    }

    /// `None` unless the file is a summary that has a name.
    pub(crate) fn summary_in(&self, entry: &Entry) -> Option<(Series, Span)> {
        let Place::Cached(path) = &entry.place else { return None };
        let (series, span, _) = summary_names::parse(path.file_name()?.to_str()?, self.trust)?;
        Some((series, span))
    }

    pub(crate) fn create(&self) -> io::Result<File> {
        self.disk.with_room(1, || tempfile::tempfile_in(self.disk.folder()))
    }

    /// Takes a file that has been written whole.
    pub(crate) fn keep(
        &self,
        file: File,
        bytes: u64,
        hash: u128,
        summary: Option<(Series, Span)>,
    ) -> Stored {
        let name = |(series, span)| summary_names::name(series, span, hash, self.trust);
        let name = summary.filter(|_| self.keeps_summaries).map(name);
        let path = name.map(|name| self.folder().join(name));
        let written = Stamp::of(&file);
        // A summary that is made again has the name of the one that it replaces.
        let cached = path.inspect(|it| self.free_name(it)).filter(|it| link(&file, it));
        let is_as_written =
            |now: &Stamp| written.is_some_and(|it| it.modified_at == now.modified_at);
        let trusted_at = Stamp::of(&file).filter(is_as_written);
        let place = match cached {
            Some(path) => Place::Cached(path),
            None => Place::Temporary(Arc::new(self.hold(file))),
        };
        self.insert(Entry { place, trusted_at }, bytes, hash)
    }

    /// Takes a file that has been written whole, and that only the caller will know of.
    pub(crate) fn hold(&self, file: File) -> Temporary {
        if Arc::strong_count(&self.open_files) > self.open_files_max
            && let Some(path) = self.overflow_path()
            // Where the file system lacks `O_TMPFILE`, a file without a name cannot be given one.
            && (link(&file, &path) || self.copy(&file, &path).is_ok())
        {
            return Temporary::Named(path);
        }
        Temporary::Open { file, _counted: self.open_files.clone() }
    }

    /// Opens a file for reading only, and gives its stamp if it can go unverified while it is in memory.
    pub(crate) fn get(&self, id: BlobId) -> Option<(File, Option<Stamp>)> {
        let Entry { place, trusted_at } = lock(&self.entries).get(&id)?.clone();
        let file = match &place {
            Place::Temporary(file) => file.open(),
            Place::Cached(path) => File::open(path),
        };
        let file = file.ok()?;
        let trusted_at = trusted_at.filter(|&stamp| Stamp::of(&file) == Some(stamp));
        // A write through a mapping changes no stamp on tmpfs, nor anywhere once its page is dirty.
        match place {
            Place::Cached(_) if self.is_in_memory() => {
                exclude_writers(&file).then_some((file, None))
            }
            Place::Cached(_) if trusted_at.is_none() => exclude_writers(&file).then(|| {
                admit_writers(&file);
                (file, None)
            }),
            _ => Some((file, trusted_at)),
        }
    }

    /// `stamp` must have been taken before the file was verified.
    pub(crate) fn trust(&self, id: BlobId, stamp: Stamp) {
        lock(&self.entries).entry(id).and_modify(|entry| entry.trusted_at = Some(stamp));
    }

    /// The caller must [delete](Files::delete) it, which can take long.
    pub(crate) fn remove(&self, id: BlobId) -> Option<Entry> {
        let entry = lock(&self.entries).remove(&id)?;
        if let Place::Cached(path) = &entry.place {
            lock(&self.leaving).insert(path.clone(), Arc::default());
        }
        Some(entry)
    }

    pub(crate) fn delete(&self, entry: Entry) {
        if let Place::Cached(path) = entry.place {
            self.free_name(&path);
        }
    }

    /// Returns once the summaries that have been removed are off the disk.
    pub(crate) fn finish_deleting_summaries(&self) {
        let paths = Vec::from_iter(lock(&self.leaving).keys().cloned());
        paths.iter().for_each(|path| self.free_name(path));
    }

    /// Deletes the removed summary that has this name, if any, or waits for whoever is doing so.
    fn free_name(&self, path: &Path) {
        let Some(deletion) = lock(&self.leaving).get(path).cloned() else { return };
        deletion.get_or_init(|| {
            _ = fs::remove_file(path);
            lock(&self.leaving).remove(path);
        });
    }

    /// Removes the files that no later process could use.
    pub(crate) fn remove_temporary(&self) -> Vec<Entry> {
        let mut entries = lock(&self.entries);
        let temporary = entries.extract_if(|_, entry| matches!(entry.place, Place::Temporary(_)));
        temporary.map(|(_, entry)| entry).collect()
    }

    /// For when the temporary files have been deleted.
    pub(crate) fn remove_overflow(&self) {
        lock(&self.overflow).take();
    }

    /// The `offset` counts from the start of the item, if one is named.
    pub(crate) async fn read_piece(
        &self,
        id: BlobId,
        item: Option<u32>,
        offset: u64,
    ) -> Option<Bytes> {
        let (file, _) = self.get(id)?;
        let read = move || {
            let mut range = 0..file.metadata().ok()?.len();
            if let Some(index) = item {
                let mut bounds = bundle::Bounds::default();
                file.read_exact_at(bounds.as_flattened_mut(), bundle::bounds_offset(index)).ok()?;
                range = bundle::range(bounds);
            }
            let start = range.start.checked_add(offset)?;
            let mut piece = vec![0; range.end.checked_sub(start)?.min(PIECE_BYTES) as usize];
            file.read_exact_at(&mut piece, start).ok().map(|()| piece.into())
        };
        tokio::task::spawn_blocking(read).await.ok()?
    }

    fn overflow_path(&self) -> Option<TempPath> {
        let mut overflow = lock(&self.overflow);
        *overflow = overflow.take().or_else(|| Overflow::create(self.folder()).ok());
        TempPath::try_from_path(overflow.as_mut()?.next_path()).ok()
    }

    fn copy(&self, file: &File, path: &Path) -> io::Result<u64> {
        let copy = || io::copy(&mut reopen(file)?, &mut File::create_new(path)?);
        self.disk.with_room(file.metadata()?.len(), copy)
    }

    fn insert(&self, entry: Entry, bytes: u64, hash: u128) -> Stored {
        let id = BlobId(self.next_id.fetch_add(1, Relaxed));
        lock(&self.entries).insert(id, entry);
        Stored { node: self.node, id, bytes, hash }
    }
}

impl Stamp {
    pub(crate) fn of(file: &File) -> Option<Stamp> {
        let found = file.metadata().ok()?;
        Some(Stamp {
            inode: found.ino(),
            names: found.nlink(),
            modified_at: (found.mtime(), found.mtime_nsec()),
            changed_at: (found.ctime(), found.ctime_nsec()),
        })
    }

    /// Whether other programs can open the file.
    pub(crate) fn has_name(self) -> bool {
        self.names > 0
    }

    /// Whether the file has lost or gained a name since, and shows no sign of a write.
    pub(crate) fn is_relinked(self, earlier: Stamp) -> bool {
        self.names != earlier.names && self.modified_at == earlier.modified_at
    }
}

impl Temporary {
    /// For reading only.
    pub(crate) fn open(&self) -> io::Result<File> {
        match self {
            Temporary::Open { file, .. } => reopen(file),
            Temporary::Named(path) => File::open(path),
        }
    }
}

/// Gives a file without a name one, if the file system can.
fn link(file: &File, path: &Path) -> bool {
    rustix::fs::linkat(CWD, descriptor_path(file), CWD, path, AtFlags::SYMLINK_FOLLOW).is_ok()
}

/// A descriptor of the same file that cannot write to it.
pub(crate) fn reopen(file: &File) -> io::Result<File> {
    File::open(descriptor_path(file))
}

fn descriptor_path(file: &File) -> String {
    format!("/proc/self/fd/{}", file.as_raw_fd())
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use contrail_query::Policy;

    use super::*;

    /// So it is with every file where the file system lacks `O_TMPFILE`, as NFS does.
    #[test]
    fn a_file_that_cannot_be_given_a_name_needs_no_descriptor() {
        let folder = tempfile::tempdir().unwrap();
        let files = Files::open(NodeId(0), Some(folder.path()), Trust::AnyWriter).unwrap();
        let files = Files { open_files_max: 0, ..files };
        let mut unlinked = tempfile::NamedTempFile::new_in(folder.path()).unwrap().into_file();
        unlinked.write_all(b"text").unwrap();
        let held = files.hold(unlinked);
        assert!(matches!(held, Temporary::Named(_)));
        assert_eq!(io::read_to_string(held.open().unwrap()).unwrap(), "text");
    }

    #[test]
    fn a_summary_on_tmpfs_is_never_trusted_and_keeps_writers_out_while_it_is_open() {
        let folder = tempfile::tempdir_in("/dev/shm").unwrap();
        let files = Files::open(NodeId(0), Some(folder.path()), Trust::AnyWriter).unwrap();
        let summary = (Series::of_outputs([0; 32], Policy::Data), Span::new(0, 1));
        let stored = files.keep(files.create().unwrap(), 0, 0, Some(summary));
        let (file, trusted_at) = files.get(stored.id).unwrap();
        assert_eq!(trusted_at, None);
        let path = fs::read_link(descriptor_path(&file)).unwrap();
        let flags = rustix::fs::OFlags::RDWR | rustix::fs::OFlags::NONBLOCK;
        let can_write = || rustix::fs::open(&path, flags, rustix::fs::Mode::empty()).is_ok();
        assert!(!can_write());
        drop(file);
        assert!(can_write());
    }

    #[test]
    fn a_cached_summary_is_not_used_while_somebody_can_write_to_it() {
        let folder = tempfile::tempdir().unwrap();
        let open = || Files::open(NodeId(0), Some(folder.path()), Trust::AnyWriter).unwrap();
        let (earlier, summary) =
            (open(), (Series::of_outputs([0; 32], Policy::Data), Span::new(0, 1)));
        let writer = earlier.create().unwrap();
        earlier.keep(writer.try_clone().unwrap(), 0, 0, Some(summary));
        let files = open();
        let (_, _, stored) = files.recover().unwrap()[0];
        assert!(files.get(stored.id).is_none());
        drop(writer);
        assert!(files.get(stored.id).is_some());
    }

    /// A summary that is made again gets the same name, and a deletion may wait for a thread.
    #[test]
    fn a_summary_that_is_made_again_before_the_old_one_is_deleted_stays_in_the_cache() {
        let folder = tempfile::tempdir().unwrap();
        let open = || Files::open(NodeId(0), Some(folder.path()), Trust::AnyWriter).unwrap();
        let summary = (Series::of_outputs([0; 32], Policy::Data), Span::new(0, 1));
        let files = open();
        let make = || files.keep(files.create().unwrap(), 0, 0, Some(summary)).id;
        let old = files.remove(make()).unwrap();
        let new = make();
        files.delete(old);
        assert_eq!(open().recover().unwrap().len(), 1);
        files.delete(files.remove(new).unwrap());
        assert_eq!(open().recover().unwrap().len(), 0);
    }

    /// Whoever else can write to the cache can do that while a query runs.
    #[test]
    fn a_summary_that_is_replaced_is_verified_though_its_time_of_modification_is_the_same() {
        let folder = tempfile::tempdir().unwrap();
        let files = Files::open(NodeId(0), Some(folder.path()), Trust::AnyWriter).unwrap();
        let summary = (Series::of_outputs([0; 32], Policy::Data), Span::new(0, 1));
        let id = files.keep(files.create().unwrap(), 0, 0, Some(summary)).id;
        let (file, trusted_at) = files.get(id).unwrap();
        assert!(trusted_at.is_some());
        let Place::Cached(path) = lock(&files.entries)[&id].place.clone() else { return };
        let forged = tempfile::NamedTempFile::new_in(folder.path()).unwrap();
        forged.as_file().set_modified(file.metadata().unwrap().modified().unwrap()).unwrap();
        forged.persist(path).unwrap();
        assert_eq!(files.get(id).unwrap().1, None);
    }
}
