//! Deleting claims for their age.
//!
//! A recording cannot be replaced, so a host whose clock jumps must not expire any. Ages are measured
//! by the catalog's own clock, which each round of cleaning moves on by a bounded step.

use std::collections::BTreeSet;
use std::time::Duration;

use contrail_machine::InstructionCount;
use contrail_settings::Limits;
use object_store::{ObjectStoreExt, PutPayload};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::naming::{CLOCK_ERROR_MILLISECONDS_MAX, NANOSECONDS_PER_MILLISECOND};
use crate::series::Series;
use crate::state::{CLOCK_KEY, Folder, Seen, absent, number_after, put, unix_milliseconds};
use crate::{ATTEMPTS_MAX, Catalog, Entry, Error, Idleness, UploadId, User};

/// A recorder learns of a shorter retention only from the answer to a heartbeat.
const HEARTBEAT_PERIOD_MAX: Duration = Duration::from_secs(10);
const HEARTBEAT_PERIOD_MIN: Duration = Duration::from_millis(250);
/// So many in a row may be lost.
const HEARTBEATS_PER_LIFETIME: u32 = 8;
/// A store that is away must not hold up the next heartbeat.
const HEARTBEAT_STORE_TIMEOUT: Duration = Duration::from_secs(5);

/// A claim whose age has just begun again in etcd.
pub(crate) struct Renewal {
    pub(crate) entry: Entry,
    pub(crate) number: u64,
    /// The folder as it was until then.
    pub(crate) before: Folder,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Clock {
    milliseconds: u64,
    /// The host's time at the last step.
    unix_milliseconds: u64,
}

/// How often a recorder must call [`Catalog::note_heartbeat`], under these limits.
pub fn heartbeat_period(limits: &Limits) -> Duration {
    let retention = limits.recording_retention_seconds.unwrap_or(u64::MAX);
    let retention = retention.min(limits.kept_past_seconds.unwrap_or(u64::MAX));
    let lifetime = Duration::from_secs(limits.abandoned_upload_seconds.min(retention));
    (lifetime / HEARTBEATS_PER_LIFETIME).clamp(HEARTBEAT_PERIOD_MIN, HEARTBEAT_PERIOD_MAX)
}

impl Catalog {
    /// Keeps the upload of a recorder that has nothing to send from being abandoned, or expiring.
    /// Gives the moment before which the recorder may leave the run out, if so much is to be `kept`.
    pub async fn note_heartbeat(
        &self,
        upload: UploadId,
        user: &User,
        kept: Option<Duration>,
    ) -> Result<InstructionCount, Error> {
        self.note_heartbeat_with(upload, user, kept, None).await
    }

    /// The same, for a recorder that may also report its run's `idleness`. The next report makes up for one that
    /// is lost in a race.
    pub async fn note_heartbeat_with(
        &self,
        upload: UploadId,
        user: &User,
        kept: Option<Duration>,
        idleness: Option<Idleness>,
    ) -> Result<InstructionCount, Error> {
        let folder = match self.note_in_round(upload, user, idleness).await? {
            Some(folder) => folder,
            None => {
                let folder = self.admit(upload, user).await?;
                self.renew_if_growing(upload, &folder).await?;
                if let Some(idleness) = idleness
                    && let Some(seen) = self.folder(upload).await?
                    && let Some(idle) = seen.value.with_idleness(idleness)
                {
                    self.change([seen.unchanged()], [seen.replace(&idle)]).await?;
                }
                folder
            }
        };
        if let Some(idleness) = idleness {
            self.idle_reports.note(upload, idleness);
        }
        let kept = kept.filter(|_| !folder.label.is_held);
        Ok(kept.map(|kept| folder.past.ages.old_before(kept)).unwrap_or_default())
    }

    pub(crate) async fn renew_if_growing(
        &self,
        upload: UploadId,
        folder: &Folder,
    ) -> Result<(), Error> {
        // The cleaner starts an age once in a round, so most heartbeats need nothing of the store.
        if folder.can_grow()
            && let Some(renewal) = self.renew(upload).await?
            && renewal.before.aging_since.is_some()
        {
            let stored = timeout(HEARTBEAT_STORE_TIMEOUT, self.store_renewal(&renewal)).await;
            if !matches!(stored, Ok(Ok(()))) {
                tracing::debug!(%upload, "only etcd knows of a heartbeat");
            }
        }
        Ok(())
    }

    /// Notes that the run's recorder, and so its service, was gone by `time`, in nanoseconds. Until then a
    /// silent run may be serving. The caller has checked whose upload it is.
    pub async fn note_end(&self, upload: UploadId, time: u64) -> Result<(), Error> {
        for _ in 0..ATTEMPTS_MAX {
            let folder = self.folder(upload).await?.ok_or(Error::UnknownUpload(upload))?;
            if let Some(time) = folder.value.over_by {
                // The sender removes its spool next, so nobody would say it again.
                self.store_idleness(upload, &folder.value).await?;
                self.store.put(&upload.end_notice(time), PutPayload::new()).await?;
                return self.mark_change(upload, |folder| folder.over_by.is_some()).await;
            }
            let ended = Folder { over_by: Some(time), ..folder.value.clone() };
            self.change([folder.unchanged()], [folder.replace(&ended)]).await?;
        }
        Err(Error::Contended)
    }

