//! A cluster on this machine, run through the commands of `docs/spec/cli.md`.

use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use contrail_workload::Dice;
use rustix::process::{Pid, Signal, kill_process};
use serde::Deserialize;
use tokio::process::Command;
use tokio::time::{Instant, sleep, sleep_until};

use crate::options::{Fault, Options};

/// Dropping it stops the cluster.
#[derive(Debug)]
pub(crate) struct LocalCluster {
    contrail: PathBuf,
    folder: PathBuf,
}

#[derive(Deserialize)]
struct Status {
    processes: Vec<Process>,
}

#[derive(Deserialize)]
struct Process {
    name: String,
    role: String,
    pid: Option<i32>,
}

/// Dropping it lets the process run again.
struct Paused(Pid);

impl LocalCluster {
    pub(crate) async fn up(folder: PathBuf, options: &Options) -> Result<LocalCluster> {
        let contrail = std::env::current_exe()?.with_file_name("contrail");
        let cluster = LocalCluster { contrail, folder };
        let mut shape = vec![format!("--nodes={}", options.nodes)];
        shape.extend(options.cores_per_node.map(|cores| format!("--cores-per-node={cores}")));
        cluster.command("up", &shape).await?;
        Ok(cluster)
    }

    pub(crate) fn client_file(&self) -> PathBuf {
        self.folder.join("client.toml")
    }

    /// Harms one node after another, counting them, and returns only if that fails.
    pub(crate) async fn disturb(
        &self,
        (fault, every): (Fault, Duration),
        mut dice: Dice,
        count: &mut u32,
    ) -> Result<()> {
        let start = Instant::now() + every / 2;
        loop {
            sleep_until(start + every * *count).await;
            let status: Status =
                serde_json::from_slice(&self.command("status", &["--json".into()]).await?)?;
            let nodes = status.processes.iter().filter(|process| process.role == "node");
            let nodes: Vec<_> =
                nodes.filter_map(|node| Some((&node.name, Pid::from_raw(node.pid?)?))).collect();
            ensure!(!nodes.is_empty(), "no node is left");
            let (name, pid) = dice.pick(&nodes);
            let kills = fault == Fault::Kill || fault == Fault::Both && count.is_multiple_of(2);
            *count += 1;
            eprintln!("{} {name}", if kills { "killing" } else { "pausing" });
            if kills {
                kill_process(pid, Signal::KILL)?;
                sleep(every / 2).await;
                self.command("start", std::slice::from_ref(name)).await?;
            } else {
                kill_process(pid, Signal::STOP)?;
                let _paused = Paused(pid);
                sleep(every / 2).await;
            }
        }
    }

    async fn command(&self, action: &str, arguments: &[String]) -> Result<Vec<u8>> {
        let mut command = Command::from(cluster_command(&self.contrail, action, &self.folder));
        let output = command.args(arguments).kill_on_drop(true).output().await;
        let output = output.with_context(|| format!("cannot run {}", self.contrail.display()))?;
        let problem = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "`contrail cluster {action}` failed: {problem}");
        Ok(output.stdout)
    }
}

fn cluster_command(contrail: &Path, action: &str, folder: &Path) -> std::process::Command {
    let mut command = std::process::Command::new(contrail);
    command.args(["cluster", action, "--dir"]).arg(folder).stdin(Stdio::null());
    command
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        let stopped = cluster_command(&self.contrail, "down", &self.folder).output();
        if !stopped.is_ok_and(|output| output.status.success()) {
            eprintln!("cannot stop the cluster in {}", self.folder.display());
        }
    }
}

impl Drop for Paused {
    fn drop(&mut self) {
        // This fails only if the process is gone.
        let _ = kill_process(self.0, Signal::CONT);
    }
}
