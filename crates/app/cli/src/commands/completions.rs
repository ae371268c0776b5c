//! `contrail completions`

use clap::CommandFactory;

use crate::{CommandLine, output};

#[derive(Debug, clap::Args)]
#[command(after_help = "Example:\n  source <(contrail completions bash)")]
pub(crate) struct Arguments {
    shell: clap_complete::Shell,
}

pub(crate) fn run(arguments: Arguments) -> anyhow::Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(arguments.shell, &mut CommandLine::command(), "contrail", &mut script);
    output::line(String::from_utf8(script)?.trim_end())
}
