//! Each user's share of the store's room for answers.
//!
//! etcd has the size of each answer that has parts. A coordinator saves it in steps while the answer
//! grows, and compares the user's total with the share. So a total can pass the share by a step and
//! the parts in memory for each running query, and by what ends within [`TOTAL_LIFETIME`].

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use contrail_answers::PartStore;
use contrail_api::ApiError;
use contrail_engine::QueryId;
use moka::future::Cache;

use super::Queries;
use super::query_store::Claim;

/// No user's answers take more than one part in this many of the store.
const STORE_DIVISOR: u64 = 10;
const STEPS_PER_SHARE: u64 = 256;
/// All of a user's queries on one node share one read of etcd for this long.
const TOTAL_LIFETIME: Duration = Duration::from_secs(1);
const USERS_CACHED_MAX: u64 = 256;

/// The sizes of each user's answers, as last read.
pub(super) struct AnswerSizes(Cache<String, Arc<HashMap<QueryId, u64>>>);

/// One attempt's account.
pub(super) struct AnswerRoom<'a> {
    queries: &'a Queries,
    claim: &'a Claim,
    part_store: &'a PartStore,
    /// The size at which the account is next settled.
    due_at_bytes: u64,
}

impl AnswerSizes {
    pub(super) fn new() -> AnswerSizes {
        let cache = Cache::builder().max_capacity(USERS_CACHED_MAX).time_to_live(TOTAL_LIFETIME);
        AnswerSizes(cache.build())
    }
}

impl<'a> AnswerRoom<'a> {
    pub(super) fn new(
        queries: &'a Queries,
        claim: &'a Claim,
        part_store: &'a PartStore,
    ) -> AnswerRoom<'a> {
        AnswerRoom { queries, claim, part_store, due_at_bytes: 0 }
    }

    /// Whether the answer may go on growing. Without etcd it may, by another step.
    pub(super) async fn allows_more(&mut self) -> bool {
        let bytes = self.part_store.packed_bytes();
        if self.claim.record.by_administrator || bytes < self.due_at_bytes {
            return true;
        }
        let parts = &self.queries.parts;
        let capacity = parts.catalog.space().await.map_or(u64::MAX, |space| space.capacity_bytes);
        let share = parts.limits.answer_room_per_user.as_u64().min(capacity / STORE_DIVISOR);
        self.due_at_bytes = bytes + share / STEPS_PER_SHARE + 1;
        let total = self.settle(bytes).await.unwrap_or(bytes);
        if total >= share {
            tracing::info!(total, share, "its user's answers fill `answer_room_per_user`");
        }
        total < share
    }

    /// Saves this answer's size, and returns the user's total.
    async fn settle(&self, bytes: u64) -> Result<u64, ApiError> {
        let Queries { query_store, answer_sizes, .. } = self.queries;
        if bytes > 0 {
            query_store.save_answer_size(self.claim, bytes).await?;
        }
        let user = &self.claim.record.user;
        let read = async { query_store.answer_sizes(user).await.map(Arc::new) };
        let sizes = answer_sizes.0.try_get_with_by_ref(user, read).await;
        let sizes = sizes.map_err(Arc::unwrap_or_clone)?;
        let others = sizes.iter().filter(|(id, _)| **id != self.claim.id);
        Ok(bytes + others.map(|(_, bytes)| bytes).sum::<u64>())
    }
}
