//! Runs that have begun, and of which nothing is saved yet.

use std::collections::HashSet;

use crate::unentered::Unentered;
use crate::{Catalog, Entry, Error, Label, UploadId};

/// A live or piped run whose upload is open, is waiting to begin, or was abandoned. Or else a claim that a
/// rebuild has had to leave out.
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

impl Newcomer {
    /// Its events may be of any time. Without a label, it may also have any name and any reader.
    fn left_out(Unentered { upload, label, .. }: &Unentered) -> Newcomer {
        let shown = match label {
            Some(label) => Label { name: label.requested_name(*upload).into(), ..label.clone() },
            None => {
                let readers = Some(vec!["everyone".into()]);
                Label {
                    name: format!("unreadable{}", upload.name_suffix()),
                    readers,
                    ..Label::default()
                }
            }
        };
        Newcomer {
            upload: *upload,
            label: shown,
            started_unix_milliseconds: 0,
            over_by: None,
            stands_for_others: label.is_none(),
        }
    }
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
        let (waiting, unentered) = tokio::try_join!(self.waiting_runs(), self.unentered())?;
        self.read_index(|index| {
            // The folder of a claim that is left out may have only its first label, and not its readers.
            let left_out = HashSet::<_>::from_iter(unentered.iter().map(|note| note.value.upload));
            let open =
                index.open().filter(|(name, folder)| folder.is_spooled && !left_out.contains(name));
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
            let unsaved = unsaved.map(|(upload, label, over_by, stands_for_others)| Newcomer {
                upload,
                label: label.clone(),
                started_unix_milliseconds: label.started(),
                over_by,
                stands_for_others,
            });
            let is_unlisted = |note: &&Unentered| {
                index.folder(note.upload).is_none_or(|it| it.value.stage.is_open())
            };
            let unentered = unentered.iter().map(|note| &note.value).filter(is_unlisted);
            Vec::from_iter(unsaved.chain(unentered.map(Newcomer::left_out)))
        })
        .await
    }
}
