//! `contrail cluster ...`

use std::io::Write;
use std::path::{Path, PathBuf};
use std::slice;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde_json::json;

use crate::cluster_file::{ClusterFile, FILE_NAME, Role};
use crate::cluster_folder::{self, CLIENT_FILE};
use crate::etcd::{self, backup};
use crate::host_config::{HOSTS_FOLDER, HostConfig, IDENTITY_FILE};
use crate::local::{self, Shape};
use crate::process::{Process, State, Status};
use crate::site::{self, Misuse, Site};
use crate::supervisor::{Guarding, Supervisor};
use crate::{ceph, guard};

/// Far more than a start takes, even on two busy cores.
const READY_LIMIT: Duration = Duration::from_secs(300);
/// How long `start` lets a process wait for others before it leaves it to wait alone.
const WAITING_LIMIT: Duration = Duration::from_secs(10);

/// Start, inspect and stop a cluster.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// The cluster's folder. In a cluster of many machines, the folder of this host's config.
    #[arg(long, global = true, default_value = "cluster")]
    dir: PathBuf,
    #[command(subcommand)]
    action: Action,
}

#[derive(Debug, clap::Subcommand)]
enum Action {
    /// Start a whole cluster on this machine, and return when it is ready.
    ///
    /// A folder that holds a cluster already is started as it is, with its data.
    Up(Shape),
    /// Show the state of each process.
    Status {
        /// Print JSON.
        #[arg(long)]
        json: bool,
        /// Write Prometheus's text format, for the node exporter's textfile collector.
        #[arg(long, conflicts_with = "json")]
        metrics: bool,
        /// First wait until every process is ready, and fail if one is not in five minutes.
        #[arg(long)]
        wait: bool,
        /// Fail unless every process is ready now.
        #[arg(long, conflicts_with = "wait")]
        check: bool,
    },
    /// Start one stopped process again.
    Start { name: String },
    /// Stop every process. The data stays.
    Down,
    /// For many machines: make the secrets, and a config for each host of a cluster file.
    ///
    /// Run it again after adding hosts to the file. The secrets are kept.
    Init { file: PathBuf },
    /// Take the next of three steps that replace the authority and all certificates.
    ///
    /// After each step, copy the hosts' configs out and restart one host at a time.
    RotateCertificates,
    /// Run one host's config in the foreground, and restart any process that exits.
    Run,
    /// Let the monitors or the storage daemons go on without the members whose disks are gone for good.
    ///
    /// Acknowledged writes that only those members held are lost. For a storage daemon that serves, it
    /// gives up the placement groups that no host holds any more. etcd needs this only before any node has
    /// copied its data to the store.
    AcceptLoss {
        /// A surviving member that is waiting for the lost ones.
        name: String,
    },
    /// Bring back the tokens and queries of a backup that release 0.3.0 or an earlier one has made.
    ///
    /// It reads standard input, replaces nothing, and returns once the nodes have copied them to the store.
    Restore {
        /// Take a backup of 0.2.0 or earlier, which names no cluster. Check that it is this cluster's.
        #[arg(long)]
        unnamed: bool,
    },
    /// Succeed only if every object in the store has all four copies, and each returned disk has been read.
    CheckCopies,
    /// Send a command to Ceph's monitors, such as: "osd out" ids=3
    Ceph {
        command: String,
        /// NAME=VALUE, as in Ceph's reference of monitor commands.
        arguments: Vec<String>,
    },
    /// Be the supervisor of one process.
    #[command(hide = true)]
    Supervise { name: String },
}

