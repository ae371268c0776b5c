//! Immutable files as bytes. The page cache holds them, and they count against no limit.
#![expect(unsafe_code, reason = "mapping a file relies on nobody changing it")]

use std::{fs::File, io};

use bytes::Bytes;
use memmap2::Mmap;

/// The bytes change if the file does, so the caller must watch for that. It may be closed or deleted.
pub fn map(file: &File) -> io::Result<Bytes> {
    // SAFETY: the files between tasks are written once, by one task, before any other sees them.
    Ok(Bytes::from_owner(unsafe { Mmap::map(file) }?))
}

/// Whether every page of some mapped bytes is in memory, so that reading them needs no disk.
pub fn is_resident(bytes: &Bytes) -> bool {
    if bytes.is_empty() {
        return true;
    }
    let page_size = rustix::param::page_size();
    let before = bytes.as_ptr().addr() % page_size;
    let (start, len) = (bytes.as_ptr().wrapping_sub(before), before + bytes.len());
    let mut pages = vec![0_u8; len.div_ceil(page_size)];
    // SAFETY: the kernel reads nothing at `start`, and writes one byte for each page.
    let result = unsafe { libc::mincore(start.cast_mut().cast(), len, pages.as_mut_ptr()) };
    result == 0 && pages.iter().all(|page| page & 1 == 1)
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
