//! Unfinished uploads that give way to others.
//!
//! An open upload stays for `abandoned_upload_seconds`, so that a rerun sends only what is missing. But it
//! is in no list, and nobody can delete it. So one that has stopped goes sooner, once it keeps another out.

use std::time::Duration;

use crate::state::{Folder, ListedFolder, Seen, Stage, refused_key};
use crate::{ATTEMPTS_MAX, Catalog, Error, Label, Space, UploadId};

/// A sender is first to hear the true reason, for each chunk that is under way.
const REFUSAL_GRACE: Duration = Duration::from_secs(10);
/// The first of these may follow the last chunk at once.
const IDLE_ROUNDS_UNTIL_STOPPED: u32 = 2;
/// Stopped uploads that together hold a smaller part of the store are not what has filled it.
const STOPPED_PART_MIN: f64 = 0.05;

impl Catalog {
    pub(crate) async fn note_refusal(&self, name: UploadId) -> Result<(), Error> {
        self.take_turn(&refused_key(name), REFUSAL_GRACE).await?;
        self.set_refused(name, true).await
    }

    pub(crate) async fn set_refused(&self, name: UploadId, is_refused: bool) -> Result<(), Error> {
        for _ in 0..ATTEMPTS_MAX {
            let folder = self.folder(name).await?.filter(|it| it.value.is_refused != is_refused);
            let Some(folder) = folder else { return Ok(()) };
            let changed = Folder { is_refused, ..folder.value.clone() };
            if self.change([folder.unchanged()], [folder.replace(&changed)]).await? {
                return Ok(());
            }
        }
        Err(Error::Contended)
    }

    /// The refused or interrupted uploads that fill the store, with their bytes, the largest first.
    pub(crate) async fn uploads_in_the_way(
        &self,
        space: Space,
    ) -> Result<Vec<(u64, ListedFolder)>, Error> {
        let mut stopped = Vec::new();
        for (name, folder) in self.folders().await? {
            if folder.value.has_stopped() && self.manifests_in(name).await?.is_empty() {
                stopped.push((self.bytes_in(name).await?, (name, folder)));
            }
        }
        let bytes: u64 = stopped.iter().map(|(bytes, _)| bytes).sum();
        if bytes as f64 <= STOPPED_PART_MIN * space.capacity_bytes as f64 {
            stopped.clear();
        }
        stopped.sort_by_key(|&(bytes, _)| std::cmp::Reverse(bytes));
        Ok(stopped)
    }

    /// For a write that the store has no room for. Says whether room is being made.
    pub(crate) async fn evict_uploads(&self, space: Space) -> Result<bool, Error> {
        let Some((_, (name, folder))) = self.uploads_in_the_way(space).await?.into_iter().next()
        else {
            return Ok(false);
        };
        if self.etcd.get(&refused_key(name)).await?.is_none() {
            // No further upload goes until the reports can show what this one has freed.
            self.announce_eviction(&[name.folder()]).await?;
            self.give_up(name, &folder).await?;
        }
        Ok(true)
    }

    /// Ends the oldest spooled upload among a user's `open` ones, and says whether there was any. A
    /// recorder that is still alive loses nothing by that, and pushes out only older runs in its turn.
    pub(crate) async fn make_way_for(
        &self,
        new: &Label,
        open: &[&ListedFolder],
    ) -> Result<bool, Error> {
        let mut older = open.to_vec();
        older.retain(|(_, it)| it.value.is_spooled && it.value.label.started() < new.started());
        older.sort_by_key(|(_, it)| (!it.value.has_stopped(), it.value.label.started()));
        for (name, folder) in older {
            if self.give_up(*name, folder).await? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    async fn give_up(&self, name: UploadId, folder: &Seen<Folder>) -> Result<bool, Error> {
        if !self.doom_unacknowledged(name, folder).await? {
            return Ok(false);
        }
        tracing::info!(upload = %name, "removing an unfinished upload that keeps others out");
        self.bury(name).await
    }
}

impl Folder {
    fn has_stopped(&self) -> bool {
        let Stage::Open { idle_rounds } = self.stage else { return false };
        self.is_refused || idle_rounds >= IDLE_ROUNDS_UNTIL_STOPPED
    }
}
