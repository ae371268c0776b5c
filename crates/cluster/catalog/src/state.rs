//! What the catalog keeps in etcd, as JSON that an operator can read.

use std::collections::{BTreeMap, HashSet};
use std::fmt;
use std::num::ParseIntError;
use std::str::FromStr;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use contrail_etcd::{Compare, CompareOp, GetOptions, KeyValue, PutOptions, Txn, TxnOp};
use contrail_machine::InstructionCount;
use contrail_recording::{Facts, Prefix, RecordingId};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::past::Past;
use crate::quota::Room;
use crate::unentered::forget_note;
use crate::{Catalog, Error, claim_of};

/// `UPLOAD`: a [`Folder`].
pub(crate) const FOLDERS: &str = "/contrail/catalog/uploads/";
/// `RECORDING/UPLOAD`: a [`Length`], for each folder from which the recording can be read.
pub(crate) const LENGTHS: &str = "/contrail/catalog/lengths/";
/// `UPLOAD/RECORDING`: a [`Lineage`](contrail_recording::Lineage), for each length at which a continuous
/// recorder saved its run. It is empty for a length that was entered again from the store.
pub(crate) const GROWTH: &str = "/contrail/catalog/growth/";
/// `UPLOAD/RECORDING`: nothing, for each [fresh](crate::fresh) length that nobody has asked about.
const FRESH: &str = "/contrail/catalog/fresh/";
/// The same for the other fresh lengths.
const ASKED: &str = "/contrail/catalog/asked/";
/// `NAME`: the upload that has it.
pub(crate) const NAMES: &str = "/contrail/catalog/names/";
/// `RECORDING/QUERY`: the query's user.
const PINS: &str = "/contrail/catalog/pins/";
/// `RECORDING/UPLOAD`: a [`Length`] of a doomed folder, for as long as queries that began earlier need it.
pub(crate) const KEPT: &str = "/contrail/catalog/kept/";
/// `USER`: nothing. The key's version counts the user's folders that were doomed.
const TOMBSTONES: &str = "/contrail/catalog/tombstones/";
/// `USER`: how many more of those there were, which etcd has lost.
pub(crate) const LOST_TOMBSTONES: &str = "/contrail/catalog/lost-tombstones/";
/// `HASH/UPLOAD`: a run that is [waiting](crate::waiting), under the hash of its user's name.
pub(crate) const WAITING: &str = "/contrail/catalog/waiting/";
/// `USER`: nothing. The key's version counts the changes that added to the user's recordings or labels.
const ADDITIONS: &str = "/contrail/catalog/additions/";
/// `UPLOAD/FOLDER`: how far the folder's chunks have been hashed for that upload, under a lease.
const CHECKS: &str = "/contrail/catalog/checks/";
/// `USER`: the bytes that the user held before their first write into a full store's reserve.
pub(crate) const RESERVE_USERS: &str = "/contrail/catalog/reserve-users/";
/// The latest reports of the store's space that counted every copy, under a lease.
pub(crate) const WHOLE_SPACE_KEY: &str = "/contrail/catalog/whole-space";
/// `MARK`: nothing. See [`crate::marks`].
pub(crate) const MARKS: &str = "/contrail/catalog/marks/";
pub(crate) const NEWEST_MARK_KEY: &str = "/contrail/catalog/newest-mark";
/// `NUMBER`: whether another node has vouched for etcd to a node that lacks the store, under a lease.
pub(crate) const VOUCHERS: &str = "/contrail/catalog/watch-marks/";
/// `REVOCATION`: nothing. See [`crate::revocations`].
pub(crate) const REVOCATIONS: &str = "/contrail/catalog/revocations/";
/// `REVOCATION`: nothing, until the store has it. These lie outside the catalog, so that backups have them.
pub(crate) const PENDING_REVOCATIONS: &str = "/contrail/pending-revocations/";
/// The latest [rebuild](crate::rebuild_job).
pub(crate) const REBUILD_KEY: &str = "/contrail/catalog/rebuild";
/// `UPLOAD`: what that rebuild found in the step which began with this folder.
pub(crate) const REBUILD_STEPS: &str = "/contrail/catalog/rebuild-steps/";
/// Is under the lease of the node that works on the rebuild.
pub(crate) const REBUILDER_KEY: &str = "/contrail/catalog/rebuilder";
pub(crate) const CLEANER_KEY: &str = "/contrail/catalog/cleaner";
pub(crate) const CLOCK_KEY: &str = "/contrail/catalog/clock";
pub(crate) const EVICTOR_KEY: &str = "/contrail/catalog/evictor";
pub(crate) const RECLAIMING_KEY: &str = "/contrail/catalog/reclaiming";
/// With the longest labels and readers a folder takes 35 KB, so a page fits one reply of etcd.
pub(crate) const FOLDERS_PER_PAGE: i64 = 1500;
/// etcd allows 128 operations in a transaction, and this leaves room for a few others.
pub(crate) const OPERATIONS_AT_ONCE: usize = 120;

