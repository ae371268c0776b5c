//! Gives up, at an operator's word, the placement groups that only destroyed disks held.
//!
//! No upload is acknowledged while any group is missing, and Ceph never makes one anew by itself.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde_json::json;

use super::Session;
use super::bucket::{self, Mender};
use super::groups::{self, Group};
use super::keys::Folder;
use super::map::{Map, Tree};
use super::pools::{DATA_POOL, INDEX_POOL, RECORD_POOLS};
use super::rados::if_found;
use crate::process::Process;

/// A daemon that has a group tells its new leader in far less time.
const SECOND_LOOK_AFTER: Duration = Duration::from_secs(15);

/// The groups that have been given up, until all that they held of the bucket itself is mended.
const GIVEN_UP: Folder = Folder("contrail/storage/given-up/");

/// Returns the groups that are now empty. It also finishes an earlier call that was cut short.
pub(super) fn make_lost_groups_anew(process: &Process, session: &Session) -> Result<Vec<String>> {
    let map = Map::read(session)?;
    let lost = surely_lost(session, &map)?;
    let given_up = &lost | &GIVEN_UP.read::<String, ()>(session)?.into_keys().collect();
    let is_in = |group: &str, pool: &str| map.pool_name_of(group) == pool;
    let is_struck = |pool: &str| given_up.iter().any(|group| is_in(group, pool));
    let mut copies = Vec::new();
    for pool in RECORD_POOLS.into_iter().filter(|pool| is_struck(pool)) {
        let copy = bucket::copy_of(session, pool)?.context(
            "nothing was given up: the records of the bucket itself are lost, and the monitors have \
             no copy. Bring back one of their disks, or found a new cluster",
        )?;
        copies.push((pool, copy));
    }
    lost.iter().try_for_each(|group| GIVEN_UP.put(session, group, &()))?;

    let (of_index, others): (Vec<_>, Vec<_>) = lost.iter().partition(|it| is_in(it, INDEX_POOL));
    others.into_iter().try_for_each(|group| make_anew(session, group))?;
    let mender = Mender(process);
    // The copy may be from before Ceph last gave the bucket a larger index.
    if is_struck(INDEX_POOL) || !copies.is_empty() {
        copies.iter().try_for_each(|(pool, copy)| mender.put_back(pool, copy))?;
        mender.lock_the_nodes_out()?;
        of_index.into_iter().try_for_each(|group| make_anew(session, group))?;
        mender
            .make_index_anew()
            .context("the store refuses the nodes until this command has succeeded")?;
    }
    if is_struck(DATA_POOL) {
        mender
            .unlist_lost_objects()
            .context("lost objects stay listed until this command has succeeded")?;
    }
    GIVEN_UP.clear(session)?;
    Ok(Vec::from_iter(given_up))
}

pub(super) fn are_being_mended(session: &Session) -> Result<bool> {
    Ok(!GIVEN_UP.read::<String, ()>(session)?.is_empty())
}

fn surely_lost(session: &Session, map: &Map) -> Result<BTreeSet<String>> {
    let (tree, lost) = (Tree::read(session)?, unknown_groups(session, map)?);
    if lost.is_empty() {
        return Ok(lost);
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
        unknown_groups(session, map)? == lost && Map::newest_epoch(session)? == map.epoch;
    ensure!(is_steady, "nothing was given up: the store is still changing. Try again");
    Ok(lost)
}

fn make_anew(session: &Session, group: &str) -> Result<()> {
    let request =
        json!({ "prefix": "osd force-create-pg", "pgid": group, "yes_i_really_mean_it": true });
    session.command(&request, "").map(drop)
}

/// Those of which the daemon that should lead them knows nothing.
fn unknown_groups(session: &Session, map: &Map) -> Result<BTreeSet<String>> {
    let is_unknown =
        |name: &str| Ok(if_found(session.query_group::<Group>(name))?.is_none().then_some(()));
    Ok(groups::gather(map, is_unknown)?.into_keys().collect())
}
