//! The ledger: the store's record of queries, links and tokens, from which etcd can be rebuilt.
//!
//! A node first commits a change to etcd, then puts an [`Entry`] for it in the store, and only then tells anybody.
//! It has one put under way, and the next *round* takes all that came meanwhile, audit entries too. A slow store
//! gets fewer and larger rounds ([`pace`]). Every few seconds a node merges its rounds into one object, and the
//! [`Keeper`] of the first node merges those in turn.
//!
//! Entering an entry in etcd again is always harmless: it does nothing if etcd knows as much or more. So no
//! entry needs to be entered exactly once. An entry leaves the ledger only when a later one replaces it, or
//! when its subject expires, and never because etcd lacks the subject. One that the store damages or loses is
//! [stored again](mending) from etcd.

mod compaction;
mod copying;
mod entry;
mod index;
mod keeper;
mod mending;
mod misses;
mod objects;
mod pace;
mod rounds;
mod shares;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use contrail_api::{ApiError, AuditEntry, ErrorCode};
use contrail_peers::PeerId;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use object_store::ObjectStore;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

pub(crate) use self::entry::{Entry, Stage, Summary, sound_lines};
pub(crate) use self::keeper::Keeper;
#[cfg(test)]
pub(crate) use self::keeper::Survey;
use self::misses::Misses;
use self::objects::{Name, Objects};
use self::pace::{Pace, REPEATS_MAX};
use self::rounds::StoredRound;
use self::shares::Shares;
use crate::queries::unix_milliseconds;
use crate::stored::unavailable;

/// Further entries go in another round.
const ROUND_BYTES: usize = 1 << 20;
const RETRY_PAUSE: Duration = Duration::from_millis(500);
/// How long a request waits for a store that answers other calls, but does not take the round.
const STORE_PATIENCE: Duration = Duration::from_secs(8);

/// This node's way into the ledger.
pub(crate) struct Ledger {
    objects: Objects,
    process: PeerId,
    queue: Mutex<Queue>,
    pace: Mutex<Pace>,
    progress: watch::Sender<Progress>,
    shares: Shares,
    misses: Misses,
}

/// The number of the round that holds an entry. Rounds are stored in the order of their numbers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Ticket(u64);

#[derive(Default)]
struct Queue {
    waiting: VecDeque<Round>,
    newest: Ticket,
    /// Later rounds hold only audit entries that nobody waits for yet.
    due: Ticket,
    /// When the put that is under way began, or the rest after it.
    writing_since: Option<Instant>,
    /// The rounds that are in the store and not merged yet, the oldest first.
    stored: Vec<StoredRound>,
}

#[derive(Default)]
struct Round {
    ticket: Ticket,
    entry_lines: Vec<u8>,
    audit_lines: Vec<u8>,
}

#[derive(Clone, Copy, Default)]
struct Progress {
    stored: Ticket,
    is_store_away: bool,
    /// Whether the latest put was refused for a lack of room.
    is_store_full: bool,
}

impl Ledger {
    pub(crate) fn new(store: Arc<dyn ObjectStore>, process: PeerId) -> Arc<Ledger> {
        let (queue, pace, progress, shares, misses) = Default::default();
        Arc::new(Ledger { objects: Objects(store), process, queue, pace, progress, shares, misses })
    }

    /// Returns once the store has the entry. After an error the node goes on trying, as for [`Ledger::add`].
    pub(crate) async fn store(self: &Arc<Self>, entry: &Entry) -> Result<(), ApiError> {
        self.until_stored(self.add(entry)).await
    }

    /// Begins to store the entry, and keeps trying for as long as this process lives.
    pub(crate) fn add(self: &Arc<Self>, entry: &Entry) -> Ticket {
        let line = entry.line();
        let ticket = self.append(|round| round.entry_lines.extend(line));
        self.make_due(ticket);
        ticket
    }

    /// Like [`Ledger::add`], for an entry that takes room of its payer's share.
    pub(crate) fn add_and_charge(self: &Arc<Self>, entry: &Entry) -> Ticket {
        let Summary { payer, request, .. } = entry.summary();
        payer.into_iter().for_each(|user| self.shares.charge(user, entry));
        request.into_iter().for_each(|(key, _)| self.misses.saved_keys.insert(key, ()));
        self.add(entry)
    }

    /// The entry goes with the next round that something else begins.
    pub(crate) fn add_audit_entry(&self, entry: &AuditEntry) -> Ticket {
        let line = entry::audit_line(entry);
        self.append(|round| round.audit_lines.extend(line))
    }

    /// Begins to store all that has been added.
    pub(crate) fn flush(self: &Arc<Self>) -> Ticket {
        let newest = self.queue.lock().unwrap().newest;
        self.make_due(newest);
        newest
    }

    /// Fails as soon as the store is known to be away or full.
    pub(crate) async fn until_stored(self: &Arc<Self>, ticket: Ticket) -> Result<(), ApiError> {
        self.make_due(ticket);
        let mut progress = self.progress.subscribe();
        let wait = progress.wait_for(|now| now.stored >= ticket || now.check().is_err());
        match timeout(STORE_PATIENCE, wait).await {
            Ok(Ok(now)) if now.stored >= ticket => Ok(()),
            Ok(Ok(now)) => now.check(),
            _ => Err(store_takes_no_writes()),
        }
    }

