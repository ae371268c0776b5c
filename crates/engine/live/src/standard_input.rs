//! This process's standard input. A thread reads it, since it may be a file, which cannot be polled.

use std::{
    io::{self, ErrorKind, Read},
    sync::{
        Arc,
        mpsc::{self, Receiver},
    },
    thread,
};

use mio::Waker;
use rustix::event::{PollFd, PollFlags, poll};

use crate::{
    STANDARD_INPUT,
    control::Notice,
    inbox::{Inbox, LONGEST_MESSAGE},
};

#[derive(Debug)]
pub(crate) struct StandardInput {
    pub(crate) is_paused: bool,
    /// An empty message is the last, and so is an error.
    messages: Receiver<io::Result<Vec<u8>>>,
    /// A waker that is dropped takes its last event with it.
    _waker: Arc<Waker>,
}

impl StandardInput {
    pub(crate) fn start(waker: Waker) -> io::Result<StandardInput> {
        let ((sender, messages), waker) = (mpsc::sync_channel(4), Arc::new(waker));
        let input = StandardInput { is_paused: false, messages, _waker: waker.clone() };
        thread::Builder::new().name("stdin".into()).spawn(move || {
            let mut buffer = [0; LONGEST_MESSAGE];
            loop {
                let message = match io::stdin().read(&mut buffer) {
                    Err(error) if error.kind() == ErrorKind::Interrupted => continue,
                    // Another process has made it non-blocking.
                    Err(error) if error.kind() == ErrorKind::WouldBlock => {
                        _ = poll(&mut [PollFd::new(&io::stdin(), PollFlags::IN)], None);
                        continue;
                    }
                    outcome => outcome.map(|count| buffer[..count].to_vec()),
                };
                let is_last = message.as_ref().map_or(true, Vec::is_empty);
                let is_wanted = sender.send(message).is_ok();
                _ = waker.wake();
                if is_last || !is_wanted {
                    return;
                }
            }
        })?;
        Ok(input)
    }

    /// Passes on at most one message, and says whether the input has ended.
    pub(crate) fn collect(&mut self, inbox: &mut Inbox) -> bool {
        if self.is_paused {
            return false;
        }
        let Ok(message) = self.messages.try_recv() else { return false };
        match message {
            Ok(bytes) if bytes.is_empty() => inbox.notify(Notice::Eof(STANDARD_INPUT)),
            Ok(bytes) => {
                inbox.push(STANDARD_INPUT, &bytes);
                return false;
            }
            Err(_) => inbox.notify(Notice::Reset(STANDARD_INPUT)),
        }
        true
    }
}
