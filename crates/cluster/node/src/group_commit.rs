//! Changes that know nothing of each other, sent to etcd in one transaction. A commit costs etcd a
//! round of consensus and a flush of each member's disk, however little it holds. So a node has one commit
//! under way, and the next takes the changes that came meanwhile.

use contrail_api::ApiError;
use contrail_etcd::{Etcd, Txn, TxnOp};
use tokio::sync::{mpsc, oneshot};

use crate::stored::unavailable;

/// etcd allows 128 operations in a transaction and in one that it nests, together.
const CHANGES_MAX: usize = 32;
/// etcd keeps a number of revisions of history, whatever their sizes. So a group is no larger than a
/// lone change may be.
const BYTES_MAX: usize = 48 << 10;
const WAITING_MAX: usize = 4096;

/// A transaction of under 96 conditions and operations, which is harmless to repeat.
pub(crate) struct Change {
    pub(crate) txn: Txn,
    /// The only key that it puts and that another change may put too. etcd refuses two puts of one key.
    pub(crate) contested_key: String,
    pub(crate) bytes: usize,
}

pub(crate) struct GroupCommit(mpsc::Sender<Waiting>);

/// The revision of the commit, or `None` if the change's conditions did not hold.
type Applied = Result<Option<i64>, ApiError>;
type Waiting = (Change, oneshot::Sender<Applied>);

impl GroupCommit {
    pub(crate) fn start(etcd: Etcd) -> GroupCommit {
        let (sender, waiting) = mpsc::channel(WAITING_MAX);
        tokio::spawn(keep_committing(etcd, waiting));
        GroupCommit(sender)
    }

    pub(crate) async fn commit(&self, change: Change) -> Applied {
        let (reply, applied) = oneshot::channel();
        let sent = self.0.try_send((change, reply));
        sent.map_err(|_| unavailable("too many requests are waiting for etcd"))?;
        applied.await.map_err(unavailable)?
    }
}

async fn keep_committing(etcd: Etcd, mut waiting: mpsc::Receiver<Waiting>) {
    let mut next = waiting.recv().await;
    while let Some(first) = next.take() {
        let mut group = vec![first];
        while next.is_none()
            && let Ok(new) = waiting.try_recv()
        {
            if has_room_for(&group, &new.0) { group.push(new) } else { next = Some(new) }
        }
        commit_group(&etcd, group).await;
        if next.is_none() {
            next = waiting.recv().await;
        }
    }
}

fn has_room_for(group: &[Waiting], new: &Change) -> bool {
    let changes = || group.iter().map(|(change, _)| change);
    group.len() < CHANGES_MAX
        && changes().map(|change| change.bytes).sum::<usize>() + new.bytes <= BYTES_MAX
        && changes().all(|change| change.contested_key != new.contested_key)
}

/// Commits the changes that somebody still waits for.
async fn commit_group(etcd: &Etcd, group: Vec<Waiting>) {
    let awaited = group.into_iter().filter(|(_, reply)| !reply.is_closed());
    let (operations, replies): (Vec<_>, Vec<_>) =
        awaited.map(|(change, reply)| (TxnOp::txn(change.txn), reply)).unzip();
    if operations.is_empty() {
        return;
    }
    let response = etcd.txn(Txn::new().and_then(operations)).await;
    for (place, reply) in replies.into_iter().enumerate() {
        _ = reply.send(match &response {
            Ok(response) => Ok(response.nested_succeeded()[place].then(|| response.revision())),
            Err(error) => Err(unavailable(error)),
        });
    }
}
