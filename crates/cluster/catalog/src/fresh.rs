//! Fresh lengths: the saves of every few seconds, which are kept only while somebody may want them.
//!
//! A fresh length is entered like any other, but nothing is promised of it, and every later length has
//! all of its events. So each save drops an old one, and the catalog does not grow. One that a request
//! has named is *asked about*, and stays far longer. One that a follower replays is pinned. No clock is involved.
//!
//! An answer about a length that has been dropped is computed on a [later one](Catalog::later_length) with the same
//! start. There always is one, since the last length of each start is never dropped.

use std::collections::HashSet;
use std::fmt::Display;

use contrail_etcd::{Compare, CompareOp, KeyValue, TxnOp};
use contrail_machine::InstructionCount;
use contrail_recording::RecordingId;
use object_store::{ObjectStoreExt, PutPayload};

use crate::layout::count_in;
use crate::state::{Folder, absent, asked_key, fresh_key, length_key, present, recording_in};
use crate::{ATTEMPTS_MAX, Catalog, Error, Length, Role, UploadId};

/// About two minutes of them, in which whoever was shown an ID can ask about it.
pub const FRESH_LENGTHS_MAX: usize = 32;
/// So many [frequent](Role::Frequent) lengths count as one. The keys of those have this value.
const FREQUENT_PER_FRESH: usize = 3;
const FREQUENT: &str = "frequent";
/// A dashboard may ask about every one, and each may have 40 MiB of its own.
pub(crate) const ASKED_LENGTHS_MAX: usize = 512;
/// Even a hold must not let readers fill a run's quota of lengths, and so stop its saves.
const HELD_ASKED_LENGTHS_MAX: usize = 16_384;
/// `RECORDING/HOLDER`.
const FRESH_PINS: &str = "/contrail/fresh-pins/";

impl Catalog {
    /// While etcd has this key, later saves do not push the length out. Unlike a running query's [pin](crate::pin),
    /// it puts off no deletion and no expiry.
    pub fn fresh_pin_key(id: RecordingId, holder: impl Display) -> String {
        format!("{FRESH_PINS}{id}/{holder}")
    }

    /// A length of the claim `name` that begins at `start`, and has at least so many `instructions`. A length
    /// that began later would lack sources, and so change an answer.
    pub async fn later_length(
        &self,
        name: UploadId,
        start: InstructionCount,
        instructions: InstructionCount,
    ) -> Result<Option<RecordingId>, Error> {
        let Some(entry) = self.entry(name).await? else { return Ok(None) };
        let fits = |length: &Length| {
            length.facts.start.instructions == start && length.facts.instructions >= instructions
        };
        // The lasting one comes first, since no later save drops it.
        if let Some(length) = entry.lasting.into_iter().chain([entry.length]).find(fits) {
            return Ok(Some(length.id));
        }
        for path in self.paths_under(&name.generation(start)).await?.iter().rev() {
            if let Some(manifest) = self.read(path).await?
                && let Some(length) = self.length_in(name, RecordingId::of(&manifest)).await?
                && fits(&length)
            {
                return Ok(Some(length.id));
            }
        }
        Ok(None)
    }

    /// Keeps a fresh length of `folder` for longer. It does nothing to any other length.
    pub async fn note_interest(&self, folder: UploadId, id: RecordingId) -> Result<(), Error> {
        let (fresh, asked) =
            (format!("{}{id}", fresh_key(folder)), format!("{}{id}", asked_key(folder)));
        let (is_fresh, is_asked) = tokio::try_join!(self.etcd.get(&fresh), self.etcd.get(&asked))?;
        if let Some(found) = is_fresh.or(is_asked) {
            let stays = Compare::version(found.key(), CompareOp::Greater, 0);
            self.change([stays], [TxnOp::delete(fresh, None), TxnOp::put(asked, "", None)]).await?;
        }
        Ok(())
    }

    /// For a length that is to be acknowledged, and may have come as a fresh one before.
    pub(crate) async fn make_lasting(&self, name: UploadId, id: RecordingId) -> Result<(), Error> {
        // etcd may forget the change below, but the store will not.
        self.store.put(&name.lasting_notice(id), PutPayload::new()).await?;
        for _ in 0..ATTEMPTS_MAX {
            let folder = self.folder(name).await?.ok_or(Error::UnknownUpload(name))?;
            let mut changes = forget_freshness(name, id);
            if folder.value.ends_at(id) {
                changes.push(folder.replace(&Folder { lasting: None, ..folder.value.clone() }));
            }
            if self.change([folder.unchanged(), present(&length_key(id, name))], changes).await? {
                return Ok(());
            }
        }
        Err(Error::Contended)
    }

