//! A rebuild as a job that is saved in etcd, so that it outlives the node that works on it.
//!
//! One node at a time goes through the folders in the order of their IDs, and saves how far it has
//! come. Each save must find the job as that node last wrote it. So a job that was ordered again, taken
//! over or rolled back goes on from what etcd has.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Duration;

use contrail_etcd::{Compare, CompareOp, DeleteOptions, Era, KeyValue, LOST_KEY, Lease, TxnOp};
use futures::future::{BoxFuture, pending, ready, try_join_all};
use futures::{FutureExt, StreamExt, stream};
use object_store::{ObjectStoreExt, PutPayload};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, sleep_until};

use crate::rebuilding::Survey;
use crate::state::{
    REBUILD_KEY, REBUILD_STEPS, REBUILDER_KEY, Seen, absent, encode, put, unix_seconds,
};
use crate::trust::TRUST_FOR;
use crate::write_guard::within_era;
use crate::{Catalog, Error, Findings, UploadId, layout};

/// How long a job stands still when its node dies.
const REBUILDER_LEASE: Duration = Duration::from_secs(5);
/// Longer than the other nodes take to notice a job that a node has let go.
const RETRY_PAUSE: Duration = Duration::from_secs(2);
/// A node goes by the tokens and readers that it has read for this long, so a recovery waits that out.
const CACHES_EXPIRE_AFTER: Duration = Duration::from_secs(2);
const FOLDERS_PER_STEP: usize = 512;
/// A step first waits for the store's listings, and then mostly for etcd.
const STEPS_AT_ONCE: usize = 2;
/// How long a rebuild waits for a folder on which an otherwise sound store fails.
const FOLDER_PATIENCE_SECONDS: u64 = 30;
/// If more folders of one step fail, the fault is the store's, and a rebuild waits for that.
const FAILING_FOLDERS_MAX: usize = 8;
/// So many writes in different places show that the store is sound.
const PROBE_COUNT: usize = 32;

/// Brings back what etcd held beside the catalog. It is repeated until it gives no obstacle.
type LastStep<'a> = dyn Fn() -> BoxFuture<'a, Result<(), String>> + Sync + 'a;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct RebuildProgress {
    pub is_running: bool,
    pub folders_done: u64,
    /// Zero until the store has been listed.
    pub folders_total: u64,
    /// Why the latest step failed. It is tried again.
    pub obstacle: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Job {
    id: u64,
    /// Whether etcd has lost something, so that nothing is answered from it until the job has ended.
    pub(crate) is_recovery: bool,
    /// The last folder that has been dealt with.
    done_through: Option<UploadId>,
    pub(crate) progress: RebuildProgress,
    /// When the store first failed on each of a few folders, in seconds since 1970.
    #[serde(default)]
    failing_since: BTreeMap<UploadId, u64>,
}

/// What one step found.
#[derive(Default, Serialize, Deserialize)]
struct Step {
    restored: Vec<UploadId>,
    problems: Vec<String>,
}

/// The changes that stop all answers from etcd, and begin a rebuild from its start.
pub(crate) fn order_recovery() -> Vec<TxnOp> {
    Job::recovery().order()
}

impl Job {
    fn new() -> Job {
        let progress = RebuildProgress { is_running: true, ..RebuildProgress::default() };
        Job {
            id: rand::random(),
            is_recovery: false,
            done_through: None,
            progress,
            failing_since: BTreeMap::new(),
        }
    }

    fn recovery() -> Job {
        Job { is_recovery: true, ..Job::new() }
    }

    /// A job that cannot be read may have been a recovery.
    pub(crate) fn decode(found: &KeyValue) -> Job {
        found.json().unwrap_or_else(|_| Job::recovery())
    }

    fn order(&self) -> Vec<TxnOp> {
        let all = DeleteOptions::new().with_prefix();
        vec![put(REBUILD_KEY, self), TxnOp::delete(REBUILD_STEPS, Some(all))]
    }
}

impl Catalog {
    /// Begins a rebuild, unless one is running. Requests are still answered meanwhile.
    pub async fn begin_rebuild(&self) -> Result<(), Error> {
        self.compare_marks().await?;
        // By asking for this, an operator says that no backup will come.
        self.change([], [TxnOp::delete(LOST_KEY, None)]).await?;
        let found = self.etcd.get(REBUILD_KEY).await?;
        if !found.as_ref().is_some_and(|found| Job::decode(found).progress.is_running) {
            let revision = found.map_or(0, |found| found.mod_revision());
            let unchanged = Compare::mod_revision(REBUILD_KEY, CompareOp::Equal, revision);
            self.change([unchanged], Job::new().order()).await?;
        }
        self.trust.unattended_rebuild.notify_one();
        Ok(())
    }

