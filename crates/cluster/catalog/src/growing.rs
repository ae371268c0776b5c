//! Runs that are saved again at each checkpoint.
//!
//! Only the newest manifest is kept, since all of them together would grow with the square of the
//! run. An earlier one is made again from its [`Prefix`](contrail_recording::Prefix).

use std::collections::HashSet;

use bytes::Bytes;
use contrail_etcd::{DeleteOptions, GetOptions, Txn, TxnOp};
use contrail_recording::{ChunkSet, Lineage, Manifest, Prefix, RecordingId};
use futures::future::join_all;
use object_store::ObjectStoreExt;
use object_store::path::Path;
use tokio::task::spawn_blocking;

use crate::expired_ids;
use crate::layout::has_stamped_tail;
use crate::state::{
    Folder, OPERATIONS_AT_ONCE, Seen, Stage, asked_key, fresh_key, growth_key, kept_key,
    length_key, present, put, recording_in, unpinned,
};
use crate::tails::Relation;
use crate::turns::Turn;
use crate::uploading::Contents;
use crate::{ATTEMPTS_MAX, Catalog, Entry, Error, Length, UploadId};

/// Of one run, even an administrator's, unless `lengths_per_user` is more.
const LENGTHS_MAX: u64 = 1 << 17;
/// etcd allows 128 operations in a transaction, and a length has up to three keys.
const LENGTHS_AT_ONCE: usize = 40;

/// The other manifests of a growing run that the store has, beside a new one.
#[derive(Default)]
pub(crate) struct OtherManifests {
    /// Those that can be made from the new one, and so are no longer needed.
    pub(crate) continued: Vec<Path>,
    /// Whether there is any that cannot. It may have been acknowledged by an etcd that forgot it.
    pub(crate) has_fork: bool,
}

impl Catalog {
    /// Saves a further length of a run, or its first. `None` means: look again.
    pub(crate) async fn grow(
        &self,
        upload: UploadId,
        own: &Seen<Folder>,
        contents: &Contents,
    ) -> Result<Option<Entry>, Error> {
        let new_chunks = self.new_chunks(upload, &own.value, contents).await?;
        let is_needed = own.value.needs_for_expiry(contents.manifest.facts());
        let most = self.quota.lengths.max(LENGTHS_MAX);
        if !is_needed && self.count_lengths(&[upload]).await? >= most {
            return Err(Error::BadManifest(format!(
                "a run may have at most {most} saved snapshots; start a new run"
            )));
        }
        self.check_writable(upload).await?;
        self.check_chunks(upload, &new_chunks).await?;
        self.keep_new_tail(upload, &own.value, contents).await?;
        if own.value.stage.is_open() {
            self.store_first_label(upload, &own.value).await?;
        }
        let length = self.dated_length(upload, &own.value, contents).await?;
        let manifest = upload.growing_manifest(&length);
        self.put_json(&upload.length(length.id), &length).await?;
        self.store.put(&manifest, contents.manifest.stored().clone().into()).await?;
        let entry = self.commit_with_copies(upload, own, contents).await?;
        if entry.is_some() {
            self.remove(self.other_manifests(upload, &own.value, contents).await?.continued)
                .await?;
        }
        Ok(entry)
    }

    /// The chunks that `contents` adds to the folder's newest length, or an error if it does not
    /// continue that length. So every length that was acknowledged can be made from every later one.
    pub(crate) async fn new_chunks(
        &self,
        upload: UploadId,
        folder: &Folder,
        contents: &Contents,
    ) -> Result<ChunkSet, Error> {
        let Some(newest) = &folder.newest else { return Ok(contents.chunks.clone()) };
        let refusal = || Error::NoContinuation { upload, newest: newest.id };
        let is_longer = match contents.manifest.prefix() {
            Some(prefix) if prefix.has_tail() || !newest.has_stamped_tail() => {
                contents.manifest.facts().instructions > newest.facts.instructions
            }
            _ => contents.manifest.facts().instructions >= newest.facts.instructions,
        };
        if !is_longer {
            return Err(refusal());
        }
        match self.relation(upload, newest, contents).await? {
            Relation::Kin(prefix) | Relation::Unproved(prefix) => {
                contents.manifest.added_since(&prefix, &contents.chunks).ok_or_else(refusal)
            }
            // etcd has lost the lengths between the two.
            Relation::Apart if contents.is_from_store => Ok(contents.chunks.clone()),
            Relation::Apart | Relation::Other => Err(refusal()),
        }
    }

