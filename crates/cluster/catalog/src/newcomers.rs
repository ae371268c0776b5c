//! Runs that have begun, and of which nothing is saved yet.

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
        let waiting = self.waiting_runs().await?;
        self.read_index(|index| {
            let open = index.open().filter(|(_, folder)| folder.is_spooled);
            let open = open.map(|(name, folder)| (name, &folder.label, folder.over_by, false));
            let waiting = waiting.iter().map(|run| &run.value);
            let waiting = waiting.filter(|run| index.folder(run.id).is_none());
            let waiting =
                waiting.map(|run| (run.id, &run.label, run.over_by, run.stands_for_others));
            let is_saved = |label: &Label| {
                let twins = index.started_from(label.started());
                let mut twins = twins.take_while(|it| it.label.started() == label.started());
                twins.any(|twin| twin.entry().is_run_of(label))
            };
            let unsaved = open.chain(waiting).filter(|(_, label, ..)| !is_saved(label));
            Vec::from_iter(unsaved.map(|(upload, label, over_by, stands_for_others)| Newcomer {
                upload,
                label: label.clone(),
                started_unix_milliseconds: label.started(),
                over_by,
                stands_for_others,
            }))
        })
        .await
    }
}
