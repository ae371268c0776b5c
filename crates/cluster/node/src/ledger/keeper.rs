//! Gives etcd the entries that it lacks, and has the ledger compacted.
//!
//! A rebuild compares every entry with etcd. Apart from that, the first node compares each new entry once,
//! after it has left a mark: a rollback before the mark is mended by the comparison, and a later one is noticed
//! by the mark. It compares them all again every ten minutes, since a damaged etcd can lose keys in silence.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use contrail_api::ApiError;
use contrail_catalog::Catalog;
use contrail_etcd::{Era, Etcd};
use contrail_peers::Roster;
use futures::future::try_join_all;
use tokio::time::{Instant, sleep};

use super::compaction::compact;
use super::index::{Index, fetch};
use super::objects::Name;
use super::{Entry, Ledger, Summary, shares};
use crate::audit::AuditLog;
use crate::queries::{lost_jobs, restore_jobs, unix_milliseconds};
use crate::stored::unavailable;
use crate::tokens::{self, Tokens};

/// An audit entry may wait for a write beside this, and must be in the audit log within five seconds.
const MERGE_INTERVAL: Duration = Duration::from_secs(4);
const LOOK_INTERVAL: Duration = Duration::from_millis(500);
const LISTING_INTERVAL: Duration = Duration::from_secs(4);
const COMPACTION_INTERVAL: Duration = Duration::from_secs(15);
const FULL_COMPARISON_INTERVAL: Duration = Duration::from_secs(600);
/// Bounds the memory that entering takes.
const BATCH_BYTES: usize = 8 << 20;
const DIVISIONS_AT_ONCE: usize = 100;

pub(crate) struct Keeper {
    pub(crate) ledger: Arc<Ledger>,
    pub(crate) audit: Arc<AuditLog>,
    pub(crate) catalog: Catalog,
    pub(crate) etcd: Etcd,
    pub(crate) tokens: Arc<Tokens>,
}

/// What a node has learned of the ledger, so that it does nothing twice.
#[derive(Default)]
pub(crate) struct Survey {
    index: Index,
    /// The live entries that etcd has been found to have, or has been given.
    compared: HashSet<Summary>,
    /// Of the etcd with which they were compared.
    era: Era,
    /// Set during a rebuild.
    keeps_order: bool,
    has_found_loss: bool,
}

impl Keeper {
    /// Never returns.
    pub(crate) async fn run(self, roster: Arc<Roster>) {
        tokio::join!(self.keep_merging(), self.keep_house(&roster));
    }

    /// Gives etcd every entry of the store that it lacks. Fails if any object cannot be read, since one may hold them all.
    pub(crate) async fn catch_up(&self) -> Result<(), ApiError> {
        let mut survey =
            Survey { index: Index::with_rounds(), keeps_order: true, ..Survey::default() };
        survey.index.refresh(&self.ledger.objects).await?;
        // A listing is no snapshot, so the first may have missed both copies of an entry that moved.
        survey.index.refresh(&self.ledger.objects).await?;
        survey.index.check_whole()?;
        self.compare(&mut survey).await?;
        survey.index.check_whole()
    }

    /// Like [`Keeper::catch_up`], but only for tokens.
    pub(crate) async fn catch_up_on_tokens(&self) -> Result<(), ApiError> {
        let mut survey = Survey { index: Index::with_rounds(), ..Survey::default() };
        survey.index.refresh(&self.ledger.objects).await?;
        let summaries = survey.index.live().into_iter().map(|place| place.line.summary.clone());
        survey.compared = summaries.filter(|it| !it.subject.starts_with(tokens::PREFIX)).collect();
        self.compare(&mut survey).await
    }

    /// Compares the entries that are new to `survey` with etcd.
    pub(crate) async fn check_new_entries(&self, survey: &mut Survey) -> Result<(), ApiError> {
        self.catalog.check_etcd().await.map_err(unavailable)?;
        let era = self.catalog.believed_era();
        if std::mem::replace(&mut survey.era, era) != era {
            survey.compared.clear();
        }
        survey.index.refresh(&self.ledger.objects).await?;
        if !survey.next_batches().is_empty() {
            self.catalog.leave_mark().await.map_err(unavailable)?;
            self.compare(survey).await?;
        }
        Ok(())
    }

    /// Compacts the ledger, and counts each user's share of it.
    pub(crate) async fn compact(&self, survey: &mut Survey) -> Result<(), ApiError> {
        survey.index.refresh(&self.ledger.objects).await?;
        let host_time = unix_milliseconds() / 1000;
        // A store that takes no writes cannot tell its time, and needs the rest of the compaction most.
        if survey.index.places().any(|place| place.line.summary.has_expired_by(host_time))
            && let Ok(now) = self.catalog.earlier_time().await
        {
            survey.index.now_unix_seconds = now.as_secs();
        }
        let outcome = compact(&mut survey.index, &self.ledger.objects).await;
        let live = survey.index.live();
        let summaries = HashSet::<_>::from_iter(live.iter().map(|place| &place.line.summary));
        survey.compared.retain(|summary| summaries.contains(summary));
        shares::note_count(&self.etcd, &live).await.and(outcome)
    }

