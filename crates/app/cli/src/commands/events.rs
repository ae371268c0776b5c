//! `contrail events`

use std::{iter::Peekable, sync::Arc};

use anyhow::{anyhow, ensure};
use contrail_api::{EventSearch, Gaps, KeptFrom, RecordingFilter, absent_names, unix_nanoseconds};
use contrail_machine::Event;
use contrail_query::{Range, RunSet, Selector, Term};
use contrail_recording::{Ending, EventBytes, Hit, Legend, Needle, Outline, Recording, Side};
use contrail_views::{EventFilter, Fit};
use futures::{StreamExt, stream};
use serde::Serialize;
use serde_json::{Value, json};
use tokio::task::spawn_blocking;
use tokio_util::task::AbortOnDropHandle;

use crate::{
    exit::{ClosedPipe, bad_input},
    finding::{Hits, Home, request_within},
    found::check_peers_known,
    help,
    listing::{Entry, Filter, Search, Style, say_if_without_peers},
    many::{Labels, REQUESTS_AT_ONCE, Run},
    output, progress,
    target::Target,
    values,
    words::counted,
};

/// A cut between [`windows`] may make a search read this part of its bytes twice.
const REREAD_DIVISOR: u64 = 16;
/// A search of many runs goes to up to so many nodes.
const LANES: usize = 8;
/// What follows a request is sought for so long.
const REPLY_NANOSECONDS_MAX: u64 = 60_000_000_000;

#[derive(Debug, clap::Args)]
#[command(
    after_help = "A `*` in REC searches every recording whose name matches.\n\nExamples:\n  \
                        contrail events day.rec --outputs --contains 'ETA -'\n  \
                        contrail events 'shop-*' --outputs --contains sk_live_ --from 2026-03-02"
)]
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
    #[command(flatten)]
    search: Search,
    #[command(flatten)]
    filter: Filter,
    #[command(flatten)]
    style: Style,
    #[command(flatten, next_help_heading = help::MANY_RECORDINGS)]
    labels: Labels,
    /// Fail unless recordings with all of these names are among those searched
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    expect: Vec<String>,
}

/// What is left of one side's events.
struct Queue {
    side: Side,
    events: Peekable<Hits>,
    bytes: EventBytes,
}

/// An event that fits. If it ends a split text, the text's other events come with it.
#[derive(Serialize)]
struct Listed {
    #[serde(flatten)]
    entry: Entry,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    earlier_parts: Vec<Entry>,
}

/// What is wanted of each recording.
struct Wanted {
    /// The numbers of each side's events, unless that side is left out.
    sides: [(Side, Option<Range>); 2],
    search: EventFilter,
    /// The search, as a node takes it.
    request: EventSearch,
    filter: Filter,
}

/// Prints events as they are found, up to the limit.
struct Printer {
    style: Style,
    listed: usize,
    /// An event was found beyond the limit.
    more: bool,
    /// How many were passed over since their peers are not known.
    unknown_peers: u64,
}

/// What became of one of many recordings.
#[derive(Default, Serialize)]
struct Searched {
    name: String,
    /// False if the limit was reached first, or if it failed.
    searched: bool,
    /// Its run was still being recorded, or was cut short.
    unfinished: bool,
    /// Where it begins, if its run's start has expired.
    #[serde(skip_serializing_if = "Option::is_none")]
    kept_from: Option<KeptFrom>,
    #[serde(flatten)]
    gaps: Gaps,
    unknown_peers: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    error: Option<String>,
}

