//! The rules of `docs/operators/access.md`, on a cluster whose recordings are private.

use contrail_api::{
    AuditEntry, ClaimChoice, ErrorCode, IDEMPOTENCY_KEY, JobKind, NewToken, QueryFilter,
    QueryStatus,
};
use contrail_client::{Client, Method};
use contrail_etcd::{Credentials, Etcd};
use contrail_launcher::testing::TestCluster;
use contrail_query::Policy;
use contrail_recording::RecordingId;
use contrail_settings::NodeSettings;
use object_store::memory::InMemory;
use reqwest::{RequestBuilder, StatusCode};
use serde_json::{Value, json};

use crate::aftermath::lose_answer;
use crate::api::{code, get};
use crate::harness::{GATEWAYS, Site, assert_answer, echo, ended, eventually, within_limit};
use crate::outages::{sends_reader_away, stream_with_rows, verdict};
use crate::rollbacks::Snapshot;
use crate::strangers::trusting;

const NAME: &str = "a-confidential-name";
/// These answer every user, and the test sees that they say nothing of the recording.
const OPEN_TO_ALL: [&str; 21] = [
    // It does nothing to a recording. The catalog's tests show that only a newcomer's owner can dismiss it.
    "DELETE /v1/newcomers/{claim}",
    "DELETE /v1/session",
    // These name no watch here. `watches.rs` shows that another user's is refused.
    "DELETE /v1/watches/{id}",
    "GET /healthz",
    "GET /metrics",
    "GET /readyz",
    "GET /v1/cluster",
    "GET /v1/cluster/load",
    "GET /v1/events",
    "GET /v1/followers",
    "GET /v1/queries",
    "GET /v1/recordings",
    "GET /v1/session",
    "GET /v1/sign-on",
    "GET /v1/watches",
    "GET /v1/watches/{id}",
    "GET /v1/watches/{id}/alerts",
    "POST /v1/keep-alive",
    "POST /v1/sign-on",
    "POST /v1/sign-on/device",
    // It calls a name unknown unless the user may read a run of it.
    "POST /v1/watches",
];

/// Ann has a recording, and has asked a query about it.
struct Scene {
    site: Site,
    ann: Client,
    recording: RecordingId,
    upload: String,
    query: String,
}

