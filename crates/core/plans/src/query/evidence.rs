//! Gathers what [`choose`](super::choice::choose) decides by.

use std::time::Duration;

use contrail_scheduler::{Class, JobInfo, Plan, PlanContext, tuning::PLAIN_SPEEDUP};

use super::{QueryPlan, Scouts, choice::Evidence, density::Density};
use crate::{
    Method, Scouting,
    tuning::{LINK_COST_FACTOR, LINK_EARNED_AT},
};

impl QueryPlan {
    pub(super) fn evidence(&self, context: &PlanContext) -> Evidence {
        let (job, layout, tiling) = (&self.job, context.layout(), context.tiling());
        let unsent = match job.scouting {
            Scouting::TooWide => Scouts::TooWide,
            Scouting::TooShort => Scouts::TooShort,
            Scouting::Possible { .. } if self.course.is_none() => Scouts::Failed,
            Scouting::Possible { .. } => Scouts::UnderWay(Default::default()),
        };
        let unsealed = tiling.unsealed_in(job.span());
        let summaries_seconds = layout.usual_seconds(unsealed) * context.cost_factor();
        let awaits_most = |other: &JobInfo| {
            other.id != context.job_id()
                && other.awaits_summaries()
                && 2 * tiling.unsealed_in(other.span.clipped_to(job.span())) > unsealed
        };
        let best_waiter = context.jobs().filter(awaits_most).map(|other| other.class).min();
        let due = self.scouts.as_ref().map_or(0, |scouts| {
            scouts.instructions_to_scout().saturating_sub(scouts.instructions_guessed())
        });
        let measured_due = self.scouts.as_ref().and_then(|scouts| scouts.time_to_scout(due));
        let interval = layout.instructions.0 / layout.checkpoints.len().max(1) as u64;
        let leg = match &job.scouting {
            Scouting::Possible { tuning, .. } if job.method == Method::Forward => tuning.stride,
            _ => interval,
        };
        let plain_time = |instructions| {
            Duration::try_from_secs_f64(layout.usual_seconds(instructions) / PLAIN_SPEEDUP)
                .unwrap_or_default()
        };
        Evidence {
            earlier: self.choice.or(job.hubs.choice()),
            scouts: self.scouts.as_ref().map_or(unsent, |scouts| scouts.state(context)),
            summaries_cpu: Duration::try_from_secs_f64(summaries_seconds).unwrap_or(Duration::MAX),
            are_summaries_awaited: best_waiter.is_some_and(|class| class <= Class::Interactive),
            are_summaries_wanted: best_waiter.is_some_and(|class| class < Class::Background),
            scouts_cpu_due: plain_time(due).max(measured_due.unwrap_or_default()),
            others_cpu_due: plain_time(
                context.jobs().filter_map(|it| it.forecast).map(|it| it.plain_instructions).sum(),
            ),
            interval_time: plain_time(interval),
            miss_time: plain_time(leg.max(interval)),
            has_pass_ended: self.choice.is_some()
                && self.passes.as_ref().is_some_and(|it| it.answer().bytes.is_some()),
            density: job.can_use_blocks().then(|| self.density(context)),
            cores: context.cores(),
            spare_cores: context.spare_cores(),
        }
    }

    /// A query that has needed summaries earns its recording a link. So do scouts, once they have cost a part of one.
    /// What was too dense for ordinary summaries would be too large for a graph.
    pub(super) fn has_earned_link(&self, context: &PlanContext) -> bool {
        if self.scouts.is_none() {
            return self.blocks.is_none() && !self.hubs.may_serve();
        }
        let link =
            context.layout().usual_seconds(context.layout().instructions.0) * LINK_COST_FACTOR;
        context.forecast_cpu_of_series().as_secs_f64()
            >= LINK_EARNED_AT * link * context.cost_factor()
    }

    fn density(&self, context: &PlanContext) -> Density {
        let (job, passes) = (&self.job, self.passes.as_ref());
        let is_cold = |other: &JobInfo| {
            other.id != context.job_id() && other.awaits_logging && other.span.overlaps(job.span())
        };
        Density {
            direction: job.sweep_direction(),
            seeds: job.seed_count,
            threads: context.live_workers().map(|it| it.cores.into()).min().unwrap_or(1),
            summary_bytes_each: context.summary_bytes_per_instruction(),
            hops: passes.map(|passes| passes.hops).unwrap_or_default(),
            uncrossed: passes.map_or(job.span().len(), |passes| passes.uncrossed_instructions()),
            unlogged: context.unlogged_instructions(),
            seconds_to_log: context.layout().usual_seconds(job.span().len())
                / context.cores() as f64,
            room_bytes: context
                .live_workers()
                .map(|it| it.summary_room_bytes)
                .fold(0, u64::saturating_add),
            summary_bytes_max: job.summary_bytes_max,
            has_filled_disks: self.has_filled_disks,
            has_saved_pass: !self.saved_passes.is_empty(),
            other_cold_jobs: context.jobs().filter(is_cold).count(),
        }
    }
}
