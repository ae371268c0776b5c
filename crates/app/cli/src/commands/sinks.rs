//! `contrail sinks`

use contrail_machine::{InstructionCount, Time};
use contrail_query::{Observed, Range};
use contrail_recording::{Recording, Side};
use contrail_views::Request;
use indicatif::HumanCount;

use crate::{
    decisions::{self, Question},
    influence::{self, Options},
    output,
    target::Target,
    values,
    words::{self, counted},
};

#[derive(Debug, clap::Args)]
#[command(after_help = "Examples:\n  contrail sinks day.rec --input 99 --policy copy\n  \
                        contrail sinks day.rec --input 99 --field 'customer=(\\w+)' --framing http\n  \
                        contrail sinks day.rec --input 99 --compared --from 2026-03-02T11:00:00")]
pub(crate) struct Arguments {
    #[command(flatten)]
    target: Target,
    /// Ask about this input, as `contrail events` numbers it, or about a range: 99-120
    #[arg(long, value_name = "RANGE", value_parser = values::range)]
    input: Range,
    /// Ask only about the matches of this regular expression in the input, or about their first group
    #[arg(long, value_name = "REGEX", conflicts_with = "text", allow_hyphen_values = true)]
    pattern: Option<String>,
    /// List the source lines whose branches read the input, from its arrival or from --from on
    #[arg(long, conflicts_with_all = ["channel", "sort", "group", "field", "within"])]
    #[arg(conflicts_with_all = ["contains", "matches", "ignore_case", "peer", "across"])]
    #[arg(conflicts_with_all = ["framing", "requests", "replies", "whole_word"])]
    #[arg(conflicts_with_all = ["among", "labels", "outside", "crossings"])]
    compared: bool,
    /// With --compared, look at no more than this many instructions
    #[arg(long, value_name = "N", value_parser = values::positive_count, requires = "compared")]
    #[arg(default_value_t = Observed::BRANCH_INSTRUCTIONS_MAX)]
    instructions: u64,
    #[command(flatten)]
    options: Options,
}

pub(crate) async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { target, input, pattern, compared, instructions, mut options } = arguments;
    options.pattern = pattern;
    let recording = target.open().await?;
    match compared {
        true => comparisons(&target, &recording, input, instructions, options).await,
        false => influence::of_events(&target, &recording, Side::Inputs, input, options).await,
    }
}

async fn comparisons(
    target: &Target,
    recording: &Recording,
    numbers: Range,
    most_instructions: u64,
    options: Options,
) -> anyhow::Result<()> {
    let asked = options.asked(recording, Side::Inputs, numbers)?;
    let sources = asked.selector.clone();
    let Options { policy, filter, style, mut local, .. } = options;
    let room = local.resources.room_for_an_event();
    let times = filter.term(recording).await?.time;
    let moment = |time| contrail_views::moment_of(recording, Time(time));
    let from = times.first.checked_sub(1).map(moment).transpose()?.unwrap_or_default();
    let first = from.max(asked.first.instruction);
    let wanted_end = moment(times.last)?.max(first);
    let last = wanted_end.0.min(first.0.saturating_add(most_instructions - 1));

    let (instructions, request) = (Range { first: first.0, last }, Request::Absent);
    decisions::check_given(instructions)?;
    let question = Question { target, recording, sources, instructions, request, policy };
    let allowance = local.resources.set_aside();
    let mut decisions = question.ask(&local, allowance, &style).await?;
    decisions.cut_short |= last < wanted_end.0;
    if asked.is_one_event(recording) {
        // It is the only input that these decisions can have read, so it is not repeated for each.
        decisions.lines.iter_mut().for_each(|line| line.suspects.clear());
    }
    decisions.lines.sort_by_key(|line| line.instruction.0);
    if style.json {
        return output::json(&decisions);
    }

    asked.print(recording, &style, room)?;
    let moments = [decisions.first_instruction, decisions.last_instruction]
        .map(|moment| InstructionCount(moment.0));
    let [from, to] = recording.times_at(&moments)?[..] else { unreachable!("one for each moment") };
    let mut text = format!(
        "\nRead by {} on {} under policy {policy},\nin the {} instructions from {} to {}.\n{}\n",
        counted(decisions.decisions.0, "decision"),
        counted(decisions.line_count.into(), "line"),
        HumanCount(moments[1].0 - moments[0].0),
        words::time(from),
        words::time(to),
        decisions.note.not_followed,
    );
    if decisions.cut_short {
        text += "Later decisions were not looked at; --from moves the window.\n";
    }
    text.push('\n');
    text.extend(decisions.lines.iter().map(|line| decisions::tell(line, &style)));
    if let rest @ 1.. = decisions.line_count as usize - decisions.lines.len() {
        text += &format!("... and {rest} more; --limit or --all lists them");
    }
    output::line(text.trim_end())
}
