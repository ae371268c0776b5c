//! The front's side.

use std::{
    ffi::OsString,
    io,
    net::Shutdown,
    os::{fd::AsFd, unix::net::UnixStream},
    panic,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};

use tokio::{
    io::Interest,
    sync::{Mutex, watch},
};

use crate::{
    Channel, Frame, Usage,
    frame::{Incoming, Outgoing},
    process::Process,
};

#[derive(Clone, Debug)]
pub enum Launcher {
    /// The program must call [`crate::enter`].
    Process { program: PathBuf, arguments: Vec<OsString> },
    /// For tests of crates that have no binary. A thread has no sandbox, no limit and no usage, and
    /// cannot be suspended. Killing it closes its channel.
    Thread(fn(Channel)),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Exit {
    /// It asked for more than the system would give.
    OutOfMemory,
    /// It ended by itself. The reason includes the last that it wrote to standard error.
    Crashed(String),
    /// By [`Executor::kill`], by an operator, or by the kernel when the machine ran out of memory.
    Killed,
}

/// A handle to an executor, which is killed when the last clone is dropped.
#[derive(Clone, Debug)]
pub struct Executor(Arc<Handle>);

#[derive(Debug)]
struct Handle {
    socket: tokio::net::UnixStream,
    /// What a cancelled `send` left unfinished.
    outgoing: Mutex<Option<Outgoing>>,
    incoming: Mutex<Incoming>,
    /// Its limit on memory, since it cannot have a longer frame to send.
    frame_bytes_max: AtomicU64,
    /// `None` for a thread.
    process: Option<Arc<Process>>,
    exit: watch::Sender<Option<Exit>>,
}

impl Launcher {
    /// Starts the running program again, even if its file has since been replaced or deleted.
    pub fn this_program(arguments: impl IntoIterator<Item = impl Into<OsString>>) -> Launcher {
        let arguments = arguments.into_iter().map(Into::into).collect();
        Launcher::Process { program: "/proc/self/exe".into(), arguments }
    }

    /// Takes about a millisecond. A process whose program has not begun within `patience` is killed,
    /// and the error is [`io::ErrorKind::TimedOut`]. There is no limit on memory yet.
    pub async fn spawn(&self, patience: Duration) -> io::Result<Executor> {
        let (socket, childs_socket) = UnixStream::pair()?;
        socket.set_nonblocking(true)?;
        let socket = tokio::net::UnixStream::from_std(socket)?;
        let exit = watch::Sender::new(None);
        let report = {
            let exit = exit.clone();
            move |how| report(&exit, how)
        };
        let process = match self {
            Launcher::Process { program, arguments } => {
                Some(Process::spawn(program, arguments, childs_socket, patience, report).await?)
            }
            Launcher::Thread(main) => {
                spawn_thread(*main, childs_socket, report)?;
                None
            }
        };
        let (outgoing, incoming) = Default::default();
        let frame_bytes_max = AtomicU64::new(u64::MAX);
        Ok(Executor(Arc::new(Handle {
            socket,
            outgoing,
            incoming,
            frame_bytes_max,
            process,
            exit,
        })))
    }
}

fn spawn_thread(
    main: fn(Channel),
    socket: UnixStream,
    report: impl FnOnce(Exit) + Send + 'static,
) -> io::Result<()> {
    let channel = Channel::new(socket.try_clone()?);
    thread::Builder::new().name("executor".into()).spawn(move || {
        let reason = match panic::catch_unwind(|| main(channel)) {
            Ok(()) => "it returned".to_owned(),
            Err(panic) => match panic.downcast::<String>() {
                Ok(message) => *message,
                Err(panic) => panic.downcast_ref::<&str>().unwrap_or(&"it panicked").to_string(),
            },
        };
        report(Exit::Crashed(reason));
        // Other threads may still hold the channel, where a process would have taken them along.
        _ = socket.shutdown(Shutdown::Both);
    })?;
    Ok(())
}

/// The first report stands.
fn report(exit: &watch::Sender<Option<Exit>>, how: Exit) {
    exit.send_modify(|exit| _ = exit.get_or_insert(how));
}

impl Executor {
    /// Fails if the executor has ended. If the call is cancelled, the frame is either not sent at
    /// all or finished by the next call.
    pub async fn send(&self, frame: impl Into<Outgoing>) -> io::Result<()> {
        let Handle { socket, outgoing, process, .. } = &*self.0;
        let mut outgoing = outgoing.lock().await;
        for next in [Some(frame.into()), None] {
            if let Some(current) = &mut *outgoing {
                let write = || {
                    process.iter().for_each(|process| process.expect_activity());
                    current.write(socket.as_fd())
                };
                socket.async_io(Interest::WRITABLE, write).await?;
            }
            *outgoing = next;
        }
        Ok(())
    }

