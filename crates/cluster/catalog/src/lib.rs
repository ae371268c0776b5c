//! Which recordings a cluster holds.
//!
//! Every upload gets a folder of its own in the store, under a random name that is never used
//! again. A saved folder is a *claim*: one user's copy of a recording, under a name that no other
//! claim has. A recording is in the catalog for as long as anybody has a claim on it. Nothing is
//! shared between folders, so removing one cannot harm another, however late the removal comes.
//! etcd holds each folder's state, which only moves forward:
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
//! 2. A folder gets a tombstone only by a verdict that rests on the store alone, and is emptied only after that.
//! 3. A folder is saved only if it has a manifest and no tombstone. Tombstones stay for good.
//!
//! And five keep what was acknowledged:
//!
//! 1. A change names its claim and the version that it replaces, so a late request undoes nothing.
//! 2. etcd may have lost writes, so a folder is reconciled with the store before any change.
//! 3. A folder that has a manifest or a saved label is doomed only by its deletion or its age. A rebuild only adds.
//! 4. An acknowledgement hashes the chunks that it did not receive itself, and renews the claim's age.
//! 5. An acknowledgement leaves a mark in the store. Nothing is answered from an etcd that lacks it.
//!
//! # Runs that grow
//!
//! A continuous recorder sends a manifest at each checkpoint. Each is a *length* of the run: an
//! immutable recording with an ID of its own, whose chunks are in the same folder as those of the
//! lengths before it. The claim stands for the newest, and deleting it deletes them all. Between
//! checkpoints it sends *fresh* lengths, which are soon dropped (`fresh.rs`). Under retention its
//! lengths come to begin later, and the old ones expire (`past.rs`).
//!
//! # Derived objects
//!
//! [`Catalog::derived_store`] gives each recording a store for what nodes compute from it, such as
//! its linked graphs. Nodes may put objects there (in one piece), read ranges, list and delete.
//! The objects are a cache: **any of them may vanish at any time,** and a put may be refused. They
//! are removed with the recording, and the cleaner removes those that a slow writer adds later.
//! In a store that is nearly full they are the first to go, the oldest first, and a put fails in the
//! way that [`contrail_store::is_full`] recognises. In a small store a put may also have to wait.

mod ages;
mod burying;
mod checking;
mod choosing;
mod cleaning;
mod copies;
mod dating;
mod deleting;
mod derived;
mod doubts;
mod emptying;
mod error;
mod expired_ids;
mod flow_scopes;
mod fresh;
mod growing;
mod heartbeats;
mod identities;
mod idleness;
mod index;
mod inspection;
mod kept;
mod labels;
mod layout;
mod lineages;
mod listing;
mod marks;
mod migration;
mod mirror;
mod naming;
mod newcomers;
mod older_nodes;
mod past;
mod quota;
mod reading;
mod rebuild_job;
mod rebuilding;
mod rechecking;
mod reconciling;
mod restarts;
mod retention;
mod revocations;
mod sealed;
mod series;
mod shared_read;
mod shelf;
mod space;
mod state;
mod stored_labels;
mod tails;
mod tombstone_counts;
mod trust;
mod turns;
mod unentered;
mod unfinished;
mod unlisting;
mod upload_keys;
mod uploading;
mod verdicts;
mod waiting;
mod write_guard;

use std::fmt::Display;
use std::sync::Arc;
use std::sync::atomic::AtomicI64;
use std::time::Duration;

use contrail_etcd::{Compare, CompareOp, Etcd, GetOptions, KeyValue, TxnOp};
use contrail_recording::RecordingId;
pub use contrail_settings::Space;
use contrail_settings::{Durability, Limits};
use object_store::ObjectStore;

