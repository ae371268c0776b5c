//! Traffic: the messages that a guest receives, from a file, a generator or live connections.

mod pipe;

use std::{
    fmt,
    io::{self, BufRead, BufReader, BufWriter, Read, Write},
};

use contrail_machine::{
    Channel, Cpu, End, Fault, InstructionCount, RANDOM_CHANNEL, Received, Time, World,
};

pub use pipe::PipedTraffic;

const MAGIC: &[u8; 8] = b"TRAFFIC1";
const HEADER_SIZE: usize = 16;
const FILE_BUFFER_BYTES: usize = 256 << 10;

/// What answers a guest's `recv` while it is being recorded.
pub trait Traffic {
    /// From 1 to `capacity` bytes of the oldest waiting message, or `None` once none is left.
    /// Times must never decrease, and channels must be below those of the clock and random bytes.
    fn receive(&mut self, cpu: &Cpu, capacity: u32) -> Result<Option<Received<'_>>, TrafficError>;

    /// Traffic that has clock readings, random bytes and times of its own answers every call itself.
    fn as_world(&mut self) -> Option<&mut dyn World<Error = TrafficError>> {
        None
    }

    /// The run is ended with this fault once so many instructions have completed.
    fn limit(&self) -> Option<(InstructionCount, Fault)> {
        None
    }

    /// Whether a `receive` can be kept waiting for long.
    fn can_fall_silent(&self) -> bool {
        false
    }

    /// Live traffic may keep a `receive` waiting. This waits in its place, and returns false if it
    /// would still wait at `deadline`.
    fn wait_until(&mut self, _deadline: std::time::Instant) -> bool {
        true
    }

    /// A slow peer may keep a `send` waiting. This waits in its place, and returns false if it would
    /// still wait at `deadline`.
    fn wait_to_send(&mut self, _channel: Channel, _deadline: std::time::Instant) -> bool {
        true
    }

    /// The guest sent these bytes.
    fn send(&mut self, _channel: Channel, _bytes: &[u8]) {}

    /// Live traffic has a clock, which never goes back. Otherwise time passes only with messages.
    fn real_time(&mut self) -> Option<Time> {
        None
    }

    /// What the guest's clock reads, if that ignores steps of the clock that events go by.
    fn steady_time(&mut self) -> Option<Time> {
        None
    }

    /// Asked just before each event: whether `real_time` would give it a time that is far ahead.
    fn needs_clock_set_back(&mut self) -> bool {
        false
    }

    /// Whether `real_time` has just gone back after all, since it was far ahead. The times of one
    /// recording never decrease, so only a recorder that can begin another may ask.
    fn set_clock_back(&mut self) -> bool {
        false
    }

    /// The most nanoseconds by which `real_time` has been ahead of the host's clock, up to
    /// [`MAX_CLOCK_LEAD`](crate::MAX_CLOCK_LEAD).
    fn clock_lead(&self) -> u64 {
        0
    }

    /// Gives a waiting guest a message that changes nothing, if there is such a one.
    fn rouse(&mut self) {}

    /// Live traffic has randomness. Otherwise every run draws the same values.
    fn real_random(&mut self) -> Option<u64> {
        None
    }

    /// Asked many times a second while the guest computes or sends. Yes ends the run with a fault.
    fn has_lost_patience(&mut self) -> bool {
        false
    }

    /// Whether a live guest has been given a few last seconds in which to exit.
    fn is_stopping(&mut self) -> bool {
        false
    }

    /// The recorder begins or ends work of its own, for which the guest must wait.
    fn set_held_up(&mut self, _is_held_up: bool) {}

    /// A live guest has ended so, whatever has become of its recording.
    fn note_end(&mut self, _end: End) {}

