//! Work that a user causes without a query is charged too, and leaves room for what people wait for.

use std::ops::ControlFlow;

use contrail_api::{ClaimChoice, GraphState, LoadPage, NewUpload};
use contrail_client::{Client, Method};
use contrail_engine::Launcher;
use contrail_launcher::testing::TestCluster;
use contrail_machine::{Channel, Time};
use contrail_query::{Policy, Query, Range, Selector, Term};
use contrail_recording::{Listener, Message, Messages, Options, RecordingId, record_continuously};
use contrail_settings::{Limits, NodeSettings};
use contrail_testkit::echo_elf;
use contrail_workload::Guest;
use serde_json::Value;
use tokio::task::block_in_place;

use crate::harness::{NodeTask, Site, assert_answer, echo, ended, eventually};

/// One node whose executors never answer, so that a job lasts until it is stopped.
pub(crate) async fn site_that_ends_no_job(limits: Limits) -> Site {
    let cluster = block_in_place(|| TestCluster::light(1)).unwrap();
    let silent = Launcher::Thread(|channel| while channel.receive().is_some() {});
    NodeTask::with_executors(NodeSettings { limits, ..cluster.node_settings(0).unwrap() }, silent);
    Site::around(cluster, 1).await
}

pub(crate) async fn jobs(site: &Site) -> u32 {
    let page: LoadPage = site.client.json(|node| node.stream("/v1/cluster/load")).await.unwrap();
    page.nodes.iter().flat_map(|node| &node.load).map(|load| load.queries).sum()
}

pub(crate) async fn user(site: &Site, name: &str) -> Client {
    site.through_as(0, &site.token_for(name).await.secret)
}

#[tokio::test(flavor = "multi_thread")]
async fn following_a_run_takes_no_place_of_its_owner_and_ends_with_its_recording() {
    let limits = Limits { epoch_instructions: Some(5), queries_per_user: 1, ..Limits::default() };
    let site = site_that_ends_no_job(limits).await;
    let token = site.token_for("eve").await;
    let eve = site.through_as(0, &token.secret);
    let upload = NewUpload { name: "run".into(), ..NewUpload::default() };
    let store = eve.streamed_upload(&upload).await.unwrap().store.clone();
    let (saved, saves) = std::sync::mpsc::channel();
    let messages = (0..3).map(|time| {
        if time > 0 {
            saves.recv().unwrap();
        }
        Message { time: Time(time), channel: Channel(1), bytes: vec![1] }
    });
    // The guest takes so many instructions for a message.
    let (mut traffic, every) = (Messages::new(messages), Options::checkpoint_every(14));
    let go_on = &mut |_| ControlFlow::Continue(());
    let listener: Listener = Box::new(move |_| _ = saved.send(()));
    let record = || record_continuously(store, &echo_elf(8), &mut traffic, &every, go_on, listener);
    let run = block_in_place(record).unwrap().id().to_string();

    let places = async || site.client.cluster().await.unwrap().running_queries;
    eventually("the run is followed", async || jobs(&site).await == 1).await;
    assert_eq!(places().await, 0);
    eve.submit(&run, &Query::default()).await.unwrap();
    assert_eq!(places().await, 1);
    site.client.revoke_token(&token.token.id).await.unwrap();
    eventually("her query has ended", async || places().await == 0).await;
    let claim = site.client.recording(run.parse().unwrap()).await.unwrap().claim;
    let choice = ClaimChoice { claim: Some(claim), ..ClaimChoice::default() };
    site.client.delete_claim(run.parse().unwrap(), &choice).await.unwrap();
    eventually("following has ended", async || jobs(&site).await == 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn views_that_wait_for_a_replay_keep_no_other_view_out() {
    let site = site_that_ends_no_job(Limits::default()).await;
    let recording = site.record_echo(1).await;
    let view = async |client: Client, route: String| {
        client.json::<Value>(|node| node.bulk(Method::GET, &route)).await
    };
    let mut stuck = Vec::new();
    for name in ["eve", "eve", "bob", "cy"] {
        let route = format!("/v1/recordings/{recording}/crash");
        stuck.push(tokio::spawn(view(user(&site, name).await, route)));
        eventually("its replay has begun", async || jobs(&site).await == stuck.len() as u32).await;
    }
    view(user(&site, "ann").await, format!("/v1/recordings/{recording}/timeline")).await.unwrap();
    assert!(!stuck.iter().any(|view| view.is_finished()));
}

async fn has_link(client: &Client, id: RecordingId) -> bool {
    let graphs = client.graphs(id).await.unwrap().graphs;
    graphs.iter().any(|graph| graph.state != GraphState::Absent)
}

/// Ann may run one query, and the long link of the first recording takes her second share. The second recording is small.
async fn site_with_long_link() -> (Site, Client, RecordingId, String) {
    let site = Site::with_limits(1, Limits { queries_per_user: 1, ..Limits::default() }).await;
    let id = site.generate(Guest::Routing, 1_000_000_000, 1).await.recording.id();
    let (small, ann) = (site.record_echo(1).await, user(&site, "ann").await);
    let sinks = Selector { terms: vec![Term { events: Range::only(30), ..Term::EVERYTHING }] };
    let first = Query { sinks, policy: Policy::Index, ..Query::default() };
    ended(&ann, &ann.submit(&id.to_string(), &first).await.unwrap().id).await;
    eventually("a link follows", async || has_link(&ann, id).await).await;
    (site, ann, id, small)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_link_behind_a_query_does_not_make_its_users_next_query_busy() {
    let ((_site, ann, _, small), (query, expected)) = (site_with_long_link().await, echo(1));
    assert_answer(&ann, &ann.submit(&small, &query).await.unwrap().id, &expected).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_link_that_finds_no_room_behind_its_query_begins_once_there_is_some() {
    let ((_site, ann, long, small), (query, expected)) = (site_with_long_link().await, echo(1));
    assert_answer(&ann, &ann.submit(&small, &query).await.unwrap().id, &expected).await;
    let graphs = ann.graphs(long).await.unwrap().graphs;
    for link in graphs.iter().filter_map(|graph| graph.link.as_ref()) {
        ann.cancel(link).await.unwrap();
    }
    let small = small.parse().unwrap();
    eventually("the second link begins", async || has_link(&ann, small).await).await;
}
