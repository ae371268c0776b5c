//! A traffic file that comes through a pipe, and so can fall silent, even within a message.

use std::{
    collections::VecDeque,
    io::{self, Read},
    sync::mpsc::{self, Receiver, RecvTimeoutError},
    thread,
    time::{Duration, Instant},
};

use contrail_machine::{Cpu, Received};
use tokio_util::sync::CancellationToken;

use super::{HEADER_SIZE, Traffic, TrafficError, TrafficReader, parse_header};

const BLOCK_BYTES: usize = 64 << 10;
const BLOCKS_WAITING_MAX: usize = 4;
/// A silence is not noticed further than this ahead of the guest, within one message.
const READ_AHEAD_BYTES_MAX: usize = 16 << 20;
/// How soon a waiting guest notices that the recorder was told to stop.
const STOP_CHECK_PERIOD: Duration = Duration::from_millis(50);
/// After that, the guest waits this long in all for the pipe, so that what had been written is recorded too.
/// Its own work does not count, nor does a stall of the recorder.
const DRAIN_TIME: Duration = Duration::from_millis(500);
/// Ends the draining of a pipe that never keeps the guest waiting. Linux lets a pipe hold 1 MiB.
const DRAIN_BYTES: usize = (1 << 20) + (BLOCKS_WAITING_MAX + 1) * BLOCK_BYTES;
/// Ctrl-C ends the pipe's writer too, and the recorder may see that before its own signal. So the end of
/// the pipe is passed on this much later.
const SIGNAL_LAG: Duration = Duration::from_millis(250);
/// A guest that has not used up those messages by then is stopped.
const STOP_PATIENCE: Duration = Duration::from_secs(5);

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
    stop: CancellationToken,
    stopped_at: Option<Instant>,
    waited_since_stop: Duration,
    bytes_since_stop: usize,
}

impl PipedTraffic {
    /// Once `stop` is cancelled, the traffic ends in [`TrafficError::Interrupted`].
    pub fn new(
        mut file: impl Read + Send + 'static,
        stop: CancellationToken,
    ) -> Result<PipedTraffic, TrafficError> {
        let (sender, blocks) = mpsc::sync_channel(BLOCKS_WAITING_MAX);
        let forward = move || {
            let mut buffer = vec![0; BLOCK_BYTES];
            loop {
                let block = match file.read(&mut buffer) {
                    Ok(0) => return thread::sleep(SIGNAL_LAG),
                    Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
                    outcome => outcome.map(|len| buffer[..len].to_vec()),
                };
                if sender.send(block).is_err() {
                    return;
                }
            }
        };
        thread::Builder::new().name("traffic".into()).spawn(forward).map_err(TrafficError::Io)?;
        let pipe = Pipe {
            blocks,
            ahead: VecDeque::new(),
            failure: None,
            has_ended: false,
            stop,
            stopped_at: None,
            waited_since_stop: Duration::ZERO,
            bytes_since_stop: 0,
        };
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
            if !self.0.file.get_mut().take_block(Some(deadline)) {
                return false;
            }
        }
        true
    }

    fn has_lost_patience(&mut self) -> bool {
        self.0.file.get_mut().has_been_stopped_for(STOP_PATIENCE)
    }

    fn finish(&mut self) -> Result<(), TrafficError> {
        match self.0.finish() {
            Err(TrafficError::Interrupted) => Ok(()),
            outcome => outcome,
        }
    }
}

impl Pipe {
    /// False if neither a block nor the end has come by `deadline`.
    fn take_block(&mut self, deadline: Option<Instant>) -> bool {
        while self.waited_since_stop < DRAIN_TIME && self.bytes_since_stop < DRAIN_BYTES {
            let left = deadline.map(|deadline| deadline.saturating_duration_since(Instant::now()));
            let wait = left.map_or(STOP_CHECK_PERIOD, |left| left.min(STOP_CHECK_PERIOD));
            match self.next_block(wait) {
                Ok(Ok(bytes)) => self.ahead.extend(bytes),
                Ok(Err(failure)) => (self.failure, self.has_ended) = (Some(failure), true),
                Err(RecvTimeoutError::Timeout) if left == Some(wait) => return false,
                Err(RecvTimeoutError::Timeout) => continue,
                Err(RecvTimeoutError::Disconnected) => break,
            }
            return true;
        }
        // Ctrl-C also ends the pipe's writer, and that must not pass for the end of the traffic.
        self.failure =
            self.stop.is_cancelled().then(|| io::Error::other(TrafficError::Interrupted));
        self.has_ended = true;
        true
    }

    fn next_block(&mut self, wait: Duration) -> Result<io::Result<Vec<u8>>, RecvTimeoutError> {
        let (is_draining, began) = (self.has_been_stopped_for(Duration::ZERO), Instant::now());
        let block = self.blocks.recv_timeout(wait);
        if is_draining {
            self.waited_since_stop += began.elapsed().min(wait);
            self.bytes_since_stop += block.iter().flatten().map(Vec::len).sum::<usize>();
        }
        block
    }

    fn has_been_stopped_for(&mut self, time: Duration) -> bool {
        self.stop.is_cancelled()
            && self.stopped_at.get_or_insert_with(Instant::now).elapsed() >= time
    }
}

impl Read for Pipe {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.ahead.is_empty() && !self.has_ended {
            self.take_block(None);
        }
        match self.failure.take_if(|_| self.ahead.is_empty()) {
            Some(failure) => Err(failure),
            None => self.ahead.read(buffer),
        }
    }
}

#[cfg(test)]
mod tests {
    use contrail_machine::{Channel, Time};

    use super::*;
    use crate::{Message, TrafficWriter};

    #[test]
    fn the_end_of_a_pipe_waits_for_a_signal_that_may_have_caused_it() {
        let (file, began) =
            (TrafficWriter::new(Vec::new()).unwrap().finish().unwrap(), Instant::now());
        let mut traffic =
            PipedTraffic::new(io::Cursor::new(file), CancellationToken::new()).unwrap();
        assert!(traffic.receive(&Cpu::default(), 1).unwrap().is_none());
        assert!(began.elapsed() >= SIGNAL_LAG);
    }

    #[test]
    fn all_that_was_written_before_a_stop_is_received_though_the_recorder_then_stalls() {
        const MESSAGES: usize = 3;
        let mut file = TrafficWriter::new(Vec::new()).unwrap();
        let message = Message { time: Time(1), channel: Channel(1), bytes: vec![7; BLOCK_BYTES] };
        (0..MESSAGES).for_each(|_| file.write(&message).unwrap());
        let (file, stop) = (io::Cursor::new(file.finish().unwrap()), CancellationToken::new());
        let mut traffic = PipedTraffic::new(file, stop.clone()).unwrap();
        let mut receive = || traffic.receive(&Cpu::default(), u32::MAX).map(|it| it.is_some());
        stop.cancel();
        for _ in 0..MESSAGES {
            assert!(receive().unwrap());
            thread::sleep(DRAIN_TIME);
        }
        assert!(matches!(receive(), Err(TrafficError::Interrupted)));
    }
}
