//! What `sources` and `sinks` share: a query at the grain of bytes, told in events.

use anyhow::anyhow;
use contrail_api::{Big, Crash, EventGroup, Grouping, Order};
use contrail_machine::Event;
use contrail_query::{Observed, Policy, Query, Range, Row, Selector, Term};
use contrail_recording::{Recording, Side};
use contrail_views::{Ends, Involved, Sifting};
use indicatif::HumanCount;
use serde_json::{Value, json};

use crate::{
    advice,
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
    #[arg(long, value_parser = values::policy, default_value_t = Policy::Table)]
    #[arg(help = advice::POLICY_HELP)]
    pub(crate) policy: Policy,
    #[command(flatten)]
    pub(crate) filter: Filter,
    /// List only the events of the answer that contain this text
    #[arg(long, value_name = "TEXT", allow_hyphen_values = true)]
    contains: Option<String>,
    /// Which to list first: earliest, latest, or bytes (those with the most in the answer)
    #[arg(long, value_name = "ORDER", value_parser = values::word::<Order>)]
    sort: Option<Order>,
    /// Count the events by their first word, their channel or their minute
    #[arg(long, value_name = "word|channel|minute", value_parser = values::word::<Grouping>)]
    group: Option<Grouping>,
    #[command(flatten)]
    pub(crate) style: Style,
    #[command(flatten)]
    pub(crate) local: Local,
}

