//! The constants of the scheduler's mechanisms. Times are in ticks unless their type says otherwise.

use std::time::Duration;

// Failure detection.

/// How often a peer expects to be ticked, and how often it repeats its messages.
pub const TICK: Duration = Duration::from_millis(100);
/// A peer that is silent for this long is suspected, and its work is given to others.
pub(crate) const SUSPECT_AFTER: u64 = 10;
/// The same for a node that is itself short of CPU, since its peers' messages may be waiting in its own queues.
pub(crate) const STARVED_SUSPECT_AFTER: u64 = 35;
/// A node counts as short of CPU for this long after it has last been slow.
pub(crate) const STARVATION_LINGERS: u64 = 100;
/// New work passes over a suspect for this long, unless the suspect is heard from.
pub(crate) const SUSPICION_LASTS: u64 = 100;
/// Work is kept for a silent owner for this long, so that the owner or a successor can claim it.
pub(crate) const ORPHAN_LASTS: u64 = 80;
/// A new planner waits this long for every worker to say what it holds.
pub(crate) const SURVEY_LASTS: u64 = 6;
/// A worker that cannot reach the store or other nodes is left out for this long, and longer each time.
pub(crate) const FIRST_EXCLUSION: u64 = 20;
pub(crate) const EXCLUSION_MAX: u64 = 6000;
/// Transfers between two nodes are tried again for this long after the first has failed.
pub(crate) const TRANSFER_RETRIED_FOR: u64 = 40;
/// A failed transfer, or an exclusion that is over, counts against a node for this long.
pub(crate) const FAULTS_REMEMBERED: u64 = 600;
/// A job that fits on no worker at hand waits this long in all for a larger one, and then gives up its resources.
pub(crate) const LARGER_WORKER_AWAITED: u64 = 300;
/// Free room varies, so a disk counts as larger than another only from this factor on.
pub(crate) const LARGER_DISK_FACTOR: f64 = 1.125;
/// After a task fails on a worker, others are preferred for this long.
pub(crate) const FAILURE_BACKOFF: u64 = 10;
/// A probe passes once its executor has answered for this long. A shorter one could slip between two faults.
pub const PROBE_LASTS: Duration = Duration::from_secs(2);
/// A worker whose probe has failed waits this long before the next.
pub(crate) const SICK_PROBE_PAUSE: u64 = 10;
/// A job fails when the same work has failed this often. Lost workers are not counted.
pub(crate) const ATTEMPTS_MAX: usize = 3;
/// It also fails when the work has gone from one worker to another and failed there this often, in whatever way.
pub(crate) const TURNS_MAX: usize = 5;
/// Work that was lost with this many machines runs on its coordinator's node.
pub(crate) const MACHINES_LOST_FOR_SUSPICION: usize = 2;
/// A planner that has lost this many with unfinished work tries the workers that join one at a time.
pub(crate) const MACHINES_LOST_FOR_PROBATION: usize = 3;
/// If it loses the one on trial, it tries the next after this long, and after twice as long each time.
pub(crate) const FIRST_TRIAL_PAUSE: u64 = 100;
/// A job is set back once it has lost one in this many of its workers, and at least that many.
pub(crate) const SET_BACK_DIVISOR: usize = 3;
pub(crate) const SET_BACK_LOSSES_MIN: usize = 6;
/// It stays so for this long after its latest loss, since smaller jobs pay for its larger share.
pub(crate) const SET_BACK_LASTS: u64 = 1200;
/// How many lost workers a planner judges by.
pub(crate) const LOSSES_REMEMBERED: usize = 32;
/// Its successor learns of this many tasks of each, the oldest first.
pub(crate) const TASKS_PER_CASUALTY_MAX: usize = 256;
/// A file goes missing for innocent reasons, such as an eviction, so that is forgiven more often.
pub(crate) const MISSING_FILES_MAX: usize = 12;
/// How many workers a job of one task may turn to. It tells them nothing until it is this old, or has trouble.
pub(crate) const STANDBY_WORKERS: usize = 3;
pub(crate) const STANDBYS_CALLED_AFTER: u64 = 2;
/// A client plans its job itself after this many planners have let it down.
pub(crate) const PLANNERS_TRIED_MAX: usize = 2;

// Classes.

/// A job that costs this many times an ordinary replay of its span is expensive, and is demoted.
pub(crate) const BULK_COST_FACTOR: f64 = 4.0;
/// No job is `bulk` until it has used, or is expected to use, all its cores for this long.
pub(crate) const BULK_LASTS_MIN: Duration = Duration::from_millis(500);
/// Until it has been measured, a replay under `index` is taken to cost this many ordinary ones.
pub(crate) const INDEX_COST_FACTOR: f64 = 5.0;
/// A series' cost is believed once its replays have logged for this long each. They start slowly.
pub(crate) const LOGGING_MEASURED_AFTER: u64 = 10;
/// An end of a query with at most this many identities is narrow. A backward pass reports nothing
/// until it is over, so it suits only a few sinks.
pub(crate) const NARROW_IDENTITIES_MAX: u64 = 16_384;
/// Somebody sits and waits for a query that has no more events than this at one of its ends.
pub(crate) const INTERACTIVE_EVENTS_MAX: u64 = 16;

