//! Per-user tokens. etcd holds only their hashes.
//!
//! A revoked token leaves its entry behind until it has expired, so that neither a late copy of the write that issued
//! it nor the first administrator's hash in the settings can bring it back.
//!
//! Each node checks tokens against its own copy of the whole table. Every write also changes one
//! version key, and a node reads that key one call at a time, and only so often for unknown tokens. So
//! strangers cannot load etcd, however many tokens they try.

mod restoring;
mod revocations;
mod unstored;

use std::collections::{BTreeSet, HashMap};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use contrail_api::{ApiError, ErrorCode, IssuedToken, NewToken, RevokedToken, Token, TokenParty};
use contrail_catalog::{Catalog, TOKENS_VERSION_KEY};
use contrail_etcd::{Compare, CompareOp, Era, Etcd, KeyValue, Txn, TxnOp};
use contrail_settings::{NodeSettings, Secret};
use serde::{Deserialize, Serialize};

pub(crate) use self::restoring::{Demotion, TokenEntry};
use self::unstored::UnstoredRevocations;
use crate::ledger::Ledger;
use crate::queries::unix_milliseconds;
use crate::sign_on::{Identity, Membership, session_key};
use crate::stored::{decode, encode, unavailable};
use crate::user_names;

pub(crate) const PREFIX: &str = "/contrail/tokens/";
/// The refusal of a secret that the table lacks.
pub(crate) const UNKNOWN_TOKEN: &str = "the token is unknown or revoked";
/// A token is named by this many hex digits of its hash.
const ID_LENGTH: usize = 16;
/// How long a node trusts what it read, and so how long a revocation can take to reach it.
const TRUST_FOR: Duration = Duration::from_secs(2);
/// A token that the copy lacks waits until the last read is this old.
const UNKNOWN_TOKEN_PAUSE: Duration = Duration::from_millis(50);
const FIRST_ADMINISTRATOR: &str = "administrator";
const DEFAULT_VALID_SECONDS: u32 = 90 * 86_400;
/// Signing on once more ends a user's oldest session, which bounds the table. Those that are
/// signed out are counted apart, up to as many again.
const SESSIONS_PER_USER_MAX: usize = 16;
/// Beyond this many, the tokens that expired first are forgotten. Going by a count, and not by an age,
/// keeps a clock that has jumped ahead from deleting valid ones in any but a very large table.
const EXPIRED_KEPT_MAX: usize = 1000;
/// By each new token.
const FORGOTTEN_AT_ONCE: usize = 16;
const CHANGE_ATTEMPTS_MAX: usize = 4;
const EITHER_PARTY: &[TokenParty] = &[TokenParty::User, TokenParty::Issuer];

pub(crate) struct Tokens {
    etcd: Etcd,
    catalog: Catalog,
    ledger: Arc<Ledger>,
    first: Entry,
    started_unix_milliseconds: u64,
    unstored: UnstoredRevocations,
    copy: Mutex<Option<TableCopy>>,
    /// Held while the copy is brought up to date.
    refreshing: tokio::sync::Mutex<()>,
}

#[derive(Clone)]
struct TableCopy {
    by_id: Arc<HashMap<String, Entry>>,
    /// The revision of [`TOKENS_VERSION_KEY`].
    version: i64,
    /// How many revocations this node had taken up by then.
    revocations_seen: u64,
    /// The copy has every write that was acknowledged before this.
    true_at: Instant,
    /// The era that this node believed as it read. What is read during a rebuild may lack revocations.
    believed_era: Era,
}

#[derive(Clone, Serialize, Deserialize)]
struct Entry {
    hash: String,
    token: Token,
    /// Its user revoked it by signing out, which leaves their queries running.
    #[serde(default)]
    is_signed_out: bool,
    /// The user was signed out because the provider no longer confirmed the session.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_ended_by_provider: bool,
    /// When an administrator last revoked it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    revoked_unix_milliseconds: Option<u64>,
    /// Whose tokens its revocations were all meant for, if that is known.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    revoked_for: Option<Vec<TokenParty>>,
    /// When its user signed on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    signed_on_unix_milliseconds: Option<u64>,
    /// The user was signed out because etcd had lost the session.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    was_lost: bool,
    /// When the provider last changed its groups.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    regrouped_unix_milliseconds: Option<u64>,
}

