//! The calls to etcd that supervisors make. Each goes to one member, once, and blocks.

use std::collections::HashMap;
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use contrail_etcd::{Credentials, Etcd, KeyValue, checksum};
use contrail_settings::TlsFiles;
use etcd_client::{
    Compare, CompareOp, ConnectOptions, GetOptions, MemberAddOptions, PutOptions, Txn, TxnOp,
};
use serde::Deserialize;
use tokio::time::timeout;

use crate::host_config::HostConfig;
use crate::runtime::block_on;
use crate::{node, tls};

const CALL_LIMIT: Duration = Duration::from_secs(3);
const WATCH_LIMIT: Duration = Duration::from_secs(2);

pub(crate) struct Client {
    credentials: Credentials,
    endpoints: Vec<String>,
    last_answered: AtomicUsize,
    /// By URL, the connections whose last call succeeded.
    idle: Mutex<HashMap<String, etcd_client::Client>>,
}

/// Calls to one member.
#[derive(Debug)]
pub(crate) struct Connection<'a> {
    client: &'a Client,
    url: String,
}

/// For the pages that etcd serves over plain HTTP, even before it has a quorum.
#[derive(Debug)]
pub(super) struct HttpClient(reqwest::blocking::Client);

/// A member, as the others list it.
#[derive(Debug, Default, Deserialize)]
#[serde(default)]
pub(super) struct Listed {
    pub id: u64,
    #[serde(rename = "peerURLs")]
    pub urls: Vec<String>,
    #[serde(rename = "isLearner")]
    pub is_learner: bool,
}

#[derive(Debug)]
pub(super) struct MemberStatus {
    pub id: u64,
    pub is_learner: bool,
    pub has_leader: bool,
    /// That of the last entry which it knows to be committed.
    pub index: u64,
}

impl Client {
    /// For the etcd that the cluster's nodes use, be it ours or the user's own.
    pub(crate) fn for_cluster(config: &HostConfig) -> Result<Client> {
        let settings = node::etcd_settings(config);
        Ok(Client {
            credentials: tls::credentials(&settings.tls.unwrap_or(config.tls_files()))?,
            endpoints: settings.endpoints,
            last_answered: 0.into(),
            idle: Mutex::default(),
        })
    }

    /// Makes [`Client::on_any`] begin with another member for each `number`.
    pub(crate) fn beginning_with(self, number: usize) -> Client {
        Client { last_answered: (number % self.endpoints.len().max(1)).into(), ..self }
    }

    pub(super) fn connect(&self, url: String) -> Connection<'_> {
        Connection { client: self, url }
    }

    /// Tries each member in turn, from the one that answered last. Changes of membership are not
    /// safe to hedge, so this waits for each.
    pub(crate) fn on_any<T>(&self, call: impl Fn(&Connection<'_>) -> Result<T>) -> Result<T> {
        let mut outcome = Err(anyhow!("etcd has no endpoints"));
        let (first, count) = (self.last_answered.load(Ordering::Relaxed), self.endpoints.len());
        for index in (first..count).chain(0..first) {
            outcome = call(&self.connect(self.endpoints[index].clone()));
            if outcome.is_ok() {
                self.last_answered.store(index, Ordering::Relaxed);
                break;
            }
        }
        outcome
    }

    /// Runs `work` with the handle that nodes use, which reads around a damaged member.
    pub(super) fn on_cluster<T: Send + 'static, F: Future<Output = Result<T>> + Send>(
        &self,
        work: impl FnOnce(Etcd) -> F + Send + 'static,
    ) -> Result<T> {
        let (endpoints, credentials) = (self.endpoints.clone(), self.credentials.clone());
        block_on(async move {
            let etcd = Etcd::connect(&endpoints, Some(&credentials)).await?;
            work(etcd).await
        })
    }
}

