//! Linked graphs: how they come to be, who reads them, and when they go.

use contrail_api::{GraphState, Warmth};
use contrail_graph::{InMemory, Objects, Root};
use contrail_query::{Grain, Policy, Query, canonical_text};
use contrail_recording::RecordingId;
use contrail_settings::Limits;
use contrail_store::Gateways;
use contrail_workload::{Generated, Guest};
use futures::TryStreamExt;
use object_store::{ObjectMeta, ObjectStore, ObjectStoreExt};
use serde_json::Value;

use crate::harness::{Site, ended, eventually, oracle};

const NODES: u8 = 3;
const INSTRUCTIONS: u64 = 20_000_000;

/// How a query was answered.
struct Method {
    is_linked: bool,
    coordinator: String,
    attempts: u32,
    /// The names of those in its trace.
    tasks: Vec<String>,
}

impl Method {
    /// A successor may read the graph that was linked behind the first attempt.
    #[track_caller]
    fn assert_no_graph_at_first(&self) {
        assert!(!self.is_linked || self.attempts > 1, "the first attempt has read a graph");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn graphs_are_made_read_mended_and_removed() {
    let limits = Limits {
        link_on_upload: vec![Policy::Copy],
        // The cleaner, which removes what is written after a deletion, then has frequent rounds.
        abandoned_upload_seconds: 60,
        ..Limits::default()
    };
    let site = Site::with_limits(NODES, limits).await;
    let Generated { recording, incidents } = site.generate(Guest::Routing, INSTRUCTIONS, 1).await;
    let id = recording.id();
    let wide = Query { grain: Grain::Event, ..Query::default() };
    let wide_answer = oracle(&recording, &wide).await;

    // On upload.
    await_graph(&site, id, Policy::Copy).await;
    assert_eq!(linked_policies(&site, id).await, ["copy"]);

    // On request.
    let said = site.ok(&format!("link {id} --policy data"), "").await;
    assert!(said.starts_with("data: linked, in "), "{said}");
    assert_eq!(linked_policies(&site, id).await, ["copy", "data"]);
    assert!(site.ok(&format!("info {id}"), "").await.contains(said.trim()));
    let narrow = incidents.iter().filter(|incident| incident.query.policy == Policy::Data);
    let narrow = narrow.map(|incident| (&incident.query, canonical_text(&incident.answer)));
    for (query, expected) in narrow.take(2).chain([(&wide, wide_answer.clone())]) {
        let are_apart = async || {
            let linked = ask(&site, id, query, "", &expected).await;
            let cold = ask(&site, id, query, " --cold", &expected).await;
            assert!(!cold.is_linked);
            let are_apart = linked.tasks.iter().all(|task| !cold.tasks.contains(task));
            (linked.is_linked && are_apart, linked.coordinator)
        };
        site.holds_but_for_an_outage("the graph spares all tasks of a cold query", are_apart).await;
    }

    // Behind a query.
    let table = Query { policy: Policy::Table, ..wide.clone() };
    let table_answer = oracle(&recording, &table).await;
    ask(&site, id, &table, "", &table_answer).await.assert_no_graph_at_first();
    await_graph(&site, id, Policy::Table).await;
    let is_linked = async || {
        let method = ask(&site, id, &table, "", &table_answer).await;
        (method.is_linked, method.coordinator)
    };
    site.holds_but_for_an_outage("the new graph answers", is_linked).await;

    let store = Gateways::connect(&site.cluster.node_settings(0).unwrap().store).unwrap();
    a_damaged_graph_costs_only_time(&site, &store, id, &wide, &wide_answer).await;
    a_node_keeps_filters_of_words(&site, &store, id).await;
    graphs_go_with_their_recording(&site, &store, id).await;
}

async fn a_node_keeps_filters_of_words(site: &Site, store: &Gateways, id: RecordingId) {
    let found = async |search| site.ok(&format!("events {id} --limit 250 {search}"), "").await;
    let expected = found(r"--matches \bETA\b").await;
    assert!(expected.ends_with("lists them\n"), "it must take several pages");
    assert_eq!(found("--contains ETA --whole-word").await, expected);
    assert!(!objects_under(store, &format!("derived/{id}/words")).await.is_empty());
    assert_eq!(found("--contains ETA --whole-word").await, expected);
    assert_eq!(found("--outputs --contains ET --whole-word").await, "No event fits.\n");
}

async fn a_damaged_graph_costs_only_time(
    site: &Site,
    store: &Gateways,
    id: RecordingId,
    query: &Query,
    expected: &str,
) {
    for is_deleted in [false, true] {
        let largest = largest_segment(store, id).await;
        match is_deleted {
            true => store.delete(&largest.location).await.unwrap(),
            false => {
                let zeros = vec![0; largest.size as usize];
                store.put(&largest.location, zeros.into()).await.unwrap();
            }
        }
        for node in 0..NODES {
            site.through(node).empty_caches().await.unwrap();
        }
        ask(site, id, query, "", expected).await.assert_no_graph_at_first();
        let is_mended = async || ask(site, id, query, "", expected).await.is_linked;
        eventually("the graph is made again", is_mended).await;
    }
}

/// Of the graph under `data`. A wide query reads every segment, but none of the index.
async fn largest_segment(store: &Gateways, id: RecordingId) -> ObjectMeta {
    let (folder, copy) = (format!("derived/{id}/graphs/data"), InMemory::default());
    let read = async |name: &str| {
        let object = store.get(&format!("{folder}/{name}").into()).await.unwrap();
        object.bytes().await.unwrap()
    };
    let state: Value = serde_json::from_slice(&read("state").await).unwrap();
    let name = state["linked"]["manifest"].as_str().unwrap();
    let entry = &Root::decode(name, &read(name).await).unwrap().volumes[0];
    copy.put(&entry.name, read(&entry.name).await.into()).unwrap();
    let segments = Vec::from_iter(entry.load(&copy).unwrap().segment_objects());
    let is_segment =
        |it: &ObjectMeta| segments.iter().any(|name| it.location.as_ref().ends_with(name));
    let objects = objects_under(store, &folder).await.into_iter();
    objects.filter(is_segment).max_by_key(|object| object.size).unwrap()
}

/// One graph is still being written.
async fn graphs_go_with_their_recording(site: &Site, store: &Gateways, id: RecordingId) {
    let folder = format!("derived/{id}");
    assert!(!objects_under(store, &folder).await.is_empty());
    site.client.link(id, Policy::Index).await.unwrap();
    let is_deleted = async || site.client.delete_recording(id).await.is_ok();
    eventually("the recording can be deleted", is_deleted).await;
    eventually("its graphs are gone", async || objects_under(store, &folder).await.is_empty())
        .await;
    assert_eq!(site.run(&format!("link {id} --policy data"), "").await.status.code(), Some(2));
}

/// Checks the answer.
async fn ask(site: &Site, id: RecordingId, query: &Query, options: &str, expected: &str) -> Method {
    let query = site.ok(&format!("submit {id} --spec -{options}"), &query.to_json()).await;
    let query = query.trim();
    let answer = site.ok(&format!("results {query} --format canonical"), "").await;
    assert!(answer == expected, "{} bytes came, of {}", answer.len(), expected.len());
    let status = ended(&site.client, query).await;
    let is_linked = status.progress.unwrap().warmth == Warmth::Linked;
    let tasks = async || {
        let trace = site.ok(&format!("trace {query}"), "").await;
        let trace: Value = serde_json::from_str(&trace).unwrap();
        let slices = trace["traceEvents"].as_array().unwrap().iter().filter(|one| one["ph"] == "X");
        slices.map(|slice| slice["name"].to_string()).collect::<Vec<_>>()
    };
    eventually("the trace shows tasks", async || !tasks().await.is_empty()).await;
    Method {
        is_linked,
        attempts: status.attempts,
        coordinator: status.coordinator,
        tasks: tasks().await,
    }
}

async fn await_graph(site: &Site, id: RecordingId, policy: Policy) {
    let is_linked = async || {
        let graphs = site.client.graphs(id).await.unwrap().graphs;
        graphs.iter().any(|one| one.policy == policy.name() && one.state == GraphState::Linked)
    };
    eventually("the recording is linked", is_linked).await;
}

async fn linked_policies(site: &Site, id: RecordingId) -> Vec<String> {
    let info: Value =
        serde_json::from_str(&site.ok(&format!("info {id} --json"), "").await).unwrap();
    let linked = info["graphs"].as_array().unwrap().iter().filter(|one| one["state"] == "linked");
    linked.map(|graph| graph["policy"].as_str().unwrap().to_owned()).collect()
}

async fn objects_under(store: &Gateways, folder: &str) -> Vec<ObjectMeta> {
    store.list(Some(&folder.into())).try_collect().await.unwrap()
}
