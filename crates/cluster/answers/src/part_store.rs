//! One answer's place in the store.

use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use tokio::task::spawn_blocking;
use zstd::zstd_safe::CParameter;

use crate::{Error, PART_BYTES};

const TRACE_BYTES_MAX: usize = 16 << 20;

#[derive(Clone, Debug)]
pub struct PartStore {
    store: Arc<dyn ObjectStore>,
    path: Path,
}

impl PartStore {
    pub fn new(store: Arc<dyn ObjectStore>, query: impl std::fmt::Display) -> PartStore {
        PartStore { store, path: format!("answers/{query}").into() }
    }

    /// Removes every part, also those of an answer that was never finished.
    pub async fn delete(&self) -> Result<(), Error> {
        let parts = self.store.list(Some(&self.path)).map_ok(|part| part.location).boxed();
        let deleted = self.store.delete_stream(parts).try_for_each(|_| async { Ok(()) });
        deleted.await.map_err(|error| Error::Store(error.to_string()))
    }

    /// Keeps a trace of the query beside its answer.
    pub async fn write_trace(&self, trace: Vec<u8>) -> Result<(), Error> {
        let packed = spawn_blocking(move || compress(&trace).expect("writing to memory")).await;
        let packed = packed.map_err(|error| Error::Store(error.to_string()))?;
        let outcome = self.store.put(&self.trace_name(), packed.into()).await;
        outcome.map(drop).map_err(|error| Error::Store(error.to_string()))
    }

    /// `None` if it is missing or damaged.
    pub async fn read_trace(&self) -> Result<Option<Bytes>, Error> {
        match async { self.store.get(&self.trace_name()).await?.bytes().await }.await {
            Ok(packed) => {
                Ok(zstd::bulk::decompress(&packed, TRACE_BYTES_MAX).ok().map(Bytes::from))
            }
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            Err(error) => Err(Error::Store(error.to_string())),
        }
    }

    fn trace_name(&self) -> Path {
        format!("{}/trace", self.path).into()
    }

    pub(crate) async fn put(self, part: usize, text: Bytes) -> Result<(), Error> {
        let packed = spawn_blocking(move || compress(&text).expect("writing to memory")).await;
        let packed = packed.map_err(|error| Error::Store(error.to_string()))?;
        match self.store.put(&self.name(part), packed.into()).await {
            Ok(_) => Ok(()),
            Err(error) if contrail_store::is_full(&error) => Err(Error::StoreFull),
            Err(error) => Err(Error::Store(error.to_string())),
        }
    }

    pub(crate) async fn get(self, part: usize, hash: [u8; 32]) -> Result<Bytes, Error> {
        match async { self.store.get(&self.name(part)).await?.bytes().await }.await {
            Ok(packed) => {
                let unpack = move || {
                    let text = zstd::bulk::decompress(&packed, PART_BYTES).ok();
                    text.filter(|text| blake3::hash(text) == hash)
                };
                let text = spawn_blocking(unpack).await;
                let text = text.map_err(|error| Error::Store(error.to_string()))?;
                text.map(Bytes::from).ok_or(Error::Lost("damaged"))
            }
            Err(object_store::Error::NotFound { .. }) => Err(Error::Lost("missing")),
            Err(error) => Err(Error::Store(error.to_string())),
        }
    }

    fn name(&self, part: usize) -> Path {
        format!("{}/{part:06}", self.path).into()
    }
}

/// A long row is often the one before over again, so the window is the whole part.
fn compress(text: &[u8]) -> std::io::Result<Vec<u8>> {
    let mut compressor = zstd::bulk::Compressor::new(1)?;
    compressor.set_parameter(CParameter::WindowLog(PART_BYTES.ilog2()))?;
    compressor.set_parameter(CParameter::EnableLongDistanceMatching(true))?;
    compressor.compress(text)
}
