use std::{future::poll_fn, pin::Pin, pin::pin, task::Poll};

use contrail_catalog::Revocation;
use contrail_launcher::testing::TestCluster;
use futures::future::{FusedFuture, maybe_done};
use object_store::ObjectStore;
use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};

use super::*;
use crate::sign_on::Account;

pub(crate) async fn connect(cluster: &TestCluster) -> Etcd {
    let settings = cluster.node_settings(0).unwrap();
    let credentials = crate::tls::read(settings.etcd_tls()).unwrap();
    Etcd::connect(&settings.etcd.endpoints, Some(&credentials)).await.unwrap()
}

pub(crate) fn tokens_of(cluster: &TestCluster, etcd: Etcd) -> Tokens {
    tokens_with_store(cluster, etcd, Arc::new(InMemory::new()))
}

fn tokens_with_store(cluster: &TestCluster, etcd: Etcd, store: Arc<dyn ObjectStore>) -> Tokens {
    let catalog = Catalog::new(etcd.clone(), store, contrail_settings::Durability::Vouched);
    tokens_on(etcd, catalog, &cluster.node_settings(0).unwrap())
}

fn tokens_on(etcd: Etcd, catalog: Catalog, settings: &NodeSettings) -> Tokens {
    let ledger = Ledger::new(Arc::new(InMemory::new()), contrail_peers::PeerId(1));
    Tokens::new(etcd, catalog, ledger, settings)
}

fn another_node(cluster: &TestCluster, tokens: &Tokens) -> Tokens {
    tokens_on(tokens.etcd.clone(), tokens.catalog.clone(), &cluster.node_settings(1).unwrap())
}

