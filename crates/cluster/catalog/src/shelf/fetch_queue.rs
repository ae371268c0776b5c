//! The order in which a node fetches chunks.
//!
//! Fetches wait here and not in the store, where a queue looks like a fault and nothing urgent can pass it.
//! They wait in two lines, so that the one chunk which a running replay needs is not behind the hundreds
//! of a cold start. Within a line they go by the [`Rank`] of the most urgent reader of their chunk.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Mutex, MutexGuard};

use contrail_recording::{ChunkHash, Rank};
use tokio::sync::oneshot;

/// How many fetches a node has under way for each core, by [`Line`]. Sixteen at once filled the link of
/// a machine of eight cores. Fetches that outrank those under way may take as many places again.
const FETCHES_PER_CORE: [usize; 2] = [3, 2];
/// A small node has as long a round trip to fill.
const LEAST_CORES_COUNTED: usize = 4;
/// One place in so many goes to the fetch that has waited longest, so that none waits for ever.
const OLDEST_FIRST_EVERY: u64 = 8;

#[derive(Debug)]
pub(super) struct FetchQueue(Mutex<State>);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Line {
    Restores,
    Others,
}

/// While this lasts, its chunk's fetch has at least its reader's rank, whoever has begun that fetch.
#[derive(Debug)]
pub(super) struct Interest<'a> {
    queue: &'a FetchQueue,
    chunk: ChunkHash,
    rank: Rank,
}

/// A fetch's place in its line, and then among those that are under way.
#[derive(Debug)]
pub(super) struct Permit<'a> {
    queue: &'a FetchQueue,
    line: Line,
    number: u64,
}

#[derive(Debug)]
struct State {
    readers: HashMap<ChunkHash, Vec<Rank>>,
    lines: [LineState; 2],
    next_number: u64,
}

/// Fetches are numbered in the order of their arrival.
#[derive(Debug, Default)]
struct LineState {
    places: usize,
    waiting: BTreeMap<u64, Waiting>,
    /// With the level that each had when it began.
    under_way: HashMap<u64, u64>,
    begun_since_oldest: u64,
}

#[derive(Debug)]
struct Waiting {
    chunk: ChunkHash,
    rank: Rank,
    begin: oneshot::Sender<()>,
}

impl FetchQueue {
    pub(super) fn new(cores: u32) -> FetchQueue {
        let cores = LEAST_CORES_COUNTED.max(cores as usize);
        let lines = FETCHES_PER_CORE
            .map(|per_core| LineState { places: per_core * cores, ..LineState::default() });
        FetchQueue(Mutex::new(State { readers: HashMap::new(), lines, next_number: 0 }))
    }

    pub(super) fn declare_interest(&self, chunk: ChunkHash, rank: Rank) -> Interest<'_> {
        let mut state = self.lock();
        state.readers.entry(chunk).or_default().push(rank);
        state.rank_again(chunk);
        Interest { queue: self, chunk, rank }
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("no holder panics")
    }
}

impl Interest<'_> {
    /// Returns once the chunk may be fetched.
    pub(super) async fn wait_in(&self, line: Line) -> Permit<'_> {
        let (begin, begun) = oneshot::channel();
        let permit = {
            let mut state = self.queue.lock();
            state.next_number += 1;
            let (number, chunk) = (state.next_number, self.chunk);
            let rank = state.rank_of(chunk).expect("this interest counts");
            let own = &mut state.lines[line as usize];
            own.waiting.insert(number, Waiting { chunk, rank, begin });
            own.begin_fetches();
            Permit { queue: self.queue, line, number }
        };
        begun.await.expect("only its permit removes a fetch that has not begun");
        permit
    }
}

impl Drop for Interest<'_> {
    fn drop(&mut self) {
        let mut state = self.queue.lock();
        let ranks = state.readers.get_mut(&self.chunk).expect("it was declared");
        ranks.extract_if(.., |rank| *rank == self.rank).next();
        if ranks.is_empty() {
            state.readers.remove(&self.chunk);
        }
        state.rank_again(self.chunk);
    }
}

impl Drop for Permit<'_> {
    fn drop(&mut self) {
        let line = &mut self.queue.lock().lines[self.line as usize];
        line.waiting.remove(&self.number);
        line.under_way.remove(&self.number);
        line.begin_fetches();
    }
}

impl State {
    fn rank_of(&self, chunk: ChunkHash) -> Option<Rank> {
        self.readers.get(&chunk)?.iter().copied().min()
    }

    fn rank_again(&mut self, chunk: ChunkHash) {
        let Some(rank) = self.rank_of(chunk) else { return };
        for line in &mut self.lines {
            if let Some(fetch) = line.waiting.values_mut().find(|fetch| fetch.chunk == chunk) {
                fetch.rank = rank;
                line.begin_fetches();
            }
        }
    }
}

impl LineState {
    fn begin_fetches(&mut self) {
        while let Some(number) = self.next_to_begin() {
            let is_oldest = self.waiting.keys().next() == Some(&number);
            self.begun_since_oldest = if is_oldest { 0 } else { self.begun_since_oldest + 1 };
            let Waiting { rank, begin, .. } = self.waiting.remove(&number).expect("it waits");
            self.under_way.insert(number, rank.level);
            // If its reader has just gone, the permit gives the place back.
            _ = begin.send(());
        }
    }