/// Names an upload, its folder in the store, and the claim that it becomes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct UploadId(u128);

/// One user's claim on a saved recording, under one name.
#[derive(Clone, Debug, PartialEq)]
pub struct Entry {
    pub folder: UploadId,
    pub label: Label,
    pub length: Length,
    /// Set if `length` is the claim's newest, and is fresh. It is then the newest of the others.
    pub lasting: Option<Length>,
    /// No length of the claim that can be read begins before this.
    pub kept_from: InstructionCount,
    /// Set while the run can grow. Its newest length has all of its events up to this time.
    pub saved_until: Option<u64>,
    /// See [`Catalog::note_end`](crate::Catalog::note_end).
    pub over_by: Option<u64>,
}

/// What the catalog knows of one manifest, which is a run up to some length.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Length {
    pub id: RecordingId,
    pub facts: Facts,
    pub chunks: u64,
    /// The size of one copy.
    pub stored_bytes: u64,
    /// Of the first event and of the last, in nanoseconds by the run's own clock.
    pub times: Option<(u64, u64)>,
    /// Set if the recording is cut short.
    pub prefix: Option<Prefix>,
}

/// What is known of a claim apart from the recording's content.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Label {
    /// No two saved claims have the same.
    pub name: String,
    pub owner: String,
    /// Who else may read it, in the API's words. `None` until the owner has said.
    pub readers: Option<Vec<String>>,
    /// When the upload began.
    pub uploaded_unix_seconds: u64,
    /// When the run began, which decides who has a name. Version 0.1.0 leaves it out.
    pub started_unix_milliseconds: Option<u64>,
    /// Such as the service and the host.
    pub tags: BTreeMap<String, String>,
    /// Keeps the claim from being deleted, by hand or for its age.
    pub is_held: bool,
    /// Zero until the folder is saved, and greater after each change.
    pub version: u64,
    /// Whether it takes the place of a label that the store has lost or damaged. It is then held, and has no
    /// readers. The owner's next change ends that.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_stand_in: bool,
}

/// What the store knows of an upload from its beginning.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct FirstLabel {
    #[serde(flatten)]
    pub(crate) label: Label,
    /// As in [`Folder`].
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) is_spooled: bool,
    /// As in [`Folder`]. A rerun of the upload finds its folder by this.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) recording: Option<RecordingId>,
}

