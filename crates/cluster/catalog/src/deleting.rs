//! Giving up claims.

use contrail_etcd::Compare;
use contrail_recording::RecordingId;
use object_store::{ObjectStoreExt, PutPayload};

use crate::state::{Folder, Seen, Stage, length_key, pins_key, present, unpinned};
use crate::{ATTEMPTS_MAX, Catalog, Choice, Entry, Error, UploadId, User, layout};

impl Catalog {
    /// Removes one claim, with all its lengths. The last claim on a recording is not removed while a
    /// query runs. Once this returns, no rebuild brings the claim back. Its chunks are removed in the
    /// background.
    ///
    /// A store that takes no writes changes nothing. If it fails just after the catalog has changed,
    /// the deletion is completed by a repeat or by the cleaner.
    pub async fn delete(
        &self,
        id: RecordingId,
        choice: impl Into<Choice>,
        user: &User,
    ) -> Result<(), Error> {
        let choice = choice.into();
        // To call a claim unknown that only etcd has lost would pass for its deletion.
        if let Some(name) = choice.claim {
            self.recover(name, id).await?;
        }
        let name = match self.choose(id, &choice, user).await {
            Err(error @ (Error::UnknownRecording(_) | Error::NoClaim(_))) => {
                return self.bury_doomed(id, &choice, user).await?.then_some(()).ok_or(error);
            }
            chosen => chosen?.folder,
        };
        for _ in 0..ATTEMPTS_MAX {
            let folder = self.folder(name).await?;
            if let Some(folder) = folder.filter(|folder| folder.value.stage != Stage::Doomed) {
                let entry = folder.value.entry(name).ok_or(Error::Contended)?;
                choice.check_version(&entry.label)?;
                if !self.withdraw(&entry, &folder).await? {
                    continue;
                }
            }
            if self.bury(name).await? {
                return Ok(());
            }
        }
        Err(Error::Contended)
    }

    /// Enters a claim again if etcd has lost it, or this length of it.
    async fn recover(&self, name: UploadId, id: RecordingId) -> Result<(), Error> {
        if self.length_in(name, id).await?.is_none() && !self.manifests_in(name).await?.is_empty() {
            self.register_stray(name).await?;
            self.restore(name).await?;
            self.restore_lengths(name).await?;
        }
        Ok(())
    }

    /// Takes a claim out of the catalog. False if it has changed since it was read, or the store
    /// knows more of it.
    pub(crate) async fn withdraw(
        &self,
        entry: &Entry,
        folder: &Seen<Folder>,
    ) -> Result<bool, Error> {
        self.reconcile(entry.folder).await?;
        if entry.label.is_held {
            return Err(Error::Held(entry.label.name.clone()));
        }
        if folder.value.has_grown {
            for &id in self.lengths_in(entry.folder).await?.intersection(&self.pinned().await?) {
                self.spares_queries(id, entry.folder).await?;
            }
        }
        let spares_queries = self.spares_queries(entry.length.id, entry.folder).await?;
        self.store.put(&layout::WRITE_PROBE.into(), PutPayload::new()).await?;
        self.change([folder.unchanged(), spares_queries], folder.doom(entry.folder)).await
    }

    /// A condition under which no query on the recording needs `folder`, or an error if one needs it
    /// now. Each folder gives up a length only under such a condition, so the last one stays.
    pub(crate) async fn spares_queries(
        &self,
        id: RecordingId,
        folder: UploadId,
    ) -> Result<Compare, Error> {
        let claims = self.claims(id).await?;
        if let Some((other, _)) = claims.iter().find(|(entry, _)| entry.folder != folder) {
            return Ok(present(&length_key(id, other.folder)));
        }
        if let Some(pin) = self.etcd.list(&pins_key(id)).await?.first() {
            let query = String::from_utf8_lossy(&pin.key()[pins_key(id).len()..]).into_owned();
            return Err(Error::InUse { recording: id, query });
        }
        Ok(unpinned(id))
    }

    /// Completes the user's earlier tries at a deletion, and says whether this was one of them.
    async fn bury_doomed(
        &self,
        id: RecordingId,
        choice: &Choice,
        user: &User,
    ) -> Result<bool, Error> {
        let mut has_found = false;
        for (name, folder) in self.folders().await? {
            if folder.value.stage == Stage::Doomed && user.may_change(&folder.value.label) {
                let folder = folder.value.clone();
                let Some(length) = folder.newest else { continue };
                let is_of_it = length.id == id || choice.claim == Some(name);
                // The earlier lengths of a run are no longer known once it is doomed.
                if (is_of_it || folder.has_grown) && !self.bury(name).await? {
                    return Err(Error::Contended);
                }
                has_found |= is_of_it
                    && choice.fits(&Entry { folder: name, label: folder.label, length }, user);
            }
        }
        Ok(has_found)
    }
}
