//! Finding out whether a request that is about to be refused repeats a saved one.
//!
//! However many ask, etcd gets one call at a time from a node, for many keys.

use contrail_api::ApiError;
use contrail_etcd::{Etcd, Txn, TxnOp, reads};
use tokio::sync::{mpsc, oneshot};

use crate::stored::unavailable;

/// Below etcd's limit of 128 operations in a transaction.
const KEYS_PER_CALL: usize = 100;
const WAITING_MAX: usize = 4096;

pub(super) struct KeyChecks(mpsc::Sender<Check>);

type Check = (String, oneshot::Sender<Result<bool, ApiError>>);

impl KeyChecks {
    pub(super) fn start(etcd: Etcd) -> KeyChecks {
        let (sender, waiting) = mpsc::channel(WAITING_MAX);
        tokio::spawn(keep_checking(etcd, waiting));
        KeyChecks(sender)
    }

    /// True for every key that was saved before this was called.
    pub(super) async fn is_saved(&self, key: &str) -> Result<bool, ApiError> {
        let (reply, found) = oneshot::channel();
        let sent = self.0.try_send((key.into(), reply));
        sent.map_err(|_| unavailable("too many requests are waiting for etcd"))?;
        found.await.map_err(unavailable)?
    }
}

async fn keep_checking(etcd: Etcd, mut waiting: mpsc::Receiver<Check>) {
    let mut checks = Vec::new();
    while waiting.recv_many(&mut checks, KEYS_PER_CALL).await > 0 {
        let gets = Vec::from_iter(checks.iter().map(|(key, _)| TxnOp::get(key.as_str(), None)));
        let found = etcd.txn(Txn::new().and_then(gets)).await.map(|response| reads(&response));
        if found.is_err() {
            // Those behind would each wait as long again.
            checks.extend(std::iter::from_fn(|| waiting.try_recv().ok()).take(WAITING_MAX));
        }
        for (index, (_, reply)) in checks.drain(..).enumerate() {
            _ = reply.send(found.as_ref().map(|all| !all[index].is_empty()).map_err(unavailable));
        }
    }
}
