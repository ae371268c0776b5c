//! Routes that show a recording and an answer a little at a time, for the web page.
//!
//! A view has its recording open only while it reads that, and never while it waits for an executor
//! or for rows. Such a wait can take minutes, and may be for work that needs the recording's room.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::extract::State;
use axum::{Extension, Json};
use contrail_api::{
    AnswerPage, AnswerPageRequest, ApiError, Big, ErrorCode, EventPage, EventSearch, EventSide,
    Excerpt, ExcerptRequest, KeptFrom, Note, Picture, PictureRequest, QueryState, SinkRange,
    Timeline, TimelineRequest, Token, Window, WindowRequest, times_between,
};
use contrail_engine::Engine;
use contrail_machine::{EventNumber, Time};
use contrail_peers::Piece;
use contrail_query::{Grain, Observed, Query, Range};
use contrail_recording::{Matching, Needle, Recording, RecordingId, Side};
use contrail_views::{AnswerReader, Effort, EventFilter, PageReader, PictureReader, Search, Stop};
use tokio_util::sync::DropGuard;
use utoipa_axum::routes;

use super::admission::Allowance;
use super::extract::{Caller, Parameters, Path, malformed};
use super::names::LaterRuns;
use super::queries::parse_id;
use super::recordings::parse;
use super::times::{times_in, times_of_run};
use super::{Shared, SharedRoutes};
use crate::inspections::refusal;
use crate::interest::Interest;
use crate::quota::{FairPool, Permit, SHARES_PER_VIEW};
use crate::service::{Pieces, Service, unless_deleted, unreadable};
use crate::stored::unavailable;

const SEARCHED_TEXT_BYTES_MAX: usize = 1024;
/// An honest view reads for seconds. A forged index could keep one busy for hours.
const WORKING_TIME_MAX: Duration = Duration::from_secs(120);

/// A search that reads no more than this takes only one share of a view.
const SMALL_SEARCH_BYTES_MAX: u64 = contrail_views::VIEW_BYTES_MAX / SHARES_PER_VIEW / 3;
const EVENT_BYTES: u64 = size_of::<contrail_machine::Event>() as u64;

/// The right to make one view. Take it before opening the recording, so that requests which are only
/// waiting hold none.
pub(super) struct Turn {
    slot: Arc<Mutex<Permit>>,
    token: Token,
    interest: Interest,
    request: DropGuard,
}

/// A search of one recording that has its turn.
pub(super) struct OpenSearch {
    turn: Turn,
    recording: Recording,
    search: Search,
}

/// For a view whose thread needs an executor.
pub(super) struct Inspector {
    pub(super) service: Arc<dyn Service>,
    pub(super) user: String,
    pub(super) interest: Interest,
    slot: Arc<Mutex<Permit>>,
}

/// A recording that a view has been allowed to open, and has closed again.
#[derive(Clone)]
pub(super) struct Closed {
    pub(super) id: RecordingId,
    engine: Engine,
    interest: Interest,
}

/// An answer, from some row on, and what is needed to tell it in events.
pub(super) struct Reading {
    pub(super) recording: Closed,
    pub(super) query: Query,
    pieces: Pieces,
    is_running: bool,
    interest: Interest,
}

pub(super) fn routes() -> SharedRoutes {
    SharedRoutes::new()
        .routes(routes!(timeline))
        .routes(routes!(window))
        .routes(routes!(search_events))
        .routes(routes!(read_event))
        .routes(routes!(answer_page))
        .routes(routes!(answer_picture))
}

/// Counts a recording's events over time.
#[utoipa::path(get, path = "/v1/recordings/{id}/timeline", tag = "views",
    params(("id" = String, Path), TimelineRequest),
    responses((status = OK, body = Timeline), (status = "default", body = ApiError)))]
async fn timeline(
    State(service): Shared,
    caller: Caller,
    Path(id): Path<String>,
    Parameters(TimelineRequest { from, to }): Parameters<TimelineRequest>,
) -> Result<Json<Timeline>, ApiError> {
    let turn = Turn::wait(&*service, caller).await?;
    let recording = turn.open(&*service, &id).await?;
    let run = times_of_run(&recording).await?;
    let times = times_between(from.or(Some(run.first.into())), to.or(Some(run.last.into())), run);
    let times = times.map_err(malformed)?;
    turn.make(&*service, recording.id(), move || {
        contrail_views::timeline(&recording, times).map_err(unreadable)
    })
    .await
}