// Cores and memory.

/// A replay that must give up its memory has this long to begin sealing.
pub(crate) const YIELDING_LASTS_MAX: u64 = 20;
/// One part in this many of the pool is for lookups alone.
pub(crate) const LOOKUP_POOL_DIVISOR: u64 = 8;
/// Lookups mostly wait for the store, so they have places of their own beside the cores.
pub(crate) const LOOKUPS_PER_CORE: usize = 4;
/// A pass usually reserves one share of the pool. A replay or a sweep of a graph reserves all the others
/// of its core, since more memory means fewer epochs; or half of those, if it must take turns with a
/// task of another class or level.
pub(crate) const SHARES_PER_CORE: u64 = 5;
/// What an executor needs to do anything.
pub const RESERVATION_MIN: u64 = 32 << 20;
/// A reservation that its task has filled grows by one part in this many.
pub(crate) const RESERVATION_STEP_DIVISOR: u64 = 4;
/// A task that gives up for want of memory is run again with this many times as much.
pub(crate) const RESERVATION_GROWTH: u64 = 4;
/// An executor that has had no task for this long is ended.
pub(crate) const IDLE_EXECUTOR_LASTS: u64 = 200;
/// One part in this many of the room for summaries is shared evenly among the planners.
pub(crate) const GUARANTEED_ROOM_DIVISOR: u64 = 4;
/// A job's passes may sink it by this many levels before it loses its place on the disks.
pub(crate) const LEVELS_KEPT_ON_DISK: u32 = 2;
/// A job waits for the room of a better one, unless that came this many jobs later.
pub(crate) const LATER_JOBS_AWAITED: u64 = 16;
/// It waits until it is this old. Then it makes do with what is left whenever it is starved.
pub(crate) const ROOM_AWAITED: u64 = 6000;
/// A job whose summaries do not fit lets those catch up that came within this long of it.
pub(crate) const COME_TOGETHER_WITHIN: u64 = 600;
/// A job that has had no room for its next epoch for this long is starved, and is given that epoch.
pub(crate) const STARVED_AFTER: u64 = 100;
/// So many jobs that only wait for another's replay take one place in the queue.
pub(crate) const JOINERS_PER_PLACE: usize = 32;
/// Of one series' queries that are wide at both ends, this many run their own passes at a time.
pub(crate) const WIDE_PASSES_AT_ONCE: usize = 8;

// Epochs.

/// A pass that dies out early waits for at most this many instructions to be replayed.
pub(crate) const EPOCH_INSTRUCTIONS_MAX: u64 = 6_000_000_000;
/// Beyond so many cores, a run is replayed only on as many as would each log for this long. Every epoch costs the store a
/// restore, and every later pass a hop (`journal/hundred-workers.md`).
pub(crate) const CORES_ALWAYS_USED: u64 = 32;
pub(crate) const EPOCH_LASTS_MIN: Duration = Duration::from_millis(250);
/// However long a run claims to be, it is planned in no more epochs than this.
pub(crate) const PLANNED_EPOCHS_MAX: u64 = 1 << 14;
/// Epochs between two checkpoints each replay plainly from the first, so more would add more work
/// than they share out.
pub(crate) const EPOCHS_PER_CHECKPOINT_MAX: u64 = 8;
/// Epochs that start at checkpoints spare the plain replay, so they may be this much longer.
pub(crate) const ALIGNMENT_ALLOWANCE: f64 = 1.15;
/// How many times faster plain replay is than logging (`journal/shorter-native-code.md`).
pub(crate) const PLAIN_SPEEDUP: f64 = 2.5;
/// What restoring a checkpoint is taken to cost until it has been measured.
pub(crate) const FIRST_RESTORE_ESTIMATE: f64 = 4.0;
/// A replay's pace is an average in which each tick weighs this much less than the next.
pub(crate) const PACE_DECAY: f64 = 0.9;
/// The first ticks of a replay are slow, so its pace is not told until they weigh this much together.
pub(crate) const PACE_TICKS_MIN: f64 = 2.5;
/// A replay is not split unless that should end it this much sooner.
pub(crate) const SPLIT_GAIN_MIN: f64 = 2.0;
/// A worker has this long to confirm a split or to start a replay, before it counts as unable to.
pub(crate) const CONFIRMATION_LASTS: u64 = 3;
/// A replay that stands still for this many times a usual restore is started again elsewhere.
pub(crate) const STALL_FACTOR: f64 = 2.5;
/// A worker whose replays are this many times slower than the median is given nobody's tail.
pub(crate) const SLOW_WORKER_FACTOR: f64 = 2.5;
/// Idle cores share a lost epoch in at most this many parts. More would mostly add plain replay.
pub(crate) const EPOCHS_PER_LOST_EPOCH_MAX: f64 = 6.0;
/// A summary is expected to be this much larger than the series' average for its length.
pub(crate) const SUMMARY_SIZE_MARGIN: f64 = 1.05;
/// How many restores a planner judges by, and how many moves it can show.
pub(crate) const RESTORES_REMEMBERED: usize = 1024;
pub(crate) const MOVES_REMEMBERED: usize = 1024;
/// With no news of its own, a job is planned at about this many of its epochs for each tick.
pub(crate) const CELLS_PLANNED_PER_TICK: usize = 512;
/// One task takes at most this many epochs, so that later stages can follow.
pub(crate) const EPOCHS_PER_TASK_MAX: usize = 32;
/// A narrow query has seeds in few epochs, so its launches are grouped as if for this many tasks.
pub(crate) const NARROW_LAUNCHES_MAX: u64 = 4 * INTERACTIVE_EVENTS_MAX;
/// A job keeps this many tasks for each core at a worker, so that no core waits for a message.
pub(crate) const TASKS_PER_CORE: usize = 2;

