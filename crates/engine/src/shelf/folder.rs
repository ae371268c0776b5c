//! Summaries as files.
//!
//! Each engine spills into a scratch folder of its own, which it holds locked so that a later one
//! can tell what a crash left behind. Saving an epoch renames a folder of its files into the
//! cache, so it is there whole or not at all. Nothing is synced: the hash finds what a power cut
//! has spoilt.

use std::{
    fs::{self, File},
    hash::{BuildHasher, RandomState},
    io::{self, BufReader, BufWriter, Read, Write},
    path::{Path, PathBuf},
    sync::Mutex,
};

use contrail_epoch::Summary;
use contrail_machine::Span;
use contrail_pipeline::Series;
use contrail_query::Policy;
use contrail_recording::RecordingId;
use tempfile::TempDir;

use crate::driver::lock;

#[derive(Debug)]
pub(super) struct Folder {
    cache: Option<PathBuf>,
    /// Made when first needed, with the open handle that holds its lock.
    scratch: Mutex<Option<(TempDir, File)>>,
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

const SCRATCH_PREFIX: &str = "contrail-scratch-";
const POLICIES: [Policy; 3] = [Policy::Copy, Policy::Data, Policy::Index];

impl Folder {
    pub(super) fn open(cache: Option<&Path>) -> io::Result<Folder> {
        if let Some(cache) = cache {
            fs::create_dir_all(cache)?;
        }
        let folder = Folder { cache: cache.map(Path::to_owned), scratch: Mutex::default() };
        for (name, path) in entries(&folder.root()) {
            let is_unlocked = || File::open(&path).is_ok_and(|handle| handle.try_lock().is_ok());
            if name.starts_with(SCRATCH_PREFIX) && is_unlocked() {
                _ = fs::remove_dir_all(&path);
            }
        }
        Ok(folder)
    }

    pub(super) fn keeps_summaries(&self) -> bool {
        self.cache.is_some()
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
        let mut saved: Vec<Found> =
            self.cache.iter().flat_map(|cache| entries(cache)).filter_map(found).collect();
        saved.sort_by_cached_key(|found| {
            found.path.metadata().and_then(|data| data.modified()).ok()
        });
        saved
    }

    pub(super) fn write(&self, name: &str, summary: &Summary) -> io::Result<PathBuf> {
        let path = self.scratch()?.join(name);
        let attempt = || {
            let mut file = Hashed::new(BufWriter::new(File::create(&path)?), name);
            summary.write_to(&mut file)?;
            file.inner.write_all(file.hasher.finalize().as_bytes())?;
            file.flush()
        };
        attempt().inspect_err(|_| _ = fs::remove_file(&path))?;
        Ok(path)
    }

    /// Moves an epoch's files into the cache, and updates their paths.
    pub(super) fn save(&self, label: &Label, files: Vec<&mut PathBuf>) -> io::Result<PathBuf> {
        let name = format!("{}-of-{}", label.text(), files.len());
        let (staging, target) = (self.scratch()?.join(&name), self.root().join(&name));
        fs::create_dir(&staging)?;
        for (index, file) in files.into_iter().enumerate() {
            fs::rename(&file, staging.join(index.to_string()))?;
            *file = target.join(index.to_string());
        }
        fs::rename(staging, &target)?;
        Ok(target)
    }

    pub(super) fn remove_if_scratch(&self, file: &Path) {
        if lock(&self.scratch).as_ref().is_some_and(|(scratch, _)| file.starts_with(scratch)) {
            _ = fs::remove_file(file);
        }
    }

    fn root(&self) -> PathBuf {
        self.cache.clone().unwrap_or_else(std::env::temp_dir)
    }

    /// Made afresh if something has removed it.
    fn scratch(&self) -> io::Result<PathBuf> {
        let mut scratch = lock(&self.scratch);
        if let Some((folder, _)) = scratch.as_ref().filter(|(folder, _)| folder.path().is_dir()) {
            return Ok(folder.path().to_owned());
        }
        fs::create_dir_all(self.root())?;
        let folder = TempDir::with_prefix_in(SCRATCH_PREFIX, self.root())?;
        let handle = File::open(&folder)?;
        handle.lock()?;
        Ok(scratch.insert((folder, handle)).0.path().to_owned())
    }
}

pub(super) fn read(path: &Path, name: &str) -> io::Result<Summary> {
    let file = File::open(path)?;
    let len = file.metadata()?.len();
    let mut file = Hashed::new(BufReader::new(file), name);
    let summary = Summary::read_from(&mut file, len)?;
    let mut hash = [0; 32];
    file.inner.read_exact(&mut hash)?;
    if file.hasher.finalize() != hash {
        return Err(io::Error::other(format!("{} does not match its hash", path.display())));
    }
    Ok(summary)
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
        format!("{}-{}-{}-{}-{nonce}", RecordingId(recording), policy as u8, span.start, span.end)
    }

    /// From the name of a saved epoch's folder, which also says how many files it has.
    fn parse(name: &str) -> Option<(Label, usize)> {
        let [recording, policy, start, end, nonce, "of", count] =
            name.split('-').collect::<Vec<_>>()[..]
        else {
            return None;
        };
        let series = Series {
            recording: recording.parse::<RecordingId>().ok()?.0,
            policy: *POLICIES.get(policy.parse::<usize>().ok()?)?,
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
        hasher.update(&Summary::FORMAT.to_ne_bytes()).update(name.as_bytes());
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
