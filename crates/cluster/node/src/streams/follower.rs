//! One node's following of one run: it tells the engine how far the run has come, publishes the tips, and deletes
//! what no query can read any more.
//!
//! A follower ends when another has changed the stream's record. So it writes that only when it has something to show,
//! or nothing left to do: rivals that end each other then still make progress.

use std::collections::{HashMap, HashSet};
use std::time::{Duration, Instant};

use contrail_catalog::{Catalog, Entry, UploadId};
use contrail_engine::{Advance, Failure, Goal, Halt, Stream, StreamId};
use contrail_etcd::{Lease, Txn, TxnOp};
use contrail_machine::Span;
use contrail_recording::{Ending as RunEnding, RecordingId};
use tokio::time::{sleep, timeout};

use super::adoption::is_fit_to_follow;
use super::ledger::Snapshot;
use super::lengths::span_of;
use super::needless::{self, Needless};
use super::ownership::Ownership;
use super::record::{Record, Stop};
use super::stored_tips::STORING_INTERVAL;
use super::{HOLD_LIFE, StreamRegistry};
use crate::Node;

/// How often a follower checks whether it has anything to do. That takes no request.
const TICK: Duration = Duration::from_millis(250);
/// It reads etcd when it hears of a change, and also this often while it is behind, awaited or without its key.
const LOOK_INTERVAL_WHILE_UNSETTLED: Duration = Duration::from_secs(1);
/// And otherwise this often, since nothing tells it that its run has ended or lost its start.
const LOOK_INTERVAL_MAX: Duration = Duration::from_secs(20);
/// A run that has not grown for this long needs no follower. Its next one must first list the graph's objects.
const QUIET_AFTER: Duration = Duration::from_secs(300);
/// A follower that has been behind for this long has its node compared with the others.
const BEHIND_MAX: Duration = Duration::from_secs(2);
/// After so many failures in a row, or in a store that is full, the stream pauses for this long.
const FAILURES_MAX: u32 = 4;
const PAUSE: Duration = Duration::from_secs(600);
/// A graph is damaged if its follower fails to read it twice within this long.
const MISREAD_REMEMBERED: Duration = Duration::from_secs(1800);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Ending {
    /// Another has published first, and may not know of all that this one has stored.
    Outrun,
    /// The stream needs no follower, has another, or must be begun again.
    Left,
    /// Another node may do better.
    Failed,
}

pub(super) struct Follower<'a> {
    node: &'a Node,
    id: StreamId,
    ownership: &'a mut Ownership,
    /// As this follower has found or written it. Any other change ends the follower.
    record: Record,
    revision: i64,
    written_at: Instant,
    /// The revision of the record that the store has a copy of, and when that was last tried.
    stored: Option<(i64, Instant)>,
    /// As of the last look.
    seen: Snapshot,
    /// When the last look that succeeded began.
    looked_at: Option<Instant>,
    newest: Newest,
    goal: Goal,
    grown_at: Instant,
    caught_up_at: Instant,
    needless: Needless,
    /// What its tips have made needless while it has published none. `None` once it has.
    unpublished: Option<Vec<String>>,
    pins: HashMap<RecordingId, Lease>,
}

/// The newest length of a stream's claim.
struct Newest {
    entry: Entry,
    /// False if the claim has gone on as another run.
    is_of_run: bool,
}

impl<'a> Follower<'a> {
    pub(super) async fn run(node: &'a Node, ownership: &'a mut Ownership) -> Ending {
        let (id, mut misread_at) = (ownership.id, None::<Instant>);
        let follow = async {
            while let Some((mut follower, stream)) = Follower::begin(node, ownership).await? {
                match follower.follow(stream).await {
                    // One failed read may be the fault of a loaded store, and must not cost the run its graph.
                    Err(Halt::Failed(Failure::Graph(reason)))
                        if misread_at.is_none_or(|then| then.elapsed() > MISREAD_REMEMBERED) =>
                    {
                        tracing::info!(stream = %id, reason, "reading a run's graph once more");
                        misread_at = Some(Instant::now());
                    }
                    Err(halt) => return follower.halt(halt).await,
                    Ok(()) if follower.is_outrun().await? => return Ok(Ending::Outrun),
                    Ok(()) => break,
                }
            }
            Ok(Ending::Left)
        };
        follow.await.unwrap_or_else(|error| {
            tracing::info!(stream = %id, %error, "cannot follow a run now");
            Ending::Failed
        })
    }

