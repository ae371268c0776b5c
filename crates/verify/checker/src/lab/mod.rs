//! A cluster on this machine for faults to strike, made as an operator would make one.

mod disk;
mod network;

use std::fmt::Write;
use std::fs;
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use contrail_settings::NodeSettings;
use contrail_store::Gateways;
use rustix::process::{Pid, Signal, kill_process};
use serde::Deserialize;

pub(crate) use contrail_launcher::Role;
pub(crate) use disk::Disk;
pub(crate) use network::Cut;
use network::Network;

use crate::load::{KEPT_PAST_SECONDS, SETTLE_LIMIT};

/// The cluster's folder, inside the trial's.
pub(crate) const LAB_FOLDER: &str = "cluster";
/// Inside the cluster's folder. It has one file for each machine.
pub(crate) const LOGS_FOLDER: &str = "logs";
/// In the full campaign it is twenty times as large as the others, as in `deploy/cluster.toml`.
const LARGE_STORAGE_HOST: &str = "storage-4";
const POLL: Duration = Duration::from_millis(100);
/// How far from a host's first port an etcd member serves clients.
const ETCD_CLIENT_PORT: u16 = 3;

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Shape {
    #[arg(long, default_value_t = 5)]
    pub nodes: usize,
    #[arg(long, default_value_t = 2)]
    pub cores_per_node: u32,
    /// With little, summaries spill to the disk.
    #[arg(long, default_value_t = Shape::MEMORY_PER_CORE_MIB)]
    pub memory_per_core_mib: u32,
    /// Of each node. With little, summaries are evicted.
    #[arg(long, default_value_t = Shape::SUMMARY_CACHE_MIB)]
    pub summary_cache_mib: u32,
    /// Give each process a network namespace and a file system of its own. It needs root.
    /// Without it there are no partitions, full disks or lost writes.
    // Off by default, since it needs root. Turn it on wherever you have that, as `make campaign`
    // does (`journal/fault-campaigns.md`). How many more bugs it finds was not measured.
    #[arg(long)]
    pub isolated: bool,
    /// Have the nodes follow growing runs, and link every upload, under `data`. Fewer queries then replay.
    // Off by default, as on a node, and since faults then meet fewer replays. Turn it on to check
    // following under faults (`docs/internals/reliability.md`). No gain was measured.
    // `journal/growing-runs.md` covers following, but no entry covers this flag.
    #[arg(long)]
    pub link_on_upload: bool,
    /// Have narrow queries scout, though the runs are short. Fewer queries then make summaries.
    // Off by default, since faults then meet fewer replays and links. Run campaigns both ways, as
    // `make campaign` does. It chooses a load, so there is no gain to measure (`journal/scouts.md`).
    #[arg(long)]
    pub scouts: bool,
    /// Have narrow queries stream blocks, though their summaries would fit the disks.
    // Off by default, since faults then meet fewer passes over summaries. `make campaign` turns it on
    // for one campaign. It chooses a load, so there is no gain to measure (`journal/blocks.md`).
    #[arg(long)]
    pub blocks: bool,
    /// Keep only the last seconds of each live run, and record a service whose past expires meanwhile.
    // Off by default, as on a node, and since the faults that strike claims expect every length to stay.
    // Turn it on to check retention under faults (`journal/retention-in-the-manifest.md`).
    #[arg(long)]
    pub retention: bool,
    /// Store only small answers, so that the others are computed as they are read.
    // Off by default, since faults then meet few stored answers. `make campaign` turns it on for one
    // campaign. It chooses a load, so there is no gain to measure (`journal/fault-campaigns.md`).
    #[arg(long)]
    pub on_demand: bool,
}

/// Dropping it stops every process, and removes all but the logs.
#[derive(Debug)]
pub(crate) struct Lab {
    contrail: PathBuf,
    folder: PathBuf,
    network: Network,
    pub machines: Vec<Machine>,
}

/// A host that runs one process.
#[derive(Debug)]
pub(crate) struct Machine {
    pub name: String,
    pub role: Role,
    pub address: String,
    pub disk: Disk,
}

/// An entry of `contrail cluster status --json`.
#[derive(Debug, Deserialize)]
struct Process {
    name: String,
    pid: Option<i32>,
    state: String,
    detail: String,
}

