//! `contrail sources`

use anyhow::{Context, anyhow};
use contrail_api::{BitField, Variable};
use contrail_machine::{InstructionCount, Time};
use contrail_query::{Observed, Range};
use contrail_recording::Side;
use indicatif::HumanCount;

use crate::{
    crash,
    exit::bad_input,
    influence::{self, State},
    listing::times_between,
    sandbox::Sandbox,
    target::Target,
    values,
    words::counted,
};

#[derive(Debug, clap::Args)]
#[command(group = clap::ArgGroup::new("subject").required(true))]
#[command(after_help = "Examples:\n  contrail sources day.rec --output 1234 --bytes 4-11\n  \
                        contrail sources day.rec --fault\n  \
                        contrail sources day.rec --variable shop.total --at 2026-03-02T09:00:00")]
pub(crate) struct Arguments {
    #[command(flatten)]
    target: Target,
    /// Ask about this output, as `contrail events` numbers it, or about a range: 1234-1240
    #[arg(long, value_name = "RANGE", value_parser = values::range, group = "subject")]
    output: Option<Range>,
    /// Ask about the bad address or jump that crashed the guest
    #[arg(long, group = "subject", conflicts_with_all = ["bytes", "text"])]
    fault: bool,
    /// Ask about a global variable, or a part of one: total, shop.orders[3].price, main.c:total
    #[arg(long, value_name = "NAME", group = "subject", conflicts_with_all = ["bytes", "text"])]
    variable: Option<String>,
    /// Read the variable at the end of this time in UTC: 06:15, 2026-03-02T06:15:00 [default: the end of the run]
    #[arg(long, value_name = "TIME", conflicts_with_all = ["output", "fault"])]
    at: Option<contrail_api::Moment>,
    #[command(flatten)]
    options: influence::Options,
}

pub(crate) async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { target, output, variable, at, options, .. } = arguments;
    let recording = target.open().await?;
    let sandbox = Sandbox { recording: &recording, resources: &options.local.resources };
    let state = match (output, variable) {
        (Some(numbers), _) => {
            return influence::of_events(&target, &recording, Side::Outputs, numbers, options)
                .await;
        }
        (None, Some(name)) => {
            let until = times_between(None, at, &recording).await?;
            if at.is_some() {
                let checked = target.known_span().await?.check_instant(until.last);
                checked.map_err(|problem| bad_input(anyhow!(problem)))?;
            }
            of_variable(sandbox, &name, at.map(|_| Time(until.last))).await?
        }
        (None, None) => at_the_fault(&target, sandbox).await?,
    };
    influence::of_state(&target, &recording, state, options).await
}

async fn at_the_fault(target: &Target, sandbox: Sandbox<'_>) -> anyhow::Result<State> {
    target.expect_a_fault().await?;
    let crash = sandbox.crash().await?.context("the replay did not end in the fault")?;
    let registers: Vec<Range> =
        crash.operands.iter().map(|one| Range::only(one.number.into())).collect();
    let next =
        format!("`contrail why {} --fault` shows the decisions that led there.", target.as_typed());
    if registers.is_empty() {
        return Err(bad_input(anyhow!(
            "no address or jump is to blame for this fault ({}); {next}",
            crash.reason
        )));
    }
    Ok(State {
        observed: Observed::state(InstructionCount(crash.instruction.0), &registers, &[]),
        heading: format!("The run ended in a fault: {}.\n{}\n", crash.reason, crash::tell(&crash)),
        json: ("crash", serde_json::to_value(&crash)?),
        next,
    })
}

async fn of_variable(
    sandbox: Sandbox<'_>,
    name: &str,
    time: Option<Time>,
) -> anyhow::Result<State> {
    let variable = sandbox.variable(name, time).await?;
    let Variable { address, size, instruction, .. } = variable;
    let memory = Range { first: address.into(), last: u64::from(address) + u64::from(size) - 1 };
    let heading = format!(
        "{name}  {} at {address:#x}  after {} instructions\n    {}\n",
        counted(size.into(), "byte"),
        HumanCount(instruction.0),
        value(&variable)?,
    );
    Ok(State {
        observed: Observed::state(InstructionCount(instruction.0), &[], &[memory]),
        heading,
        json: ("variable", serde_json::to_value(&variable)?),
        next: "A counter or a flag is usually set by a branch, from a constant.".into(),
    })
}

fn value(variable: &Variable) -> anyhow::Result<String> {
    let (Some(value), Some(type_name)) = (&variable.value, &variable.type_name) else {
        let bytes = hex::decode(&variable.hex)?;
        let more = if bytes.len() < variable.size as usize { "..." } else { "" };
        let advice = "its type is unknown; build the guest with -g";
        return Ok(format!("\"{}\"{more}  ({advice})", bytes.escape_ascii()));
    };
    Ok(match variable.bits {
        None => format!("{value}, of type {type_name}"),
        Some(BitField { first, count, .. }) => format!(
            "{value}, in {} from bit {first}\nTaint is by byte, so its sources include those of the \
             fields that share its bytes.",
            counted(count.into(), "bit")
        ),
    })
}
