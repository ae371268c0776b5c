//! Which threads the system prefers when there are more than cores.
//!
//! The pipeline gives cores only to replays. Steps come on top of those, and so does a suspended
//! replay while it restores or seals, since neither can be stopped halfway.

use std::{cell::OnceCell, io};

use contrail_query::Policy;
use rayon_core::{ThreadPool, ThreadPoolBuilder};

/// Each value is a niceness, added to the process's own. Ten more get a ninth of the time.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Priority {
    /// Heartbeats have this too.
    UrgentStep = 0,
    Replay = 3,
    Step = 13,
    IndexReplay = 15,
}

impl Priority {
    pub(crate) fn of_replay(policy: Policy) -> Priority {
        if policy == Policy::Index { Priority::IndexReplay } else { Priority::Replay }
    }

    /// A thread cannot regain its priority and passes it on to those that it starts, so this is
    /// for threads that do nothing else.
    pub(crate) fn adopt(self) {
        let own = rustix::process::getpriority_process(Some(rustix::process::getpid()));
        let niceness = own.unwrap_or(0) + self as i32;
        _ = rustix::process::setpriority_process(Some(rustix::thread::gettid()), niceness);
    }
}

/// Runs a step that is not urgent, and waits for it. A wide pass has many thousands of short ones,
/// so each caller keeps a thread for them.
pub(crate) fn run_lowered<T: Send>(step: impl FnOnce() -> T + Send) -> io::Result<T> {
    thread_local! {
        static LOWERED: OnceCell<ThreadPool> = const { OnceCell::new() };
    }
    LOWERED.with(|lowered| {
        if let Some(thread) = lowered.get() {
            return Ok(thread.install(step));
        }
        let builder = ThreadPoolBuilder::new().num_threads(1).thread_name(|_| "bulk".into());
        let thread = builder.start_handler(|_| Priority::Step.adopt()).build();
        let thread = thread.map_err(io::Error::other)?;
        Ok(lowered.get_or_init(|| thread).install(step))
    })
}
