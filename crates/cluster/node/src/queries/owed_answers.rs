//! Storing the answers whose end a reader has had, and whose attempts then failed.
//!
//! Such a query is done, and nobody may ever read it again. So a reaper tries it again, at ever longer
//! intervals, until its answer is stored, its recording's bytes are gone, or it expires.
//!
//! The same round stores the end of any job whose node has not done so.

use std::collections::HashMap;
use std::sync::Arc;

use contrail_api::{ApiError, ErrorCode};
use contrail_engine::QueryId;

use super::Queries;
use super::query_store::Debt;

/// In how many rounds this reaper has found each owed answer with nobody at work on it.
#[derive(Default)]
pub(super) struct Arrears(HashMap<QueryId, Rounds>);

#[derive(Default)]
struct Rounds {
    while_listed: u64,
    /// These count from zero again, since the deletion frees no space until the query is through.
    since_deletion: u64,
}

impl Queries {
    /// One round.
    pub(super) async fn store_owed_answers(
        self: &Arc<Self>,
        Arrears(arrears): &mut Arrears,
    ) -> Result<(), ApiError> {
        let debts = self.query_store.debts().await?;
        arrears.retain(|id, _| debts.iter().any(|debt| debt.id == *id));
        for debt in debts {
            if let Err(error) = self.try_if_due(&debt, arrears.entry(debt.id).or_default()).await {
                tracing::warn!(query = %debt.id, %error, "cannot store the job's end or answer yet");
            }
        }
        Ok(())
    }

    async fn try_if_due(
        self: &Arc<Self>,
        debt: &Debt,
        rounds: &mut Rounds,
    ) -> Result<(), ApiError> {
        let snapshot = match self.query_store.read(debt.id).await {
            Ok(snapshot) if snapshot.record.state.needs_coordinator() => return Ok(()),
            Ok(snapshot) if snapshot.record.state.is_owed() => snapshot,
            Err(error) if error.code != ErrorCode::UnknownQuery => return Err(error),
            settled => return self.query_store.forget_debt(debt, settled.as_ref().ok()).await,
        };
        let is_listed = self.query_store.recording_exists(snapshot.record.recording()).await?;
        let count = if is_listed { &mut rounds.while_listed } else { &mut rounds.since_deletion };
        *count += 1;
        if count.is_power_of_two() { self.adopt(snapshot).await } else { Ok(()) }
    }
}
