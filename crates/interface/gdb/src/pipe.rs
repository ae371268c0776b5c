//! The connection to gdb.

use std::{
    collections::VecDeque,
    io::{self, BufWriter, Read, Write},
    sync::mpsc::{self, Receiver, TryRecvError},
};

use gdbstub::conn::{Connection, ConnectionExt};

/// A thread reads, so that a long move can look for an interruption with no call to the host.
pub(crate) struct Pipe {
    arrivals: Receiver<Vec<u8>>,
    unread: VecDeque<u8>,
    writer: BufWriter<Box<dyn Write>>,
}

impl Pipe {
    pub(crate) fn new(
        mut reader: impl Read + Send + 'static,
        writer: impl Write + 'static,
    ) -> Pipe {
        let (sender, arrivals) = mpsc::sync_channel(1);
        std::thread::spawn(move || {
            let mut buffer = [0; 4096];
            while let Ok(len @ 1..) = reader.read(&mut buffer)
                && sender.send(buffer[..len].to_vec()).is_ok()
            {}
        });
        Pipe { arrivals, unread: VecDeque::new(), writer: BufWriter::new(Box::new(writer)) }
    }
}

impl Connection for Pipe {
    type Error = io::Error;

    fn write(&mut self, byte: u8) -> io::Result<()> {
        self.writer.write_all(&[byte])
    }

    fn flush(&mut self) -> io::Result<()> {
        self.writer.flush()
    }
}

impl ConnectionExt for Pipe {
    fn read(&mut self) -> io::Result<u8> {
        if self.unread.is_empty() {
            // The library does not flush an acknowledgement.
            self.writer.flush()?;
            self.unread.extend(self.arrivals.recv().unwrap_or_default());
        }
        self.unread.pop_front().ok_or(io::ErrorKind::UnexpectedEof.into())
    }

    fn peek(&mut self) -> io::Result<Option<u8>> {
        self.writer.flush()?;
        match self.arrivals.try_recv() {
            Ok(bytes) => self.unread.extend(bytes),
            Err(TryRecvError::Empty) => {}
            Err(TryRecvError::Disconnected) => return Err(io::ErrorKind::UnexpectedEof.into()),
        }
        Ok(self.unread.front().copied())
    }
}
