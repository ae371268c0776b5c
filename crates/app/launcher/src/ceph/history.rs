//! The periods whose writes a returning disk may be asked about, from the monitors' old maps.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, HashMap};

use anyhow::Result;
use serde_json::json;

use super::map::{Map, Rule, StorageDaemon, Tree};
use super::rados::if_found;
use super::witnesses::Period;
use super::{Session, groups, pause};

/// Among the monitors' keys, which the rejoin guard protects: an epoch at or after which every
/// placement group has been active. Ceph asks no witness about anything earlier.
const SETTLED_KEY: &str = "contrail/storage/settled";

/// The maps since the settled epoch. They never change, so each is read once.
#[derive(Debug, Default)]
pub(super) struct History(BTreeMap<u64, Map>);

/// Moves the settled epoch up to now, and tells whether it was behind. It fails while some
/// placement group is not active.
pub(super) fn settle(session: &Session) -> Result<bool> {
    let map = Map::read(session)?;
    let is_behind = settled_epoch(session)? < map.epoch;
    if is_behind {
        groups::check(session, &map, "not all groups serve", |group| group.is("active"))?;
        let epoch = map.epoch.to_string();
        session.command(
            &json!({ "prefix": "config-key set", "key": SETTLED_KEY, "val": epoch }),
            "",
        )?;
    }
    Ok(is_behind)
}

fn settled_epoch(session: &Session) -> Result<u64> {
    let request = json!({ "prefix": "config-key get", "key": SETTLED_KEY });
    Ok(if_found(session.query_with(request))?.unwrap_or(1))
}

impl History {
    /// The epoch of the oldest map that Ceph may still ask a witness about.
    pub(super) fn settled(&self) -> u64 {
        self.0.keys().next().copied().unwrap_or_default()
    }

    /// For each daemon that has been up since then, the first epoch in which it was.
    pub(super) fn first_up(&self) -> BTreeMap<i32, u64> {
        let mut first = BTreeMap::new();
        for map in self.0.values() {
            for daemon in map.daemons.iter().filter(|daemon| daemon.is_up()) {
                first.entry(daemon.id).or_insert(map.epoch);
            }
        }
        first
    }

    pub(super) fn periods(&self, tree: &Tree, rules: &[Rule]) -> Vec<Period> {
        let mut led_through = HashMap::new();
        for daemon in self.0.values().flat_map(|map| &map.daemons) {
            led_through.insert((daemon.id, daemon.up_from), daemon.up_thru);
        }
        // After a blackout the map changes as each death is noticed, while nothing is written.
        let may_begin_writes = |map: &Map| {
            let mut up = map.daemons.iter().filter(|daemon| daemon.is_up());
            up.any(|daemon| led_through[&(daemon.id, daemon.up_from)] >= map.epoch)
        };
        let maps = self.0.values().enumerate();
        let maps = maps.filter(|&(index, map)| index == 0 || may_begin_writes(map));
        let maps = maps.filter(|(_, map)| !pause::is_complete(map, rules));
        maps.map(|(_, map)| period(map, tree)).collect()
    }

    pub(super) fn read(&mut self, session: &Session, now: u64) -> Result<()> {
        let settled = settled_epoch(session)?.min(now);
        self.0.retain(|epoch, _| (settled..=now).contains(epoch));
        for epoch in (settled..=now).rev() {
            if let Entry::Vacant(unread) = self.0.entry(epoch) {
                // Maps are trimmed only once every group has been clean after them.
                let Some(map) = Map::read_at(session, epoch)? else { break };
                unread.insert(map);
            }
        }
        Ok(())
    }
}

fn period(map: &Map, tree: &Tree) -> Period {
    let up = map.daemons.iter().filter(|daemon| daemon.is_up());
    let daemons = Vec::from_iter(up.map(|daemon| daemon.id));
    let placed = Vec::from_iter(map.daemons.iter().filter(|daemon| daemon.is_in()));
    let hosts = placed.iter().filter(|daemon| tree.host_of(daemon.id).is_some()).count();
    let count_up = |ids: &[i32]| ids.iter().filter(|id| daemons.contains(id)).count();
    let fewest_members = match placed.into_iter().all(StorageDaemon::is_up) {
        true => map.stand_ins.iter().map(|each| count_up(&each.daemons)).fold(hosts, usize::min),
        false => 0,
    };
    let copies =
        map.pools.iter().map(|pool| (fewest_members as u32).max(pool.min_size).min(pool.size));
    Period { epoch: map.epoch, daemons, copies: copies.min().unwrap_or(0) as usize }
}
