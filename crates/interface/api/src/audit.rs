//! The audit log: who read and asked what.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::{Big, is_same_user};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AuditEntry {
    pub unix_milliseconds: Big,
    pub node: String,
    #[serde(flatten)]
    pub action: AuditedAction,
    /// Equal requests that come within a few seconds make one entry.
    pub count: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
pub struct AuditedAction {
    pub user: String,
    /// The ID of the token that was used.
    pub token: String,
    /// The method, the path and the parameters.
    pub request: String,
    /// The HTTP status, which is 403 for a refusal. It is 102 if the node was lost before it
    /// stored the entry: the request may then have been answered.
    pub status: u16,
    pub recording: Option<String>,
    /// The claims that held the recording then. All lengths of a run have the same claim.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub claims: Vec<String>,
    pub query: Option<String>,
    /// What the request's body asked for: the start of a query, a list of readers, or a token.
    pub detail: Option<String>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct AuditFilter {
    /// Leaves out what is older. It may also be written in ISO 8601.
    #[serde(default, deserialize_with = "crate::time_bounds::first_millisecond")]
    #[param(value_type = Option<String>)]
    pub since_unix_milliseconds: Option<Big>,
    pub user: Option<String>,
    /// It stands for every length of its run. One that is deleted or has expired needs its whole ID.
    pub recording: Option<String>,
    /// Separated by commas. An entry fits if it has one of these, or the `recording`.
    pub claims: Option<String>,
    /// The `next` of the page before.
    pub after: Option<String>,
}

/// Entries in the order in which their nodes stored them. A page may be empty and have a `next`.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct AuditPage {
    pub entries: Vec<AuditEntry>,
    pub next: Option<String>,
}

impl AuditFilter {
    pub fn fits(&self, AuditEntry { unix_milliseconds, action, .. }: &AuditEntry) -> bool {
        let mut claims = self.claims.iter().flat_map(|claims| claims.split(','));
        let is_about_it = (self.recording.is_none() && self.claims.is_none())
            || (self.recording.is_some() && self.recording == action.recording)
            || claims.any(|claim| action.claims.iter().any(|own| own == claim));
        is_about_it
            && unix_milliseconds.0 >= self.since_unix_milliseconds.unwrap_or_default().0
            && self.user.as_ref().is_none_or(|user| is_same_user(user, &action.user))
    }
}
