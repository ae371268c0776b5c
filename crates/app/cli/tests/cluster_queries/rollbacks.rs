//! A cluster whose etcd goes back, or is emptied, under running nodes.

#[path = "../../../../cluster/node/src/sign_on/mock_provider.rs"]
mod mock_provider;

use std::time::Duration;

use contrail_api::{
    ClaimChoice, ErrorCode, NewQuery, QueryFilter, QueryState, SignOnGrant, SignOnOutcome, Spec,
};
use contrail_client::Client;
use contrail_etcd::{
    Compare, CompareOp, DISPOSABLE_KEY, Era, Etcd, IMPORT_READY_KEY, KeyValue, Txn, TxnOp,
    imported_key,
};
use contrail_launcher::testing::TestCluster;
use object_store::memory::InMemory;
use serde_json::json;
use tokio::task::block_in_place;

use self::mock_provider::MockProvider;
use crate::access::connect_to_etcd;
use crate::across::submit_with_key;
use crate::api::{code, get};
use crate::audit::destroy_machine;
use crate::harness::{GATEWAYS, Site, assert_answer, echo, ended, eventually, spawn_node};
use crate::strangers::trusting;

const RESTORE_ORDERS: [&str; 7] = [
    "restart rebuild restore",
    "restart restore rebuild",
    "rebuild restart restore",
    "rebuild restore restart",
    "restore rebuild restart",
    "pause restart resume rebuild pause restore resume",
    "stop pause restore restart resume rebuild",
];

/// What nodes keep in etcd. The launcher's keys, and those under leases, are left alone.
#[derive(Default)]
pub(crate) struct Snapshot(Vec<KeyValue>);

impl Snapshot {
    pub(crate) async fn take(etcd: &Etcd) -> Snapshot {
        let mut entries = etcd.list("/contrail/").await.unwrap();
        entries.retain(|entry| {
            let area = entry.key_str().unwrap().split('/').nth(2).unwrap();
            entry.lease() == 0 && !["joined", "launcher", "store"].contains(&area)
        });
        Snapshot(entries)
    }

    async fn once_started(etcd: &Etcd) -> Snapshot {
        await_migration(etcd).await;
        Snapshot::take(etcd).await
    }

    async fn import(&self, etcd: &Etcd) {
        import(etcd, self.0.iter().map(|it| (it.key_str().unwrap(), it.value()))).await;
    }

    pub(crate) async fn restore(&self, etcd: &Etcd) {
        let mut later = Snapshot::take(etcd).await.0;
        later.retain(|entry| self.0.iter().all(|old| old.key() != entry.key()));
        let mut changes =
            Vec::from_iter(later.iter().map(|entry| TxnOp::delete(entry.key(), None)));
        changes.extend(self.0.iter().map(|entry| TxnOp::put(entry.key(), entry.value(), None)));
        if self.0.is_empty() {
            // Nodes write these at any moment, so some may have come since the list was read.
            changes.extend(contrail_etcd::empty(&[]));
        }
        // A late repeat of this write does nothing.
        let once = format!("/restored/{}", rand::random::<u64>());
        changes.push(TxnOp::put(&*once, "", None));
        let is_first = Compare::version(once, CompareOp::Equal, 0);
        etcd.txn(Txn::new().when([is_first]).and_then(changes)).await.unwrap();
    }
}

/// It changes the head key too, as every writer of a folder does. So each node's next request meets the damage.
pub(crate) async fn damage_folder(etcd: &Etcd, claim: &str) {
    let damage = TxnOp::put(format!("/contrail/catalog/uploads/{claim}"), "{", None);
    let head = TxnOp::put("/contrail/catalog/uploads_head", claim, None);
    etcd.txn(Txn::new().and_then([damage, head])).await.unwrap();
}

pub(crate) async fn await_migration(etcd: &Etcd) {
    let is_disposable = async || matches!(etcd.get(DISPOSABLE_KEY).await, Ok(Some(_)));
    eventually("the store has all that etcd has", is_disposable).await;
}

/// As `contrail cluster restore` does, but without waiting for the nodes.
pub(crate) async fn import(etcd: &Etcd, backup: impl Iterator<Item = (&str, &[u8])>) {
    let puts = backup.map(|(key, value)| TxnOp::put(imported_key(key), value, None));
    for put in puts.chain([TxnOp::put(IMPORT_READY_KEY, "", None)]) {
        etcd.txn(Txn::new().and_then([put])).await.unwrap();
    }
}

