//! Taking checkpoints, on the guest's thread: it compares and copies, and others compress.

use std::{mem, sync::Arc};

use contrail_machine::{InstructionCount, Machine, Memory, PAGE_SIZE, Page, Program};

use super::{
    Checkpoint, Encoding, chain_allowance, lines,
    snapshot::{Snapshot, batches},
    words::{Columns, segments, write_segment},
};
use crate::{
    Error, Start,
    chunk::{Level, MAX_CONTENT_BYTES},
    state_hash::{StateHash, StateHasher},
    stream::{Mark, StreamWriter},
    tail::OpenChunks,
    uploader::{Ticket, Uploader},
};

/// A checkpoint ends a chunk that has at least this much, so that restoring it fetches nothing of
/// the next. Smaller ones share chunks.
const MIN_CHUNK_BYTES: usize = 1 << 20;
/// A key is encoded this many pages at a time, which bounds the memory that it takes.
const KEY_BATCH_PAGES: usize = 8192;

#[derive(Debug)]
pub(crate) struct CheckpointWriter {
    stream: StreamWriter,
    checkpoints: Vec<Checkpoint>,
    previous: Snapshot,
    hasher: StateHasher,
    /// Set if a save has followed the last checkpoint. So each save hashes only what has changed
    /// since the one before.
    saved_hasher: Option<StateHasher>,
    /// The pages that those saves have found changed, in ascending order.
    saved_pages: Vec<Page>,
    /// How many more bytes of deltas may follow the last key.
    chain_allowance: u64,
    /// Where the stream ended before the last checkpoint, if a tail may yet end at that checkpoint.
    before_last: Option<Mark>,
}

/// Gives the bytes that a [`CheckpointWriter`] has stored, from a replay.
pub(crate) struct CheckpointEncoder {
    encoding: Encoding,
    previous: Snapshot,
}

impl CheckpointWriter {
    pub(crate) fn new(program: Arc<Program>) -> Result<CheckpointWriter, Error> {
        let previous = Machine::new(program, Memory::new().map_err(Error::host)?).memory;
        Ok(CheckpointWriter {
            stream: StreamWriter::with_level(Level::Tight),
            checkpoints: Vec::new(),
            hasher: StateHasher::new(&previous),
            saved_hasher: None,
            saved_pages: Vec::new(),
            previous: Snapshot::of(&previous),
            chain_allowance: chain_allowance(0),
            before_last: None,
        })
    }

    /// Of those that are listed.
    pub(crate) fn count(&self) -> usize {
        self.checkpoints.len()
    }

    /// Where the last checkpoint is. The start of the run counts as one.
    pub(crate) fn last(&self) -> InstructionCount {
        self.checkpoints.last().map_or(InstructionCount(0), |last| last.instructions)
    }

    /// The next checkpoint will be a key.
    pub(crate) fn end_chain(&mut self) {
        self.chain_allowance = 0;
    }

    /// Later drafts begin with the key at `start`. It must not be called where a tail may end.
    pub(crate) fn drop_before(&mut self, start: Start) {
        assert!(self.before_last.is_none(), "a mark counts the chunks from the old start");
        self.checkpoints.retain(|checkpoint| checkpoint.instructions >= start.instructions);
        self.stream.drop_before(start.checkpoint_bytes);
    }

    /// A tail does not list a checkpoint at its very end, and so must have none of its bytes.
    /// If the checkpoint is a key, this gives the start of a recording that would begin with it.
    pub(crate) fn write(
        &mut self,
        machine: &mut Machine,
        may_end_a_tail: bool,
        uploader: &mut Uploader,
    ) -> Option<Start> {
        self.before_last = may_end_a_tail.then(|| self.stream.mark());
        let changed = union(mem::take(&mut self.saved_pages), machine.memory.take_changed_pages());
        self.saved_hasher = None;
        let registers = encode_registers(machine);
        let allowance = (self.chain_allowance as usize).checked_sub(registers.len());
        let (memory, hasher) = (&machine.memory, &mut self.hasher);
        let delta = self.previous.catch_up(memory, &changed, hasher, allowance.unwrap_or(0));
        let size_of = |delta: &[Columns]| segments(delta).iter().map(|(_, size)| size).sum();
        let delta = delta.filter(|delta| Some(size_of(delta)) <= allowance);
        let is_key = delta.is_none();

        let start = self.stream.len();
        if is_key {
            self.stream.cut(uploader);
        }
        self.stream.write(&registers, uploader);
        for_each_segment(delta, &self.previous, memory, |parts, size| {
            if self.stream.pending().len() + size > MAX_CONTENT_BYTES {
                self.stream.cut(uploader);
            }
            write_segment(parts, &mut |bytes| self.stream.write(bytes, uploader));
        });
        let size = self.stream.len() - start;
        self.chain_allowance =
            if is_key { chain_allowance(size) } else { self.chain_allowance - size };
        if self.stream.pending().len() >= MIN_CHUNK_BYTES {
            self.stream.cut(uploader);
        }
        let checkpoint = Checkpoint {
            instructions: machine.cpu.instructions,
            input_position: machine.cpu.input_position,
            state: self.hasher.hash(&machine.cpu),
            is_key,
            end: self.stream.len(),
        };
        uploader.count_in_manifest(&checkpoint);
        self.checkpoints.push(checkpoint);
        is_key.then(|| Start::at(&machine.cpu, start))
    }

