//! Where a spool is to go: to which cluster, as which user, and under which name.

use std::{
    collections::BTreeMap,
    path::{self, Path, PathBuf},
};

use contrail_settings::ClientSettings;
use serde::{Deserialize, Serialize};

use crate::uptime::Uptime;

/// A smaller difference may be the time between two readings of the clocks.
const CLOCK_STEP_MILLISECONDS_MIN: u64 = 1000;

/// A `client.toml`, and what it held when it was last read.
#[derive(Clone, Debug)]
pub struct Login {
    pub file: PathBuf,
    pub settings: ClientSettings,
}

/// A recorder may start while the cluster is away, so at first this has only what `client.toml` says.
/// It holds no token.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Address {
    pub name: String,
    pub labels: BTreeMap<String, String>,
    /// A run that is sent late must not take its name from one that started after it.
    pub(crate) started_unix_milliseconds: u64,
    pub(crate) started_uptime: Option<Uptime>,
    /// Random, so that nobody else knows the [key](Address::upload_key). Release 0.2.0 wrote none.
    #[serde(default)]
    pub(crate) nonce: String,
    pub(crate) cluster: ClusterMarks,
    pub(crate) token_hash: String,
    /// Known once the cluster has been reached.
    pub(crate) user: Option<String>,
    pub(crate) upload: Option<String>,
    /// Whether the cluster has kept a length, so that chunks may have left the spool.
    pub(crate) has_saved: bool,
}

/// What tells one cluster from another without asking either.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ClusterMarks {
    pub(crate) client_file: String,
    nodes: Vec<String>,
    /// A hash for each certificate. There are two while an authority is being replaced.
    authorities: Vec<String>,
}

impl Login {
    /// Says whether the file has changed. An unusable file may be half written, and changes nothing.
    pub(crate) fn reload(&mut self) -> bool {
        let newer = ClientSettings::load(&self.file).ok().filter(|read| *read != self.settings);
        newer.map(|settings| self.settings = settings).is_some()
    }

    pub(crate) fn token_hash(&self) -> String {
        hash(self.settings.token.reveal())
    }

    pub(crate) fn cluster(&self) -> ClusterMarks {
        let text: String = self.settings.ca_certificate.split_whitespace().collect();
        let blocks = text.split("-----BEGINCERTIFICATE-----").skip(1);
        let file = path::absolute(&self.file).unwrap_or_else(|_| self.file.clone());
        ClusterMarks {
            client_file: file.display().to_string(),
            nodes: self.settings.nodes.iter().map(|url| url.trim_end_matches('/').into()).collect(),
            authorities: blocks.filter_map(|block| block.split('-').next()).map(hash).collect(),
        }
    }
}

impl Address {
    pub fn new(login: &Login, name: String, labels: BTreeMap<String, String>) -> Address {
        let (cluster, token_hash) = (login.cluster(), login.token_hash());
        Address {
            name,
            labels,
            started_unix_milliseconds: unix_milliseconds(),
            started_uptime: Uptime::now(),
            nonce: format!("{:032x}", rand::random::<u128>()),
            cluster,
            token_hash,
            user: None,
            upload: None,
            has_saved: false,
        }
    }

    /// When the run began by the wall clock as it is now, which may have been set since.
    pub(crate) fn start_by_present_clock(&self) -> u64 {
        let age = || self.started_uptime.as_ref()?.milliseconds_ago();
        // The thread may be held up between two readings, so they give only a range.
        let (least, now, most) = (age(), unix_milliseconds(), age());
        let noted = self.started_unix_milliseconds;
        let Some((least, most)) = least.zip(most) else { return noted };
        let start = noted.clamp(now.saturating_sub(most), now.saturating_sub(least));
        if start.abs_diff(noted) < CLOCK_STEP_MILLISECONDS_MIN { noted } else { start }
    }

    /// Names the upload that follows this address's. So each sender of a spool finds the same one, even
    /// if the disk is read-only, and cannot note it.
    pub(crate) fn upload_key(&self, spool: &Path) -> String {
        let Address { nonce, name, labels, upload, .. } = self;
        let folder = spool.file_name().filter(|_| nonce.is_empty()).map(|it| it.to_string_lossy());
        let identity = folder.map(|folder| (folder, self.started_unix_milliseconds));
        hash(&serde_json::json!([nonce, identity, name, labels, upload]).to_string())
    }
}

impl ClusterMarks {
    /// An authority alone proves nothing, since a company may sign all of its clusters with one.
    pub(crate) fn is_same(&self, other: &ClusterMarks) -> bool {
        overlap(&self.authorities, &other.authorities) && overlap(&self.nodes, &other.nodes)
    }

    /// If so, the cluster can still prove itself by knowing the spool's upload or its token.
    pub(crate) fn may_be_same(&self, other: &ClusterMarks) -> bool {
        overlap(&self.authorities, &other.authorities)
            || overlap(&self.nodes, &other.nodes)
            || self.client_file == other.client_file
    }
}

fn unix_milliseconds() -> u64 {
    jiff::Timestamp::now().as_millisecond().max(0) as u64
}

fn overlap(some: &[String], others: &[String]) -> bool {
    some.iter().any(|each| others.contains(each))
}

fn hash(text: &str) -> String {
    blake3::Hash::from(blake3::derive_key("contrail spool address", text.as_bytes())).to_string()
}
