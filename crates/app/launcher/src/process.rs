//! One role on one host, as seen from outside: its folders, and how it is doing.
//!
//! A supervisor holds a lock on a file for as long as it lives, and writes its progress beside it.
//! So nothing that a crash or a power loss leaves behind can be taken for a running process.

use std::fmt;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use crate::cluster_file::{Host, Role};
use crate::host_config::HostConfig;

/// A process is ready for this long after it has last passed its supervisor's check.
const READINESS_LIFETIME: Duration = Duration::from_secs(30);
const NO_SIGN_OF_WORK: &str = "it has passed no check for half a minute";

#[derive(Clone, Debug)]
pub(crate) struct Process {
    pub config: Arc<HostConfig>,
    pub role: Role,
    pub name: String,
}

/// One entry of `contrail cluster status`.
#[derive(Clone, Debug, Serialize)]
pub struct Status {
    pub name: String,
    pub role: Role,
    pub pid: Option<u32>,
    pub data: PathBuf,
    pub log: PathBuf,
    pub address: String,
    pub namespace: Option<String>,
    pub state: State,
    /// What it waits for, why it went down, or that it is full.
    pub detail: String,
    /// Whether `detail` tells of a trouble that only an operator can end.
    pub alarm: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum State {
    #[default]
    Down,
    Starting,
    /// Held back until other processes are there.
    Waiting,
    Ready,
    /// It was ready, and now fails its checks or does not answer them.
    Stalled,
    /// A storage daemon that is kept out of service, since it is far slower than its peers.
    Slow,
}

/// What a supervisor writes down.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Progress {
    #[serde(alias = "keeper")]
    pub supervisor: u32,
    pub daemon: Option<u32>,
    pub state: State,
    pub detail: String,
    pub alarm: Option<String>,
}

/// A request to a supervisor, left as an empty file.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Order {
    Stop,
}

impl Process {
    pub(crate) fn all_in(config: HostConfig) -> Vec<Process> {
        let config = Arc::new(config);
        let process =
            |&role| Process { config: config.clone(), role, name: config.host.process_name(role) };
        config.host.roles.iter().map(process).collect()
    }

    pub(crate) fn host(&self) -> &Host {
        &self.config.host
    }

    pub(crate) fn data(&self) -> PathBuf {
        let resources = &self.host().resources;
        let own = resources.storage_data.as_ref().filter(|_| self.role == Role::Storage);
        self.folder(own.or(resources.data.as_ref()), "data").join(&self.name)
    }

    pub(crate) fn log(&self) -> PathBuf {
        self.folder(self.host().resources.logs.as_ref(), "logs").join(format!("{}.log", self.name))
    }

    /// Holds locks, sockets and generated settings. It is apart from the data, which may be lost.
    pub(crate) fn run_folder(&self) -> PathBuf {
        self.config.folder.join("run").join(&self.name)
    }

    fn folder(&self, chosen: Option<&PathBuf>, default: &str) -> PathBuf {
        let path = self.config.folder.join(chosen.map_or(Path::new(default), PathBuf::as_path));
        path.canonicalize().unwrap_or(path)
    }

    pub(crate) fn open_log(&self) -> Result<File> {
        let path = self.log();
        fs::create_dir_all(path.parent().unwrap_or(&path))
            .and_then(|()| File::options().create(true).append(true).open(&path))
            .with_context(|| format!("cannot write {}", path.display()))
    }

    pub(crate) fn lock_path(&self) -> PathBuf {
        self.run_folder().join("lock")
    }

    pub(crate) fn has_supervisor(&self) -> bool {
        File::open(self.lock_path()).is_ok_and(|file| file.try_lock_shared().is_err())
    }

    /// The supervisor holds this lock too, since the other goes if the host config's folder is replaced.
    /// `None` if there is no folder, or its file system cannot lock one.
    pub(crate) fn lock_data(&self) -> Result<Option<File>> {
        let Ok(folder) = File::open(self.data()) else { return Ok(None) };
        match folder.try_lock() {
            Err(fs::TryLockError::WouldBlock) => anyhow::bail!(
                "{} still runs on {}, and was started from another host config",
                self.name,
                self.data().display()
            ),
            outcome => Ok(outcome.ok().map(|()| folder)),
        }
    }

