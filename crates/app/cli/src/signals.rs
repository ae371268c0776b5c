//! The signals that end a run which cannot be recorded again. None of them kills its recorder.

use std::{
    fs,
    io::{self, Read},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    thread,
    time::Duration,
};

use rustix::process::Signal;
use tokio::{
    signal::unix::{SignalKind, signal},
    sync::watch,
};
use tokio_util::sync::CancellationToken;

use crate::exit::Status;

const CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// Those that people, terminals and service managers send, and that would end the process.
const ENDING_SIGNALS: [Signal; 9] = [
    Signal::INT,
    Signal::TERM,
    Signal::HUP,
    Signal::QUIT,
    Signal::USR1,
    Signal::USR2,
    Signal::ALARM,
    Signal::XCPU,
    Signal::POWER,
];

#[derive(Debug)]
pub(crate) struct Signals {
    /// Cancelled by any ending signal.
    pub(crate) end_run: CancellationToken,
    /// Cancelled by any but Ctrl-C. Whoever sent it may be waiting to start the service again.
    pub(crate) exit_soon: CancellationToken,
    /// Changes at each Ctrl-C.
    interrupts: watch::Sender<()>,
    /// Set by the handler itself. The tokens are cancelled by tasks, which may run much later.
    has_arrived: Arc<AtomicBool>,
}

/// Ctrl-C also ends a pipe's writer. So the end of this pipe is read only once any signal has been heeded.
pub(crate) struct WatchedPipe<R> {
    pipe: R,
    end_run: CancellationToken,
    has_arrived: Arc<AtomicBool>,
}

impl Signals {
    pub(crate) fn watch() -> io::Result<Signals> {
        let listen = |wanted: Signal| signal(SignalKind::from_raw(wanted.as_raw()));
        // With a handler, a write beyond `ulimit -f` fails like any other.
        drop(listen(Signal::XFSZ)?);
        let signals = Signals {
            end_run: CancellationToken::new(),
            exit_soon: CancellationToken::new(),
            interrupts: watch::Sender::new(()),
            has_arrived: Arc::default(),
        };
        for ending in ENDING_SIGNALS {
            if ending == Signal::HUP && is_under_nohup() {
                continue;
            }
            signal_hook::flag::register(ending.as_raw(), signals.has_arrived.clone())?;
            let (mut arrivals, interrupts) = (listen(ending)?, signals.interrupts.clone());
            let (end_run, exit_soon) = (signals.end_run.clone(), signals.exit_soon.clone());
            tokio::spawn(async move {
                while arrivals.recv().await.is_some() {
                    match ending {
                        Signal::INT => interrupts.send_replace(()),
                        _ => exit_soon.cancel(),
                    }
                    end_run.cancel();
                }
            });
        }
        Ok(signals)
    }

    pub(crate) fn watch_pipe<R>(&self, pipe: R) -> WatchedPipe<R> {
        WatchedPipe { pipe, end_run: self.end_run.clone(), has_arrived: self.has_arrived.clone() }
    }

    /// Ends the process with `status` if it outlasts an ending signal by `patience`. Call this only
    /// once the run is safe. It uses a thread, since the runtime may be gone or blocked by then.
    pub(crate) fn exit_if_held_up(&self, patience: Duration, status: Status) {
        let (has_arrived, exit_soon) = (self.has_arrived.clone(), self.exit_soon.clone());
        thread::spawn(move || {
            while !has_arrived.load(Ordering::SeqCst) && !exit_soon.is_cancelled() {
                thread::sleep(CHECK_INTERVAL);
            }
            thread::sleep(patience);
            std::process::exit(status as i32);
        });
    }

    /// Waits for a Ctrl-C that has not been pressed yet.
    pub(crate) async fn next_interrupt(&self) {
        self.interrupts.subscribe().changed().await.expect("this has the sender");
    }
}

impl<R: Read> Read for WatchedPipe<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.pipe.read(buffer)?;
        // In this order, since a signal is pending until a thread takes it to the handler.
        let was_sent =
            || status_lists("ShdPnd:", &ENDING_SIGNALS) || self.has_arrived.load(Ordering::SeqCst);
        if count == 0 && was_sent() {
            self.end_run.cancel();
        }
        Ok(count)
    }
}

fn is_under_nohup() -> bool {
    status_lists("SigIgn:", &[Signal::HUP])
}

/// Whether a `field` of this process's status has any of `signals`.
fn status_lists(field: &str, signals: &[Signal]) -> bool {
    let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
    let digits = status.lines().find_map(|line| line.strip_prefix(field));
    let mask = digits.and_then(|digits| u64::from_str_radix(digits.trim(), 16).ok()).unwrap_or(0);
    signals.iter().any(|signal| mask >> (signal.as_raw() - 1) & 1 == 1)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The runtime has only this thread, so none of its tasks runs meanwhile.
    #[tokio::test]
    async fn the_end_of_a_pipe_follows_a_signal_that_no_task_has_noticed() {
        let signals = Signals::watch().unwrap();
        for is_signalled in [false, true] {
            assert_eq!(signals.watch_pipe(io::empty()).read(&mut [0]).unwrap(), 0);
            assert_eq!(signals.end_run.is_cancelled(), is_signalled);
            signal_hook::low_level::raise(Signal::INT.as_raw()).unwrap();
        }
    }
}
