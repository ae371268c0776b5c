//! One node's following of one run: it tells the engine how far the run has come, publishes the tips, and deletes
//! what no query can read any more.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use contrail_catalog::{Entry, UploadId};
use contrail_engine::{Failure, Goal, Halt, Stream, StreamId};
use contrail_etcd::Lease;
use contrail_machine::Span;
use contrail_recording::Ending as RunEnding;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use super::ledger::{Record, Snapshot, Stop};
use crate::Node;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
const POLL_INTERVAL_WHILE_ASKED: Duration = Duration::from_millis(50);
/// A node lists itself as a reader only after it has begun to read, so needless objects stay at least this long.
const NEEDLESS_KEPT_FOR: Duration = Duration::from_secs(10);
/// A run that has not grown for this long needs no follower. Its next one must first list the graph's objects.
const QUIET_AFTER: Duration = Duration::from_secs(300);
/// After so many failures in a row, or in a store that is full, the stream pauses for this long.
const FAILURES_MAX: u32 = 4;
const PAUSE: Duration = Duration::from_secs(600);
/// A follower has this long for its first tip, even if it loses its lease. Where all nodes keep losing theirs, each
/// would otherwise give up before it had published anything.
const FIRST_TIP_AWAITED: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Ending {
    /// The stream needs no follower, has another, or must be begun again.
    Left,
    /// Another node may do better.
    Failed,
}

pub(super) struct Follower<'a> {
    node: &'a Node,
    id: StreamId,
    /// As this follower has found or written it. Any other change ends the follower.
    record: Record,
    revision: i64,
    goal: Goal,
    grown_at: Instant,
    /// `None` once it has moved the tip.
    began_at: Option<Instant>,
    /// The oldest first.
    needless: VecDeque<Needless>,
    deleting: Option<AbortOnDropHandle<()>>,
}

/// What the records before `revision` needed, and later ones do not.
struct Needless {
    revision: i64,
    since: Instant,
    names: Vec<String>,
}

impl<'a> Follower<'a> {
    pub(super) async fn run(node: &'a Node, id: StreamId, lease: &Lease) -> Ending {
        let follow = async {
            let Some((mut follower, mut stream)) = Follower::begin(node, id).await? else {
                return anyhow::Ok(Ending::Left);
            };
            tracing::info!(stream = %id, from = follower.record.tip.span().end.0, "following a run");
            loop {
                let pause = if follower.goal.is_awaited {
                    POLL_INTERVAL_WHILE_ASKED
                } else {
                    POLL_INTERVAL
                };
                let is_own = tokio::select! {
                    outcome = stream.advanced() => match outcome {
                        Ok(()) => follower.publish(&mut stream).await,
                        Err(halt) => return follower.halt(halt).await,
                    },
                    () = sleep(pause) => true,
                };
                // Without etcd the work goes on, since its lease may well outlast the silence.
                if !is_own || follower.look(&stream, lease).await.is_ok_and(|goes_on| !goes_on) {
                    return Ok(Ending::Left);
                }
            }
        };
        follow.await.unwrap_or_else(|error| {
            tracing::info!(stream = %id, %error, "cannot follow a run now");
            Ending::Failed
        })
    }

    /// `None` if there is nothing to follow.
    async fn begin(node: &'a Node, id: StreamId) -> anyhow::Result<Option<(Follower<'a>, Stream)>> {
        let (registry, seen) = (&node.streams, node.streams.ledger.snapshot(id).await?);
        let record = seen.record.value.clone();
        anyhow::ensure!(
            !record.as_ref().is_some_and(Record::is_of_later_format),
            "a newer node must"
        );
        let record = record.filter(|record| record.is_of_this_format() && record.can_grow());
        let entry = match &record {
            Some(record) => newest_length(node, id, record.claim).await?,
            None => None,
        };
        let Some((record, entry)) = record.zip(entry) else {
            registry.ledger.retire(id, &seen).await?;
            return Ok(None);
        };
        let goal = goal_for(node, id, &entry, &seen);
        node.queries.find_workers(entry.length.id, id.policy).await?;
        let stream = node.engine.for_user(&entry.label.owner).stream(id, record.tip.clone(), goal);
        let (revision, grown_at, needless) =
            (seen.record.revision, Instant::now(), VecDeque::new());
        let (began_at, deleting) = (Some(grown_at), None);
        Ok(Some((
            Follower { node, id, record, revision, goal, grown_at, began_at, needless, deleting },
            stream,
        )))
    }

    /// False if the record has been changed by another.
    async fn publish(&mut self, stream: &mut Stream) -> bool {
        let advance = stream.take_advance().await;
        let has_moved = advance.tip.span().end > self.record.tip.span().end;
        let failures = if has_moved { 0 } else { self.record.failures };
        let (tip, stored_bytes) = (advance.tip, advance.stored_bytes);
        if !self
            .replace(Record { tip, stored_bytes, failures, stop: None, ..self.record.successor() })
            .await
        {
            return false;
        }
        self.began_at.take_if(|_| has_moved);
        if !advance.needless.is_empty() {
            let (revision, since) = (self.revision, Instant::now());
            self.needless.push_back(Needless { revision, since, names: advance.needless });
        }
        true
    }

