//! Acknowledged claims that a recovery has had to leave out, so that the cluster serves the others.
//!
//! etcd has a note for each, and nothing takes such a claim for one that never was. It is a
//! [newcomer](crate::Newcomer), so searches and flows are incomplete, and its name stays its owner's. While its
//! trouble may pass, it is tried every few seconds. Nobody knows its IDs meanwhile, so no ID is called unknown.

use std::collections::BTreeSet;
use std::time::Duration;

use contrail_etcd::TxnOp;
use object_store::{ObjectStoreExt, PutPayload};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::state::{FOLDERS_PER_PAGE, FirstLabel, Folder, Seen, put};
use crate::{Catalog, Error, Label, UploadId, between_rebuilds};

/// `UPLOAD`: an [`Unentered`].
const UNENTERED: &str = "/contrail/catalog/unentered/";
/// Nodes take turns at trying again.
const TURN_KEY: &str = "/contrail/catalog/unentered-turn";
const RETRY_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Unentered {
    pub(crate) upload: UploadId,
    /// `None` if that cannot be read either.
    pub(crate) label: Option<Label>,
    /// Only in place of that. It has the owner, and the last name that a user gave, but not the readers.
    first_label: Option<Label>,
    /// False if something must be repaired first.
    may_pass: bool,
}

impl Unentered {
    /// The best that is known of its owner and name.
    pub(crate) fn any_label(&self) -> Option<&Label> {
        self.label.as_ref().or(self.first_label.as_ref())
    }
}

impl Catalog {
    /// For a claim whose newest stored label has this `version`.
    pub(crate) async fn note_unentered(
        &self,
        upload: UploadId,
        version: u64,
        may_pass: bool,
    ) -> Result<(), Error> {
        if !may_pass && self.entry(upload).await?.is_some() {
            return Ok(());
        }
        let label = self.stored_label(upload, version).await.unwrap_or(None);
        let first = match label {
            Some(_) => None,
            None => self.read_if_sound::<FirstLabel>(&upload.label()).await.unwrap_or(None),
        };
        let note = Unentered { upload, label, first_label: first.map(|it| it.label), may_pass };
        self.change([], [put(key_of(upload), &note)]).await.map(drop)
    }

    /// Nobody waits for the claim any more, even after a recovery, until it has been whole again.
    pub(crate) async fn dismiss_damaged(&self, upload: UploadId) -> Result<(), Error> {
        self.store.put(&upload.dismissal(), PutPayload::new()).await?;
        self.enter_dismissal(upload).await
    }

    pub(crate) async fn enter_dismissal(&self, upload: UploadId) -> Result<(), Error> {
        let is_awaited = |it: &Seen<Folder>| it.value.stage.is_open() && it.value.is_spooled;
        if let Some(folder) = self.folder(upload).await?.filter(is_awaited) {
            let kept = Folder { is_spooled: false, ..folder.value.clone() };
            if !self.change([folder.unchanged()], [folder.replace(&kept)]).await? {
                return Err(Error::Contended);
            }
        }
        self.change([], [forget_note(upload)]).await.map(drop)
    }

    /// Some may have been entered since, or may lack only their earlier lengths.
    pub(crate) async fn unentered(&self) -> Result<Vec<Seen<Unentered>>, Error> {
        self.etcd
            .list_in_pages(UNENTERED, FOLDERS_PER_PAGE)
            .await?
            .iter()
            .map(Seen::decode)
            .collect()
    }

    /// Call it before a recording is taken for deleted, or is said to be unknown.
    pub async fn check_all_entered(&self) -> Result<(), Error> {
        match self.unentered().await?.iter().any(|note| note.value.may_pass) {
            true => Err(Error::Unentered),
            false => Ok(()),
        }
    }

    /// The same for one claim.
    pub(crate) async fn check_entered(&self, upload: UploadId) -> Result<(), Error> {
        self.etcd.get(&key_of(upload)).await?.map_or(Ok(()), |_| Err(Error::Unentered))
    }

    /// Drops those of the `notes` whose folders a later comparison with the store has not found `troubled`.
    pub(crate) async fn forget_entered(
        &self,
        notes: &[Seen<Unentered>],
        troubled: &BTreeSet<UploadId>,
    ) -> Result<(), Error> {
        for note in notes.iter().filter(|note| !troubled.contains(&note.value.upload)) {
            self.change([note.unchanged()], [note.remove()]).await?;
        }
        Ok(())
    }

    /// Returns once no trouble is left that may pass.
    pub(crate) async fn enter_the_rest(&self) {
        while self.check_all_entered().await.is_err() {
            sleep(RETRY_INTERVAL).await;
            if let Err(error) = between_rebuilds(self.believed_era(), self.try_the_rest()).await {
                tracing::debug!(%error, "cannot enter the recordings that a rebuild has left out");
            }
        }
    }

    async fn try_the_rest(&self) -> Result<(), Error> {
        if !self.take_turn(TURN_KEY, RETRY_INTERVAL).await? {
            return Ok(());
        }
        for note in self.unentered().await?.iter().filter(|note| note.value.may_pass) {
            let change = match self.enter_folder(note.value.upload).await {
                Ok(()) => note.remove(),
                Err(error @ (Error::Rebuilding(_) | Error::Unconfirmed)) => return Err(error),
                Err(error) if error.may_pass() => continue,
                Err(_) => put(
                    key_of(note.value.upload),
                    &Unentered { may_pass: false, ..note.value.clone() },
                ),
            };
            self.change([note.unchanged()], [change]).await?;
        }
        Ok(())
    }

    async fn enter_folder(&self, upload: UploadId) -> Result<(), Error> {
        self.register_stray(upload).await?;
        self.restore(upload).await?;
        self.restore_lengths(upload).await?;
        if let Some(idleness) = self.stored_labels(upload).await?.idleness {
            self.restore_idleness(upload, idleness).await?;
        }
        self.finish_expiry(upload).await
    }
}

pub(crate) fn forget_note(upload: UploadId) -> TxnOp {
    TxnOp::delete(key_of(upload), None)
}

fn key_of(upload: UploadId) -> String {
    format!("{UNENTERED}{upload}")
}
