//! A worker's vote on whether a new job is admitted.
//!
//! Each kind of job has a short queue of those that wait for cores. A queue is for bad luck: under lasting overload it
//! would stay full, and make every job wait. So recent refusals take places in it too. Each job that ends cancels one
//! refusal, and so the queue shrinks once more jobs are refused than end.
//!
//! A job that needs no replay and finds no place is refused only after a trial has shown that it is not cheap.
//! A placeholder for a read can have no trial. It is *booked* for as long as recent reads took, and then gives its
//! place up, so such jobs are admitted at the rate at which the cores can read.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use super::{OrderedJob, Worker};
use crate::{
    Class, JobId, JobSpec, QueryId, TICK, TaskId, UserId,
    context::Context,
    policy::{
        ASKS_AGAIN_WITHIN, BOOKED_AHEAD, BOOKED_READS_LAST, CROWD, LOOKUP_COST_MAX, QUEUE_PLACES,
        READS_AVERAGED, REFUSALS_REMEMBERED, SHORT_QUEUE_PLACES, SHORT_TRIAL_COST, TRIAL_LASTS_MAX,
    },
    tuning::{JOINERS_PER_PLACE, WIDE_PASSES_AT_ONCE},
    units::Tick,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Vote {
    Pending,
    InFavour,
    Against,
    /// Its planner has admitted the job, however this worker voted.
    Admitted,
}

/// A job stays in the queue that it came to, though its class may change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum QueueId {
    Passes(Class),
    Reads(Class),
    Inspections,
    Followers,
    Unasked,
}

/// What a queue remembers beside its jobs.
#[derive(Debug, Default)]
pub(super) struct Queue {
    /// The oldest first.
    refusals: VecDeque<UserId>,
    refused_at: Option<Tick>,
    /// How many jobs wait for a vote.
    pending: usize,
    /// Those who have just asked, or had a job.
    users: BTreeMap<UserId, User>,
    /// What its reads have lately cost.
    usual_cost: Option<Duration>,
    /// For each accepted placeholder of a query, the tick at which its read would have ended.
    booked_until: BTreeMap<QueryId, f64>,
}

#[derive(Clone, Copy, Debug)]
struct User {
    seen_at: Tick,
    keeps_asking: bool,
    /// The first refusal since the user was last admitted.
    refused_since: Option<Tick>,
}

impl Worker {
    pub(super) fn tick_admission(&mut self, now: Tick) {
        let mut busy = BTreeSet::new();
        for job in self.sessions.values().flat_map(|session| session.jobs.values()) {
            let queue = self.admission_queues.entry(job.queue).or_default();
            queue.users.entry(job.job.user).and_modify(|user| user.seen_at = now);
            busy.extend((job.vote == Vote::Admitted && job.is_costly()).then_some(job.queue));
        }
        let queries = BTreeSet::from_iter(self.jobs().map(|(id, _)| id.query));
        for (id, queue) in &mut self.admission_queues {
            queue.booked_until.retain(|query, _| queries.contains(query));
            queue.users.retain(|_, user| now.since(user.seen_at) <= ASKS_AGAIN_WITHIN);
            queue.refused_at.take_if(|at| now.since(*at) > TRIAL_LASTS_MAX);
            if queue.refused_at.is_none() && !busy.contains(id) {
                queue.refusals.clear();
            }
        }
        self.put_first_queries_first();
    }

    /// Within a level, a user's first cold query goes before the further ones of other users, by trading tickets.
    fn put_first_queries_first(&mut self) {
        let jobs = self.sessions.values_mut().flat_map(|session| session.jobs.values_mut());
        let mut jobs = Vec::from_iter(jobs.filter(|job| {
            job.vote == Vote::Admitted && job.standing.is_cold && job.shared_run().is_some()
        }));
        let kind = |job: &OrderedJob| (job.queue, job.standing.level);
        jobs.sort_by_key(|job| (kind(job), job.arrival));
        for alike in jobs.chunk_by_mut(|one, next| kind(one) == kind(next)) {
            let (mut users, mut runs) = (BTreeSet::new(), BTreeSet::new());
            let mut further = Vec::<&mut OrderedJob>::new();
            for job in alike.iter_mut().filter(|job| runs.insert(job.shared_run())) {
                if !users.insert(job.job.user) {
                    further.push(job);
                    continue;
                }
                for passed in further.iter_mut().rev() {
                    std::mem::swap(&mut passed.arrival.0, &mut job.arrival.0);
                }
            }
        }
    }

