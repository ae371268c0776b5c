//! Ends a session within minutes once the provider no longer accepts its user.
//!
//! etcd has a record for each session, with the provider's refresh token. That is encrypted with a
//! key which comes from the session's own token, and etcd has only that token's hash. So neither
//! etcd nor its backups hold anything that the provider would accept, and the provider can be asked
//! only while the user makes requests.
//!
//! A request starts a recheck once half of `recheck_seconds` has passed, and waits for the result
//! only once all of it has. A node takes its turn in etcd before it asks, since a provider that sees
//! one refresh token twice may take it for stolen.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use contrail_api::{
    ApiError, DeviceAuthorization, ErrorCode, IssuedToken, SignOnGrant, SignOnOutcome,
    SignOnProvider, Token,
};
use contrail_etcd::{Compare, CompareOp, Etcd, KeyValue, Txn, TxnOp};
use contrail_settings::{Secret, SignOnSettings};
use moka::future::Cache;
use serde::{Deserialize, Serialize};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::Problem;
use super::claims::{check_not_reserved, could_sign_on_as, is_declared_service, membership_of};
use super::provider::{Confirmation, Grant, Provider, Redemption};
use crate::access::REMEMBERED_MAX;
use crate::queries::unix_milliseconds;
use crate::stored::{decode, encode, unavailable};
use crate::tokens::Tokens;
use crate::user_names::SERVICE_PREFIX;

const PREFIX: &str = "/contrail/sessions/";
/// How long requests wait for the provider before they take it to be down.
const PATIENCE: Duration = Duration::from_secs(5);
/// A node reads one session's record at most this often.
const READ_INTERVAL: Duration = Duration::from_millis(100);
const RECHECK_TIMEOUT: Duration = Duration::from_secs(20);
/// No other node asks during a turn, which covers a recheck and its writes to etcd.
const TURN: Duration = Duration::from_secs(40);
/// Half of a node's calls to the provider, so that a flood waits behind itself, and not before others.
const SIGN_ONS_PER_SOURCE: usize = 4;
/// How long a repeat whose code is refused waits for the request that may just have spent it.
const OVERTAKEN_SIGN_ON_WAIT: Duration = Duration::from_secs(2);

pub(crate) struct Sessions {
    provider: Provider,
    tokens: Arc<Tokens>,
    etcd: Etcd,
    /// By the token's ID, when the provider last confirmed a session, as far as this node knows.
    /// That holds only for the token as it was then, which an etcd that has gone back may not have.
    confirmations: Cache<String, (UnixMilliseconds, Token)>,
    recent_reads: Cache<String, Option<Record>>,
    sign_ons_by_source: Cache<IpAddr, Arc<Semaphore>>,
}

type UnixMilliseconds = u64;

#[derive(Clone, Serialize, Deserialize)]
struct Record {
    /// A nonce and the encrypted [`Grant`], in hex.
    sealed_grant: String,
    confirmed_at: UnixMilliseconds,
    next_recheck_at: UnixMilliseconds,
    /// When the first of the latest rechecks began, if none of them has been answered.
    asking_since: Option<UnixMilliseconds>,
    /// Random, so that a node can tell whether the turn is its own.
    turn: u64,
}

impl Sessions {
    pub(crate) fn new(
        settings: SignOnSettings,
        tokens: Arc<Tokens>,
        etcd: Etcd,
    ) -> anyhow::Result<Arc<Sessions>> {
        let recent_reads =
            Cache::builder().max_capacity(REMEMBERED_MAX).time_to_live(READ_INTERVAL);
        Ok(Arc::new(Sessions {
            provider: Provider::new(settings)?,
            tokens,
            etcd,
            confirmations: Cache::new(REMEMBERED_MAX),
            recent_reads: recent_reads.build(),
            sign_ons_by_source: Cache::new(REMEMBERED_MAX),
        }))
    }

    pub(crate) async fn describe_provider(&self) -> Result<SignOnProvider, ApiError> {
        Ok(self.provider.describe().await?)
    }

    pub(crate) async fn authorize_device(
        &self,
        source: IpAddr,
    ) -> Result<DeviceAuthorization, ApiError> {
        let _turn = self.turn_for(source).await;
        Ok(self.provider.authorize_device().await?)
    }

