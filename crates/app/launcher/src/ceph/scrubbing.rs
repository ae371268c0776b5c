//! Has Ceph read all copies in a placement group, and replace those that are damaged.
//!
//! Ceph does that once a week by itself. A disk that has been away may have suffered meanwhile, so its
//! groups do not wait for that, and until they are read nobody vouches for its copies.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use serde_json::json;

use super::groups::{self, Group};
use super::keys::Folder;
use super::map::{Map, Tree};
use super::{ADMINISTRATOR, Session, Setup};

/// The daemons whose copies have not all been read since they started.
const UNREAD: Folder = Folder("contrail/storage/unread/");
/// So many groups are due at a time.
const GROUPS_AT_ONCE: usize = 32;
/// The period of a host's steps is this for each host, so that the monitors' work does not grow.
const STEP_SPACING: Duration = Duration::from_millis(200);

/// The scrubs of the groups that one daemon serves.
#[derive(Debug)]
pub(super) struct Scrubbing {
    daemon: i32,
    /// The groups that are left, each with the time of its scrub before. `None` until they are listed.
    left: Option<BTreeMap<String, String>>,
    next_step: Instant,
}

/// Only a manager can order a scrub. These commands make the last ones look overdue.
pub(super) fn make_due(session: &Session, group: &str) -> Result<()> {
    let send = |prefix| session.command_group(group, json!({ "prefix": prefix })).map(drop);
    ["deep_scrub", "scrub"].into_iter().try_for_each(send)
}

/// Succeeds if the copies of every running daemon have been read since it started.
pub(super) fn check_all_read(session: &Session) -> Result<()> {
    let (map, tree) = (Map::read(session)?, Tree::read(session)?);
    let unread = UNREAD.read::<i32, ()>(session)?.into_keys();
    let counted = unread.filter(|&id| map.daemon(id).is_some_and(|it| it.is_up() && it.is_in()));
    let hosts = tree.hosts_of(counted);
    ensure!(
        hosts.is_empty(),
        "the copies on {} have not been checked for damage since the last start",
        hosts.join(", ")
    );
    Ok(())
}

impl Scrubbing {
    /// Must be called before the daemon starts.
    pub(super) fn announce(session: &Session, daemon: i32) -> Result<Scrubbing> {
        UNREAD.put(session, daemon, &())?;
        Ok(Scrubbing { daemon, left: None, next_step: Instant::now() })
    }

    /// Returns whether every group has been scrubbed.
    pub(super) fn step(&mut self, setup: &Setup) -> Result<bool> {
        if Instant::now() < self.next_step {
            return Ok(false);
        }
        self.next_step = Instant::now() + STEP_SPACING * setup.storage_hosts() as u32;
        let session = setup.connect(ADMINISTRATOR)?;
        session.catch_up()?;
        let left = match &mut self.left {
            Some(left) => left,
            None => self.left.insert(list(&session, self.daemon)?),
        };
        for name in Vec::from_iter(left.keys().take(GROUPS_AT_ONCE).cloned()) {
            let group: Group = session.query_group(&name)?;
            if group.scrubbed_at() != left[&name] && group.is_scrubbed_since_peering() {
                left.remove(&name);
            } else if !group.is("scrubbing") {
                make_due(&session, &name)?;
            }
        }
        if left.is_empty() {
            UNREAD.remove(&session, self.daemon)?;
        }
        Ok(left.is_empty())
    }
}

fn list(session: &Session, daemon: i32) -> Result<BTreeMap<String, String>> {
    groups::gather(&Map::read(session)?, |name| {
        let group: Group = session.query_group(name)?;
        Ok(group.has_objects_on(daemon).then(|| group.scrubbed_at().to_owned()))
    })
}