pub use crate::ages::{seal, unseal};
pub use crate::choosing::{Choice, ClaimVersion};
pub use crate::derived::STREAM_RECORDS;
use crate::emptying::Emptying;
pub use crate::error::Error;
pub use crate::fresh::FRESH_LENGTHS_MAX;
pub use crate::heartbeats::Idleness;
pub use crate::identities::{ACCOUNTS_PREFIX, SPELLINGS_PREFIX};
pub use crate::index::{Claim, Index, ListPlace};
pub use crate::kept::QUERIES_PREFIX;
pub use crate::labels::LabelChange;
pub use crate::newcomers::Newcomer;
pub use crate::past::STEPS_PER_KEPT_PAST;
pub use crate::quota::Quota;
use crate::reading::ChunkNames;
pub use crate::rebuild_job::RebuildProgress;
pub use crate::rebuilding::Findings;
pub use crate::retention::heartbeat_period;
pub use crate::revocations::{Revocation, TOKENS_VERSION_KEY, restored_revocations};
use crate::shared_read::SharedRead;
pub use crate::shelf::Shelf;
use crate::space::SpaceTracker;
use crate::state::{AllFolders, length_key, lengths_key, pins_key};
pub use crate::state::{Entry, Label, Length, UploadId};
use crate::trust::Trust;
use crate::turns::ManifestTurns;
pub use crate::turns::{MANIFESTS_BYTES_MAX, bytes_to_finish};
use crate::upload_keys::KeysHeard;
pub use crate::uploading::{Role, User};
pub use crate::write_guard::between_rebuilds;

/// What a node keeps of the names of chunks: for its clients, and for its tasks.
pub const CHUNK_NAMES_BYTES: u64 = 2 * reading::CHUNK_NAMES_BYTES_MAX;
/// How often a change is tried when others keep changing the same keys.
const ATTEMPTS_MAX: usize = 8;

/// Cheap to clone. Any number of nodes may use one catalog at once.
#[derive(Clone, Debug)]
pub struct Catalog {
    etcd: Etcd,
    store: Arc<dyn ObjectStore>,
    durability: Durability,
    quota: Quota,
    /// How many recordings all users together may have.
    capacity: u64,
    /// How many uploads a user may ever make. By default it follows from the quota.
    uploads_max: Option<u64>,
    space: Arc<SpaceTracker>,
    all_folders: Arc<SharedRead<AllFolders>>,
    mirror: Arc<mirror::Mirror>,
    older_nodes: Arc<older_nodes::OlderNodes>,
    expired_ids: Arc<expired_ids::Reads>,
    chunk_names: ChunkNames,
    check_step: Duration,
    reread_bytes: u64,
    asked_lengths_max: usize,
    marks_kept: usize,
    trust: Arc<Trust>,
    /// One at which the job of rebuilding was seen to be no running recovery.
    harmless_job_revision: Arc<AtomicI64>,
    damage_searches: Arc<SharedRead<()>>,
    turns: ManifestTurns,
    emptying: Emptying,
    keys_heard: Arc<KeysHeard>,
    heartbeats: Arc<heartbeats::Heartbeats>,
    idle_reports: Arc<idleness::IdleReports>,
}

/// Reads up to `most` of the claims on a recording, each as a key for [`claim_of`].
pub fn get_claims(recording: RecordingId, most: usize) -> TxnOp {
    let keys = GetOptions::new().with_prefix().with_keys_only().with_limit(most as i64);
    TxnOp::get(lengths_key(recording), Some(keys))
}

pub fn claim_of(length: &KeyValue) -> Option<UploadId> {
    length.key_str().ok()?.rsplit('/').next()?.parse().ok()
}

/// For the transaction that saves a query: holds while the recording is in the catalog.
pub fn exists(recording: RecordingId) -> Compare {
    Compare::version(lengths_key(recording), CompareOp::Greater, 0).with_prefix()
}

/// In place of [`exists`]: holds while a recording has the `claims` that it had at `revision`, and no later one.
pub fn has_claims(recording: RecordingId, claims: &[UploadId], revision: i64) -> Vec<Compare> {
    let stays = |&claim| Compare::version(length_key(recording, claim), CompareOp::Greater, 0);
    let none_later =
        Compare::create_revision(lengths_key(recording), CompareOp::Less, revision + 1);
    claims.iter().map(stays).chain([none_later.with_prefix()]).collect()
}

/// For the same transaction: the recording stays readable for the query until [`unpin`].
pub fn pin(recording: RecordingId, query: impl Display, user: &str) -> TxnOp {
    TxnOp::put(pin_key(recording, query), user, None)
}

/// For the transaction that ends a query.
pub fn unpin(recording: RecordingId, query: impl Display) -> TxnOp {
    TxnOp::delete(pin_key(recording, query), None)
}

pub fn pin_key(recording: RecordingId, query: impl Display) -> String {
    format!("{}{query}", pins_key(recording))
}

