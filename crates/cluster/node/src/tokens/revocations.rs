//! Keeping revocations in the store too, so that no rollback or backup of etcd brings a token back.
//!
//! Until the store has a revocation, every node that has seen it keeps it, and applies it again if etcd loses it.

use std::collections::HashMap;
use std::time::Duration;

use contrail_api::{ApiError, ErrorCode, RevokedToken, Token};
use contrail_catalog::{Revocation, restored_revocations};
use contrail_etcd::{DeleteOptions, Txn, TxnOp};
use contrail_settings::Secret;
use tokio::time::{sleep, timeout};

use super::{Entry, ID_LENGTH, TableCopy, Tokens, key};
use crate::queries::unix_milliseconds;
use crate::stored::{decode, unavailable};

/// `DAY/USER`: nothing. The key's version counts the user's sign-ons on that day.
const SIGN_ONS: &str = "/contrail/sign-on-counts/";
/// Each session can leave a revocation in the store for over a week. A sign-out is never refused, so
/// this is what bounds them.
pub(super) const SIGN_ONS_PER_DAY_MAX: i64 = 500;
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
            if let Some(entry) = by_id.get_mut(&revocation.token).filter(|it| !it.stops_work()) {
                entry.token.revoked = true;
                entry.is_signed_out = revocation.revoked_unix_milliseconds.is_none();
                entry.revoked_unix_milliseconds = revocation.revoked_unix_milliseconds;
            }
        }
        Ok(by_id)
    }
}

impl TableCopy {
    fn revocations(&self) -> impl Iterator<Item = Revocation> {
        self.by_id.values().filter(|entry| entry.token.revoked).map(Entry::revocation)
    }
}

impl Entry {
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
