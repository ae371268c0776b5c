//! Strangers and one greedy user try to take a node for themselves, while another user works on it.
//!
//! `node-0` never times a client out, so only shares protect it. `node-1` does so at once.

use std::net::SocketAddr;
use std::sync::Arc;

use bytesize::ByteSize;
use contrail_api::{ErrorCode, IDEMPOTENCY_KEY, NewUpload, QueryFilter, QueryState};
use contrail_client::Client;
use contrail_launcher::testing::{TestCluster, die_with_this_thread};
use contrail_query::{Query, Range, Selector, Term};
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, stream};
use object_store::memory::InMemory;
use reqwest::{Body, RequestBuilder, Response, StatusCode};
use rustls::pki_types::{CertificateDer, ServerName, pem::PemObject};
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::net::TcpStream;
use tokio::process::{Child, Command};
use tokio::task::block_in_place;
use tokio_rustls::TlsConnector;

use crate::api::code;
use crate::harness::{
    PROGRAM, Site, about_first, assert_answer, echo, ended, eventually, shuffle, within_limit,
};
use crate::outages::{stream_with_rows, until_ok};
use crate::strangers::trusting;

const MEMORY: ByteSize = ByteSize::gib(1);
const LARGE_QUERIES_PER_USER: u64 = 3;
const MESSAGES: u64 = 2100;
/// Their answer has 32 MB of sets, which is eight parts.
const SHUFFLES: u64 = 290;

struct Arena {
    nodes: Vec<Child>,
    site: Site,
    recording: String,
    /// A query that is done, with a large answer.
    large_answer: String,
    honest: Client,
}

/// A user who reads nothing that is sent.
#[derive(Clone)]
struct Attacker {
    client: Client,
    http: reqwest::Client,
    url: String,
    token_id: String,
    secret: String,
}

#[tokio::test(flavor = "multi_thread")]
async fn one_user_or_stranger_cannot_take_a_node() {
    let arena = Arena::start().await;
    silent_connections_keep_nobody_out(&arena).await;
    bodies_that_never_come_block_nobody_and_end_with_their_token(&arena).await;
    unread_responses_block_nobody_and_end_with_their_token(&arena).await;
    large_queries_are_rationed(&arena).await;
    a_new_query_that_finds_no_room_is_busy_and_a_repeat_is_not(&arena).await;
    every_wait_for_a_client_ends(&arena).await;
}

async fn silent_connections_keep_nobody_out(arena: &Arena) {
    let settings = arena.site.cluster.node_settings(0).unwrap();
    let connector = arena.connector();
    let to_api = stream::iter(0..4096).map(|_| silent_connection(&connector, settings.api.listen));
    let _to_api: Vec<_> = to_api.buffer_unordered(32).collect().await;
    let mut to_peers = Vec::new();
    for _ in 0..2048 {
        to_peers.push(TcpStream::connect(settings.peer.listen).await.unwrap());
    }
    arena.honest_user_is_served().await;
    let descriptors = format!("/proc/{}/fd", arena.nodes[0].id().unwrap());
    assert!(std::fs::read_dir(descriptors).unwrap().count() < 2048);
}

async fn bodies_that_never_come_block_nobody_and_end_with_their_token(arena: &Arena) {
    let attacker = arena.attacker(0, "mallory").await;
    let upload = attacker.begin_upload().await;
    let mut uploads: FuturesUnordered<_> =
        (0..100).map(|_| tokio::spawn(attacker.stuck_upload(&upload).send())).collect();
    // The first to be answered shows that the node takes no more of them.
    within_limit("a refusal", uploads.next()).await;
    arena.honest_user_is_served().await;
    arena.site.client.revoke_token(&attacker.token_id).await.unwrap();
    within_limit("the revoked token's uploads end", uploads.count()).await;
}

async fn unread_responses_block_nobody_and_end_with_their_token(arena: &Arena) {
    let attacker = arena.attacker(0, "trudy").await;
    let paths = [
        format!("/v1/queries/{}/results", arena.large_answer),
        format!("/v1/recordings/{}/manifest", arena.recording),
    ];
    // An outage of the store may end the flood's streams, but not this one.
    let apart = Attacker { http: arena.unread_connection(), ..attacker.clone() };
    let _first = stream_with_rows(|| apart.get(&paths[0])).await;
    let flood = async || {
        let requests = (0..1000).map(|index| attacker.get(&paths[index % 2]).send());
        let unread: Vec<Response> = join_all(requests).await.into_iter().flatten().collect();
        let is_any_served = unread.iter().any(|response| response.status() == StatusCode::OK);
        is_any_served.then_some(unread).ok_or("all were refused")
    };
    let _unread = until_ok("a flood", flood).await;
    arena.honest_user_is_served().await;
    let (_, expected) = shuffle(SHUFFLES);
    assert_answer(&arena.honest, &arena.large_answer, &expected).await;
    arena.assert_within_memory().await;
    assert!(arena.metric(0, "contrail_result_streams").await > 0);
    arena.site.client.revoke_token(&attacker.token_id).await.unwrap();
    let has_none = async || arena.metric(0, "contrail_result_streams").await == 0;
    eventually("the revoked token's streams end", has_none).await;
}

