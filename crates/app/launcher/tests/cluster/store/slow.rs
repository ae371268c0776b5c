//! Storage daemons that hold writes up, by being slow or by being lost together.

use std::time::Duration;

use contrail_launcher::State;
use serde_json::Value;

use super::{DISKS, OBJECTS, Store};
use crate::eventually;

impl Store {
    pub(super) fn await_status(&self, name: &str, state: State) {
        eventually(name, || {
            let status = self.cluster.status(name).unwrap();
            if status.state == state { Ok(()) } else { Err(status.to_string()) }
        });
    }

    /// How many daemons the map has `up`, or `in`.
    pub(super) fn count(&self, what: &str) -> u64 {
        let figures: Value = self.ceph("osd stat", "format=json").parse().unwrap();
        figures[format!("num_{what}_osds")].as_u64().unwrap()
    }

    pub(super) fn await_count(&self, what: &str, count: u64) {
        eventually(what, || (self.count(what) == count).then_some(()).ok_or(()));
    }

    pub(super) fn logs_of_monitors(&self) -> String {
        let log = |index| self.cluster.status(&format!("monitor-{index}")).unwrap().log;
        (0..3).map(|index| std::fs::read_to_string(log(index)).unwrap()).collect()
    }

    fn sidelinings(&self) -> usize {
        self.logs_of_monitors().matches("is sidelined").count()
    }
}

#[test]
fn a_slow_storage_daemon_is_sidelined_until_another_is_lost_or_it_is_well() {
    let store = Store::start();
    store.start_and_fill(&DISKS);
    let slowdown = store.cluster.slow_down("storage-2").unwrap();
    store.await_status("storage-2", State::Slow);
    store.write(0..OBJECTS);

    // Three daemons are left, so the slow one is the only copy to spare.
    store.ceph("osd set", "key=noout");
    store.kill(&["storage-0"]);
    store.await_status("storage-2", State::Ready);
    store.write(OBJECTS..OBJECTS + 8);

    store.cluster.start("storage-0").unwrap();
    store.await_status("storage-2", State::Slow);
    drop(slowdown);
    store.start_and_fill(&DISKS);
    store.await_count("up", 5);
    store.check(0..OBJECTS + 8);
}

#[test]
fn no_storage_daemon_is_sidelined_when_all_are_slow_or_its_copy_is_the_third() {
    /// Several times what it takes to sideline one.
    const WATCH: Duration = Duration::from_secs(15);
    let store = Store::start();
    store.start_and_fill(&DISKS);
    store.write(0..OBJECTS);
    // On a busy machine one may have been truly slower than its peers by now.
    store.start_and_fill(&DISKS);
    let before = store.sidelinings();
    let slowdowns = DISKS.map(|name| store.cluster.slow_down(name).unwrap());
    std::thread::sleep(WATCH);
    assert_eq!(store.sidelinings(), before);

    store.ceph("osd set", "key=noout");
    let [first, others @ .., _last] = slowdowns;
    drop(first);
    store.kill(&["storage-0"]);
    store.await_count("up", 4);
    drop(others);
    std::thread::sleep(WATCH);
    assert_eq!(store.sidelinings(), before);
    store.check(0..8);
}

/// The log says after how long Ceph gave a daemon up, which it usually does after 30 s.
#[test]
fn the_objects_of_two_lost_storage_hosts_are_copied_at_once_and_the_hosts_are_taken_back() {
    let store = Store::start();
    store.start_and_fill(&DISKS);
    store.write(0..OBJECTS);
    // On a busy machine one may have been out of service by now.
    store.start_and_fill(&DISKS);
    let (before, ids) = (store.logs_of_monitors(), [3, 4].map(|index| store.id_of(DISKS[index])));
    store.kill(&DISKS[3..]);
    store.await_count("in", 3);
    for words in ids.map(|id| format!("osd.{id} out (has been down for ")) {
        let seconds: u32 = eventually("the log tells of it", || {
            let log = store.logs_of_monitors();
            let line = log.lines().find(|line| line.contains(&words) && !before.contains(line));
            line.and_then(|line| line.split_once(&words)?.1.split(' ').next()?.parse().ok())
                .ok_or(())
        });
        assert!(seconds < 30, "{words}{seconds} seconds)");
    }
    let given_up = |log: &str| log.matches("has been down for ").count();
    assert_eq!(given_up(&store.logs_of_monitors()), given_up(&before) + 2);
    store.write(OBJECTS..2 * OBJECTS);
    store.start_and_fill(&DISKS);
    store.await_count("in", 5);
    store.check(0..2 * OBJECTS);
}
