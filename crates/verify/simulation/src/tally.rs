//! What happened in some runs.

use std::{collections::BTreeMap, fmt, time::Duration};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    counts: BTreeMap<&'static str, u64>,
    times: BTreeMap<&'static str, Vec<Duration>>,
}

impl Tally {
    pub fn count(&self, name: &str) -> u64 {
        self.counts.get(name).copied().unwrap_or(0)
    }

    pub fn longest(&self, name: &str) -> Option<Duration> {
        self.times.get(name)?.iter().copied().max()
    }

    pub fn percentile(&self, name: &str, percent: usize) -> Option<Duration> {
        let mut times = self.times.get(name)?.clone();
        times.sort();
        Some(times[(times.len() - 1) * percent / 100])
    }

    pub(crate) fn add(&mut self, name: &'static str, count: usize) {
        *self.counts.entry(name).or_default() += count as u64;
    }

    pub(crate) fn time(&mut self, name: &'static str, time: Duration) {
        self.times.entry(name).or_default().push(time);
    }

    pub(crate) fn rename(&mut self, old: &str, new: &'static str) {
        let times = self.times.remove(old);
        self.times.extend(times.map(|times| (new, times)));
    }

    pub(crate) fn merge(&mut self, other: Tally) {
        other.counts.into_iter().for_each(|(name, count)| self.add(name, count as usize));
        for (name, times) in other.times {
            self.times.entry(name).or_default().extend(times);
        }
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (name, count) in &self.counts {
            writeln!(formatter, "{count:>12}  {name}")?;
        }
        for (name, times) in &self.times {
            let [median, high, tail, most] =
                [50, 90, 99, 100].map(|percent| self.percentile(name, percent).unwrap_or_default());
            let count = times.len();
            writeln!(
                formatter,
                "{count:>12}  {name}: median {median:.2?}, p90 {high:.2?}, p99 {tail:.2?}, most {most:.2?}"
            )?;
        }
        Ok(())
    }
}