pub(crate) async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { target, inputs, outputs, labels, expect, search, filter, style } = arguments;
    let both = (inputs.is_none() && outputs.is_none()).then_some(Range::ALL);
    let sides = [(Side::Inputs, inputs.or(both)), (Side::Outputs, outputs.or(both))];
    let wanted = Wanted { sides, search: search.filter()?, request: search.request(), filter };
    let mut printer = Printer { style, listed: 0, more: false, unknown_peers: 0 };
    let asked_at = unix_nanoseconds();
    let until = |now: u64, times: Range| Range { last: times.last.min(now), ..times };
    if target.is_pattern() {
        let (from, to) = wanted.filter.times();
        let filter = RecordingFilter::of_runs(Some(target.as_typed()), labels.joined(), from, to);
        let filter = filter.map_err(|problem| bad_input(anyhow!(problem)))?;
        let (runs, now) = target.runs(&labels, &filter).await?;
        return search_many(&runs, &expect, until(now, filter.times()), wanted.into(), printer)
            .await;
    }
    labels.expect_none()?;
    if !expect.is_empty() {
        return Err(bad_input(anyhow!("--expect needs a pattern of names, such as 'shop-*'")));
    }
    // A plain listing makes no claim that something is absent, so it neither waits nor fails.
    let is_search = !wanted.search.is_empty();
    let present = if is_search { target.await_present(wanted.filter.times()).await? } else { None };
    let recording = target.open().await?;
    for (side, numbers) in sides {
        if let Some(expiry) = numbers.and_then(|it| recording.start().expiry_of(side, it.last)) {
            return Err(bad_input(anyhow!(expiry)));
        }
    }
    let term = wanted.filter.term(&recording).await?;
    // Only a folder's recorder shares this machine's clock.
    let now = if target.on_cluster().await?.is_some() { u64::MAX } else { asked_at };
    let gaps = target.known_span().await?.gaps_in(until(present.unwrap_or(now), term.time));
    if !gaps.is_empty() {
        say!("The run {gaps}.");
    }
    printer.begin()?;
    printer.list(&recording, &target.home().await?, None, term, &wanted)?;
    let mut keys = json!(gaps.with_later_runs(target.later_runs(), term.time));
    if let Some(kept_from) = KeptFrom::of(recording.start()) {
        keys["kept_from"] = json!(kept_from);
    }
    printer.end(&keys)?;
    check_peers_known(printer.unknown_peers)?;
    if is_search {
        target.expect_no_later_run(term.time)?;
    }
    ensure!(
        gaps.is_empty() || !is_search,
        "the run lacks a part of the wanted time; ask again later, or leave it out with --from or --to"
    );
    Ok(())
}

