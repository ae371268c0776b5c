//! Helpers that are threads of their own.
//!
//! A worker's other cores are often busy with replays, so a helper may wake late. The caller therefore waits only for
//! those that have begun its work. A general pool's scope would wait for the others to find that nothing is left.

use std::{
    io,
    panic::{AssertUnwindSafe, catch_unwind, resume_unwind},
    sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError},
    thread,
};

use super::Helpers;

/// Shares work among a fixed number of threads, of which the caller's is one.
#[derive(Debug)]
pub struct Threads {
    board: Arc<Board>,
    others: Vec<thread::JoinHandle<()>>,
}

#[derive(Default)]
struct Board {
    offer: Mutex<Offer>,
    offered: Condvar,
    finished: Condvar,
}

#[derive(Default)]
struct Offer {
    /// It is not in truth static: its caller takes it back before returning.
    work: Option<&'static (dyn Fn() + Sync)>,
    /// How many more helpers may begin it.
    places: usize,
    running: usize,
    panic: Option<Box<dyn std::any::Any + Send>>,
    is_closed: bool,
}

/// Less work than this takes about as long as waking a thread for it.
const RUNS_PER_THREAD_MIN: usize = 16_384;

impl Threads {
    pub fn new(threads: usize) -> io::Result<Threads> {
        let mut all = Threads { board: Arc::default(), others: Vec::new() };
        for _ in 1..threads {
            let (board, builder) = (all.board.clone(), thread::Builder::new());
            all.others.push(builder.name("helper".into()).spawn(move || board.help())?);
        }
        Ok(all)
    }
}

impl Helpers for Threads {
    fn parts_for(&self, runs: usize) -> usize {
        (runs / RUNS_PER_THREAD_MIN).clamp(1, self.others.len() + 1)
    }

    #[expect(unsafe_code, reason = "the helpers outlive the work that they borrow")]
    fn share(&self, threads: usize, work: &(dyn Fn() + Sync)) {
        let mut offer = self.board.lock();
        if offer.work.is_some() {
            drop(offer);
            return work();
        }
        // SAFETY: a helper takes the reference only while there are places, and counts as running until it has dropped it.
        // This function cannot return or unwind before there are no places and none is running.
        offer.work = Some(unsafe {
            std::mem::transmute::<&(dyn Fn() + Sync), &'static (dyn Fn() + Sync)>(work)
        });
        offer.places = threads.saturating_sub(1);
        drop(offer);
        self.board.offered.notify_one();
        let own_panic = catch_unwind(AssertUnwindSafe(work)).err();

        let mut offer = self.board.lock();
        offer.places = 0;
        let finished = self.board.finished.wait_while(offer, |offer| offer.running > 0);
        let mut offer = finished.unwrap_or_else(PoisonError::into_inner);
        offer.work = None;
        if let Some(panic) = own_panic.or(offer.panic.take()) {
            drop(offer);
            resume_unwind(panic);
        }
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        self.board.lock().is_closed = true;
        self.board.offered.notify_all();
        self.others.drain(..).for_each(|thread| _ = thread.join());
    }
}

impl Board {
    fn help(&self) {
        loop {
            let woken = self.offered.wait_while(self.lock(), |it| it.places == 0 && !it.is_closed);
            let mut offer = woken.unwrap_or_else(PoisonError::into_inner);
            let Some(work) = offer.work.filter(|_| !offer.is_closed) else { return };
            (offer.places, offer.running) = (offer.places - 1, offer.running + 1);
            let places = offer.places;
            drop(offer);
            // Each wakes two more, so that the caller pays for only one.
            (0..places.min(2)).for_each(|_| self.offered.notify_one());
            let panic = catch_unwind(AssertUnwindSafe(work)).err();

            let mut offer = self.lock();
            offer.panic = offer.panic.take().or(panic);
            offer.running -= 1;
            if offer.running == 0 {
                self.finished.notify_one();
            }
        }
    }

    fn lock(&self) -> MutexGuard<'_, Offer> {
        self.offer.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl std::fmt::Debug for Board {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("Board")
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{
        Barrier,
        atomic::{AtomicUsize, Ordering::SeqCst},
    };

    use super::*;

    #[test]
    fn no_helper_runs_work_after_it_was_shared_and_nested_work_is_done_too() {
        let (threads, running, calls) =
            (Threads::new(4).unwrap(), AtomicUsize::new(0), AtomicUsize::new(0));
        for _ in 0..2000 {
            threads.share(3, &|| {
                running.fetch_add(1, SeqCst);
                threads.share(4, &|| _ = calls.fetch_add(1, SeqCst));
                running.fetch_sub(1, SeqCst);
            });
            assert_eq!(running.load(SeqCst), 0);
            assert!((1..=3).contains(&calls.swap(0, SeqCst)));
        }
    }

    #[test]
    fn every_helper_can_join_and_a_helpers_panic_reaches_the_caller() {
        let (threads, all, caller) =
            (Threads::new(6).unwrap(), Barrier::new(6), thread::current().id());
        let work = || {
            all.wait();
            assert_eq!(thread::current().id(), caller);
        };
        assert!(catch_unwind(AssertUnwindSafe(|| threads.share(6, &work))).is_err());
        threads.share(6, &|| _ = all.wait());
    }
}
