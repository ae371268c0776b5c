//! Gives hubs to the epochs of a replay that serves a whole series.

use contrail_machine::InstructionCount;
use contrail_scheduler::{Direction, TaskError};
use contrail_summary::{HubGuess, Logger, Stretch, Summary};

use super::Hubs;
use crate::{
    Job,
    tuning::{HUB_EPOCH_INSTRUCTIONS_PER_UNION, HUB_EPOCH_SAMPLES_MIN, HUB_EPOCH_UNIONS_MAX},
};

/// A replay of the job's recording, under its policy and with outputs as its sinks.
pub trait Guest {
    /// Replays plainly up to `at`.
    fn restore(&mut self, at: InstructionCount) -> Result<(), TaskError>;

    /// Logs one epoch, which [assumes](Logger::assume_hub) these words. It ends at `until`, or sooner if memory calls
    /// for that. Returns the logger, which is yet to be sealed, and that end.
    fn log(
        &mut self,
        hub: Vec<Stretch>,
        until: InstructionCount,
    ) -> Result<(&mut Logger, InstructionCount), TaskError>;
}

/// What one epoch of a replay leaves to the next. In a series without hubs it changes nothing.
#[derive(Debug)]
pub struct HubKeeper {
    direction: Option<Direction>,
    /// The next epoch's forward hub. Without one, that epoch is a sample.
    words: Vec<Stretch>,
    lead_end: Option<InstructionCount>,
    first_sample_len: u64,
    /// So many samples in a row have shown no hub. Each makes the next twice as long.
    failures: u32,
    hub_epoch_len: u64,
    /// While the present epoch has a forward hub.
    is_assuming: bool,
}

/// A lead-in is cut where this many sixteenths of it are left. Most guests show their hub in the first sample, and log
/// the others cheaply, which spreads it. A hub that dies out is replaced from the next.
const SAMPLES_END_WITH: [u64; 4] = [15, 12, 8, 0];

impl HubKeeper {
    /// Where the replay of a span that begins at `start` must be restored to.
    pub fn lead_in_start(job: &Job, start: InstructionCount) -> InstructionCount {
        InstructionCount(start.0.saturating_sub(job.lead_in())).max(job.layout.start).min(start)
    }

    /// Takes a guest from the start of its lead-in to `start`. What it logs there shows a forward hub, and is then dropped.
    /// `sample` does as [`Guest::log`], and then [`Logger::find_hub`].
    pub fn lead_in(
        job: &Job,
        start: InstructionCount,
        mut sample: impl FnMut(
            Vec<Stretch>,
            InstructionCount,
        ) -> Result<(HubGuess, InstructionCount), TaskError>,
    ) -> Result<HubKeeper, TaskError> {
        let (mut at, mut words) = (HubKeeper::lead_in_start(job, start), Vec::new());
        let (len, mut first_unions) = (start.0 - at.0, None);
        for end in SAMPLES_END_WITH.map(|left| InstructionCount(start.0 - len * left / 16)) {
            while at < end {
                let guess;
                (guess, at) = sample(words, end)?;
                words = guess.words;
                first_unions.get_or_insert(guess.unions);
            }
        }
        let lead_end = if let Hubs::Used { lead_end } = job.hubs { Some(lead_end) } else { None };
        let (direction, first_sample_len) = (job.series.hubs, job.sample_len().div_ceil(2));
        let hub_epoch_len = (first_unions.unwrap_or(0) * HUB_EPOCH_INSTRUCTIONS_PER_UNION)
            .max(HUB_EPOCH_SAMPLES_MIN * job.sample_len());
        Ok(HubKeeper {
            direction,
            words,
            lead_end,
            first_sample_len,
            failures: 0,
            hub_epoch_len,
            is_assuming: false,
        })
    }

    /// Where the next epoch ends, if no later than `cut`. One ends with the job's lead, so that the job has little to log again.
    pub fn cut(&self, start: InstructionCount, cut: InstructionCount) -> InstructionCount {
        let len = match self.words.is_empty() {
            true => self.first_sample_len.saturating_mul(2_u64.saturating_pow(self.failures)),
            false => self.hub_epoch_len,
        };
        let own_end = (self.direction == Some(Direction::Forward))
            .then(|| InstructionCount(start.0.saturating_add(len)));
        self.lead_end.filter(|&end| end > start).into_iter().chain(own_end).fold(cut, Ord::min)
    }

    /// What the next epoch is to [assume](Logger::assume_hub).
    pub fn take_words(&mut self) -> Vec<Stretch> {
        self.is_assuming = !self.words.is_empty();
        std::mem::take(&mut self.words)
    }

    /// Whether the epoch should end now, since its hub has died out and the log is growing.
    pub fn has_lost_hub(&self, logger: &Logger) -> bool {
        self.is_assuming && logger.surviving_unions() > HUB_EPOCH_UNIONS_MAX
    }

    pub fn seal(&mut self, logger: &mut Logger, end: InstructionCount) -> Summary {
        match self.direction {
            None => logger.seal(end),
            Some(Direction::Backward) => logger.seal_with_backward_hub(end),
            Some(Direction::Forward) => {
                let summary;
                (summary, self.words) = logger.seal_and_find_hub(end);
                // Many of a hub's words have lain still since its epoch began, and so lack any source that has come since.
                if self.is_assuming {
                    self.words.clear();
                }
                self.failures = if self.is_assuming { 0 } else { self.failures + 1 };
                summary
            }
        }
    }
}
