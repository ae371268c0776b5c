//! Gathers what [`choose`] decides by, and turns a job to the method that it chose.

use std::{collections::VecDeque, time::Duration};

use super::{JobEntry, Planner};
use crate::{
    Choice, Class, Event, JobId, Method, Scouting, Series,
    choice::{Density, Evidence, Scouts, choose},
    context::Context,
    tuning::{LINK_COST_FACTOR, LINK_EARNED_AT, PLAIN_SPEEDUP, SCOUTED_SERIES_REMEMBERED},
};

/// What scouts have cost on the series that this node has lately planned, the latest last. A series keeps to one
/// planner while that lives, and a successor that begins from nothing only links later.
#[derive(Debug, Default)]
pub(crate) struct ScoutingCosts(VecDeque<(Series, Duration)>);

impl ScoutingCosts {
    pub(super) fn add(&mut self, series: Series, cpu: Duration) {
        let total = self.of(series).saturating_add(cpu);
        self.0.retain(|(other, _)| *other != series);
        self.0.push_back((series, total));
        self.0.drain(..self.0.len().saturating_sub(SCOUTED_SERIES_REMEMBERED));
    }

    fn of(&self, series: Series) -> Duration {
        self.0.iter().rfind(|(other, _)| *other == series).map_or(Duration::ZERO, |(_, cpu)| *cpu)
    }
}

impl Planner {
    /// Does nothing to a job that is no query.
    pub(super) fn choose_method(&mut self, id: JobId, context: &Context) {
        let job = &self.jobs[&id];
        let is_query = !matches!(
            job.job.method,
            Method::Link { .. } | Method::Follow { .. } | Method::Inspect { .. }
        );
        if !is_query || job.choice.is_some_and(|choice| choice.is_final(&job.job)) {
            return;
        }
        let choice = choose(&self.evidence(id, context));
        let job = self.jobs.get_mut(&id).expect("it is listed");
        let earlier = job.choice.replace(choice);
        let is_as_submitted = !choice.uses_scouts() && !choice.uses_blocks();
        if earlier == Some(choice) || (earlier.is_none() && is_as_submitted) {
            return;
        } else if earlier.is_none() && choice.uses_scouts() {
            let course = job.course.take().expect("scouts are possible");
            job.dataflow.send_out_scouts(course, context.now);
        } else if !choice.uses_scouts() {
            job.dataflow.recall_scouts(&mut self.workers);
        }
        if choice.uses_blocks() {
            job.dataflow.turn_to_blocks(context.now, &mut self.workers);
            job.held_for = None;
        } else {
            job.dataflow.set_table(choice.uses_summaries(), &mut self.workers);
        }
        self.announce_method(id, choice);
    }

    /// The pass begins again, over summaries that are replayed just ahead of it.
    pub(super) fn give_up_blocks(&mut self, id: JobId) {
        let job = self.jobs.get_mut(&id).expect("it is listed");
        job.choice = Some(Choice::SummariesForFailedBlocks);
        job.dataflow.set_table(true, &mut self.workers);
        self.announce_method(id, Choice::SummariesForFailedBlocks);
    }

    fn announce_method(&mut self, id: JobId, choice: Choice) {
        let job = self.jobs.get_mut(&id).expect("it is listed");
        (job.must_plan, job.must_report, job.progress) = (true, true, None);
        self.workers.events.push((id, Event::MethodChosen { choice }));
        self.workers.notify_all();
        self.must_place = true;
        if !choice.uses_summaries() {
            self.pass_on_replays(id);
        }
    }

    pub(super) fn advance_scouts(&mut self, id: JobId, context: &mut Context) {
        if self.jobs[&id].choice.is_some_and(Choice::uses_scouts) {
            let spare_cores = self.spare_cores(id, context);
            let job = self.jobs.get_mut(&id).expect("it is listed");
            job.dataflow.plan_scouts(spare_cores, &mut self.workers, context);
        }
    }

    /// The cores that are idle, or that this job has. In a race, its scouts go before its replays.
    fn spare_cores(&self, id: JobId, context: &Context) -> u64 {
        let sound = self.workers.live().filter(|(_, view)| view.capacity.is_sound());
        let idle: usize = sound.map(|(worker, _)| self.workers.idle_cores(worker)).sum();
        let own = self.workers.assignments.values().filter(|one| one.job == id);
        let spare = idle + own.filter(|one| one.awaits.is_none()).count();
        (spare as u64).min(self.workers.cores(context))
    }

    /// A query that has needed summaries earns its recording a link. So do scouts, once they have cost a part of one.
    /// What was too dense for summaries would be too large for a graph.
    pub(super) fn has_earned_link(&self, job: &JobEntry, context: &Context) -> bool {
        if !job.choice.is_some_and(Choice::uses_scouts) {
            return !job.dataflow.uses_blocks();
        }
        let running = self.jobs.values().map(|job| job.scout_cpu);
        let spent = running.fold(context.scouting_costs.of(self.series), Duration::saturating_add);
        let link = self.usual_seconds(self.layout.instructions.0) * LINK_COST_FACTOR;
        spent.as_secs_f64() >= LINK_EARNED_AT * link * self.cost_factor(context)
    }

