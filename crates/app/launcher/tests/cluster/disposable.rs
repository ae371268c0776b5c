//! An etcd whose data is disposable either keeps all that it has acknowledged, or starts empty.
//!
//! No nodes run here. `operating.rs` and `promises.rs` of the program's tests show what users get back.

use std::fs::{self, File};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread::sleep;
use std::time::Duration;

use contrail_etcd::{DISCARD_KEY, DISPOSABLE_KEY};
use contrail_launcher::testing::TestCluster;
use contrail_launcher::{Role, State};
use rand::prelude::*;

use crate::disks::{Snapshot, damage, etcd_database, flip_bits, wipe};
use crate::{await_detail, eventually};

const MEMBERS: [&str; 3] = ["etcd-0", "etcd-1", "etcd-2"];
const KEY: &str = "/contrail/queries/a";
const VALUE: &str = "the value of the key";
/// Longer than a member without a quorum waits before it may stop.
const LONG_OUTAGE: Duration = Duration::from_secs(25);
const WRITERS: usize = 32;

/// Writes the key, and returns once the guards of `members` know that the data is disposable.
fn prepare(cluster: &TestCluster, members: &[&str]) {
    write(cluster, KEY);
    write(cluster, DISPOSABLE_KEY);
    let is_mark = |file: fs::DirEntry| file.file_name().to_string_lossy().starts_with("disposable");
    for name in members {
        let files = || fs::read_dir(cluster.status(name).unwrap().data).unwrap().flatten();
        eventually("the mark", || files().any(is_mark).then_some(()).ok_or(name));
    }
}

fn disposable() -> TestCluster {
    let cluster = TestCluster::etcd(0).unwrap();
    prepare(&cluster, &MEMBERS);
    cluster
}

fn write(cluster: &TestCluster, key: &str) {
    eventually("writing", || cluster.etcd_put(key, VALUE));
}

fn has(cluster: &TestCluster, key: &str) -> bool {
    eventually("reading", || cluster.etcd_get(key)).is_some()
}

fn start(cluster: &TestCluster, members: &[&str]) {
    members.iter().for_each(|name| cluster.begin_start(name).unwrap());
    members.iter().for_each(|name| cluster.wait_until_ready(name).unwrap());
}

/// Waits until all members serve an etcd that lacks the key, and checks that one of them can be spared.
fn await_empty_etcd(cluster: &TestCluster) {
    eventually("an empty etcd", || (!has(cluster, KEY)).then_some(()).ok_or(()));
    write(cluster, "later");
    start(cluster, &MEMBERS);
    cluster.kill("etcd-1").unwrap();
    assert!(has(cluster, "later") && !has(cluster, KEY));
}

#[test]
fn a_majority_starts_empty_after_a_blackout_and_a_minority_waits() {
    let cluster = disposable();
    cluster.kill_all().unwrap();
    cluster.begin_start("etcd-2").unwrap();
    await_detail(&cluster, "etcd-2", "for the other members");
    assert!(cluster.etcd_put("alone", VALUE).is_err());
    start(&cluster, &MEMBERS[1..]);
    await_empty_etcd(&cluster);
}

#[test]
fn three_of_five_start_empty_and_the_rest_rejoin() {
    let cluster = TestCluster::five(Role::Etcd).unwrap();
    let members = ["etcd-0", "etcd-1", "etcd-2", "etcd-3", "etcd-4"];
    prepare(&cluster, &members);
    cluster.kill_all().unwrap();
    start(&cluster, &members[2..]);
    write(&cluster, "later");
    start(&cluster, &members);
    members[3..].iter().for_each(|name| cluster.kill(name).unwrap());
    assert!(has(&cluster, "later") && !has(&cluster, KEY));
}

#[test]
fn the_loss_of_every_disk_needs_no_operator() {
    let cluster = disposable();
    cluster.kill_all().unwrap();
    MEMBERS.iter().for_each(|name| wipe(&cluster, name));
    start(&cluster, &MEMBERS);
    await_empty_etcd(&cluster);
}

#[test]
fn a_member_that_was_away_learns_from_another_that_the_data_is_disposable() {
    let cluster = TestCluster::etcd(0).unwrap();
    cluster.kill("etcd-2").unwrap();
    prepare(&cluster, &MEMBERS[..2]);
    cluster.kill_all().unwrap();
    start(&cluster, &MEMBERS[1..]);
    await_empty_etcd(&cluster);
}

#[test]
fn neither_restarts_of_single_members_nor_a_long_silence_of_two_discard_anything() {
    let cluster = disposable();
    for name in MEMBERS {
        cluster.kill(name).unwrap();
        cluster.start(name).unwrap();
    }
    MEMBERS[1..].iter().for_each(|name| cluster.pause(name).unwrap());
    sleep(LONG_OUTAGE);
    MEMBERS[1..].iter().for_each(|name| cluster.resume(name).unwrap());
    assert!(has(&cluster, KEY));
}

#[test]
fn a_survivor_starts_empty_with_a_restarted_member_and_the_frozen_one_is_shut_out() {
    let cluster = disposable();
    eventually("taking the lead", || cluster.etcd_lead("etcd-0"));
    cluster.kill("etcd-1").unwrap();
    cluster.pause("etcd-0").unwrap();
    let frozen = cluster.status("etcd-0").unwrap().pid;
    cluster.start("etcd-1").unwrap();
    write(&cluster, "meanwhile");
    // Its guard may have ended it already.
    let _ = cluster.resume("etcd-0");
    eventually("its rejoin", || {
        assert!(has(&cluster, "meanwhile") && !has(&cluster, KEY));
        let status = cluster.status("etcd-0").unwrap();
        (status.state == State::Ready && status.pid != frozen).then_some(()).ok_or(status.detail)
    });
    await_empty_etcd(&cluster);
}

