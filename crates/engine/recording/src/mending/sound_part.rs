//! The longest length of a run that needs none of its lost chunks.

use contrail_machine::{End, Fault, InstructionCount, Memory, Position, Span};

use super::first_range;
use crate::{
    ChunkHash, Error, Manifest, Recording, Side, Stamp,
    elf::ElfFile,
    events::Cursor,
    index::{Block, IndexWriter},
    manifest::{Contents, Log},
    maps::{self, Maps},
    state_hash::StateHasher,
    stream::{Stream, StreamReader},
    tail::OpenChunks,
    uploader::{Slack, Uploader},
};

type IsLost<'a> = &'a dyn Fn(ChunkHash) -> bool;

impl Recording {
    /// The length that the recorder would have saved just before the first lost chunk. Its tail is
    /// written to the recording's store. `None` unless it ends after `beyond`.
    ///
    /// A run whose start has expired has none, since a length's hash of the outputs covers that part too.
    pub fn sound_part(
        &self,
        is_lost: IsLost<'_>,
        beyond: InstructionCount,
    ) -> Result<Option<Manifest>, Error> {
        let (whole, end) = (self.contents(), self.sound_until(is_lost)?);
        if end <= beyond || !self.start().is_zero() {
            return Ok(None);
        }
        let uploader = &mut Uploader::new(self.storage(), None, Slack::NONE);
        uploader.stamp = Some(Stamp::Copy(end));
        let mut checkpoints = whole.checkpoints.clone();
        checkpoints.retain(|checkpoint| checkpoint.instructions < end);
        let state_bytes = checkpoints.last().map_or(0, |last| last.end);
        let mut part = Contents {
            states: self.stream_until(&whole.states, state_bytes, uploader)?,
            checkpoints,
            inputs: self.log_until(Side::Inputs, end, uploader)?,
            outputs: self.log_until(Side::Outputs, end, uploader)?,
            maps: self.maps_until(end, is_lost),
            ..whole.clone()
        };
        if end < whole.instructions {
            // A replay checks the state at the end, so this one must stop short of that.
            (part.instructions, part.end) =
                (InstructionCount(end.0 + 1), End::Fault(Fault::CutShort));
            let draft = self.with_contents(&part)?;
            let machine =
                draft.replay_from(end, Memory::new().map_err(Error::host)?)?.into_machine();
            part.instructions = end;
            part.final_state = StateHasher::new(&machine.memory).hash(&machine.cpu);
            part.pages = machine.memory.used_pages().len() as u32;
            part.output_sha256 = draft.hash_outputs(|| Ok(()))?;
        }
        Manifest::from_stored(part.encode().into()).map(Some)
    }

    /// The moment of the first checkpoint or event that has any part in a lost chunk.
    fn sound_until(&self, is_lost: IsLost<'_>) -> Result<InstructionCount, Error> {
        let contents = self.contents();
        let mut moments = Vec::new();
        if let Some(lost) = first_range(&contents.states, is_lost) {
            let checkpoint = contents.checkpoints.iter().find(|it| it.end > lost.start);
            // One that is not listed is at the end.
            let last_moment = InstructionCount(contents.instructions.0.saturating_sub(1));
            moments.push(checkpoint.map_or(last_moment, |it| it.instructions));
        }
        for side in [Side::Inputs, Side::Outputs] {
            let Log { index, bytes } = contents.log(side);
            let block = index.iter().find(|it| is_lost(it.piece.chunk.hash)).map(|it| it.summary);
            moments.extend(block.map(|block| InstructionCount(block.instructions.first)));
            if let Some(lost) = first_range(bytes, is_lost)
                && block.is_none_or(|block| lost.start < block.positions.first)
            {
                moments.extend(self.event_at(side, Position(lost.start))?.map(|it| it.instruction));
            }
        }
        Ok(moments.into_iter().fold(contents.instructions, Ord::min))
    }

    fn stream_until(
        &self,
        stream: &Stream,
        end: u64,
        uploader: &mut Uploader,
    ) -> Result<Stream, Error> {
        let mut pieces = stream.pieces_of(&(0..end)).to_vec();
        let (last_start, _) = stream.placed_pieces_of(&(end.saturating_sub(1)..end));
        if pieces.pop_if(|last| last_start + u64::from(last.len) > end).is_some() {
            let mut reader = StreamReader::new(self.storage(), stream, "a stream");
            reader.seek(last_start..end);
            let content = reader.read((end - last_start) as usize)?.to_vec();
            pieces.push(uploader.upload(content.into()).wait()?);
        }
        Ok(pieces.into())
    }

    fn log_until(
        &self,
        side: Side,
        end: InstructionCount,
        uploader: &mut Uploader,
    ) -> Result<Log, Error> {
        let is_cut = |Block { summary, .. }: &Block| {
            summary.instructions.first < end.0 && end.0 <= summary.instructions.last
        };
        let (mut events, mut tail) = (Cursor::new(self, side, is_cut), IndexWriter::default());
        while let Some(event) = events.find(|event| event.instruction < end)? {
            tail.write(&event, uploader);
        }
        let log = self.contents().log(side);
        let mut index = log.index.to_vec();
        index.retain(|block| block.summary.instructions.last < end.0);
        index.extend(Block::from_draft(&tail.draft(OpenChunks::Copy, uploader))?.iter());
        let len = index.last().map_or(0, |last| last.summary.positions.last + 1);
        Ok(Log { bytes: self.stream_until(&log.bytes, len, uploader)?, index: index.into() })
    }

    /// Maps only save time, so a lost one ends their list and not the run.
    fn maps_until(&self, end: InstructionCount, is_lost: IsLost<'_>) -> Maps {
        let Maps { instructions, ref tiles } = self.contents().maps;
        let count = maps::tiles_within(instructions, tiles.iter().copied(), Span::new(0, end.0));
        let maps = tiles[..count].chunk_by(|_, next| next.first_line > 0);
        let sound = maps.take_while(|map| !map.iter().any(|tile| is_lost(tile.piece.chunk.hash)));
        Maps { instructions, tiles: sound.flatten().copied().collect() }
    }

    /// It can be replayed, but has no ELF file.
    fn with_contents(&self, contents: &Contents) -> Result<Recording, Error> {
        let (manifest, elf) =
            (Manifest::from_stored(contents.encode().into())?, ElfFile::with_capacity(1)?);
        Ok(Recording::new(self.storage().clone(), manifest, contents.clone(), elf, self.program()))
    }
}
