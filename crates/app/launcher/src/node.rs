//! Contrail's own nodes: their settings, and when they count as ready.

use std::path::Path;
use std::process::Command;
use std::time::Duration;

use anyhow::ensure;
use contrail_settings::{
    ByteSize, Durability, Endpoint, EtcdSettings, NodeSettings, POOL_MARK, StoreSettings,
};

use crate::cluster_file::{Port, Role};
use crate::keeper::{Ended, Keeper};
use crate::process::Process;
use crate::share::{self, Share};
use crate::{ceph, tls};

const SETTINGS_FILE: &str = "node.toml";
const DEFAULT_SUMMARY_CACHE: ByteSize = ByteSize::gib(8);
const DEFAULT_CHUNK_CACHE: ByteSize = ByteSize::gib(4);
const READY_PROBE_LIMIT: Duration = Duration::from_secs(3);

pub(crate) fn keep(keeper: &Keeper, contrail: &Path) -> Ended {
    let process = &keeper.process;
    let path = process.run_folder().join(SETTINGS_FILE);
    contrail_settings::write(&path, &settings(process))?;
    let client = tls::https_client(&process.share.tls_files(), READY_PROBE_LIMIT)?;
    let mut command = Command::new(contrail);
    command.arg("node").arg("--settings").arg(path);
    let mut daemon = keeper.spawn(command)?;
    daemon.wait_until(|| {
        let status = client.get(process.host().url(Port::Api) + "/readyz").send()?.status();
        ensure!(status.is_success(), "its readiness check answers {status}");
        Ok(())
    })?;
    daemon.serve()
}

pub(crate) fn settings(process: &Process) -> NodeSettings {
    let (share, host) = (&process.share, process.host());
    let endpoint = |port| Endpoint { listen: host.listen(port), advertise: host.endpoint(port) };
    let resources = &host.resources;
    // The rest is left to the system's file cache, and to the host's other roles.
    let quarters = if host.roles.contains(&Role::Storage) { 2 } else { 3 };
    NodeSettings {
        name: process.name.clone(),
        data: process.data(),
        cores: resources.cores.unwrap_or_else(machine_cores),
        memory: resources.memory.unwrap_or(ByteSize(machine_memory().0 / 4 * quarters)),
        summary_cache: resources.summary_cache.unwrap_or(DEFAULT_SUMMARY_CACHE),
        chunk_cache: resources.chunk_cache.unwrap_or(DEFAULT_CHUNK_CACHE),
        administrator_token_hash: share.identity.administrator_token_hash.clone(),
        api: endpoint(Port::Api),
        peer: endpoint(Port::Peer),
        tls: share.tls_files(),
        etcd: etcd_settings(share),
        store: store_settings(share),
        limits: share.cluster.limits.clone(),
    }
}

/// A pool's nodes have no keepers. They all start from one file, which lies in their share.
pub(crate) fn write_pool_settings(share: Share) -> anyhow::Result<()> {
    let path = share.folder.join(SETTINGS_FILE);
    let process = Process { share: share.into(), role: Role::Node, name: POOL_MARK.into() };
    let mut settings = settings(&process);
    // The share will be somewhere else.
    settings.tls = share::tls_files(Path::new(""));
    if process.share.cluster.store.is_none() {
        settings.store.ca = Some(settings.tls.ca.clone());
    }
    Ok(contrail_settings::write(&path, &settings)?)
}

pub(crate) fn etcd_settings(share: &Share) -> EtcdSettings {
    let members = share.cluster.hosts_with(Role::Etcd);
    let endpoints = members.map(|host| host.url(Port::EtcdClient)).collect();
    share.cluster.etcd.clone().unwrap_or(EtcdSettings { endpoints, tls: None })
}

fn store_settings(share: &Share) -> StoreSettings {
    if let Some(store) = &share.cluster.store {
        return store.clone();
    }
    StoreSettings {
        endpoints: share.identity.gateways.clone(),
        bucket: ceph::BUCKET.to_owned(),
        region: ceph::REGION.to_owned(),
        access_key: ceph::STORE_USER.to_owned(),
        secret_key: share.identity.store_key.clone(),
        ca: Some(share.tls_files().ca),
        durability: Durability::Checked,
    }
}

pub(crate) fn machine_cores() -> u32 {
    std::thread::available_parallelism().map_or(1, |cores| cores.get() as u32)
}

pub(crate) fn machine_memory() -> ByteSize {
    let system = rustix::system::sysinfo();
    ByteSize(system.totalram * u64::from(system.mem_unit))
}