impl Tokens {
    pub(crate) fn new(
        etcd: Etcd,
        catalog: Catalog,
        ledger: Arc<Ledger>,
        settings: &NodeSettings,
    ) -> Tokens {
        let token =
            Token { user: FIRST_ADMINISTRATOR.into(), administrator: true, ..Token::default() };
        let first = Entry::new(settings.administrator_token_hash.to_lowercase(), token);
        Tokens {
            etcd,
            catalog,
            ledger,
            first,
            started_unix_milliseconds: unix_milliseconds(),
            unstored: UnstoredRevocations::open(settings.data.join("revocations")),
            copy: Mutex::default(),
            refreshing: Default::default(),
        }
    }

    pub(crate) fn is_first_administrator(&self, token: &Token) -> bool {
        token.id == self.first.token.id
    }

    pub(crate) async fn check(&self, secret: &Secret) -> Result<Token, ApiError> {
        let (hash, now) = (secret.hash(), Instant::now());
        if let Some(Ok(token)) = self.copy_if_trusted().map(|copy| copy.check(&hash)) {
            return Ok(token);
        }
        // The token may have been issued a moment ago, through another node.
        self.copy_after_pause(now, UNKNOWN_TOKEN_PAUSE).await?.check(&hash)
    }

    /// For a node with no sign-on. A session that began after this node read its settings shows that other nodes
    /// have one, so its user should try those.
    pub(crate) fn check_predates_settings(&self, token: &Token) -> Result<(), ApiError> {
        let began = self.copy().and_then(|it| it.by_id.get(&token.id)?.signed_on_unix_milliseconds);
        if began > Some(self.started_unix_milliseconds) {
            return Err(ApiError::new(
                ErrorCode::Unavailable,
                "this node was started without a sign-on provider, so it cannot check your session",
            ));
        }
        Ok(())
    }

    /// Goes by the copy, however old. If that is old and lacks the token, it is read again for later callers.
    pub(crate) fn last_known_user(self: &Arc<Self>, secret: &Secret) -> Option<String> {
        let copy = self.copy();
        let token = copy.as_ref().and_then(|copy| copy.check(&secret.hash()).ok());
        if token.is_none()
            && copy.is_none_or(|copy| copy.true_at.elapsed() >= TRUST_FOR)
            && self.refreshing.try_lock().is_ok()
        {
            let tokens = self.clone();
            tokio::spawn(async move { tokens.trusted_copy().await.map(drop) });
        }
        token.map(|token| token.user)
    }

    /// The same for a token that has passed once.
    pub(crate) async fn check_again(&self, token: &Token) -> Result<(), ApiError> {
        let copy = self.trusted_copy().await?;
        let unknown = || ApiError::new(ErrorCode::Unauthenticated, UNKNOWN_TOKEN);
        copy.check(&copy.by_id.get(&token.id).ok_or_else(unknown)?.hash).map(drop)
    }

    /// Unlike [`Tokens::check`], this sees every change that has been acknowledged.
    pub(crate) async fn check_afresh(&self, secret: &Secret) -> Result<Token, ApiError> {
        self.copy_as_of(Instant::now()).await?.check(&secret.hash())
    }

    pub(crate) async fn issue(
        &self,
        request: NewToken,
        issued_by: &str,
    ) -> Result<IssuedToken, ApiError> {
        self.issue_once(request, issued_by, Secret::generate()).await
    }

