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
use contrail_settings::NodeSettings;
use tokio::net::TcpListener;
use tokio_util::sync::CancellationToken;

use crate::storage::Storage;
use crate::tokens::Tokens;

/// What the routes and the background tasks share.
struct Node {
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
    let node = Arc::new(Node { storage, tokens });
    http::serve(listener, tls::api_acceptor(&credentials)?, http::router(node), leave).await;
    Ok(())
}
