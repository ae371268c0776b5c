//! An open recording.

use std::{fmt::Debug, ops::Range, path::Path, sync::Arc};

use bytes::Bytes;
use contrail_jit::Native;
use contrail_machine::{End, InstructionCount, LoadError, PAGE_SIZE, Program};
use object_store::ObjectStore;
use tokio_util::sync::CancellationToken;

use crate::{
    ChunkHash, Error, Facts, MANIFEST_NAME, Manifest, RecordingId, Side,
    elf::ElfFile,
    manifest::{Contents, Log},
    memo::IndexMemos,
    storage::{Storage, block_on},
    stream::{CHUNKS_AHEAD, Piece, StreamReader},
    unpacking::{CHUNKS_UNPACKED_AHEAD, Meeting},
};

/// For each page: its hash in a table that may be half empty or growing, and lists of pages.
const BOOKKEEPING_BYTES_PER_PAGE: u64 = 128;
/// The table of page states and a decompressor.
const FIXED_REPLAY_BYTES: u64 = 1 << 20;

/// Cheap to clone. It holds the manifest and the program, and fetches all else when asked.
#[derive(Clone, Debug)]
pub struct Recording {
    shared: Arc<Shared>,
    storage: Storage,
}

#[derive(Debug)]
struct Shared {
    manifest: Manifest,
    contents: Contents,
    elf: ElfFile,
    /// The program, and its native code for as long as the recording is open.
    native: Native,
    meeting: Meeting,
    memos: IndexMemos,
}

impl Recording {
    /// `store` is rooted at the recording. Later requests run on the caller's tokio runtime if it
    /// has several threads, and otherwise on one that this crate keeps.
    pub async fn open(store: Arc<dyn ObjectStore>) -> Result<Recording, Error> {
        Recording::open_within(store, u64::MAX).await
    }

    /// Like [`open`](Self::open), but a recording whose [`memory_bytes`](Self::memory_bytes) would
    /// pass `limit` is refused, before its program takes that much.
    pub async fn open_within(store: Arc<dyn ObjectStore>, limit: u64) -> Result<Recording, Error> {
        Recording::open_in(Storage::new(store), limit).await
    }

    /// For a process that reaches the recording through another one's [`store`](Self::store), and is
    /// to hold as much as that one would.
    pub fn open_blocking(
        store: Arc<dyn ObjectStore>,
        requests_at_once: usize,
    ) -> Result<Recording, Error> {
        let mut storage = Storage::new(store);
        storage.requests_at_once = requests_at_once.max(1);
        block_on(Recording::open_in(storage, u64::MAX))
    }

    /// For work that nobody may want any more. Once `stop` is cancelled, whatever needs a further
    /// chunk fails as [`Error::Cancelled`]. Earlier clones are not affected.
    pub fn until(mut self, stop: CancellationToken) -> Recording {
        self.storage.stop = Some(stop);
        self
    }

    /// `payment` is dropped with the last later clone, and the last reader that came from one.
    pub fn holding(mut self, payment: Arc<dyn Debug + Send + Sync>) -> Recording {
        self.storage.payment = Some(payment);
        self
    }

    /// Its objects, unchecked.
    pub fn store(&self) -> Arc<dyn ObjectStore> {
        self.storage.store.clone()
    }

    /// How many chunks a restore asks for before it has the first.
    pub fn requests_at_once(&self) -> usize {
        self.storage.requests_at_once
    }

    pub fn open_folder(path: &Path) -> Result<Recording, Error> {
        block_on(Recording::open_in(Storage::folder(path)?, u64::MAX))
    }

    async fn open_in(storage: Storage, limit: u64) -> Result<Recording, Error> {
        let stored = storage.fetch_manifest().join().await?.ok_or(Error::Missing)?;
        let reader = storage.clone();
        storage.compute(move || Recording::load(reader, stored, limit)).join().await
    }

    fn load(storage: Storage, stored_manifest: Bytes, limit: u64) -> Result<Recording, Error> {
        let too_large = || Error::TooLarge { what: "recording's program, in memory,", limit };
        let manifest = Manifest::from_stored(stored_manifest)?;
        let left = limit.checked_sub(manifest.memory_bytes()).ok_or_else(too_large)?;

        let contents = manifest.unpack();
        let stream = &contents.program;
        let mut reader = StreamReader::new(&storage, stream, "the program");
        reader.seek(0..stream.len());
        let mut elf = ElfFile::with_capacity(stream.len() as usize)?;
        while reader.offset() < stream.len() {
            elf.append(reader.read_some(usize::MAX)?);
            if elf.memory_bytes() > left {
                return Err(too_large());
            }
        }
        let program = match Program::load_within(elf.bytes(), left - elf.memory_bytes()) {
            Ok(program) => program,
            Err(LoadError::TooHeavy(_)) => return Err(too_large()),
            Err(error) => {
                return Err(Error::damaged("the program", format!("cannot be loaded: {error}")));
            }
        };
        if program.pages() > contents.pages as usize {
            return Err(Error::damaged(
                "the manifest",
                "claims fewer pages than its program loads",
            ));
        }
        let recording = Recording::new(storage, manifest, contents, elf, &Arc::new(program));
        if recording.memory_bytes() > limit {
            return Err(too_large());
        }
        Ok(recording)
    }

