//! The pairs of a source and a sink that a query speaks about.
//!
//! Whether a source reaches a sink does not depend on what else is selected. So two right answers
//! agree wherever their regions overlap, however differently they were found.

use anyhow::{Result, ensure};
use contrail_query::{Grain, Query, Range, Row, Selector, Term};
use contrail_recording::{Recording, Side};
use serde::{Deserialize, Serialize};

/// Both lists hold maximal runs in ascending order, of the numbers that an answer uses.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Region {
    sources: Vec<Range>,
    sinks: Vec<Range>,
}

impl Region {
    pub(crate) fn of(recording: &Recording, query: &Query) -> Result<Region> {
        Ok(Region {
            sources: selected(recording, Side::Inputs, &query.sources, query.grain)?,
            sinks: selected(recording, Side::Outputs, &query.sinks, query.grain)?,
        })
    }

    pub(crate) fn overlap(&self, other: &Region) -> Option<Region> {
        let sources = intersection(&self.sources, &other.sources);
        let sinks = intersection(&self.sinks, &other.sinks);
        (!sources.is_empty() && !sinks.is_empty()).then_some(Region { sources, sinks })
    }

    /// What an unfinished answer speaks about, if this is the last sink that it gave.
    pub(crate) fn up_to(&self, last_sink: Option<u64>) -> Region {
        let reached = last_sink.map(|last| Range { first: 0, last });
        Region {
            sources: self.sources.clone(),
            sinks: intersection(&self.sinks, reached.as_slice()),
        }
    }

    pub(crate) fn has_sink(&self, sink: u64) -> bool {
        let place = self.sinks.partition_point(|run| run.last < sink);
        self.sinks.get(place).is_some_and(|run| run.contains(sink))
    }

    /// The part of a row that lies in the region.
    pub(crate) fn clip(&self, row: &Row) -> Option<Row> {
        let sources = self.has_sink(row.sink).then(|| intersection(&row.sources, &self.sources))?;
        (!sources.is_empty()).then_some(Row { sink: row.sink, sources })
    }
}

fn selected(
    recording: &Recording,
    side: Side,
    selector: &Selector,
    grain: Grain,
) -> Result<Vec<Range>> {
    if selector.terms.contains(&Term::EVERYTHING) {
        return Ok(vec![Range::ALL]);
    }
    let has_whole_events = selector.terms.iter().all(|term| term.bytes == Range::ALL);
    ensure!(grain == Grain::Byte || has_whole_events, "a part of an event has no number");
    let (mut runs, mut offsets) = (Vec::<Range>::new(), Vec::new());
    let mut add = |run: Range| match runs.last_mut() {
        Some(previous) if previous.last + 1 == run.first => previous.last = run.last,
        _ => runs.push(run),
    };
    for event in recording.events(side, selector) {
        let event = event?;
        if grain == Grain::Event {
            add(Range::only(event.number.0));
            continue;
        }
        selector.select(&event, &mut offsets);
        let position = |offset| event.position.0 + u64::from(offset);
        for part in &offsets {
            add(Range { first: position(part.start), last: position(part.end - 1) });
        }
    }
    Ok(runs)
}

fn intersection(one: &[Range], other: &[Range]) -> Vec<Range> {
    let (few, many) = if one.len() <= other.len() { (one, other) } else { (other, one) };
    let within = |outer: Range| {
        let later = &many[many.partition_point(|run| run.last < outer.first)..];
        later.iter().take_while(move |run| run.first <= outer.last).map(move |run| Range {
            first: run.first.max(outer.first),
            last: run.last.min(outer.last),
        })
    };
    few.iter().copied().flat_map(within).collect()
}
