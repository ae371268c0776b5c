//! A cluster node. Every node is the same program: it serves the API, coordinates queries and
//! works on them. This crate is the engine's edge, where etcd, the store and the network are.

mod access;
mod audit;
mod engine;
mod graphs;
mod group_commit;
mod health;
mod http;
mod inspections;
mod interest;
mod ledger;
mod lists;
mod local_server;
mod memory;
mod metrics;
mod migration;
mod old_spools;
mod outdated_nodes;
mod pace;
mod queries;
mod quota;
mod rollbacks;
mod service;
mod sign_on;
mod storage;
mod stored;
mod streams;
mod tls;
mod tokens;
mod user_names;
mod watchdog;
mod watches;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use contrail_answers::SpareParts;
use contrail_api::NodeView;
use contrail_engine::{Engine, Launcher};
use contrail_etcd::{Credentials, Etcd};
use contrail_peers::{Dialer, Links, Member, Peer, PeerId, Roster};
use contrail_settings::{Limits, NodeSettings};
use tokio::net::TcpListener;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::access::AccessControl;
use crate::audit::AuditLog;
use crate::graphs::AwaitedLinks;
pub use crate::graphs::describe_graph;
use crate::health::Health;
pub use crate::http::openapi;
pub use crate::inspections::{FindCrash, INSPECTORS, ListDecisions, LookUpCode, ReadVariable};
use crate::ledger::{Keeper, Ledger};
pub use crate::local_server::{LocalServer, Machine};
use crate::memory::MemoryPlan;
use crate::old_spools::OldSpools;
use crate::queries::{Dependencies, Queries};
use crate::quota::Quotas;
use crate::sign_on::Sessions;
use crate::storage::Storage;
use crate::streams::{Followers, StreamRegistry};
use crate::tokens::Tokens;
use crate::watchdog::Watchdog;
use crate::watches::Watches;

/// How long a leaving node tries to tell etcd. If it cannot, its leases say the same later.
const LEAVE_TIMEOUT: Duration = Duration::from_secs(3);

/// What the routes share.
struct Node {
    access: AccessControl,
    audit: Arc<AuditLog>,
    awaited_links: AwaitedLinks,
    dialer: Dialer,
    engine: Engine,
    etcd: Etcd,
    followers: Followers,
    health: Arc<Health>,
    keeper: Keeper,
    ledger: Arc<Ledger>,
    limits: Limits,
    link_on_upload: Vec<contrail_query::Policy>,
    links: Links,
    queries: Arc<Queries>,
    quotas: Arc<Quotas>,
    roster: Arc<Roster>,
    /// `None` if the cluster has no sign-on.
    sessions: Option<Arc<Sessions>>,
    storage: Storage,
    streams: Arc<StreamRegistry>,
    tokens: Arc<Tokens>,
    watchdog: Arc<Watchdog>,
    watches: Watches,
}

/// Runs a node until `leave` is cancelled, and then hands its queries over.
pub async fn run(
    settings: NodeSettings,
    launcher: Launcher,
    leave: CancellationToken,
) -> anyhow::Result<()> {
    let credentials = tls::read(&settings.tls)?;
    let acceptor = contrail_listener::api_acceptor(&credentials)?;
    let api_listener = listen(settings.api.listen).await?;
    let peer_listener = listen(settings.peer.listen).await?;
    let node = Arc::new(Node::start(&settings, &credentials, launcher, &leave).await?);
    let Node { audit, dialer, engine, etcd, health, ledger, queries, roster, .. } = &*node;
    let is_checked = tokio::select! {
        outcome = outdated_nodes::require_none_at_start(roster) => outcome?,
        () = node.watchdog.feed() => unreachable!("it never returns"),
        () = leave.cancelled() => return Ok(()),
    };
    let peers = contrail_peers::serve(peer_listener, &credentials, dialer.clone(), queries.clone());
    let (router, client_timeout) = (http::router(node.clone()), node.quotas.client_timeout);
    // Tasks of their own, since each can keep a core busy.
    let rebuilding = AbortOnDropHandle::new(tokio::spawn(node.clone().keep_rebuilding()));
    let keeping = AbortOnDropHandle::new(tokio::spawn(node.keeper.clone().run(roster.clone())));
    let watching = AbortOnDropHandle::new(tokio::spawn(node.clone().keep_watching()));
    let old_spools = OldSpools { node: &settings.name, data: &settings.data, etcd, ledger, audit };
    // Everything that must run for as long as the node does is here, so its panic ends the process.
    tokio::select! {
        () = http::serve(api_listener, Some(acceptor), router, client_timeout, leave) => {}
        () = node.watchdog.feed() => {}
        Err(refusal) = node.storage.gateways.claim_bucket() => return Err(refusal.into()),
        Err(refusal) = outdated_nodes::require_none(roster), if !is_checked => return Err(refusal),
        () = old_spools.run() => {}
        () = audit.keep_settling(etcd, &node.storage.catalog) => {}
        () = node.storage.catalog.clone().keep_clean(settings.limits.clone()) => {}
        () = node.storage.catalog.clone().keep_checking_etcd() => {}
        () = graphs::keep_deleting_outdated_graphs(node.storage.catalog.clone()) => {}
        outcome = rebuilding => outcome.context("cannot rebuild the catalog")?,
        () = node.keep_migrating() => {}
        outcome = keeping => outcome.context("cannot look after the ledger")?,
        outcome = watching => outcome.context("cannot run the watches")?,
        () = node.tokens.keep_storing_revocations() => {}
        () = node.storage.shelf.clone().keep_closing_deleted() => {}
        outcome = peers => outcome.context("cannot serve other nodes")?,
        () = roster.attend(|| health.is_fit_for_duties(), || engine::avoid_the_dead(engine, roster)) => {}
        () = node.followers.run(&node) => {}
        () = node.streams.keep_clean() => {}
        () = queries.run_reaper() => {}
        () = queries.follow_workers() => {}
        () = health.watch(etcd, engine, ledger) => {}
    }
    // All that was acknowledged is stored, so a stalled store does not hold the node back.
    let storing = async {
        ledger.until_stored(ledger.flush()).await?;
        node.keeper.merge_own_rounds().await
    };
    let storing = tokio::time::timeout(LEAVE_TIMEOUT / 3, storing);
    let leaving = async {
        tokio::select! {
            (outcome, ..) = async { tokio::join!(roster.leave(), queries.handed_over(), storing) } => outcome,
            () = node.watchdog.feed() => unreachable!("it never returns"),
        }
    };
    match tokio::time::timeout(LEAVE_TIMEOUT, leaving).await {
        Ok(Ok(())) => tracing::info!("left the cluster"),
        _ => tracing::warn!("left the cluster, but could not tell etcd"),
    }
    Ok(())
}

