//! Which recordings a cluster holds.
//!
//! Every upload gets a folder of its own in the store, under a random name that is never used
//! again, and the folder of the upload that wins *is* the recording. Nothing is shared between
//! folders, so removing one cannot harm another, however late the removal comes. etcd holds each
//! folder's state, which only moves forward:
//!
//! ```text
//! open ──► saved ──► doomed ──► (gone)
//!   └──────────────────▲
//! ```
//!
//! Three rules make the store enough to rebuild the catalog from, and make cleaning safe without
//! any clock or lock:
//!
//! 1. A folder gets its manifest only after every chunk was seen in it.
//! 2. A folder gets a tombstone only after it is doomed, and loses an object only after that.
//! 3. A folder is saved only if it has a manifest and no tombstone. Tombstones stay for good.
//!
//! # Derived objects
//!
//! [`Catalog::derived_store`] gives each recording a store for what nodes compute from it, such as
//! its linked graphs. Nodes may put objects there (in one piece), read ranges, list and delete.
//! The objects are a cache: **any of them may vanish at any time,** and a put may be refused. They
//! are removed with the recording, and the cleaner removes those that a slow writer adds later.

mod cleaning;
mod derived;
mod error;
mod layout;
mod reading;
mod state;
mod uploading;

use std::fmt::Display;
use std::sync::Arc;

use contrail_etcd::{Compare, CompareOp, Etcd, TxnOp};
use contrail_recording::RecordingId;
use contrail_settings::Durability;
use object_store::ObjectStore;

pub use crate::cleaning::Findings;
pub use crate::error::Error;
pub use crate::reading::Shelf;
pub use crate::state::{Entry, Label, UploadId};
use crate::state::{Stage, entry_key, pins_key};
pub use crate::uploading::User;

/// How often a change is tried when others keep changing the same keys.
const ATTEMPTS_MAX: usize = 8;

/// Cheap to clone. Any number of nodes may use one catalog at once.
#[derive(Clone, Debug)]
pub struct Catalog {
    etcd: Etcd,
    store: Arc<dyn ObjectStore>,
    durability: Durability,
}

/// For the transaction that saves a query: holds while the recording is in the catalog.
pub fn exists(recording: RecordingId) -> Compare {
    Compare::version(entry_key(recording), CompareOp::Greater, 0)
}

/// For the same transaction: the recording cannot be deleted until [`unpin`].
pub fn pin(recording: RecordingId, query: impl Display) -> TxnOp {
    TxnOp::put(format!("{}{query}", pins_key(recording)), "", None)
}

/// For the transaction that ends a query.
pub fn unpin(recording: RecordingId, query: impl Display) -> TxnOp {
    TxnOp::delete(format!("{}{query}", pins_key(recording)), None)
}

impl Catalog {
    pub fn new(etcd: Etcd, store: Arc<dyn ObjectStore>, durability: Durability) -> Catalog {
        Catalog { etcd, store, durability }
    }

    /// Every saved recording, the oldest first.
    pub async fn list(&self) -> Result<Vec<Entry>, Error> {
        let mut entries = self.entries().await?;
        entries.sort_by_key(|entry| (entry.label.uploaded_unix_seconds, entry.id));
        Ok(entries)
    }

    pub async fn describe(&self, id: RecordingId) -> Result<Entry, Error> {
        Ok(self.entry(id).await?.ok_or(Error::UnknownRecording(id))?.value)
    }

    /// Removes a recording that no query is using. Once this returns, no rebuild brings it back.
    /// Its chunks are removed in the background.
    pub async fn delete(&self, id: RecordingId, user: &User) -> Result<(), Error> {
        let folders = match self.entry(id).await? {
            Some(entry) if user.may_change(&entry.value.label) => {
                self.withdraw(id, entry.value.folder).await?;
                vec![entry.value.folder]
            }
            Some(entry) => return Err(Error::NotOwner(entry.value.label.owner)),
            // An earlier try at this deletion may have stopped short of the tombstone.
            None => (self.folders().await?.into_iter())
                .filter(|(_, folder)| folder.value.stage == Stage::Doomed)
                .filter_map(|(name, folder)| (folder.value.recording == Some(id)).then_some(name))
                .collect(),
        };
        if folders.is_empty() {
            return Err(Error::UnknownRecording(id));
        }
        for folder in folders {
            self.bury(folder).await?;
        }
        Ok(())
    }

    /// Takes the recording in `name` out of the catalog, unless somebody else has.
    async fn withdraw(&self, id: RecordingId, name: UploadId) -> Result<(), Error> {
        for _ in 0..ATTEMPTS_MAX {
            let Some(folder) = self.folder(name).await? else { return Ok(()) };
            if folder.value.stage != Stage::Saved {
                return Ok(());
            }
            if let Some(pin) = self.etcd.list(&pins_key(id)).await?.first() {
                let query = String::from_utf8_lossy(&pin.key()[pins_key(id).len()..]).into_owned();
                return Err(Error::InUse { recording: id, query });
            }
            let unpinned = Compare::version(pins_key(id), CompareOp::Equal, 0).with_prefix();
            let changes = [TxnOp::delete(entry_key(id), None), folder.at(Stage::Doomed)];

            if self.change([folder.unchanged(), unpinned], changes).await? {
                return Ok(());
            }
        }
        Err(Error::Contended)
    }
}
