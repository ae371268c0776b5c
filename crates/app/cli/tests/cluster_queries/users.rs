//! Users' names, and locking a user out.

use contrail_api::{ErrorCode, IDEMPOTENCY_KEY, IssuedToken, NewToken};
use contrail_client::{Client, Method, Node};

use crate::api::code;
use crate::harness::Site;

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
