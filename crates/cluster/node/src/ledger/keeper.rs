//! Moves the ledger's rounds to the store, enters those that etcd has lost, and deletes the old ones.
//!
//! A round goes to the store, then a mark does, and then the round is entered in etcd and gets a
//! *receipt* there. So a rollback is either mended by that entering, or noticed by the mark. The rebuild
//! that follows enters every round that has no receipt.
//!
//! An etcd that was emptied gets nothing until its backup is restored or its loss is accepted, since
//! `restore` refuses one that has any of the backup's queries.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use contrail_api::ApiError;
use contrail_catalog::Catalog;
use contrail_etcd::{Compare, CompareOp, Etcd, GetOptions, LOST_KEY, Txn, TxnOp};
use contrail_peers::Roster;
use contrail_settings::Limits;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::ObjectStoreExt;
use object_store::path::Path;
use tokio::time::{Instant, sleep};

use super::{Entry, Ledger, Round};
use crate::queries::{Retention, restore_jobs};
use crate::stored::{decode, encode, unavailable};
use crate::tokens::Tokens;

/// The store's folder of rounds.
const FOLDER: &str = "ledger";
/// `ROUND`: the subjects of its entries. Backups have these keys.
const RECEIPTS: &str = "/contrail/ledger/";
/// Exists while etcd takes entries. No backup has it, so an etcd that was emptied lacks it.
const OPEN_KEY: &str = "/contrail/catalog/ledger-open";
/// Its value until etcd has been given the store's rounds.
const BEHIND: &str = "behind";
/// A random number, by which the node that opens etcd sees that it was not emptied meanwhile.
const OPENER_KEY: &str = "/contrail/catalog/ledger-opener";
const STORING_INTERVAL: Duration = Duration::from_secs(2);
const LOOK_INTERVAL: Duration = Duration::from_millis(500);
const PRUNING_INTERVAL: Duration = Duration::from_secs(60);
/// This finds the rounds that a rebuild could not read, and those whose nodes died before their receipts.
const CATCH_UP_INTERVAL: Duration = Duration::from_secs(600);
const ROUNDS_AT_ONCE: usize = 8;
const ENTERED_BYTES_AT_ONCE: usize = 2 << 20;
/// etcd allows 128 operations in a transaction.
const KEYS_AT_ONCE: usize = 100;
const RECEIPTS_PER_PAGE: i64 = 10_000;

pub(crate) struct Keeper {
    pub(crate) ledger: Arc<Ledger>,
    pub(crate) catalog: Catalog,
    pub(crate) etcd: Etcd,
    pub(crate) tokens: Arc<Tokens>,
    pub(crate) limits: Limits,
}

/// A condition of every write that enters something.
pub(crate) fn is_open() -> Compare {
    Compare::version(OPEN_KEY, CompareOp::Greater, 0)
}

impl Keeper {
    /// Never returns.
    pub(crate) async fn run(&self, roster: &Roster) {
        tokio::join!(self.keep_storing(), self.keep_entering_own(), self.keep_house(roster));
    }

    /// Stores all that has been added before the call.
    pub(crate) async fn store_waiting(&self) -> Result<(), ApiError> {
        loop {
            let was_behind = self.ledger.is_behind();
            let rounds = self.ledger.next_rounds(ROUNDS_AT_ONCE);
            try_join_all(rounds.iter().map(|round| self.store(round))).await?;
            if !was_behind {
                return Ok(());
            }
        }
    }

    /// Lets etcd take entries, unless it has lost data and awaits its backup.
    pub(crate) async fn open(&self) -> Result<(), ApiError> {
        let opener = rand::random::<u64>().to_string();
        self.write(Txn::new().and_then([TxnOp::put(OPENER_KEY, &*opener, None)])).await?;
        self.catalog.check_etcd_now().await.map_err(unavailable)?;
        let is_whole = [
            Compare::value(OPENER_KEY, CompareOp::Equal, opener),
            Compare::version(LOST_KEY, CompareOp::Equal, 0),
        ];
        self.write(Txn::new().when(is_whole).and_then([TxnOp::put(OPEN_KEY, BEHIND, None)])).await
    }

    /// Gives an etcd that is open each round of the store for which it has no receipt.
    pub(crate) async fn catch_up(&self) -> Result<(), ApiError> {
        if !self.has(OPEN_KEY).await? {
            return Ok(());
        }
        let mut changes = self.enter_stored(self.rounds_without_receipts().await?).await?;
        changes.push(TxnOp::put(OPEN_KEY, "", None));
        for some in changes.chunks(KEYS_AT_ONCE) {
            self.write(Txn::new().when([is_open()]).and_then(some)).await?;
        }
        Ok(())
    }

