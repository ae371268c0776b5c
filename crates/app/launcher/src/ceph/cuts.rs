//! Finds a storage host that is cut off from a few of its peers, or from the gateways.
//!
//! Too few daemons miss it for Ceph to mark it down, and yet every write that needs a cut link waits.
//! So each storage supervisor calls where its daemon must, and reports who is out of reach. The
//! [referee](super::referee) then [sidelines](super::sidelines) one end of the cuts.
//!
//! Only one daemon may be sidelined, and none that holds a third copy. But a group's daemons talk only
//! to its leader. So the ends of the cuts that are left serve on, and lead no group.
//!
//! A call only opens a connection, and sends a full packet. The other machine's kernel takes or refuses
//! both however slow its programs are, so only the network, or a dead machine, makes one fail.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use contrail_settings::COPIES_MIN;
use rustix::net::sockopt;
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::gates::HELD_UP;
use super::keys::Folder;
use super::map::Map;
use super::{ADMINISTRATOR, Session, Setup};
use crate::cluster_file::{Port, Role};

const CUTS: Folder = Folder("contrail/storage/cuts/");
/// The daemons that we keep from leading.
const FOLLOWERS: Folder = Folder("contrail/storage/followers/");
const CALL_PERIOD: Duration = Duration::from_secs(2);
/// Linux repeats a lost first packet after a second.
const CALL_LIMIT: Duration = Duration::from_millis(1500);
/// By then Ceph has marked a dead machine down, and the report of a passing cut is withdrawn.
const CUT_PATIENCE: Duration = Duration::from_secs(6);
/// That of a jumbo frame. Only a loopback device has larger packets.
const PACKET_BYTES_MAX: u32 = 9000;
const READING_PERIOD: Duration = Duration::from_secs(1);

/// Whom one host does not reach.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Report {
    daemons: BTreeSet<i32>,
    /// While it reaches one gateway, the nodes can use that.
    every_gateway: bool,
}

/// The two daemons at its ends, or the one that is cut off from the gateways.
type Cut = BTreeSet<i32>;

/// The referee's part.
#[derive(Debug, Default)]
pub(super) struct Judge {
    /// Since when each cut has been reported.
    cuts: BTreeMap<Cut, Instant>,
    blamed_at: Option<Instant>,
    read_at: Option<Instant>,
}

/// Reports for the daemon `id` until the result is dropped. Nobody waits for the thread.
pub(super) fn begin_reporting(setup: &Setup, id: i32) -> Sender<()> {
    let (setup, (running, ended)) = (setup.clone(), mpsc::channel());
    thread::spawn(move || {
        let mut session = None;
        while ended.recv_timeout(CALL_PERIOD) == Err(RecvTimeoutError::Timeout) {
            // A host that reaches no monitor is Ceph's business.
            session = report(&setup, id, session).ok();
        }
    });
    running
}

pub(super) fn is_reported_by(session: &Session, id: i32) -> Result<bool> {
    Ok(CUTS.read::<i32, Report>(session)?.contains_key(&id))
}

/// Returns the session for the next time.
fn report(setup: &Setup, id: i32, session: Option<Session>) -> Result<Session> {
    let session = session.map_or_else(|| setup.connect(ADMINISTRATOR), Ok)?;
    let map = Map::read(&session)?;
    let peers = map.daemons.iter().filter(|daemon| daemon.is_up() && daemon.id != id);
    let mut gateways = setup.process.config.cluster.hosts_with(Role::Gateway);
    let report = Report {
        daemons: peers
            .filter(|it| it.address().is_some_and(is_out_of_reach))
            .map(|it| it.id)
            .collect(),
        every_gateway: gateways.all(|host| host.resolve(Port::Gateway).is_ok_and(is_out_of_reach)),
    };
    let earlier = CUTS.read::<i32, Report>(&session)?.remove(&id).unwrap_or_default();
    if report != earlier {
        match report == Report::default() {
            true => CUTS.remove(&session, id)?,
            false => CUTS.put(&session, id, &report)?,
        }
    }
    Ok(session)
}

fn is_out_of_reach(address: SocketAddr) -> bool {
    use ErrorKind::{HostUnreachable, NetworkUnreachable, PermissionDenied, TimedOut};
    call(address).is_err_and(|error| {
        matches!(error.kind(), TimedOut | HostUnreachable | NetworkUnreachable | PermissionDenied)
    })
}

/// A daemon hangs up on these bytes. If it is frozen, they are acknowledged, and the read `WouldBlock`.
fn call(address: SocketAddr) -> io::Result<usize> {
    let mut link = TcpStream::connect_timeout(&address, CALL_LIMIT)?;
    let packet = if address.is_ipv4() { sockopt::ip_mtu(&link) } else { sockopt::ipv6_mtu(&link) }?;
    sockopt::set_tcp_user_timeout(&link, CALL_LIMIT.as_millis() as u32)?;
    link.set_read_timeout(Some(CALL_LIMIT * 3 / 2))?;
    link.write_all(&vec![0; packet.min(PACKET_BYTES_MAX) as usize])?;
    // The daemon's greeting may come first.
    link.take(PACKET_BYTES_MAX.into()).read_to_end(&mut Vec::new())
}

impl Judge {
    pub(super) fn knows_any(&self) -> bool {
        !self.cuts.is_empty()
    }

