//! Removing what nobody wants.
//!
//! Rounds are paced by an etcd lease, and an upload's idleness is counted in rounds, so no node's
//! clock matters. Every step is safe beside any other, so two cleaners only waste effort.

use std::time::Duration;

use contrail_settings::{Fullness, Limits};
use futures::FutureExt;

use crate::state::{CLEANER_KEY, Folder, Seen, Stage};
use crate::verdicts::Extent;
use crate::{Catalog, Error, Findings, STEPS_PER_KEPT_PAST, UploadId, between_rebuilds, layout};

/// A round lists the store, which is too dear to do much more often.
const ROUND_MAX: Duration = Duration::from_secs(600);
/// etcd grants no shorter lease.
const ROUND_MIN: Duration = Duration::from_secs(2);
const ROUNDS_UNTIL_ABANDONED_MIN: u32 = 4;

impl Catalog {
    /// Takes turns with the other nodes at [`Catalog::clean`], [`Catalog::expire`] and
    /// [`Catalog::expire_pasts`]. Never returns.
    pub async fn keep_clean(self, limits: Limits) {
        let retention = limits.recording_retention_seconds.map(Duration::from_secs);
        tokio::join!(
            self.watch_space(),
            self.keep_renewing(retention),
            self.keep_storing_idleness(),
            self.take_turns_at_cleaning(&limits)
        );
    }

    async fn take_turns_at_cleaning(&self, limits: &Limits) {
        let abandoned_after = Duration::from_secs(limits.abandoned_upload_seconds);
        let retention = limits.recording_retention_seconds.map(Duration::from_secs);
        let kept_past = limits.kept_past_seconds.map(Duration::from_secs);
        let step = kept_past.map(|kept| kept / STEPS_PER_KEPT_PAST);
        let shortest = [retention, step].into_iter().flatten().fold(abandoned_after, Duration::min);
        let round = (shortest / ROUNDS_UNTIL_ABANDONED_MIN).clamp(ROUND_MIN, ROUND_MAX);
        let idle_rounds_max = abandoned_after.div_duration_f64(round).ceil() as u32;
        loop {
            tokio::time::sleep(round.mul_f64(rand::random_range(0.25..0.75))).await;
            let begin = async {
                let is_due = self.take_turn(CLEANER_KEY, round).await?;
                if is_due {
                    self.compare_marks().await?;
                    self.check_etcd_now().await?;
                }
                Ok(is_due)
            };
            if attempt("begin a round", begin).await != Some(true) {
                continue;
            }
            let round = self.clean_and_expire(limits, idle_rounds_max, 2 * round);
            between_rebuilds(self.believed_era(), round).await;
        }
    }

    /// The catalog's clock moves on by no more than `step`.
    async fn clean_and_expire(&self, limits: &Limits, idle_rounds_max: u32, step: Duration) {
        // Only the store may know that a troubled folder is held, or has grown. So nothing expires without this.
        if let Some(findings) =
            attempt("clean the folders", self.clean_folders(idle_rounds_max)).await
        {
            findings.log();
            let troubled = &findings.troubled;
            if let Some(retention) = limits.recording_retention_seconds.map(Duration::from_secs) {
                attempt("expire recordings", self.expire(retention, step, troubled)).await;
            }
            if let Some(kept) = limits.kept_past_seconds.map(Duration::from_secs) {
                attempt("expire the past of runs", self.expire_pasts(kept, step, troubled)).await;
            }
        }
        attempt("store the ages", self.store_ages()).await;
        _ = self.clean_rest().await;
    }

    /// One round, without the expiries. Each kind of object is cleaned though another has failed.
    pub async fn clean(&self, idle_rounds_max: u32) -> Result<Findings, Error> {
        let findings = self.clean_folders(idle_rounds_max).await;
        let rest = self.clean_rest().await;
        findings.and_then(|findings| rest.map(|()| findings))
    }

