//! What a query survives.
//!
//! Some steps need a query that is certain to be still running. They hold back the store's `answers`: an answer
//! too large for etcd then cannot be saved, however fast the machine.

use std::{cell::Cell, fs, thread, time::Duration};

use contrail_api::{ErrorCode, QueryState, QueryStatus};
use contrail_client::{Client, Piece};
use contrail_engine::{EDITION, Launcher};
use contrail_launcher::testing::TestCluster;
use contrail_peers::PeerId;
use contrail_query::{Grain, Policy, Query, canonical_text};
use contrail_settings::{Limits, NodeSettings};
use contrail_store::Gateways;
use contrail_testkit::open_bug;
use contrail_workload::{Generated, Guest};
use object_store::ObjectStoreExt;
use rustix::process::{Pid, Signal, kill_process};
use tokio::{
    runtime::{Handle, Runtime},
    task::block_in_place,
};

use crate::harness::{
    NodeTask, PROGRAM, Site, assert_answer, echo, ended, ended_or_at, eventually, final_parts_in,
    oracle, parts_in, shuffle, within_limit,
};
use crate::outages::until_a_fault_strikes;
use crate::store_gate::StoreGate;

type Fault = fn(&TestCluster, &str) -> anyhow::Result<()>;

#[derive(Clone, Copy)]
enum Victim {
    Worker,
    Coordinator,
}

#[tokio::test(flavor = "multi_thread")]
async fn a_worker_or_the_coordinator_fails_in_the_middle_of_a_replay() {
    let site = Site::start(4).await;
    let kill: (Fault, Fault) = (TestCluster::kill, TestCluster::start);
    let pause: (Fault, Fault) = (TestCluster::pause, TestCluster::resume);
    let cases = [
        (Victim::Worker, kill),
        (Victim::Coordinator, kill),
        (Victim::Worker, pause),
        (Victim::Coordinator, pause),
    ];
    for (seed, (victim, fault)) in (1..).zip(cases) {
        // Each trial needs a recording that is cold.
        until_a_fault_strikes(async |trial| {
            strike_a_replay(&site, seed + 4 * trial, victim, fault).await
        })
        .await;
    }
}

/// Checks the answer, and says whether the victim still had work.
async fn strike_a_replay(
    site: &Site,
    seed: u64,
    victim: Victim,
    (strike, undo): (Fault, Fault),
) -> bool {
    let Generated { recording, incidents } = site.generate(Guest::Routing, 600_000_000, seed).await;
    let incident = incidents.iter().find(|incident| incident.name == "leaked-card").unwrap();
    let first = site.through(0);
    let id = first.submit(&recording.id().to_string(), &incident.query).await.unwrap().id;
    let before = ended_or_at(&first, &id, |progress| progress.instructions_done.0 > 0).await;
    // That is node-0, unless a stall has cost it its lease.
    let name = match (victim, before.coordinator.as_str()) {
        (Victim::Coordinator, coordinator) => coordinator,
        (Victim::Worker, "node-1") => "node-3",
        (Victim::Worker, _) => "node-1",
    };
    site.on(&[name], strike);
    let other = site.through(if name == "node-2" { 3 } else { 2 });
    assert_answer(&other, &id, &canonical_text(&incident.answer)).await;
    let status = ended(&other, &id).await;
    assert_eq!(status.state, QueryState::Done);

    // A coordinator that wakes after its successor has finished must change nothing.
    site.on(&[name], undo);
    eventually("all are members", async || first.cluster().await.unwrap().nodes.len() == 4).await;
    assert_answer(&first, &id, &canonical_text(&incident.answer)).await;
    let later = first.status(&id).await.unwrap();
    assert_eq!((&later.coordinator, later.attempts), (&status.coordinator, status.attempts));
    match victim {
        Victim::Coordinator => status.coordinator != name,
        Victim::Worker => status.progress.unwrap().epochs_moved > 0 || status.attempts > 1,
    }
}

