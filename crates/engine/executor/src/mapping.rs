//! Immutable files as bytes. The page cache holds them, and they count against no limit.
#![expect(unsafe_code, reason = "mapping a file relies on nobody changing it")]

use std::{fs::File, io, os::fd::AsRawFd};

use bytes::Bytes;
use memmap2::Mmap;

/// The bytes change if the file does, so the caller must watch for that. It may be closed or deleted.
pub fn map(file: &File) -> io::Result<Bytes> {
    // SAFETY: the files between tasks are written once, by one task, before any other sees them.
    Ok(Bytes::from_owner(unsafe { Mmap::map(file) }?))
}

/// The pieces of some mapped bytes that have a page which is not in memory, by number. The bytes begin at the start of
/// a page, and a piece is whole pages.
pub fn absent_pieces(bytes: &Bytes, piece_bytes: usize) -> Vec<usize> {
    let page_size = rustix::param::page_size();
    let mut pages = vec![0_u8; bytes.len().div_ceil(page_size)];
    let start = bytes.as_ptr().cast_mut().cast();
    // SAFETY: the kernel reads nothing at `start`, and writes one byte for each page.
    if unsafe { libc::mincore(start, bytes.len(), pages.as_mut_ptr()) } != 0 {
        pages.fill(0);
    }
    let pieces = pages.chunks(piece_bytes / page_size).enumerate();
    let is_absent = |pages: &[u8]| pages.iter().any(|page| page & 1 == 0);
    pieces.filter_map(|(number, pages)| is_absent(pages).then_some(number)).collect()
}

/// How often this process has had to wait for a mapped page to be read from a disk.
pub fn major_faults() -> u64 {
    // SAFETY: zeros are a valid `rusage`, and the kernel writes only within it.
    let usage = unsafe {
        let mut usage: libc::rusage = std::mem::zeroed();
        libc::getrusage(libc::RUSAGE_SELF, &raw mut usage);
        usage
    };
    usage.ru_majflt as u64
}

/// Takes a read lease, which lasts until the file's last descriptor and mapping are gone. Whoever opens the file for
/// writing must wait for that, or for the kernel's `lease-break-time`. `file` must be open only for reading.
///
/// False if somebody has the file open or mapped for writing, and where that cannot be told: for another
/// user's file, and on some networks' file systems.
pub fn exclude_writers(file: &File) -> bool {
    const F_SETSIG: libc::c_int = 10;
    // A writer that comes during the lease would otherwise end this process, by SIGIO.
    control(file, F_SETSIG, libc::SIGURG) == 0
        && control(file, libc::F_SETLEASE, libc::F_RDLCK) == 0
}

/// Undoes [`exclude_writers`].
pub fn admit_writers(file: &File) {
    control(file, libc::F_SETLEASE, libc::F_UNLCK);
}

/// Whether [`exclude_writers`] holds, and no writer has come since.
pub fn excludes_writers(file: &File) -> bool {
    control(file, libc::F_GETLEASE, 0) == libc::F_RDLCK
}

fn control(file: &File, command: libc::c_int, argument: libc::c_int) -> libc::c_int {
    // SAFETY: the descriptor is open, and each of this module's commands takes an integer.
    unsafe { libc::fcntl(file.as_raw_fd(), command, argument) }
}
