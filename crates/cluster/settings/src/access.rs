use std::collections::BTreeMap;
use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};

use crate::{Secret, authority};

/// Who may get in, and what they may read. `docs/operators/settings.md` describes each key.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Access {
    /// The readers of every recording whose owner has named none.
    // Nobody by default, since a recording holds every customer's bytes
    // (`journal/sign-on-and-readers.md`). It spares owners sharing each recording, a gain that was
    // not measured. Name a group when all its members may see all that is recorded.
    pub default_readers: Vec<String>,
    // Off by default, since it needs a provider of yours. With it people get their own tokens, with
    // their groups, and no administrator issues them; that gain was not measured. Set it if you
    // have an OpenID Connect provider. `journal/sign-on-and-readers.md` has the design.
    pub sign_on: Option<SignOnSettings>,
    /// By name, the addresses to which watches may post their alerts.
    // None by default, since a user could otherwise have a node call any host that it can reach. One lets
    // an alert wake somebody; name yours once users have watches (`journal/watches.md`).
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub webhooks: BTreeMap<String, Secret>,
}

/// An OpenID Connect provider, and the cluster's registration with it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SignOnSettings {
    pub issuer: String,
    pub client_id: String,
    pub client_secret: Option<Secret>,
    /// The client for `contrail login`, if the provider wants one of another type for devices.
    // Off by default, since many providers let one client use both grants. Set it for Google and
    // Okta, where the command line cannot sign on without it (`journal/rechecking-sessions.md`).
    pub device_client_id: Option<String>,
    pub device_client_secret: Option<Secret>,
    /// The authority that signed the provider's certificate, as PEM, if the system does not know it.
    pub ca_certificate: Option<String>,
    #[serde(default = "default_scope")]
    pub scope: String,
    /// Adds the scope `offline_access`, which asks for a refresh token, if the provider offers it.
    #[serde(default = "default_offline_access")]
    pub offline_access: bool,
    /// Added to the address at which a browser signs on.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub authorization_parameters: BTreeMap<String, String>,
    #[serde(default = "default_user_claim")]
    pub user_claim: String,
    /// The claim that tells accounts apart. It must never change, nor pass to another person.
    #[serde(default = "default_subject_claim")]
    pub subject_claim: String,
    /// For a provider that never sends `email_verified`, and lets nobody choose their own address.
    // Without it nobody can sign on by address through such a provider. That is all it gains, and
    // nothing was measured. Off by default, since where people can choose their address it lets one
    // user become another (`journal/bugs/s11-unverified-address.md`). Turn it on only if both
    // conditions hold.
    #[serde(default)]
    pub trust_unverified_email: bool,
    #[serde(default = "default_groups_claim")]
    pub groups_claim: String,
    /// Only its members may sign on. This, `allowed_domains` or `allow_anybody` must be given.
    pub required_group: Option<String>,
    /// Only users whose verified address is at one of these may sign on.
    #[serde(default)]
    pub allowed_domains: Vec<String>,
    /// Everybody whom the provider knows may sign on.
    // It spares a group. Off by default, since a public provider knows the whole world. Turn it on if
    // the provider itself admits only your people (`journal/safe-sign-on.md`).
    #[serde(default)]
    pub allow_anybody: bool,
    /// Administrators may issue tokens to people, and not only to services.
    // A person's script then needs no sign-on. Off by default, since such a token works on after the
    // provider has disabled its user. Turn it on if you revoke leavers' tokens yourself
    // (`journal/safe-sign-on.md`).
    #[serde(default)]
    pub personal_tokens: bool,
    /// Names without `service:` that are those of services all the same. Nobody can sign on under one.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub services: Vec<String>,
    // Makes its members administrators, so that they need no token issued by hand. Off by default,
    // since only you know the group's name, and administrators read every recording. Set it if the
    // provider has a group of just your operators. No gain was measured, and no journal entry
    // covers it.
    pub administrator_group: Option<String>,
    #[serde(default = "default_session_seconds")]
    pub session_seconds: u64,
    /// A session works only if the provider has confirmed its user within this time,
    #[serde(default = "default_recheck_seconds")]
    pub recheck_seconds: NonZeroU32,
    /// or within this much more while the provider does not answer.
    // It keeps sessions working through an outage of the provider. 0 by default, since a user who has
    // just been disabled keeps access for as long. Raise it if an incident may take the provider down
    // too (`journal/safe-sign-on.md`).
    #[serde(default)]
    pub outage_grace_seconds: u64,
}

impl Access {
    /// Reading a file does not check this, so that a host with a mistake here can still be stopped.
    pub fn check(&self) -> Result<(), String> {
        let Some(sign_on) = &self.sign_on else { return Ok(()) };
        sign_on.authority()?;
        let is_domain = |text: &String| {
            !text.is_empty() && text.chars().all(|it| it.is_alphanumeric() || "-.".contains(it))
        };
        if !sign_on.allowed_domains.iter().all(is_domain) {
            return Err("write each of `access.sign_on.allowed_domains` as \"example.com\"".into());
        }
        let is_restricted = sign_on.required_group.is_some() || !sign_on.allowed_domains.is_empty();
        if is_restricted == sign_on.allow_anybody {
            return Err(
                "`access.sign_on` must say who may sign on: give either `required_group` or \
                        `allowed_domains`, or else `allow_anybody = true` for everybody whom the \
                        provider knows"
                    .into(),
            );
        }
        Ok(())
    }
}

impl SignOnSettings {
    /// The provider's authority as plain PEM, if the settings name one.
    pub fn authority(&self) -> Result<Option<String>, String> {
        let parsed = self.ca_certificate.as_deref().map(authority::parse).transpose();
        parsed.map_err(|problem| format!("in `access.sign_on`, {problem}"))
    }
}

fn default_offline_access() -> bool {
    true
}

fn default_subject_claim() -> String {
    "sub".into()
}

fn default_recheck_seconds() -> NonZeroU32 {
    const { NonZeroU32::new(300).unwrap() }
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
