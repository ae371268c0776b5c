//! A real cluster for tests, with no `contrail` program needed for etcd and the store.
//!
//! Its supervisors are threads of the test, so even a test that is killed leaves no daemon behind.
//! All calls block; an asynchronous test may make them as long as nothing else of its must run.

mod seaweed;
mod spot;

use std::fs::{File, TryLockError};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::OnceLock;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use contrail_settings::{ClientSettings, NodeSettings};
use rustix::process::Signal;
use tempfile::TempDir;

pub use self::spot::Spot;
use crate::cluster_file::Port;
use crate::local::{self, Shape};
use crate::process::Process;
use crate::site::{self, Site};
use crate::supervisor::{Guarding, NOTE_MARK, POLL, Supervisor};
use crate::{Role, State, Status, ceph, cluster_folder, etcd, node};

const READY_LIMIT: Duration = Duration::from_secs(300);
const SLOW_RUNNING: Duration = Duration::from_millis(10);
const SLOW_STOPPED: Duration = Duration::from_millis(190);
const CORES_PER_NODE: u32 = 2;
const CORES_PER_START: u32 = 6;
/// Of a supervisor's notes, and of its daemon's lines.
const LOG_LINES_SHOWN: usize = 10;
/// These are shown even for a process that is ready, which it may be between two crashes.
const CRASH_LINES_SHOWN: usize = 5;
const CRASH_MARKS: [&str; 4] = ["FAILED ceph_assert", "ceph_abort_msg", "Caught signal", "panic"];
const LOG_LINE_LENGTH_MAX: usize = 240;
const ETCD_AND_STORE: [Role; 4] = [Role::Etcd, Role::Monitor, Role::Storage, Role::Gateway];
/// If this variable is set, the light clusters run Ceph too. That takes several times as long.
const CEPH_VARIABLE: &str = "CONTRAIL_TEST_ON_CEPH";

/// Processes are named `etcd-0` to `etcd-2`, `monitor-0` to `monitor-2`, `storage-0` to
/// `storage-4`, `gateway-0`, `gateway-1`, and `node-0` onwards. Dropping it stops them all.
///
/// A [light](TestCluster::light) cluster has no monitors and no storage daemons.
#[derive(Debug)]
pub struct TestCluster {
    site: Site,
    store: Store,
    contrail: PathBuf,
    etcd: OnceLock<etcd::Client>,
    folder: TempDir,
    _claim: local::BlockClaim,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Store {
    Ceph,
    SeaweedFs,
}

/// Leave to start one cluster with Ceph, until it is dropped.
///
/// A start takes far more processor time than a test's use of the cluster, and a test program would
/// begin one for each core at once. The slots are locks on files, so all test programs on the
/// machine share them, and so do the web page's tests (`web/tests/harness.ts`). A slot is held only
/// during the start, so a test that needs two clusters cannot wait for itself.
#[derive(Debug)]
pub struct StartSlot {
    _lock: File,
}

/// A daemon runs for a twentieth of the time, until this is dropped.
#[derive(Debug)]
pub struct Slowdown {
    running: Option<Sender<()>>,
    thread: Option<JoinHandle<()>>,
}

/// For a daemon that a test starts by itself. Dropping a handle cannot end it if the test is killed.
pub fn die_with_this_thread(command: &mut Command) {
    crate::supervisor::die_with_this_thread(command);
}

/// For a test that fails: how each process of a cluster's or a host's folder is doing. The logs of
/// those that are not ready follow, since a test's files may be gone when somebody reads its output.
pub fn describe_processes(folder: &Path) -> String {
    match Site::open(folder) {
        Ok(site) => describe_site(&site),
        Err(error) => format!("{error:#}\n"),
    }
}

fn describe_site(site: &Site) -> String {
    site.processes.iter().map(|process| describe(&process.status())).collect()
}

fn describe(status: &Status) -> String {
    let log = std::fs::read(&status.log).unwrap_or_default();
    if log.is_empty() && status.state == State::Down {
        return format!("{} has never started\n", status.name);
    }
    let is_as_meant = status.state == State::Ready || status.detail == "stopped";
    let limit = if is_as_meant { 0 } else { LOG_LINES_SHOWN };
    // Each kind has its own count, or a daemon's chatter would crowd out the rest.
    let (mut crashes, mut notes, mut others) = (CRASH_LINES_SHOWN, limit, limit);
    let log = String::from_utf8_lossy(&log);
    let shown = Vec::from_iter(log.lines().rev().filter(|line| !line.is_empty()).filter(|line| {
        let left = match CRASH_MARKS.iter().any(|mark| line.contains(mark)) {
            true => &mut crashes,
            false if line.contains(NOTE_MARK) => &mut notes,
            false => &mut others,
        };
        left.checked_sub(1).map(|fewer| *left = fewer).is_some()
    }));
    let lines = shown.iter().rev().map(|line| format!("  | {line:.LOG_LINE_LENGTH_MAX$}\n"));
    format!("{status}\n{}", String::from_iter(lines))
}

impl StartSlot {
    pub fn wait() -> Result<StartSlot> {
        let slots = (node::machine_cores() / CORES_PER_START).max(1);
        let user = rustix::process::getuid().as_raw();
        loop {
            for slot in 0..slots {
                let name = format!("contrail-start-slot-{user}-{slot}");
                let lock = File::create(std::env::temp_dir().join(name))?;
                match lock.try_lock() {
                    Ok(()) => return Ok(StartSlot { _lock: lock }),
                    Err(TryLockError::WouldBlock) => {}
                    Err(TryLockError::Error(error)) => return Err(error.into()),
                }
            }
            std::thread::sleep(POLL);
        }
    }
}

impl TestCluster {
    /// Starts etcd alone, with addresses and settings prepared for `nodes` nodes.
    pub fn etcd(nodes: u8) -> Result<TestCluster> {
        TestCluster::with_roles(nodes, &[Role::Etcd])
    }

