//! Asking the store before a request goes by what etcd lacks.
//!
//! A job is acknowledged once it is in the ledger, some seconds before a mark covers it. An etcd that goes back by
//! less than that has all its marks. So a node asks the ledger itself:
//!
//! - before its first request about jobs, and again whenever most members of etcd may have restarted;
//! - before it calls a query unknown;
//! - before it makes a second query for an idempotency key that it has lately seen saved.
//!
//! The first of these reads little, since etcd has a list of the objects that were compared with it. That list
//! goes back with etcd.

use std::sync::Mutex;
use std::time::Duration;

use contrail_api::ApiError;
use contrail_etcd::{Era, Txn, TxnOp};
use moka::sync::Cache;
use tokio::time::Instant;

use super::index::Index;
use super::keeper::Survey;
use super::objects::Name;
use super::{Keeper, Summary};
use crate::stored::{encode, unavailable};

/// The names of objects whose entries this etcd has.
const COMPARED_KEY: &str = "/contrail/catalog/ledger-compared";
/// Far longer than a job waits for its mark.
const KEYS_REMEMBERED_FOR: Duration = Duration::from_secs(60);
const KEYS_REMEMBERED_MAX: u64 = 50_000;

pub(super) struct Misses {
    /// When the latest comparison of the newest objects began.
    compared_at: Mutex<Option<Instant>>,
    /// The whole ledger, with the time at which its latest refresh began. The lock lets one caller ask the store.
    index: tokio::sync::Mutex<(Index, Option<Instant>)>,
    pub(super) saved_keys: Cache<String, ()>,
}

impl Default for Misses {
    fn default() -> Misses {
        let saved_keys =
            Cache::builder().max_capacity(KEYS_REMEMBERED_MAX).time_to_live(KEYS_REMEMBERED_FOR);
        let (compared_at, index) = Default::default();
        Misses { compared_at, index, saved_keys: saved_keys.build() }
    }
}

impl Keeper {
    /// Returns once etcd has every job that was acknowledged before its last restart. That mostly takes no call.
    pub(crate) async fn check_newest_entries(&self) -> Result<(), ApiError> {
        let misses = &self.ledger.misses;
        let is_due = || {
            let compared_at = *misses.compared_at.lock().unwrap();
            compared_at.is_none_or(|moment| self.catalog.may_have_restarted_since(moment))
        };
        let compare = async {
            let _turn = misses.index.lock().await;
            if is_due() {
                let began = Instant::now();
                self.catalog.check_etcd_now().await.map_err(unavailable)?;
                let index = Index::leaving_out(self.compared_objects().await?);
                self.compare_whole(Survey::of(index)).await?;
                *misses.compared_at.lock().unwrap() = Some(began);
            }
            Ok(())
        };
        if is_due() { self.ledger.unless_store_is_away(compare).await } else { Ok(()) }
    }

    /// For a subject that etcd lacks. True if the ledger has it, and etcd has now been given it.
    pub(crate) async fn restore_subject(&self, subject: &str) -> Result<bool, ApiError> {
        self.restore_if_any(|summary| summary.subject == subject).await
    }

    /// Call it before an idempotency key is looked up.
    pub(crate) async fn check_key(&self, key: &str) -> Result<(), ApiError> {
        if self.ledger.misses.saved_keys.contains_key(key)
            && self.etcd.get(key).await.map_err(unavailable)?.is_none()
        {
            self.restore_if_any(|it| it.request.as_ref().is_some_and(|(its, _)| its == key))
                .await?;
        }
        Ok(())
    }

    /// An etcd that has lost one entry has probably lost others, so it is then compared with all.
    async fn restore_if_any(&self, is_wanted: impl Fn(&Summary) -> bool) -> Result<bool, ApiError> {
        let asked_at = Instant::now();
        self.catalog.check_etcd_now().await.map_err(unavailable)?;
        let restore = async {
            let (index, refreshed_at) = &mut *self.ledger.misses.index.lock().await;
            if *refreshed_at <= Some(asked_at) {
                let began = Instant::now();
                index.include_rounds();
                index.refresh(&self.ledger.objects).await?;
                *refreshed_at = Some(began);
            }
            // The first test is far cheaper, and nearly always decides.
            if !index.places().any(|place| is_wanted(&place.line.summary))
                || !index.live().iter().any(|place| is_wanted(&place.line.summary))
            {
                return index.check_whole().map(|()| false);
            }
            self.compare_whole(Survey::of(Index::with_rounds())).await.map(|_| true)
        };
        self.ledger.unless_store_is_away(restore).await
    }

    /// For an index all of whose entries have just been compared with the etcd of `era`.
    pub(super) async fn note_compared(&self, index: &Index, era: Era) -> Result<(), ApiError> {
        let noted = self.compared_objects().await?;
        let mut names = Vec::from_iter(index.objects.keys().filter(|it| it.process().is_none()));
        names.extend(index.gaps.iter().filter(|gap| noted.contains(gap)));
        if !names.iter().copied().eq(&noted) {
            let note = Txn::new().when([era.is_current()]);
            let note = note.and_then([TxnOp::put(COMPARED_KEY, encode(&names), None)]);
            self.etcd.txn(note).await.map_err(unavailable)?;
        }
        Ok(())
    }

    async fn compared_objects(&self) -> Result<Vec<Name>, ApiError> {
        let found = self.etcd.get(COMPARED_KEY).await.map_err(unavailable)?;
        Ok(found.and_then(|found| found.json().ok()).unwrap_or_default())
    }
}
