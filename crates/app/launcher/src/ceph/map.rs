//! What the monitors tell of the store, as far as supervisors read it.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use anyhow::Result;
use serde::Deserialize;
use serde_json::json;

use super::Session;
use super::rados::if_found;

/// The daemons and the pools. Each change makes a new map, with the next epoch.
#[derive(Clone, Debug, Deserialize)]
pub(super) struct Map {
    pub epoch: u64,
    pub full_ratio: f64,
    /// Such as `norecover`.
    #[serde(rename = "flags_set")]
    pub flags: Vec<String>,
    pub pools: Vec<Pool>,
    #[serde(rename = "osds")]
    pub daemons: Vec<StorageDaemon>,
    /// Placement groups that are served by other daemons than their rule would choose.
    #[serde(rename = "pg_temp")]
    pub stand_ins: Vec<StandIn>,
}

#[derive(Clone, Debug, Deserialize)]
pub(super) struct StorageDaemon {
    #[serde(rename = "osd")]
    pub id: i32,
    pub uuid: String,
    up: u8,
    #[serde(rename = "in")]
    placed: u8,
    /// The epoch at which it last joined.
    pub up_from: u64,
    /// A group that it leads takes writes only once this has reached the group's last change.
    pub up_thru: u64,
    /// At 0, it leads a group only if no other member may.
    pub primary_affinity: f64,
    lost_at: u64,
    /// Where its peers call it, as `IP:PORT/NONCE`.
    cluster_addr: String,
    state: Vec<String>,
}

#[derive(Clone, Debug, Deserialize)]
pub(super) struct StandIn {
    #[serde(rename = "pgid")]
    pub group: String,
    #[serde(rename = "osds")]
    pub daemons: Vec<i32>,
}

#[derive(Clone, Debug, Deserialize)]
pub(super) struct Pool {
    pub pool: u64,
    pub pool_name: String,
    pub pg_num: u32,
    pub pg_num_target: u32,
    pub pg_placement_num: u32,
    pub size: u32,
    pub min_size: u32,
    pub crush_rule: u32,
    pub erasure_code_profile: String,
}

#[derive(Debug, Deserialize)]
pub(super) struct Rule {
    pub rule_id: u32,
    pub rule_name: String,
    pub steps: Vec<RuleStep>,
}

#[derive(Debug, Deserialize)]
pub(super) struct RuleStep {
    pub op: String,
    #[serde(rename = "type")]
    pub across: Option<String>,
}

/// Which daemons belong to which host. One that has been replaced belongs to none.
#[derive(Debug, Deserialize)]
pub(super) struct Tree {
    nodes: Vec<TreeNode>,
}

#[derive(Debug, Deserialize)]
struct TreeNode {
    /// Only a daemon has one. It begins as the size of its store.
    crush_weight: Option<f64>,
    name: String,
    #[serde(default)]
    children: Vec<i32>,
}

#[derive(Debug, Deserialize)]
struct Summary {
    epoch: u64,
}

impl Map {
    /// A large map is dear to the monitor, so a session fetches none twice.
    pub(super) fn read(session: &Session) -> Result<Map> {
        let known = session.last_map().clone();
        if let Some(map) = known
            && map.epoch == Map::newest_epoch(session)?
        {
            return Ok(map);
        }
        let map: Map = session.query("osd dump")?;
        // The caller may go on to ask the daemons that this map names.
        session.catch_up()?;
        *session.last_map() = Some(map.clone());
        Ok(map)
    }

    pub(super) fn newest_epoch(session: &Session) -> Result<u64> {
        Ok(session.query::<Summary>("osd stat")?.epoch)
    }

    /// `None` if that map has been trimmed.
    pub(super) fn read_at(session: &Session, epoch: u64) -> Result<Option<Map>> {
        if_found(session.query_with(json!({ "prefix": "osd dump", "epoch": epoch })))
    }

    pub(super) fn daemon(&self, id: i32) -> Option<&StorageDaemon> {
        self.daemons.iter().find(|daemon| daemon.id == id)
    }

    pub(super) fn pool_name_of(&self, group: &str) -> &str {
        let pool = self.pools.iter().find(|pool| group.starts_with(&format!("{}.", pool.pool)));
        pool.map_or("", |pool| &pool.pool_name)
    }

    pub(super) fn daemons_up(&self) -> usize {
        self.daemons.iter().filter(|daemon| daemon.is_up()).count()
    }
}

impl StorageDaemon {
    pub(super) fn is_up(&self) -> bool {
        self.up == 1
    }

    /// Whether it has a state or a flag of its own, such as `full` or `noup`.
    pub(super) fn has(&self, state: &str) -> bool {
        self.state.iter().any(|each| each == state)
    }

    /// By an operator's `osd lost`, since it last joined.
    pub(super) fn is_declared_lost(&self) -> bool {
        self.lost_at > self.up_from
    }

    pub(super) fn address(&self) -> Option<SocketAddr> {
        self.cluster_addr.split_once('/')?.0.parse().ok()
    }

    /// Whether groups are placed on it, be it up or down.
    pub(super) fn is_in(&self) -> bool {
        self.placed == 1
    }
}

impl Rule {
    pub(super) fn read_all(session: &Session) -> Result<Vec<Rule>> {
        session.query("osd crush rule dump")
    }
}

impl Tree {
    pub(super) fn read(session: &Session) -> Result<Tree> {
        session.query("osd tree")
    }

    pub(super) fn daemons_of(&self, host: &str) -> &[i32] {
        self.nodes.iter().find(|node| node.name == host).map_or(&[], |node| &node.children)
    }

    /// By the names of the daemons that have a place.
    pub(super) fn weights(&self) -> impl Iterator<Item = (&str, f64)> {
        self.nodes.iter().filter_map(|node| Some((&node.name[..], node.crush_weight?)))
    }

    /// In order, and each once.
    pub(super) fn hosts_of(&self, daemons: impl IntoIterator<Item = i32>) -> Vec<String> {
        let hosts = daemons.into_iter().filter_map(|id| self.host_of(id).map(str::to_owned));
        Vec::from_iter(BTreeSet::from_iter(hosts))
    }

    pub(super) fn host_of(&self, daemon: i32) -> Option<&str> {
        self.nodes.iter().find(|node| node.children.contains(&daemon)).map(|node| &node.name[..])
    }
}
