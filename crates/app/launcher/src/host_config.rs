//! A host's config: the folder that is copied to it, with the secrets that its roles need.

use std::fs::{self, DirBuilder};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use contrail_settings::{ClientSettings, Secret, TlsFiles, write, write_private};
use serde::{Deserialize, Serialize};

use crate::cluster_file::{ClusterFile, FILE_NAME, Host, Port, Role};
use crate::site::Misuse;
use crate::{ceph, pool, tls};

pub(crate) const HOSTS_FOLDER: &str = "hosts";
pub(crate) const CLIENT_FILE: &str = "client.toml";
pub(crate) const IDENTITY_FILE: &str = "host.toml";
const SECRETS_FILE: &str = "secrets.toml";
/// More addresses than this in `client.toml` would add nothing to its chance of finding a node.
const CLIENT_NODES_MAX: usize = 32;

#[derive(Debug)]
pub(crate) struct HostConfig {
    pub folder: PathBuf,
    pub cluster: ClusterFile,
    pub host: Host,
    pub identity: Identity,
}

/// Which host a host config is for, and the secrets that it is trusted with.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Identity {
    pub host: String,
    pub cluster_id: String,
    pub administrator_token_hash: String,
    pub store_key: Secret,
    /// The addresses that its node uses, the first choice first.
    pub gateways: Vec<String>,
    pub monitor_key: Option<Secret>,
    pub ceph_administrator_key: Option<Secret>,
    pub gateway_key: Option<Secret>,
    pub pool_authority: Option<tls::Authority>,
}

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
}

impl HostConfig {
    pub(crate) fn open(folder: &Path) -> Result<HostConfig> {
        let identity: Identity = contrail_settings::read(&folder.join(IDENTITY_FILE))?;
        let cluster = ClusterFile::load(&folder.join(FILE_NAME))?;
        let host = cluster.hosts.iter().find(|host| host.name == identity.host).cloned();
        let host = host.with_context(|| {
            format!("{} has no host `{}`", folder.join(FILE_NAME).display(), identity.host)
        })?;
        Ok(HostConfig { folder: folder.canonicalize()?, cluster, host, identity })
    }

    pub(crate) fn tls_files(&self) -> TlsFiles {
        tls_files(&self.folder)
    }
}

pub(crate) fn tls_files(config: &Path) -> TlsFiles {
    TlsFiles {
        ca: config.join("ca.pem"),
        certificate: config.join("certificate.pem"),
        key: config.join("key.pem"),
    }
}

/// Writes `client.toml` and every host's config into `folder`. Secrets that are there already are
/// kept, so running it again with more hosts grows the same cluster.
pub(crate) fn generate(cluster: &ClusterFile, folder: &Path) -> Result<()> {
    create_private_folder(folder)?;
    let secrets_path = folder.join(SECRETS_FILE);
    let secrets = if secrets_path.exists() {
        check_voters_unchanged(&ClusterFile::load(&folder.join(FILE_NAME))?, cluster)?;
        contrail_settings::read(&secrets_path)?
    } else {
        Secrets::generate()?
    };
    write(&folder.join(FILE_NAME), cluster)?;
    write(&secrets_path, &secrets)?;
    for host in &cluster.hosts {
        let config = folder.join(HOSTS_FOLDER).join(&host.name);
        create_private_folder(&config)?;
        write(&config.join(FILE_NAME), &cluster.seen_from(host))?;
        let names = [host.certified_address()].into_iter().chain(host.alias.clone());
        let (certificate, key) = secrets.authority.issue(&host.name, names.collect())?;
        let files = tls_files(&config);
        write_private(&files.ca, secrets.trusted_authorities().as_bytes())?;
        write_private(&files.certificate, certificate.as_bytes())?;
        write_private(&files.key, key.reveal().as_bytes())?;
        write(&config.join(IDENTITY_FILE), &secrets.identity(cluster, host)?)?;
        if host.is_pool() {
            pool::write_settings(HostConfig::open(&config)?)?;
        }
    }
    let mut nodes = Vec::from_iter(cluster.hosts_with(Role::Node).flat_map(Host::client_urls));
    nodes.dedup();
    // Neighbours in the file may share a rack, and are upgraded together.
    let stride = nodes.len().div_ceil(CLIENT_NODES_MAX).max(1);
    let client = ClientSettings {
        nodes: nodes.into_iter().step_by(stride).collect(),
        ca_certificate: secrets.trusted_authorities(),
        token: secrets.administrator_token,
    };
    Ok(write(&folder.join(CLIENT_FILE), &client)?)
}

/// Takes the next of the three steps that replace the authority and every certificate, and returns
/// its number. Hosts that are one step apart trust each other, so they can restart one at a time.
pub(crate) fn rotate_certificates(folder: &Path) -> Result<u8> {
    let path = folder.join(SECRETS_FILE);
    let mut secrets: Secrets = contrail_settings::read(&path)?;
    let step = if let Some(next) = secrets.next_authority.take() {
        secrets.old_authority = Some(std::mem::replace(&mut secrets.authority, next).certificate);
        2
    } else if secrets.old_authority.take().is_some() {
        3
    } else {
        secrets.next_authority = Some(tls::Authority::generate()?);
        1
    };
    let cluster = ClusterFile::load(&folder.join(FILE_NAME))?;
    write(&path, &secrets)?;
    generate(&cluster, folder)
        .context("the step is taken; finish it with `contrail cluster init`")?;
    Ok(step)
}

/// The guard counts majorities from the cluster file, so all hosts must agree on who votes.
fn check_voters_unchanged(old: &ClusterFile, new: &ClusterFile) -> Result<()> {
    for role in [Role::Etcd, Role::Monitor] {
        let voters = |file: &ClusterFile| -> std::collections::BTreeSet<_> {
            file.hosts_with(role).map(|host| (host.name.clone(), host.url(Port::Api))).collect()
        };
        ensure!(
            voters(old) == voters(new),
            Misuse(format!(
                "the hosts with the role {role} cannot change: replace a lost one under the same \
                 name and address"
            ))
        );
    }
    Ok(())
}

pub(crate) fn create_private_folder(path: &Path) -> Result<()> {
    let created = DirBuilder::new().recursive(true).mode(0o700).create(path);
    created.with_context(|| format!("cannot create {}", path.display()))?;
    // What is later synced into the folder is only as durable as the folder's own entry.
    Ok(fs::File::open(path.join(".."))?.sync_all()?)
}

impl Secrets {
    fn generate() -> Result<Secrets> {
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
        })
    }

    fn trusted_authorities(&self) -> String {
        let next = self.next_authority.iter().map(|next| &next.certificate);
        let all = [&self.authority.certificate].into_iter().chain(next).chain(&self.old_authority);
        all.map(String::as_str).collect()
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
