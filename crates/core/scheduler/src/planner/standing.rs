//! Works out a job's class and size, from its shape, what it has cost, and what its replays are expected to cost.

use std::time::Duration;

use contrail_query::Policy;

use super::{JobEntry, JobPhase, Planner};
use crate::{
    Account, Class, Event, JobId, JobSpec, TICK,
    context::Context,
    message::Standing,
    policy::{FIRST_LEVEL_LASTS, LEVEL_FACTOR, LOOKUP_COST_MAX, PATIENCE_MAX, WIDE_PENALTY},
    tuning::{
        BULK_COST_FACTOR, BULK_LASTS_MIN, EPOCHS_PER_CHECKPOINT_MAX, INDEX_COST_FACTOR,
        LEVELS_KEPT_ON_DISK, LOGGING_MEASURED_AFTER, PLAIN_SPEEDUP,
    },
};

impl Planner {
    /// Before anything is known of the job's cost.
    pub(super) fn first_standing(&self, job: &JobSpec) -> Standing {
        let is_tiny = self.has_summaries() && job.layout.usual_replay_time < LOOKUP_COST_MAX;
        let class = match job.best_class {
            _ if is_tiny => Class::Lookup,
            Class::Bulk => Class::Batch,
            best => best,
        };
        Standing { class, ..Standing::default() }
    }

    pub(super) fn update_standing(&mut self, id: JobId, context: &Context) {
        let unsealed = self.unsealed_instructions(id);
        let job = self.jobs.get_mut(&id).expect("it is listed");
        job.unsealed = unsealed;
        job.unsealed_max = unsealed.max(job.unsealed_max);
        let (best_class, class) = self.classes_of(&self.jobs[&id], context);
        let new = self.standing_in(class, &self.jobs[&id], context);
        let job = self.jobs.get_mut(&id).expect("it is listed");
        let old = std::mem::replace(&mut job.standing, new);
        job.best_class = best_class;
        if job.phase != JobPhase::Running {
            return;
        }
        if class != old.class {
            self.workers.events.push((id, Event::Reclassified { class }));
        }
        // All else can wait for the next tick's orders.
        let key = |it: Standing| (it.class, it.level, it.is_cold, it.uses_summaries);
        if key(new) != key(old) {
            self.workers.notify_all();
        }
    }

    /// The best class that the job can have from now on, and the one that it has.
    fn classes_of(&self, job: &JobEntry, context: &Context) -> (Class, Class) {
        let (factor, passes) =
            (self.cost_factor(context), job.cpu[Account::Passes as usize].as_secs_f64());
        let coming = self.layout.usual_seconds(job.unsealed) * factor + self.forecast_seconds(job);
        let cost = coming + job.cpu().as_secs_f64();
        let is_small = cost < LOOKUP_COST_MAX.as_secs_f64() && !job.retries.has_outgrown_memory();
        let is_short = cost < BULK_LASTS_MIN.as_secs_f64() * self.workers.cores(context) as f64;
        let worst = if is_short { Class::Batch } else { Class::Bulk };
        let (is_index, is_cold) = (self.series.policy == Policy::Index, job.unsealed > 0);
        let class_if = |is_expensive: bool| match job.job.best_class {
            _ if is_small => Class::Lookup,
            Class::Background => Class::Background,
            best if !is_expensive => best.clamp(Class::Interactive, worst),
            Class::Lookup if !is_index => Class::Batch,
            _ => worst,
        };
        let has_costly_passes =
            passes > BULK_COST_FACTOR * self.layout.usual_seconds(job.job.span.len());
        let best = job.best_class.max(class_if(has_costly_passes || (is_index && is_cold)));
        // A slow machine makes every guest look expensive. A narrow query only sinks by that, as all others then do.
        let is_narrow = job.job.best_class == Class::Lookup && !is_index;
        let is_expensive = factor > if is_narrow { WIDE_PENALTY } else { BULK_COST_FACTOR };
        let by_pace = if is_cold { class_if(is_expensive) } else { job.standing.class };
        (best, best.max(by_pace))
    }