    /// Writes a key, with which all later drafts begin.
    pub(crate) fn begin_again(&mut self, machine: &mut Machine, uploader: &mut Uploader) -> Start {
        (self.stream, self.checkpoints) = (StreamWriter::with_level(Level::Tight), Vec::new());
        self.end_chain();
        let start = self.write(machine, false, uploader).expect("it follows no chain");
        self.stream.cut(uploader);
        start
    }

    /// The checkpoints so far, their stream, and the hash of the machine's state.
    pub(crate) fn draft(
        &mut self,
        machine: &mut Machine,
        open_chunks: OpenChunks,
        uploader: &mut Uploader,
    ) -> (Vec<Checkpoint>, Vec<Ticket>, StateHash) {
        let is_tail_at_last =
            open_chunks == OpenChunks::Copy && self.last() == machine.cpu.instructions;
        let stream = if is_tail_at_last {
            let mark = self.before_last.clone().expect("no tail ends at a saved checkpoint");
            self.stream.draft_to(mark, uploader)
        } else {
            self.stream.draft(open_chunks, uploader)
        };
        let changed = machine.memory.take_changed_pages();
        let hasher = self.saved_hasher.get_or_insert_with(|| self.hasher.clone());
        self.previous.hash(&machine.memory, &changed, hasher);
        self.saved_pages = union(mem::take(&mut self.saved_pages), changed);
        (self.checkpoints.clone(), stream, hasher.hash(&machine.cpu))
    }
}

impl CheckpointEncoder {
    /// `machine` is at a checkpoint, or at the start of its run.
    pub(crate) fn after(machine: &Machine, encoding: Encoding) -> CheckpointEncoder {
        CheckpointEncoder { encoding, previous: Snapshot::of(&machine.memory) }
    }

    /// `machine` has come to the next checkpoint.
    pub(crate) fn encode(&mut self, machine: &Machine, is_key: bool, mut write: impl FnMut(&[u8])) {
        let (memory, pages) = (&machine.memory, writable_pages(&machine.memory));
        write(&encode_registers(machine));
        if self.encoding == Encoding::Lines {
            for &page in &pages {
                lines::write_page(
                    page,
                    memory,
                    self.previous.page(page).filter(|_| !is_key),
                    &mut write,
                );
            }
        }
        let allowance = if is_key || self.encoding == Encoding::Lines { 0 } else { usize::MAX };
        let delta = self.previous.catch_up(memory, &pages, &mut StateHasher::default(), allowance);
        if self.encoding == Encoding::Words {
            let delta = delta.filter(|_| !is_key);
            for_each_segment(delta, &self.previous, memory, |parts, _| {
                write_segment(parts, &mut write)
            });
        }
    }
}

/// All three ascend.
fn union(mut pages: Vec<Page>, more: Vec<Page>) -> Vec<Page> {
    pages.extend(more);
    // This sort finds the two runs, and merges them.
    pages.sort();
    pages.dedup();
    pages
}

/// With their length before them.
fn encode_registers(machine: &Machine) -> Vec<u8> {
    let cpu = postcard::to_stdvec(&machine.cpu).expect("numbers always encode");
    [&[cpu.len() as u8], &cpu[..]].concat()
}

/// Gives each segment's parts and its size. Without a `delta`, the checkpoint is a key.
fn for_each_segment(
    delta: Option<Vec<Columns>>,
    snapshot: &Snapshot,
    memory: &Memory,
    mut take: impl FnMut(&[Columns], usize),
) {
    let pages = if delta.is_none() { writable_pages(memory) } else { Vec::new() };
    let mut parts = delta.unwrap_or_default();
    for batch in batches(&pages, KEY_BATCH_PAGES) {
        parts.extend(snapshot.whole(memory, batch));
        let mut full = segments(&parts);
        // The next batch may add to the last.
        let (open, _) = full.pop().expect("a key lists every page");
        full.into_iter().for_each(|(range, size)| take(&parts[range], size));
        parts.drain(..open.start);
    }
    segments(&parts).into_iter().for_each(|(range, size)| take(&parts[range], size));
}

/// In ascending order.
fn writable_pages(memory: &Memory) -> Vec<Page> {
    let mut pages = memory.used_pages().to_vec();
    pages.retain(|page| memory.is_writable(page.address(), PAGE_SIZE as u32));
    pages.sort_unstable();
    pages
}
