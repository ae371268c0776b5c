//! `contrail recordings share`

use anyhow::{Context, anyhow};
use contrail_api::{ClaimChoice, SavedRecording, fits_pattern};
use contrail_client::Client;

use crate::{cluster, exit::bad_input};

#[derive(Debug, clap::Args)]
pub(super) struct Arguments {
    /// An upload's name, an ID or a prefix that matches only one of your uploads, or a pattern with `*` for all of yours that match
    recording: String,
    /// Each is user:NAME, group:NAME or everyone; with none, the recording is private
    readers: Vec<String>,
    /// Share this recording too; may be repeated
    #[arg(long, value_name = "RECORDING")]
    also: Vec<String>,
    /// Treat RECORDING as the ID of a query across services, and share every recording that it reached
    #[arg(long)]
    flow: bool,
    /// Add to the current readers, in place of replacing them
    #[arg(long, requires = "readers")]
    add: bool,
}

/// Adds the claims that it has changed to `shared`. One that it may not change does not keep it from the others.
pub(super) async fn run(
    client: &Client,
    Arguments { recording, readers, also, flow, add }: Arguments,
    shared: &mut Vec<SavedRecording>,
) -> anyhow::Result<()> {
    let mut names = match flow {
        true => client.flow(&recording).await?.recordings.into_iter().map(|it| it.name).collect(),
        false => names_for(client, recording).await?,
    };
    for other in also {
        names.extend(names_for(client, other).await?);
    }
    let mut claims = Vec::new();
    for name in &names {
        claims.push(cluster::find_claim(client, name).await?);
    }
    let mut outcome = Ok(());
    for (name, (id, choice, _)) in names.iter().zip(claims) {
        let change = async {
            if !add {
                return client.set_readers(id, &choice, &readers).await;
            }
            // The version keeps this from bringing back a reader who is removed meanwhile.
            let SavedRecording { claim, version, readers: mut all, .. } =
                client.claim(id, &choice).await?;
            all.retain(|reader| !readers.contains(reader));
            all.extend_from_slice(&readers);
            let exact = ClaimChoice { claim: Some(claim), version: Some(version), name: None };
            client.set_readers(id, &exact, &all).await
        };
        match change.await {
            Ok(changed) => shared.extend(changed),
            Err(error) if names.len() == 1 => outcome = Err(error.into()),
            Err(error) => outcome = Err(error).with_context(|| format!("cannot share {name}")),
        }
    }
    outcome
}

/// A claim whose own name has a `*` is meant by that name.
async fn names_for(client: &Client, wanted: String) -> anyhow::Result<Vec<String>> {
    if !wanted.contains('*') {
        return Ok(vec![wanted]);
    }
    let (mut all, session) = tokio::try_join!(client.recordings(), client.session())?;
    all.retain(|claim| claim.owner == session.user && fits_pattern(&wanted, &claim.name));
    match all.iter().any(|claim| claim.name == wanted) {
        true => Ok(vec![wanted]),
        false if all.is_empty() => {
            Err(bad_input(anyhow!("none of your recordings matches {wanted}")))
        }
        false => Ok(all.into_iter().map(|claim| claim.name).collect()),
    }
}
