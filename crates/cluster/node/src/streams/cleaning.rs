//! Removing streams, and what has expired of those that have no follower.

use std::collections::HashMap;
use std::time::Duration;

use contrail_catalog::{STEPS_PER_KEPT_PAST, UploadId};
use contrail_engine::{StreamId, stored_graph_folder};
use contrail_query::Policy;
use contrail_recording::{Lineage, RecordingId};
use contrail_settings::Limits;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::sleep;

use super::StreamRegistry;

/// A follower sees for itself that its run has been deleted, and so does the node that deletes it. This is for the rest.
const PERIOD_MAX: Duration = Duration::from_secs(120);
const PERIOD_MIN: Duration = Duration::from_secs(2);
const CLEANER_KEY: &str = "/contrail/streams/cleaner";

/// Graphs expire in the same steps as their runs.
pub(super) fn period(limits: &Limits) -> Duration {
    let step = |seconds| Duration::from_secs(seconds) / STEPS_PER_KEPT_PAST;
    limits.kept_past_seconds.map_or(PERIOD_MAX, step).clamp(PERIOD_MIN, PERIOD_MAX)
}

impl StreamRegistry {
    /// Deletes the graph of a length's run, with its follower's verdict. The run's next length begins another.
    pub(crate) async fn delete(&self, length: RecordingId, policy: Policy) -> anyhow::Result<()> {
        let Some(length) = self.locate(length, policy).await? else { return Ok(()) };
        self.delete_graph(length.stream).await
    }

    /// For a run that stays. Its next graph may begin as soon as the record has gone, so this one is listed first.
    async fn delete_graph(&self, id: StreamId) -> anyhow::Result<()> {
        let store = self.catalog.derived_store(&RecordingId(id.run));
        let listing = store.list(Some(&stored_graph_folder(id.policy)));
        let paths: Vec<_> = listing.map_ok(|object| object.location).try_collect().await?;
        self.ledger.remove(id).await?;
        self.delete_stored_tip(id).await?;
        let deletions = store.delete_stream(stream::iter(paths).map(Ok).boxed());
        Ok(deletions.map_ok(drop).try_collect().await?)
    }

    /// For a claim that has been deleted, and had a length of this run.
    pub(crate) async fn forget_run(&self, lineage: Lineage) -> anyhow::Result<()> {
        for id in Policy::ALL.map(|policy| StreamId { run: lineage.run, policy }) {
            if self.ledger.record(id).await?.value.is_some() {
                self.remove(id).await?;
            }
        }
        Ok(())
    }

    /// Takes turns with the other nodes at [`StreamRegistry::clean`]. Never returns.
    pub(crate) async fn keep_clean(&self) {
        let period = self.cleaning_period;
        loop {
            sleep(period.mul_f64(rand::random_range(0.25..0.75))).await;
            if self.catalog.take_turn(CLEANER_KEY, period).await.is_ok_and(|is_due| is_due)
                && let Err(error) = self.clean().await
            {
                tracing::warn!(%error, "cannot look for the graphs of deleted runs now");
            }
        }
    }

    /// Removes the streams of the runs that have been deleted, and those without a follower whose whole span has expired.
    /// If only a part has, a follower is called to let go of that.
    async fn clean(&self) -> anyhow::Result<()> {
        let claims = self.catalog.list().await?;
        let claims =
            HashMap::<UploadId, _>::from_iter(claims.iter().map(|it| (it.folder, it.kept_from)));
        for (id, seen) in self.ledger.snapshots().await? {
            let Some(record) = &seen.record.value else { continue };
            let Some(&kept_from) = claims.get(&record.claim) else {
                // The claim may be newer than the list.
                if self.catalog.confirmed_entry(record.claim).await?.is_none() {
                    self.remove(id).await?;
                }
                continue;
            };
            let Some(root) = record.tip.root().filter(|_| seen.owner.is_none()) else { continue };
            if root.span.end <= kept_from {
                self.delete_graph(id).await?;
            } else if root.span.start.max(record.kept_from) < kept_from {
                self.ledger.request_tidying(id, &seen).await?;
            }
        }
        Ok(())
    }

    /// Once the stream has no follower, calls one, which begins by looking for objects that no tip needs.
    pub(super) async fn tidy_when_idle(&self, id: StreamId) {
        let mut pause = PERIOD_MIN;
        loop {
            sleep(pause).await;
            pause = (pause + PERIOD_MIN).min(PERIOD_MAX);
            let Ok(seen) = self.ledger.snapshot(id).await else { continue };
            if seen.record.value.is_none()
                || seen.backlog.revision == 0
                    && self.ledger.request_tidying(id, &seen).await.is_ok()
            {
                return;
            }
        }
    }

    /// For a run that has been deleted. What a follower stores meanwhile goes with the catalog's next cleaning.
    pub(super) async fn remove(&self, id: StreamId) -> anyhow::Result<()> {
        self.ledger.remove(id).await?;
        self.delete_stored_tip(id).await?;
        Ok(self
            .catalog
            .remove_derived(RecordingId(id.run), &stored_graph_folder(id.policy))
            .await?)
    }
}