    /// Moves the lead away from the cuts that have lasted, and returns a daemon to do without.
    pub(super) fn step(&mut self, session: &Session, map: &Map) -> Result<Option<i32>> {
        if self.read_at.is_some_and(|at| at.elapsed() < READING_PERIOD) {
            return Ok(None);
        }
        let up = map.daemons.iter().filter(|it| it.is_up()).map(|it| it.id).collect();
        let is_forbidden = map.flags.iter().any(|flag| flag == HELD_UP);
        let cuts = if is_forbidden { Vec::new() } else { cuts_among(&CUTS.read(session)?, &up) };
        if self.read_at.replace(Instant::now()).is_some_and(|at| at.elapsed() > CUT_PATIENCE) {
            self.cuts.clear();
        }
        let since = |cut: &Cut| self.cuts.get(cut).copied().unwrap_or_else(Instant::now);
        self.cuts = cuts.iter().map(|cut| (cut.clone(), since(cut))).collect();
        let lasting = Vec::from_iter(
            cuts.iter().filter(|cut| self.cuts[*cut].elapsed() > CUT_PATIENCE).cloned(),
        );

        let followers = BTreeSet::from_iter(FOLLOWERS.read::<i32, ()>(session)?.into_keys());
        for id in &followers - &ends(&cuts) {
            set_share_of_leads(session, id, 1.0)?;
            FOLLOWERS.remove(session, id)?;
        }
        let is_due = self.blamed_at.is_none_or(|at| at.elapsed() > CUT_PATIENCE);
        if let Some(id) = culprit(&lasting).filter(|_| is_due) {
            self.blamed_at = Some(Instant::now());
            return Ok(Some(id));
        }
        let may_lead = |&id: &i32| map.daemon(id).is_some_and(|it| it.primary_affinity > 0.0);
        let ends = Some(ends(&lasting)).filter(|ends| *ends != up);
        for id in ends.into_iter().flatten().filter(may_lead) {
            FOLLOWERS.put(session, id, &())?;
            set_share_of_leads(session, id, 0.0)?;
        }
        Ok(None)
    }
}

fn set_share_of_leads(session: &Session, id: i32, share: f64) -> Result<()> {
    session
        .command(&json!({ "prefix": "osd primary-affinity", "id": id, "weight": share }), "")
        .map(drop)
}

fn cuts_among(reports: &BTreeMap<i32, Report>, up: &BTreeSet<i32>) -> Vec<Cut> {
    let cuts = reports.iter().filter(|(id, _)| up.contains(id)).flat_map(|(&id, report)| {
        let between = report.daemons.intersection(up).map(move |&other| Cut::from([id, other]));
        between.chain(report.every_gateway.then(|| Cut::from([id])))
    });
    cuts.collect()
}

fn ends<'a>(cuts: impl IntoIterator<Item = &'a Cut>) -> BTreeSet<i32> {
    cuts.into_iter().flatten().copied().collect()
}

/// The daemon without which the fewest are left at the end of a cut, if every group then has another to lead it.
fn culprit(cuts: &[Cut]) -> Option<i32> {
    let left_without = |id: &i32| ends(cuts.iter().filter(|cut| !cut.contains(id))).len();
    let best = ends(cuts).into_iter().rev().min_by_key(left_without)?;
    let is_needed = left_without(&best) == 0 || ends(cuts).len() >= COPIES_MIN;
    (is_needed && left_without(&best) < COPIES_MIN).then_some(best)
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use super::*;

    /// Each cut is a daemon, and whom it does not reach: another, or else the gateways.
    fn culprit(cuts: &[(i32, Option<i32>)]) -> Option<i32> {
        let mut reports = BTreeMap::<i32, Report>::new();
        for &(id, other) in cuts {
            let report = reports.entry(id).or_default();
            report.daemons.extend(other);
            report.every_gateway |= other.is_none();
        }
        super::culprit(&cuts_among(&reports, &(0..5).collect()))
    }

    #[test]
    fn the_daemon_is_blamed_at_which_every_cut_ends() {
        assert_eq!(culprit(&[(1, Some(2)), (2, Some(1))]), Some(2));
        assert_eq!(culprit(&[(2, Some(1)), (3, Some(1))]), Some(1));
        assert_eq!(culprit(&[(1, None), (1, Some(2))]), Some(1));
        assert_eq!(culprit(&[(0, None), (1, None)]), None);
        assert_eq!(culprit(&[(0, Some(9)), (9, None)]), None);
    }

    #[test]
    fn without_a_common_end_one_is_blamed_only_if_each_group_is_then_sure_of_a_leader() {
        assert_eq!(culprit(&[(0, Some(1)), (2, Some(3))]), Some(3));
        assert_eq!(culprit(&[(0, Some(1)), (2, Some(3)), (2, Some(4))]), Some(2));
        assert_eq!(culprit(&[(0, Some(2)), (0, Some(3)), (1, Some(2)), (1, Some(3))]), None);
    }

    #[test]
    fn a_link_that_passes_only_small_packets_is_a_cut() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        // In classic BPF: load the packet's length, and drop it if that is over 1,000.
        let filter = [(0x80, 0, 0, 0), (0x25, 0, 1, 1000), (0x06, 0, 0, 0), (0x06, 0, 0, u32::MAX)];
        let filter = filter.map(|(code, yes, no, k)| socket2::SockFilter::new(code, yes, no, k));
        socket2::SockRef::from(&listener).attach_filter(&filter).unwrap();
        assert!(is_out_of_reach(listener.local_addr().unwrap()));
    }

    #[test]
    fn a_program_that_is_frozen_or_gone_is_no_cut() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        assert!(!is_out_of_reach(address));
        drop(listener);
        assert!(!is_out_of_reach(address));
    }
}
