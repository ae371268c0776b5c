//! Acknowledged objects whose last copies are away, unreadable or gone.

use std::time::Duration;

use contrail_launcher::Role;
use contrail_launcher::testing::{Spot, TestCluster};
use contrail_testkit::open_bug;
use rusty_s3::S3Action;
use serde_json::json;

use super::joining::tell;
use super::{DISKS, OBJECTS, ROLES, SIGNATURE_LIFETIME, Store, content};
use crate::disks::{Snapshot, wipe};
use crate::eventually;

const MONITORS: [&str; 3] = ["monitor-0", "monitor-1", "monitor-2"];

impl Store {
    fn spots(&self, name: &str, object: u64) -> Vec<Spot> {
        Spot::find(&self.cluster.status(name).unwrap().data, &content(object)).unwrap()
    }

    /// What the leading monitor's supervisor asks of an operator, if it contains `words`.
    pub(super) fn alarm(&self, words: &str) -> Result<String, Vec<String>> {
        let statuses = MONITORS.map(|name| self.cluster.status(name).unwrap());
        let alarms = Vec::from_iter(statuses.into_iter().filter(|it| it.alarm).map(|it| it.detail));
        alarms.iter().find(|alarm| alarm.contains(words)).cloned().ok_or(alarms)
    }

    fn declare_lost(&self, id: usize) {
        self.ceph("osd lost", &format!("id={id} yes_i_really_mean_it=true"));
    }

    pub(super) fn declare_the_replaced_lost(&self) {
        let tree: serde_json::Value = self.ceph("osd tree", "format=json").parse().unwrap();
        for replaced in tree["stray"].as_array().unwrap() {
            self.declare_lost(replaced["id"].as_u64().unwrap() as usize);
        }
    }

    pub(super) fn give_up(&self, group: &str) -> anyhow::Result<String> {
        self.cluster.ceph("mark_unfound_lost", &[format!("pgid={group}"), "mulcmd=revert".into()])
    }
}

pub(super) fn groups_in(alarm: &str) -> Vec<&str> {
    let words = alarm.split(' ').filter(|word| word.starts_with(char::is_numeric));
    words.map(|word| word.trim_end_matches([',', '.'])).collect()
}

#[test]
fn an_object_that_no_disk_can_read_for_a_while_is_kept() {
    let store = Store::start();
    store.start_and_fill(&DISKS);
    // Ceph forgets the copy of each daemon that fails to read it while it leads the group.
    store.ceph("osd set", "key=nodown");
    store.ceph("osd set", "key=noout");
    store.write(0..1);
    let spots = eventually("four copies on the disks", || {
        let spots = DISKS.map(|name| store.spots(name, 0));
        let disks = spots.iter().filter(|spots| !spots.is_empty()).count();
        if disks >= 4 { Ok(spots) } else { Err(disks) }
    });
    spots.iter().flatten().try_for_each(Spot::flip).unwrap();
    let url = store.bucket.get_object(Some(&store.credentials), "0").sign(SIGNATURE_LIFETIME);
    eventually("an alarm", || {
        for name in DISKS {
            let _ = tell(store.await_pid(name), &json!({ "prefix": "cache drop" }));
        }
        let _ = store.http.get(url.clone()).timeout(Duration::from_secs(10)).send();
        // This makes a new map, as any daemon's restart would.
        store.ceph("osd set", "key=noout");
        store.alarm("objects are unfound")
    });
    spots.iter().flatten().try_for_each(Spot::flip).unwrap();
    store.check(0..1);
    eventually("no alarm", || store.alarm("").err().ok_or(()));
}

#[test]
fn objects_are_kept_whose_last_holder_is_away_and_was_declared_lost() {
    let store = Store::start();
    store.write_to_three_disks();
    let holders = [0, 1, 2].map(|index| store.id_of(DISKS[index]));
    // It learns of the objects, and gets none.
    store.ceph("osd set", "key=norecover");
    store.ceph("osd in", &format!("ids={}", store.id_of("storage-3")));
    store.cluster.start("storage-3").unwrap();
    store.await_settled();
    store.kill(&DISKS[..3]);
    DISKS[..2].iter().for_each(|name| wipe(&store.cluster, name));
    store.ceph("osd unset", "key=norecover");
    store.begin_start(&DISKS[..2]);
    holders.into_iter().for_each(|id| store.declare_lost(id));
    eventually("an alarm", || store.alarm("placement groups"));
    store.start_and_fill(&DISKS);
    store.check(0..OBJECTS);
}

