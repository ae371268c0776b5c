//! Nodes that keep their leases and answer their clients, and yet cannot do their work.

use std::time::Duration;

use contrail_api::QueryState;
use contrail_client::Error;
use contrail_engine::Launcher;
use contrail_launcher::testing::TestCluster;
use tokio::{net::TcpListener, task::block_in_place};

use crate::harness::{NodeTask, Site, assert_answer, echo, ended, eventually};

/// A port that takes connections and never answers, and its address.
async fn black_hole() -> (TcpListener, String) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    (listener, address)
}

/// The executors of node-0 never answer, and it shares no work with node-1, which has another edition.
/// So the query cannot end there, though node-0 never lets go.
#[tokio::test(flavor = "multi_thread")]
async fn a_reader_takes_the_query_from_a_deaf_coordinator_that_holds_its_lease() {
    let (_hole, nowhere) = black_hole().await;
    let cluster = block_in_place(|| TestCluster::etcd_and_store(2)).unwrap();
    let [mut deaf, sound] = [0, 1].map(|index| cluster.node_settings(index).unwrap());
    (deaf.peer.advertise, deaf.limits.generation) = (nowhere, 1);
    let silent = Launcher::Thread(|channel| while channel.receive().is_some() {});
    let _nodes = [NodeTask::with_executors(deaf, silent), NodeTask::start(sound)];
    let site = Site::around(cluster, 2).await;

    let (recording, (query, expected)) = (site.record_echo(100).await, echo(100));
    let id = site.through(0).submit(&recording, &query).await.unwrap().id;
    assert_answer(&site.through(1), &id, &expected).await;
    let status = ended(&site.client, &id).await;
    assert_eq!((status.state, &status.coordinator[..]), (QueryState::Done, "node-1"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_without_the_store_or_etcd_sends_its_clients_elsewhere() {
    let (_hole, nowhere) = black_hole().await;
    let site = Site::with_settings(3, |settings| {
        if settings.name == "node-0" {
            settings.store.endpoints = vec![format!("https://{nowhere}")];
        }
    })
    .await;
    let (recording, (query, expected)) = (site.record_echo(1).await, echo(1));
    let stranded = site.through(0).with_retry_timeout(Duration::ZERO);
    let Err(Error::Unreachable(reason)) = stranded.submit(&recording, &query).await else {
        panic!("the node took a query that it cannot serve");
    };
    assert_eq!(reason, "this node cannot reach the store");

    // One of the three begins there.
    for lane in 0..3 {
        let client = site.client.spread(lane);
        assert_answer(&client, &client.submit(&recording, &query).await.unwrap().id, &expected)
            .await;
    }

    // A client asks whether a node is ready only when it chooses one, which this does beforehand.
    let settled = site.through(0).with_retry_timeout(Duration::ZERO);
    settled.cluster().await.unwrap();
    site.on(&["etcd-0", "etcd-1", "etcd-2"], TestCluster::pause);
    let is_unready = async || stranded.cluster().await.unwrap_err().to_string().contains("/readyz");
    eventually("the node is no longer ready", is_unready).await;
    let refusal = settled.cluster().await.unwrap_err();
    assert!(refusal.to_string().contains("this node has lost etcd"), "{refusal}");
}
