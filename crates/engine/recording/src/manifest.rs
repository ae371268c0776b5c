//! The manifest: the one object that names all the others, written last.

use std::{io::Write, sync::Arc};

use bytes::Bytes;
use contrail_machine::{End, Fault, InstructionCount, MEMORY_END, PAGE_SIZE, Span, Time};
use contrail_query::Range;
use serde::{Deserialize, Serialize};

use crate::{
    Chunk, ChunkHash, Error, RecordingId, Side, Start,
    checkpoint::{Checkpoint, Encoding, chain_allowance, possible_sizes},
    index::{Block, MAX_BLOCK_EVENTS},
    maps::{self, Maps, Tile},
    state_hash::StateHash,
    stored_list::{ChunkSet, Decoder, StoredList},
    stream::{Piece, Stream},
};

pub const MANIFEST_NAME: &str = "manifest";
/// Enough to name several terabytes of chunks.
pub const MAX_MANIFEST_BYTES: u64 = 32 << 20;
pub(crate) const MAX_PROGRAM_BYTES: u64 = 256 << 20;
/// It differs from version 4 in its [checkpoints](Encoding), and states the clock's lead even if there is none.
pub(crate) const FORMAT_VERSION: u32 = 5;
/// This adds only the clock's lead to the one before, so a recording with no lead kept that version, and its ID.
const VERSION_FOR_LEAD: u32 = 4;
/// Earlier versions end before the list of maps.
pub(crate) const FIRST_VERSION_WITH_MAPS: u32 = 3;
/// In version 1 a delta may also leave out a page that was first written with zeros.
pub(crate) const OLDEST_FORMAT_VERSION: u32 = 1;
pub(crate) const MAGIC: &[u8; 8] = b"CONTRAIL";
const HEADER_BYTES: usize = MAGIC.len() + size_of::<u32>();
/// Three days of a guest that never rests. The recorder stops a run whose manifest would cover more.
pub(crate) const MAX_SPAN_INSTRUCTIONS: u64 = 1 << 48;
/// Of a whole run whose start expires as it goes: sixteen years of a busy server.
pub(crate) const MAX_INSTRUCTIONS: u64 = 1 << 56;
/// A run must store a checkpoint for each this many instructions that it claims, so work that is
/// planned by the instruction is bounded by what is stored.
pub(crate) const MAX_CHECKPOINT_GAP: u64 = 1 << 35;
/// In nanoseconds. A recorder whose events would lead the clock by more begins a new recording.
pub const MAX_CLOCK_LEAD: u64 = 60_000_000_000;
/// Twice as many as any cadence makes.
const MAX_CHECKPOINTS: usize = 1 << 19;
const IMPOSSIBLE_CHUNK: &str = "names a chunk of an impossible size";

/// A manifest whose parts are known to agree with each other. It holds only its stored form.
pub struct Manifest {
    id: RecordingId,
    facts: Facts,
    stored: Bytes,
    pub(crate) version: u32,
    pub(crate) contents: StoredContents,
}

/// `docs/spec/machine.md`, section 5.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Facts {
    pub instructions: InstructionCount,
    pub inputs: u64,
    pub input_bytes: u64,
    pub outputs: u64,
    pub output_bytes: u64,
    /// In lower-case hexadecimal.
    pub output_sha256: String,
    pub end: Ending,
    /// The most nanoseconds by which an event's time is later than the host's clock was. Times never
    /// decrease, so that happens after the clock is set back. A filter by time must end this much later.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub clock_lead: u64,
    /// The counts and the hash above include what lies before it.
    #[serde(default, skip_serializing_if = "Start::is_zero")]
    pub start: Start,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Ending {
    Exit,
    Fault,
    /// The run had not ended when this length of it was saved.
    CutShort,
}

/// What each part of a recording takes in the store, in bytes.
/// A chunk that occurs twice is counted twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Sizes {
    pub program: u64,
    pub checkpoints: u64,
    pub inputs: u64,
    pub outputs: u64,
    pub index: u64,
    pub maps: u64,
}

