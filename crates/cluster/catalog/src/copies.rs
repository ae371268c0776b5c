//! An acknowledgement stands for three copies that exist, and the launcher is asked about them.
//!
//! That the store answers for an object proves nothing: Ceph does so as soon as three daemons are
//! meant to hold it, while two of them may still be fetching it.

use std::time::Duration;

use contrail_etcd::{Era, Txn, TxnOp};
use contrail_settings::{
    ATTESTED_COPIES_KEY, COPIES_ASKED_KEY, COPIES_CONFIRMED_KEY, COPIES_MIN, Durability,
};
use tokio::time::{Instant, sleep};

use crate::{Catalog, Error};

/// After this long the client is told to try again.
const CONFIRMATION_LIMIT: Duration = Duration::from_secs(15);
const POLL_PAUSE_MIN: Duration = Duration::from_millis(2);
const POLL_PAUSE_MAX: Duration = Duration::from_millis(200);

impl Catalog {
    /// Checks that the store is set to put each new object on enough machines.
    pub(crate) async fn check_durability(&self) -> Result<(), Error> {
        if self.durability == Durability::Vouched {
            return Ok(());
        }
        match self.read_number(ATTESTED_COPIES_KEY).await? {
            Some(copies) if copies >= COPIES_MIN as i64 => Ok(()),
            Some(copies) => Err(Error::NotDurable(format!(
                "a recording must be on {COPIES_MIN} machines, and the store assures only {copies}"
            ))),
            None => Err(Error::NotDurable(
                "nothing has recently confirmed that the store keeps enough copies (for a store of \
                 your own, set `store.durability = \"vouched\"`)"
                    .into(),
            )),
        }
    }

    /// Waits until all that has been written so far is seen to be on enough living machines.
    pub(crate) async fn await_copies(&self) -> Result<(), Error> {
        if self.durability == Durability::Vouched {
            return Ok(());
        }
        let question = Txn::new().and_then([TxnOp::put(COPIES_ASKED_KEY, "", None)]);
        // The launcher answers with the revision as etcd itself counts it.
        let asked_at = Era::strip(self.etcd.txn(question).await?.revision());
        let started = Instant::now();
        while started.elapsed() < CONFIRMATION_LIMIT {
            sleep((started.elapsed() / 4).clamp(POLL_PAUSE_MIN, POLL_PAUSE_MAX)).await;
            if self.read_number(COPIES_CONFIRMED_KEY).await? >= Some(asked_at) {
                return Ok(());
            }
        }
        Err(Error::NotDurable(format!(
            "the store has not confirmed that everything is on {COPIES_MIN} storage machines; it \
             may still be making copies"
        )))
    }

    async fn read_number(&self, key: &str) -> Result<Option<i64>, Error> {
        let found = self.etcd.get(key).await?;
        Ok(found.and_then(|found| found.value_str().ok()?.trim().parse().ok()))
    }
}
