//! The keys of the forward index.
//!
//! The index does not repeat the graph's edges. It says which blocks refer to each *cell*, an aligned
//! stretch of keys, and a reader scans those blocks. A long run is filed under wider cells, of a
//! higher *level*, so that it costs no more entries than a short one.

use crate::keys::{Run, TIER_SHIFT, TIERS, number_of};

pub(crate) const BUCKETS_MAX: usize = 64;
/// This many consecutive cells fall into the same bucket, so that a short run needs one block.
const CELLS_TOGETHER: u64 = 64;

/// By tier, the base-2 logarithm of the keys in a cell of level 0.
const FINEST: [u32; TIERS] = [6, 0, 0, 0];
const LEVEL_STEP: u32 = 4;
const LEVEL_SHIFT: u32 = TIER_SHIFT + 2;
pub(crate) const LEVELS: u32 = TIER_SHIFT / LEVEL_STEP + 1;

/// The cells of one level that hold the keys of `run`.
#[inline]
pub(crate) fn covering(run: Run, level: u32) -> Run {
    let tier = run.start >> TIER_SHIFT;
    let shift = FINEST[tier as usize] + level * LEVEL_STEP;
    let cell = |key| u64::from(level) << LEVEL_SHIFT | tier << TIER_SHIFT | number_of(key) >> shift;
    Run { start: cell(run.start), end: cell(run.end - 1) + 1 }
}

/// Where the index repeats, for the nodes of skeletons, the references of level 0 that come from
/// transient unions and rows. Those are few, so a search that has found thousands of such nodes
/// reads a few blocks here, where it would read one for each node under level 0.
#[inline]
pub(crate) fn in_skeleton(cell: u64) -> u64 {
    cell + (u64::from(LEVELS) << LEVEL_SHIFT)
}

/// The level under which a reference to `run` is filed.
#[inline]
pub(crate) fn level_of(run: Run) -> u32 {
    let cells = run.len() >> FINEST[(run.start >> TIER_SHIFT) as usize];
    (cells | 1).ilog2() / LEVEL_STEP
}

/// `count` is a power of two.
#[inline]
pub(crate) fn bucket_of(cell: u64, count: usize) -> usize {
    (cell / CELLS_TOGETHER) as usize & (count - 1)
}

/// The buckets, of `count`, that some of `cells` fall into, each once.
pub(crate) fn buckets_of(cells: Run, count: usize) -> impl Iterator<Item = usize> {
    let starts = cells.start / CELLS_TOGETHER * CELLS_TOGETHER..cells.end;
    starts.step_by(CELLS_TOGETHER as usize).take(count).map(move |cell| bucket_of(cell, count))
}
