//! Runs that have begun, and of which nothing is saved yet.

use std::collections::HashSet;

use crate::state::Stage;
use crate::{Catalog, Error, Label, UploadId};

/// A live or piped run whose upload is open, or is waiting to begin.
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
        // In this order, since a run waits until it has a folder.
        let mut waiting = self.waiting_runs().await?;
        let (folders, mut newcomers) = (self.folders().await?, Vec::new());
        let live = folders.iter().filter(|(_, it)| it.value.stage != Stage::Doomed);
        let begun = HashSet::<UploadId>::from_iter(live.map(|(name, _)| *name));
        waiting.retain(|run| !begun.contains(&run.value.id));
        let open = folders.iter().filter(|(_, it)| it.value.stage.is_open() && it.value.is_spooled);
        let open = open.map(|(name, it)| (*name, &it.value.label, it.value.over_by));
        let waiting = waiting.iter().map(|run| (run.value.id, &run.value.label, None));
        for (upload, label, over_by) in open.chain(waiting) {
            let own = folders.iter().filter(|(_, other)| other.value.label.owner == label.owner);
            let twins = own.filter(|(_, other)| other.value.label.started() == label.started());
            let mut saved = twins.filter_map(|(name, other)| other.value.entry(*name));
            // A recorder that misses the reply to its first request begins a second upload.
            if saved.any(|other| other.requested_name() == label.name) {
                continue;
            }
            newcomers.push(Newcomer {
                upload,
                label: label.clone(),
                started_unix_milliseconds: label.started(),
                over_by,
            });
        }
        Ok(newcomers)
    }
}
