//! Bringing all of the catalog in line with the store.
//!
//! A request to the store costs far more than a further name in a listing. So a few listings say which
//! folders differ from etcd, and one listing shows the objects of many folders that etcd has lost.
//!
//! A folder that has no stored label was never acknowledged, and its name is only a wish. Those come last.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use contrail_recording::ChunkHash;
use futures::{StreamExt, stream};
use object_store::ObjectMeta;

use crate::listing::CHUNK_NAMES_MAX;
use crate::quota::Room;
use crate::state::{Folder, Seen, Stage};
use crate::uploading::Contents;
use crate::verdicts::StoredLabels;
use crate::{ATTEMPTS_MAX, Catalog, Entry, Error, Label, UploadId, layout};

/// A page of a listing holds about so many small recordings.
const FOLDERS_PER_LISTING: usize = 128;
const LISTINGS_AT_ONCE: usize = 4;
const FOLDERS_AT_ONCE: usize = 16;

/// What comparing the catalog with the store led to.
#[derive(Debug, Default)]
pub struct Findings {
    /// Whole recordings that the catalog lacked.
    pub restored: Vec<Entry>,
    /// One sentence for each folder that could not be dealt with. Such a folder is left as it is.
    pub problems: Vec<String>,
    /// The folders with those problems.
    pub(crate) troubled: BTreeSet<UploadId>,
    /// Those problems that may pass.
    pub(crate) interruptions: Vec<(UploadId, Error)>,
}

/// What the store and etcd had when a rebuild began.
pub(crate) struct Survey {
    /// All that either has, in ascending order.
    pub(crate) folders: Vec<UploadId>,
    labels: BTreeMap<UploadId, StoredLabels>,
    deleted: BTreeSet<UploadId>,
    known: HashMap<UploadId, Arc<Seen<Folder>>>,
}

/// What a listing shows of one folder.
#[derive(Default)]
struct Inventory {
    chunk_sizes: HashMap<ChunkHash, u64>,
    /// The size of its final manifest.
    manifest_bytes: Option<u64>,
    has_lengths: bool,
}

impl Catalog {
    /// Enters every whole recording that the store holds and that was not deleted, and drops every
    /// one that was. This does at once what [`Catalog::begin_rebuild`] has done in saved steps.
    pub async fn rebuild(&self) -> Result<Findings, Error> {
        let (unentered, survey) = (self.unentered().await?, self.survey_store().await?);
        // A folder that fails here is tried again, and reported, with the rest.
        self.vacate_lost_names(&survey).await;
        let mut findings = self.rebuild_labelled(&survey, &survey.folders).await;
        findings.add(self.rebuild_folders(&survey, &survey.unlabelled()).await);
        self.forget_entered(&unentered, &findings.troubled).await?;
        self.rebuild_rest().await.map(|()| findings)
    }

    /// What belongs to no folder. It comes after them, since dooming one counts its tombstone.
    pub(crate) async fn rebuild_rest(&self) -> Result<(), Error> {
        tokio::try_join!(self.restore_tombstone_counts(), self.restore_waiting()).map(drop)
    }

    pub(crate) async fn survey_store(&self) -> Result<Survey, Error> {
        self.check_values().await?;
        let (mut folders, labels) =
            tokio::try_join!(self.stored_folders(), self.all_stored_labels())?;
        let known = HashMap::from_iter(self.folders().await?);
        folders.extend(known.keys());
        let deleted =
            self.deleted_among(folders.iter().chain(labels.keys()).copied().collect()).await?;
        // The store may have lost all of a claim but its label.
        folders.extend(labels.iter().filter(|(_, it)| it.extent.version > 0).map(|(name, _)| name));
        // Of some, only a label is left to remove.
        folders.extend(&deleted);
        Ok(Survey { folders: Vec::from_iter(folders), labels, deleted, known })
    }

