//! A store in memory that can fail reads, be full, miss objects in a listing, and have a clock of its own.

use std::fmt;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use futures::stream::{self, BoxStream, StreamExt};
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta,
    ObjectStore, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};

#[derive(Debug, Default)]
pub(super) struct FaultyStore {
    objects: InMemory,
    pub(super) fails_reads: AtomicBool,
    pub(super) unreadable: Mutex<Option<Path>>,
    pub(super) is_full: AtomicBool,
    /// A listing is no snapshot, and can miss both copies of an entry that moves meanwhile.
    pub(super) empties_next_listing: AtomicBool,
    /// The same for the listing that follows the next read of the ledger.
    pub(super) empties_listing_after_read: AtomicBool,
    /// How far this host's clock is ahead of the store's.
    pub(super) host_lead: Mutex<Duration>,
}

#[async_trait::async_trait]
impl ObjectStore for FaultyStore {
    async fn get_opts(&self, path: &Path, how: GetOptions) -> Result<GetResult> {
        if self.fails_reads.load(SeqCst) || self.unreadable.lock().unwrap().as_ref() == Some(path) {
            return Err(Error::Generic { store: "test", source: "a disk is silent".into() });
        }
        if path.as_ref().starts_with("ledger/")
            && self.empties_listing_after_read.swap(false, SeqCst)
        {
            self.empties_next_listing.store(true, SeqCst);
        }
        let mut reply = self.objects.get_opts(path, how).await?;
        reply.meta.last_modified -= *self.host_lead.lock().unwrap();
        Ok(reply)
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        match self.empties_next_listing.swap(false, SeqCst) {
            true => stream::empty().boxed(),
            false => self.objects.list(prefix),
        }
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.objects.list_with_delimiter(prefix).await
    }

    async fn put_opts(&self, to: &Path, body: PutPayload, how: PutOptions) -> Result<PutResult> {
        if self.is_full.load(SeqCst) {
            return Err(contrail_store::full("the quota is used up"));
        }
        self.objects.put_opts(to, body, how).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, how: CopyOptions) -> Result<()> {
        self.objects.copy_opts(from, to, how).await
    }

    async fn put_multipart_opts(
        &self,
        to: &Path,
        how: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.objects.put_multipart_opts(to, how).await
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        self.objects.delete_stream(paths)
    }
}

impl fmt::Display for FaultyStore {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.objects.fmt(formatter)
    }
}
