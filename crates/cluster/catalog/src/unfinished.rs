//! Unfinished uploads that give way to others.
//!
//! An open upload stays for `abandoned_upload_seconds`, so that a rerun sends only what is missing. But it
//! is in no list, and nobody can delete it. So one that has stopped must keep no other out.

use crate::state::{Folder, ListedFolder, Seen, Stage};
use crate::{ATTEMPTS_MAX, Catalog, Error, Label, UploadId};

/// The first of these may follow the last chunk at once.
const IDLE_ROUNDS_UNTIL_STOPPED: u32 = 2;

impl Catalog {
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

    /// What the refused and the interrupted uploads hold.
    pub(crate) async fn bytes_of_stopped_uploads(&self) -> Result<u64, Error> {
        let mut bytes = 0;
        for (name, folder) in self.folders().await? {
            if folder.value.has_stopped() {
                bytes += self.bytes_in(name).await?;
            }
        }
        Ok(bytes)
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
        self.remember_abandoned(name, &folder.value).await?;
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
