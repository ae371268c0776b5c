//! The whole store, through S3.

mod joining;
mod last_copies;
mod new_disks;
mod outages;
mod slow;
mod starved;
mod unequal;

use std::fs;
use std::time::Duration;

use contrail_launcher::testing::TestCluster;
use contrail_launcher::{Role, State};
use contrail_settings::ATTESTED_COPIES_KEY;
use rand::prelude::*;
use reqwest::blocking::Client;
use rusty_s3::{Bucket, Credentials, S3Action, UrlStyle};

use crate::disks::{Snapshot, damage, wipe};
use crate::{await_detail, eventually};

const OBJECTS: u64 = 64;
const OBJECT_BYTES: usize = 100_000;
const SIGNATURE_LIFETIME: Duration = Duration::from_secs(600);
const ROLES: [Role; 4] = [Role::Etcd, Role::Monitor, Role::Storage, Role::Gateway];
const DISKS: [&str; 5] = ["storage-0", "storage-1", "storage-2", "storage-3", "storage-4"];
const SETTLED_KEY: &str = "key=contrail/storage/settled";

struct Store {
    cluster: TestCluster,
    http: Client,
    bucket: Bucket,
    credentials: Credentials,
}

impl Store {
    fn start() -> Store {
        let cluster = TestCluster::etcd_and_store(1).unwrap();
        let store = cluster.node_settings(0).unwrap().store;
        let authority = reqwest::Certificate::from_pem(&std::fs::read(store.ca.unwrap()).unwrap());
        let http = Client::builder().no_proxy().tls_certs_only([authority.unwrap()]);
        let url = store.endpoints[0].parse().unwrap();
        Store {
            cluster,
            http: http.build().unwrap(),
            bucket: Bucket::new(url, UrlStyle::Path, store.bucket, store.region).unwrap(),
            credentials: Credentials::new(store.access_key, store.secret_key.reveal()),
        }
    }

    fn write(&self, numbers: std::ops::Range<u64>) {
        for number in numbers {
            let name = number.to_string();
            let url =
                self.bucket.put_object(Some(&self.credentials), &name).sign(SIGNATURE_LIFETIME);
            let put =
                || self.http.put(url.clone()).body(content(number)).send()?.error_for_status();
            eventually("writing", put);
        }
    }

    /// A read may fail for a while, but must never say that an object is not there.
    fn check(&self, numbers: std::ops::Range<u64>) {
        for number in numbers {
            let name = number.to_string();
            let url =
                self.bucket.get_object(Some(&self.credentials), &name).sign(SIGNATURE_LIFETIME);
            let response = eventually("reading", || self.http.get(url.clone()).send());
            assert!(response.error_for_status().unwrap().bytes().unwrap() == content(number));
        }
    }

    fn list(&self) -> String {
        let url = self.bucket.list_objects_v2(Some(&self.credentials)).sign(SIGNATURE_LIFETIME);
        eventually("listing", || self.http.get(url.clone()).send()?.error_for_status()?.text())
    }

    fn check_listed(&self, mut numbers: std::ops::Range<u64>) {
        let list = self.list();
        assert!(numbers.all(|number| list.contains(&format!("<Key>{number}</Key>"))), "{list}");
    }

    fn start_and_fill(&self, names: &[&str]) {
        self.cluster.start_roles(&ROLES).unwrap();
        for name in names {
            eventually("filling", || {
                let status = self.cluster.status(name).unwrap();
                if status.pid.is_some() && status.detail.is_empty() {
                    Ok(())
                } else {
                    Err(status.detail)
                }
            });
        }
    }

    fn ceph(&self, command: &str, arguments: &str) -> String {
        let arguments: Vec<_> = arguments.split(' ').map(str::to_owned).collect();
        eventually(command, || self.cluster.ceph(command, &arguments))
    }

    fn kill(&self, names: &[&str]) {
        names.iter().for_each(|name| self.cluster.kill(name).unwrap());
    }

    fn begin_start(&self, names: &[&str]) {
        names.iter().for_each(|name| self.cluster.begin_start(name).unwrap());
    }

    /// Returns once the daemons are admitted. They join when the flag `noup` is unset.
    fn begin_start_without_joining(&self, names: &[&str]) {
        self.admit_without_joining(names);
        self.ceph("osd unset", "key=nodown");
    }

    /// Leaves each object on three of the other four disks, and all daemons down.
    fn write_without_storage_3_and_stop(&self) {
        self.ceph("osd set", "key=noout");
        self.kill(&["storage-3"]);
        self.write(0..OBJECTS);
        self.kill(&DISKS);
    }