    pub(crate) fn new(
        storage: Storage,
        manifest: Manifest,
        contents: Contents,
        elf: ElfFile,
        program: &Arc<Program>,
    ) -> Recording {
        let instructions = contents.instructions.0.saturating_sub(contents.start.instructions.0);
        let (native, meeting) = (Native::of(program).for_run_of(instructions), Meeting::default());
        let shared =
            Shared { manifest, contents, elf, native, meeting, memos: IndexMemos::default() };
        Recording { shared: Arc::new(shared), storage }
    }

    /// What keeping the recording open costs: its manifest, its ELF file with the symbols in it, and its
    /// program. It does not change. A process that replays it takes [`native_bytes`](Self::native_bytes)
    /// besides, and [`memory_needed`](Self::memory_needed) for each replay.
    pub fn memory_bytes(&self) -> u64 {
        self.shared.manifest.memory_bytes()
            + self.shared.elf.memory_bytes()
            + self.program().memory_bytes()
    }

    /// About what the native code takes that replays compile for the program.
    pub fn native_bytes(&self) -> u64 {
        self.shared.native.memory_bytes() - self.program().memory_bytes()
    }

    pub fn id(&self) -> RecordingId {
        self.shared.manifest.id()
    }

    pub fn facts(&self) -> &Facts {
        self.shared.manifest.facts()
    }

    pub fn manifest(&self) -> &Manifest {
        &self.shared.manifest
    }

    /// Whether this is the name of its manifest, or of one of its chunks.
    pub fn names(&self, object: &str) -> bool {
        let hash = object.rsplit('/').next().and_then(|hash| hash.parse::<ChunkHash>().ok());
        match hash.filter(|hash| hash.name() == object) {
            Some(hash) => self.contents().has_chunk(hash),
            None => object == MANIFEST_NAME,
        }
    }

    /// The exit code, or the fault.
    pub fn end(&self) -> End {
        self.contents().end
    }

    /// The guest's ELF file, as it was given to the recorder.
    pub fn elf(&self) -> &[u8] {
        self.shared.elf.bytes()
    }

    pub fn program(&self) -> &Arc<Program> {
        self.shared.native.program()
    }

    pub(crate) fn native(&self) -> &Native {
        &self.shared.native
    }

    /// Ascending from the start, and each below the run's length: so a run of no instructions has none.
    pub fn checkpoints(&self) -> Vec<InstructionCount> {
        let Contents { instructions, checkpoints, .. } = self.contents();
        let start = (instructions.0 > 0 && self.start().is_zero()).then_some(InstructionCount(0));
        start
            .into_iter()
            .chain(checkpoints.iter().map(|checkpoint| checkpoint.instructions))
            .collect()
    }

    /// Of the pages of memory that the run has ever used.
    pub fn guest_bytes(&self) -> u64 {
        u64::from(self.contents().pages) * PAGE_SIZE as u64
    }

    /// The most bytes that one [`Replay`](crate::Replay) may hold: guest pages and buffers.
    pub fn memory_needed(&self) -> u64 {
        let Contents { pages, states, checkpoints, inputs, outputs, .. } = self.contents();
        let index = |log: &Log| log.index.iter().map(|block| block.piece).collect::<Vec<_>>();
        let longest_input = inputs.index.iter().map(|block| block.summary.longest).max();
        let mut start = states.first();
        let chains = checkpoints.chunk_by(|_, next| !next.is_key).filter_map(<[_]>::last);
        let chains = chains.map(|last| std::mem::replace(&mut start, last.end)..last.end);
        let restoring = |chain: Range<u64>| {
            buffer_bytes(
                states.pieces_of(&chain),
                1 + CHUNKS_UNPACKED_AHEAD,
                self.storage().requests_at_once,
            )
        };
        FIXED_REPLAY_BYTES
            + u64::from(*pages) * (PAGE_SIZE as u64 + BOOKKEEPING_BYTES_PER_PAGE)
            + u64::from(longest_input.unwrap_or(0))
            + chains.map(restoring).max().unwrap_or(0)
            + buffer_bytes(inputs.bytes.pieces(), 1, 1 + CHUNKS_AHEAD)
            + buffer_bytes(&index(inputs), 1, 1 + CHUNKS_AHEAD)
            + buffer_bytes(&index(outputs), 1, 1 + CHUNKS_AHEAD)
    }

    pub(crate) fn contents(&self) -> &Contents {
        &self.shared.contents
    }

    pub(crate) fn memos(&self) -> &IndexMemos {
        &self.shared.memos
    }

    pub(crate) fn storage(&self) -> &Storage {
        &self.storage
    }

    pub(crate) fn state_reader(&self, range: Range<u64>) -> StreamReader {
        let stream = &self.contents().states;
        StreamReader::eager(self.storage(), &self.shared.meeting, stream, "a checkpoint", range)
    }

    pub(crate) fn log_reader(&self, side: Side) -> StreamReader {
        let stream = &self.contents().log(side).bytes;
        StreamReader::new(self.storage(), stream, "the log of events")
    }
}

/// The most that a reader of these pieces holds, with so many unpacked and so many on their way.
fn buffer_bytes(pieces: &[Piece], unpacked: usize, requested: usize) -> u64 {
    let sizes = || pieces.iter().map(|piece| piece.chunk.size);
    let longest = pieces.iter().map(|piece| u64::from(piece.len)).max().unwrap_or(0);
    let stored = (sizes().max().unwrap_or(0) * requested as u64).min(sizes().sum());
    longest * pieces.len().min(unpacked) as u64 + stored
}
