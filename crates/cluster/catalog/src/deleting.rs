//! Giving up claims.

use contrail_etcd::{Compare, CompareOp};
use contrail_recording::RecordingId;
use object_store::{ObjectStoreExt, PutPayload};

use crate::state::{Stage, pins_key};
use crate::{ATTEMPTS_MAX, Catalog, Entry, Error, UploadId, User, layout};

/// etcd allows 128 operations in a transaction.
const CLAIMS_AT_ONCE: usize = 32;

impl Catalog {
    /// Removes the claim on a recording that has `name`, or with no name all of the user's own. The
    /// last claim is not removed while a query runs. Once this returns, no rebuild brings a claim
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
                return Err(match others.into_iter().next().filter(|_| name.is_none()) {
                    Some((Entry { label, .. }, _)) => {
                        Error::NoClaim { owner: label.owner, name: label.name }
                    }
                    None => Error::UnknownRecording(id),
                });
            }
            if let Some((entry, _)) = meant.iter().find(|(entry, _)| !user.may_change(&entry.label))
            {
                return Err(Error::NotOwner(entry.label.owner.clone()));
            }
            self.store.put(&layout::WRITE_PROBE.into(), PutPayload::new()).await?;

            let mut conditions = vec![match others.first() {
                Some((_, survivor)) => survivor.unchanged(),
                None => self.unpinned(id).await?,
            }];
            let batch = &meant[..meant.len().min(CLAIMS_AT_ONCE)];
            conditions.extend(batch.iter().map(|(_, folder)| folder.unchanged()));
            let changes = batch.iter().flat_map(|(entry, folder)| folder.doom(entry.folder));
            let is_done = self.change(conditions, changes.collect::<Vec<_>>()).await?;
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

    /// A condition that holds while no query runs on the recording, or an error if one runs now.
    async fn unpinned(&self, id: RecordingId) -> Result<Compare, Error> {
        if let Some(pin) = self.etcd.list(&pins_key(id)).await?.first() {
            let query = String::from_utf8_lossy(&pin.key()[pins_key(id).len()..]).into_owned();
            return Err(Error::InUse { recording: id, query });
        }
        Ok(Compare::version(pins_key(id), CompareOp::Equal, 0).with_prefix())
    }

    /// Completes the user's earlier tries at a deletion, and says whether there were any.
    async fn bury_doomed(&self, id: RecordingId, user: &User) -> Result<bool, Error> {
        let mut doomed = self.folders().await?;
        doomed.retain(|(_, folder)| {
            let folder = &folder.value;
            folder.stage == Stage::Doomed
                && folder.newest.as_ref().is_some_and(|newest| newest.id == id)
                && user.may_change(&folder.label)
        });
        for (name, _) in &doomed {
            self.bury(*name).await?;
        }
        Ok(!doomed.is_empty())
    }

    /// Gives a doomed folder its tombstone, and empties it in the background.
    pub(crate) async fn bury(&self, name: UploadId) -> Result<(), Error> {
        self.store.put(&name.tombstone(), PutPayload::new()).await?;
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
        self.remove_under(&name.folder()).await?;
        self.remove_under(&name.later_labels()).await?;
        if let Some(newest) = &folder.value.newest {
            self.remove_derived_if_deleted(newest.id).await?;
        }
        self.change([folder.unchanged()], [folder.remove()]).await.map(drop)
    }
}
