//! When to take checkpoints. It depends on the run alone, so the same run gives the same bytes.

use std::{num::NonZeroU64, time::Duration};

use contrail_machine::{Address, Event, InstructionCount, Observer, RANDOM_CHANNEL, Time};

use crate::manifest::MAX_CHECKPOINT_GAP;

pub(super) const DEFAULT_SPAN: Duration = Duration::from_secs(30);
/// A first question replays from a checkpoint to the write that it looks for, a few times in a row. So
/// its wait follows this, until restores outweigh the replay (`journal/checkpoint-spacing.md`).
pub const CHECKPOINT_INSTRUCTIONS: u64 = 1 << 30;

/// Up to this many checkpoints are taken exactly as asked.
const MAX_EXACT_CHECKPOINTS: usize = 100_000;
/// Beyond that, the least gap between two doubles after each this many, so that no cadence can
/// make the manifest too large.
const CHECKPOINTS_PER_DOUBLING: usize = 4096;

/// A continuous recorder saves the run at each of this many checkpoints: eleven days of them at one
/// in 30 s. Each save adds about 350 bytes to the manifest, so later ones thin out.
pub(super) const MAX_EXACT_SAVES: usize = 1 << 15;
/// It also saves the run in this many silences. Beyond that, the wait doubles after each this many, so
/// that no traffic can make more lengths than a catalog takes.
const MAX_PROMPT_SILENCES: usize = 1 << 15;
const SILENCES_PER_DOUBLING: usize = 1024;

/// A piped run that is not continuous saves a length whenever it has stored this much more, since
/// chunks leave a spool only with a length.
pub(super) const MAX_UNSAVED_BYTES: u64 = 256 << 20;

const MIN_INTERIM_SPAN: Duration = Duration::from_secs(1);
/// Each interim save writes a whole manifest, and those may take this much of the disk's work.
const INTERIM_MANIFEST_BYTES_PER_SECOND: u64 = 2 << 20;

/// How long after a save the next interim save is due. How long a save took must not count, since a
/// kill is likeliest on a machine that is in trouble.
pub(super) fn interim_span(manifest_bytes: u64) -> Duration {
    let for_the_disk = Duration::from_secs(manifest_bytes / INTERIM_MANIFEST_BYTES_PER_SECOND);
    for_the_disk.clamp(MIN_INTERIM_SPAN, DEFAULT_SPAN)
}

/// Whether a continuous recorder saves the run at the checkpoint that makes `count` in all.
pub(super) fn saves_at(count: usize, max_exact_saves: usize) -> bool {
    count.is_multiple_of(count.div_ceil(max_exact_saves).next_power_of_two())
}

/// By how much the wait for a save is stretched, after saves in `count` silences.
pub(super) fn silence_slowdown(count: usize) -> u32 {
    1 << count.saturating_sub(MAX_PROMPT_SILENCES).div_ceil(SILENCES_PER_DOUBLING).min(31)
}

/// By how much a span of the host's time is stretched after `count` checkpoints.
pub(super) fn slowdown(count: usize) -> u32 {
    1 << count.saturating_sub(MAX_EXACT_CHECKPOINTS).div_ceil(CHECKPOINTS_PER_DOUBLING).min(31)
}

/// Whatever it says, checkpoints are at most 2^35 instructions apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cadence {
    /// At each multiple of this many instructions.
    Instructions(NonZeroU64),
    /// At each multiple of `max_instructions`, so that a busy run is cut evenly. Between those,
    /// whenever the run's own clock has passed another `span`, but no sooner than `min_instructions`
    /// after the last checkpoint, which keeps an idle guest from filling the store.
    Time { span: Duration, min_instructions: u64, max_instructions: u64 },
}

/// Watches the run's clock, and pauses the machine when a span has passed.
#[derive(Debug)]
pub(super) struct Schedule {
    min_gap: u64,
    max_gap: u64,
    span_nanoseconds: Option<u64>,
    /// The next checkpoint comes no earlier than this,
    earliest: u64,
    /// and no later than this.
    latest: u64,
    now: Time,
    /// When the current span ends, or `None` before the first message.
    deadline: Option<Time>,
    rang: bool,
    /// The most that were ever listed. Retention makes the count fall.
    most_checkpoints: usize,
}

