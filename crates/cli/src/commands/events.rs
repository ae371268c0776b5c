//! `contrail events`

use std::iter::Peekable;

use clap::builder::NonEmptyStringValueParser;
use contrail_machine::Event;
use contrail_query::{Range, Selector, Term};
use contrail_recording::{EventBytes, Recording, Side};
use memchr::memmem::Finder;

use crate::{
    listing::{Entry, Filter, Style},
    output, progress,
    target::Target,
    values,
};

#[derive(Debug, clap::Args)]
#[command(after_help = "Example:\n  contrail events day.rec --outputs --contains 'ETA -'")]
pub(crate) struct Arguments {
    #[command(flatten)]
    target: Target,
    /// List only inputs: all, or those with these numbers
    #[arg(long, alias = "input", value_name = "RANGE", value_parser = values::range)]
    #[arg(num_args = 0..=1, default_missing_value = "0-")]
    inputs: Option<Range>,
    /// List only outputs: all, or those with these numbers
    #[arg(long, alias = "output", value_name = "RANGE", value_parser = values::range)]
    #[arg(num_args = 0..=1, default_missing_value = "0-")]
    outputs: Option<Range>,
    /// List only events that contain this text
    #[arg(long, value_name = "TEXT", value_parser = NonEmptyStringValueParser::new())]
    #[arg(allow_hyphen_values = true)]
    contains: Option<String>,
    #[command(flatten)]
    filter: Filter,
    #[command(flatten)]
    style: Style,
}

/// What is left of one side's events.
struct Queue {
    side: Side,
    events: Peekable<Box<dyn Iterator<Item = Result<Event, contrail_recording::Error>>>>,
    bytes: EventBytes,
}

pub(crate) async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { target, inputs, outputs, contains, filter, style } = arguments;
    let (recording, term) = (target.open().await?, filter.term()?);
    let both = (inputs.is_none() && outputs.is_none()).then_some(Range::ALL);
    let mut queues: Vec<Queue> = [(Side::Inputs, inputs), (Side::Outputs, outputs)]
        .into_iter()
        .filter_map(|(side, numbers)| Some((side, numbers.or(both)?)))
        .map(|(side, events)| {
            Queue::new(&recording, side, Term { events, ..term }, contains.as_deref())
        })
        .collect();
    let wanted = contains.as_ref().map(Finder::new);
    let bar = progress::bar("searching", Some(recording.facts().instructions.0));

    let (mut listed, mut more) = (0, false);
    output::bytes(if style.json { b"{\"events\": [" } else { b"" })?;
    while let Some((queue, event)) = earliest(&mut queues)? {
        bar.set_position(event.instruction.0);
        let bytes = queue.bytes.of(&event)?;
        let marked = wanted.as_ref().map_or(Vec::new(), |wanted| occurrences(wanted, bytes));
        more = listed == style.limit();
        if more {
            break;
        }
        let entry = Entry { side: queue.side, event, bytes: bytes.to_vec(), marked };
        let text = match (style.json, listed) {
            (true, 0) => format!("\n{}", serde_json::to_string(&entry)?),
            (true, _) => format!(",\n{}", serde_json::to_string(&entry)?),
            (false, _) => style.text(&entry),
        };
        output::bytes(text.as_bytes())?;
        listed += 1;
    }
    match (style.json, more, listed) {
        (true, ..) => output::line(format!("\n], \"more\": {more}}}")),
        (false, true, _) => output::line("... and more; --limit or --all lists them"),
        (false, false, 0) => output::line("No event fits."),
        (false, false, _) => Ok(()),
    }
}

impl Queue {
    fn new(recording: &Recording, side: Side, term: Term, text: Option<&str>) -> Queue {
        let selector = Selector { terms: vec![term] };
        let events: Box<dyn Iterator<Item = _>> = match text {
            Some(text) => Box::new(recording.search(side, &selector, text.as_bytes())),
            None => Box::new(recording.events(side, &selector)),
        };
        Queue { side, events: events.peekable(), bytes: recording.event_bytes(side) }
    }
}

/// Takes the event that happened first.
fn earliest(queues: &mut [Queue]) -> anyhow::Result<Option<(&mut Queue, Event)>> {
    let heads = queues.iter_mut().filter_map(|queue| Some((queue.events.peek()?.clone(), queue)));
    // An error has no instruction, and so comes before any event.
    let first = heads.min_by_key(|(head, _)| head.as_ref().ok().map(|event| event.instruction));
    let Some((event, queue)) = first else { return Ok(None) };
    queue.events.next();
    Ok(Some((queue, event?)))
}

fn occurrences(wanted: &Finder<'_>, bytes: &[u8]) -> Vec<Range> {
    let len = wanted.needle().len();
    let run = |start: usize| Range { first: start as u64, last: (start + len - 1) as u64 };
    wanted.find_iter(bytes).map(run).collect()
}
