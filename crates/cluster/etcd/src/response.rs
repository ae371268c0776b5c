//! What etcd answers, with each value's checksum checked and taken off.

use std::str::Utf8Error;

use serde::de::{DeserializeOwned, Error as _};

use crate::checksum::{self, Integrity};
use crate::{Era, Error};

/// Stands in for a damaged value. It is neither JSON nor UTF-8, so no caller can believe it.
const UNREADABLE: &[u8] = b"\xff damaged";

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct KeyValue {
    key: Vec<u8>,
    value: Vec<u8>,
    create_revision: i64,
    mod_revision: i64,
    version: i64,
    lease: i64,
    pub(crate) integrity: Integrity,
}

#[derive(Clone, Debug)]
pub struct GetResponse {
    revision: i64,
    pub(crate) entries: Vec<KeyValue>,
    more: bool,
    count: i64,
}

#[derive(Clone, Debug)]
pub struct TxnResponse {
    revision: i64,
    raft_term: u64,
    /// What etcd has under the era's key.
    era_entry: Option<KeyValue>,
    succeeded: bool,
    /// One for each `get` of the branch that was taken.
    pub(crate) gets: Vec<GetResponse>,
    nested_succeeded: Vec<bool>,
}

/// The entries that each `get` of a transaction found, in the order of the `get`s.
pub fn reads(response: &TxnResponse) -> Vec<Vec<KeyValue>> {
    response.gets.iter().map(|found| found.entries.clone()).collect()
}

impl KeyValue {
    pub fn key(&self) -> &[u8] {
        &self.key
    }

    pub fn key_str(&self) -> Result<&str, Utf8Error> {
        str::from_utf8(&self.key)
    }

    /// The value as JSON. For a damaged entry, the error says so.
    pub fn json<T: DeserializeOwned>(&self) -> serde_json::Result<T> {
        serde_json::from_slice(self.sound_value().map_err(serde_json::Error::custom)?)
    }

    /// The value, or [`Error::Damaged`] if no member has a sound copy of this entry.
    pub fn sound_value(&self) -> Result<&[u8], Error> {
        match self.is_damaged() {
            true => Err(Error::Damaged(String::from_utf8_lossy(&self.key).into())),
            false => Ok(&self.value),
        }
    }

    /// The value. A damaged entry gives bytes that decode as nothing, and never its own.
    pub fn value(&self) -> &[u8] {
        self.sound_value().unwrap_or(UNREADABLE)
    }

    pub fn value_str(&self) -> Result<&str, Utf8Error> {
        str::from_utf8(self.value())
    }

    /// The damage may be in the key as well as in the value.
    pub fn is_damaged(&self) -> bool {
        self.integrity == Integrity::Damaged
    }

    pub fn create_revision(&self) -> i64 {
        self.create_revision
    }

    pub fn mod_revision(&self) -> i64 {
        self.mod_revision
    }

    pub fn version(&self) -> i64 {
        self.version
    }

    /// Is 0 for a key with no lease.
    pub fn lease(&self) -> i64 {
        self.lease
    }

    pub(crate) fn in_era(entry: &etcd_client::KeyValue, era: Era) -> KeyValue {
        KeyValue {
            create_revision: era.revision(entry.create_revision()),
            mod_revision: era.revision(entry.mod_revision()),
            ..KeyValue::from(entry)
        }
    }
}

impl GetResponse {
    /// etcd's revision when it was read.
    pub fn revision(&self) -> i64 {
        self.revision
    }

    pub fn kvs(&self) -> &[KeyValue] {
        &self.entries
    }

    pub fn take_kvs(&mut self) -> Vec<KeyValue> {
        std::mem::take(&mut self.entries)
    }

    /// Whether the limit left keys out.
    pub fn more(&self) -> bool {
        self.more
    }

    /// How many keys the range has, whatever the limit.
    pub fn count(&self) -> i64 {
        self.count
    }
}

impl TxnResponse {
    /// It rises with each election.
    pub fn raft_term(&self) -> u64 {
        self.raft_term
    }

    pub fn succeeded(&self) -> bool {
        self.succeeded
    }

    /// etcd's revision once the transaction was applied.
    pub fn revision(&self) -> i64 {
        self.revision
    }

    /// One for each transaction that is nested in the branch that was taken.
    pub fn nested_succeeded(&self) -> &[bool] {
        &self.nested_succeeded
    }

    /// One for each `get` of the branch that was taken.
    pub fn gets(&self) -> &[GetResponse] {
        &self.gets
    }

    pub(crate) fn entries(&self) -> impl Iterator<Item = &KeyValue> {
        self.gets.iter().flat_map(|found| &found.entries).chain(&self.era_entry)
    }
}

impl From<&etcd_client::KeyValue> for KeyValue {
    fn from(entry: &etcd_client::KeyValue) -> KeyValue {
        let (value, integrity) = checksum::strip(entry.key(), entry.value());
        KeyValue {
            key: entry.key().to_vec(),
            value,
            create_revision: entry.create_revision(),
            mod_revision: entry.mod_revision(),
            version: entry.version(),
            lease: entry.lease(),
            integrity,
        }
    }
}

impl GetResponse {
    fn new(found: &etcd_client::GetResponse, era: Era, revision: i64) -> GetResponse {
        let entries = found.kvs().iter().map(|entry| KeyValue::in_era(entry, era)).collect();
        GetResponse { revision, entries, more: found.more(), count: found.count() }
    }
}

impl TxnResponse {
    /// The transaction's last read must have been of the era's key.
    pub(crate) fn new(response: etcd_client::TxnResponse) -> TxnResponse {
        let (mut gets, mut nested_succeeded) = (Vec::new(), Vec::new());
        for operation in response.op_responses() {
            match operation {
                etcd_client::TxnOpResponse::Get(found) => gets.push(found),
                etcd_client::TxnOpResponse::Txn(nested) => {
                    nested_succeeded.push(nested.succeeded())
                }
                _ => {}
            }
        }
        let era_entry = gets.pop().and_then(|found| found.kvs().first().map(KeyValue::from));
        let era = Era::stated_in(era_entry.as_ref());
        let header = response.header().expect("etcd's responses have a header");
        let revision = era.revision(header.revision());
        TxnResponse {
            revision,
            raft_term: header.raft_term(),
            era_entry,
            succeeded: response.succeeded(),
            gets: gets.iter().map(|found| GetResponse::new(found, era, revision)).collect(),
            nested_succeeded,
        }
    }
}
