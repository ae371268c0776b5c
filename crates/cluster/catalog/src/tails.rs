//! Lengths that end between two checkpoints, and so have chunks that later ones replace.
//!
//! A node of version 0.1.0 may share the folder, and knows nothing of that. It drops the tail from
//! every [`Length`] that it writes, and removes from `chunks/` whatever the last manifest does not
//! name. So each tail is also kept under `tails/`, which such a node only deletes with the folder.

use std::sync::Arc;

use bytes::Bytes;
use contrail_recording::{Chunk, ChunkSet, Prefix, RecordingId};
use object_store::ObjectStoreExt;
use object_store::prefix::PrefixStore;
use serde::{Deserialize, Serialize};

use crate::state::{Folder, encode};
use crate::turns::Turn;
use crate::uploading::Contents;
use crate::{Catalog, Error, Length, UploadId};

/// What a manifest is to an earlier length in the same folder.
#[derive(Debug)]
pub(crate) enum Relation {
    /// It replays alike, as far as that length goes.
    Kin(Prefix),
    /// That length can be made from it, but a chunk that would show their kinship is lost or damaged.
    Unproved(Prefix),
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
    /// It also keeps the tail of `earlier`, if an old node has not.
    pub(crate) async fn relation(
        &self,
        folder: UploadId,
        earlier: &Length,
        later: &Contents,
    ) -> Result<Relation, Error> {
        let Some(listed) = &earlier.prefix else { return Ok(Relation::Other) };
        if !listed.has_tail() && later.manifest.continues_lists(earlier.id, listed) {
            return Ok(Relation::Kin(listed.clone()));
        }
        let turn = later.turn.for_second();
        let Some(KeptTail { prefix, base }) = self.secure_tail(folder, earlier, turn).await? else {
            return Ok(Relation::Other);
        };
        if base.is_some_and(|(id, base)| !later.manifest.continues_lists(id, &base)) {
            return Ok(Relation::Other);
        }
        let store = Arc::new(PrefixStore::new(self.store.clone(), folder.folder()));
        match later.manifest.continues(earlier.id, &prefix, store).await {
            Ok(true) => Ok(Relation::Kin(prefix)),
            Ok(false) => Ok(Relation::Other),
            Err(error) if error.is_bad_input() => Ok(Relation::Unproved(prefix)),
            Err(error) => {
                Err(object_store::Error::Generic { store: "catalog", source: error.into() }.into())
            }
        }
    }

    /// Comes before the manifest of a further length is stored. Of the tail's chunks, those that are not
    /// among `new_chunks` are kept already, or are named for good.
    pub(crate) async fn keep_new_tail(
        &self,
        upload: UploadId,
        folder: &Folder,
        contents: &Contents,
        new_chunks: &ChunkSet,
    ) -> Result<(), Error> {
        let Some(prefix) = contents.manifest.prefix().filter(Prefix::has_tail) else {
            return Ok(());
        };
        let base = match &folder.newest {
            Some(newest) => match self.kept_tail(upload, newest.id).await? {
                Some(kept) => kept.base,
                None => newest.prefix.clone().map(|prefix| (newest.id, prefix)),
            },
            None => None,
        };
        let mut chunks = prefix.tail_chunks();
        chunks.retain(|&chunk| new_chunks.contains(chunk));
        self.keep_tail(upload, contents.id, &KeptTail { prefix, base }, &chunks).await
    }

    /// `None` if the length has no tail.
    async fn secure_tail(
        &self,
        folder: UploadId,
        length: &Length,
        mut turn: Turn,
    ) -> Result<Option<KeptTail>, Error> {
        // The manifest is removed only once the tail is kept, so it is read first.
        let prefix = match length.prefix.clone().filter(Prefix::has_tail) {
            Some(prefix) => Some(prefix),
            None => match self.read_in_turn(&folder.growing_manifest(length), &mut turn).await? {
                Some(stored) if RecordingId::of(&stored) == length.id => {
                    let contents = Contents::parse_in(stored, std::mem::take(&mut turn)).await?;
                    contents.manifest.prefix().filter(Prefix::has_tail)
                }
                _ => None,
            },
        };
        drop(turn);
        if let Some(kept) = self.kept_tail(folder, length.id).await? {
            return Ok(Some(kept));
        }
        let Some(prefix) = prefix else { return Ok(None) };
        let tail = KeptTail { prefix, base: None };
        self.keep_tail(folder, length.id, &tail, &tail.prefix.tail_chunks()).await?;
        Ok(Some(tail))
    }

    /// The last write says that all is done.
    async fn keep_tail(
        &self,
        folder: UploadId,
        id: RecordingId,
        tail: &KeptTail,
        chunks: &[Chunk],
    ) -> Result<(), Error> {
        self.store.put(&folder.tails_notice(), Bytes::new().into()).await?;
        for chunk in chunks {
            self.copy_chunk(folder, chunk.hash, &folder.tail_chunk(chunk.hash)).await?;
        }
        self.store.put(&folder.tail_prefix(id), encode(tail).into()).await?;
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
