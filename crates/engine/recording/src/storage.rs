//! The edge between plain threads and the asynchronous object store.

use std::{
    collections::VecDeque,
    fmt,
    path::Path,
    sync::{Arc, LazyLock},
};

use bytes::Bytes;
use object_store::{GetOptions, ObjectStore, local::LocalFileSystem};
use tokio::{
    runtime::{Builder, Handle, Runtime, RuntimeFlavor},
    task::JoinHandle,
};
use tokio_util::sync::CancellationToken;

use crate::{Chunk, Error, InBulk, MANIFEST_NAME, MAX_MANIFEST_BYTES, interim::adopt_interim_save};

/// A loaded store takes up to 0.3 s to answer, in which a restore would use about this many chunks.
pub const REQUESTS_TO_A_STORE: usize = 32;
/// A folder answers at once, so more would only take memory.
const REQUESTS_TO_A_FOLDER: usize = 6;

/// Serves callers that have no runtime, or one that stops while they wait.
static SPARE_RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(2).thread_name("recording-store").enable_all();
    builder.build().expect("the host can start two threads")
});

/// A store rooted at one recording, and the runtime that drives its requests.
#[derive(Clone, Debug)]
pub(crate) struct Storage {
    pub(crate) store: Arc<dyn ObjectStore>,
    runtime: Handle,
    /// How many chunks a restore asks for before it has the first.
    pub(crate) requests_at_once: usize,
    /// Once this is cancelled, no further chunk is fetched.
    pub(crate) stop: Option<CancellationToken>,
    pub(crate) payment: Option<Arc<dyn fmt::Debug + Send + Sync>>,
}

/// Work on the runtime, which is abandoned when this is dropped.
#[derive(Debug)]
pub(crate) struct Task<T>(JoinHandle<Result<T, Error>>);

/// Fetches chunks ahead of a reader that takes them in order.
#[derive(Debug)]
pub(crate) struct Prefetcher {
    storage: Storage,
    under_way: VecDeque<(Chunk, Task<Bytes>)>,
    pub(crate) onlooker: Option<Onlooker>,
}

/// Is told when a reader begins to wait for a chunk, and when it goes on.
#[derive(Clone)]
pub(crate) struct Onlooker(pub(crate) Arc<dyn Fn(bool) + Send + Sync>);

/// A store for [`record`](crate::record) in a folder, which is made if need be. Each object is on
/// the disk before the next step begins, so a power cut cannot leave a manifest without its chunks.
pub fn create_folder(path: &Path) -> Result<Arc<dyn ObjectStore>, Error> {
    let action = format!("create {}", path.display());
    std::fs::create_dir_all(path).map_err(|error| Error::store(&action, error))?;
    let store =
        LocalFileSystem::new_with_prefix(path).map_err(|error| Error::store(action, error))?;
    Ok(Arc::new(store.with_fsync(true)))
}

/// The store of a recording that is in a folder already, with all that its recorder saved there.
pub fn existing_folder(path: &Path) -> Result<Arc<dyn ObjectStore>, Error> {
    if !path.is_dir() {
        return Err(Error::Missing);
    }
    adopt_interim_save(path);
    let store = LocalFileSystem::new_with_prefix(path)
        .map_err(|error| Error::store(format!("open {}", path.display()), error))?;
    Ok(Arc::new(store))
}

impl Storage {
    pub(crate) fn new(store: Arc<dyn ObjectStore>) -> Storage {
        let current = Handle::try_current()
            .ok()
            .filter(|runtime| runtime.runtime_flavor() == RuntimeFlavor::MultiThread);
        let runtime = current.unwrap_or_else(|| SPARE_RUNTIME.handle().clone());
        Storage { store, runtime, requests_at_once: REQUESTS_TO_A_STORE, stop: None, payment: None }
    }

    pub(crate) fn folder(path: &Path) -> Result<Storage, Error> {
        let storage = Storage::new(existing_folder(path)?);
        Ok(Storage { requests_at_once: REQUESTS_TO_A_FOLDER, ..storage })
    }

