//! Narrow queries whose summaries may take no room, and that therefore stream blocks.

use bytesize::ByteSize;
use contrail_api::{Progress, QueryState};
use contrail_launcher::testing::TestCluster;
use contrail_query::Query;
use contrail_workload::{Generated, Guest};
use tokio::{process::Child, task::block_in_place};

use crate::harness::{Site, assert_answer, ended, ended_or_at, eventually, oracle, spawn_node};
use crate::outages::until_a_fault_strikes;

const NODES: u8 = 3;

#[tokio::test(flavor = "multi_thread")]
async fn a_pass_over_blocks_outlives_a_worker_and_then_its_coordinator() {
    let cluster = block_in_place(|| TestCluster::light(NODES)).unwrap();
    let mut nodes = Vec::from_iter((0..NODES).map(|index| start_node(&cluster, index)));
    let site = Site::around(cluster, NODES).await;
    let Generated { recording, .. } = site.generate(Guest::Walker, 300_000_000, 1).await;
    let last = recording.facts().outputs - 1;
    let backward =
        format!(r#""sources": [{{"events": [0, 9]}}], "sinks": [{{"events": [{last}, {last}]}}]"#);
    let forward = r#""sources": [{"events": [3, 3]}]"#.to_owned();

    for ends in [backward, forward] {
        let json = format!(r#"{{{ends}, "policy": "index", "grain": "event"}}"#);
        let query = Query::from_json(json.as_bytes()).unwrap();
        let expected = oracle(&recording, &query).await;
        assert!(!expected.is_empty());
        let (first, recording) = (site.through(0), recording.id().to_string());
        until_a_fault_strikes(async |trial| {
            let submitted = match trial {
                0 => first.submit(&recording, &query).await,
                _ => first.submit_cold(&recording, &query).await,
            };
            outlives_two_kills(&site, &mut nodes, &submitted.unwrap().id, &expected).await
        })
        .await;
    }
    // A stall can cost a coordinator its lease, and so add an attempt. The loss of a worker must not.
    let log = site.log();
    assert_eq!(log.lines().find(|line| line.contains("the attempt failed")), None);
}

fn start_node(cluster: &TestCluster, index: u8) -> Child {
    let mut settings = cluster.node_settings(index).unwrap();
    settings.limits.summaries_per_query = Some(ByteSize::kb(1));
    settings.limits.epoch_instructions = Some(4_000_000);
    spawn_node(cluster, &settings)
}

/// Checks the answer. False if the query has ended before its coordinator was killed.
async fn outlives_two_kills(site: &Site, nodes: &mut [Child], id: &str, expected: &str) -> bool {
    // The status is asked of node-0, so that is never the worker to be killed.
    let (first, mut alive, mut killed) = (site.through(0), vec![1, 2, 0], Vec::new());
    for (kills_coordinator, tenths) in [(false, 1), (true, 3)] {
        let status = ended_or_at(&first, id, |progress| tenths_swept(progress) >= tenths).await;
        if status.state == QueryState::Running {
            let is_victim =
                |index: &u8| (status.coordinator == format!("node-{index}")) == kills_coordinator;
            let victim = alive.remove(alive.iter().position(is_victim).unwrap());
            nodes[usize::from(victim)].kill().await.unwrap();
            killed.push(victim);
        }
    }
    let survivor = site.through(alive[0]);
    assert_answer(&survivor, id, expected).await;
    let status = ended(&survivor, id).await;
    assert_eq!(status.state, QueryState::Done);
    assert_eq!(status.progress.unwrap().method.as_deref(), Some("blocks"));

    for index in killed {
        nodes[usize::from(index)] = start_node(&site.cluster, index);
    }
    let are_all_back = async || first.cluster().await.is_ok_and(|it| it.nodes.len() == nodes.len());
    eventually("all are members", are_all_back).await;
    alive.len() == 1 && status.coordinator == format!("node-{}", alive[0]) && status.attempts > 1
}

fn tenths_swept(progress: &Progress) -> u32 {
    let crossed = progress.backward_epochs.or(progress.forward_epochs);
    let swept = crossed.filter(|_| progress.method.as_deref() == Some("blocks"));
    10 * swept.unwrap_or(0) / progress.epochs.max(1)
}
