//! Routes for the further questions: a crash, a variable, decisions, and a large answer's events.

use std::time::{Duration, Instant};

use axum::extract::State;
use axum::{Extension, Json};
use contrail_api::{
    AnswerEvents, AnswerEventsRequest, ApiError, Big, Crash, Decisions, DecisionsRequest,
    ErrorCode, ReplyRequest, RequestOfReply, Variable, VariableRequest,
};
use contrail_flows::Chosen;
use contrail_machine::{EventNumber, Span, Time};
use contrail_query::sets::Block;
use contrail_query::{Grain, Observed};
use contrail_recording::{Matching, Side};
use contrail_views::{DecisionReader, Ends, Reach, Request, Sifting, Stop};
use tokio::runtime::Handle;
use utoipa_axum::routes;

use super::admission::Allowance;
use super::audit::AuditNote;
use super::extract::{Caller, Parameters, Path, malformed};
use super::flows::FlowReader;
use super::queries::parse_id;
use super::recordings::parse;
use super::times::times_in;
use super::views::{Inspector, Reading, Turn, event_filter, side_of};
use super::{Shared, SharedRoutes};
use crate::inspections::{DecisionSites, FindCrash, LookUpCode, ReadVariable, inspect_once};
use crate::service::unreadable;

/// For events, groups, suspects and lines.
const LISTED_MAX: usize = 50;
/// The most that a request may raise that to, for suspects and lines.
const SUSPECTS_MAX: usize = 1000;
/// An event is searched whole, beside the runs that the view holds.
const SIFTED_EVENT_BYTES_MAX: u64 = contrail_views::VIEW_BYTES_MAX / 4;
const SIFTING_TIME_MAX: Duration = Duration::from_secs(10);

pub(super) fn routes() -> SharedRoutes {
    SharedRoutes::new()
        .routes(routes!(crash))
        .routes(routes!(variable))
        .routes(routes!(request_of_reply))
        .routes(routes!(answer_events))
        .routes(routes!(answer_decisions))
}

/// The instruction and the call stack of the fault that ended a run. It replays the last epoch.
#[utoipa::path(get, path = "/v1/recordings/{id}/crash", tag = "views",
    params(("id" = String, Path)),
    responses((status = OK, body = Crash), (status = "default", body = ApiError)))]
async fn crash(
    State(service): Shared,
    caller: Caller,
    Path(id): Path<String>,
) -> Result<Json<Crash>, ApiError> {
    let turn = Turn::wait_to_inspect(&*service, caller).await?;
    let recording = turn.open(&*service, &id).await?.id();
    let crash = inspect_once(&*service, turn.user(), recording, FindCrash).await?.0;
    let no_fault = || ApiError::new(ErrorCode::UnknownEvent, "the run did not end in a fault");
    crash.map(Json).ok_or_else(no_fault)
}

/// Where a global variable lies, and what it held at some time. It replays one epoch.
#[utoipa::path(get, path = "/v1/recordings/{id}/variable", tag = "views",
    params(("id" = String, Path), VariableRequest),
    responses((status = OK, body = Variable), (status = "default", body = ApiError)))]
async fn variable(
    State(service): Shared,
    caller: Caller,
    Path(id): Path<String>,
    Parameters(VariableRequest { name, time }): Parameters<VariableRequest>,
) -> Result<Json<Variable>, ApiError> {
    let token = caller.0.clone();
    let turn = Turn::wait_to_inspect(&*service, caller).await?;
    let (recording, times) = {
        let recording = turn.open(&*service, &id).await?;
        let times = times_in(&recording, None, time).await?;
        if time.is_some() {
            super::times::check_instant(&*service, &token, &recording, times.last).await?;
        }
        (recording.id(), times)
    };
    let inspection = ReadVariable { name, time: time.map(|_| Time(times.last)) };
    let variable = inspect_once(&*service, turn.user(), recording, inspection).await?.0;
    variable.map(Json).map_err(|reason| ApiError::new(ErrorCode::InvalidQuery, reason))
}

/// An output, and the inputs that it can answer: every earlier message on its channel.
#[utoipa::path(get, path = "/v1/recordings/{id}/replies/{number}", tag = "views",
    params(("id" = String, Path), ("number" = Big, Path), ReplyRequest),
    responses((status = OK, body = RequestOfReply), (status = "default", body = ApiError)))]
async fn request_of_reply(
    State(service): Shared,
    caller: Caller,
    Path((id, number)): Path<(String, u64)>,
    Parameters(ReplyRequest { last_only }): Parameters<ReplyRequest>,
) -> Result<Json<RequestOfReply>, ApiError> {
    let turn = Turn::wait(&*service, caller).await?;
    let recording = turn.open(&*service, &id).await?;
    turn.make(&*service, recording.id(), move || {
        let missing = || super::views::unknown_event(&recording, Side::Outputs, number);
        let reply = recording.event(Side::Outputs, EventNumber(number)).map_err(unreadable)?;
        let reply = reply.ok_or_else(missing)?;
        let request = match last_only {
            Some(true) => contrail_views::last_inputs(&recording, &[reply], Reach::VIEW)
                .map(|last| Request::CutShort { last: last[0].found() }),
            _ => contrail_views::request_of(&recording, reply, Reach::VIEW),
        };
        let describe = |request| contrail_views::describe_reply(&recording, reply, request);
        request.and_then(describe).map_err(unreadable)
    })
    .await
}

/// The inputs or the outputs of an answer, searched, sorted and grouped.
#[utoipa::path(get, path = "/v1/queries/{id}/events", tag = "views",
    params(("id" = String, Path), AnswerEventsRequest),
    responses((status = OK, body = AnswerEvents), (status = "default", body = ApiError)))]