    /// Drops the fresh lengths that nobody has asked about, all but the newest `spared`.
    pub(crate) async fn drop_unasked(&self, name: UploadId, spared: usize) -> Result<(), Error> {
        self.drop_fresh(name, all_but_newest(self.etcd.list(&fresh_key(name)).await?, spared)).await
    }

    /// The cleaner's part, for a saved folder.
    pub(crate) async fn drop_needless_fresh(
        &self,
        name: UploadId,
        folder: &Folder,
    ) -> Result<(), Error> {
        // A run that has ended makes no more saves to push its last ones out.
        let is_over = !folder.can_grow() && folder.past.was_seen_ended;
        self.drop_unasked(name, if is_over { 0 } else { FRESH_LENGTHS_MAX }).await?;
        let spared =
            if folder.label.is_held { HELD_ASKED_LENGTHS_MAX } else { self.asked_lengths_max };
        let asked = self.etcd.list(&asked_key(name)).await?;
        self.drop_fresh(name, all_but_newest(asked, spared)).await
    }

    /// An etcd that went back may list fresh lengths that have been dropped. `stored` has most of the rest.
    pub(crate) async fn forget_dropped_fresh(
        &self,
        name: UploadId,
        stored: &HashSet<RecordingId>,
    ) -> Result<(), Error> {
        let (fresh, asked) = (fresh_key(name), asked_key(name));
        let (fresh, asked) = tokio::try_join!(self.etcd.list(&fresh), self.etcd.list(&asked))?;
        for key in fresh.into_iter().chain(asked) {
            if let Some(id) = recording_in(&key).filter(|id| !stored.contains(id))
                && self.head(&name.length(id)).await?.is_none()
            {
                self.drop_fresh(name, vec![key]).await?;
            }
        }
        Ok(())
    }

    async fn drop_fresh(&self, name: UploadId, keys: Vec<KeyValue>) -> Result<(), Error> {
        for key in keys {
            let Some(id) = recording_in(&key) else { continue };
            let Some(folder) = self.folder(name).await? else { return Ok(()) };
            if folder.value.ends_at(id) {
                continue;
            }
            if self.head(&name.lasting_notice(id)).await?.is_some()
                || self.is_last_of_its_start(name, &folder.value, id).await?
            {
                self.change([], forget_freshness(name, id)).await?;
                continue;
            }
            let untouched = Compare::mod_revision(key.key(), CompareOp::Equal, key.mod_revision());
            let is_asked = key.key().starts_with(asked_key(name).as_bytes());
            let unpinned = absent(&Catalog::fresh_pin_key(id, "")).with_prefix();
            if self.unlist(name, id, vec![untouched, unpinned, folder.unchanged()]).await? {
                if is_asked {
                    self.note_expired(name, &[id]).await?;
                }
                self.remove_unlisted(name, id).await?;
            }
        }
        Ok(())
    }

    /// Whether every later length of the run begins later than this one, so that none can stand in for it.
    async fn is_last_of_its_start(
        &self,
        name: UploadId,
        folder: &Folder,
        id: RecordingId,
    ) -> Result<bool, Error> {
        let newest_start = folder.newest.as_ref().map(|newest| newest.facts.start);
        let Some(newest_start) = newest_start.filter(|start| !start.is_zero()) else {
            return Ok(false);
        };
        let length = self.length_in(name, id).await?;
        let Some(Length { facts, .. }) = length.filter(|it| it.facts.start != newest_start) else {
            return Ok(false);
        };
        let last_manifests = self.paths_under(&name.generation(facts.start.instructions)).await?;
        Ok(last_manifests.iter().filter_map(count_in).max() == Some(facts.instructions))
    }
}

fn all_but_newest(mut keys: Vec<KeyValue>, spared: usize) -> Vec<KeyValue> {
    keys.sort_by_key(KeyValue::mod_revision);
    let mut room = spared * FREQUENT_PER_FRESH;
    let weight =
        |key: &KeyValue| if key.value() == FREQUENT.as_bytes() { 1 } else { FREQUENT_PER_FRESH };
    while room > 0
        && let Some(newest) = keys.pop()
    {
        room = room.saturating_sub(weight(&newest));
    }
    keys
}

pub(crate) fn enter_as_fresh(folder: UploadId, id: RecordingId, role: Role) -> TxnOp {
    let value = if role == Role::Frequent { FREQUENT } else { "" };
    TxnOp::put(format!("{}{id}", fresh_key(folder)), value, None)
}

pub(crate) fn forget_freshness(folder: UploadId, id: RecordingId) -> Vec<TxnOp> {
    [fresh_key, asked_key].map(|key| TxnOp::delete(format!("{}{id}", key(folder)), None)).into()
}