impl Cadence {
    /// With at least a million instructions between checkpoints, unless a multiple of
    /// [`CHECKPOINT_INSTRUCTIONS`] comes sooner.
    pub fn time(span: Duration) -> Cadence {
        let max_instructions = CHECKPOINT_INSTRUCTIONS;
        Cadence::Time { span, min_instructions: 1_000_000, max_instructions }
    }

    /// Near [`CHECKPOINT_INSTRUCTIONS`], and such that maps and checkpoints begin together.
    pub(super) fn map_instructions(self) -> NonZeroU64 {
        let gap = Schedule::new(self).max_gap;
        let instructions = match gap < CHECKPOINT_INSTRUCTIONS {
            true => CHECKPOINT_INSTRUCTIONS / gap * gap,
            false => gap,
        };
        NonZeroU64::new(instructions).expect("no gap is empty")
    }
}

impl Default for Cadence {
    fn default() -> Cadence {
        Cadence::time(DEFAULT_SPAN)
    }
}

impl Schedule {
    pub(super) fn new(cadence: Cadence) -> Schedule {
        let (min_gap, max_gap, span_nanoseconds) = match cadence {
            Cadence::Instructions(count) => (count.get(), count.get(), None),
            Cadence::Time { span, min_instructions, max_instructions } => {
                let nanoseconds = span.as_nanos().clamp(1, u64::MAX.into()) as u64;
                let min_gap = min_instructions.max(1);
                (min_gap, max_instructions.max(min_gap), Some(nanoseconds))
            }
        };
        let [min_gap, max_gap] = [min_gap, max_gap].map(|gap| gap.min(MAX_CHECKPOINT_GAP));
        Schedule {
            min_gap,
            max_gap,
            span_nanoseconds,
            earliest: min_gap,
            latest: max_gap,
            now: Time(0),
            deadline: None,
            rang: false,
            most_checkpoints: 0,
        }
    }

    pub(super) fn latest(&self) -> InstructionCount {
        InstructionCount(self.latest)
    }

    pub(super) fn is_due(&self, at: InstructionCount) -> bool {
        self.rang || at >= self.latest()
    }

    pub(super) fn put_off(&mut self, until: InstructionCount) {
        (self.earliest, self.latest, self.rang) = (until.0, until.0, false);
    }

    /// The checkpoint at `at` has been taken, and makes `count` in all.
    pub(super) fn taken(&mut self, at: InstructionCount, count: usize) {
        if count > self.most_checkpoints
            && count >= MAX_EXACT_CHECKPOINTS
            && (count - MAX_EXACT_CHECKPOINTS).is_multiple_of(CHECKPOINTS_PER_DOUBLING)
        {
            self.min_gap = (self.min_gap * 2).min(MAX_CHECKPOINT_GAP);
            self.max_gap = self.max_gap.max(self.min_gap);
        }
        self.most_checkpoints = self.most_checkpoints.max(count);
        self.earliest = at.0.saturating_add(self.min_gap);
        self.latest = (at.0 + 1).next_multiple_of(self.max_gap);
        self.rang = false;
        if let (Some(span), Some(deadline)) = (self.span_nanoseconds, &mut self.deadline) {
            // A checkpoint that comes before the span's end begins a new span.
            let late = self.now.0.saturating_sub(deadline.0);
            deadline.0 = (self.now.0 - late % span).saturating_add(span);
        }
    }
}

impl Observer for Schedule {
    fn input(&mut self, event: &Event, _buffer: Address, _bytes: &[u8]) {
        if let Some(span) = self.span_nanoseconds
            && event.channel < RANDOM_CHANNEL
        {
            self.now = event.time;
            let deadline = *self.deadline.get_or_insert(Time(self.now.0.saturating_add(span)));
            self.rang = self.now >= deadline && event.instruction.0 + 1 >= self.earliest;
        }
    }

    fn wants_pause(&self) -> bool {
        self.rang
    }
}
