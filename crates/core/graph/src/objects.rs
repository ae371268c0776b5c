//! Where a graph is kept.

use std::{
    collections::BTreeMap,
    sync::{Mutex, MutexGuard, PoisonError},
};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Error, error::damaged};

/// A store of immutable objects.
pub trait Objects: Sync {
    /// Does the reads concurrently, and returns their bytes in the same order. An object that is
    /// missing or too short is [`Error::Damaged`].
    fn get(&self, reads: &[Read]) -> Result<Vec<Bytes>, Error>;

    /// Says that these reads are likely to come next, so that they can be fetched meanwhile.
    fn expect(&self, _reads: Vec<Read>) {}

    fn put(&self, name: &str, bytes: Vec<u8>) -> Result<(), Error>;

    /// The same for many objects, several of which may be under way at once.
    fn put_all(&self, objects: &mut dyn Iterator<Item = (String, Vec<u8>)>) -> Result<(), Error> {
        for (name, bytes) in objects {
            self.put(&name, bytes)?;
        }
        Ok(())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Read {
    pub name: String,
    pub offset: u64,
    pub len: u32,
    /// Whether other tasks are likely to want these bytes too, so that they are worth caching.
    pub is_shared: bool,
}

/// A store for tests and simulations.
#[derive(Debug, Default)]
pub struct InMemory(Mutex<BTreeMap<String, Bytes>>);

impl InMemory {
    /// The objects by name, to inspect, damage or delete.
    pub fn contents(&self) -> MutexGuard<'_, BTreeMap<String, Bytes>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Objects for InMemory {
    fn get(&self, reads: &[Read]) -> Result<Vec<Bytes>, Error> {
        let contents = self.contents();
        let read = |Read { name, offset, len, .. }: &Read| {
            let range = *offset as usize..*offset as usize + *len as usize;
            let object = contents.get(name).filter(|object| range.end <= object.len());
            Ok(object.ok_or_else(|| damaged(format!("{name} is missing or short")))?.slice(range))
        };
        reads.iter().map(read).collect()
    }

    fn put(&self, name: &str, bytes: Vec<u8>) -> Result<(), Error> {
        self.contents().insert(name.to_owned(), bytes.into());
        Ok(())
    }
}
