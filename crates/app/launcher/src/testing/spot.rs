//! Damage to one copy of one object.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use rustix::fs::{SeekFrom, seek};

/// An object begins at a multiple of this in a daemon's file.
const BLOCK_BYTES: usize = 4096;
const BYTES_COMPARED: usize = 32;

/// Where a storage daemon's disk holds the first byte of an object.
#[derive(Debug)]
pub struct Spot {
    disk: File,
    offset: u64,
}

impl Spot {
    /// Looks in a daemon's `data` folder for an object whose `content` is random.
    pub fn find(data: &Path, content: &[u8]) -> io::Result<Vec<Spot>> {
        let disk = File::options().read(true).write(true).open(data.join("store/block"))?;
        let (mut spots, mut end, mut bytes) = (Vec::new(), 0, [0; BYTES_COMPARED]);
        while let Ok(start) = seek(&disk, SeekFrom::Data(end)) {
            end = seek(&disk, SeekFrom::Hole(start))?;
            for offset in (start..end).step_by(BLOCK_BYTES) {
                disk.read_exact_at(&mut bytes, offset)?;
                if content.starts_with(&bytes) {
                    spots.push(Spot { disk: disk.try_clone()?, offset });
                }
            }
        }
        Ok(spots)
    }

    /// A second call mends it.
    pub fn flip(&self) -> io::Result<()> {
        let mut byte = [0];
        self.disk.read_exact_at(&mut byte, self.offset)?;
        self.disk.write_all_at(&[!byte[0]], self.offset)?;
        self.disk.sync_data()
    }
}