pub(crate) async fn await_import(etcd: &Etcd) {
    let is_done = async || matches!(etcd.get(IMPORT_READY_KEY).await, Ok(None));
    eventually("the backup is restored", is_done).await;
}

/// As the API's documents say: the request is repeated until its reply calls the revocation safe.
async fn revoke(site: &Site, token: &str) {
    let is_safe = async || !site.client.revoke_token(token).await.unwrap().pending;
    eventually("the revocation is acknowledged", is_safe).await;
}

async fn sign_on_as(
    site: &Site,
    client: &Client,
    account: &str,
    address: &str,
) -> Result<Client, contrail_client::Error> {
    // The code names the account, since a request that was given up may reach the provider late.
    let grant = SignOnGrant::DeviceCode(json!({"sub": account, "email": address}).to_string());
    client.sign_on(&grant).await.map(|outcome| match outcome {
        SignOnOutcome::Issued(issued) => site.through_as(0, &issued.secret),
        pending => panic!("{pending:?}"),
    })
}

/// A node remembers the revocations that it has seen, and its successor has seen none.
async fn replace_node(site: &Site) {
    destroy_machine(site, 0);
    site.on(&["node-0"], TestCluster::begin_start);
    eventually("the new node answers", async || site.client.cluster().await.is_ok()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_first_list_after_a_rollback_or_a_loss_of_etcd_is_whole() {
    let site = Site::start_on_ceph(1).await;
    let (etcd, deleted) = (connect_to_etcd(&site).await, site.record_echo(1).await);
    let snapshot = Snapshot::once_started(&etcd).await;
    site.client.delete_recording(deleted.parse().unwrap()).await.unwrap();
    let later = site.record_echo(2).await;
    let acknowledged = site.client.recordings().await.unwrap();
    for snapshot in [snapshot, Snapshot::default()] {
        let query = site.client.submit(&later, &echo(2).0).await.unwrap().id;
        assert_answer(&site.client, &query, &echo(2).1).await;
        ended(&site.client, &query).await;
        snapshot.restore(&etcd).await;
        assert_eq!(site.client.recordings().await.unwrap(), acknowledged);
        assert_eq!(site.client.status(&query).await.unwrap().state, QueryState::Done);
        assert_answer(&site.client, &query, &echo(2).1).await;
    }

    let snapshot = Snapshot::take(&etcd).await;
    let newest = site.record_echo(3).await;
    let acknowledged = site.client.recordings().await.unwrap();
    snapshot.restore(&etcd).await;
    assert!(get(&site.client, "/v1/recordings/test").await.unwrap().contains(&newest));

    damage_folder(&etcd, &acknowledged[0].claim).await;
    assert_eq!(site.client.recordings().await.unwrap(), acknowledged);
    let rebuild = site.client.rebuild_catalog(|_| ()).await.unwrap();
    assert!(rebuild.folders_done > 0 && rebuild.restored.is_empty() && rebuild.problems.is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_revoked_token_stays_revoked_after_a_rollback_and_an_old_backup() {
    let site = Site::start(1).await;
    let etcd = connect_to_etcd(&site).await;
    let tokens = [site.token_for("ann").await, site.token_for("bob").await];
    let [revoked, valid] = tokens.each_ref().map(|it| site.through_as(0, &it.secret));
    let snapshot = Snapshot::take(&etcd).await;
    site.on(GATEWAYS, TestCluster::pause);
    let command = site.run(&format!("token revoke {}", tokens[0].token.id), "").await;
    assert_eq!(command.status.code(), Some(75), "{command:?}");
    assert_eq!(code(revoked.session().await), ErrorCode::Unauthenticated);
    assert!(revoked.revoke_token(&tokens[0].token.id).await.unwrap().pending);
    assert_eq!(code(revoked.revoke_token(&tokens[1].token.id).await), ErrorCode::Unauthenticated);
    // Scripts and earlier releases take any 2xx for done.
    let url = format!("{}/v1/tokens/{}", site.settings_for(0).nodes[0], tokens[0].token.id);
    for secret in [site.settings_for(0).token.reveal(), &tokens[0].secret] {
        let is_called_pending = async || {
            let request = trusting(&site).build().unwrap().delete(&url);
            let reply = request.bearer_auth(secret).send().await.unwrap();
            assert_eq!(reply.status(), reqwest::StatusCode::SERVICE_UNAVAILABLE);
            reply.text().await.unwrap().contains("is pending")
        };
        eventually("the reply says why", is_called_pending).await;
    }
    let delay_store = async {
        tokio::time::sleep(Duration::from_secs(2)).await;
        site.on(GATEWAYS, TestCluster::resume);
    };
    let revoke_and_roll_back = async {
        revoke(&site, &tokens[0].token.id).await;
        snapshot.restore(&etcd).await;
    };
    tokio::join!(delay_store, revoke_and_roll_back);
    let assert_only_valid_works = async || {
        assert_eq!(code(revoked.recordings().await), ErrorCode::Unauthenticated);
        replace_node(&site).await;
        assert_eq!(code(revoked.recordings().await), ErrorCode::Unauthenticated);
        valid.recordings().await.unwrap();
    };
    assert_only_valid_works().await;

    // A backup is restored once the rebuild has ended.
    Snapshot::default().restore(&etcd).await;
    site.client.recordings().await.unwrap();
    snapshot.import(&etcd).await;
    await_import(&etcd).await;
    assert_only_valid_works().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn only_valid_tokens_see_the_clusters_status_during_a_recovery() {
    let site = Site::start(1).await;
    let etcd = connect_to_etcd(&site).await;
    let tokens = [site.token_for("ann").await, site.token_for("bob").await];
    let [revoked, valid] = tokens.each_ref().map(|it| site.through_as(0, &it.secret));
    // The recovery stands still, as if its node were paused.
    let rebuilder = TxnOp::put("/contrail/catalog/rebuilder", "", None);
    etcd.txn(Txn::new().and_then([rebuilder])).await.unwrap();
    let snapshot = Snapshot::take(&etcd).await;
    revoke(&site, &tokens[0].token.id).await;
    snapshot.restore(&etcd).await;
    assert_eq!(code(revoked.cluster().await), ErrorCode::Unauthenticated);
    let is_noticed = async || etcd.era().await.unwrap() > Era::default();
    eventually("the loss is noticed", is_noticed).await;
    replace_node(&site).await;
    // The pruning of marks may have noticed it first, and the node then goes by its last look for up to a second.
    let impatient = valid.clone().with_retry_timeout(Duration::ZERO);
    let is_recovering =
        async || impatient.session().await.is_err_and(|it| it.to_string().contains("rebuil"));
    eventually("the node knows of the recovery", is_recovering).await;
    assert_eq!(code(revoked.cluster().await), ErrorCode::Unauthenticated);
    valid.cluster().await.unwrap();

    // A user's one connection lasts for more bytes than a stranger's may send.
    let http = trusting(&site).build().unwrap();
    let url = format!("{}/v1/recordings?name={}", site.settings_for(0).nodes[0], "x".repeat(2000));
    for _ in 0..200 {
        let response = http.get(&url).bearer_auth(&tokens[1].secret).send().await.unwrap();
        assert_eq!(response.status(), reqwest::StatusCode::SERVICE_UNAVAILABLE);
        response.bytes().await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn no_query_is_adopted_and_no_token_is_called_unknown_during_a_recovery() {
    let limits = contrail_settings::Limits { client_timeout_seconds: 3600, ..Default::default() };
    let (site, gate) = Site::with_gate_and_limits(1, limits).await;
    let (etcd, recording) = (connect_to_etcd(&site).await, site.record_echo(100).await);
    Snapshot::once_started(&etcd).await;
    // The node then has the chunks, so that only saving an answer needs the store.
    let (large, expected) = echo(100);
    ended(&site.client, &site.client.submit(&recording, &large).await.unwrap().id).await;
    gate.hold("answers");
    let query = site.client.submit(&recording, &large).await.unwrap().id;
    // The recovery stands still, as if its node were paused.
    let rebuilder = "/contrail/catalog/rebuilder";
    etcd.txn(Txn::new().and_then([TxnOp::put(rebuilder, "", None)])).await.unwrap();
    let snapshot = Snapshot::take(&etcd).await;
    gate.release();
    let done = ended(&site.client, &query).await;
    let ann = site.token_for("ann").await;
    let (_sender, body) = futures::channel::mpsc::channel::<std::io::Result<Vec<u8>>>(0);
    let url = format!("{}/v1/uploads", site.settings_for(0).nodes[0]);
    let request = trusting(&site).build().unwrap().post(url).bearer_auth(&ann.secret).json(&());
    let under_way = tokio::spawn(request.body(reqwest::Body::wrap_stream(body)).send());
    tokio::time::sleep(Duration::from_secs(2)).await;

    snapshot.restore(&etcd).await;
    let reply = under_way.await.unwrap().unwrap();
    assert_eq!(reply.status(), reqwest::StatusCode::SERVICE_UNAVAILABLE);
    // Once etcd is emptied, the query is entered as running, as a rebuild would.
    let key = format!("/contrail/queries/{query}");
    eventually("etcd is emptied", async || matches!(etcd.get(&key).await, Ok(None))).await;
    let entries = snapshot.0.iter().filter(|entry| entry.key().ends_with(query.as_bytes()));
    let puts = Vec::from_iter(entries.map(|entry| TxnOp::put(entry.key(), entry.value(), None)));
    etcd.txn(Txn::new().and_then(puts)).await.unwrap();
    tokio::time::sleep(Duration::from_secs(5)).await;
    let record = etcd.get(&key).await.unwrap().unwrap();
    let attempts = record.json::<serde_json::Value>().unwrap()["attempts"].as_u64().unwrap();
    assert!(attempts <= done.attempts.into(), "the query has run again");

    etcd.txn(Txn::new().and_then([TxnOp::delete(rebuilder, None)])).await.unwrap();
    assert_eq!(ended(&site.client, &query).await.attempts, done.attempts);
    assert_answer(&site.client, &query, &expected).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn nobody_gains_or_loses_access_in_any_order_of_a_restores_steps() {
    const OWNER: &str = "Ann+o'Neil@example.com";
    let provider = MockProvider::start().await;
    let cluster = block_in_place(|| TestCluster::etcd_and_store(1)).unwrap();
    let mut settings = cluster.node_settings(0).unwrap();
    let sign_on = json!({"issuer": provider.state().issuer, "client_id": "contrail", "recheck_seconds": 36_000,
        "allow_anybody": true, "personal_tokens": true});
    settings.access.sign_on = Some(serde_json::from_value(sign_on).unwrap());
    let mut node = spawn_node(&cluster, &settings);
    let site = Site::around(cluster, 1).await;
    let sign_on = async |client: &Client, account: &str, address: &str| {
        sign_on_as(&site, client, account, address).await
    };
    let (etcd, copy) = (connect_to_etcd(&site).await, InMemory::new());
    let run = site.record_echo(1).await.parse().unwrap();
    site.client.download(run, &copy, &|_, _| ()).await.unwrap();
    site.client.delete_recording(run).await.unwrap();
    let client_of = async |user: &str| site.through_as(0, &site.token_for(user).await.secret);
    let (owner, removed, leaver) =
        (client_of(OWNER).await, client_of("removed").await, client_of("leaver").await);
    owner.upload(&copy, "hers", &|_, _| ()).await.unwrap();
    for readers in [&["user:leaver".into(), "user:removed".into()][..], &["user:leaver".into()]] {
        owner.set_readers(run, &ClaimChoice::default(), readers).await.unwrap();
    }
    let signed_out = sign_on(&site.client, "hers", OWNER).await.unwrap();
    let mut backup = Snapshot::once_started(&etcd).await;
    eventually("she is signed out", async || {
        !signed_out.end_session().await.is_ok_and(|it| it.pending)
    })
    .await;
    revoke(&site, &leaver.session().await.unwrap().id).await;

    for steps in RESTORE_ORDERS {
        let later = site.token_for("since-the-backup").await.token;
        Snapshot::default().restore(&etcd).await;
        let mut sessions = Vec::new();
        for step in steps.split(' ') {
            match step {
                "stop" => node.kill().await.unwrap(),
                "restart" => {
                    _ = node.kill().await;
                    node = spawn_node(&site.cluster, &settings);
                }
                "pause" => site.on(GATEWAYS, TestCluster::pause),
                "resume" => site.on(GATEWAYS, TestCluster::resume),
                "restore" => backup.import(&etcd).await,
                _ => {
                    site.client.rebuild_catalog(|_| ()).await.unwrap();
                    client_of(&OWNER.to_lowercase()).await.recording(run).await.unwrap();
                    let heir = sign_on(&site.client, "an heir's", OWNER).await.map(drop);
                    assert_eq!(code(heir), ErrorCode::Forbidden, "{steps}");
                    let session = sign_on(&site.client, "hers", &OWNER.to_uppercase()).await;
                    sessions.push(session.unwrap());
                }
            }
            let impatient = site.client.clone().with_retry_timeout(Duration::ZERO);
            let heir = sign_on(&impatient, "an heir's", &OWNER.to_lowercase()).await;
            assert!(heir.is_err(), "another account has her name after {step} of: {steps}");
        }
        await_import(&etcd).await;
        assert!(site.client.tokens().await.unwrap().contains(&later), "{steps}");
        for client in sessions.iter().chain([&owner]) {
            client.recording(run).await.unwrap();
        }
        assert_eq!(code(signed_out.recording(run).await), ErrorCode::Unauthenticated, "{steps}");
        assert_eq!(code(removed.recording(run).await), ErrorCode::Forbidden, "{steps}");
        assert_eq!(code(leaver.recording(run).await), ErrorCode::Unauthenticated, "{steps}");
        backup = Snapshot::take(&etcd).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_acknowledged_query_outlasts_a_rollback_of_all_of_etcd() {
    let site = Site::start(1).await;
    let (etcd, recording) = (connect_to_etcd(&site).await, site.record_echo(1).await);
    let snapshot = Snapshot::once_started(&etcd).await;
    let query = site.client.submit(&recording, &echo(1).0).await.unwrap().id;
    let done = ended(&site.client, &query).await;
    let token = site.token_for("ann").await;
    destroy_machine(&site, 0);
    snapshot.restore(&etcd).await;
    site.on(&["node-0"], TestCluster::begin_start);
    site.through_as(0, &token.secret).session().await.unwrap();
    assert_eq!(site.client.status(&query).await.unwrap().state, done.state);
    assert_answer(&site.client, &query, &echo(1).1).await;
    assert!(etcd.era().await.unwrap() > Era::default(), "it went unnoticed");
}

/// Takes etcd back to before a query that has just been acknowledged, and leaves it all its marks.
async fn lose_new_query(site: &Site, etcd: &Etcd, body: &NewQuery, key: &str) -> String {
    let mut snapshot = Snapshot::once_started(etcd).await;
    let id = submit_with_key(&site.through(0), body, key).await.unwrap();
    ended(&site.through(0), &id).await;
    let is_mark = |entry: &KeyValue| entry.key_str().unwrap().contains("mark");
    snapshot.0.retain(|entry| !is_mark(entry));
    snapshot.0.extend(Snapshot::take(etcd).await.0.into_iter().filter(is_mark));
    snapshot.restore(etcd).await;
    id
}

#[tokio::test(flavor = "multi_thread")]
async fn a_query_that_etcd_loses_unnoticed_is_never_unknown_and_never_made_twice() {
    let site = Site::start(2).await;
    let (etcd, recording) = (connect_to_etcd(&site).await, site.record_echo(1).await);
    let body =
        serde_json::from_value(json!({"recording": recording, "query": Spec::new(&echo(1).0)}));
    let body: NewQuery = body.unwrap();

    let read_elsewhere = lose_new_query(&site, &etcd, &body, "read elsewhere").await;
    assert_answer(&site.through(1), &read_elsewhere, &echo(1).1).await;

    let repeated = lose_new_query(&site, &etcd, &body, "repeated").await;
    assert_eq!(submit_with_key(&site.through(0), &body, "repeated").await.unwrap(), repeated);

    site.on(&["node-1"], TestCluster::kill);
    let repeated = lose_new_query(&site, &etcd, &body, "after a blackout").await;
    destroy_machine(&site, 0);
    site.on(&["node-1"], TestCluster::begin_start);
    let repeat = submit_with_key(&site.through(1), &body, "after a blackout").await;
    assert_eq!(repeat.unwrap(), repeated);
    assert_eq!(site.through(1).queries(&QueryFilter::default()).await.unwrap().queries.len(), 3);
}
