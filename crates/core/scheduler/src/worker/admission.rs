//! Whether another job is accepted.
//!
//! Jobs of one class are served in the order of their arrival, so a later job never slows an earlier
//! one, and admission only has to bound the queue. A queue is for bursts: under lasting overload it
//! would stay full and make every job wait. So the bound is a window, as in TCP. It grows by one
//! when a place is given back, and shrinks by one with each refusal once refusals are frequent.

use std::collections::BTreeSet;

use crate::{
    Class,
    tuning::{
        RECORDINGS_WINDOW, REFUSALS_DECAY, REFUSALS_IN_OVERLOAD, WINDOW_RESETS_AFTER, WindowSize,
        jobs_window,
    },
    units::Tick,
};

/// For one class.
#[derive(Debug)]
pub(super) struct Gate {
    jobs: Window,
    /// Jobs on one recording share their replays or belong to one incident, so they count once.
    recordings: Window,
    pub(super) refused_at: Option<Tick>,
}

/// The admitted jobs of one class.
#[derive(Debug, Default)]
pub(super) struct Queue {
    pub(super) jobs: usize,
    /// Those whose jobs wait for replays.
    pub(super) cold_recordings: BTreeSet<[u8; 32]>,
}

#[derive(Debug)]
struct Window {
    limits: WindowSize,
    size: usize,
    taken: usize,
    /// A count that decays whenever a place is given back.
    recent_refusals: f64,
    used_at: Tick,
}

impl Gate {
    pub(super) fn new(class: Class) -> Gate {
        let [jobs, recordings] = [jobs_window(class), RECORDINGS_WINDOW].map(Window::new);
        Gate { jobs, recordings, refused_at: None }
    }

    pub(super) fn observe(&mut self, queue: &Queue, now: Tick) {
        self.jobs.observe(queue.jobs, now);
        self.recordings.observe(queue.cold_recordings.len(), now);
    }

    /// `cold_recording` is the job's recording, if the job needs a replay.
    pub(super) fn admits(
        &mut self,
        queue: &Queue,
        cold_recording: Option<[u8; 32]>,
        now: Tick,
    ) -> bool {
        let adds_recording =
            cold_recording.is_some_and(|one| !queue.cold_recordings.contains(&one));
        let is_admitted = self.jobs.admits(queue.jobs)
            && (!adds_recording || self.recordings.admits(queue.cold_recordings.len()));
        if !is_admitted {
            self.refused_at = Some(now);
        }
        is_admitted
    }
}

impl Window {
    fn new(limits: WindowSize) -> Window {
        Window { limits, size: limits[1], taken: 0, recent_refusals: 0.0, used_at: Tick::default() }
    }

    fn observe(&mut self, taken: usize, now: Tick) {
        let [_, first, most] = self.limits;
        for _ in taken..self.taken {
            self.size = most.min(self.size + usize::from(!self.is_overloaded()));
            self.recent_refusals *= REFUSALS_DECAY;
        }
        if std::mem::replace(&mut self.taken, taken) > 0 {
            self.used_at = now;
        } else if now.since(self.used_at) > WINDOW_RESETS_AFTER {
            (self.size, self.recent_refusals) = (first, 0.0);
        }
    }

    fn admits(&mut self, taken: usize) -> bool {
        let has_place = taken < self.size;
        if !has_place {
            self.recent_refusals += 1.0;
            self.size = self.limits[0].max(self.size - usize::from(self.is_overloaded()));
        }
        has_place
    }

    fn is_overloaded(&self) -> bool {
        self.recent_refusals > REFUSALS_IN_OVERLOAD
    }
}
