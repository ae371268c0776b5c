//! Runs that have begun, and of which nothing is saved yet.

use std::collections::HashSet;

use crate::state::{Seen, Stage};
use crate::{Catalog, Entry, Error, Label, UploadId};

/// A live or piped run whose upload is open, is waiting to begin, or was abandoned.
#[derive(Clone, Debug)]
pub struct Newcomer {
    pub upload: UploadId,
    pub label: Label,
    pub started_unix_milliseconds: u64,
    /// See [`Catalog::note_end`]. Neither silence nor a successor shows that: its recorder may be cut off.
    pub over_by: Option<u64>,
    /// It stands for those of its owner's runs that are too many to list, which may have any name and tags.
    pub stands_for_others: bool,
}

impl Entry {
    /// Whether this claim has saved the run that began with `label`. A recorder that misses the reply to its
    /// first request begins a second upload, and so does one whose first was abandoned.
    pub(crate) fn is_run_of(&self, label: &Label) -> bool {
        (&self.label.owner, self.label.started()) == (&label.owner, label.started())
            && self.requested_name() == label.name
    }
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
        let open = open.map(|(name, it)| (*name, &it.value.label, it.value.over_by, false));
        let waiting = waiting.iter().map(|Seen { value: run, .. }| {
            (run.id, &run.label, run.over_by, run.stands_for_others)
        });
        for (upload, label, over_by, stands_for_others) in open.chain(waiting) {
            let own = folders.iter().filter(|(_, other)| other.value.label.owner == label.owner);
            let twins = own.filter(|(_, other)| other.value.label.started() == label.started());
            let mut saved = twins.filter_map(|(name, other)| other.value.entry(*name));
            if saved.any(|other| other.is_run_of(label)) {
                continue;
            }
            newcomers.push(Newcomer {
                upload,
                label: label.clone(),
                started_unix_milliseconds: label.started(),
                over_by,
                stands_for_others,
            });
        }
        Ok(newcomers)
    }
}
