//! Answers about fresh lengths that have since been dropped.

use bytesize::ByteSize;
use contrail_api::{Across, Direction, ErrorCode, QueryState};
use contrail_launcher::testing::TestCluster;
use contrail_query::Query;
use contrail_settings::{Limits, NodeSettings};
use rustix::process::Signal;
use serde_json::json;
use tokio::process::Command;
use tokio::task::block_in_place;

use crate::always_on::Recorder;
use crate::api::{code, get};
use crate::harness::{NodeTask, PROGRAM, Site, assert_answer, echo, ended, eventually};
use crate::retention::{has_expired, newest_length};
use crate::shares::user;

const EARLY_MESSAGES: u64 = 3;
/// The sinks of each reach beyond the early length.
const QUESTIONS: [&str; 6] = [
    r#"{}"#,
    r#"{"grain": "event", "sinks": [{"events": [1, 1000]}, {"events": [4, 5]}]}"#,
    r#"{"sources": [{"time": [1000000000000000000, 9000000000000000000]}]}"#,
    r#"{"sinks": [{"events": [4, 1000]}]}"#,
    r#"{"state": {"at": 1000000000, "memory": [[0, 4294967295]]}}"#,
    r#"{"branches": [0, 1000000], "policy": "index"}"#,
];

#[tokio::test(flavor = "multi_thread")]
async fn every_kind_of_answer_is_computed_again_on_a_later_length() {
    let cluster = block_in_place(|| TestCluster::light(1)).unwrap();
    let mut settings = cluster.node_settings(0).unwrap();
    // The short time makes the cleaner's rounds short.
    settings.limits = Limits {
        abandoned_upload_seconds: 8,
        link_after_queries: false,
        link_as_recorded: Vec::new(),
        ..Limits::default()
    };
    let mut storing_nothing: NodeSettings = settings.clone();
    storing_nothing.limits.answer_size = ByteSize::b(1);
    let mut node = NodeTask::start(storing_nothing);
    let (site, folder) = (Site::around(cluster, 1).await, tempfile::tempdir().unwrap());
    let (ann, options) = (user(&site, "ann").await, "--upload live --checkpoint-every 3600s");
    let mut recorder =
        Recorder::start_as(Command::new(PROGRAM), &site, folder.path(), options).await;
    recorder.talk(EARLY_MESSAGES).await;
    recorder.is_saved(&site, "live").await;
    let length = newest_length(&site, "live").await;
    let ask = async |query: &Query| {
        let status = ended(&ann, &ann.submit(&length.id, query).await.unwrap().id).await;
        assert_eq!(status.state, QueryState::Done, "{:?}", status.error);
        status
    };
    let on_demand = ask(&Query::default()).await;
    assert!(on_demand.answer.unwrap().on_demand);

    node.stop().await;
    node = NodeTask::start(settings.clone());
    let text_of = async |id: &str| site.ok(&format!("results {id} --format canonical"), "").await;
    let mut answers = Vec::new();
    for question in QUESTIONS {
        let id = ask(&Query::from_json(question.as_bytes()).unwrap()).await.id;
        answers.push((text_of(&id).await, id));
    }
    let across = Across::new(Direction::Sinks);
    let flow = ann.submit_across(&length.id, &Query::default(), across, true).await.unwrap().id;
    let legs = json!(ann.flow(&flow).await.unwrap());
    assert_eq!(ended(&ann, &flow).await.state, QueryState::Done);

    recorder.talk(5).await;
    assert_eq!(recorder.end_with(Signal::INT).await, Some(0));
    // The length is marked as one that nobody has asked about, as if 512 others had been since.
    let mark = format!("/contrail/catalog/fresh/{}/{}", length.claim, length.id);
    let is_dropped = async || {
        let lengths = site.ok("recordings --json", "").await;
        assert!(!lengths.contains(&length.id), "the run has not grown");
        site.etcd_get(&format!("/contrail/catalog/lengths/{}/{}", length.id, length.claim))
            .await
            .is_none()
    };
    site.etcd_put(&mark, "").await;
    eventually("the length is dropped", is_dropped).await;
    assert!(has_expired(&site, &length.id).await);
    node.stop().await;
    let stored = Vec::from_iter(answers.iter().map(|(_, id)| id).chain([&flow]));
    // So small an answer lies wholly in its index.
    for id in &stored {
        site.etcd_put(&format!("/contrail/answers/{id}"), "damaged").await;
    }
    let _node = NodeTask::start(settings);

    assert_answer(&ann, &on_demand.id, &echo(EARLY_MESSAGES).1).await;
    get(&ann, &format!("/v1/queries/{}/ranges?count=2", on_demand.id)).await.unwrap();
    for (text, id) in &answers {
        assert_answer(&ann, id, text).await;
    }
    assert_eq!(json!(ann.flow(&flow).await.unwrap()), legs);
    for id in stored {
        let is_repaired = async || ann.status(id).await.unwrap().attempts > 1;
        eventually("it was computed again", is_repaired).await;
    }

    site.ok("recordings delete live", "").await;
    let ranges = get(&ann, &format!("/v1/queries/{}/ranges?count=2", on_demand.id)).await;
    assert_eq!(code(ranges), ErrorCode::AnswerLost);
}
