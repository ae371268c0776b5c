//! The host's files that a guest may read, and the paths at which it may change its own copies.
//!
//! They are listed before the guest starts, and it asks for one by its channel. So no path that a
//! guest makes up ever reaches the host, and nothing here can write.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    fs::{self, File},
    io::{self, Read},
    path::{self, Path, PathBuf},
    time::SystemTime,
};

use contrail_machine::Channel;
use contrail_recording::{FIRST_FILE_CHANNEL, LONGEST_FILE_BY_LINES};
use rustix::fs::{Mode, OFlags};
use walkdir::WalkDir;

use crate::{
    control::Notice,
    inbox::Inbox,
    writable::{Change, Writable, normalized},
};

const MOST_ENTRIES: usize = 50_000;
/// A guest holds the whole of each file that it opens in its memory.
const LARGEST_FILE: u64 = 512 << 20;

#[derive(Debug, Default)]
pub struct HostFiles {
    /// What was given, with every link followed. Nothing outside these is read.
    roots: Vec<PathBuf>,
    working_folder: Option<String>,
    folders: BTreeSet<String>,
    /// In the order of their channels.
    files: Vec<HostFile>,
    /// Those that the guest has asked for, and does not have yet.
    transfers: VecDeque<Transfer>,
    /// Where the guest may change files, in vain. `guests/kit/linux/kernel/scratch.c` enforces it.
    scratch: Vec<String>,
    pub(crate) writable: Writable,
}

#[derive(Debug, thiserror::Error)]
#[error("cannot give the guest {path:?}: {problem}")]
pub struct FileError {
    path: PathBuf,
    problem: io::Error,
}

#[derive(Debug)]
struct HostFile {
    path: String,
    size: u64,
    modified_unix_seconds: u64,
    was_requested: bool,
}

#[derive(Debug)]
struct Transfer {
    channel: Channel,
    path: PathBuf,
    /// It is opened at the request, since the guest may then move it.
    file: io::Result<File>,
    has_begun: bool,
}

impl HostFiles {
    /// A folder gives all that is in it, but for special files and links that lead out of `paths`.
    ///
    /// The guest may make and change files at and below the `scratch` paths, which need not exist.
    /// It also gets the `writable` ones, and its changes there reach the host.
    pub fn list(
        paths: &[PathBuf],
        scratch: &[PathBuf],
        writable: &[PathBuf],
    ) -> Result<HostFiles, FileError> {
        let failed = |path: &Path, problem| FileError { path: path.into(), problem };
        let mut listed = HostFiles::default();
        for path in writable {
            listed.add_writable(path, scratch).map_err(|error| failed(path, error))?;
        }
        let paths =
            &Vec::from_iter(paths.iter().cloned().chain(listed.writable.paths().map(Into::into)));
        for path in paths {
            listed.roots.push(fs::canonicalize(path).map_err(|error| failed(path, error))?);
        }
        if !paths.is_empty() || scratch.iter().any(|path| path.is_relative()) {
            let folder = std::env::current_dir().and_then(|folder| name_of(&folder));
            listed.working_folder = Some(folder.map_err(|error| failed(Path::new("."), error))?);
        }

        let mut files = BTreeMap::new();
        for root in paths {
            let entries = WalkDir::new(root).follow_links(true).into_iter();
            for entry in entries.filter_entry(|entry| resolve(&listed.roots, entry.path()).is_ok())
            {
                let entry = match entry {
                    Ok(entry) => entry,
                    // The link is broken, or leads back to a folder above it.
                    Err(error) if error.path().is_some_and(Path::is_symlink) => continue,
                    Err(error) => {
                        let path = error.path().unwrap_or(root).to_owned();
                        return Err(failed(&path, error.into()));
                    }
                };
                let (path, kind) = (entry.path(), entry.file_type());
                if kind.is_dir() {
                    listed.folders.insert(name_of(path).map_err(|error| failed(path, error))?);
                } else if kind.is_file() || entry.depth() == 0 {
                    let file = HostFile::of(path, entry.depth() == 0);
                    let file = file.map_err(|error| failed(path, error))?;
                    files.insert(normalized(&file.path), file);
                }
                if files.len() + listed.folders.len() > MOST_ENTRIES {
                    let problem = format!("that makes over {MOST_ENTRIES} files and folders");
                    return Err(failed(root, io::Error::other(problem)));
                }
            }
        }
        listed.files = files.into_values().collect();

        for path in scratch {
            let name = name_of(path).map_err(|error| failed(path, error))?;
            let is_folder = match fs::metadata(path) {
                Ok(metadata) => metadata.is_dir(),
                Err(error) if error.kind() == io::ErrorKind::NotFound => name.ends_with('/'),
                Err(error) => return Err(failed(path, error)),
            };
            if is_folder {
                listed.folders.insert(name.clone());
            }
            listed.scratch.push(name);
        }
        Ok(listed)
    }

    fn add_writable(&mut self, path: &Path, scratch: &[PathBuf]) -> io::Result<()> {
        let path = normalized(&name_of(path)?);
        let scratch = scratch.iter().filter_map(|other| Some(normalized(&name_of(other).ok()?)));
        let mut others = scratch.chain(self.writable.paths().map(Into::into));
        if let Some(other) = others.find(|it| it.starts_with(&path) || path.starts_with(it)) {
            return Err(io::Error::other(format!("it overlaps {}", other.display())));
        }
        drop(others);
        self.writable.add(&path)
    }

