//! The store's copy of the ages that retention goes by, so that a rebuild puts off no expiry.
//!
//! Each round of cleaning writes one object with the catalog's clock and every claim's ages. A rebuild
//! gives a claim its age back unless it has been renewed, relabelled or has grown since. So an age is never too great.

use std::collections::HashMap;
use std::time::Duration;

use contrail_etcd::{Era, Txn, TxnOp};
use contrail_recording::RecordingId;
use object_store::ObjectStoreExt;
use serde::{Deserialize, Serialize};

use crate::past::Ages;
use crate::state::{CLOCK_KEY, Folder, Stage, encode};
use crate::{Catalog, Error, UploadId, layout};

/// With the longest labels and readers, so many folders fit one transaction.
const FOLDERS_PER_WRITE: usize = 32;

#[derive(Default, Serialize, Deserialize)]
struct StoredAges {
    clock_milliseconds: u64,
    claims: HashMap<UploadId, ClaimAges>,
}

#[derive(Serialize, Deserialize)]
struct ClaimAges {
    version: u64,
    renewal: u64,
    newest: RecordingId,
    aging_since: Option<u64>,
    past: Ages,
}

impl Catalog {
    /// It writes nothing in a cluster that has never had a retention.
    pub async fn store_ages(&self) -> Result<(), Error> {
        let Some(clock) = self.etcd.get(CLOCK_KEY).await? else { return Ok(()) };
        self.check_etcd_now().await?;
        let (mut stored, folders) = (StoredAges::default(), self.folders().await?);
        stored.clock_milliseconds = self.advance_clock(Duration::ZERO).await?;
        for (name, folder) in folders {
            let Folder { renewal, aging_since, .. } = folder.value;
            let Some(entry) = folder.value.entry(name) else { continue };
            let version = entry.label.version;
            let (newest, past) = (entry.length.id, folder.value.past.ages.clone());
            stored.claims.insert(name, ClaimAges { version, renewal, newest, aging_since, past });
        }
        // An etcd that was emptied meanwhile has lacked claims, or their ages.
        if self.etcd.era().await? == Era::of(clock.mod_revision()) {
            self.store.put(&layout::AGES.into(), seal(&encode(&stored)).into()).await?;
        }
        Ok(())
    }

    /// Where a clock that etcd lacks goes on from.
    pub(crate) async fn stored_clock(&self) -> Result<u64, Error> {
        Ok(self.stored_ages().await?.map_or(0, |stored| stored.clock_milliseconds))
    }

    pub(crate) async fn restore_ages(&self) -> Result<(), Error> {
        let Some(stored) = self.stored_ages().await? else { return Ok(()) };
        // By a clock that is behind, no stored time means what it did.
        if self.advance_clock(Duration::ZERO).await? < stored.clock_milliseconds {
            return Ok(());
        }
        let mut changes = Vec::new();
        for (name, seen) in self.folders().await? {
            let is_saved = seen.value.stage == Stage::Saved;
            let Some(ages) = stored.claims.get(&name).filter(|_| is_saved) else { continue };
            let mut folder = seen.value.clone();
            if folder.label.version <= ages.version
                && folder.renewal <= ages.renewal
                && folder.ends_at(ages.newest)
            {
                folder.aging_since = folder.aging_since.or(ages.aging_since);
            }
            if folder.past.ages == Ages::default() {
                folder.past.ages = ages.past.clone();
            }
            let aged = Txn::new().when([seen.unchanged()]).and_then([seen.replace(&folder)]);
            changes.push(TxnOp::txn(aged));
        }
        for some in changes.chunks(FOLDERS_PER_WRITE) {
            self.change([], some).await?;
        }
        Ok(())
    }

    /// A damaged copy counts as none, since one flipped digit could expire a recording.
    async fn stored_ages(&self) -> Result<Option<StoredAges>, Error> {
        let sealed = self.read(&layout::AGES.into()).await?;
        Ok(sealed.and_then(|sealed| serde_json::from_slice(unseal(&sealed)?).ok()))
    }
}

/// Puts a hash before the bytes.
pub fn seal(bytes: &[u8]) -> Vec<u8> {
    [blake3::hash(bytes).as_bytes(), bytes].concat()
}

/// The inverse of [`seal`]. `None` if the bytes are damaged.
pub fn unseal(sealed: &[u8]) -> Option<&[u8]> {
    let (hash, bytes) = sealed.split_first_chunk::<{ blake3::OUT_LEN }>()?;
    (blake3::hash(bytes) == *hash).then_some(bytes)
}
