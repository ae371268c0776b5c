//! Checkpoints: the machine's state, stored whole (a key) or as a change from the one before.
//!
//! A server changes nearly every page between checkpoints, but few bytes of each. So a delta holds
//! only the words that have changed. A restore reads a key and the deltas after it, which lie side by
//! side in one stream. `journal/checkpoint-encoding.md` has the measurements.

mod lines;
mod reader;
mod snapshot;
#[cfg(test)]
mod tests;
mod words;
mod writer;

use contrail_machine::{InstructionCount, LINE_SIZE, Memory, PAGE_SIZE, Page, Position};
use serde::{Deserialize, Serialize};

pub(crate) use reader::CheckpointReader;
pub(crate) use writer::{CheckpointEncoder, CheckpointWriter};

use crate::{Error, state_hash::StateHash};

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

/// How a recording stores the pages of its checkpoints. That goes by its format's version.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Encoding {
    Lines,
    Words,
}

/// Why a checkpoint cannot be restored.
enum Flaw {
    Unreadable(Error),
    Malformed(&'static str),
}

type Line = [u8; LINE_SIZE];
type Lines = [Line; PAGE_SIZE / LINE_SIZE];

static ZERO_PAGE: Lines = [[0; LINE_SIZE]; _];

impl From<Error> for Flaw {
    fn from(error: Error) -> Flaw {
        Flaw::Unreadable(error)
    }
}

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
    least..=most + u64::from(pages) * words::MAX_PAGE_BYTES as u64
}

/// How many bytes of deltas may follow a key of `key_size` bytes.
pub(crate) fn chain_allowance(key_size: u64) -> u64 {
    MIN_CHAIN_BYTES.max(key_size * CHAIN_PERCENT / 100)
}

fn lines(memory: &Memory, page: Page) -> &Lines {
    memory.page(page).as_chunks().0.try_into().expect("a page is whole lines")
}

/// Bit `n` is set if line `n` of the two pages differs.
fn differing_lines(left: &Lines, right: &Lines) -> u64 {
    left.iter().zip(right).enumerate().fold(0, |mask, (line, (left, right))| {
        let words = xor(left, right);
        let any = words.as_chunks().0.iter().fold(0, |any, &word| any | u64::from_ne_bytes(word));
        mask | u64::from(any != 0) << line
    })
}

fn xor(left: &Line, right: &Line) -> Line {
    std::array::from_fn(|byte| left[byte] ^ right[byte])
}