/// [`Seen::unchanged_but_for_saves`] relies on the order of the first three fields.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Folder {
    pub(crate) stage: Stage,
    /// Set before the final manifest is written, so that a folder has only one.
    /// Until then a saved folder can grow.
    pub(crate) recording: Option<RecordingId>,
    pub(crate) label: Label,
    /// Set from the moment that the folder is saved.
    pub(crate) newest: Option<Length>,
    /// As in [`Entry`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) lasting: Option<Length>,
    #[serde(default, skip_serializing_if = "Past::is_blank")]
    pub(crate) past: Past,
    /// Whether a continuous recorder has saved any length here.
    #[serde(default)]
    pub(crate) has_grown: bool,
    /// Whether its run is live or piped, and so comes from a spool.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) is_spooled: bool,
    /// Whether a full store has refused this open upload, and its sender has not come back since.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) is_refused: bool,
    /// The saved claim that has got the tags of this second copy.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) tags_passed_to: Option<UploadId>,
    /// Whether the upload was resumed, and so has chunks that may have been damaged meanwhile.
    /// A recorder never resumes one.
    #[serde(default)]
    pub(crate) has_old_chunks: bool,
    /// The catalog's clock when the cleaner first saw the latest acknowledgement or heartbeat.
    pub(crate) aging_since: Option<u64>,
    /// Greater after each acknowledgement or heartbeat.
    #[serde(default)]
    pub(crate) renewal: u64,
    /// When its recorder last found that `newest` has all events, in nanoseconds by the recorder's clock.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) idle_at: Option<u64>,
    /// When its recorder was found to be gone, by the same clock.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) over_by: Option<u64>,
    /// How many lengths the run may have before all of its owner's are counted again.
    #[serde(default)]
    pub(crate) lengths_allowed: u64,
    /// A random number, by which the latest change of the label knows its own write.
    #[serde(default)]
    pub(crate) label_mark: u64,
    /// Whether the store had a manifest here while etcd did not know the folder.
    #[serde(default)]
    pub(crate) may_be_acknowledged: bool,
    /// Set if etcd has lost the queries for which the folder was kept, as a backup may bring them back.
    #[serde(default)]
    pub(crate) kept_until_unix_seconds: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Stage {
    /// Counts the cleaner's rounds since the last chunk arrived.
    Open {
        idle_rounds: u32,
    },
    Saved,
    Doomed,
}

/// A value as it was read, for a change that must find it so.
#[derive(Clone, Debug)]
pub(crate) struct Seen<T> {
    key: Vec<u8>,
    revision: i64,
    pub(crate) created: i64,
    pub(crate) value: T,
}

pub(crate) type ListedFolder = (UploadId, Arc<Seen<Folder>>);
/// A folder that cannot be decoded stays as it came, since that error cannot be shared.
pub(crate) type AllFolders =
    Result<Arc<[(UploadId, Result<Arc<Seen<Folder>>, KeyValue>)]>, contrail_etcd::Error>;

impl Catalog {
    /// The folders from which a recording can be read, the first to be saved first.
    pub(crate) async fn folders_of(
        &self,
        id: RecordingId,
    ) -> Result<Vec<(UploadId, Length)>, Error> {
        lengths_by_folder(self.etcd.list(&lengths_key(id)).await?)
    }

    /// The same for all recordings whose IDs begin with `digits`.
    pub async fn lengths_beginning(&self, digits: &str) -> Result<Vec<(UploadId, Length)>, Error> {
        assert!(RecordingId::may_begin_with(digits), "or this could read every length");
        let all = GetOptions::new().with_prefix();
        lengths_by_folder(self.etcd.range(&format!("{LENGTHS}{digits}"), all).await?.take_kvs())
    }

    /// The same for a query that is running, which may also read what was deleted since it began.
    pub(crate) async fn folders_for_queries(
        &self,
        id: RecordingId,
    ) -> Result<Vec<(UploadId, Length)>, Error> {
        let all = || Some(GetOptions::new().with_prefix());
        let gets = [lengths_key(id), format!("{KEPT}{id}/")].map(|key| TxnOp::get(key, all()));
        let response = self.etcd.txn(Txn::new().and_then(gets)).await?;
        lengths_by_folder(contrail_etcd::reads(&response).into_iter().flatten().collect())
    }

    /// Whether the recording has a claim, or is kept for the queries that run.
    pub async fn is_readable_for_queries(&self, id: RecordingId) -> Result<bool, Error> {
        if self.folders_for_queries(id).await?.is_empty() {
            // A rebuild may not have come to the recording yet, or may have just done so.
            self.check_etcd_now().await?;
            self.check_all_entered().await?;
            return Ok(!self.folders_for_queries(id).await?.is_empty());
        }
        Ok(true)
    }

