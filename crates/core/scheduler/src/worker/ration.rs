//! Which epochs a node holds, when the summaries that its queries need do not all fit.
//!
//! It holds those that will be needed soonest, and defers the rest: they are not replayed, and what
//! there is of them may be evicted. As passes go by, room comes free and the next are replayed,
//! well before their turn if the coordinator has dealt the run in waves.
//!
//! Every node puts queries and epochs in the same order, and always holds its first epoch. So the
//! first of all can always go on, and no two nodes wait for each other's room.

use std::{cmp::Reverse, collections::BTreeSet};

use contrail_query::Policy;

use super::{Assignment, FREEING_TIME, Worker, stock::Key};
use crate::{job::Queue, peer::Context, units::Tick};

/// Hands out a node's room to epochs, in the order in which they are needed.
#[derive(Debug)]
pub(super) struct Ration {
    room_bytes: u64,
    given_bytes: u64,
    /// Queries share these.
    held: BTreeSet<Key>,
    is_spent: bool,
}

/// In percent of what memory and disk can take. The rest is for estimates that are too low.
const USABLE: u64 = 90;
/// Of that, other series keep this much, so that one huge query does not make them all cold.
const KEPT_FOR_OTHERS: u64 = 25;
/// A deferred epoch is taken up only if it fits in this percentage of the room. The gap keeps a
/// wavering estimate from starting and abandoning one replay again and again.
const RESUME_WITHIN: u64 = 90;
/// Past this percentage, work from other nodes would push out the node's own.
const CROWDED_AT: u64 = 70;
const TURNS_PER_QUERY: u64 = 1 << 32;

impl Worker {
    pub(super) fn ration(&mut self, context: &mut Context) {
        let in_use: BTreeSet<_> = self.assignments.values().map(|one| one.job.series).collect();
        let usable = part(context.room_bytes, USABLE);
        let others = self.stock.bytes_of(|series| !in_use.contains(&series));
        let room_bytes = usable - others.min(part(usable, KEPT_FOR_OTHERS));
        let mut ration =
            Ration { room_bytes, given_bytes: 0, held: BTreeSet::new(), is_spent: false };

        let mut assignments: Vec<&mut Assignment> = self.assignments.values_mut().collect();
        assignments.sort_by_key(|one| precedence(one));
        let mut has_deferred = false;
        for assignment in assignments {
            has_deferred |= assignment.take_ration(&mut ration, &self.stock, &self.replays);
        }
        let is_crowded = ration.is_spent || ration.is_past(0, CROWDED_AT);
        self.replays.set_crowded(is_crowded);

        let surplus = self.stock.evict_beyond(
            usable.saturating_sub(ration.given_bytes),
            &ration.held,
            context,
        );
        if has_deferred || surplus {
            self.room_shows_at = Tick(context.now.0 + FREEING_TIME);
        }
    }

    /// So that those on the disk are read while the passes are still on other nodes.
    pub(super) fn expect_summaries(&self) {
        let mut assignments: Vec<&Assignment> = self.assignments.values().collect();
        assignments.sort_by_key(|one| precedence(one));
        // Where queries share a summary, the last word counts.
        for (place, assignment) in assignments.into_iter().enumerate().rev() {
            assignment.expect_summaries(place as u64 * TURNS_PER_QUERY);
        }
    }
}

impl Ration {
    pub(super) fn room_bytes(&self) -> u64 {
        self.room_bytes
    }

    /// Says whether the epoch may be held. Once one may not, no later one jumps the queue.
    pub(super) fn grant(&mut self, key: Key, bytes: u64, was_deferred: bool) -> bool {
        if self.held.contains(&key) {
            return true;
        }
        let percent = if was_deferred { RESUME_WITHIN } else { 100 };
        self.is_spent |= !self.held.is_empty() && self.is_past(bytes, percent);
        if !self.is_spent {
            self.given_bytes += bytes;
            self.held.insert(key);
        }
        !self.is_spent
    }

    fn is_past(&self, more_bytes: u64, percent: u64) -> bool {
        self.given_bytes.saturating_add(more_bytes) > part(self.room_bytes, percent)
    }
}

fn part(bytes: u64, percent: u64) -> u64 {
    (u128::from(bytes) * u128::from(percent) / 100) as u64
}

/// Within a queue this is the order of turns, so the query that has the room also has a turn.
fn precedence(assignment: &Assignment) -> impl Ord + use<> {
    let job = &assignment.job;
    let has_an_hour = job.queue() == Some(Queue::Hour) || job.series.policy == Policy::Index;
    (!job.is_urgent(), has_an_hour, Reverse(assignment.owner.query))
}
