//! One node's link to the members of etcd, which can be slow or cut.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use contrail_etcd::Etcd;
use contrail_launcher::testing::TestCluster;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep_until};

use crate::fixture::connect_at;

/// It lasts as long as the test's runtime.
#[derive(Default)]
pub(crate) struct EtcdLink {
    /// A link that is cut closes each connection at once, as a proxy or a firewall may.
    pub(crate) is_cut: watch::Sender<bool>,
    /// Of all that etcd sends.
    pub(crate) delay: watch::Sender<Duration>,
}

impl EtcdLink {
    pub(crate) async fn to(cluster: &TestCluster) -> (Arc<EtcdLink>, Etcd) {
        let (link, mut endpoints) = (Arc::<EtcdLink>::default(), Vec::new());
        for name in ["etcd-0", "etcd-1", "etcd-2"] {
            let (member, link) = (cluster.etcd_address(name).unwrap(), link.clone());
            let listener = TcpListener::bind((member.ip(), 0)).await.unwrap();
            endpoints.push(format!("https://{}", listener.local_addr().unwrap()));
            tokio::spawn(async move {
                while let Ok((node, _)) = listener.accept().await {
                    tokio::spawn(link.clone().serve(node, member));
                }
            });
        }
        (link, connect_at(&endpoints, cluster).await)
    }

    async fn serve(
        self: Arc<Self>,
        mut node: TcpStream,
        member: SocketAddr,
    ) -> std::io::Result<()> {
        let (mut member, mut is_cut) = (TcpStream::connect(member).await?, self.is_cut.subscribe());
        node.set_nodelay(true).and(member.set_nodelay(true))?;
        let ((mut from_node, mut to_node), (mut from_member, mut to_member)) =
            (node.split(), member.split());
        let (sender, mut on_their_way) = mpsc::unbounded_channel::<(Instant, Vec<u8>)>();
        let receive = async {
            let mut bytes = vec![0; 16 << 10];
            while let length @ 1.. = from_member.read(&mut bytes).await? {
                _ = sender.send((Instant::now() + *self.delay.borrow(), bytes[..length].into()));
            }
            Ok(())
        };
        let deliver = async {
            while let Some((due, bytes)) = on_their_way.recv().await {
                sleep_until(due).await;
                to_node.write_all(&bytes).await?;
            }
            Ok(())
        };
        tokio::select! {
            biased;
            () = async { _ = is_cut.wait_for(|&is_cut| is_cut).await } => Ok(()),
            sent = tokio::io::copy(&mut from_node, &mut to_member) => sent.map(drop),
            outcome = receive => outcome,
            outcome = deliver => outcome,
        }
    }
}
