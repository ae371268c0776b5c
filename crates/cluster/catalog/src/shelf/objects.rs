//! A recording's objects, read through a node's cache of chunks.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use async_trait::async_trait;
use bytes::Bytes;
use contrail_recording::{
    ChunkHash, InBulk, MANIFEST_NAME, Rank, RecordingId, Requester, WholeObjects,
};
use contrail_store::{CacheError, ChunkCache};
use futures::future::OptionFuture;
use object_store::Extensions;
use object_store::path::Path;

use super::fetch_queue::{FetchQueue, Line};
use crate::reading::{ChunkNames, Found, Reader};
use crate::turns::Turn;
use crate::uploading::Contents;
use crate::{Catalog, Error, UploadId};

const FOLDERS_KEPT_MAX: u64 = 4096;

/// What the readers of all recordings share.
#[derive(Debug)]
pub(super) struct Source {
    pub(super) catalog: Catalog,
    pub(super) chunks: ChunkCache,
    /// Apart from the catalog's, so that no task waits behind the requests of clients.
    pub(super) names: ChunkNames,
    queue: FetchQueue,
    /// Where each recording was last found. That changes if it is deleted and uploaded again.
    folders: moka::future::Cache<RecordingId, UploadId>,
}

/// One recording's objects, wherever they are now. The cache gives any chunk that is asked of it.
#[derive(Debug)]
pub(super) struct Cached {
    pub(super) id: RecordingId,
    pub(super) source: Arc<Source>,
}

/// The same, but only the manifest and the chunks that it names.
#[derive(Debug)]
pub(super) struct Named(pub(super) Cached);

impl Source {
    pub(super) fn new(catalog: Catalog, chunks: ChunkCache, cores: u32) -> Arc<Source> {
        let queue = FetchQueue::new(cores);
        let folders = moka::future::Cache::new(FOLDERS_KEPT_MAX);
        Arc::new(Source { catalog, chunks, names: ChunkNames::new(), queue, folders })
    }
}

impl Named {
    pub(super) async fn names(&self) -> Result<Arc<[ChunkHash]>, contrail_recording::Error> {
        let Named(objects) = self;
        let read = || async {
            let manifest = match objects.read(&MANIFEST_NAME.into(), &Extensions::new()).await {
                Err(object_store::Error::NotFound { .. }) => {
                    Err(contrail_recording::Error::Missing)
                }
                read => read.map_err(|error| contrail_recording::Error::Store {
                    action: "read the manifest".into(),
                    cause: error.to_string(),
                }),
            };
            let contents = Contents::parse(manifest?).await.ok();
            contents.filter(|contents| contents.id == objects.id).ok_or_else(foreign_manifest)
        };
        objects.source.names.get(objects.id, read).await
    }
}

#[async_trait]
impl WholeObjects for Named {
    async fn read(&self, path: &Path, hints: &Extensions) -> object_store::Result<Bytes> {
        let not_found = || {
            let source = "the manifest does not name it".into();
            object_store::Error::NotFound { path: path.to_string(), source }
        };
        if path.as_ref() != MANIFEST_NAME {
            let hash = hash_in(path).filter(|hash| hash.name() == path.as_ref());
            let names = self.names().await.map_err(|error| match error.is_transient() {
                true => object_store::Error::Generic { store: "cluster", source: error.into() },
                false => not_found(),
            })?;
            hash.and_then(|hash| names.binary_search(&hash).ok()).ok_or_else(not_found)?;
        }
        self.0.read(path, hints).await
    }
}

#[async_trait]
impl WholeObjects for Cached {
    async fn read(&self, path: &Path, hints: &Extensions) -> object_store::Result<Bytes> {
        let Source { catalog, chunks, queue, folders, .. } = &*self.source;
        let hash = hash_in(path).unwrap_or(ChunkHash(self.id.0));
        let line = hints.get().map_or(Line::Others, |InBulk| Line::Restores);
        let requester = hints.get::<Arc<Requester>>();
        let interest = queue.declare_interest(hash, requester.map_or(Rank::FIRST, |it| it.rank()));
        let has_fetched = AtomicBool::new(false);
        let fetch = || async {
            has_fetched.store(true, Ordering::Relaxed);
            // A manifest waits for a turn of its own, and must keep no chunk waiting meanwhile.
            let is_chunk = hash.0 != self.id.0;
            let _permit = OptionFuture::from(is_chunk.then(|| interest.wait_in(line))).await;
            let reader = Reader::Worker(folders.get(&self.id).await);
            match catalog.find(self.id, reader, hash, &mut Turn::default()).await? {
                Found::Sound(found_in, bytes) => {
                    folders.insert(self.id, found_in).await;
                    requester.iter().for_each(|it| it.count_fetched(bytes.len()));
                    Ok(bytes)
                }
                Found::Damaged(bytes) => Ok(bytes),
            }
        };
        // A recording's reader checks the hash too, and it takes damage and absence as final,
        // but any other failure as one that may pass. That the recording has no claim is of the
        // second kind: it says nothing of the run, which may be uploaded again at any moment.
        loop {
            let error = match chunks.get(hash.0.into(), fetch()).await {
                Ok(bytes) => return Ok(bytes),
                Err(error) => error,
            };
            let verdict = match &*error {
                CacheError::Damaged(bytes) => Ok(bytes.clone()),
                CacheError::Fetch(Error::UnknownChunk { .. }) => {
                    let (path, source) = (path.to_string(), error.into());
                    Err(object_store::Error::NotFound { path, source })
                }
                CacheError::Fetch(_) => {
                    let source = error.into();
                    return Err(object_store::Error::Generic { store: "cluster", source });
                }
            };
            // Readers of one chunk share one fetch, which may have been from another recording.
            if has_fetched.load(Ordering::Relaxed) {
                return verdict;
            }
        }
    }
}

impl fmt::Display for Cached {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "recording {}", self.id)
    }
}

impl fmt::Display for Named {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

pub(super) fn foreign_manifest() -> contrail_recording::Error {
    let (place, problem) = ("the manifest".into(), "does not match the recording's ID".into());
    contrail_recording::Error::Damaged { place, problem }
}

fn hash_in(path: &Path) -> Option<ChunkHash> {
    path.filename()?.parse().ok()
}
