//! Other threads for the steps that a whole query waits for.

mod threads;

use std::sync::Mutex;

pub use self::threads::Threads;

pub trait Helpers: Sync {
    /// Into how many parts it is worth dividing work that is like merging this many runs.
    fn parts_for(&self, runs: usize) -> usize;
    /// Calls `work` on this thread and on fewer than `threads` others, perhaps none, and waits for those calls.
    fn share(&self, threads: usize, work: &(dyn Fn() + Sync));
}

/// Divides all work into the same number of parts, and does them in turn on the caller's thread.
#[derive(Clone, Copy, Debug)]
pub struct InTurn {
    pub parts: usize,
}

const PIECES_PER_HELPER: usize = 4;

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
pub fn map<T: Send, R: Send>(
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
