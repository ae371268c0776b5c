//! A guest's ELF file in memory, where its pages of zeros take none.

use contrail_machine::PAGE_SIZE;
use memmap2::{MmapMut, MmapOptions};

use crate::Error;

/// The host backs a page of the mapping only once it is written, and zeros are never written.
#[derive(Debug)]
pub(crate) struct ElfFile {
    mapping: MmapMut,
    len: usize,
    backed_pages: usize,
}

impl ElfFile {
    /// An empty file that can grow to `capacity` bytes.
    pub(crate) fn with_capacity(capacity: usize) -> Result<ElfFile, Error> {
        let mapping = MmapOptions::new().len(capacity).no_reserve_swap().map_anon();
        let mapping = mapping.map_err(Error::host)?;
        // A host that refuses has no huge pages to give.
        #[cfg(target_os = "linux")]
        let _ = mapping.advise(memmap2::Advice::NoHugePage);
        Ok(ElfFile { mapping, len: 0, backed_pages: 0 })
    }

    pub(crate) fn append(&mut self, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            let part;
            (part, bytes) = bytes.split_at(bytes.len().min(PAGE_SIZE - self.len % PAGE_SIZE));
            if *part != [0; PAGE_SIZE][..part.len()] {
                self.mapping[self.len..][..part.len()].copy_from_slice(part);
                self.backed_pages += 1;
            }
            self.len += part.len();
        }
    }

    pub(crate) fn bytes(&self) -> &[u8] {
        &self.mapping[..self.len]
    }

    pub(crate) fn memory_bytes(&self) -> u64 {
        (self.backed_pages * PAGE_SIZE) as u64
    }
}
