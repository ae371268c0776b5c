//! Threads that help a step which other epochs are waiting for.

use std::{
    io,
    sync::{
        Arc, Mutex,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use contrail_scheduler::Helpers;
use rayon_core::{ThreadPool, ThreadPoolBuilder};

use crate::{
    driver::lock,
    meter::{Meter, thread_cpu},
    priority::Priority,
};

pub(crate) struct Pool {
    threads: ThreadPool,
    /// A step borrows only idle threads, so that it never waits for another query's work.
    idle: AtomicUsize,
    meter: Arc<Meter>,
}

/// The pool, as one step sees it.
pub(crate) struct StepHelpers<'a> {
    pool: &'a Pool,
    cpu: Mutex<Duration>,
}

/// Gives borrowed threads back, even if the step panics.
struct Borrowed<'a> {
    pool: &'a Pool,
    threads: usize,
}

/// Less work than this takes about as long as waking a thread for it.
const LEAST_RUNS_PER_THREAD: usize = 16_384;

impl Pool {
    pub(crate) fn new(cores: u32, priority: Priority, meter: Arc<Meter>) -> io::Result<Pool> {
        // The step's own thread takes one core.
        let others = cores as usize - 1;
        let builder = ThreadPoolBuilder::new().num_threads(others.max(1));
        let builder = builder.start_handler(move |_| priority.adopt());
        let threads = builder.thread_name(|_| "helper".into()).build().map_err(io::Error::other)?;
        Ok(Pool { threads, idle: AtomicUsize::new(others), meter })
    }

    pub(crate) fn helpers(&self) -> StepHelpers<'_> {
        StepHelpers { pool: self, cpu: Mutex::default() }
    }

    fn borrow(&self, wanted: usize) -> Borrowed<'_> {
        let take = |idle: usize| Some(idle.saturating_sub(wanted));
        let (Ok(idle) | Err(idle)) = self.idle.fetch_update(Relaxed, Relaxed, take);
        Borrowed { pool: self, threads: idle.min(wanted) }
    }
}

impl StepHelpers<'_> {
    /// What other threads have spent on the step.
    pub(crate) fn cpu(&self) -> Duration {
        *lock(&self.cpu)
    }
}

impl Helpers for StepHelpers<'_> {
    fn parts_for(&self, runs: usize) -> usize {
        (runs / LEAST_RUNS_PER_THREAD).clamp(1, self.pool.idle.load(Relaxed) + 1)
    }

    fn share(&self, threads: usize, work: &(dyn Fn() + Sync)) {
        let borrowed = self.pool.borrow(threads.saturating_sub(1));
        self.pool.threads.in_place_scope(|scope| {
            for _ in 0..borrowed.threads {
                scope.spawn(|_| {
                    let before = thread_cpu();
                    self.pool.meter.time("help", work);
                    *lock(&self.cpu) += thread_cpu() - before;
                });
            }
            work();
        });
    }
}

impl Drop for Borrowed<'_> {
    fn drop(&mut self) {
        self.pool.idle.fetch_add(self.threads, Relaxed);
    }
}
