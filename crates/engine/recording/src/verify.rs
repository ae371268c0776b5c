//! Replaying a whole recording to prove it sound.

use std::{
    num::NonZeroUsize,
    sync::{
        Mutex,
        atomic::{AtomicU64, AtomicUsize, Ordering},
    },
};

use contrail_jit::{Marker, Vectors};
use contrail_machine::{
    Address, Event, InstructionCount, Machine, Memory, Observer, Span, WriteMap,
};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::{
    Error, EventBytes, Recording, Side, checkpoint::CheckpointReader, state_hash::StateHasher,
};

/// How often a thread reports progress, and looks for another's failure. That also bounds the marks.
const SLICE_INSTRUCTIONS: u64 = 1 << 20;
/// Checkpoints closer than this are crossed in one replay, since a restore would cost more.
const MIN_STRETCH_INSTRUCTIONS: u64 = 1 << 22;
/// Each stretch begins with a restore, so there are only enough of them to keep the threads even.
const STRETCHES_PER_THREAD: u64 = 2;

/// Together, the tasks read every stored byte. Each state hash is checked twice, against the
/// replay that reaches it and against its stored checkpoint, so the two are known to be equal.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
enum Task {
    HashOutputs,
    Replay(Span),
    /// Of the chain that ends with the last of this many checkpoints.
    Restore(usize),
}

/// One part of [`Recording::verify`], for a caller that runs the parts in other processes.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Check(Task);

struct Verification<'a> {
    recording: &'a Recording,
    tasks: Vec<Task>,
    next_task: AtomicUsize,
    replayed: AtomicU64,
    failure: Mutex<Option<Error>>,
    progress: &'a (dyn Fn(InstructionCount) + Sync),
}

/// Compares what the guest sends with the stored outputs, which other replays do not fetch.
struct OutputCheck {
    stored: EventBytes,
    outcome: Result<(), Error>,
}

impl Recording {
    /// Replays everything on `jobs` threads. `progress` is told how many instructions are done.
    pub fn verify(
        &self,
        jobs: NonZeroUsize,
        progress: &(dyn Fn(InstructionCount) + Sync),
    ) -> Result<(), Error> {
        self.run_tasks(tasks(self, jobs), jobs, progress)
    }

    /// The recording is sound if each of these passes. They keep `jobs` cores busy.
    pub fn checks(&self, jobs: NonZeroUsize) -> Vec<Check> {
        tasks(self, jobs).into_iter().map(Check).collect()
    }

    pub fn run_check(&self, check: Check) -> Result<(), Error> {
        self.run_tasks(vec![check.0], NonZeroUsize::MIN, &|_| {})
    }

    /// Reads every output. It gives up once `check` fails.
    pub(crate) fn hash_outputs(
        &self,
        check: impl Fn() -> Result<(), Error>,
    ) -> Result<[u8; 32], Error> {
        let (mut reader, mut hasher) = (self.log_reader(Side::Outputs), Sha256::new());
        reader.seek(0..u64::MAX);
        while reader.offset() < self.facts().output_bytes {
            hasher.update(reader.read_some(usize::MAX)?);
            check()?;
        }
        Ok(hasher.finalize().into())
    }

    fn run_tasks(
        &self,
        tasks: Vec<Task>,
        jobs: NonZeroUsize,
        progress: &(dyn Fn(InstructionCount) + Sync),
    ) -> Result<(), Error> {
        let jobs = jobs.get().min(tasks.len());
        let verification = Verification {
            recording: self,
            tasks,
            next_task: AtomicUsize::new(0),
            replayed: AtomicU64::new(0),
            failure: Mutex::new(None),
            progress,
        };
        std::thread::scope(|scope| {
            for _ in 1..jobs {
                let work = || verification.note(verification.work());
                let started = std::thread::Builder::new().spawn_scoped(scope, work);
                verification.note(started.map(drop).map_err(Error::host));
            }
            verification.note(verification.work());
        });
        verification.check()
    }
}

impl Check {
    /// How many it replays.
    pub fn instructions(self) -> u64 {
        match self.0 {
            Task::Replay(span) => span.len(),
            Task::HashOutputs | Task::Restore(_) => 0,
        }
    }
}

