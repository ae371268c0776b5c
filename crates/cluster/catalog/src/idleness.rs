//! The store's copy of how long a live run is known to have been idle.
//!
//! An idle recorder reports that to etcd every two seconds, which is too often for the store. While the recorder
//! lives, its next report makes up for a rebuild. So the store gets a report when the recorder falls silent, when
//! the run is known to be over, and otherwise about once a minute.

use std::collections::HashMap;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use futures::{StreamExt, stream};
use object_store::{ObjectStoreExt, PutPayload};
use tokio::time::{Instant, sleep};

use crate::state::{Folder, Stage};
use crate::{ATTEMPTS_MAX, Catalog, Error, Idleness, UploadId, layout};

/// Two reports in a row are missing by then.
const SILENT_AFTER: Duration = Duration::from_secs(5);
/// About so much of an idle time is unsaved again if the recorder and etcd are lost together.
const UNSTORED_MAX: Duration = Duration::from_secs(60);
const ROUND_INTERVAL: Duration = Duration::from_secs(1);
const RUNS_AT_ONCE: usize = 8;

/// The latest reports that this node has had, and has not stored.
#[derive(Debug, Default)]
pub(crate) struct IdleReports(Mutex<HashMap<UploadId, Report>>);

#[derive(Clone, Copy, Debug)]
struct Report {
    /// In nanoseconds by the recorder's clock.
    idle_at: u64,
    heard_at: Instant,
    unstored_since: Instant,
}

impl IdleReports {
    pub(crate) fn note(&self, upload: UploadId, (_, idle_at): Idleness) {
        let (mut reports, heard_at) = (self.lock(), Instant::now());
        let unstored_since = reports.get(&upload).map_or(heard_at, |it| it.unstored_since);
        reports.insert(upload, Report { idle_at, heard_at, unstored_since });
    }

    fn lock(&self) -> MutexGuard<'_, HashMap<UploadId, Report>> {
        self.0.lock().expect("no holder panics")
    }
}

impl Catalog {
    /// The next round of cleaning makes up for a failure. Never returns.
    pub(crate) async fn keep_storing_idleness(&self) {
        loop {
            sleep(ROUND_INTERVAL).await;
            let due = Vec::from_iter(self.idle_reports.lock().extract_if(|_, report| {
                report.heard_at.elapsed() >= SILENT_AFTER
                    || report.unstored_since.elapsed() >= UNSTORED_MAX
            }));
            let store = |(upload, report)| async move {
                if let Err(error) = self.store_report(upload, report).await {
                    tracing::debug!(%error, %upload, "only etcd knows that a run was idle");
                }
            };
            stream::iter(due).for_each_concurrent(RUNS_AT_ONCE, store).await;
        }
    }

    async fn store_report(&self, upload: UploadId, report: Report) -> Result<(), Error> {
        let Some(folder) = self.folder(upload).await? else { return Ok(()) };
        let has_changed_nodes = folder.value.idle_at > Some(report.idle_at)
            && report.heard_at.elapsed() >= SILENT_AFTER;
        if has_changed_nodes { Ok(()) } else { self.store_idleness(upload, &folder.value).await }
    }

    /// Earlier notices go.
    pub(crate) async fn store_idleness(
        &self,
        name: UploadId,
        folder: &Folder,
    ) -> Result<(), Error> {
        let Some(idleness) = folder.idleness() else { return Ok(()) };
        self.store.put(&name.idle_notice(idleness), PutPayload::new()).await?;
        let mut earlier = self.paths_under(&name.later_labels()).await?;
        earlier.retain(|path| layout::idleness_in(path).is_some_and(|it| it < idleness));
        self.remove(earlier).await
    }

    /// Gives etcd what the store was seen to have, unless the run's recorder has reported since.
    pub(crate) async fn restore_idleness(
        &self,
        name: UploadId,
        stored: Idleness,
    ) -> Result<(), Error> {
        for _ in 0..ATTEMPTS_MAX {
            let folder = self.folder(name).await?.filter(|it| it.value.idle_at < Some(stored.1));
            let Some(folder) = folder else { return Ok(()) };
            let Some(idle) = folder.value.with_idleness(stored) else { return Ok(()) };
            if self.change([folder.unchanged()], [folder.replace(&idle)]).await? {
                return Ok(());
            }
        }
        Err(Error::Contended)
    }
}

impl Folder {
    /// `None` unless it says more than the newest length does.
    pub(crate) fn idleness(&self) -> Option<Idleness> {
        let newest =
            self.newest.as_ref().filter(|_| self.stage == Stage::Saved && self.can_grow())?;
        let last_event = newest.times.map(|(_, last)| last);
        Some((newest.facts.instructions, self.idle_at.filter(|_| self.idle_at > last_event)?))
    }
}
