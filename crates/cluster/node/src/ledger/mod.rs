//! The ledger: a copy in the store of the queries, links and tokens that etcd holds, so that
//! they outlast an etcd whose every disk goes back.
//!
//! No reply may wait for the store. So once etcd has a change, and before it is acknowledged, its
//! [`Entry`] goes to the node's disk. Within seconds the [`Keeper`] moves it to the store.
//!
//! Entering an entry in etcd again is always harmless: it does nothing if etcd knows as much or more. So no
//! entry needs to be entered exactly once. An entry leaves the ledger only when a later one replaces it, or
//! when its subject expires, and never because etcd lacks the subject.

mod compaction;
mod entry;
mod gate;
mod index;
mod keeper;
mod objects;
mod shares;

use std::collections::VecDeque;
use std::io;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use contrail_api::ApiError;
use moka::sync::Cache;
use object_store::ObjectStore;
use tokio::time::timeout;

pub(crate) use self::entry::{Entry, Stage, Summary};
pub(crate) use self::gate::is_open;
pub(crate) use self::keeper::Keeper;
#[cfg(test)]
pub(crate) use self::keeper::Survey;
use self::objects::{Name, Objects};
use self::shares::Shares;
use crate::access::REMEMBERED_MAX;
use crate::queries::unix_milliseconds;
use crate::spool::{RoundId, Spool, line_of};
use crate::stored::encode;

/// A round is one object.
const ROUND_BYTES: usize = 256 << 10;
/// These reach the store even if the disk fails. Further ones wait on the disk alone.
const ROUNDS_IN_MEMORY_MAX: usize = 16;
/// Beyond this the oldest round is given up, since so many later queries have expired its own.
const WAITING_ROUNDS_MAX: usize = 4096;
/// A round's ID is its Unix time in milliseconds, followed by these.
const RANDOM_BITS: u32 = 20;
const DISK_PATIENCE: Duration = Duration::from_secs(30);

/// This node's entries, on their way to the store.
pub(crate) struct Ledger {
    objects: Objects,
    spool: Spool,
    rounds: Mutex<Rounds>,
    shares: Shares,
    /// The hashes of the entries that repeated requests have added.
    repeats: Cache<blake3::Hash, ()>,
}

#[derive(Default)]
struct Rounds {
    open: Option<(RoundId, Vec<u8>)>,
    /// The oldest first.
    closed: VecDeque<Round>,
}

#[derive(Clone)]
struct Round {
    id: RoundId,
    /// `None` if only the disk has it.
    text: Option<Bytes>,
}

impl Ledger {
    pub(crate) fn open(store: Arc<dyn ObjectStore>, folder: PathBuf) -> Ledger {
        let (spool, mut inherited) = Spool::open(folder);
        inherited.sort();
        let closed = inherited.into_iter().map(|id| Round { id, text: None }).collect();
        Ledger {
            objects: Objects(store),
            spool,
            rounds: Mutex::new(Rounds { open: None, closed }),
            shares: Shares::default(),
            repeats: Cache::new(REMEMBERED_MAX),
        }
    }

    /// Returns once the entry would outlive this process.
    pub(crate) async fn add(&self, entry: Entry) {
        self.append(&encode(&entry));
        self.spool.confirm().await;
    }

    /// For a repeated request, since the first may have ended between its commit and its entry.
    pub(crate) async fn add_once(&self, entry: Entry) {
        if self.repeats.entry(blake3::hash(&encode(&entry))).or_default().is_fresh() {
            self.add(entry).await;
        }
    }

    /// Makes all entries of these subjects void. Call it before they are removed from etcd, or they come back.
    pub(crate) async fn expire(&self, subjects: Vec<String>) -> Result<(), ApiError> {
        let unix_seconds = unix_milliseconds() / 1000;
        let tombstone = |subject| Entry::Tombstone { subject, unix_seconds }.line();
        let text = Vec::from_iter(subjects.into_iter().flat_map(tombstone));
        if text.is_empty() { Ok(()) } else { self.objects.put(&Name::new(), text.into()).await }
    }

    fn append(&self, json: &[u8]) {
        let rounds = &mut *self.rounds.lock().unwrap();
        // By their times, so that queries come back in about the order in which they are to expire.
        let new_id = || {
            RoundId(unix_milliseconds() << RANDOM_BITS | rand::random_range(0..1 << RANDOM_BITS))
        };
        let (id, text) = rounds.open.get_or_insert_with(|| (new_id(), Vec::new()));
        self.spool.append(*id, json);
        text.extend(line_of(json));
        if text.len() >= ROUND_BYTES {
            self.close(rounds);
        }
    }

    fn close(&self, Rounds { open, closed }: &mut Rounds) {
        let Some((id, text)) = open.take() else { return };
        let in_memory = closed.iter().filter(|round| round.text.is_some()).count();
        closed
            .push_back(Round { id, text: (in_memory < ROUNDS_IN_MEMORY_MAX).then(|| text.into()) });
        let surplus = closed.len().saturating_sub(WAITING_ROUNDS_MAX);
        closed.drain(..surplus).for_each(|oldest| self.spool.remove(oldest.id));
    }

    /// The oldest few. The open round goes on filling for as long as others wait.
    fn next_rounds(&self, count: usize) -> Vec<Round> {
        let rounds = &mut *self.rounds.lock().unwrap();
        if rounds.closed.is_empty() {
            self.close(rounds);
        }
        rounds.closed.iter().take(count).cloned().collect()
    }

    fn is_behind(&self) -> bool {
        !self.rounds.lock().unwrap().closed.is_empty()
    }

    fn all_rounds(&self) -> Vec<Round> {
        let Rounds { open, closed } = &*self.rounds.lock().unwrap();
        let open = open.clone().map(|(id, text)| Round { id, text: Some(text.into()) });
        closed.iter().cloned().chain(open).collect()
    }

    async fn text_of(&self, round: &Round) -> io::Result<Bytes> {
        if let Some(text) = &round.text {
            return Ok(text.clone());
        }
        self.spool.confirm().await;
        Ok(timeout(DISK_PATIENCE, self.spool.read(round.id)).await??.into())
    }

    /// Its file stays.
    fn pass_over(&self, id: RoundId) {
        self.rounds.lock().unwrap().closed.retain(|round| round.id != id);
    }

    fn remove(&self, id: RoundId) {
        self.pass_over(id);
        self.spool.remove(id);
    }

    /// For entries that must wait for the store, and so should outlive a loss of power too.
    fn sync_newest(&self) {
        let Rounds { open, closed } = &*self.rounds.lock().unwrap();
        let newest = [closed.back().map(|round| round.id), open.as_ref().map(|(id, _)| *id)];
        newest.into_iter().flatten().for_each(|id| self.spool.sync(id));
    }
}
