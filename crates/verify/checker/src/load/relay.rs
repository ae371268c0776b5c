//! A way to the nodes that can be cut, for one client alone.

use std::net::{SocketAddr, ToSocketAddrs};
use std::time::Duration;

use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::sleep;

/// Dropping it closes every connection.
#[derive(Debug)]
pub(super) struct Relay {
    /// What to use in place of the nodes' own URLs.
    pub nodes: Vec<String>,
    is_cut: watch::Sender<bool>,
    _listeners: JoinSet<()>,
}

impl Relay {
    /// A node's certificate names its address, so the relay must listen at another port of that
    /// address. `None` if the nodes are on other machines, or in namespaces of their own.
    pub(super) async fn start(nodes: &[String]) -> Option<Relay> {
        let (is_cut, mut listeners, mut urls) = (watch::Sender::new(false), JoinSet::new(), vec![]);
        for url in nodes {
            let node = url.strip_prefix("https://")?.to_socket_addrs().ok()?.next()?;
            let listener = TcpListener::bind((node.ip(), 0)).await.ok()?;
            urls.push(format!(
                "{}:{}",
                url.rsplit_once(':')?.0,
                listener.local_addr().ok()?.port()
            ));
            listeners.spawn(listen(listener, node, is_cut.subscribe()));
        }
        Some(Relay { nodes: urls, is_cut, _listeners: listeners })
    }

    /// Every connection falls silent, and is reset afterwards. So replies are lost as well as requests.
    pub(super) async fn cut(&self, time: Duration) {
        self.is_cut.send_replace(true);
        sleep(time).await;
        self.is_cut.send_replace(false);
    }
}

async fn listen(listener: TcpListener, node: SocketAddr, is_cut: watch::Receiver<bool>) {
    let mut connections = JoinSet::new();
    while let Ok((client, _)) = listener.accept().await {
        connections.spawn(forward(client, node, is_cut.clone()));
    }
}

async fn forward(mut client: TcpStream, node: SocketAddr, mut is_cut: watch::Receiver<bool>) {
    let Ok(mut server) = TcpStream::connect(node).await else { return };
    tokio::select! {
        biased;
        _ = is_cut.wait_for(|is_cut| *is_cut) => {}
        _ = copy_bidirectional(&mut client, &mut server) => return,
    }
    _ = is_cut.wait_for(|is_cut| !is_cut).await;
}
