//! From a doomed folder to an empty one.
//!
//! A tombstone cannot be taken back, and its write may be held up for any time, while etcd forgets
//! the doom and the folder is held or saved. The store has no conditional writes. So a *notice* comes
//! first, which says how far the folder had come, and the tombstone is sent only if etcd still has
//! the doom after that. Whoever changes the folder after a rollback therefore finds the notice of
//! any tombstone that is on its way, and dooms the folder again. A notice that the folder has passed
//! came too late: no tombstone follows it.

use contrail_etcd::TxnOp;
use object_store::path::Path;
use object_store::{ObjectStoreExt, PutPayload};

use crate::growing::lineage_key;
use crate::state::{Folder, Seen, Stage};
use crate::{ATTEMPTS_MAX, Catalog, Error, UploadId};

const NOTICE_PREFIX: &str = "doomed-";

/// How far a folder has come. Neither number ever falls, unless etcd loses writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Extent {
    version: u64,
    /// Zero before the first length, and greater with each, the last included.
    length: u128,
}

/// What the store lists among a folder's later labels.
#[derive(Debug, Default)]
pub(crate) struct StoredLabels {
    /// Zero if the label has never changed.
    pub(crate) version: u64,
    notices: Vec<Extent>,
}

impl Catalog {
    /// Gives a doomed folder its tombstone, and empties it in the background. False if etcd has
    /// forgotten the doom, or was wrong about it.
    pub(crate) async fn bury(&self, name: UploadId) -> Result<bool, Error> {
        if !self.put_tombstone(name).await? {
            return Ok(false);
        }
        self.remove_lengths(name).await?;
        self.empty_in_background(name);
        Ok(true)
    }

    /// Like [`Catalog::bury`], but waits until the folder is empty.
    pub(crate) async fn sweep(&self, name: UploadId) -> Result<(), Error> {
        match self.put_tombstone(name).await? {
            true => self.empty(name).await,
            false => Ok(()),
        }
    }

    /// The only place that writes a tombstone. Says whether the folder has one.
    async fn put_tombstone(&self, name: UploadId) -> Result<bool, Error> {
        for _ in 0..ATTEMPTS_MAX {
            // In this order, since a folder that has been emptied is no longer in etcd.
            let doomed = self.doomed(name).await?;
            if self.has_tombstone(name).await? {
                return Ok(true);
            }
            let Some(doomed) = doomed else { return Ok(false) };
            let extent = Extent::of(&doomed.value);
            self.store.put(&extent.notice(name), PutPayload::new()).await?;
            let stored = self.stored_labels(name).await?;
            let is_outdated = stored.notices.iter().all(|notice| notice.version < stored.version);
            match self.doomed(name).await?.filter(|now| Extent::of(&now.value) == extent) {
                None => drop(self.reconcile(name).await?),
                // The listing may have been taken while another node emptied the folder.
                Some(_) if is_outdated && self.has_tombstone(name).await? => {}
                Some(doomed) if is_outdated => self.revive(name, &doomed).await?,
                Some(_) => {
                    self.store.put(&name.tombstone(), PutPayload::new()).await?;
                    return Ok(true);
                }
            }
        }
        Err(Error::Contended)
    }

    async fn doomed(&self, name: UploadId) -> Result<Option<Seen<Folder>>, Error> {
        Ok(self.folder(name).await?.filter(|folder| folder.value.stage == Stage::Doomed))
    }

    /// Enters a claim again that etcd doomed when it had lost the claim's newest label.
    async fn revive(&self, name: UploadId, doomed: &Seen<Folder>) -> Result<(), Error> {
        let Folder { label, newest, has_grown, .. } = doomed.value.clone();
        let mut changes = vec![doomed.replace(&Folder { has_grown, ..Folder::new(None, label) })];
        changes.extend(newest.map(|newest| TxnOp::delete(lineage_key(name, newest.id), None)));
        self.change([doomed.unchanged()], changes).await?;
        self.restore(name).await.map(drop)
    }

    pub(crate) async fn stored_labels(&self, name: UploadId) -> Result<StoredLabels, Error> {
        let paths = self.paths_under(&name.later_labels()).await?;
        let names = || paths.iter().filter_map(Path::filename);
        Ok(StoredLabels {
            version: names().filter_map(|name| name.parse().ok()).max().unwrap_or(0),
            notices: names().filter_map(Extent::parse).collect(),
        })
    }

    /// Only for notices that the folder has passed, which another rollback would make count again.
    pub(crate) async fn remove_notices(
        &self,
        name: UploadId,
        stored: &StoredLabels,
    ) -> Result<(), Error> {
        if stored.notices.is_empty() {
            return Ok(());
        }
        self.remove(stored.notices.iter().map(|notice| notice.notice(name)).collect()).await
    }

    /// Only for a folder that has its tombstone. A write that lands later makes a stray of it.
    pub(crate) async fn empty(&self, name: UploadId) -> Result<(), Error> {
        let Some(folder) = self.doomed(name).await? else { return Ok(()) };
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

impl StoredLabels {
    /// Whether a tombstone may be on its way to the folder.
    pub(crate) fn dooms(&self, folder: &Folder) -> bool {
        let Extent { version, length } = Extent::of(folder);
        let version = version.max(self.version);
        self.notices.iter().any(|notice| notice.version >= version && notice.length >= length)
    }
}

impl Extent {
    fn of(folder: &Folder) -> Extent {
        let length = folder.newest.as_ref().map_or(0, |newest| {
            let has_ended = folder.recording == Some(newest.id);
            2 * u128::from(newest.facts.instructions.0) + 1 + u128::from(has_ended)
        });
        Extent { version: folder.label.version, length }
    }

    /// It lies among the labels, which every change lists anyway, and sorts after them.
    fn notice(self, folder: UploadId) -> Path {
        format!("{}/{NOTICE_PREFIX}{}-{}", folder.later_labels(), self.version, self.length).into()
    }

    fn parse(name: &str) -> Option<Extent> {
        let (version, length) = name.strip_prefix(NOTICE_PREFIX)?.split_once('-')?;
        Some(Extent { version: version.parse().ok()?, length: length.parse().ok()? })
    }
}
