//! Tells a storage daemon that is starved from one that is frozen or gone.
//!
//! Ceph reports both as silent. It withdraws a report only once every heartbeat is answered in time, so
//! a daemon that is always three seconds late counts as silent for minutes. But such a daemon still
//! greets whoever calls it, sooner or later, and a frozen one never does.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::os::fd::OwnedFd;
use std::time::{Duration, Instant};

use rustix::net::{self, AddressFamily, RecvFlags, SocketFlags, SocketType};
use serde_json::Value;

/// However old its report is, a daemon has this long to greet.
const GREETING_LIMIT: Duration = Duration::from_secs(2);
/// Calls add to a starved daemon's work.
const CALL_PERIOD: Duration = Duration::from_secs(1);

/// A daemon's word to the monitors that another is silent.
#[derive(Clone, Copy, Debug)]
pub(super) struct Report {
    pub address: SocketAddr,
    silence: Duration,
}

/// The daemons that are reported as silent.
#[derive(Debug, Default)]
pub(super) struct Silences(BTreeMap<i32, Silence>);

#[derive(Debug)]
struct Silence {
    /// One to each of its ports, since different threads serve them.
    calls: Vec<OwnedFd>,
    called_at: Instant,
    heard_at: Instant,
    has_greeted: bool,
}

/// A monitor keeps each report among its `requests` until it acts on it.
pub(super) fn reports(requests: &Value) -> BTreeMap<i32, Report> {
    let parse = |request: &Value| {
        let text = request["description"].as_str()?.strip_prefix("osd_failure(failed")?;
        let (id, text) = text.split_once(" osd.")?.1.split_once(' ')?;
        let address = text.split_once("v2:")?.1.split_once('/')?.0.parse().ok()?;
        let seconds = text.split_once(" for ")?.1.split_once("sec")?.0.parse().unwrap_or(0);
        Some((id.parse().ok()?, Report { address, silence: Duration::from_secs(seconds) }))
    };
    requests["ops"].as_array().into_iter().flatten().filter_map(parse).collect()
}

impl Silences {
    /// Calls the reported daemons at their `ports`, and takes their greetings. It never waits.
    pub(super) fn attend(
        &mut self,
        reports: &BTreeMap<i32, Report>,
        ports: impl Fn(SocketAddr) -> Vec<SocketAddr>,
        now: Instant,
    ) {
        self.0.retain(|id, _| reports.contains_key(id));
        for (&id, report) in reports {
            let begin = |heard_at, has_greeted| Silence {
                calls: ports(report.address).into_iter().filter_map(call).collect(),
                called_at: now,
                heard_at,
                has_greeted,
            };
            let began = now.checked_sub(report.silence).unwrap_or(now);
            let silence = self.0.entry(id).or_insert_with(|| begin(began, false));
            if silence.calls.iter().any(is_greeted) {
                (silence.heard_at, silence.has_greeted) = (now, true);
                if now >= silence.called_at + CALL_PERIOD {
                    *silence = begin(now, true);
                }
            }
        }
    }

    pub(super) fn count_greeters(&self) -> usize {
        self.0.values().filter(|silence| silence.has_greeted).count()
    }

    /// `now` is the time of the last [`Silences::attend`], so that our own delays blame nobody.
    pub(super) fn is_any_mute_for(&self, time: Duration, now: Instant) -> bool {
        let due = |it: &Silence| (it.heard_at + time).max(it.called_at + GREETING_LIMIT);
        self.0.values().any(|silence| now >= due(silence))
    }
}

fn call(address: SocketAddr) -> Option<OwnedFd> {
    let family = if address.is_ipv4() { AddressFamily::INET } else { AddressFamily::INET6 };
    let flags = SocketFlags::CLOEXEC | SocketFlags::NONBLOCK;
    let socket = net::socket_with(family, SocketType::STREAM, flags, None).ok()?;
    // A call that fails is never greeted.
    let _ = net::connect(&socket, &address);
    Some(socket)
}

fn is_greeted(call: &OwnedFd) -> bool {
    net::recv(call, &mut [0], RecvFlags::PEEK).is_ok_and(|(bytes, _)| bytes > 0)
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::net::TcpListener;

    use serde_json::json;

    use super::*;

    /// For how many seconds after its report a daemon passes for alive, if it greets in the first of them.
    fn seconds_alive(reported_after: u64, seconds_of_greeting: u64) -> Option<u64> {
        let daemon = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = daemon.local_addr().unwrap();
        let text = format!(
            "osd_failure(failed timeout osd.1 v2:{address}/7 for {reported_after}sec e36 v36)"
        );
        let reports = reports(&json!({ "ops": [{ "description": text }] }));
        let (mut silences, start) = (Silences::default(), Instant::now());
        (0..100).find(|&second| {
            let now = start + Duration::from_secs(second);
            silences.attend(&reports, |address| vec![address], now);
            if second < seconds_of_greeting {
                daemon.accept().unwrap().0.write_all(b"ceph v2").unwrap();
                while !is_greeted(&silences.0[&1].calls[0]) {
                    std::thread::yield_now();
                }
            }
            silences.is_any_mute_for(Duration::from_secs(9), now)
        })
    }

    #[test]
    fn a_reported_daemon_is_alive_for_as_long_as_it_greets() {
        assert_eq!(seconds_alive(2, 100), None);
        assert_eq!(seconds_alive(2, 30), Some(39));
        assert_eq!(seconds_alive(2, 0), Some(7));
    }

    #[test]
    fn an_old_report_that_reaches_a_new_leader_leaves_time_for_one_greeting() {
        assert_eq!(seconds_alive(20, 100), None);
        assert_eq!(seconds_alive(20, 0), Some(2));
    }
}