    async fn keep_merging(&self) {
        loop {
            let next = sleep(MERGE_INTERVAL);
            match self.merge_own_rounds().await {
                Ok(true) => _ = self.refresh_shares().await,
                Ok(false) => {}
                Err(error) => {
                    tracing::warn!(%error, "cannot merge this node's rounds of the ledger yet")
                }
            }
            next.await;
        }
    }

    pub(crate) async fn refresh_shares(&self) -> Result<(), ApiError> {
        self.ledger.shares.refresh(&self.etcd, &self.catalog).await
    }

    /// Only the first node does this.
    async fn keep_house(&self, roster: &Roster) {
        let mut survey = Survey::default();
        let [mut list_at, mut compact_at, mut compare_all_at] = [Instant::now(); 3];
        loop {
            sleep(LOOK_INTERVAL).await;
            if roster.place_for_duties() != Some(0) {
                survey = Survey::default();
                continue;
            }
            let chores = async {
                if is_due(&mut compare_all_at, FULL_COMPARISON_INTERVAL) {
                    survey.compared.clear();
                }
                if is_due(&mut list_at, LISTING_INTERVAL) {
                    self.check_new_entries(&mut survey).await?;
                    self.recover_among(std::mem::take(&mut survey.index.unread_rounds), roster)
                        .await?;
                } else if is_due(&mut compact_at, COMPACTION_INTERVAL) {
                    self.compact(&mut survey).await?;
                }
                Ok::<(), ApiError>(())
            };
            if let Err(error) = chores.await {
                tracing::debug!(%error, "cannot look after the ledger now");
            }
        }
    }

    async fn compare(&self, survey: &mut Survey) -> Result<(), ApiError> {
        'again: loop {
            for batch in survey.next_batches() {
                let summaries = Vec::from_iter(batch.iter().map(|(_, summary)| summary.clone()));
                let (entries, has_moved) = fetch(&self.ledger.objects, batch).await?;
                if has_moved {
                    survey.index.refresh(&self.ledger.objects).await?;
                    continue 'again;
                }
                self.enter_lost(entries, survey).await?;
                survey.compared.extend(summaries);
            }
            return Ok(());
        }
    }

    async fn enter_lost(&self, entries: Vec<Entry>, survey: &mut Survey) -> Result<(), ApiError> {
        let (mut jobs, mut others) = (Vec::new(), Vec::new());
        for entry in entries {
            match entry {
                Entry::Job(job) => jobs.push(*job),
                other => others.push(other),
            }
        }
        // Jobs expire in the order of etcd's revisions. So after a lost one, a rebuild writes all later ones too.
        if !(survey.keeps_order && survey.has_found_loss) {
            jobs = lost_jobs(&self.etcd, jobs, survey.keeps_order).await?;
        }
        if !jobs.is_empty() {
            // A job may have expired since the listing. If so, its tombstone came before its removal from etcd.
            survey.index.refresh(&self.ledger.objects).await?;
            let expired = survey.index.expired();
            jobs.retain(|job| !expired.contains(&*job.key()));
            survey.has_found_loss |= !jobs.is_empty();
        }
        others.extend(jobs.into_iter().map(|job| Entry::Job(job.into())));
        self.enter(others).await
    }

    /// Does nothing where etcd knows as much as the entry, or more.
    async fn enter(&self, entries: Vec<Entry>) -> Result<(), ApiError> {
        let (mut jobs, mut tokens, mut divisions, mut demotions) =
            (Vec::new(), Vec::new(), Vec::new(), Vec::new());
        for entry in entries {
            match entry {
                Entry::Job(job) => jobs.push(*job),
                Entry::Token(token) => tokens.push(*token),
                Entry::Demotion(demotion) => demotions.push(demotion),
                Entry::Division(division) => divisions.push(division),
                Entry::Tombstone { .. } => {}
            }
        }
        self.tokens.restore(tokens).await?;
        restore_jobs(&self.etcd, jobs).await?;
        for demotion in &demotions {
            self.tokens.demote_again(demotion).await?;
        }
        for some in divisions.chunks(DIVISIONS_AT_ONCE) {
            try_join_all(some.iter().map(|division| division.enter(&self.etcd))).await?;
        }
        Ok(())
    }
}

impl Survey {
    /// The live entries that have not been compared, in the order in which they are entered.
    fn next_batches(&self) -> Vec<Vec<(Name, Summary)>> {
        let mut due = self.index.live();
        due.retain(|place| !self.compared.contains(&place.line.summary));
        due.sort_by_key(|place| (place.line.summary.stage, place.line.summary.unix_milliseconds));
        let (mut batches, mut bytes) = (Vec::<Vec<_>>::new(), BATCH_BYTES);
        for place in due {
            if bytes >= BATCH_BYTES {
                batches.push(Vec::new());
                bytes = 0;
            }
            bytes += place.line.bytes;
            let batch = batches.last_mut().expect("there is one with room");
            batch.push((place.object.clone(), place.line.summary.clone()));
        }
        batches
    }
}

/// If the time has come, sets the next one.
fn is_due(at: &mut Instant, interval: Duration) -> bool {
    let is_due = Instant::now() >= *at;
    if is_due {
        *at = Instant::now() + interval;
    }
    is_due
}