/// What a manifest's body encodes, as a recorder writes it and a replay uses it. A change to it, or to
/// any type within it, needs a new `FORMAT_VERSION`.
#[derive(Clone, Debug, Serialize)]
pub(crate) struct Contents {
    pub(crate) instructions: InstructionCount,
    pub(crate) end: End,
    pub(crate) final_state: StateHash,
    pub(crate) output_sha256: [u8; 32],
    /// How many pages of memory the run ever used.
    pub(crate) pages: u32,
    pub(crate) program: Stream,
    pub(crate) states: Stream,
    pub(crate) checkpoints: Vec<Checkpoint>,
    pub(crate) inputs: Log,
    pub(crate) outputs: Log,
    pub(crate) maps: Maps,
    /// Whether these two follow is for [`write_ending`] to say.
    #[serde(skip)]
    pub(crate) clock_lead: u64,
    #[serde(skip)]
    pub(crate) start: Start,
    /// It is given by the version.
    #[serde(skip)]
    pub(crate) encoding: Encoding,
}

/// The events of one side.
#[derive(Clone, Debug, Serialize)]
pub(crate) struct Log {
    pub(crate) index: Arc<[Block]>,
    pub(crate) bytes: Stream,
}

/// The fields of [`Contents`], with the lists as they are stored.
#[derive(Debug)]
pub(crate) struct StoredContents {
    pub(crate) instructions: InstructionCount,
    pub(crate) end: End,
    pub(crate) final_state: StateHash,
    pub(crate) output_sha256: [u8; 32],
    pub(crate) pages: u32,
    pub(crate) program: StoredStream,
    pub(crate) states: StoredStream,
    pub(crate) checkpoints: StoredList<Checkpoint>,
    pub(crate) inputs: StoredLog,
    pub(crate) outputs: StoredLog,
    pub(crate) map_instructions: u64,
    pub(crate) tiles: StoredList<Tile>,
    pub(crate) clock_lead: u64,
    pub(crate) start: Start,
}

#[derive(Debug)]
pub(crate) struct StoredLog {
    pub(crate) index: StoredList<Block>,
    pub(crate) bytes: StoredStream,
}

#[derive(Debug)]
pub(crate) struct StoredStream {
    pub(crate) pieces: StoredList<Piece>,
    /// The offset of the first piece.
    first: u64,
    /// Including what lies before that.
    pub(crate) len: u64,
    is_within_limits: bool,
}

impl Manifest {
    pub fn parse(stored: &[u8]) -> Result<Manifest, Error> {
        Manifest::from_stored(Bytes::copy_from_slice(stored))
    }

    /// Like [`parse`](Self::parse), but it takes no memory beyond `stored`.
    pub fn from_stored(stored: Bytes) -> Result<Manifest, Error> {
        let damaged = |problem: &str| Error::damaged("the manifest", problem);
        if stored.len() as u64 > MAX_MANIFEST_BYTES {
            return Err(Error::TooLarge { what: "manifest", limit: MAX_MANIFEST_BYTES });
        }
        let (version, rest) = (stored.strip_prefix(MAGIC).and_then(<[u8]>::split_first_chunk))
            .ok_or_else(|| damaged("does not begin as a manifest should"))?;
        let version = u32::from_le_bytes(*version);
        if !(OLDEST_FORMAT_VERSION..=FORMAT_VERSION).contains(&version) {
            return Err(Error::Version(version));
        }
        let (body, _) = (rest.split_last_chunk::<32>())
            .filter(|(body, checksum)| blake3::hash(body) == **checksum)
            .ok_or_else(|| damaged("does not match its checksum: it was changed or cut short"))?;
        let decoder = Decoder::new(stored.slice(..HEADER_BYTES + body.len()), HEADER_BYTES);
        let contents =
            StoredContents::decode(decoder, version).ok_or_else(|| damaged("cannot be decoded"))?;
        contents.check().map_err(damaged)?;
        let (id, facts) = (RecordingId::of(&stored), contents.facts());
        Ok(Manifest { id, facts, stored, version, contents })
    }

    pub fn id(&self) -> RecordingId {
        self.id
    }

    /// The version of its recording's format.
    pub fn format(&self) -> u32 {
        self.version
    }

    pub fn stored(&self) -> &Bytes {
        &self.stored
    }

    pub fn facts(&self) -> &Facts {
        &self.facts
    }

