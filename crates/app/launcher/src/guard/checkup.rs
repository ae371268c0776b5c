//! When a serving member examines its store.
//!
//! Damage must not wait for a restart: a member that falls far behind is sent the leader's store, and
//! no guard is asked.

use std::time::{Duration, Instant};

use super::Damage;

/// Chance adds up to as much again, so that no two members stop together.
const PAUSE_MIN: Duration = Duration::from_secs(300);
/// The pause is at least so many times as long as the examination was.
const PAUSE_FACTOR: u32 = 100;

#[derive(Debug)]
pub(super) struct Checkup {
    due: Instant,
    /// If a new copy has this too, all members have it.
    known: Damage,
}

impl Checkup {
    pub(super) fn new() -> Checkup {
        Checkup { due: after(PAUSE_MIN), known: Damage::NONE }
    }

    pub(super) fn is_due(&self) -> bool {
        Instant::now() >= self.due
    }

    pub(super) fn finds_new_damage(&mut self, examine: impl FnOnce() -> Option<Damage>) -> bool {
        let (began, found) = (Instant::now(), examine());
        self.due = after(PAUSE_MIN.max(began.elapsed() * PAUSE_FACTOR));
        found.is_some_and(|found| found > std::mem::replace(&mut self.known, found))
    }
}

fn after(pause: Duration) -> Instant {
    Instant::now() + pause.mul_f64(rand::random_range(1.0..2.0))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_store_is_replaced_once_for_each_damage() {
        let mut checkup = Checkup::new();
        let found = [Some(0), Some(1), None, Some(1), Some(0), Some(1)];
        let replaced = found.map(|count| checkup.finds_new_damage(|| count.map(Damage)));
        assert_eq!(replaced, [false, true, false, false, false, true]);
    }
}