    /// `None` once the executor has ended and all its frames have been received; [`Executor::exit`]
    /// then tells why. Cancelling the call loses nothing.
    pub async fn receive(&self) -> Option<Frame> {
        let Handle { socket, incoming, frame_bytes_max, exit, .. } = &*self.0;
        let mut incoming = incoming.lock().await;
        let read = || incoming.read(socket.as_fd(), frame_bytes_max.load(Relaxed));
        let frame = socket.async_io(Interest::READABLE, read).await;
        if frame.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::InvalidData) {
            // It has passed its limit, and has begun the frame before it could be stopped.
            report(exit, Exit::OutOfMemory);
        }
        // An executor is of no use once its channel has failed.
        frame.inspect_err(|_| self.kill()).ok()
    }

    /// A suspended executor keeps its memory, and can still be killed.
    pub fn suspend(&self) {
        self.0.process.iter().for_each(|process| process.suspend());
    }

    pub fn resume(&self) {
        self.0.process.iter().for_each(|process| process.resume());
    }

    /// Says that it has nothing to do until the next frame, so its memory need not be watched as closely.
    pub fn expect_rest(&self) {
        self.0.process.iter().for_each(|process| process.expect_rest());
    }

    pub fn kill(&self) {
        self.0.kill();
    }

    /// Waits until the process has ended, has given back its memory, and has been reaped.
    pub async fn exit(&self) -> Exit {
        let mut exit = self.0.exit.subscribe();
        let exit = exit.wait_for(Option::is_some).await.expect("the handle holds a sender");
        exit.clone().expect("it was waited for")
    }

    /// Limits [`Usage::resident_bytes`]. It applies at once, so an executor that already holds more
    /// is stopped: let it call [`crate::release_memory`] before its limit is lowered.
    pub fn set_memory_limit(&self, bytes: u64) {
        self.0.frame_bytes_max.store(bytes, Relaxed);
        self.0.process.iter().for_each(|process| process.set_memory_limit(bytes));
    }

    /// Returns once the executor has passed its limit. It stands still until that is raised.
    pub async fn limit_passed(&self) {
        let Some(process) = &self.0.process else { return std::future::pending().await };
        while !process.is_over_limit() {
            process.limit_passed.notified().await;
        }
    }

    /// Takes a few microseconds. After the exit, it tells all the CPU that was used, and no memory.
    pub fn usage(&self) -> Usage {
        self.0.process.as_ref().map_or_else(Usage::default, |process| process.usage())
    }

    /// For the log. A thread has none.
    pub fn process_id(&self) -> Option<u32> {
        self.0.process.as_ref().map(|process| process.id())
    }
}

impl Handle {
    fn kill(&self) {
        match &self.process {
            Some(process) => process.kill(),
            None => {
                report(&self.exit, Exit::Killed);
                _ = rustix::net::shutdown(&self.socket, rustix::net::Shutdown::Both);
            }
        }
    }
}

impl Drop for Handle {
    fn drop(&mut self) {
        self.kill();
    }
}
