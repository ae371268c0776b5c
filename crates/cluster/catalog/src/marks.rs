//! Marks, by which the store tells whether etcd has lost anything that was acknowledged.
//!
//! A change is acknowledged only once a new mark has been written to etcd after it, and then to the
//! store. So etcd is *behind* if the store has a mark that etcd lacks. Marks are random, so no number
//! of other writes can make an etcd that went back look current, as they could with a revision.
//!
//! etcd is given its missing marks only after a rebuild has been ordered. Hence the invariant: **an
//! etcd that has a mark has every change that was acknowledged with it, or else an unfinished rebuild.**

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use contrail_etcd::{
    Compare, CompareOp, GetOptions, KeyValue, LOSS_NOTED_KEY, LOST_KEY, Txn, TxnOp,
};
use object_store::{ObjectStoreExt, PutPayload};

use crate::rebuild_job::order_recovery;
use crate::state::{
    Folder, MARKS, NEWEST_MARK_KEY, OPERATIONS_AT_ONCE, Seen, absent, folder_key, unix_milliseconds,
};
use crate::{Catalog, Error, UploadId, layout};

/// The newest mark stands for all before it. But a listing can miss a mark that is being written, and
/// must then find an earlier one.
const KEPT_IN_STORE: usize = 8;
/// One acknowledgement in so many removes older marks from the store.
const MARKS_PER_PRUNING: u32 = 16;
/// A late copy of a write can bring a mark back to the store. If etcd has dropped that mark by then,
/// a needless rebuild follows.
const KEPT_IN_ETCD: usize = 8192;
/// Nodes take turns at the marks that nobody waits for, so that their number does not grow with the load.
const MARKER_KEY: &str = "/contrail/catalog/marker";
const MARKER_TURN: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Mark(Arc<str>);

impl Mark {
    /// It begins with the Unix time in milliseconds.
    fn random() -> Mark {
        Mark(format!("{}-{:016x}", unix_milliseconds(), rand::random::<u64>()).into())
    }

    /// Reads the value of [`NEWEST_MARK_KEY`].
    pub(crate) fn decode(newest: &KeyValue) -> Option<Mark> {
        Some(Mark(newest.value_str().ok()?.into()))
    }

    pub(crate) fn key(&self) -> String {
        format!("{MARKS}{}", self.0)
    }

    pub(crate) fn is_newest(&self) -> Compare {
        Compare::value(NEWEST_MARK_KEY, CompareOp::Equal, &*self.0)
    }

    pub(crate) fn is_present(&self) -> Compare {
        Compare::version(self.key(), CompareOp::Greater, 0)
    }

    fn enter(&self) -> TxnOp {
        TxnOp::put(self.key(), "", None)
    }

    fn enter_as_newest(&self) -> Vec<TxnOp> {
        vec![self.enter(), TxnOp::put(NEWEST_MARK_KEY, &*self.0, None)]
    }
}

impl Catalog {
    /// After this, no node believes an etcd that has gone back to before the call.
    pub async fn leave_mark(&self) -> Result<(), Error> {
        self.leave_mark_with(Vec::new()).await.map(drop)
    }

    /// When the oldest mark was made that etcd had as its loss was noted, and the condition that it still has that.
    pub async fn oldest_mark_before_loss(&self) -> Result<Option<(u64, Compare)>, Error> {
        let Some(loss) = self.etcd.get(LOST_KEY).await? else { return Ok(None) };
        let earlier = GetOptions::new()
            .with_prefix()
            .with_max_create_revision(contrail_etcd::Era::strip(loss.create_revision()) - 1);
        let found = self.etcd.range(MARKS, earlier.with_limit(1)).await?;
        Ok(found.kvs().first().and_then(|oldest| {
            let mark = Mark(oldest.key_str().ok()?.strip_prefix(MARKS)?.into());
            Some((mark.0.split('-').next()?.parse().ok()?, mark.is_present()))
        }))
    }

    /// For a change that must not wait for the store. Its loss is noticed from some seconds later on.
    pub fn leave_mark_soon(&self) {
        self.trust.wanted_mark.notify_one();
    }

    /// Never returns.
    pub(crate) async fn keep_leaving_wanted_marks(&self) {
        loop {
            self.trust.wanted_mark.notified().await;
            while !matches!(self.take_turn(MARKER_KEY, MARKER_TURN).await, Ok(true))
                || self.leave_mark().await.is_err()
            {
                tokio::time::sleep(MARKER_TURN / 2).await;
            }
        }
    }

    /// Runs `operations` in the transaction that writes the mark, and gives what they read.
    pub(crate) async fn leave_mark_with(
        &self,
        operations: Vec<TxnOp>,
    ) -> Result<Vec<Vec<KeyValue>>, Error> {
        let (mark, reads) = self.enter_mark_with(operations).await?;
        self.store_and_prune(&mark).await.map(|()| reads)
    }

    async fn store_and_prune(&self, mark: &Mark) -> Result<(), Error> {
        self.store_mark(mark).await?;
        if rand::random_ratio(1, MARKS_PER_PRUNING) {
            let catalog = self.clone();
            tokio::spawn(async move { catalog.compare_marks().await });
        }
        Ok(())
    }

