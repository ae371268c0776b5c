//! The earlier lengths of a run that is recorded continuously.
//!
//! Such a run's manifests differ only in a few fields, and in how far each of their lists goes. So a
//! store need keep only the newest manifest, and a few dozen bytes for each earlier one. A length
//! that ends between two checkpoints also needs its [`Tail`].

use std::{
    io::{self, BufWriter, Write},
    sync::Arc,
};

use contrail_machine::{End, Fault, InstructionCount};
use object_store::ObjectStore;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{
    Chunk, ChunkSet, Error, Manifest, RecordingId, Start,
    checkpoint::Checkpoint,
    index::Block,
    manifest::{
        FIRST_VERSION_WITH_MAPS, MAGIC, StoredContents, StoredLog, version_of_length, write_ending,
    },
    maps::Tile,
    state_hash::StateHash,
    storage::Storage,
    stored_list::{Shortened, StoredList},
    stream::Piece,
    tail::Tail,
};

/// What it takes to make a manifest that is cut short again, from any later one of the same run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Prefix {
    instructions: InstructionCount,
    #[serde(with = "hex")]
    final_state: [u8; 16],
    #[serde(with = "hex")]
    output_sha256: [u8; 32],
    pages: u32,
    state_chunks: usize,
    checkpoints: usize,
    /// For each side, how many blocks its index has, and how many chunks its bytes.
    logs: [[usize; 2]; 2],
    #[serde(default, skip_serializing_if = "is_zero")]
    map_tiles: usize,
    #[serde(default, skip_serializing_if = "is_zero")]
    clock_lead: u64,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    tail: Option<Box<Tail>>,
    /// Whether the copies in its tail have [stamps](crate::Stamp).
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    has_stamped_tail: bool,
}

/// An earlier length. It encodes as its `Contents` would, up to the maps, which older formats lack.
#[derive(Serialize)]
struct Truncated<'a> {
    instructions: InstructionCount,
    end: End,
    final_state: StateHash,
    output_sha256: [u8; 32],
    pages: u32,
    program: Shortened<'a, Piece>,
    states: Shortened<'a, Piece>,
    checkpoints: Shortened<'a, Checkpoint>,
    logs: [(Shortened<'a, Block>, Shortened<'a, Piece>); 2],
    #[serde(skip)]
    map_instructions: u64,
    #[serde(skip)]
    tiles: Shortened<'a, Tile>,
    #[serde(skip)]
    clock_lead: u64,
    #[serde(skip)]
    start: Start,
}

/// Hashes all that it passes on.
struct Hashing<W>(blake3::Hasher, W);

/// By how much an earlier manifest can be longer than a later one: its numbers and its tail differ.
const GROWTH_BYTES_MAX: usize = 1024;

impl Prefix {
    /// Whether the length may name chunks that later ones do not.
    pub fn has_tail(&self) -> bool {
        self.tail.is_some()
    }

    /// Whether the length has a tail that can be deleted with it, since no other length has those copies.
    pub fn has_stamped_tail(&self) -> bool {
        self.has_stamped_tail
    }

    /// The chunks of the tail that may be copies.
    pub fn tail_chunks(&self) -> Vec<Chunk> {
        let Some(Tail { states, blocks, bytes }) = self.tail.as_deref() else { return Vec::new() };
        let blocks = blocks.iter().flatten().map(|block| &block.piece);
        states.iter().chain(bytes.iter().flatten()).chain(blocks).map(|piece| piece.chunk).collect()
    }