/// A recording that is absent, lacks time or cannot be searched does not stop the others, but the command fails in the end.
async fn search_many(
    runs: &[Run],
    expected: &[String],
    times: Range,
    wanted: Arc<Wanted>,
    mut printer: Printer,
) -> anyhow::Result<()> {
    let (mut outcomes, mut lanes) = (Vec::new(), Vec::new());
    let looks = runs.iter().enumerate().map(|(number, run)| {
        let (run, wanted) = (run.on_lane(&mut lanes, number % LANES), wanted.clone());
        AbortOnDropHandle::new(tokio::spawn(async move { find_nothing(run?, times, wanted).await }))
    });
    let mut looks = stream::iter(looks).buffered(REQUESTS_AT_ONCE);
    printer.begin()?;
    for run in runs {
        let mut outcome = Searched { name: run.name(), ..Searched::default() };
        let earlier_unknown_peers = printer.unknown_peers;
        let mut search = async || {
            if let Some(Ok(Some((empty, notes)))) = looks.next().await {
                say_notes(&notes, Some(&empty.name));
                outcome = empty;
                return Ok(());
            }
            let (recording, span) = run.open(times.last).await?;
            outcome = Searched::of(run, &recording, span.gaps_in(times));
            let term = wanted.filter.term(&recording).await?;
            printer.list(&recording, &run.home(), Some(&outcome.name), term, &wanted)
        };
        if outcomes.last().is_none_or(|last: &Searched| last.searched || last.error.is_some()) {
            match search().await {
                Ok(()) => outcome.searched = !printer.more,
                Err(error) if error.is::<ClosedPipe>() => return Err(error),
                Err(error) => outcome.error = Some(format!("{error:#}")),
            }
        }
        outcome.unknown_peers = printer.unknown_peers - earlier_unknown_peers;
        outcomes.push(outcome);
    }
    let searched = outcomes
        .iter()
        .filter(|it| it.searched && it.gaps.is_empty() && it.unknown_peers == 0)
        .count();
    let listed = Vec::from_iter(runs.iter().map(Run::name));
    let absent = absent_names(expected.iter().map(String::as_str), &listed);
    let complete = searched == outcomes.len() && absent.is_empty();
    printer.end(&json!({"complete": complete, "recordings": outcomes, "absent": absent}))?;
    for Searched { name, gaps, kept_from, error, .. } in &outcomes {
        let notes = [
            error.as_ref().map(|error| format!("{name} was NOT searched: {error}")),
            (!gaps.is_empty()).then(|| format!("{name} {gaps}, so only a part of it is searched.")),
            kept_from.map(|kept_from| format!("{name}: {kept_from}")),
        ];
        notes.iter().flatten().for_each(|note| say!("{}", output::escaped(note)));
    }
    say!("Searched {searched} of {} in full.", counted(outcomes.len() as u64, "recording"));
    ensure!(outcomes.iter().all(|it| it.error.is_none()), "some recordings could not be searched");
    check_peers_known(printer.unknown_peers)?;
    ensure!(
        absent.is_empty(),
        "these expected recordings were not found among those that match: {}",
        absent.join(", ")
    );
    ensure!(
        outcomes.iter().all(|it| it.gaps.is_empty()),
        "some runs lack a part of the wanted time; ask again later, or leave it out with --from or --to"
    );
    Ok(())
}

/// Most of many runs have nothing that fits, and the nodes can show that side by side. Gives the run's outcome
/// and [notes](crate::opaque::notes) if so. In any other case the run is searched in its turn.
async fn find_nothing(
    run: Run,
    times: Range,
    wanted: Arc<Wanted>,
) -> Option<(Searched, Vec<String>)> {
    let Home::Cluster(client) = run.home() else { return None };
    if wanted.search.needle.is_everywhere() {
        return None;
    }
    let (recording, span) = run.open(times.last).await.ok()?;
    let term = wanted.filter.term(&recording).await.ok()?;
    let sides = Vec::from_iter(wanted.sides.iter().filter_map(|&(side, it)| it.map(|_| side)));
    let mut request = request_within(&sides, term, wanted.request.clone());
    loop {
        let page = client.search_events(recording.id(), &request).await.ok()?;
        if !page.events.is_empty() || page.unknown_peers.0 > 0 {
            return None;
        }
        let Some(next) = page.next else { break };
        request.start = Some(next);
    }
    let outcome = Searched::of(&run, &recording, span.gaps_in(times));
    let notes = spawn_blocking(move || crate::opaque::notes(&recording, term)).await.ok()?;
    Some((outcome, notes.unwrap_or_default()))
}

fn say_notes(notes: &[String], name: Option<&str>) {
    for note in notes {
        say!("In {}, {note}.", output::escaped(name.unwrap_or("this run")));
    }
}

impl Searched {
    fn of(run: &Run, recording: &Recording, gaps: Gaps) -> Searched {
        Searched {
            name: run.name(),
            gaps,
            unfinished: recording.facts().end == Ending::CutShort,
            kept_from: KeptFrom::of(recording.start()),
            ..Searched::default()
        }
    }
}

impl Printer {
    fn begin(&self) -> anyhow::Result<()> {
        output::text(if self.style.json { "{\"events\": [" } else { "" })
    }