    fn standing_in(&self, class: Class, job: &JobEntry, context: &Context) -> Standing {
        let (cores, is_narrow) = (self.workers.cores(context) as f64, class <= Class::Interactive);
        let level_of = |core_seconds: f64| {
            let size = core_seconds / cores * if is_narrow { 1.0 } else { WIDE_PENALTY };
            let steps = (size / FIRST_LEVEL_LASTS.as_secs_f64()) as u64;
            let level = steps.checked_ilog(LEVEL_FACTOR).map_or(1, |log| log + 2);
            // A job that somebody waits for goes ahead of those of its size that nobody does.
            level + 2 * u32::from(job.job.is_unasked)
        };
        // A narrow query counts by the usual pace unless its own is far slower, so that jobs alike stay in the order of their arrival.
        let factor = self.cost_factor(context).max(1.0);
        let factor = if is_narrow && factor <= BULK_COST_FACTOR { 1.0 } else { factor };
        let parts = job.job.independent_tasks.unwrap_or(0) as f64;
        let replay_cpu =
            if job.unsealed > 0 { job.cpu[Account::Replays as usize] } else { Duration::ZERO };
        let whole_replay = self.layout.usual_seconds(job.job.span.len());
        let replays = match is_far_above(replay_cpu, whole_replay * factor) {
            true => replay_cpu.as_secs_f64(),
            // All narrow queries that wait for the same summaries are of one size, so the first of them orders the series.
            false if is_narrow => self.layout.usual_seconds(job.unsealed) * factor,
            // A link that follows a query finds the summaries made, and would go before the wide queries that wait for them.
            false if job.job.is_unasked && self.has_summaries() => whole_replay * factor,
            false => self.layout.usual_seconds(job.unsealed_max) * factor,
        };
        let estimate = parts * LOOKUP_COST_MAX.as_secs_f64();
        // A resident job ends by itself. If it sank, the cold queries that its lag causes would keep it behind.
        let others =
            if is_far_above(job.cpu[Account::Passes as usize], estimate) && !job.job.is_resident {
                job.cpu[Account::Passes as usize].as_secs_f64()
            } else {
                estimate
            };
        let others = others + self.forecast_seconds(job);
        let mut level = level_of(replays + others);
        // Nor does one that needs a little less overtake an earlier one, which would then be due turns against its own replays.
        let waits = |it: &JobEntry| it.unsealed > 0 && it.may_want_summaries();
        let is_just_behind = |other: &JobEntry| {
            let Standing { class, ticket, level: others_level, .. } = other.standing;
            let is_earlier = (1..job.standing.ticket).contains(&ticket);
            waits(other) && class == Class::Interactive && is_earlier && others_level == level + 1
        };
        level += u32::from(is_narrow && waits(job) && self.jobs.values().any(is_just_behind));
        // A cheap question must not put all the summaries of its series first. Nor may a job lose its summaries to the
        // next of its size just before it ends, because its passes have made it sink.
        let disk_level = level_of(whole_replay * self.prior_cost_factor())
            .max(level.saturating_sub(LEVELS_KEPT_ON_DISK));
        let demand = job.plan().demand();
        let epochs_max = self.layout.checkpoints.len().max(1) * EPOCHS_PER_CHECKPOINT_MAX as usize;
        let tasks = demand.cores.unwrap_or(epochs_max);
        let is_set_back = job.losses.are_a_setback(self.workers.order.len(), context.now);
        let size = Duration::try_from_secs_f64((replays + others) / cores).unwrap_or_default();
        let patience = PATIENCE_MAX.min((size.div_duration_f64(TICK) * WIDE_PENALTY) as u64);
        let is_read = !job.waits_for_reader();
        Standing {
            class,
            size,
            level: match class {
                _ if !is_read => u32::MAX,
                Class::Lookup => 0,
                _ if job.job.is_senior => 1,
                _ => level,
            },
            disk_level,
            ticket: job.standing.ticket,
            is_cold: job.unsealed > 0 || demand.forecast.is_some(),
            uses_summaries: job.may_want_summaries() && self.has_summaries(),
            has_large_share: is_read && (class <= Class::Batch || is_set_back),
            is_patient: !is_narrow && !is_set_back && context.now.since(job.added_at) < patience,
            width: if is_read { (tasks as f64 / cores).min(1.0) as f32 } else { 0.0 },
            cpu: job.cpu(),
        }
    }

    /// How many ordinary replays one of this series costs.
    pub(super) fn cost_factor(&self, context: &Context) -> f64 {
        let [ticks, instructions] = self.logged;
        let replays = (self.restores.len() as u64).clamp(1, self.workers.cores(context));
        if ticks < LOGGING_MEASURED_AFTER * replays || instructions == 0 {
            return self.prior_cost_factor();
        }
        ticks as f64 / instructions as f64 / self.layout.usual_pace().max(f64::MIN_POSITIVE)
    }

    pub(super) fn prior_cost_factor(&self) -> f64 {
        if self.series.policy == Policy::Index { INDEX_COST_FACTOR } else { 1.0 }
    }

    /// What the tasks of a plan's own forecast are expected to cost, or more once that is known.
    fn forecast_seconds(&self, job: &JobEntry) -> f64 {
        let Some(forecast) = job.plan().demand().forecast else { return 0.0 };
        let usual =
            forecast.usual_cpu.as_secs_f64().min(self.layout.usual_seconds(job.job.span.len()));
        let due = self.layout.usual_seconds(forecast.plain_instructions) / PLAIN_SPEEDUP;
        usual.max(due).max(job.cpu[Account::Forecast as usize].as_secs_f64())
    }

    pub(super) fn unsealed_instructions(&self, id: JobId) -> u64 {
        let job = &self.jobs[&id];
        job.plan().demand().instructions_to_log.unwrap_or_else(|| self.unsealed_wants(job))
    }

    /// Until a job has begun, it is taken to want all of its span.
    pub(super) fn unsealed_wants(&self, job: &JobEntry) -> u64 {
        match job.has_begun || !self.has_summaries() || !job.may_want_summaries() {
            true => job.wants.iter().map(|&(span, _)| self.tiling.unsealed_in(span)).sum(),
            false => self.tiling.unsealed_in(job.job.span),
        }
    }
}

impl JobEntry {
    pub(super) fn cpu(&self) -> Duration {
        self.cpu.into_iter().fold(Duration::ZERO, Duration::saturating_add)
    }
}

/// An estimate stands until it has proved far too small. Otherwise a job would sink below the next of its size just
/// before it ends.
fn is_far_above(spent: Duration, estimated_seconds: f64) -> bool {
    spent.as_secs_f64() > estimated_seconds * LEVEL_FACTOR as f64
}
