//! Sign-ons and sessions, with a real etcd and a mock provider.

use std::net::{IpAddr, Ipv4Addr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use contrail_api::{IssuedToken, NewToken, SignOnGrant, SignOnOutcome};
use contrail_etcd::{Etcd, Txn, TxnOp};
use contrail_launcher::testing::TestCluster;
use contrail_settings::Secret;
use futures::future::join_all;
use serde_json::{Value, json};

use super::mock_provider::{Fault, MockProvider, generate_key, merged};
use super::*;
use crate::tokens::Tokens;

const OFFICE: IpAddr = IpAddr::V4(Ipv4Addr::LOCALHOST);

struct Company {
    cluster: TestCluster,
    etcd: Etcd,
    provider: MockProvider,
}

impl Company {
    async fn start() -> Company {
        let cluster = tokio::task::block_in_place(|| TestCluster::etcd(1)).unwrap();
        let etcd = crate::tokens::tests::connect(&cluster).await;
        Company { cluster, etcd, provider: MockProvider::start().await }
    }

    fn tokens(&self) -> Tokens {
        crate::tokens::tests::tokens_of(&self.cluster, self.etcd.clone())
    }

    /// It rechecks a session after one second.
    fn node(&self, settings: Value) -> Arc<Sessions> {
        let issuer = self.provider.state().issuer.clone();
        let usual = json!({"issuer": issuer, "client_id": "contrail", "recheck_seconds": 1});
        let settings = serde_json::from_value(merged(usual, &settings)).unwrap();
        Sessions::new(settings, Arc::new(self.tokens()), self.etcd.clone()).unwrap()
    }

    async fn sign_on(&self, node: &Arc<Sessions>, claims: Value) -> Result<IssuedToken, ApiError> {
        self.provider.state().claims = claims;
        match node.sign_on(device_code(), None, OFFICE).await? {
            SignOnOutcome::Issued(issued) => Ok(issued),
            pending => panic!("{pending:?}"),
        }
    }

    async fn session(&self, node: &Arc<Sessions>, claims: Value) -> Secret {
        Secret::new(self.sign_on(node, claims).await.unwrap().secret)
    }
}

fn device_code() -> SignOnGrant {
    SignOnGrant::DeviceCode("code".into())
}

async fn until_a_recheck_is_due() {
    tokio::time::sleep(Duration::from_millis(1100)).await;
}

fn seconds_left(issued: &IssuedToken) -> u64 {
    let now = crate::queries::unix_milliseconds() / 1000;
    issued.token.expires_unix_seconds.unwrap().saturating_sub(now)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_session_lasts_on_every_node_until_the_provider_disables_its_user() {
    let company = Company::start().await;
    let nodes = [(); 3].map(|()| company.node(json!({})));
    let secret = company.session(&nodes[0], json!({})).await;
    let requests = || join_all(nodes.iter().cycle().take(30).map(|node| node.check(&secret)));
    for _ in 0..3 {
        until_a_recheck_is_due().await;
        assert!(requests().await.iter().all(Result::is_ok));
    }
    let stored = company.etcd.list("/contrail/sessions/").await.unwrap();
    let stored = String::from_utf8_lossy(stored[0].value());
    assert!(!stored.contains("refresh-token") && !stored.contains(&hex::encode("refresh-token")));

    company.provider.state().is_user_disabled = true;
    until_a_recheck_is_due().await;
    for refusal in requests().await.into_iter().map(Result::unwrap_err) {
        assert_eq!(refusal.code, ErrorCode::Unauthenticated);
        assert!(refusal.message.contains("provider has ended this session"), "{refusal}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_session_follows_its_users_groups() {
    let company = Company::start().await;
    let node = company.node(json!({"required_group": "staff", "administrator_group": "sre"}));
    let secret = company.session(&node, json!({"groups": ["staff", "sre"]})).await;
    assert!(node.check(&secret).await.unwrap().administrator);
    let after_change = async |groups: Value| {
        company.provider.state().claims = json!({"groups": groups});
        until_a_recheck_is_due().await;
        node.check(&secret).await
    };
    let token = after_change(json!(["routing", "staff"])).await.unwrap();
    assert!(token.groups == ["routing", "staff"] && !token.administrator);
    assert_eq!(after_change(Value::Null).await.unwrap_err().code, ErrorCode::Unauthenticated);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_session_ends_once_its_users_address_is_at_no_allowed_domain() {
    let company = Company::start().await;
    let node = company.node(json!({"allowed_domains": ["example.com"]}));
    let secret = company.session(&node, json!({})).await;
    let after_change = async |claims: Value| {
        company.provider.state().claims = claims;
        until_a_recheck_is_due().await;
        node.check(&secret).await
    };
    after_change(json!({"email_verified": null})).await.unwrap();
    after_change(json!({"email": null, "email_verified": null})).await.unwrap();
    let refusal = after_change(json!({"email": "ann@example.org"})).await.unwrap_err();
    assert_eq!(refusal.code, ErrorCode::Unauthenticated);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_session_ends_once_the_settings_no_longer_admit_its_user() {
    let company = Company::start().await;
    // With no refresh token, a recheck cannot tell "no groups" from "groups not told".
    company.provider.state().gives_refresh_tokens = false;
    let open_to_all = company.node(json!({"allow_anybody": true}));
    for rule in [json!({"allowed_domains": ["example.org"]}), json!({"required_group": "staff"})] {
        let secret = company.session(&open_to_all, json!({})).await;
        until_a_recheck_is_due().await;
        let outcome = company.node(rule.clone()).check(&secret).await;
        assert_eq!(outcome.err().map(|it| it.code), Some(ErrorCode::Unauthenticated), "{rule}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_session_ends_once_the_provider_gives_its_account_another_name() {
    let company = Company::start().await;
    for (claim, gives_refresh_tokens) in [("email", true), ("email", false), ("upn", true)] {
        company.provider.state().gives_refresh_tokens = gives_refresh_tokens;
        let node = company.node(json!({"user_claim": claim}));
        let secret = company.session(&node, json!({claim: "oncall@example.com"})).await;
        for (name, is_let_in) in [("OnCall@example.com", true), ("ann@example.com", false)] {
            company.provider.state().claims = json!({claim: name});
            until_a_recheck_is_due().await;
            assert_eq!(gets_in(&node, &secret).await, is_let_in, "{claim}: {name}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_from_before_the_sign_on_was_added_sends_a_session_to_other_nodes() {
    let company = Company::start().await;
    let earlier = company.tokens();
    tokio::time::sleep(Duration::from_millis(2)).await;
    let secret = company.session(&company.node(json!({})), json!({})).await;
    for (node, code) in [(earlier, Some(ErrorCode::Unavailable)), (company.tokens(), None)] {
        let token = node.check(&secret).await.unwrap();
        assert_eq!(node.check_predates_settings(&token).err().map(|it| it.code), code);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_session_follows_the_present_settings_though_the_provider_tells_little_or_nothing() {
    let company = Company::start().await;
    company.provider.state().user_info = json!({"groups": null});
    company.provider.state().refreshed = json!({"groups": null});
    let before = company.node(json!({"administrator_group": "interns"}));
    let secret = company.session(&before, json!({"groups": ["interns"]})).await;
    let token = company.tokens().check(&secret).await.unwrap();
    assert!(token.administrator);
    assert_eq!(under_settings(None, token).unwrap_err().code, ErrorCode::Unauthenticated);

    // No recheck is due.
    let after = company.node(json!({"administrator_group": "sre", "recheck_seconds": 3600}));
    assert!(!after.check(&secret).await.unwrap().administrator);

    until_a_recheck_is_due().await;
    assert!(gets_in(&company.node(json!({"administrator_group": "sre"})), &secret).await);
    assert!(!company.tokens().check(&secret).await.unwrap().administrator);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_session_ends_once_the_settings_no_longer_accept_the_claims_behind_it() {
    let company = Company::start().await;
    let before = company.node(json!({"trust_unverified_email": true}));
    for (change, is_let_in) in [
        (json!({}), true),
        (json!({"trust_unverified_email": false}), false),
        (json!({"user_claim": "upn"}), false),
        (json!({"groups_claim": "roles"}), false),
    ] {
        let secret = company.session(&before, json!({"email_verified": null})).await;
        until_a_recheck_is_due().await;
        let after = company.node(merged(json!({"trust_unverified_email": true}), &change));
        assert_eq!(gets_in(&after, &secret).await, is_let_in, "{change}");
    }
}

/// Waits out a recheck that is slow.
async fn gets_in(node: &Arc<Sessions>, secret: &Secret) -> bool {
    loop {
        match node.check(secret).await {
            Err(error) if error.code == ErrorCode::Unavailable => until_a_recheck_is_due().await,
            outcome => return outcome.is_ok(),
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn user_info_that_stops_listing_groups_takes_the_last_group_away() {
    let company = Company::start().await;
    company.provider.state().gives_refresh_tokens = false;
    let node = company.node(json!({"administrator_group": "sre"}));
    let listed = company.session(&node, json!({"groups": ["sre"]})).await;
    company.provider.state().user_info = json!({"groups": null});
    let never_listed = company.session(&node, json!({"groups": ["sre"]})).await;
    until_a_recheck_is_due().await;
    assert!(!node.check(&listed).await.unwrap().administrator);
    assert!(node.check(&never_listed).await.unwrap().administrator);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_slow_provider_sees_no_refresh_token_twice_though_requests_are_dropped() {
    let company = Company::start().await;
    // Each confirmation takes longer than it is good for, so only the grace lets requests through.
    let nodes = [(); 3].map(|()| company.node(json!({"outage_grace_seconds": 3600})));
    let secret = company.session(&nodes[0], json!({})).await;
    let requests = || join_all(nodes.iter().cycle().take(30).map(|node| node.check(&secret)));
    company.provider.state().token_delay = Duration::from_secs(2);
    while company.provider.state().forms.len() < 4 {
        let outcomes = tokio::time::timeout(Duration::from_millis(150), requests()).await;
        assert!(outcomes.iter().flatten().all(Result::is_ok));
    }
    assert!(requests().await.iter().all(Result::is_ok));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_dies_during_a_recheck_keeps_no_disabled_user_in() {
    is_let_in_after_a_death_during_her_recheck(json!({"outage_grace_seconds": 3600})).await;
    assert!(!is_let_in_after_a_death_during_her_recheck(json!({})).await);
}

/// Whether a disabled user is let in at all before another node has taken the recheck over, and ended her session.
async fn is_let_in_after_a_death_during_her_recheck(settings: serde_json::Value) -> bool {
    let company = Company::start().await;
    let [dying, other] = [(); 2].map(|()| company.node(settings.clone()));
    let secret = company.session(&other, json!({})).await;
    company.provider.state().token_delay = Duration::from_secs(60);
    until_a_recheck_is_due().await;
    let (its_threads, shown) = (tokio::runtime::Runtime::new().unwrap(), secret.clone());
    its_threads.spawn(async move { dying.check(&shown).await });
    while company.provider.state().forms.len() < 2 {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    its_threads.shutdown_background();

    company.provider.state().token_delay = Duration::ZERO;
    company.provider.state().is_user_disabled = true;
    let (began, mut is_let_in) = (Instant::now(), false);
    loop {
        match other.check(&secret).await {
            Ok(_) => is_let_in = true,
            Err(error) if error.code == ErrorCode::Unauthenticated => break,
            Err(error) => assert!(settings["outage_grace_seconds"].is_null(), "{error}"),
        }
        assert!(began.elapsed().as_secs() < 60, "no other node takes the turn");
        until_a_recheck_is_due().await;
    }
    assert_eq!(other.check(&secret).await.unwrap_err().code, ErrorCode::Unauthenticated);
    is_let_in
}

#[tokio::test(flavor = "multi_thread")]
async fn an_outage_of_the_provider_is_bridged_for_a_while_and_ends_no_session() {
    let company = Company::start().await;
    let (lenient, strict) =
        (company.node(json!({"outage_grace_seconds": 3600})), company.node(json!({})));
    let secret = company.session(&lenient, json!({})).await;
    company.provider.state().is_down = true;
    until_a_recheck_is_due().await;
    lenient.check(&secret).await.unwrap();
    until_a_recheck_is_due().await;
    let began = Instant::now();
    lenient.check(&secret).await.unwrap();
    assert!(began.elapsed() < Duration::from_secs(4), "only the first request waits");
    assert_eq!(strict.check(&secret).await.unwrap_err().code, ErrorCode::Unavailable);

    company.provider.state().is_down = false;
    while let Err(error) = strict.check(&secret).await {
        assert!(error.code == ErrorCode::Unavailable && began.elapsed().as_secs() < 60, "{error}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn without_a_refresh_token_a_session_lasts_only_while_it_can_be_rechecked() {
    let company = Company::start().await;
    company.provider.state().gives_refresh_tokens = false;
    let node = company.node(json!({}));
    assert_eq!(node.describe_provider().await.unwrap().scope, "openid email");
    let issued = company.sign_on(&node, json!({})).await.unwrap();
    assert!((3500..=3600).contains(&seconds_left(&issued)));
    for is_disabled in [false, true] {
        company.provider.state().is_user_disabled = is_disabled;
        until_a_recheck_is_due().await;
        assert_eq!(node.check(&Secret::new(&issued.secret)).await.is_err(), is_disabled);
    }

    company.provider.state().is_user_disabled = false;
    company.provider.state().has_user_info = false;
    assert!(
        seconds_left(&company.sign_on(&company.node(json!({})), json!({})).await.unwrap()) <= 1
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn an_id_token_must_be_the_providers_for_us_and_in_date() {
    let company = Company::start().await;
    let node = company.node(json!({}));
    let is_invalid = async |claims| {
        let outcome = company.sign_on(&node, claims).await;
        outcome.is_err_and(|error| error.message.contains("the ID token is not valid"))
    };
    company.sign_on(&node, json!({"email_verified": "true"})).await.unwrap();
    assert!(is_invalid(json!({"iss": "https://other.example"})).await);
    assert!(is_invalid(json!({"aud": "another-client"})).await);
    assert!(is_invalid(json!({"exp": 1})).await);
    company.provider.state().signing_key = generate_key();
    assert!(is_invalid(json!({})).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn user_info_about_another_account_signs_nobody_on() {
    let company = Company::start().await;
    company.provider.state().user_info = json!({"sub": "2"});
    let refusal = company.sign_on(&company.node(json!({})), json!({})).await.unwrap_err();
    assert!(refusal.message.contains("Invalid subject"), "{refusal}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fault_of_the_provider_is_no_refusal_and_a_brief_one_wastes_no_code() {
    let company = Company::start().await;
    let node = company.node(json!({}));
    for (path, status, error, expected) in [
        ("/token", 503, "temporarily_unavailable", "Unavailable"),
        ("/token", 429, "too_many_requests", "Unavailable"),
        ("/token", 429, "slow_down", "slow_down: true"),
        ("/token", 428, "authorization_pending", "slow_down: false"),
        ("/token", 400, "invalid_grant", "Unauthenticated"),
        ("/keys", 503, "temporarily_unavailable", "Issued"),
        ("/user", 503, "temporarily_unavailable", "Issued"),
    ] {
        company.provider.state().fault = Some(Fault { path, status, error });
        let outcome = format!("{:?}", node.sign_on(device_code(), None, OFFICE).await);
        assert!(outcome.contains(expected), "{path} {error}: {outcome}");
        assert!(company.provider.state().fault.is_none());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_user_whose_groups_overflow_is_refused_with_that_reason() {
    let company = Company::start().await;
    let claims = json!({"_claim_names": {"groups": "src1"}, "roles": ["reader"]});
    let refusal = company.sign_on(&company.node(json!({})), claims.clone()).await.unwrap_err();
    assert!(refusal.message.contains("too many groups"), "{refusal}");
    let by_roles = company.node(json!({"groups_claim": "roles"}));
    assert_eq!(company.sign_on(&by_roles, claims).await.unwrap().token.groups, ["reader"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn with_a_subject_claim_a_name_outlasts_a_change_of_sub() {
    let company = Company::start().await;
    let (by_sub, by_oid) = (company.node(json!({})), company.node(json!({"subject_claim": "oid"})));
    let gets_in = async |node, sub: &str, oid: &str| {
        company.sign_on(node, json!({"sub": sub, "oid": oid})).await.is_ok()
    };
    assert!(gets_in(&by_sub, "first", "ann").await);
    assert!(!gets_in(&by_sub, "second", "ann").await);
    assert!(gets_in(&by_oid, "second", "ann").await);
    assert!(gets_in(&by_oid, "third", "ann").await);
    assert!(!gets_in(&by_oid, "third", "heir").await);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_address_keeps_its_first_spelling_and_its_account_whatever_its_capitals() {
    let company = Company::start().await;
    let node = company.node(json!({}));
    let user = async |sub: &str, email: &str| {
        let issued = company.sign_on(&node, json!({"sub": sub, "email": email})).await;
        issued.map(|issued| issued.token.user).map_err(|error| error.code)
    };
    assert_eq!(user("1", "Sean.O'Brien@example.com").await.unwrap(), "Sean.O'Brien@example.com");
    assert_eq!(user("1", "sean.o'brien@example.com").await.unwrap(), "Sean.O'Brien@example.com");
    assert_eq!(user("2", "SEAN.O'BRIEN@example.com").await, Err(ErrorCode::Forbidden));

    // Version 0.1.0 stored a binding, and no spelling.
    let binding = json!({"issuer": company.provider.state().issuer, "sub": "3"}).to_string();
    let put = TxnOp::put("/contrail/subjects/Ann.Lee@example.com", binding, None);
    company.etcd.txn(Txn::new().and_then([put])).await.unwrap();
    assert_eq!(user("4", "ann.lee@example.com").await, Err(ErrorCode::Forbidden));
    assert_eq!(user("3", "ann.lee@example.com").await.unwrap(), "Ann.Lee@example.com");
    let request = NewToken { user: "ANN.LEE@example.com".into(), ..NewToken::default() };
    let issued = company.tokens().issue(request, "administrator").await.unwrap();
    assert_eq!(issued.token.user, "Ann.Lee@example.com");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_device_can_use_the_same_client_without_its_secret() {
    let company = Company::start().await;
    let node = company.node(json!({"client_secret": "web secret", "device_client_id": "contrail"}));
    let secret = company.session(&node, json!({})).await;
    until_a_recheck_is_due().await;
    node.check(&secret).await.unwrap();
    let forms = company.provider.state().forms.clone();
    assert_eq!(Vec::from_iter(forms.iter().map(|form| form.get("client_secret"))), [None, None]);
}

#[tokio::test(flavor = "multi_thread")]
async fn browsers_and_devices_can_have_a_client_each() {
    let company = Company::start().await;
    let node = company.node(json!({"client_secret": "web secret", "device_client_id": "tv",
        "device_client_secret": "tv secret", "authorization_parameters": {"access_type": "offline"}}));
    let last_client = || {
        let form = company.provider.state().forms.last().unwrap().clone();
        format!("{}, {}", form["client_id"], form["client_secret"])
    };
    let described = node.describe_provider().await.unwrap();
    assert!(described.authorization_endpoint.ends_with("/authorize?access_type=offline"));
    assert_eq!(described.scope, "openid email offline_access");
    assert_eq!(node.authorize_device(OFFICE).await.unwrap().user_code, "ABCD");
    assert_eq!(last_client(), "tv, tv secret");
    let of_device = company.session(&node, json!({})).await;

    let [code, code_verifier, redirect_uri] = ["code", "verifier", "page"].map(String::from);
    node.sign_on(
        SignOnGrant::AuthorizationCode { code, code_verifier, redirect_uri },
        None,
        OFFICE,
    )
    .await
    .unwrap();
    assert_eq!(last_client(), "contrail, web secret");
    until_a_recheck_is_due().await;
    node.check(&of_device).await.unwrap();
    assert_eq!(last_client(), "tv, tv secret");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_refresh_takes_the_groups_away_only_if_refreshes_have_told_them() {
    let company = Company::start().await;
    let node = company.node(json!({}));
    company.provider.state().user_info = json!({"groups": null});
    let told = company.session(&node, json!({"groups": ["sre"]})).await;
    company.provider.state().refreshed = json!({"groups": null});
    let never_told = company.session(&node, json!({"groups": ["sre"]})).await;
    until_a_recheck_is_due().await;
    assert_eq!(node.check(&told).await.unwrap().groups, [""; 0]);
    assert_eq!(node.check(&never_told).await.unwrap().groups, ["sre"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_long_session_that_cannot_be_rechecked_ends_when_a_recheck_is_due() {
    let company = Company::start().await;
    let node = company.node(json!({}));
    let issued = company.sign_on(&node, json!({})).await.unwrap();
    let as_in_the_first_release = TxnOp::delete(session_key(&issued.token.id), None);
    company.etcd.txn(Txn::new().and_then([as_in_the_first_release])).await.unwrap();
    let secret = Secret::new(issued.secret);
    let is_ended =
        async || node.check(&secret).await.is_err_and(|it| it.code == ErrorCode::Unauthenticated);
    crate::tokens::tests::eventually(is_ended).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_user_who_is_disabled_just_before_the_providers_outage_is_refused() {
    let company = Company::start().await;
    let node = company.node(json!({}));
    let secret = company.session(&node, json!({})).await;
    company.provider.state().is_user_disabled = true;
    company.provider.state().is_down = true;
    until_a_recheck_is_due().await;
    crate::tokens::tests::eventually(async || {
        node.check(&secret).await.err().is_none_or(|error| !error.message.contains("etcd"))
    })
    .await;
    assert!(node.check(&secret).await.is_err(), "she is let in");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_disabled_users_issued_token_is_refused() {
    let company = Company::start().await;
    let node = company.node(json!({}));
    let session = company.session(&node, json!({})).await;
    let request = NewToken { user: "ann@example.com".into(), ..NewToken::default() };
    let issued = company.tokens().issue(request, "administrator").await.unwrap();
    company.provider.state().is_user_disabled = true;
    let is_refused = async |secret: &Secret| {
        node.check(secret).await.is_err_and(|it| it.code == ErrorCode::Unauthenticated)
    };
    crate::tokens::tests::eventually(async || is_refused(&session).await).await;
    assert!(is_refused(&Secret::new(issued.secret)).await, "she is let in");
}

#[tokio::test(flavor = "multi_thread")]
async fn tokens_are_issued_only_to_services_unless_the_operator_allows_personal_ones() {
    let company = Company::start().await;
    let (usual, lenient) =
        (company.node(json!({})), company.node(json!({"personal_tokens": true})));
    let by_login_name = company.node(json!({"user_claim": "upn"}));
    for (user, is_new_one_issued, is_existing_one_good) in
        [("service:shop", true, true), ("recorder", false, true), ("ann@example.com", false, false)]
    {
        assert_eq!(usual.check_may_issue_to(user).await.is_ok(), is_new_one_issued, "{user}");
        lenient.check_may_issue_to(user).await.unwrap();
        let request = NewToken { user: user.into(), ..NewToken::default() };
        let secret = Secret::new(company.tokens().issue(request, "root").await.unwrap().secret);
        lenient.check(&secret).await.unwrap();
        assert_eq!(usual.check(&secret).await.is_ok(), is_existing_one_good, "{user}");
        assert_eq!(usual.check_may_issue_to(user).await.is_ok(), is_existing_one_good, "{user}");
        assert_eq!(by_login_name.check(&secret).await.is_ok(), is_new_one_issued, "{user}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_listed_service_keeps_its_name_and_its_tokens_and_nobody_signs_on_under_that_name() {
    let company = Company::start().await;
    let before = company.node(json!({"user_claim": "upn", "recheck_seconds": 3600}));
    let names = ["routing", "Billing@example.com"];
    let after =
        company.node(json!({"user_claim": "upn", "recheck_seconds": 3600, "services": names}));
    for name in names.map(str::to_lowercase) {
        after.check_may_issue_to(&name).await.unwrap();
        let request = NewToken { user: name.clone(), ..NewToken::default() };
        let secret = Secret::new(company.tokens().issue(request, "root").await.unwrap().secret);
        assert!(before.check(&secret).await.unwrap_err().message.contains("sign_on.services"));
        assert_eq!(after.check(&secret).await.unwrap().user, name);

        let claims = json!({"upn": name});
        let earlier_session = company.session(&before, claims.clone()).await;
        assert!(after.check(&earlier_session).await.unwrap_err().message.contains("reserved"));
        assert!(company.sign_on(&after, claims).await.unwrap_err().message.contains("reserved"));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sign_on_does_not_wait_behind_a_flood_from_another_address() {
    const FLOOD: usize = 1000;
    let company = Company::start().await;
    let node = company.node(json!({}));
    company.provider.state().token_delay = Duration::from_secs(1);
    for node in std::iter::repeat_n(node.clone(), FLOOD) {
        tokio::spawn(async move { node.sign_on(device_code(), None, [127, 0, 0, 2].into()).await });
    }
    let calls = || company.provider.state().forms.len();
    crate::tokens::tests::eventually(async || calls() > 8).await;
    crate::tokens::tests::eventually(async || node.authorize_device(OFFICE).await.is_ok()).await;
    assert!(calls() < FLOOD / 2, "it waited for {} calls", calls());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sign_on_whose_reply_is_lost_can_be_repeated() {
    let company = Company::start().await;
    let [first, second] = [(); 2].map(|()| company.node(json!({})));
    let secret = Secret::generate();
    company.provider.state().token_delay = Duration::from_secs(1);
    // The client hangs up as soon as the provider has the code.
    tokio::select! {
        _ = first.sign_on(device_code(), Some(secret.clone()), OFFICE) => {}
        () = crate::tokens::tests::eventually(async || !company.provider.state().forms.is_empty()) => {}
    }
    let has_record =
        async || company.etcd.list("/contrail/sessions/").await.is_ok_and(|it| !it.is_empty());
    crate::tokens::tests::eventually(has_record).await;
    let repeat = async |secret: &Secret| {
        company.provider.state().fault =
            Some(Fault { path: "/token", status: 400, error: "invalid_grant" });
        second.sign_on(device_code(), Some(secret.clone()), OFFICE).await
    };
    let SignOnOutcome::Issued(issued) = repeat(&secret).await.unwrap() else { panic!("pending") };
    assert_eq!((&*issued.secret, &*issued.token.user), (secret.reveal(), "ann@example.com"));
    assert_eq!(company.provider.state().forms.len(), 1, "the code was shown twice");
    let made_at =
        async |key: String| company.etcd.get(&key).await.unwrap().unwrap().create_revision();
    let id = &issued.token.id;
    assert_eq!(made_at(session_key(id)).await, made_at(format!("/contrail/tokens/{id}")).await);

    assert_eq!(repeat(&Secret::generate()).await.unwrap_err().code, ErrorCode::Unauthenticated);
    company.tokens().sign_out(&issued.token.id).await.unwrap();
    let is_refused =
        async || repeat(&secret).await.is_err_and(|it| it.code == ErrorCode::Unauthenticated);
    crate::tokens::tests::eventually(is_refused).await;
}