    /// The session gets `repeatable_secret`, by which a repeat finds it once the code is spent.
    pub(crate) async fn sign_on(
        self: &Arc<Self>,
        grant: SignOnGrant,
        repeatable_secret: Option<Secret>,
        source: IpAddr,
    ) -> Result<SignOnOutcome, ApiError> {
        if let Some(earlier) = self.find(repeatable_secret.as_ref(), Duration::ZERO).await? {
            return Ok(earlier);
        }
        let (turn, sessions) = (self.turn_for(source).await, self.clone());
        // A task of its own, since a request that is dropped must not spend the code for nothing.
        let redeem = tokio::spawn(async move {
            match sessions.provider.redeem(grant).await {
                Ok(Redemption::Pending { slow_down }) => Ok(SignOnOutcome::Pending { slow_down }),
                Ok(Redemption::Confirmed(confirmation)) => {
                    let secret = repeatable_secret.unwrap_or_else(Secret::generate);
                    sessions.begin(*confirmation, secret).await
                }
                Err(problem) => {
                    drop(turn);
                    let earlier = sessions.find(repeatable_secret.as_ref(), OVERTAKEN_SIGN_ON_WAIT);
                    earlier.await?.ok_or_else(|| problem.into())
                }
            }
        });
        redeem.await.map_err(unavailable)?
    }

    /// The valid session with this secret, if there is one within `patience`.
    async fn find(
        &self,
        secret: Option<&Secret>,
        patience: Duration,
    ) -> Result<Option<SignOnOutcome>, ApiError> {
        let (Some(secret), began) = (secret, Instant::now()) else { return Ok(None) };
        loop {
            match self.tokens.check(secret).await {
                Ok(token) => {
                    let issued = IssuedToken { token, secret: secret.reveal().into() };
                    return Ok(Some(SignOnOutcome::Issued(issued)));
                }
                Err(error) if error.code != ErrorCode::Unauthenticated => return Err(error),
                Err(_) if began.elapsed() >= patience => return Ok(None),
                Err(_) => tokio::time::sleep(READ_INTERVAL).await,
            }
        }
    }

    async fn begin(
        &self,
        confirmation: Confirmation,
        secret: Secret,
    ) -> Result<SignOnOutcome, ApiError> {
        let Confirmation { identity, grant, session_seconds } = confirmation;
        let record = grant.map(|grant| {
            encode(&self.confirmed_record(seal(&grant, &secret), unix_milliseconds()))
        });
        let issued = self.tokens.begin_session(identity, secret, session_seconds, record).await?;
        Ok(SignOnOutcome::Issued(issued))
    }

    /// Like [`Tokens::check`], but the provider must also have confirmed a session lately.
    pub(crate) async fn check(self: &Arc<Self>, secret: &Secret) -> Result<Token, ApiError> {
        under_settings(Some(self), self.check_with_provider(secret).await?)
    }

    async fn check_with_provider(self: &Arc<Self>, secret: &Secret) -> Result<Token, ApiError> {
        let mut token = self.tokens.check(secret).await?;
        if !token.signed_on
            && !self.tokens.is_first_administrator(&token)
            && self.must_sign_on(&token.user)
        {
            let reason = "people must sign on to this cluster, and this token was issued to a \
                          name that a person could have; run `contrail login`, or for a service have an \
                          operator list the name in `access.sign_on.services`";
            return Err(ApiError::new(ErrorCode::Unauthenticated, reason));
        }
        let is_fresh =
            |(at, confirmed)| distance_to(at) < self.recheck_period() / 2 && token == confirmed;
        if !token.signed_on || self.confirmations.get(&token.id).await.is_some_and(is_fresh) {
            return Ok(token);
        }
        let began = Instant::now();
        loop {
            let read = self.read_and_start_recheck(&token, secret);
            let record = self.recent_reads.try_get_with_by_ref(&token.id, read).await;
            let Some(record) = record.map_err(Arc::unwrap_or_clone)? else { return Ok(token) };
            // A recheck ends the token, or changes its groups, before it writes the record.
            token = self.tokens.check_afresh(secret).await?;
            let age = distance_to(record.confirmed_at);
            let Some(overdue) = age.checked_sub(self.recheck_period()) else { return Ok(token) };
            let waited = record.asking_since.map(distance_to).unwrap_or_default();
            if waited.max(began.elapsed()) >= PATIENCE {
                let is_in_grace = overdue.as_secs() < self.provider.settings.outage_grace_seconds;
                let reason = "the sign-on provider does not answer, and has not confirmed this \
                              session for too long";
                return if is_in_grace { Ok(token) } else { Err(unavailable(reason)) };
            }
            tokio::time::sleep(READ_INTERVAL).await;
        }
    }