/// Says which nanoseconds and which instructions of a run lie between two times.
#[utoipa::path(get, path = "/v1/recordings/{id}/window", tag = "views",
    params(("id" = String, Path), WindowRequest),
    responses((status = OK, body = Window), (status = "default", body = ApiError)))]
async fn window(
    State(service): Shared,
    caller: Caller,
    Path(id): Path<String>,
    Parameters(WindowRequest { from, to }): Parameters<WindowRequest>,
) -> Result<Json<Window>, ApiError> {
    let turn = Turn::wait(&*service, caller).await?;
    let recording = turn.open(&*service, &id).await?;
    let times = times_in(&recording, from, to).await?;
    turn.make(&*service, recording.id(), move || {
        let done_by = |time| contrail_views::moment_of(&recording, Time(time)).map_err(unreadable);
        let first = times.first.checked_sub(1).map(done_by).transpose()?.unwrap_or_default();
        Ok(Window {
            kept_from: KeptFrom::of(recording.start()),
            from: from.map(|_| Big(times.first)),
            to: to.map(|_| Big(times.last)),
            first_instruction: Big(first.0),
            last_instruction: Big(done_by(times.last)?.0),
        })
    })
    .await
}

/// Finds events by content, time and channel.
#[utoipa::path(get, path = "/v1/recordings/{id}/events", tag = "views",
    params(("id" = String, Path), EventSearch),
    responses((status = OK, body = EventPage), (status = "default", body = ApiError)))]
async fn search_events(
    State(service): Shared,
    caller: Caller,
    Extension(LaterRuns(later_runs)): Extension<LaterRuns>,
    Path(id): Path<String>,
    Parameters(request): Parameters<EventSearch>,
) -> Result<Json<EventPage>, ApiError> {
    let token = caller.0.clone();
    let open = OpenSearch::begin(&*service, caller, &id, request).await?;
    let gaps = super::times::gaps_in(&*service, &token, &open.recording, open.search.times).await?;
    let gaps = gaps.with_later_runs(later_runs, open.search.times);
    let page = open.page(&*service).await?;
    let unsaved_after = gaps.unsaved_after.filter(|_| page.next.is_none());
    Ok(Json(EventPage { expired_before: gaps.expired_before, unsaved_after, ..page }))
}

impl OpenSearch {
    /// The caller's access must have been checked.
    pub(super) async fn begin(
        service: &dyn Service,
        caller: Caller,
        id: &str,
        request: EventSearch,
    ) -> Result<OpenSearch, ApiError> {
        let EventSearch { side, from, to, first_channel, last_channel, start, .. } = request;
        let matching = Matching {
            ignores_case: request.ignore_case == Some(true),
            whole_words: request.whole_word == Some(true),
        };
        let channels = channels(first_channel.unwrap_or(0), last_channel.unwrap_or(u32::MAX))?;
        let views = &service.quotas().views;
        // An expression's own tables can take megabytes.
        let shares = if request.matches.is_some() { SHARES_PER_VIEW } else { 1 };
        let mut filter = event_filter(request.contains, request.matches, matching, request.peer)?;
        let mut turn = Turn::wait_in(views, shares, Caller(caller.0.clone())).await?;
        let mut recording = turn.open(service, id).await?;
        let times = times_in(&recording, from, to).await?;
        let times = contrail_api::with_clock_lead(times, recording.facts().clock_lead);
        // The peer of an event may be named anywhere before it.
        let read = if filter.peers.is_some() { Range { first: 0, ..times } } else { times };
        if shares < SHARES_PER_VIEW && bytes_within(&recording, read) > SMALL_SEARCH_BYTES_MAX {
            drop((turn, recording));
            turn = Turn::wait(service, caller).await?;
            recording = turn.open(service, id).await?;
        }
        if matching.whole_words {
            filter.needle.use_filters(service.engine().word_filters(recording.id()).await);
        }
        let sides = side.map_or(vec![Side::Inputs, Side::Outputs], |side| vec![side_of(side)]);
        let search = Search { sides, times, channels, filter, start: start.unwrap_or_default().0 };
        Ok(OpenSearch { turn, recording, search })
    }

