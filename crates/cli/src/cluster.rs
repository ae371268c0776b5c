//! Reaching a cluster.

use std::path::PathBuf;

use anyhow::anyhow;
use contrail_client::Client;
use contrail_settings::ClientSettings;

use crate::exit::bad_input;

#[derive(Debug, clap::Args)]
pub(crate) struct Cluster {
    /// The cluster's client.toml, with its addresses and your token
    #[arg(long = "cluster", env = "CONTRAIL_CLUSTER", value_name = "FILE")]
    settings: Option<PathBuf>,
}

impl Cluster {
    pub(crate) fn client(&self) -> anyhow::Result<Client> {
        let missing =
            || anyhow!("set CONTRAIL_CLUSTER, or --cluster, to the path of a client.toml");
        let path = self.settings.as_ref().ok_or_else(missing).map_err(bad_input)?;
        Client::new(&ClientSettings::load(path).map_err(bad_input)?).map_err(bad_input)
    }
}
