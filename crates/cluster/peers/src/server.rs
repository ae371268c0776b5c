//! Answering peers. Only a holder of a certificate from the cluster's authority gets this far.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use contrail_api::{EpochList, NodeLoad, Note, Progress};
use contrail_etcd::Credentials;
use futures::StreamExt;
use futures::stream::BoxStream;
use tokio::net::TcpListener;
use tonic::service::interceptor::InterceptedService;
use tonic::transport::Server;
use tonic::{Request, Response, Status, Streaming};

use crate::links::LINK_QUEUE_BYTES_MAX;
use crate::wire::peer_server::PeerServer;
use crate::{
    ADDRESS, CONNECTION_WINDOW_BYTES, Dialer, EDITION, FROM, Peer, PeerId, Piece, RELEASE, Roster,
    STREAM_WINDOW_BYTES, TO, UPGRADE_ADVICE, wire,
};

/// Frees what a vanished peer held.
const PING_INTERVAL: Duration = Duration::from_secs(20);

/// What a node does for its peers.
#[async_trait::async_trait]
pub trait Host: Send + Sync + 'static {
    fn deliver(&self, from: PeerId, message: Bytes);
    /// `None` if this node does not coordinate the query.
    fn follow(&self, query: &str, after: Option<u64>) -> Option<BoxStream<'static, Piece>>;
    async fn inspect(&self, query: &str) -> Option<Progress>;
    async fn read_blob(&self, blob: u64, item: Option<u32>, offset: u64) -> Option<Bytes>;
    /// `None` if this node does not coordinate the query, or has no list yet.
    async fn epochs(&self, query: &str) -> Option<EpochList>;
    async fn reaches_store(&self) -> bool;
    fn load(&self) -> NodeLoad;
    /// Whether another node might well end the query sooner.
    fn is_degraded(&self, query: &str) -> bool;
}

struct Service {
    roster: Arc<Roster>,
    dialer: Dialer,
    host: Arc<dyn Host>,
}

/// Returns only if the credentials are unusable.
pub async fn serve(
    listener: TcpListener,
    credentials: &Credentials,
    dialer: Dialer,
    host: Arc<dyn Host>,
) -> anyhow::Result<()> {
    let connections = contrail_listener::mutual_tls(listener, credentials)?;
    let roster = dialer.roster.clone();
    let me = roster.me().peer.id;
    let meant_for_me = move |request: Request<()>| {
        if !request.metadata().contains_key(RELEASE) {
            let reason = format!("the caller is of an earlier release. {UPGRADE_ADVICE}");
            Err(Status::failed_precondition(reason))
        } else if peer_id(&request, TO)? == me {
            Ok(request)
        } else {
            Err(Status::failed_precondition("another process has this address now"))
        }
    };
    let service = PeerServer::new(Service { roster, dialer, host })
        .max_decoding_message_size(LINK_QUEUE_BYTES_MAX);
    Server::builder()
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .http2_keepalive_interval(Some(PING_INTERVAL))
        .add_service(InterceptedService::new(service, meant_for_me))
        .serve_with_incoming(connections)
        .await?;
    Ok(())
}

#[async_trait::async_trait]
impl wire::peer_server::Peer for Service {
    type FollowStream = BoxStream<'static, Result<wire::Piece, Status>>;

    async fn deliver(
        &self,
        request: Request<Streaming<wire::Envelope>>,
    ) -> Result<Response<wire::Nothing>, Status> {
        let from = peer_id(&request, FROM)?;
        if header(&request, EDITION)? != self.roster.me().view.edition {
            return Err(Status::aborted("this node is of another edition"));
        }
        self.roster.note_address(from, header(&request, ADDRESS)?);
        let mut envelopes = request.into_inner();
        while let Some(envelope) = envelopes.message().await? {
            for (id, address) in &envelope.addresses {
                self.roster.note_address(PeerId(*id), address);
            }
            self.host.deliver(from, envelope.message);
        }
        Ok(Response::new(wire::Nothing {}))
    }

