//! Which threads the system prefers when there are more than cores.
//!
//! The pipeline gives cores only to replays. Steps come on top of those, and so does a suspended
//! replay while it restores or seals, since neither can be stopped halfway.

use contrail_query::Policy;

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
