//! Replaying a whole recording to prove it sound.

use std::{
    num::NonZeroUsize,
    sync::{
        Mutex,
        atomic::{AtomicU64, AtomicUsize, Ordering},
    },
};

use contrail_machine::{Address, Event, InstructionCount, Memory, Observer};
use sha2::{Digest, Sha256};

use crate::{Error, EventBytes, Recording, Side};

/// How often a thread reports progress, and looks for another's failure.
const SLICE_INSTRUCTIONS: u64 = 1 << 24;

struct Verification<'a> {
    recording: &'a Recording,
    /// The checkpoints, and then the end. Each interval between two is restored and replayed, so
    /// that every stored byte is read and every checkpoint is tied to the one before it.
    boundaries: Vec<InstructionCount>,
    next_interval: AtomicUsize,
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
        let mut boundaries = vec![InstructionCount(0)];
        boundaries
            .extend(self.contents().checkpoints.iter().map(|checkpoint| checkpoint.instructions));
        boundaries.push(self.facts().instructions);
        let jobs = jobs.get().min(boundaries.len() - 1);
        let verification = Verification {
            recording: self,
            boundaries,
            next_interval: AtomicUsize::new(0),
            replayed: AtomicU64::new(0),
            failure: Mutex::new(None),
            progress,
        };
        std::thread::scope(|scope| {
            for _ in 0..jobs {
                let work = || verification.note(verification.replay_intervals());
                let started = std::thread::Builder::new().spawn_scoped(scope, work);
                verification.note(started.map(drop).map_err(Error::host));
            }
            verification.note(verification.check_output_hash());
        });
        verification.check()
    }
}

impl Verification<'_> {
    fn replay_intervals(&self) -> Result<(), Error> {
        let mut memory = Memory::new().map_err(Error::host)?;
        let mut outputs =
            OutputCheck { stored: self.recording.event_bytes(Side::Outputs), outcome: Ok(()) };
        loop {
            let place = self.next_interval.fetch_add(1, Ordering::Relaxed);
            let Some(&[start, end]) = self.boundaries.get(place..place + 2) else { return Ok(()) };
            let mut replay = self.recording.replay_from(start, memory)?;
            let mut now = start.0;
            while now < end.0 {
                let slice = SLICE_INSTRUCTIONS.min(end.0 - now);
                now += slice;
                replay.run(InstructionCount(now), &mut outputs)?;
                outputs.outcome.clone()?;
                self.check()?;
                (self.progress)(InstructionCount(
                    self.replayed.fetch_add(slice, Ordering::Relaxed) + slice,
                ));
            }
            memory = replay.into_memory();
        }
    }

    fn check_output_hash(&self) -> Result<(), Error> {
        let contents = self.recording.contents();
        let (mut reader, mut hasher) = (self.recording.log_reader(Side::Outputs), Sha256::new());
        reader.seek(0..u64::MAX);
        while reader.offset() < contents.outputs.bytes.len() {
            hasher.update(reader.read_some(usize::MAX)?);
            self.check()?;
        }
        if hasher.finalize()[..] != contents.output_sha256 {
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
