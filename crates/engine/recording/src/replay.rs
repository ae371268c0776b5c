//! Running a stretch of a recording again, and checking it as it goes.

use std::sync::Arc;

use contrail_jit::Native;
use contrail_machine::{
    CLOCK_CHANNEL, Channel, Cpu, End, Event, Fault, InputCall, InstructionCount, Machine, Memory,
    Observer, RANDOM_CHANNEL, Received, Time, World,
};

use crate::{
    Error, Recording, Side,
    checkpoint::CheckpointReader,
    events::Cursor,
    state_hash::{StateHash, StateHasher},
    storage::Onlooker,
    stream::StreamReader,
};

#[derive(Debug)]
pub struct Replay {
    recording: Recording,
    machine: Machine,
    native: Native,
    world: RecordedWorld,
    hasher: StateHasher,
    /// The place in the manifest of the first checkpoint not yet reached.
    next_checkpoint: usize,
    /// Set once the run has ended or failed, and repeated to every later call.
    outcome: Option<Result<(), Error>>,
}

/// Answers the guest's calls from the recording.
#[derive(Debug)]
struct RecordedWorld {
    inputs: Expected,
    outputs: Expected,
    input_bytes: StreamReader,
}

/// The events of one side that are still to come.
#[derive(Debug)]
struct Expected {
    side: Side,
    next: Option<Event>,
    rest: Cursor,
    /// How many the whole run has.
    total: u64,
}

impl Recording {
    /// Restores the checkpoint at or before `at`, and replays plainly up to `at`.
    ///
    /// That cannot be interrupted, and checkpoints may be far apart. A caller that must be able to
    /// give up asks for a checkpoint, and runs on from there in slices.
    pub fn replay_from(&self, at: InstructionCount, memory: Memory) -> Result<Replay, Error> {
        let contents = self.contents();
        if at > contents.instructions {
            return Err(Error::PastEnd(format!("instruction {at}")));
        }
        if at < contents.start.instructions {
            return Err(Error::BeforeStart(format!("instruction {at}")));
        }
        let passed =
            contents.checkpoints.partition_point(|checkpoint| checkpoint.instructions <= at);
        let checkpoints = &contents.checkpoints[..passed];
        let start = checkpoints.last().map_or(InstructionCount(0), |last| last.instructions);

        // These start their requests now, so that the whole restore waits for one round trip.
        let mut chain = CheckpointReader::new(self, passed);
        let [inputs, outputs] = [Side::Inputs, Side::Outputs].map(|side| {
            Cursor::new(self, side, |block| block.summary.instructions.last >= start.0)
        });
        let mut input_bytes = self.log_reader(Side::Inputs);
        input_bytes.seek(checkpoints.last().map_or(0, |last| last.input_position.0)..u64::MAX);

        let mut machine = Machine::new(self.program().clone(), memory);
        machine.memory.limit_pages(contents.pages as usize);
        while chain.apply_next(&mut machine)?.is_some() {}
        drop(chain);
        machine.memory.take_changed_pages();
        let hasher = StateHasher::new(&machine.memory);
        if let Some(last) = checkpoints.last() {
            last.check_restored(hasher.hash(&machine.cpu))?;
        }

        let world = RecordedWorld {
            inputs: Expected::new(Side::Inputs, inputs, start, self.facts().inputs)?,
            outputs: Expected::new(Side::Outputs, outputs, start, self.facts().outputs)?,
            input_bytes,
        };
        let mut replay = Replay {
            recording: self.clone(),
            machine,
            native: self.native().clone(),
            world,
            hasher,
            next_checkpoint: passed,
            outcome: None,
        };
        replay.run_plainly(at, &mut ())?;
        Ok(replay)
    }
}

impl Replay {
    /// Runs until `until` instructions have completed, the run ends, or the observer wants a
    /// pause. It verifies each checkpoint that it reaches, and the end. An error is final.
    pub fn run(
        &mut self,
        until: InstructionCount,
        observer: &mut impl Observer,
    ) -> Result<(), Error> {
        if let Some(outcome) = &self.outcome {
            return outcome.clone();
        }
        self.advance(until, observer).inspect_err(|error| self.outcome = Some(Err(error.clone())))
    }

    /// Like [`Replay::run`] but several times faster, for an observer of calls alone.
    pub fn run_plainly(
        &mut self,
        until: InstructionCount,
        observer: &mut impl Observer,
    ) -> Result<(), Error> {
        let native = self.native.clone();
        self.run(until, &mut native.plain(observer))
    }