    /// Returns once the stream needs no follower, or has another.
    async fn follow(&mut self, mut stream: Stream) -> Result<(), Halt> {
        tracing::info!(stream = %self.id, from = self.record.tip.span().end.0, "following a run");
        let registry = &self.node.streams;
        let mut changes = registry.changes.listen(&registry.ledger.etcd, self.id);
        loop {
            tokio::select! {
                outcome = stream.advanced() => {
                    outcome?;
                    if !self.publish(&mut stream).await {
                        return Ok(());
                    }
                }
                () = changes.change_after(self.seen.revision) => {}
                () = sleep(TICK) => if !self.has_reason_to_look(&stream) { continue },
            }
            let began = Instant::now();
            let outcome = self.look(&stream).await;
            self.looked_at = outcome.is_ok().then_some(began);
            // Without etcd the work goes on.
            if outcome.is_ok_and(|goes_on| !goes_on) {
                return Ok(());
            }
        }
    }

    /// Whether [`Follower::look`] has something to do, though it has heard of no change.
    fn has_reason_to_look(&self, stream: &Stream) -> bool {
        let is_unsettled = self.goal.is_awaited
            || self.goal.span.end > self.record.tip.span().end
            || !self.ownership.holds(&self.seen)
            || !is_fit_to_follow(self.node);
        let longest = LOOK_INTERVAL_MAX.min(self.node.streams.cleaning_period / 2);
        let interval = if is_unsettled { LOOK_INTERVAL_WHILE_UNSETTLED } else { longest };
        let to_pin = self.lengths_to_pin(stream);
        self.looked_at.is_none_or(|then| then.elapsed() >= interval)
            || self.stored.is_some_and(|(revision, tried_at)| {
                revision != self.revision && tried_at.elapsed() >= STORING_INTERVAL
            })
            || to_pin != self.pins.keys().copied().collect()
            || (stream.is_at_rest() && (self.is_finished() || self.has_overdue()))
    }

    async fn is_outrun(&self) -> anyhow::Result<bool> {
        let seen = self.node.streams.ledger.record(self.id).await?;
        let is_same_graph = seen.value.is_some_and(|it| it.generation == self.record.generation);
        Ok(is_same_graph && seen.revision != self.revision)
    }

    /// `None` if there is nothing to follow.
    async fn begin(
        node: &'a Node,
        ownership: &'a mut Ownership,
    ) -> anyhow::Result<Option<(Follower<'a>, Stream)>> {
        let (registry, id) = (&node.streams, ownership.id);
        let seen = registry.ledger.snapshot(id).await?;
        let record = seen.record.value.clone();
        anyhow::ensure!(
            !record.as_ref().is_some_and(Record::is_of_later_format),
            "a newer node must"
        );
        let record = record.filter(Record::is_of_this_format);
        let newest = match &record {
            Some(record) => Newest::read(registry, id, record.claim, None).await?,
            None => None,
        };
        let has_work = |(record, newest): &(Record, Newest)| {
            record.tip.root().is_some() || (record.can_grow() && newest.is_of_run)
        };
        let Some((record, newest)) = record.zip(newest).filter(has_work) else {
            registry.ledger.retire(id, &seen).await?;
            return Ok(None);
        };
        let goal = goal_for(&newest, &record, &seen, registry.followed.contains(&id.policy));
        node.queries.find_workers(newest.entry.length.id, id.policy).await?;
        let engine = node.engine.for_user(&newest.entry.label.owner);
        let (stream, now) = (engine.stream(id, record.tip.clone(), goal), Instant::now());
        let follower = Follower {
            node,
            id,
            ownership,
            record,
            revision: seen.record.revision,
            written_at: now,
            stored: None,
            seen,
            looked_at: None,
            newest,
            goal,
            grown_at: now,
            caught_up_at: now,
            needless: Needless::default(),
            unpublished: Some(Vec::new()),
            pins: HashMap::new(),
        };
        Ok(Some((follower, stream)))
    }

    /// False if the record has been changed by another.
    async fn publish(&mut self, stream: &mut Stream) -> bool {
        let Advance { tip, stored_bytes, mut needless } = stream.take_advance().await;
        let has_moved = tip.span().end > self.record.tip.span().end;
        // An index or a merge is no reason to end a rival that may be about to move the tip.
        if let Some(unpublished) = &mut self.unpublished
            && !has_moved
            && tip != self.record.tip
            && tip.span().end < self.goal.span.end
        {
            unpublished.append(&mut needless);
            return true;
        }
        if tip != self.record.tip {
            needless.extend(self.unpublished.take().into_iter().flatten());
            let mut record = Record { tip, stored_bytes, ..self.record.successor() };
            if has_moved {
                (record.failures, record.stop) = (0, None);
            }
            if !self.replace_and_delete(record).await {
                return false;
            }
        }
        self.needless.add(self.revision, needless);
        true
    }

