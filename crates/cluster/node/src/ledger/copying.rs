//! Giving the ledger many entries at once, and proving that it has them. No user's share limits this.

use std::collections::HashMap;

use contrail_api::ApiError;

use super::index::Index;
use super::objects::{Name, Objects};
use super::{Entry, Ledger, Stage, Summary};
use crate::stored::unavailable;

pub(super) const OBJECT_BYTES: usize = 256 << 10;

pub(crate) struct BulkCopy<'a> {
    objects: &'a Objects,
    before: Contents,
    unstored: Vec<u8>,
    added: Vec<Summary>,
}

/// The highest version in each slot of each subject.
pub(super) struct Contents(HashMap<(String, Stage), Vec<u64>>);

impl Ledger {
    pub(crate) async fn begin_copy(&self) -> Result<BulkCopy<'_>, ApiError> {
        let before = Contents::read(&self.objects).await?;
        Ok(BulkCopy { objects: &self.objects, before, unstored: Vec::new(), added: Vec::new() })
    }
}

impl BulkCopy<'_> {
    pub(crate) async fn add(&mut self, entries: Vec<Entry>) -> Result<(), ApiError> {
        for entry in entries {
            let summary = entry.summary();
            if !self.before.covers(&summary) {
                self.unstored.extend(entry.line());
                self.added.push(summary);
            }
            if self.unstored.len() >= OBJECT_BYTES {
                self.flush().await?;
            }
        }
        Ok(())
    }

    /// Reads the whole ledger again.
    pub(crate) async fn verify(mut self) -> Result<(), ApiError> {
        self.flush().await?;
        let after = Contents::read(self.objects).await?;
        // A compaction may have dropped those that have expired.
        let now = crate::queries::unix_milliseconds() / 1000;
        match self.added.iter().find(|it| !after.covers(it) && !it.has_expired_by(now)) {
            Some(lost) => Err(unavailable(format!("the store lacks its copy of {}", lost.subject))),
            None => Ok(()),
        }
    }

    async fn flush(&mut self) -> Result<(), ApiError> {
        match std::mem::take(&mut self.unstored) {
            text if text.is_empty() => Ok(()),
            text => self.objects.put(&Name::new(), text.into()).await,
        }
    }
}

impl Contents {
    async fn read(objects: &Objects) -> Result<Contents, ApiError> {
        let mut index = Index::default();
        index.refresh(objects).await?;
        Ok(Contents::of(&index))
    }

    pub(super) fn of(index: &Index) -> Contents {
        let newest = index.newest().map(|place| &place.line.summary);
        let slot = |it: &Summary| ((it.subject.clone(), it.stage.slot()), it.version.clone());
        Contents(newest.map(slot).collect())
    }

    /// Whether the ledger knows as much as this entry, or no longer needs it.
    pub(super) fn covers(&self, summary: &Summary) -> bool {
        let version_in = |slot| self.0.get(&(summary.subject.clone(), slot));
        version_in(summary.stage.slot()) >= Some(&summary.version)
            || version_in(Stage::Tombstone).is_some()
    }
}
