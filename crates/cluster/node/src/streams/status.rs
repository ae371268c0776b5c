//! What users and operators are shown of streams.

use std::cmp::Reverse;
use std::collections::HashSet;

use contrail_api::Follower;
use contrail_engine::StreamId;
use contrail_etcd::Error;
use contrail_machine::{InstructionCount, Span};
use contrail_query::Policy;
use contrail_recording::RecordingId;

use super::StreamRegistry;
use super::ledger::Snapshot;
use super::lengths::Coverage;
use super::record::Backlog;
use crate::queries::unix_milliseconds;

/// The stream of one length's run.
#[derive(Debug)]
pub(crate) struct StreamStatus {
    pub(crate) follower: Follower,
    /// Whether the graph answers every query about the length.
    pub(crate) has_length: bool,
    /// Whether that is to come.
    pub(crate) is_linking: bool,
}

impl StreamRegistry {
    /// A claim that has gone on as another run has several streams, of which only the furthest is shown.
    pub(crate) async fn followers(&self) -> Result<Vec<Follower>, Error> {
        let mut snapshots = self.ledger.snapshots().await?;
        snapshots.sort_by_key(|(_, seen)| Reverse(reach(seen)));
        let followers = snapshots.iter().filter_map(|(id, seen)| describe(*id, seen));
        let mut shown = HashSet::new();
        Ok(followers.filter(|it| shown.insert((it.claim.clone(), it.policy.clone()))).collect())
    }

    /// `None` if no stream has all of the length, or can come to.
    pub(crate) async fn status(
        &self,
        length: RecordingId,
        policy: Policy,
    ) -> anyhow::Result<Option<StreamStatus>> {
        let Some(length) = self.locate(length, policy).await? else { return Ok(None) };
        let seen = self.ledger.snapshot(length.stream).await?;
        let Some(follower) = describe(length.stream, &seen) else { return Ok(None) };
        let has_length = match self.coverage(&length, seen.record.value.as_ref()).await? {
            Coverage::Linked => true,
            Coverage::Whole => false,
            Coverage::End | Coverage::Nothing => return Ok(None),
        };
        let end = length.entry.length.facts.instructions;
        let is_announced = seen.backlog.value.is_some_and(|backlog| backlog.end() >= end);
        let is_coming = is_announced || self.followed.contains(&policy);
        let is_linking = !has_length && is_coming && follower.stopped.is_none();
        Ok(Some(StreamStatus { follower, has_length, is_linking }))
    }
}

/// How far the stream is linked, or is to be.
fn reach(seen: &Snapshot) -> Option<InstructionCount> {
    let linked = seen.record.value.as_ref().map(|record| record.tip.span().end);
    linked.max(seen.backlog.value.as_ref().map(Backlog::end))
}

fn describe(id: StreamId, seen: &Snapshot) -> Option<Follower> {
    let record = seen.record.value.as_ref().filter(|record| record.is_of_this_format())?;
    let Span { start: InstructionCount(from), end } = record.tip.span();
    let stopped = record.stop.as_ref().filter(|_| !record.can_grow());
    let saves = seen.backlog.value.iter().flat_map(|backlog| &backlog.saves);
    let oldest = saves.filter(|_| stopped.is_none()).find(|save| save.end > end);
    let lag = oldest.map_or(0, |save| unix_milliseconds().saturating_sub(save.unix_milliseconds));
    Some(Follower {
        claim: record.claim.to_string(),
        policy: id.policy.name().into(),
        linked_from: from.into(),
        linked_until: end.0.into(),
        lag_seconds: lag as f64 / 1000.0,
        stored_bytes: record.stored_bytes.into(),
        node: seen.owner.as_ref().and_then(|owner| Some(owner.host.clone()?.node)),
        stopped: stopped.map(|stop| stop.reason.clone()),
    })
}
