//! Knowing without the store that etcd has every label that was acknowledged.
//!
//! A label or a deletion is acknowledged only if etcd has it once the store has it. So a node has missed
//! no loss if it has compared etcd with the store, has watched etcd without a break since before that,
//! and has seen no label go back. Only a few nodes, the *witnesses*, do so, since etcd's load must not
//! grow with the cluster. Any node can ask them: it writes a *mark*, and a witness whose watch has come
//! to that with nothing lost signs it.

use std::collections::{BTreeSet, HashMap};
use std::pin::pin;
use std::time::Duration;

use contrail_etcd::{Change, Compare, CompareOp, PutOptions, TxnOp};
use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};

use crate::state::{AFTER_MARKS, FOLDERS, Folder, MARKS, Stage, absent};
use crate::{Catalog, Error};

const WITNESSES: usize = 3;
const RETRY_PAUSE: Duration = Duration::from_secs(1);
const PLACE_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A watch that has seen a loss begins again after this, by when the cleaner has mended that.
const DISTRUST_FOR: Duration = Duration::from_secs(600);
const MARK_TIMEOUT: Duration = Duration::from_secs(5);
/// It doubles with each look.
const FIRST_MARK_POLL_PAUSE: Duration = Duration::from_millis(10);
const UNSIGNED: &str = "asked";
const SIGNED: &str = "nothing is lost";

/// The labels that have gone back, by their folders' keys, each with the newest version that it had.
#[derive(Default)]
struct LostVersions(HashMap<Vec<u8>, u64>);

impl Catalog {
    /// Makes this node a witness whenever `place`, its rank among the nodes, is one of the first.
    /// Without any, only owners and administrators can read while the store is away. Never returns.
    pub async fn keep_witnessing(self, place: impl Fn() -> Option<usize>) {
        let until_witness_is = async |wanted| {
            while place().is_some_and(|place| place < WITNESSES) != wanted {
                sleep(PLACE_POLL_INTERVAL).await;
            }
        };
        loop {
            until_witness_is(true).await;
            // The machine that takes the store away may take a member of etcd with it.
            let watches = (0..self.etcd.member_count()).map(|member| self.keep_watching(member));
            tokio::select! {
                _ = join_all(watches) => {}
                () = until_witness_is(false) => {}
            }
        }
    }

    async fn keep_watching(&self, member: usize) {
        loop {
            let error = self.watch_labels(member).await.err();
            tracing::debug!(?error, member, "a watch on the catalog has ended");
            sleep(RETRY_PAUSE).await;
        }
    }

    async fn watch_labels(&self, member: usize) -> Result<(), Error> {
        let mut watch = self.etcd.watch(member, FOLDERS..AFTER_MARKS).await?;
        let (mut comparison, mut is_compared) = (pin!(self.compare_labels()), false);
        let (mut lost, mut trusted_at) = (LostVersions::default(), Instant::now());
        while trusted_at.elapsed() < DISTRUST_FOR || lost.0.is_empty() {
            let changes = tokio::select! {
                () = &mut comparison, if !is_compared => {
                    is_compared = true;
                    continue;
                }
                changes = watch.next() => changes?,
            };
            if lost.0.is_empty() {
                trusted_at = Instant::now();
            }
            for change in changes {
                if !change.key.starts_with(MARKS.as_bytes()) {
                    lost.note(change);
                } else if is_compared
                    && lost.0.is_empty()
                    && change.after.as_deref() == Some(UNSIGNED.as_bytes())
                {
                    tokio::spawn(self.clone().sign(change.key));
                }
            }
        }
        Ok(())
    }

    async fn sign(self, mark: Vec<u8>) -> Result<bool, Error> {
        let is_unsigned = Compare::value(mark.clone(), CompareOp::Equal, UNSIGNED);
        let signature = TxnOp::put(mark, SIGNED, Some(PutOptions::new().with_ignore_lease()));
        self.change([is_unsigned], [signature]).await
    }

    async fn compare_labels(&self) {
        while let Err(error) = self.reconcile_deletions_and_labels().await {
            tracing::debug!(%error, "cannot compare the catalog's labels with the store's");
            sleep(RETRY_PAUSE).await;
        }
    }

    /// A deleted claim keeps its label in the store for a while, so labels alone do not show its loss.
    async fn reconcile_deletions_and_labels(&self) -> Result<(), Error> {
        let folders = self.folders().await?.into_iter();
        let claims = folders.filter(|(_, folder)| folder.value.stage == Stage::Saved);
        let claims = BTreeSet::from_iter(claims.map(|(name, _)| name));
        // The watch sees every later claim from its beginning.
        if claims.is_empty() {
            return Ok(());
        }
        self.reconcile_labels().await?;
        for name in self.deleted_among(claims).await? {
            self.reconcile(name).await?;
        }
        Ok(())
    }

    /// Whether etcd is known to have had every label at some moment since this call. What the caller
    /// has read before may still be older.
    pub(crate) async fn has_lost_no_label(&self) -> bool {
        let signing = self.clone().have_mark_signed();
        self.signatures
            .get(async { matches!(timeout(MARK_TIMEOUT, signing).await, Ok(Ok(()))) })
            .await
    }

    async fn have_mark_signed(self) -> Result<(), Error> {
        let (mark, mut pause) =
            (format!("{MARKS}{}", rand::random::<u128>()), FIRST_MARK_POLL_PAUSE);
        let lease = PutOptions::new().with_lease(self.etcd.grant(MARK_TIMEOUT).await?.0);
        self.change([absent(&mark)], [TxnOp::put(&*mark, UNSIGNED, Some(lease))]).await?;
        loop {
            sleep(pause).await;
            if self.etcd.get(&mark).await?.is_some_and(|mark| mark.value() == SIGNED.as_bytes()) {
                return Ok(());
            }
            pause = RETRY_PAUSE.min(2 * pause);
        }
    }
}

impl LostVersions {
    fn note(&mut self, Change { key, before, after }: Change) {
        let parse = |folder: Option<Vec<u8>>| serde_json::from_slice::<Folder>(&folder?).ok();
        let lost = self.0.remove(&key).unwrap_or(0);
        let Some(after) = parse(after) else { return };
        let newest = match parse(before) {
            Some(before) => before.label.version.max(lost),
            // Every folder begins open, so this one is from a backup of unknown age.
            None if after.stage == Stage::Saved => u64::MAX,
            None => 0,
        };
        if after.label.version < newest {
            self.0.insert(key, newest);
        }
    }
}