    pub(super) fn note_request(&mut self, new: &OrderedJob) {
        let users = &mut self.admission_queues.entry(new.queue).or_default().users;
        let known = users.get(&new.job.user);
        let (keeps_asking, refused_since) =
            (known.is_some(), known.and_then(|it| it.refused_since));
        users.insert(new.job.user, User { seen_at: new.came_at, keeps_asking, refused_since });
    }

    pub(super) fn note_end(&mut self, ended: &OrderedJob, context: &Context) {
        if ended.vote != Vote::Admitted || ended.is_standby(context) {
            return;
        }
        let (queue, cost) =
            (self.admission_queues.entry(ended.queue).or_default(), ended.standing.cpu);
        if ended.is_costly() {
            queue.refusals.pop_front();
        }
        if matches!(ended.queue, QueueId::Reads(_)) && !ended.job.is_placeholder {
            let usual = queue.usual_cost.unwrap_or(cost);
            queue.usual_cost = Some(usual - usual / READS_AVERAGED + cost / READS_AVERAGED);
        }
    }

    /// A trial is stopped by what it has cost here, without waiting for its planner to hear of that.
    pub(super) fn note_cost(&mut self, task: TaskId, job: JobId, cpu: Duration) {
        let sessions = self.sessions.values_mut().filter(|it| it.tasks.contains_key(&task));
        for session in sessions.filter(|_| cpu >= SHORT_TRIAL_COST) {
            let Some(job) = session.jobs.get_mut(&job) else { continue };
            if job.vote == Vote::Pending && !job.is_costly() {
                (job.standing.cpu, session.must_report, self.has_changed) = (cpu, true, true);
            }
        }
    }

    /// Every worker goes by the order of the tickets, so the first of several rivals is never refused for the others.
    pub(super) fn vote(&mut self, context: &Context) {
        self.admission_queues.values_mut().for_each(|queue| queue.pending = 0);
        let mut pending = Vec::new();
        for (&session_id, session) in &self.sessions {
            for job in session.jobs.values().filter(|job| job.vote == Vote::Pending) {
                pending.push((job.arrival, session_id));
                self.admission_queues.entry(job.queue).or_default().pending += 1;
            }
        }
        pending.sort();
        let mut pending = pending.into_iter();
        loop {
            self.book_awaited_reads(context);
            let accepted = Vec::from_iter(self.jobs().filter(|(_, job)| job.is_accepted()));
            let decided = pending.find_map(|((_, id), session)| {
                let vote = self.vote_on(id, &self.sessions[&session].jobs[&id], &accepted, context);
                (vote != Vote::Pending).then_some((session, id, vote))
            });
            let Some((session, id, vote)) = decided else { return };
            let session = self.sessions.get_mut(&session).expect("it is listed");
            let job = session.jobs.get_mut(&id).expect("it is listed");
            (job.vote, session.must_report) = (vote, true);
            self.admission_queues.entry(job.queue).or_default().note_vote(job, context.now);
        }
    }

    fn book_awaited_reads(&mut self, context: &Context) {
        for (&id, job) in self.sessions.values().flat_map(|session| &session.jobs) {
            let Some(parts) = job.job.independent_tasks.filter(|_| job.job.is_placeholder) else {
                continue;
            };
            let queue = self.admission_queues.entry(job.queue).or_default();
            if job.is_accepted()
                && !job.is_standby(context)
                && !queue.booked_until.contains_key(&id.query)
            {
                let ticks = |cost: Duration| cost.div_duration_f64(TICK);
                let usual = queue.usual_cost.map(|cost| ticks(cost) / parts.max(1) as f64);
                let width = match job.job.is_one_task() {
                    true => 1.0 / f64::from(context.limits.cores),
                    false => job.standing.width.into(),
                };
                let from =
                    queue.booked_until.values().copied().fold(context.now.0 as f64, f64::max);
                queue
                    .booked_until
                    .insert(id.query, from + width * usual.unwrap_or(ticks(LOOKUP_COST_MAX)));
            }
        }
    }