    /// Frees the names that etcd is wrong about, since restored folders may ask for them.
    pub(crate) async fn vacate_lost_names(&self, survey: &Survey) -> Findings {
        let outdated = survey.known.keys().copied().filter(|&name| survey.is_outdated(name));
        let vacate = |name| async move { (name, self.vacate_lost_name(name).await) };
        let mut outcomes =
            stream::iter(Vec::from_iter(outdated)).map(vacate).buffer_unordered(FOLDERS_AT_ONCE);
        let mut findings = Findings::default();
        while let Some((name, outcome)) = outcomes.next().await {
            findings.note(name, outcome);
        }
        findings
    }

    /// All of `folders` but the [unlabelled](Survey::unlabelled) ones.
    pub(crate) async fn rebuild_labelled(&self, survey: &Survey, folders: &[UploadId]) -> Findings {
        let mut labelled = folders.to_vec();
        labelled.retain(|&name| !survey.is_unlabelled(name));
        self.rebuild_folders(survey, &labelled).await
    }

    /// `folders` is a part of the survey's.
    pub(crate) async fn rebuild_folders(&self, survey: &Survey, folders: &[UploadId]) -> Findings {
        let groups =
            folders.chunks(FOLDERS_PER_LISTING).map(|group| self.rebuild_group(survey, group));
        let mut groups = stream::iter(Vec::from_iter(groups)).buffered(LISTINGS_AT_ONCE);
        let mut findings = Findings::default();
        while let Some(outcomes) = groups.next().await {
            for (name, outcome) in outcomes {
                let outcome = outcome.map(|restored| findings.restored.extend(restored));
                findings.note(name, outcome);
            }
        }
        findings
    }

    async fn rebuild_group(
        &self,
        survey: &Survey,
        group: &[UploadId],
    ) -> Vec<(UploadId, Result<Option<Entry>, Error>)> {
        let is_lost = |name| !survey.known.contains_key(&name) && survey.stored_version(name) > 0;
        let lost = group.iter().filter(|&&name| is_lost(name)).count();
        let inventories = &match 2 * lost > group.len() {
            // Without the listing, each folder is asked about by itself.
            true => self.take_inventories(group).await.unwrap_or_default(),
            false => HashMap::new(),
        };
        let rebuild = |name| async move {
            let mut outcome = self.rebuild_folder(survey, name, inventories.get(&name)).await;
            if outcome.is_ok() && survey.is_dismissed(name) {
                // It is whole again, so new damage is news.
                outcome = self.remove(vec![name.dismissal()]).await.and(outcome);
            }
            let label = match (survey.known.get(&name), &outcome) {
                (_, Ok(Some(entry))) => Some(&entry.label).filter(|label| label.is_stand_in),
                (Some(known), _) if known.value.stage == Stage::Saved => Some(&known.value.label),
                _ => None,
            };
            let checked = match label {
                Some(label) => self.check_stored_label(name, label).await,
                None => Ok(()),
            };
            (name, outcome.and_then(|restored| checked.map(|()| restored)))
        };
        stream::iter(group.to_vec()).map(rebuild).buffered(FOLDERS_AT_ONCE).collect().await
    }

    /// For as many of the first folders of `group` as a bounded listing shows whole.
    async fn take_inventories(
        &self,
        group: &[UploadId],
    ) -> Result<HashMap<UploadId, Inventory>, Error> {
        let mut inventories = HashMap::<UploadId, Inventory>::new();
        let listing =
            self.store.list_with_offset(Some(&layout::FOLDERS.into()), &group[0].folder());
        let mut listing = listing.enumerate();
        while let Some((count, object)) = listing.next().await {
            let object = object?;
            let Some(name) = layout::folder_in(&object.location) else { continue };
            if Some(&name) > group.last() || count >= CHUNK_NAMES_MAX {
                inventories.remove(&name);
                break;
            }
            inventories.entry(name).or_default().add(name, &object);
        }
        Ok(inventories)
    }

