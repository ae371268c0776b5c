//! What happens when the whole process nears its memory limit.
//!
//! Replays and summaries have shares, but the passes take what they need, so the sum can be too
//! much. Then the caches are emptied first. Next, replays seal what they have, one at a time, and go
//! on in smaller summaries while the steps wait for them. Only if that frees too little does work fail.

use std::{
    sync::{
        Mutex, PoisonError, RwLock, RwLockReadGuard, RwLockWriteGuard,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};

use crate::driver::lock;

/// The process, as far as its memory goes.
pub(crate) trait Process {
    /// It may be a little out of date, but not by enough to have passed `bound_bytes` unseen.
    fn resident_bytes(&self, bound_bytes: u64) -> u64;
    fn shed(&self, cache: Cache);
}

/// What the process can do without, the cheapest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Cache {
    /// The memory of replays that have ended, and the summaries beyond their share.
    Spare,
    /// Those that the disk has room for.
    Summaries,
    /// And those that must then be replayed.
    SoleCopies,
}

pub(crate) struct Ceiling {
    limit_bytes: u64,
    /// When the caches were last emptied, and what the process held after that.
    last_shed: Mutex<Option<(Instant, u64)>>,
    /// How many graphs are being logged or sealed.
    graphs: AtomicUsize,
    /// What those that are being sealed, or wait to be, may yet take.
    reserved_bytes: AtomicU64,
    /// Shared while there is room for all of that.
    sealing: RwLock<()>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Pressure {
    Low,
    /// The caches are empty, and this much is left.
    High {
        room_bytes: u64,
    },
    Full,
}

/// Counts a graph for as long as it lives.
pub(crate) struct Graph<'a>(&'a Ceiling);

pub(crate) struct Turn<'a> {
    ceiling: &'a Ceiling,
    reserved_bytes: u64,
    _shared: Option<RwLockReadGuard<'a, ()>>,
    _alone: Option<RwLockWriteGuard<'a, ()>>,
}

/// In percent of the limit. What lies above the second is for what is allocated between two looks.
const HIGH_AT: u64 = 85;
const FULL_AT: u64 = 93;
/// Shedding takes far longer than the work between two looks, so it is repeated only after this
/// long, or after growing by a percent.
const SHED_EVERY: Duration = Duration::from_millis(100);
const LOOK_EVERY: Duration = Duration::from_millis(10);
/// Enough to seal the largest graph. One that is suspended would keep a step waiting for ever.
const STEP_PATIENCE: Duration = Duration::from_secs(5);

impl Ceiling {
    pub(crate) fn new(limit_bytes: u64) -> Ceiling {
        let (last_shed, graphs, reserved_bytes, sealing) = Default::default();
        Ceiling { limit_bytes, last_shed, graphs, reserved_bytes, sealing }
    }

    pub(crate) fn pressure(&self, process: &dyn Process) -> Pressure {
        let [percent, high, full] = [1, HIGH_AT, FULL_AT].map(|part| self.limit_bytes / 100 * part);
        if process.resident_bytes(full) <= high {
            return Pressure::Low;
        }
        // All who look meanwhile wait here, and so allocate nothing.
        let mut last_shed = lock(&self.last_shed);
        let mut bytes = process.resident_bytes(full);
        let is_stale = |(at, left): (Instant, u64)| {
            at.elapsed() > SHED_EVERY || bytes > left + percent || (left..bytes).contains(&full)
        };
        if bytes > high && last_shed.is_none_or(is_stale) {
            self.shed_for(process, full - high, 0);
            bytes = process.resident_bytes(0);
            *last_shed = Some((Instant::now(), bytes));
        }
        match full.checked_sub(bytes) {
            None => Pressure::Full,
            Some(room_bytes) if bytes > high => Pressure::High { room_bytes },
            Some(_) => Pressure::Low,
        }
    }

    /// For a step. It first waits for the graphs, since they will soon be freed.
    pub(crate) fn is_out_of_memory(&self, process: &dyn Process) -> bool {
        self.await_sealing(process);
        let is_full = || self.pressure(process) == Pressure::Full;
        if !is_full() {
            return false;
        }
        let deadline = Instant::now() + STEP_PATIENCE;
        loop {
            let is_last_look = self.graphs.load(Relaxed) == 0 || Instant::now() > deadline;
            let is_still_full = is_full();
            if is_last_look || !is_still_full {
                return is_still_full;
            }
            thread::sleep(LOOK_EVERY);
        }
    }

