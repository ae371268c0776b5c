//! One module for each command, with its `Arguments` and its `run`.

mod completions;

#[derive(Debug, clap::Subcommand)]
pub(crate) enum Command {
    /// Print a script that teaches a shell to complete these commands
    Completions(completions::Arguments),
}

impl Command {
    pub(crate) async fn run(self) -> anyhow::Result<()> {
        match self {
            Command::Completions(arguments) => completions::run(arguments),
        }
    }
}