impl Shape {
    pub const MEMORY_PER_CORE_MIB: u32 = 2048;
    pub const SUMMARY_CACHE_MIB: u32 = 128;

    /// The lines of the cluster's `[limits]` that choose its load.
    fn limits(self) -> String {
        let retention = format!("kept_past_seconds = {KEPT_PAST_SECONDS}\n");
        let choices = [
            (self.link_on_upload, "link_on_upload = ['data']\n"),
            (self.scouts, "scout_from_instructions = 0\n"),
            // Blocks are chosen by the first summaries, and only while most epochs are still to log.
            (self.blocks, "summaries_per_query = 1000\nepoch_instructions = 2000000\n"),
            (self.retention, &retention),
            (self.on_demand, "answer_size = 4000\n"),
        ];
        choices.into_iter().filter_map(|(is_chosen, lines)| is_chosen.then_some(lines)).collect()
    }
}

impl Lab {
    pub(crate) fn start(contrail: &Path, folder: &Path, shape: Shape) -> Result<Lab> {
        fs::create_dir(folder).with_context(|| format!("cannot create {}", folder.display()))?;
        let (contrail, folder) = (contrail.canonicalize()?, folder.canonicalize()?);
        let mut lab =
            Lab { contrail, folder, network: Network::new(shape.isolated)?, machines: Vec::new() };
        let mut text = format!(
            "[defaults]\nfirst_port = {}\ncores = {}\nmemory = '{}MiB'\nstorage_size = '6GiB'\n\
             summary_cache = '{}MiB'\nchunk_cache = '64MiB'\ngraph_cache = '64MiB'\n\
             logs = {:?}\n\
             [limits]\nqueries_kept = 1000000\n{}\
             [access]\ndefault_readers = ['everyone']\n",
            lab.network.first_port,
            shape.cores_per_node,
            shape.cores_per_node * shape.memory_per_core_mib,
            shape.summary_cache_mib,
            lab.folder.join(LOGS_FOLDER),
            shape.limits(),
        );
        for (role, name) in contrail_launcher::host_names(shape.nodes) {
            let address = lab.network.add_host(&name)?;
            let disk = Disk::new(lab.folder.join("disks").join(&name), shape.isolated)?;
            writeln!(text, "[[host]]\nname = '{name}'\naddress = '{address}'\nroles = ['{role}']")?;
            writeln!(text, "resources.data = {:?}", disk.folder)?;
            if shape.isolated && name == LARGE_STORAGE_HOST {
                writeln!(text, "resources.storage_size = '120GiB'")?;
            }
            if let Some(namespace) = lab.network.namespace(&name) {
                writeln!(text, "namespace = '{namespace}'")?;
            }
            lab.machines.push(Machine { name, role, address, disk });
        }
        let file = lab.folder.join("hosts.toml");
        fs::write(&file, text)?;
        run(lab.command("init").arg(file))?;
        run(&mut lab.command("up"))?;
        for member in lab.with_role(Role::Etcd) {
            let is_marked = || Ok(!run(&mut lab.find_disposable_marks(member))?.is_empty());
            wait_until("the nodes to declare etcd disposable", is_marked)?;
        }
        Ok(lab)
    }

    pub(crate) fn client_file(&self) -> PathBuf {
        self.folder.join("client.toml")
    }

    /// The bucket, with a node's own keys.
    pub(crate) fn store(&self) -> Result<Gateways> {
        let node = &self.with_role(Role::Node)[0].name;
        let run_folder = self.folder.join("hosts").join(node).join("run").join(node);
        let settings = NodeSettings::load(&run_folder.join("node.toml"))?;
        Ok(Gateways::connect(&settings.store)?)
    }

    pub(crate) fn with_role(&self, role: Role) -> Vec<&Machine> {
        self.machines.iter().filter(|machine| machine.role == role).collect()
    }

