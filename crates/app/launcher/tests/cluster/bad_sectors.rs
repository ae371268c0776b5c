//! A bad sector in the database of one member of etcd, which the others must not copy.

use std::fs::{self, File};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicUsize, Ordering};

use contrail_launcher::Role;
use contrail_launcher::testing::TestCluster;

use crate::disks::etcd_database;
use crate::eventually;

const MEMBERS: [&str; 3] = ["etcd-0", "etcd-1", "etcd-2"];
const KEY: &str = "/contrail/queries/a";
const VALUE_START: &str = "the value begins";
const VALUE_BYTES: i64 = 2000;
const WRITERS: usize = 32;

fn value() -> String {
    format!("{VALUE_START:.<0$}", VALUE_BYTES as usize)
}

/// Until etcd's first snapshot, an empty member is sent the whole log, and not the database.
fn cluster_with_a_snapshot() -> TestCluster {
    let cluster = TestCluster::etcd(0).unwrap();
    eventually("writing", || cluster.etcd_put(KEY, &value()));
    write_until(&cluster, || MEMBERS.iter().all(|name| has_snapshot(&cluster, name)));
    cluster
}

fn has_snapshot(cluster: &TestCluster, name: &str) -> bool {
    let files = fs::read_dir(etcd_database(cluster, name).with_file_name("")).unwrap();
    files.flatten().any(|file| file.path().extension().is_some_and(|it| it == "snap"))
}

fn write(cluster: &TestCluster, count: usize) {
    let written = AtomicUsize::new(0);
    write_until(cluster, || written.fetch_add(1, Ordering::Relaxed) >= count);
}

fn write_until(cluster: &TestCluster, is_done: impl Fn() -> bool + Sync) {
    std::thread::scope(|scope| {
        for _ in 0..WRITERS {
            scope.spawn(|| {
                while !is_done() {
                    eventually("writing", || cluster.etcd_put("filler", ""));
                }
            });
        }
    });
}

/// Where the value begins in a member's database. Stale pages may hold it too.
fn places(cluster: &TestCluster, name: &str, text: &str) -> Vec<u64> {
    let bytes = fs::read(etcd_database(cluster, name)).unwrap();
    let ascii = String::from_iter(bytes.into_iter().map(|byte| char::from(byte & 0x7f)));
    ascii.match_indices(text).map(|(place, _)| place as u64).collect()
}

/// Blanks a `part` of the value, which may reach into the checksum after it.
fn spoil(cluster: &TestCluster, name: &str, part: Range<i64>) {
    let file = File::options().write(true).open(etcd_database(cluster, name)).unwrap();
    let places = places(cluster, name, VALUE_START);
    assert!(!places.is_empty());
    for place in places {
        file.write_all_at(&vec![0; part.clone().count()], place.strict_add_signed(part.start))
            .unwrap();
    }
}

fn check_all_are_sound(cluster: &TestCluster) {
    assert!(eventually("reading", || cluster.etcd_get(KEY)) == Some(value()), "it is damaged");
    for name in MEMBERS {
        assert!(!places(cluster, name, &value()).is_empty(), "{name} has no sound copy");
    }
}

#[test]
fn a_bad_sector_spreads_neither_by_a_blackout_nor_by_a_rolling_restart() {
    let cluster = cluster_with_a_snapshot();
    // Any member may have the furthest log, so each gets its turn.
    for (name, start) in MEMBERS.into_iter().zip([VALUE_BYTES + 40 - 512, 100, 100]) {
        cluster.kill_all().unwrap();
        spoil(&cluster, name, start..start + 512);
        cluster.start_roles(&[Role::Etcd]).unwrap();
        check_all_are_sound(&cluster);
    }

    eventually("taking the lead", || cluster.etcd_lead("etcd-2"));
    spoil(&cluster, "etcd-2", 100..612);
    for name in MEMBERS {
        cluster.kill(name).unwrap();
        cluster.start(name).unwrap();
    }
    check_all_are_sound(&cluster);
}

/// After 5,000 writes, etcd would send the leader's database to the member that has missed them.
#[test]
fn a_damaged_leader_gives_way_before_a_member_is_so_far_behind_that_it_would_be_copied() {
    let cluster = TestCluster::etcd(0).unwrap();
    eventually("writing", || cluster.etcd_put(KEY, &value()));
    // Then no later write shares the value's page, and so moves it.
    write(&cluster, 500);
    eventually("the value", || places(&cluster, "etcd-0", VALUE_START).pop().ok_or(()));
    spoil(&cluster, "etcd-0", 100..612);
    cluster.pause("etcd-2").unwrap();
    write(&cluster, 3000);
    eventually("giving way", || {
        let _ = cluster.etcd_lead("etcd-0");
        let log = fs::read_to_string(cluster.status("etcd-0").unwrap().log).unwrap();
        log.contains("has a damaged database: another takes the lead").then_some(()).ok_or(())
    });
}

