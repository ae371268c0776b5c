//! Storage daemons that join with no start before it, or at the worst moment.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Read, Write};
use std::os::unix::net::{UnixListener, UnixStream};
use std::process::{Child, Command};
use std::time::Duration;

use contrail_launcher::Role;
use contrail_launcher::testing::TestCluster;
use contrail_settings::{COPIES_ASKED_KEY, COPIES_CONFIRMED_KEY};
use contrail_testkit::open_bug;
use rusty_s3::S3Action;
use serde_json::{Value, json};

use super::{DISKS, OBJECTS, SETTLED_KEY, SIGNATURE_LIFETIME, Store};
use crate::disks::{Snapshot, wipe};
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

pub(super) fn socket_of(pid: u32) -> String {
    format!("/proc/{pid}/cwd/daemon.socket")
}

/// Asks a storage daemon through the socket in its folder.
pub(super) fn tell(pid: u32, request: &Value) -> std::io::Result<String> {
    tell_at(&socket_of(pid), request)
}

pub(super) fn tell_at(socket: &str, request: &Value) -> std::io::Result<String> {
    let mut socket = UnixStream::connect(socket)?;
    socket.write_all(format!("{request}\0").as_bytes())?;
    let mut length = [0; 4];
    socket.read_exact(&mut length)?;
    std::io::read_to_string(socket.take(u32::from_be_bytes(length).into()))
}

/// Listens in the place of the daemon `pid`, whose own socket must have been removed.
fn stand_in_for(pid: u32) -> UnixListener {
    let listener = UnixListener::bind(socket_of(pid)).unwrap();
    listener.set_nonblocking(true).unwrap();
    listener
}

/// Returns the request.
fn reply(mut socket: UnixStream, answer: &Value) -> String {
    let (mut request, answer) = (Vec::new(), answer.to_string());
    let length = u32::try_from(answer.len()).unwrap().to_be_bytes();
    // Either call fails only if the supervisor has given up waiting, and then it asks again.
    let _ = BufReader::new(&socket).read_until(0, &mut request);
    let _ = socket.write_all(&[&length, answer.as_bytes()].concat());
    String::from_utf8(request).unwrap()
}

/// Answers in the place of a daemon that takes itself for active, until it is told to leave its monitor.
fn await_order_to_connect_anew(pid: u32) {
    let listener = stand_in_for(pid);
    let is_order = |socket| {
        let request = reply(socket, &json!({ "state": "active" }));
        assert!(!request.contains("get_latest_osdmap"), "that can block the socket for good");
        request.contains("config set") && request.contains("mon_client_ping_timeout")
    };
    let has_come = || listener.incoming().map_while(Result::ok).any(is_order);
    eventually("the order", || has_come().then_some(()).ok_or(()));
}

impl Store {
    pub(super) fn map(&self) -> Value {
        self.ceph("osd dump", "format=json").parse().unwrap()
    }

