//! What supervisors tell each other of storage daemons that the map lists wrongly, or as down.

use std::collections::BTreeMap;

use anyhow::Result;
use serde::{Deserialize, Serialize};

use super::Session;
use super::keys::Folder;
use super::map::{Map, Tree};

const ANNOUNCED: Folder = Folder("contrail/storage/announced/");

/// What is known of a daemon that does not serve.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Standing {
    /// It joins as soon as it may.
    Waiting,
    /// Its disk is damaged or replaced, or an operator has given it up.
    Lost,
}

#[derive(Debug, Serialize, Deserialize)]
struct Announcement {
    standing: Standing,
    /// As in the map, so the announcement lapses when the daemon joins again.
    up_from: u64,
}

/// Says that the daemon which `map` knows as `id` does not serve.
pub(super) fn announce(session: &Session, map: &Map, id: i32, standing: Standing) -> Result<()> {
    if read(session, map)?.get(&id) == Some(&standing) {
        return Ok(());
    }
    let up_from = map.daemon(id).map_or(0, |daemon| daemon.up_from);
    ANNOUNCED.put(session, id, &Announcement { standing, up_from })
}

/// Tells the others not to wait for the disk of `host`, which may not even say whose it is.
pub(super) fn announce_damage(session: &Session, host: &str) -> Result<()> {
    let (map, tree) = (Map::read(session)?, Tree::read(session)?);
    tree.daemons_of(host).iter().try_for_each(|&id| announce(session, &map, id, Standing::Lost))
}

pub(super) fn read(session: &Session, map: &Map) -> Result<BTreeMap<i32, Standing>> {
    let all: BTreeMap<i32, Announcement> = ANNOUNCED.read(session)?;
    let standings = map.daemons.iter().filter_map(|daemon| {
        let announcement = all.get(&daemon.id).filter(|each| each.up_from == daemon.up_from)?;
        Some((daemon.id, announcement.standing))
    });
    Ok(standings.collect())
}
