//! Checkpoints: the machine's state, stored whole (a key) or as a change from the one before.
//!
//! A server changes nearly every page between checkpoints, but few bytes of each. So the unit here
//! is the 64-byte line, and a delta holds the XOR of a line's two states, which is mostly zeros.
//! A restore reads a key and the deltas after it, which lie side by side in one stream.
//! `journal/checkpoint-encoding.md` has the measurements.

use std::sync::Arc;

use contrail_machine::{
    Cpu, InstructionCount, Machine, Memory, PAGE_SIZE, Page, Position, Program,
};
use serde::{Deserialize, Serialize};

use crate::{
    Error,
    state_hash::{StateHash, StateHasher},
    stream::{StreamReader, StreamWriter},
    uploader::Uploader,
};

const LINE_SIZE: usize = 64;
/// A page's number and the mask of its lines.
const PAGE_HEADER_SIZE: usize = 12;
/// The deltas after a key may together take this much of its size, which bounds a restore.
const CHAIN_PERCENT: u64 = 75;
/// Below this size, sharing a chunk or lengthening a chain costs less than another request.
const SMALL_BYTES: u64 = 256 << 10;

/// What the manifest says of a checkpoint. The start of the run needs none.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Checkpoint {
    pub(crate) instructions: InstructionCount,
    /// Repeats the stored `Cpu`'s, so that inputs can be fetched alongside the checkpoint.
    pub(crate) input_position: Position,
    pub(crate) state: StateHash,
    pub(crate) is_key: bool,
    /// Where it ends in the stream. It begins where the one before it ends.
    pub(crate) end: u64,
}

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

type Line = [u8; LINE_SIZE];

impl CheckpointWriter {
    pub(crate) fn new(program: Arc<Program>) -> Result<CheckpointWriter, Error> {
        let previous = Machine::new(program, Memory::new().map_err(Error::host)?).memory;
        Ok(CheckpointWriter {
            stream: StreamWriter::default(),
            checkpoints: Vec::new(),
            hasher: StateHasher::new(&previous),
            previous,
            chain_allowance: SMALL_BYTES,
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
            cpu.len() + changes.iter().map(|&(_, mask)| page_size(mask)).sum::<usize>();
        let is_key = delta_size as u64 > self.chain_allowance;

        let start = self.stream.len();
        if is_key {
            self.stream.cut(uploader)?;
        }
        self.stream.write(&[cpu.len() as u8], uploader)?;
        self.stream.write(&cpu, uploader)?;
        if is_key {
            self.write_key(&machine.memory, &changes, uploader)?;
            self.chain_allowance =
                SMALL_BYTES.max((self.stream.len() - start) * CHAIN_PERCENT / 100);
        } else {
            self.write_delta(&machine.memory, &changes, uploader)?;
            self.chain_allowance -= delta_size as u64;
        }
        if self.stream.pending() as u64 >= 4 * SMALL_BYTES {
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

/// Brings a newly loaded `machine` to the last of `checkpoints`, using at most `page_limit` pages.
pub(crate) fn restore(
    machine: &mut Machine,
    checkpoints: &[Checkpoint],
    mut reader: StreamReader,
    page_limit: u32,
) -> Result<(), Error> {
    let Some(last) = checkpoints.last() else { return Ok(()) };
    let key = checkpoints.iter().rposition(|checkpoint| checkpoint.is_key).unwrap_or(0);
    let start = checkpoints[..key].last().map_or(0, |before| before.end);
    reader.seek(start..last.end);
    for checkpoint in &checkpoints[key..] {
        let damaged = |problem| {
            Error::damaged(
                format!("the checkpoint at instruction {}", checkpoint.instructions),
                problem,
            )
        };
        let cpu_size = reader.read(1)?[0];
        machine.cpu = postcard::from_bytes(reader.read(cpu_size.into())?)
            .ok()
            .filter(|cpu| checkpoint.describes(cpu))
            .ok_or_else(|| damaged("holds registers that do not fit the manifest"))?;
        while reader.offset() < checkpoint.end {
            let header = reader.read(PAGE_HEADER_SIZE)?;
            let number = u32::from_le_bytes(*header.first_chunk().expect("the header is whole"));
            let mask = u64::from_le_bytes(*header.last_chunk().expect("the header is whole"));
            let stored: &[Line] =
                reader.read(mask.count_ones() as usize * LINE_SIZE)?.as_chunks().0;
            let lines = Page::new(number)
                .and_then(|page| lines_mut(&mut machine.memory, page))
                .ok_or_else(|| damaged("holds a page that the guest cannot write"))?;
            if checkpoint.is_key {
                lines.fill([0; LINE_SIZE]);
            }
            for (line, stored) in set_bits(mask).zip(stored) {
                lines[line] = xor(&lines[line], stored);
            }
            if machine.memory.used_pages().len() > page_limit as usize {
                return Err(damaged("holds more pages than the manifest allows"));
            }
        }
    }
    Ok(())
}

impl Checkpoint {
    /// The bounds on the counters keep a forged checkpoint from overflowing them.
    fn describes(&self, cpu: &Cpu) -> bool {
        cpu.instructions == self.instructions
            && cpu.input_position == self.input_position
            && cpu.next_input.0.max(cpu.next_output.0) <= self.instructions.0
            && cpu.output_position.0 <= u64::MAX / 2
            && cpu.registers[0] == 0
    }
}

fn lines_mut(memory: &mut Memory, page: Page) -> Option<&mut [Line]> {
    Some(memory.write(page.address(), PAGE_SIZE as u32)?.as_chunks_mut().0)
}

/// Bit `n` is set if line `n` of the two pages differs.
fn differing_lines(left: &[u8], right: &[u8]) -> u64 {
    let pairs = left.as_chunks().0.iter().zip(right.as_chunks().0).enumerate();
    pairs.fold(0, |mask, (line, (left, right))| {
        let difference = xor(left, right).iter().fold(0, |any, byte| any | byte);
        mask | u64::from(difference != 0) << line
    })
}

fn xor(left: &Line, right: &Line) -> Line {
    std::array::from_fn(|byte| left[byte] ^ right[byte])
}

fn set_bits(mut mask: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let bit = (mask != 0).then_some(mask.trailing_zeros() as usize);
        mask &= mask.wrapping_sub(1);
        bit
    })
}
