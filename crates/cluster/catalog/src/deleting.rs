//! Giving up claims.

use contrail_etcd::Compare;
use contrail_recording::RecordingId;
use object_store::{ObjectStoreExt, PutPayload};

use crate::labels::no_claim;
use crate::state::{Folder, Seen, Stage, pins_key, unpinned};
use crate::{ATTEMPTS_MAX, Catalog, Entry, Error, UploadId, User, layout};

/// etcd allows 128 operations in a transaction.
const CLAIMS_AT_ONCE: usize = 32;

impl Catalog {
    /// Removes the claim on a recording that has `name`, or with no name all of the user's own. The
    /// ID of any length stands for the whole run. The last claim is not removed while a query runs.
    /// Once this returns, no rebuild brings a claim
    /// back. Its chunks are removed in the background.
    ///
    /// A store that takes no writes changes nothing. If it fails just after the catalog has changed,
    /// the deletion is completed by a repeat or by the cleaner.
    pub async fn delete(
        &self,
        id: RecordingId,
        name: Option<&str>,
        user: &User,
    ) -> Result<(), Error> {
        // An administrator must name the claim of another, or a repeat would take that one too.
        let is_meant = |entry: &Entry| match name {
            Some(name) => entry.label.name == name,
            None => entry.label.owner == user.name,
        };
        let mut has_withdrawn = false;
        for _ in 0..ATTEMPTS_MAX {
            let claims = self.claims(id).await?;
            let (meant, others): (Vec<_>, Vec<_>) =
                claims.into_iter().partition(|(entry, _)| is_meant(entry));
            if meant.is_empty() {
                if self.bury_doomed(id, user).await? || has_withdrawn {
                    return Ok(());
                }
                return Err(no_claim(id, name, others.first().map(|(entry, _)| entry)));
            }
            if let Some((entry, _)) = meant.iter().find(|(entry, _)| !user.may_change(&entry.label))
            {
                return Err(Error::NotOwner(entry.label.owner.clone()));
            }
            let batch = &meant[..meant.len().min(CLAIMS_AT_ONCE)];
            let is_done = self.withdraw(batch).await?;
            if is_done && batch.len() == meant.len() && !has_withdrawn {
                for (entry, _) in batch {
                    self.bury(entry.folder).await?;
                }
                return Ok(());
            }
            has_withdrawn = true;
        }
        Err(Error::Contended)
    }

    /// Takes claims out of the catalog, all or none. False if any has changed since it was read.
    pub(crate) async fn withdraw(&self, claims: &[(Entry, Seen<Folder>)]) -> Result<bool, Error> {
        if let Some((entry, _)) = claims.iter().find(|(entry, _)| entry.label.is_held) {
            return Err(Error::Held(entry.label.name.clone()));
        }
        let folders: Vec<UploadId> = claims.iter().map(|(entry, _)| entry.folder).collect();
        let (mut conditions, mut changes) = (Vec::new(), Vec::new());
        for (entry, folder) in claims {
            if folder.value.has_grown {
                for &id in self.lengths_in(entry.folder).await?.intersection(&self.pinned().await?)
                {
                    self.spares_queries(id, &folders).await?;
                }
            }
            conditions.extend([
                folder.unchanged(),
                self.spares_queries(entry.length.id, &folders).await?,
            ]);
            changes.extend(folder.doom(entry.folder));
        }
        self.store.put(&layout::WRITE_PROBE.into(), PutPayload::new()).await?;
        self.change(conditions, changes).await
    }

    /// A condition under which no query on the recording needs any of `folders`, or an error if one
    /// needs them now.
    pub(crate) async fn spares_queries(
        &self,
        id: RecordingId,
        folders: &[UploadId],
    ) -> Result<Compare, Error> {
        let claims = self.claims(id).await?;
        if let Some((_, other)) = claims.iter().find(|(entry, _)| !folders.contains(&entry.folder))
        {
            return Ok(other.unchanged());
        }
        if let Some(pin) = self.etcd.list(&pins_key(id)).await?.first() {
            let query = String::from_utf8_lossy(&pin.key()[pins_key(id).len()..]).into_owned();
            return Err(Error::InUse { recording: id, query });
        }
        Ok(unpinned(id))
    }

    /// Completes the user's earlier tries at a deletion, and says whether there were any.
    async fn bury_doomed(&self, id: RecordingId, user: &User) -> Result<bool, Error> {
        let mut has_found = false;
        for (name, Seen { value: folder, .. }) in self.folders().await? {
            if folder.stage == Stage::Doomed && user.may_change(&folder.label) {
                let is_of_it = folder.newest.is_some_and(|newest| newest.id == id);
                // The earlier lengths of a run are no longer known once it is doomed.
                if is_of_it || folder.has_grown {
                    self.bury(name).await?;
                }
                has_found |= is_of_it;
            }
        }
        Ok(has_found)
    }

    /// Gives a doomed folder its tombstone, and empties it in the background.
    pub(crate) async fn bury(&self, name: UploadId) -> Result<(), Error> {
        self.store.put(&name.tombstone(), PutPayload::new()).await?;
        self.remove_lengths(name).await?;
        let catalog = self.clone();
        tokio::spawn(async move {
            if let Err(error) = catalog.empty(name).await {
                tracing::warn!(%error, upload = %name, "leaving a folder to the cleaner");
            }
        });
        Ok(())
    }

    /// Only for a folder that has its tombstone. A write that lands later makes a stray of it.
    pub(crate) async fn empty(&self, name: UploadId) -> Result<(), Error> {
        let folder = self.folder(name).await?;
        let Some(folder) = folder.filter(|folder| folder.value.stage == Stage::Doomed) else {
            return Ok(());
        };
        if !self.remove_lengths(name).await? {
            return Ok(());
        }
        self.remove_under(&name.folder()).await?;
        self.remove_under(&name.later_labels()).await?;
        if let Some(newest) = &folder.value.newest {
            self.remove_derived_if_deleted(newest.id).await?;
        }
        self.change([folder.unchanged()], [folder.remove()]).await.map(drop)
    }
}