    /// The times of the first event and of the last, if there are any. The first may be 0, so a run
    /// is dated by [`time_span`](Self::time_span).
    pub fn times(&self) -> Option<(Time, Time)> {
        let indexes = self.contents.indexes();
        let firsts = indexes.iter().filter_map(|index| Some(index.get(0)?.summary.times.first));
        let lasts = indexes.iter().filter_map(|index| Some(index.last()?.summary.times.last));
        Some((Time(firsts.min()?), Time(lasts.max()?)))
    }

    /// Every chunk of the recording, once each, in ascending order of hash.
    pub fn chunks(&self) -> Vec<Chunk> {
        self.chunk_set().iter().collect()
    }

    /// The same in a tenth of the memory.
    pub fn chunk_set(&self) -> ChunkSet {
        let (streams, indexes) = (self.contents.streams(), self.contents.indexes());
        let mut offsets = Vec::with_capacity(self.contents.counts().into_iter().sum());
        // A piece begins with its chunk, and a block or a tile with its piece.
        offsets.extend(streams.iter().flat_map(|stream| stream.pieces.offsets()));
        offsets.extend(indexes.iter().flat_map(|index| index.offsets()));
        offsets.extend(self.contents.tiles.offsets());
        ChunkSet::new(self.stored.clone(), offsets)
    }

    /// The chunks of the ELF file, without which no part of the recording opens.
    pub fn program_chunks(&self) -> Vec<Chunk> {
        self.contents.program.pieces.iter().map(|piece| piece.chunk).collect()
    }

    /// The size of all chunks together.
    pub fn stored_bytes(&self) -> u64 {
        self.chunk_set().iter().map(|chunk| chunk.size).sum()
    }

    /// Whether a machine that is restored to any checkpoint before `moment` knows every page that
    /// had been written by then.
    pub(crate) fn lists_used_pages_before(&self, moment: InstructionCount) -> bool {
        let checkpoints = self.contents.checkpoints.iter();
        let mut earlier = checkpoints.take_while(|checkpoint| checkpoint.instructions < moment);
        self.version > OLDEST_FORMAT_VERSION || earlier.all(|checkpoint| checkpoint.is_key)
    }

    /// What this value and its [`unpack`](Self::unpack) hold together.
    pub(crate) fn memory_bytes(&self) -> u64 {
        let [pieces, blocks, tiles] = self.contents.counts();
        let lists = pieces * (size_of::<Piece>() + size_of::<u64>())
            + blocks * size_of::<Block>()
            + tiles * size_of::<Tile>()
            + self.contents.checkpoints.len() * size_of::<Checkpoint>();
        (self.stored.len() + lists) as u64
    }

    /// Each list is made at its final size, and is not copied.
    pub(crate) fn unpack(&self) -> Contents {
        let stored = &self.contents;
        let log =
            |log: &StoredLog| Log { index: log.index.iter().collect(), bytes: log.bytes.unpack() };
        Contents {
            instructions: stored.instructions,
            end: stored.end,
            final_state: stored.final_state,
            output_sha256: stored.output_sha256,
            pages: stored.pages,
            program: stored.program.unpack(),
            states: stored.states.unpack(),
            checkpoints: stored.checkpoints.iter().collect(),
            inputs: log(&stored.inputs),
            outputs: log(&stored.outputs),
            maps: Maps {
                instructions: stored.map_instructions,
                tiles: stored.tiles.iter().collect(),
            },
            clock_lead: stored.clock_lead,
            start: stored.start,
            encoding: if self.version > VERSION_FOR_LEAD {
                Encoding::Words
            } else {
                Encoding::Lines
            },
        }
    }

    pub fn sizes(&self) -> Sizes {
        let size_of = |stream: &StoredStream| stream.pieces.iter().map(|it| it.chunk.size).sum();
        let [program, checkpoints, inputs, outputs] = self.contents.streams().map(size_of);
        let blocks = self.contents.indexes().into_iter().flat_map(StoredList::iter);
        let index = blocks.map(|block| block.piece.chunk.size).sum();
        let maps = self.contents.tiles.iter().map(|tile| tile.piece.chunk.size).sum();
        Sizes { program, checkpoints, inputs, outputs, index, maps }
    }
}

impl std::fmt::Debug for Manifest {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "Manifest({})", self.id)
    }
}

impl Contents {
    pub(crate) fn encode(&self) -> Vec<u8> {
        seal(self.version(), &self.body())
    }