    /// `contents` must be known to continue the folder's newest length.
    pub(crate) async fn other_manifests(
        &self,
        upload: UploadId,
        folder: &Folder,
        contents: &Contents,
    ) -> Result<OtherManifests, Error> {
        let mut others = OtherManifests::default();
        for path in self.paths_under(&upload.growing_manifests()).await? {
            let id = path.filename().and_then(|name| name.rsplit('-').next()?.parse().ok());
            let Some(id) = id.filter(|id| *id != contents.id) else { continue };
            if folder.ends_at(id) {
                others.continued.push(path);
                continue;
            }
            // A request that stood still may store a fresh length again, long after it was dropped.
            let is_earlier = folder.newest.iter().any(|it| path < upload.growing_manifest(it));
            let is_passed = is_earlier && has_stamped_tail(&path);
            let relation = match self.read_json::<Length>(&upload.length(id)).await? {
                Some(length) => Some(self.relation(upload, &length, contents).await?),
                None => None,
            };
            match relation {
                Some(Relation::Kin(_)) => others.continued.push(path),
                None | Some(Relation::Unproved(_)) if is_passed => others.continued.push(path),
                // Earlier lengths have seen it, or it has seen them. It goes with its generation.
                Some(Relation::Apart) => {}
                // The same, once its length has expired.
                None if is_earlier && !contents.manifest.facts().start.is_zero() => {}
                relation => {
                    tracing::info!(%upload, length = %contents.id, %path, ?relation, "a run has forked");
                    others.has_fork = true;
                }
            }
        }
        Ok(others)
    }

    pub(crate) async fn is_kin(
        &self,
        upload: UploadId,
        earlier: &Length,
        later: &Contents,
    ) -> Result<bool, Error> {
        Ok(matches!(self.relation(upload, earlier, later).await?, Relation::Kin(_)))
    }

    /// `None` unless a continuous recorder saved the recording. Whose run is chosen bears only on costs.
    pub async fn lineage(&self, id: RecordingId) -> Result<Option<Lineage>, Error> {
        let folders = self.folders_of(id).await?;
        match folders.first() {
            Some(&(folder, _)) => self.lineage_in(folder, id).await,
            None => Err(Error::UnknownRecording(id)),
        }
    }

    /// The same for one claim. No two claims have the same run, though they may have the same lengths.
    pub async fn lineage_in(
        &self,
        folder: UploadId,
        id: RecordingId,
    ) -> Result<Option<Lineage>, Error> {
        let found = self.etcd.get(&lineage_key(folder, id)).await?;
        Ok(found.and_then(|found| serde_json::from_slice(found.value()).ok()))
    }

    /// Enters the lineage of `contents`, which [`Catalog::new_chunks`] has found to continue the folder.
    ///
    /// Each length is stored before it looks for a fork, so of two that continue a run differently
    /// at least one sees the other, and begins a run of its own. That holds whatever etcd forgets.
    pub(crate) async fn enter_lineage(
        &self,
        upload: UploadId,
        folder: &Folder,
        contents: &Contents,
    ) -> Result<TxnOp, Error> {
        let mut lineage =
            Lineage { run: rand::random(), start: contents.manifest.facts().start.instructions };
        if let Some(newest) = &folder.newest
            && let Some(earlier) = self.lineage_in(upload, newest.id).await?
            && !self.other_manifests(upload, folder, contents).await?.has_fork
            && self.is_kin(upload, newest, contents).await?
        {
            lineage.run = earlier.run;
        }
        Ok(put(lineage_key(upload, contents.id), &lineage))
    }

    /// The manifest of any length that a folder holds.
    pub(crate) async fn manifest_in(
        &self,
        folder: UploadId,
        length: &Length,
        turn: &mut Turn,
    ) -> Result<Option<Bytes>, Error> {
        let Some(prefix) = &length.prefix else {
            return self.read_in_turn(&folder.manifest(), turn).await;
        };
        // Most reads are of a run's newest length, which needs no listing.
        if let Some(manifest) = self.read_in_turn(&folder.growing_manifest(length), turn).await?
            && RecordingId::of(&manifest) == length.id
        {
            return Ok(Some(manifest));
        }
        if let Some(manifest) = self.remake_manifest(folder, length, prefix, turn).await? {
            return Ok(Some(manifest));
        }
        match self.kept_tail(folder, length.id).await? {
            Some(kept) => self.remake_manifest(folder, length, &kept.prefix, turn).await,
            None => Ok(None),
        }
    }

