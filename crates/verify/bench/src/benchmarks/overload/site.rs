//! A small cluster, whose processes and clients keep off each other's cores.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use bytesize::ByteSize;
use contrail_settings::ClientSettings;
use tokio::time::sleep;

use super::INSTRUCTIONS;
use super::users::Users;
use crate::Bench;
use crate::cluster::{Cluster, Shape};
use crate::program::{Call, usable_cores};

const NODES: usize = 3;
const USERS: usize = 100;
/// The groups of cores, after one for each node.
const ETCD: usize = NODES;
const STORE: usize = NODES + 1;
const CLIENTS: usize = NODES + 2;
/// An answer with more sets, which is about 4 MB of text, is computed on demand.
const STORED_ANSWER_BYTES_MAX: f64 = 4e5;

#[derive(Debug)]
pub(super) struct Site {
    pub(super) cluster: Arc<Cluster>,
    users: Vec<ClientSettings>,
    /// Empty if the machine has too few.
    cores: Vec<Vec<usize>>,
}

impl Site {
    pub(super) async fn start(bench: &Bench, cores_per_node: usize) -> Result<Site> {
        bench.measured.require_link()?;
        let shape = Shape {
            nodes: NODES,
            cores_per_node: Some(cores_per_node),
            memory_per_node: Some(ByteSize::gib(4)),
            storage_size: Some(ByteSize::gib(3)),
            storage_hosts: None,
            has_namespaces: false,
            links_on_upload: false,
            is_open_to_all: true,
        };
        let cluster = shape.start(bench, &bench.measured).await?;
        let answer_size = STORED_ANSWER_BYTES_MAX * bench.instructions as f64 / INSTRUCTIONS;
        // The first two keep a cold recording cold.
        let settings = [
            ("summary_cache", "0".into()),
            ("link_after_queries", "false".into()),
            ("answer_size", format!("{answer_size:.0}")),
        ];
        cluster.local()?.restart_with(&settings).await?;
        let mut users = Vec::new();
        for user in (0..USERS).map(|number| format!("user-{number}")) {
            users.push(cluster.settings_of(user).await?);
        }
        let usable = usable_cores()?;
        let groups = Vec::from_iter(usable.chunks_exact(cores_per_node).map(<[_]>::to_vec));
        let cores = if groups.len() > CLIENTS { groups } else { Vec::new() };
        Ok(Site { cluster, users, cores })
    }

    /// Each user has a connection to each node, so no handshake counts in a wait.
    pub(super) async fn connect(&self) -> Result<Arc<Users>> {
        Users::connect(&self.users, NODES, self.cluster.timeout()).await.map(Arc::new)
    }

    pub(super) async fn pin(&self) -> Result<()> {
        if self.cores.is_empty() {
            return Ok(());
        }
        let mut nodes = 0..NODES;
        for process in self.cluster.local()?.processes().await? {
            let group = match process.role.as_str() {
                "node" => nodes.next().context("the cluster has too many nodes")?,
                "etcd" => ETCD,
                _ => STORE,
            };
            confine(process.pid()?, &self.cores[group]).await?;
        }
        confine(std::process::id(), &self.cores[CLIENTS]).await
    }

    /// Generating recordings and checking answers may use all cores.
    pub(super) async fn unpin_clients(&self) -> Result<()> {
        if self.cores.is_empty() {
            return Ok(());
        }
        confine(std::process::id(), &self.cores.concat()).await
    }

    /// Kills a node after `delay`, and starts it again when the load has ended.
    pub(super) async fn killing<T>(
        &self,
        delay: Duration,
        load: impl Future<Output = T>,
    ) -> Result<T> {
        let local = self.cluster.local()?;
        let node = local.with_role("node").await?.pop().context("the cluster has no nodes")?;
        let kill = async {
            sleep(delay).await;
            local.kill(&node).await
        };
        let (outcomes, killed) = tokio::join!(load, kill);
        killed?;
        local.start(&node).await?;
        self.pin().await.map(|()| outcomes)
    }
}

impl fmt::Display for Site {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let whose = if self.cores.is_empty() { "the same cores" } else { "cores of their own" };
        write!(out, "{}; etcd, the store and the clients run on {whose}", self.cluster)
    }
}

/// A thread that ends meanwhile fails `taskset`, which is then run again.
async fn confine(process: impl fmt::Display, cores: &[usize]) -> Result<()> {
    let list = Vec::from_iter(cores.iter().map(usize::to_string)).join(",");
    let words = ["--all-tasks", "--cpu-list", "--pid", &list, &process.to_string()];
    let call = || Call::new("taskset").args(words).text();
    if call().await.is_err() {
        call().await?;
    }
    Ok(())
}
