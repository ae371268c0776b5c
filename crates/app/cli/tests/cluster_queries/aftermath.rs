//! What is left of a query once it has ended.

use std::time::Duration;

use contrail_api::{ErrorCode, QueryState};
use contrail_client::Client;
use contrail_launcher::testing::TestCluster;
use contrail_settings::Limits;
use contrail_store::Gateways;
use futures::TryStreamExt;
use object_store::{ObjectStore, ObjectStoreExt};
use serde_json::Value;

use crate::api::code;
use crate::harness::{
    GATEWAYS, Site, assert_answer, echo, ended, eventually, final_parts_in, within_limit,
};

#[tokio::test(flavor = "multi_thread")]
async fn an_ended_query_leaves_a_log_and_an_answer() {
    let site = Site::start(2).await;
    let (recording, (query, expected)) = (site.record_echo(700).await, echo(700));
    let id = site.through(0).submit(&recording, &query).await.unwrap().id;
    ended(&site.client, &id).await;
    the_log_names_the_query(&site, &id);

    site.client.delete_recording(recording.parse().unwrap()).await.unwrap();
    an_answer_outlives_its_recording_until_it_is_lost_too(&site, &id, &expected).await;
}

fn the_log_names_the_query(site: &Site, id: &str) {
    let log = std::fs::read_to_string(site.cluster.status("node-0").unwrap().log).unwrap();
    let mut lines = log.lines().filter(|line| line.contains(id)).peekable();
    assert!(lines.peek().is_some(), "{log}");
    for line in lines {
        let entry: Value = serde_json::from_str(line).unwrap();
        assert!(entry["query"] == id || entry["span"]["query"] == id, "{line}");
    }
}

async fn an_answer_outlives_its_recording_until_it_is_lost_too(
    site: &Site,
    id: &str,
    expected: &str,
) {
    assert_answer(&site.through(1), id, expected).await;
    lose_answer(site, &site.through(1), id, expected).await;
}

/// Deletes the first part of an answer that cannot be computed again, and sees that a reader at node-1
/// is told so. If that node has taken the query over, it has the answer in memory for a while.
pub(crate) async fn lose_answer(site: &Site, reader: &Client, id: &str, expected: &str) {
    let store = Gateways::connect(&site.cluster.node_settings(0).unwrap().store).unwrap();
    store.delete(&final_parts_in(&store, id).await[0]).await.unwrap();
    if site.client.status(id).await.unwrap().coordinator == "node-1" {
        let is_forgotten = async || !reader.answer(id).await.is_ok_and(|text| text == expected);
        eventually("the coordinator forgets the answer", is_forgotten).await;
    }
    let answer = within_limit("the error", reader.answer(id)).await;
    assert_eq!(code(answer.map(|text| text.len())), ErrorCode::AnswerLost);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_committed_answer_that_cannot_be_computed_again_is_lost_and_not_failed() {
    let (site, gate) = Site::with_gate(1).await;
    let (recording, (query, expected)) = (site.record_echo(100).await, echo(100));
    ended(&site.client, &site.client.submit(&recording, &query).await.unwrap().id).await;
    gate.hold("answers");
    let id = site.client.submit(&recording, &query).await.unwrap().id;
    assert_answer(&site.client, &id, &expected).await;
    site.on(&["node-0"], TestCluster::kill);
    gate.release();

    damage_chunks(&site).await;
    site.on(&["node-0"], TestCluster::start);
    let answer = within_limit("the error", site.client.answer(&id)).await;
    assert_eq!(code(answer.map(|text| text.len())), ErrorCode::AnswerLost);
    assert_eq!(site.client.status(&id).await.unwrap().state, QueryState::Done);
}

async fn damage_chunks(site: &Site) {
    let settings = site.cluster.node_settings(0).unwrap();
    std::fs::remove_dir_all(settings.data.join("chunks")).unwrap();
    let store = Gateways::connect(&settings.store).unwrap();
    for object in store.list(None).try_collect::<Vec<_>>().await.unwrap() {
        if object.location.as_ref().contains("/chunks/") {
            store.put(&object.location, "damage".into()).await.unwrap();
        }
    }
}

/// Node N knows only gateway N, so that node-1 can delete while node-0's readers wait for the
/// store. Node-1 has another edition too, so that it takes no part in their work.
#[tokio::test(flavor = "multi_thread")]
async fn a_recording_that_is_deleted_under_a_reader_is_not_called_damaged() {
    let site = Site::with_settings(2, |settings| {
        settings.store.endpoints.truncate(1);
        settings.limits.generation = (settings.name == "node-1").into();
    })
    .await;
    let (client, recording) = (site.through(0), site.record_echo(100).await);
    let get = async |route: &str| {
        let path = format!("/v1/recordings/{recording}/{route}");
        client.json::<Value>(|node| node.stream(&path)).await
    };
    get("timeline").await.unwrap();
    // Damage stands in for the chunks' removal, which would race with the readers.
    damage_chunks(&site).await;
    site.on(&["gateway-0"], TestCluster::pause);
    let deletion = async {
        tokio::time::sleep(Duration::from_millis(500)).await;
        site.through(1).delete_recording(recording.parse().unwrap()).await.unwrap();
        site.on(&["gateway-0"], TestCluster::resume);
    };
    let explanation = get("explanation?input_position=5&output_position=5");
    let (explanation, search, ()) = tokio::join!(explanation, get("events?contains=00"), deletion);
    assert_eq!([code(explanation), code(search)], [ErrorCode::UnknownRecording; 2]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_has_lost_the_store_sends_away_the_reader_of_a_stored_answer() {
    let (site, gate) = Site::with_gate(2).await;
    let (recording, (query, expected)) = (site.record_echo(100).await, echo(100));
    let id = site.through(0).submit(&recording, &query).await.unwrap().id;
    let reader = site.through_other_than(&ended(&site.client, &id).await.coordinator);
    gate.hold("answers");
    let path = format!("/v1/queries/{id}/results");
    // A node without the store begins no stream.
    let lose_store = |response: reqwest::Response| {
        site.on(GATEWAYS, TestCluster::pause);
        gate.release();
        response.text()
    };
    let stream = reader.exchange(|node| node.stream(&path), lose_store);
    let stream = within_limit("the stream's end", stream).await.unwrap();
    assert!(stream.contains("this node has lost the store"), "{stream}");
    site.on(GATEWAYS, TestCluster::resume);
    assert_answer(&reader, &id, &expected).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn only_the_newest_queries_are_kept() {
    let site = Site::with_limits(1, Limits { queries_kept: 2, ..Limits::default() }).await;
    let (recording, (query, expected)) = (site.record_echo(1).await, echo(1));
    let mut ids = Vec::new();
    for _ in 0..3 {
        let id = site.client.submit(&recording, &query).await.unwrap().id;
        ids.push(ended(&site.client, &id).await.id);
    }
    eventually("the oldest goes", async || site.client.status(&ids[0]).await.is_err()).await;
    assert_eq!(code(site.client.status(&ids[0]).await), ErrorCode::UnknownQuery);
    for id in &ids[1..] {
        assert_answer(&site.client, id, &expected).await;
    }
}