    fn of(contents: &StoredContents, version: u32) -> Option<Prefix> {
        let counts = |log: &StoredLog| [log.index.len(), log.bytes.pieces.len()];
        let tail = Tail::of(contents).map(Box::new);
        (contents.end == End::Fault(Fault::CutShort)).then(|| Prefix {
            instructions: contents.instructions,
            final_state: contents.final_state.0,
            output_sha256: contents.output_sha256,
            pages: contents.pages,
            state_chunks: contents.states.pieces.len(),
            checkpoints: contents.checkpoints.len(),
            logs: [&contents.inputs, &contents.outputs].map(counts),
            map_tiles: contents.tiles.len(),
            clock_lead: contents.clock_lead,
            has_stamped_tail: tail.is_some() && version >= FIRST_VERSION_WITH_MAPS,
            tail,
        })
    }

    /// What `contents` has in the places of this length's last entries.
    fn tail_in(&self, contents: &StoredContents) -> Tail {
        fn last_of<T: Copy + DeserializeOwned>(list: &StoredList<T>, count: usize) -> Option<T> {
            list.get(count.checked_sub(1)?)
        }
        let logs = [(&contents.inputs, self.logs[0]), (&contents.outputs, self.logs[1])];
        Tail {
            states: last_of(&contents.states.pieces, self.state_chunks),
            blocks: logs.map(|(log, [blocks, _])| last_of(&log.index, blocks)),
            bytes: logs.map(|(log, [_, chunks])| last_of(&log.bytes.pieces, chunks)),
        }
    }
}

impl Manifest {
    /// `None` unless the recording is cut short.
    pub fn prefix(&self) -> Option<Prefix> {
        Prefix::of(&self.contents, self.version)
    }

    /// The ID and the prefix that this length would have if it began at the later `start`. They show
    /// whether a manifest with that start continues it. `None` if it cannot begin there.
    pub fn prefix_from(&self, start: Start) -> Option<(RecordingId, Prefix)> {
        let contents = self.contents.starting_at(start)?;
        let prefix = Prefix::of(&contents, self.version)?;
        Some((contents.cut_to(&prefix)?.id(self.version), prefix))
    }

    /// That length itself.
    pub fn starting_at(&self, start: Start) -> Option<Manifest> {
        let contents = self.contents.starting_at(start)?;
        let whole = contents.cut_to(&Prefix::of(&contents, self.version)?)?;
        Manifest::from_stored(whole.write(self.version, Vec::new()).ok()?.into()).ok()
    }

    /// Whether this manifest has all of the length `id`, and adds nothing before that length's end.
    /// If so, no part of that length replays differently in this one, even if this one is forged.
    ///
    /// If the length has a tail, some chunks of both are read from `store`. It is an error if one
    /// of them is missing or damaged.
    pub async fn continues(
        &self,
        id: RecordingId,
        prefix: &Prefix,
        store: Arc<dyn ObjectStore>,
    ) -> Result<bool, Error> {
        if !self.continues_lists(id, prefix) {
            return Ok(false);
        }
        let Some(tail) = &prefix.tail else { return Ok(true) };
        let (later, storage) = (prefix.tail_in(&self.contents), Storage::new(store));
        tail.is_continued_by(&later, prefix.instructions, &storage).await
    }

    /// All of [`continues`](Self::continues) that takes no chunk.
    pub fn continues_lists(&self, id: RecordingId, prefix: &Prefix) -> bool {
        let StoredContents { checkpoints, inputs, outputs, .. } = &self.contents;
        let first_new_event = |(log, [blocks, _]): (&StoredLog, [usize; 2])| {
            log.index.get(blocks).map(|block| InstructionCount(block.summary.instructions.first))
        };
        let events = [inputs, outputs].into_iter().zip(prefix.logs).filter_map(first_new_event);
        let checkpoint = checkpoints.get(prefix.checkpoints).map(|new| new.instructions);
        let end = Some(self.contents.instructions);
        events.chain(checkpoint).chain(end).all(|moment| moment >= prefix.instructions)
            && self.contents.cut_to(prefix).is_some_and(|earlier| earlier.id(self.version) == id)
    }

