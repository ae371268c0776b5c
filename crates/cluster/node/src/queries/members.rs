//! Finding the members that a query may use, and keeping the engine told of them.

use std::time::{Duration, Instant};

use contrail_api::ApiError;
use contrail_engine::Preference;
use contrail_peers::Turnout;
use contrail_query::Policy;
use contrail_recording::RecordingId;
use tokio::time::sleep;

use super::Queries;
use super::work::explain;
use crate::stored::unavailable;

/// A planner sees for itself when a worker dies. This is how soon it can use one that has joined.
const CANVASS_INTERVAL: Duration = Duration::from_millis(500);
const LIST_RECALLED_FOR: Duration = Duration::from_secs(10);

impl Queries {
    /// Call this before the engine is given the query. Returns false if another edition's nodes
    /// would serve it better, as in the first half of an upgrade.
    pub(crate) async fn find_workers(
        &self,
        recording: RecordingId,
        policy: Policy,
    ) -> Result<bool, ApiError> {
        let preference = self.parts.engine.preference(recording, policy).await.map_err(explain)?;
        let Turnout { usable, largest } = self.canvass(preference, Instant::now()).await?;
        Ok(usable >= largest.min(self.parts.limits.cores_per_query.into()))
    }

    /// Enough to plan a query with. It reads etcd only if this node's list is old.
    pub(super) async fn recall_workers(
        &self,
        recording: RecordingId,
        policy: Policy,
    ) -> Result<(), ApiError> {
        let (preference, now) = (
            self.parts.engine.preference(recording, policy).await.map_err(explain)?,
            Instant::now(),
        );
        self.canvass(preference, now.checked_sub(LIST_RECALLED_FOR).unwrap_or(now)).await.map(drop)
    }

    /// Keeps the list up to date for this node's running queries and links. Never returns.
    pub(crate) async fn follow_workers(&self) {
        loop {
            let since = Instant::now();
            sleep(CANVASS_INTERVAL).await;
            for preference in self.parts.engine.active_preferences() {
                // Without etcd, the last list serves.
                _ = self.canvass(preference, since).await;
            }
        }
    }

    async fn canvass(
        &self,
        Preference { buckets, cores, .. }: Preference,
        since: Instant,
    ) -> Result<Turnout, ApiError> {
        let (engine, roster) = (&self.parts.engine, &self.parts.roster);
        let turnout = roster.canvass(&buckets, cores, since).await.map_err(unavailable)?;
        crate::engine::set_members(engine, roster);
        Ok(turnout)
    }
}
