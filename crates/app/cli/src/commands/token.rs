//! `contrail token`

use contrail_api::NewToken;

use crate::{cluster::Cluster, output};

#[derive(Debug, clap::Args)]
pub(crate) struct Arguments {
    #[command(subcommand)]
    action: Action,
    #[command(flatten)]
    cluster: Cluster,
}

#[derive(Debug, clap::Subcommand)]
enum Action {
    /// Print a new token for a user; it cannot be shown again
    Issue {
        user: String,
        /// Let it manage tokens and cancel anyone's queries
        #[arg(long)]
        administrator: bool,
    },
    /// List the tokens, without their secrets
    List,
    /// Make every node refuse a token
    Revoke {
        /// As `contrail token list` shows it
        id: String,
    },
}

pub(crate) async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let client = arguments.cluster.client()?;
    match arguments.action {
        Action::Issue { user, administrator } => {
            output::line(client.issue_token(&NewToken { user, administrator }).await?.secret)
        }
        Action::List => client.tokens().await?.into_iter().try_for_each(|token| {
            let standing = match (token.revoked, token.administrator) {
                (true, _) => "revoked",
                (false, true) => "administrator",
                (false, false) => "user",
            };
            output::line(format!("{}  {standing:13}  {}", token.id, token.user))
        }),
        Action::Revoke { id } => Ok(client.revoke_token(&id).await.map(drop)?),
    }
}
