//! Gives etcd the entries that it lacks, and has the ledger compacted.
//!
//! A rebuild compares every entry with etcd. Apart from that, the first node compares each new entry once,
//! after it has left a mark: a rollback before the mark is mended by the comparison, and a later one is noticed
//! by the mark. It compares them all again every ten minutes, since a damaged etcd can lose keys in silence.
//! So can the store, and so the ledger is then [mended](super::mending) too, as it is once a loss has been seen.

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
use super::copying::Contents;
use super::index::Index;
use super::objects::Name;
use super::{Entry, Ledger, Stage, Summary, shares};
use crate::audit::AuditLog;
use crate::queries::{JobEntry, lost_jobs, restore_jobs, unix_milliseconds};
use crate::stored::unavailable;
use crate::tokens::{self, Tokens};

/// An audit entry may wait for a write beside this, and must be in the audit log within five seconds.
const MERGE_INTERVAL: Duration = Duration::from_secs(4);
const LOOK_INTERVAL: Duration = Duration::from_millis(500);
const LISTING_INTERVAL: Duration = Duration::from_secs(4);
const COMPACTION_INTERVAL: Duration = Duration::from_secs(15);
const MENDING_PAUSE: Duration = Duration::from_secs(15);
const FULL_COMPARISON_INTERVAL: Duration = Duration::from_secs(600);
/// Bounds the memory that entering takes.
const BATCH_BYTES: usize = 8 << 20;
const DIVISIONS_AT_ONCE: usize = 100;

#[derive(Clone)]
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
    /// Whether the ledger was lately given all that etcd has, and has not been seen to lose anything since.
    is_mended: bool,
}

impl Keeper {
    pub(crate) fn new(
        ledger: &Arc<Ledger>,
        audit: &Arc<AuditLog>,
        catalog: &Catalog,
        etcd: &Etcd,
        tokens: &Arc<Tokens>,
    ) -> Keeper {
        let (ledger, audit, tokens) = (ledger.clone(), audit.clone(), tokens.clone());
        Keeper { ledger, audit, catalog: catalog.clone(), etcd: etcd.clone(), tokens }
    }

    /// Never returns.
    pub(crate) async fn run(self, roster: Arc<Roster>) {
        tokio::join!(self.keep_merging(), self.keep_house(&roster));
    }

    /// Gives etcd every entry of the store that it lacks. Fails if any object cannot be read, since one may hold them all.
    /// The rebuild's findings get each object that has damaged lines.
    pub(crate) async fn catch_up(&self) -> Result<(), ApiError> {
        let era = self.etcd.era().await.map_err(unavailable)?;
        let survey = Survey { keeps_order: true, ..Survey::of(Index::with_rounds()) };
        let index = self.compare_whole(survey).await?;
        let describe = |(name, _)| {
            format!("{name} is damaged, so queries or tokens that etcd lacked may be lost")
        };
        let problems = Vec::from_iter(index.damage().map(describe));
        self.catalog.note_rebuild_problems("ledger", problems).await.map_err(unavailable)?;
        self.note_compared(&index, era).await
    }

    pub(super) async fn compare_whole(&self, mut survey: Survey) -> Result<Index, ApiError> {
        survey.index.refresh(&self.ledger.objects).await?;
        // A listing is no snapshot, so the first may have missed both copies of an entry that moved.
        survey.index.refresh(&self.ledger.objects).await?;
        survey.index.check_whole()?;
        self.compare(&mut survey).await?;
        survey.index.check_whole().map(|()| survey.index)
    }

    /// Like [`Keeper::catch_up`], but only for tokens.
    pub(crate) async fn catch_up_on_tokens(&self) -> Result<(), ApiError> {
        let mut survey = Survey::of(Index::with_rounds());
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
        self.note_compared(&survey.index, era).await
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
        let contents = Contents::of(&survey.index);
        if let Some(lost) = survey.compared.iter().find(|summary| contents.lacks(summary)) {
            tracing::warn!(subject = lost.subject, "an entry has gone from the ledger");
            survey.is_mended = false;
        }
        let live = survey.index.live();
        let summaries = HashSet::<_>::from_iter(live.iter().map(|place| &place.line.summary));
        survey.compared.retain(|summary| summaries.contains(summary));
        shares::note_count(&self.etcd, &live).await.and(outcome)
    }

    pub(crate) async fn mend(&self, survey: &mut Survey) -> Result<(), ApiError> {
        survey.is_mended = self.mend_from_etcd(&mut survey.index).await?;
        Ok(())
    }

