//! Deleting the old part of a run that goes on.
//!
//! The cleaner notes how far each run has come by the catalog's clock, and so learns which part is old.
//! The recorder is told, and begins its later manifests there. Lengths that begin alike are a
//! *generation*, whose last manifest is kept to make the others from. A generation goes as a whole:
//!
//! 1. Its lengths leave the catalog, unless the run is held or a query runs on one.
//! 2. The store, which may know of a hold that etcd has lost, gets a *horizon*. Like a tombstone, that is final.
//! 3. Chunks go whose [stamps](contrail_recording::Stamp) lie before the horizon, and that the next
//!    generation does not name. No recorder writes those again, so a delete is harmless however late it is.
//!
//! What a recorder drops from its manifests thus deletes nothing.

use std::collections::BTreeSet;
use std::time::Duration;

use contrail_etcd::{Era, Txn, TxnOp};
use contrail_machine::InstructionCount;
use contrail_recording::{ChunkHash, Facts, Manifest, Prefix, RecordingId};
use futures::{StreamExt, TryStreamExt, future::ready};
use object_store::path::Path;
use object_store::{ObjectStoreExt, PutPayload};
use serde::{Deserialize, Serialize};

use crate::layout::count_in;
use crate::state::{Folder, OPERATIONS_AT_ONCE, Seen, Stage, length_key, present};
use crate::turns::Turn;
use crate::uploading::Contents;
use crate::{ATTEMPTS_MAX, Catalog, Error, Length, UploadId};

/// A run's start moves in steps of this part of what is kept, and a generation outlasts its successor's
/// first length by one step. Smaller steps would store less, but take more keys and end IDs sooner.
pub const STEPS_PER_KEPT_PAST: u32 = 8;
const CHUNKS_AT_ONCE: usize = 32;

/// What the cleaner knows of a run's past.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Past {
    pub(crate) ages: Ages,
    /// No length that begins before this is entered any more.
    pub(crate) horizon: InstructionCount,
    /// None is listed or pinned either.
    pub(crate) kept_from: InstructionCount,
    /// Whether a round of cleaning has passed since the run ended.
    pub(crate) was_seen_ended: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Ages {
    /// The setting under which the rest was found.
    kept: Duration,
    /// How far the run had been saved at some times.
    ends: Vec<Sighting>,
    /// Where its newest length began at some times.
    starts: Vec<Sighting>,
    /// All before this is older than `kept`.
    old_before: InstructionCount,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Sighting {
    /// By the catalog's clock.
    milliseconds: u64,
    instructions: InstructionCount,
}

/// Whether a hold stops the removal of lengths.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Expiry {
    /// It holds only in this era, since a rebuild enters a run's lengths before the queries that pin them.
    Proposed(Era),
    Final,
}

impl Past {
    pub(crate) fn is_blank(&self) -> bool {
        *self == Past::default()
    }
}

impl Folder {
    /// Whether the run has an old part, which can expire only once a length has been saved without it.
    pub(crate) fn awaits_expiry(&self) -> bool {
        self.is_old_up_to(|newest| InstructionCount(newest.start.instructions.0 + 1))
    }

    /// Whether no quota may keep a further length out, since the run's old part could then never expire.
    pub(crate) fn needs_for_expiry(&self, length: &Facts) -> bool {
        let begins_later =
            self.newest.iter().any(|it| it.facts.start.instructions < length.start.instructions);
        begins_later && self.awaits_expiry()
    }

    /// Whether all that is saved of the run is old. A later length can begin only at a key that is saved.
    pub(crate) fn is_all_old(&self) -> bool {
        self.is_old_up_to(|newest| newest.instructions)
    }

    fn is_old_up_to(&self, moment: impl Fn(&Facts) -> InstructionCount) -> bool {
        let is_old = self.newest.iter().any(|it| moment(&it.facts) <= self.past.ages.old_before);
        is_old && self.can_grow() && !self.label.is_held
    }
}

impl Ages {
    /// What a recorder may leave out, if `kept` is to stay.
    pub(crate) fn old_before(&self, kept: Duration) -> InstructionCount {
        if self.kept == kept { self.old_before } else { InstructionCount(0) }
    }

