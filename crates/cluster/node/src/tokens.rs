//! Per-user tokens. etcd holds only their hashes.
//!
//! A revoked token leaves its entry behind until it has expired, so that neither a late copy of the write that issued
//! it nor the first administrator's hash in the settings can bring it back.
//!
//! Each node checks tokens against its own copy of the whole table. Every write also changes one
//! version key, and a node reads that key one call at a time, and only so often for unknown tokens. So
//! strangers cannot load etcd, however many tokens they try.

use std::collections::{BTreeSet, HashMap};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use contrail_api::{ApiError, ErrorCode, IssuedToken, NewToken, Token};
use contrail_etcd::{Compare, CompareOp, Etcd, Txn, TxnOp};
use contrail_settings::Secret;
use serde::{Deserialize, Serialize};

use crate::queries::unix_milliseconds;
use crate::sign_on::{Identity, Subject};
use crate::stored::{decode, encode, unavailable};

const PREFIX: &str = "/contrail/tokens/";
/// `USER`: the [`Subject`] who first signed on under that name.
const SUBJECTS_PREFIX: &str = "/contrail/subjects/";
const VERSION_KEY: &str = "/contrail/tokens-version";
/// A token is named by this many hex digits of its hash.
const ID_LENGTH: usize = 16;
const USER_LENGTH_MAX: usize = 64;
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
const BINDING_ATTEMPTS_MAX: usize = 4;

pub(crate) struct Tokens {
    etcd: Etcd,
    first: Entry,
    copy: Mutex<Option<TableCopy>>,
    /// Held while the copy is brought up to date.
    refreshing: tokio::sync::Mutex<()>,
}

#[derive(Clone)]
struct TableCopy {
    by_id: Arc<HashMap<String, Entry>>,
    /// The revision of [`VERSION_KEY`].
    version: i64,
    /// The copy has every write that was acknowledged before this.
    true_at: Instant,
}

#[derive(Clone, Serialize, Deserialize)]
struct Entry {
    hash: String,
    token: Token,
    /// Its user revoked it by signing out, which leaves their queries running.
    #[serde(default)]
    is_signed_out: bool,
    /// When an administrator last revoked it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    revoked_unix_milliseconds: Option<u64>,
}

impl Tokens {
    pub(crate) fn new(etcd: Etcd, first_hash: &str) -> Tokens {
        let token =
            Token { user: FIRST_ADMINISTRATOR.into(), administrator: true, ..Token::default() };
        let first = Entry::new(first_hash.to_lowercase(), token);
        Tokens { etcd, first, copy: Mutex::default(), refreshing: Default::default() }
    }

    pub(crate) async fn check(&self, secret: &Secret) -> Result<Token, ApiError> {
        let token = self.find(secret).await?;
        if token.expires_unix_seconds.is_some_and(|expiry| expiry <= unix_milliseconds() / 1000) {
            let remedy = if token.signed_on { "sign on again" } else { "ask for a new one" };
            let reason = format!("the token has expired; {remedy}");
            return Err(ApiError::new(ErrorCode::Unauthenticated, reason));
        }
        Ok(token)
    }

    async fn find(&self, secret: &Secret) -> Result<Token, ApiError> {
        let (hash, now) = (secret.hash(), Instant::now());
        let find = |copy: TableCopy| {
            let entry = copy.by_id.get(&hash[..ID_LENGTH])?;
            (entry.hash == hash && !entry.token.revoked).then(|| entry.token.clone())
        };
        if let Some(token) =
            self.copy().filter(|copy| copy.true_at + TRUST_FOR > now).and_then(find)
        {
            return Ok(token);
        }
        // The token may have been issued a moment ago, through another node.
        find(self.copy_after_pause(now, UNKNOWN_TOKEN_PAUSE).await?).ok_or_else(|| {
            ApiError::new(ErrorCode::Unauthenticated, "the token is unknown or revoked")
        })
    }

    pub(crate) async fn issue(&self, request: NewToken) -> Result<IssuedToken, ApiError> {
        let NewToken { user, administrator, groups, valid_seconds } = request;
        let token = Token { user, administrator, groups, ..Token::default() };
        let valid_seconds = valid_seconds.unwrap_or(DEFAULT_VALID_SECONDS).into();
        let copy = self.copy_as_of(Instant::now()).await?;
        self.create(token, valid_seconds, &copy, BTreeSet::new()).await
    }

