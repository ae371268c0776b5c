//! What `sources` and `sinks` share: a query at the grain of bytes, told in events.

use anyhow::anyhow;
use contrail_api::{Direction, POLICY_FOR_PEOPLE, PolicyNote, SourcePattern};
use contrail_machine::Event;
use contrail_query::sets::{Block, Rows};
use contrail_query::{Observed, Policy, Query, Range, Selector, Term};
use contrail_recording::{Recording, Side};
use contrail_views::{Ends, Marked, PatternError, Sifting};
use serde_json::{Value, json};

use crate::{
    across, advice,
    exit::bad_input,
    found::{self, Found},
    listing::{Filter, Sift, Style, noun, say_if_without_peers},
    local::{self, Local},
    output,
    pair_file::PairFile,
    target::Target,
    text::Text,
    values,
    words::counted,
};

#[derive(Debug, clap::Args)]
pub(crate) struct Options {
    /// Ask only about these byte offsets within the event: 4, or 4-11
    #[arg(long, value_name = "RANGE", value_parser = values::range)]
    bytes: Option<Range>,
    /// Ask only about this text, wherever it occurs in the event. Escapes: \n \r \t \\ \x1b
    #[arg(long, value_name = "TEXT", conflicts_with = "bytes", allow_hyphen_values = true)]
    text: Option<Text>,
    /// Only `sinks` has an option for it.
    #[arg(skip)]
    pub(crate) pattern: Option<String>,
    #[arg(long, value_parser = values::policy, default_value_t = POLICY_FOR_PEOPLE)]
    #[arg(help = advice::POLICY_HELP)]
    pub(crate) policy: Policy,
    #[command(flatten)]
    pub(crate) filter: Filter,
    #[command(flatten)]
    sift: Sift,
    #[command(flatten)]
    pub(crate) style: Style,
    #[command(flatten)]
    services: across::Options,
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

/// The bytes that a question is about.
#[derive(Clone)]
pub(crate) struct Asked {
    side: Side,
    pub(crate) selector: Selector,
    pub(crate) first: Event,
    /// Whether they were chosen by `--text`, so that the user cannot know which events have them.
    is_text: bool,
}

/// Asks about the events of `side` with these `numbers`, and prints those of the other side.
pub(crate) async fn of_events(
    target: &Target,
    recording: &Recording,
    side: Side,
    numbers: Range,
    mut options: Options,
) -> anyhow::Result<()> {
    let asked = options.asked(recording, side, numbers)?;
    let filter = options.selector_of_the_answer(recording).await?;
    let own = asked.selector.clone();
    let [sources, sinks] = if side == Side::Inputs { [own, filter] } else { [filter, own] };
    // The rows of many events can be far larger than their ends, which are all that is shown.
    let ends = numbers.first != numbers.last && !options.services.across;
    let query = Query { sources, sinks, policy: options.policy, ends, ..Query::default() };
    let (rec, number) = (target.as_typed(), asked.first.number);
    let next = match side {
        Side::Inputs => format!(
            "`contrail sinks {rec} --input {number} --compared --from TIME` shows where \
             branches read it.\nFor TIME, give the time of the request that went wrong."
        ),
        Side::Outputs => {
            let why = format!(
                "`contrail why {rec} --output {number}` shows the decisions that led to it."
            );
            match options.policy {
                Policy::Table => format!(
                    "{why}\nIf you suspect input N, `contrail explain {rec} --input N --output {number}` \
                     finds any look-up that has cut its flow."
                ),
                _ => why,
            }
        }
    };
    let room = options.local.resources.room_for_an_event();
    if options.services.across {
        let heading = || asked.print(recording, &options.style, room);
        return options.print_flow(target, query, side, json!({}), heading, &next).await;
    }
    let [inputs, outputs] = options.answer(target, recording, &query, side).await?;
    if options.style.json {
        let head = json!(PolicyNote::of(options.policy, recording));
        return found::print_json(head, [inputs, outputs], &options.style);
    }

    let [taking_part, found] =
        if side == Side::Inputs { [inputs, outputs] } else { [outputs, inputs] };
    let (mut postponed, count) = (Vec::new(), taking_part.involved.events);
    if taking_part.is_empty() {
        asked.print(recording, &options.style, room)?;
    } else {
        postponed = taking_part.print_asked(&options.style)?;
        asked.print_absent(recording, count)?;
    }
    output::line("")?;
    found.print_text(&query, &next, &options.style).await?;
    found::print_last_inputs(recording, &postponed, &options.style, room)
}

pub(crate) async fn of_state(
    target: &Target,
    recording: &Recording,
    State { observed, heading, json: (key, subject), next }: State,
    mut options: Options,
) -> anyhow::Result<()> {
    let (sources, policy) = (options.selector_of_the_answer(recording).await?, options.policy);
    let query = Query { sources, observed, policy, ..Query::default() };
    if options.services.across {
        let head = json!({ key: subject });
        return options
            .print_flow(target, query, Side::Outputs, head, || output::text(&heading), &next)
            .await;
    }
    let [inputs, _] = options.answer(target, recording, &query, Side::Outputs).await?;
    if options.style.json {
        let mut head = json!(PolicyNote::of(policy, recording));
        head[key] = subject;
        return found::print_json(head, [inputs], &options.style);
    }
    output::line(heading)?;
    inputs.print_text(&query, &next, &options.style).await
}

pub(crate) fn matching_sources(
    recording: &Recording,
    among: &Selector,
    pattern: &SourcePattern,
) -> anyhow::Result<Selector> {
    contrail_views::matching_sources(recording, among, pattern).map_err(|error| match error {
        PatternError::Recording(error) => error.into(),
        refused @ PatternError::Refused(_) => bad_input(refused),
    })
}

/// A script's query may reach past the end, but a person who names no real byte has mistyped.
pub(crate) fn first_selected(
    recording: &Recording,
    side: Side,
    term: Term,
) -> anyhow::Result<Event> {
    let Some(event) = recording.events(side, &Selector { terms: vec![term] }).next() else {
        let (facts, noun, number) = (recording.facts(), noun(side), term.events.first);
        if let Some(expiry) = recording.start().expiry_of(side, number) {
            return Err(bad_input(anyhow!(expiry)));
        }
        let count = if side == Side::Inputs { facts.inputs } else { facts.outputs };
        return Err(bad_input(match number < count {
            true => anyhow!("{noun} {number} has no byte at offset {}", term.bytes.first),
            false => anyhow!("there is no {noun} {number}: the run has {}", counted(count, noun)),
        }));
    };
    Ok(event?)
}

impl Asked {
    /// Lists the events, with the text marked in them, and counts those beyond the limit.
    pub(crate) fn print(
        &self,
        recording: &Recording,
        style: &Style,
        room: u64,
    ) -> anyhow::Result<()> {
        let mut events = recording.events(self.side, &self.selector);
        let mark = |event: Event| {
            let mut selected = Vec::new();
            if self.is_text {
                self.selector.select(&event, &mut selected);
            }
            let run = |it: &std::ops::Range<u32>| Range {
                first: it.start.into(),
                last: u64::from(it.end) - 1,
            };
            Marked { event, offsets: selected.iter().map(run).collect() }
        };
        let listed = events.by_ref().take(style.limit().max(1)).map(|event| Ok(mark(event?)));
        found::print_with_last_inputs(recording, self.side, listed, style, room)?;
        match events.try_fold(0, |count, event| event.map(|_| count + 1))? {
            0 => Ok(()),
            rest => output::line(format!("... and {rest} more; --limit or --all lists them")),
        }
    }

