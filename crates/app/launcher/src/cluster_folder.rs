//! The operator's folder: a cluster's secrets, and the files that are made from them.
//!
//! Every check comes before the first write, so a command that is refused changes nothing. The
//! secrets are written first, and mark the folder as a cluster's.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use contrail_settings::{ClientSettings, Secret, read, write, write_private};
use serde::{Deserialize, Serialize};

use crate::cluster_file::{ClusterFile, FILE_NAME, Host, Port, Role};
use crate::host_config::{
    HOSTS_FOLDER, HostConfig, IDENTITY_FILE, Identity, create_private_folder, tls_files,
};
use crate::site::{Misuse, Site};
use crate::{ceph, etcd, pool, tls};

pub(crate) const CLIENT_FILE: &str = "client.toml";
const METRICS_TOKEN_FILE: &str = "etcd-metrics-token";
const SECRETS_FILE: &str = "secrets.toml";
/// More addresses than this in `client.toml` would add nothing to its chance of finding a node.
const CLIENT_NODES_MAX: usize = 32;

/// Every secret of a cluster. The file stays with the operator, who needs it to add hosts.
#[derive(Debug, Serialize, Deserialize)]
struct Secrets {
    cluster_id: String,
    /// Signs the hosts' certificates.
    authority: tls::Authority,
    /// During a rotation: trusted already, and signing nothing yet.
    next_authority: Option<tls::Authority>,
    /// During a rotation: the certificate of the authority that is still trusted, and signs no more.
    old_authority: Option<String>,
    administrator_token: Secret,
    store_key: Secret,
    monitor_key: Secret,
    ceph_administrator_key: Secret,
    gateway_key: Secret,
    /// The cluster file cannot vouch for these, since the operator may edit it.
    voters: Voters,
}

/// The role, name and address of each etcd member and monitor.
type Voters = BTreeSet<String>;

/// Writes `client.toml` and every host's config into `folder`. Secrets that are there already are
/// kept, so running it again with more hosts grows the same cluster.
pub(crate) fn generate(cluster: &ClusterFile, folder: &Path) -> Result<()> {
    check_settings(cluster)?;
    create_private_folder(folder)?;
    let _lock = lock(folder)?;
    let path = folder.join(SECRETS_FILE);
    let secrets = if is_present(&path) {
        read(&path)?
    } else {
        check_is_unused(folder, cluster)?;
        let secrets = Secrets::generate(cluster)?;
        write(&path, &secrets)?;
        secrets
    };
    check_fits(folder, cluster, &secrets)?;
    write_cluster_file(folder, cluster)?;
    write_configs(folder, cluster, &secrets)
}

/// Takes the next of the three steps that replace the authority and every certificate, and returns
/// its number. Hosts that are one step apart trust each other, so they can restart one at a time.
pub(crate) fn rotate_certificates(folder: &Path) -> Result<u8> {
    let cluster = ClusterFile::load(&folder.join(FILE_NAME))?;
    check_settings(&cluster)?;
    let _lock = lock(folder)?;
    let path = folder.join(SECRETS_FILE);
    let mut secrets: Secrets = read(&path)?;
    check_fits(folder, &cluster, &secrets)?;
    // A step that was cut short is finished first. The next would part the hosts that missed it.
    let trusted = secrets.trusted_authorities();
    let is_behind = |host: &Host| {
        let files = tls_files(&folder.join(HOSTS_FOLDER).join(&host.name));
        fs::read_to_string(files.ca).is_ok_and(|text| text != trusted)
    };
    if !cluster.hosts.iter().any(is_behind) {
        secrets.rotate()?;
        write(&path, &secrets)?;
    }
    write_configs(folder, &cluster, &secrets)
        .context("the step is taken; finish it with `contrail cluster init`")?;
    Ok(secrets.rotation_step())
}

/// Loading a file does not check these, so that a host with a wrong setting can still be shown and stopped.
fn check_settings(cluster: &ClusterFile) -> Result<(), Misuse> {
    cluster.limits.check().map_err(|problem| Misuse(problem.into()))?;
    cluster.access.check().map_err(Misuse)
}

/// Two commands at once could leave the configs with other secrets than those that are kept.
fn lock(folder: &Path) -> Result<File> {
    let file = File::open(folder)?;
    // Some network file systems cannot lock a folder.
    let _ = file.lock();
    Ok(file)
}