    /// Every claim on a recording, the oldest first.
    pub(crate) async fn claims(
        &self,
        id: RecordingId,
    ) -> Result<Vec<(Entry, Seen<Folder>)>, Error> {
        let mut claims = Vec::new();
        for batch in self.folders_of(id).await?.chunks(OPERATIONS_AT_ONCE) {
            let gets = batch.iter().map(|(name, _)| TxnOp::get(folder_key(*name), None));
            let response = self.etcd.txn(Txn::new().and_then(Vec::from_iter(gets))).await?;
            for ((name, length), found) in batch.iter().zip(contrail_etcd::reads(&response)) {
                let folder = found.first().map(Seen::<Folder>::decode).transpose()?;
                if let Some(folder) = folder.filter(|folder| folder.value.stage == Stage::Saved) {
                    claims.push((folder.value.entry_at(*name, length.clone()), folder));
                }
            }
        }
        // etcd's own order only breaks ties, since a rebuild changes it.
        claims.sort_by_key(|(entry, _)| entry.label.uploaded_unix_seconds);
        Ok(claims)
    }

    /// `None` unless the recording can be read from this folder.
    pub(crate) async fn length_in(
        &self,
        folder: UploadId,
        id: RecordingId,
    ) -> Result<Option<Length>, Error> {
        let found = self.etcd.get(&length_key(id, folder)).await?;
        Ok(found.as_ref().map(Seen::decode).transpose()?.map(|length| length.value))
    }

    /// The recordings on which queries run.
    pub(crate) async fn pinned(&self) -> Result<HashSet<RecordingId>, Error> {
        let recording = |pin: &KeyValue| {
            pin.key_str().ok()?.strip_prefix(PINS)?.split('/').next()?.parse().ok()
        };
        Ok(self.etcd.list(PINS).await?.iter().filter_map(recording).collect())
    }

    pub(crate) async fn kept_folders(&self) -> Result<HashSet<UploadId>, Error> {
        let folder = |kept: &KeyValue| kept.key_str().ok()?.rsplit('/').next()?.parse().ok();
        Ok(self.etcd.list(KEPT).await?.iter().filter_map(folder).collect())
    }

    /// The doomed folders that are kept for queries of this user.
    pub(crate) async fn kept_for(&self, user: &str) -> Result<HashSet<UploadId>, Error> {
        let kept = self.etcd.list(KEPT).await?;
        if kept.is_empty() {
            return Ok(HashSet::new());
        }
        let pins = self.etcd.list(PINS).await?;
        let own = pins.iter().filter(|pin| pin.value() == user.as_bytes());
        let queried = HashSet::<&str>::from_iter(
            own.filter_map(|pin| pin.key_str().ok()?.strip_prefix(PINS)?.split('/').next()),
        );
        let folder = |kept: &KeyValue| {
            let (recording, folder) = kept.key_str().ok()?.strip_prefix(KEPT)?.split_once('/')?;
            folder.parse().ok().filter(|_| queried.contains(recording))
        };
        Ok(kept.iter().filter_map(folder).collect())
    }

    /// Whether commands would already take `name` for some recording: by its name or by its ID.
    pub(crate) async fn is_taken(&self, name: &str) -> Result<bool, Error> {
        if name.is_empty() || self.etcd.get(&name_key(name)).await?.is_some() {
            return Ok(true);
        }
        let (ids, first) =
            (format!("{LENGTHS}{name}"), GetOptions::new().with_prefix().with_limit(1));
        Ok(name.len() >= RecordingId::DIGITS_MIN && self.etcd.range(&ids, first).await?.count() > 0)
    }

