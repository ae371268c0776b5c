//! The store's copy of each label, and what happens when that is lost or damaged.
//!
//! While etcd has the label, the next round of cleaning stores it again. Otherwise nobody knows who may read
//! the claim, or whether it is held. It then gets a *stand-in*, which is private and held, and is reported until
//! its owner changes it or the store has the true label again.

use crate::sealed::sealed;
use crate::series::Series;
use crate::state::{FirstLabel, Folder, Seen};
use crate::{Catalog, Error, Label, UploadId};

impl Label {
    /// In place of the label with this `version`. All that is left of that is this earlier one.
    pub(crate) fn stand_in(&self, version: u64) -> Label {
        let readers = Some(Vec::new());
        Label { readers, is_held: true, is_stand_in: true, version, ..self.clone() }
    }
}

impl Catalog {
    /// So that a rebuild gives an open folder back to its owner, however little it has by then.
    pub(crate) async fn store_first_label(
        &self,
        name: UploadId,
        folder: &Folder,
    ) -> Result<(), Error> {
        let Folder { label, is_spooled, recording, .. } = folder.clone();
        self.put_json(&name.label(), &FirstLabel { label, is_spooled, recording }).await
    }

    /// For a claim that a user has changed to `label`. Its first label would open it again if the store lost
    /// the later ones and their pointer, so a stand-in takes that place.
    pub(crate) async fn close_first_label(
        &self,
        name: UploadId,
        folder: &Folder,
        label: &Label,
    ) -> Result<(), Error> {
        self.store_first_label(name, &Folder { label: label.stand_in(0), ..folder.clone() }).await
    }

    /// Call it once etcd has the label, so that a version has only one content. Older versions go.
    pub(crate) async fn store_label(&self, folder: UploadId, label: &Label) -> Result<(), Error> {
        if label.version > 0 {
            let content = sealed(&folder.later_label(label.version), label);
            self.put_newest(Series::Labels, folder, label.version, content).await?;
        }
        Ok(())
    }

    /// `None` if the store has no sound label with this version.
    pub(crate) async fn stored_label(
        &self,
        folder: UploadId,
        version: u64,
    ) -> Result<Option<Label>, Error> {
        let label = self.read_if_sound::<Label>(&folder.later_label(version)).await?;
        Ok(label.filter(|label| label.version == version))
    }

    /// Tries to give etcd a newer label that the store has had.
    pub(crate) async fn adopt_label(
        &self,
        name: UploadId,
        folder: &Seen<Folder>,
        version: u64,
    ) -> Result<(), Error> {
        let label = match self.stored_label(name, version).await? {
            Some(label) => label,
            None if self.stored_labels(name).await?.extent.version > version => return Ok(()),
            None => {
                tracing::error!(upload = %name, "a claim has lost its label, and is now private and held");
                folder.value.label.stand_in(version)
            }
        };
        self.enter_label(name, folder, label).await
    }

    /// Mends the store's copy of a label that etcd was seen to have. Fails if that is a stand-in, and the
    /// store has nothing better.
    pub(crate) async fn check_stored_label(
        &self,
        name: UploadId,
        seen: &Label,
    ) -> Result<(), Error> {
        if !seen.is_stand_in && self.has_intact(name, seen).await? {
            return Ok(());
        }
        // Nothing is stored over a deletion, or beside a newer label.
        let Some(folder) = self.reconcile(name).await? else { return Ok(()) };
        let label = &folder.value.label;
        if !label.is_stand_in {
            return match self.has_intact(name, label).await? {
                true => Ok(()),
                false => self.store_label(name, label).await,
            };
        }
        let version = self.stored_labels(name).await?.extent.version;
        match self.stored_label(name, version).await?.filter(|stored| !stored.is_stand_in) {
            Some(stored) => self.enter_label(name, &folder, stored).await,
            None => Err(Error::Lost(format!(
                "the label of {}, which is now private and held; check its name, labels and readers",
                label.name
            ))),
        }
    }

    async fn has_intact(&self, name: UploadId, label: &Label) -> Result<bool, Error> {
        Ok(label.version == 0 || self.is_intact(&name.later_label(label.version)).await?)
    }
}