    /// The run has ended. This is the last chance to find fault with what the guest left unread.
    fn finish(&mut self) -> Result<(), TrafficError> {
        Ok(())
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Message {
    pub time: Time,
    pub channel: Channel,
    pub bytes: Vec<u8>,
}

#[derive(Debug, thiserror::Error)]
pub enum TrafficError {
    #[error("not a traffic file: it does not begin with TRAFFIC1")]
    NotTraffic,
    /// Messages are numbered from 0.
    #[error("message {number} of the traffic, at byte {offset}, {problem}")]
    Malformed { number: u64, offset: u64, problem: &'static str },
    #[error("the traffic file failed: {0}")]
    Io(io::Error),
    /// The recorder was told to stop before its pipe had ended.
    #[error("the recorder was stopped before any traffic had come")]
    Interrupted,
    /// The run is to end before this call, and be saved with that fault.
    #[error("{0}")]
    Over(Fault),
}

/// Traffic that is made as it is needed.
pub struct Messages<'a> {
    generate: Generator<'a>,
    sequence: Sequence,
    current: Message,
    delivered: usize,
    ended: bool,
}

type Generator<'a> = Box<dyn FnMut(&Cpu) -> Option<Message> + 'a>;

/// Reads a traffic file as a stream. It holds no more of a message than the guest asks for.
#[derive(Debug)]
pub struct TrafficReader<R> {
    file: BufReader<R>,
    sequence: Sequence,
    channel: Channel,
    /// How much of the current message is still in the file.
    unread: u32,
    buffer: Vec<u8>,
}

#[derive(Debug)]
pub struct TrafficWriter<W: Write> {
    file: BufWriter<W>,
    sequence: Sequence,
}

/// Holds messages to the rules, and knows where in a file the current one lies.
#[derive(Debug, Default)]
struct Sequence {
    number: u64,
    offset: u64,
    /// With its header, or 0 before the first message.
    size: u64,
    time: Time,
}

impl<'a> Messages<'a> {
    pub fn new(messages: impl IntoIterator<Item = Message> + 'a) -> Messages<'a> {
        let mut messages = messages.into_iter();
        Messages::from_fn(move |_| messages.next())
    }

    /// `generate` is called when a `recv` needs a new message, and not again after it gives `None`.
    pub fn from_fn(generate: impl FnMut(&Cpu) -> Option<Message> + 'a) -> Messages<'a> {
        Messages {
            generate: Box::new(generate),
            sequence: Sequence::default(),
            current: Message::default(),
            delivered: 0,
            ended: false,
        }
    }
}

impl Traffic for Messages<'_> {
    fn receive(&mut self, cpu: &Cpu, capacity: u32) -> Result<Option<Received<'_>>, TrafficError> {
        if self.delivered == self.current.bytes.len() {
            let next = if self.ended { None } else { (self.generate)(cpu) };
            let Some(message) = next else {
                self.ended = true;
                return Ok(None);
            };
            self.sequence.admit(message.time, message.channel, message.bytes.len())?;
            (self.current, self.delivered) = (message, 0);
        }
        let rest = &self.current.bytes[self.delivered..];
        let bytes = &rest[..rest.len().min(capacity as usize)];
        self.delivered += bytes.len();
        Ok(Some(Received { bytes, channel: self.current.channel, time: self.current.time }))
    }
}

impl fmt::Debug for Messages<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("Messages").field(&self.sequence).finish()
    }
}

impl<R: Read> TrafficReader<R> {
    pub fn new(file: R) -> Result<TrafficReader<R>, TrafficError> {
        let mut reader = TrafficReader {
            file: BufReader::with_capacity(FILE_BUFFER_BYTES, file),
            sequence: Sequence::default(),
            channel: Channel(0),
            unread: 0,
            buffer: Vec::new(),
        };
        reader.fill(MAGIC.len())?;
        if reader.buffer != MAGIC {
            return Err(TrafficError::NotTraffic);
        }
        Ok(reader)
    }

    /// The next message, whole, or `None` at the end of the file.
    pub fn read_message(&mut self) -> Result<Option<Message>, TrafficError> {
        let message = |Received { bytes, channel, time }: Received| Message {
            time,
            channel,
            bytes: bytes.to_vec(),
        };
        Ok(self.read(u32::MAX)?.map(message))
    }

