//! Five members of etcd, where two can be away or rejoining at once.

use std::net::TcpListener;

use contrail_launcher::Role;
use contrail_launcher::testing::TestCluster;

use crate::disks::{edit_notes, wipe};
use crate::{await_detail, eventually};

fn for_each(members: &[u8], action: impl Fn(&str) -> anyhow::Result<()>) {
    members.iter().for_each(|index| action(&format!("etcd-{index}")).unwrap());
}

fn write(cluster: &TestCluster, key: &str) {
    eventually("writing", || cluster.etcd_put(key, "saved"));
}

fn has(cluster: &TestCluster, key: &str) -> bool {
    eventually("reading", || cluster.etcd_get(key)).is_some()
}

#[test]
fn two_members_acknowledge_nothing_after_two_rejoins_were_cut_short() {
    let cluster = TestCluster::five(Role::Etcd).unwrap();
    for_each(&[3, 4], |name| cluster.kill(name));
    eventually("removing", || cluster.etcd_remove("etcd-3"));
    // With its port taken, this member's daemon ends before it has its vote again.
    let taken = eventually("the port", || {
        TcpListener::bind(cluster.etcd_address("etcd-4")?).map_err(anyhow::Error::from)
    });
    cluster.begin_start("etcd-4").unwrap();
    await_detail(&cluster, "etcd-4", "ended by itself");
    for_each(&[4], |name| cluster.kill(name));
    drop(taken);
    write(&cluster, "by three");

    for_each(&[2], |name| cluster.kill(name));
    eventually("the end of the quorum", || {
        assert!(cluster.etcd_put("by two", "saved").is_err(), "two of five took a write");
        let detail = cluster.status("etcd-0").unwrap().detail;
        detail.contains("for a quorum").then_some(()).ok_or(detail)
    });
    cluster.kill_all().unwrap();
    ["etcd-0", "etcd-1"].iter().for_each(|name| wipe(&cluster, name));
    cluster.start_roles(&[Role::Etcd]).unwrap();
    assert!(has(&cluster, "by three"));
}

#[test]
fn two_that_were_given_up_undo_nothing_and_rejoin_together() {
    let cluster = TestCluster::five(Role::Etcd).unwrap();
    for_each(&[3, 4], |name| cluster.kill(name));
    write(&cluster, "given up");
    cluster.kill_all().unwrap();
    wipe(&cluster, "etcd-2");
    for_each(&[2, 3, 4], |name| cluster.begin_start(name));
    await_detail(&cluster, "etcd-3", "for etcd-0 and etcd-1: without a quorum");
    eventually("accepting the loss", || cluster.accept_loss("etcd-3"));
    write(&cluster, "later");

    cluster.start_roles(&[Role::Etcd]).unwrap();
    for_each(&[3, 4], |name| cluster.kill(name));
    assert_eq!((has(&cluster, "given up"), has(&cluster, "later")), (false, true));
}

/// Only etcd-2 is present at both losses, and its whole machine is replaced between them.
#[test]
fn a_member_that_has_left_a_forgotten_loss_stands_for_the_one_that_it_joined() {
    let cluster = TestCluster::five(Role::Etcd).unwrap();
    let go_on_with = |members: &[u8], survivor: &str, key: &str| {
        wipe(&cluster, "etcd-2");
        for_each(members, |name| cluster.begin_start(name));
        await_detail(&cluster, survivor, "without a quorum");
        eventually("accepting the loss", || cluster.accept_loss(survivor));
        write(&cluster, key);
    };
    cluster.kill_all().unwrap();
    edit_notes(&cluster, "etcd-4", "generation = 0", "generation = 4000000000");
    go_on_with(&[2, 3, 4], "etcd-4", "given up");
    cluster.kill_all().unwrap();
    let memory = cluster.client_file().with_file_name("hosts/etcd-2/run/etcd-2/generation");
    std::fs::remove_file(memory).unwrap();
    go_on_with(&[0, 1, 2], "etcd-0", "later");
    for_each(&[0, 1, 2], |name| cluster.wait_until_ready(name));
    cluster.start("etcd-3").unwrap();

    cluster.kill_all().unwrap();
    for_each(&[0, 1, 2, 3, 4], |name| cluster.begin_start(name));
    await_detail(&cluster, "etcd-3", "go on from different losses");
    eventually("accepting the loss", || cluster.accept_loss("etcd-3"));
    cluster.start_roles(&[Role::Etcd]).unwrap();
    assert_eq!((has(&cluster, "given up"), has(&cluster, "later")), (false, true));
}

/// The two seconds start at the same moment only now and then, so there are several blackouts.
#[test]
fn no_attempt_stalls_after_a_blackout() {
    let cluster = TestCluster::five(Role::Etcd).unwrap();
    write(&cluster, "before");
    for _ in 0..8 {
        cluster.kill_all().unwrap();
        cluster.start_roles(&[Role::Etcd]).unwrap();
        for index in 0..5 {
            let log = cluster.status(&format!("etcd-{index}")).unwrap().log;
            assert!(!std::fs::read_to_string(log).unwrap().contains("no quorum formed in time"));
        }
    }
    assert!(has(&cluster, "before"));
}
