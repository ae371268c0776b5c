//! The store's copy of each stream's record, so that a rebuild of etcd links nothing again.
//!
//! A follower writes the copy within seconds of each change, long before it deletes what the copy before
//! needed. A copy that is older still is like any graph that has lost objects: the run is linked anew.

use std::time::Duration;

use contrail_catalog::{Entry, Length, seal, unseal};
use contrail_engine::StreamId;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::ObjectStoreExt;
use object_store::path::Path;
use serde::{Deserialize, Serialize};

use super::StreamRegistry;
use super::ledger::parse_id;
use super::record::Record;
use crate::stored::encode;

/// `RUN/POLICY`: a sealed [`StoredTip`].
const FOLDER: &str = "tips";
/// Well within [`super::needless::KEPT_FOR`]. Some stores allow only one write a second to a name.
pub(super) const STORING_INTERVAL: Duration = Duration::from_secs(2);
const STREAMS_AT_ONCE: usize = 32;

#[derive(Serialize, Deserialize)]
struct StoredTip {
    record: Record,
    /// A length of the run that has all that is linked. Only etcd knew that it belongs to the run.
    member: Option<Length>,
}

impl StreamRegistry {
    pub(super) async fn store_tip(
        &self,
        id: StreamId,
        record: &Record,
        member: Option<&Length>,
    ) -> object_store::Result<()> {
        let tip = StoredTip { record: record.clone(), member: member.cloned() };
        self.catalog.owed_answer_store().put(&path_of(id), seal(&encode(&tip)).into()).await?;
        Ok(())
    }

    pub(super) async fn delete_stored_tip(&self, id: StreamId) -> object_store::Result<()> {
        match self.catalog.answer_store().delete(&path_of(id)).await {
            Err(object_store::Error::NotFound { .. }) => Ok(()),
            outcome => outcome,
        }
    }

    /// For the streams that an earlier release has left.
    pub(crate) async fn store_all_tips(&self) -> anyhow::Result<()> {
        let store = async |(id, record): (StreamId, Record)| {
            if let Some(entry) = self.catalog.entry(record.claim).await? {
                let is_of_run = self.run_of(&entry).await? == Some(id.run);
                self.store_tip(id, &record, is_of_run.then_some(&entry.length)).await?;
            }
            Ok(())
        };
        let snapshots = self.ledger.snapshots().await?.into_iter();
        let records = Vec::from_iter(snapshots.flat_map(|(id, it)| Some((id, it.record.value?))));
        stream::iter(records).map(Ok).try_for_each_concurrent(STREAMS_AT_ONCE, store).await
    }

    /// A step of a rebuild, which comes after the claims.
    pub(crate) async fn restore_tips(&self) -> anyhow::Result<()> {
        let listing = self.catalog.answer_store().list(Some(&FOLDER.into()));
        let paths: Vec<Path> = listing.map_ok(|object| object.location).try_collect().await?;
        let ids = paths.iter().filter_map(|path| parse_id(path.as_ref().split_once('/')?.1));
        let restore = async |id| {
            // A graph is a cache, so one that cannot be restored holds nothing up.
            if let Err(error) = self.restore_tip(id).await {
                tracing::warn!(stream = %id, %error, "a run will be linked anew");
            }
        };
        stream::iter(Vec::from_iter(ids)).for_each_concurrent(STREAMS_AT_ONCE, restore).await;
        Ok(())
    }

    async fn restore_tip(&self, id: StreamId) -> anyhow::Result<()> {
        if self.ledger.record(id).await?.revision != 0 {
            return Ok(());
        }
        let sealed = self.catalog.answer_store().get(&path_of(id)).await?.bytes().await?;
        let text = unseal(&sealed).ok_or_else(|| anyhow::anyhow!("its stored tip is damaged"))?;
        let StoredTip { record, member } = serde_json::from_slice(text)?;
        let Some(entry) = self.catalog.entry(record.claim).await? else {
            let is_deleted = self.catalog.has_tombstone(record.claim).await?;
            return if is_deleted { self.remove(id).await } else { Ok(()) };
        };
        if let Some(member) = &member {
            self.catalog.rejoin_run(record.claim, member, id.run).await?;
        }
        // What a query read in an earlier era may have lost objects.
        let deleted_before = self.ledger.etcd.era().await?.revision(0);
        self.ledger.replace(id, 0, &Record { deleted_before, ..record }).await?;
        self.call_follower(id, &entry).await
    }

    async fn call_follower(&self, id: StreamId, entry: &Entry) -> anyhow::Result<()> {
        if self.followed.contains(&id.policy) && self.run_of(entry).await? == Some(id.run) {
            self.ledger.announce(id, entry).await?;
        }
        Ok(())
    }
}

fn path_of(id: StreamId) -> Path {
    format!("{FOLDER}/{id}").into()
}
