//! Whether another job is accepted.
//!
//! Jobs of one class are served in the order of their arrival, so a later job never slows an earlier
//! one, and admission only has to bound the queue. A queue is for bursts: under lasting overload it
//! would stay full and make every job wait. So the bound is a window, as in TCP. It grows by one
//! when a place is given back, and shrinks by one with each refusal once refusals are frequent.
//!
//! There is a window for each thing that makes a later job wait: jobs, recordings to replay, and expensive reads
//! of a graph. What a read costs shows only as it runs, so a new one counts by how many have lately been expensive.
//!
//! Whoever asks most often would win each free place. So a user does not wait for the places of far greedier ones.

use std::collections::{BTreeMap, BTreeSet};

use super::{Claim, Worker};
use crate::{
    Class, Job, JobId, Method, UserId,
    peer::Context,
    tuning::{
        ASKS_DECAY, GREED_FACTOR, OVERBOOKING_FACTOR, READ_COST_WEIGHT, RECORDINGS_WINDOW,
        REFUSALS_DECAY, REFUSALS_IN_OVERLOAD, WINDOW_RESETS_AFTER, WindowSize, jobs_window,
    },
    units::Tick,
};

/// For one class.
#[derive(Debug)]
pub(super) struct Gate {
    /// In the order of [`taken`].
    windows: [Window; WINDOWS],
    /// For each kind of read, the part of the latest that turned out to be expensive.
    expensive_part: [f64; 2],
    /// For each user, a count that decays with time.
    recent_asks: BTreeMap<UserId, f64>,
    pub(super) refused_at: Option<Tick>,
}

const WINDOWS: usize = 4;

/// A job that reads a linked graph. All begin as lookups.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Read {
    /// It takes one core of this node.
    OnePart,
    /// It takes all cores, as a replay does.
    ManyParts,
}

/// What one job takes of a gate's windows.
#[derive(Clone, Copy, Debug)]
struct Place {
    user: UserId,
    /// False for a read that has sunk to another class, where it has a place too.
    is_in_class: bool,
    /// Jobs on one recording share their replays or belong to one incident, so they count once.
    cold_recording: Option<[u8; 32]>,
    /// With the chance that it is expensive.
    read: Option<(Read, f64)>,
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

impl Worker {
    pub(super) fn tick_gates(&mut self, context: &Context) {
        for class in Class::ALL {
            let (places, gate) = (self.places_in(class, context), &mut self.gates[class as usize]);
            gate.observe(&places, context.now);
            gate.recent_asks.values_mut().for_each(|asks| *asks *= ASKS_DECAY);
            gate.recent_asks.retain(|_, asks| *asks * GREED_FACTOR >= 1.0);
        }
    }

    pub(super) fn admits(&mut self, id: JobId, claim: &Claim, context: &Context) -> bool {
        let places = self.places_in(claim.class, context);
        let gate = &mut self.gates[claim.class as usize];
        gate.observe(&places, context.now);
        let is_admitted = gate.admits(&places, gate.place_of(id, claim, context));
        if !is_admitted {
            gate.refused_at = Some(context.now);
        }
        is_admitted
    }

    fn places_in(&self, class: Class, context: &Context) -> Vec<Place> {
        let claims = self.sessions.values().flat_map(|session| &session.jobs);
        let place = |(&id, claim): (&JobId, &Claim)| {
            if claim.class == class {
                return Some(self.gates[class as usize].place_of(id, claim, context));
            }
            // If it gave its place back when it sank, nothing would bound the wait of those like it.
            let read = Read::of(id, &claim.job, context).filter(|_| class == Class::Lookup)?;
            let is_busy =
                self.queue.iter().any(|(one, task)| one.job() == id && self.wants_core(*task));
            let (user, read) = (claim.job.user, Some((read, 1.0)));
            is_busy.then_some(Place { user, is_in_class: false, cold_recording: None, read })
        };
        claims.filter(|(_, claim)| claim.is_admitted).filter_map(place).collect()
    }
}

impl Read {
    /// `None` also for a read of one part for which this node only stands by.
    pub(super) fn of(id: JobId, job: &Job, context: &Context) -> Option<Read> {
        match job.method {
            Method::Read { .. } if !job.is_one_task() => Some(Read::ManyParts),
            Method::Read { .. } if id.client == context.id => Some(Read::OnePart),
            _ => None,
        }
    }
}

impl Gate {
    pub(super) fn new(class: Class, cores: u32) -> Gate {
        let for_each_core = RECORDINGS_WINDOW.map(|places| places * cores as usize);
        let sizes = [jobs_window(class), RECORDINGS_WINDOW, for_each_core, RECORDINGS_WINDOW];
        let (expensive_part, recent_asks, refused_at) = Default::default();
        Gate { windows: sizes.map(Window::new), expensive_part, recent_asks, refused_at }
    }

