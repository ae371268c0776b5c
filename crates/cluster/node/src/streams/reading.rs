//! A node's knowledge of the streams that its queries read.
//!
//! From the first query about a run until a minute after the last, the node keeps the run's record up to date, and
//! is listed among its *readers*. That tells the follower to publish at once, and which roots must be kept.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use contrail_engine::{Failure, StreamId, StreamView, Streams};
use contrail_etcd::{Error, Lease};
use contrail_machine::InstructionCount;
use contrail_recording::RecordingId;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};

use super::ledger::Seen;
use super::record::Record;
use super::{HOLD_LIFE, StreamRegistry};

/// The queries of an incident come within this long of one another.
const READING_LASTS: Duration = Duration::from_secs(60);
/// A node hears of each change at once. These are for a watch that has stalled.
const POLL_INTERVAL: Duration = Duration::from_secs(2);
const POLL_INTERVAL_WHILE_AWAITED: Duration = Duration::from_millis(200);
/// A reader's key is written at most this often, unless it has lost its lease.
const REGISTRATION_INTERVAL: Duration = Duration::from_secs(3);
/// While the tip stands still, a query asks this often whether its length is still to be linked.
const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_secs(2);
/// A tip that stands still for this long is not waited for. A successor publishes in less.
const STANDSTILL_MAX: Duration = Duration::from_secs(30);
/// However it moves. A follower that keeps being set back must not hold a query for ever.
const WAIT_MAX: Duration = Duration::from_secs(300);

#[derive(Debug, Default)]
pub(super) struct Readings(Mutex<HashMap<StreamId, Arc<Reading>>>);

#[derive(Debug)]
struct Reading {
    /// Its receivers are the queries that wait.
    newest: watch::Sender<Arc<Seen<Record>>>,
    /// The earlier records that queries may hold, the oldest first.
    earlier: Mutex<Vec<Weak<Seen<Record>>>>,
    used_at: Mutex<Instant>,
    has_waiter: Notify,
}

/// What this node has told etcd about one stream.
struct Registration {
    lease: Lease,
    /// The revision, and when it was written.
    written: Option<(i64, Instant)>,
}

/// The engine's way to the registry.
pub(crate) struct StreamReader(pub(crate) Arc<StreamRegistry>);

#[async_trait::async_trait]
impl Streams for StreamReader {
    async fn view(
        &self,
        id: StreamId,
        end: InstructionCount,
    ) -> Result<Option<StreamView>, Failure> {
        let known = self.0.readings.touch(id).map(|reading| reading.newest.borrow().clone());
        let revision = known.as_ref().map(|seen| seen.revision);
        let seen = match known {
            Some(known) if linked_until(&known) >= end => known,
            _ => match self.0.ledger.record(id).await {
                Ok(seen) if seen.value.is_none() && !self.0.followed.contains(&id.policy) => {
                    return Ok(None);
                }
                Ok(seen) => {
                    let reading = self.0.reading(id, &seen);
                    reading.update(seen, revision);
                    reading.newest.borrow().clone()
                }
                Err(error) => known.ok_or_else(|| unavailable(error))?,
            },
        };
        let record = seen.value.as_ref();
        Ok(Some(StreamView {
            root: record.filter(|it| it.is_of_this_format()).and_then(|it| it.tip.root().cloned()),
            generation: record.map_or(0, |record| record.generation),
            revision: seen.revision,
            can_grow: can_grow(&seen),
            hold: seen,
        }))
    }

    async fn await_tip(&self, id: StreamId, length: RecordingId, end: InstructionCount) {
        let Some(reading) = self.0.readings.touch(id) else { return };
        let mut records = reading.newest.subscribe();
        reading.has_waiter.notify_one();
        let (began_at, mut moved_at, mut is_announced) = (Instant::now(), Instant::now(), false);
        while moved_at.elapsed() < STANDSTILL_MAX && began_at.elapsed() < WAIT_MAX {
            let is_settled = |seen: &Seen<Record>| linked_until(seen) >= end || !can_grow(seen);
            if is_settled(&records.borrow_and_update()) {
                return;
            }
            if !is_announced {
                match self.0.announce_end(length, id).await {
                    Ok(true) => is_announced = true,
                    Ok(false) => return,
                    Err(error) => tracing::info!(%error, "cannot ask for a length to be linked"),
                }
            }
            match timeout(ANNOUNCEMENT_INTERVAL, records.changed()).await {
                Ok(_) => moved_at = Instant::now(),
                Err(_) => is_announced = false,
            }
        }
        tracing::info!(stream = %id, "a query waits no longer for the follower");
    }

    async fn report_unreadable(&self, id: StreamId, view: &StreamView) -> Result<(), Failure> {
        let seen = self.0.ledger.discard_if_damaged(id, view).await.map_err(unavailable)?;
        self.0.reading(id, &seen).update(seen, Some(view.revision));
        Ok(())
    }
}