    /// The machine's daemon, then the supervisor that is its parent; or none, if it is down.
    pub(crate) fn pids(&self, machine: &Machine) -> Result<Vec<Pid>> {
        let process = self.processes()?.into_iter().find(|process| process.name == machine.name);
        let Some(daemon) = process.and_then(|process| process.pid) else { return Ok(Vec::new()) };
        let status = fs::read_to_string(format!("/proc/{daemon}/status")).unwrap_or_default();
        let parent =
            status.lines().find_map(|line| line.strip_prefix("PPid:")?.trim().parse().ok());
        // An orphan's parent is not ours to signal.
        let is_supervisor = |pid: &i32| {
            let command = fs::read_to_string(format!("/proc/{pid}/cmdline")).unwrap_or_default();
            command.contains(&*self.folder.to_string_lossy())
        };
        Ok([daemon]
            .into_iter()
            .chain(parent.filter(is_supervisor))
            .filter_map(Pid::from_raw)
            .collect())
    }

    /// Kills the machines together, and returns when they are gone.
    pub(crate) fn kill(&self, machines: &[&Machine]) -> Result<()> {
        let pids = machines.iter().map(|machine| self.pids(machine)).collect::<Result<Vec<_>>>()?;
        end(&pids.concat(), Signal::KILL)
    }

    /// Starts them together, and does not wait until they are ready.
    pub(crate) fn begin_start(
        &self,
        machines: &[&Machine],
        environment: &[(&str, String)],
    ) -> Result<()> {
        let start = |machine: &&Machine| {
            let mut command = self.command("start");
            command.arg(&machine.name).envs(environment.iter().cloned());
            command.stderr(std::process::Stdio::null()).spawn()
        };
        // A start that fails shows when the cluster does not heal.
        for mut child in machines.iter().map(start).collect::<Result<Vec<_>, _>>()? {
            child.wait()?;
        }
        Ok(())
    }

    /// Starts whatever is down, as a supervisor would, until all are ready and have no remark,
    /// which for a storage daemon means that it has been filled.
    pub(crate) fn heal(&self) -> Result<()> {
        let deadline = Instant::now() + SETTLE_LIMIT;
        loop {
            let mut unready = self.processes()?;
            unready.retain(|process| process.state != "ready" || !process.detail.is_empty());
            if unready.is_empty() {
                return Ok(());
            }
            ensure!(Instant::now() < deadline, "the cluster does not heal: {unready:?}");
            let is_down = |machine: &&Machine| {
                unready.iter().any(|each| each.name == machine.name && each.state == "down")
            };
            self.begin_start(&self.machines.iter().filter(is_down).collect::<Vec<_>>(), &[])?;
            sleep(POLL);
        }
    }

    /// Gives the stopped members of etcd their snapshots. Their supervisors also forget that the data is
    /// disposable, and so start from those disks, as a company's own etcd would.
    pub(crate) fn roll_etcd_back(&self) -> Result<()> {
        for member in self.with_role(Role::Etcd) {
            member.disk.roll_back()?;
            run(self.find_disposable_marks(member).arg("-delete"))?;
        }
        Ok(())
    }

    fn find_disposable_marks(&self, member: &Machine) -> Command {
        let mut command = Command::new("find");
        command.arg(&member.disk.folder).arg(self.folder.join("hosts").join(&member.name));
        command.args(["-ignore_readdir_race", "-name", "disposable-*"]);
        command
    }

    /// Cuts the machine off from `others`, or lifts all its cuts if there are none.
    pub(crate) fn cut(&self, machine: &Machine, cut: Cut, others: &[String]) -> Result<()> {
        self.network.cut(&machine.name, cut, others)
    }

    pub(crate) fn set_thin(&self, machine: &Machine, is_thin: bool) -> Result<()> {
        self.network.set_thin(&machine.name, is_thin)
    }

    /// At a free port of the machine's own address, for which its certificate is good.
    pub(crate) fn listen_beside(&self, machine: &Machine) -> Result<TcpListener> {
        self.network.listen(&machine.name, &machine.address)
    }

    pub(crate) fn rebuild_catalog(&self) -> Result<()> {
        run(&mut self.rebuild_command()).map(drop)
    }

    pub(crate) fn rebuild_command(&self) -> Command {
        let mut command = Command::new(&self.contrail);
        command.args(["recordings", "rebuild", "--cluster"]).arg(self.client_file());
        command
    }

    pub(crate) fn client_address(&self) -> String {
        self.network.address(1)
    }

