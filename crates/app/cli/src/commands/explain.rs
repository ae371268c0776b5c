//! `contrail explain`

use contrail_api::{
    Big, Cut, Explanation, ExplanationRequest, POLICY_FOR_PEOPLE, PolicyNote, not_followed,
};
use contrail_client::Client;
use contrail_engine::Engine;
use contrail_explain::{Activity, Error, Explainer};
use contrail_machine::Position;
use contrail_query::sets::{Block, Rows};
use contrail_query::{Grain, Policy, Query, Range, Selector, Term};
use contrail_recording::{Recording, Side};
use contrail_views::Marked;
use serde_json::Value;

use crate::{
    advice,
    exit::bad_input,
    found::tell_with_last_input,
    influence::first_selected,
    listing::Style,
    local::{self, Resources},
    output, progress, remote, story,
    target::Target,
    values,
    words::counted,
};

#[derive(Debug, clap::Args)]
#[command(after_help = "Examples:\n  contrail explain day.rec --input 99 --output 1234\n  \
                        contrail explain day.rec --input 99:12 --output 1234:4 --assembly")]
pub(crate) struct Arguments {
    #[command(flatten)]
    target: Target,
    /// Start at this input, or at one byte of it [default offset: the first that reaches the output]
    #[arg(long, value_name = "N[:OFFSET]", value_parser = values::event_byte)]
    #[arg(required_unless_present = "input_position", conflicts_with = "input_position")]
    input: Option<Term>,
    /// End at this output, or at one byte of it [default offset: the first that the input reaches]
    #[arg(long, value_name = "N[:OFFSET]", value_parser = values::event_byte)]
    #[arg(required_unless_present = "output_position", conflicts_with = "output_position")]
    output: Option<Term>,
    /// In place of --input: the position of a byte among all input bytes
    #[arg(long, value_name = "P", value_parser = values::count)]
    input_position: Option<u64>,
    /// In place of --output: the position of a byte among all output bytes
    #[arg(long, value_name = "Q", value_parser = values::count)]
    output_position: Option<u64>,
    #[arg(long, value_parser = values::policy)]
    #[arg(help = format!("{} [default: table, or data with --input-position]", advice::POLICY_HELP))]
    policy: Option<Policy>,
    /// Show every instruction, and not just each source line
    #[arg(long)]
    assembly: bool,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    resources: Resources,
}

/// Where the work is done.
enum Venue {
    Cluster(Client),
    Here(Engine),
}

/// A flow under `index` can be dense, so a longer one is looked for only if the user asks.
const CUT_SEARCH_INSTRUCTIONS_MAX: u64 = 1 << 28;
/// The API writes these as strings, for JavaScript's sake. Scripts get numbers.
const COUNTS: [&str; 4] = ["instruction", "last_instruction", "count", "instructions_traced"];

pub(crate) async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { target, resources, .. } = &arguments;
    // The form with positions is for scripts, and `docs/spec/cli.md` fixes its default.
    let for_people = arguments.input_position.is_none();
    let policy =
        arguments.policy.unwrap_or(if for_people { POLICY_FOR_PEOPLE } else { Policy::Data });
    let recording = target.open().await?;
    let mut input = named(&recording, Side::Inputs, arguments.input, arguments.input_position)?;
    let mut output = named(&recording, Side::Outputs, arguments.output, arguments.output_position)?;
    let venue = match target.on_cluster().await? {
        Some((client, _)) => Venue::Cluster(client),
        None => Venue::Here(resources.start(
            resources.config()?,
            &recording,
            target.graph_store(&recording),
        )?),
    };
    let explanation = venue.find_path(&recording, [&mut input, &mut output], policy).await?;
    let span = output.event.instruction.0.checked_sub(input.event.instruction.0);
    let may_be_cut = !explanation.flows && policy == Policy::Table && !arguments.json;
    let cuts = match span.filter(|_| may_be_cut) {
        Some(..=CUT_SEARCH_INSTRUCTIONS_MAX) => {
            Some(venue.find_cuts(&recording, [input.clone(), output.clone()]).await)
        }
        _ => None,
    };
    if let Venue::Here(engine) = &venue {
        engine.clone().shut_down().await;
    }
    if arguments.json {
        let mut json = serde_json::to_value(&explanation)?;
        unquote_counts(&mut json);
        return output::json(&json);
    }
    let verdict = if explanation.flows {
        let steps = counted(explanation.steps.len() as u64, "step");
        let story = story::tell(&explanation.steps, arguments.assembly);
        let cuts = Some(&explanation.cuts).filter(|cuts| !cuts.is_empty());
        format!(
            "It flows under policy {policy}, in {steps}:\n\n{story}\n\n{}{}",
            cuts.map_or(String::new(), |cuts| story::tell_cuts(cuts) + "\n"),
            not_followed(policy)
        )
    } else if span.is_none() {
        "No flow: the output was sent before the input arrived.".into()
    } else {
        let (rec, number) = (target.as_typed(), output.event.number);
        let next =
            format!("`contrail why {rec} --output {number}` shows the decisions that led to it.");
        let next = match cuts {
            Some(Ok(cuts)) if cuts.is_empty() => format!("No look-up has cut it.\n{next}"),
            Some(Ok(cuts)) => story::tell_cuts(&cuts),
            Some(Err(error)) => format!("The search for a look-up has failed: {error:#}.\n{next}"),
            None if may_be_cut => {
                format!("With --policy index, this names any look-up that has cut it.\n{next}")
            }
            None => next,
        };
        format!("No flow under policy {policy}.\n{}", advice::after_nothing(policy, &next))
    };
    let (style, room) = (Style::default(), resources.room_for_an_event());
    let [input, output] = [(Side::Inputs, input), (Side::Outputs, output)]
        .map(|(side, end)| tell_with_last_input(&recording, side, end, &style, room));
    output::line(format!("{}{}\n{verdict}", input?, output?))
}

