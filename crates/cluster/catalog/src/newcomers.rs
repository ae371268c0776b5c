//! Runs that have begun, and of which nothing is saved yet.

use crate::state::{Folder, Stage};
use crate::{Catalog, Error, Label, UploadId};

/// An open upload of a live or piped run.
#[derive(Clone, Debug)]
pub struct Newcomer {
    pub upload: UploadId,
    pub label: Label,
    pub started_unix_milliseconds: u64,
    /// See [`Catalog::note_end`]. Neither silence nor a successor shows that: its recorder may be cut off.
    pub over_by: Option<u64>,
}

impl Catalog {
    pub async fn newcomers(&self) -> Result<Vec<Newcomer>, Error> {
        let (folders, mut newcomers) = (self.folders().await?, Vec::new());
        for (upload, folder) in &folders {
            let Folder { stage: Stage::Open { .. }, is_spooled: true, label, .. } = &folder.value
            else {
                continue;
            };
            let own = folders.iter().filter(|(_, other)| other.value.label.owner == label.owner);
            let twins = own.filter(|(_, other)| other.value.label.started() == label.started());
            let mut saved = twins.filter_map(|(name, other)| other.value.entry(*name));
            // A recorder that misses the reply to its first request begins a second upload.
            if saved.any(|other| other.requested_name() == label.name) {
                continue;
            }
            newcomers.push(Newcomer {
                upload: *upload,
                label: label.clone(),
                started_unix_milliseconds: label.started(),
                over_by: folder.value.over_by,
            });
        }
        Ok(newcomers)
    }
}
