//! `contrail sources`

use contrail_query::Range;
use contrail_recording::Side;

use crate::{influence, target::Target, values};

#[derive(Debug, clap::Args)]
#[command(after_help = "Example:\n  contrail sources day.rec --output 1234 --bytes 4-11")]
pub(crate) struct Arguments {
    #[command(flatten)]
    target: Target,
    /// The output's number, as `contrail events` shows it, or a range such as 1234-1240
    #[arg(long, value_name = "RANGE", value_parser = values::range)]
    output: Range,
    #[command(flatten)]
    options: influence::Options,
}

pub(crate) async fn run(Arguments { target, output, options }: Arguments) -> anyhow::Result<()> {
    influence::run(target, Side::Outputs, output, options).await
}