/// Nothing reads the object in between, which would mend the copy of the daemon that leads.
#[test]
fn a_bad_sector_on_one_disk_after_another_loses_nothing() {
    let store = Store::start();
    store.start_and_fill(&DISKS);
    store.ceph("osd set", "key=noout");
    store.write(0..1);
    for name in DISKS {
        store.kill(&[name]);
        store.spots(name, 0).iter().try_for_each(Spot::flip).unwrap();
        store.start_and_fill(&DISKS);
        eventually("all copies", || store.cluster.check_copies());
    }
    store.check(0..1);
}

#[test]
fn nobody_vouches_for_a_returned_disk_before_it_has_been_read() {
    let store = Store::start();
    store.start_and_fill(&DISKS);
    store.write(0..OBJECTS);
    let flags = ["key=noout", "key=noscrub", "key=nodeep-scrub"];
    flags.iter().for_each(|flag| drop(store.ceph("osd set", flag)));
    store.kill(&["storage-0"]);
    store.cluster.start("storage-0").unwrap();
    eventually("a refusal for that reason alone", || {
        let refusal = store.cluster.check_copies().expect_err("it vouches").to_string();
        refusal.contains("the copies on storage-0").then_some(()).ok_or(refusal)
    });
    flags.iter().for_each(|flag| drop(store.ceph("osd unset", flag)));
    eventually("all copies", || store.cluster.check_copies());
}

/// Ceph makes a daemon deny for good a copy that it has failed to read while it led the group.
#[test]
fn objects_come_back_from_a_last_holder_that_could_not_read_them_for_a_while() {
    let store = Store::start();
    store.write_to_three_disks();
    store.ceph("osd set", "key=norecover");
    store.kill(&DISKS[..3]);
    DISKS[..2].iter().for_each(|name| wipe(&store.cluster, name));
    let spots = Vec::from_iter((0..3).flat_map(|object| store.spots("storage-2", object)));
    spots.iter().try_for_each(Spot::flip).unwrap();
    store.cluster.start_roles(&[Role::Storage]).unwrap();
    for name in DISKS.iter().filter(|&&name| name != "storage-2") {
        store.ceph("osd primary-affinity", &format!("id={} weight=0.0", store.id_of(name)));
    }
    store.await_settled();
    store.ceph("osd unset", "key=norecover");

    let alarm = eventually("an alarm", || store.alarm("objects are unfound"));
    let log = store.cluster.status("storage-2").unwrap().log;
    let has_searched =
        || std::fs::read_to_string(&log).unwrap().contains("is here, but cannot be read");
    eventually("a search", || has_searched().then_some(()).ok_or(()));
    store.declare_the_replaced_lost();
    eventually("a refusal", || {
        let refusal = store.give_up(groups_in(&alarm)[0]).expect_err("they are given up");
        format!("{refusal:#}").contains("cannot read now").then_some(()).ok_or(refusal)
    });

    spots.iter().try_for_each(Spot::flip).unwrap();
    store.check(0..OBJECTS);
}

/// Letting Ceph write to fewer disks stands in for a power cut in the middle of each write.
fn store_with_cut_new_objects(spoil: fn(&TestCluster, &str, &Snapshot)) -> Store {
    let store = Store::start();
    store.ceph("osd set", "key=noout");
    store.start_and_fill(&DISKS);
    let (spoiled, sound) = DISKS.split_at(2);
    let old = Vec::from_iter(spoiled.iter().map(|name| Snapshot::take(&store.cluster, name)));
    store.write(0..OBJECTS);
    let demand_copies = |copies| {
        for pool in store.map()["pools"].as_array().unwrap() {
            store.ceph(
                "osd pool set",
                &format!("pool={} var=min_size val={copies}", pool["pool_name"]),
            );
        }
    };
    store.start_and_fill(&DISKS);
    demand_copies(1);
    store.kill(sound);
    store.write(OBJECTS..OBJECTS + 2);
    demand_copies(3);
    store.kill(&["gateway-0", "gateway-1"]);
    // They learn of the writes, and get none.
    store.ceph("osd set", "key=norecover");
    store.cluster.start_roles(&[Role::Storage]).unwrap();
    store.await_settled();
    store.kill(spoiled);
    old.iter().zip(spoiled).for_each(|(disk, name)| spoil(&store.cluster, name, disk));
    store.ceph("osd unset", "key=norecover");
    store
}