    /// The write fences the deletion. It ends any rival, whose unpublished objects may be among the needless ones, and
    /// tells readers of the older roots that what they miss is no damage.
    async fn replace_and_delete(&mut self, mut record: Record) -> bool {
        let due = self.needless.due(self.seen.oldest_read);
        record.deleted_before = due.unwrap_or(record.deleted_before);
        let is_replaced = self.replace(record).await;
        if let Some(revision) = due.filter(|_| is_replaced) {
            self.needless.delete_before(revision, self.node.engine.clone(), self.id);
        }
        is_replaced
    }

    /// Waits until etcd has said whether the write has taken effect.
    async fn replace(&mut self, record: Record) -> bool {
        loop {
            match self.node.streams.ledger.replace(self.id, self.revision, &record).await {
                Ok(Some(revision)) => {
                    (self.record, self.revision, self.written_at) =
                        (record, revision, Instant::now());
                    return true;
                }
                Ok(None) => return false,
                Err(_) => sleep(TICK).await,
            }
        }
    }

    /// Takes in what others have done. False if this follower is to end.
    async fn look(&mut self, stream: &Stream) -> anyhow::Result<bool> {
        let (registry, id) = (&self.node.streams, self.id);
        // In this order, it sees every length that the snapshot announces.
        self.seen = registry.ledger.snapshot(id).await?;
        if self.seen.record.revision != self.revision || self.seen.backlog.revision == 0 {
            return Ok(false);
        }
        let newest = Newest::read(registry, id, self.record.claim, Some(&self.newest)).await?;
        let Some(newest) = newest else { return Ok(false) };
        self.aim(stream, newest);
        if is_fit_to_follow(self.node) {
            self.ownership.regain(&self.seen).await?;
        } else if self.seen.owner.is_some() && !self.ownership.holds(&self.seen) {
            return Ok(false);
        } else {
            // It goes on until another node has come, since all may be as badly off.
            self.ownership.release().await;
        }
        self.pin_lengths(stream).await?;
        if self.stored.is_none_or(|(_, tried_at)| tried_at.elapsed() >= STORING_INTERVAL) {
            self.store_tip().await;
        }
        if stream.is_at_rest() { self.rest().await } else { Ok(true) }
    }

    /// A failure costs only a relinking, and only if etcd is rebuilt before the next success.
    async fn store_tip(&mut self) {
        let mut revision = self.stored.map_or(0, |(revision, _)| revision);
        if revision == self.revision {
            return;
        }
        let member = self.newest.is_of_run.then_some(&self.newest.entry.length);
        let store = self.node.streams.store_tip(self.id, &self.record, member);
        if matches!(timeout(STORING_INTERVAL, store).await, Ok(Ok(()))) {
            revision = self.revision;
        }
        self.stored = Some((revision, Instant::now()));
    }

    fn aim(&mut self, stream: &Stream, newest: Newest) {
        let is_followed = self.node.streams.followed.contains(&self.id.policy);
        let goal = match newest.is_of_run {
            true => goal_for(&newest, &self.record, &self.seen, is_followed),
            // What is under way must not go on in a length of another run.
            false => Goal { is_last: true, kept_from: newest.entry.kept_from, ..self.goal },
        };
        if goal.span.end > self.goal.span.end {
            self.grown_at = Instant::now();
        }
        if goal.span.end <= self.record.tip.span().end {
            self.caught_up_at = Instant::now();
        } else if self.caught_up_at.elapsed() > BEHIND_MAX {
            self.node.health.note_use();
        }
        (self.goal, self.newest) = (goal, newest);
        stream.aim(goal);
    }

    /// The newest length needs no pin, so a follower that keeps up writes none.
    fn lengths_to_pin(&self, stream: &Stream) -> HashSet<RecordingId> {
        let mut in_use = stream.lengths_in_use();
        in_use.remove(&self.newest.entry.length.id);
        in_use
    }

    async fn pin_lengths(&mut self, stream: &Stream) -> anyhow::Result<()> {
        let (registry, mut in_use) = (&self.node.streams, self.lengths_to_pin(stream));
        self.pins.retain(|length, lease| !lease.has_expired() && in_use.remove(length));
        for length in in_use {
            let lease = Lease::hold(&registry.ledger.etcd, HOLD_LIFE).await?;
            let pin = TxnOp::put(Catalog::fresh_pin_key(length, lease.id().0), "", lease.attach());
            registry.ledger.etcd.txn(Txn::new().and_then([pin])).await?;
            self.pins.insert(length, lease);
        }
        Ok(())
    }

