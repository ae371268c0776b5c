//! What the catalog keeps in etcd, as JSON that an operator can read.

use std::fmt;
use std::num::ParseIntError;
use std::str::FromStr;

use contrail_etcd::{Compare, CompareOp, KeyValue, Txn, TxnOp};
use contrail_recording::{Facts, RecordingId};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{Catalog, Error};

const ENTRIES: &str = "/contrail/catalog/recordings/";
const FOLDERS: &str = "/contrail/catalog/folders/";
const PINS: &str = "/contrail/catalog/pins/";
pub(crate) const CLEANER_KEY: &str = "/contrail/catalog/cleaner";

/// Names an upload, and its folder in the store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct UploadId(u128);

/// A saved recording.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    pub id: RecordingId,
    pub folder: UploadId,
    pub label: Label,
    pub facts: Facts,
    pub chunks: u64,
    /// The size of one copy.
    pub stored_bytes: u64,
}

/// What is known of a recording apart from its content.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    pub name: String,
    pub owner: String,
    /// For people only. No decision rests on it.
    pub uploaded_unix_seconds: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Folder {
    pub(crate) stage: Stage,
    /// Set at most once, and before the manifest is written, so that a folder has one manifest.
    pub(crate) recording: Option<RecordingId>,
    pub(crate) label: Label,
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

impl Catalog {
    pub(crate) async fn entry(&self, id: RecordingId) -> Result<Option<Seen<Entry>>, Error> {
        self.etcd.get(&entry_key(id)).await?.as_ref().map(Seen::decode).transpose()
    }

    pub(crate) async fn entries(&self) -> Result<Vec<Entry>, Error> {
        self.etcd.list(ENTRIES).await?.iter().map(|found| Ok(Seen::decode(found)?.value)).collect()
    }

    pub(crate) async fn folder(&self, name: UploadId) -> Result<Option<Seen<Folder>>, Error> {
        self.etcd.get(&folder_key(name)).await?.as_ref().map(Seen::decode).transpose()
    }

    pub(crate) async fn folders(&self) -> Result<Vec<(UploadId, Seen<Folder>)>, Error> {
        let named = |found: &KeyValue| {
            let name = found.key_str().ok()?.strip_prefix(FOLDERS)?.parse().ok()?;
            Some(Seen::decode(found).map(|folder| (name, folder)))
        };
        self.etcd.list(FOLDERS).await?.iter().filter_map(named).collect()
    }

    /// Does nothing if the folder is known already.
    pub(crate) async fn register(&self, name: UploadId, folder: &Folder) -> Result<(), Error> {
        let key = folder_key(name);
        self.change([absent(&key)], [put(key, folder)]).await.map(drop)
    }

    /// False if a condition failed, which it also does when etcd applied the change twice.
    pub(crate) async fn change(
        &self,
        conditions: impl Into<Vec<Compare>>,
        changes: impl Into<Vec<TxnOp>>,
    ) -> Result<bool, Error> {
        Ok(self.etcd.txn(Txn::new().when(conditions).and_then(changes)).await?.succeeded())
    }
}

impl<T: DeserializeOwned> Seen<T> {
    fn decode(found: &KeyValue) -> Result<Seen<T>, Error> {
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
    pub(crate) fn at(&self, stage: Stage) -> TxnOp {
        put(self.key.clone(), &Folder { stage, ..self.value.clone() })
    }

    pub(crate) fn holding(&self, recording: RecordingId) -> TxnOp {
        put(self.key.clone(), &Folder { recording: Some(recording), ..self.value.clone() })
    }
}

impl Stage {
    pub(crate) const ACTIVE: Stage = Stage::Open { idle_rounds: 0 };

    pub(crate) fn is_open(self) -> bool {
        matches!(self, Stage::Open { .. })
    }
}

pub(crate) fn entry_key(id: RecordingId) -> String {
    format!("{ENTRIES}{id}")
}

pub(crate) fn pins_key(id: RecordingId) -> String {
    format!("{PINS}{id}/")
}

fn folder_key(name: UploadId) -> String {
    format!("{FOLDERS}{name}")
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

impl UploadId {
    pub(crate) fn random() -> UploadId {
        UploadId(rand::random())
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