impl Node {
    async fn start(
        settings: &NodeSettings,
        credentials: &Credentials,
        launcher: Launcher,
        leave: &CancellationToken,
    ) -> anyhow::Result<Node> {
        let memory = MemoryPlan::of_node(settings);
        warn_of_excess(&memory);
        let etcd_credentials = tls::read(settings.etcd_tls())?;
        let etcd = Etcd::connect(&settings.etcd.endpoints, Some(&etcd_credentials)).await?;
        let storage = Storage::open(settings, etcd.clone())?;
        let roster = Roster::new(etcd.clone(), introduce(settings));
        let dialer = Dialer::new(roster.clone(), credentials);
        let links = Links::new(dialer.clone());
        let health = Health::new(roster.clone(), dialer.clone(), storage.gateways.clone());
        let streams =
            StreamRegistry::new(etcd.clone(), &storage, roster.me().peer.id, &settings.limits);
        let library = engine::Recordings::new(&storage, streams.clone(), health.clone());
        let engine = engine::start(
            roster.me().peer.id,
            settings,
            library,
            (links.clone(), dialer.clone()),
            launcher,
        )?;
        engine::publish_size(&engine, &roster);
        let stall_timeout = Duration::from_secs(settings.limits.stall_timeout_seconds);
        let watchdog = Watchdog::start(engine.clone(), stall_timeout)?;
        let quotas = Arc::new(Quotas::new(&memory, &settings.limits));
        let store = Arc::new(storage.gateways.clone());
        let watches = Watches::new(store.clone(), &settings.access.webhooks)?;
        let ledger = Ledger::new(store.clone(), roster.me().peer.id);
        let tokens =
            Arc::new(Tokens::new(etcd.clone(), storage.catalog.clone(), ledger.clone(), settings));
        let audit = Arc::new(AuditLog::new(settings.name.clone(), store, ledger.clone()));
        let keeper = Keeper::new(&ledger, &audit, &storage.catalog, &etcd, &tokens);
        let parts = Dependencies {
            keeper: keeper.clone(),
            engine: engine.clone(),
            roster: roster.clone(),
            dialer: dialer.clone(),
            health: health.clone(),
            catalog: storage.catalog.clone(),
            ledger: ledger.clone(),
            streams: streams.clone(),
            tokens: tokens.clone(),
            spare_parts: SpareParts::new(memory.written_parts),
            lingering_bytes: memory.lingering_answers,
            limits: settings.limits.clone(),
            quotas: quotas.clone(),
            leave: leave.clone(),
        };
        let queries = Queries::new(etcd.clone(), parts);
        let access = AccessControl::new(settings.access.default_readers.clone())
            .context("`access.default_readers`")?;
        let sessions = |sign_on| Sessions::new(sign_on, tokens.clone(), etcd.clone());
        let sessions = settings.access.sign_on.clone().map(sessions).transpose()?;
        Ok(Node {
            access,
            audit,
            awaited_links: AwaitedLinks::default(),
            dialer,
            engine,
            etcd,
            followers: Followers::default(),
            health,
            keeper,
            ledger,
            limits: settings.limits.clone(),
            link_on_upload: settings.limits.link_on_upload.clone(),
            links,
            queries,
            quotas,
            roster,
            sessions,
            storage,
            streams,
            tokens,
            watchdog,
            watches,
        })
    }
}

fn warn_of_excess(memory: &MemoryPlan) {
    if memory.excess() > 0 {
        let excess_mib = memory.excess() >> 20;
        tracing::warn!(excess_mib, "with so little memory, the server's full pools would pass it");
    }
}

async fn listen(address: SocketAddr) -> anyhow::Result<TcpListener> {
    TcpListener::bind(address).await.with_context(|| format!("cannot listen on {address}"))
}

fn introduce(settings: &NodeSettings) -> Member {
    let view = NodeView {
        name: settings.name.clone(),
        url: format!("https://{}", settings.api.advertise),
        cores: settings.cores,
        memory_bytes: settings.memory.as_u64().into(),
        edition: engine::edition(settings),
    };
    let peer = Peer { id: PeerId::fresh(&settings.name), address: settings.peer.advertise.clone() };
    Member { peer, view }
}
