//! How guards tell each other where they stand: each answers a connection, over mutual TLS, with
//! its current phase. This cannot go through etcd or Ceph, since it is needed when they are down.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Read;
use std::net::TcpStream;
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use rustls::{ClientConfig, ClientConnection, StreamOwned};
use serde::{Deserialize, Serialize};

use super::generation::{Generation, Number};
use super::stamp::Stamp;
use crate::cluster_file::{Host, Port, Role};
use crate::listener::{Listener, SILENCE_LIMIT, impatient};
use crate::process::Process;
use crate::tls;

const REPORT_BYTES_MAX: u64 = 64 << 10;
/// A guard that hangs, as on its disk, falls silent after this time. The others can then do without it.
const REPORT_LIFETIME: Duration = Duration::from_secs(30);

/// Every member's phase, this one's too, by name. It is None for one that does not answer.
pub(crate) type Reports = BTreeMap<String, Option<Phase>>;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Phase {
    /// The daemon is stopped, and stays so while the guard is in this phase.
    Waiting {
        holding: Holding,
        /// Whether an operator has told this guard to go on without the logs of `given_up`.
        accepts_loss: bool,
        #[serde(default)]
        given_up: BTreeSet<String>,
        ticket: Ticket,
        /// The generations that this member's daemons have known of, on whatever disk.
        #[serde(default)]
        remembers: BTreeSet<Number>,
    },
    Leading {
        seconds: Seconds,
        #[serde(flatten)]
        generation: Generation,
    },
    /// On an empty store, to second or to rejoin.
    Joining,
    Serving {
        #[serde(flatten)]
        generation: Generation,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Holding {
    /// The member has no log, and has never served.
    New,
    Lost {
        reason: String,
    },
    Log(Log),
    /// Whatever the disk holds will never be used again.
    Disposable,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Log {
    #[serde(flatten)]
    pub generation: Generation,
    pub position: Position,
    /// Whether the guard has seen this store commit a write in a quorum.
    pub is_established: bool,
    /// A majority's logs are known to have gone this far.
    #[serde(default)]
    pub committed: Position,
    /// The member's last start has failed on a full disk.
    #[serde(default)]
    pub lacks_room: bool,
}

impl Log {
    /// Of several logs, the one with the greatest rank goes furthest.
    pub(super) fn rank(&self) -> (Number, Position, bool) {
        (self.generation.number, self.position, self.is_established)
    }
}

/// A random number that a guard draws anew whenever its daemon may have voted. A leader names its
/// seconds by ticket, so that no member votes for it on one empty store and then on another.
pub(crate) type Ticket = u32;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Seconds {
    pub named: BTreeMap<String, Ticket>,
    /// How many of those named make a majority with the leader.
    pub needed: usize,
    /// How far the leader's log went when it started.
    #[serde(default)]
    pub start: Position,
}

/// How far a log goes, the weightier number first: Raft's last term and index, or the last version
/// that Paxos committed and the proposal accepted after it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Position(pub u64, pub u64);

type Published = Mutex<Option<Report>>;

#[derive(Clone, Debug)]
struct Report {
    phase: Phase,
    /// The state of the disk that the phase describes, if it describes one.
    disk: Option<Arc<Stamp>>,
    renewed: Instant,
}

#[derive(Debug)]
pub(super) struct Exchange {
    process: Process,
    port: Port,
    client: Arc<ClientConfig>,
    phase: Arc<Published>,
    _listener: Listener,
}

impl Exchange {
    pub(super) fn open(process: &Process) -> Result<Exchange> {
        let port = if process.role == Role::Etcd { Port::EtcdGuard } else { Port::MonitorGuard };
        let (server, client) = tls::mutual(&process.config.tls_files())?;
        let phase = Arc::<Published>::default();
        let published = phase.clone();
        let reply = move || Ok(serde_json::to_vec(&current(&published))?);
        let _listener = Listener::open(process.host().listen(port), server, reply)?;
        Ok(Exchange { process: process.clone(), port, client, phase, _listener })
    }

    pub(super) fn publish(&self, phase: Phase) {
        *lock(&self.phase) = Some(Report { phase, disk: None, renewed: Instant::now() });
    }

    /// From the moment at which the disk changes, this member is silent.
    pub(super) fn publish_about(&self, phase: Phase, disk: &Arc<Stamp>) {
        *lock(&self.phase) =
            Some(Report { phase, disk: Some(disk.clone()), renewed: Instant::now() });
    }

    pub(super) fn renew(&self) {
        lock(&self.phase).iter_mut().for_each(|report| report.renewed = Instant::now());
    }

    pub(super) fn withdraw(&self) {
        *lock(&self.phase) = None;
    }

    pub(super) fn gather(&self) -> Reports {
        self.renew();
        let role = self.process.role;
        thread::scope(|scope| {
            let ask = |host| (host, scope.spawn(move || self.ask(host).ok().flatten()));
            let asked: Vec<_> = self.process.config.cluster.hosts_with(role).map(ask).collect();
            let answers = asked.into_iter();
            answers
                .map(|(host, asked)| (host.process_name(role), asked.join().ok().flatten()))
                .collect()
        })
    }

    fn ask(&self, host: &Host) -> Result<Option<Phase>> {
        if host.name == self.process.host().name {
            return Ok(current(&self.phase));
        }
        let socket = TcpStream::connect_timeout(&host.resolve(self.port)?, SILENCE_LIMIT)?;
        let name = host.address().to_owned().try_into()?;
        let connection = ClientConnection::new(self.client.clone(), name)?;
        let stream = StreamOwned::new(connection, impatient(socket)?);
        Ok(serde_json::from_reader(stream.take(REPORT_BYTES_MAX))?)
    }
}

fn current(published: &Published) -> Option<Phase> {
    let Report { phase, disk, renewed } = lock(published).clone()?;
    (renewed.elapsed() < REPORT_LIFETIME && disk.is_none_or(|disk| disk.is_current()))
        .then_some(phase)
}

fn lock(phase: &Published) -> MutexGuard<'_, Option<Report>> {
    phase.lock().expect("nothing panics while it holds the phase")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_guard_that_hangs_falls_silent() {
        let after = |time| {
            let renewed = Instant::now() - time;
            current(&Mutex::new(Some(Report { phase: Phase::Joining, disk: None, renewed })))
        };
        assert_eq!([Duration::ZERO, REPORT_LIFETIME].map(after), [Some(Phase::Joining), None]);
    }
}
