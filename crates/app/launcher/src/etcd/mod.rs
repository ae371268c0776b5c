//! One etcd member, under the rejoin guard.

pub(crate) mod backup;
mod client;
mod doubts;
mod leadership;
mod log;
pub(crate) mod metrics;
mod rejoining;
mod salvage;

use std::cell::Cell;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use contrail_etcd::{DISCARD_KEY, DISPOSABLE_KEY};
use contrail_settings::{TlsFiles, write_private};

pub(crate) use self::client::Client;
use self::client::{Connection, HttpClient, Listed};
use self::log::Log;
use crate::cluster_file::{ETCD_PEER_PORTS, Host, Port, Role};
use crate::guard::{self, Gather, Phase, Reading, Reports, Store, Voter};
use crate::process::Process;
use crate::supervisor::{self, Ended, Guarding, Supervisor};
use crate::{host_config, tls};

/// The file in a store that says on which port its incarnation hears from its peers.
const PEER_PORT_FILE: &str = "peer-port";
/// Etcd's own data, inside a store.
const DATA_FOLDER: &str = "etcd";
/// A member that crashes on so many copies of the others' data in a row has that data discarded.
const CRASHES_BEFORE_DOUBT: u32 = 3;
/// After this long a second starts, though those before it do not answer yet.
const TURN_LIMIT: Duration = Duration::from_secs(60);

const FIXED_FLAGS: &[&str] = &[
    "--logger=zap",
    "--pre-vote",
    // Every query waits out an election, so these are half the usual. They suit one site.
    "--heartbeat-interval=50",
    "--election-timeout=500",
    "--client-cert-auth",
    "--peer-client-cert-auth",
    // A peer's connection may leave from another address than the one in its certificate.
    "--experimental-peer-skip-client-san-verification",
    // This check refuses to add a learner unless every member has been connected for five
    // seconds. The guard only ever removes members that are down, so it protects nothing here.
    "--strict-reconfig-check=false",
    "--snapshot-count=10000",
    "--auto-compaction-mode=revision",
    "--auto-compaction-retention=50000",
    "--quota-backend-bytes=8589934592",
    "--grpc-keepalive-min-time=500ms",
];

#[derive(Debug)]
struct Member<'a> {
    supervisor: &'a Supervisor,
    process: &'a Process,
    client: Client,
    http: HttpClient,
    /// Since the member last joined.
    crashes_on_copies: Cell<u32>,
}

pub(crate) fn supervise(supervisor: &Supervisor, guarding: Guarding) -> Ended {
    // The member is needed more than its metrics are.
    let _metrics = metrics::serve(&supervisor.process)
        .inspect_err(|error| supervisor.note(&format!("cannot serve metrics: {error:#}")));
    let _watching = leadership::begin_watching(&supervisor.process)?;
    let _comparing = doubts::begin_watching(&supervisor.process)?;
    let _restoring = salvage::begin_restoring(&supervisor.process)?;
    guard::supervise(supervisor, &Member::new(supervisor)?, guarding)
}

/// For tests of a rejoin that was cut short.
pub(crate) fn remove_member(process: &Process) -> Result<()> {
    let urls = Vec::from_iter(peer_ports(process.host()).map(|it| peer_url(process.host(), it)));
    let is_own = |member: &&Listed| member.urls.iter().any(|url| urls.contains(url));
    Client::for_cluster(&process.config)?.on_any(|other| {
        other.members()?.iter().filter(is_own).try_for_each(|member| other.remove(member).map(drop))
    })
}

/// For tests in which it matters whom a learner copies.
pub(crate) fn make_leader(process: &Process) -> Result<()> {
    let client = Client::for_cluster(&process.config)?;
    let id = client.connect(process.host().url(Port::EtcdClient)).status()?.id;
    client.on_any(|member| member.move_lead_to(id))
}

