//! An etcd handle with deadlines and failover between members.
//!
//! A paused or cut-off member accepts a request and says nothing, so waiting for an error is not
//! enough. Each call goes to the member that answered last, and whenever that stays silent for
//! [`HEDGE_AFTER`], to the next member as well. The first answer wins.
//!
//! The price is that **a write may be applied more than once, or late, even after an error**.
//! Every write must therefore be harmless to repeat, or be a transaction that compares revisions
//! and reads the key in its `else` branch, to learn whether an earlier copy of it succeeded.
//! All reads and conditions are linearizable. A transaction may have up to 127 operations in a branch.
//!
//! etcd is disposable: Contrail may [empty] it, or meet a new one. So every revision that this crate
//! gives out includes its [`Era`], and a condition on a revision of another era fails.
//!
//! Values are written with a [`checksum`], and a damaged one is read from another member. If none
//! has it sound, the read still succeeds, so that one entry cannot block a list. That entry
//! [is damaged](KeyValue::is_damaged), and decoding it fails.

pub mod checksum;
mod comparison;
mod continuity;
mod damage;
mod emptying;
mod era;
mod failover;
mod lease;
mod request;
mod response;
mod watch;

use std::sync::Arc;
use std::time::Duration;

pub use comparison::Comparison;
pub use continuity::Continuity;
use damage::{DamageLog, Reply};
pub use emptying::empty;
pub use era::{ERA_KEY, Era};
use etcd_client::{
    Certificate, Client, ConnectOptions, Identity, LeaseTimeToLiveOptions, TlsOptions,
};
pub use etcd_client::{CompareOp, DeleteOptions, GetOptions, PutOptions, SortOrder, SortTarget};
pub use failover::HEDGE_AFTER;
use failover::Members;
pub use lease::Lease;
pub use request::{Compare, Txn, TxnOp};
pub use response::{GetResponse, KeyValue, TxnResponse, reads};
pub use watch::{Change, Watch};

/// Each node has one key under this, held by a lease.
pub const MEMBERS_PREFIX: &str = "/contrail/members/";
/// Each node has a record under this that outlasts it by some minutes, by the hash of its name and then that name.
pub const RECENT_MEMBERS_PREFIX: &str = "/contrail/recent-members/";
/// Exists once the store has everything that etcd has, so that etcd may be emptied or discarded.
pub const DISPOSABLE_KEY: &str = "/contrail/disposable";
/// Asks the supervisors of a bundled etcd for wholly new members. Its value is the reason.
pub const DISCARD_KEY: &str = "/contrail/discard";
/// Says that the supervisors will restore a backup of each member's own disk, so no member's copy matters.
pub const DISKS_SAVED_KEY: &str = "/contrail/launcher/disks-saved";
/// The keys of a backup are restored below this, in place of `/contrail/`.
pub const IMPORTED_PREFIX: &str = "/contrail/imported/";
/// Is written after all keys of a backup. A node deletes it once the store and etcd have their contents.
pub const IMPORT_READY_KEY: &str = "/contrail/import-ready";
/// Exists if etcd lost its data while only it knew which account each user's name belongs to, as it did
/// before release 0.3.0. No new account is bound to a name until a backup is restored, or a rebuild is asked for.
pub const LOST_KEY: &str = "/contrail/lost";
/// etcd hangs up on a client that pings more often than every five seconds.
const PING_INTERVAL: Duration = Duration::from_secs(6);
const PING_TIMEOUT: Duration = Duration::from_secs(2);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const RESPONSE_BYTES_MAX: usize = 64 << 20;
/// A much larger page would outlast [`HEDGE_AFTER`] on a busy machine, and its copies would slow each other.
const PAGE_BYTES: usize = 2 << 20;
/// Until a page has shown how large the values are.
const FIRST_PAGE_KEYS: i64 = 128;
/// Without their values, so many keys make about one page.
const KEYS_AHEAD: i64 = 20_000;

/// Cheap to clone.
#[derive(Clone, Debug)]
pub struct Etcd {
    members: Members,
    endpoints: Arc<[String]>,
    /// For a connection that neither silence nor the lack of a leader ends.
    options: Arc<ConnectOptions>,
    damage: Arc<DamageLog>,
    eras: Arc<era::Sightings>,
}

/// PEM text for mutual TLS.
#[derive(Clone)]
pub struct Credentials {
    pub authority: Vec<u8>,
    pub certificate: Vec<u8>,
    pub key: Vec<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct LeaseId(pub i64);

#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// A write may or may not have been applied.
    #[error("etcd did not answer in time: {0}")]
    Unavailable(String),
    #[error("the etcd lease has expired")]
    LeaseExpired,
    #[error("etcd refused the request: {0}")]
    Refused(String),
    /// A write may or may not have been applied.
    #[error(
        "etcd is full, and takes no writes until an operator compacts and defragments it and \
         disarms its alarm"
    )]
    Full,
    #[error("the value of {0} is damaged, and no member of etcd has a sound copy")]
    Damaged(String),
}

