//! The making of a recorder's folders, which must not hold its service up if the disk hangs.

use std::{
    io::{self, ErrorKind},
    path::{Path, PathBuf},
    sync::Arc,
    thread,
    time::Duration,
};

use contrail_recording::{Reserve, Saving, Sequels, WholeObjects};
use contrail_spool::AwaitedStore;
use futures::future::{MaybeDone, maybe_done};
use object_store::ObjectStore;
use tokio::{
    task::{JoinHandle, spawn_blocking},
    time::timeout,
};

use crate::progress::say_later;

/// Until then the guest waits, so that a folder that is wrongly chosen is refused before anybody is served.
const PATIENCE: Duration = Duration::from_secs(10);
const PROBE_PERIOD: Duration = Duration::from_secs(1);
/// The pause after a stop doubles up to this, since a disk may pass each probe and fail each recording.
const PAUSE_MAX: Duration = Duration::from_secs(600);

/// One for each recording of a run. `T` is what keeps a folder.
pub(crate) struct Preparations<'a, T> {
    /// Is given how many there have been.
    next: Box<dyn Fn(usize) -> (Preparation<T>, Saving) + 'a>,
    all: Vec<Preparation<T>>,
    /// On the disk of all the folders.
    root: PathBuf,
    /// It ends once that has room.
    probe: Option<thread::JoinHandle<()>>,
    pause: Duration,
}

pub(crate) struct Preparation<T> {
    task: MaybeDone<JoinHandle<anyhow::Result<T>>>,
    store: AwaitedStore,
}

impl<'a, T: Send + 'static> Preparations<'a, T> {
    pub(crate) fn new(root: &Path, next: impl Fn(usize) -> (Preparation<T>, Saving) + 'a) -> Self {
        let (next, root) = (Box::new(next), root.into());
        Preparations { next, all: Vec::new(), root, probe: None, pause: PROBE_PERIOD }
    }

    /// A folder that is wrongly chosen is refused at once. A disk that is full, broken or hung keeps no
    /// service from running, and only fails the recorder's writes.
    pub(crate) async fn first(&mut self) -> anyhow::Result<(Arc<dyn ObjectStore>, Saving)> {
        let (mut first, saving) = (self.next)(0);
        if timeout(PATIENCE, &mut first.task).await.is_err() {
            say_later(format!(
                "warning: the disk has not answered in {PATIENCE:?}. Recording begins anyway, and is buffered in memory"
            ));
        }
        if matches!(&first.task, MaybeDone::Done(Ok(Err(error))) if !is_disk_trouble(error)) {
            return Err(first.finish().await.err().expect("it has failed"));
        }
        Ok((self.add(first), saving))
    }

    /// The newest first.
    pub(crate) async fn finish(self) -> Vec<anyhow::Result<T>> {
        futures::future::join_all(self.all.into_iter().rev().map(Preparation::finish)).await
    }

    fn add(&mut self, preparation: Preparation<T>) -> Arc<dyn ObjectStore> {
        let store = match preparation.store.0.get() {
            Some(Ok(store)) => store.clone(),
            _ => preparation.store.clone().into_store(),
        };
        self.all.push(preparation);
        store
    }
}

impl<T: Send + 'static> Sequels for Preparations<'_, T> {
    fn has_room(&mut self) -> bool {
        if self.probe.is_none() {
            let (root, pause) = (self.root.clone(), self.pause);
            let probe = move || {
                thread::sleep(pause);
                while !Reserve::has_ample_room(&root) {
                    thread::sleep(PROBE_PERIOD);
                }
            };
            self.probe = thread::Builder::new().spawn(probe).ok();
            self.pause = PAUSE_MAX.min(2 * pause);
        }
        self.probe.take_if(|probe| probe.is_finished()).is_some()
    }

    fn begin(&mut self) -> (Arc<dyn ObjectStore>, Saving) {
        let (preparation, saving) = (self.next)(self.all.len());
        (self.add(preparation), saving)
    }
}

impl<T: Send + 'static> Preparation<T> {
    pub(crate) fn start(
        prepare: impl FnOnce() -> anyhow::Result<(T, Arc<dyn ObjectStore>)> + Send + 'static,
    ) -> Preparation<T> {
        let store = AwaitedStore::default();
        let outcome = store.0.clone();
        let task = spawn_blocking(move || {
            let (folder, store) =
                prepare().inspect_err(|error| _ = outcome.set(Err(format!("{error:#}"))))?;
            _ = outcome.set(Ok(store));
            Ok(folder)
        });
        Preparation { task: maybe_done(task), store }
    }

    async fn finish(mut self) -> anyhow::Result<T> {
        (&mut self.task).await;
        std::pin::Pin::new(&mut self.task).take_output().expect("it has ended")?
    }
}

fn is_disk_trouble(error: &anyhow::Error) -> bool {
    let of_disk = match error.downcast_ref() {
        Some(contrail_spool::Error::Disk(cause)) => Some(cause),
        _ => error.downcast_ref::<io::Error>(),
    };
    of_disk.is_some_and(|cause| {
        use ErrorKind::{FileTooLarge, QuotaExceeded, ReadOnlyFilesystem, StorageFull};
        matches!(cause.kind(), StorageFull | QuotaExceeded | FileTooLarge | ReadOnlyFilesystem)
            || rustix::io::Errno::from_io_error(cause) == Some(rustix::io::Errno::IO)
    })
}
