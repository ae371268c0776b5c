//! The rules of `docs/users/api.md`.

use std::{collections::HashSet, time::Instant};

use contrail_api::{ApiError, ErrorCode, QueryFilter, QueryState, Warmth};
use contrail_client::{Client, Error, Method, Node};
use contrail_launcher::testing::TestCluster;
use contrail_query::Policy;
use contrail_recording::MANIFEST_NAME;
use contrail_settings::Limits;
use contrail_store::Gateways;
use contrail_workload::Guest;
use futures::{TryStreamExt, future::join_all};
use object_store::{ObjectStore, ObjectStoreExt, memory::InMemory};
use serde_json::{Value, json};
use tokio::task::block_in_place;

use crate::harness::{NodeTask, Site, assert_answer, echo, ended, eventually, final_parts_in};
use crate::outages::whole_stream;
use crate::store_gate::StoreGate;

/// The magic number and the version.
const MANIFEST_HEADER_BYTES: usize = 12;

#[tokio::test(flavor = "multi_thread")]
async fn the_api_keeps_its_rules() {
    // Without graphs, a repeated query is warm.
    let limits = Limits { queries_per_user: 2, link_after_queries: false, ..Limits::default() };
    let (site, gate) = Site::with_gate_and_limits(2, limits).await;
    let recording = site.record_echo(300).await;
    one_key_makes_one_query(&site, &recording).await;
    bad_requests_get_specific_errors(&site, &recording).await;
    a_replay_that_diverges_fails_its_query(&site, &recording).await;
    json_has_no_number_that_javascript_would_round(&site, &recording).await;
    rows_are_compact_only_for_a_reader_that_accepts_that(&site, &recording).await;
    emptied_caches_make_a_recording_cold(&site, &recording).await;
    a_user_has_a_share_and_may_cancel(&site, &gate, &recording).await;
    a_full_cluster_is_busy(&site).await;
    the_node_describes_itself(&site).await;
}

async fn one_key_makes_one_query(site: &Site, recording: &str) {
    let ((query, expected), clients) = (echo(1), [site.through(0), site.through(1)]);
    let submit = |place: usize| clients[place % 2].submit_once(recording, &query, "key");
    let replies = join_all((0..16).map(submit)).await;
    let ids: HashSet<String> = replies.into_iter().map(|reply| reply.unwrap().id).collect();
    let listed = site.client.queries(&QueryFilter::default()).await.unwrap().queries;
    assert_eq!((ids.len(), listed.len()), (1, 1));
    assert_answer(&site.client, &listed[0].id, &expected).await;
    let other = site.client.submit_once(recording, &echo(2).0, "key").await;
    assert_eq!(code(other), ErrorCode::IdempotencyConflict);
}