    /// For a read that has ended as a lookup, or has ceased to be one.
    pub(super) fn note_cost(&mut self, read: Read, is_expensive: bool) {
        let part = &mut self.expensive_part[read as usize];
        *part += READ_COST_WEIGHT * (f64::from(is_expensive) - *part);
    }

    fn place_of(&self, id: JobId, claim: &Claim, context: &Context) -> Place {
        let read = Read::of(id, &claim.job, context);
        Place {
            user: claim.job.user,
            is_in_class: true,
            cold_recording: claim.is_cold.then_some(claim.job.series.run),
            read: read.map(|read| (read, self.expensive_part[read as usize])),
        }
    }

    fn observe(&mut self, places: &[Place], now: Tick) {
        for (window, taken) in self.windows.iter_mut().zip(taken(places)) {
            window.observe(taken, now);
        }
    }

    fn admits(&mut self, places: &[Place], new: Place) -> bool {
        *self.recent_asks.entry(new.user).or_default() += 1.0;
        let is_new = |recording| places.iter().all(|one| one.cold_recording != Some(recording));
        let is_read = |read| new.read.is_some_and(|(own, _)| own == read);
        let needs = [
            true,
            new.cold_recording.is_some_and(is_new),
            is_read(Read::OnePart),
            is_read(Read::ManyParts),
        ];
        let (all, by_equals) = (taken(places), taken(&self.of_equals(places, new.user)));
        let mut needed = (0..WINDOWS).filter(|&index| needs[index]);
        needed.all(|index| self.windows[index].admits(all[index], by_equals[index]))
    }

    /// Leaves out the places of users who ask far more often than this one, or hold a large part of all and more.
    fn of_equals(&self, places: &[Place], user: UserId) -> Vec<Place> {
        let mut held = BTreeMap::<UserId, f64>::new();
        places.iter().for_each(|place| *held.entry(place.user).or_default() += 1.0);
        let [asks, held] = [&self.recent_asks, &held]
            .map(|counts| |user| counts.get(&user).copied().unwrap_or(0.0));
        let is_greedier = |other: UserId| {
            asks(other) >= GREED_FACTOR * asks(user)
                || (held(other) > held(user) + 1.0
                    && GREED_FACTOR * held(other) > places.len() as f64)
        };
        places.iter().copied().filter(|place| !is_greedier(place.user)).collect()
    }
}

/// The jobs, the recordings to replay, and the expensive reads of one part and of many.
fn taken(places: &[Place]) -> [usize; WINDOWS] {
    let recordings = BTreeSet::from_iter(places.iter().filter_map(|place| place.cold_recording));
    let reads = |kind: Read| {
        let reads = places.iter().filter_map(|place| place.read).filter(|(read, _)| *read == kind);
        reads.map(|(_, chance)| chance).sum::<f64>().round() as usize
    };
    let jobs = places.iter().filter(|place| place.is_in_class).count();
    [jobs, recordings.len(), reads(Read::OnePart), reads(Read::ManyParts)]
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

    fn admits(&mut self, taken: usize, taken_by_equals: usize) -> bool {
        let has_place = taken_by_equals < self.size && taken < OVERBOOKING_FACTOR * self.limits[2];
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
