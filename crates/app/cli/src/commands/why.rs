//! `contrail why`

use anyhow::anyhow;
use contrail_api::{Decisions, Excerpt};
use contrail_machine::InstructionCount;
use contrail_query::{Policy, Range, Term};
use contrail_recording::{Recording, Side};
use indicatif::HumanCount;

use crate::{
    advice::POLICY_HELP,
    decisions::{self, Question},
    exit::bad_input,
    influence::{crash_of, first_selected},
    listing::{Entry, Filter, Style},
    local::Local,
    output,
    target::Target,
    values,
    words::counted,
};

#[derive(Debug, clap::Args)]
#[command(group = clap::ArgGroup::new("subject").required(true))]
#[command(
    after_help = "Examples:\n  contrail why day.rec --output 1234\n  contrail why day.rec --fault"
)]
pub(crate) struct Arguments {
    #[command(flatten)]
    target: Target,
    /// The reply's number, as `contrail events` shows it
    #[arg(long, value_name = "N", value_parser = values::count, group = "subject")]
    output: Option<u64>,
    /// Ask about the fault that ended the run
    #[arg(long, group = "subject")]
    fault: bool,
    /// Look at this many instructions before it [default: all since its request]
    #[arg(long, value_name = "N", value_parser = values::positive_count)]
    instructions: Option<u64>,
    #[arg(long, value_parser = values::policy, default_value_t = Policy::Table, help = POLICY_HELP)]
    policy: Policy,
    #[command(flatten)]
    filter: Filter,
    #[command(flatten)]
    style: Style,
    #[command(flatten)]
    local: Local,
}

pub(crate) async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { target, output, instructions, policy, filter, style, local, .. } = arguments;
    let recording = target.open().await?;
    let (request, InstructionCount(last)) = ends(&recording, output)?;
    let first = match (instructions, request) {
        (Some(instructions), _) => last.saturating_sub(instructions),
        (None, Some(request)) => request.instruction.0,
        (None, None) => {
            let problem =
                "no message came shortly before it; say how far back to look with --instructions";
            return Err(bad_input(anyhow!(problem)));
        }
    };
    let question = Question {
        target: &target,
        recording: &recording,
        sources: contrail_query::Selector { terms: vec![filter.term()?] },
        instructions: Range { first, last },
        policy,
    };
    let decisions = question.ask(&local, &style).await?;
    match style.json {
        true => output::json(&decisions),
        false => output::line(tell(&decisions, last - first, &style).trim_end()),
    }
}

/// The request, and the moment of the output or of the fault.
fn ends(
    recording: &Recording,
    output: Option<u64>,
) -> anyhow::Result<(Option<Excerpt>, InstructionCount)> {
    let Some(number) = output else {
        return Ok((crash_of(recording)?.request, recording.facts().instructions));
    };
    let term = Term { events: Range::only(number), ..Term::EVERYTHING };
    let reply = first_selected(recording, Side::Outputs, term)?.event;
    let request = contrail_views::reply(recording, reply.number)?.and_then(|pair| pair.request);
    Ok((request, reply.instruction))
}

fn tell(decisions: &Decisions, instructions: u64, style: &Style) -> String {
    let Decisions { request, reply, inputs, line_count, lines, .. } = decisions;
    let mut text: String = [request, reply]
        .into_iter()
        .flatten()
        .map(|event| style.text(&Entry::from(event)))
        .collect();
    text += &format!(
        "\nIn {} instructions, {} on {} read an input.\n",
        HumanCount(instructions),
        counted(decisions.decisions.0, "decision"),
        counted((*line_count).into(), "line"),
    );
    let apart = if request.is_some() { " apart from the request" } else { "" };
    if inputs.0 == 0 {
        text += &format!(
            "They read no input{apart}. No decision reads what has been deleted, nor a constant that \
             an earlier\ndecision stored, so this clears no input.\n"
        );
        return lines.iter().fold(text, |text, line| text + "\n" + &decisions::tell(line, style));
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
    match inputs.0 - listed {
        0 => text,
        rest => format!("{text}\n... and {rest} more; --limit or --all lists them\n"),
    }
}
