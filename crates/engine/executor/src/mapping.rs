//! Immutable files as bytes. The page cache holds them, and they count against no limit.
#![expect(unsafe_code, reason = "mapping a file relies on nobody changing it")]

use std::{fs::File, io};

use bytes::Bytes;
use memmap2::Mmap;

/// The file must not change while the bytes are in use. It may be closed or deleted.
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
