//! An etcd that was emptied gets no entries until its backup is restored or its loss is accepted, since
//! `restore` refuses an etcd that has any of the backup's queries.

use contrail_api::ApiError;
use contrail_catalog::LEDGER_OPEN_KEY;
use contrail_etcd::{Compare, CompareOp, LOST_KEY, Txn, TxnOp};

use super::Keeper;
use crate::stored::unavailable;

/// A random number, by which the node that opens etcd sees that it was not emptied meanwhile.
const OPENER_KEY: &str = "/contrail/catalog/ledger-opener";

/// A condition of every write that enters something.
pub(crate) fn is_open() -> Compare {
    Compare::version(LEDGER_OPEN_KEY, CompareOp::Greater, 0)
}

impl Keeper {
    /// Lets etcd take entries, unless it has lost data and awaits its backup.
    pub(crate) async fn open(&self) -> Result<(), ApiError> {
        if self.has(LOST_KEY).await? {
            return Ok(());
        }
        let opener = rand::random::<u64>().to_string();
        self.write(Txn::new().and_then([TxnOp::put(OPENER_KEY, &*opener, None)])).await?;
        self.catalog.check_etcd_now().await.map_err(unavailable)?;
        self.open_if([
            Compare::value(OPENER_KEY, CompareOp::Equal, opener),
            Compare::version(LOST_KEY, CompareOp::Equal, 0),
        ])
        .await
    }

    pub(super) async fn is_open(&self) -> Result<bool, ApiError> {
        self.has(LEDGER_OPEN_KEY).await
    }

    /// An etcd that has gone back to before the ledger began was never opened. Its marks show that it was not emptied.
    pub(super) async fn open_unless_emptied(&self) -> Result<bool, ApiError> {
        if !self.is_open().await?
            && let Some((unix_milliseconds, has_mark)) =
                self.catalog.oldest_mark_before_loss().await.map_err(unavailable)?
            && let Some(first) = self.ledger.objects.list().await?.first()
            && first.is_later_than(unix_milliseconds)
        {
            self.open_if([has_mark]).await?;
        }
        self.is_open().await
    }

    async fn open_if(&self, conditions: impl Into<Vec<Compare>>) -> Result<(), ApiError> {
        self.write(Txn::new().when(conditions).and_then([TxnOp::put(LEDGER_OPEN_KEY, "", None)]))
            .await
    }

    async fn has(&self, key: &str) -> Result<bool, ApiError> {
        Ok(self.etcd.get(key).await.map_err(unavailable)?.is_some())
    }
}
