//! Gives the ledger the entries that it has lost, while etcd still has them.
//!
//! Nothing tells what a damaged line or a lost object held. So the first node goes through all jobs and tokens
//! of etcd, and stores each of which the ledger knows less. It takes only values whose checksums hold, from an etcd
//! that it believes. A tombstone or a later entry always wins over such a copy, and a token is copied as it is now,
//! revoked or not. The damaged lines are then *set aside* in an object of their own, for whoever wants to look.

use contrail_api::ApiError;
use contrail_etcd::{DISPOSABLE_KEY, Era};

use super::copying::{Contents, OBJECT_BYTES};
use super::index::{Condition, Index};
use super::objects::Name;
use super::{Keeper, Summary};
use crate::migration::Source;
use crate::queries::{JobCopier, unix_milliseconds};
use crate::stored::unavailable;

impl Keeper {
    /// False if it is too early, since the migration has yet to copy all of etcd.
    pub(super) async fn mend_from_etcd(&self, index: &mut Index) -> Result<bool, ApiError> {
        self.catalog.check_etcd_now().await.map_err(unavailable)?;
        let (era, store) = (self.catalog.believed_era(), &self.ledger.objects);
        if self.etcd.get(DISPOSABLE_KEY).await.map_err(unavailable)?.is_none() {
            return Ok(false);
        }
        index.refresh(store).await?;
        // Only the first reading may have been damaged.
        let damaged = Vec::from_iter(index.damage().map(|(name, _)| name.clone()));
        index.read_again(store, damaged, |_, _| ()).await?;
        self.store_what_is_lacking(&Contents::of(index), era).await?;
        for (name, object) in &mut index.objects {
            if let Condition::Damaged(lines) = &object.condition {
                store.set_aside(name, lines.clone()).await?;
                tracing::warn!(%name, "stored again what etcd has of a damaged object of the ledger");
                object.condition = Condition::Mended;
            }
        }
        Ok(true)
    }

    async fn store_what_is_lacking(&self, ledger: &Contents, era: Era) -> Result<(), ApiError> {
        let mut jobs = JobCopier::new(&self.etcd, Source::Cluster, u64::MAX);
        let (mut next, mut text) = (Some(self.tokens.all_in(Source::Cluster).await?.0), Vec::new());
        while let Some(entries) = next {
            for entry in entries.iter().filter(|entry| ledger.lacks(&entry.summary())) {
                text.extend(entry.line());
            }
            next = jobs.next().await?;
            if text.len() >= OBJECT_BYTES || next.is_none() {
                self.catalog.check_etcd_now().await.map_err(unavailable)?;
                if self.catalog.believed_era() != era {
                    return Err(unavailable("etcd has been rebuilt meanwhile"));
                }
                if !text.is_empty() {
                    self.ledger.objects.put(&Name::new(), std::mem::take(&mut text).into()).await?;
                }
            }
        }
        Ok(())
    }
}

impl Contents {
    pub(super) fn lacks(&self, summary: &Summary) -> bool {
        !self.covers(summary) && !summary.has_expired_by(unix_milliseconds() / 1000)
    }
}
