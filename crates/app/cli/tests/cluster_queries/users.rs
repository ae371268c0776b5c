//! Users' names, and locking a user out.

use std::time::Duration;

use contrail_api::{ClaimChoice, ErrorCode, IDEMPOTENCY_KEY, IssuedToken, NewToken, QueryStatus};
use contrail_client::{Client, Method, Node};
use contrail_etcd::{Txn, TxnOp};
use contrail_launcher::testing::TestCluster;
use object_store::memory::InMemory;
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

use crate::access::connect_to_etcd;
use crate::api::{code, get};
use crate::harness::{Site, echo, ended, eventually, within_limit};
use crate::outages::{sends_reader_away, stream_with_rows};
use crate::strangers::trusting;

#[tokio::test(flavor = "multi_thread")]
async fn shares_and_the_audit_log_ignore_capitals_only_in_addresses() {
    let site = Site::with_settings(1, |settings| settings.access.default_readers.clear()).await;
    let recording = site.record_echo(1).await.parse().unwrap();
    site.ok(&format!("recordings share {recording} user:ann.lee@example.com user:bob"), "").await;
    for (user, may_read) in [("Ann.Lee@Example.com", true), ("bob", true), ("Bob", false)] {
        let client = site.through_as(0, &site.token_for(user).await.secret);
        assert_eq!(client.recording(recording).await.is_ok(), may_read, "{user}");
    }
    assert!(site.ok("audit --user ann.lee@example.com", "").await.contains("Ann.Lee@Example.com"));
    assert_eq!(code(get(&site.client, "/v1/export").await), ErrorCode::UnknownRoute);
    assert!(site.ok("audit --since 0", "").await.contains("GET /v1/export"));
    assert_eq!(site.run("audit --since 1772431203", "").await.status.code(), Some(2));
    a_refused_query_is_audited_and_a_repeat_outlasts_its_recordings_name(&site).await;
}

async fn a_refused_query_is_audited_and_a_repeat_outlasts_its_recordings_name(site: &Site) {
    let ask = async |query: Value| {
        let body = json!({"recording": "test", "query": query});
        let post = |node: &Node| {
            node.request(Method::POST, "/v1/queries").header(IDEMPOTENCY_KEY, "one").json(&body)
        };
        site.client.json::<QueryStatus>(post).await.map(|status| status.id)
    };
    ask(json!({"sinks": [{"time": ["25:00", "26:00"]}]})).await.unwrap_err();
    assert!(site.ok("audit --recording test", "").await.contains("POST /v1/queries"));
    let saved = ask(json!({})).await.unwrap();
    site.ok("recordings rename test other", "").await;
    assert_eq!(ask(json!({})).await.unwrap(), saved);
}

#[tokio::test(flavor = "multi_thread")]
async fn all_tokens_that_a_leaver_holds_or_has_issued_can_be_revoked() {
    let site = Site::start(1).await;
    let secret = site.ok("token issue leaver --administrator", "").await;
    let leaver = site.through_as(0, secret.trim());
    let request = NewToken { user: "script".into(), ..NewToken::default() };
    let script = site.through_as(0, &leaver.issue_token(&request).await.unwrap().secret);
    let bystander = site.through_as(0, &site.token_for("script").await.secret);

    site.ok("token revoke --user leaver", "").await;
    assert_eq!(code(leaver.session().await), ErrorCode::Unauthenticated);
    let mut issued = site.client.tokens().await.unwrap();
    issued.retain(|token| token.issued_by.as_deref() == Some("leaver"));
    assert_eq!(issued, [script.session().await.unwrap()]);
    let listed = site.ok("token list --issued-by leaver", "").await;
    let ids = Vec::from_iter(listed.lines().map(|line| line.split(' ').next().unwrap()));
    assert_eq!(ids, Vec::from_iter(issued.iter().map(|token| &token.id)));
    site.ok("token revoke --issued-by leaver", "").await;
    assert_eq!(code(script.session().await), ErrorCode::Unauthenticated);
    bystander.session().await.unwrap();
    assert!(!site.run("token revoke --user mistyped", "").await.status.success());
    a_repeated_request_issues_one_token_which_no_other_administrator_can_get(&site).await;
}

