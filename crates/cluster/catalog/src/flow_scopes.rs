//! The lists of the recordings that flows may have looked into, which would be too large for etcd.
//!
//! Such a list is a part of its query's record. It cannot be computed again, so it lies apart from the answers.

use std::fmt::Display;

use bytes::Bytes;
use object_store::ObjectStoreExt;
use object_store::path::Path;

use crate::{Catalog, Error, layout};

impl Catalog {
    pub async fn store_flow_scope(&self, query: impl Display, scope: &[u8]) -> Result<(), Error> {
        let checked = [blake3::hash(scope).as_bytes(), scope].concat();
        Ok(self.store.put(&path_of(query), checked.into()).await.map(drop)?)
    }

    /// `None` if it is missing or damaged.
    pub async fn flow_scope(&self, query: impl Display) -> Result<Option<Bytes>, Error> {
        let check = |stored: Bytes| {
            let (hash, scope) = stored.split_first_chunk()?;
            (blake3::hash(scope) == *hash).then(|| stored.slice_ref(scope))
        };
        Ok(self.read(&path_of(query)).await?.and_then(check))
    }

    /// For a query that has expired.
    pub async fn delete_flow_scope(&self, query: impl Display) -> Result<(), Error> {
        layout::optional(self.store.delete(&path_of(query)).await).map(drop)
    }
}

fn path_of(query: impl Display) -> Path {
    format!("{}/{query}", layout::FLOW_SCOPES).into()
}