    fn density(&self, id: JobId, context: &Context) -> Density {
        let own @ JobEntry { job, dataflow, has_filled_disks, .. } = &self.jobs[&id];
        let capacities = self.workers.live().map(|(_, view)| view.capacity);
        let room_bytes = capacities.clone().map(|it| it.room.bytes).fold(0, u64::saturating_add);
        let [bytes, instructions] = self.sealed;
        let shares_replays = |other: &&JobEntry| other.unsealed > 0 && other.may_want_summaries();
        let unsealed = if own.only_scouts() {
            self.unsealed_in(job.span())
        } else {
            self.unsealed_instructions(id)
        };
        let replays = self.workers.assignments.values().filter_map(|one| one.replay.as_ref());
        let logged =
            replays.filter(|replay| replay.span.overlaps(job.span())).map(|replay| replay.logged());
        let unlogged = unsealed.saturating_sub(logged.sum());
        let logging = self.usual_seconds(job.span().len());
        Density {
            direction: job.sweep_direction(),
            seeds: job.seed_count,
            threads: capacities.map(|it| it.cores.into()).min().unwrap_or(1),
            summary_bytes_each: (instructions > 0).then(|| bytes as f64 / instructions as f64),
            hops: dataflow.hops,
            uncrossed: dataflow.uncrossed_instructions(),
            unlogged,
            seconds_to_log: logging / self.workers.cores(context) as f64,
            room_bytes,
            summary_bytes_max: job.summary_bytes_max,
            has_filled_disks: *has_filled_disks,
            has_bookmark: dataflow.has_bookmark(&self.workers),
            cold_jobs: self.jobs.values().filter(shares_replays).count(),
        }
    }

    /// Whether an earlier attempt at the query has replays, under this planner or another.
    fn has_orphaned_replays(&self, id: JobId) -> bool {
        let mut own = self.workers.assignments.values().filter(|one| one.replay.is_some());
        let mut foreign = self.workers.live().flat_map(|(_, view)| &view.foreign);
        self.jobs[&id].is_granted
            && (own.any(|one| one.job.query == id.query)
                || foreign.any(|task| task.query == id.query && task.replay.is_some()))
    }

    fn evidence(&self, id: JobId, context: &Context) -> Evidence {
        let JobEntry { job, dataflow, choice, course, scout_cpu, .. } = &self.jobs[&id];
        let unsent = match job.scouting {
            Scouting::TooWide => Scouts::TooWide,
            Scouting::TooShort => Scouts::TooShort,
            Scouting::Possible { .. } if course.is_none() => Scouts::Failed,
            Scouting::Possible { .. } => Scouts::UnderWay(Default::default()),
        };
        let unsealed = self.unsealed_in(job.span());
        let summaries_seconds = self.usual_seconds(unsealed) * self.cost_factor(context);
        let awaits_most = |(other_id, other): (&JobId, &JobEntry)| {
            let shared = other.job.span().clipped_to(job.span());
            *other_id != id
                && other.unsealed > 0
                && other.standing.class <= Class::Interactive
                && other.choice.is_some_and(|choice| !choice.uses_scouts())
                && 2 * self.unsealed_in(shared) > unsealed
        };
        let interval = self.layout.instructions.0 / self.layout.checkpoints.len().max(1) as u64;
        let interval_seconds = self.usual_seconds(interval) / PLAIN_SPEEDUP;
        let leg = match &job.scouting {
            Scouting::Possible { tuning, .. } if job.method == Method::Forward => tuning.stride,
            _ => interval,
        };
        let miss_seconds = self.usual_seconds(leg.max(interval)) / PLAIN_SPEEDUP;
        Evidence {
            earlier: *choice,
            is_linked: job.reads_graph(),
            scouts: dataflow.scouts(*scout_cpu, context.now).unwrap_or(unsent),
            summaries_cpu: Duration::try_from_secs_f64(summaries_seconds).unwrap_or(Duration::MAX),
            are_summaries_awaited: self.jobs.iter().any(awaits_most),
            scouts_cpu_due: Duration::try_from_secs_f64(self.scouts_seconds_due(&self.jobs[&id]))
                .unwrap_or_default(),
            interval_time: Duration::try_from_secs_f64(interval_seconds).unwrap_or_default(),
            miss_time: Duration::try_from_secs_f64(miss_seconds).unwrap_or_default(),
            has_orphaned_replays: choice.is_none() && self.has_orphaned_replays(id),
            has_pass_ended: choice.is_some_and(Choice::uses_summaries)
                && dataflow.parts().1.is_some(),
            density: job.can_use_blocks().then(|| self.density(id, context)),
            cores: self.workers.cores(context),
            spare_cores: self.spare_cores(id, context),
        }
    }
}