    fn read(&mut self, capacity: u32) -> Result<Option<Received<'_>>, TrafficError> {
        if self.unread == 0 && !self.read_header()? {
            return Ok(None);
        }
        let len = self.unread.min(capacity);
        self.fill(len as usize)?;
        if self.buffer.len() < len as usize {
            return Err(self.sequence.malformed("is cut short"));
        }
        self.unread -= len;
        Ok(Some(Received { bytes: &self.buffer, channel: self.channel, time: self.sequence.time }))
    }

    /// False at the end of the file.
    fn read_header(&mut self) -> Result<bool, TrafficError> {
        self.fill(HEADER_SIZE)?;
        if self.buffer.is_empty() {
            return Ok(false);
        }
        let Ok((time, channel, len)) = self.buffer[..].try_into().map(parse_header) else {
            self.sequence.step();
            return Err(self.sequence.malformed("is cut short in its header"));
        };
        (self.channel, self.unread) = (channel, len);
        self.sequence.admit(time, channel, len as usize)?;
        Ok(true)
    }

    /// Replaces the buffer with the next `len` bytes, or with all that are left. It grows only as
    /// bytes arrive, so a false length allocates nothing.
    fn fill(&mut self, len: usize) -> Result<(), TrafficError> {
        self.buffer.clear();
        while self.buffer.len() < len {
            let available = match self.file.fill_buf() {
                Ok([]) => break,
                Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
                other => {
                    other.map_err(|error| error.downcast().unwrap_or_else(TrafficError::Io))?
                }
            };
            let taken = available.len().min(len - self.buffer.len());
            self.buffer.extend_from_slice(&available[..taken]);
            self.file.consume(taken);
        }
        Ok(())
    }
}

/// A message's time, channel and length.
fn parse_header(bytes: [u8; HEADER_SIZE]) -> (Time, Channel, u32) {
    let header = u128::from_le_bytes(bytes);
    (Time(header as u64), Channel((header >> 64) as u32), (header >> 96) as u32)
}

impl<R: Read> Traffic for TrafficReader<R> {
    fn receive(&mut self, _cpu: &Cpu, capacity: u32) -> Result<Option<Received<'_>>, TrafficError> {
        self.read(capacity)
    }

    /// A malformed file is an error even if the guest never gets as far as the flaw.
    fn finish(&mut self) -> Result<(), TrafficError> {
        while self.read(FILE_BUFFER_BYTES as u32)?.is_some() {}
        Ok(())
    }
}

impl<W: Write> TrafficWriter<W> {
    pub fn new(file: W) -> Result<TrafficWriter<W>, TrafficError> {
        let mut file = BufWriter::with_capacity(FILE_BUFFER_BYTES, file);
        file.write_all(MAGIC).map_err(TrafficError::Io)?;
        Ok(TrafficWriter { file, sequence: Sequence::default() })
    }

    pub fn write(&mut self, message: &Message) -> Result<(), TrafficError> {
        let Message { time, channel, bytes } = message;
        self.sequence.admit(*time, *channel, bytes.len())?;
        let header = u128::from(time.0) | u128::from(channel.0) << 64 | (bytes.len() as u128) << 96;
        self.file.write_all(&header.to_le_bytes()).map_err(TrafficError::Io)?;
        self.file.write_all(bytes).map_err(TrafficError::Io)
    }

    pub fn finish(self) -> Result<W, TrafficError> {
        self.file.into_inner().map_err(|error| TrafficError::Io(error.into_error()))
    }
}

impl Sequence {
    fn admit(&mut self, time: Time, channel: Channel, len: usize) -> Result<(), TrafficError> {
        self.step();
        let problem = if time < self.time {
            "is earlier than the message before it"
        } else if channel >= RANDOM_CHANNEL {
            "is on a channel reserved for the clock or for random bytes"
        } else if len == 0 {
            "is empty"
        } else if u32::try_from(len).is_err() {
            "is 4 GiB or longer"
        } else {
            (self.time, self.size) = (time, (HEADER_SIZE + len) as u64);
            return Ok(());
        };
        Err(self.malformed(problem))
    }

    /// Moves on to the next message.
    fn step(&mut self) {
        self.number += u64::from(self.size > 0);
        self.offset += std::mem::take(&mut self.size);
    }

    fn malformed(&self, problem: &'static str) -> TrafficError {
        TrafficError::Malformed {
            number: self.number,
            offset: MAGIC.len() as u64 + self.offset,
            problem,
        }
    }
}