    fn observe(&mut self, newest: &Length, kept: Duration, now: u64) {
        // Nodes may disagree while the setting is being changed, and then nothing gets old.
        if self.kept != kept {
            *self = Ages { kept, ..Ages::default() };
        }
        let (start, end) = (newest.facts.start.instructions, newest.facts.instructions);
        let is_due = |last: &Sighting| {
            last.instructions < end && last.age(now) >= kept / STEPS_PER_KEPT_PAST
        };
        if self.ends.last().map_or(self.old_before < end, is_due) {
            self.ends.push(Sighting { milliseconds: now, instructions: end });
        }
        for old in self.ends.extract_if(.., |end| end.age(now) >= kept) {
            self.old_before = old.instructions;
        }
        if self.starts.last().map_or(0, |last| last.instructions.0) < start.0 {
            self.starts.push(Sighting { milliseconds: now, instructions: start });
        }
        let due = self.due_start(now);
        self.starts.retain(|start| Some(start.instructions) >= due);
    }

    /// The latest start before which all generations may go.
    fn due_start(&self, now: u64) -> Option<InstructionCount> {
        let is_due = |start: &&Sighting| {
            start.instructions <= self.old_before
                && start.age(now) >= self.kept / STEPS_PER_KEPT_PAST
        };
        self.starts.iter().rfind(is_due).map(|start| start.instructions)
    }
}

impl Sighting {
    fn age(self, now: u64) -> Duration {
        Duration::from_millis(now.saturating_sub(self.milliseconds))
    }
}

impl Catalog {
    /// Deletes what runs have saved longer than `kept` ago and no longer list, unless they are `spared`.
    /// The clock moves on as in [`Catalog::expire`].
    pub async fn expire_pasts(
        &self,
        kept: Duration,
        step_max: Duration,
        spared: &BTreeSet<UploadId>,
    ) -> Result<(), Error> {
        // In this order, nothing is taken to have been saved earlier than it was.
        let (era, folders) = (self.etcd.era().await?, self.folders().await?);
        let now = self.advance_clock(step_max).await?;
        for (name, folder) in folders {
            let folder = &folder.value;
            let Some(entry) = folder.entry(name).filter(|_| folder.has_grown) else { continue };
            if spared.contains(&name) || (!folder.can_grow() && entry.length.facts.start.is_zero())
            {
                continue;
            }
            if let Err(error) = self.expire_past(name, &entry.length, kept, (era, now)).await {
                tracing::warn!(%error, upload = %name, "cannot expire the past of a run now");
            }
        }
        Ok(())
    }

    async fn expire_past(
        &self,
        name: UploadId,
        newest: &Length,
        kept: Duration,
        (era, now): (Era, u64),
    ) -> Result<(), Error> {
        let Some(past) =
            self.change_past(name, |past| past.ages.observe(newest, kept, now)).await?
        else {
            return Ok(());
        };
        let Some(start) = past.ages.due_start(now).filter(|start| *start > past.horizon) else {
            return Ok(());
        };
        if self.is_free(name).await?
            && self.unlist_before(name, start, Expiry::Proposed(era)).await?
            && self.is_free(name).await?
            && self.etcd.era().await? == era
        {
            self.store.put(&name.horizon(start), PutPayload::new()).await?;
            self.finish_expiry(name).await?;
        }
        Ok(())
    }

    /// Whether the folder is saved and not held, by the store's word too.
    async fn is_free(&self, name: UploadId) -> Result<bool, Error> {
        let folder = self.reconcile(name).await?;
        Ok(folder.is_some_and(|it| it.value.stage == Stage::Saved && !it.value.label.is_held))
    }

    /// Brings etcd and the chunks in line with the store's horizon.
    pub(crate) async fn finish_expiry(&self, name: UploadId) -> Result<(), Error> {
        match self.try_to_finish_expiry(name).await {
            // A rebuild and the cleaner may both be at it, and the first removes manifests that the other reads.
            Err(Error::Contended | Error::Lost(_)) => self.try_to_finish_expiry(name).await,
            outcome => outcome,
        }
    }

