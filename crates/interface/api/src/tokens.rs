//! Users and their tokens. A user exists by having a token.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

/// The header by which a client says that it can tell a pending revocation from a safe one.
pub const ACCEPTS_PENDING: (&str, &str) = ("prefer", "respond-async");

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewToken {
    /// 1 to 64 letters, digits, or any of `.`, `_`, `-`, `+`, `@` and `'`.
    pub user: String,
    /// Whether the token may read and change everything, and manage tokens.
    #[serde(default)]
    pub administrator: bool,
    /// A recording's readers may name these.
    #[serde(default)]
    pub groups: Vec<String>,
    /// For how long it works. The default is 90 days.
    #[serde(default)]
    pub valid_seconds: Option<u32>,
}

/// What is known of a token once it has been issued.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Token {
    pub id: String,
    pub user: String,
    pub administrator: bool,
    pub revoked: bool,
    #[serde(default)]
    pub groups: Vec<String>,
    /// Only the first administrator's token has none.
    pub expires_unix_seconds: Option<u64>,
    /// Whether its user got it by signing on, and not from an administrator.
    #[serde(default)]
    pub signed_on: bool,
    /// The administrator who issued it. Tokens from before version 0.2.0 do not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub issued_by: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct IssuedToken {
    #[serde(flatten)]
    pub token: Token,
    /// The bearer token itself. It is shown only this once.
    pub secret: String,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct RevocationScope {
    /// Give it if you are revoking all the tokens of this one's user, or of its issuer, one by one. Should the
    /// list have lacked one because etcd had lost it, that one then comes back revoked. Give `nobody` if you
    /// mean only this token. The default is `user`.
    #[param(inline)]
    pub all_of: Option<TokenParty>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum TokenParty {
    User,
    Issuer,
    Nobody,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct RevokedToken {
    #[serde(flatten)]
    pub token: Token,
    /// Only etcd has the revocation so far, so a rollback of etcd could undo it. Repeat the request.
    #[serde(default)]
    pub pending: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct TokenList {
    pub tokens: Vec<Token>,
}

/// Capitals make no difference in an e-mail address, but they do in any other name.
pub fn is_same_user(left: &str, right: &str) -> bool {
    if left.contains('@') { left.eq_ignore_ascii_case(right) } else { left == right }
}
