//! What a node knows to be wrong with itself.
//!
//! A node that is only half alive keeps its leases and answers its pings, so nobody else can tell.
//! It can, but it cannot tell whether the others are any better off. So a degraded node refuses
//! only what it cannot do, and otherwise *gives way*: it is slower to call itself ready and to adopt
//! a query, and tells those who read from it. A healthy node then wins each race, and if there is
//! none, work goes on.
//!
//! Giving up a query throws work away, and its successor may need the store even to begin. So a
//! coordinator that has lost the store first asks others whether they have lost it too.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use contrail_engine::{Engine, StoreAccess};
use contrail_etcd::Etcd;
use contrail_peers::{Dialer, Member, Peer, Roster};
use contrail_store::Gateways;
use futures::future::select_ok;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use rand::seq::SliceRandom;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};

use crate::ledger::Ledger;

/// Longer than a client's head start for the node that it has, and than the reapers' polls.
const GIVE_WAY_DELAY: Duration = Duration::from_millis(500);
/// On top of the silence after which etcd counts as out of reach.
const ELECTION_TIMEOUT: Duration = Duration::from_secs(1);
const LATENESS_PROBE_INTERVAL: Duration = Duration::from_millis(100);
/// A node is slow when its timers are this late on average. One long pause is not enough.
const LATENESS_MAX: Duration = Duration::from_millis(50);
const LATENESS_SMOOTHING: u32 = 4;
/// So many peers are asked to call back, and one that does is enough.
const WITNESSES: usize = 3;
/// Enough for two TLS handshakes and a lost packet.
const WITNESS_TIMEOUT: Duration = Duration::from_millis(400);
/// A node that has been slow within [`SLOWNESS_LINGERS`] is *starved*. Its calls take seconds though nothing has failed.
pub(crate) const STARVED_PATIENCE: Duration = Duration::from_secs(6);
const SLOWNESS_LINGERS: Duration = Duration::from_secs(30);
const WITNESS_INTERVAL: Duration = Duration::from_millis(200);
const ROOM_PROBE_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum HealthCondition {
    NoEtcd,
    /// It has had none for longer than an election takes.
    LostEtcd,
    /// It has no etcd, and needs that to find a recording in the store.
    NoCatalog,
    NoStore,
    /// It has no store, and others seem to have it. Only a node that coordinates finds this out.
    AloneWithoutStore,
    /// It cannot call its peers, or they cannot call it.
    NoPeers,
    /// Its timers are late. So may everybody's be.
    Slow,
    /// Its processor or its link is [far slower](crate::pace) than those of its peers.
    SlowerThanPeers,
}

pub(crate) struct Health {
    conditions: watch::Sender<BTreeSet<HealthCondition>>,
    worse_off_since: Mutex<Option<Instant>>,
    last_slow_at: Mutex<Option<Instant>>,
    roster: Arc<Roster>,
    dialer: Dialer,
    store: Gateways,
    used: Notify,
    peers_needed: Notify,
    store_witnesses_needed: Notify,
}

impl Health {
    pub(crate) fn new(roster: Arc<Roster>, dialer: Dialer, store: Gateways) -> Arc<Health> {
        Arc::new(Health {
            conditions: Default::default(),
            worse_off_since: Mutex::default(),
            last_slow_at: Mutex::default(),
            roster,
            dialer,
            store,
            used: Notify::new(),
            peers_needed: Notify::new(),
            store_witnesses_needed: Notify::new(),
        })
    }

    /// Looks for bad conditions, and keeps the engine and the ledger told of them. Never returns.
    pub(crate) async fn watch(&self, etcd: &Etcd, engine: &Engine, ledger: &Ledger) {
        let tell_engine = async {
            let mut changes = self.conditions.subscribe();
            while changes.changed().await.is_ok() {
                engine.set_store_access(self.store_access());
                engine.set_store_is_down(self.has(&[HealthCondition::NoStore]));
            }
        };
        let watch_store = self.store.watch_reach(|in_reach| {
            self.set(HealthCondition::NoStore, !in_reach);
            ledger.set_store_is_away(!in_reach);
        });
        let watch_etcd = async {
            let mut silence = etcd.silence();
            while silence.changed().await.is_ok() {
                let is_silent = *silence.borrow_and_update();
                self.set(HealthCondition::NoEtcd, is_silent);
                if !is_silent {
                    self.set(HealthCondition::NoCatalog, false);
                    self.set(HealthCondition::LostEtcd, false);
                } else if timeout(ELECTION_TIMEOUT, silence.clone().changed()).await.is_err() {
                    self.set(HealthCondition::LostEtcd, true);
                }
            }
        };
        let watch_peers = async {
            loop {
                if !self.has(&[HealthCondition::NoPeers]) {
                    self.peers_needed.notified().await;
                }
                self.check_peers().await;
                sleep(WITNESS_INTERVAL).await;
            }
        };
        tokio::join!(
            tell_engine,
            watch_store,
            watch_etcd,
            watch_peers,
            watch_for_room(etcd),
            self.watch_others_reach(),
            self.watch_timers(),
            self.store.watch_pace(),
            crate::pace::watch(&self.roster, &self.dialer, &self.used, |is_slower| {
                self.set(HealthCondition::SlowerThanPeers, is_slower);
            })
        );
    }