impl Connection<'_> {
    /// Reads linearizably.
    pub(crate) fn get(&self, key: &str) -> Result<Option<String>> {
        self.text(key, GetOptions::new())
    }

    /// Reads what this member has, even without a quorum.
    pub(super) fn get_own(&self, key: &str) -> Result<Option<String>> {
        self.text(key, GetOptions::new().with_serializable())
    }

    pub(crate) fn put(
        &self,
        key: &str,
        value: impl AsRef<[u8]>,
        lifetime: Option<Duration>,
    ) -> Result<()> {
        let (key, value) =
            (key.to_owned(), checksum::append(key.as_bytes(), value.as_ref().into()));
        self.call(move |mut client| async move {
            let lease = match lifetime {
                Some(time) => client.lease_grant(time.as_secs() as i64, None).await?.id(),
                None => 0,
            };
            client.put(key, value, Some(PutOptions::new().with_lease(lease))).await.map(drop)
        })
    }

    /// Writes `key` only in an etcd that has written `other` at `revision` or later. An etcd that was
    /// emptied since then has begun its revisions again.
    pub(crate) fn put_unless_emptied(
        &self,
        key: &str,
        value: &str,
        other: &str,
        revision: i64,
    ) -> Result<()> {
        let has_revision = Compare::mod_revision(other, CompareOp::Greater, revision - 1);
        let put = TxnOp::put(key, checksum::append(key.as_bytes(), value.into()), None);
        let transaction = Txn::new().when([has_revision]).and_then([put]);
        self.call(|mut client| async move { client.txn(transaction).await }).map(drop)
    }

    /// The revision at which a key was last written, or 0 if it is absent.
    pub(crate) fn revision_of(&self, key: &str) -> Result<i64> {
        Ok(self.range(key, GetOptions::new())?.first().map_or(0, KeyValue::mod_revision))
    }

    /// Returns once `key` has been written after `revision`, or else in a few seconds.
    pub(crate) fn await_write(&self, key: &str, revision: i64) -> Result<()> {
        let key = key.to_owned();
        self.call(move |mut client| async move {
            let wait = async {
                let mut messages = client.watch(&*key, None).await?;
                // The first says that the watch has begun. An earlier write must be looked up.
                messages.message().await?;
                let found = client.get(&*key, None).await?;
                if found.kvs().first().map_or(0, |entry| entry.mod_revision()) == revision {
                    messages.message().await?;
                }
                Ok(())
            };
            timeout(WATCH_LIMIT, wait).await.unwrap_or(Ok(()))
        })
    }

    pub(crate) fn list(&self, prefix: &str) -> Result<Vec<KeyValue>> {
        self.range(prefix, GetOptions::new().with_prefix())
    }

    pub(super) fn has_quorum(&self) -> bool {
        self.get("/contrail/launcher/probe").is_ok()
    }

    pub(super) fn status(&self) -> Result<MemberStatus> {
        let status = self.call(|mut client| async move { client.status().await })?;
        let id = status.header().context("no member ID")?.member_id();
        Ok(MemberStatus {
            id,
            index: status.raft_index(),
            is_learner: status.is_learner(),
            has_leader: status.leader() != 0,
        })
    }

    pub(super) fn members(&self) -> Result<Vec<Listed>> {
        Ok(listed(self.call(|mut client| async move { client.member_list().await })?.members()))
    }

    /// Returns all members, the new one among them.
    pub(super) fn add_learner(&self, url: &str) -> Result<Vec<Listed>> {
        self.add(url, MemberAddOptions::new().with_is_learner())
    }

    pub(super) fn add_voter(&self, url: &str) -> Result<Vec<Listed>> {
        self.add(url, MemberAddOptions::new())
    }

    pub(super) fn promote(&self, id: u64) -> Result<()> {
        self.call(move |mut client| async move { client.member_promote(id).await }).map(drop)
    }

    /// This member must be the leader.
    pub(super) fn move_lead_to(&self, id: u64) -> Result<()> {
        self.call(move |mut client| async move { client.move_leader(id).await }).map(drop)
    }

    /// Returns the members that are left.
    pub(super) fn remove(&self, &Listed { id, .. }: &Listed) -> Result<Vec<Listed>> {
        let response =
            self.call(move |mut client| async move { client.member_remove(id).await })?;
        Ok(listed(response.members()))
    }

    fn add(&self, url: &str, options: MemberAddOptions) -> Result<Vec<Listed>> {
        let urls = [url.to_owned()];
        let add = |mut client: etcd_client::Client| async move {
            client.member_add(urls, Some(options)).await
        };
        Ok(listed(self.call(add)?.member_list()))
    }

    fn text(&self, key: &str, options: GetOptions) -> Result<Option<String>> {
        let entry = self.range(key, options)?.pop();
        Ok(entry.map(|entry| String::from_utf8_lossy(entry.value()).into()))
    }

    fn range(&self, key: &str, options: GetOptions) -> Result<Vec<KeyValue>> {
        let key = key.to_owned();
        let found = self.call(|mut client| async move { client.get(key, Some(options)).await })?;
        Ok(found.kvs().iter().map(KeyValue::from).collect())
    }

    pub(super) fn call<T: Send + 'static, F>(
        &self,
        request: impl FnOnce(etcd_client::Client) -> F + Send + 'static,
    ) -> Result<T>
    where
        F: Future<Output = Result<T, etcd_client::Error>> + Send,
    {
        let idle = || self.client.idle.lock().expect("no holder panics");
        let (url, reused) = (self.url.clone(), idle().get(&self.url).cloned());
        let options = ConnectOptions::new().with_tls(self.client.credentials.tls_options());
        let call = async move {
            let client = match reused {
                Some(client) => client,
                None => etcd_client::Client::connect([url], Some(options)).await?,
            };
            let response = request(client.clone()).await?;
            anyhow::Ok((response, client))
        };
        let (response, client) = block_on(async { timeout(CALL_LIMIT, call).await? })
            .inspect_err(|_| drop(idle().remove(&self.url)))
            .with_context(|| format!("a call to {} failed", self.url))?;
        idle().insert(self.url.clone(), client);
        Ok(response)
    }
}

impl HttpClient {
    pub(super) fn new(files: &TlsFiles) -> Result<HttpClient> {
        tls::https_client(files, CALL_LIMIT).map(HttpClient)
    }

    /// `url` is that of a peer port.
    pub(super) fn members_from_peer(&self, url: &str) -> Result<Vec<Listed>> {
        Ok(self.0.get(format!("{url}/members")).send()?.json()?)
    }

    /// A cluster's first leader decides its version, and nobody can join it before that.
    pub(super) fn has_had_leader(&self, url: &str) -> Result<bool> {
        let versions: serde_json::Value = self.0.get(format!("{url}/version")).send()?.json()?;
        Ok(versions["etcdcluster"] != "not_decided")
    }
}

fn listed(members: &[etcd_client::Member]) -> Vec<Listed> {
    let describe = |member: &etcd_client::Member| Listed {
        id: member.id(),
        urls: member.peer_urls().to_vec(),
        is_learner: member.is_learner(),
    };
    members.iter().map(describe).collect()
}

impl std::fmt::Debug for Client {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_tuple("Client").field(&self.endpoints).finish()
    }
}
