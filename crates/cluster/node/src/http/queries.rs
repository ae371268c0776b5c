//! Routes that submit, watch and cancel queries.

use axum::extract::State;
use axum::http::{HeaderMap, header};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use contrail_api::{
    ApiError, EpochList, ErrorCode, IDEMPOTENCY_KEY, NewQuery, QueryFilter, QueryPage, QueryStatus,
    RANGES_MAX, RangeList, RangesRequest,
};
use contrail_engine::QueryId;
use utoipa_axum::routes;

use super::admission::Allowance;
use super::audit::AuditNote;
use super::extract::{Caller, JsonBody, Parameters, Path, malformed};
use super::flows::{FlowReader, refuse_a_flow};
use super::times::parse_query;
use super::{Shared, SharedRoutes, flow_scope, leaks, names};
use crate::access::Subject;
use crate::queries::{PAGE_MEMORY_BYTES, Question, unknown_query};

const IDEMPOTENCY_KEY_BYTES_MAX: usize = 256;

pub(super) fn routes() -> SharedRoutes {
    SharedRoutes::new()
        .routes(routes!(submit_query, list_queries))
        .routes(routes!(query_status))
        .routes(routes!(query_epochs))
        .routes(routes!(query_trace))
        .routes(routes!(cancel_query))
        .routes(routes!(query_ranges))
}

/// Starts a query, and answers once it is saved. A quick one is `done` by then, and the reply has its
/// `text`. With no room for it, the answer is `busy`.
#[utoipa::path(post, path = "/v1/queries", tag = "queries", request_body = NewQuery,
    params(("Idempotency-Key" = Option<String>, Header,
        description = "All of a user's requests with one key make one query.")),
    responses((status = OK, body = QueryStatus),
        (status = TOO_MANY_REQUESTS, body = ApiError, headers(("Retry-After" = u32))),
        (status = "default", body = ApiError)))]
async fn submit_query(
    State(service): Shared,
    Caller(token): Caller,
    Extension(audit): Extension<AuditNote>,
    headers: HeaderMap,
    JsonBody(request): JsonBody<NewQuery>,
) -> Result<Json<QueryStatus>, ApiError> {
    let key = &idempotency_key(&headers)?;
    let recording = match names::resolve(&*service, &token, &request.recording).await {
        // A repeat is answered though its name has been given up since.
        Err(error) if error.code == ErrorCode::UnknownRecording => {
            service.recording_asked_with(&token, key).await?.ok_or(error)?
        }
        outcome => outcome?,
    };
    // An error may tell of the recording too, as when it ran.
    let query = parse_query(&*service, &token, recording, &request.query).await;
    let detail = query.as_ref().ok().map(|query| match &request.matching {
        Some(pattern) => format!("{} matching {:?}", query.to_json(), pattern.expression),
        None => query.to_json(),
    });
    audit.amend(|action| action.detail = detail);
    audit.name(&*service, Subject::Recording(recording)).await?;
    let mut query = query?;
    if let Some(pattern) = request.matching {
        query.sources = leaks::narrow(&*service, &token, recording, query.sources, pattern).await?;
    }
    let question = Question { recording, query, cold: request.cold, across: None };
    let status = match request.across {
        Some(across) => flow_scope::submit(&*service, &token, key, question, across).await?,
        None => service.submit(&token, key, question).await?,
    };
    audit.amend(|action| action.query = Some(status.id.clone()));
    Ok(Json(status))
}

/// Lists the queries that the caller may read, the newest first.
#[utoipa::path(get, path = "/v1/queries", tag = "queries", params(QueryFilter),
    responses((status = OK, body = QueryPage), (status = "default", body = ApiError)))]
async fn list_queries(
    State(service): Shared,
    Caller(token): Caller,
    allowance: Allowance,
    Parameters(filter): Parameters<QueryFilter>,
) -> Result<Json<QueryPage>, ApiError> {
    allowance.reserve(PAGE_MEMORY_BYTES).await?;
    Ok(Json(service.queries(&token, filter).await?))
}

/// A query's state and progress.
#[utoipa::path(get, path = "/v1/queries/{id}", tag = "queries", params(("id" = String, Path)),
    responses((status = OK, body = QueryStatus), (status = "default", body = ApiError)))]
async fn query_status(
    State(service): Shared,
    Caller(token): Caller,
    allowance: Allowance,
    Extension(audit): Extension<AuditNote>,
    Path(id): Path<String>,
) -> Result<Json<QueryStatus>, ApiError> {
    let reader = FlowReader { service: &*service, id: parse_id(&id)?, token, allowance, audit };
    Ok(Json(status_for(reader).await?))
}

