//! Where to cut a run that nobody has sealed.
//!
//! Each core gets one epoch if it can, since every cut adds a restore, a summary and a hop, and
//! idle cores even out the rest as it happens. The cuts depend on the recording and the cores, and
//! hardly on the query, so that different queries cut alike.

use contrail_machine::{InstructionCount, Span};

use super::Layout;
use crate::forecast::PLAIN_SPEEDUP;

pub(super) enum Grid {
    Fixed {
        stride: u64,
        end: InstructionCount,
    },
    /// Ascending, from 0 to the end of the run.
    Cuts(Vec<InstructionCount>),
}

/// Divides a part of the run into epochs that take equally long, plain replay included.
pub(super) struct Cutter<'a> {
    region: Span,
    checkpoints: &'a [InstructionCount],
    shortest: u64,
}

/// What a pass that dies out early may have to wait for, in instructions.
const LONGEST_EPOCH: u64 = 6_000_000_000;
/// Each epoch between two checkpoints replays plainly from the first, so more would add more work
/// than they share out.
const MOST_EPOCHS_PER_CHECKPOINT: u64 = 8;
/// Epochs that start at checkpoints spare the plain replay, so they may be this much longer.
const ALIGNMENT_ALLOWANCE: f64 = 1.1;
/// How often the epochs around a short span are divided again.
const MOST_REFINEMENTS: usize = 4;

impl Grid {
    pub(super) fn new(layout: &Layout, span: Span, cores: u64) -> Grid {
        let Layout { instructions: end, ref checkpoints, fixed_stride } = *layout;
        if let Some(stride) = fixed_stride {
            return Grid::Fixed { stride: stride.max(1), end };
        }
        let divide = |region, count| Cutter::new(region, checkpoints).divide(count);

        let waves = end.0.div_ceil(cores * LONGEST_EPOCH);
        let mut cuts = divide(Span::new(0, end.0), cores * waves);
        for _ in 0..MOST_REFINEMENTS {
            let first = cuts.partition_point(|&cut| cut <= span.start) - 1;
            let last = cuts.partition_point(|&cut| cut < span.end.min(end));
            if 2 * (last - first) as u64 > cores {
                break;
            }
            cuts.splice(first..=last, divide(Span { start: cuts[first], end: cuts[last] }, cores));
        }
        Grid::Cuts(cuts)
    }

    pub(super) fn cell_at(&self, at: InstructionCount) -> Span {
        match self {
            Grid::Fixed { stride, end } => {
                let start = at.0 - at.0 % stride;
                Span::new(start, start.saturating_add(*stride).min(end.0))
            }
            Grid::Cuts(cuts) => {
                let after = cuts.partition_point(|&cut| cut <= at).min(cuts.len() - 1);
                Span { start: cuts[after - 1], end: cuts[after] }
            }
        }
    }
}

impl<'a> Cutter<'a> {
    pub(super) fn new(region: Span, checkpoints: &'a [InstructionCount]) -> Cutter<'a> {
        let before_end = checkpoints.partition_point(|&checkpoint| checkpoint < region.end);
        let interval = region.end.0 / before_end.max(1) as u64;
        let shortest = (interval / MOST_EPOCHS_PER_CHECKPOINT).clamp(1, LONGEST_EPOCH);
        Cutter { region, checkpoints, shortest }
    }

    /// The ends of at most `count` epochs, the region's own two included.
    pub(super) fn divide(&self, count: u64) -> Vec<InstructionCount> {
        let [free, aligned] = [false, true].map(|align| self.least_effort(count, align));
        let align = aligned as f64 <= free as f64 * ALIGNMENT_ALLOWANCE;
        self.cuts(if align { aligned } else { free }, align).collect()
    }

    /// Effort is in instructions logged. It is found by halving, to within a hundredth.
    fn least_effort(&self, count: u64, align: bool) -> u64 {
        let (mut too_little, mut enough) = (0, self.region.end.0.saturating_mul(2));
        while enough - too_little > 1 + enough / 100 {
            let effort = too_little + (enough - too_little) / 2;
            match self.cuts(effort, align).nth(count as usize + 1) {
                None => enough = effort,
                Some(_) => too_little = effort,
            }
        }
        enough
    }

    fn cuts(&self, effort: u64, align: bool) -> impl Iterator<Item = InstructionCount> {
        let next = move |&at: &InstructionCount| {
            let lead_in = (at.0 - self.checkpoint_for(at).0) as f64 / PLAIN_SPEEDUP;
            let len = effort.saturating_sub(lead_in as u64).max(self.shortest);
            let limit = InstructionCount(at.0.saturating_add(len)).min(self.region.end);
            let checkpoint = self.checkpoint_for(limit);
            let cut = if align && checkpoint > at && limit < self.region.end {
                checkpoint
            } else {
                limit
            };
            (at < self.region.end).then_some(cut)
        };
        std::iter::successors(Some(self.region.start), next)
    }

    fn checkpoint_for(&self, at: InstructionCount) -> InstructionCount {
        let after = self.checkpoints.partition_point(|&checkpoint| checkpoint <= at);
        after.checked_sub(1).map_or(InstructionCount(0), |index| self.checkpoints[index])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const INTERVAL: u64 = 1_000_000_000;

    fn cuts(checkpoints: u64, span: Span, cores: u64) -> Vec<u64> {
        let layout = Layout {
            instructions: InstructionCount(checkpoints * INTERVAL),
            checkpoints: (0..checkpoints)
                .map(|number| InstructionCount(number * INTERVAL))
                .collect(),
            fixed_stride: None,
        };
        let Grid::Cuts(cuts) = Grid::new(&layout, span, cores) else { panic!("it is not fixed") };
        assert!(cuts.is_sorted_by(|earlier, later| earlier < later));
        cuts.into_iter().map(|cut| cut.0).collect()
    }

    #[test]
    fn a_few_more_cores_than_checkpoints_add_no_plain_replay() {
        let cuts = cuts(720, Span::new(0, 720 * INTERVAL), 800);
        assert_eq!(cuts, (0..=720).map(|number| number * INTERVAL).collect::<Vec<_>>());
    }

    #[test]
    fn an_epoch_that_is_further_from_its_checkpoint_is_shorter() {
        let cuts = cuts(4, Span::new(0, 4 * INTERVAL), 12);
        let lens: Vec<u64> = cuts.windows(2).map(|pair| pair[1] - pair[0]).collect();
        assert_eq!((lens.len(), cuts[3]), (12, INTERVAL));
        assert!(lens[0] > lens[1] && lens[1] > lens[2], "{lens:?}");
    }

    #[test]
    fn a_short_span_still_gets_most_of_the_cores() {
        let span = Span::new(50 * INTERVAL + 7, 58 * INTERVAL);
        let within =
            cuts(100, span, 16).into_iter().filter(|cut| (span.start.0..span.end.0).contains(cut));
        assert!((8..16).contains(&within.count()));
    }
}
