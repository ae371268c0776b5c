//! Accepts connections, speaks HTTP/1.1 or HTTP/2 on them, and bounds what each may cost.

use std::future::poll_fn;
use std::io;
use std::pin::{Pin, pin};
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use axum::body::Bytes;
use axum::extract::Request;
use axum::http::{HeaderName, HeaderValue, StatusCode, Version, header::CONNECTION};
use axum::response::Response;
use axum::{BoxError, Router};
use contrail_api::ApiError;
use contrail_listener::{Listener, Stranger};
use futures::task::AtomicWaker;
use hyper::body::{Body, Frame, Incoming, SizeHint};
use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto::Builder;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::CancellationToken;
use tower::ServiceExt;

use super::admission::STRANGERS;
use super::delivery;
use crate::quota::{CONNECTIONS, FairPool, Permit};

/// What all strangers together may have: this many connections,
const STRANGERS_MAX: usize = 256;
/// each with this many requests under way, by their [`weight`],
const STRANGER_REQUESTS_MAX: usize = 64;
/// and this much read from it.
const STRANGER_BYTES_MAX: usize = 64 << 10;
/// How much is read from a user while a body waits to be paid for.
const UNPAID_BYTES_MAX: usize = 32 << 10;
/// On users' connections, from their arrival to their last byte, with a valid token or without.
const OPEN_REQUESTS_MAX: u64 = 16_384;
/// What a request with a usual head takes, beside any slot that it has in the pool of requests.
const OPEN_REQUEST_BYTES: usize = 4 << 10;
/// What a header takes in memory beside its text.
const BYTES_PER_HEADER: usize = 128;
/// For what TLS has not sent yet, and for what HTTP/1.1 has read.
const BUFFER_BYTES_MAX: usize = 32 << 10;
/// Those two buffers, TLS's for reading, and HTTP/2's frames and tables of headers.
const CONNECTION_BYTES: usize = 4 * BUFFER_BYTES_MAX;
/// What all connections together can hold that no pool of memory has paid for.
pub(crate) const CONNECTIONS_BYTES_MAX: u64 = {
    let requests = STRANGER_REQUESTS_MAX * OPEN_REQUEST_BYTES
        + (STRANGER_FREE_STREAMS - FREE_STREAMS) * KEPT_BYTES_PER_STREAM;
    (STRANGERS_MAX * (CONNECTION_BYTES + STRANGER_BYTES_MAX + requests)) as u64
        + CONNECTIONS * (CONNECTION_BYTES + UNPAID_BYTES_MAX) as u64
        + OPEN_REQUESTS_MAX * OPEN_REQUEST_BYTES as u64
};
const STREAMS_PER_CONNECTION_MAX: u32 = 1024;
/// HTTP/2 keeps this much for each stream that a connection has ever had at once, until it closes.
const KEPT_BYTES_PER_STREAM: usize = 1 << 10;
/// [`CONNECTION_BYTES`] covers so many. A wider connection pays with places for open requests.
const FREE_STREAMS: usize = 32;
/// All that a stranger may ask, which may be counted twice. So other strangers cannot have it closed.
const STRANGER_FREE_STREAMS: usize = 2 * STRANGER_REQUESTS_MAX;
/// Ends the long requests of a client that has vanished.
const PING_INTERVAL: Duration = Duration::from_secs(30);
const HEADER_BYTES_MAX: usize = 16 << 10;
/// A user's connection is closed after this many client timeouts without a request.
const TIMEOUTS_UNTIL_IDLE: u32 = 4;
/// For the requests of a stranger that are under way when its time is up.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(2);

/// One client's connection. Each request carries it as an extension.
#[derive(Debug)]
pub(super) struct Connection {
    pub(super) source: std::net::IpAddr,
    /// Breaks the connection, and ends all its requests.
    pub(super) close: CancellationToken,
    /// Takes no new request, and closes the connection once those under way have ended.
    drain: CancellationToken,
    state: Mutex<ConnectionState>,
    stranger_requests: Arc<Semaphore>,
    /// All connections share it.
    open_requests: FairPool,
    paused_reader: AtomicWaker,
    /// Each place has a clone.
    places: Arc<()>,
}