    pub(crate) fn body(&self) -> Vec<u8> {
        let body = postcard::to_stdvec(self)
            .and_then(|body| write_ending(body, self.version(), self.clock_lead, self.start));
        body.expect("numbers always encode")
    }

    fn version(&self) -> u32 {
        let newest =
            if self.encoding == Encoding::Words { FORMAT_VERSION } else { VERSION_FOR_LEAD };
        version_of_length(newest, self.clock_lead)
    }

    pub(crate) fn log(&self, side: Side) -> &Log {
        match side {
            Side::Inputs => &self.inputs,
            Side::Outputs => &self.outputs,
        }
    }

    pub(crate) fn has_chunk(&self, hash: ChunkHash) -> bool {
        let streams = [&self.program, &self.states, &self.inputs.bytes, &self.outputs.bytes];
        let blocks = self.inputs.index.iter().chain(self.outputs.index.iter());
        let pieces = streams.into_iter().flat_map(Stream::pieces);
        let tiles = self.maps.tiles.iter().map(|tile| &tile.piece);
        pieces
            .chain(blocks.map(|block| &block.piece))
            .chain(tiles)
            .any(|piece| piece.chunk.hash == hash)
    }
}

impl StoredContents {
    fn decode(mut decoder: Decoder, version: u32) -> Option<StoredContents> {
        let has_maps = version >= FIRST_VERSION_WITH_MAPS;
        let mut contents = StoredContents {
            instructions: decoder.value()?,
            end: decoder.value()?,
            final_state: decoder.value()?,
            output_sha256: decoder.value()?,
            pages: decoder.value()?,
            program: StoredStream::decode(&mut decoder)?,
            states: StoredStream::decode(&mut decoder)?,
            checkpoints: decoder.list(|_| ())?,
            inputs: StoredLog::decode(&mut decoder)?,
            outputs: StoredLog::decode(&mut decoder)?,
            map_instructions: if has_maps { decoder.value()? } else { 0 },
            tiles: if has_maps { decoder.list(|_| ())? } else { decoder.absent_list() },
            clock_lead: match version >= VERSION_FOR_LEAD {
                true => decoder.value().filter(|&lead| {
                    lead <= MAX_CLOCK_LEAD && version_of_length(version, lead) == version
                })?,
                false => 0,
            },
            start: Start::default(),
        };
        if has_maps && !decoder.is_at_end() {
            let start = decoder.value().filter(Start::is_possible)?;
            contents.states.move_to(start.checkpoint_bytes);
            contents.inputs.bytes.move_to(start.input_bytes);
            contents.outputs.bytes.move_to(start.output_bytes);
            contents.start = start;
        }
        decoder.is_at_end().then_some(contents)
    }

    /// The same length without what lies before `start`. `None` unless it can begin there.
    pub(crate) fn starting_at(&self, start: Start) -> Option<StoredContents> {
        let dropped = Span { start: self.start.instructions, end: start.instructions };
        let mut tiles = 0..maps::tiles_within(self.map_instructions, self.tiles.iter(), dropped);
        let log = |log: &StoredLog, side| {
            let index = log.index.skip_while(|it| it.summary.instructions.last < dropped.end.0);
            Some(StoredLog { index, bytes: log.bytes.starting_at(start.bytes(side))? })
        };
        let contents = StoredContents {
            program: self.program.starting_at(0)?,
            states: self.states.starting_at(start.checkpoint_bytes)?,
            checkpoints: self.checkpoints.skip_while(|it| it.instructions < dropped.end),
            inputs: log(&self.inputs, Side::Inputs)?,
            outputs: log(&self.outputs, Side::Outputs)?,
            tiles: self.tiles.skip_while(|_| tiles.next().is_some()),
            start,
            ..*self
        };
        let counts = |contents: &StoredContents| {
            [Side::Inputs, Side::Outputs].map(|side| contents.events(side))
        };
        (contents.check().is_ok() && counts(&contents) == counts(self)).then_some(contents)
    }

    /// Including those before the start.
    fn events(&self, side: Side) -> u64 {
        let log = if side == Side::Inputs { &self.inputs } else { &self.outputs };
        log.index.last().map_or(self.start.events(side), |block| block.summary.numbers.last + 1)
    }