async fn large_queries_are_rationed(arena: &Arena) {
    let term = |event| Term { events: Range { first: event, last: event }, ..Term::EVERYTHING };
    let sources = Selector { terms: (0..8000).map(|place| term(place * 2)).collect() };
    let large = Query { sources, ..echo(1).0 };
    let attacker = arena.attacker(0, "oscar").await.client;
    for _ in 0..LARGE_QUERIES_PER_USER {
        ended(&attacker, &attacker.submit(&arena.recording, &large).await.unwrap().id).await;
    }
    assert_eq!(code(attacker.submit(&arena.recording, &large).await), ErrorCode::Busy);
    attacker.submit(&arena.recording, &echo(1).0).await.unwrap();
    for _ in 0..LARGE_QUERIES_PER_USER {
        let id = arena.honest.submit(&arena.recording, &large).await.unwrap().id;
        assert_eq!(ended(&arena.honest, &id).await.state, QueryState::Done);
    }
    let first = arena.honest.queries(&QueryFilter::default()).await.unwrap();
    assert!(first.next.is_some(), "a page is cut by its bytes");
    let filter = QueryFilter { after: first.next, ..QueryFilter::default() };
    let second = arena.honest.queries(&filter).await.unwrap();
    assert_eq!(second.queries.last().unwrap().id, arena.large_answer);
    arena.honest_user_is_served().await;
}

async fn a_new_query_that_finds_no_room_is_busy_and_a_repeat_is_not(arena: &Arena) {
    let (attacker, query) = (arena.attacker(0, "chuck").await, echo(1).0);
    attacker.client.submit_once(&arena.recording, &query, "saved").await.unwrap();
    let mut stuck = FuturesUnordered::new();
    // Issuing a token takes a slot too. A refusal meanwhile would not show that his share is full.
    for connection in join_all((0..8).map(|_| arena.attacker(0, "chuck"))).await {
        stuck.extend((0..32).map(|_| tokio::spawn(connection.stuck_query("new").send())));
    }
    let first_verdict = async {
        loop {
            match stuck.next().await.unwrap().unwrap() {
                Ok(reply) if reply.status() != StatusCode::SERVICE_UNAVAILABLE => return reply,
                _ => stuck.push(tokio::spawn(attacker.stuck_query("new").send())),
            }
        }
    };
    let refusal = within_limit("a refusal", first_verdict).await;
    assert_eq!(refusal.status(), StatusCode::TOO_MANY_REQUESTS);
    assert!(refusal.headers().contains_key("retry-after"));
    let apart = Attacker { http: arena.unread_connection(), ..attacker };
    let repeat = within_limit("a reply", apart.stuck_query("saved").send()).await.unwrap();
    assert_eq!(repeat.status(), StatusCode::SERVICE_UNAVAILABLE);
    arena.honest_user_is_served().await;
    stuck.iter().for_each(|request| request.abort());
}

async fn every_wait_for_a_client_ends(arena: &Arena) {
    let address = arena.site.cluster.node_settings(1).unwrap().api.listen;
    closes("a handshake", TcpStream::connect(address).await.unwrap()).await;
    closes("a silent stranger", silent_connection(&arena.connector(), address).await).await;

    let attacker = arena.attacker(1, "eve").await;
    let upload = attacker.begin_upload().await;
    until_ok("the end of a body that never comes", async || {
        let reply =
            attacker.stuck_upload(&upload).send().await.map_err(|error| error.to_string())?;
        assert_eq!(reply.status(), StatusCode::SERVICE_UNAVAILABLE);
        let refusal = reply.text().await.unwrap_or_default();
        refusal.contains("too slowly").then_some(()).ok_or(refusal)
    })
    .await;

    let results = format!("/v1/queries/{}/results", arena.large_answer);
    let unread = stream_with_rows(|| attacker.get(&results)).await;
    let has_none = async || arena.metric(1, "contrail_result_streams").await == 0;
    eventually("an unread stream ends", has_none).await;
    assert!(unread.bytes().await.is_err());
}

