//! Keeps one storage daemon out of service while it is far slower than its peers, or
//! [cut off](super::cuts) from some of them.
//!
//! A write waits for all four copies, so one slow daemon slows nearly every write, and Ceph has no
//! remedy short of marking it down. A *sidelined* daemon is down, with its gate closed. To Ceph and
//! to [admission](super::admission) it is a daemon that was cut off for a while.
//!
//! - Its own supervisor notices first, and files a *complaint* ([`self_check`](super::self_check)).
//! - The leading monitor's supervisor compares it with its peers ([`referee`](super::referee)), and
//!   sidelines it only if every object has three copies on other daemons.
//! - It returns when its own supervisor finds it well, and at once if another daemon is lost.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::Result;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::keys::Folder;
use super::map::Map;
use super::{Session, announcements};

pub(super) const COMPLAINTS: Folder = Folder("contrail/storage/complaints/");
pub(super) const SIDELINED: Folder = Folder("contrail/storage/sidelined/");
/// A disk that has a write to commit, and commits none for this long, is judged by that wait.
pub(super) const STUCK_AFTER: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Sidelining {
    /// As in the map, so the note lapses when the daemon joins again.
    pub up_from: u64,
    /// The daemons that were up, and on which the three copies rest.
    pub others: BTreeSet<i32>,
}

/// The writes that a daemon's disk has committed since the daemon started.
#[derive(Clone, Copy, Debug)]
pub(super) struct Commits {
    count: u64,
    seconds: f64,
    /// The writes that it has been given.
    begun: u64,
    read_at: Instant,
}

/// The daemons that are sidelined in `map`, and are not needed.
pub(super) fn read(session: &Session, map: &Map) -> Result<BTreeSet<i32>> {
    let notes: BTreeMap<i32, Sidelining> = SIDELINED.read(session)?;
    if notes.is_empty() {
        return Ok(BTreeSet::new());
    }
    let announced = announcements::read(session, map)?;
    let serves =
        |id: &i32| map.daemon(*id).is_some_and(|it| it.is_up()) && !announced.contains_key(id);
    let holds = |(id, note): &(i32, Sidelining)| {
        map.daemon(*id).is_some_and(|daemon| !daemon.is_up() && daemon.up_from == note.up_from)
            && note.others.iter().all(serves)
    };
    Ok(notes.into_iter().filter(holds).map(|(id, _)| id).collect())
}

pub(super) fn complaints(session: &Session) -> Result<BTreeSet<i32>> {
    Ok(COMPLAINTS.read::<i32, ()>(session)?.into_keys().collect())
}

/// If half of the `daemons` complain, the cause is not one machine's.
pub(super) fn are_all_slow(daemons: &BTreeSet<i32>, complaints: &BTreeSet<i32>) -> bool {
    2 * (daemons & complaints).len() >= daemons.len()
}

impl Commits {
    /// From a storage daemon's answer to `perf dump`.
    pub(super) fn counted_in(counters: &Value) -> Commits {
        let begun = counters["bluestore"]["bluestore_txc"].as_u64().unwrap_or_default();
        Commits { begun, ..Commits::timed_in(&counters["bluestore"]["commit_lat"]) }
    }

    /// From one of Ceph's counters of time.
    pub(super) fn timed_in(latency: &Value) -> Commits {
        let count = latency["avgcount"].as_u64().unwrap_or_default();
        let seconds = latency["sum"].as_f64().unwrap_or_default();
        Commits { count, seconds, begun: count, read_at: Instant::now() }
    }

    pub(super) fn count_since(self, earlier: Commits) -> u64 {
        self.count.saturating_sub(earlier.count)
    }

    pub(super) fn is_idle(self) -> bool {
        self.begun <= self.count
    }

    /// The mean time of the commits since `earlier`, or for how long the disk has been stuck since.
    pub(super) fn latency_since(self, earlier: Commits) -> Option<Duration> {
        match self.count.checked_sub(earlier.count)? {
            0 => Some(self.read_at - earlier.read_at)
                .filter(|&wait| !earlier.is_idle() && wait >= STUCK_AFTER),
            count => {
                Duration::try_from_secs_f64((self.seconds - earlier.seconds) / count as f64).ok()
            }
        }
    }

    /// Whether a write that was waiting `earlier` still does, and it is too soon to judge the disk.
    pub(super) fn is_undecided_since(self, earlier: Commits) -> bool {
        self.count == earlier.count && !earlier.is_idle() && self.latency_since(earlier).is_none()
    }

    #[cfg(test)]
    pub(super) fn read_later(self, time: Duration) -> Commits {
        Commits { read_at: self.read_at + time, ..self }
    }
}