    /// Each event gets the recording's `name`, if that is given.
    fn list(
        &mut self,
        recording: &Recording,
        home: &Home,
        name: Option<&str>,
        term: Term,
        wanted: &Wanted,
    ) -> anyhow::Result<()> {
        let queues_within = |time| -> Vec<Queue> {
            let queue = |&(side, events): &(Side, Option<Range>)| {
                let term = Term { events: events?, time, ..term };
                let events = home.find(recording, side, term, &wanted.search, &wanted.request);
                Some(Queue { side, events: events.peekable(), bytes: recording.event_bytes(side) })
            };
            wanted.sides.iter().filter_map(queue).collect()
        };
        let blocks = wanted.sides.iter().flat_map(|&(side, _)| recording.outlines(side));
        let (mut windows, mut queues) =
            (windows(&Vec::from_iter(blocks), term.time).into_iter(), Vec::new());
        let (mut legend, listed_before) = (Legend::new(recording), self.listed);
        let bar = progress::bar("searching", Some(recording.facts().instructions.0));
        loop {
            let Some((queue, (hit, fit))) = earliest(&mut queues)? else {
                let Some(window) = windows.next() else { break };
                queues = queues_within(window);
                continue;
            };
            bar.set_position(hit.event.instruction.0);
            if fit == Fit::UnknownPeer {
                self.unknown_peers += 1;
                continue;
            }
            self.more = self.listed == self.style.limit();
            if self.more {
                return Ok(());
            }
            let mut entry = |event, part| {
                let entry = queue.entry(event, &wanted.search.needle, part)?;
                anyhow::Ok(entry.described(&mut legend)?.of(name))
            };
            let Hit { event, mut split } = hit;
            let last_part = split.pop().map(|part| part.offsets);
            let earlier_parts = split.iter().map(|part| entry(part.event, Some(part.offsets)));
            let earlier_parts = earlier_parts.collect::<Result<_, _>>()?;
            self.print(&Listed { earlier_parts, entry: entry(event, last_part)? })?;
            if !self.style.json && !wanted.search.needle.is_everywhere() {
                print_what_follows(recording, &mut legend, queue.side, &event)?;
            }
        }
        drop(bar);
        say_if_without_peers(&wanted.search, recording, name)?;
        if self.listed == listed_before && !wanted.search.needle.is_everywhere() {
            // The search itself has succeeded, so a hint that cannot be had is left out.
            say_notes(&crate::opaque::notes(recording, term).unwrap_or_default(), name);
        }
        Ok(())
    }

    fn print(&mut self, found: &Listed) -> anyhow::Result<()> {
        let separator = if self.listed == 0 { "\n" } else { ",\n" };
        self.listed += 1;
        let parts = found.earlier_parts.iter().chain([&found.entry]);
        output::text(&match self.style.json {
            true => format!("{separator}{}", serde_json::to_string(found)?),
            false => parts.map(|part| self.style.text(part)).collect(),
        })
    }

    /// The keys of `further` go at the end of the JSON object.
    fn end(&self, further: &Value) -> anyhow::Result<()> {
        let keys = further.as_object().into_iter().flatten();
        let further_keys =
            String::from_iter(keys.map(|(key, value)| format!(", \"{key}\": {value}")));
        let Printer { ref style, listed, more, unknown_peers } = *self;
        match (style.json, more, listed) {
            (true, ..) => output::line(format!(
                "\n], \"more\": {more}, \"unknown_peers\": {unknown_peers}{further_keys}}}"
            )),
            (false, true, _) => output::line("... and more; --limit or --all lists them"),
            (false, false, 0) => output::line("No event fits."),
            (false, false, _) => Ok(()),
        }
    }
}

