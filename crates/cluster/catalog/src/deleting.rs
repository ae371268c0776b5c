//! Giving up claims.
//!
//! No query loses its recording, and no user can end another's query or hold up another's deletion. So
//! the last claim on a recording is not removed under a query that its remover could cancel. Under any
//! other, the claim goes at once, and its folder is *kept* for those queries alone until they have ended.
//! The store has notice of that, so that the folder outlasts the loss of etcd until a backup is restored.

use std::time::Duration;

use contrail_etcd::{Compare, KeyValue, TxnOp};
use contrail_recording::RecordingId;
use object_store::{ObjectStoreExt, PutPayload};

use crate::state::{
    Folder, KEPT, Seen, Stage, absent, encode, folder_key, kept_key, length_key, pins_key, present,
    put, unix_seconds, unpinned,
};
use crate::{
    ATTEMPTS_MAX, Catalog, ClaimVersion, Entry, Error, Length, UploadId, User, claim_of, layout,
};

/// How long a kept folder stays once etcd has lost it. Nothing tells whether a backup will ever come.
const BACKUP_AWAITED_FOR: Duration = Duration::from_secs(7 * 86_400);
/// They are entered again in one transaction, and etcd allows 128 operations.
const LENGTHS_IN_NOTICE_MAX: usize = 120;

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
    async fn spares_queries(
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

    /// Only for a folder that has its tombstone.
    pub(crate) async fn store_notice_if_kept(&self, folder: UploadId) -> Result<(), Error> {
        let kept = self.etcd.list(KEPT).await?;
        let own = kept.iter().filter(|kept| claim_of(kept) == Some(folder));
        let lengths = own.take(LENGTHS_IN_NOTICE_MAX).map(|kept| Ok(Seen::decode(kept)?.value));
        let lengths = lengths.collect::<Result<Vec<Length>, Error>>()?;
        if !lengths.is_empty() {
            self.store.put(&folder.kept_notice(), encode(&lengths).into()).await?;
        }
        Ok(())
    }

    /// For a folder that etcd does not know: until when it is to be kept, and the changes that lead
    /// queries to it again. A backup may be older than the deletion, and so lack those keys.
    pub(crate) async fn keep_again(&self, folder: UploadId) -> Result<(u64, Vec<TxnOp>), Error> {
        let Some(notice) = self.read(&folder.kept_notice()).await? else {
            return Ok((0, Vec::new()));
        };
        let lengths: Vec<Length> = serde_json::from_slice(&notice).unwrap_or_default();
        let changes = lengths.iter().map(|length| put(kept_key(length.id, folder), length));
        Ok((unix_seconds() + BACKUP_AWAITED_FOR.as_secs(), changes.collect()))
    }

    /// Gives up what a doomed folder has kept for queries. False if some query still needs it, or may again.
    pub(crate) async fn release_kept(&self, folder: UploadId) -> Result<bool, Error> {
        let state = self.folder(folder).await?;
        if state.as_ref().is_some_and(|it| it.value.kept_until_unix_seconds > unix_seconds()) {
            return Ok(false);
        }
        // If etcd is lost meanwhile, a rebuild keeps the folder again.
        let unchanged = state.map_or(absent(&folder_key(folder)), |state| state.unchanged());
        let (suffix, mut is_done) = (format!("/{folder}"), true);
        let recording = |kept: &KeyValue| {
            kept.key_str().ok()?.strip_prefix(KEPT)?.strip_suffix(&suffix)?.parse().ok()
        };
        for id in Vec::from_iter(self.etcd.list(KEPT).await?.iter().filter_map(recording)) {
            is_done &= match self.spares_queries(id, folder, None).await {
                Err(Error::InUse { .. }) | Ok(None) => false,
                condition => {
                    let release = TxnOp::delete(kept_key(id, folder), None);
                    let conditions = condition?.into_iter().chain([unchanged.clone()]);
                    self.change(Vec::from_iter(conditions), [release]).await?
                }
            };
        }
        Ok(is_done)
    }
}
