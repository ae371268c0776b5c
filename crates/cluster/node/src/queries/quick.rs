//! Queries that are answered before they are saved.
//!
//! A narrow read of a linked graph takes about a millisecond, which is far less than owning a saved
//! query costs. So it runs first. If it soon ends with a small answer, one commit saves it as done,
//! together with that answer. One put stores it with its audit entry, and the reply has the rows. It never counts as
//! running, so it takes no lease and none of its user's share, and it stores no trace.
//!
//! A node that dies before the put has acknowledged nothing, and the client asks another.
//! `journal/quick-queries-run-first.md` has the numbers.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use contrail_answers::{Answer, INLINE_BYTES_MAX, Writer};
use contrail_api::{ApiError, QueryStatus};
use contrail_engine::{Failure, QueryId, Run};
use contrail_recording::RecordingId;
use moka::sync::Cache;
use tokio::time::timeout;

use super::attempt::Attempt;
use super::query_store::{Claims, QuerySnapshot, StoredAnswer, create_done, is_large};
use super::record::{Question, Record};
use super::submit::{NotSaved, check_key_and_recording};
use super::work::{Destination, Product, Work};
use super::{CONFLICTS_MAX, Queries, contended};
use crate::access::REMEMBERED_MAX;
use crate::stored::unavailable;

/// A lookup that takes longer is saved as running, and goes on. That costs five times as much, so
/// this is far above the wait of a lookup on a node whose door is full. Else a slow moment would feed itself.
pub(super) const QUICK_WAIT: Duration = Duration::from_secs(1);
/// A client that ignores the rows in its reply asks for them within this time.
const KEPT_IN_MEMORY_FOR: Duration = Duration::from_secs(2);
/// What a query takes in memory beside its answer, unless it has many terms.
const RECORD_BYTES: usize = 2 << 10;
/// etcd drops its history only every five minutes. A user whose quick queries have written this much
/// through one node takes the slower way for the rest of the period, which keeps that history small.
const USER_BYTES_PER_PERIOD: u64 = 4 << 20;
const PERIOD: Duration = Duration::from_secs(4);

/// What a node remembers to spare its quick queries any read of etcd.
pub(super) struct QuickMemory {
    /// They may be out of date, since the commit checks them.
    claims: Cache<RecordingId, Claims>,
    just_saved: Cache<QueryId, Arc<QuerySnapshot>>,
    bytes_by_user: Cache<String, Arc<AtomicU64>>,
}

impl QuickMemory {
    pub(super) fn new(bytes: u64) -> QuickMemory {
        let weigh = |_: &QueryId, saved: &Arc<QuerySnapshot>| {
            let terms = saved.record.job.question().map_or(0, |Question { query, .. }| {
                size_of_val(&*query.sources.terms) + size_of_val(&*query.sinks.terms)
            });
            (RECORD_BYTES + terms + saved.index.len()) as u32
        };
        let just_saved = Cache::builder().max_capacity(bytes).weigher(weigh);
        QuickMemory {
            claims: Cache::new(REMEMBERED_MAX),
            just_saved: just_saved.time_to_live(KEPT_IN_MEMORY_FOR).build(),
            bytes_by_user: Cache::builder().time_to_live(PERIOD).build(),
        }
    }

    fn bytes_of(&self, user: &str) -> Arc<AtomicU64> {
        self.bytes_by_user.get_with_by_ref(user, Arc::default)
    }
}

impl Queries {
    pub(super) fn may_be_quick(&self, record: &Record) -> bool {
        !is_large(record)
            && record.across().is_none()
            && (record.by_administrator
                || self.quick.bytes_of(&record.user).load(Relaxed) < USER_BYTES_PER_PERIOD)
    }