    fn streams(&self) -> [&StoredStream; 4] {
        [&self.program, &self.states, &self.inputs.bytes, &self.outputs.bytes]
    }

    fn indexes(&self) -> [&StoredList<Block>; 2] {
        [&self.inputs.index, &self.outputs.index]
    }

    /// Of the streams' pieces, of the indexes' blocks, and of the maps' tiles.
    fn counts(&self) -> [usize; 3] {
        let pieces = self.streams().iter().map(|stream| stream.pieces.len()).sum();
        [pieces, self.indexes().iter().map(|index| index.len()).sum(), self.tiles.len()]
    }

    fn facts(&self) -> Facts {
        Facts {
            instructions: self.instructions,
            inputs: self.events(Side::Inputs),
            input_bytes: self.inputs.bytes.len,
            outputs: self.events(Side::Outputs),
            output_bytes: self.outputs.bytes.len,
            output_sha256: hex::encode(self.output_sha256),
            end: match self.end {
                End::Exit { .. } => Ending::Exit,
                End::Fault(Fault::CutShort) => Ending::CutShort,
                End::Fault(_) => Ending::Fault,
            },
            clock_lead: self.clock_lead,
            start: self.start,
        }
    }

    /// Checks all that readers rely on without checking it again. That includes a bound on every
    /// number by which anybody loops or allocates: `FORMAT.md` lists them.
    fn check(&self) -> Result<(), &'static str> {
        require(self.streams().iter().all(|stream| stream.is_within_limits), IMPOSSIBLE_CHUNK)?;
        require(self.program.len <= MAX_PROGRAM_BYTES, "names too large a program")?;
        require(self.pages <= MEMORY_END / PAGE_SIZE as u32, "claims more pages than memory has")?;
        let fewest = u64::from(matches!(self.end, End::Exit { .. }));
        let span = Span { start: self.start.instructions, end: self.instructions };
        let possible = (fewest.max(span.start.0)..=MAX_INSTRUCTIONS).contains(&span.end.0)
            && span.len() <= MAX_SPAN_INSTRUCTIONS;
        require(possible, "claims an impossible number of instructions")?;
        self.check_checkpoints()?;
        let possible = maps::are_possible(self.map_instructions, self.tiles.iter(), span);
        require(possible, "lists write maps that the run cannot have")?;
        self.inputs.check(span, self.start.inputs, u64::from(self.pages) * PAGE_SIZE as u64)?;
        // An output may come from memory that was never written.
        self.outputs.check(span, self.start.outputs, MEMORY_END.into())
    }

    fn check_checkpoints(&self) -> Result<(), &'static str> {
        const TOO_FAR_APART: &str = "lists checkpoints too far apart";
        require(self.checkpoints.len() <= MAX_CHECKPOINTS, "lists too many checkpoints")?;
        let sizes = possible_sizes(self.pages);
        let Start { mut instructions, checkpoint_bytes: mut end, input_bytes, .. } = self.start;
        let is_at_start = |first: Checkpoint| first.is_key && first.instructions == instructions;
        let can_begin = self.start.is_zero() || self.checkpoints.get(0).is_some_and(is_at_start);
        require(can_begin, "begins at no key checkpoint")?;
        let (mut chain_limit, mut earliest) = (chain_allowance(0), instructions.0.max(1));
        for checkpoint in self.checkpoints.iter() {
            let in_order = earliest <= checkpoint.instructions.0
                && end < checkpoint.end
                && input_bytes <= checkpoint.input_position.0;
            require(in_order, "lists checkpoints out of order")?;
            let within = checkpoint.instructions < self.instructions
                && checkpoint.end <= self.states.len
                && checkpoint.input_position.0 <= self.inputs.bytes.len;
            require(within, "lists a checkpoint past the end of the run")?;
            if checkpoint.is_key {
                chain_limit = checkpoint.end + chain_allowance(checkpoint.end - end);
            }
            require(checkpoint.end <= chain_limit, "lists too many deltas after one key")?;
            let size = checkpoint.end - end;
            require(sizes.contains(&size), "lists a checkpoint of an impossible size")?;
            require(
                checkpoint.instructions.0 - instructions.0 <= MAX_CHECKPOINT_GAP,
                TOO_FAR_APART,
            )?;
            (instructions, end) = (checkpoint.instructions, checkpoint.end);
            earliest = instructions.0 + 1;
        }
        require(self.instructions.0 - instructions.0 <= MAX_CHECKPOINT_GAP, TOO_FAR_APART)?;
        // A checkpoint at the very end of a run is stored, but not listed.
        require(self.states.len - end <= *sizes.end(), "lists bytes that belong to no checkpoint")
    }
}