    pub(super) fn id_of(&self, name: &str) -> usize {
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
    pub(super) fn admit_without_joining(&self, names: &[&str]) {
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

    pub(super) fn says(&self, name: &str, words: &str) -> bool {
        self.cluster.status(name).unwrap().detail.contains(words)
    }

    /// Whether the daemon has committed such a write itself, and has not yet acknowledged it.
    fn awaits_peers_for_a_write_to_the_index(&self, name: &str) -> bool {
        let answer = tell(self.await_pid(name), &json!({ "prefix": "dump_ops_in_flight" }));
        let answer: Value = answer.unwrap_or_default().parse().unwrap_or_default();
        let mut writes = answer["ops"].as_array().into_iter().flatten().map(Value::to_string);
        writes.any(|write| write.contains(".dir.") && write.contains("op_commit"))
    }

    /// The placement group of the bucket's index, as an argument.
    fn index_group(&self) -> String {
        let place = self.ceph("osd map", "pool=default.rgw.buckets.index object=any format=json");
        format!("pgid={}", place.parse::<Value>().unwrap()["pgid"])
    }

    /// Does what a node does before it acknowledges an upload.
    pub(super) fn have_copies_confirmed(&self) {
        let answer = || eventually("reading", || self.cluster.etcd_get(COPIES_CONFIRMED_KEY));
        let before = answer();
        eventually("asking", || self.cluster.etcd_put(COPIES_ASKED_KEY, ""));
        eventually("an answer", || (answer() != before).then_some(()).ok_or(()));
    }

    /// Stands in for a snapshot of the daemon's memory from before its writes.
    fn make_forget_its_writes(&self, name: &str) {
        tell(self.await_pid(name), &json!({ "prefix": "perf reset", "var": "osd" })).unwrap();
    }

    /// Stands in for a cut between the daemon and its neighbours, while the monitors hear all.
    pub(super) fn make_ignore_heartbeats(&self, name: &str) {
        self.set_option(name, "osd_debug_drop_ping_duration", "1000000");
        self.set_option(name, "osd_debug_drop_ping_probability", "1");
    }

    fn set_option(&self, name: &str, option: &str, value: &str) {
        let request = json!({ "prefix": "config set", "var": option, "val": [value] });
        let answer = tell(self.await_pid(name), &request).unwrap();
        assert!(answer.contains("success"), "{answer}");
    }

    /// Keeps every supervisor from acting, for as long as one that has died in its turn would.
    fn claim_the_turn(&self) {
        let key = format!("contrail/storage/turn/nobody/{}", rand::random::<u64>());
        self.ceph("config-key set", &format!("key={key} val=null"));
    }

    /// Waits until no supervisor has anything left to do for a joining.
    fn await_calm(&self) {
        self.await_settled();
        for name in DISKS {
            self.await_state(name, "noup", true);
            self.await_state(name, "nodown", false);
        }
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

#[test]
fn a_store_that_another_daemon_has_open_is_not_taken_for_damaged() {
    let store = Store::start();
    let mut stray = command_of(store.await_pid("storage-0"));
    store.kill(&["storage-0"]);
    let stray = Unsupervised(stray.stderr(std::process::Stdio::null()).spawn().unwrap());
    let status = || tell(stray.0.id(), &json!({ "prefix": "status" })).unwrap_or_default();
    eventually("an open store", || status().contains("preboot").then_some(()).ok_or(()));
    store.begin_start(&["storage-0"]);
    crate::await_detail(&store.cluster, "storage-0", "another program has");
    drop(stray);
    store.cluster.wait_until_ready("storage-0").unwrap();
    assert_eq!(fs::read_dir(store.cluster.status("storage-0").unwrap().data).unwrap().count(), 1);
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
    // No supervisor may be quick enough to send it back, so only Ceph can protect the writes.
    store.claim_the_turn();
    DISKS[1..3].iter().for_each(|name| store.cluster.pause(name).unwrap());
    store.ceph("osd unset", "key=noup");
    store.ceph("osd in", "ids=0,1,2,3,4");
    let is_held = || store.says("storage-0", WAITING_FOR_WITNESSES);
    let has_joined = || joiners.iter().all(|name| store.says(name, "filling"));
    eventually("joining", || (has_joined() || is_held()).then_some(()).ok_or(()));
    store.claim_the_turn();
    store.ceph("osd unset", "key=nodown");
    store.kill(&DISKS[1..3]);
    store.await_settled_unless(is_held);
    store.cluster.start_roles(&[Role::Storage]).unwrap();
    store.check(0..OBJECTS);
}

/// A sound disk learns of the last write from its peers' logs, and never gets the bytes. All daemons
/// are then killed, and the two disks that got it are spoiled.
fn store_with_a_cut_write(spoil: fn(&TestCluster, &str, &Snapshot)) -> Store {
    // On a slow machine the write may not be cut at the right moment.
    (0..12).find_map(|_| try_to_cut_a_write(spoil)).expect("no write could be cut")
}

fn try_to_cut_a_write(spoil: fn(&TestCluster, &str, &Snapshot)) -> Option<Store> {
    let store = Store::start();
    store.ceph("osd set", "key=noout");
    // Copies move if the fifth daemon joins after the pools are made. The old disks must not show that.
    store.start_and_fill(&DISKS);
    let members = eventually("four daemons for the bucket's index", || {
        let place = store.ceph("osd map", "pool=default.rgw.buckets.index object=any format=json");
        serde_json::from_value::<[usize; 4]>(place.parse::<Value>().unwrap()["up"].take())
    });
    let name_of = |id| *DISKS.iter().find(|name| store.id_of(name) == id).unwrap();
    let [spoiled @ .., sound, absent] = members.map(name_of);
    let old = spoiled.map(|name| Snapshot::take(&store.cluster, name));
    store.start_and_fill(&DISKS);
    store.kill(&[absent]);
    store.write(0..OBJECTS);
    store.ceph("osd set", "key=nodown");
    // A group takes no write once a member has been silent for a lease, which lasts 1.6 s.
    eventually("a write on two disks", || {
        store.cluster.pause(sound).unwrap();
        let name = format!("cut-{}", rand::random::<u64>());
        let url = store.bucket.put_object(Some(&store.credentials), &name).sign(SIGNATURE_LIFETIME);
        let _ = store.http.put(url).body("").timeout(Duration::from_secs(2)).send();
        if spoiled.iter().any(|name| store.awaits_peers_for_a_write_to_the_index(name)) {
            return Ok(());
        }
        store.cluster.resume(sound).unwrap();
        store.write(0..1);
        Err(())
    });
    store.kill(&[sound]);
    // A gateway would repeat the write, and Ceph would copy the object for it in spite of the flag.
    store.kill(&["gateway-0", "gateway-1"]);
    store.ceph("osd set", "key=norecover");
    store.ceph("osd unset", "key=nodown");
    store.cluster.start(sound).unwrap();
    store.await_settled();
    let group: Value = store.ceph("query", &store.index_group()).parse().unwrap();
    let whole = group["info"]["stats"]["avail_no_missing"].as_array().unwrap();
    if whole.contains(&json!(store.id_of(sound).to_string())) {
        return None;
    }
    store.kill(&DISKS);
    old.iter().zip(spoiled).for_each(|(disk, name)| spoil(&store.cluster, name, disk));
    store.ceph("osd unset", "key=norecover");
    Some(store)
}

#[test]
fn a_write_that_reached_only_two_disks_which_return_empty_holds_nothing_up() {
    let store = store_with_a_cut_write(|cluster, name, _| wipe(cluster, name));
    store.begin_start(&DISKS);
    store.cluster.start_roles(&[Role::Gateway]).unwrap();
    store.have_copies_confirmed();
    store.check(0..OBJECTS);
    store.check_listed(0..OBJECTS);
}

#[test]
fn a_write_that_reached_only_two_disks_which_return_old_holds_nothing_up() {
    let store = store_with_a_cut_write(|cluster, name, old| old.restore(cluster, name));
    store.start_and_fill(&DISKS);
    store.check(0..OBJECTS);
    store.write(OBJECTS..2 * OBJECTS);
    store.check_listed(0..2 * OBJECTS);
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

/// No supervisor acts here, as none does in the seconds between two looks at the counts.
#[test]
fn nor_is_it_a_witness_before_a_supervisor_has_looked() {
    open_bug("L100", "the store went on", || {
        let store = Store::start();
        store.write_to_three_disks();
        DISKS[3..].iter().for_each(|name| store.cluster.start(name).unwrap());
        store.await_calm();
        store.have_copies_confirmed();
        // Or a false alarm would leave the store with too few daemons to go on.
        store.ceph("osd set", "key=nodown");
        DISKS.iter().for_each(|name| store.await_state(name, "up", true));
        let others = format!("ids={},{}", store.id_of("storage-1"), store.id_of("storage-2"));
        store.claim_the_turn();
        store.kill(&DISKS[1..3]);
        store.claim_the_turn();
        store.make_forget_its_writes("storage-0");
        store.ceph("osd down", &others);
        store.ceph("osd in", "ids=0,1,2,3,4");
        store.ceph("osd out", &others);
        store.await_settled_unless(|| {
            store.claim_the_turn();
            store.says("storage-0", WAITING_FOR_WITNESSES)
        });
        assert!(store.says("storage-0", WAITING_FOR_WITNESSES), "the store went on");
    });
}

/// Ceph would otherwise copy from it after two seconds, and the supervisors' next look is five away.
#[test]
fn the_loss_of_two_hosts_is_not_hurried_beside_a_daemon_with_an_old_memory() {
    let store = Store::start();
    store.start_and_fill(&DISKS);
    store.write(0..OBJECTS);
    store.have_copies_confirmed();
    store.ceph("osd set", "key=noout");
    store.ceph("osd set", "key=noup");
    store.claim_the_turn();
    store.make_forget_its_writes("storage-0");
    store.kill(&DISKS[1..3]);
    for _ in 0..10 {
        store.claim_the_turn();
        std::thread::sleep(Duration::from_millis(500));
        assert!((0..3).all(|index| store.monitor_has(index, "mon_osd_down_out_interval", "30")));
    }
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

/// Its socket is hidden meanwhile, which stands in for a supervisor that gets no processor.
#[test]
fn a_daemon_taken_for_dead_twice_before_its_supervisor_looked_is_still_a_witness() {
    let store = Store::start();
    store.write_to_three_disks();
    store.kill(&DISKS[1..3]);
    let (id, socket) = (store.id_of("storage-0"), socket_of(store.await_pid("storage-0")));
    let (hidden, gate) = (format!("{socket}.hidden"), format!("flags=noup who=[\"osd.{id}\"]"));
    store.await_state("storage-0", "up", true);
    store.await_state("storage-0", "noup", true);
    store.ceph("osd set", "key=noup");
    store.ceph("osd down", &format!("ids={id}"));
    store.await_state("storage-0", "noup", false);
    fs::rename(&socket, &hidden).unwrap();
    store.ceph("osd unset", "key=noup");
    let is_in_state = |state| {
        let status = tell_at(&hidden, &json!({ "prefix": "status" })).unwrap();
        if status.contains(state) { Ok(()) } else { Err(status) }
    };
    eventually("joining", || {
        store.ceph("osd unset-group", &gate);
        is_in_state("active")
    });
    // It must try monitors until the leading one tells it that it is down.
    let set = |option, value| {
        tell_at(&hidden, &json!({ "prefix": "config set", "var": option, "val": [value] })).unwrap()
    };
    set("mon_client_hunt_parallel", "1");
    set("mon_client_ping_timeout", "0.001");
    eventually("asking to join again", || {
        store.ceph("osd set-group", &gate);
        store.ceph("osd down", &format!("ids={id}"));
        is_in_state("preboot")
    });
    set("mon_client_ping_timeout", "5");
    fs::rename(&hidden, &socket).unwrap();
    store.ceph("osd in", "ids=0,1,2,3,4");
    store.begin_start(&DISKS[3..]);
    store.await_settled_unless(|| store.says("storage-0", WAITING_FOR_WITNESSES));
    assert!(!store.says("storage-0", WAITING_FOR_WITNESSES), "it is no longer believed");
    store.check(0..OBJECTS);
}

/// The monitors tell a daemon that is down only if it happens to speak to the leading one, so here
/// none has a reason to speak.
#[test]
fn daemons_that_are_all_marked_down_at_once_hear_of_it() {
    let store = Store::start();
    store.start_and_fill(&DISKS);
    store.await_calm();
    store.ceph("osd set", "key=nodown");
    let options = ["osd_beacon_report_interval", "osd_heartbeat_grace", "mon_client_ping_timeout"];
    for name in DISKS {
        options.iter().for_each(|option| store.set_option(name, option, "3600"));
    }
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

/// The monitors drop a report about a daemon that is held up, and its neighbours send only one.
#[test]
fn a_daemon_that_falls_silent_while_it_is_held_up_is_marked_down_afterwards() {
    let store = Store::start();
    store.start_and_fill(&DISKS);
    store.await_calm();
    let id = store.id_of("storage-0");
    let hold = format!("flags=nodown who=[\"osd.{id}\"]");
    // Or a supervisor would release it at once.
    store.claim_the_turn();
    store.ceph("osd set-group", &hold);
    let last_down = || store.map()["osds"][id]["down_at"].as_u64();
    let before = last_down();
    let complaints = |name| {
        let log = fs::read_to_string(store.cluster.status(name).unwrap().log).unwrap();
        log.matches(&format!(" osd.{id} since back")).count()
    };
    let earlier = DISKS.map(complaints);
    store.make_ignore_heartbeats("storage-0");
    // A daemon complains once a second, and has sent its report by the second time.
    let has_reported = |index: usize| complaints(DISKS[index]) >= earlier[index] + 2;
    let is_over = || (1..DISKS.len()).all(has_reported) || last_down() > before;
    eventually("the reports", || is_over().then_some(()).ok_or(()));
    store.ceph("osd unset-group", &hold);
    eventually("marking it down", || (last_down() > before).then_some(()).ok_or(()));
}

/// Daemons now and then connect anew by themselves, so the last test passes in the end without this.
#[test]
fn a_supervisor_has_its_daemon_repeat_its_reports_after_a_hold() {
    let store = Store::start();
    store.start_and_fill(&DISKS);
    store.await_calm();
    let hold = format!("flags=nodown who=[\"osd.{}\"]", store.id_of("storage-1"));
    let pid = store.await_pid("storage-0");
    // So the order cannot be given before somebody listens for it.
    fs::remove_file(socket_of(pid)).unwrap();
    store.ceph("osd set-group", &hold);
    store.ceph("osd unset-group", &hold);
    await_order_to_connect_anew(pid);
}

/// The same goes for `daemons_that_are_all_marked_down_at_once_hear_of_it`.
#[test]
fn a_supervisor_has_its_daemon_ask_whether_it_is_down_in_a_way_that_cannot_block() {
    let store = Store::start();
    store.start_and_fill(&DISKS);
    store.await_calm();
    let pid = store.await_pid("storage-0");
    fs::remove_file(socket_of(pid)).unwrap();
    store.ceph("osd set", "key=noup");
    store.ceph("osd down", &format!("ids={}", store.id_of("storage-0")));
    await_order_to_connect_anew(pid);
}

/// The moment between a daemon's look at its gate and its request cannot be forced, so the test
/// answers in its place. The store's flag keeps the real one from joining.
#[test]
fn a_daemon_whose_gate_closed_as_it_asked_to_join_is_let_in_again() {
    let store = Store::start();
    store.start_and_fill(&DISKS);
    store.await_calm();
    let (id, pid) = (store.id_of("storage-0"), store.await_pid("storage-0"));
    store.ceph("osd set", "key=noup");
    fs::remove_file(socket_of(pid)).unwrap();
    store.ceph("osd set-group", &format!("flags=noup who=[\"osd.{id}\"]"));
    store.ceph("osd down", &format!("ids={id}"));
    let listener = stand_in_for(pid);
    let answer = json!({ "state": "booting", "osd": { "op_w": 0, "op_rw": 0, "subop": 0 } });
    eventually("an open gate", || {
        listener.incoming().map_while(Result::ok).for_each(|socket| drop(reply(socket, &answer)));
        let states = store.map()["osds"][id]["state"].take();
        if states.as_array().unwrap().contains(&json!("noup")) { Err(states) } else { Ok(()) }
    });
}