    /// Starts etcd, and SeaweedFS behind the two gateways, with addresses and settings prepared
    /// for `nodes` nodes. This costs a small part of what Ceph does. It does not suit a test of
    /// Ceph, of the store's capacity or copies, or of a `contrail cluster` command.
    pub fn light(nodes: u8) -> Result<TestCluster> {
        let store = std::env::var_os(CEPH_VARIABLE).map_or(Store::SeaweedFs, |_| Store::Ceph);
        TestCluster::create(nodes, &ETCD_AND_STORE, store, local::DEFAULT_STORAGE_SIZE, &[])
    }

    /// Starts etcd and Ceph, with addresses and settings prepared for `nodes` nodes.
    pub fn etcd_and_store(nodes: u8) -> Result<TestCluster> {
        TestCluster::with_roles(nodes, &ETCD_AND_STORE)
    }

    /// Starts etcd, Ceph and the nodes. The nodes are processes of the program `contrail`.
    pub fn whole(contrail: &Path, nodes: u8) -> Result<TestCluster> {
        TestCluster::whole_with_storage_size(contrail, nodes, local::DEFAULT_STORAGE_SIZE)
    }

    /// `size` is that of each storage daemon, such as `"1GiB"`.
    pub fn whole_with_storage_size(contrail: &Path, nodes: u8, size: &str) -> Result<TestCluster> {
        TestCluster::create(nodes, &ETCD_AND_STORE, Store::Ceph, size, &[])?.with_nodes(contrail)
    }

    /// Starts the nodes, as processes of the program `contrail`.
    pub fn with_nodes(mut self, contrail: &Path) -> Result<TestCluster> {
        self.contrail = contrail.canonicalize()?;
        self.start_roles(&[Role::Node])?;
        Ok(self)
    }

    /// Leads the nodes to the store by other addresses. Call it before they start.
    pub fn replace_gateway_urls(&mut self, replace: impl Fn(&str) -> String) {
        for node in self.site.processes.iter_mut().filter(|each| each.role == Role::Node) {
            let config =
                std::sync::Arc::get_mut(&mut node.config).expect("the node has not started");
            let own_store = config.cluster.store.as_mut().map(|store| &mut store.endpoints);
            own_store
                .unwrap_or(&mut config.identity.gateways)
                .iter_mut()
                .for_each(|url| *url = replace(url));
        }
    }

    pub fn with_roles(nodes: u8, roles: &[Role]) -> Result<TestCluster> {
        TestCluster::create(nodes, roles, Store::Ceph, local::DEFAULT_STORAGE_SIZE, &[])
    }

    /// Starts five members of etcd, or five monitors, and nothing else.
    pub fn five(role: Role) -> Result<TestCluster> {
        let more = [3, 4].map(|index| (role, format!("{role}-{index}")));
        TestCluster::create(0, &[role], Store::Ceph, local::DEFAULT_STORAGE_SIZE, &more)
    }