/// The long tasks come first, and the short ones fill the gaps at the end.
fn tasks(recording: &Recording, jobs: NonZeroUsize) -> Vec<Task> {
    let (checkpoints, span) = (&recording.contents().checkpoints, recording.span());
    let Span { mut start, end } = span;
    let shortest =
        (span.len() / jobs.get() as u64 / STRETCHES_PER_THREAD).max(MIN_STRETCH_INSTRUCTIONS);
    // The hash covers outputs that have expired too.
    let hashing = recording.start().is_zero().then_some(Task::HashOutputs);
    let (mut tasks, mut restores) = (Vec::from_iter(hashing), Vec::new());
    for (place, checkpoint) in checkpoints.iter().enumerate() {
        let stretch = Span { start, end: checkpoint.instructions };
        if stretch.len() >= shortest {
            tasks.push(Task::Replay(stretch));
            start = stretch.end;
        }
        if checkpoints.get(place + 1).is_none_or(|next| next.is_key) {
            restores.push(Task::Restore(place + 1));
        }
    }
    tasks.push(Task::Replay(Span { start, end }));
    tasks.append(&mut restores);
    tasks
}

impl Verification<'_> {
    fn work(&self) -> Result<(), Error> {
        let mut memory = Memory::new().map_err(Error::host)?;
        while let Some(&task) = self.tasks.get(self.next_task.fetch_add(1, Ordering::Relaxed)) {
            self.check()?;
            match task {
                Task::HashOutputs => self.check_output_hash()?,
                Task::Replay(span) => memory = self.replay(span, memory)?,
                Task::Restore(count) => memory = self.restore(count, memory)?,
            }
        }
        Ok(())
    }

    fn replay(&self, span: Span, memory: Memory) -> Result<Memory, Error> {
        let stored = self.recording.event_bytes(Side::Outputs);
        let mut outputs = OutputCheck { stored, outcome: Ok(()) };
        let mut replay = self.recording.replay_from(span.start, memory)?;
        let (native, maps) = (self.recording.native(), self.recording.write_maps());
        let (mut marker, mut written) = (Marker::of_writes(Vectors::best()), WriteMap::new());
        let mut now = span.start;
        while now < span.end {
            let mut stop = span.end.min(InstructionCount(now.0 + SLICE_INSTRUCTIONS));
            if let Some(map) = maps.span_at(now) {
                let part = map.map_part_at(now);
                stop = stop.min(map.map_part(part).end);
                replay.run(stop, &mut native.marking(&mut marker, &mut outputs))?;
                marker.empty_into(&mut written, part);
                if stop == map.end.min(span.end) {
                    maps.check(map, &mut written)?;
                }
            } else {
                replay.run_plainly(stop, &mut outputs)?;
            }
            outputs.outcome.clone()?;
            self.check()?;
            let slice = stop.0 - std::mem::replace(&mut now, stop).0;
            let before = self.replayed.fetch_add(slice, Ordering::Relaxed);
            (self.progress)(InstructionCount(before + slice));
        }
        Ok(replay.into_memory())
    }

    fn restore(&self, count: usize, memory: Memory) -> Result<Memory, Error> {
        let mut chain = CheckpointReader::new(self.recording, count);
        let mut machine = Machine::new(self.recording.program().clone(), memory);
        let mut hasher = StateHasher::new(&machine.memory);
        while let Some(checkpoint) = chain.apply_next(&mut machine)? {
            checkpoint.check_restored(hasher.catch_up(&mut machine))?;
        }
        Ok(machine.memory)
    }

    fn check_output_hash(&self) -> Result<(), Error> {
        if self.recording.hash_outputs(|| self.check())? != self.recording.contents().output_sha256
        {
            return Err(Error::damaged("the manifest", "has the wrong SHA-256 of the outputs"));
        }
        Ok(())
    }

    /// Keeps the first failure.
    fn note(&self, outcome: Result<(), Error>) {
        if let Err(error) = outcome {
            self.failure.lock().expect("no holder panics").get_or_insert(error);
        }
    }

    fn check(&self) -> Result<(), Error> {
        self.failure.lock().expect("no holder panics").clone().map_or(Ok(()), Err)
    }
}

impl Observer for OutputCheck {
    fn output(&mut self, event: &Event, _buffer: Address, bytes: &[u8]) {
        self.outcome = self.stored.of(event).and_then(|stored| {
            let differs = || {
                Error::diverged(
                    event.instruction,
                    format!("output {} differs from the stored one", event.number),
                )
            };
            (stored == bytes).then_some(()).ok_or_else(differs)
        });
    }

    fn wants_pause(&self) -> bool {
        self.outcome.is_err()
    }
}