    /// Waits until etcd has said whether the write has taken effect.
    async fn replace(&mut self, record: Record) -> bool {
        loop {
            match self.node.streams.ledger.replace(self.id, self.revision, &record).await {
                Ok(Some(revision)) => {
                    (self.record, self.revision) = (record, revision);
                    return true;
                }
                Ok(None) => return false,
                Err(_) => sleep(POLL_INTERVAL).await,
            }
        }
    }

    /// Takes in what others have done. False if this follower is to end.
    async fn look(&mut self, stream: &Stream, lease: &Lease) -> anyhow::Result<bool> {
        let (node, id, ledger) = (self.node, self.id, &self.node.streams.ledger);
        let (seen, entry) =
            tokio::join!(ledger.snapshot(id), newest_length(node, id, self.record.claim));
        let (seen, entry) = (seen?, entry?);
        let is_own = seen.owner.as_ref().is_some_and(|(_, owner)| *owner == lease.id());
        let is_new = self.began_at.is_some_and(|at| at.elapsed() < FIRST_TIP_AWAITED);
        let may_go_on = is_own || (is_new && !stream.is_at_rest());
        if seen.record.revision != self.revision || !may_go_on {
            return Ok(false);
        }
        let before = self.goal;
        self.goal = match entry {
            Some(entry) => goal_for(node, id, &entry, &seen),
            None => Goal { is_last: true, ..self.goal },
        };
        if self.goal.span.end > before.span.end {
            self.grown_at = Instant::now();
        }
        stream.aim(self.goal);
        self.delete_needless(seen.oldest_read);
        let is_finished = (self.goal.is_last || self.grown_at.elapsed() >= QUIET_AFTER)
            && stream.is_at_rest()
            && self.needless.is_empty()
            && self.deleting.is_none();
        Ok(!is_finished || !ledger.retire(id, &seen).await?)
    }

    /// What cannot be deleted now is found by the next follower.
    fn delete_needless(&mut self, oldest_read: Option<i64>) {
        self.deleting.take_if(|deleting| deleting.is_finished());
        let is_unread = |needless: &mut Needless| {
            needless.since.elapsed() >= NEEDLESS_KEPT_FOR
                && oldest_read.is_none_or(|oldest| oldest >= needless.revision)
        };
        if self.deleting.is_some() {
            return;
        }
        let unread = std::iter::from_fn(|| self.needless.pop_front_if(is_unread));
        let names = Vec::from_iter(unread.flat_map(|needless| needless.names));
        let (engine, id) = (self.node.engine.clone(), self.id);
        self.deleting = (!names.is_empty()).then(|| {
            AbortOnDropHandle::new(tokio::spawn(async move {
                if let Err(error) = engine.delete_from_stream(id, &names).await {
                    tracing::info!(stream = %id, %error, "cannot delete what a graph no longer needs");
                }
            }))
        });
    }

    async fn halt(&mut self, halt: Halt) -> anyhow::Result<Ending> {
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
        self.replace(record).await;
        Ok(if has_failed { Ending::Failed } else { Ending::Left })
    }
}

/// `None` if the claim has gone on as another run. The stream is removed if the claim has been deleted.
async fn newest_length(
    node: &Node,
    id: StreamId,
    claim: UploadId,
) -> anyhow::Result<Option<Entry>> {
    let Some(entry) = node.storage.catalog.entry(claim).await? else {
        return node.streams.remove(id).await.map(|()| None);
    };
    let lineage = match node.storage.shelf.lineage(entry.length.id).await {
        Some(lineage) => Some(lineage),
        // The shelf does not tell a failure from a length of no run.
        None => node.storage.catalog.lineage(entry.length.id).await?,
    };
    Ok(lineage.is_some_and(|lineage| lineage.run == id.run).then_some(entry))
}

fn goal_for(
    node: &Node,
    id: StreamId,
    Entry { length, kept_from, .. }: &Entry,
    seen: &Snapshot,
) -> Goal {
    let (start, newest) = (length.facts.start.instructions, length.facts.instructions);
    let is_followed = node.streams.followed.contains(&id.policy);
    let asked = seen.backlog.value.as_ref().map_or(start, |backlog| backlog.end());
    let instructions = Span { start, end: newest }.len().max(1) as f64;
    let run_time =
        length.times.map(|(first, last)| Duration::from_nanos(last.saturating_sub(first)));
    let is_live = is_followed && length.facts.end == RunEnding::CutShort;
    Goal {
        length: length.id.0,
        span: Span { start, end: if is_followed { newest } else { asked.clamp(start, newest) } },
        kept_from: *kept_from,
        recorded_bytes_per_instruction: length.stored_bytes as f64 / instructions,
        seconds_per_instruction: run_time.filter(|_| is_live).unwrap_or_default().as_secs_f64()
            / instructions,
        is_awaited: seen.oldest_read.is_some(),
        is_last: !is_live,
    }
}
