//! The supervisor of one process: it prepares the daemon, starts it, and lives as long as it does.

use std::fs::File;
use std::io::{Seek, Write};
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Output, Stdio};
use std::sync::Mutex;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use rustix::process::{Pid, Resource, Rlimit, Signal};

use crate::cluster_file::Role;
use crate::host_config::create_private_folder;
use crate::process::{Order, Process, Progress, State};
use crate::{ceph, etcd, node};

/// How often anything that waits looks again.
pub(crate) const POLL: Duration = Duration::from_millis(100);
const RETRY_PAUSE_MAX: Duration = Duration::from_secs(2);
/// How long a daemon has to end by itself before it is killed.
const STOP_GRACE: Duration = Duration::from_secs(3);
/// A `status` holds the lock for an instant, so a new supervisor may have to try again.
const LOCK_TRIES: u32 = 10;
/// A log that passes this size is moved to `NAME.log.old`.
const LOG_BYTES_MAX: u64 = 64 << 20;
/// Tells the supervisor's lines in a log from the daemon's.
pub(crate) const NOTE_MARK: &str = " supervisor: ";
const TOOL_LIMIT: Duration = Duration::from_secs(300);

#[derive(Debug)]
pub(crate) struct Supervisor {
    pub process: Process,
    progress: Mutex<Progress>,
    log: File,
    _lock: File,
}

/// Whether etcd members and monitors start through the rejoin guard. Only tests change it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Guarding {
    On,
    /// The guard never notices that its daemon has joined a quorum, as if it got no processor.
    Lagging,
    Off,
}

/// Why a supervisor must not try again: someone wants the process down.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub(crate) struct Stopped(&'static str);

/// A daemon that ended by itself.
#[derive(Debug, thiserror::Error)]
#[error("ended by itself ({0})")]
pub(crate) struct Crashed(ExitStatus);

impl Crashed {
    /// Whether one of its own assertions failed.
    pub(crate) fn has_aborted(&self) -> bool {
        self.0.signal() == Some(Signal::ABORT.as_raw())
    }
}

/// A running daemon. Dropping it kills it.
#[derive(Debug)]
pub(crate) struct Daemon<'a> {
    supervisor: &'a Supervisor,
    child: Child,
}

/// A program that runs beside the daemon. Dropping it kills it.
#[derive(Debug)]
pub(crate) struct Helper(Child);