    /// If the secret has been issued already, this gives that token again.
    pub(crate) async fn issue_once(
        &self,
        request: NewToken,
        issued_by: &str,
        secret: Secret,
    ) -> Result<IssuedToken, ApiError> {
        let NewToken { user, administrator, groups, valid_seconds } = request;
        self.ledger.check_store()?;
        let copy = self.copy_as_of(Instant::now()).await?;
        if let Some(earlier) = copy.by_id.get(&secret.hash()[..ID_LENGTH]) {
            self.add_to_ledger(earlier).await?;
            return Ok(IssuedToken {
                token: earlier.token.clone(),
                secret: secret.reveal().into(),
            });
        }
        let user = user_names::spelling(&self.etcd, &self.catalog, &user, &copy.users()).await?;
        let issued_by = Some(issued_by.into());
        let token = Token { user, administrator, groups, issued_by, ..Token::default() };
        let valid_seconds = valid_seconds.unwrap_or(DEFAULT_VALID_SECONDS).into();
        self.create(token, secret, valid_seconds, &copy, BTreeSet::new(), None).await
    }

    /// `record` goes under the [`session_key`], in the same write as the token.
    pub(crate) async fn begin_session(
        &self,
        identity: Identity,
        secret: Secret,
        session_seconds: u64,
        record: Option<Vec<u8>>,
    ) -> Result<IssuedToken, ApiError> {
        let Identity { user, account, membership: Membership { groups, administrator } } = identity;
        if user == FIRST_ADMINISTRATOR {
            return Err(ApiError::new(
                ErrorCode::Forbidden,
                format!("the name {user} is reserved"),
            ));
        }
        let copy = self.copy_as_of(Instant::now()).await?;
        let user = user_names::spelling(&self.etcd, &self.catalog, &user, &copy.users()).await?;
        user_names::bind(&self.catalog, &user, &account).await?;
        self.count_sign_on(&user).await?;
        // No user can push out a revocation, which may still have work to stop.
        let is_session = |entry: &&Entry| entry.token.signed_on && !entry.stops_work();
        let mut sessions = Vec::from_iter(copy.entries_of(&user).filter(is_session));
        sessions.sort_by_key(|entry| (entry.token.expires_unix_seconds, &entry.token.id));
        let (signed_out, others) = sessions.into_iter().partition(|entry| entry.is_signed_out);
        let surplus = |sessions: Vec<&Entry>| {
            let count = sessions.len().saturating_sub(SESSIONS_PER_USER_MAX - 1);
            // etcd bounds a transaction's size.
            let oldest = sessions.iter().take(count.min(SESSIONS_PER_USER_MAX));
            Vec::from_iter(oldest.map(|old| old.token.id.clone()))
        };
        let ends = surplus(signed_out).into_iter().chain(surplus(others)).collect();
        let token = Token { user, administrator, groups, signed_on: true, ..Token::default() };
        self.create(token, secret, session_seconds, &copy, ends, record).await
    }

    /// An entry that has changed since `copy` is not forgotten, since it may have been revoked.
    async fn create(
        &self,
        mut token: Token,
        secret: Secret,
        valid_seconds: u64,
        copy: &TableCopy,
        mut forgotten: BTreeSet<String>,
        session_record: Option<Vec<u8>>,
    ) -> Result<IssuedToken, ApiError> {
        token.expires_unix_seconds =
            Some((unix_milliseconds() / 1000).saturating_add(valid_seconds));
        let mut entry = Entry::new(secret.hash(), token);
        entry.signed_on_unix_milliseconds = entry.token.signed_on.then(unix_milliseconds);
        forgotten.extend(long_expired(copy.tokens(), unix_milliseconds() / 1000));
        let delete = |id: &String| {
            let unchanged = Compare::mod_revision(key(id), CompareOp::Less, copy.version + 1);
            let deletions = [key(id), session_key(id)].map(|key| TxnOp::delete(key, None));
            // A backup must not bring back a session that is ended by being forgotten.
            let sign_out = copy.by_id.get(id).and_then(Entry::sign_out_if_valid);
            let changes = Vec::from_iter(deletions.into_iter().chain(sign_out));
            TxnOp::txn(Txn::new().when([unchanged]).and_then(changes))
        };
        let record = session_record.map(|it| TxnOp::put(session_key(&entry.token.id), it, None));
        let changes = forgotten.iter().map(delete).chain(record).collect();
        self.ledger.expire(forgotten.iter().map(|id| key(id)).collect()).await?;
        self.write(&entry, vec![entry.is_new()], changes).await?;
        self.add_to_ledger(&entry).await?;
        Ok(IssuedToken { token: entry.token, secret: secret.reveal().into() })
    }

