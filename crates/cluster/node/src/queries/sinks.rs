//! Where a query's sinks lie, and queries for some of them.
//!
//! A row depends on its own sink alone. So the query that selects only some output events has just
//! the rows of those events, whichever way it is answered.

use contrail_api::SinkRange;
use contrail_engine::{Engine, Failure};
use contrail_machine::{InstructionCount, Position};
use contrail_query::{Grain, Query, Range, Selector, Term};
use contrail_recording::{Error, Recording, RecordingId, Side, identities};
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;

#[derive(Clone, Debug)]
pub(crate) struct Sinks {
    /// A read may last for hours, so the recording is opened only for each look-up.
    recording: RecordingId,
    query: Query,
    /// `None` if the query cannot be divided: its rows are not those of outputs, or it has none.
    hull: Option<Hull>,
}

/// Covers all of a query's sinks.
#[derive(Clone, Copy, Debug)]
struct Hull {
    events: Range,
    /// As the answer names them.
    sinks: Range,
}

/// The sinks that a query's ranges divide. `None` if it cannot be divided.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Division(pub(super) Option<Range>);

impl Sinks {
    pub(crate) async fn find(recording: &Recording, query: Query) -> Result<Sinks, Error> {
        let mut hull = None;
        if query.has_rows_by_output()
            && let Some(extent) = recording.extent(Side::Outputs, &query.sinks).await?
            && let (Some(first), Some(last)) = tokio::try_join!(
                recording.last_event_by(Side::Outputs, extent.span.start),
                recording.last_event_by(Side::Outputs, InstructionCount(extent.span.end.0 - 1))
            )?
        {
            let [low, high] = [first, last].map(|event| identities(&event, query.grain));
            hull = Some(Hull {
                events: Range { first: first.number.0, last: last.number.0 },
                sinks: Range { first: low.first, last: high.last },
            });
        }
        Ok(Sinks { recording: recording.id(), query, hull })
    }

    /// A query that cannot be divided counts as one event.
    pub(super) fn events(&self) -> Range {
        self.hull.map_or(Range::only(0), |hull| hull.events)
    }

    /// The one of [`Sinks::events`] that holds `sink`, or else is nearest to it.
    pub(super) async fn event_of(&self, engine: &Engine, sink: u64) -> Result<u64, Failure> {
        let Some(Hull { events, sinks }) = self.hull else { return Ok(0) };
        let sink = sink.clamp(sinks.first, sinks.last);
        if self.query.grain == Grain::Event {
            return Ok(sink);
        }
        let recording = engine.open(self.recording).await?;
        let found = spawn_blocking(move || recording.event_at(Side::Outputs, Position(sink))).await;
        let found = found.expect("a look-up does not panic").map_err(contrail_engine::failure)?;
        Ok(found.map_or(events.last, |event| event.number.0))
    }

    /// The query for the sinks in some ranges of [`Sinks::events`], and what fraction of all events those are.
    pub(super) fn within(&self, ranges: &[Range]) -> (Query, f64) {
        let Some(hull) = self.hull else { return (self.query.clone(), 1.0) };
        let narrow = |term: &Term| {
            let parts = term.events.clip(ranges).map(|events| Term { events, ..*term });
            parts.collect::<Vec<_>>()
        };
        let sinks = Selector { terms: self.query.sinks.terms.iter().flat_map(narrow).collect() };
        let fraction = ranges.iter().copied().map(count).sum::<f64>() / count(hull.events);
        (Query { sinks, ..self.query.clone() }, fraction)
    }

    /// The query for the event that holds `sink`, and for all later ones.
    pub(super) async fn rest_from(&self, engine: &Engine, sink: u64) -> Result<Query, Failure> {
        let first = self.event_of(engine, sink).await?;
        Ok(self.within(&[Range { first, ..self.events() }]).0)
    }

    /// What fraction of the sinks lie no later than `sink`.
    pub(super) fn fraction_through(&self, sink: u64) -> f64 {
        self.hull.map_or(1.0, |Hull { sinks, .. }| {
            count(Range { last: sink.clamp(sinks.first, sinks.last), ..sinks }) / count(sinks)
        })
    }

    pub(crate) fn division(&self) -> Division {
        Division(self.hull.map(|hull| hull.sinks))
    }
}

impl Division {
    /// At most `most` ranges of the same length. Each has a `through`.
    pub(crate) fn split(self, most: u32) -> Vec<SinkRange> {
        let sinks = self.0.unwrap_or(Range::only(u64::MAX));
        let (all, mut after) = (u128::from(sinks.last - sinks.first) + 1, None);
        let parts = all.min(most.into());
        let range = |part: u128| {
            let through = Some((sinks.first + (all * part / parts - 1) as u64).into());
            SinkRange { after: std::mem::replace(&mut after, through), through }
        };
        (1..=parts).map(range).collect()
    }
}

pub(super) fn count(range: Range) -> f64 {
    (range.last - range.first) as f64 + 1.0
}
