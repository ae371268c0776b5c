//! Bounds the new queries that a node works on at once, before any of them has cost etcd anything.
//!
//! A submission gets a slot at once or is refused. There are slots for a burst, such as many people asking about one incident. But under
//! a lasting overload they would all stay full, and share the same cores. So refusals shrink them:
//!
//! - A user who has just been refused finds only [`OVERLOAD_SLOTS`].
//! - Anybody else finds [`BURST_SLOTS`], halved for each such user but the first.
//! - The slots of the one other user who holds most do not count, so no flood keeps others out.
//!
//! The first of a burst get their slots before any refusal shows how large it is. So only [`OVERLOAD_SLOTS`] begin
//! at once. The others wait briefly for their turn, and are refused after all if their slots have shrunk away.
//!
//! Whether the workers have room is for the scheduler to say. A submission that only waits for that
//! verdict costs this node nothing, and gives its slot up meanwhile.

use std::collections::HashMap;
use std::sync::Mutex;
use std::time::Duration;

use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, timeout};

/// Fifty at once are promised, and each more lengthens the wait of all in a burst.
pub(super) const BURST_SLOTS: usize = 64;
/// Enough to keep the cores busy while others wait for their commit.
pub(super) const OVERLOAD_SLOTS: usize = 16;
/// However many are being refused, a user who is not among them finds this many.
const NEWCOMER_SLOTS_MIN: usize = OVERLOAD_SLOTS + 4;
/// A client that heeds `Retry-After` comes back later than this.
pub(super) const REFUSAL_REMEMBERED_FOR: Duration = Duration::from_secs(1);
/// Those ahead may be waiting for the store, and leave the cores idle.
pub(super) const TURN_AWAITED: Duration = Duration::from_millis(100);

#[derive(Debug)]
pub(super) struct Door {
    users: Mutex<Users>,
    turns: Semaphore,
}

/// Is given back when it is dropped.
#[derive(Debug)]
pub(crate) struct Slot<'a> {
    door: &'a Door,
    user: &'a str,
    /// How many slots counted against it when it came.
    place: usize,
    _turn: Option<SemaphorePermit<'a>>,
}

#[derive(Debug, Default)]
struct Users {
    slots: HashMap<String, usize>,
    refused_at: HashMap<String, Instant>,
}

impl Default for Door {
    fn default() -> Door {
        Door { users: Mutex::default(), turns: Semaphore::new(OVERLOAD_SLOTS) }
    }
}

impl Door {
    /// `None` if the query is refused.
    pub(super) fn enter<'a>(&'a self, user: &'a str) -> Option<Slot<'a>> {
        let (mut users, now) = (self.users.lock().unwrap(), Instant::now());
        users.refused_at.retain(|_, at| now - *at < REFUSAL_REMEMBERED_FOR);
        if users.place_of(user) >= users.slots_for(user) {
            users.refused_at.insert(user.into(), now);
            return None;
        }
        Some(self.take_slot(&mut users, user))
    }

    fn take_slot<'a>(&'a self, users: &mut Users, user: &'a str) -> Slot<'a> {
        let place = users.place_of(user);
        *users.slots.entry(user.into()).or_default() += 1;
        Slot { door: self, user, place, _turn: None }
    }
}

impl<'a> Slot<'a> {
    /// `None` if the query is refused after all.
    pub(super) async fn await_turn(mut self) -> Option<Slot<'a>> {
        let turn = timeout(TURN_AWAITED, self.door.turns.acquire()).await;
        self._turn = turn.ok().and_then(Result::ok);
        let slots = self.door.users.lock().unwrap().slots_for(self.user);
        (self.place < slots).then_some(self)
    }

    /// Waits for the scheduler's verdict with no slot, and takes one again even if none is free.
    pub(super) async fn vacate_during<T>(self, verdict: impl Future<Output = T>) -> (Slot<'a>, T) {
        let (door, user) = (self.door, self.user);
        drop(self);
        let verdict = verdict.await;
        (door.take_slot(&mut door.users.lock().unwrap(), user), verdict)
    }
}

impl Drop for Slot<'_> {
    fn drop(&mut self) {
        let slots = &mut self.door.users.lock().unwrap().slots;
        match slots.get_mut(self.user) {
            Some(count @ 2..) => *count -= 1,
            _ => drop(slots.remove(self.user)),
        }
    }
}

impl Users {
    fn slots_for(&self, user: &str) -> usize {
        match self.refused_at.contains_key(user) {
            true => OVERLOAD_SLOTS,
            false => {
                let halvings = self.refused_at.len().saturating_sub(1) as u32;
                BURST_SLOTS.unbounded_shr(halvings).max(NEWCOMER_SLOTS_MIN)
            }
        }
    }

    fn place_of(&self, user: &str) -> usize {
        let others = self.slots.iter().filter(|(other, _)| *other != user);
        let most_of_another = others.map(|(_, &count)| count).max().unwrap_or(0);
        self.slots.values().sum::<usize>() - most_of_another
    }
}
