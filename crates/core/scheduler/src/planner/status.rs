//! What a planner tells a job's clients.

use std::time::Duration;

use super::{
    JobEntry, JobPhase, Move, Planner,
    tiling::{Tile, TileState},
};
use crate::{
    AnswerParts, EpochView, Event, JobId, PlanReport, Progress, TICK,
    context::Context,
    message::{Body, JobState, Status},
    tuning::TRACE_ENTRIES_PER_STATUS_MAX,
};

impl Planner {
    pub(super) fn send_status(&mut self, id: JobId, context: &mut Context) {
        let job = self.jobs.get_mut(&id).expect("it is planned here");
        let is_admitted = !job.awaits_admission();
        let AnswerParts { parts, bytes } =
            if is_admitted { job.plan().answer() } else { Default::default() };
        let state = match (&job.phase, bytes) {
            (JobPhase::Failed(failure), _) => JobState::Failed(failure.clone()),
            (JobPhase::Running, Some(bytes)) => JobState::Complete { bytes },
            (JobPhase::Running, None) if is_admitted => JobState::Running,
            _ => JobState::Asking,
        };
        if let JobState::Complete { bytes } = state
            && !std::mem::replace(&mut job.is_complete, true)
        {
            self.workers.events.push((id, Event::Completed { bytes }));
            self.record_events(context);
        }
        let job = &self.jobs[&id];
        let is_watched = job.clients.values().any(|client| client.wants_epochs);
        let may_lag = state == JobState::Running && job.ticks_between_plans() > 1;
        let (progress, epochs) = match job.progress.filter(|_| may_lag && !is_watched) {
            Some(progress) => (progress, Vec::new()),
            None => {
                let mut epochs = self.epochs(job);
                let report = self.with_plan(id, context, |plan, it| plan.report(&mut epochs, it));
                context.work += epochs.len() as u64;
                (self.progress(id, &epochs, report), epochs)
            }
        };
        self.jobs.get_mut(&id).expect("it is planned here").progress = may_lag.then_some(progress);
        let job = &self.jobs[&id];
        for (&client, subscription) in &job.clients {
            let can_outlive_planner = client != context.id;
            let first = subscription.trace_taken.min(job.trace.len());
            // The last status may be the only one that the client waits for.
            let most = if job.is_complete { usize::MAX } else { TRACE_ENTRIES_PER_STATUS_MAX };
            let status = Status {
                id,
                heeded: subscription.last_request,
                state: state.clone(),
                parts: parts.clone(),
                progress,
                epochs: subscription.wants_epochs.then(|| epochs.clone()),
                trace: (first, job.trace[first..].iter().take(most).cloned().collect()),
                casualties: match can_outlive_planner {
                    true => self.workers.casualties(id, context.id),
                    false => Vec::new(),
                },
            };
            context.send(client, Body::Status(status));
        }
    }

    /// A task may stop this node as it starts, so its job's clients are told of it first.
    pub(super) fn announce_own_tasks(&mut self, context: &Context) {
        for task in self.workers.assignments_at(context.id).filter(|one| one.first_sent.is_none()) {
            let job = self.jobs.get_mut(&task.job).expect("its job exists");
            job.must_report |= job.clients.keys().any(|&client| client != context.id);
        }
    }

    fn epochs(&self, job: &JobEntry) -> Vec<EpochView> {
        if !job.may_want_summaries() {
            return Vec::new();
        }
        let is_watched = job.clients.values().any(|client| client.wants_epochs);
        let moves = if is_watched { &self.moves[job.moves_before..] } else { &[] };
        let view = |Tile { span, state }| {
            let count = |kind: Move| {
                moves.iter().filter(|(moved, how)| *how == kind && moved.overlaps(span)).count()
                    as u32
            };
            let (worker, instructions_replayed, reused) = match state {
                TileState::Planned => (None, 0, false),
                TileState::Sealed(file, serial) => {
                    (Some(file.node), span.len(), serial < job.arrival)
                }
                TileState::Replaying(task) => {
                    let assignment = &self.workers.assignments[&task];
                    let logged = assignment.replay.as_ref().map_or(0, |replay| replay.logged());
                    (Some(assignment.worker), logged.min(span.len()), false)
                }
            };
            EpochView {
                span,
                worker,
                instructions_replayed,
                sealed: matches!(state, TileState::Sealed(..)),
                reused,
                backward: true,
                forward: true,
                thefts: count(Move::Theft),
                retries: count(Move::Retry),
            }
        };
        self.tiling.overlapping(job.job.span).map(view).collect()
    }

    fn progress(&self, id: JobId, epochs: &[EpochView], report: PlanReport) -> Progress {
        let job = &self.jobs[&id];
        let span = job.job.span;
        let count =
            |holds: fn(&EpochView) -> bool| epochs.iter().filter(|one| holds(one)).count() as u64;
        let own = self.workers.assignments.values().filter(|one| one.job == id);
        let reservations = own.clone().map(|one| one.memory_bytes).filter(|&bytes| bytes > 0);
        let mut workers: Vec<_> = epochs.iter().filter_map(|epoch| epoch.worker).collect();
        workers.extend(own.map(|one| one.worker).chain(report.workers));
        workers.sort_unstable();
        workers.dedup();
        let summaries = self.tiling.overlapping(span).filter_map(|tile| tile.summary());
        let moves = self.moves[job.moves_before..].iter().filter(|(moved, _)| moved.overlaps(span));
        let instructions = if self.has_summaries() { span.len() } else { 0 };
        let replayed: u64 = epochs.iter().map(|epoch| epoch.instructions_replayed).sum();
        let replayed = replayed.max(report.instructions_passed);
        let ticks_left = self.ticks_left(span).min(f64::from(u32::MAX));
        Progress {
            class: (job.phase == JobPhase::Running && !job.awaits_admission())
                .then_some(job.standing.class),
            plan_note: report.note,
            epochs: epochs.len() as u64,
            epochs_sealed: count(|epoch| epoch.sealed),
            epochs_reused: count(|epoch| epoch.reused),
            epochs_moved: moves.count() as u64,
            instructions,
            instructions_replayed: instructions.min(replayed),
            backward: report.has_backward_pass.then(|| count(|epoch| epoch.backward)),
            forward: report.has_forward_pass.then(|| count(|epoch| epoch.forward)),
            workers: workers.len() as u64,
            cpu: job.cpu(),
            replay_left: Duration::try_from_secs_f64(ticks_left * TICK.as_secs_f64())
                .unwrap_or_default(),
            tasks: reservations.clone().count() as u64,
            memory_bytes: reservations.fold(0, u64::saturating_add),
            disk_bytes: summaries
                .chain(job.plan().files())
                .map(|file| file.bytes)
                .fold(0, u64::saturating_add),
        }
    }
}
