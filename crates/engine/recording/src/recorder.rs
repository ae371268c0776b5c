//! The recorder.
//!
//! The calling thread runs the guest and fills buffers. Compressing, hashing and storing them
//! happens elsewhere, and holds the guest up only when the store cannot keep pace.

mod cadence;
mod world;

use std::{
    ops::ControlFlow,
    sync::{Arc, mpsc},
    thread::JoinHandle,
};

use bytes::Bytes;
use contrail_jit::Native;
use contrail_machine::{End, Fault, InstructionCount, Machine, Memory, Program, Time};
use object_store::{ObjectStore, memory::InMemory};
use sha2::{Digest, Sha256};

pub use cadence::Cadence;

use crate::{
    Error, MANIFEST_NAME, Manifest, Message, Messages, Recording, Traffic,
    checkpoint::CheckpointWriter,
    elf::ElfFile,
    manifest::{Contents, MAX_INSTRUCTIONS, MAX_PROGRAM_BYTES},
    storage::Storage,
    stream::StreamWriter,
    uploader::Uploader,
};
use cadence::Schedule;
use world::LiveWorld;

/// How often the recorder reports progress, and looks for a failed upload.
const SLICE_INSTRUCTIONS: u64 = 1 << 24;
const MAX_OUTPUT_CHUNKS_TO_HASH: usize = 4;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Options {
    pub cadence: Cadence,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Progress {
    pub instructions: InstructionCount,
    pub now: Time,
    pub input_bytes: u64,
    pub output_bytes: u64,
    pub stored_bytes: u64,
}

struct Recorder<'a> {
    machine: Machine,
    world: LiveWorld<'a>,
    checkpoints: CheckpointWriter,
    schedule: Schedule,
}

impl Options {
    /// A checkpoint at each multiple of `instructions`; 0 counts as 1.
    pub fn checkpoint_every(instructions: u64) -> Options {
        let instructions = instructions.try_into().unwrap_or(std::num::NonZeroU64::MIN);
        Options { cadence: Cadence::Instructions(instructions) }
    }
}

/// Runs the guest to its end, and stores the run at the root of `store`.
///
/// `progress` is called many times a second, and may cancel. The manifest is written once all
/// else is stored, so a failure leaves at most some chunks, which are not a recording.
pub fn record(
    store: Arc<dyn ObjectStore>,
    elf: &[u8],
    traffic: &mut dyn Traffic,
    options: &Options,
    progress: &mut dyn FnMut(Progress) -> ControlFlow<()>,
) -> Result<Recording, Error> {
    if elf.len() as u64 > MAX_PROGRAM_BYTES {
        return Err(Error::TooLarge { what: "ELF file", limit: MAX_PROGRAM_BYTES });
    }
    let program = Arc::new(Program::load(elf)?);
    let storage = Storage::new(store);
    refuse_to_overwrite(&storage)?;

    let (output_bytes, output_hash) = hashed_stream()?;
    let mut recorder = Recorder {
        machine: Machine::new(program.clone(), Memory::new().map_err(Error::host)?),
        world: LiveWorld::new(traffic, Uploader::new(&storage), output_bytes),
        checkpoints: CheckpointWriter::new(program.clone())?,
        schedule: Schedule::new(options.cadence),
    };
    // The program goes first, so that a store that cannot be written fails the run at once.
    let mut stored_program = StreamWriter::default();
    stored_program.write(elf, &mut recorder.world.uploader)?;
    stored_program.cut(&mut recorder.world.uploader)?;
    let end = recorder.run(progress)?;
    let stored = recorder.finish(end, stored_program, output_hash)?.encode();

    let manifest = Manifest::parse(&stored)?;
    refuse_to_overwrite(&storage)?;
    storage.put(MANIFEST_NAME.into(), stored).wait()?;
    let mut file = ElfFile::with_capacity(elf.len())?;
    file.append(elf);
    Ok(Recording::new(storage, manifest, file, &program))
}

/// Records into a store of its own, which lives as long as the recording.
pub fn record_in_memory(
    elf: &[u8],
    messages: impl IntoIterator<Item = Message>,
    options: &Options,
) -> Result<Recording, Error> {
    let store = Arc::new(InMemory::new());
    record(store, elf, &mut Messages::new(messages), options, &mut |_| ControlFlow::Continue(()))
}

impl Recorder<'_> {
    fn run(&mut self, progress: &mut dyn FnMut(Progress) -> ControlFlow<()>) -> Result<End, Error> {
        let Recorder { machine, world, checkpoints, schedule } = self;
        let native = Native::of(machine.program());
        let mut slice_end = InstructionCount(SLICE_INSTRUCTIONS);
        loop {
            let until = slice_end.min(schedule.latest());
            if let Some(end) = machine.run(until, world, &mut native.plain(schedule))? {
                return Ok(end);
            }
            let instructions = machine.cpu.instructions;
            if schedule.is_due(instructions) {
                checkpoints.write(machine, &mut world.uploader)?;
                schedule.taken(instructions, checkpoints.count());
            }
            if instructions == slice_end {
                slice_end.0 += SLICE_INSTRUCTIONS;
                world.uploader.check()?;
                let report = Progress {
                    instructions,
                    now: world.now,
                    input_bytes: machine.cpu.input_position.0,
                    output_bytes: machine.cpu.output_position.0,
                    stored_bytes: world.uploader.stored_bytes(),
                };
                if progress(report).is_break() {
                    return Err(Error::Cancelled);
                }
                if world.traffic.has_lost_patience() || slice_end.0 > MAX_INSTRUCTIONS {
                    return Ok(End::Fault(Fault::Stopped));
                }
            }
        }
    }

    fn finish(
        self,
        end: End,
        program: StreamWriter,
        output_hash: JoinHandle<[u8; 32]>,
    ) -> Result<Contents, Error> {
        let Recorder { mut machine, mut world, checkpoints, .. } = self;
        world.finish()?;
        let (mut checkpoints, states, final_state) =
            checkpoints.finish(&mut machine, &mut world.uploader)?;
        let instructions = machine.cpu.instructions;
        // A checkpoint just before a fault has nothing after it to replay.
        checkpoints.retain(|checkpoint| checkpoint.instructions < instructions);
        let uploaded = world.uploader.finish()?;
        let (inputs, outputs) =
            (world.inputs.into_log(&uploaded), world.outputs.into_log(&uploaded));
        Ok(Contents {
            instructions,
            end,
            final_state,
            output_sha256: output_hash.join().expect("hashing does not panic"),
            pages: machine.memory.used_pages().len() as u32,
            program: program.into_stream(&uploaded),
            states: states.into_stream(&uploaded),
            checkpoints,
            inputs,
            outputs,
        })
    }
}

fn refuse_to_overwrite(storage: &Storage) -> Result<(), Error> {
    storage.fetch_manifest().wait()?.map_or(Ok(()), |_| Err(Error::Exists))
}

/// A writer, and a thread that gives the SHA-256 of its bytes once the writer is gone.
fn hashed_stream() -> Result<(StreamWriter, JoinHandle<[u8; 32]>), Error> {
    let (listener, chunks) = mpsc::sync_channel::<Bytes>(MAX_OUTPUT_CHUNKS_TO_HASH);
    let hash = || chunks.into_iter().fold(Sha256::new(), Sha256::chain_update).finalize().into();
    let thread = std::thread::Builder::new().name("output-hash".into()).spawn(hash);
    Ok((StreamWriter::with_listener(listener), thread.map_err(Error::host)?))
}
