//! Calling a peer.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use contrail_api::{EpochList, NodeLoad, Note, Progress};
use contrail_etcd::Credentials;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use moka::sync::Cache;
use tokio::time::timeout;
use tonic::metadata::MetadataValue;
use tonic::transport::{Certificate, Channel, ClientTlsConfig, Endpoint, Identity};
use tonic::{Code, Request, Status, Streaming};

use crate::pieces::PieceReader;
use crate::wire::peer_client::PeerClient;
use crate::{
    ADDRESS, CONNECTION_WINDOW_BYTES, EDITION, Error, FROM, Member, Peer, PeerId, Piece, RELEASE,
    Roster, STREAM_WINDOW_BYTES, TO, VERSION, wire,
};

/// Shorter than TCP's second retry, so a healed partition is not waited out.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const PING_INTERVAL: Duration = Duration::from_secs(1);
const READING_PING_TIMEOUT: Duration = Duration::from_secs(5);
/// A series of probes with this much is slow on a link of under 5 Mbit/s.
static PROBE_PADDING: [u8; 32 << 10] = [0; _];
const READING_CONNECTIONS_MAX: u64 = 256;
const READING_IDLE_MAX: Duration = Duration::from_secs(60);

/// Cheap to clone.
#[derive(Clone, Debug)]
pub struct Dialer {
    pub(crate) roster: Arc<Roster>,
    tls: Arc<ClientTlsConfig>,
    /// For calls, apart from the engines' messages.
    reading: Cache<(PeerId, Purpose), Connection>,
}

/// All calls that come while it is being made wait for it. If each made its own, the tasks of a
/// hundred nodes would begin more handshakes with one peer than it allows.
type Connection = Shared<BoxFuture<'static, Result<PeerClient<Channel>, Error>>>;

/// Each has a TCP connection of its own, so that a short call never waits behind megabytes of files.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Purpose {
    Calls,
    Files,
    Probes,
}

/// An answer as its coordinator sends it.
#[derive(Debug)]
pub struct Following {
    pieces: Streaming<wire::Piece>,
    reader: PieceReader,
    is_degraded: bool,
}

impl Dialer {
    pub fn new(roster: Arc<Roster>, credentials: &Credentials) -> Dialer {
        let tls = ClientTlsConfig::new()
            .ca_certificate(Certificate::from_pem(&credentials.authority))
            .identity(Identity::from_pem(&credentials.certificate, &credentials.key));
        let reading =
            Cache::builder().max_capacity(READING_CONNECTIONS_MAX).time_to_idle(READING_IDLE_MAX);
        Dialer { roster, tls: Arc::new(tls), reading: reading.build() }
    }

    pub async fn follow(
        &self,
        peer: &Peer,
        query: String,
        after: Option<u64>,
    ) -> Result<Following, Error> {
        let request = addressed(peer, wire::FollowRequest { query, after });
        let response = self.reader(peer).await?.follow(request).await;
        let pieces = response.map_err(|status| self.failed(peer, status))?.into_inner();
        Ok(Following { pieces, reader: PieceReader::default(), is_degraded: false })
    }

    /// `None` if the peer has no such file.
    pub async fn read_blob(
        &self,
        from: PeerId,
        blob: u64,
        item: Option<u32>,
        offset: u64,
    ) -> Result<Option<Bytes>, Error> {
        let peer = self.roster.find(from).ok_or_else(|| Error(format!("{from} has no address")))?;
        let request = addressed(&peer, wire::BlobRequest { blob, item, offset });
        match self.client(&peer, Purpose::Files).await?.read_blob(request).await {
            Ok(response) => Ok(Some(response.into_inner().content)),
            Err(status) if status.code() == Code::NotFound => Ok(None),
            Err(status) => Err(self.failed(&peer, status)),
        }
    }

    pub async fn inspect(&self, peer: &Peer, query: String) -> Result<Progress, Error> {
        let request = addressed(peer, wire::InspectRequest { query });
        let response = self.reader(peer).await?.inspect(request).await;
        let mut reader = PieceReader::default();
        reader.push(response.map_err(|status| self.failed(peer, status))?.into_inner().content)?;
        match reader.next() {
            Some(Piece::Note(Note::Progress(progress))) => Ok(progress),
            _ => Err(Error("a peer sent something other than progress".into())),
        }
    }

    pub async fn epochs(&self, peer: &Peer, query: String) -> Result<EpochList, Error> {
        let request = addressed(peer, wire::InspectRequest { query });
        let response = self.reader(peer).await?.epochs(request).await;
        response.map_err(|status| self.failed(peer, status))?.into_inner().read()
    }

    pub async fn load(&self, peer: &Peer) -> Result<NodeLoad, Error> {
        let response = self.reader(peer).await?.load(addressed(peer, wire::Nothing {})).await;
        response.map_err(|status| self.failed(peer, status))?.into_inner().read()
    }

    /// Whether the store answers the peer.
    pub async fn reaches_store(&self, peer: &Peer) -> Result<bool, Error> {
        let response = self.reader(peer).await?.try_store(addressed(peer, wire::Nothing {})).await;
        Ok(response.map_err(|status| self.failed(peer, status))?.into_inner().is_in_reach)
    }