    /// Goes on in another length of the same run, with no restore. `length` must [continue](crate::Manifest::continues)
    /// what has been replayed, or the replay diverges.
    pub fn continue_in(&mut self, length: &Recording) -> Result<(), Error> {
        let (contents, now) = (length.contents(), self.machine.cpu.instructions);
        if let Some(Err(error)) = &self.outcome {
            return Err(error.clone());
        } else if now > contents.instructions {
            return Err(Error::PastEnd(format!("instruction {now}")));
        } else if now < contents.start.instructions {
            return Err(Error::BeforeStart(format!("instruction {now}")));
        }
        self.world = RecordedWorld::at(length, &self.machine.cpu)?;
        self.machine.memory.limit_pages(contents.pages as usize);
        self.next_checkpoint =
            contents.checkpoints.partition_point(|checkpoint| checkpoint.instructions <= now);
        (self.recording, self.native, self.outcome) =
            (length.clone(), length.native().clone(), None);
        Ok(())
    }

    /// A second replay from the same moment, for the price of copying the guest's memory.
    pub fn fork(&self, memory: Memory) -> Result<Replay, Error> {
        let mut machine = self.machine.fork(memory);
        machine.memory.limit_pages(self.recording.contents().pages as usize);
        Ok(Replay {
            recording: self.recording.clone(),
            world: RecordedWorld::at(&self.recording, &machine.cpu)?,
            machine,
            native: self.native.clone(),
            hasher: self.hasher.clone(),
            next_checkpoint: self.next_checkpoint,
            outcome: self.outcome.clone(),
        })
    }

    /// From now on `tell` hears `true` whenever the replay stops for events that the store has yet
    /// to send, and `false` when it goes on.
    pub fn report_waits(&mut self, tell: impl Fn(bool) + Send + Sync + 'static) {
        let onlooker = Onlooker(Arc::new(tell));
        self.world.inputs.rest.report_waits_to(onlooker.clone());
        self.world.outputs.rest.report_waits_to(onlooker.clone());
        self.world.input_bytes.report_waits_to(onlooker);
    }

    /// What a replay of this recording is to run, with any observer.
    pub fn native(&self) -> Native {
        self.native.clone()
    }

    pub fn machine(&self) -> &Machine {
        &self.machine
    }

    /// See [`Machine::try_function`]. The replay can go on afterwards.
    pub fn try_function(&mut self, function: contrail_machine::Address) -> Option<Vec<u8>> {
        self.machine.try_function(function)
    }

    pub fn into_machine(self) -> Machine {
        self.machine
    }

    pub fn into_memory(self) -> Memory {
        self.machine.memory
    }

    fn advance(
        &mut self,
        until: InstructionCount,
        observer: &mut impl Observer,
    ) -> Result<(), Error> {
        loop {
            let contents = self.recording.contents();
            let checkpoint = contents.checkpoints.get(self.next_checkpoint);
            let boundary = checkpoint.map_or(contents.instructions, |next| next.instructions);
            let end = self.machine.run(until.min(boundary), &mut self.world, observer)?;
            self.check_stop(end)?;
            let now = self.machine.cpu.instructions;
            if now < boundary || now >= until || self.outcome.is_some() || observer.wants_pause() {
                return Ok(());
            }
        }
    }

    /// Checks all that the recording says about the moment at which the machine has stopped.
    fn check_stop(&mut self, mut end: Option<End>) -> Result<(), Error> {
        let contents = self.recording.contents();
        let now = self.machine.cpu.instructions;
        self.world.inputs.check_none_missed(&self.machine.cpu)?;
        self.world.outputs.check_none_missed(&self.machine.cpu)?;
        if self.machine.memory.exceeds_page_limit() {
            return Err(Error::diverged(now, "the guest uses more memory than was recorded"));
        }
        if now == contents.instructions {
            if matches!(contents.end, End::Fault(Fault::Stopped | Fault::CutShort)) {
                end = end.or(Some(contents.end));
            } else if end.is_none() {
                // A faulting instruction is not counted, so it has yet to be tried.
                end = self.machine.run(InstructionCount(now.0 + 1), &mut self.world, &mut ())?;
            }
            if end != Some(contents.end) || self.machine.cpu.instructions != now {
                return Err(Error::diverged(now, "the run does not end as was recorded"));
            }
            self.check_state(contents.final_state)?;
            self.outcome = Some(Ok(()));
        } else if end.is_some() {
            return Err(Error::diverged(
                now,
                format!("the run ends, but {} instructions were recorded", contents.instructions),
            ));
        } else if let Some(checkpoint) = contents.checkpoints.get(self.next_checkpoint)
            && checkpoint.instructions == now
        {
            self.check_state(checkpoint.state)?;
            self.next_checkpoint += 1;
        }
        Ok(())
    }

