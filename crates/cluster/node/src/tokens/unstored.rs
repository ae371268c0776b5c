//! The pending revocations that this node has made or seen. Each is an empty file on the node's
//! disk until the store has it, so that it outlasts both a restart and an etcd that goes back.

use std::collections::HashSet;
use std::fs;
use std::path::PathBuf;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use contrail_catalog::Revocation;
use tokio::task::{JoinHandle, spawn_blocking};

pub(super) struct UnstoredRevocations {
    folder: PathBuf,
    revocations: Mutex<HashSet<Revocation>>,
    seen: AtomicU64,
}

impl UnstoredRevocations {
    pub(super) fn open(folder: PathBuf) -> UnstoredRevocations {
        let files = fs::read_dir(&folder).into_iter().flatten().flatten();
        let revocations = files.filter_map(|file| Revocation::parse(file.file_name().to_str()?));
        UnstoredRevocations {
            revocations: Mutex::new(revocations.collect()),
            folder,
            seen: 0.into(),
        }
    }

    pub(super) fn list(&self) -> HashSet<Revocation> {
        self.revocations.lock().unwrap().clone()
    }

    /// It grows with each that is added.
    pub(super) fn seen(&self) -> u64 {
        self.seen.load(SeqCst)
    }

    /// For a new one, gives the write to the disk, which goes on whether it is waited for or not.
    pub(super) fn add(&self, revocation: Revocation) -> Option<JoinHandle<()>> {
        let (folder, path) = (self.folder.clone(), self.path_of(&revocation));
        self.revocations.lock().unwrap().insert(revocation).then(|| {
            self.seen.fetch_add(1, SeqCst);
            spawn_blocking(move || {
                let write = || contrail_settings::write_private(&path, &[]);
                if let Err(error) = fs::create_dir_all(folder).and_then(|()| write()) {
                    tracing::warn!(%error, "this node's disk has not taken a pending revocation");
                }
            })
        })
    }

    /// A file that stays is only stored once more after the next start.
    pub(super) fn remove(&self, revocation: &Revocation) {
        let path = self.path_of(revocation);
        self.revocations.lock().unwrap().remove(revocation);
        spawn_blocking(|| fs::remove_file(path));
    }

    fn path_of(&self, revocation: &Revocation) -> PathBuf {
        self.folder.join(revocation.to_string())
    }
}
