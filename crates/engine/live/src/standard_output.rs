//! This process's standard output and error, written so that no reader can hold the recorder up.
//!
//! Other processes may share them, so they cannot be made non-blocking. Instead each write follows a
//! `poll`, and is no longer than what a pipe then takes.

use std::{
    collections::{BTreeMap, VecDeque},
    io,
    os::fd::OwnedFd,
    sync::{Arc, OnceLock},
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
    files: BTreeMap<Channel, OwnedFd>,
    pub(crate) failure: Arc<OnceLock<io::Error>>,
}

impl StandardOutput {
    /// Leaves standard output to the guest. What this process prints goes to standard error from now on.
    pub(crate) fn take() -> io::Result<StandardOutput> {
        let (output, error) = (stdout().try_clone_to_owned()?, stderr().try_clone_to_owned()?);
        dup2_stdout(&error)?;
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
            let Some(file) = self.files.get(channel) else { return self.give_up(inbox) };
            match write_some(file, bytes.as_slices().0, std::mem::take(&mut patience)) {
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

fn write_some(file: &OwnedFd, bytes: &[u8], patience: Duration) -> Result<usize, Errno> {
    let patience = Timespec::try_from(patience).ok();
    match poll(&mut [PollFd::new(file, PollFlags::OUT)], patience.as_ref())? {
        0 => Err(Errno::AGAIN),
        _ => write(file, &bytes[..bytes.len().min(PIPE_BUF)]),
    }
}
