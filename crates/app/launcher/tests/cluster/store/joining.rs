//! Storage daemons that join with no start before it, or at the worst moment.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::os::unix::net::UnixStream;
use std::process::{Child, Command};

use contrail_launcher::Role;
use contrail_settings::{COPIES_ASKED_KEY, COPIES_CONFIRMED_KEY};
use serde_json::{Value, json};

use super::{DISKS, OBJECTS, SETTLED_KEY, Store};
use crate::disks::Snapshot;
use crate::eventually;

const WAITING_FOR_WITNESSES: &str = "storage-1, storage-2 may hold writes";

/// A daemon that no supervisor has started. Dropping it kills it.
struct Unsupervised(Child);

impl Drop for Unsupervised {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// What starts the running process `pid` again.
fn command_of(pid: u32) -> Command {
    let line = fs::read_to_string(format!("/proc/{pid}/cmdline")).unwrap();
    let mut words = line.split_terminator('\0');
    let mut command = Command::new(words.next().unwrap());
    command.args(words).current_dir(fs::read_link(format!("/proc/{pid}/cwd")).unwrap());
    command
}

/// Asks a storage daemon through the socket in its folder.
fn tell(pid: u32, request: &Value) -> std::io::Result<String> {
    let mut socket = UnixStream::connect(format!("/proc/{pid}/cwd/daemon.socket"))?;
    socket.write_all(format!("{request}\0").as_bytes())?;
    let mut length = [0; 4];
    socket.read_exact(&mut length)?;
    std::io::read_to_string(socket.take(u32::from_be_bytes(length).into()))
}

impl Store {
    fn map(&self) -> Value {
        self.ceph("osd dump", "format=json").parse().unwrap()
    }

    fn id_of(&self, name: &str) -> usize {
        let tree: Value = self.ceph("osd tree", "format=json").parse().unwrap();
        let host = tree["nodes"].as_array().unwrap().iter().find(|node| node["name"] == name);
        host.unwrap()["children"][0].as_u64().unwrap() as usize
    }

    /// Waits until the map does or does not give the daemon of `name` a state, such as `up`.
    fn await_state(&self, name: &str, state: &str, is_wanted: bool) {
        let id = self.id_of(name);
        eventually(state, || {
            let states = self.map()["osds"][id]["state"].take();
            let has_it = states.as_array().unwrap().contains(&json!(state));
            if has_it == is_wanted { Ok(()) } else { Err(states) }
        });
    }

    /// Returns once only the whole store's flag `noup` keeps the daemons from joining. It also
    /// leaves `nodown` set, so that no false alarm lasts.
    fn admit_without_joining(&self, names: &[&str]) {
        self.ceph("osd set", "key=nodown");
        self.ceph("osd set", "key=noup");
        self.begin_start(names);
        for name in names {
            let pid = self.await_pid(name);
            eventually("booting", || match tell(pid, &json!({ "prefix": "status" })) {
                Ok(status) if status.contains("preboot") => Ok(()),
                status => Err(status),
            });
            self.await_state(name, "noup", false);
        }
    }

    /// Waits until the store has gone on, after which an old disk has done its harm, or `is_held`.
    fn await_settled_unless(&self, is_held: impl Fn() -> bool) {
        let now = self.map()["epoch"].as_u64();
        eventually("a decision", || match self.ceph("config-key get", SETTLED_KEY).parse().ok() {
            settled if settled >= now || is_held() => Ok(()),
            settled => Err(settled),
        });
    }

    fn says(&self, name: &str, words: &str) -> bool {
        self.cluster.status(name).unwrap().detail.contains(words)
    }

    /// Does what a node does before it acknowledges an upload.
    fn have_copies_confirmed(&self) {
        let answer = || eventually("reading", || self.cluster.etcd_get(COPIES_CONFIRMED_KEY));
        let before = answer();
        eventually("asking", || self.cluster.etcd_put(COPIES_ASKED_KEY, ""));
        eventually("an answer", || (answer() != before).then_some(()).ok_or(()));
    }

