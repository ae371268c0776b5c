//! Keeps a query that stops its coordinators from stopping every node in turn.
//!
//! A query that has lost two coordinators without getting further gets no third until one of the two
//! answers again. So it takes two nodes out at a time, until `DEATHS_TO_FAIL` ends it. Since the two
//! may be gone for good, the wait ends after twice the time that a watchdog needs.

use std::collections::HashMap;
use std::sync::Mutex;
use std::time::Duration;

use contrail_api::ApiError;
use contrail_engine::QueryId;
use contrail_peers::{Member, PeerId};
use futures::future::join_all;
use tokio::time::{Instant, timeout};

use super::failures::DEATHS_TO_QUARANTINE;
use super::record::Record;
use super::{INSPECTION_TIMEOUT, Queries};
use crate::stored::unavailable;

/// When this node first declined each attempt at a query.
#[derive(Default)]
pub(super) struct Quarantine(Mutex<HashMap<(QueryId, u32), Instant>>);

impl Queries {
    /// `record` is as it would be with this node as the coordinator.
    pub(super) async fn check_quarantine(
        &self,
        id: QueryId,
        record: &Record,
    ) -> Result<(), ApiError> {
        let Some(last_two) = record.failures.lost().first_chunk::<DEATHS_TO_QUARANTINE>() else {
            return Ok(());
        };
        let limit = Duration::from_secs(self.parts.limits.stall_timeout_seconds) * 2;
        let waited = {
            let mut declined = self.quarantine.0.lock().unwrap();
            declined.retain(|_, since| since.elapsed() < limit * 4);
            declined.entry((id, record.attempts)).or_insert_with(Instant::now).elapsed()
        };
        if waited >= limit || self.does_any_answer(last_two).await? {
            return Ok(());
        }
        Err(unavailable("the query has lost two coordinators, and waits for either to come back"))
    }

    /// Asks these processes, or those that have replaced them under the same names.
    async fn does_any_answer(&self, nodes: &[PeerId]) -> Result<bool, ApiError> {
        let members = self.parts.roster.everyone().await.map_err(unavailable)?;
        let is_wanted = |member: &&Member| {
            nodes.iter().any(|node| node.name_hash() == member.peer.id.name_hash())
        };
        let ask = |member: &Member| {
            let peer = member.peer.clone();
            timeout(INSPECTION_TIMEOUT, async move { self.parts.dialer.load(&peer).await })
        };
        let replies = join_all(members.iter().filter(is_wanted).map(ask)).await;
        Ok(replies.iter().any(|reply| matches!(reply, Ok(Ok(_)))))
    }
}
