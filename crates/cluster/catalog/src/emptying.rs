//! Empties each deleted folder in one task, however often its deletion is repeated.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use crate::{Catalog, Error, UploadId};

/// How often a folder that is kept for queries looks whether they have ended.
const KEPT_POLL_INTERVAL: Duration = Duration::from_secs(5);

/// The folders that have a task on this node, and whether each was asked for since its pass began.
#[derive(Clone, Debug, Default)]
pub(crate) struct Emptying(Arc<Mutex<HashMap<UploadId, bool>>>);

impl Catalog {
    /// Only for a folder that has its tombstone.
    pub(crate) fn empty_in_background(&self, name: UploadId) {
        if self.emptying.0.lock().expect("no holder panics").insert(name, true).is_some() {
            return;
        }
        let catalog = self.clone();
        tokio::spawn(async move {
            while catalog.emptying.begin_pass(name) {
                if let Err(error) = catalog.empty_after_queries(name).await {
                    tracing::warn!(%error, upload = %name, "leaving a folder to the cleaner");
                }
            }
        });
    }

    async fn empty_after_queries(&self, name: UploadId) -> Result<(), Error> {
        while !self.empty(name).await? {
            tokio::time::sleep(KEPT_POLL_INTERVAL).await;
        }
        Ok(())
    }
}

impl Emptying {
    /// False if nobody has asked again, and then the task must end.
    fn begin_pass(&self, name: UploadId) -> bool {
        let mut folders = self.0.lock().expect("no holder panics");
        let is_wanted = folders.insert(name, false) == Some(true);
        if !is_wanted {
            folders.remove(&name);
        }
        is_wanted
    }
}
