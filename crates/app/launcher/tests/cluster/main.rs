//! Real etcd and Ceph under faults.

mod disks;
mod disposable;
mod five_members;
mod preparing;
mod rejoin;
mod slow_leader;
mod store;

use std::time::{Duration, Instant};

/// Only a test that is going to fail waits this long.
const PATIENCE: Duration = Duration::from_secs(240);

fn eventually<T, E: std::fmt::Debug>(what: &str, mut attempt: impl FnMut() -> Result<T, E>) -> T {
    let deadline = Instant::now() + PATIENCE;
    loop {
        match attempt() {
            Ok(value) => return value,
            Err(error) => assert!(Instant::now() < deadline, "{what}: {error:?}"),
        }
        std::thread::sleep(Duration::from_millis(100));
    }
}

/// Waits until the supervisor of `name` says something that contains `words`.
fn await_detail(cluster: &contrail_launcher::testing::TestCluster, name: &str, words: &str) {
    eventually(words, || {
        let status = cluster.status(name).unwrap();
        if status.detail.contains(words) { Ok(()) } else { Err(status.detail) }
    });
}
