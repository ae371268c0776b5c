//! Tells a daemon that was only cut off or frozen from one that was resumed from an old memory.
//!
//! The two look alike to the machine itself. But a daemon counts its writes, and the monitors'
//! supervisors note that count every few seconds and before each acknowledgement. A daemon that has
//! gone back past a note counts fewer.

use std::collections::BTreeMap;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::keys::Folder;
use super::map::{Map, StorageDaemon};
use super::{Session, gates};

/// Each monitor's supervisor has a key of its own, so a slow one overwrites no newer note.
const TALLIES: Folder = Folder("contrail/storage/tallies/");
/// Ceph's counters of the writes that a daemon has led, or has taken from a leader.
const COUNTERS: [&str; 3] = ["op_w", "op_rw", "subop"];
const ANSWER_LIMIT: Duration = Duration::from_secs(3);

/// A later tally of a daemon is never less than an earlier one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Tally {
    pub up_from: u64,
    pub writes: u64,
}

/// The greatest tally that has been noted for each daemon.
#[derive(Debug)]
pub(super) struct Noted(BTreeMap<i32, Tally>);

impl Noted {
    pub(super) fn read(session: &Session) -> Result<Noted> {
        let notes: BTreeMap<String, BTreeMap<i32, Tally>> = TALLIES.read(session)?;
        let mut greatest = BTreeMap::new();
        for (id, tally) in notes.into_values().flatten() {
            greatest.entry(id).and_modify(|old| *old = tally.max(*old)).or_insert(tally);
        }
        Ok(Noted(greatest))
    }

    /// Whether a process that first joined at `since` has gone back. It must have been asked for
    /// its `writes` after these notes were read.
    pub(super) fn has_forgotten(&self, id: i32, since: u64, writes: u64) -> bool {
        self.0.get(&id).is_some_and(|noted| noted.up_from >= since && writes < noted.writes)
    }
}

pub(super) fn question() -> Value {
    json!({ "prefix": "perf dump", "logger": "osd" })
}

pub(super) fn writes_in(answer: &Value) -> Result<u64> {
    let counts = COUNTERS.iter().map(|name| answer["osd"][name].as_u64());
    counts.sum::<Option<u64>>().context("the daemon counts no writes")
}

/// Asks every daemon that `map` lists as up. One that does not answer in its `limit` has `None`.
pub(super) fn ask_all<'a>(
    session: &Session,
    map: &'a Map,
    limit: impl Fn(&StorageDaemon) -> Duration + Sync,
) -> Vec<(&'a StorageDaemon, Option<u64>)> {
    let ask = |daemon: &'a StorageDaemon| {
        let answer = session.query_daemon(daemon.id, &question(), limit(daemon));
        (daemon, answer.and_then(|answer| writes_in(&answer)).ok())
    };
    thread::scope(|scope| {
        let up = map.daemons.iter().filter(|daemon| daemon.is_up());
        let askers = Vec::from_iter(up.map(|daemon| scope.spawn(|| ask(daemon))));
        askers.into_iter().map(|asker| asker.join().expect("asking does not panic")).collect()
    })
}

/// Notes the tally of every daemon that is up, under a `key` that nobody else writes. It fails if
/// one is silent or has gone back.
pub(super) fn note(session: &Session, map: &Map, key: &str) -> Result<()> {
    let (before, gates) = (Noted::read(session)?, gates::read(session)?);
    let mut after = before.0.clone();
    for (daemon, writes) in ask_all(session, map, |_| ANSWER_LIMIT) {
        let (id, since) = (daemon.id, gates::runs_since(daemon, &gates));
        let writes = writes.with_context(|| format!("osd.{id} does not answer"))?;
        ensure!(!before.has_forgotten(id, since, writes), "osd.{id} has forgotten writes");
        let tally = Tally { up_from: daemon.up_from, writes };
        after.entry(id).and_modify(|old| *old = tally.max(*old)).or_insert(tally);
    }
    if after == before.0 { Ok(()) } else { TALLIES.put(session, key, &after) }
}
