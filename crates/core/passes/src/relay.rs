//! Which parts of a frontier go ahead of the rest.
//!
//! Most of a wide frontier only passes through an epoch, and what passes through at one address
//! owes nothing to any other. So it is cut by address into a *batch* of parts, which follow one
//! another down the chain, each at another epoch. What a batch brings to an epoch is swept there
//! once it has passed, at many epochs at once, and what that makes leaves with the next batch.
//!
//! So each batch lags one sweep behind the one before, however long the chain is. Only the *last*
//! part waits for a sweep at every epoch. Whenever much of it passes through, that becomes a new
//! batch, and it is left with the flows that really go from each epoch to the next.

use serde::{Deserialize, Serialize};

use crate::{Frontier, Helpers};

/// What a part says about those that follow it. The frontier is the union of them all.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// More of its batch are close behind.
    InBatch,
    /// The next part may be long in coming, so this is the time to sweep.
    EndsBatch,
    Last,
}

/// Decides which parts leave one epoch.
#[derive(Debug)]
pub struct Relay {
    /// A part with fewer is hardly worth its steps and messages.
    least_runs: usize,
    /// What has passed through, and is too little to be sent by itself.
    held: Frontier,
    batches_sent: usize,
    is_in_batch: bool,
}

/// When a new batch pays. Each costs a sweep of its own at every epoch, and where sweeps make much of
/// the frontier again at every hop, it is mostly a second copy of another.
#[derive(Clone, Copy, Debug)]
pub struct Terms {
    most_batches: usize,
    /// What it would carry, in percent of what the last part's sweep has just made.
    least_percent: usize,
}

/// A batch may be this much smaller than a part. A small table that every epoch reads is nothing to
/// carry, but much to sweep.
const SMALL_BATCHES_PER_PART: usize = 4;

impl Terms {
    pub const USUAL: Terms = Terms { most_batches: 3, least_percent: 400 };
    /// For sweeps that leave alone what earlier ones have claimed. Then each batch takes work off the
    /// chain and repeats none. Under `index`, the routing server's last part is quick after five,
    /// and has grown enough for another every twenty epochs or so.
    pub const WITH_CLAIMS: Terms = Terms { most_batches: 24, least_percent: 125 };
}

impl Relay {
    pub fn new(least_runs: usize) -> Relay {
        Relay {
            least_runs: least_runs.max(1),
            held: Frontier::default(),
            batches_sent: 0,
            is_in_batch: false,
        }
    }

    /// Takes what has become of a part in a batch. If it has withered it joins the next, and if it
    /// has grown it is divided.
    pub fn pass_on(
        &mut self,
        role: Role,
        relayed: Frontier,
        helpers: &dyn Helpers,
    ) -> Vec<(Role, Frontier)> {
        assert_ne!(role, Role::Last);
        self.held = Frontier::union(vec![relayed, std::mem::take(&mut self.held)], helpers);
        let ends_batch = role == Role::EndsBatch;
        let share = if ends_batch { SMALL_BATCHES_PER_PART } else { 1 };
        if 2 * share * self.held.run_count() < self.least_runs && !(ends_batch && self.is_in_batch)
        {
            return Vec::new();
        }
        self.batches_sent += usize::from(ends_batch);
        self.is_in_batch = !ends_batch;
        let all = std::mem::take(&mut self.held);
        self.divide(all, role)
    }

    /// Whether it is large enough, and there is room for one more.
    pub fn may_be_a_batch(&self, frontier: &Frontier, terms: Terms) -> bool {
        frontier.run_count() * SMALL_BATCHES_PER_PART >= self.least_runs
            && self.batches_sent < terms.most_batches
    }

    /// The parts that are left to send, given what of the last one needed no sweep, and the rest.
    pub fn finish(
        self,
        relayed: Frontier,
        rest: Frontier,
        terms: Terms,
        helpers: &dyn Helpers,
    ) -> Vec<(Role, Frontier)> {
        let mostly_sleeps = 100 * relayed.run_count() >= terms.least_percent * rest.run_count();
        if !mostly_sleeps || !self.may_be_a_batch(&relayed, terms) {
            return vec![(Role::Last, Frontier::union(vec![relayed, rest, self.held], helpers))];
        }
        let mut parts = self.divide(relayed, Role::EndsBatch);
        parts.push((Role::Last, Frontier::union(vec![rest, self.held], helpers)));
        parts
    }

