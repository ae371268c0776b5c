//! The catalog's part in making etcd disposable, and in restoring a backup of an earlier release.

use contrail_etcd::{DISPOSABLE_KEY, Era, KeyValue, LOST_KEY, TxnOp, imported_key};
use object_store::{ObjectStoreExt, PutPayload};

use crate::state::{KEPT, PENDING_REVOCATIONS, absent};
use crate::{ACCOUNTS_PREFIX, Catalog, Error, Revocation, SPELLINGS_PREFIX, layout};

const KEYS_PER_PAGE: i64 = 1000;

impl Catalog {
    /// Whether the store has had everything that an earlier release kept only in etcd.
    pub async fn is_migrated(&self) -> Result<bool, Error> {
        Ok(self.size(&layout::MIGRATED.into()).await?.is_some())
    }

    pub async fn store_what_only_etcd_has(&self) -> Result<(), Error> {
        // A round of comparing the catalog with the store also stores the labels that only etcd has.
        self.rebuild().await?.log();
        for folder in self.kept_folders().await? {
            self.store_notice_if_kept(folder).await?;
        }
        self.store_identities().await?;
        self.store_ages().await
    }

    /// For a caller that has seen the store to have all that etcd had in `era`. From here on a doubt
    /// empties etcd. False if a rebuild has been ordered since.
    pub async fn note_migrated(&self, era: Era) -> Result<bool, Error> {
        self.leave_mark().await?;
        self.compare_marks().await?;
        if self.etcd.era().await? != era {
            return Ok(false);
        }
        self.store.put(&layout::MIGRATED.into(), PutPayload::new()).await?;
        let notes = [TxnOp::put(DISPOSABLE_KEY, "", None), TxnOp::delete(LOST_KEY, None)];
        self.change([era.is_current()], notes).await
    }

    /// Takes over a backup's revocations, and those of its identities and kept lengths that etcd lacks.
    pub async fn import_backup(&self) -> Result<(), Error> {
        let pending = self.imported(PENDING_REVOCATIONS).await?;
        let revocations = pending.iter().filter_map(|(_, found)| Revocation::in_key(found));
        self.store_revocations(&Vec::from_iter(revocations)).await?;
        for prefix in [ACCOUNTS_PREFIX, SPELLINGS_PREFIX, KEPT] {
            for (key, found) in self.imported(prefix).await? {
                self.change([absent(&key)], [TxnOp::put(key, found.value(), None)]).await?;
            }
        }
        self.store_what_only_etcd_has().await
    }

    /// The backup's sound entries below `prefix`, each with the key that it had.
    async fn imported(&self, prefix: &str) -> Result<Vec<(String, KeyValue)>, Error> {
        let imported = imported_key(prefix);
        let with_key = |found: KeyValue| {
            let key = format!("{prefix}{}", found.key_str().ok()?.strip_prefix(&imported)?);
            (!found.is_damaged()).then_some((key, found))
        };
        let entries = self.etcd.list_in_pages(&imported, KEYS_PER_PAGE).await?;
        Ok(entries.into_iter().filter_map(with_key).collect())
    }
}
