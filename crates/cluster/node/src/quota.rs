//! What users may hold of one node: connections, requests, turns and memory.
//!
//! Every such thing comes from a [`FairPool`], whose rule is that a user may hold no more than stays
//! free. So one user can take half of a pool, a second half of the rest, and so on, without anybody
//! saying in advance how many users there are.
//!
//! A few greedy users could still fill a pool between them. So room that is given back goes to the
//! waiting user who holds least. Nobody can wait for what is held as long as a client likes, such as a
//! connection, so the last quarter of such a pool is kept for users who hold little.
//! `journal/fair-shares.md` has the alternatives.

use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use contrail_answers::{PartMemory, Reservation};
use contrail_api::ApiError;
use contrail_explain::{BORROWED_BYTES_MAX, MemoryPool};
use contrail_settings::Limits;
use tokio::sync::oneshot;

use crate::memory::{EXPLANATIONS, MemoryPlan, VIEWS};
use crate::stored::unavailable;

const MIB: u64 = 1 << 20;
pub(crate) const CONNECTIONS: u64 = 2048;
/// Views that are waiting for an executor. Its task has the memory that they need.
const INSPECTIONS: u64 = 8;
/// Each holds a core for up to some minutes.
const RERUNS: u64 = 2;
/// Each list copies all the claims that its user may read.
const LISTS: u64 = 4;
/// A small search takes one share, so that a search of many quiet runs can wait for many reads at once.
pub(crate) const SHARES_PER_VIEW: u64 = 8;
/// What a request is reckoned to need while it is handled, which is the size of a large query.
const REQUEST_BYTES: u64 = MIB / 2;
/// A piece of text, its conversion, and the connection's send buffer.
const STREAM_BYTES: u64 = 2 * MIB;
/// The flow-control window of a stream that is relayed from another node.
const RELAY_BYTES: u64 = 4 * MIB;
/// The part of that which its speller may hold.
const SPELLER_BYTES: u64 = MIB;
/// How long a request that has no body waits for room before it is refused.
const WAIT_MAX: Duration = Duration::from_secs(5);
/// A user may take from a pool's reserve while holding at most this fraction of the pool.
const SMALL_SHARE_DIVISOR: u64 = 256;

/// One node's pools.
#[derive(Debug)]
pub(crate) struct Quotas {
    /// How long a client may do nothing when it is the client's turn.
    pub(crate) client_timeout: Duration,
    pub(crate) connections: FairPool,
    pub(crate) requests: FairPool,
    pub(crate) views: FairPool,
    pub(crate) inspections: FairPool,
    pub(crate) explanations: FairPool,
    pub(crate) reruns: FairPool,
    /// The bytes that large explanations borrow.
    pub(crate) explanation_memory: FairPool,
    /// Of recordings.
    pub(crate) lists: FairPool,
    /// The bytes of large requests and responses.
    pub(crate) bodies: FairPool,
    /// The bytes of entries that are not in the store yet.
    pub(crate) audit_entries: FairPool,
    /// The bytes of answers on their way to the store.
    pub(crate) answer_writers: FairPool,
    /// The three pools of a results stream are apart, so that no stream waits for what it holds.
    streams: FairPool,
    answer_parts: FairPool,
    large_sets: FairPool,
}

/// Cheap to clone.
#[derive(Clone, Debug)]
pub(crate) struct FairPool(Arc<PoolState>);

#[derive(Debug)]
struct PoolState {
    /// Completes "no room for more".
    name: &'static str,
    capacity: u64,
    /// The part of the capacity that is kept for users who hold little.
    reserve: u64,
    usage: Mutex<Usage>,
}

#[derive(Debug, Default)]
struct Usage {
    total: u64,
    /// Lists only those who hold something.
    by_user: HashMap<Arc<str>, u64>,
    /// A user who is served goes to the back, so users who hold equally much take turns.
    waiters: Vec<Waiter>,
}

#[derive(Debug)]
struct Waiter {
    holding: Arc<Holding>,
    wanted: u64,
    served: oneshot::Sender<()>,
}

#[derive(Debug)]
struct Holding {
    user: Arc<str>,
    /// Changes only under the pool's lock.
    amount: AtomicU64,
}

/// An amount that one user holds of one pool, until this is dropped.
#[derive(Debug)]
pub(crate) struct Permit {
    pool: FairPool,
    holding: Arc<Holding>,
}

/// The memory of one results stream.
#[derive(Debug)]
pub(crate) struct StreamMemory {
    buffers: Permit,
    pub(crate) parts: Arc<dyn PartMemory>,
}

/// What a stream of text holds of a set, to spell that for further rows.
#[derive(Debug)]
pub(crate) struct SetMemory(Permit);

