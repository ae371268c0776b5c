//! What `sources` and `sinks` share: a query at the grain of bytes, told in events.

use std::collections::HashSet;

use anyhow::anyhow;
use contrail_api::Big;
use contrail_machine::{Event, Time};
use contrail_query::{Grain, Policy, Query, Range, Row, RunSet, Selector, Term};
use contrail_recording::{Recording, Side, identities};
use serde::Serialize;

use crate::{
    exit::bad_input,
    listing::{Entry, Filter, Style, noun},
    local::Local,
    output,
    target::Target,
    values,
    words::{self, counted},
};

#[derive(Debug, clap::Args)]
pub(crate) struct Options {
    /// Ask only about the bytes at these offsets within it: 4, or 4-11
    #[arg(long, value_name = "RANGE", value_parser = values::range)]
    bytes: Option<Range>,
    /// Ask only about the bytes where this text first occurs within it
    #[arg(long, value_name = "TEXT", conflicts_with = "bytes", allow_hyphen_values = true)]
    #[arg(value_parser = clap::builder::NonEmptyStringValueParser::new())]
    text: Option<String>,
    /// What carries influence: copy (only moves), data (arithmetic too), table (look-ups in
    /// constant tables too), or index (all addresses too)
    #[arg(long, value_parser = values::policy, default_value_t)]
    policy: Policy,
    #[command(flatten)]
    filter: Filter,
    #[command(flatten)]
    style: Style,
    #[command(flatten)]
    local: Local,
}

/// The events of one side that take part in an answer: all of them counted, the first ones listed.
#[derive(Debug, Default, Serialize)]
struct Involved {
    events: u64,
    bytes: u64,
    channels: usize,
    first_time: Option<Big>,
    last_time: Option<Big>,
    listed: Vec<Entry>,
}

/// Asks about the events of `side` with these `numbers`, and prints those of the other side.
pub(crate) async fn run(
    target: Target,
    side: Side,
    numbers: Range,
    options: Options,
) -> anyhow::Result<()> {
    let Options { bytes, text, policy, filter, style, local } = options;
    let recording = target.open().await?;
    let mut asked =
        Term { events: numbers, bytes: bytes.unwrap_or(Range::ALL), ..Term::EVERYTHING };
    let first_asked = first_selected(&recording, side, asked)?;
    if let Some(text) = text {
        let missing = || anyhow!("{side} {} does not contain {text:?}", numbers.first);
        let first = memchr::memmem::find(&first_asked.bytes, text.as_bytes());
        let first = first.ok_or_else(missing).map_err(bad_input)? as u64;
        asked.bytes = Range { first, last: first + text.len() as u64 - 1 };
    }
    let [sources, sinks] = match side {
        Side::Inputs => [asked, filter.term()?],
        Side::Outputs => [filter.term()?, asked],
    }
    .map(|term| Selector { terms: vec![term] });
    let query = Query { sources, sinks, policy, grain: Grain::Byte, ..Query::default() };

    let (mut sources, mut sinks) = (RunSet::default(), RunSet::default());
    let mut gather = |rows: &[Row]| {
        for row in rows {
            sources.add(&row.sources);
            sinks.add(&[Range::only(row.sink)]);
        }
        Ok(())
    };
    target.answer(&query, &local, &mut gather).await?;
    let inputs = Involved::find(&recording, Side::Inputs, sources, style.limit())?;
    let outputs = Involved::find(&recording, Side::Outputs, sinks, style.limit())?;

    if style.json {
        let json = serde_json::json!({ "policy": policy, "inputs": inputs, "outputs": outputs });
        return output::json(&json);
    }
    let (asked, summary, found) = match side {
        Side::Inputs => (&inputs, outputs.summary("Touched", Side::Outputs, policy), &outputs),
        Side::Outputs => (&outputs, inputs.summary("Influenced by", Side::Inputs, policy), &inputs),
    };
    let heading = if asked.events == 0 { style.text(&first_asked) } else { asked.text(&style) };
    output::line(format!("{heading}\n{summary}\n\n{}", found.text(&style)).trim_end())
}

/// A script's query may reach past the end, but a person who names no real byte has mistyped.
pub(crate) fn first_selected(
    recording: &Recording,
    side: Side,
    term: Term,
) -> anyhow::Result<Entry> {
    let Some(event) = recording.events(side, &Selector { terms: vec![term] }).next() else {
        let (facts, noun, number) = (recording.facts(), noun(side), term.events.first);
        let count = if side == Side::Inputs { facts.inputs } else { facts.outputs };
        return Err(bad_input(match number < count {
            true => anyhow!("{noun} {number} has no byte at offset {}", term.bytes.first),
            false => anyhow!("there is no {noun} {number}: the run has {}", counted(count, noun)),
        }));
    };
    let event = event?;
    let bytes = recording.event_bytes(side).of(&event)?.to_vec();
    Ok(Entry { side, event, bytes, marked: Vec::new() })
}

impl Involved {
    fn find(
        recording: &Recording,
        side: Side,
        positions: RunSet,
        limit: usize,
    ) -> anyhow::Result<Involved> {
        let runs = positions.into_runs();
        let bytes = runs.iter().map(|run| run.last - run.first + 1).sum();
        let mut involved = Involved { bytes, ..Involved::default() };
        let (mut channels, mut reader) = (HashSet::new(), recording.event_bytes(side));
        for event in recording.events_among(side, Grain::Byte, &runs) {
            let event = event?;
            channels.insert(event.channel);
            involved.events += 1;
            involved.first_time.get_or_insert(Big(event.time.0));
            involved.last_time = Some(Big(event.time.0));
            if involved.listed.len() < limit {
                let (bytes, marked) = (reader.of(&event)?.to_vec(), offsets_in(&event, &runs));
                involved.listed.push(Entry { side, event, bytes, marked });
            }
        }
        Ok(Involved { channels: channels.len(), ..involved })
    }

    fn summary(&self, verb: &str, side: Side, policy: Policy) -> String {
        let Some((Big(first), Big(last))) = self.first_time.zip(self.last_time) else {
            return format!("{verb} no {} under policy {policy}.", noun(side));
        };
        let (bytes, events) = (counted(self.bytes, "byte"), counted(self.events, noun(side)));
        let channels = counted(self.channels as u64, "channel");
        let when = match [first, last].map(|time| words::time(Time(time))) {
            [first, last] if first == last => format!("at {first}"),
            [first, last] => format!("from {first} to {last}"),
        };
        format!("{verb} {bytes} of {events} under policy {policy},\non {channels}, {when}:")
    }

    fn text(&self, style: &Style) -> String {
        let listed: String = self.listed.iter().map(|entry| style.text(entry)).collect();
        match self.events - self.listed.len() as u64 {
            0 => listed,
            rest => format!("{listed}... and {rest} more; --limit or --all lists them\n"),
        }
    }
}

fn offsets_in(event: &Event, runs: &[Range]) -> Vec<Range> {
    let positions = identities(event, Grain::Byte);
    let offsets =
        |run: Range| Range { first: run.first - positions.first, last: run.last - positions.first };
    positions.clip(runs).map(offsets).collect()
}
