//! `contrail login` and `contrail logout`

use std::time::Duration;

use anyhow::anyhow;
use contrail_api::{ErrorCode, SignOnGrant, SignOnOutcome, Token};
use contrail_client::Client;
use contrail_settings::Secret;

use super::token::{REVOCATION_ATTEMPTS_MAX, not_stored};
use crate::{cluster::Cluster, exit::bad_input, words};

/// RFC 8628 gives both the first interval between polls, and the step by which it grows.
const POLL_STEP: Duration = Duration::from_secs(5);
const SIGN_OUT_PAUSE: Duration = Duration::from_secs(2);

#[derive(Debug, clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    cluster: Cluster,
}

pub(crate) async fn login(Arguments { cluster }: Arguments) -> anyhow::Result<()> {
    let client = cluster.client()?;
    current_session(&client).await?;
    let device = client.authorize_device().await?;
    let address = device.verification_uri_complete.unwrap_or(device.verification_uri);
    say!("Open {address} and confirm the code {}", device.user_code);
    let mut interval = device.interval.map_or(POLL_STEP, |it| Duration::from_secs(it.into()));
    let grant = SignOnGrant::DeviceCode(device.device_code);
    // The provider ends this with a refusal once the code has expired.
    let issued = loop {
        tokio::time::sleep(interval).await;
        match client.sign_on(&grant).await? {
            SignOnOutcome::Issued(issued) => break issued,
            SignOnOutcome::Pending { slow_down } => interval += POLL_STEP * slow_down.into(),
        }
    };
    cluster.save_token(Secret::new(issued.secret))?;
    say!("Signed on as {}, until {}.", issued.token.user, words::expiry(&issued.token));
    Ok(())
}

pub(crate) async fn logout(Arguments { cluster }: Arguments) -> anyhow::Result<()> {
    let client = cluster.client()?;
    current_session(&client).await?;
    for _ in 0..REVOCATION_ATTEMPTS_MAX {
        match client.end_session().await {
            Ok(session) if session.pending => tokio::time::sleep(SIGN_OUT_PAUSE).await,
            // A repeated request is refused once its session has ended for good.
            Err(error) if error.code() != Some(ErrorCode::Unauthenticated) => {
                return Err(error.into());
            }
            _ => return cluster.save_token(Secret::default()),
        }
    }
    Err(not_stored("this session"))
}

/// A token that an administrator issued may exist nowhere else, so neither command replaces it.
async fn current_session(client: &Client) -> anyhow::Result<Option<Token>> {
    match client.session().await {
        Ok(token) if token.signed_on => Ok(Some(token)),
        Ok(token) => Err(bad_input(anyhow!(
            "this client.toml holds a token that was issued to {}; use a copy with no `token`",
            token.user
        ))),
        Err(error) if error.code() == Some(ErrorCode::Unauthenticated) => Ok(None),
        Err(error) => Err(error.into()),
    }
}
