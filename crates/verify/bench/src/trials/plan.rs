//! Chooses the trials, and spans for the oracle that overlap them.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use contrail_machine::{Event, EventNumber, Position};
use contrail_query::{Grain, Policy, Query, Range, Row, Selector, Term};
use contrail_recording::{Recording, Side};
use serde::{Deserialize, Serialize};

use super::witness::Testimony;
use crate::questions::{INDEX_SOURCE_EVENTS, MINUTE_NANOSECONDS, REPORT, only, select};
use crate::region::Region;

const FILE_NAME: &str = "plan.json";
/// How many ordinary outputs are asked about, at even steps through the last span.
const LATE_OUTPUTS: u64 = 3;
/// A forward query from this many inputs shares many pairs with the backward query from a report.
const MANY_INPUTS: u64 = 128;
/// That query's sinks, besides those of the backward ones. All outputs would make it gigabytes.
const MANY_OUTPUTS: u64 = 20_000;
/// The query under `index` is about the longest of this many last outputs, and not a bare "OK".
const LAST_OUTPUTS: u64 = 16;
/// Under `index` the oracle is several times slower, so that span is only this part of the others.
const INDEX_SPAN_DIVISOR: u64 = 5;
const WINDOW_START_PERCENT: u64 = 40;

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Plan {
    pub(super) recording: String,
    pub(super) trials: Vec<Trial>,
    /// For the oracle.
    pub(super) spans: Vec<Inquiry>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Trial {
    pub(super) inquiry: Inquiry,
    /// Whether the nodes' caches are emptied first.
    pub(super) is_cold: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Inquiry {
    pub(super) name: String,
    #[serde(with = "contrail_query::json")]
    pub(super) query: Query,
    pub(super) region: Region,
}

struct Incident {
    name: String,
    query: Query,
    answer: String,
    first_source: u64,
}

/// The places in the run that the queries are about.
struct Landmarks {
    /// Where a planted flow begins that lasts for most of the run.
    origin: Event,
    window_start: Event,
    late_outputs: Vec<Event>,
    report: Option<Event>,
    long_output: Event,
}

/// The inputs and the outputs of a span of instructions.
struct Stretch {
    inputs: Range,
    outputs: Range,
}

impl Plan {
    pub(super) fn load(folder: &Path) -> Result<Plan> {
        let path = folder.join(FILE_NAME);
        let reading = || format!("cannot read {}, which the step `plan` makes", path.display());
        serde_json::from_slice(&fs::read(&path).with_context(reading)?).with_context(reading)
    }
}

/// Writes the plan and the planted answers into `folder`.
pub(super) fn make(
    recording: &Recording,
    incidents: &Path,
    span: u64,
    folder: &Path,
) -> Result<()> {
    let inquire = |name: &str, query: Query| {
        Region::of(recording, &query).map(|region| Inquiry { name: name.into(), query, region })
    };
    let incidents = read_incidents(incidents)
        .with_context(|| format!("cannot read the incidents in {}", incidents.display()))?;
    for Incident { name, query, answer, .. } in &incidents {
        let mut testimony = Testimony::begin(folder, &format!("planted.{name}"))?;
        testimony.add(answer.as_bytes())?;
        testimony.end(inquire(name, query.clone())?, None)?;
    }
    let is_backward = |it: &&Incident| {
        it.query.policy == Policy::Data && it.query.sources == Selector::everything()
    };
    let oldest = incidents.iter().filter(is_backward).min_by_key(|it| it.first_source);
    let oldest = oldest.context("no incident is a backward query under `data`")?;

    let end = Stretch::new(recording, recording.facts().instructions.0.saturating_sub(span), span)?;
    let landmarks = Landmarks::find(recording, oldest, &end)?;
    let mut plan = Plan { recording: recording.id().to_string(), trials: vec![], spans: vec![] };
    for (name, query) in landmarks.trials(oldest, &incidents) {
        let is_cold = name.starts_with("cold-");
        plan.trials.push(Trial { inquiry: inquire(&name, query)?, is_cold });
    }
    let [start, early, middle] =
        [0, landmarks.origin.instruction.0, landmarks.window_start.instruction.0]
            .map(|from| Stretch::new(recording, from, span));
    for (name, query) in landmarks.spans([start?, early?, middle?, end]) {
        plan.spans.push(inquire(name, query)?);
    }
    let names: Vec<_> = plan.trials.iter().map(|trial| &*trial.inquiry.name).collect();
    println!("{}", names.join(" "));
    Ok(fs::write(folder.join(FILE_NAME), serde_json::to_vec_pretty(&plan)?)?)
}

fn read_incidents(folder: &Path) -> Result<Vec<Incident>> {
    let mut incidents = Vec::new();
    for entry in fs::read_dir(folder)? {
        let path = entry?.path();
        let file_name = path.file_name().unwrap_or_default().to_string_lossy();
        let Some(name) = file_name.strip_suffix(".query.json") else { continue };
        let answer = fs::read_to_string(folder.join(format!("{name}.answer")))?;
        let first_row: Row = answer.lines().next().unwrap_or_default().parse()?;
        let query = Query::from_json(&fs::read(&path)?)?;
        let first_source = first_row.sources[0].first;
        incidents.push(Incident { name: name.into(), query, answer, first_source });
    }
    incidents.sort_by(|one, other| one.name.cmp(&other.name));
    Ok(incidents)
}

impl Landmarks {
    fn find(recording: &Recording, oldest: &Incident, end: &Stretch) -> Result<Landmarks> {
        let origin = recording.event_at(Side::Inputs, Position(oldest.first_source))?;
        let Range { first, last } = end.outputs;
        let late =
            |step| event(recording, Side::Outputs, first + (last - first) * step / LATE_OUTPUTS);
        let (mut bytes, mut report) = (recording.event_bytes(Side::Outputs), None);
        for output in recording.events(Side::Outputs, &numbered(end.outputs)) {
            let output = output?;
            report = bytes.of(&output)?.starts_with(REPORT).then_some(output).or(report);
        }
        let window_start = recording.facts().inputs * WINDOW_START_PERCENT / 100;
        let last_outputs = numbered(Range { first: last.saturating_sub(LAST_OUTPUTS - 1), last });
        let last_outputs =
            recording.events(Side::Outputs, &last_outputs).collect::<Result<Vec<_>, _>>()?;
        let long_output = last_outputs.into_iter().max_by_key(|output| output.len);
        Ok(Landmarks {
            long_output: long_output.context("the recording has no outputs")?,
            origin: origin.context("the incidents are those of another recording")?,
            window_start: event(recording, Side::Inputs, window_start)?,
            late_outputs: (1..=LATE_OUTPUTS).map(late).collect::<Result<_>>()?,
            report,
        })
    }

    /// In the order in which they are asked. Each finds what those before it have left.
    fn trials(&self, oldest: &Incident, incidents: &[Incident]) -> Vec<(String, Query)> {
        let everything = Selector::everything;
        let backward = |output: &Event| by_byte(everything(), only(output));
        let forward = by_byte(only(&self.origin), everything());
        let minutes = |length: u64| {
            let first = self.window_start.time.0;
            let time = Range { first, last: first + length * MINUTE_NANOSECONDS - 1 };
            select(Term { time, ..Term::EVERYTHING })
        };
        let window = by_event(minutes(5), minutes(60));
        let (same_policy, other_policy): (Vec<_>, Vec<_>) = (incidents.iter())
            .filter(|incident| incident.name != oldest.name)
            .map(|incident| (incident.name.clone(), incident.query.clone()))
            .partition(|(_, query)| query.policy == Policy::Data);
        let named = |name: &str, query| (name.to_owned(), query);

        let mut trials = vec![named("cold-backward", oldest.query.clone())];
        trials.push(named("forward", forward.clone()));
        trials.extend(same_policy);
        let outputs = (1..).zip(&self.late_outputs);
        trials.extend(outputs.map(|(count, output)| (format!("output-{count}"), backward(output))));
        trials.extend(self.report.map(|report| named("report", backward(&report))));
        trials.push(named("many-inputs", self.forward_to_late_outputs()));
        trials.push(named("window", window.clone()));
        trials.push(named("all-to-all", by_event(everything(), everything())));
        trials.extend(other_policy);
        trials.push(named("cold-forward", forward));
        trials.extend(self.report.map(|report| named("cold-report", backward(&report))));
        trials.push(named("cold-window", window));
        trials.push(named("cold-index", self.under_index(everything())));
        trials
    }

    fn spans(&self, [start, early, middle, end]: [Stretch; 4]) -> [(&'static str, Query); 5] {
        let whole = |it: Stretch| by_event(numbered(it.inputs), numbered(it.outputs));
        let first = end.inputs.last - (end.inputs.last - end.inputs.first) / INDEX_SPAN_DIVISOR;
        [
            ("start", whole(start)),
            ("early", by_byte(only(&self.origin), numbered(early.outputs))),
            ("middle", whole(middle)),
            ("end", by_byte(numbered(end.inputs), self.late_sinks())),
            ("end-index", self.under_index(following(first, INDEX_SOURCE_EVENTS))),
        ]
    }

    fn late_sinks(&self) -> Selector {
        let outputs = self.late_outputs.iter().chain(&self.report);
        Selector { terms: outputs.flat_map(|output| only(output).terms).collect() }
    }

    /// It has more sinks than sources, so that the engine goes forward.
    fn forward_to_late_outputs(&self) -> Query {
        let mut sinks = self.late_sinks();
        let first = self.long_output.number.0.saturating_sub(MANY_OUTPUTS);
        sinks.terms.extend(following(first, MANY_OUTPUTS).terms);
        by_byte(following(self.origin.number.0, MANY_INPUTS), sinks)
    }

    fn under_index(&self, sources: Selector) -> Query {
        Query { policy: Policy::Index, ..by_event(sources, only(&self.long_output)) }
    }
}

impl Stretch {
    /// Reaches out to the nearest event on either side, so that it is no shorter than asked.
    fn new(recording: &Recording, start: u64, len: u64) -> Result<Stretch> {
        let facts = recording.facts();
        let numbers = |side, count: u64| {
            let first = count_before(recording, side, count, start)?.saturating_sub(1);
            let after = count_before(recording, side, count, start.saturating_add(len))?;
            anyhow::Ok(Range { first, last: after.min(count.saturating_sub(1)) })
        };
        Ok(Stretch {
            inputs: numbers(Side::Inputs, facts.inputs)?,
            outputs: numbers(Side::Outputs, facts.outputs)?,
        })
    }
}

/// How many of a side's `count` events come before an instruction.
fn count_before(recording: &Recording, side: Side, count: u64, instruction: u64) -> Result<u64> {
    let (mut low, mut high) = (0, count);
    while low < high {
        let middle = low.midpoint(high);
        match event(recording, side, middle)?.instruction.0 < instruction {
            true => low = middle + 1,
            false => high = middle,
        }
    }
    Ok(low)
}

fn event(recording: &Recording, side: Side, number: u64) -> Result<Event> {
    recording.event(side, EventNumber(number))?.context("the recording has too few events")
}

fn numbered(events: Range) -> Selector {
    select(Term { events, ..Term::EVERYTHING })
}

fn following(first: u64, count: u64) -> Selector {
    numbered(Range { first, last: first + count - 1 })
}

fn by_byte(sources: Selector, sinks: Selector) -> Query {
    Query { sources, sinks, policy: Policy::Data, grain: Grain::Byte, ..Query::default() }
}

fn by_event(sources: Selector, sinks: Selector) -> Query {
    Query { grain: Grain::Event, ..by_byte(sources, sinks) }
}