async fn a_repeated_request_issues_one_token_which_no_other_administrator_can_get(site: &Site) {
    let request = NewToken { user: "once".into(), ..NewToken::default() };
    let post = |node: &Node| {
        node.request(Method::POST, "/v1/tokens")
            .header(IDEMPOTENCY_KEY, "sixteen letters!")
            .json(&request)
    };
    let issue = async |client: &Client| client.json::<IssuedToken>(post).await.unwrap().secret;
    let first = issue(&site.client).await;
    assert_eq!(issue(&site.client).await, first);
    assert_eq!(site.ok("token list", "").await.matches("once").count(), 1);
    let other = site.through_as(0, site.ok("token issue other --administrator", "").await.trim());
    assert_ne!(issue(&other).await, first);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_querys_readers_follow_its_claims_and_a_node_without_etcd_sends_them_nothing() {
    let site = Site::with_settings(1, |settings| {
        settings.access.default_readers.clear();
        settings.limits.client_timeout_seconds = 3600;
    })
    .await;
    // A node remembers for two seconds whom it has let in, by the token.
    let bob = async || site.through_as(0, &site.token_for("bob").await.secret);
    let share = async |id: &str, claim: &str, readers: &[String]| {
        let choice = ClaimChoice { claim: Some(claim.into()), ..ClaimChoice::default() };
        site.client.set_readers(id.parse().unwrap(), &choice, readers).await.unwrap();
    };
    let ann = site.through_as(0, &site.token_for("ann").await.secret);
    let ask_and_copy = async |asker: &Client, messages: u64| {
        let (recording, copy) = (site.record_echo(messages).await, InMemory::new());
        let id = recording.parse().unwrap();
        let first = site.client.recording(id).await.unwrap().claim;
        share(&recording, &first, &["user:bob".into()]).await;
        let query = ended(asker, &asker.submit(&recording, &echo(1).0).await.unwrap().id).await.id;
        site.client.download(id, &copy, &|_, _| ()).await.unwrap();
        ann.upload(&copy, "copy", &|_, _| ()).await.unwrap();
        (recording, query, [first, ann.recording(id).await.unwrap().claim])
    };

    let (recording, query, [run, _]) = ask_and_copy(&bob().await, 1).await;
    share(&recording, &run, &[]).await;
    let expiry = TxnOp::delete(format!("/contrail/catalog/lengths/{recording}/{run}"), None);
    connect_to_etcd(&site).await.txn(Txn::new().and_then([expiry])).await.unwrap();
    assert_eq!(code(bob().await.status(&query).await), ErrorCode::Forbidden);

    let (recording, query, [first, later]) = ask_and_copy(&site.client, 2).await;
    share(&recording, &later, &["user:bob".into()]).await;
    let first = ClaimChoice { claim: Some(first), ..ClaimChoice::default() };
    site.client.delete_claim(recording.parse().unwrap(), &first).await.unwrap();
    // Or else anybody with a copy could keep a deleted recording's queries open.
    let refusal = bob().await.status(&query).await.unwrap_err();
    assert_eq!(refusal.code(), Some(ErrorCode::Forbidden));
    assert!(refusal.to_string().contains("came after the query"), "{refusal}");

    a_stream_stands_still_without_etcd(&site).await;
}

async fn a_stream_stands_still_without_etcd(site: &Site) {
    let query = site.client.submit(&site.record_echo(2100).await, &echo(2100).0).await.unwrap().id;
    ended(&site.client, &query).await;
    let (settings, http) = (site.settings_for(0), trusting(site).build().unwrap());
    let get = |path: &str| {
        http.get(format!("{}{path}", settings.nodes[0])).bearer_auth(settings.token.reveal())
    };
    let unread = stream_with_rows(|| get(&format!("/v1/queries/{query}/results"))).await;
    site.on(&["etcd-0", "etcd-1", "etcd-2"], TestCluster::pause);
    let impatient = site.through(0).with_retry_timeout(Duration::ZERO);
    eventually("the node misses etcd", async || impatient.session().await.is_err()).await;
    sleep(Duration::from_secs(3)).await;
    let mut reading = std::pin::pin!(unread.text());
    if let Ok(rest) = timeout(Duration::from_secs(10), &mut reading).await {
        // A stall of the store has ended it before etcd went.
        let rest = rest.unwrap();
        assert!(!rest.contains("2099999"), "it went on to its last row");
        assert!(sends_reader_away(&rest));
        return;
    }
    site.on(&["etcd-0", "etcd-1", "etcd-2"], TestCluster::resume);
    let rest = within_limit("the stream goes on", reading).await.unwrap();
    assert!(rest.contains("2099999") || sends_reader_away(&rest));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_command_releases_exactly_the_name_that_it_is_given() {
    let site = Site::start(1).await;
    let (key, account) = ("/contrail/subjects/ann+x@example.com", r#"{"issuer":"i","sub":"1"}"#);
    site.etcd_put(key, account).await;
    let refusal = site.run("token release-name ann+x@example.com?y", "").await;
    assert_eq!(refusal.status.code(), Some(2), "{refusal:?}");
    site.ok("token release-name ann+x@example.com", "").await;
    let found = crate::access::connect_to_etcd(&site).await.get(key).await.unwrap().unwrap();
    assert_eq!(found.json::<serde_json::Value>().unwrap()["issuer"], "");
}