pub fn run(arguments: Arguments) -> Result<()> {
    let folder = &arguments.dir;
    match arguments.action {
        Action::Up(shape) => up(folder, &shape),
        Action::Status { json, metrics, wait, check } => {
            let patience = wait.then_some(READY_LIMIT).or(check.then_some(Duration::ZERO));
            let write = if json {
                write_json
            } else if metrics {
                write_metrics
            } else {
                write_table
            };
            status(&Site::open(folder)?, write, patience)
        }
        Action::Start { name } => start(Site::open(folder)?.find(&name)?),
        Action::Down => down(folder),
        Action::Init { file } => init(&file, folder),
        Action::RotateCertificates => rotate_certificates(folder),
        Action::Run => {
            let problem = format!("--dir must be one host's config, from {HOSTS_FOLDER}/");
            ensure!(folder.join(IDENTITY_FILE).exists(), Misuse(problem));
            Site::open(folder)?.run()
        }
        Action::AcceptLoss { name } => accept_loss(Site::open(folder)?.find(&name)?),
        Action::Restore { unnamed } => {
            let (etcd, cluster_id) = etcd_and_cluster_id(folder)?;
            let keys = backup::restore(&etcd, &cluster_id, unnamed, std::io::stdin().lock())?;
            say!("{keys} keys are restored");
            Ok(())
        }
        Action::CheckCopies => {
            ceph::check_copies(&Site::open(folder)?)?;
            Ok(writeln!(std::io::stdout(), "every object has all its copies")?)
        }
        Action::Ceph { command, arguments } => {
            let answer = ceph::operator_command(&Site::open(folder)?, &command, &arguments)?;
            Ok(writeln!(std::io::stdout(), "{}", answer.trim_end())?)
        }
        Action::Supervise { name } => {
            // The end of the terminal or shell that started it must not reach its daemon.
            rustix::process::setsid()?;
            let supervisor = Supervisor::new(Site::open(folder)?.find(&name)?.clone())?;
            supervisor.run(&site::this_program()?, Guarding::On);
            Ok(())
        }
    }
}

/// Whether [`run`] failed over what it was given, rather than in doing it.
pub fn is_bad_input(error: &anyhow::Error) -> bool {
    error.is::<Misuse>() || error.is::<contrail_settings::Error>()
}

fn up(folder: &Path, shape: &Shape) -> Result<()> {
    let started = Instant::now();
    let _claim = if folder.join(FILE_NAME).exists() {
        say!("{} holds a cluster already: starting it as it is", folder.display());
        None
    } else {
        Some(local::create(folder, shape)?)
    };
    let site = Site::open(folder)?;
    let was_down = !site.processes.iter().any(Process::has_supervisor);
    // Nodes go last, so that their logs do not open with failures to reach the rest.
    let (nodes, rest): (Vec<_>, Vec<_>) =
        site.processes.iter().cloned().partition(|process| process.role == Role::Node);
    let outcome = local::create_network(folder).and_then(|()| {
        [rest, nodes].iter().try_for_each(|processes| {
            site::start_detached(processes)?;
            site::wait_until_ready(processes, READY_LIMIT)
        })
    });
    if outcome.is_err() && was_down && !site.processes.iter().any(guard::is_holding_back) {
        down(folder)?;
    }
    outcome?;
    say!("{} processes are ready after {:.1?}", site.processes.len(), started.elapsed());
    say!("export CONTRAIL_CLUSTER={}", folder.canonicalize()?.join(CLIENT_FILE).display());
    Ok(())
}

fn down(folder: &Path) -> Result<()> {
    Site::open(folder)?.stop()?;
    local::remove_network(folder)
}

fn start(process: &Process) -> Result<()> {
    site::start_detached(slice::from_ref(process))?;
    // Whoever stopped several starts them one by one, so we cannot wait here for the others.
    let is_settled = || process.status().state == State::Ready || !process.has_supervisor();
    if site::holds_within(WAITING_LIMIT, is_settled) {
        return site::wait_until_ready(slice::from_ref(process), Duration::ZERO);
    }
    let detail = process.status().detail;
    say!("{} has started, and is not ready yet: {detail}", process.name);
    Ok(())
}

/// With `patience`, it fails unless all are ready within that time.
fn status(site: &Site, write: fn(&[Status]) -> String, patience: Option<Duration>) -> Result<()> {
    let is_ready = |process: &Process| process.status().state == State::Ready;
    let in_time = patience
        .is_none_or(|limit| site::holds_within(limit, || site.processes.iter().all(is_ready)));
    let statuses: Vec<_> = site.processes.iter().map(Process::status).collect();
    std::io::stdout().write_all(write(&statuses).as_bytes())?;
    let unready = statuses.iter().filter(|status| status.state != State::Ready);
    let unready = String::from_iter(unready.map(|status| format!("\n  {status}")));
    ensure!(in_time, "not every process is ready{unready}");
    Ok(())
}