    /// Deletes what no further tip has come to delete, and retires a stream that is finished. False as for
    /// [`Follower::look`].
    async fn rest(&mut self) -> anyhow::Result<bool> {
        let (is_finished, kept_from) = (self.is_finished(), self.goal.kept_from);
        if self.has_overdue() || (is_finished && self.record.kept_from < kept_from) {
            return Ok(self
                .replace_and_delete(Record { kept_from, ..self.record.successor() })
                .await);
        }
        if is_finished {
            self.store_tip().await;
        }
        Ok(!is_finished || !self.node.streams.ledger.retire(self.id, &self.seen).await?)
    }

    fn is_finished(&self) -> bool {
        (self.goal.is_last || self.grown_at.elapsed() >= QUIET_AFTER) && self.needless.is_empty()
    }

    fn has_overdue(&self) -> bool {
        self.written_at.elapsed() >= needless::KEPT_FOR
            && self.needless.due(self.seen.oldest_read).is_some()
    }

    async fn halt(&mut self, halt: Halt) -> anyhow::Result<Ending> {
        if !self.record.can_grow() {
            tracing::info!(stream = %self.id, ?halt, "cannot tidy a stopped graph now");
            self.node.streams.ledger.retire(self.id, &self.seen).await?;
            return Ok(Ending::Failed);
        }
        // The fault may be this node's, and a write would end its successor.
        anyhow::ensure!(is_fit_to_follow(self.node), "this node is unwell: {halt:?}");
        let mut record = self.record.successor();
        match halt {
            Halt::Verdict(verdict) => {
                record.stop =
                    Some(Stop { reason: verdict.to_string(), until_unix_milliseconds: None });
            }
            Halt::Overtaken => {
                tracing::info!(stream = %self.id, "linking a run anew from its kept start");
                record = record.emptied();
            }
            Halt::Failed(Failure::Graph(reason)) => {
                tracing::warn!(stream = %self.id, reason, "linking a run anew");
                record = record.restarted();
            }
            Halt::Failed(failure @ Failure::StoreFull(_)) => {
                record.stop = Some(Stop::pause(failure, PAUSE))
            }
            Halt::Failed(
                failure @ (Failure::Unavailable(_) | Failure::Interrupted(_) | Failure::Busy),
            ) => {
                return Err(failure.into());
            }
            Halt::Failed(failure) => {
                tracing::info!(stream = %self.id, %failure, "a follower has failed");
                record.failures += 1;
                record.stop =
                    (record.failures >= FAILURES_MAX).then(|| Stop::pause(failure, PAUSE));
            }
        }
        let has_failed = record.failures > self.record.failures;
        if let Some(Stop { reason, .. }) = &record.stop {
            tracing::warn!(stream = %self.id, reason, "a run is no longer linked");
        }
        if self.replace(record).await {
            self.store_tip().await;
        }
        Ok(if has_failed { Ending::Failed } else { Ending::Left })
    }
}

impl Newest {
    /// `None` if the claim has been deleted, and the stream is then removed.
    async fn read(
        registry: &StreamRegistry,
        id: StreamId,
        claim: UploadId,
        last: Option<&Newest>,
    ) -> anyhow::Result<Option<Newest>> {
        let Some(entry) = registry.catalog.confirmed_entry(claim).await? else {
            return registry.remove(id).await.map(|()| None);
        };
        let is_of_run = match last.filter(|last| last.entry.length.id == entry.length.id) {
            Some(last) => last.is_of_run,
            None => registry.run_of(&entry).await? == Some(id.run),
        };
        Ok(Some(Newest { entry, is_of_run }))
    }
}

/// A graph that is to go no further is only tidied, which replays nothing.
fn goal_for(newest: &Newest, record: &Record, seen: &Snapshot, is_followed: bool) -> Goal {
    let (Entry { length, kept_from, .. }, saved) = (&newest.entry, span_of(&newest.entry));
    let asked = seen.backlog.value.as_ref().map_or(saved.start, |backlog| backlog.end());
    let (wanted, linked) = (if is_followed { saved.end } else { asked }, record.tip.span().end);
    let can_grow = record.can_grow() && newest.is_of_run;
    let span = match can_grow && wanted > linked {
        true => Span { end: wanted.clamp(saved.start, saved.end), ..saved },
        false => Span { start: saved.start.min(linked), end: linked },
    };
    let instructions = saved.len().max(1) as f64;
    let run_time =
        length.times.map(|(first, last)| Duration::from_nanos(last.saturating_sub(first)));
    let is_live = can_grow && is_followed && length.facts.end == RunEnding::CutShort;
    Goal {
        length: length.id.0,
        span,
        kept_from: *kept_from,
        recorded_bytes_per_instruction: length.stored_bytes as f64 / instructions,
        seconds_per_instruction: run_time.filter(|_| is_live).unwrap_or_default().as_secs_f64()
            / instructions,
        is_awaited: seen.oldest_read.is_some(),
        is_last: !is_live,
    }
}