    fn store_access(&self) -> StoreAccess {
        if self.has(&[HealthCondition::NoCatalog, HealthCondition::NoStore]) {
            StoreAccess::Lost
        } else if self.has(&[HealthCondition::Slow, HealthCondition::SlowerThanPeers]) {
            StoreAccess::Slow
        } else {
            StoreAccess::Prompt
        }
    }

    /// For work that may have to look in the catalog.
    pub(crate) async fn consulting_catalog<T>(&self, work: impl Future<Output = T>) -> T {
        let mut work = std::pin::pin!(work);
        tokio::select! {
            biased;
            outcome = &mut work => return outcome,
            () = self.persists(&[HealthCondition::NoEtcd], Duration::ZERO) => self.set(HealthCondition::NoCatalog, true),
        }
        let outcome = work.await;
        if !self.has(&[HealthCondition::NoEtcd]) {
            self.set(HealthCondition::NoCatalog, false);
        }
        outcome
    }

    fn set(&self, condition: HealthCondition, is_present: bool) {
        let has_changed = self.conditions.send_if_modified(|conditions| {
            let has_changed = match is_present {
                true => conditions.insert(condition),
                false => conditions.remove(&condition),
            };
            let is_worse_off = conditions.iter().any(|&one| one != HealthCondition::NoStore);
            let mut since = self.worse_off_since.lock().unwrap();
            *since = is_worse_off.then(|| since.unwrap_or_else(Instant::now));
            has_changed
        });
        if has_changed {
            tracing::warn!(?condition, is_present, "this node's health has changed");
        }
    }

    pub(crate) fn is_degraded(&self) -> bool {
        !self.conditions.borrow().is_empty()
    }

    /// See [`STARVED_PATIENCE`]. A node that alone is slow does not count, since others would do its work better.
    pub(crate) fn is_starved(&self) -> bool {
        let last_slow_at = *self.last_slow_at.lock().unwrap();
        is_starved(last_slow_at) && !self.has(&[HealthCondition::SlowerThanPeers])
    }

    /// Since when it has had some condition that the others are not known to share.
    pub(crate) fn worse_off_since(&self) -> Option<Instant> {
        *self.worse_off_since.lock().unwrap()
    }

    /// A slow node still gets them done, and one without etcd soon drops off the list of members.
    pub(crate) fn is_fit_for_duties(&self) -> bool {
        !self.has(&[HealthCondition::NoStore, HealthCondition::NoPeers])
    }

    /// For a peer that has lost the store. An idle node cannot know without trying.
    pub(crate) async fn reaches_store(&self) -> bool {
        !self.has(&[HealthCondition::NoStore])
            && tokio::select! {
                is_answered = self.store.answers_probe(rand::random()) => is_answered,
                () = self.persists(&[HealthCondition::NoStore], Duration::ZERO) => false,
            }
    }

    /// Has this node compared with its peers soon. An idle node holds nobody up, and sends nothing.
    pub(crate) fn note_use(&self) {
        self.used.notify_one();
    }

    /// Has the peers checked soon. Only nodes that coordinate ask, so an idle one sends nothing.
    pub(crate) fn rely_on_peers(&self) {
        self.peers_needed.notify_one();
        self.store_witnesses_needed.notify_one();
    }

    /// For a node about to blame another: whether the fault might as well be its own.
    pub(crate) async fn may_be_at_fault(&self) -> bool {
        self.is_degraded() || timeout(WITNESS_TIMEOUT, self.is_called_back()).await != Ok(true)
    }

    /// Returns at once if this node is healthy.
    pub(crate) async fn give_way(&self) {
        self.note_use();
        _ = timeout(GIVE_WAY_DELAY, self.conditions.subscribe().wait_for(BTreeSet::is_empty)).await;
    }

    /// Returns at once if this node has the store, and at the latest after `limit`.
    pub(crate) async fn await_store(&self, limit: Duration) {
        let mut changes = self.conditions.subscribe();
        _ = timeout(limit, changes.wait_for(|now| !now.contains(&HealthCondition::NoStore))).await;
    }

    /// Returns once this node has had one of `conditions` for `span` on end, counted from now.
    pub(crate) async fn persists(&self, conditions: &[HealthCondition], span: Duration) {
        let mut changes = self.conditions.subscribe();
        loop {
            let is_present =
                |present: &BTreeSet<_>| conditions.iter().any(|one| present.contains(one));
            _ = changes.wait_for(is_present).await;
            if timeout(span, changes.wait_for(|present| !is_present(present))).await.is_err() {
                return;
            }
        }
    }

