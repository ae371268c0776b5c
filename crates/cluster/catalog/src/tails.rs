//! Lengths that end between two checkpoints, and so have chunks that later ones replace.
//!
//! Those chunks, the *tail*, stay in the folder although no later manifest names them.

use std::sync::Arc;

use bytes::Bytes;
use contrail_recording::{Prefix, RecordingId};
use object_store::ObjectStoreExt;
use object_store::prefix::PrefixStore;
use serde::{Deserialize, Serialize};

use crate::state::{Folder, encode};
use crate::uploading::Contents;
use crate::{Catalog, Error, Length, UploadId};

/// What a manifest is to an earlier length in the same folder.
#[derive(Clone, Debug)]
pub(crate) enum Relation {
    /// It replays alike, as far as that length goes.
    Kin(Prefix),
    /// That length can be made from it, but a chunk that would show their kinship is lost or damaged.
    Unproved(Prefix),
    /// It begins later, at a place that the length does not list, or the length has expired.
    Apart,
    Other,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct KeptTail {
    pub(crate) prefix: Prefix,
    /// The last length before it that has no tail. The two may end with the same chunk, and then no
    /// later manifest may replace that.
    base: Option<(RecordingId, Prefix)>,
}

impl Catalog {
    pub(crate) async fn relation(
        &self,
        folder: UploadId,
        earlier: &Length,
        later: &Contents,
    ) -> Result<Relation, Error> {
        if let Some((_, kin)) = later.kin.get().filter(|(id, _)| *id == earlier.id) {
            return Ok(kin.clone());
        }
        let Some(mut prefix) = earlier.prefix.clone() else { return Ok(Relation::Other) };
        let mut id = earlier.id;
        if earlier.facts.start.instructions < later.manifest.facts().start.instructions {
            let Some(shortened) = self.end_generation(folder, earlier, later).await? else {
                return Ok(Relation::Apart);
            };
            (id, prefix) = shortened;
        } else if prefix.has_tail()
            && let Some(KeptTail { base: Some((id, base)), .. }) =
                self.kept_tail(folder, id).await?
            && !later.manifest.continues_lists(id, &base)
        {
            return Ok(Relation::Other);
        }
        let store = Arc::new(PrefixStore::new(self.store.clone(), folder.folder()));
        match later.manifest.continues(id, &prefix, store).await {
            Ok(true) => {
                _ = later.kin.set((earlier.id, Relation::Kin(prefix.clone())));
                Ok(Relation::Kin(prefix))
            }
            Ok(false) => Ok(Relation::Other),
            Err(error) if error.is_bad_input() => Ok(Relation::Unproved(prefix)),
            Err(error) => {
                Err(object_store::Error::Generic { store: "catalog", source: error.into() }.into())
            }
        }
    }

    /// Comes before the manifest of a further length is stored.
    pub(crate) async fn keep_new_tail(
        &self,
        upload: UploadId,
        folder: &Folder,
        contents: &Contents,
    ) -> Result<(), Error> {
        let Some(prefix) = contents.manifest.prefix().filter(Prefix::has_tail) else {
            return Ok(());
        };
        let start = contents.manifest.facts().start;
        let base = match folder.newest.as_ref().filter(|newest| newest.facts.start == start) {
            Some(newest) => match self.kept_tail(upload, newest.id).await? {
                Some(kept) => kept.base,
                None => newest.prefix.clone().map(|prefix| (newest.id, prefix)),
            },
            None => None,
        };
        // A newest length with a tail has left the notice already.
        if !folder.newest.iter().flat_map(|newest| &newest.prefix).any(Prefix::has_tail) {
            self.store.put(&upload.tails_notice(), Bytes::new().into()).await?;
        }
        self.store
            .put(&upload.tail_prefix(contents.id), encode(&KeptTail { prefix, base }).into())
            .await?;
        Ok(())
    }

    /// `None` also if it is damaged, since that must not stop a run.
    pub(crate) async fn kept_tail(
        &self,
        folder: UploadId,
        id: RecordingId,
    ) -> Result<Option<KeptTail>, Error> {
        let stored = self.read(&folder.tail_prefix(id)).await?;
        Ok(stored.and_then(|text| serde_json::from_slice(&text).ok()))
    }

    /// Whether an earlier length may need chunks that the folder's last manifest does not name.
    pub(crate) async fn has_tails(&self, folder: UploadId) -> Result<bool, Error> {
        Ok(self.size(&folder.tails_notice()).await?.is_some())
    }
}