impl Readings {
    fn touch(&self, id: StreamId) -> Option<Arc<Reading>> {
        let readings = self.0.lock().unwrap();
        let reading = readings.get(&id)?;
        *reading.used_at.lock().unwrap() = Instant::now();
        Some(reading.clone())
    }

    /// The streams whose tips this node's queries are waiting for.
    pub(super) fn awaited(&self) -> Vec<StreamId> {
        let readings = self.0.lock().unwrap();
        let awaited = readings.iter().filter(|(_, reading)| reading.newest.receiver_count() > 0);
        awaited.map(|(&id, _)| id).collect()
    }

    /// Whether the reading has ended, since no query has needed it for a while.
    fn end_if_unused(&self, id: StreamId, reading: &Reading) -> bool {
        let mut readings = self.0.lock().unwrap();
        let is_unused = reading.used_at.lock().unwrap().elapsed() >= READING_LASTS
            && reading.earlier.lock().unwrap().is_empty()
            && Arc::strong_count(&reading.newest.borrow()) == 1;
        is_unused && readings.remove(&id).is_some()
    }
}

impl StreamRegistry {
    /// One that begins now starts from `seen`.
    fn reading(self: &Arc<Self>, id: StreamId, seen: &Seen<Record>) -> Arc<Reading> {
        let mut readings = self.readings.0.lock().unwrap();
        if let Some(reading) = readings.get(&id) {
            return reading.clone();
        }
        let reading = Arc::new(Reading {
            newest: watch::Sender::new(Arc::new(seen.clone())),
            earlier: Mutex::default(),
            used_at: Mutex::new(Instant::now()),
            has_waiter: Notify::new(),
        });
        readings.insert(id, reading.clone());
        tokio::spawn(self.clone().keep_reading(id, reading.clone()));
        reading
    }

    async fn keep_reading(self: Arc<Self>, id: StreamId, reading: Arc<Reading>) {
        let (mut registration, mut changes) = (None, self.changes.listen(&self.ledger.etcd, id));
        while !self.readings.end_if_unused(id, &reading) {
            // Without etcd, the last record serves. A query that finds its objects gone is planned again.
            _ = self.register(id, reading.oldest_held(), &mut registration).await;
            let is_awaited = reading.newest.receiver_count() > 0;
            let revision = reading.newest.borrow().revision;
            tokio::select! {
                () = sleep(if is_awaited { POLL_INTERVAL_WHILE_AWAITED } else { POLL_INTERVAL }) => {}
                () = reading.has_waiter.notified() => {}
                () = changes.change_after(revision) => {}
            }
            let revision = reading.newest.borrow().revision;
            if let Ok(seen) = self.ledger.record(id).await {
                reading.update(seen, Some(revision));
            }
        }
    }

    async fn register(
        &self,
        id: StreamId,
        revision: i64,
        registration: &mut Option<Registration>,
    ) -> Result<(), Error> {
        registration.take_if(|last| last.lease.has_expired());
        let Registration { lease, written } = match registration {
            Some(registration) => registration,
            None => {
                let lease = Lease::hold(&self.ledger.etcd, HOLD_LIFE).await?;
                registration.insert(Registration { lease, written: None })
            }
        };
        if written
            .is_none_or(|(last, at)| last != revision && at.elapsed() >= REGISTRATION_INTERVAL)
        {
            self.ledger.set_reader(id, self.me, lease, revision).await?;
            *written = Some((revision, Instant::now()));
        }
        Ok(())
    }
}

impl Reading {
    /// A record that has been deleted, or restored from a backup, has a lower revision. That is believed only if the
    /// newest is still the one that was `known` when the read began.
    fn update(&self, seen: Seen<Record>, known: Option<i64>) {
        let mut earlier = self.earlier.lock().unwrap();
        self.newest.send_if_modified(|newest| {
            let is_new = seen.revision > newest.revision
                || (seen.revision < newest.revision && known == Some(newest.revision));
            if is_new {
                earlier.push(Arc::downgrade(&std::mem::replace(newest, Arc::new(seen))));
            }
            is_new
        });
    }

    fn oldest_held(&self) -> i64 {
        let mut earlier = self.earlier.lock().unwrap();
        earlier.retain(|seen| seen.strong_count() > 0);
        let held = earlier.iter().filter_map(Weak::upgrade).map(|seen| seen.revision);
        held.fold(self.newest.borrow().revision, i64::min)
    }
}

fn unavailable(error: Error) -> Failure {
    Failure::Unavailable(error.to_string())
}

fn linked_until(seen: &Seen<Record>) -> InstructionCount {
    let record = seen.value.as_ref().filter(|record| record.is_of_this_format());
    record.map_or(InstructionCount(0), |record| record.tip.span().end)
}

fn can_grow(seen: &Seen<Record>) -> bool {
    seen.value.as_ref().is_none_or(|record| record.can_grow() && !record.is_of_later_format())
}
