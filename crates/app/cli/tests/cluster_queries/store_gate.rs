//! A proxy in front of each of the store's gateways, which can hold back the requests for one folder.
//!
//! A store that is wholly away refuses new queries. One that only holds back `answers` keeps a query running.

use std::net::SocketAddr;
use std::sync::Arc;

use contrail_launcher::testing::TestCluster;
use contrail_settings::Limits;
use rustls::pki_types::{CertificateDer, ServerName, pem::PemObject};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::block_in_place;
use tokio_rustls::TlsConnector;

use crate::harness::{NodeTask, PROGRAM, Site};

/// It lasts as long as the test's runtime.
pub(crate) struct StoreGate {
    bucket: String,
    /// What the first line of a held request has in it.
    held: watch::Sender<Option<String>>,
}

impl Site {
    /// Like [`Site::start`].
    pub(crate) async fn with_gate(nodes: u8) -> (Site, StoreGate) {
        let (cluster, gate) = StoreGate::with_cluster(nodes);
        let cluster = block_in_place(|| cluster.with_nodes(PROGRAM.as_ref())).unwrap();
        (Site::around(cluster, nodes).await, gate)
    }

    /// Like [`Site::with_limits`].
    pub(crate) async fn with_gate_and_limits(nodes: u8, limits: Limits) -> (Site, StoreGate) {
        let (cluster, gate) = StoreGate::with_cluster(nodes);
        for index in 0..nodes {
            let mut settings = cluster.node_settings(index).unwrap();
            settings.limits = limits.clone();
            NodeTask::start(settings);
        }
        (Site::around(cluster, nodes).await, gate)
    }
}

impl StoreGate {
    /// Starts etcd and the store. The nodes' settings lead through the gate.
    pub(crate) fn with_cluster(nodes: u8) -> (TestCluster, StoreGate) {
        let mut cluster = block_in_place(|| TestCluster::light(nodes)).unwrap();
        let bucket = cluster.node_settings(0).unwrap().store.bucket;
        let gate = StoreGate { bucket, held: watch::Sender::new(None) };
        let connector = connector(&cluster.client_settings().unwrap().ca_certificate);
        cluster.replace_gateway_urls(|url| gate.listen(url, connector.clone()));
        (cluster, gate)
    }

    /// Requests for objects in the folder wait from now on. Those whose senders give up never arrive.
    pub(crate) fn hold(&self, folder: &str) {
        self.held.send_replace(Some(format!(" /{}/{folder}/", self.bucket)));
    }

    pub(crate) fn release(&self) {
        self.held.send_replace(None);
    }

    fn listen(&self, gateway_url: &str, connector: TlsConnector) -> String {
        let gateway: SocketAddr = gateway_url.trim_start_matches("https://").parse().unwrap();
        let listener = std::net::TcpListener::bind((gateway.ip(), 0)).unwrap();
        listener.set_nonblocking(true).unwrap();
        let (listener, held) = (TcpListener::from_std(listener).unwrap(), self.held.subscribe());
        let url = format!("http://{}", listener.local_addr().unwrap());
        tokio::spawn(async move {
            while let Ok((node, _)) = listener.accept().await {
                tokio::spawn(serve(node, gateway, connector.clone(), held.clone()));
            }
        });
        url
    }
}

async fn serve(
    mut node: TcpStream,
    gateway: SocketAddr,
    connector: TlsConnector,
    held: watch::Receiver<Option<String>>,
) -> std::io::Result<()> {
    let plain = TcpStream::connect(gateway).await?;
    plain.set_nodelay(true).and(node.set_nodelay(true))?;
    let secured = connector.connect(ServerName::from(gateway.ip()), plain).await?;
    let ((from_node, mut to_node), (mut from_gateway, to_gateway)) =
        (node.split(), tokio::io::split(secured));
    tokio::select! {
        sent = pass_requests(from_node, to_gateway, held) => sent,
        received = tokio::io::copy(&mut from_gateway, &mut to_node) => received.map(drop),
    }
}

/// A node sends a request only after the last reply, so each begins a read of its own.
async fn pass_requests(
    mut from: impl AsyncRead + Unpin,
    mut to: impl AsyncWrite + Unpin,
    mut held: watch::Receiver<Option<String>>,
) -> std::io::Result<()> {
    let mut bytes = Vec::with_capacity(64 << 10);
    while from.read_buf(&mut bytes).await? > 0 {
        let first_line = bytes.split(|&byte| byte == b'\n').next().unwrap_or_default();
        let first_line = String::from_utf8_lossy(first_line).into_owned();
        let may_pass =
            |held: &Option<String>| held.as_ref().is_none_or(|it| !first_line.contains(it));
        loop {
            tokio::select! {
                biased;
                _ = async { held.wait_for(may_pass).await.map(drop) } => break,
                more = from.read_buf(&mut bytes) => if more? == 0 { return Ok(()) },
            }
        }
        to.write_all(&bytes).await?;
        to.flush().await?;
        bytes.clear();
    }
    Ok(())
}

fn connector(authority: &str) -> TlsConnector {
    let mut roots = rustls::RootCertStore::empty();
    roots.add(CertificateDer::from_pem_slice(authority.as_bytes()).unwrap()).unwrap();
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let config = rustls::ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()
        .unwrap();
    Arc::new(config.with_root_certificates(roots).with_no_client_auth()).into()
}