    /// One query's worth, if this worker has lately refused any.
    pub(crate) fn cores_refused(&self) -> u64 {
        let mut asked = self.admission_queues.iter().filter(|(id, _)| **id != QueueId::Unasked);
        let has_refused = asked.any(|(_, queue)| queue.refused_at.is_some());
        if has_refused { self.limits.cores_per_query.into() } else { 0 }
    }

    fn vote_on(
        &self,
        id: JobId,
        new: &OrderedJob,
        accepted: &[(&JobId, &OrderedJob)],
        context: &Context,
    ) -> Vote {
        let (queue, user) = (&self.admission_queues[&new.queue], new.job.user);
        let is_rival =
            |(other, job): &(&JobId, &OrderedJob)| **other != id && job.queue == new.queue;
        let ahead =
            accepted.iter().copied().filter(is_rival).filter(|(_, job)| {
                job.is_ahead_of(new) && queue.competes_with(job, new, context.now)
            });
        let ahead = BTreeMap::from_iter(ahead.map(|(_, job)| (job.arrival, job)));
        let is_joiner = ahead.values().any(|job| job.shares_place_with(new));
        let place = place_behind(ahead.into_values(), is_joiner, context);
        let rivals = |is_counted: &dyn Fn(&OrderedJob) -> bool| {
            let counted = self
                .jobs()
                .filter(is_rival)
                .filter(|(_, job)| !job.is_accepted() && is_counted(job));
            queue.count_against(user, counted.map(|(_, job)| job.job.user))
        };
        let (refusals, age) = (queue.refusals_before(user), context.now.since(new.came_at));
        let is_read = matches!(new.queue, QueueId::Reads(_));
        let delays_another = !is_joiner && self.would_overtake_late_query(new, accepted);
        let is_burst = !is_read && !is_joiner && rivals(&|_| true) >= SHORT_QUEUE_PLACES;
        let is_short = delays_another || is_burst;
        let places = match (delays_another, is_burst) {
            (true, true) => queue.places_for(user, SHORT_QUEUE_PLACES),
            (false, false) => queue.places_for(user, QUEUE_PLACES),
            _ => SHORT_QUEUE_PLACES,
        };
        let fits = place + refusals <= places;
        // A job that wants every core may be the next, or all cores would fall idle between two jobs. But
        // reads overlap anyway as their parts run out.
        let may_be_next = !is_read && new.width(context) > ALL_CORES && queue.is_first(user);
        let is_next = place <= usize::from(may_be_next) && (fits || !delays_another);
        // The first seconds of an overload look like bad luck. A read that would wait for cores loses nothing by
        // waiting for its vote, and meanwhile it shows how many more are coming.
        let is_overload = || {
            // Most narrow reads end within their trials, and so stand in nobody's way.
            let waiting = rivals(&|job| job.is_costly() || job.job.best_class > Class::Lookup);
            let companions = rivals(&|job| job.is_costly() && job.came_at == new.came_at);
            // One that waits for its vote has no cores, so a late query is no reason to refuse it early.
            let room = match new.job.is_placeholder {
                true => places + usize::from(!is_short),
                false => queue.places_for(user, QUEUE_PLACES) + 1,
            };
            refusals > 0
                || place + waiting > room
                || (waiting + companions) as u64 * age >= CROWD as u64 * TRIAL_LASTS_MAX
        };
        let is_due = age > TRIAL_LASTS_MAX;
        if is_next || (fits && (!is_read || (is_due && !is_overload()))) {
            // Rivals are all known only after a whole tick.
            return if place == 0 || age > 1 { Vote::InFavour } else { Vote::Pending };
        }
        let may_wait = self.is_on_trial(new) || (is_read && !is_overload());
        if may_wait && !is_due { Vote::Pending } else { Vote::Against }
    }

