//! What other workers do for a follower: they prepare epochs if it is behind, and merge volumes.

use contrail_graph::{
    index,
    link::stream::{Effort, MergeJob},
};
use contrail_machine::{InstructionCount, Span};

use super::{Assignment, CATCHING_UP_FACTOR, Course, Merged, Role, Stretch, course::PendingMerge};

/// A restore is worth at least this many epochs.
const EPOCHS_PER_STRETCH_MIN: u64 = 4;
/// Other workers help once the follower is this many epochs behind, which is enough for itself and two stretches.
const SPREAD_FROM_EPOCHS: u64 = CATCHING_UP_FACTOR + 2 * EPOCHS_PER_STRETCH_MIN;
const STRETCHES_PER_JOB_MAX: usize = 4;
/// So many may be under way or wait to be named, if there are twice as many cores. More would outrun the follower.
const STRETCHES_AHEAD_MAX: usize = 16;
/// A short merge need not wait for a long one.
const MERGES_AT_ONCE: usize = 2;
/// Only whole volumes expire. So one spans at most this part of what is kept, and never more than five
/// hours at the design's rate, whose merge takes some minutes.
const VOLUMES_KEPT_MIN: u64 = 4;
const VOLUME_INSTRUCTIONS_MAX: u64 = 5 << 39;

impl Course {
    /// Whether [`Course::spread`] has use for the run's checkpoints, in a cluster with so many cores for a job.
    pub fn wants_help(&self, cores: u32) -> bool {
        let (at, count) = (self.position.logged_until, stretches_per_job(cores));
        let behind = self.goal.span.end.0.saturating_sub(at.0) / self.settings.epoch_instructions;
        let ahead = self.stretch_ends.iter().filter(|&&end| end > at).count();
        // While the follower is beyond the last stretch, it is not known where its epoch will end.
        let is_open = self.spread.is_none_or(|spread| at < spread.end);
        let has_room = ahead + count <= (cores as usize / 2).clamp(2 * count, STRETCHES_AHEAD_MAX);
        behind >= SPREAD_FROM_EPOCHS && is_open && count > 0 && has_room
    }

    /// The next stretches to prepare, if any. All must be given to [`Course::note_stretch`] in order.
    pub fn spread(&mut self, checkpoints: &[InstructionCount], cores: u32) -> Option<Assignment> {
        if !self.wants_help(cores) {
            return None;
        }
        let (epoch, earlier) = (self.settings.epoch_instructions, self.spread);
        // The follower may be logging an epoch of this length now, which takes as long as preparing a stretch.
        let own_end = InstructionCount(self.position.logged_until.0 + CATCHING_UP_FACTOR * epoch);
        let rest = earlier.map_or(own_end, |spread| spread.end)..=self.goal.span.end;
        let mut cuts = Vec::from_iter(checkpoints.iter().copied().filter(|cut| rest.contains(cut)));
        cuts.dedup_by(|next, kept| next.0 - kept.0 < EPOCHS_PER_STRETCH_MIN * epoch);
        cuts.truncate(stretches_per_job(cores) + 1);
        let [start, .., end] = cuts[..] else { return None };
        if earlier.is_some_and(|spread| spread.end != start) {
            return None;
        }
        self.spread = Some(Span { start: earlier.map_or(start, |spread| spread.start), end });
        self.stretch_ends.extend(&cuts[1..]);
        let stretches = cuts.windows(2).map(|cuts| Role::Prepare(Span::new(cuts[0].0, cuts[1].0)));
        let span = Span { start, end };
        let urgency = self.settings.urgency_of(span, self.goal.is_awaited);
        Some(self.assign(span, stretches.collect(), urgency))
    }

    pub fn note_stretch(&mut self, Stretch { epochs, cpu_time }: Stretch) {
        self.prepared.extend(epochs);
        self.pace.add(Effort { cpu_time, ..Effort::default() });
    }

    /// The next merge, if one is due.
    pub fn begin_merge(&mut self) -> Option<Assignment> {
        let job = self.due_merge().filter(|_| self.merging.len() < MERGES_AT_ONCE)?;
        self.merging.push(job.span());
        let urgency = self.settings.urgency_of(job.span(), false);
        Some(self.assign(job.span(), vec![Role::Merge(job)], urgency))
    }

    pub fn note_merged(&mut self, merged: Merged) {
        self.merging.retain(|span| *span != merged.job.span());
        self.merges.push(PendingMerge { merged, is_handed_over: false });
    }

    /// Of the volumes after those that other merges have taken, or that may expire at any moment.
    pub(super) fn due_merge(&self) -> Option<MergeJob> {
        let (volumes, goal) = (&self.root.as_ref()?.volumes, &self.goal);
        let pending = self.merges.iter().map(|merge| merge.merged.job.span());
        let taken = pending.chain(self.merging.iter().copied()).map(|span| span.end);
        let first = taken.fold(goal.kept_from, Ord::max);
        let later = &volumes[volumes.partition_point(|volume| volume.span.end <= first)..];
        let kept = if goal.span.start.0 > 0 { goal.span.len() } else { u64::MAX };
        let due = index::due_merge(later, VOLUME_INSTRUCTIONS_MAX.min(kept / VOLUMES_KEPT_MIN))?;
        Some(MergeJob { inputs: later[due].to_vec() })
    }
}

fn stretches_per_job(cores: u32) -> usize {
    STRETCHES_PER_JOB_MAX.min(cores as usize / 2)
}