    /// For whoever is to take `bytes` more. It gives `None` if they do not fit now.
    pub(crate) fn make_room(&self, process: &dyn Process, bytes: u64) -> Option<Pressure> {
        self.await_sealing(process);
        if !self.fits(process, bytes) {
            self.shed_for(process, bytes, bytes);
        }
        let pressure = self.pressure(process);
        (pressure != Pressure::Full && self.fits(process, bytes)).then_some(pressure)
    }

    pub(crate) fn count_graph(&self) -> Graph<'_> {
        self.graphs.fetch_add(1, Relaxed);
        Graph(self)
    }

    /// For a graph that was begun under the pressure `at_first`, and would take `sealing_bytes`
    /// more to seal.
    pub(crate) fn may_grow(
        &self,
        process: &dyn Process,
        at_first: Pressure,
        sealing_bytes: u64,
    ) -> bool {
        self.await_sealing(process);
        let has_room = match (at_first, self.pressure(process)) {
            (_, Pressure::Low) => true,
            // This leaves some for the steps.
            (Pressure::High { room_bytes: before }, Pressure::High { room_bytes }) => {
                room_bytes >= before / 2
            }
            _ => false,
        };
        has_room && self.fits(process, sealing_bytes)
    }

    /// Sealing cannot be stopped, and takes `bytes` before it frees any. If there is no room for
    /// all who seal, they take turns and everything else waits. It gives `None` if there is no
    /// room even for this one.
    pub(crate) fn turn_to_seal(&self, process: &dyn Process, bytes: u64) -> Option<Turn<'_>> {
        let all_bytes = self.reserved_bytes.fetch_add(bytes, Relaxed) + bytes;
        let mut turn = Turn { ceiling: self, reserved_bytes: bytes, _shared: None, _alone: None };
        if !self.fits(process, all_bytes) {
            process.shed(Cache::Spare);
        }
        if self.fits(process, all_bytes) {
            turn._shared = Some(self.sealing.read().unwrap_or_else(PoisonError::into_inner));
            return Some(turn);
        }
        turn._alone = Some(self.sealing.write().unwrap_or_else(PoisonError::into_inner));
        let margin_bytes = self.limit_bytes / 100 * (100 - FULL_AT);
        self.shed_for(process, bytes, bytes.saturating_sub(margin_bytes));
        (process.resident_bytes(0) + bytes <= self.limit_bytes).then_some(turn)
    }

    /// Waits while the room that is left is reserved.
    fn await_sealing(&self, process: &dyn Process) {
        let mut deadline = None;
        while let bytes @ 1.. = self.reserved_bytes.load(Relaxed)
            && !self.fits(process, bytes)
            && Instant::now() < *deadline.get_or_insert_with(|| Instant::now() + STEP_PATIENCE)
        {
            thread::sleep(LOOK_EVERY);
        }
    }

    /// Makes room for `wanted_bytes`, but loses summaries only for `needed_bytes`.
    fn shed_for(&self, process: &dyn Process, wanted_bytes: u64, needed_bytes: u64) {
        for (cache, bytes) in [
            (Cache::Spare, wanted_bytes),
            (Cache::Summaries, wanted_bytes),
            (Cache::SoleCopies, needed_bytes),
        ] {
            if process.resident_bytes(0) > self.bound_for(bytes) {
                process.shed(cache);
            }
        }
    }

    fn fits(&self, process: &dyn Process, bytes: u64) -> bool {
        process.resident_bytes(self.bound_for(bytes)) <= self.bound_for(bytes)
    }

    /// The most that the process may hold, for `bytes` more to fit.
    fn bound_for(&self, bytes: u64) -> u64 {
        (self.limit_bytes / 100 * FULL_AT).saturating_sub(bytes)
    }
}

