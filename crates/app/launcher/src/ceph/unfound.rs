//! What a placement group's leader says of the objects whose newest version no daemon gives it.

use std::collections::BTreeSet;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::Session;

#[derive(Debug, Deserialize)]
pub(super) struct Unfound {
    pub objects: Vec<Object>,
    /// Whether the list is cut short.
    pub more: bool,
}

#[derive(Debug, Deserialize)]
pub(super) struct Object {
    #[serde(default, rename = "oid")]
    pub name: Name,
    /// No two objects of a group need the same version.
    pub need: Version,
    /// That of the group's leader. It is zero if the leader has none, or cannot read it.
    pub have: Version,
}

/// An object's name, as Ceph's daemons and tools both spell it.
#[derive(Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Name {
    pub oid: String,
    pub key: String,
    pub namespace: String,
    pub pool: i64,
    pub hash: u32,
    snapid: i64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub(super) struct Version {
    pub epoch: u64,
    number: u64,
}

/// The daemons that the leader has asked for the objects, or would ask.
#[derive(Debug, Deserialize)]
pub(super) struct Sources {
    pub state: String,
    /// Ceph looks for an earlier version only on these daemons.
    #[serde(default)]
    acting_recovery_backfill: Vec<Daemon>,
    /// Those of them that are being filled afresh. Ceph does not know which versions they have.
    #[serde(default)]
    backfill_targets: Vec<Daemon>,
    peer_info: Vec<Peer>,
    recovery_state: Vec<Stage>,
}

#[derive(Debug, Deserialize)]
struct Peer {
    peer: Daemon,
    /// By its own word it has every write up to this one, and lacks the next. A read that fails
    /// there changes that only while it leads the group.
    last_complete: Version,
    /// 1 if it has never heard of a write to the group.
    #[serde(default)]
    empty: u8,
}

#[derive(Debug, Deserialize)]
struct Stage {
    #[serde(default)]
    might_have_unfound: Vec<Source>,
}

#[derive(Debug, Deserialize)]
struct Source {
    osd: Daemon,
    status: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(try_from = "String")]
struct Daemon(i32);

impl Unfound {
    pub(super) fn list(session: &Session, group: &str) -> Result<Unfound> {
        let request = json!({ "prefix": "list_unfound", "format": "json" });
        Ok(serde_json::from_str(&session.command_group(group, request)?)?)
    }

    pub(super) fn needs(&self) -> impl Iterator<Item = Version> {
        self.objects.iter().map(|object| object.need)
    }
}

impl Sources {
    /// The daemons but the leader that have served the group since it last had all its copies.
    pub(super) fn others(&self) -> BTreeSet<i32> {
        self.listed().map(|source| source.osd.0).collect()
    }

    /// The daemons whose disks may hold objects of the group.
    pub(super) fn possible_holders(&self) -> BTreeSet<i32> {
        let all =
            self.others().into_iter().chain(self.acting_recovery_backfill.iter().map(|it| it.0));
        all.filter(|&id| self.peer(id).is_none_or(|peer| peer.empty == 0)).collect()
    }

    /// Whether Ceph would go back to a version that this daemon has.
    pub(super) fn is_counted(&self, id: i32) -> bool {
        self.acting_recovery_backfill.contains(&Daemon(id))
            && !self.backfill_targets.contains(&Daemon(id))
    }

    pub(super) fn has_answered(&self, id: i32) -> bool {
        self.listed().any(|source| source.osd.0 == id && source.status == "already probed")
    }

    /// See [`Peer::last_complete`].
    pub(super) fn complete_to(&self, id: i32) -> Option<Version> {
        let peer = self.peer(id).filter(|peer| !self.backfill_targets.contains(&peer.peer));
        peer.map(|peer| peer.last_complete)
    }

    fn peer(&self, id: i32) -> Option<&Peer> {
        self.peer_info.iter().find(|peer| peer.peer.0 == id)
    }

    fn listed(&self) -> impl Iterator<Item = &Source> {
        self.recovery_state.iter().flat_map(|stage| &stage.might_have_unfound)
    }
}

impl TryFrom<String> for Daemon {
    type Error = std::num::ParseIntError;

    fn try_from(text: String) -> Result<Daemon, Self::Error> {
        text.parse().map(Daemon)
    }
}

impl TryFrom<String> for Version {
    type Error = anyhow::Error;

    fn try_from(text: String) -> Result<Version> {
        let (epoch, number) = text.split_once('\'').context("a version lacks its epoch")?;
        Ok(Version { epoch: epoch.parse()?, number: number.parse()? })
    }
}

impl From<Version> for String {
    fn from(version: Version) -> String {
        format!("{}'{}", version.epoch, version.number)
    }
}
