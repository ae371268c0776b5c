//! Which account and which spelling a user's name belongs to. A rebuild gives recordings back to their
//! owners by name, so the store keeps these *identities* too.
//!
//! etcd decides between rivals. An identity is *pending* there until the store has it and a mark, and no
//! token is issued on it before. The object `users/KIND/NAME=GENERATION=HASH` holds the value of the key
//! `/contrail/KIND/NAME`. An operator can hand a name on, so the highest generation counts.

use std::collections::{BTreeMap, HashMap};

use bytes::Bytes;
use contrail_etcd::{Compare, CompareOp, KeyValue, LOST_KEY, Txn, TxnOp};
use contrail_recording::ChunkHash;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use object_store::{ObjectStoreExt, PutPayload};

use crate::rebuild_job::order_recovery;
use crate::{ATTEMPTS_MAX, Catalog, Error};

/// `USER` holds the account that first signed on under that name.
pub const ACCOUNTS_PREFIX: &str = "/contrail/subjects/";
/// An address in lower case holds the spelling under which it was first seen.
pub const SPELLINGS_PREFIX: &str = "/contrail/spellings/";
const KEYS_ROOT: &str = "/contrail/";
/// `KIND/NAME`: nothing.
const PENDING_IDENTITIES: &str = "/contrail/pending-identities/";
const FOLDER: &str = "users";
/// Exists once the store has had every identity of an etcd that had lost none.
const COMPLETE: &str = "users/complete";
const OBJECTS_AT_ONCE: usize = 32;
/// Stands for an identity whose object is damaged. It is no JSON, so it lets no account have the name.
const UNKNOWN: &[u8] = b"unknown";

/// The newest object of one key.
struct Stored {
    generation: u64,
    hash: String,
    path: Path,
}

impl Catalog {
    /// Reads a key under [`ACCOUNTS_PREFIX`] or [`SPELLINGS_PREFIX`]. Only a pending one needs the store.
    pub async fn identity(&self, key: &str) -> Result<Option<KeyValue>, Error> {
        for _ in 0..ATTEMPTS_MAX {
            let gets = [TxnOp::get(key, None), TxnOp::get(pending_key(key), None)];
            let reads = contrail_etcd::reads(&self.etcd.txn(Txn::new().and_then(gets)).await?);
            let [found, pending] = &reads[..] else { unreachable!("each get has its answer") };
            if pending.is_empty() {
                return self.check_etcd_now().await.map(|()| found.first().cloned());
            }
            self.store_identities_under(&[key]).await?;
            self.delete_keys(pending).await?;
        }
        Err(Error::Contended)
    }

    /// Gives the key this value, unless it is no longer as `found`. [`Catalog::identity`] tells who won.
    pub async fn propose_identity(
        &self,
        key: &str,
        found: Option<&KeyValue>,
        value: Vec<u8>,
    ) -> Result<(), Error> {
        self.check_etcd_by_store().await?;
        let revision = found.map_or(0, KeyValue::mod_revision);
        let unchanged = Compare::mod_revision(key, CompareOp::Equal, revision);
        let puts = [TxnOp::put(key, value, None), TxnOp::put(pending_key(key), "", None)];
        self.change([unchanged], puts).await.map(drop)
    }

    /// Whether etcd has lost its data before the store had the identities. Only a backup has them then.
    pub async fn may_lack_identities(&self) -> Result<bool, Error> {
        Ok(self.etcd.get(LOST_KEY).await?.is_some() && !self.has_all_identities().await?)
    }

    pub(crate) async fn has_all_identities(&self) -> Result<bool, Error> {
        Ok(self.size(&COMPLETE.into()).await?.is_some())
    }

    /// For those that an earlier release has made, or a backup has brought. It leaves a mark.
    pub async fn store_identities(&self) -> Result<(), Error> {
        let was_whole = self.etcd.get(LOST_KEY).await?.is_none();
        self.store_identities_under(&[ACCOUNTS_PREFIX, SPELLINGS_PREFIX]).await?;
        if was_whole && !self.has_all_identities().await? {
            self.store.put(&COMPLETE.into(), PutPayload::new()).await?;
        }
        Ok(())
    }