#[test]
fn an_order_to_discard_waits_until_the_data_is_disposable() {
    let cluster = TestCluster::etcd(0).unwrap();
    [KEY, DISCARD_KEY].iter().for_each(|key| write(&cluster, key));
    sleep(Duration::from_secs(5));
    assert!(has(&cluster, KEY));
    // The members may stop before they reply.
    eventually("writing", || match cluster.etcd_put(DISPOSABLE_KEY, "") {
        Err(error) if has(&cluster, KEY) => Err(error),
        _ => Ok(()),
    });
    await_empty_etcd(&cluster);
}

/// Until etcd's first snapshot, a member that catches up is sent the log, and not the database.
fn write_past_a_snapshot(cluster: &TestCluster) {
    let written = AtomicUsize::new(0);
    std::thread::scope(|scope| {
        for _ in 0..WRITERS {
            scope.spawn(|| {
                while written.fetch_add(1, Ordering::Relaxed) < 11_000 {
                    write(cluster, "filler");
                }
            });
        }
    });
}

/// Overwrites the bytes at these distances from the value. A running member sees that, since it maps the file.
fn spoil(cluster: &TestCluster, name: &str, part: Range<i64>, byte: u8) {
    let path = etcd_database(cluster, name);
    let ascii = String::from_iter(fs::read(&path).unwrap().iter().map(|it| char::from(it & 0x7f)));
    let file = File::options().write(true).open(path).unwrap();
    assert!(ascii.contains(KEY));
    for (key_place, _) in ascii.match_indices(KEY) {
        let place = key_place + ascii[key_place..].find(VALUE).unwrap();
        let start = (place as u64).strict_add_signed(part.start);
        file.write_all_at(&vec![byte; part.clone().count()], start).unwrap();
    }
}

#[test]
fn a_member_that_has_copied_a_damaged_leader_gets_no_vote_and_all_start_empty() {
    let cluster = disposable();
    write_past_a_snapshot(&cluster);
    eventually("taking the lead", || cluster.etcd_lead("etcd-0"));
    cluster.kill("etcd-2").unwrap();
    spoil(&cluster, "etcd-0", 0..8, b'x');
    cluster.start("etcd-2").unwrap();
    assert!(!has(&cluster, KEY));
    await_empty_etcd(&cluster);
}

#[test]
fn all_start_empty_if_a_member_keeps_crashing_on_its_copy() {
    let cluster = disposable();
    write_past_a_snapshot(&cluster);
    eventually("taking the lead", || cluster.etcd_lead("etcd-0"));
    cluster.kill("etcd-2").unwrap();
    spoil(&cluster, "etcd-0", -40..8, 0);
    cluster.start("etcd-2").unwrap();
    await_empty_etcd(&cluster);
}

#[test]
fn all_start_empty_if_etcd_sends_a_damaged_database_to_a_member_that_fell_behind() {
    let cluster = disposable();
    eventually("taking the lead", || cluster.etcd_lead("etcd-0"));
    cluster.pause("etcd-2").unwrap();
    write_past_a_snapshot(&cluster);
    spoil(&cluster, "etcd-0", 0..8, b'x');
    cluster.resume("etcd-2").unwrap();
    await_empty_etcd(&cluster);
}

/// Each round spoils one disk and kills one, two or all members. Half of the rounds strike again in
/// the middle of the recovery.
#[test]
fn whatever_happens_to_a_disk_etcd_has_all_of_its_writes_or_none() {
    let setting = |name| std::env::var(name).ok().map(|text| text.parse::<u64>().unwrap());
    let mut random = StdRng::seed_from_u64(setting("CONTRAIL_SEED").unwrap_or(0));
    let cluster = disposable();
    for round in 0..setting("CONTRAIL_ROUNDS").unwrap_or(12) {
        let mut members = MEMBERS;
        members.shuffle(&mut random);
        let (victims, spoiled) = (&members[..=(round % 3) as usize], members[0]);
        let keys = ["first", "second"].map(|name| format!("/contrail/queries/{round}-{name}"));
        write(&cluster, &keys[0]);
        let old = Snapshot::take(&cluster, spoiled);
        write(&cluster, &keys[1]);
        victims.iter().for_each(|name| cluster.kill(name).unwrap());
        match round % 4 {
            0 => old.restore(&cluster, spoiled),
            1 => wipe(&cluster, spoiled),
            2 => flip_bits(&cluster, spoiled, &mut random),
            _ => damage(&cluster, spoiled),
        }
        let strikes_again = victims.len() > 1 && random.random();
        if strikes_again {
            MEMBERS.iter().for_each(|name| cluster.begin_start(name).unwrap());
            sleep(Duration::from_millis(random.random_range(0..3000)));
            members[random.random_range(0..3)..].iter().for_each(|it| cluster.kill(it).unwrap());
        }
        start(&cluster, &MEMBERS);
        assert_eq!(keys.map(|key| has(&cluster, &key)), [victims.len() == 1; 2], "round {round}");
        start(&cluster, &MEMBERS);
    }
}
