//! Takes back writes to the gateways' own records that are proven to have been cut short.
//!
//! A daemon can learn from a peer's log of a write that it never got. If the one or two disks that
//! did get it then return old, the object is unfound, and all who need it wait for ever. But an
//! acknowledged write is unfound too while its disks are away or cannot read it, and Ceph's `revert`
//! would destroy that. So it is sent only with all of this proof:
//!
//! - Every daemon that may have got the write runs, and says itself that it lacks it. An
//!   acknowledged write went to three disks, of which at most two are old.
//! - Each of them serves the group, so Ceph goes back to the newest version that any has.
//! - There is such a version, so nothing is deleted.
//!
//! The pool that holds the bytes of S3's objects is never touched.

use anyhow::{Context, Result};
use serde::Deserialize;
use serde_json::json;

use super::Session;
use super::map::Map;
use super::pools::DATA_POOL;

/// What a group's leader says of its search for objects.
#[derive(Debug, Deserialize)]
struct Search {
    state: String,
    /// Ceph looks for the newest version only on these daemons.
    #[serde(default)]
    acting_recovery_backfill: Vec<String>,
    #[serde(default)]
    backfill_targets: Vec<String>,
    peer_info: Vec<Peer>,
    recovery_state: Vec<Stage>,
}

#[derive(Debug, Deserialize)]
struct Peer {
    peer: String,
    /// By its own word it has every write up to this one, and lacks the next. A read that fails
    /// there does not change that.
    last_complete: Version,
}

#[derive(Debug, Deserialize)]
struct Stage {
    #[serde(default)]
    might_have_unfound: Vec<Source>,
}

#[derive(Debug, Deserialize)]
struct Source {
    osd: String,
    status: String,
}

#[derive(Debug, Deserialize)]
struct Unfound {
    objects: Vec<Object>,
    /// Whether the list is cut short.
    more: bool,
}

#[derive(Debug, Deserialize)]
struct Object {
    need: Version,
    /// That of the group's leader. It is zero if the leader has none, or cannot read it.
    have: Version,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(try_from = "String")]
struct Version {
    epoch: u64,
    number: u64,
}

/// Returns whether it had the proof. The group's daemons must have met anew since its objects became
/// unfound, so that the leader has their latest word.
pub(super) fn take_back(session: &Session, map: &Map, group: &str) -> Result<bool> {
    if map.pool_of(group).is_none_or(|pool| pool.pool_name == DATA_POOL) {
        return Ok(false);
    }
    let list =
        session.command_group(group, json!({ "prefix": "list_unfound", "format": "json" }))?;
    let is_proven = session.query_group::<Search>(group)?.proves_cut(&serde_json::from_str(&list)?);
    if is_proven {
        session
            .command_group(group, json!({ "prefix": "mark_unfound_lost", "mulcmd": "revert" }))?;
    }
    Ok(is_proven)
}

impl Search {
    fn proves_cut(&self, unfound: &Unfound) -> bool {
        let Some(first) = unfound.objects.iter().map(|object| object.need).min() else {
            return false;
        };
        // Under one map, writes are acknowledged in their order. So none after a cut one was.
        let can_go_back =
            |object: &Object| object.need.epoch == first.epoch && object.have != Version::default();
        let lacks_it = |source: &&Source| {
            source.status == "already probed"
                && self.acting_recovery_backfill.contains(&source.osd)
                && self.peer_info.iter().any(|it| it.peer == source.osd && it.last_complete < first)
        };
        let stages = self.recovery_state.iter();
        let sources = Vec::from_iter(stages.flat_map(|stage| &stage.might_have_unfound));
        // Nobody knows which versions a daemon has that is being filled afresh.
        let is_stuck = self.state.contains("recovery_unfound") && self.backfill_targets.is_empty();
        is_stuck
            && !unfound.more
            && unfound.objects.iter().all(can_go_back)
            && !sources.is_empty()
            && sources.iter().all(lacks_it)
    }
}

impl TryFrom<String> for Version {
    type Error = anyhow::Error;

    fn try_from(text: String) -> Result<Version> {
        let (epoch, number) = text.split_once('\'').context("a version lacks its epoch")?;
        Ok(Version { epoch: epoch.parse()?, number: number.parse()? })
    }
}

#[cfg(test)]
mod tests {
    use serde_json::Value;

    use super::*;

    /// Whether a cut write is still proven if Ceph's answers have `value` at `place`.
    fn is_proven_with(place: &str, value: Value) -> bool {
        let mut answers = json!({
            "state": "active+recovery_unfound+degraded",
            "acting_recovery_backfill": ["0", "1"],
            "backfill_targets": [],
            "peer_info": [{ "peer": "1", "last_complete": "20'8" }],
            "recovery_state": [{ "might_have_unfound": [{ "osd": "1", "status": "already probed" }] }],
            "objects": [{ "need": "20'9", "have": "20'8" }, { "need": "20'10", "have": "9'1" }],
            "more": false,
        });
        *answers.pointer_mut(place).unwrap() = value;
        Search::deserialize(&answers).unwrap().proves_cut(&Unfound::deserialize(&answers).unwrap())
    }

    #[test]
    fn no_write_is_taken_back_while_an_uncounted_daemon_may_have_a_newer_version() {
        assert!(is_proven_with("/more", json!(false)));
        for (place, value) in [
            ("/state", json!("active+recovering+degraded")),
            ("/recovery_state/0/might_have_unfound/0/status", json!("querying")),
            ("/recovery_state/0/might_have_unfound/0/status", json!("osd is down")),
            ("/recovery_state/0/might_have_unfound", json!([])),
            ("/acting_recovery_backfill", json!(["0"])),
            ("/backfill_targets", json!(["1"])),
        ] {
            assert!(!is_proven_with(place, value.clone()), "{place}: {value}");
        }
    }

    #[test]
    fn the_cut_write_of_a_new_object_is_taken_back() {
        contrail_testkit::open_bug("H4", "waits for an operator", || {
            assert!(is_proven_with("/objects/0/have", json!("0'0")), "it waits for an operator");
        });
    }

    #[test]
    fn no_write_is_taken_back_that_a_disk_may_only_have_failed_to_read() {
        for (place, value) in [
            ("/peer_info/0/last_complete", json!("20'9")),
            ("/objects/1/have", json!("0'0")),
            ("/objects/1/need", json!("21'10")),
            ("/more", json!(true)),
        ] {
            assert!(!is_proven_with(place, value.clone()), "{place}: {value}");
        }
    }
}