    pub(crate) async fn begin_session(&self, identity: Identity) -> Result<IssuedToken, ApiError> {
        let Identity { user, subject, groups, administrator, session_seconds } = identity;
        if user == FIRST_ADMINISTRATOR {
            return Err(ApiError::new(
                ErrorCode::Forbidden,
                format!("the name {user} is reserved"),
            ));
        }
        check_name(&user)?;
        self.bind(&user, &subject).await?;
        let copy = self.copy_as_of(Instant::now()).await?;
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
        self.create(token, session_seconds, &copy, ends).await
    }

    /// A name stays with one person, though the provider may give the address to another. Only a
    /// change of provider, which is the operator's, binds names anew.
    async fn bind(&self, user: &str, subject: &Subject) -> Result<(), ApiError> {
        let key = format!("{SUBJECTS_PREFIX}{user}");
        for _ in 0..BINDING_ATTEMPTS_MAX {
            let found = self.etcd.get(&key).await.map_err(unavailable)?;
            let bound: Option<Subject> = found.as_ref().map(decode).transpose()?;
            if let Some(bound) = bound.filter(|bound| bound.issuer == subject.issuer) {
                let reason = format!("cannot sign on: another account has signed on as {user}");
                let refusal = ApiError::new(ErrorCode::Forbidden, reason);
                return if bound == *subject { Ok(()) } else { Err(refusal) };
            }
            let revision = found.map_or(0, |found| found.mod_revision());
            let write = Txn::new()
                .when([Compare::mod_revision(&*key, CompareOp::Equal, revision)])
                .and_then([TxnOp::put(&*key, encode(subject), None)]);
            self.etcd.txn(write).await.map_err(unavailable)?;
        }
        Err(unavailable("the nodes disagree on the sign-on provider"))
    }

    /// An entry that has changed since `copy` is not forgotten, since it may have been revoked.
    async fn create(
        &self,
        mut token: Token,
        valid_seconds: u64,
        copy: &TableCopy,
        mut forgotten: BTreeSet<String>,
    ) -> Result<IssuedToken, ApiError> {
        check_name(&token.user)?;
        let secret = Secret::generate();
        token.expires_unix_seconds =
            Some((unix_milliseconds() / 1000).saturating_add(valid_seconds));
        let entry = Entry::new(secret.hash(), token);
        let is_new = Compare::create_revision(key(&entry.token.id), CompareOp::Equal, 0);
        forgotten.extend(long_expired(copy.tokens(), unix_milliseconds() / 1000));
        let delete = |id: &String| {
            let unchanged = Compare::mod_revision(key(id), CompareOp::Less, copy.version + 1);
            TxnOp::txn(Txn::new().when([unchanged]).and_then([TxnOp::delete(key(id), None)]))
        };
        let deletions = forgotten.iter().map(delete).collect();
        self.write(&entry, vec![is_new], deletions).await?;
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
        let copy = match self.copy().filter(|copy| copy.true_at.elapsed() < TRUST_FOR) {
            Some(copy) => copy,
            None => self.copy_as_of(Instant::now()).await?,
        };
        let is_later =
            |entry: &Entry| entry.revoked_unix_milliseconds >= Some(began_unix_milliseconds);
        Ok(copy
            .by_id
            .get(id)
            .map_or_else(|| copy.entries_of(user).any(is_later), Entry::stops_work))
    }

    pub(crate) async fn revoke(&self, id: &str) -> Result<Token, ApiError> {
        let copy = self.copy_as_of(Instant::now()).await?;
        let entry = copy.by_id.get(id).ok_or_else(|| unknown(id))?.clone();
        let revoked_unix_milliseconds = Some(unix_milliseconds());
        self.withdraw(
            Entry { is_signed_out: false, revoked_unix_milliseconds, ..entry },
            Vec::new(),
        )
        .await
    }

