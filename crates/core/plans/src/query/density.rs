//! When a narrow query gives up summaries for blocks. `journal/blocks.md` has the measurements behind the constants.
//!
//! Blocks need no disk, and their chain has a bound. But no other query shares their replay, and they leave nothing for
//! the next. The pass also begins again, so they must gain by more than a little.

use std::time::Duration;

use contrail_scheduler::Direction;

use super::Choice;
use crate::tuning::INTERACTIVE_EVENTS_MAX;

/// What the first summaries have shown of a query that is narrow enough for blocks.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Density {
    pub(crate) direction: Direction,
    /// Each needs a sweep of its own, and so many run side by side.
    pub(crate) seeds: u64,
    pub(crate) threads: u64,
    /// For each instruction. `None` until the series has a summary.
    pub(crate) summary_bytes_each: Option<f64>,
    pub(crate) hops: Hops,
    /// The instructions that the pass has yet to cross, and those of them that no replay has logged.
    pub(crate) uncrossed: u64,
    pub(crate) unlogged: u64,
    /// How long all cores take to log the query's span. Blocks do so for this query alone.
    pub(crate) seconds_to_log: f64,
    /// What the workers offer the series, and what the job may take of that.
    pub(crate) room_bytes: u64,
    pub(crate) summary_bytes_max: u64,
    pub(crate) has_filled_disks: bool,
    pub(crate) has_saved_pass: bool,
    /// How many other jobs have the series to log, for summaries or for blocks of their own.
    pub(crate) other_cold_jobs: usize,
}

/// How far a pass over summaries has come, and how long its chain has run.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Hops {
    pub(crate) instructions: u64,
    time: Duration,
}

/// A sweep's time for each byte that the summaries take. Going backward it skips the blocks that are not wanted.
const FORWARD_SECONDS_PER_BYTE: f64 = 2.2e-9;
const BACKWARD_SECONDS_PER_BYTE: f64 = 1.0e-9;
/// Summaries grow as a guest's tables fill.
const GROWTH: f64 = 1.2;
/// With less of its span left to log than this, a query costs less by replaying the rest just ahead of its pass.
const UNLOGGED_MIN: f64 = 0.65;
/// Blocks must make the rest of the chain this many times shorter, and by this much.
const GAIN_MIN: f64 = 2.0;
const SECONDS_SAVED_MIN: f64 = 10.0;
/// Hops are judged once they have taken this long. The first also maps its summary and starts its threads, and may
/// cross only a sliver of the run at the price of a whole epoch (`journal/choosing-a-method.md`).
const HOPS_MEASURED_AFTER: Duration = Duration::from_secs(2);
/// So many jobs cost less by sharing each replay just ahead of their passes, than by each making its own blocks.
const SHARING_JOBS_MIN: usize = 4;
/// With more rounds of seeds than this, a lack of disk alone is no reason, since summaries take all seeds at once.
const ROUNDS_MAX: u64 = 2;

impl Hops {
    pub(crate) fn add(&mut self, instructions: u64, time: Duration) {
        self.instructions = self.instructions.saturating_add(instructions);
        self.time = self.time.saturating_add(time);
    }
}