    /// Leaves each object on just the first three disks, the others down, and storage-0 running.
    fn write_to_three_disks(&self) {
        self.start_and_fill(&DISKS);
        self.kill(&DISKS[3..]);
        let tree: serde_json::Value = self.ceph("osd tree", "format=json").parse().unwrap();
        for name in &DISKS[3..] {
            let host = tree["nodes"].as_array().unwrap().iter().find(|node| node["name"] == *name);
            self.ceph("osd out", &format!("ids={}", host.unwrap()["children"][0]));
        }
        self.write(0..OBJECTS);
        self.await_settled();
    }

    fn await_map(&self, what: &str, holds: impl Fn(&str) -> bool) {
        eventually(what, || holds(&self.ceph("osd dump", "format=json")).then_some(()).ok_or(()));
    }

    /// Waits until a supervisor has noted that every placement group is active.
    fn await_settled(&self) {
        let map: serde_json::Value = self.ceph("osd stat", "format=json").parse().unwrap();
        let now = map["epoch"].as_u64();
        eventually("settling", || match self.ceph("config-key get", SETTLED_KEY).parse().ok() {
            settled if settled >= now => Ok(()),
            settled => Err(settled),
        });
    }

    fn await_pid(&self, name: &str) -> u32 {
        eventually("a daemon", || self.cluster.status(name).unwrap().pid.ok_or(()))
    }

    /// Lowering Ceph's limits stands in for filling the disks.
    fn fill_to_cephs_limit(&self) {
        self.ceph("osd set-nearfull-ratio", "ratio=0.0001");
        self.ceph("osd set-backfillfull-ratio", "ratio=0.0001");
        self.ceph("osd set-full-ratio", "ratio=0.0001");
        self.await_map("recovery stops", |map| map.contains("norecover"));
    }

    fn await_attested(&self, copies: &str) {
        eventually("the attestation", || match self.cluster.etcd_get(ATTESTED_COPIES_KEY) {
            Ok(Some(attested)) if attested == copies => Ok(()),
            other => Err(other),
        });
    }
}

fn content(number: u64) -> Vec<u8> {
    StdRng::seed_from_u64(number).random_iter().take(OBJECT_BYTES).collect()
}

/// By the end no disk is left that took part in a write, so every byte read has been copied anew.
#[test]
fn wiped_and_damaged_storage_daemons_are_rebuilt_and_refilled() {
    let store = Store::start();
    store.write(0..OBJECTS);
    let turns: [&[&str]; 3] =
        [&["storage-0", "storage-1"], &["storage-2", "storage-3"], &["storage-4"]];
    for names in turns {
        for (name, spoil) in names.iter().zip([wipe, damage]) {
            store.cluster.kill(name).unwrap();
            spoil(&store.cluster, name);
        }
        store.start_and_fill(names);
    }
    store.check(0..OBJECTS);
}

#[test]
fn everything_comes_back_after_all_die_at_once_with_one_old_disk_of_each_kind() {
    let store = Store::start();
    let spoiled = ["etcd-0", "monitor-0", "storage-0"];
    let old = spoiled.map(|name| Snapshot::take(&store.cluster, name));
    store.write(0..OBJECTS);
    eventually("writing", || store.cluster.etcd_put("key", "saved"));
    store.cluster.kill_all().unwrap();
    old.iter().zip(spoiled).for_each(|(disk, name)| disk.restore(&store.cluster, name));
    store.cluster.start_roles(&ROLES).unwrap();
    store.check(0..OBJECTS);
    store.write(OBJECTS..2 * OBJECTS);
    assert_eq!(eventually("reading", || store.cluster.etcd_get("key")).unwrap(), "saved");
}

/// A fifth of the objects are on just the two old disks and the late one.
#[test]
fn two_old_disks_cannot_undo_the_writes_of_a_sound_one_that_is_late() {
    let store = Store::start();
    let spoiled = ["storage-0", "storage-1"];
    let old = spoiled.map(|name| Snapshot::take(&store.cluster, name));
    store.start_and_fill(&DISKS);
    store.write_without_storage_3_and_stop();
    old.iter().zip(spoiled).for_each(|(disk, name)| disk.restore(&store.cluster, name));
    store.begin_start(&["storage-0", "storage-1", "storage-3", "storage-4"]);
    let serves = eventually("a decision", || match store.cluster.status("storage-0").unwrap() {
        status if status.state == State::Ready => Ok(true),
        status if status.detail.contains("hosts: storage-2 may hold writes") => Ok(false),
        status => Err(status.detail),
    });
    if serves {
        store.write(OBJECTS..2 * OBJECTS);
    }
    store.start_and_fill(&DISKS);
    store.check(0..OBJECTS);
}