    /// Of the latest rebuild.
    pub async fn rebuild_progress(&self) -> Result<RebuildProgress, Error> {
        let found = self.etcd.get(REBUILD_KEY).await?;
        Ok(found.map(|found| Job::decode(&found).progress).unwrap_or_default())
    }

    /// What the latest rebuild has found so far. Restored claims are given as they are now.
    pub async fn rebuild_findings(&self) -> Result<Findings, Error> {
        let (mut findings, mut restored) = (Findings::default(), BTreeSet::new());
        for found in self.etcd.list(REBUILD_STEPS).await? {
            let step: Step = Seen::decode(&found)?.value;
            restored.extend(step.restored);
            findings.problems.extend(step.problems);
        }
        // A step that was repeated may have begun with another folder.
        findings.problems.sort();
        findings.problems.dedup();
        findings.restored = self.list().await?;
        findings.restored.retain(|entry| restored.contains(&entry.folder));
        Ok(findings)
    }

    /// For a [last step](Catalog::keep_rebuilding_with). They replace any that were noted of the same `part`.
    pub async fn note_rebuild_problems(
        &self,
        part: &str,
        problems: Vec<String>,
    ) -> Result<(), Error> {
        if !problems.is_empty() {
            let step = Step { problems, ..Step::default() };
            self.change([], [put(format!("{REBUILD_STEPS}{part}"), &step)]).await?;
        }
        Ok(())
    }

    /// Works on each rebuild that no other node works on. Never returns.
    pub async fn keep_rebuilding(self) {
        self.keep_rebuilding_with(&|| Box::pin(ready(Ok(())))).await;
    }

    /// The same, with a further step before a rebuild ends and requests are answered again.
    pub async fn keep_rebuilding_with(&self, last_step: &LastStep<'_>) {
        loop {
            tokio::select! {
                () = self.trust.unattended_rebuild.notified() => {}
                () = self.enter_the_rest().then(|()| pending()) => {}
            }
            if let Err(error) = self.attend_rebuild(last_step).await {
                tracing::warn!(%error, "cannot go on rebuilding the catalog now");
                sleep(RETRY_PAUSE).await;
            }
        }
    }

    async fn attend_rebuild(&self, last_step: &LastStep<'_>) -> Result<(), Error> {
        let lease = Lease::hold(&self.etcd, REBUILDER_LEASE).await?;
        let claim = TxnOp::put(REBUILDER_KEY, "", lease.attach());
        self.change([absent(REBUILDER_KEY)], [claim]).await?;
        let holder = self.etcd.get(REBUILDER_KEY).await?.map(|found| found.lease());
        let outcome =
            if holder == Some(lease.id().0) { self.finish_job(last_step).await } else { Ok(()) };
        self.etcd.revoke(lease.id()).await?;
        outcome
    }

    async fn finish_job(&self, last_step: &LastStep<'_>) -> Result<(), Error> {
        while let Some(found) = self.etcd.get(REBUILD_KEY).await? {
            let mut job = Job::decode(&found);
            if !job.progress.is_running {
                break;
            }
            // From here on the job is known by its text, which a rollback cannot repeat as it can a revision.
            let unchanged =
                Compare::mod_revision(REBUILD_KEY, CompareOp::Equal, found.mod_revision());
            self.change([unchanged], [put(REBUILD_KEY, &job)]).await?;
            let era = Era::of(found.mod_revision());
            if let Err(error) = within_era(era, self.take_steps(&mut job, last_step)).await
                && self.etcd.era().await? == era
            {
                let note = |job: &mut Job| job.progress.obstacle = Some(error.to_string());
                self.save_job(&mut job, note, Vec::new()).await?;
                return Err(error);
            }
        }
        Ok(())
    }

