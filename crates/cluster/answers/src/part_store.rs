//! One answer's place in the store.

use std::future::ready;
use std::mem::replace;
use std::str::FromStr;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use tokio::task::spawn_blocking;
use zstd::zstd_safe::CParameter;

use crate::{Error, PART_BYTES};

const ANSWERS: &str = "answers";
const TRACE_BYTES_MAX: usize = 16 << 20;
const TRACE_NAME: &str = "trace";
/// How often a part of a promised answer is offered to a full store.
const FULL_STORE_PAUSE: Duration = Duration::from_secs(1);

#[derive(Clone, Debug)]
pub struct PartStore {
    store: Arc<dyn ObjectStore>,
    path: Path,
    /// Takes the parts once the answer has been promised. All clones share it.
    reserve: Arc<OnceLock<Arc<dyn ObjectStore>>>,
    packed_bytes: Arc<AtomicU64>,
}

impl PartStore {
    pub fn new(store: Arc<dyn ObjectStore>, query: impl std::fmt::Display) -> PartStore {
        let (reserve, packed_bytes) = Default::default();
        PartStore { store, path: format!("{ANSWERS}/{query}").into(), reserve, packed_bytes }
    }

    /// The queries that have a part or a trace in `store`.
    pub async fn queries_in<Id: FromStr>(store: &dyn ObjectStore) -> Result<Vec<Id>, Error> {
        let listing = store.list_with_delimiter(Some(&ANSWERS.into())).await;
        let folders = listing.map_err(|error| Error::Store(error.to_string()))?.common_prefixes;
        Ok(folders.iter().filter_map(|folder| folder.filename()?.parse().ok()).collect())
    }

    /// What the parts that this and its clones have put take in the store, those under way included.
    pub fn packed_bytes(&self) -> u64 {
        self.packed_bytes.load(Ordering::Relaxed)
    }

    /// From now on parts go to `reserve`, which is the same store with a higher limit. If even that
    /// is full they wait for room, so writing no longer fails as [`Error::StoreFull`].
    pub fn promise(&self, reserve: Arc<dyn ObjectStore>) {
        _ = self.reserve.set(reserve);
    }

    /// Removes the trace and every part, also those of an answer that was never finished.
    pub async fn delete(&self) -> Result<(), Error> {
        self.delete_those(|_| true).await
    }

    /// Leaves only the trace.
    pub async fn delete_parts(&self) -> Result<(), Error> {
        self.delete_those(|name| name.filename() != Some(TRACE_NAME)).await
    }

    async fn delete_those(&self, is_unwanted: fn(&Path) -> bool) -> Result<(), Error> {
        let names = self.store.list(Some(&self.path)).map_ok(|object| object.location);
        let unwanted = names.try_filter(move |name| ready(is_unwanted(name))).boxed();
        let deleted = self.store.delete_stream(unwanted).try_for_each(|_| async { Ok(()) });
        deleted.await.map_err(|error| Error::Store(error.to_string()))
    }

    /// Keeps a trace of the query beside its answer, if `has_room` agrees to its size in the store.
    pub async fn write_trace<F: Future<Output = bool>>(
        &self,
        trace: Vec<u8>,
        has_room: impl FnOnce(u64) -> F,
    ) -> Result<(), Error> {
        let packed = spawn_blocking(move || compress(&trace).expect("writing to memory")).await;
        let packed = packed.map_err(|error| Error::Store(error.to_string()))?;
        if !has_room(packed.len() as u64).await {
            return Err(Error::StoreFull);
        }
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
        format!("{}/{TRACE_NAME}", self.path).into()
    }

    pub(crate) async fn put(self, part: usize, hash: [u8; 32], text: Bytes) -> Result<(), Error> {
        let packed = spawn_blocking(move || compress(&text).expect("writing to memory")).await;
        let packed = Bytes::from(packed.map_err(|error| Error::Store(error.to_string()))?);
        self.packed_bytes.fetch_add(packed.len() as u64, Ordering::Relaxed);
        let mut is_refused = false;
        loop {
            let store = self.reserve.get().unwrap_or(&self.store);
            match store.put(&self.name(part), packed.clone().into()).await {
                Ok(_) => return Ok(()),
                Err(error) if contrail_store::is_full(&error) => {}
                Err(error) => return Err(Error::Store(error.to_string())),
            }
            // An earlier attempt may have stored the part while there was room.
            if !replace(&mut is_refused, true) && self.clone().get(part, hash).await.is_ok() {
                return Ok(());
            }
            if self.reserve.get().is_none() {
                return Err(Error::StoreFull);
            }
            tokio::time::sleep(FULL_STORE_PAUSE).await;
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
