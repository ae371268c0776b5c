//! Per-user tokens. etcd holds only their hashes.
//!
//! A revoked token leaves its entry behind, so that neither a late copy of the write that issued
//! it nor the first administrator's hash in the settings can bring it back.

use std::collections::HashMap;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use contrail_api::{ApiError, ErrorCode, IssuedToken, NewToken, Token};
use contrail_etcd::{Compare, CompareOp, Etcd, Txn, TxnOp};
use contrail_settings::Secret;
use serde::{Deserialize, Serialize};

use crate::stored::{decode, encode, unavailable};

const PREFIX: &str = "/contrail/tokens/";
/// A token is named by this many hex digits of its hash.
const ID_LENGTH: usize = 16;
const USER_LENGTH_MAX: usize = 64;
/// How long a node trusts what it read, and so how long a revocation can take to reach it.
const TRUST_FOR: Duration = Duration::from_secs(2);
const FIRST_ADMINISTRATOR: &str = "administrator";

pub(crate) struct Tokens {
    etcd: Etcd,
    first: Entry,
    /// By hash. Only valid tokens enter, so strangers cannot make it grow.
    trusted: Mutex<HashMap<String, (Token, Instant)>>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Entry {
    hash: String,
    token: Token,
}

impl Tokens {
    pub(crate) fn new(etcd: Etcd, first_hash: &str) -> Tokens {
        let first = Entry::new(first_hash.to_lowercase(), FIRST_ADMINISTRATOR.into(), true);
        Tokens { etcd, first, trusted: Mutex::default() }
    }

    pub(crate) async fn check(&self, secret: &Secret) -> Result<Token, ApiError> {
        let hash = secret.hash();
        if let Some((token, read_at)) = self.trusted.lock().unwrap().get(&hash)
            && read_at.elapsed() < TRUST_FOR
        {
            return Ok(token.clone());
        }
        let read_at = Instant::now();
        match self.find(&hash[..ID_LENGTH]).await? {
            Some(entry) if entry.hash == hash && !entry.token.revoked => {
                self.trusted.lock().unwrap().insert(hash, (entry.token.clone(), read_at));
                Ok(entry.token)
            }
            _ => Err(ApiError::new(ErrorCode::Unauthenticated, "the token is unknown or revoked")),
        }
    }

    pub(crate) async fn issue(&self, request: NewToken) -> Result<IssuedToken, ApiError> {
        let allowed = |letter: char| letter.is_ascii_alphanumeric() || "._-@".contains(letter);
        if !(1..=USER_LENGTH_MAX).contains(&request.user.len())
            || !request.user.chars().all(allowed)
        {
            let rule = format!(
                "a user's name is 1 to {USER_LENGTH_MAX} letters, digits, or any of . _ - @"
            );
            return Err(ApiError::new(ErrorCode::MalformedRequest, rule));
        }
        let secret = Secret::generate();
        let entry = Entry::new(secret.hash(), request.user, request.administrator);
        let key = key(&entry.token.id);
        let create = Txn::new()
            .when([Compare::create_revision(key.as_str(), CompareOp::Equal, 0)])
            .and_then([TxnOp::put(key, encode(&entry), None)]);
        self.etcd.txn(create).await.map_err(unavailable)?;
        Ok(IssuedToken { token: entry.token, secret: secret.reveal().into() })
    }

    pub(crate) async fn list(&self) -> Result<Vec<Token>, ApiError> {
        let entries = self.etcd.list(PREFIX).await.map_err(unavailable)?;
        let tokens = entries.iter().map(|entry| Ok(decode::<Entry>(entry)?.token));
        let mut tokens = tokens.collect::<Result<Vec<Token>, ApiError>>()?;
        if tokens.iter().all(|token| token.id != self.first.token.id) {
            tokens.insert(0, self.first.token.clone());
        }
        Ok(tokens)
    }

    pub(crate) async fn revoke(&self, id: &str) -> Result<Token, ApiError> {
        let unknown = || ApiError::new(ErrorCode::UnknownToken, format!("there is no token {id}"));
        let mut entry = self.find(id).await?.ok_or_else(unknown)?;
        entry.token.revoked = true;
        let write = Txn::new().and_then([TxnOp::put(key(id), encode(&entry), None)]);
        self.etcd.txn(write).await.map_err(unavailable)?;
        self.trusted.lock().unwrap().remove(&entry.hash);
        Ok(entry.token)
    }

    async fn find(&self, id: &str) -> Result<Option<Entry>, ApiError> {
        match self.etcd.get(&key(id)).await.map_err(unavailable)? {
            Some(entry) => decode(&entry).map(Some),
            None => Ok((id == self.first.token.id).then(|| self.first.clone())),
        }
    }
}

impl Entry {
    fn new(hash: String, user: String, administrator: bool) -> Entry {
        let token = Token { id: hash[..ID_LENGTH].into(), user, administrator, revoked: false };
        Entry { hash, token }
    }
}

fn key(id: &str) -> String {
    format!("{PREFIX}{id}")
}
