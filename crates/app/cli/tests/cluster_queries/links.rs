//! A link is a saved job: it has a user, changes hands, and can be stopped.

use std::time::Duration;

use contrail_api::{ErrorCode, Graph, GraphState, JobKind, QueryFilter, QueryState, Warmth};
use contrail_client::Client;
use contrail_etcd::{Txn, TxnOp};
use contrail_launcher::testing::TestCluster;
use contrail_query::{Policy, canonical_text};
use contrail_recording::RecordingId;
use contrail_settings::Limits;
use contrail_store::Gateways;
use contrail_workload::{Generated, Guest};
use futures::{TryStreamExt, future::join_all};
use object_store::{ObjectStore, ObjectStoreExt};

use crate::access::connect_to_etcd;
use crate::faults::executors_of;
use crate::harness::{Site, assert_answer, echo, ended, eventually, within_limit};

/// Linking so many takes ten core-seconds under `data` and five times that under `index`, where each
/// step that needs a running link takes a few requests.
const INSTRUCTIONS: u64 = 2_000_000_000;

#[tokio::test(flavor = "multi_thread")]
async fn a_link_takes_its_users_share_until_it_is_cancelled_or_its_recording_goes() {
    let site = Site::with_limits(2, Limits { queries_per_user: 1, ..Limits::default() }).await;
    let id = site.generate(Guest::Routing, INSTRUCTIONS, 1).await.recording.id();
    let (small, (query, expected)) = (site.record_echo(1).await, echo(1));
    let ann = site.through_as(0, &site.token_for("ann").await.secret);
    let bob = site.through_as(1, &site.token_for("bob").await.secret);

    let link = ann.link(id, Policy::Index).await.unwrap().link.unwrap();
    let (joined, listed) =
        tokio::join!(bob.link(id, Policy::Index), graph(&bob, id, Policy::Index));
    for seen in [joined.unwrap(), listed] {
        let seen = (seen.state, seen.link.unwrap(), seen.user.unwrap());
        assert_eq!(seen, (GraphState::Linking, link.clone(), "ann".into()));
    }
    assert_eq!(ann.submit(&small, &query).await.unwrap_err().code(), Some(ErrorCode::Busy));
    assert_eq!(ann.link(id, Policy::Copy).await.unwrap_err().code(), Some(ErrorCode::Busy));
    assert_eq!(bob.cancel(&link).await.unwrap_err().code(), Some(ErrorCode::Forbidden));
    assert!(site.ok(&format!("info {id}"), "").await.contains(&format!("for ann, as {link}")));
    assert_eq!(ann.cancel(&link).await.unwrap().state, QueryState::Cancelled);
    await_idle_workers(&site).await;
    assert_eq!(graph(&bob, id, Policy::Index).await.state, GraphState::Absent);
    assert_answer(&ann, &ann.submit(&small, &query).await.unwrap().id, &expected).await;

    // Requests that race make one link, and it does not keep its recording.
    let nodes = [0, 1, 0, 1].map(|node| site.through(node));
    let replies = join_all(nodes.iter().map(|node| node.link(id, Policy::Index))).await;
    let links: Vec<String> = replies.into_iter().map(|one| one.unwrap().link.unwrap()).collect();
    assert!(links.iter().all(|one| *one == links[0] && *one != link), "{links:?}");
    site.client.delete_recording(id).await.unwrap();
    let error = ended(&site.client, &links[0]).await.error.unwrap();
    assert!(error.code == ErrorCode::Cancelled && error.message.contains("deleted"), "{error}");
    await_idle_workers(&site).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_link_that_was_joined_ends_as_done() {
    let site = Site::start(2).await;
    let id = site.generate(Guest::Routing, INSTRUCTIONS, 2).await.recording.id();
    let link = running_link(&site.through(0), id).await;
    let joiner = site.through(1);
    let is_linked =
        async || joiner.link(id, Policy::Data).await.unwrap().state == GraphState::Linked;
    eventually("the graph is there", is_linked).await;
    assert_eq!(ended(&joiner, &link).await.state, QueryState::Done);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_link_outlasts_a_rebuild_of_the_catalog() {
    let site = Site::start(1).await;
    let etcd = connect_to_etcd(&site).await;
    let write = async |change| etcd.txn(Txn::new().and_then([change])).await.unwrap();
    let id = site.generate(Guest::Routing, INSTRUCTIONS, 2).await.recording.id();
    // The rebuild stands still, as if its node were paused.
    write(TxnOp::put("/contrail/catalog/rebuilder", "", None)).await;
    let link = running_link(&site.client, id).await;
    let claim = site.client.recording(id).await.unwrap().claim;
    crate::rollbacks::damage_folder(&etcd, &claim).await;
    let impatient = site.client.clone().with_retry_timeout(Duration::from_secs(3));
    impatient.recordings().await.unwrap_err();
    write(TxnOp::delete("/contrail/catalog/rebuilder", None)).await;
    assert_eq!(ended(&site.client, &link).await.state, QueryState::Done);
    whoever_has_joined_a_link_begins_another_if_its_token_is_revoked(&site, id).await;
}

async fn whoever_has_joined_a_link_begins_another_if_its_token_is_revoked(
    site: &Site,
    id: RecordingId,
) {
    let (ann, etcd) = (site.token_for("ann").await, connect_to_etcd(site).await);
    site.through_as(0, &ann.secret).link(id, Policy::Index).await.unwrap();
    let (key, command) =
        (format!("/contrail/links/{id}/index"), format!("link {id} --policy index"));
    let revoke = async {
        let is_joined = async || etcd.get(&key).await.unwrap().is_none_or(|it| it.version() > 1);
        eventually("the command has joined", is_joined).await;
        site.client.revoke_token(&ann.token.id).await.unwrap();
        let user = async || graph(&site.client, id, Policy::Index).await.user;
        eventually("it links", async || user().await.as_deref() == Some("administrator")).await;
    };
    tokio::select! {
        () = revoke => {}
        _ = site.ok(&command, "") => {}
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_link_outlives_its_coordinator_though_nobody_waits_for_it() {
    let site = Site::start(3).await;
    let Generated { recording, incidents } = site.generate(Guest::Routing, INSTRUCTIONS, 2).await;
    let (id, other) = (recording.id(), site.through(1));
    let take_over = async {
        loop {
            let link = running_link(&site.through(0), id).await;
            site.on(&["node-0"], TestCluster::kill);
            let status = ended(&other, &link).await;
            assert_eq!((status.kind, status.state), (JobKind::Link, QueryState::Done));
            if status.coordinator != "node-0" {
                return link;
            }
            // The kill came too late.
            site.on(&["node-0"], TestCluster::start);
            other.unlink(id, Policy::Data).await.unwrap();
        }
    };
    let link = within_limit("another node ends the link", take_over).await;
    assert_eq!(graph(&other, id, Policy::Data).await.state, GraphState::Linked);
    let list = async |kind| {
        let listed = other.queries(&QueryFilter { kind, ..QueryFilter::default() }).await.unwrap();
        Vec::from_iter(listed.queries.into_iter().map(|one| one.id))
    };
    let links = list(Some(JobKind::Link)).await;
    assert_eq!(links[0], link);

    let incident = incidents.iter().find(|one| one.query.policy == Policy::Data).unwrap();
    let query = other.submit(&id.to_string(), &incident.query).await.unwrap().id;
    assert_answer(&other, &query, &canonical_text(&incident.answer)).await;
    assert_eq!(ended(&other, &query).await.progress.unwrap().warmth, Warmth::Linked);
    assert_eq!(list(None).await, [query]);
    assert_eq!(list(Some(JobKind::Link)).await, links);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_link_that_saves_its_results_makes_a_true_graph_and_leaves_none_of_them() {
    let site = Site::start(2).await;
    let client = site.through(0);
    let (Generated { recording, .. }, link) = saving_link(&site, 3).await;
    client.cancel(&link).await.unwrap();
    eventually("its results go", async || !has_saved_results(&site, recording.id()).await).await;

    let (Generated { recording, incidents }, link) = saving_link(&site, 4).await;
    assert_eq!(ended(&client, &link).await.state, QueryState::Done);
    for incident in incidents.iter().filter(|one| one.query.policy == Policy::Data) {
        let query = client.submit(&recording.id().to_string(), &incident.query).await.unwrap().id;
        assert_answer(&client, &query, &canonical_text(&incident.answer)).await;
        assert_eq!(ended(&client, &query).await.progress.unwrap().warmth, Warmth::Linked);
    }
    eventually("its results go", async || !has_saved_results(&site, recording.id()).await).await;
}

/// If the cancellation is slower than the takeover, the successor deletes them.
#[tokio::test(flavor = "multi_thread")]
async fn a_link_cancelled_while_it_has_no_coordinator_leaves_no_saved_results() {
    let site = Site::start(2).await;
    let id = site.generate(Guest::Routing, INSTRUCTIONS, 1).await.recording.id();
    let (store, other) = (store_of(&site), site.through(1));
    store.put(&format!("{}/result", saved_results(id)).into(), "saved".into()).await.unwrap();
    assert!(has_saved_results(&site, id).await);
    let link = running_link(&site.through(0), id).await;
    site.on(&["node-0"], TestCluster::kill);
    other.cancel(&link).await.unwrap();
    eventually("its results go", async || !has_saved_results(&site, id).await).await;
}

/// Starts a link under `data`. If that ends before a slow reply can name it, it is followed by another.
async fn running_link(client: &Client, id: RecordingId) -> String {
    let start = async {
        loop {
            if let Some(link) = client.link(id, Policy::Data).await.unwrap().link {
                return link;
            }
            client.unlink(id, Policy::Data).await.unwrap();
        }
    };
    within_limit("a reply names a running link", start).await
}

/// Kills `node-1` whenever it works, until a link has saved results. One that ends sooner is followed by a longer one.
async fn saving_link(site: &Site, seed: u64) -> (Generated, String) {
    let client = site.through(0);
    for instructions in [1, 2, 4, 8].map(|factor| factor * INSTRUCTIONS) {
        let generated = site.generate(Guest::Routing, instructions, seed).await;
        let id = generated.recording.id();
        let link = running_link(&client, id).await;
        let has_ended = async || client.status(&link).await.unwrap().state != QueryState::Running;
        let saves_or_ends = async || {
            if !executors_of(site.cluster.status("node-1").unwrap().pid.unwrap()).is_empty() {
                site.on(&["node-1"], TestCluster::kill);
                site.on(&["node-1"], TestCluster::start);
            }
            has_saved_results(site, id).await || has_ended().await
        };
        eventually("the link saves or ends", saves_or_ends).await;
        if !has_ended().await {
            return (generated, link);
        }
        assert_eq!(ended(&client, &link).await.state, QueryState::Done);
    }
    panic!("no link has saved its results")
}

async fn has_saved_results(site: &Site, id: RecordingId) -> bool {
    store_of(site).list(Some(&saved_results(id).into())).try_next().await.unwrap().is_some()
}

fn saved_results(id: RecordingId) -> String {
    format!("derived/{id}/graphs/data/unfinished")
}

fn store_of(site: &Site) -> Gateways {
    Gateways::connect(&site.cluster.node_settings(0).unwrap().store).unwrap()
}

async fn graph(client: &Client, id: RecordingId, policy: Policy) -> Graph {
    let graphs = client.graphs(id).await.unwrap().graphs;
    graphs.into_iter().find(|graph| graph.policy == policy.name()).unwrap()
}

async fn await_idle_workers(site: &Site) {
    let is_idle = async || {
        let ask = |node: &contrail_client::Node| node.stream("/v1/cluster/load");
        let page: contrail_api::LoadPage = site.client.json(ask).await.unwrap();
        page.nodes.iter().all(|node| node.load.as_ref().is_some_and(|load| load.queries == 0))
    };
    eventually("the workers have no job", is_idle).await;
}
