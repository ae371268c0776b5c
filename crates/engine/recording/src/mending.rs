//! Making a lost chunk again.
//!
//! Checkpoints and the bytes of outputs follow from the program and the inputs, so a replay gives them
//! back. The hash shows that they are the very same, and so the recording keeps its ID.

mod sound_part;

use std::ops::Range;

use contrail_machine::{Address, Event, InstructionCount, Memory, Observer, Position};

use crate::{
    Chunk, ChunkHash, Error, Manifest, Recording, Side, Stamp, checkpoint::CheckpointEncoder,
    chunk::Level, stream::Stream,
};

/// A chunk has the stamp of the last checkpoint that was saved, and at worst one in so many is.
const STAMPS_TRIED_MAX: usize = 64;

/// Keeps what falls within `range`, of a stream that passes by.
struct Window {
    range: Range<u64>,
    bytes: Vec<u8>,
}

impl Manifest {
    /// In the order of the run. To make one again takes those before it.
    pub fn checkpoint_chunks(&self) -> Vec<Chunk> {
        self.contents.states.pieces.iter().map(|piece| piece.chunk).collect()
    }
}

impl Recording {
    /// The chunk as it was stored. `None` if no replay can give it, or one would need another lost chunk.
    pub fn remake_chunk(&self, hash: ChunkHash) -> Result<Option<Vec<u8>>, Error> {
        let contents = self.contents();
        let remade = if let Some(range) = first_range(&contents.states, |it| it == hash) {
            self.remake_checkpoints(hash, &range)
        } else if let Some(range) = first_range(&contents.outputs.bytes, |it| it == hash) {
            self.remake_outputs(hash, range)
        } else {
            Ok(None)
        };
        remade.or_else(|error| if error.is_bad_input() { Ok(None) } else { Err(error) })
    }

    fn remake_checkpoints(
        &self,
        hash: ChunkHash,
        range: &Range<u64>,
    ) -> Result<Option<Vec<u8>>, Error> {
        // A checkpoint at the very end is stored but not listed, so nothing says whether it is a key.
        match self.encode_checkpoints(hash, range, false)? {
            None => self.encode_checkpoints(hash, range, true),
            stored => Ok(stored),
        }
    }

    fn encode_checkpoints(
        &self,
        hash: ChunkHash,
        range: &Range<u64>,
        ends_with_key: bool,
    ) -> Result<Option<Vec<u8>>, Error> {
        let (listed, start) = (&self.contents().checkpoints, self.start());
        let (earlier, later) = listed.split_at(listed.partition_point(|it| it.end <= range.start));
        let from = earlier.last().map_or(start.instructions, |last| last.instructions);
        let mut offset = earlier.last().map_or(start.checkpoint_bytes, |last| last.end);
        let mut replay = self.replay_from(from, Memory::new().map_err(Error::host)?)?;
        let mut encoder = CheckpointEncoder::after(replay.machine(), self.contents().encoding);
        let mut window = Window { range: range.clone(), bytes: Vec::new() };
        let later = later.iter().map(|checkpoint| (checkpoint.instructions, checkpoint.is_key));
        for (moment, is_key) in later.chain([(self.facts().instructions, ends_with_key)]) {
            replay.run_plainly(moment, &mut ())?;
            encoder.encode(replay.machine(), is_key, |bytes| {
                window.take(offset, bytes);
                offset += bytes.len() as u64;
            });
            if offset >= range.end {
                break;
            }
        }
        self.pack_as(hash, &window.bytes, replay.machine().cpu.instructions)
    }

    fn remake_outputs(&self, hash: ChunkHash, range: Range<u64>) -> Result<Option<Vec<u8>>, Error> {
        let event_at = |position| self.event_at(Side::Outputs, Position(position));
        let (Some(first), Some(last)) = (event_at(range.start)?, event_at(range.end - 1)?) else {
            return Ok(None);
        };
        let mut window = Window { range, bytes: Vec::new() };
        self.replay_from(first.instruction, Memory::new().map_err(Error::host)?)?
            .run_plainly(InstructionCount(last.instruction.0 + 1), &mut window)?;
        self.pack_as(hash, &window.bytes, last.instruction)
    }

    /// Finds the level and the stamp with which `content`, of a chunk that was full by `moment`, has `hash`.
    fn pack_as(
        &self,
        hash: ChunkHash,
        content: &[u8],
        moment: InstructionCount,
    ) -> Result<Option<Vec<u8>>, Error> {
        let earlier = self.checkpoints().into_iter().rev().filter(|&earlier| earlier <= moment);
        let lasting = earlier.take(STAMPS_TRIED_MAX).map(|saved| Some(Stamp::Lasting(saved)));
        let copy = Some(Stamp::Copy(self.facts().instructions));
        let stamps = Vec::from_iter([None, copy].into_iter().chain(lasting));
        for level in [Level::Tight, Level::Usual, Level::Quick] {
            let (_, unstamped) = Chunk::pack(content, None, level)?;
            let mut candidates = stamps.iter().map(|&stamp| Chunk::restamp(&unstamped, stamp));
            if let Some(stored) = candidates.find(|stored| ChunkHash::of(stored) == hash) {
                return Ok(Some(stored));
            }
        }
        Ok(None)
    }
}

/// Where the first chunk that `is_wanted` lies in `stream`.
fn first_range(stream: &Stream, is_wanted: impl Fn(ChunkHash) -> bool) -> Option<Range<u64>> {
    let mut end = stream.first();
    stream.pieces().iter().find_map(|piece| {
        end += u64::from(piece.len);
        is_wanted(piece.chunk.hash).then(|| end - u64::from(piece.len)..end)
    })
}

impl Window {
    fn take(&mut self, offset: u64, bytes: &[u8]) {
        let place = |at: u64| at.saturating_sub(offset).min(bytes.len() as u64) as usize;
        self.bytes.extend_from_slice(&bytes[place(self.range.start)..place(self.range.end)]);
    }
}

impl Observer for Window {
    fn output(&mut self, event: &Event, _buffer: Address, bytes: &[u8]) {
        self.take(event.position.0, bytes);
    }
}
