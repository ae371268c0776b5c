//! Watches on a live service, while nodes, the recorder and etcd fail.
//!
//! The service keeps a card in a slot, and gives it to whoever asks for that slot. So a request for another
//! customer's slot plants a leak.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use axum::http::{StatusCode, header};
use axum::routing::post;
use contrail_api::{Alert, AlertKind, ErrorCode, LeakQuestion, NewWatch, WatchState};
use contrail_client::Client;
use contrail_launcher::testing::TestCluster;
use contrail_query::Policy;
use contrail_settings::Secret;
use tokio::task::block_in_place;

use crate::access::connect_to_etcd;
use crate::harness::{Site, eventually, spawn_node};
use crate::live_flows::{BACKEND, SHOP, Services};
use crate::rollbacks::{Snapshot, await_migration};

const NODES: u8 = 2;
const CARD: &str = "4000123412341234";

/// A webhook on loopback.
#[derive(Default)]
struct Mock {
    bodies: Mutex<Vec<String>>,
    /// It then points to `/elsewhere` on itself.
    redirects: AtomicBool,
    has_redirected: AtomicBool,
    was_followed: AtomicBool,
}

struct Scene {
    services: Services,
    mock: Arc<Mock>,
    ann: Client,
    watch: String,
    /// The addresses of the clients that have got another's card.
    planted: BTreeSet<String>,
}

