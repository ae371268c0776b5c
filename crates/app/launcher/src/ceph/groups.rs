//! Checks on every placement group. A manager would know at once, but needs Python. Without one,
//! each group must be asked, which also means that only living daemons answer.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use serde::Deserialize;

use super::Session;
use super::map::{Map, Tree};
use super::rados::at_once;

const QUESTIONS_AT_ONCE: usize = 8;
/// How long a daemon may take to learn of a new map.
const MAP_LAG_LIMIT: Duration = Duration::from_secs(3);
const MAP_LAG_PAUSE: Duration = Duration::from_millis(50);

/// A placement group, as the daemon that leads it sees it.
#[derive(Debug, Default, Deserialize)]
pub(super) struct Group {
    /// Such as `active+undersized+degraded`.
    state: String,
    epoch: u64,
    /// The daemons that serve it.
    acting: Vec<i32>,
    info: Info,
}

#[derive(Debug, Default, Deserialize)]
struct Info {
    stats: Statistics,
    history: Past,
}

#[derive(Debug, Default, Deserialize)]
struct Past {
    last_deep_scrub_stamp: String,
    last_epoch_clean: u64,
}

#[derive(Debug, Default, Deserialize)]
struct Statistics {
    /// The daemons that lack no object. Ceph leaves it empty while the group is clean.
    avail_no_missing: Vec<String>,
    stat_sum: Sums,
    last_became_active: String,
    last_fresh: String,
}

#[derive(Debug, Default, Deserialize)]
struct Sums {
    num_objects: i64,
}

impl Group {
    pub(super) fn is(&self, state: &str) -> bool {
        self.state.split('+').any(|each| each == state)
    }

    /// The epoch at which it last had all its copies.
    pub(super) fn clean_at(&self) -> u64 {
        self.info.history.last_epoch_clean
    }

    /// When all its copies were last read, in a form that sorts by time.
    pub(super) fn scrubbed_at(&self) -> &str {
        &self.info.history.last_deep_scrub_stamp
    }

    /// Both times are by the clock of the group's leader. A stamp that was only put back, to make a
    /// scrub due, is days older.
    pub(super) fn is_scrubbed_since_peering(&self) -> bool {
        self.is("active") && *self.scrubbed_at() > *self.info.stats.last_became_active
    }

    /// A scrub that ends from now on has a later time, by the clock of the group's leader.
    pub(super) fn latest_time(&self) -> &str {
        self.scrubbed_at().max(&self.info.stats.last_fresh)
    }

    pub(super) fn has_objects(&self) -> bool {
        self.info.stats.stat_sum.num_objects != 0
    }

    pub(super) fn has_objects_on(&self, daemon: i32) -> bool {
        self.acting.contains(&daemon) && self.has_objects()
    }

    /// Whether a scrub has found damage that is not mended yet.
    pub(super) fn is_damaged(&self) -> bool {
        self.is("inconsistent")
    }

    pub(super) fn has_unfound(&self) -> bool {
        self.is("recovery_unfound") || self.is("backfill_unfound")
    }

    /// The hosts whose daemons serve the group, and hold every object of it.
    ///
    /// Ceph also lets a store that was set aside serve. That has no place under a host, and shares its
    /// machine with another daemon.
    fn full_copies<'a>(&self, tree: &'a Tree) -> BTreeSet<&'a str> {
        // Until then, nobody knows which objects there should be.
        if !self.is("active") && !self.is("peered") {
            return BTreeSet::new();
        }
        let is_full = |id: &&i32| self.info.stats.avail_no_missing.contains(&id.to_string());
        let daemons = self.acting.iter().filter(|id| self.is("clean") || is_full(id));
        daemons.filter_map(|&id| tree.host_of(id)).collect()
    }
}

/// Succeeds if every object has all its copies, each in its final place, and none is known to be bad.
pub(super) fn check_all_copies(session: &Session) -> Result<()> {
    let is_whole = |group: &Group| {
        group.is("active")
            && group.is("clean")
            && !group.is("remapped")
            && !group.is_damaged()
            && !group.has_unfound()
    };
    check(session, &Map::read(session)?, "not all copies are in place", is_whole)
}