impl Member<'_> {
    fn new(supervisor: &Supervisor) -> Result<Member<'_>> {
        let process = &supervisor.process;
        Ok(Member {
            supervisor,
            process,
            client: Client::for_cluster(&process.config)?,
            http: HttpClient::new(&process.config.tls_files())?,
            crashes_on_copies: Cell::new(0),
        })
    }

    fn hosts(&self) -> impl Iterator<Item = &Host> {
        self.process.config.cluster.hosts_with(Role::Etcd)
    }

    fn connect(&self, host: &Host) -> Connection<'_> {
        self.client.connect(host.url(Port::EtcdClient))
    }

    /// A member that serves in the latest generation, and has just answered a linearizable read.
    fn sponsor(&self, reports: &Reports) -> Option<Connection<'_>> {
        let latest = guard::serving_generation(reports)?.number;
        let is_serving = |host: &&Host| match &reports[&host.process_name(Role::Etcd)] {
            Some(Phase::Serving { generation }) => generation.number == latest,
            _ => false,
        };
        let mut serving = self.hosts().filter(is_serving).map(|host| self.connect(host));
        serving.find(Connection::has_quorum)
    }

    /// The process that a listed member is an incarnation of, and the port that it has. A member
    /// has no name until it first runs, so its address must tell.
    fn identify(&self, member: &Listed) -> Result<(String, u16)> {
        let places = self.hosts().flat_map(|host| peer_ports(host).map(move |port| (host, port)));
        let mut places = places.filter(|&(host, port)| member.urls.contains(&peer_url(host, port)));
        let (host, port) = places
            .next()
            .with_context(|| format!("{:?} is not in the cluster file", member.urls))?;
        Ok((host.process_name(Role::Etcd), port))
    }

    fn voter_named<'m>(&self, name: &str, members: &'m [Listed]) -> Option<&'m Listed> {
        let has_name = |member: &&Listed| self.identify(member).is_ok_and(|(it, _)| it == name);
        members.iter().filter(|member| !member.is_learner).find(has_name)
    }

    /// An empty member opens its peer port, and answers there only once it has asked all others for
    /// their versions. Two that start together would wait for each other, so they go by name.
    fn await_earlier_seconds(
        &self,
        leader: &str,
        members: &[Listed],
        peers: &HttpClient,
        gather: Gather<'_>,
    ) -> Result<()> {
        let answers = |name: &str| {
            let mut urls = self.voter_named(name, members).into_iter().flat_map(|it| &it.urls);
            urls.any(|url| peers.members_from_peer(url).is_ok())
        };
        let started = Instant::now();
        while started.elapsed() < TURN_LIMIT {
            let reports = gather();
            let Some(Phase::Leading { seconds, .. }) = &reports[leader] else { break };
            let is_starting = |(name, named): (&String, _)| match &reports[name] {
                Some(Phase::Waiting { ticket, .. }) => ticket == named,
                Some(Phase::Joining) => !answers(name),
                _ => false,
            };
            if !seconds.named.range(..self.process.name.clone()).any(is_starting) {
                break;
            }
            self.supervisor.pause()?;
        }
        Ok(())
    }

    fn start_empty(&self, store: &Store, members: &[Listed], state: &str) -> Result<Command> {
        salvage::mark_as_own(&store.folder)?;
        let mut cluster = Vec::new();
        for member in members {
            let (mut name, port) = self.identify(member)?;
            // A rejoin that was cut short may have left a learner beside the voter.
            if member.is_learner && self.voter_named(&name, members).is_some() {
                name += ".learner";
            }
            if name == self.process.name {
                let text = port.to_string();
                write_private(&store.folder.join(PEER_PORT_FILE), text.as_bytes())?;
            }
            cluster.push(format!("{name}={}", member.urls.join(",")));
        }
        let mut command = self.command(store)?;
        command.args(["--initial-cluster", &cluster.join(","), "--initial-cluster-state", state]);
        command.args(["--initial-cluster-token", &self.process.config.identity.cluster_id]);
        Ok(command)
    }

    /// The seed of the authority that the peers of `store` trust, if it is not the cluster's. The
    /// store's key is the one secret that every host config has.
    fn peer_seed(&self, store: &Store) -> Option<[u8; 32]> {
        store.generation.key(&self.process.config.identity.store_key)
    }

    fn peer_tls_files(&self, store: &Store) -> TlsFiles {
        match self.peer_seed(store) {
            Some(_) => host_config::tls_files(&self.process.run_folder()),
            None => self.process.config.tls_files(),
        }
    }

    /// Only while no daemon runs, since etcd reads the files again for each connection.
    fn write_peer_tls_files(&self, store: &Store) -> Result<TlsFiles> {
        let (host, files) = (self.process.host(), self.peer_tls_files(store));
        if let Some(seed) = self.peer_seed(store) {
            let authority = tls::Authority::from_seed(&seed)?;
            write_tls_files(&authority, &host.name, host.certified_address(), &files)?;
        }
        Ok(files)
    }

    fn command(&self, store: &Store) -> Result<Command> {
        let (host, config) = (self.process.host(), &self.process.config);
        let (listen, port) = (host.listen(Port::EtcdClient), peer_port(&store.folder)?);
        let mut command = supervisor::program("etcd");
        command.args(FIXED_FLAGS).args(["--name", &self.process.name]);
        command.arg("--data-dir").arg(store.folder.join(DATA_FOLDER));
        command.args(["--listen-client-urls", &format!("https://{listen}")]);
        command.args(["--advertise-client-urls", &host.url(Port::EtcdClient)]);
        command.args(["--listen-peer-urls", &format!("https://{}:{port}", listen.ip())]);
        command.args(["--initial-advertise-peer-urls", &peer_url(host, port)]);
        add_tls_flags(&mut command, "", &config.tls_files());
        add_tls_flags(&mut command, "peer-", &self.write_peer_tls_files(store)?);
        // Etcd would send its peers' traffic through a proxy that the environment names.
        command.env("NO_PROXY", "*");
        Ok(command)
    }
}

