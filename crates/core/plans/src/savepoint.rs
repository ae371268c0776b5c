//! A plan's state as the payload of a [`Savepoint`].

use contrail_scheduler::{Savepoint, Stored};
use serde::{Serialize, de::DeserializeOwned};

use crate::{encode, tuning::SAVEPOINT_BYTES_MAX};

/// What one method saves.
pub(crate) trait SavedState: Serialize + DeserializeOwned {
    /// A query may have used another method in its last attempt.
    const METHOD: &str;

    fn files(&self) -> Vec<Stored>;

    /// `None` if it is too large for a message.
    fn to_savepoint(&self) -> Option<Savepoint> {
        let payload = encode(&(Self::METHOD, self));
        (payload.len() as u64 <= SAVEPOINT_BYTES_MAX)
            .then(|| Savepoint { payload: payload.into(), files: self.files() })
    }

    fn of(savepoint: &Savepoint) -> Option<Self> {
        let (method, state): (&str, _) = postcard::take_from_bytes(&savepoint.payload).ok()?;
        (method == Self::METHOD).then(|| postcard::from_bytes(state).ok())?
    }
}
