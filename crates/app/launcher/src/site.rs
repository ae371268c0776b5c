//! The processes that one folder stands for on this machine: a host's config, or a whole cluster.

use std::fs::{self, File, TryLockError};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rustix::process::{Pid, Signal};

use crate::cluster_file::{ClusterFile, FILE_NAME};
use crate::host_config::{HOSTS_FOLDER, HostConfig, IDENTITY_FILE};
use crate::process::{Order, Process, Progress, State};
use crate::supervisor::{self, POLL};

/// How long a supervisor may take to end, once its daemon is dead or it has been told to stop.
const SUPERVISOR_END_LIMIT: Duration = Duration::from_secs(20);
/// For a `cluster run` that holds no lock to see an order.
const ORDER_LINGERS_FOR: Duration = Duration::from_millis(500);
/// A process that keeps ending is started again after a pause that doubles up to this.
const RESTART_PAUSE_MAX: Duration = Duration::from_secs(16);

#[derive(Debug)]
pub(crate) struct Site {
    pub processes: Vec<Process>,
}

/// A mistake in what was asked for, as against a failure in doing it.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub(crate) struct Misuse(pub String);

impl Site {
    pub(crate) fn open(folder: &Path) -> Result<Site> {
        if folder.join(IDENTITY_FILE).exists() {
            let config = HostConfig::open(folder)?;
            let problem =
                "a pool has no supervisors: run `contrail node --settings node.toml --name NAME`";
            ensure!(!config.host.is_pool(), Misuse(problem.into()));
            return Ok(Site { processes: Process::all_in(config) });
        }
        let file = folder.join(FILE_NAME);
        ensure!(file.exists(), Misuse(format!("{} holds no cluster", folder.display())));
        let mut processes = Vec::new();
        for host in ClusterFile::load(&file)?.hosts.into_iter().filter(|host| !host.is_pool()) {
            let config = HostConfig::open(&folder.join(HOSTS_FOLDER).join(host.name))?;
            processes.extend(Process::all_in(config));
        }
        Ok(Site { processes })
    }

    pub(crate) fn find(&self, name: &str) -> Result<&Process> {
        self.processes.iter().find(|process| process.name == name).with_context(|| {
            let names: Vec<_> = self.processes.iter().map(|process| &process.name[..]).collect();
            Misuse(format!("no process is named `{name}`; there are {}", names.join(", ")))
        })
    }

    /// Stops every process, and returns when all are gone. It leaves no order behind, which would stop
    /// a running host if these configs were copied there.
    pub(crate) fn stop(&self) -> Result<()> {
        let mut unreachable = self.processes.iter().filter(|process| !may_obey(process));
        unreachable.try_for_each(check_folder_was_not_replaced)?;
        for process in self.processes.iter().filter(|process| may_obey(process)) {
            process.give(Order::Stop)?;
        }
        for process in &self.processes {
            if !holds_within(SUPERVISOR_END_LIMIT, || !process.has_supervisor()) {
                // The lock proves that the number is still the supervisor's. Its daemon dies with it.
                let Progress { supervisor, daemon, .. } = process.progress();
                ensure!(supervisor != std::process::id(), "{} does not stop", process.name);
                signal(supervisor, Signal::KILL)?;
                let is_gone = |pid| !Path::new(&format!("/proc/{pid}")).exists();
                holds_within(SUPERVISOR_END_LIMIT, || daemon.is_none_or(is_gone));
            }
        }
        thread::sleep(ORDER_LINGERS_FOR);
        holds_within(SUPERVISOR_END_LIMIT, || !self.processes.iter().any(is_being_run));
        self.withdraw_obeyed_orders();
        Ok(())
    }

    pub(crate) fn withdraw_obeyed_orders(&self) {
        let is_over = |process: &&Process| !process.has_supervisor() && !is_being_run(process);
        self.processes.iter().filter(is_over).for_each(|process| process.withdraw(Order::Stop));
    }

    /// Runs every process, and starts again any that ends, until told to stop.
    pub(crate) fn run(&self) -> Result<()> {
        let mut locks = Vec::new();
        for process in &self.processes {
            let problem = format!("{} is running already", process.name);
            ensure!(needs_supervisor(process)?, Misuse(problem));
            let config = File::open(&process.config.folder)?;
            // Some network file systems cannot lock a folder.
            let _ = config.lock_shared();
            locks.push(config);
        }
        thread::scope(|scope| {
            for process in &self.processes {
                scope.spawn(|| restart_until_stopped(process));
            }
        });
        Ok(())
    }
}

/// Whether [`Site::run`] has the process, and would start it again unless it found an order.
fn is_being_run(process: &Process) -> bool {
    let is_locked = |config: File| matches!(config.try_lock(), Err(TryLockError::WouldBlock));
    File::open(&process.config.folder).is_ok_and(is_locked)
}

/// False in a folder from which the process has never been started.
fn may_obey(process: &Process) -> bool {
    process.lock_path().exists() || is_being_run(process)
}

