//! `contrail why`

use anyhow::{anyhow, bail};
use contrail_api::{Candidates, Decisions, POLICY_FOR_PEOPLE};
use contrail_machine::Event;
use contrail_query::{Observed, Policy, Range, Term};
use contrail_recording::{Recording, Side};
use contrail_views::{Reach, Request, fills_the_list, last_message};
use indicatif::HumanCount;

use crate::{
    advice::POLICY_HELP,
    decisions::{self, Question},
    exit::bad_input,
    influence::first_selected,
    listing::{Entry, Filter, Style},
    local::{Allowance, Local},
    output,
    target::Target,
    values,
    words::counted,
};

/// Each takes seconds, so beyond this many the user is asked to choose.
const QUERIES_MAX: u64 = 64;

#[derive(Debug, clap::Args)]
#[command(group = clap::ArgGroup::new("subject").required(true))]
#[command(
    after_help = "Examples:\n  contrail why day.rec --output 1234\n  contrail why day.rec --fault"
)]
pub(crate) struct Arguments {
    #[command(flatten)]
    target: Target,
    /// Ask about this reply, as `contrail events` numbers it
    #[arg(long, value_name = "N", value_parser = values::count, group = "subject")]
    output: Option<u64>,
    /// Ask about the crash that ended the run
    #[arg(long, group = "subject")]
    fault: bool,
    /// Take this input as the request, or `last` for the latest candidate [default: any earlier message on its channel]
    #[arg(long, value_name = "N|last", value_parser = choice, conflicts_with = "instructions")]
    request: Option<Choice>,
    /// Look at this many instructions before the reply or crash [default: all since the request]
    #[arg(long, value_name = "N", value_parser = values::positive_count)]
    instructions: Option<u64>,
    #[arg(long, value_parser = values::policy, default_value_t = POLICY_FOR_PEOPLE, help = POLICY_HELP)]
    policy: Policy,
    #[command(flatten)]
    filter: Filter,
    #[command(flatten)]
    style: Style,
    #[command(flatten)]
    local: Local,
}

/// The input that the user takes for the request.
#[derive(Clone, Copy, Debug)]
enum Choice {
    Number(u64),
    LastCandidate,
}

fn choice(text: &str) -> Result<Choice, &'static str> {
    match text {
        "last" => Ok(Choice::LastCandidate),
        _ => {
            values::count(text).map(Choice::Number).or(Err("expected an input's number, or `last`"))
        }
    }
}

pub(crate) async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments {
        target, output, request, instructions, policy, filter, style, mut local, ..
    } = arguments;
    let recording = target.open().await?;
    let reply = output.map(|number| event(&recording, Side::Outputs, number)).transpose()?;
    if reply.is_none() {
        target.expect_a_fault().await?;
    }
    let last = reply.map_or(recording.facts().instructions, |reply| reply.instruction).0;
    let only = |input: Option<Event>| input.map_or(Request::Absent, Request::One);
    let candidates = || match reply {
        Some(reply) => contrail_views::request_of(&recording, reply, Reach::WHOLE_RUN),
        None => last_message(&recording).map(only),
    };
    let request = match (request, instructions) {
        (Some(Choice::Number(number)), _) => Request::One(event(&recording, Side::Inputs, number)?),
        (Some(Choice::LastCandidate), _) => only(candidates()?.last()),
        (None, Some(_)) => Request::Absent,
        (None, None) => candidates()?,
    };
    let first = match (instructions, request) {
        (Some(instructions), _) => {
            let first = last.saturating_sub(instructions);
            decisions::check_given(Range { first, last }).map(|()| first)?
        }
        (None, Request::One(input)) if input.instruction.0 > last => {
            let problem = anyhow!("input {} came later, so it cannot be the request", input.number);
            return Err(bad_input(problem));
        }
        (None, Request::One(first) | Request::Several { first, .. }) => first.instruction.0,
        (None, Request::Absent | Request::CutShort { .. }) => recording.span().start.0,
    };
    let question = Question {
        target: &target,
        recording: &recording,
        sources: contrail_query::Selector { terms: vec![filter.term(&recording).await?] },
        instructions: Range { first, last },
        request,
        policy,
    };
    let allowance = local.resources.set_aside();
    let decisions = answer(question, &local, allowance, &style).await?;
    match style.json {
        true => output::json(&decisions),
        false => output::line(tell(&decisions, &style).trim_end()),
    }
}

fn event(recording: &Recording, side: Side, number: u64) -> anyhow::Result<Event> {
    let term = Term { events: Range::only(number), ..Term::EVERYTHING };
    first_selected(recording, side, term)
}