    async fn remake_manifest(
        &self,
        folder: UploadId,
        length: &Length,
        prefix: &Prefix,
        turn: &mut Turn,
    ) -> Result<Option<Bytes>, Error> {
        let (id, start) = (length.id, length.facts.start.instructions);
        'listing: for _ in 0..ATTEMPTS_MAX {
            // A manifest that lost a race for the folder does not continue the lengths that won.
            for path in self.manifests_for(folder, start).await? {
                let Some(later) = self.read_in_turn(&path, turn).await? else { continue 'listing };
                if RecordingId::of(&later) == id {
                    return Ok(Some(later));
                }
                // The thread goes on if the caller has gone, and so it has the turn meanwhile.
                let (prefix, lent) = (prefix.clone(), std::mem::take(turn));
                let cut = move || {
                    let later = Manifest::from_stored(later).ok();
                    (later.and_then(|later| later.truncated(&prefix)), lent)
                };
                let earlier;
                (earlier, *turn) = spawn_blocking(cut).await.expect("cutting does not panic");
                if let Some(earlier) = earlier.filter(|bytes| RecordingId::of(bytes) == id) {
                    return Ok(Some(earlier.into()));
                }
            }
            return Ok(None);
        }
        Err(Error::Contended)
    }

    /// The final one first, and then the longest.
    pub(crate) async fn manifests_in(&self, folder: UploadId) -> Result<Vec<Path>, Error> {
        // A manifest is removed only once a longer one is stored, so the final one is sought last.
        let mut paths = self.paths_under(&folder.growing_manifests()).await?;
        paths.extend(self.unlisted_manifest(folder, &paths).await?);
        paths.sort();
        paths.extend(self.size(&folder.manifest()).await?.map(|_| folder.manifest()));
        paths.reverse();
        Ok(paths)
    }

    /// A listing is no snapshot: beside a save, it can miss both the old manifest and the new. So this asks
    /// for that of etcd's newest length by name. It is removed only once etcd has a later one.
    async fn unlisted_manifest(
        &self,
        folder: UploadId,
        listed: &[Path],
    ) -> Result<Option<Path>, Error> {
        let mut absent = None;
        for _ in 0..ATTEMPTS_MAX {
            let newest = self.folder(folder).await?.and_then(|seen| seen.value.newest);
            let newest = newest.filter(|newest| newest.prefix.is_some());
            let Some(path) = newest.map(|newest| folder.growing_manifest(&newest)) else {
                return Ok(None);
            };
            if listed.contains(&path) || absent.as_ref() == Some(&path) {
                return Ok(None);
            }
            if self.head(&path).await?.is_some() {
                return Ok(Some(path));
            }
            absent = Some(path);
        }
        Err(Error::Contended)
    }

    /// Of all these runs together.
    pub(crate) async fn count_lengths(&self, folders: &[UploadId]) -> Result<u64, Error> {
        let (counting, mut lengths) = (GetOptions::new().with_prefix().with_count_only(), 0);
        for batch in folders.chunks(OPERATIONS_AT_ONCE) {
            let gets = batch.iter().map(|&it| TxnOp::get(growth_key(it), Some(counting.clone())));
            let response = self.etcd.txn(Txn::new().and_then(Vec::from_iter(gets))).await?;
            lengths += response.gets().iter().map(|found| found.count() as u64).sum::<u64>();
        }
        Ok(lengths)
    }

    /// The lengths that etcd knows a continuous recorder to have saved in a folder.
    pub(crate) async fn lengths_in(&self, folder: UploadId) -> Result<HashSet<RecordingId>, Error> {
        let keys = self.etcd.list(&growth_key(folder)).await?;
        Ok(keys.iter().filter_map(recording_in).collect())
    }