    /// At least one part. `role` is that of the last.
    fn divide(&self, mut frontier: Frontier, role: Role) -> Vec<(Role, Frontier)> {
        let lists = frontier.divide(frontier.run_count() / self.least_runs);
        let earlier = lists.iter().take(lists.len().saturating_sub(1));
        let mut parts: Vec<_> =
            earlier.map(|shards| (Role::InBatch, Frontier { shards: shards.to_vec() })).collect();
        frontier.shards.drain(..parts.iter().map(|part| part.1.shards.len()).sum::<usize>());
        parts.push((role, frontier));
        parts
    }
}

#[cfg(test)]
mod tests {
    use contrail_query::Range;

    use super::*;
    use crate::{
        InTurn,
        id_set::IdSet,
        labels::Label,
        shard::{Run, SHARD_PLACES},
    };

    const HELPERS: &InTurn = &InTurn { parts: 1 };
    const LEAST_RUNS: usize = 10;

    /// One run in each of these shards.
    fn spread(shards: std::ops::Range<u32>) -> Frontier {
        let run = |start| Run { start, end: start + 1, label: Label(0) };
        let runs: Vec<Run> = shards.map(|shard| run(shard * SHARD_PLACES)).collect();
        Frontier::from_runs(&runs, &[IdSet::from_range(Range::only(0))])
    }

    fn sizes(parts: impl IntoIterator<Item = (Role, Frontier)>) -> Vec<(Role, usize)> {
        parts.into_iter().map(|(role, part)| (role, part.run_count())).collect()
    }

    #[test]
    fn only_a_wide_frontier_that_mostly_sleeps_is_divided() {
        let finish = |runs| {
            sizes(Relay::new(LEAST_RUNS).finish(
                spread(0..runs),
                spread(5000..5003),
                Terms::USUAL,
                HELPERS,
            ))
        };
        assert_eq!(finish(2), [(Role::Last, 5)]);
        assert_eq!(finish(19), [(Role::EndsBatch, 19), (Role::Last, 3)]);
        assert_eq!(finish(20), [(Role::InBatch, 10), (Role::EndsBatch, 10), (Role::Last, 3)]);
        let restless =
            |terms| Relay::new(LEAST_RUNS).finish(spread(0..100), spread(50..80), terms, HELPERS);
        assert_eq!(sizes(restless(Terms::USUAL)), [(Role::Last, 100)]);
        assert_eq!(sizes(restless(Terms::WITH_CLAIMS)).last(), Some(&(Role::Last, 30)));
    }

    #[test]
    fn withered_parts_join_the_next_and_a_batch_that_has_begun_is_ended() {
        let mut relay = Relay::new(LEAST_RUNS);
        let mut pass_on = |role, shards| sizes(relay.pass_on(role, spread(shards), HELPERS));
        assert_eq!(pass_on(Role::InBatch, 0..3), []);
        assert_eq!(pass_on(Role::InBatch, 3..6), [(Role::InBatch, 6)]);
        assert_eq!(pass_on(Role::EndsBatch, 6..7), [(Role::EndsBatch, 1)]);
        assert_eq!(pass_on(Role::EndsBatch, 8..9), []);
        assert_eq!(
            sizes(relay.finish(spread(9..10), spread(10..11), Terms::USUAL, HELPERS)),
            [(Role::Last, 3)]
        );
    }

    #[test]
    fn a_part_that_has_grown_is_divided_and_batches_are_few() {
        let mut relay = Relay::new(LEAST_RUNS);
        for _ in 0..Terms::USUAL.most_batches {
            assert!(relay.may_be_a_batch(&spread(0..100), Terms::USUAL));
            let parts = sizes(relay.pass_on(Role::EndsBatch, spread(0..24), HELPERS));
            assert_eq!(parts, [(Role::InBatch, 12), (Role::EndsBatch, 12)]);
        }
        assert!(!relay.may_be_a_batch(&spread(0..100), Terms::USUAL));
    }
}
