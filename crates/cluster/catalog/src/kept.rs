//! Deleted folders that are kept for the queries which were running on them.
//!
//! etcd may lose those queries, and get them back later from the ledger or a backup. So before the tombstone, the
//! store gets notice of them and of their lengths. An etcd that learns of the deletion from the store waits for them.

use std::collections::{BTreeSet, HashSet};
use std::time::Duration;

use contrail_etcd::{KeyValue, TxnOp};
use object_store::path::Path;
use serde::de::DeserializeOwned;

use crate::state::{
    Folder, KEPT, OPERATIONS_AT_ONCE, Seen, absent, folder_key, kept_key, pins_key, present, put,
    unix_seconds,
};
use crate::{Catalog, Error, Length, UploadId, claim_of};

/// `ID`: the record of a query, which a node writes with its pins.
pub const QUERIES_PREFIX: &str = "/contrail/queries/";
/// Nothing tells whether a backup, or a node with entries for the ledger, will ever come.
const QUERIES_AWAITED_FOR: Duration = Duration::from_secs(7 * 86_400);

impl Catalog {
    /// For a doomed folder. A notice only grows, since etcd may have lost some of what it names.
    pub(crate) async fn store_notice_if_kept(&self, folder: UploadId) -> Result<(), Error> {
        let mut lengths = self.lengths_under_queries(folder).await?;
        if lengths.is_empty() {
            return Ok(());
        }
        let mut queries = BTreeSet::new();
        for prefix in lengths.iter().map(|length| pins_key(length.id)).collect::<Vec<_>>() {
            let query =
                |pin: &KeyValue| Some(pin.key_str().ok()?.strip_prefix(&prefix)?.to_owned());
            queries.extend(self.etcd.list(&prefix).await?.iter().filter_map(query));
        }
        queries.extend(self.read_notice::<String>(&folder.kept_for()).await?);
        self.put_json(&folder.kept_for(), &queries).await?;
        lengths.extend(self.read_notice::<Length>(&folder.kept_notice()).await?);
        let mut seen = HashSet::new();
        lengths.retain(|length| seen.insert(length.id));
        self.put_json(&folder.kept_notice(), &lengths).await
    }

    /// In this order, since lengths move from the catalog to the kept ones.
    async fn lengths_under_queries(&self, folder: UploadId) -> Result<Vec<Length>, Error> {
        let (listed, mut lengths) = (self.lengths_in(folder).await?, Vec::new());
        if !listed.is_empty() {
            for &id in listed.intersection(&self.pinned().await?) {
                lengths.extend(self.length_in(folder, id).await?);
            }
        }
        for kept in self.etcd.list(KEPT).await? {
            if claim_of(&kept) == Some(folder) {
                lengths.push(Seen::decode(&kept)?.value);
            }
        }
        Ok(lengths)
    }

    /// For a folder whose deletion etcd has lost: leads queries to it again. Gives the folder as it is then,
    /// or `None` if somebody else has moved it on.
    pub(crate) async fn keep_again(
        &self,
        name: UploadId,
        folder: &Seen<Folder>,
    ) -> Result<Option<Seen<Folder>>, Error> {
        let lengths = self.read_notice::<Length>(&name.kept_notice()).await?;
        if lengths.is_empty() {
            return Ok(Some(folder.clone()));
        }
        // This comes first, or a cleaner could release the lengths as they are entered.
        let until = unix_seconds() + QUERIES_AWAITED_FOR.as_secs();
        let waiting = Folder { kept_until_unix_seconds: until, ..folder.value.clone() };
        self.change([folder.unchanged()], [folder.replace(&waiting)]).await?;
        let is_waiting = |now: &Seen<Folder>| {
            now.value.stage == waiting.stage && now.value.kept_until_unix_seconds > 0
        };
        let Some(folder) = self.folder(name).await?.filter(is_waiting) else { return Ok(None) };
        for batch in lengths.chunks(OPERATIONS_AT_ONCE) {
            let keep =
                Vec::from_iter(batch.iter().map(|length| put(kept_key(length.id, name), length)));
            self.change([folder.unchanged()], keep).await?;
        }
        Ok(Some(folder))
    }

    /// Gives up what a doomed folder has kept for queries. False if some query still needs it, or may again.
    pub(crate) async fn release_kept(&self, folder: UploadId) -> Result<bool, Error> {
        let state = self.folder(folder).await?;
        if state.as_ref().is_some_and(|it| it.value.kept_until_unix_seconds > unix_seconds())
            && !self.has_awaited_queries(folder).await?
        {
            return Ok(false);
        }
        // If etcd is lost meanwhile, a rebuild keeps the folder again.
        let unchanged = state.map_or(absent(&folder_key(folder)), |state| state.unchanged());
        let (suffix, mut is_done) = (format!("/{folder}"), true);
        let recording = |kept: &KeyValue| {
            kept.key_str().ok()?.strip_prefix(KEPT)?.strip_suffix(&suffix)?.parse().ok()
        };
        for id in Vec::from_iter(self.etcd.list(KEPT).await?.iter().filter_map(recording)) {
            is_done &= match self.spares_queries(id, folder, None).await {
                Err(Error::InUse { .. }) | Ok(None) => false,
                condition => {
                    let release = TxnOp::delete(kept_key(id, folder), None);
                    let conditions = condition?.into_iter().chain([unchanged.clone()]);
                    self.change(Vec::from_iter(conditions), [release]).await?
                }
            };
        }
        Ok(is_done)
    }

    /// Whether etcd has all the queries again for which the folder was kept. Version 0.2.0 did not name them.
    async fn has_awaited_queries(&self, folder: UploadId) -> Result<bool, Error> {
        let queries = self.read_notice::<String>(&folder.kept_for()).await?;
        for batch in queries.chunks(OPERATIONS_AT_ONCE) {
            let are_known =
                Vec::from_iter(batch.iter().map(|id| present(&format!("{QUERIES_PREFIX}{id}"))));
            if !self.change(are_known, []).await? {
                return Ok(false);
            }
        }
        Ok(!queries.is_empty())
    }

    /// A damaged notice must hold up no deletion.
    async fn read_notice<T: DeserializeOwned>(&self, path: &Path) -> Result<Vec<T>, Error> {
        Ok(self.read_if_sound(path).await?.unwrap_or_default())
    }
}