impl StoredStream {
    fn decode(decoder: &mut Decoder) -> Option<StoredStream> {
        let (mut len, mut is_within_limits) = (0, true);
        let pieces = decoder.list(|piece: &Piece| {
            len += u64::from(piece.len);
            is_within_limits &= piece.is_within_limits();
        })?;
        Some(StoredStream { pieces, first: 0, len, is_within_limits })
    }

    /// For a stream that has just been decoded.
    fn move_to(&mut self, first: u64) {
        (self.first, self.len) = (first, first + self.len);
    }

    /// `None` unless a piece begins at `first`, or the stream ends there.
    fn starting_at(&self, first: u64) -> Option<StoredStream> {
        let mut offset = self.first;
        let pieces = self.pieces.skip_while(|piece| {
            let is_dropped = offset < first;
            offset += if is_dropped { piece.len.into() } else { 0 };
            is_dropped
        });
        (offset == first).then_some(StoredStream { pieces, first, ..*self })
    }

    pub(crate) fn unpack(&self) -> Stream {
        Stream::new(self.first, self.pieces.iter().collect())
    }
}

impl StoredLog {
    fn decode(decoder: &mut Decoder) -> Option<StoredLog> {
        Some(StoredLog { index: decoder.list(|_| ())?, bytes: StoredStream::decode(decoder)? })
    }

    fn check(&self, span: Span, first_number: u64, longest: u64) -> Result<(), &'static str> {
        let (mut number, mut position) = (first_number, self.bytes.first);
        let (mut instruction, mut time) = (span.start.0, 0);
        for block @ Block { piece, summary } in self.index.iter() {
            require(piece.is_within_limits(), IMPOSSIBLE_CHUNK)?;
            let ranges = [summary.numbers, summary.positions, summary.instructions, summary.times];
            let ascends = |range: &Range| range.first <= range.last;
            let in_order = ranges.iter().chain(summary.channels.iter().flatten()).all(ascends)
                && summary.numbers.first == number
                && summary.positions.first == position
                && summary.instructions.first >= instruction
                && summary.times.first >= time;
            require(in_order, "lists events out of order")?;
            let possible = summary.numbers.last - number < MAX_BLOCK_EVENTS
                && summary.positions.last < self.bytes.len
                && summary.instructions.last < span.end.0
                && summary.channels != [None; 2]
                && (1..=longest).contains(&summary.longest.into())
                && block.is_possible();
            require(possible, "lists events that cannot have happened")?;
            (number, position) = (summary.numbers.last + 1, summary.positions.last + 1);
            (instruction, time) = (summary.instructions.last + 1, summary.times.last);
        }
        require(position == self.bytes.len, "lists bytes that belong to no event")
    }
}

/// The version of a length with this lead, in a run whose later lengths have `later_version`.
pub(crate) fn version_of_length(later_version: u32, clock_lead: u64) -> u32 {
    later_version - u32::from(later_version == VERSION_FOR_LEAD && clock_lead == 0)
}

/// Adds the fields that follow the maps.
pub(crate) fn write_ending<W: Write>(
    mut body: W,
    version: u32,
    clock_lead: u64,
    start: Start,
) -> postcard::Result<W> {
    if version >= VERSION_FOR_LEAD {
        body = postcard::to_io(&clock_lead, body)?;
    }
    if start.is_zero() { Ok(body) } else { postcard::to_io(&start, body) }
}

/// Puts the header before an encoded [`Contents`], and the checksum after it.
pub(crate) fn seal(version: u32, body: &[u8]) -> Vec<u8> {
    [MAGIC, &version.to_le_bytes()[..], body, blake3::hash(body).as_bytes()].concat()
}

fn is_zero(number: &u64) -> bool {
    *number == 0
}

fn require(condition: bool, problem: &'static str) -> Result<(), &'static str> {
    if condition { Ok(()) } else { Err(problem) }
}