#[derive(Debug)]
struct ConnectionState {
    client: Client,
    active_at: Instant,
    unasked_bodies: usize,
    /// Read since the client last was a user with no unasked body.
    unpaid_bytes: usize,
    /// Requests that may still have their streams, though their places have been given back.
    recent_requests: usize,
    is_write_blocked: bool,
    /// The most streams that it can have had at once, and the payment for those.
    width: usize,
    width_payment: Option<Permit>,
}

/// Whose share the connection counts against.
#[derive(Debug)]
enum Client {
    Stranger { _place: Stranger },
    User { name: String, _slot: Permit },
}

/// A request's, among those of its stranger or its user.
type Place = Box<dyn Send + Sync>;

/// A socket that stops reading once it has taken in enough that nobody has paid for.
struct MeteredSocket {
    socket: TcpStream,
    connection: Arc<Connection>,
}

/// A request's body. A handler pays for it before it asks for the first frame, or else drops it.
struct MeteredBody {
    frames: Incoming,
    unasked: Option<UnaskedBody>,
}

/// Counts a body that HTTP/2 would gather in memory, up to its whole window.
struct UnaskedBody(Arc<Connection>);

/// Serves until `stop` is cancelled. Open connections then break, and their clients fail over.
/// Only `contrail ui`, on loopback, has no `acceptor`.
pub(crate) async fn serve(
    socket: TcpListener,
    acceptor: Option<TlsAcceptor>,
    router: Router,
    client_timeout: Duration,
    stop: CancellationToken,
) {
    let listener = Listener::new(socket, STRANGERS_MAX);
    let open_requests = FairPool::new("open requests", OPEN_REQUESTS_MAX);
    while let Some((socket, stranger, close)) = stop.run_until_cancelled(listener.accept()).await {
        let connection = Connection::new(stranger, close, open_requests.clone());
        let socket = MeteredSocket { socket, connection: connection.clone() };
        let (acceptor, router, stop) = (acceptor.clone(), router.clone(), stop.clone());
        tokio::spawn(async move {
            tokio::select! {
                outcome = converse(socket, acceptor, router, client_timeout) => {
                    if let Err(error) = outcome {
                        tracing::debug!(%error, "a client's connection broke");
                    }
                }
                () = connection.expired(client_timeout) => {}
                () = connection.close.cancelled() => {}
                () = stop.cancelled() => {}
            }
        });
    }
}

async fn converse(
    socket: MeteredSocket,
    acceptor: Option<TlsAcceptor>,
    router: Router,
    client_timeout: Duration,
) -> Result<(), BoxError> {
    let connection = socket.connection.clone();
    match acceptor {
        Some(acceptor) => {
            let stream =
                acceptor.accept_with(socket, |tls| tls.set_buffer_limit(Some(BUFFER_BYTES_MAX)));
            speak_http(stream.await?, connection, router, client_timeout).await
        }
        None => speak_http(socket, connection, router, client_timeout).await,
    }
}

async fn speak_http(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    connection: Arc<Connection>,
    router: Router,
    client_timeout: Duration,
) -> Result<(), BoxError> {
    let mut builder = Builder::new(TokioExecutor::new());
    builder
        .http1()
        .timer(TokioTimer::new())
        .header_read_timeout(client_timeout)
        .max_buf_size(BUFFER_BYTES_MAX);
    builder
        .http2()
        .timer(TokioTimer::new())
        .keep_alive_interval(PING_INTERVAL)
        .max_concurrent_streams(STREAMS_PER_CONNECTION_MAX)
        .max_header_list_size(HEADER_BYTES_MAX as u32)
        .initial_stream_window_size(4 << 20)
        .initial_connection_window_size(16 << 20);
    let (drain, polled) = (connection.drain.clone(), connection.clone());
    let service = service_fn(move |request: Request<Incoming>| {
        let request = request.map(|frames| MeteredBody::new(frames, &connection));
        // Here, and not in the request's task, so that refused requests do not wait for a thread.
        let placed = connection.take_place(weight(&request)).map(|place| (request, place));
        connection.clone().respond(router.clone(), placed)
    });
    let mut exchange = pin!(builder.serve_connection(TokioIo::new(stream), service));
    let serve = poll_fn(|context| {
        let poll = exchange.as_mut().poll(context);
        polled.state.lock().unwrap().end_turn();
        poll
    });
    if let Some(outcome) = drain.run_until_cancelled(serve).await {
        return outcome;
    }
    exchange.as_mut().graceful_shutdown();
    exchange.await
}

