//! How the room for summaries is divided among the planners.
//!
//! It goes by the same order as the cores, but every planner is sure of a part. A planner that is behind
//! another stands *in line*: it begins only the replays that it can keep, and waits for the rest. In its small part
//! it could make only short epochs, each of which would take a core from the other for a whole restore.

use std::collections::BTreeSet;

use super::{SessionId, Worker, dispatch::Arrival};
use crate::{
    Series, Stored,
    message::{Room, Scope, Standing},
    tuning::{GUARANTEED_ROOM_DIVISOR, LATER_JOBS_AWAITED, SUSPECT_AFTER},
    units::Tick,
};

impl Worker {
    pub(super) fn room_for(&self, id: SessionId, series: Series, now: Tick) -> Room {
        let rank = |id: SessionId| (self.place_of(id).is_none(), self.place_of(id), id);
        let (own, mut bytes) = (&self.sessions[&id], self.summaries.room_bytes);
        let guaranteed = bytes / (GUARANTEED_ROOM_DIVISOR * self.series_in_use().len() as u64);
        let is_new = self.place_of(id).is_none();
        let mut others: Vec<_> = self.sessions.keys().map(|&other| rank(other)).collect();
        others.sort();
        // After a fault one series can have several planners, and its files must count only once.
        let (mut counted, mut claimed, mut is_in_line) = (BTreeSet::new(), 0_u64, false);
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
            if let Some(coming) = self.claim_of(other_id, id, now).filter(|_| is_ahead || is_new) {
                claimed = claimed.saturating_add(coming);
                is_in_line |= self.should_wait(id, other_id);
            }
        }
        let replays_at_once = self.limits.cores.min(self.limits.cores_per_query);
        Room {
            bytes: bytes.max(guaranteed),
            bytes_per_core: self.summaries.room_bytes / u64::from(replays_at_once),
            bytes_unclaimed: bytes.saturating_sub(claimed).max(guaranteed),
            is_in_line,
        }
    }

    /// What `other` may yet seal here, if `own` should leave room for it.
    fn claim_of(&self, other: SessionId, own: SessionId, now: Tick) -> Option<u64> {
        let session = &self.sessions[&other];
        if other.1 == own.1 || now.since(session.heard_at) >= SUSPECT_AFTER {
            return None;
        }
        // A new planner places its first replays before it has told of its job, so it counts as the latest.
        if session.jobs.is_empty() { Some(u64::MAX) } else { session.coming_bytes }
    }

    /// Only earlier jobs and the next few are waited for, so no stream of later ones prolongs the wait. Workers that
    /// joined at different times may disagree on the arrivals, but not on the levels and the tickets, which keep the
    /// waits from going in a circle.
    fn should_wait(&self, own: SessionId, other: SessionId) -> bool {
        let standing = |id: SessionId| {
            let jobs = self.sessions[&id].jobs.iter();
            let oldest = jobs.map(|(&id, job)| (job.standing.ticket, id)).min();
            self.place_of(id).map(|(level, _)| level).zip(oldest)
        };
        let (Some(ours), Some(theirs)) = (standing(own), standing(other)) else { return true };
        let [(our_ticket, _), (their_ticket, _)] = [ours.1, theirs.1];
        theirs < ours && their_ticket.saturating_sub(our_ticket) <= LATER_JOBS_AWAITED
    }

    /// That of the planner's first job that uses summaries. The least has the first claim.
    fn place_of(&self, id: SessionId) -> Option<(u32, Arrival)> {
        let level = |it: Standing| if it.uses_summaries { it.disk_level } else { u32::MAX };
        self.sessions[&id].jobs.values().map(|job| (level(job.standing), job.arrival)).min()
    }
}