    pub(crate) fn has(&self, conditions: &[HealthCondition]) -> bool {
        conditions.iter().any(|condition| self.conditions.borrow().contains(condition))
    }

    /// Late calls are still waited for, or a slow network would never see a handshake finished.
    async fn check_peers(&self) {
        let mut call = std::pin::pin!(self.is_called_back());
        let is_called_back = tokio::select! {
            biased;
            is_called_back = &mut call => is_called_back,
            () = witnesses_are_overdue(|| *self.last_slow_at.lock().unwrap()) => {
                self.set(HealthCondition::NoPeers, true);
                call.await
            }
        };
        self.set(HealthCondition::NoPeers, !is_called_back);
    }

    /// With a single peer there is no telling which of the two is at fault.
    async fn is_called_back(&self) -> bool {
        let me = self.roster.me().peer.id;
        let others =
            self.witnesses(|others| others.sort_by_key(|one| one.peer.id.0.wrapping_sub(me.0)));
        let calls = others.iter().map(|peer| self.dialer.echo(peer).boxed());
        others.len() < 2 || select_ok(calls).await.is_ok()
    }

    /// The first few of the other members, once `arrange` has put them in order.
    fn witnesses(&self, arrange: impl FnOnce(&mut [&Member])) -> Vec<Peer> {
        let me = self.roster.me().peer.id;
        self.roster.with_known(|mut members| {
            members.retain(|member| member.peer.id != me);
            arrange(&mut members);
            members.iter().take(WITNESSES).map(|member| member.peer.clone()).collect()
        })
    }

    async fn watch_others_reach(&self) {
        let mut changes = self.conditions.subscribe();
        loop {
            self.persists(&[HealthCondition::NoStore], Duration::ZERO).await;
            let keep_asking = async {
                loop {
                    self.store_witnesses_needed.notified().await;
                    self.set(HealthCondition::AloneWithoutStore, self.may_others_reach().await);
                    sleep(WITNESS_INTERVAL).await;
                }
            };
            tokio::select! {
                () = keep_asking => {}
                _ = changes.wait_for(|now| !now.contains(&HealthCondition::NoStore)) => {}
            }
            self.set(HealthCondition::AloneWithoutStore, false);
        }
    }

    /// Whether a witness reaches the store, or none of them could be asked. They are drawn anew each
    /// time, since any few may be cut off together with this node.
    pub(crate) async fn may_others_reach(&self) -> bool {
        let others = self.witnesses(|others| others.shuffle(&mut rand::rng()));
        let mut replies: FuturesUnordered<_> =
            others.iter().map(|peer| self.dialer.reaches_store(peer)).collect();
        let mut has_company = others.is_empty();
        while let Some(reply) = replies.next().await {
            match reply {
                Ok(true) => return true,
                Ok(false) => has_company = true,
                Err(_) => {}
            }
        }
        !has_company
    }

    async fn watch_timers(&self) {
        let mut lateness = Duration::ZERO;
        loop {
            let due = Instant::now() + LATENESS_PROBE_INTERVAL;
            sleep(LATENESS_PROBE_INTERVAL).await;
            let latest = due.elapsed().min(LATENESS_MAX * (LATENESS_SMOOTHING - 1));
            lateness = (lateness * (LATENESS_SMOOTHING - 1) + latest) / LATENESS_SMOOTHING;
            self.set(HealthCondition::Slow, lateness > LATENESS_MAX);
            if lateness > LATENESS_MAX {
                *self.last_slow_at.lock().unwrap() = Some(Instant::now());
            }
        }
    }
}

/// Returns once a call to the peers that begins now is so late that the node takes itself for cut off. It would then
/// give its jobs away, and nodes that are all short of CPU would do little else.
async fn witnesses_are_overdue(last_slow_at: impl Fn() -> Option<Instant>) {
    sleep(WITNESS_TIMEOUT).await;
    if is_starved(last_slow_at()) {
        sleep(STARVED_PATIENCE - WITNESS_TIMEOUT).await;
    }
}

fn is_starved(last_slow_at: Option<Instant>) -> bool {
    last_slow_at.is_some_and(|then| then.elapsed() < SLOWNESS_LINGERS)
}

/// A node whose etcd is full may get no requests, so it must find out by itself when that ends.
async fn watch_for_room(etcd: &Etcd) {
    let mut fullness = etcd.fullness();
    while fullness.wait_for(|&is_full| is_full).await.is_ok() {
        sleep(ROOM_PROBE_INTERVAL).await;
        etcd.probe_for_room().await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_a_node_that_has_not_lately_been_slow_takes_a_late_call_for_a_cut() {
        let is_cut_off = async |last_slow_at| {
            let late_call = Duration::from_secs(5);
            timeout(late_call, witnesses_are_overdue(|| last_slow_at)).await.is_ok()
        };
        assert!(is_cut_off(None).await);
        let then = Some(Instant::now());
        assert!(!is_cut_off(then).await);
        sleep(SLOWNESS_LINGERS).await;
        assert!(is_cut_off(then).await);
    }
}
