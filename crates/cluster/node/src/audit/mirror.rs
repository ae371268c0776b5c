//! Keeps a copy in etcd of the entries that wait for the store, so that they outlive this machine.
//!
//! A response waits for its entry's commit. These things keep that cheap:
//!
//! - The commit begins as soon as the request's recording is known, and runs beside the work. A quick
//!   query needs a commit anyway, so its entry waits for that, and the two are one.
//! - A node has one commit under way at a time, and the next takes all entries that came meanwhile.
//! - Within a *generation*, equal requests share one entry. Once a user has used up an allowance,
//!   all requests for one route and one recording count as equal. Their number is written
//!   only if the node's disk has not taken it.
//!
//! A generation ends with each round of storing, but not while the store is behind. So an outage of
//! the store cannot fill etcd. `journal/audit-entries-outlive-their-machine.md` has the options.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::Mutex;

use contrail_api::{ApiError, AuditEntry, AuditedAction};
use contrail_etcd::{Compare, CompareOp, DeleteOptions, Etcd, GetOptions, Txn, TxnOp};
use contrail_peers::PeerId;
use tokio::sync::{Notify, watch};

use super::{by_route, to_json};
use crate::group_commit::{Applied, Change, Group};
use crate::stored::{decode, encode, unavailable};

/// `PROCESS/GENERATION/BATCH/NODE` holds a list of entries.
const PREFIX: &str = "/contrail/audit/unstored/";
/// The status of a mirrored entry, whose response may not exist yet. HTTP calls it "Processing".
const OUTCOME_UNKNOWN: u16 = 102;
/// A user's allowance in one generation. It holds about 80 requests in full.
const DETAILED_BYTES_MAX: usize = 32 << 10;
/// Past this many bytes in one generation, a user's requests for further recordings are refused.
const USER_BYTES_MAX: usize = 512 << 10;
/// Well below etcd's limit on a request, which is 1.5 MiB.
const BATCH_BYTES_MAX: usize = 256 << 10;
const BATCHES_PER_READ: i64 = 64;

pub(super) struct Mirror {
    etcd: Etcd,
    process: Process,
    state: Mutex<State>,
    has_batches: Notify,
}

/// One run of a node, from its start to its end.
#[derive(Clone)]
pub(crate) struct Process {
    pub(crate) id: PeerId,
    pub(crate) node: String,
}

/// The entries that a process left in etcd.
pub(super) struct Leftovers {
    pub(super) entries: Vec<AuditEntry>,
    /// Deletes them, unless the process has written more since.
    deletion: Txn,
}

/// Equal for entries that differ only in their time and their response.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct Fingerprint(blake3::Hash);

#[derive(Default)]
struct State {
    generation: u64,
    /// These three cover the current generation only.
    commits: HashMap<Fingerprint, Commit>,
    counts: HashMap<Fingerprint, u32>,
    bytes_by_user: HashMap<String, usize>,
    queue: VecDeque<Batch>,
    /// The generation in which the latest commit ended, unless etcd has been cleared of it since.
    last_written: Option<u64>,
}

#[derive(Default)]
struct Batch {
    generation: u64,
    entries: Vec<AuditEntry>,
    bytes: usize,
    changes: Group,
    /// Until then it waits for more, unless a later batch is due.
    is_due: bool,
    outcome: watch::Sender<Outcome>,
}

/// `None` until etcd has answered.
type Outcome = Option<Result<(), ApiError>>;
type Commit = watch::Receiver<Outcome>;

impl Mirror {
    pub(super) fn new(etcd: Etcd, process: Process) -> Mirror {
        Mirror { etcd, process, state: Mutex::default(), has_batches: Notify::new() }
    }

    /// Adds the entry to the next commit, if the user's allowance has room.
    pub(super) fn announce(&self, entry: AuditEntry) {
        self.enqueue(entry, DETAILED_BYTES_MAX);
    }

    /// Has all that is queued committed.
    pub(super) fn flush(&self) {
        if let Some(last) = self.state.lock().unwrap().queue.back_mut() {
            last.is_due = true;
            self.has_batches.notify_one();
        }
    }

    pub(super) async fn commit_with(&self, change: Change) -> Applied {
        let applied = {
            let mut state = self.state.lock().unwrap();
            state.open_batch(|batch| batch.changes.has_room_for(&change)).changes.add(change)
        };
        self.flush();
        applied.await.unwrap_or_else(|_| Err(unavailable("this node is stopping")))
    }