async fn answer_events(
    State(service): Shared,
    caller: Caller,
    allowance: Allowance,
    Extension(audit): Extension<AuditNote>,
    Path(id): Path<String>,
    Parameters(request): Parameters<AnswerEventsRequest>,
) -> Result<Json<AnswerEvents>, ApiError> {
    let (side, with_crossings) = (side_of(request.side), request.crossings == Some(true));
    let after_in = request.after_in.as_deref().map(|id| parse("recording ID", id)).transpose()?;
    let takes_partial = request.partial == Some(true);
    let (query_id, mut sifting) = (parse_id(&id)?, sifting_of(request)?);
    if let Some(across) = service.across_of(query_id).await? {
        if sifting.after.is_some() != after_in.is_some() {
            return Err(malformed(
                "for a query across services, give both `after` and `after_in`, or neither",
            ));
        }
        let reader =
            FlowReader { service: &*service, id: query_id, token: caller.0, allowance, audit };
        return reader
            .events(across, Chosen { side, with_crossings, after_in }, sifting, takes_partial)
            .await;
    }
    let turn = Turn::wait(&*service, caller).await?;
    let mut reading = Reading::start(&*service, allowance, &id, None, &turn).await?;
    turn.make(&*service, reading.recording.id, move || {
        let mut ends = Ends::of(&reading.query);
        let stop = reading.feed(&mut ends)?;
        let (recording, query) = (&reading.recording.open()?, &reading.query);
        let obstacle = Handle::current().block_on(contrail_views::obstacle_to(recording, query));
        sifting.deadline = Some(sifting_deadline());
        let view = |obstacle| ends.into_view(recording, query, side, &sifting, stop, obstacle);
        obstacle.and_then(view).map_err(unreadable)
    })
    .await
}

pub(super) fn sifting_deadline() -> Instant {
    Instant::now() + SIFTING_TIME_MAX
}

fn sifting_of(request: AnswerEventsRequest) -> Result<Sifting, ApiError> {
    let AnswerEventsRequest { contains, matches, ignore_case, whole_word, peer, .. } = request;
    let matching =
        Matching { ignores_case: ignore_case == Some(true), whole_words: whole_word == Some(true) };
    let sifting = Sifting {
        filter: event_filter(contains, matches, matching, peer)?,
        order: request.order.unwrap_or_default(),
        merges_recordings: request.order.is_some(),
        within: request.within,
        after: request.after.map(|number| EventNumber(number.0)),
        lists_every_group: true,
        limit: LISTED_MAX,
        event_bytes_max: Some(SIFTED_EVENT_BYTES_MAX),
        ..Sifting::default()
    };
    let field = request.field.as_deref();
    if field.is_some() && sifting.within.as_deref() == Some(contrail_views::OTHER_GROUPS) {
        return Err(malformed(
            "`within` takes one of the field's values, even one that is not listed",
        ));
    }
    let (requests, replies) = (request.requests.as_deref(), request.replies.as_deref());
    (sifting.grouped(request.group, field, matching.ignores_case))
        .and_then(|it| it.framed(request.framing, requests, replies, matching.ignores_case))
        .map_err(malformed)
}

/// The answer to a query about `branches` at the grain of events, by source line. It replays that
/// range.
#[utoipa::path(get, path = "/v1/queries/{id}/decisions", tag = "views",
    params(("id" = String, Path), DecisionsRequest),
    responses((status = OK, body = Decisions), (status = "default", body = ApiError)))]
async fn answer_decisions(
    State(service): Shared,
    caller: Caller,
    allowance: Allowance,
    Path(id): Path<String>,
    Parameters(DecisionsRequest { limit }): Parameters<DecisionsRequest>,
) -> Result<Json<Decisions>, ApiError> {
    let limit = limit.map_or(LISTED_MAX, |limit| limit as usize);
    if !(1..=SUSPECTS_MAX).contains(&limit) {
        return Err(malformed(format!("`limit` must be from 1 to {SUSPECTS_MAX}")));
    }
    let turn = Turn::wait(&*service, caller).await?;
    let mut reading = Reading::start(&*service, allowance, &id, None, &turn).await?;
    reading.refuse_ends()?;
    let query = &reading.query;
    let (Observed::Branches { .. }, Grain::Event, Some(span)) =
        (&query.observed, query.grain, query.observed.span())
    else {
        return Err(malformed("this query is not about `branches` at the grain of events"));
    };
    let inspector = turn.inspector(service.clone());
    turn.make(&*service, reading.recording.id, move || {
        let (id, recording) = (reading.recording.id, reading.recording.open()?);
        let mut reader = DecisionReader::new(&recording, span, reading.query.policy, limit)
            .map_err(unreadable)?;
        let span =
            Span { end: span.end.min(recording.facts().instructions).max(span.start), ..span };
        if let Some(reply) = reader.reply() {
            let request = contrail_views::request_of(&recording, reply, Reach::VIEW);
            reader.consider(request.map_err(unreadable)?);
        }
        drop(recording);
        let Inspector { service, user, interest, .. } = &inspector;
        let mut sites = inspector.wait_aside(DecisionSites::find(&**service, user, id, span))?;
        let mut failure = None;
        let mut pc_at =
            |moment| sites.pc_at(moment, interest).map_err(|it| failure = Some(it)).ok();
        let stop = reading.feed(&mut |block: &Block| reader.add_block(block, &mut pc_at))?;
        failure.map_or(Ok(()), Err)?;
        // Its executor is given back before the next is asked for.
        drop(sites);
        let codes = inspect_once(&**service, user, id, LookUpCode(reader.places()));
        let codes = interest.block_on(codes)??.0;
        reader.finish(&reading.recording.open()?, codes, stop != Stop::End).map_err(unreadable)
    })
    .await
}
