//! Keeps a write to etcd from crossing a rebuild.
//!
//! A node may stand still at any step of its work, and go on when etcd has been emptied and is half rebuilt. It
//! would then take a name for free, or a recording for unused, only because that part is not entered yet. So a
//! request runs in a scope, and every [change](Catalog::change) in that scope has the same further conditions.
//! No handler needs to think of them. A task that the request spawns is outside the scope.

use std::sync::atomic::Ordering::Relaxed;

use contrail_etcd::{Compare, CompareOp, Era, KeyValue, Txn, TxnOp, reads};
use futures::future::BoxFuture;

use crate::rebuild_job::Job;
use crate::state::REBUILD_KEY;
use crate::{ATTEMPTS_MAX, Catalog, Error};

tokio::task_local! {
    static GUARD: WriteGuard;
}

#[derive(Clone, Copy, Debug)]
enum WriteGuard {
    /// etcd is in this era, has the newest mark that the node has seen, and shows no running recovery.
    Whole(Era),
    /// For the rebuild itself.
    InEra(Era),
}

/// Runs `work`, which began when etcd was [believed](Catalog::believed_era) in this era. It changes the catalog
/// only while etcd is in that era, has lost nothing, and is not being recovered.
pub fn between_rebuilds<F: Future>(era: Era, work: F) -> impl Future<Output = F::Output> {
    GUARD.scope(WriteGuard::Whole(era), work)
}

/// Runs a rebuild, which must not go on in the middle of a later one.
pub(crate) fn within_era<F: Future>(era: Era, work: F) -> impl Future<Output = F::Output> {
    GUARD.scope(WriteGuard::InEra(era), work)
}

impl Catalog {
    /// False if a condition failed, which it also does when etcd applied the change twice. It is an error
    /// if a rebuild has come between.
    pub(crate) async fn change(
        &self,
        conditions: impl Into<Vec<Compare>>,
        changes: impl Into<Vec<TxnOp>>,
    ) -> Result<bool, Error> {
        let (mut conditions, changes) =
            (conditions.into(), crate::mirror::with_head(changes.into()));
        let era = match GUARD.try_with(|guard| *guard) {
            Ok(WriteGuard::Whole(era)) => {
                return self.change_if_whole(era, conditions, changes).await;
            }
            Ok(WriteGuard::InEra(era)) => Some(era),
            Err(_) => None,
        };
        conditions.extend(era.map(Era::is_current));
        let response = self.etcd.txn(Txn::new().when(conditions).and_then(changes)).await?;
        match response.succeeded() || era.is_none_or(|era| era == Era::of(response.revision())) {
            true => Ok(response.succeeded()),
            false => Err(overtaken()),
        }
    }

    /// It is boxed because checking etcd makes changes too, in tasks of its own.
    fn change_if_whole(
        &self,
        era: Era,
        conditions: Vec<Compare>,
        changes: Vec<TxnOp>,
    ) -> BoxFuture<'_, Result<bool, Error>> {
        Box::pin(async move {
            self.check_etcd().await?;
            // etcd cannot look into the job. So this compares the revision at which it was no running recovery.
            let mut job_revision = self.harmless_job_revision.load(Relaxed);
            for _ in 0..ATTEMPTS_MAX {
                let mark = self.trust.known_mark().ok_or(Error::Unconfirmed)?;
                let same_job = Compare::mod_revision(REBUILD_KEY, CompareOp::Equal, job_revision);
                let guarded = Txn::new()
                    .when(
                        [&conditions[..], &[era.is_current(), mark.is_present(), same_job]]
                            .concat(),
                    )
                    .and_then(changes.clone())
                    .or_else([TxnOp::get(mark.key(), None), TxnOp::get(REBUILD_KEY, None)]);
                let response = self.etcd.txn(guarded).await?;
                if response.succeeded() {
                    return Ok(true);
                }
                let found = reads(&response);
                let [mark, job] = &found[..] else { unreachable!("each get has its answer") };
                let is_recovering =
                    job.iter().map(Job::decode).any(|it| it.is_recovery && it.progress.is_running);
                if Era::of(response.revision()) != era || mark.is_empty() || is_recovering {
                    return Err(overtaken());
                }
                let revision = job.first().map_or(0, KeyValue::mod_revision);
                if std::mem::replace(&mut job_revision, revision) == revision {
                    return Ok(false);
                }
                self.harmless_job_revision.store(revision, Relaxed);
            }
            Err(Error::Contended)
        })
    }
}

fn overtaken() -> Error {
    Error::Rebuilding("that began while this change was under way".into())
}