/// A flow tells of every recording that it has reached.
async fn status_for(reader: FlowReader<'_>) -> Result<QueryStatus, ApiError> {
    let status = reader.service.status(reader.id).await?;
    if status.across.is_some() && status.answer.is_some() && !reader.token.administrator {
        reader.check_rights().await?;
    }
    Ok(status)
}

/// What each epoch of a running query has come to. If its coordinator cannot say within a few
/// seconds, the reply is `unavailable`, and never an empty list.
#[utoipa::path(get, path = "/v1/queries/{id}/epochs", tag = "queries",
    params(("id" = String, Path)),
    responses((status = OK, body = EpochList), (status = "default", body = ApiError)))]
async fn query_epochs(
    State(service): Shared,
    Path(id): Path<String>,
) -> Result<Json<EpochList>, ApiError> {
    Ok(Json(service.epochs(parse_id(&id)?).await?))
}

/// The scheduler's decisions and every task of a query, in the Trace Event format, which Perfetto
/// opens. It is of the last attempt, and while that runs it is as of a few seconds ago.
#[utoipa::path(get, path = "/v1/queries/{id}/trace", tag = "queries",
    params(("id" = String, Path)),
    responses((status = OK, content((Object = "application/json"))),
        (status = "default", body = ApiError)))]
async fn query_trace(
    State(service): Shared,
    Caller(token): Caller,
    allowance: Allowance,
    Extension(audit): Extension<AuditNote>,
    Path(id): Path<String>,
) -> Result<Response, ApiError> {
    let id = parse_id(&id)?;
    if service.across_of(id).await?.is_some() {
        let allowance = allowance.clone();
        status_for(FlowReader { service: &*service, id, token, allowance, audit }).await?;
    }
    allowance.reserve(PAGE_MEMORY_BYTES).await?;
    let trace = service.trace(id).await?;
    Ok(([(header::CONTENT_TYPE, "application/json")], trace).into_response())
}

/// Cancels a running query. One that has ended stays as it is. For its user and administrators.
#[utoipa::path(post, path = "/v1/queries/{id}/cancel", tag = "queries",
    params(("id" = String, Path)),
    responses((status = OK, body = QueryStatus), (status = "default", body = ApiError)))]
async fn cancel_query(
    State(service): Shared,
    Caller(token): Caller,
    Path(id): Path<String>,
) -> Result<Json<QueryStatus>, ApiError> {
    let id = parse_id(&id)?;
    match service.authorize(&token, Subject::Query(id)).await {
        Ok(_) => Ok(Json(service.cancel(id, &token).await?)),
        Err(refusal)
            if refusal.code == ErrorCode::Forbidden
                && service.status(id).await?.user == token.user =>
        {
            // Its user may no longer read the recording, and so learns nothing of that.
            let status = service.cancel(id, &token).await?;
            let error = status.error.clone().filter(|error| error.code == ErrorCode::Cancelled);
            let (progress, answer, kept_from, text) = Default::default();
            Ok(Json(QueryStatus { progress, answer, kept_from, text, error, ..status }))
        }
        Err(refusal) => Err(refusal),
    }
}

/// Divides a query's sinks into ranges of the same length, whose rows can be read side by side.
#[utoipa::path(get, path = "/v1/queries/{id}/ranges", tag = "queries",
    params(("id" = String, Path), RangesRequest),
    responses((status = OK, body = RangeList), (status = "default", body = ApiError)))]
async fn query_ranges(
    State(service): Shared,
    allowance: Allowance,
    Path(id): Path<String>,
    Parameters(RangesRequest { count }): Parameters<RangesRequest>,
) -> Result<Json<RangeList>, ApiError> {
    if !(1..=RANGES_MAX).contains(&count) {
        return Err(malformed(format!("`count` may be from 1 to {RANGES_MAX}")));
    }
    allowance.reserve(PAGE_MEMORY_BYTES).await?;
    let id = parse_id(&id)?;
    refuse_a_flow(&*service, id).await?;
    let division = service.division(id, allowance.recording).await?;
    Ok(Json(RangeList { ranges: division.split(count) }))
}

/// A request that has none gets a fresh one.
pub(super) fn idempotency_key(headers: &HeaderMap) -> Result<Vec<u8>, ApiError> {
    let own_key = rand::random::<[u8; 16]>();
    let key = headers.get(IDEMPOTENCY_KEY).map_or(&own_key[..], |key| key.as_bytes());
    let rule =
        || malformed(format!("an idempotency key has 1 to {IDEMPOTENCY_KEY_BYTES_MAX} bytes"));
    (1..=IDEMPOTENCY_KEY_BYTES_MAX).contains(&key.len()).then(|| key.into()).ok_or_else(rule)
}

pub(super) fn parse_id(text: &str) -> Result<QueryId, ApiError> {
    text.parse().map_err(|_| unknown_query(text))
}
