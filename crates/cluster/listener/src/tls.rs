//! The server's side of TLS, for a node's two ports.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use contrail_etcd::Credentials;
use futures::{Stream, StreamExt, future, stream};
use rustls::crypto::aws_lc_rs;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::WebPkiClientVerifier;
use rustls::server::danger::ClientCertVerifier;
use rustls::{RootCertStore, ServerConfig};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;

use crate::Listener;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// Every node of a cluster of a thousand may connect at the same moment.
const HANDSHAKES_MAX: usize = 1024;

/// Clients prove who they are with a token, so they are not asked for a certificate.
pub fn api_acceptor(credentials: &Credentials) -> anyhow::Result<TlsAcceptor> {
    acceptor(credentials, WebPkiClientVerifier::no_client_auth(), &[b"h2", b"http/1.1"])
}

/// The HTTP/2 connections of those who hold a certificate from the cluster's authority.
pub fn mutual_tls(
    socket: TcpListener,
    credentials: &Credentials,
) -> anyhow::Result<impl Stream<Item = Result<TlsStream<TcpStream>, Infallible>> + use<>> {
    let mut roots = RootCertStore::empty();
    for certificate in CertificateDer::pem_slice_iter(&credentials.authority) {
        roots.add(certificate.context("the authority's certificate is not valid PEM")?)?;
    }
    let provider = Arc::new(aws_lc_rs::default_provider());
    let verifier = WebPkiClientVerifier::builder_with_provider(roots.into(), provider).build()?;
    let acceptor = acceptor(credentials, verifier, &[b"h2"])?;
    let accepted = stream::unfold(Listener::new(socket, HANDSHAKES_MAX), async |listener| {
        Some((listener.accept().await, listener))
    });
    let handshakes = accepted.map(move |(socket, stranger, close)| {
        let handshake = timeout(HANDSHAKE_TIMEOUT, acceptor.accept(socket));
        tokio::spawn(async move {
            let _stranger = stranger;
            close.run_until_cancelled(handshake).await?.ok()?.ok()
        })
    });
    // The listener bounds how many are under way.
    let finished = handshakes.buffer_unordered(usize::MAX);
    Ok(finished.filter_map(|outcome| future::ready(outcome.ok().flatten().map(Ok))))
}

fn acceptor(
    credentials: &Credentials,
    clients: Arc<dyn ClientCertVerifier>,
    protocols: &[&[u8]],
) -> anyhow::Result<TlsAcceptor> {
    let chain = CertificateDer::pem_slice_iter(&credentials.certificate)
        .collect::<Result<_, _>>()
        .context("the node's certificate is not valid PEM")?;
    let key = PrivateKeyDer::from_pem_slice(&credentials.key)
        .context("the node's key is not valid PEM")?;
    let mut config = ServerConfig::builder_with_provider(Arc::new(aws_lc_rs::default_provider()))
        .with_safe_default_protocol_versions()?
        .with_client_cert_verifier(clients)
        .with_single_cert(chain, key)
        .context("the node's certificate and key are not usable together")?;
    config.alpn_protocols = protocols.iter().map(|name| name.to_vec()).collect();
    Ok(TlsAcceptor::from(Arc::new(config)))
}