    async fn rebuild_folder(
        &self,
        survey: &Survey,
        name: UploadId,
        inventory: Option<&Inventory>,
    ) -> Result<Option<Entry>, Error> {
        let mut has_ended = false;
        if let Some(folder) = survey.known.get(&name).map(|folder| &folder.value) {
            if folder.stage == Stage::Doomed {
                return Ok(None);
            } else if survey.is_outdated(name) {
                if let Err(error) = self.reconcile(name).await {
                    self.shut_out_readers(name, folder.label.version).await?;
                    return Err(error);
                }
            } else if survey.over_by(name).is_some() && folder.over_by.is_none() {
                self.reconcile(name).await?;
            }
            has_ended = folder.recording.is_some_and(|id| folder.ends_at(id));
        } else {
            if let Some(inventory) = inventory
                && let Some(entry) = self.restore_listed(survey, name, inventory).await?
            {
                return Ok(Some(entry));
            }
            self.register_stray(name).await?;
        }
        let restored = if has_ended { Ok(None) } else { self.restore(name).await };
        if survey.deleted.contains(&name) {
            self.remove_lengths(name).await?;
        } else {
            self.compare_idleness(survey, name).await?;
            // Nothing in etcd says that a folder's lengths are all entered, so every round compares them.
            self.restore_lengths(name).await?;
            if survey.known.get(&name).is_none_or(|folder| folder.value.has_grown) {
                self.finish_expiry(name).await?;
            }
        }
        restored
    }

    /// Gives whichever of etcd and the store is behind what the other has.
    async fn compare_idleness(&self, survey: &Survey, name: UploadId) -> Result<(), Error> {
        let stored = survey.labels.get(&name).and_then(|labels| labels.idleness);
        match (survey.known.get(&name).map(|folder| &folder.value), stored) {
            (Some(known), _) if known.idleness() > stored => self.store_idleness(name, known).await,
            (known, Some(stored)) if known.and_then(|it| it.idle_at) < Some(stored.1) => {
                self.restore_idleness(name, stored).await
            }
            _ => Ok(()),
        }
    }

    /// For a claim whose label in etcd is known to be out of date, while the store cannot say how. The
    /// version stays, so the store's label replaces this one as soon as it can be read.
    async fn shut_out_readers(&self, name: UploadId, outdated_version: u64) -> Result<(), Error> {
        for _ in 0..ATTEMPTS_MAX {
            let Some(folder) = self.folder(name).await? else { return Ok(()) };
            let label = Label { readers: Some(Vec::new()), ..folder.value.label.clone() };
            if label.version != outdated_version || label == folder.value.label {
                return Ok(());
            }
            let private = folder.replace(&Folder { label, ..folder.value.clone() });
            self.change([folder.unchanged()], [private]).await?;
        }
        Err(Error::Contended)
    }

