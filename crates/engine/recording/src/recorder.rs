//! The recorder.
//!
//! The calling thread runs the guest and fills buffers. Compressing, hashing and storing them
//! happens elsewhere, and holds the guest up only when the store cannot keep pace.

mod cadence;
mod draft;
mod world;

use std::{
    ops::ControlFlow,
    sync::{Arc, mpsc},
    time::{Duration, Instant},
};

use contrail_jit::Native;
use contrail_machine::{End, Fault, InstructionCount, Machine, Memory, Program, Time};
use object_store::{ObjectStore, memory::InMemory};

pub use cadence::Cadence;
pub(crate) use draft::HashWork;

use crate::{
    Error, Manifest, Message, Messages, Recording, Traffic,
    checkpoint::CheckpointWriter,
    elf::ElfFile,
    manifest::{MAX_INSTRUCTIONS, MAX_PROGRAM_BYTES},
    storage::Storage,
    stream::StreamWriter,
    uploader::Uploader,
};
use cadence::{Schedule, saves_at, slowdown};
use draft::{Committer, Draft, output_hasher, refuse_to_overwrite};
use world::{Interruption, LiveWorld};

/// How often the recorder reports progress, and looks for a failed upload.
const SLICE_INSTRUCTIONS: u64 = 1 << 24;

