//! A host's config: the folder that is copied to it, with the secrets that its roles need.

use std::fs::{self, DirBuilder};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use contrail_settings::{Secret, TlsFiles};
use serde::{Deserialize, Serialize};

use crate::cluster_file::{ClusterFile, FILE_NAME, Host};
use crate::tls;

pub(crate) const HOSTS_FOLDER: &str = "hosts";
pub(crate) const IDENTITY_FILE: &str = "host.toml";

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

pub(crate) fn create_private_folder(path: &Path) -> Result<()> {
    let created = DirBuilder::new().recursive(true).mode(0o700).create(path);
    created.with_context(|| format!("cannot create {}", path.display()))?;
    // What is later synced into the folder is only as durable as the folder's own entry.
    Ok(fs::File::open(path.join(".."))?.sync_all()?)
}