/// Unlike [`Path::exists`], it counts a link whose target is not mounted.
fn is_present(path: &Path) -> bool {
    path.symlink_metadata().is_ok()
}

fn check_is_unused(folder: &Path, cluster: &ClusterFile) -> Result<()> {
    let own_file = (!holds_file_of(folder, cluster)).then_some(FILE_NAME);
    for name in
        [CLIENT_FILE, METRICS_TOKEN_FILE, HOSTS_FOLDER, IDENTITY_FILE].into_iter().chain(own_file)
    {
        ensure!(
            !is_present(&folder.join(name)),
            Misuse(format!(
                "{} has a `{name}` but no `{SECRETS_FILE}`: put that cluster's secrets back, or \
                 choose another --dir",
                folder.display()
            ))
        );
    }
    Ok(())
}

/// Checks that all that would be replaced is this cluster's, and that `cluster` has its voters.
fn check_fits(folder: &Path, cluster: &ClusterFile, secrets: &Secrets) -> Result<()> {
    let foreign = |path: &Path| {
        Misuse(format!("{} does not belong to this cluster: move it away", path.display()))
    };
    let client = folder.join(CLIENT_FILE);
    let is_ours = read(&client).is_ok_and(|settings| secrets.is_for(&settings));
    ensure!(is_ours || !is_present(&client), foreign(&client));
    for host in &cluster.hosts {
        let path = folder.join(HOSTS_FOLDER).join(&host.name).join(IDENTITY_FILE);
        let is_ours = read(&path).is_ok_and(|it: Identity| it.cluster_id == secrets.cluster_id);
        ensure!(is_ours || !is_present(&path), foreign(&path));
    }
    // The guard counts majorities from the cluster file, so all hosts must agree on who votes.
    let wanted = voters(cluster);
    let changed = Vec::from_iter(secrets.voters.symmetric_difference(&wanted).map(String::as_str));
    ensure!(
        changed.is_empty(),
        Misuse(format!(
            "the hosts with the role etcd or monitor cannot change ({}): replace a lost one under \
             the same name and address",
            changed.join("; ")
        ))
    );
    Ok(())
}

fn voters(cluster: &ClusterFile) -> Voters {
    let with_role = |role| {
        let describe =
            move |host: &Host| format!("{role} on {} at {}", host.name, host.url(Port::Api));
        cluster.hosts_with(role).map(describe)
    };
    [Role::Etcd, Role::Monitor].into_iter().flat_map(with_role).collect()
}

/// Whether the folder's cluster file says what `cluster` says. It may be the very same file.
fn holds_file_of(folder: &Path, cluster: &ClusterFile) -> bool {
    let held = ClusterFile::load(&folder.join(FILE_NAME));
    held.is_ok_and(|held| toml::to_string(&held) == toml::to_string(cluster))
}

/// A file that somebody has written or edited by hand is kept beside the new one.
fn write_cluster_file(folder: &Path, cluster: &ClusterFile) -> Result<()> {
    let path = folder.join(FILE_NAME);
    if holds_file_of(folder, cluster) {
        return Ok(());
    }
    if path.exists() {
        let text = fs::read(&path)?;
        let as_generated = ClusterFile::load(&path).and_then(|it| Ok(toml::to_string_pretty(&it)?));
        if !as_generated.is_ok_and(|generated| generated.as_bytes() == text) {
            let suffix = format!("{:08x}.old", crc32c::crc32c(&text));
            write_private(&path.with_added_extension(suffix), &text)?;
        }
    }
    Ok(write(&path, cluster)?)
}