    pub(crate) async fn list(&self) -> Result<Vec<Token>, ApiError> {
        let mut tokens = self.copy_as_of(Instant::now()).await?.tokens();
        tokens.sort_by_cached_key(|token| (token.id != self.first.token.id, token.id.clone()));
        Ok(tokens)
    }

    /// Whether work that `user` began with this token must end. A token that has been forgotten
    /// cannot be revoked, so then any of the user's that is revoked meanwhile stands for it.
    pub(crate) async fn stops_work(
        &self,
        id: &str,
        user: &str,
        began_unix_milliseconds: u64,
    ) -> Result<bool, ApiError> {
        let copy = self.trusted_copy().await?;
        let is_later =
            |entry: &Entry| entry.revoked_unix_milliseconds >= Some(began_unix_milliseconds);
        Ok(copy
            .by_id
            .get(id)
            .map_or_else(|| copy.entries_of(user).any(is_later), Entry::stops_work))
    }

    /// This token if it still works and is admitted, or else that one of its user's which will work longest.
    pub(crate) async fn valid_one(
        &self,
        id: &str,
        user: &str,
        admit: impl Fn(Token) -> Option<Token>,
    ) -> Result<Option<Token>, ApiError> {
        let copy = self.trusted_copy().await?;
        let working = |it: &Entry| it.why_ended().is_none().then(|| admit(it.token.clone()))?;
        let lasting = |token: &Token| (token.expires_unix_seconds, token.id.clone());
        let other = || copy.entries_of(user).filter_map(working).max_by_key(lasting);
        Ok(copy.by_id.get(id).and_then(working).or_else(other))
    }

    fn copy_if_trusted(&self) -> Option<TableCopy> {
        let era = self.catalog.believed_era();
        self.copy().filter(|copy| copy.true_at.elapsed() < TRUST_FOR && copy.believed_era == era)
    }

    async fn trusted_copy(&self) -> Result<TableCopy, ApiError> {
        match self.copy_if_trusted() {
            Some(copy) => Ok(copy),
            None => self.copy_as_of(Instant::now()).await,
        }
    }

    #[cfg(test)]
    pub(crate) async fn revoke(&self, id: &str) -> Result<RevokedToken, ApiError> {
        self.revoke_among(id, Some(TokenParty::Nobody)).await
    }

    /// `all_of` is `None` if the request may have meant either party.
    pub(crate) async fn revoke_among(
        &self,
        id: &str,
        all_of: Option<TokenParty>,
    ) -> Result<RevokedToken, ApiError> {
        let copy = self.copy_as_of(Instant::now()).await?;
        let mut entry = copy.by_id.get(id).ok_or_else(|| unknown(id))?.clone();
        let meant = all_of.as_ref().map_or(EITHER_PARTY, std::slice::from_ref);
        let is_meant = |it: &_| meant.contains(it) || entry.parties_meant().contains(it);
        entry.revoked_for = Some(EITHER_PARTY.iter().copied().filter(is_meant).collect());
        // A repeat waits for the same revocation, or else a slow store would never be in time.
        if !(entry.stops_work() && self.describe_revoked(entry.token.clone()).await?.pending) {
            entry.is_signed_out = false;
            entry.revoked_unix_milliseconds = Some(unix_milliseconds());
        }
        self.withdraw(entry, Vec::new()).await
    }

    pub(crate) async fn sign_out(&self, id: &str) -> Result<RevokedToken, ApiError> {
        self.change_unless_revoked(id, Entry::sign_out).await
    }

    /// The session's queries run on, since a provider also ends sessions that are merely old.
    pub(crate) async fn end_for_provider(&self, id: &str) -> Result<(), ApiError> {
        let end = |entry: &mut Entry| {
            entry.sign_out();
            entry.is_ended_by_provider = true;
        };
        self.change_unless_revoked(id, end).await.map(drop)
    }

