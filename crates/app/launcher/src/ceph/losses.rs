//! Gives up, at an operator's word, the placement groups that only destroyed disks held.
//!
//! No upload is acknowledged while any group is missing, and Ceph never makes one anew by itself.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, ensure};
use serde_json::json;

use super::groups::{self, Group};
use super::map::{Map, Tree};
use super::rados::if_found;
use super::{Session, pools};

/// A daemon that has a group tells its new leader in far less time.
const SECOND_LOOK_AFTER: Duration = Duration::from_secs(15);

/// Returns the groups that are now empty.
pub(super) fn make_lost_groups_anew(session: &Session) -> Result<Vec<String>> {
    let (map, tree) = (Map::read(session)?, Tree::read(session)?);
    let lost = unknown_groups(session, &map)?;
    if lost.is_empty() {
        return Ok(Vec::new());
    }
    let down = map.daemons.iter().filter(|daemon| !daemon.is_up() && !daemon.is_declared_lost());
    let away = Vec::from_iter(down.filter_map(|daemon| tree.host_of(daemon.id)));
    ensure!(
        away.is_empty(),
        "nothing was given up: {} may hold placement groups that no running daemon has. Bring each \
         back, if need be on an empty disk",
        away.join(", ")
    );
    std::thread::sleep(SECOND_LOOK_AFTER);
    let is_steady =
        unknown_groups(session, &map)? == lost && Map::newest_epoch(session)? == map.epoch;
    ensure!(is_steady, "nothing was given up: the store is still changing. Try again");
    for group in &lost {
        ensure!(
            map.pool_of(group)
                .is_some_and(|pool| !pools::VITAL_POOLS.contains(&&pool.pool_name[..])),
            "nothing was given up: the placement group {group} held the records of the bucket \
             itself. Bring back one of its disks, or found a new cluster"
        );
    }
    for group in &lost {
        let request =
            json!({ "prefix": "osd force-create-pg", "pgid": group, "yes_i_really_mean_it": true });
        session.command(&request, "")?;
    }
    Ok(Vec::from_iter(lost))
}

/// Those of which the daemon that should lead them knows nothing.
fn unknown_groups(session: &Session, map: &Map) -> Result<BTreeSet<String>> {
    let is_unknown =
        |name: &str| Ok(if_found(session.query_group::<Group>(name))?.is_none().then_some(()));
    Ok(groups::gather(map, is_unknown)?.into_keys().collect())
}
