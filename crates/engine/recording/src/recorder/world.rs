//! The world of a guest that is being recorded: it answers calls, and logs every event.

use std::time::{Duration, Instant};

use contrail_machine::{
    CLOCK_CHANNEL, Channel, Cpu, Event, InputCall, InstructionCount, RANDOM_CHANNEL, Received,
    Time, World,
};

use super::draft::LogDraft;
use crate::{
    Error, Traffic, index::IndexWriter, stream::StreamWriter, tail::OpenChunks, uploader::Uploader,
};

/// Why a call was not answered.
pub(super) enum Interruption {
    Failed(Error),
    /// The machine is as it was before the call, and can make it again after the checkpoint.
    CheckpointDue,
    /// Likewise, since the traffic has kept the guest waiting for too long.
    KeptWaiting,
    /// The machine is as it was before the call, and can go no further: the traffic is flawed, or the
    /// manifest is full.
    Stopped(Error),
}

pub(super) struct LiveWorld<'a> {
    pub(super) traffic: &'a mut dyn Traffic,
    pub(super) uploader: Uploader,
    pub(super) inputs: LogWriter,
    pub(super) outputs: LogWriter,
    pub(super) now: Time,
    /// If set, a guest that has run past this checkpoint is interrupted at its first `recv` from
    /// this time on, or in the one in which it is then waiting.
    pub(super) next_checkpoint: Option<(InstructionCount, Instant)>,
    /// If set, a guest that has run past this save is interrupted once its waits in `recv` add up
    /// to this.
    pub(super) patience: Option<(InstructionCount, Duration)>,
    /// The guest is stopped once the manifest's lists take more.
    max_listed_bytes: u64,
    random: SplitMix64,
    /// Holds a clock reading or random bytes.
    buffer: Vec<u8>,
}

#[derive(Default)]
pub(super) struct LogWriter {
    index: IndexWriter,
    bytes: StreamWriter,
}

#[derive(Default)]
struct SplitMix64(u64);

impl<'a> LiveWorld<'a> {
    pub(super) fn new(
        traffic: &'a mut dyn Traffic,
        uploader: Uploader,
        output_bytes: StreamWriter,
        max_listed_bytes: u64,
    ) -> LiveWorld<'a> {
        LiveWorld {
            traffic,
            uploader,
            inputs: LogWriter::default(),
            outputs: LogWriter { index: IndexWriter::default(), bytes: output_bytes },
            now: Time(0),
            next_checkpoint: None,
            patience: None,
            max_listed_bytes,
            random: SplitMix64::default(),
            buffer: Vec::new(),
        }
    }

    pub(super) fn check_room(&self) -> Result<(), Interruption> {
        match self.uploader.listed_bytes() > self.max_listed_bytes {
            true => Err(Interruption::Stopped(Error::Full)),
            false => Ok(()),
        }
    }

    /// False if the guest's patience ends before its next message has come.
    fn await_traffic(&mut self, cpu: &Cpu) -> bool {
        let Some((last, left)) = &mut self.patience else { return true };
        let began = Instant::now();
        if *last >= cpu.instructions || self.traffic.wait_until(began) {
            return true;
        }
        let Some(deadline) = began.checked_add(*left) else { return true };
        let has_come = self.traffic.wait_until(deadline);
        *left = left.saturating_sub(began.elapsed());
        has_come
    }
}

impl World for LiveWorld<'_> {
    type Error = Interruption;

    fn input(
        &mut self,
        cpu: &Cpu,
        call: InputCall,
        capacity: u32,
    ) -> Result<Received<'_>, Interruption> {
        self.check_room()?;
        self.buffer.clear();
        let (bytes, channel) = match call {
            InputCall::Recv => {
                if let Some((last, due)) = self.next_checkpoint
                    && last < cpu.instructions
                    && (Instant::now() >= due || !self.traffic.wait_until(due))
                {
                    return Err(Interruption::CheckpointDue);
                }
                if !self.await_traffic(cpu) {
                    return Err(Interruption::KeptWaiting);
                }
                let flawed = |error| Interruption::Stopped(Error::from(error));
                let Some(received) = self.traffic.receive(cpu, capacity).map_err(flawed)? else {
                    return Ok(Received { bytes: &[], channel: Channel(0), time: self.now });
                };
                self.now = received.time;
                (received.bytes, received.channel)
            }
            InputCall::Clock => {
                self.now = self.traffic.real_time().unwrap_or(self.now);
                self.buffer.extend(self.now.0.to_le_bytes());
                (&self.buffer[..], CLOCK_CHANNEL)
            }
            InputCall::Random => {
                self.now = self.traffic.real_time().unwrap_or(self.now);
                for _ in 0..capacity.div_ceil(8) {
                    let value = self.traffic.real_random().unwrap_or_else(|| self.random.next());
                    self.buffer.extend(value.to_le_bytes());
                }
                (&self.buffer[..capacity as usize], RANDOM_CHANNEL)
            }
        };
        let (number, position, instruction) =
            (cpu.next_input, cpu.input_position, cpu.instructions);
        let (len, time) = (bytes.len() as u32, self.now);
        let event = Event { number, position, len, channel, time, instruction };
        self.inputs.write(&event, bytes, &mut self.uploader)?;
        Ok(Received { bytes, channel, time })
    }

    fn output(&mut self, cpu: &Cpu, channel: Channel, bytes: &[u8]) -> Result<Time, Interruption> {
        self.check_room()?;
        self.now = self.traffic.real_time().unwrap_or(self.now);
        self.traffic.send(channel, bytes);
        let event = Event {
            number: cpu.next_output,
            position: cpu.output_position,
            len: bytes.len() as u32,
            channel,
            time: self.now,
            instruction: cpu.instructions,
        };
        self.outputs.write(&event, bytes, &mut self.uploader)?;
        Ok(self.now)
    }
}

impl From<Error> for Interruption {
    fn from(error: Error) -> Interruption {
        Interruption::Failed(error)
    }
}

impl LogWriter {
    pub(super) fn draft(
        &mut self,
        open_chunks: OpenChunks,
        uploader: &mut Uploader,
    ) -> Result<LogDraft, Error> {
        let index = self.index.draft(open_chunks, uploader)?;
        Ok(LogDraft { index, bytes: self.bytes.draft(open_chunks, uploader)? })
    }

    /// Those that are in no ended chunk yet.
    pub(super) fn pending_bytes(&self) -> &[u8] {
        self.bytes.pending()
    }

    fn write(&mut self, event: &Event, bytes: &[u8], uploader: &mut Uploader) -> Result<(), Error> {
        self.index.write(event, uploader)?;
        self.bytes.write(bytes, uploader)
    }
}

impl SplitMix64 {
    fn next(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let value = (self.0 ^ self.0 >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let value = (value ^ value >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        value ^ value >> 31
    }
}
