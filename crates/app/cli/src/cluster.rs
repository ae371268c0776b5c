//! Reaching a cluster.

use std::path::PathBuf;

use anyhow::anyhow;
use contrail_client::Client;
use contrail_recording::RecordingId;
use contrail_settings::ClientSettings;

use crate::{exit::bad_input, values};

/// A shorter start of an ID might be a slip of the hand.
const ID_DIGITS_MIN: usize = 6;

#[derive(Debug, clap::Args)]
pub(crate) struct Cluster {
    /// The cluster's client.toml, with its addresses and your token
    #[arg(long = "cluster", env = "CONTRAIL_CLUSTER", value_name = "FILE", global = true)]
    #[arg(value_parser = values::path_or_nothing())]
    settings: Option<PathBuf>,
}

impl Cluster {
    pub(crate) fn is_named(&self) -> bool {
        self.path().is_some()
    }

    fn path(&self) -> Option<&PathBuf> {
        self.settings.as_ref().filter(|&path| path != "")
    }

    pub(crate) fn client(&self) -> anyhow::Result<Client> {
        let missing =
            || anyhow!("set CONTRAIL_CLUSTER, or --cluster, to the path of a client.toml");
        let path = self.path().ok_or_else(missing).map_err(bad_input)?;
        Client::new(&ClientSettings::load(path).map_err(bad_input)?).map_err(bad_input)
    }
}

/// The one recording that has `wanted` as its ID, its name, or the start of its ID.
pub(crate) async fn find_recording(client: &Client, wanted: &str) -> anyhow::Result<RecordingId> {
    if let Ok(id) = wanted.parse() {
        client.recording(id).await?;
        return Ok(id);
    }
    let mut found = client.recordings().await?;
    let is_long_enough = wanted.len() >= ID_DIGITS_MIN;
    found.retain(|each| each.name == wanted || is_long_enough && each.id.starts_with(wanted));
    match &found[..] {
        [only] => only.id.parse().map_err(anyhow::Error::msg),
        [] => Err(bad_input(anyhow!(
            "there is no recording {wanted} on this cluster; `contrail recordings` lists them"
        ))),
        _ => Err(bad_input(anyhow!("{} recordings go by {wanted}; give its ID", found.len()))),
    }
}