/// Leaves `etcd-0` dead, and `etcd-1` leading with a bad sector, which etcd has sent to `etcd-2`.
fn let_a_damaged_follower_lead(is_value_missed: bool, part: Range<i64>) -> TestCluster {
    let cluster = TestCluster::etcd(0).unwrap();
    eventually("taking the lead", || cluster.etcd_lead("etcd-0"));
    if is_value_missed {
        cluster.pause("etcd-2").unwrap();
        // The first few hundred wait for it in its socket.
        write(&cluster, 2000);
    }
    eventually("writing", || cluster.etcd_put(KEY, &value()));
    if !is_value_missed {
        eventually("the value", || places(&cluster, "etcd-2", VALUE_START).pop().ok_or(()));
        cluster.pause("etcd-2").unwrap();
    }
    write_until(&cluster, || MEMBERS[..2].iter().all(|name| has_snapshot(&cluster, name)));
    cluster.kill("etcd-0").unwrap();
    spoil(&cluster, "etcd-1", part);
    cluster.resume("etcd-2").unwrap();
    eventually("the snapshot", || has_snapshot(&cluster, "etcd-2").then_some(()).ok_or(()));
    cluster
}

fn await_the_sound_value(cluster: &TestCluster) {
    eventually("mending", || match cluster.etcd_get(KEY) {
        Ok(found) if found == Some(value()) => Ok(()),
        _ => Err("the value is damaged"),
    });
}

#[test]
fn a_member_that_etcd_sends_a_damaged_value_writes_back_the_one_that_it_had() {
    await_the_sound_value(&let_a_damaged_follower_lead(false, 100..612));
}

#[test]
fn the_last_member_with_a_sound_value_writes_it_back_when_it_rejoins() {
    let cluster = let_a_damaged_follower_lead(true, 100..612);
    cluster.start("etcd-0").unwrap();
    assert!(eventually("reading", || cluster.etcd_get(KEY)) == Some(value()), "it is damaged");
}

#[test]
fn it_does_so_after_a_blackout_too() {
    let cluster = let_a_damaged_follower_lead(true, 100..612);
    eventually("writing", || cluster.etcd_put("later", "saved"));
    cluster.kill_all().unwrap();
    cluster.start_roles(&[Role::Etcd]).unwrap();
    assert!(eventually("reading", || cluster.etcd_get(KEY)) == Some(value()), "it is damaged");
    assert_eq!(eventually("reading", || cluster.etcd_get("later")).unwrap(), "saved");
}

/// This damage takes the record's key too, and etcd crashes on a database that has it.
#[test]
fn damage_that_no_daemon_can_run_on_leaves_the_sound_store_to_an_operator() {
    let cluster = let_a_damaged_follower_lead(true, -60..452);
    cluster.begin_start("etcd-0").unwrap();
    crate::await_detail(&cluster, "etcd-0", "accept-loss");
    eventually("going on", || {
        let _ = cluster.accept_loss("etcd-0");
        cluster.etcd_get(KEY)
    });
    await_the_sound_value(&cluster);
}

/// `cluster run` starts a member that has crashed again, as this test does.
#[test]
fn damage_that_no_daemon_can_run_on_needs_no_operator_once_all_members_are_back() {
    let cluster = let_a_damaged_follower_lead(true, -60..452);
    eventually("going on", || {
        MEMBERS.iter().try_for_each(|name| cluster.begin_start(name))?;
        cluster.etcd_get(KEY)
    });
    await_the_sound_value(&cluster);
}

#[test]
fn the_only_sound_database_and_the_only_whole_logs_are_put_together() {
    let cluster = TestCluster::etcd(0).unwrap();
    eventually("writing", || cluster.etcd_put(KEY, &value()));
    // Once a later write is in the file, so is the whole transaction that has the value.
    for text in [VALUE_START, "a later write"] {
        eventually("the write", || places(&cluster, "etcd-2", text).pop().ok_or(()));
        eventually("writing", || cluster.etcd_put("filler", "a later write"));
    }
    cluster.kill("etcd-2").unwrap();
    write_until(&cluster, || MEMBERS[..2].iter().all(|name| has_snapshot(&cluster, name)));
    eventually("writing", || cluster.etcd_put("last", "saved"));
    cluster.kill_all().unwrap();
    MEMBERS[..2].iter().for_each(|name| spoil(&cluster, name, -60..452));
    cluster.start_roles(&[Role::Etcd]).unwrap();
    check_all_are_sound(&cluster);
    assert_eq!(eventually("reading", || cluster.etcd_get("last")).unwrap(), "saved");
}
