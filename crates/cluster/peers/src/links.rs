//! One-way queues from this node's engine to others. Delivery is best effort.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::stream;
use prost::Message;
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use tonic::transport::Channel;

use crate::wire::peer_client::PeerClient;
use crate::{Dialer, Error, Peer, PeerId, wire};

pub(crate) const LINK_QUEUE_BYTES_MAX: usize = 32 << 20;
/// For all links together.
pub const QUEUED_BYTES_MAX: usize = 128 << 20;
const PING_TIMEOUT: Duration = Duration::from_secs(2);
/// What a queued message costs beyond its bytes, so that empty ones are bounded too.
const MESSAGE_OVERHEAD_BYTES: usize = 128;
const IDLE_MAX: Duration = Duration::from_secs(60);
/// The rest after a connection could not be made, or broke before it had settled.
const RECONNECT_INTERVAL: Duration = Duration::from_millis(100);
const SETTLED_AFTER: Duration = Duration::from_millis(500);

/// Cheap to clone.
#[derive(Clone, Debug)]
pub struct Links(Arc<Shared>);

/// Counts since the node started.
#[derive(Debug, Default)]
pub struct Traffic {
    pub sent_messages: AtomicU64,
    pub sent_bytes: AtomicU64,
    /// Refused for lack of room or of an address, or discarded when no connection could be made.
    pub dropped_messages: AtomicU64,
    pub connections: AtomicU64,
}

#[derive(Debug)]
struct Shared {
    dialer: Dialer,
    runtime: Handle,
    links: Mutex<HashMap<PeerId, Link>>,
    room: Arc<Semaphore>,
    traffic: Traffic,
}

#[derive(Debug)]
struct Link {
    /// Bounded by `room`.
    queue: mpsc::UnboundedSender<Queued>,
    room: Arc<Semaphore>,
}

#[derive(Debug)]
struct Queued {
    envelope: wire::Envelope,
    _room: [OwnedSemaphorePermit; 2],
}

/// A link's receiving end, which outlives each of its connections.
type Queue = Arc<tokio::sync::Mutex<mpsc::UnboundedReceiver<Queued>>>;

impl Links {
    /// Needs a tokio runtime, though [`Links::send`] may then be called from any thread.
    pub fn new(dialer: Dialer) -> Links {
        Links(Arc::new(Shared {
            dialer,
            runtime: Handle::current(),
            links: Mutex::default(),
            room: Arc::new(Semaphore::new(QUEUED_BYTES_MAX)),
            traffic: Traffic::default(),
        }))
    }

    /// Never blocks. Messages may be lost, and reordered when a connection breaks. The receiver is
    /// told the addresses of the peers that the message `mentions`.
    pub fn send(&self, to: PeerId, message: Bytes, mentions: impl Iterator<Item = PeerId>) {
        let peers = mentions.filter(|&id| id != to).filter_map(|id| self.0.dialer.roster.find(id));
        let addresses = peers.map(|peer| (peer.id.0, peer.address)).collect();
        if self.enqueue(to, wire::Envelope { message, addresses }).is_none() {
            self.0.traffic.dropped_messages.fetch_add(1, Ordering::Relaxed);
        }
    }

    pub fn traffic(&self) -> &Traffic {
        &self.0.traffic
    }

    pub fn open(&self) -> usize {
        self.0.links.lock().unwrap().len()
    }

    fn enqueue(&self, to: PeerId, envelope: wire::Envelope) -> Option<()> {
        let cost = u32::try_from(envelope.encoded_len() + MESSAGE_OVERHEAD_BYTES).ok()?;
        let take = |room: &Arc<Semaphore>| room.clone().try_acquire_many_owned(cost).ok();
        let shared_room = take(&self.0.room)?;
        let mut links = self.0.links.lock().unwrap();
        let link = match links.entry(to) {
            Entry::Occupied(link) => link.into_mut(),
            Entry::Vacant(vacancy) => {
                let peer = self.0.dialer.roster.find(to)?;
                let (queue, receiver) = mpsc::unbounded_channel();
                self.0.runtime.spawn(self.clone().carry(peer, Arc::new(receiver.into())));
                vacancy.insert(Link { queue, room: Arc::new(Semaphore::new(LINK_QUEUE_BYTES_MAX)) })
            }
        };
        link.queue.send(Queued { envelope, _room: [shared_room, take(&link.room)?] }).ok()
    }

    /// Runs a link until it is idle, or its peer cannot be reached and nothing more is sent to it.
    async fn carry(self, peer: Peer, queue: Queue) {
        loop {
            let started = Instant::now();
            match self.0.dialer.connect(&peer, PING_TIMEOUT).await {
                Ok(client) => {
                    let outcome = self.converse(client, &peer, queue.clone()).await;
                    if let Err(error) = outcome {
                        tracing::debug!(%error, "a link broke");
                        // A connection that had been working is made again at once, even with
                        // nothing to send, because a refusal is the quickest news of a crash.
                        if started.elapsed() > SETTLED_AFTER {
                            continue;
                        }
                        sleep(RECONNECT_INTERVAL).await;
                    }
                }
                Err(error) => {
                    tracing::debug!(%error, "cannot open a link");
                    self.discard(&queue).await;
                    sleep(RECONNECT_INTERVAL).await;
                }
            }
            let queue = queue.lock().await;
            let mut links = self.0.links.lock().unwrap();
            if queue.is_empty() {
                links.remove(&peer.id);
                return;
            }
        }
    }

    /// What has waited for a failed connection is stale, and the engine repeats what matters.
    async fn discard(&self, queue: &Queue) {
        let mut queue = queue.lock().await;
        let stale = std::iter::from_fn(|| queue.try_recv().ok()).count();
        self.0.traffic.dropped_messages.fetch_add(stale as u64, Ordering::Relaxed);
    }

    /// One connection. It ends well when the link has been idle.
    async fn converse(
        &self,
        mut client: PeerClient<Channel>,
        peer: &Peer,
        queue: Queue,
    ) -> Result<(), Error> {
        self.0.traffic.connections.fetch_add(1, Ordering::Relaxed);
        // The connection's task owns the stream, and must let go of the queue when we return.
        let over = CancellationToken::new();
        let _end_stream = over.clone().drop_guard();
        let envelopes = stream::unfold((self.clone(), queue, over), |state| async move {
            let (links, queue, over) = &state;
            let next = timeout(IDLE_MAX, async { queue.lock().await.recv().await });
            let Queued { envelope, .. } = over.run_until_cancelled(next).await?.ok()??;
            links.0.traffic.sent_messages.fetch_add(1, Ordering::Relaxed);
            links.0.traffic.sent_bytes.fetch_add(envelope.encoded_len() as u64, Ordering::Relaxed);
            Some((envelope, state))
        });
        let request = self.0.dialer.signed(peer, envelopes);
        client.deliver(request).await.map(drop).map_err(|status| self.0.dialer.failed(peer, status))
    }
}
