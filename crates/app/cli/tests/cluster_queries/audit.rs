//! The audit log loses no request, and cannot be made to fill the store.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use contrail_api::{AuditEntry, ClaimChange, ClaimChoice, ErrorCode, Readers, RecordingList};
use contrail_client::{Client, Method, Node};
use contrail_launcher::testing::TestCluster;
use contrail_recording::RecordingId;
use contrail_settings::{SPACE_REPORTS_PREFIX, SpaceReport};
use futures::{StreamExt, future::join_all, stream};
use object_store::{ObjectStore, memory::InMemory};
use tokio::task::block_in_place;

use crate::access::connect_to_etcd;
use crate::api::{code, get};
use crate::harness::{GATEWAYS, PROGRAM, Site, echo, eventually};
use crate::outages::until_ok;
use crate::strangers::trusting;

const MIRRORED: &str = "/contrail/audit/unstored/";

pub(crate) async fn entries(site: &Site, filter: &str) -> Vec<AuditEntry> {
    let log = site.ok(&format!("audit --json {filter}"), "").await;
    log.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_is_killed_stores_its_entries_when_it_is_back() {
    let site = Site::start(1).await;
    let ann = site.through_as(0, &site.token_for("ann").await.secret);
    let spool = site.cluster.node_settings(0).unwrap().data.join("audit");
    for disk in ["sound", "failed"] {
        site.on(GATEWAYS, TestCluster::kill);
        let paths = [1, 2].map(|times| format!("/v1/session?{disk}-{times}"));
        let once = ask_repeatedly(&ann, &paths[0], 1).await;
        let twice = ask_repeatedly(&ann, &paths[1], 2).await;
        site.on(&["node-0"], TestCluster::kill);
        site.on(GATEWAYS, TestCluster::start);
        site.on(&["node-0"], TestCluster::start);

        for (path, expected) in paths.iter().zip([once, twice]) {
            let mut entries = entries(&site, "--user ann").await;
            entries.retain(|entry| entry.action.request == format!("GET {path}"));
            let count = entries.iter().map(|entry| entry.count).sum();
            assert!(expected.contains(&count), "{path} counts {count}, and not {expected:?}");
        }
        if disk == "sound" {
            site.on(&["node-0"], TestCluster::kill);
            _ = std::fs::remove_dir_all(&spool);
            std::fs::write(&spool, "no folder can be made here").unwrap();
            site.on(&["node-0"], TestCluster::start);
            ann.session().await.unwrap();
        }
    }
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
async fn uploads_refusals_and_counts_stay_in_the_log_when_their_machine_is_destroyed() {
    let site = Site::start(1).await;
    let ann = site.through_as(0, &site.token_for("ann").await.secret);
    site.on(GATEWAYS, TestCluster::kill);
    assert_eq!(code(get(&ann, "/v1/recordings/guess").await), ErrorCode::UnknownRecording);
    assert_eq!(code(get(&ann, "/v1/tokens").await), ErrorCode::Forbidden);
    let begin = |node: &Node| node.request(Method::POST, "/v1/uploads").json(&"no upload");
    assert_eq!(code(ann.json::<()>(begin).await), ErrorCode::MalformedRequest);
    // More than etcd would count in place of a slow disk.
    let asked = *ask_repeatedly(&ann, "/v1/session", 300).await.start();
    destroy_machine(&site, 0);
    site.on(GATEWAYS, TestCluster::start);
    site.on(&["node-0"], TestCluster::start);
    let logged = entries(&site, "--user ann").await;
    let count = |request: &str| -> u32 {
        logged.iter().filter(|it| it.action.request == request).map(|it| it.count).sum()
    };
    for request in ["GET /v1/recordings/guess", "GET /v1/tokens", "POST /v1/uploads"] {
        assert!(count(request) > 0, "{request} is not in {logged:?}");
    }
    contrail_testkit::open_bug("K19", "uncounted", || {
        assert!(count("GET /v1/session") >= asked, "a repeat is uncounted")
    });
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
async fn thousands_of_reads_without_the_store_cost_etcd_few_commits_and_hide_no_later_read() {
    let site = Site::start(1).await;
    let (busy, secret) = (site.record_echo(1).await, site.record_echo(2).await);
    let etcd = connect_to_etcd(&site).await;
    let ann = site.through_as(0, site.ok("token issue ann --administrator", "").await.trim());
    site.on(GATEWAYS, TestCluster::kill);
    for number in 0..3000 {
        get(&ann, &format!("/v1/recordings/{busy}?{number}")).await.unwrap();
    }
    get(&ann, &format!("/v1/recordings/{secret}")).await.unwrap();
    let mirrored = async || until_ok("the commits", async || etcd.list(MIRRORED).await).await;
    let commits = mirrored().await;
    let bytes: usize = commits.iter().map(|commit| commit.value().len()).sum();
    println!("{} commits of {bytes} bytes", commits.len());
    assert!(commits.len() < 300 && bytes < 100_000);

    destroy_machine(&site, 0);
    site.on(GATEWAYS, TestCluster::start);
    site.on(&["node-0"], TestCluster::start);
    let logged = entries(&site, &format!("--user ann --recording {secret}")).await;
    assert!(logged.iter().any(|entry| entry.action.request.starts_with("GET /v1/recordings/")));
    eventually("etcd keeps no entry", async || mirrored().await.is_empty()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_error_that_tells_of_a_recording_stays_in_the_log_when_its_machine_is_destroyed() {
    let site = Site::start(1).await;
    let recording = site.record_echo(1).await;
    let ann = site.through_as(0, &site.token_for("ann").await.secret);
    site.ok(&format!("recordings share {recording} user:ann"), "").await;
    let crash = format!("/v1/recordings/{recording}/crash");
    // The node keeps the recording open, and so needs no store for it later.
    assert_eq!(code(get(&site.client, &crash).await), ErrorCode::UnknownEvent);
    site.on(GATEWAYS, TestCluster::kill);
    // Ann uses up her allowance in etcd, which is not renewed once a round waits for the store.
    let began = Instant::now();
    for number in (0..).take_while(|_| began.elapsed().as_secs() < 5).chain(-300..0) {
        get(&ann, &format!("/v1/session?{number}")).await.unwrap();
    }
    assert_eq!(code(get(&ann, &crash).await), ErrorCode::UnknownEvent);

    destroy_machine(&site, 0);
    site.on(GATEWAYS, TestCluster::start);
    site.on(&["node-0"], TestCluster::start);
    let logged = entries(&site, &format!("--user ann --recording {recording}")).await;
    assert!(logged.iter().any(|entry| entry.action.request.ends_with("/crash")), "{logged:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_administrators_read_is_logged_though_no_memory_is_left_for_entries() {
    let site = Site::start(1).await;
    let recording = site.record_echo(1).await;
    let as_user = site.through_as(0, &site.token_for("ann").await.secret);
    let as_user = as_user.with_retry_timeout(Duration::ZERO);
    let as_administrator =
        site.through_as(0, site.ok("token issue ann --administrator", "").await.trim());
    site.on(GATEWAYS, TestCluster::kill);
    let is_refused = async |number: u32| {
        let reply = get(&as_user, &format!("/v1/session?{number}{}", "x".repeat(2040))).await;
        reply.is_err_and(|error| error.to_string().contains("await the audit log"))
    };
    let flood = stream::iter(0..40_000).map(is_refused);
    assert!(flood.buffered(16).any(async |is_refused| is_refused).await, "all were taken");
    let rest = stream::iter(40_000..41_000).then(is_refused);
    assert!(rest.any(async |is_refused| is_refused).await, "there is room again");
    get(&as_administrator, &format!("/v1/recordings/{recording}")).await.unwrap();

    site.on(GATEWAYS, TestCluster::start);
    eventually("the read is logged", async || {
        !entries(&site, &format!("--user ann --recording {recording}")).await.is_empty()
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_read_that_waits_for_its_entry_is_sent_elsewhere_once_the_node_has_lost_etcd() {
    let site = Site::start(1).await;
    let (secret, url) = (site.token_for("ann").await.secret, &site.settings_for(0).nodes[0]);
    let http = trusting(&site).build().unwrap();
    site.on(&["etcd-0"], TestCluster::kill);
    eventually("etcd has a leader", async || get(&site.client, "/v1/tokens").await.is_ok()).await;
    get(&site.through_as(0, &secret), "/v1/session?first").await.unwrap();
    site.on(&["etcd-1"], TestCluster::pause);
    // Its commit would fail only after five seconds, with other words.
    let reply =
        http.get(format!("{url}/v1/session?second")).bearer_auth(secret).send().await.unwrap();
    assert_eq!(reply.status(), reqwest::StatusCode::SERVICE_UNAVAILABLE);
    let error = reply.text().await.unwrap();
    assert!(error.contains("this node has lost etcd"), "{error}");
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