    fn create(
        nodes: u8,
        roles: &[Role],
        store: Store,
        storage_size: &str,
        more_hosts: &[(Role, String)],
    ) -> Result<TestCluster> {
        let folder = tempfile::Builder::new().prefix("contrail-cluster-").tempdir()?;
        let shape = Shape {
            nodes,
            cores_per_node: Some(CORES_PER_NODE),
            memory_per_node: None,
            storage_hosts: local::STORAGE_HOSTS,
            storage_size: storage_size.parse().map_err(anyhow::Error::msg)?,
            namespaces: false,
            default_readers: vec!["everyone".into()],
            link_on_upload: Vec::new(),
        };
        let hosts = local::host_names(nodes.into()).chain(more_hosts.iter().cloned());
        let _claim = local::create_with_hosts(folder.path(), &shape, hosts)?;
        let site = match store {
            Store::Ceph => Site::open(folder.path())?,
            Store::SeaweedFs => seaweed::replace_ceph(&Site::open(folder.path())?)?,
        };
        let mut cluster = TestCluster {
            site,
            store,
            contrail: "contrail".into(),
            etcd: OnceLock::new(),
            folder,
            _claim,
        };
        let starts_ceph = store == Store::Ceph && roles.contains(&Role::Monitor);
        let _slot = starts_ceph.then(StartSlot::wait).transpose()?;
        if let Err(error) = cluster.start_roles(roles) {
            cluster.keep_logs();
            return Err(error);
        }
        Ok(cluster)
    }

    /// Starts every process of these roles that is down, and waits until all of them are ready.
    pub fn start_roles(&self, roles: &[Role]) -> Result<()> {
        let processes = self.site.processes.iter().filter(|each| roles.contains(&each.role));
        let processes: Vec<_> = processes.cloned().collect();
        processes.iter().try_for_each(|process| self.spawn_supervisor(process, Guarding::On))?;
        site::wait_until_ready(&processes, READY_LIMIT)
    }

    /// What `node-INDEX` would be started with, for a test that runs the node itself.
    pub fn node_settings(&self, index: u8) -> Result<NodeSettings> {
        Ok(node::settings(self.site.find(&format!("node-{index}"))?))
    }

    /// The path of `client.toml`, which holds the administrator's token.
    pub fn client_file(&self) -> PathBuf {
        self.folder.path().join(cluster_folder::CLIENT_FILE)
    }

    pub fn client_settings(&self) -> Result<ClientSettings> {
        Ok(ClientSettings::load(&self.client_file())?)
    }

    /// Where Prometheus finds the members of etcd.
    pub fn etcd_metrics_urls(&self) -> Vec<String> {
        let members = self.site.processes.iter().filter(|process| process.role == Role::Etcd);
        members.map(|process| process.host().url(Port::EtcdMetrics)).collect()
    }

    /// Where a member of etcd listens for its clients.
    pub fn etcd_address(&self, name: &str) -> Result<std::net::SocketAddr> {
        Ok(self.site.find(name)?.host().listen(Port::EtcdClient))
    }

    pub fn status(&self, name: &str) -> Result<Status> {
        Ok(self.site.find(name)?.status())
    }

    /// Kills the process, or ends its wait to start. It stays down.
    pub fn kill(&self, name: &str) -> Result<()> {
        let process = self.site.find(name)?;
        kill(&Site { processes: vec![process.clone()] })
    }

    /// Kills every process at once, as a power cut would, though no unsynced write is lost.
    pub fn kill_all(&self) -> Result<()> {
        kill(&self.site)
    }

    /// Returns once the process stands still.
    pub fn pause(&self, name: &str) -> Result<()> {
        let pid = self.pid(name)?;
        site::signal(pid, Signal::STOP)?;
        await_stop(pid)
    }

    pub fn resume(&self, name: &str) -> Result<()> {
        site::signal(self.pid(name)?, Signal::CONT)
    }

    /// Drop the result before the process is killed.
    pub fn slow_down(&self, name: &str) -> Result<Slowdown> {
        let (pid, (running, ended)) = (self.pid(name)?, mpsc::channel());
        let thread = std::thread::spawn(move || {
            while ended.recv_timeout(SLOW_RUNNING) == Err(RecvTimeoutError::Timeout)
                && site::signal(pid, Signal::STOP).is_ok()
            {
                std::thread::sleep(SLOW_STOPPED);
                let _ = site::signal(pid, Signal::CONT);
            }
        });
        Ok(Slowdown { running: Some(running), thread: Some(thread) })
    }

    /// Starts a process that is down, and waits until it is ready.
    pub fn start(&self, name: &str) -> Result<()> {
        self.begin_start(name)?;
        self.wait_until_ready(name)
    }

    /// Starts a process without waiting, for one that needs others that are down too.
    pub fn begin_start(&self, name: &str) -> Result<()> {
        self.spawn_supervisor(self.site.find(name)?, Guarding::On)
    }

    /// Starts an etcd member or a monitor as it would start by itself, on whatever disk it has.
    pub fn begin_start_without_guard(&self, name: &str) -> Result<()> {
        self.spawn_supervisor(self.site.find(name)?, Guarding::Off)
    }

    /// Starts an etcd member or a monitor that votes, while its guard takes it to be catching up.
    pub fn begin_start_with_lagging_guard(&self, name: &str) -> Result<()> {
        self.spawn_supervisor(self.site.find(name)?, Guarding::Lagging)
    }

