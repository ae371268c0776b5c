//! Making the ledger's entries from the keys of jobs that only etcd, or a backup, has.

use contrail_api::ApiError;
use contrail_engine::QueryId;
use contrail_etcd::{Etcd, GetOptions, KeyValue, Txn, TxnOp, reads};

use super::keys::{ANSWERS, DIVISIONS, QUERIES, answer_sizes_prefix, id_in, key};
use super::{DivisionEntry, JobEntry, RECORDS_PER_READ};
use crate::ledger::Entry;
use crate::migration::Source;
use crate::queries::record::Record;
use crate::stored::{decode, unavailable};

/// Goes through the jobs of a source in the order of their IDs.
pub(crate) struct JobCopier<'a> {
    etcd: &'a Etcd,
    source: Source,
    /// `None` after the last page.
    start: Option<String>,
}

impl JobCopier<'_> {
    pub(crate) fn new(etcd: &Etcd, source: Source) -> JobCopier<'_> {
        JobCopier { etcd, source, start: Some(source.key(QUERIES)) }
    }

    /// The entries of the next few jobs. A job whose record no member of etcd can read is left out.
    pub(crate) async fn next(&mut self) -> Result<Option<Vec<Entry>>, ApiError> {
        let Some(start) = self.start.take() else { return Ok(None) };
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
        for (&id, [record, index, division]) in ids.iter().zip(found.as_chunks().0) {
            match record.as_ref().map(decode).transpose() {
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

    async fn read(
        &self,
        keys: impl Iterator<Item = String>,
    ) -> Result<Vec<Option<KeyValue>>, ApiError> {
        let gets = Vec::from_iter(keys.map(|key| TxnOp::get(self.source.key(&key), None)));
        let response = self.etcd.txn(Txn::new().and_then(gets)).await.map_err(unavailable)?;
        Ok(reads(&response).into_iter().map(|mut found| found.pop()).collect())
    }
}
