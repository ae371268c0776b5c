//! A rolling upgrade. One program plays both editions, by being given two generations.

use std::time::Duration;

use contrail_api::Warmth;
use contrail_client::{Client, Error, Piece};
use contrail_etcd::RECENT_MEMBERS_PREFIX;
use contrail_launcher::testing::TestCluster;
use contrail_settings::ClientSettings;
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::block_in_place;

use crate::access::connect_to_etcd;
use crate::harness::{
    NodeTask, Site, assert_answer, echo, ended, eventually, shuffle, within_limit,
};
use crate::rollbacks::await_migration;

const NODES: u8 = 3;

#[tokio::test(flavor = "multi_thread")]
async fn nodes_of_two_editions_share_no_work_but_hand_queries_over() {
    let cluster = block_in_place(|| TestCluster::light(NODES)).unwrap();
    let mut nodes = Vec::from_iter((0..NODES).map(|index| start(&cluster, index, 0)));
    let site = Site::around(cluster, NODES).await;
    let recording = site.record_echo(4000).await;
    // The link behind the first query may end at any moment, so none reads the graph.
    let ask = async |node: u8, messages| {
        let (client, (query, expected)) = (site.through(node), echo(messages));
        let id = client.submit_cold(&recording, &query).await.unwrap().id;
        assert_answer(&client, &id, &expected).await;
        ended(&client, &id).await
    };

    // The first upgraded node leaves new queries to the others, and is given no part in them.
    upgrade(&site, &mut nodes, 0).await;
    let impatient = site.through(0).with_retry_timeout(Duration::ZERO);
    let refusal = async || impatient.submit(&recording, &echo(1).0).await.unwrap_err().to_string();
    eventually("it names its edition", async || refusal().await.contains("edition")).await;
    a_refused_client_comes_back_on_a_new_connection(&site, &recording).await;
    a_refusal_over_http_1_says_that_its_connection_closes(&site, &recording).await;
    // A query that is taken over finds its own summaries.
    let share_summaries = async || {
        // A running link keeps its summaries.
        let is_idle = async || site.client.cluster().await.unwrap().running_queries == 0;
        eventually("no link runs", is_idle).await;
        for node in 1..NODES {
            site.through(node).empty_caches().await.unwrap();
        }
        let queries = [ask(1, 100).await, ask(2, 99).await];
        if queries.iter().any(|query| query.attempts > 1) {
            return false;
        }
        assert_eq!(queries.map(|it| it.progress.unwrap().warmth), [Warmth::Cold, Warmth::Warm]);
        true
    };
    eventually("the old nodes share their summaries", share_summaries).await;
    assert!(site.through(0).metrics().await.unwrap().contains("\ncontrail_summaries 0\n"));

    // An answer of 62 MB of sets, which an old node begins, is read through a new one while the rest go.
    let (shuffled, (query, expected)) = (site.record_shuffle(560).await, shuffle(560));
    let id = site.through(1).submit(&shuffled, &query).await.unwrap().id;
    let (mut results, mut text) = (site.through(0).results(&id, None), Vec::new());
    let mut old = 1..NODES;
    loop {
        match within_limit("a piece", results.next()).await.unwrap() {
            Piece::Rows(rows) => text.extend_from_slice(&rows),
            Piece::Progress(_) => continue,
            Piece::End(_) => break,
        }
        if let Some(index) = old.next() {
            upgrade(&site, &mut nodes, index).await;
        }
    }
    assert!(text == expected.as_bytes() && old.is_empty());
    let (client, (query, expected)) = (site.through(0), echo(98));
    assert_answer(&client, &client.submit(&recording, &query).await.unwrap().id, &expected).await;
}