    /// Changes nothing of a token that has been revoked, be it meanwhile.
    async fn change_unless_revoked(
        &self,
        id: &str,
        change: impl Fn(&mut Entry),
    ) -> Result<RevokedToken, ApiError> {
        for _ in 0..CHANGE_ATTEMPTS_MAX {
            let found = self.etcd.get(&key(id)).await.map_err(unavailable)?;
            let found = found.ok_or_else(|| unknown(id))?;
            let mut entry: Entry = decode(&found)?;
            let before = entry.token.clone();
            change(&mut entry);
            if before.revoked || before == entry.token {
                self.copy_as_of(Instant::now()).await?;
                return self.describe_revoked(before).await;
            }
            let unchanged = Compare::mod_revision(key(id), CompareOp::Equal, found.mod_revision());
            if entry.token.revoked {
                self.withdraw(entry, vec![unchanged]).await?;
            } else {
                self.write(&entry, vec![unchanged], Vec::new()).await?;
            }
        }
        Err(unavailable("the token keeps changing"))
    }

    async fn withdraw(
        &self,
        mut entry: Entry,
        conditions: Vec<Compare>,
    ) -> Result<RevokedToken, ApiError> {
        entry.token.revoked = true;
        let is_stored =
            self.revoke_durably(&entry, writing(&entry, conditions, Vec::new())).await?;
        self.copy_as_of(Instant::now()).await?;
        Ok(RevokedToken { token: entry.token, pending: !is_stored })
    }

    async fn write(
        &self,
        entry: &Entry,
        conditions: Vec<Compare>,
        changes: Vec<TxnOp>,
    ) -> Result<(), ApiError> {
        self.etcd.txn(writing(entry, conditions, changes)).await.map(drop).map_err(unavailable)
    }

    fn copy(&self) -> Option<TableCopy> {
        self.copy.lock().unwrap().clone()
    }

    async fn copy_as_of(&self, moment: Instant) -> Result<TableCopy, ApiError> {
        self.copy_after_pause(moment, Duration::ZERO).await
    }

    /// All who wait for their turn here are served by the next read, which begins at least `pause`
    /// after the last.
    async fn copy_after_pause(
        &self,
        moment: Instant,
        pause: Duration,
    ) -> Result<TableCopy, ApiError> {
        let _turn = self.refreshing.lock().await;
        let old = self.copy();
        if let Some(fresh) = old.clone().filter(|copy| copy.true_at >= moment) {
            return Ok(fresh);
        }
        if let Some(left) = old.as_ref().and_then(|old| pause.checked_sub(old.true_at.elapsed())) {
            tokio::time::sleep(left).await;
        }
        let (true_at, believed_era) = (Instant::now(), self.catalog.believed_era());
        let version = self.etcd.get(TOKENS_VERSION_KEY).await.map_err(unavailable)?;
        let version = version.as_ref().map_or(0, KeyValue::mod_revision);
        let revocations_seen = self.unstored.seen();
        let by_id = match old
            .as_ref()
            .filter(|copy| (copy.version, copy.revocations_seen) == (version, revocations_seen))
        {
            Some(unchanged) => unchanged.by_id.clone(),
            None => {
                let stored = self.etcd.list(PREFIX).await.map_err(unavailable)?;
                Arc::new(self.with_lost_revocations(self.table_of(&stored), old.as_ref()).await?)
            }
        };
        Ok(self
            .copy
            .lock()
            .unwrap()
            .insert(TableCopy { by_id, version, revocations_seen, true_at, believed_era })
            .clone())
    }

    /// A stored entry for the first administrator replaces that of the settings. A damaged entry
    /// lets nobody in, and keeps nobody else out.
    fn table_of(&self, stored: &[KeyValue]) -> HashMap<String, Entry> {
        let mut by_id = HashMap::from([(self.first.token.id.clone(), self.first.clone())]);
        for found in stored {
            let id = String::from_utf8_lossy(&found.key()[PREFIX.len()..]).into_owned();
            match decode(found) {
                Ok(entry) => by_id.insert(id, entry),
                Err(error) => {
                    tracing::error!(%error, "a token no longer works");
                    by_id.remove(&id)
                }
            };
        }
        by_id
    }
}

