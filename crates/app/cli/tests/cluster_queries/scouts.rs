//! First questions that scouts or hubs answer, on runs that are far shorter than those that get them unasked.

use std::{ops::ControlFlow, sync::Arc, time::Duration};

use contrail_api::{QueryState, QueryStatus};
use contrail_client::Client;
use contrail_launcher::testing::TestCluster;
use contrail_machine::InstructionCount;
use contrail_query::{Policy, Query, canonical_text};
use contrail_recording::Options;
use contrail_settings::Limits;
use contrail_workload::{Generated, Guest, Incident, Workload};
use object_store::memory::InMemory;
use tokio::{process::Child, task::block_in_place, time::sleep};

use crate::harness::{PROGRAM, Site, assert_answer, ended, eventually, oracle, within_limit};

const CHECKPOINTS: u64 = 32;
const NODES: u8 = 3;

fn scouting() -> Limits {
    Limits { scout_from_instructions: 0, ..Limits::default() }
}

/// With a checkpoint and a write map as often as a long run has them, for its length.
async fn generate(site: &Site, guest: Guest, instructions: u64) -> Generated {
    let every = instructions / CHECKPOINTS;
    let options =
        Options { map_instructions: every.try_into().ok(), ..Options::checkpoint_every(every) };
    let (store, go_on) = (Arc::new(InMemory::new()), &mut |_| ControlFlow::Continue(()));
    let workload = Workload::new(guest, InstructionCount(instructions), 1).unwrap();
    let generated = block_in_place(|| workload.record(store.clone(), &options, None, go_on));
    site.upload(&*store).await;
    generated.unwrap()
}

/// They scout and try hubs, however short the run.
async fn nodes_as_processes() -> (Site, Vec<Child>, tempfile::TempDir) {
    let cluster = block_in_place(|| TestCluster::light(NODES)).unwrap();
    let folder = tempfile::tempdir().unwrap();
    let start = |index: u8| -> Child {
        let mut settings = cluster.node_settings(index).unwrap();
        settings.limits = Limits { link_after_queries: false, ..scouting() };
        let file = folder.path().join(format!("node-{index}.toml"));
        contrail_settings::write(&file, &settings).unwrap();
        let mut command = tokio::process::Command::new(PROGRAM);
        command.args(["node", "--settings"]).arg(file).kill_on_drop(true).spawn().unwrap()
    };
    let nodes = Vec::from_iter((0..NODES).map(start));
    (Site::around(cluster, NODES).await, nodes, folder)
}

fn method(status: &QueryStatus) -> Option<&str> {
    status.progress.as_ref()?.method.as_deref()
}

async fn forget_summaries(site: &Site, nodes: u8) {
    for index in 0..nodes {
        site.through(index).empty_caches().await.unwrap();
    }
}

/// Asks through the first node until the query is seen to run in this way.
async fn caught_running(
    site: &Site,
    recording: &str,
    query: &Query,
    is_wanted: impl Fn(&QueryStatus) -> bool,
) -> String {
    let first = site.through(0);
    let ask = async || first.submit(recording, query).await.unwrap().id;
    let watch = async {
        let mut id = ask().await;
        loop {
            let status = first.status(&id).await.unwrap();
            assert_eq!(status.error, None);
            if status.state == QueryState::Done {
                // This look came too late.
                forget_summaries(site, NODES).await;
                id = ask().await;
            } else if is_wanted(&status) {
                return id;
            }
            sleep(Duration::from_millis(10)).await;
        }
    };
    within_limit("the query runs by its method", watch).await
}

async fn answered(client: &Client, recording: &str, incident: &Incident) -> QueryStatus {
    let id = client.submit(recording, &incident.query).await.unwrap().id;
    assert_answer(client, &id, &canonical_text(&incident.answer)).await;
    ended(client, &id).await
}

#[tokio::test(flavor = "multi_thread")]
async fn planted_incidents_are_found_by_scouts_and_a_wide_query_says_why_it_has_none() {
    let site = Site::with_limits(2, Limits { link_after_queries: false, ..scouting() }).await;
    let Generated { recording, incidents, .. } = generate(&site, Guest::Routing, 200_000_000).await;
    let id = recording.id().to_string();
    // Scouts that have waited for seconds are raced by summaries, which then answer the later questions too.
    let is_any_scouted = async || {
        forget_summaries(&site, 2).await;
        let (mut scouted, mut was_delayed) = (0, false);
        for incident in &incidents {
            let status = answered(&site.client, &id, incident).await;
            scouted += usize::from(method(&status) == Some("scouts"));
            let reason = status.progress.and_then(|progress| progress.method_reason);
            was_delayed |= status.attempts > 1
                || reason.as_deref() == Some("they were quicker than the scouts");
        }
        assert!(scouted > 0 || was_delayed, "none of {} incidents", incidents.len());
        scouted > 0
    };
    eventually("scouts find an incident", is_any_scouted).await;

    let wide = Query { policy: Policy::Copy, ..Query::default() };
    let query = site.client.submit(&id, &wide).await.unwrap().id;
    let progress = ended(&site.client, &query).await.progress.unwrap();
    assert_eq!(progress.method.as_deref(), Some("summaries"));
    assert_eq!(progress.method_reason.as_deref(), Some("the query is wide"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_query_that_scouts_outlives_the_loss_of_any_node() {
    let (site, mut nodes, _folder) = nodes_as_processes().await;
    // Its oldest record is moved in most intervals, so its scouts last for many rounds.
    let Generated { recording, incidents, .. } =
        generate(&site, Guest::Compactor, 500_000_000).await;
    let incident = incidents.iter().find(|incident| incident.name == "stale-record").unwrap();

    let last = site.through(2);
    let has_scouts = |status: &QueryStatus| matches!(method(status), Some("scouts" | "race"));
    let id = caught_running(&site, &recording.id().to_string(), &incident.query, has_scouts).await;
    // node-0 coordinates, and most likely one of the two plans.
    for node in &mut nodes[..2] {
        node.kill().await.unwrap();
    }
    assert_answer(&last, &id, &canonical_text(&incident.answer)).await;
    assert_eq!(ended(&last, &id).await.state, QueryState::Done);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_query_with_hubs_outlives_the_loss_of_any_node() {
    let (site, mut nodes, _folder) = nodes_as_processes().await;
    let Generated { recording, .. } = generate(&site, Guest::Sqlite, 400_000_000).await;
    let first_source = recording.facts().inputs / 8;
    let query = format!(
        r#"{{"sources": [{{"events": [{first_source}, {}]}}], "policy": "index", "grain": "event"}}"#,
        first_source + 7
    );
    let query = Query::from_json(query.as_bytes()).unwrap();
    let expected = oracle(&recording, &query).await;
    let has_hub = |status: &QueryStatus| {
        let reason = status.progress.as_ref().and_then(|it| it.method_reason.as_deref());
        reason == Some("the flow is dense, and has a hub")
    };

    let last = site.through(2);
    let id = caught_running(&site, &recording.id().to_string(), &query, has_hub).await;
    for node in &mut nodes[..2] {
        node.kill().await.unwrap();
    }
    assert_answer(&last, &id, &expected).await;
    assert_eq!(ended(&last, &id).await.state, QueryState::Done);
}