/// A question about the state, and how to present it.
pub(crate) struct State {
    pub(crate) observed: Observed,
    pub(crate) heading: String,
    /// A key for the JSON object, with its value.
    pub(crate) json: (&'static str, Value),
    /// What to say after an empty answer.
    pub(crate) next: String,
}

/// The events of one side that take part in an answer: all of them counted, the first ones listed.
struct Found {
    side: Side,
    involved: Involved,
    /// Each with its request, if it is a reply.
    listed: Vec<(Entry, Option<Entry>)>,
}

/// Asks about the events of `side` with these `numbers`, and prints those of the other side.
pub(crate) async fn of_events(
    target: &Target,
    recording: &Recording,
    side: Side,
    numbers: Range,
    options: Options,
) -> anyhow::Result<()> {
    let (asked, first_asked) = options.asked(recording, side, numbers)?;
    let [sources, sinks] = match side {
        Side::Inputs => [asked, options.filter.term()?],
        Side::Outputs => [options.filter.term()?, asked],
    }
    .map(|term| Selector { terms: vec![term] });
    let query = Query { sources, sinks, policy: options.policy, ..Query::default() };
    let [inputs, outputs] = options.answer(target, recording, &query, side).await?;
    if options.style.json {
        let policy = options.policy;
        return output::json(
            &json!({ "policy": policy, "inputs": inputs.json(), "outputs": outputs.json() }),
        );
    }

    let (rec, number) = (target.as_typed(), numbers.first);
    let (asked, found, next) = match side {
        Side::Inputs => (
            inputs,
            outputs,
            format!(
                "`contrail sinks {rec} --input {number} --compared --from TIME` shows where \
                 branches read it.\nFor TIME, give the time of the request that went wrong."
            ),
        ),
        Side::Outputs => (
            outputs,
            inputs,
            format!("`contrail why {rec} --output {number}` shows the decisions that led to it."),
        ),
    };
    let heading = match asked.involved.events {
        0 => tell_entries(&with_requests(recording, vec![first_asked])?, &options.style),
        _ => asked.list(&options.style),
    };
    let verdict = found.tell(recording, &query, &next, &options).await?;
    output::line(format!("{heading}\n{verdict}").trim_end())
}

pub(crate) async fn of_state(
    target: &Target,
    recording: &Recording,
    State { observed, heading, json: (key, subject), next }: State,
    options: Options,
) -> anyhow::Result<()> {
    let (sources, policy) = (Selector { terms: vec![options.filter.term()?] }, options.policy);
    let query = Query { sources, observed, policy, ..Query::default() };
    let [inputs, _] = options.answer(target, recording, &query, Side::Outputs).await?;
    if options.style.json {
        return output::json(&json!({ "policy": policy, key: subject, "inputs": inputs.json() }));
    }
    let verdict = inputs.tell(recording, &query, &next, &options).await?;
    output::line(format!("{heading}\n{verdict}").trim_end())
}

pub(crate) fn crash_of(recording: &Recording) -> anyhow::Result<Crash> {
    let no_fault = || bad_input(anyhow!("the run did not end in a fault: the guest exited"));
    contrail_views::crash(recording)?.ok_or_else(no_fault)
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

impl Options {
    /// The term for the bytes that are asked about, and the first event that has any.
    pub(crate) fn asked(
        &self,
        recording: &Recording,
        side: Side,
        numbers: Range,
    ) -> anyhow::Result<(Term, Entry)> {
        let mut asked =
            Term { events: numbers, bytes: self.bytes.unwrap_or(Range::ALL), ..Term::EVERYTHING };
        let first_asked = first_selected(recording, side, asked)?;
        if let Some(text) = &self.text {
            let missing = || anyhow!("{side} {} does not contain {text:?}", numbers.first);
            let first = memchr::memmem::find(&first_asked.bytes, text.as_bytes());
            let first = first.ok_or_else(missing).map_err(bad_input)? as u64;
            asked.bytes = Range { first, last: first + text.len() as u64 - 1 };
        }
        Ok((asked, first_asked))
    }

    /// The inputs and the outputs. Only the side that was not `asked` about is sifted.
    async fn answer(
        &self,
        target: &Target,
        recording: &Recording,
        query: &Query,
        asked: Side,
    ) -> anyhow::Result<[Found; 2]> {
        let mut ends = Ends::default();
        let mut gather = |rows: &[Row]| {
            rows.iter().for_each(|row| ends.add(row));
            Ok(())
        };
        target.answer(query, &self.local, &mut gather).await?;

        let plain = Sifting { limit: self.style.limit(), ..Sifting::default() };
        let sifted = Sifting {
            contains: self.contains.clone().unwrap_or_default().into(),
            order: self.sort.unwrap_or_default(),
            grouping: self.group,
            ..plain.clone()
        };
        let siftings = [Side::Inputs, Side::Outputs]
            .map(|side| Some(if side == asked { &plain } else { &sifted }));
        let [inputs, outputs] = ends.finish(recording, query, siftings)?;
        Ok([
            Found::read(recording, Side::Inputs, inputs)?,
            Found::read(recording, Side::Outputs, outputs)?,
        ])
    }
}

impl Found {
    fn read(recording: &Recording, side: Side, involved: Involved) -> anyhow::Result<Found> {
        let (mut entries, mut reader) = (Vec::new(), recording.event_bytes(side));
        for one in &involved.listed {
            let (event, marked) = (one.event, one.offsets.clone());
            entries.push(Entry { side, event, bytes: reader.of(&event)?.to_vec(), marked });
        }
        Ok(Found { side, involved, listed: with_requests(recording, entries)? })
    }

    fn json(&self) -> Value {
        let Involved { events, bytes, channels, times, nearly_all, matching, groups, .. } =
            &self.involved;
        let (first_time, last_time) =
            times.map(|(first, last)| (Big(first.0), Big(last.0))).unzip();
        let entry = |(entry, request): &(Entry, Option<Entry>)| {
            let mut json = json!(entry);
            if let Some(request) = request {
                json["request"] = json!(request);
            }
            json
        };
        let group = |EventGroup { name, events, first }: &EventGroup| json!({ "name": name, "events": events.0, "first": first.0 });
        json!({
            "events": events, "bytes": bytes, "channels": channels,
            "first_time": first_time, "last_time": last_time,
            "nearly_all": nearly_all, "matching": matching,
            "listed": Vec::from_iter(self.listed.iter().map(entry)),
            "groups": Vec::from_iter(groups.iter().map(group)),
        })
    }

    /// The answer in words. `next` is the question to offer if it is empty.
    async fn tell(
        &self,
        recording: &Recording,
        query: &Query,
        next: &str,
        options: &Options,
    ) -> anyhow::Result<String> {
        let Involved { events, bytes, channels, times, nearly_all, matching, groups, .. } =
            &self.involved;
        let (policy, noun) = (query.policy, noun(self.side));
        let verb = if self.side == Side::Inputs { "Influenced by" } else { "Touched" };
        let Some((first, last)) = *times else {
            let advice = match contrail_views::is_backward(recording, query).await? {
                true => advice::BACKWARD.into(),
                false => advice::after_nothing(policy, next),
            };
            return Ok(format!("{verb} no {noun} under policy {policy}.\n{advice}"));
        };
        let when = match [first, last].map(words::time) {
            [first, last] if first == last => format!("at {first}"),
            [first, last] => format!("from {first} to {last}"),
        };
        let mut text = format!(
            "{verb} {} of {} under policy {policy},\non {}, {when}:\n",
            counted(*bytes, "byte"),
            counted(*events, noun),
            counted(*channels as u64, "channel"),
        );
        if *nearly_all {
            text += &format!("{}\n", advice::after_nearly_all(policy, noun));
        }
        if let Some(contains) = &options.contains {
            text += &format!("{} of them with {contains:?}.\n", HumanCount(*matching));
        }
        text.push('\n');
        if options.group.is_none() {
            return Ok(text + &self.list(&options.style));
        }
        for EventGroup { name, events, first } in groups {
            let events = HumanCount(events.0).to_string();
            text += &format!("{events:>12}  {name:<24}  the first is {noun} {}\n", first.0);
        }
        Ok(match matching - groups.iter().map(|group| group.events.0).sum::<u64>() {
            0 => text,
            rest => {
                format!("{text}... and {rest} more in smaller groups; --limit or --all lists them")
            }
        })
    }

    fn list(&self, style: &Style) -> String {
        let listed = tell_entries(&self.listed, style);
        match self.involved.matching - self.listed.len() as u64 {
            0 => listed,
            rest => format!(
                "{listed}... and {rest} more; --limit or --all lists them, and --contains, --sort or --group sifts them\n"
            ),
        }
    }
}

/// Pairs each output with its request.
pub(crate) fn with_requests(
    recording: &Recording,
    entries: Vec<Entry>,
) -> anyhow::Result<Vec<(Entry, Option<Entry>)>> {
    let is_reply = |entry: &&Entry| entry.side == Side::Outputs;
    let replies: Vec<Event> = entries.iter().filter(is_reply).map(|entry| entry.event).collect();
    let mut requests = contrail_views::requests_of(recording, &replies)?.into_iter();
    let (mut paired, mut reader) = (Vec::new(), recording.event_bytes(Side::Inputs));
    for entry in entries {
        let request = match if is_reply(&&entry) { requests.next().flatten() } else { None } {
            Some(event) => {
                let bytes = reader.of(&event)?.to_vec();
                Some(Entry { side: Side::Inputs, event, bytes, marked: Vec::new() })
            }
            None => None,
        };
        paired.push((entry, request));
    }
    Ok(paired)
}

pub(crate) fn tell_entries(entries: &[(Entry, Option<Entry>)], style: &Style) -> String {
    let tell = |(entry, request): &(Entry, Option<Entry>)| {
        style.text(entry) + &request.as_ref().map_or(String::new(), Entry::as_request)
    };
    entries.iter().map(tell).collect()
}