    /// `bytes` are those of a write. Gives how many of them were written.
    pub(crate) fn change(&mut self, change: &Change, bytes: &[u8]) -> io::Result<usize> {
        let count = self.writable.make(change, bytes)?;
        // The guest may yet ask for a file that it has moved unread.
        if let Some((old, new)) = change.moved_paths() {
            for file in self.files.iter_mut().filter(|file| !file.was_requested) {
                if let Some(rest) = file.path.strip_prefix(old)
                    && (rest.is_empty() || rest.starts_with('/'))
                {
                    file.path = format!("{new}{rest}");
                }
            }
        }
        Ok(count)
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.roots.is_empty()
    }

    /// The lines of the setup that describe them.
    pub(crate) fn notices(&self) -> impl Iterator<Item = String> {
        let files = (FIRST_FILE_CHANNEL.0..).zip(&self.files).map(|(channel, file)| {
            format!("file {channel} {} {} {}", file.size, file.modified_unix_seconds, file.path)
        });
        let folders = self.folders.iter().map(|folder| format!("folder {folder}"));
        let scratch = self.scratch.iter().map(|path| format!("scratch {path}"));
        let working_folder = self.working_folder.iter().map(|folder| format!("cwd {folder}"));
        let writable = self.writable.paths().map(|path| format!("writable {}", path.display()));
        working_folder.chain(folders).chain(files).chain(scratch).chain(writable)
    }

    /// Each file is sent at most once.
    pub(crate) fn request(&mut self, channel: Channel) {
        let index = channel.0.wrapping_sub(FIRST_FILE_CHANNEL.0) as usize;
        if let Some(file) = self.files.get_mut(index).filter(|file| !file.was_requested) {
            file.was_requested = true;
            let path = PathBuf::from(&file.path);
            // A link may have changed since the list was made.
            let file = resolve(&self.roots, &path).and_then(|path| open(&path));
            self.transfers.push_back(Transfer { channel, path, file, has_begun: false });
        }
    }

    /// Passes on the next piece of the oldest request.
    pub(crate) fn collect(&mut self, inbox: &mut Inbox) -> Result<(), FileError> {
        let Some(mut transfer) = self.transfers.pop_front() else { return Ok(()) };
        let (channel, is_first) =
            (transfer.channel, !std::mem::replace(&mut transfer.has_begun, true));
        let piece = transfer.next_piece().map_err(|problem| {
            inbox.notify(Notice::Reset(channel));
            FileError { path: transfer.path.clone(), problem }
        })?;
        let is_last = piece.len() < LONGEST_FILE_BY_LINES;
        if is_first && is_last && !piece.contains(&0) {
            piece.split_inclusive(|&byte| byte == b'\n').for_each(|line| inbox.push(channel, line));
        } else {
            inbox.push(channel, &piece);
        }
        match is_last {
            true => inbox.notify(Notice::Eof(channel)),
            false => self.transfers.push_front(transfer),
        }
        Ok(())
    }
}

impl HostFile {
    /// A file that the user has named must be readable now. Others fail when the guest opens them.
    fn of(path: &Path, is_named: bool) -> io::Result<HostFile> {
        let metadata = if is_named { open(path)?.metadata()? } else { fs::metadata(path)? };
        let age = metadata.modified()?.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        Ok(HostFile {
            path: name_of(path)?,
            size: metadata.len().min(u32::MAX.into()),
            modified_unix_seconds: age.as_secs(),
            was_requested: false,
        })
    }
}

impl Transfer {
    fn next_piece(&mut self) -> io::Result<Vec<u8>> {
        let file = self.file.as_mut().map_err(|error| io::Error::other(error.to_string()))?;
        let mut piece = Vec::new();
        file.take(LONGEST_FILE_BY_LINES as u64).read_to_end(&mut piece)?;
        Ok(piece)
    }
}

fn resolve(roots: &[PathBuf], path: &Path) -> io::Result<PathBuf> {
    let path = fs::canonicalize(path)?;
    match roots.iter().any(|root| path.starts_with(root)) {
        true => Ok(path),
        false => Err(io::Error::other("it is a link to a file that was not given")),
    }
}

fn open(path: &Path) -> io::Result<File> {
    // Opening a named pipe would otherwise wait for its writer.
    let flags = OFlags::RDONLY | OFlags::NONBLOCK | OFlags::CLOEXEC;
    let file = File::from(rustix::fs::open(path, flags, Mode::empty())?);
    let metadata = file.metadata()?;
    if !metadata.is_file() {
        return Err(io::Error::other("it is neither an ordinary file nor a folder"));
    }
    if metadata.len() > LARGEST_FILE {
        return Err(io::Error::other(format!("it is over {} MiB", LARGEST_FILE >> 20)));
    }
    Ok(file)
}

/// The absolute path, as a notice can hold it.
fn name_of(path: &Path) -> io::Result<String> {
    let name = path::absolute(path)?.into_os_string().into_string().ok();
    name.filter(|name| !name.contains('\n'))
        .ok_or_else(|| io::Error::other("its name is not one line of UTF-8"))
}