    /// Changes nothing of a token that has been revoked, be it meanwhile.
    pub(crate) async fn sign_out(&self, id: &str) -> Result<Token, ApiError> {
        let found = self.etcd.get(&key(id)).await.map_err(unavailable)?;
        let found = found.ok_or_else(|| unknown(id))?;
        let mut entry: Entry = decode(&found)?;
        entry.is_signed_out |= !entry.token.revoked;
        // An entry changes only by being revoked or forgotten, so the token is of no use either way.
        let unchanged = Compare::mod_revision(key(id), CompareOp::Equal, found.mod_revision());
        self.withdraw(entry, vec![unchanged]).await
    }

    async fn withdraw(
        &self,
        mut entry: Entry,
        conditions: Vec<Compare>,
    ) -> Result<Token, ApiError> {
        entry.token.revoked = true;
        self.write(&entry, conditions, Vec::new()).await?;
        self.copy_as_of(Instant::now()).await?;
        Ok(entry.token)
    }

    async fn write(
        &self,
        entry: &Entry,
        conditions: Vec<Compare>,
        mut changes: Vec<TxnOp>,
    ) -> Result<(), ApiError> {
        changes.push(TxnOp::put(key(&entry.token.id), encode(entry), None));
        changes.push(TxnOp::put(VERSION_KEY, "", None));
        let txn = Txn::new().when(conditions).and_then(changes);
        self.etcd.txn(txn).await.map(drop).map_err(unavailable)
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
        let true_at = Instant::now();
        let version = self.etcd.get(VERSION_KEY).await.map_err(unavailable)?;
        let version = version.map_or(0, |entry| entry.mod_revision());
        let by_id = match old.filter(|copy| copy.version == version) {
            Some(unchanged) => unchanged.by_id,
            None => {
                let stored = self.etcd.list(PREFIX).await.map_err(unavailable)?;
                // A stored entry for the first administrator comes later, and so replaces this one.
                let entries = [Ok(self.first.clone())].into_iter().chain(stored.iter().map(decode));
                let with_id = |entry: Entry| (entry.token.id.clone(), entry);
                Arc::new(entries.map(|entry| entry.map(with_id)).collect::<Result<_, _>>()?)
            }
        };
        Ok(self.copy.lock().unwrap().insert(TableCopy { by_id, version, true_at }).clone())
    }
}

impl Entry {
    fn new(hash: String, token: Token) -> Entry {
        let token = Token { id: hash[..ID_LENGTH].into(), ..token };
        Entry { hash, token, is_signed_out: false, revoked_unix_milliseconds: None }
    }

    fn stops_work(&self) -> bool {
        self.token.revoked && !self.is_signed_out
    }
}

impl TableCopy {
    fn tokens(&self) -> Vec<Token> {
        self.by_id.values().map(|entry| entry.token.clone()).collect()
    }

    fn entries_of(&self, user: &str) -> impl Iterator<Item = &Entry> {
        self.by_id.values().filter(move |entry| entry.token.user == user)
    }
}

/// The IDs of some that can go. A late copy of the write that issued one brings it back expired.
fn long_expired(mut tokens: Vec<Token>, now_unix_seconds: u64) -> impl Iterator<Item = String> {
    tokens.retain(|token| token.expires_unix_seconds.is_some_and(|at| at <= now_unix_seconds));
    tokens.sort_by_key(|token| token.expires_unix_seconds);
    tokens.truncate(tokens.len().saturating_sub(EXPIRED_KEPT_MAX).min(FORGOTTEN_AT_ONCE));
    tokens.into_iter().map(|token| token.id)
}

fn check_name(user: &str) -> Result<(), ApiError> {
    let allowed = |letter: char| letter.is_ascii_alphanumeric() || "._-+@".contains(letter);
    if !(1..=USER_LENGTH_MAX).contains(&user.len()) || !user.chars().all(allowed) {
        let rule =
            format!("a user's name is 1 to {USER_LENGTH_MAX} letters, digits, or any of . _ - + @");
        return Err(ApiError::new(ErrorCode::MalformedRequest, rule));
    }
    Ok(())
}

fn unknown(id: &str) -> ApiError {
    ApiError::new(ErrorCode::UnknownToken, format!("there is no token {id}"))
}

fn key(id: &str) -> String {
    format!("{PREFIX}{id}")
}

#[cfg(test)]
mod tests {
    use std::{future::poll_fn, pin::Pin, pin::pin, task::Poll};

