//! Other threads for the steps that a whole query waits for.

use std::{
    io,
    sync::{
        OnceLock,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use rayon_core::{ThreadPool, ThreadPoolBuilder};

pub trait Helpers: Sync {
    /// Into how many parts it is worth dividing work that is like merging this many runs.
    fn parts_for(&self, runs: usize) -> usize;
    /// Calls `work` on this thread and on fewer than `threads` others, and waits for them all.
    fn share(&self, threads: usize, work: &(dyn Fn() + Sync));
}

/// Divides all work into the same number of parts, and does them in turn on the caller's thread.
#[derive(Clone, Copy, Debug)]
pub struct InTurn {
    pub parts: usize,
}

/// Shares work among a fixed number of threads, of which the caller's is one.
#[derive(Debug)]
pub struct Threads {
    others: Option<ThreadPool>,
}

/// Less work than this takes about as long as waking a thread for it.
const LEAST_RUNS_PER_THREAD: usize = 16_384;

impl Threads {
    pub fn new(threads: usize) -> io::Result<Threads> {
        let builder = ThreadPoolBuilder::new().thread_name(|_| "helper".into());
        let others = (threads > 1).then(|| builder.num_threads(threads - 1).build());
        Ok(Threads { others: others.transpose().map_err(io::Error::other)? })
    }
}

impl Helpers for Threads {
    fn parts_for(&self, runs: usize) -> usize {
        let others = self.others.as_ref().map_or(0, ThreadPool::current_num_threads);
        (runs / LEAST_RUNS_PER_THREAD).clamp(1, others + 1)
    }

    fn share(&self, threads: usize, work: &(dyn Fn() + Sync)) {
        let Some(others) = &self.others else { return work() };
        others.in_place_scope(|scope| {
            for _ in 1..threads.min(others.current_num_threads() + 1) {
                scope.spawn(|_| work());
            }
            work();
        });
    }
}

impl Helpers for InTurn {
    fn parts_for(&self, _runs: usize) -> usize {
        self.parts
    }

    fn share(&self, _threads: usize, work: &(dyn Fn() + Sync)) {
        work();
    }
}

/// Applies `act` to each item, on at most `threads` threads.
pub(crate) fn map<T: Sync, R: Send + Sync>(
    helpers: &dyn Helpers,
    threads: usize,
    items: &[T],
    act: impl Fn(&T) -> R + Sync,
) -> Vec<R> {
    let threads = threads.min(items.len());
    if threads <= 1 {
        return items.iter().map(act).collect();
    }
    let results: Vec<OnceLock<R>> = items.iter().map(|_| OnceLock::new()).collect();
    let next = AtomicUsize::new(0);
    helpers.share(threads, &|| {
        loop {
            let index = next.fetch_add(1, Relaxed);
            let Some(item) = items.get(index) else { return };
            results[index].get_or_init(|| act(item));
        }
    });
    results.into_iter().map(|result| result.into_inner().expect("all were waited for")).collect()
}
