//! A link to a node that can be cut, or made thin.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use contrail_settings::ClientSettings;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Mutex, watch};

use crate::harness::Site;

/// It lasts as long as the test's runtime.
pub(crate) struct Proxy {
    pub(crate) settings: ClientSettings,
    pub(crate) is_cut: watch::Sender<bool>,
}

#[derive(Clone)]
struct Link {
    is_cut: watch::Receiver<bool>,
    /// How long a byte from the node takes. Whoever has the lock is sending.
    byte_time: Arc<Mutex<Duration>>,
}

impl Proxy {
    /// All connections together pass at most `bytes_per_second` from the first node.
    pub(crate) async fn start(site: &Site, bytes_per_second: u32) -> Proxy {
        let node = site.cluster.node_settings(0).unwrap().api.listen;
        let listener = TcpListener::bind((node.ip(), 0)).await.unwrap();
        let nodes = vec![format!("https://{}", listener.local_addr().unwrap())];
        let (is_cut, byte_time) =
            (watch::Sender::new(false), Duration::from_secs(1) / bytes_per_second);
        let link = Link { is_cut: is_cut.subscribe(), byte_time: Arc::new(byte_time.into()) };
        tokio::spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                tokio::spawn(link.clone().serve(client, node));
            }
        });
        Proxy { settings: ClientSettings { nodes, ..site.settings_for(0) }, is_cut }
    }
}

impl Link {
    async fn serve(mut self, mut client: TcpStream, node: SocketAddr) -> std::io::Result<()> {
        let mut node = TcpStream::connect(node).await?;
        let ((mut from_client, to_client), (from_node, mut to_node)) =
            (client.split(), node.split());
        tokio::select! {
            biased;
            true = async { self.is_cut.wait_for(|&is_cut| is_cut).await.is_ok() } => Ok(()),
            sent = tokio::io::copy(&mut from_client, &mut to_node) => sent.map(drop),
            received = trickle(from_node, to_client, &self.byte_time) => received,
        }
    }
}

async fn trickle(
    mut from: ReadHalf<'_>,
    mut to: WriteHalf<'_>,
    byte_time: &Mutex<Duration>,
) -> std::io::Result<()> {
    let mut buffer = [0; 8192];
    while let length @ 1.. = from.read(&mut buffer).await? {
        let byte_time = byte_time.lock().await;
        tokio::time::sleep(*byte_time * length as u32).await;
        drop(byte_time);
        to.write_all(&buffer[..length]).await?;
    }
    Ok(())
}
