//! Removing what nobody wants, and bringing the catalog in line with the store.
//!
//! Rounds are paced by an etcd lease, and an upload's idleness is counted in rounds, so no node's
//! clock matters. Every step is safe beside any other, so two cleaners only waste effort.

use std::collections::BTreeSet;
use std::time::Duration;

use contrail_settings::Fullness;
use object_store::path::Path;
use object_store::{ObjectStoreExt, PutPayload};

use crate::state::{CLEANER_KEY, Folder, Seen, Stage};
use crate::uploading::Contents;
use crate::{Catalog, Entry, Error, UploadId, layout};

/// A round lists the store, which is too dear to do much more often.
const ROUND_MAX: Duration = Duration::from_secs(600);
/// etcd grants no shorter lease.
const ROUND_MIN: Duration = Duration::from_secs(2);
const ROUNDS_UNTIL_ABANDONED_MIN: u32 = 4;

/// What comparing the catalog with the store led to.
#[derive(Debug, Default)]
pub struct Findings {
    /// Whole recordings that the catalog lacked.
    pub restored: Vec<Entry>,
    /// One sentence for each folder that could not be dealt with. Such a folder is left as it is.
    pub problems: Vec<String>,
    /// The folders with those problems.
    troubled: BTreeSet<UploadId>,
}

impl Catalog {
    /// Takes turns with the other nodes at [`Catalog::clean`] and [`Catalog::expire`]. Never returns.
    pub async fn keep_clean(self, abandoned_after: Duration, retention: Option<Duration>) {
        let shortest = abandoned_after.min(retention.unwrap_or(Duration::MAX));
        let round = (shortest / ROUNDS_UNTIL_ABANDONED_MIN).clamp(ROUND_MIN, ROUND_MAX);
        let idle_rounds_max = abandoned_after.div_duration_f64(round).ceil() as u32;
        loop {
            tokio::time::sleep(round.mul_f64(rand::random_range(0.25..0.75))).await;
            let turn = async {
                if self.take_turn(CLEANER_KEY, round).await? {
                    let findings = self.clean(idle_rounds_max).await?;
                    findings.log();
                    if let Some(retention) = retention {
                        // Only the store may know that a troubled folder is held, or has grown.
                        self.expire(retention, 2 * round, &findings.troubled).await?;
                    }
                }
                Ok::<(), Error>(())
            };
            if let Err(error) = turn.await {
                tracing::warn!(%error, "cannot clean the catalog now");
            }
        }
    }

    /// One round: a [`Catalog::rebuild`], then the end of each upload that has received nothing
    /// for `idle_rounds_max` whole rounds, then the removal of every doomed folder.
    pub async fn clean(&self, idle_rounds_max: u32) -> Result<Findings, Error> {
        let mut findings = self.rebuild().await?;
        for (name, folder) in self.folders().await? {
            let outcome = match folder.value.stage {
                Stage::Open { idle_rounds } if idle_rounds < idle_rounds_max => {
                    let older = folder.at(Stage::Open { idle_rounds: idle_rounds + 1 });
                    self.change([folder.unchanged()], [older]).await.map(drop)
                }
                Stage::Open { .. } => self.abandon(name, &folder).await,
                Stage::Saved => Ok(()),
                Stage::Doomed => self.sweep(name).await,
            };
            findings.note(name, outcome);
        }
        self.remove_orphaned_derived().await?;
        if let Some(space) =
            self.space().await.filter(|space| space.fullness() >= Fullness::NoCaches)
        {
            self.evict_derived(space).await?;
        }
        Ok(findings)
    }