#[tokio::test(flavor = "multi_thread")]
async fn a_watch_reports_every_leak_while_nodes_the_recorder_and_etcd_fail() {
    let (mock, url) = Mock::start().await;
    let cluster = block_in_place(|| TestCluster::light(NODES)).unwrap();
    let start_node = |cluster: &TestCluster, index| {
        let mut settings = cluster.node_settings(index).unwrap();
        settings.access.webhooks.insert("oncall".into(), Secret::new(&url));
        spawn_node(cluster, &settings)
    };
    let mut nodes = Vec::from_iter((0..NODES).map(|index| start_node(&cluster, index)));
    let services = Services::new(Some(Site::around(cluster, NODES).await)).await;
    let mut recorder = services.start("shop", SHOP, BACKEND).await;
    let (mut scene, token) = Scene::watching(services, mock).await;
    scene.plant().await;
    scene.await_alerts().await;

    // Each node runs the watches in its turn. The second takes over an alert that the webhook has refused.
    for index in 0..NODES {
        scene.mock.redirects.store(index == 0, Relaxed);
        scene.plant().await;
        eventually("it is refused", async || scene.mock.has_redirected.load(Relaxed)).await;
        nodes[usize::from(index)].kill().await.unwrap();
        scene.plant().await;
        scene.mock.redirects.store(false, Relaxed);
        scene.await_alerts().await;
        nodes[usize::from(index)] = start_node(&scene.site().cluster, index);
        let client = scene.site().through(index);
        eventually("it is back", async || client.watches().await.is_ok()).await;
    }

    // What a killed recorder has not saved is in no run, so the kill waits for a search to show the leak.
    scene.plant().await;
    scene.await_saved().await;
    recorder.kill().await.unwrap();
    let _recorder = scene.services.start("shop", SHOP, BACKEND).await;
    scene.services.ask(SHOP, &format!("S0 card={CARD} to=ann")).await;
    scene.plant().await;

    let etcd = connect_to_etcd(scene.site()).await;
    await_migration(&etcd).await;
    Snapshot::default().restore(&etcd).await;
    scene.plant().await;
    scene.await_alerts().await;
    assert!(!scene.mock.was_followed.load(Relaxed));
    let told = scene.site().ok(&format!("watch alerts {}", scene.watch), "").await;
    assert_eq!(told.matches("a secret reached another customer").count(), scene.planted.len());

    let bob = scene.site().through_as(0, &scene.site().token_for("bob").await.secret);
    assert_eq!(bob.alerts(&scene.watch, 1).await.unwrap_err().code(), Some(ErrorCode::Forbidden));
    assert!(bob.watches().await.unwrap().watches.is_empty());
    scene.site().ok(&format!("token revoke {token}"), "").await;
    let client = &scene.site().client;
    let has_ended = async || client.watch(&scene.watch).await.unwrap().state == WatchState::Ended;
    eventually("the watch ends with its token", has_ended).await;
    let is_told = async || scene.mock.alerts().iter().any(|alert| alert.kind == AlertKind::Ended);
    eventually("the webhook hears of that", is_told).await;
    let metrics = [0, 1].map(async |index| scene.site().through(index).metrics().await.unwrap());
    let metrics = futures::future::join_all(metrics).await.concat();
    assert!(metrics.contains(r#"contrail_watch_alerts_total{kind="ended"} 1"#), "{metrics}");
    scene.site().ok(&format!("watch delete {}", scene.watch), "").await;
    assert_eq!(scene.site().ok("watch list", "").await, "");
}

impl Scene {
    /// Also gives the ID of the token that has saved the watch.
    async fn watching(services: Services, mock: Arc<Mock>) -> (Scene, String) {
        let site = services.site.as_ref().unwrap();
        let token = site.token_for("ann").await;
        let settings = site.cluster.client_settings().unwrap();
        let settings =
            contrail_settings::ClientSettings { token: Secret::new(&token.secret), ..settings };
        let ann = Client::new(&settings).unwrap();
        services.ask(SHOP, &format!("S0 card={CARD} to=ann")).await;
        eventually("the run is saved", async || !ann.recordings().await.unwrap().is_empty()).await;
        let question = LeakQuestion {
            secret: r"card=(\d+)".into(),
            field: Some(r"to=(\w+)".into()),
            framing: Some(contrail_api::Framing::Lines),
            ..LeakQuestion::default()
        };
        let (name, policy, webhook) = ("shop".into(), Policy::Table, Some("oncall".into()));
        let new = NewWatch { name, question, policy, webhook, from_start: false };
        let unnamed = NewWatch { webhook: Some("other".into()), ..new.clone() };
        let refusal = ann.save_watch(&unnamed, None).await.unwrap_err();
        assert_eq!(refusal.code(), Some(ErrorCode::MalformedRequest));
        let watch = ann.save_watch(&new, Some("key")).await.unwrap().id;
        assert_eq!(ann.save_watch(&new, Some("key")).await.unwrap().id, watch);
        (Scene { services, mock, ann, watch, planted: BTreeSet::new() }, token.token.id)
    }

    fn site(&self) -> &Site {
        self.services.site.as_ref().unwrap()
    }

    /// Ann reads her own card, which is no leak, and then Bob does.
    async fn plant(&mut self) {
        self.services.ask(SHOP, "G0 to=ann").await;
        let (reply, client) = self.services.ask(SHOP, "G0 to=bob").await;
        assert!(reply.contains(CARD), "{reply}");
        self.planted.insert(client);
    }

    async fn await_saved(&self) {
        let search = format!("events shop --outputs --contains {CARD} --all");
        let count = async || self.services.json(&search).await.0["events"].as_array().map(Vec::len);
        eventually("it is saved", async || count().await == Some(2 * self.planted.len())).await;
    }

    /// The alerts must name exactly the outputs that went to the planted clients, in the list and at the webhook.
    async fn await_alerts(&self) {
        let leaks = |alerts: Vec<Alert>| {
            assert!(
                alerts.iter().all(|it| matches!(it.kind, AlertKind::Leak | AlertKind::Behind)),
                "{alerts:?}"
            );
            Vec::from_iter(alerts.into_iter().filter(|alert| alert.kind == AlertKind::Leak))
        };
        let ids = |alerts: &[Alert]| BTreeSet::from_iter(alerts.iter().map(|it| it.id.clone()));
        let posted = || ids(&leaks(self.mock.alerts()));
        eventually("each leak is posted", async || posted().len() >= self.planted.len()).await;
        let listed = leaks(self.ann.alerts(&self.watch, usize::MAX).await.unwrap());
        assert_eq!((ids(&listed), listed.len()), (posted(), self.planted.len()));
        let (runs, mut clients) = (self.ann.recordings().await.unwrap(), BTreeSet::new());
        for Alert { claim, output, .. } in listed {
            let run = runs.iter().find(|run| Some(&run.claim) == claim.as_ref()).unwrap();
            let (id, output) = (run.clone().freshest().id, output.unwrap().0);
            let path = format!("/v1/recordings/{id}/events/output/{output}");
            let event: serde_json::Value = crate::across::json(&self.ann, &path).await;
            clients.insert(event["channel_info"]["peer"].as_str().unwrap().to_owned());
        }
        assert_eq!(clients, self.planted);
        let bodies = self.mock.bodies.lock().unwrap().concat();
        assert!(!bodies.contains(CARD) && !bodies.contains("bob"), "{bodies}");
    }
}

impl Mock {
    async fn start() -> (Arc<Mock>, String) {
        let (mock, listener) =
            (Arc::<Mock>::default(), tokio::net::TcpListener::bind("127.0.0.1:0"));
        let (listener, own, other) = (listener.await.unwrap(), mock.clone(), mock.clone());
        let url = format!("http://{}/hook", listener.local_addr().unwrap());
        let hook = async move |body: String| {
            let redirects = own.redirects.load(Relaxed);
            own.has_redirected.fetch_or(redirects, Relaxed);
            own.bodies.lock().unwrap().extend((!redirects).then_some(body));
            let status = if redirects { StatusCode::TEMPORARY_REDIRECT } else { StatusCode::OK };
            (status, [(header::LOCATION, "/elsewhere")])
        };
        let elsewhere = async move || other.was_followed.store(true, Relaxed);
        let routes = axum::Router::new().route("/hook", post(hook)).fallback(elsewhere);
        tokio::spawn(async { axum::serve(listener, routes).await });
        (mock, url)
    }

    fn alerts(&self) -> Vec<Alert> {
        self.bodies.lock().unwrap().iter().map(|body| serde_json::from_str(body).unwrap()).collect()
    }
}
