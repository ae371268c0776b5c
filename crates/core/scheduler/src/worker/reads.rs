//! What reads of a linked graph have lately cost. Nothing tells that beforehand, so admission goes by those alike.

use std::collections::BTreeMap;

use contrail_query::Policy;

use crate::{
    Job, JobId, Method,
    peer::Context,
    tuning::{CHEAP_READS_DECAY, MANY_PART_READS_WINDOW, READ_COST_WEIGHT, WINDOW_RESETS_AFTER},
    units::Tick,
};

/// The shape of a job that reads a linked graph.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Read {
    /// It takes one core of this node. Any other takes cores of many nodes, as a replay does.
    pub(super) is_one_part: bool,
    /// Its sources are its narrow end. What they reach is far more varied than where a sink comes from.
    is_forward: bool,
    policy: Policy,
}

#[derive(Debug, Default)]
pub(super) struct Costs(BTreeMap<Read, Cost>);

#[derive(Debug, Default)]
struct Cost {
    expensive_part: f64,
    /// A count that decays with time.
    recent_cheap: f64,
    seen_at: Tick,
    /// When the first and the latest proved expensive.
    expensive_at: Option<[Tick; 2]>,
}

/// How much of one place in its window a read takes, if it could use `cores`. Reads of few parts fill the least size of
/// that window once they have a part for each core.
pub(super) fn width(job: &Job, cores: u64) -> f64 {
    match &job.method {
        Method::Read { parts, .. } if parts.len() > 1 => {
            ((parts.len() * MANY_PART_READS_WINDOW[0]) as f64 / cores as f64).min(1.0)
        }
        _ => 1.0,
    }
}

impl Read {
    /// `None` also for a read of one part for which this node only stands by.
    pub(super) fn of(id: JobId, job: &Job, context: &Context) -> Option<Read> {
        let (is_one_part, is_forward) = (job.is_one_task(), job.sources.len() < job.sinks.len());
        let counts =
            matches!(job.method, Method::Read { .. }) && (!is_one_part || id.client == context.id);
        counts.then_some(Read { is_one_part, is_forward, policy: job.series.policy })
    }
}

impl Costs {
    /// Forgets the shapes that have not been `under_way` for a while.
    pub(super) fn tick(&mut self, under_way: impl Iterator<Item = Read>, now: Tick) {
        under_way.for_each(|read| self.0.entry(read).or_default().seen_at = now);
        self.0.retain(|_, cost| now.since(cost.seen_at) <= WINDOW_RESETS_AFTER);
        self.0.values_mut().for_each(|cost| cost.recent_cheap *= CHEAP_READS_DECAY);
    }

    pub(super) fn note(&mut self, read: Read, is_expensive: bool, now: Tick) {
        let cost = self.0.entry(read).or_default();
        cost.expensive_part += READ_COST_WEIGHT * (f64::from(is_expensive) - cost.expensive_part);
        cost.recent_cheap += f64::from(!is_expensive);
        cost.seen_at = now;
        if is_expensive {
            cost.expensive_at.get_or_insert([now; 2])[1] = now;
        }
    }

    pub(super) fn has_been_expensive_since(&self, read: Read, since: Tick) -> bool {
        self.0.get(&read).and_then(|cost| cost.expensive_at).is_some_and(|[_, last]| last > since)
    }

    pub(super) fn was_expensive_before(&self, read: Read, moment: Tick) -> bool {
        let times = self.0.get(&read).and_then(|cost| cost.expensive_at);
        times.is_some_and(|[first, _]| first < moment)
    }

    pub(super) fn expensive_part(&self, read: Read) -> f64 {
        self.0.get(&read).map_or(0.0, |cost| cost.expensive_part)
    }

    pub(super) fn recent_cheap(&self, read: Read) -> usize {
        self.0.get(&read).map_or(0, |cost| cost.recent_cheap as usize)
    }
}