impl Supervisor {
    pub(crate) fn new(process: Process) -> Result<Supervisor> {
        create_private_folder(&process.run_folder())?;
        let lock = File::create(process.lock_path())?;
        if !(0..LOCK_TRIES).any(|_| lock.try_lock().inspect_err(|_| thread::sleep(POLL)).is_ok()) {
            bail!("{} is running already", process.name);
        }
        // Daemons inherit this. The usual soft limit is less than a large cluster has nodes.
        let files = rustix::process::getrlimit(Resource::Nofile);
        rustix::process::setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files })?;
        let progress = Progress { supervisor: std::process::id(), ..Progress::default() };
        // `down` kills the process that this file names, so an earlier one must not be left in it.
        process.write_progress(&progress).with_context(|| {
            format!("cannot record the progress of {} in its run folder", process.name)
        })?;
        let log = process.open_log()?;
        let supervisor = Supervisor { process, progress: Mutex::new(progress), log, _lock: lock };
        supervisor.report(State::Starting, "");
        Ok(supervisor)
    }

    /// Returns when the daemon is gone. `contrail` is the program that serves as a node.
    pub(crate) fn run(self, contrail: &Path, guarding: Guarding) {
        let Err(reason) = self.supervise(contrail, guarding);
        self.report(State::Down, &format!("{reason:#}"));
    }

    fn supervise(&self, contrail: &Path, guarding: Guarding) -> Ended {
        check_installed(self.process.role)?;
        create_private_folder(&self.process.data())?;
        let _lock = self.wait_for("its data folder", || self.process.lock_data())?;
        match self.process.role {
            Role::Etcd => etcd::supervise(self, guarding),
            Role::Monitor => ceph::supervise_monitor(self, guarding),
            Role::Storage => ceph::supervise_storage(self),
            Role::Gateway => ceph::supervise_gateway(self),
            Role::Node => node::supervise(self, contrail),
        }
    }

    /// Tells `status` and the log how the process is doing. `Ready` lapses unless it is repeated, so
    /// report it each time that the daemon has shown that it works.
    pub(crate) fn report(&self, state: State, detail: &str) {
        if state == State::Ready {
            self.process.renew_readiness();
        }
        if self.update(|progress| (progress.state, progress.detail) = (state, detail.to_owned())) {
            self.note(format!("{state:?} {detail}").trim_end());
        }
    }

    /// Tells `status`, and so the alerts, of a trouble that only an operator can end.
    pub(crate) fn set_alarm(&self, alarm: Option<String>) {
        if self.update(|progress| progress.alarm.clone_from(&alarm)) {
            self.note(alarm.as_deref().unwrap_or("the alarm is withdrawn"));
        }
    }

    /// The process ID of the daemon, while there is one.
    pub(crate) fn daemon(&self) -> Option<u32> {
        self.progress.lock().expect("no change to the progress panics").daemon
    }

    /// Does nothing if that `daemon` has ended.
    pub(crate) fn signal(&self, daemon: u32, signal: Signal) {
        if self.daemon() == Some(daemon) {
            let _ = crate::site::signal(daemon, signal);
        }
    }

    pub(crate) fn note(&self, message: &str) {
        write_note(&self.log, message);
    }

    fn update(&self, change: impl FnOnce(&mut Progress)) -> bool {
        let mut progress = self.progress.lock().expect("no change to the progress panics");
        let before = progress.clone();
        change(&mut progress);
        let changed = *progress != before;
        if changed && let Err(error) = self.process.write_progress(&progress) {
            self.note(&format!("cannot record progress: {error}"));
        }
        changed
    }

    /// Sleeps for one poll, and fails if the supervisor has been told to stop.
    pub(crate) fn pause(&self) -> Result<()> {
        thread::sleep(POLL);
        self.check_not_stopped()
    }

    pub(crate) fn check_not_stopped(&self) -> Result<()> {
        if self.process.has(Order::Stop) {
            bail!(Stopped("stopped"));
        }
        Ok(())
    }

    /// Repeats a step that needs other processes until it succeeds.
    pub(crate) fn wait_for<T>(&self, what: &str, mut step: impl FnMut() -> Result<T>) -> Result<T> {
        let started = Instant::now();
        loop {
            match step() {
                Ok(value) => return Ok(value),
                Err(error) => self.report(State::Waiting, &format!("for {what}: {error:#}")),
            }
            // A step can be costly, and on a slow machine would starve what it waits for.
            let next = Instant::now() + (started.elapsed() / 10).min(RETRY_PAUSE_MAX);
            self.pause()?;
            while Instant::now() < next {
                self.pause()?;
            }
        }
    }

    pub(crate) fn spawn(&self, command: Command) -> Result<Daemon<'_>> {
        let child = self.spawn_with_output(command, self.log.try_clone()?)?;
        self.update(|progress| progress.daemon = Some(child.id()));
        Ok(Daemon { supervisor: self, child })
    }

    /// Starts a program beside the daemon. `status` does not show it.
    pub(crate) fn spawn_helper(&self, command: Command) -> Result<Helper> {
        self.spawn_with_output(command, self.log.try_clone()?).map(Helper)
    }

    /// Runs a short-lived program to its end, and returns what it printed.
    pub(crate) fn run_tool(&self, command: Command) -> Result<String> {
        self.run_tool_while(command, || true)
    }

    /// For a program that may wait for other hosts. It is killed once it is not `needed`.
    pub(crate) fn run_tool_while(
        &self,
        command: Command,
        needed: impl Fn() -> bool,
    ) -> Result<String> {
        let name = command.get_program().display().to_string();
        let mut output = tempfile::tempfile_in(self.process.run_folder())?;
        let status =
            self.await_tool(self.spawn_with_output(command, output.try_clone()?)?, needed)?;
        anyhow::ensure!(status.success(), "{name} failed ({status})");
        output.rewind()?;
        Ok(std::io::read_to_string(output)?)
    }

    /// For a program whose failure is an answer too. What it complains of is not logged.
    pub(crate) fn tool_output(&self, command: Command) -> Result<Output> {
        let file = || tempfile::NamedTempFile::new_in(self.process.run_folder());
        let (output, errors) = (file()?, file()?);
        let child = self.spawn_with_outputs(command, output.reopen()?, errors.reopen()?)?;
        let status = self.await_tool(child, || true)?;
        Ok(Output { status, stdout: std::fs::read(output)?, stderr: std::fs::read(errors)? })
    }

    fn await_tool(&self, mut child: Child, needed: impl Fn() -> bool) -> Result<ExitStatus> {
        let deadline = Instant::now() + TOOL_LIMIT;
        while child.try_wait()?.is_none() {
            if Instant::now() > deadline || self.process.has(Order::Stop) || !needed() {
                child.kill()?;
            }
            thread::sleep(POLL / 10);
        }
        Ok(child.wait()?)
    }

    fn spawn_with_output(&self, command: Command, output: File) -> Result<Child> {
        self.spawn_with_outputs(command, output, self.log.try_clone()?)
    }

    fn spawn_with_outputs(
        &self,
        mut command: Command,
        output: File,
        errors: File,
    ) -> Result<Child> {
        command.current_dir(self.process.run_folder());
        // When a test's shell ends, Linux hangs up on its whole group if one member is paused.
        command.process_group(0);
        command.stdin(Stdio::null()).stdout(output).stderr(errors);
        let child = die_with_this_thread(&mut command).spawn();
        child.with_context(|| format!("cannot run {}", command.get_program().display()))
    }

    fn rotate_log(&self) -> std::io::Result<()> {
        if self.log.metadata()?.len() > LOG_BYTES_MAX {
            // The daemon holds the file open, so it is copied and emptied rather than renamed.
            let path = self.process.log();
            let copied = std::fs::copy(&path, path.with_added_extension("old"));
            self.log.set_len(0)?;
            copied?;
        }
        Ok(())
    }
}

