//! A node that stops making progress is started again, and what stopped it does not stop the rest.

use std::sync::Mutex;
use std::sync::mpsc::{Sender, channel};
use std::time::Duration;

use contrail_api::QueryState;
use contrail_client::{Error, Method, Node};
use contrail_launcher::State;
use contrail_launcher::testing::TestCluster;
use contrail_peers::PeerId;
use serde_json::{Value, json};

use crate::harness::{Site, assert_answer, echo, ended, eventually};

const NODES: [&str; 3] = ["node-0", "node-1", "node-2"];

#[tokio::test(flavor = "multi_thread")]
async fn a_stalled_node_is_replaced_and_its_cause_spares_the_others() {
    let site = Site::start(3).await;
    let recording = site.record_echo(1).await;
    a_request_that_silences_two_nodes_goes_to_no_third(&site).await;
    a_query_that_has_lost_two_coordinators_waits_for_either(&site, &recording).await;
    let is_runtime = |thread: &str| thread.starts_with("tokio");
    let is_engine =
        |thread: &str| !thread.starts_with("tokio") && !["contrail", "watchdog"].contains(&thread);
    tokio::join!(
        a_stalled_node_shows_and_is_started_again(&site, &recording, 1, is_runtime),
        a_stalled_node_shows_and_is_started_again(&site, &recording, 2, is_engine),
    );
}

async fn a_request_that_silences_two_nodes_goes_to_no_third(site: &Site) {
    let paused = Mutex::new(Vec::new());
    let poison = |node: &Node| {
        let url = node.request(Method::GET, "").build().unwrap().url().to_string();
        let index = (0..3).find(|&index| url.starts_with(&site.settings_for(index).nodes[0]));
        let name = NODES[usize::from(index.unwrap())];
        site.cluster.pause(name).unwrap();
        paused.lock().unwrap().push(name);
        node.request(Method::GET, "/v1/cluster")
    };
    let client = site.client.clone().with_retry_timeout(Duration::from_secs(8));
    let outcome = client.json::<Value>(poison).await;
    let paused = paused.into_inner().unwrap();
    site.on(&paused, TestCluster::resume);
    assert!(paused.len() <= 2, "{paused:?}");
    assert!(matches!(outcome, Err(Error::Unreachable(_))), "{outcome:?}");
}

/// The queries are written into etcd as orphans, with their coordinators lost already.
async fn a_query_that_has_lost_two_coordinators_waits_for_either(site: &Site, recording: &str) {
    site.on(&NODES[1..], TestCluster::kill);
    let (client, (query, expected)) = (site.through(0), echo(1));
    let model = ended(&client, &client.submit(recording, &query).await.unwrap().id).await;
    let orphan = |id: &str, lost: &[&str]| {
        let saved = site.cluster.etcd_get(&format!("/contrail/queries/{}", model.id));
        let mut record: Value = serde_json::from_str(&saved.unwrap().unwrap()).unwrap();
        record["ending"] = Value::Null;
        record["failures"]["lost"] = lost.iter().map(|name| json!(PeerId::fresh(name))).collect();
        site.cluster.etcd_put(&format!("/contrail/queries/{id}"), record.to_string()).unwrap();
        site.cluster.etcd_put(&format!("/contrail/running/{}/{id}", model.user), "0").unwrap();
    };
    let (suspect, unlucky) = ("1".repeat(32), "2".repeat(32));
    // The calls block, and refuse to run on a runtime's thread.
    std::thread::scope(|scope| {
        scope.spawn(|| (orphan(&suspect, &NODES[1..]), orphan(&unlucky, &NODES[2..])));
    });
    assert_eq!(ended(&client, &unlucky).await.state, QueryState::Done);
    assert_eq!(client.status(&suspect).await.unwrap().attempts, model.attempts);
    site.on(&NODES[1..], TestCluster::start);
    assert_answer(&client, &suspect, &expected).await;
}

async fn a_stalled_node_shows_and_is_started_again(
    site: &Site,
    recording: &str,
    index: u8,
    is_stuck: fn(&str) -> bool,
) {
    let status = || site.cluster.status(NODES[usize::from(index)]).unwrap();
    let (pid, (query, expected)) = (status().pid.unwrap(), echo(1));
    let frozen = freeze_threads(pid, is_stuck);
    eventually("the node shows as stalled", async || status().state == State::Stalled).await;
    let is_exiting = async || {
        let state = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
        state.contains("zombie")
    };
    eventually("the node exits", is_exiting).await;
    drop(frozen);
    let is_back = async || status().state == State::Ready && status().pid != Some(pid);
    eventually("the node is started again", is_back).await;
    let client = site.through(index);
    assert_answer(&client, &client.submit(recording, &query).await.unwrap().id, &expected).await;
}

/// Stops the threads whose names are chosen, as a debugger would, until the sender is dropped.
#[expect(unsafe_code, reason = "no signal stops only some threads of a process")]
fn freeze_threads(pid: u32, is_chosen: fn(&str) -> bool) -> Sender<()> {
    let (sender, receiver) = channel();
    // The kernel lets the threads go when the thread that traces them ends.
    std::thread::spawn(move || {
        for task in std::fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten() {
            let name = std::fs::read_to_string(task.path().join("comm"));
            let id: libc::pid_t = task.file_name().to_str().unwrap().parse().unwrap();
            if name.is_ok_and(|name| is_chosen(name.trim())) {
                for request in [libc::PTRACE_SEIZE, libc::PTRACE_INTERRUPT] {
                    // SAFETY: neither request reads or writes memory of this process.
                    unsafe { libc::ptrace(request, id, 0_usize, 0_usize) };
                }
            }
        }
        _ = receiver.recv();
    });
    sender
}
