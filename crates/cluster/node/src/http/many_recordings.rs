//! The route that searches many recordings.

use std::pin::pin;
use std::time::Duration;

use axum::extract::State;
use axum::http::StatusCode;
use axum::{Extension, Json};
use contrail_api::{
    ApiError, ErrorCode, EventPage, EventSearch, Excerpt, KnownSpan, ManyEventsPage,
    ManyEventsSearch, Newcomer, Present, RecordingFilter, RecordingName, SAVES_WAIT_MAX,
    SAVING_PAUSE_NANOSECONDS_MAX, Token, absent_names, unix_nanoseconds,
};
use contrail_query::Range;
use futures::future::{ready, try_join_all};
use futures::{StreamExt, stream};
use tokio::time::{Instant, sleep};
use utoipa_axum::routes;

use super::audit::AuditNote;
use super::extract::{Caller, Parameters, malformed};
use super::recordings::parse;
use super::{Shared, SharedRoutes, names, views};
use crate::access::{Subject, TRUST_FOR};
use crate::lists::{RunPlace, RunWindow, Runs};
use crate::service::Service;

const PAGES_MAX: u32 = 512;
/// Half of them can have [turns](views::Turn), while the others fetch their manifests.
const SEARCHES_AT_ONCE: usize = 32;
/// No further page is added to a reply that has so many events.
const EVENTS_PER_REPLY: usize = 200;
/// Runs are listed so far beyond those that are searched, so that a short search counts them exactly.
const RUNS_AHEAD: usize = 32;
/// A look takes three small reads of etcd.
const SAVES_POLL_PERIOD: Duration = Duration::from_millis(100);

/// A run that is to be searched.
struct Listed {
    /// Runs are searched in this order.
    place: RunPlace,
    /// Its ID is empty if the run has saved nothing.
    name: RecordingName,
    span: KnownSpan,
}

/// The runs that come next.
struct Listing {
    runs: Vec<Listed>,
    /// Where the others begin, and about how many they are.
    rest: Option<(RunPlace, usize)>,
    /// For the first page: of all runs that may be about to save.
    spans: Vec<KnownSpan>,
    /// When the token could read them.
    read_at: Instant,
}

/// Where a search goes on.
struct Cursor {
    /// When the search began.
    asked_at: u64,
    place: RunPlace,
    instruction: u64,
}

/// One request's part of a search.
struct Search<'a> {
    service: &'a dyn Service,
    token: Token,
    request: ManyEventsSearch,
    filter: RecordingFilter,
    cursor: Cursor,
    pages: usize,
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
    let ManyEventsSearch { names, labels, from, to, pages, .. } = request.clone();
    let filter = RecordingFilter::of_runs(names, labels, from, to).map_err(malformed)?;
    let pages = Some(pages.unwrap_or(1)).filter(|pages| (1..=PAGES_MAX).contains(pages));
    let pages = pages.ok_or_else(|| malformed(format!("`pages` may be from 1 to {PAGES_MAX}")))?;
    let first = Cursor { asked_at: unix_nanoseconds(), place: RunPlace::default(), instruction: 0 };
    let cursor = request.start.as_deref().map_or(Ok(first), parse_cursor)?;
    let (service, pages) = (&*service, pages as usize);
    let mut search = Search { service, token, request, filter, cursor, pages };
    let mut listing = match search.request.start {
        Some(_) => search.list(None).await?,
        None => search.begin().await?,
    };
    while let Some((place, _)) = listing.rest.take_if(|_| listing.runs.is_empty()) {
        search.cursor = Cursor { place, instruction: 0, ..search.cursor };
        listing = search.list(None).await?;
    }
    let Some(first) = listing.runs.first() else { return Ok(Json::default()) };
    if let Ok(id) = first.name.id.parse() {
        audit.name(service, Subject::Recording(id)).await?;
    }
    let mut pages = search.pages_of(&listing).await?;
    let following = pages.split_off(1);
    let read = following.iter().filter_map(|page| page.recording.as_ref()?.id.parse().ok());
    try_join_all(read.map(|id| audit.add_read_of(service, id, None, StatusCode::OK))).await?;
    Ok(Json(ManyEventsPage { following, ..pages.remove(0) }))
}