    /// Notes one more request like `entry`. Unless the disk has it, the next commit says how many there were.
    pub(super) fn count(&self, entry: &AuditEntry, is_spooled: bool) {
        if self.enqueue(entry.clone(), DETAILED_BYTES_MAX).is_none() {
            return;
        }
        let mut state = self.state.lock().unwrap();
        let count =
            *state.counts.entry(Fingerprint::of(entry)).and_modify(|it| *it += 1).or_insert(1);
        drop(state);
        if !is_spooled {
            self.enqueue(AuditEntry { count, ..entry.clone() }, DETAILED_BYTES_MAX);
        }
    }

    /// Returns once etcd has the entry, or one that names `route` in place of the exact request.
    pub(super) async fn secure(&self, mut entry: AuditEntry, route: &str) -> Result<(), ApiError> {
        let commit = self.enqueue(entry.clone(), DETAILED_BYTES_MAX).or_else(|| {
            entry.action = by_route(entry.action, route);
            self.enqueue(entry, USER_BYTES_MAX)
        });
        let mut commit =
            commit.ok_or_else(|| unavailable("too many of your requests await the audit log"))?;
        if commit.borrow().is_none() {
            self.flush();
        }
        let outcome = commit.wait_for(Option::is_some).await;
        let outcome = outcome.ok().and_then(|outcome| outcome.clone());
        outcome.unwrap_or_else(|| Err(unavailable("this node is stopping")))
    }

    /// Never returns.
    pub(super) async fn keep_committing(&self) {
        let Process { id, node } = &self.process;
        for number in 0_u64.. {
            let batch = self.next_batch().await;
            let key = format!("{}/{number:016x}/{node}", generation_key(*id, batch.generation));
            let has_entries = !batch.entries.is_empty();
            let put = has_entries.then(|| TxnOp::put(key, encode(&batch.entries), None));
            let outcome = batch.changes.commit(&self.etcd, put).await;
            let mut state = self.state.lock().unwrap();
            if has_entries {
                state.last_written = Some(state.generation);
            }
            let explain = |error| unavailable(format!("cannot write the audit log: {error}"));
            batch.outcome.send_replace(Some(outcome.map_err(explain)));
        }
    }

    pub(super) fn begin_generation(&self) {
        self.flush();
        let mut state = self.state.lock().unwrap();
        state.generation += 1;
        (state.commits, state.counts, state.bytes_by_user) = Default::default();
    }

    /// Deletes all generations but the current one. The store must have their entries.
    pub(super) async fn delete_past_generations(&self) -> Result<(), ApiError> {
        let current = {
            let state = self.state.lock().unwrap();
            state.last_written.map(|_| state.generation)
        };
        let Some(current) = current else { return Ok(()) };
        let past = DeleteOptions::new().with_range(generation_key(self.process.id, current));
        let delete = TxnOp::delete(process_prefix(self.process.id), Some(past));
        self.etcd.txn(Txn::new().and_then([delete])).await.map_err(unavailable)?;
        self.state.lock().unwrap().last_written.take_if(|generation| *generation < current);
        Ok(())
    }

    /// The other processes that have entries in etcd, whether they still run or not.
    pub(super) async fn other_processes(&self) -> Result<Vec<Process>, ApiError> {
        let keys = self.etcd.range(PREFIX, GetOptions::new().with_prefix().with_keys_only()).await;
        let keys = keys.map_err(unavailable)?.take_kvs();
        let processes = keys.iter().filter_map(|found| Process::of_key(found.key()));
        let others = processes.filter(|process| process.id != self.process.id);
        let by_id = BTreeMap::from_iter(others.map(|process| (process.id.0, process)));
        Ok(by_id.into_values().collect())
    }

    /// A damaged batch is reported and left out, so that it does not hold the others back.
    pub(super) async fn leftovers_of(&self, process: PeerId) -> Result<Leftovers, ApiError> {
        let prefix = process_prefix(process);
        let batches = self.etcd.list_in_pages(&prefix, BATCHES_PER_READ).await;
        let (mut entries, mut revision) = (Vec::new(), 0);
        for batch in batches.map_err(unavailable)? {
            revision = revision.max(batch.mod_revision());
            match decode::<Vec<AuditEntry>>(&batch) {
                Ok(batch) => entries.extend(batch),
                Err(error) => tracing::error!(%error, "some audit entries of a lost node are lost"),
            }
        }
        let unchanged = Compare::mod_revision(&*prefix, CompareOp::Less, revision + 1);
        let delete = TxnOp::delete(prefix, Some(DeleteOptions::new().with_prefix()));
        let deletion = Txn::new().when([unchanged.with_prefix()]).and_then([delete]);
        Ok(Leftovers { entries: with_last_counts(entries), deletion })
    }

