//! Disk space that a recorder holds back, so that it can save the end of its run on a full disk.

use std::{
    fs::File,
    io,
    path::Path,
    sync::{Arc, Mutex},
};

use rustix::fs::{FallocateFlags, fallocate, fstatvfs};

/// The chunks that are being filled, and a manifest of some weeks.
const RESERVE_BYTES: u64 = 64 << 20;
/// A small disk gives no more than one part in this many of its free space.
const FREE_SPACE_PARTS: u64 = 4;

/// The space belongs to a file with no name, so a killed recorder leaves nothing behind. Clones share it.
#[derive(Clone, Debug, Default)]
pub struct Reserve(Arc<Mutex<Option<File>>>);

impl Reserve {
    /// The reserve is empty on a file system that cannot set space aside.
    pub fn in_folder(folder: &Path) -> Reserve {
        let reserve = Reserve::default();
        reserve.fill(folder);
        reserve
    }

    /// The same for a reserve that was handed out before its folder was made.
    pub fn fill(&self, folder: &Path) {
        let file = allocate(folder).ok();
        *self.0.lock().expect("no holder panics") = file;
    }

    /// Returns once the space is free, whichever thread frees it.
    pub(crate) fn release(&self) {
        *self.0.lock().expect("no holder panics") = None;
    }
}

fn allocate(folder: &Path) -> io::Result<File> {
    let file = tempfile::tempfile_in(folder)?;
    let disk = fstatvfs(&file)?;
    let bytes = RESERVE_BYTES.min(disk.f_bavail.saturating_mul(disk.f_frsize) / FREE_SPACE_PARTS);
    fallocate(&file, FallocateFlags::empty(), 0, bytes)?;
    Ok(file)
}
