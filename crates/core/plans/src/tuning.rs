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
/// A visit takes more, so that it crosses all of a worker's stretch of the run. Each handover packs the frontier.
pub(crate) const EPOCHS_PER_VISIT_MAX: usize = 256;
/// A narrow query has seeds in few epochs, so its launches are grouped as if for this many tasks.
pub(crate) const NARROW_LAUNCHES_MAX: u64 = 4 * INTERACTIVE_EVENTS_MAX;
/// One worker is given at most this many visits of a job ahead of their chain, which bounds its orders.
pub(crate) const VISITS_AHEAD_MAX: usize = 16;
/// The first visits of a narrow query cross only this many epochs, so that a slow chain shows early.
pub(crate) const FIRST_VISIT_EPOCHS: usize = 2;

// Reads.

/// A lookup begins with a 16th of a core's memory, and a wide read with eleven times that. A reservation grows while its
/// task runs, so a lookup plans with so many times its own, and need not begin again as a larger job.
pub(crate) const LOOKUP_GROWTH: usize = 11;

// Scouts.

/// What an ordinary flow's scouts cost, and how many cores they keep busy.
pub(crate) const USUAL_SCOUTS_COST: Duration = Duration::from_secs(4);
pub(crate) const USUAL_SCOUTS_CORES: usize = 2;
/// However busy the cores are, a query may have scouts on one in this many, and at least on so many.
pub(crate) const SCOUT_CORES_DIVISOR: u64 = 4;
pub(crate) const SCOUTS_AT_ONCE_MIN: u64 = 2;
/// What a scout can use beside its guest, for its tape and its slices.
pub(crate) const SCOUT_BYTES: u64 = 896 << 20;
pub(crate) const SCOUT_BYTES_MIN: u64 = 320 << 20;
/// A query turns to summaries after so many passing failures of its scouts, or a third as many crashes.
pub(crate) const SCOUT_FAILURES_MAX: usize = 12;
/// What one order may hold of excerpts or findings. A flow whose findings need more is left to summaries.
pub(crate) const INLINE_INPUTS_BYTES_MAX: u64 = 768 << 10;
/// A link costs about this many replays. Scouts earn one once they have cost this part of it.
pub(crate) const LINK_COST_FACTOR: f64 = 2.0;
pub(crate) const LINK_EARNED_AT: f64 = 0.1;

// Hubs. `journal/hubs.md` has the measurements.

/// A replay looks for its forward hub in so many instructions before its span, and a short run in one part in so many of it.
pub(crate) const SAMPLE_INSTRUCTIONS: u64 = 1 << 24;
pub(crate) const SAMPLES_PER_RUN_MIN: u64 = 64;
/// A later query logs the rest of the epoch in which its sources lie, so epochs with forward hubs are kept short. But a sample
/// must be crossed after each. So one has this many instructions for each union of the first sample, and at least so many samples' length.
pub(crate) const HUB_EPOCH_INSTRUCTIONS_PER_UNION: u64 = 1 << 14;
pub(crate) const HUB_EPOCH_SAMPLES_MIN: u64 = 16;
/// With a hub that works, such an epoch keeps a few thousand.
pub(crate) const HUB_EPOCH_UNIONS_MAX: u32 = 1 << 21;
/// Under `index`, a query tries hubs once its scouts have cost one part in so many of an ordinary replay.
pub(crate) const COSTLY_SCOUTS_DIVISOR: f64 = 24.0;
/// A query's flow must reach a hub within this many samples' length of its seeds, and those may be as far apart.
pub(crate) const LEAD_SAMPLES_MAX: u64 = 8;
/// If nothing waits for the trial, the flow may take one part in so many of the span, up to so many samples' length.
pub(crate) const LONG_LEAD_DIVISOR: u64 = 64;
pub(crate) const LONG_LEAD_SAMPLES_MAX: u64 = 64;
/// A hub must make summaries this many times smaller, since they no longer serve every query.
pub(crate) const FORWARD_HUB_GAIN_MIN: f64 = 4.0;
pub(crate) const BACKWARD_HUB_GAIN_MIN: f64 = 1.5;
/// A task that logs for one query's sake can use this beside the guest. The longest sample of `walker` needs it.
pub(crate) const LEAD_BYTES: u64 = 1536 << 20;
/// A query gives its hubs up after so many misses, if it has logged one part in so many of what it has crossed again.
pub(crate) const MISSES_TOLERATED: u32 = 2;
pub(crate) const MISSED_DIVISOR: u64 = 8;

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

/// A link has a shard for this many instructions, since its joins cost by those.
pub(crate) const INSTRUCTIONS_PER_SHARD: u64 = 1_000_000_000;
/// Each group of epochs exchanges two items with each shard, so more would mostly add small reads.
pub(crate) const SHARDS_MAX: u64 = 128;
/// A task of a wave may map a file for each of its epochs, and a process has about twice as many mappings.
pub(crate) const EPOCHS_PER_WAVE_MAX: usize = 1 << 15;
/// A wave that fits no worker's memory is begun again, so many times shorter.
pub(crate) const WAVE_SHRINK_FACTOR: u64 = 4;
/// The tasks of an exchange form groups of at least so many, and at most so many groups.
pub(crate) const GROUP_MEMBERS_MIN: usize = 4;
pub(crate) const GROUPS_MAX: usize = 128;
/// A link with fewer shards can be joined again in seconds, and so keeps no spares.
pub(crate) const SHARDS_FOR_SPARES_MIN: usize = 3;
/// A link copies its files to the store once it has lost one in this many of its workers, and at least so many, or half
/// of a small cluster. Until then it costs less to make the lost ones again: the copies take about as much room as the graph.
pub(crate) const LOST_WORKERS_DIVISOR: usize = 8;
pub(crate) const LOST_WORKERS_MIN: usize = 8;
/// After this long, a worker that was lost or could not send a file has shown whether it is still there.
pub(crate) const WORKER_AWAITED: u64 = 20;
/// One that is back by then still has its summaries, so that many such absences count as one loss.
pub(crate) const BRIEF_ABSENCES_PER_LOSS: usize = 4;
/// A copy is of no use until its task has ended, so that takes no further files once it has so many bytes.
pub(crate) const COPIED_BYTES_PER_TASK: u64 = 64 << 20;
/// The prepared epochs of a closed wave may take this many times the graph's budget. Those of `skew` take over a hundred
/// times what its graph does, and three times its budget.
pub(crate) const DEAD_WEIGHT_FACTOR: u64 = 16;
/// Once one part in this many of the run is prepared, the graph's size is extrapolated from it.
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
