//! Names, tags, holds and readers, and keeping a label's changes in the store for a rebuild.

use std::collections::BTreeMap;

use contrail_etcd::TxnOp;
use contrail_recording::RecordingId;
use object_store::ObjectStoreExt;

use crate::state::{Folder, Seen, Stage, absent, encode, name_key, put};
use crate::{ATTEMPTS_MAX, Catalog, Entry, Error, Label, UploadId, User, layout};

const NAME_BYTES_MAX: usize = 200;
const TAGS_MAX: usize = 16;
const TAG_KEY_BYTES_MAX: usize = 64;

/// What is left out stays as it is.
#[derive(Clone, Debug, Default)]
pub struct LabelChange {
    pub name: Option<String>,
    /// A tag with no value is removed.
    pub tags: BTreeMap<String, Option<String>>,
    pub is_held: Option<bool>,
}

impl LabelChange {
    pub(crate) fn apply(&self, label: &Label) -> Result<Label, Error> {
        let mut label = label.clone();
        label.name = self.name.clone().unwrap_or(label.name);
        label.is_held = self.is_held.unwrap_or(label.is_held);
        for (key, value) in &self.tags {
            match value {
                Some(value) => label.tags.insert(key.clone(), value.clone()),
                None => label.tags.remove(key),
            };
        }
        let is_plain =
            |text: &String| text.len() <= NAME_BYTES_MAX && !text.contains(char::is_control);
        let is_key = |key: &String| {
            (1..=TAG_KEY_BYTES_MAX).contains(&key.len())
                && key.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"._-/".contains(&byte))
        };
        let rule = if !self.name.iter().chain(label.tags.values()).all(is_plain) {
            format!(
                "a name or a label's value has at most {NAME_BYTES_MAX} bytes, and no control characters"
            )
        } else if !label.tags.keys().all(is_key) {
            format!("a label's key has 1 to {TAG_KEY_BYTES_MAX} letters, digits, or any of . _ - /")
        } else if label.tags.len() > TAGS_MAX {
            format!("a recording has at most {TAGS_MAX} labels")
        } else {
            return Ok(label);
        };
        Err(Error::BadLabel(rule))
    }
}

impl Catalog {
    /// Changes the claim on a recording that has `name`, or with no name the user's oldest. Once this
    /// returns, the change outlasts a rebuild. A repeat gives the same answer.
    pub async fn change_label(
        &self,
        id: RecordingId,
        name: Option<&str>,
        user: &User,
        change: &LabelChange,
    ) -> Result<Entry, Error> {
        for _ in 0..ATTEMPTS_MAX {
            let claims = self.claims(id).await?;
            let named = |name: &str| claims.iter().find(|(entry, _)| entry.label.name == name);
            let meant = match name {
                // A repeat finds the claim under its new name.
                Some(name) => named(name).or(change.name.as_deref().and_then(named)),
                None => claims.iter().find(|(entry, _)| entry.label.owner == user.name),
            };
            let Some((entry, folder)) = meant else {
                return Err(no_claim(id, name, claims.first().map(|(entry, _)| entry)));
            };
            if !user.may_change(&entry.label) {
                return Err(Error::NotOwner(entry.label.owner.clone()));
            }
            let mut label = change.apply(&entry.label)?;
            if label == entry.label {
                self.store_label(entry.folder, &label).await?;
                return Ok(folder.value.entry(entry.folder).expect("a claim's folder is saved"));
            }
            if label.name != entry.label.name && self.is_taken(&label.name).await? {
                return Err(Error::NameTaken(label.name));
            }
            label.version += 1;
            self.check_room_for_labels(user, &[(&entry.label, &label)]).await?;
            self.replace_label(entry.folder, folder, label).await?;
        }
        Err(Error::Contended)
    }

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
            let labels = Vec::from_iter(claims.iter().map(|(Entry { label, .. }, _)| Label {
                readers: readers.clone(),
                version: label.version + 1,
                ..label.clone()
            }));
            let changes = Vec::from_iter(claims.iter().map(|(entry, _)| &entry.label).zip(&labels));
            self.check_room_for_labels(user, &changes).await?;
            for ((entry, folder), label) in claims.iter().zip(labels) {
                self.replace_label(entry.folder, folder, label).await?;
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

    /// Call it once etcd has the label, so that a version has only one content. Older versions go.
    pub(crate) async fn store_label(&self, folder: UploadId, label: &Label) -> Result<(), Error> {
        if label.version > 0 {
            let path = folder.later_label(label.version);
            self.store.put(&path, encode(label).into()).await?;
            let mut older = self.paths_under(&folder.later_labels()).await?;
            older.retain(|other| *other < path);
            self.remove(older).await?;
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
        let stored = self.read_json::<Label>(&name.later_label(stored_version)).await?;
        // If it is gone, etcd has a newer one.
        let Some(mut label) = stored else { return Ok(()) };
        if folder.value.stage == Stage::Saved && label.name != own.name {
            label = self.with_free_name(name, &label).await?;
        }
        match self.replace_label(name, folder, label).await? {
            true => Ok(()),
            false => Err(Error::Contended),
        }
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

/// The error for a request that means no claim, where `other` is some claim on the recording.
pub(crate) fn no_claim(id: RecordingId, name: Option<&str>, other: Option<&Entry>) -> Error {
    match (name, other) {
        (None, Some(Entry { label, .. })) => {
            Error::NoClaim { owner: label.owner.clone(), name: label.name.clone() }
        }
        _ => Error::UnknownRecording(id),
    }
}
