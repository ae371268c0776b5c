//! Fresh lengths: the saves of every few seconds, which are kept only while somebody may want them.
//!
//! A fresh length is entered like any other, but nothing is promised of it, and every later length has
//! all of its events. So each save drops an old one, and the catalog does not grow. One that a request
//! has named is *asked about*, and stays far longer. One that a follower replays, or from which a saved answer is computed on demand,
//! is pinned. So is one from which a stored answer could be repaired, but only while there is room. No clock is involved.

use std::collections::{HashMap, HashSet};
use std::fmt::Display;

use contrail_etcd::{Compare, CompareOp, KeyValue, Txn, TxnOp};
use contrail_recording::RecordingId;
use object_store::{ObjectStoreExt, PutPayload};

use crate::state::{Folder, absent, asked_key, fresh_key, length_key, present, recording_in};
use crate::{ATTEMPTS_MAX, Catalog, Error, UploadId};

/// About two minutes of them, in which whoever was shown an ID can ask about it.
pub const FRESH_LENGTHS_MAX: usize = 32;
/// A dashboard may ask about every one, and each may have 40 MiB of its own.
pub(crate) const ASKED_LENGTHS_MAX: usize = 512;
/// Even a hold must not let readers fill a run's quota of lengths, and so stop its saves.
const HELD_ASKED_LENGTHS_MAX: usize = 16_384;
/// From this used ratio of the store on, no length stays for a repair alone. It would soon push graphs out.
const REPAIRS_USED_RATIO_MAX: f64 = 0.65;
/// Nor may those fill a run's quota. By default no more queries are kept.
const REPAIR_LENGTHS_MAX: usize = 20_000;
const FOR_REPAIR: &str = "for repair";
/// `RECORDING/HOLDER`: nothing, or [`FOR_REPAIR`]. These lie outside the catalog, so that backups have them.
const FRESH_PINS: &str = "/contrail/fresh-pins/";

impl Catalog {
    /// While etcd has this key, later saves do not push the length out. Unlike a running query's [pin](crate::pin),
    /// it puts off no deletion and no expiry.
    pub fn fresh_pin_key(id: RecordingId, holder: impl Display) -> String {
        format!("{FRESH_PINS}{id}/{holder}")
    }

    /// The same for a holder that needs the length only if the store damages its answer. It writes nothing
    /// unless the length is a fresh one of `folder`.
    pub fn pin_for_repair(folder: UploadId, id: RecordingId, holder: impl Display) -> TxnOp {
        let is_lasting = [fresh_key, asked_key].map(|key| absent(&format!("{}{id}", key(folder))));
        let pin = TxnOp::put(Catalog::fresh_pin_key(id, holder), FOR_REPAIR, None);
        TxnOp::txn(Txn::new().when(is_lasting).or_else([pin]))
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
        let has_room = self.space().await.is_none_or(|it| it.used_ratio < REPAIRS_USED_RATIO_MAX);
        let excess =
            if has_room { asked.len().saturating_sub(REPAIR_LENGTHS_MAX) } else { asked.len() };
        let needless = self.unpinned_among(all_but_newest(asked, spared), excess).await?;
        self.drop_fresh(name, needless).await
    }

    /// The first `excess` lose their pins for repairs.
    async fn unpinned_among(
        &self,
        keys: Vec<KeyValue>,
        excess: usize,
    ) -> Result<Vec<KeyValue>, Error> {
        if keys.is_empty() {
            return Ok(keys);
        }
        let (mut pins, mut unpinned) = (HashMap::<_, Vec<_>>::new(), Vec::new());
        for pin in self.etcd.list(FRESH_PINS).await? {
            let id =
                || pin.key_str().ok()?.strip_prefix(FRESH_PINS)?.split('/').next()?.parse().ok();
            pins.entry(id()).or_default().push(pin);
        }
        for (place, key) in keys.into_iter().enumerate() {
            let pins = pins.remove(&recording_in(&key)).unwrap_or_default();
            if pins.iter().all(|pin| place < excess && pin.value() == FOR_REPAIR.as_bytes()) {
                self.delete_keys(&pins).await?;
                unpinned.push(key);
            }
        }
        Ok(unpinned)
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
            if self.head(&name.lasting_notice(id)).await?.is_some() {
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
}

fn all_but_newest(mut keys: Vec<KeyValue>, spared: usize) -> Vec<KeyValue> {
    keys.sort_by_key(KeyValue::mod_revision);
    keys.truncate(keys.len().saturating_sub(spared));
    keys
}

pub(crate) fn enter_as_fresh(folder: UploadId, id: RecordingId) -> TxnOp {
    TxnOp::put(format!("{}{id}", fresh_key(folder)), "", None)
}

pub(crate) fn forget_freshness(folder: UploadId, id: RecordingId) -> Vec<TxnOp> {
    [fresh_key, asked_key].map(|key| TxnOp::delete(format!("{}{id}", key(folder)), None)).into()
}
