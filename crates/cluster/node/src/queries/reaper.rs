//! Looking after the queries that nobody is waiting for: adopting orphans, and expiry.
//!
//! The few members with the lowest IDs do this, so its cost does not grow with the cluster. They
//! poll, which needs no trust in a watch, and they need no election, since each step is fenced.

use std::sync::Arc;
use std::time::Duration;

use contrail_api::ApiError;
use contrail_engine::QueryId;
use contrail_etcd::{Compare, CompareOp, Txn, TxnOp};
use futures::{StreamExt, stream};
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep};

use super::Queries;
use crate::stored::{decode, encode, unavailable};

const REAPERS: usize = 3;
/// With the lease's 2 s and etcd's half second to notice its end, this makes a takeover within 3 s.
const ORPHAN_POLL_INTERVAL: Duration = Duration::from_millis(300);
const ADOPTIONS_AT_ONCE: usize = 8;
const EXPIRY_INTERVAL_MAX: Duration = Duration::from_secs(30);
const EXPIRIES_AT_ONCE: usize = 16;

/// Holds the revisions that etcd had reached at the last few steps of time, the newest first.
const CALENDAR_KEY: &str = "/contrail/expiry/calendar";
const STEPS_PER_RETENTION: usize = 168;

/// Tells age without a wall clock, so that a clock that jumps cannot make answers vanish. A step
/// is added once a reaper has seen the calendar unchanged for that long by its own steady clock.
struct Calendar {
    step: Duration,
    /// The calendar's revision, and when this node first saw it.
    seen: Option<(i64, Instant)>,
}

impl Queries {
    /// Never returns.
    pub(crate) async fn run_reaper(self: &Arc<Self>) {
        let is_among = |first| self.parts.roster.place().is_some_and(|place| place < first);
        let adopt = async {
            loop {
                sleep(ORPHAN_POLL_INTERVAL).await;
                if is_among(REAPERS)
                    && let Err(error) = self.adopt_orphans().await
                {
                    tracing::warn!(%error, "cannot look for orphaned queries");
                }
            }
        };
        let retention = Duration::from_secs(self.parts.limits.query_retention_seconds);
        let mut calendar = Calendar { step: retention / STEPS_PER_RETENTION as u32, seen: None };
        let expire = async {
            loop {
                sleep(calendar.step.min(EXPIRY_INTERVAL_MAX)).await;
                if is_among(1)
                    && let Err(error) = self.expire(&mut calendar).await
                {
                    tracing::warn!(%error, "cannot expire old queries");
                }
            }
        };
        tokio::join!(adopt, expire);
    }

    async fn adopt_orphans(self: &Arc<Self>) -> Result<(), ApiError> {
        let mut orphans = self.query_store.orphans().await?;
        // The reapers then mostly try different ones.
        orphans.shuffle(&mut rand::rng());
        let adopt = |id| async move {
            let snapshot = self.query_store.read(id).await?;
            let is_orphan = snapshot.record.needs_coordinator() && snapshot.owner.is_none();
            if is_orphan { self.adopt(snapshot).await } else { Ok(()) }
        };
        for_each(orphans, ADOPTIONS_AT_ONCE, "adopt", adopt).await;
        Ok(())
    }

    async fn expire(&self, calendar: &mut Calendar) -> Result<(), ApiError> {
        let horizon = self.turn(calendar).await?;
        let kept = self.parts.limits.queries_kept;
        let expired = self.query_store.expired(horizon, kept).await?;
        for_each(expired, EXPIRIES_AT_ONCE, "expire", |id| self.forget(id)).await;
        Ok(())
    }

    /// The parts go first: if we stop halfway, the entries are there for the next round to find.
    async fn forget(&self, id: QueryId) -> Result<(), ApiError> {
        let snapshot = self.query_store.read(id).await?;
        if snapshot.record.ending.is_none() || snapshot.record.repairing {
            return Ok(());
        }
        // Even a query whose answer lies in etcd has a trace in the store.
        self.part_store(id).delete().await.map_err(unavailable)?;
        self.query_store.forget(&snapshot).await
    }

    /// Adds a step if one is due, and returns the revision of one retention period ago, or 0.
    async fn turn(&self, calendar: &mut Calendar) -> Result<i64, ApiError> {
        let response =
            self.etcd.range(CALENDAR_KEY, Default::default()).await.map_err(unavailable)?;
        let entry = response.kvs().first();
        let mut steps: Vec<i64> = entry.map(decode).transpose()?.unwrap_or_default();
        let horizon = steps.get(STEPS_PER_RETENTION).copied().unwrap_or(0);
        let revision = entry.map_or(0, |entry| entry.mod_revision());
        match calendar.seen {
            Some((seen, since)) if seen == revision && since.elapsed() < calendar.step => {}
            Some((seen, _)) if seen == revision => {
                steps.insert(0, response.header().map_or(0, |header| header.revision()) + 1);
                steps.truncate(STEPS_PER_RETENTION + 1);
                let txn = Txn::new()
                    .when([Compare::mod_revision(CALENDAR_KEY, CompareOp::Equal, revision)])
                    .and_then([TxnOp::put(CALENDAR_KEY, encode(&steps), None)]);
                let written = self.etcd.txn(txn).await.map_err(unavailable)?;
                calendar.seen = written.header().map(|header| (header.revision(), Instant::now()));
            }
            _ => calendar.seen = Some((revision, Instant::now())),
        }
        Ok(horizon)
    }
}

/// One query's failure must not hold up the others.
async fn for_each<F: Future<Output = Result<(), ApiError>>>(
    ids: Vec<QueryId>,
    at_once: usize,
    verb: &str,
    act: impl Fn(QueryId) -> F,
) {
    let act = &act;
    let act_or_log = |id| async move {
        if let Err(error) = act(id).await {
            tracing::warn!(query = %id, %error, "cannot {verb} the query yet");
        }
    };
    stream::iter(ids).for_each_concurrent(at_once, act_or_log).await;
}
