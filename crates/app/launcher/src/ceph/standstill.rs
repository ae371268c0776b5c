//! Keeps the gateways from using the store while a daemon may be up that shares its machine with another.
//!
//! Ceph's flag for that stops reads too, but no copying. A gateway that has not yet heard of it cannot
//! write to a group which that daemon has joined, since it has not heard of the joining either.

use std::collections::BTreeSet;

use anyhow::Result;
use serde_json::json;

use super::Session;
use super::gates::CLOSED;
use super::keys::Folder;
use super::map::{Map, Tree};

/// The daemons for which the flag was set. Without any, it is an operator's.
const CAUSES: Folder = Folder("contrail/storage/standstill/");

/// Must come before the daemon's gate is opened, in the same turn.
pub(super) fn begin(session: &Session, daemon: i32) -> Result<()> {
    CAUSES.put(session, daemon, &())?;
    session.command(&json!({ "prefix": "osd pause" }), "").map(drop)
}

pub(super) fn end(session: &Session) -> Result<()> {
    session.command(&json!({ "prefix": "osd unpause" }), "")?;
    CAUSES.clear(session)
}

/// Whether there is one, and none of its causes is up or free to join.
pub(super) fn may_end(session: &Session, map: &Map, tree: &Tree) -> Result<bool> {
    if !map.flags.iter().any(|flag| flag == "pausewr") {
        return Ok(false);
    }
    let causes = BTreeSet::from_iter(CAUSES.read::<i32, ()>(session)?.into_keys());
    let is_out = |&id: &i32| map.daemon(id).is_none_or(|it| !it.is_up() && it.has(CLOSED));
    // An operator may have made such a store the host's own again.
    Ok(!causes.is_empty() && causes.iter().all(|id| is_out(id) || tree.host_of(*id).is_some()))
}