    /// The short way for the usual folder that etcd has lost: one that has ended, is whole by its
    /// listing, and that nobody has tried to remove. `None` leaves the folder to the long way.
    async fn restore_listed(
        &self,
        survey: &Survey,
        name: UploadId,
        inventory: &Inventory,
    ) -> Result<Option<Entry>, Error> {
        let extent = survey.labels.get(&name).and_then(StoredLabels::undisputed_extent);
        let (Some(extent), Some(manifest_bytes)) = (extent, inventory.manifest_bytes) else {
            return Ok(None);
        };
        if survey.deleted.contains(&name) {
            return Ok(None);
        }
        let label = self.stored_label(name, extent.version).await;
        let Ok(Some(label)) = label else { return Ok(None) };
        let turn = self.turns.for_listed_restore(manifest_bytes).await;
        let Some(manifest) = self.read(&name.manifest()).await? else { return Ok(None) };
        let Ok(contents) = Contents::parse_in(manifest, turn).await else { return Ok(None) };
        if !contents.chunks.iter().all(|it| inventory.chunk_sizes.get(&it.hash) == Some(&it.size)) {
            return Ok(None);
        }
        let folder = Folder {
            may_be_acknowledged: true,
            renewal: extent.renewal,
            over_by: survey.over_by(name),
            ..Folder::new(Some(contents.id), label)
        };
        if !self.register(name, &folder, Room::default()).await? {
            return Ok(None);
        }
        let folder = self.folder(name).await?.filter(|folder| folder.value.stage.is_open());
        let Some(folder) = folder else { return Ok(None) };
        // Since the survey, another node may have restored the folder, and a user deleted it.
        // To read it takes one request, and to ask for its size takes two.
        if self.read(&name.tombstone()).await?.is_some() {
            return Ok(None);
        }
        let Some(entry) = self.commit(name, &folder, &contents).await? else { return Ok(None) };
        drop(contents);
        if entry.label.version != extent.version {
            self.store_label(name, &entry.label).await?;
        }
        if inventory.has_lengths {
            self.restore_lengths(name).await?;
            self.finish_expiry(name).await?;
        }
        Ok(Some(entry))
    }
}

impl Survey {
    /// The folders that must be entered after all others, so that they take no name from an acknowledged claim.
    pub(crate) fn unlabelled(&self) -> Vec<UploadId> {
        Vec::from_iter(self.folders.iter().copied().filter(|&name| self.is_unlabelled(name)))
    }

    /// Whether the folder has been saved, and not deleted.
    pub(crate) fn is_claim(&self, name: UploadId) -> bool {
        self.stored_version(name) > 0 && !self.deleted.contains(&name)
    }

    pub(crate) fn is_dismissed(&self, name: UploadId) -> bool {
        self.labels.get(&name).is_some_and(|labels| labels.is_dismissed)
    }

    fn is_unlabelled(&self, name: UploadId) -> bool {
        self.stored_version(name) == 0 && !self.deleted.contains(&name)
    }

    pub(crate) fn stored_version(&self, name: UploadId) -> u64 {
        self.labels.get(&name).map_or(0, |labels| labels.extent.version)
    }

    fn over_by(&self, name: UploadId) -> Option<u64> {
        self.labels.get(&name)?.over_by
    }

    /// Whether etcd has the folder, but not its deletion or its newest label.
    fn is_outdated(&self, name: UploadId) -> bool {
        self.known.get(&name).is_some_and(|folder| {
            self.deleted.contains(&name) || self.stored_version(name) > folder.value.label.version
        })
    }
}

impl Inventory {
    fn add(&mut self, folder: UploadId, ObjectMeta { location, size, .. }: &ObjectMeta) {
        if *location == folder.manifest() {
            self.manifest_bytes = Some(*size);
        } else if location.prefix_matches(&folder.chunks()) {
            let hash = location.filename().and_then(|name| name.parse::<ChunkHash>().ok());
            self.chunk_sizes.extend(hash.map(|hash| (hash, *size)));
        } else {
            self.has_lengths |= location.prefix_matches(&folder.lengths());
        }
    }
}

impl Findings {
    fn add(&mut self, other: Findings) {
        self.restored.extend(other.restored);
        self.problems.extend(other.problems);
        self.troubled.extend(other.troubled);
        self.interruptions.extend(other.interruptions);
    }

    pub(crate) fn note(&mut self, name: UploadId, outcome: Result<(), Error>) {
        if let Err(error) = outcome {
            self.problems.push(format!("{}: {error}", name.folder()));
            self.troubled.insert(name);
            if error.may_pass() {
                self.interruptions.push((name, error));
            }
        }
    }

    pub(crate) fn log(&self) {
        for entry in &self.restored {
            tracing::info!(recording = %entry.length.id, "entered a recording that the catalog lacked");
        }
        for problem in &self.problems {
            tracing::warn!(problem, "a folder of the store is left as it is");
        }
    }
}
