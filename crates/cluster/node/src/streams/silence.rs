//! Frees a stream from a follower whose node is silent, without waiting for its lease to run out.
//!
//! Only a node whose queries wait for the stream does that. A wrong guess costs one restore: the key only keeps others
//! from repeating the work, so a follower that is alive goes on, and ends its rival with its next tip.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use contrail_engine::StreamId;
use contrail_etcd::{Error, Lease};
use futures::future::join_all;
use tokio::time::{sleep, timeout};

use super::ledger::Owner;
use crate::Node;

const PROBE_INTERVAL: Duration = Duration::from_millis(200);
/// A node is silent if it does not answer in this time, nor in so many times what etcd has just taken.
const PATIENCE_MIN: Duration = Duration::from_millis(500);
const PATIENCE_PER_READ: u32 = 10;

/// Calls `on_freed` whenever it has freed a stream. Never returns.
pub(super) async fn watch_awaited_followers(node: &Node, on_freed: impl Fn()) {
    // If only this node cannot reach a follower's, it must not keep calling rivals.
    let mut freed_at = HashMap::<StreamId, Instant>::new();
    loop {
        sleep(PROBE_INTERVAL).await;
        freed_at.retain(|_, then| then.elapsed() < Lease::LIFE_MIN);
        let mut awaited = node.streams.readings.awaited();
        awaited.retain(|id| !freed_at.contains_key(id));
        let probe = async |id: StreamId| {
            let is_freed = free_if_silent(node, id).await.unwrap_or(false);
            is_freed.then(&on_freed).map(|()| (id, Instant::now()))
        };
        freed_at.extend(join_all(awaited.into_iter().map(probe)).await.into_iter().flatten());
    }
}

async fn free_if_silent(node: &Node, id: StreamId) -> Result<bool, Error> {
    let (ledger, began) = (&node.streams.ledger, Instant::now());
    let seen = ledger.snapshot(id).await?;
    let patience = PATIENCE_MIN.max(PATIENCE_PER_READ * began.elapsed());
    let Some(Owner { host: Some(host), .. }) = seen.owner else { return Ok(false) };
    if host.peer == node.streams.me {
        return Ok(false);
    }
    if let Some(member) = node.roster.member(host.peer).await?
        && let Ok(Ok(())) = timeout(patience, node.dialer.echo(&member.peer)).await
    {
        return Ok(false);
    }
    if ledger.record(id).await?.revision != seen.record.revision {
        return Ok(false);
    }
    tracing::info!(stream = %id, node = host.node, "a follower's node is silent");
    ledger.disown(id, &host).await.map(|_| true)
}