/// Covering every candidate can take many queries. So the decisions since the last candidate, which
/// are listed first in any case, are asked about first. If they fill the list, they are the answer.
/// If not, a person gets to read them while waiting, or while choosing.
async fn answer(
    question: Question<'_>,
    local: &Local,
    allowance: Allowance,
    style: &Style,
) -> anyhow::Result<Decisions> {
    if let Request::Several { last, .. } = question.request
        && let instructions = (Range { first: last.instruction.0, ..question.instructions })
        && queries(instructions) == 1
        && queries(question.instructions) > 1
    {
        let since_last = Question { instructions, sources: question.sources.clone(), ..question };
        let found = since_last.ask(local, allowance, style).await?;
        if fills_the_list(&found, style.limit()) {
            return Ok(found);
        } else if !style.json {
            say!("Only if the request is input {}:\n\n{}", last.number, tell(&found, style));
        }
    }
    check_cost(&question).map_err(bad_input)?;
    question.ask(local, allowance, style).await
}

fn queries(instructions: Range) -> u64 {
    (instructions.last - instructions.first) / Observed::BRANCH_INSTRUCTIONS_MAX + 1
}

/// Refuses a question that would take too long, and tells the user of one that will take long.
fn check_cost(&Question { request, instructions, .. }: &Question<'_>) -> anyhow::Result<()> {
    let shorten = || "--instructions sets a shorter range".to_owned();
    let (problem, remedy) = match request {
        Request::One(input) => (format!("the range begins at input {}", input.number), shorten()),
        Request::Several { first, last, count, .. } => (
            format!(
                "its request can be any of {count} inputs, from input {} to input {}",
                first.number, last.number
            ),
            format!(
                "if the guest answers at once, give --request {} or --request last",
                last.number
            ),
        ),
        Request::Absent => ("no message came before it".into(), shorten()),
        Request::CutShort { .. } => ("its request may have expired".into(), shorten()),
    };
    let (distance, queries) =
        (HumanCount(instructions.last - instructions.first), queries(instructions));
    if queries > QUERIES_MAX {
        bail!("{problem}, and {distance} instructions are too many to cover; {remedy}");
    }
    if queries > 1 {
        say!("This takes {queries} queries, since {problem}; {remedy}.");
    } else if matches!(request, Request::CutShort { .. }) {
        say!("This covers only what is kept, and {problem}.");
    }
    Ok(())
}

fn tell(decisions: &Decisions, style: &Style) -> String {
    let Decisions { request, candidates, reply, inputs, line_count, lines, .. } = decisions;
    let ends = candidates.iter().flat_map(|candidates| [&candidates.first, &candidates.last]);
    let mut text: String =
        ends.chain(request).chain(reply).map(|event| style.text(&Entry::from(event))).collect();
    if let Some(request) = request {
        text += &format!(
            "\nThis covers only the decisions since input {}; --request N begins at input N.",
            request.number.0
        );
    }
    if decisions.across_channels {
        text += "\nThe range begins with a message of another channel than the reply's.";
    }
    if let Some(Candidates { count, first, last, may_have_expired }) = candidates {
        let covered = match decisions.cut_short {
            true => {
                "\nThis covers only the decisions since the last. Earlier ones would be listed after \
                 them, and --request N begins at input N."
            }
            false if *may_have_expired => {
                " This covers only those that are kept, and --request chooses one."
            }
            false => " This covers them all, and --request chooses one.",
        };
        let lost = if *may_have_expired { ", or an earlier one that has expired" } else { "" };
        text += &format!(
            "\nThe request can be any of {}, from input {} to input {}{lost}.{covered}",
            counted(count.0, "input"),
            first.number.0,
            last.number.0,
        );
    }
    text += &format!(
        "\nIn {} instructions, {} on {} read an input under policy {}.\n{}\n",
        HumanCount(decisions.last_instruction.0 - decisions.first_instruction.0),
        counted(decisions.decisions.0, "decision"),
        counted((*line_count).into(), "line"),
        decisions.note.policy,
        decisions.note.not_followed,
    );
    let apart = if request.is_some() { " apart from the request" } else { "" };
    if inputs.0 == 0 {
        text += &format!(
            "They read no input{apart}. No decision reads what has been deleted, nor a constant that \
             an earlier\ndecision stored, so this clears no input.\n"
        );
        text.extend(lines.iter().map(|line| format!("\n{}", decisions::tell(line, style))));
        return with_rest(text, u64::from(*line_count) - lines.len() as u64);
    }
    text += &format!(
        "They read {}{apart}. The sets are exact; the order, likeliest first, is a guess.\n",
        counted(inputs.0, "input"),
    );
    let mut listed = 0;
    for line in lines.iter().filter(|line| !line.suspects.is_empty()) {
        text += &format!("\n{}", decisions::tell(line, style));
        listed += line.suspects.len() as u64;
    }
    with_rest(text, inputs.0 - listed)
}

fn with_rest(text: String, unlisted: u64) -> String {
    match unlisted {
        0 => text,
        rest => format!("{text}\n... and {rest} more; --limit or --all lists them\n"),
    }
}
