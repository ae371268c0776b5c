//! Membership: one leased key for each node, and every node's copy of the list.
//!
//! The list changes only when a node comes or goes, so watching it costs nothing while queries
//! run. It is a hint, and no promise rests on it. The lease is long because thousands of nodes
//! renew theirs; a crash is usually known much sooner, from a refused connection.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use contrail_api::NodeView;
use contrail_etcd::{
    Error, Etcd, EventType, GetOptions, KeyValue, Lease, LeaseId, Txn, TxnOp, WatchOptions,
};
use moka::sync::Cache;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::{Peer, PeerId};

const PREFIX: &str = "/contrail/members/";
const LEASE_LIFE: Duration = Duration::from_secs(10);
/// A node that etcd has not answered for this long is not ready.
const READY_SILENCE_MAX: Duration = Duration::from_secs(6);
/// Watches can lose events, so the list is read again: by a small cluster's nodes this often,
const REREAD_INTERVAL_MIN: Duration = Duration::from_secs(3);
/// and by a large one's so seldom that etcd sends this many entries a second to all together.
const REREAD_ENTRIES_PER_SECOND: f64 = 20_000.0;
const RETRY_PAUSE: Duration = Duration::from_millis(200);
/// A refusal is believed only this long and only once for each process, since a process dies only
/// once. So a firewall that rejects connections cannot make two nodes depose each other for ever.
const REFUSAL_BELIEVED_FOR: Duration = Duration::from_secs(3);
const PEERS_REMEMBERED_MAX: u64 = 20_000;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub peer: Peer,
    pub view: NodeView,
}

pub struct Roster {
    etcd: Etcd,
    me: Member,
    listed: watch::Sender<BTreeMap<PeerId, Listing>>,
    lease: Mutex<Option<Arc<Lease>>>,
    /// The addresses of peers that have called us, which the list may not have yet.
    callers: Cache<PeerId, String>,
    first_refusals: Cache<PeerId, Instant>,
}

#[derive(Clone, Debug, PartialEq)]
struct Listing {
    member: Member,
    lease: LeaseId,
    joined_at_revision: i64,
}

impl Roster {
    pub fn new(etcd: Etcd, me: Member) -> Arc<Roster> {
        Arc::new(Roster {
            etcd,
            me,
            listed: watch::Sender::default(),
            lease: Mutex::default(),
            callers: Cache::new(PEERS_REMEMBERED_MAX),
            first_refusals: Cache::new(PEERS_REMEMBERED_MAX),
        })
    }

    /// Keeps this node on the list and its copy fresh, and calls `on_change` after each change.
    /// The node must be listening already. Never returns.
    pub async fn attend(&self, on_change: impl Fn(Vec<Member>)) {
        let announce = async {
            let mut changes = self.listed.subscribe();
            while changes.changed().await.is_ok() {
                on_change(self.members());
            }
        };
        tokio::join!(
            repeat("stay on the list of members", || self.stay_listed()),
            repeat("follow the list of members", || self.follow()),
            announce,
        );
    }

    /// Takes this node off the list at once. Call it after dropping [`Roster::attend`].
    pub async fn leave(&self) -> Result<(), Error> {
        let lease = self.lease.lock().unwrap().take();
        let Some(lease) = lease else { return Ok(()) };
        self.etcd.revoke(lease.id()).await
    }

    pub fn me(&self) -> &Member {
        &self.me
    }

    pub fn members(&self) -> Vec<Member> {
        self.listed.borrow().values().map(|listing| listing.member.clone()).collect()
    }

    pub fn contains(&self, id: PeerId) -> bool {
        self.listed.borrow().contains_key(&id)
    }

    /// How many members joined before this node, if it is on the list.
    pub fn seniority(&self) -> Option<usize> {
        let listed = self.listed.borrow();
        let joined = listed.get(&self.me.peer.id)?.joined_at_revision;
        Some(listed.values().filter(|other| other.joined_at_revision < joined).count())
    }

    /// Whether this node is on the list, and has heard from etcd lately.
    pub fn is_ready(&self) -> bool {
        let lease = self.lease.lock().unwrap().clone();
        lease.is_some_and(|lease| lease.confirmed_within(READY_SILENCE_MAX))
            && self.contains(self.me.peer.id)
    }

    /// Whether the peer's port has just turned out to be closed, or held by another process.
    pub fn is_dead(&self, id: PeerId) -> bool {
        self.first_refusals.get(&id).is_some_and(|at| at.elapsed() < REFUSAL_BELIEVED_FOR)
    }

    pub fn dead(&self) -> impl Iterator<Item = PeerId> {
        self.first_refusals.iter().map(|(id, _)| *id).filter(|&id| self.is_dead(id))
    }