    async fn read_blob(
        &self,
        request: Request<wire::BlobRequest>,
    ) -> Result<Response<wire::BlobPiece>, Status> {
        let wire::BlobRequest { blob, item, offset } = request.into_inner();
        let content = self.host.read_blob(blob, item, offset).await;
        Ok(Response::new(wire::BlobPiece {
            content: content.ok_or_else(|| Status::not_found("no such file"))?,
        }))
    }

    async fn follow(
        &self,
        request: Request<wire::FollowRequest>,
    ) -> Result<Response<Self::FollowStream>, Status> {
        let wire::FollowRequest { query, after } = request.into_inner();
        let pieces = self.host.follow(&query, after).ok_or_else(not_here)?;
        let host = self.host.clone();
        let mark = move |piece: Piece| wire::Piece {
            content: Some(piece.into()),
            is_degraded: host.is_degraded(&query),
        };
        Ok(Response::new(pieces.map(mark).map(Ok).boxed()))
    }

    async fn inspect(
        &self,
        request: Request<wire::InspectRequest>,
    ) -> Result<Response<wire::Piece>, Status> {
        let progress = self.host.inspect(&request.get_ref().query).await.ok_or_else(not_here)?;
        let content = Some(Piece::Note(Note::Progress(progress)).into());
        Ok(Response::new(wire::Piece { content, is_degraded: false }))
    }

    async fn epochs(
        &self,
        request: Request<wire::InspectRequest>,
    ) -> Result<Response<wire::Json>, Status> {
        let epochs = self.host.epochs(&request.get_ref().query).await.ok_or_else(not_here)?;
        Ok(Response::new(wire::Json::of(&epochs)))
    }

    async fn try_store(
        &self,
        _: Request<wire::Nothing>,
    ) -> Result<Response<wire::StoreReach>, Status> {
        Ok(Response::new(wire::StoreReach { is_in_reach: self.host.reaches_store().await }))
    }

    async fn echo(
        &self,
        request: Request<wire::Nothing>,
    ) -> Result<Response<wire::Nothing>, Status> {
        let caller =
            Peer { id: peer_id(&request, FROM)?, address: header(&request, ADDRESS)?.into() };
        self.dialer.load(&caller).await.map_err(|error| Status::not_found(error.to_string()))?;
        Ok(Response::new(wire::Nothing {}))
    }

    async fn probe(
        &self,
        request: Request<wire::Padding>,
    ) -> Result<Response<wire::Padding>, Status> {
        Ok(Response::new(request.into_inner()))
    }

    async fn time_probes(
        &self,
        request: Request<wire::ProbeTarget>,
    ) -> Result<Response<wire::ProbeTime>, Status> {
        let wire::ProbeTarget { id, address } = request.into_inner();
        let time = self.dialer.time_probes(&Peer { id: PeerId(id), address }).await;
        let time = time.ok_or_else(|| Status::unavailable("a probe failed"))?;
        Ok(Response::new(wire::ProbeTime { microseconds: time.as_micros() as u64 }))
    }

    async fn load(&self, _: Request<wire::Nothing>) -> Result<Response<wire::Json>, Status> {
        Ok(Response::new(wire::Json::of(&self.host.load())))
    }
}

fn header<'a, T>(request: &'a Request<T>, name: &str) -> Result<&'a str, Status> {
    let value = request.metadata().get(name).and_then(|value| value.to_str().ok());
    value.ok_or_else(|| Status::invalid_argument(format!("{name} is missing")))
}

fn peer_id<T>(request: &Request<T>, name: &str) -> Result<PeerId, Status> {
    let id = header(request, name)?.parse();
    id.map(PeerId).map_err(|_| Status::invalid_argument(format!("{name} is not a number")))
}

fn not_here() -> Status {
    Status::not_found("this node does not coordinate the query")
}