impl Etcd {
    /// Connections are made when first used, so this succeeds while etcd is down.
    pub async fn connect(
        endpoints: &[String],
        credentials: Option<&Credentials>,
    ) -> Result<Etcd, Error> {
        let mut options = ConnectOptions::new()
            .with_keep_alive_while_idle(false)
            .with_connect_timeout(CONNECT_TIMEOUT);
        if let Some(credentials) = credentials {
            options = options.with_tls(credentials.tls_options());
        }
        let for_calls =
            options.clone().with_keep_alive(PING_INTERVAL, PING_TIMEOUT).with_require_leader(true);
        let mut clients = Vec::new();
        for endpoint in endpoints {
            let client = Client::connect([endpoint], Some(for_calls.clone())).await;
            clients.push(client.map_err(|error| Error::Refused(format!("{endpoint}: {error}")))?);
        }
        if clients.is_empty() {
            return Err(Error::Refused("no endpoint is configured".into()));
        }
        Ok(Etcd {
            members: Members::new(clients),
            endpoints: endpoints.into(),
            options: options.into(),
            damage: Arc::default(),
            eras: Arc::default(),
        })
    }

    /// True from when a call has gone unanswered for [`HEDGE_AFTER`], and no other been answered
    /// meanwhile, until the next answer.
    pub fn silence(&self) -> tokio::sync::watch::Receiver<bool> {
        self.members.silence()
    }

    /// True from when etcd says that it is full, until a measurement or a probe finds room.
    pub fn fullness(&self) -> tokio::sync::watch::Receiver<bool> {
        self.members.fullness()
    }

    /// Returns the bytes of one member's database, and brings [`Etcd::fullness`] up to date.
    pub async fn measure(&self) -> Result<u64, Error> {
        let (_, status) =
            self.members.call(|mut client| async move { client.status().await }).await?;
        self.members.set_full(status.errors().iter().any(|alarm| alarm.contains("NOSPACE")));
        Ok(status.db_size() as u64)
    }

    /// Asks for a lease, which any user may do and a full etcd refuses, and brings
    /// [`Etcd::fullness`] up to date.
    pub async fn probe_for_room(&self) {
        if self.grant(Duration::from_secs(1)).await.is_ok() {
            self.members.set_full(false);
        }
    }

    pub async fn get(&self, key: &str) -> Result<Option<KeyValue>, Error> {
        Ok(self.range(key, GetOptions::new()).await?.take_kvs().pop())
    }

    /// Every key that starts with `prefix`, in order.
    pub async fn list(&self, prefix: &str) -> Result<Vec<KeyValue>, Error> {
        Ok(self.range(prefix, GetOptions::new().with_prefix()).await?.take_kvs())
    }

    /// Like [`Etcd::list`], for more than one reply can hold. All pages are of one revision, and
    /// `prefix` must end with a slash.
    pub async fn list_in_pages(
        &self,
        prefix: &str,
        keys_per_page_max: i64,
    ) -> Result<Vec<KeyValue>, Error> {
        Ok(self.list_with_revision(prefix, keys_per_page_max).await?.0)
    }

    /// The same, with that revision.
    pub async fn list_with_revision(
        &self,
        prefix: &str,
        keys_per_page_max: i64,
    ) -> Result<(Vec<KeyValue>, i64), Error> {
        let end = format!("{}0", prefix.strip_suffix('/').expect("the prefix ends with a slash"));
        let first =
            GetOptions::new().with_range(&*end).with_limit(FIRST_PAGE_KEYS.min(keys_per_page_max));
        let mut first = self.range(prefix, first).await?;
        let revision = first.revision();
        let until = |end: &[u8]| GetOptions::new().with_range(end);
        let (mut found, mut has_more) = (first.take_kvs(), first.more());
        let (mut start, mut page_keys) = (key_after(&found), keys_per_page_like(&found));
        // etcd counts all of a range, whatever its limit. So the keys come first, to give each page a near end.
        while has_more {
            let keys = until(end.as_bytes()).with_keys_only().with_limit(KEYS_AHEAD);
            let keys = self.range_at(revision, &start, keys).await?;
            let mut ahead = keys.kvs();
            has_more = keys.more() && !ahead.is_empty();
            while !ahead.is_empty() {
                let (page, rest) =
                    ahead.split_at(page_keys.min(keys_per_page_max as usize).clamp(1, ahead.len()));
                // A key alone has no checksum, so a damaged one must not decide what is read.
                let next = match has_more || !rest.is_empty() {
                    true => key_after(page).max(start.clone()).min(end.clone().into()),
                    false => end.clone().into(),
                };
                let page = self.range_at(revision, &start, until(&next)).await?.take_kvs();
                (ahead, start, page_keys) = (rest, next, keys_per_page_like(&page));
                found.extend(page);
            }
        }
        Ok((found, revision))
    }