impl Connection {
    fn new(
        stranger: Stranger,
        close: CancellationToken,
        open_requests: FairPool,
    ) -> Arc<Connection> {
        let (source, client) = (stranger.source(), Client::Stranger { _place: stranger });
        Arc::new(Connection {
            source,
            close,
            drain: CancellationToken::new(),
            state: Mutex::new(ConnectionState {
                client,
                active_at: Instant::now(),
                unasked_bodies: 0,
                unpaid_bytes: 0,
                recent_requests: 0,
                is_write_blocked: false,
                width: FREE_STREAMS,
                width_payment: None,
            }),
            stranger_requests: Arc::new(Semaphore::new(STRANGER_REQUESTS_MAX)),
            open_requests,
            paused_reader: AtomicWaker::new(),
            places: Arc::default(),
        })
    }

    /// Counts the connection against the first user who shows a valid token on it.
    pub(super) fn recognise(&self, user: &str, connections: &FairPool) -> Result<(), ApiError> {
        let mut state = self.state.lock().unwrap();
        if matches!(state.client, Client::Stranger { .. }) {
            state.client =
                Client::User { name: user.into(), _slot: connections.try_take(user, 1)? };
            state.unpaid_bytes = 0;
            self.paused_reader.wake();
            self.pay_for_width(&mut state)?;
        }
        Ok(())
    }

    /// Each request of a user calls this at least once in a client timeout, for as long as it lasts.
    pub(super) fn note_activity(&self) {
        self.state.lock().unwrap().active_at = Instant::now();
    }

    fn is_stranger(&self) -> bool {
        matches!(self.state.lock().unwrap().client, Client::Stranger { .. })
    }

    /// An error resets the request's stream, which unlike a response leaves nothing to be held.
    async fn respond(
        self: Arc<Self>,
        router: Router,
        placed: Result<(Request<MeteredBody>, Place), BoxError>,
    ) -> Result<Response, BoxError> {
        let (mut request, place) = placed?;
        request.extensions_mut().insert(self.clone());
        let is_http_1 = request.version() < Version::HTTP_2;
        let mut response = router.oneshot(request).await?;
        // A client that is told to ask another node may know only a load balancer, which can give
        // it another only on a new connection.
        if response.status() == StatusCode::SERVICE_UNAVAILABLE {
            self.drain.cancel();
            if is_http_1 {
                response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
            }
        }
        Ok(delivery::hold_until_sent(response, place, None).0)
    }

    fn take_place(&self, weight: u32) -> Result<Place, BoxError> {
        let state = &mut *self.state.lock().unwrap();
        state.recent_requests += 1;
        let streams = Arc::strong_count(&self.places) - 1 + state.recent_requests;
        if streams > state.width && state.width < STREAMS_PER_CONNECTION_MAX as usize {
            state.width = streams.next_power_of_two().min(STREAMS_PER_CONNECTION_MAX as usize);
            self.pay_for_width(state)?;
        }
        let place: Place = match &state.client {
            Client::Stranger { .. } => {
                Box::new(self.stranger_requests.clone().try_acquire_many_owned(weight)?)
            }
            Client::User { name, .. } => {
                Box::new(self.open_requests.try_take(name, weight.into())?)
            }
        };
        Ok(Box::new((place, self.places.clone())))
    }

