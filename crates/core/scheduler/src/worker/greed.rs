//! How users share the places of one gate.
//!
//! Whoever asks most often would win each free place, and whoever asks again as soon as answered would never let
//! one go. So a user does not wait for the places of far greedier ones, and a window has a spare place for one
//! who is modest or whose turn it is.

use std::collections::{BTreeMap, BTreeSet};

use crate::{
    UserId,
    tuning::{ASKS_DECAY, COMES_BACK_WITHIN, GREED_FACTOR, RETRIES_WITHIN},
    units::Tick,
};

/// The users who have lately asked or had a place.
#[derive(Debug, Default)]
pub(super) struct Greed(BTreeMap<UserId, Habit>);

#[derive(Clone, Copy, Debug, Default)]
struct Habit {
    /// A count that decays with time.
    asks: f64,
    /// `None` if that was not just now.
    had_place_at: Option<Tick>,
    /// It last asked while it had a place, or straight after.
    came_back: bool,
    /// Its first and its last ask since it had a place, while it keeps asking.
    refused: Option<[Tick; 2]>,
}

impl Greed {
    pub(super) fn tick(&mut self, now: Tick) {
        self.0.retain(|_, habit| {
            habit.asks *= ASKS_DECAY;
            habit.had_place_at.take_if(|at| now.since(*at) > COMES_BACK_WITHIN);
            habit.refused.take_if(|[_, last]| now.since(*last) > RETRIES_WITHIN);
            habit.asks * GREED_FACTOR >= 1.0 || habit.had_place_at.is_some()
        });
    }

    pub(super) fn note_place(&mut self, user: UserId, now: Tick) {
        let habit = self.0.entry(user).or_default();
        (habit.had_place_at, habit.refused) = (Some(now), None);
    }

    pub(super) fn note_ask(&mut self, user: UserId, now: Tick) {
        let habit = self.0.entry(user).or_default();
        (habit.asks, habit.came_back) = (habit.asks + 1.0, habit.had_place_at.is_some());
        habit.refused.get_or_insert([now; 2])[1] = now;
    }

    /// Those who ask far more often than this user, or hold a large part of all places and more. `holders` has
    /// the user of each place.
    pub(super) fn greedier_than(
        &self,
        user: UserId,
        holders: impl ExactSizeIterator<Item = UserId>,
    ) -> BTreeSet<UserId> {
        let (places, mut held) = (holders.len() as f64, BTreeMap::<UserId, f64>::new());
        holders.for_each(|holder| *held.entry(holder).or_default() += 1.0);
        let own = held.get(&user).copied().unwrap_or(0.0);
        held.retain(|&other, &mut held| {
            self.habit(other).asks >= GREED_FACTOR * self.habit(user).asks
                || (held > own + 1.0 && GREED_FACTOR * held > places)
        });
        held.into_keys().collect()
    }

    /// Whether far greedier users do most of the asking. The overload is then theirs, and so are the small windows.
    pub(super) fn is_modest(&self, user: UserId) -> bool {
        let (own, asks) = (self.habit(user), self.0.values().map(|habit| habit.asks));
        let by_greedier: f64 = asks.clone().filter(|&asks| asks >= GREED_FACTOR * own.asks).sum();
        !own.came_back && 2.0 * by_greedier > asks.sum()
    }

    /// It is the turn of whoever has been refused for longest, if that is long. Otherwise it is anybody's who has not just
    /// had a place, once one of `holders` has taken two in a row.
    pub(super) fn has_turn(&self, user: UserId, mut holders: impl Iterator<Item = UserId>) -> bool {
        // Among many users, some ask twice in a row by chance.
        let persistent = self.0.iter().filter(|(_, habit)| habit.asks >= GREED_FACTOR);
        let refused = persistent.filter_map(|(&user, habit)| Some((habit.refused?, user)));
        let starved = refused.filter(|([first, last], _)| last.since(*first) >= RETRIES_WITHIN);
        match starved.min_by_key(|&([first, _], user)| (first, user)) {
            Some((_, longest)) => longest == user,
            None => !self.habit(user).came_back && holders.any(|other| self.habit(other).came_back),
        }
    }

    fn habit(&self, user: UserId) -> Habit {
        self.0.get(&user).copied().unwrap_or_default()
    }
}