/// A supervisor's lock is in its config's folder. If that is replaced, only the list of processes shows the
/// supervisor, and a second one would take the data that is in use for damaged.
fn check_folder_was_not_replaced(process: &Process) -> Result<()> {
    if process.lock_path().exists() || !process.data().exists() {
        return Ok(());
    }
    let (folder, name) = (process.config.folder.display(), &process.name);
    let words = format!("\0supervise\0--dir\0{folder}\0{name}\0");
    // The same path in another container is another folder.
    let root_of =
        |facts: &Path| fs::metadata(facts.join("root")).map(|it| (it.dev(), it.ino())).ok();
    let is_supervisor = |facts: &PathBuf| {
        fs::read(facts.join("cmdline")).is_ok_and(|line| line.ends_with(words.as_bytes()))
            && root_of(facts) == root_of("/proc/self".as_ref())
    };
    let mut all = fs::read_dir("/proc").into_iter().flatten().flatten().map(|entry| entry.path());
    let Some(found) = all.find(is_supervisor) else { return Ok(()) };
    bail!(Misuse(format!(
        "{name} still runs, as process {}, from a folder that {folder} has replaced; put that folder \
         back, and copy the new files into it",
        found.file_name().unwrap_or_default().display()
    )))
}

fn restart_until_stopped(process: &Process) {
    let mut pause = POLL;
    while !holds_within(pause, || process.has(Order::Stop)) {
        let started = Instant::now();
        say!("starting {}; its log is {}", process.name, process.log().display());
        let ended = supervisor_command(process)
            .and_then(|mut command| Ok(supervisor::die_with_this_thread(&mut command).status()?));
        let reason = ended.map_or_else(|error| format!("{error:#}"), |_| process.status().detail);
        say!("{} is down: {reason}", process.name);
        let ran_well = started.elapsed() > RESTART_PAUSE_MAX;
        pause = if ran_well { POLL } else { (pause * 2).min(RESTART_PAUSE_MAX) };
    }
}

/// Makes way for a new supervisor. Returns false if the process is up, and so needs none.
pub(crate) fn needs_supervisor(process: &Process) -> Result<bool> {
    check_folder_was_not_replaced(process)?;
    // A supervisor whose daemon has just died may not have noticed yet.
    let is_up = || matches!(process.status().state, State::Waiting | State::Ready);
    let is_starting = || process.status().pid.is_some();
    holds_within(SUPERVISOR_END_LIMIT, || !process.has_supervisor() || is_up() || is_starting());
    if process.has_supervisor() {
        ensure!(process.status().state != State::Down, "{} does not end", process.name);
        return Ok(false);
    }
    process.withdraw(Order::Stop);
    Ok(true)
}

/// Starts supervisors that outlive this program, for those of the processes that are down.
pub(crate) fn start_detached(processes: &[Process]) -> Result<()> {
    let mut started = Vec::new();
    for process in processes {
        if needs_supervisor(process)? {
            started.push((process, supervisor_command(process)?.spawn()?));
        }
    }
    for (process, mut child) in started {
        while process.progress().supervisor != child.id() && child.try_wait()?.is_none() {
            thread::sleep(POLL / 10);
        }
    }
    Ok(())
}

fn supervisor_command(process: &Process) -> Result<Command> {
    let mut command = match &process.host().namespace {
        Some(namespace) => {
            let mut command = Command::new("ip");
            command.args(["netns", "exec", namespace]).arg(this_program()?);
            command
        }
        None => Command::new(this_program()?),
    };
    command.args(["cluster", "supervise", "--dir"]).arg(&process.config.folder).arg(&process.name);
    command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(process.open_log()?);
    Ok(command)
}

pub(crate) fn this_program() -> Result<PathBuf> {
    match supervisor::bundle() {
        Some(bundle) => Ok(bundle.join("bin/contrail")),
        None => Ok(std::env::current_exe()?),
    }
}

/// Waits until all are ready. Fails as soon as one is down.
pub(crate) fn wait_until_ready(processes: &[Process], limit: Duration) -> Result<()> {
    let deadline = Instant::now() + limit;
    loop {
        let unready = processes.iter().filter(|process| process.status().state != State::Ready);
        let Some(process) = unready.min_by_key(|process| process.has_supervisor()) else {
            return Ok(());
        };
        // A supervisor that is still there tries again, even if its daemon has just crashed.
        let (has_supervisor, status) = (process.has_supervisor(), process.status());
        let (name, detail, log) = (status.name, status.detail, status.log.display());
        ensure!(has_supervisor, "{name} is down: {detail}; see {log}");
        ensure!(Instant::now() < deadline, "{name} is not ready in {limit:?}: {detail}; see {log}");
        thread::sleep(POLL);
    }
}

pub(crate) fn holds_within(limit: Duration, mut condition: impl FnMut() -> bool) -> bool {
    let deadline = Instant::now() + limit;
    while !condition() {
        if Instant::now() >= deadline {
            return false;
        }
        thread::sleep(POLL / 2);
    }
    true
}

pub(crate) fn signal(pid: u32, signal: Signal) -> Result<()> {
    let pid = Pid::from_raw(pid.try_into()?).context("there is no process 0")?;
    Ok(rustix::process::kill_process(pid, signal)?)
}
