//! From a doomed folder to an empty one.

use contrail_etcd::TxnOp;

use crate::growing::lineage_key;
use crate::state::{Folder, Seen, Stage};
use crate::{Catalog, Error, UploadId};

impl Catalog {
    /// Gives a doomed folder its tombstone, and empties it in the background. False if etcd has
    /// forgotten the doom, or was wrong about it.
    pub(crate) async fn bury(&self, name: UploadId) -> Result<bool, Error> {
        if !self.put_tombstone(name).await? {
            return Ok(false);
        }
        self.remove_lengths(name).await?;
        self.store_notice_if_kept(name).await?;
        self.count_in_store(name).await?;
        self.mark_change(name, |folder| folder.stage == Stage::Doomed).await?;
        self.empty_in_background(name);
        Ok(true)
    }

    /// Like [`Catalog::bury`], but waits until the folder is empty, unless queries still need it.
    pub(crate) async fn sweep(&self, name: UploadId) -> Result<(), Error> {
        if !self.put_tombstone(name).await? {
            return Ok(());
        }
        self.count_in_store(name).await?;
        if !self.empty(name).await? {
            self.store_notice_if_kept(name).await?;
        }
        Ok(())
    }

    /// Some stores allow only one write a second to a name. The user's next deletion makes up for a failure.
    async fn count_in_store(&self, name: UploadId) -> Result<(), Error> {
        if let Some(doomed) = self.doomed(name).await?
            && let Err(error) = self.store_tombstone_count(&doomed.value.label.owner).await
        {
            tracing::warn!(%error, upload = %name, "only etcd has counted a deletion");
        }
        Ok(())
    }

    /// Says whether the folder has one.
    async fn put_tombstone(&self, name: UploadId) -> Result<bool, Error> {
        // In this order, since a folder that has been emptied is no longer in etcd.
        let doomed = self.doomed(name).await?;
        if self.has_tombstone(name).await? {
            return Ok(true);
        }
        let Some(doomed) = doomed else { return Ok(false) };
        self.store_notice_if_kept(name).await?;
        // If etcd went back meanwhile, that it knew of no query means nothing.
        if self.doomed(name).await?.is_none() {
            return Ok(self.reconcile(name).await?.is_none() && self.has_tombstone(name).await?);
        }
        self.give_notice(name, &doomed.value).await?;
        if self.settle(name).await?.is_some() {
            return self.revive(name, &doomed).await.map(|()| false);
        }
        // etcd may have forgotten the doom meanwhile.
        self.reconcile(name).await.map(|_| true)
    }

    async fn doomed(&self, name: UploadId) -> Result<Option<Seen<Folder>>, Error> {
        Ok(self.folder(name).await?.filter(|folder| folder.value.stage == Stage::Doomed))
    }

    /// Enters a claim again that etcd doomed when it had lost the claim's newest label or renewal.
    async fn revive(&self, name: UploadId, doomed: &Seen<Folder>) -> Result<(), Error> {
        let Folder { label, newest, has_grown, .. } = doomed.value.clone();
        let mut changes = vec![doomed.replace(&Folder { has_grown, ..Folder::new(None, label) })];
        changes.extend(newest.map(|newest| TxnOp::delete(lineage_key(name, newest.id), None)));
        self.change([doomed.unchanged()], changes).await?;
        self.restore(name).await.map(drop)
    }

    /// Only for a folder that has its tombstone. A write that lands later makes a stray of it. False
    /// if queries still need the folder.
    pub(crate) async fn empty(&self, name: UploadId) -> Result<bool, Error> {
        let Some(folder) = self.doomed(name).await? else { return Ok(true) };
        self.remove_lengths(name).await?;
        // If etcd was lost meanwhile, that it knows of no query means nothing.
        if !self.release_kept(name).await? || !self.change([folder.unchanged()], []).await? {
            return Ok(false);
        }
        self.remove_under(&name.folder()).await?;
        self.remove_under(&name.later_labels()).await?;
        self.remove_under(&name.pointers()).await?;
        if let Some(newest) = &folder.value.newest {
            self.remove_derived_if_deleted(newest.id).await?;
        }
        self.change([folder.unchanged()], [folder.remove()]).await.map(|_| true)
    }
}
