//! Giving etcd what only the store knows of a folder.
//!
//! etcd can lose its latest writes at any time, also under nodes that keep running. The store has
//! everything that was acknowledged, so every change of a folder begins here. Nothing in this module
//! removes any part of a recording.

use crate::quota::Room;
use crate::state::{FirstLabel, Folder, Seen, Stage};
use crate::uploading::Contents;
use crate::{ATTEMPTS_MAX, Catalog, Entry, Error, Label, UploadId};

/// A manifest that the store has, and etcd has not.
struct Unentered {
    contents: Contents,
    is_final: bool,
}

impl Catalog {
    /// The folder once etcd has its tombstone, its end, and its newest label and renewal. `None` if it is doomed or unknown.
    pub(crate) async fn reconcile(&self, name: UploadId) -> Result<Option<Seen<Folder>>, Error> {
        for _ in 0..ATTEMPTS_MAX {
            let folder = self.folder(name).await?;
            let Some(folder) = folder.filter(|folder| folder.value.stage != Stage::Doomed) else {
                return Ok(None);
            };
            match self.settle(name).await? {
                None => self.condemn(name, &folder).await?,
                Some(stored) if stored.extent.version > folder.value.label.version => {
                    self.adopt_label(name, &folder, stored.extent.version).await?;
                }
                Some(stored) if stored.extent.renewal > folder.value.renewal => {
                    self.change([folder.unchanged()], [folder.renewed(stored.extent.renewal)])
                        .await?;
                }
                Some(stored) if stored.over_by.is_some() && folder.value.over_by.is_none() => {
                    let ended = Folder { over_by: stored.over_by, ..folder.value.clone() };
                    self.change([folder.unchanged()], [folder.replace(&ended)]).await?;
                }
                Some(_) => return Ok(Some(folder)),
            }
        }
        Err(Error::Contended)
    }

    /// Enters the longest manifest that the store has of a folder, and the lengths before it. Gives
    /// the claim if etcd lacked that manifest.
    pub(crate) async fn restore(&self, name: UploadId) -> Result<Option<Entry>, Error> {
        for _ in 0..ATTEMPTS_MAX {
            let Some(folder) = self.reconcile(name).await? else { return Ok(None) };
            let Some(Unentered { contents, is_final }) =
                self.unentered_manifest(name, &folder.value).await?
            else {
                // A label gets a version only once its folder has a manifest.
                if folder.value.stage.is_open() && folder.value.label.version > 0 {
                    let Label { name, owner, .. } = &folder.value.label;
                    return Err(Error::Lost(format!(
                        "the manifest of {name}, which belongs to {owner}; all else of it is kept"
                    )));
                }
                return Ok(None);
            };
            let new_chunks = self.new_chunks(name, &folder.value, &contents).await?;
            // An uploaded copy of a run that was cut short cannot grow, and nor can one that ended.
            if is_final && folder.value.recording != Some(contents.id) {
                self.change([folder.unchanged()], [folder.holding(contents.id)]).await?;
                continue;
            }
            if let Some(expected) = folder.value.recording.filter(|_| !is_final) {
                return Err(Error::OtherRecording { upload: name, expected, actual: contents.id });
            }
            self.check_writable(name).await?;
            self.check_chunks(name, &new_chunks).await?;
            if let Some(entry) = self.commit(name, &folder, &contents).await? {
                // A stored label keeps its time, which may decide about its name. And a stand-in leaves
                // the true label in place, which may yet be repaired.
                let is_stored = folder.value.stage.is_open() && entry.label == folder.value.label;
                if !is_stored && !entry.label.is_stand_in {
                    self.store_label(name, &entry.label).await?;
                }
                self.restore_lengths(name).await?;
                return Ok(Some(entry));
            }
        }
        Err(Error::Contended)
    }

    /// The store's longest manifest unless it is etcd's newest.
    async fn unentered_manifest(
        &self,
        name: UploadId,
        folder: &Folder,
    ) -> Result<Option<Unentered>, Error> {
        if folder.recording.is_some_and(|id| folder.ends_at(id)) {
            return Ok(None);
        }
        let newest = folder.newest.as_ref().map(|newest| name.growing_manifest(newest));
        for _ in 0..ATTEMPTS_MAX {
            let Some(longest) = self.manifests_in(name).await?.into_iter().next() else {
                return Ok(None);
            };
            let is_final = longest == name.manifest();
            if !is_final && Some(&longest) <= newest.as_ref() {
                return Ok(None);
            }
            let Some(bytes) = self.size(&longest).await? else { continue };
            let turn = self.turns.for_restore(bytes).await;
            if let Some(manifest) = self.read(&longest).await? {
                let contents =
                    Contents { is_from_store: true, ..Contents::parse_in(manifest, turn).await? };
                return Ok(Some(Unentered { contents, is_final }));
            }
        }
        Err(Error::Contended)
    }

    /// Makes a folder that etcd does not know into an open upload, to be restored or abandoned.
    pub(crate) async fn register_stray(&self, name: UploadId) -> Result<(), Error> {
        let first = self.read_if_sound::<FirstLabel>(&name.label()).await?;
        let may_be_acknowledged = !self.manifests_in(name).await?.is_empty();
        // A recording is worth more than its label. Any later one that the store has replaces this.
        let FirstLabel { label, is_spooled, recording } = first.unwrap_or_else(|| {
            let label =
                if may_be_acknowledged { Label::default().stand_in(0) } else { Label::default() };
            FirstLabel { label, ..FirstLabel::default() }
        });
        // A manifest says better what the folder holds.
        let recording = recording.filter(|_| !may_be_acknowledged);
        let folder = Folder { may_be_acknowledged, is_spooled, ..Folder::new(recording, label) };
        self.register(name, &folder, Room::default()).await.map(drop)
    }

    /// Catches up with a deletion that only the store remembers.
    pub(crate) async fn condemn(&self, name: UploadId, folder: &Seen<Folder>) -> Result<(), Error> {
        let Some(folder) = self.keep_again(name, folder).await? else { return Ok(()) };
        self.change([folder.unchanged()], folder.doom(name)).await.map(drop)
    }

    /// Whether the upload or claim has been removed for good.
    pub async fn has_tombstone(&self, name: UploadId) -> Result<bool, Error> {
        Ok(self.size(&name.tombstone()).await?.is_some())
    }
}
