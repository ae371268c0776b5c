//! SeaweedFS in place of Ceph, for the tests that need an S3 store but are not about Ceph.
//!
//! The cluster keeps its hosts and certificates. The gateways listen where Ceph's would, each as a
//! process that a test may kill, pause or slow down. One further process, `seaweedfs`, holds the
//! objects. The nodes take this store for the user's own, whose durability is vouched for.

use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use contrail_settings::{Durability, StoreSettings, write_private};
use reqwest::blocking::Client;
use serde_json::json;

use crate::cluster_file::{Host, Port, Role};
use crate::host_config::{HostConfig, create_private_folder};
use crate::process::{Process, State};
use crate::site::Site;
use crate::supervisor::{Ended, Supervisor};
use crate::{ceph, node, tls};

const PYTHON_ENV: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../scripts/python-env");
/// The process that holds the objects, and the host whose address it takes.
const SERVER_NAME: &str = "seaweedfs";
const SERVER_HOST: &str = "storage-0";
const MASTER_PORT: u16 = 9333;
const VOLUME_PORT: u16 = 8080;
const FILER_PORT: u16 = 8888;
const PROBE_LIMIT: Duration = Duration::from_secs(10);

/// The same cluster with SeaweedFS for its store. Nothing changes in the cluster's files.
pub(super) fn replace_ceph(site: &Site) -> Result<Site> {
    let mut processes = Vec::new();
    for process in &site.processes {
        let name = match process.role {
            Role::Storage if process.name == SERVER_HOST => SERVER_NAME.to_owned(),
            Role::Storage | Role::Monitor => continue,
            Role::Etcd | Role::Gateway | Role::Node => process.name.clone(),
        };
        let mut config = HostConfig::open(&process.config.folder)?;
        let store = node::settings(process).store;
        config.cluster.store = Some(StoreSettings { durability: Durability::Vouched, ..store });
        processes.push(Process { config: config.into(), role: process.role, name });
    }
    Ok(Site { processes })
}

/// Like [`Supervisor::run`], for the server or a gateway.
pub(super) fn supervise(supervisor: &Supervisor) {
    let Err(reason) = match supervisor.process.role {
        Role::Gateway => supervise_gateway(supervisor),
        _ => supervise_server(supervisor),
    };
    supervisor.report(State::Down, &format!("{reason:#}"));
}

/// `weed server` would run the three parts as one process. But its parts talk through sockets in
/// `/tmp` that are named only by their ports, and so two clusters would reach each other's.
fn supervise_server(supervisor: &Supervisor) -> Ended {
    let (process, weed) = (&supervisor.process, Weed::find()?);
    let (ip, client) = (process.host().address(), probing_client(process)?);
    let part = |name: &str, port: u16, folder_option: &str| -> Result<Command> {
        let folder = process.data().join(name);
        create_private_folder(&folder)?;
        let mut command = weed.command(name);
        command.args([format!("-ip={ip}"), format!("-port={port}")]).arg(folder_option).arg(folder);
        Ok(command)
    };
    let get = |port: u16, route: &str| -> Result<()> {
        client.get(format!("http://{ip}:{port}/{route}")).send()?.error_for_status()?;
        Ok(())
    };

    let mut master = part("master", MASTER_PORT, "-mdir")?;
    master.args(["-peers=none", "-telemetry=false"]).env("WEED_MASTER_VOLUME_GROWTH_COPY_1", "1");
    let _master = supervisor.spawn_helper(master)?;
    // A part that finds no master waits for seconds before it looks again.
    supervisor.wait_for("its master", || get(MASTER_PORT, "cluster/healthz"))?;

    let master_option = format!("-master={ip}:{MASTER_PORT}");
    let mut volume = part("volume", VOLUME_PORT, "-dir")?;
    volume.args([&master_option, "-minFreeSpace=0"]);
    let _volume = supervisor.spawn_helper(volume)?;
    let mut filer = part("filer", FILER_PORT, "-defaultStoreDir")?;
    filer.args([&master_option, "-localSocket=filer.socket"]);
    let mut daemon = supervisor.spawn(filer)?;
    daemon.wait_until(|| get(FILER_PORT, "healthz"))?;
    daemon.wait_until(|| get(MASTER_PORT, &format!("dir/assign?collection={}", ceph::BUCKET)))?;
    daemon.serve()
}

fn supervise_gateway(supervisor: &Supervisor) -> Ended {
    let (process, weed) = (&supervisor.process, Weed::find()?);
    let (config, client) = (&process.config, probing_client(process)?);
    let server = config.cluster.hosts.iter().find(|host| host.name == SERVER_HOST);
    let filer = format!("{}:{FILER_PORT}", server.map(Host::address).context("no server")?);
    supervisor.wait_for("the filer", || {
        Ok(client.get(format!("http://{filer}/healthz")).send()?.error_for_status()?)
    })?;

    let keys = json!({ "accessKey": ceph::STORE_USER, "secretKey": config.identity.store_key });
    let user = json!({ "name": ceph::STORE_USER, "credentials": [keys], "actions": ["Admin"] });
    let users = json!({ "identities": [user] }).to_string();
    write_private(&process.run_folder().join("users.json"), users.as_bytes())?;

    let (listen, files) = (process.host().listen(Port::Gateway), config.tls_files());
    let mut gateway = weed.command("s3");
    gateway.args([format!("-ip.bind={}", listen.ip()), format!("-port={}", listen.port())]);
    gateway.args([format!("-ip={}", listen.ip()), format!("-filer={filer}")]);
    gateway.args(["-config=users.json", "-localSocket=s3.socket"]);
    gateway.args(["-port.iceberg=0", "-port.lance=0"]);
    gateway.arg("-cert.file").arg(&files.certificate).arg("-key.file").arg(&files.key);
    let mut daemon = supervisor.spawn(gateway)?;
    daemon.wait_until(|| ceph::ensure_bucket(process, &client))?;
    daemon.serve()
}

fn probing_client(process: &Process) -> Result<Client> {
    tls::https_client(&process.config.tls_files(), PROBE_LIMIT)
}

/// SeaweedFS's program, which is among the project's Python tools.
struct Weed(PathBuf);

impl Weed {
    fn find() -> Result<Weed> {
        let output = Command::new(PYTHON_ENV).output().context(PYTHON_ENV)?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        Ok(Weed(PathBuf::from(String::from_utf8(output.stdout)?.trim()).join("bin/weed")))
    }

    fn command(&self, part: &str) -> Command {
        let mut command = Command::new(&self.0);
        command.args(["-logtostderr", part]).env("NO_PROXY", "*");
        command
    }
}