impl Daemon<'_> {
    /// Sleeps for one poll, and fails if the daemon has ended or must end.
    pub(crate) fn watch(&mut self) -> Result<()> {
        if let Err(stopped) = self.supervisor.pause() {
            self.ask_to_end()?;
            return Err(stopped);
        }
        if let Err(error) = self.supervisor.rotate_log() {
            self.supervisor.note(&format!("cannot keep the old log: {error}"));
        }
        self.check()
    }

    pub(crate) fn check(&mut self) -> Result<()> {
        let from_outside = [Signal::KILL, Signal::TERM].map(|signal| Some(signal.as_raw()));
        match self.child.try_wait()? {
            None => Ok(()),
            Some(status) if from_outside.contains(&status.signal()) => bail!(Stopped("killed")),
            Some(status) => bail!(Crashed(status)),
        }
    }

    /// Watches the daemon until `probe` succeeds.
    pub(crate) fn wait_until(&mut self, mut probe: impl FnMut() -> Result<()>) -> Result<()> {
        while let Err(error) = probe() {
            self.check()?;
            self.supervisor.report(State::Starting, &format!("{error:#}"));
            self.watch()?;
        }
        Ok(())
    }

    /// Reports the daemon as ready, and watches it for the rest of its life.
    pub(crate) fn serve(mut self) -> Ended {
        loop {
            self.supervisor.report(State::Ready, "");
            self.watch()?;
        }
    }

    fn ask_to_end(&mut self) -> Result<()> {
        // Etcd and Ceph lose nothing when killed. A node hands its work over if it is asked.
        if self.supervisor.process.role == Role::Node && self.child.try_wait()?.is_none() {
            rustix::process::kill_process(Pid::from_child(&self.child), Signal::TERM)?;
            let deadline = Instant::now() + STOP_GRACE;
            while self.child.try_wait()?.is_none() && Instant::now() < deadline {
                thread::sleep(POLL);
            }
        }
        Ok(())
    }
}

impl Drop for Daemon<'_> {
    fn drop(&mut self) {
        // Either call fails only if the daemon is gone already.
        let _ = self.child.kill();
        let _ = self.child.wait();
        self.supervisor
            .update(|progress| (progress.daemon, progress.state) = (None, State::Starting));
    }
}

impl Drop for Helper {
    fn drop(&mut self) {
        // Either call fails only if the program is gone already.
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

pub(crate) fn write_note(mut log: &File, message: &str) {
    let line = format!("{}{NOTE_MARK}{message}\n", time::UtcDateTime::now());
    // A full disk must not end the supervisor.
    let _ = log.write_all(line.as_bytes());
}

/// What supervising a process returns: nothing but the reason why it ended.
pub(crate) type Ended = Result<std::convert::Infallible>;

/// No daemon may outlive its supervisor, or it would vote beside its own replacement.
#[expect(unsafe_code, reason = "the standard library has no safe way to set this")]
pub(crate) fn die_with_this_thread(command: &mut Command) -> &mut Command {
    let parent = rustix::process::getpid();
    let arm = move || {
        rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?;
        if rustix::process::getppid() != Some(parent) {
            return Err(rustix::io::Errno::SRCH.into());
        }
        Ok(())
    };
    // SAFETY: between fork and exec, the closure makes two system calls and allocates nothing.
    unsafe { command.pre_exec(arm) }
}

/// The folder of the bundle that we run from, as its start script announces it.
pub(crate) fn bundle() -> Option<PathBuf> {
    std::env::var_os("CONTRAIL_BUNDLE").map(PathBuf::from)
}

/// A missing program must end the supervisor, rather than pass for a fault that waiting may mend.
fn check_installed(role: Role) -> Result<()> {
    let needed: &[&str] = match role {
        Role::Etcd => &["etcd"],
        Role::Monitor => &["ceph-mon", "ceph-kvstore-tool", "monmaptool", "rados", "radosgw-admin"],
        Role::Storage => &["ceph-osd", "ceph-objectstore-tool", "crushtool"],
        Role::Gateway => &["radosgw"],
        Role::Node => &[],
    };
    let search = std::env::var_os("PATH").unwrap_or_default();
    for name in needed {
        let command = program(name);
        let is_in = |folder: PathBuf| folder.join(command.get_program()).is_file();
        if !std::env::split_paths(&search).any(is_in) {
            bail!("{name} is not installed: use the bundle, or run `scripts/set-up cluster`");
        }
    }
    Ok(())
}

/// A command for one of etcd's or Ceph's programs.
pub(crate) fn program(name: &str) -> Command {
    Command::new(bundle().map_or(name.into(), |bundle| bundle.join("bin").join(name)))
}
