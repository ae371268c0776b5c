//! What can happen to a process's disk.

use std::fs;
use std::io::Read;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use contrail_launcher::testing::TestCluster;
use rand::prelude::*;
use tempfile::TempDir;

use crate::eventually;

/// A copy of a running process's disk, as a snapshot of its machine would hold it.
pub(crate) struct Snapshot(TempDir);

impl Snapshot {
    pub(crate) fn take(cluster: &TestCluster, name: &str) -> Snapshot {
        let snapshot = Snapshot(tempfile::tempdir().unwrap());
        cluster.pause(name).unwrap();
        // The supervisor runs on, and may remove an earlier store in the middle of the copy.
        eventually("copying", || copy(&cluster.status(name).unwrap().data, snapshot.0.path()));
        cluster.resume(name).unwrap();
        snapshot
    }

    pub(crate) fn restore(&self, cluster: &TestCluster, name: &str) {
        wipe(cluster, name);
        copy(self.0.path(), &cluster.status(name).unwrap().data).unwrap();
    }
}

pub(crate) fn etcd_database(cluster: &TestCluster, name: &str) -> PathBuf {
    let stores = fs::read_dir(cluster.status(name).unwrap().data).unwrap();
    let mut paths = stores.map(|store| store.unwrap().path().join("etcd/member/snap/db"));
    paths.find(|path| path.exists()).unwrap()
}

pub(crate) fn wipe(cluster: &TestCluster, name: &str) {
    fs::remove_dir_all(cluster.status(name).unwrap().data).unwrap();
}

/// Replaces text in what a stopped guard has written down about its stores.
pub(crate) fn edit_notes(cluster: &TestCluster, name: &str, old: &str, new: &str) {
    let data = cluster.status(name).unwrap().data;
    let started = fs::read_dir(&data).unwrap().map(|it| it.unwrap().path().join("started.toml"));
    for note in started.chain([data.join("current.toml")]).filter(|note| note.exists()) {
        let text = fs::read_to_string(&note).unwrap();
        assert!(text.contains(old), "{text}");
        fs::write(note, text.replace(old, new)).unwrap();
    }
}

/// Overwrites the start of every file but the launcher's own notes, which is the harder case: the
/// disk still looks as if it held a store.
pub(crate) fn damage(cluster: &TestCluster, name: &str) {
    for file in files(cluster, name).iter().filter(|file| file.metadata().unwrap().len() > 1024) {
        file.write_all_at(&[0xa5; 16384], 0).unwrap();
    }
}

/// Flips a few bits in every file, the launcher's own notes included.
pub(crate) fn flip_bits(cluster: &TestCluster, name: &str, random: &mut StdRng) {
    for mut file in files(cluster, name) {
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes).unwrap();
        let written = bytes.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1);
        for _ in 0..written.min(3) {
            let place = random.random_range(0..written);
            file.write_all_at(&[bytes[place] ^ 1 << random.random_range(0..8)], place as u64)
                .unwrap();
        }
    }
}

fn files(cluster: &TestCluster, name: &str) -> Vec<fs::File> {
    let (mut folders, mut files) = (vec![cluster.status(name).unwrap().data], Vec::new());
    while let Some(folder) = folders.pop() {
        for path in fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()) {
            match path.is_dir() {
                true => folders.push(path),
                false => files.push(fs::File::options().read(true).write(true).open(path).unwrap()),
            }
        }
    }
    files
}

fn copy(from: &Path, to: &Path) -> Result<(), std::process::ExitStatus> {
    let status = Command::new("cp").args(["-aT", "--sparse=always"]).arg(from).arg(to).status();
    let status = status.unwrap();
    if status.success() { Ok(()) } else { Err(status) }
}