    async fn try_to_finish_expiry(&self, name: UploadId) -> Result<(), Error> {
        let mut horizons = self.paths_under(&name.horizons()).await?;
        let Some(horizon) = horizons.pop().as_ref().and_then(count_in) else { return Ok(()) };
        let raised =
            self.change_past(name, |past| past.horizon = horizon.max(past.horizon)).await?;
        if raised.is_none_or(|past| past.kept_from >= horizon)
            || !self.unlist_before(name, horizon, Expiry::Final).await?
        {
            return Ok(());
        }
        self.mark_change(name, |folder| folder.past.horizon >= horizon).await?;
        self.remove_all_unlisted(name).await?;
        self.remove_chunks_before(name, horizon).await?;
        let mut old = self.paths_under(&name.generations()).await?;
        old.retain(|path| *path < name.generation(horizon));
        let growing = self.paths_under(&name.growing_manifests()).await?.into_iter();
        old.extend(growing.filter(|path| count_in(path).is_some_and(|end| end <= horizon)));
        self.remove([old, horizons].concat()).await?;
        tracing::info!(upload = %name, %horizon, "expired the start of a run");
        self.change_past(name, |past| past.kept_from = horizon.max(past.kept_from)).await.map(drop)
    }

    /// `None` unless the folder is saved.
    pub(crate) async fn change_past(
        &self,
        name: UploadId,
        change: impl Fn(&mut Past),
    ) -> Result<Option<Past>, Error> {
        for _ in 0..ATTEMPTS_MAX {
            let Some(folder) = self.saved_folder(name).await? else { return Ok(None) };
            let mut changed = folder.value.clone();
            change(&mut changed.past);
            if changed.past == folder.value.past
                || self.change([folder.unchanged()], [folder.replace(&changed)]).await?
            {
                return Ok(Some(changed.past));
            }
        }
        Err(Error::Contended)
    }

    async fn saved_folder(&self, name: UploadId) -> Result<Option<Seen<Folder>>, Error> {
        Ok(self.folder(name).await?.filter(|folder| folder.value.stage == Stage::Saved))
    }