    /// Counts the events that have the text, but are not among those `taking_part` in the answer.
    fn print_absent(&self, recording: &Recording, taking_part: u64) -> anyhow::Result<()> {
        let mut events = recording.events(self.side, &self.selector).take_while(|_| self.is_text);
        let count: u64 = events.try_fold(0, |count, event| event.map(|_| count + 1))?;
        match count.saturating_sub(taking_part) {
            0 => Ok(()),
            rest => output::line(format!(
                "The text is also in {}, with no part in the answer.",
                counted(rest, &format!("more {}", noun(self.side)))
            )),
        }
    }

    pub(crate) fn is_one_event(&self, recording: &Recording) -> bool {
        recording.events(self.side, &self.selector).nth(1).is_none()
    }
}

impl Options {
    pub(crate) fn asked(
        &self,
        recording: &Recording,
        side: Side,
        numbers: Range,
    ) -> anyhow::Result<Asked> {
        let term =
            Term { events: numbers, bytes: self.bytes.unwrap_or(Range::ALL), ..Term::EVERYTHING };
        let first = first_selected(recording, side, term)?;
        let ignore_case = self.sift.ignores_case();
        if let Some(expression) = self.pattern.clone() {
            let pattern = SourcePattern { expression, ignore_case, may_widen: false };
            let selector = matching_sources(recording, &Selector { terms: vec![term] }, &pattern)?;
            let missing = || bad_input(anyhow!("the pattern matches nothing in those inputs"));
            let first =
                first_selected(recording, side, *selector.terms.first().ok_or_else(missing)?)?;
            return Ok(Asked { side, selector, first, is_text: true });
        }
        let Some(text) = &self.text else {
            return Ok(Asked {
                side,
                selector: Selector { terms: vec![term] },
                first,
                is_text: false,
            });
        };
        let room = self.local.resources.room_for_an_event();
        let mut terms = text.terms(recording, side, numbers, ignore_case, room)?;
        let missing = || match numbers.first == numbers.last {
            true => anyhow!("{side} {} does not contain {text}", numbers.first),
            false => anyhow!("none of those {side}s contains {text}"),
        };
        let &first = terms.first().ok_or_else(missing).map_err(bad_input)?;
        let first = first_selected(recording, side, first)?;
        // Expired outputs may have held the text too, and a flow must know that.
        if self.services.across
            && side == Side::Outputs
            && numbers.first < recording.start().outputs
        {
            let events = Range { last: recording.start().outputs - 1, ..numbers };
            terms.push(Term { events, ..Term::EVERYTHING });
        }
        Ok(Asked { side, selector: Selector { terms }, first, is_text: true })
    }