#[test]
fn a_daemon_whose_fellow_witnesses_die_while_it_starts_goes_back_to_waiting() {
    let store = Store::start();
    let old = Snapshot::take(&store.cluster, "storage-0");
    store.start_and_fill(&DISKS);
    store.ceph("osd set", "key=noout");
    store.kill(&["storage-3"]);
    store.write(0..OBJECTS);
    store.kill(&["storage-0"]);
    old.restore(&store.cluster, "storage-0");
    store.begin_start_without_joining(&["storage-0"]);
    store.kill(&["storage-1", "storage-2"]);
    store.ceph("osd unset", "key=noup");
    store.begin_start(&["storage-3"]);
    await_detail(&store.cluster, "storage-0", "storage-1, storage-2 may hold writes");
    store.start_and_fill(&DISKS);
    store.check(0..OBJECTS);
}

/// With the two that were away, the old disk could serve the moment that it joins.
#[test]
fn an_old_disk_does_not_join_once_its_fellow_witnesses_have_died() {
    let store = Store::start();
    let old = Snapshot::take(&store.cluster, "storage-0");
    store.write_to_three_disks();
    store.kill(&["storage-0"]);
    old.restore(&store.cluster, "storage-0");
    store.begin_start_without_joining(&["storage-0", "storage-3", "storage-4"]);
    store.kill(&["storage-1", "storage-2"]);
    await_detail(&store.cluster, "storage-0", "storage-1, storage-2 may hold writes");
    store.ceph("osd unset", "key=noup");
    store.ceph("osd in", "ids=0,1,2,3,4");
    store.start_and_fill(&DISKS);
    store.check(0..OBJECTS);
}

/// It waits for the others to hold its objects, so they must not wait for it.
#[test]
fn nobody_waits_for_a_disk_that_no_longer_says_whose_it_is() {
    let store = Store::start();
    store.write_without_storage_3_and_stop();
    let data = store.cluster.status("storage-0").unwrap().data;
    fs::write(data.join("store/identity.toml"), [0xa5; 64]).unwrap();
    store.start_and_fill(&DISKS);
    store.check(0..OBJECTS);
}

/// Monitors of an earlier version never note that the store has gone on without a host. Nor does
/// a leading monitor whose guard lags.
#[test]
fn a_daemon_joins_a_store_that_serves_without_waiting_for_a_host_that_has_left() {
    let store = Store::start();
    store.start_and_fill(&DISKS);
    store.kill(&["storage-3"]);
    store.write(0..OBJECTS);
    store.start_and_fill(&DISKS);
    store.kill(&["storage-0"]);
    store.start_and_fill(&DISKS);
    store.kill(&["storage-4", "monitor-0"]);
    store.cluster.begin_start_with_lagging_guard("monitor-0").unwrap();
    await_detail(&store.cluster, "monitor-0", "in a quorum");
    store.kill(&["storage-1"]);
    store.ceph("config-key rm", SETTLED_KEY);
    store.cluster.start("storage-1").unwrap();
    store.check(0..OBJECTS);
}

#[test]
fn the_first_monitor_does_its_upkeep_after_a_start_with_three_storage_daemons() {
    let store = Store::start();
    store.write_to_three_disks();
    store.kill(&["monitor-0"]);
    store.cluster.start("monitor-0").unwrap();
    store.fill_to_cephs_limit();
}

#[test]
fn an_operator_can_give_up_a_storage_host_that_the_others_wait_for() {
    let store = Store::start();
    store.write_without_storage_3_and_stop();
    let present = ["storage-0", "storage-1", "storage-3", "storage-4"];
    store.begin_start(&present);
    await_detail(&store.cluster, "storage-0", "hosts: storage-2 may hold writes");
    eventually("accepting", || store.cluster.accept_loss("storage-0"));
    present.iter().for_each(|name| store.cluster.wait_until_ready(name).unwrap());
    store.check(0..OBJECTS);
}

