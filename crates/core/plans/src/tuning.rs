//! The constants of the methods. Times are in ticks unless their type says otherwise.

use std::time::Duration;

/// A savepoint travels in messages, so a larger one is not made.
pub(crate) const SAVEPOINT_BYTES_MAX: u64 = INLINE_INPUTS_BYTES_MAX;

// Passes.

/// An end of a query with at most this many identities is narrow. A backward pass reports nothing
/// until it is over, so it suits only a few sinks.
pub(crate) const NARROW_IDENTITIES_MAX: u64 = 16_384;
/// Somebody sits and waits for a query that has no more events than this at one of its ends.
pub(crate) const INTERACTIVE_EVENTS_MAX: u64 = 16;
/// One task takes at most this many epochs, so that later stages can follow.
pub(crate) const EPOCHS_PER_TASK_MAX: usize = 32;
/// A narrow query has seeds in few epochs, so its launches are grouped as if for this many tasks.
pub(crate) const NARROW_LAUNCHES_MAX: u64 = 4 * INTERACTIVE_EVENTS_MAX;
/// One worker is given at most this many visits of a job ahead of their chain, which bounds its orders.
pub(crate) const VISITS_AHEAD_MAX: usize = 16;
/// The first visits of a narrow query cross only this many epochs, so that a slow chain shows early.
pub(crate) const FIRST_VISIT_EPOCHS: usize = 2;

// Scouts.

/// What an ordinary flow's scouts cost, and how many cores they keep busy.
pub(crate) const USUAL_SCOUTS_COST: Duration = Duration::from_secs(4);
pub(crate) const USUAL_SCOUTS_CORES: usize = 2;
/// However busy the cores are, a query may have scouts on one in this many, and at least on so many.
pub(crate) const SCOUT_CORES_DIVISOR: u64 = 4;
pub(crate) const SCOUTS_AT_ONCE_MIN: u64 = 2;
/// What a scout can use beside its guest, for its tape and its slices.
pub(crate) const SCOUT_BYTES: u64 = 896 << 20;
/// A query turns to summaries after so many passing failures of its scouts, or a third as many crashes.
pub(crate) const SCOUT_FAILURES_MAX: usize = 12;
/// What one order may hold of excerpts or findings. A flow whose findings need more is left to summaries.
pub(crate) const INLINE_INPUTS_BYTES_MAX: u64 = 768 << 10;
/// A link costs about this many replays. Scouts earn one once they have cost this part of it.
pub(crate) const LINK_COST_FACTOR: f64 = 2.0;
pub(crate) const LINK_EARNED_AT: f64 = 0.1;

// Blocks. `journal/blocks.md` has the measurements.

/// Of what the guest leaves of a sweep's reservation, these parts are for one epoch's log and for the interval's blocks.
pub(crate) const LOG_MEMORY_PERCENT: u64 = 30;
pub(crate) const BLOCK_MEMORY_PERCENT: u64 = 55;
/// A packed frontier may take one part in this many of the reservation.
pub(crate) const FRONTIER_MEMORY_DIVISOR: u64 = 8;
/// An interval is cut to fill this part of the room for its blocks.
pub(crate) const BLOCK_MEMORY_FILLED: f64 = 0.75;
/// Until a sweep has reported, blocks are taken to need this many bytes for an instruction, as the worst guest's do.
pub(crate) const FIRST_BLOCK_BYTES_EACH: f64 = 8.0;
/// Each core gets this many intervals at least, so that the chain crosses the first while the last are made.
pub(crate) const SWEEPS_PER_CORE_MIN: u64 = 3;
/// So many sweeps are under way until one has shown how many feed the chain.
pub(crate) const FIRST_SWEEP_WINDOW: usize = 32;
/// Then it is this many times that number, and so many more, since intervals differ.
pub(crate) const SWEEP_WINDOW_MARGIN: f64 = 1.5;
pub(crate) const SWEEP_WINDOW_MIN: usize = 2;
/// Each sweep weighs this much less than the next in those averages.
pub(crate) const SWEEP_PACE_DECAY: f64 = 0.9;
/// What it takes to fetch a frontier and to resume the sweep that waits for it.
pub(crate) const HANDOVER_LASTS: Duration = Duration::from_millis(3);
/// The sweep that the chain waits for is not moved before this.
pub(crate) const SLOW_SWEEP_LASTS_MIN: u64 = 30;
/// Its worker is then left out for this many times as long as it has had the sweep.
pub(crate) const SLOW_SWEEP_ABSENCE_FACTOR: u64 = 10;
/// The pass is saved one tick later than usual for each so many bytes that it last saved.
pub(crate) const SAVEPOINT_BYTES_PER_TICK: u64 = 2 << 20;
/// A job's status divides what is not being swept into no more pieces than this.
pub(crate) const INTERVALS_SHOWN_MAX: u64 = 512;

// Linking.

/// A link has a shard for this many instructions, since its scans cost by those.
pub(crate) const INSTRUCTIONS_PER_SHARD: u64 = 1_000_000_000;
/// Each epoch exchanges four items with each shard, so more would mostly add small reads.
pub(crate) const SHARDS_MAX: u64 = 64;
/// More batches let the next stage start sooner, but a shard packs all that it holds after each.
pub(crate) const BATCHES_PER_SCAN: u64 = 8;
/// A batch ends sooner once each shard has this much to fetch, since a task holds its results until it ends.
pub(crate) const BATCH_BYTES_MAX: u64 = 1 << 30;
/// A link that has lost this many workers or planners keeps its results in the store. One loss costs less than that does.
pub(crate) const LOSSES_BEFORE_SAVING: u32 = 2;
/// Once one part in this many of the run is pruned, the graph's size is extrapolated from it.
pub(crate) const LINK_SAMPLE_DIVISOR: u64 = 8;
/// Linking gives up if that extrapolation passes the budget this many times over.
pub(crate) const LINK_FORECAST_MARGIN: u64 = 3;

// Linked queries.

/// Ranges of a linked query that have more text than may wait unread are made this many times shorter.
pub(crate) const RANGE_SHRINK_FACTOR: u64 = 4;
/// Each reads the history of its running totals again, so one part is cut into no more than this many.
pub(crate) const RANGES_PER_PART_MAX: u64 = 64;
/// A question that reads the graph first gets a byte of memory for this many of the instructions that it
/// logs. The routing server's summaries take a byte for eleven, and its logger needs as much again.
pub(crate) const QUESTION_INSTRUCTIONS_PER_BYTE: u64 = 4;
