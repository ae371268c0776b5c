//! The periods whose writes a returning disk may be asked about, from the monitors' old maps.

use std::collections::{BTreeMap, HashMap};

use anyhow::Result;
use serde_json::json;

use super::map::{Map, Rule, Tree};
use super::outlines::{Outline, Outlines};
use super::rados::if_found;
use super::witnesses::Period;
use super::{Session, groups, pause};

/// Among the monitors' keys, which the rejoin guard protects: an epoch at or after which every
/// placement group has been active. Ceph asks no witness about anything earlier.
const SETTLED_KEY: &str = "contrail/storage/settled";
/// An epoch at or after which every object has had all its copies, each in its final place.
const WHOLE_KEY: &str = "contrail/storage/whole";

/// The maps since the settled epoch. They never change, so each is read once.
#[derive(Debug, Default)]
pub(super) struct History(Outlines);

/// Moves the settled epoch up to now, and tells whether it was behind. It fails while some
/// placement group is not active.
pub(super) fn settle(session: &Session) -> Result<bool> {
    let map = Map::read(session)?;
    let is_behind = noted_epoch(session, SETTLED_KEY)? < map.epoch;
    if is_behind {
        groups::check(session, &map, "not all groups serve", |group| group.is("active"))?;
        note_epoch(session, SETTLED_KEY, map.epoch)?;
    }
    Ok(is_behind)
}

/// Whether some supervisor has seen all copies in place since the map last changed.
pub(super) fn is_known_whole(session: &Session) -> Result<bool> {
    let now = Map::newest_epoch(session)?;
    Ok(noted_epoch(session, WHOLE_KEY)? >= now)
}

/// Succeeds if all copies are in place, and spares the other supervisors from asking again.
pub(super) fn check_whole(session: &Session) -> Result<()> {
    let now = Map::newest_epoch(session)?;
    if noted_epoch(session, WHOLE_KEY)? < now {
        groups::check_all_copies(session)?;
        if noted_epoch(session, SETTLED_KEY)? < now {
            note_epoch(session, SETTLED_KEY, now)?;
        }
        note_epoch(session, WHOLE_KEY, now)?;
    }
    Ok(())
}

fn noted_epoch(session: &Session, key: &str) -> Result<u64> {
    let request = json!({ "prefix": "config-key get", "key": key });
    Ok(if_found(session.query_with(request))?.unwrap_or(1))
}

fn note_epoch(session: &Session, key: &str, epoch: u64) -> Result<()> {
    let request = json!({ "prefix": "config-key set", "key": key, "val": epoch.to_string() });
    session.command(&request, "").map(drop)
}

impl History {
    /// The epoch of the oldest map that Ceph may still ask a witness about.
    pub(super) fn settled(&self) -> u64 {
        self.0.oldest_first().next().map_or(0, |map| map.epoch)
    }

    /// For each daemon that has been up since then, the first epoch in which it was.
    pub(super) fn first_up(&self) -> BTreeMap<i32, u64> {
        let mut first = BTreeMap::new();
        for map in self.0.oldest_first() {
            for daemon in map.up() {
                first.entry(daemon.id).or_insert(map.epoch);
            }
        }
        first
    }

    pub(super) fn periods(&self, tree: &Tree, rules: &[Rule]) -> Vec<Period> {
        let mut led_through = HashMap::new();
        for daemon in self.0.oldest_first().flat_map(|map| &map.members) {
            led_through.insert((daemon.id, daemon.up_from), daemon.up_thru);
        }
        // After a blackout the map changes as each death is noticed, while nothing is written.
        let may_begin_writes = |map: &Outline| {
            map.up().any(|daemon| led_through[&(daemon.id, daemon.up_from)] >= map.epoch)
        };
        let maps = self.0.oldest_first().enumerate();
        let maps = maps.filter(|&(index, map)| index == 0 || may_begin_writes(map));
        let maps = maps.filter(|(_, map)| !pause::is_complete(map, rules));
        maps.map(|(_, map)| period(map, tree)).collect()
    }

    /// Trimmed maps are not missed: they go only once every group has been clean after them.
    pub(super) fn read(&mut self, session: &Session, now: &Map) -> Result<()> {
        self.0.read(session, noted_epoch(session, SETTLED_KEY)?, Outline::of(now))
    }
}

fn period(map: &Outline, tree: &Tree) -> Period {
    let daemons = Vec::from_iter(map.up().map(|daemon| daemon.id));
    let placed = Vec::from_iter(map.members.iter().filter(|daemon| daemon.is_in));
    let hosts = placed.iter().filter(|daemon| tree.host_of(daemon.id).is_some()).count();
    // A stand-in that has no place may share its machine with another member.
    let unplaced = daemons.iter().filter(|&&id| tree.host_of(id).is_none()).count();
    let stand_ins = map.fewest_stand_ins.map(|count| count.saturating_sub(unplaced));
    let fewest_members = match placed.iter().all(|daemon| daemon.is_up) {
        true => stand_ins.unwrap_or(hosts).min(hosts),
        false => 0,
    };
    let copies =
        map.pools.iter().map(|pool| (fewest_members as u32).max(pool.min_size).min(pool.size));
    Period { epoch: map.epoch, daemons, copies: copies.min().unwrap_or(0) as usize }
}

#[cfg(test)]
mod tests {
    use super::super::outlines::{Member, PoolKind};
    use super::*;

    #[test]
    fn a_stand_in_without_a_host_is_no_witness_of_its_own() {
        let hosts = [0, 1, 2, 3].map(|id| json!({ "name": id.to_string(), "children": [id] }));
        let tree = serde_json::from_value(json!({ "nodes": hosts })).unwrap();
        let member = |id| Member { id, is_up: true, is_in: true, up_from: 1, up_thru: 1 };
        let map = |daemons| Outline {
            members: (0..daemons).map(member).collect(),
            fewest_stand_ins: Some(4),
            pools: [PoolKind { crush_rule: 0, min_size: 3, size: 4 }].into(),
            ..Outline::default()
        };
        assert_eq!([4, 5].map(|daemons| period(&map(daemons), &tree).copies), [4, 3]);
    }
}