    pub async fn range(&self, key: &str, options: GetOptions) -> Result<GetResponse, Error> {
        self.range_from(key.as_bytes(), options).await
    }

    async fn range_at(
        &self,
        revision: i64,
        key: &[u8],
        options: GetOptions,
    ) -> Result<GetResponse, Error> {
        let found = self.range_from(key, options.with_revision(Era::strip(revision))).await?;
        match Era::of(found.revision()) == Era::of(revision) {
            true => Ok(found),
            false => Err(Error::Unavailable("etcd was emptied during the read".into())),
        }
    }

    async fn range_from(&self, key: &[u8], options: GetOptions) -> Result<GetResponse, Error> {
        let mut response = self.txn(Txn::new().and_then([TxnOp::get(key, Some(options))])).await?;
        Ok(response.gets.pop().expect("a lone get has one response"))
    }

    /// The only way to write. See the crate's note on repeats.
    pub async fn txn(&self, txn: Txn) -> Result<TxnResponse, Error> {
        let may_be_echo = |response: &TxnResponse| !response.succeeded() && txn.would_write();
        let (member, response) =
            self.members.call_with_doubts(|client| send(client, &txn), may_be_echo).await?;
        let response = self.verify(&txn, Reply { member, response }).await?;
        self.eras.note(Era::of(response.revision()));
        Ok(response)
    }

    /// A repeat of this call grants a second lease, which holds no key and expires unnoticed.
    pub async fn grant(&self, time_to_live: Duration) -> Result<LeaseId, Error> {
        let seconds = time_to_live.as_secs() as i64;
        let grant = |mut client: Client| async move { client.lease_grant(seconds, None).await };
        Ok(LeaseId(self.members.call(grant).await?.1.id()))
    }

    async fn renew(&self, lease: LeaseId) -> Result<(), Error> {
        // Opening a keep-alive stream renews once, and waits for the answer.
        let renew = |mut client: Client| async move { client.lease_keep_alive(lease.0).await };
        self.members.call(renew).await.map(drop)
    }

    /// The keys that will end with the lease.
    pub async fn keys_under(&self, lease: LeaseId) -> Result<Vec<Vec<u8>>, Error> {
        let ask = |mut client: Client| async move {
            client
                .lease_time_to_live(lease.0, Some(LeaseTimeToLiveOptions::new().with_keys()))
                .await
        };
        Ok(self.members.call(ask).await?.1.keys().to_vec())
    }

    pub async fn revoke(&self, lease: LeaseId) -> Result<(), Error> {
        let revoke = |mut client: Client| async move { client.lease_revoke(lease.0).await };
        match self.members.call(revoke).await {
            Ok(_) | Err(Error::LeaseExpired) => Ok(()),
            Err(error) => Err(error),
        }
    }
}

/// Where a key of a backup is restored.
pub fn imported_key(key: &str) -> String {
    key.replacen(emptying::START, IMPORTED_PREFIX, 1)
}

/// The least key beyond these, which are in order.
fn key_after(entries: &[KeyValue]) -> Vec<u8> {
    [entries.last().map_or(&[][..], KeyValue::key), &[0]].concat()
}

fn keys_per_page_like(page: &[KeyValue]) -> usize {
    let bytes: usize = page.iter().map(|it| it.key().len() + it.value().len()).sum();
    (PAGE_BYTES * page.len()).div_ceil(bytes.max(1))
}

/// Reading the era also makes every transaction linearizable. etcd answers one that has only conditions
/// from a single member's state, which may be stale.
async fn send(client: Client, txn: &Txn) -> Result<TxnResponse, etcd_client::Error> {
    let mut keys = client.kv_client().max_decoding_message_size(RESPONSE_BYTES_MAX);
    Ok(TxnResponse::new(keys.txn(txn.clone().also_reading(ERA_KEY).into_wire()).await?))
}

impl Credentials {
    pub fn tls_options(&self) -> TlsOptions {
        TlsOptions::new()
            .ca_certificate(Certificate::from_pem(&self.authority))
            .identity(Identity::from_pem(&self.certificate, &self.key))
    }
}

impl std::fmt::Debug for Credentials {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Credentials").finish_non_exhaustive()
    }
}
