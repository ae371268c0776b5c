//! Looking after the queries that nobody is waiting for: adopting orphans, storing owed ends and answers, deleting
//! the parts of answers that were given up or whose queries etcd has lost, and expiry.
//!
//! The few members with the lowest IDs do this, so its cost does not grow with the cluster. They
//! poll, which needs no trust in a watch, and they need no election, since each step is fenced.
//!
//! For each that is cut off from the store or its peers, the next fit member stands in. It goes on
//! trying too, since all may be in the same state, but it gives way to its stand-in.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use contrail_answers::PartStore;
use contrail_api::{ApiError, ErrorCode};
use contrail_engine::QueryId;
use futures::future::join_all;
use futures::{StreamExt, stream};
use rand::seq::SliceRandom;
use tokio::time::sleep;

use super::Queries;
use super::calendar::Calendar;
use super::owed_answers::Arrears;
use super::query_store::{QuerySnapshot, RECORDS_PER_READ};
use crate::health::HealthCondition;
use crate::stored::unavailable;

const REAPERS: usize = 3;
/// With the lease's 2 s and etcd's half second to notice its end, this makes a takeover within 3 s.
const ORPHAN_POLL_INTERVAL: Duration = Duration::from_millis(300);
/// A reaper without the store leaves orphans to the others for this long. Giving way is not enough,
/// since a stand-in that is merely busy gives way too, and may pause for its workers besides.
const STAND_IN_HEAD_START: Duration = Duration::from_secs(2);
const ADOPTIONS_AT_ONCE: usize = 8;
const EXPIRY_INTERVAL_MAX: Duration = Duration::from_secs(30);
const EXPIRIES_AT_ONCE: usize = 16;
/// Their tombstones are one object of the ledger.
const EXPIRIES_PER_WRITE: usize = 500;
/// Leftovers are deleted in the round after the one that finds them, when their coordinator has stopped.
const SWEEP_INTERVAL: Duration = Duration::from_secs(2);
/// Between the rounds in which owed answers are looked for.
const DEBT_INTERVAL: Duration = Duration::from_secs(5);
/// Looking for strays lists the store, which is too dear to do much more often.
const STRAY_INTERVAL_MAX: Duration = Duration::from_secs(600);

impl Queries {
    /// Never returns.
    pub(crate) async fn run_reaper(self: &Arc<Self>) {
        let is_among =
            |first| self.parts.roster.place_for_duties().is_some_and(|place| place < first);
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
        let mut calendar = Calendar::new(self.etcd.clone(), retention);
        let stray_interval = calendar.step_length().clamp(SWEEP_INTERVAL, STRAY_INTERVAL_MAX);
        let expire = async {
            loop {
                sleep(calendar.step_length().min(EXPIRY_INTERVAL_MAX)).await;
                if is_among(1)
                    && let Err(error) = self.expire(&mut calendar).await
                {
                    tracing::warn!(%error, "cannot expire old queries");
                }
            }
        };
        let sweep = async {
            let mut noticed = HashSet::new();
            loop {
                sleep(SWEEP_INTERVAL).await;
                if is_among(1)
                    && let Err(error) = self.sweep(&mut noticed).await
                {
                    tracing::warn!(%error, "cannot look for parts that were left over");
                }
            }
        };
        let find_strays = async {
            loop {
                sleep(stray_interval).await;
                if is_among(1)
                    && let Err(error) = self.find_strays().await
                {
                    tracing::warn!(%error, "cannot look for answers whose queries are lost");
                }
            }
        };
        let store_owed = async {
            let mut arrears = Arrears::default();
            loop {
                sleep(DEBT_INTERVAL).await;
                if is_among(1)
                    && let Err(error) = self.store_owed_answers(&mut arrears).await
                {
                    tracing::warn!(%error, "cannot look for answers that are owed");
                }
            }
        };
        tokio::join!(adopt, expire, sweep, find_strays, store_owed);
    }

    /// A step of a rebuild, which comes after the jobs. They would otherwise begin their retention again.
    pub(crate) async fn restore_ages(&self) -> Result<(), ApiError> {
        let retention = Duration::from_secs(self.parts.limits.query_retention_seconds);
        let calendar = Calendar::new(self.etcd.clone(), retention);
        if calendar.exists().await? {
            return Ok(());
        }
        let now = self.parts.catalog.earlier_time().await.map_err(unavailable)?;
        calendar.restore(&self.query_store.endings().await?, now.as_millis() as u64).await
    }

    /// Call it between reading etcd and acting on what it said.
    pub(super) async fn check_etcd(&self) -> Result<(), ApiError> {
        self.parts.catalog.check_etcd_now().await.map_err(unavailable)
    }

