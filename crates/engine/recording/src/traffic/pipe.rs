//! A traffic file that comes through a pipe, and so can fall silent, even within a message.

use std::{
    collections::VecDeque,
    io::{self, Read},
    sync::mpsc::{self, Receiver, RecvTimeoutError},
    thread,
    time::Instant,
};

use contrail_machine::{Cpu, Received};

use super::{HEADER_SIZE, Traffic, TrafficError, TrafficReader, parse_header};

const BLOCK_BYTES: usize = 64 << 10;
const BLOCKS_WAITING_MAX: usize = 4;
/// A silence is not noticed further than this ahead of the guest, within one message.
const READ_AHEAD_BYTES_MAX: usize = 16 << 20;

/// Its thread ends with the pipe, or with the first block that comes after this was dropped.
#[derive(Debug)]
pub struct PipedTraffic(TrafficReader<Pipe>);

#[derive(Debug)]
struct Pipe {
    blocks: Receiver<io::Result<Vec<u8>>>,
    ahead: VecDeque<u8>,
    /// It follows the bytes of `ahead`.
    failure: Option<io::Error>,
    has_ended: bool,
}

impl PipedTraffic {
    pub fn new(mut file: impl Read + Send + 'static) -> Result<PipedTraffic, TrafficError> {
        let (sender, blocks) = mpsc::sync_channel(BLOCKS_WAITING_MAX);
        let forward = move || {
            let mut buffer = vec![0; BLOCK_BYTES];
            loop {
                let block = match file.read(&mut buffer) {
                    Ok(0) => return,
                    Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
                    outcome => outcome.map(|len| buffer[..len].to_vec()),
                };
                if sender.send(block).is_err() {
                    return;
                }
            }
        };
        thread::Builder::new().name("traffic".into()).spawn(forward).map_err(TrafficError::Io)?;
        let pipe = Pipe { blocks, ahead: VecDeque::new(), failure: None, has_ended: false };
        TrafficReader::new(pipe).map(PipedTraffic)
    }

    /// Whether all that the next `receive` can ask for has arrived.
    fn is_ready(&self) -> bool {
        let (buffered, pipe) = (self.0.file.buffer(), self.0.file.get_ref());
        let arrived = buffered.len() + pipe.ahead.len();
        let wanted = match self.0.unread {
            0 => {
                // Until the header is whole, its length is wrong but no matter.
                let mut bytes = buffered.iter().chain(&pipe.ahead).copied();
                let header = std::array::from_fn(|_| bytes.next().unwrap_or(0));
                HEADER_SIZE + parse_header(header).2 as usize
            }
            unread => unread as usize,
        };
        pipe.has_ended || arrived >= wanted.min(READ_AHEAD_BYTES_MAX)
    }
}

impl Traffic for PipedTraffic {
    fn receive(&mut self, cpu: &Cpu, capacity: u32) -> Result<Option<Received<'_>>, TrafficError> {
        self.0.receive(cpu, capacity)
    }

    fn can_fall_silent(&self) -> bool {
        true
    }

    fn wait_until(&mut self, deadline: Instant) -> bool {
        while !self.is_ready() {
            let pipe = self.0.file.get_mut();
            match pipe.blocks.recv_timeout(deadline.saturating_duration_since(Instant::now())) {
                Err(RecvTimeoutError::Timeout) => return false,
                block => pipe.add(block.ok()),
            }
        }
        true
    }

    fn finish(&mut self) -> Result<(), TrafficError> {
        self.0.finish()
    }
}

impl Pipe {
    /// `None` is the end of the file.
    fn add(&mut self, block: Option<io::Result<Vec<u8>>>) {
        match block {
            Some(Ok(bytes)) => self.ahead.extend(bytes),
            end => (self.failure, self.has_ended) = (end.and_then(Result::err), true),
        }
    }
}

impl Read for Pipe {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.ahead.is_empty() && !self.has_ended {
            self.add(self.blocks.recv().ok());
        }
        match self.failure.take_if(|_| self.ahead.is_empty()) {
            Some(failure) => Err(failure),
            None => self.ahead.read(buffer),
        }
    }
}
