//! Marks, by which the store tells whether etcd has lost anything that was acknowledged.
//!
//! A change is acknowledged only once a new mark has been written to etcd after it, and then to the
//! store. So etcd is *behind* if the store has a mark that etcd lacks. Marks are random, so no number
//! of other writes can make an etcd that went back look current, as they could with a revision.
//!
//! A stored mark also names the revision at which etcd got it. etcd needs no mark up to its *horizon*, which
//! moves on when old marks are dropped and when a rebuild is ordered. So a write that reaches the store
//! late is never taken for a loss. The invariant is: **an etcd that has a mark, or a horizon beyond it, has
//! every change that was acknowledged with it, or else an unfinished rebuild.**

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use contrail_etcd::{Compare, CompareOp, DISPOSABLE_KEY, Era, GetOptions, KeyValue, Txn, TxnOp};
use object_store::path::Path;
use object_store::{ObjectStoreExt, PutPayload};

use crate::doubts::Doubt;
use crate::rebuild_job::order_recovery;
use crate::state::{
    Folder, MARKS, NEWEST_MARK_KEY, OPERATIONS_AT_ONCE, Seen, folder_key, put, unix_milliseconds,
};
use crate::{ATTEMPTS_MAX, Catalog, Error, UploadId, layout};

/// The newest mark stands for all before it. But a listing can miss a mark that is being written, and
/// must then find an earlier one.
const KEPT_IN_STORE: usize = 8;
/// One acknowledgement in so many removes older marks from the store.
const MARKS_PER_PRUNING: u32 = 16;
/// A node whose mark has been dropped needs the store before it believes etcd again.
pub(crate) const KEPT_IN_ETCD: usize = 8192;
/// The revision up to which etcd needs no mark.
pub(crate) const HORIZON_KEY: &str = "/contrail/catalog/mark-horizon";
/// Nodes take turns at the marks that nobody waits for, so that their number does not grow with the load.
const MARKER_KEY: &str = "/contrail/catalog/marker";
const MARKER_TURN: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Mark(Arc<str>);

/// An object `MARK@REVISION` in the store. Releases up to 0.3.0 named no revision.
struct StoredMark {
    mark: Mark,
    revision: i64,
    path: Path,
}

/// How the store's marks stand in etcd.
struct Judgement {
    era: Era,
    is_behind: bool,
    /// The oldest first.
    present: Vec<StoredMark>,
    /// Those that etcd lacks, and does not need.
    outdated: Vec<StoredMark>,
}

impl StoredMark {
    fn new(mark: Mark, revision: i64) -> StoredMark {
        StoredMark { path: layout::mark(&format!("{}@{revision}", mark.0)), mark, revision }
    }

    fn at(path: Path) -> Option<StoredMark> {
        let name = path.filename()?;
        let (mark, revision) = name.split_once('@').unwrap_or((name, "0"));
        Some(StoredMark { mark: Mark(mark.into()), revision: revision.parse().ok()?, path })
    }
}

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

    fn enter_as_newest(&self) -> Vec<TxnOp> {
        vec![TxnOp::put(self.key(), "", None), TxnOp::put(NEWEST_MARK_KEY, &*self.0, None)]
    }
}

impl Catalog {
    /// After this, no node believes an etcd that has gone back to before the call.
    pub async fn leave_mark(&self) -> Result<(), Error> {
        self.leave_mark_with(Vec::new()).await.map(drop)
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
        let (mark, reads) = self.enter_mark(operations).await?;
        self.store_and_prune(&mark).await.map(|()| reads)
    }

    async fn store_and_prune(&self, mark: &StoredMark) -> Result<(), Error> {
        self.store_mark(mark).await?;
        if rand::random_ratio(1, MARKS_PER_PRUNING) {
            let catalog = self.clone();
            tokio::spawn(async move { catalog.compare_marks().await });
        }
        Ok(())
    }

    /// Like [`Catalog::leave_mark_with`], but only etcd gets the mark.
    pub(crate) async fn enter_mark_with(&self, operations: Vec<TxnOp>) -> Result<Mark, Error> {
        Ok(self.enter_mark(operations).await?.0.mark)
    }

    async fn enter_mark(
        &self,
        mut operations: Vec<TxnOp>,
    ) -> Result<(StoredMark, Vec<Vec<KeyValue>>), Error> {
        let (mark, known) = (Mark::random(), self.trust.known_mark());
        operations.extend(mark.enter_as_newest());
        operations.extend(known.as_ref().map(|known| TxnOp::get(known.key(), None)));
        let response = self.etcd.txn(Txn::new().and_then(operations)).await?;
        let mut reads = contrail_etcd::reads(&response);
        if let Some(known) = known {
            let has_known = reads.pop().is_some_and(|found| !found.is_empty());
            self.trust.replace_mark(&known, has_known.then(|| mark.clone()));
        }
        Ok((StoredMark::new(mark, response.revision()), reads))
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
        for _ in 0..ATTEMPTS_MAX {
            if let Some(mark) = self.compare_marks_once().await? {
                return Ok(mark);
            }
        }
        Err(Error::Contended)
    }

