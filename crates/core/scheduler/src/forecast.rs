//! How long replays will take, judged from how long they have taken, and where to cut one so that
//! idle cores can share it. All times are in ticks. A wrong forecast costs time and nothing else.

use contrail_machine::{InstructionCount, Span};
use serde::{Deserialize, Serialize};

/// What replaying one series has cost on one node.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Costs {
    /// For each replay.
    pub(crate) restore: Mean,
    pub(crate) seal: Mean,
    /// For each instruction.
    pub(crate) plain: Mean,
    pub(crate) log: Mean,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Mean {
    ticks: f64,
    units: f64,
}

/// Work that one core is doing, or will do.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Stretch {
    /// What it has yet to log.
    pub(crate) rest: Span,
    /// Until it begins to log, and from its last instruction until it is sealed.
    pub(crate) lead_in: f64,
    pub(crate) lead_out: f64,
    /// For each instruction.
    pub(crate) pace: f64,
}

/// Idle cores, on this node or on another.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Thief<'a> {
    pub(crate) cores: u32,
    pub(crate) costs: Costs,
    /// How many times faster their machine is than this one.
    pub(crate) advantage: f64,
    pub(crate) checkpoints: &'a [InstructionCount],
}

/// When the replays of a whole query will end.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Prospect {
    /// If no core helps another.
    unaided: u32,
    /// The longest replay for which no helper will be free in time. The query waits for it anyway.
    horizon: u32,
    /// Those of the median worker.
    usual: Costs,
}

/// A pace is believed once it has been watched for this long.
const LEAST_WATCH: f64 = 3.0;
/// How much faster plain replay is taken to be than logging, until it has been seen.
pub(crate) const PLAIN_SPEEDUP: f64 = 2.5;
/// A cut adds a restore and a summary, so it must end the wait at least this much sooner, and by at
/// least this part of what the thief spends before it logs.
const LEAST_GAIN: f64 = 3.0;
const LEAST_GAIN_PER_LEAD_IN: f64 = 0.25;
/// A helper gets at least this much logging for each tick of its restore.
const LEAST_LOGGING_PER_RESTORE: f64 = 0.5;
/// An idle core takes a tail on its own node only from a replay with this much of the longest time
/// to go in the whole query. Otherwise it is of more use to another node.
const LATE: f64 = 0.6;
/// How many evenly spaced cuts are weighed, besides the checkpoints.
const TRIAL_CUTS: u64 = 64;
/// Machines that differ by less than this are taken to be alike, since ticks are a coarse measure.
const LEAST_ADVANTAGE: f64 = 2.0;

impl Mean {
    pub(crate) fn add(&mut self, ticks: f64, units: u64) {
        self.ticks += ticks;
        self.units += units as f64;
    }

    /// Lets what is added from now on count for more.
    pub(crate) fn fade(&mut self, factor: f64) {
        self.ticks *= factor;
        self.units *= factor;
    }

    pub(crate) fn pace(self) -> Option<f64> {
        self.each().filter(|_| self.ticks >= LEAST_WATCH)
    }

    fn each(self) -> Option<f64> {
        (self.units > 0.0).then(|| self.ticks / self.units)
    }
}

impl Costs {
    pub(crate) fn restoring(&self) -> f64 {
        self.restore.each().unwrap_or(0.0)
    }

    /// Like a restore, it goes mostly by the size of the guest.
    pub(crate) fn sealing(&self) -> f64 {
        self.seal.each().unwrap_or(self.restoring())
    }

    pub(crate) fn replaying_plainly(&self, instructions: u64) -> f64 {
        let pace = self.plain.pace().or(self.log.pace().map(|pace| pace / PLAIN_SPEEDUP));
        pace.unwrap_or(0.0) * instructions as f64
    }

    /// From the start of a replay until it begins to log at `start`.
    pub(crate) fn lead_in(&self, start: InstructionCount, checkpoints: &[InstructionCount]) -> f64 {
        let before = checkpoints.partition_point(|&checkpoint| checkpoint <= start).checked_sub(1);
        let checkpoint = before.map_or(0, |index| checkpoints[index].0);
        self.restoring() + self.replaying_plainly(start.0.saturating_sub(checkpoint))
    }

    /// Slow logging may be the guest's doing, and slow restores the store's. Both together are the
    /// machine's.
    pub(crate) fn advantage_over(&self, other: &Costs) -> f64 {
        let Some(own_pace) = self.log.pace() else { return 1.0 };
        let restoring = other.restoring() / self.restoring().max(1.0);
        let logging = other.log.pace().map_or(restoring, |pace| pace / own_pace);
        Some(restoring.min(logging)).filter(|&ratio| ratio >= LEAST_ADVANTAGE).unwrap_or(1.0)
    }
}

impl Prospect {
    /// Pairs the longest replays with the cores that come free first, and in time to restore and to
    /// seal.
    pub(crate) fn new(mut ticks_left: Vec<u32>, idle_cores: usize, usual: Costs) -> Prospect {
        let overhead = usual.restoring() + usual.sealing();
        ticks_left.sort_unstable();
        let free_in = std::iter::repeat_n(&0, idle_cores).chain(&ticks_left);
        let is_too_late =
            |&(&left, &free): &(&u32, &u32)| f64::from(free) + overhead >= f64::from(left);
        let unhelped = ticks_left.iter().rev().zip(free_in).find(is_too_late);
        let unaided = ticks_left.last().copied().unwrap_or(0);
        Prospect { unaided, horizon: unhelped.map_or(0, |(&left, _)| left), usual }
    }

