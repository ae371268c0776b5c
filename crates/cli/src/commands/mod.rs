//! One module for each command, with its `Arguments` and its `run`.

mod completions;
mod node;
mod token;

#[derive(Debug, clap::Subcommand)]
pub(crate) enum Command {
    /// Issue, list and revoke users' tokens
    Token(token::Arguments),
    /// Run one node of a cluster, until it is told to stop
    Node(node::Arguments),
    /// Print a script that teaches a shell to complete these commands
    Completions(completions::Arguments),
}

impl Command {
    pub(crate) async fn run(self) -> anyhow::Result<()> {
        match self {
            Command::Token(arguments) => token::run(arguments).await,
            Command::Node(arguments) => node::run(arguments).await,
            Command::Completions(arguments) => completions::run(arguments),
        }
    }
}
