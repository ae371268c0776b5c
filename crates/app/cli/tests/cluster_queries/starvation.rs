//! A cluster that is short of CPU, and whose etcd keeps stalling, is slow but ends all its work.

use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use contrail_api::{ErrorCode, GraphState, QueryState};
use contrail_launcher::testing::TestCluster;
use contrail_query::{Policy, canonical_text};
use contrail_workload::{Generated, Guest};
use futures::future::join_all;
use tokio::time::sleep;

use crate::followers::{GrowingRun, await_linked};
use crate::harness::{Site, assert_answer, ended, eventually};
use crate::outages::until_ok;

const NODES: [&str; 3] = ["node-0", "node-1", "node-2"];
const ETCD: [&str; 3] = ["etcd-0", "etcd-1", "etcd-2"];
const RIVAL_THREADS: usize = 3;
/// Longer than a lease lasts.
const STALL: Duration = Duration::from_secs(3);
const BETWEEN_STALLS: Duration = Duration::from_secs(8);
const CLIENTS: usize = 4;
const QUERIES_EACH: usize = 4;

#[tokio::test(flavor = "multi_thread")]
async fn a_starved_cluster_whose_etcd_keeps_stalling_ends_all_that_it_accepts() {
    let site = Site::start_on_ceph(3).await;
    let generated = site.generate(Guest::Routing, 100_000_000, 7).await;
    let mut run = GrowingRun::begin(&site).await;
    run.grow_to(1).await;
    let _starving = starve_nodes(&site);

    let ask = join_all((0..CLIENTS).map(|client| keep_asking(&site, &generated, client)));
    let link = async {
        let state = async || site.client.link(generated.recording.id(), Policy::Copy).await;
        let is_linked = async || state().await.is_ok_and(|it| it.state == GraphState::Linked);
        if let Some(link) = until_ok("a link is accepted", state).await.link {
            assert_eq!(ended(&site.client, &link).await.state, QueryState::Done);
        }
        eventually("its graph is there", is_linked).await;
    };
    let follow = async {
        for tenths in [5, 10] {
            await_linked(&site, &run.grow_to(tenths).await, Policy::Table).await;
        }
    };
    tokio::select! {
        _ = async { tokio::join!(ask, link, follow) } => {}
        () = keep_stalling_etcd(&site) => {}
    }
}

async fn keep_asking(site: &Site, Generated { recording, incidents }: &Generated, client: usize) {
    let recording = recording.id().to_string();
    for incident in incidents.iter().cycle().skip(client).take(QUERIES_EACH) {
        let submit = async || {
            let reply = site.client.submit_cold(&recording, &incident.query).await;
            reply.inspect_err(|error| assert_eq!(error.code(), Some(ErrorCode::Busy), "{error}"))
        };
        let id = until_ok("a query is accepted", submit).await.id;
        // Half of them have no reader to take them over.
        if client.is_multiple_of(2) {
            ended(&site.client, &id).await;
        }
        assert_answer(&site.client, &id, &canonical_text(&incident.answer)).await;
    }
}

async fn keep_stalling_etcd(site: &Site) {
    loop {
        site.on(&ETCD, TestCluster::pause);
        sleep(STALL).await;
        site.on(&ETCD, TestCluster::resume);
        sleep(BETWEEN_STALLS).await;
    }
}

/// Has all nodes and their later executors share one core with busy threads, until the result is dropped.
fn starve_nodes(site: &Site) -> Arc<()> {
    let core = cores_of("self").split(['-', ',']).next().unwrap().to_owned();
    let confine = move |flags: &str, task: &str| {
        // Its status is no verdict, since it fails for any thread that has just ended.
        Command::new("taskset").args([flags, &core, task]).output().unwrap();
        assert_eq!(cores_of(task), core);
    };
    for name in NODES {
        confine("-acp", &site.cluster.status(name).unwrap().pid.unwrap().to_string());
    }
    let starving = Arc::new(());
    for _ in 0..RIVAL_THREADS {
        let (starving, confine) = (Arc::downgrade(&starving), confine.clone());
        std::thread::spawn(move || {
            let own = std::fs::read_link("/proc/thread-self").unwrap();
            confine("-cp", &own.file_name().unwrap().to_string_lossy());
            while starving.strong_count() > 0 {
                std::hint::spin_loop();
            }
        });
    }
    starving
}

fn cores_of(task: &str) -> String {
    let status = std::fs::read_to_string(format!("/proc/{task}/status")).unwrap();
    status.lines().find_map(|line| line.strip_prefix("Cpus_allowed_list:")).unwrap().trim().into()
}
