//! A node's local disk holds only caches, but it may be shared with etcd and Ceph, which stop when
//! it is full. So whatever caches there asks a [`Disk`] for room first.

use std::{
    io,
    path::{Path, PathBuf},
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

/// The part of a file system that is left free.
#[derive(Clone, Copy, Debug)]
pub struct Reserve {
    pub percent: u64,
}

/// The file system of a folder, which need not exist yet.
#[derive(Debug)]
pub struct Disk {
    folder: PathBuf,
    reserve: Reserve,
    /// The writes under way, which the file system has not yet seen the whole of.
    promised_bytes: AtomicU64,
}

/// Something that is kept on the disk only to save time, and so yields to the files of any task.
pub trait DiskCache: Send + Sync {
    /// What it would give back.
    fn bytes(&self) -> u64;
    /// Shrinks, if the disk has little to spare beside it. It waits for the disk.
    fn give_way(&self);
    /// Gives back all, for a task that has found the disk full. It waits for the disk.
    fn empty(&self);
}

impl Reserve {
    /// Our Ceph monitors stop at 1%.
    pub const USUAL: Reserve = Reserve { percent: 5 };
    /// Makes any disk look full.
    pub const EVERYTHING: Reserve = Reserve { percent: 100 };
}

impl Disk {
    pub fn new(folder: PathBuf, reserve: Reserve) -> Disk {
        Disk { folder, reserve, promised_bytes: AtomicU64::new(0) }
    }

    pub fn folder(&self) -> &Path {
        &self.folder
    }

    /// How much more may be written.
    pub fn spare_bytes(&self) -> u64 {
        self.bytes_above_reserve().saturating_sub(self.promised_bytes.load(Relaxed))
    }

    /// Calls `write`, which adds about `bytes`, unless that would touch the reserve.
    pub fn with_room<T>(&self, bytes: u64, write: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        let promised = self.promised_bytes.fetch_add(bytes, Relaxed) + bytes;
        let outcome = if promised <= self.bytes_above_reserve() {
            write()
        } else {
            let reason = format!("the last {}% of the disk is kept free", self.reserve.percent);
            Err(io::Error::new(io::ErrorKind::StorageFull, reason))
        };
        self.promised_bytes.fetch_sub(bytes, Relaxed);
        outcome
    }

    /// Like [`Disk::spare_bytes`], but of writes under way it counts only what has been written.
    pub fn bytes_above_reserve(&self) -> u64 {
        // The last ancestor of a relative path is empty, and means the working directory.
        let mut places = self.folder.ancestors().chain([Path::new(".")]);
        places.find_map(|place| rustix::fs::statvfs(place).ok()).map_or(0, |system| {
            let reserved = system.f_blocks * self.reserve.percent / 100;
            system.f_bavail.saturating_sub(reserved) * system.f_frsize
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn writes_under_way_count_against_the_room() {
        let disk = Disk::new("not/made/yet".into(), Reserve { percent: 0 });
        let most = disk.spare_bytes() / 4 * 3;
        let second = disk.with_room(most, || Ok(disk.with_room(most, || Ok(())))).unwrap();
        assert_eq!(second.unwrap_err().kind(), io::ErrorKind::StorageFull);
        disk.with_room(most, || Ok(())).unwrap();
    }
}
