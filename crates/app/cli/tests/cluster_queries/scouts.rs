//! First questions that scouts answer, on runs that are far shorter than those that are scouted unasked.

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

use crate::harness::{PROGRAM, Site, assert_answer, ended, eventually, within_limit};

const CHECKPOINTS: u64 = 32;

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

fn method(status: &QueryStatus) -> Option<&str> {
    status.progress.as_ref()?.method.as_deref()
}

async fn forget_summaries(site: &Site, nodes: u8) {
    for index in 0..nodes {
        site.through(index).empty_caches().await.unwrap();
    }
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
    const NODES: u8 = 3;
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
    let mut nodes = Vec::from_iter((0..NODES).map(start));
    let site = Site::around(cluster, NODES).await;
    // Its oldest record is moved in most intervals, so its scouts last for many rounds.
    let Generated { recording, incidents, .. } =
        generate(&site, Guest::Compactor, 500_000_000).await;
    let incident = incidents.iter().find(|incident| incident.name == "stale-record").unwrap();

    let (first, last) = (site.through(0), site.through(2));
    let ask = async || first.submit(&recording.id().to_string(), &incident.query).await.unwrap().id;
    let await_scouts = async {
        let mut id = ask().await;
        loop {
            let status = first.status(&id).await.unwrap();
            assert_eq!(status.error, None);
            if status.state == QueryState::Done {
                // This look came too late.
                forget_summaries(&site, NODES).await;
                id = ask().await;
            } else if matches!(method(&status), Some("scouts" | "race")) {
                return id;
            }
            sleep(Duration::from_millis(10)).await;
        }
    };
    let id = within_limit("the scouts are out", await_scouts).await;
    // node-0 coordinates, and most likely one of the two plans.
    for node in &mut nodes[..2] {
        node.kill().await.unwrap();
    }
    assert_answer(&last, &id, &canonical_text(&incident.answer)).await;
    assert_eq!(ended(&last, &id).await.state, QueryState::Done);
}
