//! Nodes that keep their leases and answer their clients, and yet cannot do their work.

use std::time::Duration;

use contrail_api::QueryState;
use contrail_client::Error;
use contrail_launcher::testing::TestCluster;
use tokio::net::TcpListener;

use crate::harness::{GATEWAYS, Site, assert_answer, echo, ended, eventually};

/// A port that takes connections and never answers, and its address.
async fn black_hole() -> (TcpListener, String) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    (listener, address)
}

/// The store is stalled, so the query cannot end by itself and leave its answer for the reader.
#[tokio::test(flavor = "multi_thread")]
async fn a_reader_takes_the_query_from_a_deaf_coordinator_that_holds_its_lease() {
    let (_hole, nowhere) = black_hole().await;
    let site = Site::with_settings(2, |settings| {
        if settings.name == "node-0" {
            settings.peer.advertise = nowhere.clone();
        }
    })
    .await;
    let (recording, (query, expected)) = (site.record_echo(100).await, echo(100));
    for node in 0..2 {
        let client = site.through(node);
        ended(&client, &client.submit(&recording, &query).await.unwrap().id).await;
    }
    site.on(GATEWAYS, TestCluster::pause);
    let id = site.through(0).submit(&recording, &query).await.unwrap().id;
    assert_answer(&site.through(1), &id, &expected).await;
    site.on(GATEWAYS, TestCluster::resume);
    assert_eq!(ended(&site.client, &id).await.state, QueryState::Done);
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
