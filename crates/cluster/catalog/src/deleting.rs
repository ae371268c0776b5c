//! Giving up claims.
//!
//! No query loses its recording, and no user can end another's query or hold up another's deletion. So
//! the last claim on a recording is not removed under a query that its remover could cancel. Under any
//! other, the claim goes at once, and its folder is [kept](crate::kept) for those queries alone until they have ended.

use contrail_etcd::{Compare, KeyValue};
use contrail_recording::RecordingId;
use object_store::{ObjectStoreExt, PutPayload};

use crate::state::{Folder, Seen, Stage, length_key, pins_key, present, unpinned};
use crate::{ATTEMPTS_MAX, Catalog, ClaimVersion, Entry, Error, UploadId, User, layout};

impl Catalog {
    /// Removes one claim, with all its lengths. Once this returns, no query begins on it and no rebuild
    /// brings it back. Its chunks are removed in the background.
    ///
    /// A store that takes no writes changes nothing. If it fails just after the catalog has changed,
    /// the deletion is completed by a repeat or by the cleaner.
    pub async fn delete(
        &self,
        id: RecordingId,
        target: ClaimVersion,
        user: &User,
    ) -> Result<(), Error> {
        // To call a claim unknown that only etcd has lost would pass for its deletion.
        self.recover(target.claim, id).await?;
        match self.choose(id, &target.into(), user).await {
            Err(Error::UnknownRecording(_))
                if self.is_doomed_claim_of(user, target.claim).await? => {}
            chosen => drop(chosen?),
        }
        for _ in 0..ATTEMPTS_MAX {
            let folder = self.folder(target.claim).await?;
            if let Some(folder) = folder.filter(|folder| folder.value.stage != Stage::Doomed) {
                let entry = folder.value.entry(target.claim).ok_or(Error::Contended)?;
                target.check(&entry.label)?;
                let conditions = self.prepare_removal(&entry, &folder, Some(user)).await?;
                if !self.change(conditions, folder.doom(target.claim)).await? {
                    continue;
                }
            }
            if self.bury(target.claim).await? {
                return Ok(());
            }
        }
        Err(Error::Contended)
    }

    /// Whether a deletion of the claim has begun, which `user` may complete.
    async fn is_doomed_claim_of(&self, user: &User, claim: UploadId) -> Result<bool, Error> {
        Ok(self.folder(claim).await?.is_some_and(|Seen { value: folder, .. }| {
            folder.stage == Stage::Doomed
                && folder.newest.is_some()
                && user.may_change(&folder.label)
        }))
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

    /// The conditions under which a claim may be doomed, by `remover` or else for its age. They fail
    /// if it has changed since it was read, or the store knows more of it.
    pub(crate) async fn prepare_removal(
        &self,
        entry: &Entry,
        folder: &Seen<Folder>,
        remover: Option<&User>,
    ) -> Result<Vec<Compare>, Error> {
        self.reconcile(entry.folder).await?;
        if entry.label.is_held {
            return Err(Error::Held(entry.label.name.clone()));
        }
        if folder.value.has_grown {
            for &id in self.lengths_in(entry.folder).await?.intersection(&self.pinned().await?) {
                self.spares_queries(id, entry.folder, remover).await?;
            }
        }
        let mut conditions = vec![folder.unchanged()];
        conditions.extend(self.spares_queries(entry.length.id, entry.folder, remover).await?);
        self.store.put(&layout::write_probe(), PutPayload::new()).await?;
        self.store_extent(entry.folder, &folder.value, remover.is_none()).await?;
        Ok(conditions)
    }

    /// A condition under which no query on the recording needs `folder`. If some need it now, this is
    /// an error, or `None` if the folder can be kept for them instead.
    pub(crate) async fn spares_queries(
        &self,
        id: RecordingId,
        folder: UploadId,
        remover: Option<&User>,
    ) -> Result<Option<Compare>, Error> {
        let claims = self.claims(id).await?;
        if let Some((other, _)) = claims.iter().find(|(entry, _)| entry.folder != folder) {
            return Ok(Some(present(&length_key(id, other.folder))));
        }
        let is_in_the_way = |pin: &&KeyValue| {
            // A pin names no user if its query is done, or is a flow that has not come here.
            let can_cancel =
                |user: &User| user.administrator || pin.value() == user.name.as_bytes();
            !pin.value().is_empty() && remover.is_none_or(can_cancel)
        };
        let pins = self.etcd.list(&pins_key(id)).await?;
        if let Some(pin) = pins.iter().find(is_in_the_way) {
            let query = String::from_utf8_lossy(&pin.key()[pins_key(id).len()..]).into_owned();
            return Err(Error::InUse { recording: id, query });
        }
        Ok(pins.is_empty().then(|| unpinned(id)))
    }
}
