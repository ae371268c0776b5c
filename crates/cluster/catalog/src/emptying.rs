//! Empties each deleted folder in one task, however often its deletion is repeated.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};

use crate::{Catalog, UploadId};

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
                if let Err(error) = catalog.empty(name).await {
                    tracing::warn!(%error, upload = %name, "leaving a folder to the cleaner");
                }
            }
        });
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
