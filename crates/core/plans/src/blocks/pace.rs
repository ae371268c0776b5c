//! How long an interval should be, and how many should be under way, by what the sweeps so far have cost.

use contrail_machine::Span;
use contrail_scheduler::{Direction, Layout, TICK};

use super::tasks::{MadeNote, SweptNote};
use crate::tuning::{
    BLOCK_MEMORY_FILLED, FIRST_BLOCK_BYTES_EACH, FIRST_SWEEP_WINDOW, HANDOVER_LASTS,
    SWEEP_PACE_DECAY, SWEEP_WINDOW_MARGIN, SWEEP_WINDOW_MIN,
};

#[derive(Debug, Default)]
pub(super) struct Pace {
    /// The bytes of blocks for each instruction. It rises at once, and falls slowly.
    bytes_each: Option<f64>,
    /// Decaying sums over the finished sweeps.
    instructions: f64,
    making_seconds: f64,
    chain_seconds: f64,
}

impl Pace {
    pub(super) fn note_made(&mut self, made: &MadeNote) {
        let new = made.block_bytes as f64 / made.instructions.max(1) as f64;
        let kept = self.bytes_each.map_or(0.0, |old| new + (old - new) * SWEEP_PACE_DECAY);
        self.bytes_each = Some(new.max(kept));
    }

    pub(super) fn note_swept(&mut self, made: &MadeNote, swept: &SweptNote) {
        let add = |sum: &mut f64, more: f64| *sum = *sum * SWEEP_PACE_DECAY + more;
        add(&mut self.instructions, made.instructions as f64);
        add(&mut self.making_seconds, made.took.as_secs_f64());
        add(&mut self.chain_seconds, swept.took.saturating_add(HANDOVER_LASTS).as_secs_f64());
    }

    /// How many sweeps must be under way, for each to have its blocks by the time that the frontier comes.
    pub(super) fn window(&self) -> usize {
        if self.chain_seconds == 0.0 {
            return FIRST_SWEEP_WINDOW;
        }
        let feeding = SWEEP_WINDOW_MARGIN * self.making_seconds / self.chain_seconds;
        (feeding as usize).saturating_add(SWEEP_WINDOW_MIN)
    }

    /// How many instructions' blocks fit.
    pub(super) fn instructions_within(&self, block_bytes: u64) -> u64 {
        let bytes_each = self.bytes_each.unwrap_or(FIRST_BLOCK_BYTES_EACH);
        ((block_bytes as f64 * BLOCK_MEMORY_FILLED / bytes_each) as u64).max(1)
    }

    /// `None` until a sweep has ended.
    pub(super) fn ticks_to_make(&self, span: Span) -> Option<f64> {
        let seconds = self.making_seconds / self.instructions * span.len() as f64;
        (self.instructions > 0.0).then(|| seconds / TICK.as_secs_f64())
    }
}

/// The part of `span` that a pass crosses first, of at most `len_max`.
///
/// It ends at a checkpoint if there is one within reach, so that no interval has to replay plainly up to its start.
/// Otherwise the stretch up to the next checkpoint is divided evenly.
pub(super) fn first_piece(span: Span, direction: Direction, len_max: u64, layout: &Layout) -> Span {
    let entry = direction.entry(span).0;
    let len = match layout.fixed_stride.map(|stride| stride.max(1)) {
        Some(stride) if direction == Direction::Forward => stride - entry % stride,
        Some(stride) => (entry - 1) % stride + 1,
        None => {
            let inner = layout.checkpoints.iter().filter(|&&at| span.start < at && at < span.end);
            let ends = inner.map(|at| at.0.abs_diff(entry)).chain([span.len()]);
            let nearest = ends.clone().min().expect("the span has an end");
            let even = nearest.div_ceil(nearest.div_ceil(len_max));
            ends.filter(|&len| len <= len_max).max().unwrap_or(even)
        }
    };
    let len = len.min(len_max).min(span.len());
    match direction {
        Direction::Forward => Span::new(entry, entry + len),
        Direction::Backward => Span::new(entry - len, entry),
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use contrail_machine::InstructionCount;

    use super::*;

    #[test]
    fn an_interval_ends_at_the_furthest_checkpoint_within_reach_or_divides_the_way_to_the_next() {
        let checkpoints = [0, 100, 200, 300].map(InstructionCount).to_vec();
        let layout = Layout { checkpoints, ..Layout::default() };
        let cut = |direction, len_max| first_piece(Span::new(10, 390), direction, len_max, &layout);
        assert_eq!(cut(Direction::Forward, 250), Span::new(10, 200));
        assert_eq!(cut(Direction::Forward, 40), Span::new(10, 40));
        assert_eq!(cut(Direction::Backward, 250), Span::new(200, 390));
        assert_eq!(cut(Direction::Backward, 80), Span::new(345, 390));
        assert_eq!(cut(Direction::Backward, 1000), Span::new(10, 390));
    }

    #[test]
    fn a_slower_chain_is_fed_by_fewer_cores() {
        let window = |chain_millis| {
            let (mut pace, took) = (Pace::default(), Duration::from_secs(10));
            let swept = SweptNote { took: Duration::from_millis(chain_millis), has_findings: true };
            pace.note_swept(&MadeNote { instructions: 1, block_bytes: 1, took }, &swept);
            pace.window()
        };
        assert!((10..20).contains(&window(1000)) && (100..200).contains(&window(100)));
    }
}
