//! Reaching a cluster.

use std::path::PathBuf;

use anyhow::anyhow;
use contrail_client::Client;
use contrail_recording::RecordingId;
use contrail_settings::{ClientSettings, Secret};

use crate::{exit::bad_input, values};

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
        Client::new(&self.load()?.1).map_err(bad_input)
    }

    pub(crate) fn save_token(&self, token: Secret) -> anyhow::Result<()> {
        let (path, settings) = self.load()?;
        Ok(contrail_settings::write(path, &ClientSettings { token, ..settings })?)
    }

    fn load(&self) -> anyhow::Result<(&PathBuf, ClientSettings)> {
        let missing =
            || anyhow!("set CONTRAIL_CLUSTER, or --cluster, to the path of a client.toml");
        let path = self.path().ok_or_else(missing).map_err(bad_input)?;
        Ok((path, ClientSettings::load(path).map_err(bad_input)?))
    }
}

/// The one recording that has `wanted` as its ID, its name, or the start of its ID.
pub(crate) async fn find_recording(client: &Client, wanted: &str) -> anyhow::Result<RecordingId> {
    if let Ok(id) = wanted.parse() {
        client.recording(id).await?;
        return Ok(id);
    }
    let mut found = client.recordings().await?;
    let is_long_enough = wanted.len() >= RecordingId::DIGITS_MIN;
    found.retain(|each| each.name == wanted || is_long_enough && each.id.starts_with(wanted));
    found.sort_by(|left, right| left.id.cmp(&right.id));
    found.dedup_by(|left, right| left.id == right.id);
    match &found[..] {
        [only] => only.id.parse().map_err(anyhow::Error::msg),
        [] => Err(bad_input(anyhow!(
            "there is no recording {wanted} on this cluster; `contrail recordings` lists them"
        ))),
        _ => Err(bad_input(anyhow!("{} recordings go by {wanted}; give its ID", found.len()))),
    }
}

/// Tells the user if the recording could not have the name that was asked for.
pub(crate) fn mention_other_name(wanted: &str, given: &str) {
    if given != wanted && !wanted.is_empty() {
        eprintln!("The name {wanted} is taken, so the recording is saved as {given}.");
    }
}
