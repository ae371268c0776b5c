//! The one cure for every doubt about etcd's data: empty etcd, and rebuild it from the store.
//!
//! That is safe once the cluster is *migrated*, which means that the store has everything that an earlier
//! release kept only in etcd. Until then a rebuild only adds to what etcd has.

use std::fmt;

use contrail_etcd::{
    Compare, CompareOp, DISPOSABLE_KEY, DeleteOptions, ERA_KEY, Era, GetOptions, KeyValue,
    LOST_KEY, Txn, TxnOp,
};
use serde::de::IgnoredAny;

use crate::marks::HORIZON_KEY;
use crate::rebuild_job::order_recovery;
use crate::state::{
    CLOCK_KEY, FOLDERS, FOLDERS_PER_PAGE, GROWTH, LENGTHS, NAMES, REBUILD_KEY, REBUILD_STEPS, put,
};
use crate::{Catalog, Error};

/// The beginnings of the catalog's keys that hold JSON. The store of every release can replace them.
const CHECKED: [&str; 4] = [FOLDERS, NAMES, LENGTHS, CLOCK_KEY];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Doubt {
    MissingMark,
    UnreadableCatalog,
    DamagedValue,
    /// All members may have copied a damaged one, and would then agree.
    Restart,
    MembersDiffer,
}

impl Catalog {
    /// Stops all answers from an etcd that was doubted in `era`, and orders its rebuild. Gives the era
    /// that this begins, or `None` if it did nothing, as when another node came first.
    pub(crate) async fn start_over(&self, doubt: Doubt, era: Era) -> Result<Option<Era>, Error> {
        let (is_migrated, stored_era) = tokio::try_join!(self.is_migrated(), self.stored_era())?;
        let mut changes = match doubt {
            _ if is_migrated => {
                let written = [DISPOSABLE_KEY, ERA_KEY, HORIZON_KEY, REBUILD_KEY, REBUILD_STEPS];
                let disposable = TxnOp::put(DISPOSABLE_KEY, "", None);
                [contrail_etcd::empty(&written), vec![disposable]].concat()
            }
            Doubt::MissingMark => Vec::from_iter(self.note_of_lost_identities().await?),
            Doubt::UnreadableCatalog => {
                let drop_all = |key| TxnOp::delete(key, Some(DeleteOptions::new().with_prefix()));
                CHECKED.into_iter().chain([GROWTH]).map(drop_all).collect()
            }
            Doubt::DamagedValue | Doubt::Restart | Doubt::MembersDiffer => {
                tracing::warn!("{doubt}, but it is kept, since the store lacks some of its data");
                return Ok(None);
            }
        };
        let next = era.max(stored_era).next();
        changes.extend([next.begin(), put(HORIZON_KEY, &next.revision(0))]);
        changes.extend(order_recovery());
        // The era's key is compared by its version, since its value may be the one that is damaged.
        let found = self.etcd.range(ERA_KEY, GetOptions::new()).await?;
        if Era::of(found.revision()) != era {
            return Ok(None);
        }
        tracing::error!("{doubt}; requests wait until etcd is rebuilt from the store");
        let version = found.kvs().first().map_or(0, KeyValue::version);
        let unchanged = Compare::version(ERA_KEY, CompareOp::Equal, version);
        let response = self.etcd.txn(Txn::new().when([unchanged]).and_then(changes)).await?;
        Ok(response.succeeded().then_some(next))
    }

    /// Another account could otherwise take the name of a recording's owner.
    async fn note_of_lost_identities(&self) -> Result<Option<TxnOp>, Error> {
        let is_safe = self.has_all_identities().await? || self.stored_folders().await?.is_empty();
        Ok((!is_safe).then(|| TxnOp::put(LOST_KEY, "", None)))
    }

    /// For a node that has met a value that it cannot read. Callers who come together share one search.
    pub async fn mend_damaged_keys(&self) {
        let catalog = self.clone();
        let search = async move {
            if let Err(error) = catalog.check_values().await {
                tracing::warn!(%error, "the catalog cannot be read now");
            }
        };
        self.damage_searches.get(search).await;
    }

    /// Fails, and orders a rebuild, if a value of the catalog cannot be read.
    pub(crate) async fn check_values(&self) -> Result<(), Error> {
        for prefix in CHECKED {
            let Some(damaged) = self.first_unreadable(prefix).await? else { continue };
            self.start_over(Doubt::UnreadableCatalog, Era::of(damaged.mod_revision())).await?;
            return Err(Error::Rebuilding(format!("{} was damaged", damaged.key().escape_ascii())));
        }
        Ok(())
    }

    /// There may be millions of lengths, so only one page is held at a time.
    async fn first_unreadable(&self, prefix: &str) -> Result<Option<KeyValue>, Error> {
        let end = [prefix.as_bytes(), &[u8::MAX]].concat();
        let rest = GetOptions::new().with_range(end).with_limit(FOLDERS_PER_PAGE);
        let mut start = prefix.to_owned();
        loop {
            let page = self.etcd.range(&start, rest.clone()).await?;
            let damaged = page.kvs().iter().find(|found| found.json::<IgnoredAny>().is_err());
            match page.kvs().last().filter(|_| damaged.is_none() && page.more()) {
                Some(last) => start = format!("{}\0", String::from_utf8_lossy(last.key())),
                None => return Ok(damaged.cloned()),
            }
        }
    }
}

impl fmt::Display for Doubt {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Doubt::MissingMark => "etcd has lost acknowledged writes",
            Doubt::UnreadableCatalog | Doubt::DamagedValue => "etcd has a damaged value",
            Doubt::Restart => "most members of etcd have restarted from their disks",
            Doubt::MembersDiffer => "the members of etcd have different contents",
        })
    }
}