    /// A token is issued only to a service, since the provider could not end a person's.
    ///
    /// A service whose name lacks the prefix may renew a token that it has, and so keep its recordings.
    pub(crate) async fn check_may_issue_to(&self, user: &str) -> Result<(), ApiError> {
        let settings = &self.provider.settings;
        if settings.personal_tokens || is_declared_service(settings, user) {
            return Ok(());
        }
        let has_token = self.tokens.list().await?.iter().any(|token| token.user == user);
        if has_token && !self.must_sign_on(user) {
            return Ok(());
        }
        let reason = format!(
            "people must sign on to this cluster, so tokens are issued only to names that begin \
             with `{SERVICE_PREFIX}`. An operator can list a service's older name in \
             `access.sign_on.services`, or allow any name with `personal_tokens = true`"
        );
        Err(ApiError::new(ErrorCode::MalformedRequest, reason))
    }

    fn must_sign_on(&self, user: &str) -> bool {
        let settings = &self.provider.settings;
        !settings.personal_tokens && could_sign_on_as(settings, user)
    }

    async fn turn_for(&self, source: IpAddr) -> OwnedSemaphorePermit {
        let new = async { Arc::new(Semaphore::new(SIGN_ONS_PER_SOURCE)) };
        let turns = self.sign_ons_by_source.get_with(source, new).await;
        turns.acquire_owned().await.expect("it is never closed")
    }

    /// A session has no record if the provider cannot be asked about it. It then merely expires.
    async fn read_and_start_recheck(
        self: &Arc<Self>,
        token: &Token,
        secret: &Secret,
    ) -> Result<Option<Record>, ApiError> {
        let found = self.read_record(token).await?;
        let now = unix_milliseconds();
        let Some(found) = found else {
            self.confirmations.insert(token.id.clone(), (now, token.clone())).await;
            return Ok(None);
        };
        let mut record: Record = decode(&found).map_err(|_| {
            ApiError::new(ErrorCode::Unauthenticated, "the session is damaged; sign on again")
        })?;
        self.confirmations.insert(token.id.clone(), (record.confirmed_at, token.clone())).await;
        // A time that lies far ahead was written by a node whose clock is wrong.
        let is_far = distance_to(record.next_recheck_at) > self.recheck_period() + TURN;
        if record.next_recheck_at <= now || is_far {
            record.asking_since = record.asking_since.filter(|_| !is_far).or(Some(now));
            (record.next_recheck_at, record.turn) = (later(now, TURN), rand::random());
            // A task of its own, since a request that is dropped must not lose a new refresh token.
            let (sessions, token, secret) = (self.clone(), token.clone(), secret.clone());
            let (record, revision) = (record.clone(), found.mod_revision());
            tokio::spawn(async move {
                if let Err(error) = sessions.recheck(&token, &secret, record, revision).await {
                    tracing::warn!(%error, user = token.user, "cannot recheck a session");
                }
            });
        }
        Ok(Some(record))
    }

    /// A long session with no record, as version 0.1.0 made them, gets one that ends it at its first recheck.
    async fn read_record(&self, token: &Token) -> Result<Option<KeyValue>, ApiError> {
        let (key, now) = (&*session_key(&token.id), unix_milliseconds());
        let found = self.etcd.get(key).await.map_err(unavailable)?;
        let next_recheck_at = later(now, self.recheck_period());
        if found.is_some() || token.expires_unix_seconds <= Some(next_recheck_at / 1000) {
            return Ok(found);
        }
        let record = Record { next_recheck_at, ..self.confirmed_record(String::new(), now) };
        let write = Txn::new()
            .when([Compare::version(key, CompareOp::Equal, 0)])
            .and_then([TxnOp::put(key, encode(&record), None)]);
        self.etcd.txn(write).await.map_err(unavailable)?;
        self.etcd.get(key).await.map_err(unavailable)
    }

    /// Takes the turn by writing `record`, unless etcd's copy has changed since `revision`.
    async fn recheck(
        &self,
        token: &Token,
        secret: &Secret,
        record: Record,
        revision: i64,
    ) -> Result<(), ApiError> {
        let Some(revision) = self.replace(token, &record, revision).await? else { return Ok(()) };
        let Some(mut grant) = unseal(&record.sealed_grant, secret) else {
            return self.end(token, "etcd has nothing with which to ask the provider").await;
        };
        let asked_at = unix_milliseconds();
        let answer = self.provider.recheck(&token.user, &token.groups, &mut grant);
        let answer = tokio::time::timeout(RECHECK_TIMEOUT, answer).await;
        let sealed_grant = seal(&grant, secret);
        let outcome = match answer.unwrap_or(Err(Problem::NoAnswer)) {
            Err(Problem::Refused(reason)) => return self.end(token, &reason).await,
            Err(problem) => Err(problem.into()),
            Ok(membership) => self.tokens.set_membership(&token.id, &membership).await,
        };
        let next_recheck_at = later(unix_milliseconds(), TURN.min(self.recheck_period() / 2));
        let record = match outcome {
            Ok(()) => self.confirmed_record(sealed_grant, asked_at),
            Err(_) => Record { sealed_grant, next_recheck_at, ..record },
        };
        self.replace(token, &record, revision).await.and(outcome)
    }