    /// A [`Catalog::rebuild`], then the end of each upload that has received nothing
    /// for `idle_rounds_max` whole rounds, then the removal of every doomed folder.
    async fn clean_folders(&self, idle_rounds_max: u32) -> Result<Findings, Error> {
        let mut findings = self.rebuild().await?;
        for (name, folder) in self.folders().await? {
            let outcome = match folder.value.stage {
                Stage::Open { idle_rounds } if idle_rounds < idle_rounds_max => {
                    let older = folder.at(Stage::Open { idle_rounds: idle_rounds + 1 });
                    self.change([folder.unchanged()], [older]).await.map(drop)
                }
                Stage::Open { .. } => self.abandon(name, &folder).await,
                Stage::Saved if folder.value.has_grown => self.tidy_run(name, &folder.value).await,
                Stage::Saved => Ok(()),
                Stage::Doomed => self.sweep(name).await,
            };
            findings.note(name, outcome);
        }
        // A backup may have brought some back for a folder that is gone.
        for name in self.kept_folders().await? {
            findings.note(name, self.release_kept(name).await.map(drop));
        }
        Ok(findings)
    }

    /// Gives the first failure, and logs each.
    async fn clean_rest(&self) -> Result<(), Error> {
        let tasks = [
            ("the waiting runs", self.tidy_waiting().boxed()),
            ("the graphs of deleted recordings", self.remove_orphaned_derived().boxed()),
            ("old marks", self.forget_old_marks().boxed()),
            ("old revocations", self.forget_old_revocations().boxed()),
            ("the notes of release 0.1.0", self.remove_retired().boxed()),
            ("the graphs that a full store has no room for", self.evict_if_full().boxed()),
        ];
        let mut outcome = Ok(());
        for (kind, task) in tasks {
            let report = |error: &Error| tracing::warn!(%error, "cannot clean up {kind} now");
            outcome = outcome.and(task.await.inspect_err(report));
        }
        outcome
    }

    async fn remove_retired(&self) -> Result<(), Error> {
        for prefix in layout::RETIRED {
            self.remove_under(&prefix.into()).await?;
        }
        Ok(())
    }

    async fn evict_if_full(&self) -> Result<(), Error> {
        if let Some(space) = self.space().await {
            let counted = self.without_stopped_uploads(space).await?;
            if counted.fullness() >= Fullness::NoCaches {
                self.evict_derived(counted).await?;
            }
        }
        Ok(())
    }

    async fn tidy_run(&self, name: UploadId, folder: &Folder) -> Result<(), Error> {
        self.drop_needless_fresh(name, folder).await?;
        self.remove_all_unlisted(name).await?;
        if !folder.can_grow() && !folder.past.was_seen_ended {
            self.change_past(name, |past| past.was_seen_ended = true).await?;
        }
        Ok(())
    }

    async fn abandon(&self, name: UploadId, folder: &Seen<Folder>) -> Result<(), Error> {
        self.remember_abandoned(name, &folder.value).await?;
        if self.doom_unacknowledged(name, folder).await? {
            tracing::info!(upload = %name, "removing an abandoned upload");
            self.sweep(name).await?;
        }
        Ok(())
    }

    /// The only way to doom a folder that nobody deleted. False if it may have been acknowledged, or has
    /// changed since it was read.
    pub(crate) async fn doom_unacknowledged(
        &self,
        name: UploadId,
        folder: &Seen<Folder>,
    ) -> Result<bool, Error> {
        assert!(folder.value.stage.is_open());
        Ok(!self.may_have_been_acknowledged(name, &folder.value).await?
            && self.change([folder.unchanged()], folder.doom(name)).await?)
    }

    /// That etcd calls a folder open proves nothing. Nor does the lack of one object, which the store may
    /// have lost. So any trace of a save counts: a manifest, a saved label or a renewal.
    pub(crate) async fn may_have_been_acknowledged(
        &self,
        name: UploadId,
        folder: &Folder,
    ) -> Result<bool, Error> {
        Ok(folder.label.version > 0
            || !self.manifests_in(name).await?.is_empty()
            || self.stored_labels(name).await?.extent != Extent::default())
    }
}

async fn attempt<T>(what: &str, task: impl Future<Output = Result<T, Error>>) -> Option<T> {
    task.await.inspect_err(|error| tracing::warn!(%error, "the cleaner cannot {what} now")).ok()
}
