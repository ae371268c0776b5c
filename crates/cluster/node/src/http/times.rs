//! Times in requests, which may be written as people write them.

use std::{cmp::Reverse, collections::HashMap};

use contrail_api::{
    ApiError, ErrorCode, Gaps, KnownSpan, Lifetime, Moment, SavedRecording, Spec, Token,
    times_between, with_clock_lead,
};
use contrail_query::{Query, Range};
use contrail_recording::{Ending, Recording, RecordingId};
use serde_json::value::RawValue;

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

/// Which of these `times` the recording lacks.
pub(super) async fn gaps_in(
    service: &dyn Service,
    token: &Token,
    recording: &Recording,
    times: Range,
) -> Result<Gaps, ApiError> {
    if recording.facts().end != Ending::CutShort && recording.start().is_zero() {
        return Ok(Gaps::default());
    }
    let mut span =
        KnownSpan::of_recording(recording, Lifetime::default()).await.map_err(unreadable)?;
    // Only the catalog knows whether the run has been idle since its last event.
    if (span.events.last..u64::MAX).contains(&times.last) {
        span = known_span(service, token, recording).await?;
    }
    Ok(span.gaps_in(times))
}

async fn known_span(
    service: &dyn Service,
    token: &Token,
    recording: &Recording,
) -> Result<KnownSpan, ApiError> {
    let mut lifetime = Lifetime::default();
    if recording.facts().end == Ending::CutShort {
        let list = |filter| super::names::claims(service, token, filter);
        lifetime = SavedRecording::lifetime_of(&recording.id().to_string(), list).await?;
        service.check_etcd(crate::rollbacks::EtcdCheck::Fresh).await?;
    }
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
    let query = serde_json::to_string(spec).map_err(invalid)?;
    if written_times(&query).is_empty() {
        return Err(refusal);
    }
    let described = service.describe(token, recording).await?;
    let [first, last] =
        [described.first_time, described.last_time].map(|time| time.unwrap_or_default().0);
    parse_in_run(&query, Range { first, last }, described.facts.clock_lead.unwrap_or_default().0)
}

/// Each end of a term's `time` that is text and not a number, with its place in its pair. They are
/// slices of `query`, the last one first.
fn written_times(query: &str) -> Vec<(usize, &str)> {
    fn fields(object: &str) -> HashMap<String, &RawValue> {
        serde_json::from_str(object).unwrap_or_default()
    }
    fn items(array: &RawValue) -> Vec<&RawValue> {
        serde_json::from_str(array.get()).unwrap_or_default()
    }
    let is_written = |text: String| !text.bytes().all(|byte| byte.is_ascii_digit());
    let terms = fields(query).into_values().flat_map(items);
    let mut written: Vec<_> = terms
        .filter_map(|term| fields(term.get()).remove("time"))
        .flat_map(|pair| items(pair).into_iter().map(RawValue::get).enumerate())
        .filter(|(_, bound)| serde_json::from_str(bound).is_ok_and(is_written))
        .collect();
    written.sort_by_key(|(_, bound)| Reverse(bound.as_ptr()));
    written
}

/// Puts numbers in place of the written times. It edits the text, since a JSON value would hide a
/// repeated key from the specification's reader.
fn parse_in_run(query: &str, run: Range, clock_lead: u64) -> Result<Query, ApiError> {
    let (mut pieces, mut rest) = (Vec::new(), query);
    for (place, bound) in written_times(query) {
        let moment: Moment =
            serde_json::from_str(bound).and_then(serde_json::from_value).map_err(invalid)?;
        let times = with_clock_lead(moment.in_run(run).map_err(invalid)?, clock_lead);
        let time = if place == 0 { times.first } else { times.last };
        let start = bound.as_ptr().addr() - query.as_ptr().addr();
        pieces.push(format!("{time}{}", &rest[start + bound.len()..]));
        rest = &rest[..start];
    }
    pieces.push(rest.into());
    Spec::parse_text(&String::from_iter(pieces.into_iter().rev())).map_err(invalid)
}

fn invalid(error: impl std::fmt::Display) -> ApiError {
    ApiError::new(ErrorCode::InvalidQuery, format!("the query: {error}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse(query: &str) -> Result<Query, ApiError> {
        let time = r#""time": ["00:00:08", "00:00:09"]"#;
        parse_in_run(&query.replace("TIME", time), Range { first: 0, last: 60_000_000_000 }, 0)
    }

    #[test]
    fn written_times_become_numbers_in_every_term() {
        let query = r#"{"sources": [{TIME}], "sinks": [{"events": ["1", 2], TIME}, {TIME}]}"#;
        let plain = query.replace("TIME", r#""time": [8000000000, 9999999999]"#);
        assert_eq!(parse(query).unwrap(), Spec::parse_text(&plain).unwrap());
    }

    #[test]
    fn a_written_time_ends_later_by_the_clocks_lead() {
        let (run, query) = (Range { first: 0, last: 60 }, r#"{"sinks": [{"time": TIME}]}"#);
        let written = parse_in_run(&query.replace("TIME", r#"["00:00:08", "00:00:09"]"#), run, 501);
        let plain = Spec::parse_text(&query.replace("TIME", "[8000000000, 10000000500]"));
        assert_eq!(written.unwrap(), plain.unwrap());
    }

    #[test]
    fn a_repeated_key_is_refused_beside_a_written_time() {
        for query in [
            r#"{"sinks": [{"events": [1, 1]}], "sinks": [{TIME}]}"#,
            r#"{"sinks": [{TIME}], "sinks": [{TIME}]}"#,
            r#"{"sinks": [{TIME, TIME}]}"#,
            r#"{"sinks": [{"events": [1, 1], "events": [2, 2], TIME}]}"#,
            r#"{"sinks": [{TIME}], "grain": "byte", "grain": "event"}"#,
        ] {
            assert_eq!(parse(query).expect_err(query).code, ErrorCode::InvalidQuery);
        }
    }
}