    /// Asks the member itself, with its own certificate.
    pub(crate) fn is_etcd_leader(&self, machine: &Machine) -> Result<bool> {
        let read = |name| fs::read(self.folder.join("hosts").join(&machine.name).join(name));
        let identity =
            reqwest::Identity::from_pem(&[read("certificate.pem")?, read("key.pem")?].concat())?;
        let authority = reqwest::Certificate::from_pem(&read("ca.pem")?)?;
        let http = reqwest::Client::builder().identity(identity).tls_certs_only([authority]);
        let http = http.no_proxy().http1_only().timeout(SETTLE_LIMIT).build()?;
        let url = format!(
            "https://{}:{}/metrics",
            machine.address,
            self.network.first_port + ETCD_CLIENT_PORT
        );
        let metrics = tokio::runtime::Handle::current()
            .block_on(async { http.get(url).send().await?.text().await });
        Ok(metrics?.lines().any(|line| line == "etcd_server_is_leader 1"))
    }

    fn processes(&self) -> Result<Vec<Process>> {
        let status: serde_json::Value =
            serde_json::from_str(&run(self.command("status").arg("--json"))?)?;
        Ok(Vec::deserialize(&status["processes"])?)
    }

    fn command(&self, action: &str) -> Command {
        let mut command = Command::new(&self.contrail);
        command.args(["cluster", action, "--dir"]).arg(&self.folder);
        command
    }
}

impl Machine {
    pub(crate) fn serves(&self, url: &str) -> bool {
        url.contains(&format!("/{}:", self.address))
    }
}

impl Drop for Lab {
    fn drop(&mut self) {
        if let Err(error) = run(&mut self.command("down")) {
            eprintln!("cannot stop the cluster: {error:#}");
        }
    }
}

/// A process may end by itself at any moment, so one that is gone is no error.
pub(crate) fn signal(pids: &[Pid], signal: Signal) {
    pids.iter().for_each(|&pid| _ = kill_process(pid, signal));
}

/// A node's children are its executors.
pub(crate) fn children(parent: Pid) -> Vec<Pid> {
    let threads = fs::read_dir(format!("/proc/{}/task", parent.as_raw_nonzero()));
    let threads = threads.into_iter().flatten().flatten();
    let lists =
        threads.filter_map(|thread| fs::read_to_string(thread.path().join("children")).ok());
    let text: String = lists.collect();
    text.split_whitespace().filter_map(|pid| Pid::from_raw(pid.parse().ok()?)).collect()
}

/// Pauses a whole machine, given its [`Lab::pids`]. Returns the processes to resume.
pub(crate) fn stop_with_children(pids: &[Pid]) -> Vec<Pid> {
    signal(pids, Signal::STOP);
    let children = pids.first().copied().map(children).unwrap_or_default();
    signal(&children, Signal::STOP);
    [&children, pids].concat()
}

/// Sends the signal, and waits until the processes have let go of their files.
pub(crate) fn end(pids: &[Pid], how: Signal) -> Result<()> {
    signal(pids, how);
    let is_gone = |pid: &Pid| {
        let threads = fs::read_dir(format!("/proc/{}/task", pid.as_raw_nonzero()));
        let status = fs::read_to_string(format!("/proc/{}/status", pid.as_raw_nonzero()));
        threads.map_or(0, Iterator::count) <= 1
            && status.ok().is_none_or(|text| text.contains("State:\tZ"))
    };
    wait_until("the end of a process", || Ok(pids.iter().all(is_gone)))
}

pub(crate) fn wait_until(what: &str, mut holds: impl FnMut() -> Result<bool>) -> Result<()> {
    let deadline = Instant::now() + SETTLE_LIMIT;
    while !holds()? {
        ensure!(Instant::now() < deadline, "waited {SETTLE_LIMIT:?} in vain for {what}");
        sleep(POLL / 5);
    }
    Ok(())
}

fn run(command: &mut Command) -> Result<String> {
    let output = command.output().with_context(|| format!("cannot run {command:?}"))?;
    if !output.status.success() {
        bail!("{command:?} failed: {}", String::from_utf8_lossy(&output.stderr).trim());
    }
    Ok(String::from_utf8(output.stdout)?)
}
