//! Checkpoints: the machine's state, stored whole (a key) or as a change from the one before.
//!
//! A server changes nearly every page between checkpoints, but few bytes of each. So the unit here
//! is the 64-byte line, and a delta holds the XOR of a line's two states, which is mostly zeros.
//! A restore reads a key and the deltas after it, which lie side by side in one stream.
//! `journal/checkpoint-encoding.md` has the measurements.

mod reader;
mod snapshot;
mod writer;

use contrail_machine::{InstructionCount, LINE_SIZE, Memory, PAGE_SIZE, Page, Position, set_bits};
use serde::{Deserialize, Serialize};

pub(crate) use reader::CheckpointReader;
pub(crate) use writer::{CheckpointEncoder, CheckpointWriter};

use crate::{Error, state_hash::StateHash};

/// A page's number and the mask of its lines.
const PAGE_HEADER_SIZE: usize = 12;
/// The deltas after a key may together take this much of its size, which bounds a restore.
const CHAIN_PERCENT: u64 = 75;
/// A chain this short costs less to restore than the request that fetches it.
const MIN_CHAIN_BYTES: u64 = 256 << 10;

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

type Line = [u8; LINE_SIZE];

impl Checkpoint {
    /// `restored` is the hash of a machine that was brought here from the stored bytes.
    pub(crate) fn check_restored(&self, restored: StateHash) -> Result<(), Error> {
        if restored != self.state {
            return Err(self.damaged("does not match its state hash"));
        }
        Ok(())
    }

    fn damaged(&self, problem: &str) -> Error {
        Error::damaged(format!("the checkpoint at instruction {}", self.instructions), problem)
    }
}

/// How many bytes a checkpoint can take in the stream, if the run uses so many pages.
pub(crate) fn possible_sizes(pages: u32) -> std::ops::RangeInclusive<u64> {
    // A byte for the length of the `Cpu`, which has 38 numbers of at least one byte each.
    let (least, most) = (1 + 38, 1 + u64::from(u8::MAX));
    least..=most + u64::from(pages) * (PAGE_HEADER_SIZE + PAGE_SIZE) as u64
}

/// How many bytes of deltas may follow a key of `key_size` bytes.
pub(crate) fn chain_allowance(key_size: u64) -> u64 {
    MIN_CHAIN_BYTES.max(key_size * CHAIN_PERCENT / 100)
}

fn lines_mut(memory: &mut Memory, page: Page) -> Option<&mut [Line]> {
    Some(memory.write(page.address(), PAGE_SIZE as u32)?.as_chunks_mut().0)
}

fn page_header(page: Page, mask: u64) -> [u8; PAGE_HEADER_SIZE] {
    let both = u128::from(mask) << u32::BITS | u128::from(page.number());
    *both.to_le_bytes().first_chunk().expect("the header is shorter")
}

fn xor(left: &Line, right: &Line) -> Line {
    std::array::from_fn(|byte| left[byte] ^ right[byte])
}