impl Search<'_> {
    /// Waits for the live runs to save the present.
    async fn begin(&mut self) -> Result<Listing, ApiError> {
        let (deadline, asked_at) = (Instant::now() + SAVES_WAIT_MAX, self.cursor.asked_at);
        let heard_since = Some(asked_at.saturating_sub(SAVING_PAUSE_NANOSECONDS_MAX));
        let mut listing = self.list(heard_since).await?;
        let present = Present::new(asked_at, &listing.spans);
        while present.must_wait_for(&listing.spans, self.filter.times().last)
            && Instant::now() < deadline
        {
            sleep(SAVES_POLL_PERIOD).await;
            listing = self.list(heard_since).await?;
        }
        self.cursor.asked_at = present.time_for(&listing.spans);
        if let Some(expected) = &self.request.expect {
            check_expected(expected, &self.list_in(RunWindow::all(&self.filter)).await?.runs)?;
        }
        Ok(listing)
    }

    async fn list(&self, heard_since: Option<u64>) -> Result<Listing, ApiError> {
        let (first, most) = (self.cursor.place.clone(), self.pages + RUNS_AHEAD);
        self.list_in(RunWindow { filter: &self.filter, first, most, heard_since }).await
    }

    async fn list_in(&self, window: RunWindow<'_>) -> Result<Listing, ApiError> {
        let read_at = Instant::now();
        let (Runs { claims, next, beyond }, newcomers) =
            names::runs(self.service, &self.token, &window).await?;
        if window.first == RunPlace::default() {
            self.filter.check_unit(&claims).map_err(malformed)?;
        }
        let mut runs = Vec::new();
        for (claim, span) in self.filter.runs_among(claims) {
            let name = (&claim).into();
            runs.push(Listed { place: (claim.started(), claim.claim), name, span });
        }
        let mut distant = beyond;
        let is_distant = |place: &RunPlace| next.as_ref().is_some_and(|next| place >= next);
        for newcomer in newcomers.iter().filter(|it| self.filter.fits_newcomer(it)) {
            let (place, span) = (
                (newcomer.started.0, newcomer.claim.clone()),
                KnownSpan::of_newcomer(newcomer.times()),
            );
            distant += usize::from(is_distant(&place));
            runs.push(Listed { place, name: newcomer.into(), span });
        }
        let spans = runs.iter().map(|run| run.span).collect();
        runs.retain(|run| run.place >= window.first && !is_distant(&run.place));
        runs.sort_by(|one, other| one.place.cmp(&other.place));
        Ok(Listing { runs, rest: next.map(|place| (place, distant)), spans, read_at })
    }

    /// Gives at least the first.
    async fn pages_of(&self, listing: &Listing) -> Result<Vec<ManyEventsPage>, ApiError> {
        let numbers = stream::iter(0..listing.runs.len().min(self.pages));
        let numbers =
            numbers.take_while(|&it| ready(it == 0 || listing.read_at.elapsed() < TRUST_FOR));
        let mut made = pin!(numbers.map(|it| self.page(listing, it)).buffered(SEARCHES_AT_ONCE));
        let (mut pages, mut events) = (Vec::new(), 0);
        while let Some(outcome) = made.next().await {
            // The next request begins with a run that has failed, and so tells of that.
            if outcome.is_err() && !pages.is_empty() {
                break;
            }
            let (page, is_whole) = outcome?;
            events += page.events.len() + page.earlier_parts.len();
            pages.push(page);
            if !is_whole || events >= EVENTS_PER_REPLY {
                break;
            }
        }
        Ok(pages)
    }

    /// Also says whether the page is its run's last.
    async fn page(
        &self,
        Listing { runs, rest, .. }: &Listing,
        number: usize,
    ) -> Result<(ManyEventsPage, bool), ApiError> {
        let (run, later, asked_at) = (&runs[number], &runs[number + 1..], self.cursor.asked_at);
        let cursor = |(started, claim): &RunPlace, instruction| {
            format!("{asked_at}.{started:020}-{claim}.{instruction}")
        };
        let times = Range { last: self.filter.times().last.min(asked_at), ..self.filter.times() };
        let next_place = later.first().map(|run| &run.place).or(rest.as_ref().map(|it| &it.0));
        let (found, failure) = match self.search(run).await {
            Ok(page) => (page, None),
            Err(error) if is_of_one_recording(&error) => (EventPage::default(), Some(error)),
            Err(error) => return Err(error),
        };
        let named = |events: Vec<Excerpt>| events.into_iter().map(|it| it.of(&run.name)).collect();
        let next = found.next.map(|instruction| cursor(&run.place, instruction.0));
        let page = ManyEventsPage {
            recording: Some(run.name.clone()),
            events: named(found.events),
            earlier_parts: named(found.earlier_parts),
            unknown_peers: found.unknown_peers,
            failure,
            gaps: run.span.gaps_in(times),
            recordings_left: (later.len() + rest.as_ref().map_or(0, |it| it.1)) as u32,
            next: next.or(next_place.map(|place| cursor(place, 0))),
            following: Vec::new(),
        };
        Ok((page, found.next.is_none()))
    }

    async fn search(&self, run: &Listed) -> Result<EventPage, ApiError> {
        if run.name.id.is_empty() {
            return Err(ApiError::new(ErrorCode::UnknownRecording, Newcomer::problem_and_remedy()));
        }
        let instruction = if run.place == self.cursor.place { self.cursor.instruction } else { 0 };
        let search = EventSearch { start: Some(instruction.into()), ..self.request.clone().into() };
        let (caller, id) = (Caller(self.token.clone()), &run.name.id);
        self.service.prefetch(parse("recording ID", id)?).await;
        let search = views::OpenSearch::begin(self.service, caller, id, search).await?;
        let page = search.page(self.service).await?;
        // This also keeps a fresh length from being dropped, which only one with events needs.
        if !page.events.is_empty() {
            let subject = Subject::Recording(parse("recording ID", id)?);
            self.service.authorize(&self.token, subject).await?;
        }
        Ok(page)
    }
}

fn check_expected(expected: &str, runs: &[Listed]) -> Result<(), ApiError> {
    let listed = Vec::from_iter(runs.iter().map(|run| run.name.name.clone()));
    let expected = expected.split(',').map(str::trim).filter(|name| !name.is_empty());
    let absent = absent_names(expected, &listed);
    if absent.is_empty() {
        return Ok(());
    }
    let reason = format!(
        "these expected recordings were not found among those that match: {}",
        absent.join(", ")
    );
    Err(ApiError::new(ErrorCode::UnknownRecording, reason))
}

fn parse_cursor(cursor: &str) -> Result<Cursor, ApiError> {
    let parse = || {
        let (asked_at, rest) = cursor.split_once('.')?;
        let (place, instruction) = rest.rsplit_once('.')?;
        let (started, claim) = place.split_once('-')?;
        Some(Cursor {
            asked_at: asked_at.parse().ok()?,
            place: (started.parse().ok()?, claim.into()),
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
