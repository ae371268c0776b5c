//! Answers that are too large to store, and ranges of any answer.

use std::process::Stdio;

use bytesize::ByteSize;
use contrail_api::{AnswerSummary, Big, ErrorCode, QueryState, SinkRange, Warmth};
use contrail_client::{Error, Piece, Results};
use contrail_launcher::testing::{TestCluster, die_with_this_thread};
use contrail_query::{Grain, Policy, Query};
use contrail_settings::Limits;
use contrail_store::Gateways;
use contrail_workload::Guest;
use futures::TryStreamExt;
use object_store::ObjectStore;
use serde_json::Value;
use tokio::process::{Child, Command};
use tokio::task::block_in_place;

use crate::access::connect_to_etcd;
use crate::api::code;
use crate::harness::{
    PROGRAM, Site, assert_answer, ended, eventually, oracle, shuffle, within_limit,
};

/// Their answer has 66 MB of sets, which is several times what the buffers between a node and a reader hold.
const SHUFFLES: u64 = 600;

#[tokio::test(flavor = "multi_thread")]
async fn any_range_of_any_answer_has_the_oracles_rows() {
    let limits =
        Limits { answer_size: ByteSize::kb(3), link_after_queries: false, ..Limits::default() };
    let site = Site::with_limits(2, limits).await;
    let recording = site.generate(Guest::Routing, 30_000_000, 1).await.recording;
    let id = recording.id();
    let mut cases = Vec::new();
    for (spec, is_on_demand) in [
        (r#"{}"#, true),
        (r#"{"grain": "event"}"#, true),
        (r#"{"sinks": [{"events": [9, 900], "bytes": [3, 40]}, {"events": [800, 2500]}]}"#, true),
        (r#"{"sinks": [{"events": [2000, 2100]}], "grain": "event"}"#, false),
        (r#"{"state": {"memory": [[0, 4294967295]]}}"#, true),
        (r#"{"ends": true}"#, true),
    ] {
        let query = Query::from_json(spec.as_bytes()).unwrap();
        cases.push((oracle(&recording, &query).await, query, is_on_demand));
    }
    for is_linked in [false, true] {
        if is_linked {
            site.ok(&format!("link {id} --policy data"), "").await;
        }
        for (expected, query, is_on_demand) in &cases {
            let id = site.through(0).submit(&id.to_string(), query).await.unwrap().id;
            // This reader may begin while the answer is still being written.
            assert_answer(&site.through(1), &id, expected).await;
            let answer = ended(&site.client, &id).await.answer.unwrap();
            assert_eq!((answer.on_demand, answer.sha256.is_none()), (*is_on_demand, *is_on_demand));
            match query.ends {
                true => assert!(site.ok(&format!("results {id}"), "").await == *expected),
                false => check_ranges(&site, &id, query.grain, expected).await,
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_linked_answer_with_too_much_text_is_on_demand() {
    let linked_answer_text = ByteSize::kb(200);
    let limits = Limits { linked_answer_text, link_after_queries: false, ..Limits::default() };
    let site = Site::with_limits(2, limits).await;
    let recording = site.generate(Guest::Routing, 30_000_000, 1).await.recording;
    let id = recording.id().to_string();
    let ask = async |spec: &str| {
        let query = Query::from_json(spec.as_bytes()).unwrap();
        let (expected, id) = (oracle(&recording, &query).await, site.client.submit(&id, &query));
        let id = id.await.unwrap().id;
        assert_answer(&site.through(1), &id, &expected).await;
        let answer = ended(&site.client, &id).await.answer.unwrap();
        assert_eq!(answer.sha256.is_none(), answer.on_demand);
        (expected.len() as u64 > linked_answer_text.as_u64(), answer.on_demand)
    };
    assert_eq!(ask("{}").await, (true, false));
    site.ok(&format!("link {id} --policy data"), "").await;
    assert_eq!(ask("{}").await, (true, true));
    // Its plan reads enough of the graph for a sample, which shows that the answer is small.
    assert_eq!(
        ask(r#"{"sources": [{"channels": [0, 4294967295]}], "sinks": [{"bytes": [0, 0]}]}"#).await,
        (false, false)
    );
}

async fn check_ranges(site: &Site, id: &str, grain: Grain, expected: &str) {
    let rows: Vec<&str> = expected.split_inclusive('\n').collect();
    let sink = |row: &str| row.split('\t').next().unwrap().parse::<u64>().unwrap();
    let (early, late) = (sink(rows[rows.len() / 3]), sink(rows[rows.len() / 2]));
    let bounds = [(early, late), (early - 1, early), (late, early), (u64::MAX, u64::MAX)];
    for (after, through) in bounds {
        let wanted = rows.iter().filter(|row| after < sink(row) && sink(row) <= through);
        let text = site.ok(&format!("results {id} --after {after} --through {through}"), "").await;
        assert!(text == wanted.copied().collect::<String>(), "{grain:?}, {after} to {through}");
    }
    let folder = tempfile::tempdir().unwrap();
    let command = format!("expand {id} --ranges 5 --json --out {}", folder.path().display());
    let report: Value = serde_json::from_str(&site.ok(&command, "").await).unwrap();
    assert_eq!(report["rows"], rows.len().to_string());
    let read = |range: &Value| {
        let name = format!("part-{:05}.txt", range["number"].as_u64().unwrap());
        std::fs::read_to_string(folder.path().join(name)).unwrap()
    };
    assert!(report["ranges"].as_array().unwrap().iter().map(read).collect::<String>() == expected);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_answer_that_is_too_large_to_store_is_computed_for_each_reader() {
    let limits = Limits { answer_size: ByteSize::mb(8), queries_per_user: 1, ..Limits::default() };
    let cluster = block_in_place(|| TestCluster::light(3)).unwrap();
    let mut nodes = Vec::from_iter((0..3).map(|index| start_node(&cluster, index, &limits)));
    let site = Site::around(cluster, 3).await;
    let (recording, (query, expected)) = (site.record_shuffle(SHUFFLES).await, shuffle(SHUFFLES));
    let is_close = |answer: &AnswerSummary, percent: u64| {
        let bytes = expected.len() as u64;
        answer.on_demand && answer.bytes.0.abs_diff(bytes) * 100 <= bytes * percent
    };

    // Without a graph, the estimate rests on the first rows, whose numbers are shorter.
    let first = site.client.submit(&recording, &query).await.unwrap().id;
    let answer = ended(&site.client, &first).await.answer.unwrap();
    assert!(is_close(&answer, 20), "{answer:?}");
    let is_linked = async || {
        let graphs = site.client.graphs(recording.parse().unwrap()).await.unwrap().graphs;
        graphs.iter().any(|one| one.policy == Policy::Data.name() && one.stored_bytes.is_some())
    };
    eventually("a link follows the query", is_linked).await;
    let id = site.through(0).submit(&recording, &query).await.unwrap().id;
    let status = ended(&site.client, &id).await;
    assert_eq!(status.progress.unwrap().warmth, Warmth::Linked);
    assert!(is_close(status.answer.as_ref().unwrap(), 2), "{:?}", status.answer);
    assert!(site.ok(&format!("status {id}"), "").await.contains("computed as it is read"));
    let store = Gateways::connect(&site.cluster.node_settings(0).unwrap().store).unwrap();
    eventually("the parts that were begun are deleted", async || {
        let objects: Vec<_> = store.list(Some(&"answers".into())).try_collect().await.unwrap();
        objects.iter().all(|object| object.location.filename() == Some("trace"))
    })
    .await;

    a_read_takes_its_readers_share(&site, &recording, &id).await;

    // The coordinator is gone for good, and so is the node that began to serve the rows.
    let whole = SinkRange { after: None, through: Some(Big(u64::MAX)) };
    let (mut results, mut text) = (site.client.results_in(&id, whole), Vec::new());
    text.extend_from_slice(&next_rows(&mut results).await.unwrap());
    let serving = site.client.cluster().await.unwrap().served_by;
    for index in [0, serving["node-".len()..].parse().unwrap()] {
        nodes[index].start_kill().unwrap();
    }
    while let Some(rows) = next_rows(&mut results).await {
        text.extend_from_slice(&rows);
    }
    assert!(text == expected.as_bytes(), "{} bytes came, of {}", text.len(), expected.len());
    assert_answer(&site.client, &first, &expected).await;

    site.client.delete_recording(recording.parse().unwrap()).await.unwrap();
    assert_eq!(site.client.answer(&id).await.unwrap_err().code(), Some(ErrorCode::AnswerLost));
    assert_eq!(site.client.status(&id).await.unwrap().state, QueryState::Done);
}

async fn a_read_takes_its_readers_share(site: &Site, recording: &str, id: &str) {
    let secret = site.token_for("ann").await.secret;
    let (ann, elsewhere) = (site.through_as(1, &secret), site.through_as(2, &secret));
    let path = format!("/v1/queries/{id}/results?format=canonical");
    let (etcd, (small, expected)) = (connect_to_etcd(site).await, shuffle(1));
    let impatient = elsewhere.clone().with_retry_timeout(std::time::Duration::ZERO);
    let places = async || {
        let places = etcd.list("/contrail/running/ann/").await.unwrap();
        Vec::from_iter(places.iter().map(|place| place.key().to_vec()))
    };
    // A stall breaks a read's connection or ends its lease. The verdicts count only if the read has outlasted them.
    let keeps_others_out = async || {
        eventually("ann runs nothing", async || places().await.is_empty()).await;
        let opening = ann.exchange(|node| node.stream(&path), async |response| Ok(response));
        let mut unread = opening.await.unwrap();
        while unread.chunk().await.ok().flatten().is_some_and(|chunk| !chunk.contains(&b'\t')) {}
        let Some(place) = places().await.pop() else { return false };
        let query = elsewhere.submit(recording, &small).await;
        let read = impatient.answer(id).await.map(|text| text.len());
        if !places().await.contains(&place) || matches!(read, Err(Error::Unreachable(_))) {
            return false;
        }
        assert_eq!([code(query), code(read)], [ErrorCode::Busy; 2]);
        true
    };
    eventually("a read holds a place in its reader's share", keeps_others_out).await;

    // A client waits for room.
    let mut results = elsewhere.results_in(
        id,
        SinkRange { after: None, through: Some(Big(contrail_testkit::SHUFFLED_BYTES - 1)) },
    );
    let mut text = Vec::new();
    while let Some(rows) = next_rows(&mut results).await {
        text.extend(rows);
    }
    assert_eq!(text, expected.as_bytes());
}

/// `None` at the end.
async fn next_rows(results: &mut Results) -> Option<Vec<u8>> {
    loop {
        match within_limit("a piece", results.next()).await.unwrap() {
            Piece::Rows(rows) => return Some(rows.into()),
            Piece::Progress(_) => {}
            Piece::End(_) => return None,
        }
    }
}

/// A process, so that it can be killed, with limits of the test's choosing.
fn start_node(cluster: &TestCluster, index: u8, limits: &Limits) -> Child {
    let mut settings = cluster.node_settings(index).unwrap();
    settings.limits = limits.clone();
    let path = cluster.client_file().with_file_name(format!("own-node-{index}.toml"));
    contrail_settings::write(&path, &settings).unwrap();
    let mut command = Command::new(PROGRAM);
    command.args(["node", "--settings"]).arg(path).stderr(Stdio::null());
    die_with_this_thread(command.as_std_mut());
    command.kill_on_drop(true).spawn().unwrap()
}