    pub(crate) fn progress(&self) -> Progress {
        let text = fs::read(self.run_folder().join("progress.json")).unwrap_or_default();
        serde_json::from_slice(&text).unwrap_or_default()
    }

    pub(crate) fn write_progress(&self, progress: &Progress) -> Result<()> {
        let draft = self.run_folder().join("progress.draft");
        fs::write(&draft, serde_json::to_vec(progress)?)?;
        Ok(fs::rename(draft, self.run_folder().join("progress.json"))?)
    }

    /// Only a file's time changes, which needs no room on the disk.
    pub(crate) fn renew_readiness(&self) {
        let file = File::options().create(true).append(true).open(self.readiness_path());
        // A failure shows as a process that has stalled.
        let _ = file.and_then(|file| file.set_modified(SystemTime::now()));
    }

    fn has_readiness_lapsed(&self) -> bool {
        let renewed = fs::metadata(self.readiness_path()).and_then(|file| file.modified());
        let age = renewed.map(|at| at.elapsed().unwrap_or_else(|ahead| ahead.duration()));
        age.is_ok_and(|age| age > READINESS_LIFETIME)
    }

    fn readiness_path(&self) -> PathBuf {
        self.run_folder().join("last-ready")
    }

    pub(crate) fn status(&self) -> Status {
        let progress = self.progress();
        let is_up = self.has_supervisor() && progress.daemon.is_none_or(is_alive);
        let (state, detail) = match progress.state {
            State::Down => (State::Down, progress.detail),
            _ if !is_up => (State::Down, String::new()),
            State::Ready if self.has_readiness_lapsed() => (State::Stalled, NO_SIGN_OF_WORK.into()),
            state => (state, progress.detail),
        };
        let warning = crate::ceph::space_warning(self).filter(|_| state == State::Ready);
        let alarm = progress.alarm.filter(|_| state == State::Ready);
        Status {
            name: self.name.clone(),
            role: self.role,
            pid: progress.daemon.filter(|_| is_up),
            data: self.data(),
            log: self.log(),
            address: self.host().address().to_owned(),
            namespace: self.host().namespace.clone(),
            state,
            alarm: alarm.is_some(),
            detail: alarm.or(warning).unwrap_or(detail),
        }
    }

    /// Lets a process that waits for others go on without them.
    pub(crate) fn accept_loss(&self) -> Result<()> {
        match self.role {
            Role::Storage => crate::ceph::accept_loss(self),
            _ => crate::guard::accept_loss(self),
        }
    }

    pub(crate) fn give(&self, order: Order) -> Result<()> {
        fs::create_dir_all(self.run_folder())?;
        Ok(fs::write(self.order_path(order), "")?)
    }

    pub(crate) fn has(&self, order: Order) -> bool {
        self.order_path(order).exists()
    }

    pub(crate) fn withdraw(&self, order: Order) {
        // Mostly there is no such order.
        let _ = fs::remove_file(self.order_path(order));
    }

    fn order_path(&self, order: Order) -> PathBuf {
        self.run_folder().join(match order {
            Order::Stop => "stop",
        })
    }
}

impl fmt::Display for Status {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (name, state) = (&self.name, format!("{:?}", self.state).to_lowercase());
        let detail = match self.state {
            _ if self.detail.is_empty() => String::new(),
            State::Waiting => format!(" {}", self.detail),
            _ => format!(": {}", self.detail),
        };
        write!(formatter, "{name} is {state}{detail}; see {}", self.log.display())
    }
}

/// A process that has been killed counts as dead at once, although the kernel may take a while
/// to free its memory. Otherwise a `start` right after a `kill` would find nothing to do.
fn is_alive(pid: u32) -> bool {
    const KILL_BIT: u64 = 1 << (rustix::process::Signal::KILL.as_raw() - 1);
    let Ok(status) = fs::read_to_string(format!("/proc/{pid}/status")) else { return false };
    !status.lines().filter_map(|line| line.split_once(":\t")).any(|field| match field {
        ("State", state) => state.starts_with(['Z', 'X']),
        ("ShdPnd", mask) => u64::from_str_radix(mask, 16).is_ok_and(|mask| mask & KILL_BIT != 0),
        _ => false,
    })
}
