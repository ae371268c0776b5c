//! Summaries as files.
//!
//! Those that memory has no room for are spilled to nameless files, which no crash leaves behind.
//! Saving an epoch renames a folder of its files into the cache, so it is there whole or not at
//! all. That folder is locked until then, so that a later engine can tell what a crash left.
//! Nothing is synced: the hash finds what a power cut has spoilt.

use std::{
    fs::{self, File},
    hash::{BuildHasher, RandomState},
    io::{self, BufReader, BufWriter, Read, Write},
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
};

use contrail_disk::{Disk, Extent, Reserve, Scratch};
use contrail_machine::Span;
use contrail_query::Policy;
use contrail_recording::RecordingId;
use contrail_scheduler::Series;
use contrail_summary::Summary;
use tempfile::TempDir;

use crate::{EDITION, driver::lock};

#[derive(Debug)]
pub(super) struct Folder {
    keeps_summaries: bool,
    disk: Disk,
    scratch: Scratch,
    usage: Arc<Mutex<Usage>>,
}

/// Where a summary is on the disk.
#[derive(Debug)]
pub(super) struct Place {
    /// `None` only while it is being freed.
    home: Option<Home>,
    bytes: u64,
    usage: Arc<Mutex<Usage>>,
}

/// What summaries take of the disk.
#[derive(Debug, Default)]
struct Usage {
    settled_bytes: u64,
    /// Being written or freed, so the file system may show any part of them.
    moving_bytes: u64,
    /// As last reckoned.
    room_bytes: u64,
}

#[derive(Debug)]
enum Home {
    Spilled(Extent),
    Saved(PathBuf),
}

/// Names one sealing of an epoch. Two sealings may differ in where their summaries end, so their
/// files must never mix.
#[derive(Clone, Copy, Debug)]
pub(super) struct Label {
    pub(super) series: Series,
    pub(super) span: Span,
    nonce: u64,
}

/// An epoch that was saved: its files in order, with their sizes.
pub(super) struct Found {
    pub(super) label: Label,
    pub(super) path: PathBuf,
    pub(super) files: Vec<(PathBuf, u64)>,
}

const DRAFT_PREFIX: &str = "contrail-scratch-";
/// The edition follows. What another edition saved may mean something else, and is never read.
const SAVED_PREFIX: &str = "contrail-summaries-";

impl Folder {
    pub(super) fn open(cache: Option<&Path>, reserve: Reserve) -> io::Result<Folder> {
        if let Some(cache) = cache {
            fs::create_dir_all(cache)?;
            for (name, path) in entries(cache) {
                let is_unlocked = || File::open(&path).is_ok_and(|draft| draft.try_lock().is_ok());
                let is_outdated = name.starts_with(SAVED_PREFIX) && Label::parse(&name).is_none();
                if is_outdated || name.starts_with(DRAFT_PREFIX) && is_unlocked() {
                    _ = fs::remove_dir_all(&path);
                }
            }
        }
        let root = cache.map_or_else(std::env::temp_dir, Path::to_owned);
        Ok(Folder {
            keeps_summaries: cache.is_some(),
            scratch: Scratch::new(root.clone()),
            disk: Disk::new(root, reserve),
            usage: Arc::default(),
        })
    }

    pub(super) fn keeps_summaries(&self) -> bool {
        self.keeps_summaries
    }

    pub(super) fn spare_bytes(&self) -> u64 {
        self.disk.spare_bytes()
    }

    /// What summaries take, and could still take. Their own coming and going does not change it.
    pub(super) fn room_bytes(&self) -> u64 {
        let mut usage = lock(&self.usage);
        let least = usage.settled_bytes + self.disk.bytes_above_reserve();
        usage.room_bytes = usage.room_bytes.clamp(least, least + usage.moving_bytes);
        usage.room_bytes
    }

    /// For a file that has been saved.
    pub(super) fn adopt(&self, path: PathBuf, bytes: u64) -> Place {
        self.place(Home::Saved(path), bytes)
    }

    fn place(&self, home: Home, bytes: u64) -> Place {
        lock(&self.usage).settled_bytes += bytes;
        Place { home: Some(home), bytes, usage: self.usage.clone() }
    }

    /// Oldest first.
    pub(super) fn saved(&self) -> Vec<Found> {
        let found = |(name, path): (String, PathBuf)| {
            let (label, count) = Label::parse(&name)?;
            let file = |index: usize| {
                let file = path.join(index.to_string());
                let bytes = file.metadata().ok()?.len();
                Some((file, bytes))
            };
            let files = (0..count).map(file).collect::<Option<_>>();
            if files.is_none() {
                _ = fs::remove_dir_all(&path);
            }
            Some(Found { label, files: files?, path })
        };
        let cache = self.keeps_summaries.then(|| entries(self.disk.folder()));
        let mut saved: Vec<Found> = cache.into_iter().flatten().filter_map(found).collect();
        saved.sort_by_cached_key(|found| {
            found.path.metadata().and_then(|data| data.modified()).ok()
        });
        saved
    }

