//! `contrail token`

use contrail_api::NewToken;

use crate::{cluster::Cluster, output, words};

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
        /// Let it read and change everything, and manage tokens
        #[arg(long)]
        administrator: bool,
        /// A group that recordings' readers may name; repeat it for more
        #[arg(long = "group", value_name = "NAME")]
        groups: Vec<String>,
        /// For how many days it works
        #[arg(long, default_value_t = 90, value_parser = clap::value_parser!(u32).range(1..=3650))]
        days: u32,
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
        Action::Issue { user, administrator, groups, days } => {
            let request =
                NewToken { user, administrator, groups, valid_seconds: Some(days * 86_400) };
            output::line(client.issue_token(&request).await?.secret)
        }
        Action::List => client.tokens().await?.into_iter().try_for_each(|token| {
            let standing = match (token.revoked, token.administrator) {
                (true, _) => "revoked",
                (false, true) => "administrator",
                (false, false) => "user",
            };
            output::line(format!(
                "{}  {standing:13}  until {:20}  {}",
                token.id,
                words::expiry(&token),
                token.user
            ))
        }),
        Action::Revoke { id } => Ok(client.revoke_token(&id).await.map(drop)?),
    }
}
