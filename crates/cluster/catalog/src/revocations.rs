//! Revoked tokens, which the store remembers so that no rollback or backup of etcd brings one back.
//!
//! Each is an empty object whose name says it all. A rebuild copies the names to keys of their own in
//! etcd, and nodes lay those over the table of tokens, whenever and from wherever that is restored.
//!
//! A revocation takes effect in etcd first, and is *pending* there until the store has it and a mark.

use std::collections::HashSet;
use std::fmt;
use std::time::Duration;

use contrail_etcd::{Etcd, KeyValue, Txn, TxnOp};
use futures::TryStreamExt;
use object_store::{ObjectStoreExt, PutPayload};
use tokio::time::{sleep, timeout};

use crate::state::{OPERATIONS_AT_ONCE, PENDING_REVOCATIONS, REVOCATIONS, absent, unix_seconds};
use crate::{Catalog, Error, layout};

/// Nodes read the tokens again when this key is written.
pub const TOKENS_VERSION_KEY: &str = "/contrail/tokens-version";
/// So long after its token has expired, in case some clock is wrong.
const KEPT_FOR_SECONDS: u64 = 7 * 86_400;
/// After this, the caller is told that only etcd has the revocation.
const STORE_PATIENCE: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Revocation {
    /// The token's ID.
    pub token: String,
    pub expires_unix_seconds: Option<u64>,
    /// When an administrator revoked the token. `None` if its user signed out.
    pub revoked_unix_milliseconds: Option<u64>,
}

/// The revocations that the latest rebuild found in the store.
pub async fn restored_revocations(etcd: &Etcd) -> Result<Vec<Revocation>, contrail_etcd::Error> {
    Ok(etcd.list(REVOCATIONS).await?.iter().filter_map(Revocation::in_key).collect())
}

impl Catalog {
    /// Makes the `change` that ends a token in etcd, which needs no store. True if the store has the
    /// revocation too, so that no rollback can undo it. Otherwise it stays pending, for any node to store.
    pub async fn revoke(&self, revocation: &Revocation, change: TxnOp) -> Result<bool, Error> {
        let pending = revocation.pending_key();
        let mark = self.enter_mark_with(vec![change, revocation.note_as_pending()]).await?;
        let (catalog, own) = (self.clone(), revocation.clone());
        tokio::spawn(async move { catalog.store_revocation(&own).await });
        let until_stored = async {
            // A rollback also takes the pending key away, but the mark with it.
            let is_stored = || self.change([absent(&pending), mark.is_present()], []);
            while !matches!(is_stored().await, Ok(true)) {
                sleep(POLL_INTERVAL).await;
            }
        };
        Ok(timeout(STORE_PATIENCE, until_stored).await.is_ok())
    }

    /// Whether the store is yet to get a revocation of the token with this ID.
    pub async fn has_pending_revocation(&self, token: &str) -> Result<bool, Error> {
        Ok(!self.etcd.list(&format!("{PENDING_REVOCATIONS}{token}.")).await?.is_empty())
    }

    /// It also ends the token, should etcd have lost the revocation.
    pub async fn store_revocation(&self, revocation: &Revocation) -> Result<(), Error> {
        self.store.put(&layout::revocation(revocation), PutPayload::new()).await?;
        // If etcd has gone back meanwhile, the mark must not vouch for one that lacks the revocation.
        let restore = [format!("{REVOCATIONS}{revocation}"), TOKENS_VERSION_KEY.into()];
        // Only the first token never expires. It is valid unless a key says otherwise, so it always gets this second one.
        let is_lost = revocation.expires_unix_seconds.map(|_| absent(&revocation.pending_key()));
        let restore = Txn::new()
            .when(Vec::from_iter(is_lost))
            .and_then(restore.map(|key| TxnOp::put(key, "", None)));
        self.leave_mark_with(vec![TxnOp::txn(restore)]).await?;
        self.change([], [TxnOp::delete(revocation.pending_key(), None)]).await.map(drop)
    }

    /// Returns when one of this node's looks at etcd has found some.
    pub async fn until_revocations_are_pending(&self) {
        self.trust.pending_revocations.notified().await;
    }

    pub async fn pending_revocations(&self) -> Result<Vec<Revocation>, Error> {
        Ok(self
            .etcd
            .list(PENDING_REVOCATIONS)
            .await?
            .iter()
            .filter_map(Revocation::in_key)
            .collect())
    }

    /// Ends the token in an etcd that has lost a revocation which is not stored yet. It needs no store.
    pub async fn revoke_again(&self, revocation: &Revocation) -> Result<(), Error> {
        let restored = format!("{REVOCATIONS}{revocation}");
        let keys = [&*restored, &revocation.pending_key(), TOKENS_VERSION_KEY];
        self.change([absent(&restored)], keys.map(|key| TxnOp::put(key, "", None))).await.map(drop)
    }

