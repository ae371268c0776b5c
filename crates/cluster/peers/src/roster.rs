//! The list of members, which is in etcd. No node watches it, and none needs all of it.
//!
//! A node that only works keeps its own entry alive, and learns addresses from those who call it.
//! One that coordinates reads the few *hash buckets* that its queries prefer. A bucket is the
//! members whose IDs begin with one byte, which is one range of etcd's keys.
//!
//! Some duties go by a member's *place*, which is the number of lower IDs. A member that is cut off
//! from what they need says in etcd that it is *unfit*, so that those behind it can stand in.
//!
//! Each node also keeps a record under its name that outlasts it by some minutes. A node that has
//! such a record and is no member is *absent*: it may only be restarting.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use contrail_api::NodeView;
use contrail_etcd::{
    Error, Etcd, GetOptions, KeyValue, Lease, LeaseId, MEMBERS_PREFIX, RECENT_MEMBERS_PREFIX, Txn,
    TxnOp, TxnResponse, reads,
};
use moka::policy::EvictionPolicy;
use moka::sync::Cache;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::sleep;

use crate::{Peer, PeerId, VERSION};

/// An unfit member has a key under this too, held by the same lease.
const UNFIT_PREFIX: &str = "/contrail/unfit/";
/// Time for a machine to boot. A record outlasts its node by at least three quarters of this.
const RECORD_LIFE: Duration = Duration::from_secs(600);
/// For how long a member stays on the list after its death.
pub const LEASE_LIFE: Duration = Duration::from_secs(10);
/// A node that etcd has not answered for this long is not ready.
const READY_SILENCE_MAX: Duration = Duration::from_secs(6);
/// The pause before a node tries again to join doubles, so that thousands cannot keep etcd down.
const RETRY_PAUSE_MIN: Duration = Duration::from_millis(200);
const RETRY_PAUSE_MAX: Duration = Duration::from_secs(2);
/// A node checks its place after this long for each member ahead of it. Counting those is work for
/// etcd in proportion to their number, so every node then costs it the same.
const PLACE_CHECK_PAUSE_PER_MEMBER: Duration = Duration::from_millis(250);
const PLACE_CHECK_PAUSE_MIN: Duration = Duration::from_secs(1);
/// Within etcd's limit on the operations of a transaction. Beyond it the whole list is read.
const BUCKETS_PER_READ_MAX: usize = 126;
const BUCKETS_IN_FIRST_READ: usize = 16;
/// A read takes this much more than the last one would have needed, so that one usually does.
const READ_MARGIN: f64 = 1.25;
const BUCKET_FORGOTTEN_AFTER: Duration = Duration::from_secs(30);
/// A refusal is believed only this long and only once for each process, since a process dies only
/// once. So a firewall that rejects connections cannot make two nodes depose each other for ever.
const REFUSAL_BELIEVED_FOR: Duration = Duration::from_secs(3);
const PEERS_REMEMBERED_MAX: u64 = 20_000;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub peer: Peer,
    pub view: NodeView,
}

/// The largest work that a node can take.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberSize {
    pub task_memory_bytes: u64,
    pub scratch_bytes: u64,
}

pub struct Roster {
    etcd: Etcd,
    me: Member,
    size: Mutex<MemberSize>,
    lease: Mutex<Option<Arc<Lease>>>,
    place: Mutex<Option<Place>>,
    buckets: Mutex<BTreeMap<u8, Bucket>>,
    buckets_to_read: AtomicUsize,
    addresses: Cache<PeerId, Arc<str>>,
    first_refusals: Cache<PeerId, Instant>,
    refused: Notify,
}

/// The cores that some buckets have.
#[derive(Clone, Copy, Debug)]
pub struct Turnout {
    /// On nodes of this node's edition, which are the only ones that it can work with.
    pub usable: u64,
    /// On nodes of the edition that has most.
    pub largest: u64,
}

#[derive(Clone, Copy)]
struct Place {
    among_all: usize,
    /// With the unfit members left out, unless this node is one. So however many are, few come first.
    for_duties: usize,
}