    /// Enters every whole recording that the store holds and that was not deleted, and drops every
    /// one that was. This mends a catalog that was lost, or restored from an old backup.
    pub async fn rebuild(&self) -> Result<Findings, Error> {
        let stored = self.store.list_with_delimiter(Some(&layout::FOLDERS.into())).await?;
        let deleted = names(&self.paths_under(&layout::TOMBSTONES.into()).await?);
        let labels = self.stored_label_versions().await?;
        let mut findings = Findings::default();
        let mut strays = names(&stored.common_prefixes);
        strays.extend(labels.keys().filter(|name| deleted.contains(name)));
        for (name, _) in self.folders().await? {
            strays.remove(&name);
        }
        for name in strays {
            findings.note(name, self.register_stray(name).await);
        }
        // Labels come first, since a folder that is restored below asks for the name in its label.
        for (name, folder) in self.folders().await? {
            let stored_version = labels.get(&name).copied().unwrap_or(0);
            findings.note(name, self.reconcile_label(name, &folder, stored_version).await);
        }
        for (name, folder) in self.folders().await? {
            match folder.value.stage {
                Stage::Doomed => {}
                _ if deleted.contains(&name) => {
                    findings.note(name, self.condemn(name, &folder).await)
                }
                Stage::Saved if !folder.value.has_grown => {}
                Stage::Saved | Stage::Open { .. } => {
                    let restored = self.restore(name, &folder).await;
                    let restored = restored.map(|entry| findings.restored.extend(entry));
                    findings.note(name, restored);
                }
            }
        }
        Ok(findings)
    }

    /// Makes a folder that etcd does not know into an open upload, to be finished or abandoned.
    async fn register_stray(&self, name: UploadId) -> Result<(), Error> {
        let label = self.read(&name.label()).await?;
        // A recording is worth more than its label.
        let label = label.and_then(|text| serde_json::from_slice(&text).ok()).unwrap_or_default();
        self.register(name, &Folder::new(None, label)).await
    }

    /// Enters what the store holds of a folder and etcd lacks.
    async fn restore(&self, name: UploadId, folder: &Seen<Folder>) -> Result<Option<Entry>, Error> {
        let Some(manifest) = self.longest_manifest(name).await? else { return Ok(None) };
        let (contents, mut restored) = (Contents::parse(manifest).await?, None);
        if folder.value.newest.as_ref().is_none_or(|newest| newest.id != contents.id) {
            // An uploaded copy of a run that was cut short cannot grow, and nor can one that ended.
            if folder.value.can_grow() && self.size(&name.manifest()).await?.is_some() {
                self.change([folder.unchanged()], [folder.holding(contents.id)]).await?;
            }
            restored = Some(self.save(name, &contents).await?).filter(|entry| entry.folder == name);
        }
        self.restore_lengths(name).await?;
        Ok(restored)
    }

    /// Catches up with a deletion that only the store remembers.
    pub(crate) async fn condemn(&self, name: UploadId, folder: &Seen<Folder>) -> Result<(), Error> {
        self.change([folder.unchanged()], folder.doom(name)).await.map(drop)
    }

    async fn abandon(&self, name: UploadId, folder: &Seen<Folder>) -> Result<(), Error> {
        // With a manifest it may be what is left of a recording that a lost catalog acknowledged.
        if self.longest_manifest(name).await?.is_none()
            && self.change([folder.unchanged()], [folder.at(Stage::Doomed)]).await?
        {
            tracing::info!(upload = %name, "removing an abandoned upload");
            self.sweep(name).await?;
        }
        Ok(())
    }

    async fn sweep(&self, name: UploadId) -> Result<(), Error> {
        self.store.put(&name.tombstone(), PutPayload::new()).await?;
        self.empty(name).await
    }
}

impl Findings {
    fn note(&mut self, name: UploadId, outcome: Result<(), Error>) {
        if let Err(error) = outcome {
            self.problems.push(format!("{}: {error}", name.folder()));
            self.troubled.insert(name);
        }
    }

    fn log(&self) {
        for entry in &self.restored {
            tracing::info!(recording = %entry.length.id, "entered a recording that the catalog lacked");
        }
        for problem in &self.problems {
            tracing::warn!(problem, "cannot clean a folder of the store");
        }
    }
}

fn names(paths: &[Path]) -> BTreeSet<UploadId> {
    paths.iter().filter_map(|path| path.filename()?.parse().ok()).collect()
}