    /// Deletes the rounds whose subjects have all expired.
    pub(crate) async fn prune(&self) -> Result<(), ApiError> {
        let receipts = self.etcd.list_in_pages(RECEIPTS, RECEIPTS_PER_PAGE).await;
        let (mut keys_by_prefix, mut expired) = (HashMap::new(), Vec::new());
        for receipt in receipts.map_err(unavailable)? {
            // A round whose receipt is damaged is entered again, and so gets a new one.
            let Ok(subjects) = decode::<Vec<String>>(&receipt) else {
                self.write(Txn::new().and_then([TxnOp::delete(receipt.key(), None)])).await?;
                continue;
            };
            if !self.has_any(&subjects, &mut keys_by_prefix).await? {
                expired
                    .push(String::from_utf8_lossy(&receipt.key()[RECEIPTS.len()..]).into_owned());
            }
        }
        let deletions = stream::iter(expired).map(|name| self.delete(name));
        deletions.buffer_unordered(ROUNDS_AT_ONCE).try_collect().await
    }

    async fn keep_storing(&self) {
        loop {
            sleep(STORING_INTERVAL).await;
            if let Err(error) = self.store_waiting().await {
                tracing::warn!(%error, "cannot store the ledger yet");
                self.ledger.sync_newest();
            }
        }
    }

    /// Whenever etcd may have gone back, it gets the rounds that the store does not have yet.
    async fn keep_entering_own(&self) {
        let mut is_due = true;
        loop {
            let rounds = self.ledger.all_rounds();
            if is_due || !rounds.is_empty() && self.catalog.check_etcd().await.is_err() {
                is_due = self.enter_own(&rounds).await.is_err();
            }
            sleep(LOOK_INTERVAL).await;
        }
    }

    /// Only the first node does this.
    async fn keep_house(&self, roster: &Roster) {
        let (mut caught_up_at, mut pruned_at) = (Instant::now(), Instant::now());
        loop {
            let chores = async {
                let Some(open) = self.etcd.get(OPEN_KEY).await.map_err(unavailable)? else {
                    return if self.has(LOST_KEY).await? { Ok(()) } else { self.open().await };
                };
                if open.value() == BEHIND.as_bytes() || caught_up_at.elapsed() > CATCH_UP_INTERVAL {
                    self.catalog.check_etcd().await.map_err(unavailable)?;
                    self.catch_up().await?;
                    caught_up_at = Instant::now();
                } else if pruned_at.elapsed() > PRUNING_INTERVAL {
                    pruned_at = Instant::now();
                    self.prune().await?;
                }
                Ok::<(), ApiError>(())
            };
            if roster.place_for_duties() == Some(0)
                && let Err(error) = chores.await
            {
                tracing::debug!(%error, "cannot look after the ledger now");
            }
            sleep(LOOK_INTERVAL).await;
        }
    }

    async fn store(&self, round: &Round) -> Result<(), ApiError> {
        let text = match self.ledger.text_of(round).await {
            Ok(text) => text,
            Err(error) => {
                tracing::warn!(%error, "a round of the ledger waits for this node's next start");
                self.ledger.pass_over(round.id);
                return Ok(());
            }
        };
        // A damaged copy of a round that is stored already must not replace it.
        let name = format!("{:016x}-{:.16}", round.id.0, blake3::hash(&text).to_hex());
        let entries = Entry::all_in(&text);
        self.catalog.answer_store().put(&path_of(&name), text.into()).await.map_err(unavailable)?;
        self.catalog.leave_mark().await.map_err(unavailable)?;
        if self.has(OPEN_KEY).await? {
            let receipt = receipt_for(&name, &entries);
            self.enter(entries, Retention::of(&self.limits)).await?;
            self.write(Txn::new().when([is_open()]).and_then([receipt])).await?;
        }
        self.ledger.remove(round.id);
        Ok(())
    }

    async fn enter_own(&self, rounds: &[Round]) -> Result<(), ApiError> {
        for round in rounds {
            if let Ok(text) = self.ledger.text_of(round).await
                && self.has(OPEN_KEY).await?
            {
                self.enter(Entry::all_in(&text), Retention::of(&self.limits)).await?;
            }
        }
        Ok(())
    }

