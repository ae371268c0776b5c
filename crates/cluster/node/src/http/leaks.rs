//! A query's sources by pattern, and the route that lists the leaks in an answer.

use axum::extract::State;
use axum::{Extension, Json};
use contrail_api::{
    ApiError, ErrorCode, LeakPage, LeakQuestion, LeaksRequest, SourcePattern, Token,
};
use contrail_query::{Grain, Observed, Query, Selector};
use contrail_recording::RecordingId;
use contrail_views::{Flows, LeakSearch, PatternError};
use utoipa_axum::routes;

use super::admission::Allowance;
use super::audit::AuditNote;
use super::extract::{Caller, JsonBody, Parameters, Path, malformed};
use super::views::{Reading, Turn};
use super::{Shared, SharedRoutes};
use crate::access::Subject;
use crate::service::{Service, unreadable};

pub(super) fn routes() -> SharedRoutes {
    SharedRoutes::new().routes(routes!(answer_leaks))
}

/// The flows of an answer that take a secret from one customer's input into another customer's output.
/// The query must be about outputs, at the grain of bytes. A running one gives those that are final so far.
#[utoipa::path(post, path = "/v1/queries/{id}/leaks", tag = "views", request_body = LeakQuestion,
    params(("id" = String, Path), LeaksRequest),
    responses((status = OK, body = LeakPage), (status = "default", body = ApiError)))]
async fn answer_leaks(
    State(service): Shared,
    caller: Caller,
    allowance: Allowance,
    Extension(audit): Extension<AuditNote>,
    Path(id): Path<String>,
    Parameters(LeaksRequest { first_sink }): Parameters<LeaksRequest>,
    JsonBody(question): JsonBody<LeakQuestion>,
) -> Result<Json<LeakPage>, ApiError> {
    audit.amend(|action| action.detail = serde_json::to_string(&question).ok());
    let turn = Turn::wait(&*service, caller).await?;
    let mut reading = Reading::start(&*service, allowance, &id, first_sink, &turn).await?;
    let Query { observed: Observed::Outputs, grain: Grain::Byte, ends: false, policy, .. } =
        reading.query
    else {
        return Err(malformed("leaks need a query with a row for each byte of its outputs"));
    };
    turn.make(&*service, reading.recording.id, move || {
        let search = LeakSearch::new(&question).map_err(malformed)?;
        let mut flows = Flows::from_sink(first_sink.unwrap_or_default().0);
        let stop = reading.feed(&mut flows)?;
        flows.next_page(&reading.recording.open()?, &search, policy, stop).map_err(unreadable)
    })
    .await
}

pub(super) async fn narrow(
    service: &dyn Service,
    token: &Token,
    id: RecordingId,
    sources: Selector,
    pattern: SourcePattern,
) -> Result<Selector, ApiError> {
    service.authorize(token, Subject::Recording(id)).await?;
    let turn = Turn::wait(service, Caller(token.clone())).await?;
    let recording = turn.open(service, &id.to_string()).await?;
    let find = move || match contrail_views::matching_sources(&recording, &sources, &pattern) {
        Ok(sources) => Ok(sources),
        Err(PatternError::Refused(reason)) => Err(ApiError::new(ErrorCode::InvalidQuery, reason)),
        Err(PatternError::Recording(error)) => Err(unreadable(error)),
    };
    Ok(turn.make(service, id, find).await?.0)
}
