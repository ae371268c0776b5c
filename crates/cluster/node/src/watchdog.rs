//! Ends a node that has stopped making progress, so that whatever started it starts it again.
//!
//! The watchdog is a thread of its own, which takes no lock and needs no runtime. It counts its own
//! checks and never reads a clock, so a process that was paused as a whole is not taken for stalled.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::thread;
use std::time::Duration;

use contrail_api::ApiError;
use contrail_engine::Engine;

use crate::stored::unavailable;

const CHECKS_PER_SECOND: u32 = 4;
const CHECK_INTERVAL: Duration = Duration::from_millis(1000 / CHECKS_PER_SECOND as u64);
/// After this many failed checks in a row, the node fails its probes and refuses requests.
const CHECKS_UNTIL_UNREADY: u32 = 2 * CHECKS_PER_SECOND;
/// `EX_SOFTWARE` of `sysexits.h`.
const EXIT_STATUS: i32 = 70;

/// The thread ends when this is dropped.
#[derive(Debug, Default)]
pub(crate) struct Watchdog {
    checks_since_runtime_ran: AtomicU32,
    checks_since_engine_ran: AtomicU32,
}

impl Watchdog {
    pub(crate) fn start(engine: Engine, stall_timeout: Duration) -> std::io::Result<Arc<Watchdog>> {
        let watchdog = Arc::new(Watchdog::default());
        let weak = Arc::downgrade(&watchdog);
        let watch = move || {
            while let Some(watchdog) = weak.upgrade() {
                let runtime = watchdog.checks_since_runtime_ran.fetch_add(1, Ordering::Relaxed);
                if engine.is_responsive() {
                    watchdog.checks_since_engine_ran.store(0, Ordering::Relaxed);
                }
                let engine = watchdog.checks_since_engine_ran.fetch_add(1, Ordering::Relaxed);
                if CHECK_INTERVAL * runtime.max(engine) > stall_timeout {
                    end_process(if runtime > engine { "runtime" } else { "engine" });
                }
                drop(watchdog);
                thread::sleep(CHECK_INTERVAL);
            }
        };
        thread::Builder::new().name("watchdog".into()).spawn(watch)?;
        Ok(watchdog)
    }

    /// Shows that both the calling task and the runtime's workers still run. Never returns.
    pub(crate) async fn feed(&self) {
        loop {
            _ = tokio::spawn(tokio::time::sleep(CHECK_INTERVAL)).await;
            self.checks_since_runtime_ran.store(0, Ordering::Relaxed);
        }
    }

    pub(crate) fn check(&self) -> Result<(), ApiError> {
        let counts = [&self.checks_since_runtime_ran, &self.checks_since_engine_ran];
        if counts.iter().any(|count| count.load(Ordering::Relaxed) > CHECKS_UNTIL_UNREADY) {
            return Err(unavailable("this node has stopped making progress"));
        }
        Ok(())
    }
}

fn end_process(stalled: &'static str) -> ! {
    // The log may be what is stuck, so the exit does not wait for it.
    _ = thread::Builder::new().spawn(move || tracing::error!(stalled, "no progress; exiting"));
    thread::sleep(CHECK_INTERVAL);
    std::process::exit(EXIT_STATUS)
}
