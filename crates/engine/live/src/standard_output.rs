//! This process's standard output and error, written so that no reader can hold the recorder up.
//!
//! Other processes may share them, so they cannot be made non-blocking. Instead each write follows a
//! `poll`, and is no longer than what a pipe then takes. A terminal may take less and block, so
//! another thread writes to it.

use std::{
    collections::{BTreeMap, VecDeque},
    io::{self, IsTerminal},
    os::fd::OwnedFd,
    sync::{Arc, OnceLock, mpsc},
    thread,
    time::Duration,
};

use contrail_machine::Channel;
use rustix::{
    event::{PollFd, PollFlags, Timespec, poll},
    io::{Errno, write},
    pipe::PIPE_BUF,
    stdio::{dup2_stdout, stderr, stdout},
};

use crate::{STANDARD_ERROR, STANDARD_OUTPUT, control::Notice, inbox::Inbox};

#[derive(Debug, Default)]
pub(crate) struct StandardOutput {
    /// What is left of each output, in order. The guest waits while there is any.
    unsent: VecDeque<(Channel, VecDeque<u8>)>,
    /// Those that the guest has not closed, and that have not failed.
    files: BTreeMap<Channel, Writer>,
    pub(crate) failure: Arc<OnceLock<io::Error>>,
}

#[derive(Debug)]
enum Writer {
    Direct(OwnedFd),
    Thread {
        requests: mpsc::Sender<Vec<u8>>,
        outcomes: mpsc::Receiver<Result<usize, Errno>>,
        is_writing: bool,
    },
}

impl StandardOutput {
    /// Leaves standard output to the guest. What this process prints goes to standard error from now on.
    pub(crate) fn take() -> io::Result<StandardOutput> {
        let (output, error) = (stdout().try_clone_to_owned()?, stderr().try_clone_to_owned()?);
        dup2_stdout(&error)?;
        let (output, error) = (Writer::new(output)?, Writer::new(error)?);
        let files = [(STANDARD_OUTPUT, output), (STANDARD_ERROR, error)].into();
        Ok(StandardOutput { files, ..StandardOutput::default() })
    }

    pub(crate) fn close(&mut self, channel: Channel) {
        self.files.remove(&channel);
    }

    pub(crate) fn has_unsent(&self) -> bool {
        !self.unsent.is_empty()
    }

    pub(crate) fn send(&mut self, channel: Channel, bytes: &[u8], inbox: &mut Inbox) {
        if self.files.contains_key(&channel) {
            self.unsent.push_back((channel, bytes.to_vec().into()));
            self.flush(Duration::ZERO, inbox);
        }
    }

    /// Waits up to `patience` for room, and writes what fits.
    pub(crate) fn flush(&mut self, mut patience: Duration, inbox: &mut Inbox) {
        while let Some((channel, bytes)) = self.unsent.front_mut() {
            let Some(file) = self.files.get_mut(channel) else { return self.give_up(inbox) };
            match file.write_some(bytes.as_slices().0, std::mem::take(&mut patience)) {
                Ok(count) if count == bytes.len() => _ = self.unsent.pop_front(),
                Ok(count) => _ = bytes.drain(..count),
                Err(Errno::AGAIN | Errno::INTR) => return,
                Err(Errno::PIPE) => self.give_up(inbox),
                Err(error) => {
                    _ = self.failure.set(error.into());
                    self.give_up(inbox);
                }
            }
        }
    }

    /// Nothing more is written to the channel that has unsent bytes, so its output has no gap.
    pub(crate) fn give_up(&mut self, inbox: &mut Inbox) {
        for (channel, _) in self.unsent.drain(..) {
            self.files.remove(&channel);
            inbox.notify(Notice::Reset(channel));
        }
    }
}

impl Writer {
    fn new(file: OwnedFd) -> io::Result<Writer> {
        if !file.is_terminal() {
            return Ok(Writer::Direct(file));
        }
        let (requests, to_write) = mpsc::channel::<Vec<u8>>();
        let (tell, outcomes) = mpsc::channel();
        thread::Builder::new().name("terminal".into()).spawn(move || {
            for bytes in to_write {
                _ = tell.send(write_some(&file, &bytes, Duration::MAX));
            }
        })?;
        Ok(Writer::Thread { requests, outcomes, is_writing: false })
    }

    /// After `AGAIN` the write may still happen, so the next call must have the same bytes.
    fn write_some(&mut self, bytes: &[u8], patience: Duration) -> Result<usize, Errno> {
        match self {
            Writer::Direct(file) => write_some(file, bytes, patience),
            Writer::Thread { requests, outcomes, is_writing } => {
                if !std::mem::replace(is_writing, true) {
                    _ = requests.send(bytes[..bytes.len().min(PIPE_BUF)].to_vec());
                }
                let outcome = outcomes.recv_timeout(patience).or(Err(Errno::AGAIN))?;
                *is_writing = false;
                outcome
            }
        }
    }
}

fn write_some(file: &OwnedFd, bytes: &[u8], patience: Duration) -> Result<usize, Errno> {
    let patience = Timespec::try_from(patience).ok();
    match poll(&mut [PollFd::new(file, PollFlags::OUT)], patience.as_ref())? {
        0 => Err(Errno::AGAIN),
        _ => write(file, &bytes[..bytes.len().min(PIPE_BUF)]),
    }
}