    /// For a request that has to read the ledger.
    async fn unless_store_is_away<T>(
        &self,
        work: impl Future<Output = Result<T, ApiError>>,
    ) -> Result<T, ApiError> {
        let mut progress = self.progress.subscribe();
        tokio::select! {
            outcome = work => outcome,
            _ = progress.wait_for(|now| now.is_store_away) => Err(store_is_away()),
        }
    }

    /// Call it before a change that can be refused, so that entries do not pile up while the store is away.
    pub(crate) fn check_store(&self) -> Result<(), ApiError> {
        let writing_since = self.queue.lock().unwrap().writing_since;
        self.progress.borrow().check()?;
        let is_overdue = writing_since.is_some_and(|since| since.elapsed() > STORE_PATIENCE);
        if is_overdue { Err(store_takes_no_writes()) } else { Ok(()) }
    }

    /// An error if the user's entries have filled their share of the store.
    pub(crate) fn check_share(&self, user: &str) -> Result<(), ApiError> {
        self.shares.check(user)
    }

    pub(crate) fn set_store_is_away(&self, is_away: bool) {
        self.progress.send_modify(|progress| progress.is_store_away = is_away);
    }

    /// Makes all entries of these subjects void. Call it before they are removed from etcd, or they come back.
    pub(crate) async fn expire(&self, subjects: Vec<String>) -> Result<(), ApiError> {
        let unix_seconds = unix_milliseconds() / 1000;
        let tombstone = |subject| Entry::Tombstone { subject, unix_seconds };
        self.put_apart(subjects.into_iter().map(tombstone).collect()).await
    }

    /// Stores the entries in an object of their own, and in no round.
    async fn put_apart(&self, entries: Vec<Entry>) -> Result<(), ApiError> {
        let text = Vec::from_iter(entries.iter().flat_map(Entry::line));
        if text.is_empty() { Ok(()) } else { self.objects.put(&Name::new(), text.into()).await }
    }

    fn append(&self, extend: impl FnOnce(&mut Round)) -> Ticket {
        let Queue { waiting, newest, .. } = &mut *self.queue.lock().unwrap();
        let is_full = |last: &Round| last.entry_lines.len() + last.audit_lines.len() >= ROUND_BYTES;
        if waiting.back().is_none_or(is_full) {
            newest.0 += 1;
            waiting.push_back(Round { ticket: *newest, ..Round::default() });
        }
        extend(waiting.back_mut().expect("there is one with room"));
        *newest
    }

    fn make_due(self: &Arc<Self>, ticket: Ticket) {
        let mut queue = self.queue.lock().unwrap();
        queue.due = queue.due.max(ticket);
        if queue.writing_since.is_none()
            && let Some(round) = queue.take_due()
        {
            tokio::spawn(self.clone().write_rounds(round));
        }
    }

    async fn write_rounds(self: Arc<Self>, first: Round) {
        let mut next = Some(first);
        while let Some(Round { ticket, entry_lines, audit_lines }) = next {
            let text = [&entry_lines[..], &audit_lines].concat();
            let (names, rest) = self.put_round(text.into()).await;
            {
                let mut queue = self.queue.lock().unwrap();
                queue.stored.push(StoredRound { names, entry_lines: entry_lines.into() });
                queue.writing_since = Some(Instant::now());
                self.progress.send_modify(|now| (now.stored, now.is_store_full) = (ticket, false));
            }
            if !rest.is_zero() {
                sleep(rest).await;
            }
            next = self.queue.lock().unwrap().take_due();
        }
    }

    /// Returns once some put has succeeded, with the name of each that may have, and the rest that is to follow.
    async fn put_round(&self, text: Bytes) -> (Vec<Name>, Duration) {
        let put_until_done = async |name: Name, earlier_puts: u32| {
            let began = Instant::now();
            while let Err(error) = self.objects.put(&name, text.clone()).await {
                tracing::warn!(%error, "cannot store a round of the ledger yet");
                let is_full = error.code == ErrorCode::StoreFull;
                self.progress.send_modify(|progress| progress.is_store_full = is_full);
                sleep(RETRY_PAUSE).await;
            }
            self.pace.lock().unwrap().note_success(began.elapsed(), earlier_puts)
        };
        let (mut names, mut puts, mut repeats) = (Vec::new(), FuturesUnordered::new(), 0);
        loop {
            let name = Name::of_round(self.process);
            names.push(name.clone());
            puts.push(put_until_done(name, repeats));
            let wait = self.pace.lock().unwrap().wait_before_repeat(repeats);
            tokio::select! {
                biased;
                Some(rest) = puts.next() => return (names, rest),
                () = sleep(wait), if repeats < REPEATS_MAX => {}
            }
            self.pace.lock().unwrap().pay_for_repeat();
            repeats += 1;
        }
    }
}

impl Progress {
    fn check(&self) -> Result<(), ApiError> {
        if self.is_store_away {
            Err(store_is_away())
        } else if self.is_store_full {
            let reason = "the store is full, and refuses to record this request; an operator must give it room";
            Err(ApiError::new(ErrorCode::StoreFull, reason))
        } else {
            Ok(())
        }
    }
}

impl Queue {
    /// Whoever gets a round must write it, and then ask again.
    fn take_due(&mut self) -> Option<Round> {
        let round = self.waiting.pop_front_if(|round| round.ticket <= self.due);
        self.writing_since = round.is_some().then(Instant::now);
        round
    }
}

fn store_is_away() -> ApiError {
    unavailable("this node cannot reach the store")
}

fn store_takes_no_writes() -> ApiError {
    unavailable("the store does not take this node's writes; the node's log says why")
}
