//! Signing on, managing tokens, and reading the audit log.

use contrail_api::{
    ACCEPTS_PENDING, AuditFilter, AuditPage, DeviceAuthorization, IDEMPOTENCY_KEY, IssuedToken,
    NewToken, RevocationScope, RevokedToken, SignOnGrant, SignOnOutcome, Token, TokenList,
    TokenParty,
};

use crate::{Client, Error, Method};

impl Client {
    pub async fn authorize_device(&self) -> Result<DeviceAuthorization, Error> {
        self.json(|node| node.request(Method::POST, "/v1/sign-on/device")).await
    }

    pub async fn sign_on(&self, grant: &SignOnGrant) -> Result<SignOnOutcome, Error> {
        let key = crate::queries::fresh_key();
        self.json(|node| {
            node.request(Method::POST, "/v1/sign-on").header(IDEMPOTENCY_KEY, &key).json(grant)
        })
        .await
    }

    /// This client's own token.
    pub async fn session(&self) -> Result<Token, Error> {
        self.json(|node| node.request(Method::GET, "/v1/session")).await
    }

    pub async fn end_session(&self) -> Result<RevokedToken, Error> {
        self.revoke("/v1/session", RevocationScope::default()).await
    }

    pub async fn audit(&self, filter: &AuditFilter) -> Result<AuditPage, Error> {
        self.json(|node| node.bulk(Method::GET, "/v1/audit").query(filter)).await
    }

    pub async fn issue_token(&self, request: &NewToken) -> Result<IssuedToken, Error> {
        let key = crate::queries::fresh_key();
        self.json(|node| {
            node.request(Method::POST, "/v1/tokens").header(IDEMPOTENCY_KEY, &key).json(request)
        })
        .await
    }

    pub async fn tokens(&self) -> Result<Vec<Token>, Error> {
        let list: TokenList = self.json(|node| node.request(Method::GET, "/v1/tokens")).await?;
        Ok(list.tokens)
    }

    pub async fn revoke_token(&self, id: &str) -> Result<RevokedToken, Error> {
        self.revoke_token_among(id, None).await
    }

    /// For one of all the tokens of its user, or of its issuer, which the caller revokes in turn.
    pub async fn revoke_token_among(
        &self,
        id: &str,
        all_of: Option<TokenParty>,
    ) -> Result<RevokedToken, Error> {
        let all_of = all_of.or(Some(TokenParty::Nobody));
        self.revoke(&format!("/v1/tokens/{id}"), RevocationScope { all_of }).await
    }

    /// Lets the next account that signs on as `user` have that name.
    pub async fn release_name(&self, user: &str) -> Result<(), Error> {
        let escape = |byte: u8| match byte.is_ascii_alphanumeric() || b"._-+@'".contains(&byte) {
            true => char::from(byte).to_string(),
            false => format!("%{byte:02X}"),
        };
        let path = format!("/v1/accounts/{}", String::from_iter(user.bytes().map(escape)));
        self.exchange(|node| node.request(Method::DELETE, &path), reqwest::Response::bytes)
            .await
            .map(drop)
    }

    async fn revoke(&self, path: &str, scope: RevocationScope) -> Result<RevokedToken, Error> {
        let (name, value) = ACCEPTS_PENDING;
        self.json(|node| node.request(Method::DELETE, path).query(&scope).header(name, value)).await
    }
}