impl Voter for Member<'_> {
    fn read(&self, store: &Path) -> Result<Option<Reading>> {
        peer_port(store)?;
        let log = Log::read(&store.join(DATA_FOLDER))?;
        if log.position().is_some() {
            salvage::back_up(self.supervisor, store)?;
        }
        Ok(log.position().map(|position| Reading { position, committed: log.committed() }))
    }

    fn others_have_quorum(&self, reports: &Reports) -> bool {
        self.sponsor(reports).is_some()
    }

    fn found(&self, store: &Store) -> Result<Command> {
        let founder = |host| Listed { urls: vec![founder_url(host)], ..Listed::default() };
        self.start_empty(store, &self.hosts().map(founder).collect::<Vec<_>>(), "new")
    }

    fn resume(&self, store: &Store) -> Result<Command> {
        Log::read(&store.folder.join(DATA_FOLDER))?.commit_membership()?;
        let mut command = self.command(store)?;
        command.arg("--initial-cluster-state=existing");
        Ok(command)
    }

    fn second(&self, store: &Store, leader: &str, gather: Gather<'_>) -> Result<Command> {
        let host = self.hosts().find(|host| host.process_name(Role::Etcd) == leader);
        let host = host.context("the leader is not in the cluster file")?;
        let peers = HttpClient::new(&self.write_peer_tls_files(store)?)?;
        let (url, members) = peer_ports(host)
            .map(|port| peer_url(host, port))
            .find_map(|url| Some((url.clone(), peers.members_from_peer(&url).ok()?)))
            .with_context(|| format!("{leader} does not list its members"))?;
        if peers.has_had_leader(&url)? {
            self.await_earlier_seconds(leader, &members, &peers, gather)?;
            return self.start_empty(store, &members, "existing");
        }
        // The leader's log may list this member as started, although no version was ever decided.
        // Etcd then refuses to start as `existing`, and also as `new` if it can ask the leader. So
        // it writes its first entries while it trusts no peer, and then starts on those.
        let mut isolated = self.start_empty(store, &members, "new")?;
        isolated.arg("--peer-trusted-ca-file").arg(write_foreign_authority(&store.folder)?);
        let mut daemon = self.supervisor.spawn(isolated)?;
        while !Log::read(&store.folder.join(DATA_FOLDER))?.has_commit() {
            daemon.watch()?;
        }
        drop(daemon);
        self.resume(store)
    }

    fn rejoin(&self, store: &Store, reports: &Reports, gather: Gather<'_>) -> Result<Command> {
        let sponsor = self.sponsor(reports).context("the others have lost their quorum")?;
        if let Some(reason) = sponsor.get(DISCARD_KEY)? {
            bail!(
                "{reason}, so all will start empty once a node has copied their data to the store"
            );
        }
        let members = self.become_learner(&sponsor, gather)?;
        self.start_empty(store, &members, "existing")
    }

    fn electorate(&self, store: &Store) -> Result<Vec<String>> {
        let url = peer_url(self.process.host(), peer_port(&store.folder)?);
        let members = HttpClient::new(&self.peer_tls_files(store))?.members_from_peer(&url)?;
        let voters = members.iter().filter(|member| !member.is_learner);
        voters.map(|member| Ok(self.identify(member)?.0)).collect()
    }

    fn has_joined(&self) -> bool {
        // A member answers only once it has applied the entry that announces it. That entry
        // follows all that was acknowledged before it started, so an answer means caught up.
        let own = self.connect(self.process.host());
        let url = self.process.host().url(Port::EtcdClient);
        match own.status() {
            Ok(status) if status.is_learner => {
                // The guard calls again until it has worked.
                if doubts::agrees_with_others(&self.client, &url).unwrap_or(false) {
                    let _ = self.client.on_any(|member| member.promote(status.id));
                }
                false
            }
            // No second can join a leader that wakes with its members named but no version decided.
            Ok(_) if !self.http.has_had_leader(&url).unwrap_or(false) => false,
            // A commit index reaches the disk only with the next entry. Without this write, the
            // member could wake from a crash as a learner, and then could never lead.
            Ok(_) => {
                self.crashes_on_copies.set(0);
                own.put(&format!("/contrail/joined/{}", self.process.name), "", None).is_ok()
            }
            Err(_) => false,
        }
    }

    fn has_quorum(&self) -> Result<bool> {
        let status = self.connect(self.process.host()).status()?;
        Ok(status.has_leader && !status.is_learner)
    }

    fn serves(&self) -> bool {
        self.connect(self.process.host()).has_quorum()
    }

    fn is_disposable(&self) -> bool {
        matches!(self.connect(self.process.host()).get_own(DISPOSABLE_KEY), Ok(Some(_)))
    }

    fn doubt(&self) -> Option<String> {
        self.connect(self.process.host()).get_own(DISCARD_KEY).ok()?
    }

    fn crashed_on_copy(&self, store: &Store) {
        // A daemon that cannot open its ports ends before it has copied anything.
        if store.folder.join(DATA_FOLDER).join("member").exists() {
            self.crashes_on_copies.set(self.crashes_on_copies.get() + 1);
            // Only once, since the cause may be this host's own.
            if self.crashes_on_copies.get() == CRASHES_BEFORE_DOUBT {
                let reason = format!("{} keeps crashing on its copy", self.process.name);
                if doubts::order_discarding(&self.client, &reason).is_err() {
                    self.crashes_on_copies.set(CRASHES_BEFORE_DOUBT - 1);
                }
            }
        }
    }
}

