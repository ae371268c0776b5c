//! Becoming the coordinator of a saved job that has none, or of a query whose answer is lost.

use std::sync::Arc;
use std::time::Duration;

use contrail_api::{ApiError, ErrorCode};
use contrail_engine::QueryId;
use contrail_peers::PeerId;
use tokio::time::{sleep, timeout};

use super::coordinator::Start;
use super::failures::{DEATHS_TO_FAIL, DEATHS_TO_REST, DEATHS_TO_SUSPECT};
use super::leases::LEASE_LIFE;
use super::query_store::{Ownership, QuerySnapshot};
use super::setbacks::PAUSE_MIN;
use super::state::Outcome;
use super::{COORDINATED_MAX, Queries};
use crate::stored::unavailable;

/// What the lease and a reaper's round leave of the 3 s in which a dead machine's queries must move.
const HOLDER_TIMEOUT: Duration = Duration::from_millis(150);
/// Over two of a coordinator's checks of its ownership.
const HOLDER_HEAD_START: Duration = Duration::from_secs(1);

impl Queries {
    /// Whether it worked, or somebody else was quicker, shows when the caller looks again.
    pub(super) async fn adopt(self: &Arc<Self>, snapshot: QuerySnapshot) -> Result<(), ApiError> {
        let (id, saved, roster) = (snapshot.id, &snapshot.record, &self.parts.roster);
        if self.parts.leave.is_cancelled() {
            return Err(unavailable("this node is leaving"));
        }
        let Some(mut record) = saved.taken_by(roster.me()) else { return Ok(()) };
        // An etcd that has gone back shows jobs as running that have ended since.
        self.check_etcd().await?;
        self.load_scope(id, &mut record).await?;
        if record.state.is_repairing() {
            // Without any, the takeover or its attempt fails.
            self.find_length(&mut record).await?;
        }
        if snapshot.owner.as_ref().is_some_and(|owner| !roster.is_dead(owner.peer.id)) {
            record.failures.add_distrusted();
        }
        if let Some(holder) = saved.failures.holder().filter(|_| snapshot.owner.is_none()) {
            if holder == roster.me().peer.id && self.attempt(id).is_some_and(|it| it.is_running()) {
                // It is about to write its key again, or else to let go.
                return Ok(());
            }
            self.give_way_to(holder, id).await?;
        }
        let has_failed_here =
            saved.failures.prefers_another_node() && saved.coordinator == roster.me().view.name;
        if !self.find_workers(record.computed_on(), record.policy()).await? || has_failed_here {
            // Any other node that wants the query gets there first, and may do better.
            sleep(PAUSE_MIN).await;
        }
        self.parts.health.give_way().await;
        self.check_quarantine(id, &record).await?;
        let deaths = self.count_deaths(&record.failures).await?;
        // A query whose answer is owed has been computed to its end, with no harm to its coordinator.
        if deaths >= DEATHS_TO_FAIL && !record.state.is_owed() {
            return self.give_up(&snapshot, deaths).await;
        }
        let slot = (deaths >= DEATHS_TO_SUSPECT)
            .then(|| self.suspect_slot.clone().try_acquire_owned())
            .transpose()
            .map_err(|_| unavailable("the query is waiting for a coordinator of its own"))?;
        record.failures.is_resting = deaths >= DEATHS_TO_REST && !record.state.is_owed();
        // It takes the slot after its rest, so that many queries can rest on one node at once.
        let slot = slot.filter(|_| !record.failures.is_resting);
        let under_way = self.takeovers_under_way.clone();
        if Arc::strong_count(&under_way) - 1 + self.coordinated() > COORDINATED_MAX {
            return Err(unavailable("this node cannot coordinate another query now"));
        }
        let lease = self.leases.take().await?;
        let owner = (&roster.me().peer, &lease);
        if let Some(revision) = self.query_store.take_over(&snapshot, &record, owner).await? {
            let (from, attempt) = (&saved.coordinator, record.attempts);
            let repairing = record.state.is_repairing();
            tracing::info!(query = %id, from, attempt, repairing, "took over");
            self.metrics.taken_over.inc();
            self.coordinate(Ownership::new(id, record, revision, lease), Start::Resumed(slot));
        }
        Ok(())
    }

    /// A coordinator that is still at work, though its lease has lapsed, gets time to write its key again.
    /// Among starved nodes it needs longer for that, and to answer at all.
    async fn give_way_to(&self, holder: PeerId, id: QueryId) -> Result<(), ApiError> {
        if let Some(member) = self.parts.roster.member(holder).await.map_err(unavailable)? {
            let inspection = self.parts.dialer.inspect(&member.peer, id.to_string());
            let least = if self.parts.health.is_starved() { LEASE_LIFE } else { Duration::ZERO };
            if let Ok(Ok(_)) = timeout(HOLDER_TIMEOUT.max(least), inspection).await {
                sleep(HOLDER_HEAD_START.max(least)).await;
            }
        }
        Ok(())
    }

    async fn give_up(
        self: &Arc<Self>,
        snapshot: &QuerySnapshot,
        deaths: usize,
    ) -> Result<(), ApiError> {
        let reason = format!("{deaths} coordinators died in a row while it made no progress");
        let error = ApiError::new(ErrorCode::Crashed, format!("the query was given up: {reason}"));
        if let Some(record) = snapshot.record.ended(Outcome::Failed(error.clone()), None)
            && self.query_store.overrule(snapshot, &record).await?
        {
            tracing::error!(query = %snapshot.id, "{error}");
            self.note_overruled(snapshot.id, &record);
        }
        Ok(())
    }
}