    pub fn wait_until_ready(&self, name: &str) -> Result<()> {
        site::wait_until_ready(std::slice::from_ref(self.site.find(name)?), READY_LIMIT)
    }

    /// What `contrail cluster accept-loss` does.
    pub fn accept_loss(&self, name: &str) -> Result<()> {
        self.site.find(name)?.accept_loss()
    }

    /// What `contrail cluster check-copies` does.
    pub fn check_copies(&self) -> Result<()> {
        ceph::check_copies(&self.site)
    }

    /// What `contrail cluster ceph` does, such as `("osd pool set", ["pool=...", ...])`.
    pub fn ceph(&self, command: &str, arguments: &[String]) -> Result<String> {
        ceph::operator_command(&self.site, command, arguments)
    }

    /// Like [`TestCluster::ceph`], but it fails within seconds if the monitors have no quorum.
    pub fn ceph_once(&self, command: &str, arguments: &[String]) -> Result<String> {
        ceph::operator_command_once(&self.site, command, arguments)
    }

    /// Writes a key through whichever etcd member takes it. Not for asynchronous tests.
    pub fn etcd_put(&self, key: &str, value: impl AsRef<[u8]>) -> Result<()> {
        let value = value.as_ref();
        self.etcd_client()?.on_any(|member| member.put(key, value, None))
    }

    pub fn etcd_get(&self, key: &str) -> Result<Option<String>> {
        self.etcd_client()?.on_any(|member| member.get(key))
    }

    /// Takes a stopped member of etcd out, as its guard does before it asks to be added again.
    pub fn etcd_remove(&self, name: &str) -> Result<()> {
        etcd::remove_member(self.site.find(name)?)
    }

    /// Makes a member the leader of etcd.
    pub fn etcd_lead(&self, name: &str) -> Result<()> {
        etcd::make_leader(self.site.find(name)?)
    }

    pub(crate) fn etcd_client(&self) -> Result<&etcd::Client> {
        if let Some(client) = self.etcd.get() {
            return Ok(client);
        }
        let client = etcd::Client::for_cluster(&self.site.find("etcd-0")?.config)?;
        Ok(self.etcd.get_or_init(|| client))
    }

    fn pid(&self, name: &str) -> Result<u32> {
        self.status(name)?.pid.with_context(|| format!("{name} is down"))
    }

    fn spawn_supervisor(&self, process: &Process, guarding: Guarding) -> Result<()> {
        if site::needs_supervisor(process)? {
            let (supervisor, contrail) = (Supervisor::new(process.clone())?, self.contrail.clone());
            match (self.store, process.role) {
                (Store::SeaweedFs, Role::Storage | Role::Gateway) => {
                    std::thread::spawn(move || seaweed::supervise(&supervisor))
                }
                _ => std::thread::spawn(move || supervisor.run(&contrail, guarding)),
            };
        }
        Ok(())
    }

    fn keep_logs(&mut self) {
        eprint!("{}", describe_site(&self.site));
        self.folder.disable_cleanup(true);
        // The data is large, and a failure to remove it should not hide the test's own.
        let _ = self.site.stop();
        let _ = std::fs::remove_dir_all(self.folder.path().join("data"));
        eprintln!("the cluster's logs are kept in {}", self.folder.path().join("logs").display());
    }
}

/// SIGSTOP goes to one thread, and on a busy machine the others run on until that thread gets a core.
pub fn await_stop(pid: u32) -> Result<()> {
    let deadline = Instant::now() + READY_LIMIT;
    while is_running(pid) {
        ensure!(Instant::now() < deadline, "process {pid} does not stop");
        std::thread::sleep(Duration::from_millis(1));
    }
    Ok(())
}

/// False once the process has ended, or any of its threads has stopped, which stops them all.
fn is_running(pid: u32) -> bool {
    let threads = std::fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    let states = threads.filter_map(|thread| {
        let stat = std::fs::read_to_string(thread.path().join("stat")).ok()?;
        stat.rsplit_once(") ")?.1.chars().next()
    });
    let states = Vec::from_iter(states.filter(|&state| state != 'Z'));
    !states.is_empty() && !states.contains(&'T')
}

fn kill(site: &Site) -> Result<()> {
    let pids: Vec<_> = site.processes.iter().filter_map(|process| process.status().pid).collect();
    for pid in pids {
        // A guard may have ended its daemon in this very moment.
        let _ = site::signal(pid, Signal::KILL);
    }
    site.stop()
}

impl Drop for Slowdown {
    fn drop(&mut self) {
        self.running.take();
        self.thread.take().map(JoinHandle::join);
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.keep_logs();
        } else if let Err(error) = self.site.stop() {
            eprintln!("cannot stop the cluster: {error:#}");
        }
    }
}
