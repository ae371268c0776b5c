//! A proxy in front of each of the store's gateways, which can hold back the requests for one folder,
//! or let all requests through one after another.
//!
//! A store that is wholly away refuses new queries. One that only holds back `answers` keeps a query running.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use contrail_launcher::testing::TestCluster;
use contrail_settings::Limits;
use futures::future::OptionFuture;
use rustls::pki_types::{CertificateDer, ServerName, pem::PemObject};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep_until};
use tokio_rustls::TlsConnector;

use crate::harness::{NodeTask, PROGRAM, Site};

/// It lasts as long as the test's runtime.
pub(crate) struct StoreGate {
    bucket: String,
    /// What the first line of a held request has in it.
    held: watch::Sender<Option<String>>,
    queue: SharedQueue,
}

/// It is `None` until the store is starved.
type SharedQueue = Arc<Mutex<Option<Queue>>>;

struct Queue {
    time_per_request: Duration,
    free_at: Instant,
    heads: Vec<String>,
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
        let gate = StoreGate { bucket, held: watch::Sender::new(None), queue: Arc::default() };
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

    /// Requests now wait in one queue, as in a store that is short of processors. Each takes its time there,
    /// even if its sender gives up.
    pub(crate) fn starve(&self, time_per_request: Duration) {
        let queue = Queue { time_per_request, free_at: Instant::now(), heads: Vec::new() };
        *self.queue.lock().unwrap() = Some(queue);
    }

    /// The first line and the headers of each request since [`StoreGate::starve`].
    pub(crate) fn queued_requests(&self) -> Vec<String> {
        self.queue.lock().unwrap().iter().flat_map(|queue| queue.heads.clone()).collect()
    }

    fn listen(&self, gateway_url: &str, connector: TlsConnector) -> String {
        let gateway: SocketAddr = gateway_url.trim_start_matches("https://").parse().unwrap();
        let listener = std::net::TcpListener::bind((gateway.ip(), 0)).unwrap();
        listener.set_nonblocking(true).unwrap();
        let (listener, held) = (TcpListener::from_std(listener).unwrap(), self.held.subscribe());
        let url = format!("http://{}", listener.local_addr().unwrap());
        let queue = self.queue.clone();
        tokio::spawn(async move {
            while let Ok((node, _)) = listener.accept().await {
                tokio::spawn(serve(node, gateway, connector.clone(), held.clone(), queue.clone()));
            }
        });
        url
    }
}

impl Queue {
    /// Gives the time at which the request may go on.
    fn join(&mut self, request: &[u8]) -> Instant {
        let request = String::from_utf8_lossy(request);
        self.heads.extend(request.split("\r\n\r\n").next().map(String::from));
        self.free_at = self.free_at.max(Instant::now()) + self.time_per_request;
        self.free_at
    }
}

async fn serve(
    mut node: TcpStream,
    gateway: SocketAddr,
    connector: TlsConnector,
    held: watch::Receiver<Option<String>>,
    queue: SharedQueue,
) -> std::io::Result<()> {
    let plain = TcpStream::connect(gateway).await?;
    plain.set_nodelay(true).and(node.set_nodelay(true))?;
    let secured = connector.connect(ServerName::from(gateway.ip()), plain).await?;
    let ((from_node, mut to_node), (mut from_gateway, to_gateway)) =
        (node.split(), tokio::io::split(secured));
    tokio::select! {
        sent = pass_requests(from_node, to_gateway, held, queue) => sent,
        received = tokio::io::copy(&mut from_gateway, &mut to_node) => received.map(drop),
    }
}

/// A node sends a request only after the last reply, so each begins a read of its own.
async fn pass_requests(
    mut from: impl AsyncRead + Unpin,
    mut to: impl AsyncWrite + Unpin,
    mut held: watch::Receiver<Option<String>>,
    queue: SharedQueue,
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
        if first_line.ends_with(" HTTP/1.1\r") {
            let turn = queue.lock().unwrap().as_mut().map(|queue| queue.join(&bytes));
            OptionFuture::from(turn.map(sleep_until)).await;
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
