//! Keeps storage daemons that have never joined from crashing the monitors.
//!
//! Ceph 16 gives such a daemon the state `new`. Its health check leaves that daemon out of those that
//! are in, and yet counts it among those that are in and down, once it has a place under a host. If
//! too few others are up, an assertion then fails in the leading monitor. The request that led there
//! is sent again to each next leader, so no quorum lasts.
//!
//! A daemon takes its place as it starts, and may then wait at its gate while all others are down.
//! So it must lose the state before it starts.

use std::collections::BTreeMap;

use anyhow::Result;
use serde_json::json;

use super::Session;
use super::map::Map;

const NEVER_JOINED: &str = "new";
/// The weight of a daemon that is in. Giving it again changes nothing but the state.
const FULL_WEIGHT: &str = "65536";

/// It takes all in one map. An earlier version may have left several with a place, and the first
/// to lose the state alone would make the check count the rest.
pub(super) fn make_ordinary(session: &Session, map: &Map) -> Result<()> {
    let newcomers = map.daemons.iter().filter(|daemon| daemon.has(NEVER_JOINED) && daemon.is_in());
    let weights = BTreeMap::from_iter(newcomers.map(|daemon| (daemon.id, FULL_WEIGHT)));
    if !weights.is_empty() {
        let weights = serde_json::to_string(&weights)?;
        session.command(&json!({ "prefix": "osd reweightn", "weights": weights }), "")?;
    }
    Ok(())
}
