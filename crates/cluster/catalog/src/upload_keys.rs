//! Uploads whose IDs follow from keys that only their senders know.

use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::state::Stage;
use crate::{Catalog, Error, UploadId, User};

/// Anybody can offer a key, so a process looks for at most one in this time.
const LOOK_UP_PAUSE: Duration = Duration::from_millis(20);

static LAST_LOOK_UP: Mutex<Option<Instant>> = Mutex::const_new(None);

/// What a key stands for.
pub(crate) enum Keyed {
    Begun(UploadId),
    Free(UploadId),
}

impl Catalog {
    pub(crate) async fn upload_of_key(&self, key: &str, user: &User) -> Result<Keyed, Error> {
        let upload = UploadId::of_key(&user.name, key);
        // In this order, since a folder leaves etcd only once it has its tombstone.
        match self.folder(upload).await?.map(|seen| seen.value) {
            Some(folder) if folder.stage != Stage::Doomed => Ok(Keyed::Begun(upload)),
            None if !self.has_tombstone(upload).await? => Ok(Keyed::Free(upload)),
            _ if self.is_deleted_claim(upload).await? => Err(Error::UnknownUpload(upload)),
            _ => Ok(Keyed::Free(UploadId::random())),
        }
    }

    /// A heartbeat that is believed for its upload's `key`, and not for a user's token.
    pub async fn keep_alive(&self, user: &str, key: &str) -> Result<(), Error> {
        let mut last = LAST_LOOK_UP.lock().await;
        if let Some(last) = *last {
            sleep_until(last + LOOK_UP_PAUSE).await;
        }
        *last = Some(Instant::now());
        drop(last);
        let upload = UploadId::of_key(user, key);
        match self.folder(upload).await? {
            Some(folder) if folder.value.aging_since.is_some() => {
                self.renew_if_growing(upload, &folder.value).await
            }
            _ => Ok(()),
        }
    }
}
