//! The paths at which a guest's changes reach the host's disk.
//!
//! A guest is not trusted. Its paths are walked a name at a time from a folder that is held open, and
//! no link is followed, so it changes nothing outside those paths.

use std::{
    collections::HashMap,
    ffi::{OsStr, OsString},
    fs::{self, File, Permissions},
    io,
    os::{
        fd::OwnedFd,
        unix::fs::{FileExt, PermissionsExt},
    },
    path::{Component, Path, PathBuf},
    time::{Duration, SystemTime},
};

use rustix::{
    fs::{AtFlags, FlockOperation, Mode, OFlags},
    io::Errno,
};

/// So many files stay open, which spares the walk, and lets `fsync` report an earlier write that has failed.
const OPEN_FILES_MAX: usize = 64;
/// The recorder must be able to open a file again, and to list a folder at the next start.
const OWN_PERMISSIONS: [u32; 2] = [0o600, 0o700];
/// A guest's file is never set-user-ID.
const PERMISSION_BITS: u32 = 0o777;

#[derive(Debug, Default)]
pub(crate) struct Writable {
    roots: Vec<Root>,
    open_files: HashMap<String, File>,
}

#[derive(Debug)]
struct Root {
    /// As the guest knows it.
    path: PathBuf,
    parent: OwnedFd,
    name: OsString,
    lock: File,
}

/// The request `change`, which `guests/kit/PROTOCOL.md` defines.
#[derive(Debug)]
pub(crate) struct Change {
    verb: String,
    number: u64,
    path: String,
}

impl Change {
    /// `line` is all that follows the request's first word.
    pub(crate) fn parse(line: &[u8]) -> io::Result<Change> {
        let line = str::from_utf8(line.strip_suffix(b"\n").unwrap_or(line));
        let mut words = line.unwrap_or_default().splitn(3, ' ');
        let (verb, number) = (words.next(), words.next().and_then(|it| it.parse().ok()));
        // The next setup could not name such a file.
        let path = words.next().filter(|path| !path.contains('\n'));
        let ((verb, number), path) = verb.zip(number).zip(path).ok_or(Errno::INVAL)?;
        Ok(Change { verb: verb.into(), number, path: path.into() })
    }

    /// The old path and the new one, if it is a move.
    pub(crate) fn moved_paths(&self) -> Option<(&str, &str)> {
        self.path.split_at_checked(self.number as usize).filter(|_| self.verb == "move")
    }
}