    /// Saves a query whose run [has ended](is_answered_quickly), and returns its status with its text.
    pub(super) async fn save_answered(
        self: &Arc<Self>,
        id: QueryId,
        running: &Record,
        question: &Question,
        run: Run,
    ) -> Result<QueryStatus, NotSaved> {
        let part_store = self.part_store(id);
        let mut writer = Writer::new(part_store.clone(), self.parts.spare_parts.clone());
        let attempt = Attempt::new(writer.answer());
        attempt.attach(run.monitor());
        let destination = Destination {
            writer: &mut writer,
            attempt: &attempt,
            size_max: (&self.parts.limits).into(),
            room: None,
            may_promise_early: false,
        };
        let work = Work::new(&self.parts.engine, id, running);
        let product = work.answer(question, run, |run| self.link_after(running, run), destination);
        let product = product.await.map_err(|stop| unavailable(stop.into_error()))?;

        let (outcome, progress) = (product.outcome(), attempt.progress());
        let mut done =
            running.ended(outcome.clone(), Some(progress.clone())).expect("it is running");
        let packed_bytes = part_store.packed_bytes();
        done.is_quick = packed_bytes == 0;
        let stored = match product {
            Product::Stored { index, .. } => Some(StoredAnswer { index, packed_bytes }),
            Product::OnDemand(_) | Product::Graph => None,
        };
        let bytes = question.query.to_json().len() + stored.as_ref().map_or(0, |it| it.index.len());
        self.quick.bytes_of(&done.user).fetch_add(bytes as u64, Relaxed);
        let revision = self.commit_done(id, &mut done, stored.as_ref()).await?;
        self.query_store.add_to_ledger(id, &done, stored.as_ref());

        self.note_acceptance(&done);
        self.note_ending(running, &done, &outcome, &progress);
        self.origins.insert(id, done.origin()).await;
        let status = with_text(done.status(id), &writer.answer());
        if let Some((revision, StoredAnswer { index, .. })) = revision.zip(stored) {
            self.quick
                .just_saved
                .insert(id, QuerySnapshot::unowned(id, done, revision, index).into());
        }
        Ok(status)
    }

    /// A query's entries, whose end may be shown since the store has it. Those of a quick query come from memory for a moment, since it is done for good.
    pub(super) async fn snapshot(&self, id: QueryId) -> Result<QuerySnapshot, ApiError> {
        let snapshot = match self.quick.just_saved.get(&id) {
            Some(saved) => QuerySnapshot::clone(&saved),
            None => self.read(id).await?,
        };
        if snapshot.record.state.has_ended() {
            self.query_store.confirm_in_ledger(&snapshot).await?;
        }
        Ok(snapshot)
    }

    /// Gives `done` the claims that hold its recording at the commit. Returns the commit's revision, if that is known.
    async fn commit_done(
        &self,
        id: QueryId,
        done: &mut Record,
        stored: Option<&StoredAnswer>,
    ) -> Result<Option<i64>, NotSaved> {
        let mut remembered = self.quick.claims.get(&done.recording());
        for _ in 0..CONFLICTS_MAX {
            let claims = match remembered.take() {
                Some(claims) => claims,
                None => {
                    let seen = self.query_store.preconditions(done).await?;
                    // etcd's client may have sent the commit twice, and have heard only of the second.
                    if seen.earlier == Some(id) {
                        return Ok(None);
                    }
                    check_key_and_recording(&seen, done)?;
                    self.quick.claims.insert(done.recording(), seen.claims.clone());
                    seen.claims
                }
            };
            done.claims.clone_from(&claims.folders);
            let change = create_done(id, done, stored, &claims);
            if let Some(revision) = self.quick_commits.commit(change).await? {
                return Ok(Some(revision));
            }
        }
        Err(contended().into())
    }
}

/// Whether the run ends within [`QUICK_WAIT`], with an answer that etcd can hold. It still gives all its text afterwards.
pub(super) async fn is_answered_quickly(run: &mut Run) -> Result<bool, Failure> {
    timeout(QUICK_WAIT, run.buffer_whole(INLINE_BYTES_MAX)).await.unwrap_or(Ok(false))
}

/// Adds the text to the status of a query that is done, if it is short.
pub(super) fn with_text(status: QueryStatus, answer: &Answer) -> QueryStatus {
    let text = status.answer.as_ref().filter(|it| !it.on_demand).and_then(|_| answer.small_text());
    QueryStatus { text: text.and_then(|text| String::from_utf8(text).ok()), ..status }
}