    /// Stands in for a snapshot of the daemon's memory from before its writes.
    fn make_forget_its_writes(&self, name: &str) {
        tell(self.await_pid(name), &json!({ "prefix": "perf reset", "var": "osd" })).unwrap();
    }
}

/// A machine that is resumed from a snapshot of its memory has a daemon that joins unasked.
#[test]
fn a_daemon_that_joins_on_an_old_disk_without_a_start_undoes_no_write() {
    let store = Store::start();
    let old = Snapshot::take(&store.cluster, "storage-0");
    store.write_to_three_disks();
    let mut resume = command_of(store.await_pid("storage-0"));
    store.kill(&DISKS);
    old.restore(&store.cluster, "storage-0");
    let log = tempfile::NamedTempFile::new().unwrap();
    let resumed = Unsupervised(resume.stderr(File::create(&log).unwrap()).spawn().unwrap());
    store.ceph("osd in", "ids=0,1,2,3,4");
    store.begin_start(&DISKS[3..]);
    store.await_settled_unless(|| {
        fs::read_to_string(&log).unwrap().contains("NOUP flag is set")
            && DISKS[3..].iter().all(|name| store.says(name, WAITING_FOR_WITNESSES))
    });
    drop(resumed);
    store.cluster.start_roles(&[Role::Storage]).unwrap();
    store.check(0..OBJECTS);
}

/// The witnesses stand still, so the old disk joins before anybody can know that they are gone.
#[test]
fn an_old_disk_whose_fellow_witnesses_die_as_it_joins_undoes_no_write() {
    let store = Store::start();
    let old = Snapshot::take(&store.cluster, "storage-0");
    store.write_to_three_disks();
    store.kill(&["storage-0"]);
    old.restore(&store.cluster, "storage-0");
    let joiners = ["storage-0", "storage-3", "storage-4"];
    store.admit_without_joining(&joiners);
    DISKS[1..3].iter().for_each(|name| store.cluster.pause(name).unwrap());
    store.ceph("osd unset", "key=noup");
    store.ceph("osd in", "ids=0,1,2,3,4");
    let is_held = || store.says("storage-0", WAITING_FOR_WITNESSES);
    let has_joined = || joiners.iter().all(|name| store.says(name, "filling"));
    eventually("joining", || (has_joined() || is_held()).then_some(()).ok_or(()));
    store.ceph("osd unset", "key=nodown");
    store.kill(&DISKS[1..3]);
    store.await_settled_unless(is_held);
    store.cluster.start_roles(&[Role::Storage]).unwrap();
    store.check(0..OBJECTS);
}

/// The monitors still list it as up, since it was not away for long.
#[test]
fn a_daemon_that_runs_on_with_an_old_memory_is_no_witness() {
    let store = Store::start();
    store.write_to_three_disks();
    store.have_copies_confirmed();
    store.kill(&DISKS[1..3]);
    store.make_forget_its_writes("storage-0");
    store.ceph("osd in", "ids=0,1,2,3,4");
    store.begin_start(&DISKS[3..]);
    store.await_settled_unless(|| store.says("storage-0", WAITING_FOR_WITNESSES));
    assert!(store.says("storage-0", WAITING_FOR_WITNESSES), "the store went on");
    store.start_and_fill(&DISKS);
    store.check(0..OBJECTS);
}

#[test]
fn a_daemon_that_was_only_taken_for_dead_is_still_a_witness() {
    let store = Store::start();
    store.write_to_three_disks();
    store.have_copies_confirmed();
    store.kill(&DISKS[1..3]);
    for _ in 0..2 {
        store.ceph("osd down", &format!("ids={}", store.id_of("storage-0")));
        store.await_state("storage-0", "up", true);
    }
    store.ceph("osd in", "ids=0,1,2,3,4");
    DISKS[3..].iter().for_each(|name| store.cluster.start(name).unwrap());
    store.check(0..OBJECTS);
}

/// Only the leading monitor would tell a daemon that is down, and none is connected to it.
#[test]
fn daemons_that_are_all_marked_down_at_once_hear_of_it() {
    let store = Store::start();
    store.start_and_fill(&DISKS);
    store.kill(&["monitor-0"]);
    eventually("all to find other monitors", || {
        let sessions = ["monitor-1", "monitor-2"].map(|name| {
            tell(store.await_pid(name), &json!({ "prefix": "sessions" })).unwrap_or_default()
        });
        let has_found = |id| sessions.concat().contains(&format!("\"osd.{id}\""));
        (0..DISKS.len()).all(has_found).then_some(()).ok_or(())
    });
    store.cluster.start("monitor-0").unwrap();
    store.await_settled();
    store.ceph("osd down", "ids=0,1,2,3,4");
    DISKS.iter().for_each(|name| store.await_state(name, "up", true));
    store.write(0..OBJECTS);
}

/// Its supervisor dies with it, while its witnesses are held up and it may still join.
#[test]
fn a_joining_that_is_cut_short_leaves_no_daemon_held_up() {
    let store = Store::start();
    store.write_to_three_disks();
    store.kill(&["storage-0"]);
    store.admit_without_joining(&["storage-0"]);
    store.await_state("storage-1", "nodown", true);
    store.kill(&["storage-0"]);
    store.await_state("storage-0", "noup", true);
    store.await_state("storage-1", "nodown", false);
}
