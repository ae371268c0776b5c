//! The route that runs a recording's inputs again, with something changed.

use std::time::Duration;

use axum::Json;
use axum::extract::State;
use contrail_api::{ApiError, ErrorCode, Rerun, RerunRequest};
use contrail_rerun::Changes;
use utoipa_axum::routes;

use super::admission::Allowance;
use super::extract::{Caller, Path, RawBody, malformed};
use super::recordings::parse;
use super::{Shared, SharedRoutes};
use crate::inspections::{RunAgain, inspect_once};

/// Enough for CPython without its symbols, in Base64.
const REQUEST_BYTES_MAX: u64 = 12 << 20;
/// Beside the request's body, the node holds it decoded, and as its task's request.
const COPIES_OF_A_REQUEST: u64 = 2;
/// About two minutes of a core.
const INSTRUCTIONS_MAX: u64 = 200_000_000_000;
/// A guest can make each instruction slow, as with misses of the cache.
const TIME_MAX: Duration = Duration::from_secs(10 * 60);
const ADVICE: &str = "`contrail rerun` has no such limit";

pub(super) fn routes() -> SharedRoutes {
    SharedRoutes::new().routes(routes!(rerun))
}

/// Runs the recording's inputs against a new build, or with some changed, and says which replies differ.
/// It takes about as long as the guest computed, and may be refused as `busy`. Nothing is saved.
#[utoipa::path(post, path = "/v1/recordings/{id}/rerun", tag = "queries",
    params(("id" = String, Path)), request_body = RerunRequest,
    responses((status = OK, body = Rerun), (status = "default", body = ApiError)))]
async fn rerun(
    State(service): Shared,
    Caller(token): Caller,
    allowance: Allowance,
    Path(id): Path<String>,
    RawBody(body): RawBody<REQUEST_BYTES_MAX>,
) -> Result<Json<Rerun>, ApiError> {
    let _turn = (service.quotas().reruns.try_take(&token.user, 1))
        .map_err(|refusal| ApiError::busy(refusal, 5))?;
    allowance.try_reserve(COPIES_OF_A_REQUEST * body.len() as u64)?;
    let request = serde_json::from_slice::<RerunRequest>(&{ body });
    let request = request.map_err(|error| malformed(format!("the request's body: {error}")))?;
    let invalid = |reason: String| ApiError::new(ErrorCode::InvalidQuery, reason);
    let mut changes = Changes::try_from(request).map_err(|it| invalid(it.to_string()))?;
    let recording = {
        let recording = service.open(&token.user, parse("recording ID", &id)?).await?;
        changes.check(&recording).map_err(|it| invalid(it.to_string()))?;
        if changes.instructions.unwrap_or(recording.facts().instructions.0) > INSTRUCTIONS_MAX {
            return Err(invalid(format!(
                "a node reruns {INSTRUCTIONS_MAX} instructions at most; {ADVICE}"
            )));
        }
        changes.instructions = Some(changes.budget(&recording).min(INSTRUCTIONS_MAX));
        recording.id()
    };
    let found = inspect_once(&*service, &token.user, recording, RunAgain(changes));
    let too_slow = |_| {
        let reason = format!("the rerun has taken {} s; {ADVICE}", TIME_MAX.as_secs());
        ApiError::new(ErrorCode::OverBudget, reason)
    };
    tokio::time::timeout(TIME_MAX, found).await.map_err(too_slow)??.0.map(Json).map_err(invalid)
}