    /// Stops early if etcd no longer has the job as this node saved it.
    async fn take_steps(&self, job: &mut Job, last_step: &LastStep<'_>) -> Result<(), Error> {
        let began = Instant::now();
        self.restore_revocations().await?;
        if job.is_recovery {
            self.restore_identities().await?;
        }
        let survey = self.survey_store().await?;
        let done = survey.folders.partition_point(|name| Some(*name) <= job.done_through);
        let count = |job: &mut Job| {
            job.progress.folders_done = done as u64;
            job.progress.folders_total = survey.folders.len() as u64;
        };
        if !self.save_job(job, count, Vec::new()).await? {
            return Ok(());
        }
        let interruptions = self.vacate_lost_names(&survey).await.interruptions;
        self.check_may_go_on(job, interruptions).await?;
        let steps = survey.folders[done..].chunks(FOLDERS_PER_STEP);
        let steps =
            steps.map(|some| self.rebuild_labelled(&survey, some).map(move |found| (some, found)));
        let mut steps = stream::iter(Vec::from_iter(steps)).buffered(STEPS_AT_ONCE);
        while let Some((folders, findings)) = steps.next().await {
            let step = self.conclude_step(job, &survey, findings).await?;
            let advance = |job: &mut Job| {
                job.done_through = folders.last().copied();
                job.progress.folders_done += folders.len() as u64;
                job.progress.obstacle = None;
            };
            let step = put(format!("{REBUILD_STEPS}{}", folders[0]), &step);
            if !self.save_job(job, advance, vec![step]).await? {
                return Ok(());
            }
        }
        // These are few, and a job that is taken over goes through them again.
        for folders in survey.unlabelled().chunks(FOLDERS_PER_STEP) {
            let findings = self.rebuild_folders(&survey, folders).await;
            let step = self.conclude_step(job, &survey, findings).await?;
            let step = put(format!("{REBUILD_STEPS}{}-unlabelled", folders[0]), &step);
            if !self.save_job(job, |job| job.progress.obstacle = None, vec![step]).await? {
                return Ok(());
            }
        }
        self.rebuild_rest().await?;
        if job.is_recovery {
            // Until then a node may go by its last look at the lost etcd, and acknowledge what it has just stored.
            sleep_until(began + TRUST_FOR).await;
        }
        while let Err(obstacle) = last_step().await {
            if !self.save_job(job, |job| job.progress.obstacle = Some(obstacle), Vec::new()).await?
            {
                return Ok(());
            }
            sleep(RETRY_PAUSE).await;
        }
        if job.is_recovery {
            self.restore_ages().await?;
            sleep(CACHES_EXPIRE_AFTER).await;
        }
        let end = |job: &mut Job| (job.progress.is_running, job.progress.obstacle) = (false, None);
        if self.save_job(job, end, Vec::new()).await? {
            tracing::info!(folders = job.progress.folders_total, "rebuilt the catalog");
        }
        Ok(())
    }

    /// Fails if the step must be repeated.
    async fn conclude_step(
        &self,
        job: &mut Job,
        survey: &Survey,
        findings: Findings,
    ) -> Result<Step, Error> {
        findings.log();
        let Findings { restored, problems, troubled, interruptions } = findings;
        let interrupted = BTreeSet::from_iter(interruptions.iter().map(|(name, _)| *name));
        self.check_may_go_on(job, interruptions).await?;
        for name in troubled.into_iter().filter(|&name| job.is_recovery && survey.is_claim(name)) {
            let (version, may_pass) = (survey.stored_version(name), interrupted.contains(&name));
            match survey.is_dismissed(name) {
                true => self.enter_dismissal(name).await?,
                false => self.note_unentered(name, version, may_pass).await?,
            }
        }
        Ok(Step { restored: restored.iter().map(|entry| entry.folder).collect(), problems })
    }

    /// To go on after an interruption ends a rebuild with a recording left out. That is right only for
    /// a few folders that keep failing in a sound store, which would otherwise hold up all the others.
    async fn check_may_go_on(
        &self,
        job: &mut Job,
        mut interruptions: Vec<(UploadId, Error)>,
    ) -> Result<(), Error> {
        if interruptions.is_empty() {
            return Ok(());
        }
        let probe = |_| async { self.store.put(&layout::write_probe(), PutPayload::new()).await };
        let is_store_sound = interruptions.len() <= FAILING_FOLDERS_MAX
            && interruptions.iter().all(|(_, it)| matches!(it, Error::Store(_) | Error::Contended))
            && try_join_all((0..PROBE_COUNT).map(probe)).await.is_ok();
        let (now, mut failing_since) = (unix_seconds(), BTreeMap::new());
        if is_store_sound {
            failing_since.extend(interruptions.iter().map(|(name, _)| (*name, now)));
            failing_since.extend(job.failing_since.clone());
            interruptions
                .retain(|(name, _)| now.abs_diff(failing_since[name]) < FOLDER_PATIENCE_SECONDS);
        }
        let Some((_, error)) = interruptions.pop() else { return Ok(()) };
        self.save_job(job, |job| job.failing_since = failing_since, Vec::new()).await?;
        Err(error)
    }

    /// False unless etcd had the job as it was before the `update`.
    async fn save_job(
        &self,
        job: &mut Job,
        update: impl FnOnce(&mut Job),
        mut changes: Vec<TxnOp>,
    ) -> Result<bool, Error> {
        let unchanged = Compare::value(REBUILD_KEY, CompareOp::Equal, encode(job));
        update(job);
        changes.push(put(REBUILD_KEY, job));
        self.change([unchanged], changes).await?;
        // etcd may have applied one copy of the write, and answered another.
        Ok(self.etcd.get(REBUILD_KEY).await?.is_some_and(|found| found.value() == encode(job)))
    }
}

impl fmt::Display for RebuildProgress {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.folders_total {
            0 => write!(formatter, "it has just begun")?,
            total => write!(formatter, "{} of {total} folders are done", self.folders_done)?,
        }
        self.obstacle.iter().try_for_each(|obstacle| write!(formatter, ", but {obstacle}"))
    }
}