fn write_configs(folder: &Path, cluster: &ClusterFile, secrets: &Secrets) -> Result<()> {
    write_client_file(&folder.join(CLIENT_FILE), cluster, secrets)?;
    let token = etcd::metrics::token(&secrets.store_key);
    write_private(&folder.join(METRICS_TOKEN_FILE), token.reveal().as_bytes())?;
    for host in &cluster.hosts {
        let config = folder.join(HOSTS_FOLDER).join(&host.name);
        create_private_folder(&config)?;
        write(&config.join(FILE_NAME), &cluster.seen_from(host))?;
        let names = [host.certified_address()].into_iter().chain(host.alias.clone());
        let (certificate, key) = secrets.authority.issue(&host.name, names.collect())?;
        let files = tls_files(&config);
        write_private(&files.certificate, certificate.as_bytes())?;
        write_private(&files.key, key.reveal().as_bytes())?;
        write(&config.join(IDENTITY_FILE), &secrets.identity(cluster, host)?)?;
        if host.is_pool() {
            pool::write_settings(HostConfig::open(&config)?)?;
        } else {
            Site::open(&config)?.withdraw_obeyed_orders();
        }
        // Last, since it shows which step of a rotation the config has reached.
        write_private(&files.ca, secrets.trusted_authorities().as_bytes())?;
    }
    Ok(())
}

fn write_client_file(path: &Path, cluster: &ClusterFile, secrets: &Secrets) -> Result<()> {
    let mut nodes = Vec::from_iter(cluster.hosts_with(Role::Node).flat_map(Host::client_urls));
    nodes.dedup();
    // Neighbours in the file may share a rack, and are upgraded together.
    let stride = nodes.len().div_ceil(CLIENT_NODES_MAX).max(1);
    // The operator may have put another token there, of which this is the only copy.
    let token = read(path).ok().map(|old: ClientSettings| old.token);
    let token = token.filter(|token| !token.reveal().is_empty());
    let client = ClientSettings {
        nodes: nodes.into_iter().step_by(stride).collect(),
        ca_certificate: secrets.trusted_authorities(),
        token: token.unwrap_or_else(|| secrets.administrator_token.clone()),
    };
    Ok(write(path, &client)?)
}

impl Secrets {
    fn generate(cluster: &ClusterFile) -> Result<Secrets> {
        Ok(Secrets {
            cluster_id: uuid::Uuid::new_v4().to_string(),
            authority: tls::Authority::generate()?,
            next_authority: None,
            old_authority: None,
            administrator_token: Secret::generate(),
            store_key: Secret::generate(),
            monitor_key: ceph::generate_key(),
            ceph_administrator_key: ceph::generate_key(),
            gateway_key: ceph::generate_key(),
            voters: voters(cluster),
        })
    }

    fn trusted_authorities(&self) -> String {
        let next = self.next_authority.iter().map(|next| &next.certificate);
        let all = [&self.authority.certificate].into_iter().chain(next).chain(&self.old_authority);
        all.map(String::as_str).collect()
    }

    fn is_for(&self, client: &ClientSettings) -> bool {
        let trusts = |certificate: &String| client.ca_certificate.contains(certificate.trim());
        client.token == self.administrator_token
            || [&self.authority.certificate].into_iter().chain(&self.old_authority).any(trusts)
    }

    /// The step of a rotation that was taken last.
    fn rotation_step(&self) -> u8 {
        match (&self.next_authority, &self.old_authority) {
            (Some(_), _) => 1,
            (None, Some(_)) => 2,
            (None, None) => 3,
        }
    }

    fn rotate(&mut self) -> Result<()> {
        if let Some(next) = self.next_authority.take() {
            self.old_authority = Some(std::mem::replace(&mut self.authority, next).certificate);
        } else if self.old_authority.take().is_none() {
            self.next_authority = Some(tls::Authority::generate()?);
        }
        Ok(())
    }

    fn identity(&self, cluster: &ClusterFile, host: &Host) -> Result<Identity> {
        let for_roles = |roles: &[Role], key: &Secret| {
            roles.iter().any(|role| host.roles.contains(role)).then(|| key.clone())
        };
        let delegate = |network| self.authority.delegate(network, host.alias.as_deref());
        Ok(Identity {
            host: host.name.clone(),
            cluster_id: self.cluster_id.clone(),
            administrator_token_hash: self.administrator_token.hash(),
            store_key: self.store_key.clone(),
            gateways: cluster.gateways_for(host).iter().map(|one| one.url(Port::Gateway)).collect(),
            monitor_key: for_roles(&[Role::Monitor], &self.monitor_key),
            ceph_administrator_key: for_roles(
                &[Role::Monitor, Role::Storage],
                &self.ceph_administrator_key,
            ),
            gateway_key: for_roles(&[Role::Monitor, Role::Gateway], &self.gateway_key),
            pool_authority: host.network.map(delegate).transpose()?,
        })
    }
}
