//! A store in memory at which an operation can be paused just before a request, and just after.

use std::cell::Cell;
use std::fmt;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use async_trait::async_trait;
use futures::future::ready;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt, TryStreamExt};
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{
    CopyOptions, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta, ObjectStore,
    PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};
use tokio::sync::{RwLock, Semaphore};

tokio::task_local! {
    /// How often the operation that is being watched has hesitated.
    pub(crate) static HESITATIONS: Cell<usize>;
}

#[derive(Default)]
pub(crate) struct Hesitant {
    objects: InMemory,
    /// Reads wait while this is locked for writing.
    pub(crate) barrier: RwLock<()>,
    pub(crate) reads_begun: AtomicUsize,
    /// If set, all reads together get only the bytes that are added to this, first come first served.
    pub(crate) link_bytes: Mutex<Option<Arc<Semaphore>>>,
    /// How many reads have come to that link.
    pub(crate) reads_at_link: AtomicUsize,
    pub(crate) paths_read: Mutex<Vec<Path>>,
    /// Those of which only the size was asked.
    pub(crate) paths_measured: Mutex<Vec<Path>>,
    /// Reads of the bytes of an object whose path has this never end.
    pub(crate) unreadable: Mutex<Option<&'static str>>,
    pub(crate) reads_stuck: AtomicUsize,
    /// Reads of an object whose path has this fail.
    pub(crate) failing: Mutex<Option<String>>,
    /// The next read of an object whose path has this is told that there is none.
    pub(crate) denied_once: Mutex<Option<String>>,
    /// This object reads as other bytes, though nothing has written it.
    pub(crate) rotten: Mutex<Option<Path>>,
    /// Listings fail.
    pub(crate) is_unlistable: AtomicBool,
    /// Only those of this prefix do.
    pub(crate) unlistable_prefix: Mutex<Option<&'static str>>,
    /// Listings miss every object whose path has this, as they can while it is being replaced.
    pub(crate) unlisted: Mutex<Option<&'static str>>,
    pub(crate) listings: AtomicUsize,
    pub(crate) at_next_listing: Mutex<Option<Box<dyn FnOnce() + Send>>>,
    /// Removals of an object whose path has this never end.
    pub(crate) unremovable: Mutex<Option<&'static str>>,
    pub(crate) removals_stuck: Arc<AtomicUsize>,
    /// Writes fail if their paths begin with this.
    pub(crate) unwritable: Mutex<Option<&'static str>>,
}

impl Hesitant {
    /// A second after the first. Reads that have not begun by then can only make the count smaller.
    pub(crate) async fn count_stuck_reads(&self) -> usize {
        let stuck = || self.reads_stuck.load(Ordering::Relaxed);
        while stuck() == 0 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        tokio::time::sleep(Duration::from_secs(1)).await;
        stuck()
    }
}

fn refusal() -> object_store::Error {
    object_store::Error::Generic { store: "test", source: "no".into() }
}

async fn hesitate<T>(request: impl Future<Output = T>) -> T {
    let wait = || {
        _ = HESITATIONS.try_with(|count| count.set(count.get() + 1));
        tokio::task::yield_now()
    };
    wait().await;
    let answer = request.await;
    wait().await;
    answer
}

#[async_trait]
impl ObjectStore for Hesitant {
    async fn put_opts(&self, path: &Path, body: PutPayload, how: PutOptions) -> Result<PutResult> {
        if self.unwritable.lock().unwrap().is_some_and(|start| path.as_ref().starts_with(start)) {
            return Err(refusal());
        }
        self.rotten.lock().unwrap().take_if(|rotten| rotten == path);
        hesitate(self.objects.put_opts(path, body, how)).await
    }

    async fn put_multipart_opts(
        &self,
        path: &Path,
        how: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        hesitate(self.objects.put_multipart_opts(path, how)).await
    }

    async fn get_opts(&self, path: &Path, how: GetOptions) -> Result<GetResult> {
        self.reads_begun.fetch_add(1, Ordering::Relaxed);
        let paths = if how.head { &self.paths_measured } else { &self.paths_read };
        paths.lock().unwrap().push(path.clone());
        drop(self.barrier.read().await);
        if self.failing.lock().unwrap().as_ref().is_some_and(|part| path.as_ref().contains(part)) {
            return Err(refusal());
        }
        if self
            .denied_once
            .lock()
            .unwrap()
            .take_if(|part| path.as_ref().contains(&**part))
            .is_some()
        {
            return InMemory::new().get_opts(path, how).await;
        }
        if !how.head && self.rotten.lock().unwrap().as_ref() == Some(path) {
            let other = InMemory::new();
            other.put_opts(path, "rot".into(), PutOptions::default()).await?;
            return other.get_opts(path, how).await;
        }
        let part = *self.unreadable.lock().unwrap();
        if !how.head && part.is_some_and(|part| path.as_ref().contains(part)) {
            self.reads_stuck.fetch_add(1, Ordering::Relaxed);
            std::future::pending::<()>().await;
        }
        let object = hesitate(self.objects.get_opts(path, how)).await?;
        let link_bytes = self.link_bytes.lock().unwrap().clone();
        if let Some(link_bytes) = link_bytes {
            let mut sent = std::pin::pin!(link_bytes.acquire_many(object.meta.size as u32).fuse());
            let at_once = (&mut sent).now_or_never();
            self.reads_at_link.fetch_add(1, Ordering::Relaxed);
            match at_once {
                Some(sent) => sent.unwrap().forget(),
                None => sent.await.unwrap().forget(),
            }
        }
        Ok(object)
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        let (part, stuck) = (*self.unremovable.lock().unwrap(), self.removals_stuck.clone());
        let remove = move |path: Result<Path>| {
            let has_part = |(path, part): (&Path, &str)| path.as_ref().contains(part);
            let is_stuck = path.as_ref().ok().zip(part).is_some_and(has_part);
            stuck.fetch_add(is_stuck.into(), Ordering::Relaxed);
            hesitate(async move { if is_stuck { std::future::pending().await } else { path } })
        };
        self.objects.delete_stream(paths.then(remove).boxed())
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.listings.fetch_add(1, Ordering::Relaxed);
        if let Some(action) = self.at_next_listing.lock().unwrap().take() {
            action();
        }
        let refused = self.unlistable_prefix.lock().unwrap().map(Path::from);
        if self.is_unlistable.load(Ordering::Relaxed)
            || refused.is_some_and(|it| Some(&it) == prefix)
        {
            return futures::stream::iter([Err(refusal())]).boxed();
        }
        let part = *self.unlisted.lock().unwrap();
        let is_listed = move |object: &ObjectMeta| {
            ready(!part.is_some_and(|part| object.location.as_ref().contains(part)))
        };
        self.objects
            .list(prefix)
            .try_filter(is_listed)
            .then(|object| hesitate(async { object }))
            .boxed()
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        hesitate(self.objects.list_with_delimiter(prefix)).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, how: CopyOptions) -> Result<()> {
        hesitate(self.objects.copy_opts(from, to, how)).await
    }
}

impl fmt::Debug for Hesitant {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{self}")
    }
}

impl fmt::Display for Hesitant {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.objects.fmt(formatter)
    }
}