/// Hears from a continuous recorder, on threads other than the guest's.
pub type Listener = Box<dyn Fn(Notice<'_>) + Send + Sync>;

#[derive(Clone, Copy, Debug)]
pub enum Notice<'a> {
    /// The store has acknowledged this length of the run.
    Saved(&'a Manifest),
    /// A write has failed. The run goes on, and what it stores waits in memory.
    Retrying(&'a Error),
}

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
    /// It is dropped first, since it needs the world's uploader for its last draft.
    committer: Committer,
    machine: Machine,
    world: LiveWorld<'a>,
    program: StreamWriter,
    checkpoints: CheckpointWriter,
    schedule: Schedule,
    output_hasher: mpsc::SyncSender<HashWork>,
    is_continuous: bool,
    /// Set if the host's clock decides on checkpoints, and not the run's.
    host_span: Option<Duration>,
    /// Set if waiting this long for traffic brings a checkpoint too.
    waiting_span: Option<Duration>,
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
    record_with(store, elf, traffic, options, progress, None)
}

/// Like [`record`], but each checkpoint also stores a manifest of the run so far, which says that it
/// is cut short. So a failure leaves the last of those.
///
/// A store that fails is tried again for twenty minutes, and the guest runs on until 1 GiB waits for
/// it. If it refuses the token, those minutes begin only once the guest waits.
///
/// With live traffic, a span of time is measured by the host's clock, so that a guest that has
/// fallen idle is saved too. With piped traffic, a span also ends once the guest has waited that long.
pub fn record_continuously(
    store: Arc<dyn ObjectStore>,
    elf: &[u8],
    traffic: &mut dyn Traffic,
    options: &Options,
    progress: &mut dyn FnMut(Progress) -> ControlFlow<()>,
    listener: Listener,
) -> Result<Recording, Error> {
    record_with(store, elf, traffic, options, progress, Some(listener))
}

fn record_with(
    store: Arc<dyn ObjectStore>,
    elf: &[u8],
    traffic: &mut dyn Traffic,
    options: &Options,
    progress: &mut dyn FnMut(Progress) -> ControlFlow<()>,
    listener: Option<Listener>,
) -> Result<Recording, Error> {
    if elf.len() as u64 > MAX_PROGRAM_BYTES {
        return Err(Error::TooLarge { what: "ELF file", limit: MAX_PROGRAM_BYTES });
    }
    let program = Arc::new(Program::load(elf)?);
    let storage = Storage::new(store);
    refuse_to_overwrite(&storage)?;

    let is_continuous = listener.is_some();
    let (cadence, host_span, waiting_span) = match options.cadence {
        Cadence::Time { span, max_instructions, .. }
            if is_continuous && traffic.real_time().is_some() =>
        {
            (Options::checkpoint_every(max_instructions).cadence, Some(span), None)
        }
        // Its messages carry their own times, which stand still during a silence.
        Cadence::Time { span, .. } if is_continuous && traffic.can_fall_silent() => {
            (options.cadence, None, Some(span))
        }
        cadence => (cadence, None, None),
    };
    let (uploader, output_hasher) = (Uploader::new(&storage, listener), output_hasher()?);
    let mut recorder = Recorder {
        committer: Committer::start(uploader.writer().clone())?,
        machine: Machine::new(program.clone(), Memory::new().map_err(Error::host)?),
        world: LiveWorld::new(
            traffic,
            uploader,
            StreamWriter::with_listener(output_hasher.clone()),
        ),
        program: StreamWriter::default(),
        checkpoints: CheckpointWriter::new(program.clone())?,
        schedule: Schedule::new(cadence),
        output_hasher,
        is_continuous,
        host_span,
        waiting_span,
    };
    // The program goes first, so that a store that cannot be written shows at once.
    recorder.program.write(elf, &mut recorder.world.uploader)?;
    recorder.program.cut(&mut recorder.world.uploader)?;
    let end = recorder.run(progress)?;
    // A pipe may stay open for good, so the end of the run must not wait for the end of the traffic.
    let saves_first = is_continuous && recorder.world.traffic.can_fall_silent();
    if !saves_first {
        recorder.world.traffic.finish()?;
    }
    let last = recorder.draft(end)?;
    let manifest = recorder.committer.finish(last)?;
    if saves_first {
        recorder.world.traffic.finish()?;
    }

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
        let native = Native::of(self.machine.program());
        let mut slice_end = InstructionCount(SLICE_INSTRUCTIONS);
        self.set_timer();
        loop {
            let until = slice_end.min(self.schedule.latest());
            let outcome =
                self.machine.run(until, &mut self.world, &mut native.plain(&mut self.schedule));
            let was_kept_waiting = match outcome {
                Ok(Some(end)) => return Ok(end),
                Ok(None) | Err(Interruption::CheckpointDue) => false,
                Err(Interruption::KeptWaiting) => true,
                Err(Interruption::Failed(error)) => return Err(error),
            };
            let instructions = self.machine.cpu.instructions;
            let is_overdue =
                self.world.next_checkpoint.is_some_and(|(_, due)| Instant::now() >= due);
            if was_kept_waiting || is_overdue || self.schedule.is_due(instructions) {
                self.take_checkpoint()?;
            }
            if instructions == slice_end {
                slice_end.0 += SLICE_INSTRUCTIONS;
                self.world.uploader.check()?;
                let report = Progress {
                    instructions,
                    now: self.world.now,
                    input_bytes: self.machine.cpu.input_position.0,
                    output_bytes: self.machine.cpu.output_position.0,
                    stored_bytes: self.world.uploader.stored_bytes(),
                };
                if progress(report).is_break() {
                    return Err(Error::Cancelled);
                }
                if self.world.traffic.has_lost_patience() || slice_end.0 > MAX_INSTRUCTIONS {
                    return Ok(End::Fault(Fault::Stopped));
                }
            }
        }
    }

    fn take_checkpoint(&mut self) -> Result<(), Error> {
        assert!(self.checkpoints.last() < self.machine.cpu.instructions, "checkpoints ascend");
        self.checkpoints.write(&mut self.machine, &mut self.world.uploader)?;
        self.schedule.taken(self.machine.cpu.instructions, self.checkpoints.count());
        self.set_timer();
        if self.is_continuous && saves_at(self.checkpoints.count()) {
            let draft = self.draft(End::Fault(Fault::CutShort))?;
            self.committer.submit(draft);
        }
        Ok(())
    }

    fn set_timer(&mut self) {
        let slowdown = slowdown(self.checkpoints.count());
        let span = self.host_span.map(|span| span.saturating_mul(slowdown));
        let due = span.and_then(|span| Instant::now().checked_add(span));
        self.world.next_checkpoint = due.map(|due| (self.checkpoints.last(), due));
        self.world.patience =
            self.waiting_span.map(|span| (self.checkpoints.last(), span.saturating_mul(slowdown)));
    }

    /// Sends all that is buffered on its way.
    fn draft(&mut self, end: End) -> Result<Draft, Error> {
        let LiveWorld { uploader, inputs, outputs, .. } = &mut self.world;
        let (inputs, outputs) = (inputs.draft(uploader)?, outputs.draft(uploader)?);
        let (checkpoints, states, final_state) =
            self.checkpoints.draft(&mut self.machine, uploader)?;
        let (reply, output_sha256) = mpsc::channel();
        self.output_hasher.send(HashWork::Report(reply)).expect("the hasher outlives its senders");
        Ok(Draft {
            instructions: self.machine.cpu.instructions,
            end,
            final_state,
            output_sha256,
            pages: self.machine.memory.used_pages().len() as u32,
            program: self.program.draft(uploader)?,
            states,
            checkpoints,
            inputs,
            outputs,
        })
    }
}