impl Quotas {
    pub(crate) fn new(memory: &MemoryPlan, limits: &Limits) -> Quotas {
        Quotas {
            client_timeout: Duration::from_secs(limits.client_timeout_seconds),
            connections: FairPool::with_reserve("connections", CONNECTIONS),
            requests: FairPool::with_reserve("requests", memory.requests / REQUEST_BYTES),
            views: FairPool::new("views", VIEWS * SHARES_PER_VIEW),
            inspections: FairPool::new("views that replay", INSPECTIONS),
            explanations: FairPool::new("explanations", EXPLANATIONS),
            reruns: FairPool::new("reruns", RERUNS),
            explanation_memory: FairPool::new("large explanations", BORROWED_BYTES_MAX),
            lists: FairPool::new("lists", LISTS),
            bodies: FairPool::new("transfers", memory.bodies),
            audit_entries: FairPool::new("requests that await the audit log", memory.audit_entries),
            streams: FairPool::with_reserve("streams", memory.streams),
            answer_parts: FairPool::new("parts of answers", memory.read_parts),
            answer_writers: FairPool::new("large answers", memory.answer_writers),
            large_sets: FairPool::new("large sets", memory.large_sets),
        }
    }

    pub(crate) fn open_stream(&self, user: &str) -> Result<StreamMemory, ApiError> {
        Ok(StreamMemory {
            buffers: self.streams.try_take(user, STREAM_BYTES)?,
            parts: self.answer_parts_for(user),
        })
    }

    pub(crate) fn large_sets_for(&self, user: &str) -> SetMemory {
        SetMemory(self.large_sets.empty_permit(user))
    }

    pub(crate) fn answer_parts_for(&self, user: &str) -> Arc<dyn PartMemory> {
        Arc::new(self.answer_parts.empty_permit(user))
    }
}

impl FairPool {
    pub(crate) fn new(name: &'static str, capacity: u64) -> FairPool {
        FairPool(Arc::new(PoolState { name, capacity, reserve: 0, usage: Mutex::default() }))
    }

    fn with_reserve(name: &'static str, capacity: u64) -> FairPool {
        let reserve = capacity / 4;
        FairPool(Arc::new(PoolState { name, capacity, reserve, usage: Mutex::default() }))
    }

    pub(crate) fn free(&self) -> u64 {
        self.0.capacity - self.0.usage.lock().unwrap().total
    }

    pub(crate) fn empty_permit(&self, user: &str) -> Permit {
        let holding = Arc::new(Holding { user: user.into(), amount: AtomicU64::new(0) });
        Permit { pool: self.clone(), holding }
    }

    pub(crate) fn try_take(&self, user: &str, amount: u64) -> Result<Permit, ApiError> {
        let permit = self.empty_permit(user);
        permit.try_resize(amount).map(|()| permit)
    }
}

impl PoolState {
    /// A user who holds nothing else may take all that is free, or nobody could take a large amount.
    fn allows(&self, usage: &Usage, holding: &Holding, new: u64) -> bool {
        let old = holding.amount.load(Ordering::Relaxed);
        let held_besides = usage.held_by(&holding.user) - old;
        let fits = |stays_free: u64| {
            let held = held_besides + new;
            let is_small = held <= self.capacity / SMALL_SHARE_DIVISOR;
            held_besides == 0 || (held <= stays_free && (is_small || stays_free >= self.reserve))
        };
        new <= old || (self.capacity - usage.total).checked_sub(new - old).is_some_and(fits)
    }

    fn serve_waiters(&self, usage: &mut Usage) {
        usage.waiters.retain(|waiter| !waiter.served.is_closed());
        loop {
            let waiters = usage.waiters.iter().enumerate();
            let next = (waiters.filter(|(_, it)| self.allows(usage, &it.holding, it.wanted)))
                .min_by_key(|(_, waiter)| usage.held_by(&waiter.holding.user));
            let Some((place, _)) = next else { return };
            let Waiter { holding, wanted, served } = usage.waiters.remove(place);
            usage.set(&holding, wanted);
            usage.waiters.sort_by_key(|waiter| waiter.holding.user == holding.user);
            _ = served.send(());
        }
    }
}

impl Usage {
    fn held_by(&self, user: &str) -> u64 {
        self.by_user.get(user).copied().unwrap_or(0)
    }

    fn set(&mut self, holding: &Holding, new: u64) {
        let old = holding.amount.swap(new, Ordering::Relaxed);
        self.total = self.total - old + new;
        match self.held_by(&holding.user) - old + new {
            0 => self.by_user.remove(&holding.user),
            held => self.by_user.insert(holding.user.clone(), held),
        };
    }
}

impl Permit {
    pub(crate) fn try_resize(&self, new: u64) -> Result<(), ApiError> {
        self.resize_in(&mut self.pool.0.usage.lock().unwrap(), new)
    }

