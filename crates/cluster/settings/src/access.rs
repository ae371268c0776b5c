use serde::{Deserialize, Serialize};

use crate::Secret;

/// Who may get in, and what they may read. `docs/operators/settings.md` describes each key.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Access {
    /// The readers of every recording whose owner has named none.
    pub default_readers: Vec<String>,
    pub sign_on: Option<SignOnSettings>,
}

/// An OpenID Connect provider, and the cluster's registration with it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SignOnSettings {
    pub issuer: String,
    pub client_id: String,
    pub client_secret: Option<Secret>,
    /// The authority that signed the provider's certificate, as PEM, if the system does not know it.
    pub ca_certificate: Option<String>,
    #[serde(default = "default_scope")]
    pub scope: String,
    #[serde(default = "default_user_claim")]
    pub user_claim: String,
    /// For a provider that never sends `email_verified`, and lets nobody choose their own address.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub trust_unverified_email: bool,
    #[serde(default = "default_groups_claim")]
    pub groups_claim: String,
    /// Only its members may sign on.
    pub required_group: Option<String>,
    pub administrator_group: Option<String>,
    #[serde(default = "default_session_seconds")]
    pub session_seconds: u64,
}

fn default_scope() -> String {
    "openid email".into()
}

fn default_user_claim() -> String {
    "email".into()
}

fn default_groups_claim() -> String {
    "groups".into()
}

fn default_session_seconds() -> u64 {
    12 * 3600
}
