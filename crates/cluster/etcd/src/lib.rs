//! An etcd handle with deadlines and failover between members.
//!
//! A paused or cut-off member accepts a request and says nothing, so waiting for an error is not
//! enough. Each call goes to the member that answered last, and whenever that stays silent for
//! [`HEDGE_AFTER`], to the next member as well. The first answer wins.
//!
//! The price is that **a write may be applied more than once, or late, even after an error**.
//! Every write must therefore be harmless to repeat, or be a transaction that compares revisions
//! and reads the key in its `else` branch, to learn whether an earlier copy of it succeeded.
//! All reads are linearizable.

mod failover;
mod lease;
mod watch;

use std::time::Duration;

use etcd_client::{Certificate, Client, ConnectOptions, GetResponse, Identity, TlsOptions};
pub use etcd_client::{
    Compare, CompareOp, DeleteOptions, GetOptions, KeyValue, PutOptions, SortOrder, SortTarget,
    Txn, TxnOp, TxnOpResponse, TxnResponse,
};
pub use failover::HEDGE_AFTER;
use failover::Members;
pub use lease::Lease;
use watch::Watchers;
pub use watch::{Change, Watch};

/// Each node has one key under this, held by a lease.
pub const MEMBERS_PREFIX: &str = "/contrail/members/";
/// etcd hangs up on a client that pings more often than every five seconds.
const PING_INTERVAL: Duration = Duration::from_secs(6);
const PING_TIMEOUT: Duration = Duration::from_secs(2);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const RESPONSE_BYTES_MAX: usize = 64 << 20;

/// Cheap to clone.
#[derive(Clone, Debug)]
pub struct Etcd {
    members: Members,
    watchers: Watchers,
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
        if let Some(Credentials { authority, certificate, key }) = credentials {
            options = options.with_tls(
                TlsOptions::new()
                    .ca_certificate(Certificate::from_pem(authority))
                    .identity(Identity::from_pem(certificate, key)),
            );
        }
        let watchers = Watchers::new(endpoints, options.clone());
        let options =
            options.with_keep_alive(PING_INTERVAL, PING_TIMEOUT).with_require_leader(true);
        let mut clients = Vec::new();
        for endpoint in endpoints {
            let client = Client::connect([endpoint], Some(options.clone())).await;
            clients.push(client.map_err(|error| Error::Refused(format!("{endpoint}: {error}")))?);
        }
        if clients.is_empty() {
            return Err(Error::Refused("no endpoint is configured".into()));
        }
        Ok(Etcd { members: Members::new(clients), watchers })
    }

    /// True from when a call has gone unanswered for [`HEDGE_AFTER`], and no other been answered
    /// meanwhile, until the next answer.
    pub fn silence(&self) -> tokio::sync::watch::Receiver<bool> {
        self.members.silence()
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
        keys_per_page: i64,
    ) -> Result<Vec<KeyValue>, Error> {
        let end = format!("{}0", prefix.strip_suffix('/').expect("the prefix ends with a slash"));
        let (mut found, mut start, mut revision) = (Vec::new(), prefix.to_owned(), 0);
        loop {
            let options = GetOptions::new().with_range(&*end).with_limit(keys_per_page);
            let mut page = self.range(&start, options.with_revision(revision)).await?;
            if revision == 0 {
                revision = page.header().map_or(0, |header| header.revision());
            }
            found.extend(page.take_kvs());
            let Some(last) = found.last().filter(|_| page.more()) else { return Ok(found) };
            start = format!("{}\0", String::from_utf8_lossy(last.key()));
        }
    }

    pub async fn range(&self, key: &str, options: GetOptions) -> Result<GetResponse, Error> {
        let options = &options;
        self.members
            .call(|client| async move {
                let mut keys = client.kv_client().max_decoding_message_size(RESPONSE_BYTES_MAX);
                keys.get(key, Some(options.clone())).await
            })
            .await
    }

    /// The only way to write. See the crate's note on repeats.
    pub async fn txn(&self, txn: Txn) -> Result<TxnResponse, Error> {
        let txn = &txn;
        self.members
            .call(|client| async move {
                let mut keys = client.kv_client().max_decoding_message_size(RESPONSE_BYTES_MAX);
                keys.txn(txn.clone()).await
            })
            .await
    }

    /// A repeat of this call grants a second lease, which holds no key and expires unnoticed.
    pub async fn grant(&self, time_to_live: Duration) -> Result<LeaseId, Error> {
        let seconds = time_to_live.as_secs() as i64;
        let grant = |mut client: Client| async move { client.lease_grant(seconds, None).await };
        Ok(LeaseId(self.members.call(grant).await?.id()))
    }

    async fn renew(&self, lease: LeaseId) -> Result<(), Error> {
        // Opening a keep-alive stream renews once, and waits for the answer.
        let renew = |mut client: Client| async move { client.lease_keep_alive(lease.0).await };
        self.members.call(renew).await.map(drop)
    }

    pub async fn revoke(&self, lease: LeaseId) -> Result<(), Error> {
        let revoke = |mut client: Client| async move { client.lease_revoke(lease.0).await };
        match self.members.call(revoke).await {
            Ok(_) | Err(Error::LeaseExpired) => Ok(()),
            Err(error) => Err(error),
        }
    }
}

/// The entries that each `get` of a transaction found, in the order of the `get`s.
pub fn reads(response: &TxnResponse) -> Vec<Vec<KeyValue>> {
    let read = |operation| match operation {
        TxnOpResponse::Get(mut found) => Some(found.take_kvs()),
        _ => None,
    };
    response.op_responses().into_iter().filter_map(read).collect()
}

impl std::fmt::Debug for Credentials {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Credentials").finish_non_exhaustive()
    }
}
