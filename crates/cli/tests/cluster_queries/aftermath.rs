//! What is left of a query once it has ended.

use contrail_api::ErrorCode;
use contrail_settings::Limits;
use contrail_store::Gateways;
use object_store::ObjectStoreExt;
use serde_json::Value;

use crate::api::code;
use crate::harness::{Site, assert_answer, echo, ended, eventually, within_limit};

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
    let store = Gateways::connect(&site.cluster.node_settings(0).unwrap().store).unwrap();
    store.delete(&format!("answers/{id}/000001").into()).await.unwrap();
    let answer = within_limit("the error", site.through(1).answer(id)).await;
    assert_eq!(code(answer.map(|text| text.len())), ErrorCode::AnswerLost);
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
