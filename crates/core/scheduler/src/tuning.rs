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
/// A worker that cannot reach other nodes is left out for this long, and longer each time.
pub(crate) const FIRST_EXCLUSION: u64 = 60;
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
pub const INDEX_COST_FACTOR: f64 = 5.0;
/// A series' cost is believed once its replays have logged for this long each. They start slowly.
pub(crate) const LOGGING_MEASURED_AFTER: u64 = 10;

/// A node remembers what the forecast tasks of so many series have cost.
pub(crate) const SERIES_COSTS_REMEMBERED: usize = 1024;

// Cores and memory.

/// A replay that must give up its memory has this long to begin sealing.
pub(crate) const YIELDING_LASTS_MAX: u64 = 20;
/// One part in this many of the pool is for lookups alone.
pub(crate) const LOOKUP_POOL_DIVISOR: u64 = 8;
/// Lookups mostly wait for the store, so they have places of their own beside the cores.
pub const LOOKUPS_PER_CORE: usize = 4;
/// A pass usually reserves one share of the pool. A replay or a wide read reserves all the others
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
/// A series claims this many times a worker's even part of what it has yet to seal, since replays move and workers are lost.
pub(crate) const ROOM_CLAIM_MARGIN: f64 = 2.0;
/// What a replay is taken to seal until it has been measured. The routing server seals 25 to 35 MB a second.
pub(crate) const USUAL_SUMMARY_BYTES_PER_SECOND: f64 = 35e6;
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
pub const EPOCH_INSTRUCTIONS_MAX: u64 = 6_000_000_000;
/// Beyond so many cores, a run is replayed only on as many as would each log for this long. Every epoch costs the store a
/// restore, and every later pass a hop (`journal/hundred-workers.md`).
pub(crate) const CORES_ALWAYS_USED: u64 = 32;
pub(crate) const EPOCH_LASTS_MIN: Duration = Duration::from_millis(250);
/// On fewer cores that holds too, and splits count their cost, if one core would log the run for this long.
pub(crate) const LONG_RUN_LASTS_MIN: Duration = Duration::from_secs(200);
/// However long a run claims to be, it is planned in no more epochs than this.
pub(crate) const PLANNED_EPOCHS_MAX: u64 = 1 << 14;
/// Epochs between two checkpoints each replay plainly from the first, so more would add more work
/// than they share out.
pub(crate) const EPOCHS_PER_CHECKPOINT_MAX: u64 = 8;
/// Epochs that start at checkpoints spare the plain replay, so they may be this much longer.
pub(crate) const ALIGNMENT_ALLOWANCE: f64 = 1.15;
/// How many times faster plain replay is than logging (`journal/shorter-native-code.md`).
pub const PLAIN_SPEEDUP: f64 = 2.5;
/// What restoring a checkpoint is taken to cost until it has been measured.
pub(crate) const FIRST_RESTORE_ESTIMATE: f64 = 4.0;
/// A replay's pace is an average in which each tick weighs this much less than the next.
pub(crate) const PACE_DECAY: f64 = 0.9;
/// The first ticks of a replay are slow, so its pace is not told until they weigh this much together.
pub(crate) const PACE_TICKS_MIN: f64 = 2.5;
/// A replay is not split unless that should end it this much sooner.
pub(crate) const SPLIT_GAIN_MIN: f64 = 2.0;
/// In a long run, a replay costs about a core-second before it logs at full pace, mostly for compiling the guest.
pub(crate) const WARM_UP_LASTS: f64 = 10.0;
/// Each tail that is split off costs every later pass this long, for two more handovers.
pub(crate) const SPLIT_COST: f64 = 0.3;
/// A worker has this long to confirm a split or to start a replay, before it counts as unable to.
pub(crate) const CONFIRMATION_LASTS: u64 = 3;
/// In a long run, a replay that waits for a core is moved only once others have been idle for this long.
pub(crate) const WAITING_REPLAY_MOVED_AFTER: u64 = 15;
/// A replay that stands still for this many times a usual restore is started again elsewhere.
pub const STALL_FACTOR: f64 = 2.5;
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
pub(crate) const EPOCHS_PLANNED_PER_TICK: usize = 512;
/// A job keeps this many tasks for each core at a worker, so that no core waits for a message.
pub const TASKS_PER_CORE: usize = 2;

/// Each time that a task over one epoch fits nowhere, the next replay there has one part in this many of its memory.
pub(crate) const DIVISION_FACTOR: usize = 4;
/// A task that still does not fit needs the memory for what it carries, or for a single event.
pub(crate) const DIVISIONS_MAX: u32 = 5;

// Handovers.

/// The end of a visit that costs less than this is reported only with the next tick's news.
pub(crate) const ROUTINE_VISIT_COST_MAX: Duration = Duration::from_millis(20);
/// A worker keeps this many handovers whose next visits it has not been told of.
pub(crate) const EARLY_HANDOVERS_MAX: usize = 256;
/// A connection to the next worker is taken to stay open for this long.
pub(crate) const GREETING_LASTS: u64 = 300;

// Savepoints.

/// A job's savepoint is sent this often, to so many workers and to those that have its files.
pub const SAVEPOINT_PERIOD: u64 = 15;
pub const SAVEPOINT_HOLDERS: usize = 3;
/// A worker keeps it for this long after the query last had a client, which is longer than a coordinator's lease.
pub(crate) const SAVEPOINT_LASTS: u64 = 130;
/// The usual [`Limits::kept_rows_bytes`](crate::Limits), as sets.
pub const KEPT_ROWS_BYTES_MAX: u64 = 64 << 20;

// Answers and messages.

/// The roles of one peer settle within a few rounds of messages. This many mean a bug.
pub(crate) const ROUNDS_PER_STEP_MAX: usize = 10_000;
/// The usual [`Limits::planning_work_per_step`](crate::Limits), which takes a few milliseconds.
pub(crate) const PLANNING_WORK_PER_STEP: u64 = 50_000;
/// A message, or a task from its order to its end, costs a planner about as much as planning this many epochs.
pub(crate) const WORK_PER_MESSAGE: u64 = 30;
pub(crate) const WORK_PER_TASK: u64 = 60;
/// One message has no more savepoints or bulky tasks once it has this much of them.
pub(crate) const BULKY_BYTES_PER_MESSAGE: usize = 512 << 10;
/// The usual [`Limits::unread_text_bytes`](crate::Limits).
pub(crate) const UNREAD_TEXT_BYTES: u64 = 64 << 20;
/// A job whose client has had text to take for this long goes behind all others.
pub(crate) const READER_AWAITED: u64 = 20;
/// A status lists at most this many parts of an answer, and holds about this much of their text.
pub const PARTS_PER_STATUS_MAX: usize = 256;
pub const TEXT_PER_STATUS_MAX: u64 = 256 << 10;
/// A job's trace keeps its first events, up to this many.
pub(crate) const TRACE_ENTRIES_MAX: usize = 50_000;
pub(crate) const TRACE_ENTRIES_PER_STATUS_MAX: usize = 4096;

const _: () = {
    assert!(SURVEY_LASTS < SUSPECT_AFTER, "a survey must not wait for a verdict on the silent");
    assert!(
        2 * STARVED_SUSPECT_AFTER + SURVEY_LASTS < ORPHAN_LASTS,
        "a successor must find the work"
    );
    assert!(CONFIRMATION_LASTS < SUSPECT_AFTER);
};
