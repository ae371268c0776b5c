//! Has every copy read before `check-copies` vouches for it, since bytes can rot under a running daemon.
//!
//! In a large store that outlasts one command. So the monitors keep what is left, and the next command
//! goes on from there.

use std::collections::BTreeMap;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use super::Session;
use super::groups::{self, Group};
use super::keys::Folder;
use super::map::Map;
use super::scrubbing::make_due;

const READINGS: Folder = Folder("contrail/storage/readings/");
const NAME: &str = "check-copies";
/// A reading about which nobody has asked for this long is too old to vouch by.
const LIFETIME: Duration = Duration::from_secs(3600);
/// How long one command waits.
const PATIENCE: Duration = Duration::from_secs(30);
const STEP_PAUSE: Duration = Duration::from_secs(1);

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Reading {
    /// The groups that are not read yet, each with the time after which its scrub counts.
    left: BTreeMap<String, String>,
    asked_at: SystemTime,
}

impl Reading {
    pub(super) fn resume_or_begin(session: &Session) -> Result<Reading> {
        let is_recent = |it: &Reading| it.asked_at.elapsed().unwrap_or_default() < LIFETIME;
        let left = match READINGS.read::<String, Reading>(session)?.remove(NAME).filter(is_recent) {
            Some(reading) => reading.left,
            None => groups::gather(&Map::read(session)?, |name| {
                let group: Group = session.query_group(name)?;
                Ok(group.has_objects().then(|| group.latest_time().to_owned()))
            })?,
        };
        let mut reading = Reading { left, asked_at: SystemTime::now() };
        reading.step(session)?;
        READINGS.put(session, NAME, &reading)?;
        Ok(reading)
    }

    pub(super) fn await_end(&mut self, session: &Session) -> Result<()> {
        let began = Instant::now();
        while !self.left.is_empty() {
            ensure!(
                began.elapsed() < PATIENCE,
                "the copies in {} placement groups are still being checked for damage: ask again \
                 within an hour, and unset `noscrub` and `nodeep-scrub` if you have set them",
                self.left.len()
            );
            std::thread::sleep(STEP_PAUSE);
            self.step(session)?;
        }
        Ok(())
    }

    /// One reading vouches only once.
    pub(super) fn use_up(self, session: &Session) -> Result<()> {
        READINGS.remove(session, NAME)
    }

    fn step(&mut self, session: &Session) -> Result<()> {
        self.left = groups::gather(&Map::read(session)?, |name| {
            let Some(since) = self.left.get(name) else { return Ok(None) };
            let group: Group = session.query_group(name)?;
            let is_left = group.scrubbed_at() <= since.as_str();
            if is_left && !group.is("scrubbing") {
                make_due(session, name)?;
            }
            Ok(is_left.then(|| since.clone()))
        })?;
        Ok(())
    }
}