    /// It says nothing of the times that the recording lacks.
    pub(super) async fn page(self, service: &dyn Service) -> Result<EventPage, ApiError> {
        let (id, OpenSearch { turn, recording, search }) = (self.recording.id(), self);
        let find = move || contrail_views::search(&recording, &search).map_err(unreadable);
        Ok(turn.make(service, id, find).await?.0)
    }
}

/// Of the blocks of the index that have events in these `times`, with those events' bytes.
fn bytes_within(recording: &Recording, times: Range) -> u64 {
    let blocks = [Side::Inputs, Side::Outputs].into_iter().flat_map(|it| recording.outlines(it));
    let span = |range: Range| range.last.saturating_sub(range.first).saturating_add(1);
    let bytes = blocks.filter(|block| block.times.overlaps(times)).map(|block| {
        span(block.numbers).saturating_mul(EVENT_BYTES).saturating_add(span(block.positions))
    });
    bytes.fold(0, u64::saturating_add)
}

/// Reads one event, or up to 8 KiB of it.
#[utoipa::path(get, path = "/v1/recordings/{id}/events/{side}/{number}", tag = "views",
    params(("id" = String, Path), ("side" = EventSide, Path), ("number" = Big, Path), ExcerptRequest),
    responses((status = OK, body = Excerpt), (status = "default", body = ApiError)))]
async fn read_event(
    State(service): Shared,
    caller: Caller,
    Path((id, side, number)): Path<(String, EventSide, u64)>,
    Parameters(ExcerptRequest { offset }): Parameters<ExcerptRequest>,
) -> Result<Json<Excerpt>, ApiError> {
    let turn = Turn::wait(&*service, caller).await?;
    let (recording, side) = (turn.open(&*service, &id).await?, side_of(side));
    turn.make(&*service, recording.id(), move || {
        let found =
            contrail_views::event(&recording, side, EventNumber(number), offset.unwrap_or(0));
        found.map_err(unreadable)?.ok_or_else(|| unknown_event(&recording, side, number))
    })
    .await
}

pub(super) fn unknown_event(recording: &Recording, side: Side, number: u64) -> ApiError {
    let expiry = recording.start().expiry_of(side, number);
    ApiError::new(ErrorCode::UnknownEvent, expiry.unwrap_or(format!("there is no {side} {number}")))
}

/// A page of an answer, told in events. A running query gives the rows that are final so far.
#[utoipa::path(get, path = "/v1/queries/{id}/page", tag = "views",
    params(("id" = String, Path), AnswerPageRequest),
    responses((status = OK, body = AnswerPage), (status = "default", body = ApiError)))]
async fn answer_page(
    State(service): Shared,
    caller: Caller,
    allowance: Allowance,
    Path(id): Path<String>,
    Parameters(request): Parameters<AnswerPageRequest>,
) -> Result<Json<AnswerPage>, ApiError> {
    let turn = Turn::wait(&*service, caller).await?;
    let mut reading = Reading::start(&*service, allowance, &id, request.first_sink, &turn).await?;
    turn.make(&*service, reading.recording.id, move || {
        reading.refuse_ends()?;
        let first_source = request.first_source.unwrap_or_default().0;
        let awaited_source = request.drawing_on.map(|source| source.0);
        let mut reader = PageReader::new(reading.grain_of_outputs()?, awaited_source, first_source);
        let stop = reading.feed(&mut reader)?;
        reader.finish(&reading.recording.open()?, reading.query.policy, stop).map_err(unreadable)
    })
    .await
}

/// Counts the events of an answer by time and channel.
#[utoipa::path(get, path = "/v1/queries/{id}/picture", tag = "views",
    params(("id" = String, Path), PictureRequest),
    responses((status = OK, body = Picture), (status = "default", body = ApiError)))]