#[test]
fn after_a_blackout_a_healthy_store_goes_on_without_one_host() {
    let store = Store::start();
    store.write(0..OBJECTS);
    // With this flag a false alarm cannot make the store unhealthy at the last moment.
    store.ceph("osd set", "key=nodown");
    eventually("a healthy store", || {
        let map: serde_json::Value = store.ceph("osd stat", "format=json").parse().unwrap();
        let settled = store.ceph("config-key get", SETTLED_KEY);
        let is_whole = map["num_up_osds"] == 5 && map["num_remapped_pgs"] == 0;
        if is_whole && map["epoch"].as_u64() == settled.parse().ok() { Ok(()) } else { Err(map) }
    });
    store.cluster.kill_all().unwrap();
    store.cluster.start_roles(&[Role::Etcd, Role::Monitor]).unwrap();
    store.ceph("osd unset", "key=nodown");
    store.begin_start(&DISKS[1..]);
    store.cluster.start_roles(&[Role::Gateway]).unwrap();
    store.check(0..OBJECTS);
}

/// The monitors' map still lists every daemon as up.
#[test]
fn stores_that_will_not_open_are_kept_while_no_running_daemon_has_their_objects() {
    let store = Store::start();
    store.write(0..OBJECTS);
    store.ceph("osd set", "key=nodown");
    store.kill(&DISKS);
    let folders = DISKS.map(|name| store.cluster.status(name).unwrap().data);
    let rename = |from, to| {
        folders.iter().for_each(|data| fs::rename(data.join(from), data.join(to)).unwrap());
    };
    rename("store/block", "store/elsewhere");
    store.begin_start(&DISKS);
    for name in DISKS {
        eventually("a decision", || match store.cluster.status(name).unwrap() {
            status if status.detail.contains("to hold all its objects") => Ok(()),
            status if status.state == State::Ready => panic!("{name} has a new store"),
            status => Err(status.detail),
        });
    }
    store.ceph("osd unset", "key=nodown");
    rename("store/elsewhere", "store/block");
    store.start_and_fill(&DISKS);
    store.check(0..OBJECTS);
}

/// Earlier versions could set aside every store at once.
#[test]
fn objects_come_back_from_stores_that_were_set_aside() {
    let store = Store::start();
    store.write(0..OBJECTS);
    store.kill(&DISKS);
    for name in DISKS {
        let data = store.cluster.status(name).unwrap().data;
        fs::rename(data.join("store"), data.join("damaged-before-9")).unwrap();
    }
    store.start_and_fill(&DISKS);
    store.check(0..OBJECTS);
}

#[test]
fn a_store_at_cephs_own_limit_stops_copying_and_takes_the_writes_of_a_deletion() {
    let store = Store::start();
    store.fill_to_cephs_limit();
    store.write(0..1);
    store.ceph("osd set-backfillfull-ratio", "ratio=0.9");
    store.await_map("recovery goes on", |map| {
        !map.contains("norecover") && map.contains("\"full_ratio\":0.94")
    });
}

/// Only copying can move objects to the host that has come.
#[test]
fn a_store_at_cephs_own_limit_copies_again_while_it_has_a_further_host() {
    let store = Store::start();
    store.ceph("osd out", "ids=4");
    store.fill_to_cephs_limit();
    store.ceph("osd in", "ids=4");
    store.await_map("recovery goes on", |map| !map.contains("norecover"));
    store.ceph("osd out", "ids=4");
    store.await_map("recovery stops again", |map| map.contains("norecover"));
}

#[test]
fn the_attestation_follows_the_weakest_pool() {
    let store = Store::start();
    store.await_attested("3");
    store.ceph("osd pool set", "pool=default.rgw.buckets.index var=min_size val=2");
    store.await_attested("2");
    store.ceph("osd crush rule create-replicated", "name=careless root=default type=osd");
    store.ceph("osd pool set", "pool=default.rgw.buckets.data var=crush_rule val=careless");
    store.await_attested("1");
}

#[test]
fn strangers_are_refused() {
    let store = Store::start();
    store.write(0..1);
    let unsigned = store.http.get(store.bucket.object_url("0").unwrap()).send().unwrap();
    assert_eq!(unsigned.status(), 403);

    // This client trusts the cluster, and has no certificate of its own.
    let etcd = &store.cluster.node_settings(0).unwrap().etcd.endpoints[0];
    assert!(store.http.get(format!("{etcd}/version")).send().is_err());
    let metrics = store.cluster.etcd_metrics_urls().remove(0);
    let guessed = store.http.get(format!("{metrics}/metrics")).bearer_auth("a guess");
    assert_eq!(guessed.send().unwrap().status(), 401);
}