/// Succeeds if every object is on at least `copies` hosts whose daemons are up in `map` or later.
pub(super) fn check_full_copies(session: &Session, map: &Map, copies: usize) -> Result<()> {
    let problem = format!("some objects may be on fewer than {copies} running hosts");
    let tree = Tree::read(session)?;
    check(session, map, &problem, |group| group.full_copies(&tree).len() >= copies)
}

/// The same, if the host of the daemon `id` does not count.
pub(super) fn check_full_copies_without(
    session: &Session,
    map: &Map,
    id: i32,
    copies: usize,
) -> Result<()> {
    let problem = format!("some objects may be on fewer than {copies} other hosts");
    let tree = Tree::read(session)?;
    let own = BTreeSet::from_iter(tree.host_of(id));
    check(session, map, &problem, |group| (&group.full_copies(&tree) - &own).len() >= copies)
}

/// Succeeds if each group `holds` at `map` or later.
pub(super) fn check(
    session: &Session,
    map: &Map,
    problem: &str,
    holds: impl Fn(&Group) -> bool + Sync,
) -> Result<()> {
    for_each(map, |name| {
        let group = ask(session, name, map.epoch)?;
        ensure!(holds(&group), "{problem}: placement group {name} is {}", group.state);
        Ok(())
    })
}

/// What the `call` finds, by the names of the groups for which it finds something.
pub(super) fn gather<T: Send>(
    map: &Map,
    call: impl Fn(&str) -> Result<Option<T>> + Sync,
) -> Result<BTreeMap<String, T>> {
    let found = Mutex::new(BTreeMap::new());
    for_each(map, |name| {
        let entry = call(name)?.map(|it| (name.to_owned(), it));
        found.lock().expect("no holder panics").extend(entry);
        Ok(())
    })?;
    Ok(found.into_inner().expect("no holder panics"))
}

/// Makes the `call` with the name of each group, until one fails.
fn for_each(map: &Map, call: impl Fn(&str) -> Result<()> + Sync) -> Result<()> {
    let names = Vec::from_iter(
        map.pools
            .iter()
            .flat_map(|pool| (0..pool.pg_num).map(|number| format!("{}.{number:x}", pool.pool))),
    );
    at_once(QUESTIONS_AT_ONCE, &names, |name| call(name))
}

fn ask(session: &Session, name: &str, epoch_min: u64) -> Result<Group> {
    let started = Instant::now();
    loop {
        let group: Group = session.query_group(name)?;
        if group.epoch >= epoch_min {
            return Ok(group);
        }
        ensure!(started.elapsed() < MAP_LAG_LIMIT, "placement group {name} goes by an old map");
        thread::sleep(MAP_LAG_PAUSE);
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{from_value, json};

    use super::*;

    #[test]
    fn copies_are_counted_by_host() {
        let hosts = json!([{ "name": "a", "children": [0, 1] }, { "name": "b", "children": [2] }]);
        let tree: Tree = from_value(json!({ "nodes": hosts })).unwrap();
        let group =
            Group { state: "active+clean".into(), acting: vec![0, 1, 2, 3], ..Group::default() };
        assert_eq!(group.full_copies(&tree), ["a", "b"].into());
    }

    #[test]
    fn a_stamp_that_another_host_has_put_back_is_no_scrub() {
        let is_scrubbed = |stamp: &str| {
            let mut group = Group { state: "active+clean".into(), ..Group::default() };
            group.info.stats.last_became_active = "2026-03-09T10:00:00".into();
            group.info.history.last_deep_scrub_stamp = stamp.into();
            group.is_scrubbed_since_peering()
        };
        assert_eq!(["2026-03-02T10:00:09", "2026-03-09T10:00:09"].map(is_scrubbed), [false, true]);
    }
}
