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

use bytes::Bytes;
use contrail_api::ApiError;
use contrail_catalog::Catalog;
use contrail_etcd::{Compare, CompareOp, Etcd, GetOptions, LOST_KEY, Txn, TxnOp};
use contrail_peers::Roster;
use contrail_settings::Limits;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::ObjectStoreExt;
use object_store::path::Path;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::shares::{self, BytesByUser};
use super::{Entry, Ledger, RANDOM_BITS, Round};
use crate::queries::{Retention, restore_jobs};
use crate::stored::{decode, encode, unavailable};
use crate::tokens::Tokens;

/// The store's folder of rounds.
const FOLDER: &str = "ledger";
/// `ROUND`: a [`Receipt`]. Backups have these keys.
const RECEIPTS: &str = "/contrail/ledger/";
/// Exists while etcd takes entries. No backup has it, so an etcd that was emptied lacks it.
const OPEN_KEY: &str = contrail_catalog::LEDGER_OPEN_KEY;
/// Its value until etcd has been given the store's rounds.
const BEHIND: &str = "behind";
/// A random number, by which the node that opens etcd sees that it was not emptied meanwhile.
const OPENER_KEY: &str = "/contrail/catalog/ledger-opener";
const STORING_INTERVAL: Duration = Duration::from_secs(2);
const LOOK_INTERVAL: Duration = Duration::from_millis(500);
const PRUNING_INTERVAL: Duration = Duration::from_secs(60);
/// While some round cannot be read.
const RETRY_INTERVAL: Duration = Duration::from_secs(5);
/// This finds the rounds whose nodes died before their receipts.
const CATCH_UP_INTERVAL: Duration = Duration::from_secs(600);
const ROUNDS_AT_ONCE: usize = 8;
const ENTERED_BYTES_AT_ONCE: usize = 2 << 20;
/// etcd allows 128 operations in a transaction.
const KEYS_AT_ONCE: usize = 100;
/// And 1.5 MiB, while a receipt can have an eighth of the bytes of its round.
const RECEIPTS_AT_ONCE: usize = 32;
const RECEIPTS_PER_PAGE: i64 = 10_000;

pub(crate) struct Keeper {
    pub(crate) ledger: Arc<Ledger>,
    pub(crate) catalog: Catalog,
    pub(crate) etcd: Etcd,
    pub(crate) tokens: Arc<Tokens>,
    pub(crate) limits: Limits,
}

