//! Managing tokens, which only an administrator may do.

use contrail_api::{IssuedToken, NewToken, Token, TokenList};

use crate::{Client, Error, Method};

impl Client {
    pub async fn issue_token(&self, request: &NewToken) -> Result<IssuedToken, Error> {
        self.json(|node| node.request(Method::POST, "/v1/tokens").json(request)).await
    }

    pub async fn tokens(&self) -> Result<Vec<Token>, Error> {
        let list: TokenList = self.json(|node| node.request(Method::GET, "/v1/tokens")).await?;
        Ok(list.tokens)
    }

    pub async fn revoke_token(&self, id: &str) -> Result<Token, Error> {
        self.json(|node| node.request(Method::DELETE, &format!("/v1/tokens/{id}"))).await
    }
}
