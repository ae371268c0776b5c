//! Other threads for the steps that a whole query waits for.

use std::{io, sync::Mutex};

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
const RUNS_PER_THREAD_MIN: usize = 16_384;
const PIECES_PER_HELPER: usize = 4;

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
        (runs / RUNS_PER_THREAD_MIN).clamp(1, others + 1)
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

/// Into how many pieces to cut work for this many threads. With several each, a helper that wakes
/// late holds nobody up.
pub(crate) fn pieces(threads: usize) -> usize {
    1 + (threads - 1) * PIECES_PER_HELPER
}

/// Applies `act` to each item, on at most `threads` threads, and returns the results in order.
pub(crate) fn map<T: Send, R: Send>(
    helpers: &dyn Helpers,
    threads: usize,
    items: impl Iterator<Item = T> + Send,
    act: impl Fn(T) -> R + Sync,
) -> Vec<R> {
    if threads <= 1 {
        return items.map(act).collect();
    }
    const SOUND: &str = "nothing panics while holding the lock";
    let (items, results) = (Mutex::new(items.enumerate()), Mutex::new(Vec::new()));
    let next = || items.lock().expect(SOUND).next();
    helpers.share(threads, &|| {
        while let Some((index, item)) = next() {
            let result = act(item);
            results.lock().expect(SOUND).push((index, result));
        }
    });
    let mut results = results.into_inner().expect(SOUND);
    results.sort_unstable_by_key(|result| result.0);
    results.into_iter().map(|result| result.1).collect()
}
