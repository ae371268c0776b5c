//! How the room for summaries is divided among the planners.
//!
//! It goes by the same order as the cores, but every planner is sure of a part. A planner that is behind an
//! earlier one of its class stands *in line*: it begins only the replays that it can keep, and waits for the rest.

use std::collections::BTreeSet;

use contrail_query::Policy;

use super::{SessionId, Worker, dispatch::Arrival};
use crate::{
    Class, Series, Stored,
    message::{Room, Scope},
    tuning::{GUARANTEED_ROOM_DIVISOR, LEVELS_SUNK_ON_DISK_MIN, SUSPECT_AFTER},
    units::Tick,
};

/// That of a planner's best job. The least has the first claim.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Place {
    class: Class,
    level: u32,
    arrival: Arrival,
}

/// The class and the level by which a job has the disk, given those by which it had it so far.
///
/// A wide job sinks as its passes run. If the disk followed at once, each would lose its summaries to the
/// next of its size, just before it ends.
pub(super) fn tier_on_disk(before: (Class, u32), now: (Class, u32)) -> (Class, u32) {
    let is_wide = |class| matches!(class, Class::Batch | Class::Bulk);
    let is_near = now.1 < before.1.saturating_add(LEVELS_SUNK_ON_DISK_MIN);
    if is_wide(before.0) && is_wide(now.0) && is_near { before } else { now }
}

impl Worker {
    pub(super) fn room_for(&self, id: SessionId, series: Series, now: Tick) -> Room {
        let rank = |id: SessionId| (self.place_of(id).is_none(), self.place_of(id), id);
        let (own, mut bytes) = (&self.sessions[&id], self.summaries.room_bytes);
        let guaranteed = bytes / (GUARANTEED_ROOM_DIVISOR * self.series_in_use().len() as u64);
        let is_new = self.place_of(id).is_none();
        let mut others: Vec<_> = self.sessions.keys().map(|&other| rank(other)).collect();
        others.sort();
        // After a fault one series can have several planners, and its files must count only once.
        let (mut counted, mut claimed) = (BTreeSet::new(), None::<u64>);
        for other_rank @ (.., other_id) in others.into_iter().filter(|other| other.2 != id) {
            let Scope::Series(other_series) = other_id.1 else { continue };
            let is_theirs = |file: &Stored| {
                !self.sessions[&other_id].evicted.contains(&file.id)
                    && (!self.summaries.contains(series, file.id) || own.evicted.contains(&file.id))
                    && counted.insert(file.id)
            };
            let files = self.summaries.of(other_series).map(|(_, file)| file);
            let held: u64 = files.filter(is_theirs).map(|file| file.bytes).sum();
            let is_ahead = other_rank < rank(id);
            bytes = bytes.saturating_sub(if is_ahead { held } else { held.min(guaranteed) });
            if let Some(coming) =
                self.claim_before(other_id, id, now).filter(|_| is_ahead || is_new)
            {
                claimed = Some(coming.saturating_add(claimed.unwrap_or(0)));
            }
        }
        Room {
            bytes: bytes.max(guaranteed),
            bytes_per_core: self.summaries.room_bytes / u64::from(self.limits.cores),
            bytes_in_line: claimed.map(|claimed| bytes.saturating_sub(claimed).max(guaranteed)),
        }
    }

    /// What `other` has yet to seal here, if `own` should wait for it. Only earlier jobs are waited for, so no
    /// stream of later ones prolongs the wait. Workers that joined at different times may disagree on the places,
    /// but not on the tickets, which keep the waits from going in a circle.
    fn claim_before(&self, other: SessionId, own: SessionId, now: Tick) -> Option<u64> {
        let session = &self.sessions[&other];
        if other.1 == own.1 || now.since(session.heard_at) >= SUSPECT_AFTER {
            return None;
        }
        // A new planner places its first replays before it has told of its job, so it counts as the latest.
        let Some(theirs) = self.place_of(other) else { return Some(u64::MAX) };
        let oldest = |id: SessionId| {
            self.sessions[&id].jobs.iter().map(|(&job, claim)| (claim.ticket, job)).min()
        };
        let is_earlier = |ours: Place| {
            theirs.class == ours.class
                && theirs.arrival < ours.arrival
                && oldest(other) < oldest(own)
        };
        session.coming_bytes.filter(|_| self.place_of(own).is_none_or(is_earlier))
    }

    fn place_of(&self, id: SessionId) -> Option<Place> {
        // A cheap question must not put all the summaries of its series first, least of all under `index`.
        let is_index = matches!(id.1, Scope::Series(series) if series.policy == Policy::Index);
        let best = if is_index { Class::Bulk } else { Class::Interactive };
        let places = self.sessions[&id].jobs.values().map(|claim| {
            let (class, level) = claim.tier_on_disk;
            Place { class: class.max(best), level, arrival: claim.arrival }
        });
        places.min()
    }
}
