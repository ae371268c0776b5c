//! A way to the nodes on which one client's requests are held up, and delivered late.
//!
//! It sees only encrypted pieces, so its user tries each piece in turn as the first to be held. From
//! that piece on, nothing reaches that node. Nothing is dropped or reordered.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result};
use futures::StreamExt;
use futures::channel::mpsc::unbounded;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::SetOnce;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::lab::{Lab, Role};

const PIECE_BYTES_MAX: usize = 1 << 16;
/// A node may keep a connection open after its client has gone.
const DELIVERY_LIMIT: Duration = Duration::from_secs(10);

/// Dropping it stops it from taking connections.
#[derive(Debug)]
pub(super) struct Detour {
    /// What to use in place of the nodes' own URLs.
    pub nodes: Vec<String>,
    gate: Arc<Gate>,
    _listeners: JoinSet<()>,
}

#[derive(Debug)]
struct Gate {
    pieces_to_pass: Mutex<usize>,
    /// The node whose way is shut, and since when.
    shut: SetOnce<(String, Instant)>,
    /// How long it stayed shut.
    delay: SetOnce<Duration>,
    connections: TaskTracker,
    is_over: CancellationToken,
}

impl Detour {
    pub(super) fn start(lab: &Lab, nodes: &[String], pieces_to_pass: usize) -> Result<Detour> {
        let gate = Arc::new(Gate {
            pieces_to_pass: Mutex::new(pieces_to_pass),
            shut: SetOnce::new(),
            delay: SetOnce::new(),
            connections: TaskTracker::new(),
            is_over: CancellationToken::new(),
        });
        let (mut urls, mut listeners) = (Vec::new(), JoinSet::new());
        for url in nodes {
            let machine = lab.with_role(Role::Node).into_iter().find(|node| node.serves(url));
            let listener = lab.listen_beside(machine.context("no such node")?)?;
            listener.set_nonblocking(true)?;
            urls.push(format!("https://{}", listener.local_addr()?));
            let node = url.trim_start_matches("https://").to_owned();
            listeners.spawn(listen(TcpListener::from_std(listener)?, node, gate.clone()));
        }
        Ok(Detour { nodes: urls, gate, _listeners: listeners })
    }

    /// Delivers what was held, with the gaps that it was sent with. Returns whether there was any.
    pub(super) async fn deliver(self) -> bool {
        let Some((_, since)) = self.gate.shut.get() else { return false };
        _ = self.gate.delay.set(since.elapsed());
        self.gate.connections.close();
        _ = timeout(DELIVERY_LIMIT, self.gate.connections.wait()).await;
        true
    }
}

impl Drop for Detour {
    fn drop(&mut self) {
        self.gate.is_over.cancel();
    }
}

impl Gate {
    /// Counts a piece, and says whether it is to be held.
    fn holds(&self, node: &str) -> bool {
        let mut left = self.pieces_to_pass.lock().unwrap();
        match left.checked_sub(1) {
            Some(fewer) => *left = fewer,
            None => _ = self.shut.set((node.into(), Instant::now())),
        }
        self.shut.get().is_some_and(|(shut, _)| shut == node)
    }
}

async fn listen(listener: TcpListener, node: String, gate: Arc<Gate>) {
    while let Ok((client, _)) = listener.accept().await {
        let forwarding = forward(client, node.clone(), gate.clone());
        gate.connections.spawn(gate.is_over.clone().run_until_cancelled_owned(forwarding));
    }
}

async fn forward(mut client: TcpStream, node: String, gate: Arc<Gate>) {
    let Ok(mut server) = TcpStream::connect(&node).await else { return };
    let ((from_client, mut to_client), (mut from_server, to_server)) =
        (client.split(), server.split());
    let replies = async {
        _ = tokio::io::copy(&mut from_server, &mut to_client).await;
        // The node must not learn from a failed write that its client has gone.
        _ = tokio::io::copy(&mut from_server, &mut tokio::io::sink()).await;
    };
    tokio::join!(pass_requests(from_client, to_server, &node, &gate), replies);
}

async fn pass_requests(mut from: ReadHalf<'_>, mut to: WriteHalf<'_>, node: &str, gate: &Gate) {
    let (sender, mut pieces) = unbounded();
    let taking = async move {
        let mut buffer = vec![0; PIECE_BYTES_MAX];
        loop {
            // An empty piece stands for the end of the connection.
            let bytes = from.read(&mut buffer).await.unwrap_or(0);
            let is_held = bytes > 0 && gate.holds(node) || bytes == 0 && gate.shut.initialized();
            _ = sender.unbounded_send((buffer[..bytes].to_vec(), is_held.then(Instant::now)));
            if bytes == 0 {
                break;
            }
        }
    };
    let giving = async {
        while let Some((piece, held_since)) = pieces.next().await {
            if let Some(since) = held_since {
                sleep_until(since + *gate.delay.wait().await).await;
            }
            _ = to.write_all(&piece).await;
        }
        _ = to.shutdown().await;
    };
    tokio::join!(taking, giving);
}