    pub(super) fn spill(&self, name: &str, summary: &Summary) -> io::Result<Place> {
        let append = || self.scratch.append(|file| write(file, name, summary));
        let bytes = summary.memory_bytes() as u64;
        lock(&self.usage).moving_bytes += bytes;
        let extent = self.disk.with_room(bytes, append);
        let place = extent.map(|extent| self.place(Home::Spilled(extent), bytes));
        lock(&self.usage).moving_bytes -= bytes;
        place
    }

    /// Writes an epoch into the cache. `summary` gives its parts, one at a time.
    pub(super) fn save(
        &self,
        label: &Label,
        count: usize,
        summary: impl Fn(usize) -> Option<Arc<Summary>>,
    ) -> io::Result<Found> {
        let root = self.disk.folder();
        let path = root.join(format!("{}-of-{count}", label.text()));
        fs::create_dir_all(root)?;
        let draft = TempDir::with_prefix_in(DRAFT_PREFIX, root)?;
        let handle = File::open(&draft)?;
        handle.lock()?;
        let save = |index: usize| {
            let summary = summary(index).ok_or(io::ErrorKind::NotFound)?;
            let bytes = summary.memory_bytes() as u64;
            let file = File::create(draft.path().join(index.to_string()))?;
            self.disk.with_room(bytes, || write(&file, &label.part(index), &summary))?;
            Ok((path.join(index.to_string()), bytes))
        };
        let files = (0..count).map(save).collect::<io::Result<_>>()?;
        fs::rename(&draft, &path)?;
        Ok(Found { label: *label, path, files })
    }
}

impl Place {
    pub(super) fn read(&self, name: &str) -> io::Result<Summary> {
        match self.home.as_ref().ok_or(io::ErrorKind::NotFound)? {
            Home::Spilled(extent) => read(extent.reader(), extent.bytes(), name),
            Home::Saved(path) => read(File::open(path)?, path.metadata()?.len(), name),
        }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let mut usage = lock(&self.usage);
        usage.settled_bytes -= self.bytes;
        usage.moving_bytes += self.bytes;
        drop(usage);
        self.home = None;
        lock(&self.usage).moving_bytes -= self.bytes;
    }
}

fn write(file: &File, name: &str, summary: &Summary) -> io::Result<()> {
    let mut file = Hashed::new(BufWriter::new(file), name);
    summary.write_to(&mut file)?;
    file.inner.write_all(file.hasher.finalize().as_bytes())?;
    file.flush()
}

fn read(file: impl Read, len: u64, name: &str) -> io::Result<Summary> {
    let mut file = Hashed::new(BufReader::new(file), name);
    let mut bytes = vec![0; len.saturating_sub(32) as usize];
    file.read_exact(&mut bytes)?;
    let mut hash = [0; 32];
    file.inner.read_exact(&mut hash)?;
    if file.hasher.finalize() != hash {
        return Err(io::Error::other(format!("{name} does not match its hash")));
    }
    Summary::from_bytes(bytes.into())
}

impl Label {
    pub(super) fn new(series: Series, span: Span) -> Label {
        Label { series, span, nonce: RandomState::new().hash_one(span) }
    }

    /// It leaves out the end, which is not known until the last part is sealed.
    pub(super) fn part(&self, index: usize) -> String {
        let span = Span { end: self.span.start, ..self.span };
        format!("{}-{index}", Label { span, ..*self }.text())
    }

    fn text(&self) -> String {
        let Label { series: Series { recording, policy }, span, nonce } = *self;
        let (recording, policy, Span { start, end }) = (RecordingId(recording), policy as u8, span);
        format!("{SAVED_PREFIX}{EDITION}-{recording}-{policy}-{start}-{end}-{nonce}")
    }

    /// From the name of a saved epoch's folder, which also says how many files it has.
    fn parse(name: &str) -> Option<(Label, usize)> {
        let [EDITION, recording, policy, start, end, nonce, "of", count] =
            name.strip_prefix(SAVED_PREFIX)?.split('-').collect::<Vec<_>>()[..]
        else {
            return None;
        };
        let series = Series {
            recording: recording.parse::<RecordingId>().ok()?.0,
            policy: *Policy::ALL.get(policy.parse::<usize>().ok()?)?,
        };
        let span = Span::new(start.parse().ok()?, end.parse().ok()?);
        let count = count.parse().ok().filter(|&count| count > 0)?;
        Some((Label { series, span, nonce: nonce.parse().ok()? }, count))
    }
}

fn entries(folder: &Path) -> impl Iterator<Item = (String, PathBuf)> + use<> {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    entries.filter_map(|entry| Some((entry.file_name().into_string().ok()?, entry.path())))
}

/// Hashes what passes through, along with what the file is meant to be.
struct Hashed<T> {
    inner: T,
    hasher: blake3::Hasher,
}

impl<T> Hashed<T> {
    fn new(inner: T, name: &str) -> Hashed<T> {
        let mut hasher = blake3::Hasher::new();
        hasher.update(name.as_bytes());
        Hashed { inner, hasher }
    }
}

impl<T: Read> Read for Hashed<T> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let len = self.inner.read(buffer)?;
        self.hasher.update(&buffer[..len]);
        Ok(len)
    }
}

impl<T: Write> Write for Hashed<T> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let len = self.inner.write(bytes)?;
        self.hasher.update(&bytes[..len]);
        Ok(len)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.inner.flush()
    }
}
