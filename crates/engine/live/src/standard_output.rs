//! This process's standard output and error, written so that no reader can hold the recorder up.
//!
//! Other processes may share them, so they cannot be made non-blocking. Instead each write follows a
//! `poll`, and is no longer than what a pipe then takes. A terminal may take less and block, so
//! another thread writes to it.
//!
//! A guest of the kit asks for the outcome of each write, and only its writing thread waits for room.
//! Any other guest is held up as a whole.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::{self, IsTerminal},
    os::fd::{AsFd, OwnedFd},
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

use crate::{STANDARD_ERROR, STANDARD_OUTPUT, control::Notice, inbox::Inbox, network::Network};

#[derive(Debug, Default)]
pub(crate) struct StandardOutput {
    /// The guest waits while there is one.
    unsent: Option<Output>,
    /// Those that the guest has not closed, and that have not been given up.
    files: BTreeMap<Channel, Writer>,
    /// Those that the guest takes to be full.
    full: BTreeSet<Channel>,
    pub(crate) failure: Arc<OnceLock<io::Error>>,
}

#[derive(Debug)]
struct Output {
    channel: Channel,
    bytes: Vec<u8>,
    written: usize,
    /// The guest has asked for its outcome. Otherwise it takes the write for done.
    is_awaited: bool,
}

#[derive(Debug)]
struct Writer {
    file: Arc<OwnedFd>,
    thread: Option<WritingThread>,
}

#[derive(Debug)]
struct WritingThread {
    requests: mpsc::Sender<Vec<u8>>,
    outcomes: mpsc::Receiver<Result<usize, Errno>>,
    is_writing: bool,
}

impl StandardOutput {
    /// Leaves standard output to the guest. What this process prints goes to standard error from now on.
    pub(crate) fn take(network: &Network) -> io::Result<StandardOutput> {
        let (output, error) = (stdout().try_clone_to_owned()?, stderr().try_clone_to_owned()?);
        dup2_stdout(&error)?;
        [&output, &error].into_iter().for_each(|file| network.watch_for_room(file.as_fd()));
        let (output, error) = (Writer::new(output)?, Writer::new(error)?);
        let files = [(STANDARD_OUTPUT, output), (STANDARD_ERROR, error)].into();
        Ok(StandardOutput { files, ..StandardOutput::default() })
    }

    pub(crate) fn close(&mut self, channel: Channel) {
        self.files.remove(&channel);
        self.full.remove(&channel);
    }

    pub(crate) fn has_unsent(&self) -> bool {
        self.unsent.is_some()
    }

    pub(crate) fn owes_notice(&self) -> bool {
        !self.full.is_empty()
    }

    /// For a guest that takes the write for done. Nothing must be unsent.
    pub(crate) fn send(&mut self, channel: Channel, bytes: &[u8], inbox: &mut Inbox) {
        if self.files.contains_key(&channel) {
            self.unsent =
                Some(Output { channel, bytes: bytes.into(), written: 0, is_awaited: false });
            self.flush(Duration::ZERO, inbox);
        }
    }

    /// For a guest whose next input is to be the outcome. Nothing must be unsent.
    pub(crate) fn try_to_send(&mut self, channel: Channel, bytes: &[u8], inbox: &mut Inbox) {
        if self.files.get(&channel).is_some_and(Writer::is_full) {
            self.full.insert(channel);
            let outcome = Err(Errno::AGAIN.raw_os_error());
            return inbox.notify_first(Notice::Printed { outcome, is_full: true });
        }
        self.unsent = Some(Output { channel, bytes: bytes.into(), written: 0, is_awaited: true });
        self.flush(Duration::ZERO, inbox);
    }

    /// Tells the guest of each channel that is full no longer.
    pub(crate) fn announce_room(&mut self, inbox: &mut Inbox) {
        let has_room = |channel: &Channel| !self.files.get(channel).is_some_and(Writer::is_full);
        self.full.extract_if(.., has_room).for_each(|channel| inbox.notify(Notice::Room(channel)));
    }

