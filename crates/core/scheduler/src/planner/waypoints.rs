//! When a planner leaves a job's waypoint with the workers, and what its successor makes of one.

use super::{JobEntry, JobPhase, Planner, tiling::TileState};
use crate::{JobId, context::Context, tuning::BOOKMARK_PERIOD, waypoint::Waypoint};

impl Planner {
    pub(super) fn take_waypoint(&mut self, id: JobId, waypoint: Waypoint, context: &Context) {
        let is_at_hand = waypoint.files().all(|file| self.workers.is_live(file.node));
        let job = self.jobs.get_mut(&id).filter(|job| !matches!(job.phase, JobPhase::Failed(_)));
        let Some(job) = job.filter(|_| is_at_hand) else { return };
        job.must_plan = true;
        match waypoint {
            Waypoint::Scouts(waypoint) => job.dataflow.skip_to(waypoint, &mut self.workers),
            // A new link may be meant to replace the last one's damaged graph, so it inherits nothing.
            Waypoint::Link(waypoint) => {
                let is_inherited = job.is_granted && waypoint.author != (context.id, job.arrival);
                if is_inherited && job.dataflow.resume_link(waypoint, &mut self.workers) {
                    self.drop_tiles_across_cuts();
                }
            }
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

impl JobEntry {
    /// A waypoint is repeated now and then, since a message or a worker may have been lost. A link's first comes only
    /// when its predecessor's has had time to arrive.
    pub(super) fn tick_waypoint(&mut self, context: &Context) {
        let scouted = self.dataflow.instructions_scouted();
        let has_moved = std::mem::replace(&mut self.scouted, scouted) != scouted;
        let period = BOOKMARK_PERIOD * self.dataflow.ticks_between_plans();
        if has_moved || context.now.since(self.added_at).is_multiple_of(period) {
            self.waypoint = match self.job.is_link() {
                true => self.dataflow.link_waypoint((context.id, self.arrival)).map(Waypoint::Link),
                false => self.dataflow.scouts_waypoint().map(Waypoint::Scouts),
            };
        }
    }
}
