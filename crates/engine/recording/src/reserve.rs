//! Disk space that a recorder holds back, so that it can save the end of its run on a full disk.

use std::{
    fs::File,
    io,
    os::unix::fs::FileExt,
    path::{self, Path},
    sync::{Arc, Mutex},
};

use rustix::{
    fs::{FallocateFlags, fallocate, fstatvfs},
    io::Errno,
};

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

    /// Whether the folder's disk takes writes, and has more room than the release of a reserve makes.
    pub fn has_ample_room(folder: &Path) -> bool {
        let probe = |folder: &Path| -> io::Result<bool> {
            let file = tempfile::tempfile_in(folder)?;
            let disk = fstatvfs(&file)?;
            let whole_bytes = disk.f_blocks.saturating_mul(disk.f_frsize);
            let bytes = 2 * RESERVE_BYTES.min(whole_bytes / FREE_SPACE_PARTS);
            if disk.f_bavail.saturating_mul(disk.f_frsize) < bytes {
                return Ok(false);
            }
            // A quota shows only in a try.
            let allocated = fallocate(&file, FallocateFlags::empty(), 0, bytes.max(1));
            file.write_all_at(&[1], 0).and_then(|()| file.sync_all())?;
            Ok(matches!(allocated, Ok(()) | Err(Errno::OPNOTSUPP)))
        };
        let folder = path::absolute(folder).unwrap_or_default();
        folder.ancestors().find(|it| it.exists()).is_some_and(|it| probe(it).unwrap_or(false))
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