impl Writable {
    /// `path` must be absolute, with no `..` in it.
    pub(crate) fn add(&mut self, path: &Path) -> io::Result<()> {
        let real = fs::canonicalize(path)?;
        let (parent, name) = (real.parent().zip(real.file_name()))
            .ok_or_else(|| io::Error::other("the root cannot be writable"))?;
        let flags = OFlags::RDONLY | OFlags::NONBLOCK | OFlags::CLOEXEC;
        let lock = File::from(rustix::fs::open(&real, flags, Mode::empty())?);
        // A guest keeps its own copy of each file, so two would overwrite each other's changes.
        match rustix::fs::flock(&lock, FlockOperation::NonBlockingLockExclusive) {
            Err(Errno::WOULDBLOCK) => Err(io::Error::other("another recorder is writing there")),
            other => Ok(other?),
        }?;
        let parent = rustix::fs::open(parent, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
        self.roots.push(Root { path: path.into(), parent, name: name.into(), lock });
        Ok(())
    }

    pub(crate) fn paths(&self) -> impl Iterator<Item = &Path> {
        self.roots.iter().map(|root| &*root.path)
    }

    /// `bytes` are those of a write. Gives how many of them were written.
    pub(crate) fn make(&mut self, change: &Change, bytes: &[u8]) -> io::Result<usize> {
        let (number, path) = (change.number, &change.path);
        let mode = |is_folder: bool| {
            number as u32 & PERMISSION_BITS | OWN_PERMISSIONS[usize::from(is_folder)]
        };
        match &*change.verb {
            "write" => return self.file(path)?.write_at(bytes, number),
            "resize" => self.file(path)?.set_len(number)?,
            "sync" => self.file(path)?.sync_all()?,
            "sync-all" => self.roots.iter().try_for_each(|root| rustix::fs::syncfs(&root.lock))?,
            "touch" => self
                .file(path)?
                .set_modified(SystemTime::UNIX_EPOCH + Duration::from_nanos(number))?,
            "permit" => {
                let file = self.file(path)?;
                file.set_permissions(Permissions::from_mode(mode(file.metadata()?.is_dir())))?;
            }
            "file" => {
                let ((folder, name), mode) = (self.entry(path)?, Mode::from(mode(false)));
                let flags = OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
                rustix::fs::openat(folder, name, flags, mode)?;
            }
            "folder" => {
                let (folder, name) = self.entry(path)?;
                rustix::fs::mkdirat(folder, name, mode(true).into())?;
            }
            "remove" => {
                self.open_files.remove(path);
                let (folder, name) = self.entry(path)?;
                let flags = if number == 1 { AtFlags::REMOVEDIR } else { AtFlags::empty() };
                rustix::fs::unlinkat(folder, name, flags)?;
            }
            _ => {
                let (old, new) = change.moved_paths().ok_or(Errno::INVAL)?;
                self.open_files.retain(|path, _| !Path::new(path).starts_with(old) && path != new);
                let [(old_folder, old), (new_folder, new)] = [self.entry(old)?, self.entry(new)?];
                rustix::fs::renameat(old_folder, old, new_folder, new)?;
            }
        }
        Ok(0)
    }

    fn file(&mut self, path: &str) -> io::Result<&File> {
        if !self.open_files.contains_key(path) {
            let (folder, name) = self.locate(path)?;
            let flags = OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
            let open = |access| rustix::fs::openat(&folder, name, flags | access, Mode::empty());
            let file = File::from(match open(OFlags::WRONLY) {
                Err(Errno::ISDIR | Errno::ACCESS) => open(OFlags::RDONLY),
                other => other,
            }?);
            let kind = file.metadata()?.file_type();
            if !kind.is_file() && !kind.is_dir() {
                return Err(Errno::PERM.into());
            }
            if self.open_files.len() == OPEN_FILES_MAX {
                self.open_files.clear();
            }
            self.open_files.insert(path.into(), file);
        }
        Ok(&self.open_files[path])
    }

    /// Like `locate`, for what is to be made, moved or removed. A writable path itself stays, as a mount point does.
    fn entry<'a>(&'a self, path: &'a str) -> io::Result<(OwnedFd, &'a OsStr)> {
        let is_root = self.paths().any(|root| root == Path::new(path));
        if is_root { Err(Errno::BUSY.into()) } else { self.locate(path) }
    }

    /// The folder that holds `path`, and its name there.
    fn locate<'a>(&'a self, path: &'a str) -> io::Result<(OwnedFd, &'a OsStr)> {
        let below = |root: &'a Root| Some((root, Path::new(path).strip_prefix(&root.path).ok()?));
        let (root, rest) = self.roots.iter().find_map(below).ok_or(Errno::ROFS)?;
        let (mut folder, mut name) = (root.parent.try_clone()?, &*root.name);
        for component in rest.components() {
            let Component::Normal(next) = component else { return Err(Errno::INVAL.into()) };
            let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
            (folder, name) = (rustix::fs::openat(folder, name, flags, Mode::empty())?, next);
        }
        Ok((folder, name))
    }
}

/// A guest's file system has no links, so `..` always undoes the name before it.
pub(crate) fn normalized(path: &str) -> PathBuf {
    let mut result = PathBuf::new();
    for component in Path::new(path).components() {
        match component {
            Component::ParentDir => _ = result.pop(),
            _ => result.push(component),
        }
    }
    result
}