#[test]
fn new_objects_that_reached_only_disks_which_return_empty_hold_nothing_up() {
    let store = store_with_cut_new_objects(|cluster, name, _| wipe(cluster, name));
    store.cluster.start_roles(&ROLES).unwrap();
    open_bug("K23", "waits for an operator", || {
        eventually("all copies", || {
            let alarm = store.alarm("objects are unfound");
            assert!(
                !alarm.is_ok_and(|it| it.contains("No running disk has them")),
                "it waits for an operator"
            );
            store.cluster.check_copies()
        });
    });

    // The cure in `docs/operators/recovery.md`.
    store.declare_the_replaced_lost();
    eventually("the cure", || {
        for group in groups_in(&store.alarm("objects are unfound").unwrap_or_default()) {
            store.give_up(group)?;
        }
        store.cluster.check_copies()
    });
    store.have_copies_confirmed();
    store.check(0..OBJECTS);
    store.check_listed(0..OBJECTS);
}

#[test]
fn new_objects_that_reached_only_disks_which_return_old_hold_nothing_up() {
    let store = store_with_cut_new_objects(|cluster, name, old| old.restore(cluster, name));
    store.cluster.start_roles(&ROLES).unwrap();
    store.have_copies_confirmed();
    store.write(OBJECTS..OBJECTS + 2);
    store.check(0..OBJECTS + 2);
}

/// The new store is kept from filling, so the old one is needed. With the other host's, that makes three daemons.
#[test]
fn two_machines_take_no_write_while_a_store_runs_that_was_set_aside() {
    let store = Store::start();
    store.write_to_three_disks();
    let (old, data) = (store.id_of("storage-0"), store.cluster.status("storage-0").unwrap().data);
    store.have_copies_confirmed();
    store.ceph("osd set", "key=norecover");
    store.kill(&["storage-0"]);
    std::fs::rename(data.join("store"), data.join("damaged-before-9")).unwrap();
    store.cluster.start("storage-0").unwrap();
    store.await_settled();
    store.kill(&["storage-2"]);
    eventually("the offer", || (store.map()["osds"][old]["up"] == 1).then_some(()).ok_or(()));

    let url = store.bucket.put_object(Some(&store.credentials), "label").sign(SIGNATURE_LIFETIME);
    let put = store.http.put(url).body("").timeout(Duration::from_secs(15)).send();
    assert!(put.and_then(|it| it.error_for_status()).is_err(), "two machines took a write");

    store.ceph("osd unset", "key=norecover");
    store.cluster.start("storage-2").unwrap();
    store.write(OBJECTS..OBJECTS + 1);
    store.check(0..OBJECTS + 1);
}

#[test]
fn nobody_vouches_for_a_copy_that_has_rotted_under_a_running_daemon() {
    let store = Store::start();
    ["key=nodown", "key=noout"].iter().for_each(|flag| drop(store.ceph("osd set", flag)));
    store.start_and_fill(&DISKS);
    store.write(0..1);
    let holders =
        || Vec::from_iter(DISKS.into_iter().filter(|name| !store.spots(name, 0).is_empty()));
    let holder = eventually("four copies", || holders().get(3).copied().ok_or(()));
    eventually("an earlier reading", || store.cluster.check_copies());
    store.spots(holder, 0).iter().try_for_each(Spot::flip).unwrap();
    eventually("all copies", || store.cluster.check_copies());
    assert!(holders().contains(&holder), "it vouches for a rotted copy");
}