#[derive(Serialize, Deserialize)]
struct Receipt {
    subjects: BTreeSet<String>,
    bytes: BytesByUser,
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
            self.open_if_older_than_ledger().await?;
        }
        self.enter_missing(Retention::of(&self.limits).after_loss()).await
    }

    /// An etcd that has gone back to before the ledger began was never opened, but it was not emptied.
    async fn open_if_older_than_ledger(&self) -> Result<(), ApiError> {
        let oldest_mark = self.catalog.oldest_mark_before_loss().await.map_err(unavailable)?;
        let Some((unix_milliseconds, has_mark)) = oldest_mark else { return Ok(()) };
        let name_then = format!("{:016x}", unix_milliseconds << RANDOM_BITS);
        if self.rounds_without_receipts().await?.first().is_some_and(|first| *first > name_then) {
            let open = TxnOp::put(OPEN_KEY, BEHIND, None);
            self.write(Txn::new().when([has_mark]).and_then([open])).await?;
        }
        Ok(())
    }

    async fn enter_missing(&self, retention: Retention) -> Result<(), ApiError> {
        if !self.has(OPEN_KEY).await? {
            return Ok(());
        }
        let names = self.rounds_without_receipts().await?;
        let (count, mut changes) = (names.len(), self.enter_stored(names, retention).await?);
        changes.push(TxnOp::put(OPEN_KEY, if changes.len() < count { BEHIND } else { "" }, None));
        for some in changes.chunks(RECEIPTS_AT_ONCE) {
            self.write(Txn::new().when([is_open()]).and_then(some)).await?;
        }
        Ok(())
    }

    /// Takes the entries of all that has expired out of the store, and counts the rest.
    pub(crate) async fn prune(&self) -> Result<(), ApiError> {
        let receipts = self.etcd.list_in_pages(RECEIPTS, RECEIPTS_PER_PAGE).await;
        let (mut keys_by_prefix, mut outdated, mut count) =
            (HashMap::new(), Vec::new(), BytesByUser::new());
        for found in receipts.map_err(unavailable)? {
            // A round whose receipt is damaged is entered again, and so gets a new one.
            let Ok(Receipt { subjects, bytes }) = decode(&found) else {
                self.write(Txn::new().and_then([TxnOp::delete(found.key(), None)])).await?;
                continue;
            };
            let left = self.present_among(&subjects, &mut keys_by_prefix).await?;
            if !left.is_empty() {
                shares::add_up(&mut count, &bytes);
            }
            if left.len() < subjects.len().max(1) {
                outdated.push((
                    String::from_utf8_lossy(&found.key()[RECEIPTS.len()..]).into_owned(),
                    left,
                ));
            }
        }
        // The oldest first, so that a job's beginning goes before its end.
        let cuts = stream::iter(outdated).map(|(name, left)| self.cut_down(name, left));
        // One round that cannot be read, or written in a full store, must not keep the others.
        let outcomes: Vec<_> = cuts.buffered(ROUNDS_AT_ONCE).collect().await;
        self.write(Txn::new().and_then([shares::note_count(&count)])).await?;
        outcomes.into_iter().collect()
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
        let [mut retry_at, mut caught_up_at, mut pruned_at] = [Instant::now(); 3];
        loop {
            let chores = async {
                let Some(open) = self.etcd.get(OPEN_KEY).await.map_err(unavailable)? else {
                    return if self.has(LOST_KEY).await? { Ok(()) } else { self.open().await };
                };
                let is_behind = open.value() == BEHIND.as_bytes() && Instant::now() >= retry_at;
                if is_behind || caught_up_at.elapsed() > CATCH_UP_INTERVAL {
                    self.catalog.check_etcd().await.map_err(unavailable)?;
                    self.enter_missing(Retention::of(&self.limits)).await?;
                    (caught_up_at, retry_at) = (Instant::now(), Instant::now() + RETRY_INTERVAL);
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
        let store_bytes = self.catalog.space().await.map_or(u64::MAX, |space| space.capacity_bytes);
        let entries =
            self.ledger.shares.admit(&self.etcd, store_bytes, Entry::all_in(&text)).await?;
        if entries.is_empty() {
            self.ledger.remove(round.id);
            return Ok(());
        }
        self.put(&name, &entries).await?;
        let has_mark = self.catalog.leave_mark_as_fence().await.map_err(unavailable)?;
        self.ledger.shares.add(&shares::bytes_of(&entries));
        if self.has(OPEN_KEY).await? {
            let receipt = receipt_for(&name, &entries);
            self.enter(entries, Retention::of(&self.limits)).await?;
            // An etcd that has just gone back lacks the entries, and a receipt would hide them for good.
            self.write(Txn::new().when([is_open(), has_mark]).and_then([receipt])).await?;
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
    async fn enter_stored(
        &self,
        names: BTreeSet<String>,
        retention: Retention,
    ) -> Result<Vec<TxnOp>, ApiError> {
        let read = |name: String| async move {
            let text = self.get(&name).await;
            let report =
                |error: &_| tracing::warn!(%error, "cannot read a round of the ledger yet");
            Some((name, text.inspect_err(report).ok()?))
        };
        let mut rounds = stream::iter(names).map(read).buffered(ROUNDS_AT_ONCE);
        let (mut receipts, mut entries, mut bytes) = (Vec::new(), Vec::new(), 0);
        // These come last, so that no job runs again whose end is in a later round.
        let mut running = HashMap::new();
        // These need their subjects, which may be in any round.
        let mut amendments = Vec::new();
        while let Some(round) = rounds.next().await {
            let Some((name, text)) = round else { continue };
            let of_round = Entry::all_in(&text);
            receipts.push(receipt_for(&name, &of_round));
            for entry in of_round {
                match &entry {
                    Entry::Job(job) if !job.has_ended() => {
                        _ = running.insert(entry.subject(), entry)
                    }
                    Entry::Division(_) | Entry::Demotion(_) => amendments.push(entry),
                    Entry::Job(_) | Entry::Token(_) => {
                        running.remove(&entry.subject());
                        entries.push(entry);
                    }
                }
            }
            bytes += text.len();
            if bytes >= ENTERED_BYTES_AT_ONCE {
                self.enter(std::mem::take(&mut entries), retention).await?;
                bytes = 0;
            }
        }
        self.enter(entries, retention).await?;
        self.enter(running.into_values().chain(amendments).collect(), retention).await?;
        Ok(receipts)
    }

    async fn enter(&self, entries: Vec<Entry>, retention: Retention) -> Result<(), ApiError> {
        let (mut jobs, mut divisions) = (Vec::new(), Vec::new());
        for entry in entries {
            match entry {
                Entry::Job(job) => jobs.push(*job),
                Entry::Token(token) => self.tokens.restore(&token).await?,
                Entry::Demotion(demotion) => self.tokens.demote_again(&demotion).await?,
                Entry::Division(division) => divisions.push(division),
            }
        }
        restore_jobs(&self.etcd, jobs, retention).await?;
        for some in divisions.chunks(KEYS_AT_ONCE) {
            try_join_all(some.iter().map(|division| division.enter(&self.etcd))).await?;
        }
        Ok(())
    }

    /// Leaves a round only the entries of these subjects.
    async fn cut_down(&self, name: String, left: BTreeSet<String>) -> Result<(), ApiError> {
        // An etcd that has gone back since the receipt was read lacks the subjects for that reason.
        let key = format!("{RECEIPTS}{name}");
        if !self.has(&key).await? {
            return Ok(());
        }
        let outcome = match left.is_empty() {
            true => self.catalog.answer_store().delete(&path_of(&name)).await.map(|()| None),
            false => self.get(&name).await.map(Some),
        };
        let change = match outcome {
            Ok(Some(text)) => {
                let mut entries = Entry::all_in(&text);
                entries.retain(|entry| left.contains(&entry.subject()));
                self.put(&name, &entries).await?;
                receipt_for(&name, &entries)
            }
            Ok(None) | Err(object_store::Error::NotFound { .. }) => TxnOp::delete(&*key, None),
            Err(error) => return Err(unavailable(error)),
        };
        self.write(
            Txn::new().when([Compare::version(key, CompareOp::Greater, 0)]).and_then([change]),
        )
        .await
    }

    async fn get(&self, name: &str) -> object_store::Result<Bytes> {
        self.catalog.answer_store().get(&path_of(name)).await?.bytes().await
    }

    async fn put(&self, name: &str, entries: &[Entry]) -> Result<(), ApiError> {
        let (store, text) = (self.catalog.owed_answer_store(), Entry::text_of(entries));
        store.put(&path_of(name), text.into()).await.map(drop).map_err(unavailable)
    }

    /// `listed` keeps the names below each prefix that has been read.
    async fn present_among(
        &self,
        keys: &BTreeSet<String>,
        listed: &mut HashMap<String, HashSet<String>>,
    ) -> Result<BTreeSet<String>, ApiError> {
        let mut present = BTreeSet::new();
        for key in keys {
            let Some((prefix, name)) = key.rsplit_once('/') else { continue };
            if !listed.contains_key(prefix) {
                listed.insert(prefix.into(), self.names_under(&format!("{prefix}/")).await?);
            }
            present.extend(listed[prefix].contains(name).then(|| key.clone()));
        }
        Ok(present)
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
    TxnOp::put(
        format!("{RECEIPTS}{round}"),
        encode(&Receipt { subjects, bytes: shares::bytes_of(entries) }),
        None,
    )
}
