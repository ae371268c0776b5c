//! Puts a new job to its workers, and counts their votes. `worker/admission.rs` has the rule by which they vote.
//!
//! A job that needs no replay, and that the workers do not accept at once, runs *on trial* meanwhile: one task at a
//! time, beside the cores. If it ends there it is admitted, whatever they would have said.

use super::{JobEntry, JobPhase, Planner, workers::State};
use crate::{Event, Failure, JobId, context::Context};

/// The votes on one job.
#[derive(Debug, Default)]
struct Votes {
    voters: usize,
    in_favour: usize,
    against: usize,
    /// These have heard of the job, and have put their vote off.
    undecided: usize,
}

impl Planner {
    pub(super) fn admit(&mut self, id: JobId, context: &mut Context) {
        if self.jobs[&id].phase == JobPhase::Surveying && !self.begin_asking(id, context) {
            return;
        }
        let Votes { voters, in_favour, against, undecided } = self.count_votes(id, context);
        let job = self.jobs.get_mut(&id).expect("it is listed");
        let has_ended = job.is_on_trial && job.plan().answer().bytes.is_some();
        let (class, workers) = (job.standing.class, self.workers.live().count());
        if job.is_granted || has_ended || 2 * in_favour >= voters.max(1) {
            (job.phase, job.is_on_trial) = (JobPhase::Running, false);
            (job.must_plan, job.must_report, job.progress) = (true, true, None);
            self.must_place = true;
            self.workers.events.push((id, Event::Admitted { class, workers }));
            self.workers.notify_all();
            for worker in self.workers.order.clone() {
                self.adopt_replays(worker, context);
            }
        } else if 2 * against > voters {
            self.end_job(id, Failure::Busy, Event::Refused { class }, context);
        } else if job.phase == JobPhase::Asking
            && 2 * (undecided + against) > voters
            && job.standing.may_be_tried(&job.job)
        {
            (job.phase, job.is_on_trial, job.must_plan) = (JobPhase::Running, true, true);
        }
    }

    /// Gives the job a ticket above all that its workers have seen. Returns false while too few have reported.
    fn begin_asking(&mut self, id: JobId, context: &mut Context) -> bool {
        let has_worker = self.workers.views[&context.id].state != State::New
            && self.workers.live().next().is_some();
        let is_warm = self.has_summaries() && self.unsealed_instructions(id) == 0;
        let needs_survey = !is_warm && !self.jobs[&id].job.is_one_task();
        if !has_worker || (needs_survey && !self.is_surveyed(context)) {
            return false;
        }
        self.with_plan(id, context, |plan, it| plan.revise(it));
        self.update_standing(id, context);
        let seen = self.workers.live().map(|(_, view)| view.capacity.last_ticket);
        let last_ticket = seen.chain(self.jobs.values().map(|job| job.standing.ticket)).max();
        let job = self.jobs.get_mut(&id).expect("it is listed");
        let last_ticket = last_ticket.filter(|_| !job.job.is_senior);
        job.standing.ticket = last_ticket.unwrap_or(0).saturating_add(1);
        job.phase = JobPhase::Asking;
        match job.is_judged_locally() {
            true => self.workers.view(context.id).must_send = true,
            false => self.workers.notify_all(),
        }
        true
    }

    fn count_votes(&self, id: JobId, context: &Context) -> Votes {
        let is_local = self.jobs[&id].is_judged_locally() && self.workers.is_live(context.id);
        let mut votes = Votes::default();
        for (_, view) in self.workers.live().filter(|one| !is_local || one.0 == context.id) {
            votes.voters += 1;
            match view.jobs.get(&id) {
                Some(Some(true)) => votes.in_favour += 1,
                Some(Some(false)) => votes.against += 1,
                Some(None) => votes.undecided += 1,
                None => {}
            }
        }
        votes
    }
}

impl JobEntry {
    pub(super) fn awaits_admission(&self) -> bool {
        match self.phase {
            JobPhase::Surveying | JobPhase::Asking => true,
            JobPhase::Running => self.is_on_trial,
            JobPhase::Failed(_) => false,
        }
    }

    /// A job of one task runs on its planner's node, which is then its only voter.
    pub(super) fn is_judged_locally(&self) -> bool {
        self.job.is_one_task()
    }
}
