//! `contrail token`

use std::time::UNIX_EPOCH;

use anyhow::{anyhow, ensure};
use contrail_api::{ErrorCode, NewToken, Token, TokenParty, is_same_user};
use contrail_client::Client;
use futures::{StreamExt, TryStreamExt, stream};

use crate::exit::{Status, bad_input};
use crate::{cluster::Cluster, output, words};

/// Each waits some seconds for a store that is away, which must not keep the next token working.
const REVOKED_AT_ONCE: usize = 8;
/// How often a revocation is asked for while the store lacks it.
pub(super) const REVOCATION_ATTEMPTS_MAX: usize = 4;

#[derive(Debug, clap::Args)]
#[command(after_help = "Examples:
  contrail token issue service:routing --days 365
  contrail token revoke --user ann@example.com")]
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
        /// Let the token read and change everything, and manage tokens
        #[arg(long)]
        administrator: bool,
        /// Put the user in this group, with which recordings can be shared; may be repeated
        #[arg(long = "group", value_name = "NAME")]
        groups: Vec<String>,
        /// Let the token expire after this many days
        #[arg(long, default_value_t = 90, value_parser = clap::value_parser!(u32).range(1..=3650))]
        days: u32,
    },
    /// List the tokens, without their secrets
    List {
        /// List only those that this administrator has issued
        #[arg(long, value_name = "USER")]
        issued_by: Option<String>,
    },
    /// Make every node refuse a token, or all tokens of somebody who has left
    Revoke(Selection),
    /// Hand a user's name, with its recordings, to the next account that signs on under it
    ReleaseName { user: String },
}

#[derive(Debug, clap::Args)]
#[group(required = true, multiple = false)]
struct Selection {
    /// The token's ID, as `contrail token list` shows it
    id: Option<String>,
    /// Revoke every token and session of this user
    #[arg(long)]
    user: Option<String>,
    /// Revoke every token that this administrator has issued
    #[arg(long, value_name = "USER")]
    issued_by: Option<String>,
}

pub(crate) async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let client = arguments.cluster.client()?;
    match arguments.action {
        Action::Issue { user, administrator, groups, days } => {
            let request =
                NewToken { user, administrator, groups, valid_seconds: Some(days * 86_400) };
            output::line(client.issue_token(&request).await?.secret)
        }
        Action::List { issued_by } => {
            let fits = |token: &&Token| issued_by.as_ref().is_none_or(|by| is_issued_by(token, by));
            let tokens = client.tokens().await?;
            tokens.iter().filter(fits).try_for_each(print)?;
            issued_by.map_or(Ok(()), |_| check_issuers_are_known(&tokens))
        }
        Action::Revoke(Selection { id: Some(id), .. }) => {
            check_stored(&revoke(&client, vec![id], None).await?)
        }
        Action::Revoke(selection) => revoke_all(&client, &selection).await,
        Action::ReleaseName { user } => Ok(client.release_name(&user).await?),
    }
}

async fn revoke_all(client: &Client, selection: &Selection) -> anyhow::Result<()> {
    let mut tokens = client.tokens().await?;
    let completeness =
        selection.issued_by.as_ref().map_or(Ok(()), |_| check_issuers_are_known(&tokens));
    tokens.retain(|token| {
        selection.user.as_ref().is_some_and(|user| is_same_user(user, &token.user))
            || selection.issued_by.as_ref().is_some_and(|user| is_issued_by(token, user))
    });
    if tokens.is_empty() {
        completeness?;
        return Err(bad_input(anyhow!("no token matches that name; see `contrail token list`")));
    }
    // The caller's own token goes last, since it is needed for the others.
    let own = client.session().await?.id;
    let (own, others) = tokens.iter().map(|token| token.id.clone()).partition(|id| *id == own);
    let all_of = Some(if selection.user.is_some() { TokenParty::User } else { TokenParty::Issuer });
    let pending =
        [revoke(client, others, all_of).await?, revoke(client, own, all_of).await?].concat();
    tokens.into_iter().try_for_each(|token| print(&Token { revoked: true, ..token }))?;
    check_stored(&pending).and(completeness)
}

fn check_issuers_are_known(tokens: &[Token]) -> anyhow::Result<()> {
    let now = UNIX_EPOCH.elapsed()?.as_secs();
    let is_unknown = |token: &&Token| {
        token.issued_by.is_none()
            && !token.signed_on
            && !token.revoked
            && token.expires_unix_seconds > Some(now)
    };
    let unknown = Vec::from_iter(tokens.iter().filter(is_unknown).map(|token| &*token.id));
    ensure!(
        unknown.is_empty(),
        "these tokens still work, and version 0.1.0 did not record who issued them; replace each, and \
         revoke it by its ID: {}",
        unknown.join(", ")
    );
    Ok(())
}

/// Gives the IDs of the tokens whose revocation is still pending.
async fn revoke(
    client: &Client,
    mut ids: Vec<String>,
    all_of: Option<TokenParty>,
) -> anyhow::Result<Vec<String>> {
    let own = client.session().await?.id;
    let revoke_one = async |id: String| match client.revoke_token_among(&id, all_of).await {
        // The caller's own token is refused even here once its revocation is stored.
        Err(error) if id == own && error.code() == Some(ErrorCode::Unauthenticated) => Ok(None),
        outcome => outcome.map(|revoked| revoked.pending.then_some(id)),
    };
    for _ in 0..REVOCATION_ATTEMPTS_MAX {
        let replies = stream::iter(ids).map(&revoke_one).buffer_unordered(REVOKED_AT_ONCE);
        ids = replies.try_collect::<Vec<_>>().await?.into_iter().flatten().collect();
    }
    Ok(ids)
}

fn check_stored(pending: &[String]) -> anyhow::Result<()> {
    if pending.is_empty() { Ok(()) } else { Err(not_stored(&pending.join(", "))) }
}

pub(super) fn not_stored(tokens: &str) -> anyhow::Error {
    Status::Busy.because(anyhow!(
        "the nodes now refuse {tokens}, but the store does not have that yet, so a rollback of etcd \
         could undo it; run this command again until it succeeds"
    ))
}

fn is_issued_by(token: &Token, user: &str) -> bool {
    token.issued_by.as_ref().is_some_and(|issuer| is_same_user(issuer, user))
}

fn print(token: &Token) -> anyhow::Result<()> {
    let standing = match (token.revoked, token.administrator) {
        (true, _) => "revoked",
        (false, true) => "administrator",
        (false, false) => "user",
    };
    let (Token { id, user, .. }, expiry) = (token, words::expiry(token));
    output::line(format!("{id}  {standing:13}  until {expiry:20}  {user}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_working_token_with_no_recorded_issuer_is_named() {
        let old =
            Token { id: "old".into(), expires_unix_seconds: Some(u64::MAX), ..Token::default() };
        let tokens = [
            Token::default(),
            Token { revoked: true, ..old.clone() },
            Token { signed_on: true, ..old.clone() },
            Token { issued_by: Some("ann".into()), ..old.clone() },
            old,
        ];
        check_issuers_are_known(&tokens[..4]).unwrap();
        assert!(check_issuers_are_known(&tokens).unwrap_err().to_string().ends_with(": old"));
    }
}
