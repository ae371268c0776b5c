//! The right to write about one job. A lapsed lease lets another node take the job, but does not end its owner's
//! work: if none has come, the owner writes its key again.

use std::sync::{Arc, Mutex};

use contrail_api::{ApiError, ErrorCode};
use contrail_engine::QueryId;
use contrail_etcd::{Compare, CompareOp, Era, Lease};
use contrail_peers::Peer;

use super::QueryStore;
use super::keys::{OWNERS, key};
use crate::queries::record::Record;

pub(in crate::queries) struct Ownership {
    pub(in crate::queries) id: QueryId,
    pub(in crate::queries) record: Record,
    /// At which the attempt began.
    pub(in crate::queries) first_revision: i64,
    key: Mutex<OwnersKey>,
    /// The lease of a write of the key whose outcome is not known, as when its caller stopped waiting.
    next_lease: Mutex<Option<Arc<Lease>>>,
}

struct OwnersKey {
    revision: i64,
    lease: Arc<Lease>,
}

impl Ownership {
    pub(in crate::queries) fn new(
        id: QueryId,
        record: Record,
        revision: i64,
        lease: Lease,
    ) -> Self {
        let key = Mutex::new(OwnersKey { revision, lease: lease.into() });
        let record = Record { last_era: Era::of(revision), ..record };
        Ownership { id, record, first_revision: revision, key, next_lease: Mutex::default() }
    }

    /// That of the owner's key, by which its writes are fenced.
    pub(in crate::queries) fn revision(&self) -> i64 {
        self.key.lock().unwrap().revision
    }

    pub(in crate::queries) fn lease(&self) -> Arc<Lease> {
        self.key.lock().unwrap().lease.clone()
    }
}

impl QueryStore {
    pub(in crate::queries) async fn still_holds(
        &self,
        ownership: &Ownership,
    ) -> Result<bool, ApiError> {
        let owner = self.owner(ownership.id).await?;
        Ok(owner.is_some_and(|owner| owner.revision == ownership.revision()))
    }

    /// Writes a lapsed key again, under `new_lease`. False if there is another key, or if the job has been
    /// taken, cancelled or ended since the ownership began, or etcd has been rebuilt.
    pub(in crate::queries) async fn regain(
        &self,
        ownership: &Ownership,
        me: &Peer,
        new_lease: impl Future<Output = Result<Lease, ApiError>>,
    ) -> Result<bool, ApiError> {
        let snapshot = match self.read(ownership.id).await {
            Err(error) if error.code == ErrorCode::UnknownQuery => return Ok(false),
            outcome => outcome?,
        };
        let saved = &snapshot.record;
        let is_ours =
            saved.attempts == ownership.record.attempts && saved.failures.holder() == Some(me.id);
        let tried = ownership.next_lease.lock().unwrap().clone().filter(|it| !it.has_expired());
        let is_anothers = snapshot.owner.is_some() && tried.is_none();
        if is_anothers || !is_ours || snapshot.era() != ownership.record.last_era {
            return Ok(false);
        }
        let lease = match tried {
            Some(lease) => lease,
            None => Arc::new(new_lease.await?),
        };
        *ownership.next_lease.lock().unwrap() = Some(lease.clone());
        let has_no_owner = Compare::version(key(OWNERS, ownership.id), CompareOp::Equal, 0);
        let conditions = [snapshot.unchanged(), vec![has_no_owner]].concat();
        let taken = self.take(ownership.id, saved, (me, &lease), conditions, Vec::new()).await?;
        *ownership.next_lease.lock().unwrap() = None;
        let Some(revision) = taken else { return Ok(false) };
        *ownership.key.lock().unwrap() = OwnersKey { revision, lease };
        tracing::info!("the lease had lapsed, and no other node has come; going on");
        Ok(true)
    }
}