    pub(crate) fn tick(&mut self) {
        self.unaided = self.unaided.saturating_sub(1);
        self.horizon = self.horizon.saturating_sub(1);
    }

    /// For a node that has not begun to log. A very slow one would otherwise ask for no help until
    /// long after the others had finished.
    pub(crate) fn pace_for(self, own: &Costs) -> Option<f64> {
        Some(self.usual.log.pace()? * self.usual.advantage_over(own))
    }

    /// `None` until some worker has begun to log.
    pub(crate) fn usual_restoring(self) -> Option<f64> {
        self.usual.restore.each()
    }

    /// Nothing is gained by hastening a replay that has no more than this to go.
    pub(crate) fn in_good_time(self) -> f64 {
        f64::from(self.horizon) + LEAST_GAIN
    }

    pub(crate) fn is_among_the_last(self, stretch: &Stretch) -> bool {
        stretch.time() > self.in_good_time() && stretch.time() >= LATE * f64::from(self.unaided)
    }
}

impl Stretch {
    pub(crate) fn time(&self) -> f64 {
        self.time_until(self.rest.end)
    }

    pub(crate) fn time_until(&self, end: InstructionCount) -> f64 {
        self.lead_in + (end.0 - self.rest.start.0) as f64 * self.pace + self.lead_out
    }
}

impl Thief<'_> {
    /// Orders chores from the longest, and gives each its share of the cores. None gets so many
    /// that they would spend most of their time on restoring and sealing.
    pub(crate) fn share_out<T>(self, mut chores: Vec<(T, Stretch)>) -> Vec<(T, Stretch, Self)> {
        chores.sort_by(|one, other| other.1.time().total_cmp(&one.1.time()));
        let total: f64 = chores.iter().map(|(_, stretch)| stretch.time().powi(2)).sum();
        let least_logging = LEAST_GAIN.max(LEAST_LOGGING_PER_RESTORE * self.costs.restoring());
        let share = |(chore, stretch): (T, Stretch)| {
            let fair = f64::from(self.cores) * stretch.time().powi(2) / total;
            let useful = stretch.rest.len() as f64 * stretch.pace / self.advantage / least_logging;
            (chore, stretch, Thief { cores: (fair.round().min(useful) as u32).max(1), ..self })
        };
        chores.into_iter().map(share).collect()
    }

    /// One part for each core.
    pub(crate) fn divide(&self, span: Span) -> impl Iterator<Item = Span> + use<> {
        let step = span.len().div_ceil(u64::from(self.cores.max(1))).max(1);
        let part = move |start: u64| Span::new(start, start.saturating_add(step).min(span.end.0));
        (span.start.0..span.end.0).step_by(step as usize).map(part)
    }

    /// For logging `span`, which takes this node `pace` for each instruction.
    pub(crate) fn time(&self, span: Span, pace: f64) -> f64 {
        let share = span.len() / u64::from(self.cores.max(1));
        let last_start = InstructionCount(span.end.0 - share);
        let lead_in = |start| self.costs.lead_in(start, self.checkpoints);
        lead_in(span.start).max(lead_in(last_start))
            + share as f64 * pace / self.advantage
            + self.costs.sealing()
    }

    /// Whether it is worth the thief's while to begin at `start`, if that saves `gain`.
    pub(crate) fn is_worth(&self, start: InstructionCount, gain: f64) -> bool {
        gain >= LEAST_GAIN.max(LEAST_GAIN_PER_LEAD_IN * self.costs.lead_in(start, self.checkpoints))
    }

    /// The cut that has both parts sealed soonest, and when, if it is worth making.
    pub(crate) fn best_cut(&self, stretch: &Stretch) -> Option<(InstructionCount, f64)> {
        let Span { start, end } = stretch.rest;
        let step = stretch.rest.len().div_ceil(TRIAL_CUTS);
        let even = (1..TRIAL_CUTS).map(|number| start.0.saturating_add(number * step));
        let cuts = even.map(InstructionCount).chain(self.checkpoints.iter().copied());
        let finish = |cut| {
            (cut, stretch.time_until(cut).max(self.time(Span { start: cut, end }, stretch.pace)))
        };
        let trials = cuts.filter(|&cut| start < cut && cut < end).map(finish);
        let best = trials.min_by(|one, other| one.1.total_cmp(&other.1));
        best.filter(|&(cut, time)| self.is_worth(cut, stretch.time() - time))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_horizon_is_the_longest_replay_that_gets_no_helper() {
        let usual = Costs { restore: Mean { ticks: 4.0, units: 1.0 }, ..Costs::default() };
        let horizon = |left: &[u32], idle| Prospect::new(left.to_vec(), idle, usual).horizon;
        assert_eq!(horizon(&[70, 71, 72, 73], 1), 72);
        assert_eq!(horizon(&[70, 71, 72, 700], 0), 72);
        assert_eq!(horizon(&[10, 12, 70, 73], 0), 12);
        assert_eq!(horizon(&[70, 73], 2), 0);
    }
}
