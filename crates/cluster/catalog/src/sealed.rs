//! The store's small JSON objects, such as labels, each with a checksum.
//!
//! It is the [checksum](contrail_etcd::checksum) that values have in etcd, over the object's path and its text.
//! That follows the text as white space, so a node that knows of no checksum still reads the object. An
//! object without one opens too, and no flipped bit makes a sealed object pass for such a one.

use contrail_etcd::checksum::{self, Integrity};
use object_store::path::Path;
use object_store::{ObjectStoreExt, PutPayload};
use serde::Serialize;
use serde::de::{DeserializeOwned, Error as _};

use crate::state::encode;
use crate::{Catalog, Error};

impl Catalog {
    pub(crate) async fn put_json(&self, path: &Path, value: &impl Serialize) -> Result<(), Error> {
        self.store.put(path, sealed(path, value)).await?;
        Ok(())
    }

    /// Fails as [`Error::Unreadable`] if the object is damaged.
    pub(crate) async fn read_json<T: DeserializeOwned>(
        &self,
        path: &Path,
    ) -> Result<Option<T>, Error> {
        let unreadable = |problem| Error::Unreadable { key: path.to_string(), problem };
        let open = |stored: &[u8]| open(path, stored).map_err(unreadable);
        self.read(path).await?.as_deref().map(open).transpose()
    }

    /// Like [`Catalog::read_json`], but a damaged object counts as none.
    pub(crate) async fn read_if_sound<T: DeserializeOwned>(
        &self,
        path: &Path,
    ) -> Result<Option<T>, Error> {
        Ok(self.read(path).await?.and_then(|stored| open(path, &stored).ok()))
    }

    /// Whether the object is there, has a checksum, and needs no correction.
    pub(crate) async fn is_intact(&self, path: &Path) -> Result<bool, Error> {
        let integrity = |stored: &[u8]| checksum::strip(path.as_ref().as_bytes(), stored).1;
        Ok(self.read(path).await?.as_deref().map(integrity) == Some(Integrity::Sound))
    }
}

pub(crate) fn sealed(path: &Path, value: &impl Serialize) -> PutPayload {
    checksum::append(path.as_ref().as_bytes(), encode(value)).into()
}

fn open<T: DeserializeOwned>(path: &Path, stored: &[u8]) -> serde_json::Result<T> {
    match checksum::strip(path.as_ref().as_bytes(), stored) {
        (_, Integrity::Damaged) => Err(serde_json::Error::custom("it does not match its checksum")),
        (text, _) => serde_json::from_slice(&text),
    }
}
