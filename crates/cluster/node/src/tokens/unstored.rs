//! The revocations that this node has made while the store was away. Each is an empty file on the node's
//! disk until the store has it, so that it outlasts both a restart and an etcd that goes back.

use std::collections::HashSet;
use std::fs;
use std::path::PathBuf;
use std::sync::Mutex;
use std::time::Duration;

use contrail_catalog::{Catalog, Revocation};
use tokio::time::{sleep, timeout};

const STORING_INTERVAL: Duration = Duration::from_secs(1);
/// A node works without its disk, and the reply says that the revocation is not safe in any case.
const DISK_PATIENCE: Duration = Duration::from_secs(2);

pub(super) struct UnstoredRevocations {
    folder: PathBuf,
    revocations: Mutex<HashSet<Revocation>>,
}

impl UnstoredRevocations {
    pub(super) fn open(folder: PathBuf) -> UnstoredRevocations {
        let files = fs::read_dir(&folder).into_iter().flatten().flatten();
        let revocations = files.filter_map(|file| Revocation::parse(file.file_name().to_str()?));
        UnstoredRevocations { revocations: Mutex::new(revocations.collect()), folder }
    }

    pub(super) fn list(&self) -> HashSet<Revocation> {
        self.revocations.lock().unwrap().clone()
    }

    pub(super) async fn add(&self, revocation: Revocation) {
        let (folder, path) = (self.folder.clone(), self.path_of(&revocation));
        self.revocations.lock().unwrap().insert(revocation);
        let write = tokio::task::spawn_blocking(move || {
            fs::create_dir_all(folder).and_then(|()| contrail_settings::write_private(&path, &[]))
        });
        if !matches!(timeout(DISK_PATIENCE, write).await, Ok(Ok(Ok(())))) {
            tracing::warn!("this node's disk has not taken a pending revocation");
        }
    }

    /// Never returns.
    pub(super) async fn keep_storing(&self, catalog: &Catalog) {
        loop {
            for revocation in self.list() {
                if catalog.store_revocation(&revocation).await.is_ok() {
                    self.revocations.lock().unwrap().remove(&revocation);
                    // A file that stays is only stored once more after the next start.
                    _ = tokio::fs::remove_file(self.path_of(&revocation)).await;
                }
            }
            sleep(STORING_INTERVAL).await;
        }
    }

    fn path_of(&self, revocation: &Revocation) -> PathBuf {
        self.folder.join(revocation.to_string())
    }
}