    /// The stored manifest that `prefix` was taken from, if this one continues the same run. Only
    /// its hash can tell whether it does.
    pub fn truncated(&self, prefix: &Prefix) -> Option<Vec<u8>> {
        let (earlier, room) =
            (self.contents.cut_to(prefix)?, self.stored().len() + GROWTH_BYTES_MAX);
        let stored = earlier.write(self.version, Vec::with_capacity(room));
        let mut stored = stored.expect("writing to memory");
        stored.shrink_to_fit();
        Some(stored)
    }

    /// Those of `chunks` that the length of `prefix` does not name, if this one continues it.
    pub fn added_since(&self, prefix: &Prefix, chunks: &ChunkSet) -> Option<ChunkSet> {
        let Truncated { program, states, logs, tiles, .. } = &self.contents.cut_to(prefix)?;
        let streams = [program, states, &logs[0].1, &logs[1].1];
        let blocks = logs.iter().flat_map(|(index, _)| index.iter()).map(|block| block.piece);
        let pieces = streams.into_iter().flat_map(Shortened::iter).chain(blocks);
        let pieces = pieces.chain(tiles.iter().map(|tile| tile.piece));
        Some(chunks.without(pieces.map(|piece| piece.chunk)))
    }
}

impl StoredContents {
    fn cut_to(&self, prefix: &Prefix) -> Option<Truncated<'_>> {
        let StoredContents { program, states, checkpoints, inputs, outputs, .. } = self;
        let tail = prefix.tail.as_deref().cloned().unwrap_or_default();
        let log = |side: usize| {
            let (StoredLog { index, bytes }, [blocks, chunks]) =
                ([inputs, outputs][side], prefix.logs[side]);
            let index = index.shortened(blocks, tail.blocks[side]);
            index.zip(bytes.pieces.shortened(chunks, tail.bytes[side]))
        };
        Some(Truncated {
            instructions: prefix.instructions,
            end: End::Fault(Fault::CutShort),
            final_state: StateHash(prefix.final_state),
            output_sha256: prefix.output_sha256,
            pages: prefix.pages,
            program: program.pieces.shortened(program.pieces.len(), None)?,
            states: states.pieces.shortened(prefix.state_chunks, tail.states)?,
            checkpoints: checkpoints.shortened(prefix.checkpoints, None)?,
            logs: [log(0)?, log(1)?],
            map_instructions: self.map_instructions,
            tiles: self.tiles.shortened(prefix.map_tiles, None)?,
            clock_lead: prefix.clock_lead,
            start: self.start,
        })
    }
}

impl Truncated<'_> {
    fn id(&self, version: u32) -> RecordingId {
        let hasher = self.write(version, blake3::Hasher::new());
        RecordingId(hasher.expect("hashing cannot fail").finalize().into())
    }

    /// Writes what `seal` would give, a little at a time.
    fn write<W: Write>(&self, version: u32, mut writer: W) -> io::Result<W> {
        // A later length may have a lead that this one lacks.
        let version = version_of_length(version, self.clock_lead);
        writer.write_all(MAGIC)?;
        writer.write_all(&version.to_le_bytes())?;
        let body = BufWriter::new(Hashing(blake3::Hasher::new(), writer));
        let mut body = postcard::to_io(self, body).map_err(io::Error::other)?;
        if version >= FIRST_VERSION_WITH_MAPS {
            let maps = (self.map_instructions, &self.tiles);
            body = postcard::to_io(&maps, body).map_err(io::Error::other)?;
        }
        body =
            write_ending(body, version, self.clock_lead, self.start).map_err(io::Error::other)?;
        let Hashing(checksum, mut writer) =
            body.into_inner().map_err(io::IntoInnerError::into_error)?;
        writer.write_all(checksum.finalize().as_bytes())?;
        Ok(writer)
    }
}

fn is_zero<T: Default + PartialEq>(number: &T) -> bool {
    *number == T::default()
}

impl<W: Write> Write for Hashing<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.update(bytes);
        self.1.write_all(bytes).map(|()| bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.1.flush()
    }
}
