//! Keeping revocations in the store too, so that no rollback or backup of etcd brings a token back.
//!
//! Until the store has a revocation, every node that has seen it keeps it, and applies it again if etcd loses it.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use contrail_api::{ApiError, ErrorCode, RevokedToken, Token};
use contrail_catalog::{Revocation, restored_revocations};
use contrail_etcd::{Compare, CompareOp, DeleteOptions, Txn, TxnOp};
use contrail_settings::Secret;
use futures::future::try_join_all;
use tokio::time::{sleep, timeout};

use super::{Entry, ID_LENGTH, PREFIX, TableCopy, Tokens, key};
use crate::queries::unix_milliseconds;
use crate::stored::{decode, unavailable};

/// `DAY/USER`: nothing. The key's version counts the user's sign-ons on that day.
const SIGN_ONS: &str = "/contrail/sign-on-counts/";
/// Each session can leave a revocation in the store for over a week. A sign-out is never refused, so
/// this is what bounds them.
pub(super) const SIGN_ONS_PER_DAY_MAX: i64 = 500;
const WRITES_AT_ONCE: usize = 32;
const RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// A node works without its disk, and the reply says that the revocation is not safe in any case.
const DISK_PATIENCE: Duration = Duration::from_secs(2);

impl Tokens {
    pub(super) async fn count_sign_on(&self, user: &str) -> Result<(), ApiError> {
        let today = format!("{SIGN_ONS}{:08}/", unix_milliseconds() / 86_400_000);
        let key = format!("{today}{user}");
        let count = Txn::new().and_then([
            TxnOp::delete(SIGN_ONS, Some(DeleteOptions::new().with_range(today))),
            TxnOp::put(&*key, "", None),
            TxnOp::get(key, None),
        ]);
        let reads = contrail_etcd::reads(&self.etcd.txn(count).await.map_err(unavailable)?);
        if reads.iter().flatten().all(|count| count.version() <= SIGN_ONS_PER_DAY_MAX) {
            return Ok(());
        }
        let reason = format!(
            "{user} has signed on {SIGN_ONS_PER_DAY_MAX} times today; wait until midnight UTC, or \
             ask an administrator for a token"
        );
        Err(ApiError::new(ErrorCode::Forbidden, reason))
    }

    /// `change` writes the revoked `entry`. True if no rollback can undo that.
    pub(super) async fn revoke_durably(
        &self,
        entry: &Entry,
        change: Txn,
    ) -> Result<bool, ApiError> {
        let (catalog, revocation) = (self.catalog.clone(), entry.revocation());
        let write = self.unstored.add(revocation.clone());
        // In a task of its own, since a request ends if its client leaves.
        let revoke = async move { catalog.revoke(&revocation, TxnOp::txn(change)).await };
        let is_stored = tokio::spawn(revoke).await.map_err(unavailable)?.map_err(unavailable)?;
        if is_stored {
            self.unstored.remove(&entry.revocation());
        } else if let Some(write) = write {
            _ = timeout(DISK_PATIENCE, write).await;
        }
        Ok(is_stored)
    }

    /// Never returns.
    pub(crate) async fn keep_storing_revocations(&self) {
        let notice = async {
            loop {
                self.catalog.until_revocations_are_pending().await;
                _ = self.take_up_pending_revocations().await;
            }
        };
        let store = async {
            loop {
                sleep(RETRY_INTERVAL).await;
                for revocation in self.unstored.list() {
                    if self.catalog.store_revocation(&revocation).await.is_ok() {
                        self.unstored.remove(&revocation);
                    }
                }
            }
        };
        // This has a loop of its own, since a put can take long to fail.
        let apply = async {
            loop {
                sleep(RETRY_INTERVAL).await;
                for revocation in self.unstored.list() {
                    _ = self.apply_again_if_lost(&revocation).await;
                }
            }
        };
        tokio::join!(notice, store, apply);
    }

    async fn take_up_pending_revocations(&self) -> Result<(), ApiError> {
        for revocation in self.catalog.pending_revocations().await.map_err(unavailable)? {
            self.unstored.add(revocation);
        }
        Ok(())
    }

    /// For the nodes that never saw it.
    async fn apply_again_if_lost(&self, revocation: &Revocation) -> Result<(), ApiError> {
        let found = self.etcd.get(&key(&revocation.token)).await.map_err(unavailable)?;
        let entry: Option<Entry> = found.and_then(|found| decode(&found).ok());
        if entry.is_some_and(|entry| entry.token.revoked && entry.revocation() == *revocation) {
            return Ok(());
        }
        self.catalog.revoke_again(revocation).await.map_err(unavailable)
    }

