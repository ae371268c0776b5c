//! The executor's side.

use std::{
    fs, io,
    os::{
        fd::{AsFd, RawFd},
        unix::net::UnixStream,
    },
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering},
    },
};

use rustix::{net::sockopt::socket_peercred, process};

use crate::{
    Frame, brake,
    frame::{Incoming, Outgoing},
    lock, sandbox,
};

/// Added to the front's niceness. An executor then weighs a third of what the front's threads do.
const NICENESS: i32 = 5;

static HAS_ENTERED: AtomicBool = AtomicBool::new(false);

/// The blocking connection to the front. One thread may wait for a frame while others send.
#[derive(Clone, Debug)]
pub struct Channel(Arc<Connection>);

#[derive(Debug)]
struct Connection {
    socket: UnixStream,
    sending: Mutex<()>,
    incoming: Mutex<Incoming>,
}

/// Makes an executor of a process that [`crate::Launcher::Process`] has started. Call it first
/// thing on the main thread, which must outlive the others.
///
/// The process ends if it cannot be confined. [`crate::sandbox_status`] tells the front beforehand.
pub fn enter() -> Channel {
    let socket = prepare().expect("an executor is started only by a front process");
    if let Err(reason) = sandbox::confine_process() {
        panic!("the sandbox could not be entered: {reason}");
    }
    HAS_ENTERED.store(true, Ordering::Relaxed);
    Channel::new(socket)
}

/// Whether this process has called [`enter`].
pub(crate) fn is_executor_process() -> bool {
    HAS_ENTERED.load(Ordering::Relaxed)
}

fn prepare() -> io::Result<UnixStream> {
    let socket = UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
    process::set_parent_process_death_signal(Some(process::Signal::KILL))?;
    if process::getppid() != Some(socket_peercred(&socket)?.pid) {
        return Err(io::Error::other("the front process has ended"));
    }
    close_inherited_descriptors()?;
    rustix::thread::set_name(c"executor")?;
    // The first call reads the auxiliary vector, which the sandbox would refuse.
    _ = rustix::param::page_size();
    brake::install()?;
    // A container may forbid these, and an executor is still of use without them.
    _ = fs::write("/proc/self/oom_score_adj", "1000");
    _ = process::nice(NICENESS);
    Ok(socket)
}

/// Rust opens everything as close-on-exec, but the front may itself have inherited descriptors.
#[expect(unsafe_code, reason = "an inherited descriptor has no owner that could close it")]
fn close_inherited_descriptors() -> io::Result<()> {
    for entry in fs::read_dir("/proc/self/fd")? {
        let number = entry?.file_name().to_str().and_then(|name| name.parse::<RawFd>().ok());
        let Some(number) = number.filter(|&number| number > libc::STDERR_FILENO) else { continue };
        // SAFETY: what lacks the flag came through `exec`, so no Rust value owns it.
        unsafe {
            if libc::fcntl(number, libc::F_GETFD) & libc::FD_CLOEXEC == 0 {
                libc::close(number);
            }
        }
    }
    Ok(())
}

impl Channel {
    pub(crate) fn new(socket: UnixStream) -> Channel {
        let (sending, incoming) = Default::default();
        Channel(Arc::new(Connection { socket, sending, incoming }))
    }

    /// Fails once the front has gone.
    pub fn send(&self, frame: Frame) -> io::Result<()> {
        let _turn = lock(&self.0.sending);
        Outgoing::from(frame).write(self.0.socket.as_fd())
    }

    /// `None` once the front has gone.
    pub fn receive(&self) -> Option<Frame> {
        lock(&self.0.incoming).read(self.0.socket.as_fd(), u64::MAX).ok()
    }
}
