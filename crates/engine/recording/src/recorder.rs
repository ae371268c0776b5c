//! The recorder.
//!
//! The calling thread runs the guest and fills buffers. Compressing, hashing and storing them
//! happens elsewhere, and holds the guest up only when the store cannot keep pace.

mod cadence;
mod calls;
mod draft;
mod latest_event;
mod retention;
mod sequels;
#[cfg(test)]
mod tests;
mod world;

use std::{
    fmt,
    num::NonZeroU64,
    ops::ControlFlow,
    sync::{Arc, mpsc},
    time::{Duration, Instant},
};

use contrail_jit::Native;
use contrail_machine::{End, Fault, InstructionCount, Machine, Memory, Program, Time};
use object_store::{ObjectStore, memory::InMemory};

pub use cadence::{CHECKPOINT_INSTRUCTIONS, Cadence};
pub(crate) use draft::HashWork;
pub use latest_event::LatestEvent;
pub use retention::{Retention, RetentionOrder};
pub use sequels::{Sequels, record_service};

use crate::{
    Error, Manifest, Message, Messages, Part, PartKind, Recording, Reserve, Side, Stamp, Start,
    Traffic, TrafficError,
    checkpoint::CheckpointWriter,
    elf::ElfFile,
    manifest::{
        MAX_CHECKPOINT_GAP, MAX_INSTRUCTIONS, MAX_MANIFEST_BYTES, MAX_PROGRAM_BYTES,
        MAX_SPAN_INSTRUCTIONS,
    },
    maps::MapWriter,
    storage::Storage,
    stream::StreamWriter,
    tail::OpenChunks,
    uploader::{Slack, Uploader},
};
use cadence::{
    DEFAULT_SPAN, MAX_EXACT_SAVES, MAX_UNSAVED_BYTES, Schedule, interim_span, saves_at,
    silence_slowdown, slowdown,
};
use draft::{Committer, Draft, output_hasher, refuse_to_overwrite};
use retention::{Candidate, Starts};
use world::{Chore, Interruption, LiveWorld, Timer};

/// How often the recorder reports progress, and looks for a failed upload.
const SLICE_INSTRUCTIONS: u64 = 1 << 24;
/// A manifest keeps this free for its header, and for what a run can add before it is stopped: an
/// event and a checkpoint of 2 GiB each take 21 KB, and three maps of all memory 23 KB.
const MANIFEST_RESERVE_BYTES: u64 = 64 << 10;
/// A live guest does not wait for a disk that has been silent for this long.
const MAX_DISK_SILENCE: Duration = Duration::from_secs(20);
/// A live guest runs on while this much, compressed, waits in memory for the disk.
const MAX_LIVE_BACKLOG_BYTES: usize = 1 << 30;

