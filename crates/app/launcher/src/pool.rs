//! Pools: any number of nodes that start from one host config, with no supervisor.
//!
//! The nodes of a pool in a *domain* have names in DNS, and share one certificate for all such
//! names. The nodes of a pool in a *network* have only addresses, which nobody knows in advance. Its
//! host config holds an authority that can certify nothing but that network's addresses and the
//! pool's alias, and each node issues a certificate to itself when it starts.

use std::net::Ipv4Addr;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use contrail_settings::{NodeSettings, POOL_MARK, write_private};

use crate::cluster_file::Role;
use crate::host_config::{self, HostConfig};
use crate::node;
use crate::process::Process;
use crate::site::Misuse;

/// A pool's nodes all start from one file, which lies in their host config.
pub(crate) fn write_settings(config: HostConfig) -> Result<()> {
    let path = config.folder.join(node::SETTINGS_FILE);
    let process = Process { config: config.into(), role: Role::Node, name: POOL_MARK.into() };
    let mut settings = node::settings(&process);
    // The host config will be somewhere else.
    settings.tls = host_config::tls_files(Path::new(""));
    if process.config.cluster.store.is_none() {
        settings.store.ca = Some(settings.tls.ca.clone());
    }
    Ok(contrail_settings::write(&path, &settings)?)
}

/// The settings with which `contrail node` runs, from `file` and what the node was told of itself.
pub fn node_settings(
    file: &Path,
    name: Option<&str>,
    address: Option<Ipv4Addr>,
) -> Result<NodeSettings> {
    let misuse = |problem: &str| Misuse(problem.to_owned());
    // The name is that of the node's data folder, in which it replaces and deletes files.
    let is_plain = |name: &str| Path::new(name).file_name().is_some_and(|last| last == name);
    ensure!(name.is_none_or(is_plain), misuse("--name must not be a path"));
    let settings = NodeSettings::load(file)?;
    ensure!(
        settings.are_for_pool() == name.is_some(),
        misuse("a pool's settings need --name, and no others take it")
    );
    ensure!(
        settings.peer.advertise.starts_with(&format!("{POOL_MARK}:")) == address.is_some(),
        misuse("the settings of a pool with a `network` need --address, and no others take it")
    );
    let Some(name) = name else { return Ok(settings) };
    let mut settings = settings.for_node(name);
    if let Some(address) = address {
        let folder = file.parent().filter(|folder| !folder.as_os_str().is_empty());
        take_address(&mut settings, &HostConfig::open(folder.unwrap_or(Path::new(".")))?, address)?;
    }
    Ok(settings)
}

fn take_address(settings: &mut NodeSettings, config: &HostConfig, address: Ipv4Addr) -> Result<()> {
    let (network, authority) =
        (config.host.network.zip(config.identity.pool_authority.as_ref()))
            .context("this host config is not that of a pool with a `network`")?;
    ensure!(
        network.contains(&address),
        Misuse(format!("{address} is not in the pool's network, {network}"))
    );
    for endpoint in [&mut settings.api, &mut settings.peer] {
        endpoint.listen.set_ip(address.into());
        endpoint.advertise = endpoint.listen.to_string();
    }
    let names = [address.to_string()].into_iter().chain(config.host.alias.clone());
    let (certificate, key) = authority.issue(&settings.name, names.collect())?;
    // Etcd knows the node by the pool's own certificate.
    settings.etcd.tls = Some(settings.etcd_tls().clone());
    host_config::create_private_folder(&settings.data)?;
    let files = host_config::tls_files(&settings.data);
    write_private(&files.certificate, (certificate + &authority.certificate).as_bytes())?;
    write_private(&files.key, key.reveal().as_bytes())?;
    (settings.tls.certificate, settings.tls.key) = (files.certificate, files.key);
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_cannot_move_a_nodes_data_folder() {
        for name in ["..", ".", "", "../other", "/etc"] {
            let error = node_settings(Path::new("node.toml"), Some(name), None).unwrap_err();
            assert!(error.to_string().contains("must not be a path"), "{name}");
        }
    }
}