    fn next_to_begin(&self) -> Option<u64> {
        let has_free_place = self.under_way.len() < self.places;
        if has_free_place && self.begun_since_oldest + 1 >= OLDEST_FIRST_EVERY {
            return self.waiting.keys().next().copied();
        }
        let (&number, best) = self.waiting.iter().min_by_key(|(_, fetch)| fetch.rank)?;
        let rivals = self.under_way.values().filter(|&&level| level <= best.rank.level).count();
        (rivals < self.places && self.under_way.len() < 2 * self.places).then_some(number)
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::future::BoxFuture;

    use super::*;

    const PLACES: usize = FETCHES_PER_CORE[0] * LEAST_CORES_COUNTED;

    /// Fetches of chunks that are named by a number.
    struct Fetches {
        queue: &'static FetchQueue,
        waiting: Vec<(u32, BoxFuture<'static, Permit<'static>>)>,
        under_way: Vec<(u32, Permit<'static>)>,
    }

    fn chunk(number: u32) -> ChunkHash {
        ChunkHash::of(&number.to_le_bytes())
    }

    impl Fetches {
        fn new() -> Fetches {
            let queue = Box::leak(Box::new(FetchQueue::new(1)));
            Fetches { queue, waiting: Vec::new(), under_way: Vec::new() }
        }

        /// Returns those that begin at once.
        fn ask(&mut self, numbers: std::ops::Range<u32>, level: u64, serial: u64) -> Vec<u32> {
            for number in numbers {
                let interest = self.queue.declare_interest(chunk(number), Rank { level, serial });
                let interest: &Interest<'_> = Box::leak(Box::new(interest));
                self.waiting.push((number, interest.wait_in(Line::Restores).boxed()));
            }
            self.begun()
        }

        /// Ends the fetches that have been under way longest, one by one, and returns those that begin.
        fn end(&mut self, count: usize) -> Vec<u32> {
            let end_one = |_| {
                self.under_way.remove(0);
                self.begun()
            };
            (0..count).flat_map(end_one).collect()
        }

        fn begun(&mut self) -> Vec<u32> {
            let before = self.under_way.len();
            self.waiting.retain_mut(|(number, wait)| {
                let permit = wait.now_or_never();
                permit.map(|permit| self.under_way.push((*number, permit))).is_none()
            });
            self.under_way[before..].iter().map(|&(number, _)| number).collect()
        }
    }

    #[test]
    fn urgent_fetches_begin_at_once_and_the_others_give_way() {
        let mut fetches = Fetches::new();
        assert_eq!(fetches.ask(0..256, 5, 0).len(), PLACES);
        assert_eq!(fetches.ask(1000..1015, 0, 1), Vec::from_iter(1000..1012));
        assert_eq!(fetches.end(PLACES), [] as [u32; 0]);
        assert_eq!(fetches.end(5), [12, 1012, 1013, 1014, 13]);
    }

    #[test]
    fn an_urgent_reader_promotes_a_chunk_that_waits_but_only_while_it_reads() {
        let mut fetches = Fetches::new();
        fetches.ask(0..256, 5, 0);
        let _urgent = fetches.queue.declare_interest(chunk(200), Rank { level: 0, serial: 1 });
        assert_eq!(fetches.begun(), [200]);

        fetches.ask(1000..1011, 0, 1);
        drop(fetches.queue.declare_interest(chunk(201), Rank { level: 0, serial: 2 }));
        assert_eq!(fetches.end(PLACES + 3), [12, 13, 14]);
    }

    #[test]
    fn of_two_equal_readers_the_earlier_goes_first() {
        let mut fetches = Fetches::new();
        fetches.ask(0..100, 5, 2);
        assert_eq!(fetches.ask(1000..1003, 5, 1), [] as [u32; 0]);
        assert_eq!(fetches.end(4), [1000, 1001, 1002, 12]);
    }

    #[test]
    fn endless_urgent_fetches_starve_no_other() {
        let mut fetches = Fetches::new();
        fetches.ask(1000..1012, 0, 0);
        fetches.ask(0..3, 5, 1);
        fetches.ask(1012..2000, 0, 0);
        let begun = fetches.end(8 * PLACES);
        assert_eq!(Vec::from_iter(begun.into_iter().filter(|&number| number < 1000)), [0, 1, 2]);
    }

    #[test]
    fn readers_that_give_up_leave_nothing_behind() {
        let queue = FetchQueue::new(1);
        let interests = (0..50).map(|number| queue.declare_interest(chunk(number), Rank::FIRST));
        let interests = Vec::from_iter(interests);
        let mut waits = Vec::from_iter(interests.iter().map(|it| it.wait_in(Line::Others).boxed()));
        let permits = Vec::from_iter(waits.iter_mut().filter_map(FutureExt::now_or_never));
        drop((permits, waits));
        drop(interests);
        let State { readers, lines: [_, line], .. } = &*queue.lock();
        assert_eq!((readers.len(), line.waiting.len(), line.under_way.len()), (0, 0, 0));
    }
}