fn write_tls_files(
    authority: &tls::Authority,
    name: &str,
    address: String,
    files: &TlsFiles,
) -> Result<()> {
    let (certificate, key) = authority.issue(name, vec![address])?;
    write_private(&files.ca, authority.certificate.as_bytes())?;
    write_private(&files.certificate, certificate.as_bytes())?;
    Ok(write_private(&files.key, key.reveal().as_bytes())?)
}

fn add_tls_flags(command: &mut Command, side: &str, files: &TlsFiles) {
    command.arg(format!("--{side}trusted-ca-file")).arg(&files.ca);
    command.arg(format!("--{side}cert-file")).arg(&files.certificate);
    command.arg(format!("--{side}key-file")).arg(&files.key);
}

fn write_foreign_authority(store: &Path) -> Result<PathBuf> {
    let path = store.join("foreign-authority.pem");
    std::fs::write(&path, tls::Authority::generate()?.certificate)?;
    Ok(path)
}

fn peer_ports(host: &Host) -> std::ops::Range<u16> {
    host.port(Port::EtcdPeer)..host.port(Port::EtcdPeer) + ETCD_PEER_PORTS
}

fn founder_url(host: &Host) -> String {
    peer_url(host, host.port(Port::EtcdPeer))
}

fn peer_url(host: &Host, port: u16) -> String {
    format!("https://{}:{port}", host.address())
}

fn peer_port(store: &Path) -> Result<u16> {
    let text = std::fs::read_to_string(store.join(PEER_PORT_FILE));
    text.ok().and_then(|text| text.parse().ok()).context("the store does not name its peer port")
}