/// A member's entry in the list.
#[derive(Serialize, Deserialize)]
struct Listing {
    #[serde(flatten)]
    member: Member,
    /// Nodes before 0.4.0 do not say.
    release: Option<String>,
}

/// The latest process of one name. Its key begins with that name's hash, so it is in its member's bucket.
#[derive(Serialize, Deserialize)]
struct Record {
    member: Member,
    size: MemberSize,
    /// Nodes before 0.5.0 do not say. The catalog tells them apart by that.
    release: Option<String>,
}

struct Bucket {
    members: Vec<Member>,
    records: Vec<Record>,
    /// When the read began.
    read_at: Instant,
}

impl Roster {
    pub fn new(etcd: Etcd, me: Member) -> Arc<Roster> {
        let addresses = Cache::builder()
            .max_capacity(PEERS_REMEMBERED_MAX)
            .eviction_policy(EvictionPolicy::lru());
        Arc::new(Roster {
            etcd,
            me,
            size: Mutex::default(),
            lease: Mutex::default(),
            place: Mutex::default(),
            buckets: Mutex::default(),
            buckets_to_read: BUCKETS_IN_FIRST_READ.into(),
            addresses: addresses.build(),
            first_refusals: Cache::new(PEERS_REMEMBERED_MAX),
            refused: Notify::new(),
        })
    }

    /// Call it before [`Roster::attend`].
    pub fn set_size(&self, size: MemberSize) {
        *self.size.lock().unwrap() = size;
    }

