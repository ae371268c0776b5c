//! Storage daemons that miss their heartbeats in turns, as they do on starved machines.

use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;

use super::joining::{socket_of, tell, tell_at};
use super::{DISKS, OBJECTS, Store};
use crate::eventually;

/// Longer than `osd_heartbeat_grace` and the reports that follow it.
const STALL: Duration = Duration::from_secs(4);
const PAUSE_BETWEEN_WRITES: Duration = Duration::from_millis(100);

impl Store {
    pub(super) fn monitor_has(&self, index: usize, option: &str, value: &str) -> bool {
        let question = json!({ "prefix": "config get", "var": option });
        let ask = || tell(self.await_pid(&format!("monitor-{index}")), &question);
        eventually(option, ask).contains(&format!("\"{value}\""))
    }

    /// A daemon complains once a second of each silent peer.
    fn complaints_of(&self, name: &str) -> usize {
        let log = std::fs::read_to_string(self.cluster.status(name).unwrap().log).unwrap();
        log.matches("heartbeat_check: no reply").count()
    }

    /// Stalls each group in turn, and meanwhile adds to the `written` objects. Returns their new number.
    fn write_through_stalls(&self, groups: &[&[&str]], mut written: u64) -> u64 {
        std::thread::scope(|scope| {
            let stalls = scope.spawn(|| {
                for group in groups {
                    group.iter().for_each(|name| self.cluster.pause(name).unwrap());
                    std::thread::sleep(STALL);
                    group.iter().for_each(|name| self.cluster.resume(name).unwrap());
                }
            });
            while !stalls.is_finished() {
                self.write(written..written + 1);
                written += 1;
                std::thread::sleep(PAUSE_BETWEEN_WRITES);
            }
        });
        written
    }
}

#[test]
fn nothing_acknowledged_is_lost_when_live_storage_daemons_stall_in_turns() {
    let store = Store::start();
    store.start_and_fill(&DISKS);
    store.write(0..OBJECTS);
    let written = store.write_through_stalls(&Vec::from_iter(DISKS.windows(2)), OBJECTS);
    store.start_and_fill(&DISKS);

    store.kill(&DISKS[..2]);
    let written = store.write_through_stalls(&Vec::from_iter(DISKS[2..].chunks(1)), written);
    store.start_and_fill(&DISKS);
    store.check(0..written);
}

#[test]
fn one_of_the_last_three_storage_daemons_is_not_marked_down_for_a_stall() {
    let store = Store::start();
    store.start_and_fill(&DISKS);
    store.kill(&DISKS[..2]);
    store.await_count("up", 3);
    store.write(0..OBJECTS);
    // A long stall of this machine may get any daemon marked down for want of beacons, and rightly.
    let verdicts = || store.logs_of_monitors().matches("reporters from different host").count();
    let reports = |name| store.complaints_of(name);
    let (verdicts_before, reports_before) = (verdicts(), DISKS.map(reports));
    store.cluster.pause(DISKS[2]).unwrap();
    // The monitors have had time to act by the third.
    let has_reported = |index: usize| reports(DISKS[index]) >= reports_before[index] + 3;
    let is_over = || (3..DISKS.len()).all(has_reported) || store.count("up") < 3;
    eventually("the reports", || is_over().then_some(()).ok_or(()));
    store.cluster.resume(DISKS[2]).unwrap();
    assert_eq!(verdicts(), verdicts_before);
}

#[test]
fn live_storage_daemons_that_all_miss_their_heartbeats_are_not_marked_down() {
    const SECONDS: usize = 15;
    let store = Store::start();
    store.start_and_fill(&DISKS);
    let count = |text| store.logs_of_monitors().matches(text).count();
    let verdicts = || count(">= grace 2.") + count(">= grace 10.");
    let (verdicts_before, complaints_before) = (verdicts(), store.complaints_of(DISKS[0]));
    let reasons_before = count("get less time");
    DISKS.iter().for_each(|name| store.make_ignore_heartbeats(name));
    let enough = complaints_before + SECONDS * (DISKS.len() - 1);
    let is_over = || store.complaints_of(DISKS[0]) >= enough || store.count("up") < 5;
    eventually("the reports", || is_over().then_some(()).ok_or(()));
    // A long stall of this machine may truly freeze a daemon, or hold up the loop above.
    assert!(verdicts() == verdicts_before || count("get less time") > reasons_before);
}

#[test]
fn a_silent_storage_daemon_gets_longer_while_all_hosts_are_slow() {
    let store = Store::start();
    let is_patient = |index| {
        store.monitor_has(index, "osd_heartbeat_grace", "60")
            && store.monitor_has(index, "mon_osd_report_timeout", "30")
    };
    eventually("a longer grace", || {
        // Each time, since a supervisor may withdraw its own.
        for id in 0..DISKS.len() {
            store.ceph("config-key set", &format!("key=contrail/storage/complaints/{id} val=null"));
        }
        (0..3).all(is_patient).then_some(()).ok_or(())
    });
}

/// Hiding the monitors' sockets stands in for supervisors that are too starved to act.
#[test]
fn a_silent_storage_daemon_gets_longer_before_any_supervisor_has_noticed_the_starvation() {
    let store = Store::start();
    store.start_and_fill(&DISKS);
    store.ceph("osd set", "key=nodown");
    store.await_count("up", 5);
    let sockets = (0..3).map(|index| socket_of(store.await_pid(&format!("monitor-{index}"))));
    for socket in sockets {
        let hidden = format!("{socket}.hidden");
        std::fs::rename(socket, &hidden).unwrap();
        tell_at(&hidden, &json!({ "prefix": "config unset", "var": "osd_heartbeat_grace" }))
            .unwrap();
    }
    let hasty_verdicts = || store.logs_of_monitors().matches(">= grace 2.").count();
    let (before, id) = (hasty_verdicts(), store.id_of(DISKS[0]));
    store.ceph("osd unset", "key=nodown");
    store.cluster.pause(DISKS[0]).unwrap();
    eventually("a verdict", || (store.map()["osds"][id]["up"] == 0).then_some(()).ok_or(()));
    assert_eq!(hasty_verdicts(), before);
}

#[test]
fn a_storage_daemon_that_aborts_while_it_serves_is_started_again() {
    let store = Store::start();
    store.write(0..8);
    let first = store.await_pid(DISKS[0]);
    kill_process(Pid::from_raw(first as i32).unwrap(), Signal::ABORT).unwrap();
    eventually("another process", || (store.await_pid(DISKS[0]) != first).then_some(()).ok_or(()));
    store.cluster.wait_until_ready(DISKS[0]).unwrap();
    store.check(0..8);
}