    pub(crate) fn spawn<T: Send + 'static>(
        &self,
        work: impl Future<Output = Result<T, Error>> + Send + 'static,
    ) -> Task<T> {
        Task(self.runtime.spawn(work))
    }

    /// Runs work that would hold up the runtime's own threads for too long.
    pub(crate) fn compute<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> Result<T, Error> + Send + 'static,
    ) -> Task<T> {
        Task(self.runtime.spawn_blocking(work))
    }

    pub(crate) fn fetch_manifest(&self) -> Task<Option<Bytes>> {
        let store = self.store.clone();
        self.spawn(async move {
            get(&*store, MANIFEST_NAME, MAX_MANIFEST_BYTES, GetOptions::default()).await
        })
    }

    /// The hash is left for [`Chunk::unpack`] to check, on the thread that wants the bytes.
    pub(crate) fn fetch(&self, chunk: Chunk) -> Task<Bytes> {
        self.fetch_with(chunk, GetOptions::default())
    }

    pub(crate) fn fetch_in_bulk(&self, chunk: Chunk) -> Task<Bytes> {
        let mut options = GetOptions::default();
        options.extensions.insert(InBulk);
        self.fetch_with(chunk, options)
    }

    pub(crate) fn check_not_stopped(&self) -> Result<(), Error> {
        let is_stopped = self.stop.as_ref().is_some_and(CancellationToken::is_cancelled);
        if is_stopped { Err(Error::Cancelled) } else { Ok(()) }
    }

    fn fetch_with(&self, chunk: Chunk, options: GetOptions) -> Task<Bytes> {
        let (store, is_wanted) = (self.store.clone(), self.check_not_stopped());
        self.spawn(async move {
            is_wanted?;
            let Some(stored) = get(&*store, &chunk.name(), chunk.size, options).await? else {
                return Err(Error::damaged(chunk.name(), "is missing"));
            };
            if stored.len() as u64 != chunk.size {
                let problem = format!("is cut short, at {} of {} bytes", stored.len(), chunk.size);
                return Err(Error::damaged(chunk.name(), problem));
            }
            Ok(stored)
        })
    }
}

/// `None` if there is no such object.
async fn get(
    store: &dyn ObjectStore,
    name: &str,
    limit: u64,
    options: GetOptions,
) -> Result<Option<Bytes>, Error> {
    let failed = |error| Error::store(format!("read {name}"), error);
    let object = match store.get_opts(&name.into(), options).await {
        Err(object_store::Error::NotFound { source, .. }) => {
            let is_deleted = matches!(source.downcast_ref(), Some(Error::Deleted));
            return if is_deleted { Err(Error::Deleted) } else { Ok(None) };
        }
        other => other.map_err(failed)?,
    };
    if object.meta.size > limit {
        let problem = format!("has {} bytes, where at most {limit} belong", object.meta.size);
        return Err(Error::damaged(name, problem));
    }
    object.bytes().await.map(Some).map_err(failed)
}

impl<T> Task<T> {
    pub(crate) async fn join(mut self) -> Result<T, Error> {
        match (&mut self.0).await {
            Ok(outcome) => outcome,
            Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            Err(_) => Err(Error::store("reach the store", "the program is stopping")),
        }
    }

    pub(crate) fn wait(self) -> Result<T, Error> {
        block_on(self.join())
    }

    pub(crate) fn is_finished(&self) -> bool {
        self.0.is_finished()
    }
}

impl<T> Drop for Task<T> {
    fn drop(&mut self) {
        self.0.abort();
    }
}

/// Waits for a future that only joins tasks. It is exempt from tokio's budget, which would never
/// be renewed if the caller were itself a task.
pub(crate) fn block_on<T>(future: impl Future<Output = T>) -> T {
    futures::executor::block_on(tokio::task::unconstrained(future))
}

impl Prefetcher {
    pub(crate) fn new(storage: &Storage) -> Prefetcher {
        Prefetcher { storage: storage.clone(), under_way: VecDeque::new(), onlooker: None }
    }

    /// Makes `wanted` the chunks under way, in that order, keeping requests that still apply.
    pub(crate) fn want(&mut self, wanted: impl Iterator<Item = Chunk>) {
        let mut earlier = std::mem::take(&mut self.under_way);
        for chunk in wanted {
            let started = earlier.iter().position(|(other, _)| *other == chunk);
            let request = started.and_then(|place| earlier.remove(place));
            self.under_way.push_back(request.unwrap_or_else(|| (chunk, self.storage.fetch(chunk))));
        }
    }

    /// Waits for the first chunk wanted, and unpacks its `len` bytes into `content`.
    pub(crate) fn take(&mut self, len: u32, content: &mut Vec<u8>) -> Result<(), Error> {
        let (chunk, request) =
            self.under_way.pop_front().expect("a chunk is wanted before it is taken");
        let onlooker = self.onlooker.as_ref().filter(|_| !request.is_finished());
        let tell = |is_waiting| onlooker.iter().for_each(|Onlooker(tell)| tell(is_waiting));
        tell(true);
        let stored = request.wait();
        tell(false);
        chunk.unpack(&stored?, len, content)
    }
}

impl fmt::Debug for Onlooker {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Onlooker")
    }
}
