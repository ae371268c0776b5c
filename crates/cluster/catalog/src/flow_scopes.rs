//! The lists of the recordings that flows may have looked into, which would be too large for etcd.
//!
//! Such a list is a part of its query's record. It cannot be computed again, so it lies apart from the answers,
//! and is stored twice. Each read checks both copies, and replaces one that is lost or damaged.

use std::fmt::Display;

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use object_store::ObjectStoreExt;
use object_store::path::Path;

use crate::{Catalog, Error, layout, seal, unseal};

impl Catalog {
    pub async fn store_flow_scope(&self, query: impl Display, scope: &[u8]) -> Result<(), Error> {
        let checked = Bytes::from(seal(scope));
        let put = async |path| self.store.put(&path, checked.clone().into()).await;
        Ok(try_join_all(paths_of(query).map(put)).await.map(drop)?)
    }

    /// `None` if both copies are missing or damaged.
    pub async fn flow_scope(&self, query: impl Display) -> Result<Option<Bytes>, Error> {
        let check = |stored: Bytes| Some(stored.slice_ref(unseal(&stored)?));
        let read = async |path| Ok::<_, Error>(self.read(&path).await?.and_then(check));
        let copies = join_all(paths_of(&query).map(read)).await;
        let Some(scope) = copies.iter().flatten().flatten().next().cloned() else {
            return copies.into_iter().find(Result::is_err).unwrap_or(Ok(None));
        };
        if copies.iter().any(|copy| matches!(copy, Ok(None)))
            && let Err(error) = self.store_flow_scope(&query, &scope).await
        {
            tracing::warn!(%error, "cannot replace a copy of a flow's list of recordings yet");
        }
        Ok(Some(scope))
    }

    /// For a query that has expired.
    pub async fn delete_flow_scope(&self, query: impl Display) -> Result<(), Error> {
        self.remove(paths_of(query).into()).await
    }
}

fn paths_of(query: impl Display) -> [Path; 2] {
    layout::FLOW_SCOPES.map(|folder| format!("{folder}/{query}").into())
}
