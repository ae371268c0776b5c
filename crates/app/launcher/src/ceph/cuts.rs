//! Finds a storage host that is cut off from a few of its peers, or from the gateways.
//!
//! Too few daemons miss it for Ceph to mark it down, and yet every write that needs a cut link waits.
//! So each storage supervisor calls where its daemon must, and reports who is out of reach. The
//! [referee](super::referee) then [sidelines](super::sidelines) the daemon at which all cuts end.
//!
//! A call only opens a connection. The other machine's kernel takes or refuses that however slow its
//! programs are, so only the network, or a dead machine, makes one fail.

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::net::{SocketAddr, TcpStream};
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use serde::{Deserialize, Serialize};

use super::gates::HELD_UP;
use super::keys::Folder;
use super::map::Map;
use super::{ADMINISTRATOR, Session, Setup};
use crate::cluster_file::{Port, Role};

const CUTS: Folder = Folder("contrail/storage/cuts/");
const CALL_PERIOD: Duration = Duration::from_secs(2);
/// Linux repeats a lost first packet after a second.
const CALL_LIMIT: Duration = Duration::from_millis(1500);
/// By then Ceph has marked a dead machine down, and the report of a passing cut is withdrawn.
const CUT_PATIENCE: Duration = Duration::from_secs(6);
const READING_PERIOD: Duration = Duration::from_secs(1);

/// Whom one host does not reach.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Report {
    daemons: BTreeSet<i32>,
    /// While it reaches one gateway, the nodes can use that.
    every_gateway: bool,
}

/// The referee's part.
#[derive(Debug, Default)]
pub(super) struct Judge {
    suspect: Option<(i32, Instant)>,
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
    TcpStream::connect_timeout(&address, CALL_LIMIT).is_err_and(|error| {
        matches!(error.kind(), TimedOut | HostUnreachable | NetworkUnreachable | PermissionDenied)
    })
}

impl Judge {
    /// The daemon to do without, once its cuts have lasted.
    pub(super) fn culprit(&mut self, session: &Session, map: &Map) -> Result<Option<i32>> {
        if self.read_at.is_some_and(|at| at.elapsed() < READING_PERIOD) {
            return Ok(None);
        }
        let gap = self.read_at.replace(Instant::now()).map(|at| at.elapsed());
        let up = map.daemons.iter().filter(|it| it.is_up()).map(|it| it.id).collect();
        let is_forbidden = map.flags.iter().any(|flag| flag == HELD_UP);
        let found = common_end(&CUTS.read(session)?, &up).filter(|_| !is_forbidden);
        let earlier = self.suspect.filter(|&(id, _)| Some(id) == found && gap < Some(CUT_PATIENCE));
        self.suspect = earlier.or(found.map(|id| (id, Instant::now())));
        Ok(self.suspect.take_if(|(_, since)| since.elapsed() > CUT_PATIENCE).map(|(id, _)| id))
    }
}

/// A daemon without which no cut is left among those that are `up`.
fn common_end(reports: &BTreeMap<i32, Report>, up: &BTreeSet<i32>) -> Option<i32> {
    let cuts = reports.iter().filter(|(id, _)| up.contains(id)).flat_map(|(&id, report)| {
        let between =
            report.daemons.intersection(up).map(move |&other| BTreeSet::from([id, other]));
        between.chain(report.every_gateway.then(|| BTreeSet::from([id])))
    });
    cuts.reduce(|common, ends| &common & &ends)?.pop_last()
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
        common_end(&reports, &(0..5).collect())
    }

    #[test]
    fn a_daemon_is_blamed_only_if_every_cut_ends_at_it() {
        assert_eq!(culprit(&[(1, Some(2)), (2, Some(1))]), Some(2));
        assert_eq!(culprit(&[(2, Some(1)), (3, Some(1))]), Some(1));
        assert_eq!(culprit(&[(1, None), (1, Some(2))]), Some(1));
        assert_eq!(culprit(&[(0, Some(1)), (2, Some(3))]), None);
        assert_eq!(culprit(&[(0, None), (1, None)]), None);
        assert_eq!(culprit(&[(0, Some(9)), (9, None)]), None);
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