impl Entry {
    fn new(hash: String, token: Token) -> Entry {
        let token = Token { id: hash[..ID_LENGTH].into(), ..token };
        Entry {
            hash,
            token,
            is_signed_out: false,
            is_ended_by_provider: false,
            revoked_unix_milliseconds: None,
            revoked_for: None,
            signed_on_unix_milliseconds: None,
            was_lost: false,
            regrouped_unix_milliseconds: None,
        }
    }

    fn is_new(&self) -> Compare {
        Compare::create_revision(key(&self.token.id), CompareOp::Equal, 0)
    }

    fn sign_out(&mut self) {
        (self.token.revoked, self.is_signed_out) = (true, true);
    }

    /// Why the token no longer works. Only somebody who has shown its secret is told this.
    fn why_ended(&self) -> Option<&'static str> {
        let now_seconds = unix_milliseconds() / 1000;
        if self.stops_work() {
            Some("an administrator has revoked the token")
        } else if self.is_ended_by_provider {
            Some("the sign-on provider has ended this session, or has disabled the account")
        } else if self.was_lost {
            Some("the cluster has lost or forgotten this session")
        } else if self.token.revoked {
            Some("the token was revoked by signing out")
        } else {
            (self.token.expires_unix_seconds? <= now_seconds).then_some("the token has expired")
        }
    }

    /// Those whose tokens an administrator may all have meant to revoke along with this one.
    fn parties_meant(&self) -> &[TokenParty] {
        let unknown = if self.revoked_unix_milliseconds.is_some() { EITHER_PARTY } else { &[] };
        self.revoked_for.as_deref().unwrap_or(unknown)
    }

    fn stops_work(&self) -> bool {
        self.token.revoked && !self.is_signed_out
    }
}

impl TableCopy {
    fn check(&self, hash: &str) -> Result<Token, ApiError> {
        let refusal = |reason: &str| ApiError::new(ErrorCode::Unauthenticated, reason);
        let entry = self.by_id.get(&hash[..ID_LENGTH]).filter(|entry| entry.hash == hash);
        // A session is forgotten once enough later ones have begun.
        let entry = entry.ok_or_else(|| refusal(UNKNOWN_TOKEN))?;
        let Some(reason) = entry.why_ended() else { return Ok(entry.token.clone()) };
        let remedy = if entry.token.signed_on { "sign on again" } else { "ask for a new one" };
        Err(refusal(&format!("{reason}; {remedy}")))
    }

    fn users(&self) -> Vec<&str> {
        self.by_id.values().map(|entry| &*entry.token.user).collect()
    }

    fn tokens(&self) -> Vec<Token> {
        self.by_id.values().map(|entry| entry.token.clone()).collect()
    }

    fn entries_of(&self, user: &str) -> impl Iterator<Item = &Entry> {
        self.by_id.values().filter(move |entry| entry.token.user == user)
    }
}

fn writing(entry: &Entry, conditions: Vec<Compare>, mut changes: Vec<TxnOp>) -> Txn {
    changes.push(TxnOp::put(key(&entry.token.id), encode(entry), None));
    changes.push(TxnOp::put(TOKENS_VERSION_KEY, "", None));
    Txn::new().when(conditions).and_then(changes)
}

/// The IDs of some that can go. A late copy of the write that issued one brings it back expired.
fn long_expired(mut tokens: Vec<Token>, now_unix_seconds: u64) -> impl Iterator<Item = String> {
    tokens.retain(|token| token.expires_unix_seconds.is_some_and(|at| at <= now_unix_seconds));
    tokens.sort_by_key(|token| token.expires_unix_seconds);
    tokens.truncate(tokens.len().saturating_sub(EXPIRED_KEPT_MAX).min(FORGOTTEN_AT_ONCE));
    tokens.into_iter().map(|token| token.id)
}

fn unknown(id: &str) -> ApiError {
    ApiError::new(ErrorCode::UnknownToken, format!("there is no token {id}"))
}

fn key(id: &str) -> String {
    format!("{PREFIX}{id}")
}

#[cfg(test)]
pub(crate) mod tests;