    /// Whether no length that begins before `start` can be read any more, even by a query that runs.
    async fn unlist_before(
        &self,
        name: UploadId,
        start: InstructionCount,
        expiry: Expiry,
    ) -> Result<bool, Error> {
        let (old, pinned) = (self.listed_before(name, start).await?, self.pinned().await?);
        let is_current = match expiry {
            Expiry::Proposed(era) => Some(era.is_current()),
            Expiry::Final => None,
        };
        if old.iter().any(|id| pinned.contains(id)) {
            return Ok(false);
        }
        if !old.is_empty() {
            self.note_expired(name, &old).await?;
        }
        // The longest goes last, so a hold that comes meanwhile still finds all of the generation.
        'lengths: for id in old {
            for _ in 0..ATTEMPTS_MAX {
                let Some(folder) = self.saved_folder(name).await? else { return Ok(false) };
                let Some(newest) = &folder.value.newest else { return Ok(false) };
                if newest.id == id || (folder.value.label.is_held && expiry != Expiry::Final) {
                    return Ok(false);
                }
                // Saves may come between, or a busy run would never expire. But an etcd that has gone
                // back may take this length for the newest.
                let has_later = present(&length_key(newest.id, name));
                let mut conditions = vec![folder.unchanged_but_for_saves(), has_later];
                conditions.extend(is_current.clone());
                if self.unlist(name, id, conditions).await?
                    || self.length_in(name, id).await?.is_none()
                {
                    continue 'lengths;
                }
            }
            return Ok(false);
        }
        // A deletion takes lengths out of the catalog too, but keeps them for their queries.
        Ok(self.saved_folder(name).await?.is_some())
    }

    /// The shortest first.
    async fn listed_before(
        &self,
        name: UploadId,
        start: InstructionCount,
    ) -> Result<Vec<RecordingId>, Error> {
        let mut old = Vec::new();
        for batch in Vec::from_iter(self.lengths_in(name).await?).chunks(OPERATIONS_AT_ONCE) {
            let gets = batch.iter().map(|&id| TxnOp::get(length_key(id, name), None));
            let response = self.etcd.txn(Txn::new().and_then(Vec::from_iter(gets))).await?;
            for found in contrail_etcd::reads(&response).iter().flatten() {
                let Length { id, facts, prefix, .. } = Seen::decode(found)?.value;
                // Of two that end together, the one with a tail may be fresh.
                let is_whole = !prefix.as_ref().is_some_and(Prefix::has_tail);
                old.extend((facts.start.instructions < start).then_some((
                    facts.instructions,
                    is_whole,
                    id,
                )));
            }
        }
        old.sort_unstable();
        Ok(old.into_iter().map(|(_, _, id)| id).collect())
    }

    async fn remove_chunks_before(
        &self,
        name: UploadId,
        horizon: InstructionCount,
    ) -> Result<(), Error> {
        // The chunks before the run's first checkpoint have no stamps.
        let mut first = Vec::new();
        if !self.paths_under(&name.generation(InstructionCount(0))).await?.is_empty() {
            let contents = self.manifest_from(name, InstructionCount(0)).await?;
            first.extend(contents.chunks.iter().map(|chunk| chunk.hash));
        }
        let kept = &self.manifest_from(name, horizon).await?;
        let remove_if_old = async |hash| {
            let is_first = || first.binary_search(&hash).is_ok();
            if self.stamp_of(name, hash).await?.map_or_else(is_first, |it| it.moment() < horizon) {
                self.remove(vec![name.chunk(hash)]).await?;
            }
            Ok(())
        };
        let listed = self.names_under::<ChunkHash>(name.chunks());
        let unnamed = listed.try_filter(|&hash| ready(kept.chunks.place_of_hash(hash).is_none()));
        unnamed.boxed().try_for_each_concurrent(CHUNKS_AT_ONCE, remove_if_old).await
    }

    /// Any that begins at `start`. They all name the same earlier chunks: those of their first key.
    async fn manifest_from(
        &self,
        name: UploadId,
        start: InstructionCount,
    ) -> Result<Contents, Error> {
        'listing: for _ in 0..ATTEMPTS_MAX {
            for path in self.manifests_for(name, start).await? {
                let mut turn = Turn::default();
                // Each save replaces the newest.
                let Some(stored) = self.read_in_turn(&path, &mut turn).await? else {
                    continue 'listing;
                };
                if let Ok(contents) = Contents::parse_in(stored, turn).await
                    && contents.manifest.facts().start.instructions == start
                {
                    return Ok(contents);
                }
            }
            return Err(Error::Lost(format!(
                "the manifest of the snapshots that begin at instruction {start}"
            )));
        }
        Err(Error::Contended)
    }

    /// Those from which a length that begins at `start` might be made, the likeliest first.
    pub(crate) async fn manifests_for(
        &self,
        name: UploadId,
        start: InstructionCount,
    ) -> Result<Vec<Path>, Error> {
        // A generation's manifest is copied before it is removed, so the copy is sought last.
        let newest = self.manifests_in(name).await?;
        let ended = self.paths_under(&name.generation(start)).await?;
        Ok(ended.into_iter().rev().chain(newest).collect())
    }

    /// For a length that a `later` manifest with a later start is to continue. It keeps the length's
    /// manifest, since no later one can stand in for it, and gives [`Manifest::prefix_from`].
    pub(crate) async fn end_generation(
        &self,
        name: UploadId,
        last: &Length,
        later: &Contents,
    ) -> Result<Option<(RecordingId, Prefix)>, Error> {
        let mut turn = later.turn.for_second();
        let Some(stored) = self.manifest_in(name, last, &mut turn).await? else { return Ok(None) };
        let (own, start) = (stored.clone(), later.manifest.facts().start);
        let shorten =
            move || (Manifest::from_stored(own).ok().and_then(|it| it.prefix_from(start)), turn);
        let (shortened, _turn) =
            tokio::task::spawn_blocking(shorten).await.expect("cutting does not panic");
        if shortened.is_some() {
            self.store.put(&name.tails_notice(), PutPayload::new()).await?;
            self.store.put(&name.generation_manifest(last), stored.into()).await?;
        }
        Ok(shortened)
    }
}