    pub(crate) fn find(&self, id: PeerId) -> Option<Peer> {
        let listed = self.listed.borrow().get(&id).map(|listing| listing.member.peer.clone());
        listed.or_else(|| Some(Peer { id, address: self.callers.get(&id)? }))
    }

    pub(crate) fn note_caller(&self, peer: Peer) {
        self.callers.insert(peer.id, peer.address);
    }

    /// Ends the peer's lease for it, so that the whole cluster knows within milliseconds.
    pub(crate) fn note_refusal(&self, id: PeerId) {
        if !self.first_refusals.entry(id).or_insert_with(Instant::now).is_fresh() {
            return;
        }
        self.listed.send_if_modified(|listed| {
            let Some(listing) = listed.remove(&id) else { return false };
            tracing::info!(node = listing.member.view.name, "a node's process is gone");
            let etcd = self.etcd.clone();
            // If this fails, the lease runs out by itself.
            tokio::spawn(async move { etcd.revoke(listing.lease).await });
            true
        });
    }

    /// Returns when the lease has ended.
    async fn stay_listed(&self) -> Result<(), Error> {
        let lease = Arc::new(Lease::hold(&self.etcd, LEASE_LIFE).await?);
        let value = serde_json::to_vec(&self.me).expect("a member is JSON");
        let put = TxnOp::put(format!("{PREFIX}{}", self.me.peer.id), value, lease.attach());
        self.etcd.txn(Txn::new().and_then([put])).await?;
        *self.lease.lock().unwrap() = Some(lease.clone());
        tracing::info!(id = %self.me.peer.id, node = self.me.view.name, "joined the cluster");
        lease.expired().await;
        Err(Error::LeaseExpired)
    }

    /// Reads the list, and applies changes until it is time to read it again.
    async fn follow(&self) -> Result<(), Error> {
        let response = self.etcd.range(PREFIX, GetOptions::new().with_prefix()).await?;
        let fresh: BTreeMap<_, _> = response.kvs().iter().filter_map(listing).collect();
        let predecessors: Vec<PeerId> = (fresh.values().map(|listing| &listing.member.peer))
            .filter(|peer| peer.address == self.me.peer.address && peer.id != self.me.peer.id)
            .map(|peer| peer.id)
            .collect();
        let interval = (fresh.len() as f64).powi(2) / REREAD_ENTRIES_PER_SECOND;
        let interval = Duration::from_secs_f64(interval).max(REREAD_INTERVAL_MIN);
        self.listed.send_if_modified(|listed| std::mem::replace(listed, fresh) != *listed);
        predecessors.into_iter().for_each(|id| self.note_refusal(id));
        let revision = response.header().map_or(0, |header| header.revision());
        let spread = interval.mul_f64(rand::random_range(0.75..1.25));
        timeout(spread, self.watch_from(revision + 1)).await.unwrap_or(Ok(()))
    }

    async fn watch_from(&self, mut revision: i64) -> Result<(), Error> {
        loop {
            let options = WatchOptions::new().with_prefix().with_start_revision(revision);
            let mut events = self.etcd.watch(PREFIX, options).await?;
            let mut failovers = self.etcd.failovers();
            loop {
                let response = tokio::select! {
                    response = events.message() => response,
                    _ = failovers.changed() => break,
                };
                let Ok(Some(response)) = response else {
                    sleep(RETRY_PAUSE).await;
                    break;
                };
                if response.canceled() {
                    return Err(Error::Refused("the watch fell behind etcd's history".into()));
                }
                for event in response.events() {
                    if let Some(entry) = event.kv().filter(|entry| entry.mod_revision() >= revision)
                    {
                        self.apply(event.event_type(), entry);
                        revision = entry.mod_revision();
                    }
                }
            }
        }
    }

    fn apply(&self, change: EventType, entry: &KeyValue) {
        self.listed.send_modify(|listed| match change {
            EventType::Put => listed.extend(listing(entry)),
            EventType::Delete => {
                let digits = entry.key_str().unwrap_or_default().trim_start_matches(PREFIX);
                if let Ok(id) = u64::from_str_radix(digits, 16) {
                    listed.remove(&PeerId(id));
                }
            }
        });
    }
}

fn listing(entry: &KeyValue) -> Option<(PeerId, Listing)> {
    let member: Member = serde_json::from_slice(entry.value()).ok()?;
    let (lease, joined_at_revision) = (LeaseId(entry.lease()), entry.create_revision());
    Some((member.peer.id, Listing { member, lease, joined_at_revision }))
}

async fn repeat<F: Future<Output = Result<(), Error>>>(task: &str, attempt: impl Fn() -> F) {
    loop {
        if let Err(error) = attempt().await {
            tracing::warn!(%error, "failed to {task}; trying again");
            sleep(RETRY_PAUSE).await;
        }
    }
}

impl std::fmt::Debug for Roster {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Roster").field("me", &self.me).finish_non_exhaustive()
    }
}
