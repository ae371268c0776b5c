//! How long a monitor waits before it marks a silent storage daemon down.
//!
//! Marking a starved daemon down only adds work, and three such marks stop the store. A starved
//! supervisor could not say so in time. So the monitor is patient, unless its supervisor has just seen
//! a reason not to be.

use std::fs::File;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::Result;
use serde_json::json;

use super::Setup;
use super::silences::{self, Silences};
use crate::cluster_file::{Port, Role};
use crate::supervisor::write_note;

/// For a daemon's answers to its peers, and its value in seconds while nothing else is set.
pub(super) const FOR_HEARTBEATS: (&str, u32) = ("osd_heartbeat_grace", 60);
/// A frozen daemon must be passed over before a node's request gives up.
const USUAL_SECONDS: u32 = 10;
/// As after which the daemons report a silent peer.
const HASTY_SECONDS: u32 = 2;
/// For a daemon's word to the monitors, and its value in seconds while daemons are slow.
const FOR_BEACONS: (&str, u32) = ("mon_osd_report_timeout", 30);
/// For both, while most daemons are reported and yet alive. No verdict would then let a write through.
const STARVED_SECONDS: u32 = 600;
/// The reports take some seconds to be withdrawn.
const STARVATION_LINGERS_FOR: Duration = Duration::from_secs(5);
/// With the time that it takes to act, this makes [`USUAL_SECONDS`].
const LIFELESS_AFTER: Duration = Duration::from_secs(9);
const LIFELESS_AFTER_IF_STARVED: Duration = Duration::from_secs(30);
const CHECK_PERIOD: Duration = Duration::from_millis(300);
/// The referee may be held up just after it has seen quick daemons.
const QUICKNESS_LIFETIME: Duration = Duration::from_secs(2);

/// An option that the monitor has only for a while. One that the cluster file sets is left alone.
pub(super) struct Override {
    option: &'static str,
    is_on: bool,
}

/// What is known of the storage daemons.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Findings {
    pub are_all_slow: bool,
    pub is_any_link_cut: bool,
    /// When those that are not reported as silent were last seen to be quick, and enough for a write.
    pub others_quick_at: Option<Instant>,
    has_any_greeted: bool,
    most_greeted_at: Option<Instant>,
    is_any_lifeless: bool,
}

/// Watches the silent daemons until it is dropped, on a thread that never waits for a quorum.
pub(super) struct Grace(Arc<Mutex<State>>);

struct State {
    setup: Setup,
    log: File,
    findings: Findings,
    last_reason: Option<&'static str>,
    heartbeats: Override,
    beacons: Override,
}

impl Grace {
    pub(super) fn begin(setup: &Setup) -> Result<Grace> {
        let state = Arc::new(Mutex::new(State {
            setup: setup.clone(),
            log: setup.process.open_log()?,
            findings: Findings::default(),
            last_reason: None,
            heartbeats: Override::of(FOR_HEARTBEATS.0),
            beacons: Override::of(FOR_BEACONS.0),
        }));
        let (setup, watched) = (setup.clone(), Arc::downgrade(&state));
        std::thread::spawn(move || {
            let mut silences = Silences::default();
            while let Some(state) = watched.upgrade() {
                // If the monitor is away, it is tried again.
                let _ = Grace(state).watch(&setup, &mut silences);
                std::thread::sleep(CHECK_PERIOD);
            }
        });
        Ok(Grace(state))
    }

    pub(super) fn learn(&self, change: impl FnOnce(&mut Findings)) -> Result<()> {
        let State { setup, log, findings, last_reason, heartbeats, beacons } =
            &mut *self.0.lock().expect("setting options does not panic");
        change(findings);
        let (shortened, reason) = findings.shortened_grace().unzip();
        if std::mem::replace(last_reason, reason) != reason
            && let Some(reason) = reason
        {
            write_note(log, &format!("silent storage daemons get less time, since {reason}"));
        }
        let longest = (findings.is_starved() && shortened.is_none()).then_some(STARVED_SECONDS);
        heartbeats.set(setup, shortened.or(longest))?;
        let are_slow = findings.are_all_slow || findings.has_any_greeted && shortened.is_none();
        beacons.set(setup, longest.or(are_slow.then_some(FOR_BEACONS.1)))
    }

    fn watch(&self, setup: &Setup, silences: &mut Silences) -> Result<()> {
        let (reports, now) = (silences::reports(&setup.ask_daemon("ops")?), Instant::now());
        silences.attend(&reports, |address| ports_beside(setup, address), now);
        self.learn(|findings| {
            findings.has_any_greeted = silences.count_greeters() > 0;
            if silences.count_greeters() * 2 > setup.storage_hosts() {
                findings.most_greeted_at = Some(now);
            }
            let limit =
                if findings.is_starved() { LIFELESS_AFTER_IF_STARVED } else { LIFELESS_AFTER };
            findings.is_any_lifeless = silences.is_any_mute_for(limit, now);
        })
    }
}

/// Wherever the storage daemon at `address` may listen.
fn ports_beside(setup: &Setup, address: SocketAddr) -> Vec<SocketAddr> {
    let hosts = setup.process.config.cluster.hosts_with(Role::Storage);
    let mut hosts = hosts.filter(|host| host.storage_ports().contains(&address.port()));
    let host =
        hosts.find(|host| host.resolve(Port::Storage).is_ok_and(|at| at.ip() == address.ip()));
    let ports = host.map_or(address.port()..=address.port(), |host| host.storage_ports());
    ports.map(|port| SocketAddr::new(address.ip(), port)).collect()
}

impl Findings {
    fn is_starved(self) -> bool {
        self.most_greeted_at.is_some_and(|at| at.elapsed() < STARVATION_LINGERS_FOR)
    }

    /// In seconds, and why.
    fn shortened_grace(self) -> Option<(u32, &'static str)> {
        if self.others_quick_at.is_some_and(|at| at.elapsed() < QUICKNESS_LIFETIME) {
            let seconds = if self.has_any_greeted { USUAL_SECONDS } else { HASTY_SECONDS };
            Some((seconds, "the others are quick"))
        } else if self.is_any_lifeless {
            Some((USUAL_SECONDS, "one gives no sign of life"))
        } else {
            self.is_any_link_cut.then_some((USUAL_SECONDS, "a link is cut"))
        }
    }
}

impl Override {
    pub(super) fn of(option: &'static str) -> Override {
        Override { option, is_on: false }
    }

    pub(super) fn is_on(&self) -> bool {
        self.is_on
    }

    /// It is set again each time, since a monitor that starts again has forgotten it.
    pub(super) fn set(&mut self, setup: &Setup, value: Option<u32>) -> Result<()> {
        self.is_on |= value.is_some();
        let var = self.option;
        if self.is_on && !setup.process.config.cluster.ceph.contains_key(var) {
            setup.tell_daemon(&match value {
                Some(value) => {
                    json!({ "prefix": "config set", "var": var, "val": [value.to_string()] })
                }
                None => json!({ "prefix": "config unset", "var": var }),
            })?;
        }
        self.is_on = value.is_some();
        Ok(())
    }
}
