//! The constants of the scheduling policy, which `docs/internals/scheduling.md` states on one page.
//! `journal/third-scheduler.md` has the measurements behind them. Times are in ticks unless their type says otherwise.

use std::time::Duration;

use crate::tuning::SHARES_PER_CORE;

// Order: the smallest job first.

/// A job is a lookup for as long as it is expected to cost less CPU time than this.
pub(crate) const LOOKUP_COST_MAX: Duration = Duration::from_secs(1);
/// Any other job sinks a level once it needs all its cores for this long, and again each time that grows by the factor.
pub(crate) const FIRST_LEVEL_LASTS: Duration = Duration::from_secs(2);
pub(crate) const LEVEL_FACTOR: u64 = 4;
/// A job that is no ordinary narrow query counts as this many times its size.
pub(crate) const WIDE_PENALTY: f64 = 16.0;

// Shares: what an overtaken job keeps.

/// On average, later jobs may take this part of the core time that an earlier job wants.
pub(crate) const OVERTAKING_SHARE: f64 = 0.45;
/// They keep this part during a turn of a bulk query or a link, which a long task can prolong.
pub(crate) const SHARE_BESIDE_SMALL_TURN: f64 = 0.75;
/// They may be ahead of that average by this many ticks.
pub(crate) const OVERTAKING_CREDIT: f64 = 20.0;
/// A turn takes new tasks until it has run for this long while others wait.
pub(crate) const TURN_LASTS: u64 = 20;
/// A task that can neither end nor seal prolongs a turn to this. That doubles whenever such a task is killed afterwards.
pub(crate) const TURN_LASTS_MAX: u64 = 100;
/// While nobody is refused, a wide query takes no turn until it is as old as its size counts, or this old.
pub(crate) const PATIENCE_MAX: u64 = 1200;
/// Bulk queries and links together wait this many ticks for each tick of their turns.
pub(crate) const SMALL_SHARE_DIVISOR: i64 = 12;
/// In one tick of this many, short tasks go first.
pub(crate) const SHORT_TASKS_FIRST_EVERY: u64 = 16;
/// A job is due a turn once it has lost memory to others in this many ticks.
pub(crate) const PREEMPTIONS_PER_TURN: u32 = 3;

/// What a task gets once it has outgrown `had_bytes`, on a worker that can give a task `all_bytes`. It tries the most
/// that leaves room for another job's replay before it takes more, since quick queries must then wait for it.
pub(crate) fn next_reservation(had_bytes: u64, wanted_bytes: u64, all_bytes: u64) -> u64 {
    let harmless = all_bytes - all_bytes / SHARES_PER_CORE * (SHARES_PER_CORE - 1) / 2;
    if had_bytes < harmless { wanted_bytes.min(harmless) } else { wanted_bytes }
}

// Admission: a short queue, in which refusals take places.

/// How many jobs of one kind may wait for cores.
pub(crate) const QUEUE_PLACES: usize = 6;
/// The same in a burst, or while a query is late. An incident concerns three recordings, of which one has the cores.
pub(crate) const SHORT_QUEUE_PLACES: usize = 2;
/// Long reads are too few to fill a queue soon. So it is overload too if a read waits beside this many for as long as a trial
/// may last, or beside more for less. One that came at the same moment counts twice.
pub(crate) const CROWD: usize = 5;
pub(crate) const REFUSALS_REMEMBERED: usize = 8;
/// The cost of a read that waits for its graph is taken from about this many earlier ones.
pub(crate) const READS_AVERAGED: u32 = 8;
/// Such a read gives its place up this long before its booking ends, or the cores would be unbooked until the next one comes.
pub(crate) const BOOKED_AHEAD: u64 = 2;
/// The reads that have waited for a graph together should end within this long, as a follower is no further behind.
pub(crate) const BOOKED_READS_LAST: u64 = 80;
/// A query is late once later jobs have taken over this part of its time.
pub(crate) const LATE_FROM: f64 = 0.0625;
/// While there are refusals, or a crowd waits, a trial ends after this much CPU time. Otherwise it may cost what a lookup does.
pub const SHORT_TRIAL_COST: Duration = Duration::from_millis(30);
/// No trial lasts longer than this, and a queue that is idle for this long forgets its refusals.
pub(crate) const TRIAL_LASTS_MAX: u64 = 40;
/// A user who asks within this long of an earlier job or refusal *keeps asking*.
pub(crate) const ASKS_AGAIN_WITHIN: u64 = 5;
