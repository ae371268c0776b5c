//! How guards tell each other where they stand: each answers a connection, over mutual TLS, with
//! its current phase. This cannot go through etcd or Ceph, since it is needed when they are down.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::os::fd::OwnedFd;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, Result};
use rustls::{ClientConfig, ClientConnection, ServerConfig, ServerConnection, StreamOwned};
use serde::{Deserialize, Serialize};

use super::generation::Generation;
use crate::cluster_file::{Host, Port, Role};
use crate::process::Process;
use crate::supervisor::POLL;
use crate::tls;

const SILENCE_LIMIT: Duration = Duration::from_secs(2);
const REPORT_BYTES_MAX: u64 = 64 << 10;
const CONNECTIONS_MAX: usize = 64;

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
    },
    Leading {
        seconds: Seconds,
        generation: Generation,
    },
    /// On an empty store, to second or to rejoin.
    Joining,
    Serving {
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

/// The greatest of all members' logs leads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Log {
    pub generation: Generation,
    pub position: Position,
    /// Whether the guard has seen this store commit a write in a quorum.
    pub is_established: bool,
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

#[derive(Debug)]
pub(super) struct Exchange {
    process: Process,
    port: Port,
    client: Arc<ClientConfig>,
    shared: Arc<Shared>,
    server: Option<JoinHandle<()>>,
}

#[derive(Debug, Default)]
struct Shared {
    phase: Mutex<Option<Phase>>,
    closed: AtomicBool,
}

impl Exchange {
    pub(super) fn open(process: &Process) -> Result<Exchange> {
        let port = if process.role == Role::Etcd { Port::EtcdGuard } else { Port::MonitorGuard };
        let (server, client) = tls::mutual(&process.config.tls_files())?;
        let address = process.host().listen(port);
        let listener =
            TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))?;
        listener.set_nonblocking(true)?;
        let shared = Arc::<Shared>::default();
        let served = shared.clone();
        let server = Some(thread::spawn(move || served.serve(listener, &server)));
        Ok(Exchange { process: process.clone(), port, client, shared, server })
    }

    pub(super) fn publish(&self, phase: Phase) {
        *self.shared.phase() = Some(phase);
    }

    pub(super) fn gather(&self) -> Reports {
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
            return Ok(self.shared.phase().clone());
        }
        let socket = TcpStream::connect_timeout(&host.resolve(self.port)?, SILENCE_LIMIT)?;
        let name = host.address().to_owned().try_into()?;
        let connection = ClientConnection::new(self.client.clone(), name)?;
        let stream = StreamOwned::new(connection, impatient(socket)?);
        Ok(serde_json::from_reader(stream.take(REPORT_BYTES_MAX))?)
    }
}

impl Drop for Exchange {
    fn drop(&mut self) {
        self.shared.closed.store(true, Ordering::Relaxed);
        // The next supervisor needs the port, whichever way the thread ended.
        let _ = self.server.take().map(JoinHandle::join);
    }
}

impl Shared {
    fn phase(&self) -> std::sync::MutexGuard<'_, Option<Phase>> {
        self.phase.lock().expect("nothing panics while it holds the phase")
    }

    fn serve(self: Arc<Self>, listener: TcpListener, config: &Arc<ServerConfig>) {
        while !self.closed.load(Ordering::Relaxed) {
            match listener.accept() {
                // Each connection being answered holds one reference.
                Ok((socket, _)) if Arc::strong_count(&self) < CONNECTIONS_MAX => {
                    let (shared, config) = (self.clone(), config.clone());
                    thread::spawn(move || shared.answer(socket, config));
                }
                _ => thread::sleep(POLL / 5),
            }
        }
        // Closing would not free the port while a child that was just forked holds it too.
        let _ = TcpStream::from(OwnedFd::from(listener)).shutdown(Shutdown::Both);
    }

    fn answer(&self, socket: TcpStream, config: Arc<ServerConfig>) -> Result<()> {
        let mut stream = StreamOwned::new(ServerConnection::new(config)?, impatient(socket)?);
        let report = serde_json::to_vec(&*self.phase())?;
        stream.write_all(&report)?;
        stream.conn.send_close_notify();
        Ok(stream.flush()?)
    }
}

fn impatient(socket: TcpStream) -> Result<TcpStream> {
    socket.set_nodelay(true)?;
    socket.set_read_timeout(Some(SILENCE_LIMIT))?;
    socket.set_write_timeout(Some(SILENCE_LIMIT))?;
    Ok(socket)
}
