//! Accounts for the memory of a node's recordings: those being loaded, in use, or only kept.
//!
//! Each user who holds a recording is charged its whole weight, and may hold no more than stays
//! free. A recording that nobody holds is kept only until its room is needed.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};

use contrail_recording::{Error, Recording, RecordingId};
use futures::future::{BoxFuture, Shared};
use tokio::sync::Notify;
use tokio::time::Instant;

/// However light they are, so that one request to etcd can ask about them all.
pub(super) const KEPT_MAX: usize = 64;

#[derive(Debug)]
pub(super) struct Ledger {
    capacity_bytes: u64,
    reserve: Reserve,
    places: Mutex<HashMap<Key, Place>>,
    pub(super) changed: Notify,
}

/// The last of the room, which is only for recordings that are loaded within `limit_bytes`.
#[derive(Debug)]
pub(super) struct Reserve {
    pub(super) bytes: u64,
    pub(super) limit_bytes: u64,
}

/// A recording, and the limit within which it is loaded.
pub(super) type Key = (RecordingId, u64);
pub(super) type Load = Shared<BoxFuture<'static, Result<Recording, Error>>>;

/// One user's use of one recording, until this is dropped.
#[derive(Debug)]
pub(super) struct Hold {
    ledger: Arc<Ledger>,
    key: Key,
    user: u64,
}

#[derive(Debug)]
struct Place {
    load: Load,
    stage: Stage,
    bytes: u64,
    /// How many holds each user has.
    holders: HashMap<u64, usize>,
    used_at: Instant,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    Loading,
    Open,
    /// The next who asks loads it again.
    Failed,
}

impl Ledger {
    pub(super) fn new(capacity_bytes: u64, reserve: Reserve) -> Arc<Ledger> {
        let (places, changed) = Default::default();
        Arc::new(Ledger { capacity_bytes, reserve, places, changed })
    }

    /// `None` if the user has no room. If the recording must be loaded, that is charged `load_bytes`,
    /// and `begin` gets a hold of its own, which it must [settle](Hold::settle).
    pub(super) fn try_hold(
        self: &Arc<Self>,
        (key, user): (Key, u64),
        load_bytes: u64,
        begin: impl FnOnce(Hold) -> Load,
    ) -> Option<(Hold, Load)> {
        let places = &mut *self.places.lock().unwrap();
        let known = places.get(&key).filter(|place| place.stage != Stage::Failed);
        let (is_known, bytes) = (known.is_some(), known.map_or(load_bytes, |place| place.bytes));
        let is_held = known.is_some_and(|place| place.holders.contains_key(&user));
        if !is_held && !self.has_room(places, (key, user), bytes) {
            return None;
        }
        let hold = || Hold { ledger: self.clone(), key, user };
        if !is_known {
            let mut holders = places.remove(&key).map(|failed| failed.holders).unwrap_or_default();
            *holders.entry(user).or_default() += 1;
            let (load, used_at) = (begin(hold()), Instant::now());
            places.insert(key, Place { load, stage: Stage::Loading, bytes, holders, used_at });
        }
        let place = places.get_mut(&key).expect("it was known, or has been added");
        *place.holders.entry(user).or_default() += 1;
        let load = place.load.clone();
        self.evict(places);
        Some((hold(), load))
    }

    /// The highest within which the recording is open or being loaded.
    pub(super) fn limit_of(&self, id: RecordingId) -> Option<u64> {
        let places = self.places.lock().unwrap();
        let known =
            places.iter().filter(|(key, place)| key.0 == id && place.stage != Stage::Failed);
        known.map(|(&(_, limit_bytes), _)| limit_bytes).max()
    }

    pub(super) fn is_loading(&self) -> bool {
        self.places.lock().unwrap().values().any(|place| place.stage == Stage::Loading)
    }

    /// Each open recording, with its weight.
    pub(super) fn open_recordings(&self) -> Vec<(RecordingId, u64)> {
        let places = self.places.lock().unwrap();
        let open = places.iter().filter(|(_, place)| place.stage == Stage::Open);
        open.map(|(&(id, _), place)| (id, place.bytes)).collect()
    }

    /// Spares those that are in use.
    pub(super) fn close(&self, is_unwanted: impl Fn(RecordingId) -> bool) {
        let mut places = self.places.lock().unwrap();
        places.retain(|&(id, _), place| !(place.holders.is_empty() && is_unwanted(id)));
    }

    /// A user who holds nothing else may take all that is free, or nobody could take a large amount.
    fn has_room(&self, places: &HashMap<Key, Place>, (key, user): (Key, u64), bytes: u64) -> bool {
        let (mut in_use, mut own) = (bytes, 0);
        for (_, place) in places.iter().filter(|(other, _)| **other != key) {
            in_use += if place.holders.is_empty() { 0 } else { place.bytes };
            own += if place.holders.contains_key(&user) { place.bytes } else { 0 };
        }
        let fits = |stays_free| own == 0 || own + bytes <= stays_free;
        let withheld = if key.1 > self.reserve.limit_bytes { self.reserve.bytes } else { 0 };
        self.capacity_bytes.checked_sub(in_use + withheld).is_some_and(fits)
    }

    fn evict(&self, places: &mut HashMap<Key, Place>) {
        let total = |places: &HashMap<Key, Place>| places.values().map(|it| it.bytes).sum::<u64>();
        while places.len() > KEPT_MAX || total(places) > self.capacity_bytes {
            let idle = places.iter().filter(|(_, place)| place.holders.is_empty());
            let Some((&oldest, _)) = idle.min_by_key(|(_, place)| place.used_at) else { break };
            places.remove(&oldest);
        }
        assert!(total(places) <= self.capacity_bytes, "more is held than was paid for");
    }
}

impl Hold {
    /// Replaces the charge for a load by the weight of what it has left.
    pub(super) fn settle(self, outcome: &Result<Recording, Error>) {
        let mut places = self.ledger.places.lock().unwrap();
        let place = places.get_mut(&self.key).expect("a place stays while it is held");
        (place.stage, place.bytes) = match outcome {
            Ok(recording) => (Stage::Open, recording.memory_bytes()),
            Err(_) => (Stage::Failed, 0),
        };
    }
}

impl Drop for Hold {
    fn drop(&mut self) {
        let places = &mut *self.ledger.places.lock().unwrap();
        let place = places.get_mut(&self.key).expect("a place stays while it is held");
        place.holders.entry(self.user).and_modify(|holds| *holds -= 1);
        place.holders.retain(|_, holds| *holds > 0);
        place.used_at = Instant::now();
        if place.holders.is_empty() && matches!(place.stage, Stage::Loading | Stage::Failed) {
            places.remove(&self.key);
        }
        self.ledger.changed.notify_waiters();
    }
}