async fn answer_picture(
    State(service): Shared,
    caller: Caller,
    allowance: Allowance,
    Path(id): Path<String>,
    Parameters(PictureRequest { first_sink }): Parameters<PictureRequest>,
) -> Result<Json<Picture>, ApiError> {
    let turn = Turn::wait(&*service, caller).await?;
    let mut reading = Reading::start(&*service, allowance, &id, first_sink, &turn).await?;
    turn.make(&*service, reading.recording.id, move || {
        let (mut reader, grain) = (PictureReader::of(&reading.query), reading.grain_of_outputs()?);
        let stop = reading.feed(&mut reader)?;
        reader
            .finish(
                &reading.recording.open()?,
                reading.query.policy,
                grain,
                first_sink.unwrap_or_default().0,
                stop,
            )
            .map_err(unreadable)
    })
    .await
}

impl Reading {
    /// Views that are only waiting must not use up the streams that queries' clients need.
    pub(super) async fn start(
        service: &dyn Service,
        allowance: Allowance,
        id: &str,
        first_sink: Option<Big>,
        turn: &Turn,
    ) -> Result<Reading, ApiError> {
        let id = parse_id(id)?;
        super::flows::refuse_a_flow(service, id).await?;
        let memory = service.quotas().open_stream(&turn.token.user)?;
        let status = service.status(id).await?;
        let after = first_sink.and_then(|first| first.0.checked_sub(1)).map(Big);
        let range = SinkRange { after, through: None };
        Ok(Reading {
            recording: turn.open_and_close(service, &status.recording).await?,
            query: status.query.parse().map_err(malformed)?,
            pieces: service.results(&turn.token, allowance.recording, id, range, memory).await?,
            is_running: status.state == QueryState::Running,
            interest: turn.interest.clone(),
        })
    }

    pub(super) fn refuse_ends(&self) -> Result<(), ApiError> {
        let advice = "this query asks only for its `ends`; ask for its `events` or its `picture`";
        if self.query.ends { Err(malformed(advice)) } else { Ok(()) }
    }

    fn grain_of_outputs(&self) -> Result<Grain, ApiError> {
        match self.query.observed {
            Observed::Outputs => Ok(self.query.grain),
            _ => Err(malformed(
                "this query's sinks are not outputs; ask for its `events` or `decisions`",
            )),
        }
    }

    /// Blocks. A running query sends its progress a few times a second, so a note with no rows
    /// since the one before shows that there are no more yet.
    pub(super) fn feed(&mut self, reader: &mut impl AnswerReader) -> Result<Stop, ApiError> {
        let (mut is_flowing, mut effort) = (false, Effort::default());
        loop {
            match self.interest.block_on(self.pieces.next())? {
                Piece::Rows(block) => {
                    is_flowing = true;
                    if !effort.feed(reader, &block).map_err(unavailable)? {
                        return Ok(Stop::Full);
                    }
                }
                Piece::Note(Note::Progress(_)) => {
                    if !std::mem::take(&mut is_flowing) && self.is_running {
                        return Ok(Stop::CaughtUp);
                    }
                }
                Piece::AllRows(_) | Piece::Note(Note::End(_)) => return Ok(Stop::End),
                Piece::Note(Note::Error(error)) => return Err(error),
            }
        }
    }
}

impl Closed {
    /// Blocks, and waits for room.
    pub(super) fn open(&self) -> Result<Recording, ApiError> {
        let recording = self.interest.block_on(self.engine.open(self.id))?.map_err(refusal)?;
        Ok(self.interest.limit(recording))
    }
}

impl Turn {
    pub(super) async fn wait(service: &dyn Service, caller: Caller) -> Result<Turn, ApiError> {
        Turn::wait_in(&service.quotas().views, SHARES_PER_VIEW, caller).await
    }

    /// For a view that only waits for a replay, which may take minutes. It holds up no other view meanwhile.
    pub(super) async fn wait_to_inspect(
        service: &dyn Service,
        caller: Caller,
    ) -> Result<Turn, ApiError> {
        Turn::wait_in(&service.quotas().inspections, 1, caller).await
    }

    pub(super) fn user(&self) -> &str {
        &self.token.user
    }

    pub(super) fn inspector(&self, service: Arc<dyn Service>) -> Inspector {
        let (user, interest) = (self.token.user.clone(), self.interest.clone());
        Inspector { service, user, interest, slot: self.slot.clone() }
    }