    /// A flow may pass through any time and channel on its way, so only its ends are filtered.
    async fn selector_of_the_answer(&self, recording: &Recording) -> anyhow::Result<Selector> {
        self.services.check()?;
        Ok(match self.services.across {
            true => Selector::everything(),
            false => Selector { terms: vec![self.filter.term(recording).await?] },
        })
    }

    /// For `--across`. What is `asked` about is told by `head` in JSON, and otherwise printed by `heading`.
    async fn print_flow(
        &self,
        target: &Target,
        query: Query,
        asked: Side,
        head: Value,
        heading: impl FnOnce() -> anyhow::Result<()>,
        next: &str,
    ) -> anyhow::Result<()> {
        let Options { services, filter, local, style, .. } = self;
        let direction = if asked == Side::Inputs { Direction::Sinks } else { Direction::Sources };
        let sifting = self.sifting()?;
        let followed = services.follow(target, direction, query, filter, local).await?;
        if style.json {
            return followed.print_json(head, &sifting, style);
        }
        heading()?;
        output::line("")?;
        followed.print_text(next, &sifting, style)
    }

    /// For the side that was not asked about.
    fn sifting(&self) -> anyhow::Result<Sifting> {
        self.sift.sifting(&self.style, self.local.resources.room_for_an_event())
    }

    /// Runs that outgrow their allowance wait on the disk until the engine has ended.
    async fn gather(&mut self, target: &Target, query: &Query) -> anyhow::Result<Ends> {
        let allowance = self.local.resources.set_aside();
        let (mut ends, mut files) = (Ends::of(query), [PairFile::default(), PairFile::default()]);
        let take = &mut |block: &Block| {
            ends.add_rows(&Rows::unpack(block)?);
            if ends.memory_bytes() > allowance.beside_the_engine {
                let (sources, sinks) = std::mem::replace(&mut ends, Ends::of(query)).into_runs();
                for (file, runs) in files.iter_mut().zip([sources, sinks]) {
                    runs.iter().try_for_each(|run| file.push([run.first, run.last]))?;
                }
            }
            Ok(())
        };
        target.answer(query, &self.local, take).await?;
        for (side, file) in [Side::Inputs, Side::Outputs].into_iter().zip(files) {
            for run in file.read()? {
                let [first, last] = run?;
                ends.add(side, &[Range { first, last }]);
                local::check_memory(ends.memory_bytes(), allowance.afterwards)?;
            }
        }
        Ok(ends)
    }

    /// The inputs and the outputs. Only the side that was not `asked` about is sifted.
    async fn answer(
        &mut self,
        target: &Target,
        recording: &Recording,
        query: &Query,
        asked: Side,
    ) -> anyhow::Result<[Found; 2]> {
        let room = self.local.resources.room_for_an_event();
        let sifted = self.sifting()?;
        say_if_without_peers(&sifted.filter, recording, None)?;
        let plain =
            Sifting { limit: sifted.limit, event_bytes_max: Some(room), ..Sifting::default() };
        let ends = self.gather(target, query).await?;
        let siftings = [Side::Inputs, Side::Outputs]
            .map(|side| Some(if side == asked { &plain } else { &sifted }));
        let [inputs, outputs] = ends.finish(recording, query, siftings)?;
        if inputs.cut_short || outputs.cut_short {
            return Err(local::over_budget("an event is too long to search in this much memory"));
        }
        let [for_inputs, for_outputs] = siftings.map(|one| one.cloned().unwrap_or_default());
        let found = |side, involved, sifting| Found {
            recording: recording.clone(),
            name: None,
            side,
            involved,
            sifting,
            room,
        };
        Ok([found(Side::Inputs, inputs, for_inputs), found(Side::Outputs, outputs, for_outputs)])
    }
}
