//! Making the ledger's entries from the keys of jobs that only etcd, or a backup, has.

use std::collections::HashMap;

use contrail_api::ApiError;
use contrail_engine::QueryId;
use contrail_etcd::{Etcd, GetOptions, KeyValue, Txn, TxnOp, reads};

use super::keys::{ANSWERS, DIVISIONS, QUERIES, answer_sizes_prefix, ended_prefix, id_in, key};
use super::{DivisionEntry, JobEntry, RECORDS_PER_READ};
use crate::ledger::Entry;
use crate::migration::Source;
use crate::queries::record::Record;
use crate::stored::{decode, unavailable};

/// Goes through the jobs of a source in the order of their IDs, which is the newest first.
///
/// Of those that the cluster lacks, it takes only as many as fit beside the cluster's own. So a backup displaces none.
pub(crate) struct JobCopier<'a> {
    etcd: &'a Etcd,
    source: Source,
    /// `None` after the last page.
    start: Option<String>,
    /// How many ended queries the cluster keeps, and as many links.
    kept: u64,
    /// How many more fit under each prefix of ended jobs.
    room: HashMap<&'static str, u64>,
    left_out: u64,
}

impl JobCopier<'_> {
    pub(crate) fn new(etcd: &Etcd, source: Source, kept: u64) -> JobCopier<'_> {
        let start = Some(source.key(QUERIES));
        JobCopier { etcd, source, start, kept, room: HashMap::new(), left_out: 0 }
    }

    /// The entries of the next few jobs. A job whose record no member of etcd can read is left out.
    pub(crate) async fn next(&mut self) -> Result<Option<Vec<Entry>>, ApiError> {
        let Some(start) = self.start.take() else {
            if self.left_out > 0 {
                tracing::info!(
                    jobs = self.left_out,
                    "left out what `queries_kept` has no room for"
                );
            }
            return Ok(None);
        };
        let end = self.source.key(&key(QUERIES, "~"));
        let page = GetOptions::new().with_range(end).with_limit(RECORDS_PER_READ as i64);
        let page = self.etcd.range(&start, page.with_keys_only()).await.map_err(unavailable)?;
        let last = page.kvs().last().filter(|_| page.more());
        self.start = last.map(|last| format!("{}\0", String::from_utf8_lossy(last.key())));
        let ids = Vec::from_iter(page.kvs().iter().flat_map(id_in));
        // In one transaction, since a job may end meanwhile.
        let keys = ids.iter().flat_map(|id| [QUERIES, ANSWERS, DIVISIONS].map(|it| key(it, id)));
        let found = self.read(keys).await?;
        let (mut jobs, mut entries) =
            (Vec::<(QueryId, Record, Option<KeyValue>)>::new(), Vec::new());
        let lacking = self.lacking_in_cluster(&ids).await?;
        for (&id, [record, index, division]) in ids.iter().zip(found.as_chunks().0) {
            match record.as_ref().map(decode).transpose() {
                Ok(Some(record)) if lacking.contains(&id) && !self.take_room(&record).await? => {
                    self.left_out += 1;
                    continue;
                }
                Ok(Some(record)) => jobs.push((id, record, index.clone())),
                Ok(None) => {}
                Err(error) => tracing::error!(%error, "a query cannot be copied to the store"),
            }
            if let Some(Ok(division)) = division.as_ref().map(decode) {
                entries.push(Entry::Division(DivisionEntry::new(id, division)));
            }
        }
        let keys = jobs.iter().map(|(id, record, _)| key(&answer_sizes_prefix(&record.user), id));
        let sizes = self.read(keys).await?;
        for ((id, record, index), size) in jobs.into_iter().zip(sizes) {
            let index = index.iter().flat_map(KeyValue::sound_value).next().unwrap_or_default();
            let packed_bytes = size.and_then(|size| size.json().ok()).unwrap_or(0);
            entries.push(Entry::Job(JobEntry::copied(id, &record, index, packed_bytes).into()));
        }
        Ok(Some(entries))
    }

    async fn lacking_in_cluster(&self, ids: &[QueryId]) -> Result<Vec<QueryId>, ApiError> {
        let count = |id| TxnOp::get(key(QUERIES, id), Some(GetOptions::new().with_count_only()));
        let counts = Txn::new().and_then(Vec::from_iter(ids.iter().map(count)));
        let response = self.etcd.txn(counts).await.map_err(unavailable)?;
        let lacking = ids.iter().zip(response.gets()).filter(|(_, found)| found.count() == 0);
        Ok(lacking.map(|(&id, _)| id).collect())
    }

    /// False if there is none left. A job that was running needs it too, once it has ended.
    async fn take_room(&mut self, record: &Record) -> Result<bool, ApiError> {
        let prefix = ended_prefix(record);
        let room = match self.room.get(prefix) {
            Some(&room) => room,
            None => {
                let count = GetOptions::new().with_prefix().with_count_only();
                let ended = self.etcd.range(prefix, count).await.map_err(unavailable)?.count();
                self.kept.saturating_sub(ended as u64)
            }
        };
        self.room.insert(prefix, room.saturating_sub(1));
        Ok(room > 0)
    }

    async fn read(
        &self,
        keys: impl Iterator<Item = String>,
    ) -> Result<Vec<Option<KeyValue>>, ApiError> {
        let gets = Vec::from_iter(keys.map(|key| TxnOp::get(self.source.key(&key), None)));
        let response = self.etcd.txn(Txn::new().and_then(gets)).await.map_err(unavailable)?;
        Ok(reads(&response).into_iter().map(|mut found| found.pop()).collect())
    }
}
