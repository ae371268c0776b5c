//! Nodes that keep their leases and answer their clients, and yet cannot do their work.

use std::{fs, time::Duration};

use contrail_api::{EpochList, ErrorCode, QueryState};
use contrail_client::{Client, Error};
use contrail_engine::Launcher;
use contrail_etcd::{KeyValue, MEMBERS_PREFIX};
use contrail_launcher::testing::TestCluster;
use contrail_peers::{Member, PeerId};
use contrail_settings::NodeSettings;
use tokio::{net::TcpListener, task::block_in_place};

use crate::access::connect_to_etcd;
use crate::harness::{
    GATEWAYS, NodeTask, Site, assert_answer, echo, ended, eventually, spawn_node,
};
use crate::outages::until_a_fault_strikes;
use crate::rollbacks::Snapshot;
use crate::store_gate::StoreGate;
use crate::strangers::trusting;

/// What a coordinator logs when it lets go of its own accord.
const CUT_OFF: &str = "this node is cut off";

/// A port that takes connections and never answers, and its address.
async fn black_hole() -> (TcpListener, String) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    (listener, address)
}

/// The executors of node-0 never answer, and it shares no work with node-1, which has another edition.
/// So a query cannot end there, though node-0 never lets go.
pub(crate) async fn site_with_a_deaf_node() -> (Site, TcpListener) {
    let (hole, nowhere) = black_hole().await;
    let cluster = block_in_place(|| TestCluster::light(2)).unwrap();
    let [mut deaf, sound] = [0, 1].map(|index| cluster.node_settings(index).unwrap());
    (deaf.peer.advertise, deaf.limits.generation) = (nowhere, 1);
    let silent = Launcher::Thread(|channel| while channel.receive().is_some() {});
    let _nodes = [NodeTask::with_executors(deaf, silent), NodeTask::start(sound)];
    (Site::around(cluster, 2).await, hole)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reader_takes_the_query_from_a_deaf_coordinator_that_holds_its_lease() {
    let (site, _hole) = site_with_a_deaf_node().await;
    let (recording, (query, expected)) = (site.record_echo(100).await, echo(100));
    let id = site.through(0).submit(&recording, &query).await.unwrap().id;
    // If node-1 loses its lease after the last row, node-0 may adopt the query, and only a reader takes it back.
    let has_ended_for_a_reader = async || {
        assert_answer(&site.through(1), &id, &expected).await;
        site.through(1).status(&id).await.unwrap().state != QueryState::Running
    };
    eventually("the query ends", has_ended_for_a_reader).await;
    let status = site.client.status(&id).await.unwrap();
    assert_eq!((status.state, &status.coordinator[..]), (QueryState::Done, "node-1"));
}

#[tokio::test(flavor = "multi_thread")]
async fn epochs_that_cannot_be_learned_are_unavailable_and_not_none() {
    let (site, _hole) = site_with_a_deaf_node().await;
    let (recording, (query, _)) = (site.record_echo(100).await, echo(100));
    let id = site.through(0).submit(&recording, &query).await.unwrap().id;
    let path = format!("/v1/queries/{id}/epochs");
    let asker = site.through(1).with_retry_timeout(Duration::ZERO);
    match asker.json::<EpochList>(|node| node.stream(&path)).await {
        Err(error) => assert!(matches!(error, Error::Unreachable(_)), "{error}"),
        // A machine that stands still for seconds can cost node-0 its lease.
        Ok(list) => assert!(site.client.status(&id).await.unwrap().attempts > 1, "{list:?}"),
    }
}

/// Nobody reads the answer, so it waits for the store. A lost lease would move the query too, so the
/// logs are asked why it moved.
#[tokio::test(flavor = "multi_thread")]
async fn a_coordinator_keeps_its_query_while_no_node_has_the_store() {
    let (site, gate) = Site::with_gate(2).await;
    let (recording, expected) = (warm_recording(&site).await, echo(100).1);
    let id = query_that_waits_for(&site, &gate, &recording, GATEWAYS).await;
    let log_of = |name| fs::read_to_string(site.cluster.status(name).unwrap().log).unwrap();
    let has_logged = |name, words| log_of(name).contains(words);
    for name in ["node-0", "node-1"] {
        let has_noticed = async || has_logged(name, r#""condition":"NoStore""#);
        eventually("the node finds that it has lost the store", has_noticed).await;
    }
    // Several times what a node that is cut off takes to let go.
    tokio::time::sleep(Duration::from_secs(3)).await;
    for name in ["node-0", "node-1"] {
        assert!(!has_logged(name, CUT_OFF), "{}", log_of(name));
    }
    site.on(GATEWAYS, TestCluster::resume);
    assert_answer(&site.client, &id, &expected).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_query_outlives_its_coordinator_while_no_node_has_the_store() {
    let (site, gate) = Site::with_gate(2).await;
    let (recording, expected) = (warm_recording(&site).await, echo(100).1);
    site.await_witness().await;
    let id = query_that_waits_for(&site, &gate, &recording, GATEWAYS).await;
    site.on(&["node-0"], TestCluster::kill);
    eventually("the other node takes it over", async || {
        let record = site.etcd_get(&format!("/contrail/queries/{id}")).await.unwrap();
        record.contains(r#""coordinator":"node-1""#)
    })
    .await;
    site.on(GATEWAYS, TestCluster::resume);
    assert_answer(&site.client, &id, &expected).await;
}

/// Node N knows only gateway N. Node-0 is a process, for the sake of its log.
#[tokio::test(flavor = "multi_thread")]
async fn a_coordinator_that_alone_has_lost_the_store_gives_its_query_up() {
    let (cluster, gate) = StoreGate::with_cluster(2);
    let [mut stranded, mut sound] = [0, 1].map(|index| cluster.node_settings(index).unwrap());
    stranded.store.endpoints.truncate(1);
    sound.store.endpoints.truncate(1);
    let _nodes = (spawn_node(&cluster, &stranded), NodeTask::start(sound));
    let log = cluster.status("node-0").unwrap().log;
    let site = Site::around(cluster, 2).await;

    let (recording, expected, sound) = (warm_recording(&site).await, echo(100).1, site.through(1));
    // A stall may cost node-0 its lease, and so the query, before it has missed the store.
    until_a_fault_strikes(async |_| {
        let id = query_that_waits_for(&site, &gate, &recording, &["gateway-0"]).await;
        ended(&sound, &id).await;
        let has_let_go = fs::read_to_string(&log).unwrap().contains(CUT_OFF);
        assert_answer(&sound, &id, &expected).await;
        site.on(&["gateway-0"], TestCluster::resume);
        has_let_go
    })
    .await;
}

/// It asks etcd, since a node without the store or a voucher answers nobody.
async fn start_as_member(site: &Site, settings: NodeSettings) {
    let (name, etcd) = (settings.name.clone(), connect_to_etcd(site).await);
    NodeTask::start(settings);
    let has_name = |entry: &KeyValue| entry.json().is_ok_and(|it: Member| it.view.name == name);
    let is_listed =
        async || etcd.list(MEMBERS_PREFIX).await.is_ok_and(|it| it.iter().any(has_name));
    eventually("the node is a member", is_listed).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_revoked_first_token_opens_nothing_while_etcd_is_empty_and_the_store_is_away() {
    let (_hole, nowhere) = black_hole().await;
    let cluster = block_in_place(|| TestCluster::light(2)).unwrap();
    let client = Client::new(&cluster.client_settings().unwrap()).unwrap();
    let site = Site { cluster, client };
    let mut node = NodeTask::start(site.cluster.node_settings(0).unwrap());
    let client = site.through(0);
    eventually("the node serves", async || client.cluster().await.is_ok()).await;
    let first = client.session().await.unwrap().id;
    let is_safe = async || match client.revoke_token(&first).await {
        Ok(revoked) => !revoked.pending,
        Err(error) => error.code() == Some(ErrorCode::Unauthenticated),
    };
    eventually("the store has the revocation", is_safe).await;
    node.stop().await;
    Snapshot::default().restore(&connect_to_etcd(&site).await).await;

    // This one has never seen the revocation.
    let mut stranded = site.cluster.node_settings(1).unwrap();
    stranded.store.endpoints = vec![format!("https://{nowhere}")];
    start_as_member(&site, stranded).await;
    let (settings, http) = (site.settings_for(1), trusting(&site).build().unwrap());
    let status = async |path: &str| {
        let request = http.get(format!("{}{path}", settings.nodes[0]));
        request.bearer_auth(settings.token.reveal()).send().await.unwrap().status().as_u16()
    };
    let paths = ["/v1/cluster", "/v1/cluster/load", "/v1/catalog/rebuild", "/metrics"];
    assert_eq!(futures::future::join_all(paths.map(status)).await, [503; 4]);
}

/// The three nodes with the lowest IDs never have the store. Only a status is asked for, which adopts nothing.
#[tokio::test(flavor = "multi_thread")]
async fn a_query_that_nobody_reads_ends_though_no_reaper_has_the_store() {
    let (_hole, nowhere) = black_hole().await;
    let cluster = block_in_place(|| TestCluster::light(4)).unwrap();
    let client = Client::new(&cluster.client_settings().unwrap()).unwrap();
    let mut site = Site { cluster, client };
    let settings_of = |index| site.cluster.node_settings(index).unwrap();
    let mut by_id = [0, 1, 2, 3];
    by_id.sort_by_key(|&index| PeerId::fresh(&settings_of(index).name));
    let [reapers @ .., sound] = by_id;
    site.client = site.through(sound);

    // The query cannot end while the only node has silent executors.
    let silent = Launcher::Thread(|channel| while channel.receive().is_some() {});
    let mut coordinator = NodeTask::with_executors(settings_of(sound), silent);
    eventually("the node serves", async || site.client.cluster().await.is_ok()).await;
    let (recording, (query, expected)) = (site.record_echo(100).await, echo(100));
    let id = site.client.submit(&recording, &query).await.unwrap().id;
    coordinator.stop().await;

    for mut stranded in reapers.map(settings_of) {
        stranded.store.endpoints = vec![format!("https://{nowhere}")];
        start_as_member(&site, stranded).await;
    }
    NodeTask::start(settings_of(sound));
    let status = ended(&site.client, &id).await;
    assert_eq!((status.state, status.coordinator), (QueryState::Done, format!("node-{sound}")));
    assert_answer(&site.client, &id, &expected).await;
}

/// The node with the lower ID never has the store, without which no query can be removed.
#[tokio::test(flavor = "multi_thread")]
async fn a_query_expires_though_the_first_reaper_has_no_store() {
    let (_hole, nowhere) = black_hole().await;
    let cluster = block_in_place(|| TestCluster::light(2)).unwrap();
    let client = Client::new(&cluster.client_settings().unwrap()).unwrap();
    let mut site = Site { cluster, client };
    let mut by_id = [0, 1].map(|index| (index, site.cluster.node_settings(index).unwrap()));
    by_id.sort_by_key(|(_, settings)| PeerId::fresh(&settings.name));
    let [(_, mut stranded), (second, mut sound)] = by_id;
    site.client = site.through(second);

    let mut node = NodeTask::start(sound.clone());
    eventually("the node serves", async || site.client.cluster().await.is_ok()).await;
    let id = site.client.submit(&site.record_echo(1).await, &echo(1).0).await.unwrap().id;
    assert_eq!(ended(&site.client, &id).await.state, QueryState::Done);
    node.stop().await;

    stranded.store.endpoints = vec![format!("https://{nowhere}")];
    (stranded.limits.query_retention_seconds, sound.limits.query_retention_seconds) = (1, 1);
    start_as_member(&site, stranded).await;
    NodeTask::start(sound);
    let is_gone = async || {
        let status = site.client.status(&id).await;
        status.is_err_and(|error| error.code() == Some(ErrorCode::UnknownQuery))
    };
    eventually("the query expires", is_gone).await;
}

/// A query about it needs the store only for its answer.
async fn warm_recording(site: &Site) -> String {
    let (recording, query) = (site.record_echo(100).await, echo(100).0);
    // A node remembers a graph, but not that there is none. Without one, node-0 could begin only if
    // some summary had happened to be made there.
    site.ok(&format!("link {recording} --policy {}", query.policy), "").await;
    for client in [site.through(1), site.through(0)] {
        ended(&client, &client.submit(&recording, &query).await.unwrap().id).await;
    }
    recording
}

/// Has node-0 accept a query, and pauses the gateways before its answer is stored. Returns its ID.
async fn query_that_waits_for(
    site: &Site,
    gate: &StoreGate,
    recording: &str,
    gateways: &[&str],
) -> String {
    gate.hold("answers");
    let id = site.through(0).submit(recording, &echo(100).0).await.unwrap().id;
    site.on(gateways, TestCluster::pause);
    gate.release();
    id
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
    // It has other reasons until a node has vouched for etcd, and while that stalls.
    let blames_the_store = async || match stranded.submit(&recording, &query).await {
        Err(Error::Unreachable(reason)) => reason == "this node cannot reach the store",
        outcome => panic!("the client was not sent elsewhere: {outcome:?}"),
    };
    eventually("the node says that it lacks the store", blames_the_store).await;

    // One of the three begins there.
    for lane in 0..3 {
        let client = site.client.spread(lane);
        assert_answer(&client, &client.submit(&recording, &query).await.unwrap().id, &expected)
            .await;
    }

    site.on(&["etcd-0", "etcd-1", "etcd-2"], TestCluster::pause);
    let is_unready = async || stranded.cluster().await.unwrap_err().to_string().contains("/readyz");
    eventually("the node is no longer ready", is_unready).await;
    // A client that has chosen the node already does not ask whether it is ready.
    let (settings, http) = (site.settings_for(0), trusting(&site).build().unwrap());
    let request = http.get(format!("{}/v1/cluster", settings.nodes[0]));
    let refusal = request.bearer_auth(settings.token.reveal()).send().await.unwrap();
    assert_eq!(refusal.status(), reqwest::StatusCode::SERVICE_UNAVAILABLE);
    let reason = refusal.text().await.unwrap();
    assert!(reason.contains("this node has lost etcd"), "{reason}");
}