    /// Enters the earlier lengths of a saved folder that only the store knows.
    pub(crate) async fn restore_lengths(&self, name: UploadId) -> Result<(), Error> {
        let stored = self.paths_under(&name.lengths()).await?;
        if stored.is_empty() {
            return Ok(());
        }
        let stored =
            HashSet::from_iter(stored.iter().filter_map(|path| path.filename()?.parse().ok()));
        self.forget_dropped_fresh(name, &stored).await?;
        let known = self.lengths_in(name).await?;
        let unknown = Vec::from_iter(stored.difference(&known).map(|&id| name.length(id)));
        // One length that cannot be read must not keep the others out.
        let mut outcome = Ok(());
        for batch in unknown.chunks(LENGTHS_AT_ONCE) {
            let mut lengths = Vec::new();
            for read in join_all(batch.iter().map(|path| self.read_json::<Length>(path))).await {
                match read {
                    Ok(length) => lengths.extend(length),
                    Err(error @ Error::Unreadable { .. }) => outcome = Err(error),
                    Err(error) => return Err(error),
                }
            }
            self.enter_lengths(name, &lengths).await?;
        }
        outcome
    }

    async fn enter_lengths(&self, name: UploadId, lengths: &[Length]) -> Result<(), Error> {
        for _ in 0..ATTEMPTS_MAX {
            let Some(folder) = self.folder(name).await? else { return Ok(()) };
            let Some(Entry { length: newest, .. }) = folder.value.entry(name) else {
                return Ok(());
            };
            let earlier = lengths.iter().filter(|each| {
                // One that is being saved may end where the newest does, and yet come after it.
                let is_later = newest.has_stamped_tail()
                    && each.facts.instructions == newest.facts.instructions;
                each.facts.instructions <= newest.facts.instructions
                    && each.id != newest.id
                    && !is_later
                    && each.facts.start.instructions >= folder.value.past.horizon
            });
            let mut changes: Vec<_> = earlier.flat_map(|each| enter_length(name, each)).collect();
            changes.push(folder.replace(&Folder { has_grown: true, ..folder.value.clone() }));
            if self.change([folder.unchanged()], changes).await? {
                return Ok(());
            }
        }
        Err(Error::Contended)
    }

    /// Takes the lengths of a doomed folder out of the catalog, and keeps those on which queries run.
    pub(crate) async fn remove_lengths(&self, folder: UploadId) -> Result<(), Error> {
        for _ in 0..ATTEMPTS_MAX {
            let ids = Vec::from_iter(self.lengths_in(folder).await?);
            let pinned = if ids.is_empty() { HashSet::new() } else { self.pinned().await? };
            let mut is_done = true;
            for batch in ids.chunks(LENGTHS_AT_ONCE) {
                is_done &= self.remove_batch(folder, batch, &pinned).await?;
            }
            if is_done {
                let prefix = || Some(DeleteOptions::new().with_prefix());
                let keys = [fresh_key(folder), asked_key(folder)]
                    .into_iter()
                    .chain(expired_ids::keys(folder));
                return self
                    .change([], Vec::from_iter(keys.map(|key| TxnOp::delete(key, prefix()))))
                    .await
                    .map(drop);
            }
        }
        Err(Error::Contended)
    }

    /// False if a query has begun on one of these lengths, or another node has removed one.
    async fn remove_batch(
        &self,
        folder: UploadId,
        batch: &[RecordingId],
        pinned: &HashSet<RecordingId>,
    ) -> Result<bool, Error> {
        let (mut conditions, mut changes) = (Vec::new(), Vec::new());
        for &id in batch {
            if !pinned.contains(&id) {
                conditions.push(unpinned(id));
            } else if let Some(length) = self.length_in(folder, id).await? {
                conditions.push(present(&length_key(id, folder)));
                changes.push(put(kept_key(id, folder), &length));
            }
            changes.push(TxnOp::delete(length_key(id, folder), None));
            changes.push(TxnOp::delete(lineage_key(folder, id), None));
        }
        self.change(conditions, changes).await
    }
}

impl Length {
    fn has_stamped_tail(&self) -> bool {
        self.prefix.as_ref().is_some_and(Prefix::has_stamped_tail)
    }
}

impl Folder {
    /// Whether a manifest that is cut short would be a further length, and not the last.
    pub(crate) fn can_grow(&self) -> bool {
        self.recording.is_none() && self.stage != Stage::Doomed
    }
}

/// A length that only the store knew may have lost a race for the folder, so it gets no lineage.
fn enter_length(folder: UploadId, length: &Length) -> [TxnOp; 2] {
    let growth = TxnOp::put(lineage_key(folder, length.id), "", None);
    [put(length_key(length.id, folder), length), growth]
}

pub(crate) fn lineage_key(folder: UploadId, id: RecordingId) -> String {
    format!("{}{id}", growth_key(folder))
}
