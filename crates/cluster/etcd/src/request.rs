//! Transactions. They mirror those of `etcd_client`, and give each value its checksum.

use etcd_client::{CompareOp, DeleteOptions, GetOptions, PutOptions};

use crate::{Era, checksum};

#[derive(Clone, Debug, Default)]
pub struct Txn {
    conditions: Vec<Compare>,
    success: Vec<TxnOp>,
    failure: Vec<TxnOp>,
}

#[derive(Clone, Debug)]
pub struct TxnOp(Operation);

/// Holds if all of its parts do.
#[derive(Clone, Debug)]
pub struct Compare {
    parts: Vec<etcd_client::Compare>,
    /// These are about the era, and not about the key.
    era_parts: Vec<etcd_client::Compare>,
}

#[derive(Clone, Debug)]
enum Operation {
    Get(Vec<u8>, GetOptions),
    /// With the keys that it may put.
    Change(etcd_client::TxnOp, Vec<Vec<u8>>),
}

impl Txn {
    pub fn new() -> Txn {
        Txn::default()
    }

    pub fn when(self, conditions: impl Into<Vec<Compare>>) -> Txn {
        Txn { conditions: conditions.into(), ..self }
    }

    pub fn and_then(self, operations: impl Into<Vec<TxnOp>>) -> Txn {
        Txn { success: operations.into(), ..self }
    }

    pub fn or_else(self, operations: impl Into<Vec<TxnOp>>) -> Txn {
        Txn { failure: operations.into(), ..self }
    }

    /// If its conditions held.
    pub(crate) fn would_write(&self) -> bool {
        self.success.iter().any(|operation| matches!(operation.0, Operation::Change(..)))
    }

    /// Only the `get`s of one branch.
    pub(crate) fn gets_of_branch(&self, succeeded: bool) -> Txn {
        let branch = if succeeded { &self.success } else { &self.failure };
        let gets = branch.iter().filter(|operation| matches!(operation.0, Operation::Get(..)));
        Txn::new().and_then(Vec::from_iter(gets.cloned()))
    }

    /// Adds a read to the end of both branches.
    pub(crate) fn also_reading(mut self, key: &str) -> Txn {
        self.success.push(TxnOp::get(key, None));
        self.failure.push(TxnOp::get(key, None));
        self
    }

    pub(crate) fn into_wire(self) -> etcd_client::Txn {
        let operation = |TxnOp(operation)| match operation {
            Operation::Get(key, options) => etcd_client::TxnOp::get(key, Some(options)),
            Operation::Change(change, _) => change,
        };
        let parts = |Compare { parts, era_parts }| parts.into_iter().chain(era_parts);
        etcd_client::Txn::new()
            .when(Vec::from_iter(self.conditions.into_iter().flat_map(parts)))
            .and_then(Vec::from_iter(self.success.into_iter().map(operation)))
            .or_else(Vec::from_iter(self.failure.into_iter().map(operation)))
    }
}

impl TxnOp {
    pub fn get(key: impl Into<Vec<u8>>, options: Option<GetOptions>) -> TxnOp {
        TxnOp(Operation::Get(key.into(), options.unwrap_or_default()))
    }

    pub fn put(
        key: impl Into<Vec<u8>>,
        value: impl Into<Vec<u8>>,
        options: Option<PutOptions>,
    ) -> TxnOp {
        let key = key.into();
        let stored = checksum::append(&key, value.into());
        TxnOp(Operation::Change(etcd_client::TxnOp::put(key.clone(), stored, options), vec![key]))
    }

    pub fn delete(key: impl Into<Vec<u8>>, options: Option<DeleteOptions>) -> TxnOp {
        TxnOp(Operation::Change(etcd_client::TxnOp::delete(key, options), Vec::new()))
    }

    /// What a nested transaction reads is not returned.
    pub fn txn(txn: Txn) -> TxnOp {
        let keys = txn.success.iter().chain(&txn.failure).flat_map(TxnOp::put_keys);
        let keys = keys.cloned().collect();
        TxnOp(Operation::Change(etcd_client::TxnOp::txn(txn.into_wire()), keys))
    }

    /// Whether it may put a key that starts with `prefix`.
    pub fn puts_under(&self, prefix: &str) -> bool {
        self.put_keys().iter().any(|key| key.starts_with(prefix.as_bytes()))
    }

    fn put_keys(&self) -> &[Vec<u8>] {
        match &self.0 {
            Operation::Get(..) => &[],
            Operation::Change(_, keys) => keys,
        }
    }
}

impl Compare {
    pub fn version(key: impl Into<Vec<u8>>, operator: CompareOp, version: i64) -> Compare {
        Compare::all(vec![etcd_client::Compare::version(key, operator, version)])
    }

    /// Fails if `revision` is of another [`Era`].
    pub fn create_revision(key: impl Into<Vec<u8>>, operator: CompareOp, revision: i64) -> Compare {
        let own = etcd_client::Compare::create_revision(key, operator, Era::strip(revision));
        Compare::in_era_of(revision, own)
    }

    /// Fails if `revision` is of another [`Era`].
    pub fn mod_revision(key: impl Into<Vec<u8>>, operator: CompareOp, revision: i64) -> Compare {
        let own = etcd_client::Compare::mod_revision(key, operator, Era::strip(revision));
        Compare::in_era_of(revision, own)
    }

    fn in_era_of(revision: i64, own: etcd_client::Compare) -> Compare {
        // etcd's first write has revision 2, so a lower one only asks whether the key exists.
        let era = (revision >= 2).then(|| Era::of(revision).is_current().parts);
        Compare { parts: vec![own], era_parts: era.unwrap_or_default() }
    }

    fn all(parts: Vec<etcd_client::Compare>) -> Compare {
        Compare { parts, era_parts: Vec::new() }
    }

    /// Holds whether `value` was stored with a checksum or without.
    ///
    /// # Panics
    ///
    /// Unless `operator` is `Equal`, since checksums spoil the order of values.
    pub fn value(
        key: impl Into<Vec<u8>>,
        operator: CompareOp,
        value: impl Into<Vec<u8>>,
    ) -> Compare {
        assert_eq!(operator, CompareOp::Equal, "values can be compared only for equality");
        let (key, value) = (key.into(), value.into());
        let stored = checksum::append(&key, value.clone());
        let compare = |operator, bound| etcd_client::Compare::value(key.clone(), operator, bound);
        if stored == value {
            return Compare::all(vec![compare(CompareOp::Equal, value)]);
        }
        // etcd has no "or". But no other text sorts between the two forms, so a range serves.
        let mut bounds = vec![compare(CompareOp::Less, [&stored[..], &[0]].concat())];
        if let Some((last, start)) = value.split_last() {
            let below = last.checked_sub(1).map_or(Vec::new(), |last| vec![last, u8::MAX]);
            bounds.push(compare(CompareOp::Greater, [start, &below].concat()));
        }
        Compare::all(bounds)
    }

    /// Holds if the value is a text that begins with `start`, and goes on.
    pub fn text_begins_with(key: impl Into<Vec<u8>>, start: &[u8]) -> Compare {
        let key = key.into();
        Compare::all(vec![
            etcd_client::Compare::value(key.clone(), CompareOp::Greater, start),
            etcd_client::Compare::value(key, CompareOp::Less, [start, &[u8::MAX]].concat()),
        ])
    }

    /// Makes a comparison of versions or revisions hold for every key that starts with its key.
    pub fn with_prefix(self) -> Compare {
        let parts = self.parts.into_iter().map(etcd_client::Compare::with_prefix).collect();
        Compare { parts, ..self }
    }
}
