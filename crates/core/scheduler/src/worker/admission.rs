//! Whether another job is accepted.
//!
//! Jobs of one class are served in the order of their arrival, so a later job never slows an earlier
//! one, and admission only has to bound the queue. A queue is for bursts: under lasting overload it
//! would stay full and make every job wait. So the bound is a window, as in TCP. It grows by one
//! when a place is given back, and shrinks by one with each refusal once refusals are frequent.
//!
//! A job that sinks to this class counts too, but this gate cannot stop such jobs from coming. So they never take
//! a window's least places.
//!
//! Nor do links that nobody has asked for. One follows each first query, and queries leave them far less time than
//! they need. So only a few are admitted, whatever class they begin in.
//!
//! There is a window for each thing that makes a later job wait: jobs, recordings to replay, and expensive reads
//! of a graph. What a read costs shows only as it runs, so a new one counts by the latest that were like it.
//! That is only a guess, and the first seconds of an overload look just like bad luck. So a read that would have no cores
//! waits for its verdict until those before it have ended or proved cheap. By then it shows how many more have come.
//! If those are many, the read that has waited for longest is refused, so the wait shrinks as the load grows.
//!
//! A job of a better class does slow earlier ones. So under overload, none that needs a replay is admitted while an
//! accepted query has given way for more than a small part of its time.

use std::collections::{BTreeMap, BTreeSet};

use super::{
    Claim, SessionId, Worker,
    greed::Greed,
    reads::{Costs, Read},
};
use crate::{
    Class, Job, JobId, Method, UserId,
    peer::Context,
    tuning::{
        DOUBT_LASTS_MAX, JOB_WIDTH_MIN, LIKELY_EXPENSIVE_FROM, MANY_PART_READS_WAITING,
        MANY_PART_READS_WINDOW, ONE_PART_READS_WAITING, ONE_PART_READS_WINDOW, OVERBOOKING_FACTOR,
        READ_COST_WEIGHT, RECORDINGS_WINDOW, REFUSALS_DECAY, REFUSALS_IN_OVERLOAD,
        REFUSALS_PER_OUTRUN_READ, UNASKED_LINKS_MAX, UNASKED_LINKS_SPARE, VERDICT_WAITS_MAX,
        WINDOW_RESETS_AFTER, WindowSize, jobs_window,
    },
    units::Tick,
};

/// For one class.
#[derive(Debug)]
pub(super) struct Gate {
    /// In the order of [`taken`].
    windows: [Window; WINDOWS],
    cores: u32,
    costs: Costs,
    greed: Greed,
    pub(super) refused_at: Option<Tick>,
}

const WINDOWS: usize = 4;
const JOBS: usize = 0;
const RECORDINGS: usize = 1;
const ONE_PART_READS: usize = 2;
const MANY_PART_READS: usize = 3;