impl Catalog {
    pub fn new(etcd: Etcd, store: Arc<dyn ObjectStore>, durability: Durability) -> Catalog {
        let (quota, space) = (Quota::of(&Limits::default()), Arc::new(SpaceTracker::new()));
        let (chunk_names, check_step) = (ChunkNames::new(), checking::CHECK_STEP);
        Catalog {
            etcd,
            store,
            durability,
            quota,
            capacity: Limits::default().recordings_per_cluster,
            uploads_max: None,
            space,
            all_folders: Arc::new(SharedRead::new()),
            mirror: Arc::new(mirror::Mirror::new()),
            older_nodes: Arc::new(older_nodes::OlderNodes::new()),
            expired_ids: Arc::new(std::array::from_fn(|_| SharedRead::new())),
            chunk_names,
            check_step,
            reread_bytes: 0,
            asked_lengths_max: fresh::ASKED_LENGTHS_MAX,
            marks_kept: marks::KEPT_IN_ETCD,
            trust: Arc::new(Trust::new()),
            harmless_job_revision: Arc::default(),
            damage_searches: Arc::new(SharedRead::new()),
            turns: ManifestTurns::new(),
            emptying: Emptying::default(),
            keys_heard: Arc::default(),
            heartbeats: Arc::default(),
            idle_reports: Arc::default(),
        }
    }

    pub fn with_quota(self, quota: Quota) -> Catalog {
        Catalog { quota, ..self }
    }

    pub fn with_capacity(self, recordings: u64) -> Catalog {
        Catalog { capacity: recordings, ..self }
    }

    pub fn with_uploads_max(self, uploads_max: Option<u64>) -> Catalog {
        Catalog { uploads_max, ..self }
    }

    /// Sets how long one request hashes stored chunks, before it ends as [`Error::Checking`].
    pub fn with_check_step(self, check_step: Duration) -> Catalog {
        Catalog { check_step, ..self }
    }

    /// Sets how much of a run's earlier chunks is hashed again for each length. That is for a store
    /// that may give back other bytes than it took.
    pub fn with_reread_bytes(self, reread_bytes: u64) -> Catalog {
        Catalog { reread_bytes, ..self }
    }

    /// Sets how many of a run's fresh lengths stay merely because a request has named them.
    pub fn with_asked_lengths_max(self, asked_lengths_max: usize) -> Catalog {
        Catalog { asked_lengths_max, ..self }
    }

    /// Sets how many marks etcd keeps.
    pub fn with_marks_kept(self, marks_kept: usize) -> Catalog {
        Catalog { marks_kept, ..self }
    }

    /// Every claim with its newest length, the oldest first. A request uses [`Catalog::read_index`] instead.
    pub async fn list(&self) -> Result<Vec<Entry>, Error> {
        let mut folders = self.folders().await?;
        folders
            .sort_by_key(|(_, folder)| (folder.value.label.uploaded_unix_seconds, folder.created));
        Ok(folders.into_iter().filter_map(|(name, folder)| folder.value.entry(name)).collect())
    }

    /// Like [`Catalog::entry`], for a caller that deletes something if the claim is gone. It fails
    /// during a rebuild, when etcd lacks claims that exist.
    pub async fn confirmed_entry(&self, folder: UploadId) -> Result<Option<Entry>, Error> {
        if let Some(entry) = self.entry(folder).await? {
            return Ok(Some(entry));
        }
        self.check_etcd_now().await?;
        self.check_entered(folder).await?;
        self.entry(folder).await
    }

    /// A claim with its newest length, by one small read.
    pub async fn entry(&self, folder: UploadId) -> Result<Option<Entry>, Error> {
        Ok(self.folder(folder).await?.and_then(|found| found.value.entry(folder)))
    }

    /// Every claim on one recording, the oldest first. There is at least one.
    pub async fn claims_on(&self, id: RecordingId) -> Result<Vec<Entry>, Error> {
        let claims = Vec::from_iter(self.claims(id).await?.into_iter().map(|(entry, _)| entry));
        if claims.is_empty() { Err(Error::UnknownRecording(id)) } else { Ok(claims) }
    }

    /// Like [`Catalog::claims_on`], but only their folders, which takes one small read.
    pub async fn folders_holding(&self, id: RecordingId) -> Result<Vec<UploadId>, Error> {
        Ok(self.folders_of(id).await?.into_iter().map(|(folder, _)| folder).collect())
    }

    /// The oldest claim on a recording.
    pub async fn describe(&self, id: RecordingId) -> Result<Entry, Error> {
        Ok(self.claims_on(id).await?.swap_remove(0))
    }
}
