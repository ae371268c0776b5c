//! Taking checkpoints, on the guest's thread: it compares and copies, and others compress.

use std::sync::Arc;

use contrail_machine::{Machine, Memory, PAGE_SIZE, Page, Program};

use super::{
    Checkpoint, LINE_SIZE, Line, PAGE_HEADER_SIZE, chain_allowance, lines_mut, set_bits, xor,
};
use crate::{
    Error,
    state_hash::{StateHash, StateHasher},
    stream::StreamWriter,
    uploader::Uploader,
};

/// A checkpoint ends a chunk that has at least this much, so that restoring it fetches nothing of
/// the next. Smaller ones share chunks.
const MIN_CHUNK_BYTES: usize = 1 << 20;

#[derive(Debug)]
pub(crate) struct CheckpointWriter {
    stream: StreamWriter,
    checkpoints: Vec<Checkpoint>,
    /// The guest's memory as it was at the last checkpoint.
    previous: Memory,
    hasher: StateHasher,
    /// How many more bytes of deltas may follow the last key.
    chain_allowance: u64,
}

impl CheckpointWriter {
    pub(crate) fn new(program: Arc<Program>) -> Result<CheckpointWriter, Error> {
        let previous = Machine::new(program, Memory::new().map_err(Error::host)?).memory;
        Ok(CheckpointWriter {
            stream: StreamWriter::default(),
            checkpoints: Vec::new(),
            hasher: StateHasher::new(&previous),
            previous,
            chain_allowance: chain_allowance(0),
        })
    }

    pub(crate) fn count(&self) -> usize {
        self.checkpoints.len()
    }

    pub(crate) fn write(
        &mut self,
        machine: &mut Machine,
        uploader: &mut Uploader,
    ) -> Result<(), Error> {
        let mut changes = Vec::new();
        for page in machine.memory.take_changed_pages() {
            let mask = differing_lines(machine.memory.page(page), self.previous.page(page));
            if mask != 0 {
                self.hasher.update(page, &machine.memory);
                changes.push((page, mask));
            }
        }
        let cpu = postcard::to_stdvec(&machine.cpu).expect("numbers always encode");
        let page_size = |mask: u64| PAGE_HEADER_SIZE + mask.count_ones() as usize * LINE_SIZE;
        let delta_size =
            1 + cpu.len() + changes.iter().map(|&(_, mask)| page_size(mask)).sum::<usize>();
        let is_key = delta_size as u64 > self.chain_allowance;

        let start = self.stream.len();
        if is_key {
            self.stream.cut(uploader)?;
        }
        self.stream.write(&[cpu.len() as u8], uploader)?;
        self.stream.write(&cpu, uploader)?;
        if is_key {
            self.write_key(&machine.memory, &changes, uploader)?;
            self.chain_allowance = chain_allowance(self.stream.len() - start);
        } else {
            self.write_delta(&machine.memory, &changes, uploader)?;
            self.chain_allowance -= delta_size as u64;
        }
        if self.stream.pending() >= MIN_CHUNK_BYTES {
            self.stream.cut(uploader)?;
        }
        self.checkpoints.push(Checkpoint {
            instructions: machine.cpu.instructions,
            input_position: machine.cpu.input_position,
            state: self.hasher.hash(&machine.cpu),
            is_key,
            end: self.stream.len(),
        });
        Ok(())
    }

    /// The checkpoints, their stream, and the hash of the state in which the run ended.
    pub(crate) fn finish(
        mut self,
        machine: &mut Machine,
        uploader: &mut Uploader,
    ) -> Result<(Vec<Checkpoint>, StreamWriter, StateHash), Error> {
        self.stream.cut(uploader)?;
        Ok((self.checkpoints, self.stream, self.hasher.catch_up(machine)))
    }

    fn write_key(
        &mut self,
        memory: &Memory,
        changes: &[(Page, u64)],
        uploader: &mut Uploader,
    ) -> Result<(), Error> {
        let mut pages = memory.used_pages().to_vec();
        pages.retain(|page| memory.is_writable(page.address(), PAGE_SIZE as u32));
        pages.sort_unstable();
        let mut changes = changes.iter().peekable();
        for page in pages {
            let bytes = memory.page(page);
            self.write_page(page, differing_lines(bytes, &[0; PAGE_SIZE]), bytes, uploader)?;
            if let Some(&(_, mask)) = changes.next_if(|(changed, _)| *changed == page) {
                let previous = lines_mut(&mut self.previous, page).expect("the guest wrote there");
                for line in set_bits(mask) {
                    previous[line] = bytes.as_chunks().0[line];
                }
            }
        }
        Ok(())
    }

    fn write_delta(
        &mut self,
        memory: &Memory,
        changes: &[(Page, u64)],
        uploader: &mut Uploader,
    ) -> Result<(), Error> {
        let mut difference = [[0; LINE_SIZE]; PAGE_SIZE / LINE_SIZE];
        for &(page, mask) in changes {
            let lines: &[Line] = memory.page(page).as_chunks().0;
            let previous = lines_mut(&mut self.previous, page).expect("the guest wrote there");
            for line in set_bits(mask) {
                difference[line] = xor(&previous[line], &lines[line]);
                previous[line] = lines[line];
            }
            self.write_page(page, mask, difference.as_flattened(), uploader)?;
        }
        Ok(())
    }

    fn write_page(
        &mut self,
        page: Page,
        mask: u64,
        bytes: &[u8],
        uploader: &mut Uploader,
    ) -> Result<(), Error> {
        self.stream.write(&page.number().to_le_bytes(), uploader)?;
        self.stream.write(&mask.to_le_bytes(), uploader)?;
        set_bits(mask).try_for_each(|line| {
            self.stream.write(&bytes[line * LINE_SIZE..][..LINE_SIZE], uploader)
        })
    }
}

/// Bit `n` is set if line `n` of the two pages differs.
fn differing_lines(left: &[u8], right: &[u8]) -> u64 {
    let pairs = left.as_chunks().0.iter().zip(right.as_chunks().0).enumerate();
    pairs.fold(0, |mask, (line, (left, right))| {
        let difference = xor(left, right).iter().fold(0, |any, byte| any | byte);
        mask | u64::from(difference != 0) << line
    })
}