    /// Succeeds if this node can call the peer, and the peer can call this node.
    pub async fn echo(&self, peer: &Peer) -> Result<(), Error> {
        let response = self.reader(peer).await?.echo(self.signed(peer, wire::Nothing {})).await;
        response.map(drop).map_err(|status| self.failed(peer, status))
    }

    /// What a [series of probes](contrail_failover::pace) to the peer takes, unless one fails.
    pub async fn time_probes(&self, peer: &Peer) -> Option<Duration> {
        let probe = || async {
            let Ok(mut client) = self.client(peer, Purpose::Probes).await else { return false };
            let padding = wire::Padding { zeros: Bytes::from_static(&PROBE_PADDING) };
            let response = client.probe(addressed(peer, padding)).await;
            response.map_err(|status| self.failed(peer, status)).is_ok()
        };
        contrail_failover::pace::time_probes(probe).await
    }

    /// The same for probes that one peer sends to another.
    pub async fn time_probes_between(&self, from: &Peer, to: &Peer) -> Option<Duration> {
        let target = wire::ProbeTarget { id: to.id.0, address: to.address.clone() };
        let response = self.reader(from).await.ok()?.time_probes(addressed(from, target)).await;
        Some(Duration::from_micros(response.ok()?.into_inner().microseconds))
    }

    /// A request that also says who sends it, and where to reply.
    pub(crate) fn signed<T>(&self, peer: &Peer, message: T) -> Request<T> {
        let Member { peer: me, view } = self.roster.me();
        let mut request = addressed(peer, message);
        request.metadata_mut().insert(FROM, me.id.0.into());
        for (name, value) in [(ADDRESS, &me.address), (EDITION, &view.edition)] {
            if let Ok(value) = value.parse() {
                request.metadata_mut().insert(name, value);
            }
        }
        request
    }

    async fn reader(&self, peer: &Peer) -> Result<PeerClient<Channel>, Error> {
        self.client(peer, Purpose::Calls).await
    }

    async fn client(&self, peer: &Peer, purpose: Purpose) -> Result<PeerClient<Channel>, Error> {
        let begin = || {
            let (dialer, peer) = (self.clone(), peer.clone());
            let connect = async move { dialer.connect(&peer, READING_PING_TIMEOUT).await };
            let connection = connect.boxed().shared();
            // It must go on if its callers give up, or a later one would find its time used up.
            tokio::spawn(connection.clone());
            connection
        };
        let has_failed = |connection: &Connection| matches!(connection.peek(), Some(Err(_)));
        let entry = self.reading.entry((peer.id, purpose));
        entry.or_insert_with_if(begin, has_failed).into_value().await
    }

    /// A new connection, which breaks if a ping goes unanswered for `ping_timeout`.
    pub(crate) async fn connect(
        &self,
        peer: &Peer,
        ping_timeout: Duration,
    ) -> Result<PeerClient<Channel>, Error> {
        let connect = async {
            Endpoint::from_shared(format!("https://{}", peer.address))?
                .tls_config(ClientTlsConfig::clone(&self.tls))?
                .tcp_nodelay(true)
                .initial_stream_window_size(STREAM_WINDOW_BYTES)
                .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
                .http2_keep_alive_interval(PING_INTERVAL)
                .keep_alive_timeout(ping_timeout)
                .connect()
                .await
        };
        match timeout(CONNECT_TIMEOUT, connect).await {
            Ok(Ok(channel)) => Ok(PeerClient::new(channel)),
            Ok(Err(error)) => Err(self.failed(peer, Status::from_error(error.into()))),
            Err(_) => Err(Error(format!("{} does not answer", peer.address))),
        }
    }

    /// Tells the roster if the failure shows that the peer's process is gone.
    pub(crate) fn failed(&self, peer: &Peer, status: Status) -> Error {
        let top: &(dyn std::error::Error + 'static) = &status;
        let refused = std::iter::successors(Some(top), |error| error.source())
            .filter_map(|error| error.downcast_ref::<io::Error>())
            .any(|error| error.kind() == io::ErrorKind::ConnectionRefused);
        if refused || status.code() == Code::FailedPrecondition {
            self.roster.note_refusal(peer.id);
        }
        if !matches!(status.code(), Code::NotFound | Code::Unimplemented) {
            for purpose in [Purpose::Calls, Purpose::Files, Purpose::Probes] {
                self.reading.invalidate(&(peer.id, purpose));
            }
        }
        Error(format!("{}: {}", peer.address, status.message()))
    }
}

impl Following {
    /// What the coordinator said of its health with the last piece.
    pub fn is_degraded(&self) -> bool {
        self.is_degraded
    }

    /// A stream that ends is an error too: its reader stops at the last note, before that.
    pub async fn next(&mut self) -> Result<Piece, Error> {
        loop {
            if let Some(piece) = self.reader.next() {
                return Ok(piece);
            }
            let message = self.pieces.message().await.map_err(|it| Error(it.message().into()))?;
            let piece =
                message.ok_or_else(|| Error("the coordinator has let the query go".into()))?;
            self.is_degraded = piece.is_degraded;
            self.reader.push(piece.content)?;
        }
    }
}

fn addressed<T>(peer: &Peer, message: T) -> Request<T> {
    let mut request = Request::new(message);
    request.metadata_mut().insert(TO, peer.id.0.into());
    request.metadata_mut().insert(RELEASE, MetadataValue::from_static(VERSION));
    request
}