fn write_json(statuses: &[Status]) -> String {
    format!("{:#}\n", json!({ "processes": statuses }))
}

fn write_table(statuses: &[Status]) -> String {
    let width = statuses.iter().map(|status| status.name.len()).max().unwrap_or(0);
    let line = |Status { name, address, pid, state, detail, .. }: &Status| {
        let pid = pid.map_or("-".to_owned(), |pid| pid.to_string());
        let state = format!("{state:?}").to_lowercase();
        let line = format!("{name:width$}  {address:15}  {pid:>7}  {state:8}  {detail}");
        format!("{}\n", line.trim_end())
    };
    statuses.iter().map(line).collect()
}

fn write_metrics(statuses: &[Status]) -> String {
    let gauge = |name: &str, holds: fn(&Status) -> bool, help: &str| {
        let metric = format!("contrail_process_{name}");
        let sample = |status: &Status| {
            let (name, role, value) = (&status.name, status.role, u8::from(holds(status)));
            format!("{metric}{{name=\"{name}\",role=\"{role}\"}} {value}\n")
        };
        let samples: String = statuses.iter().map(sample).collect();
        format!("# HELP {metric} {help}\n# TYPE {metric} gauge\n{samples}")
    };
    gauge("ready", |it| it.state == State::Ready, "1 while the process is ready.")
        + &gauge(
            "waiting",
            |it| it.state == State::Waiting,
            "1 while the process is held back until others are there.",
        )
        + &gauge(
            "slow",
            |it| it.state == State::Slow,
            "1 while a storage daemon is out of service for being slow.",
        )
        + &gauge(
            "alarm",
            |it| it.alarm,
            "1 while it knows of data that is damaged or out of reach.",
        )
}

fn init(file: &Path, folder: &Path) -> Result<()> {
    let cluster = ClusterFile::load(file)?;
    cluster_folder::generate(&cluster, folder)?;
    let configs = folder.join(HOSTS_FOLDER);
    say!(
        "Copy each of the {} host configs in {} to its host.",
        cluster.hosts.len(),
        configs.display()
    );
    say!("There, run: contrail cluster run --dir HOST_CONFIG");
    for pool in cluster.hosts.iter().filter(|host| host.is_pool()) {
        let address = if pool.network.is_some() { " --address IP" } else { "" };
        say!(
            "In the pool {}, run: contrail node --settings HOST_CONFIG/node.toml --name NAME{address}",
            pool.name
        );
    }
    say!("The first administrator uses {}.", folder.join(CLIENT_FILE).display());
    Ok(())
}

/// Any host config can reach etcd, even a pool's.
fn etcd_and_cluster_id(folder: &Path) -> Result<(etcd::Client, String)> {
    if folder.join(IDENTITY_FILE).exists() {
        let config = HostConfig::open(folder)?;
        return Ok((etcd::Client::for_cluster(&config)?, config.identity.cluster_id));
    }
    let hosts = ClusterFile::load(&folder.join(FILE_NAME))?.hosts;
    let first = hosts.first().context("the cluster has no hosts")?;
    etcd_and_cluster_id(&folder.join(HOSTS_FOLDER).join(&first.name))
}

fn rotate_certificates(folder: &Path) -> Result<()> {
    let step = cluster_folder::rotate_certificates(folder)?;
    let (effect, afterwards) = match step {
        1 => (
            "a new authority is trusted too",
            "Give users the new `ca_certificate` of client.toml. Then run this again.",
        ),
        2 => ("the certificates are the new authority's", "Then run this again."),
        _ => ("the old authority is trusted no more", "Then the old certificates open nothing."),
    };
    say!("Step {step} of 3: {effect}.");
    say!("Copy each config in {} to its host.", folder.join(HOSTS_FOLDER).display());
    say!("Restart one host at a time, waiting for `contrail cluster status --wait`. {afterwards}");
    Ok(())
}

fn accept_loss(process: &Process) -> Result<()> {
    process.accept_loss()?;
    start(process)
}
