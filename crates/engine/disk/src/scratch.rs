//! Scratch space in files that have no name, so that the kernel frees them however the process ends.
//!
//! Such a file must stay open, and a file for each item would use up the process's descriptors. So
//! items are appended to a few large files, and one that is dropped leaves a hole.

use std::{
    fs::{self, File},
    io::{self, Read, Seek, SeekFrom},
    os::unix::fs::FileExt,
    path::PathBuf,
    sync::{Arc, Mutex, MutexGuard, PoisonError, Weak},
};

use rustix::fs::{FallocateFlags, fallocate};

#[derive(Debug)]
pub struct Scratch {
    folder: PathBuf,
    /// The files that nobody is appending to. Each closes with its last extent.
    idle: Mutex<Vec<Weak<File>>>,
}

/// One item's bytes. Dropping it frees them.
#[derive(Debug)]
pub struct Extent {
    file: Arc<File>,
    start: u64,
    bytes: u64,
}

struct Reader<'a> {
    file: &'a File,
    position: u64,
}

/// A file is no longer appended to past this, holes included.
const FULL_FILE_BYTES: u64 = 4 << 30;
/// Only whole blocks are freed, so no two extents share one.
const BLOCK_BYTES: u64 = 4096;

impl Scratch {
    pub fn new(folder: PathBuf) -> Scratch {
        Scratch { folder, idle: Mutex::default() }
    }

    pub fn append(&self, write: impl FnOnce(&File) -> io::Result<()>) -> io::Result<Extent> {
        let idle = {
            let mut idle = self.idle();
            std::iter::from_fn(|| idle.pop()).find_map(|file| file.upgrade())
        };
        let file = idle.map_or_else(|| self.create(), Ok)?;
        let start = file.metadata()?.len().next_multiple_of(BLOCK_BYTES);
        (&*file).seek(SeekFrom::Start(start))?;
        write(&file).inspect_err(|_| _ = file.set_len(start))?;
        let end = (&*file).stream_position()?;
        if end < FULL_FILE_BYTES {
            self.idle().push(Arc::downgrade(&file));
        }
        Ok(Extent { file, start, bytes: end - start })
    }

    fn create(&self) -> io::Result<Arc<File>> {
        fs::create_dir_all(&self.folder)?;
        tempfile::tempfile_in(&self.folder).map(Arc::new)
    }

    fn idle(&self) -> MutexGuard<'_, Vec<Weak<File>>> {
        self.idle.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Extent {
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn reader(&self) -> impl Read {
        Reader { file: &self.file, position: self.start }.take(self.bytes)
    }
}

impl Drop for Extent {
    fn drop(&mut self) {
        // On a file system without holes, the space comes back when the file closes.
        let hole = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        _ = fallocate(&self.file, hole, self.start, self.bytes.next_multiple_of(BLOCK_BYTES));
    }
}

impl Read for Reader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let len = self.file.read_at(buffer, self.position)?;
        self.position += len as u64;
        Ok(len)
    }
}

#[cfg(test)]
mod tests {
    use std::{io::Write, os::unix::fs::MetadataExt};

    use super::*;

    #[test]
    fn items_share_a_nameless_file_and_each_frees_only_its_own_space() {
        let folder = tempfile::tempdir().unwrap();
        let scratch = Scratch::new(folder.path().to_owned());
        let texts = ["a".repeat(5000), "b".repeat(1 << 20), "c".repeat(7)];
        let [first, middle, last] = (texts.each_ref())
            .map(|text| scratch.append(|mut file| file.write_all(text.as_bytes())).unwrap());
        assert_eq!(fs::read_dir(&folder).unwrap().count(), 0);

        let used_bytes = || first.file.metadata().unwrap().blocks() * 512;
        assert!(used_bytes() > middle.bytes());
        drop(middle);
        assert!(used_bytes() < 1 << 19);
        assert_eq!(io::read_to_string(first.reader()).unwrap(), texts[0]);
        assert_eq!(io::read_to_string(last.reader()).unwrap(), texts[2]);
    }
}