/// What one job takes of a gate's windows.
#[derive(Clone, Copy, Debug)]
struct Place {
    user: UserId,
    /// False for a read that has sunk to another class, where it has a place too.
    is_in_class: bool,
    /// It was admitted to a better class, or nobody has asked for it. So it takes none of a window's least places.
    is_extra: bool,
    /// Jobs on one recording share their replays or belong to one incident, so they count once.
    cold_recording: Option<[u8; 32]>,
    read: Option<Read>,
    /// The chance that the read is expensive.
    expense: f64,
    /// Less than one for a read that has few parts for the cores that it could use.
    width: f64,
    /// It has work left here, and has not shown yet whether it is expensive.
    is_in_doubt: bool,
    awaits_verdict: bool,
    /// It is new, and would go ahead of an accepted query that has given way enough.
    would_overtake: bool,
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
        let busy = self.busy_jobs();
        let claims = self.sessions.values_mut().flat_map(|session| &mut session.jobs);
        claims.filter(|(id, _)| busy.contains(id)).for_each(|(_, claim)| claim.since = context.now);
        for class in Class::ALL {
            let places = self.places_in(class, Claim::has_place, context);
            self.gates[class as usize].tick(&places, context.now);
        }
    }

    /// Gives a new job a place or refuses it. The verdict on a read is left to [`Worker::judge_reads`].
    pub(super) fn judge(&mut self, id: JobId, claim: &mut Claim, context: &Context) {
        if claim.job.is_unasked && !self.has_room_for_unasked(claim) {
            claim.is_admitted = false;
            return;
        }
        let places = self.places_in(claim.gate(), Claim::has_place, context);
        let would_overtake = self.would_overtake(claim);
        let gate = &mut self.gates[claim.gate() as usize];
        gate.observe(&places, context.now);
        gate.greed.note_ask(claim.job.user, context.now);
        let new = Place { would_overtake, ..gate.place_of(id, claim, context) };
        let has_place = gate.admits(&places, new, context.now);
        claim.awaits_verdict = has_place && new.read.is_some();
        claim.is_admitted = has_place && !claim.awaits_verdict;
    }

    /// Goes through the reads that await their verdict, the oldest first.
    pub(super) fn judge_reads(&mut self, context: &Context) {
        for (class, open) in self.reads_awaiting_verdict() {
            let mut places = self.places_in(class, |claim| claim.is_admitted, context);
            let gate = &mut self.gates[class as usize];
            let place_of = |(session, id): &(SessionId, JobId)| {
                gate.place_of(*id, &self.sessions[session].jobs[id], context)
            };
            let waiting = Vec::from_iter(open.iter().map(place_of));
            for (index, (session, id)) in open.into_iter().enumerate() {
                let session = self.sessions.get_mut(&session).expect("it is listed");
                let claim = session.jobs.get_mut(&id).expect("it is listed");
                let (new, later) = (waiting[index], &waiting[index + 1..]);
                let verdict = gate.judge_read([&places, later], new, claim.since, context.now);
                if let Some(is_admitted) = verdict {
                    (claim.is_admitted, claim.awaits_verdict) = (is_admitted, false);
                    (claim.since, session.must_report) = (context.now, true);
                }
                let awaits_verdict = claim.awaits_verdict;
                places.extend(claim.has_place().then_some(Place { awaits_verdict, ..new }));
            }
        }
    }

    /// For a job that has ended, or has just turned out to be expensive.
    pub(super) fn note_cost(
        &mut self,
        id: JobId,
        job: &Job,
        is_expensive: bool,
        context: &Context,
    ) {
        if let Some(read) = Read::of(id, job, context) {
            self.gates[job.best_class as usize].costs.note(read, is_expensive, context.now);
        }
    }

    /// Those that have sunk far below the new one do not count, so endless ones keep nobody out.
    fn has_room_for_unasked(&self, new: &Claim) -> bool {
        let claims = self.sessions.values().flat_map(|session| &session.jobs);
        let alike = claims.filter(|(_, claim)| {
            claim.job.is_unasked
                && claim.is_admitted
                && claim.tier.1 <= new.tier.1.saturating_add(1)
        });
        // A job that has just changed planner is in two sessions.
        let users = BTreeMap::from_iter(alike.map(|(id, claim)| (id, claim.job.user)));
        let has_one = users.values().any(|&user| user == new.job.user);
        users.len() < UNASKED_LINKS_MAX + if has_one { 0 } else { UNASKED_LINKS_SPARE }
    }

    fn would_overtake(&self, new: &Claim) -> bool {
        let mut claims = self.sessions.values().flat_map(|session| &session.jobs);
        claims.any(|(&id, claim)| claim.tier > new.tier && self.floor.owes(id, claim.tier.1))
    }

    /// For each gate, the oldest first.
    fn reads_awaiting_verdict(&self) -> BTreeMap<Class, Vec<(SessionId, JobId)>> {
        let mut open = Vec::new();
        for (&session, one) in &self.sessions {
            let own = one.jobs.iter().filter(|(_, claim)| claim.awaits_verdict);
            open.extend(own.map(|(&id, claim)| (claim.arrival, claim.gate(), session, id)));
        }
        open.sort();
        let mut by_gate = BTreeMap::<_, Vec<_>>::new();
        for (_, class, session, id) in open {
            by_gate.entry(class).or_default().push((session, id));
        }
        by_gate
    }

    fn busy_jobs(&self) -> BTreeSet<JobId> {
        let wanting = self.queue.iter().filter(|(_, task)| self.wants_core(*task));
        wanting.map(|(priority, _)| priority.job()).collect()
    }

    fn places_in(&self, class: Class, counts: fn(&Claim) -> bool, context: &Context) -> Vec<Place> {
        let claims = self.sessions.values().flat_map(|session| &session.jobs);
        let busy = self.busy_jobs();
        let place = |(&id, claim): (&JobId, &Claim)| {
            let mut place = self.gates[class as usize].place_of(id, claim, context);
            let idle_for = context.now.since(claim.since);
            // The tasks of a job that has just been admitted may be on their way.
            let is_busy = busy.contains(&id) || (idle_for <= 1 && !claim.is_expensive);
            // The fewer its parts, the less it says that none is here.
            let may_be_busy_elsewhere = !claim.job.is_one_task()
                && idle_for as f64 * claim.width <= WINDOW_RESETS_AFTER as f64;
            // A read that sinks keeps its place, or nothing would bound the wait of those like it.
            if claim.gate() != class || (claim.is_expensive && !is_busy && !may_be_busy_elsewhere) {
                (place.read, place.expense) = (None, 0.0);
            }
            place.is_in_class = claim.class == class;
            place.is_extra = claim.first_gate < class || claim.job.is_unasked;
            place.cold_recording.take_if(|_| claim.class != class);
            place.is_in_doubt &= is_busy;
            (place.is_in_class || place.read.is_some()).then_some(place)
        };
        claims.filter(|(_, claim)| counts(claim)).filter_map(place).collect()
    }
}