    /// Like [`Catalog::leave_mark_with`], but only etcd gets the mark.
    pub(crate) async fn enter_mark_with(
        &self,
        mut operations: Vec<TxnOp>,
    ) -> Result<(Mark, Vec<Vec<KeyValue>>), Error> {
        let (mark, known) = (Mark::random(), self.trust.known_mark());
        operations.extend(mark.enter_as_newest());
        operations.extend(known.as_ref().map(|known| TxnOp::get(known.key(), None)));
        let mut reads =
            contrail_etcd::reads(&self.etcd.txn(Txn::new().and_then(operations)).await?);
        if let Some(known) = known {
            let has_known = reads.pop().is_some_and(|found| !found.is_empty());
            self.trust.replace_mark(&known, has_known.then(|| mark.clone()));
        }
        Ok((mark, reads))
    }

    /// The last step of a change to a folder, which the store must have by now. etcd may have gone
    /// back since the change was made, and the mark must not vouch for it then.
    pub(crate) async fn mark_change(
        &self,
        name: UploadId,
        has_change: impl Fn(&Folder) -> bool,
    ) -> Result<(), Error> {
        let reads = self.leave_mark_with(vec![TxnOp::get(folder_key(name), None)]).await?;
        let is_current = match reads[0].first() {
            Some(folder) => has_change(&Seen::decode(folder)?.value),
            None => self.has_tombstone(name).await?,
        };
        if !is_current {
            self.change([], order_recovery()).await?;
        }
        Ok(())
    }

    /// Orders a rebuild if etcd is behind the store. Gives a mark that stands for all of the store's.
    pub(crate) async fn compare_marks(&self) -> Result<Mark, Error> {
        let (mut present, mut missing) = (Vec::new(), Vec::new());
        let stored = self.stored_marks().await?;
        if stored.is_empty() {
            return self.leave_first_mark().await;
        }
        let _judging = self.trust.judging.read().await;
        for marks in stored.chunks(OPERATIONS_AT_ONCE) {
            let gets = Vec::from_iter(marks.iter().map(|mark| TxnOp::get(mark.key(), None)));
            let reads = contrail_etcd::reads(&self.etcd.txn(Txn::new().and_then(gets)).await?);
            for (mark, found) in marks.iter().cloned().zip(reads) {
                match found.first() {
                    Some(found) => present.push((found.create_revision(), mark)),
                    None => missing.push(mark),
                }
            }
        }
        if !missing.is_empty() {
            return self.declare_behind(&missing).await;
        }
        present.sort_by_key(|(revision, _)| *revision);
        let (_, newest) = present.last().expect("the store has some, and none is missing");
        let covered = &present[..present.len().saturating_sub(KEPT_IN_STORE)];
        let paths = Vec::from_iter(covered.iter().map(|(_, mark)| layout::mark(&mark.0)));
        let catalog = self.clone();
        // Requests may be waiting for the comparison. What is not removed now goes with the next.
        tokio::spawn(async move { catalog.remove(paths).await });
        Ok(newest.clone())
    }

    /// For a new cluster, or one that only version 0.1.0 has used.
    async fn leave_first_mark(&self) -> Result<Mark, Error> {
        // In this order, since etcd learns of a folder before the store does.
        let mut stored = self.stored_folders().await?;
        let deleted = self.deleted_among(stored.clone()).await?;
        for (name, _) in self.folders().await? {
            stored.remove(&name);
        }
        if !stored.is_subset(&deleted) {
            return self.declare_behind(&[]).await;
        }
        let mark = Mark::random();
        let later_losses_count = vec![TxnOp::delete(LOSS_NOTED_KEY, None)];
        self.change([], [mark.enter_as_newest(), later_losses_count].concat()).await?;
        self.store_mark(&mark).await.map(|()| mark)
    }

    async fn declare_behind(&self, missing: &[Mark]) -> Result<Mark, Error> {
        tracing::error!(
            "etcd has lost acknowledged writes; requests wait until the catalog is rebuilt"
        );
        let mark = Mark::random();
        let note = [LOST_KEY, LOSS_NOTED_KEY].map(|key| TxnOp::put(key, "", None));
        let loss = vec![TxnOp::txn(Txn::new().when([absent(LOSS_NOTED_KEY)]).and_then(note))];
        self.change([], [order_recovery(), mark.enter_as_newest(), loss].concat()).await?;
        self.store_mark(&mark).await?;
        for marks in missing.chunks(OPERATIONS_AT_ONCE) {
            self.change([], Vec::from_iter(marks.iter().map(Mark::enter))).await?;
        }
        Ok(mark)
    }

    /// Drops the oldest marks from etcd, but none that the store still has.
    pub(crate) async fn forget_old_marks(&self) -> Result<(), Error> {
        let keys = GetOptions::new().with_prefix().with_keys_only();
        let mut old = self.etcd.range(MARKS, keys).await?.take_kvs();
        old.sort_by_key(KeyValue::create_revision);
        old.truncate(old.len().saturating_sub(KEPT_IN_ETCD));
        if old.is_empty() {
            return Ok(());
        }
        let stored = HashSet::<String>::from_iter(self.stored_marks().await?.iter().map(Mark::key));
        old.retain(|mark| !mark.key_str().is_ok_and(|key| stored.contains(key)));
        self.delete_keys(&old).await
    }

    async fn store_mark(&self, mark: &Mark) -> Result<(), Error> {
        self.store.put(&layout::mark(&mark.0), PutPayload::new()).await?;
        Ok(())
    }

    async fn stored_marks(&self) -> Result<Vec<Mark>, Error> {
        let paths = self.paths_under(&layout::MARKS.into()).await?;
        Ok(paths.iter().filter_map(|path| Some(Mark(path.filename()?.into()))).collect())
    }
}