impl Arena {
    async fn start() -> Arena {
        let cluster = block_in_place(|| TestCluster::light(2)).unwrap();
        let spawn = |(index, client_timeout_seconds)| {
            let mut settings = cluster.node_settings(index).unwrap();
            settings.memory = MEMORY;
            settings.limits.client_timeout_seconds = client_timeout_seconds;
            settings.limits.large_queries_per_user = LARGE_QUERIES_PER_USER;
            let file = cluster.client_file().with_file_name(format!("node-{index}.toml"));
            contrail_settings::write(&file, &settings).unwrap();
            let mut command = Command::new(PROGRAM);
            command.args(["node", "--log", "error", "--settings"]).arg(file);
            die_with_this_thread(command.as_std_mut());
            command.kill_on_drop(true).spawn().unwrap()
        };
        let nodes = [(0, 86_400), (1, 2)].map(spawn).into();
        let mut site = Site::around(cluster, 2).await;
        site.client = site.through(0);
        let recording = site.record_echo(MESSAGES).await;
        let shuffled = site.record_shuffle(SHUFFLES).await;
        let large_answer = site.client.submit(&shuffled, &about_first(SHUFFLES)).await.unwrap().id;
        assert_eq!(ended(&site.client, &large_answer).await.state, QueryState::Done);
        let honest = site.through_as(0, &site.token_for("ann").await.secret);
        Arena { nodes, site, recording, large_answer, honest }
    }

    /// On new connections, as a user who has just arrived.
    async fn honest_user_is_served(&self) {
        let secret = self.site.token_for("ann").await.secret;
        let client = self.site.through_as(0, &secret);
        let (copy, (query, expected)) = (InMemory::new(), echo(100));
        client.download(self.recording.parse().unwrap(), &copy, &|_, _| ()).await.unwrap();
        client.upload(&copy, "mine", &|_, _| ()).await.unwrap();
        let id = client.submit(&self.recording, &query).await.unwrap().id;
        assert_answer(&client, &id, &expected).await;
        self.assert_within_memory().await;
    }

    async fn assert_within_memory(&self) {
        let peak = self.metric(0, "process_resident_memory_peak_bytes").await;
        assert!(peak < MEMORY.as_u64(), "the node reached {}", ByteSize(peak));
    }

    async fn metric(&self, node: u8, name: &str) -> u64 {
        let text = self.site.through(node).metrics().await.unwrap();
        text.lines().find_map(|line| line.strip_prefix(name)?.trim().parse().ok()).unwrap()
    }

    async fn attacker(&self, node: u8, user: &str) -> Attacker {
        let issued = self.site.token_for(user).await;
        Attacker {
            client: self.site.through_as(node, &issued.secret),
            http: self.unread_connection(),
            url: self.site.settings_for(node).nodes.remove(0),
            token_id: issued.token.id,
            secret: issued.secret,
        }
    }

    fn unread_connection(&self) -> reqwest::Client {
        let http = trusting(&self.site).http2_initial_stream_window_size(1 << 10);
        http.http2_prior_knowledge().build().unwrap()
    }

    fn connector(&self) -> TlsConnector {
        let authority = self.site.settings_for(0).ca_certificate;
        let mut roots = rustls::RootCertStore::empty();
        roots.add(CertificateDer::from_pem_slice(authority.as_bytes()).unwrap()).unwrap();
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let mut config = rustls::ClientConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_root_certificates(roots)
            .with_no_client_auth();
        config.alpn_protocols = vec![b"h2".to_vec()];
        Arc::new(config).into()
    }
}

impl Attacker {
    async fn begin_upload(&self) -> String {
        let upload = NewUpload { name: "never".into(), ..NewUpload::default() };
        self.client.begin_upload(&upload).await.unwrap().id
    }

    fn stuck_upload(&self, upload: &str) -> RequestBuilder {
        let url = format!("{}/v1/uploads/{upload}/chunks/{}", self.url, "0".repeat(64));
        let body = Body::wrap_stream(stream::pending::<std::io::Result<Vec<u8>>>());
        self.http.put(url).bearer_auth(&self.secret).body(body)
    }

    fn stuck_query(&self, key: &str) -> RequestBuilder {
        let body = Body::wrap_stream(stream::pending::<std::io::Result<Vec<u8>>>());
        let request = self.http.post(format!("{}/v1/queries", self.url)).bearer_auth(&self.secret);
        request.header(IDEMPOTENCY_KEY, key).header("content-length", 100).body(body)
    }

    fn get(&self, path: &str) -> RequestBuilder {
        self.http.get(format!("{}{path}", self.url)).bearer_auth(&self.secret)
    }
}

/// It chooses HTTP/2, and then sends nothing. One that is evicted in its handshake is made again.
async fn silent_connection(connector: &TlsConnector, to: SocketAddr) -> impl AsyncRead + use<> {
    loop {
        let socket = TcpStream::connect(to).await.unwrap();
        let handshake = connector.connect(ServerName::from(to.ip()), socket);
        if let Ok(connection) = within_limit("a handshake", handshake).await {
            return connection;
        }
    }
}

async fn closes(what: &str, connection: impl AsyncRead) {
    _ = within_limit(what, std::pin::pin!(connection).read_to_end(&mut Vec::new())).await;
}
