//! Copying to the store what only etcd has, so that etcd may be emptied.
//!
//! Releases up to 0.3.0 kept some things in etcd alone. The first node copies those once, reads the copy
//! back, and only then calls etcd [disposable](DISPOSABLE_KEY). A backup of such a release takes the same
//! way: it is restored below a prefix of its own, copied to the store, and entered from there.

use std::time::Duration;

use anyhow::{Result, ensure};
use contrail_etcd::{
    Compare, CompareOp, DISKS_SAVED_KEY, DISPOSABLE_KEY, DeleteOptions, GetOptions,
    IMPORT_READY_KEY, IMPORTED_PREFIX, KeyValue, LOST_KEY, Txn, TxnOp, reads,
};
use tokio::time::sleep;

use crate::Node;
use crate::queries::JobCopier;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
const RETRY_PAUSE: Duration = Duration::from_secs(3);
/// Where earlier releases kept audit entries until the store had them.
const UNSTORED_AUDIT_ENTRIES: &str = "/contrail/audit/unstored/";

/// Which keys of etcd are copied.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Source {
    Cluster,
    Backup,
}

impl Source {
    /// Where this source has what a cluster has under `key`.
    pub(crate) fn key(self, key: &str) -> String {
        match self {
            Source::Cluster => key.into(),
            Source::Backup => contrail_etcd::imported_key(key),
        }
    }
}

impl Node {
    /// Never returns.
    pub(crate) async fn keep_migrating(&self) {
        loop {
            sleep(POLL_INTERVAL).await;
            if self.roster.place_for_duties() == Some(0)
                && self.storage.catalog.check_etcd().await.is_ok()
                && let Err(error) = self.migrate_if_due().await
            {
                tracing::warn!(%error, "cannot copy etcd's data to the store yet");
                sleep(RETRY_PAUSE).await;
            }
        }
    }

    async fn migrate_if_due(&self) -> Result<()> {
        let gets = [IMPORT_READY_KEY, DISPOSABLE_KEY].map(|key| TxnOp::get(key, None));
        let found = reads(&self.etcd.txn(Txn::new().and_then(gets)).await?);
        match (found[0].first(), found[1].first()) {
            (Some(ready), _) => self.import_backup(ready).await,
            (None, None) => self.migrate().await,
            (None, Some(_)) => Ok(()),
        }
    }

    async fn migrate(&self) -> Result<()> {
        let (catalog, era) = (&self.storage.catalog, self.etcd.era().await?);
        catalog.check_etcd_now().await?;
        ensure!(
            !catalog.may_lack_identities().await?,
            "etcd has lost the users' accounts: restore its backup, or run `contrail recordings rebuild`"
        );
        let count = GetOptions::new().with_prefix().with_count_only();
        let unstored = self.etcd.range(UNSTORED_AUDIT_ENTRIES, count).await?.count();
        ensure!(unstored == 0, "some audit entries are still on their way to the store");
        ensure!(
            self.etcd.get(DISKS_SAVED_KEY).await?.is_some()
                || !self.etcd.compare_members().await?.differ,
            "the members of etcd have different contents; replace the damaged one"
        );
        self.copy_jobs_and_tokens(Source::Cluster).await?;
        catalog.store_what_only_etcd_has().await?;
        self.streams.store_all_tips().await?;
        ensure!(catalog.note_migrated(era).await?, "etcd has gone back meanwhile");
        tracing::info!("the store has all of etcd's data, so etcd is disposable from now on");
        Ok(())
    }

    /// It only adds, so a backup undoes nothing that came after it.
    async fn import_backup(&self, ready: &KeyValue) -> Result<()> {
        self.storage.catalog.import_backup().await?;
        self.copy_jobs_and_tokens(Source::Backup).await?;
        self.keeper.catch_up().await?;
        // Another restore, or a rebuild, may have come meanwhile.
        let unchanged = Compare::mod_revision(ready.key(), CompareOp::Equal, ready.mod_revision());
        let none_later =
            Compare::mod_revision(IMPORTED_PREFIX, CompareOp::Less, ready.mod_revision() + 1);
        let imported = TxnOp::delete(IMPORTED_PREFIX, Some(DeleteOptions::new().with_prefix()));
        let notes = [IMPORT_READY_KEY, LOST_KEY].map(|key| TxnOp::delete(key, None));
        let end = Txn::new().when([unchanged, none_later.with_prefix()]);
        let is_done = self.etcd.txn(end.and_then([&[imported], &notes[..]].concat())).await?;
        ensure!(is_done.succeeded(), "the backup's keys have changed meanwhile");
        tracing::info!("restored a backup");
        Ok(())
    }

    /// Fails unless the store then gives back each of them.
    async fn copy_jobs_and_tokens(&self, source: Source) -> Result<()> {
        let (tokens, revocations) = self.tokens.all_in(source).await?;
        // First, so that no token is ever entered without its revocation.
        self.storage.catalog.store_revocations(&revocations).await?;
        let mut copy = self.ledger.begin_copy().await?;
        copy.add(tokens).await?;
        let mut jobs = JobCopier::new(&self.etcd, source, self.limits.queries_kept);
        while let Some(entries) = jobs.next().await? {
            copy.add(entries).await?;
        }
        Ok(copy.verify().await?)
    }
}
