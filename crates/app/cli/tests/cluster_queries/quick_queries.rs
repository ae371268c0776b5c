//! Queries that are answered first, and then saved with their answer in one commit.

use std::collections::BTreeSet;
use std::time::Duration;

use contrail_api::{ErrorCode, GraphState, QueryState, QueryStatus};
use contrail_client::{Client, Error};
use contrail_launcher::testing::TestCluster;
use contrail_query::Policy;
use contrail_store::Gateways;
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt};
use object_store::ObjectStore;
use tokio::time::sleep;

use crate::access::connect_to_etcd;
use crate::api::code;
use crate::audit::{destroy_machine, entries};
use crate::harness::{GATEWAYS, Site, assert_answer, echo, ended, eventually, within_limit};

const ETCD: &[&str] = &["etcd-0", "etcd-1", "etcd-2"];

/// An echo recording that is linked, and that everyone may read.
async fn linked(site: &Site, messages: u64) -> String {
    let recording = site.record_echo(messages).await;
    site.ok(&format!("recordings share {recording} everyone"), "").await;
    let link = async || site.client.link(recording.parse().unwrap(), Policy::Data).await.unwrap();
    eventually("it is linked", async || link().await.state == GraphState::Linked).await;
    recording
}

/// Asks about the first message until the reply has the rows, which on a slow machine it may not at first.
async fn ask_quickly(client: &Client, recording: &str) -> QueryStatus {
    let (query, expected) = echo(1);
    let ask = async {
        loop {
            let status = match client.submit(recording, &query).await {
                Err(error) if error.code() == Some(ErrorCode::Busy) => {
                    sleep(Duration::from_secs(1)).await;
                    continue;
                }
                outcome => outcome.unwrap(),
            };
            if let Some(text) = &status.text {
                assert_eq!(*text, expected);
                return status;
            }
            ended(client, &status.id).await;
        }
    };
    within_limit("a query is answered at once", ask).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_quick_query_is_one_commit_with_its_audit_entry_and_stores_nothing() {
    let site = Site::start(2).await;
    let (recording, etcd) = (linked(&site, 1).await, connect_to_etcd(&site).await);
    let ann = site.through_as(0, &site.token_for("ann").await.secret);
    let status = ask_quickly(&ann, &recording).await;
    let id = &status.id;
    assert_eq!((status.state, status.attempts), (QueryState::Done, 1));

    let mut keys = etcd.list("/contrail/").await.unwrap();
    keys.retain(|entry| {
        entry.key_str().unwrap().contains(id) || entry.value_str() == Ok(&format!("\"{id}\""))
    });
    let kinds = keys.iter().map(|entry| entry.key_str().unwrap().split('/').nth(2).unwrap());
    assert_eq!(Vec::from_iter(kinds), ["answers", "ended", "keys", "queries"]);
    let revisions = keys.iter().flat_map(|entry| [entry.create_revision(), entry.mod_revision()]);
    assert_eq!(BTreeSet::from_iter(revisions).len(), 1);

    // Another node gives all that it gives of any query.
    let other = site.through(1);
    assert_answer(&other, id, &echo(1).1).await;
    let seen = other.status(id).await.unwrap();
    assert_eq!((seen.answer, seen.text), (status.answer, None));
    assert_eq!(other.cancel(id).await.unwrap().state, QueryState::Done);
    assert!(String::from_utf8_lossy(&other.trace(id).await.unwrap()).contains(r#""name":"read""#));
    let store = Gateways::connect(&site.cluster.node_settings(0).unwrap().store).unwrap();
    let objects =
        store.list(None).try_filter(|it| std::future::ready(it.location.as_ref().contains(id)));
    assert_eq!(objects.count().await, 0);

    // Without the store, etcd keeps each entry. An equal request would share an earlier one's.
    site.on(GATEWAYS, TestCluster::kill);
    let shares_its_commit = async || {
        let secret = site.token_for("bob").await.secret;
        let id = site.through_as(0, &secret).submit(&recording, &echo(1).0).await.unwrap().id;
        let saved = etcd.get(&format!("/contrail/queries/{id}")).await.unwrap().unwrap();
        let batches = etcd.list("/contrail/audit/unstored/").await.unwrap();
        batches.iter().any(|batch| {
            batch.mod_revision() == saved.create_revision()
                && batch.value_str().unwrap().contains("POST /v1/queries")
        })
    };
    eventually("a query and its audit entry have one revision", shares_its_commit).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_quick_query_and_its_audit_entry_outlive_their_machine() {
    let site = Site::start(2).await;
    let recording = linked(&site, 1).await;
    let ann = site.through_as(0, &site.token_for("ann").await.secret);
    let id = ask_quickly(&ann, &recording).await.id;
    destroy_machine(&site, 0);
    assert_answer(&site.through(1), &id, &echo(1).1).await;
    let is_logged = async || {
        let logged = entries(&site, &format!("--user ann --recording {recording}")).await;
        logged.iter().any(|entry| entry.action.detail == Some(echo(1).0.to_json()))
    };
    eventually("the query is in the audit log", is_logged).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_dies_between_the_run_and_the_commit_has_told_nothing_and_a_repeat_makes_one_query()
 {
    let site = Site::start(2).await;
    let (recording, (query, expected)) = (linked(&site, 1).await, echo(1));
    let doomed = site.through(0);
    ask_quickly(&doomed, &recording).await;
    let doomed = doomed.with_retry_timeout(Duration::ZERO);
    let count = async || site.through(1).queries(&Default::default()).await.unwrap().queries.len();

    // A frozen etcd takes the commit into its socket, and may apply it when it wakes.
    let before = count().await;
    site.on(ETCD, TestCluster::pause);
    let kill = async {
        sleep(Duration::from_millis(500)).await;
        site.on(&["node-0"], TestCluster::kill);
    };
    let (reply, ()) = tokio::join!(doomed.submit_once(&recording, &query, "key"), kill);
    assert!(matches!(reply, Err(Error::Unreachable(_))), "{reply:?}");
    site.on(ETCD, TestCluster::resume);

    let survivor = site.through(1);
    let id = survivor.submit_once(&recording, &query, "key").await.unwrap().id;
    assert_answer(&survivor, &id, &expected).await;
    assert_eq!(survivor.submit_once(&recording, &query, "key").await.unwrap().id, id);
    assert_eq!(count().await, before + 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn one_key_makes_one_quick_query_on_any_node_even_once_its_recording_is_deleted() {
    let site = Site::start(2).await;
    let (recording, (query, expected)) = (linked(&site, 2).await, echo(1));
    let clients = [site.through(0), site.through(1)];
    for client in &clients {
        ask_quickly(client, &recording).await;
    }
    let submit = |place: usize| clients[place % 2].submit_once(&recording, &query, "key");
    let replies = join_all((0..20).map(submit)).await;
    let ids = BTreeSet::from_iter(replies.into_iter().map(|reply| reply.unwrap().id));
    assert_eq!(ids.len(), 1);
    let other = clients[0].submit_once(&recording, &echo(2).0, "key").await;
    assert_eq!(code(other), ErrorCode::IdempotencyConflict);

    // Both nodes still have the recording, its graph and its claims in memory.
    let id = ended(&site.client, ids.first().unwrap()).await.id;
    site.ok(&format!("recordings delete {recording}"), "").await;
    for client in &clients {
        assert_eq!(code(client.submit(&recording, &query).await), ErrorCode::UnknownRecording);
        assert_eq!(client.submit_once(&recording, &query, "key").await.unwrap().id, id);
        assert_answer(client, &id, &expected).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_quick_query_remembers_a_claim_that_its_node_had_not_seen() {
    let site = Site::start(1).await;
    let (recording, etcd) = (linked(&site, 1).await, connect_to_etcd(&site).await);
    let claims_of_next = async || {
        let id = ask_quickly(&site.client, &recording).await.id;
        let saved = etcd.get(&format!("/contrail/queries/{id}")).await.unwrap().unwrap();
        saved.json::<serde_json::Value>().unwrap()["claims"].as_array().unwrap().len()
    };
    assert_eq!(claims_of_next().await, 1);
    let (ann, copy) = (
        site.through_as(0, &site.token_for("ann").await.secret),
        object_store::memory::InMemory::new(),
    );
    ann.download(recording.parse().unwrap(), &copy, &|_, _| ()).await.unwrap();
    ann.upload(&copy, "copy", &|_, _| ()).await.unwrap();
    assert_eq!(claims_of_next().await, 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_linked_answer_that_is_too_long_for_its_reply_is_streamed_whole() {
    let site = Site::start(1).await;
    let recording = linked(&site, 16).await;
    ask_quickly(&site.client, &recording).await;
    let (query, expected) = echo(16);
    let status = site.client.submit(&recording, &query).await.unwrap();
    assert_eq!(status.text, None);
    assert_answer(&site.client, &status.id, &expected).await;
    let command = format!("query {recording} --spec - --format canonical");
    for (query, expected) in [echo(1), echo(16)] {
        assert!(site.ok(&command, &query.to_json()).await == expected);
    }
}