    pub(super) async fn describe_revoked(&self, token: Token) -> Result<RevokedToken, ApiError> {
        let pending = token.revoked
            && self.catalog.has_pending_revocation(&token.id).await.map_err(unavailable)?;
        Ok(RevokedToken { token, pending })
    }

    /// For a secret that [`Tokens::check`] has just refused.
    pub(crate) async fn pending_revocation(
        &self,
        secret: &Secret,
    ) -> Result<Option<RevokedToken>, ApiError> {
        let hash = secret.hash();
        let entry = self.copy().and_then(|copy| copy.by_id.get(&hash[..ID_LENGTH]).cloned());
        let Some(entry) = entry.filter(|entry| entry.hash == hash) else { return Ok(None) };
        Ok(Some(self.describe_revoked(entry.token).await?).filter(|revoked| revoked.pending))
    }

    /// Ends the tokens whose entries are older than a revocation that a rebuild found in the store, or
    /// that is pending, or that this node saw in its `earlier` copy.
    pub(super) async fn with_lost_revocations(
        &self,
        mut by_id: HashMap<String, Entry>,
        earlier: Option<&TableCopy>,
    ) -> Result<HashMap<String, Entry>, ApiError> {
        self.take_up_pending_revocations().await?;
        let known = earlier.into_iter().flat_map(TableCopy::revocations);
        let known = Vec::from_iter(known.chain(self.unstored.list()));
        let restored = restored_revocations(&self.etcd).await.map_err(unavailable)?;
        for revocation in known.into_iter().chain(restored) {
            if let Some(entry) = by_id.get_mut(&revocation.token) {
                entry.apply(&revocation);
            }
        }
        Ok(by_id)
    }

    /// Writes the revocations that etcd has from the store into their tokens' entries. Otherwise the loss of
    /// one key would bring a token back.
    pub(crate) async fn enter_revocations(&self) -> Result<(), ApiError> {
        let restored = restored_revocations(&self.etcd).await.map_err(unavailable)?;
        if restored.is_empty() {
            return Ok(());
        }
        let stored = self.etcd.list(PREFIX).await.map_err(unavailable)?;
        let revisions: HashMap<_, _> =
            stored.iter().map(|found| (found.key(), found.mod_revision())).collect();
        let (mut by_id, mut changed) = (self.table_of(&stored), HashSet::new());
        for revocation in &restored {
            if by_id.get_mut(&revocation.token).is_some_and(|entry| entry.apply(revocation)) {
                changed.insert(&revocation.token);
            }
        }
        let write = |id: &String| {
            let revision = revisions.get(key(id).as_bytes()).copied().unwrap_or(0);
            let unchanged = Compare::mod_revision(key(id), CompareOp::Equal, revision);
            self.write(&by_id[id], vec![unchanged], Vec::new())
        };
        for some in Vec::from_iter(changed).chunks(WRITES_AT_ONCE) {
            try_join_all(some.iter().map(|id| write(id))).await?;
        }
        Ok(())
    }
}

impl TableCopy {
    fn revocations(&self) -> impl Iterator<Item = Revocation> {
        self.by_id.values().filter(|entry| entry.token.revoked).map(Entry::revocation)
    }
}

impl Entry {
    /// False if the entry says as much already.
    fn apply(&mut self, revocation: &Revocation) -> bool {
        let revoked_at = revocation.revoked_unix_milliseconds;
        let is_news = !self.token.revoked || self.is_signed_out && revoked_at.is_some();
        if is_news {
            (self.token.revoked, self.is_signed_out) = (true, revoked_at.is_none());
            self.revoked_unix_milliseconds = revoked_at;
        }
        is_news
    }

    pub(super) fn sign_out_if_valid(&self) -> Option<TxnOp> {
        self.why_ended().is_none().then(|| self.revocation().note_as_pending())
    }

    pub(super) fn revocation(&self) -> Revocation {
        let revoked_at = self.revoked_unix_milliseconds.unwrap_or(0);
        Revocation {
            token: self.token.id.clone(),
            expires_unix_seconds: self.token.expires_unix_seconds,
            revoked_unix_milliseconds: self.stops_work().then_some(revoked_at),
        }
    }
}