    async fn wait_in(
        pool: &FairPool,
        shares: u64,
        Caller(token): Caller,
    ) -> Result<Turn, ApiError> {
        let slot = take_slot(pool, shares, &token.user).await?;
        let (interest, request) = Interest::new();
        Ok(Turn { slot: Arc::new(slot.into()), token, interest, request })
    }

    /// It can be read only for as long as the request lasts.
    pub(super) async fn open(
        &self,
        service: &dyn Service,
        id: &str,
    ) -> Result<Recording, ApiError> {
        Ok(self.interest.limit(service.open(&self.token.user, parse("recording ID", id)?).await?))
    }

    /// For a view that has waits. It is refused here if there is no room, before it has done any work.
    pub(super) async fn open_and_close(
        &self,
        service: &dyn Service,
        id: &str,
    ) -> Result<Closed, ApiError> {
        let (id, interest) = (self.open(service, id).await?.id(), self.interest.clone());
        Ok(Closed { id, engine: service.engine().for_user(self.user()), interest })
    }

    /// If the client goes away, the thread keeps the turn until its next read or wait, which fails.
    pub(super) async fn make<T: Send + 'static>(
        self,
        service: &dyn Service,
        recording: RecordingId,
        view: impl FnOnce() -> Result<T, ApiError> + Send + 'static,
    ) -> Result<Json<T>, ApiError> {
        let Turn { slot, request: _request, interest, .. } = self;
        let made = tokio::select! {
            made = tokio::task::spawn_blocking(move || (view(), drop(slot)).0) => made,
            () = interest.has_worked_for(WORKING_TIME_MAX) => {
                let seconds = WORKING_TIME_MAX.as_secs();
                return Err(unavailable(format!("a view may read its recording for {seconds} s")));
            }
        };
        let made = made.map_err(|error| ApiError::new(ErrorCode::Internal, error))?;
        unless_deleted(service, recording, made).await.map(Json)
    }
}

impl Inspector {
    /// Blocks, and lets another view have the turn meanwhile. So the caller must hold little memory.
    pub(super) fn wait_aside<T>(
        &self,
        replay: impl Future<Output = Result<T, ApiError>>,
    ) -> Result<T, ApiError> {
        let (quotas, user) = (self.service.quotas(), &self.user);
        let move_to = async |pool, shares| {
            take_slot(pool, shares, user).await.map(|slot| *self.slot.lock().unwrap() = slot)
        };
        self.interest.block_on(async {
            move_to(&quotas.inspections, 1).await?;
            let found = replay.await?;
            move_to(&quotas.views, SHARES_PER_VIEW).await.map(|()| found)
        })?
    }
}

async fn take_slot(pool: &FairPool, shares: u64, user: &str) -> Result<Permit, ApiError> {
    let slot = pool.empty_permit(user);
    slot.resize(shares).await.map_err(|refusal| ApiError::busy(refusal, 1))?;
    Ok(slot)
}

/// From the parameters that every search of events has.
pub(super) fn event_filter(
    contains: Option<String>,
    matches: Option<String>,
    matching: Matching,
    peer: Option<String>,
) -> Result<EventFilter, ApiError> {
    let text = hex::decode(contains.unwrap_or_default()).ok();
    let text = text.filter(|text| text.len() <= SEARCHED_TEXT_BYTES_MAX).ok_or_else(|| {
        malformed(format!("`contains` takes up to {SEARCHED_TEXT_BYTES_MAX} bytes, in hex"))
    })?;
    let needle = Needle::new(text, matches.as_deref(), matching);
    let peers = peer.map(|peer| peer.parse()).transpose().map_err(malformed)?;
    Ok(EventFilter { needle: needle.map_err(malformed)?, peers })
}

fn channels(first: u32, last: u32) -> Result<Range, ApiError> {
    let backward = || malformed(format!("the first channel, {first}, is after the last, {last}"));
    (first <= last).then_some(Range { first: first.into(), last: last.into() }).ok_or_else(backward)
}

pub(super) fn side_of(side: EventSide) -> Side {
    match side {
        EventSide::Input => Side::Inputs,
        EventSide::Output => Side::Outputs,
    }
}