    /// True for one caller in the cluster at a time, whose turn lasts for `period`.
    pub async fn take_turn(&self, key: &str, period: Duration) -> Result<bool, Error> {
        if self.etcd.get(key).await?.is_some() {
            return Ok(false);
        }
        let lease = self.etcd.grant(period).await?.0;
        let claim = TxnOp::put(key, "", Some(PutOptions::new().with_lease(lease)));
        // etcd may have applied one copy of the write, and answered another.
        Ok(self.change([absent(key)], [claim]).await?
            || self.etcd.get(key).await?.is_some_and(|holder| holder.lease() == lease))
    }

    pub(crate) async fn folder(&self, name: UploadId) -> Result<Option<Seen<Folder>>, Error> {
        self.etcd.get(&folder_key(name)).await?.as_ref().map(Seen::decode).transpose()
    }

    /// The whole catalog, which may have many megabytes. It is for work that looks at every folder anyway.
    pub(crate) async fn folders(&self) -> Result<Vec<ListedFolder>, Error> {
        let etcd = self.etcd.clone();
        let read = async move {
            let named = |found: KeyValue| {
                let name = found.key_str().ok()?.strip_prefix(FOLDERS)?.parse().ok()?;
                Some((name, Seen::decode(&found).map(Arc::new).map_err(|_| found)))
            };
            let found = etcd.list_in_pages(FOLDERS, FOLDERS_PER_PAGE).await?;
            Ok(found.into_iter().filter_map(named).collect())
        };
        let decoded = |(name, folder): &(UploadId, Result<_, KeyValue>)| match folder {
            Ok(folder) => Ok((*name, Arc::clone(folder))),
            Err(unreadable) => Ok((*name, Arc::new(Seen::decode(unreadable)?))),
        };
        self.all_folders.get(read).await?.iter().map(decoded).collect()
    }

    /// False if the folder is known already, or the room is in doubt.
    pub(crate) async fn register(
        &self,
        name: UploadId,
        folder: &Folder,
        Room { mut conditions, mut changes }: Room,
    ) -> Result<bool, Error> {
        conditions.push(absent(&folder_key(name)));
        changes.push(put(folder_key(name), folder));
        self.change(conditions, changes).await
    }

    /// Spares any key that has been written since it was read.
    pub(crate) async fn delete_keys(&self, keys: &[KeyValue]) -> Result<(), Error> {
        let delete = |found: &KeyValue| {
            let unchanged =
                Compare::mod_revision(found.key(), CompareOp::Equal, found.mod_revision());
            TxnOp::txn(Txn::new().when([unchanged]).and_then([TxnOp::delete(found.key(), None)]))
        };
        for keys in keys.chunks(OPERATIONS_AT_ONCE) {
            self.change([], Vec::from_iter(keys.iter().map(delete))).await?;
        }
        Ok(())
    }
}

impl<T: DeserializeOwned> Seen<T> {
    pub(crate) fn decode(found: &KeyValue) -> Result<Seen<T>, Error> {
        let value = serde_json::from_slice(found.value()).map_err(|problem| Error::Unreadable {
            key: String::from_utf8_lossy(found.key()).into_owned(),
            problem,
        })?;
        let (revision, created) = (found.mod_revision(), found.create_revision());
        Ok(Seen { key: found.key().to_vec(), revision, created, value })
    }
}

impl<T> Seen<T> {
    pub(crate) fn unchanged(&self) -> Compare {
        Compare::mod_revision(self.key.clone(), CompareOp::Equal, self.revision)
    }

    pub(crate) fn remove(&self) -> TxnOp {
        TxnOp::delete(self.key.clone(), None)
    }
}

