//! Telling the revisions of one etcd from those of the etcd before it.
//!
//! A new etcd counts its revisions from 1, and one that was rolled back repeats some. A node that was
//! paused meanwhile could then find a key at the very revision that it remembers, and overwrite it. So
//! each rebuild begins a new era, whose number is kept in etcd and makes the high bits of every revision.

use std::sync::Mutex;

use serde::{Deserialize, Serialize};

use crate::{Compare, CompareOp, Error, Etcd, KeyValue, Txn, TxnOp};

/// Holds the era's number. An etcd without this key is in era 0.
pub const ERA_KEY: &str = "/contrail/era";
/// Enough for 10,000 writes a second for 55 years, and for half a million eras.
const REVISION_BITS: u32 = 44;

/// The time from one rebuild of etcd to the next.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Era(i64);

/// The era of a handle's latest response, and how often that has changed.
#[derive(Debug, Default)]
pub(crate) struct Sightings(Mutex<(Era, u64)>);

impl Era {
    pub fn of(revision: i64) -> Era {
        Era(revision >> REVISION_BITS)
    }

    /// The revision as etcd itself counts it.
    pub fn strip(revision: i64) -> i64 {
        revision & ((1 << REVISION_BITS) - 1)
    }

    /// The inverse of [`Era::strip`].
    pub fn revision(self, stripped: i64) -> i64 {
        self.0 << REVISION_BITS | stripped
    }

    pub fn next(self) -> Era {
        Era(self.0 + 1)
    }

    /// Holds while etcd is in this era.
    pub fn is_current(self) -> Compare {
        match self.0 {
            0 => Compare::version(ERA_KEY, CompareOp::Equal, 0),
            number => Compare::value(ERA_KEY, CompareOp::Equal, number.to_string()),
        }
    }

    pub fn begin(self) -> TxnOp {
        TxnOp::put(ERA_KEY, self.0.to_string(), None)
    }

    /// A damaged entry gives era 0, which is not current either.
    pub(crate) fn stated_in(entry: Option<&KeyValue>) -> Era {
        Era(entry.and_then(|entry| entry.json().ok()).unwrap_or(0))
    }
}

impl Sightings {
    pub(crate) fn note(&self, era: Era) {
        let (latest, changes) = &mut *self.0.lock().expect("no holder panics");
        *changes += u64::from(std::mem::replace(latest, era) != era);
    }
}

impl Etcd {
    /// While this stays the same, all responses to this handle are of one era. It asks nobody.
    pub fn era_changes(&self) -> u64 {
        self.eras.0.lock().expect("no holder panics").1
    }

    pub async fn era(&self) -> Result<Era, Error> {
        Ok(Era::of(self.txn(Txn::new()).await?.revision()))
    }
}