/// A worker that keeps dying must not be taken for a sign that the query kills it. The executors of
/// the other node run only a hundredth of the time meanwhile, so that the query outlasts the kills.
#[tokio::test(flavor = "multi_thread")]
async fn a_worker_that_is_killed_again_and_again_fails_no_query() {
    kill_a_worker_again_and_again(Some(Signal::CONT)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_worker_that_is_killed_again_and_again_beside_frozen_executors_fails_no_query() {
    kill_a_worker_again_and_again(None).await;
}

/// The coordinator's executors are stopped meanwhile, and get `now_and_then` twice a second.
async fn kill_a_worker_again_and_again(now_and_then: Option<Signal>) {
    let site = Site::start(2).await;
    until_a_fault_strikes(async |trial| outlasts_all_kills(&site, 1 + trial, now_and_then).await)
        .await;
}

/// Checks the answer. False if the worker has finished the query between two kills.
async fn outlasts_all_kills(site: &Site, seed: u64, now_and_then: Option<Signal>) -> bool {
    const KILLS: usize = 8;
    let Generated { recording, incidents } = site.generate(Guest::Routing, 600_000_000, seed).await;
    let incident = incidents.iter().find(|incident| incident.name == "leaked-card").unwrap();
    let (client, runtime) = (site.through(0), Handle::current());
    let pid_of = |node| site.cluster.status(node).unwrap().pid.unwrap();
    let coordinator = pid_of("node-0");
    let signal_executors = |signal| {
        executors_of(coordinator).into_iter().for_each(|pid| _ = kill_process(pid, signal));
    };
    let submit_and_kill = async || {
        let id = client.submit(&recording.id().to_string(), &incident.query).await.unwrap().id;
        for kills in 0..KILLS {
            let has_ended = Cell::new(false);
            let works = async || {
                let status = client.status(&id).await.unwrap();
                assert_eq!(status.error, None, "after {kills}");
                has_ended.set(status.state != QueryState::Running);
                has_ended.get() || !executors_of(pid_of("node-1")).is_empty()
            };
            eventually("the worker has a task", works).await;
            if has_ended.get() {
                return (id, false);
            }
            site.on(&["node-1"], TestCluster::kill);
            site.on(&["node-1"], TestCluster::start);
        }
        (id, true)
    };
    let (id, has_outlasted) = block_in_place(|| {
        thread::scope(|scope| {
            let killing = scope.spawn(|| runtime.block_on(submit_and_kill()));
            while !killing.is_finished() {
                for _ in 0..99 {
                    // Again and again, since the node may start new executors.
                    signal_executors(Signal::STOP);
                    thread::sleep(Duration::from_millis(5));
                }
                now_and_then.into_iter().for_each(signal_executors);
                thread::sleep(Duration::from_millis(5));
            }
            signal_executors(Signal::CONT);
            killing.join().unwrap()
        })
    });
    assert_answer(&client, &id, &canonical_text(&incident.answer)).await;
    assert_eq!(ended(&client, &id).await.state, QueryState::Done);
    has_outlasted
}

/// Such a node knows no other, since a node learns of members only for its own jobs.
#[tokio::test(flavor = "multi_thread")]
async fn a_query_gets_past_the_frozen_executors_of_a_node_that_has_never_coordinated() {
    // A link could be coordinated by any node.
    let limits = Limits { link_after_queries: false, ..Limits::default() };
    let cluster = block_in_place(|| TestCluster::light(2)).unwrap();
    let settings =
        |index| NodeSettings { limits: limits.clone(), ..cluster.node_settings(index).unwrap() };
    let folder = tempfile::tempdir().unwrap();
    let script = r#"echo $$ >> $0/pids; [ -e $0/frozen ] && kill -STOP $$; exec "$@""#;
    let arguments =
        ["-c", script, folder.path().to_str().unwrap(), PROGRAM, "--as-executor", EDITION];
    let arguments = arguments.map(Into::into).to_vec();
    NodeTask::start(settings(0));
    NodeTask::with_executors(
        settings(1),
        Launcher::Process { program: "/bin/sh".into(), arguments },
    );
    let site = Site::around(cluster, 2).await;
    let Generated { recording, .. } = site.generate(Guest::Routing, 100_000_000, 1).await;
    let query = Query { grain: Grain::Event, policy: Policy::Copy, ..Query::default() };
    let (client, expected) = (site.through(0), oracle(&recording, &query).await);
    let ask = async || {
        let id = client.submit(&recording.id().to_string(), &query).await.unwrap().id;
        assert_answer(&client, &id, &expected).await;
    };
    // A replay that stands still is begun again elsewhere, but a pass runs where its summary is.
    ask().await;
    fs::write(folder.path().join("frozen"), "").unwrap();
    let pids = fs::read_to_string(folder.path().join("pids")).expect("the worker has had a task");
    let is_its_own = |pid: &Pid| pids.lines().any(|line| line == pid.as_raw_pid().to_string());
    let executors = executors_of(std::process::id()).into_iter().filter(is_its_own);
    executors.for_each(|pid| _ = kill_process(pid, Signal::STOP));
    ask().await;
}

pub(crate) fn executors_of(node: u32) -> Vec<Pid> {
    let threads = fs::read_dir(format!("/proc/{node}/task")).unwrap().flatten();
    let lists =
        threads.filter_map(|thread| fs::read_to_string(thread.path().join("children")).ok());
    let text: String = lists.collect();
    text.split_whitespace().filter_map(|pid| Pid::from_raw(pid.parse().ok()?)).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn answers_outlive_their_nodes_and_their_stored_parts() {
    let site = Site::start(3).await;
    let recording = site.record_shuffle(560).await;
    a_stream_goes_on_where_its_node_died(&site, &recording).await;
    a_lost_answer_is_computed_again(&site, &recording).await;
    any_member_of_etcd_may_be_paused(&site, &site.record_echo(4000).await).await;
}

/// The answer has 62 MB of sets, more than a node or a connection holds.
async fn a_stream_goes_on_where_its_node_died(site: &Site, recording: &str) {
    let (query, expected) = shuffle(560);
    let id = site.client.submit(recording, &query).await.unwrap().id;
    let (mut results, mut text, mut faults) = (site.client.results(&id, None), Vec::new(), 0);
    loop {
        match within_limit("a piece", results.next()).await.unwrap() {
            Piece::Rows(rows) => text.extend_from_slice(&rows),
            Piece::Progress(_) => {}
            Piece::End(_) => break,
        }
        if text.len() > (2 * faults + 1) * expected.len() / 6 && faults < 3 {
            let serving = site.client.cluster().await.unwrap().served_by;
            site.on(&[&serving], TestCluster::kill);
            site.on(&[&serving], TestCluster::start);
            faults += 1;
        }
    }
    assert!(text == expected.as_bytes());
    let after = 560 * contrail_testkit::SHUFFLED_BYTES - 3;
    let tail = site.ok(&format!("results {id} --after {after}"), "").await;
    assert!(tail.lines().count() == 2 && expected.ends_with(&tail));
}

async fn a_lost_answer_is_computed_again(site: &Site, recording: &str) {
    let store = Gateways::connect(&site.cluster.node_settings(0).unwrap().store).unwrap();
    let (query, expected) = shuffle(100);
    for is_damaged in [true, false] {
        let id = site.through(0).submit(recording, &query).await.unwrap().id;
        let before = ended(&site.client, &id).await;
        let parts = final_parts_in(&store, &id).await;
        let part = &parts[1];
        match is_damaged {
            true => drop(store.put(part, "1\t2\n".into()).await.unwrap()),
            false => store.delete(part).await.unwrap(),
        }
        assert_answer(&site.through_other_than(&before.coordinator), &id, &expected).await;
        let are_new = async || {
            final_parts_in(&store, &id).await.len() == parts.len()
                && parts_in(&store, &id).await.iter().all(|part| !parts.contains(part))
        };
        eventually("the answer is stored again, in place of what was left", are_new).await;
        let after = site.client.status(&id).await.unwrap();
        assert_eq!((after.state, after.answer), (QueryState::Done, before.answer));

        // Only the store can give the new parts to another node, which would replace any that is damaged.
        let owner = format!("/contrail/owners/{id}");
        eventually("the repair is over", async || site.etcd_get(&owner).await.is_none()).await;
        let repaired = site.client.status(&id).await.unwrap();
        assert_answer(&site.through_other_than(&repaired.coordinator), &id, &expected).await;
        assert_eq!(site.client.status(&id).await.unwrap().attempts, repaired.attempts);
    }
}

/// One of the three is the leader.
async fn any_member_of_etcd_may_be_paused(site: &Site, recording: &str) {
    let (query, expected) = echo(1);
    for member in ["etcd-0", "etcd-1", "etcd-2"] {
        site.on(&[member], TestCluster::pause);
        for node in 0..3 {
            let id = site.through(node).submit(recording, &query).await.unwrap().id;
            assert_answer(&site.through((node + 1) % 3), &id, &expected).await;
        }
        site.on(&[member], TestCluster::resume);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn queries_change_hands_while_nobody_watches() {
    let (site, gate) = Site::with_gate(3).await;
    let recording = site.record_echo(100).await;
    let (large, expected) = echo(100);
    // Every node then has the chunks, so that only saving an answer needs the store.
    for node in 0..3 {
        let id = site.through(node).submit(&recording, &large).await.unwrap().id;
        assert_eq!(ended(&site.client, &id).await.state, QueryState::Done);
    }
    gate.hold("answers");
    let id = site.client.submit(&recording, &large).await.unwrap().id;
    assert_answer(&site.client, &id, &expected).await;
    assert_eq!(site.client.status(&id).await.unwrap().state, QueryState::Running);

    let leave: Fault = |cluster, name| {
        let pid = cluster.status(name)?.pid.and_then(|pid| Pid::from_raw(pid as i32));
        Ok(kill_process(pid.unwrap(), Signal::TERM)?)
    };
    for fault in [TestCluster::pause, leave] {
        let before = site.client.status(&id).await.unwrap();
        site.on(&[&before.coordinator], fault);
        replaced(&site.client, &before).await;
        restart(&site, &before.coordinator).await;
    }
    gate.release();
    assert_eq!(ended(&site.client, &id).await.state, QueryState::Done);
    assert_answer(&site.client, &id, &expected).await;

    a_query_whose_stream_has_ended_cannot_be_cancelled(&site, &gate, &recording).await;
    a_late_cancellation_keeps_the_recording_until_the_answer_is_stored(&site, &gate).await;
    a_query_that_kills_every_coordinator_that_runs_it_fails(&site, &gate, &recording, &large).await;
}

async fn a_query_whose_stream_has_ended_cannot_be_cancelled(
    site: &Site,
    gate: &StoreGate,
    recording: &str,
) {
    let (large, expected) = echo(100);
    for node in 0..3 {
        ended(&site.client, &site.through(node).submit(recording, &large).await.unwrap().id).await;
    }
    gate.hold("answers");
    let id = site.client.submit(recording, &large).await.unwrap().id;
    assert_answer(&site.client, &id, &expected).await;
    assert_eq!(site.client.cancel(&id).await.unwrap().state, QueryState::Done);
    gate.release();
    assert_answer(&site.through(1), &id, &expected).await;
}

async fn a_late_cancellation_keeps_the_recording_until_the_answer_is_stored(
    site: &Site,
    gate: &StoreGate,
) {
    let (recording, (large, expected)) = (site.record_echo(101).await, echo(101));
    for node in 0..3 {
        ended(&site.client, &site.through(node).submit(&recording, &large).await.unwrap().id).await;
    }
    gate.hold("answers");
    let id = site.client.submit(&recording, &large).await.unwrap().id;
    assert_answer(&site.client, &id, &expected).await;
    site.client.cancel(&id).await.unwrap();
    gate.release();
    // Nobody reads before the recording is gone, since a reader would have the answer made again.
    let recording = recording.parse().unwrap();
    let is_deleted = async || site.client.delete_recording(recording).await.is_ok();
    eventually("the recording can be deleted", is_deleted).await;
    for node in 0..3 {
        assert_answer(&site.through(node), &id, &expected).await;
    }
}

/// The test plays the query's part: it kills a coordinator whenever the query runs there, and at no other time.
async fn a_query_that_kills_every_coordinator_that_runs_it_fails(
    site: &Site,
    gate: &StoreGate,
    recording: &str,
    query: &Query,
) {
    ended(&site.client, &site.through(0).submit(recording, query).await.unwrap().id).await;
    gate.hold("answers");
    let mut status = site.through(0).submit(recording, query).await.unwrap();
    while status.state == QueryState::Running {
        assert!(status.attempts < 20, "it was never given up");
        eventually("its coordinator runs it", async || is_being_run(site, &status.id).await).await;
        restart(site, &status.coordinator).await;
        status = replaced(&site.client, &status).await;
    }
    gate.release();
    let error = status.error.unwrap();
    assert_eq!(error.code, ErrorCode::Crashed);
    assert!(error.to_string().contains(": 6 coordinators died"), "{error}");
    let output = site.run(&format!("results {}", status.id), "").await;
    assert_eq!((output.status.code(), output.stdout.len()), (Some(1), 0));

    let id = site.client.submit(recording, query).await.unwrap().id;
    assert_eq!(ended(&site.client, &id).await.state, QueryState::Done);
}

/// Work that shows in the status counts as well, whatever the coordinator has written in the record.
async fn is_being_run(site: &Site, id: &str) -> bool {
    let progress = site.client.status(id).await.unwrap().progress;
    let record = site.etcd_get(&format!("/contrail/queries/{id}")).await.unwrap();
    let record: serde_json::Value = serde_json::from_str(&record).unwrap();
    record["failures"]["is_resting"] != true
        || progress.is_some_and(|progress| progress.epochs > 0 || progress.answer_bytes.0 > 0)
}

/// Each coordinator is killed as soon as it has the query, whether it runs the query or not.
#[tokio::test(flavor = "multi_thread")]
async fn a_harmless_query_outlasts_any_number_of_coordinators_that_die_at_once() {
    let (site, gate) = Site::with_gate(3).await;
    let (recording, (query, expected)) = (site.record_echo(100).await, echo(100));
    ended(&site.client, &site.through(0).submit(&recording, &query).await.unwrap().id).await;
    gate.hold("answers");
    let mut status = site.through(0).submit(&recording, &query).await.unwrap();
    for _ in 0..12 {
        restart(&site, &status.coordinator).await;
        status = replaced(&site.client, &status).await;
        assert_eq!(status.state, QueryState::Running, "{:?}", status.error);
    }
    gate.release();
    // This reader waits through the last coordinator's rest.
    assert_answer(&site.client, &status.id, &expected).await;
    assert_eq!(ended(&site.client, &status.id).await.state, QueryState::Done);
}

/// The query cannot end while its answer is held back.
#[tokio::test(flavor = "multi_thread")]
async fn a_coordinator_whose_lease_has_lapsed_goes_on_if_no_other_has_come() {
    let (site, gate) = Site::with_gate(1).await;
    let (recording, (query, expected)) = (site.record_echo(100).await, echo(100));
    ended(&site.client, &site.client.submit(&recording, &query).await.unwrap().id).await;
    gate.hold("answers");
    let id = site.client.submit(&recording, &query).await.unwrap().id;
    site.on(&["node-0"], TestCluster::pause);
    let owner = format!("/contrail/owners/{id}");
    eventually("its lease lapses", async || site.etcd_get(&owner).await.is_none()).await;
    gate.release();
    site.on(&["node-0"], TestCluster::resume);
    let status = ended(&site.client, &id).await;
    assert_eq!((status.state, status.attempts), (QueryState::Done, 1));
    assert_answer(&site.client, &id, &expected).await;
}

/// Real deaths would not count if the query got further between them, so they are written into its
/// record. The wait that follows is made an hour long, so that no machine is too slow to show it.
#[test]
fn a_query_that_has_lost_two_coordinators_for_good_gets_a_third_within_seconds() {
    let test = async {
        let cluster = block_in_place(|| TestCluster::light(1)).unwrap();
        let mut settings = cluster.node_settings(0).unwrap();
        settings.limits.stall_timeout_seconds = 1800;
        let silent = Launcher::Thread(|channel| while channel.receive().is_some() {});
        let mut first = NodeTask::with_executors(settings.clone(), silent);
        let site = Site::around(cluster, 1).await;
        let (recording, (query, _)) = (site.record_echo(1).await, echo(1));
        let id = site.client.submit(&recording, &query).await.unwrap().id;
        first.stop().await;
        let key = format!("/contrail/queries/{id}");
        // A slow node may leave before it has let go. It must then neither count as lost, since
        // it comes back, nor write the record later.
        let owner = format!("/contrail/owners/{id}");
        eventually("it has no owner", async || site.etcd_get(&owner).await.is_none()).await;
        let record = site.etcd_get(&key).await.unwrap();
        let mut record: serde_json::Value = serde_json::from_str(&record).unwrap();
        record["failures"]["holder"] = serde_json::Value::Null;
        record["failures"]["lost"] =
            serde_json::json!([PeerId::fresh("gone"), PeerId::fresh("gone too")]);
        site.etcd_put(&key, &record.to_string()).await;
        let attempts = record["attempts"].as_u64().unwrap() as u32;
        NodeTask::start(settings);
        eventually("the node serves", async || site.client.status(&id).await.is_ok()).await;
        let is_taken = async || site.client.status(&id).await.unwrap().attempts > attempts;
        let wait =
            tokio::time::timeout(Duration::from_secs(10), eventually("a successor", is_taken));
        assert!(wait.await.is_ok(), "it still has no coordinator");
    };
    open_bug("Q330", "it still has no coordinator", || Runtime::new().unwrap().block_on(test));
}

/// Returns once another node has vouched for etcd. If all were restarted before that, none would
/// answer until the store is back.
async fn restart(site: &Site, node: &str) {
    site.on(&[node], TestCluster::kill);
    site.on(&[node], TestCluster::start);
    site.through(node["node-".len()..].parse().unwrap()).session().await.unwrap();
}

/// Asks only for the status, which never takes a query over.
async fn replaced(client: &Client, before: &QueryStatus) -> QueryStatus {
    let has_changed = async || {
        let now = client.status(&before.id).await.unwrap();
        now.attempts > before.attempts || now.state != QueryState::Running
    };
    eventually("a successor takes over", has_changed).await;
    client.status(&before.id).await.unwrap()
}