    /// Replaces whatever etcd has that differs from the store.
    pub(crate) async fn restore_identities(&self) -> Result<(), Error> {
        let prefixes = [ACCOUNTS_PREFIX, SPELLINGS_PREFIX];
        let mut stored = self.stored_identities(&prefixes).await?;
        let present = self.present_identities(&prefixes).await?;
        stored.retain(|key, stored| !present.get(key).is_some_and(|value| stored.holds(value)));
        let restore = async |(key, stored): (String, Stored)| {
            let value = self.store.get(&stored.path).await?.bytes().await?;
            let value = if stored.holds(&value) {
                &value[..]
            } else {
                tracing::error!(
                    key,
                    "the store's copy is damaged; `contrail token release-name` frees the name"
                );
                UNKNOWN
            };
            self.change([], [TxnOp::put(key, value, None)]).await.map(drop)
        };
        stream::iter(stored).map(Ok).try_for_each_concurrent(OBJECTS_AT_ONCE, restore).await
    }

    async fn store_identities_under(&self, prefixes: &[&str]) -> Result<(), Error> {
        // In this order, so that etcd differs from the listing only by being newer.
        let stored = self.stored_identities(prefixes).await?;
        self.check_etcd_by_store().await?;
        let mut newer = self.present_identities(prefixes).await?;
        self.check_etcd_now().await?;
        newer.retain(|key, value| !stored.get(key).is_some_and(|stored| stored.holds(value)));
        let store = async |(key, value): (String, Bytes)| {
            let generation = stored.get(&key).map_or(0, |stored| stored.generation + 1);
            let path = format!("{}={generation}={}", object_prefix(&key), ChunkHash::of(&value));
            self.store.put(&path.into(), value.into()).await.map(drop)
        };
        stream::iter(newer.clone()).map(Ok).try_for_each_concurrent(OBJECTS_AT_ONCE, store).await?;
        self.leave_mark().await?;
        // If etcd has gone back meanwhile, the mark must not vouch for it.
        let present = self.present_identities(prefixes).await?;
        if newer.iter().any(|(key, value)| present.get(key) != Some(value)) {
            self.change([], order_recovery()).await?;
        }
        Ok(())
    }

    async fn check_etcd_by_store(&self) -> Result<(), Error> {
        self.compare_marks().await?;
        self.check_etcd_now().await
    }

    /// The sound values in etcd, by their keys.
    async fn present_identities(&self, prefixes: &[&str]) -> Result<HashMap<String, Bytes>, Error> {
        let mut values = HashMap::new();
        for prefix in prefixes {
            for found in self.etcd.list(prefix).await? {
                if let Ok(key) = found.key_str()
                    && found.json::<serde::de::IgnoredAny>().is_ok()
                {
                    values.insert(key.into(), Bytes::copy_from_slice(found.value()));
                }
            }
        }
        Ok(values)
    }

    /// By their keys in etcd.
    async fn stored_identities(
        &self,
        prefixes: &[&str],
    ) -> Result<BTreeMap<String, Stored>, Error> {
        let paths = self.paths_under(&FOLDER.into()).await?;
        let mut stored = Vec::from_iter(paths.into_iter().filter_map(Stored::with_key));
        stored.retain(|(key, _)| prefixes.iter().any(|prefix| key.starts_with(prefix)));
        stored.sort_by_key(|(_, stored)| stored.generation);
        Ok(stored.into_iter().collect())
    }
}

impl Stored {
    fn with_key(path: Path) -> Option<(String, Stored)> {
        let (_, name) = path.as_ref().split_once('/')?;
        let [name, generation, hash] = Vec::from_iter(name.split('='))[..] else { return None };
        let key = format!("{KEYS_ROOT}{name}");
        Some((key, Stored { generation: generation.parse().ok()?, hash: hash.into(), path }))
    }

    fn holds(&self, value: &[u8]) -> bool {
        ChunkHash::of(value).to_string() == self.hash
    }
}

fn pending_key(key: &str) -> String {
    key.replacen(KEYS_ROOT, PENDING_IDENTITIES, 1)
}

fn object_prefix(key: &str) -> String {
    key.replacen(KEYS_ROOT, &format!("{FOLDER}/"), 1)
}
