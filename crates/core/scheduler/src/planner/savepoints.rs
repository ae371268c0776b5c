//! When a planner leaves a job's savepoint with the workers, and what its successor makes of one.

use super::{JobPhase, Planner, tiling::TileState};
use crate::{JobId, context::Context, message::KeptSavepoint, tuning::SAVEPOINT_PERIOD};

impl Planner {
    /// A savepoint is repeated now and then, since a message or a worker may have been lost. The first is due only when
    /// a predecessor's has had time to arrive.
    pub(super) fn tick_savepoint(&mut self, id: JobId, context: &mut Context) {
        let job = &self.jobs[&id];
        let period = SAVEPOINT_PERIOD * job.ticks_between_plans();
        let is_due = context.now.since(job.added_at).is_multiple_of(period);
        let author = (context.id, job.arrival);
        if let Some(savepoint) = self.with_plan(id, context, |plan, it| plan.savepoint(is_due, it))
        {
            self.job(id).savepoint = Some(KeptSavepoint { author, savepoint });
        }
    }

    pub(super) fn take_savepoint(
        &mut self,
        id: JobId,
        kept: &KeptSavepoint,
        context: &mut Context,
    ) {
        let job = self.jobs.get_mut(&id).filter(|job| !matches!(job.phase, JobPhase::Failed(_)));
        let Some(job) = job else { return };
        job.must_plan = true;
        if kept.author != (context.id, job.arrival)
            && self.with_plan(id, context, |plan, it| plan.resume(&kept.savepoint, it))
        {
            self.drop_tiles_across_cuts();
        }
    }

    /// Such a summary may have been made for a longer length of the run, and is of no use to a job that has just come.
    pub(super) fn evict_summaries_across_cuts(&mut self) {
        let across = self.tiling.tiles().filter(|it| self.cuts_within(it.span).next().is_some());
        for (span, file) in Vec::from_iter(across.filter_map(|it| Some((it.span, it.summary()?)))) {
            self.evict(span, file);
        }
    }

    fn drop_tiles_across_cuts(&mut self) {
        let across = self.tiling.tiles().filter(|it| self.cuts_within(it.span).next().is_some());
        for tile in Vec::from_iter(across) {
            match tile.state {
                TileState::Planned => self.tiling.remove(tile.span),
                TileState::Replaying(task) => _ = self.withdraw_replay(task),
                TileState::Sealed(file, _) => self.evict(tile.span, file),
            }
        }
        self.must_place = true;
    }
}
