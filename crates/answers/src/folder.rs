//! One answer's place in the store.

use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};

use crate::Error;

#[derive(Clone, Debug)]
pub struct Folder {
    store: Arc<dyn ObjectStore>,
    path: Path,
}

impl Folder {
    pub fn new(store: Arc<dyn ObjectStore>, query: impl std::fmt::Display) -> Folder {
        Folder { store, path: format!("answers/{query}").into() }
    }

    /// Removes every part, also those of an answer that was never finished.
    pub async fn delete(&self) -> Result<(), Error> {
        let parts = self.store.list(Some(&self.path)).map_ok(|part| part.location).boxed();
        let deleted = self.store.delete_stream(parts).try_for_each(|_| async { Ok(()) });
        deleted.await.map_err(|error| Error::Store(error.to_string()))
    }

    pub(crate) async fn put(self, part: usize, text: Bytes) -> Result<(), Error> {
        let outcome = self.store.put(&self.name(part), text.into()).await;
        outcome.map(drop).map_err(|error| Error::Store(error.to_string()))
    }

    pub(crate) async fn get(self, part: usize, hash: [u8; 32]) -> Result<Bytes, Error> {
        match async { self.store.get(&self.name(part)).await?.bytes().await }.await {
            Ok(text) if blake3::hash(&text) == hash => Ok(text),
            Ok(_) => Err(Error::Lost("damaged")),
            Err(object_store::Error::NotFound { .. }) => Err(Error::Lost("missing")),
            Err(error) => Err(Error::Store(error.to_string())),
        }
    }

    fn name(&self, part: usize) -> Path {
        format!("{}/{part:06}", self.path).into()
    }
}