/// A request that has a trace ID is easy to find, and its reply seldom has that.
fn print_what_follows(
    recording: &Recording,
    legend: &mut Legend,
    side: Side,
    event: &Event,
) -> anyhow::Result<()> {
    let other = match (side, legend.opening(side, event)?.map(|it| it.dialled)) {
        (Side::Inputs, Some(false)) => Side::Outputs,
        (Side::Outputs, Some(true)) => Side::Inputs,
        _ => return Ok(()),
    };
    let time =
        Range { first: event.time.0, last: event.time.0.saturating_add(REPLY_NANOSECONDS_MAX) };
    let term = Term { time, channels: Range::only(event.channel.0.into()), ..Term::EVERYTHING };
    let mut later = recording.events(other, &Selector { terms: vec![term] });
    let is_earlier = |next: &Event| next.instruction < event.instruction;
    let Some(next) = later.find(|next| !next.as_ref().is_ok_and(is_earlier)).transpose()? else {
        return Ok(());
    };
    let bytes = recording.event_bytes(other).read(next.position, next.len.min(200))?.to_vec();
    let entry = Entry {
        side: other,
        event: next,
        bytes,
        marked: Vec::new(),
        channel_info: None,
        recording_name: None,
    };
    output::line(format!("    the next {other} on its connection is {}", entry.in_brief()))
}

impl Queue {
    /// `part` is what the event holds of a text that spans several events.
    fn entry(
        &mut self,
        event: Event,
        needle: &Needle,
        part: Option<Range>,
    ) -> anyhow::Result<Entry> {
        let (bytes, mut marked) = (self.bytes.of(&event)?.to_vec(), RunSet::default());
        needle.runs_in(&bytes).chain(part).for_each(|run| marked.add(&[run]));
        Ok(Entry {
            side: self.side,
            event,
            bytes,
            marked: marked.into_runs(),
            channel_info: None,
            recording_name: None,
        })
    }
}

/// Cuts `time` into ever longer parts. An early match on one side then need not wait for the whole
/// of the other side to be searched.
///
/// A search reads all the bytes of a block of the index, so those of a block that is cut are read twice.
fn windows(blocks: &[Outline], time: Range) -> Vec<Range> {
    let start = blocks.iter().map(|block| block.times.first).min().unwrap_or_default();
    let end = blocks.iter().map(|block| block.times.last).max().unwrap_or_default();
    let (start, end) = (time.first.max(start), time.last.min(end));
    let cuts = [256, 16].map(|parts| start + end.saturating_sub(start) / parts);
    let bytes_at = |time: Range| -> u64 {
        let fitting = blocks.iter().filter(|block| block.times.overlaps(time));
        fitting.map(|block| block.positions.last.saturating_sub(block.positions.first)).sum()
    };
    let is_cheap = |cut| bytes_at(Range::only(cut)) <= bytes_at(time) / REREAD_DIVISOR;
    let lasts = cuts.into_iter().filter(|&cut| cut < end && is_cheap(cut)).chain([time.last]);
    let mut first = time.first;
    let window =
        |last: u64| Range { first: std::mem::replace(&mut first, last.wrapping_add(1)), last };
    lasts.map(window).filter(|window| window.first <= window.last).collect()
}

/// Takes the event that happened first.
fn earliest(queues: &mut [Queue]) -> anyhow::Result<Option<(&mut Queue, (Hit, Fit))>> {
    // An error has no instruction, and so comes before any event.
    let instruction = |head: &anyhow::Result<(Hit, Fit)>| {
        head.as_ref().ok().map(|(hit, _)| hit.event.instruction)
    };
    let heads =
        queues.iter_mut().filter_map(|queue| Some((instruction(queue.events.peek()?), queue)));
    let Some((_, queue)) = heads.min_by_key(|&(instruction, _)| instruction) else {
        return Ok(None);
    };
    Ok(queue.events.next().transpose()?.map(|hit| (queue, hit)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_search_is_cut_into_windows_only_where_that_reads_little_twice() {
        let block = |number: u64| {
            let own = Range { first: 1000 * number, last: 1000 * number + 999 };
            Outline {
                numbers: own,
                positions: own,
                instructions: own,
                times: own,
                channels: [None; 2],
            }
        };
        let count = |blocks| windows(&Vec::from_iter((0..blocks).map(block)), Range::ALL).len();
        assert_eq!([1, 8, 100].map(count), [1, 1, 3]);
    }
}
