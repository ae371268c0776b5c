//! Outages that lose nothing more, and must show, and end.

use contrail_launcher::testing::TestCluster;
use contrail_launcher::{Role, State};
use contrail_testkit::open_bug;
use rusty_s3::S3Action;
use serde_json::{Value, json};

use super::joining::tell;
use super::{DISKS, OBJECTS, ROLES, SIGNATURE_LIFETIME, Store};
use crate::disks::{Snapshot, wipe};
use crate::{await_detail, eventually};

#[test]
fn a_frozen_daemon_of_any_role_is_not_ready() {
    let store = Store::start();
    store.start_and_fill(&DISKS);
    let names = ["storage-1", "gateway-1", "monitor-2", "etcd-2"];
    names.iter().for_each(|name| store.cluster.pause(name).unwrap());
    for name in names {
        let state = || store.cluster.status(name).unwrap().state;
        eventually(name, || (state() != State::Ready).then_some(()).ok_or("it is ready"));
    }
    names.iter().for_each(|name| store.cluster.resume(name).unwrap());
    store.cluster.start_roles(&ROLES).unwrap();
}

#[test]
fn a_gateway_frees_space_soon_after_another_died_at_it_and_follows_lifecycle_rules() {
    let store = Store::start();
    let option = |name: &str| {
        let question = json!({ "prefix": "config get", "var": name });
        let answer = eventually(name, || tell(store.await_pid("gateway-0"), &question));
        answer.parse::<Value>().unwrap()[name].as_str().unwrap().to_owned()
    };
    // A collector's lock outlives it by this many seconds, and deleting must free space within a minute.
    assert!(option("rgw_gc_processor_max_time").parse::<u32>().unwrap() <= 30);
    assert_eq!(option("rgw_enable_lc_threads"), "true");
}

#[test]
fn the_store_serves_after_the_monitors_have_gone_back_to_an_earlier_map() {
    let store = Store::start();
    store.start_and_fill(&DISKS);
    let old = Snapshot::take(&store.cluster, "monitor-2");
    store.kill(&["storage-1"]);
    store.write(0..OBJECTS);
    // More maps than the monitors make by themselves while no daemon is up.
    (0..30).for_each(|_| drop(store.ceph("osd unset", "key=noout")));
    store.start_and_fill(&DISKS);
    let monitors = ["monitor-0", "monitor-1", "monitor-2"];
    store.kill(&monitors);
    monitors[..2].iter().for_each(|name| wipe(&store.cluster, name));
    old.restore(&store.cluster, "monitor-2");
    store.begin_start(&monitors);
    await_detail(&store.cluster, "monitor-2", "for an operator");
    eventually("accepting", || store.cluster.accept_loss("monitor-2"));
    store.have_copies_confirmed();
    store.check(0..OBJECTS);
}

impl Store {
    /// Destroys four disks, and gives up the groups that `is_lost` chooses by their pool and number.
    fn lose_groups(&self, is_lost: impl Fn(&str, u64) -> bool) {
        self.start_and_fill(&DISKS);
        self.ceph("osd set", "key=noout");
        let survivor = self.id_of("storage-4");
        let others = [0, 1, 2, 3].map(|index| self.id_of(DISKS[index]));
        self.ceph("osd set-require-min-compat-client", "version=luminous");
        for pool in self.map()["pools"].as_array().unwrap() {
            for number in 0..pool["pg_num"].as_u64().unwrap() {
                let daemons = match is_lost(pool["pool_name"].as_str().unwrap(), number) {
                    true => others,
                    false => [survivor, others[0], others[1], others[2]],
                };
                self.ceph(
                    "osd pg-upmap",
                    &format!("pgid={}.{number:x} id={}", pool["pool"], json!(daemons)),
                );
            }
        }
        eventually("all copies", || self.cluster.check_copies());
        self.ceph("config-key exists", "key=contrail/storage/records/default.rgw.meta");

        self.kill(&DISKS[..4]);
        DISKS[..4].iter().for_each(|name| wipe(&self.cluster, name));
        self.cluster.start_roles(&[Role::Storage]).unwrap();
        eventually("an alarm", || self.alarm("no running daemon is sure to hold"));
        eventually("accepting", || self.cluster.accept_loss("storage-0"));
        self.have_copies_confirmed();
    }
}

#[test]
fn an_operator_can_give_up_the_groups_that_only_destroyed_disks_held() {
    let store = Store::start();
    store.lose_groups(|pool, number| pool.ends_with(".data") && number == 1);
    store.write(0..OBJECTS);
    store.check(0..OBJECTS);
}

#[test]
fn just_the_objects_of_groups_that_were_given_up_leave_the_listing() {
    let store = Store::start();
    store.write(0..OBJECTS);
    store.lose_groups(|pool, number| pool.ends_with(".data") && number % 4 == 1);
    let (list, mut lost) = (store.list(), 0);
    for number in 0..OBJECTS {
        let name = number.to_string();
        let url = store.bucket.get_object(Some(&store.credentials), &name).sign(SIGNATURE_LIFETIME);
        let is_lost = eventually("reading", || store.http.get(url.clone()).send()).status() == 404;
        let is_listed = list.contains(&format!("<Key>{name}</Key>"));
        assert!(is_listed != is_lost, "{name}: lost is {is_lost}, and listed is {is_listed}");
        match is_lost {
            true => lost += 1,
            false => store.check(number..number + 1),
        }
    }
    assert!((1..OBJECTS).contains(&lost), "{lost} objects are lost");
}

#[test]
fn the_objects_outlast_the_buckets_own_records_and_its_index() {
    let store = Store::start();
    store.write(0..OBJECTS);
    store.lose_groups(|pool, _| !pool.ends_with(".data"));
    store.check_listed(0..OBJECTS);
    store.kill(&["gateway-0"]);
    store.cluster.start_roles(&ROLES).unwrap();
    store.write(OBJECTS..2 * OBJECTS);
    store.check(0..2 * OBJECTS);
    store.check_listed(0..2 * OBJECTS);
}

#[test]
fn the_monitors_serve_after_a_blackout_though_one_stays_dead() {
    let cluster = TestCluster::with_roles(0, &[Role::Monitor]).unwrap();
    cluster.kill_all().unwrap();
    ["monitor-0", "monitor-1"].iter().for_each(|name| cluster.begin_start(name).unwrap());
    open_bug("K37", "waits for the dead one", || {
        eventually("a quorum", || {
            let status = cluster.status("monitor-0").unwrap();
            assert!(!status.detail.starts_with("for monitor-2"), "it waits for the dead one");
            (status.state == State::Ready).then_some(()).ok_or(status.detail)
        });
    });
}
