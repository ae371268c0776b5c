//! The audit log loses no request, and cannot be made to fill the store.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::time::Duration;

use contrail_api::{AuditEntry, ClaimChange, ClaimChoice, ErrorCode, Readers, RecordingList};
use contrail_client::{Client, Error, Method, Node};
use contrail_launcher::testing::TestCluster;
use contrail_recording::RecordingId;
use contrail_settings::{SPACE_REPORTS_PREFIX, SpaceReport};
use futures::{StreamExt, future::join_all, stream};
use object_store::{ObjectStore, memory::InMemory};
use tokio::task::block_in_place;

use crate::api::{code, get};
use crate::harness::{GATEWAYS, PROGRAM, Site, echo, eventually};
use crate::strangers::trusting;

pub(crate) async fn entries(site: &Site, filter: &str) -> Vec<AuditEntry> {
    let log = site.ok(&format!("audit --json {filter}"), "").await;
    log.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

/// Returns what the log may count. That is exactly `times`, unless a stall has made the client send a
/// request again.
async fn ask_repeatedly(client: &Client, path: &str, times: u32) -> RangeInclusive<u32> {
    let sent = Cell::new(0);
    for _ in 0..times {
        let request = |node: &Node| {
            sent.set(sent.get() + 1);
            node.request(Method::GET, path)
        };
        client.exchange(request, |response| response.text()).await.unwrap();
    }
    times..=sent.get()
}

#[tokio::test(flavor = "multi_thread")]
async fn uploads_refusals_and_repeats_stay_in_the_log_when_their_machine_is_destroyed() {
    let (site, gate) = Site::with_gate(1).await;
    let recording = site.record_echo(1).await;
    let ann = site.through_as(0, &site.token_for("ann").await.secret);
    let counted = ask_repeatedly(&ann, "/v1/queries?user=counted", 300).await;
    let count = async |request: &str| -> u32 {
        let logged = entries(&site, "--user ann").await;
        logged.iter().filter(|it| it.action.request == request).map(|it| it.count).sum()
    };
    assert!(counted.contains(&count("GET /v1/queries?user=counted").await));

    // From here on the entries get no further than the ledger.
    gate.hold("audit");
    assert_eq!(code(get(&ann, "/v1/recordings/guess").await), ErrorCode::UnknownRecording);
    assert_eq!(code(get(&ann, "/v1/audit").await), ErrorCode::Forbidden);
    let begin = |node: &Node| node.request(Method::POST, "/v1/uploads").json(&"no upload");
    assert_eq!(code(ann.json::<()>(begin).await), ErrorCode::MalformedRequest);
    // This error tells of the recording.
    let crash = format!("/v1/recordings/{recording}/crash");
    assert_eq!(code(get(&ann, &crash).await), ErrorCode::UnknownEvent);
    let repeated = ask_repeatedly(&ann, "/v1/queries", 300).await;
    destroy_machine(&site, 0);
    gate.release();
    site.on(&["node-0"], TestCluster::start);
    let crash = format!("GET {crash}");
    for request in ["GET /v1/recordings/guess", "GET /v1/audit", "POST /v1/uploads", &crash] {
        eventually(request, async || count(request).await > 0).await;
    }
    assert!((1..=*repeated.end()).contains(&count("GET /v1/queries").await));
    assert!(counted.contains(&count("GET /v1/queries?user=counted").await));
}

#[tokio::test(flavor = "multi_thread")]
async fn requests_that_find_no_room_or_show_no_recording_are_logged() {
    let site = Site::with_settings(1, |it| it.limits.client_timeout_seconds = 3600).await;
    let secret = site.token_for("ann").await.secret;
    site.through_as(0, &secret).cluster().await.unwrap();
    let node = site.settings_for(0).nodes.remove(0);
    let (probe, rounds) = (trusting(&site).build().unwrap(), Cell::new(0));
    eventually("she has no room left", async || {
        let http = trusting(&site).build().unwrap();
        for _ in 0..50 {
            let endless = reqwest::Body::wrap_stream(stream::pending::<std::io::Result<Vec<u8>>>());
            let request = http.post(format!("{node}/v1/uploads")).json(&()).body(endless);
            tokio::spawn(request.bearer_auth(&secret).send());
        }
        rounds.set(rounds.get() + 1);
        let request = probe.get(format!("{node}/v1/session?{}", rounds.get())).bearer_auth(&secret);
        let reply = async { request.send().await?.text().await };
        reply.await.is_ok_and(|text| text.contains("no room for more requests of"))
    })
    .await;
    let is_logged = async |request: &str| {
        entries(&site, "--user ann").await.iter().any(|entry| entry.action.request == request)
    };
    let refused = format!("GET /v1/session?{}", rounds.get());
    eventually("the refusal is logged", async || is_logged(&refused).await).await;
    let has_list_of_nodes = is_logged("GET /v1/cluster").await;
    contrail_testkit::open_bug("C5", "unlogged", || assert!(has_list_of_nodes, "it is unlogged"));
}

/// Kills a node and deletes its disk.
pub(crate) fn destroy_machine(site: &Site, index: u8) {
    site.on(&[&format!("node-{index}")], TestCluster::kill);
    std::fs::remove_dir_all(site.cluster.node_settings(index).unwrap().data).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn reads_stay_in_the_log_when_their_machine_is_destroyed() {
    let site = Site::start(2).await;
    let recording = site.record_echo(1).await;
    let secret = site.token_for("ann").await.secret;
    site.ok(&format!("recordings share {recording} user:ann"), "").await;
    let chunk_reads = async |node: &str| {
        let mut entries = entries(&site, &format!("--user ann --recording {recording}")).await;
        entries.retain(|entry| entry.node == node && entry.action.request.contains("/chunks/"));
        BTreeSet::from_iter(entries.into_iter().map(|entry| entry.action.request))
    };
    for (index, comes_back) in [(0, true), (1, false)] {
        let (ann, copy) = (site.through_as(index, &secret), InMemory::new());
        ann.download(recording.parse().unwrap(), &copy, &|_, _| ()).await.unwrap();
        destroy_machine(&site, index);
        if comes_back {
            site.on(&["node-0"], TestCluster::start);
        }
        let chunks = copy.list(Some(&"chunks".into())).count().await;
        assert!(chunks > 0);
        let node = site.cluster.node_settings(index).unwrap().name;
        eventually("each chunk's read is logged", async || {
            chunk_reads(&node).await.len() == chunks
        })
        .await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn without_the_store_nothing_tells_of_a_recording_but_tokens_can_be_revoked() {
    let site = Site::start(1).await;
    let recording = site.record_echo(1).await;
    let (ann, leaver) = (site.token_for("ann").await, site.token_for("leaver").await);
    let ann = site.through_as(0, &ann.secret).with_retry_timeout(Duration::ZERO);
    let crash = format!("/v1/recordings/{recording}/crash");
    // The node keeps the recording open, and so needs no store for it later.
    assert_eq!(code(get(&site.client, &crash).await), ErrorCode::UnknownEvent);
    site.on(GATEWAYS, TestCluster::kill);
    for path in [crash, format!("/v1/recordings/{recording}"), "/v1/queries".into()] {
        let reply = get(&ann, &path).await;
        assert!(matches!(reply, Err(Error::Unreachable(_))), "{path}: {reply:?}");
    }
    let revocation = site.run("token revoke --user leaver", "").await;
    assert_eq!(revocation.status.code(), Some(75), "{revocation:?}");
    assert_eq!(
        code(site.through_as(0, &leaver.secret).session().await),
        ErrorCode::Unauthenticated
    );

    site.on(GATEWAYS, TestCluster::start);
    let logged = entries(&site, "--user administrator").await;
    let request = format!("DELETE /v1/tokens/{}?all_of=user", leaver.token.id);
    assert!(logged.iter().any(|entry| entry.action.request == request), "{logged:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_administrators_read_is_logged_though_no_memory_is_left_for_entries() {
    let (site, gate) = Site::with_gate(1).await;
    let recording = site.record_echo(1).await;
    let as_user = site.through_as(0, &site.token_for("ann").await.secret);
    let as_user = as_user.with_retry_timeout(Duration::ZERO);
    let as_administrator =
        site.through_as(0, site.ok("token issue ann --administrator", "").await.trim());
    gate.hold("audit");
    let is_refused = async |number: u32| {
        let reply = get(&as_user, &format!("/v1/session?{number}{}", "x".repeat(2040))).await;
        reply.is_err_and(|error| error.to_string().contains("await the audit log"))
    };
    let flood = stream::iter(0..40_000).map(is_refused);
    assert!(flood.buffered(16).any(async |is_refused| is_refused).await, "all were taken");
    let rest = stream::iter(40_000..41_000).then(is_refused);
    assert!(rest.any(async |is_refused| is_refused).await, "there is room again");
    get(&as_administrator, &format!("/v1/recordings/{recording}")).await.unwrap();

    gate.release();
    eventually("the read is logged", async || {
        !entries(&site, &format!("--user ann --recording {recording}")).await.is_empty()
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_flood_of_requests_takes_only_its_users_part_of_the_store() {
    let cluster = || TestCluster::whole_with_storage_size(PROGRAM.as_ref(), 2, "1GiB");
    let site = Site::around(block_in_place(cluster).unwrap(), 2).await;
    // A user then has a hundredth of the store, which is 3,000 of these requests.
    let report = SpaceReport { size_bytes: 100, used_bytes: 72, copies: 1 };
    let (key, report) = (format!("{SPACE_REPORTS_PREFIX}test"), serde_json::json!(report));
    site.etcd_put(&key, &report.to_string()).await;
    let secret = site.token_for("mallory").await.secret;
    let (mallory, elsewhere) = (site.through_as(0, &secret), site.through_as(1, &secret));
    let ann = site.through_as(0, &site.token_for("ann").await.secret);
    let (recording, copy) = (site.record_echo(1).await.parse().unwrap(), InMemory::new());
    site.client.download(recording, &copy, &|_, _| ()).await.unwrap();

    site.ok(&format!("recordings share {recording} user:mallory"), "").await;
    let query = mallory.submit(&recording.to_string(), &echo(1).0).await.unwrap().id;

    let own = site.record_echo(2).await.parse().unwrap();
    let (own_copy, claim) = (InMemory::new(), ClaimChoice::default());
    site.client.download(own, &own_copy, &|_, _| ()).await.unwrap();
    mallory.upload(&own_copy, "own", &|_, _| ()).await.unwrap();
    let share = async |readers: &[&str]| {
        let readers = Vec::from_iter(readers.iter().map(|name| format!("user:{name}")));
        mallory.set_readers(own, &claim, &readers).await
    };
    share(&["ann", "bob"]).await.unwrap();
    let (crowded, crowd) = shared_with_a_crowd(&site, &mallory).await;

    let is_refused = async |client: &Client, number: u32| {
        let reply = get(client, &format!("/v1/tokens?{number}{}", "\\".repeat(2040))).await;
        code(reply) == ErrorCode::StoreFull
    };
    let flood = stream::iter(0..40_000).map(|number| is_refused(&mallory, number));
    assert!(flood.buffered(16).any(async |is_refused| is_refused).await, "all were taken");
    eventually("the other node knows", async || get(&elsewhere, "/v1/queries").await.is_err())
        .await;

    get(&ann, "/v1/queries").await.unwrap();
    mallory.session().await.unwrap();
    mallory.cancel(&query).await.unwrap();
    assert_eq!(code(share(&["ann", "cy"]).await), ErrorCode::StoreFull);
    assert_eq!(share(&["ann"]).await.unwrap()[0].readers, ["user:ann"]);
    racing_removals_put_no_reader_back(&mallory, crowded, &crowd).await;
    for held in [true, false] {
        let change = ClaimChange { held: Some(held), ..ClaimChange::default() };
        assert_eq!(mallory.change_claim(own, &claim, &change).await.unwrap().held, held);
    }
    for (client, name) in [(&ann, "anns"), (&mallory, "mallorys")] {
        client.upload(&copy, name, &|_, _| ()).await.unwrap();
        client.delete_recording(recording).await.unwrap();
    }
    assert!(is_refused(&mallory, 0).await);
    // A node stores its own entries before it reads the log.
    site.through(0).audit(&Default::default()).await.unwrap();
    let logged = entries(&site, "--user mallory").await;
    let refusals = logged.iter().filter(|entry| entry.action.status == 507);
    assert!(refusals.clone().any(|entry| entry.action.request == "GET /v1/tokens"));
    assert!(refusals.map(|entry| entry.action.request.len()).all(|length| length < 100));
    assert!(logged.iter().any(|entry| entry.action.request.starts_with("DELETE /v1/recordings")));
    assert!(logged.iter().any(|entry| entry.action.detail.as_deref() == Some("readers: user:ann")));
}

async fn shared_with_a_crowd(site: &Site, owner: &Client) -> (RecordingId, Vec<String>) {
    let (recording, copy) = (site.record_echo(3).await.parse().unwrap(), InMemory::new());
    site.client.download(recording, &copy, &|_, _| ()).await.unwrap();
    owner.upload(&copy, "crowded", &|_, _| ()).await.unwrap();
    let crowd = Vec::from_iter((0..16).map(|number| format!("user:reader-{number}")));
    owner.set_readers(recording, &ClaimChoice::default(), &crowd).await.unwrap();
    (recording, crowd)
}

/// Each keeps another one of the crowd, so all but the first would add a reader.
async fn racing_removals_put_no_reader_back(
    owner: &Client,
    recording: RecordingId,
    crowd: &[String],
) {
    let claim = crate::greedy_users::own_claim(owner, recording).await;
    let path = format!("/v1/recordings/{recording}/readers?{claim}");
    let keep_only = async |reader: &String| {
        let body = Readers { readers: vec![reader.clone()] };
        owner.json::<RecordingList>(|node| node.request(Method::PUT, &path).json(&body)).await
    };
    let mut refusals = join_all(crowd.iter().map(keep_only)).await;
    refusals.retain(Result::is_err);
    assert_eq!(Vec::from_iter(refusals.into_iter().map(code)), [ErrorCode::StoreFull; 15]);
}