impl Density {
    pub(super) fn reason_for_blocks(&self) -> Option<Choice> {
        if self.has_saved_pass {
            return Some(Choice::BlocksForSavepoint);
        } else if self.has_filled_disks || self.summary_bytes_max == 0 {
            return Some(Choice::BlocksForLackOfDisk);
        }
        let bytes_each = self.summary_bytes_each?;
        let rounds = self.seeds.div_ceil(self.threads.max(1));
        let (crossed, uncrossed) = (self.hops.instructions as f64, self.uncrossed as f64);
        let unlogged = self.unlogged as f64;
        let needed = bytes_each * (uncrossed + (GROWTH - 1.0) * unlogged);
        // Fewer jobs share too, while the room has each one's part: they then meet before much is evicted.
        let room_bytes = match self.other_cold_jobs + 1 {
            SHARING_JOBS_MIN.. => u64::MAX,
            jobs => self.room_bytes.saturating_mul(jobs as u64),
        };
        let lacks_disk = unlogged > UNLOGGED_MIN * (crossed + uncrossed)
            && needed > room_bytes.min(self.summary_bytes_max) as f64;
        let has_few_seeds = rounds <= ROUNDS_MAX || self.seeds <= INTERACTIVE_EVENTS_MAX;
        if lacks_disk && has_few_seeds {
            return Some(Choice::BlocksForLackOfDisk);
        }
        let seconds_per_byte = match self.direction {
            Direction::Forward => FORWARD_SECONDS_PER_BYTE,
            Direction::Backward => BACKWARD_SECONDS_PER_BYTE,
        };
        let sweeps = bytes_each * seconds_per_byte * rounds as f64 * (crossed + uncrossed);
        // Were each of the others to choose alike, they would all share the cores.
        let sweeps = sweeps + self.seconds_to_log * (1 + self.other_cold_jobs) as f64;
        let hops = self.hops.time.as_secs_f64() / crossed.max(1.0) * uncrossed;
        let is_slow = hops > GAIN_MIN * sweeps && hops - sweeps > SECONDS_SAVED_MIN;
        (is_slow && self.hops.time >= HOPS_MEASURED_AFTER).then_some(Choice::BlocksForSlowHops)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A backward query about one output of a run of full size, on 2.5 TB of disks.
    fn density(summary_bytes_each: f64, hop_nanoseconds_each: f64) -> Density {
        let (instructions, uncrossed) = (10_000_000_000, 3_000_000_000_000);
        let time = Duration::from_nanos((hop_nanoseconds_each * instructions as f64) as u64);
        Density {
            direction: Direction::Backward,
            seeds: 1,
            threads: 8,
            summary_bytes_each: Some(summary_bytes_each),
            hops: Hops { instructions, time },
            uncrossed,
            unlogged: uncrossed,
            seconds_to_log: 0.0,
            room_bytes: 2_500_000_000_000,
            summary_bytes_max: u64::MAX,
            has_filled_disks: false,
            has_saved_pass: false,
            other_cold_jobs: 0,
        }
    }

    #[test]
    fn a_sparse_guest_keeps_to_summaries() {
        assert_eq!(density(0.02, 0.001).reason_for_blocks(), None);
    }

    /// As a report of the routing server does, whose whole chain takes a few seconds.
    #[test]
    fn one_hop_across_a_sliver_of_the_run_is_no_reason_for_blocks() {
        let hops = Hops { instructions: 230_000_000, time: Duration::from_millis(200) };
        assert_eq!(Density { hops, ..density(0.07, 0.0) }.reason_for_blocks(), None);
    }

    /// Its first hops are the dearest, since the heap is largest at the end of the run.
    #[test]
    fn a_report_of_the_routing_server_on_32_cores_keeps_to_summaries() {
        let report = density(0.07, 0.3);
        let uncrossed = 125_000_000_000;
        assert_eq!(Density { uncrossed, seconds_to_log: 17.0, ..report }.reason_for_blocks(), None);
    }

    #[test]
    fn summaries_that_would_fill_the_disks_give_way_to_blocks_unless_half_exist_or_others_share_them()
     {
        let dense = density(1.3, 0.01);
        assert_eq!(dense.reason_for_blocks(), Some(Choice::BlocksForLackOfDisk));
        assert_eq!(Density { unlogged: dense.uncrossed / 2, ..dense }.reason_for_blocks(), None);
        assert_eq!(Density { other_cold_jobs: 1, ..dense }.reason_for_blocks(), None);
    }

    #[test]
    fn slow_hops_give_way_to_blocks_unless_few_are_left_or_there_are_many_seeds() {
        let slow = density(0.3, 1.5);
        assert_eq!(slow.reason_for_blocks(), Some(Choice::BlocksForSlowHops));
        assert_eq!(Density { uncrossed: 1 << 30, ..slow }.reason_for_blocks(), None);
        assert_eq!(Density { seeds: 100, ..slow }.reason_for_blocks(), None);
    }

    #[test]
    fn ten_queries_with_slow_hops_share_one_replay_where_one_would_make_blocks() {
        let lone = Density { seconds_to_log: 300.0, ..density(0.3, 1.5) };
        assert_eq!(lone.reason_for_blocks(), Some(Choice::BlocksForSlowHops));
        assert_eq!(Density { other_cold_jobs: 9, ..lone }.reason_for_blocks(), None);
    }
}