    /// Like [`Permit::try_resize`], but waits a few seconds for room.
    pub(crate) async fn resize(&self, wanted: u64) -> Result<(), ApiError> {
        let (refusal, is_served) = {
            let usage = &mut *self.pool.0.usage.lock().unwrap();
            let Err(refusal) = self.resize_in(usage, wanted) else { return Ok(()) };
            let (served, is_served) = oneshot::channel();
            usage.waiters.retain(|waiter| !waiter.served.is_closed());
            usage.waiters.push(Waiter { holding: self.holding.clone(), wanted, served });
            (refusal, is_served)
        };
        tokio::time::timeout(WAIT_MAX, is_served).await.map(drop).map_err(|_| refusal)
    }

    fn resize_in(&self, usage: &mut Usage, new: u64) -> Result<(), ApiError> {
        let (pool, holding) = (&*self.pool.0, &*self.holding);
        if !pool.allows(usage, holding, new) {
            let reason =
                format!("this node has no room for more {} of {}", pool.name, holding.user);
            return Err(unavailable(reason));
        }
        let gives_back = new < holding.amount.load(Ordering::Relaxed);
        usage.set(holding, new);
        if gives_back {
            pool.serve_waiters(usage);
        }
        Ok(())
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.try_resize(0).expect("a permit can always shrink");
    }
}

/// Reserves from the same pool, for the same user.
impl PartMemory for Permit {
    fn try_reserve(&self, bytes: u64) -> Option<Reservation> {
        Some(Box::new(self.pool.try_take(&self.holding.user, bytes).ok()?))
    }
}

impl MemoryPool for Permit {
    fn try_borrow(&self, bytes: u64) -> bool {
        self.try_resize(bytes).is_ok()
    }
}

impl StreamMemory {
    pub(crate) fn cover_relay(&self) -> Result<(), ApiError> {
        self.buffers.try_resize(STREAM_BYTES + RELAY_BYTES)
    }
}

impl SetMemory {
    pub(crate) async fn cover(&self, speller_bytes: usize) -> Result<(), ApiError> {
        self.0.resize((speller_bytes as u64).saturating_sub(SPELLER_BYTES)).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn take_all(pool: &FairPool, user: &str) -> Vec<Permit> {
        std::iter::from_fn(|| pool.try_take(user, 1).ok()).collect()
    }

    #[test]
    fn each_greedy_user_gets_half_of_what_is_left_and_all_comes_back() {
        let pool = FairPool::new("things", 16);
        let taken = ["ann", "bob", "cy", "di", "ed", "flo"].map(|user| take_all(&pool, user));
        assert_eq!(taken.each_ref().map(Vec::len), [8, 4, 2, 1, 1, 0]);
        drop(taken);
        assert!(pool.0.usage.lock().unwrap().by_user.is_empty());
        assert!(pool.try_take("ann", 17).is_err() && pool.try_take("ann", 16).is_ok());
    }

    /// Each greedy user has twenty requests, which take a second each and are repeated at once.
    #[tokio::test(start_paused = true)]
    async fn a_few_greedy_users_leave_a_view_for_the_next() {
        let pool = FairPool::new("views", VIEWS);
        for user in ["ann", "bob", "cy", "ed", "flo", "gus"].repeat(20) {
            let permit = pool.empty_permit(user);
            tokio::spawn(async move {
                loop {
                    if permit.resize(1).await.is_ok() {
                        tokio::time::sleep(Duration::from_secs(1)).await;
                        permit.try_resize(0).unwrap();
                    }
                }
            });
        }
        for _ in 0..20 {
            tokio::time::sleep(Duration::from_millis(700)).await;
            pool.empty_permit("di").resize(1).await.unwrap();
        }
    }

    #[test]
    fn dozens_of_greedy_users_leave_connections_for_the_next() {
        let pool = Quotas::new(&MemoryPlan::of(1 << 30), &Limits::default()).connections;
        let taken = Vec::from_iter((0..60).map(|user| take_all(&pool, &user.to_string())));
        assert_eq!(taken[0].len() as u64, CONNECTIONS / 2);
        assert_eq!(take_all(&pool, "di").len(), 8);
    }

    #[tokio::test]
    async fn a_waiter_gets_what_another_permit_gives_back() {
        let pool = FairPool::new("things", 4);
        let (held, waiter) = (pool.try_take("ann", 2).unwrap(), pool.empty_permit("ann"));
        let mut waiting = std::pin::pin!(waiter.resize(1));
        assert!(futures::poll!(&mut waiting).is_pending());
        held.try_resize(1).unwrap();
        waiting.await.unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn a_stream_pays_for_a_large_set_and_leaves_room_for_another_user() {
        let quotas = Quotas::new(&MemoryPlan::of(1 << 30), &Limits::default());
        let [first, second, other] = ["ann", "ann", "bob"].map(|user| quotas.large_sets_for(user));
        first.cover(21 << 20).await.unwrap();
        second.cover(1000).await.unwrap();
        second.cover(21 << 20).await.unwrap_err();
        other.cover(21 << 20).await.unwrap();
    }
}