/// Hears from a recorder that saves its run as it goes, on any of its threads.
pub type Listener = Box<dyn Fn(Notice<'_>) + Send + Sync>;

#[derive(Clone, Copy, Debug)]
pub enum Notice<'a> {
    /// The store has acknowledged this length of the run.
    Saved(&'a Manifest),
    /// The store has refused a length, or has lost or damaged an earlier chunk. The recording goes on.
    NotSaved(&'a Error),
    /// The disk or the manifest is full, or a write has failed. The rest of the run is not in this recording.
    EndedEarly(&'a Error),
    /// The store gets no further write, and the service is now recorded in another.
    Closed,
}

/// How a run is saved while it goes on.
pub struct Saving {
    pub listener: Listener,
    /// Whether each checkpoint ends all chunks and saves a length, which changes the run's ID.
    /// Otherwise a length is saved every 30 s of the host's time, and the ID is that of [`record`].
    pub is_continuous: bool,
    /// Whether the store also gets a [`PartKind::Interim`] manifest about once a second. Such a store
    /// must remove the chunks that later manifests replace.
    pub has_interim_saves: bool,
    /// Room on the store's disk, for the end of the recording.
    pub reserve: Option<Reserve>,
    /// Only a continuous recorder can obey it.
    pub retention: Retention,
    pub latest_event: LatestEvent,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Options {
    pub cadence: Cadence,
    /// How many instructions a write map covers. By default that is about a billion, and suits the
    /// cadence. Tests set it, so that a short run has maps.
    pub map_instructions: Option<NonZeroU64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Progress {
    pub instructions: InstructionCount,
    pub now: Time,
    pub input_bytes: u64,
    pub output_bytes: u64,
    pub stored_bytes: u64,
}

/// What a recorder seldom reaches. Tests make these small.
#[derive(Clone, Copy)]
struct Limits {
    manifest_bytes: u64,
    exact_saves: usize,
    live_slack: Slack,
}

struct Recorder<'a> {
    /// It is dropped first, since it needs the world's uploader for its last draft.
    committer: Committer,
    machine: Machine,
    world: LiveWorld<'a>,
    elf: &'a [u8],
    program: StreamWriter,
    checkpoints: CheckpointWriter,
    schedule: Schedule,
    maps: MapWriter,
    output_hasher: mpsc::SyncSender<HashWork>,
    /// Set if the run is saved as it goes.
    limits: Option<Limits>,
    is_continuous: bool,
    has_interim_saves: bool,
    /// Where its manifests begin now, and where they could later.
    start: Start,
    starts: Starts,
    /// What the program's entries take in a manifest. They are never dropped.
    program_listed_bytes: u64,
    /// Where the last length ends, and when it was drafted.
    saved: InstructionCount,
    saved_at: Instant,
    /// How many lengths with the current start were saved between two checkpoints.
    tails: usize,
    /// Set if the host's clock decides on checkpoints, and not the run's.
    host_span: Option<Duration>,
    /// Set if waiting this long for traffic brings a save.
    waiting_span: Option<Duration>,
}

impl Limits {
    const DEFAULT: Limits = Limits {
        manifest_bytes: MAX_MANIFEST_BYTES,
        exact_saves: MAX_EXACT_SAVES,
        live_slack: Slack { silence: MAX_DISK_SILENCE, backlog_bytes: MAX_LIVE_BACKLOG_BYTES },
    };
}

impl Saving {
    pub fn continuous(listener: Listener) -> Saving {
        Saving {
            listener,
            is_continuous: true,
            has_interim_saves: false,
            reserve: None,
            retention: Retention::default(),
            latest_event: LatestEvent::default(),
        }
    }
}

impl fmt::Debug for Saving {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Saving").finish_non_exhaustive()
    }
}

impl Options {
    /// A checkpoint at each multiple of `instructions`; 0 counts as 1.
    pub fn checkpoint_every(instructions: u64) -> Options {
        let instructions = instructions.try_into().unwrap_or(NonZeroU64::MIN);
        Cadence::Instructions(instructions).into()
    }
}

impl From<Cadence> for Options {
    fn from(cadence: Cadence) -> Options {
        Options { cadence, map_instructions: None }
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

/// Like [`record`], but it also stores manifests of the run so far, which say that they are cut short.
/// So a failure leaves the last of those.
///
/// If the traffic is flawed, or the manifest or the disk is full, the run is saved up to there. The
/// error is returned only once a live guest has run to its end, or a sound pipe has been read to its.
///
/// With live traffic, a span of time is measured by the host's clock, so that a guest that has
/// fallen idle is saved too. With piped traffic, the run is also saved once the guest has waited for
/// a span. That takes no checkpoint, and changes no later manifest.
pub fn record_and_save(
    store: Arc<dyn ObjectStore>,
    elf: &[u8],
    traffic: &mut dyn Traffic,
    options: &Options,
    progress: &mut dyn FnMut(Progress) -> ControlFlow<()>,
    saving: Saving,
) -> Result<Recording, Error> {
    record_with(store, elf, traffic, options, progress, Some((saving, Limits::DEFAULT)))
}

/// [`record_and_save`] with [`Saving::continuous`].
pub fn record_continuously(
    store: Arc<dyn ObjectStore>,
    elf: &[u8],
    traffic: &mut dyn Traffic,
    options: &Options,
    progress: &mut dyn FnMut(Progress) -> ControlFlow<()>,
    listener: Listener,
) -> Result<Recording, Error> {
    record_and_save(store, elf, traffic, options, progress, Saving::continuous(listener))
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

fn record_with(
    store: Arc<dyn ObjectStore>,
    elf: &[u8],
    traffic: &mut dyn Traffic,
    options: &Options,
    progress: &mut dyn FnMut(Progress) -> ControlFlow<()>,
    saving: Option<(Saving, Limits)>,
) -> Result<Recording, Error> {
    Recorder::new(store, elf, traffic, options, saving)?.record(progress, None)
}

impl<'a> Recorder<'a> {
    fn new(
        store: Arc<dyn ObjectStore>,
        elf: &'a [u8],
        traffic: &'a mut dyn Traffic,
        options: &Options,
        saving: Option<(Saving, Limits)>,
    ) -> Result<Recorder<'a>, Error> {
        if elf.len() as u64 > MAX_PROGRAM_BYTES {
            return Err(Error::TooLarge { what: "ELF file", limit: MAX_PROGRAM_BYTES });
        }
        let program = Arc::new(Program::load(elf)?);
        let storage = Storage::new(store);
        refuse_to_overwrite(&storage)?;

        let (saving, limits) = saving.unzip();
        let is_continuous = saving.as_ref().is_some_and(|saving| saving.is_continuous);
        let has_interim_saves = saving.as_ref().is_some_and(|saving| saving.has_interim_saves);
        let retention = saving.as_ref().map(|saving| saving.retention.clone()).unwrap_or_default();
        let latest_event = saving.as_ref().map(|it| it.latest_event.clone()).unwrap_or_default();
        let is_live = traffic.real_time().is_some();
        let (cadence, host_span, waiting_span) = match options.cadence {
            Cadence::Time { span, max_instructions, .. } if is_continuous && is_live => {
                (Options::checkpoint_every(max_instructions).cadence, Some(span), Some(span))
            }
            // Its messages carry their own times, which stand still during a silence.
            Cadence::Time { span, .. } if is_continuous && traffic.can_fall_silent() => {
                (options.cadence, None, Some(span))
            }
            cadence if saving.is_some() && traffic.can_fall_silent() => {
                (cadence, None, Some(DEFAULT_SPAN))
            }
            cadence => (cadence, None, None),
        };
        let slack = match limits {
            Some(limits) if is_live => limits.live_slack,
            // A pipe's writer may wait for a slow disk, but not for one that hangs.
            Some(limits) if traffic.can_fall_silent() => {
                Slack { backlog_bytes: 0, ..limits.live_slack }
            }
            _ => Slack::NONE,
        };
        let (uploader, output_hasher) = (Uploader::new(&storage, saving, slack), output_hasher()?);
        Ok(Recorder {
            committer: Committer::start(uploader.writer().clone())?,
            machine: Machine::new(program.clone(), Memory::new().map_err(Error::host)?),
            world: LiveWorld::new(
                traffic,
                uploader,
                StreamWriter::with_listener(output_hasher.clone()),
                limits.map_or(u64::MAX, |limits| limits.manifest_bytes - MANIFEST_RESERVE_BYTES),
                latest_event,
            ),
            elf,
            program: StreamWriter::default(),
            checkpoints: CheckpointWriter::new(program.clone())?,
            schedule: Schedule::new(cadence),
            maps: MapWriter::start(
                options.map_instructions.unwrap_or(cadence.map_instructions()).get(),
            )?,
            output_hasher,
            limits,
            is_continuous,
            has_interim_saves,
            start: Start::default(),
            starts: Starts::new(retention),
            program_listed_bytes: 0,
            saved: InstructionCount(0),
            saved_at: Instant::now(),
            tails: 0,
            host_span,
            waiting_span,
        })
    }

    fn record(
        mut self,
        progress: &mut dyn FnMut(Progress) -> ControlFlow<()>,
        sequels: Option<&mut dyn Sequels>,
    ) -> Result<Recording, Error> {
        self.store_program();
        let manifest = if self.limits.is_some() && self.world.calls.traffic.real_time().is_some() {
            self.serve(progress, sequels)?
        } else {
            match self.run(progress) {
                Ok(end) => self.finish(end)?,
                Err(reason) if self.limits.is_none() || matches!(reason, Error::Cancelled) => {
                    return Err(reason);
                }
                Err(reason) => self.finish_early(reason)?,
            }
        };
        let mut file = ElfFile::with_capacity(self.elf.len())?;
        file.append(self.elf);
        let (storage, contents) = (self.world.uploader.writer().storage.clone(), manifest.unpack());
        Ok(Recording::new(storage, manifest, contents, file, self.machine.program()))
    }

    /// The program goes first, so that a store that cannot be written shows at once.
    fn store_program(&mut self) {
        self.program = StreamWriter::default();
        self.program.write(self.elf, &mut self.world.uploader);
        self.program.cut(&mut self.world.uploader);
        self.program_listed_bytes = self.world.uploader.ever_listed_bytes();
    }

    /// A run that is cut short goes on in another recording.
    fn run(&mut self, progress: &mut dyn FnMut(Progress) -> ControlFlow<()>) -> Result<End, Error> {
        self.maps.is_stamped = self.is_continuous;
        let native = Native::of(self.machine.program());
        let mut slice_end = InstructionCount(self.start.instructions.0 + SLICE_INSTRUCTIONS);
        self.set_checkpoint_timer();
        self.set_length_timers();
        self.set_interim_timer();
        let limit = self.world.calls.traffic.limit();
        loop {
            let now = self.machine.cpu.instructions;
            if let Some((_, fault)) = limit.filter(|&(last, _)| last <= now) {
                return Ok(End::Fault(fault));
            }
            let until = slice_end.min(self.schedule.latest()).min(self.maps.next_stop(now));
            let until = limit.map_or(until, |(last, _)| last.min(until));
            let mut observer = native.marking(&mut self.maps.marker, &mut self.schedule);
            let outcome = self.machine.run(until, &mut self.world, &mut observer);
            let chore = match outcome {
                Ok(Some(end)) => return Ok(end),
                Ok(None) => self.overdue(),
                Err(Interruption::Due(chore)) => Some(chore),
                Err(Interruption::Over(fault)) => return Ok(End::Fault(fault)),
                Err(Interruption::Stopped(reason)) => return Err(reason),
                Err(Interruption::OutOfPatience) => return self.stop(),
            };
            self.world.check_room()?;
            let instructions = self.machine.cpu.instructions;
            self.maps.follow(instructions, &mut self.world.uploader);
            if chore == Some(Chore::Review) {
                self.set_review_timer();
                if self.world.calls.traffic.set_clock_back() {
                    return Ok(End::Fault(Fault::CutShort));
                }
            }
            self.holding_up(|recorder| recorder.do_chores(chore));
            if instructions == slice_end {
                slice_end.0 += SLICE_INSTRUCTIONS;
                let report = Progress {
                    instructions,
                    now: self.world.calls.now,
                    input_bytes: self.machine.cpu.input_position.0,
                    output_bytes: self.machine.cpu.output_position.0,
                    stored_bytes: self.world.uploader.stored_bytes(),
                };
                if progress(report).is_break() {
                    return Err(Error::Cancelled);
                }
                let most = MAX_INSTRUCTIONS.min(self.start.instructions.0 + MAX_SPAN_INSTRUCTIONS);
                let (traffic, is_too_long) = (&mut self.world.calls.traffic, slice_end.0 > most);
                if is_too_long && traffic.real_time().is_some() {
                    return Err(self.world.uploader.writer().end_early(Error::Full));
                }
                if is_too_long {
                    return Ok(End::Fault(Fault::Stopped));
                }
                if traffic.has_lost_patience() {
                    return self.stop();
                }
            }
        }
    }

    /// Does work that must not count against a guest that has been told to stop.
    fn holding_up<T>(&mut self, work: impl FnOnce(&mut Self) -> T) -> T {
        self.world.calls.traffic.set_held_up(true);
        let outcome = work(self);
        self.world.calls.traffic.set_held_up(false);
        outcome
    }

    fn do_chores(&mut self, chore: Option<Chore>) {
        let instructions = self.machine.cpu.instructions;
        if chore == Some(Chore::Checkpoint) || self.schedule.is_due(instructions) {
            // A checkpoint can take seconds, and the run's end is about to be saved without one.
            let last_chance = InstructionCount(self.checkpoints.last().0 + MAX_CHECKPOINT_GAP);
            if instructions < last_chance && self.world.calls.traffic.is_stopping() {
                self.schedule.put_off(last_chance);
                self.set_checkpoint_timer();
            } else {
                self.take_checkpoint();
            }
        }
        match chore.filter(|_| self.saved < instructions) {
            Some(Chore::Length) => {
                self.tails += 1;
                self.save(OpenChunks::Copy, PartKind::Length);
            }
            Some(Chore::InterimSave) => self.save_interim(),
            Some(Chore::Checkpoint | Chore::Review) | None => {}
        }
    }

    /// Ends a run whose guest is still at work after a signal. A live guest has seen its connections
    /// close, and so has failed to exit. A piped one has been told nothing, and is only cut short.
    fn stop(&mut self) -> Result<End, Error> {
        if self.world.calls.traffic.real_time().is_some() {
            return Ok(End::Fault(Fault::Stopped));
        }
        self.save(OpenChunks::Copy, PartKind::Last);
        Err(TrafficError::Interrupted.into())
    }

    /// Saves a run that has ended.
    fn finish(&mut self, end: End) -> Result<Manifest, Error> {
        // A pipe may stay open for good, so the end of the run must not wait for the end of the traffic.
        let saves_first = self.limits.is_some();
        if !saves_first {
            self.world.calls.traffic.finish()?;
        }
        let last = self.draft(end, OpenChunks::End, PartKind::Last);
        self.committer.submit(last);
        // Nor must a service's port, or a pipe's writer, wait for the disk.
        let finished = if saves_first { self.world.calls.traffic.finish() } else { Ok(()) };
        let manifest = self.committer.close()?.expect("the last draft was stored");
        Ok(finished.map(|()| manifest)?)
    }

    /// For a recording that ends before its run does.
    fn save_last(&mut self) -> Result<(), Error> {
        std::mem::take(&mut self.world.latest_event).lose_track();
        self.world.uploader.writer().check_failure()?;
        if self.machine.cpu.next_input.0 > 0 {
            self.save(OpenChunks::Copy, PartKind::Last);
        }
        Ok(())
    }

    /// Saves the run so far, which is not that of a service.
    fn finish_early(&mut self, reason: Error) -> Result<Manifest, Error> {
        let (saving, traffic) = (self.save_last(), &mut self.world.calls.traffic);
        // Whoever writes to a pipe is blocked or killed if nobody reads it.
        if traffic.can_fall_silent() && !matches!(reason, Error::Traffic(_)) {
            _ = traffic.finish();
        }
        let was_asked_to_stop =
            matches!(&reason, Error::Traffic(flaw) if matches!(**flaw, TrafficError::Interrupted));
        saving.and(self.committer.close())?.filter(|_| was_asked_to_stop).ok_or(reason)
    }

    /// What the host's clock asks for while the guest computes.
    fn overdue(&self) -> Option<Chore> {
        let span = DEFAULT_SPAN.saturating_mul(silence_slowdown(self.tails));
        match self.saves_only_tails() && self.saved_at.elapsed() >= span {
            true => Some(Chore::Length),
            false => self.world.overdue(&self.machine.cpu, Instant::now()),
        }
    }

    fn saves_only_tails(&self) -> bool {
        self.limits.is_some() && !self.is_continuous
    }

    fn take_checkpoint(&mut self) {
        assert!(self.checkpoints.last() < self.machine.cpu.instructions, "checkpoints ascend");
        let count = self.checkpoints.count() + 1;
        let is_saved = self.is_continuous
            && self.limits.is_some_and(|limits| saves_at(count, limits.exact_saves));
        let may_end_a_tail = self.limits.is_some() && !is_saved;
        if is_saved && self.starts.wants_key() {
            self.checkpoints.end_chain();
        }
        let uploader = &mut self.world.uploader;
        let listed_bytes = uploader.ever_listed_bytes() - self.program_listed_bytes;
        let key = self.checkpoints.write(&mut self.machine, may_end_a_tail, uploader);
        self.schedule.taken(self.machine.cpu.instructions, count);
        self.set_checkpoint_timer();
        if is_saved && self.saved < self.machine.cpu.instructions {
            if let Some(candidate) = self.starts.take_due(self.is_crowded()) {
                self.drop_before(candidate);
            }
            self.save(OpenChunks::End, PartKind::Length);
            self.world.uploader.stamp = Some(Stamp::Lasting(self.saved));
            if let Some(start) = key {
                self.starts.add(Candidate { start, listed_bytes });
            }
        }
    }

    /// Whether the manifest is three quarters full.
    fn is_crowded(&self) -> bool {
        let instructions = self.machine.cpu.instructions.0 - self.start.instructions.0;
        self.world.uploader.listed_bytes() / 3 > self.world.max_listed_bytes / 4
            || instructions / 3 > MAX_SPAN_INSTRUCTIONS / 4
    }

    fn drop_before(&mut self, Candidate { start, listed_bytes }: Candidate) {
        self.world.inputs.drop_before(start, Side::Inputs);
        self.world.outputs.drop_before(start, Side::Outputs);
        self.checkpoints.drop_before(start);
        self.maps.drop_before(start.instructions);
        self.world.uploader.count_as_dropped(listed_bytes);
        (self.start, self.tails) = (start, 0);
    }

    /// Has the run so far stored, unless it is a length already.
    fn save(&mut self, open_chunks: OpenChunks, kind: PartKind) {
        let (instructions, began) = (self.machine.cpu.instructions, Instant::now());
        if self.saved == instructions {
            return;
        }
        let lasting = self.world.uploader.stamp;
        if open_chunks == OpenChunks::Copy {
            self.world.uploader.stamp = Some(Stamp::Copy(instructions));
        }
        let draft = self.draft(End::Fault(Fault::CutShort), open_chunks, kind);
        self.world.uploader.stamp = lasting;
        self.committer.submit(draft);
        self.set_interim_timer();
        if kind != PartKind::Interim {
            (self.saved, self.saved_at) = (instructions, began);
            self.set_length_timers();
        }
    }

    /// An interim save must not replace a length that is waiting, nor add to a slow disk's work.
    /// Until its first input a piped run can be made again, but a service is to be found once it is up.
    fn save_interim(&mut self) {
        let is_live = self.world.calls.traffic.real_time().is_some();
        if (is_live || self.machine.cpu.next_input.0 > 0) && !self.committer.is_behind() {
            return self.save(OpenChunks::Copy, PartKind::Interim);
        }
        if let Some(timer) = &mut self.world.next_interim_save {
            timer.limit = Instant::now() + interim_span(0);
        }
    }

    fn set_checkpoint_timer(&mut self) {
        let slowdown = slowdown(self.checkpoints.count());
        let span = self.host_span.map(|span| span.saturating_mul(slowdown));
        let due = span.and_then(|span| Instant::now().checked_add(span));
        self.world.next_checkpoint =
            due.map(|limit| Timer { after: self.machine.cpu.instructions, limit });
    }

    fn set_length_timers(&mut self) {
        let slowdown = silence_slowdown(self.tails);
        let patience = self.waiting_span.map(|span| span.saturating_mul(slowdown));
        self.world.patience = patience.map(|limit| Timer { after: self.saved, limit });
        if self.saves_only_tails() {
            self.world.next_length_bytes = self.world.uploader.stored_bytes() + MAX_UNSAVED_BYTES;
        }
    }

    fn set_interim_timer(&mut self) {
        let limit = Instant::now() + interim_span(self.world.uploader.listed_bytes());
        let timer = Timer { after: self.machine.cpu.instructions, limit };
        self.world.next_interim_save = self.has_interim_saves.then_some(timer);
    }

    /// Sends all that is buffered on its way.
    fn draft(&mut self, end: End, open_chunks: OpenChunks, kind: PartKind) -> Draft {
        let LiveWorld { uploader, inputs, outputs: sent, .. } = &mut self.world;
        let inputs = inputs.draft(open_chunks, uploader);
        let outputs = sent.draft(open_chunks, uploader);
        let (checkpoints, states, final_state) =
            self.checkpoints.draft(&mut self.machine, open_chunks, uploader);
        let (reply, output_sha256) = mpsc::channel();
        let report = HashWork::Report(sent.pending_bytes().to_vec(), reply);
        self.output_hasher.send(report).expect("the hasher outlives its senders");
        let program = self.program.draft(open_chunks, uploader);
        let maps = self.maps.draft(uploader);
        Draft {
            part: Part { kind, save: uploader.end_save() },
            instructions: self.machine.cpu.instructions,
            end,
            final_state,
            output_sha256,
            pages: self.machine.memory.used_pages().len() as u32,
            program,
            states,
            checkpoints,
            inputs,
            outputs,
            maps,
            clock_lead: self.world.calls.traffic.clock_lead(),
            start: self.start,
        }
    }
}
