//! Saving new queries, one of each user at a time.
//!
//! A save holds only if its user has started nothing since the user's share was read. So of a user's
//! saves at once only one could succeed, and the others would cost etcd a write each, time after time.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, Weak};

use contrail_api::ApiError;
use contrail_engine::QueryId;
use contrail_etcd::Lease;
use contrail_peers::Peer;
use tokio::time::Instant;

use super::query_store::{Preconditions, QueryStore};
use super::record::Record;
use super::{CONFLICTS_MAX, contended};

#[derive(Default)]
pub(super) struct Saves {
    turns: Mutex<HashMap<String, Weak<Turn>>>,
}

/// Holds the time and the error of the last save that etcd failed.
type Turn = tokio::sync::Mutex<Option<(Instant, ApiError)>>;

pub(super) struct Save<'a, Judge> {
    pub(super) query_store: &'a QueryStore,
    pub(super) id: QueryId,
    pub(super) record: &'a Record,
    pub(super) owner: (&'a Peer, &'a Lease),
    /// Refuses the query, or lets it go on, or names the one that its key has made already.
    pub(super) judge: Judge,
}

pub(super) enum Verdict {
    SavedAt(i64),
    Repeats(QueryId),
    Refused(ApiError),
}

impl Saves {
    /// After an error the query may have been saved all the same.
    pub(super) async fn in_turn(
        &self,
        save: Save<'_, impl Fn(&Preconditions) -> Result<Option<QueryId>, ApiError>>,
        seen: Preconditions,
    ) -> Result<Verdict, ApiError> {
        // These have no share, and so never conflict.
        if save.record.by_administrator {
            return save.run(Some(seen)).await;
        }
        let (turn, arrived) = (self.turn_of(&save.record.user), Instant::now());
        let (mut last_failure, seen) = match turn.try_lock() {
            Ok(free) => (free, Some(seen)),
            Err(_) => (turn.lock().await, None),
        };
        // Those who waited behind a failure would each wait as long again.
        if let Some((_, error)) = last_failure.as_ref().filter(|(at, _)| *at > arrived) {
            return Err(error.clone());
        }
        let verdict = save.run(seen).await;
        if let Err(error) = &verdict {
            *last_failure = Some((Instant::now(), error.clone()));
        }
        verdict
    }

    fn turn_of(&self, user: &str) -> Arc<Turn> {
        let mut turns = self.turns.lock().unwrap();
        turns.retain(|_, turn| turn.strong_count() > 0);
        let turn = turns.get(user).and_then(Weak::upgrade).unwrap_or_default();
        turns.insert(user.into(), Arc::downgrade(&turn));
        turn
    }
}

impl<Judge: Fn(&Preconditions) -> Result<Option<QueryId>, ApiError>> Save<'_, Judge> {
    /// The user's saves on other nodes may still get in first.
    async fn run(self, mut seen: Option<Preconditions>) -> Result<Verdict, ApiError> {
        let Save { query_store, id, record, owner, judge } = self;
        for _ in 0..CONFLICTS_MAX {
            let preconditions = match seen.take() {
                Some(preconditions) => preconditions,
                None => query_store.preconditions(record).await?,
            };
            match judge(&preconditions) {
                Ok(None) => {}
                Ok(Some(earlier)) => return Ok(Verdict::Repeats(earlier)),
                Err(refusal) => return Ok(Verdict::Refused(refusal)),
            }
            if let Some(revision) = query_store.create(id, record, owner, &preconditions).await? {
                return Ok(Verdict::SavedAt(revision));
            }
        }
        Ok(Verdict::Refused(contended()))
    }
}
