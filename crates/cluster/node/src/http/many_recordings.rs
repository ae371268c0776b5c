//! The route that searches many recordings, one after another.

use axum::extract::State;
use axum::{Extension, Json};
use contrail_api::{
    ApiError, ErrorCode, EventPage, EventSearch, Excerpt, KnownSpan, ManyEventsPage,
    ManyEventsSearch, Newcomer, Present, RecordingFilter, RecordingList, RecordingName,
    SAVES_POLL_PERIOD, SAVES_WAIT_MAX, absent_names, unix_nanoseconds,
};
use contrail_query::Range;
use utoipa_axum::routes;

use super::audit::AuditNote;
use super::extract::{Caller, Parameters, malformed};
use super::recordings::parse;
use super::{Shared, SharedRoutes, names, views};
use crate::access::Subject;

/// A run that is to be searched.
struct Listed {
    /// Runs are searched in this order. It stays as it is while a run saves, grows and expires.
    place: String,
    /// Its ID is empty if the run has saved nothing.
    name: RecordingName,
    span: KnownSpan,
}

/// Where a search goes on.
struct Cursor<'a> {
    /// When the search began.
    asked_at: u64,
    place: &'a str,
    instruction: u64,
}

pub(super) fn routes() -> SharedRoutes {
    SharedRoutes::new().routes(routes!(search_many_recordings))
}

/// Finds events in every recording that the caller may read and that fits. Each page is about one
/// recording. Nothing is known to be absent until a page has no `next`, and none has had a `failure`,
/// an `expired_before` or an `unsaved_after`. That covers only the recordings that the pages name.
/// The first page waits up to 10 s for live runs to save.
#[utoipa::path(get, path = "/v1/events", tag = "views", params(ManyEventsSearch),
    responses((status = OK, body = ManyEventsPage), (status = "default", body = ApiError)))]
async fn search_many_recordings(
    State(service): Shared,
    Caller(token): Caller,
    Extension(audit): Extension<AuditNote>,
    Parameters(request): Parameters<ManyEventsSearch>,
) -> Result<Json<ManyEventsPage>, ApiError> {
    let ManyEventsSearch { names, labels, expect, from, to, start, .. } = request.clone();
    let filter = RecordingFilter::of_runs(names, labels, from, to).map_err(malformed)?;
    let first_page = Cursor { asked_at: unix_nanoseconds(), place: "", instruction: 0 };
    let Cursor { asked_at, place, instruction } =
        start.as_deref().map_or(Ok(first_page), parse_cursor)?;
    let (deadline, mut present) = (tokio::time::Instant::now() + SAVES_WAIT_MAX, None);
    let (runs, asked_at) = loop {
        let runs = runs_among(names::readable(&*service, &token).await?, &filter)?;
        if start.is_some() {
            break (runs, asked_at);
        }
        let spans = Vec::from_iter(runs.iter().map(|run| run.span));
        let present = present.get_or_insert_with(|| Present::new(asked_at, &spans));
        if !present.must_wait_for(&spans, filter.times().last)
            || tokio::time::Instant::now() >= deadline
        {
            break (runs, present.time_for(&spans));
        }
        tokio::time::sleep(SAVES_POLL_PERIOD).await;
    };
    if let Some(expected) = expect.filter(|_| start.is_none()) {
        check_expected(&expected, &runs)?;
    }
    let times = Range { last: filter.times().last.min(asked_at), ..filter.times() };
    let runs = &runs[runs.partition_point(|run| *run.place < *place)..];
    let Some((run, later)) = runs.split_first() else { return Ok(Json::default()) };
    let cursor = |run: &Listed, instruction| format!("{asked_at}.{}.{instruction}", run.place);
    let (claim, last_page) = (
        &run.name,
        ManyEventsPage {
            recording: Some(run.name.clone()),
            gaps: run.span.gaps_in(times),
            recordings_left: later.len() as u32,
            next: later.first().map(|run| cursor(run, 0)),
            ..ManyEventsPage::default()
        },
    );
    if claim.id.is_empty() {
        let failure =
            Some(ApiError::new(ErrorCode::UnknownRecording, Newcomer::problem_and_remedy()));
        return Ok(Json(ManyEventsPage { failure, ..last_page }));
    }

    let subject = Subject::Recording(parse("recording ID", &claim.id)?);
    audit.name(&*service, subject).await?;
    let instruction = if run.place == place { instruction } else { 0 };
    let search = EventSearch { start: Some(instruction.into()), ..request.into() };
    let search = async {
        service.authorize(&token, subject).await?;
        views::search_one_recording(&*service, Caller(token.clone()), &claim.id, search).await
    };
    let (EventPage { events, earlier_parts, unknown_peers, next, .. }, failure) = match search.await
    {
        Ok(Json(page)) => (page, None),
        Err(error) if is_of_one_recording(&error) => (EventPage::default(), Some(error)),
        Err(error) => return Err(error),
    };
    let named = |events: Vec<Excerpt>| events.into_iter().map(|it| it.of(claim)).collect();
    Ok(Json(ManyEventsPage {
        events: named(events),
        earlier_parts: named(earlier_parts),
        unknown_peers,
        failure,
        next: next.map(|instruction| cursor(run, instruction.0)).or(last_page.next),
        ..last_page
    }))
}

fn runs_among(list: RecordingList, filter: &RecordingFilter) -> Result<Vec<Listed>, ApiError> {
    filter.check_unit(&list.recordings).map_err(malformed)?;
    let place = |started: u64, claim: &str| format!("{started:020}-{claim}");
    let mut runs = Vec::new();
    for (claim, span) in filter.runs_among(list.recordings) {
        runs.push(Listed {
            place: place(claim.started(), &claim.claim),
            name: (&claim).into(),
            span,
        });
    }
    for newcomer in list.newcomers.iter().filter(|it| filter.fits_newcomer(it)) {
        let (name, span) = (newcomer.into(), KnownSpan::of_newcomer(newcomer.times()));
        runs.push(Listed { place: place(newcomer.started.0, &newcomer.claim), name, span });
    }
    runs.sort_by(|one, other| one.place.cmp(&other.place));
    Ok(runs)
}

fn check_expected(expected: &str, runs: &[Listed]) -> Result<(), ApiError> {
    let listed = Vec::from_iter(runs.iter().map(|run| run.name.name.clone()));
    let expected = expected.split(',').map(str::trim).filter(|name| !name.is_empty());
    let absent = absent_names(expected, &listed);
    if absent.is_empty() {
        return Ok(());
    }
    let reason = format!(
        "these are expected, but are not among the recordings that fit: {}",
        absent.join(", ")
    );
    Err(ApiError::new(ErrorCode::UnknownRecording, reason))
}

fn parse_cursor(cursor: &str) -> Result<Cursor<'_>, ApiError> {
    let parse = || {
        let (asked_at, rest) = cursor.split_once('.')?;
        let (place, instruction) = rest.rsplit_once('.')?;
        Some(Cursor {
            asked_at: asked_at.parse().ok()?,
            place,
            instruction: instruction.parse().ok()?,
        })
    };
    parse().ok_or_else(|| malformed("`start` must be the `next` of an earlier page"))
}

/// Asking again would not help, and the other recordings can still be searched.
fn is_of_one_recording(error: &ApiError) -> bool {
    matches!(
        error.code,
        ErrorCode::BadRecording | ErrorCode::UnknownRecording | ErrorCode::Forbidden
    )
}
