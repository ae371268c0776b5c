//! The world of a guest that is being recorded: it answers calls, and logs every event.

use contrail_machine::{
    CLOCK_CHANNEL, Channel, Cpu, Event, InputCall, RANDOM_CHANNEL, Received, Time, World,
};

use crate::{
    Error, Traffic,
    index::IndexWriter,
    manifest::Log,
    stream::StreamWriter,
    uploader::{Uploaded, Uploader},
};

pub(super) struct LiveWorld<'a> {
    pub(super) traffic: &'a mut dyn Traffic,
    pub(super) uploader: Uploader,
    pub(super) inputs: LogWriter,
    pub(super) outputs: LogWriter,
    pub(super) now: Time,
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
    ) -> LiveWorld<'a> {
        LiveWorld {
            traffic,
            uploader,
            inputs: LogWriter::default(),
            outputs: LogWriter { index: IndexWriter::default(), bytes: output_bytes },
            now: Time(0),
            random: SplitMix64::default(),
            buffer: Vec::new(),
        }
    }

    /// Checks the rest of the traffic, and sends the last chunks of both logs on their way.
    pub(super) fn finish(&mut self) -> Result<(), Error> {
        self.traffic.finish()?;
        for log in [&mut self.inputs, &mut self.outputs] {
            log.index.cut(&mut self.uploader)?;
            log.bytes.cut(&mut self.uploader)?;
        }
        Ok(())
    }
}

impl World for LiveWorld<'_> {
    type Error = Error;

    fn input(&mut self, cpu: &Cpu, call: InputCall, capacity: u32) -> Result<Received<'_>, Error> {
        self.buffer.clear();
        let (bytes, channel) = match call {
            InputCall::Recv => {
                let Some(received) = self.traffic.receive(cpu, capacity)? else {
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

    fn output(&mut self, cpu: &Cpu, channel: Channel, bytes: &[u8]) -> Result<Time, Error> {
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

impl LogWriter {
    pub(super) fn into_log(self, uploaded: &Uploaded) -> Log {
        Log {
            index: self.index.into_blocks(uploaded).into(),
            bytes: self.bytes.into_stream(uploaded),
        }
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
