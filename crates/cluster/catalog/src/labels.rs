//! Names and readers, and keeping a label's changes in the store for a rebuild.

use std::collections::BTreeMap;

use contrail_etcd::TxnOp;
use contrail_recording::RecordingId;
use object_store::ObjectStoreExt;

use crate::state::{Folder, Seen, Stage, absent, encode, name_key, put};
use crate::{ATTEMPTS_MAX, Catalog, Entry, Error, Label, UploadId, User, layout};

impl Catalog {
    /// Replaces the readers of the claim that has `name`, or with no name of all the user's own.
    /// Once this returns, no rebuild brings the old ones back.
    pub async fn set_readers(
        &self,
        id: RecordingId,
        name: Option<&str>,
        user: &User,
        readers: Vec<String>,
    ) -> Result<Vec<Entry>, Error> {
        let readers = Some(readers);
        for _ in 0..ATTEMPTS_MAX {
            let mut claims = self.claims(id).await?;
            let oldest_owner =
                claims.first().ok_or(Error::UnknownRecording(id))?.0.label.owner.clone();
            claims.retain(|(Entry { label, .. }, _)| match name {
                Some(name) => label.name == name,
                None => label.owner == user.name,
            });
            match claims.first() {
                Some((entry, _)) if user.may_change(&entry.label) => {}
                Some((entry, _)) => return Err(Error::NotOwner(entry.label.owner.clone())),
                None if name.is_some() => return Err(Error::UnknownRecording(id)),
                None => return Err(Error::NotOwner(oldest_owner)),
            }
            if claims.iter().all(|(entry, _)| entry.label.readers == readers) {
                for (entry, _) in &claims {
                    self.store_label(entry.folder, &entry.label).await?;
                }
                return Ok(claims.into_iter().map(|(entry, _)| entry).collect());
            }
            for (entry, folder) in claims {
                let version = entry.label.version + 1;
                let label = Label { readers: readers.clone(), version, ..entry.label };
                self.replace_label(entry.folder, &folder, label).await?;
            }
        }
        Err(Error::Contended)
    }

    /// `label`, with a suffix on its name if that is taken.
    pub(crate) async fn with_free_name(
        &self,
        folder: UploadId,
        label: &Label,
    ) -> Result<Label, Error> {
        let mut label = label.clone();
        while self.is_taken(&label.name).await? {
            label.name += &folder.name_suffix();
            label.version += 1;
        }
        Ok(label)
    }

    /// Call it once etcd has the label, so that a version has only one content.
    pub(crate) async fn store_label(&self, folder: UploadId, label: &Label) -> Result<(), Error> {
        if label.version > 0 {
            self.store.put(&folder.later_label(label.version), encode(label).into()).await?;
        }
        Ok(())
    }

    /// The newest version of each label that has changed.
    pub(crate) async fn stored_label_versions(&self) -> Result<BTreeMap<UploadId, u64>, Error> {
        let paths = self.paths_under(&layout::LABELS.into()).await?;
        let versions = paths.iter().filter_map(|path| {
            let mut parts = path.as_ref().rsplit('/');
            let version = parts.next()?.parse().ok()?;
            Some((parts.next()?.parse().ok()?, version))
        });
        Ok(versions.collect())
    }

    /// Gives etcd or the store the newer label that the other has.
    pub(crate) async fn reconcile_label(
        &self,
        name: UploadId,
        folder: &Seen<Folder>,
        stored_version: u64,
    ) -> Result<(), Error> {
        let own = &folder.value.label;
        if folder.value.stage == Stage::Doomed || own.version == stored_version {
            return Ok(());
        }
        if own.version > stored_version {
            return self.store_label(name, own).await;
        }
        let path = name.later_label(stored_version);
        let Some(text) = self.read(&path).await? else { return Ok(()) };
        let unreadable = |problem| Error::Unreadable { key: path.to_string(), problem };
        let mut label: Label = serde_json::from_slice(&text).map_err(unreadable)?;
        if folder.value.stage == Stage::Saved && label.name != own.name {
            label = self.with_free_name(name, &label).await?;
        }
        self.replace_label(name, folder, label).await.map(drop)
    }

    /// False if the folder has changed, or a new name is taken.
    async fn replace_label(
        &self,
        name: UploadId,
        folder: &Seen<Folder>,
        label: Label,
    ) -> Result<bool, Error> {
        let (mut conditions, mut changes) = (vec![folder.unchanged()], Vec::new());
        let old_name = &folder.value.label.name;
        if folder.value.stage == Stage::Saved && label.name != *old_name {
            conditions.push(absent(&name_key(&label.name)));
            changes.push(TxnOp::delete(name_key(old_name), None));
            changes.push(put(name_key(&label.name), &name));
        }
        changes.push(folder.replace(&Folder { label, ..folder.value.clone() }));
        self.change(conditions, changes).await
    }
}
