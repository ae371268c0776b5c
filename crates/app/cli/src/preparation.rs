//! The making of a recorder's folder, which must not keep its service from starting if the disk hangs.

use std::{sync::Arc, time::Duration};

use contrail_recording::WholeObjects;
use contrail_spool::AwaitedStore;
use object_store::ObjectStore;
use tokio::{
    task::{JoinHandle, spawn_blocking},
    time::timeout,
};

use crate::progress::say_later;

/// Until then the guest waits, so that a folder that is wrongly chosen is refused before anybody is served.
const PATIENCE: Duration = Duration::from_secs(10);

/// `T` is what keeps the folder.
pub(crate) struct Preparation<T> {
    task: JoinHandle<anyhow::Result<T>>,
    store: AwaitedStore,
}

impl<T: Send + 'static> Preparation<T> {
    /// Gives only an error that comes soon. A later one fails the recorder's writes.
    pub(crate) async fn start(
        prepare: impl FnOnce() -> anyhow::Result<(T, Arc<dyn ObjectStore>)> + Send + 'static,
    ) -> anyhow::Result<Preparation<T>> {
        let store = AwaitedStore::default();
        let outcome = store.0.clone();
        let task = spawn_blocking(move || {
            let (folder, store) =
                prepare().inspect_err(|error| _ = outcome.set(Err(format!("{error:#}"))))?;
            _ = outcome.set(Ok(store));
            Ok(folder)
        });
        match timeout(PATIENCE, store.0.wait()).await {
            Ok(Ok(_)) => {}
            Ok(Err(_)) => return Err(task.await?.err().expect("it has failed")),
            Err(_) => say_later(format!(
                "warning: the disk has not answered in {PATIENCE:?}. The run begins, and waits in memory"
            )),
        }
        Ok(Preparation { task, store })
    }

    pub(crate) fn store(&self) -> Arc<dyn ObjectStore> {
        match self.store.0.get() {
            Some(Ok(store)) => store.clone(),
            _ => self.store.clone().into_store(),
        }
    }

    pub(crate) async fn finish(self) -> anyhow::Result<T> {
        self.task.await?
    }
}