impl Seen<Folder> {
    /// Holds while the stage, the final recording and the label stay, however often the run is saved.
    pub(crate) fn unchanged_but_for_saves(&self) -> Compare {
        #[derive(Serialize)]
        struct Head<'a> {
            stage: &'a Stage,
            recording: &'a Option<RecordingId>,
            label: &'a Label,
        }
        let Folder { stage, recording, label, .. } = &self.value;
        let head = encode(&Head { stage, recording, label });
        Compare::text_begins_with(self.key.clone(), &head[..head.len() - "}".len()])
    }

    pub(crate) fn replace(&self, folder: &Folder) -> TxnOp {
        put(self.key.clone(), folder)
    }

    pub(crate) fn at(&self, stage: Stage) -> TxnOp {
        self.replace(&Folder { stage, ..self.value.clone() })
    }

    pub(crate) fn holding(&self, recording: RecordingId) -> TxnOp {
        self.replace(&Folder { recording: Some(recording), ..self.value.clone() })
    }

    pub(crate) fn renewed(&self, renewal: u64) -> TxnOp {
        self.replace(&Folder { renewal, aging_since: None, ..self.value.clone() })
    }

    /// Dooms the folder, and takes its claim out of the catalog if it has one.
    pub(crate) fn doom(&self, name: UploadId) -> Vec<TxnOp> {
        let count = TxnOp::put(tombstones_key(&self.value.label.owner), "", None);
        let mut changes = vec![self.at(Stage::Doomed), count, forget_note(name)];
        if let Some(Entry { label, length, .. }) = self.value.entry(name) {
            let keep = put(kept_key(length.id, name), &length);
            changes.push(TxnOp::txn(Txn::new().when([unpinned(length.id)]).or_else([keep])));
            changes.push(TxnOp::delete(length_key(length.id, name), None));
            changes.push(TxnOp::delete(name_key(&label.name), None));
        }
        changes
    }
}

impl Folder {
    pub(crate) fn new(recording: Option<RecordingId>, label: Label) -> Folder {
        Folder {
            stage: Stage::ACTIVE,
            recording,
            label,
            newest: None,
            lasting: None,
            past: Past::default(),
            has_grown: false,
            has_old_chunks: false,
            aging_since: None,
            renewal: 0,
            idle_at: None,
            over_by: None,
            lengths_allowed: 0,
            is_spooled: false,
            is_refused: false,
            tags_passed_to: None,
            label_mark: 0,
            may_be_acknowledged: false,
            kept_until_unix_seconds: 0,
        }
    }

    pub(crate) fn ends_at(&self, id: RecordingId) -> bool {
        self.newest.as_ref().is_some_and(|newest| newest.id == id)
    }

    pub(crate) fn entry(&self, name: UploadId) -> Option<Entry> {
        let length = self.newest.clone().filter(|_| self.stage == Stage::Saved)?;
        Some(Entry { lasting: self.lasting.clone(), ..self.entry_at(name, length) })
    }

    pub(crate) fn entry_at(&self, name: UploadId, length: Length) -> Entry {
        let (label, kept_from) = (self.label.clone(), self.past.kept_from);
        let last_time = self.newest.as_ref().and_then(|newest| Some(newest.times?.1));
        let saved_until = last_time.max(self.idle_at).filter(|_| self.can_grow());
        Entry {
            folder: name,
            label,
            length,
            lasting: None,
            kept_from,
            saved_until,
            over_by: self.over_by,
        }
    }
}

impl Entry {
    /// The name less the suffix that it got if it was taken.
    pub fn requested_name(&self) -> &str {
        self.label.requested_name(self.folder)
    }
}

impl Label {
    pub(crate) fn requested_name(&self, folder: UploadId) -> &str {
        let stem = self.name.contains('~').then(|| self.name.strip_suffix(&folder.name_suffix()));
        stem.flatten().unwrap_or(&self.name)
    }
}

impl Stage {
    pub(crate) const ACTIVE: Stage = Stage::Open { idle_rounds: 0 };

    pub(crate) fn is_open(self) -> bool {
        matches!(self, Stage::Open { .. })
    }
}

/// The first to be written comes first.
fn lengths_by_folder(mut found: Vec<KeyValue>) -> Result<Vec<(UploadId, Length)>, Error> {
    found.sort_by_key(KeyValue::create_revision);
    let named = |found: &KeyValue| {
        let name = claim_of(found)?;
        Some(Seen::decode(found).map(|length| (name, length.value)))
    };
    found.iter().filter_map(named).collect()
}

pub(crate) fn lengths_key(id: RecordingId) -> String {
    format!("{LENGTHS}{id}/")
}