/// The limit only turns a hang into a failure.
pub(crate) async fn eventually(mut holds: impl AsyncFnMut() -> bool) {
    let poll = async {
        while !holds().await {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(300), poll).await.unwrap();
}

async fn start() -> (TestCluster, Tokens) {
    let cluster = tokio::task::block_in_place(|| TestCluster::etcd(2)).unwrap();
    let tokens = tokens_of(&cluster, connect(&cluster).await);
    (cluster, tokens)
}

pub(crate) fn identity(user: &str, issuer: &str, id: &str) -> Identity {
    let account = Account { issuer: issuer.into(), claim: None, id: id.into() };
    Identity { user: user.into(), account, membership: Membership::default() }
}

async fn issue(tokens: &Tokens, valid_seconds: u32) -> IssuedToken {
    let valid_seconds = Some(valid_seconds);
    tokens
        .issue(NewToken { user: "ann".into(), valid_seconds, ..NewToken::default() }, "root")
        .await
        .unwrap()
}

async fn session_of_ann(tokens: &Tokens, session_seconds: u64) -> IssuedToken {
    tokens
        .begin_session(identity("ann", "issuer", "1"), Secret::generate(), session_seconds, None)
        .await
        .unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_entry_locks_out_only_its_own_token() {
    let (_cluster, tokens) = &start().await;
    let sound = issue(tokens, 60).await;
    let damage = TxnOp::put(key(&tokens.first.token.id), "{", None);
    tokens.etcd.txn(Txn::new().and_then([damage])).await.unwrap();
    assert_eq!(tokens.list().await.unwrap(), [sound.token]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_refusal_says_why_the_token_has_ended() {
    let (_cluster, tokens) = &start().await;
    let [expired, revoked] = [issue(tokens, 0).await, issue(tokens, 60).await];
    let signed_out = session_of_ann(tokens, 60).await;
    tokens.revoke(&revoked.token.id).await.unwrap();
    tokens.sign_out(&signed_out.token.id).await.unwrap();
    for (secret, expected) in [
        (expired.secret, "the token has expired; ask for a new one"),
        (revoked.secret, "an administrator has revoked the token; ask for a new one"),
        (signed_out.secret, "the token was revoked by signing out; sign on again"),
        ("a guess".into(), "the token is unknown or revoked"),
    ] {
        assert_eq!(tokens.check(&Secret::new(secret)).await.unwrap_err().message, expected);
    }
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
    let (cluster, tokens) = &start().await;
    let elsewhere = another_node(cluster, tokens);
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
async fn a_sign_on_that_would_forget_a_token_undoes_no_revocation() {
    let (cluster, tokens) = &start().await;
    let elsewhere = another_node(cluster, tokens);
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

pub(crate) async fn hold_up_after(mut steps: u32, mut work: Pin<&mut impl Future<Output = ()>>) {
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
async fn a_token_that_is_no_longer_admitted_gives_way_to_another_of_its_user() {
    let (_cluster, tokens) = &start().await;
    let stale = session_of_ann(tokens, 7200).await.token.id;
    let fresh = session_of_ann(tokens, 3600).await.token.id;
    tokens.list().await.unwrap();
    let found = tokens.valid_one(&stale, "ann", |token| (token.id != stale).then_some(token));
    assert_eq!(found.await.unwrap().unwrap().id, fresh);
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
        tokens
            .begin_session(identity("ann@example.com", issuer, sub), Secret::generate(), 60, None)
            .await
            .err()
            .map(|error| error.code)
    };
    assert_eq!(sign_on("old", "1").await, None);
    assert_eq!(sign_on("old", "2").await, Some(ErrorCode::Forbidden));
    assert_eq!(sign_on("old", "1").await, None);
    assert_eq!(sign_on("new", "2").await, None);
}

/// Repeats what a stall of etcd or a rebuild has refused, as clients do.
async fn patiently<T>(request: impl AsyncFn() -> Result<T, ApiError>) -> Result<T, ErrorCode> {
    let outcome = Mutex::new(Err(ErrorCode::Unavailable));
    eventually(async || {
        let latest = request().await.map_err(|error| error.code);
        let is_final = !matches!(latest, Err(ErrorCode::Unavailable));
        *outcome.lock().unwrap() = latest;
        is_final
    })
    .await;
    outcome.into_inner().unwrap()
}

async fn empty_etcd(etcd: &Etcd) {
    let all = || Some(contrail_etcd::DeleteOptions::new().with_prefix());
    let areas = ["catalog", "subjects", "spellings", "tokens"];
    let deletions = areas.map(|area| TxnOp::delete(format!("/contrail/{area}"), all()));
    etcd.txn(Txn::new().and_then(deletions)).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_name_keeps_its_account_and_its_spelling_when_etcd_is_lost() {
    let (_cluster, tokens) = &start().await;
    tokio::spawn(tokens.catalog.clone().keep_rebuilding());
    let sign_on = async |user: &str, sub: &str| {
        let session = async || {
            tokens.begin_session(identity(user, "issuer", sub), Secret::generate(), 60, None).await
        };
        patiently(session).await.map(|issued| issued.token.user)
    };
    let issue = async |user: &str| {
        let request = || NewToken { user: user.into(), ..NewToken::default() };
        patiently(async || tokens.issue(request(), "root").await).await.unwrap().token.user
    };
    sign_on("ann@example.com", "former").await.unwrap();
    let hand_on = TxnOp::delete("/contrail/subjects/ann@example.com", None);
    tokens.etcd.txn(Txn::new().and_then([hand_on])).await.unwrap();
    sign_on("ann@example.com", "owner").await.unwrap();
    issue("Bob@example.com").await;

    empty_etcd(&tokens.etcd).await;
    for (user, sub) in [("ann@example.com", "former"), ("ANN@example.com", "stranger")] {
        assert_eq!(sign_on(user, sub).await, Err(ErrorCode::Forbidden));
    }
    assert_eq!(sign_on("Ann@example.com", "owner").await.unwrap(), "ann@example.com");
    assert_eq!(issue("bob@example.com").await, "Bob@example.com");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_name_that_is_released_stays_free_when_etcd_is_lost() {
    let (_cluster, tokens) = &start().await;
    tokio::spawn(tokens.catalog.clone().keep_rebuilding());
    let sign_on = async |sub: &str| {
        let identity = || identity("ann@example.com", "issuer", sub);
        let session = async || tokens.begin_session(identity(), Secret::generate(), 60, None).await;
        patiently(session).await.map(drop)
    };
    let release = async |name: &str| {
        patiently(async || user_names::release(&tokens.etcd, &tokens.catalog, name).await).await
    };
    sign_on("former").await.unwrap();
    assert_eq!(release("bob@example.com").await, Err(ErrorCode::MalformedRequest));
    for _repeat in 0..2 {
        release("ANN@example.com").await.unwrap();
    }
    empty_etcd(&tokens.etcd).await;
    assert_eq!(sign_on("heir").await, Ok(()));
    assert_eq!(sign_on("former").await, Err(ErrorCode::Forbidden));
}

#[tokio::test(flavor = "multi_thread")]
async fn no_name_is_given_away_while_only_a_backup_knows_its_account() {
    let (_cluster, tokens) = &start().await;
    let write = async |change| tokens.etcd.txn(Txn::new().and_then([change])).await.unwrap();
    let loss = || TxnOp::put(contrail_etcd::LOST_KEY, "", None);
    let sign_on = async || {
        tokens.begin_session(identity("ann", "issuer", "1"), Secret::generate(), 60, None).await
    };
    write(loss()).await;
    eventually(async || sign_on().await.unwrap_err().message.contains("cluster restore")).await;
    write(TxnOp::delete(contrail_etcd::LOST_KEY, None)).await;
    eventually(async || tokens.catalog.store_identities().await.is_ok()).await;
    write(loss()).await;
    patiently(sign_on).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sign_out_and_a_revocation_outlast_an_etcd_that_has_lost_them() {
    let (cluster, tokens) = &start().await;
    let [signed_out, revoked] = [issue(tokens, 86_400).await, issue(tokens, 86_400).await];
    let backup = tokens.etcd.list(PREFIX).await.unwrap();
    eventually(async || !tokens.sign_out(&signed_out.token.id).await.unwrap().pending).await;
    eventually(async || !tokens.revoke(&revoked.token.id).await.unwrap().pending).await;

    let all = contrail_etcd::DeleteOptions::new().with_prefix();
    let mut rollback = vec![TxnOp::delete("/contrail/catalog/", Some(all))];
    rollback.extend(backup.iter().map(|entry| TxnOp::put(entry.key(), entry.value(), None)));
    rollback.push(TxnOp::put(TOKENS_VERSION_KEY, "", None));
    tokens.etcd.txn(Txn::new().and_then(rollback)).await.unwrap();
    for ended in [&signed_out, &revoked] {
        tokens.check(&Secret::new(&ended.secret)).await.unwrap_err();
    }
    tokio::spawn(tokens.catalog.clone().keep_rebuilding());
    eventually(async || tokens.catalog.check_etcd_now().await.is_ok()).await;
    let tokens = another_node(cluster, tokens);
    for (IssuedToken { token, secret }, stops_work) in [(signed_out, false), (revoked, true)] {
        tokens.check(&Secret::new(secret)).await.unwrap_err();
        assert_eq!(tokens.stops_work(&token.id, "ann", 0).await.unwrap(), stops_work);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn one_users_sign_ons_are_bounded_and_keep_no_other_user_out() {
    let (_cluster, tokens) = &start().await;
    let mut count = 0;
    let refusal = loop {
        match tokens
            .begin_session(identity("ann", "issuer", "1"), Secret::generate(), 60, None)
            .await
        {
            Ok(_) => count += 1,
            Err(refusal) => break refusal,
        }
        // The count begins again at midnight.
        assert!(count <= 2 * revocations::SIGN_ONS_PER_DAY_MAX, "there is no bound");
    };
    assert_eq!(refusal.code, ErrorCode::Forbidden);
    tokens
        .begin_session(identity("bob", "issuer", "2"), Secret::generate(), 60, None)
        .await
        .unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_revocation_without_the_store_outlasts_a_rollback_and_its_nodes_restart() {
    let (cluster, tokens) = &start().await;
    let away =
        ThrottleConfig { wait_put_per_call: Duration::from_secs(3600), ..Default::default() };
    let store = Arc::new(ThrottledStore::new(InMemory::new(), away));
    let IssuedToken { token, secret } = issue(tokens, 86_400).await;
    let before = tokens.etcd.get(&key(&token.id)).await.unwrap().unwrap();
    let cut_off = tokens_with_store(cluster, tokens.etcd.clone(), store);
    assert!(cut_off.revoke(&token.id).await.unwrap().pending);

    let all = contrail_etcd::DeleteOptions::new().with_prefix();
    let rollback = [
        TxnOp::delete("/contrail/pending-revocations/", Some(all)),
        TxnOp::put(before.key(), before.value(), None),
    ];
    tokens.etcd.txn(Txn::new().and_then(rollback)).await.unwrap();
    let restart = || tokens_of(cluster, tokens.etcd.clone());
    eventually(async || !restart().unstored.list().is_empty()).await;
    let restarted = restart();
    let refusal = restarted.check(&Secret::new(secret)).await.unwrap_err();
    assert_eq!(refusal.code, ErrorCode::Unauthenticated);
    tokio::select! {
        () = restarted.keep_storing_revocations() => unreachable!(),
        () = eventually(async || restart().unstored.list().is_empty()) => {}
    }
    assert!(restarted.catalog.is_revoked(&token.id).await.unwrap());
    assert!(another_node(cluster, tokens).stops_work(&token.id, "ann", 0).await.unwrap());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_has_only_seen_a_pending_revocation_applies_it_again_without_the_store() {
    let (cluster, tokens) = &start().await;
    let away =
        ThrottleConfig { wait_put_per_call: Duration::from_secs(3600), ..Default::default() };
    let store = Arc::new(ThrottledStore::new(InMemory::new(), away));
    let IssuedToken { token, secret } = issue(tokens, 86_400).await;
    let (secret, before) =
        (Secret::new(secret), tokens.etcd.get(&key(&token.id)).await.unwrap().unwrap());
    let destroyed = tokens_with_store(cluster, tokens.etcd.clone(), store);
    assert!(destroyed.revoke(&token.id).await.unwrap().pending);
    let witness = another_node(cluster, &destroyed);
    witness.check(&secret).await.unwrap_err();
    let folder_of = |node| cluster.node_settings(node).unwrap().data.join("revocations");
    let has_file = |node| {
        std::fs::read_dir(folder_of(node)).is_ok_and(|mut files| {
            files.any(|file| {
                Revocation::parse(file.unwrap().file_name().to_str().unwrap())
                    .is_some_and(|it| it.token == token.id)
            })
        })
    };
    eventually(async || has_file(0) && has_file(1)).await;

    let all = contrail_etcd::DeleteOptions::new().with_prefix();
    let rollback = [
        TxnOp::delete("/contrail/pending-revocations/", Some(all)),
        TxnOp::put(before.key(), before.value(), None),
    ];
    tokens.etcd.txn(Txn::new().and_then(rollback)).await.unwrap();
    std::fs::remove_dir_all(folder_of(0)).unwrap();
    let restarted = another_node(cluster, &destroyed);
    assert_eq!(restarted.check(&secret).await.unwrap_err().code, ErrorCode::Unauthenticated);
    let newcomer = tokens_of(cluster, tokens.etcd.clone());
    newcomer.check(&secret).await.unwrap();
    tokio::select! {
        () = restarted.keep_storing_revocations() => unreachable!(),
        () = eventually(async || newcomer.check_afresh(&secret).await.is_err()) => {}
    }
    assert!(newcomer.catalog.has_pending_revocation(&token.id).await.unwrap());
}

#[tokio::test(flavor = "multi_thread")]
async fn no_session_ends_without_a_revocation_while_a_backup_can_bring_it_back() {
    let (_cluster, tokens) = &start().await;
    let oldest = session_of_ann(tokens, 3600).await;
    for _ in 0..SESSIONS_PER_USER_MAX {
        session_of_ann(tokens, 7200).await;
    }
    assert!(tokens.catalog.has_pending_revocation(&oldest.token.id).await.unwrap());
}
