//! The recorder.
//!
//! The calling thread runs the guest and fills buffers. Compressing, hashing and storing them
//! happens elsewhere, and holds the guest up only when the store cannot keep pace.

mod cadence;
mod draft;
#[cfg(test)]
mod tests;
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
    manifest::{MAX_INSTRUCTIONS, MAX_MANIFEST_BYTES, MAX_PROGRAM_BYTES},
    storage::Storage,
    stream::StreamWriter,
    tail::OpenChunks,
    uploader::Uploader,
};
use cadence::{DEFAULT_SPAN, MAX_EXACT_SAVES, Schedule, saves_at, silence_slowdown, slowdown};
use draft::{Committer, Draft, output_hasher, refuse_to_overwrite};
use world::{Interruption, LiveWorld};

/// How often the recorder reports progress, and looks for a failed upload.
const SLICE_INSTRUCTIONS: u64 = 1 << 24;
/// A manifest keeps this free for its header, and for what a run can add before it is stopped: an
/// event and a checkpoint of 2 GiB each take 21 KB.
const MANIFEST_RESERVE_BYTES: u64 = 64 << 10;

/// Hears from a continuous recorder, on threads other than the guest's.
pub type Listener = Box<dyn Fn(Notice<'_>) + Send + Sync>;

#[derive(Clone, Copy, Debug)]
pub enum Notice<'a> {
    /// The store has acknowledged this length of the run.
    Saved(&'a Manifest),
    /// It has kept a length, but has lost or damaged an earlier chunk. The run goes on.
    KeptWithDamage(&'a Error),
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

/// What a continuous recorder reaches only after days.
#[derive(Clone, Copy)]
struct Limits {
    manifest_bytes: u64,
    exact_saves: usize,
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
    /// Set if it is continuous.
    limits: Option<Limits>,
    /// Where the last length ends.
    saved: InstructionCount,
    /// How many lengths were saved because the guest was kept waiting.
    silences: usize,
    /// Set if the host's clock decides on checkpoints, and not the run's.
    host_span: Option<Duration>,
    /// Set if waiting this long for traffic brings a save.
    waiting_span: Option<Duration>,
}

impl Limits {
    const DEFAULT: Limits =
        Limits { manifest_bytes: MAX_MANIFEST_BYTES, exact_saves: MAX_EXACT_SAVES };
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
/// is cut short. So a failure leaves the last of those. If the traffic is flawed or the manifest is
/// full, the run is saved up to there before the error is returned.
///
/// If the store fails, the guest runs on until 1 GiB waits for it. The store is tried again until
/// twenty minutes after that, or after the end of the run.
///
/// With live traffic, a span of time is measured by the host's clock, so that a guest that has
/// fallen idle is saved too. With piped traffic, the run is also saved once the guest has waited for
/// a span. That takes no checkpoint, and changes no later manifest.
pub fn record_continuously(
    store: Arc<dyn ObjectStore>,
    elf: &[u8],
    traffic: &mut dyn Traffic,
    options: &Options,
    progress: &mut dyn FnMut(Progress) -> ControlFlow<()>,
    listener: Listener,
) -> Result<Recording, Error> {
    record_with(store, elf, traffic, options, progress, Some((listener, Limits::DEFAULT)))
}

fn record_with(
    store: Arc<dyn ObjectStore>,
    elf: &[u8],
    traffic: &mut dyn Traffic,
    options: &Options,
    progress: &mut dyn FnMut(Progress) -> ControlFlow<()>,
    continuous: Option<(Listener, Limits)>,
) -> Result<Recording, Error> {
    if elf.len() as u64 > MAX_PROGRAM_BYTES {
        return Err(Error::TooLarge { what: "ELF file", limit: MAX_PROGRAM_BYTES });
    }
    let program = Arc::new(Program::load(elf)?);
    let storage = Storage::new(store);
    refuse_to_overwrite(&storage)?;

    let (listener, limits) = continuous.unzip();
    let is_continuous = limits.is_some();
    let (cadence, host_span, waiting_span) = match options.cadence {
        Cadence::Time { span, max_instructions, .. }
            if is_continuous && traffic.real_time().is_some() =>
        {
            (Options::checkpoint_every(max_instructions).cadence, Some(span), Some(span))
        }
        // Its messages carry their own times, which stand still during a silence.
        Cadence::Time { span, .. } if is_continuous && traffic.can_fall_silent() => {
            (options.cadence, None, Some(span))
        }
        Cadence::Instructions(_) if is_continuous && traffic.can_fall_silent() => {
            (options.cadence, None, Some(DEFAULT_SPAN))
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
            limits.map_or(u64::MAX, |limits| limits.manifest_bytes - MANIFEST_RESERVE_BYTES),
        ),
        program: StreamWriter::default(),
        checkpoints: CheckpointWriter::new(program.clone())?,
        schedule: Schedule::new(cadence),
        output_hasher,
        limits,
        saved: InstructionCount(0),
        silences: 0,
        host_span,
        waiting_span,
    };
    // The program goes first, so that a store that cannot be written shows at once.
    recorder.program.write(elf, &mut recorder.world.uploader)?;
    recorder.program.cut(&mut recorder.world.uploader)?;
    let end = recorder.run(progress)?;
    // A pipe may stay open for good, so the end of the run must not wait for the end of the traffic.
    if !is_continuous {
        recorder.world.traffic.finish()?;
    }
    let last = recorder.draft(end, OpenChunks::End)?;
    let manifest = recorder.committer.finish(last)?;
    if is_continuous {
        recorder.world.traffic.finish()?;
    }

    let mut file = ElfFile::with_capacity(elf.len())?;
    file.append(elf);
    let contents = manifest.unpack();
    Ok(Recording::new(storage, manifest, contents, file, &program))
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
        self.renew_patience();
        loop {
            let until = slice_end.min(self.schedule.latest());
            let outcome =
                self.machine.run(until, &mut self.world, &mut native.plain(&mut self.schedule));
            let outcome = match outcome {
                Ok(None) => self.world.check_room().map(|()| None),
                outcome => outcome,
            };
            match outcome {
                Ok(Some(end)) => return Ok(end),
                Ok(None) | Err(Interruption::CheckpointDue) => {}
                Err(Interruption::KeptWaiting) => {
                    self.silences += 1;
                    self.save(OpenChunks::Copy)?;
                    continue;
                }
                Err(Interruption::Stopped(error)) if self.limits.is_some() => {
                    self.save(OpenChunks::Copy)?;
                    return self.committer.close().and(Err(error));
                }
                Err(Interruption::Stopped(error) | Interruption::Failed(error)) => {
                    return Err(error);
                }
            }
            let instructions = self.machine.cpu.instructions;
            let is_overdue =
                self.world.next_checkpoint.is_some_and(|(_, due)| Instant::now() >= due);
            if is_overdue || self.schedule.is_due(instructions) {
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
        let count = self.checkpoints.count() + 1;
        let is_saved = self.limits.is_some_and(|limits| saves_at(count, limits.exact_saves));
        let may_end_a_tail = self.limits.is_some() && !is_saved;
        self.checkpoints.write(&mut self.machine, may_end_a_tail, &mut self.world.uploader)?;
        self.schedule.taken(self.machine.cpu.instructions, count);
        self.set_timer();
        if is_saved {
            self.save(OpenChunks::End)?;
        }
        Ok(())
    }

    /// Has the run so far stored as a length, unless it is that already.
    fn save(&mut self, open_chunks: OpenChunks) -> Result<(), Error> {
        let instructions = self.machine.cpu.instructions;
        if self.saved < instructions {
            let draft = self.draft(End::Fault(Fault::CutShort), open_chunks)?;
            self.committer.submit(draft);
            self.saved = instructions;
            self.renew_patience();
        }
        Ok(())
    }

    fn set_timer(&mut self) {
        let slowdown = slowdown(self.checkpoints.count());
        let span = self.host_span.map(|span| span.saturating_mul(slowdown));
        let due = span.and_then(|span| Instant::now().checked_add(span));
        self.world.next_checkpoint = due.map(|due| (self.checkpoints.last(), due));
    }

    fn renew_patience(&mut self) {
        let slowdown = silence_slowdown(self.silences);
        self.world.patience =
            self.waiting_span.map(|span| (self.saved, span.saturating_mul(slowdown)));
    }

    /// Sends all that is buffered on its way.
    fn draft(&mut self, end: End, open_chunks: OpenChunks) -> Result<Draft, Error> {
        let LiveWorld { uploader, inputs, outputs: sent, .. } = &mut self.world;
        let inputs = inputs.draft(open_chunks, uploader)?;
        let outputs = sent.draft(open_chunks, uploader)?;
        let (checkpoints, states, final_state) =
            self.checkpoints.draft(&self.machine, open_chunks, uploader)?;
        let (reply, output_sha256) = mpsc::channel();
        let report = HashWork::Report(sent.pending_bytes().to_vec(), reply);
        self.output_hasher.send(report).expect("the hasher outlives its senders");
        Ok(Draft {
            instructions: self.machine.cpu.instructions,
            end,
            final_state,
            output_sha256,
            pages: self.machine.memory.used_pages().len() as u32,
            program: self.program.draft(open_chunks, uploader)?,
            states,
            checkpoints,
            inputs,
            outputs,
        })
    }
}