pub(crate) fn length_key(id: RecordingId, folder: UploadId) -> String {
    format!("{LENGTHS}{id}/{folder}")
}

pub(crate) fn kept_key(id: RecordingId, folder: UploadId) -> String {
    format!("{KEPT}{id}/{folder}")
}

pub(crate) fn tombstones_key(user: &str) -> String {
    format!("{TOMBSTONES}{user}")
}

pub(crate) fn additions_key(user: &str) -> String {
    format!("{ADDITIONS}{user}")
}

pub(crate) fn growth_key(folder: UploadId) -> String {
    format!("{GROWTH}{folder}/")
}

pub(crate) fn fresh_key(folder: UploadId) -> String {
    format!("{FRESH}{folder}/")
}

pub(crate) fn asked_key(folder: UploadId) -> String {
    format!("{ASKED}{folder}/")
}

/// For a key that ends with a recording's ID.
pub(crate) fn recording_in(key: &KeyValue) -> Option<RecordingId> {
    key.key_str().ok()?.rsplit('/').next()?.parse().ok()
}

pub(crate) fn checks_key(upload: UploadId) -> String {
    format!("{CHECKS}{upload}/")
}

pub(crate) fn check_key(upload: UploadId, folder: UploadId) -> String {
    format!("{CHECKS}{upload}/{folder}")
}

pub(crate) fn name_key(name: &str) -> String {
    format!("{NAMES}{name}")
}

pub(crate) fn pins_key(id: RecordingId) -> String {
    format!("{PINS}{id}/")
}

pub(crate) fn folder_key(name: UploadId) -> String {
    format!("{FOLDERS}{name}")
}

pub(crate) fn unpinned(id: RecordingId) -> Compare {
    Compare::version(pins_key(id), CompareOp::Equal, 0).with_prefix()
}

pub(crate) fn present(key: &str) -> Compare {
    Compare::version(key, CompareOp::Greater, 0)
}

pub(crate) fn absent(key: &str) -> Compare {
    Compare::version(key, CompareOp::Equal, 0)
}

pub(crate) fn put(key: impl Into<Vec<u8>>, value: &impl Serialize) -> TxnOp {
    TxnOp::put(key, encode(value), None)
}

pub(crate) fn encode(value: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(value).expect("the catalog's values are plain structures")
}

/// The next version of a label, or the next renewal. Only the first term is needed for order. The
/// second keeps a number from being given out twice if etcd loses a change whose write to the store is
/// still on its way, as the store has no conditional writes.
pub(crate) fn number_after(number: u64) -> u64 {
    (number + 1).max(unix_milliseconds())
}

pub(crate) fn unix_milliseconds() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

pub(crate) fn unix_seconds() -> u64 {
    unix_milliseconds() / 1000
}

impl UploadId {
    pub(crate) const MIN: UploadId = UploadId(0);
    pub(crate) const MAX: UploadId = UploadId(u128::MAX);

    pub(crate) fn random() -> UploadId {
        UploadId(rand::random())
    }

    pub(crate) fn of_key(user: &str, key: &str) -> UploadId {
        let hash = blake3::derive_key("contrail upload key", &encode(&(user, key)));
        UploadId(u128::from_le_bytes(*hash.first_chunk().expect("a hash is longer")))
    }

    /// What makes a name that is taken into one that is not.
    pub(crate) fn name_suffix(self) -> String {
        format!("~{:08x}", self.0 >> 96)
    }
}

impl fmt::Display for UploadId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:032x}", self.0)
    }
}

impl FromStr for UploadId {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<UploadId, ParseIntError> {
        u128::from_str_radix(text, 16).map(UploadId)
    }
}

impl From<UploadId> for String {
    fn from(id: UploadId) -> String {
        id.to_string()
    }
}

impl TryFrom<String> for UploadId {
    type Error = ParseIntError;

    fn try_from(text: String) -> Result<UploadId, ParseIntError> {
        text.parse()
    }
}
