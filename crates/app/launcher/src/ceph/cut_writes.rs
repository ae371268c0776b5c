//! Takes back writes that are proven to have been cut short.
//!
//! A daemon can learn from a peer's log of a write that it never got. If the one or two disks that
//! did get it then return old, the object is unfound, and all who need it wait for ever. But an
//! acknowledged write is unfound too while its disks are away or cannot read it, and Ceph's `revert`
//! would destroy that. So it is sent only with all of this proof:
//!
//! - Every daemon that may have got the write runs, and lacks it. An acknowledged write went to three
//!   disks, of which at most two are old. In the gateways' bookkeeping, those two may also be replaced.
//! - Ceph will go back to the newest version that any of them has. It deletes only what none has.
//!
//! A daemon also says that it lacks an object whose bytes it has failed to read. So its word is
//! taken only in the pools that hold no bytes which matter. For the others, its disk is
//! [searched](super::searches).

use std::collections::BTreeSet;

use anyhow::Result;
use contrail_settings::COPIES_MIN;
use serde_json::json;

use super::map::{Map, Tree};
use super::pools::BOOKKEEPING_POOLS;
use super::searches::Inquiry;
use super::unfound::{Object, Version};
use super::{Session, history};

/// Whether all unfound objects of the group are cut writes.
pub(super) fn are_proven(map: &Map, group: &str, inquiry: &Inquiry) -> bool {
    let takes_words = BOOKKEEPING_POOLS.contains(&map.pool_name_of(group));
    disks_prove_cut(inquiry) || takes_words && words_prove_cut(inquiry)
}

/// Whether the `absent` count as destroyed. One whose host runs on an empty folder may only be
/// unmounted, so that is never assumed where it could cost an object's bytes.
pub(super) fn may_do_without(absent: &BTreeSet<i32>, tree: &Tree, pool: &str) -> bool {
    BOOKKEEPING_POOLS.contains(&pool)
        && absent.len() < COPIES_MIN
        && absent.iter().all(|&id| tree.host_of(id).is_none())
}

/// It needs that proof, from a leader that has the daemons' latest word: they must have met anew since
/// the objects became unfound.
pub(super) fn take_back(
    session: &Session,
    map: &Map,
    group: &str,
    inquiry: &Inquiry,
) -> Result<()> {
    let absent = inquiry.absent.iter().filter_map(|&id| map.daemon(id));
    for daemon in absent.filter(|daemon| !daemon.is_declared_lost()) {
        // Ceph reverts nothing without this. Once every group serves, none is waiting for that daemon.
        history::settle(session)?;
        let request =
            json!({ "prefix": "osd lost", "id": daemon.id, "yes_i_really_mean_it": true });
        session.command(&request, "")?;
    }
    session
        .command_group(group, json!({ "prefix": "mark_unfound_lost", "mulcmd": "revert" }))
        .map(drop)
}

/// Whether Ceph has asked every possible holder, has given up, and has named all that it would revert.
fn is_stuck(inquiry: &Inquiry) -> bool {
    let Inquiry { sources, unfound, .. } = inquiry;
    sources.state.contains("_unfound")
        && !sources.others().is_empty()
        && inquiry.are_all_present()
        && !unfound.objects.is_empty()
        && !unfound.more
}

fn disks_prove_cut(inquiry: &Inquiry) -> bool {
    is_stuck(inquiry) && inquiry.hopes().is_empty() && inquiry.passed_over().is_empty()
}

fn words_prove_cut(inquiry: &Inquiry) -> bool {
    let Inquiry { sources, unfound, .. } = inquiry;
    let first = unfound.needs().min().unwrap_or_default();
    // Under one map, writes are acknowledged in their order. So none after a cut one was.
    let can_go_back =
        |object: &Object| object.need.epoch == first.epoch && object.have != Version::default();
    let lacks_it = |&id: &i32| {
        sources.has_answered(id)
            && sources.is_counted(id)
            && sources.complete_to(id).is_some_and(|last| last < first)
    };
    is_stuck(inquiry)
        && unfound.objects.iter().all(can_go_back)
        && sources.others().intersection(&inquiry.present()).all(lacks_it)
}

#[cfg(test)]
mod tests {
    use serde::Deserialize;
    use serde_json::Value;

    use super::super::pools::{DATA_POOL, INDEX_POOL};
    use super::*;

    /// Two cut writes, if what is known has each of the `changes`' values at its place.
    fn inquiry_with(changes: &[(&str, Value)]) -> Inquiry {
        let finding = json!({
            "occasion": { "clean_at": 7, "are_all_present": true },
            "objects": { "20'9": { "Earlier": "20'8" }, "20'10": "Nothing" },
        });
        let mut answers = json!({
            "state": "active+recovery_unfound+degraded",
            "acting_recovery_backfill": ["0", "1"],
            "backfill_targets": [],
            "peer_info": [{ "peer": "1", "last_complete": "20'8" }],
            "recovery_state": [{ "might_have_unfound": [{ "osd": "1", "status": "already probed" }] }],
            "objects": [{ "need": "20'9", "have": "20'8" }, { "need": "20'10", "have": "9'1" }],
            "more": false,
            "absent": [],
            "clean_at": 7,
            "findings": { "0": finding, "1": finding },
        });
        for (place, value) in changes {
            *answers.pointer_mut(place).unwrap() = value.clone();
        }
        Inquiry::from_json(&answers).unwrap()
    }

    fn is_proven_with(place: &str, value: Value) -> bool {
        words_prove_cut(&inquiry_with(&[(place, value)]))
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
    fn only_two_replaced_disks_are_done_without_and_only_for_the_bookkeeping() {
        let tree =
            Tree::deserialize(json!({ "nodes": [{ "name": "away", "children": [0] }] })).unwrap();
        let may =
            |absent: &[i32], pool| may_do_without(&absent.iter().copied().collect(), &tree, pool);
        assert!(may(&[1, 2], INDEX_POOL));
        assert!(!may(&[1, 2, 3], INDEX_POOL) && !may(&[0], INDEX_POOL) && !may(&[1], DATA_POOL));
    }

    #[test]
    fn the_cut_write_of_a_new_object_is_taken_back() {
        assert!(disks_prove_cut(&inquiry_with(&[("/objects/1/have", json!("0'0"))])));
    }

    #[test]
    fn no_write_is_taken_back_while_any_disk_may_hold_more_than_ceph_would_keep() {
        for (place, value) in [
            ("/findings/1/objects/20'10", json!("Wanted")),
            ("/findings/0/objects/20'10", json!("Overlooked")),
            ("/findings/1/objects", json!({ "20'9": "Nothing" })),
            ("/findings/1/occasion/are_all_present", json!(false)),
            ("/clean_at", json!(8)),
            ("/absent", json!([1])),
            ("/acting_recovery_backfill", json!(["0", "1", "2"])),
            ("/backfill_targets", json!(["0", "1"])),
            ("/peer_info/0/last_complete", json!("20'10")),
            ("/recovery_state/0/might_have_unfound", json!([])),
            ("/state", json!("active+recovering+degraded")),
            ("/more", json!(true)),
        ] {
            assert!(!disks_prove_cut(&inquiry_with(&[(place, value.clone())])), "{place}: {value}");
        }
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