// Handovers.

/// One worker is given at most this many visits of a job ahead of their chain, which bounds its orders.
pub(crate) const VISITS_AHEAD_MAX: usize = 16;
/// The first visits of a narrow query cross only this many epochs, so that a slow chain shows early.
pub(crate) const FIRST_VISIT_EPOCHS: usize = 2;
/// The end of a visit that costs less than this is reported only with the next tick's news.
pub(crate) const ROUTINE_VISIT_COST_MAX: Duration = Duration::from_millis(20);
/// A worker keeps this many handovers whose next visits it has not been told of.
pub(crate) const EARLY_HANDOVERS_MAX: usize = 256;
/// A connection to the next worker is taken to stay open for this long.
pub(crate) const GREETING_LASTS: u64 = 300;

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
pub(crate) const SCOUTED_SERIES_REMEMBERED: usize = 1024;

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
/// A bookmark is made after this long, and one tick later for each so many bytes of the last.
pub(crate) const BOOKMARK_PERIOD: u64 = 15;
pub(crate) const BOOKMARK_BYTES_PER_TICK: u64 = 2 << 20;
/// So many workers take turns to hold one.
pub(crate) const BOOKMARK_HOLDERS: usize = 3;
/// A worker keeps it for this long after the query last had a client, which is longer than a coordinator's lease.
pub(crate) const BOOKMARK_LASTS: u64 = 130;
/// Scouts and links leave their waypoints with as many workers. They travel in messages, so larger ones are not made.
pub(crate) const WAYPOINT_BYTES_MAX: u64 = INLINE_INPUTS_BYTES_MAX;
/// Going forward, a bookmark has the rows before it only while they take no more than this, as sets.
pub(crate) const KEPT_ROWS_BYTES_MAX: u64 = 64 << 20;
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

// Answers and messages.

/// The roles of one peer settle within a few rounds of messages. This many mean a bug.
pub(crate) const ROUNDS_PER_STEP_MAX: usize = 10_000;
/// The usual [`Limits::planning_work_per_step`](crate::Limits), which takes a few milliseconds.
pub(crate) const PLANNING_WORK_PER_STEP: u64 = 50_000;
/// A message, or a task from its order to its end, costs a planner about as much as planning this many epochs.
pub(crate) const WORK_PER_MESSAGE: u64 = 30;
pub(crate) const WORK_PER_TASK: u64 = 60;
/// The usual [`Limits::unread_text_bytes`](crate::Limits).
pub(crate) const UNREAD_TEXT_BYTES: u64 = 64 << 20;
/// A job whose client has had text to take for this long goes behind all others.
pub(crate) const READER_AWAITED: u64 = 20;
/// Ranges of a linked query that have more text than may wait unread are made this many times shorter.
pub(crate) const RANGE_SHRINK_FACTOR: u64 = 4;
/// Each reads the history of its running totals again, so one part is cut into no more than this many.
pub(crate) const RANGES_PER_PART_MAX: u64 = 64;
/// A status lists at most this many parts of an answer, and holds about this much of their text.
pub(crate) const PARTS_PER_STATUS_MAX: usize = 256;
pub(crate) const TEXT_PER_STATUS_MAX: u64 = 256 << 10;
/// A job's trace keeps its first events, up to this many.
pub(crate) const TRACE_ENTRIES_MAX: usize = 50_000;
pub(crate) const TRACE_ENTRIES_PER_STATUS_MAX: usize = 4096;

/// A question that reads the graph first gets a byte of memory for this many of the instructions that it
/// logs. The routing server's summaries take a byte for eleven, and its logger needs as much again.
pub(crate) const QUESTION_INSTRUCTIONS_PER_BYTE: u64 = 4;

const _: () = {
    assert!(SURVEY_LASTS < SUSPECT_AFTER, "a survey must not wait for a verdict on the silent");
    assert!(
        2 * STARVED_SUSPECT_AFTER + SURVEY_LASTS < ORPHAN_LASTS,
        "a successor must find the work"
    );
    assert!(CONFIRMATION_LASTS < SUSPECT_AFTER);
};
