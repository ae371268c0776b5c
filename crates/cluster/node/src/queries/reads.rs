//! A read of an on-demand answer on a cluster, which takes a place in its user's share as a query does.

use std::sync::Arc;

use contrail_api::{ApiError, Big, ErrorCode, Token};
use contrail_engine::Admission;
use contrail_etcd::Lease;
use contrail_query::sets::Cursor;

use super::on_demand::OnDemand;
use super::query_store::QueryStore;
use super::record::{Record, Share};
use super::shares::{fits, share_is_full};
use super::{CONFLICTS_MAX, Queries, contended};
use crate::stored::unavailable;

/// Is given back when it is dropped, or else when its lease runs out.
pub(super) struct Place {
    query_store: QueryStore,
    user: String,
    lease: Lease,
}

impl Queries {
    pub(super) fn read_on_demand(
        self: &Arc<Self>,
        reader: Token,
        record: Record,
        range: (Cursor, Option<Big>),
    ) -> OnDemand {
        let (queries, recording, policy) = (self.clone(), record.computed_on(), record.policy());
        let engine = self.parts.engine.for_user(&reader.user);
        OnDemand::start(engine, record, range, async move |computation| {
            let check_recording = async || match queries.recording_exists(recording).await? {
                true => Ok(()),
                false => Err(ApiError::new(
                    ErrorCode::AnswerLost,
                    "its recording has been deleted, or has expired",
                )),
            };
            let ((), has_workers) =
                tokio::try_join!(check_recording(), queries.find_workers(recording, policy))?;
            if !has_workers {
                return Err(unavailable(
                    "too few nodes run this node's build (its edition); ask another node",
                ));
            }
            let take_place = async |size| match reader.administrator {
                true => Ok(None),
                false => queries.take_place(&reader.user, size, Admission::Ask).await.map(Some),
            };
            let outcome = computation.run(take_place).await;
            // A recording that is deleted under the read is out of reach to the engine.
            if outcome.is_err() {
                check_recording().await?;
            }
            outcome
        })
    }

    /// For work that is not saved. An administrator has no share, and needs none.
    pub(super) async fn take_place(
        &self,
        user: &str,
        size: f64,
        admission: Admission,
    ) -> Result<Place, ApiError> {
        let share = Share::asked(size * self.parts.roster.coverage());
        let lease = self.leases.take().await?;
        let place = Place { query_store: self.query_store.clone(), user: user.into(), lease };
        for _ in 0..CONFLICTS_MAX {
            let (running, revision) = self.query_store.shares_of(&place.user).await?;
            if admission == Admission::Ask && !fits(&self.parts.limits, &running, share) {
                return Err(share_is_full());
            }
            if self.query_store.begin_read(&place.user, &place.lease, share, revision).await? {
                return Ok(place);
            }
        }
        Err(contended())
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let (query_store, user, lease) =
            (self.query_store.clone(), self.user.clone(), self.lease.id());
        tokio::spawn(async move { query_store.end_read(&user, lease).await });
    }
}
