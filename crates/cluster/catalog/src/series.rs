//! A folder's labels and renewals, of which the store keeps only the newest.
//!
//! Each number has a name of its own, so that a late write cannot bring back an older one. But a listing
//! is no snapshot, and can miss both an object that is being replaced and its successor. So nothing is
//! removed until a *pointer*, which is read by its name, has the successor's number.

use object_store::path::Path;
use object_store::{ObjectStoreExt, PutPayload};

use crate::{Catalog, Error, UploadId};

#[derive(Clone, Copy, Debug)]
pub(crate) enum Series {
    Labels,
    Renewals,
}

impl Series {
    pub(crate) fn path(self, folder: UploadId, number: u64) -> Path {
        format!("{}/{}{number:020}", folder.later_labels(), self.prefix()).into()
    }

    pub(crate) fn number_in(self, path: &Path) -> Option<u64> {
        path.filename()?.strip_prefix(self.prefix())?.parse().ok()
    }

    fn prefix(self) -> &'static str {
        match self {
            Series::Labels => "",
            Series::Renewals => "renewed-",
        }
    }

    fn pointer(self, folder: UploadId) -> Path {
        let name = match self {
            Series::Labels => "label",
            Series::Renewals => "renewal",
        };
        format!("{}/{name}", folder.pointers()).into()
    }
}

impl Catalog {
    /// Those with smaller numbers go.
    pub(crate) async fn put_newest(
        &self,
        series: Series,
        folder: UploadId,
        number: u64,
        content: PutPayload,
    ) -> Result<(), Error> {
        self.store.put(&series.path(folder, number), content).await?;
        let mut older = self.paths_under(&folder.later_labels()).await?;
        let newest = older.iter().filter_map(|path| series.number_in(path)).fold(number, u64::max);
        older.retain(|path| series.number_in(path).is_some_and(|other| other < number));
        if !older.is_empty() {
            self.put_json(&series.pointer(folder), &newest).await?;
        }
        self.remove(older).await
    }

    /// `listed` is the greatest number in a listing that has ended. A pointer is written after the object
    /// that it names, so its number counts even if the store has lost that object.
    pub(crate) async fn newest_number(
        &self,
        series: Series,
        folder: UploadId,
        listed: u64,
    ) -> Result<u64, Error> {
        let pointer = series.pointer(folder);
        let pointed = self.read_if_sound(&pointer).await?.unwrap_or(0);
        // Without a checksum, a bit may have flipped. That shows if the object that it would have
        // replaced is still there, its own is not, and it has not moved on meanwhile.
        let is_altered = (1..pointed).contains(&listed)
            && !self.is_intact(&pointer).await?
            && self.head(&series.path(folder, pointed)).await?.is_none()
            && self.head(&series.path(folder, listed)).await?.is_some()
            && self.read_if_sound(&pointer).await? == Some(pointed);
        Ok(if is_altered { listed } else { pointed.max(listed) })
    }
}
