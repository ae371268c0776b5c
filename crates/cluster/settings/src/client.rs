use std::path::Path;

use serde::{Deserialize, Serialize};

use crate::{Error, Secret};

/// `client.toml`: all that a user needs to reach a cluster, in one file that can be handed over.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClientSettings {
    /// The nodes' API addresses, such as `https://alpha:7400`. Any one of them serves.
    pub nodes: Vec<String>,
    /// `contrail login` fills it in, where the cluster has sign-on.
    #[serde(default)]
    pub token: Secret,
    /// The authority that signed the nodes' certificates, as PEM text.
    pub ca_certificate: String,
}

impl ClientSettings {
    pub fn load(path: &Path) -> Result<ClientSettings, Error> {
        let settings: ClientSettings = crate::read(path)?;
        if settings.nodes.is_empty() {
            return Err(Error::new(path, "`nodes` lists no address"));
        }
        Ok(settings)
    }
}
