//! Keeps the nodes of release 0.3.0 and earlier from serving, since they go by weaker rules.
//!
//! Such a node knows of no later release. But it answers nothing, cleans nothing and takes over no query while
//! etcd shows a recovery that another node is working on. So the keys under which it looks for that show one
//! that never ends, and whose obstacle says why. This release keeps its own rebuilds under other keys.

use contrail_etcd::{Compare, CompareOp, DISPOSABLE_KEY, Txn, TxnOp, reads};

use crate::rebuild_job::{Job, order_recovery};
use crate::state::{absent, encode};
use crate::{Catalog, Error};

const JOB_KEY: &str = "/contrail/catalog/rebuild";
const HOLDER_KEY: &str = "/contrail/catalog/rebuilder";
/// Without it, such a node takes our marks for a loss of the users' accounts.
const LOSS_NOTED_KEY: &str = "/contrail/catalog/loss-noted";
pub(crate) const KEYS: [&str; 3] = [JOB_KEY, HOLDER_KEY, LOSS_NOTED_KEY];
const OBSTACLE: &str =
    "the cluster has been upgraded and this node has not; stop it, and upgrade it";

pub(crate) fn puts() -> Vec<TxnOp> {
    KEYS.into_iter().zip(values()).map(|(key, value)| TxnOp::put(key, value, None)).collect()
}

fn values() -> [Vec<u8>; 3] {
    [encode(&Job::endless(OBSTACLE)), Vec::new(), Vec::new()]
}

impl Catalog {
    /// For a migrated cluster. An earlier node may have overwritten the keys, or have had them first in a new etcd.
    pub async fn shut_out_earlier_releases(&self) -> Result<(), Error> {
        let gets = Txn::new().and_then(KEYS.map(|key| TxnOp::get(key, None)));
        let found = reads(&self.etcd.txn(gets).await?);
        let is_whole = found.iter().zip(values()).all(|(found, value)| {
            found.first().is_some_and(|found| found.value() == value && found.lease() == 0)
        });
        if is_whole { Ok(()) } else { self.change([], puts()).await.map(drop) }
    }

    /// An earlier release may have been stopped for the upgrade in the middle of a recovery.
    pub(crate) async fn take_over_earlier_recovery(&self) -> Result<(), Error> {
        let Some(found) = self.etcd.get(JOB_KEY).await? else { return Ok(()) };
        let job = Job::decode(&found);
        if job.is_recovery && job.progress.is_running && found.value() != values()[0] {
            let unchanged = Compare::mod_revision(JOB_KEY, CompareOp::Equal, found.mod_revision());
            let changes = [order_recovery(), vec![TxnOp::delete(JOB_KEY, None)]].concat();
            self.change([unchanged, absent(DISPOSABLE_KEY)], changes).await?;
        }
        Ok(())
    }
}