/// Goes by what a node of 0.4.0 reads and writes. `scripts/check-upgrade` runs real ones.
#[tokio::test(flavor = "multi_thread")]
async fn a_node_shares_rebuilds_with_one_of_0_4_and_saves_no_query_that_it_would_drop() {
    let (job_key, holder_key) = ("/contrail/catalog/rebuild", "/contrail/catalog/rebuilder");
    let site = Site::start(1).await;
    let etcd = connect_to_etcd(&site).await;
    await_migration(&etcd).await;
    let recording = site.record_echo(10).await;
    let impatient = site.client.clone().with_retry_timeout(Duration::ZERO);
    let is_free = async || matches!(etcd.get(holder_key).await, Ok(None));
    eventually("the older node finds no recovery that holds it back", is_free).await;

    let record_key = format!("{RECENT_MEMBERS_PREFIX}00ab/worker-7");
    site.etcd_put(&record_key, "{}").await;
    tokio::time::sleep(Duration::from_secs(1)).await;
    let (rows, expected) = echo(3);
    let ends = contrail_query::Query { ends: true, ..rows.clone() };
    let names_it = async || {
        let refusal = impatient.submit(&recording, &ends).await.unwrap_err();
        matches!(refusal, Error::Unreachable(reason) if reason.contains("worker-7"))
    };
    eventually("a query for the ends is told to wait for the older node", names_it).await;
    let id = site.client.submit(&recording, &rows).await.unwrap().id;
    assert_answer(&site.client, &id, &expected).await;
    site.etcd_put(&record_key, r#"{"release":"0.5.0"}"#).await;
    site.client.submit(&recording, &ends).await.unwrap();

    // The older node has begun a recovery, and works on it.
    site.etcd_put(holder_key, "").await;
    site.etcd_put(job_key, r#"{"id":1,"is_recovery":true,"progress":{"is_running":true}}"#).await;
    let waits = async || {
        impatient.recordings().await.is_err_and(|error| error.to_string().contains("being rebuilt"))
    };
    eventually("this node answers nothing meanwhile", waits).await;
}

/// So a load balancer, which this stands in for, can give it another node.
async fn a_refused_client_comes_back_on_a_new_connection(site: &Site, recording: &str) {
    let node = site.cluster.node_settings(0).unwrap().api.listen;
    let balancer = TcpListener::bind((node.ip(), 0)).await.unwrap();
    let nodes = vec![format!("https://{}", balancer.local_addr().unwrap())];
    let client = Client::new(&ClientSettings { nodes, ..site.settings_for(0) }).unwrap();
    let three_connections = async {
        for _ in 0..3 {
            let mut from = balancer.accept().await.unwrap().0;
            let mut to = TcpStream::connect(node).await.unwrap();
            tokio::spawn(async move { copy_bidirectional(&mut from, &mut to).await });
        }
    };
    let query = echo(1).0;
    tokio::select! {
        outcome = client.submit(recording, &query) => panic!("it kept its connection: {outcome:?}"),
        () = three_connections => {}
    }
}

async fn a_refusal_over_http_1_says_that_its_connection_closes(site: &Site, recording: &str) {
    let ClientSettings { nodes, token, ca_certificate } = site.settings_for(0);
    let authorities = reqwest::Certificate::from_pem_bundle(ca_certificate.as_bytes()).unwrap();
    let http = reqwest::Client::builder().tls_certs_only(authorities).no_proxy().http1_only();
    let request = http.build().unwrap().post(format!("{}/v1/queries", nodes[0]));
    let body = serde_json::json!({"recording": recording, "query": {}});
    let reply = request.bearer_auth(token.reveal()).json(&body).send().await.unwrap();
    assert_eq!(
        (reply.status().as_u16(), reply.headers()["connection"].as_bytes()),
        (503, &b"close"[..])
    );
}

fn start(cluster: &TestCluster, index: u8, generation: u32) -> NodeTask {
    let mut settings = cluster.node_settings(index).unwrap();
    settings.limits.generation = generation;
    NodeTask::start(settings)
}

async fn upgrade(site: &Site, nodes: &mut [NodeTask], index: u8) {
    let node = &mut nodes[usize::from(index)];
    node.stop().await;
    *node = start(&site.cluster, index, 1);
    let is_back = async || {
        assert!(!node.has_ended(), "node {index} has ended");
        let nodes = site.client.cluster().await.unwrap().nodes;
        nodes.get(usize::from(index)).is_some_and(|node| node.edition.ends_with(".1"))
    };
    eventually("the node is back", is_back).await;
}