#[tokio::test(flavor = "multi_thread")]
async fn only_its_readers_reach_a_recording() {
    let scene = Scene::start().await;
    an_outsider_is_refused_on_every_route(&scene).await;
    knowing_the_manifest_gives_no_claim(&scene).await;
    readers_are_named_by_user_or_group_and_only_by_the_owner(&scene).await;
    a_stream_ends_when_its_reader_is_removed(&scene).await;
    a_token_expires(&scene).await;
    only_its_user_reads_a_query_of_a_deleted_recording(&scene).await;
    the_audit_log_says_who_read_and_asked_what(&scene).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_later_upload_of_a_deleted_run_leaves_its_queries_with_their_users() {
    let scene = Scene::start().await;
    let (bob, copy) = (scene.user("bob", &[]).await, scene.copy().await);
    scene.ann.delete_recording(scene.recording).await.unwrap();
    bob.upload(&copy, "his", &|_, _| ()).await.unwrap();
    let ann = scene.user("ann", &[]).await;
    assert_answer(&ann, &scene.query, &echo(1).1).await;
    assert_eq!(listed_queries(&ann).await, [&*scene.query]);
    assert_eq!(listed_queries(&bob).await, [""; 0]);
    eventually("he is refused", async || bob.status(&scene.query).await.is_err()).await;
    assert_eq!(code(bob.status(&scene.query).await), ErrorCode::Forbidden);
    assert_eq!(code(ann.recording(scene.recording).await), ErrorCode::Forbidden);
    no_number_of_claims_opens_a_query_or_a_link_to_a_later_upload(&scene, &bob, &copy).await;
}

async fn no_number_of_claims_opens_a_query_or_a_link_to_a_later_upload(
    scene: &Scene,
    bob: &Client,
    copy: &InMemory,
) {
    let administrator = &scene.site.client;
    let others = [scene.user("dee", &[]).await, scene.user("eve", &[]).await];
    for number in 0..32 {
        others[number % 2].upload(copy, &format!("copy-{number}"), &|_, _| ()).await.unwrap();
    }
    // His upload begins in an earlier second than the query, and is resumed after the deletion.
    let cy = scene.user("cy", &[]).await;
    let upload = json!({"name": "later", "recording": scene.recording.to_string()});
    let begin = cy
        .json::<serde_json::Value>(|node| node.request(Method::POST, "/v1/uploads").json(&upload));
    begin.await.unwrap();
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    let query = bob.submit(&scene.recording.to_string(), &echo(1).0).await.unwrap().id;
    bob.link(scene.recording, Policy::Index).await.unwrap();
    let links = QueryFilter { kind: Some(JobKind::Link), ..QueryFilter::default() };
    let link = bob.queries(&links).await.unwrap().queries.remove(0).id;
    for id in [&query, &link] {
        ended(bob, id).await;
    }
    let claims = administrator.recordings().await.unwrap();
    assert_eq!(claims.len(), 33);
    for claim in claims {
        let choice = ClaimChoice { claim: Some(claim.claim), ..ClaimChoice::default() };
        administrator.delete_claim(scene.recording, &choice).await.unwrap();
    }
    cy.upload(copy, "later", &|_, _| ()).await.unwrap();
    for id in [&query, &link] {
        assert_eq!(code(cy.status(id).await), ErrorCode::Forbidden);
        bob.status(id).await.unwrap();
    }
    assert_eq!(listed_queries(&cy).await, [""; 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_user_who_deletes_her_claim_keeps_her_answers_though_another_has_one() {
    let scene = Scene::start().await;
    scene.share(&["user:bob"]).await;
    let (bob, copy) = (scene.user("bob", &[]).await, scene.copy().await);
    bob.upload(&copy, "his", &|_, _| ()).await.unwrap();
    let request = json!({"recording": scene.recording.to_string(), "query": {}});
    let submit = async |user: &Client| {
        let post = |node: &contrail_client::Node| {
            node.request(Method::POST, "/v1/queries").header(IDEMPOTENCY_KEY, "one").json(&request)
        };
        user.json::<QueryStatus>(post).await.unwrap().id
    };
    let query = submit(&bob).await;
    ended(&bob, &query).await;
    bob.delete_recording(scene.recording).await.unwrap();
    scene.share(&[]).await;
    let bob = scene.user("bob", &[]).await;
    bob.status(&query).await.unwrap();
    assert_eq!(submit(&bob).await, query);
    assert_eq!(listed_queries(&bob).await, [&*query]);
    assert_eq!(listed_queries(&scene.ann).await, [&*query, &*scene.query]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_query_that_is_left_to_its_user_reads_nothing_of_anothers_claim() {
    let scene = Scene::with(|it| it.limits.answer_size = bytesize::ByteSize::kb(320)).await;
    let (site, ann, recording) = (&scene.site, &scene.ann, scene.recording.to_string());
    let ask = async |echoes| {
        ended(ann, &ann.submit(&recording, &echo(echoes).0).await.unwrap().id).await.id
    };
    let (stored, on_demand) = (ask(700).await, ask(2100).await);
    scene.user("bob", &[]).await.upload(&scene.copy().await, "his", &|_, _| ()).await.unwrap();
    let secret = site.token_for("ann").await.secret;
    let http = trusting(site).http2_initial_stream_window_size(1 << 10).build().unwrap();
    let url = format!("{}/v1/queries/{on_demand}/results", site.settings_for(1).nodes[0]);
    let begun = stream_with_rows(|| http.get(&url).bearer_auth(&secret)).await;
    ann.delete_recording(scene.recording).await.unwrap();

    let ann = scene.user("ann", &[]).await;
    for view in ["page", "picture", "events?side=input", "decisions"] {
        let reply = get(&ann, &format!("/v1/queries/{}/{view}", scene.query)).await;
        assert_eq!(code(reply), ErrorCode::UnknownRecording, "{view}");
    }
    assert_eq!(code(ann.answer(&on_demand).await.map(drop)), ErrorCode::AnswerLost);
    assert_eq!(code(ann.ranges(&on_demand, 3).await), ErrorCode::AnswerLost);
    assert_eq!(ann.ranges(&stored, 3).await.unwrap().len(), 3);
    assert_answer(&ann, &stored, &echo(700).1).await;
    lose_answer(site, &ann, &stored, &echo(700).1).await;
    let rest = within_limit("the read that had begun", begun.text()).await;
    assert!(rest.ok().is_none_or(|text| text.contains("answer_lost") || sends_reader_away(&text)));
}

async fn listed_queries(user: &Client) -> Vec<String> {
    let page = user.queries(&Default::default()).await.unwrap();
    page.queries.into_iter().map(|query| query.id).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_removed_reader_stays_out_when_etcd_is_rolled_back() {
    let scene = Scene::start().await;
    let bob = remove_a_reader_and_roll_back(&scene).await;
    eventually("he is refused", async || bob.recording(scene.recording).await.is_err()).await;
    assert_eq!(code(bob.recording(scene.recording).await), ErrorCode::Forbidden);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_removed_reader_stays_out_of_a_rolled_back_etcd_while_the_store_is_away() {
    let scene = Scene::start().await;
    scene.share(&["user:bob"]).await;
    assert_eq!(
        status_after_a_rollback_without_store(&scene).await,
        StatusCode::SERVICE_UNAVAILABLE
    );
    let bob = scene.user("bob", &[]).await;
    let is_refused = async || code(bob.recording(scene.recording).await) == ErrorCode::Forbidden;
    eventually("he is refused", is_refused).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_removed_default_reader_stays_out_when_etcd_is_rolled_back() {
    let scene = Scene::with_default_readers(&["user:bob"]).await;
    assert_ne!(status_after_a_rollback_without_store(&scene).await, StatusCode::OK, "he is let in");
    let secret = scene.site.token_for("bob").await.secret;
    assert_eq!(verdict(|| raw_read(&scene, &secret)).await.status(), StatusCode::FORBIDDEN);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reader_gets_nothing_while_the_store_is_away_and_all_once_it_is_back() {
    let scene = Scene::start().await;
    scene.share(&["user:bob"]).await;
    let bob = scene.user("bob", &[]).await;
    let secret = scene.site.token_for("bob").await.secret;
    scene.site.on(GATEWAYS, TestCluster::pause);
    let refusal = raw_read(&scene, &secret).send().await.unwrap();
    assert_eq!(refusal.status(), StatusCode::SERVICE_UNAVAILABLE);
    scene.site.on(GATEWAYS, TestCluster::resume);
    assert_eq!(bob.recordings().await.unwrap().len(), 1);
    assert_eq!(scene.ann.recording(scene.recording).await.unwrap().name, NAME);
}

/// What Bob is answered. The store goes first, or a node might rebuild the catalog in time.
async fn status_after_a_rollback_without_store(scene: &Scene) -> StatusCode {
    let (site, etcd) = (&scene.site, connect_to_etcd(&scene.site).await);
    let secret = site.token_for("bob").await.secret;
    let before = make_private(scene, &etcd).await;
    site.on(GATEWAYS, TestCluster::pause);
    before.restore(&etcd).await;
    let status = raw_read(scene, &secret).send().await.unwrap().status();
    site.on(GATEWAYS, TestCluster::resume);
    status
}

fn raw_read(scene: &Scene, secret: &str) -> RequestBuilder {
    let site = &scene.site;
    let url = format!("{}/v1/recordings/{}", site.settings_for(1).nodes[0], scene.recording);
    trusting(site).build().unwrap().get(url).bearer_auth(secret)
}

#[tokio::test(flavor = "multi_thread")]
async fn no_list_of_a_rolled_back_etcd_shows_a_removed_reader_the_recording_or_its_queries() {
    for asks_for_queries in [false, true] {
        let scene = Scene::start().await;
        let bob = remove_a_reader_and_roll_back(&scene).await;
        let listed = match asks_for_queries {
            true => bob.queries(&Default::default()).await.unwrap().queries.len(),
            false => bob.recordings().await.unwrap().len(),
        };
        assert_eq!(listed, 0, "queries: {asks_for_queries}");
    }
}

/// Gives the reader's client.
async fn remove_a_reader_and_roll_back(scene: &Scene) -> Client {
    scene.share(&["user:bob"]).await;
    let etcd = connect_to_etcd(&scene.site).await;
    make_private(scene, &etcd).await.restore(&etcd).await;
    scene.user("bob", &[]).await
}

/// Returns etcd as it was before.
async fn make_private(scene: &Scene, etcd: &Etcd) -> Snapshot {
    let snapshot = Snapshot::take(etcd).await;
    scene.share(&[]).await;
    // etcd is not stopped here, so each node must have seen the change in order to miss it.
    for node in 0..2 {
        scene.site.through(node).recordings().await.unwrap();
    }
    snapshot
}

pub(crate) async fn connect_to_etcd(site: &Site) -> Etcd {
    let settings = site.cluster.node_settings(0).unwrap();
    let files = settings.etcd_tls();
    let [authority, certificate, key] =
        [&files.ca, &files.certificate, &files.key].map(|file| std::fs::read(file).unwrap());
    let credentials = Credentials { authority, certificate, key };
    Etcd::connect(&settings.etcd.endpoints, Some(&credentials)).await.unwrap()
}

/// The routes come from the OpenAPI document, so a new one fails here until it is guarded or listed.
async fn an_outsider_is_refused_on_every_route(scene: &Scene) {
    let (site, recording) = (&scene.site, scene.recording.to_string());
    let document = get(&site.client, "/openapi.json").await.unwrap();
    let document: Value = serde_json::from_str(&document).unwrap();
    let (url, http) = (&site.settings_for(1).nodes[0], trusting(site).build().unwrap());
    let outsider = site.token_for("mallory").await;
    let manifest = scene.manifest().await;
    let mut answered = Vec::new();
    for (pattern, methods) in document["paths"].as_object().unwrap() {
        let id = match pattern.split('/').nth(2) {
            Some("queries") => &scene.query,
            Some("uploads") => &scene.upload,
            Some("tokens" | "watches") => &outsider.token.id,
            _ => &recording,
        };
        let path = (pattern.replace("{id}", id).replace("{hash}", &recording))
            .replace("{claim}", &scene.upload)
            .replace("{side}", "input")
            .replace("{number}", "0");
        for method in methods.as_object().unwrap().keys() {
            let method: Method = method.to_uppercase().parse().unwrap();
            let route = format!("{method} {pattern}");
            let request =
                http.request(method, format!("{url}{path}")).bearer_auth(&outsider.secret);
            let request = match route.as_str() {
                "POST /v1/queries" => request.json(&json!({"recording": recording, "query": {}})),
                "POST /v1/watches" => {
                    request.json(&json!({"name": &recording[..12], "question": {"secret": "."}}))
                }
                // Anybody may upload, and `knowing_the_manifest_gives_no_claim` covers that.
                "POST /v1/uploads" => continue,
                "DELETE /v1/recordings/{id}" => request.query(&[("claim", 1), ("version", 1)]),
                _ if route.starts_with("PUT") => request.body(manifest.clone()),
                _ => request,
            };
            let response = verdict(|| request.try_clone().unwrap()).await;
            let (status, text) = (response.status(), response.text().await.unwrap());
            assert!(!text.contains(NAME), "{route}: {text}");
            if status != StatusCode::FORBIDDEN {
                assert!(
                    !text.contains(&recording) && !text.contains(&scene.query),
                    "{route}: {text}"
                );
                answered.push(route);
            }
        }
    }
    answered.sort();
    assert_eq!(answered, OPEN_TO_ALL);
}

async fn knowing_the_manifest_gives_no_claim(scene: &Scene) {
    let mallory = scene.user("mallory", &[]).await;
    let request = json!({"name": NAME, "recording": scene.recording.to_string()});
    let upload = mallory.begin_upload(&serde_json::from_value(request).unwrap()).await.unwrap();
    assert!(upload.received.is_empty());
    let (path, manifest) = (format!("/v1/uploads/{}/manifest", upload.id), scene.manifest().await);
    let finish = mallory.json::<Value>(|node| node.bulk(Method::PUT, &path).body(manifest.clone()));
    assert_eq!(code(finish.await), ErrorCode::IncompleteUpload);
    assert_eq!(code(mallory.recording(scene.recording).await), ErrorCode::Forbidden);
}

async fn readers_are_named_by_user_or_group_and_only_by_the_owner(scene: &Scene) {
    let (bob, cy) = (scene.user("bob", &[]).await, scene.user("cy", &["routing"]).await);
    let named_like_the_group = scene.user("routing", &["bob"]).await;
    scene.share(&["user:bob", "group:routing"]).await;
    for reader in [&bob, &cy] {
        assert_eq!(reader.recordings().await.unwrap()[0].name, NAME);
        assert_eq!(reader.queries(&Default::default()).await.unwrap().queries.len(), 1);
        assert_answer(reader, &scene.query, &echo(1).1).await;
        let named = ClaimChoice { name: Some(NAME.into()), ..ClaimChoice::default() };
        let everyone = reader.set_readers(scene.recording, &named, &["everyone".into()]).await;
        assert_eq!(code(everyone), ErrorCode::Forbidden);
    }
    assert_eq!(code(named_like_the_group.status(&scene.query).await), ErrorCode::Forbidden);
    let misspelled =
        scene.ann.set_readers(scene.recording, &ClaimChoice::default(), &["bob".into()]).await;
    assert_eq!(code(misspelled), ErrorCode::MalformedRequest);
    scene.share(&["user:bob"]).await;
    eventually("the group is refused", async || cy.status(&scene.query).await.is_err()).await;
    assert_eq!(code(cy.status(&scene.query).await), ErrorCode::Forbidden);
}

async fn a_stream_ends_when_its_reader_is_removed(scene: &Scene) {
    let secret = scene.site.token_for("bob").await.secret;
    let bob = scene.site.through_as(1, &secret);
    let id = bob.submit(&scene.recording.to_string(), &echo(2100).0).await.unwrap().id;
    ended(&bob, &id).await;
    let http = trusting(&scene.site).http2_initial_stream_window_size(1 << 10).build().unwrap();
    let url = format!("{}/v1/queries/{id}/results", scene.site.settings_for(1).nodes[0]);
    let unread = stream_with_rows(|| http.get(&url).bearer_auth(&secret)).await;
    scene.share(&[]).await;
    let metrics = async || scene.site.through(1).metrics().await.unwrap();
    eventually("it ends", async || metrics().await.contains("contrail_result_streams 0\n")).await;
    assert!(unread.bytes().await.is_err());

    let (removed, other) = (scene.user("bob", &[]).await, scene.user("cy", &[]).await);
    let cancelled = removed.cancel(&id).await.unwrap();
    assert!(cancelled.answer.is_none() && cancelled.progress.is_none());
    assert_eq!(code(removed.status(&id).await), ErrorCode::Forbidden);
    assert!(!other.cancel(&id).await.unwrap_err().to_string().contains("bob"));
}

async fn a_token_expires(scene: &Scene) {
    let request = NewToken { user: "ann".into(), valid_seconds: Some(1), ..NewToken::default() };
    let brief =
        scene.site.through_as(1, &scene.site.client.issue_token(&request).await.unwrap().secret);
    eventually("the token expires", async || brief.session().await.is_err()).await;
    assert!(brief.session().await.unwrap_err().to_string().contains("expired"));
    assert!(scene.ann.session().await.unwrap().expires_unix_seconds.is_some());
}

async fn only_its_user_reads_a_query_of_a_deleted_recording(scene: &Scene) {
    let command = format!("submit {} --idempotency-key one --spec -", scene.recording);
    let submit = async || scene.site.ok(&command, &echo(1).0.to_json()).await;
    let saved = submit().await;
    ended(&scene.site.client, saved.trim()).await;
    scene.ann.delete_recording(scene.recording).await.unwrap();
    assert_eq!(submit().await, saved);
    let (ann, mallory) = (scene.user("ann", &[]).await, scene.user("mallory", &[]).await);
    assert_answer(&ann, &scene.query, &echo(1).1).await;
    assert_eq!(code(mallory.answer(&scene.query).await), ErrorCode::Forbidden);
    assert!(mallory.queries(&Default::default()).await.unwrap().queries.is_empty());
}

async fn the_audit_log_says_who_read_and_asked_what(scene: &Scene) {
    let has = async |user: &str, status: u16, request: &str, detail: &str| {
        let command = format!("audit --json --user {user} --recording {}", scene.recording);
        let log = scene.site.ok(&command, "").await;
        log.lines().map(|line| serde_json::from_str::<AuditEntry>(line).unwrap().action).any(|it| {
            assert_eq!(it.user, user);
            it.status == status
                && it.request.starts_with(request)
                && it.detail.unwrap_or_default().contains(detail)
        })
    };
    let results = format!("GET /v1/queries/{}/results", scene.query);
    for (user, status, request, detail) in [
        ("ann", 200, "POST /v1/queries", &*echo(1).0.to_json()),
        ("ann", 200, "PUT /v1/recordings", "group:routing"),
        ("ann", 200, "PUT /v1/uploads", ""),
        ("cy", 200, &results, ""),
        ("mallory", 403, &results, ""),
    ] {
        eventually(request, async || has(user, status, request, detail).await).await;
    }
}

impl Scene {
    async fn start() -> Scene {
        Scene::with_default_readers(&[]).await
    }

    async fn with_default_readers(readers: &[&str]) -> Scene {
        let readers = Vec::from_iter(readers.iter().map(ToString::to_string));
        Scene::with(|settings| settings.access.default_readers.clone_from(&readers)).await
    }

    async fn with(adjust: impl Fn(&mut NodeSettings)) -> Scene {
        let site = Site::with_settings(2, |settings| {
            settings.access.default_readers.clear();
            adjust(settings);
            settings.limits.client_timeout_seconds = 86_400;
        });
        let site = site.await;
        site.await_witness().await;
        let (original, copy) = (site.record_echo(2100).await.parse().unwrap(), InMemory::new());
        site.client.download(original, &copy, &|_, _| ()).await.unwrap();
        site.ok(&format!("recordings delete {original}"), "").await;
        let ann = site.through_as(0, &site.token_for("ann").await.secret);
        ann.upload(&copy, NAME, &|_, _| ()).await.unwrap();
        let again = json!({"name": NAME, "recording": original.to_string()});
        let upload = ann.begin_upload(&serde_json::from_value(again).unwrap()).await.unwrap().id;
        let query = ann.submit(&original.to_string(), &echo(1).0).await.unwrap().id;
        ended(&ann, &query).await;
        Scene { site, ann, recording: original, upload, query }
    }

    /// Through the node that Ann does not use.
    async fn user(&self, name: &str, groups: &[&str]) -> Client {
        let groups: String = groups.iter().map(|group| format!(" --group {group}")).collect();
        self.site
            .through_as(1, self.site.ok(&format!("token issue {name}{groups}"), "").await.trim())
    }

    async fn share(&self, readers: &[&str]) {
        let readers = Vec::from_iter(readers.iter().map(ToString::to_string));
        self.ann.set_readers(self.recording, &ClaimChoice::default(), &readers).await.unwrap();
    }

    async fn copy(&self) -> InMemory {
        let copy = InMemory::new();
        self.ann.download(self.recording, &copy, &|_, _| ()).await.unwrap();
        copy
    }

    async fn manifest(&self) -> Vec<u8> {
        let path = format!("/v1/recordings/{}/manifest", self.recording);
        let read = self.ann.exchange(|node| node.bulk(Method::GET, &path), |it| it.bytes());
        read.await.unwrap().into()
    }
}
