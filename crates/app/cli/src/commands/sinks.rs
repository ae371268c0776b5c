//! `contrail sinks`

use contrail_query::Range;
use contrail_recording::Side;

use crate::{influence, target::Target, values};

#[derive(Debug, clap::Args)]
#[command(after_help = "Example:\n  contrail sinks day.rec --input 99 --policy copy")]
pub(crate) struct Arguments {
    #[command(flatten)]
    target: Target,
    /// The input's number, as `contrail events` shows it, or a range such as 99-120
    #[arg(long, value_name = "RANGE", value_parser = values::range)]
    input: Range,
    #[command(flatten)]
    options: influence::Options,
}

pub(crate) async fn run(Arguments { target, input, options }: Arguments) -> anyhow::Result<()> {
    influence::run(target, Side::Inputs, input, options).await
}