    pub(super) async fn delete(&self, leftovers: Leftovers) -> Result<(), ApiError> {
        self.etcd.txn(leftovers.deletion).await.map(drop).map_err(unavailable)
    }

    /// The commit of this entry or of an equal one. `None` if the user would pass `user_bytes_max`.
    fn enqueue(&self, mut entry: AuditEntry, user_bytes_max: usize) -> Option<Commit> {
        entry.action.status = OUTCOME_UNKNOWN;
        let (fingerprint, bytes) = (Fingerprint::of(&entry), to_json(&entry).len());
        let state = &mut *self.state.lock().unwrap();
        let has_failed = |commit: &Commit| matches!(*commit.borrow(), Some(Err(_)));
        let equal = state.commits.get(&fingerprint).filter(|_| entry.count == 1);
        if let Some(commit) = equal.filter(|commit| !has_failed(commit)) {
            return Some(commit.clone());
        }
        let user_bytes = state.bytes_by_user.entry(entry.action.user.clone()).or_default();
        if *user_bytes + bytes > user_bytes_max {
            return None;
        }
        *user_bytes += bytes;
        if entry.count == 1 {
            state.counts.remove(&fingerprint);
        }
        let batch = state.open_batch(|batch| batch.bytes < BATCH_BYTES_MAX);
        batch.entries.push(entry);
        batch.bytes += bytes;
        let commit = batch.outcome.subscribe();
        state.commits.insert(fingerprint, commit.clone());
        Some(commit)
    }

    async fn next_batch(&self) -> Batch {
        loop {
            if let Some(batch) = self.state.lock().unwrap().pop_due_batch() {
                return batch;
            }
            self.has_batches.notified().await;
        }
    }
}

impl State {
    fn pop_due_batch(&mut self) -> Option<Batch> {
        self.queue.iter().any(|batch| batch.is_due).then(|| self.queue.pop_front())?
    }

    fn open_batch(&mut self, has_room: impl Fn(&Batch) -> bool) -> &mut Batch {
        let generation = self.generation;
        let is_open = |last: &Batch| last.generation == generation && has_room(last);
        if !self.queue.back().is_some_and(is_open) {
            self.queue.push_back(Batch { generation, ..Batch::default() });
        }
        self.queue.back_mut().expect("the queue has an open batch")
    }
}

impl Process {
    fn of_key(key: &[u8]) -> Option<Process> {
        let mut parts = str::from_utf8(key).ok()?.strip_prefix(PREFIX)?.splitn(4, '/');
        let id = PeerId(u64::from_str_radix(parts.next()?, 16).ok()?);
        Some(Process { id, node: parts.nth(2)?.into() })
    }
}

impl Fingerprint {
    /// The query's ID is left out, since a submission learns it only with its response.
    pub(super) fn of(entry: &AuditEntry) -> Fingerprint {
        let AuditedAction { token, request, recording, detail, .. } = &entry.action;
        Fingerprint(blake3::hash(&to_json(&(&entry.node, token, request, recording, detail))))
    }
}

/// An entry that counts more than one request replaces the count of the latest like it.
fn with_last_counts(written: Vec<AuditEntry>) -> Vec<AuditEntry> {
    let (mut entries, mut places) = (Vec::<AuditEntry>::new(), HashMap::<_, usize>::new());
    for entry in written {
        let fingerprint = Fingerprint::of(&entry);
        if let Some(&place) = places.get(&fingerprint).filter(|_| entry.count > 1) {
            entries[place].count = entry.count.max(entries[place].count);
        } else {
            places.insert(fingerprint, entries.len());
            entries.push(entry);
        }
    }
    entries
}

fn process_prefix(process: PeerId) -> String {
    format!("{PREFIX}{process}/")
}

fn generation_key(process: PeerId, generation: u64) -> String {
    format!("{}{generation:016x}", process_prefix(process))
}
