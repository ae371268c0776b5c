//! Runs that have begun, and of which nothing is saved yet.

use crate::state::{Folder, Stage};
use crate::{Catalog, Error, Label, UploadId};

/// An open upload of a live or piped run.
#[derive(Clone, Debug)]
pub struct Newcomer {
    pub upload: UploadId,
    pub label: Label,
    pub started_unix_milliseconds: u64,
    /// Set once a later run has its name. Silence proves nothing: its recorder may be cut off.
    pub ended_unix_milliseconds: Option<u64>,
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
            let later = own.filter(|(_, other)| other.value.label.started() >= label.started());
            let saved = later.filter_map(|(name, other)| other.value.entry(*name));
            let namesakes = saved.filter(|other| other.requested_name() == label.name);
            let replaced = namesakes.map(|other| other.label.started()).min();
            // A recorder that misses the reply to its first request begins a second upload.
            if replaced == Some(label.started()) {
                continue;
            }
            newcomers.push(Newcomer {
                upload: *upload,
                label: label.clone(),
                started_unix_milliseconds: label.started(),
                ended_unix_milliseconds: replaced,
            });
        }
        Ok(newcomers)
    }
}