    /// The oldest first.
    async fn rounds_without_receipts(&self) -> Result<BTreeSet<String>, ApiError> {
        let listing = self.catalog.answer_store().list(Some(&FOLDER.into()));
        let names = listing.map_ok(|it| it.location.filename().unwrap_or_default().to_owned());
        let mut names: BTreeSet<String> = names.try_collect().await.map_err(unavailable)?;
        let entered = self.names_under(RECEIPTS).await?;
        names.retain(|name| !entered.contains(name));
        Ok(names)
    }

    /// Gives the receipts of the rounds that could be read. One that cannot must not hold up a rebuild.
    async fn enter_stored(&self, names: BTreeSet<String>) -> Result<Vec<TxnOp>, ApiError> {
        let (retention, store) = (Retention::of(&self.limits), &self.catalog.answer_store());
        let read = |name: String| async move {
            let text = async { store.get(&path_of(&name)).await?.bytes().await }.await;
            let report =
                |error: &_| tracing::warn!(%error, "cannot read a round of the ledger yet");
            Some((name, text.inspect_err(report).ok()?))
        };
        let mut rounds = stream::iter(names).map(read).buffered(ROUNDS_AT_ONCE);
        let (mut receipts, mut entries, mut bytes) = (Vec::new(), Vec::new(), 0);
        // These come last, so that no job runs again whose end is in a later round.
        let mut running = HashMap::new();
        while let Some(round) = rounds.next().await {
            let Some((name, text)) = round else { continue };
            let of_round = Entry::all_in(&text);
            receipts.push(receipt_for(&name, &of_round));
            for entry in of_round {
                if matches!(&entry, Entry::Job(job) if !job.has_ended()) {
                    running.insert(entry.subject(), entry);
                } else {
                    running.remove(&entry.subject());
                    entries.push(entry);
                }
            }
            bytes += text.len();
            if bytes >= ENTERED_BYTES_AT_ONCE {
                self.enter(std::mem::take(&mut entries), retention).await?;
                bytes = 0;
            }
        }
        self.enter(entries, retention).await?;
        self.enter(running.into_values().collect(), Retention { count: None, ..retention }).await?;
        Ok(receipts)
    }

    async fn enter(&self, entries: Vec<Entry>, retention: Retention) -> Result<(), ApiError> {
        let mut jobs = Vec::new();
        for entry in entries {
            match entry {
                Entry::Job(job) => jobs.push(*job),
                Entry::Token(token) => self.tokens.restore(&token).await?,
            }
        }
        restore_jobs(&self.etcd, jobs, retention).await
    }

    async fn delete(&self, name: String) -> Result<(), ApiError> {
        // An etcd that has gone back since the receipt was read lacks the subjects for that reason.
        let receipt = format!("{RECEIPTS}{name}");
        if !self.has(&receipt).await? {
            return Ok(());
        }
        match self.catalog.answer_store().delete(&path_of(&name)).await {
            Ok(()) | Err(object_store::Error::NotFound { .. }) => {
                self.write(Txn::new().and_then([TxnOp::delete(receipt, None)])).await
            }
            Err(error) => Err(unavailable(error)),
        }
    }

    /// `listed` keeps the names below each prefix that has been read.
    async fn has_any(
        &self,
        keys: &[String],
        listed: &mut HashMap<String, HashSet<String>>,
    ) -> Result<bool, ApiError> {
        for (prefix, name) in keys.iter().filter_map(|key| key.rsplit_once('/')) {
            if !listed.contains_key(prefix) {
                listed.insert(prefix.into(), self.names_under(&format!("{prefix}/")).await?);
            }
            if listed[prefix].contains(name) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    async fn names_under(&self, prefix: &str) -> Result<HashSet<String>, ApiError> {
        let keys = self.etcd.range(prefix, GetOptions::new().with_prefix().with_keys_only()).await;
        let keys = keys.map_err(unavailable)?.take_kvs();
        Ok(keys
            .iter()
            .map(|it| String::from_utf8_lossy(&it.key()[prefix.len()..]).into())
            .collect())
    }

    async fn has(&self, key: &str) -> Result<bool, ApiError> {
        Ok(self.etcd.get(key).await.map_err(unavailable)?.is_some())
    }

    async fn write(&self, change: Txn) -> Result<(), ApiError> {
        self.etcd.txn(change).await.map(drop).map_err(unavailable)
    }
}

fn path_of(round: &str) -> Path {
    Path::from_iter([FOLDER, round])
}

fn receipt_for(round: &str, entries: &[Entry]) -> TxnOp {
    let subjects = BTreeSet::from_iter(entries.iter().map(Entry::subject));
    TxnOp::put(format!("{RECEIPTS}{round}"), encode(&subjects), None)
}