    /// `None` if another era has begun meanwhile.
    async fn compare_marks_once(&self) -> Result<Option<Mark>, Error> {
        self.act_on_restart().await?;
        let stored = self.stored_marks().await?;
        if stored.is_empty() {
            let era = self.etcd.era().await?;
            return self.leave_first_mark(era, self.is_behind_without_marks().await?).await;
        }
        let _judging = self.trust.judging.read().await;
        let Some(Judgement { era, is_behind, present, outdated }) = self.judge(stored).await?
        else {
            return Ok(None);
        };
        let Some(newest) = present.last().filter(|_| !is_behind) else {
            return self.leave_first_mark(era, is_behind).await;
        };
        let covered = &present[..present.len().saturating_sub(KEPT_IN_STORE)];
        let paths = Vec::from_iter(covered.iter().chain(&outdated).map(|it| it.path.clone()));
        let catalog = self.clone();
        // Requests may be waiting for the comparison. What is not removed now goes with the next.
        tokio::spawn(async move { catalog.remove(paths).await });
        Ok(Some(newest.mark.clone()))
    }

    /// `None` if the reads were of several eras.
    async fn judge(&self, mut stored: Vec<StoredMark>) -> Result<Option<Judgement>, Error> {
        let (mut eras, mut is_behind) = (Vec::new(), false);
        let (mut present, mut outdated) = (Vec::new(), Vec::new());
        while !stored.is_empty() {
            let marks = stored.split_off(stored.len().saturating_sub(OPERATIONS_AT_ONCE));
            let keys = marks.iter().map(|it| it.mark.key()).chain([HORIZON_KEY.into()]);
            let gets = Vec::from_iter(keys.map(|key| TxnOp::get(key, None)));
            let response = self.etcd.txn(Txn::new().and_then(gets)).await?;
            eras.push(Era::of(response.revision()));
            let mut reads = contrail_etcd::reads(&response);
            let horizon = reads.pop().and_then(|found| found.first()?.json::<i64>().ok());
            for (mark, found) in marks.into_iter().zip(reads) {
                match found.first() {
                    Some(found) => present.push((found.create_revision(), mark)),
                    None if Some(mark.revision) <= horizon => outdated.push(mark),
                    None => is_behind = true,
                }
            }
        }
        present.sort_by_key(|(revision, _)| *revision);
        let present = present.into_iter().map(|(_, mark)| mark).collect();
        eras.dedup();
        let [era] = eras[..] else { return Ok(None) };
        Ok(Some(Judgement { era, is_behind, present, outdated }))
    }

    /// For a new cluster, or one that only version 0.1.0 has used.
    async fn is_behind_without_marks(&self) -> Result<bool, Error> {
        // In this order, since etcd learns of a folder before the store does.
        let mut stored = self.stored_folders().await?;
        let deleted = self.deleted_among(stored.clone()).await?;
        for (name, _) in self.folders().await? {
            stored.remove(&name);
        }
        Ok(!stored.is_subset(&deleted)
            || self.is_migrated().await? && self.etcd.get(DISPOSABLE_KEY).await?.is_none())
    }

    /// For an etcd that was seen in `era`, and has none of the store's marks or is behind. `None` if
    /// another era has begun since.
    async fn leave_first_mark(&self, era: Era, is_behind: bool) -> Result<Option<Mark>, Error> {
        let era =
            if is_behind { self.start_over(Doubt::MissingMark, era).await? } else { Some(era) };
        let (Some(era), mark) = (era, Mark::random()) else { return Ok(None) };
        let enter = Txn::new().when([era.is_current()]).and_then(mark.enter_as_newest());
        let response = self.etcd.txn(enter).await?;
        if !response.succeeded() {
            return Ok(None);
        }
        self.store_mark(&StoredMark::new(mark.clone(), response.revision())).await?;
        Ok(Some(mark))
    }

    /// The latest in which a mark was stored.
    pub(crate) async fn stored_era(&self) -> Result<Era, Error> {
        let revisions = self.stored_marks().await?.into_iter().map(|mark| mark.revision);
        Ok(Era::of(revisions.max().unwrap_or(0)))
    }

    /// Drops the oldest marks from etcd, but none that the store still has.
    pub(crate) async fn forget_old_marks(&self) -> Result<(), Error> {
        let keys = GetOptions::new().with_prefix().with_keys_only();
        let mut old = self.etcd.range(MARKS, keys).await?.take_kvs();
        old.sort_by_key(KeyValue::mod_revision);
        old.truncate(old.len().saturating_sub(self.marks_kept));
        let Some(last) = old.last() else { return Ok(()) };
        // An etcd that still has this mark as it was has lost none before it.
        let has_last = Compare::mod_revision(last.key(), CompareOp::Equal, last.mod_revision());
        // The last may be one that was spared before, or another cleaner may have come further.
        let found = self.etcd.get(HORIZON_KEY).await?;
        let horizon = found.iter().flat_map(KeyValue::json).fold(last.mod_revision(), i64::max);
        let revision = found.map_or(0, |found| found.mod_revision());
        let unchanged = Compare::mod_revision(HORIZON_KEY, CompareOp::Equal, revision);
        if !self.change([has_last, unchanged], [put(HORIZON_KEY, &horizon)]).await? {
            return Ok(());
        }
        let stored = self.stored_marks().await?;
        let stored = HashSet::<String>::from_iter(stored.iter().map(|it| it.mark.key()));
        old.retain(|mark| !mark.key_str().is_ok_and(|key| stored.contains(key)));
        self.delete_keys(&old).await
    }

    async fn store_mark(&self, mark: &StoredMark) -> Result<(), Error> {
        self.store.put(&mark.path, PutPayload::new()).await?;
        Ok(())
    }

    async fn stored_marks(&self) -> Result<Vec<StoredMark>, Error> {
        let paths = self.paths_under(&layout::MARKS.into()).await?;
        Ok(paths.into_iter().filter_map(StoredMark::at).collect())
    }
}
