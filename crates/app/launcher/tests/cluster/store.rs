//! The whole store, through S3.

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

    /// Leaves each object on three of the other four disks, and all daemons down.
    fn write_without_storage_3_and_stop(&self) {
        self.ceph("osd set", "key=noout");
        self.kill(&["storage-3"]);
        self.write(0..OBJECTS);
        self.kill(&DISKS);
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
    store.ceph("osd set", "key=noup");
    store.begin_start(&["storage-0"]);
    eventually("its admission", || store.cluster.status("storage-0").unwrap().pid.ok_or(()));
    store.kill(&["storage-1", "storage-2"]);
    store.ceph("osd unset", "key=noup");
    store.begin_start(&["storage-3"]);
    await_detail(&store.cluster, "storage-0", "storage-1, storage-2 may hold writes");
    store.start_and_fill(&DISKS);
    store.check(0..OBJECTS);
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
        let settled = store.ceph("config-key get", "key=contrail/storage/settled");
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

/// Lowering Ceph's limits stands in for filling the disks.
#[test]
fn a_store_at_cephs_own_limit_stops_copying_and_takes_the_writes_of_a_deletion() {
    let store = Store::start();
    let await_map = |what, holds: fn(&str) -> bool| {
        eventually(what, || {
            Some(store.ceph("osd dump", "format=json")).filter(|map| holds(map)).ok_or(())
        })
    };
    store.ceph("osd set-nearfull-ratio", "ratio=0.0001");
    store.ceph("osd set-backfillfull-ratio", "ratio=0.0001");
    store.ceph("osd set-full-ratio", "ratio=0.0001");
    await_map("recovery stops", |map| map.contains("norecover"));
    store.write(0..1);
    store.ceph("osd set-backfillfull-ratio", "ratio=0.9");
    await_map("recovery goes on", |map| {
        !map.contains("norecover") && map.contains("\"full_ratio\":0.94")
    });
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
