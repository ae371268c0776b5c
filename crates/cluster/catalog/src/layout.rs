//! What the catalog keeps in the store.
//!
//! ```text
//! recordings/UPLOAD/manifest, chunks/HASH    as in a recording's folder on a disk
//! recordings/UPLOAD/label.json               its name and owner, for a rebuild
//! deleted/UPLOAD                             a tombstone
//! derived/RECORDING/...                      caches computed from a recording
//! ```

use bytes::Bytes;
use contrail_recording::{ChunkHash, MANIFEST_NAME, RecordingId};
use object_store::ObjectStoreExt;
use object_store::path::Path;

use crate::{Catalog, Error, UploadId};

pub(crate) const FOLDERS: &str = "recordings";
pub(crate) const TOMBSTONES: &str = "deleted";
pub(crate) const DERIVED: &str = "derived";

pub(crate) fn derived(recording: RecordingId) -> Path {
    format!("{DERIVED}/{recording}").into()
}

impl UploadId {
    pub(crate) fn folder(self) -> Path {
        format!("{FOLDERS}/{self}").into()
    }

    pub(crate) fn chunks(self) -> Path {
        format!("{FOLDERS}/{self}/chunks").into()
    }

    pub(crate) fn chunk(self, hash: ChunkHash) -> Path {
        format!("{FOLDERS}/{self}/{}", hash.name()).into()
    }

    pub(crate) fn manifest(self) -> Path {
        format!("{FOLDERS}/{self}/{MANIFEST_NAME}").into()
    }

    pub(crate) fn label(self) -> Path {
        format!("{FOLDERS}/{self}/label.json").into()
    }

    pub(crate) fn tombstone(self) -> Path {
        format!("{TOMBSTONES}/{self}").into()
    }
}

impl Catalog {
    pub(crate) async fn read(&self, path: &Path) -> Result<Option<Bytes>, Error> {
        optional(async { self.store.get(path).await?.bytes().await }.await)
    }

    pub(crate) async fn size(&self, path: &Path) -> Result<Option<u64>, Error> {
        Ok(optional(self.store.head(path).await)?.map(|object| object.size))
    }
}

fn optional<T>(result: object_store::Result<T>) -> Result<Option<T>, Error> {
    match result {
        Ok(value) => Ok(Some(value)),
        Err(object_store::Error::NotFound { .. }) => Ok(None),
        Err(error) => Err(error.into()),
    }
}
