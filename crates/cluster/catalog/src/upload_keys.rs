//! Uploads whose IDs follow from keys that only their senders know.

use std::collections::HashMap;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use crate::state::Stage;
use crate::{Catalog, Error, UploadId, User};

/// A key that is heard counts within two of these rounds.
const ROUNDS_PER_RETENTION: u32 = 8;
const ROUND_MAX: Duration = Duration::from_secs(600);

/// The runs that could grow at the last round, and whether each one's key has been shown since. Anybody
/// can offer a key, so that must cost etcd nothing.
#[derive(Debug, Default)]
pub(crate) struct KeysHeard(Mutex<HashMap<UploadId, bool>>);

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
    pub fn keep_alive(&self, user: &str, key: &str) {
        let upload = UploadId::of_key(user, key);
        self.keys_heard.lock().entry(upload).and_modify(|is_heard| *is_heard = true);
    }

    /// One round: begins the age of each run again that was [kept alive](Catalog::keep_alive) here.
    pub async fn renew_kept_alive(&self) -> Result<(), Error> {
        let mut runs = self.folders().await?;
        runs.retain(|(_, folder)| folder.value.can_grow());
        let unheard = runs.iter().map(|(name, _)| (*name, false)).collect();
        let heard = std::mem::replace(&mut *self.keys_heard.lock(), unheard);
        runs.retain(|(name, _)| heard.get(name) == Some(&true));
        for (name, folder) in runs {
            self.renew_if_growing(name, &folder.value).await?;
        }
        Ok(())
    }

    /// Returns only if there is no `retention`.
    pub(crate) async fn keep_renewing(&self, retention: Option<Duration>) {
        let Some(retention) = retention else { return };
        loop {
            let round = async {
                self.check_etcd().await?;
                self.renew_kept_alive().await
            };
            if let Err(error) = round.await {
                tracing::debug!(%error, "cannot renew the runs of refused recorders now");
            }
            tokio::time::sleep(ROUND_MAX.min(retention / ROUNDS_PER_RETENTION)).await;
        }
    }
}

impl KeysHeard {
    fn lock(&self) -> MutexGuard<'_, HashMap<UploadId, bool>> {
        self.0.lock().expect("no holder panics")
    }
}
