//! A cluster node. Every node is the same program: it serves the API, coordinates queries and
//! works on them. This crate is the engine's edge, where etcd, the store and the network are.

mod http;
mod storage;
mod stored;
mod tls;
mod tokens;

use std::sync::Arc;

use anyhow::Context;
use contrail_etcd::Etcd;
use contrail_peers::{Member, Peer, PeerId, Roster};
use contrail_settings::NodeSettings;
use tokio::net::TcpListener;
use tokio_util::sync::CancellationToken;

use crate::storage::Storage;
use crate::tokens::Tokens;

/// What the routes and the background tasks share.
struct Node {
    roster: Arc<Roster>,
    storage: Storage,
    tokens: Tokens,
}

/// Runs a node until `leave` is cancelled.
pub async fn run(settings: NodeSettings, leave: CancellationToken) -> anyhow::Result<()> {
    let credentials = tls::read(&settings.tls)?;
    let etcd_credentials = tls::read(settings.etcd_tls())?;
    let etcd = Etcd::connect(&settings.etcd.endpoints, Some(&etcd_credentials)).await?;
    let listener = TcpListener::bind(settings.api.listen)
        .await
        .with_context(|| format!("cannot listen on {}", settings.api.listen))?;
    let tokens = Tokens::new(etcd.clone(), &settings.administrator_token_hash);
    let storage = Storage::start(&settings, etcd.clone(), leave.clone())?;
    let roster = Roster::new(etcd, introduce(&settings));
    let node = Arc::new(Node { roster: roster.clone(), storage, tokens });
    tokio::select! {
        () = http::serve(listener, tls::api_acceptor(&credentials)?, http::router(node), leave) => {}
        () = roster.attend(drop) => {}
    }
    Ok(roster.leave().await?)
}

fn introduce(settings: &NodeSettings) -> Member {
    let view = contrail_api::NodeView {
        name: settings.name.clone(),
        url: format!("https://{}", settings.api.advertise),
        cores: settings.cores,
        memory_bytes: settings.memory.as_u64().into(),
    };
    Member {
        peer: Peer { id: PeerId(rand::random()), address: settings.peer.advertise.clone() },
        view,
    }
}