    /// The reason goes only to the log, since whoever has the token may be a thief.
    async fn end(&self, token: &Token, reason: &str) -> Result<(), ApiError> {
        tracing::info!(token = token.id, user = token.user, reason, "ended a session");
        self.tokens.end_for_provider(&token.id).await
    }

    /// The record's new revision, or `None` if another node wrote first.
    async fn replace(
        &self,
        token: &Token,
        record: &Record,
        revision: i64,
    ) -> Result<Option<i64>, ApiError> {
        let key = &*session_key(&token.id);
        let write = Txn::new()
            .when([Compare::mod_revision(key, CompareOp::Equal, revision)])
            .and_then([TxnOp::put(key, encode(record), None), TxnOp::get(key, None)])
            .or_else([TxnOp::get(key, None)]);
        let reads = contrail_etcd::reads(&self.etcd.txn(write).await.map_err(unavailable)?);
        let Some(found) = reads.iter().flatten().next() else { return Ok(None) };
        Ok((decode::<Record>(found)?.turn == record.turn).then(|| found.mod_revision()))
    }

    fn confirmed_record(&self, sealed_grant: String, confirmed_at: UnixMilliseconds) -> Record {
        let next_recheck_at = later(confirmed_at, self.recheck_period() / 2);
        Record { sealed_grant, confirmed_at, next_recheck_at, asking_since: None, turn: 0 }
    }

    fn recheck_period(&self) -> Duration {
        Duration::from_secs(self.provider.settings.recheck_seconds.get().into())
    }
}

/// What the present settings leave of a token. It needs no recheck, so it also holds while the provider is down or
/// the user is idle. `sessions` is `None` if the cluster has no sign-on.
pub(crate) fn under_settings(
    sessions: Option<&Sessions>,
    mut token: Token,
) -> Result<Token, ApiError> {
    if token.signed_on {
        let gone = || Problem::Refused("this cluster no longer has a sign-on provider".into());
        let settings = &sessions.ok_or_else(gone)?.provider.settings;
        check_not_reserved(settings, &token.user)?;
        let membership = membership_of(settings, &token.user, token.groups.clone())?;
        token.administrator &= membership.administrator;
    }
    Ok(token)
}

/// The key of a token's record, which is deleted with the token.
pub(crate) fn session_key(token_id: &str) -> String {
    format!("{PREFIX}{token_id}")
}

/// In either direction, so that another node's clock cannot make a confirmation last longer.
fn distance_to(moment: UnixMilliseconds) -> Duration {
    Duration::from_millis(unix_milliseconds().abs_diff(moment))
}

fn later(moment: UnixMilliseconds, by: Duration) -> UnixMilliseconds {
    moment + by.as_millis() as u64
}

fn seal(grant: &Grant, secret: &Secret) -> String {
    let nonce: [u8; NONCE_LEN] = rand::random();
    let mut bytes = serde_json::to_vec(grant).expect("a grant is plain data");
    sealing_key(secret)
        .seal_in_place_append_tag(Nonce::assume_unique_for_key(nonce), Aad::empty(), &mut bytes)
        .expect("a grant is far below the cipher's limit");
    hex::encode([&nonce[..], &bytes].concat())
}

fn unseal(sealed: &str, secret: &Secret) -> Option<Grant> {
    let mut bytes = hex::decode(sealed).ok()?;
    let (nonce, bytes) = bytes.split_first_chunk_mut()?;
    let nonce = Nonce::assume_unique_for_key(*nonce);
    serde_json::from_slice(sealing_key(secret).open_in_place(nonce, Aad::empty(), bytes).ok()?).ok()
}

fn sealing_key(secret: &Secret) -> LessSafeKey {
    let key = blake3::derive_key("contrail sign-on grant, version 1", secret.reveal().as_bytes());
    LessSafeKey::new(UnboundKey::new(&AES_256_GCM, &key).expect("the key has 256 bits"))
}
