//! The ledger's objects in the store: `ledger/NUMBER-RANDOM`, and `ledger/NUMBER-RANDOM.PROCESS` for a round
//! that is yet to be merged. An object never changes. `ledger/damaged-NAME` has the damaged lines of one, and no
//! node reads it.
//!
//! **An entry only ever moves to an object with a later name,** which is written before the earlier one is
//! deleted. So a listing, which goes in the order of names, misses no entry that is moved meanwhile, and two
//! nodes that compact at once cannot each rely on the copy that the other deletes.

use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use contrail_api::{ApiError, ErrorCode};
use contrail_peers::PeerId;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use serde::{Deserialize, Serialize};

use crate::queries::unix_milliseconds;
use crate::stored::unavailable;

const FOLDER: &str = "ledger";
const NUMBER_DIGITS: usize = 16;
/// A new object's number is its Unix time in milliseconds, shifted by these. Moves count up in between.
const MOVE_BITS: u32 = 20;

/// Its writes pass no admission, since people must be able to revoke, cancel and delete in a full store.
#[derive(Clone)]
pub(super) struct Objects(pub(super) Arc<dyn ObjectStore>);

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(super) struct Name(String);

impl Objects {
    /// In ascending order.
    pub(super) async fn list(&self) -> Result<Vec<Name>, ApiError> {
        let listing = self.0.list(Some(&FOLDER.into()));
        let names = listing.map_ok(|object| object.location.filename().and_then(Name::parse));
        let names: Vec<_> = names.try_collect().await.map_err(unavailable)?;
        let mut names = Vec::from_iter(names.into_iter().flatten());
        names.sort();
        Ok(names)
    }

    /// `None` if it has gone, which means that its entries have moved or expired.
    pub(super) async fn get(&self, name: &Name) -> Result<Option<Bytes>, ApiError> {
        match async { self.0.get(&name.path()).await?.bytes().await }.await {
            Ok(text) => Ok(Some(text)),
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            Err(error) => Err(unavailable(error)),
        }
    }

    pub(super) async fn put(&self, name: &Name, text: Bytes) -> Result<(), ApiError> {
        self.0.put(&name.path(), text.into()).await.map(drop).map_err(refusal)
    }

    pub(super) async fn set_aside(&self, name: &Name, lines: Vec<u8>) -> Result<(), ApiError> {
        self.put(&Name(format!("damaged-{}", name.0)), lines.into()).await
    }

    pub(super) async fn delete(&self, names: &[Name]) -> Result<(), ApiError> {
        let paths = Vec::from_iter(names.iter().map(|name| Ok(name.path())));
        let mut deletions = self.0.delete_stream(stream::iter(paths).boxed());
        while let Some(outcome) = deletions.next().await {
            match outcome {
                Ok(_) | Err(object_store::Error::NotFound { .. }) => {}
                Err(error) => return Err(unavailable(error)),
            }
        }
        Ok(())
    }
}

impl Name {
    pub(super) fn new() -> Name {
        Name::numbered(unix_milliseconds() << MOVE_BITS)
    }

    pub(super) fn of_round(process: PeerId) -> Name {
        Name(format!("{}.{:016x}", Name::new().0, process.0))
    }

    /// `None` unless it is a round.
    pub(super) fn process(&self) -> Option<PeerId> {
        u64::from_str_radix(self.0.split_once('.')?.1, 16).ok().map(PeerId)
    }

    /// A name just after this one, so that objects stay in about the order in which they expire.
    pub(super) fn successor(&self) -> Name {
        Name::numbered(self.number().expect("a name begins with a number") + 1)
    }

    pub(super) fn is_later_than(&self, unix_milliseconds: u64) -> bool {
        self.number() > Some(unix_milliseconds << MOVE_BITS)
    }

    fn numbered(number: u64) -> Name {
        Name(format!("{number:016x}-{:016x}", rand::random::<u64>()))
    }

    fn parse(text: &str) -> Option<Name> {
        Some(Name(text.into())).filter(|name| name.number().is_some())
    }

    fn number(&self) -> Option<u64> {
        u64::from_str_radix(self.0.get(..NUMBER_DIGITS)?, 16).ok()
    }

    fn path(&self) -> Path {
        Path::from_iter([FOLDER, &self.0])
    }
}

impl fmt::Display for Name {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.path().fmt(formatter)
    }
}

fn refusal(error: object_store::Error) -> ApiError {
    let is_full = contrail_store::is_full(&error);
    ApiError::new(if is_full { ErrorCode::StoreFull } else { ErrorCode::Unavailable }, error)
}
