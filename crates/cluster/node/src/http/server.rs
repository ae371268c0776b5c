//! Accepts TLS connections and speaks HTTP/1.1 or HTTP/2 on them.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::http::StatusCode;
use axum::middleware::map_response;
use axum::response::Response;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto::Builder;
use hyper_util::service::TowerToHyperService;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::CancellationToken;

/// Further clients wait in the kernel's backlog, and soon try another node.
const CONNECTIONS_MAX: usize = 4096;
const STREAMS_PER_CONNECTION_MAX: u32 = 1024;
/// For the TLS handshake, and again for a request's headers.
const GREETING_TIMEOUT: Duration = Duration::from_secs(10);
/// Frees what a vanished client held.
const PING_INTERVAL: Duration = Duration::from_secs(30);
/// The rest after `accept` fails, which it does when the process has no descriptor left.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

/// Serves until `stop` is cancelled. Open connections then break, and their clients fail over.
pub(crate) async fn serve(
    listener: TcpListener,
    acceptor: TlsAcceptor,
    router: Router,
    stop: CancellationToken,
) {
    let slots = Arc::new(Semaphore::new(CONNECTIONS_MAX));
    let accept = async {
        while let Ok(slot) = slots.clone().acquire_owned().await {
            match listener.accept().await {
                Ok((socket, _)) => {
                    let conversation = converse(socket, acceptor.clone(), router.clone());
                    tokio::spawn(stop.clone().run_until_cancelled_owned(async move {
                        if let Err(error) = conversation.await {
                            tracing::debug!(%error, "a client's connection broke");
                        }
                        drop(slot);
                    }));
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a client");
                    sleep(ACCEPT_PAUSE).await;
                }
            }
        }
    };
    stop.run_until_cancelled(accept).await;
}

async fn converse(
    socket: TcpStream,
    acceptor: TlsAcceptor,
    router: Router,
) -> Result<(), axum::BoxError> {
    socket.set_nodelay(true)?;
    let stream = timeout(GREETING_TIMEOUT, acceptor.accept(socket)).await??;
    let mut builder = Builder::new(TokioExecutor::new());
    builder.http1().timer(TokioTimer::new()).header_read_timeout(GREETING_TIMEOUT);
    builder
        .http2()
        .timer(TokioTimer::new())
        .keep_alive_interval(PING_INTERVAL)
        .max_concurrent_streams(STREAMS_PER_CONNECTION_MAX)
        .initial_stream_window_size(4 << 20)
        .initial_connection_window_size(16 << 20);
    // Left to guess the protocol, the builder would wait for the first bytes without a deadline.
    let builder = match stream.get_ref().1.alpn_protocol() {
        Some(b"h2") => builder.http2_only(),
        _ => builder.http1_only(),
    };
    // A client that is told to ask another node may know only a load balancer, which can give it
    // another only on a new connection. Requests that are under way may still finish on this one.
    let sent_away = CancellationToken::new();
    let signal = sent_away.clone();
    let router =
        Router::new().fallback_service(router).layer(map_response(move |response: Response| {
            if response.status() == StatusCode::SERVICE_UNAVAILABLE {
                signal.cancel();
            }
            std::future::ready(response)
        }));
    let service = TowerToHyperService::new(router);
    let mut connection = pin!(builder.serve_connection(TokioIo::new(stream), service));
    if let Some(outcome) = sent_away.run_until_cancelled(connection.as_mut()).await {
        return outcome;
    }
    connection.as_mut().graceful_shutdown();
    connection.await
}