async fn bad_requests_get_specific_errors(site: &Site, recording: &str) {
    use ErrorCode::*;
    let unknown = "0".repeat(64);
    let with = |query: &str| format!(r#"{{"recording": "{recording}", "query": {query}}}"#);
    for (body, expected) in [
        ("{".into(), MalformedRequest),
        (r#"{"recording": "7", "query": {}}"#.into(), UnknownRecording),
        (format!(r#"{{"recording": "{unknown}", "query": {{}}}}"#), UnknownRecording),
        (with(r#"{"sinks": [{"time": [2, 1]}]}"#), InvalidQuery),
        (with(r#"{"sinks": [], "sinks": []}"#), InvalidQuery),
    ] {
        let post = |node: &Node| node.request(Method::POST, "/v1/queries").body(body.clone());
        assert_eq!(code(site.client.json::<Value>(post).await), expected, "{body:.90}");
    }
    let post = |node: &Node| node.request(Method::POST, "/v1/queries").body(" ".repeat(1 << 20));
    let refusal = site.client.json::<Value>(post).await.unwrap_err();
    assert_eq!(refusal.code(), Some(RequestTooLarge));
    assert!(refusal.to_string().contains("256 KiB"), "{refusal}");
    let saved = site.client.queries(&QueryFilter::default()).await.unwrap().queries.remove(0).id;
    for (path, expected) in [
        ("/v1/queries/0123", UnknownQuery),
        ("/v1/queries/what/results", UnknownQuery),
        (&format!("/v1/queries/{saved}/results?after=-1"), MalformedRequest),
        ("/v1/queries?state=asleep", MalformedRequest),
        ("/v2/queries", UnknownRoute),
    ] {
        assert_eq!(code(get(&site.client, path).await), expected, "{path}");
    }
    assert_eq!(site.run("status 0123", "").await.status.code(), Some(2));
}

async fn emptied_caches_make_a_recording_cold(site: &Site, recording: &str) {
    let warmth = async || {
        let (query, expected) = echo(3);
        let id = site.client.submit(recording, &query).await.unwrap().id;
        assert_answer(&site.client, &id, &expected).await;
        ended(&site.client, &id).await.progress.unwrap().warmth
    };
    warmth().await;
    assert_eq!(warmth().await, Warmth::Warm);
    for node in [site.through(0), site.through(1)] {
        eventually("the node is empty", async || {
            node.empty_caches().await.unwrap();
            let metrics = node.metrics().await.unwrap();
            ["summaries", "chunk_cache_bytes"]
                .iter()
                .all(|name| metrics.contains(&format!("contrail_{name} 0\n")))
        })
        .await;
    }
    assert_eq!(warmth().await, Warmth::Cold);
}

/// The forged manifest is well-formed, but says that the run used one page fewer than it does.
async fn a_replay_that_diverges_fails_its_query(site: &Site, honest: &str) {
    let (honest, store) = (honest.parse().unwrap(), InMemory::new());
    site.client.download(honest, &store, &|_, _| ()).await.unwrap();
    let digest = site.client.recording(honest).await.unwrap().facts.output_sha256;
    let (name, digest) = (MANIFEST_NAME.into(), hex::decode(digest).unwrap());
    let mut manifest = store.get(&name).await.unwrap().bytes().await.unwrap().to_vec();
    let pages = memchr::memmem::find(&manifest, &digest).unwrap() + digest.len();
    manifest[pages] -= 1;
    let (front, checksum) = manifest.split_last_chunk_mut().unwrap();
    *checksum = blake3::hash(&front[MANIFEST_HEADER_BYTES..]).into();
    store.put(&name, manifest.into()).await.unwrap();

    let id = site.client.submit(&site.upload(&store).await, &echo(1).0).await.unwrap().id;
    let status = ended(&site.client, &id).await;
    let error = status.error.unwrap();
    assert!(error.code == ErrorCode::BadRecording && error.message.contains("diverged"), "{error}");
    assert_eq!((status.state, status.answer), (QueryState::Failed, None));
    let coordinator = site.through(status.coordinator["node-".len()..].parse().unwrap());
    let count = "contrail_queries_failed_total{code=\"bad_recording\"} 1\n";
    eventually("the failure is counted", async || {
        coordinator.metrics().await.unwrap().contains(count)
    })
    .await;
    assert_eq!(site.run(&format!("results {id}"), "").await.status.code(), Some(2));
}

async fn json_has_no_number_that_javascript_would_round(site: &Site, recording: &str) {
    let sinks =
        json!([{"events": ["0", "0"], "bytes": [5, 6], "time": ["0", "18446744073709551614"]}]);
    let body = json!({"recording": recording, "query": {"sinks": sinks}});
    let post = |node: &Node| node.request(Method::POST, "/v1/queries").json(&body);
    let status: Value = site.client.json(post).await.unwrap();
    assert_eq!(status["query"]["sinks"][0]["time"][1], "18446744073709551614");
    let id = status["id"].as_str().unwrap();
    let path = format!("/v1/queries/{id}/results?after=5");
    let text = whole_stream(&site.client, |node| node.request(Method::GET, &path)).await;
    let lines = text.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    let lines: Vec<Value> = lines.filter(|line| line.get("progress").is_none()).collect();
    assert_eq!(lines[0], json!({"sink": "6", "sources": [["6", "6"]]}));
    assert_eq!((lines.len(), &lines[1]["end"]["rows"]), (2, &json!("2")));
    assert_eq!(ended(&site.client, id).await.progress.unwrap().warmth, Warmth::Warm);
}

async fn rows_are_compact_only_for_a_reader_that_accepts_that(site: &Site, recording: &str) {
    let id = site.client.submit(recording, &echo(1).0).await.unwrap().id;
    let path = format!("/v1/queries/{id}/results?format=canonical&after=5");
    for (accepted, row) in [("*/*", "6\t6"), ("text/plain, text/vnd.contrail.compact", "6\t60")] {
        let request = |node: &Node| node.request(Method::GET, &path).header("accept", accepted);
        let text = whole_stream(&site.client, request).await;
        assert_eq!(text.lines().find(|line| !line.starts_with('#')), Some(row));
    }
}

/// While it is held back, an answer that is too large for etcd keeps its query running.
async fn a_user_has_a_share_and_may_cancel(site: &Site, gate: &StoreGate, recording: &str) {
    let issue = async |user: &str| {
        let secret = site.token_for(user).await.secret;
        [site.through_as(0, &secret), site.through_as(1, &secret)]
    };
    let (ann, bob) = (issue("ann").await, issue("bob").await);
    let ((large, _), (small, expected)) = (echo(10), echo(1));
    for client in &bob {
        ended(client, &client.submit(recording, &large).await.unwrap().id).await;
    }
    gate.hold("answers");
    let keys: Vec<String> = (0..8).map(|key| key.to_string()).collect();
    let submit = |place: usize| ann[place % 2].submit_once(recording, &large, &keys[place]);
    let replies = join_all((0..8).map(submit)).await;
    let accepted: Vec<_> = replies.iter().zip(0..).filter(|(reply, _)| reply.is_ok()).collect();
    assert_eq!(accepted.len(), 2);
    for refusal in replies.iter().filter_map(|reply| reply.as_ref().err()) {
        let is_busy =
            |error: &ApiError| error.code == ErrorCode::Busy && error.retry_after_seconds > Some(0);
        assert!(matches!(refusal, Error::Api(error) if is_busy(error)), "{refusal}");
    }
    let (id, place) = (&accepted[0].0.as_ref().unwrap().id, accepted[0].1);
    assert_eq!(&submit(place).await.unwrap().id, id, "a retry must not be refused as busy");

    let others = bob[0].submit(recording, &small).await.unwrap().id;
    assert_answer(&bob[1], &others, &expected).await;
    assert_eq!(ended(&bob[1], &others).await.state, QueryState::Done);

    assert_eq!(code(bob[0].cancel(id).await), ErrorCode::Forbidden);
    assert_eq!(bob[0].cancel(&others).await.unwrap().state, QueryState::Done);
    assert_eq!(ann[(place + 1) % 2].cancel(id).await.unwrap().state, QueryState::Cancelled);
    assert_eq!(code(ann[(place + 1) % 2].answer(id).await), ErrorCode::Cancelled);
    let next = ann[0].submit(recording, &large).await.unwrap().id;
    gate.release();
    assert_eq!(ended(&ann[0], &next).await.state, QueryState::Done);
    assert_eq!(ann[0].status(id).await.unwrap().state, QueryState::Cancelled);
    let listed = site.ok("queries --user ann", "").await;
    assert!(listed.lines().count() == 4 && listed.contains("cancelled"), "{listed}");
}

/// Far more long replays are offered at once than two nodes have room for.
async fn a_full_cluster_is_busy(site: &Site) {
    let mut recordings = Vec::new();
    for seed in 0..8 {
        recordings.push(site.generate(Guest::Routing, 300_000_000, seed).await.recording.id());
    }
    let offer = async |recording, policy| {
        let spec = format!(r#"{{"sources": [{{"events": [9, 99]}}], "policy": "{policy}"}}"#);
        site.run(&format!("submit {recording} --spec -"), &spec).await
    };
    let policies = [Policy::Copy, Policy::Data, Policy::Index];
    let offers = recordings.iter().flat_map(|id| policies.map(|policy| offer(id, policy)));
    let (accepted, refused): (Vec<_>, Vec<_>) =
        join_all(offers).await.into_iter().partition(|output| output.status.success());
    assert!(!accepted.is_empty() && !refused.is_empty(), "{} were accepted", accepted.len());
    for output in refused {
        assert_eq!((output.status.code(), output.stdout.len()), (Some(75), 0), "{output:?}");
    }
    for output in accepted {
        site.ok(&format!("cancel {}", String::from_utf8_lossy(&output.stdout).trim()), "").await;
    }
    assert_eq!(site.client.cluster().await.unwrap().running_queries, 0);
}

async fn the_node_describes_itself(site: &Site) {
    let metrics = site.through(0).metrics().await.unwrap();
    for name in [
        "process_cpu_seconds_total",
        "process_resident_memory_peak_bytes",
        "contrail_peer_sent_bytes_total",
        "contrail_queries_accepted_total",
        r#"contrail_queries_ended_total{state="done"}"#,
    ] {
        let value = metrics.lines().find_map(|line| line.strip_prefix(name)?.trim().parse().ok());
        assert!(value > Some(0.0), "{name} in {metrics}");
    }
    let document = get(&site.client, "/openapi.json").await.unwrap();
    let schemas = &serde_json::from_str::<Value>(&document).unwrap()["components"]["schemas"];
    for reference in document.split("#/components/schemas/").skip(1) {
        let name = reference.split('"').next().unwrap();
        assert!(schemas.get(name).is_some(), "the OpenAPI document lacks {name}");
    }
    assert!(document.contains("/v1/queries/{id}/results"));
}

/// The retention is long until the test has seen what is stored, which may take it any time.
#[tokio::test(flavor = "multi_thread")]
async fn old_queries_expire_with_their_answers() {
    const RETENTION_SECONDS: u64 = 3;
    let cluster = block_in_place(|| TestCluster::light(1)).unwrap();
    let mut settings = cluster.node_settings(0).unwrap();
    // A link would store a trace too.
    settings.limits.link_after_queries = false;
    let mut node = NodeTask::start(settings.clone());
    let site = Site::around(cluster, 1).await;
    let store = Gateways::connect(&settings.store).unwrap();
    let stored = async || -> HashSet<String> {
        let objects = store.list(Some(&"answers".into()));
        objects.map_ok(|object| object.location.to_string()).try_collect().await.unwrap()
    };
    let expires = async |id: &str| {
        eventually("the query expires", async || site.client.status(id).await.is_err()).await;
        assert_eq!(code(site.client.status(id).await), ErrorCode::UnknownQuery);
    };

    // The small answer lies in etcd, but its trace does not.
    let (recording, (query, _)) = (site.record_echo(10).await, echo(10));
    let large = site.client.submit_once(&recording, &query, "key").await.unwrap().id;
    let small = site.client.submit(&recording, &echo(1).0).await.unwrap().id;
    ended(&site.client, &large).await;
    let part = final_parts_in(&store, &large).await.remove(0);
    let objects = [(&large, part.filename().unwrap()), (&large, "trace"), (&small, "trace")];
    let objects = HashSet::from(objects.map(|(id, name)| format!("answers/{id}/{name}")));
    eventually("the answer and the traces are stored", async || stored().await == objects).await;
    for id in [&large, &small] {
        assert_eq!(ended(&site.client, id).await.state, QueryState::Done);
    }

    node.stop().await;
    settings.limits.query_retention_seconds = RETENTION_SECONDS;
    let _node = NodeTask::start(settings);
    expires(&large).await;
    expires(&small).await;
    assert_eq!(stored().await, HashSet::new());

    let submitted_at = Instant::now();
    let again = site.client.submit_once(&recording, &query, "key").await.unwrap().id;
    assert_ne!(again, large);
    expires(&again).await;
    assert!(submitted_at.elapsed().as_secs() >= RETENTION_SECONDS);
}

pub(crate) async fn get(client: &Client, path: &str) -> Result<String, Error> {
    client.exchange(|node| node.request(Method::GET, path), |response| response.text()).await
}

#[track_caller]
pub(crate) fn code<T: std::fmt::Debug>(outcome: Result<T, Error>) -> ErrorCode {
    let error = outcome.unwrap_err();
    error.code().unwrap_or_else(|| panic!("{error}"))
}