    /// Begins a claim's age again. It always writes, so that an expiry that is under way fails.
    /// `None` if the folder is no claim.
    pub(crate) async fn renew(&self, name: UploadId) -> Result<Option<Renewal>, Error> {
        for _ in 0..ATTEMPTS_MAX {
            let Some(folder) = self.folder(name).await? else { return Ok(None) };
            let Some(entry) = folder.value.entry(name) else { return Ok(None) };
            let number = number_after(folder.value.renewal);
            if self.change([folder.unchanged()], [folder.renewed(number)]).await? {
                return Ok(Some(Renewal { entry, number, before: folder.value }));
            }
        }
        Err(Error::Contended)
    }

    /// Makes a renewal outlast a rollback of etcd. Older ones go.
    pub(crate) async fn store_renewal(&self, renewal: &Renewal) -> Result<(), Error> {
        let name = renewal.entry.folder;
        let stored = self.stored_labels(name).await?.extent;
        // A notice may name a greater number, which etcd has lost since the folder was reconciled.
        let number = renewal.number.max(stored.renewal + 1);
        self.put_newest(Series::Renewals, name, number, PutPayload::new()).await
    }

    /// Deletes each claim that has had no acknowledgement or heartbeat for `retention`, unless it is
    /// held, in use or `spared`.
    /// The clock moves on by the time since the last call, but by no more than `step_max`.
    pub async fn expire(
        &self,
        retention: Duration,
        step_max: Duration,
        spared: &BTreeSet<UploadId>,
    ) -> Result<(), Error> {
        // In this order, no claim's age is counted from before its renewal.
        let folders = self.folders().await?;
        let now = self.advance_clock(step_max).await?;
        for (name, folder) in folders {
            let Some(entry) = folder.value.entry(name) else { continue };
            let Some(since) = folder.value.aging_since else {
                let aging = Folder { aging_since: Some(now), ..folder.value.clone() };
                self.change([folder.unchanged()], [folder.replace(&aging)]).await?;
                continue;
            };
            if Duration::from_millis(now.saturating_sub(since)) < retention
                || spared.contains(&name)
            {
                continue;
            }
            // A length that only the store knows changes the folder, which is then not doomed.
            if let Err(error) = self.restore(name).await {
                tracing::warn!(%error, upload = %name, "sparing a claim that cannot be restored");
                continue;
            }
            let conditions = match self.prepare_removal(&entry, &folder, None).await {
                Err(Error::Held(_) | Error::InUse { .. }) => continue,
                conditions => conditions?,
            };
            if self.change(conditions, folder.doom(name)).await? && self.bury(name).await? {
                tracing::info!(recording = %entry.length.id, name = entry.label.name, "expired");
            }
        }
        Ok(())
    }

    pub(crate) async fn advance_clock(&self, step_max: Duration) -> Result<u64, Error> {
        // A slow write is repeated, and then conflicts with its own first copy.
        for _ in 0..ATTEMPTS_MAX {
            let host_time = unix_milliseconds();
            let seen =
                self.etcd.get(CLOCK_KEY).await?.as_ref().map(Seen::<Clock>::decode).transpose()?;
            let milliseconds = match &seen {
                Some(Seen { value: clock, .. }) => {
                    let step = host_time.saturating_sub(clock.unix_milliseconds);
                    clock.milliseconds + step.min(step_max.as_millis() as u64)
                }
                None => self.stored_clock().await?,
            };
            let unchanged = seen.as_ref().map_or(absent(CLOCK_KEY), Seen::unchanged);
            let clock = Clock { milliseconds, unix_milliseconds: host_time };
            if self.change([unchanged], [put(CLOCK_KEY, &clock)]).await? {
                return Ok(milliseconds);
            }
        }
        Err(Error::Contended)
    }
}

impl Folder {
    /// `None` if it lacks the length that the recorder has sent, as an etcd that has gone back may.
    pub(crate) fn with_idleness(&self, (instructions, time): Idleness) -> Option<Folder> {
        self.newest.as_ref().filter(|newest| newest.facts.instructions >= instructions)?;
        // Nobody knows that a run will be idle.
        let now = unix_milliseconds();
        let is_ahead = time / NANOSECONDS_PER_MILLISECOND > now + CLOCK_ERROR_MILLISECONDS_MAX;
        let time = if is_ahead { now * NANOSECONDS_PER_MILLISECOND } else { time };
        Some(Folder { idle_at: Some(time), ..self.clone() })
    }
}