    /// Whether a job that has not been admitted may still end within the cost of a trial. Trials take the CPU
    /// of admitted jobs, so few are long, and under overload only narrow queries have any.
    pub(super) fn is_on_trial(&self, new: &OrderedJob) -> bool {
        let Some(queue) = self.admission_queues.get(&new.queue) else { return false };
        let is_refusing = queue.refusals_before(new.job.user) > 0;
        let cost_max = match is_refusing {
            true if new.job.best_class > Class::Lookup => Duration::ZERO,
            false if queue.pending <= SHORT_QUEUE_PLACES => LOOKUP_COST_MAX,
            _ => SHORT_TRIAL_COST,
        };
        new.standing.may_be_tried(&new.job) && new.standing.cpu < cost_max
    }

    /// The replays of the new job, and of the accepted overtakers, count before they have run, or several would be in before any delay shows.
    fn would_overtake_late_query(
        &self,
        new: &OrderedJob,
        accepted: &[(&JobId, &OrderedJob)],
    ) -> bool {
        self.jobs().any(|(&id, OrderedJob { standing, arrival, .. })| {
            let coming = || {
                let later =
                    accepted.iter().map(|&(_, job)| job).filter(|job| job.arrival > *arrival);
                let overtakers = later
                    .chain([new])
                    .filter(|job| job.standing.is_cold && job.standing.level < standing.level);
                let replays =
                    BTreeMap::from_iter(overtakers.map(|job| (job.job.series, job.standing.size)));
                replays.into_values().fold(Duration::ZERO, Duration::saturating_add)
            };
            standing.has_large_share
                && standing.level > new.standing.level
                && self.shares.is_late(id, standing.size, coming())
        })
    }
}

/// What the widths of jobs that want every core add up to, despite rounding.
const ALL_CORES: f32 = 0.9999;

impl OrderedJob {
    /// Whether this worker is in favour, once it has decided.
    pub(super) fn verdict(&self) -> Option<bool> {
        (self.vote != Vote::Pending).then_some(self.vote != Vote::Against)
    }

    /// A job that is known to be far smaller does not wait for this one, so endless jobs keep nobody out.
    fn is_ahead_of(&self, new: &OrderedJob) -> bool {
        let has_place = self.vote == Vote::Admitted
            || (self.vote == Vote::InFavour && self.arrival < new.arrival);
        let level = new.standing.level.max(new.standing.disk_level);
        let is_far_larger = new.standing.is_cold && self.standing.level > level.saturating_add(2);
        has_place && !is_far_larger && self.standing.width > 0.0
    }

    fn width(&self, context: &Context) -> f32 {
        if !self.job.is_one_task() {
            return self.standing.width;
        }
        // Most narrow reads end within their trials. A placeholder can have none.
        let is_slight = self.job.is_placeholder && self.job.best_class == Class::Lookup;
        let jobs_per_core = if is_slight { JOINERS_PER_PLACE } else { 1 };
        f32::from(!self.is_standby(context))
            / (context.limits.cores as usize * jobs_per_core) as f32
    }

    /// A job of one task runs on its client's node. Other workers only stand by.
    fn is_standby(&self, context: &Context) -> bool {
        self.job.is_one_task() && self.arrival.1.client != context.id
    }

    fn shared_run(&self) -> Option<[u8; 32]> {
        matches!(self.queue, QueueId::Passes(_)).then_some(self.job.series.run)
    }

    fn shares_place_with(&self, other: &OrderedJob) -> bool {
        self.shared_run().is_some() && self.shared_run() == other.shared_run()
    }

    fn is_accepted(&self) -> bool {
        matches!(self.vote, Vote::InFavour | Vote::Admitted)
    }

