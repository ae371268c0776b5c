//! Taking one length out of a run that stays.
//!
//! The length first leaves the catalog, in a transaction that fails under a query. Its key among the
//! run's growth stays as a reminder until its objects have gone, so that no rebuild enters it again and
//! any cleaner can finish the work.

use contrail_etcd::{Compare, CompareOp, TxnOp};
use contrail_recording::{ChunkHash, Prefix, RecordingId, Stamp};
use object_store::ObjectStoreExt;

use crate::fresh::forget_freshness;
use crate::growing::lineage_key;
use crate::layout::optional;
use crate::state::{growth_key, length_key, present, recording_in, unpinned};
use crate::{Catalog, Error, Length, UploadId};

/// In place of the length's lineage.
const UNLISTED: &str = "unlisted";

impl Catalog {
    /// False if a query runs on the length, or another of the `conditions` fails.
    pub(crate) async fn unlist(
        &self,
        name: UploadId,
        id: RecordingId,
        mut conditions: Vec<Compare>,
    ) -> Result<bool, Error> {
        conditions.extend([unpinned(id), present(&length_key(id, name))]);
        let mut changes = forget_freshness(name, id);
        changes.push(TxnOp::delete(length_key(id, name), None));
        changes.push(TxnOp::put(lineage_key(name, id), UNLISTED, None));
        self.change(conditions, changes).await
    }

    /// Finishes what any node has begun with [`Catalog::unlist`].
    pub(crate) async fn remove_all_unlisted(&self, name: UploadId) -> Result<(), Error> {
        for key in self.etcd.list(&growth_key(name)).await? {
            if let Some(id) = recording_in(&key).filter(|_| key.value() == UNLISTED.as_bytes()) {
                self.remove_unlisted(name, id).await?;
            }
        }
        Ok(())
    }

    /// Removes what belongs to the length alone.
    pub(crate) async fn remove_unlisted(
        &self,
        name: UploadId,
        id: RecordingId,
    ) -> Result<(), Error> {
        // One that cannot be read leaves its tail to the expiry of the run's start, or of the run.
        let length = self.read_if_sound::<Length>(&name.length(id)).await?;
        let mut paths = vec![name.tail_prefix(id), name.lasting_notice(id)];
        if let Some(length) = length {
            let own = Some(Stamp::Copy(length.facts.instructions));
            for chunk in length.prefix.iter().flat_map(Prefix::tail_chunks) {
                if self.stamp_of(name, chunk.hash).await? == own {
                    paths.push(name.chunk(chunk.hash));
                }
            }
        }
        self.remove(paths).await?;
        self.remove(vec![name.length(id)]).await?;
        let key = lineage_key(name, id);
        let is_unlisted = Compare::value(&*key, CompareOp::Equal, UNLISTED);
        self.change([is_unlisted], [TxnOp::delete(key, None)]).await.map(drop)
    }

    /// `None` if the chunk has none, or is gone.
    pub(crate) async fn stamp_of(
        &self,
        name: UploadId,
        chunk: ChunkHash,
    ) -> Result<Option<Stamp>, Error> {
        let header = self.store.get_range(&name.chunk(chunk), 0..Stamp::BYTES as u64).await;
        Ok(optional(header)?.and_then(|header| Stamp::of(&header)))
    }
}
