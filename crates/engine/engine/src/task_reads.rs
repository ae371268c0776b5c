//! The front's reads of a recording for one task, which have that task's rank and are counted for it.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use contrail_recording::{InBulk, MANIFEST_NAME, Requester};
use contrail_scheduler::Reads;
use object_store::GetOptions;

use crate::{Objects, with_causes};

/// The store's limit on a chunk is far lower. This only keeps a hostile store from filling the memory.
const OBJECT_BYTES_MAX: u64 = 256 << 20;

pub(crate) struct TaskReads {
    requester: Arc<Requester>,
    bytes: AtomicU64,
}

impl TaskReads {
    pub(crate) fn new(level: u64) -> TaskReads {
        TaskReads { requester: Arc::new(Requester::new(level)), bytes: AtomicU64::new(0) }
    }

    pub(crate) fn count(&self, blocked: Duration) -> Reads {
        let (bytes, fetched_bytes) = (self.bytes.load(Relaxed), self.requester.fetched_bytes());
        Reads { bytes, fetched_bytes, blocked }
    }

    /// `None` if the recording has no such object.
    pub(crate) async fn read(
        &self,
        recording: Option<Objects>,
        name: &str,
        in_bulk: bool,
    ) -> Result<Option<Bytes>, String> {
        let store = match recording.ok_or("this task may not read the recording")? {
            // Its store may have the chunks of other recordings too.
            Objects::Of(recording) if !recording.names(name) => return Ok(None),
            // The folder of a run that grows may have a longer one by now.
            Objects::Of(recording) if name == MANIFEST_NAME => {
                return Ok(Some(recording.manifest().stored().clone()));
            }
            Objects::Of(recording) => recording.store(),
            Objects::All(store) => store,
        };
        let mut options = GetOptions::default();
        options.extensions.insert(self.requester.clone());
        if in_bulk {
            options.extensions.insert(InBulk);
        }
        let object = match store.get_opts(&name.into(), options).await {
            Ok(object) if object.meta.size > OBJECT_BYTES_MAX => return Ok(None),
            Ok(object) => object.bytes().await.map_err(|error| with_causes(&error))?,
            Err(object_store::Error::NotFound { .. }) => return Ok(None),
            Err(error) => return Err(with_causes(&error)),
        };
        self.bytes.fetch_add(object.len() as u64, Relaxed);
        Ok(Some(object))
    }
}