    async fn adopt_orphans(self: &Arc<Self>) -> Result<(), ApiError> {
        let mut orphans = self.query_store.orphans().await?;
        if !orphans.is_empty() {
            self.parts.health.await_store(STAND_IN_HEAD_START).await;
        }
        // The reapers then mostly try different ones.
        orphans.shuffle(&mut rand::rng());
        let adopt = |id| async move {
            let snapshot = self.query_store.read(id).await?;
            let is_orphan = snapshot.record.state.needs_coordinator() && snapshot.owner.is_none();
            if is_orphan { self.adopt(snapshot).await } else { Ok(()) }
        };
        for_each(orphans, ADOPTIONS_AT_ONCE, "adopt", adopt).await;
        Ok(())
    }

    async fn expire(&self, calendar: &mut Calendar) -> Result<(), ApiError> {
        if self.parts.catalog.check_etcd().await.is_err() {
            return Ok(());
        }
        let horizon = calendar.turn().await?;
        let kept = self.parts.limits.queries_kept;
        let expired = self.query_store.expired(horizon, kept).await?;
        for batch in expired.chunks(EXPIRIES_PER_WRITE) {
            self.forget(batch).await?;
        }
        let strays = self.query_store.expired_strays(horizon).await?;
        for_each(strays, EXPIRIES_AT_ONCE, "expire", |id| self.delete_stray(id)).await;
        Ok(())
    }

    /// A stray is kept for a whole retention, by when its query would have expired in any case.
    async fn find_strays(&self) -> Result<(), ApiError> {
        let stored = PartStore::queries_in(&*self.parts.catalog.answer_store()).await;
        self.query_store.note_strays(stored.map_err(unavailable)?).await
    }

    async fn delete_stray(&self, id: QueryId) -> Result<(), ApiError> {
        match self.query_store.read(id).await {
            Err(error) if error.code == ErrorCode::UnknownQuery => {
                self.check_etcd().await?;
                self.part_store(id).delete().await.map_err(unavailable)?;
            }
            outcome => drop(outcome?),
        }
        self.query_store.forget_stray(id).await
    }

    /// The parts go first, which makes room in a full store, and etcd's keys last. So if we stop halfway, the
    /// next round finds the queries again.
    async fn forget(&self, ids: &[QueryId]) -> Result<(), ApiError> {
        let delete_objects = async |snapshot: QuerySnapshot| {
            let id = snapshot.id;
            if snapshot.record.is_quick {
                return Some(snapshot);
            }
            let part_store = self.part_store(id);
            let delete = async {
                if snapshot.record.across().is_some() {
                    self.parts.catalog.delete_flow_scope(id).await.map_err(unavailable)?;
                }
                part_store.delete().await.map_err(unavailable)
            };
            let outcome = tokio::select! {
                biased;
                () = self.parts.health.persists(&[HealthCondition::NoStore], Duration::ZERO) => return None,
                outcome = delete => outcome,
            };
            if let Err(error) = outcome {
                tracing::warn!(query = %id, %error, "cannot expire the query yet");
                return None;
            }
            Some(snapshot)
        };
        let mut emptied = Vec::new();
        for some in ids.chunks(RECORDS_PER_READ) {
            let mut ended = self.query_store.read_records(some).await?;
            ended.retain(|snapshot| !snapshot.record.state.needs_coordinator());
            self.check_etcd().await?;
            emptied.extend(
                join_all(ended.into_iter().map(delete_objects)).await.into_iter().flatten(),
            );
        }
        self.query_store.expire_in_ledger(&emptied).await?;
        for some in emptied.chunks(RECORDS_PER_READ) {
            self.query_store.forget(some).await?;
        }
        Ok(())
    }

    /// `noticed` has the leftovers that the round before found.
    async fn sweep(&self, noticed: &mut HashSet<QueryId>) -> Result<(), ApiError> {
        let leftovers = self.query_store.leftovers().await?;
        let due = leftovers.iter().copied().filter(|id| noticed.contains(id)).collect();
        *noticed = leftovers.into_iter().collect();
        for_each(due, EXPIRIES_AT_ONCE, "sweep", |id| self.delete_leftovers(id)).await;
        Ok(())
    }

    async fn delete_leftovers(&self, id: QueryId) -> Result<(), ApiError> {
        match self.query_store.read(id).await {
            Ok(snapshot) if snapshot.record.state.needs_no_parts() => {
                self.check_etcd().await?;
                self.part_store(id).delete_parts().await.map_err(unavailable)?;
            }
            Err(error) if error.code != ErrorCode::UnknownQuery => return Err(error),
            _ => {}
        }
        self.query_store.forget_leftovers(id).await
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