    /// The end of a cheaper job says nothing of the room for those that were refused.
    fn is_costly(&self) -> bool {
        self.standing.is_cold || self.standing.cpu >= SHORT_TRIAL_COST
    }
}

impl QueueId {
    pub(super) fn of(job: &JobSpec, class: Class) -> QueueId {
        match job.queue {
            crate::Queue::Reads => QueueId::Reads(job.best_class),
            crate::Queue::Inspections => QueueId::Inspections,
            crate::Queue::Followers => QueueId::Followers,
            crate::Queue::Passes if job.is_unasked => QueueId::Unasked,
            crate::Queue::Passes => QueueId::Passes(class),
        }
    }
}

impl Queue {
    /// Booked queries have had their places, and stand in nobody's way when their read comes. A new one wants the
    /// cores only later. So either kind competes with a read only once that has lasted long.
    fn competes_with(&self, accepted: &OrderedJob, new: &OrderedJob, now: Tick) -> bool {
        let booked_until = self.booked_until.get(&accepted.arrival.1.query);
        if accepted.job.is_placeholder {
            let is_booked =
                booked_until.is_some_and(|&until| until > now.after(BOOKED_AHEAD).0 as f64);
            return new.job.is_placeholder && is_booked;
        }
        (booked_until.is_none() && !new.job.is_placeholder)
            || now.since(accepted.came_at) > BOOKED_READS_LAST
    }

    /// The last place is for users who do not keep asking.
    fn places_for(&self, user: UserId, places: usize) -> usize {
        places - usize::from(self.keeps_asking(user))
    }

    fn refusals_before(&self, user: UserId) -> usize {
        self.count_against(user, self.refusals.iter().copied())
    }

    /// The requests of users who keep asking count only against such users.
    fn count_against(&self, user: UserId, requests: impl Iterator<Item = UserId>) -> usize {
        requests.filter(|&other| self.keeps_asking(user) || !self.keeps_asking(other)).count()
    }

    /// Users who keep asking take turns: first is whoever has been refused for longest.
    fn is_first(&self, user: UserId) -> bool {
        let askers = self.users.iter().filter(|(_, other)| other.keeps_asking);
        let longest = askers.filter_map(|(&id, other)| Some((other.refused_since?, id))).min();
        !self.keeps_asking(user) || longest.is_none_or(|(_, longest)| longest == user)
    }

    fn keeps_asking(&self, user: UserId) -> bool {
        self.users.get(&user).is_some_and(|user| user.keeps_asking)
    }

    fn note_vote(&mut self, job: &OrderedJob, now: Tick) {
        let (id, is_refused) = (job.job.user, job.vote == Vote::Against);
        if let Some(user) = self.users.get_mut(&id) {
            user.refused_since = user.refused_since.or(Some(now)).filter(|_| is_refused);
        }
        if is_refused {
            self.refusals.push_back(id);
            self.refusals.drain(..self.refusals.len().saturating_sub(REFUSALS_REMEMBERED));
            self.refused_at = Some(now);
        }
    }
}

/// The place that a new job would take among those that wait for cores, or zero if it would have some.
///
/// The jobs on one recording share their replays, or belong to one incident. So they have one place, and each
/// *joiner* adds only a fraction. A new joiner waits for nothing but those fractions.
fn place_behind<'a>(
    ahead: impl Iterator<Item = &'a OrderedJob>,
    is_joiner: bool,
    context: &Context,
) -> usize {
    let (mut runs, mut widths, mut waiting, mut joiners) = (BTreeSet::new(), 0.0, 0, 0.0);
    for job in ahead {
        if job.shared_run().is_some_and(|run| !runs.insert(run)) {
            let is_light = job.standing.is_cold || job.standing.class <= Class::Interactive;
            joiners += 1.0 / if is_light { JOINERS_PER_PLACE } else { WIDE_PASSES_AT_ONCE } as f32;
            continue;
        }
        let width = job.width(context);
        widths += width;
        waiting += usize::from(width > 0.0 && widths > ALL_CORES);
    }
    joiners as usize + if is_joiner { 0 } else { waiting }
}