    async fn keep_merging(&self) {
        loop {
            let next = sleep(MERGE_INTERVAL);
            match self.merge_own_rounds_gently().await {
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
        let [mut list_at, mut compact_at, mut mend_at, mut compare_all_at] = [Instant::now(); 4];
        loop {
            sleep(LOOK_INTERVAL).await;
            // So that no request has to wait for it.
            _ = self.check_newest_entries().await;
            if roster.place_for_duties() != Some(0) {
                survey = Survey::default();
                continue;
            }
            if Instant::now() >= compare_all_at {
                survey.compared.clear();
                survey.is_mended = false;
                compare_all_at = Instant::now() + FULL_COMPARISON_INTERVAL;
            }
            let look_for_new = async {
                self.check_new_entries(&mut survey).await?;
                self.recover_among(std::mem::take(&mut survey.index.unread_rounds), roster).await
            };
            run_if_due(&mut list_at, LISTING_INTERVAL, look_for_new).await;
            run_if_due(&mut compact_at, COMPACTION_INTERVAL, self.compact(&mut survey)).await;
            if survey.needs_mending() {
                run_if_due(&mut mend_at, MENDING_PAUSE, self.mend(&mut survey)).await;
            }
        }
    }

    async fn compare(&self, survey: &mut Survey) -> Result<(), ApiError> {
        'again: loop {
            let names = Vec::from_iter(survey.index.objects.keys().cloned());
            for batch in survey.next_batches() {
                let summaries = Vec::from_iter(batch.iter().map(|(_, summary)| summary.clone()));
                let Some(entries) = survey.index.fetch(&self.ledger.objects, batch).await? else {
                    survey.index.refresh(&self.ledger.objects).await?;
                    continue 'again;
                };
                self.enter(entries, survey).await?;
                survey.compared.extend(summaries);
            }
            // Entering a lost job refreshes the index. What came with that has not been compared.
            survey.index.objects.retain(|name, _| names.binary_search(name).is_ok());
            return Ok(());
        }
    }

    /// Does nothing where etcd knows as much as the entry, or more.
    async fn enter(&self, entries: Vec<Entry>, survey: &mut Survey) -> Result<(), ApiError> {
        let (mut jobs, mut tokens, mut divisions, mut demotions) =
            (Vec::new(), Vec::new(), Vec::new(), Vec::new());
        for entry in entries {
            match entry {
                Entry::Job(job) => jobs.push(*job),
                Entry::Token(token) => tokens.push(*token),
                Entry::Demotion(demotion) => demotions.push(demotion),
                Entry::Division(division) => divisions.push(division),
                Entry::Presence { .. } | Entry::Tombstone { .. } => {}
            }
        }
        self.tokens.restore(tokens).await?;
        if !jobs.is_empty() {
            self.enter_jobs(jobs, survey).await?;
        }
        for demotion in &demotions {
            self.tokens.demote_again(demotion).await?;
        }
        for some in divisions.chunks(DIVISIONS_AT_ONCE) {
            try_join_all(some.iter().map(|division| division.enter(&self.etcd))).await?;
        }
        Ok(())
    }

    /// Also stores the presence of those that etcd has afterwards, if they are from an earlier era.
    async fn enter_jobs(
        &self,
        mut jobs: Vec<JobEntry>,
        survey: &mut Survey,
    ) -> Result<(), ApiError> {
        let era = self.etcd.era().await.map_err(unavailable)?;
        survey.add_presences_to(&mut jobs);
        let earlier = jobs.iter().filter(|job| job.request().is_some_and(|(_, last)| last < era));
        let mut present = HashSet::<String>::from_iter(earlier.map(JobEntry::key));
        // Jobs expire in the order of etcd's revisions. So after a lost one, a rebuild writes all later ones too.
        if !(survey.keeps_order && survey.has_found_loss) {
            jobs = lost_jobs(&self.etcd, jobs, survey.keeps_order).await?;
        }
        if !jobs.is_empty() {
            // A job may have expired since the listing. If so, its tombstone came before its removal from etcd.
            survey.index.include_left_out();
            survey.index.refresh(&self.ledger.objects).await?;
            let expired = survey.index.expired();
            jobs.retain(|job| !expired.contains(&*job.key()));
            present.retain(|subject| !expired.contains(&**subject));
            survey.has_found_loss |= !jobs.is_empty();
            survey.add_presences_to(&mut jobs);
            for void in restore_jobs(&self.etcd, jobs).await? {
                present.remove(&void);
            }
        }
        let presences = present.into_iter().map(|subject| Entry::Presence { subject, era });
        self.ledger.put_apart(presences.collect()).await
    }
}

impl Survey {
    pub(super) fn of(index: Index) -> Survey {
        Survey { index, ..Survey::default() }
    }

    pub(crate) fn needs_mending(&self) -> bool {
        !self.is_mended || self.index.damage().next().is_some()
    }

    fn add_presences_to(&self, jobs: &mut [JobEntry]) {
        let presences = self.index.presences();
        jobs.iter_mut().for_each(|job| job.present_in = presences.get(&*job.key()).copied());
    }

    /// The live entries that have not been compared, in the order in which they are entered.
    fn next_batches(&self) -> Vec<Vec<(Name, Summary)>> {
        let mut due = self.index.live();
        due.retain(|place| place.line.summary.stage < Stage::Presence);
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

/// The interval counts from the chore's end, so that a slow store is not kept busy with one chore.
async fn run_if_due(
    at: &mut Instant,
    interval: Duration,
    chore: impl Future<Output = Result<(), ApiError>>,
) {
    if Instant::now() >= *at {
        if let Err(error) = chore.await {
            tracing::debug!(%error, "cannot look after the ledger now");
        }
        *at = Instant::now() + interval;
    }
}