/// The event, with its byte marked if one was named.
fn named(
    recording: &Recording,
    side: Side,
    term: Option<Term>,
    position: Option<u64>,
) -> anyhow::Result<Marked> {
    let term = match (term, position.unwrap_or_default()) {
        (Some(term), _) => term,
        (None, position) => {
            let event = recording.event_at(side, Position(position))?;
            let event = event
                .ok_or_else(|| bad_input(Error::for_absent_byte(recording, side, position)))?;
            let (events, bytes) =
                (Range::only(event.number.0), Range::only(position - event.position.0));
            Term { events, bytes, ..Term::EVERYTHING }
        }
    };
    let offsets = Vec::from_iter(Some(term.bytes).filter(|&bytes| bytes != Range::ALL));
    Ok(Marked { event: first_selected(recording, side, term)?, offsets })
}

impl Venue {
    async fn find_path(
        &self,
        recording: &Recording,
        ends: [&mut Marked; 2],
        policy: Policy,
    ) -> anyhow::Result<Explanation> {
        match self.choose(recording, ends, policy).await? {
            Some(request) => self.explain(recording, request).await,
            None => Ok(Explanation::no_flow(PolicyNote::of(policy, recording))),
        }
    }

    /// For two ends that have no flow under `table`. It finds none if `index` has no flow either.
    async fn find_cuts(
        &self,
        recording: &Recording,
        mut ends: [Marked; 2],
    ) -> anyhow::Result<Vec<Cut>> {
        Ok(self.find_path(recording, ends.each_mut(), Policy::Index).await?.cuts)
    }

    /// Marks a byte in each event that has none marked. `None` if no choice has a flow.
    async fn choose(
        &self,
        recording: &Recording,
        mut ends: [&mut Marked; 2],
        policy: Policy,
    ) -> anyhow::Result<Option<ExplanationRequest>> {
        if ends.iter().any(|end| end.offsets.is_empty()) {
            let [sources, sinks] = ends.each_ref().map(|Marked { event, offsets }| {
                let bytes = offsets.first().copied().unwrap_or(Range::ALL);
                let term = Term { events: Range::only(event.number.0), bytes, ..Term::EVERYTHING };
                Selector { terms: vec![term] }
            });
            let query = Query { sources, sinks, policy, grain: Grain::Byte, ..Query::default() };
            let Some(pair) = self.first_pair(recording, &query).await? else { return Ok(None) };
            for (end, position) in ends.iter_mut().zip(pair) {
                end.offsets = vec![Range::only(position - end.event.position.0)];
            }
        }
        let [input_position, output_position] =
            ends.map(|end| Big(end.event.position.0 + end.offsets[0].first));
        Ok(Some(ExplanationRequest { input_position, output_position, policy }))
    }

    /// The first source of the first row, and that row's sink.
    async fn first_pair(
        &self,
        recording: &Recording,
        query: &Query,
    ) -> anyhow::Result<Option<[u64; 2]>> {
        let mut first = None;
        let keep = &mut |block: &Block| {
            if first.is_none() {
                first = Rows::unpack(block)?.rows().next();
            }
            Ok(())
        };
        match self {
            Venue::Here(engine) => {
                let question = local::Question { recording, query, source: Default::default() };
                local::answer_on(engine, question, keep).await?;
            }
            Venue::Cluster(client) => {
                remote::answer(client, recording.id(), query, false, keep).await?
            }
        }
        Ok(first.map(|row| [row.sources[0].first, row.sink]))
    }

    async fn explain(
        &self,
        recording: &Recording,
        request: ExplanationRequest,
    ) -> anyhow::Result<Explanation> {
        let explainer = match self {
            Venue::Here(engine) => Explainer::new(engine.clone()),
            Venue::Cluster(client) => {
                let _spinner = progress::bar("explaining", None);
                let found = client.explain(recording.id(), request).await?;
                return Ok(Explanation {
                    note: PolicyNote::of(request.policy, recording),
                    ..found
                });
            }
        };
        let bar = progress::bar("explaining", Some(1));
        let report = |activity| match activity {
            Activity::FindingTrail(progress) => local::show(&bar, &progress),
            Activity::Tracing { done, total } => {
                bar.set_length(total.max(1));
                bar.set_position(done);
                bar.set_message("replaying where the value moved");
            }
        };
        explainer.explain(recording.id(), request, &report).await.map_err(|error| match error {
            Error::Engine(failure) => local::explain(failure),
            Error::Recording(error) => error.into(),
            _ => error.into(),
        })
    }
}

fn unquote_counts(value: &mut Value) {
    match value {
        Value::Array(items) => items.iter_mut().for_each(unquote_counts),
        Value::Object(fields) => {
            for (key, field) in fields {
                match field.as_str().and_then(|text| text.parse::<u64>().ok()) {
                    Some(count) if COUNTS.contains(&key.as_str()) => *field = count.into(),
                    _ => unquote_counts(field),
                }
            }
        }
        _ => {}
    }
}
