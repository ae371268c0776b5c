//! The whole store, through S3.

use std::time::Duration;

use contrail_launcher::Role;
use contrail_launcher::testing::TestCluster;
use contrail_settings::ATTESTED_COPIES_KEY;
use rand::prelude::*;
use reqwest::blocking::Client;
use rusty_s3::{Bucket, Credentials, S3Action, UrlStyle};

use crate::disks::{Snapshot, damage, wipe};
use crate::eventually;

const OBJECTS: u64 = 64;
const OBJECT_BYTES: usize = 100_000;
const SIGNATURE_LIFETIME: Duration = Duration::from_secs(600);
const ROLES: [Role; 4] = [Role::Etcd, Role::Monitor, Role::Storage, Role::Gateway];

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

#[test]
fn the_attestation_follows_the_weakest_pool() {
    let store = Store::start();
    let ceph = |command, arguments: &str| {
        let arguments: Vec<_> = arguments.split(' ').map(str::to_owned).collect();
        eventually(command, || store.cluster.ceph(command, &arguments));
    };
    store.await_attested("3");
    ceph("osd pool set", "pool=default.rgw.buckets.index var=min_size val=2");
    store.await_attested("2");
    ceph("osd crush rule create-replicated", "name=careless root=default type=osd");
    ceph("osd pool set", "pool=default.rgw.buckets.data var=crush_rule val=careless");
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
