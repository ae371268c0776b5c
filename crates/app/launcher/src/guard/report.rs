//! How guards tell each other where they stand: each answers a connection, over mutual TLS, with
//! its current phase. This cannot go through etcd or Ceph, since it is needed when they are down.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{Cursor, Read};
use std::net::TcpStream;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustls::{ClientConfig, ClientConnection, StreamOwned};
use serde::{Deserialize, Serialize};

use super::generation::{Generation, Number};
use super::stamp::Stamp;
use crate::cluster_file::{Host, Port, Role};
use crate::listener::{Listener, SILENCE_LIMIT, impatient};
use crate::process::Process;
use crate::tls;

/// A caller that names this protocol gets a waiting member's database, in place of its report.
const BORROWING: &[u8] = b"contrail-database";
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
    #[serde(default)]
    pub damage: Damage,
}

/// How many entries of a store are damaged. Whoever copies the store gets them too.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Damage(pub u32);

impl Damage {
    pub(crate) const NONE: Damage = Damage(0);
    /// The entries cannot even be counted, or no daemon can start on the store.
    pub(crate) const TOTAL: Damage = Damage(u32::MAX);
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
    lent: Arc<Mutex<Option<PathBuf>>>,
    _listener: Listener,
}

impl Exchange {
    pub(super) fn open(process: &Process) -> Result<Exchange> {
        let port = if process.role == Role::Etcd { Port::EtcdGuard } else { Port::MonitorGuard };
        let (mut server, client) = tls::mutual(&process.config.tls_files())?;
        Arc::make_mut(&mut server).alpn_protocols.push(BORROWING.into());
        let (phase, lent) = (Arc::<Published>::default(), Arc::<Mutex<Option<PathBuf>>>::default());
        let (published, offered) = (phase.clone(), lent.clone());
        let _listener = Listener::open(process.host().listen(port), server, move |protocol| {
            let phase = current(&published);
            if protocol.is_none() {
                return Ok(Box::new(Cursor::new(serde_json::to_vec(&phase)?)));
            }
            let path =
                lock(&offered).clone().filter(|_| matches!(phase, Some(Phase::Waiting { .. })));
            Ok(Box::new(File::open(path.context("nothing is lent")?)?))
        })?;
        Ok(Exchange { process: process.clone(), port, client, phase, lent, _listener })
    }

    /// The others may copy this file while the member waits.
    pub(super) fn lend(&self, database: Option<PathBuf>) {
        *lock(&self.lent) = database;
    }

    pub(super) fn borrow(&self, lender: &str, mut copy: &File) -> Result<()> {
        let role = self.process.role;
        let host =
            self.process.config.cluster.hosts_with(role).find(|it| it.process_name(role) == lender);
        let mut client = self.client.clone();
        Arc::make_mut(&mut client).alpn_protocols.push(BORROWING.into());
        let mut stream = self.call(host.context("it is no member")?, client)?;
        while std::io::copy(&mut (&mut stream).take(REPORT_BYTES_MAX), &mut copy)? > 0 {
            self.renew();
        }
        ensure!(stream.conn.alpn_protocol().is_some(), "its release lends none");
        Ok(())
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
        Ok(serde_json::from_reader(self.call(host, self.client.clone())?.take(REPORT_BYTES_MAX))?)
    }

    fn call(
        &self,
        host: &Host,
        client: Arc<ClientConfig>,
    ) -> Result<StreamOwned<ClientConnection, TcpStream>> {
        let socket = TcpStream::connect_timeout(&host.resolve(self.port)?, SILENCE_LIMIT)?;
        let name = host.address().to_owned().try_into()?;
        Ok(StreamOwned::new(ClientConnection::new(client, name)?, impatient(socket)?))
    }
}

fn current(published: &Published) -> Option<Phase> {
    let Report { phase, disk, renewed } = lock(published).clone()?;
    (renewed.elapsed() < REPORT_LIFETIME && disk.is_none_or(|disk| disk.is_current()))
        .then_some(phase)
}

fn lock<T>(phase: &Mutex<T>) -> MutexGuard<'_, T> {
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
