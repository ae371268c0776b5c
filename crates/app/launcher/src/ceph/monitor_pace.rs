//! Freezes a monitor for a while, if its disk is far slower than those of the others.
//!
//! A write to the monitors waits for the whole quorum, and every acknowledgement needs one. A frozen
//! monitor is voted out, and yet need not rejoin. So it can return as soon as the others need its vote.

use std::net::TcpStream;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use anyhow::Result;
use contrail_failover::pace::allowance;
use rustix::process::Signal;
use serde_json::json;

use super::pace::Rest;
use super::sidelines::Commits;
use super::{ADMINISTRATOR, DAEMON_SOCKET, Setup};
use crate::cluster_file::{Host, Port, Role};
use crate::etcd;
use crate::process::State;
use crate::supervisor::Supervisor;

/// In etcd, since the monitors may take no write. A monitor whose disk is quick has no entry.
const LATENCIES_PREFIX: &str = "/contrail/store/monitor-latencies/";
const LATENCY_LIFETIME: Duration = Duration::from_secs(30);
const CHECK_PERIOD: Duration = Duration::from_secs(2);
/// A monitor answers one question at a time, and some of them only between two commits.
const ANSWER_LIMIT: Duration = Duration::from_secs(30);
const CALL_LIMIT: Duration = Duration::from_secs(1);
/// A quicker disk is never blamed.
const SLOW_COMMIT: Duration = Duration::from_millis(500);
/// So many commits in a row must be slow.
const SLOW_COMMITS: u64 = 5;
const FIRST_REST: Duration = Duration::from_secs(120);
/// The others have held their election by then.
const ELECTION_TIME: Duration = Duration::from_secs(12);
const RESTING: &str = "its disk is slower than its peers': the monitors do without it for a while";

struct Watcher<'a> {
    supervisor: &'a Supervisor,
    setup: &'a Setup,
    commits: Option<Commits>,
    slow_commits: u64,
}

/// Runs until the other end of `ended` is dropped.
pub(super) fn watch(supervisor: &Supervisor, setup: &Setup, ended: &Receiver<()>) {
    let mut watcher = Watcher { supervisor, setup, commits: None, slow_commits: 0 };
    let mut rest = Rest::new(FIRST_REST);
    let goes_on = || ended.recv_timeout(CHECK_PERIOD) == Err(RecvTimeoutError::Timeout);
    while goes_on() {
        // A check that fails blames nobody.
        let Some(daemon) = supervisor.daemon().filter(|_| watcher.should_rest().unwrap_or(false))
        else {
            continue;
        };
        supervisor.signal(daemon, Signal::STOP);
        let mut others_served_at = Instant::now();
        while goes_on()
            && supervisor.daemon() == Some(daemon)
            && !rest.is_over()
            && others_served_at.elapsed() < ELECTION_TIME
        {
            supervisor.report(State::Slow, RESTING);
            if setup.connect(ADMINISTRATOR).is_ok() {
                others_served_at = Instant::now();
            }
        }
        supervisor.signal(daemon, Signal::CONT);
        rest.end();
        (watcher.commits, watcher.slow_commits) = (None, 0);
    }
}

impl Watcher<'_> {
    fn should_rest(&mut self) -> Result<bool> {
        let Some(own) = self.measure()?.filter(|&own| allowance(own) > SLOW_COMMIT) else {
            return Ok(false);
        };
        let process = &self.supervisor.process;
        let etcd = etcd::Client::for_cluster(&process.config)?;
        let (key, value) = (format!("{LATENCIES_PREFIX}{}", process.name), json!(own).to_string());
        etcd.on_any(|member| member.put(&key, &value, Some(LATENCY_LIFETIME)))?;
        if self.slow_commits < SLOW_COMMITS || process.progress().state == State::Starting {
            return Ok(false);
        }
        let entries = etcd.on_any(|member| member.list(LATENCIES_PREFIX))?;
        let others = entries.iter().filter(|entry| entry.key() != key.as_bytes());
        let slowest_other = others.flat_map(|entry| entry.json()).max().unwrap_or_default();
        let monitors = || process.config.cluster.hosts_with(Role::Monitor);
        let running =
            monitors().filter(|host| host.name != process.host().name && is_listening(host));
        Ok(can_be_spared(own, slowest_other, running.count(), monitors().count()))
    }

    /// The mean time of the commits since the last call.
    fn measure(&mut self) -> Result<Option<Duration>> {
        let question = json!({ "prefix": "perf dump", "logger": "rocksdb" });
        let counters = self.setup.tell_within(ANSWER_LIMIT, DAEMON_SOCKET, &question)?;
        let now = Commits::timed_in(&counters["rocksdb"]["submit_sync_latency"]);
        let then = self.commits.replace(now).unwrap_or(now);
        Ok(now.latency_since(then).inspect(|&latency| {
            // One stall can raise a mean, so one reading is never enough.
            let count = now.count_since(then).min(SLOW_COMMITS - 1);
            self.slow_commits = if latency > SLOW_COMMIT { self.slow_commits + count } else { 0 };
        }))
    }
}

fn is_listening(monitor: &Host) -> bool {
    monitor
        .resolve(Port::Monitor)
        .is_ok_and(|at| TcpStream::connect_timeout(&at, CALL_LIMIT).is_ok())
}

fn can_be_spared(
    own: Duration,
    slowest_other: Duration,
    others_running: usize,
    monitors: usize,
) -> bool {
    own > allowance(slowest_other) && others_running * 2 > monitors
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_monitor_rests_only_if_it_alone_is_slow_and_the_others_are_a_majority() {
        let rests = |other, running, monitors| {
            can_be_spared(Duration::from_secs(1), Duration::from_millis(other), running, monitors)
        };
        assert!(rests(0, 2, 3) && rests(100, 3, 5));
        assert!(!rests(300, 2, 3) && !rests(0, 1, 3) && !rests(0, 2, 4));
    }
}
