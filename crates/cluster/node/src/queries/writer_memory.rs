//! Who may pay for a large answer's writer, and from what.
//!
//! A writer holds its memory for as long as its query runs, which may be hours. So the last places
//! of the pool are kept for queries of the quick classes, which have a share of their own there.

use std::fmt;
use std::sync::Arc;

use contrail_answers::{PartMemory, Reservation};
use contrail_engine::Class;

use super::attempt::Attempt;
use crate::quota::FairPool;

/// Two, so that one user cannot take them all.
const PLACES_FOR_QUICK_QUERIES: u64 = 2;

pub(super) struct WriterMemory {
    pub(super) pool: FairPool,
    pub(super) user: String,
    pub(super) attempt: Arc<Attempt>,
}

impl PartMemory for WriterMemory {
    fn try_reserve(&self, bytes: u64) -> Option<Reservation> {
        let class = || self.attempt.monitor().and_then(|monitor| monitor.progress().class);
        reserve(&self.pool, &self.user, bytes, class)
    }
}

impl fmt::Debug for WriterMemory {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "the writers' memory of {}", self.user)
    }
}

fn reserve(
    pool: &FairPool,
    user: &str,
    bytes: u64,
    class: impl FnOnce() -> Option<Class>,
) -> Option<Reservation> {
    let leaves_enough = |_: &_| pool.free() >= PLACES_FOR_QUICK_QUERIES * bytes;
    let permit = pool.try_take(user, bytes).ok().filter(leaves_enough).or_else(|| {
        // A job that has no class any more has been computed to its end.
        let is_quick = class().is_none_or(|class| class <= Class::Interactive);
        // No user's name has a space.
        is_quick.then(|| pool.try_take(&format!("quick {user}"), bytes).ok())?
    });
    Some(Box::new(permit?))
}

#[cfg(test)]
mod tests {
    use contrail_settings::Limits;

    use super::*;
    use crate::memory::MemoryPlan;
    use crate::quota::Quotas;

    #[test]
    fn large_queries_leave_room_for_the_answer_of_a_quick_one() {
        let pool = Quotas::new(&MemoryPlan::of(4 << 30), &Limits::default()).answer_writers;
        let take_all = |user, class| {
            Vec::from_iter(std::iter::from_fn(|| reserve(&pool, user, 12 << 20, || Some(class))))
        };
        let large = ["ann", "bob", "cy", "di", "ed"].map(|user| take_all(user, Class::Batch));
        assert_eq!(large.each_ref().map(Vec::len), [5, 2, 1, 0, 0]);
        let quick = ["ann", "flo"].map(|user| take_all(user, Class::Interactive));
        assert_eq!(quick.each_ref().map(Vec::len), [1, 1]);
    }
}