    /// Waits up to `patience` for room, and writes what fits.
    pub(crate) fn flush(&mut self, mut patience: Duration, inbox: &mut Inbox) {
        while let Some(Output { channel, bytes, written, .. }) = &mut self.unsent {
            let outcome = match self.files.get_mut(channel) {
                Some(file) => file.write_some(&bytes[*written..], std::mem::take(&mut patience)),
                None => Err(Errno::PIPE),
            };
            match outcome {
                Ok(count) if *written + count < bytes.len() => *written += count,
                Ok(count) => {
                    *written += count;
                    self.conclude(None, inbox);
                }
                Err(Errno::AGAIN | Errno::INTR) => return,
                Err(error) => {
                    if error != Errno::PIPE {
                        _ = self.failure.set(error.into());
                    }
                    self.conclude(Some(error), inbox);
                }
            }
        }
    }

    /// Nothing more is written to the channel that has unsent bytes, since a terminal may yet take
    /// some. Says whether the guest has taken them for written.
    pub(crate) fn give_up(&mut self, inbox: &mut Inbox) -> bool {
        let Some(&Output { channel, is_awaited, .. }) = self.unsent.as_ref() else { return false };
        self.files.remove(&channel);
        self.conclude(Some(Errno::IO), inbox);
        if !is_awaited {
            _ = self.failure.set(io::Error::other("nobody read it before the stop"));
        }
        !is_awaited
    }

    fn conclude(&mut self, error: Option<Errno>, inbox: &mut Inbox) {
        let Some(Output { channel, written, is_awaited, .. }) = self.unsent.take() else { return };
        if is_awaited {
            let error = error.filter(|_| written == 0);
            let outcome = error.map_or(Ok(written), |error| Err(error.raw_os_error()));
            // Told now, the guest does not send its next bytes in vain, which would record them twice.
            let is_full = outcome.is_ok() && self.files.get(&channel).is_some_and(Writer::is_full);
            self.full.extend(is_full.then_some(channel));
            inbox.notify_first(Notice::Printed { outcome, is_full });
        } else if error.is_some() {
            // Later bytes would follow a gap of which the guest knows nothing.
            self.files.remove(&channel);
            inbox.notify(Notice::Reset(channel));
        }
    }
}

impl Writer {
    fn new(file: OwnedFd) -> io::Result<Writer> {
        let file = Arc::new(file);
        if !file.is_terminal() {
            return Ok(Writer { file, thread: None });
        }
        let (requests, to_write) = mpsc::channel::<Vec<u8>>();
        let ((tell, outcomes), own) = (mpsc::channel(), file.clone());
        thread::Builder::new().name("terminal".into()).spawn(move || {
            for bytes in to_write {
                _ = tell.send(write_some(&own, &bytes, Duration::MAX));
            }
        })?;
        Ok(Writer { file, thread: Some(WritingThread { requests, outcomes, is_writing: false }) })
    }

    fn is_full(&self) -> bool {
        poll(&mut [PollFd::new(&self.file, PollFlags::OUT)], Some(&Timespec::default())) == Ok(0)
    }

    /// After `AGAIN` the write may still happen, so the next call must have the same bytes.
    fn write_some(&mut self, bytes: &[u8], patience: Duration) -> Result<usize, Errno> {
        let Some(WritingThread { requests, outcomes, is_writing }) = &mut self.thread else {
            return write_some(&self.file, bytes, patience);
        };
        if !std::mem::replace(is_writing, true) {
            _ = requests.send(bytes[..bytes.len().min(PIPE_BUF)].to_vec());
        }
        let outcome = outcomes.recv_timeout(patience).or(Err(Errno::AGAIN))?;
        *is_writing = false;
        outcome
    }
}

fn write_some(file: &OwnedFd, bytes: &[u8], patience: Duration) -> Result<usize, Errno> {
    let patience = Timespec::try_from(patience).ok();
    match poll(&mut [PollFd::new(file, PollFlags::OUT)], patience.as_ref())? {
        0 => Err(Errno::AGAIN),
        _ => write(file, &bytes[..bytes.len().min(PIPE_BUF)]),
    }
}
