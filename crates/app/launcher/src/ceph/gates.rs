//! Ceph's two flags by which a daemon is kept from joining, or from being marked down.
//!
//! A daemon's *gate* is closed while it has `noup`. That is always, but for the moment of an admitted
//! joining, so no daemon joins unasked. A daemon is *held up* while it has `nodown`. Ceph then waits
//! for its word on every group that it has served, even if it is dead.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::Session;
use super::keys::Folder;
use super::map::{Map, StorageDaemon};

pub(super) const CLOSED: &str = "noup";
pub(super) const HELD_UP: &str = "nodown";
const GATES: Folder = Folder("contrail/storage/gates/");

/// What a supervisor says of the daemon for which it last opened the gate.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Gate {
    /// The process had joined before, first at this epoch, and has forgotten nothing since.
    pub intact_since: Option<u64>,
    /// It was let in as a suspect, and its supervisor has not seen the store settle since.
    pub is_on_trial: bool,
}

pub(super) fn read(session: &Session) -> Result<BTreeMap<i32, Gate>> {
    GATES.read(session)
}

pub(super) fn describe(session: &Session, id: i32, gate: Gate) -> Result<()> {
    GATES.put(session, id, &gate)
}

/// The epoch since which a daemon that is up has run. `gates` must have been read after the map.
pub(super) fn runs_since(daemon: &StorageDaemon, gates: &BTreeMap<i32, Gate>) -> u64 {
    gates.get(&daemon.id).and_then(|gate| gate.intact_since).unwrap_or(daemon.up_from)
}

/// The daemons that have joined, and could do so again.
pub(super) fn left_open(map: &Map) -> BTreeSet<i32> {
    let open = map.daemons.iter().filter(|daemon| daemon.is_up() && !daemon.has(CLOSED));
    open.map(|daemon| daemon.id).collect()
}

pub(super) fn holds_up_any(map: &Map) -> bool {
    map.daemons.iter().any(|daemon| daemon.has(HELD_UP))
}

pub(super) fn set(session: &Session, flag: &str, daemons: &BTreeSet<i32>) -> Result<()> {
    change(session, "osd set-group", flag, daemons)
}

pub(super) fn unset(session: &Session, flag: &str, daemons: &BTreeSet<i32>) -> Result<()> {
    change(session, "osd unset-group", flag, daemons)
}

/// Marks them down in one map, held up or not.
pub(super) fn mark_down(session: &Session, daemons: &BTreeSet<i32>) -> Result<()> {
    if !daemons.is_empty() {
        session.command(&json!({ "prefix": "osd down", "ids": names(daemons) }), "")?;
    }
    Ok(())
}

fn change(session: &Session, verb: &str, flag: &str, daemons: &BTreeSet<i32>) -> Result<()> {
    if !daemons.is_empty() {
        session.command(&json!({ "prefix": verb, "flags": flag, "who": names(daemons) }), "")?;
    }
    Ok(())
}

fn names(daemons: &BTreeSet<i32>) -> Vec<String> {
    daemons.iter().map(|id| format!("osd.{id}")).collect()
}
