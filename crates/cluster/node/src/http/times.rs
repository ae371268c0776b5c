//! Times in requests, which may be written as people write them.

use contrail_api::{
    ApiError, Big, ErrorCode, KnownSpan, Lifetime, Moment, SavedRecording, Spec, Token,
    times_between,
};
use contrail_query::{Query, Range};
use contrail_recording::{Ending, Recording, RecordingId};
use serde_json::Value;

use super::extract::malformed;
use crate::service::{Service, unreadable};

/// From the time of the run's first event to that of its last.
pub(super) async fn times_of_run(recording: &Recording) -> Result<Range, ApiError> {
    let (first, last) = recording.time_span().await.map_err(unreadable)?.unwrap_or_default();
    Ok(Range { first: first.0, last: last.0 })
}

/// From the start of `from` to the end of `to`. A bound that is absent leaves nothing out.
pub(super) async fn times_in(
    recording: &Recording,
    from: Option<Moment>,
    to: Option<Moment>,
) -> Result<Range, ApiError> {
    let run = if from.or(to).is_some() { times_of_run(recording).await? } else { Range::ALL };
    times_between(from, to, run).map_err(malformed)
}

/// Fails if the recording does not show what the machine held at `time`.
pub(super) async fn check_instant(
    service: &dyn Service,
    token: &Token,
    recording: &Recording,
    time: u64,
) -> Result<(), ApiError> {
    let span = known_span(service, token, recording).await?;
    span.check_instant(time).map_err(|reason| ApiError::new(ErrorCode::InvalidQuery, reason))
}

/// Set if the recording lacks the end of these `times`.
pub(super) async fn unsaved_after(
    service: &dyn Service,
    token: &Token,
    recording: &Recording,
    times: Range,
) -> Result<Option<Big>, ApiError> {
    if recording.facts().end != Ending::CutShort {
        return Ok(None);
    }
    let mut span =
        KnownSpan::of_recording(recording, Lifetime::default()).await.map_err(unreadable)?;
    // Only the catalog knows whether the run has been idle since its last event.
    if (span.events.last..u64::MAX).contains(&times.last) {
        span = known_span(service, token, recording).await?;
    }
    Ok(span.gaps_in(times).unsaved_after)
}

async fn known_span(
    service: &dyn Service,
    token: &Token,
    recording: &Recording,
) -> Result<KnownSpan, ApiError> {
    let claims = match recording.facts().end {
        Ending::CutShort => super::names::readable(service, token).await?.recordings,
        _ => Vec::new(),
    };
    let lifetime = SavedRecording::lifetime_of(&recording.id().to_string(), &claims);
    KnownSpan::of_recording(recording, lifetime).await.map_err(unreadable)
}

/// Reads a query in whose terms each end of a `time` may be a [`Moment`].
pub(super) async fn parse_query(
    service: &dyn Service,
    token: &Token,
    recording: RecordingId,
    spec: &Spec,
) -> Result<Query, ApiError> {
    let refusal = match spec.parse() {
        Ok(query) => return Ok(query),
        Err(refusal) => invalid(refusal),
    };
    let mut query = serde_json::to_value(spec).map_err(invalid)?;
    let written = Vec::from_iter(written_times(&mut query));
    if written.is_empty() {
        return Err(refusal);
    }
    let described = service.describe(token, recording).await?;
    let [first, last] =
        [described.first_time, described.last_time].map(|time| time.unwrap_or_default().0);
    for (place, bound) in written {
        let moment: Moment = serde_json::from_value(bound.take()).map_err(invalid)?;
        let times = moment.in_run(Range { first, last }).map_err(invalid)?;
        *bound = if place == 0 { times.first } else { times.last }.into();
    }
    Spec::parse_text(&query.to_string()).map_err(invalid)
}

/// Each end of a term's `time` that is text and not a number, with its place in its pair.
fn written_times(query: &mut Value) -> impl Iterator<Item = (usize, &mut Value)> {
    let is_written = |text: &str| !text.bytes().all(|byte| byte.is_ascii_digit());
    let selectors = query.as_object_mut().into_iter().flat_map(|keys| keys.values_mut());
    let terms = selectors.filter_map(Value::as_array_mut).flatten();
    terms
        .filter_map(|term| term.get_mut("time")?.as_array_mut())
        .flat_map(|pair| pair.iter_mut().enumerate())
        .filter(move |(_, bound)| bound.as_str().is_some_and(is_written))
}

fn invalid(error: impl std::fmt::Display) -> ApiError {
    ApiError::new(ErrorCode::InvalidQuery, format!("the query: {error}"))
}
