//! A summary's file ends with a checksum for each piece of it.
//!
//! A kernel that is short of memory, or that reclaims idle pages, drops a few pages of many files. Those must be checked
//! when they come back from the disk. Hashing all of a summary for that takes ten times as long as crossing it, and the
//! whole chain waits (`journal/shorter-chain.md`).

use std::{fs::File, os::unix::fs::FileExt};

use crate::protocol::{Hasher, hash};

/// Follows what is written to a file.
pub(super) struct Checksums {
    finished: Vec<u8>,
    current: Hasher,
    current_bytes: usize,
}

pub(super) const PIECE_BYTES: usize = 64 << 10;
const CHECKSUM_BYTES: usize = size_of::<u128>();

impl Checksums {
    pub(super) fn new() -> Checksums {
        Checksums { finished: Vec::new(), current: Hasher::new(false), current_bytes: 0 }
    }

    pub(super) fn update(&mut self, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            let (own, rest) = bytes.split_at(bytes.len().min(PIECE_BYTES - self.current_bytes));
            self.current.update(own);
            (self.current_bytes, bytes) = (self.current_bytes + own.len(), rest);
            if self.current_bytes == PIECE_BYTES {
                self.end_piece();
            }
        }
    }

    /// What the file must end with.
    pub(super) fn finish(mut self) -> Vec<u8> {
        if self.current_bytes > 0 {
            self.end_piece();
        }
        self.finished
    }

    fn end_piece(&mut self) {
        self.finished.extend(self.current.finish().to_le_bytes());
        (self.current, self.current_bytes) = (Hasher::new(false), 0);
    }
}

/// Whether these pieces of a file of `len` bytes fit their checksums. They are read and not mapped, since a major fault
/// would put all of the task's other inputs in doubt.
pub(super) fn are_sound(file: &File, len: usize, pieces: &[usize]) -> bool {
    let end = len.saturating_sub(len.div_ceil(PIECE_BYTES + CHECKSUM_BYTES) * CHECKSUM_BYTES);
    let (mut buffer, mut checksum) = (Vec::new(), [0; CHECKSUM_BYTES]);
    pieces.iter().filter(|&piece| piece * PIECE_BYTES < end).all(|piece| {
        buffer.resize(PIECE_BYTES.min(end - piece * PIECE_BYTES), 0);
        file.read_exact_at(&mut buffer, (piece * PIECE_BYTES) as u64).is_ok()
            && file.read_exact_at(&mut checksum, (end + piece * CHECKSUM_BYTES) as u64).is_ok()
            && hash(&buffer) == u128::from_le_bytes(checksum)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn damage_to_a_piece_or_to_its_checksum_shows_in_that_piece_alone() {
        for len in [1, PIECE_BYTES - 1, PIECE_BYTES, PIECE_BYTES + 1, 3 * PIECE_BYTES + 999] {
            let (mut bytes, mut checksums) =
                (Vec::from_iter((0..len).map(|at| (at % 251) as u8)), Checksums::new());
            bytes.chunks(50_001).for_each(|part| checksums.update(part));
            bytes.extend(checksums.finish());
            let (file, last) = (tempfile::tempfile().unwrap(), (len - 1) / PIECE_BYTES);
            let unsound = || {
                let pieces = 0..bytes.len().div_ceil(PIECE_BYTES);
                Vec::from_iter(pieces.filter(|&piece| !are_sound(&file, bytes.len(), &[piece])))
            };
            for (at, piece) in [(0, 0), (len - 1, last), (len, 0), (bytes.len() - 1, last)] {
                file.write_all_at(&bytes, 0).unwrap();
                assert_eq!(unsound(), [0; 0]);
                file.write_all_at(&[!bytes[at]], at as u64).unwrap();
                assert_eq!(unsound(), [piece], "byte {at} of {len}");
            }
        }
    }
}