    use contrail_launcher::testing::TestCluster;
    use futures::future::{FusedFuture, maybe_done};

    use super::*;

    async fn start() -> (TestCluster, Tokens) {
        let cluster = tokio::task::block_in_place(|| TestCluster::etcd(1)).unwrap();
        let settings = cluster.node_settings(0).unwrap();
        let credentials = crate::tls::read(settings.etcd_tls()).unwrap();
        let etcd = Etcd::connect(&settings.etcd.endpoints, Some(&credentials)).await.unwrap();
        (cluster, Tokens::new(etcd, &settings.administrator_token_hash))
    }

    async fn issue(tokens: &Tokens, valid_seconds: u32) -> IssuedToken {
        let valid_seconds = Some(valid_seconds);
        tokens
            .issue(NewToken { user: "ann".into(), valid_seconds, ..NewToken::default() })
            .await
            .unwrap()
    }

    async fn session_of_ann(tokens: &Tokens, session_seconds: u64) -> IssuedToken {
        let identity = Identity {
            user: "ann".into(),
            subject: Subject { issuer: "issuer".into(), sub: "1".into() },
            groups: Vec::new(),
            administrator: false,
            session_seconds,
        };
        tokens.begin_session(identity).await.unwrap()
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn expired_tokens_are_forgotten_beyond_a_number_and_no_others() {
        let (_cluster, tokens) = &start().await;
        let [valid, revoked] = [issue(tokens, 86_400).await, issue(tokens, 86_400).await];
        tokens.revoke(&revoked.token.id).await.unwrap();
        let expired = (0..EXPIRED_KEPT_MAX + FORGOTTEN_AT_ONCE).map(|_| {
            let token = Token { expires_unix_seconds: Some(1), ..Token::default() };
            let entry = Entry::new(Secret::generate().hash(), token);
            TxnOp::put(key(&entry.token.id), encode(&entry), None)
        });
        for some in Vec::from_iter(expired).chunks(100) {
            tokens.write(&tokens.first, Vec::new(), some.into()).await.unwrap();
        }
        issue(tokens, 86_400).await;
        assert_eq!(tokens.list().await.unwrap().len(), EXPIRED_KEPT_MAX + 4);
        tokens.check(&Secret::new(valid.secret)).await.unwrap();
        assert!(tokens.stops_work(&revoked.token.id, "ann", 0).await.unwrap());
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn only_a_revocation_stops_the_work_of_a_token() {
        let (_cluster, tokens) = &start().await;
        let [expired, signed_out] = [issue(tokens, 0).await, issue(tokens, 86_400).await];
        tokens.sign_out(&signed_out.token.id).await.unwrap();
        for IssuedToken { token, secret } in [expired, signed_out] {
            tokens.check(&Secret::new(secret)).await.unwrap_err();
            assert!(!tokens.stops_work(&token.id, "ann", 0).await.unwrap());
            tokens.revoke(&token.id).await.unwrap();
            tokens.sign_out(&token.id).await.unwrap();
            assert!(tokens.stops_work(&token.id, "ann", 0).await.unwrap());
        }
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn a_sign_out_that_is_held_up_at_any_step_undoes_no_revocation() {
        let (_cluster, tokens) = &start().await;
        let elsewhere = Tokens::new(tokens.etcd.clone(), &tokens.first.hash);
        for steps in 0.. {
            let id = issue(tokens, 86_400).await.token.id;
            let mut sign_out = pin!(maybe_done(tokens.sign_out(&id)));
            hold_up_after(steps, sign_out.as_mut()).await;
            let has_ended = sign_out.is_terminated();
            elsewhere.revoke(&id).await.unwrap();
            sign_out.await;
            tokens.list().await.unwrap();
            assert!(tokens.stops_work(&id, "ann", 0).await.unwrap(), "after {steps} steps");
            if has_ended {
                break;
            }
        }
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn nor_does_a_sign_on_that_would_forget_the_token() {
        let (_cluster, tokens) = &start().await;
        let elsewhere = Tokens::new(tokens.etcd.clone(), &tokens.first.hash);
        for _ in 0..SESSIONS_PER_USER_MAX {
            session_of_ann(tokens, 7200).await;
        }
        for steps in 0.. {
            let oldest = session_of_ann(tokens, 60).await.token.id;
            let mut sign_on = pin!(maybe_done(session_of_ann(tokens, 7200)));
            hold_up_after(steps, sign_on.as_mut()).await;
            let has_ended = sign_on.is_terminated();
            let is_revoked = elsewhere.revoke(&oldest).await.is_ok();
            sign_on.await;
            tokens.list().await.unwrap();
            let is_stopped = tokens.stops_work(&oldest, "ann", u64::MAX).await.unwrap();
            assert_eq!(is_stopped, is_revoked, "after {steps} steps");
            if has_ended {
                break;
            }
        }
    }

    async fn hold_up_after(mut steps: u32, mut work: Pin<&mut impl Future<Output = ()>>) {
        let hold_up = poll_fn(|context| match steps {
            0 => Poll::Ready(()),
            _ => {
                steps -= 1;
                work.as_mut().poll(context)
            }
        });
        hold_up.await;
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn guessed_tokens_make_a_node_read_etcd_only_so_often() {
        let (_cluster, tokens) = &start().await;
        let mut reads = Vec::new();
        for _ in 0..10 {
            tokens.check(&Secret::generate()).await.unwrap_err();
            reads.push(tokens.copy().unwrap().true_at);
        }
        let gaps = Vec::from_iter(reads.windows(2).map(|pair| pair[1] - pair[0]));
        assert!(gaps.iter().all(|gap| *gap >= UNKNOWN_TOKEN_PAUSE), "{gaps:?}");
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn sessions_that_have_ended_push_out_no_live_one_and_do_not_pile_up() {
        let (_cluster, tokens) = &start().await;
        let sign_on = async |seconds| session_of_ann(tokens, seconds).await;
        let oldest = sign_on(3600).await;
        for _ in 0..2 * SESSIONS_PER_USER_MAX {
            tokens.sign_out(&sign_on(7200).await.token.id).await.unwrap();
        }
        let is_listed = async || tokens.list().await.unwrap().contains(&oldest.token);
        assert!(is_listed().await);
        assert_eq!(tokens.list().await.unwrap().len(), SESSIONS_PER_USER_MAX + 2);
        for _ in 0..SESSIONS_PER_USER_MAX {
            assert!(is_listed().await);
            sign_on(7200).await;
        }
        assert!(!is_listed().await);
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn no_number_of_sign_ons_puts_work_beyond_a_revocation() {
        let (_cluster, tokens) = &start().await;
        let sign_on = async |seconds| session_of_ann(tokens, seconds).await.token.id;
        let [revoked, forgotten] = [sign_on(60).await, sign_on(60).await];
        tokens.revoke(&revoked).await.unwrap();
        tokio::time::sleep(Duration::from_millis(2)).await;
        let began = unix_milliseconds();
        tokens.sign_out(&forgotten).await.unwrap();
        for _ in 0..SESSIONS_PER_USER_MAX {
            tokens.sign_out(&sign_on(7200).await).await.unwrap();
        }
        let latest = sign_on(7200).await;
        tokens.revoke(&forgotten).await.unwrap_err();
        let is_stopped = async |id, user| tokens.stops_work(id, user, began).await.unwrap();
        assert!(is_stopped(&revoked, "ann").await);
        assert!(!is_stopped(&forgotten, "ann").await);
        tokens.revoke(&latest).await.unwrap();
        assert!(is_stopped(&forgotten, "ann").await);
        assert!(!is_stopped(&forgotten, "bob").await);
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn a_name_stays_with_the_account_that_first_signed_on_under_it() {
        let (_cluster, tokens) = &start().await;
        let sign_on = async |issuer: &str, sub: &str| {
            let identity = Identity {
                user: "ann@example.com".into(),
                subject: Subject { issuer: issuer.into(), sub: sub.into() },
                groups: Vec::new(),
                administrator: false,
                session_seconds: 60,
            };
            tokens.begin_session(identity).await.err().map(|error| error.code)
        };
        assert_eq!(sign_on("old", "1").await, None);
        assert_eq!(sign_on("old", "2").await, Some(ErrorCode::Forbidden));
        assert_eq!(sign_on("old", "1").await, None);
        assert_eq!(sign_on("new", "2").await, None);
    }
}