    /// If that is refused, only closing the connection gives the memory back.
    fn pay_for_width(&self, state: &mut ConnectionState) -> Result<(), ApiError> {
        let (payer, free) = match &state.client {
            Client::Stranger { .. } => (STRANGERS, STRANGER_FREE_STREAMS),
            Client::User { name, .. } => (name.as_str(), FREE_STREAMS),
        };
        let places = state.width.saturating_sub(free) * KEPT_BYTES_PER_STREAM / OPEN_REQUEST_BYTES;
        state.width_payment = None;
        let payment = self.open_requests.try_take(payer, places as u64);
        state.width_payment = Some(payment.inspect_err(|_| self.close.cancel())?);
        Ok(())
    }

    /// Returns when a stranger has had its time, or a user has long sent no request.
    async fn expired(&self, client_timeout: Duration) {
        loop {
            sleep(client_timeout).await;
            let is_idle = || {
                let idle_for = self.state.lock().unwrap().active_at.elapsed();
                self.is_stranger() || idle_for > client_timeout * TIMEOUTS_UNTIL_IDLE
            };
            if is_idle() {
                self.drain.cancel();
                sleep(DRAIN_TIMEOUT).await;
                if is_idle() {
                    return;
                }
            }
        }
    }
}

/// As how many requests this one counts. HTTP/2 can repeat a long header in one byte, so what has
/// been read from a connection does not bound its requests' heads.
fn weight<B>(request: &Request<B>) -> u32 {
    let header = |(name, value): (&HeaderName, &HeaderValue)| {
        BYTES_PER_HEADER + name.as_str().len() + value.len()
    };
    let target = request.uri().path_and_query().map_or(0, |target| target.as_str().len());
    let bytes = target + request.headers().iter().map(header).sum::<usize>();
    (bytes + OPEN_REQUEST_BYTES / 2).div_ceil(OPEN_REQUEST_BYTES) as u32
}

impl ConnectionState {
    /// Every request that has been read is accepted by now, and every response written if it could be.
    fn end_turn(&mut self) {
        if !self.is_write_blocked {
            self.recent_requests = 0;
        }
    }

    fn has_read_enough(&self) -> bool {
        match self.client {
            Client::Stranger { .. } => self.unpaid_bytes > STRANGER_BYTES_MAX,
            Client::User { .. } => self.unpaid_bytes > UNPAID_BYTES_MAX,
        }
    }
}

impl MeteredBody {
    fn new(frames: Incoming, connection: &Arc<Connection>) -> MeteredBody {
        let unasked = (!frames.is_end_stream()).then(|| {
            connection.state.lock().unwrap().unasked_bodies += 1;
            UnaskedBody(connection.clone())
        });
        MeteredBody { frames, unasked }
    }
}

impl Body for MeteredBody {
    type Data = Bytes;
    type Error = hyper::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<hyper::Result<Frame<Bytes>>>> {
        self.unasked = None;
        Pin::new(&mut self.frames).poll_frame(context)
    }

    fn is_end_stream(&self) -> bool {
        self.frames.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.frames.size_hint()
    }
}

impl Drop for UnaskedBody {
    fn drop(&mut self) {
        let mut state = self.0.state.lock().unwrap();
        state.unasked_bodies -= 1;
        if state.unasked_bodies == 0 && matches!(state.client, Client::User { .. }) {
            state.unpaid_bytes = 0;
            self.0.paused_reader.wake();
        }
    }
}

impl AsyncRead for MeteredSocket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.connection.paused_reader.register(context.waker());
        if self.connection.state.lock().unwrap().has_read_enough() {
            return Poll::Pending;
        }
        let filled = buffer.filled().len();
        ready!(Pin::new(&mut self.socket).poll_read(context, buffer))?;
        let mut state = self.connection.state.lock().unwrap();
        if state.unasked_bodies > 0 || matches!(state.client, Client::Stranger { .. }) {
            state.unpaid_bytes += buffer.filled().len() - filled;
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for MeteredSocket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let poll = Pin::new(&mut self.socket).poll_write(context, bytes);
        self.connection.state.lock().unwrap().is_write_blocked = poll.is_pending();
        poll
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let poll = Pin::new(&mut self.socket).poll_write_vectored(context, slices);
        self.connection.state.lock().unwrap().is_write_blocked = poll.is_pending();
        poll
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests;