impl Claim {
    /// Whether it is admitted, once that is decided.
    pub(super) fn verdict(&self) -> Option<bool> {
        (!self.awaits_verdict).then_some(self.is_admitted)
    }

    fn gate(&self) -> Class {
        gate_of(&self.job, self.class)
    }

    fn has_place(&self) -> bool {
        self.is_admitted || self.awaits_verdict
    }
}

impl Place {
    fn is_likely_cheap(&self) -> bool {
        self.expense < LIKELY_EXPENSIVE_FROM
    }

    /// What it takes of its window of reads. One that waits costs nothing.
    fn weight(&self) -> f64 {
        if self.awaits_verdict { 0.0 } else { self.expense * self.width }
    }
}

impl Gate {
    pub(super) fn new(class: Class, cores: u32) -> Gate {
        let for_each_core = ONE_PART_READS_WINDOW.map(|places| places * cores as usize);
        let sizes = [jobs_window(class), RECORDINGS_WINDOW, for_each_core, MANY_PART_READS_WINDOW];
        let (costs, greed, refused_at) = Default::default();
        Gate { windows: sizes.map(Window::new), cores, costs, greed, refused_at }
    }

    fn tick(&mut self, places: &[Place], now: Tick) {
        self.observe(places, now);
        self.greed.tick(now);
        self.costs.tick(places.iter().filter_map(|place| place.read), now);
    }

    fn place_of(&self, id: JobId, claim: &Claim, context: &Context) -> Place {
        let read = Read::of(id, &claim.job, context);
        let chance = |read| if claim.is_expensive { 1.0 } else { self.costs.expensive_part(read) };
        Place {
            user: claim.job.user,
            is_in_class: true,
            is_extra: false,
            cold_recording: claim.is_cold.then_some(claim.job.series.run),
            read,
            expense: read.map_or(0.0, chance),
            width: claim.width,
            is_in_doubt: !claim.is_expensive,
            awaits_verdict: claim.awaits_verdict,
            would_overtake: false,
        }
    }

    fn observe(&mut self, places: &[Place], now: Tick) {
        for (window, taken) in self.windows.iter_mut().zip(taken(places)) {
            window.observe(taken, now);
        }
        places.iter().for_each(|place| self.greed.note_place(place.user, now));
    }

    fn admits(&mut self, places: &[Place], new: Place, now: Tick) -> bool {
        let is_new = |recording| places.iter().all(|one| one.cold_recording != Some(recording));
        let equals = self.of_equals(places, new.user);
        let is_modest = self.greed.is_modest(new.user);
        let has_spare =
            is_modest || self.greed.has_turn(new.user, equals.iter().map(|one| one.user));
        let [with_extra, without_extra] = [true, false].map(|counts_extra| {
            let counted = |places: &[Place]| {
                let counts = |one: &Place| counts_extra || !one.is_extra;
                taken(&Vec::from_iter(places.iter().copied().filter(counts)))
            };
            (counted(places), counted(&equals))
        });
        let recordings = new.cold_recording.is_some_and(is_new).then_some(RECORDINGS);
        let mut needed = [Some(JOBS), recordings, new.read.map(window_of)].into_iter().flatten();
        let has_place = needed.all(|index| {
            let window = &mut self.windows[index];
            // A read that is likely to be cheap is worth the risk of a longer queue. Any other will wait for its verdict.
            let is_lenient = new.read.map(window_of) == Some(index)
                && (new.is_likely_cheap() || !window.is_overloaded());
            let size = if is_lenient { window.limits[2] } else { window.size };
            let is_closed =
                index == RECORDINGS && new.would_overtake && window.is_overloaded() && !is_modest;
            let fits = |(all, by_equals): ([usize; WINDOWS], [usize; WINDOWS]), size: usize| {
                by_equals[index] < size + usize::from(has_spare)
                    && all[index] < OVERBOOKING_FACTOR * window.limits[2]
            };
            let has_place =
                !is_closed && (fits(with_extra, size) || fits(without_extra, window.limits[0]));
            if !has_place {
                window.note_refusals(1.0, now);
            }
            has_place
        });
        if !has_place {
            self.refused_at = Some(now);
        }
        has_place
    }