impl Turn<'_> {
    /// Whether the working space should be freed, once the graph is sealed.
    pub(crate) fn leaves_little_room(&self, process: &dyn Process) -> bool {
        let others_bytes = self.ceiling.reserved_bytes.load(Relaxed) - self.reserved_bytes;
        let margin_bytes = self.ceiling.limit_bytes / 100 * (FULL_AT - HIGH_AT);
        !self.ceiling.fits(process, others_bytes.max(margin_bytes))
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        self.ceiling.reserved_bytes.fetch_sub(self.reserved_bytes, Relaxed);
    }
}

impl Drop for Graph<'_> {
    fn drop(&mut self) {
        self.0.graphs.fetch_sub(1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicU64;

    use super::*;

    const LIMIT: u64 = 1000;

    #[derive(Default)]
    struct Fake {
        held: AtomicU64,
        cached: AtomicU64,
    }

    impl Process for Fake {
        fn resident_bytes(&self, _: u64) -> u64 {
            self.held.load(Relaxed) + self.cached.load(Relaxed)
        }

        fn shed(&self, cache: Cache) {
            if cache == Cache::Summaries {
                self.cached.store(0, Relaxed);
            }
        }
    }

    fn holding(held: u64, cached: u64) -> Fake {
        Fake { held: held.into(), cached: cached.into() }
    }

    #[test]
    fn the_caches_go_only_under_pressure_and_before_anything_fails() {
        for (held, cached, pressure, left) in [
            (400, 450, Pressure::Low, 450),
            (400, 590, Pressure::Low, 0),
            (880, 100, Pressure::High { room_bytes: 50 }, 0),
            (950, 10, Pressure::Full, 0),
        ] {
            let process = holding(held, cached);
            assert_eq!(Ceiling::new(LIMIT).pressure(&process), pressure);
            assert_eq!(process.cached.load(Relaxed), left);
        }
    }

    #[test]
    fn a_step_fails_at_once_unless_a_graph_may_yet_be_freed() {
        let (ceiling, process) = (Ceiling::new(LIMIT), holding(950, 0));
        assert!(ceiling.is_out_of_memory(&process));
        let graph = ceiling.count_graph();
        thread::scope(|scope| {
            let step = scope.spawn(|| ceiling.is_out_of_memory(&process));
            thread::sleep(5 * LOOK_EVERY);
            process.held.store(700, Relaxed);
            drop(graph);
            assert!(!step.join().unwrap());
        });
    }

    #[test]
    fn a_graph_ends_while_there_is_still_room_to_seal_it() {
        let (ceiling, process) = (Ceiling::new(LIMIT), holding(700, 0));
        let may_grow = |at_first, bytes| ceiling.may_grow(&process, at_first, bytes);
        assert_eq!([200, 300].map(|bytes| may_grow(Pressure::Low, bytes)), [true, false]);
        process.held.store(900, Relaxed);
        let [much, little] = [70, 40].map(|room_bytes| Pressure::High { room_bytes });
        assert_eq!([Pressure::Low, much, little].map(|at| may_grow(at, 0)), [false, false, true]);
    }

    #[test]
    fn graphs_are_sealed_together_only_if_there_is_room_for_all() {
        let (ceiling, process) = (Ceiling::new(LIMIT), holding(500, 0));
        let turns = [(); 2].map(|()| ceiling.turn_to_seal(&process, 200).unwrap());
        assert!(!turns[0].leaves_little_room(&process));
        thread::scope(|scope| {
            let third = scope.spawn(|| drop(ceiling.turn_to_seal(&process, 200).unwrap()));
            thread::sleep(5 * LOOK_EVERY);
            assert!(!third.is_finished());
            drop(turns);
        });
        assert!(ceiling.turn_to_seal(&process, 501).is_none());
        assert_eq!(ceiling.reserved_bytes.load(Relaxed), 0);
    }

    #[test]
    fn a_replay_begins_only_if_its_guest_fits() {
        let (ceiling, process) = (Ceiling::new(LIMIT), holding(500, 200));
        assert_eq!(ceiling.make_room(&process, 300), Some(Pressure::Low));
        assert_eq!(process.cached.load(Relaxed), 0);
        assert_eq!(ceiling.make_room(&process, 450), None);
    }
}
