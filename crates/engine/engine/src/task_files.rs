//! The files that one task writes, and the bounds on them.
//!
//! An executor writes through a descriptor, which the front cannot take back. But that descriptor
//! holds a lock, which lasts while any copy or mapping of it does, and which the sandbox gives no way
//! to release. So the front can tell whether a finished file could still be written to.

use std::{
    fs::{File, TryLockError},
    io,
};

use crate::files::reopen;

#[derive(Default)]
pub(crate) struct TaskFiles {
    /// The file that the executor is writing, opened for reading.
    open: Option<File>,
    /// Finished files that could still be written to, with their lengths.
    unreleased: Vec<(File, u64)>,
}

/// Each file is written from what the executor holds in its memory, so this leaves a wide margin.
const BYTES_PER_MEMORY_BYTE: u64 = 4;
/// An honest executor closes each file first, but a process that the front is just starting has a
/// copy of every descriptor for a moment.
const UNRELEASED_MAX: usize = 16;

impl TaskFiles {
    /// Whether one file may be so long.
    pub(crate) fn may_have(bytes: u64, memory_bytes: u64) -> bool {
        bytes / BYTES_PER_MEMORY_BYTE <= memory_bytes
    }

    pub(crate) fn is_writing(&self) -> bool {
        self.open.is_some()
    }

    /// Takes a new file, and returns the descriptor for the executor.
    pub(crate) fn begin(&mut self, file: File) -> io::Result<File> {
        // On a file system without locks, every file counts as released.
        _ = file.try_lock();
        self.open = Some(reopen(&file)?);
        Ok(file)
    }

    pub(crate) fn written_bytes(&self) -> Option<u64> {
        self.open.as_ref().map(length)
    }

    pub(crate) fn finish(&mut self, bytes: u64) -> Option<File> {
        let file = self.open.take()?;
        if is_writable(&file) {
            self.unreleased.extend(file.try_clone().map(|copy| (copy, bytes)));
        }
        Some(file)
    }

    /// Whether the executor has kept to the bounds so far.
    pub(crate) fn are_within_bounds(&mut self, memory_bytes: u64) -> bool {
        self.unreleased.retain(|(file, bytes)| is_writable(file) || length(file) != *bytes);
        self.unreleased.len() <= UNRELEASED_MAX
            && self.unreleased.iter().all(|(file, bytes)| length(file) == *bytes)
            && self.written_bytes().is_none_or(|bytes| TaskFiles::may_have(bytes, memory_bytes))
    }

    /// If not, the executor must not outlive its task.
    pub(crate) fn are_released(&self) -> bool {
        !self.unreleased.iter().map(|(file, _)| file).chain(&self.open).any(is_writable)
    }
}

fn is_writable(file: &File) -> bool {
    matches!(file.try_lock_shared(), Err(TryLockError::WouldBlock))
}

fn length(file: &File) -> u64 {
    file.metadata().map_or(0, |found| found.len())
}