    /// `None` while the read had better wait. `before` has the admitted jobs and the reads that have waited for longer,
    /// and `after` the other reads that wait.
    fn judge_read(
        &mut self,
        [before, after]: [&[Place]; 2],
        new: Place,
        came_at: Tick,
        now: Tick,
    ) -> Option<bool> {
        let read = new.read.expect("only a read awaits its verdict");
        if !self.admits(before, new, now) {
            return Some(false);
        }
        let is_news = self.costs.has_been_expensive_since(read, came_at);
        let is_wary = !new.is_likely_cheap() || (is_news && new.expense >= READ_COST_WEIGHT);
        // Until there is reason to be wary, only those count that have yet to show their cost.
        let sum = |places: &[Place]| {
            let counts = |one: &&Place| one.read == new.read && (one.is_in_doubt || is_wary);
            self.of_equals(places, new.user).iter().filter(counts).map(|one| one.width).sum::<f64>()
        };
        // Each that has lately been cheap vouches for one more, so a steady stream of cheap ones never waits.
        let vouched = self.costs.recent_cheap(read) as f64;
        let window = &self.windows[window_of(read)];
        let [least, _, most] = window.limits;
        if sum(before) < least as f64 + vouched {
            return Some(true);
        }
        // Reads that came before any like them had proved expensive are a burst, and not bad luck.
        let is_burst = !self.costs.was_expensive_before(read, came_at);
        let size = if is_burst { window.size } else { most };
        let is_full = window.is_overloaded() || sum(before) >= size as f64 + vouched;
        let is_outrun = !is_burst && sum(after) >= self.waiting_max(read);
        if is_wary && now > came_at && (is_full || is_outrun) {
            let refusals = if is_outrun { REFUSALS_PER_OUTRUN_READ } else { 1.0 };
            self.windows[window_of(read)].note_refusals(refusals, now);
            self.refused_at = Some(now);
            return Some(false);
        }
        // Those before it may be very long, or may only be waiting for the store.
        let patience = if is_wary || is_full { VERDICT_WAITS_MAX } else { DOUBT_LASTS_MAX };
        (now.since(came_at) >= patience).then_some(true)
    }

    fn waiting_max(&self, read: Read) -> f64 {
        match read.is_one_part {
            true => ONE_PART_READS_WAITING * f64::from(self.cores),
            false => MANY_PART_READS_WAITING,
        }
    }

    fn of_equals(&self, places: &[Place], user: UserId) -> Vec<Place> {
        let greedier = self.greed.greedier_than(user, places.iter().map(|place| place.user));
        places.iter().copied().filter(|place| !greedier.contains(&place.user)).collect()
    }
}

/// The class whose gate judges a job. A read's cost is not known then, so only its shape counts.
pub(super) fn gate_of(job: &Job, class: Class) -> Class {
    if let Method::Read { .. } = job.method { job.best_class } else { class }
}

fn window_of(read: Read) -> usize {
    if read.is_one_part { ONE_PART_READS } else { MANY_PART_READS }
}

/// What the places take of each window.
fn taken(places: &[Place]) -> [usize; WINDOWS] {
    let recordings = BTreeSet::from_iter(places.iter().filter_map(|place| place.cold_recording));
    let reads = |window: usize| {
        let reads = places.iter().filter(|place| place.read.map(window_of) == Some(window));
        reads.map(Place::weight).sum::<f64>().round() as usize
    };
    let in_class = places.iter().filter(|place| place.is_in_class);
    let jobs = in_class.map(|place| place.width.max(JOB_WIDTH_MIN)).sum::<f64>() as usize;
    [jobs, recordings.len(), reads(ONE_PART_READS), reads(MANY_PART_READS)]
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

    fn note_refusals(&mut self, count: f64, now: Tick) {
        (self.recent_refusals, self.used_at) = (self.recent_refusals + count, now);
        self.size = self.limits[0].max(self.size - usize::from(self.is_overloaded()));
    }

    fn is_overloaded(&self) -> bool {
        self.recent_refusals > REFUSALS_IN_OVERLOAD
    }
}