    async fn store_all_pending(&self) -> Result<(), Error> {
        let keys = self.etcd.list(PENDING_REVOCATIONS).await?;
        for revocation in keys.iter().filter_map(Revocation::in_key) {
            self.store_revocation(&revocation).await?;
        }
        self.delete_keys(&keys).await
    }

    /// Whether the store has a revocation of the token with this ID, whatever etcd says.
    pub async fn is_revoked(&self, token: &str) -> Result<bool, Error> {
        let before = format!("{}/{token}", layout::REVOCATIONS).into();
        let mut later = self.store.list_with_offset(Some(&layout::REVOCATIONS.into()), &before);
        let next = later.try_next().await?;
        let next = next.and_then(|object| Revocation::parse(object.location.filename()?));
        Ok(next.is_some_and(|revocation| revocation.token == token))
    }

    /// For revocations that only etcd may have.
    pub async fn store_revocations(&self, revocations: &[Revocation]) -> Result<(), Error> {
        let stored = self.stored_revocations().await?;
        for revocation in revocations {
            if !stored.contains(revocation) {
                self.store_revocation(revocation).await?;
            }
        }
        Ok(())
    }

    /// Copies the store's revocations to etcd.
    pub async fn restore_revocations(&self) -> Result<(), Error> {
        // Emptying etcd spares a pending revocation, but not the token's entry that it has changed.
        self.store_all_pending().await?;
        let mut missing = self.stored_revocations().await?;
        for revocation in restored_revocations(&self.etcd).await? {
            missing.remove(&revocation);
        }
        for revocations in Vec::from_iter(missing).chunks(OPERATIONS_AT_ONCE) {
            let keys = revocations.iter().map(|revocation| format!("{REVOCATIONS}{revocation}"));
            let puts = keys.chain([TOKENS_VERSION_KEY.into()]).map(|key| TxnOp::put(key, "", None));
            self.change([], Vec::from_iter(puts)).await?;
        }
        Ok(())
    }

    pub(crate) async fn forget_old_revocations(&self) -> Result<(), Error> {
        let mut stored = self.stored_revocations().await?;
        let mut keys = self.etcd.list(REVOCATIONS).await?;
        let mut all = stored.iter().cloned().chain(keys.iter().filter_map(Revocation::in_key));
        if all.all(|revocation| revocation.is_needed_at(unix_seconds())) {
            return Ok(());
        }
        let Ok(now) = self.earlier_time().await.map(|now| now.as_secs()) else { return Ok(()) };
        stored.retain(|revocation| !revocation.is_needed_at(now));
        self.remove(stored.iter().map(layout::revocation).collect()).await?;
        keys.retain(|key| Revocation::in_key(key).is_none_or(|it| !it.is_needed_at(now)));
        self.delete_keys(&keys).await
    }

    async fn stored_revocations(&self) -> Result<HashSet<Revocation>, Error> {
        let paths = self.paths_under(&layout::REVOCATIONS.into()).await?;
        Ok(paths.iter().filter_map(|path| Revocation::parse(path.filename()?)).collect())
    }
}

impl Revocation {
    /// For the transaction that ends the token. Some node then stores the revocation.
    pub fn note_as_pending(&self) -> TxnOp {
        TxnOp::put(self.pending_key(), "", None)
    }

    fn pending_key(&self) -> String {
        format!("{PENDING_REVOCATIONS}{self}")
    }

    fn is_needed_at(&self, unix_seconds: u64) -> bool {
        self.expires_unix_seconds
            .is_none_or(|expiry| expiry.saturating_add(KEPT_FOR_SECONDS) > unix_seconds)
    }

    pub(crate) fn in_key(found: &KeyValue) -> Option<Revocation> {
        Revocation::parse(found.key_str().ok()?.rsplit('/').next()?)
    }

    /// The inverse of its `Display`.
    pub fn parse(name: &str) -> Option<Revocation> {
        let [token, expires, revoked] = Vec::from_iter(name.split('.'))[..] else { return None };
        Some(Revocation {
            token: token.into(),
            expires_unix_seconds: expires.parse().ok(),
            revoked_unix_milliseconds: revoked.parse().ok(),
        })
    }
}

impl fmt::Display for Revocation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let number_or =
            |number: Option<u64>, word: &str| number.map_or(word.into(), |it| it.to_string());
        let expires = number_or(self.expires_unix_seconds, "never");
        let revoked = number_or(self.revoked_unix_milliseconds, "signed-out");
        write!(formatter, "{}.{expires}.{revoked}", self.token)
    }
}
