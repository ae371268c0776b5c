//! Room for deletions, in a store that has reached Ceph's own limit.
//!
//! Copies that are made after a loss can fill a daemon to that limit, where a deletion could not
//! write its tombstone. So the limit is raised and the copying stopped, until there is room again.
//! The nodes refuse all other writes long before.
//!
//! The limit is raised first and lowered last, so a step that is cut short is taken again.

use anyhow::Result;
use serde_json::json;

use super::Session;
use super::map::{Map, Tree};
use super::rados::if_found;
use crate::supervisor::Supervisor;

/// Ceph's own default, from which it refuses every write.
const FULL_RATIO: f64 = 0.95;
const FULL_RATIO_FOR_DELETIONS: f64 = 0.98;
const NO_COPYING_FLAG: &str = "norecover";
/// Among the monitors' keys: how many hosts the store had when its limit was last raised.
const HOSTS_KEY: &str = "contrail/storage/hosts-when-full";

pub(super) fn keep(supervisor: &Supervisor, session: &Session, map: &Map) -> Result<()> {
    let any_is = |state: &str| {
        let mut running = map.daemons.iter().filter(|daemon| daemon.is_up());
        running.any(|daemon| daemon.has(state))
    };
    let is_raised = map.full_ratio as f32 == FULL_RATIO_FOR_DELETIONS as f32;
    if any_is("full") && !is_raised {
        supervisor.note("a daemon is full: recovery stops, and the rest is kept for deletions");
        let hosts = count_hosts(session, map)?.to_string();
        session
            .command(&json!({ "prefix": "config-key set", "key": HOSTS_KEY, "val": hosts }), "")?;
        set_limit(session, FULL_RATIO_FOR_DELETIONS)?;
        allow_copying(session, map, false)
    } else if is_raised && (any_is("full") || any_is("backfillfull")) {
        // A host that has come since makes room, but only if objects can be copied to it.
        let request = json!({ "prefix": "config-key get", "key": HOSTS_KEY });
        let hosts_then = if_found(session.query_with(request))?.unwrap_or(usize::MAX);
        allow_copying(session, map, count_hosts(session, map)? > hosts_then && !any_is("full"))
    } else if is_raised {
        supervisor.note("there is room again, and recovery goes on");
        allow_copying(session, map, true)?;
        set_limit(session, FULL_RATIO)
    } else {
        Ok(())
    }
}

/// Counts those that placement groups are given to.
fn count_hosts(session: &Session, map: &Map) -> Result<usize> {
    let tree = Tree::read(session)?;
    Ok(map.daemons.iter().filter(|each| each.is_in() && tree.host_of(each.id).is_some()).count())
}

fn allow_copying(session: &Session, map: &Map, is_allowed: bool) -> Result<()> {
    let is_stopped = map.flags.iter().any(|flag| flag == NO_COPYING_FLAG);
    if is_stopped == is_allowed {
        let verb = if is_allowed { "osd unset" } else { "osd set" };
        session.command(&json!({ "prefix": verb, "key": NO_COPYING_FLAG }), "")?;
    }
    Ok(())
}

fn set_limit(session: &Session, ratio: f64) -> Result<()> {
    session.command(&json!({ "prefix": "osd set-full-ratio", "ratio": ratio }), "").map(drop)
}
