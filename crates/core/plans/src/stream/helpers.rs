//! What other workers do for a follower: they link its backlog in waves if it is far behind, and merge volumes.

use std::time::Duration;

use contrail_graph::{
    index,
    link::stream::{Effort, MergeJob},
};
use contrail_machine::Span;
use contrail_scheduler::Failure;

use super::{Assignment, Chore, Course, Merged, Urgency, course::PendingMerge};

/// A follower makes up a shorter backlog by itself in about the time that a wave and its own restore would take.
const WAVE_FROM_EPOCHS: u64 = 12;
/// A wave costs up to twice what the follower does, which has other threads for all but its logging.
const WAVE_CORES_MIN: u32 = 3;
/// One job takes about half a minute. A follower that is lost, or a query that waits, loses no more.
const WAVE_EPOCHS_PER_CORE: u64 = 8;
/// Waves that queries wait for go before all cold queries for this long. Then one takes its place behind those, so that
/// a service which the cluster cannot keep up with starves nobody.
const SENIORITY_LASTS: Duration = Duration::from_secs(240);
/// A short merge need not wait for a long one.
const MERGES_AT_ONCE: usize = 2;
/// Only whole volumes expire. So one spans at most this part of what is kept, and never more than five
/// hours at the design's rate, whose merge takes some minutes.
const VOLUMES_KEPT_MIN: u64 = 4;
const VOLUME_INSTRUCTIONS_MAX: u64 = 5 << 39;

impl Course {
    /// Takes how many cores the cluster has for one job.
    pub fn note_cores(&mut self, cores: u32) {
        self.cores = cores;
    }

    /// The job for the next part of a long backlog, once the follower has published and indexed all that it has logged.
    /// It takes the place of any that is under way, which was less urgent.
    pub fn begin_wave(&mut self, now: Duration) -> Option<Assignment> {
        let (start, epoch) = (self.published_until().0, self.settings.epoch_instructions);
        let urgency = if self.goal.is_awaited { Urgency::Awaited } else { Urgency::Background };
        let is_due = match self.wave {
            Some(under_way) => under_way == Urgency::Background && urgency == Urgency::Awaited,
            None => self.wants_wave() && self.is_follower_still(now),
        };
        if !is_due {
            return None;
        }
        self.wave = Some(urgency);
        let urgency =
            if self.goal.is_awaited { self.urgency_of_awaited_wave(now) } else { urgency };
        let backlog = self.backlog().len();
        let most = epoch.saturating_mul(WAVE_EPOCHS_PER_CORE * u64::from(self.cores));
        let most = most.min(self.volume_instructions_max()).max(epoch);
        let span = Span::new(start, start + backlog.div_ceil(backlog.div_ceil(most).max(1)));
        Some(self.assign(span, Chore::Wave(self.tip().clone()), urgency))
    }

    /// The cold queries that come during one wave would otherwise take half of the next one's cores.
    fn urgency_of_awaited_wave(&mut self, now: Duration) -> Urgency {
        let is_over = |since: &mut Duration| now >= *since + SENIORITY_LASTS;
        if self.senior_since.take_if(is_over).is_some() {
            return Urgency::Awaited;
        }
        self.senior_since.get_or_insert(now);
        Urgency::Senior
    }

    /// Takes the job's answer, and all that it has cost. The follower's next task reports the new tip.
    pub fn note_wave(
        &mut self,
        answer: &[u8],
        cpu_time: Duration,
        now: Duration,
    ) -> Result<(), Failure> {
        let published =
            postcard::from_bytes(answer).map_err(|it| Failure::Crashed(it.to_string()))?;
        let added = self.adopt(published, now);
        self.pace.add(Effort {
            run_time: self.goal.run_time_of(added),
            cpu_time,
            ..Effort::default()
        });
        self.end_wave();
        Ok(())
    }

    /// For a job that has ended with no answer.
    pub fn end_wave(&mut self) {
        self.wave = None;
    }

    /// For a wave that has lacked room. The follower needs less, or else comes to its verdict.
    pub fn do_without_waves(&mut self) {
        (self.wave, self.has_waves) = (None, false);
    }

    /// Whether the follower should log no more.
    pub(super) fn wants_wave(&self) -> bool {
        let left = self.goal.span.end.0.saturating_sub(self.position.logged_until.0);
        left / self.settings.epoch_instructions >= WAVE_FROM_EPOCHS
            && self.cores >= WAVE_CORES_MIN
            && self.has_waves
            && !self.is_first_epoch()
    }

    /// The next merge, if one is due.
    pub fn begin_merge(&mut self) -> Option<Assignment> {
        let job = self.due_merge().filter(|_| self.merging.len() < MERGES_AT_ONCE)?;
        self.merging.push(job.span());
        let urgency = self.settings.urgency_of(job.span(), false);
        Some(self.assign(job.span(), Chore::Merge(job), urgency))
    }

    pub fn note_merged(&mut self, merged: Merged) {
        self.merging.retain(|span| *span != merged.job.span());
        self.merges.push(PendingMerge { merged, is_handed_over: false });
    }

    /// Of the volumes after those that other merges have taken, or that may expire at any moment.
    pub(super) fn due_merge(&self) -> Option<MergeJob> {
        let (volumes, goal) = (&self.root.as_ref()?.volumes, &self.goal);
        let volumes = &volumes[..volumes.len().saturating_sub(self.unindexed)];
        let pending = self.merges.iter().map(|merge| merge.merged.job.span());
        let taken = pending.chain(self.merging.iter().copied()).map(|span| span.end);
        let first = taken.fold(goal.kept_from, Ord::max);
        let later = &volumes[volumes.partition_point(|volume| volume.span.end <= first)..];
        let due = index::due_merge(later, self.volume_instructions_max())?;
        Some(MergeJob { inputs: later[due].to_vec() })
    }

    fn volume_instructions_max(&self) -> u64 {
        let kept = if self.goal.span.start.0 > 0 { self.goal.span.len() } else { u64::MAX };
        VOLUME_INSTRUCTIONS_MAX.min(kept / VOLUMES_KEPT_MIN)
    }
}
