//! Frames on a Unix stream socket: a length of eight bytes, which carries the file, and the bytes.
//!
//! Reading and writing carry on where they stopped, so they serve both the child's blocking socket
//! and the front's non-blocking one.

use std::{
    fs::File,
    io::{self, IoSlice, IoSliceMut},
    mem::MaybeUninit,
    os::fd::{AsFd, BorrowedFd},
};

use bytes::Bytes;
use rustix::{
    cmsg_space,
    io::retry_on_intr,
    net::{
        RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, ReturnFlags, SendAncillaryBuffer,
        SendAncillaryMessage, SendFlags, recvmsg, sendmsg,
    },
};

const HEADER_BYTES: usize = size_of::<u64>();

/// The receiver's file shares its offset with the sender's.
#[derive(Debug, Default)]
pub struct Frame {
    pub bytes: Bytes,
    pub file: Option<File>,
}

/// A frame that is to be written, or partly is.
#[derive(Debug)]
pub struct Outgoing {
    frame: Frame,
    /// The receiver gets these at the end of the frame's bytes.
    rest: Bytes,
    /// Counts the header too.
    sent: usize,
}

/// A frame that is partly read.
#[derive(Debug, Default)]
pub(crate) struct Incoming {
    header: [u8; HEADER_BYTES],
    body: Vec<u8>,
    file: Option<File>,
    /// Counts the header too.
    received: usize,
}

impl Frame {
    /// One frame with both, for which `rest` is not copied.
    pub fn followed_by(self, rest: Bytes) -> Outgoing {
        Outgoing { frame: self, rest, sent: 0 }
    }
}

impl From<Frame> for Outgoing {
    fn from(frame: Frame) -> Outgoing {
        frame.followed_by(Bytes::new())
    }
}

impl Outgoing {
    /// Succeeds once the whole frame is written.
    pub(crate) fn write(&mut self, socket: BorrowedFd<'_>) -> io::Result<()> {
        let Frame { bytes, file } = &mut self.frame;
        let len = bytes.len() + self.rest.len();
        let header = (len as u64).to_ne_bytes();
        while self.sent < HEADER_BYTES + len {
            let mut unsent = &mut [&header[..], bytes, &self.rest].map(IoSlice::new)[..];
            IoSlice::advance_slices(&mut unsent, self.sent);
            let mut space = [MaybeUninit::uninit(); cmsg_space!(ScmRights(1))];
            let descriptor = file.as_ref().map(File::as_fd);
            let mut control = SendAncillaryBuffer::new(&mut space);
            if descriptor.is_some() {
                assert!(control.push(SendAncillaryMessage::ScmRights(descriptor.as_slice())));
            }
            self.sent +=
                retry_on_intr(|| sendmsg(socket, unsent, &mut control, SendFlags::NOSIGNAL))?;
            *file = None;
        }
        Ok(())
    }
}

impl Incoming {
    /// A frame of more than `bytes_max` is [`io::ErrorKind::InvalidData`].
    pub(crate) fn read(&mut self, socket: BorrowedFd<'_>, bytes_max: u64) -> io::Result<Frame> {
        while self.received < HEADER_BYTES {
            self.received += receive(socket, &mut self.header[self.received..], &mut self.file)?;
        }
        let len = u64::from_ne_bytes(self.header) as usize;
        if len as u64 > bytes_max {
            return Err(io::ErrorKind::InvalidData.into());
        } else if self.body.len() != len {
            // Zeroed memory costs nothing until it is written, so a false length does no harm.
            self.body = bytemuck::try_zeroed_vec(len).map_err(|()| io::ErrorKind::OutOfMemory)?;
        }
        while self.received - HEADER_BYTES < len {
            let rest = &mut self.body[self.received - HEADER_BYTES..];
            self.received += receive(socket, rest, &mut self.file)?;
        }
        let Incoming { body, file, .. } = std::mem::take(self);
        Ok(Frame { bytes: body.into(), file })
    }
}

fn receive(socket: BorrowedFd<'_>, into: &mut [u8], file: &mut Option<File>) -> io::Result<usize> {
    let mut space = [MaybeUninit::uninit(); cmsg_space!(ScmRights(1))];
    let mut control = RecvAncillaryBuffer::new(&mut space);
    let into = &mut [IoSliceMut::new(into)];
    let message = retry_on_intr(|| recvmsg(socket, into, &mut control, RecvFlags::CMSG_CLOEXEC))?;
    for attached in control.drain() {
        if let RecvAncillaryMessage::ScmRights(descriptors) = attached {
            descriptors.for_each(|descriptor| *file = Some(descriptor.into()));
        }
    }
    if message.flags.contains(ReturnFlags::CTRUNC) {
        return Err(io::Error::other("a frame's file was lost: too many files are open"));
    }
    match message.bytes {
        0 => Err(io::ErrorKind::UnexpectedEof.into()),
        len => Ok(len),
    }
}