    fn check_state(&mut self, recorded: StateHash) -> Result<(), Error> {
        if self.hasher.catch_up(&mut self.machine) != recorded {
            let problem = "registers or memory do not match the recorded state hash";
            return Err(Error::diverged(self.machine.cpu.instructions, problem));
        }
        Ok(())
    }
}

impl RecordedWorld {
    fn at(recording: &Recording, cpu: &Cpu) -> Result<RecordedWorld, Error> {
        let now = cpu.instructions;
        let [inputs, outputs] = [Side::Inputs, Side::Outputs].map(|side| {
            Cursor::new(recording, side, |block| block.summary.instructions.last >= now.0)
        });
        let mut input_bytes = recording.log_reader(Side::Inputs);
        input_bytes.seek(cpu.input_position.0..u64::MAX);
        Ok(RecordedWorld {
            inputs: Expected::new(Side::Inputs, inputs, now, recording.facts().inputs)?,
            outputs: Expected::new(Side::Outputs, outputs, now, recording.facts().outputs)?,
            input_bytes,
        })
    }
}

impl World for RecordedWorld {
    type Error = Error;

    fn input(&mut self, cpu: &Cpu, call: InputCall, capacity: u32) -> Result<Received<'_>, Error> {
        let is_due = self.inputs.next.is_some_and(|event| event.instruction == cpu.instructions);
        if call == InputCall::Recv && !is_due {
            // The traffic had ended. Had it not, a later check finds an input that was missed.
            return Ok(Received { bytes: &[], channel: Channel(0), time: Time(0) });
        }
        let Event { len, channel, time, .. } = self.inputs.take(cpu, |event| match call {
            InputCall::Recv => event.channel < RANDOM_CHANNEL && event.len <= capacity,
            InputCall::Clock => event.channel == CLOCK_CHANNEL && event.len == capacity,
            InputCall::Random => event.channel == RANDOM_CHANNEL && event.len == capacity,
        })?;
        Ok(Received { bytes: self.input_bytes.read(len as usize)?, channel, time })
    }

    fn output(&mut self, cpu: &Cpu, channel: Channel, bytes: &[u8]) -> Result<Time, Error> {
        let fits = |event: &Event| event.channel == channel && event.len as usize == bytes.len();
        Ok(self.outputs.take(cpu, fits)?.time)
    }
}

impl Expected {
    fn new(
        side: Side,
        mut rest: Cursor,
        start: InstructionCount,
        total: u64,
    ) -> Result<Expected, Error> {
        Ok(Expected { side, next: rest.find(|event| event.instruction >= start)?, rest, total })
    }

    /// The next event, provided that it is due now and `fits` the call.
    #[inline]
    fn take(&mut self, cpu: &Cpu, fits: impl FnOnce(&Event) -> bool) -> Result<Event, Error> {
        match self.next {
            Some(event)
                if event.instruction == cpu.instructions
                    && self.is_next(&event, cpu)
                    && fits(&event) =>
            {
                self.next = self.rest.find(|_| true)?;
                Ok(event)
            }
            _ => Err(self.mismatch(cpu)),
        }
    }

    fn check_none_missed(&self, cpu: &Cpu) -> Result<(), Error> {
        let agrees = match &self.next {
            Some(event) => event.instruction >= cpu.instructions && self.is_next(event, cpu),
            None => self.counters(cpu).0 == self.total,
        };
        if agrees { Ok(()) } else { Err(self.mismatch(cpu)) }
    }

    fn is_next(&self, event: &Event, cpu: &Cpu) -> bool {
        self.counters(cpu) == (event.number.0, event.position.0)
    }

    /// The number and position that the machine will give to its next event.
    fn counters(&self, cpu: &Cpu) -> (u64, u64) {
        match self.side {
            Side::Inputs => (cpu.next_input.0, cpu.input_position.0),
            Side::Outputs => (cpu.next_output.0, cpu.output_position.0),
        }
    }

    #[cold]
    fn mismatch(&self, cpu: &Cpu) -> Error {
        let (side, (number, _)) = (self.side, self.counters(cpu));
        let problem = match self.next {
            Some(Event { number: recorded, len, channel, instruction, .. }) => format!(
                "the guest's {side} {number} is not the recorded {side} {recorded}: \
                 {len} bytes on channel {channel} at instruction {instruction}"
            ),
            None => format!("the guest is at {side} {number}, but {} were recorded", self.total),
        };
        Error::diverged(cpu.instructions, problem)
    }
}
