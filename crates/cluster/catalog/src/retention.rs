//! Deleting claims for their age.
//!
//! A recording cannot be replaced, so a host whose clock jumps must not expire any. Ages are measured
//! by the catalog's own clock, which each round of cleaning moves on by a bounded step.

use std::collections::BTreeSet;
use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};

use crate::state::{CLOCK_KEY, Folder, Seen, absent, put};
use crate::{Catalog, Error, UploadId};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Clock {
    milliseconds: u64,
    /// The host's time at the last step.
    unix_milliseconds: u64,
}

impl Catalog {
    /// Deletes each claim that has not grown for `retention`, unless it is held, in use or `spared`.
    /// The clock moves on by the time since the last call, but by no more than `step_max`.
    pub async fn expire(
        &self,
        retention: Duration,
        step_max: Duration,
        spared: &BTreeSet<UploadId>,
    ) -> Result<(), Error> {
        let now = self.advance_clock(step_max).await?;
        for (name, folder) in self.folders().await? {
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
            match self.withdraw(&[(entry.clone(), folder)]).await {
                Ok(true) => {
                    tracing::info!(recording = %entry.length.id, name = entry.label.name, "expired");
                    self.bury(name).await?;
                }
                Ok(false) | Err(Error::Held(_) | Error::InUse { .. }) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    async fn advance_clock(&self, step_max: Duration) -> Result<u64, Error> {
        let host_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        let seen =
            self.etcd.get(CLOCK_KEY).await?.as_ref().map(Seen::<Clock>::decode).transpose()?;
        let milliseconds = seen.as_ref().map_or(0, |Seen { value: clock, .. }| {
            let step = host_time.saturating_sub(clock.unix_milliseconds);
            clock.milliseconds + step.min(step_max.as_millis() as u64)
        });
        let unchanged = seen.as_ref().map_or(absent(CLOCK_KEY), Seen::unchanged);
        let clock = Clock { milliseconds, unix_milliseconds: host_time };
        match self.change([unchanged], [put(CLOCK_KEY, &clock)]).await? {
            true => Ok(milliseconds),
            false => Err(Error::Contended),
        }
    }
}