    /// Keeps this node on the list, and calls `on_death` whenever a peer turns out to be gone. The
    /// node must be listening already. Never returns.
    pub async fn attend(&self, is_fit: impl Fn() -> bool, on_death: impl Fn()) {
        let announce = async {
            loop {
                self.refused.notified().await;
                on_death();
            }
        };
        tokio::join!(self.stay_listed(is_fit), announce);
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

    /// Learns the members of the first of `buckets` that together have `cores`, or of all of
    /// them. What was read after `since` is not read again.
    pub async fn canvass(
        &self,
        buckets: &[u8],
        cores: u64,
        since: Instant,
    ) -> Result<Turnout, Error> {
        let mut count = self.buckets_to_read.load(Relaxed);
        loop {
            let first = if count > BUCKETS_PER_READ_MAX { buckets } else { &buckets[..count] };
            self.read(first, since).await?;
            let turnout = self.turnout(first);
            // The first nodes of a new edition must not search the whole list for one another.
            let found = turnout.usable.max(turnout.largest / 2);
            let shortfall = cores as f64 / found.max(1) as f64;
            count = (first.len() as f64 * shortfall * READ_MARGIN).ceil() as usize;
            self.buckets_to_read.store(count, Relaxed);
            if found >= cores || first.len() == buckets.len() {
                return Ok(turnout);
            }
        }
    }

    /// Shows the members that this node knows of and can work with. Calls take turns, so an older
    /// list is never shown after a newer one.
    pub fn with_known<T>(&self, look: impl FnOnce(Vec<&Member>) -> T) -> T {
        self.with_known_and_absent(|members, _| look(members))
    }

    /// Like [`Roster::with_known`], and also shows the sizes of the recent members that are not among those.
    pub fn with_known_and_absent<T>(
        &self,
        look: impl FnOnce(Vec<&Member>, Vec<MemberSize>) -> T,
    ) -> T {
        let buckets = self.buckets.lock().unwrap();
        let members = buckets.values().flat_map(|bucket| &bucket.members);
        let is_usable = |member: &&Member| {
            member.view.edition == self.me.view.edition && !self.is_dead(member.peer.id)
        };
        let members = Vec::from_iter(members.filter(is_usable));
        let ids = BTreeSet::from_iter(members.iter().map(|member| member.peer.id));
        let records = buckets.values().flat_map(|bucket| &bucket.records);
        let absent = records.filter(|record| !ids.contains(&record.member.peer.id));
        look(members, absent.map(|record| record.size).collect())
    }

    /// The part of the cluster that this node knows of, from 0 to 1.
    pub fn coverage(&self) -> f64 {
        self.buckets.lock().unwrap().len() as f64 / (f64::from(u8::MAX) + 1.0)
    }

    /// Reads the whole list, which only an operator has a use for.
    pub async fn everyone(&self) -> Result<Vec<Member>, Error> {
        Ok(self.etcd.list(MEMBERS_PREFIX).await?.iter().filter_map(member).collect())
    }

    /// `None` if that process is not on the list.
    pub async fn member(&self, id: PeerId) -> Result<Option<Member>, Error> {
        Ok(self.etcd.get(&key(id)).await?.as_ref().and_then(member))
    }

    /// The nodes that were members in the last ten minutes or so, and are not now. It reads the whole list.
    pub async fn absent(&self) -> Result<Vec<Member>, Error> {
        let records = self.etcd.list(RECENT_MEMBERS_PREFIX).await?;
        let names = BTreeSet::from_iter(self.everyone().await?.into_iter().map(|it| it.view.name));
        let recent = records.iter().filter_map(record).map(|record| record.member);
        Ok(recent.filter(|member| !names.contains(&member.view.name)).collect())
    }

    /// At most `count` other members: those that follow this node on the list, and then the first.
    pub async fn neighbours(&self, count: usize) -> Result<Vec<Peer>, Error> {
        let (me, limit) = (self.me.peer.id, || GetOptions::new().with_limit(count as i64 + 1));
        let end = format!("{}0", MEMBERS_PREFIX.trim_end_matches('/'));
        let gets = [
            TxnOp::get(key(me), Some(limit().with_range(end))),
            TxnOp::get(MEMBERS_PREFIX, Some(limit().with_range(key(me)))),
        ];
        let entries = reads(&self.etcd.txn(Txn::new().and_then(gets)).await?);
        let peers = entries.iter().flatten().filter_map(member).map(|member| member.peer);
        Ok(peers.filter(|peer| peer.id != me && !self.is_dead(peer.id)).take(count).collect())
    }

    /// Those of a few processes that are not on the list.
    pub async fn departed(&self, ids: &[PeerId]) -> Result<Vec<PeerId>, Error> {
        let gets: Vec<TxnOp> = ids.iter().map(|&id| TxnOp::get(key(id), None)).collect();
        let entries = reads(&self.etcd.txn(Txn::new().and_then(gets)).await?);
        let is_gone = |(id, entry): &(&PeerId, Vec<_>)| entry.is_empty() || self.is_dead(**id);
        Ok(ids.iter().zip(entries).filter(is_gone).map(|(&id, _)| id).collect())
    }

    /// How many members had lower IDs than this node when it last looked, once it has joined.
    pub fn place(&self) -> Option<usize> {
        self.place.lock().unwrap().map(|place| place.among_all)
    }

    /// Like [`Roster::place`], but a fit node passes those that are not. So two nodes can have one place.
    pub fn place_for_duties(&self) -> Option<usize> {
        self.place.lock().unwrap().map(|place| place.for_duties)
    }

    /// Whether this node is on the list, and has heard from etcd lately.
    pub fn is_ready(&self) -> bool {
        let lease = self.lease.lock().unwrap().clone();
        lease.is_some_and(|lease| lease.confirmed_within(READY_SILENCE_MAX))
    }

    /// Whether the peer's port has just turned out to be closed, or held by another process.
    pub fn is_dead(&self, id: PeerId) -> bool {
        self.first_refusals.get(&id).is_some_and(|at| at.elapsed() < REFUSAL_BELIEVED_FOR)
    }

    pub fn dead(&self) -> impl Iterator<Item = PeerId> {
        self.first_refusals.iter().map(|(id, _)| *id).filter(|&id| self.is_dead(id))
    }

    pub(crate) fn find(&self, id: PeerId) -> Option<Peer> {
        Some(Peer { id, address: self.addresses.get(&id)?.to_string() })
    }

    pub(crate) fn note_address(&self, id: PeerId, address: &str) {
        self.addresses.get_with(id, || address.into());
    }

    /// Ends the peer's lease for it, so that no later query asks it.
    pub(crate) fn note_refusal(&self, id: PeerId) {
        if !self.first_refusals.entry(id).or_insert_with(Instant::now).is_fresh() {
            return;
        }
        self.refused.notify_one();
        let etcd = self.etcd.clone();
        // If this fails, the lease runs out by itself.
        tokio::spawn(async move {
            let entry = etcd.get(&key(id)).await.ok()??;
            tracing::info!(node = member(&entry)?.view.name, "a node's process is gone");
            etcd.revoke(LeaseId(entry.lease())).await.ok()
        });
    }

    async fn stay_listed(&self, is_fit: impl Fn() -> bool) {
        let mut pause = RETRY_PAUSE_MIN;
        loop {
            match self.join().await {
                Ok((lease, _record_lease)) => {
                    tokio::select! {
                        () = lease.expired() => {}
                        () = self.follow_place(&lease, &is_fit) => {}
                    }
                    tracing::warn!("dropped from the list of members; joining again");
                    pause = RETRY_PAUSE_MIN;
                }
                Err(error) => tracing::warn!(%error, "cannot join the cluster yet"),
            }
            sleep(pause.mul_f64(rand::random_range(0.5..1.0))).await;
            pause = RETRY_PAUSE_MAX.min(pause * 2);
        }
    }

    /// Returns the leases of the member and of its record.
    async fn join(&self) -> Result<(Arc<Lease>, Lease), Error> {
        let Member { peer: me, view } = &self.me;
        let lease = Arc::new(Lease::hold(&self.etcd, LEASE_LIFE).await?);
        let listing = Listing { member: self.me.clone(), release: Some(VERSION.into()) };
        let value = serde_json::to_vec(&listing).expect("a member is JSON");
        let put = TxnOp::put(key(me.id), value, lease.attach());
        let namesakes = get_prefix(format!("{MEMBERS_PREFIX}{:04x}", me.id.name_hash()));
        let record_lease = Lease::hold(&self.etcd, RECORD_LIFE).await?;
        let size = *self.size.lock().unwrap();
        let record = Record { member: self.me.clone(), size, release: listing.release };
        let put_record = TxnOp::put(
            format!("{RECENT_MEMBERS_PREFIX}{:04x}/{}", me.id.name_hash(), view.name),
            serde_json::to_vec(&record).expect("a record is JSON"),
            record_lease.attach(),
        );
        let response = self.etcd.txn(Txn::new().and_then([put, put_record, namesakes])).await?;
        for Member { peer, .. } in reads(&response).iter().flatten().filter_map(member) {
            if peer.address == me.address && peer.id != me.id {
                self.note_refusal(peer.id);
            }
        }
        *self.lease.lock().unwrap() = Some(lease.clone());
        tracing::info!(id = %me.id, node = view.name, edition = view.edition, "joined the cluster");
        Ok((lease, record_lease))
    }

    async fn follow_place(&self, lease: &Lease, is_fit: impl Fn() -> bool) {
        loop {
            // Without etcd, the last place serves.
            _ = self.check_place(lease, is_fit()).await;
            let pause = PLACE_CHECK_PAUSE_PER_MEMBER * self.place_for_duties().unwrap_or(0) as u32;
            sleep(pause.max(PLACE_CHECK_PAUSE_MIN)).await;
        }
    }

    /// What etcd says of this node's fitness is read each time, since a write may be lost or come late.
    async fn check_place(&self, lease: &Lease, is_fit: bool) -> Result<(), Error> {
        let me = self.me.peer.id;
        let (mark, count) = (format!("{UNFIT_PREFIX}{me}"), || GetOptions::new().with_count_only());
        let gets = [
            TxnOp::get(MEMBERS_PREFIX, Some(count().with_range(key(me)))),
            TxnOp::get(UNFIT_PREFIX, Some(count().with_range(&*mark))),
            TxnOp::get(&*mark, Some(count())),
        ];
        let [ahead, unfit_ahead, own_marks] =
            counts(&self.etcd.txn(Txn::new().and_then(gets)).await?);
        let for_duties = if is_fit { ahead.saturating_sub(unfit_ahead) } else { ahead };
        *self.place.lock().unwrap() = Some(Place { among_all: ahead, for_duties });
        let correction = match (is_fit, own_marks) {
            (true, 1) => TxnOp::delete(mark, None),
            (false, 0) => TxnOp::put(mark, "", lease.attach()),
            _ => return Ok(()),
        };
        self.etcd.txn(Txn::new().and_then([correction])).await.map(drop)
    }

    async fn read(&self, buckets: &[u8], since: Instant) -> Result<(), Error> {
        let mut stale = buckets.to_vec();
        {
            let known = self.buckets.lock().unwrap();
            stale.retain(|number| known.get(number).is_none_or(|one| one.read_at < since));
        }
        let suffixes = match stale.len() {
            0 => return Ok(()),
            1..=BUCKETS_PER_READ_MAX => stale.iter().map(|it| format!("{it:02x}")).collect(),
            _ => vec![String::new()],
        };
        let gets = suffixes.iter().flat_map(|suffix| {
            [MEMBERS_PREFIX, RECENT_MEMBERS_PREFIX]
                .map(|prefix| get_prefix(format!("{prefix}{suffix}")))
        });
        let (gets, read_at, mut entries) = (Vec::from_iter(gets), Instant::now(), Vec::new());
        for gets in gets.chunks(BUCKETS_PER_READ_MAX) {
            entries.extend(reads(&self.etcd.txn(Txn::new().and_then(gets)).await?));
        }
        let mut records: BTreeMap<u8, Vec<Record>> = BTreeMap::new();
        for record in entries.iter().skip(1).step_by(2).flatten().filter_map(record) {
            records.entry(record.member.peer.id.bucket()).or_default().push(record);
        }
        let mut found: BTreeMap<u8, Vec<Member>> = BTreeMap::new();
        for member in entries.iter().step_by(2).flatten().filter_map(member) {
            self.note_address(member.peer.id, &member.peer.address);
            found.entry(member.peer.id.bucket()).or_default().push(member);
        }
        let mut known = self.buckets.lock().unwrap();
        known.retain(|_, bucket| bucket.read_at.elapsed() < BUCKET_FORGOTTEN_AFTER);
        for number in stale {
            if known.get(&number).is_none_or(|bucket| bucket.read_at < read_at) {
                let members = found.remove(&number).unwrap_or_default();
                let records = records.remove(&number).unwrap_or_default();
                known.insert(number, Bucket { members, records, read_at });
            }
        }
        Ok(())
    }

    /// The names of the members that run release 0.3.0 or an earlier one. It reads the whole list.
    pub async fn outdated_members(&self) -> Result<Vec<String>, Error> {
        let entries = self.etcd.list(MEMBERS_PREFIX).await?;
        let listings = entries.iter().flat_map(|it| serde_json::from_slice::<Listing>(it.value()));
        Ok(listings.filter(|it| it.release.is_none()).map(|it| it.member.view.name).collect())
    }

    fn turnout(&self, buckets: &[u8]) -> Turnout {
        let known = self.buckets.lock().unwrap();
        let mut editions: BTreeMap<&str, u64> = BTreeMap::new();
        let buckets = buckets.iter().filter_map(|number| known.get(number));
        for Member { view, .. } in buckets.flat_map(|bucket| &bucket.members) {
            *editions.entry(&view.edition).or_default() += u64::from(view.cores);
        }
        Turnout {
            usable: editions.get(&self.me.view.edition[..]).copied().unwrap_or(0),
            largest: editions.into_values().max().unwrap_or(0),
        }
    }
}

fn key(id: PeerId) -> String {
    format!("{MEMBERS_PREFIX}{id}")
}

fn get_prefix(prefix: String) -> TxnOp {
    TxnOp::get(prefix, Some(GetOptions::new().with_prefix()))
}

/// How many keys each read of a transaction has found.
fn counts<const READS: usize>(response: &TxnResponse) -> [usize; READS] {
    let counts = Vec::from_iter(response.gets().iter().map(|found| found.count() as usize));
    counts.try_into().expect("etcd answers each read")
}

fn member(entry: &KeyValue) -> Option<Member> {
    serde_json::from_slice(entry.value()).ok()
}

fn record(entry: &KeyValue) -> Option<Record> {
    serde_json::from_slice(entry.value()).ok()
}

impl std::fmt::Debug for Roster {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Roster").field("me", &self.me).finish_non_exhaustive()
    }
}
