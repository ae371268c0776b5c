//! Queries that are answered first, and then saved with their answer in one commit.

use std::collections::BTreeSet;
use std::time::Duration;

use contrail_api::{ErrorCode, GraphState, NewToken, QueryState, QueryStatus};
use contrail_client::{Client, Error};
use contrail_etcd::{Txn, TxnOp};
use contrail_launcher::testing::TestCluster;
use contrail_query::Policy;
use contrail_store::Gateways;
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt};
use object_store::{ObjectMeta, ObjectStore, ObjectStoreExt};
use tokio::time::sleep;

use crate::access::connect_to_etcd;
use crate::api::code;
use crate::audit::{destroy_machine, entries};
use crate::harness::{Site, assert_answer, echo, ended, eventually, within_limit};
use crate::outages::until_ok;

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
async fn a_quick_query_is_one_commit_and_one_put_with_its_audit_entry() {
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

    // An equal request would share an earlier one's audit entry.
    let shares_its_round = async || {
        let secret = site.token_for("bob").await.secret;
        let id = site.through_as(0, &secret).submit(&recording, &echo(1).0).await.unwrap().id;
        ledger_objects_with(&site, &id).await.iter().any(|text| text.contains("POST /v1/queries"))
    };
    eventually("a query and its audit entry are one object", shares_its_round).await;
}

/// The texts of the ledger's objects that name the query.
async fn ledger_objects_with(site: &Site, id: &str) -> Vec<String> {
    let store = Gateways::connect(&site.cluster.node_settings(0).unwrap().store).unwrap();
    let number = u128::from_str_radix(id, 16).unwrap().to_string();
    // An object may be merged into another before it is read.
    let read_all = async || {
        let read = async |object: ObjectMeta| store.get(&object.location).await?.bytes().await;
        store.list(Some(&"ledger".into())).and_then(read).try_collect::<Vec<_>>().await
    };
    let texts = until_ok("the ledger is read", read_all).await;
    let texts = texts.iter().map(|text| String::from_utf8_lossy(text).into_owned());
    texts.filter(|text| text.contains(&number)).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_query_that_only_etcd_has_is_stored_before_any_reply_shows_it() {
    let site = Site::start(1).await;
    let (recording, etcd) = (linked(&site, 1).await, connect_to_etcd(&site).await);
    let (client, (query, expected)) = (&site.client, echo(1));
    let model =
        ended(client, &client.submit_once(&recording, &query, "key").await.unwrap().id).await.id;
    let saved = async |kind| etcd.get(&format!("/contrail/{kind}/{model}")).await.unwrap().unwrap();
    let (record, answer) = (saved("queries").await, saved("answers").await);
    let fields: serde_json::Value = record.json().unwrap();
    for (number, way) in ["repeat", "status", "results", "cancel", "list"].into_iter().enumerate() {
        // As if a node had died right after its commit.
        let id = format!("{}{number:08}", &model[..24]);
        let commit = [
            TxnOp::put(format!("/contrail/queries/{id}"), record.value(), None),
            TxnOp::put(format!("/contrail/answers/{id}"), answer.value(), None),
            TxnOp::put(fields["idempotency_key"].as_str().unwrap(), format!("\"{id}\""), None),
        ];
        etcd.txn(Txn::new().and_then(commit)).await.unwrap();
        match way {
            "repeat" => {
                assert_eq!(client.submit_once(&recording, &query, "key").await.unwrap().id, id)
            }
            "status" => assert_eq!(client.status(&id).await.unwrap().state, QueryState::Done),
            "results" => assert_answer(client, &id, &expected).await,
            "cancel" => assert_eq!(client.cancel(&id).await.unwrap().state, QueryState::Done),
            _ => assert!(
                client
                    .queries(&Default::default())
                    .await
                    .unwrap()
                    .queries
                    .iter()
                    .any(|it| it.id == id)
            ),
        }
        assert!(!ledger_objects_with(&site, &id).await.is_empty(), "after a {way}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn nothing_is_acknowledged_while_the_store_takes_no_entries_and_an_accepted_query_goes_on() {
    let (site, gate) = Site::with_gate(1).await;
    let (recording, client) = (linked(&site, 100).await, &site.client);
    ask_quickly(client, &recording).await;
    gate.hold("answers");
    let accepted = client.submit(&recording, &echo(100).0).await.unwrap().id;
    gate.hold("ledger");
    let has_ended = async || site.etcd_get(&format!("/contrail/ended/{accepted}")).await.is_some();
    eventually("the accepted query ends", has_ended).await;

    let (impatient, query) = (client.clone().with_retry_timeout(Duration::ZERO), echo(1).0);
    let token = NewToken { user: "ann".into(), ..NewToken::default() };
    for _ in ["the first request", "its repeat"] {
        let outcomes = tokio::join!(
            impatient.submit_once(&recording, &query, "key"),
            impatient.status(&accepted),
            impatient.issue_token(&token),
        );
        let refusals = [outcomes.0.err(), outcomes.1.err(), outcomes.2.err()];
        assert!(
            refusals.iter().all(|it| matches!(it, Some(Error::Unreachable(_)))),
            "{refusals:?}"
        );
    }
    gate.release();
    let id = client.submit_once(&recording, &query, "key").await.unwrap().id;
    assert_answer(client, &id, &echo(1).1).await;
    assert_answer(client, &accepted, &echo(100).1).await;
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
